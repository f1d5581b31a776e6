//! The posting list of one term, and its positions.
//!
//! A list is a varint count, a skip entry for each full block of 128 postings, the bit-packed
//! blocks (ordinal gaps, then frequencies minus one), and the remaining postings as varints.
//! Positions are stored apart, since only phrases read them: the byte offset of each block after
//! the first, then each posting's position gaps as varints.

use bitpacking::{BitPacker, BitPacker4x};

use super::RowLengths;
use crate::codec::{DecodeError, Reader, write_varint};

pub(super) const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
const SKIP_ENTRY_BYTES: usize = 10;

/// The occurrences of a term in one row.
#[derive(Clone, Copy, Default)]
pub(super) struct Posting<'a> {
    pub ordinal: u32,
    pub frequency: u32,
    /// The gaps between ascending positions, as varints.
    pub positions: &'a [u8],
}

/// Limits the BM25 score of a block under any statistics: the score rises with the frequency and
/// falls with the ratio of length to frequency.
#[derive(Clone, Copy)]
pub(super) struct BlockBound {
    /// `u16::MAX` stands for any greater value too.
    pub max_frequency: u16,
    /// The least length divided by frequency, rounded down, in units of `1 / RATIO_SCALE`.
    pub min_ratio: u16,
}

impl BlockBound {
    pub const RATIO_SCALE: f32 = 8.0;

    fn compute(ordinals: &[u32], frequencies: &[u32], lengths: &RowLengths) -> Self {
        let max_frequency = frequencies.iter().copied().max().unwrap_or(0);
        let (mut length, mut frequency) = (u64::from(u32::MAX), 1);
        for (&ordinal, &other_frequency) in ordinals.iter().zip(frequencies) {
            let other = (u64::from(lengths.get_length(ordinal)), u64::from(other_frequency));
            if other.0 * frequency < length * other.1 {
                (length, frequency) = other;
            }
        }
        Self {
            max_frequency: max_frequency.try_into().unwrap_or(u16::MAX),
            min_ratio: (length * Self::RATIO_SCALE as u64 / frequency)
                .try_into()
                .unwrap_or(u16::MAX),
        }
    }
}

#[derive(Clone, Copy)]
struct SkipEntry {
    last_ordinal: u32,
    ordinal_bits: u8,
    frequency_bits: u8,
    bound: BlockBound,
}

impl SkipEntry {
    fn encode(self) -> [u8; SKIP_ENTRY_BYTES] {
        let mut bytes = [0; SKIP_ENTRY_BYTES];
        bytes[..4].copy_from_slice(&self.last_ordinal.to_le_bytes());
        bytes[4..6].copy_from_slice(&[self.ordinal_bits, self.frequency_bits]);
        bytes[6..8].copy_from_slice(&self.bound.max_frequency.to_le_bytes());
        bytes[8..].copy_from_slice(&self.bound.min_ratio.to_le_bytes());
        bytes
    }

    #[inline]
    fn decode(bytes: &[u8; SKIP_ENTRY_BYTES]) -> Self {
        Self {
            last_ordinal: u32::from_le_bytes([bytes[0], bytes[1], bytes[2], bytes[3]]),
            ordinal_bits: bytes[4],
            frequency_bits: bytes[5],
            bound: BlockBound {
                max_frequency: u16::from_le_bytes([bytes[6], bytes[7]]),
                min_ratio: u16::from_le_bytes([bytes[8], bytes[9]]),
            },
        }
    }

    fn get_block_bytes(self) -> usize {
        get_packed_bytes(self.ordinal_bits) + get_packed_bytes(self.frequency_bits)
    }
}

fn get_packed_bytes(bits: u8) -> usize {
    usize::from(bits) * BLOCK_LENGTH / 8
}

/// Splits the encoded positions of one posting off the front of `bytes`.
#[inline]
pub(super) fn split_positions<'a>(
    bytes: &mut &'a [u8],
    frequency: u32,
) -> Result<&'a [u8], DecodeError> {
    let (mut length, mut remaining) = (0, frequency);
    while remaining > 0 {
        let byte = bytes.get(length).ok_or(DecodeError("positions are truncated"))?;
        remaining -= u32::from(*byte < 0x80);
        length += 1;
    }
    let positions;
    (positions, *bytes) = bytes.split_at(length);
    Ok(positions)
}

/// Appends a list of `postings`, which are in ascending order of ordinal, and its positions.
pub(super) fn encode_postings(
    postings: &[Posting],
    lengths: &RowLengths,
    list: &mut Vec<u8>,
    positions: &mut Vec<u8>,
) {
    write_varint(list, postings.len() as u64);
    let (blocks, tail) = postings.as_chunks::<BLOCK_LENGTH>();
    let (skip_start, offsets_start) = (list.len(), positions.len());
    list.resize(skip_start + blocks.len() * SKIP_ENTRY_BYTES, 0);
    positions.resize(offsets_start + blocks.len() * 4, 0);
    let mut previous = None;
    for (index, block) in blocks.iter().enumerate() {
        let entry = encode_block(block, previous, lengths, list);
        list[skip_start + index * SKIP_ENTRY_BYTES..][..SKIP_ENTRY_BYTES]
            .copy_from_slice(&entry.encode());
        previous = Some(entry.last_ordinal);
        append_positions(block, positions);
        let offset = (positions.len() - offsets_start) as u32;
        positions[offsets_start + index * 4..][..4].copy_from_slice(&offset.to_le_bytes());
    }
    let mut next = previous.map_or(0, |ordinal| ordinal + 1);
    for posting in tail {
        let is_repeated = posting.frequency > 1;
        write_varint(list, u64::from(posting.ordinal - next) << 1 | u64::from(is_repeated));
        if is_repeated {
            write_varint(list, posting.frequency.into());
        }
        next = posting.ordinal + 1;
    }
    append_positions(tail, positions);
}

#[inline]
fn append_positions(postings: &[Posting], output: &mut Vec<u8>) {
    for posting in postings {
        // Most postings have one short position, for which a call to memcpy dominates.
        match *posting.positions {
            [byte] => output.push(byte),
            _ => output.extend_from_slice(posting.positions),
        }
    }
}

fn encode_block(
    block: &[Posting; BLOCK_LENGTH],
    previous: Option<u32>,
    lengths: &RowLengths,
    list: &mut Vec<u8>,
) -> SkipEntry {
    let packer = BitPacker4x::new();
    let ordinals: [u32; BLOCK_LENGTH] = std::array::from_fn(|index| block[index].ordinal);
    let frequencies: [u32; BLOCK_LENGTH] = std::array::from_fn(|index| block[index].frequency);
    let repeats = frequencies.map(|frequency| frequency.wrapping_sub(1));
    let entry = SkipEntry {
        last_ordinal: ordinals[BLOCK_LENGTH - 1],
        ordinal_bits: packer.num_bits_strictly_sorted(previous, &ordinals),
        frequency_bits: packer.num_bits(&repeats),
        bound: BlockBound::compute(&ordinals, &frequencies, lengths),
    };
    let start = list.len();
    list.resize(start + entry.get_block_bytes(), 0);
    let output = &mut list[start..];
    let written = packer.compress_strictly_sorted(previous, &ordinals, output, entry.ordinal_bits);
    packer.compress(&repeats, &mut output[written..], entry.frequency_bits);
    entry
}

/// An encoded posting list, positioned at one of its blocks. The last block is the varint tail.
#[derive(Clone, Copy, Default)]
pub struct PostingList<'a> {
    posting_count: u32,
    /// The skip entries of the current and later full blocks.
    entries: &'a [[u8; SKIP_ENTRY_BYTES]],
    /// The current and later blocks.
    data: &'a [u8],
    /// The last ordinal before the current block.
    previous: Option<u32>,
}

impl<'a> PostingList<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = Reader::new(bytes);
        let posting_count = reader.read_varint_u32()?;
        let entries =
            reader.read_slice(posting_count as usize / BLOCK_LENGTH * SKIP_ENTRY_BYTES)?;
        let (entries, data) = (entries.as_chunks().0, reader.get_remaining());
        Ok(Self { posting_count, entries, data, previous: None })
    }

    /// The number of postings, including those of dead rows.
    pub fn get_posting_count(&self) -> u32 {
        self.posting_count
    }

    /// Counts the postings whose row is not in `dead`.
    pub fn count_live(mut self, dead: &fixedbitset::FixedBitSet) -> Result<u32, DecodeError> {
        let (mut ordinals, mut frequencies) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        let count_live = |ordinals: &[u32]| {
            ordinals.iter().map(|&ordinal| u32::from(!dead.contains(ordinal as usize))).sum::<u32>()
        };
        let mut live_count = 0;
        while !self.is_at_tail() {
            self.decode_ordinals(&mut ordinals)?;
            live_count += count_live(&ordinals);
            self.skip_block();
        }
        let length = self.decode_block(&mut ordinals, &mut frequencies)?;
        Ok(live_count + count_live(&ordinals[..length]))
    }

    #[inline]
    pub(super) fn is_at_tail(&self) -> bool {
        self.entries.is_empty()
    }

    /// The last ordinal and the bound of the current block; `None` at the tail.
    #[inline]
    pub(super) fn get_block_summary(&self) -> Option<(u32, BlockBound)> {
        self.entries.first().map(SkipEntry::decode).map(|entry| (entry.last_ordinal, entry.bound))
    }

    /// Moves to the next block. Does nothing at the tail.
    #[inline]
    pub(super) fn skip_block(&mut self) {
        if let Some(entry) = self.entries.split_off_first().map(SkipEntry::decode) {
            self.data = self.data.get(entry.get_block_bytes()..).unwrap_or_default();
            self.previous = Some(entry.last_ordinal);
        }
    }

    /// Returns the part of the term's `positions` that starts at the current block.
    pub(super) fn get_block_positions<'b>(
        &self,
        positions: &'b [u8],
    ) -> Result<&'b [u8], DecodeError> {
        let block_count = self.posting_count as usize / BLOCK_LENGTH;
        let offset = match (block_count - self.entries.len()).checked_sub(1) {
            None => Some(block_count * 4),
            Some(index) => (positions.as_chunks().0.get(index))
                .map(|&offset| u32::from_le_bytes(offset) as usize),
        };
        (offset.and_then(|offset| positions.get(offset..)))
            .ok_or(DecodeError("position offset is out of bounds"))
    }

    /// Decodes the current block and returns its length. The ordinals are strictly ascending and
    /// follow those of the earlier blocks.
    #[inline]
    pub(super) fn decode_block(
        &self,
        ordinals: &mut [u32; BLOCK_LENGTH],
        frequencies: &mut [u32; BLOCK_LENGTH],
    ) -> Result<usize, DecodeError> {
        if self.is_at_tail() {
            return self.decode_tail(ordinals, frequencies);
        }
        let entry = self.decode_ordinals(ordinals)?;
        let is_ascending = ordinals.windows(2).fold(true, |all, pair| all & (pair[0] < pair[1]));
        if !is_ascending
            || Some(ordinals[0]) <= self.previous
            || ordinals[BLOCK_LENGTH - 1] != entry.last_ordinal
        {
            return Err(DecodeError("posting ordinals are out of order"));
        }
        let packed = &self.data[get_packed_bytes(entry.ordinal_bits)..];
        BitPacker4x::new().decompress(packed, frequencies, entry.frequency_bits);
        frequencies.iter_mut().for_each(|frequency| *frequency = frequency.wrapping_add(1));
        Ok(BLOCK_LENGTH)
    }

    /// Requires a full block.
    #[inline]
    fn decode_ordinals(
        &self,
        ordinals: &mut [u32; BLOCK_LENGTH],
    ) -> Result<SkipEntry, DecodeError> {
        let entry = SkipEntry::decode(&self.entries[0]);
        let bits = entry.ordinal_bits;
        if bits.max(entry.frequency_bits) > 32 || self.data.len() < entry.get_block_bytes() {
            return Err(DecodeError("posting block is malformed"));
        }
        BitPacker4x::new().decompress_strictly_sorted(self.previous, self.data, ordinals, bits);
        Ok(entry)
    }

    #[inline]
    fn decode_tail(
        &self,
        ordinals: &mut [u32; BLOCK_LENGTH],
        frequencies: &mut [u32; BLOCK_LENGTH],
    ) -> Result<usize, DecodeError> {
        let length = self.posting_count as usize % BLOCK_LENGTH;
        let mut reader = Reader::new(self.data);
        let mut next = self.previous.map_or(0, |ordinal| u64::from(ordinal) + 1);
        for index in 0..length {
            let code = reader.read_varint()?;
            ordinals[index] = u32::try_from(next + (code >> 1))
                .map_err(|_| DecodeError("posting ordinal exceeds 32 bits"))?;
            frequencies[index] = if code & 1 == 0 { 1 } else { reader.read_varint_u32()? };
            next = u64::from(ordinals[index]) + 1;
        }
        Ok(length)
    }
}
