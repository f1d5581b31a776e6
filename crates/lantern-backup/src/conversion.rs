//! Converts the backup of an earlier release, after which only this release and later ones use it.
//!
//! The tools of earlier releases know neither the deletion queue nor today's generations, so their
//! `backup` would delete objects in use. Two markers make them exit without reporting damage:
//!
//! - `cluster/members` is a member list of an unknown version. That stops `backup` and `verify`.
//! - Each manifest has an envelope of an unknown version. That stops `restore`, which finds no
//!   generation with older manifests either, since `backup.json` has become a stub.
//!
//! The first run stores the member list, today's record and the stub, in this order, and then rewrites
//! the manifests. The record's `is_converted` is set last, so the next run resumes after a crash.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::Position;
use lantern_bucket::Object;
use lantern_cluster::MEMBER_LIST_KEY;
use lantern_log::{Manifest, format::encode_backup_manifest, get_manifest_key};
use serde::Deserialize;

use crate::{
    Database, LEGACY_RECORD_KEY, ManifestObjects, RECORD_KEY, TENANT_CONCURRENCY,
    database::PRIORITY, legacy_record::LegacyRecord,
};

/// The magic of a member list, version 254, and their CRC-32C.
const FORMAT_MARKER: &[u8] = b"LNML\xfe\x83\xbb\x92\x79";
/// The marker of Lantern 0.3.0 has version 255.
const LEGACY_FORMAT_MARKER: &[u8] = b"LNML\xff\x80\x38\xf9\x8b";

/// The key under which Lantern 0.3.0 stores its unfinished restores and their holds.
const LEGACY_RESTORES_KEY: &str = "cluster/restores";

#[derive(Deserialize)]
struct LegacyRestores {
    restores: Vec<LegacyRestore>,
    #[serde(default)]
    holds: Vec<LegacyHold>,
}

#[derive(Deserialize)]
struct LegacyRestore {
    /// Not empty while the backup has the only copy of the tenant.
    tombstone_positions: Vec<Position>,
}

#[derive(Deserialize)]
struct LegacyHold {
    expiry_time_ms: u64,
}

/// Returns whether `bytes`, the object `cluster/members`, mark their prefix as a backup.
pub fn is_format_marker(bytes: &[u8]) -> bool {
    [FORMAT_MARKER, LEGACY_FORMAT_MARKER].contains(&bytes)
}

impl Database {
    /// Fails while a restore of Lantern 0.3.0 relies on a hold in this prefix. Its operator may have
    /// purged the tenant, and only that release can select the held copy.
    pub(crate) async fn refuse_legacy_holds(&self, prefix_name: &str) -> Result<()> {
        let Some(object) = self.bucket.get(LEGACY_RESTORES_KEY, PRIORITY).await? else {
            return Ok(());
        };
        let is_finished = serde_json::from_slice(&object.bytes).is_ok_and(|old: LegacyRestores| {
            old.restores.iter().all(|restore| restore.tombstone_positions.is_empty())
                && old.holds.iter().all(|hold| hold.expiry_time_ms <= self.get_min_time_ms())
        });
        ensure!(
            is_finished,
            "a `lantern restore` of release 0.3.0 is unfinished; finish it with that release, or delete the {prefix_name}'s object {LEGACY_RESTORES_KEY} to abandon it"
        );
        Ok(())
    }

    /// Replaces `old_marker`, this backup's object `cluster/members`, unless it is today's marker.
    pub(crate) async fn write_format_marker(&self, old_marker: Option<Object>) -> Result<()> {
        self.ensure_content(MEMBER_LIST_KEY, old_marker, FORMAT_MARKER.into()).await
    }

    /// Stores the stub, which also keeps a running `backup` of an earlier release from deleting objects.
    pub(crate) async fn write_legacy_stub(&self, database_id: Option<&str>) -> Result<()> {
        let old_object = self.bucket.get(LEGACY_RECORD_KEY, PRIORITY).await?;
        let stub = LegacyRecord::encode_stub(database_id)?;
        self.ensure_content(LEGACY_RECORD_KEY, old_object, stub).await
    }

    /// Rewrites the manifests of `objects` that have the envelope of an earlier release.
    pub(crate) async fn convert_manifests(&self, objects: &ManifestObjects) -> Result<()> {
        let old_manifests = (objects.iterate_manifests())
            .filter(|old| objects.0[&old.tenant] != Some(encode_backup_manifest(old)));
        let writes = stream::iter(old_manifests).map(async |manifest| {
            if let Some(old) = self.log.read_manifest(&manifest.tenant).await? {
                self.log.write_backup_manifest(Some(&old), Manifest::clone(&old)).await?;
            }
            anyhow::Ok(())
        });
        writes.buffer_unordered(TENANT_CONCURRENCY).try_collect().await
    }

    /// Returns the earliest and the latest time at which the run that wrote `objects` may have ended,
    /// although it stored no generation. `record_time_ms` is when this host began to write
    /// [`RECORD_KEY`], and relates its clock to the store's.
    pub(crate) async fn find_legacy_completion_times(
        &self,
        objects: &ManifestObjects,
        record_time_ms: u64,
    ) -> Result<Range<u64>> {
        if let Some(time_ms) = self.read_versions().await?.0.find_completion_time(objects) {
            return Ok(time_ms..time_ms);
        }
        let read_seconds = async |key: String| {
            let metadata = self.bucket.get_metadata(&key, PRIORITY).await?;
            let metadata = metadata.with_context(|| format!("object {key} is missing"))?;
            anyhow::Ok(metadata.modification_time_seconds)
        };
        let max_record_time_ms = self.get_unix_time_ms();
        let keys = objects.iterate_manifests().map(|manifest| get_manifest_key(&manifest.tenant));
        let reads = stream::iter(keys).map(&read_seconds).buffer_unordered(TENANT_CONCURRENCY);
        let last_seconds = reads.try_collect::<Vec<_>>().await?.into_iter().max().unwrap_or(0);
        let age_seconds = read_seconds(RECORD_KEY.to_owned()).await?.saturating_sub(last_seconds);
        // Modification times are whole seconds, so the exact age may be a second higher or lower.
        let min_time_ms = record_time_ms.saturating_sub((age_seconds + 1) * 1000);
        Ok(min_time_ms..(max_record_time_ms + 1000).saturating_sub(age_seconds * 1000))
    }
}
