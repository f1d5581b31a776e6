//! Keeps the extents that this node's roles need in its cache.
//!
//! Each pass lists those extents, has [`super::cache_selection`] choose the ones that fit, protects
//! them from eviction, and downloads what is missing.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map::Entry},
    pin::pin,
    sync::Arc,
    time::Duration,
};

use futures::{StreamExt, stream::FuturesUnordered};
use lantern_api::TenantName;
use lantern_bucket::Priority;
use lantern_cache::{Cache, ObjectHandle, RetainedRanges};
use lantern_cluster::CpuBacklog;
use lantern_scheduler::{Class, TenantKey, WorkContext};
use tokio::time::{sleep, timeout};

use super::{
    Placement, WarmingStatus,
    cache_contents::{
        CachePriority, Extent, OwnerWeights, PlannedSpace, TenantContents, TenantPart,
    },
    cache_selection::{CacheSpace, Selection, select_extents},
    released_extents::ReleasedExtents,
};

/// The cache is compared with the roles this often, and sooner when awaited downloads have finished.
/// One comparison of a full cache takes about 8 ms.
const PASS_INTERVAL: Duration = Duration::from_secs(1);
const MIN_PASS_INTERVAL: Duration = Duration::from_millis(20);

/// Extents may take this share of the cache. The rest is for merges, and for the blocks that
/// queries read from other objects.
const MAX_FILL_PERCENT: u64 = 94;

/// The ranges that commits and checkpoints read may take this share of the cache.
const MAX_WRITER_PERCENT: u64 = 25;

/// A tenant or a node is cold if it lacks more than its queried bytes divided by this. Most searches
/// of ten rows then need a GET.
const COLD_DIVISOR: u64 = 10;

/// Downloads start until either bound is reached. They are a little more than the bucket's scheduler
/// sends at once, so an urgent extent waits behind few others.
const MAX_DOWNLOAD_COUNT: usize = 32;
const MAX_DOWNLOAD_BYTES_PER_CORE: u64 = 10 << 20;

/// Downloads that neither a query nor a move waits for get this fraction of those bytes. At full
/// speed, they would take a core from a node that has just taken tenants over.
const OPTIONAL_DOWNLOAD_DIVISOR: u64 = 8;

/// While a role needs it, an extent is downloaded at most this often, also if that fails or it does not stay in the cache.
const DOWNLOAD_RETRY_DELAY: Duration = Duration::from_secs(30);

/// What one pass leaves to the next.
#[derive(Default)]
struct PassState {
    released_extents: ReleasedExtents,
    owner_weights: OwnerWeights,
    /// The tenants that have got space as a whole.
    whole_tenants: BTreeSet<TenantName>,
}

impl Placement {
    pub(super) async fn run_warming(self: Arc<Self>) {
        let (mut downloads, mut download_bytes) = (FuturesUnordered::new(), 0);
        let mut has_awaited_download = false;
        let mut retry_times = BTreeMap::<(u128, u64, u64), Duration>::new();
        let max_download_bytes =
            MAX_DOWNLOAD_BYTES_PER_CORE * self.context.runtime.get_core_count() as u64;
        let mut state = PassState::default();
        loop {
            let now = self.context.runtime.now();
            retry_times.retain(|_, time| now < *time);
            let mut extents = self.compare_cache(&mut state);
            let is_cold = lacks_many_bytes(extents.iter().filter(|extent| extent.is_queried));
            // The cache may evict what no role needs, so a role that returns must not wait for it.
            let object_ids =
                BTreeSet::from_iter(extents.iter().map(|extent| extent.object.get_id()));
            retry_times.retain(|(object_id, ..), _| object_ids.contains(object_id));
            extents.retain(|extent| extent.missing_bytes > 0);
            // A download takes time on the I/O threads, which precede the checkpoints and the queries.
            match self.admission.get_cpu_backlog() {
                CpuBacklog::None => {}
                CpuBacklog::Requests => extents.retain(|extent| !extent.is_standby_index()),
                CpuBacklog::Checkpoints => extents.retain(|extent| {
                    extent.priority == CachePriority::Queried && extent.part == TenantPart::Index
                }),
            }
            let mut queue = extents.into_iter().peekable();
            let mut pass_end = pin!(timeout(PASS_INTERVAL, async {
                sleep(MIN_PASS_INTERVAL).await;
                self.warming_request.notified().await;
            }));
            loop {
                while downloads.len() < MAX_DOWNLOAD_COUNT
                    && let Some(extent) =
                        queue.next_if(|extent| match extent.priority < CachePriority::Standby {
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
                        has_awaited_download |= !follows_new_runs(&extent);
                        downloads.push(download_extent(&self.context.cache, extent));
                    }
                }
                self.context.tenant_context.set_warming(is_cold && !downloads.is_empty());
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

    /// Tells the admission of queries which tenants read the bucket.
    fn report_cold_tenants(&self, tenants: &[TenantContents]) {
        let (mut cold_tenants, mut warm_tenants) = (BTreeSet::new(), BTreeSet::new());
        for TenantContents { name, extents, planned_space, .. } in tenants {
            let extents = extents.iter().filter(|extent| extent.part < TenantPart::MergeOutput);
            let is_cold = *planned_space == PlannedSpace::Denied || lacks_many_bytes(extents);
            let keys = if is_cold { &mut cold_tenants } else { &mut warm_tenants };
            keys.insert(TenantKey::from_name(name.as_str()));
        }
        self.context.cache.get_bucket().set_cold_tenants(cold_tenants);
        self.context.tenant_context.set_warm_tenants(warm_tenants);
    }

    /// Returns the space of the cache, with the ranges that the open tenants' commits and checkpoints
    /// read. The smallest of those come first, since each may save as many GETs as a large one.
    fn measure_space(&self) -> DiskSpace<'_> {
        let (cache, tenants) = (&self.context.cache, self.ownership.list_open());
        let checkpoints =
            Vec::from_iter(tenants.iter().map(|open| self.checkpoints.read_local_checkpoint(open)));
        let objects = checkpoints.iter().flat_map(|checkpoint| checkpoint.objects.iter());
        let mut entries = cache.collect_writer_ranges(objects.map(|object| &object.handle));
        let count_bytes = |(object, ranges): &(&ObjectHandle, RetainedRanges)| {
            cache.count_space_bytes(object, ranges, 0)
        };
        entries.sort_by_cached_key(count_bytes);
        let mut space = DiskSpace { cache, writer_ranges: BTreeMap::new(), writer_bytes: 0 };
        for entry in entries {
            if space.writer_bytes + count_bytes(&entry)
                > cache.get_capacity() / 100 * MAX_WRITER_PERCENT
            {
                break;
            }
            space.writer_bytes += count_bytes(&entry);
            let (object, ranges) = entry;
            space.writer_ranges.insert(object.get_id(), ranges);
        }
        space
    }

    /// Protects the extents that fit from eviction. Returns them, most urgent first.
    fn compare_cache(&self, state: &mut PassState) -> Vec<Extent> {
        let (cache, announcements) = (&self.context.cache, self.list_announcements());
        self.collect_merge_outputs();
        let tenants = self.list_contents(&announcements, &mut state.owner_weights);
        self.report_cold_tenants(&tenants);
        let space = self.measure_space();
        let max_bytes =
            (cache.get_capacity() / 100 * MAX_FILL_PERCENT).saturating_sub(space.writer_bytes);
        let Selection { extents, excess, whole_tenants, queried_bytes } =
            select_extents(tenants, &state.whole_tenants, max_bytes, &space);
        let (writer_bytes, whole_count) = (space.writer_bytes, whole_tenants.len());
        tracing::debug!(max_bytes, queried_bytes, writer_bytes, whole_count, "selected extents");
        state.whole_tenants = whole_tenants;
        let now = self.context.runtime.now();
        let released = state.released_extents.select_extents(&extents, max_bytes, now, |extent| {
            cache.count_missing_bytes(&extent.object, extent.range.clone()) == 0
        });
        cache.prefer_prefixes(released.map(|extent| (&extent.object, extent.range.end)));
        let prefixes = extents.iter().map(|extent| (&extent.object, extent.range.end));
        cache.retain_ranges(space.writer_ranges, prefixes);

        let mut missing_bytes = BTreeMap::new();
        for extent in extents.iter().chain(&excess).filter(|extent| extent.missing_bytes > 0) {
            *missing_bytes.entry(extent.tenant.clone()).or_default() += extent.missing_bytes;
        }
        let sum_missing_bytes = |extents: &[Extent], is_counted: fn(&Extent) -> bool| -> u64 {
            let extents = extents.iter().filter(|extent| is_counted(extent));
            extents.map(|extent| extent.missing_bytes).sum()
        };
        self.warming_status.send_replace(WarmingStatus {
            cold_bytes: sum_missing_bytes(&extents, |_| true),
            queried_cold_bytes: sum_missing_bytes(&extents, |extent| {
                extent.is_queried && extent.priority < CachePriority::Standby
            }),
            excess_bytes: sum_missing_bytes(&excess, |extent| extent.is_queried),
            shortage_bytes: queried_bytes.saturating_sub(max_bytes) * 100 / MAX_FILL_PERCENT,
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

/// The space that extents take beside the ranges that commits and checkpoints read.
struct DiskSpace<'a> {
    cache: &'a Cache,
    /// By object id.
    writer_ranges: BTreeMap<u128, RetainedRanges>,
    writer_bytes: u64,
}

impl CacheSpace for DiskSpace<'_> {
    fn count_space_bytes(&self, Extent { object, range, .. }: &Extent) -> u64 {
        let ranges = self.writer_ranges.get(&object.get_id()).cloned().unwrap_or_default();
        self.cache.count_space_bytes(object, &ranges, range.end)
            - self.cache.count_space_bytes(object, &ranges, range.start)
    }

    fn count_missing_bytes(&self, extent: &Extent) -> u64 {
        self.cache.count_missing_bytes(&extent.object, extent.range.clone())
    }
}

/// Returns whether a steady load causes such downloads all the time. No move waits for their end.
fn follows_new_runs(extent: &Extent) -> bool {
    (extent.is_shared && extent.priority == CachePriority::Queried)
        || extent.part >= TenantPart::MergeOutput
        || extent.is_standby_index()
}

fn lacks_many_bytes<'a>(extents: impl Iterator<Item = &'a Extent> + Clone) -> bool {
    let missing_bytes: u64 = extents.clone().map(|extent| extent.missing_bytes).sum();
    missing_bytes > extents.map(Extent::get_length).sum::<u64>() / COLD_DIVISOR
}

/// Returns the `missing_bytes` of `extent`. After a failure, queries go on reading single blocks.
async fn download_extent(cache: &Cache, extent: Extent) -> u64 {
    let context = WorkContext::new(Class::Warming, TenantKey::from_name(extent.tenant.as_str()));
    let Extent { tenant, priority, part, missing_bytes, .. } = &extent;
    let (key, object_bytes) = (extent.object.get_key(), extent.object.get_size());
    tracing::debug!(%tenant, ?priority, ?part, missing_bytes, object_bytes, key, "warming an extent");
    let download = cache.prefetch_range(&extent.object, extent.range, Priority::Warming);
    let _ = context.attach_to(download).await;
    extent.missing_bytes
}
