//! Removes the bytes of deleted data from this node's cache.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter,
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

/// The first pass follows the takeovers of a restart, and ends within 15 minutes of a deletion even if
/// the earlier process stopped just before its last pass.
const FIRST_PASS_DELAY: Duration = Duration::from_secs(30);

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
    ///
    /// The passes that an earlier process had counted are lost. So each object that this process found
    /// on its disk leaves at the first pass that reads a manifest without it.
    pub(super) async fn run_cache_purges(self: Arc<Self>) {
        let mut pass_counts = BTreeMap::<Arc<str>, u32>::new();
        let mut inherited_keys = self.context.cache.list_keys();
        for delay in iter::once(FIRST_PASS_DELAY).chain(iter::repeat(PURGE_INTERVAL)) {
            sleep(delay).await;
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
            inherited_keys.retain(|key| keys.contains(key));
            let count_pass =
                |key: Arc<str>| (key.clone(), pass_counts.get(&key).map_or(1, |count| count + 1));
            pass_counts = keys.into_iter().map(count_pass).collect();
            let expired = pass_counts.extract_if(.., |_, count| *count >= PURGE_PASS_COUNT);
            let mut expired_keys: BTreeSet<_> = expired.map(|(key, _)| key).collect();
            let checkpoints = self.read_checkpoints(expired_keys.union(&inherited_keys)).await;
            for checkpoint in checkpoints.values() {
                let is_large =
                    checkpoint.count_bytes().iter().sum::<u64>() >= MIN_IDLE_TENANT_BYTES;
                for object in checkpoint.objects.iter() {
                    inherited_keys.remove(object.handle.get_key());
                    if is_large {
                        expired_keys.remove(object.handle.get_key());
                    }
                }
            }
            expired_keys.extend(inherited_keys.extract_if(.., |key| {
                parse_run_tenant(key).is_some_and(|tenant| checkpoints.contains_key(&tenant))
            }));
            if !expired_keys.is_empty() {
                self.context.cache.remove_objects(expired_keys).await;
            }
        }
    }

    /// Returns the checkpoints of the tenants of `keys`, except those whose manifests cannot be read
    /// in time. That of a deleted tenant has no objects.
    async fn read_checkpoints(
        &self,
        keys: impl Iterator<Item = &Arc<str>>,
    ) -> BTreeMap<TenantName, Checkpoint> {
        let tenants: BTreeSet<_> = keys.filter_map(|key| parse_run_tenant(key)).collect();
        let read_checkpoint = |tenant: TenantName| async move {
            if let Some(checkpoint) = self.checkpoints.find_checkpoint(&tenant) {
                return Some((tenant, checkpoint));
            }
            let manifest = self.context.log.read_manifest(&tenant).await.ok()?;
            let manifest = manifest.filter(|manifest| manifest.state != ManifestState::Deleted);
            let state =
                manifest.map(|manifest| manifest.checkpoint_state.clone()).unwrap_or_default();
            Some((tenant, Checkpoint::new(&state, self.context.runtime.now())))
        };
        (stream::iter(tenants).map(read_checkpoint).buffer_unordered(MANIFEST_CONCURRENCY))
            .take_until(sleep(MANIFEST_TIMEOUT))
            .filter_map(std::future::ready)
            .collect()
            .await
    }
}
