//! Brings a backup up to date. It only reads the source, and needs no node.
//!
//! The owner may delete an object or trim a record before it has been copied. The tenant is then
//! tried again with its newer manifest, for which only the newer objects are missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::{Position, TenantName};
use lantern_bucket::ListRequest;
use lantern_cluster::MEMBER_LIST_KEY;
use lantern_log::{Manifest, ManifestState, StoredManifest};
use lantern_tenant::format_object_prefix;

use crate::{
    CATALOG_KEY, Database, TENANT_CONCURRENCY, TransferSummary,
    database::{PRIORITY, list_object_keys},
    tail::Tails,
};

const MAX_ATTEMPT_COUNT: usize = 10;

struct TenantBackup {
    name: TenantName,
    /// The backup's manifest, and the objects that the backup is known to have.
    old_manifest: Option<StoredManifest>,
    copied_keys: BTreeSet<String>,
    /// The source's manifest and the records after it, or why this attempt has failed.
    attempt: Result<(StoredManifest, Vec<(Position, Bytes)>)>,
    /// The distinct checkpoint positions that this run has read. A checkpoint begins after the one
    /// before it is published, so the third has every commit from before the first was read.
    seen_positions: BTreeSet<Position>,
    is_written: bool,
}

struct Backup<'a> {
    source: &'a Database,
    target: &'a Database,
}

/// Copies `tenants`, or all if that is empty, from `source` to the backup `target`. Each is at one
/// position, which includes every commit that was acknowledged before this call. The source
/// is listed again after `listing_lag`, in which its listings must come to show a new tenant.
pub async fn back_up_database(
    source: &Database,
    target: &Database,
    tenants: &[TenantName],
    listing_lag: Duration,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    let listing_deadline = tokio::time::sleep(listing_lag);
    if !target.contains_key(CATALOG_KEY).await? {
        let page = target.bucket.list_page(&ListRequest::new(""), PRIORITY).await?;
        ensure!(
            page.objects.is_empty() && !target.contains_key(MEMBER_LIST_KEY).await?,
            "the target is neither empty nor a backup"
        );
    }
    if !tenants.is_empty() {
        return target.summarize_results(
            back_up_tenants(source, target, tenants.iter().cloned().collect(), progress).await?,
        );
    }
    let names = source.list_tenants().await?;
    let mut results = back_up_tenants(source, target, names.clone(), progress).await?;
    listing_deadline.await;
    results.extend(
        back_up_tenants(source, target, &source.list_tenants().await? - &names, progress).await?,
    );
    ensure!(!results.is_empty(), "the source has no tenants under this prefix");
    target.summarize_results(results)
}

/// Returns whether each tenant was written.
async fn back_up_tenants(
    source: &Database,
    target: &Database,
    names: BTreeSet<TenantName>,
    progress: &ProgressBar,
) -> Result<Vec<(TenantName, Result<bool>)>> {
    progress.set_length(progress.position() + names.len() as u64);
    let (backup, mut results) = (Backup { source, target }, Vec::new());
    let mut groups = BTreeMap::<_, Vec<TenantBackup>>::new();
    let mut starts = stream::iter(&names)
        .map(|name| backup.start_tenant(name))
        .buffered(TENANT_CONCURRENCY)
        .zip(stream::iter(&names));
    while let Some((result, name)) = starts.next().await {
        match result {
            Ok(tenant) => {
                let binding =
                    tenant.attempt.as_ref().ok().and_then(|(manifest, _)| manifest.binding);
                let stream =
                    binding.map(|binding| binding.stream).filter(|stream| !stream.is_dedicated());
                groups.entry(stream).or_default().push(tenant);
            }
            Err(error) => results.push((name.clone(), Err(error))),
        }
    }
    // If this run is interrupted, a restore then reports the tenants that it has not reached.
    target
        .extend_catalog(groups.values().flatten().map(|tenant| tenant.name.clone()).collect())
        .await?;
    // The tenants of one shared stream go together, so that it is read once and alone in memory.
    for mut group in groups.into_values() {
        for attempt_count in 1..=MAX_ATTEMPT_COUNT {
            backup.attempt_group(&mut group, progress).await;
            let is_last = attempt_count == MAX_ATTEMPT_COUNT;
            for tenant in group.extract_if(.., |tenant| tenant.attempt.is_ok() || is_last) {
                results.push((tenant.name, tenant.attempt.map(|_| tenant.is_written)));
            }
        }
    }
    Ok(results)
}

/// Runs `step` for each tenant whose attempt has not failed.
async fn run_step(group: &mut [TenantBackup], step: impl AsyncFn(&mut TenantBackup) -> Result<()>) {
    let tenants = stream::iter(group.iter_mut().filter(|tenant| tenant.attempt.is_ok()));
    let step = &step;
    tenants
        .for_each_concurrent(TENANT_CONCURRENCY, |tenant| async move {
            if let Err(error) = step(tenant).await {
                tenant.attempt = Err(error);
            }
        })
        .await;
}

impl Backup<'_> {
    async fn read_source_manifest(&self, name: &TenantName) -> Result<StoredManifest> {
        self.source.log.read_manifest(name).await?.context("the source has no such tenant")
    }

    async fn start_tenant(&self, name: &TenantName) -> Result<TenantBackup> {
        let old_manifest = self.target.log.read_manifest(name).await?;
        Ok(TenantBackup {
            name: name.clone(),
            copied_keys: old_manifest
                .as_deref()
                .map(list_object_keys)
                .transpose()?
                .unwrap_or_default(),
            old_manifest,
            attempt: Ok((self.read_source_manifest(name).await?, Vec::new())),
            seen_positions: BTreeSet::new(),
            is_written: false,
        })
    }

    async fn attempt_group(&self, group: &mut [TenantBackup], progress: &ProgressBar) {
        // The first pass may take long. The second leaves checkpoints whose tails still exist.
        for _ in 0..2 {
            let copy_checkpoint = async |tenant: &mut TenantBackup| {
                tenant.attempt =
                    self.copy_checkpoint(tenant).await.map(|manifest| (manifest, Vec::new()));
            };
            stream::iter(&mut *group)
                .for_each_concurrent(TENANT_CONCURRENCY, copy_checkpoint)
                .await;
        }
        let manifests =
            group.iter().flat_map(|tenant| &tenant.attempt).map(|(manifest, _)| &**manifest);
        let tails = Tails::read_streams(&self.source.bucket, manifests).await;
        run_step(group, async |tenant| {
            self.read_records(tenant, tails.as_ref().map_err(|error| anyhow!("{error:#}"))?).await
        })
        .await;
        run_step(group, async |tenant| self.write_tenant(tenant).await.map(|()| progress.inc(1)))
            .await;
    }

    async fn copy_checkpoint(&self, tenant: &mut TenantBackup) -> Result<StoredManifest> {
        let manifest = self.read_source_manifest(&tenant.name).await?;
        tenant.seen_positions.insert(manifest.checkpoint_position);
        self.target
            .copy_objects(self.source, &manifest, &mut tenant.copied_keys, str::to_owned)
            .await?;
        Ok(manifest)
    }

    /// Moves the attempt to a state that is no older than the start of the backup.
    async fn read_records(&self, tenant: &mut TenantBackup, tails: &Tails) -> Result<()> {
        let Ok((manifest, records)) = &mut tenant.attempt else { return Ok(()) };
        if manifest.binding.is_none() || tenant.seen_positions.len() >= 3 {
            return Ok(());
        }
        *records = tails.resolve_records(&self.source.bucket, manifest).await?;
        // Only a checkpoint beyond these records can have let a later one be trimmed unseen.
        let last_position = Position(manifest.checkpoint_position.0 + records.len() as u64);
        let current = self.read_source_manifest(&tenant.name).await?;
        ensure!(
            current.checkpoint_position <= last_position,
            "its checkpoints keep overtaking the backup"
        );
        Ok(())
    }

    async fn write_tenant(&self, tenant: &mut TenantBackup) -> Result<()> {
        let Ok((source, records)) = &tenant.attempt else { return Ok(()) };
        let position = Position(source.checkpoint_position.0 + records.len() as u64);
        let is_deleted = source.state == ManifestState::Deleted;
        if let Some(old) = &tenant.old_manifest {
            ensure!(
                old.checkpoint_position <= position,
                "the backup is at position {}, and the source only at {position}; is it another database?",
                old.checkpoint_position
            );
            if (old.checkpoint_position, old.state == ManifestState::Deleted)
                == (position, is_deleted)
                && list_object_keys(source)?.is_subset(&list_object_keys(old)?)
                && (!records.is_empty()
                    || list_object_keys(old)?.is_subset(&list_object_keys(source)?))
            {
                return Ok(());
            }
        }
        let checkpoint_state = match is_deleted {
            true => Bytes::new(),
            false => self.target.context.encode_backup_state(source, records).await?,
        };
        let (epoch, source) = (source.epoch.next(), Manifest::clone(source));
        let manifest =
            Manifest { epoch, checkpoint_position: position, checkpoint_state, ..source };
        let listing =
            self.target.bucket.list(&format_object_prefix(&tenant.name), PRIORITY).await?;
        let manifest =
            self.target.log.write_unowned_manifest(tenant.old_manifest.as_ref(), manifest).await?;

        let mut old_keys = std::mem::replace(&mut tenant.copied_keys, list_object_keys(&manifest)?);
        (tenant.old_manifest, tenant.is_written) = (Some(manifest), true);
        old_keys.extend(listing.into_iter().map(|object| object.key));
        let unused_keys = Vec::from_iter(&old_keys - &tenant.copied_keys);
        Ok(self.target.bucket.delete_many(&unused_keys, PRIORITY).await?)
    }
}
