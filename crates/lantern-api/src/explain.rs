//! What a query request has cost.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The times of a query request on the node that executed it, and its reads there and on shards.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Explanation {
    pub total_ms: f64,
    /// The time that the request waited for a core.
    pub queue_ms: f64,
    /// The elapsed time of each stage that ran. Stages overlap and contain each other.
    pub stages_ms: BTreeMap<String, f64>,
    /// Absent under a top-level `filter`, because the counts also depend on hidden rows.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub counts: Option<ReadCounts>,
}

/// What a query request has read.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReadCounts {
    /// The rows whose fields were read.
    pub rows_read: u64,
    /// The runs of the snapshot.
    pub runs_read: u64,
    /// The blocks that were in memory, on disk or at a cache home.
    pub cache_hits: u64,
    /// The blocks that had to be downloaded.
    pub cache_misses: u64,
    /// The GETs that the request started. It may also have waited for those of other requests.
    pub bucket_reads: u64,
    /// The coarse codes of the vector lists that were scanned, including those of rows that are not allowed.
    #[serde(default)]
    pub codes_scanned: u64,
    /// The fine codes that were compared with a query vector.
    #[serde(default)]
    pub fine_codes_read: u64,
    /// The stored vectors that were read for an exact distance.
    #[serde(default)]
    pub vectors_read: u64,
    /// The vector scans that could not skip most lists. Each shard has a scan of its own.
    #[serde(default)]
    pub scan_fallbacks: u64,
}
