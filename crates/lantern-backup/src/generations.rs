//! Earlier states of a backup. Each is one object with all manifests, and shares the tenants' runs.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Position, TenantName, format_time_ms};
use lantern_bucket::BucketError;
use lantern_log::{Manifest, format::decode_manifest, get_manifest_key};
use serde::{Deserialize, Serialize};

use crate::{
    Database, TENANT_CONCURRENCY,
    database::{PRIORITY, list_object_keys},
    is_unfinished_tombstone,
    record::BackupRecord,
};

pub(crate) const GENERATION_PREFIX: &str = "generations/";

/// The state of a backup after one run.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Generation {
    /// When its run ended. It has no later commit.
    pub time_ms: u64,
    /// The XXH3-64 of its object.
    checksum: u64,
}

impl Generation {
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

    /// Returns the position of each readable manifest.
    pub(crate) fn list_positions(&self) -> BTreeMap<TenantName, Position> {
        let manifests = self.0.keys().flat_map(|name| self.decode_manifest(name));
        manifests.map(|manifest| (manifest.tenant, manifest.checkpoint_position)).collect()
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
                let listed_names = self.list_tenants().await?;
                &(&catalog - &self.find_changed_names(&catalog, &listed_names).await?)
                    | &listed_names
            }
            _ => tenants.iter().cloned().collect(),
        };
        let (versions, _) = self.read_versions().await?;
        let reads = stream::iter(names).map(async |name| {
            let object = self.bucket.get(&get_manifest_key(&name), PRIORITY).await?;
            let bytes = object.map(|object| object.bytes).filter(|bytes| {
                !decode_manifest(&name, bytes).is_ok_and(|manifest| versions.is_reverted(&manifest))
            });
            anyhow::Ok((name, bytes))
        });
        let mut objects =
            ManifestObjects(reads.buffer_unordered(TENANT_CONCURRENCY).try_collect().await?);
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
        let names = &(&catalog | &self.list_tenants().await?) - known_names;
        if names.is_subset(&catalog) {
            return Ok(names);
        }
        Ok(self.read_manifests(&Vec::from_iter(names)).await?.list_names())
    }

    /// Stores the present manifests of this backup of `source`. With `min_time_ms`, the generation
    /// is dated at the end of the run that copied them, if that is known and no earlier.
    pub(crate) async fn write_generation(
        &self,
        source: &Database,
        min_time_ms: Option<u64>,
    ) -> Result<Generation> {
        let objects = self.read_manifests(&[]).await?;
        self.raise_manifest_formats(&objects, source.select_manifest_format().await?).await?;
        let bytes = postcard::to_extend(&objects.0, Vec::new())?;
        let checksum = twox_hash::XxHash3_64::oneshot(&bytes);
        let mut generation = Generation { time_ms: self.get_unix_time_ms(), checksum };
        let (mut earlier_ms, mut later_ms) = (0, 0);
        for database in [source, self] {
            let (min_time, max_time) = database.bucket.get_time_range().into_inner();
            if min_time < max_time {
                earlier_ms =
                    earlier_ms.max(generation.time_ms.saturating_sub(min_time.as_millis() as u64));
                later_ms =
                    later_ms.max((max_time.as_millis() as u64).saturating_sub(generation.time_ms));
            }
        }
        if let Some(min_time_ms) = min_time_ms
            && let Some(time_ms) = self.read_versions().await?.0.find_completion_time(&objects)
            && (min_time_ms..generation.time_ms).contains(&time_ms)
        {
            generation.time_ms = time_ms;
        }
        self.bucket.create_unique(&generation.format_key(), bytes, PRIORITY).await?;
        if (earlier_ms, later_ms) != (0, 0) {
            let range_ms =
                generation.time_ms.saturating_sub(earlier_ms)..generation.time_ms + later_ms;
            self.write_time_range(generation.time_ms, range_ms).await?;
        }
        Ok(generation)
    }

    /// Returns the generation of `record` for `time_ms`, unless that depends on which clock was right.
    pub(crate) async fn select_generation(
        &self,
        record: &BackupRecord,
        time_ms: u64,
    ) -> Result<Generation> {
        let (generations, (versions, _)) = (&record.generations, self.read_versions().await?);
        if generations.iter().all(|old| old.time_ms != time_ms)
            && let Some(index) = generations
                .iter()
                .position(|old| versions.get_time_range_ms(old.time_ms).contains(&time_ms))
        {
            let alternative = generations[..index].last().map(|previous| {
                format!(", or --at {} for the one before", format_time_ms(previous.time_ms))
            });
            bail!(
                "a run may have ended before or after --at, because its host's clock differed from a store's; pass --at {} for that run{}",
                format_time_ms(generations[index].time_ms),
                alternative.unwrap_or_default()
            );
        }
        record.find_generation(time_ms).cloned()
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
            let objects = match self.read_generation(generation).await {
                Ok(objects) => objects,
                Err(error) if error.is::<BucketError>() => return Err(error),
                Err(damage) => return Ok(Err(damage)),
            };
            // A missing or damaged manifest cannot be restored, so it needs no objects.
            for manifest in objects.0.keys().flat_map(|name| objects.decode_manifest(name)) {
                keys.extend(list_object_keys(&manifest)?);
            }
        }
        Ok(Ok(keys))
    }
}
