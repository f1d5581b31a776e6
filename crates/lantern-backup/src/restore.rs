//! Brings tenants back from a backup.
//!
//! Clients have seen positions that the backup lacks. A restored tenant starts far above them, so
//! no position gets a second meaning and every `min_position` has been reached.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use futures::{StreamExt, stream};
use indicatif::ProgressBar;
use lantern_api::{Epoch, TenantName, format_time_ms};
use lantern_cluster::MEMBER_LIST_KEY;
use lantern_log::{Log, Manifest, ManifestState};
use lantern_tenant::{format_copied_key, has_history};

use crate::{CATALOG_KEY, Database, TENANT_CONCURRENCY, TransferSummary, database::PRIORITY};

/// S3 rejects the requests of a host whose clock is further off; other stores may not.
const MAX_CLOCK_SKEW_MS: u64 = 15 * 60_000;

/// The parameters of [`restore_database`].
#[derive(Default)]
pub struct RestoreOptions {
    pub tenants: Vec<TenantName>,
    /// The name that the only one of `tenants` gets.
    pub new_name: Option<TenantName>,
    /// Selects the generation that was the newest at this Unix time.
    pub time_ms: Option<u64>,
}

/// Copies `tenants` from `backup` to `target`, whose cluster may be running. Without `tenants`, it
/// copies all of them to a prefix that no node has used, and continues an interrupted restore.
pub async fn restore_database(
    backup: &Database,
    target: &Database,
    RestoreOptions { tenants, new_name, time_ms }: &RestoreOptions,
    progress: &ProgressBar,
) -> Result<TransferSummary> {
    ensure!(new_name.is_none() || tenants.len() == 1, "--as needs exactly one --tenant");
    // The newest state stays restorable if the record is damaged.
    let record = backup.read_record().await.map(|(record, _)| record);
    let backup_time_ms = record.as_ref().map_or(0, |record| record.start_time_ms);
    ensure!(
        backup_time_ms <= target.get_unix_time_ms() + MAX_CLOCK_SKEW_MS,
        "this host's clock, from which new positions derive, is before the backup's time, {}",
        format_time_ms(backup_time_ms)
    );
    let manifests = match time_ms {
        Some(time_ms) => backup.read_generation(record?.find_generation(*time_ms)?).await?,
        None => backup.read_manifests(tenants).await?,
    };
    ensure!(!target.contains_key(CATALOG_KEY).await?, "the target is a backup");
    ensure!(
        !tenants.is_empty() || !target.contains_key(MEMBER_LIST_KEY).await?,
        "the target holds a database; restore into an empty prefix, or name a tenant with --tenant"
    );
    let names =
        if tenants.is_empty() { manifests.list_names() } else { tenants.iter().cloned().collect() };
    ensure!(!names.is_empty(), "the backup has no tenants");
    if tenants.is_empty() {
        let position = target.log.get_recovery_origin().0.to_string();
        target.bucket.create(Log::RESTORED_KEY, position.into_bytes(), PRIORITY).await?;
    }
    progress.set_length(names.len() as u64);
    let restores = stream::iter(names).map(async |name| {
        let restore = async {
            let (source, new_name) =
                (manifests.decode_manifest(&name)?, new_name.as_ref().unwrap_or(&name));
            restore_tenant(backup, target, source, new_name, tenants.is_empty()).await
        };
        let result = restore.await;
        progress.inc(1);
        (name, result)
    });
    target.summarize_results(restores.buffer_unordered(TENANT_CONCURRENCY).collect().await, 0)
}

/// Returns false if an earlier run of the whole restore has written the tenant.
async fn restore_tenant(
    backup: &Database,
    target: &Database,
    source: Manifest,
    name: &TenantName,
    is_whole_database: bool,
) -> Result<bool> {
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
        tenant: name.clone(),
        epoch: tombstone.epoch.next(),
        // A late copy of the request that deleted the tenant here must not find its incarnation.
        incarnation: if tombstone.incarnation == Epoch(0) {
            source.incarnation
        } else {
            tombstone.epoch.next()
        },
        checkpoint_position: tombstone.checkpoint_position.next(),
        checkpoint_state,
        ..source
    };
    target.log.write_unowned_manifest(Some(&tombstone), manifest).await?;
    Ok(true)
}
