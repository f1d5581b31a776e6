//! Gives each write a deadline, after which no node forwards or sequences it.
//!
//! A client whose write has timed out goes on to write newer values. If the old write could still
//! get a position, it would overwrite them. So a write gets its position within `commit_timeout` of
//! its arrival on the first node, or never. Three delays count that no handler can observe:
//!
//! - A wait in the socket buffers of a paused process, which `pauses` bounds.
//! - A pause with a stopped monotonic clock, which `pauses` takes from the wall clock. It counts only
//!   for the requests that were read before it.
//! - The transit between nodes, which a partition or a pause of the sender can prolong. The sender
//!   therefore converts the deadline to the receiver's monotonic clock, which it knows from probes.
//!
//! Each of these bounds can make a deadline too early, but not too late. So a serving node answers an
//! expired attempt with `Retry`, and only the first node refuses the request. The last check is in
//! the sequencer, under the lock that assigns positions.

use std::time::Duration;

use super::Router;
use crate::{NodeRequest, message::RoutingContext, operation::classify_operation};

impl Router {
    /// Returns whether a long pause has just ended, so that even a new commit counts as expired.
    pub fn is_discarding_backlog(&self) -> bool {
        let now = self.context.runtime.now();
        self.pauses.compute_deadline(now, self.context.options.commit_timeout) <= now
    }

    /// Returns the deadline of an attempt that starts now, or `None` if `request` changes nothing.
    /// This node read the request at `read_time`, when it already had the age `request_age`.
    pub(super) fn compute_write_deadline(
        &self,
        request: &NodeRequest,
        read_time: Duration,
        request_age: Duration,
    ) -> Option<Duration> {
        let class = classify_operation(&request.operation);
        let timeout = self.context.options.commit_timeout;
        class.has_effect().then(|| match class.has_commit_timeout() {
            true => self.pauses.compute_deadline(read_time, timeout.saturating_sub(request_age)),
            // Such a write never times out, so only the start of each attempt has a deadline.
            false => self.context.runtime.now() + timeout,
        })
    }

    /// Returns the deadline of an attempt that another node has just sent. `routing` has none at
    /// write version 4, or if the sender has had no probe from this node.
    pub(super) fn compute_forwarded_deadline(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> Option<Duration> {
        let now = self.context.runtime.now();
        routing
            .write_deadline
            .or_else(|| self.compute_write_deadline(request, now, routing.request_age))
    }
}
