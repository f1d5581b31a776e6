//! What a manifest stores about a run.

use lantern_cache::{ObjectHandle, StoredObject};
use serde::{Deserialize, Serialize};

use super::{BlockAddress, OBJECT_PREFIX};
use crate::PartSummary;

/// Everything needed to open a run, and to plan merges and skip request id lookups without
/// opening it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RunReference {
    /// The key of the first object. Object `n` after it has the suffix `.n`.
    pub key: String,
    pub(super) objects: Vec<ObjectDescriptor>,
    pub(super) header: BlockAddress,
    pub summary: PartSummary,
    /// The drop generation of the schema that the run was built with.
    pub drop_generation: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ObjectDescriptor {
    /// The size of the object's blocks, without its prefix.
    pub block_bytes: u32,
    /// XXH3 of the whole object, for `verify_run`. Readers rely on the block checksums.
    pub checksum: u64,
}

impl ObjectDescriptor {
    pub fn get_length(&self) -> u64 {
        OBJECT_PREFIX.len() as u64 + u64::from(self.block_bytes)
    }
}

impl RunReference {
    /// Returns the run's objects. Only its header locates the payload, so all counts as index.
    pub fn iterate_objects(&self) -> impl Iterator<Item = StoredObject> {
        let objects = self.get_object_keys().zip(&self.objects);
        objects.map(|(key, object)| {
            StoredObject::new_index(ObjectHandle::new(key, object.get_length()))
        })
    }

    pub fn get_object_keys(&self) -> impl Iterator<Item = String> {
        (0..self.objects.len()).map(|index| format_object_key(&self.key, index))
    }
}

pub(super) fn format_object_key(run_key: &str, object_index: usize) -> String {
    if object_index == 0 { run_key.to_owned() } else { format!("{run_key}.{object_index}") }
}
