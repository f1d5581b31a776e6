//! Bounds the tail while commits leave the link no capacity for checkpoints, by refusing them.

use std::time::Duration;

use lantern_log::StreamTail;

use super::Ownership;
use crate::admission::LinkSpace;

/// Commits are refused when the tail takes this long to download. Checkpoints start earlier.
const MAX_SATURATED_DOWNLOAD_TIME: Duration = Duration::from_millis(4500);

/// Refusals end the congestion for a moment, so it counts for this long after its last sign.
const CONGESTION_HOLD_TIME: Duration = Duration::from_secs(3);

/// A saturated link carries at least its upload window in this time. On a fast link the window grows
/// with a burst of large commits, which looks like congestion and precedes the measured rate.
const WINDOW_TRANSFER_TIME: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Congestion {
    end_time: Duration,
}

impl Ownership {
    /// Returns the space that is left in the tail, or `None` while the link is not congested.
    /// `tail` is that of the shared stream, and `bytes_per_second` the link's measured rate.
    pub(super) fn bound_saturated_tail(
        &self,
        tail: &StreamTail,
        memtable_bytes: u64,
        bytes_per_second: f64,
        congestion: &mut Congestion,
    ) -> Option<LinkSpace> {
        let (bucket, now) = (self.context.cache.get_bucket(), self.context.runtime.now());
        if bucket.is_upload_congested() {
            congestion.end_time = now + CONGESTION_HOLD_TIME;
        }
        if now >= congestion.end_time {
            return None;
        }
        let window_rate =
            bucket.get_upload_window_bytes() as f64 / WINDOW_TRANSFER_TIME.as_secs_f64();
        let max_bytes =
            (bytes_per_second.max(window_rate) * MAX_SATURATED_DOWNLOAD_TIME.as_secs_f64()) as u64;
        // A congested link carries no packs, and a successor reads the later segments whole.
        for pin in tail.tenants.iter().take_while(|pin| pin.unpacked_bytes > max_bytes / 2) {
            self.table.find_open(&pin.tenant).inspect(|open| open.tenant.request_checkpoint());
        }
        // They are small objects, which leave the link idle for a part of their download.
        let unpacked_bytes = tail.tenants.first().map_or(0, |oldest| oldest.unpacked_bytes) / 4 * 5;
        // Memtables also count their indexes, and the records that a takeover has recovered.
        let (mut written_bytes, mut tenant_count) = (0, 0);
        for tail in self.list_streams().iter().map(|stream| stream.get_tail()) {
            written_bytes += tail.bytes + tail.unconfirmed_bytes;
            tenant_count += tail.tenants.len() as u64;
        }
        Some(LinkSpace {
            max_bytes,
            free_bytes: max_bytes
                .saturating_sub(unpacked_bytes.max(memtable_bytes.min(written_bytes))),
            guaranteed_bytes: max_bytes / 2 / tenant_count.max(1),
        })
    }
}
