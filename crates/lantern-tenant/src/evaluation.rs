//! Evaluates a transaction against what it has read, and encodes its resolved effects.

mod blind_write;
mod bulk_patch;
mod field_updates;
pub(crate) mod later_records;
mod matching_updates;
mod provisional_matches;
mod reached_rows;
mod read_cache;
mod read_set;

use std::{borrow::Cow, sync::Arc};

use foldhash::HashMap;
use futures::FutureExt;
use lantern_api::{
    ApiError, CommitRequest, EdgeDeletion, ErrorCode, Fields, Filter, Operation, Outcome, Patch,
    Position, Precondition, check_limit,
    limits::{MAX_EFFECT_BYTES, MAX_ROW_BYTES, measure_row_size},
    write_json_object,
};
use lantern_query::find_matching_rows;
use lantern_run::{Row, RunError, TenantSchema, split_fields};
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Change, Effect, RowLocation, Snapshot};
use serde::Serialize;
use serde_json::Value;

use self::{
    bulk_patch::{PlannedPatch, check_row_size},
    field_updates::UpdateList,
    provisional_matches::find_provisional_matches,
    read_cache::CachedReader,
};
use crate::{
    field_validation::{check_declared_values, check_text_values},
    patches::{CombinedPatch, find_deferrable_patches},
    record::{RecordWriter, write_json},
};

pub(crate) use self::blind_write::encode_blind_write;
pub(crate) use self::bulk_patch::{PatchPlanner, report_checkpoint_needed};
pub(crate) use self::read_cache::{MIN_SLOW_EVALUATION_TIME, ReadCache};
pub(crate) use self::read_set::{
    ReadSet, collect_read_ids, collect_vector_fields, has_filter, prefetch_filtered_rows,
};

/// Effects up to this size are covered by the fixed reservation of a request and its parsed form.
const MAX_UNRESERVED_EFFECT_BYTES: usize = 8 << 10;

/// Writes the effects of `request` to `writer` and returns the row count of each `_where` operation.
///
/// An error whose outcome is `aborted` follows from the request and `reads`, and must be logged.
/// Any other is a failure to read, after which the request may be tried again.
pub(crate) async fn evaluate_request(
    request: &CommitRequest,
    planner: PatchPlanner,
    reads: &mut ReadSet<'_>,
    writer: &mut RecordWriter,
    cache: Option<&mut ReadCache>,
) -> Result<Vec<u64>, ApiError> {
    let mut evaluation = Evaluation {
        planner,
        reads,
        writer,
        cache,
        operation_index: 0,
        expanded_bytes: 0,
        memory: MemoryAccount::get_current().record_bytes(0),
        deferred_patches: HashMap::default(),
        applied_effect_bytes: 0,
        affected: Vec::new(),
    };
    let deferrable_indexes = find_deferrable_patches(&request.operations);
    for (index, precondition) in request.preconditions.iter().enumerate() {
        (evaluation.check_precondition(precondition))
            .map_err(|error| classify_error(error, "preconditions", index))?;
    }
    for (index, operation) in request.operations.iter().enumerate() {
        evaluation.operation_index = index;
        (evaluation.apply_operation(operation, deferrable_indexes.contains(&index)).await)
            .map_err(|error| classify_error(error, "operations", index))?;
        yield_if_due().await;
    }
    // The log keeps a copy of the record in its segment until that is confirmed.
    evaluation.memory.transfer_to_account(evaluation.writer.get_effect_bytes());
    Ok(evaluation.affected)
}

/// Returns the location of each of `ids`, which a filter has found in `snapshot`.
async fn locate_matching_rows(
    snapshot: &Snapshot,
    ids: &[&str],
) -> Result<Vec<RowLocation>, RunError> {
    let locations: Option<_> = snapshot.locate_rows(ids).await?.into_iter().collect();
    locations.ok_or(RunError::InvalidArgument("a matching row is not in the key tables"))
}

/// Writes the deletion of the row `id` and of its `edges`.
fn write_deletion(writer: &mut RecordWriter, id: &str, edges: EdgeDeletion) {
    writer.write_row_deletion(id);
    if edges != EdgeDeletion::None {
        writer.write_edge_deletion([Some(id), None, None]);
    }
    if edges == EdgeDeletion::All {
        writer.write_edge_deletion([None, None, Some(id)]);
    }
}

fn classify_error(error: ApiError, key: &str, index: usize) -> ApiError {
    use ErrorCode::{InvalidRequest, LimitExceeded, PreconditionFailed};
    if error == report_checkpoint_needed() {
        return error;
    }
    let is_final = matches!(error.code, InvalidRequest | LimitExceeded | PreconditionFailed);
    let outcome = if is_final { Outcome::Aborted } else { Outcome::Refused };
    error.with_outcome(outcome).with_location(format_args!("{key}[{index}]"))
}

fn report_version_mismatch(
    id: &str,
    current_version: Option<Position>,
    expected: &str,
) -> ApiError {
    let actual = describe_version(current_version);
    let message = format!("row {id:?} is {actual}; expected it to be {expected}");
    ApiError::new(ErrorCode::PreconditionFailed, message)
        .with_detail("id", id)
        .with_detail("current_version", current_version.map(|version| version.0))
}

fn describe_version(version: Option<Position>) -> String {
    version.map_or("absent".to_owned(), |version| format!("at version {version}"))
}

/// The fields of a request that are not vectors.
struct ScalarFields<'a>(&'a Fields, &'a TenantSchema);

impl<'a> ScalarFields<'a> {
    fn iterate_entries(&self) -> impl Iterator<Item = (&'a String, &'a Value)> + use<'a> {
        let vectors = &self.1.vectors;
        self.0.iter().filter(|(name, _)| !vectors.contains_key(*name))
    }
}

impl Serialize for ScalarFields<'_> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.iterate_entries())
    }
}

struct Evaluation<'a, 'b> {
    planner: PatchPlanner,
    /// Kept up to date with the transaction's own writes; the view only when a filter runs.
    reads: &'a mut ReadSet<'b>,
    writer: &'a mut RecordWriter,
    cache: Option<&'a mut ReadCache>,
    /// The index of the operation that is being evaluated.
    operation_index: usize,
    /// What the bulk patches in `writer` add to their encoded size when they are applied, and the
    /// rows that deferred increments have read.
    expanded_bytes: usize,
    /// Covers the effects in `writer`, and their copy when its buffer grows or the record is finished.
    memory: Reservation,
    /// By row id, the patches that a later one will write.
    deferred_patches: HashMap<String, CombinedPatch>,
    /// The size of the effects that `reads.view` includes.
    applied_effect_bytes: usize,
    affected: Vec<u64>,
}

impl Evaluation<'_, '_> {
    fn check_precondition(&self, precondition: &Precondition) -> Result<(), ApiError> {
        match precondition {
            Precondition::Row { id, version } => {
                let current_version = self.reads.rows[id.as_str()].as_ref().map(|row| row.version);
                if current_version != *version {
                    let expected = describe_version(*version);
                    return Err(report_version_mismatch(id, current_version, &expected));
                }
            }
            Precondition::Position { position } => {
                let last_write_position = self.reads.last_write_position;
                if !(last_write_position..=self.reads.position).contains(position) {
                    let message = match last_write_position > *position {
                        true => format!("position {last_write_position} wrote after {position}"),
                        false => format!("the tenant has not reached position {position}"),
                    };
                    return Err(ApiError::new(ErrorCode::PreconditionFailed, message)
                        .with_detail("current_position", last_write_position.0));
                }
            }
        }
        Ok(())
    }

    async fn apply_operation(
        &mut self,
        operation: &Operation,
        is_deferrable: bool,
    ) -> Result<(), ApiError> {
        let start = self.writer.get_operation_count();
        match operation {
            Operation::Upsert(upsert) => self.put_row(&upsert.id, None, &upsert.fields, &[])?,
            Operation::Patch(patch) => self.patch_row(patch, is_deferrable)?,
            Operation::Delete(delete) => self.delete_row(&delete.id, delete.edges),
            Operation::PatchWhere(patch) => self.patch_matching_rows(patch).boxed().await?,
            Operation::DeleteWhere(delete) => {
                let (_, ids) = self.select_rows(&delete.filter, delete.max_rows).boxed().await?;
                ids.iter().for_each(|id| self.delete_row(id, delete.edges));
            }
            Operation::UpsertEdge(edge) => {
                let components = [&*edge.source, &edge.label, &edge.target];
                let size =
                    self.writer.write_edge(components, |output| write_json(output, &edge.fields));
                check_limit("the size in bytes of the edge's fields", size, MAX_ROW_BYTES)?;
            }
            Operation::DeleteEdges(edges) => self.writer.write_edge_deletion(
                [&edges.source, &edges.label, &edges.target].map(Option::as_deref),
            ),
        }
        self.writer.write_resolution(operation, start);
        self.check_effect_size()
    }

    /// Checks the size of the effects against their limit, and reserves their memory.
    fn check_effect_size(&mut self) -> Result<(), ApiError> {
        let size = self.writer.get_effect_bytes() + self.expanded_bytes;
        let classify = |error| self.planner.classify_size_error(error);
        check_limit("the size in bytes of the resolved effects", size, MAX_EFFECT_BYTES)
            .map_err(classify)?;
        let size = size + self.writer.get_resolution_bytes() + self.planner.get_copied_bytes();
        let reserved_bytes = 2 * size.saturating_sub(MAX_UNRESERVED_EFFECT_BYTES);
        if let Some(cache) = &mut self.cache
            && self.memory.grow_to(reserved_bytes).is_err()
        {
            cache.clear();
        }
        self.memory.grow_to(reserved_bytes).map_err(classify)
    }

    fn patch_row(&mut self, patch: &Patch, is_deferrable: bool) -> Result<(), ApiError> {
        let old_row = self.reads.rows[patch.id.as_str()].clone();
        let combined = self.deferred_patches.remove(&patch.id);
        if old_row.is_none() && combined.is_none() && !patch.create {
            return Err(report_version_mismatch(&patch.id, None, "present"));
        }
        if combined.is_none() && !is_deferrable && !patch.get_updates().is_empty() {
            let updates = UpdateList::new(patch.get_updates(), &self.reads.schema)?;
            let mut set = updates.compute_values(old_row.as_deref())?;
            set.extend(patch.set.clone());
            return self.put_row(&patch.id, old_row.as_deref(), &set, &patch.unset);
        }
        if combined.is_none() && !is_deferrable {
            return self.put_row(&patch.id, old_row.as_deref(), &patch.set, &patch.unset);
        }
        // An invalid value fails the transaction even if a later patch replaces it.
        check_declared_values(&self.reads.schema, &patch.set)?;
        let mut combined = combined.unwrap_or_default();
        if !patch.get_updates().is_empty() {
            let updates = UpdateList::new(patch.get_updates(), &self.reads.schema)?;
            let (values, read_bytes) =
                updates.compute_patched_values(old_row.as_deref(), &mut combined)?;
            check_text_values(&self.reads.schema, &values)?;
            self.expanded_bytes += if is_deferrable { read_bytes } else { 0 };
            combined.set_values(&values);
        }
        combined.add_patch(patch);
        if is_deferrable {
            self.deferred_patches.insert(patch.id.clone(), combined);
            return Ok(());
        }
        self.put_row(&patch.id, old_row.as_deref(), &combined.set, &Vec::from_iter(combined.unset))
    }

    /// Writes `old_row`, or an empty row, with the fields `set` and without the fields `unset`.
    fn put_row(
        &mut self,
        id: &str,
        old_row: Option<&Row>,
        set: &Fields,
        unset: &[String],
    ) -> Result<(), ApiError> {
        let (writer, schema) = (&mut *self.writer, &*self.reads.schema);
        check_text_values(schema, set)?;
        let start = writer.get_effect_bytes();
        let mut vector_bytes = 0;
        writer.start_row(id);
        for (name, field) in &schema.vectors {
            let old_vector = old_row.and_then(|row| row.get_vector(field.id));
            vector_bytes += match (set.get(name), old_vector) {
                (Some(value), _) => writer.write_vector(field.id, |output| {
                    field.get_declaration().append_vector(name, value, output)
                })?,
                (None, Some(vector)) if !unset.contains(name) => {
                    writer.write_vector(field.id, |output| {
                        output.extend_from_slice(vector);
                        Ok::<_, ApiError>(())
                    })?
                }
                _ => 0,
            };
        }
        let new_fields = ScalarFields(set, schema);
        let json_bytes = match old_row {
            None => writer.finish_row(|output| write_json(output, &new_fields)),
            Some(old_row) => {
                let json = merge_fields(old_row, &new_fields, unset)?;
                writer.finish_row(|output| output.extend_from_slice(&json))
            }
        };
        check_row_size(id, measure_row_size(json_bytes, vector_bytes), old_row)?;

        if let Some(row) = self.reads.rows.get_mut(id) {
            let range = start..writer.get_effect_bytes();
            if let [Effect::PutRow(new_row)] = &writer.read_effects(range, self.reads.position)[..]
            {
                *row = Some(new_row.clone());
            }
        }
        Ok(())
    }

    fn delete_row(&mut self, id: &str, edges: EdgeDeletion) {
        write_deletion(self.writer, id, edges);
        if let Some(row) = self.reads.rows.get_mut(id) {
            *row = None;
        }
    }

    async fn patch_matching_rows(
        &mut self,
        patch: &lantern_api::PatchWhere,
    ) -> Result<(), ApiError> {
        // An invalid value fails the transaction even if no row matches.
        check_declared_values(&self.reads.schema, &patch.set)?;
        if !patch.get_updates().is_empty() {
            return self.update_matching_rows(patch).await;
        }
        let (snapshot, ids) = self.select_rows(&patch.filter, patch.max_rows).await?;
        let ids: Vec<&str> = ids.iter().map(String::as_str).collect();
        if let Some(plan) =
            self.planner.plan_patch(&patch.set, &patch.unset, &snapshot, &ids).await?
        {
            return self.write_bulk_patch(&ids, &plan).await;
        }
        self.rewrite_rows(&snapshot, &ids, &patch.unset, |_| Ok(Cow::Borrowed(&patch.set))).await
    }

    /// Writes each of the rows `ids` of `snapshot` with the fields that `compute_set` returns for it.
    async fn rewrite_rows<'c>(
        &mut self,
        snapshot: &Snapshot,
        ids: &[&str],
        unset: &[String],
        compute_set: impl Fn(&Row) -> Result<Cow<'c, Fields>, ApiError>,
    ) -> Result<(), ApiError> {
        let vector_fields = collect_vector_fields(&self.reads.schema);
        let (cache, index) = (self.cache.as_deref_mut(), self.operation_index);
        let mut reader = CachedReader::new(cache, index, snapshot, ids, &vector_fields).await?;
        while let Some(row) = reader.read_next(self.cache.as_deref_mut(), Ok).await? {
            self.put_row(&row.id, Some(&row), &*compute_set(&row)?, unset)?;
            self.check_effect_size()?;
            yield_if_due().await;
        }
        Ok(())
    }

    async fn write_bulk_patch(
        &mut self,
        ids: &[&str],
        plan: &PlannedPatch,
    ) -> Result<(), ApiError> {
        self.writer.write_bulk_patch(ids, &plan.patch, plan.expanded_bytes);
        self.expanded_bytes += plan.effect_bytes;
        for id in ids {
            if let Some(Some(row)) = self.reads.rows.get_mut(*id) {
                let new_row = row.apply_patches([&plan.patch], self.reads.position);
                *row = Arc::new(new_row.map_err(RunError::from_memory_corruption)?);
                self.expanded_bytes += row.fields.len();
                self.check_effect_size()?;
                yield_if_due().await;
            }
        }
        self.check_effect_size()
    }

    /// Returns the data after the earlier operations, and the ids in it that match `filter`.
    async fn select_rows(
        &mut self,
        filter: &Filter,
        max_rows: usize,
    ) -> Result<(Snapshot, Vec<String>), ApiError> {
        let view = self.reads.view.as_mut().expect("a request with a filter has a view");
        let snapshot = &mut view.snapshot;
        let range = self.applied_effect_bytes..self.writer.get_effect_bytes();
        self.applied_effect_bytes = range.end;
        if !range.is_empty() {
            // The snapshot is private, so any later position does. The commit's own position is not
            // known yet, so filters see its rows with a `$version` above every position.
            let position = snapshot.get_position().next();
            let effects = self.writer.read_effects(range, Position(u64::MAX));
            *snapshot = snapshot.apply(&[Change { position, effects, request: None }]).await?;
        }
        let index = self.operation_index;
        let cached_ids = match self.cache.as_deref_mut() {
            Some(cache) => cache.find_matches(index, filter, snapshot).boxed().await?,
            None => None,
        };
        let ids = match cached_ids {
            Some(ids) if ids.len() <= max_rows => ids,
            _ => {
                let ids = match snapshot.count_superseded_ids() {
                    0 => find_matching_rows(snapshot, filter, max_rows).await?,
                    _ => find_provisional_matches(snapshot, filter, max_rows).boxed().await?,
                };
                if let Some(cache) = &mut self.cache {
                    cache.insert_matches(index, filter, snapshot, &ids).boxed().await;
                }
                ids
            }
        };
        if let Some(cache) = self.cache.as_mut().filter(|_| filter.reads_edges()) {
            cache.record_traversal_matches(index, &ids);
        }
        self.affected.push(ids.len() as u64);
        Ok((snapshot.clone(), ids))
    }
}

/// The values that a patch does not name keep their exact bytes.
fn merge_fields(old_row: &Row, set: &ScalarFields, unset: &[String]) -> Result<Vec<u8>, RunError> {
    let new_values =
        Vec::from_iter(set.iterate_entries().map(|(name, value)| (name, value.to_string())));
    let mut fields = split_fields(&old_row.fields).map_err(RunError::from_memory_corruption)?;
    fields.extend(new_values.iter().map(|(name, json)| ((*name).into(), json.as_str())));
    for name in unset {
        fields.remove(name.as_str());
    }
    let mut json = Vec::with_capacity(old_row.fields.len());
    write_json_object(&mut json, fields);
    Ok(json)
}
