//! Reads and writes the immutable values of a history.
//!
//! ```text
//! object = one block with the payload: magic:"LHST" version:u32 value:postcard
//! ```

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_bucket::{Bucket, Priority};
use lantern_cache::{BlockRange, Cache, ObjectHandle, ReadOptions, finish_block, verify_block};
use lantern_run::{DecodeError, RunError, strip_object_prefix};
use lantern_threshold::Threshold;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use super::archive::Archive;
use crate::{
    object_keys::{create_object_key, format_object_prefix, get_object_name},
    scope::TenantScope,
};

const OBJECT_PREFIX: &[u8; 8] = b"LHST\x01\0\0\0";

/// A value up to this size is not worth a PUT.
const MAX_INLINE_VALUE_BYTES: Threshold = Threshold::new(512, 32..=256);
const TAGGED_ROOT_SIZE_FACTOR: usize = 4;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum ValueLocation {
    Inline(Bytes),
    /// `name` is relative to the tenant's object prefix.
    Object {
        name: String,
        size: u64,
    },
}

impl ValueLocation {
    pub fn new_inline(value: &impl Serialize) -> Self {
        Self::Inline(encode_value(value, Vec::new()).into())
    }

    pub fn get_object_size(&self) -> u64 {
        if let Self::Object { size, .. } = self { *size } else { 0 }
    }

    pub fn get_size(&self) -> u64 {
        match self {
            Self::Inline(bytes) => bytes.len() as u64,
            Self::Object { size, .. } => *size,
        }
    }
}

fn encode_value(value: &impl Serialize, prefix: Vec<u8>) -> Vec<u8> {
    postcard::to_extend(value, prefix).expect("postcard can encode every type of the history")
}

/// Stores `value` among the objects of the scope's tenant and epoch.
pub(super) async fn write_value(
    scope: &TenantScope,
    value: &impl Serialize,
) -> Result<ValueLocation, RunError> {
    let object = encode_value(value, OBJECT_PREFIX.to_vec());
    if !MAX_INLINE_VALUE_BYTES.is_exceeded_by(object.len()) {
        return Ok(ValueLocation::new_inline(value));
    }
    write_object(scope, create_object_key(scope), object).await
}

/// Stores the `encoded_snapshot` of a root. It has the name of every field, so its limit is
/// higher. Otherwise every root would cost a PUT.
pub(super) async fn write_root_value(
    scope: &TenantScope,
    encoded_snapshot: &Bytes,
) -> Result<ValueLocation, RunError> {
    if !MAX_INLINE_VALUE_BYTES.is_exceeded_by(encoded_snapshot.len() / TAGGED_ROOT_SIZE_FACTOR) {
        return Ok(ValueLocation::new_inline(encoded_snapshot));
    }
    write_value(scope, encoded_snapshot).await
}

/// Like [`write_value`], but the result never contains `value`.
pub(super) async fn write_value_object(
    scope: &TenantScope,
    key: String,
    value: &impl Serialize,
) -> Result<ValueLocation, RunError> {
    write_object(scope, key, encode_value(value, OBJECT_PREFIX.to_vec())).await
}

#[lantern_runtime::boxed_future]
async fn write_object(
    scope: &TenantScope,
    key: String,
    mut object: Vec<u8>,
) -> Result<ValueLocation, RunError> {
    finish_block(&mut object, 0);
    let size = object.len() as u64;
    let bucket = scope.get_context().store.cache.get_bucket();
    bucket.create_unique(&key, object, Priority::Checkpoint).await?;
    Ok(ValueLocation::Object { name: get_object_name(&key).to_owned(), size })
}

pub(super) enum ObjectKind {
    RunOrMarks,
    /// The postcard encoding of the value, which does not name its type.
    HistoryValue(Bytes),
    Unknown,
}

pub(crate) struct ValueReader {
    bucket: Bucket,
    cache: Option<Cache>,
    prefix: String,
    priority: Priority,
}

impl ValueReader {
    pub fn new(bucket: &Bucket, tenant: &TenantName, priority: Priority) -> Self {
        Self { bucket: bucket.clone(), cache: None, prefix: format_object_prefix(tenant), priority }
    }

    pub fn from_scope(scope: &TenantScope, priority: Priority) -> Self {
        Self::new(scope.get_context().store.cache.get_bucket(), scope.get_tenant(), priority)
    }

    /// Returns the reader for requests, of which many need the same archive. Maintenance reads each
    /// value once, so it bypasses the cache.
    pub fn with_cache(scope: &TenantScope) -> Self {
        let cache = Some(scope.get_context().store.cache.clone());
        Self { cache, ..Self::from_scope(scope, Priority::Query) }
    }

    #[lantern_runtime::boxed_future]
    async fn read_payload(&self, key: &str, size: u64) -> Result<Bytes, RunError> {
        if let Some(cache) = &self.cache {
            let range = BlockRange { offset: 0, length: size as u32 };
            let options = ReadOptions { priority: self.priority, retain_in_memory: true };
            return Ok(cache.read_block(&ObjectHandle::new(key, size), range, options).await?);
        }
        let object = self.bucket.get_range(key, 0..size, self.priority).await?;
        let object = object.ok_or_else(|| RunError::NotFound { key: key.to_owned() })?;
        verify_block(object.bytes).ok_or_else(|| report_corruption(key, "wrong checksum"))
    }

    /// Reads as much of the object `key`, which has `size` bytes, as tells its kind.
    pub(super) async fn classify_object(
        &self,
        key: &str,
        size: u64,
    ) -> Result<ObjectKind, RunError> {
        if size < OBJECT_PREFIX.len() as u64 {
            return Ok(ObjectKind::Unknown);
        }
        let magic = self.bucket.get_range(key, 0..4, self.priority).await?;
        if magic.is_some_and(|magic| matches!(&magic.bytes[..], b"LRUN" | b"LMRK")) {
            return Ok(ObjectKind::RunOrMarks);
        }
        let location = ValueLocation::Object { name: get_object_name(key).to_owned(), size };
        match self.decode_value(&location, |bytes| Ok(bytes.clone())).await {
            Ok(bytes) => Ok(ObjectKind::HistoryValue(bytes)),
            Err(error @ RunError::Bucket(_)) => Err(error),
            Err(_) => Ok(ObjectKind::Unknown),
        }
    }

    pub async fn read_value<T: DeserializeOwned>(
        &self,
        location: &ValueLocation,
    ) -> Result<T, RunError> {
        self.decode_value(location, |bytes| postcard::from_bytes(bytes)).await
    }

    /// Like [`Self::read_value`], but the records are slices of one buffer instead of copies.
    pub async fn read_archive(&self, location: &ValueLocation) -> Result<Archive, RunError> {
        let decode = |bytes: &Bytes| {
            let (base_position, schema, records): (_, _, Vec<&[u8]>) = postcard::from_bytes(bytes)?;
            let records = records.into_iter().map(|record| bytes.slice_ref(record)).collect();
            Ok(Archive { base_position, schema, records })
        };
        self.decode_value(location, decode).await
    }

    async fn decode_value<T>(
        &self,
        location: &ValueLocation,
        decode: impl FnOnce(&Bytes) -> postcard::Result<T>,
    ) -> Result<T, RunError> {
        let (key, bytes) = match location {
            ValueLocation::Inline(bytes) => ("(checkpoint state)".to_owned(), bytes.clone()),
            ValueLocation::Object { name, size } => {
                let key = format!("{}{name}", self.prefix);
                let payload = self.read_payload(&key, *size).await?;
                let bytes = payload.slice_ref(strip_object_prefix(
                    "history",
                    OBJECT_PREFIX,
                    &key,
                    &payload,
                )?);
                (key, bytes)
            }
        };
        decode(&bytes).map_err(|_| report_corruption(&key, "invalid encoding"))
    }
}

fn report_corruption(key: &str, cause: &'static str) -> RunError {
    RunError::Corrupt { key: key.to_owned(), cause: DecodeError(cause) }
}
