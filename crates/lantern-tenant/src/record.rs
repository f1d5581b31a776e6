//! The format of a log record. It holds resolved effects, so replay evaluates nothing, and decoded
//! rows are slices of the record. It does not hold its position, so it is encoded before it has one.
//!
//! ```text
//! record  = 0x01 request_id:bytes fingerprint:16 effect* 0x00 outcome
//!         | 0x02 schema                                    postcard; written by 0.1
//!         | 0x03 schema                                    postcard
//!         | 0x04 unix_time_ms:u64 record                   while the tenant has a retention
//!         | 0x05 unix_time_ms:u64 resolutions:bytes record a JSON array; written by 0.2
//!         | 0x06 schema                                    postcard, in its extended encoding
//!         | 0x07 unix_time_ms:u64 resolutions:bytes preconditions:bytes record    JSON arrays
//!         | 0x08 schema                                    postcard, with analyzer version 4
//!         | 0x09 unix_time_ms:u64 min_time_ms:u64 record   around 0x04 or 0x07, if clocks differ
//!         | 0x0a schema                                    postcard, with an f16 vector field
//! effect  = 0x01 id:bytes (field_id+1:varint vector:blob)* 0x00 fields:blob
//!         | 0x02 id:bytes
//!         | 0x03 source:bytes label:bytes target:bytes fields:blob
//!         | 0x04 presence_bits:u8 source:bytes? label:bytes? target:bytes?
//!         | 0x05 expanded_bytes:varint blob                 the blob is `patch id:bytes*`
//! outcome = 0x00 epoch:varint affected:varint*             committed
//!         | 0x01 error                                     aborted; JSON
//!         | 0x02                                           aborted by resolve
//! bytes   = length:varint byte*
//! blob    = length:u32 byte*
//! ```
//!
//! The segment that holds a record has the magic number and the checksum. The first byte serves as
//! the version: any change to this grammar takes the next number.

mod redaction;

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lantern_api::{
    ApiError, Epoch, ErrorCode, Operation, Position, Precondition, check_format_version,
};
use lantern_index::codec::{DecodeError, Reader, write_bytes, write_varint};
use lantern_run::{
    BulkPatch, Edge, FieldId, RequestRecord, Row, RowPatch, RowVectors, TenantSchema,
    TenantSchemaV1,
};
use lantern_snapshot::{Change, Effect};
use serde::Serialize;

use self::redaction::redact_error;
pub(crate) use self::redaction::{complete_error, redact_outcome};
use crate::fingerprint::Fingerprint;

const REQUEST_RECORD: u8 = 1;
const SCHEMA_V1_RECORD: u8 = 2;
const SCHEMA_RECORD: u8 = 3;
const TIMESTAMPED_RECORD: u8 = 4;
const RESOLVED_RECORD: u8 = 5;
const EXTENDED_SCHEMA_RECORD: u8 = 6;
const CONDITIONAL_RECORD: u8 = 7;
const ANALYZER_4_SCHEMA_RECORD: u8 = 8;
const TIME_RANGE_RECORD: u8 = 9;
const F16_SCHEMA_RECORD: u8 = 10;
const MAX_RECORD_TYPE: u8 = F16_SCHEMA_RECORD;
/// A timestamp counts as wrong if it is further ahead of a clock.
pub(crate) const MAX_TIMESTAMP_SKEW_MS: u64 = 2000;
/// The type and the time of a record that has a timestamp.
const TIMESTAMP_END_OFFSET: usize = 9;
const END_OF_LIST: u8 = 0;
const PUT_ROW: u8 = 1;
const DELETE_ROW: u8 = 2;
const PUT_EDGE: u8 = 3;
const DELETE_EDGES: u8 = 4;
const PATCH_ROWS: u8 = 5;

/// What the log decided about a request.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum RequestOutcome {
    Committed {
        epoch: Epoch,
        affected: Vec<u64>,
    },
    /// It is stored without the request's data; see [`redact_error`].
    Aborted(ApiError),
    /// `resolve` found no record of the id.
    Resolved,
}

impl RequestOutcome {
    pub fn encode(&self, output: &mut Vec<u8>) {
        match self {
            Self::Committed { epoch, affected } => {
                output.push(0);
                write_varint(output, epoch.0);
                affected.iter().for_each(|&row_count| write_varint(output, row_count));
            }
            Self::Aborted(error) => {
                output.push(1);
                write_json(output, &redact_error(error));
            }
            Self::Resolved => output.push(2),
        }
    }

    /// Returns whether `bytes` encode [`Self::Committed`].
    pub fn is_commit(bytes: &[u8]) -> bool {
        bytes.first() == Some(&0)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        match bytes {
            [0, counts @ ..] => {
                let mut reader = Reader::new(counts);
                let epoch = Epoch(reader.read_varint()?);
                let mut affected = Vec::new();
                while !reader.is_empty() {
                    affected.push(reader.read_varint()?);
                }
                Ok(Self::Committed { epoch, affected })
            }
            [1, json @ ..] => (serde_json::from_slice(json).map(Self::Aborted))
                .map_err(|_| DecodeError("logged error is not valid JSON")),
            [2] => Ok(Self::Resolved),
            _ => Err(DecodeError("unknown request outcome")),
        }
    }
}

pub(crate) fn write_json(output: &mut Vec<u8>, value: &impl Serialize) {
    serde_json::to_writer(output, value).expect("all keys are strings and a Vec accepts any write");
}

/// Encodes the record of one request.
pub(crate) struct RecordWriter {
    output: Vec<u8>,
    effects_offset: usize,
    /// The number of operations that the change feed shows for the effects so far.
    operation_count: usize,
    /// An unclosed JSON array of [`lantern_api::Resolution`].
    resolutions: Option<Vec<u8>>,
    /// A JSON array. Written only with `resolutions`.
    preconditions: Vec<u8>,
}

impl RecordWriter {
    pub fn new(request_id: &str, fingerprint: &Fingerprint) -> Self {
        let mut output = Vec::with_capacity(8192);
        output.push(REQUEST_RECORD);
        write_bytes(&mut output, request_id.as_bytes());
        output.extend_from_slice(fingerprint);
        Self {
            effects_offset: output.len(),
            output,
            operation_count: 0,
            resolutions: None,
            preconditions: Vec::new(),
        }
    }

    /// Makes the record of a commit keep its resolutions and `preconditions`. It then needs
    /// [`add_timestamp`].
    pub fn enable_resolutions(&mut self, preconditions: &[Precondition]) {
        self.resolutions = Some(b"[".to_vec());
        write_json(&mut self.preconditions, &preconditions);
    }

    pub fn get_operation_count(&self) -> usize {
        self.operation_count
    }

    pub fn get_resolution_bytes(&self) -> usize {
        self.resolutions.as_ref().map_or(0, Vec::len) + self.preconditions.len()
    }

    /// Records that `operation` has written the effects since [`Self::get_operation_count`] was
    /// `start`, unless those are the operation itself.
    pub fn write_resolution(&mut self, operation: &Operation, start: usize) {
        #[derive(Serialize)]
        struct Resolution<'a> {
            operation: &'a Operation,
            start: usize,
            end: usize,
        }
        use Operation::{DeleteEdges, Upsert, UpsertEdge};
        if let Some(output) = &mut self.resolutions
            && !matches!(operation, Upsert(_) | UpsertEdge(_) | DeleteEdges(_))
        {
            output.extend((output.len() > 1).then_some(b','));
            write_json(output, &Resolution { operation, start, end: self.operation_count });
        }
    }

    /// Returns the size of the effects so far, which is the offset of the next one.
    pub fn get_effect_bytes(&self) -> usize {
        self.output.len() - self.effects_offset
    }

    /// Decodes a copy of the effects in `range`, as if they were at `position`.
    pub fn read_effects(&self, range: Range<usize>, position: Position) -> Vec<Effect> {
        let mut bytes = self.output[self.effects_offset..][range].to_vec();
        bytes.push(END_OF_LIST);
        let bytes = Bytes::from(bytes);
        decode_effects(&mut Reader::new(&bytes), &bytes, position)
            .expect("this writer has encoded the effects")
    }

    /// Starts a row. Calls of [`Self::write_vector`] and one of [`Self::finish_row`] follow.
    pub fn start_row(&mut self, id: &str) {
        self.start_effect(PUT_ROW, 1);
        write_bytes(&mut self.output, id.as_bytes());
    }

    /// Adds the vector that `append` writes, and returns its size.
    pub fn write_vector<E>(
        &mut self,
        field_id: FieldId,
        append: impl FnOnce(&mut Vec<u8>) -> Result<(), E>,
    ) -> Result<usize, E> {
        write_varint(&mut self.output, u64::from(field_id.0) + 1);
        let mut result = Ok(());
        let size = self.write_blob(|output| result = append(output));
        result.map(|()| size)
    }

    /// Ends a row with the JSON object of its other fields, which `append` writes, and returns its size.
    pub fn finish_row(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.output.push(END_OF_LIST);
        self.write_blob(append)
    }

    /// `expanded_bytes` bounds the memory and the stored data that applying the patch adds.
    pub fn write_bulk_patch(&mut self, ids: &[&str], patch: &RowPatch, expanded_bytes: usize) {
        self.start_effect(PATCH_ROWS, ids.len());
        write_varint(&mut self.output, expanded_bytes as u64);
        self.write_blob(|output| {
            patch.encode(output);
            ids.iter().for_each(|id| write_bytes(output, id.as_bytes()));
        });
    }

    pub fn write_row_deletion(&mut self, id: &str) {
        self.start_effect(DELETE_ROW, 1);
        write_bytes(&mut self.output, id.as_bytes());
    }

    /// Adds the edge with this source, label and target, and returns the size of the JSON object of its
    /// fields, which `append` writes.
    pub fn write_edge(
        &mut self,
        components: [&str; 3],
        append: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        self.start_effect(PUT_EDGE, 1);
        components.iter().for_each(|text| write_bytes(&mut self.output, text.as_bytes()));
        self.write_blob(append)
    }

    /// Adds the deletion of the edges with this source, label and target; `None` matches any.
    pub fn write_edge_deletion(&mut self, components: [Option<&str>; 3]) {
        let presence_bits = (0..3).map(|index| u8::from(components[index].is_some()) << index);
        self.start_effect(DELETE_EDGES, 1);
        self.output.push(presence_bits.sum());
        components.iter().flatten().for_each(|text| write_bytes(&mut self.output, text.as_bytes()));
    }

    /// Returns the record. The effects are left out unless `outcome` is a commit.
    pub fn finish(mut self, outcome: &RequestOutcome) -> Bytes {
        if !matches!(outcome, RequestOutcome::Committed { .. }) {
            self.output.truncate(self.effects_offset);
            self.resolutions = None;
        }
        self.output.push(END_OF_LIST);
        outcome.encode(&mut self.output);
        let prefix = self.resolutions.map_or_else(Vec::new, |mut resolutions| {
            resolutions.push(b']');
            encode_conditional_prefix(&resolutions, &self.preconditions)
        });
        // The record stays in memory until a checkpoint, so it must have no spare capacity.
        [prefix, self.output].concat().into()
    }

    fn start_effect(&mut self, effect_type: u8, operation_count: usize) {
        self.output.push(effect_type);
        self.operation_count += operation_count;
    }

    fn write_blob(&mut self, append: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.output.extend_from_slice(&[0; 4]);
        let start = self.output.len();
        append(&mut self.output);
        let size = self.output.len() - start;
        self.output[start - 4..start].copy_from_slice(&(size as u32).to_le_bytes());
        size
    }
}

pub(crate) fn encode_schema_record(schema: &TenantSchema) -> Bytes {
    let record_type = match schema.has_extended_encoding() {
        _ if schema.has_f16_field() => F16_SCHEMA_RECORD,
        _ if schema.has_analyzer_4() => ANALYZER_4_SCHEMA_RECORD,
        true => EXTENDED_SCHEMA_RECORD,
        false => SCHEMA_RECORD,
    };
    let record = postcard::to_extend(schema, vec![record_type]);
    record.expect("postcard can encode a schema").into()
}

/// Returns what precedes the inner record of a [`CONDITIONAL_RECORD`], with a time of 0.
fn encode_conditional_prefix(resolutions: &[u8], preconditions: &[u8]) -> Vec<u8> {
    let mut prefix = vec![CONDITIONAL_RECORD];
    prefix.resize(TIMESTAMP_END_OFFSET, 0);
    write_bytes(&mut prefix, resolutions);
    write_bytes(&mut prefix, preconditions);
    prefix
}

/// Wraps an extended schema in a [`CONDITIONAL_RECORD`] with empty arrays, which then needs
/// [`add_timestamp`]. Only the outer type serves as the version of a record, and the type
/// [`TIMESTAMPED_RECORD`] is older than extended schemas.
pub(crate) fn wrap_extended_schema(record: Bytes) -> Bytes {
    if !matches!(
        record[..],
        [EXTENDED_SCHEMA_RECORD | ANALYZER_4_SCHEMA_RECORD | F16_SCHEMA_RECORD, ..]
    ) {
        return record;
    }
    [&encode_conditional_prefix(b"[]", b"[]"), &record[..]].concat().into()
}

pub(crate) fn add_timestamp(record: &[u8], time_ms: u64) -> Bytes {
    let (record_type, rest) = match record {
        [RESOLVED_RECORD | CONDITIONAL_RECORD, ..] => (record[0], &record[TIMESTAMP_END_OFFSET..]),
        _ => (TIMESTAMPED_RECORD, record),
    };
    [&[record_type][..], &time_ms.to_le_bytes(), rest].concat().into()
}

/// Like [`add_timestamp`]. If the true time may be as early as `min_time_ms`, the record keeps that too.
pub(crate) fn add_time_range(record: &[u8], min_time_ms: u64, time_ms: u64) -> Bytes {
    let record = add_timestamp(record, time_ms);
    if time_ms <= min_time_ms + MAX_TIMESTAMP_SKEW_MS {
        return record;
    }
    [&[TIME_RANGE_RECORD][..], &time_ms.to_le_bytes(), &min_time_ms.to_le_bytes(), &record]
        .concat()
        .into()
}

/// Returns the earliest and the latest time of a [`TIME_RANGE_RECORD`], and the record inside it.
pub(crate) fn split_time_range(record: &[u8]) -> Option<([u64; 2], &[u8])> {
    let (time, rest) = record.strip_prefix(&[TIME_RANGE_RECORD])?.split_first_chunk()?;
    let (min_time, rest) = rest.split_first_chunk()?;
    Some(([*min_time, *time].map(u64::from_le_bytes), rest))
}

/// Returns `record`, which has a timestamp, with `time_ms` instead.
pub(crate) fn set_timestamp(record: &[u8], time_ms: u64) -> Bytes {
    [&record[..1], &time_ms.to_le_bytes(), &record[TIMESTAMP_END_OFFSET..]].concat().into()
}

/// Returns the timestamp of `record`, if it has one, and the record inside it.
pub(crate) fn split_timestamp(record: &[u8]) -> (Option<u64>, &[u8]) {
    let (range, record) =
        split_time_range(record).map_or((None, record), |(range, inner)| (Some(range), inner));
    match (record.split_first_chunk::<TIMESTAMP_END_OFFSET>(), split_resolutions(record)) {
        (Some(([TIMESTAMPED_RECORD, time @ ..], rest)), _)
        | (Some(([_, time @ ..], _)), Some((_, rest))) => {
            (Some(range.map_or(u64::from_le_bytes(*time), |[_, time_ms]| time_ms)), rest)
        }
        _ => (None, record),
    }
}

/// What a record keeps of its commit as it was sent, as JSON arrays.
#[derive(Clone, Copy)]
pub(crate) struct SentRequest<'a> {
    pub resolutions: &'a [u8],
    pub preconditions: Option<&'a [u8]>,
}

/// Returns the request that `record` keeps, and the record inside it.
pub(crate) fn split_resolutions(record: &[u8]) -> Option<(SentRequest<'_>, &[u8])> {
    let record = split_time_range(record).map_or(record, |(_, inner)| inner);
    let [record_type @ (RESOLVED_RECORD | CONDITIONAL_RECORD), ..] = *record else { return None };
    let mut reader = Reader::new(record.get(TIMESTAMP_END_OFFSET..)?);
    let resolutions = reader.read_bytes().ok()?;
    let preconditions =
        (record_type == CONDITIONAL_RECORD).then(|| reader.read_bytes()).transpose().ok()?;
    Some((SentRequest { resolutions, preconditions }, reader.get_remaining()))
}

/// What the sequencer needs to know about a record, read without decoding its effects.
pub(crate) enum RecordHeader<'a> {
    Request { id: &'a str, has_effects: bool },
    Schema(Arc<TenantSchema>),
}

pub(crate) fn decode_header(record: &[u8]) -> Result<RecordHeader<'_>, DecodeError> {
    let mut reader = Reader::new(split_timestamp(record).1);
    match reader.read_u8()? {
        REQUEST_RECORD => {
            let id = reader.read_str()?;
            reader.read_slice(size_of::<Fingerprint>())?;
            Ok(RecordHeader::Request { id, has_effects: reader.read_u8()? != END_OF_LIST })
        }
        SCHEMA_V1_RECORD => postcard::from_bytes::<TenantSchemaV1>(reader.get_remaining())
            .map(|schema| RecordHeader::Schema(Arc::new(schema.into())))
            .map_err(|_| DecodeError("invalid schema")),
        SCHEMA_RECORD | EXTENDED_SCHEMA_RECORD | ANALYZER_4_SCHEMA_RECORD | F16_SCHEMA_RECORD => {
            (postcard::from_bytes(reader.get_remaining()).map(RecordHeader::Schema))
                .map_err(|_| DecodeError("invalid schema"))
        }
        _ => Err(DecodeError("unknown record type")),
    }
}

pub(crate) fn decode_record(position: Position, record: &Bytes) -> Result<Change, ApiError> {
    let decode = || {
        if let RecordHeader::Schema(schema) = decode_header(record)? {
            return Ok(Change {
                position,
                effects: vec![Effect::SetSchema(schema)],
                request: None,
            });
        }
        let reader = &mut Reader::new(&split_timestamp(record).1[1..]);
        let (id, fingerprint) = (reader.read_str()?.into(), reader.read_array()?);
        let effects = decode_effects(reader, record, position)?;
        let outcome = record.slice_ref(reader.get_remaining());
        let request = Some(RequestRecord { id, fingerprint, position, outcome });
        Ok(Change { position, effects, request })
    };
    decode().map_err(|cause| report_undecodable_record(position, record, cause))
}

/// Checks that the log record at `position` can be replayed.
pub fn verify_record(position: Position, record: &Bytes) -> Result<(), ApiError> {
    let request = decode_record(position, record)?.request;
    let outcome = request.map(|request| RequestOutcome::decode(&request.outcome)).transpose();
    outcome.map(drop).map_err(|cause| report_corrupt_record(position, cause))
}

pub(crate) fn report_undecodable_record(
    position: Position,
    record: &[u8],
    cause: DecodeError,
) -> ApiError {
    match check_format_version("log record", record.first().copied().unwrap_or(0), MAX_RECORD_TYPE)
    {
        Ok(()) => report_corrupt_record(position, cause),
        Err(newer) => ApiError::from(newer).with_location(format_args!("position {position}")),
    }
}

pub(crate) fn report_corrupt_record(position: Position, cause: DecodeError) -> ApiError {
    let message = format!("the log record at position {position} is corrupt: {cause}");
    ApiError::new(ErrorCode::Corruption, message)
}

/// Returns the size of `record` plus the `expanded_bytes` of its bulk patches.
pub(crate) fn measure_expanded_record(record: &[u8]) -> u64 {
    // Applying a corrupt record reports the error.
    record.len() as u64 + visit_effect_fields(record, |_| ()).unwrap_or(0)
}

/// Calls `visit` for each effect of `record`, with a row's fields and vector count, and returns the
/// `expanded_bytes` of its bulk patches. It allocates nothing.
pub(crate) fn visit_effect_fields(
    record: &[u8],
    visit: impl FnMut(Option<(&[u8], usize)>),
) -> Result<u64, DecodeError> {
    visit_effects(record, visit, |_| Ok(()))
}

/// Returns the number of effects of `record`, plus that of the ids of its bulk patches.
pub(crate) fn count_entry_writes(record: &[u8]) -> Result<u64, DecodeError> {
    let (mut effect_count, mut id_count) = (0, 0);
    let count_ids = |reader: &mut Reader| {
        RowPatch::decode(reader)?;
        while !reader.is_empty() {
            reader.read_bytes()?;
            id_count += 1;
        }
        Ok(())
    };
    visit_effects(record, |_| effect_count += 1, count_ids)?;
    Ok(effect_count + id_count)
}

/// Like [`visit_effect_fields`], and calls `visit_patch` with the blob of each bulk patch.
fn visit_effects(
    record: &[u8],
    mut visit: impl FnMut(Option<(&[u8], usize)>),
    mut visit_patch: impl FnMut(&mut Reader) -> Result<(), DecodeError>,
) -> Result<u64, DecodeError> {
    let mut expanded_bytes = 0;
    let reader = &mut Reader::new(split_timestamp(record).1);
    if reader.read_u8()? != REQUEST_RECORD {
        return Ok(0);
    }
    reader.read_bytes()?;
    reader.read_slice(size_of::<Fingerprint>())?;
    loop {
        let effect_type = reader.read_u8()?;
        let text_count = match effect_type {
            PUT_ROW | DELETE_ROW => 1,
            PUT_EDGE => 3,
            DELETE_EDGES => reader.read_u8()?.count_ones(),
            PATCH_ROWS => {
                expanded_bytes += u64::from(reader.read_varint_u32()?);
                visit_patch(&mut Reader::new(read_blob_slice(reader)?))?;
                0
            }
            _ => return Ok(expanded_bytes),
        };
        (0..text_count).try_for_each(|_| reader.read_bytes().map(drop))?;
        let mut vector_count = 0;
        while effect_type == PUT_ROW && reader.read_varint()? != 0 {
            vector_count += 1;
            read_blob_slice(reader)?;
        }
        let has_fields = matches!(effect_type, PUT_ROW | PUT_EDGE);
        let fields = has_fields.then(|| read_blob_slice(reader)).transpose()?;
        visit(fields.filter(|_| effect_type == PUT_ROW).map(|fields| (fields, vector_count)));
    }
}

fn read_blob_slice<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let size = u32::from_le_bytes(reader.read_array()?);
    reader.read_slice(size as usize)
}

/// `reader` reads a part of `record`.
fn decode_effects(
    reader: &mut Reader,
    record: &Bytes,
    position: Position,
) -> Result<Vec<Effect>, DecodeError> {
    let read_blob = |reader: &mut Reader| {
        Ok(match read_blob_slice(reader)? {
            b"{}" => Bytes::from_static(b"{}"),
            blob => record.slice_ref(blob),
        })
    };
    let mut effects = Vec::with_capacity(7);
    loop {
        effects.push(match reader.read_u8()? {
            END_OF_LIST => return Ok(effects),
            PUT_ROW => {
                let id = reader.read_str()?;
                let mut vectors = RowVectors::new();
                while let Some(field_id) = reader.read_varint_u32()?.checked_sub(1) {
                    vectors.push((FieldId(field_id), read_blob(reader)?));
                }
                Effect::PutRow(Arc::new(Row::new(id, position, read_blob(reader)?, vectors)))
            }
            PATCH_ROWS => {
                reader.read_varint_u32()?;
                let reader = &mut Reader::new(read_blob_slice(reader)?);
                let (patch, mut ids) = (Arc::new(RowPatch::decode(reader)?), Vec::new());
                while !reader.is_empty() {
                    ids.push(reader.read_str()?.into());
                }
                Effect::PatchRows(Arc::new(BulkPatch { ids, version: position, patch }))
            }
            DELETE_ROW => Effect::DeleteRow(reader.read_str()?.into()),
            PUT_EDGE => Effect::PutEdge(Edge {
                source: reader.read_str()?.into(),
                label: reader.read_str()?.into(),
                target: reader.read_str()?.into(),
                fields: lantern_run::limit_fields_depth(read_blob(reader)?),
            }),
            DELETE_EDGES => {
                let presence_bits = reader.read_u8()?;
                let mut read_component = |index: u8| {
                    let is_present = presence_bits >> index & 1 == 1;
                    is_present.then(|| reader.read_str().map(Into::into)).transpose()
                };
                Effect::DeleteEdges {
                    source: read_component(0)?,
                    label: read_component(1)?,
                    target: read_component(2)?,
                }
            }
            _ => return Err(DecodeError("unknown effect type")),
        });
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::json;

    use super::*;

    fn encode_example(id: &str, vector: &[u8], outcome: &RequestOutcome) -> Bytes {
        let mut writer = RecordWriter::new("request", &[7; 16]);
        writer.start_row(id);
        let append = |output: &mut Vec<u8>| std::io::Write::write_all(output, vector);
        writer.write_vector(FieldId(0), append).unwrap();
        writer.finish_row(|output| write_json(output, &json!({"n": 1})));
        writer.write_row_deletion(id);
        writer.write_edge([id, "", "target"], |output| output.extend(b"{}"));
        writer.write_edge_deletion([None, Some(""), Some(id)]);
        writer.finish(outcome)
    }

    proptest! {
        #[test]
        fn record_round_trips(id: String, vector: Vec<u8>, affected: Vec<u64>) {
            let outcome = RequestOutcome::Committed { epoch: Epoch(3), affected };
            let change = decode_record(Position(9), &encode_example(&id, &vector, &outcome))?;
            let request = change.request.unwrap();
            prop_assert_eq!((request.id.as_str(), request.fingerprint), ("request", [7; 16]));
            prop_assert_eq!(RequestOutcome::decode(&request.outcome), Ok(outcome));
            let [
                Effect::PutRow(row),
                Effect::DeleteRow(deleted_id),
                Effect::PutEdge(edge),
                Effect::DeleteEdges { source: None, label: Some(label), target: Some(target) },
            ] = &change.effects[..] else {
                panic!("unexpected effects {:?}", change.effects);
            };
            let vectors = [(FieldId(0), vector.into())].into();
            prop_assert_eq!(&**row, &Row::new(&id, Position(9), r#"{"n":1}"#.into(), vectors));
            prop_assert_eq!([deleted_id, &edge.source, target, label], [&id, &id, &id, ""]);
        }

        #[test]
        fn mutated_record_is_decoded_or_reported(index in 0..200usize, byte: u8, length in 0..200usize) {
            let outcome = RequestOutcome::Committed { epoch: Epoch(3), affected: vec![1] };
            let schema_record = encode_schema_record(&TenantSchema::default().drop_field("name"));
            for record in [encode_example("id", &[1; 8], &outcome), schema_record] {
                let mut bytes = record.to_vec();
                bytes[index % record.len()] = byte;
                bytes.truncate(length);
                let is_newer = bytes.first().is_some_and(|byte| *byte > MAX_RECORD_TYPE);
                let expected_code = if is_newer { ErrorCode::NewerFormat } else { ErrorCode::Corruption };
                if let Err(error) = verify_record(Position(1), &bytes.into()) {
                    prop_assert_eq!(error.code, expected_code);
                }
            }
        }
    }
}
