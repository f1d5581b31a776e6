//! Decides when a slow attempt gets a hedge: a copy of its request on a new connection.
//!
//! A probe that is answered proves nothing about the attempt, because a load balancer may have sent
//! the two to different nodes, and a NAT may have forgotten only the attempt's connection. But the
//! attempt may also be healthy and slow, so it is never cancelled. The first usable reply of the
//! attempt or its hedge counts. The node treats the copy like one that a proxy has repeated.
//!
//! A hedge must not compete with an upload that is still moving. TCP delivers at least one packet in
//! each round trip, so the duration of a probe, which waits in the same queues, bounds the time that
//! the request body can need.

use std::time::Duration;

use tokio::time::Instant;

const HEDGE_DELAY: Duration = Duration::from_secs(3);
const MIN_BYTES_PER_ROUND_TRIP: usize = 1024;
/// Limits the load that one client adds to a cluster whose replies are all slow.
pub(crate) const MAX_HEDGE_COUNT: usize = 16;

/// The times of the hedges of one attempt. They double, and each hedge replaces the previous one.
pub(crate) struct HedgeSchedule {
    start_time: Instant,
    wait_time: Duration,
    round_trip_count: u32,
    max_probe_duration: Duration,
    min_delay: Duration,
}

impl HedgeSchedule {
    pub(crate) fn new(body_bytes: usize, wait_time: Duration) -> Self {
        Self {
            start_time: Instant::now(),
            wait_time,
            round_trip_count: 1 + (body_bytes / MIN_BYTES_PER_ROUND_TRIP) as u32,
            max_probe_duration: Duration::ZERO,
            min_delay: Duration::ZERO,
        }
    }

    /// Returns whether a hedge should start, after a probe has been answered in `probe_duration`.
    pub(crate) fn is_due(&mut self, probe_duration: Duration) -> bool {
        self.max_probe_duration = self.max_probe_duration.max(probe_duration);
        let delay = HEDGE_DELAY + self.round_trip_count * self.max_probe_duration;
        self.get_delay() >= delay.max(self.min_delay)
    }

    pub(crate) fn record_hedge(&mut self) {
        self.min_delay = 2 * self.get_delay();
    }

    fn get_delay(&self) -> Duration {
        self.start_time.elapsed().saturating_sub(self.wait_time)
    }
}

/// The attempt may still succeed although its hedge met an expired token, an overload or a failure.
pub(crate) fn is_usable_hedge_status(status: u16) -> bool {
    status < 500 && ![401, 429].contains(&status)
}
