//! Finds the effects that turn the state before a restore into the state after it.
//!
//! A few undone records name the rows and edges that may differ. Otherwise the states are compared.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use lantern_api::{ApiError, Condition, ErrorCode, Filter, Position};
use lantern_query::count_matching_rows;
use lantern_run::{CompactString, Direction, Edge, EdgeScan, TenantSchema};
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Effect, Snapshot};
use lantern_tenant::{DECODED_EFFECT_BYTES, HistoryReader, PastRecord, Restoration, TenantError};
use lantern_threshold::Threshold;

use super::{diff::DiffCursor, list_changed_fields};
use crate::Result;

/// A change within one page undoes at most this size of records, and brings back as much data.
const MAX_RESTORE_BYTES: usize = 32 << 20;
/// The same for a consumer that accepts several pages.
const MAX_UNSPLIT_RESTORE_BYTES: Threshold = Threshold::new(MAX_RESTORE_BYTES, 64..=2048);
const ROW_BATCH_SIZE: Threshold = Threshold::new(256, 1..=4);
const EDGE_BATCH_SIZE: Threshold = Threshold::new(4096, 1..=2);

/// Source, label and target; `None` matches any. One of the ends is `None`, so one scan finds all.
type EdgeSelector = [Option<CompactString>; 3];

/// What differs, at most, between two states.
#[derive(Default)]
struct WriteSet {
    row_ids: BTreeSet<CompactString>,
    /// The written targets among the edges of each selector; `None` stands for all.
    edges: BTreeMap<EdgeSelector, BTreeSet<Option<CompactString>>>,
}

/// The effects of the restore at `position`, and the reservation of their memory.
pub(super) struct UndoEffects {
    position: Position,
    pub effects: Vec<Effect>,
    /// The size of their rows and edges.
    pub byte_count: usize,
    /// Whether the consumer accepts several pages.
    pub has_cursor: bool,
    /// Where the next page continues, if these are not the last effects.
    pub next_cursor: Option<DiffCursor>,
    reservation: Reservation,
}

fn report_discontinuity(position: Position) -> ApiError {
    let message = format!(
        "the tenant's state was replaced at position {position}, which one page cannot \
         describe; pass an empty cursor, or read the tenant at that position and continue after it"
    );
    ApiError::new(ErrorCode::SnapshotExpired, message).with_detail("resume_position", position.0)
}

pub(super) fn count_edge_bytes(edge: &Edge) -> usize {
    edge.source.len() + edge.label.len() + edge.target.len() + edge.fields.len()
}

/// Returns the effects of the restore at `position` from `cursor` on, and the schema there.
/// Without a `cursor`, it fails unless one page has them all.
#[lantern_runtime::boxed_future]
pub(super) async fn describe_restore(
    history: &HistoryReader<'_>,
    restoration: Restoration,
    position: Position,
    old_schema: &TenantSchema,
    cursor: Option<DiffCursor>,
) -> Result<(UndoEffects, Arc<TenantSchema>)> {
    if position < history.get_start_position() {
        // A purge that began before this restore has kept its record, but not its state.
        let resume_position = history.get_start_position();
        let message = format!(
            "a purge has erased the state that was restored at position {position}; read the \
             tenant at position {resume_position} and continue after it"
        );
        let error = ApiError::new(ErrorCode::SnapshotExpired, message);
        return Err(error.with_detail("resume_position", resume_position.0).into());
    }
    let source_position = restoration.source_position.ok_or(report_discontinuity(position))?;
    let view = history.load_snapshot(position).await?;
    let (snapshot, schema) = (view.get_snapshot(), view.get_snapshot().get_schema().clone());
    // The consumer drops these fields, so it needs their rows also if those have not changed.
    let mut dropped_names = Vec::new();
    for name in list_changed_fields(old_schema, &schema) {
        let filter = Filter::Field { path: name.to_owned(), condition: Condition::Exists };
        if count_matching_rows(snapshot, &filter).await? > 0 {
            dropped_names.push(name);
        }
    }
    if dropped_names.is_empty() && cursor.as_ref().is_none_or(DiffCursor::is_at_start) {
        let mut undo = UndoEffects::new(position, cursor.is_some());
        match undo_records(history, &mut undo, source_position, snapshot).await {
            Err(TenantError::Api(error)) if error.code == ErrorCode::SnapshotExpired => {}
            result => return result.map(|()| (undo, schema)),
        }
    }
    // Each page needs this view, which the tenant keeps.
    let old_view = match history.load_cached_snapshot(Position(position.0 - 1)).await {
        Err(TenantError::Api(error)) if error.code == ErrorCode::SnapshotExpired => {
            return Err(report_discontinuity(position).into());
        }
        result => result?,
    };
    let mut undo = UndoEffects::new(position, cursor.is_some());
    let cursor = cursor.unwrap_or(DiffCursor::START);
    undo.add_differences([old_view.get_snapshot(), snapshot], &dropped_names, cursor).await?;
    if undo.next_cursor.is_some() && !undo.has_cursor {
        return Err(report_discontinuity(position).into());
    }
    Ok((undo, schema))
}

async fn undo_records(
    history: &HistoryReader<'_>,
    undo: &mut UndoEffects,
    source_position: Position,
    snapshot: &Snapshot,
) -> Result<()> {
    let writes = collect_undone_writes(history, source_position, undo).await?;
    let writes = writes.ok_or_else(|| report_discontinuity(undo.position))?;
    let ids = Vec::from_iter(writes.row_ids.iter().map(CompactString::as_str));
    for ids in ids.chunks(ROW_BATCH_SIZE.get_limit_for(ids.len())) {
        undo.add_rows(snapshot, ids).await?;
        undo.check_size(undo.byte_count)?;
    }
    for selector in writes.edges.keys() {
        undo.add_edges(snapshot, &writes, selector).await?;
        yield_if_due().await;
    }
    Ok(())
}

/// Returns `None` if a write may have changed every row.
async fn collect_undone_writes(
    history: &HistoryReader<'_>,
    mut min_position: Position,
    undo: &mut UndoEffects,
) -> Result<Option<WriteSet>> {
    let (mut writes, mut byte_count) = (WriteSet::default(), 0);
    let mut ranges = vec![(min_position, Position(undo.position.0 - 1))];
    while let Some((start, end)) = ranges.pop() {
        if start >= end {
            continue;
        }
        let batch = history.read_stored_records(start, end).await?;
        byte_count += batch.count_bytes();
        undo.check_size(byte_count)?;
        if batch.is_empty() {
            return Ok(None);
        }
        ranges.push((batch.get_last_position(), end));
        for record in batch.iterate_records() {
            if let Some(earlier) = record.decode_restoration() {
                let Some(source_position) = earlier.source_position else { return Ok(None) };
                ranges.push((source_position, min_position));
                min_position = min_position.min(source_position);
            } else if !writes.add_record(record, batch.get_schema())? {
                return Ok(None);
            }
            undo.reservation
                .grow_to(DECODED_EFFECT_BYTES * (writes.row_ids.len() + writes.edges.len()))?;
        }
        yield_if_due().await;
    }
    Ok(Some(writes))
}

impl WriteSet {
    /// Returns false if a field has been dropped since `earlier_schema`.
    fn add_record(
        &mut self,
        record: PastRecord<'_>,
        earlier_schema: &TenantSchema,
    ) -> Result<bool> {
        let decoded = record.decode_log_record()?;
        for effect in decoded.effects {
            match effect {
                Effect::PutRow(row) => _ = self.row_ids.insert(row.id.clone()),
                Effect::PatchRows(patch) => self.row_ids.extend(patch.ids.iter().cloned()),
                Effect::DeleteRow(id) => _ = self.row_ids.insert(id),
                Effect::PutEdge(edge) => {
                    self.add_edges([edge.source, edge.label, edge.target].map(Some))
                }
                Effect::DeleteEdges { source, label, target } => {
                    self.add_edges([source, label, target])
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

    fn add_edges(&mut self, [source, label, mut target]: [Option<CompactString>; 3]) {
        let written_target = target.take_if(|_| source.is_some());
        self.edges.entry([source, label, target]).or_default().insert(written_target);
    }

    /// Returns the last selector whose writes cover `edge`. Several do if both of its rows were deleted.
    fn find_last_selector(&self, edge: &Edge) -> Option<&EdgeSelector> {
        let [sources, labels, targets] =
            [&edge.source, &edge.label, &edge.target].map(|name| [None, Some(name.clone())]);
        let ends = [[&sources[1], &None], [&None, &targets[1]], [&None, &None]];
        let selectors = ends.into_iter().flat_map(|[source, target]| {
            labels.iter().map(|label| [source.clone(), label.clone(), target.clone()])
        });
        (selectors.filter_map(|selector| self.edges.get_key_value(&selector)))
            .filter(|(_, written)| targets.iter().any(|target| written.contains(target)))
            .map(|(selector, _)| selector)
            .max()
    }
}

impl UndoEffects {
    fn new(position: Position, has_cursor: bool) -> Self {
        let reservation = MemoryAccount::get_current().record_bytes(0);
        Self {
            position,
            effects: Vec::new(),
            byte_count: 0,
            has_cursor,
            next_cursor: None,
            reservation,
        }
    }

    /// Fails if `byte_count` is too much for a change within one page.
    pub fn check_size(&self, byte_count: usize) -> Result<(), ApiError> {
        let is_too_large = match self.has_cursor {
            true => MAX_UNSPLIT_RESTORE_BYTES.is_exceeded_by(byte_count),
            false => byte_count > MAX_RESTORE_BYTES,
        };
        if is_too_large { Err(report_discontinuity(self.position)) } else { Ok(()) }
    }

    pub fn add_effect(&mut self, effect: Effect) -> Result<(), ApiError> {
        let byte_count = match &effect {
            Effect::PutRow(row) => row.get_byte_count(),
            Effect::PutEdge(edge) => count_edge_bytes(edge),
            _ => 0,
        };
        self.byte_count += byte_count;
        self.effects.push(effect);
        self.reservation.grow(DECODED_EFFECT_BYTES + byte_count)
    }

    /// Puts the rows of `ids` that `snapshot` has, and deletes the others.
    pub async fn add_rows(&mut self, snapshot: &Snapshot, ids: &[&str]) -> Result<()> {
        let vector_fields = Vec::from_iter(snapshot.get_schema().vectors.values().copied());
        for (&id, row) in ids.iter().zip(snapshot.get_rows(ids, &vector_fields).await?) {
            self.add_effect(row.map_or_else(|| Effect::DeleteRow(id.into()), Effect::PutRow))?;
        }
        Ok(())
    }

    /// Deletes the written edges of `selector`. Puts those of them that `snapshot` has, unless a later
    /// selector of `writes` deletes and puts them, so that each edge is put once.
    async fn add_edges(
        &mut self,
        snapshot: &Snapshot,
        writes: &WriteSet,
        selector: &EdgeSelector,
    ) -> Result<()> {
        let targets = &writes.edges[selector];
        let has_all_targets = targets.contains(&None);
        for written_target in targets.iter().take(if has_all_targets { 1 } else { usize::MAX }) {
            let [source, label, target] = selector.clone();
            let target = target.or(written_target.clone());
            self.add_effect(Effect::DeleteEdges { source, label, target })?;
        }
        let [source, label, target] = selector.each_ref().map(Option::as_deref);
        let direction = if source.is_some() { Direction::Outgoing } else { Direction::Incoming };
        let mut last_edge: Option<Edge> = None;
        loop {
            let scan = EdgeScan {
                direction,
                node: source.or(target),
                label,
                after: last_edge.as_ref().map(|edge| edge.get_sort_key(direction)),
                limit: EDGE_BATCH_SIZE.get_value(),
                includes_fields: true,
            };
            let edges = snapshot.scan_edges(&scan).await?;
            last_edge =
                edges.last().filter(|_| EDGE_BATCH_SIZE.is_reached_by(edges.len())).cloned();
            for edge in edges {
                if writes.find_last_selector(&edge) == Some(selector) {
                    self.add_effect(Effect::PutEdge(edge))?;
                }
            }
            self.check_size(self.byte_count)?;
            if last_edge.is_none() {
                return Ok(());
            }
            yield_if_due().await;
        }
    }
}
