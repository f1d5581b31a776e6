//! The format of a log record. It holds resolved effects, so replay evaluates nothing, and decoded
//! rows are slices of the record. It does not hold its position, so it is encoded before it has one.
//!
//! ```text
//! record  = 0x01 request_id:bytes fingerprint:16 effect* 0x00 outcome
//!         | 0x02 schema                                    postcard; written by 0.1
//!         | 0x03 schema                                    postcard; written up to 0.4
//!         | 0x04 unix_time_ms:u64 record                   while the tenant has a retention
//!         | 0x05 unix_time_ms:u64 resolutions:bytes record a JSON array; written by 0.2
//!         | 0x06 schema                                    the same
//!         | 0x07 unix_time_ms:u64 resolutions:bytes preconditions:bytes record    JSON arrays
//!         | 0x08 schema                                    the same
//!         | 0x09 unix_time_ms:u64 min_time_ms:u64 record   around 0x04, 0x07 or 0x0c, if clocks differ
//!         | 0x0a schema                                    postcard
//!         | 0x0b tagged_schema                             from write version 6
//!         | 0x0c unix_time_ms:u64 record                   0x04 around 0x0b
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
//! the version: any change to this grammar takes the next number. A new field of a schema is no
//! such change.

mod decoding;
mod measurement;
mod outcome;
mod redaction;
mod wrappers;
mod writer;

pub use self::{decoding::verify_record, wrappers::SentRequest};
pub(crate) use self::{
    decoding::{
        RecordHeader, decode_header, decode_record, report_corrupt_record,
        report_undecodable_record,
    },
    measurement::{count_entry_writes, measure_expanded_record, visit_effect_fields},
    outcome::RequestOutcome,
    redaction::{complete_error, redact_outcome},
    wrappers::*,
    writer::{RecordWriter, encode_schema_record, write_json},
};

const REQUEST_RECORD: u8 = 1;
const SCHEMA_V1_RECORD: u8 = 2;
const SCHEMA_RECORD: u8 = 3;
const TIMESTAMPED_RECORD: u8 = 4;
const RESOLVED_RECORD: u8 = 5;
const EXTENDED_SCHEMA_RECORD: u8 = 6;
const CONDITIONAL_RECORD: u8 = 7;
const ANALYZER_4_SCHEMA_RECORD: u8 = 8;
const TIME_RANGE_RECORD: u8 = 9;
const POSITIONAL_SCHEMA_RECORD: u8 = 10;
const TAGGED_SCHEMA_RECORD: u8 = 11;
/// Release 0.4 takes only the outer type for the version, so it would report type 4 around 11 as damaged.
const TIMESTAMPED_SCHEMA_RECORD: u8 = 12;
const MAX_RECORD_TYPE: u8 = TIMESTAMPED_SCHEMA_RECORD;
const END_OF_LIST: u8 = 0;
const PUT_ROW: u8 = 1;
const DELETE_ROW: u8 = 2;
const PUT_EDGE: u8 = 3;
const DELETE_EDGES: u8 = 4;
const PATCH_ROWS: u8 = 5;

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use lantern_api::{Epoch, ErrorCode, Position};
    use lantern_run::{FieldId, Row, TenantSchema};
    use lantern_snapshot::Effect;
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
            let schema_records = [5, 6].map(|write_version| {
                encode_schema_record(TenantSchema::default().drop_field("name"), write_version).unwrap()
            });
            for record in schema_records.into_iter().chain([encode_example("id", &[1; 8], &outcome)]) {
                let mut bytes = record.to_vec();
                bytes[index % record.len()] = byte;
                bytes.truncate(length);
                let is_newer = matches!(split_timestamp(&bytes).1, [13..=255, ..] | [TAGGED_SCHEMA_RECORD, 7..=255, ..]);
                let expected_code = if is_newer { ErrorCode::NewerFormat } else { ErrorCode::Corruption };
                if let Err(error) = verify_record(Position(1), &bytes.into()) {
                    prop_assert_eq!(error.code, expected_code);
                }
            }
        }
    }
}
