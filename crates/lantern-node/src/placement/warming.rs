//! Downloads the runs of tenants that are queried but not cached, a few at a time.

use std::{cmp::Reverse, sync::Arc, time::Duration};

use futures::future::join_all;
use tokio::time::{sleep, timeout};

use super::Placement;
use crate::ownership::OpenTenant;

const IDLE_INTERVAL: Duration = Duration::from_millis(250);

/// While downloads do not stay in the cache, as on a full disk, the pause doubles up to this.
const MAX_PAUSE: Duration = Duration::from_secs(60);

/// A tenant's runs are downloaded after one query for each this many of their bytes, and at least
/// two. By then its range reads have cost about as many requests as the download does.
const BYTES_PER_QUERY: u64 = 64 << 20;
const MIN_QUERY_COUNT: u64 = 2;

/// A batch ends with the tenant that reaches either bound.
const MAX_BATCH_BYTES: u64 = 128 << 20;
const MAX_BATCH_TENANT_COUNT: usize = 16;

/// Queried tenants are downloaded until they take this share of the cache. The rest is for merges
/// and range reads, which would otherwise evict what has just been downloaded.
const MAX_FILL_PERCENT: u64 = 92;

impl Placement {
    pub(super) async fn run_warming(self: Arc<Self>) {
        let mut pause = IDLE_INTERVAL;
        loop {
            let (tenants, batch_bytes) = self.take_warming_batch();
            if tenants.is_empty() {
                let _ = timeout(IDLE_INTERVAL, self.warming_request.notified()).await;
                continue;
            }
            self.make_cache_room(batch_bytes).await;
            let remaining_bytes = join_all(tenants.into_iter().map(|open| self.warm_tenant(open)));
            if remaining_bytes.await.iter().sum::<u64>() > batch_bytes / 2 {
                sleep(pause).await;
                pause = (pause * 2).min(MAX_PAUSE);
            } else {
                pause = IDLE_INTERVAL;
            }
        }
    }

    /// Returns the bytes that queried tenants need and the cache lacks.
    pub fn count_cold_bytes(&self) -> u64 {
        let (now, tenants) = (self.context.runtime.now(), self.ownership.list_open());
        tenants.iter().map(|open| open.activity.lock().get_cold_bytes(now)).sum()
    }

    /// Returns the bytes that are still not cached.
    async fn warm_tenant(&self, open: Arc<OpenTenant>) -> u64 {
        // After a failure, queries go on reading ranges.
        let _ = open.tenant.warm().await;
        if open.tenant.get_log().is_deposed() {
            return 0;
        }
        self.ownership.sample_tenant(&open);
        open.activity.lock().uncached_bytes
    }

    /// Picks the cold tenants with the most queries for each byte, and returns their missing bytes.
    fn take_warming_batch(&self) -> (Vec<Arc<OpenTenant>>, u64) {
        let (now, mut candidates) = (self.context.runtime.now(), self.ownership.list_open());
        let mut free_bytes = self.context.cache.get_capacity() / 100 * MAX_FILL_PERCENT;
        candidates.retain(|open| {
            let activity = open.activity.lock();
            if activity.has_queries(now) {
                let cached_bytes = activity.run_bytes - activity.uncached_bytes;
                free_bytes = free_bytes.saturating_sub(cached_bytes);
            }
            activity.get_cold_bytes(now) > 0
        });
        candidates.sort_by_cached_key(|open| {
            let activity = open.activity.lock();
            Reverse((activity.query_rate * 1e12) as u64 / activity.uncached_bytes.max(1))
        });
        let (mut batch, mut batch_bytes) = (Vec::new(), 0);
        for open in candidates {
            if batch_bytes >= MAX_BATCH_BYTES || batch.len() >= MAX_BATCH_TENANT_COUNT {
                break;
            }
            let query_count = open.tenant.get_statistics().query_count;
            let mut activity = open.activity.lock();
            let min_query_count = MIN_QUERY_COUNT.max(activity.uncached_bytes / BYTES_PER_QUERY);
            if query_count >= activity.warming_query_count + min_query_count
                && batch_bytes + activity.uncached_bytes <= free_bytes
            {
                batch_bytes += activity.uncached_bytes;
                activity.warming_query_count = query_count;
                batch.push(open.clone());
            }
        }
        (batch, batch_bytes)
    }

    /// If `byte_count` more bytes cause evictions, directs them at objects that no query needs.
    async fn make_cache_room(&self, byte_count: u64) {
        if self.context.cache.get_metrics().disk_bytes + byte_count
            > self.context.options.cache_limit
        {
            let (now, mut tenants) = (self.context.runtime.now(), self.ownership.list_open());
            tenants.retain(|open| open.activity.lock().has_queries(now));
            let keys = tenants.into_iter().flat_map(|open| open.tenant.list_object_keys());
            self.context.cache.demote_objects_except(keys.collect()).await;
        }
    }
}
