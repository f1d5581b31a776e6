//! Fences a writer whose seal is lost: a stored section counts only within the append lease, or
//! once the [end record](crate::end_record) has passed it.
//!
//! Each segment grants the lease to the next slot, so a busy writer needs no request for it. After a
//! quiet period or a slow PUT, a read that finds the end record unsealed grants it. `queue` applies
//! these rules, and this module makes the reads.

use std::{sync::Arc, time::Duration};

use lantern_runtime::Timestamp;

use crate::{
    LogError, Slot,
    store::Backoff,
    stream::{StreamWriter, WriterState},
};

/// With less of the lease left when an upload starts, the record is read beside the PUT.
pub(crate) const MIN_REMAINING_LEASE: Duration = Duration::from_millis(150);

/// A wall clock that gains more than this on the monotonic clock shows that the latter may have stopped.
/// It is well within the margin of the sealer's wait.
const MAX_CLOCK_DIVERGENCE: Duration = Duration::from_millis(10);

fn may_have_clock_stopped(start: Timestamp, end: Timestamp) -> bool {
    let monotonic_duration = end.monotonic_time.saturating_sub(start.monotonic_time);
    end.measure_time_since(start) > monotonic_duration + MAX_CLOCK_DIVERGENCE
}

impl WriterState {
    /// The leases are on the monotonic clock, which a hypervisor may stop during a pause.
    pub(crate) fn revoke_leases_after_clock_stop(&mut self, now: Timestamp) {
        if may_have_clock_stopped(std::mem::replace(&mut self.clock_check_time, now), now) {
            self.queue.revoke_append_leases();
        }
    }
}

impl StreamWriter {
    /// Starts a task that reads the end record, unless one is running. All slots share its reads,
    /// since one for each would add to the congestion that has made their PUTs slow.
    pub(crate) fn start_lease_renewal(self: &Arc<Self>, state: &mut WriterState) {
        if !std::mem::replace(&mut state.is_renewing_lease, true) {
            self.spawn_until_stopped(self.clone().renew_append_lease());
        }
    }

    #[lantern_runtime::boxed_future]
    async fn renew_append_lease(self: Arc<Self>) {
        let (store, runtime) = (&self.log.0.store, &self.log.0.runtime);
        let mut backoff = Backoff::new(runtime);
        loop {
            let start_time = runtime.read_timestamp();
            match store.read_end_record(self.id).await.map(|version| version.record) {
                Ok(record) if record.is_sealed => return self.stop_at_end(record.min_end).await,
                Ok(_) => {
                    return self.apply_confirmation(|state| {
                        state.is_renewing_lease = false;
                        if !may_have_clock_stopped(start_time, state.clock_check_time) {
                            state.queue.renew_append_lease(start_time.monotonic_time);
                        }
                    });
                }
                Err(LogError::Bucket(error)) => {
                    tracing::debug!(%error, "reading an end record failed");
                    backoff.wait_before_retry().await;
                }
                Err(error) => {
                    tracing::error!(stream = %self.id, %error, "the end record is unreadable; the writer stops");
                    return self.stop();
                }
            }
        }
    }

    /// Confirms the slots before `end`, whose sections a successor replays, and then stops.
    async fn stop_at_end(self: &Arc<Self>, end: Slot) {
        self.apply_confirmation(|state| state.queue.set_first_unrecorded_slot(end));
        loop {
            let confirmation = self.confirmation.notified();
            if self.state.lock().queue.first_unconfirmed_slot >= end {
                tracing::info!(stream = %self.id, "found a sealed end record; the writer stops");
                return self.stop();
            }
            confirmation.await;
        }
    }
}
