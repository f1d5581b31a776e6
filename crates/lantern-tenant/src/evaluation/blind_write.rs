//! Encodes the record of a [`BlindWrite`], byte for byte as [`super::evaluate_request`] would.

use bytes::Bytes;
use lantern_api::{
    BlindOperation, BlindWrite, BorrowedFields, Delete, Epoch, FieldValue, limits::MAX_ROW_BYTES,
    write_scalar_fields,
};
use lantern_run::TenantSchema;
use serde_json::Value;

use super::write_deletion;
use crate::{
    fingerprint::compute_blind_fingerprint,
    record::{RecordWriter, RequestOutcome},
};

/// Returns the record of `write` as a commit in `epoch`, or `None` if an evaluation might abort it.
/// The vectors of `write` are rounded to the types of their fields.
pub(crate) fn encode_blind_write(
    write: &mut BlindWrite,
    schema: &TenantSchema,
    epoch: Epoch,
) -> Option<Bytes> {
    let mut writer = RecordWriter::new(write.request_id, &compute_blind_fingerprint(write));
    if schema.get_retention_ms() > 0 {
        writer.enable_resolutions(&[]);
    }
    for operation in &mut write.operations {
        match operation {
            BlindOperation::Upsert { id, fields } => write_row(&mut writer, id, fields, schema)?,
            &mut BlindOperation::Delete { id, edges } => {
                let start = writer.get_operation_count();
                write_deletion(&mut writer, id, edges);
                writer.write_resolution(&Delete { id: id.to_owned(), edges }.into(), start);
            }
            BlindOperation::UpsertEdge { components, fields } => {
                writer.write_edge(*components, |output| write_scalar_fields(fields, output));
            }
            BlindOperation::DeleteEdges { components } => writer.write_edge_deletion(*components),
        }
    }
    // Then no row or edge exceeds its limit, and the effects are far below theirs.
    (writer.get_effect_bytes() <= MAX_ROW_BYTES)
        .then(|| writer.finish(&RequestOutcome::Committed { epoch, affected: Vec::new() }))
}

fn write_row(
    writer: &mut RecordWriter,
    id: &str,
    fields: &mut BorrowedFields,
    schema: &TenantSchema,
) -> Option<()> {
    if !schema.text.keys().all(|path| is_certainly_text(path, fields)) {
        return None;
    }
    writer.start_row(id);
    for (name, value) in fields.iter_mut() {
        if let FieldValue::Vector(vector) = value {
            let field = schema.vectors.get(*name)?;
            field.get_declaration().convert_vector(name, vector).ok()?;
            let append = |output: &mut Vec<u8>| std::io::Write::write_all(output, vector);
            writer.write_vector(field.id, append).ok()?;
        }
    }
    writer.finish_row(|output| write_scalar_fields(fields, output));
    Some(())
}

/// Returns whether each of `fields` that the text field `path` leads through is a string or null, which
/// every analyzer version accepts.
fn is_certainly_text(path: &str, fields: &BorrowedFields) -> bool {
    let dot_offsets = path.bytes().enumerate().filter(|(_, byte)| *byte == b'.');
    dot_offsets.map(|(offset, _)| &path[..offset]).chain([path]).all(|name| {
        let index = fields.binary_search_by_key(&name, |(name, _)| name);
        matches!(
            index.map(|index| &fields[index].1),
            Err(_) | Ok(FieldValue::Text(_) | FieldValue::Parsed(Value::String(_) | Value::Null))
        )
    })
}

#[cfg(test)]
mod tests;
