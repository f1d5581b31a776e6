//! The posting list of one term, and its positions.
//!
//! A list is a varint count, a skip entry for each full block of 128 postings, the blocks, and the
//! remaining postings as varints. A block has its ordinals as bit-packed gaps or as a bitmap, and
//! then its bit-packed frequencies minus one.
//!
//! Positions are stored apart, since only phrases read them: the byte offset of each block after
//! the first, then each posting's position gaps as varints.

use bitpacking::{BitPacker, BitPacker4x};
use fixedbitset::FixedBitSet;

use super::RowLengths;
use super::bitmap_block::{BitmapBlock, encode_bitmap};
use super::posting_buffer::{Posting, PostingBuffer};
use super::skip_entry::{BITMAP_FLAG, BlockBound, SKIP_ENTRY_BYTES, SkipEntry, get_packed_bytes};
use crate::codec::{DecodeError, Reader, append_prefix, encode_short_varint, write_varint};
use crate::dispatch::dispatch;
use crate::prefetch::prefetch_line;

pub(super) const BLOCK_LENGTH: usize = BitPacker4x::BLOCK_LEN;
const PREFETCH_DISTANCE_BYTES: usize = 1024;
const MALFORMED_BLOCK: DecodeError = DecodeError("posting block is malformed");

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

/// Appends a list of the postings in `buffer`, which are in ascending order of ordinal, and its positions.
#[inline]
pub(super) fn encode_postings(
    buffer: &PostingBuffer,
    lengths: &RowLengths,
    list: &mut Vec<u8>,
    positions: &mut Vec<u8>,
) {
    write_varint(list, buffer.postings.len() as u64);
    let (blocks, tail) = buffer.postings.as_chunks::<BLOCK_LENGTH>();
    let (skip_start, offsets_start) = (list.len(), positions.len());
    list.resize(skip_start + blocks.len() * SKIP_ENTRY_BYTES, 0);
    positions.resize(offsets_start + blocks.len() * 4, 0);
    let mut previous = None;
    for (index, block) in blocks.iter().enumerate() {
        let entry = encode_block(buffer, block, previous, lengths, list);
        list[skip_start + index * SKIP_ENTRY_BYTES..][..SKIP_ENTRY_BYTES]
            .copy_from_slice(&entry.encode());
        previous = Some(entry.last_ordinal);
        block.iter().for_each(|&posting| buffer.append_positions(posting, positions));
        let offset = (positions.len() - offsets_start) as u32;
        positions[offsets_start + index * 4..][..4].copy_from_slice(&offset.to_le_bytes());
    }
    let mut next = previous.map_or(0, |ordinal| ordinal + 1);
    for &posting in tail {
        let (ordinal, frequency) = (posting.get_ordinal(), buffer.get_frequency(posting));
        let is_repeated = frequency > 1;
        let code = u64::from(ordinal - next) << 1 | u64::from(is_repeated);
        match encode_short_varint(code).filter(|_| frequency < 0x80) {
            Some((word, length)) => append_prefix(
                list,
                word | frequency << (8 * length),
                length + usize::from(is_repeated),
            ),
            None => {
                write_varint(list, code);
                if is_repeated {
                    write_varint(list, frequency.into());
                }
            }
        }
        buffer.append_positions(posting, positions);
        next = ordinal + 1;
    }
}

fn encode_block(
    buffer: &PostingBuffer,
    block: &[Posting; BLOCK_LENGTH],
    previous: Option<u32>,
    lengths: &RowLengths,
    list: &mut Vec<u8>,
) -> SkipEntry {
    let packer = BitPacker4x::new();
    let (mut ordinals, mut frequencies) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
    for index in 0..BLOCK_LENGTH {
        ordinals[index] = block[index].get_ordinal();
        frequencies[index] = buffer.get_frequency(block[index]);
    }
    let repeats = frequencies.map(|frequency| frequency.wrapping_sub(1));
    let ordinal_encoding = match encode_bitmap(&ordinals, list) {
        Some(word_count) => BITMAP_FLAG + word_count,
        None => {
            let bits = packer.num_bits_strictly_sorted(previous, &ordinals);
            packer.compress_strictly_sorted(previous, &ordinals, append_zeros(list, bits), bits);
            bits
        }
    };
    let frequency_bits = packer.num_bits(&repeats);
    packer.compress(&repeats, append_zeros(list, frequency_bits), frequency_bits);
    let bound = BlockBound::compute(&ordinals, &frequencies, lengths);
    SkipEntry { last_ordinal: ordinals[BLOCK_LENGTH - 1], ordinal_encoding, frequency_bits, bound }
}

/// Appends and returns the bytes for a block of packed values of `bits` bits.
fn append_zeros(list: &mut Vec<u8>, bits: u8) -> &mut [u8] {
    let start = list.len();
    list.resize(start + get_packed_bytes(bits), 0);
    &mut list[start..]
}

/// Returns value `index` of a block of [`BitPacker4x`], which interleaves the 32-bit words of four
/// bit streams. `bits` must be at most 32.
#[inline(always)]
fn unpack_value(packed: &[u8], bits: u8, index: usize) -> u32 {
    let bit_offset = index / 4 * usize::from(bits);
    let start = (bit_offset / 32 * 4 + index % 4) * 4;
    let load_word = |bytes: &[u8], start: usize| {
        let word = bytes.get(start..start + 4).and_then(<[u8]>::first_chunk);
        word.map_or(0, |&word| u64::from(u32::from_le_bytes(word)))
    };
    // Other data follows most blocks, and then one bounds check covers both words.
    let pair = match packed.get(start..start + 20) {
        Some(bytes) => load_word(bytes, 0) | load_word(bytes, 16) << 32,
        None => load_word(packed, start),
    };
    (pair >> (bit_offset % 32) & ((1 << bits) - 1)) as u32
}

/// The frequencies of a full block.
#[derive(Clone, Copy)]
pub(super) struct PackedFrequencies<'a> {
    bytes: &'a [u8],
    bits: u8,
}

impl PackedFrequencies<'_> {
    #[inline(always)]
    pub fn get_frequency(self, index: usize) -> u32 {
        unpack_value(self.bytes, self.bits, index).wrapping_add(1)
    }
}

/// A block whose postings can be looked up without decoding it.
#[derive(Clone, Copy)]
pub(super) struct DenseBlock<'a> {
    pub ordinals: BitmapBlock<'a>,
    frequencies: PackedFrequencies<'a>,
}

impl DenseBlock<'_> {
    /// Replaces each of `ordinals`, which the block must have, with its frequency.
    #[inline(always)]
    pub fn replace_with_frequencies(self, ordinals: &mut [u32]) {
        self.ordinals.replace_with_indexes(ordinals);
        for value in ordinals {
            *value = self.frequencies.get_frequency(*value as usize);
        }
    }
}

/// A full block whose sizes have been checked.
#[derive(Clone, Copy)]
pub(super) struct FullBlock<'a> {
    entry: SkipEntry,
    /// This block and the rest of its list.
    data: &'a [u8],
    /// The last ordinal of the previous block.
    pub previous: Option<u32>,
}

impl<'a> FullBlock<'a> {
    #[inline(always)]
    pub fn get_last_ordinal(self) -> u32 {
        self.entry.last_ordinal
    }

    /// Returns `None` if the ordinals are packed.
    #[inline(always)]
    pub fn get_bitmap(self) -> Option<BitmapBlock<'a>> {
        let bytes = &self.data[..self.entry.get_ordinal_bytes()];
        (self.entry.is_bitmap()).then(|| BitmapBlock::new(bytes, self.entry.last_ordinal))
    }

    #[inline(always)]
    pub fn get_frequencies(self) -> PackedFrequencies<'a> {
        let bytes = &self.data[self.entry.get_ordinal_bytes()..];
        PackedFrequencies { bytes, bits: self.entry.frequency_bits }
    }

    /// Requires packed ordinals.
    #[inline(always)]
    pub fn unpack_ordinals(self, ordinals: &mut [u32; BLOCK_LENGTH]) {
        let (bytes, bits) = (self.data, self.entry.ordinal_encoding);
        BitPacker4x::new().decompress_strictly_sorted(self.previous, bytes, ordinals, bits);
    }
}

#[inline(always)]
fn count_members(ordinals: &[u32], rows: &FixedBitSet) -> u32 {
    ordinals.iter().map(|&ordinal| u32::from(rows.contains(ordinal as usize))).sum()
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

    /// Counts the postings whose row is in `rows`.
    pub fn count_in(mut self, rows: &FixedBitSet) -> Result<u32, DecodeError> {
        let (mut ordinals, mut frequencies) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        dispatch(
            #[inline(always)]
            || {
                let mut count = 0;
                while let Some(block) = self.take_full_block()? {
                    // The hardware prefetcher stops at the end of each page.
                    let next_bytes = self.data.get(PREFETCH_DISTANCE_BYTES..);
                    for line in next_bytes.unwrap_or_default().as_chunks::<64>().0.iter().take(4) {
                        prefetch_line(line);
                    }
                    count += u64::from(match block.get_bitmap() {
                        Some(bitmap) => bitmap.count_in(rows),
                        None => {
                            block.unpack_ordinals(&mut ordinals);
                            count_members(&ordinals, rows)
                        }
                    });
                }
                let length = self.decode_tail(&mut ordinals, &mut frequencies)?;
                count += u64::from(count_members(&ordinals[..length], rows));
                (count <= self.posting_count.into()).then_some(count as u32).ok_or(MALFORMED_BLOCK)
            },
        )
    }

    /// Adds the row of each posting to `rows`, whose length is the row count.
    pub fn insert_into(mut self, rows: &mut FixedBitSet) -> Result<(), DecodeError> {
        let (mut ordinals, mut frequencies) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        loop {
            if !self.get_dense_block()?.is_some_and(|block| block.ordinals.try_insert_into(rows)) {
                let length = self.decode_block(&mut ordinals, &mut frequencies)?;
                if ordinals[..length].last().is_some_and(|&last| last as usize >= rows.len()) {
                    return Err(MALFORMED_BLOCK);
                }
                ordinals[..length].iter().for_each(|&ordinal| rows.insert(ordinal as usize));
            }
            if self.is_at_tail() {
                return Ok(());
            }
            self.skip_block();
        }
    }

    /// Calls `visit` with the ordinal and the frequency of each posting.
    #[inline]
    pub fn visit_postings(
        mut self,
        row_count: u32,
        mut visit: impl FnMut(u32, u32),
    ) -> Result<(), DecodeError> {
        let (mut ordinals, mut frequencies) = ([0; BLOCK_LENGTH], [0; BLOCK_LENGTH]);
        loop {
            let length = self.decode_block(&mut ordinals, &mut frequencies)?;
            if ordinals[..length].last() >= Some(&row_count) {
                return Err(MALFORMED_BLOCK);
            }
            (0..length).for_each(|index| visit(ordinals[index], frequencies[index]));
            if self.is_at_tail() {
                return Ok(());
            }
            self.skip_block();
        }
    }

    /// Returns the current block if its ordinals are a bitmap.
    #[inline(always)]
    pub(super) fn get_dense_block(&self) -> Result<Option<DenseBlock<'a>>, DecodeError> {
        if !self.entries.first().map(SkipEntry::decode).is_some_and(SkipEntry::is_bitmap) {
            return Ok(None);
        }
        let block = self.get_full_block()?;
        let frequencies = block.get_frequencies();
        Ok(block.get_bitmap().map(|ordinals| DenseBlock { ordinals, frequencies }))
    }

    /// Returns the current block and moves to the next, or returns `None` at the tail.
    #[inline(always)]
    pub(super) fn take_full_block(&mut self) -> Result<Option<FullBlock<'a>>, DecodeError> {
        if self.is_at_tail() {
            return Ok(None);
        }
        let block = self.get_full_block()?;
        self.entries = &self.entries[1..];
        self.data = &self.data[block.entry.get_block_bytes()..];
        self.previous = Some(block.entry.last_ordinal);
        Ok(Some(block))
    }

    /// Requires a full block.
    #[inline(always)]
    fn get_full_block(&self) -> Result<FullBlock<'a>, DecodeError> {
        Ok(FullBlock { entry: self.get_checked_entry()?, data: self.data, previous: self.previous })
    }

    /// Requires a full block.
    #[inline(always)]
    fn get_checked_entry(&self) -> Result<SkipEntry, DecodeError> {
        let entry = SkipEntry::decode(&self.entries[0]);
        let is_valid = (entry.is_bitmap() || entry.ordinal_encoding <= 32)
            && entry.frequency_bits <= 32
            && entry.get_block_bytes() <= self.data.len();
        is_valid.then_some(entry).ok_or(MALFORMED_BLOCK)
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

    /// Yields [`Self::get_block_summary`] of the current and each later full block.
    #[inline(always)]
    pub(super) fn iterate_block_summaries(&self) -> impl Iterator<Item = (u32, BlockBound)> {
        self.entries.iter().map(SkipEntry::decode).map(|entry| (entry.last_ordinal, entry.bound))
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
    #[inline(always)]
    pub(super) fn decode_block(
        &self,
        ordinals: &mut [u32; BLOCK_LENGTH],
        frequencies: &mut [u32; BLOCK_LENGTH],
    ) -> Result<usize, DecodeError> {
        if self.is_at_tail() {
            return self.decode_tail(ordinals, frequencies);
        }
        let entry = self.decode_ordinals(ordinals)?;
        let mut is_ascending = true;
        for index in 1..BLOCK_LENGTH {
            is_ascending &= ordinals[index - 1] < ordinals[index];
        }
        if !is_ascending
            || Some(ordinals[0]) <= self.previous
            || ordinals[BLOCK_LENGTH - 1] != entry.last_ordinal
        {
            return Err(DecodeError("posting ordinals are out of order"));
        }
        let packed = &self.data[entry.get_ordinal_bytes()..];
        BitPacker4x::new().decompress(packed, frequencies, entry.frequency_bits);
        frequencies.iter_mut().for_each(|frequency| *frequency = frequency.wrapping_add(1));
        Ok(BLOCK_LENGTH)
    }

    /// Requires a full block.
    #[inline]
    pub(super) fn decode_ordinals(
        &self,
        ordinals: &mut [u32; BLOCK_LENGTH],
    ) -> Result<SkipEntry, DecodeError> {
        let block = self.get_full_block()?;
        let Some(bitmap) = block.get_bitmap() else {
            block.unpack_ordinals(ordinals);
            return Ok(block.entry);
        };
        let is_valid = dispatch(
            #[inline(always)]
            || bitmap.decode_ordinals(ordinals),
        );
        is_valid.then_some(block.entry).ok_or(MALFORMED_BLOCK)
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
            let code = reader.read_mixed_varint()?;
            ordinals[index] = u32::try_from(next + (code >> 1))
                .map_err(|_| DecodeError("posting ordinal exceeds 32 bits"))?;
            frequencies[index] = if code & 1 == 0 { 1 } else { reader.read_varint_u32()? };
            next = u64::from(ordinals[index]) + 1;
        }
        Ok(length)
    }
}
