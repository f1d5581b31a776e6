//! Network links of limited bandwidth between the clients and the store.

use std::{collections::BTreeMap, time::Duration};

use tokio::time::Instant;

use super::FaultProfile;

/// Concurrent transfers alternate in chunks of this size, so they share a link as TCP connections
/// do, and each adds one chunk to the queueing delay of a small request.
pub const CHUNK_BYTES: u64 = 16 << 10;

/// The HTTP headers of a request or of a response.
pub(super) const HEADER_BYTES: u64 = 500;

/// The direction of a transfer, as its client sees it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Direction {
    Upload,
    Download,
}

impl FaultProfile {
    pub(super) fn has_limited_link(&self) -> bool {
        self.link_bytes_per_second > 0.0 || self.shared_link_bytes_per_second > 0.0
    }
}

/// The time at which each link becomes idle. The client `None` stands for the shared link.
#[derive(Default)]
pub(super) struct Links(BTreeMap<(Option<String>, Direction), Instant>);

impl Links {
    /// Queues `size` bytes at `start_time`, and returns when they have crossed every limited link.
    pub(super) fn send_chunk(
        &mut self,
        client: &str,
        profile: &FaultProfile,
        direction: Direction,
        size: u64,
        start_time: Instant,
    ) -> Instant {
        let mut end_time = start_time;
        for (owner, bytes_per_second) in [
            (Some(client), profile.link_bytes_per_second),
            (None, profile.shared_link_bytes_per_second),
        ] {
            if bytes_per_second > 0.0 {
                let link = (owner.map(str::to_owned), direction);
                let idle_time = self.0.entry(link).or_insert(start_time);
                *idle_time = start_time.max(*idle_time)
                    + Duration::from_secs_f64(size as f64 / bytes_per_second.max(1.0));
                end_time = end_time.max(*idle_time);
            }
        }
        end_time
    }
}
