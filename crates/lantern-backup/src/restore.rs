//! Brings tenants back from a backup, into a new database or into one whose cluster may be running.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, anyhow, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::TenantName;
use lantern_cluster::read_database_id;
use lantern_log::{ManifestState, format::decode_manifest, get_manifest_key};

use crate::{
    Database, ManifestObjects, RestoreOptions, TENANT_CONCURRENCY, TransferSummary,
    claim::{RestoreClaim, format_hash},
    database::{PRIORITY, list_failed_tenants, list_object_keys},
    is_unfinished_tombstone,
    pending_restores::{PendingRestore, PendingRestores},
    selection::Selection,
    tenant_restore::{NameState, is_name_in_use, restore_tenant},
};

/// Copies `options.tenants` from `backup` to `target`, whose cluster may be running. Without any, it
/// copies all tenants to a prefix that no node has used. It continues an interrupted restore with
/// the same `options`. No node starts on a new database until this has succeeded.
pub async fn restore_database(
    backup: &Database,
    target: &Database,
    options: &RestoreOptions,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    let mut selection = Selection::read_backup(backup, target, options).await?;
    let content_hash = format_hash(&(&selection.command_hash, &selection.manifests.0))?;
    progress.set_length(selection.names.len() as u64);
    if let Some(claim) = RestoreClaim::claim_prefix(target, &selection.command_hash).await? {
        if !options.tenants.is_empty() {
            let manifests = backup.read_manifests(&[]).await?;
            selection.offsets.add_manifests(&manifests, selection.backup_time_ms);
        }
        let restore = Restore { backup, target, selection, progress };
        return restore.create_database(claim, &content_hash).await;
    }
    let target_id = read_database_id(&target.bucket).await?;
    if target_id.is_some_and(|id| id.starts_with(&content_hash)) && !target.has_had_node().await? {
        let results = map_tenants(&selection.names, async |name| {
            let new_name = selection.get_target_name(name);
            check_restored_tenant(target, &selection.manifests, name, new_name).await?;
            Ok(false)
        });
        return target.summarize_results(results.await, 0);
    }
    ensure!(
        !options.tenants.is_empty(),
        "the target holds a database; restore into an empty prefix, or name a tenant with --tenant"
    );
    Restore { backup, target, selection, progress }.add_tenants().await
}

/// Runs `task` for each of `names`, several at once.
async fn map_tenants<T>(
    names: &BTreeSet<TenantName>,
    task: impl AsyncFn(&TenantName) -> Result<T>,
) -> Vec<(TenantName, Result<T>)> {
    let tasks = stream::iter(names).map(async |name| (name.clone(), task(name).await));
    tasks.buffer_unordered(TENANT_CONCURRENCY).collect().await
}

struct Restore<'a> {
    backup: &'a Database,
    target: &'a Database,
    selection: Selection,
    progress: &'a ProgressBar,
}

impl Restore<'_> {
    /// Writes the selected tenants into the prefix of `claim`, and then lets nodes start on it.
    async fn create_database(
        &self,
        claim: RestoreClaim<'_>,
        content_hash: &str,
    ) -> Result<TransferSummary> {
        let Self { backup, target, selection, progress } = self;
        // A node starts a name without a manifest at the clock, with no offset.
        for name in selection.offsets.list_names() {
            if target.log.read_manifest(name).await?.is_none() {
                let (position, epoch) = selection.offsets.compute_origin(&target.log, name);
                target.log.reserve_name(name, None, position, epoch).await?;
            }
        }
        let results = map_tenants(&selection.names, async |name| {
            let source = selection.manifests.decode_manifest(name)?;
            let (name, origin) =
                (selection.get_target_name(name), selection.compute_origin(target, &source));
            restore_tenant(backup, target, source, name, origin, Some(&claim)).await?;
            progress.inc(1);
            Ok(true)
        });
        let results = results.await;
        let failed_names = list_failed_tenants(&results);
        let summary = target.summarize_results(results, 0);
        // No rerun can restore a tenant that the backup has never had, so nodes need not wait for it.
        if failed_names == selection.names || !self.are_unfinished(&failed_names).await? {
            return summary;
        }
        let names = selection.names.iter().map(|name| selection.get_target_name(name).clone());
        let names = names.collect();
        for name in target.list_tenants(&names).await?.difference(&names) {
            let manifest = target.log.read_manifest(name).await?;
            ensure!(
                !manifest.is_some_and(|other| is_name_in_use(&other)),
                "the target has tenant {name}, which the backup lacks; restore into an empty prefix"
            );
        }
        claim.publish_database(content_hash).await?;
        summary.map_err(|error| {
            anyhow!("{error}\nthe other tenants are restored, and nodes can start")
        })
    }

    /// Returns whether the selected state has never had a copy of any of `names`.
    async fn are_unfinished(&self, names: &BTreeSet<TenantName>) -> Result<bool> {
        if names.iter().any(|name| self.selection.manifests.0[name].is_some()) {
            return Ok(false);
        }
        if !names.is_empty() && self.selection.generation.is_none() {
            for name in names.difference(&self.backup.read_unfinished_tenants().await?) {
                let manifest = self.backup.log.read_manifest(name).await;
                if !manifest.is_ok_and(|old| old.as_deref().is_some_and(is_unfinished_tombstone)) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Writes the selected tenants into an existing database, under names that are not in use.
    async fn add_tenants(&self) -> Result<TransferSummary> {
        let Self { backup, target, selection, progress } = self;
        let pending = target.read_pending_restores().await?;
        let plans =
            map_tenants(&selection.names, async |name| self.plan_tenant(name, &pending).await);
        let plans = BTreeMap::from_iter(plans.await);
        let entries = Vec::from_iter(plans.values().flatten().flatten());
        let insertion = target.update_pending_restores(|pending| {
            entries.iter().for_each(|entry| pending.insert_restore(entry));
            Ok(())
        });
        insertion.await?;
        let results = map_tenants(&selection.names, async |name| {
            let plan = plans[name].as_ref().map_err(|error| anyhow!("{error:#}"))?;
            if let Some(entry) = plan {
                let source = selection.manifests.decode_manifest(name)?;
                let origin = (entry.position, selection.compute_origin(target, &source).1);
                restore_tenant(backup, target, source, &entry.name, origin, None).await?;
            }
            progress.inc(1);
            Ok(plan.is_some())
        });
        let results = results.await;
        let failed_names = list_failed_tenants(&results);
        let completion = target.update_pending_restores(|pending| {
            // A rerun needs the entries of the finished tenants, but a backup need not keep their copies.
            for &entry in entries.iter().filter(|entry| !failed_names.contains(&entry.source_name))
            {
                pending.restores.retain(|old| old.name != entry.name);
                pending.restores.push(PendingRestore { is_only_copy: false, ..entry.clone() });
            }
            if failed_names.is_empty() {
                pending.restores.retain(|old| old.command_hash != selection.command_hash);
            }
            Ok(())
        });
        completion.await?;
        target.summarize_results(results, 0)
    }

    /// Returns the entry for the restore of the backup's tenant `source_name`, or `None` if an
    /// interrupted run of the same command has finished it.
    async fn plan_tenant(
        &self,
        source_name: &TenantName,
        pending: &PendingRestores,
    ) -> Result<Option<PendingRestore>> {
        let Self { target, selection, .. } = self;
        let source = selection.manifests.decode_manifest(source_name)?;
        target.check_write_version(&source).await?;
        let name = selection.get_target_name(source_name);
        let state = target.read_name_state(name).await?;
        // Only the last entry of a name can have restored it. Once the backup has later commits of
        // the restored tenant, the same command asks for another state.
        if let Some(old) = pending.restores.iter().rfind(|old| old.name == *name)
            && old.command_hash == selection.command_hash
            && [old.source_position, old.position.next()].contains(&source.checkpoint_position)
            && (target.find_restored_manifest(&state, old.position))
                .is_some_and(|manifest| manifest.state != ManifestState::Deleted)
        {
            return Ok(None);
        }
        let NameState::Unused(tombstone) = state else {
            bail!(
                "the name {name} is in use in the target, by a tenant or its history; pass --replace to replace it, or --as with an unused name"
            )
        };
        let tombstone_position = tombstone.map(|old| old.checkpoint_position).unwrap_or_default();
        // With `--as`, this manifest may be damaged, and no backup then copies it.
        let object = target.bucket.get(&get_manifest_key(source_name), PRIORITY).await?;
        let original = object.and_then(|object| decode_manifest(source_name, &object.bytes).ok());
        let is_deleted = name == source_name
            || original.is_some_and(|old| {
                old.state == ManifestState::Deleted || old.incarnation != source.incarnation
            });
        Ok(Some(PendingRestore {
            command_hash: selection.command_hash.clone(),
            name: name.clone(),
            position: selection.compute_origin(target, &source).0.max(tombstone_position),
            source_name: source_name.clone(),
            source_position: source.checkpoint_position,
            // No run overwrites a generation.
            is_only_copy: is_deleted && selection.generation.is_none(),
        }))
    }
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
