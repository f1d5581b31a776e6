//! Replaces parts by one run while writes go on.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use futures::future::try_join_all;
use lantern_api::Position;
use lantern_run::{
    BuildInput, BuildOptions, DEAD_ORDINAL, DeadEdges, OrdinalMaps, OverlayEntry, PartData,
    PatchOverlay, Run, RunError, build_run,
};
use roaring::RoaringBitmap;

use crate::edge_marks::{DeletionBatch, EdgeMarks};
use crate::part::SharedPartState;
use crate::restore::get_run_key;
use crate::{Part, PartId, Snapshot};

const MISSING_PART: RunError =
    RunError::InvalidArgument("part_ids names a part that the snapshot lacks");

/// Keeps parts out of other merges, including those that [`Snapshot::apply`] makes of small memory
/// parts, until it is dropped.
#[must_use]
pub struct Reservation(Vec<Arc<SharedPartState>>);

impl Drop for Reservation {
    fn drop(&mut self) {
        self.0.iter().for_each(|part| part.is_reserved.store(false, Ordering::Relaxed));
    }
}

/// A finished merge, ready to be installed by [`Snapshot::replace_parts`].
#[derive(Clone)]
pub struct MergeOutput {
    /// The position of the snapshot that was merged.
    position: Position,
    input_ids: Vec<PartId>,
    inputs: Vec<BuildInput>,
    maps: Arc<OrdinalMaps>,
    pub(crate) part: Option<Part>,
    request_part: Option<Part>,
    request_horizon_ms: Option<u64>,
    written_bytes: u64,
}

impl MergeOutput {
    pub fn get_input_ids(&self) -> &[PartId] {
        &self.input_ids
    }

    /// Returns the size of the objects that the merge has written.
    pub fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Returns the new runs: usually one, none if nothing in the inputs was live, and a second if
    /// the request ids were many.
    pub fn list_runs(&self) -> impl Iterator<Item = &Run> {
        self.part.iter().chain(&self.request_part).filter_map(|part| part.data.get_run())
    }
}

impl Snapshot {
    /// Reserves `part_ids`, or returns `None` if one is missing or already reserved.
    ///
    /// An `apply` that is already running may still merge the memory parts among them, so the
    /// caller must not reserve during an `apply` whose result it will keep.
    pub fn reserve_parts(&self, part_ids: &[PartId]) -> Option<Reservation> {
        let mut reservation = Reservation(Vec::new());
        for id in part_ids {
            let part = self.0.parts.iterate_metadata().find(|part| part.get_id() == *id)?;
            if part.get_shared_state().is_reserved.swap(true, Ordering::Relaxed) {
                return None;
            }
            part.get_shared_state().was_reserved.store(true, Ordering::Relaxed);
            reservation.0.push(part.get_shared_state().clone());
        }
        Some(reservation)
    }

    /// Returns the runs among `part_ids`, without loading their marks.
    pub fn select_runs(&self, part_ids: &[PartId]) -> Vec<Run> {
        let parts = self.0.parts.iterate_metadata();
        let parts = parts.filter(|part| part_ids.contains(&part.get_id()));
        parts.filter_map(|part| part.get_run().cloned()).collect()
    }

    /// Builds one run from what is live in the distinct parts `part_ids`. This takes CPU time in
    /// proportion to their size, so do not call it on the I/O pool.
    #[lantern_runtime::boxed_future]
    pub async fn merge_parts(
        &self,
        part_ids: &[PartId],
        options: &BuildOptions,
    ) -> Result<MergeOutput, RunError> {
        let (parts, mut resolutions) = (self.load_parts().await?, Vec::new());
        for part in select_parts(parts, part_ids)? {
            resolutions.push(part.create_build_input(options.destination.get_read_options()));
        }
        let inputs = try_join_all(resolutions).await?;
        // A reserved run may be part of an erasure, which its quantizer must not outlast. That erasure
        // may have ended since this snapshot was taken.
        let other_parts = parts.iter().filter(|part| {
            !part.shared.was_reserved.load(Ordering::Relaxed) && !part_ids.contains(&part.id)
        });
        let other_runs =
            Vec::from_iter(other_parts.filter_map(|part| part.data.get_run()).cloned());
        let output =
            Box::pin(build_run(self.get_store(), &self.0.schema, &inputs, &other_runs, options))
                .await?;
        let create_part = |run| self.0.lineage.create_part(PartData::Run(run));
        Ok(MergeOutput {
            position: self.0.position,
            input_ids: part_ids.to_vec(),
            inputs,
            maps: Arc::new(output.maps),
            part: output.run.map(create_part),
            request_part: output.request_run.map(create_part),
            request_horizon_ms: output.request_horizon_ms,
            written_bytes: output.written_bytes,
        })
    }

    /// Returns `merge`, whose inputs are stored runs, for this snapshot although that was opened
    /// apart from the merged one. Returns `None` if this snapshot lacks an input.
    pub async fn adopt_merge(&self, merge: &MergeOutput) -> Result<Option<MergeOutput>, RunError> {
        let parts = self.load_parts().await?;
        let find_id = |input: &BuildInput| {
            let key = &input.data.get_run()?.get_reference().key;
            parts.iter().find(|part| get_run_key(part) == Some(key)).map(|part| part.id)
        };
        let create_part = |part: &Part| self.0.lineage.create_part(part.data.clone());
        let input_ids: Option<_> = merge.inputs.iter().map(find_id).collect();
        Ok(input_ids.map(|input_ids| MergeOutput {
            input_ids,
            part: merge.part.as_ref().map(create_part),
            request_part: merge.request_part.as_ref().map(create_part),
            ..merge.clone()
        }))
    }

    /// Returns this snapshot with the inputs of `merge` replaced by its run, in which the rows and
    /// edges that died since the merge began are marked dead.
    ///
    /// This snapshot must have all the inputs, and be at the position that was merged or later.
    pub fn replace_parts(&self, merge: &MergeOutput) -> Result<Self, RunError> {
        if self.0.position < merge.position {
            return Err(RunError::InvalidArgument("the snapshot is older than the merge"));
        }
        // Every snapshot that can have been merged derives from this one, which loaded the marks.
        let parts = self.0.parts.get_loaded().ok_or(MISSING_PART)?;
        let inputs = select_parts(parts, &merge.input_ids)?;
        let mut state = self.0.with_parts(parts.to_vec());
        state.parts.retain(|part| !merge.input_ids.contains(&part.id));
        state.request_horizon_ms = state.request_horizon_ms.max(merge.request_horizon_ms);
        if let Some(mut part) = merge.part.clone() {
            transfer_row_marks(merge, &inputs, &mut part);
            part.set_overlay(transfer_patches(merge, &inputs));
            // `apply` adds no batches to a part without edges. A chain there would fall behind, and a
            // later merge could take it for the one that has all pending deletions.
            if part.data.get_summary().edge_count > 0 {
                part.edge_marks = transfer_edge_marks(merge, &inputs);
                let dead_edge_count = part.edge_marks.get_chain().resolved.outgoing.len();
                part.shared.dead_edge_count.fetch_max(dead_edge_count, Ordering::Relaxed);
            }
            state.parts.push(part);
        }
        state.parts.extend(merge.request_part.clone());
        Ok(state.into_snapshot())
    }
}

fn select_parts<'a>(parts: &'a [Part], part_ids: &[PartId]) -> Result<Vec<&'a Part>, RunError> {
    let select_part = |(index, id)| match part_ids[..index].contains(id) {
        true => Err(RunError::InvalidArgument("part_ids has a duplicate")),
        false => parts.iter().find(|part| part.id == *id).ok_or(MISSING_PART),
    };
    part_ids.iter().enumerate().map(select_part).collect()
}

fn transfer_row_marks(merge: &MergeOutput, inputs: &[&Part], output: &mut Part) {
    for ((part, input), map) in inputs.iter().zip(&merge.inputs).zip(&merge.maps.rows) {
        if !Arc::ptr_eq(&part.dead_rows, &input.dead_rows) {
            // Word by word, because few bits differ.
            let mut new_marks = (*part.dead_rows).clone();
            new_marks.difference_with(&input.dead_rows);
            output.mark_rows_dead(new_marks.ones().map(|ordinal| map[ordinal]));
        }
    }
}

/// Returns the patches that the rows of `inputs` have received since the merge began.
fn transfer_patches(merge: &MergeOutput, inputs: &[&Part]) -> PatchOverlay {
    let mut entries = Vec::new();
    for (part, map) in inputs.iter().zip(&merge.maps.rows) {
        for entry in
            part.get_overlay_entries().iter().filter(|entry| entry.version > merge.position)
        {
            let ordinals = Arc::new(remap((*entry.ordinals).clone(), map));
            entries.push(OverlayEntry { ordinals, ..entry.clone() });
        }
    }
    PatchOverlay::new(entries)
}

fn transfer_edge_marks(merge: &MergeOutput, inputs: &[&Part]) -> Arc<EdgeMarks> {
    let mut dead_edges = DeadEdges::default();
    let (mut pending_batches, mut pending_count) = (Vec::new(), 0);
    for (index, part) in inputs.iter().enumerate() {
        let chain = part.edge_marks.get_chain();
        let (now, before) = (&chain.resolved, &merge.inputs[index].dead_edges);
        let maps = &merge.maps;
        dead_edges.outgoing |= remap(&now.outgoing - &before.outgoing, &maps.outgoing_edges[index]);
        dead_edges.incoming |= remap(&now.incoming - &before.incoming, &maps.incoming_edges[index]);
        // Every chain is a suffix of the snapshot's sequence of batches, and applying a deletion
        // twice is harmless.
        if chain.count_deletions() > pending_count {
            (pending_count, pending_batches) = (chain.count_deletions(), chain.batches);
        }
    }
    // A deletion up to the merged position is already reflected in the run, and must not remove
    // an edge that another input has from after it.
    let is_after_merge = |(position, _): &(Position, _)| *position > merge.position;
    let mut marks = EdgeMarks::new(dead_edges);
    for batch in pending_batches.iter().rev().flat_map(DeletionBatch::iterate_original_batches) {
        if batch.deletions.iter().all(is_after_merge) {
            marks = marks.add_batch(batch.clone());
        } else if batch.deletions.iter().any(is_after_merge) {
            let later = batch.deletions.iter().filter(|deletion| is_after_merge(deletion));
            marks = marks.add_batch(Arc::new(DeletionBatch::new(later.cloned().collect())));
        }
    }
    marks
}

fn remap(ordinals: RoaringBitmap, map: &[u32]) -> RoaringBitmap {
    let new_ordinals = ordinals.into_iter().map(|ordinal| map[ordinal as usize]);
    new_ordinals.filter(|&ordinal| ordinal != DEAD_ORDINAL).collect()
}
