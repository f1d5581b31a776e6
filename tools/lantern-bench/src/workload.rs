//! The named workloads and their default sizes.

use std::ops::RangeInclusive;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

use crate::load::CommitMix;

/// The full workloads run on this many nodes. Fewer nodes get a proportional share by default.
pub const FULL_NODE_COUNT: usize = 15;
/// The read limit of the `standard` bucket profile.
pub const FULL_READS_PER_SECOND: f64 = 5_500.0;
/// A node of the full `customer` has a cache of 23 GiB, and the largest tenant 4.66 million rows.
const CACHE_BYTES_PER_ROW: u64 = 5_300;
/// The full `corpus` has the same caches, and 50 million rows.
const CORPUS_CACHE_BYTES_PER_ROW: u64 = 494;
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
    /// Whole documents, patches and conditional updates, permission filters and queries through
    /// entities, while a new tenant is bulk-loaded. Without --url, a model on 5 nodes, for 120 s.
    Documents,
    /// `churn` on one tenant of 50 million rows, whose index is twice a node's cache. Without --url, a
    /// model of it on 15 nodes and 1 million rows, for 120 s.
    Corpus,
}

/// The values of the flags that are not given.
#[derive(Clone)]
pub struct WorkloadDefaults {
    pub node_counts: RangeInclusive<usize>,
    /// The commits and queries a second, the tenants and the preloaded rows on [`FULL_NODE_COUNT`] nodes.
    pub full_commit_rate: f64,
    pub full_query_rate: f64,
    pub full_tenant_count: f64,
    pub full_row_count: f64,
    pub bulk_row_count: u32,
    pub duration_seconds: f64,
    pub skew: f64,
    /// Whether the cluster gets [`ScaledLimits`].
    pub is_scaled_model: bool,
}

impl WorkloadName {
    pub(crate) fn get_commit_mix(self) -> CommitMix {
        match self {
            Self::Peak => CommitMix { insert_percent: 50, delete_percent: 5 },
            _ => CommitMix { insert_percent: 10, delete_percent: 10 },
        }
    }

    pub(crate) fn get_defaults(self, is_local: bool) -> WorkloadDefaults {
        let peak = WorkloadDefaults {
            node_counts: 1..=FULL_NODE_COUNT,
            full_commit_rate: 25_000.0,
            full_query_rate: 2_500.0,
            full_tenant_count: 3_000.0,
            full_row_count: 500e3,
            bulk_row_count: 0,
            duration_seconds: 120.0,
            skew: 1.0,
            is_scaled_model: false,
        };
        let churn =
            WorkloadDefaults { full_row_count: 2e6, duration_seconds: 1_800.0, ..peak.clone() };
        let model = WorkloadDefaults { node_counts: 1..=5, is_scaled_model: true, ..peak.clone() };
        // A commit of `documents` writes 10 chunks on average.
        let full_commit_rate = peak.full_commit_rate / 10.0;
        match self {
            Self::Peak => peak,
            Self::Churn => churn,
            // This skew gives the largest tenant 1.7 nodes' shares of the rows and requests, as
            // a skew of 1 does on 15 nodes.
            Self::Customer if is_local => {
                WorkloadDefaults { full_row_count: 1.8e6, skew: 1.4, ..model }
            }
            Self::Customer => WorkloadDefaults { full_row_count: 40e6, ..churn },
            Self::Documents if is_local => {
                WorkloadDefaults { full_commit_rate, bulk_row_count: 300_000, ..model }
            }
            Self::Documents => {
                WorkloadDefaults { full_commit_rate, bulk_row_count: 14_000_000, ..churn }
            }
            // Fewer nodes could not cache the rows, since each has the same share of the index.
            Self::Corpus => WorkloadDefaults {
                node_counts: FULL_NODE_COUNT..=FULL_NODE_COUNT,
                full_commit_rate: 2_000.0,
                full_query_rate: 300.0,
                full_tenant_count: 1.0,
                full_row_count: if is_local { 1e6 } else { 50e6 },
                ..if is_local { model } else { churn }
            },
        }
    }
}

/// The limits that give a local cluster the bottlenecks of the full workload.
pub struct ScaledLimits {
    /// Flags of `lantern serve`, with their values.
    pub node_flags: [(&'static str, String); 2],
    pub max_reads_per_second: f64,
}

impl ScaledLimits {
    /// A tenant of `cache_row_count` rows slightly exceeds one cache, and in `corpus` its index is
    /// twice one. `load_share` is 1 for the rates of the full workload.
    pub fn new(workload: WorkloadName, cache_row_count: u32, load_share: f64) -> Self {
        let (bytes_per_row, min_memory_mebibytes) = match workload {
            WorkloadName::Corpus => (CORPUS_CACHE_BYTES_PER_ROW, 512),
            _ => (CACHE_BYTES_PER_ROW, 1024),
        };
        let cache_bytes = u64::from(cache_row_count) * bytes_per_row;
        let cache_mebibytes = (cache_bytes >> 20).max(MIN_CACHE_MEBIBYTES);
        // The memory cache must not hold what the disk cache cannot.
        let memory_mebibytes = (cache_mebibytes / 2).max(min_memory_mebibytes);
        Self {
            node_flags: [
                ("--cache-limit", format!("{cache_mebibytes}MiB")),
                ("--memory-limit", format!("{memory_mebibytes}MiB")),
            ],
            max_reads_per_second: (FULL_READS_PER_SECOND * load_share).ceil(),
        }
    }
}
