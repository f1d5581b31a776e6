//! Copies the tenants of one backup run in groups: their checkpoints, their records, then their manifests.
//!
//! Each tenant's [`Tail`] fixes the position that its copy must reach. No tenant with a log is written
//! without one, however its checkpoints advance meanwhile.
//!
//! The owner may delete an object before it has been copied. The tenant is then tried again with the
//! same tail and its newer manifest, for which only the newer objects and fewer records are missing.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use anyhow::{Result, anyhow, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::{Position, TenantName};
use lantern_bucket::SCAN_CONCURRENCY;
use lantern_history::backup::{encode_backup_state, rename_checkpoint_objects};
use lantern_log::{
    Manifest, ManifestState, REVERTED_MANIFEST_PROBLEM, StoredManifest, check_loss_record,
    get_manifest_key, has_tenant_objects, is_reverted_manifest,
};
use lantern_tenant::ErasureScope;

use super::Backup;
use crate::{
    ManifestVersions, TENANT_CONCURRENCY,
    adoption::{create_empty_tombstone, is_empty_tombstone, is_unfinished_tombstone},
    database::{PRIORITY, list_object_keys},
    keys::{format_backup_key, format_source_key},
    record::ADOPTION_ADVICE,
    tail::{Tail, read_tails},
};

const MAX_ATTEMPT_COUNT: usize = 10;

/// Tenants without a shared stream are written in groups of this many, so an interrupted run keeps
/// all but one group of its work.
const MAX_GROUP_SIZE: usize = 5000;
const STRAY_NAME_MESSAGE: &str = "no run has copied this name, and the source no longer has it, so it is dropped from the backup; unless it came from a stray object, the source has lost that tenant";

/// The source has neither a manifest nor objects of a name.
#[derive(Debug)]
struct UnknownTenantError;

impl fmt::Display for UnknownTenantError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "the source has no such tenant; if the backup has it, {ADOPTION_ADVICE}")
    }
}

struct TenantBackup {
    name: TenantName,
    /// The backup's manifest, and the objects that the backup is known to have.
    old_manifest: Option<StoredManifest>,
    copied_keys: BTreeSet<String>,
    /// The source's manifest with the backup's keys, and the records after it; or the attempt's error.
    attempt: Result<(Manifest, Vec<(Position, Bytes)>)>,
    /// The records that the log had at some time during this run, once they have been read.
    tail: Option<Tail>,
    is_written: bool,
    /// Whether the backup had lost an object of `old_manifest`.
    has_lost_objects: bool,
    /// Whether the source may lack the name, which then gets an empty tombstone in the backup.
    may_be_absent: bool,
    /// Whether an earlier run has listed the name without copying it, and the source lists it no more.
    is_stray: bool,
}

impl TenantBackup {
    /// Returns whether the attempt has a manifest without a binding, whose checkpoint has every record.
    fn is_released(&self) -> bool {
        self.attempt.as_ref().is_ok_and(|(manifest, _)| manifest.binding.is_none())
    }
}

/// Returns whether each tenant was written. With `requires_source`, the source must have each.
pub(super) async fn back_up_tenants(
    backup: &Backup<'_>,
    names: BTreeSet<TenantName>,
    requires_source: bool,
    progress: &ProgressBar,
) -> Result<Vec<(TenantName, Result<bool>)>> {
    progress.set_length(progress.position() + names.len() as u64);
    let (mut results, mut catalog_names) = (Vec::new(), names.clone());
    let mut groups = BTreeMap::<_, Vec<TenantBackup>>::new();
    // A start reads from both buckets, and each bounds its own requests.
    let mut starts = stream::iter(&names)
        .map(async |name| (backup.start_tenant(name, requires_source).await, name))
        .buffer_unordered(2 * SCAN_CONCURRENCY);
    let mut start_count = 0;
    while let Some((result, name)) = starts.next().await {
        start_count += 1;
        progress.set_message(format!("{start_count} manifests read"));
        match result {
            Ok(tenant) => {
                let binding =
                    tenant.attempt.as_ref().ok().and_then(|(manifest, _)| manifest.binding);
                let stream =
                    binding.map(|binding| binding.stream).filter(|stream| !stream.is_dedicated());
                groups.entry(stream).or_default().push(tenant);
            }
            Err(error) => {
                if !(requires_source && backup.lists_tenants) || error.is::<UnknownTenantError>() {
                    catalog_names.remove(name);
                }
                results.push((name.clone(), Err(error)));
            }
        }
    }
    backup.verify_target_id().await?;
    // A restore then reports the tenants for which this run fails, or that it does not reach.
    backup.target.extend_catalog(catalog_names).await?;
    // A later adoption finds these names in the catalog, and its writes fail those of this run.
    backup.verify_target_id().await?;
    let (mut versions, mut finished_names) = (ManifestVersions::default(), Vec::new());
    // The tenants of one shared stream go together, so that it is read once and alone in memory.
    progress.set_message("");
    for mut group in
        groups.into_iter().flat_map(|(stream, group)| split_group(group, stream.is_some()))
    {
        for attempt_count in 1..=MAX_ATTEMPT_COUNT {
            backup.attempt_group(&mut group, attempt_count == 1, progress).await;
            let is_last = attempt_count == MAX_ATTEMPT_COUNT;
            for tenant in group.extract_if(.., |tenant| tenant.attempt.is_ok() || is_last) {
                if let (Ok(_), Some(manifest)) = (&tenant.attempt, &tenant.old_manifest) {
                    versions.insert_manifest(manifest);
                    finished_names.push(tenant.name.clone());
                }
                let result = tenant.attempt.and_then(|(manifest, _)| {
                    ensure!(
                        !(tenant.is_stray && is_empty_tombstone(&manifest)),
                        STRAY_NAME_MESSAGE
                    );
                    Ok(tenant.is_written)
                });
                results.push((tenant.name, result));
            }
        }
    }
    backup.target.update_versions(versions, backup.target.get_max_time_ms()).await?;
    backup.target.mark_finished(finished_names).await?;
    Ok(results)
}

/// Sorts `group` by name, and divides it unless its tenants share a stream.
fn split_group(
    mut group: Vec<TenantBackup>,
    has_shared_stream: bool,
) -> impl Iterator<Item = Vec<TenantBackup>> {
    group.sort_unstable_by(|left, right| left.name.cmp(&right.name));
    let (max_size, mut tenants) =
        (if has_shared_stream { usize::MAX } else { MAX_GROUP_SIZE }, group.into_iter());
    std::iter::repeat_with(move || Vec::from_iter(tenants.by_ref().take(max_size)))
        .take_while(|group| !group.is_empty())
}

/// Runs `step` for each tenant whose attempt has not failed.
async fn run_step(group: &mut [TenantBackup], step: impl AsyncFn(&mut TenantBackup) -> Result<()>) {
    // The step of a tenant with a binding may build a run from its records, which takes memory.
    let concurrency = if group.iter().all(TenantBackup::is_released) {
        SCAN_CONCURRENCY
    } else {
        TENANT_CONCURRENCY
    };
    let tenants = stream::iter(group.iter_mut().filter(|tenant| tenant.attempt.is_ok()));
    let step = &step;
    tenants
        .for_each_concurrent(concurrency, |tenant| async move {
            if let Err(error) = step(tenant).await {
                tenant.attempt = Err(error);
            }
        })
        .await;
}

impl Backup<'_> {
    /// An absent name gets a tombstone at position 0, above which the source may later create it.
    async fn read_source_manifest(
        &self,
        name: &TenantName,
        may_be_absent: bool,
    ) -> Result<Manifest> {
        let key = get_manifest_key(name);
        if let Some(manifest) = self.source.log.scan_manifest(name).await? {
            ensure!(
                !is_reverted_manifest(&self.source.bucket, &manifest, PRIORITY).await?,
                "object {key} of the source is damaged: {REVERTED_MANIFEST_PROBLEM}"
            );
            // The backup copies no rows of a deleted tenant.
            if manifest.state != ManifestState::Deleted {
                check_loss_record(&self.source.bucket, &manifest).await?;
            }
            return Ok(Manifest::clone(&manifest));
        }
        ensure!(
            !has_tenant_objects(&self.source.bucket, name, PRIORITY).await?,
            "object {key} of the source is missing"
        );
        ensure!(may_be_absent, UnknownTenantError);
        Ok(create_empty_tombstone(name))
    }

    async fn start_tenant(&self, name: &TenantName, requires_source: bool) -> Result<TenantBackup> {
        let old_manifest = self.target.log.scan_manifest(name).await?;
        let old_keys =
            old_manifest.as_deref().map(list_object_keys).transpose()?.unwrap_or_default();
        let mut copied_keys =
            self.target.filter_existing_keys(&old_keys - &self.listed_keys).await?;
        copied_keys.extend(&old_keys & &self.listed_keys);
        let was_deleted =
            old_manifest.as_ref().is_some_and(|old| old.state == ManifestState::Deleted);
        let is_stray = !requires_source
            && !self.adopts_target
            && old_manifest.is_none()
            && self.unfinished_names.contains(name);
        let may_be_absent = is_stray || (!requires_source && (self.adopts_target || was_deleted));
        Ok(TenantBackup {
            name: name.clone(),
            has_lost_objects: copied_keys != old_keys,
            may_be_absent,
            is_stray,
            copied_keys,
            old_manifest,
            attempt: Ok((self.read_source_manifest(name, may_be_absent).await?, Vec::new())),
            tail: None,
            is_written: false,
        })
    }

    async fn attempt_group(
        &self,
        group: &mut [TenantBackup],
        is_first_attempt: bool,
        progress: &ProgressBar,
    ) {
        // This copy may take long, so it precedes the tails, whose blobs then still exist afterwards.
        let copy_first = async |tenant: &mut TenantBackup| {
            let manifest = match &tenant.attempt {
                Ok((manifest, _)) if is_first_attempt && tenant.is_released() => {
                    Ok(manifest.clone())
                }
                _ => self.read_source_manifest(&tenant.name, tenant.may_be_absent).await,
            };
            self.start_attempt(tenant, manifest).await;
        };
        stream::iter(&mut *group).for_each_concurrent(SCAN_CONCURRENCY, copy_first).await;

        // A released manifest that this run has read has every commit from before the run.
        let mut open_tenants =
            Vec::from_iter(group.iter_mut().filter(|tenant| !tenant.is_released()));
        self.read_missing_tails(&mut open_tenants).await;
        let copy_again = async |tenant: &mut TenantBackup| {
            let manifest = self.read_source_manifest(&tenant.name, tenant.may_be_absent).await;
            self.start_attempt(tenant, manifest).await;
        };
        open_tenants.retain(|tenant| tenant.tail.is_some());
        stream::iter(open_tenants).for_each_concurrent(SCAN_CONCURRENCY, copy_again).await;

        let id_check = self.verify_source_id().await;
        run_step(group, async |tenant| {
            id_check.as_ref().map_err(|error| anyhow!("{error:#}"))?;
            self.resolve_records(tenant).await
        })
        .await;
        run_step(group, async |tenant| self.write_tenant(tenant).await.map(|()| progress.inc(1)))
            .await;
    }

    /// Gives each of `tenants` a tail unless it has one, or else fails its attempt.
    async fn read_missing_tails(&self, tenants: &mut [&mut TenantBackup]) {
        let mut tenants = Vec::from_iter(tenants.iter_mut().filter(|tenant| tenant.tail.is_none()));
        // The log may no longer have the records that follow the checkpoint which has been copied.
        let reads = stream::iter(&tenants)
            .map(|tenant| self.read_source_manifest(&tenant.name, tenant.may_be_absent));
        let manifests: Vec<_> = reads.buffered(SCAN_CONCURRENCY).collect().await;
        let mut tails = read_tails(&self.source.bucket, manifests.iter().flatten()).await;
        for (tenant, manifest) in tenants.iter_mut().zip(manifests) {
            let tail = manifest.and_then(|_| {
                let tails = tails.as_mut().map_err(|error| anyhow!("{error:#}"))?;
                Ok(tails.remove(&tenant.name).expect("each manifest has a result")?)
            });
            match tail {
                Ok(tail) => tenant.tail = Some(tail),
                Err(error) => tenant.attempt = Err(error),
            }
        }
    }

    /// Copies the checkpoint of `manifest`, and makes it the tenant's attempt.
    async fn start_attempt(&self, tenant: &mut TenantBackup, manifest: Result<Manifest>) {
        let copy = async { self.copy_checkpoint(tenant, manifest?).await };
        tenant.attempt = copy.await.map(|manifest| (manifest, Vec::new()));
    }

    async fn copy_checkpoint(
        &self,
        tenant: &mut TenantBackup,
        manifest: Manifest,
    ) -> Result<Manifest> {
        if manifest.state == ManifestState::Deleted {
            return Ok(manifest);
        }
        let old_manifest = tenant.old_manifest.as_deref();
        let old_keys = old_manifest.map(list_object_keys).transpose()?.into_iter().flatten();
        let old_keys = BTreeMap::from_iter(old_keys.map(|key| (format_source_key(&key), key)));
        let get_new_key = |key: &str| match old_keys.get(&format_source_key(key)) {
            Some(old_key) => old_key.clone(),
            None => format_backup_key(key, old_manifest.map(|old| old.counter)),
        };
        self.target
            .copy_objects(self.source, &manifest, &mut tenant.copied_keys, get_new_key)
            .await?;
        Ok(rename_checkpoint_objects(&manifest, get_new_key)?)
    }

    /// Adds the records of the tenant's tail to its attempt, whose manifest was read after that tail.
    async fn resolve_records(&self, tenant: &mut TenantBackup) -> Result<()> {
        let Ok((manifest, records)) = &mut tenant.attempt else { return Ok(()) };
        if manifest.binding.is_some() {
            let tail = tenant.tail.as_ref().expect("an attempt with a binding has a tail");
            let result = tail.resolve_records(&self.source.bucket, manifest).await;
            tenant.tail.take_if(|tail| tail.epoch != manifest.epoch);
            *records = result?;
        }
        Ok(())
    }

    /// Returns the backup's next manifest, or `None` if its present one is up to date.
    async fn build_manifest(&self, tenant: &TenantBackup) -> Result<Option<Manifest>> {
        let Ok((source, records)) = &tenant.attempt else { return Ok(None) };
        let position = Position(source.checkpoint_position.0 + records.len() as u64);
        let is_deleted = source.state == ManifestState::Deleted;
        // A tombstone keeps only the name's quotas.
        let tombstone_state = match is_deleted {
            true => {
                Some(self.target.context.encode_erased_state(source, ErasureScope::Name).await?)
            }
            false => None,
        };
        if let Some(old) = tenant.old_manifest.as_ref().filter(|_| !self.adopts_target) {
            ensure!(
                old.checkpoint_position <= position,
                "the backup is at position {}, and the source only at {position}; {ADOPTION_ADVICE}",
                old.checkpoint_position
            );
            // If the source has lost its newest segments, a later epoch has reused their positions.
            if (old.checkpoint_position, old.epoch, old.state == ManifestState::Deleted)
                == (position, source.epoch.next(), is_deleted)
                && !tenant.has_lost_objects
                && !is_unfinished_tombstone(old)
                && tombstone_state.as_ref().is_none_or(|state| *state == old.checkpoint_state)
                && list_object_keys(source)?.is_subset(&list_object_keys(old)?)
                && (!records.is_empty()
                    || list_object_keys(old)?.is_subset(&list_object_keys(source)?))
            {
                return Ok(None);
            }
        }
        if let Some(old) = &tenant.old_manifest
            && (old.state != ManifestState::Deleted || is_empty_tombstone(old))
            && (is_deleted || source.incarnation != old.incarnation)
        {
            self.source.refuse_pending_restore(source, old).await?;
        }
        let checkpoint_state = match tombstone_state {
            Some(state) => state,
            None => encode_backup_state(&self.target.context, source, records).await?,
        };
        let (epoch, source) = (source.epoch.next(), Manifest::clone(source));
        Ok(Some(Manifest { epoch, checkpoint_position: position, checkpoint_state, ..source }))
    }

    /// Stores the tenant's manifest, and collects the objects that it no longer needs.
    async fn write_tenant(&self, tenant: &mut TenantBackup) -> Result<()> {
        let new_manifest = self.build_manifest(tenant).await?;
        let (is_changed, old_manifest) = (new_manifest.is_some(), tenant.old_manifest.as_ref());
        let Some(manifest) = new_manifest.or(tenant.old_manifest.as_deref().cloned()) else {
            return Ok(());
        };
        let (keys, listed_keys) =
            (list_object_keys(&manifest)?, self.iterate_listed_keys(&tenant.name));
        let stored_keys = BTreeSet::from_iter(listed_keys.chain(&tenant.copied_keys).cloned());
        let mut unused_keys =
            &(&stored_keys - &keys) - self.retained_keys.as_ref().unwrap_or(&stored_keys);
        unused_keys.retain(|key| !self.record.deletions.contains_key(key));
        if !is_changed && unused_keys.is_empty() {
            return Ok(());
        }
        // Even an unchanged manifest is written, which fails a concurrent run that has copied those objects.
        let manifest = self.target.log.write_backup_manifest(old_manifest, manifest).await?;
        (tenant.old_manifest, tenant.copied_keys) = (Some(manifest), keys);
        tenant.is_written |= is_changed;
        self.unused_keys.borrow_mut().extend(unused_keys);
        Ok(())
    }
}
