//! Keeps the extents that this node's roles need in its cache.
//!
//! Space and downloads go first to what queries are reading now, since each of their misses costs a
//! bucket request.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use lantern_bucket::Priority;
use lantern_cache::Cache;
use lantern_cluster::CpuBacklog;
use lantern_scheduler::{Class, TenantKey, WorkContext};
use tokio::time::{sleep, timeout};

use super::{
    Placement, WarmingStatus,
    cache_contents::{CacheUse, Extent},
    released_extents::ReleasedExtents,
};

/// The cache is compared with the roles this often, and sooner when awaited downloads have finished.
/// One comparison of a full cache takes about 8 ms.
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(20);

/// Extents may take this share of the cache. The rest is for merges, and for the blocks that
/// queries read from other objects.
const MAX_FILL_PERCENT: u64 = 94;

/// A cached extent yields its space only to one with this many times its weight.
const REPLACEMENT_FACTOR: f64 = 4.0;

/// A part of an extent is a multiple of this, so that it does not change with every checkpoint.
const PARTIAL_EXTENT_UNIT: u64 = 1 << 20;

/// Downloads start until either bound is reached. They are a little more than the bucket's scheduler
/// sends at once, so an urgent extent waits behind few others.
const MAX_DOWNLOAD_COUNT: usize = 32;
const MAX_DOWNLOAD_BYTES_PER_CORE: u64 = 10 << 20;

/// Downloads that neither a query nor a move waits for get this fraction of those bytes. At full
/// speed, they would take a core from a node that has just taken tenants over.
const OPTIONAL_DOWNLOAD_DIVISOR: u64 = 8;

/// While a role needs it, an extent is downloaded at most this often, also if that fails or it does not stay in the cache.
const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_secs(30);

impl Placement {
    pub(super) async fn run_warming(self: Arc<Self>) {
        let (mut downloads, mut download_bytes) = (FuturesUnordered::new(), 0);
        let mut has_awaited_download = false;
        let mut retry_times = BTreeMap::<(u128, u64, u64), Duration>::new();
        let max_download_bytes =
            MAX_DOWNLOAD_BYTES_PER_CORE * self.context.runtime.get_core_count() as u64;
        let mut released_extents = ReleasedExtents::default();
        loop {
            let now = self.context.runtime.now();
            retry_times.retain(|_, time| now < *time);
            let mut extents = self.compare_cache(&mut released_extents);
            // The cache may evict what no role needs, so a role that returns must not wait for it.
            let object_ids =
                BTreeSet::from_iter(extents.iter().map(|extent| extent.object.get_id()));
            retry_times.retain(|(object_id, ..), _| object_ids.contains(object_id));
            extents.retain(|extent| extent.missing_bytes > 0);
            // A download takes time on the I/O threads, which precede the checkpoints and the queries.
            match self.admission.get_cpu_backlog() {
                CpuBacklog::None => {}
                CpuBacklog::Requests => {
                    extents.retain(|extent| extent.cache_use != CacheUse::StandbyIndex)
                }
                CpuBacklog::Checkpoints => {
                    extents.retain(|extent| extent.cache_use == CacheUse::QueriedIndex)
                }
            }
            let mut queue = extents.into_iter().peekable();
            let mut pass_end = pin!(timeout(PASS_INTERVAL, async {
                sleep(MIN_PASS_INTERVAL).await;
                self.warming_request.notified().await;
            }));
            loop {
                while downloads.len() < MAX_DOWNLOAD_COUNT
                    && let Some(extent) =
                        queue.next_if(|extent| match extent.cache_use < CacheUse::StandbyIndex {
                            true => download_bytes < max_download_bytes,
                            false => {
                                download_bytes < max_download_bytes / OPTIONAL_DOWNLOAD_DIVISOR
                            }
                        })
                {
                    if let Entry::Vacant(entry) = retry_times.entry((
                        extent.object.get_id(),
                        extent.range.start,
                        extent.range.end,
                    )) {
                        entry.insert(now + DOWNLOAD_RETRY_DELAY);
                        download_bytes += extent.missing_bytes;
                        has_awaited_download |= !follows_new_runs(extent.cache_use);
                        downloads.push(download_extent(&self.context.cache, extent));
                    }
                }
                tokio::select! {
                    biased;
                    _ = &mut pass_end => break,
                    Some(byte_count) = downloads.next() => download_bytes -= byte_count,
                }
                if downloads.is_empty() && std::mem::take(&mut has_awaited_download) {
                    self.warming_request.notify_one();
                }
            }
        }
    }

    /// Protects the extents that fit from eviction. Returns them, most urgent first.
    fn compare_cache(&self, released_extents: &mut ReleasedExtents) -> Vec<Extent> {
        let (cache, announcements) = (&self.context.cache, self.list_announcements());
        self.collect_merge_outputs();
        let mut extents = self.list_extents(&announcements);
        cache.get_bucket().set_cold_tenants(list_cold_tenants(&extents));
        let max_bytes = cache.get_capacity() / 100 * MAX_FILL_PERCENT;
        let count_space = |extent: &Extent| cache.count_space_bytes(&extent.object, &extent.range);
        let excess = select_extents(&mut extents, max_bytes, count_space, |extent| {
            cache.count_missing_bytes(&extent.object, extent.range.clone())
        });
        let now = self.context.runtime.now();
        let released = released_extents.select_extents(&extents, max_bytes, now, |extent| {
            cache.count_missing_bytes(&extent.object, extent.range.clone()) == 0
        });
        cache.prefer_prefixes(released.map(|extent| (&extent.object, extent.range.end)));
        cache.retain_prefixes(extents.iter().map(|extent| (&extent.object, extent.range.end)));

        let mut missing_bytes = BTreeMap::new();
        for extent in extents.iter().chain(&excess).filter(|extent| extent.missing_bytes > 0) {
            *missing_bytes.entry(extent.tenant.clone()).or_default() += extent.missing_bytes;
        }
        let sum_missing_bytes = |extents: &[Extent], is_counted: fn(CacheUse) -> bool| -> u64 {
            let extents = extents.iter().filter(|extent| is_counted(extent.cache_use));
            extents.map(|extent| extent.missing_bytes).sum()
        };
        self.warming_status.send_replace(WarmingStatus {
            cold_bytes: sum_missing_bytes(&extents, |_| true),
            queried_cold_bytes: sum_missing_bytes(&extents, |cache_use| {
                cache_use < CacheUse::Announced
            }),
            excess_bytes: sum_missing_bytes(&excess, CacheUse::is_queried),
            announcements: announcements.values().map(|checkpoint| checkpoint.checksum).collect(),
            pending_tenants: extents
                .iter()
                .filter(|extent| extent.missing_bytes > 0)
                .map(|extent| extent.tenant.clone())
                .collect(),
            missing_bytes,
        });
        extents
    }
}

/// Returns whether a steady load causes such downloads all the time. No move waits for their end.
fn follows_new_runs(cache_use: CacheUse) -> bool {
    matches!(cache_use, CacheUse::SharedPayload | CacheUse::MergeOutput | CacheUse::StandbyIndex)
}

/// Returns the tenants of which so much is missing that most searches of ten rows need a GET.
fn list_cold_tenants(extents: &[Extent]) -> BTreeSet<TenantKey> {
    let is_cold = |extents: &&[Extent]| {
        let extents = || extents.iter().filter(|extent| extent.cache_use != CacheUse::MergeOutput);
        let byte_count: u64 = extents().map(|extent| extent.range.end - extent.range.start).sum();
        extents().map(|extent| extent.missing_bytes).sum::<u64>() > byte_count / 10
    };
    let tenants = extents.chunk_by(|left, right| left.tenant == right.tenant).filter(is_cold);
    tenants.map(|extents| TenantKey::from_name(extents[0].tenant.as_str())).collect()
}

/// Keeps the most valuable `extents` that fit into `free_bytes`, in that order. Returns the others.
/// `count_space` returns the bytes of the cache that one takes.
///
/// Only warming fills a cache home, so shared payload that does not fit is cached in part.
/// `count_missing_bytes` returns the `missing_bytes` of such a part.
fn select_extents(
    extents: &mut Vec<Extent>,
    mut free_bytes: u64,
    count_space: impl Fn(&Extent) -> u64,
    count_missing_bytes: impl Fn(&Extent) -> u64,
) -> Vec<Extent> {
    extents.sort_by_cached_key(|extent| {
        let factor = if extent.missing_bytes == 0 { REPLACEMENT_FACTOR } else { 1.0 };
        // The bits of positive numbers have the same order as the numbers.
        (extent.cache_use, Reverse((extent.weight * factor).to_bits()))
    });
    let mut excess = Vec::new();
    let mut candidates = std::mem::take(extents).into_iter().peekable();
    while let Some(extent) = candidates.next() {
        let is_last_shared = extent.cache_use == CacheUse::SharedPayload
            && candidates.peek().is_none_or(|next| next.cache_use != extent.cache_use);
        match free_bytes.checked_sub(count_space(&extent)) {
            Some(remaining_bytes) => {
                free_bytes = remaining_bytes;
                extents.push(extent);
            }
            None => excess.push(extent),
        }
        let length = free_bytes / PARTIAL_EXTENT_UNIT * PARTIAL_EXTENT_UNIT;
        if is_last_shared
            && length > 0
            && let Some(rest) = excess.last_mut()
            && rest.cache_use == CacheUse::SharedPayload
        {
            let mut prefix = rest.clone();
            prefix.range.end = prefix.range.start + length;
            rest.range.start = prefix.range.end;
            prefix.missing_bytes = count_missing_bytes(&prefix);
            rest.missing_bytes = count_missing_bytes(rest);
            free_bytes -= length;
            extents.push(prefix);
        }
    }
    excess
}

/// Returns the `missing_bytes` of `extent`. After a failure, queries go on reading single blocks.
async fn download_extent(cache: &Cache, extent: Extent) -> u64 {
    let context = WorkContext::new(Class::Warming, TenantKey::from_name(extent.tenant.as_str()));
    let Extent { tenant, cache_use, missing_bytes, .. } = &extent;
    let (key, object_bytes) = (extent.object.get_key(), extent.object.get_size());
    tracing::debug!(%tenant, ?cache_use, missing_bytes, object_bytes, key, "warming an extent");
    let download = cache.prefetch_range(&extent.object, extent.range, Priority::Warming);
    let _ = context.attach_to(download).await;
    extent.missing_bytes
}

#[cfg(test)]
mod tests {
    use lantern_api::TenantName;
    use lantern_cache::ObjectHandle;

    use super::*;
    use crate::placement::cache_contents::CacheUse::*;

    fn get_length(extent: &Extent) -> u64 {
        extent.range.end - extent.range.start
    }

    #[test]
    fn space_goes_to_indexes_then_to_the_most_queried_payload_and_last_to_standbys() {
        let create_extent = |(key, cache_use, weight, missing_bytes)| Extent {
            tenant: TenantName::new("lab").unwrap(),
            object: ObjectHandle::new(key, 10),
            range: 0..10,
            cache_use,
            weight,
            missing_bytes,
        };
        let mut extents = Vec::from(
            [
                ("slightly busier payload", OwnedPayload, 3.0, 10),
                ("cached payload", OwnedPayload, 1.0, 0),
                ("much busier payload", OwnedPayload, 5.0, 10),
                ("standby index", StandbyIndex, 2.0, 10),
                ("owner index", QueriedIndex, 1.0, 10),
            ]
            .map(create_extent),
        );
        select_extents(&mut extents, 35, get_length, |_| unreachable!());
        let keys: Vec<_> = extents.iter().map(|extent| extent.object.get_key()).collect();
        assert_eq!(keys, ["owner index", "much busier payload", "cached payload"]);
    }

    #[test]
    fn shared_payload_that_does_not_fit_gets_the_space_that_whole_extents_leave() {
        let create_extent = |(key, cache_use, size)| Extent {
            tenant: TenantName::new("lab").unwrap(),
            object: ObjectHandle::new(key, size),
            range: 0..size,
            cache_use,
            weight: 1.0,
            missing_bytes: size,
        };
        let mut extents = Vec::from(
            [
                ("large", SharedPayload, 12 << 20),
                ("small", SharedPayload, 2 << 20),
                ("standby", StandbyIndex, 1 << 20),
            ]
            .map(create_extent),
        );
        let excess = select_extents(&mut extents, 10 << 20, get_length, |extent| {
            extent.range.end - extent.range.start
        });
        let list_parts = |extents: &[Extent]| {
            Vec::from_iter(
                extents.iter().map(|extent| (extent.range.clone(), extent.missing_bytes)),
            )
        };
        assert_eq!(list_parts(&extents), [(0..2 << 20, 2 << 20), (0..8 << 20, 8 << 20)]);
        assert_eq!(list_parts(&excess), [(8 << 20..12 << 20, 4 << 20), (0..1 << 20, 1 << 20)]);
    }
}
