//! Combines the patches that one transaction makes to a row, so that it is parsed and encoded once.

use std::collections::BTreeSet;
use std::ops::Range;

use foldhash::{HashMap, HashSet};
use lantern_api::{Fields, Operation, Patch};
use lantern_run::CompactString;

/// The net effect of successive patches. No name is in both `set` and `unset`.
#[derive(Default)]
pub(crate) struct CombinedPatch {
    pub set: Fields,
    pub unset: BTreeSet<String>,
    /// The sorted names of the stored row with the ranges of their JSON, once an update has needed them.
    pub stored_fields: Option<Vec<(CompactString, Range<u32>)>>,
}

impl CombinedPatch {
    pub fn contains_field(&self, name: &str) -> bool {
        self.set.contains_key(name) || self.unset.contains(name)
    }

    pub fn set_values(&mut self, values: &Fields) {
        for (name, value) in values {
            self.unset.remove(name);
            self.set.insert(name.clone(), value.clone());
        }
    }

    pub fn add_patch(&mut self, patch: &Patch) {
        self.set_values(&patch.set);
        for name in &patch.unset {
            self.set.remove(name);
            self.unset.insert(name.clone());
        }
    }
}

/// Returns the indexes of the patches whose row is patched again before anything else can use it.
/// `add` and `remove` process a whole array each, which only the limit on effects bounds.
pub(crate) fn find_deferrable_patches(operations: &[Operation]) -> HashSet<usize> {
    let (mut indexes, mut last_patch_indexes) = (HashSet::default(), HashMap::default());
    for (index, operation) in operations.iter().enumerate() {
        match operation {
            Operation::Patch(patch) if !patch.add.is_empty() || !patch.remove.is_empty() => {
                last_patch_indexes.remove(&patch.id);
            }
            Operation::Patch(patch) => indexes.extend(last_patch_indexes.insert(&patch.id, index)),
            Operation::Upsert(upsert) => drop(last_patch_indexes.remove(&upsert.id)),
            Operation::Delete(delete) => drop(last_patch_indexes.remove(&delete.id)),
            Operation::PatchWhere(_) | Operation::DeleteWhere(_) => last_patch_indexes.clear(),
            Operation::UpsertEdge(_) | Operation::DeleteEdges(_) => {}
        }
    }
    indexes
}
