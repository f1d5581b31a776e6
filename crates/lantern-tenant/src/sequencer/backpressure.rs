//! Delays large commits while checkpoints lag, instead of refusing them.
//!
//! A bulk load always outruns checkpoints. A refused batch has been sent and parsed for nothing, and
//! its client backs off for longer than the checkpoint takes, so cores idle. A batch that waits here
//! is appended as soon as there is space. The memory of requests bounds how many wait.
//!
//! Small commits do not wait, since thousands of them would exhaust the connections. Large ones
//! start to wait below the limits, which leaves the remainder to the tenant's small commits.
//!
//! On a slow link, commits of any size also wait for space in the [tail](crate::tail_pacer).

use std::time::Duration;

use lantern_api::{ApiError, ErrorCode, Gate};
use lantern_scheduler::WorkContext;

use super::Sequencer;
use crate::{error::Result, memory::measure_record, tail_pacer::TailShortage};

/// A checkpoint of a full memtable takes about half of this time.
const MAX_WAIT_TIME: Duration = Duration::from_secs(4);
/// The checkpoints of other tenants free space too, so there is no single event to wait for.
const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// A commit waits unless the memtable could be larger by its size divided by this number.
const HEADROOM_DIVISOR: u64 = 8;
/// A record of many small values or terms counts as about this many times its length.
const MAX_RECORD_EXPANSION: u64 = 8;

/// A checkpoint of a full tail and its archive take about this long on an otherwise idle link.
const MAX_TAIL_WAIT_TIME: Duration = Duration::from_secs(8);
const TAIL_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// After this wait, a tenant no longer relies on the checkpoints of others.
const OWN_CHECKPOINT_DELAY: Duration = Duration::from_secs(2);

impl Sequencer {
    /// Waits until the tail has space for a commit of `byte_count` bytes. The preparation of a release
    /// only delays a commit, but a full tail refuses it in the end.
    #[lantern_runtime::boxed_future]
    pub async fn wait_for_tail_space(&self, byte_count: u64) -> Result<()> {
        let (runtime, share) = (self.scope.get_runtime(), self.scope.get_tail_share());
        let (start_time, is_queue_full) = (runtime.now(), share.is_wait_queue_full());
        let end_time = compute_wait_end_time(start_time, MAX_TAIL_WAIT_TIME);
        let _waiter = share.reserve_bytes(byte_count, true);
        while let Some(shortage) = share.find_shortage(byte_count)
            && !self.log.is_deposed()
        {
            let is_expired = runtime.now() >= end_time;
            if shortage == TailShortage::Node && (is_expired || is_queue_full) {
                let message = format!(
                    "checkpoints lag on the link to the bucket: {} bytes of this tenant await one",
                    share.get_uncovered_bytes()
                );
                return Err(ApiError::overloaded(Gate::Checkpoints, message).into());
            } else if is_expired {
                break;
            }
            if shortage == TailShortage::Node && share.get_uncovered_bytes() > 0 {
                self.maintenance.donate_commit_class();
                if runtime.now() >= start_time + OWN_CHECKPOINT_DELAY {
                    self.maintenance.start_checkpoint();
                }
            }
            tokio::time::sleep(TAIL_POLL_INTERVAL).await;
        }
        Ok(())
    }

    /// Returns when the memtable has space for `record`, or after a timeout. The append then decides.
    pub(super) async fn wait_for_memtable_space(&self, record: &[u8]) {
        let (runtime, schema) =
            (self.scope.get_runtime(), self.head.lock_state().get_schema().clone());
        let (start_time, mut record_bytes) = (runtime.now(), None);
        let end_time = compute_wait_end_time(start_time, MAX_WAIT_TIME);
        let budget = self.scope.get_context().get_ledger().get_memtable_budget();
        while runtime.now() < end_time && !self.log.is_deposed() {
            let [backlog_bytes, held_bytes] = {
                let state = self.head.lock_state();
                [state.get_backlog_bytes(), state.get_memtable_bytes()]
            }
            .map(|byte_count| byte_count + byte_count / HEADROOM_DIVISOR);
            // Measuring a record may parse it, so that is left to tenants near their share. A tenant
            // with an empty memtable must wait too, or the waiting ones take all space that is freed.
            let max_record_bytes = MAX_RECORD_EXPANSION * record.len() as u64;
            let exceeds_share = budget.needs_checkpoint(held_bytes.max(max_record_bytes)) && {
                let record_bytes =
                    *record_bytes.get_or_insert_with(|| measure_record(record, &schema).byte_count);
                (budget.reserve_record(held_bytes, record_bytes))
                    .is_err_and(|error| error.code == ErrorCode::Overloaded)
            };
            let is_full =
                exceeds_share || backlog_bytes > self.scope.get_options().max_memtable_bytes;
            if !is_full || !self.maintenance.can_checkpoint() {
                return;
            }
            self.maintenance.report_full_memtable();
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

/// Returns when a wait ends that leaves half of the remaining time to the rest of the commit.
fn compute_wait_end_time(start_time: Duration, max_wait_time: Duration) -> Duration {
    let remaining_time =
        WorkContext::get_current().deadline.map(|time| time.saturating_sub(start_time));
    start_time + remaining_time.map_or(max_wait_time, |time| max_wait_time.min(time / 2))
}
