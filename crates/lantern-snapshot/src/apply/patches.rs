//! Applies bulk patches without reading their rows from runs.

use std::collections::BTreeMap;
use std::sync::Arc;

use lantern_run::{OverlayEntry, PartData, PatchOverlay, Run, RunError};
use lantern_scheduler::yield_if_due;

use crate::Part;
use crate::change::NetChanges;
use crate::snapshot::SnapshotState;

impl SnapshotState {
    /// Repeated patches must not keep a copy of their rows for each.
    pub(super) fn remove_dead_memory_parts(&mut self) {
        self.parts.retain(|part| {
            let summary = part.data.get_summary();
            part.data.get_run().is_some()
                || part.is_reserved()
                || [part.get_live_row_count(), summary.edge_count, summary.request_count] != [0; 3]
        });
    }
}

impl Part {
    /// Adds the patches of `net` to a run's overlay, or moves a memory part's patched rows to
    /// `net.rows`. `matches` has (index in the written ids followed by the patched ids, ordinal).
    pub(super) async fn apply_patches(
        &mut self,
        matches: &[(usize, u32)],
        net: &mut NetChanges<'_>,
    ) -> Result<(), RunError> {
        let mut live_matches = Vec::new();
        for &(index, ordinal) in matches {
            if let Some(index) = index.checked_sub(net.written_ids.len())
                && !self.dead_rows.contains(ordinal as usize)
            {
                live_matches.push((ordinal, &net.patched_ids[index].1));
            }
        }
        match &self.data {
            PartData::Run(run) => {
                let mut ordinals_by_patch = BTreeMap::<usize, Vec<u32>>::new();
                for (ordinal, patch_indexes) in live_matches {
                    for &index in patch_indexes {
                        ordinals_by_patch.entry(index).or_default().push(ordinal);
                    }
                }
                let mut overlay: Option<PatchOverlay> = None;
                for (index, ordinals) in ordinals_by_patch.into_iter().rev() {
                    let (version, patch) = net.patches[index].clone();
                    let ordinals = Arc::new(ordinals.into_iter().collect());
                    let entry = OverlayEntry { version, patch, ordinals };
                    overlay = Some(overlay.as_ref().unwrap_or(run.get_overlay()).add_entry(entry));
                    yield_if_due().await;
                }
                if let Some(overlay) = overlay {
                    self.set_overlay(overlay);
                }
            }
            PartData::Memory(memory_part) => {
                for (ordinal, patch_indexes) in &live_matches {
                    let row = memory_part.get_rows()[*ordinal as usize].clone();
                    net.rows.push(net.patch_row(row, patch_indexes)?);
                    yield_if_due().await;
                }
                self.mark_rows_dead(live_matches.into_iter().map(|(ordinal, _)| ordinal));
            }
        }
        Ok(())
    }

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
