//! Divides the 10 s in which commits resume after a failure between the steps of a takeover.
//!
//! ```text
//! 0 s                            4.75 s     6 s                                10 s
//! ├─ detection ───────────────────┼─ fencing ─┼─ the tail, and then key tables ──┤
//! ```
//!
//! The first two take a fixed time. The rest limits what a successor with an empty cache downloads,
//! which `tail` and `key_downloads` enforce together.

use std::time::Duration;

use lantern_cluster::MAX_DETECTION_TIME;

use crate::context::NodeContext;

/// The promised bound on the time for which a failure delays commits.
const TAKEOVER_BOUND: Duration = Duration::from_secs(10);

/// The claim, the seal, the round trips of the reads, and the first commit.
const FENCING_TIME: Duration = Duration::from_millis(1250);

const DOWNLOAD_TIME: Duration =
    TAKEOVER_BOUND.saturating_sub(MAX_DETECTION_TIME).saturating_sub(FENCING_TIME);

/// The rest of a download is HTTP headers, repeated sections, indexes and run headers. The estimate of a link that is not slow
/// is far enough below its capacity to leave room for those.
const PAYLOAD_SHARE: f64 = 0.7;

/// Key tables get at least this share of the download, and otherwise what the tail leaves. Checkpoints
/// start when the tail reaches the rest of its own limit.
const RESERVE_DIVISOR: u64 = 4;

/// Key tables are read in small blocks, whose number a fast link does not reduce. So they get at most
/// this share of the download on the slowest link.
const MAX_KEY_SHARE_DIVISOR: u64 = 2;

/// One tenant's checkpoint starts at this share of the download. At a third of
/// the link's rate, as many bytes arrive until it ends.
const TENANT_CHECKPOINT_SHARE: f64 = 0.375;

/// What one successor can download in time. One gets the whole tail if that has few tenants, or if it
/// is this node after a restart. Its link is assumed to be as fast as this node's.
#[derive(Clone, Copy)]
pub(super) struct DownloadBudget {
    total_bytes: u64,
    /// The same on the slowest supported link.
    min_total_bytes: u64,
    pub is_link_slow: bool,
}

impl DownloadBudget {
    pub fn new(context: &NodeContext) -> Self {
        let min_rate = context.options.min_link_bytes_per_second;
        let bucket = context.cache.get_bucket();
        let (rate, is_link_slow) =
            (bucket.estimate_upload_capacity().max(min_rate), bucket.is_link_slow());
        let seconds = DOWNLOAD_TIME.as_secs_f64() * if is_link_slow { PAYLOAD_SHARE } else { 1.0 };
        let [total_bytes, min_total_bytes] = [rate, min_rate].map(|rate| (rate * seconds) as u64);
        Self { total_bytes, min_total_bytes, is_link_slow }
    }

    /// Returns the limit on the key tables of one successor, beside a tail of `tail_bytes`.
    pub fn get_max_key_bytes(self, tail_bytes: u64) -> u64 {
        (self.total_bytes.saturating_sub(tail_bytes).max(self.total_bytes / RESERVE_DIVISOR))
            .min(self.min_total_bytes / MAX_KEY_SHARE_DIVISOR)
    }

    /// Returns the limits on the tail, beside `other_bytes` of key tables and covered records.
    pub fn get_tail_limits(self, other_bytes: u64) -> TailLimits {
        let max_bytes = self.total_bytes - other_bytes.min(self.total_bytes / RESERVE_DIVISOR);
        TailLimits {
            max_bytes,
            min_link_max_bytes: self.min_total_bytes,
            is_link_slow: self.is_link_slow,
            max_unpacked_bytes: max_bytes / 2,
            checkpoint_bytes: max_bytes - max_bytes / RESERVE_DIVISOR,
            tenant_checkpoint_bytes: (self.total_bytes as f64 * TENANT_CHECKPOINT_SHARE) as u64,
        }
    }
}

/// The sizes of uncovered records at which commits wait, and at which packs and checkpoints start.
pub(super) struct TailLimits {
    pub max_bytes: u64,
    /// The whole download on the slowest supported link.
    pub min_link_max_bytes: u64,
    /// Only then do commits wait. The capacity of any other link is a lower bound, which justifies no delay.
    pub is_link_slow: bool,
    pub max_unpacked_bytes: u64,
    pub checkpoint_bytes: u64,
    pub tenant_checkpoint_bytes: u64,
}
