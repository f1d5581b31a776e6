//! Brings tenants back from a backup.
//!
//! Clients have seen positions that the backup lacks. A restored tenant starts far above them, so
//! no position gets a second meaning and every `min_position` has been reached.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::{Epoch, TenantName};
use lantern_cluster::MEMBER_LIST_KEY;
use lantern_log::{Log, Manifest, ManifestState};
use lantern_tenant::{format_copied_key, has_history};

use crate::{CATALOG_KEY, Database, TENANT_CONCURRENCY, TransferSummary, database::PRIORITY};

/// Copies `tenants` from `backup` to `target`, whose cluster may be running. Without `tenants`, it
/// copies all of them to a prefix that no node has used, and continues an interrupted restore.
pub async fn restore_database(
    backup: &Database,
    target: &Database,
    tenants: &[TenantName],
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    let (all_names, _) = backup.read_catalog().await?.context("the source is not a backup")?;
    ensure!(!target.contains_key(CATALOG_KEY).await?, "the target is a backup");
    ensure!(
        !tenants.is_empty() || !target.contains_key(MEMBER_LIST_KEY).await?,
        "the target holds a database; restore into an empty prefix, or name a tenant with --tenant"
    );
    let names = if tenants.is_empty() { all_names } else { tenants.iter().cloned().collect() };
    ensure!(!names.is_empty(), "the backup has no tenants");
    if tenants.is_empty() {
        let position = target.log.get_recovery_origin().0.to_string();
        target.bucket.create(Log::RESTORED_KEY, position.into_bytes(), PRIORITY).await?;
    }
    progress.set_length(names.len() as u64);
    let restores = stream::iter(names).map(async |name| {
        let result = restore_tenant(backup, target, &name, tenants.is_empty()).await;
        progress.inc(1);
        (name, result)
    });
    target.summarize_results(restores.buffer_unordered(TENANT_CONCURRENCY).collect().await)
}

/// Returns false if an earlier run of the whole restore has written the tenant.
async fn restore_tenant(
    backup: &Database,
    target: &Database,
    name: &TenantName,
    is_whole_database: bool,
) -> Result<bool> {
    let source = backup.log.read_manifest(name).await?.context("the backup has no such tenant")?;
    let is_deleted = source.state == ManifestState::Deleted;
    ensure!(is_whole_database || !is_deleted, "the tenant was deleted before the backup");
    let current = target.log.read_manifest(name).await?;
    match &current {
        Some(current) if current.state != ManifestState::Deleted && is_whole_database => {
            return Ok(false);
        }
        Some(current) if current.state != ManifestState::Deleted || has_history(current) => {
            bail!("the target has this tenant or its history; delete it with purge=true first")
        }
        _ => {}
    }
    let (position, epoch) = target.log.get_recovery_origin();
    let (position, epoch) = (position.max(source.checkpoint_position), epoch.max(source.epoch));
    let tombstone = target.log.reserve_name(name, current.as_ref(), position, epoch).await?;
    if is_deleted {
        return Ok(true);
    }

    let get_new_key = |key: &str| format_copied_key(&tombstone, key);
    let copy = async {
        target.copy_objects(backup, &source, &mut BTreeSet::new(), get_new_key).await?;
        anyhow::Ok(target.context.encode_recovered_state(&source, &tombstone).await?)
    };
    let checkpoint_state = target.context.run_with_reminders(&tombstone, copy).await??;
    let manifest = Manifest {
        epoch: tombstone.epoch.next(),
        // A late copy of the request that deleted the tenant here must not find its incarnation.
        incarnation: if tombstone.incarnation == Epoch(0) {
            source.incarnation
        } else {
            tombstone.epoch.next()
        },
        checkpoint_position: tombstone.checkpoint_position.next(),
        checkpoint_state,
        ..Manifest::clone(&source)
    };
    target.log.write_unowned_manifest(Some(&tombstone), manifest).await?;
    Ok(true)
}
