//! What a posting list stores about each full block, so that a search can skip it.

use super::RowLengths;
use super::postings::BLOCK_LENGTH;

pub(super) const SKIP_ENTRY_BYTES: usize = 10;
/// No bit width has this bit, so runs of version 1 read as lists without bitmaps.
pub(super) const BITMAP_FLAG: u8 = 0x80;
/// Added to the width of the frequencies. Version 1 has a 16-bit greatest frequency and no length.
const MIN_LENGTH_FLAG: u8 = 0x80;

/// Limits the BM25 score of a block under any statistics: the score rises with the frequency and
/// falls with the ratio of length to frequency.
#[derive(Clone, Copy)]
pub(super) struct BlockBound {
    /// `u16::MAX` stands for any greater value too.
    pub max_frequency: u16,
    /// The least length divided by frequency, rounded down, in units of `1 / RATIO_SCALE`.
    pub min_ratio: u16,
    /// The square root of `LENGTH_SCALE` times the least length, rounded down.
    pub min_length_root: u8,
}

impl BlockBound {
    pub const RATIO_SCALE: f32 = 8.0;
    const LENGTH_SCALE: u32 = 16;
    /// Holds for any postings.
    pub const UNLIMITED: Self = Self { max_frequency: u16::MAX, min_ratio: 0, min_length_root: 0 };

    /// Returns at most the length of every row of the block.
    #[inline(always)]
    pub fn get_min_length(self) -> u32 {
        u32::from(self.min_length_root).pow(2) / Self::LENGTH_SCALE
    }

    /// Returns a bound that holds for the postings of both blocks.
    #[inline(always)]
    pub fn widen(self, other: Self) -> Self {
        Self {
            max_frequency: self.max_frequency.max(other.max_frequency),
            min_ratio: self.min_ratio.min(other.min_ratio),
            min_length_root: self.min_length_root.min(other.min_length_root),
        }
    }

    pub fn compute(ordinals: &[u32], frequencies: &[u32], lengths: &RowLengths) -> Self {
        let max_frequency = frequencies.iter().copied().max().unwrap_or(0);
        let (mut length, mut frequency) = (u64::from(u32::MAX), 1);
        let mut min_length = length;
        for (&ordinal, &other_frequency) in ordinals.iter().zip(frequencies) {
            let other = (u64::from(lengths.get_length(ordinal)), u64::from(other_frequency));
            min_length = min_length.min(other.0);
            if other.0 * frequency < length * other.1 {
                (length, frequency) = other;
            }
        }
        Self {
            max_frequency: max_frequency.try_into().unwrap_or(u16::MAX),
            min_ratio: (length * Self::RATIO_SCALE as u64 / frequency)
                .try_into()
                .unwrap_or(u16::MAX),
            min_length_root: (min_length * u64::from(Self::LENGTH_SCALE))
                .isqrt()
                .try_into()
                .unwrap_or(u8::MAX),
        }
    }
}

#[derive(Clone, Copy)]
pub(super) struct SkipEntry {
    pub last_ordinal: u32,
    /// The bit width of the gaps, or [`BITMAP_FLAG`] plus the word count of the bitmap.
    pub ordinal_encoding: u8,
    pub frequency_bits: u8,
    pub bound: BlockBound,
}

impl SkipEntry {
    pub fn encode(self) -> [u8; SKIP_ENTRY_BYTES] {
        let mut bytes = [0; SKIP_ENTRY_BYTES];
        bytes[..4].copy_from_slice(&self.last_ordinal.to_le_bytes());
        bytes[4..6]
            .copy_from_slice(&[self.ordinal_encoding, self.frequency_bits | MIN_LENGTH_FLAG]);
        let max_frequency = self.bound.max_frequency.try_into().unwrap_or(u8::MAX);
        bytes[6..8].copy_from_slice(&[max_frequency, self.bound.min_length_root]);
        bytes[8..].copy_from_slice(&self.bound.min_ratio.to_le_bytes());
        bytes
    }

    #[inline(always)]
    pub fn decode(bytes: &[u8; SKIP_ENTRY_BYTES]) -> Self {
        let (max_frequency, min_length_root) = match (bytes[5] & MIN_LENGTH_FLAG, bytes[6]) {
            (0, _) => (u16::from_le_bytes([bytes[6], bytes[7]]), 0),
            (_, u8::MAX) => (u16::MAX, bytes[7]),
            (_, frequency) => (frequency.into(), bytes[7]),
        };
        Self {
            last_ordinal: u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]),
            ordinal_encoding: bytes[4],
            frequency_bits: bytes[5] & !MIN_LENGTH_FLAG,
            bound: BlockBound {
                max_frequency,
                min_length_root,
                min_ratio: u16::from_le_bytes([bytes[8], bytes[9]]),
            },
        }
    }

    #[inline(always)]
    pub fn is_bitmap(self) -> bool {
        self.ordinal_encoding >= BITMAP_FLAG
    }

    #[inline(always)]
    pub fn get_ordinal_bytes(self) -> usize {
        match self.ordinal_encoding.checked_sub(BITMAP_FLAG) {
            Some(word_count) => usize::from(word_count) * 8,
            None => get_packed_bytes(self.ordinal_encoding),
        }
    }

    #[inline(always)]
    pub fn get_block_bytes(self) -> usize {
        self.get_ordinal_bytes() + get_packed_bytes(self.frequency_bits)
    }
}

#[inline(always)]
pub(super) fn get_packed_bytes(bits: u8) -> usize {
    usize::from(bits) * BLOCK_LENGTH / 8
}
