//! The counters and gauges of a node.

use std::time::Duration;

use lantern_api::Gate;
use lantern_bucket::{BucketMetrics, BucketUsage};
use lantern_cache::CacheMetrics;
use lantern_cluster::{ChangeReason, Health};
use lantern_log::LogCounters;
use lantern_scheduler::{Class, CpuUsage};
use lantern_tenant::TenantMetrics;

use crate::{Node, context::Counter};

/// The state of a node at one moment. Fields that end in `_total` are counters since its start.
#[derive(Clone, Debug, Default)]
pub struct NodeMetrics {
    /// Commits acknowledged as the owner.
    pub commits_total: u64,
    /// Queries answered as the owner.
    pub queries_total: u64,
    /// Queries answered as a reader of another node's tenant.
    pub reader_queries_total: u64,
    /// Queries repeated on another node because a reader refused them or was slow.
    pub reader_fallbacks_total: u64,
    /// Phases of searches answered as the holder of a shard.
    pub shard_requests_total: u64,
    /// Phases sent to a second holder because the first refused them or was slow.
    pub shard_retries_total: u64,
    /// Phases that the owner ran itself because no holder answered them.
    pub shard_fallbacks_total: u64,
    /// The tenants that this node reads for other nodes.
    pub replica_count: u64,
    /// Attempts sent to another node.
    pub forwards_total: u64,
    /// Requests refused with `overloaded`, indexed by [`Gate`].
    pub refusals_total: [u64; Gate::NAMES.len()],
    /// The changes that this node has made as the planner, indexed by [`ChangeReason`].
    pub role_changes_total: [u64; ChangeReason::NAMES.len()],
    /// Indexed by [`Class`], as is `bucket_usage`.
    pub cpu_usage: [CpuUsage; Class::COUNT],
    pub bucket_usage: [BucketUsage; Class::COUNT],
    /// The most confirmed records that a reader of this node's tenants lacks.
    pub reader_lag_record_count: u64,
    /// Tenants taken over from a failed owner.
    pub takeovers_total: u64,
    /// Tenants handed to another node, for balance or by a drain.
    pub moves_total: u64,
    /// Tenants released because they were idle.
    pub idle_releases_total: u64,
    pub open_tenant_count: u64,
    pub unavailable_tenant_count: u64,
    pub member_count: u64,
    pub healthy_member_count: u64,
    pub orphaned_stream_count: u64,
    /// The bytes of runs that remain to be downloaded, as an owner or in another role.
    pub cold_bytes: u64,
    /// The bytes that queries read on this node, and that do not fit its cache.
    pub excess_bytes: u64,
    /// How much larger its cache would have to be for all tenants that are queried steadily.
    pub cache_shortage_bytes: u64,
    pub tail_bytes: u64,
    pub tail_segment_count: u64,
    pub runs: RunMetrics,
    /// The memory reserved for requests in progress.
    pub request_memory_bytes: u64,
    /// The memory of requests, memtables and the cache.
    pub memory_bytes: u64,
    pub memory_limit_bytes: u64,
    /// How long a runnable task has recently waited for an I/O thread.
    pub scheduling_delay: Duration,
    /// How long the node has been waiting for any reply from the bucket.
    pub bucket_stall: Duration,
    pub bucket: BucketMetrics,
    pub cache: CacheMetrics,
    pub log: LogCounters,
    pub tenant: TenantMetrics,
}

impl NodeMetrics {
    /// Returns the share of `bucket.uploaded_bytes` that was sent while another attempt for the
    /// same object was in flight.
    pub fn get_hedged_upload_bytes(&self) -> u64 {
        self.bucket.hedged_upload_bytes + self.log.hedge_bytes
    }
}

/// The runs that the open tenants have in the bucket.
#[derive(Clone, Copy, Debug, Default)]
pub struct RunMetrics {
    pub run_count: u64,
    /// The highest run count of one tenant.
    pub max_tenant_run_count: u64,
    pub run_bytes: u64,
    /// The share of `run_bytes` that request ids take.
    pub request_id_bytes: u64,
    /// An estimate of the share of `run_bytes` that merges can reclaim.
    pub dead_bytes: u64,
}

impl Node {
    fn collect_run_metrics(&self) -> RunMetrics {
        let mut metrics = RunMetrics::default();
        for open in self.0.ownership.list_open() {
            let statistics = open.tenant.get_statistics();
            let run_count = statistics.run_count as u64;
            metrics.run_count += run_count;
            metrics.max_tenant_run_count = metrics.max_tenant_run_count.max(run_count);
            metrics.run_bytes += statistics.run_bytes;
            metrics.request_id_bytes += statistics.request_bytes;
            metrics.dead_bytes += statistics.dead_bytes;
        }
        metrics
    }

    /// Returns the present counters and gauges.
    pub fn get_metrics(&self) -> NodeMetrics {
        let (counters, view) = (&self.0.context.counters, self.0.context.cluster.get_view());
        let healthy_members = view.members.iter().filter(|member| member.health == Health::Healthy);
        let tails = self.0.ownership.list_streams().into_iter().map(|stream| stream.get_tail());
        let (tail_bytes, tail_segment_count) =
            tails.fold((0, 0), |sums, tail| (sums.0 + tail.bytes, sums.1 + tail.segment_count));
        let cache = self.0.context.cache.get_metrics();
        let request_memory_bytes =
            self.0.admission.get_ledger().get_bytes(lantern_scheduler::MemoryUse::Request);
        NodeMetrics {
            commits_total: counters.commits.get_value(),
            queries_total: counters.queries.get_value(),
            reader_queries_total: counters.reader_queries.get_value(),
            reader_fallbacks_total: counters.reader_fallbacks.get_value(),
            shard_requests_total: counters.shard_requests.get_value(),
            shard_retries_total: counters.shard_retries.get_value(),
            shard_fallbacks_total: counters.shard_fallbacks.get_value(),
            replica_count: self.0.replica_server.get_replicas().count_tenants() as u64,
            forwards_total: counters.forwards.get_value(),
            refusals_total: counters.refusals.each_ref().map(Counter::get_value),
            role_changes_total: counters.role_changes.each_ref().map(Counter::get_value),
            cpu_usage: self.0.context.tenant_context.get_cpu_scheduler().get_usage(),
            bucket_usage: self.0.context.cache.get_bucket().get_usage(),
            reader_lag_record_count: self.0.router.executor.get_reader_lag(),
            excess_bytes: self.0.placement.get_excess_bytes(),
            cache_shortage_bytes: self.0.placement.get_shortage_bytes(),
            takeovers_total: counters.takeovers.get_value(),
            moves_total: counters.moves.get_value(),
            idle_releases_total: counters.idle_releases.get_value(),
            open_tenant_count: self.0.ownership.list_open().len() as u64,
            unavailable_tenant_count: self.0.ownership.list_unavailable_tenants().len() as u64,
            member_count: view.members.len() as u64,
            healthy_member_count: healthy_members.count() as u64,
            orphaned_stream_count: view.orphaned_streams.len() as u64,
            cold_bytes: self.0.placement.get_cold_bytes(),
            tail_bytes,
            tail_segment_count,
            runs: self.collect_run_metrics(),
            request_memory_bytes,
            memory_bytes: self.0.admission.get_ledger().get_total_bytes() + cache.memory_bytes,
            memory_limit_bytes: self.0.context.options.memory_limit,
            scheduling_delay: self.0.admission.get_scheduling_delay(),
            bucket_stall: self.0.context.cluster.get_bucket_stall(),
            bucket: self.0.context.cache.get_bucket().get_metrics(),
            cache,
            log: self.0.context.log.get_counters(),
            tenant: self.0.context.tenant_context.get_metrics(),
        }
    }
}
