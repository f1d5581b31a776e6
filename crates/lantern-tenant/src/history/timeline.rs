//! Finds the position of a time, and the records and the state at a position.

use futures::future::try_join_all;
use lantern_api::{ApiError, ErrorCode, Position, format_time_ms};
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Change, Effect};
use lantern_threshold::Threshold;

use super::{
    History,
    archive::{Archive, DECODED_EFFECT_BYTES, decode_reserved_record, get_record_time_ms},
    index::Entry,
    store::ValueReader,
    thinning::get_max_replay_cost,
};
use crate::{
    error::Result,
    record::{MAX_TIMESTAMP_SKEW_MS, split_time_range},
    scope::TenantScope,
    view::View,
};

/// Decoded effects are applied once they take this much memory, which frees all but their rows.
const REPLAY_BATCH_BYTES: Threshold = Threshold::new(32 << 20, 256..=4096);

pub(crate) fn report_missing_history() -> ApiError {
    let message =
        "no snapshot is pinned there, and the tenant has no history; see retention_seconds";
    ApiError::new(ErrorCode::SnapshotExpired, message)
}

/// A history at one moment, with the confirmed records after its checkpoint.
pub(crate) struct Timeline<'a> {
    scope: &'a TenantScope,
    history: History,
    reader: ValueReader,
    /// A state that was replaced before this time has expired, even if it is still stored.
    cutoff_ms: u64,
}

impl<'a> Timeline<'a> {
    pub fn new(scope: &'a TenantScope, history: History) -> Self {
        let cutoff_ms =
            scope.get_context().get_expiry_cutoff_ms().saturating_sub(history.retention_ms);
        Self { scope, history, reader: ValueReader::with_cache(scope), cutoff_ms }
    }

    /// Returns the position and the time of the first root.
    pub fn get_start(&self) -> (Position, u64) {
        self.history.get_start()
    }

    pub fn get_last_position(&self) -> Position {
        self.history.get_last_position()
    }

    pub fn get_earliest_time_ms(&self) -> u64 {
        self.cutoff_ms.max(self.get_start().1)
    }

    /// Like [`Self::find_position`], but fails if the next record may have been committed by `time_ms`.
    /// Timestamps never descend, so any number of later ones may have been too.
    pub async fn select_position(&self, time_ms: u64) -> Result<Position> {
        let (start, start_time_ms) = self.history.get_start();
        let min_start_time_ms = start_time_ms.saturating_sub(self.history.start_uncertainty_ms);
        if (min_start_time_ms.max(self.cutoff_ms)..start_time_ms).contains(&time_ms) {
            let [time, min_time, max_time] =
                [time_ms, min_start_time_ms, start_time_ms].map(format_time_ms);
            let message = format!(
                "time {time} is ambiguous: clocks differed, so the history starts between \
                 {min_time} and {max_time}, at position {start}; give a position"
            );
            return Err(ApiError::invalid_request(message).into());
        }
        let position = self.find_position(time_ms).await?;
        let (archives, _reservation) = self.read_archives(position, position.next()).await?;
        let Some(record) = archives[0].records.first() else { return Ok(position) };
        let next_time_ms = get_record_time_ms(record);
        let is_exact = self.scope.get_timestamp_offset().is_timestamp_exact(
            self.scope.get_runtime(),
            self.scope.get_time_range_ms(),
            position.next(),
        );
        let problem = match split_time_range(record) {
            Some((range, _)) if range[0] <= time_ms && !is_exact => {
                let [min_time, next_time] = range.map(format_time_ms);
                format!(
                    "clocks differed, so the record after position {position} is dated between \
                     {min_time} and {next_time}"
                )
            }
            // Its writer had no second clock, or a write version without ranges.
            None if (time_ms..next_time_ms)
                .contains(&(self.scope.get_unix_time_ms() + MAX_TIMESTAMP_SKEW_MS)) =>
            {
                format!(
                    "the records after position {position} are dated {} or later, which is ahead \
                     of the node's clock",
                    format_time_ms(next_time_ms)
                )
            }
            _ => return Ok(position),
        };
        let time = format_time_ms(time_ms);
        let message = format!("time {time} is ambiguous: {problem}; give a position");
        Err(ApiError::invalid_request(message).with_detail("min_position", position.0).into())
    }

    /// Returns the position of the last record whose timestamp is at most `time_ms`.
    #[lantern_runtime::boxed_future]
    pub async fn find_position(&self, time_ms: u64) -> Result<Position> {
        if time_ms < self.get_earliest_time_ms() {
            let [time, earliest_time] = [time_ms, self.get_earliest_time_ms()].map(format_time_ms);
            let message =
                format!("time {time} is before the history, which starts at {earliest_time}");
            return Err(ApiError::new(ErrorCode::SnapshotExpired, message).into());
        }
        let History { tail, archives, .. } = &self.history;
        if tail.find_position(time_ms) > tail.base_position {
            return Ok(tail.find_position(time_ms));
        }
        match archives.find_last_leaf(&self.reader, |leaf| leaf.time_ms <= time_ms).await? {
            Some(leaf) => {
                let _reservation = reserve_archives(std::slice::from_ref(&leaf))?;
                Ok(self.reader.read_archive(&leaf.value).await?.find_position(time_ms))
            }
            None => Ok(self.get_start().0),
        }
    }

    fn report_expiry(&self, position: Position) -> ApiError {
        let earliest_time = format_time_ms(self.get_earliest_time_ms());
        let message =
            format!("position {position} is before the history, which starts at {earliest_time}");
        ApiError::new(ErrorCode::SnapshotExpired, message)
    }

    /// Returns the archives that hold the records after `start` up to `end`. The first one starts
    /// at `start`, and the last one may go on after `end`.
    pub async fn read_archives(
        &self,
        start: Position,
        end: Position,
    ) -> Result<(Vec<Archive>, Reservation)> {
        let History { tail, archives, .. } = &self.history;
        if start < self.history.get_feed_start() {
            return Err(self.report_expiry(start).into());
        }
        let mut leaves = Vec::new();
        if start < tail.base_position.min(end) {
            leaves = archives.list_range(&self.reader, Some(start.next()), end).await?.0;
        }
        let reservation = reserve_archives(&leaves)?;
        let reads: Vec<_> =
            leaves.iter().map(|leaf| self.reader.read_archive(&leaf.value)).collect();
        let mut archives: Vec<Archive> = try_join_all(reads).await?;
        archives.extend((end > tail.base_position || archives.is_empty()).then(|| tail.clone()));
        archives[0].split_until(start);
        Ok((archives, reservation))
    }

    /// Returns some records after `position`, or fails if that is outside the retention.
    pub async fn read_next_records(&self, position: Position) -> Result<(Archive, Reservation)> {
        let last_position = self.get_last_position();
        if position > last_position {
            let message =
                format!("position is {position}, but the tenant is at position {last_position}");
            return Err(ApiError::new(ErrorCode::PositionNotReached, message).into());
        }
        let (mut archives, reservation) = self.read_archives(position, position.next()).await?;
        let archive = archives.swap_remove(0);
        match archive.records.first() {
            Some(record) if get_record_time_ms(record) < self.cutoff_ms => {
                Err(self.report_expiry(position).into())
            }
            _ => Ok((archive, reservation)),
        }
    }

    /// Fails if `position` is outside the retention. Only one near its start needs an archive.
    pub async fn check_position(&self, position: Position) -> Result<()> {
        if position < self.get_start().0 {
            return Err(self.report_expiry(position).into());
        }
        if position > self.get_last_position()
            || (self.history.archives.get_entries().iter())
                .all(|entry| entry.position > position || entry.time_ms < self.cutoff_ms)
        {
            self.read_next_records(position).await?;
        }
        Ok(())
    }

    /// Returns the root from which `position` is replayed.
    pub async fn find_root(&self, position: Position) -> Result<Entry> {
        let root =
            self.history.roots.find_last_leaf(&self.reader, |root| root.position <= position);
        Ok(root.await?.ok_or_else(|| self.report_expiry(position))?)
    }

    /// Returns the stored snapshot of the root at exactly `position`, if there is one.
    pub async fn open_root(&self, position: Position) -> Result<Option<View>> {
        let root = self.find_root(position).await?;
        if root.position != position {
            return Ok(None);
        }
        let state = self.reader.read_value::<bytes::Bytes>(&root.value).await?;
        let (store, objects) = (&self.scope.get_context().store, self.scope.get_objects());
        Ok(Some(View::open(store, objects, position, &state)?))
    }

    /// Returns the schema, rows and edges at `position`. Its memory parts have no request ids.
    /// They stay reserved until the current request ends.
    #[lantern_runtime::boxed_future]
    pub async fn load_view(&self, position: Position) -> Result<View> {
        let root = self.find_root(position).await?;
        let read_root = async { Ok(self.reader.read_value::<bytes::Bytes>(&root.value).await?) };
        let (state, (archives, mut reservation)) =
            futures::try_join!(read_root, self.read_archives(root.position, position))?;
        let mut view = View::open(
            &self.scope.get_context().store,
            self.scope.get_objects(),
            root.position,
            &state,
        )?;
        let records = archives.iter().flat_map(Archive::iterate_records);
        let record_count = records.take_while(|record| record.0 <= position).count();
        if record_count as u64 != position.0 - root.position.0 {
            let message = format!(
                "the history lacks records between positions {} and {position}",
                root.position
            );
            return Err(ApiError::new(ErrorCode::Corruption, message).into());
        }
        let (mut changes, mut batch_memory, mut batch_bytes) = (Vec::new(), Vec::new(), 0);
        // Each archive is freed with its last record, so that the copies take its memory.
        let records = archives.into_iter().flat_map(Archive::into_records).take(record_count);
        let max_batch_bytes = get_max_replay_cost(self.scope) / 2;
        for (record_position, record) in records {
            // A row of the view must not keep its whole archive in memory.
            let record = bytes::Bytes::copy_from_slice(&record);
            let (change, memory) = decode_reserved_record(record_position, &record)?;
            batch_bytes += memory.get_bytes();
            batch_memory.push(memory);
            changes.push(Change { request: None, ..change });
            if REPLAY_BATCH_BYTES.is_reached_by(batch_bytes as usize)
                || batch_bytes >= max_batch_bytes
                || record_position == position
            {
                view.snapshot = view.snapshot.apply(&changes).await?;
                let applied_bytes = changes.drain(..).map(estimate_applied_bytes).sum();
                (batch_memory, batch_bytes) = (Vec::new(), 0);
                reservation.grow(applied_bytes)?;
            }
            yield_if_due().await;
        }
        reservation.transfer_to_account(usize::MAX);
        Ok(view)
    }
}

/// Returns the memory that a snapshot keeps for `change`, apart from its record.
fn estimate_applied_bytes(change: Change) -> usize {
    let sizes = change.effects.iter().map(|effect| match effect {
        Effect::PutRow(_) => DECODED_EFFECT_BYTES,
        Effect::DeleteRow(_) => 0,
        _ => size_of::<Effect>(),
    });
    sizes.sum()
}

/// The archive that is being replayed takes its size twice.
fn reserve_archives(leaves: &[Entry]) -> Result<Reservation, ApiError> {
    let sizes = leaves.iter().map(|leaf| leaf.value.get_size());
    let byte_count = sizes.clone().sum::<u64>() + sizes.max().unwrap_or(0);
    MemoryAccount::get_current().reserve_bytes(byte_count as usize)
}
