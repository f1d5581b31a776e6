//! The sorted values of one path in one part.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_api::{Fields, VERSION_FIELD};
use lantern_index::attribute::{
    BlockCursor, BlockEntries, DictionaryBuilder, KeyRange, MAX_PATH_BYTES, RowKeys, StringGroup,
    encode_path, find_blocks, is_under_field,
};
use lantern_index::codec::DecodeError;
use lantern_scheduler::{
    ExclusiveSection, MemoryAccount, Reservation, yield_after_steps, yield_if_due,
};
use lantern_threshold::{Threshold, record_steps};

use super::Directory;
use super::memory::PathDictionary;
use super::patched::find_overlay;
use super::result_cache::{ResultCache, ResultKey};
use crate::{PartData, ReadOptions, Row, Run, RunError, SectionId, TenantSchema};

/// The blocks of one read: up to about 8 MiB.
const MAX_WINDOW_BLOCKS: Threshold = Threshold::new(256, 1..=3);
/// The blocks and key ranges that are searched without a yield, in at most about 10 microseconds.
const MAX_DIRECT_SEARCH_BYTES: Threshold = Threshold::new(8 << 10, 64..=512);
/// A key range of a short value, without its paths.
const RANGE_BYTES: usize = 96;
/// The fixed reservation of a request covers a smaller allocation.
const MIN_RESERVED_BYTES: usize = 4 << 10;
const ROW_BATCH_SIZE: Threshold = Threshold::new(256, 2..=32);
/// In a smaller run, a condition takes a few microseconds without a cache of its results.
const MIN_CACHED_ROW_COUNT: Threshold = Threshold::new(4096, 1..=32);
/// A result is cached only if computing it reads this many times its own size.
const MIN_CACHED_BYTES_FACTOR: usize = 2;
/// Reading a row costs about as much as walking over this many dictionary entries.
const ENTRIES_PER_ROW_READ: Threshold = Threshold::new(2000, 1..=8);

/// A dictionary in which one path can be searched and walked: that of a run, or a temporary one
/// built from rows where the part has none that can answer.
pub struct PathIndex<'a> {
    /// The prefix of the path's keys.
    path: Vec<u8>,
    pub(super) row_count: usize,
    directory: Arc<Directory>,
    blocks: Blocks<'a>,
}

enum Blocks<'a> {
    Stored(&'a Run, ReadOptions),
    Temporary(Arc<[Bytes]>),
}

impl<'a> PathIndex<'a> {
    /// Opens the index of `path` for a walk. It covers at least the ordinals in `rows`.
    pub async fn open(
        part: &'a PartData,
        schema: &TenantSchema,
        path: &str,
        rows: &FixedBitSet,
        options: ReadOptions,
    ) -> Result<Self, RunError> {
        let selected_count = rows.count_ones(..);
        let has_few_rows = !ROW_BATCH_SIZE.is_exceeded_by(selected_count)
            && ENTRIES_PER_ROW_READ
                .is_exceeded_by(rows.len().checked_div(selected_count).unwrap_or(usize::MAX));
        if !has_few_rows
            && let Some(index) = Self::open_complete(part, schema, path, options).await?
        {
            return Ok(index);
        }
        let (mut reader, mut row_keys) =
            (FieldReader::new(part, schema, rows, options), Vec::new());
        let mut reservations = Vec::new();
        while let Some((ordinal, fields)) = reader.read_next().await? {
            let keys = RowKeys::extract_path(&fields, path);
            // A key takes at least 12 bytes here, and up to 64 in the growing builder.
            reservations.extend(reserve_memory(6 * keys.get_memory_bytes())?);
            row_keys.push((ordinal, keys));
        }
        let mut builder = DictionaryBuilder::default();
        for (ordinal, keys) in &row_keys {
            builder.add_row(*ordinal, keys);
            record_steps(keys.get_memory_bytes() / 16);
            yield_after_steps().await;
        }
        Ok(Self::from_dictionary(PathDictionary::new(builder, rows.len()).await, rows.len()))
    }

    /// Opens an index of all rows of `part` with the values of its overlay, or returns `None` if its
    /// keys cannot answer for `path`.
    #[lantern_runtime::boxed_future]
    async fn open_complete(
        part: &'a PartData,
        schema: &TenantSchema,
        path: &str,
        options: ReadOptions,
    ) -> Result<Option<Self>, RunError> {
        let index = Self::open_unpatched(part, schema, path, true, options).await?;
        let Some((index, overlay)) = index.as_ref().zip(find_overlay(part, path)) else {
            return Ok(index);
        };
        let dictionary = overlay.load_dictionary(path, index).await?;
        Ok(Some(Self::from_dictionary(dictionary, index.row_count)))
    }

    /// Like [`Self::open_complete`], but a patched row has its stored values. Unless
    /// `compares_instants` is set, the index may have timestamps as plain strings.
    pub(super) async fn open_unpatched(
        part: &'a PartData,
        schema: &TenantSchema,
        path: &str,
        compares_instants: bool,
        options: ReadOptions,
    ) -> Result<Option<Self>, RunError> {
        if path.len() > MAX_PATH_BYTES {
            return Ok(None);
        }
        let mut index = Self::open_encoded(part, encode_path(path), options).await?;
        let mut masked_fields = part.get_masked_fields(schema);
        masked_fields.retain(|name| is_under_field(&index.path, name));
        let Some(masked_prefixes) = index.directory.get_masked_prefixes(masked_fields) else {
            return Ok(None);
        };
        if !masked_prefixes.is_empty() {
            index.directory = Arc::default();
        }
        // The keys cannot tell whether the path is below the patched field or has a dotted name.
        if index.directory.has_dotted_names
            && path.contains('.')
            && find_overlay(part, path).is_some()
        {
            return Ok(None);
        }
        match &index.directory.converted_paths {
            Some(_) if path == VERSION_FIELD => return Ok(None),
            Some(converted_paths) if compares_instants => {
                let conversion =
                    Box::pin(converted_paths.load_dictionary(&index.path, &index)).await?;
                if let Some(dictionary) = conversion {
                    index = Self::from_dictionary(dictionary, index.row_count);
                }
            }
            _ => {}
        }
        Ok(Some(index))
    }

    pub(super) async fn open_encoded(
        part: &'a PartData,
        path: Vec<u8>,
        options: ReadOptions,
    ) -> Result<Self, RunError> {
        let row_count = part.get_summary().row_count as usize;
        let (run, directory) = match part {
            PartData::Memory(part) => {
                return Ok(Self::from_dictionary(
                    part.load_path_dictionary(&path).await?,
                    row_count,
                ));
            }
            PartData::Run(run) if row_count == 0 => (run, Arc::default()),
            PartData::Run(run) => (run, run.get_section(SectionId::Attribute, options).await?),
        };
        Ok(Self { path, row_count, directory, blocks: Blocks::Stored(run, options) })
    }

    fn from_dictionary(
        PathDictionary { directory, blocks }: PathDictionary,
        row_count: usize,
    ) -> Self {
        Self { path: Vec::new(), row_count, directory, blocks: Blocks::Temporary(blocks) }
    }

    /// Returns the suffix dictionary, and the groups of this path that it has.
    pub(super) fn open_suffixes(&self) -> Option<(Self, &[StringGroup])> {
        let suffixes = self.directory.suffixes.as_ref()?;
        let Blocks::Stored(run, options) = self.blocks else { return None };
        let start =
            suffixes.groups.partition_point(|group| group.as_bytes() < self.path.as_slice());
        let groups = &suffixes.groups[start..];
        let group_count = groups.partition_point(|group| group.get_encoded_path() == self.path);
        let index = Self {
            path: Vec::new(),
            row_count: self.row_count,
            directory: suffixes.directory.clone(),
            blocks: Blocks::Stored(run, options),
        };
        Some((index, &groups[..group_count]))
    }

    /// Returns the rows that have a value in one of the sorted, disjoint `value_ranges`.
    pub async fn find_rows(&self, value_ranges: &[KeyRange]) -> Result<FixedBitSet, RunError> {
        if let Some(rows) = self.search_temporary_blocks(value_ranges) {
            return rows.map_err(RunError::from_memory_corruption);
        }
        let run = match self.blocks {
            Blocks::Stored(run, _) if MIN_CACHED_ROW_COUNT.is_reached_by(self.row_count) => run,
            _ => return Ok(self.search_blocks(value_ranges).await?.0),
        };
        let key = ResultKey::new(&self.path, value_ranges);
        if let Some(rows) = self.directory.results.get().and_then(|cache| cache.find_rows(&key)) {
            return Ok(FixedBitSet::clone(&rows));
        }
        let (rows, byte_count) = self.search_blocks(value_ranges).await?;
        if byte_count >= MIN_CACHED_BYTES_FACTOR * self.row_count / 8 {
            let cache = self.directory.results.get_or_init(|| ResultCache::new().into());
            cache.offer_rows(run.get_cache(), key, &rows);
        }
        Ok(rows)
    }

    /// Like [`Self::find_rows`], but allocates only its result. Returns `None` unless the dictionary is
    /// temporary, and the search too short to need a yield.
    fn search_temporary_blocks(
        &self,
        value_ranges: &[KeyRange],
    ) -> Option<Result<FixedBitSet, DecodeError>> {
        let Blocks::Temporary(blocks) = &self.blocks else { return None };
        let find_range_blocks = |range| find_blocks(&self.directory.separators, range);
        let mut indexes = find_range_blocks(value_ranges.first()?);
        if let [_, .., last_range] = value_ranges {
            indexes.end = find_range_blocks(last_range).end;
        }
        let byte_count: usize = blocks[indexes.clone()].iter().map(Bytes::len).sum();
        if MAX_DIRECT_SEARCH_BYTES.is_exceeded_by(byte_count + value_ranges.len() * RANGE_BYTES) {
            return None;
        }
        record_steps(byte_count / 8);
        let mut rows = FixedBitSet::with_capacity(self.row_count);
        let insert_block =
            |block: &Bytes| BlockCursor::new(block.clone()).insert_ranges(value_ranges, &mut rows);
        Some(blocks[indexes].iter().try_for_each(insert_block).map(|()| rows))
    }

    /// Like [`Self::find_rows`], without the cache. Also returns the size of the blocks and
    /// summaries that it has combined.
    #[lantern_runtime::boxed_future]
    async fn search_blocks(
        &self,
        value_ranges: &[KeyRange],
    ) -> Result<(FixedBitSet, usize), RunError> {
        let _reservation =
            reserve_memory(value_ranges.len() * (RANGE_BYTES + 2 * self.path.len()))?;
        let ranges: Vec<_> =
            value_ranges.iter().map(|range| range.prepend_path(&self.path)).collect();
        // Each block to read, with the index of the first range that can touch it.
        let mut reads: Vec<(usize, usize)> = Vec::new();
        for (range_index, range) in ranges.iter().enumerate() {
            let first_unread = reads.last().map_or(0, |(block_index, _)| block_index + 1);
            let blocks = find_blocks(&self.directory.separators, range);
            reads.extend((blocks.start.max(first_unread)..blocks.end).map(|i| (i, range_index)));
        }
        let mut rows = FixedBitSet::with_capacity(self.row_count);
        let summaries = self.get_summaries();
        let group_length = self.get_group_length();
        let is_covered = |blocks: Range<usize>, range: &KeyRange| {
            let separators = self.directory.separators.get(blocks.start..=blocks.end);
            separators.is_some_and(|keys| range.start <= keys[0] && keys[blocks.len()] <= range.end)
        };
        // The summary that stands for a block, if the range covers the block's whole group.
        let find_summary = |&(block_index, range_index): &(usize, usize)| {
            let start = block_index - block_index % group_length;
            let summary = summaries.get(start / group_length)?;
            is_covered(start..start + group_length, &ranges[range_index]).then_some(summary)
        };
        let (mut unread, mut byte_count) = (Vec::new(), 0);
        for group in reads.chunk_by(|a, b| a.0 / group_length == b.0 / group_length) {
            match find_summary(&group[0]).and_then(OnceLock::get) {
                Some(summary) => {
                    rows.union_with(summary);
                    byte_count += summary.len() / 8;
                }
                None => unread.push(group),
            }
        }
        let mut unread = unread.as_slice();
        while !unread.is_empty() {
            let mut block_count = 0;
            let has_room = |group: &&&[_]| {
                block_count += group.len();
                !MAX_WINDOW_BLOCKS.is_reached_by(block_count - group.len())
            };
            let window;
            (window, unread) = unread.split_at(unread.iter().take_while(has_room).count());
            let block_indexes: Vec<_> = window.concat().iter().map(|(index, _)| *index).collect();
            let mut blocks = self.read_blocks(&block_indexes).await?.into_iter();
            for &group in window {
                let mut summary = find_summary(&group[0])
                    .map(|slot| (slot, FixedBitSet::with_capacity(self.row_count)));
                for (&(block_index, range_index), block) in group.iter().zip(&mut blocks) {
                    yield_if_due().await;
                    byte_count += block.len();
                    let output = summary.as_mut().map_or(&mut rows, |(_, rows)| rows);
                    let result =
                        match is_covered(block_index..block_index + 1, &ranges[range_index]) {
                            true => BlockCursor::new(block).insert_all(output),
                            false => BlockCursor::new(block)
                                .insert_ranges(&ranges[range_index..], output),
                        };
                    result.map_err(|cause| self.report_corruption(cause))?;
                }
                if let Some((slot, summary)) = summary {
                    rows.union_with(slot.get_or_init(|| {
                        self.directory.element_bytes.fetch_add(summary.len() / 8, Relaxed);
                        summary
                    }));
                }
            }
        }
        Ok((rows, byte_count))
    }

    /// The blocks of a group take about twice the bytes of the group's summary.
    fn get_group_length(&self) -> usize {
        (self.row_count >> 17).max(4)
    }

    fn get_summaries(&self) -> &[OnceLock<FixedBitSet>] {
        let group_count = self.directory.separators.len() / self.get_group_length();
        self.directory.summaries.get_or_init(|| vec![OnceLock::new(); group_count])
    }

    /// Returns whether some row may have several scalars at the path.
    pub async fn has_repeated_values(&self) -> Result<bool, RunError> {
        self.walk_values(&KeyRange::cover_repeated_marker(), false).advance().await
    }

    /// Starts a walk before the first value of `value_range`.
    pub fn walk_values(&self, value_range: &KeyRange, is_descending: bool) -> ValueWalk<'_> {
        let range = value_range.prepend_path(&self.path);
        ValueWalk {
            index: self,
            unread_blocks: find_blocks(&self.directory.separators, &range),
            range,
            is_descending,
            window: VecDeque::new(),
            window_length: 1,
            entries: BlockEntries::default(),
            unvisited_entries: 0..0,
            entry_index: 0,
        }
    }

    /// Starts an ascending walk over `value_range`, with large reads from the beginning.
    pub fn walk_whole_range(&self, value_range: &KeyRange) -> ValueWalk<'_> {
        let walk = self.walk_values(value_range, false);
        ValueWalk { window_length: MAX_WINDOW_BLOCKS.get_value(), ..walk }
    }

    async fn read_blocks(&self, block_indexes: &[usize]) -> Result<Vec<Bytes>, RunError> {
        match &self.blocks {
            Blocks::Temporary(blocks) => {
                Ok(block_indexes.iter().map(|&i| blocks[i].clone()).collect())
            }
            Blocks::Stored(run, options) => {
                let addresses: Vec<_> =
                    block_indexes.iter().map(|&i| self.directory.blocks[i]).collect();
                run.read_blocks(&addresses, *options).await
            }
        }
    }

    fn report_corruption(&self, cause: DecodeError) -> RunError {
        match &self.blocks {
            Blocks::Temporary(_) => RunError::from_memory_corruption(cause),
            Blocks::Stored(run, _) => run.report_corruption(cause),
        }
    }
}

/// Visits the distinct values of a path in order. It reads ahead in growing windows, so a short
/// walk reads little and a long one takes few round trips.
pub struct ValueWalk<'a> {
    index: &'a PathIndex<'a>,
    range: KeyRange,
    is_descending: bool,
    unread_blocks: Range<usize>,
    window: VecDeque<Bytes>,
    window_length: usize,
    entries: BlockEntries,
    unvisited_entries: Range<usize>,
    entry_index: usize,
}

impl ValueWalk<'_> {
    /// Moves to the next value, and returns `false` after the last.
    pub async fn advance(&mut self) -> Result<bool, RunError> {
        loop {
            if let Some(entry_index) = take_next(&mut self.unvisited_entries, self.is_descending) {
                self.entry_index = entry_index;
                return Ok(true);
            }
            if self.window.is_empty() {
                let take_block = |_| take_next(&mut self.unread_blocks, self.is_descending);
                let block_indexes: Vec<_> = (0..self.window_length).map_while(take_block).collect();
                self.window = self.index.read_blocks(&block_indexes).await?.into();
                self.window_length = (self.window_length * 8).min(MAX_WINDOW_BLOCKS.get_value());
            }
            let Some(block) = self.window.pop_front() else { return Ok(false) };
            yield_if_due().await;
            let entry_count = self.entries.decode(block, &self.range, self.index.path.len());
            self.unvisited_entries =
                0..entry_count.map_err(|cause| self.index.report_corruption(cause))?;
        }
    }

    /// Returns the current encoded value. [`Self::advance`] must have returned `true`.
    pub fn get_value(&self) -> &[u8] {
        self.entries.get_value(self.entry_index)
    }

    /// Calls `visit` with each row that has the current value, in ascending order.
    pub fn visit_ordinals(&self, visit: impl FnMut(u32)) -> Result<(), RunError> {
        let postings = self.entries.get_postings(self.entry_index);
        postings
            .for_each(self.index.row_count, visit)
            .map_err(|cause| self.index.report_corruption(cause))
    }

    /// Counts the members of `rows` that have the current value.
    pub fn count_ordinals(&self, rows: &FixedBitSet) -> Result<u64, RunError> {
        let postings = self.entries.get_postings(self.entry_index);
        postings.count_in(rows).map_err(|cause| self.index.report_corruption(cause))
    }
}

fn take_next(indexes: &mut Range<usize>, is_descending: bool) -> Option<usize> {
    if is_descending { indexes.next_back() } else { indexes.next() }
}

/// Reads and parses the fields of rows in batches. This is the slow path, for what keys cannot
/// answer.
pub(super) struct FieldReader<'a> {
    part: &'a PartData,
    schema: &'a TenantSchema,
    options: ReadOptions,
    ordinals: Vec<u32>,
    /// The index in `ordinals` of the first row of `batch`.
    next_index: usize,
    batch: VecDeque<Arc<Row>>,
    /// Covers the fields that [`Self::read_next`] has returned last.
    reservation: Option<Reservation>,
    section: Option<ExclusiveSection>,
}

impl<'a> FieldReader<'a> {
    pub fn new(
        part: &'a PartData,
        schema: &'a TenantSchema,
        rows: &FixedBitSet,
        options: ReadOptions,
    ) -> Self {
        let ordinals = rows.ones().map(|ordinal| ordinal as u32).collect();
        let (next_index, batch, reservation, section) = Default::default();
        Self { part, schema, options, ordinals, next_index, batch, reservation, section }
    }

    /// Returns the ordinal and the fields of the next row.
    #[lantern_runtime::boxed_future]
    pub async fn read_next(&mut self) -> Result<Option<(u32, Fields)>, RunError> {
        (self.reservation, self.section) = (None, None);
        let ordinals = &self.ordinals[self.next_index..];
        if self.batch.is_empty() && !ordinals.is_empty() {
            let batch_size = ROW_BATCH_SIZE.get_limit_for(ordinals.len()).min(ordinals.len());
            let rows = self.part.get_rows(self.schema, &ordinals[..batch_size], &[], self.options);
            self.batch = rows.await?.into();
        }
        let Some(row) = self.batch.pop_front() else { return Ok(None) };
        self.section = ExclusiveSection::enter_for_row(row.fields.len()).await;
        yield_if_due().await;
        self.next_index += 1;
        self.reservation = reserve_memory(lantern_api::estimate_parsed_bytes(&row.fields))?;
        Ok(Some((ordinals[0], parse_fields(self.part, &row)?)))
    }
}

pub(super) fn reserve_memory(byte_count: usize) -> Result<Option<Reservation>, RunError> {
    let reserve = || MemoryAccount::get_current().reserve_bytes(byte_count);
    let reservation = (byte_count >= MIN_RESERVED_BYTES).then(reserve).transpose();
    reservation.map_err(|error| RunError::MemoryRefused(error.into()))
}

pub(super) fn parse_fields(part: &PartData, row: &Row) -> Result<Fields, RunError> {
    row.parse_attributes().map_err(|cause| {
        part.get_run()
            .map_or(RunError::from_memory_corruption(cause), |run| run.report_corruption(cause))
    })
}
