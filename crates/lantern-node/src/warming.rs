//! Downloads the runs of tenants that were opened on a cold cache, a few at a time.

use std::{cmp::Reverse, time::Duration};

use futures::future::join_all;
use lantern_tenant::Tenant;

use crate::Node;

const IDLE_INTERVAL: Duration = Duration::from_millis(500);

/// A tenant's runs are downloaded after one query for each this many of their bytes, and at least
/// two. By then its range reads have cost about as many requests as the download does.
const BYTES_PER_QUERY: u64 = 64 << 20;
const MIN_QUERY_COUNT: u64 = 2;

/// A batch ends with the tenant that reaches either bound.
const MAX_BATCH_BYTES: u64 = 128 << 20;
const MAX_BATCH_TENANT_COUNT: usize = 16;

impl Node {
    pub(crate) async fn run_warming(self) {
        loop {
            let tenants = self.take_warming_batch();
            if tenants.is_empty() {
                tokio::time::sleep(IDLE_INTERVAL).await;
            }
            // After a failure, queries go on reading ranges.
            join_all(tenants.iter().map(Tenant::warm)).await;
        }
    }

    /// Picks the cold tenants with the most queries for each byte. The cache keeps a fifth of its
    /// capacity for range reads, so that downloads do not evict the blocks that queries use.
    fn take_warming_batch(&self) -> Vec<Tenant> {
        let mut candidates = self.0.table.list_open();
        candidates.retain(|open| {
            let cold_bytes = open.activity.lock().cold_bytes;
            let min_query_count = MIN_QUERY_COUNT.max(cold_bytes / BYTES_PER_QUERY);
            cold_bytes > 0 && open.tenant.get_statistics().query_count >= min_query_count
        });
        candidates.sort_by_cached_key(|open| {
            let activity = open.activity.lock();
            Reverse((activity.query_rate * 1e12) as u64 / activity.cold_bytes)
        });
        let cache = self.0.cache.get_metrics();
        let used_bytes = if self.0.options.cache_directory.is_some() {
            cache.disk_bytes
        } else {
            cache.memory_bytes
        };
        let free_bytes = (self.get_cache_capacity() / 5 * 4).saturating_sub(used_bytes);
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for open in candidates {
            let cold_bytes = &mut open.activity.lock().cold_bytes;
            if batch_bytes < MAX_BATCH_BYTES
                && batch.len() < MAX_BATCH_TENANT_COUNT
                && batch_bytes + *cold_bytes <= free_bytes
            {
                batch_bytes += std::mem::take(cold_bytes);
                batch.push(open.tenant.clone());
            }
        }
        batch
    }

    /// Returns the size of the tier that holds whole objects.
    pub(crate) fn get_cache_capacity(&self) -> u64 {
        let options = &self.0.options;
        let disk_limit = options.cache_directory.as_ref().map(|_| options.cache_limit);
        disk_limit.unwrap_or(self.0.memory.get_cache_limit())
    }
}
