//! Keeps the snapshots on which the coordinators of searches over several tenants run their phases.
//!
//! A held snapshot is like that of a running query: it lasts at most as long as its request's timeout,
//! also if the coordinator fails, and it does not survive a change of the owner.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, QueryRequest};
use lantern_query::HeldSnapshot;
use lantern_runtime::AbortOnDrop;
use lantern_scheduler::{Class, TaskSize};
use parking_lot::Mutex;

use crate::{TenantError, scope::TenantScope, view::View};

struct Entry {
    snapshot: Arc<HeldSnapshot>,
    _session_task: AbortOnDrop<Result<(), TenantError>>,
    _view: View,
    _expiry: AbortOnDrop<()>,
}

pub(crate) struct HeldSnapshots {
    scope: Arc<TenantScope>,
    /// The value is `None` until the snapshot of a [`PendingHold`] is ready.
    entries: Mutex<BTreeMap<u128, Option<Entry>>>,
}

/// A hold whose id no coordinator knows yet. Dropping it releases the snapshot, also if the task that
/// creates the snapshot is still running on another thread.
pub(crate) struct PendingHold<'a> {
    snapshots: &'a HeldSnapshots,
    id: u128,
    is_confirmed: bool,
}

impl PendingHold<'_> {
    /// Leaves the snapshot to the coordinator, and returns its description.
    pub fn confirm_snapshot(mut self) -> Result<Bytes, ApiError> {
        let description = self.snapshots.find_snapshot(self.id)?.get_description();
        self.is_confirmed = true;
        Ok(description)
    }
}

impl Drop for PendingHold<'_> {
    fn drop(&mut self) {
        if !self.is_confirmed {
            self.snapshots.release_snapshot(self.id);
        }
    }
}

impl HeldSnapshots {
    pub fn new(scope: Arc<TenantScope>) -> Arc<Self> {
        Arc::new(Self { scope, entries: Mutex::default() })
    }

    pub fn open_hold(&self, id: u128) -> PendingHold<'_> {
        self.entries.lock().insert(id, None);
        PendingHold { snapshots: self, id, is_confirmed: false }
    }

    /// Holds the snapshot of `view` for `request` under `id`, unless its [`PendingHold`] was dropped.
    pub async fn hold_snapshot(
        self: &Arc<Self>,
        id: u128,
        view: View,
        request: &QueryRequest,
    ) -> Result<(), ApiError> {
        self.scope.record_search();
        let (snapshot, serve_phases) = HeldSnapshot::new(id, &view.snapshot, request).await?;
        let serve_phases = async move { Ok(serve_phases.await?) };
        let _session_task =
            self.scope.spawn_request_task(Class::Query, TaskSize::Unbounded, serve_phases);
        let snapshot = Arc::new(snapshot);
        let (timeout, snapshots) = (request.get_timeout(), Arc::downgrade(self));
        let expire = async move {
            tokio::time::sleep(timeout).await;
            snapshots.upgrade().inspect(|snapshots| snapshots.release_snapshot(id));
        };
        // The task starts under the lock, so that it cannot miss the entry.
        if let Some(entry) = self.entries.lock().get_mut(&id) {
            let expiry = self.scope.get_runtime().spawn(expire).abort_on_drop();
            *entry = Some(Entry { snapshot, _session_task, _view: view, _expiry: expiry });
        }
        Ok(())
    }

    pub fn find_snapshot(&self, id: u128) -> Result<Arc<HeldSnapshot>, ApiError> {
        let snapshot =
            self.entries.lock().get(&id).and_then(|entry| Some(entry.as_ref()?.snapshot.clone()));
        let message = "the snapshot of the search has expired, or was held by another owner";
        snapshot.ok_or_else(|| ApiError::new(ErrorCode::SnapshotExpired, message))
    }

    /// Releases the snapshots whose id has the same upper half as `id`.
    pub fn release_prefix(&self, id: u128) {
        let ids = id >> 64 << 64..=id | u128::from(u64::MAX);
        let ids = Vec::from_iter(self.entries.lock().range(ids).map(|(&id, _)| id));
        ids.into_iter().for_each(|id| self.release_snapshot(id));
    }

    fn release_snapshot(&self, id: u128) {
        // The binding frees the snapshot after the lock is released.
        let _entry = self.entries.lock().remove(&id);
    }
}
