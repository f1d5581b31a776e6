//! The postings of one term while a run is built.
//!
//! A build moves each posting several times, so a [`Posting`] is a single 64-bit word that sorts by ordinal.
//! Nearly all terms occur at most three times in a row, and their encoded positions take at most three
//! bytes. Such a posting holds its frequency and its positions *inline*. Any other holds the index of a
//! *spill*, which is kept beside the postings.
//!
//! ```text
//! bits    63..32    31   27..26     25..24           23..0
//! inline  ordinal   0    frequency  position_length  positions
//! spilled ordinal   1    spill_index (bits 30..0)
//! ```

use super::postings::split_positions;
use crate::codec::{DecodeError, append_prefix};

const SPILL_FLAG: u32 = 1 << 31;
const MAX_INLINE_BYTES: usize = 3;

/// The occurrences of a term in one row.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Posting(u64);

impl Posting {
    /// The low `length` bytes of `positions` are the encoded positions, and its other bytes are ignored.
    /// `frequency` and `length` must be at most 3.
    #[inline(always)]
    pub fn new_inline(ordinal: u32, frequency: u32, positions: u32, length: u32) -> Self {
        let payload = frequency << 26 | length << 24 | positions & 0xff_ffff;
        Self(u64::from(ordinal) << 32 | u64::from(payload))
    }

    /// Returns `None` if the posting needs a spill.
    pub fn try_new_inline(ordinal: u32, frequency: u32, positions: &[u8]) -> Option<Self> {
        (frequency as usize <= MAX_INLINE_BYTES && positions.len() <= MAX_INLINE_BYTES).then(|| {
            let word = positions.iter().rev().fold(0, |word, &byte| word << 8 | u32::from(byte));
            Self::new_inline(ordinal, frequency, word, positions.len() as u32)
        })
    }

    pub fn new_spilled(ordinal: u32, spill_index: usize) -> Self {
        Self(u64::from(ordinal) << 32 | u64::from(SPILL_FLAG | spill_index as u32))
    }

    #[inline(always)]
    pub fn get_ordinal(self) -> u32 {
        (self.0 >> 32) as u32
    }

    #[inline(always)]
    pub fn get_spill_index(self) -> Option<usize> {
        let payload = self.0 as u32;
        (payload & SPILL_FLAG != 0).then_some((payload ^ SPILL_FLAG) as usize)
    }
}

/// The postings of one term, and their spills.
#[derive(Default)]
pub(super) struct PostingBuffer<'a> {
    pub postings: Vec<Posting>,
    /// Each has a frequency, and the gaps between the ascending positions as varints.
    spills: Vec<(u32, &'a [u8])>,
}

impl<'a> PostingBuffer<'a> {
    pub fn clear(&mut self) {
        self.postings.clear();
        self.spills.clear();
    }

    /// Returns a posting that is valid in this buffer.
    pub fn create_spilled(&mut self, ordinal: u32, frequency: u32, positions: &'a [u8]) -> Posting {
        self.spills.push((frequency, positions));
        Posting::new_spilled(ordinal, self.spills.len() - 1)
    }

    /// Returns the posting whose `frequency` positions are at the front of `bytes`, and splits them off.
    #[inline(always)]
    pub fn read_posting(
        &mut self,
        ordinal: u32,
        frequency: u32,
        bytes: &mut &'a [u8],
    ) -> Result<Posting, DecodeError> {
        if let Some(&word) = bytes.first_chunk() {
            // The last byte of a varint has no high bit. This finds that of the last position without a branch.
            let word = u32::from_le_bytes(word);
            let mut ends = !word & 0x80_8080;
            ends &= ends.wrapping_sub(u32::from(frequency > 1));
            ends &= ends.wrapping_sub(u32::from(frequency > 2));
            if (ends != 0) & (frequency.wrapping_sub(1) < MAX_INLINE_BYTES as u32) {
                let length = ends.trailing_zeros() / 8 + 1;
                *bytes = &bytes[length as usize..];
                return Ok(Posting::new_inline(ordinal, frequency, word, length));
            }
        }
        let positions = split_positions(bytes, frequency)?;
        Ok(self.create_spilled(ordinal, frequency, positions))
    }

    #[inline(always)]
    pub fn get_frequency(&self, posting: Posting) -> u32 {
        match posting.get_spill_index() {
            None => posting.0 as u32 >> 26,
            Some(index) => self.spills[index].0,
        }
    }

    /// Appends the encoded positions of `posting` to `output`.
    #[inline(always)]
    pub fn append_positions(&self, posting: Posting, output: &mut Vec<u8>) {
        match posting.get_spill_index() {
            None => append_prefix(output, posting.0 as u32, posting.0 as usize >> 24 & 3),
            Some(index) => output.extend_from_slice(self.spills[index].1),
        }
    }
}
