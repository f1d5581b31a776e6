//! Decides when a slow attempt gets a hedge: a copy of its request on a new connection.
//!
//! A probe that is answered proves nothing about the attempt, because a load balancer may have sent
//! the two to different nodes, and a NAT may have forgotten only the attempt's connection. But the
//! attempt may also be healthy and slow, so it is never cancelled. The first usable reply of the
//! attempt or its hedge counts. The node treats the copy like one that a proxy has repeated.
//!
//! A hedge must not compete with an upload that is still moving. TCP delivers at least one packet in
//! each round trip, so the duration of a probe, which waits in the same queues, bounds the time that
//! the request body can need. On a long path that bound is far too high for a large body. A *padded*
//! probe then measures the time for ten packets.
//!
//! A load balancer can send a hedge to the paused node too. So the first hedges follow each other
//! quickly, and do not wait for a probe, which may be at that node itself. Each replaces the previous
//! one. A query would lose its work by that, so its hedges get twice the time of the last from the start.

use std::time::Duration;

use tokio::time::Instant;

/// A slow attempt consults its schedule this often.
pub(crate) const HEDGE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const HEDGE_DELAY: Duration = Duration::from_secs(3);
const QUICK_HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// Later hedges could not meet the 10 s of a failover, and leave a slow call the time to finish.
const QUICK_HEDGE_PERIOD: Duration = Duration::from_secs(8);
/// For this long after a probe of a URL got no reply, its attempts skip [`HEDGE_DELAY`].
pub(crate) const SUSPICION_PERIOD: Duration = Duration::from_secs(10);
const MIN_BYTES_PER_ROUND_TRIP: usize = 1024;
/// The headers of a padded probe, and the size of each. nginx accepts a header of up to 8 KiB.
pub(crate) const PADDING_HEADERS: [&str; 2] = ["lantern-padding-1", "lantern-padding-2"];
pub(crate) const PADDING_HEADER_BYTES: usize = 7 << 10;
const PADDING_BYTES: usize = PADDING_HEADERS.len() * PADDING_HEADER_BYTES;
/// Padded probes add at most a third to a body of this size.
const MIN_MEASURED_BODY_BYTES: usize = 128 << 10;
const MAX_PADDED_PROBE_COUNT: usize = 3;
/// Limits the load that one client adds to a cluster whose replies are all slow.
pub(crate) const MAX_HEDGE_COUNT: usize = 16;

/// The times of the hedges of one attempt.
pub(crate) struct HedgeSchedule {
    start_time: Instant,
    wait_time: Duration,
    body_bytes: usize,
    is_query: bool,
    first_delay: Duration,
    min_delay: Duration,
    max_probe_duration: Option<Duration>,
    bytes_per_probe: usize,
    padded_probe_count: usize,
}

impl HedgeSchedule {
    pub(crate) fn new(
        body_bytes: usize,
        wait_time: Duration,
        is_query: bool,
        is_url_suspect: bool,
    ) -> Self {
        Self {
            start_time: Instant::now(),
            wait_time,
            body_bytes,
            is_query,
            first_delay: if is_url_suspect { Duration::ZERO } else { HEDGE_DELAY },
            min_delay: Duration::ZERO,
            max_probe_duration: None,
            bytes_per_probe: MIN_BYTES_PER_ROUND_TRIP,
            padded_probe_count: 0,
        }
    }

    pub(crate) fn record_probe(&mut self, duration: Duration) {
        self.max_probe_duration = self.max_probe_duration.max(Some(duration));
    }

    pub(crate) fn needs_padded_probe(&self) -> bool {
        self.body_bytes >= MIN_MEASURED_BODY_BYTES
            && self.bytes_per_probe < PADDING_BYTES
            && self.padded_probe_count < MAX_PADDED_PROBE_COUNT
            && self.estimate_upload_time().is_some_and(|time| time > QUICK_HEDGE_INTERVAL)
    }

    /// `duration` is absent unless the probe has succeeded.
    pub(crate) fn record_padded_probe(&mut self, duration: Option<Duration>) {
        self.padded_probe_count += 1;
        if let Some(duration) = duration {
            self.record_probe(duration);
            self.bytes_per_probe = PADDING_BYTES;
        }
    }

    pub(crate) fn is_due(&self) -> bool {
        let is_due = |time| self.get_delay() > self.min_delay.max(self.first_delay + time);
        self.estimate_upload_time().is_some_and(is_due)
    }

    pub(crate) fn record_hedge(&mut self) {
        let delay = self.get_delay();
        self.min_delay = match self.is_query || delay >= QUICK_HEDGE_PERIOD {
            true => 2 * delay,
            false => delay + QUICK_HEDGE_INTERVAL + self.estimate_upload_time().unwrap_or_default(),
        };
    }

    /// A body of one packet costs no more than a probe, so it needs no answered one.
    fn estimate_upload_time(&self) -> Option<Duration> {
        let probe_count = 1 + (self.body_bytes / self.bytes_per_probe) as u32;
        let default = (self.body_bytes < MIN_BYTES_PER_ROUND_TRIP).then_some(Duration::ZERO);
        self.max_probe_duration.map(|duration| probe_count * duration).or(default)
    }

    fn get_delay(&self) -> Duration {
        self.start_time.elapsed().saturating_sub(self.wait_time)
    }
}

/// The attempt may still succeed although its hedge met an expired token, an overload or a failure.
pub(crate) fn is_usable_hedge_status(status: u16) -> bool {
    status < 500 && ![401, 429].contains(&status)
}
