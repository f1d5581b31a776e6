//! The identity of a cached object, and the errors of reading one.

use std::{ops::Range, sync::Arc};

use lantern_bucket::BucketError;

use crate::BlockRange;

/// Names an immutable object. Create it once and keep it: it holds the hash used for lookups.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectHandle {
    pub(crate) key: Arc<str>,
    pub(crate) size: u64,
    pub(crate) id: u128,
    pub(crate) checksum_seed: Option<u64>,
    pub(crate) small_index_end: u64,
    pub(crate) payload_offset: Option<u64>,
}

/// An object of a tenant, divided into what searches rank with and the payload.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredObject {
    pub handle: ObjectHandle,
    /// Empty if the whole object is payload.
    pub index_range: Range<u64>,
}

impl StoredObject {
    /// Describes an object that has no separate payload.
    pub fn new_index(handle: ObjectHandle) -> Self {
        Self { index_range: 0..handle.size, handle }
    }
}

impl ObjectHandle {
    /// Names the object of exactly `size` bytes that is stored under `key`.
    pub fn new(key: impl Into<Arc<str>>, size: u64) -> Self {
        let key = key.into();
        Self {
            id: twox_hash::XxHash3_128::oneshot(key.as_bytes()),
            key,
            size,
            checksum_seed: None,
            small_index_end: 0,
            payload_offset: None,
        }
    }

    /// Sets the seed that [`crate::apply_checksum_seed`] has applied to every block.
    pub fn with_checksum_seed(self, checksum_seed: Option<u64>) -> Self {
        Self { checksum_seed, ..self }
    }

    /// Declares that the bytes before `small_index_end` are the whole index of a run. A miss there
    /// downloads a large piece instead of a page.
    pub fn with_small_index(self, small_index_end: u64) -> Self {
        Self { small_index_end, ..self }
    }

    /// Declares that the bytes from `offset` on are payload, which a cache home may hold.
    pub fn with_payload_offset(self, offset: u64) -> Self {
        Self { payload_offset: Some(offset), ..self }
    }

    /// Returns the bucket key.
    pub fn get_key(&self) -> &str {
        &self.key
    }

    /// Returns the hash of the key.
    pub fn get_id(&self) -> u128 {
        self.id
    }

    /// Returns the size in bytes.
    pub fn get_size(&self) -> u64 {
        self.size
    }

    pub(crate) fn report_corruption(&self, range: BlockRange) -> CacheError {
        CacheError::Corrupt { key: self.key.to_string(), range }
    }
}

/// Why a block could not be read. Failures of the local disk are never reported.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CacheError {
    /// The bucket has no such object; it may have been collected by a newer owner.
    #[error("object {key:?} does not exist in the bucket")]
    NotFound { key: String },
    /// The bucket's copy has the wrong size or checksum, or `range` lies outside the object.
    #[error("object {key:?} is corrupt in the {} bytes at offset {}", .range.length, .range.offset)]
    Corrupt { key: String, range: BlockRange },
    #[error(transparent)]
    Bucket(#[from] BucketError),
}
