//! The bytes that the disk tier evicts last: those that the cache's user names, and those that writers read.
//!
//! Commits and checkpoints must not depend on the bucket's read limit, even if their tenant is not
//! cached. They read the key table at the start of an index, and the edges, the filters of request
//! ids and the header at its end. So each of their reads marks the index from the nearer end up to
//! that block. A tenant whose writes need none of those sections takes no space for them.

use std::{collections::BTreeSet, ops::Range, sync::Arc};

use crate::{
    BlockRange, Cache, ObjectHandle,
    disk::{PAGE_SIZE, compute_file_charge},
};

/// A prefix of an object, and a later range that ends with its index. All offsets are at pages.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RetainedRanges {
    pub(crate) prefix_end: u64,
    /// It is `0..0`, or starts above `prefix_end`.
    pub(crate) suffix: Range<u64>,
}

/// By object id, the ranges that commits and checkpoints have read.
pub(crate) type WriterRanges = foldhash::HashMap<u128, RetainedRanges>;

impl RetainedRanges {
    pub(crate) fn from_prefix(end: u64) -> Self {
        Self { prefix_end: end.next_multiple_of(PAGE_SIZE), suffix: 0..0 }
    }

    pub(crate) fn extend_prefix(&mut self, end: u64) {
        self.prefix_end = self.prefix_end.max(end.next_multiple_of(PAGE_SIZE));
        if self.suffix.start <= self.prefix_end {
            self.prefix_end = self.prefix_end.max(std::mem::take(&mut self.suffix).end);
        }
    }

    /// Extends the prefix or the suffix to the block at `range` of an index that ends at `index_end`.
    fn add_index_block(&mut self, range: Range<u64>, index_end: u64) {
        if range.start < index_end / 2 {
            return self.extend_prefix(range.end);
        }
        let start = range.start / PAGE_SIZE * PAGE_SIZE;
        let start = if self.suffix.is_empty() { start } else { start.min(self.suffix.start) };
        self.suffix = start..index_end.next_multiple_of(PAGE_SIZE);
        self.extend_prefix(0);
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.prefix_end + (self.suffix.end - self.suffix.start)
    }

    /// Returns the bytes of `range` that it contains.
    pub(crate) fn count_overlap(&self, range: &Range<u64>) -> u64 {
        let count_shared_bytes = |other: &Range<u64>| {
            range.end.min(other.end).saturating_sub(range.start.max(other.start))
        };
        count_shared_bytes(&(0..self.prefix_end)) + count_shared_bytes(&self.suffix)
    }
}

impl Cache {
    /// Records that a commit or a checkpoint reads `blocks`. Payload does not count, since it has no bound.
    pub(crate) fn record_writer_reads(
        &self,
        object: &ObjectHandle,
        blocks: impl Iterator<Item = BlockRange>,
    ) {
        let Some(index_end) = object.payload_offset.filter(|_| self.0.disk.is_some()) else {
            return;
        };
        let previous = self.0.writer_ranges.read().get(&object.id).cloned().unwrap_or_default();
        let mut ranges = previous.clone();
        for block in blocks.take_while(|block| block.offset < index_end) {
            ranges.add_index_block(block.to_byte_range(), index_end);
        }
        if ranges != previous {
            // A concurrent update may be lost, until the next read of its block.
            self.0.writer_ranges.write().insert(object.id, ranges);
        }
    }

    /// Returns what commits and checkpoints have read of each of `objects`, if anything, and forgets
    /// their reads of all others.
    pub fn collect_writer_ranges<'a>(
        &self,
        objects: impl Iterator<Item = &'a ObjectHandle>,
    ) -> Vec<(&'a ObjectHandle, RetainedRanges)> {
        let all_ranges = self.0.writer_ranges.read().clone();
        let find_ranges =
            |object: &'a ObjectHandle| Some((object, all_ranges.get(&object.id)?.clone()));
        let entries = Vec::from_iter(objects.filter_map(find_ranges));
        let object_ids = BTreeSet::from_iter(entries.iter().map(|(object, _)| object.id));
        let is_kept = |id: &u128| object_ids.contains(id) || !all_ranges.contains_key(id);
        self.0.writer_ranges.write().retain(|id, _| is_kept(id));
        entries
    }

    /// Returns the space that `object` takes if `ranges` and the bytes before `prefix_end` are retained.
    /// The index of a small object takes a whole page, which can be many times its length.
    pub fn count_space_bytes(
        &self,
        object: &ObjectHandle,
        ranges: &RetainedRanges,
        prefix_end: u64,
    ) -> u64 {
        if self.0.disk.is_none() {
            return prefix_end;
        }
        let mut ranges = ranges.clone();
        ranges.extend_prefix(prefix_end);
        match ranges.count_bytes() {
            0 => 0,
            byte_count => compute_file_charge(object, byte_count),
        }
    }

    /// Has the disk tier evict everything else first, until the next call. `ranges` has the ranges by
    /// object id. Each of `prefixes` is an object and the offset up to which it is retained as well.
    pub fn retain_ranges<'a>(
        &self,
        ranges: impl IntoIterator<Item = (u128, RetainedRanges)>,
        prefixes: impl Iterator<Item = (&'a ObjectHandle, u64)>,
    ) {
        let Some(disk) = &self.0.disk else { return };
        let mut ranges = foldhash::HashMap::from_iter(ranges);
        for (object, end) in prefixes {
            ranges.entry(object.id).or_default().extend_prefix(end);
        }
        *disk.retained_ranges.lock() = Arc::new(ranges);
    }

    /// Like the `prefixes` of [`Self::retain_ranges`], but these are evicted before any of those.
    pub fn prefer_prefixes<'a>(&self, prefixes: impl Iterator<Item = (&'a ObjectHandle, u64)>) {
        let Some(disk) = &self.0.disk else { return };
        let mut ends = foldhash::HashMap::<u128, u64>::default();
        for (object, end) in prefixes {
            let max_end = ends.entry(object.id).or_default();
            *max_end = end.max(*max_end);
        }
        *disk.preferred_ends.lock() = Arc::new(ends);
    }
}
