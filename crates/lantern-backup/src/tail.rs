//! Reads the records after checkpoints without fencing their writer.
//!
//! They are those that a takeover would recover, whether they have been acknowledged yet or not, and
//! damage fails the same tenants as in a takeover.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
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

/// The records that the log had after one checkpoint of a tenant.
///
/// A commit that was acknowledged before the manifest was read is in that checkpoint, is one of
/// these records, or was trimmed from the log before the read reached it. The log trims only what a
/// published checkpoint covers. So any manifest that is read after the tail, together with those
/// of the records that follow its checkpoint, has every such commit.
#[derive(Clone)]
pub(crate) struct Tail {
    /// The epoch of the manifest. If the bucket loses segments, a later epoch reuses their positions.
    pub epoch: Epoch,
    records: Vec<(Epoch, Position, StoredRecord)>,
}

/// Returns the tail of each of `manifests`, or the error of that tenant, and reads each stream once.
/// Fails only if the bucket is unavailable.
pub(crate) async fn read_tails(
    bucket: &Bucket,
    manifests: impl Iterator<Item = &Manifest>,
) -> Result<BTreeMap<TenantName, Result<Tail, LogError>>> {
    let manifests = Vec::from_iter(manifests);
    let reader = &LogReader::new(bucket, manifests.iter().copied(), PRIORITY);
    let mut reads = Vec::new();
    for manifest in manifests {
        reads.push(async move {
            let records = reader.read_records(manifest).await;
            match records.map(|records| Tail { epoch: manifest.epoch, records }) {
                Err(LogError::Bucket(error)) if error.is_retryable() => Err(error),
                result => Ok((manifest.tenant.clone(), result)),
            }
        });
    }
    Ok(stream::iter(reads).buffer_unordered(TENANT_CONCURRENCY).try_collect().await?)
}

impl Tail {
    /// Returns those of the records that follow the checkpoint of `manifest`, with their blobs.
    pub async fn resolve_records(
        &self,
        bucket: &Bucket,
        manifest: &Manifest,
    ) -> Result<Vec<(Position, Bytes)>> {
        let (mut records, mut last_position) = (Vec::new(), manifest.checkpoint_position);
        for &(epoch, position, ref record) in &self.records {
            if position <= manifest.checkpoint_position {
                continue;
            }
            ensure!(
                (self.epoch, position) == (manifest.epoch, last_position.next()),
                "the record at position {position} of epoch {} does not follow position {last_position} of epoch {}",
                self.epoch,
                manifest.epoch
            );
            let record = match *record {
                StoredRecord::Inline(ref record) => record.clone(),
                StoredRecord::Blob(reference) => {
                    let key = get_blob_key(&manifest.tenant, epoch, position);
                    let object =
                        bucket.get_with_size(&key, get_blob_size(reference), PRIORITY).await?;
                    let bytes = object.with_context(|| format!("object {key} is missing"))?.bytes;
                    decode_blob(reference, &bytes).context(key)?
                }
            };
            records.push((position, record));
            last_position = position;
        }
        Ok(records)
    }
}
