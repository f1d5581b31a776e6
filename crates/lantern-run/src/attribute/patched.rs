//! The values of the paths that a run's overlay changes.
//!
//! A filter evaluates the stored index, and then corrects the bits of the patched rows: all rows of
//! one patch have the same values, so each patch is tested once. That costs what the overlay holds,
//! however large the run is.
//!
//! An order or a group walks the values of a path in sequence. The first such query merges the stored
//! keys with those of the patches, in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_api::{Fields, VERSION_FIELD, estimate_parsed_bytes, parse_json};
use lantern_index::attribute::{BlockWriter, Condition, KeyRange, encode_path};
use lantern_index::codec::DecodeError;
use lantern_scheduler::{PriorityCell, yield_after_steps, yield_if_due};
use parking_lot::Mutex;

use super::PathIndex;
use super::find::matches_fields;
use super::memory::{MAX_CACHED_PATHS, PathDictionary};
use super::path_index::reserve_memory;
use crate::{OverlayEntry, PartData, PatchOverlay, Row, RowPatch, RowVectors, RunError};

/// The merged dictionaries of one overlay, by dotted path.
#[derive(Default)]
pub(crate) struct PatchedPaths(Mutex<BTreeMap<String, Arc<PriorityCell<PathDictionary>>>>);

impl PatchedPaths {
    /// Returns the dictionaries that remain valid after `patch`.
    pub fn select_unchanged_paths(&self, patch: &RowPatch) -> Self {
        let mut paths = self.0.lock().clone();
        paths.retain(|path, _| !changes_path(patch, path));
        Self(paths.into())
    }

    pub fn get_memory_bytes(&self) -> usize {
        let paths = self.0.lock();
        let dictionaries = paths.values().filter_map(|cell| cell.get());
        dictionaries.flat_map(|dictionary| dictionary.blocks.iter()).map(|block| block.len()).sum()
    }
}

fn changes_path(patch: &RowPatch, path: &str) -> bool {
    path == VERSION_FIELD || patch.0.contains_key(get_top_level_name(path))
}

fn get_top_level_name(path: &str) -> &str {
    path.split_once('.').map_or(path, |(name, _)| name)
}

/// Returns the overlay of `part` if it changes `path`.
pub(super) fn find_overlay<'a>(part: &'a PartData, path: &str) -> Option<&'a PatchOverlay> {
    let overlay = part.get_run()?.get_overlay();
    overlay.get_entries().iter().any(|entry| changes_path(&entry.patch, path)).then_some(overlay)
}

impl OverlayEntry {
    /// Returns the attributes of this entry's rows, reduced to the top-level field of `path`.
    fn parse_path_fields(&self, path: &str) -> Result<Fields, RunError> {
        let name = get_top_level_name(path);
        let value = match self.patch.0.get(name) {
            _ if path == VERSION_FIELD => self.version.0.into(),
            Some(Some(json)) => {
                let _reservation = reserve_memory(estimate_parsed_bytes(json.as_bytes()))?;
                parse_json(json.as_bytes()).map_err(|_| {
                    RunError::from_memory_corruption(DecodeError("patch value is not JSON"))
                })?
            }
            _ => return Ok(Fields::new()),
        };
        Ok(Fields::from_iter([(name.to_owned(), value)]))
    }
}

impl PatchOverlay {
    /// Sets the bit in `matching_rows` of each row whose `path` is patched to whether its new
    /// fields satisfy `conditions`, and removes the row from `undecided_rows`, which may have no bits.
    pub(super) async fn correct_matches(
        &self,
        path: &str,
        conditions: &[Condition],
        matching_rows: &mut FixedBitSet,
        undecided_rows: &mut FixedBitSet,
    ) -> Result<(), RunError> {
        // The entries of a row are in the order of their writes, so its last patch decides.
        for entry in self.get_entries().iter().filter(|entry| changes_path(&entry.patch, path)) {
            let is_match = matches_fields(conditions, &entry.parse_path_fields(path)?, path).await;
            entry.ordinals.iter().for_each(|ordinal| matching_rows.set(ordinal as usize, is_match));
            if !undecided_rows.is_empty() {
                entry.ordinals.iter().for_each(|ordinal| undecided_rows.remove(ordinal as usize));
            }
            yield_if_due().await;
        }
        Ok(())
    }

    /// Returns the dictionary that replaces the stored `index` of `path`.
    pub(super) async fn load_dictionary(
        &self,
        path: &str,
        index: &PathIndex<'_>,
    ) -> Result<PathDictionary, RunError> {
        let cell = {
            let mut paths = self.patched_paths.0.lock();
            if MAX_CACHED_PATHS.is_reached_by(paths.len()) && !paths.contains_key(path) {
                paths.clear();
            }
            paths.entry(path.to_owned()).or_default().clone()
        };
        cell.get_or_try_init(|| self.merge_dictionary(path, index)).await.cloned()
    }

    async fn merge_dictionary(
        &self,
        path: &str,
        index: &PathIndex<'_>,
    ) -> Result<PathDictionary, RunError> {
        let mut patched_rows = FixedBitSet::with_capacity(index.row_count);
        let mut new_values = BTreeMap::<Vec<u8>, Vec<Arc<[u32]>>>::new();
        for entry in self.get_entries().iter().rev() {
            if !changes_path(&entry.patch, path) {
                continue;
            }
            // A row has the values of its last patch.
            let ordinals: Arc<[u32]> = entry
                .ordinals
                .iter()
                .filter(|&ordinal| !patched_rows.put(ordinal as usize))
                .collect();
            let row = Row::new("", entry.version, "{}".into(), RowVectors::new())
                .apply_patches([&*entry.patch], entry.version)
                .map_err(RunError::from_memory_corruption)?;
            for value in row.get_attribute_keys()?.get_values(&encode_path(path)) {
                new_values.entry(value.to_vec()).or_default().push(ordinals.clone());
            }
            yield_after_steps().await;
        }
        let mut new_values = new_values.into_iter().peekable();
        let (mut writer, mut ordinals) = (BlockWriter::new(index.row_count), Vec::new());
        let mut walk = index.walk_whole_range(&KeyRange::cover_prefix(&[]));
        while walk.advance().await? {
            ordinals.clear();
            while let Some((value, lists)) =
                new_values.next_if(|(value, _)| **value <= *walk.get_value())
            {
                match value == walk.get_value() {
                    true => ordinals = lists.concat(),
                    false => writer.push(&value, &mut lists.concat()),
                }
            }
            walk.visit_ordinals(|ordinal| {
                if !patched_rows.contains(ordinal as usize) {
                    ordinals.push(ordinal);
                }
            })?;
            if !ordinals.is_empty() {
                writer.push(walk.get_value(), &mut ordinals);
            }
        }
        new_values.for_each(|(value, lists)| writer.push(&value, &mut lists.concat()));
        Ok(PathDictionary::from_blocks(writer.finish()))
    }
}
