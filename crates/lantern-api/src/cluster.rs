//! The reply of `GET /v1/cluster`.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{DeferralReason, Epoch, FailureEvidence, FailureReason, TenantName};

/// The cluster as one node sees it, with details that each reachable node has just reported.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ClusterStatus {
    /// The URL of the node that answered.
    pub reporter: String,
    /// The reporter's Unix time, in milliseconds. For all times of the status, a node whose clock
    /// is in `clock_offsets` uses the bucket's.
    pub reported_at_ms: u64,
    pub verdict: Verdict,
    /// Risks that do not affect the verdict yet, each as a sentence for an operator.
    #[serde(default)]
    pub warnings: Vec<String>,
    pub traffic: TrafficStatus,
    /// The protocol version that all nodes write. It rises 10 minutes after all support a higher one.
    pub write_version: u8,
    /// The members, ordered by URL.
    pub nodes: Vec<NodeStatus>,
    /// The nodes of `failures` at whose URL there is no member.
    pub evicted_nodes: Vec<EvictedNode>,
    /// The nodes that have left after a drain in the last 24 hours, at whose URL there is no member.
    #[serde(default)]
    pub stopped_nodes: Vec<StoppedNode>,
    /// The 100 quotas that refuse the most commits and queries, in the window of `traffic`.
    #[serde(default)]
    pub quota_refusals: Vec<QuotaRefusals>,
    /// Up to 20 failures of the last 24 hours that running nodes remember, newest first.
    pub failures: Vec<FailureStatus>,
    /// The open tenants with the highest load, busiest first.
    pub busiest_tenants: Vec<TenantStatus>,
    pub unavailable_tenants: Vec<UnavailableTenant>,
    /// The latest takeovers, newest first.
    pub recent_takeovers: Vec<TakeoverStatus>,
    /// The number of streams without a writer whose tails have not been collected yet.
    pub orphaned_stream_count: u64,
    /// The running nodes whose clocks differ from the bucket's, evicted ones included.
    #[serde(default)]
    pub clock_offsets: Vec<ClockOffset>,
    /// How late history, pins and deleted tenants expire by the bucket's clock, because another
    /// clock is behind it or all clocks have jumped ahead in the last day.
    #[serde(default)]
    pub expiry_delay_seconds: u64,
    /// The Unix time, in milliseconds, until which an operator has suspended evictions.
    #[serde(default)]
    pub evictions_suspended_until_ms: Option<u64>,
}

/// A node whose wall clock differs from the `Date` of the bucket's responses.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClockOffset {
    pub url: String,
    /// The offset is positive if the node's clock is ahead.
    pub offset_ms: i64,
}

/// Whether the cluster works.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    pub level: VerdictLevel,
    /// The most serious finding, as a sentence for an operator.
    pub reason: String,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum VerdictLevel {
    #[default]
    Healthy,
    /// A node or a tenant has a fault, the bucket fails many requests, or commits or queries are
    /// slow, or at least 1% of them get an error, or clocks differ.
    Degraded,
    /// No node reaches the bucket, or at least half of the commits or queries fail.
    Down,
}

/// The requests that clients have sent to any node that answered the reporter.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TrafficStatus {
    /// The figures cover the requests that ended in this many of the latest seconds.
    pub window_seconds: u64,
    pub commits: RequestStatistics,
    pub queries: RequestStatistics,
}

/// One kind of request. Replies with a 4xx status other than 429 are in no figure.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct RequestStatistics {
    pub successes_per_second: f64,
    /// Replies with a 5xx status, and requests that their client abandoned after a second or more.
    pub errors_per_second: f64,
    /// Replies with the status 429, apart from the refusals of a quota.
    pub overloaded_per_second: f64,
    /// The latency of the successes, forwarding included, and at most 4% too high.
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
}

/// A node that has failed and has not returned.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct EvictedNode {
    pub url: String,
    /// A Unix time in milliseconds.
    pub failed_at_ms: u64,
    /// Its `--zone`, if it had one.
    #[serde(default)]
    pub zone: Option<String>,
}

/// A node that has handed its tenants over and left.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StoppedNode {
    pub url: String,
    /// A Unix time in milliseconds.
    pub stopped_at_ms: u64,
    /// Its `--zone`, if it had one.
    #[serde(default, with = "crate::tagged_only")]
    pub zone: Option<String>,
}

/// The requests that one quota of one tenant refuses.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct QuotaRefusals {
    pub tenant: TenantName,
    /// A key of the tenant's `quotas`.
    pub quota: String,
    pub refusals_per_second: f64,
}

/// One failure of a node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FailureStatus {
    /// The URL of the node.
    pub node: String,
    pub node_id: String,
    pub cause: FailureCause,
    /// Absent if `cause` is `unknown`, or if only nodes of release 0.4 saw the failure.
    #[serde(default)]
    pub reason: Option<FailureReason>,
    #[serde(default)]
    pub evidence: FailureEvidence,
    /// The Unix time, in milliseconds, at which the node was last known to work.
    pub started_at_ms: u64,
    pub detected_at_ms: u64,
    /// When this process or a new one was a healthy member at the URL again.
    #[serde(default)]
    pub returned_at_ms: Option<u64>,
    /// The tenants that have been taken over from it, longest outage first.
    pub takeovers: Vec<TakeoverStatus>,
    /// Whether `takeovers` may lack those of a node that has stopped since or does not answer.
    #[serde(default)]
    pub is_partial: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum FailureCause {
    /// It crashed, was paused or was cut off from the other nodes.
    Unresponsive,
    BucketUnreachable,
    /// No running node saw the failure begin, so its times are those of the first takeover.
    Unknown,
}

/// The state of a member.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum NodeState {
    Healthy,
    /// It is handing its tenants over before it exits.
    Draining,
    /// The reporter cannot reach it, but a majority has not confirmed that.
    Unreachable,
    /// Its tenants are being taken over.
    Failed,
}

/// One member.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub url: String,
    /// Changes with every restart.
    pub id: String,
    pub state: NodeState,
    /// Its `--zone`. Absent without that flag.
    pub zone: Option<String>,
    /// The oldest and the newest protocol version that the node supports.
    pub min_protocol_version: u8,
    pub max_protocol_version: u8,
    /// Absent if the node did not answer in time.
    pub details: Option<NodeDetails>,
    /// The share of its bucket requests that failed in the last 10 s, if that is 20% or more.
    pub bucket_error_percent: Option<u64>,
    /// Present while it is stalled and other members would do better, but it keeps its tenants.
    #[serde(default)]
    pub deferred_eviction: Option<DeferralReason>,
}

/// What a node reports about itself. Counts are totals since its start; rates cover the last second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct NodeDetails {
    pub version: String,
    pub uptime_seconds: u64,
    /// The number of open tenants.
    pub tenant_count: u64,
    /// Its traffic, in commits of one chunk per second. A query counts as four.
    pub load: f64,
    pub commits_per_second: f64,
    pub queries_per_second: f64,
    /// The cores that its tenants use, averaged over up to a minute.
    #[serde(default, with = "crate::tagged_only")]
    pub used_cores: f64,
    /// The sum of `used_cores` and its idle cores.
    #[serde(default, with = "crate::tagged_only")]
    pub available_cores: f64,
    /// Commits that this node has acknowledged as the owner.
    pub commit_count: u64,
    /// Queries that this node has answered as the owner.
    pub query_count: u64,
    /// The log data that a successor would have to read.
    pub tail_bytes: u64,
    pub tail_segment_count: u64,
    /// The memory of requests, memtables and the cache.
    pub memory_bytes: u64,
    pub memory_limit_bytes: u64,
    /// PUT and LIST requests, which share a price.
    pub bucket_write_count: u64,
    /// GET and HEAD requests, which share a price.
    pub bucket_read_count: u64,
    /// How long it has been unable to use the bucket, if that is 2 s or more.
    pub bucket_stall_ms: Option<u64>,
}

/// An open tenant.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TenantStatus {
    pub name: TenantName,
    /// The URL of its owner.
    pub owner: String,
    pub epoch: Epoch,
    /// In the unit of [`NodeDetails::load`].
    pub load: f64,
    pub commits_per_second: f64,
    pub queries_per_second: f64,
    /// Bytes of log records that no checkpoint covers.
    pub memtable_bytes: u64,
}

/// A tenant that a node has been asked for and cannot serve at present.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct UnavailableTenant {
    pub name: TenantName,
    /// The URL of the node that reports it.
    pub node: String,
    pub reason: String,
}

/// A finished takeover of one tenant. Its phases follow each other and add up to `total_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TakeoverStatus {
    pub tenant: TenantName,
    /// The URL of the previous owner.
    pub from: String,
    /// The URL of the new owner.
    pub to: String,
    pub epoch: Epoch,
    /// The Unix time, in milliseconds, at which the new owner started to serve.
    pub finished_at_ms: u64,
    /// The number of log records that were replayed.
    pub record_count: u64,
    /// Reading the manifest and claiming it.
    pub claim_ms: u64,
    /// Sealing the old stream and reading its tail, as far as these did not overlap the claim.
    pub recover_ms: u64,
    /// The rest of the old owner's read lease.
    pub lease_wait_ms: u64,
    /// Binding the new epoch and starting to serve.
    pub open_ms: u64,
    pub total_ms: u64,
    /// The longest that a client can have waited: from the start of the failure to the end of the
    /// takeover. For a tenant that was first requested long after the failure, from that request.
    pub outage_ms: u64,
}
