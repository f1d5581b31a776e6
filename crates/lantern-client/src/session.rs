//! What a client has learned about tenants and about the nodes' clocks.

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::{ClockEcho, ClockSample, Epoch, PinnedSnapshot, Position, TenantName};
use reqwest::Url;
use tokio::time::Instant;

use crate::{Error, retry_budget::RetryBudgets};

const MAX_PENDING_REQUEST_COUNT: usize = 100_000;
const MAX_PINNED_POSITION_COUNT: usize = 1024;
const MAX_PIN_COUNT_PER_POSITION: usize = 1024;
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
    /// The `Lantern-Owner` of the last reply, unless an attempt has since failed for another cause than an overload.
    pub(crate) owner_url: Option<String>,
    pub(crate) owner_id: Option<u64>,
    pub(crate) incarnation: Option<Epoch>,
    /// The request ids that are in flight or have an unknown outcome, each with the incarnation
    /// that it was sent to.
    pub(crate) pending_requests: BTreeMap<String, Epoch>,
    pub(crate) retry_budgets: RetryBudgets,
    /// The targets of this tenant's copies, by request id.
    pub(crate) copy_targets: BTreeMap<String, TenantName>,
    /// The ids of `pin_snapshot` that have not been unpinned, also expired ones. An empty set stays.
    pub(crate) snapshot_pin_ids: BTreeMap<Position, BTreeSet<String>>,
}

impl TenantSession {
    pub(crate) fn add_snapshot_pin(&mut self, position: Position, pin_id: String) {
        let pin_ids = self.snapshot_pin_ids.entry(position).or_default();
        if pin_ids.len() < MAX_PIN_COUNT_PER_POSITION {
            pin_ids.insert(pin_id);
        }
        if self.snapshot_pin_ids.len() > MAX_PINNED_POSITION_COUNT {
            let entry = self.snapshot_pin_ids.iter().min_by_key(|(_, ids)| !ids.is_empty());
            let evicted_position = *entry.expect("the map is not empty").0;
            self.snapshot_pin_ids.remove(&evicted_position);
        }
    }

    pub(crate) fn remove_snapshot_pin(&mut self, pin_id: &str) {
        self.snapshot_pin_ids.values_mut().for_each(|pins| pins.retain(|id| id != pin_id));
    }

    /// Returns the id of the only pin at `position`, or `None` if it has been unpinned.
    pub(crate) fn find_snapshot_pin(&self, position: Position) -> Result<Option<String>, Error> {
        match self.snapshot_pin_ids.get(&position) {
            None => Err(Error::Configuration(format!(
                "this client has not pinned position {position}; pass the pin's id to delete_pin"
            ))),
            Some(pin_ids) if pin_ids.len() > 1 => Err(Error::Configuration(format!(
                "this client has several pins at position {position}; pass the pin's id"
            ))),
            Some(pin_ids) => Ok(pin_ids.first().cloned()),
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

/// The pin that [`crate::TenantClient::unpin_snapshot`] removes.
#[derive(Clone, Copy, Debug)]
pub enum PinSelector<'a> {
    Id(&'a str),
    /// The only pin that this client's `pin_snapshot` has created at this position. It is an error
    /// if several have not been unpinned.
    Position(Position),
}

impl<'a> From<&'a str> for PinSelector<'a> {
    fn from(pin_id: &'a str) -> Self {
        Self::Id(pin_id)
    }
}

impl From<Position> for PinSelector<'_> {
    fn from(position: Position) -> Self {
        Self::Position(position)
    }
}

impl<'a> From<&'a PinnedSnapshot> for PinSelector<'a> {
    fn from(pin: &'a PinnedSnapshot) -> Self {
        pin.id.as_deref().map_or(Self::Position(pin.position), Self::Id)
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
