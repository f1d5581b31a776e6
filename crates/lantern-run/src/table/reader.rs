//! Batched lookups in a table.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::bloom::{may_contain, prefetch_hash};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::{ROW_PREFETCH_DISTANCE, prefetch};
use lantern_index::table::{BlockCursor, compare_keys};
use lantern_scheduler::{Reservation, attach_guard};
use lantern_threshold::Threshold;

use super::MemoryTable;
use super::directory::TableDirectory;
use crate::{BlockAddress, BlockList, PartData, Run, RunError, SectionId};

/// A batch holds at most this many blocks at once: 32 MiB of keys or 64 MiB of edges.
const MAX_BLOCKS_PER_READ: Threshold = Threshold::new(8192, 1..=4);

/// A smaller read is not worth an allocation for each block to track its memory.
pub(crate) const MIN_TRACKED_READ_BYTES: Threshold = Threshold::new(256 << 10, 1..=1024);

const PREFETCHED_TRAILER_BYTES: usize = 96;
/// How many blocks ahead a batch of lookups prefetches.
const BLOCK_PREFETCH_DISTANCE: usize = 3;

/// Which Bloom filters a lookup consults.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum FilterUse {
    /// Only those in the run header or in the cache, so that a cold lookup takes a single round trip.
    Inline,
    /// Also the filter blocks of a large run, which pays for a steady stream of lookups.
    All,
}

/// A lookup of one key, or of every key with a prefix.
pub(crate) struct Probe<'a> {
    pub key: &'a [u8],
    pub is_prefix: bool,
    /// The hash that the table's filters hold for a matching entry.
    pub hash: u64,
}

impl Run {
    /// Returns whether this run's objects hold request ids, even if its summary counts none.
    pub async fn has_request_table(&self, options: ReadOptions) -> Result<bool, RunError> {
        let directory = self.get_section::<TableDirectory>(SectionId::Requests, options).await?;
        Ok(directory.get_entry_count() > 0)
    }
}

impl PartData {
    /// Returns false only if the table `section_id` has no entry with one of the filter `hashes`. It
    /// consults only the filters of memory parts, so a caller can skip most of those without a future.
    #[inline]
    pub(crate) fn may_contain_hashes(
        &self,
        section_id: SectionId,
        mut hashes: impl Iterator<Item = u64>,
    ) -> bool {
        let Self::Memory(part) = self else { return true };
        let filter = &part.get_table(section_id).filter;
        hashes.any(|hash| may_contain(filter, hash))
    }
}

pub(crate) struct Entry<'a> {
    pub ordinal: u32,
    pub key: &'a [u8],
    pub value: &'a [u8],
    /// The block that `value` is a slice of.
    pub block: &'a Bytes,
}

impl<'a> Entry<'a> {
    pub(super) fn new(cursor: &'a BlockCursor<Bytes>, first_ordinal: u32) -> Self {
        Self {
            ordinal: first_ordinal + cursor.get_index() as u32,
            key: cursor.get_key(),
            value: cursor.get_value(),
            block: cursor.get_block(),
        }
    }
}

/// A table of a run or of a memory part.
pub(crate) struct TableReader<'a>(Storage<'a>);

enum Storage<'a> {
    Block { table: &'a MemoryTable, entry_count: u32 },
    Run { run: &'a Run, directory: Arc<TableDirectory>, options: ReadOptions },
}

impl<'a> TableReader<'a> {
    pub fn from_memory(table: &'a MemoryTable, entry_count: u32) -> Self {
        Self(Storage::Block { table, entry_count })
    }

    /// Opens a table whose `entry_count` the run's reference states.
    pub async fn open(
        run: &'a Run,
        section_id: SectionId,
        entry_count: u32,
        options: ReadOptions,
    ) -> Result<Self, RunError> {
        let directory = run.get_section::<TableDirectory>(section_id, options).await?;
        if directory.get_entry_count() != entry_count {
            return Err(run.report_corruption(DecodeError("table has the wrong entry count")));
        }
        Ok(Self(Storage::Run { run, directory, options }))
    }

    pub fn report_corruption(&self, cause: DecodeError) -> RunError {
        match &self.0 {
            Storage::Block { .. } => RunError::from_memory_corruption(cause),
            Storage::Run { run, .. } => run.report_corruption(cause),
        }
    }

    pub fn get_entry_count(&self) -> u32 {
        match &self.0 {
            Storage::Block { entry_count, .. } => *entry_count,
            Storage::Run { directory, .. } => directory.get_entry_count(),
        }
    }

    pub(super) fn get_directory(&self) -> Option<&TableDirectory> {
        match &self.0 {
            Storage::Block { .. } => None,
            Storage::Run { directory, .. } => Some(directory),
        }
    }

    pub(super) fn get_block_count(&self) -> usize {
        self.get_directory().map_or(1, |directory| directory.blocks.len())
    }

    pub(super) fn get_ordinals(&self, block_index: usize) -> Range<u32> {
        self.get_directory()
            .map_or(0..self.get_entry_count(), |directory| directory.get_ordinals(block_index))
    }

    pub(super) fn find_block_by_key(&self, key: &[u8]) -> usize {
        self.get_directory().map_or(0, |directory| directory.find_block_by_key(key))
    }

    pub(super) fn find_block_by_ordinal(&self, ordinal: u32) -> usize {
        self.get_directory().map_or(0, |directory| directory.find_block_by_ordinal(ordinal))
    }

    /// Returns the mean size of the entries in the block of `ordinal`, or 0 in a memory part.
    pub fn estimate_entry_bytes(&self, ordinal: u32) -> usize {
        let index = self.find_block_by_ordinal(ordinal);
        let address = self.get_directory().and_then(|directory| directory.blocks.get(index));
        address.map_or(0, |address| address.length as usize / self.get_ordinals(index).len().max(1))
    }

    /// Returns the blocks that can hold a key that starts with `prefix`.
    pub fn find_blocks_by_prefix(&self, prefix: &[u8]) -> Range<usize> {
        let Some(directory) = self.get_directory() else { return 0..1 };
        directory.extend_over_prefix(directory.find_block_by_key(prefix), prefix)
    }

    /// Returns whether only `blocks` can hold a key that starts with `prefix`.
    fn is_prefix_within_blocks(&self, prefix: &[u8], blocks: &Range<usize>) -> bool {
        let Some(directory) = self.get_directory() else { return true };
        let is_above = |separator: &[u8]| {
            let length = separator.len().min(prefix.len());
            compare_keys(&separator[..length], prefix).is_gt()
        };
        (blocks.end == directory.blocks.len() || is_above(directory.get_separator(blocks.end)))
            && compare_keys(directory.get_separator(blocks.start), prefix).is_le()
    }

    /// Returns false only if the table has no entry with this filter `hash`. Reads nothing.
    pub fn may_contain(&self, hash: u64) -> bool {
        self.get_entry_count() > 0 && may_contain(self.get_inline_filter(), hash)
    }

    fn get_inline_filter(&self) -> &[u8] {
        match &self.0 {
            Storage::Block { table, .. } => &table.filter,
            Storage::Run { directory, .. } => &directory.inline_filter,
        }
    }

    /// Reads the blocks with these indexes in parallel.
    pub(super) async fn read_blocks(
        &self,
        block_indexes: &[usize],
    ) -> Result<Vec<BlockCursor<Bytes>>, RunError> {
        let blocks = match &self.0 {
            Storage::Block { table, .. } => vec![table.block.clone(); block_indexes.len()],
            Storage::Run { run, directory, options } => {
                let addresses = select_blocks(&directory.blocks, block_indexes);
                let (blocks, reservation) = run.read_reserved_blocks(&addresses, *options).await?;
                attach_reservation(blocks, reservation)
            }
        };
        // A cursor starts with the trailer, and then reads the restart offsets before it.
        for block in blocks.iter().skip(1) {
            prefetch(&block[block.len().saturating_sub(PREFETCHED_TRAILER_BYTES)..]);
        }
        let open_block = |(block, &block_index)| {
            let cursor = BlockCursor::new(block)?;
            match cursor.get_entry_count() == self.get_ordinals(block_index).len() {
                true => Ok(cursor),
                false => Err(DecodeError("table block has the wrong entry count")),
            }
        };
        let cursors: Result<_, _> = blocks.into_iter().zip(block_indexes).map(open_block).collect();
        cursors.map_err(|cause| self.report_corruption(cause))
    }

    /// Calls `visit` with the index of each of `ordinals` and its entry, in any order.
    pub async fn visit_ordinals(
        &self,
        ordinals: &[u32],
        mut visit: impl FnMut(usize, Entry) -> Result<(), DecodeError>,
    ) -> Result<(), RunError> {
        if ordinals.iter().any(|&ordinal| ordinal >= self.get_entry_count()) {
            return Err(self.report_corruption(DecodeError("ordinal exceeds the entry count")));
        }
        let locate = |(index, &ordinal)| (self.find_block_by_ordinal(ordinal), index);
        let visits = ordinals.iter().enumerate().map(locate).collect();
        let prefetch = |index: usize, cursor: &BlockCursor<Bytes>, first_ordinal: u32| {
            cursor.prefetch_index((ordinals[index] - first_ordinal) as usize)
        };
        self.visit_blocks(visits, prefetch, |index, cursor, first_ordinal| {
            cursor.seek_index((ordinals[index] - first_ordinal) as usize)?;
            visit(index, Entry::new(cursor, first_ordinal))
        })
        .await
    }

    /// Calls `visit` with the index of each of `probes` and each entry that it matches, in any
    /// order. All filter blocks are read in one round trip, and then all table blocks in another.
    pub async fn visit_matches(
        &self,
        probes: &[Probe<'_>],
        filter_use: FilterUse,
        mut visit: impl FnMut(usize, Entry) -> Result<(), DecodeError>,
    ) -> Result<(), RunError> {
        let candidates = self.find_candidates(probes, filter_use).await?;
        let visits = candidates
            .into_iter()
            .flat_map(|(index, blocks)| blocks.map(move |block_index| (block_index, index)));
        self.visit_blocks(visits.collect(), prefetch_restarts, |index, cursor, first_ordinal| {
            let Probe { key, is_prefix, .. } = probes[index];
            cursor.seek_key(key)?;
            while !cursor.is_at_end() && cursor.get_key().starts_with(key) {
                if is_prefix || cursor.get_key().len() == key.len() {
                    visit(index, Entry::new(cursor, first_ordinal))?;
                }
                if !is_prefix {
                    break;
                }
                cursor.advance()?;
            }
            Ok(())
        })
        .await
    }

    /// Returns (probe index, entry ordinals) for each of `probes` that matches an entry, in order. Each
    /// probe is a prefix that ends with a zero. Only its first and last block are read.
    pub async fn find_prefix_ranges(
        &self,
        probes: &[Probe<'_>],
        filter_use: FilterUse,
    ) -> Result<Vec<(usize, Range<u32>)>, RunError> {
        let candidates = self.find_candidates(probes, filter_use).await?;
        let mut visits = Vec::with_capacity(candidates.len());
        for (index, (_, blocks)) in candidates.iter().enumerate() {
            visits.extend(blocks.clone().next().map(|first_block| (first_block, index)));
            visits.extend(blocks.clone().skip(1).next_back().map(|last_block| (last_block, index)));
        }
        let mut previous_visit = None;
        let (mut ranges, mut end_key) = (vec![None; candidates.len()], Vec::new());
        self.visit_blocks(visits, prefetch_restarts, |index, cursor, first_ordinal| {
            let prefix = probes[candidates[index].0].key;
            // The cursor is on the first key after those of the previous prefix.
            let is_positioned = previous_visit.replace((first_ordinal, prefix)).is_some_and(
                |(ordinal, previous)| {
                    ordinal == first_ordinal
                        && compare_keys(&prefix[..previous.len().min(prefix.len())], previous)
                            .is_gt()
                        && (cursor.is_at_end() || compare_keys(cursor.get_key(), prefix).is_ge())
                },
            );
            if !is_positioned {
                cursor.seek_key(prefix)?;
            }
            let start = first_ordinal + cursor.get_index() as u32;
            if !cursor.is_at_end() && cursor.get_key().starts_with(prefix) {
                end_key.clear();
                end_key.extend(prefix[..prefix.len() - 1].iter().chain(&[1]));
                cursor.seek_key(&end_key)?;
            }
            ranges[index].get_or_insert(start..start).end =
                first_ordinal + cursor.get_index() as u32;
            Ok(())
        })
        .await?;
        let pair_range = |((index, _), range): (_, Option<Range<u32>>)| {
            Some((index, range.filter(|range| !range.is_empty())?))
        };
        Ok(candidates.into_iter().zip(ranges).filter_map(pair_range).collect())
    }

    /// Returns whether the table has filters that [`Self::may_contain`] does not consult.
    pub fn has_filter_blocks(&self) -> bool {
        self.get_directory().is_some_and(|directory| !directory.filter_blocks.is_empty())
    }

    /// Returns the ascending indexes of the `probes` that no filter block rules out.
    pub async fn select_probes(&self, probes: &[Probe<'_>]) -> Result<Vec<usize>, RunError> {
        let mut candidates = Vec::from_iter((0..probes.len()).map(|index| (index, 0..0)));
        if self.has_filter_blocks() {
            self.apply_filter_blocks(probes, FilterUse::All, &mut candidates).await?;
        }
        Ok(candidates.into_iter().map(|(index, _)| index).collect())
    }

    /// Returns (probe index, block range) for each of `probes` that no filter rules out.
    async fn find_candidates(
        &self,
        probes: &[Probe<'_>],
        filter_use: FilterUse,
    ) -> Result<Vec<(usize, Range<usize>)>, RunError> {
        let mut candidates = Vec::new();
        let batches = probes.chunks(ROW_PREFETCH_DISTANCE);
        for (first_index, batch) in (0..).step_by(ROW_PREFETCH_DISTANCE).zip(batches) {
            batch.iter().for_each(|probe| prefetch_hash(self.get_inline_filter(), probe.hash));
            let matches =
                (first_index..).zip(batch).filter(|(_, probe)| self.may_contain(probe.hash));
            candidates.extend(matches.map(|(index, _)| (index, 0..self.get_block_count())));
        }
        let Some(directory) = self.get_directory() else { return Ok(candidates) };
        if !directory.filter_blocks.is_empty() {
            self.apply_filter_blocks(probes, filter_use, &mut candidates).await?;
        }
        let mut previous_block = None;
        for batch in candidates.chunks_mut(ROW_PREFETCH_DISTANCE) {
            // A sorted batch has many probes for each block.
            for (index, blocks) in batch.iter_mut() {
                let is_within = |block: &_| self.is_prefix_within_blocks(probes[*index].key, block);
                let Some(block) = previous_block.clone().filter(is_within) else { break };
                *blocks = block;
            }
            directory.narrow_ranges(batch, |block| block, |index| probes[index].key);
            previous_block = batch.last().map(|(_, blocks)| blocks.clone());
            for (index, blocks) in batch.iter_mut().filter(|(index, _)| probes[*index].is_prefix) {
                *blocks = directory.extend_over_prefix(blocks.start, probes[*index].key);
            }
        }
        Ok(candidates)
    }

    /// Removes the `candidates` (probe index, block range) that a filter block rules out, and
    /// narrows the others to the blocks of their filter.
    async fn apply_filter_blocks(
        &self,
        probes: &[Probe<'_>],
        filter_use: FilterUse,
        candidates: &mut Vec<(usize, Range<usize>)>,
    ) -> Result<(), RunError> {
        let Storage::Run { run, directory, options } = &self.0 else { return Ok(()) };
        candidates.iter_mut().for_each(|(_, filters)| *filters = 0..directory.filter_blocks.len());
        let get_first_block = |filter_index| directory.get_filtered_blocks(filter_index).start;
        for batch in candidates.chunks_mut(ROW_PREFETCH_DISTANCE) {
            directory.narrow_ranges(batch, get_first_block, |index| probes[index].key);
        }
        let mut indexes: Vec<usize> = candidates.iter().map(|(_, filters)| filters.start).collect();
        indexes.sort_unstable();
        indexes.dedup();
        if filter_use == FilterUse::Inline {
            indexes.retain(|&index| run.is_block_cached(directory.filter_blocks[index]));
        }
        let addresses = select_blocks(&directory.filter_blocks, &indexes);
        // Unlike a table block, a filter is needed again by the next batch.
        let options = ReadOptions { retain_in_memory: true, ..*options };
        let filters = run.read_blocks(&addresses, options).await?;
        let find_filter = |filter_index: &usize| {
            indexes.binary_search(filter_index).map_or(&[][..], |slot| &filters[slot])
        };
        for (index, filters) in candidates.iter() {
            prefetch_hash(find_filter(&filters.start), probes[*index].hash);
        }
        candidates.retain_mut(|(index, range)| {
            let (Probe { key, is_prefix, hash }, filter) =
                (&probes[*index], find_filter(&range.start));
            *range = directory.get_filtered_blocks(range.start);
            may_contain(filter, *hash) || (*is_prefix && !self.is_prefix_within_blocks(key, range))
        });
        Ok(())
    }

    /// Reads each block in `visits` (block index, item index) once, and calls `visit` with the
    /// item index, a cursor on the block and the block's first ordinal. `prefetch` gets the same for
    /// the first item of a block, a few blocks earlier.
    async fn visit_blocks(
        &self,
        mut visits: Vec<(usize, usize)>,
        prefetch: impl Fn(usize, &BlockCursor<Bytes>, u32),
        mut visit: impl FnMut(usize, &mut BlockCursor<Bytes>, u32) -> Result<(), DecodeError>,
    ) -> Result<(), RunError> {
        visits.sort_unstable();
        let groups: Vec<_> = visits.chunk_by(|left, right| left.0 == right.0).collect();
        for window in groups.chunks(MAX_BLOCKS_PER_READ.get_limit_for(groups.len())) {
            let block_indexes: Vec<usize> = window.iter().map(|group| group[0].0).collect();
            let (mut cursors, mut prefetched_count) = (self.read_blocks(&block_indexes).await?, 1);
            for (index, group) in window.iter().enumerate() {
                while prefetched_count < window.len().min(index + 1 + BLOCK_PREFETCH_DISTANCE) {
                    let (block_index, item_index) = window[prefetched_count][0];
                    let first_ordinal = self.get_ordinals(block_index).start;
                    prefetch(item_index, &cursors[prefetched_count], first_ordinal);
                    prefetched_count += 1;
                }
                for &(block_index, item_index) in *group {
                    visit(item_index, &mut cursors[index], self.get_ordinals(block_index).start)
                        .map_err(|cause| self.report_corruption(cause))?;
                }
            }
        }
        Ok(())
    }
}

fn prefetch_restarts(_item_index: usize, cursor: &BlockCursor<Bytes>, _first_ordinal: u32) {
    cursor.prefetch_restarts();
}

/// Rows are slices of their blocks, so the reservation of a large read must last as long as those.
fn attach_reservation(blocks: Vec<Bytes>, reservation: Reservation) -> Vec<Bytes> {
    if !MIN_TRACKED_READ_BYTES.is_reached_by(reservation.get_bytes() as usize) {
        return blocks;
    }
    let reservation = Arc::new(reservation);
    blocks.into_iter().map(|block| attach_guard(block, reservation.clone())).collect()
}

fn select_blocks(blocks: &BlockList, indexes: &[usize]) -> Vec<BlockAddress> {
    indexes.iter().map(|&index| blocks[index]).collect()
}
