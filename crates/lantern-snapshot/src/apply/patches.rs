//! Applies a patch to many rows without reading them from runs.

use std::sync::Arc;

use futures::future::try_join_all;
use lantern_run::{
    BulkPatch, CompactString, FilterUse, IdBatch, OverlayEntry, PartData, PatchOverlay,
    QUERY_READ_OPTIONS, Run, RunError,
};
use lantern_scheduler::yield_if_due;

use crate::snapshot::SnapshotState;
use crate::{Change, Effect, Part};

impl Change {
    /// Returns the patch that is the last effect, if any.
    pub(crate) fn get_final_patch(&self) -> Option<&BulkPatch> {
        match self.effects.last() {
            Some(Effect::PatchRows(patch)) => Some(patch),
            _ => None,
        }
    }
}

/// Returns `changes` divided after each patch, or `None` if they have no patch.
pub(crate) fn split_at_patches(changes: &[Change]) -> Option<Vec<Change>> {
    let is_patch = |effect: &Effect| matches!(effect, Effect::PatchRows(_));
    changes.iter().flat_map(|change| &change.effects).any(is_patch).then(|| {
        let mut pieces = Vec::new();
        for Change { position, effects, request } in changes {
            pieces.push(Change {
                position: *position,
                effects: Vec::new(),
                request: request.clone(),
            });
            for effects in effects.split_inclusive(is_patch) {
                pieces.push(Change {
                    position: *position,
                    effects: effects.to_vec(),
                    request: None,
                });
            }
        }
        pieces
    })
}

impl SnapshotState {
    /// Adds the patch to the overlays of runs, and replaces the rows of memory parts.
    pub(crate) async fn apply_patch(&mut self, bulk_patch: &BulkPatch) -> Result<(), RunError> {
        let BulkPatch { ids, version, patch } = bulk_patch;
        let ids = IdBatch::new(ids.iter().map(CompactString::as_str));
        let mut lookups = Vec::with_capacity(self.parts.len());
        for part in &self.parts {
            lookups.push(part.data.find_ordinals(&ids, FilterUse::All, QUERY_READ_OPTIONS));
        }
        let matches = try_join_all(lookups).await?;
        let mut new_rows = Vec::new();
        for (part, matches) in self.parts.iter_mut().zip(matches) {
            let mut ordinals: Vec<u32> = matches.into_iter().map(|(_, ordinal)| ordinal).collect();
            ordinals.retain(|&ordinal| !part.dead_rows.contains(ordinal as usize));
            match &part.data {
                _ if ordinals.is_empty() => {}
                PartData::Run(run) => {
                    let ordinals = Arc::new(ordinals.into_iter().collect());
                    let entry = OverlayEntry { version: *version, patch: patch.clone(), ordinals };
                    part.set_overlay(run.get_overlay().add_entry(entry));
                }
                PartData::Memory(memory_part) => {
                    for &ordinal in &ordinals {
                        let row = memory_part.get_rows()[ordinal as usize]
                            .apply_patches([&**patch], *version);
                        new_rows.push(Arc::new(row.map_err(RunError::from_memory_corruption)?));
                        yield_if_due().await;
                    }
                    part.mark_rows_dead(ordinals);
                }
            }
        }
        // A replay of repeated patches must not keep a copy of the rows for each.
        self.parts.retain(|part| {
            let summary = part.data.get_summary();
            part.data.get_run().is_some()
                || part.is_reserved()
                || [part.get_live_row_count(), summary.edge_count, summary.request_count] != [0; 3]
        });
        self.add_memory_parts(new_rows, &[], &[]);
        Ok(())
    }
}

impl Part {
    /// Does nothing in a memory part, whose rows include their patches.
    pub(crate) fn set_overlay(&mut self, overlay: PatchOverlay) {
        if let PartData::Run(run) = &mut self.data {
            self.overlay_size = overlay.compute_size();
            run.set_overlay(Arc::new(overlay));
        }
    }

    /// Replaces this part's run by another handle to the same rows, and keeps the overlay.
    pub(crate) fn replace_run(&mut self, mut new_run: Run) {
        if let PartData::Run(run) = &mut self.data {
            new_run.set_overlay(run.get_overlay().clone());
            *run = new_run;
        }
    }

    pub fn get_overlay_entries(&self) -> &[OverlayEntry] {
        self.data.get_run().map_or(&[], |run| run.get_overlay().get_entries())
    }
}
