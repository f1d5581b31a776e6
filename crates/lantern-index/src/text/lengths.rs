//! The length of a text field in every row of a run, and the statistics that BM25 takes from it.

use std::sync::Arc;

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use super::PostingList;
use crate::codec::DecodeError;
use crate::dispatch::dispatch;
use crate::prefetch::prefetch_line;

/// Dead rows change in few words, so this many are compared at once.
const COMPARED_WORD_COUNT: usize = 64;

/// The rows that have a text field, and the sum of their lengths.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FieldStatistics {
    pub row_count: u64,
    pub total_length: u64,
}

impl FieldStatistics {
    /// Counts one more row, unless it lacks the field.
    pub fn add_row(&mut self, length: Option<u32>) {
        self.row_count += u64::from(length.is_some());
        self.total_length += u64::from(length.unwrap_or(0));
    }

    pub(super) fn remove_row(&mut self, length: Option<u32>) {
        self.row_count = self.row_count.saturating_sub(length.is_some().into());
        self.total_length = self.total_length.saturating_sub(length.unwrap_or(0).into());
    }
}

impl std::ops::AddAssign for FieldStatistics {
    fn add_assign(&mut self, other: Self) {
        self.row_count = self.row_count.saturating_add(other.row_count);
        self.total_length = self.total_length.saturating_add(other.total_length);
    }
}

/// The rows of one part that statistics count.
#[derive(Clone, Copy)]
pub enum CountedRows<'a> {
    All,
    /// All but these dead rows, which change little between queries.
    Except(&'a Arc<FixedBitSet>),
    Only(&'a FixedBitSet),
}

impl CountedRows<'_> {
    #[inline]
    pub fn contains_row(self, ordinal: u32) -> bool {
        match self {
            Self::All => true,
            Self::Except(dead) => !dead.contains(ordinal as usize),
            Self::Only(rows) => rows.contains(ordinal as usize),
        }
    }

    /// Returns the document frequency of a term among these rows.
    pub fn count_postings(self, list: PostingList) -> Result<u32, DecodeError> {
        match self {
            Self::All => Ok(list.get_posting_count()),
            Self::Except(dead) => Ok(list.get_posting_count() - list.count_in(dead)?),
            Self::Only(rows) => list.count_in(rows),
        }
    }
}

/// For each ordinal, the length plus one, or zero if the row lacks the field, in 1 to 4 bytes.
/// Three bytes of padding, so that any entry loads as 32 bits, and the width follow.
#[derive(Clone)]
pub struct RowLengths {
    bytes: Bytes,
    width: usize,
}

impl RowLengths {
    pub fn new(lengths: &[Option<u32>]) -> Self {
        let encode = |length: &Option<u32>| length.map_or(0, |length| length.saturating_add(1));
        let width = lengths.iter().map(encode).max().unwrap_or(0).max(1).ilog2() as usize / 8 + 1;
        let mut bytes = Vec::with_capacity(lengths.len() * width + 4);
        for length in lengths {
            bytes.extend(encode(length).to_le_bytes().into_iter().take(width));
        }
        bytes.extend([0, 0, 0, width as u8]);
        Self { bytes: bytes.into(), width }
    }

    pub fn decode(bytes: Bytes, row_count: u32) -> Result<Self, DecodeError> {
        let width = usize::from(bytes.last().copied().unwrap_or(0));
        if !(1..=4).contains(&width) || bytes.len() != row_count as usize * width + 4 {
            return Err(DecodeError("text lengths do not match the row count"));
        }
        Ok(Self { bytes, width })
    }

    pub fn get_bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn get_row_count(&self) -> u32 {
        ((self.bytes.len() - 4) / self.width) as u32
    }

    /// Returns `None` if the row lacks the field.
    #[inline]
    pub fn find_length(&self, ordinal: u32) -> Option<u32> {
        load_entry(&self.bytes, self.width, ordinal).checked_sub(1)
    }

    /// Returns zero if the row lacks the field.
    #[inline]
    pub fn get_length(&self, ordinal: u32) -> u32 {
        self.find_length(ordinal).unwrap_or(0)
    }

    #[inline(always)]
    pub(super) fn prefetch_lengths(&self, ordinals: &[u32]) {
        let (bytes, width) = (&*self.bytes, self.width);
        ordinals
            .iter()
            .filter_map(|&ordinal| bytes.get(ordinal as usize * width))
            .for_each(prefetch_line);
    }

    /// Writes [`Self::get_length`] of each of `ordinals` to the start of `lengths`.
    #[inline(always)]
    pub(super) fn get_lengths(&self, ordinals: impl Iterator<Item = u32>, lengths: &mut [u32]) {
        let (bytes, width) = (&*self.bytes, self.width);
        for (length, ordinal) in lengths.iter_mut().zip(ordinals) {
            *length = load_entry(bytes, width, ordinal).saturating_sub(1);
        }
    }

    /// Returns the statistics of `rows`, in one sequential pass.
    pub fn compute_statistics(&self, rows: &FixedBitSet) -> FieldStatistics {
        let entries = &self.bytes[..self.bytes.len() - 4];
        dispatch(
            #[inline(always)]
            || match self.width {
                1 => sum_entries::<1>(entries, rows),
                2 => sum_entries::<2>(entries, rows),
                3 => sum_entries::<3>(entries, rows),
                _ => sum_entries::<4>(entries, rows),
            },
        )
    }

    /// Given the `statistics` of the rows outside `old_dead`, returns those of the rows outside
    /// `new_dead`, which must have the same length. Visits only the rows that differ.
    pub fn update_statistics(
        &self,
        mut statistics: FieldStatistics,
        old_dead: &FixedBitSet,
        new_dead: &FixedBitSet,
    ) -> FieldStatistics {
        let (old_words, new_words) = (old_dead.as_slice(), new_dead.as_slice());
        let chunks =
            old_words.chunks(COMPARED_WORD_COUNT).zip(new_words.chunks(COMPARED_WORD_COUNT));
        let changed_chunks =
            (0..).step_by(COMPARED_WORD_COUNT).zip(chunks).filter(|(_, (old, new))| old != new);
        for (index, (&old_word, &new_word)) in
            changed_chunks.flat_map(|(start, (old, new))| (start..).zip(old.iter().zip(new)))
        {
            let mut changed = old_word ^ new_word;
            while changed != 0 {
                let bit = changed.trailing_zeros();
                let length = self.find_length(index as u32 * usize::BITS + bit);
                if new_word >> bit & 1 == 1 {
                    statistics.remove_row(length);
                } else {
                    statistics.add_row(length);
                }
                changed &= changed - 1;
            }
        }
        statistics
    }
}

/// Returns zero if `ordinal` is out of bounds.
#[inline(always)]
fn load_entry(bytes: &[u8], width: usize, ordinal: u32) -> u32 {
    let start = ordinal as usize * width;
    let entry = bytes.get(start..start + 4).and_then(<[u8]>::first_chunk);
    entry.map_or(0, |&entry| u32::from_le_bytes(entry) & (u32::MAX >> (32 - 8 * width)))
}

/// The rows that one step of [`sum_entries`] adds, each to a sum of its own.
const LANE_COUNT: usize = 32;
/// In steps. The hardware prefetcher stops at the end of each page.
const PREFETCH_DISTANCE: usize = 64;

#[inline(always)]
fn sum_entries<const WIDTH: usize>(bytes: &[u8], rows: &FixedBitSet) -> FieldStatistics {
    let (groups, remainder) = bytes.as_chunks::<WIDTH>().0.as_chunks::<LANE_COUNT>();
    let mut last_group = [[0; WIDTH]; LANE_COUNT];
    last_group[..remainder.len()].copy_from_slice(remainder);
    // This many entries cannot overflow a 32-bit sum.
    let batch_size = 1 << (32 - 8 * WIDTH);
    let (words, mut group_index, mut total) = (rows.as_slice(), 0, FieldStatistics::default());
    for batch in groups.chunks(batch_size).chain([&[last_group][..]]) {
        let (mut sums, mut counts) = ([0u32; LANE_COUNT], [0u32; LANE_COUNT]);
        for group in batch {
            let mask = (words.get(group_index / 2).unwrap_or(&0) >> (group_index % 2 * 32)) as u32;
            for lane in 0..LANE_COUNT {
                let mut entry = [0; 4];
                entry[..WIDTH].copy_from_slice(&group[lane]);
                let entry = if mask & 1 << lane != 0 { u32::from_le_bytes(entry) } else { 0 };
                sums[lane] = sums[lane].wrapping_add(entry);
                counts[lane] = counts[lane].wrapping_add(entry.min(1));
            }
            group_index += 1;
            groups.get(group_index + PREFETCH_DISTANCE).inspect(|&group| prefetch_line(group));
        }
        for (sum, count) in sums.into_iter().zip(counts) {
            total +=
                FieldStatistics { row_count: count.into(), total_length: (sum - count).into() };
        }
    }
    total
}
