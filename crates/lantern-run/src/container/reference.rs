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
    /// The hash of the key that the run was written under, so a copy of the run stays valid under
    /// another key. Runs of version 1 have none.
    pub(super) checksum_seed: Option<u64>,
}

/// A [`RunReference`] as Lantern 0.1 stored it.
#[derive(Deserialize)]
pub struct RunReferenceV1 {
    key: String,
    /// The size of the blocks and the checksum of each object.
    objects: Vec<(u32, u64)>,
    header: BlockAddress,
    summary: PartSummary,
    drop_generation: u64,
}

impl From<RunReferenceV1> for RunReference {
    fn from(reference: RunReferenceV1) -> Self {
        let RunReferenceV1 { key, objects, header, summary, drop_generation } = reference;
        let convert_object =
            |(index_bytes, checksum)| ObjectDescriptor { index_bytes, payload_bytes: 0, checksum };
        let objects = objects.into_iter().map(convert_object).collect();
        Self { key, objects, header, summary, drop_generation, checksum_seed: None }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ObjectDescriptor {
    /// The size of the index blocks. In version 1, all blocks count as such.
    pub index_bytes: u32,
    pub payload_bytes: u32,
    /// XXH3 of the whole object, for `verify_run`. Readers rely on the block checksums.
    pub checksum: u64,
}

impl ObjectDescriptor {
    fn get_index_end(&self) -> u64 {
        if self.index_bytes == 0 { 0 } else { self.get_length() - u64::from(self.payload_bytes) }
    }

    pub fn create_handle(&self, key: String, checksum_seed: Option<u64>) -> ObjectHandle {
        let handle = ObjectHandle::new(key, self.get_length());
        handle.with_checksum_seed(checksum_seed).with_payload_offset(self.get_index_end())
    }

    pub fn get_length(&self) -> u64 {
        OBJECT_PREFIX.len() as u64 + u64::from(self.index_bytes) + u64::from(self.payload_bytes)
    }
}

impl RunReference {
    /// Returns the format version of the run's objects.
    pub fn get_version(&self) -> u32 {
        if self.checksum_seed.is_some() { 2 } else { 1 }
    }

    pub fn count_index_bytes(&self) -> u64 {
        self.objects.iter().map(|object| u64::from(object.index_bytes)).sum()
    }

    /// Returns the run's objects with their index ranges.
    pub fn iterate_objects(&self) -> impl Iterator<Item = StoredObject> {
        self.get_object_keys().zip(&self.objects).enumerate().map(|(index, (key, object))| {
            let seed = self.checksum_seed.map(|seed| derive_object_seed(seed, index));
            let (handle, index_end) = (object.create_handle(key, seed), object.get_index_end());
            StoredObject { handle, index_range: 0..index_end }
        })
    }

    pub fn get_object_keys(&self) -> impl Iterator<Item = String> {
        (0..self.objects.len()).map(|index| format_object_key(&self.key, index))
    }
}

pub(super) fn derive_object_seed(run_seed: u64, object_index: usize) -> u64 {
    run_seed.wrapping_add(object_index as u64)
}

pub(super) fn format_object_key(run_key: &str, object_index: usize) -> String {
    if object_index == 0 { run_key.to_owned() } else { format!("{run_key}.{object_index}") }
}
