//! Finds the effects that turn the state before a restore into the state after it.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Position};
use lantern_run::{CompactString, Direction, Edge, EdgeScan, TenantSchema};
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Effect, Snapshot};
use lantern_threshold::Threshold;

use crate::{
    TenantError,
    error::Result,
    evaluation::collect_vector_fields,
    history::{
        archive::{DECODED_EFFECT_BYTES, Restoration, decode_reserved_record},
        timeline::Timeline,
    },
};

/// A restore is one change, so this bounds both the records that it undoes and the data it brings back.
const MAX_RESTORE_BYTES: usize = 32 << 20;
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
    reservation: Reservation,
}

fn report_discontinuity(position: Position) -> ApiError {
    let message = format!(
        "the tenant's state was replaced at position {position}, which one change cannot \
         describe; read the tenant at that position, and continue after it"
    );
    ApiError::new(ErrorCode::SnapshotExpired, message).with_detail("resume_position", position.0)
}

impl Timeline<'_> {
    /// Returns the effects of the restore at `position`, and the snapshot there.
    pub(super) async fn describe_restore(
        &self,
        restoration: Restoration,
        position: Position,
    ) -> Result<(UndoEffects, Snapshot)> {
        let mut reservation = MemoryAccount::get_current().record_bytes(0);
        let writes = match self.collect_undone_writes(restoration, position, &mut reservation).await
        {
            Err(TenantError::Api(error)) if error.code == ErrorCode::SnapshotExpired => None,
            result => result?,
        };
        let writes = writes.ok_or_else(|| report_discontinuity(position))?;
        let view = self.load_view(position).await?;
        let mut undo = UndoEffects { position, effects: Vec::new(), byte_count: 0, reservation };
        undo.add_rows(&view.snapshot, &writes.row_ids).await?;
        for (selector, targets) in writes.edges {
            undo.add_edges(&view.snapshot, selector, targets).await?;
            yield_if_due().await;
        }
        Ok((undo, view.snapshot))
    }

    /// Returns `None` if the writes are too many, or if one of them may have changed every row.
    async fn collect_undone_writes(
        &self,
        restoration: Restoration,
        position: Position,
        reservation: &mut Reservation,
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
                reservation
                    .grow_to(DECODED_EFFECT_BYTES * (writes.row_ids.len() + writes.edges.len()))?;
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
        let (change, _reservation) = decode_reserved_record(position, record)?;
        for effect in change.effects {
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
}

impl UndoEffects {
    fn add_effect(&mut self, effect: Effect, byte_count: usize) -> Result<(), ApiError> {
        self.byte_count += byte_count;
        if self.byte_count > MAX_RESTORE_BYTES {
            return Err(report_discontinuity(self.position));
        }
        self.effects.push(effect);
        self.reservation.grow(DECODED_EFFECT_BYTES + byte_count)
    }

    async fn add_rows(&mut self, snapshot: &Snapshot, ids: &BTreeSet<CompactString>) -> Result<()> {
        let batch_size = ROW_BATCH_SIZE.get_limit_for(ids.len());
        let vector_fields = collect_vector_fields(snapshot.get_schema());
        for ids in Vec::from_iter(ids.iter().map(CompactString::as_str)).chunks(batch_size) {
            for (&id, row) in ids.iter().zip(snapshot.get_rows(ids, &vector_fields).await?) {
                let byte_count = row.as_ref().map_or(0, |row| row.get_byte_count());
                let effect = row.map_or_else(|| Effect::DeleteRow(id.into()), Effect::PutRow);
                self.add_effect(effect, byte_count)?;
            }
        }
        Ok(())
    }

    /// Deletes the edges of `selector` to `targets`, and puts those of them that `snapshot` has.
    async fn add_edges(
        &mut self,
        snapshot: &Snapshot,
        selector: EdgeSelector,
        targets: BTreeSet<Option<CompactString>>,
    ) -> Result<()> {
        let has_all_targets = targets.contains(&None);
        for written_target in targets.iter().take(if has_all_targets { 1 } else { usize::MAX }) {
            let [source, label, target] = selector.clone();
            let target = target.or(written_target.clone());
            self.add_effect(Effect::DeleteEdges { source, label, target }, 0)?;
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
                if has_all_targets || targets.contains(&Some(edge.target.clone())) {
                    let key_bytes = edge.source.len() + edge.label.len() + edge.target.len();
                    let byte_count = key_bytes + edge.fields.len();
                    self.add_effect(Effect::PutEdge(edge), byte_count)?;
                }
            }
            if last_edge.is_none() {
                return Ok(());
            }
            yield_if_due().await;
        }
    }
}
