//! Keeps the snapshots that cursors continue on, and those of past positions that have been read.
//!
//! A cursor and a page of a search give the same result on any runs of their position. So a position
//! keeps only its newest view, and no new query extends the life of runs that a `compact` has replaced.
//!
//! A snapshot ends before its retention only if the node is short of memory: its ledger is full, or
//! the cursors of all its tenants exceed their limit.

mod snapshots;

use std::{sync::Arc, time::Duration};

use lantern_api::Position;
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryUse, Reservation};
use lantern_snapshot::MergeOutput;
use parking_lot::Mutex;

use self::snapshots::{CursorSnapshot, CursorSnapshots};
use crate::{
    cursor_registry::{EvictableCursors, ViewKey},
    error::Result,
    job::Job,
    memory::open_reservation,
    scope::TenantScope,
    view::View,
};

/// How often cursors are checked for expiry while there are any.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(15);

/// The limit on the cursors of all tenants of a node, as a multiple of `max_cursor_memory_bytes`.
const NODE_LIMIT_FACTOR: u64 = 8;

struct CursorState {
    snapshots: CursorSnapshots,
    reservation: Reservation,
}

impl CursorState {
    fn update_charge(&mut self) {
        self.reservation.set_bytes(self.snapshots.sum_bytes(u64::MAX));
    }
}

pub(crate) struct Cursors {
    scope: Arc<TenantScope>,
    expiry_job: Job,
    state: Mutex<CursorState>,
}

impl Cursors {
    pub fn new(scope: Arc<TenantScope>) -> Arc<Self> {
        let reservation = open_reservation(&scope.get_context().ledger, MemoryUse::Cursor);
        let state = Mutex::new(CursorState { snapshots: CursorSnapshots::default(), reservation });
        let expiry_job = Job::new("CursorExpiry", &scope);
        let cursors = Arc::new(Self { expiry_job, scope: scope.clone(), state });
        scope.get_context().cursors.add_tenant(Arc::downgrade(&cursors));
        cursors
    }

    pub fn is_empty(&self) -> bool {
        self.state.lock().snapshots.by_key.is_empty()
    }

    /// Returns each view with the time of its last use.
    pub fn list_views(&self) -> Vec<(View, Duration)> {
        let state = self.state.lock();
        state
            .snapshots
            .by_key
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
        let key = (view.get_position(), variant);
        let mut snapshot = CursorSnapshot::new(view, checkpoint_position, now);
        let mut state = self.state.lock();
        // The older view is freed outside the lock.
        let mut other = state.snapshots.remove_snapshot(key);
        if let Some(kept) =
            other.as_mut().filter(|kept| kept.view.revision >= snapshot.view.revision)
        {
            kept.last_use_time = now;
            std::mem::swap(kept, &mut snapshot);
        }
        let view = snapshot.view.clone();
        state.snapshots.insert_snapshot(key, snapshot);
        drop(state);
        self.remove_expired_views();
        self.expiry_job.start_or_repeat(self, Self::run_expiry);
        view
    }

    pub fn has_position(&self, position: Position) -> bool {
        self.state
            .lock()
            .snapshots
            .by_key
            .range((position, 0)..=(position, u64::MAX))
            .next()
            .is_some()
    }

    pub fn find_view(&self, key: ViewKey) -> Option<View> {
        self.state.lock().snapshots.by_key.get(&key).map(|snapshot| snapshot.view.clone())
    }

    /// Installs `merge` in each view that has its inputs. Calls must not overlap.
    pub async fn install_merge(&self, merge: &MergeOutput) -> Result<()> {
        let keys = Vec::from_iter(self.state.lock().snapshots.by_key.keys().copied());
        for key in keys {
            let Some(view) = self.find_view(key) else { continue };
            let Some(merge) = view.snapshot.adopt_merge(merge).await? else { continue };
            let view = view.replace_parts(self.scope.get_objects(), &[merge])?;
            if let Some(kept) = self.state.lock().snapshots.by_key.get_mut(&key)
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
        let mut snapshot = state.snapshots.remove_snapshot((position, 0))?;
        let view = snapshot.view.clone();
        if !view.is_past() {
            snapshot.last_use_time = self.scope.get_runtime().now();
        }
        state.snapshots.insert_snapshot((position, 0), snapshot);
        Some(view)
    }

    fn remove_expired_views(&self) {
        let now = self.scope.get_runtime().now();
        let mut state = self.state.lock();
        let _removed_snapshots = state
            .snapshots
            .remove_unused(now.saturating_sub(self.scope.get_options().cursor_retention));
        state.update_charge();
        drop(state);
        while self.needs_eviction() && self.scope.get_context().cursors.evict_snapshot().is_some() {
        }
    }

    /// Returns whether this tenant's cursors keep those of the node above their limit. Its newest
    /// cursor does not count, nor do those that add little to it.
    fn needs_eviction(&self) -> bool {
        let max_bytes = self.scope.get_options().max_cursor_memory_bytes;
        let node_limit = max_bytes.saturating_mul(NODE_LIMIT_FACTOR);
        let state = self.state.lock();
        let own_bytes = state.reservation.get_bytes();
        let other_bytes =
            self.scope.get_context().ledger.get_bytes(MemoryUse::Cursor).saturating_sub(own_bytes);
        let newest_bytes = state.snapshots.find_newest().map_or(0, CursorSnapshot::get_bytes);
        // Two memtables of any size fit, so that a checkpoint between two pages ends no cursor.
        other_bytes + state.snapshots.sum_bytes(node_limit / 5 * 2) > node_limit
            && own_bytes > newest_bytes + max_bytes / 64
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
        let (key, snapshot) = state.snapshots.find_eviction_candidate(self.get_runtime().now())?;
        Some((key, snapshot.last_use_time, state.reservation.get_bytes()))
    }

    fn evict_view(&self, key: ViewKey) {
        let mut state = self.state.lock();
        self.scope.drop_in_background(state.snapshots.remove_snapshot(key));
        state.update_charge();
    }
}
