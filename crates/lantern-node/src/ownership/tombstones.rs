//! Removes what deleted tenants have left in the bucket.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{ApiError, Epoch, Gate, TenantName};
use lantern_log::{LogError, StoredManifest};

use super::Ownership;

/// The last pass over a deleted tenant's objects has finished after this long.
const TOMBSTONE_COLLECTION_TIME: Duration = Duration::from_secs(1380);

const CAPACITY_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Ownership {
    /// Returns whether a collection that no deletion depends on may start.
    pub(super) fn has_collection_capacity(&self) -> bool {
        self.context.tenant_context.get_collection_bytes()
            < self.context.memory.get_collection_target()
    }

    /// A sweep calls this before each collection that it starts.
    pub async fn wait_for_collection_capacity(&self) {
        while !self.has_collection_capacity() {
            tokio::time::sleep(CAPACITY_CHECK_INTERVAL).await;
        }
    }

    /// Refuses a deletion while the collections of earlier ones fill their share of the memory.
    pub fn admit_deletion(&self) -> Result<(), ApiError> {
        let byte_count = self.context.tenant_context.get_collection_bytes();
        if byte_count < self.context.memory.get_collection_limit() {
            return Ok(());
        }
        let message = format!(
            "the collections of recently deleted tenants hold {byte_count} bytes of memory"
        );
        Err(ApiError::overloaded(Gate::Memory, message))
    }

    /// Deletes what the owner of a deleted tenant may have left, once for each tombstone.
    pub fn collect_tombstone(&self, tombstone: &StoredManifest) {
        if self.find_tombstone_age(tombstone).is_none() {
            self.record_tombstone(&tombstone.tenant, tombstone.epoch);
            self.start_tombstone_collection(tombstone);
        }
    }

    /// Starts to delete the runs and blobs that `tombstone` does not need.
    pub fn start_tombstone_collection(&self, tombstone: &StoredManifest) {
        let (tenant, state) = (&tombstone.tenant, tombstone.checkpoint_state.clone());
        self.context.tenant_context.collect_deleted_tenant(
            tenant,
            tombstone.epoch,
            tombstone.incarnation,
            state,
        );
        self.context.log.schedule_blob_sweep(tenant);
    }

    /// Gives `tombstone` the reduced `state`, and only then deletes objects, so no undelete loses any.
    /// No caller can cancel it between those steps.
    pub async fn expire_tombstone(
        self: &Arc<Self>,
        tombstone: &StoredManifest,
        state: Bytes,
    ) -> Result<(), LogError> {
        let (ownership, tombstone) = (self.clone(), tombstone.clone());
        let expiry = self.context.runtime.spawn(async move {
            let tombstone = ownership.context.log.expire_tombstone(&tombstone, state).await?;
            ownership.collect_tombstone(&tombstone);
            Ok(())
        });
        expiry.await
    }

    /// Records that this process has started to delete the objects of a tombstone.
    pub fn record_tombstone(&self, tenant: &TenantName, epoch: Epoch) {
        let now = self.context.runtime.now();
        self.collected_tombstones.insert_value(tenant, (epoch, now));
        let mut tombstones = self.recent_tombstones.lock();
        while tombstones
            .pop_front_if(|(_, time)| *time + TOMBSTONE_COLLECTION_TIME <= now)
            .is_some()
        {}
        tombstones.push_back((tenant.clone(), now));
        self.tombstone_count.fetch_add(1, Relaxed);
    }

    /// Returns the deleted tenants whose objects this process may still be collecting.
    pub(super) fn list_recent_tombstones(&self) -> Vec<TenantName> {
        let (now, tombstones) = (self.context.runtime.now(), self.recent_tombstones.lock());
        let recent = tombstones.iter().filter(|(_, time)| now < *time + TOMBSTONE_COLLECTION_TIME);
        recent.map(|(name, _)| name.clone()).collect()
    }

    /// Returns for how long this process has known of `tombstone`.
    pub fn find_tombstone_age(&self, tombstone: &StoredManifest) -> Option<Duration> {
        let (epoch, time) = self.collected_tombstones.find_value(&tombstone.tenant)?;
        (epoch == tombstone.epoch).then(|| self.context.runtime.now().saturating_sub(time))
    }

    /// Returns whether an exit now could leave objects of a deleted tenant in the bucket.
    pub fn is_collecting_tombstones(&self) -> bool {
        !self.list_recent_tombstones().is_empty()
    }
}
