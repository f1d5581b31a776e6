//! Earlier states of a backup. Each is one object with all manifests, and shares the tenants' runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::TenantName;
use lantern_bucket::{BucketError, SCAN_CONCURRENCY};
use lantern_log::{Manifest, format::decode_manifest, get_manifest_key};
use serde::{Deserialize, Serialize};

use crate::{
    Database,
    database::{PRIORITY, list_object_keys},
    is_unfinished_tombstone,
};

pub(crate) const GENERATION_PREFIX: &str = "generations/";

/// The state of a backup after one run.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    /// When its run ended. It has no later commit.
    pub time_ms: u64,
    /// The XXH3-64 of its object.
    checksum: u64,
    /// When its run may have ended, if that is uncertain.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) time_range_ms: Option<Range<u64>>,
    /// The last `--at` that selects it, if it outlives its successors.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) max_selection_time_ms: Option<u64>,
}

impl Generation {
    /// Returns what distinguishes this generation from all others.
    pub fn get_id(&self) -> (u64, u64) {
        (self.time_ms, self.checksum)
    }

    pub(crate) fn get_time_range_ms(&self) -> Range<u64> {
        self.time_range_ms.clone().unwrap_or(self.time_ms..self.time_ms)
    }

    /// Returns the key of this generation's object.
    pub fn format_key(&self) -> String {
        format!("{GENERATION_PREFIX}{}-{:016x}", self.time_ms, self.checksum)
    }

    /// Verifies and decodes the `bytes` of this generation's object.
    pub fn decode_object(&self, bytes: &[u8]) -> Result<ManifestObjects> {
        ensure!(twox_hash::XxHash3_64::oneshot(bytes) == self.checksum, "wrong checksum");
        Ok(ManifestObjects(postcard::from_bytes(bytes)?))
    }
}

/// The tenants of a backup. One that no run has finished has no manifest.
pub struct ManifestObjects(pub BTreeMap<TenantName, Option<Bytes>>);

impl ManifestObjects {
    pub(crate) fn list_names(&self) -> BTreeSet<TenantName> {
        self.0.keys().cloned().collect()
    }

    /// Returns the manifests that are neither missing nor damaged.
    pub(crate) fn iterate_manifests(&self) -> impl Iterator<Item = Manifest> {
        self.0.keys().flat_map(|name| self.decode_manifest(name))
    }

    /// Returns the objects that these manifests need. An unreadable one cannot be restored, and needs none.
    pub(crate) fn list_object_keys(&self) -> Result<BTreeSet<String>> {
        let mut keys = BTreeSet::new();
        for manifest in self.iterate_manifests() {
            keys.extend(list_object_keys(&manifest)?);
        }
        Ok(keys)
    }

    pub(crate) fn decode_manifest(&self, name: &TenantName) -> Result<Manifest> {
        let object = self.0.get(name).context("the backup has no such tenant")?.as_ref();
        let object =
            object.context("no backup run has finished this tenant, or its manifest is lost")?;
        decode_manifest(name, object).with_context(|| get_manifest_key(name))
    }
}

impl Database {
    /// Reads the present manifests of `tenants` in this backup, or of all if that is empty.
    pub(crate) async fn read_manifests(&self, tenants: &[TenantName]) -> Result<ManifestObjects> {
        let catalog = self.read_catalog().await?.context("the source is not a backup")?;
        // The catalog has no checksum and a listing may lag, so each completes the other.
        let names = match tenants {
            [] => {
                let listed_names = self.list_tenants(&catalog).await?;
                &(&catalog - &self.find_changed_names(&catalog, &listed_names).await?)
                    | &listed_names
            }
            _ => tenants.iter().cloned().collect(),
        };
        let (versions, _) = self.read_versions().await?;
        let reads = stream::iter(names).map(async |name| {
            let object = self.bucket.get(&get_manifest_key(&name), PRIORITY).await?;
            // A response's bytes would keep its receive buffer of 8 KiB or more.
            let bytes =
                object.map(|object| Bytes::copy_from_slice(&object.bytes)).filter(|bytes| {
                    !decode_manifest(&name, bytes)
                        .is_ok_and(|manifest| versions.is_reverted(&manifest))
                });
            anyhow::Ok((name, bytes))
        });
        let mut objects =
            ManifestObjects(reads.buffer_unordered(SCAN_CONCURRENCY).try_collect().await?);
        objects.0.retain(|name, object| object.is_some() || catalog.contains(name));
        for name in objects.list_names() {
            if objects.decode_manifest(&name).as_ref().is_ok_and(is_unfinished_tombstone) {
                objects.0.insert(name, None);
            }
        }
        Ok(objects)
    }

    /// Returns the tenants that a restore of this backup finds, without `known_names`.
    pub(crate) async fn list_other_tenants(
        &self,
        known_names: &BTreeSet<TenantName>,
    ) -> Result<BTreeSet<TenantName>> {
        let catalog = self.read_catalog().await?.context("the catalog is missing")?;
        let names = &(&catalog | &self.list_tenants(&catalog).await?) - known_names;
        if names.is_subset(&catalog) {
            return Ok(names);
        }
        Ok(self.read_manifests(&Vec::from_iter(names)).await?.list_names())
    }

    /// Stores `objects`, the manifests of this backup of `source`, as the generation of a run that
    /// has ended within `times_ms` on this host's clock.
    pub(crate) async fn write_generation(
        &self,
        source: &Database,
        objects: &ManifestObjects,
        times_ms: Range<u64>,
    ) -> Result<Generation> {
        let bytes = postcard::to_extend(&objects.0, Vec::new())?;
        let (host_time_ms, mut range_ms) = (self.get_unix_time_ms(), times_ms.clone());
        for database in [source, self] {
            let (min_time, max_time) = database.bucket.get_time_range().into_inner();
            if min_time < max_time {
                let earlier_ms = host_time_ms.saturating_sub(min_time.as_millis() as u64);
                let later_ms = (max_time.as_millis() as u64).saturating_sub(host_time_ms);
                range_ms.start = range_ms.start.min(times_ms.start.saturating_sub(earlier_ms));
                range_ms.end = range_ms.end.max(times_ms.end + later_ms);
            }
        }
        let generation = Generation {
            time_ms: times_ms.end,
            checksum: twox_hash::XxHash3_64::oneshot(&bytes),
            time_range_ms: (!range_ms.is_empty()).then_some(range_ms),
            max_selection_time_ms: None,
        };
        self.bucket.create_unique(&generation.format_key(), bytes, PRIORITY).await?;
        Ok(generation)
    }

    pub(crate) async fn read_generation(&self, generation: &Generation) -> Result<ManifestObjects> {
        let key = generation.format_key();
        let object = self.bucket.get(&key, PRIORITY).await?;
        let bytes = object.with_context(|| format!("object {key} is missing"))?.bytes;
        generation.decode_object(&bytes).with_context(|| format!("object {key} is damaged"))
    }

    /// Returns the objects that `generations` need. The inner error names a lost or damaged generation.
    pub(crate) async fn list_retained_keys(
        &self,
        generations: &[Generation],
    ) -> Result<Result<BTreeSet<String>>> {
        let mut keys = BTreeSet::new();
        for generation in generations {
            match self.read_generation(generation).await {
                Ok(objects) => keys.extend(objects.list_object_keys()?),
                Err(error) if error.is::<BucketError>() => return Err(error),
                Err(damage) => return Ok(Err(damage)),
            }
        }
        Ok(Ok(keys))
    }
}
