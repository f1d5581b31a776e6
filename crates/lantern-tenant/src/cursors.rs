//! Keeps the snapshots that cursors continue on.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::Position;
use lantern_scheduler::{MemoryLedger, MemoryUse, Reservation};
use lantern_snapshot::MemoryUsage;
use parking_lot::Mutex;

use crate::{
    TenantOptions, error::Result, job::Job, memory::open_reservation, scope::TenantScope,
    view::View,
};

/// How often cursors are checked for expiry while there are any.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

struct CursorSnapshot {
    view: View,
    last_use_time: Duration,
    usage: MemoryUsage,
    /// Snapshots taken after the same checkpoint share their memtable's rows.
    checkpoint_position: Position,
}

struct CursorSnapshots {
    snapshots: BTreeMap<Position, CursorSnapshot>,
    ledger: MemoryLedger,
    reservation: Reservation,
}

impl CursorSnapshots {
    /// Removes the snapshots that are past their retention, and the least recently used ones while
    /// a limit is exceeded. Returns them, to be dropped outside the lock.
    fn remove_expired(&mut self, now: Duration, options: &TenantOptions) -> Vec<View> {
        let mut removed_views = Vec::new();
        loop {
            self.update_charge();
            let oldest = self.snapshots.iter().min_by_key(|(_, snapshot)| snapshot.last_use_time);
            let Some((&position, snapshot)) = oldest else { return removed_views };
            // A tenant with a small share does not pay for the others, and keeps its last cursor.
            let exceeds_memory = self.ledger.get_bytes(MemoryUse::Cursor)
                > options.max_cursor_memory_bytes
                && self.reservation.get_bytes() > options.max_cursor_memory_bytes / 64
                && self.snapshots.len() > 1;
            if now.saturating_sub(snapshot.last_use_time) <= options.cursor_retention
                && self.snapshots.len() <= options.max_cursor_snapshot_count
                && !exceeds_memory
            {
                return removed_views;
            }
            removed_views.extend(self.snapshots.remove(&position).map(|snapshot| snapshot.view));
        }
    }

    fn update_charge(&mut self) {
        let snapshots: Vec<&CursorSnapshot> = self.snapshots.values().collect();
        let groups =
            snapshots.chunk_by(|left, right| left.checkpoint_position == right.checkpoint_position);
        let memtable_bytes = groups
            .filter_map(|group| group.iter().map(|snapshot| snapshot.usage.memtable_bytes).max());
        let mark_bytes = snapshots.iter().map(|snapshot| snapshot.usage.mark_bytes);
        self.reservation.set_bytes(memtable_bytes.chain(mark_bytes).sum());
    }
}

pub(crate) struct Cursors {
    scope: Arc<TenantScope>,
    expiry_job: Job,
    state: Mutex<CursorSnapshots>,
}

impl Cursors {
    pub fn new(scope: Arc<TenantScope>) -> Arc<Self> {
        let ledger = scope.get_context().ledger.clone();
        let reservation = open_reservation(&ledger, MemoryUse::Cursor);
        let state = Mutex::new(CursorSnapshots { snapshots: BTreeMap::new(), ledger, reservation });
        Arc::new(Self { expiry_job: Job::new("CursorExpiry", &scope), scope, state })
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().snapshots.is_empty()
    }

    /// Returns each view with the time of its last use.
    pub fn list_views(&self) -> Vec<(View, Duration)> {
        let state = self.state.lock();
        state
            .snapshots
            .values()
            .map(|snapshot| (snapshot.view.clone(), snapshot.last_use_time))
            .collect()
    }

    /// Keeps `view` for the retention period from now on.
    pub fn retain_view(self: &Arc<Self>, view: View, checkpoint_position: Position) {
        let now = self.scope.get_runtime().now();
        let usage = view.snapshot.get_memory_usage();
        (self.state.lock().snapshots.entry(view.get_position()))
            .or_insert(CursorSnapshot { view, last_use_time: now, usage, checkpoint_position })
            .last_use_time = now;
        self.remove_expired_views();
        self.expiry_job.start_or_repeat(self, Self::run_expiry);
    }

    /// Returns the view at `position`, and restarts its retention period.
    pub fn renew_view(&self, position: Position) -> Option<View> {
        let mut state = self.state.lock();
        let snapshot = state.snapshots.get_mut(&position)?;
        snapshot.last_use_time = self.scope.get_runtime().now();
        Some(snapshot.view.clone())
    }

    fn remove_expired_views(&self) {
        let now = self.scope.get_runtime().now();
        let _removed_views = self.state.lock().remove_expired(now, self.scope.get_options());
    }

    async fn run_expiry(self: Arc<Self>) -> Result<()> {
        while !self.is_empty() {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.remove_expired_views();
        }
        Ok(())
    }
}
