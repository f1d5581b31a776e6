//! Makes the tail bound an invariant: a commit waits until checkpoints have made space for its record.
//!
//! Each byte is uploaded as log and as run, and with a retention also as archive. Segments precede the
//! others, so commits at less than half of a link's rate could starve their own checkpoints, and leave a
//! tail that no successor can download in time. The node therefore limits the bytes of the records that
//! it has appended and that no checkpoint covers. Recovered records do not count, because a wait for
//! their checkpoint would lengthen the takeover. journal/tail-pacing.md has the alternatives.

use std::{
    collections::VecDeque,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use lantern_api::Position;
use parking_lot::Mutex;

/// A tenant leaves its own bytes divided by this free, so quiet tenants commit while busy ones wait.
const TENANT_HEADROOM_DIVISOR: u64 = 8;

/// A larger commit counts as the limit divided by this, which is the space that the node's checkpoints free.
const MAX_COMMIT_DIVISOR: u64 = 4;

/// A tail below the limit divided by this is uploaded and downloaded in about a second.
const SHORT_TAIL_DIVISOR: u64 = 8;

/// The limit on the uncovered records of a node, and their size.
pub struct TailPacer {
    /// What a successor can download in time.
    limit_bytes: AtomicU64,
    /// The same on the slowest supported link.
    min_limit_bytes: AtomicU64,
    /// The limit that commits obey, or `u64::MAX`. It follows a falling `limit_bytes` by half of the bytes
    /// of each checkpoint, so commits go on meanwhile.
    ceiling_bytes: AtomicU64,
    uncovered_bytes: AtomicU64,
    /// Of the commits that have passed and have no record yet.
    admitted_bytes: AtomicU64,
    /// Of the commits that wait for space.
    waiting_bytes: AtomicU64,
}

impl Default for TailPacer {
    fn default() -> Self {
        Self {
            limit_bytes: u64::MAX.into(),
            min_limit_bytes: u64::MAX.into(),
            ceiling_bytes: u64::MAX.into(),
            uncovered_bytes: 0.into(),
            admitted_bytes: 0.into(),
            waiting_bytes: 0.into(),
        }
    }
}

impl TailPacer {
    /// Sets the bytes that a successor can download in time. Commits wait only if `is_enforced`.
    pub fn set_limit(&self, limit_bytes: u64, is_enforced: bool) {
        self.limit_bytes.store(limit_bytes, Relaxed);
        let max_bytes = self.uncovered_bytes.load(Relaxed) + limit_bytes / MAX_COMMIT_DIVISOR;
        let ceiling_bytes = self.ceiling_bytes.load(Relaxed).min(max_bytes).max(limit_bytes);
        self.ceiling_bytes.store(if is_enforced { ceiling_bytes } else { u64::MAX }, Relaxed);
    }

    /// Sets the bytes that a successor can download in time on the slowest supported link.
    pub fn set_min_limit(&self, min_limit_bytes: u64) {
        self.min_limit_bytes.store(min_limit_bytes, Relaxed);
    }

    fn is_enforced(&self) -> bool {
        self.ceiling_bytes.load(Relaxed) < u64::MAX
    }

    fn remove_bytes(&self, byte_count: u64) {
        self.uncovered_bytes.fetch_sub(byte_count, Relaxed);
        let limit_bytes = self.limit_bytes.load(Relaxed);
        let _ = self.ceiling_bytes.fetch_update(Relaxed, Relaxed, |bytes| {
            (bytes < u64::MAX).then(|| bytes.saturating_sub(byte_count / 2).max(limit_bytes))
        });
    }
}

/// One tenant's part of the node's [`TailPacer`].
pub(crate) struct TailShare {
    pacer: Arc<TailPacer>,
    state: Mutex<ShareState>,
}

#[derive(Default)]
struct ShareState {
    /// The position and the length of each uncovered record.
    records: VecDeque<(Position, u64)>,
    uncovered_bytes: u64,
    admitted_bytes: u64,
    waiting_bytes: u64,
    /// The limit on the sum of `uncovered_bytes` and `admitted_bytes` during the preparation of a release.
    release_limit_bytes: Option<u64>,
}

/// Why a commit has to wait.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TailShortage {
    Node,
    Release,
}

/// Counts a commit as admitted or as waiting, until it is dropped.
pub struct TailReservation {
    share: Arc<TailShare>,
    byte_count: u64,
    is_waiting: bool,
}

impl TailShare {
    pub fn new(pacer: Arc<TailPacer>) -> Arc<Self> {
        Arc::new(Self { pacer, state: Mutex::default() })
    }

    pub fn record_append(&self, position: Position, byte_count: u64) {
        let mut state = self.state.lock();
        state.records.push_back((position, byte_count));
        state.uncovered_bytes += byte_count;
        self.pacer.uncovered_bytes.fetch_add(byte_count, Relaxed);
    }

    /// Stops counting the records up to `position`.
    pub fn remove_records(&self, position: Position) {
        let mut state = self.state.lock();
        let count = state.records.partition_point(|record| record.0 <= position);
        let byte_count = state.records.drain(..count).map(|(_, length)| length).sum();
        state.uncovered_bytes -= byte_count;
        self.pacer.remove_bytes(byte_count);
    }

    /// Stops counting all records, for a tenant that will not checkpoint them.
    pub fn remove_all_records(&self) {
        self.remove_records(Position(u64::MAX));
    }

    pub fn get_uncovered_bytes(&self) -> u64 {
        self.state.lock().uncovered_bytes
    }

    /// Returns the size up to which a checkpoint and its archive take about a second.
    pub fn get_short_tail_bytes(&self) -> u64 {
        self.pacer.limit_bytes.load(Relaxed) / SHORT_TAIL_DIVISOR
    }

    /// Returns whether `memtable_bytes` are a short tail even if the link has just become slow.
    pub fn is_short_on_any_link(&self, memtable_bytes: u64) -> bool {
        memtable_bytes <= self.pacer.min_limit_bytes.load(Relaxed) / SHORT_TAIL_DIVISOR
    }

    /// Returns the limit on the runs that a checkpoint merges. Commits must not wait for more.
    pub fn get_max_inline_merge_bytes(&self) -> u64 {
        if self.pacer.is_enforced() { self.get_short_tail_bytes() } else { u64::MAX }
    }

    /// Lets the uncovered records grow by half, so that consecutive checkpoints become shorter.
    pub fn limit_growth_for_release(&self) {
        let mut state = self.state.lock();
        let growth_bytes = (state.uncovered_bytes / 2).max(self.get_short_tail_bytes());
        state.release_limit_bytes = Some(state.uncovered_bytes + growth_bytes);
    }

    pub fn remove_release_limit(&self) {
        self.state.lock().release_limit_bytes = None;
    }

    /// Returns why a commit of `byte_count` bytes has to wait, if it has to.
    pub fn find_shortage(&self, byte_count: u64) -> Option<TailShortage> {
        let (pacer, state) = (&self.pacer, self.state.lock());
        let own_bytes = state.uncovered_bytes + state.admitted_bytes;
        if pacer.is_enforced() {
            let required_bytes = pacer.uncovered_bytes.load(Relaxed)
                + pacer.admitted_bytes.load(Relaxed)
                + own_bytes / TENANT_HEADROOM_DIVISOR
                + byte_count.min(pacer.limit_bytes.load(Relaxed) / MAX_COMMIT_DIVISOR);
            if required_bytes > pacer.ceiling_bytes.load(Relaxed) {
                return Some(TailShortage::Node);
            }
        }
        state.release_limit_bytes.filter(|limit| own_bytes > *limit).map(|_| TailShortage::Release)
    }

    /// Returns whether the waiting commits would fill a whole tail. Each tenant may have one waiting.
    pub fn is_wait_queue_full(&self) -> bool {
        self.state.lock().waiting_bytes > 0
            && self.pacer.waiting_bytes.load(Relaxed) > self.pacer.limit_bytes.load(Relaxed)
    }

    pub fn reserve_bytes(self: &Arc<Self>, byte_count: u64, is_waiting: bool) -> TailReservation {
        self.update_counts(is_waiting, |count| count + byte_count);
        TailReservation { share: self.clone(), byte_count, is_waiting }
    }

    fn update_counts(&self, is_waiting: bool, update: impl Fn(u64) -> u64) {
        let state = &mut *self.state.lock();
        let (own_count, node_count) = match is_waiting {
            true => (&mut state.waiting_bytes, &self.pacer.waiting_bytes),
            false => (&mut state.admitted_bytes, &self.pacer.admitted_bytes),
        };
        *own_count = update(*own_count);
        let _ = node_count.fetch_update(Relaxed, Relaxed, |count| Some(update(count)));
    }
}

impl Drop for TailShare {
    fn drop(&mut self) {
        self.remove_all_records();
    }
}

impl Drop for TailReservation {
    fn drop(&mut self) {
        self.share.update_counts(self.is_waiting, |count| count - self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_shares<const N: usize>() -> (Arc<TailPacer>, [Arc<TailShare>; N]) {
        let pacer = Arc::<TailPacer>::default();
        (pacer.clone(), std::array::from_fn(|_| TailShare::new(pacer.clone())))
    }

    #[test]
    fn busy_tenant_waits_before_a_quiet_one_and_until_its_checkpoint() {
        let (pacer, [busy, quiet]) = create_shares();
        pacer.set_limit(1000, true);
        busy.record_append(Position(1), 400);
        let _reservation = busy.reserve_bytes(480, false);
        assert!(busy.find_shortage(20).is_some() && quiet.find_shortage(120).is_none());
        assert!(quiet.find_shortage(121).is_some());
        busy.remove_records(Position(1));
        assert!(busy.find_shortage(1_000_000).is_none());
    }

    #[test]
    fn commits_get_half_of_each_checkpoint_after_the_limit_has_fallen() {
        let (pacer, [first, second, quiet]) = create_shares();
        first.record_append(Position(1), 4000);
        second.record_append(Position(1), 4000);
        pacer.set_limit(1000, true);
        assert!(first.find_shortage(1).is_some() && quiet.find_shortage(250).is_none());
        first.remove_records(Position(1));
        assert_eq!(pacer.ceiling_bytes.load(Relaxed), 6250);
        drop(second);
        pacer.set_limit(1000, true);
        assert_eq!(pacer.ceiling_bytes.load(Relaxed), 1000);
    }
}
