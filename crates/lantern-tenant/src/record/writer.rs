//! Encodes the records of requests and of schemas.

use std::ops::Range;

use bytes::Bytes;
use lantern_api::{ApiError, RELEASE_0_5_WRITE_VERSION};
use lantern_api::{Operation, Position, Precondition};
use lantern_encoding::Encoding;
use lantern_index::codec::{Reader, write_bytes, write_varint};
use lantern_run::{FieldId, RowPatch, TenantSchema};
use lantern_snapshot::Effect;
use serde::Serialize;

use super::{
    DELETE_EDGES, DELETE_ROW, END_OF_LIST, PATCH_ROWS, POSITIONAL_SCHEMA_RECORD, PUT_EDGE, PUT_ROW,
    REQUEST_RECORD, RequestOutcome, TAGGED_SCHEMA_RECORD, decoding::decode_effects,
    wrappers::encode_conditional_prefix,
};
use crate::fingerprint::Fingerprint;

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
    /// [`add_timestamp`](super::add_timestamp).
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

/// Fails if a cluster at `write_version` cannot store `schema`.
pub(crate) fn encode_schema_record(
    schema: TenantSchema,
    write_version: u8,
) -> Result<Bytes, ApiError> {
    let schema = schema.prepare_for_storage(write_version)?;
    let record = match schema.get_min_write_version() < RELEASE_0_5_WRITE_VERSION {
        true => Encoding::Positional.encode_value(&[POSITIONAL_SCHEMA_RECORD], &schema, &[]),
        false => schema.encode_tagged(&[TAGGED_SCHEMA_RECORD]),
    };
    Ok(record.into_boxed_slice().into())
}
