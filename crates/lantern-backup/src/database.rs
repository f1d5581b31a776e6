//! One side of a transfer, and the copying of objects to it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use lantern_api::TenantName;
use lantern_bucket::{Bucket, CasOutcome, Etag, Object, Priority};
use lantern_cache::{Cache, CacheOptions, verify_block};
use lantern_cluster::{BACKUP_TIME_KEY, read_database_id};
use lantern_history::backup::load_run_references;
use lantern_log::{Log, LogOptions, Manifest, ManifestState, NodeIdentity};
use lantern_runtime::Runtime;
use lantern_tenant::{TenantContext, TenantOptions};
use tokio::sync::Semaphore;

/// The lowest priority backs off first on a 503, which leaves the request limit to the cluster.
pub(crate) const PRIORITY: Priority = Priority::Background;

/// The bytes of the objects that are being copied. That is 32 of the largest, which have 16 MiB.
const MAX_COPY_BYTES: u64 = 512 << 20;

/// A smaller object counts with this size, so that at most 256 are copied at once.
const MIN_CHARGED_BYTES: u64 = 2 << 20;

/// The prefix of a database or of a backup.
pub struct Database {
    pub(crate) bucket: Bucket,
    pub(crate) log: Log,
    pub(crate) context: TenantContext,
    pub(crate) runtime: Runtime,
    /// It has one permit for each byte.
    copy_permits: Semaphore,
}

/// What a backup or a restore has done.
#[derive(Debug, Default)]
pub struct TransferSummary {
    pub written_tenant_count: usize,
    /// The tenants that the target had already.
    pub unchanged_tenant_count: usize,
    pub uploaded_bytes: u64,
}

impl Database {
    /// Makes no request.
    pub fn new(bucket: Bucket, runtime: &Runtime) -> Self {
        let identity = NodeIdentity { address: "backup".to_owned(), instance_id: 0 };
        let cache = Cache::new(bucket.clone(), runtime.clone(), CacheOptions::default());
        Self {
            log: Log::new(bucket.clone(), runtime.clone(), identity, LogOptions::default()),
            context: TenantContext::new(runtime.clone(), cache, TenantOptions::default()),
            bucket,
            runtime: runtime.clone(),
            copy_permits: Semaphore::new(MAX_COPY_BYTES as usize),
        }
    }

    /// Returns the time on this host's clock.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.runtime.get_unix_time().as_millis() as u64
    }

    /// Returns the later time of this host's clock and the store's, from which a deadline counts.
    pub(crate) fn get_max_time_ms(&self) -> u64 {
        self.bucket.get_unix_time().as_millis() as u64
    }

    /// Returns the earlier time of this host's clock and the store's, up to which deadlines have expired.
    pub(crate) fn get_min_time_ms(&self) -> u64 {
        self.bucket.get_expiry_cutoff().as_millis() as u64
    }

    /// Returns `None` until a node or a restore has started on this prefix.
    pub async fn read_id(&self) -> Result<Option<String>> {
        Ok(read_database_id(&self.bucket).await?)
    }

    /// Tells this database's nodes that a backup has every commit from before `time_ms`.
    pub async fn write_backup_time(&self, time_ms: u64) -> Result<()> {
        if self.read_id().await?.is_some() {
            let etag = self.bucket.get(BACKUP_TIME_KEY, PRIORITY).await?.map(|object| object.etag);
            self.replace_object(BACKUP_TIME_KEY, etag.as_ref(), time_ms.to_string().into()).await?;
        }
        Ok(())
    }

    pub(crate) async fn replace_object(
        &self,
        key: &str,
        expected: Option<&Etag>,
        bytes: Vec<u8>,
    ) -> Result<Etag> {
        match self.bucket.compare_and_swap(key, expected, bytes.into(), PRIORITY).await? {
            CasOutcome::Won(etag) => Ok(etag),
            _ => bail!("a concurrent backup has written object {key}"),
        }
    }

    /// Replaces `old_object`, which was read from `key`, unless it has `bytes`.
    pub(crate) async fn ensure_content(
        &self,
        key: &str,
        old_object: Option<Object>,
        bytes: Vec<u8>,
    ) -> Result<()> {
        if old_object.as_ref().is_none_or(|old| old.bytes != bytes) {
            self.replace_object(key, old_object.map(|old| old.etag).as_ref(), bytes).await?;
        }
        Ok(())
    }

    pub(crate) async fn list_keys(&self, prefix: &str) -> Result<BTreeSet<String>> {
        Ok(self.bucket.list(prefix, PRIORITY).await?.into_iter().map(|object| object.key).collect())
    }

    pub(crate) async fn contains_key(&self, key: &str) -> Result<bool> {
        Ok(self.bucket.get(key, PRIORITY).await?.is_some())
    }

    /// Returns those of `keys` whose objects exist.
    pub(crate) async fn filter_existing_keys(
        &self,
        keys: BTreeSet<String>,
    ) -> Result<BTreeSet<String>> {
        let reads = keys.iter().map(|key| self.bucket.get_range(key, 0..1, PRIORITY));
        let objects = try_join_all(reads).await?;
        Ok(keys.into_iter().zip(objects).filter_map(|(key, object)| object.map(|_| key)).collect())
    }

    /// Copies those objects of the checkpoint of `manifest` whose new keys `copied_keys` lacks, and adds them.
    pub(crate) async fn copy_objects(
        &self,
        source: &Database,
        manifest: &Manifest,
        copied_keys: &mut BTreeSet<String>,
        get_new_key: impl Fn(&str) -> String,
    ) -> Result<()> {
        let mut missing_keys = list_object_keys(manifest)?;
        missing_keys.retain(|key| !copied_keys.contains(&get_new_key(key)));
        // The objects of a staging tenant were verified on their way in, so the store copies them.
        if std::ptr::eq(self, source) {
            let key_pairs =
                missing_keys.iter().map(|key| (key.clone(), get_new_key(key))).collect();
            if let Some(key) = self.bucket.copy_objects(key_pairs, PRIORITY).await?.pop() {
                bail!("object {key} is missing");
            }
            copied_keys.extend(missing_keys.iter().map(|key| get_new_key(key)));
            return Ok(());
        }
        let store_object = async |key: String, bytes: Bytes| {
            let new_key = get_new_key(&key);
            self.bucket.create_unique(&new_key, bytes, PRIORITY).await?;
            Ok(new_key)
        };
        let results = source.map_verified_objects(manifest, missing_keys, store_object).await?;
        copied_keys.extend(results.iter().flatten().cloned());
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    /// Fails unless every object of the checkpoint of `manifest` exists and has the right checksums.
    pub(crate) async fn verify_objects(&self, manifest: &Manifest) -> Result<()> {
        let keys = list_object_keys(manifest)?;
        self.map_verified_objects(manifest, keys, async |_, _| Ok(())).await?.into_iter().collect()
    }

    /// Downloads those objects of the checkpoint of `manifest` that have `keys`, checks their
    /// checksums, and passes each key with its bytes to `consume_object`.
    async fn map_verified_objects<T>(
        &self,
        manifest: &Manifest,
        keys: BTreeSet<String>,
        consume_object: impl AsyncFn(String, Bytes) -> Result<T>,
    ) -> Result<Vec<Result<T>>> {
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let runs = load_run_references(&self.context, manifest).await?;
        let run_objects = BTreeMap::from_iter(runs.iter().flat_map(|run| {
            run.get_object_keys().enumerate().map(move |(index, key)| (key, (run, index)))
        }));
        let objects = TenantContext::list_checkpoint_objects(&manifest.checkpoint_state)?;
        let sizes = BTreeMap::from_iter(
            objects.iter().map(|object| (object.handle.get_key(), object.handle.get_size())),
        );
        let map_object = async |key: String| {
            let size = sizes[key.as_str()];
            let charged_bytes = size.clamp(MIN_CHARGED_BYTES, MAX_COPY_BYTES);
            let _permit = self.copy_permits.acquire_many(charged_bytes as u32).await?;
            let object = self.bucket.get_with_size(&key, size, PRIORITY).await?;
            let bytes = object.with_context(|| format!("object {key} is missing"))?.bytes;
            match run_objects.get(&key) {
                Some((run, object_index)) => run.verify_object(*object_index, &bytes)?,
                // The dead marks are one block.
                None => ensure!(
                    verify_block(bytes.clone()).is_some(),
                    "object {key} has a wrong checksum"
                ),
            }
            consume_object(key, bytes).await
        };
        Ok(join_all(keys.into_iter().map(&map_object)).await)
    }

    /// Takes whether each tenant was written, and the bytes uploaded before. Fails if any of them failed.
    pub(crate) fn summarize_results(
        &self,
        results: Vec<(TenantName, Result<bool>)>,
        start_bytes: u64,
    ) -> Result<TransferSummary> {
        let uploaded_bytes = self.bucket.get_metrics().uploaded_bytes - start_bytes;
        let (mut summary, mut failures) =
            (TransferSummary { uploaded_bytes, ..Default::default() }, Vec::new());
        for (tenant, result) in &results {
            match result {
                Ok(true) => summary.written_tenant_count += 1,
                Ok(false) => summary.unchanged_tenant_count += 1,
                Err(error) => failures.push(format!("{tenant}: {error:#}")),
            }
        }
        if !failures.is_empty() {
            bail!(
                "{} of {} tenants failed:\n{}",
                failures.len(),
                results.len(),
                failures.join("\n")
            );
        }
        Ok(summary)
    }
}

pub(crate) fn list_failed_tenants(results: &[(TenantName, Result<bool>)]) -> BTreeSet<TenantName> {
    results.iter().filter(|(_, result)| result.is_err()).map(|(name, _)| name.clone()).collect()
}

/// Returns the objects of the tenant's present state.
pub(crate) fn list_object_keys(manifest: &Manifest) -> Result<BTreeSet<String>> {
    if manifest.state == ManifestState::Deleted {
        return Ok(BTreeSet::new());
    }
    let objects = TenantContext::list_checkpoint_objects(&manifest.checkpoint_state)?;
    Ok(objects.iter().map(|object| object.handle.get_key().to_owned()).collect())
}
