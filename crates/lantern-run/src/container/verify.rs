//! Checks a run in the bucket against its reference.

use futures::{StreamExt, stream};
use lantern_api::check_format_version;
use lantern_bucket::{Bucket, Priority};
use lantern_index::codec::DecodeError;

use super::reference::ObjectDescriptor;
use super::{OBJECT_PREFIX, RunReference};
use crate::RunError;

const CONCURRENT_READS: usize = 4;

/// Reads every byte of a run from the bucket, bypassing the cache, and returns one error for each
/// object that is missing, unreadable or different from what was written.
#[lantern_runtime::boxed_future]
pub async fn verify_run(bucket: &Bucket, reference: &RunReference) -> Vec<RunError> {
    let mut checks = Vec::new();
    for (key, _, descriptor) in reference.iterate_descriptors() {
        checks.push(verify_object(bucket, key, descriptor));
    }
    let results: Vec<_> = stream::iter(checks).buffered(CONCURRENT_READS).collect().await;
    results.into_iter().filter_map(Result::err).collect()
}

async fn verify_object(
    bucket: &Bucket,
    key: String,
    descriptor: ObjectDescriptor,
) -> Result<(), RunError> {
    let Some(object) =
        bucket.get_with_size(&key, descriptor.get_length(), Priority::Background).await?
    else {
        return Err(RunError::NotFound { key });
    };
    verify_content(key, descriptor, &object.bytes)
}

impl RunReference {
    /// Checks the `content` of the object at `object_index` of [`Self::get_object_keys`].
    pub fn verify_object(&self, object_index: usize, content: &[u8]) -> Result<(), RunError> {
        let (key, _, descriptor) = (self.iterate_descriptors().nth(object_index))
            .ok_or(RunError::InvalidArgument("object_index exceeds the object count of the run"))?;
        verify_content(key, descriptor, content)
    }
}

fn verify_content(
    key: String,
    descriptor: ObjectDescriptor,
    content: &[u8],
) -> Result<(), RunError> {
    let cause = if content.len() as u64 != descriptor.get_length() {
        "size differs from the size in the manifest"
    } else if twox_hash::XxHash3_64::oneshot(content) != descriptor.checksum {
        "checksum differs from the checksum in the manifest"
    } else {
        return strip_object_prefix("run", OBJECT_PREFIX, &key, content).map(drop);
    };
    Err(RunError::Corrupt { key, cause: DecodeError(cause) })
}

/// Returns what follows the magic number and the version in `content`, whose checksum has been
/// verified. `prefix` holds the two as this build writes them.
pub fn strip_object_prefix<'a>(
    format: &'static str,
    prefix: &[u8; 8],
    key: &str,
    content: &'a [u8],
) -> Result<&'a [u8], RunError> {
    let versioned = content.strip_prefix(&prefix[..4]).and_then(<[u8]>::split_first_chunk);
    let Some((version, remainder)) = versioned else {
        return Err(RunError::Corrupt {
            key: key.into(),
            cause: DecodeError("unknown magic number"),
        });
    };
    let max_version = (u64::from_le_bytes(*prefix) >> 32) as u32;
    check_format_version(format, u32::from_le_bytes(*version), max_version)
        .map_err(|cause| RunError::NewerFormat { key: key.into(), cause })?;
    Ok(remainder)
}
