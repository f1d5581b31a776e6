//! The priorities of requests, and the limits of each.

use std::time::Duration;

use lantern_scheduler::Class;

/// The requests of [`Priority::Scan`] that one process has in flight at most.
pub const SCAN_CONCURRENCY: usize = 192;

/// The urgency of a request, highest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// The small requests of fencing: manifests, seals, header probes and membership. They never
    /// wait for bandwidth or because the store throttles.
    Log,
    /// Uploads of segments, and their downloads during a recovery.
    Segment,
    /// Large records, which must not delay the segments of other tenants, and the cache misses of
    /// commits and applies.
    Blob,
    /// Reads that a client waits for.
    Query,
    /// Checkpoints.
    Checkpoint,
    /// Downloads that fill a cache for later reads.
    Warming,
    /// The small reads of a job that visits every tenant.
    Scan,
    /// Compaction and garbage collection.
    Background,
}

/// How the requests of one [`Priority`] are limited, separately for reads and for writes.
pub(crate) struct Policy {
    /// The number of concurrent attempts that throttling never reduces.
    pub(crate) min_concurrency: usize,
    pub(crate) max_concurrency: usize,
    /// The bytes of reads and of writes in flight for each core of a node. A transfer costs kernel
    /// and I/O thread time that no thread priority covers, and a burst of them delays the log. 1 MiB
    /// gives 5 to 11 MB/s.
    pub(crate) max_bytes_per_core: Option<[u64; 2]>,
    /// An overdue attempt gets a hedge, but not before this delay.
    pub(crate) min_hedge_delay: Duration,
    /// The range of the exponential backoff between attempts.
    pub(crate) min_backoff: Duration,
    pub(crate) max_backoff: Duration,
}

impl Priority {
    pub(crate) const COUNT: usize = Self::Background as usize + 1;

    /// Returns the priority of the reads that `class` waits for.
    pub fn from_class(class: Class) -> Self {
        match class {
            Class::Log | Class::Commit => Self::Blob,
            Class::Query => Self::Query,
            Class::Checkpoint => Self::Checkpoint,
            Class::Warming => Self::Warming,
            Class::Merge => Self::Background,
        }
    }

    pub fn get_class(self) -> Class {
        match self {
            Self::Log | Self::Segment => Class::Log,
            Self::Blob => Class::Commit,
            Self::Query => Class::Query,
            Self::Checkpoint => Class::Checkpoint,
            Self::Warming | Self::Scan => Class::Warming,
            Self::Background => Class::Merge,
        }
    }

    pub(crate) fn get_policy(self) -> Policy {
        let ([min_concurrency, max_concurrency], delays_ms) = match self {
            Self::Log => ([2048, 2048], [0, 10, 500]),
            // At 50 ms each, a tail of 1,200 segments takes four rounds.
            Self::Segment => ([320, 320], [0, 10, 500]),
            Self::Blob => ([16, 256], [0, 10, 500]),
            Self::Query => ([4, 256], [0, 10, 500]),
            Self::Checkpoint => ([4, 48], [1000, 50, 1000]),
            // Warming and merges end an overload, so a node raises their floors with its cores.
            Self::Warming => ([4, 48], [1000, 50, 1000]),
            // At 50 ms each, this is 70% of S3's read limit. The 503 responses of a faster store, of
            // a second scan or of a takeover lower it.
            Self::Scan => ([4, SCAN_CONCURRENCY], [1000, 50, 1000]),
            Self::Background => ([4, 24], [2000, 200, 4000]),
        };
        let max_bytes_per_core = match self {
            Self::Log | Self::Segment | Self::Blob | Self::Checkpoint | Self::Scan => None,
            Self::Query => Some([4 << 20; 2]),
            Self::Warming => Some([7 << 20; 2]),
            // One upload of a run's object for each core.
            Self::Background => Some([4 << 20, 8 << 20]),
        };
        let [min_hedge_delay, min_backoff, max_backoff] = delays_ms.map(Duration::from_millis);
        Policy {
            min_concurrency,
            max_concurrency,
            max_bytes_per_core,
            min_hedge_delay,
            min_backoff,
            max_backoff,
        }
    }
}
