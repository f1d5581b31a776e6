//! The change feed: turns archived records into the operations that reproduce them.

mod diff;
mod page;
mod undo;

use std::collections::BTreeSet;

use bytes::Bytes;
use lantern_api::{ChangesRequest, SchemaOperation, is_path_in_field, limits::MAX_PAGE_BYTES};
use lantern_run::TenantSchema;
use lantern_scheduler::yield_if_due;
use lantern_snapshot::Effect;
use lantern_tenant::{HistoryReader, Tenant};
use lantern_threshold::Threshold;

use self::{
    diff::DiffCursor,
    page::{ChangeContents, PageEncoder},
    undo::describe_restore,
};
use crate::Result;

/// A page ends with the record that reaches this size.
const MAX_PAGE_RECORD_BYTES: Threshold = Threshold::new(4 << 20, 256..=4096);

/// Returns the JSON of a page of the change feed. The caller waits for `wait_ms`.
#[lantern_runtime::boxed_future]
pub async fn read_changes(tenant: &Tenant, request: ChangesRequest) -> Result<Bytes> {
    tenant.read_history(request.after, |history| Box::pin(read_page(history, request))).await
}

/// Returns the JSON of a page, which is empty only if there is no change after `request.after`.
async fn read_page(history: HistoryReader<'_>, request: ChangesRequest) -> Result<Bytes> {
    let decode_cursor = |text| DiffCursor::decode(text, request.after);
    let mut cursor = request.cursor.as_deref().map(decode_cursor).transpose()?;
    let mut page = PageEncoder::new(request.vector_encoding)?;
    let (mut last_position, mut byte_count) = (request.after, 0);
    'page: loop {
        let batch = history.read_next_records(last_position).await?;
        if batch.is_empty() {
            break;
        }
        let mut schema = batch.get_schema().clone();
        for record in batch.iterate_records() {
            let (position, time_ms) = (record.position, record.get_time_ms());
            byte_count += record.measure_expanded_bytes();
            if let Some(restoration) = record.decode_restoration() {
                let undo =
                    describe_restore(&history, restoration, position, &schema, cursor.clone());
                let (undo, new_schema) = match Box::pin(undo).await {
                    Err(_) if page.get_change_count() > 0 => break 'page,
                    result => result?,
                };
                byte_count += undo.byte_count;
                let mut contents = ChangeContents { effects: &undo.effects, ..Default::default() };
                if cursor.as_ref().is_none_or(DiffCursor::is_at_start) {
                    let names = list_changed_fields(&schema, &new_schema);
                    contents.schema_operations =
                        describe_schema_change(&schema, &new_schema, names);
                }
                page.write_change(position, time_ms, contents, &new_schema).await?;
                if let Some(cursor) = undo.next_cursor {
                    return Ok(page.finish(last_position, Some(&cursor.encode(last_position)))?);
                }
            } else {
                let decoded = record.decode_log_record()?;
                let mut contents = ChangeContents {
                    request_id: decoded.request_id.as_deref(),
                    request: decoded.sent_request,
                    schema_operations: Vec::new(),
                    effects: &decoded.effects,
                };
                if let [Effect::SetSchema(new_schema)] = contents.effects {
                    let names = new_schema.get_fields_dropped_after(schema.get_drop_generation());
                    contents.schema_operations = describe_schema_change(&schema, new_schema, names);
                    schema = new_schema.clone();
                }
                if contents.request_id.is_some() || !contents.schema_operations.is_empty() {
                    page.write_change(position, time_ms, contents, &schema).await?;
                }
            }
            (last_position, cursor) = (position, cursor.map(|_| DiffCursor::START));
            let is_full = MAX_PAGE_RECORD_BYTES.is_reached_by(byte_count)
                || page.get_byte_count() >= MAX_PAGE_BYTES
                || page.get_change_count() >= request.limit;
            if is_full && page.get_change_count() > 0 {
                break 'page;
            }
            yield_if_due().await;
        }
    }
    Ok(page.finish(last_position, cursor.map(|_| ""))?)
}

/// Returns the top-level names that the schemas declare differently, or that only one declares. A
/// restore drops them before it declares any: each row that has one is among its effects.
fn list_changed_fields<'a>(old: &'a TenantSchema, new: &'a TenantSchema) -> Vec<&'a str> {
    let names = [old, new].map(|schema| schema.vectors.keys().chain(schema.text.keys()));
    let names = BTreeSet::from_iter(names.into_iter().flatten().map(String::as_str)).into_iter();
    let paths = names.filter(|name| old.find_active_field(name) != new.find_active_field(name));
    Vec::from_iter(BTreeSet::from_iter(paths.filter_map(|path| path.split('.').next())))
}

fn describe_schema_change(
    old_schema: &TenantSchema,
    new_schema: &TenantSchema,
    dropped_names: Vec<&str>,
) -> Vec<SchemaOperation> {
    let (mut remaining, schema) = (old_schema.get_declarations(), new_schema.get_declarations());
    let mut operations = Vec::new();
    for name in dropped_names {
        remaining.vectors.remove(name);
        remaining.text.retain(|path, _| !is_path_in_field(path, name));
        operations.push(SchemaOperation::DropField { name: name.to_owned() });
    }
    operations.extend((remaining != schema).then_some(SchemaOperation::PutSchema { schema }));
    operations
}
