//! Decodes a record into the change that a snapshot applies, and reports one that is damaged.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Position, check_format_version};
use lantern_index::codec::{DecodeError, Reader};
use lantern_run::{
    BulkPatch, Edge, FieldId, RequestRecord, Row, RowPatch, RowVectors, TenantSchema,
    TenantSchemaV1,
};
use lantern_snapshot::{Change, Effect};

use super::{
    ANALYZER_4_SCHEMA_RECORD, DELETE_EDGES, DELETE_ROW, END_OF_LIST, EXTENDED_SCHEMA_RECORD,
    MAX_RECORD_TYPE, PATCH_ROWS, POSITIONAL_SCHEMA_RECORD, PUT_EDGE, PUT_ROW, REQUEST_RECORD,
    RequestOutcome, SCHEMA_RECORD, SCHEMA_V1_RECORD, TAGGED_SCHEMA_RECORD, split_timestamp,
};
use crate::fingerprint::Fingerprint;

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
        SCHEMA_RECORD
        | EXTENDED_SCHEMA_RECORD
        | ANALYZER_4_SCHEMA_RECORD
        | POSITIONAL_SCHEMA_RECORD => (postcard::from_bytes(reader.get_remaining())
            .map(RecordHeader::Schema))
        .map_err(|_| DecodeError("invalid schema")),
        TAGGED_SCHEMA_RECORD => TenantSchema::decode_tagged(reader.get_remaining())
            .map(|schema| RecordHeader::Schema(Arc::new(schema)))
            .map_err(|_| DecodeError("invalid schema")),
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
    let version_check = match split_timestamp(record).1 {
        [TAGGED_SCHEMA_RECORD, schema @ ..] => TenantSchema::check_tagged_version(schema),
        [record_type, ..] => check_format_version("log record", *record_type, MAX_RECORD_TYPE),
        [] => Ok(()),
    };
    match version_check {
        Ok(()) => report_corrupt_record(position, cause),
        Err(newer) => ApiError::from(newer).with_location(format_args!("position {position}")),
    }
}

pub(crate) fn report_corrupt_record(position: Position, cause: DecodeError) -> ApiError {
    let message = format!("the log record at position {position} is corrupt: {cause}");
    ApiError::new(ErrorCode::Corruption, message)
}

pub(super) fn read_blob_slice<'a>(reader: &mut Reader<'a>) -> Result<&'a [u8], DecodeError> {
    let size = u32::from_le_bytes(reader.read_array()?);
    reader.read_slice(size as usize)
}

/// `reader` reads a part of `record`.
pub(super) fn decode_effects(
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
