//! What a client has learned about tenants and about the nodes' clocks.

use std::collections::BTreeMap;

use lantern_api::{ClockEcho, ClockSample, Epoch, Position, TenantName};
use reqwest::Url;
use tokio::time::Instant;

const MAX_PENDING_REQUEST_COUNT: usize = 100_000;
const MAX_PINNED_POSITION_COUNT: usize = 1024;
const MAX_CLOCK_SAMPLE_COUNT: usize = 32;

/// The `Lantern-Owner` and the `Lantern-Database` of a reply.
#[derive(Clone)]
pub(crate) struct FollowedOwner {
    pub(crate) url: Url,
    pub(crate) database_id: String,
}

/// What the client has learned about one tenant.
#[derive(Default)]
pub(crate) struct TenantSession {
    pub(crate) position: Position,
    pub(crate) followed_owner: Option<FollowedOwner>,
    pub(crate) owner_id: Option<u64>,
    pub(crate) incarnation: Option<Epoch>,
    /// The request ids that are in flight or have an unknown outcome, each with the incarnation
    /// that it was sent to.
    pub(crate) pending_requests: BTreeMap<String, Epoch>,
    /// The targets of this tenant's copies, by request id.
    pub(crate) copy_targets: BTreeMap<String, TenantName>,
    /// The ids of the pins that `pin_snapshot` has created.
    pub(crate) snapshot_pin_ids: BTreeMap<Position, Vec<String>>,
}

impl TenantSession {
    pub(crate) fn add_snapshot_pin(&mut self, position: Position, pin_id: String) {
        self.snapshot_pin_ids.entry(position).or_default().push(pin_id);
        if self.snapshot_pin_ids.len() > MAX_PINNED_POSITION_COUNT {
            self.snapshot_pin_ids.pop_first();
        }
    }

    /// The last id of `position` stays, so that a repeated unpin removes no pin of another client.
    pub(crate) fn remove_snapshot_pin(&mut self, position: Position, pin_id: &str) {
        if let Some(ids) = self.snapshot_pin_ids.get_mut(&position).filter(|ids| ids.len() > 1) {
            ids.retain(|id| id != pin_id);
        }
    }

    pub(crate) fn add_copy_target(&mut self, request_id: &str, target: TenantName) {
        if self.copy_targets.len() >= MAX_PENDING_REQUEST_COUNT {
            self.copy_targets.pop_first();
        }
        self.copy_targets.insert(request_id.to_owned(), target);
    }

    pub(crate) fn add_pending_request(&mut self, request_id: &str, incarnation: Epoch) {
        if self.pending_requests.len() >= MAX_PENDING_REQUEST_COUNT {
            // Among UUIDv7 ids, the first is the oldest.
            self.pending_requests.pop_first();
        }
        self.pending_requests.insert(request_id.to_owned(), incarnation);
    }
}

/// Readings of the nodes' clocks. A query echoes them, so that an owner notices if its own clock
/// has stopped. Each is a node id, its milliseconds and the time at which the request was sent.
#[derive(Default)]
pub(crate) struct ClockSamples(Vec<(u64, u64, Instant)>);

impl ClockSamples {
    pub(crate) fn record_sample(&mut self, sample: ClockSample, send_time: Instant) {
        if let Some(sample_ms) = sample.sample_ms {
            self.0.retain(|(node_id, ..)| *node_id != sample.node_id);
            self.0.insert(0, (sample.node_id, sample_ms, send_time));
            self.0.truncate(MAX_CLOCK_SAMPLE_COUNT);
        }
    }

    /// Returns the echo of the owner's sample, or of all samples if the owner is not known.
    pub(crate) fn create_echoes(&self, owner_id: Option<u64>) -> Vec<ClockEcho> {
        let samples =
            self.0.iter().filter(|(node_id, ..)| owner_id.is_none_or(|id| id == *node_id));
        let create_echo = |&(node_id, sample_ms, send_time): &(u64, u64, Instant)| ClockEcho {
            node_id,
            sample_ms,
            elapsed_ms: send_time.elapsed().as_millis() as u64 + 1,
        };
        samples.map(create_echo).collect()
    }
}
