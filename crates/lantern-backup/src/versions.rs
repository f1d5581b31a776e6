//! Detects a lost manifest of a backup that a late write of an earlier run has recreated.
//!
//! One object has the version of each manifest after the last run. An entry that lags or is missing
//! detects less, but rejects no valid manifest.

use std::collections::BTreeMap;

use anyhow::Result;
use lantern_api::{Position, TenantName};
use lantern_bucket::Etag;
use lantern_log::Manifest;
use serde::{Deserialize, Serialize};

use crate::{Database, database::PRIORITY};

/// The key of a backup's [`ManifestVersions`].
pub const VERSIONS_KEY: &str = "versions.json";

/// The counter and the position of each tenant's manifest.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ManifestVersions(BTreeMap<TenantName, (u64, Position)>);

impl ManifestVersions {
    pub(crate) fn insert_manifest(&mut self, manifest: &Manifest) {
        self.0.insert(manifest.tenant.clone(), (manifest.counter, manifest.checkpoint_position));
    }

    /// Returns whether `manifest`, which was read after these versions, precedes its entry. Both
    /// values must be lower: a repair restarts the counter, and an adoption may lower the position.
    pub fn is_reverted(&self, manifest: &Manifest) -> bool {
        self.0.get(&manifest.tenant).is_some_and(|&(counter, position)| {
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

    /// Replaces the stored entries of the tenants in `versions`.
    pub(crate) async fn update_versions(&self, versions: ManifestVersions) -> Result<()> {
        let (old, etag) = self.read_versions().await?;
        let mut new = old.clone();
        new.0.extend(versions.0);
        if new != old {
            self.replace_object(VERSIONS_KEY, etag.as_ref(), serde_json::to_vec(&new)?).await?;
        }
        Ok(())
    }
}
