//! Gives each write a deadline, after which no node forwards or sequences it.
//!
//! A client whose write has timed out goes on to write newer values. If the old write could still
//! get a position, it would overwrite them. So a write gets its position within `commit_timeout` of
//! its arrival on the first node, or never. Two delays count that no handler can observe:
//!
//! - The wait in the kernel, in the accept queue or a socket buffer. The server measures it, and passes
//!   the earliest possible arrival time with each request.
//! - The transit between nodes, which a partition or a pause of the sender can prolong. The sender
//!   therefore converts the deadline to the receiver's monotonic clock, which it knows from probes.
//!
//! A deadline is on both clocks of its node, since a hypervisor may stop the monotonic one in a pause.
//!
//! Each of these bounds can make a deadline too early, but not too late. So a serving node answers an
//! expired attempt with `Retry`, and only the first node refuses the request. The last check is in
//! the sequencer, under the lock that assigns positions.

use std::time::Duration;

use lantern_cluster::Peer;
use lantern_runtime::Timestamp;

use super::{Router, pauses::PauseHistory};
use crate::{NodeRequest, message::RoutingContext, operation::classify_operation};

/// A paused host acknowledges no packets, so its clients retransmit them after it has resumed, and even
/// a new socket can carry an old request. This time covers the first retransmissions.
const RETRANSMISSION_DURATION: Duration = Duration::from_secs(3);

/// When a request reached this node.
#[derive(Clone, Copy)]
pub(super) struct Arrival {
    /// The earliest time at which it can have reached the host. A write's deadline counts from it.
    earliest_time: Timestamp,
    /// The monotonic time at which the router got it. The waits for a reply count from it.
    pub read_time: Duration,
    /// The number of pauses before `read_time`, or `None` if it may have been abandoned by then.
    pause_count: Option<u64>,
    /// Whether `read_time` is within [`RETRANSMISSION_DURATION`] after a pause. The process cannot
    /// tell whether its host was paused too.
    pub may_be_retransmitted: bool,
}

impl Router {
    pub(super) fn record_arrival(&self, earliest_time: Timestamp) -> Arrival {
        let PauseHistory { sample_time: now, pause_count, last_resume_time } =
            self.pauses.sample_clocks();
        let wait = now.measure_time_since(earliest_time);
        let is_prompt = wait < self.context.options.min_pause
            && last_resume_time.is_none_or(|time| wait <= now.measure_time_since(time));
        let pause_count = is_prompt.then_some(pause_count);
        let read_time = now.monotonic_time;
        let may_be_retransmitted = last_resume_time
            .is_some_and(|time| read_time < time.monotonic_time + RETRANSMISSION_DURATION);
        Arrival { earliest_time, read_time, pause_count, may_be_retransmitted }
    }

    /// Returns whether a request has waited for `min_pause` in the kernel, or during any part of a
    /// pause of this process, so that its sender may have abandoned it.
    pub(super) fn may_be_abandoned(&self, arrival: Arrival) -> bool {
        arrival.pause_count != Some(self.pauses.sample_clocks().pause_count)
    }

    /// Returns the deadline of an attempt that starts now, or `None` if `request` changes nothing.
    /// It already had the age `request_age` at its `arrival` on this node.
    pub(super) fn compute_write_deadline(
        &self,
        request: &NodeRequest,
        arrival: Arrival,
        request_age: Duration,
    ) -> Option<Timestamp> {
        let class = classify_operation(&request.operation);
        class.has_effect().then(|| {
            let now = self.context.runtime.read_timestamp();
            let age = match class.has_commit_timeout() {
                true => request_age + now.measure_time_since(arrival.earliest_time),
                // Such a write never times out, so only the start of each attempt has a deadline.
                false => Duration::ZERO,
            };
            now.add_duration(self.context.options.commit_timeout.saturating_sub(age))
        })
    }

    /// Converts the deadline in `routing` to the clock of `target`. `None` means that this node does not
    /// know that clock yet, and must not send the write.
    pub(super) fn convert_write_deadline(
        &self,
        routing: RoutingContext,
        target: &Peer,
    ) -> Option<RoutingContext> {
        let cluster = &self.context.cluster;
        let write_deadline = match routing.get_write_deadline() {
            Some(deadline) => {
                let now = self.context.runtime.read_timestamp();
                let time = now.monotonic_time + now.measure_time_until(deadline);
                Some(cluster.convert_to_peer_time(target.id, time)?)
            }
            None => None,
        };
        let deadline_clock = write_deadline.map(|_| target.id);
        Some(RoutingContext { write_deadline, deadline_clock, ..routing })
    }

    /// Returns the deadline of an attempt that another node has sent. If that is on the clock of an
    /// earlier process at this address, the attempt counts as expired, because its age is unknown.
    pub(super) fn compute_forwarded_deadline(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
        arrival: Arrival,
    ) -> Option<Timestamp> {
        if routing.deadline_clock.is_some_and(|id| id != self.context.get_local().id) {
            return Some(arrival.earliest_time);
        }
        let Some(deadline) = routing.write_deadline else {
            return self.compute_write_deadline(request, arrival, routing.request_age);
        };
        let start = arrival.earliest_time;
        Some(start.add_duration(deadline.saturating_sub(start.monotonic_time)))
    }
}
