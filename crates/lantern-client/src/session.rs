//! What a client has learned about tenants and about the nodes' clocks.

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::{ClockEcho, ClockSample, Epoch, PinnedSnapshot, Position, TenantName};
use parking_lot::Mutex;
use reqwest::Url;
use tokio::time::Instant;

use crate::Error;

const MAX_PENDING_REQUEST_COUNT: usize = 100_000;
const MAX_PINNED_POSITION_COUNT: usize = 1024;
/// Pins of one position are interchangeable if they have one TTL, or expire within this time of each other.
const MAX_PIN_EXPIRY_DIFFERENCE_SECONDS: u64 = 60;
const MAX_CLOCK_SAMPLE_COUNT: usize = 32;

/// The `Lantern-Owner` and the `Lantern-Database` of a reply.
#[derive(Clone)]
pub(crate) struct FollowedOwner {
    pub(crate) url: Url,
    pub(crate) database_id: String,
}

/// A pin of `pin_snapshot`, with the TTL of the call that set its expiry.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct SnapshotPin {
    pub(crate) expires_at: u64,
    pub(crate) id: String,
    pub(crate) ttl_seconds: u64,
}

/// What the client has learned about one tenant.
#[derive(Default)]
pub(crate) struct TenantSession {
    pub(crate) position: Position,
    pub(crate) followed_owner: Option<FollowedOwner>,
    /// The `Lantern-Owner` of the last reply, unless an attempt has failed since.
    pub(crate) owner_url: Option<String>,
    pub(crate) owner_id: Option<u64>,
    pub(crate) incarnation: Option<Epoch>,
    /// The request ids that are in flight or have an unknown outcome, each with the incarnation
    /// that it was sent to.
    pub(crate) pending_requests: BTreeMap<String, Epoch>,
    /// The targets of this tenant's copies, by request id.
    pub(crate) copy_targets: BTreeMap<String, TenantName>,
    /// The remaining pins of `pin_snapshot`. An empty set stays.
    pub(crate) snapshot_pin_ids: BTreeMap<Position, BTreeSet<SnapshotPin>>,
}

impl TenantSession {
    /// Adds `pin`, and removes those of `position` that had expired before its creation.
    pub(crate) fn add_snapshot_pin(&mut self, position: Position, pin: SnapshotPin) {
        let pins = self.snapshot_pin_ids.entry(position).or_default();
        pins.retain(|other| other.expires_at >= pin.expires_at.saturating_sub(pin.ttl_seconds));
        pins.insert(pin);
        if self.snapshot_pin_ids.len() > MAX_PINNED_POSITION_COUNT {
            let entry = self.snapshot_pin_ids.iter().min_by_key(|(_, ids)| !ids.is_empty());
            let evicted_position = *entry.expect("the map is not empty").0;
            self.snapshot_pin_ids.remove(&evicted_position);
        }
    }

    pub(crate) fn remove_snapshot_pin(&mut self, pin_id: &str) {
        self.snapshot_pin_ids.values_mut().for_each(|pins| pins.retain(|pin| pin.id != pin_id));
    }

    /// Updates `expires_at` of `pin_id`, if that is a remaining pin of `pin_snapshot`.
    pub(crate) fn record_pin_renewal(
        &mut self,
        pin_id: &str,
        reply: &PinnedSnapshot,
        ttl_seconds: u64,
    ) {
        if let Some(pins) = self.snapshot_pin_ids.get_mut(&reply.position)
            && let Some(pin) = pins.iter().find(|pin| pin.id == pin_id).cloned()
            && pin.expires_at < reply.expires_at
        {
            pins.remove(&pin);
            pins.insert(SnapshotPin { expires_at: reply.expires_at, id: pin.id, ttl_seconds });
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
    /// The earliest-expiring pin that this client's `pin_snapshot` has created at this position.
    /// It is an error if another one there has a different TTL and lasts over a minute longer.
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

/// Keeps a pin from concurrent unpins. Dropping it returns `pin_id` to the session.
pub(crate) struct PinRemoval<'a> {
    session: &'a Mutex<TenantSession>,
    position: Position,
    pub(crate) pin: Option<SnapshotPin>,
}

impl<'a> PinRemoval<'a> {
    pub(crate) fn take_earliest_expiring_pin(
        session: &'a Mutex<TenantSession>,
        position: Position,
    ) -> Result<Self, Error> {
        let mut locked_session = session.lock();
        let ids = locked_session.snapshot_pin_ids.get_mut(&position).ok_or_else(|| {
            Error::Configuration(format!(
                "this client has not pinned position {position}; pass the pin's id to delete_pin"
            ))
        })?;
        if let Some(first) = ids.first()
            && ids.iter().any(|pin| {
                pin.ttl_seconds != first.ttl_seconds
                    && pin.expires_at - first.expires_at > MAX_PIN_EXPIRY_DIFFERENCE_SECONDS
            })
        {
            return Err(Error::Configuration(format!(
                "this client's pins at position {position} expire at different times; pass a pin's id"
            )));
        }
        Ok(Self { session, position, pin: ids.pop_first() })
    }
}

impl Drop for PinRemoval<'_> {
    fn drop(&mut self) {
        if let Some(pin) = self.pin.take() {
            self.session.lock().snapshot_pin_ids.entry(self.position).or_default().insert(pin);
        }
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
