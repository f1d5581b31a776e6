//! Brings a backup up to date. It only reads the source, and needs no node.
//!
//! The owner may delete an object or trim a record before it has been copied. The tenant is then
//! tried again with its newer manifest, for which only the newer objects are missing.

use std::{
    cell::RefCell,
    collections::{BTreeMap, BTreeSet},
    fmt,
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::{Position, TenantName, format_time_ms};
use lantern_bucket::{Etag, SCAN_CONCURRENCY};
use lantern_cluster::read_database_id;
use lantern_history::backup::{encode_backup_state, rename_checkpoint_objects};
use lantern_log::{
    Manifest, ManifestState, REVERTED_MANIFEST_PROBLEM, StoredManifest, get_manifest_key,
    has_tenant_objects, is_reverted_manifest,
};
use lantern_tenant::{ErasureScope, format_object_prefix};

use crate::{
    Database, ManifestVersions, TENANT_CONCURRENCY, TransferSummary,
    adoption::{create_empty_tombstone, is_empty_tombstone, is_unfinished_tombstone},
    database::{PRIORITY, list_failed_tenants, list_object_keys},
    generations::GENERATION_PREFIX,
    keys::{format_backup_key, format_source_key},
    record::{ADOPTION_ADVICE, BackupRecord, EMPTY_SOURCE_MESSAGE},
    tail::Tails,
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
    /// The distinct checkpoint positions that this run has read. A checkpoint begins after the one
    /// before it is published, so the third has every commit from before the first was read.
    seen_positions: BTreeSet<Position>,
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

/// The parameters of [`back_up_database`].
#[derive(Clone, Default)]
pub struct BackupOptions {
    /// The tenants to copy, or all if this is empty.
    pub tenants: Vec<TenantName>,
    /// The source is listed again after this time, in which its listings must come to show a new tenant.
    pub listing_lag: Duration,
    /// Whether a backup of another database becomes that of the source.
    pub adopts_target: bool,
    /// How long a replaced generation is kept. `None` keeps the last value, or a day at first.
    pub retention: Option<Duration>,
}

struct Backup<'a> {
    source: &'a Database,
    target: &'a Database,
    record: BackupRecord,
    record_etag: Etag,
    adopts_target: bool,
    /// Whether the names come from listings. One from `--tenant` may be mistyped.
    lists_tenants: bool,
    /// The target's objects at the start, with those that an interrupted run has left.
    listed_keys: BTreeSet<String>,
    /// The objects of the generations. While one is unreadable, it may need any object.
    retained_keys: Result<BTreeSet<String>>,
    /// The names that no earlier run has finished.
    unfinished_names: BTreeSet<TenantName>,
    /// The objects that this run adds to the deletion queue at its end.
    unused_keys: RefCell<BTreeSet<String>>,
}

/// Copies tenants from `source` to the backup `target`. Each is at one position, which includes
/// every commit that was acknowledged before this call.
pub async fn back_up_database(
    source: &Database,
    target: &Database,
    options: &BackupOptions,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    let listing_deadline = tokio::time::sleep(options.listing_lag);
    let (mut record, record_etag, catalog) =
        BackupRecord::start_run(source, target, options).await?;
    let list_source = async {
        if options.tenants.is_empty() {
            source.list_tenants(&catalog).await
        } else {
            Ok(BTreeSet::new())
        }
    };
    let (listed_keys, mut unused_keys, names) = futures::try_join!(
        target.list_run_keys(&catalog),
        target.list_keys(GENERATION_PREFIX),
        list_source
    )?;
    record.deletions.remove_deleted_keys(&(&listed_keys | &unused_keys), record.start_time_ms);
    for generation in &record.generations {
        unused_keys.remove(&generation.format_key());
    }
    let mut backup = Backup {
        listed_keys,
        retained_keys: target.list_retained_keys(&record.generations).await?,
        unfinished_names: target.read_unfinished_tenants().await?,
        unused_keys: unused_keys.into(),
        adopts_target: options.adopts_target || record.is_adopting,
        lists_tenants: options.tenants.is_empty(),
        source,
        target,
        record,
        record_etag,
    };
    let start_bytes = target.bucket.get_metrics().uploaded_bytes;
    let (mut results, mut source_names) =
        (Vec::new(), BTreeSet::from_iter(options.tenants.clone()));
    if options.tenants.is_empty() {
        results.extend(back_up_tenants(&backup, names.clone(), true, progress).await?);
        listing_deadline.await;
        let (incomplete_names, later_names) = futures::try_join!(
            backup.find_lost_objects(&names - &list_failed_tenants(&results)),
            source.list_tenants(&names)
        )?;
        results.retain(|(name, _)| !incomplete_names.contains(name));
        let new_names = &(&later_names - &names) | &incomplete_names;
        results.extend(back_up_tenants(&backup, new_names, true, progress).await?);
        ensure!(!results.is_empty(), EMPTY_SOURCE_MESSAGE);
        source_names = results.iter().map(|(name, _)| name.clone()).collect();
        let other_names = target.list_other_tenants(&source_names).await?;
        results.extend(back_up_tenants(&backup, other_names, false, progress).await?);
    } else {
        // This run does not wait for the listing lag, so it looks each object up.
        let keys = source_names.iter().flat_map(|name| backup.iterate_listed_keys(name));
        backup.listed_keys = target.filter_existing_keys(keys.cloned().collect()).await?;
        results.extend(back_up_tenants(&backup, source_names.clone(), true, progress).await?);
    }
    let failed_names = list_failed_tenants(&results);
    let summary = target.summarize_results(results, start_bytes);
    if let (true, Err(error)) = (backup.record.is_adopting, &summary) {
        if source_names.is_subset(&failed_names) {
            return summary;
        }
        let time = backup.finish_partial_adoption(failed_names).await.context(error.to_string())?;
        bail!("{error}\nthe others are adopted; the replaced database's copy is at --at {time}");
    }
    // A tenant that has failed stays at its old state, and must not cost the others a generation.
    let completion = backup.finish_run().await;
    let summary = summary.and_then(|summary| completion.map(|()| summary))?;
    source.read_pending_restores().await.map_err(|error| {
        anyhow!("in the source: {error:#}\nthe tenants are copied, but no run can copy a deletion")
    })?;
    backup.retained_keys.map(|_| summary).map_err(|damage| {
        anyhow!("{damage:#}\nthe tenants are copied, but no run deletes objects until that generation is put back or has expired")
    })
}

/// Returns whether each tenant was written. With `requires_source`, the source must have each.
async fn back_up_tenants(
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
    fn iterate_listed_keys(&self, name: &TenantName) -> impl Iterator<Item = &String> {
        let prefix = format_object_prefix(name);
        self.listed_keys.range(prefix.clone()..).take_while(move |key| key.starts_with(&prefix))
    }

    /// Removes from `listed_keys` what a new listing lacks, since the first may have been stale.
    /// Returns those of `names` whose manifests need such an object.
    async fn find_lost_objects(
        &mut self,
        mut names: BTreeSet<TenantName>,
    ) -> Result<BTreeSet<TenantName>> {
        let lost_keys = &self.listed_keys - &self.target.list_run_keys(&names).await?;
        names.retain(|name| self.iterate_listed_keys(name).any(|key| lost_keys.contains(key)));
        self.listed_keys.retain(|key| !lost_keys.contains(key));
        if !names.is_empty() {
            let manifests = self.target.read_manifests(&Vec::from_iter(names.clone())).await?;
            names.retain(|name| {
                let keys = manifests
                    .decode_manifest(name)
                    .and_then(|manifest| list_object_keys(&manifest));
                !keys.is_ok_and(|keys| keys.is_disjoint(&lost_keys))
            });
        }
        Ok(names)
    }

    /// Reads the tails of `manifests`, and then checks that the source is still the same database.
    async fn read_tails(&self, manifests: impl Iterator<Item = &Manifest>) -> Result<Tails> {
        let tails = Tails::read_streams(&self.source.bucket, manifests).await?;
        self.verify_source_id().await?;
        Ok(tails)
    }

    /// Completes an adoption without `failed_names`. Returns the time of the replaced generation.
    async fn finish_partial_adoption(
        &mut self,
        failed_names: BTreeSet<TenantName>,
    ) -> Result<String> {
        self.verify_source_id().await?;
        ensure!(
            self.target.read_record().await?.0.nonce == self.record.nonce,
            "a later run has continued the adoption"
        );
        let generation =
            self.record.generations.last_mut().context("the adoption has no generation")?;
        self.target.reset_tenants(failed_names, generation).await?;
        generation.max_selection_time_ms = Some(generation.time_ms);
        let time = format_time_ms(generation.time_ms);
        self.finish_run().await.map(|()| time)
    }

    /// Stores the backup's present state as a generation, completes an adoption, and queues the unused
    /// objects. It then deletes those whose delay has passed. It fails if a later run has started.
    async fn finish_run(&mut self) -> Result<()> {
        let Self { source, target, record, .. } = self;
        let objects = target.read_manifests(&[]).await?;
        let time_ms = target.get_unix_time_ms();
        let generation = target.write_generation(source, &objects, time_ms..time_ms).await?;
        let mut used_keys = objects.list_object_keys()?;
        used_keys.insert(generation.format_key());
        record.generations.push(generation);
        record.is_adopting = false;
        let time_ms = target.get_max_time_ms().max(source.get_max_time_ms());
        record.deletions.insert_keys(self.unused_keys.take(), time_ms);
        record.deletions.remove_used_keys(&used_keys);
        if let Ok(retained_keys) = &self.retained_keys {
            record.deletions.remove_used_keys(retained_keys);
        }
        target.write_record(record, Some(&self.record_etag)).await?;
        if self.retained_keys.is_ok() {
            let due_keys = record.deletions.list_due_keys(record.start_time_ms);
            target.bucket.delete_many(&due_keys, PRIORITY).await?;
        }
        Ok(())
    }

    async fn verify_source_id(&self) -> Result<()> {
        ensure!(
            read_database_id(&self.source.bucket).await? == self.record.database_id,
            "the source's database id has changed during the backup"
        );
        Ok(())
    }

    async fn verify_target_id(&self) -> Result<()> {
        ensure!(
            self.target.read_record().await?.0.database_id == self.record.database_id,
            "another database has taken the backup with --adopt"
        );
        Ok(())
    }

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
            seen_positions: BTreeSet::new(),
            is_written: false,
        })
    }

    async fn attempt_group(
        &self,
        group: &mut [TenantBackup],
        is_first_attempt: bool,
        progress: &ProgressBar,
    ) {
        // The first pass may take long. The second leaves checkpoints whose tails still exist.
        for is_first_pass in [true, false] {
            let copy_checkpoint = async |tenant: &mut TenantBackup| {
                // A released manifest that this run has read has every commit from before the run.
                let manifest = match &tenant.attempt {
                    Ok(_) if tenant.is_released() && !is_first_pass => return,
                    Ok((manifest, _)) if tenant.is_released() && is_first_attempt => {
                        Ok(manifest.clone())
                    }
                    _ => self.read_source_manifest(&tenant.name, tenant.may_be_absent).await,
                };
                let copy = async { self.copy_checkpoint(tenant, manifest?).await };
                tenant.attempt = copy.await.map(|manifest| (manifest, Vec::new()));
            };
            stream::iter(&mut *group).for_each_concurrent(SCAN_CONCURRENCY, copy_checkpoint).await;
        }
        let manifests =
            group.iter().flat_map(|tenant| &tenant.attempt).map(|(manifest, _)| manifest);
        let tails = self.read_tails(manifests).await;
        run_step(group, async |tenant| {
            self.read_records(tenant, tails.as_ref().map_err(|error| anyhow!("{error:#}"))?).await
        })
        .await;
        run_step(group, async |tenant| self.write_tenant(tenant).await.map(|()| progress.inc(1)))
            .await;
    }

    async fn copy_checkpoint(
        &self,
        tenant: &mut TenantBackup,
        manifest: Manifest,
    ) -> Result<Manifest> {
        tenant.seen_positions.insert(manifest.checkpoint_position);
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

    /// Moves the attempt to a state that is no older than the start of the backup.
    async fn read_records(&self, tenant: &mut TenantBackup, tails: &Tails) -> Result<()> {
        let Ok((manifest, records)) = &mut tenant.attempt else { return Ok(()) };
        if manifest.binding.is_none() || tenant.seen_positions.len() >= 3 {
            return Ok(());
        }
        *records = tails.resolve_records(&self.source.bucket, manifest).await?;
        // Only a checkpoint beyond these records can have let a later one be trimmed unseen.
        let last_position = Position(manifest.checkpoint_position.0 + records.len() as u64);
        let current = self.read_source_manifest(&tenant.name, false).await?;
        ensure!(
            current.checkpoint_position <= last_position,
            "its checkpoints keep overtaking the backup"
        );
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
