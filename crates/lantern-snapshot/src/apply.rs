//! Derives the snapshot at a later position.

mod patches;

use std::sync::Arc;

use futures::future::try_join_all;
use lantern_run::{
    Edge, FilterUse, IdBatch, MemoryPart, PartData, QUERY_READ_OPTIONS, RequestRecord, Row,
    RunError, TenantSchema,
};
use lantern_threshold::Threshold;

use self::patches::split_at_patches;
use crate::change::NetChanges;
use crate::edge_marks::DeletionBatch;
use crate::snapshot::SnapshotState;
use crate::{Change, Part, PartKind, Snapshot};

/// Larger memory parts stay apart, so that a checkpoint can divide them among parallel builds.
const MAX_SMALL_PART_BYTES: Threshold = Threshold::new(4 << 20, 256..=8192);

/// One build reads a whole part, so a large batch of rows is divided into parts of this size.
const MAX_PART_ROW_BYTES: Threshold = Threshold::new(8 << 20, 64..=4096);

impl Snapshot {
    /// Returns the snapshot after `changes`, whose positions must not descend or lie below this
    /// snapshot's. Request ids must be new.
    ///
    /// This reads the key tables of all runs in one batch, so many changes at once cost much less
    /// than one at a time. It reads no rows and no edges.
    pub async fn apply(&self, changes: &[Change]) -> Result<Self, RunError> {
        if changes.is_empty() {
            return Ok(self.clone());
        }
        let positions = changes.iter().map(|change| change.position);
        if !std::iter::once(self.0.position).chain(positions).is_sorted() {
            return Err(RunError::InvalidArgument("positions of changes descend"));
        }
        let mut state = self.fork_state().await?;
        let pieces = split_at_patches(changes);
        let ends_batch =
            |change: &Change| change.get_schema().is_some() || change.get_final_patch().is_some();
        let batches: Vec<_> =
            pieces.as_deref().unwrap_or(changes).split_inclusive(ends_batch).collect();
        for batch in batches {
            state.apply_writes(batch).await?;
            if let Some(last) = batch.last() {
                state.position = last.position;
                if let Some(patch) = last.get_final_patch() {
                    Box::pin(state.apply_patch(patch)).await?;
                }
                last.get_schema().map_or(Ok(()), |schema| state.set_schema(schema))?;
            }
        }
        state.merge_small_memory_parts().await?;
        Ok(state.into_snapshot())
    }
}

impl SnapshotState {
    async fn apply_writes(&mut self, changes: &[Change]) -> Result<(), RunError> {
        let mut net = NetChanges::new(changes);
        // In id order, successive lookups touch the same directory entries and blocks.
        net.written_ids.sort_unstable();
        let ids = IdBatch::new(net.written_ids);
        let mut lookups = Vec::with_capacity(self.parts.len());
        for part in &self.parts {
            lookups.push(part.data.find_ordinals(&ids, FilterUse::All, QUERY_READ_OPTIONS));
        }
        let matches = try_join_all(lookups).await?;

        let edge_deletions = Arc::new(DeletionBatch::new(net.edge_deletions));
        for (part, matches) in self.parts.iter_mut().zip(matches) {
            part.mark_rows_dead(matches.into_iter().map(|(_, ordinal)| ordinal));
            if !edge_deletions.deletions.is_empty() && part.data.get_summary().edge_count > 0 {
                part.edge_marks = part.edge_marks.add_batch(edge_deletions.clone());
            }
        }
        self.add_memory_parts(net.rows, &net.edges, &net.requests);
        Ok(())
    }

    pub(crate) fn add_memory_parts(
        &mut self,
        new_rows: Vec<Arc<Row>>,
        edges: &[&Edge],
        requests: &[&RequestRecord],
    ) {
        let (mut rows, mut row_bytes) = (Vec::new(), 0);
        for row in new_rows {
            row_bytes += row.get_byte_count();
            rows.push(row);
            if MAX_PART_ROW_BYTES.is_reached_by(row_bytes) {
                self.add_memory_part(MemoryPart::new(std::mem::take(&mut rows), &[], &[]));
                row_bytes = 0;
            }
        }
        self.add_memory_part(MemoryPart::new(rows, edges, requests));
    }

    fn add_memory_part(&mut self, part: MemoryPart) {
        if !part.get_summary().is_empty() {
            self.parts.push(self.lineage.create_part(PartData::Memory(Arc::new(part))));
        }
    }

    /// Removes dropped fields from memory parts and overlays at once, so only runs ever need masks.
    fn set_schema(&mut self, schema: &Arc<TenantSchema>) -> Result<(), RunError> {
        let generation = self.schema.get_drop_generation();
        let dropped_names = schema.get_fields_dropped_after(generation);
        let removed_names =
            [dropped_names.clone(), schema.get_fields_converted_after(generation)].concat();
        for part in self.parts.iter_mut().filter(|_| !removed_names.is_empty()) {
            match &mut part.data {
                PartData::Memory(rows) => {
                    *rows = Arc::new(rows.remove_fields(&removed_names, schema)?)
                }
                PartData::Run(run) => {
                    let overlay = run.get_overlay().remove_fields(&dropped_names);
                    part.set_overlay(overlay);
                }
            }
        }
        self.schema = schema.clone();
        Ok(())
    }

    /// Keeps the number of small memory parts logarithmic in their total size.
    async fn merge_small_memory_parts(&mut self) -> Result<(), RunError> {
        let mut candidates: Vec<&Part> = (self.parts.iter())
            .filter(|part| part.get_kind() == PartKind::Memory && !part.is_reserved())
            .filter(|part| {
                !MAX_SMALL_PART_BYTES.is_reached_by(part.data.get_summary().byte_count as usize)
            })
            .collect();
        candidates.sort_by_key(|part| count_entries(part));
        // A part is merged only with smaller ones of twice its size in total, so each merge
        // triples the part that an entry is in.
        let (mut smaller_size, mut merge_count) = (0, 0);
        for (index, part) in candidates.iter().enumerate() {
            if smaller_size >= 2 * count_entries(part) {
                merge_count = index + 1;
            }
            smaller_size += count_entries(part);
        }
        if merge_count == 0 {
            return Ok(());
        }
        let (mut inputs, mut input_ids) = (Vec::new(), Vec::new());
        for part in &candidates[..merge_count] {
            inputs.push(part.create_build_input(QUERY_READ_OPTIONS).await?);
            input_ids.push(part.id);
        }
        let merged = Box::pin(MemoryPart::merge(&inputs)).await?;
        self.parts.retain(|part| !input_ids.contains(&part.id));
        self.add_memory_part(merged);
        Ok(())
    }
}

fn count_entries(part: &Part) -> u64 {
    let summary = part.data.get_summary();
    [summary.row_count, summary.edge_count, summary.request_count].map(u64::from).iter().sum()
}
