//! Removes the bytes of deleted data from this node's cache.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream};
use lantern_api::TenantName;
use lantern_log::ManifestState;
use tokio::time::sleep;

use super::{Placement, checkpoints::Checkpoint};
use crate::homes::parse_run_tenant;

const PURGE_INTERVAL: Duration = Duration::from_secs(120);

/// An object leaves the cache when no open tenant has held it at this many passes in a row, which
/// takes 10 to 12 minutes. A restart, a move or a release finds it still there before that.
const PURGE_PASS_COUNT: u32 = 6;

/// An idle tenant of this size stays cached, for one read of its manifest in each such period.
/// Its next peak would otherwise start on empty caches.
const MIN_IDLE_TENANT_BYTES: u64 = 16 << 20;

const MANIFEST_CONCURRENCY: usize = 16;

/// Tenants whose manifests have not been read in this time are purged.
const MANIFEST_TIMEOUT: Duration = Duration::from_secs(15);

impl Placement {
    /// Another node may delete or compact a tenant that is not open here. So the cache keeps only
    /// what open tenants, the owners of the tenants for which this node has a role, or the manifests
    /// of large idle tenants have recently named.
    pub(super) async fn run_cache_purges(self: Arc<Self>) {
        let mut pass_counts = BTreeMap::<Arc<str>, u32>::new();
        loop {
            sleep(PURGE_INTERVAL).await;
            let mut keys = self.context.cache.list_keys();
            for open in self.ownership.list_open() {
                for key in open.tenant.list_object_keys() {
                    keys.remove(key.as_str());
                }
            }
            for checkpoint in self.checkpoints.list_current() {
                for object in checkpoint.objects.iter() {
                    keys.remove(object.handle.get_key());
                }
            }
            let count_pass =
                |key: Arc<str>| (key.clone(), pass_counts.get(&key).map_or(1, |count| count + 1));
            pass_counts = keys.into_iter().map(count_pass).collect();
            let expired = pass_counts.extract_if(.., |_, count| *count >= PURGE_PASS_COUNT);
            let mut expired_keys: BTreeSet<_> = expired.map(|(key, _)| key).collect();
            for checkpoint in self.read_idle_checkpoints(&expired_keys).await {
                for object in checkpoint.objects.iter() {
                    expired_keys.remove(object.handle.get_key());
                }
            }
            if !expired_keys.is_empty() {
                self.context.cache.remove_objects(expired_keys).await;
            }
        }
    }

    /// Returns the stored checkpoints of the large tenants of `keys` that this node does not follow.
    async fn read_idle_checkpoints(&self, keys: &BTreeSet<Arc<str>>) -> Vec<Checkpoint> {
        let mut tenants: BTreeSet<_> =
            keys.iter().filter_map(|key| parse_run_tenant(key)).collect();
        tenants.retain(|tenant| self.checkpoints.find_checkpoint(tenant).is_none());
        let read_checkpoint = |tenant: TenantName| async move {
            let manifest = self.context.log.read_manifest(&tenant).await.ok()??;
            let checkpoint =
                Checkpoint::new(&manifest.checkpoint_state, self.context.runtime.now());
            let is_large = checkpoint.count_bytes().iter().sum::<u64>() >= MIN_IDLE_TENANT_BYTES;
            (is_large && manifest.state != ManifestState::Deleted).then_some(checkpoint)
        };
        (stream::iter(tenants).map(read_checkpoint).buffer_unordered(MANIFEST_CONCURRENCY))
            .take_until(sleep(MANIFEST_TIMEOUT))
            .filter_map(std::future::ready)
            .collect()
            .await
    }
}
