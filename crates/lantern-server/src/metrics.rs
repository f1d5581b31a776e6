//! Prometheus metrics. Labels come from fixed sets; none holds a tenant name.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use lantern_api::Gate;
use lantern_node::{ChangeReason, NodeMetrics};
use lantern_scheduler::Class;
use prometheus_client::{
    encoding::EncodeLabelSet,
    metrics::{
        counter::{ConstCounter, Counter},
        family::Family,
        gauge::{ConstGauge, Gauge},
        histogram::Histogram,
    },
    registry::Registry,
};

use crate::tenant_routes::TENANT_ROUTES;

pub(crate) const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The bounds include the latency targets of queries (3 and 13 ms) and commits (75, 140, 300 ms).
const DURATION_BOUNDS_SECONDS: [f64; 18] = [
    0.001, 0.003, 0.006, 0.013, 0.025, 0.05, 0.06, 0.075, 0.1, 0.12, 0.14, 0.2, 0.3, 0.5, 1.0, 3.0,
    10.0, 30.0,
];

/// The statuses that the alerting rules read. Their series exist from the start.
const ALERTED_STATUSES: [u16; 5] = [200, 429, 500, 503, 504];

const FREQUENT_ROUTES: [&str; 2] = ["commit", "query"];

/// Failed requests that are logged in one second; the metrics count all of them.
const MAX_LOG_LINES_PER_SECOND: u64 = 100;

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct RouteLabels {
    route: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, EncodeLabelSet)]
struct StatusLabels {
    route: &'static str,
    status: u16,
}

pub(crate) struct HttpMetrics {
    pub backup_time_ms: AtomicU64,
    request_counts: Family<StatusLabels, Counter>,
    durations: Family<RouteLabels, Histogram, fn() -> Histogram>,
    /// The series of those two families for the successes of [`FREQUENT_ROUTES`], which need no lookup.
    frequent_series: [(Counter, Histogram); FREQUENT_ROUTES.len()],
    /// The Unix second times `MAX_LOG_LINES_PER_SECOND`, plus the lines logged in that second.
    log_line_counter: AtomicU64,
}

impl Default for HttpMetrics {
    fn default() -> Self {
        let request_counts = Family::<_, Counter>::default();
        let durations: Family<_, _, fn() -> Histogram> =
            Family::new_with_constructor(|| Histogram::new(DURATION_BOUNDS_SECONDS));
        let frequent_series = FREQUENT_ROUTES.map(|route| {
            let count = request_counts.get_or_create_owned(&StatusLabels { route, status: 200 });
            (count, durations.get_or_create_owned(&RouteLabels { route }))
        });
        let metrics = Self {
            request_counts,
            durations,
            frequent_series,
            backup_time_ms: AtomicU64::new(0),
            log_line_counter: AtomicU64::new(0),
        };
        // Prometheus sees no increase in a series whose first sample already counts the errors.
        for route in TENANT_ROUTES.iter().map(|route| route.name) {
            drop(metrics.durations.get_or_create(&RouteLabels { route }));
            for status in ALERTED_STATUSES {
                drop(metrics.request_counts.get_or_create(&StatusLabels { route, status }));
            }
        }
        metrics
    }
}

impl HttpMetrics {
    /// Counts and logs an answered request, or one commit of a batch.
    pub(crate) fn record_request(
        &self,
        route: &'static str,
        path: &str,
        status: u16,
        duration: Duration,
        trace_id: u128,
    ) {
        let seconds = duration.as_secs_f64();
        if let Some(index) = FREQUENT_ROUTES.iter().position(|name| *name == route && status == 200)
        {
            let (request_count, durations) = &self.frequent_series[index];
            request_count.inc();
            durations.observe(seconds);
        } else {
            self.request_counts.get_or_create(&StatusLabels { route, status }).inc();
            self.durations.get_or_create(&RouteLabels { route }).observe(seconds);
        }
        let (format_id, duration_ms) = (|| format!("{trace_id:032x}"), duration.as_millis() as u64);
        // Refusals under overload are counted, not logged, so that logging adds nothing to the load.
        if status >= 400 && (status != 429 && self.admit_log_line()) {
            tracing::info!(
                trace_id = format_id(),
                route,
                path,
                status,
                duration_ms,
                "request failed"
            );
        } else {
            tracing::debug!(
                trace_id = format_id(),
                route,
                path,
                status,
                duration_ms,
                "request answered"
            );
        }
    }

    /// Returns whether a failed request may be logged, so that an outage does not flood the log.
    fn admit_log_line(&self) -> bool {
        let second = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
        let first = second * MAX_LOG_LINES_PER_SECOND;
        let count_line = |counter: u64| match counter.checked_sub(first) {
            Some(MAX_LOG_LINES_PER_SECOND) => None,
            Some(..MAX_LOG_LINES_PER_SECOND) => Some(counter + 1),
            _ => Some(first + 1),
        };
        self.log_line_counter.fetch_update(Relaxed, Relaxed, count_line).is_ok()
    }

    pub(crate) fn encode_text(&self, node: &NodeMetrics) -> String {
        let mut root = Registry::default();
        register_process_metrics(root.sub_registry_with_prefix("process"));
        let registry = root.sub_registry_with_prefix("lantern");
        registry.register("http_requests", "Requests from clients", self.request_counts.clone());
        let help = "Time from a request's headers to its reply";
        registry.register("http_request_duration_seconds", help, self.durations.clone());
        let backup_time = ConstGauge::new(self.backup_time_ms.load(Relaxed) / 1000);
        registry.register("last_backup_time_seconds", "Unix time of the last backup", backup_time);
        register_node_metrics(registry, node);
        register_labelled_metrics(registry, node);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &root)
            .expect("writing to a String does not fail");
        text
    }
}

fn register_process_metrics(registry: &mut Registry) {
    let process = metrics_process::collector::collect();
    if let Some(seconds) = process.cpu_seconds_total {
        registry.register("cpu_seconds", "User and system CPU time", ConstCounter::new(seconds));
    }
    for (name, help, value) in [
        ("resident_memory_bytes", "Resident memory", process.resident_memory_bytes),
        ("open_fds", "Open file descriptors", process.open_fds),
        ("start_time_seconds", "Unix time of the start", process.start_time_seconds),
    ] {
        if let Some(value) = value {
            registry.register(name, help, ConstGauge::new(value));
        }
    }
}

fn register_node_metrics(registry: &mut Registry, node: &NodeMetrics) {
    for (name, help, value) in [
        ("commits", "Commits acknowledged as the owner", node.commits_total),
        ("queries", "Queries answered as the owner", node.queries_total),
        ("reader_queries", "Queries answered for another node's tenant", node.reader_queries_total),
        (
            "reader_fallbacks",
            "Queries repeated after a reader refused or was slow",
            node.reader_fallbacks_total,
        ),
        ("shard_requests", "Search phases answered as a holder", node.shard_requests_total),
        ("shard_retries", "Search phases sent to a second holder", node.shard_retries_total),
        ("shard_fallbacks", "Search phases that no holder answered", node.shard_fallbacks_total),
        ("forwards", "Attempts sent to another node", node.forwards_total),
        (
            "overloaded",
            "Requests refused with overloaded, other than by a quota",
            node.refusals_total.iter().sum::<u64>() - node.refusals_total[Gate::Quota as usize],
        ),
        ("takeovers", "Tenants taken over from a failed owner", node.takeovers_total),
        ("moves", "Tenants handed to another node", node.moves_total),
        ("idle_releases", "Tenants released because they were idle", node.idle_releases_total),
        ("checkpoints", "Memtables written to the bucket", node.tenant.checkpoint_count),
        ("merges", "Background merges", node.tenant.merge_count),
        (
            "maintenance_failures",
            "Failed checkpoints and merges",
            node.tenant.failed_maintenance_count,
        ),
        ("run_written_bytes", "Bytes of runs written", node.tenant.written_run_bytes),
        ("cache_memory_hits", "Blocks read from memory", node.cache.memory_hit_count),
        ("cache_disk_hits", "Blocks read from the disk cache", node.cache.disk_hit_count),
        ("cache_home_hits", "Blocks read from cache homes", node.cache.home_hit_count),
        ("cache_home_errors", "Corrupt replies of cache homes", node.cache.home_error_count),
        ("cache_served_blocks", "Blocks sent as a cache home", node.cache.served_block_count),
        ("cache_misses", "Blocks read from the bucket", node.cache.miss_count),
        ("cache_disk_errors", "Failed or corrupt disk cache accesses", node.cache.disk_error_count),
        ("bucket_uploaded_bytes", "Bytes sent to the bucket", node.bucket.uploaded_bytes),
        ("bucket_hedged_bytes", "Bytes sent by hedged uploads", node.get_hedged_upload_bytes()),
        ("bucket_downloaded_bytes", "Bytes read from the bucket", node.bucket.downloaded_bytes),
        ("bucket_failures", "Bucket requests that timed out or failed", node.bucket.failure_count),
        ("bucket_throttled", "Bucket requests answered with 503", node.bucket.throttled_count),
    ] {
        registry.register(name, help, ConstCounter::new(value));
    }
    for (name, help, value) in [
        ("replicas", "Tenants that this node reads for other nodes", node.replica_count),
        ("open_tenants", "Tenants that this node owns", node.open_tenant_count),
        ("unavailable_tenants", "Tenants that cannot be served", node.unavailable_tenant_count),
        ("members", "Nodes in the cluster", node.member_count),
        ("healthy_members", "Nodes that answer probes", node.healthy_member_count),
        ("orphaned_streams", "Uncollected streams without a writer", node.orphaned_stream_count),
        ("tail_bytes", "Log bytes that a successor would read", node.tail_bytes),
        ("tail_segments", "Segments that a successor would read", node.tail_segment_count),
        ("runs", "Runs of the open tenants", node.runs.run_count),
        ("max_tenant_runs", "The most runs of one tenant", node.runs.max_tenant_run_count),
        ("run_bytes", "Size of the open tenants' runs", node.runs.run_bytes),
        ("run_request_id_bytes", "Request ids in those runs", node.runs.request_id_bytes),
        ("run_dead_bytes", "Estimated dead data in those runs", node.runs.dead_bytes),
        ("request_memory_bytes", "Memory of requests in progress", node.request_memory_bytes),
        ("memory_bytes", "Memory of requests, memtables and the cache", node.memory_bytes),
        ("memtable_bytes", "Log records that no checkpoint covers", node.tenant.memtable_bytes),
        ("index_bytes", "Memory of run headers and dead marks", node.tenant.index_bytes),
        ("cache_memory_bytes", "Size of the memory cache", node.cache.memory_bytes),
        ("cache_disk_bytes", "Size of the disk cache", node.cache.disk_bytes),
        ("cold_bytes", "Runs that queries need and the cache lacks", node.cold_bytes),
        ("cache_excess_bytes", "Runs that queries need and that do not fit", node.excess_bytes),
        (
            "cache_shortage_bytes",
            "Cache that steadily queried tenants lack",
            node.cache_shortage_bytes,
        ),
        ("pending_merges", "Background merges that run or wait", node.tenant.pending_merge_count),
        ("pending_merge_bytes", "Bytes that they will write", node.tenant.pending_merge_bytes),
        (
            "reader_lag_records",
            "The most records that a reader lacks",
            node.reader_lag_record_count,
        ),
        ("memory_limit_bytes", "The value of --memory-limit", node.memory_limit_bytes),
    ] {
        registry.register(name, help, ConstGauge::new(value));
    }
    for (name, help, value) in [
        ("scheduling_delay_seconds", "Recent wait for an I/O thread", node.scheduling_delay),
        ("bucket_stall_seconds", "Time without any reply from the bucket", node.bucket_stall),
    ] {
        registry.register(name, help, ConstGauge::new(value.as_secs_f64()));
    }
}

fn register_labelled_metrics(registry: &mut Registry, node: &NodeMetrics) {
    let classes = Class::ALL.map(Class::get_name);
    let requests = &node.bucket.requests;
    let counters: [(_, _, _, &[&str], &[u64]); _] = [
        (
            "bucket_requests",
            "Bucket requests, failed ones included",
            "method",
            &["put", "get", "head", "list", "delete"],
            &[requests.put, requests.get, requests.head, requests.list, requests.delete],
        ),
        (
            "refusals",
            "Requests refused with overloaded",
            "gate",
            &Gate::NAMES,
            &node.refusals_total,
        ),
        (
            "role_changes",
            "Changes made as the planner",
            "reason",
            &ChangeReason::NAMES,
            &node.role_changes_total,
        ),
        (
            "class_bucket_requests",
            "Bucket requests",
            "class",
            &classes,
            &node.bucket_usage.map(|usage| usage.request_count),
        ),
        (
            "class_bucket_bytes",
            "Their expected sizes",
            "class",
            &classes,
            &node.bucket_usage.map(|usage| usage.byte_count),
        ),
    ];
    for (name, help, label, label_values, counts) in counters {
        let family = Family::<[(&str, &str); 1], Counter>::default();
        for (label_value, count) in label_values.iter().zip(counts) {
            family.get_or_create(&[(label, label_value)]).inc_by(*count);
        }
        registry.register(name, help, family);
    }

    let cpu_seconds = Family::<[(&str, &str); 1], Counter<f64, AtomicU64>>::default();
    let queue_lengths = Family::<[(&str, &str); 2], Gauge>::default();
    for ((class, cpu), bucket) in classes.into_iter().zip(node.cpu_usage).zip(node.bucket_usage) {
        cpu_seconds.get_or_create(&[("class", class)]).inc_by(cpu.cpu_time.as_secs_f64());
        for (queue, length) in [("cpu", cpu.queue_length), ("bucket", bucket.queue_length)] {
            queue_lengths.get_or_create(&[("queue", queue), ("class", class)]).set(length as i64);
        }
    }
    registry.register("class_cpu_seconds", "CPU time on the compute threads", cpu_seconds);
    registry.register("queue_length", "Tasks or bucket requests that wait", queue_lengths);
}
