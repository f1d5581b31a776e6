//! The patches of a run's rows that no merge has written yet.
//!
//! Rewriting a row to change one small field would upload its vector and text again. Instead, reads
//! apply the overlay to rows and to the attribute index. It is stored with the dead marks.

use std::sync::Arc;

use lantern_api::Position;
use lantern_index::codec::DecodeError;
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};

use crate::attribute::PatchedPaths;
use crate::{Row, RowPatch};

/// One patch and its rows. It changes no vector field, no text field and no name with a dot.
#[derive(Clone)]
pub struct OverlayEntry {
    pub version: Position,
    pub patch: Arc<RowPatch>,
    pub ordinals: Arc<RoaringBitmap>,
}

/// The size of an overlay, known without reading it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OverlaySize {
    /// A row counts once for each of its entries.
    pub row_count: u64,
    /// An upper bound on the bytes that the patches add to the rows.
    pub max_growth_bytes: u64,
}

#[derive(Default)]
pub struct PatchOverlay {
    /// The entries of each row are in the order of their writes.
    entries: Vec<OverlayEntry>,
    pub(crate) patched_paths: PatchedPaths,
}

impl PatchOverlay {
    pub fn new(mut entries: Vec<OverlayEntry>) -> Self {
        entries.retain(|entry| !entry.ordinals.is_empty());
        Self { entries, patched_paths: PatchedPaths::default() }
    }

    pub fn get_entries(&self) -> &[OverlayEntry] {
        &self.entries
    }

    /// Returns this overlay followed by `new_entry`, without what that overwrites completely.
    pub fn add_entry(&self, new_entry: OverlayEntry) -> Self {
        let mut entries = self.entries.clone();
        for entry in &mut entries {
            if entry.patch.0.keys().all(|name| new_entry.patch.0.contains_key(name))
                && !entry.ordinals.is_disjoint(&new_entry.ordinals)
            {
                entry.ordinals = Arc::new(&*entry.ordinals - &*new_entry.ordinals);
            }
        }
        let patched_paths = self.patched_paths.select_unchanged_paths(&new_entry.patch);
        entries.push(new_entry);
        Self { patched_paths, ..Self::new(entries) }
    }

    /// Returns this overlay without the values of the dropped fields `names`.
    pub fn remove_fields(&self, names: &[&str]) -> Self {
        let mut entries = self.entries.clone();
        for entry in &mut entries {
            Arc::make_mut(&mut entry.patch).remove_fields(names);
        }
        Self::new(entries)
    }

    pub fn compute_size(&self) -> OverlaySize {
        let mut size = OverlaySize::default();
        for entry in &self.entries {
            size.row_count += entry.ordinals.len();
            size.max_growth_bytes += entry.ordinals.len() * entry.patch.get_byte_count() as u64;
        }
        size
    }

    pub fn get_memory_bytes(&self) -> usize {
        let get_bytes =
            |entry: &OverlayEntry| entry.ordinals.serialized_size() + entry.patch.get_byte_count();
        self.entries.iter().map(get_bytes).sum::<usize>() + self.patched_paths.get_memory_bytes()
    }

    /// Returns an upper bound on the bytes that the patches add to the row `ordinal`.
    pub(crate) fn count_patch_bytes(&self, ordinal: u32) -> usize {
        let entries = self.entries.iter().filter(|entry| entry.ordinals.contains(ordinal));
        entries.map(|entry| entry.patch.get_byte_count()).sum()
    }

    /// Returns at least the rows whose sequence of patches differs from that in `old_entries`.
    pub fn find_changed_rows(&self, mut old_entries: &[OverlayEntry]) -> RoaringBitmap {
        let mut rows = RoaringBitmap::new();
        for entry in &self.entries {
            let is_counterpart = |old: &OverlayEntry| {
                old.patch == entry.patch && !old.ordinals.is_disjoint(&entry.ordinals)
            };
            let Some(index) = old_entries.iter().position(is_counterpart) else {
                rows |= &*entry.ordinals;
                continue;
            };
            old_entries[..index].iter().for_each(|old| rows |= &*old.ordinals);
            rows |= &*old_entries[index].ordinals ^ &*entry.ordinals;
            old_entries = &old_entries[index + 1..];
        }
        old_entries.iter().for_each(|old| rows |= &*old.ordinals);
        rows
    }

    pub(crate) fn contains_row(&self, ordinal: u32) -> bool {
        self.entries.iter().any(|entry| entry.ordinals.contains(ordinal))
    }

    /// Returns the stored `row` at `ordinal` after its patches.
    pub(crate) fn patch_row(&self, ordinal: u32, row: Row) -> Result<Row, DecodeError> {
        let entries = self.entries.iter().filter(|entry| entry.ordinals.contains(ordinal));
        match entries.clone().next_back() {
            Some(last) => row.apply_patches(entries.map(|entry| &*entry.patch), last.version),
            None => Ok(row),
        }
    }
}
