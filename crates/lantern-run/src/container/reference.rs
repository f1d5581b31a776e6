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
    /// Only the tagged encoding can store a run that has any.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub row_files: Vec<RowFile>,
}

/// What follows the key of a build in the key of its row file.
pub const ROW_FILE_SUFFIX: &str = ".rows";

/// The rows that one build has written, which later runs may reference.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowFile {
    /// The key of the first object. Object `n` after it has the suffix `.n`.
    pub key: String,
    pub(super) seed: u64,
    /// The size of the blocks and the checksum of each object. A manifest has hundreds of these,
    /// so they have no field names.
    pub(super) objects: Vec<(u32, u64)>,
}

impl RowFile {
    pub(super) fn iterate_descriptors(&self) -> impl Iterator<Item = ObjectDescriptor> {
        let create_descriptor = |&(payload_bytes, checksum)| ObjectDescriptor {
            index_bytes: 0,
            payload_bytes,
            checksum,
        };
        self.objects.iter().map(create_descriptor)
    }

    pub fn count_bytes(&self) -> u64 {
        self.iterate_descriptors().map(|object| object.get_length()).sum()
    }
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
        Self {
            key,
            objects,
            header,
            summary,
            drop_generation,
            checksum_seed: None,
            row_files: Vec::new(),
        }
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

    /// Returns the key, the checksum seed and the descriptor of the run's own objects, and then of
    /// those of each row file.
    pub(super) fn iterate_descriptors(
        &self,
    ) -> impl Iterator<Item = (String, Option<u64>, ObjectDescriptor)> {
        let describe_object = |key: &str, seed: Option<u64>, (index, object)| {
            (
                format_object_key(key, index),
                seed.map(|seed| derive_object_seed(seed, index)),
                object,
            )
        };
        let file_objects = self.row_files.iter().flat_map(move |file| {
            let objects = file.iterate_descriptors().enumerate();
            objects.map(move |object| describe_object(&file.key, Some(file.seed), object))
        });
        let own_objects = self.objects.iter().copied().enumerate();
        own_objects
            .map(move |object| describe_object(&self.key, self.checksum_seed, object))
            .chain(file_objects)
    }

    /// Returns the run's objects with their index ranges, those of its row files included.
    pub fn iterate_objects(&self) -> impl Iterator<Item = StoredObject> {
        self.iterate_descriptors().map(|(key, seed, object)| StoredObject {
            handle: object.create_handle(key, seed),
            index_range: 0..object.get_index_end(),
        })
    }

    pub fn get_object_keys(&self) -> impl Iterator<Item = String> {
        self.iterate_descriptors().map(|(key, ..)| key)
    }

    /// Returns the key of the run, and that of each row file.
    pub fn iterate_file_keys(&self) -> impl Iterator<Item = &String> {
        std::iter::once(&self.key).chain(self.row_files.iter().map(|file| &file.key))
    }

    /// Replaces each key of [`Self::iterate_file_keys`].
    pub fn rename_objects(&mut self, get_new_key: impl Fn(&str) -> String) {
        self.key = get_new_key(&self.key);
        self.row_files.iter_mut().for_each(|file| file.key = get_new_key(&file.key));
    }
}

pub(super) fn derive_object_seed(run_seed: u64, object_index: usize) -> u64 {
    run_seed.wrapping_add(object_index as u64)
}

pub(super) fn format_object_key(run_key: &str, object_index: usize) -> String {
    if object_index == 0 { run_key.to_owned() } else { format!("{run_key}.{object_index}") }
}
