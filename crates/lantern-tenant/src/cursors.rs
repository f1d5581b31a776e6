//! Keeps the snapshots that cursors continue on, and those of past positions that have been read.
//!
//! A cursor and a page of a search give the same result on any runs of their position. So a position
//! keeps only its newest view, and no new query extends the life of runs that a `compact` has replaced.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::Position;
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryLedger, MemoryUse, Reservation};
use lantern_snapshot::{MemoryUsage, MergeOutput};
use parking_lot::Mutex;

use crate::{
    TenantOptions,
    cursor_registry::{EvictableCursors, ViewKey},
    error::Result,
    job::Job,
    memory::{estimate_row_overhead, open_reservation},
    scope::TenantScope,
    view::View,
};

/// How often cursors are checked for expiry while there are any.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Clone)]
struct CursorSnapshot {
    view: View,
    last_use_time: Duration,
    usage: MemoryUsage,
    /// Snapshots taken after the same checkpoint share their memtable's rows.
    checkpoint_position: Position,
}

/// Once the cursors of the other tenants have this multiple of a tenant's limit, its further cursors
/// evict the largest and idlest of the node.
const NODE_LIMIT_FACTOR: u64 = 8;

struct CursorSnapshots {
    snapshots: BTreeMap<ViewKey, CursorSnapshot>,
    ledger: MemoryLedger,
    reservation: Reservation,
}

impl CursorSnapshots {
    /// Returns the key and the time of the least recent use.
    fn find_oldest(&self) -> Option<(ViewKey, Duration)> {
        let uses = self.snapshots.iter().map(|(key, entry)| (*key, entry.last_use_time));
        uses.min_by_key(|(_, last_use_time)| *last_use_time)
    }

    /// Returns the memory of the most recently used snapshot, which evicting the others does not free.
    fn find_newest_bytes(&self) -> u64 {
        let newest = self.snapshots.values().max_by_key(|snapshot| snapshot.last_use_time);
        newest.map_or(0, |snapshot| snapshot.usage.memtable_bytes + snapshot.usage.mark_bytes)
    }

    /// Removes the snapshots that are past their retention, and the least recently used ones while
    /// a limit is exceeded. Returns them, to be dropped outside the lock.
    fn remove_expired(&mut self, now: Duration, options: &TenantOptions) -> Vec<View> {
        let mut removed_views = Vec::new();
        loop {
            self.update_charge();
            let Some((key, last_use_time)) = self.find_oldest() else { return removed_views };
            // Only the registry evicts a tenant's last cursor.
            // Two memtables of any size fit, so that a checkpoint between two pages ends no cursor.
            let max_bytes = options.max_cursor_memory_bytes;
            let exceeds_memory =
                self.snapshots.len() > 1 && self.sum_bytes(max_bytes / 5 * 2) > max_bytes;
            if now.saturating_sub(last_use_time) <= options.cursor_retention
                && self.snapshots.len() <= options.max_cursor_snapshot_count
                && !exceeds_memory
            {
                return removed_views;
            }
            removed_views.extend(self.snapshots.remove(&key).map(|snapshot| snapshot.view));
        }
    }

    /// A tenant's newest cursor does not count, nor do those that add little to it.
    fn exceeds_node_limit(&self, options: &TenantOptions) -> bool {
        let (own_bytes, max_bytes) =
            (self.reservation.get_bytes(), options.max_cursor_memory_bytes);
        let other_bytes = self.ledger.get_bytes(MemoryUse::Cursor).saturating_sub(own_bytes);
        other_bytes >= max_bytes.saturating_mul(NODE_LIMIT_FACTOR)
            && own_bytes > self.find_newest_bytes() + max_bytes / 64
    }

    fn update_charge(&mut self) {
        self.reservation.set_bytes(self.sum_bytes(u64::MAX));
    }

    /// Returns the memory of the snapshots, with at most `max_memtable_bytes` for each memtable.
    fn sum_bytes(&self, max_memtable_bytes: u64) -> u64 {
        let snapshots: Vec<&CursorSnapshot> = self.snapshots.values().collect();
        let groups =
            snapshots.chunk_by(|left, right| left.checkpoint_position == right.checkpoint_position);
        let memtable_bytes = groups
            .filter_map(|group| group.iter().map(|snapshot| snapshot.usage.memtable_bytes).max());
        let mark_bytes = snapshots.iter().map(|snapshot| snapshot.usage.mark_bytes);
        memtable_bytes.map(|bytes| bytes.min(max_memtable_bytes)).chain(mark_bytes).sum()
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
        let expiry_job = Job::new("CursorExpiry", &scope);
        let cursors = Arc::new(Self { expiry_job, scope: scope.clone(), state });
        scope.get_context().cursors.add_tenant(Arc::downgrade(&cursors));
        cursors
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
        self.retain_variant(view, 0, checkpoint_position);
    }

    /// Keeps `view` unless its position already has a newer one for `variant`, and returns the one that is kept.
    pub fn retain_variant(
        self: &Arc<Self>,
        view: View,
        variant: u64,
        checkpoint_position: Position,
    ) -> View {
        let now = self.scope.get_runtime().now();
        let mut usage = view.snapshot.get_memory_usage();
        usage.memtable_bytes += estimate_row_overhead(&view.snapshot);
        let key = (view.get_position(), variant);
        let mut snapshot = CursorSnapshot { view, last_use_time: now, usage, checkpoint_position };
        let view = {
            let mut state = self.state.lock();
            let kept = state.snapshots.entry(key).or_insert_with(|| snapshot.clone());
            if snapshot.view.revision > kept.view.revision {
                // The replaced view is freed outside the lock.
                std::mem::swap(kept, &mut snapshot);
            }
            kept.last_use_time = now;
            kept.view.clone()
        };
        self.remove_expired_views();
        self.expiry_job.start_or_repeat(self, Self::run_expiry);
        view
    }

    pub fn has_position(&self, position: Position) -> bool {
        self.state.lock().snapshots.range((position, 0)..=(position, u64::MAX)).next().is_some()
    }

    pub fn find_view(&self, key: ViewKey) -> Option<View> {
        self.state.lock().snapshots.get(&key).map(|snapshot| snapshot.view.clone())
    }

    /// Installs `merge` in each view that has its inputs. Calls must not overlap.
    pub async fn install_merge(&self, merge: &MergeOutput) -> Result<()> {
        let keys = Vec::from_iter(self.state.lock().snapshots.keys().copied());
        for key in keys {
            let Some(view) = self.find_view(key) else { continue };
            let Some(merge) = view.snapshot.adopt_merge(merge).await? else { continue };
            let view = view.replace_parts(self.scope.get_objects(), &[merge])?;
            if let Some(kept) = self.state.lock().snapshots.get_mut(&key)
                && view.revision > kept.view.revision
            {
                kept.view = view;
            }
        }
        Ok(())
    }

    /// Returns the view at `position`, and restarts its retention period unless [`View::is_past`] holds.
    pub fn renew_view(&self, position: Position) -> Option<View> {
        let mut state = self.state.lock();
        let snapshot = state.snapshots.get_mut(&(position, 0))?;
        if !snapshot.view.is_past() {
            snapshot.last_use_time = self.scope.get_runtime().now();
        }
        Some(snapshot.view.clone())
    }

    fn remove_expired_views(&self) {
        let now = self.scope.get_runtime().now();
        let _removed_views = self.state.lock().remove_expired(now, self.scope.get_options());
        let exceeds_node_limit = || self.state.lock().exceeds_node_limit(self.scope.get_options());
        while exceeds_node_limit() && self.scope.get_context().cursors.evict_snapshot().is_some() {}
    }

    async fn run_expiry(self: Arc<Self>) -> Result<()> {
        while !self.is_empty() {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            self.remove_expired_views();
        }
        Ok(())
    }
}

impl EvictableCursors for Cursors {
    fn get_runtime(&self) -> &Runtime {
        self.scope.get_runtime()
    }

    fn is_node_limit_exceeded(&self) -> bool {
        let context = self.scope.get_context();
        context.ledger.get_bytes(MemoryUse::Cursor) > context.options.max_cursor_memory_bytes
    }

    fn find_eviction_candidate(&self) -> Option<(ViewKey, Duration, u64)> {
        let state = self.state.lock();
        let (key, last_use_time) = state.find_oldest()?;
        Some((key, last_use_time, state.reservation.get_bytes()))
    }

    fn evict_view(&self, key: ViewKey) {
        let mut state = self.state.lock();
        self.scope.drop_in_background(state.snapshots.remove(&key));
        state.update_charge();
    }
}
