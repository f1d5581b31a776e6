//! Brings a backup up to date. It only reads the source, and needs no node.

mod tenants;

use std::{cell::RefCell, collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, anyhow, bail, ensure};
use indicatif::ProgressBar;
use lantern_api::{TenantName, format_time_ms};
use lantern_bucket::Etag;
use lantern_cluster::read_database_id;
use lantern_tenant::format_object_prefix;

use self::tenants::back_up_tenants;
use crate::{
    Database, TransferSummary,
    adoption::LATER_RUN_MESSAGE,
    database::{PRIORITY, list_failed_tenants, list_object_keys},
    generations::GENERATION_PREFIX,
    record::{BackupRecord, EMPTY_SOURCE_MESSAGE},
};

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

    /// Completes an adoption without `failed_names`. Returns the time of the replaced generation.
    async fn finish_partial_adoption(
        &mut self,
        failed_names: BTreeSet<TenantName>,
    ) -> Result<String> {
        self.verify_source_id().await?;
        ensure!(self.target.read_record().await?.0.nonce == self.record.nonce, LATER_RUN_MESSAGE);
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
}
