//! The stored past of a tenant that has a retention.
//!
//! A history consists of *roots*, which are earlier checkpoints, and *archives* of every record
//! since the first root. The state at any position is the nearest root and a replay. The manifest
//! holds the [`History`] that names them all, so each change of it is atomic with a checkpoint.
//!
//! Expiry only shortens that value. The orphan collection then deletes what it no longer names.
//!
//! This module knows no manifest and no open tenant. The checkpointer advances a history, `retention.rs`
//! and `restore.rs` read it, and the crate `lantern-history` builds the change feed and copies on them.

mod archive;
mod index;
mod inherited;
mod predecessor_copy;
mod predecessors;
mod purge;
mod reminders;
mod root_replacement;
mod store;
mod thinning;
mod timeline;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{Position, TenantName};
use lantern_bucket::{Bucket, Priority};
use lantern_run::{RunError, TenantSchema};
use lantern_snapshot::{list_state_objects, verify_new_objects};
use lantern_threshold::Threshold;
use serde::{Deserialize, Serialize};

use self::{
    archive::estimate_replay_cost,
    index::{Entry, PagedIndex},
    store::write_value,
};
use crate::{
    object_keys::get_object_name, reachability::HistoryObjects, record::MAX_TIMESTAMP_SKEW_MS,
    scope::TenantScope,
};

pub(crate) use self::{
    archive::{Archive, UnarchivedRecords, decode_reserved_record, get_record_time_ms},
    predecessor_copy::extend_predecessor_copy,
    predecessors::{Predecessor, update_predecessors},
    reminders::{format_reminder_key, store_reminder},
    store::{ValueLocation, ValueReader},
    timeline::{Timeline, report_missing_history},
};
pub use self::{
    archive::{DECODED_EFFECT_BYTES, Restoration},
    reminders::{REMINDER_PREFIX, parse_reminder_key},
};

/// Fewer bytes of records wait in the manifest, so a small checkpoint needs no further PUT.
const MAX_INLINE_RECORD_BYTES: Threshold = Threshold::new(64 << 10, 128..=2048);
/// An archive ends with the record that reaches this size. It is always read whole.
const MAX_ARCHIVE_BYTES: Threshold = Threshold::new(8 << 20, 256..=4096);
const UPLOAD_CONCURRENCY: usize = 8;
const ROOT_READ_CONCURRENCY: usize = 16;
/// A checkpoint becomes a root once the replay since the last one has reached either bound.
/// The unit of a cost is the time to replay one byte of large rows.
const ROOT_REPLAY_COST: Threshold = Threshold::new(32 << 20, 128..=2048);
const MAX_REPLAY_ARCHIVE_COUNT: Threshold = Threshold::new(64, 1..=3);
/// A change gets its root within this fraction of the retention, and expired roots are gathered for
/// as long again. So history outlasts its retention by at most a quarter.
pub(crate) const EXPIRY_STEP_DIVISOR: u64 = 8;

/// A checkpoint, as a history sees it.
#[derive(Clone)]
pub(crate) struct RootCandidate {
    pub position: Position,
    pub schema: Arc<TenantSchema>,
    pub encoded_snapshot: Bytes,
    pub time_ms: u64,
}

/// Returns the names of the runs and dead marks of `encoded_snapshot`.
fn list_root_names(encoded_snapshot: &[u8]) -> Result<Vec<String>, RunError> {
    let objects = list_state_objects(encoded_snapshot)?;
    let names = objects.iter().map(|object| get_object_name(object.handle.get_key()));
    Ok(BTreeSet::from_iter(names).into_iter().map(str::to_owned).collect())
}

impl RootCandidate {
    fn create_leaf(&self, value: ValueLocation) -> Result<Entry, RunError> {
        Ok(Entry {
            position: self.position,
            time_ms: self.time_ms,
            level: 0,
            value,
            object_names: list_root_names(&self.encoded_snapshot)?,
            replay_cost: None,
        })
    }
}

async fn write_archive(scope: &TenantScope, archive: Archive) -> Result<Entry, RunError> {
    Ok(Entry {
        position: archive.base_position.next(),
        time_ms: get_record_time_ms(&archive.records[0]),
        level: 0,
        value: write_value(scope, &archive).await?,
        object_names: Vec::new(),
        replay_cost: None,
    })
}

/// Everything up to the checkpoint position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct History {
    retention_ms: u64,
    /// Encoded snapshots, with the ascending times at which they became roots. There is always one.
    roots: PagedIndex,
    /// Each has the position and time of its first record. None spans a root. After a purge, some precede
    /// the first root.
    archives: PagedIndex,
    /// The records after the last archive.
    tail: Archive,
    /// No root or record is later.
    last_time_ms: u64,
    /// When the checkpoint first differed from the last root.
    change_time_ms: Option<u64>,
    /// The records and the archives since the last root.
    replay_cost: u64,
    replay_archive_count: u64,
    /// The time of the last reminder that was stored.
    reminder_time_ms: u64,
    /// Since the tenant was opened.
    #[serde(skip)]
    thinned_root_count: u64,
    /// The size of the objects that only this history keeps.
    #[serde(default, with = "lantern_api::tagged_only")]
    pub object_bytes: u64,
    /// The history may have started this long before its first root's time, because clocks differed.
    #[serde(default, with = "lantern_api::tagged_only")]
    start_uncertainty_ms: u64,
}

impl History {
    /// Returns the history that starts at `root`.
    pub async fn start(scope: &TenantScope, root: &RootCandidate) -> Result<Self, RunError> {
        Self::from_root(scope, root, store::write_root_value(scope, &root.encoded_snapshot).await?)
    }

    /// Like [`Self::start`], but the manifest holds `root`, so this writes no object.
    pub fn start_inline(scope: &TenantScope, root: &RootCandidate) -> Result<Self, RunError> {
        Self::from_root(scope, root, ValueLocation::new_inline(&root.encoded_snapshot))
    }

    fn from_root(
        scope: &TenantScope,
        root: &RootCandidate,
        value: ValueLocation,
    ) -> Result<Self, RunError> {
        let uncertainty_ms = root.time_ms.saturating_sub(scope.get_time_range_ms()[0]);
        Ok(Self {
            retention_ms: root.schema.get_retention_ms(),
            object_bytes: value.get_object_size(),
            roots: PagedIndex::from_leaf(root.create_leaf(value)?),
            archives: PagedIndex::default(),
            tail: Archive::new(root.position, root.schema.clone()),
            last_time_ms: root.time_ms,
            change_time_ms: None,
            replay_cost: 0,
            replay_archive_count: 0,
            reminder_time_ms: 0,
            thinned_root_count: 0,
            start_uncertainty_ms: if uncertainty_ms > MAX_TIMESTAMP_SKEW_MS {
                uncertainty_ms
            } else {
                0
            },
        })
    }

    /// Returns the position and the time of the first root.
    pub fn get_start(&self) -> (Position, u64) {
        let first_root = self.roots.get_entries().first();
        first_root.map(|root| (root.position, root.time_ms)).unwrap_or_default()
    }

    pub fn get_last_position(&self) -> Position {
        self.tail.get_last_position()
    }

    /// Returns whether this holds any state but the present checkpoint.
    pub fn has_past(&self) -> bool {
        self.roots.get_entries().len() > 1 || !self.ends_with_root()
    }

    /// Returns whether the checkpoint is the last root.
    pub fn ends_with_root(&self) -> bool {
        self.change_time_ms.is_none()
    }

    /// Returns what this history adds to the bucket.
    pub fn count_bytes(&self) -> u64 {
        let values = self.archives.get_entries().iter().map(|entry| &entry.value);
        let inline_bytes: u64 =
            values.map(|value| value.get_size() - value.get_object_size()).sum();
        self.object_bytes + inline_bytes + self.tail.count_bytes() as u64
    }

    pub fn get_retention_ms(&self) -> u64 {
        self.retention_ms
    }

    pub fn get_thinned_root_count(&self) -> u64 {
        self.thinned_root_count
    }

    pub fn get_last_time_ms(&self) -> u64 {
        self.last_time_ms
    }

    fn get_root_due_time_ms(&self) -> Option<u64> {
        Some(self.change_time_ms? + self.retention_ms / EXPIRY_STEP_DIVISOR)
    }

    fn get_expiry_due_time_ms(&self) -> Option<u64> {
        // Whatever precedes this root expires next.
        let index = usize::from(self.get_feed_start() == self.get_start().0);
        let root = self.roots.get_entries().get(index)?;
        Some(root.time_ms + self.retention_ms + self.retention_ms / EXPIRY_STEP_DIVISOR)
    }

    /// Returns when [`Self::advance`] has work to do even if the checkpoint stays the same.
    pub fn get_due_time_ms(&self) -> Option<u64> {
        self.get_root_due_time_ms().into_iter().chain(self.get_expiry_due_time_ms()).min()
    }

    /// Adds the `records` that lead to `checkpoint`, and removes what has expired.
    pub async fn advance(
        &mut self,
        scope: &TenantScope,
        records: Vec<Bytes>,
        checkpoint: RootCandidate,
        is_changed: bool,
    ) -> Result<(), RunError> {
        let now_ms = checkpoint.time_ms;
        self.retention_ms = checkpoint.schema.get_retention_ms();
        let record_time_ms = records.last().map_or(0, |record| get_record_time_ms(record));
        self.last_time_ms = self.last_time_ms.max(record_time_ms);
        let first_time_ms = records.first().map_or(now_ms, |record| get_record_time_ms(record));
        self.change_time_ms = self.change_time_ms.or(is_changed.then_some(first_time_ms));
        self.replay_cost += records.iter().map(|record| estimate_replay_cost(record)).sum::<u64>();
        self.tail.records.extend(records);

        let tail_bytes = self.tail.count_bytes();
        if thinning::is_root_due(scope, self.replay_cost)
            || MAX_REPLAY_ARCHIVE_COUNT.is_reached_by(self.replay_archive_count as usize)
            || self.get_root_due_time_ms().is_some_and(|time_ms| time_ms <= now_ms)
        {
            let archive_cost = self.replay_archive_count
                * (ROOT_REPLAY_COST.get_value() / MAX_REPLAY_ARCHIVE_COUNT.get_value()) as u64;
            self.add_root(scope, checkpoint, Some(self.replay_cost.max(archive_cost))).await?;
        } else if MAX_INLINE_RECORD_BYTES.is_exceeded_by(tail_bytes) {
            self.archive_tail(scope).await?;
        }
        let expiry_cutoff_ms = scope.get_context().get_expiry_cutoff_ms();
        if self.get_expiry_due_time_ms().is_some_and(|time_ms| time_ms <= expiry_cutoff_ms) {
            let mut shortened = self.clone();
            // A damaged page must not stop checkpoints.
            match shortened.remove_expired(scope, expiry_cutoff_ms).await {
                Ok(()) => *self = shortened,
                Err(error) => scope.report_failure("HistoryExpiry", &error.into()),
            }
        }
        Ok(())
    }

    /// Adds `records` without a root. The caller adds a restoration next.
    pub fn add_unapplied_records(&mut self, records: Vec<Bytes>) {
        let time_ms = records.last().map_or(0, |record| get_record_time_ms(record));
        self.last_time_ms = self.last_time_ms.max(time_ms);
        self.tail.records.extend(records);
    }

    /// Adds the record that says that another tenant has been created under the name at `time_ms`.
    pub fn add_recreation(&mut self, scope: &TenantScope, time_ms: u64) {
        self.tail.records.push(Restoration { source_position: None }.encode_record(scope, time_ms));
    }

    /// Adds confirmed `records` to a reader's copy of the history. With `new_base`, they follow that
    /// position and schema, and the copy lacks the records between its last archive and them.
    pub fn extend_tail(
        &mut self,
        new_base: Option<(Position, Arc<TenantSchema>)>,
        records: Vec<Bytes>,
    ) {
        if let Some((position, schema)) = new_base {
            self.tail = Archive::new(position, schema);
        }
        self.tail.records.extend(records);
    }

    /// Adds `root`, which takes the next position without a log record.
    pub async fn add_restoration(
        &mut self,
        scope: &TenantScope,
        source_position: Option<Position>,
        root: RootCandidate,
    ) -> Result<(), RunError> {
        let time_ms = self.last_time_ms.max(root.time_ms);
        self.tail.records.push(Restoration { source_position }.encode_record(scope, time_ms));
        self.add_root(scope, root, None).await
    }

    /// Thinning never removes a root without a `replay_cost`.
    #[lantern_runtime::boxed_future]
    pub async fn add_root(
        &mut self,
        scope: &TenantScope,
        mut root: RootCandidate,
        replay_cost: Option<u64>,
    ) -> Result<(), RunError> {
        root.time_ms = root.time_ms.max(self.last_time_ms + 1);
        let (value, ()) = futures::try_join!(
            store::write_root_value(scope, &root.encoded_snapshot),
            self.archive_tail(scope)
        )?;
        self.object_bytes += value.get_object_size();
        self.thin_roots(scope);
        let leaf = Entry { replay_cost, ..root.create_leaf(value)? };
        self.roots.push_leaf(scope, leaf, thinning::RECENT_ROOT_COUNT.get_value()).await?;
        self.tail = Archive::new(root.position, root.schema);
        (self.last_time_ms, self.change_time_ms) = (root.time_ms, None);
        (self.replay_cost, self.replay_archive_count) = (0, 0);
        Ok(())
    }

    async fn archive_tail(&mut self, scope: &TenantScope) -> Result<(), RunError> {
        let max_bytes = MAX_ARCHIVE_BYTES.get_limit_for(self.tail.count_bytes());
        let mut archives = Vec::new();
        while !self.tail.records.is_empty() {
            archives.push(self.tail.split_by_size(max_bytes));
        }
        let uploads = stream::iter(archives).map(|archive| write_archive(scope, archive));
        for leaf in uploads.buffered(UPLOAD_CONCURRENCY).try_collect::<Vec<_>>().await? {
            self.replay_archive_count += 1;
            self.object_bytes += leaf.value.get_object_size();
            self.archives.push_leaf(scope, leaf, 0).await?;
        }
        Ok(())
    }

    /// Removes what has expired, and returns whether there was any. A damaged page prevents that.
    pub async fn shorten_intact(&mut self, scope: &TenantScope) -> Result<bool, RunError> {
        let mut shortened = self.clone();
        match shortened.remove_expired(scope, scope.get_context().get_expiry_cutoff_ms()).await {
            Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => return Ok(false),
            result => result?,
        }
        let is_changed = (shortened.get_start(), shortened.get_feed_start())
            != (self.get_start(), self.get_feed_start());
        *self = shortened;
        Ok(is_changed)
    }

    /// Makes the newest root from before the retention the first one.
    async fn remove_expired(&mut self, scope: &TenantScope, now_ms: u64) -> Result<(), RunError> {
        let reader = &ValueReader::from_scope(scope, Priority::Checkpoint);
        let cutoff_ms = now_ms.saturating_sub(self.retention_ms);
        let first = self.roots.find_last_leaf(reader, |root| root.time_ms <= cutoff_ms).await?;
        let Some(first) = first else { return Ok(()) };
        self.start_uncertainty_ms = 0;
        self.roots.remove_prefix(reader, |root| root.time_ms < first.time_ms).await?;
        self.archives.remove_prefix(reader, |archive| archive.position <= first.position).await
    }

    /// Returns the name of every object that this history needs. It reads all pages.
    pub async fn list_object_names(
        &self,
        reader: &ValueReader,
    ) -> Result<BTreeSet<String>, RunError> {
        Ok(self.list_objects(reader, &BTreeSet::new()).await?.names)
    }

    /// Like [`Self::list_object_names`], but it reads each root that has one of `ambiguous_names`, and
    /// returns the keys of its objects instead of their names.
    #[lantern_runtime::boxed_future]
    pub async fn list_objects(
        &self,
        reader: &ValueReader,
        ambiguous_names: &BTreeSet<&str>,
    ) -> Result<HistoryObjects, RunError> {
        let (mut objects, mut ambiguous_roots) = (HistoryObjects::default(), Vec::new());
        for index in [&self.roots, &self.archives] {
            let (leaves, pages) = index.list_range(reader, None, Position(u64::MAX)).await?;
            for entry in leaves.into_iter().chain(pages) {
                if let ValueLocation::Object { name, .. } = &entry.value {
                    objects.names.insert(name.clone());
                }
                match entry.object_names.iter().any(|name| ambiguous_names.contains(&**name)) {
                    true => ambiguous_roots.push(entry),
                    false => objects.names.extend(entry.object_names),
                }
            }
        }
        let read_root = |root: Entry| async move {
            let state = reader.read_value::<Bytes>(&root.value).await;
            (state.and_then(|state| list_state_objects(&state)), root.object_names)
        };
        let mut reads =
            stream::iter(ambiguous_roots).map(read_root).buffered(ROOT_READ_CONCURRENCY);
        while let Some((result, names)) = reads.next().await {
            match result {
                Ok(stored_objects) => objects
                    .keys
                    .extend(stored_objects.iter().map(|object| object.handle.get_key().to_owned())),
                // Once it is repaired, a damaged root may need any object with one of its names.
                Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => {
                    objects.names.extend(names)
                }
                Err(error) => return Err(error),
            }
        }
        Ok(objects)
    }

    /// Reads every object of this history except the runs in `verified_keys`, and adds an error
    /// for each missing or damaged one. It fails if a page cannot be read.
    pub async fn verify_objects(
        &self,
        bucket: &Bucket,
        tenant: &TenantName,
        verified_keys: &mut BTreeSet<String>,
        errors: &mut Vec<RunError>,
    ) -> Result<(), RunError> {
        let reader = &ValueReader::new(bucket, tenant, Priority::Background);
        for root in self.roots.list_range(reader, None, Position(u64::MAX)).await?.0 {
            match reader.read_value::<Bytes>(&root.value).await {
                Ok(state) => errors.extend(verify_new_objects(bucket, &state, verified_keys).await),
                Err(error) => errors.push(error),
            }
        }
        for archive in self.archives.list_range(reader, None, Position(u64::MAX)).await?.0 {
            errors.extend(reader.read_value::<Archive>(&archive.value).await.err());
        }
        Ok(())
    }
}
