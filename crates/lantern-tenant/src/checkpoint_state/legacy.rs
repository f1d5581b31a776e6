//! Decodes format versions 1 to 3 of the checkpoint state, which are positional. From version 2,
//! an optional trailer follows the state.

use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_api::{Epoch, Position};
use lantern_encoding::MalformedValue;
use serde::Deserialize;

use super::{CheckpointState, StateTrailer};
use crate::{field_changes::FieldChanges, history::Predecessor, pin_records::RecordTimes};

/// Earlier releases wrote only the first fields of [`TrailerV2`], or no trailer. Every field decodes
/// from zero bytes as its default, and this many are enough for all of them.
const TRAILER_PADDING: [u8; 32] = [0; 32];

/// The stored layout of a [`StateTrailer`].
#[derive(Deserialize)]
struct TrailerV2 {
    predecessors: Vec<Predecessor>,
    age_ms: u64,
    ended_pin_hashes: Vec<u64>,
    pin_calls: Vec<(u64, Position)>,
    /// The `object_bytes` of the state's history.
    history_bytes: u64,
    field_changes: Option<FieldChanges>,
    finished_purge_position: Option<Position>,
    ended_pin_times: RecordTimes,
    pin_call_times: RecordTimes,
    sealed_time_ms: Option<u64>,
    repeatable_pin_calls: Vec<(u64, Position)>,
    /// Each [`Predecessor::later_incarnation`], by the index of its predecessor.
    later_incarnations: BTreeMap<usize, Epoch>,
    compaction_position: Option<Position>,
    needs_compaction: bool,
}

/// Version 1 has one expiry time for each pinned position, and neither counts nor a history.
pub(super) fn decode_state_v1(encoded: &[u8]) -> Result<CheckpointState, MalformedValue> {
    let (snapshot, last_write_position, vector_history, pins): (_, _, _, Vec<(_, u64, Bytes)>) =
        postcard::from_bytes(encoded)?;
    let pins = (pins.into_iter())
        .map(|(position, expires_at, snapshot)| (position, [(None, expires_at)].into(), snapshot))
        .collect();
    Ok(CheckpointState {
        snapshot,
        last_write_position,
        vector_history,
        pins,
        ..Default::default()
    })
}

/// Decodes version 2 or 3.
pub(super) fn decode_state_v2(encoded: &[u8]) -> Result<CheckpointState, MalformedValue> {
    let (mut state, remainder): (CheckpointState, _) = postcard::take_from_bytes(encoded)?;
    let remainder = [remainder, &TRAILER_PADDING].concat();
    let (inherited_deadline_ms, trailer): (_, Option<TrailerV2>) =
        match postcard::take_from_bytes(&remainder)? {
            (None, remainder) => postcard::from_bytes(remainder)?,
            (trailer, _) => (None, trailer),
        };
    let Some(mut trailer) = trailer else { return Ok(state) };
    for (index, predecessor) in trailer.predecessors.iter_mut().enumerate() {
        predecessor.later_incarnation = trailer.later_incarnations.remove(&index);
    }
    if let Some(history) = &mut state.history {
        history.object_bytes = trailer.history_bytes;
    }
    state.trailer = Some(StateTrailer {
        predecessors: trailer.predecessors,
        age_ms: trailer.age_ms,
        ended_pin_hashes: trailer.ended_pin_hashes,
        pin_calls: trailer.pin_calls,
        field_changes: trailer.field_changes,
        finished_purge_position: trailer.finished_purge_position,
        ended_pin_times: trailer.ended_pin_times,
        pin_call_times: trailer.pin_call_times,
        sealed_time_ms: trailer.sealed_time_ms,
        repeatable_pin_calls: trailer.repeatable_pin_calls,
        compaction_position: trailer.compaction_position,
        needs_compaction: trailer.needs_compaction,
        inherited_deadline_ms,
        ..StateTrailer::default()
    });
    Ok(state)
}

#[cfg(test)]
mod tests {
    use lantern_encoding::samples::check_stored_samples;

    use super::*;

    #[test]
    fn released_encodings_are_unchanged() {
        check_stored_samples(include_str!("encoding_samples.json"), "CheckpointState", |bytes| {
            CheckpointState::decode(bytes).unwrap()
        });
    }
}
