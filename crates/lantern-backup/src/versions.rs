//! Detects a lost manifest of a backup that a late write of an earlier run has recreated.
//!
//! One object has the version of each manifest after the last run. An entry that lags or is missing
//! detects less, but rejects no valid manifest.

use std::{collections::BTreeMap, ops::Range};

use anyhow::{Context, Result};
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Position, TenantName};
use lantern_bucket::{CasOutcome, Etag};
use lantern_log::{Manifest, get_manifest_key};
use serde::{Deserialize, Serialize};

use crate::{Database, ManifestObjects, RECORD_KEY, TENANT_CONCURRENCY, database::PRIORITY};

/// The key of a backup's [`ManifestVersions`].
pub const VERSIONS_KEY: &str = "versions.json";

/// The counter and the position of each tenant's manifest.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ManifestVersions {
    /// When `tenants` last changed.
    time_ms: u64,
    tenants: BTreeMap<TenantName, (u64, Position)>,
    /// When each generation with a disputed `time_ms` may have ended. It is not in the record, since
    /// build `4e462dd` would refuse that.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    time_ranges_ms: BTreeMap<u64, Range<u64>>,
}

impl ManifestVersions {
    pub(crate) fn insert_manifest(&mut self, manifest: &Manifest) {
        self.tenants
            .insert(manifest.tenant.clone(), (manifest.counter, manifest.checkpoint_position));
    }

    pub(crate) fn contains_tenant(&self, name: &TenantName) -> bool {
        self.tenants.contains_key(name)
    }

    /// Returns the earliest and the latest time at which the run of a generation may have ended.
    pub(crate) fn get_time_range_ms(&self, generation_time_ms: u64) -> Range<u64> {
        self.time_ranges_ms
            .get(&generation_time_ms)
            .cloned()
            .unwrap_or(generation_time_ms..generation_time_ms)
    }

    /// Returns the time since which `objects` have had their positions, if these versions cover them all.
    pub(crate) fn find_completion_time(&self, objects: &ManifestObjects) -> Option<u64> {
        let mut manifests = objects.0.keys().flat_map(|name| objects.decode_manifest(name));
        let is_covered = |manifest: Manifest| {
            self.tenants
                .get(&manifest.tenant)
                .is_some_and(|(_, position)| *position == manifest.checkpoint_position)
        };
        manifests.all(is_covered).then_some(self.time_ms)
    }

    /// Returns whether `manifest`, which was read after these versions, precedes its entry. Both
    /// values must be lower: a repair restarts the counter, and an adoption may lower the position.
    pub fn is_reverted(&self, manifest: &Manifest) -> bool {
        self.tenants.get(&manifest.tenant).is_some_and(|&(counter, position)| {
            manifest.counter < counter && manifest.checkpoint_position < position
        })
    }
}

impl Database {
    /// A damaged object counts as empty; `verify` reports it, and the next run replaces it.
    pub(crate) async fn read_versions(&self) -> Result<(ManifestVersions, Option<Etag>)> {
        let object = self.bucket.get(VERSIONS_KEY, PRIORITY).await?;
        let versions =
            object.as_ref().and_then(|object| serde_json::from_slice(&object.bytes).ok());
        Ok((versions.unwrap_or_default(), object.map(|object| object.etag)))
    }

    /// Stores the versions that a run of an earlier release has left out, with the time of its last
    /// manifest. `record_time_ms` is when this host wrote [`RECORD_KEY`], and relates the two clocks.
    pub(crate) async fn complete_versions(&self, record_time_ms: u64) -> Result<()> {
        let objects = self.read_manifests(&[]).await?;
        if self.read_versions().await?.0.find_completion_time(&objects).is_some() {
            return Ok(());
        }
        let read_seconds = async |key: String| {
            let metadata = self.bucket.get_metadata(&key, PRIORITY).await?;
            let metadata = metadata.with_context(|| format!("object {key} is missing"))?;
            anyhow::Ok(metadata.modification_time_seconds)
        };
        let mut versions = ManifestVersions::default();
        for manifest in objects.0.keys().flat_map(|name| objects.decode_manifest(name)) {
            versions.insert_manifest(&manifest);
        }
        let keys = Vec::from_iter(versions.tenants.keys().map(get_manifest_key));
        let reads = stream::iter(keys).map(&read_seconds).buffer_unordered(TENANT_CONCURRENCY);
        let last_seconds = reads.try_collect::<Vec<_>>().await?.into_iter().max().unwrap_or(0);
        let age_seconds = read_seconds(RECORD_KEY.to_owned()).await?.saturating_sub(last_seconds);
        // The exact age may be up to a second higher, and any time after that run must select it.
        self.update_versions(versions, record_time_ms.saturating_sub((age_seconds + 1) * 1000))
            .await
    }

    /// Replaces the stored entries of the tenants in `versions`, which are complete since `time_ms`.
    pub(crate) async fn update_versions(
        &self,
        versions: ManifestVersions,
        time_ms: u64,
    ) -> Result<()> {
        self.edit_versions(|stored| {
            for (name, version) in &versions.tenants {
                if stored.tenants.insert(name.clone(), *version) != Some(*version) {
                    stored.time_ms = time_ms;
                }
            }
        })
        .await
    }

    /// Stores the `range_ms` of a new generation, and removes those of the expired ones.
    pub(crate) async fn write_time_range(
        &self,
        generation_time_ms: u64,
        range_ms: Range<u64>,
    ) -> Result<()> {
        let generations = self.read_record().await?.0.generations;
        self.edit_versions(|stored| {
            let ranges_ms = &mut stored.time_ranges_ms;
            ranges_ms.retain(|time_ms, _| generations.iter().any(|old| old.time_ms == *time_ms));
            ranges_ms.insert(generation_time_ms, range_ms.clone());
        })
        .await
    }

    async fn edit_versions(&self, edit: impl Fn(&mut ManifestVersions)) -> Result<()> {
        loop {
            let (old, etag) = self.read_versions().await?;
            let mut new = old.clone();
            edit(&mut new);
            if new == old {
                return Ok(());
            }
            let bytes = serde_json::to_vec(&new)?.into();
            let write = self.bucket.compare_and_swap(VERSIONS_KEY, etag.as_ref(), bytes, PRIORITY);
            if let CasOutcome::Won(_) = write.await? {
                return Ok(());
            }
        }
    }
}
