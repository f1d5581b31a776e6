//! Detects a lost manifest that a late write has recreated at an earlier state.
//!
//! Some stores ignore `If-Match` on a missing key. On those, each tenant has a second object, the
//! *version record*, which names the newest version of its manifest that a node has acted on. A node
//! raises it before it uses a manifest that it has written or read. A manifest below it is damage.
//! A record that lags or is missing detects less, but never rejects a valid manifest.
//!
//! On any store, `If-None-Match` holds for a lost key, so a late creation can recreate it. The other
//! stores therefore have a record too, which stops at the first version after the creation.

use lantern_api::{Epoch, TenantName};
use lantern_bucket::{Bucket, BucketError, CasOutcome, Priority};
use serde::{Deserialize, Serialize};

use crate::{
    LogError, Manifest,
    format::{DecodeError, decode_manifest, decode_version_record, encode_version_record},
    get_manifest_key,
};

/// What is wrong with a manifest for which [`is_reverted_manifest`] holds.
pub const REVERTED_MANIFEST_PROBLEM: &str =
    "a later version was lost, and this earlier one has replaced it";

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ManifestVersion {
    epoch: Epoch,
    counter: u64,
    nonce: u64,
}

impl ManifestVersion {
    fn from_manifest(manifest: &Manifest) -> Self {
        Self { epoch: manifest.epoch, counter: manifest.counter, nonce: manifest.nonce }
    }

    /// Returns whether this is neither `recorded` nor a successor of it. A late claim has the next
    /// epoch, so the counter decides. Only an erasure or a restore resets that, and both skip epochs.
    fn is_superseded_by(self, recorded: Self) -> bool {
        let may_have_reset_counter = self.epoch > recorded.epoch.next();
        self != recorded
            && (self.epoch < recorded.epoch
                || (self.counter <= recorded.counter && !may_have_reset_counter))
    }
}

/// The counter of a name's first manifest, which alone is written with `If-None-Match`.
pub(crate) const CREATION_COUNTER: u64 = 1;

pub(crate) const VERSION_RECORD_PREFIX: &str = "versions/";

/// It is outside the manifest's directory, so that deleting the directory does not remove both.
pub(crate) fn get_version_record_key(tenant: &TenantName) -> String {
    format!("{VERSION_RECORD_PREFIX}{tenant}/manifest")
}

/// Returns whether `tenant` has a version record, which proves that it has had a manifest.
pub async fn has_version_record(
    bucket: &Bucket,
    tenant: &TenantName,
    priority: Priority,
) -> Result<bool, BucketError> {
    bucket.contains_key(&get_version_record_key(tenant), priority).await
}

/// Returns whether `manifest` is the stored one although a later version has been used. Only reads.
pub async fn is_reverted_manifest(
    bucket: &Bucket,
    manifest: &Manifest,
    priority: Priority,
) -> Result<bool, BucketError> {
    let (tenant, version) = (&manifest.tenant, ManifestVersion::from_manifest(manifest));
    let record = bucket.get(&get_version_record_key(tenant), priority).await?;
    let recorded = record.and_then(|object| decode_version_record(tenant, &object.bytes).ok());
    if !recorded.is_some_and(|recorded| version.is_superseded_by(recorded)) {
        return Ok(false);
    }
    // The usual cause is a valid write since the caller has got `manifest`.
    let object = bucket.get(&get_manifest_key(tenant), priority).await?;
    let current = object.and_then(|object| decode_manifest(tenant, &object.bytes).ok());
    Ok(current.is_some_and(|current| ManifestVersion::from_manifest(&current) == version))
}

/// Call before `manifest`, which has just been read or written, is used. Fails with `Corruption` if
/// it is reverted. Without `is_new`, it makes no request on a store that enforces `If-Match`.
#[lantern_runtime::boxed_future]
pub(crate) async fn confirm_manifest(
    bucket: &Bucket,
    manifest: &Manifest,
    is_new: bool,
    priority: Priority,
) -> Result<(), LogError> {
    if (is_new || bucket.recreates_missing_keys())
        && !Box::pin(raise_record(bucket, manifest, false, priority)).await?
        && Box::pin(is_reverted_manifest(bucket, manifest, priority)).await?
    {
        let key = get_manifest_key(&manifest.tenant);
        return Err(LogError::new_corruption(key, REVERTED_MANIFEST_PROBLEM));
    }
    Ok(())
}

/// Returns whether the record names `manifest` afterwards. A damaged record is replaced.
pub(crate) async fn raise_record(
    bucket: &Bucket,
    manifest: &Manifest,
    is_likely_missing: bool,
    priority: Priority,
) -> Result<bool, LogError> {
    let key = get_version_record_key(&manifest.tenant);
    let version = ManifestVersion::from_manifest(manifest);
    let mut record = if is_likely_missing { None } else { bucket.get(&key, priority).await? };
    loop {
        match record.as_ref().map(|object| decode_version_record(&manifest.tenant, &object.bytes)) {
            Some(Ok(recorded)) if recorded == version => return Ok(true),
            Some(Ok(recorded)) if version.is_superseded_by(recorded) => return Ok(false),
            Some(Err(error @ DecodeError::NewerFormat(_))) => {
                return Err(LogError::from_decode_error(key, error));
            }
            _ => {}
        }
        let expected = record.as_ref().map(|object| &object.etag);
        let bytes = encode_version_record(&manifest.tenant, version);
        record = match bucket.compare_and_swap(&key, expected, bytes, priority).await? {
            CasOutcome::Won(_) => return Ok(true),
            CasOutcome::Lost { current } | CasOutcome::Unknown { current } => current,
        };
    }
}
