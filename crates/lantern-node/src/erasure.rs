//! Removes the bytes of deleted data from this node's cache, and from the bucket across an exit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lantern_api::{Epoch, TenantName};

use crate::Node;

const PURGE_INTERVAL: Duration = Duration::from_secs(120);

/// An object leaves the cache when no open tenant has held it at this many passes in a row, which
/// takes 10 to 12 minutes. A restart, a move or a release finds it still there before that.
const PURGE_PASS_COUNT: u32 = 6;

/// The last pass over a deleted tenant's objects has finished after this long.
const TOMBSTONE_COLLECTION_TIME: Duration = Duration::from_secs(900);

impl Node {
    /// Another node may delete or compact a tenant that is not open here, and asking would cost
    /// requests for idle tenants. So the cache keeps only what open tenants have recently held.
    pub(crate) async fn run_cache_purges(self) {
        let mut pass_counts = BTreeMap::<Arc<str>, u32>::new();
        loop {
            tokio::time::sleep(PURGE_INTERVAL).await;
            let mut keys = self.0.cache.list_keys();
            for open in self.0.table.list_open() {
                for key in open.tenant.list_object_keys() {
                    keys.remove(key.as_str());
                }
            }
            let count_pass =
                |key: Arc<str>| (key.clone(), pass_counts.get(&key).map_or(1, |count| count + 1));
            pass_counts = keys.into_iter().map(count_pass).collect();
            let expired = pass_counts.extract_if(.., |_, count| *count >= PURGE_PASS_COUNT);
            let expired_keys: BTreeSet<_> = expired.map(|(key, _)| key).collect();
            if !expired_keys.is_empty() {
                self.0.cache.remove_objects(expired_keys).await;
            }
        }
    }

    /// Records that this process has started to delete the objects of a tombstone.
    pub(crate) fn record_tombstone(&self, tenant: &TenantName, epoch: Epoch) {
        self.0.collected_tombstones.insert_value(tenant, epoch);
        *self.0.last_tombstone_time.lock() = Some(self.0.runtime.now());
    }

    /// Returns whether an exit now could leave objects of a deleted tenant in the bucket.
    pub(crate) fn is_collecting_tombstones(&self) -> bool {
        let start_time = *self.0.last_tombstone_time.lock();
        start_time.is_some_and(|time| self.0.runtime.now() - time < TOMBSTONE_COLLECTION_TIME)
    }
}
