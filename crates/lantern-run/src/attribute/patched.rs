//! The dictionaries of the paths that a run's overlay changes.
//!
//! The first query of such a path merges its stored keys with those of the patches, in memory.

use std::collections::BTreeMap;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_api::VERSION_FIELD;
use lantern_index::attribute::{BlockWriter, KeyRange, encode_path};
use lantern_scheduler::CriticalSection;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::PathIndex;
use super::memory::{MAX_CACHED_PATHS, PathDictionary};
use crate::{PatchOverlay, Row, RowPatch, RowVectors, RunError};

/// The merged dictionaries of one overlay, by dotted path.
#[derive(Default)]
pub(crate) struct PatchedPaths(Mutex<BTreeMap<String, Arc<OnceCell<PathDictionary>>>>);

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
    path == VERSION_FIELD || patch.0.contains_key(path.split('.').next().unwrap_or(path))
}

impl PatchOverlay {
    pub(super) fn changes_path(&self, path: &str) -> bool {
        self.get_entries().iter().any(|entry| changes_path(&entry.patch, path))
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
        // A commit that holds the append gate may wait for this task's merge.
        let _section = CriticalSection::enter();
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
