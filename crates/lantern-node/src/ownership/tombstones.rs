//! Removes what deleted tenants have left in the bucket.

use std::time::Duration;

use lantern_api::{Epoch, TenantName};
use lantern_log::{LogError, StoredManifest};

use super::Ownership;

/// The last pass over a deleted tenant's objects has finished after this long.
const TOMBSTONE_COLLECTION_TIME: Duration = Duration::from_secs(900);

impl Ownership {
    /// Deletes what the owner of a deleted tenant may have left, once for each tombstone.
    pub fn collect_tombstone(&self, tombstone: &StoredManifest) {
        let (tenant, epoch) = (&tombstone.tenant, tombstone.epoch);
        if !tombstone.is_retaining_tombstone()
            && self.collected_tombstones.find_value(tenant) != Some(epoch)
        {
            self.record_tombstone(tenant, epoch);
            self.context.tenant_context.collect_deleted_tenant(tenant, epoch);
            self.context.log.schedule_blob_sweep(tenant);
        }
    }

    /// Makes a deletion final, and only then deletes the objects, so no undelete can lose them.
    pub async fn expire_tombstone(
        &self,
        tombstone: &StoredManifest,
    ) -> Result<StoredManifest, LogError> {
        self.context
            .log
            .expire_tombstone(tombstone)
            .await
            .inspect(|expired| self.collect_tombstone(expired))
    }

    /// Records that this process has started to delete the objects of a tombstone.
    pub fn record_tombstone(&self, tenant: &TenantName, epoch: Epoch) {
        self.collected_tombstones.insert_value(tenant, epoch);
        *self.last_tombstone_time.lock() = Some(self.context.runtime.now());
    }

    /// Returns whether an exit now could leave objects of a deleted tenant in the bucket.
    pub fn is_collecting_tombstones(&self) -> bool {
        let start_time = *self.last_tombstone_time.lock();
        start_time.is_some_and(|time| self.context.runtime.now() - time < TOMBSTONE_COLLECTION_TIME)
    }
}
