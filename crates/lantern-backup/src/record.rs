//! The object that names a backup's database and its generations.
//!
//! Each run replaces it first. Only the run that has done so last deletes objects or adds a
//! generation, so no run deletes the objects of a generation that it has not seen.
//!
//! An adoption replaces the tenants one by one, so it first stores the old state as a generation.
//! That generation stands for the backup until a run has visited every tenant.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use lantern_api::format_time_ms;
use lantern_bucket::{Bucket, BucketError, CasOutcome, Etag};
use lantern_cluster::{
    MEMBER_LIST_KEY, MemberListError, check_member_list, read_database_id,
    refuse_incomplete_restore,
};
use serde::{Deserialize, Serialize, de::Error};

use crate::{
    BackupOptions, Database, FORMAT_MARKER,
    checked_json::{CheckedJson, update_checksum},
    database::PRIORITY,
    generations::{GENERATION_PREFIX, Generation},
    lineage::continues_backup,
};

pub(crate) const ADOPTION_ADVICE: &str = "restore it if the source has lost data, back up to a new prefix, or pass --adopt without --tenant to overwrite it";
pub(crate) const EMPTY_SOURCE_MESSAGE: &str = "the source has no tenants under this prefix";
/// Precedes the source's id until an adoption is complete. Earlier releases then refuse the backup.
const ADOPTION_PREFIX: &str = "adopting:";
/// The first write version of a source at which no tool of build `4e462dd` uses its backups.
const CHECKSUM_WRITE_VERSION: u8 = 4;
/// Stands between the stored `database_id` and the checksum. The `backup` of build `4e462dd` then
/// refuses the record and prints this, while its `verify` would report a new field as damage.
const CHECKSUM_SEPARATOR: &str = ", whose backup needs a newer Lantern, checksum ";
/// The key of the object that names a backup's generations.
pub const RECORD_KEY: &str = "backup.json";

/// An unknown field is an error, so that no release drops what a later one has added.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BackupRecord {
    /// `None` until a run has found a source with an id.
    pub database_id: Option<String>,
    /// A random number and the start of the last run.
    nonce: u64,
    pub start_time_ms: u64,
    pub retention_ms: u64,
    /// From the oldest to the newest.
    pub generations: Vec<Generation>,
    /// The `time_ms` of each generation that outlives `retention_ms`, and the last `--at` that selects
    /// it. Build `4e462dd` would delete such a generation, and refuses a record with this field.
    /// With a `checksum`, it is stored after that, together with its generations.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retained_ranges: BTreeMap<u64, u64>,
    /// Whether the source has a hold or an unfinished restore. Build `4e462dd` would ignore those,
    /// and refuses a record with this field even with `--adopt`. Not set beside [`FORMAT_MARKER`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_holds: bool,
    /// Stored at the end of `database_id`, if there is one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checksum: Option<u64>,
}

impl CheckedJson for BackupRecord {
    fn get_checksum_mut(&mut self) -> &mut Option<u64> {
        &mut self.checksum
    }

    fn encode_object(&self) -> serde_json::Result<Vec<u8>> {
        let mut record = update_checksum(self.clone())?;
        if let Some(id) = &mut record.database_id
            && let Some(checksum) = record.checksum.take()
        {
            *id = format!("{id}{CHECKSUM_SEPARATOR}{checksum}");
            // The `restore` of build `4e462dd` would select these generations outside their ranges.
            let ranges = std::mem::take(&mut record.retained_ranges);
            if let Some(last_time_ms) = ranges.keys().next_back() {
                let count = record
                    .generations
                    .iter()
                    .take_while(|old| old.time_ms <= *last_time_ms)
                    .count();
                let generations = Vec::from_iter(record.generations.drain(..count));
                *id = format!("{id} {}", serde_json::to_string(&(generations, ranges))?);
            }
        }
        serde_json::to_vec(&record)
    }

    fn decode_object(bytes: &[u8]) -> serde_json::Result<Self> {
        let mut record: Self = serde_json::from_slice(bytes)?;
        if let Some(text) = record.database_id.take_if(|id| id.contains(", ")) {
            let (id, mut suffix) = (text.split_once(CHECKSUM_SEPARATOR))
                .ok_or_else(|| serde_json::Error::custom("database_id has an invalid suffix"))?;
            if let Some((checksum, retained)) = suffix.split_once(' ') {
                let generations: Vec<Generation>;
                (generations, record.retained_ranges) = serde_json::from_str(retained)?;
                record.generations.splice(..0, generations);
                suffix = checksum;
            }
            record.checksum = Some(suffix.parse().map_err(serde_json::Error::custom)?);
            record.database_id = Some(id.to_owned());
        }
        record.verify_checksum()
    }
}

impl BackupRecord {
    /// Stores the record of a new run. It fails, without a write, unless `target` is empty or a
    /// backup of `source`.
    pub async fn start_run(
        source: &Database,
        target: &Database,
        options: &BackupOptions,
    ) -> Result<(Self, Etag)> {
        let catalog = target.read_catalog().await?;
        let (is_backup, catalog) = (catalog.is_some(), catalog.unwrap_or_default());
        let marker = target.bucket.get(MEMBER_LIST_KEY, PRIORITY).await?;
        // This run replaces a damaged marker.
        let is_marker = |bytes: &[u8]| {
            bytes == FORMAT_MARKER || check_member_list(bytes) == Err(MemberListError::Corrupt)
        };
        ensure!(
            match &marker {
                Some(object) => is_backup && is_marker(&object.bytes),
                None => is_backup || target.bucket.find_first_object("", PRIORITY).await?.is_none(),
            },
            "the target is neither empty nor a backup, or a node has started on it"
        );
        let (mut record, etag) = target.read_record().await?;
        let database_id = read_database_id(&source.bucket).await?;
        database_id.as_deref().map(refuse_incomplete_restore).transpose()?;
        ensure!(
            etag.is_some() || !is_record_lost(&target.bucket).await?,
            "object {RECORD_KEY} is missing; put it back, or delete the backup's {GENERATION_PREFIX}"
        );
        let adopts_all = options.adopts_target && options.tenants.is_empty();
        ensure!(
            !record.is_adopting() || options.tenants.is_empty(),
            "an adoption of the backup is incomplete; run a backup without --tenant first"
        );
        match &record.database_id {
            _ if adopts_all => {}
            Some(id) => ensure!(
                database_id.is_some() && record.get_source_id() == database_id.as_deref(),
                "the backup is of database {id:?}, and the source's id is {:?}; {ADOPTION_ADVICE}",
                database_id.as_deref().unwrap_or("missing")
            ),
            None => ensure!(
                continues_backup(source, target).await?,
                "the backup has commits that the source lacks, so it may be of another database; {ADOPTION_ADVICE}"
            ),
        }
        let is_same_database = database_id.is_some() && record.database_id == database_id;
        let replaces_backup = adopts_all && !is_same_database && is_backup;
        if replaces_backup && source.list_tenants().await?.is_empty() {
            tokio::time::sleep(options.listing_lag).await;
            ensure!(!source.list_tenants().await?.is_empty(), EMPTY_SOURCE_MESSAGE);
        }
        let ((), mut expired_keys) = futures::try_join!(
            target.repair_catalog(&catalog),
            target.list_keys(GENERATION_PREFIX)
        )?;
        if !replaces_backup && !record.is_adopting() {
            record.database_id = database_id.clone();
        }
        let has_checksum = (source.read_write_version().await?)
            .map_or(marker.is_some(), |version| version >= CHECKSUM_WRITE_VERSION);
        if has_checksum && marker.as_ref().is_none_or(|object| object.bytes != FORMAT_MARKER) {
            let expected = marker.as_ref().map(|object| &object.etag);
            target.replace_object(MEMBER_LIST_KEY, expected, FORMAT_MARKER.into()).await?;
        }
        record.checksum = has_checksum.then_some(0);
        record.has_holds = !has_checksum && source.has_holds().await?;
        record.nonce = target.runtime.random_u64();
        record.start_time_ms = target.get_min_time_ms().min(source.get_min_time_ms());
        let retention_ms = match options.retention {
            Some(retention) => retention.as_millis().try_into()?,
            None => record.retention_ms,
        };
        // The last run stored no generation. Its state gets one, in the same write as the retention.
        let starts_retention = record.retention_ms == 0
            && retention_ms > 0
            && is_backup
            && target.read_manifests(&[]).await?.0.values().any(Option::is_some);
        if !starts_retention {
            record.retention_ms = retention_ms;
        }
        let unfiltered_record = record;
        let mut record = unfiltered_record.filter_generations(source, target).await?;
        let record_time_ms = target.get_unix_time_ms();
        let mut etag = target.write_record(&record, etag.as_ref()).await?;
        if starts_retention {
            target.complete_versions(record_time_ms).await?;
        }
        if record.generations != unfiltered_record.generations {
            // A restore stores its hold and then reads the record, so one of the two sees the other.
            let rechecked_record = unfiltered_record.filter_generations(source, target).await?;
            if rechecked_record.generations != record.generations {
                record = rechecked_record;
                etag = target.write_record(&record, Some(&etag)).await?;
            }
        }
        if replaces_backup || starts_retention {
            if !record.is_adopting() {
                let min_time_ms = starts_retention
                    .then(|| record.generations.last().map_or(0, |old| old.time_ms + 1));
                record.generations.push(target.write_generation(source, min_time_ms).await?);
            } else if record.get_source_id() != database_id.as_deref()
                && let Some(generation) = record.generations.last()
            {
                target
                    .reset_adopted_tenants(generation, source.select_manifest_format().await?)
                    .await?;
            }
            record.retention_ms = retention_ms;
            if replaces_backup {
                record.database_id =
                    Some(format!("{ADOPTION_PREFIX}{}", database_id.unwrap_or_default()));
            }
            etag = target.write_record(&record, Some(&etag)).await?;
        }
        for generation in &record.generations {
            expired_keys.remove(&generation.format_key());
        }
        if marker.is_some() && !has_checksum {
            // A database with an earlier write version has adopted the backup.
            expired_keys.insert(MEMBER_LIST_KEY.to_owned());
        }
        target.bucket.delete_many(&Vec::from_iter(expired_keys), PRIORITY).await?;
        Ok((record, etag))
    }

    pub fn has_same_run(&self, other: &Self) -> bool {
        (self.nonce, self.start_time_ms) == (other.nonce, other.start_time_ms)
    }

    pub fn is_adopting(&self) -> bool {
        self.database_id.as_ref().is_some_and(|id| id.starts_with(ADOPTION_PREFIX))
    }

    /// Returns the id of the database that may write this backup.
    pub fn get_source_id(&self) -> Option<&str> {
        let id = self.database_id.as_deref()?;
        id.strip_prefix(ADOPTION_PREFIX).map_or(Some(id), |id| (!id.is_empty()).then_some(id))
    }

    /// Completes an adoption, and adds the present state of `target` as a generation, if it keeps any.
    pub async fn finish_run(
        mut self,
        source: &Database,
        target: &Database,
        etag: &Etag,
    ) -> Result<()> {
        if self.retention_ms > 0 {
            self.generations.push(target.write_generation(source, None).await?);
        } else if !self.is_adopting() {
            return Ok(());
        }
        self.database_id = self.get_source_id().map(str::to_owned);
        // A restore may have changed `has_holds`.
        let (current, current_etag) = target.read_record().await?;
        let current_etag = current_etag.filter(|_| current.has_same_run(&self));
        self.has_holds = current.has_holds;
        target.write_record(&self, current_etag.as_ref().or(Some(etag))).await.map(drop)
    }

    /// Returns this record without the expired generations, except last copies and those with a hold.
    async fn filter_generations(&self, source: &Database, target: &Database) -> Result<Self> {
        let mut expired_count = self.count_expired_generations();
        let versions = match expired_count {
            0 => Default::default(),
            _ => target.read_versions().await?.0,
        };
        if self.retention_ms > 0 {
            let cutoff_ms = self.start_time_ms.saturating_sub(self.retention_ms);
            let mut successors = self.generations.iter().take(expired_count + 1);
            expired_count = successors
                .rposition(|next| versions.get_time_range_ms(next.time_ms).end <= cutoff_ms)
                .unwrap_or(0);
        }
        let (expired, unexpired) = self.generations.split_at(expired_count);
        let mut retained_ranges = self.retained_ranges.clone();
        retained_ranges.retain(|time_ms, _| unexpired.iter().any(|old| old.time_ms == *time_ms));
        let mut retained = target.filter_last_copies(expired.to_vec()).await?;
        retained_ranges.extend(retained.iter().map(|old| (old.time_ms, old.time_ms)));
        if !expired.is_empty() {
            retained.extend(source.filter_held_generations(expired).await?);
            retained.extend(target.filter_held_generations(expired).await?);
        }
        let mut generations = Vec::new();
        for (index, old) in expired.iter().enumerate().filter(|(_, old)| retained.contains(old)) {
            let next = self.generations.get(index + 1);
            let end_ms = next.map_or(self.start_time_ms, |next| {
                versions.get_time_range_ms(next.time_ms).start.saturating_sub(1)
            });
            let end_ms = *self.retained_ranges.get(&old.time_ms).unwrap_or(&end_ms);
            retained_ranges.entry(old.time_ms).or_insert(end_ms.max(old.time_ms));
            generations.push(old.clone());
        }
        generations.extend_from_slice(unexpired);
        Ok(Self { generations, retained_ranges, ..self.clone() })
    }

    /// Counts the generations that have not been the newest at any time within the retention.
    fn count_expired_generations(&self) -> usize {
        let cutoff_ms = self.start_time_ms.saturating_sub(self.retention_ms);
        let expired_count = match self.retention_ms {
            0 => self.generations.len(),
            _ => self.generations.iter().rposition(|old| old.time_ms <= cutoff_ms).unwrap_or(0),
        };
        let max_count = self.generations.len().saturating_sub(self.is_adopting().into());
        expired_count.min(max_count)
    }

    /// Returns the generation that was the newest at `time_ms`.
    pub fn find_generation(&self, time_ms: u64) -> Result<&Generation> {
        // After a clock's correction, a later generation can have an earlier time.
        if let Some(generation) = self.generations.iter().rfind(|old| old.time_ms == time_ms) {
            return Ok(generation);
        }
        let oldest = self
            .generations
            .first()
            .context("the backup has no generations; see --keep of `lantern backup`")?;
        let index =
            self.generations.iter().rposition(|old| old.time_ms <= time_ms).with_context(|| {
                format!("--at precedes the oldest generation, {}", format_time_ms(oldest.time_ms))
            })?;
        let generation = &self.generations[index];
        // The successors of a generation that has expired may be gone, so only its own range selects it.
        let is_expired = index < self.count_expired_generations();
        let end_ms = self
            .retained_ranges
            .get(&generation.time_ms)
            .or(is_expired.then_some(&generation.time_ms));
        ensure!(
            end_ms.is_none_or(|end_ms| time_ms <= *end_ms),
            "the backup has no generation for --at; an earlier one is at {}",
            format_time_ms(generation.time_ms)
        );
        Ok(generation)
    }
}

/// Returns the generations in the `bytes` of the object [`RECORD_KEY`], the oldest first.
pub fn decode_generations(bytes: &[u8]) -> serde_json::Result<Vec<Generation>> {
    BackupRecord::decode_object(bytes).map(|record| record.generations)
}

/// Returns whether the backup in `bucket` has a generation, but not the record that precedes it.
pub async fn is_record_lost(bucket: &Bucket) -> Result<bool, BucketError> {
    for object in bucket.list(GENERATION_PREFIX, PRIORITY).await? {
        if bucket.get_range(&object.key, 0..1, PRIORITY).await?.is_some() {
            return Ok(bucket.get(RECORD_KEY, PRIORITY).await?.is_none());
        }
    }
    Ok(false)
}

impl Database {
    pub(crate) async fn read_record(&self) -> Result<(BackupRecord, Option<Etag>)> {
        let Some(object) = self.bucket.get(RECORD_KEY, PRIORITY).await? else {
            return Ok(Default::default());
        };
        let record = BackupRecord::decode_object(&object.bytes)
            .with_context(|| format!("object {RECORD_KEY} is damaged or needs a newer Lantern"))?;
        Ok((record, Some(object.etag)))
    }

    async fn has_holds(&self) -> Result<bool> {
        let stored = self.read_undamaged_restores().await?;
        Ok(stored.is_none_or(|stored| !stored.holds.is_empty() || !stored.restores.is_empty()))
    }

    /// Stores `has_holds` in the record, if this is a backup of `source` and that has the same value.
    /// The record stays that of the same run.
    pub(crate) async fn update_hold_flag(&self, source: &Database, has_holds: bool) -> Result<()> {
        loop {
            let (mut record, etag) = self.read_record().await?;
            if record.has_holds == has_holds
                || (has_holds && record.checksum.is_some() && self.has_format_marker().await?)
                || record.database_id.is_none()
                || record.database_id != read_database_id(&source.bucket).await?
                || source.has_holds().await? != has_holds
            {
                return Ok(());
            }
            record.has_holds = has_holds;
            let bytes = record.encode_object()?.into();
            let write = self.bucket.compare_and_swap(RECORD_KEY, etag.as_ref(), bytes, PRIORITY);
            if let CasOutcome::Won(_) = write.await? {
                return Ok(());
            }
        }
    }

    async fn write_record(&self, record: &BackupRecord, expected: Option<&Etag>) -> Result<Etag> {
        self.replace_object(RECORD_KEY, expected, record.encode_object()?).await
    }
}
