//! Brings tenants back from a backup.
//!
//! Clients have seen positions that the backup lacks. A restored tenant starts far above them, so
//! no position gets a second meaning and every `min_position` has been reached.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::{Epoch, Position, TenantName, format_time_ms};
use lantern_bucket::BucketError;
use lantern_cluster::{MEMBER_LIST_KEY, read_database_id};
use lantern_log::{LogError, Manifest, ManifestState, format::decode_manifest, get_manifest_key};
use lantern_tenant::{TenantContext, format_copied_key, has_history};

use crate::{
    Database, ManifestObjects, TENANT_CONCURRENCY, TransferSummary,
    claim::{RestoreClaim, format_hash},
    database::{PRIORITY, list_failed_tenants, list_object_keys},
    held_copies::get_copy_position,
    holds::{HOLD_DURATION, Hold},
    is_unfinished_tombstone,
    origin::{ClockOffsets, MAX_CLOCK_SKEW_MS},
    pending_restores::PendingRestore,
    record::BackupRecord,
};

const EARLIER_RELEASE_RISK: &str = "the `backup` of an earlier release would delete the copy";

/// The parameters of [`restore_database`].
#[derive(Default)]
pub struct RestoreOptions {
    pub tenants: Vec<TenantName>,
    /// The name that the only one of `tenants` gets.
    pub new_name: Option<TenantName>,
    /// Selects the generation that was the newest at this Unix time.
    pub time_ms: Option<u64>,
    /// Selects the newest or the held copy of the only one of `tenants`.
    pub position: Option<Position>,
}

/// Copies `tenants` from `backup` to `target`, whose cluster may be running. Without `tenants`, it
/// copies all of them to a prefix that no node has used, and continues an interrupted restore.
/// No node starts on a new database until this has succeeded.
pub async fn restore_database(
    backup: &Database,
    target: &Database,
    RestoreOptions { tenants, new_name, time_ms, position: selected_position }: &RestoreOptions,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    ensure!(new_name.is_none() || tenants.len() == 1, "--as needs exactly one --tenant");
    let new_name = &new_name.clone().filter(|name| !tenants.contains(name));
    let start_time_ms = target.get_unix_time_ms();
    // The newest state stays restorable if the record is damaged.
    let record = match backup.read_record().await {
        Err(error) if error.is::<BucketError>() => return Err(error),
        result => result.map(|(record, _)| record),
    };
    let backup_time_ms = match &record {
        Ok(record) if record.start_time_ms > 0 => record.start_time_ms,
        _ => target.get_unix_time_ms(),
    };
    ensure!(
        backup_time_ms <= target.get_unix_time_ms() + MAX_CLOCK_SKEW_MS,
        "this host's clock, from which new positions derive, is before the backup's time, {}",
        format_time_ms(backup_time_ms)
    );
    let database_id = record.as_ref().ok().and_then(|record| record.database_id.clone());
    // Build `4e462dd` may be running on a backup with such a record.
    let version_3_record = (record.as_ref().ok().cloned())
        .filter(|record| record.database_id.is_some() && record.checksum.is_none());
    let generation = match time_ms {
        Some(time_ms) => Some(backup.select_generation(&record?, *time_ms).await?),
        None => record
            .ok()
            .filter(BackupRecord::is_adopting)
            .and_then(|mut record| record.generations.pop()),
    };
    let mut manifests = match &generation {
        Some(generation) => backup.read_generation(generation).await?,
        None => backup.read_manifests(tenants).await?,
    };
    ensure!(
        backup.read_record().await.ok().and_then(|(record, _)| record.database_id) == database_id,
        "the backup's database has changed meanwhile; run the restore again"
    );
    ensure!(target.read_catalog().await?.is_none(), "the target is a backup");
    let selected_names = BTreeSet::from_iter(tenants.iter().cloned());
    let (mut newest_positions, mut selects_held_copy) = (manifests.list_positions(), false);
    if let Some(position) = *selected_position {
        let ([name], None) = (tenants.as_slice(), time_ms) else {
            bail!("--position needs exactly one --tenant, and no --at")
        };
        let newest_position = find_copy_position(&manifests, name);
        if newest_position.as_ref().ok() != Some(&position) {
            let bytes = backup.read_held_manifest(name, position).await?.with_context(|| {
                let newest = match newest_position {
                    Ok(newest_position) => format!("its newest is at {newest_position}"),
                    Err(error) => format!("{error:#}"),
                };
                format!("{name}: the backup has no copy at --position {position}; {newest}")
            })?;
            manifests.0.insert(name.clone(), Some(bytes));
            newest_positions.entry(name.clone()).or_insert(position);
            selects_held_copy = true;
        }
    }
    for name in &selected_names {
        let Err(error) = find_copy_position(&manifests, name) else { continue };
        let stored = target.read_undamaged_restores().await?.unwrap_or_default();
        let positions = stored.list_held_positions(name, Position(0));
        let positions = backup.filter_held_copies(name, &positions).await?;
        ensure!(
            positions.is_empty() || generation.is_some(),
            "{name}: {error:#}; restore this tenant alone, with {}",
            format_held_choices(&positions)
        );
        return Err(error.context(name.clone()));
    }
    let mut command_hash = format_hash(&(&database_id, &generation, &selected_names, new_name))?;
    if let Some(position) = selected_position {
        command_hash = format_hash(&(command_hash, position))?;
    }
    let content_hash = format_hash(&(&command_hash, &manifests.0))?;
    let names = if tenants.is_empty() { manifests.list_names() } else { selected_names };
    ensure!(!names.is_empty(), "the backup has no tenants");

    let mut offsets = ClockOffsets::default();
    offsets.add_manifests(&manifests, backup_time_ms);
    if generation.is_some() || new_name.is_some() || selected_position.is_some() {
        let names = Vec::from_iter(tenants.iter().chain(new_name).cloned());
        offsets.add_manifests(&backup.read_manifests(&names).await?, backup_time_ms);
    }

    let claim = RestoreClaim::claim_prefix(target, &command_hash).await?;
    let target_id = read_database_id(&target.bucket).await?;
    if claim.is_none() {
        if target_id.as_ref().is_some_and(|id| id.starts_with(&content_hash))
            && !target.contains_key(MEMBER_LIST_KEY).await?
        {
            let checks = stream::iter(names).map(async |name| {
                let new_name = new_name.as_ref().unwrap_or(&name);
                let result = check_restored_tenant(target, &manifests, &name, new_name).await;
                (name, result.map(|()| false))
            });
            let results = checks.buffer_unordered(TENANT_CONCURRENCY).collect().await;
            return target.summarize_results(results, 0);
        }
        ensure!(
            !tenants.is_empty(),
            "the target holds a database; restore into an empty prefix, or name a tenant with --tenant"
        );
    } else {
        if !tenants.is_empty() {
            offsets.add_manifests(&backup.read_manifests(&[]).await?, backup_time_ms);
        }
        // A node starts a name without a manifest at the clock, with no offset.
        for name in offsets.list_names() {
            if target.log.read_manifest(name).await?.is_none() {
                let (position, epoch) = offsets.compute_origin(&target.log, name);
                target.log.reserve_name(name, None, position, epoch).await?;
            }
        }
    }
    let compute_origin = |source: &Manifest| {
        let [origin, new_origin] = [&source.tenant, new_name.as_ref().unwrap_or(&source.tenant)]
            .map(|name| offsets.compute_origin(&target.log, name));
        let (position, epoch) = origin.max(new_origin);
        (position.max(source.checkpoint_position), epoch.max(source.epoch))
    };
    let mut plans = BTreeMap::new();
    let mut hold = Hold {
        command_hash: command_hash.clone(),
        expiry_time_ms: target.get_max_time_ms() + HOLD_DURATION.as_millis() as u64,
        tenants: BTreeSet::new(),
        generation: generation.clone(),
        failed_tenants: BTreeSet::new(),
        has_new_name: new_name.is_some(),
    };
    // Only the backups of `target` read its holds, and one without an id may become such a backup.
    let holds_copies = generation.is_none() && (target_id == database_id || database_id.is_none());
    // The selected copies that no earlier command holds.
    let mut new_positions = BTreeMap::new();
    if claim.is_none() {
        let (stored, write_version) =
            (target.read_pending_restores().await?, target.read_write_version().await?);
        let list_held_positions = |name: &TenantName| match holds_copies {
            true => stored.list_held_positions(name, newest_positions[name]),
            false => BTreeSet::new(),
        };
        let (mut held_positions, mut older_copies) = (manifests.list_positions(), BTreeMap::new());
        for (name, position) in held_positions.iter().filter(|_| selected_position.is_none()) {
            let positions = &list_held_positions(name) - &[*position].into();
            older_copies.insert(name.clone(), backup.filter_held_copies(name, &positions).await?);
        }
        // No purge depends on a command with a new name, or on one that asks for `--position`.
        held_positions.retain(|name, _| {
            holds_copies
                && new_name.is_none()
                && older_copies.get(name).is_none_or(BTreeSet::is_empty)
        });
        new_positions = held_positions.clone();
        new_positions.retain(|name, position| !list_held_positions(name).contains(position));
        // Only the last entry of a name can have restored it.
        let last_restores = BTreeMap::from_iter(stored.restores.iter().map(|old| (&old.name, old)));
        let mut old_restores = Vec::from_iter(last_restores.into_values().cloned());
        // Once the backup has later commits of a restored tenant, the same command asks for another state.
        old_restores.retain(|old| {
            (newest_positions.get(&old.source_name))
                .is_some_and(|newest| [old.source_position, old.position.next()].contains(newest))
        });
        let reads = stream::iter(names.clone()).map(async |name| {
            let source = manifests.decode_manifest(&name)?;
            let restore = PendingRestore {
                command_hash: command_hash.clone(),
                name: new_name.as_ref().unwrap_or(&name).clone(),
                position: compute_origin(&source).0,
                source_position: newest_positions[&name],
                source_name: name.clone(),
                tombstone_positions: Vec::new(),
            };
            let plan = async {
                if let Some(stored_positions) = older_copies.get(&name) {
                    let (positions, has_new_name) = (list_held_positions(&name), new_name.is_some());
                    check_newest_copy(&source, &positions, stored_positions, has_new_name, progress)?;
                }
                let min_version = TenantContext::get_min_write_version(&source)?;
                if let Some(version) = write_version.filter(|version| *version < min_version) {
                    bail!(
                        "the copy needs write version {min_version}, and the target has {version}; upgrade its nodes first"
                    );
                }
                plan_restore(target, restore, &old_restores, generation.is_some()).await
            };
            let plan = plan.await.unwrap_or_else(|error| TenantPlan::Failed(format!("{error:#}")));
            anyhow::Ok((name, plan))
        });
        plans = reads.buffer_unordered(TENANT_CONCURRENCY).try_collect().await?;
        let restores = Vec::from_iter(plans.values().filter_map(|plan| match plan {
            TenantPlan::Pending(restore) => Some(restore.clone()),
            _ => None,
        }));
        if generation.is_none() {
            let unguarded_plans = plans.iter().filter(|(_, plan)| match plan {
                TenantPlan::Pending(restore) => restore.tombstone_positions.is_empty(),
                TenantPlan::Finished => false,
                TenantPlan::Refused | TenantPlan::Failed(_) => true,
            });
            hold.tenants.extend(unguarded_plans.map(|(name, _)| name.clone()));
        }
        let update = target.update_pending_restores(|stored| {
            stored.insert_restores(&restores);
            stored.insert_hold(&hold);
            for (name, position) in &held_positions {
                stored.held_positions.entry(name.clone()).or_default().0.insert(*position);
            }
        });
        update.await?;
    }
    let mut has_hold_in_backup = false;
    // The same command for another target must not end this hold. A claim's id changes in each run.
    let backup_hold = Hold {
        command_hash: format_hash(&(
            &command_hash,
            target_id.as_ref().filter(|_| claim.is_none()),
        ))?,
        ..hold.clone()
    };
    if let Some(generation) = &generation {
        // A backup run reads the holds of its source, and those in its own prefix.
        if target_id != database_id {
            match backup.update_pending_restores(|stored| stored.insert_hold(&backup_hold)).await {
                Ok(()) => has_hold_in_backup = true,
                // A restore requires only read access to the backup.
                Err(error) => progress.suspend(|| {
                    eprintln!("warning: the generation may expire during the restore: {error:#}")
                }),
            }
        }
        ensure!(
            backup.read_record().await?.0.generations.contains(generation),
            "the generation of {} has just expired",
            format_time_ms(generation.time_ms)
        );
    }
    progress.set_length(names.len() as u64);
    let restores = stream::iter(names.clone()).map(async |name| {
        let restore = async {
            let (source, new_name) =
                (manifests.decode_manifest(&name)?, new_name.as_ref().unwrap_or(&name));
            let mut origin = compute_origin(&source);
            match plans.get(&name) {
                Some(TenantPlan::Finished) => return Ok(false),
                // This holds neither its copy nor that of `new_name`, so it must advise no purge.
                Some(TenantPlan::Refused) if *new_name != name => {
                    bail!("the name {new_name} is in use in the target; pass another --as")
                }
                Some(TenantPlan::Refused) => {
                    if let Some(generation) = &generation {
                        ensure!(
                            time_ms.is_some(),
                            "the name is in use in the target; do not delete that tenant yet, because an adoption is replacing the backup's state. Repeat this command with --at {}",
                            format_time_ms(generation.time_ms)
                        );
                        ensure!(
                            *time_ms <= Some(start_time_ms.min(target.get_min_time_ms()).max(generation.time_ms)),
                            "the name is in use in the target; do not delete that tenant yet, because --at is in the future and may then select a later generation. Repeat this command with --at {}",
                            format_time_ms(generation.time_ms)
                        );
                    }
                    let guard_copy = async {
                        // The flag stops the deletions of such a run, but not its manifest writes.
                        if let Some(record) = version_3_record.as_ref().filter(|_| holds_copies)
                            && let Err(error) = backup.save_manifest(&source).await
                            && !record.has_holds
                        {
                            return Err(error);
                        }
                        backup.update_hold_flag(target, true).await
                    };
                    if database_id.is_some() {
                        guard_copy.await.context(
                            "the name is in use in the target; do not delete that tenant yet, because the `backup` of an earlier release would erase its copy. Run this release's `backup`, and repeat this command",
                        )?;
                    }
                    let verification = async {
                        if !selects_held_copy && let Some(position) = new_positions.get(&name) {
                            // A run that has replaced the copy may have read the holds before this one.
                            let current = backup.read_manifests(std::slice::from_ref(&name)).await?;
                            ensure!(
                                find_copy_position(&current, &name).ok() == Some(*position),
                                "a backup has replaced the copy at position {position} before it was held; repeat this command for the newest copy"
                            );
                        }
                        backup.verify_objects(&source).await
                    };
                    let verification = verification.await;
                    if verification.as_ref().is_err_and(|error| !error.is::<BucketError>())
                        && let Some(position) = new_positions.get(&name)
                    {
                        // A damaged copy must not hide the intact one of the next backup.
                        let update = target.update_pending_restores(|stored| {
                            if let Some(positions) = stored.held_positions.get_mut(&name) {
                                positions.0.remove(position);
                            }
                        });
                        update.await?;
                    }
                    verification.context(
                        "the name is in use in the target; do not delete that tenant, because the backup's copy cannot be read",
                    )?;
                    let risk = if database_id.is_none() {
                        Some(EARLIER_RELEASE_RISK)
                    } else if target_id == database_id {
                        protect_held_copy(backup, target, &source, generation.is_some()).await?
                    } else if has_hold_in_backup {
                        version_3_record.as_ref().map(|_| EARLIER_RELEASE_RISK)
                    } else {
                        Some("the backups of another database may delete the copy")
                    };
                    if let Some(risk) = risk {
                        let selection = match &generation {
                            Some(generation) => format!("--at {}", format_time_ms(generation.time_ms)),
                            None => format!("--position {}", source.checkpoint_position),
                        };
                        bail!(
                            "the name is in use in the target; do not delete that tenant yet, because {risk}. First restore the copy under another name, with {selection} and --as. \"A lost bucket\" in docs/recovery.md has the next steps"
                        );
                    }
                    let mut stored = target.read_pending_restores().await?;
                    stored.insert_hold(&Hold { failed_tenants: names.clone(), ..hold.clone() });
                    bail!(
                        "the target has this tenant or its history; to replace it, delete it with purge=true and repeat this command. Until {}, that deletion erases nothing in the backup. If an earlier run has already restored it, the hold only delays an erasure. {}",
                        format_time_ms(hold.expiry_time_ms), stored.format_release_advice(&name)
                    )
                }
                Some(TenantPlan::Failed(message)) => bail!("{message}"),
                Some(TenantPlan::Pending(restore)) => origin.0 = restore.position,
                None => {}
            }
            restore_tenant(backup, target, source, new_name, origin, claim.as_ref()).await?;
            Ok(true)
        };
        let result = restore.await;
        progress.inc(1);
        (name, result)
    });
    let results: Vec<_> = restores.buffer_unordered(TENANT_CONCURRENCY).collect().await;
    let mut failed_names = list_failed_tenants(&results);
    let restored_names = &names - &failed_names;
    let mut summary = target.summarize_results(results, 0);
    if let Some(claim) = claim {
        if !failed_names.is_empty() && !restored_names.is_empty() {
            // No rerun can restore a tenant that the backup has never had, so nodes need not wait for it.
            let mut unfinished_names = backup.read_unfinished_tenants().await?;
            for name in failed_names.iter().filter(|name| manifests.0[*name].is_none()) {
                let manifest = backup.log.read_manifest(name).await;
                if manifest.is_ok_and(|old| old.as_deref().is_some_and(is_unfinished_tombstone)) {
                    unfinished_names.insert(name.clone());
                }
            }
            let is_unfinished = |name: &TenantName| {
                manifests.0[name].is_none()
                    && (generation.is_some() || unfinished_names.contains(name))
            };
            if failed_names.iter().all(is_unfinished) {
                failed_names.clear();
                summary = summary.map_err(|error| {
                    anyhow!("{error}\nthe other tenants are restored, and nodes can start")
                });
            }
        }
        if failed_names.is_empty() {
            for name in target.list_tenants().await?.difference(&names) {
                ensure!(
                    Some(name) == new_name.as_ref()
                        || target
                            .log
                            .read_manifest(name)
                            .await?
                            .is_none_or(|other| other.state == ManifestState::Deleted
                                && !has_history(&other)),
                    "the target has tenant {name}, which the backup lacks; restore into an empty prefix"
                );
            }
            claim.publish_database(&content_hash).await?;
        }
    } else {
        // A rerun needs the entries of the finished tenants, but a backup need not keep their copies.
        let finished = Vec::from_iter(plans.iter().filter_map(|(name, plan)| match plan {
            TenantPlan::Pending(restore) if !failed_names.contains(name) => {
                Some(PendingRestore { tombstone_positions: Vec::new(), ..restore.clone() })
            }
            _ => None,
        }));
        let update = target.update_pending_restores(|stored| {
            stored.finish_hold(&hold, &restored_names, &failed_names, new_name.is_none());
            stored.restores.retain(|old| finished.iter().all(|new| new.name != old.name));
            if failed_names.is_empty() {
                stored.restores.retain(|old| old.command_hash != command_hash);
            } else {
                stored.insert_restores(&finished);
            }
        });
        update.await?;
        if failed_names.is_empty() {
            // Without write access to the backup, its next run does this.
            let _ = backup.update_hold_flag(target, false).await;
        }
    }
    if has_hold_in_backup {
        let update = backup.update_pending_restores(|stored| {
            stored.finish_hold(&backup_hold, &restored_names, &failed_names, false);
        });
        update.await?;
    }
    summary
}

/// Makes `f51facf` refuse `copy`, in a `backup` of `target`, whose hold must be stored. Returns why
/// a run may delete it in spite of that hold.
async fn protect_held_copy(
    backup: &Database,
    target: &Database,
    copy: &Manifest,
    reads_generation: bool,
) -> Result<Option<&'static str>> {
    let format = target.select_manifest_format().await?;
    if !format.raises_copies {
        return Ok(Some(EARLIER_RELEASE_RISK));
    }
    let newest = backup.read_manifests(std::slice::from_ref(&copy.tenant)).await?;
    // Only a run that replaces the copy after this read is certain to see the hold.
    if !reads_generation
        && find_copy_position(&newest, &copy.tenant).ok() != Some(copy.checkpoint_position)
    {
        return Ok(Some("a backup has replaced the copy, and deletes it if it has found no hold"));
    }
    // This writes nothing, and so needs no write access, after a run of this release.
    let result = backup.raise_manifest_formats(&newest, format).await;
    Ok(result.is_err().then_some(EARLIER_RELEASE_RISK))
}

fn find_copy_position(manifests: &ManifestObjects, name: &TenantName) -> Result<Position> {
    get_copy_position(&manifests.decode_manifest(name)?)
        .context("the tenant was deleted before the backup")
}

fn format_held_choices(positions: &BTreeSet<Position>) -> String {
    let options = Vec::from_iter(positions.iter().map(|position| format!("--position {position}")));
    format!("{} for the held copy", options.join(" or "))
}

/// Fails unless a command without `--position` may select `newest`. `stored_positions` are the other
/// `held_positions` that its backup has.
fn check_newest_copy(
    newest: &Manifest,
    held_positions: &BTreeSet<Position>,
    stored_positions: &BTreeSet<Position>,
    has_new_name: bool,
    progress: &ProgressBar,
) -> Result<()> {
    let (name, newest_position) = (&newest.tenant, newest.checkpoint_position);
    let is_newest_held = held_positions.contains(&newest_position);
    // Only the operator knows whether the earlier restore has been abandoned.
    if let Some(position) = stored_positions.first() {
        bail!(
            "an earlier restore holds the copy at position {position}, and the backup has a newer one; restore this tenant alone, with {} or --position {newest_position} for the newest",
            format_held_choices(stored_positions)
        );
    }
    if let Some(position) = held_positions.first().filter(|_| !is_newest_held) {
        let problem = format!(
            "an earlier restore holds the copy at position {position}, which this backup lacks"
        );
        // No purge depends on a command with a new name, and the held copy may be in another backup.
        ensure!(
            has_new_name,
            "{problem}; repeat this command to select its copy at position {newest_position}"
        );
        progress.suspend(|| {
            eprintln!("warning: {name}: {problem}; this command selects its newest copy")
        });
    }
    Ok(())
}

/// Fails unless `target` still has the manifest and the objects of `name`, restored as `new_name`.
async fn check_restored_tenant(
    target: &Database,
    manifests: &ManifestObjects,
    name: &TenantName,
    new_name: &TenantName,
) -> Result<()> {
    let was_deleted = manifests.decode_manifest(name)?.state == ManifestState::Deleted;
    let lost_key = match target.log.read_manifest(new_name).await? {
        Some(manifest) if was_deleted || manifest.state != ManifestState::Deleted => {
            let keys = list_object_keys(&manifest)?;
            (&keys - &target.filter_existing_keys(keys.clone()).await?).pop_first()
        }
        _ => Some(get_manifest_key(new_name)),
    };
    match lost_key {
        Some(key) => bail!("the target has lost object {key}; restore into an empty prefix"),
        None => Ok(()),
    }
}

/// What a restore into an existing database does with one tenant.
enum TenantPlan {
    Pending(PendingRestore),
    /// An interrupted run of the same command has restored it.
    Finished,
    Refused,
    /// Has the error. Like a refusal, it holds the copy.
    Failed(String),
}

fn is_name_in_use(manifest: &Manifest) -> bool {
    manifest.state != ManifestState::Deleted || has_history(manifest)
}

/// Completes the positions of `restore` from the manifests of `target`.
async fn plan_restore(
    target: &Database,
    mut restore: PendingRestore,
    old_restores: &[PendingRestore],
    reads_generation: bool,
) -> Result<TenantPlan> {
    let current = match target.log.read_manifest(&restore.name).await {
        Err(LogError::Corruption { .. }) => return Ok(TenantPlan::Refused),
        result => result?,
    };
    if let Some(current) = current {
        let is_earlier_run = |old: &&PendingRestore| {
            old.command_hash == restore.command_hash && old.name == restore.name
        };
        if current.state != ManifestState::Deleted
            && let Some(old) = old_restores.iter().find(is_earlier_run)
            && target.context.is_recovered_after(&current, old.position)
        {
            return Ok(TenantPlan::Finished);
        }
        if is_name_in_use(&current) {
            return Ok(TenantPlan::Refused);
        }
        restore.position = restore.position.max(current.checkpoint_position);
    } else if lantern_log::has_tenant_objects(&target.bucket, &restore.name, PRIORITY).await? {
        // Its manifest is lost, and only a deletion fences its owner.
        return Ok(TenantPlan::Refused);
    }
    // A generation keeps its objects after a deletion.
    if !reads_generation {
        // With `--as`, this manifest may be damaged, and no backup then copies it.
        let object = target.bucket.get(&get_manifest_key(&restore.source_name), PRIORITY).await?;
        let manifest =
            object.and_then(|object| decode_manifest(&restore.source_name, &object.bytes).ok());
        let tombstone = manifest.filter(|manifest| manifest.state == ManifestState::Deleted);
        restore.tombstone_positions.extend(tombstone.map(|old| old.checkpoint_position));
        if restore.name == restore.source_name {
            restore.tombstone_positions.push(restore.position);
        }
    }
    Ok(TenantPlan::Pending(restore))
}

async fn restore_tenant(
    backup: &Database,
    target: &Database,
    source: Manifest,
    name: &TenantName,
    (position, epoch): (Position, Epoch),
    claim: Option<&RestoreClaim<'_>>,
) -> Result<()> {
    let mut current = target.log.read_manifest(name).await?;
    let mut old_keys = BTreeSet::new();
    match (&current, claim) {
        // An earlier run may have read an older state of the backup, so only its objects are kept.
        (Some(old), Some(claim)) => {
            claim.verify_ownership().await?;
            old_keys = list_object_keys(old)?;
            let tombstone = Manifest {
                state: ManifestState::Deleted,
                incarnation: Epoch(0),
                checkpoint_state: Bytes::new(),
                ..Manifest::clone(old)
            };
            current = Some(target.log.write_unowned_manifest(Some(old), tombstone).await?);
        }
        (Some(old), None) if is_name_in_use(old) => {
            bail!("tenant {name} was created in the target meanwhile; repeat this command")
        }
        _ => {}
    }
    let tombstone = target.log.reserve_name(name, current.as_ref(), position, epoch).await?;
    if source.state == ManifestState::Deleted {
        if current.is_some() {
            // The reminder makes a node collect the objects of the earlier run.
            target.context.run_with_reminders(&tombstone, async {}).await?;
        }
        if !source.checkpoint_state.is_empty() {
            let with_quotas = Manifest {
                checkpoint_state: source.checkpoint_state,
                ..Manifest::clone(&tombstone)
            };
            target.log.write_unowned_manifest(Some(&tombstone), with_quotas).await?;
        }
        return Ok(());
    }

    let mut copied_keys = target.filter_existing_keys(old_keys.clone()).await?;
    let old_keys = BTreeMap::from_iter(
        old_keys.into_iter().map(|key| (format_copied_key(&tombstone, &key), key)),
    );
    let get_new_key = |key: &str| {
        let new_key = format_copied_key(&tombstone, key);
        old_keys.get(&new_key).cloned().unwrap_or(new_key)
    };
    let copy = async {
        target.copy_objects(backup, &source, &mut copied_keys, get_new_key).await?;
        anyhow::Ok(target.context.encode_recovered_state(&source, &tombstone, get_new_key).await?)
    };
    let checkpoint_state = target.context.run_with_reminders(&tombstone, copy).await??;
    // A creation that has looked the absent name up expects the next epoch as its incarnation.
    let epoch = tombstone.epoch.next().next();
    // A late copy of the request that deleted the tenant here must not find its incarnation.
    let keeps_incarnation = tombstone.incarnation == Epoch(0) && *name == source.tenant;
    let manifest = Manifest {
        tenant: name.clone(),
        epoch,
        incarnation: if keeps_incarnation { source.incarnation } else { epoch },
        checkpoint_position: tombstone.checkpoint_position.next(),
        checkpoint_state,
        ..source
    };
    target.log.write_unowned_manifest(Some(&tombstone), manifest).await?;
    Ok(())
}
