//! Keeps the snapshots on which the coordinators of searches over several tenants run their phases.
//!
//! A held snapshot is like that of a running query: it lasts at most as long as its request's timeout,
//! also if the coordinator fails, and it does not survive a change of the owner.

use std::{collections::BTreeMap, sync::Arc};

use lantern_api::{ApiError, ErrorCode, QueryRequest};
use lantern_query::HeldSnapshot;
use lantern_runtime::AbortOnDrop;
use parking_lot::Mutex;

use crate::{scope::TenantScope, view::View};

struct Entry {
    snapshot: Arc<HeldSnapshot>,
    _view: View,
    _expiry: AbortOnDrop<()>,
}

pub(crate) struct HeldSnapshots {
    scope: Arc<TenantScope>,
    entries: Mutex<BTreeMap<u128, Entry>>,
}

impl HeldSnapshots {
    pub fn new(scope: Arc<TenantScope>) -> Arc<Self> {
        Arc::new(Self { scope, entries: Mutex::default() })
    }

    /// Holds the snapshot of `view` for `request` under the new `id`.
    pub async fn hold_snapshot(
        self: &Arc<Self>,
        id: u128,
        view: View,
        request: &QueryRequest,
    ) -> Result<(), ApiError> {
        self.scope.record_search();
        let snapshot = Arc::new(HeldSnapshot::new(id, &view.snapshot, request).await?);
        let (timeout, snapshots) = (request.get_timeout(), Arc::downgrade(self));
        let expire = async move {
            tokio::time::sleep(timeout).await;
            snapshots.upgrade().inspect(|snapshots| snapshots.release_snapshot(id));
        };
        // The task starts under the lock, so that it cannot miss the entry.
        let mut entries = self.entries.lock();
        let expiry = self.scope.get_runtime().spawn(expire).abort_on_drop();
        entries.insert(id, Entry { snapshot, _view: view, _expiry: expiry });
        Ok(())
    }

    pub fn find_snapshot(&self, id: u128) -> Result<Arc<HeldSnapshot>, ApiError> {
        let snapshot = self.entries.lock().get(&id).map(|entry| entry.snapshot.clone());
        let message = "the snapshot of the search has expired, or was held by another owner";
        snapshot.ok_or_else(|| ApiError::new(ErrorCode::SnapshotExpired, message))
    }

    pub fn release_snapshot(&self, id: u128) {
        // The binding frees the snapshot after the lock is released.
        let _entry = self.entries.lock().remove(&id);
    }
}
