//! Selects the state of a backup that a restore reads.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{Epoch, Position, TenantName, format_time_ms};
use lantern_bucket::BucketError;
use lantern_log::{Manifest, ManifestState};

use crate::{
    Database, Generation, ManifestObjects,
    claim::format_hash,
    origin::{ClockOffsets, MAX_CLOCK_SKEW_MS},
    record::BackupRecord,
};

/// The parameters of [`crate::restore_database`] and [`crate::replace_tenant`].
#[derive(Default)]
pub struct RestoreOptions {
    /// The tenants to restore, or all if this is empty.
    pub tenants: Vec<TenantName>,
    /// The name that the only one of `tenants` gets.
    pub new_name: Option<TenantName>,
    /// Selects the generation that was the newest at this Unix time.
    pub time_ms: Option<u64>,
    /// Lets a replacement discard the result of the one with this id, which had the same options.
    pub superseded_id: Option<String>,
}

/// The tenants that [`RestoreOptions`] select in a backup.
pub(crate) struct Selection {
    /// The names in the backup.
    pub names: BTreeSet<TenantName>,
    pub manifests: ManifestObjects,
    /// `None` for the newest state.
    pub generation: Option<Generation>,
    /// Identifies the command, so that a rerun recognizes its own unfinished work.
    pub command_hash: String,
    pub offsets: ClockOffsets,
    /// The start of the backup's last run, at which `offsets` are measured.
    pub backup_time_ms: u64,
    new_name: Option<TenantName>,
}

impl Selection {
    /// Reads the manifests that `options` select in `backup`, for a restore into `target`. Fails if
    /// that state lacks one of `options.tenants`. It waits for [`Database::compute_restore_delay`].
    pub async fn read_backup(
        backup: &Database,
        target: &Database,
        RestoreOptions { tenants, new_name, time_ms, .. }: &RestoreOptions,
    ) -> Result<Self> {
        ensure!(new_name.is_none() || tenants.len() == 1, "--as needs exactly one --tenant");
        let new_name = new_name.clone().filter(|name| !tenants.contains(name));
        // The newest state stays restorable if the record is damaged.
        let read_record = async || match backup.read_record().await {
            Err(error) if time_ms.is_none() && !error.is::<BucketError>() => Ok(None),
            result => result.map(Some),
        };
        let stored_record = read_record().await?;
        if let Some((_, None)) = stored_record {
            target.refuse_legacy_holds("database").await?;
        }
        let (record, _) = stored_record.unwrap_or_default();
        let backup_time_ms = match record.start_time_ms {
            0 => target.get_unix_time_ms(),
            start_time_ms => start_time_ms,
        };
        ensure!(
            backup_time_ms <= target.get_unix_time_ms() + MAX_CLOCK_SKEW_MS,
            "this host's clock, from which new positions derive, is before the backup's time, {}",
            format_time_ms(backup_time_ms)
        );
        let generation = match time_ms {
            Some(time_ms) => Some(record.find_generation(*time_ms)?),
            None => record.generations.last().filter(|_| record.is_adopting),
        };
        let manifests = match generation {
            Some(generation) => backup.read_generation(generation).await?,
            None => backup.read_manifests(tenants).await?,
        };
        let (current, _) = read_record().await?.unwrap_or_default();
        ensure!(
            (&current.database_id, current.is_adopting)
                == (&record.database_id, record.is_adopting),
            "the backup's database has changed meanwhile; run the restore again"
        );
        ensure!(target.read_catalog().await?.is_none(), "the target is a backup");
        let selected_names = BTreeSet::from_iter(tenants.iter().cloned());
        for name in &selected_names {
            let manifest = manifests.decode_manifest(name).context(name.clone())?;
            if manifest.state == ManifestState::Deleted {
                let advice = format_last_copy_advice(backup, &record, generation, &manifest).await;
                bail!("{name}: the tenant was deleted before the backup{advice}");
            }
        }
        let generation_id = generation.map(Generation::get_id);
        let command_hash =
            format_hash(&(&record.database_id, generation_id, &selected_names, &new_name))?;
        let names = if tenants.is_empty() { manifests.list_names() } else { selected_names };
        ensure!(!names.is_empty(), "the backup has no tenants");

        let mut offsets = ClockOffsets::default();
        offsets.add_manifests(&manifests, backup_time_ms);
        if generation.is_some() || new_name.is_some() {
            let names = Vec::from_iter(tenants.iter().chain(&new_name).cloned());
            offsets.add_manifests(&backup.read_manifests(&names).await?, backup_time_ms);
        }
        let delay = target.compute_restore_delay().await?;
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let generation = generation.cloned();
        Ok(Self { names, manifests, generation, command_hash, offsets, backup_time_ms, new_name })
    }

    /// Returns the name that the backup's tenant `name` gets in the database.
    pub fn get_target_name<'a>(&'a self, name: &'a TenantName) -> &'a TenantName {
        self.new_name.as_ref().unwrap_or(name)
    }

    /// Returns a position and an epoch above those that clients can have seen of `source`, or of the
    /// name that it gets in `target`.
    pub fn compute_origin(&self, target: &Database, source: &Manifest) -> (Position, Epoch) {
        let [origin, new_origin] = [&source.tenant, self.get_target_name(&source.tenant)]
            .map(|name| self.offsets.compute_origin(&target.log, name));
        let (position, epoch) = origin.max(new_origin);
        (position.max(source.checkpoint_position), epoch.max(source.epoch))
    }
}

/// Returns a clause that names the newest readable generation before `selected` in which the name
/// of `tombstone` is live, or "". A later generation, or another incarnation, may be another tenant.
async fn format_last_copy_advice(
    backup: &Database,
    record: &BackupRecord,
    selected: Option<&Generation>,
    tombstone: &Manifest,
) -> String {
    let selected_id = selected.map(Generation::get_id);
    let generations = record.generations.iter().take_while(|old| Some(old.get_id()) != selected_id);
    for generation in Vec::from_iter(generations).into_iter().rev() {
        let manifest = backup
            .read_generation(generation)
            .await
            .and_then(|old| old.decode_manifest(&tombstone.tenant));
        if let Ok(manifest) = manifest
            && manifest.state != ManifestState::Deleted
        {
            let time = format_time_ms(generation.time_ms);
            return match manifest.incarnation == tombstone.incarnation {
                true => format!("; its last copy is at --at {time}"),
                false => format!(
                    "; no generation has its last incarnation, and an earlier one, which may be another tenant, is at --at {time}"
                ),
            };
        }
    }
    String::new()
}
