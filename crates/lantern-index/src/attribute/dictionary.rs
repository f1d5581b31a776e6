//! Dictionary blocks: front-coded keys in ascending order, each followed by its postings.
//!
//! An entry is `shared length: u8`, `suffix length: u8`, the suffix,
//! `varint(postings length << 1 | is_bitmap)` and the postings.

use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use lantern_threshold::Threshold;

use super::postings::encode_postings;
use super::{KeyRange, Postings};
use crate::codec::{DecodeError, Reader, write_varint};
use crate::table::{compare_keys, measure_common_prefix};

/// The block size of a dictionary of few rows.
const MIN_BLOCK_BYTES: Threshold = Threshold::new(2 << 10, 8..=512);

/// A finished block.
#[derive(Debug)]
pub struct Block {
    /// A short key above every key of the earlier blocks and not above any key of this one.
    pub separator: Vec<u8>,
    /// The encoded entries.
    pub bytes: Vec<u8>,
}

/// The indexes of the blocks that can hold keys of `range`, given each block's separator.
pub fn find_blocks(separators: &[Vec<u8>], range: &KeyRange) -> Range<usize> {
    let is_at_most_start = |separator: &Vec<u8>| compare_keys(separator, &range.start).is_le();
    let first = separators.partition_point(is_at_most_start).saturating_sub(1);
    // Most ranges end in their first block.
    let is_below_end = |separator: &Vec<u8>| compare_keys(separator, &range.end).is_lt();
    let near_count = separators[first..].iter().take(2).take_while(|key| is_below_end(key)).count();
    match near_count {
        2 => first..first + separators[first..].partition_point(is_below_end),
        _ => first..first + near_count,
    }
}

/// Encodes ascending keys into blocks.
#[derive(Debug)]
pub struct BlockWriter {
    target_bytes: usize,
    blocks: Vec<Block>,
    previous_key: Vec<u8>,
    postings: Vec<u8>,
}

impl BlockWriter {
    /// A lookup decodes half a block, and the run header has an entry for each block, so blocks
    /// grow with the `row_count` of the run.
    pub fn new(row_count: usize) -> Self {
        let target_bytes = (row_count / 16).min(32 << 10);
        Self { target_bytes, blocks: Vec::new(), previous_key: Vec::new(), postings: Vec::new() }
    }

    /// Adds a `key` of at most 255 bytes, above all earlier ones, with `ordinals` in any order.
    pub fn push(&mut self, key: &[u8], ordinals: &mut [u32]) {
        debug_assert!(self.previous_key.as_slice() < key && key.len() <= usize::from(u8::MAX));
        self.postings.clear();
        let is_bitmap = encode_postings(ordinals, &mut self.postings);
        let common_length = measure_common_prefix(key, &self.previous_key);
        let is_full = |block: &Block| {
            let byte_count = block.bytes.len() + self.postings.len();
            byte_count > self.target_bytes && MIN_BLOCK_BYTES.is_exceeded_by(byte_count)
        };
        let mut shared_length = common_length;
        if self.blocks.last().is_none_or(is_full) {
            let separator = key[..key.len().min(common_length + 1)].to_vec();
            self.blocks.push(Block {
                separator,
                bytes: Vec::with_capacity(self.target_bytes.max(MIN_BLOCK_BYTES.get_value()) + 256),
            });
            shared_length = 0;
        }
        let block_index = self.blocks.len() - 1;
        let output = &mut self.blocks[block_index].bytes;
        output.extend_from_slice(&[shared_length as u8, (key.len() - shared_length) as u8]);
        output.extend_from_slice(&key[shared_length..]);
        write_varint(output, (self.postings.len() as u64) << 1 | u64::from(is_bitmap));
        output.extend_from_slice(&self.postings);
        self.previous_key.truncate(common_length);
        self.previous_key.extend_from_slice(&key[common_length..]);
    }

    /// Removes and returns one block that no later key can join.
    pub fn take_full_block(&mut self) -> Option<Block> {
        (self.blocks.len() > 1).then(|| self.blocks.remove(0))
    }

    /// Returns the remaining blocks.
    pub fn finish(self) -> Vec<Block> {
        self.blocks
    }
}

/// Reads the entries of one block in key order.
#[derive(Debug)]
pub struct BlockCursor {
    block: Bytes,
    key: [u8; 2 * 256],
    key_length: usize,
    postings: Range<usize>,
    is_bitmap: bool,
}

impl BlockCursor {
    /// Positions a cursor before the first entry of `block`.
    pub fn new(block: Bytes) -> Self {
        Self { block, key: [0; _], key_length: 0, postings: 0..0, is_bitmap: false }
    }

    /// Moves to the next entry, and returns `false` at the end of the block.
    #[inline]
    pub fn advance(&mut self) -> Result<bool, DecodeError> {
        const TRUNCATED: DecodeError = DecodeError("attribute entry is truncated");
        let input = &self.block[self.postings.end..];
        if input.is_empty() {
            return Ok(false);
        }
        let (&[shared, suffix], input) = input.split_first_chunk().ok_or(TRUNCATED)?;
        let (shared_length, suffix_length) = (usize::from(shared), usize::from(suffix));
        if shared_length > self.key_length || shared.checked_add(suffix).is_none() {
            return Err(DecodeError("attribute key length is out of range"));
        }
        let mut rest = Reader::new(input.get(suffix_length..).ok_or(TRUNCATED)?);
        // Most suffixes are short, and a copy of constant length needs no call to memcpy.
        match input.first_chunk::<16>() {
            Some(chunk) if suffix_length <= 16 => {
                self.key[shared_length..][..16].copy_from_slice(chunk);
            }
            _ => {
                self.key[shared_length..][..suffix_length].copy_from_slice(&input[..suffix_length])
            }
        }
        self.key_length = shared_length + suffix_length;
        let descriptor = rest.read_varint_u32()? as usize;
        let rest = rest.get_remaining();
        if descriptor >> 1 > rest.len() {
            return Err(TRUNCATED);
        }
        let postings_start = self.block.len() - rest.len();
        self.postings = postings_start..postings_start + (descriptor >> 1);
        self.is_bitmap = descriptor & 1 == 1;
        Ok(true)
    }

    /// The key of the current entry.
    #[inline]
    pub fn get_key(&self) -> &[u8] {
        &self.key[..self.key_length]
    }

    /// The postings of the current entry.
    #[inline]
    pub fn get_postings(&self) -> Postings<'_> {
        Postings { bytes: &self.block[self.postings.clone()], is_bitmap: self.is_bitmap }
    }

    /// Adds to `rows` the ordinals of the keys that are in one of the sorted, disjoint `ranges`.
    pub fn insert_ranges(
        mut self,
        mut ranges: &[KeyRange],
        rows: &mut FixedBitSet,
    ) -> Result<(), DecodeError> {
        while self.advance()? {
            let key = self.get_key();
            while ranges.first().is_some_and(|range| compare_keys(&range.end, key).is_le()) {
                ranges = &ranges[1..];
            }
            match ranges.first() {
                None => break,
                Some(range) if compare_keys(&range.start, key).is_le() => {
                    self.get_postings().insert_into(rows)?
                }
                Some(_) => {}
            }
        }
        Ok(())
    }

    /// Adds the ordinals of every key to `rows`, without reconstructing the keys.
    pub fn insert_all(self, rows: &mut FixedBitSet) -> Result<(), DecodeError> {
        let mut reader = Reader::new(&self.block);
        while !reader.is_empty() {
            let [_, suffix_length] = reader.read_array()?;
            reader.read_slice(suffix_length.into())?;
            let descriptor = reader.read_varint_u32()? as usize;
            let bytes = reader.read_slice(descriptor >> 1)?;
            Postings { bytes, is_bitmap: descriptor & 1 == 1 }.insert_into(rows)?;
        }
        Ok(())
    }
}

/// The entries of one block that lie in a range, decoded for access in either direction.
#[derive(Debug, Default)]
pub struct BlockEntries {
    block: Bytes,
    values: Vec<u8>,
    entries: Vec<DecodedEntry>,
}

#[derive(Debug)]
struct DecodedEntry {
    value: Range<usize>,
    postings: Range<usize>,
    is_bitmap: bool,
}

impl BlockEntries {
    /// Replaces the contents by the entries of `block` in `range`, and returns their count. A value
    /// is its key without the first `path_length` bytes.
    pub fn decode(
        &mut self,
        block: Bytes,
        range: &KeyRange,
        path_length: usize,
    ) -> Result<usize, DecodeError> {
        self.values.clear();
        self.entries.clear();
        let mut cursor = BlockCursor::new(block);
        while cursor.advance()? && cursor.get_key() < range.end.as_slice() {
            if cursor.get_key() >= range.start.as_slice() {
                let start = self.values.len();
                self.values
                    .extend_from_slice(cursor.get_key().get(path_length..).unwrap_or_default());
                let (postings, is_bitmap) = (cursor.postings.clone(), cursor.is_bitmap);
                self.entries.push(DecodedEntry {
                    value: start..self.values.len(),
                    postings,
                    is_bitmap,
                });
            }
        }
        self.block = cursor.block;
        Ok(self.entries.len())
    }

    /// The encoded value of the entry at `index`.
    pub fn get_value(&self, index: usize) -> &[u8] {
        &self.values[self.entries[index].value.clone()]
    }

    /// The postings of the entry at `index`.
    pub fn get_postings(&self, index: usize) -> Postings<'_> {
        let entry = &self.entries[index];
        Postings { bytes: &self.block[entry.postings.clone()], is_bitmap: entry.is_bitmap }
    }
}
