//! What a manifest stores about the tenant at its checkpoint position: a version byte, then a
//! tagged [`CheckpointState`]. The manifest has the magic number and the checksum.

mod legacy;
mod separation;

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_api::{
    ApiError, Position, RELEASE_0_4_WRITE_VERSION, RELEASE_0_5_WRITE_VERSION, Schema, TenantName,
    check_format_version,
};
use lantern_bucket::{Bucket, Priority};
use lantern_cache::StoredObject;
use lantern_encoding::Encoding;
use lantern_run::{DecodeError, RunError, TenantSchema};
use lantern_snapshot::{
    Snapshot, encode_empty_state, get_state_write_version, list_state_objects, verify_new_objects,
};
use serde::{Deserialize, Serialize};

use crate::{
    TenantContext,
    field_changes::FieldChanges,
    fingerprint::VectorFieldHistory,
    history::{History, Predecessor, ValueReader},
    pin_records::RecordTimes,
    query_counts::EpochCounts,
};

pub use self::separation::may_have_inherited_history;

const TAGGED_FORMAT_VERSION: u8 = 4;
/// It has the layout of version 4, and marks a state of write version 6. Its history may embed tagged
/// schemas, which release 0.4 would report as damaged.
const FORMAT_VERSION: u8 = 5;

/// The pin of a copy whose cleaning has not finished. No request can name it, because of the slash.
pub(crate) const CLEANING_PIN_ID: &str = "copy-/cleaning";

/// The Unix time in seconds at which each pin of a snapshot expires, by its id. `None` is the one
/// pin that all holders without an id share.
pub(crate) type PinHolders = BTreeMap<Option<String>, u64>;

/// The contents of `Manifest::checkpoint_state`. Other crates can replace only its snapshot directly.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct CheckpointState {
    /// The schema, runs and dead marks, as `lantern-snapshot` encodes them.
    pub snapshot: Bytes,
    /// The position of the last record that had an effect.
    pub(crate) last_write_position: Position,
    pub(crate) vector_history: VectorFieldHistory,
    /// Each pinned position, with its pins and its encoded snapshot.
    pub(crate) pins: Vec<(Position, PinHolders, Bytes)>,
    pub(crate) counts: RequestCounts,
    pub(crate) history: Option<History>,
    /// `None` if the writer did not know the trailer. The history may then be partly inherited.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub(crate) trailer: Option<StateTrailer>,
}

/// The part of a state that the first releases did not write. Only the tagged encoding uses this
/// type, so a new field needs just `#[serde(default)]`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct StateTrailer {
    pub predecessors: Vec<Predecessor>,
    /// How long this incarnation has been open, by the monotonic clocks of its owners.
    pub age_ms: u64,
    /// The hashes of the last single-use pin ids that have ended, the oldest first.
    pub ended_pin_hashes: Vec<u64>,
    /// The hashes of the last pin calls, the oldest first, each with its pin's position.
    pub pin_calls: Vec<(u64, Position)>,
    /// `None` if the writer did not record them.
    pub field_changes: Option<FieldChanges>,
    /// The position of the last purge that has finished; `None` if the writer did not record it.
    pub finished_purge_position: Option<Position>,
    pub ended_pin_times: RecordTimes,
    pub pin_call_times: RecordTimes,
    /// The history has every record up to this Unix time, which is that of the last copy's pin.
    pub sealed_time_ms: Option<u64>,
    /// Like `pin_calls`, for the renewals and the calls on single-use ids.
    pub repeatable_pin_calls: Vec<(u64, Position)>,
    /// No checkpoint after this position has a run that the last `compact` replaced.
    pub compaction_position: Option<Position>,
    /// Whether a restore may have brought such a run back, which no compaction has rewritten yet.
    pub needs_compaction: bool,
    /// The positions of the restores whose roots may have such a run, and of all later restores.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub uncleaned_restores: Vec<Position>,
    /// See [`CheckpointState::get_inherited_deadline_ms`].
    pub inherited_deadline_ms: Option<u64>,
    /// Only an idle release stores this, so that the usage takes no read besides the manifest's.
    #[serde(default)]
    pub measured_usage: Option<MeasuredUsage>,
    /// The shares of recent epochs in [`RequestCounts::query_count`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub query_counts: Option<EpochCounts>,
}

/// The part of a tenant's usage that only its runs can tell.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MeasuredUsage {
    /// A backup or a restore may carry the trailer to another position, where it is not valid.
    pub position: Position,
    pub logical_bytes: u64,
    pub edge_count: u64,
}

/// The requests since the tenant's creation.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct RequestCounts {
    /// Up to the checkpoint position.
    pub commit_count: u64,
    /// Up to the encoding of this state.
    pub query_count: u64,
}

impl CheckpointState {
    /// Returns the first state of a tenant, whose `snapshot` declares the fields of `schema`.
    pub(crate) fn new(snapshot: Bytes, schema: &Schema, trailer: StateTrailer) -> Self {
        let mut state = Self { snapshot, trailer: Some(trailer), ..Default::default() };
        state.vector_history.record_schema(Position::default(), schema);
        state
    }

    pub(crate) fn get_predecessors(&self) -> &[Predecessor] {
        self.trailer.as_ref().map_or(&[], |trailer| &trailer.predecessors)
    }

    /// Removes the history, and the trailer with the predecessors and the records of pin calls. A
    /// pending compaction becomes a cleaning pin, so call [`Self::remove_client_pins`] afterwards.
    pub fn remove_history(&mut self) {
        if self.trailer.as_ref().is_some_and(|trailer| trailer.needs_compaction) {
            self.add_cleaning_pin(Position::default());
        }
        (self.history, self.trailer) = (None, None);
    }

    /// Obliges the tenant's owners to remove the dead data from the snapshot, which is at `position`.
    pub fn add_cleaning_pin(&mut self, position: Position) {
        let holders = [(Some(CLEANING_PIN_ID.into()), u64::MAX)].into();
        self.pins.push((position, holders, self.snapshot.clone()));
    }

    /// Removes the clients' pins. That of a copy's unfinished cleaning moves to the snapshot, which is
    /// at `position`, so it needs no other objects.
    pub fn remove_client_pins(&mut self, position: Position) {
        let id = Some(CLEANING_PIN_ID.to_owned());
        if std::mem::take(&mut self.pins).iter().any(|(_, holders, _)| holders.contains_key(&id)) {
            self.add_cleaning_pin(position);
        }
    }

    pub fn encode(&self) -> Bytes {
        let version = match get_state_write_version(&self.snapshot) < RELEASE_0_5_WRITE_VERSION {
            true => TAGGED_FORMAT_VERSION,
            false => FORMAT_VERSION,
        };
        Encoding::Tagged.encode_value(&[version], self, &[]).into_boxed_slice().into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, RunError> {
        let Some((&version, encoded)) = bytes.split_first() else { return Ok(Self::default()) };
        let key = "(checkpoint state)";
        check_format_version("checkpoint state", version, FORMAT_VERSION)
            .map_err(|cause| RunError::NewerFormat { key: key.into(), cause })?;
        let state = match version {
            1 => legacy::decode_state_v1(encoded).ok(),
            2 | 3 => legacy::decode_state_v2(encoded).ok(),
            TAGGED_FORMAT_VERSION | FORMAT_VERSION => Encoding::Tagged.decode_value(encoded).ok(),
            _ => None,
        };
        state.ok_or_else(|| RunError::Corrupt {
            key: key.into(),
            cause: DecodeError("invalid encoding"),
        })
    }
}

impl TenantContext {
    /// Loads into the cache what the first read of `checkpoint_state` needs. Any node may call it.
    pub async fn prefetch_checkpoint(&self, checkpoint_state: &[u8]) -> Result<(), ApiError> {
        Ok(self.open_checkpoint(checkpoint_state)?.prefetch_headers().await?)
    }

    /// Returns the objects of the snapshot in `checkpoint_state`. Those of its pins are left out.
    pub fn list_checkpoint_objects(checkpoint_state: &[u8]) -> Result<Vec<StoredObject>, ApiError> {
        Ok(list_state_objects(&CheckpointState::decode(checkpoint_state)?.snapshot)?)
    }

    fn open_checkpoint(&self, checkpoint_state: &[u8]) -> Result<Snapshot, ApiError> {
        let state = CheckpointState::decode(checkpoint_state)?;
        Ok(Snapshot::open(self.store.clone(), Position::default(), &state.snapshot)?)
    }
}

/// Returns the checkpoint state of a new tenant with `schema`, which every supported write version can read.
pub fn encode_initial_state(schema: &Schema) -> Result<Bytes, ApiError> {
    let snapshot = encode_empty_state(
        TenantSchema::default().add_fields(schema, &[])?,
        RELEASE_0_4_WRITE_VERSION,
    );
    Ok(CheckpointState::new(snapshot, schema, StateTrailer::default()).encode())
}

/// Returns whether `checkpoint_state` has pins, which expire only while the tenant is open.
pub fn has_pins(checkpoint_state: &[u8]) -> bool {
    CheckpointState::decode(checkpoint_state).is_ok_and(|state| !state.pins.is_empty())
}

/// Reads every object that `checkpoint_state` references, its pins and history included, and
/// returns an error for each missing or damaged one. It skips the runs in `verified_keys`, and adds
/// the others.
pub async fn verify_checkpoint(
    bucket: &Bucket,
    tenant: &TenantName,
    checkpoint_state: &[u8],
    verified_keys: &mut BTreeSet<String>,
) -> Vec<RunError> {
    let state = match CheckpointState::decode(checkpoint_state) {
        Ok(state) => state,
        Err(error) => return vec![error],
    };
    let mut snapshots: Vec<Bytes> =
        state.pins.iter().map(|(.., snapshot)| snapshot.clone()).collect();
    snapshots.push(state.snapshot.clone());
    snapshots.dedup();
    let mut errors = Vec::new();
    for snapshot in snapshots {
        errors.extend(verify_new_objects(bucket, &snapshot, verified_keys).await);
    }
    let reader = ValueReader::new(bucket, tenant, Priority::Background);
    let mut histories = Vec::from_iter(state.history.clone());
    for predecessor in state.get_predecessors() {
        match predecessor.read_history(&reader).await {
            Ok(history) => histories.push(history),
            Err(error) => errors.push(error),
        }
    }
    for history in histories {
        let result = history.verify_objects(bucket, tenant, verified_keys, &mut errors).await;
        errors.extend(result.err());
    }
    errors
}

#[cfg(test)]
mod tests {
    use lantern_api::ErrorCode;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn state_round_trips_and_mutations_are_decoded_or_reported(
            snapshot: Vec<u8>,
            position: u64,
            index: usize,
            byte: u8,
        ) {
            let (snapshot, position) = (Bytes::from(snapshot), Position(position));
            let pins = vec![(position, PinHolders::from([(None, 5), (Some("id".into()), 6)]), snapshot.clone())];
            let state = CheckpointState { snapshot, last_write_position: position, pins, trailer: Some(StateTrailer::default()), ..Default::default() };
            let mut bytes = state.encode().to_vec();
            prop_assert_eq!(CheckpointState::decode(&bytes).unwrap(), state);
            let length = bytes.len();
            bytes[index % length] = byte;
            if let Err(error) = CheckpointState::decode(&bytes) {
                let expected_code = if bytes[0] > FORMAT_VERSION { ErrorCode::NewerFormat } else { ErrorCode::Corruption };
                prop_assert_eq!(ApiError::from(error).code, expected_code);
            }
        }
    }
}
