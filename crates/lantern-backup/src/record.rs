//! The object that names a backup's database, its generations and its queued deletions.
//!
//! Each run replaces the record when it starts, and again, by compare-and-swap, when it ends. So only
//! the run that has started last adds a generation or queues objects for deletion, and no run queues
//! the objects of a generation that it has not seen.
//!
//! An adoption replaces the tenants one by one, so it first stores the old state as a generation.
//! That generation stands for the backup until a run has visited every tenant.

use std::{collections::BTreeSet, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{TenantName, format_time_ms};
use lantern_bucket::{Bucket, BucketError, Etag};
use lantern_cluster::{
    MEMBER_LIST_KEY, MemberListError, check_member_list, read_database_id,
    refuse_incomplete_restore,
};
use serde::{Deserialize, Serialize};

use crate::{
    BackupOptions, Database, LEGACY_RECORD_KEY,
    checked_json::{decode_named_object, decode_object, encode_object},
    database::PRIORITY,
    deletions::DeletionQueue,
    generations::{GENERATION_PREFIX, Generation},
    is_format_marker,
    legacy_record::LegacyRecord,
    lineage::continues_backup,
};

/// The key of a backup's record.
pub const RECORD_KEY: &str = "generations.json";

/// With this retention, a run that copies a bad deletion leaves a day to restore the state before it.
const DEFAULT_RETENTION: Duration = Duration::from_hours(24);

pub(crate) const ADOPTION_ADVICE: &str = "restore it if the source has lost data, back up to a new prefix, or pass --adopt without --tenant to overwrite it";
pub(crate) const EMPTY_SOURCE_MESSAGE: &str = "the source has no tenants under this prefix";

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct BackupRecord {
    /// The database that may write this backup. `None` until a run has found a source with an id.
    pub database_id: Option<String>,
    /// Whether some manifests may still be those of the database that `database_id` replaces.
    pub is_adopting: bool,
    /// Whether the adoption has yet to finish [`Database::fence_earlier_runs`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub needs_fence: bool,
    /// Whether every step of [`crate::conversion`] is complete.
    pub is_converted: bool,
    /// A random number that identifies the last run.
    pub nonce: u64,
    /// When the last run has started, by the earliest clock. Generations and deletions expire by it.
    pub start_time_ms: u64,
    /// How long a generation stays after the end of its successor's run.
    pub retention_ms: u64,
    /// From the oldest to the newest.
    pub generations: Vec<Generation>,
    pub deletions: DeletionQueue,
}

impl BackupRecord {
    /// Stores the record of a new run, and returns it with its ETag and the names in the catalog.
    /// It fails, without a write, unless `target` is empty or a backup of `source`.
    pub async fn start_run(
        source: &Database,
        target: &Database,
        options: &BackupOptions,
    ) -> Result<(Self, Etag, BTreeSet<TenantName>)> {
        let catalog = target.read_catalog().await?;
        let (is_backup, catalog) = (catalog.is_some(), catalog.unwrap_or_default());
        let (mut record, etag) = target.read_record().await?;
        let marker = target.bucket.get(MEMBER_LIST_KEY, PRIORITY).await?;
        // This run replaces a damaged marker.
        let is_marker = |bytes: &[u8]| {
            is_format_marker(bytes) || check_member_list(bytes) == Err(MemberListError::Corrupt)
        };
        ensure!(
            match &marker {
                Some(object) => is_backup && is_marker(&object.bytes),
                None => is_backup || target.bucket.find_first_object("", PRIORITY).await?.is_none(),
            },
            "the target is neither empty nor a backup, or a node has started on it"
        );
        // Its manifests change under rules that this run does not follow, as during an adoption.
        ensure!(
            source.read_catalog().await?.is_none(),
            "the source is a backup; for a second copy, back up the database to another --to"
        );
        let database_id = read_database_id(&source.bucket).await?;
        database_id.as_deref().map(refuse_incomplete_restore).transpose()?;
        if etag.is_none() && is_backup {
            if let Some(key) = find_lost_record(&target.bucket).await? {
                bail!(
                    "object {key} is missing; put it back, or delete the backup's {GENERATION_PREFIX}"
                );
            }
            source.refuse_legacy_holds("database").await?;
            target.refuse_legacy_holds("backup").await?;
        }
        let replaces_database =
            record.check_source(source, target, database_id.as_deref(), options).await?
                && is_backup;
        if replaces_database && source.list_tenants(&catalog).await?.is_empty() {
            tokio::time::sleep(options.listing_lag).await;
            ensure!(!source.list_tenants(&catalog).await?.is_empty(), EMPTY_SOURCE_MESSAGE);
        }
        let retention_ms = match options.retention {
            Some(retention) => retention.as_millis().try_into().context("--keep is too long")?,
            // Earlier releases store 0 if `--keep` was never given.
            None if !record.is_converted && record.retention_ms == 0 => {
                DEFAULT_RETENTION.as_millis() as u64
            }
            None => record.retention_ms,
        };

        target.repair_catalog(&catalog).await?;
        target.write_format_marker(marker).await?;
        if !replaces_database {
            record.database_id = database_id.clone();
        }
        record.nonce = target.runtime.random_u64();
        record.start_time_ms = target.get_min_time_ms().min(source.get_min_time_ms());
        record.is_converted |= !is_backup;
        // The conversion recognizes a state without a generation by the retention 0.
        if record.is_converted || record.retention_ms > 0 {
            record.retention_ms = retention_ms;
        }
        record.remove_expired_generations(target).await?;
        let record_time_ms = target.get_unix_time_ms();
        let mut etag = target.write_record(&record, etag.as_ref()).await?;
        if !record.is_converted {
            target.write_legacy_stub(record.database_id.as_deref()).await?;
            let objects = target.read_manifests(&[]).await?;
            if record.retention_ms == 0
                && !record.is_adopting
                && objects.0.values().any(Option::is_some)
            {
                // The manifests' modification times date this generation, so it precedes their rewrite.
                let times_ms =
                    target.find_legacy_completion_times(&objects, record_time_ms).await?;
                let min_time_ms = record.generations.last().map_or(0, |old| old.time_ms + 1);
                let clamp_time = |time_ms: u64| time_ms.max(min_time_ms).min(record_time_ms);
                let times_ms = clamp_time(times_ms.start)..clamp_time(times_ms.end);
                record.generations.push(target.write_generation(source, &objects, times_ms).await?);
            }
            record.retention_ms = retention_ms;
            etag = target.write_record(&record, Some(&etag)).await?;
            target.convert_manifests(&objects).await?;
            record.is_converted = true;
            etag = target.write_record(&record, Some(&etag)).await?;
        }
        if replaces_database {
            record.start_adoption(source, target, database_id).await?;
            etag = target.write_record(&record, Some(&etag)).await?;
        }
        if let Some(generation) = record.generations.last().filter(|_| record.needs_fence) {
            target.fence_earlier_runs(generation, record.nonce).await?;
            record.needs_fence = false;
            etag = target.write_record(&record, Some(&etag)).await?;
        }
        target.write_legacy_stub(record.database_id.as_deref()).await?;
        Ok((record, etag, catalog))
    }

    /// Fails unless `source`, whose id is `database_id`, may write the backup `target`. Returns
    /// whether it then replaces another database.
    async fn check_source(
        &self,
        source: &Database,
        target: &Database,
        database_id: Option<&str>,
        options: &BackupOptions,
    ) -> Result<bool> {
        ensure!(
            !self.is_adopting || options.tenants.is_empty(),
            "an adoption of the backup is incomplete; run a backup without --tenant first"
        );
        if database_id.is_some() && self.database_id.as_deref() == database_id {
            return Ok(false);
        }
        if options.adopts_target && options.tenants.is_empty() {
            return Ok(true);
        }
        ensure!(
            self.database_id.is_none() && !self.is_adopting,
            "the backup is of database {:?}, and the source's id is {:?}; {ADOPTION_ADVICE}",
            self.database_id.as_deref().unwrap_or("unknown"),
            database_id.unwrap_or("missing")
        );
        ensure!(
            continues_backup(source, target).await?,
            "the backup has commits that the source lacks, so it may be of another database; {ADOPTION_ADVICE}"
        );
        Ok(false)
    }

    /// Gives the backup to the database `database_id`, and keeps the replaced state as a generation.
    async fn start_adoption(
        &mut self,
        source: &Database,
        target: &Database,
        database_id: Option<String>,
    ) -> Result<()> {
        if !self.is_adopting {
            let objects = target.read_manifests(&[]).await?;
            let time_ms = target.get_unix_time_ms();
            self.generations
                .push(target.write_generation(source, &objects, time_ms..time_ms).await?);
        }
        (self.database_id, self.is_adopting, self.needs_fence) = (database_id, true, true);
        Ok(())
    }

    /// Removes the generations that have not been the newest at any time within the retention,
    /// except those with the last copy of an unfinished tenant.
    async fn remove_expired_generations(&mut self, target: &Database) -> Result<()> {
        let cutoff_ms = self.start_time_ms.saturating_sub(self.retention_ms);
        let precedes_cutoff = |old: &Generation| old.get_time_range_ms().end <= cutoff_ms;
        let expired_count = match self.retention_ms {
            0 => self.generations.len().saturating_sub(self.is_adopting.into()),
            _ => self.generations.iter().rposition(precedes_cutoff).unwrap_or(0),
        };
        let expired = Vec::from_iter(self.generations.drain(..expired_count));
        let mut last_copies = target.filter_last_copies(expired, self.generations.last()).await?;
        last_copies.iter_mut().for_each(|old| old.max_selection_time_ms = Some(old.time_ms));
        self.generations.splice(..0, last_copies);
        Ok(())
    }

    /// Returns the generation that was the newest at `time_ms`, unless that depends on which clock
    /// was right.
    pub fn find_generation(&self, time_ms: u64) -> Result<&Generation> {
        let generations = &self.generations;
        // After a clock's correction, a later generation can have an earlier time.
        if let Some(generation) = generations.iter().rfind(|old| old.time_ms == time_ms) {
            return Ok(generation);
        }
        if let Some(index) =
            generations.iter().position(|old| old.get_time_range_ms().contains(&time_ms))
        {
            let alternative = generations[..index].last().map(|previous| {
                format!(", or --at {} for the one before", format_time_ms(previous.time_ms))
            });
            bail!(
                "a run may have ended before or after --at, because its host's clock differed from a store's, or an earlier release did not record its end; pass --at {} for that run{}",
                format_time_ms(generations[index].time_ms),
                alternative.unwrap_or_default()
            );
        }
        let oldest = (generations.first())
            .context("the backup has no generations; omit --at for its newest state")?;
        let generation =
            generations.iter().rfind(|old| old.time_ms <= time_ms).with_context(|| {
                format!("--at precedes the oldest generation, {}", format_time_ms(oldest.time_ms))
            })?;
        ensure!(
            generation.max_selection_time_ms.is_none_or(|max_time_ms| time_ms <= max_time_ms),
            "the backup has no generation for --at; an earlier one is at {}",
            format_time_ms(generation.time_ms)
        );
        Ok(generation)
    }
}

/// Returns the generations in the `bytes` of the object [`RECORD_KEY`], the oldest first.
pub fn decode_generations(bytes: &[u8]) -> Result<Vec<Generation>> {
    decode_object(bytes).map(|record: BackupRecord| record.generations)
}

/// Returns the key of the record that the backup in `bucket` has lost, if it still has a generation.
pub async fn find_lost_record(bucket: &Bucket) -> Result<Option<&'static str>, BucketError> {
    for object in bucket.list(GENERATION_PREFIX, PRIORITY).await? {
        if bucket.get_range(&object.key, 0..1, PRIORITY).await?.is_none() {
            continue;
        }
        let key = match bucket.get(LEGACY_RECORD_KEY, PRIORITY).await? {
            None => LEGACY_RECORD_KEY,
            Some(old) if LegacyRecord::decode_object(&old.bytes).is_ok_and(|old| old.is_stub()) => {
                RECORD_KEY
            }
            Some(_) => return Ok(None),
        };
        // A run stores the record before the stub and before a generation, so it is read last.
        return Ok(bucket.get(RECORD_KEY, PRIORITY).await?.is_none().then_some(key));
    }
    Ok(None)
}

impl Database {
    /// Returns this backup's record. Without an ETag, it is that of an earlier release, or empty.
    pub(crate) async fn read_record(&self) -> Result<(BackupRecord, Option<Etag>)> {
        if let Some(object) = self.bucket.get(RECORD_KEY, PRIORITY).await? {
            let advice = format!("put it back, or delete it and the backup's {GENERATION_PREFIX}");
            let record = decode_named_object(RECORD_KEY, &object.bytes, &advice)?;
            return Ok((record, Some(object.etag)));
        }
        let Some(object) = self.bucket.get(LEGACY_RECORD_KEY, PRIORITY).await? else {
            return Ok(Default::default());
        };
        let legacy_record = LegacyRecord::decode_object(&object.bytes)
            .with_context(|| format!("object {LEGACY_RECORD_KEY} is damaged"))?;
        let (mut record, (versions, _)) =
            (BackupRecord::from(legacy_record), self.read_versions().await?);
        for generation in &mut record.generations {
            generation.time_range_ms = versions.time_ranges_ms.get(&generation.time_ms).cloned();
        }
        Ok((record, None))
    }

    pub(crate) async fn write_record(
        &self,
        record: &BackupRecord,
        expected: Option<&Etag>,
    ) -> Result<Etag> {
        self.replace_object(RECORD_KEY, expected, encode_object(record)?).await
    }
}
