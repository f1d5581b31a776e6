//! Lets a tenant open before its records have been downloaded.
//!
//! The open needs only the last position and the slots of the records, which a pack's index and the
//! segments after it give. The records stay uncovered, and so readable, until they are replayed.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::Position;
use lantern_runtime::AbortOnDrop;

use crate::{Extent, LogError, format::StoredRecord};

/// The hash of the key by which the owner looks a record up.
pub type KeyHash = [u8; 4];

/// Returns `None` for a record without which its tenant must not open.
pub type KeyHasher = fn(&[u8]) -> Option<KeyHash>;

/// Returns a hash for each of `records`, if all have one.
pub(crate) fn hash_keys<'a>(
    records: impl IntoIterator<Item = &'a StoredRecord>,
    hash_key: KeyHasher,
) -> Option<Vec<KeyHash>> {
    let hash_record = |record: &StoredRecord| match record {
        StoredRecord::Inline(record) => hash_key(record),
        StoredRecord::Blob(_) => None,
    };
    records.into_iter().map(hash_record).collect()
}

/// What is known of the records after a checkpoint without their fragments' payloads.
pub(crate) struct RecordSummary {
    pub(crate) key_hashes: Vec<KeyHash>,
    pub(crate) unpacked_records: Vec<Bytes>,
    pub(crate) extent: Extent,
}

/// The records after a checkpoint, while they are being downloaded.
pub struct DeferredRecords {
    /// One for each record, in position order.
    pub key_hashes: Arc<[KeyHash]>,
    /// The last records, which the segments after the newest pack have supplied already.
    pub unpacked_records: Vec<Bytes>,
    /// Retries after every transient failure of the bucket.
    pub download: AbortOnDrop<Result<Vec<(Position, Bytes)>, LogError>>,
}
