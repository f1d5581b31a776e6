//! The counters and gauges of a node.

use std::time::Duration;

use lantern_bucket::BucketMetrics;

/// The state of a node at one moment. Fields that end in `_total` are counters since its start.
#[derive(Clone, Debug, Default)]
pub struct NodeMetrics {
    /// Commits acknowledged as the owner.
    pub commits_total: u64,
    /// Queries answered as the owner.
    pub queries_total: u64,
    /// Attempts sent to another node.
    pub forwards_total: u64,
    /// Requests refused with `overloaded`.
    pub overloaded_total: u64,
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
    pub tail_bytes: u64,
    pub tail_segment_count: u64,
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
}
