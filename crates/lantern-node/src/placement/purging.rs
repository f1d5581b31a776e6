//! Removes the bytes of deleted data from this node's cache, and from the bucket across an exit.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use super::Placement;

const PURGE_INTERVAL: Duration = Duration::from_secs(120);

/// An object leaves the cache when no open tenant has held it at this many passes in a row, which
/// takes 10 to 12 minutes. A restart, a move or a release finds it still there before that.
const PURGE_PASS_COUNT: u32 = 6;

impl Placement {
    /// Another node may delete or compact a tenant that is not open here, and asking would cost
    /// requests for idle tenants. So the cache keeps only what open tenants, or the owners of
    /// the tenants for which this node has a role, have recently held.
    pub(super) async fn run_cache_purges(self: Arc<Self>) {
        let mut pass_counts = BTreeMap::<Arc<str>, u32>::new();
        loop {
            tokio::time::sleep(PURGE_INTERVAL).await;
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
            let expired_keys: BTreeSet<_> = expired.map(|(key, _)| key).collect();
            if !expired_keys.is_empty() {
                self.context.cache.remove_objects(expired_keys).await;
            }
        }
    }
}
