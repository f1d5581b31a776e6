//! The change feed: turns archived records into the operations that reproduce them.

use std::collections::BTreeSet;

use bytes::Bytes;
use lantern_api::{
    ApiError, ChangeOperation, ChangePage, ChangesRequest, CommittedChange, Delete, DeleteEdges,
    EdgeDeletion, ErrorCode, Fields, Operation, Patch, Position, SchemaOperation, Upsert,
    UpsertEdge, VectorEncoding, encode_vector_bytes, estimate_parsed_bytes, format_time_ms,
};
use lantern_run::{BulkPatch, CompactString, DecodeError, Direction, EdgeScan, TenantSchema};
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Effect, Snapshot};
use lantern_threshold::Threshold;

use super::{
    archive::{Restoration, get_record_time_ms},
    timeline::Timeline,
};
use crate::{
    TenantError,
    error::Result,
    evaluation::collect_vector_fields,
    record::{RequestOutcome, decode_record, report_corrupt_record},
};

/// A page ends with the record that reaches this size.
const MAX_PAGE_RECORD_BYTES: Threshold = Threshold::new(4 << 20, 256..=4096);
/// A vector component has 4 bytes in a record, and 32 as a JSON value.
const OPERATION_MEMORY_FACTOR: usize = 8;
/// A restore is one change, so this bounds both the records that it undoes and the data it brings back.
const MAX_RESTORE_BYTES: usize = 32 << 20;
const ROW_BATCH_SIZE: Threshold = Threshold::new(256, 1..=4);
const MAX_RESTORED_EDGE_COUNT: usize = 100_000;

/// Source, label and target; `None` matches any. One of the ends is `None`, so one scan finds all.
type EdgeSelector = [Option<CompactString>; 3];

/// What differs, at most, between two states.
#[derive(Default)]
struct WriteSet {
    row_ids: BTreeSet<CompactString>,
    edge_selectors: BTreeSet<EdgeSelector>,
}

impl Timeline<'_> {
    /// Returns a page that is empty only if there is no change after `request.after`. It stays
    /// reserved until the current request ends.
    pub async fn read_changes(&self, request: ChangesRequest) -> Result<ChangePage> {
        let mut reservation = MemoryAccount::get_current().record_bytes(0);
        let page = self.read_page(request, &mut reservation).await?;
        reservation.transfer_to_account(usize::MAX);
        Ok(page)
    }

    async fn read_page(
        &self,
        request: ChangesRequest,
        reservation: &mut Reservation,
    ) -> Result<ChangePage> {
        let mut page = ChangePage { changes: Vec::new(), position: request.after };
        let mut byte_count = 0;
        loop {
            let (archive, _archive_memory) = self.read_next_records(page.position).await?;
            let mut schema = archive.schema.clone();
            for (position, record) in archive.iterate_records() {
                byte_count += record.len();
                reservation.grow(OPERATION_MEMORY_FACTOR * record.len())?;
                let operations = if let Some(restoration) = Restoration::decode_record(record) {
                    match self.describe_restore(restoration, position, &schema, reservation).await {
                        Err(_) if !page.changes.is_empty() => return Ok(page),
                        result => {
                            let (operations, restored_bytes) = result?;
                            byte_count += restored_bytes;
                            Some(operations)
                        }
                    }
                } else {
                    let change = decode_record(position, record)?;
                    match (&change.effects[..], change.request) {
                        ([Effect::SetSchema(new_schema)], _) => {
                            let old_schema = std::mem::replace(&mut schema, new_schema.clone());
                            let dropped_names =
                                schema.get_fields_dropped_after(old_schema.get_drop_generation());
                            Some(describe_schema_change(&old_schema, &schema, dropped_names))
                                .filter(|operations| !operations.is_empty())
                        }
                        (effects, Some(request)) if RequestOutcome::is_commit(&request.outcome) => {
                            byte_count += reserve_operations(effects, reservation)?;
                            Some(convert_effects(effects, &schema, position)?)
                        }
                        _ => None,
                    }
                };
                let time = format_time_ms(get_record_time_ms(record));
                page.changes.extend(operations.map(|operations| CommittedChange {
                    position,
                    time,
                    operations,
                }));
                page.position = position;
                if page.changes.len() >= request.limit
                    || (MAX_PAGE_RECORD_BYTES.is_reached_by(byte_count) && !page.changes.is_empty())
                {
                    return Ok(page);
                }
                yield_if_due().await;
            }
            if archive.records.is_empty() {
                return Ok(page);
            }
        }
    }

    /// Returns the operations that undo what the restore at `position` has undone, and the size of
    /// their data. `old_schema` is the schema before it.
    async fn describe_restore(
        &self,
        restoration: Restoration,
        position: Position,
        old_schema: &TenantSchema,
        reservation: &mut Reservation,
    ) -> Result<(Vec<ChangeOperation>, usize)> {
        let report_discontinuity = || {
            let message = format!(
                "the tenant's state was replaced at position {position}, which one change cannot \
                 describe; read the tenant at that position, and continue after it"
            );
            ApiError::new(ErrorCode::SnapshotExpired, message)
                .with_detail("resume_position", position.0)
        };
        let writes = match self.collect_undone_writes(restoration, position).await {
            Err(TenantError::Api(error)) if error.code == ErrorCode::SnapshotExpired => None,
            result => result?,
        };
        let writes = writes.ok_or_else(report_discontinuity)?;
        let view = self.load_view(position).await?;
        let effects = read_effects(&view.snapshot, writes, reservation).await?;
        let (effects, byte_count) = effects.ok_or_else(report_discontinuity)?;
        let byte_count = byte_count + reserve_operations(&effects, reservation)?;
        let schema = view.snapshot.get_schema();
        let old_names = old_schema.vectors.keys().chain(old_schema.text.keys()).map(String::as_str);
        let dropped_names = old_names.filter(|name| !schema.is_declared(name)).collect();
        let mut operations = describe_schema_change(old_schema, schema, dropped_names);
        operations.extend(convert_effects(&effects, schema, position)?);
        Ok((operations, byte_count))
    }

    /// Returns `None` if the writes are too many, or if one of them may have changed every row.
    async fn collect_undone_writes(
        &self,
        restoration: Restoration,
        position: Position,
    ) -> Result<Option<WriteSet>> {
        let Some(mut min_position) = restoration.source_position else { return Ok(None) };
        let (mut writes, mut byte_count) = (WriteSet::default(), 0);
        let mut ranges = vec![(min_position, Position(position.0 - 1))];
        while let Some((start, end)) = ranges.pop() {
            if start >= end {
                continue;
            }
            let (mut archives, _reservation) = self.read_archives(start, start.next()).await?;
            let archive = archives[0].split_until(end);
            byte_count += archive.count_bytes();
            if byte_count > MAX_RESTORE_BYTES || archive.records.is_empty() {
                return Ok(None);
            }
            ranges.push((archive.get_last_position(), end));
            for (position, record) in archive.iterate_records() {
                if let Some(earlier) = Restoration::decode_record(record) {
                    let Some(source_position) = earlier.source_position else { return Ok(None) };
                    ranges.push((source_position, min_position));
                    min_position = min_position.min(source_position);
                } else if !writes.add_record(position, record, &archive.schema)? {
                    return Ok(None);
                }
            }
            yield_if_due().await;
        }
        Ok(Some(writes))
    }
}

impl WriteSet {
    /// Returns false if a field has been dropped since `earlier_schema`.
    fn add_record(
        &mut self,
        position: Position,
        record: &Bytes,
        earlier_schema: &TenantSchema,
    ) -> Result<bool> {
        for effect in decode_record(position, record)?.effects {
            match effect {
                Effect::PutRow(row) => _ = self.row_ids.insert(row.id.clone()),
                Effect::PatchRows(patch) => self.row_ids.extend(patch.ids.iter().cloned()),
                Effect::DeleteRow(id) => _ = self.row_ids.insert(id),
                Effect::PutEdge(edge) => {
                    _ = self.edge_selectors.insert([Some(edge.source), Some(edge.label), None])
                }
                Effect::DeleteEdges { source, label, target } => {
                    let target = target.filter(|_| source.is_none());
                    self.edge_selectors.insert([source, label, target]);
                }
                Effect::SetSchema(schema) => {
                    return Ok(schema
                        .get_fields_dropped_after(earlier_schema.get_drop_generation())
                        .is_empty());
                }
            }
        }
        Ok(true)
    }
}

/// Returns the effects that give `writes` their values in `snapshot`, and the size of those
/// values. `None` means that they are too large.
async fn read_effects(
    snapshot: &Snapshot,
    writes: WriteSet,
    reservation: &mut Reservation,
) -> Result<Option<(Vec<Effect>, usize)>> {
    let (mut effects, mut byte_count) = (Vec::new(), 0);
    let mut reserve_bytes = |size: usize| {
        byte_count += size;
        reservation.grow(OPERATION_MEMORY_FACTOR * size).map(|()| byte_count <= MAX_RESTORE_BYTES)
    };
    let row_ids: Vec<&str> = writes.row_ids.iter().map(CompactString::as_str).collect();
    for ids in row_ids.chunks(ROW_BATCH_SIZE.get_limit_for(row_ids.len())) {
        let rows = snapshot.get_rows(ids, &collect_vector_fields(snapshot.get_schema())).await?;
        if !reserve_bytes(rows.iter().flatten().map(|row| row.get_byte_count()).sum())? {
            return Ok(None);
        }
        for (&id, row) in ids.iter().zip(rows) {
            effects.push(row.map_or_else(|| Effect::DeleteRow(id.into()), Effect::PutRow));
        }
    }
    for [source, label, target] in writes.edge_selectors {
        let direction = if source.is_some() { Direction::Outgoing } else { Direction::Incoming };
        let Some(node) = source.as_deref().or(target.as_deref()) else { continue };
        let scan = EdgeScan {
            direction,
            node: Some(node),
            label: label.as_deref(),
            after: None,
            limit: MAX_RESTORED_EDGE_COUNT,
            includes_fields: true,
        };
        let edges = snapshot.scan_edges(&scan).await?;
        let sizes = edges.iter().map(|edge| {
            edge.source.len() + edge.label.len() + edge.target.len() + edge.fields.len()
        });
        if !reserve_bytes(sizes.sum())? || edges.len() == MAX_RESTORED_EDGE_COUNT {
            return Ok(None);
        }
        effects.push(Effect::DeleteEdges { source, label, target });
        effects.extend(edges.into_iter().map(Effect::PutEdge));
    }
    Ok(Some((effects, byte_count)))
}

fn describe_schema_change(
    old_schema: &TenantSchema,
    new_schema: &TenantSchema,
    dropped_names: Vec<&str>,
) -> Vec<ChangeOperation> {
    let (mut remaining, schema) = (old_schema.get_declarations(), new_schema.get_declarations());
    let mut operations = Vec::new();
    for name in dropped_names {
        remaining.vectors.remove(name);
        remaining.text.remove(name);
        operations.push(SchemaOperation::DropField { name: name.to_owned() });
    }
    operations.extend((remaining != schema).then_some(SchemaOperation::PutSchema { schema }));
    operations.into_iter().map(ChangeOperation::Schema).collect()
}

/// Reserves the parsed fields of the operations of `effects`, and returns the number of record bytes
/// that take as much memory.
fn reserve_operations(effects: &[Effect], reservation: &mut Reservation) -> Result<usize> {
    let estimate_memory = |effect: &Effect| match effect {
        Effect::PutRow(row) => estimate_parsed_bytes(&row.fields),
        Effect::PutEdge(edge) => estimate_parsed_bytes(&edge.fields),
        Effect::PatchRows(bulk) => {
            let values = bulk.patch.0.values().flatten();
            let value_bytes: usize =
                values.map(|value| estimate_parsed_bytes(value.get().as_bytes())).sum();
            let map_bytes = estimate_parsed_bytes(b"{}")
                + OPERATION_MEMORY_FACTOR * bulk.patch.get_byte_count();
            bulk.ids.len() * (map_bytes + value_bytes)
        }
        _ => 0,
    };
    let memory_bytes = effects.iter().map(estimate_memory).sum();
    reservation.grow(memory_bytes)?;
    Ok(memory_bytes / OPERATION_MEMORY_FACTOR)
}

fn convert_bulk_patch(
    bulk: &BulkPatch,
) -> serde_json::Result<impl Iterator<Item = ChangeOperation>> {
    let mut patch =
        Patch { id: String::new(), set: Fields::new(), unset: Vec::new(), create: false };
    for (name, value) in &bulk.patch.0 {
        match value {
            Some(value) => {
                _ = patch.set.insert(name.to_string(), serde_json::from_str(value.get())?)
            }
            None => patch.unset.push(name.to_string()),
        }
    }
    Ok(bulk.ids.iter().map(move |id| {
        ChangeOperation::Data(Operation::Patch(Patch { id: id.to_string(), ..patch.clone() }))
    }))
}

fn convert_effects(
    effects: &[Effect],
    schema: &TenantSchema,
    position: Position,
) -> Result<Vec<ChangeOperation>, ApiError> {
    let parse_fields = |fields: &[u8]| {
        serde_json::from_slice::<Fields>(fields).map_err(|_| {
            report_corrupt_record(position, DecodeError("fields are not a JSON object"))
        })
    };
    let mut operations = Vec::with_capacity(effects.len());
    for effect in effects {
        operations.push(ChangeOperation::Data(match effect {
            Effect::PutRow(row) => {
                let mut fields = parse_fields(&row.fields)?;
                for (name, field) in &schema.vectors {
                    if let Some(bytes) = row.get_vector(field.id) {
                        fields.insert(
                            name.clone(),
                            encode_vector_bytes(bytes, VectorEncoding::default()),
                        );
                    }
                }
                Operation::Upsert(Upsert { id: row.id.to_string(), fields })
            }
            Effect::PatchRows(patch) => {
                operations.extend(convert_bulk_patch(patch).map_err(|_| {
                    report_corrupt_record(position, DecodeError("patch value is not JSON"))
                })?);
                continue;
            }
            Effect::DeleteRow(id) => {
                Operation::Delete(Delete { id: id.to_string(), edges: EdgeDeletion::None })
            }
            Effect::PutEdge(edge) => Operation::UpsertEdge(UpsertEdge {
                source: edge.source.to_string(),
                label: edge.label.to_string(),
                target: edge.target.to_string(),
                fields: parse_fields(&edge.fields)?,
            }),
            Effect::DeleteEdges { source, label, target } => {
                let [source, label, target] =
                    [source, label, target].map(|text| text.as_deref().map(str::to_owned));
                Operation::DeleteEdges(DeleteEdges { source, label, target })
            }
            Effect::SetSchema(_) => continue,
        }));
    }
    Ok(operations)
}
