//! Keeps what a slow evaluation has read, so that the next one reads only the rows that have changed.
//!
//! A commit with a filter is evaluated again if another commit writes one of its rows meanwhile. If its
//! rows exceed the block cache, the second evaluation would be as slow as the first, and under steady
//! writes no evaluation would ever be current.
//!
//! The state of a row before each operation depends only on its stored version, on the request, and on which
//! earlier filters with `$reachable` match it. So whatever an operation has read about a row stays valid until a later
//! record writes that row or changes the schema, or until such a filter starts or ceases to match it. The cache holds three
//! such things: the rows that an operation rewrites, the values that it computes from a row, and the matches of its filter.
//! It only saves reads. The evaluation itself always runs in full, traversals included, and it needs no entry.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use foldhash::{HashMap, HashSet};
use lantern_api::{ApiError, CommitRequest, Filter, Position};
use lantern_query::find_matching_rows;
use lantern_run::{Row, VectorField};
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};
use lantern_snapshot::{Change, Effect, RowBatchReader, RowLocation, Snapshot};
use tokio::time::timeout;

use super::{
    ReadSet, collect_vector_fields, has_filter,
    later_records::{apply_to_empty_snapshot, get_row_ids},
    locate_matching_rows,
    reached_rows::ReachedRows,
};
use crate::{error::Result, record::decode_record};

/// A quicker evaluation caches nothing, and may be repeated behind the closed append gate.
pub(crate) const MIN_SLOW_EVALUATION_TIME: Duration = Duration::from_millis(500);

/// The cache takes at most this fraction of the memory that one request may use.
const MEMORY_DIVISOR: u64 = 4;

/// Matches are not cached if their traversals take more than this fraction of the evaluation so far,
/// because the next evaluation would not be much quicker.
const TRAVERSAL_TIME_DIVISOR: u32 = 4;

/// The size of an entry, without its id and its value.
const ENTRY_BYTES: usize = 96;

/// Entries by the index of their operation, and by row id.
type Entries<T> = HashMap<usize, HashMap<String, T>>;

/// What can be cached for a row.
pub(super) trait CachedValue: Clone {
    fn select_entries(cache: &mut ReadCache) -> &mut Entries<Self>;
    fn count_bytes(&self) -> usize;
}

impl CachedValue for Arc<Row> {
    fn select_entries(cache: &mut ReadCache) -> &mut Entries<Self> {
        &mut cache.rows
    }

    fn count_bytes(&self) -> usize {
        self.get_byte_count()
    }
}

/// The JSON of a row's new values.
impl CachedValue for Arc<str> {
    fn select_entries(cache: &mut ReadCache) -> &mut Entries<Self> {
        &mut cache.values
    }

    fn count_bytes(&self) -> usize {
        self.len()
    }
}

/// The result of a filter.
struct Matches {
    ids: Vec<String>,
    /// The rows that later records have written. Each may have started or ceased to match.
    changed_ids: HashSet<String>,
    reached_rows: ReachedRows,
}

pub(crate) struct ReadCache {
    runtime: Runtime,
    /// Nothing is cached before this time.
    start_time: Duration,
    /// Every entry is valid at this position.
    position: Position,
    rows: Entries<Arc<Row>>,
    values: Entries<Arc<str>>,
    /// By the index of their operation.
    matches: HashMap<usize, Matches>,
    /// The last matches of each filter with `$reachable`, however quick it was. The entries of later
    /// operations depend on them.
    traversal_matches: HashMap<usize, (HashSet<String>, Reservation)>,
    memory: Reservation,
}

impl ReadCache {
    /// Returns an empty cache, or `None` if `request` has no filter.
    pub fn new(request: &CommitRequest, runtime: &Runtime) -> Option<Box<Self>> {
        has_filter(request).then(|| {
            Box::new(Self {
                runtime: runtime.clone(),
                start_time: runtime.now() + MIN_SLOW_EVALUATION_TIME,
                position: Position(0),
                rows: Entries::default(),
                values: Entries::default(),
                matches: HashMap::default(),
                traversal_matches: HashMap::default(),
                memory: MemoryAccount::get_current().record_bytes(0),
            })
        })
    }

    pub fn is_empty(&self) -> bool {
        self.memory.get_bytes() == 0
    }

    pub(super) fn clear(&mut self) {
        (self.rows, self.values, self.matches) = Default::default();
        self.memory.set_bytes(0);
    }

    /// Makes the cache valid at the position of `reads`. `get_records` returns the records after its
    /// argument, up to that position.
    pub async fn advance_position(
        &mut self,
        reads: &ReadSet<'_>,
        get_records: impl FnOnce(Position) -> Vec<(Position, Bytes)>,
    ) -> Result<()> {
        let old_position = std::mem::replace(&mut self.position, reads.position);
        if self.is_empty() {
            return Ok(());
        }
        let mut changes = Vec::new();
        for (position, record) in get_records(old_position) {
            changes.push(decode_record(position, &record)?);
            yield_if_due().await;
        }
        let iterate_effects = || changes.iter().flat_map(|change| &change.effects);
        if iterate_effects().any(|effect| matches!(effect, Effect::SetSchema(_))) {
            self.clear();
            return Ok(());
        }
        let changed_ids: HashSet<&str> =
            iterate_effects().flat_map(get_row_ids).map(|id| id.as_str()).collect();
        self.invalidate_rows(&changed_ids, 0);
        Ok(())
    }

    /// Makes the operations from `first_index` on read the rows `ids` again.
    fn invalidate_rows(&mut self, ids: &HashSet<&str>, first_index: usize) {
        remove_entries(&mut self.rows, ids, first_index);
        remove_entries(&mut self.values, ids, first_index);
        let byte_count: usize = ids.iter().map(|id| ENTRY_BYTES + id.len()).sum();
        if !self.reserve_bytes(byte_count * self.matches.len()) {
            self.matches.clear();
        }
        for (_, matches) in self.matches.iter_mut().filter(|(index, _)| **index >= first_index) {
            matches.changed_ids.extend(ids.iter().map(|id| id.to_string()));
        }
    }

    /// Call with the matches of each filter with `$reachable`. Another commit can change those without
    /// writing the rows, which then enter the later operations in another state.
    pub(super) fn record_traversal_matches(&mut self, operation_index: usize, ids: &[String]) {
        let ids = HashSet::from_iter(ids.iter().cloned());
        if let Some((old_ids, _)) = self.traversal_matches.remove(&operation_index) {
            let changed_ids = ids.symmetric_difference(&old_ids).map(String::as_str).collect();
            self.invalidate_rows(&changed_ids, operation_index + 1);
        } else {
            self.rows.retain(|index, _| *index <= operation_index);
            self.values.retain(|index, _| *index <= operation_index);
            self.matches.retain(|index, _| *index <= operation_index);
        }
        if let Ok(memory) = MemoryAccount::get_current().reserve_bytes(count_id_bytes(&ids)) {
            self.traversal_matches.insert(operation_index, (ids, memory));
        }
    }

    /// Returns the sorted ids that `filter` matches in `snapshot`, if the operation has cached matches.
    /// It reads only the rows that have changed since.
    pub(super) async fn find_matches(
        &mut self,
        operation_index: usize,
        filter: &Filter,
        snapshot: &Snapshot,
    ) -> Result<Option<Vec<String>>, ApiError> {
        let Some(Matches { mut ids, mut changed_ids, reached_rows: old_reached_rows }) =
            self.matches.remove(&operation_index)
        else {
            return Ok(None);
        };
        let Some(reached_rows) = ReachedRows::run_traversals(snapshot, filter).await else {
            return Ok(None);
        };
        changed_ids.extend(reached_rows.iterate_differences(&old_reached_rows).cloned());
        let filter = &*reached_rows.resolve_filter(filter, &changed_ids);
        ids.retain(|id| !changed_ids.contains(id));
        let mut changed_ids = Vec::from_iter(changed_ids.iter().map(String::as_str));
        changed_ids.sort_unstable();
        let locations = snapshot.locate_rows(&changed_ids).await?.into_iter().flatten();
        let vector_fields = collect_vector_fields(snapshot.get_schema());
        let mut reader = snapshot.create_row_reader(Vec::from_iter(locations), &vector_fields);
        while let Some(batch) = reader.read_batch().await? {
            let effects = batch.into_iter().map(|(_, row)| Effect::PutRow(row)).collect();
            let change = Change { position: Position(1), effects, request: None };
            let rows = apply_to_empty_snapshot(snapshot, Position(0), vec![change]).await?;
            ids.extend(find_matching_rows(&rows, filter, usize::MAX).await?);
        }
        ids.sort_unstable();
        if self.reserve_bytes(
            reached_rows.count_bytes().saturating_sub(old_reached_rows.count_bytes()),
        ) {
            let matches =
                Matches { ids: ids.clone(), changed_ids: HashSet::default(), reached_rows };
            self.matches.insert(operation_index, matches);
        }
        Ok(Some(ids))
    }

    /// `ids` are the matches of `filter` in `snapshot`.
    pub(super) async fn insert_matches(
        &mut self,
        operation_index: usize,
        filter: &Filter,
        snapshot: &Snapshot,
        ids: &[String],
    ) {
        let Some(excess_time) = self.runtime.now().checked_sub(self.start_time) else { return };
        let time_limit = (MIN_SLOW_EVALUATION_TIME + excess_time) / TRAVERSAL_TIME_DIVISOR;
        let traversals = timeout(time_limit, ReachedRows::run_traversals(snapshot, filter));
        let Ok(Some(reached_rows)) = traversals.await else { return };
        let byte_count =
            ids.iter().fold(ENTRY_BYTES, |sum, id| sum + size_of::<String>() + id.len());
        if self.reserve_bytes(byte_count + reached_rows.count_bytes()) {
            let matches =
                Matches { ids: ids.to_vec(), changed_ids: HashSet::default(), reached_rows };
            self.matches.insert(operation_index, matches);
        }
    }

    /// Returns whether an entry of `byte_count` may be inserted.
    fn reserve_bytes(&mut self, byte_count: usize) -> bool {
        let max_bytes = MemoryAccount::get_current().get_max_request_bytes() / MEMORY_DIVISOR;
        self.runtime.now() >= self.start_time
            && self.memory.get_bytes() + byte_count as u64 <= max_bytes
            && self.memory.grow(byte_count).is_ok()
    }
}

fn remove_entries<T>(entries: &mut Entries<T>, ids: &HashSet<&str>, first_index: usize) {
    for (_, entries) in entries.iter_mut().filter(|(index, _)| **index >= first_index) {
        ids.iter().for_each(|id| _ = entries.remove(*id));
    }
}

pub(super) fn count_id_bytes(ids: &HashSet<String>) -> usize {
    ids.iter().map(|id| ENTRY_BYTES + id.len()).sum()
}

/// Returns a value for each of a list of rows, and reads only the rows that have no cached one.
pub(super) struct CachedReader<'a, T> {
    operation_index: usize,
    /// The cached value of each remaining row.
    cached_values: std::vec::IntoIter<Option<T>>,
    reader: RowBatchReader<'a, std::vec::IntoIter<RowLocation>>,
    batch: std::vec::IntoIter<(RowLocation, Arc<Row>)>,
}

impl<'a, T: CachedValue> CachedReader<'a, T> {
    pub async fn new(
        cache: Option<&mut ReadCache>,
        operation_index: usize,
        snapshot: &'a Snapshot,
        ids: &[&str],
        vector_fields: &'a [VectorField],
    ) -> Result<Self, ApiError> {
        let entries = cache.and_then(|cache| T::select_entries(cache).get(&operation_index));
        let cached_values = Vec::from_iter(ids.iter().map(|id| entries?.get(*id).cloned()));
        let uncached_ids = ids.iter().zip(&cached_values).filter(|(_, value)| value.is_none());
        let uncached_ids = Vec::from_iter(uncached_ids.map(|(id, _)| *id));
        let locations = locate_matching_rows(snapshot, &uncached_ids).await?;
        Ok(Self {
            operation_index,
            cached_values: cached_values.into_iter(),
            reader: snapshot.create_row_reader(locations, vector_fields),
            batch: Vec::new().into_iter(),
        })
    }

    /// Returns the value of the next row. `convert_row` computes it if it is not cached.
    pub async fn read_next(
        &mut self,
        cache: Option<&mut ReadCache>,
        convert_row: impl FnOnce(Arc<Row>) -> Result<T, ApiError>,
    ) -> Result<Option<T>, ApiError> {
        match self.cached_values.next() {
            Some(None) => {}
            value => return Ok(value.flatten()),
        }
        if self.batch.len() == 0 {
            self.batch = self.reader.read_batch().await?.unwrap_or_default().into_iter();
        }
        let (_, row) = self.batch.next().expect("the reader returns a row for each location");
        let (id, value) = (row.id.clone(), convert_row(row)?);
        if let Some(cache) = cache
            && cache.reserve_bytes(ENTRY_BYTES + id.len() + value.count_bytes())
        {
            let entries = T::select_entries(cache).entry(self.operation_index).or_default();
            entries.insert(id.into(), value.clone());
        }
        Ok(Some(value))
    }
}
