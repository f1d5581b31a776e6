//! Derives the snapshot at a later position.

mod patches;

use std::sync::Arc;

use futures::future::try_join_all;
use lantern_run::{
    Edge, FilterUse, IdBatch, MemoryPart, PartData, QUERY_READ_OPTIONS, RequestRecord, Row,
    RunError, TenantSchema,
};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use crate::change::NetChanges;
use crate::edge_marks::DeletionBatch;
use crate::snapshot::SnapshotState;
use crate::{Change, Part, PartKind, Snapshot};

/// Larger memory parts stay apart, so that a checkpoint can divide them among parallel builds.
const MAX_SMALL_PART_BYTES: Threshold = Threshold::new(4 << 20, 256..=8192);

/// One build reads a whole part, so a large batch of rows is divided into parts of this size.
const MAX_PART_ROW_BYTES: Threshold = Threshold::new(8 << 20, 64..=4096);

/// Where an apply looks for the old copies of written rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum KeyLookupMode {
    AllParts,
    /// Makes the result [provisional](crate::provisional).
    SkipStoredRuns,
}

impl Snapshot {
    /// Returns the snapshot after `changes`, whose positions must not descend or lie below this
    /// snapshot's. Request ids must be new.
    ///
    /// This reads the key tables of all runs in one batch, so many changes at once cost much less
    /// than one at a time. It reads no rows and no edges.
    pub async fn apply(&self, changes: &[Change]) -> Result<Self, RunError> {
        self.apply_changes(changes, KeyLookupMode::AllParts).await
    }

    #[lantern_runtime::boxed_future]
    pub(crate) async fn apply_changes(
        &self,
        changes: &[Change],
        mode: KeyLookupMode,
    ) -> Result<Self, RunError> {
        if changes.is_empty() {
            return Ok(self.clone());
        }
        let positions = changes.iter().map(|change| change.position);
        if !std::iter::once(self.0.position).chain(positions).is_sorted() {
            return Err(RunError::InvalidArgument("positions of changes descend"));
        }
        let mut state = self.fork_state().await?;
        for batch in split_at_conversions(changes, &self.0.schema) {
            state.apply_batch(batch, mode).await?;
        }
        state.merge_small_memory_parts().await?;
        Ok(state.into_snapshot())
    }
}

/// Divides `changes` after each one that converts the JSON values of a field to vectors.
fn split_at_conversions<'a>(changes: &'a [Change], schema: &TenantSchema) -> Vec<&'a [Change]> {
    let mut generation = schema.get_drop_generation();
    let has_conversion = |change: &Change| {
        change.get_schema().is_some_and(|schema| {
            let old_generation = std::mem::replace(&mut generation, schema.get_drop_generation());
            !schema.get_fields_converted_after(old_generation).is_empty()
        })
    };
    changes.split_inclusive(has_conversion).collect()
}

impl SnapshotState {
    /// Applies `changes`, of which only the last may convert a field.
    async fn apply_batch(
        &mut self,
        changes: &[Change],
        mode: KeyLookupMode,
    ) -> Result<(), RunError> {
        let generation = self.schema.get_drop_generation();
        let schema = changes.iter().rev().find_map(Change::get_schema);
        self.schema = schema.unwrap_or(&self.schema).clone();
        self.position = changes.last().map_or(self.position, |change| change.position);
        let net = NetChanges::new(changes, generation);
        if !net.dropped_names.is_empty() {
            for part in &mut self.parts {
                if let Some(run) = part.data.get_run() {
                    part.set_overlay(run.get_overlay().remove_fields(&net.dropped_names));
                }
            }
            self.rewrite_memory_parts(&net.dropped_names, &[]).await?;
        }
        self.apply_writes(net, mode).await?;
        if let Some(names) = schema.map(|schema| schema.get_fields_converted_after(generation))
            && !names.is_empty()
        {
            self.rewrite_memory_parts(&names, &names).await?;
        }
        Ok(())
    }

    /// Returns the matches of each part: (index in the written ids followed by the patched ids, ordinal).
    async fn find_old_copies(
        &mut self,
        net: &NetChanges<'_>,
        mode: KeyLookupMode,
    ) -> Result<Vec<Vec<(usize, u32)>>, RunError> {
        let (written_count, patched_ids) =
            (net.written_ids.len(), net.patched_ids.iter().map(|(id, _)| *id));
        let all_ids = net.written_ids.iter().copied().chain(patched_ids.clone());
        let (all_batch, patched_batch) =
            (IdBatch::new(all_ids.clone()), IdBatch::new(patched_ids.clone()));
        let mut lookups = Vec::with_capacity(self.parts.len());
        for part in &self.parts {
            let (batch, first_index) = match (mode, part.get_kind()) {
                (KeyLookupMode::SkipStoredRuns, PartKind::Stored) => {
                    (&patched_batch, written_count)
                }
                _ => (&all_batch, 0),
            };
            lookups.push(async move {
                let mut matches = part.find_ordinals(batch, FilterUse::All).await?;
                matches.iter_mut().for_each(|(index, _)| *index += first_index);
                Ok::<_, RunError>(matches)
            });
        }
        let matches = try_join_all(lookups).await?;
        self.key_lookups.all_ids.add_lookups(all_ids, &self.parts, &matches, 0);
        self.key_lookups.patched_ids.add_lookups(patched_ids, &self.parts, &matches, written_count);
        Ok(matches)
    }

    async fn apply_writes(
        &mut self,
        mut net: NetChanges<'_>,
        mode: KeyLookupMode,
    ) -> Result<(), RunError> {
        // In id order, successive lookups touch the same directory entries and blocks.
        net.written_ids.sort_unstable();
        let matches = self.find_old_copies(&net, mode).await?;
        if mode == KeyLookupMode::SkipStoredRuns {
            self.add_superseded_ids(&net.written_ids);
        }
        for rewrite in &net.row_rewrites {
            net.rows[rewrite.row_index] = net.rewrite_row(rewrite, &self.schema)?;
            yield_if_due().await;
        }
        let edge_deletions = Arc::new(DeletionBatch::new(std::mem::take(&mut net.edge_deletions)));
        for (part, matches) in self.parts.iter_mut().zip(matches) {
            let written = matches.iter().filter(|(index, _)| *index < net.written_ids.len());
            part.mark_rows_dead(written.map(|(_, ordinal)| *ordinal));
            if !net.patched_ids.is_empty() {
                Box::pin(part.apply_patches(&matches, &mut net)).await?;
            }
            if !edge_deletions.deletions.is_empty() && part.data.get_summary().edge_count > 0 {
                part.edge_marks = part.edge_marks.add_batch(edge_deletions.clone());
            }
        }
        if !net.patched_ids.is_empty() {
            self.remove_dead_memory_parts();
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

    /// Drops and conversions rewrite the memory parts at once, so only runs ever need masks.
    async fn rewrite_memory_parts(
        &mut self,
        removed_names: &[&str],
        converted_names: &[&str],
    ) -> Result<(), RunError> {
        for part in &mut self.parts {
            if let PartData::Memory(rows) = &mut part.data {
                *rows =
                    Arc::new(rows.remove_fields(removed_names, converted_names, &self.schema)?);
                yield_if_due().await;
            }
        }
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
