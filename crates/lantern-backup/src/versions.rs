//! Detects a lost manifest of a backup that a late write of an earlier run has recreated.
//!
//! One object has the version of each manifest after the last run. An entry that lags or is missing
//! detects less, but rejects no valid manifest.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use lantern_api::{Position, TenantName};
use lantern_bucket::{CasOutcome, Etag};
use lantern_log::Manifest;
use serde::{Deserialize, Serialize};

use crate::{Database, ManifestObjects, database::PRIORITY};

/// The key of a backup's [`ManifestVersions`].
pub const VERSIONS_KEY: &str = "versions.json";

/// The counter and the position of each tenant's manifest.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ManifestVersions {
    /// When `tenants` last changed.
    time_ms: u64,
    tenants: BTreeMap<TenantName, (u64, Position)>,
    /// Lantern 0.3.0 stores the clock ranges of its generations here, by their `time_ms`.
    #[serde(default, skip_serializing)]
    pub(crate) time_ranges_ms: BTreeMap<u64, Range<u64>>,
}

impl ManifestVersions {
    pub(crate) fn insert_manifest(&mut self, manifest: &Manifest) {
        self.tenants
            .insert(manifest.tenant.clone(), (manifest.counter, manifest.checkpoint_position));
    }

    pub(crate) fn contains_tenant(&self, name: &TenantName) -> bool {
        self.tenants.contains_key(name)
    }

    /// Returns the time since which `objects` have had their positions, if these versions cover them all.
    pub(crate) fn find_completion_time(&self, objects: &ManifestObjects) -> Option<u64> {
        let is_covered = |manifest: Manifest| {
            self.tenants
                .get(&manifest.tenant)
                .is_some_and(|(_, position)| *position == manifest.checkpoint_position)
        };
        objects.iterate_manifests().all(is_covered).then_some(self.time_ms)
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

    /// Replaces the stored entries of the tenants in `versions`, which are complete since `time_ms`.
    pub(crate) async fn update_versions(
        &self,
        versions: ManifestVersions,
        time_ms: u64,
    ) -> Result<()> {
        loop {
            let (old, etag) = self.read_versions().await?;
            let mut new = old.clone();
            for (name, version) in &versions.tenants {
                if new.tenants.insert(name.clone(), *version) != Some(*version) {
                    new.time_ms = time_ms;
                }
            }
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
