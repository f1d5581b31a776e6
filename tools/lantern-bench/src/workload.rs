//! The named workloads and their default sizes.

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::load::CommitMix;

/// The full workloads run on this many nodes. Fewer nodes get a proportional share by default.
pub const FULL_NODE_COUNT: usize = 15;
pub const FULL_COMMIT_RATE: f64 = 25_000.0;
pub const FULL_TENANT_COUNT: f64 = 3_000.0;
/// The read limit of the `standard` bucket profile.
const FULL_READS_PER_SECOND: f64 = 5_500.0;
/// A node of the full `customer` has a cache of 23 GiB, and the largest tenant 4.66 million rows.
const CACHE_BYTES_PER_LARGEST_TENANT_ROW: u64 = 5_300;
const MIN_CACHE_MEBIBYTES: u64 = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadName {
    /// 50% insert, 45% overwrite, 5% delete on 500,000 rows, for 120 s.
    Peak,
    /// 10% insert, 80% overwrite, 10% delete on 2 million rows, for 30 minutes.
    Churn,
    /// `churn` on 40 million rows. Without --url, a model of it on 5 nodes and 600,000 rows, for
    /// 120 s, with the caches and the bucket's read limit scaled to match.
    Customer,
}

/// The values of the flags that are not given.
pub struct WorkloadDefaults {
    pub max_node_count: usize,
    /// The preloaded rows on [`FULL_NODE_COUNT`] nodes.
    pub full_row_count: f64,
    pub duration_seconds: f64,
    pub skew: f64,
}

impl WorkloadName {
    pub(crate) fn get_commit_mix(self) -> CommitMix {
        match self {
            Self::Peak => CommitMix { insert_percent: 50, delete_percent: 5 },
            _ => CommitMix { insert_percent: 10, delete_percent: 10 },
        }
    }

    pub(crate) fn get_defaults(self, is_local: bool) -> WorkloadDefaults {
        let (max_node_count, full_row_count, duration_seconds, skew) = match self {
            Self::Peak => (FULL_NODE_COUNT, 500e3, 120.0, 1.0),
            Self::Churn => (FULL_NODE_COUNT, 2e6, 1_800.0, 1.0),
            // This skew gives the largest tenant 1.7 nodes' shares of the rows and requests, as
            // a skew of 1 does on 15 nodes.
            Self::Customer if is_local => (5, 1.8e6, 120.0, 1.4),
            Self::Customer => (FULL_NODE_COUNT, 40e6, 1_800.0, 1.0),
        };
        WorkloadDefaults { max_node_count, full_row_count, duration_seconds, skew }
    }
}

/// The limits that give a local cluster the bottlenecks of the full `customer`.
pub struct ScaledLimits {
    /// Flags of `lantern serve`, with their values.
    pub node_flags: [(&'static str, String); 2],
    pub max_reads_per_second: f64,
}

impl ScaledLimits {
    pub fn new(largest_tenant_row_count: u32, commit_rate: f64) -> Self {
        let cache_bytes = u64::from(largest_tenant_row_count) * CACHE_BYTES_PER_LARGEST_TENANT_ROW;
        let cache_mebibytes = (cache_bytes >> 20).max(MIN_CACHE_MEBIBYTES);
        // The memory cache must not hold what the disk cache cannot.
        let memory_mebibytes = (cache_mebibytes / 2).max(1024);
        Self {
            node_flags: [
                ("--cache-limit", format!("{cache_mebibytes}MiB")),
                ("--memory-limit", format!("{memory_mebibytes}MiB")),
            ],
            max_reads_per_second: (FULL_READS_PER_SECOND * commit_rate / FULL_COMMIT_RATE).ceil(),
        }
    }
}
