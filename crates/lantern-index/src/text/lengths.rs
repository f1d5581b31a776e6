//! The length of a text field in every row of a run, and the statistics that BM25 takes from it.

use bytes::Bytes;
use fixedbitset::FixedBitSet;

use crate::codec::DecodeError;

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
        let entry = self.bytes.get(ordinal as usize * self.width..)?.first_chunk()?;
        (u32::from_le_bytes(*entry) & (u32::MAX >> (32 - 8 * self.width))).checked_sub(1)
    }

    /// Returns zero if the row lacks the field.
    #[inline]
    pub fn get_length(&self, ordinal: u32) -> u32 {
        self.find_length(ordinal).unwrap_or(0)
    }

    /// Given the `statistics` of the rows outside `old_dead`, returns those of the rows outside
    /// `new_dead`. Visits only the rows that differ.
    pub fn update_statistics(
        &self,
        mut statistics: FieldStatistics,
        old_dead: &FixedBitSet,
        new_dead: &FixedBitSet,
    ) -> FieldStatistics {
        let mut changed = new_dead.clone();
        changed.symmetric_difference_with(old_dead);
        for ordinal in changed.ones() {
            let length = self.find_length(ordinal as u32);
            if new_dead.contains(ordinal) {
                statistics.remove_row(length);
            } else {
                statistics.add_row(length);
            }
        }
        statistics
    }
}
