//! Reads the records after checkpoints without fencing their writer.
//!
//! They are those that a takeover would recover, whether they have been acknowledged yet or not, and
//! damage fails the same tenants as in a takeover.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Epoch, Position, TenantName};
use lantern_bucket::Bucket;
use lantern_log::{
    LogError, LogReader, Manifest,
    format::{StoredRecord, decode_blob, get_blob_size},
    get_blob_key,
};

use crate::{TENANT_CONCURRENCY, database::PRIORITY};

type StoredRecords = Vec<(Epoch, Position, StoredRecord)>;

/// The records after the checkpoint of each tenant, or the error of that tenant.
pub(crate) struct Tails(BTreeMap<TenantName, Result<StoredRecords, LogError>>);

impl Tails {
    /// Reads each stream of `manifests` once. Records that a later checkpoint covers may be left
    /// out. Fails only if the bucket is unavailable.
    pub async fn read_streams(
        bucket: &Bucket,
        manifests: impl Iterator<Item = &Manifest>,
    ) -> Result<Self> {
        let manifests = Vec::from_iter(manifests);
        let reader = &LogReader::new(bucket, manifests.iter().copied(), PRIORITY);
        let mut reads = Vec::new();
        for manifest in manifests {
            reads.push(async move {
                match reader.read_records(manifest).await {
                    Err(LogError::Bucket(error)) if error.is_retryable() => Err(error),
                    result => Ok((manifest.tenant.clone(), result)),
                }
            });
        }
        Ok(Self(stream::iter(reads).buffer_unordered(TENANT_CONCURRENCY).try_collect().await?))
    }

    /// Returns the consecutive records after the checkpoint of `manifest`.
    pub async fn resolve_records(
        &self,
        bucket: &Bucket,
        manifest: &Manifest,
    ) -> Result<Vec<(Position, Bytes)>> {
        let mut records = Vec::new();
        for (epoch, position, record) in self.0[&manifest.tenant].clone()? {
            let record = match record {
                StoredRecord::Inline(record) => record,
                StoredRecord::Blob(reference) => {
                    let key = get_blob_key(&manifest.tenant, epoch, position);
                    let object =
                        bucket.get_with_size(&key, get_blob_size(reference), PRIORITY).await?;
                    let bytes = object.with_context(|| format!("object {key} is missing"))?.bytes;
                    decode_blob(reference, &bytes).context(key)?
                }
            };
            records.push((position, record));
        }
        Ok(records)
    }
}
