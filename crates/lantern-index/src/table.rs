//! One block of a sorted key-value table.
//!
//! Keys are front-coded against their predecessor. Every `RESTART_INTERVAL`th key is stored
//! whole, so a lookup by key or by index decodes at most that many entries.
//!
//! ```text
//! block = entry* restart_offset:u32* entry_count:u32
//! entry = shared_length:varint suffix:bytes value:bytes
//! ```

use std::hint::select_unpredictable;

use crate::codec::{DecodeError, Reader, write_bytes, write_varint};
use crate::prefetch::prefetch_line;

const RESTART_INTERVAL: usize = 16;
const PREFETCHED_STEP_COUNT: usize = 3;
/// A key suffix of at most this length is copied as a chunk of exactly this length.
const SUFFIX_CHUNK_BYTES: usize = 32;

/// Appends the first `length` bytes of `source`. The length of a key suffix varies at random, so the
/// branches of `memcpy` on it would be mispredicted.
#[inline(always)]
fn append_suffix(output: &mut Vec<u8>, source: &[u8], length: usize) {
    match source.first_chunk::<SUFFIX_CHUNK_BYTES>().filter(|chunk| length <= chunk.len()) {
        Some(chunk) => {
            let end = output.len() + length;
            output.extend_from_slice(chunk);
            output.truncate(end);
        }
        None => output.extend_from_slice(&source[..length]),
    }
}

/// Accumulates entries, which must be added in ascending key order.
#[derive(Default)]
pub struct BlockBuilder {
    bytes: Vec<u8>,
    restart_offsets: Vec<u32>,
    last_key: Vec<u8>,
    entry_count: usize,
}

impl BlockBuilder {
    pub fn with_capacity(byte_count: usize) -> Self {
        Self { bytes: Vec::with_capacity(byte_count), ..Self::default() }
    }

    #[inline]
    pub fn add_entry(&mut self, key: &[u8], value: &[u8]) {
        let shared_length = if self.entry_count.is_multiple_of(RESTART_INTERVAL) {
            self.restart_offsets.push(self.bytes.len() as u32);
            0
        } else {
            measure_common_prefix(key, &self.last_key)
        };
        self.last_key.clear();
        self.last_key.reserve(key.len() + SUFFIX_CHUNK_BYTES);
        self.last_key.extend_from_slice(key);
        self.last_key.extend_from_slice(&[0; SUFFIX_CHUNK_BYTES]);
        let suffix_length = key.len() - shared_length;
        write_varint(&mut self.bytes, shared_length as u64);
        write_varint(&mut self.bytes, suffix_length as u64);
        append_suffix(&mut self.bytes, &self.last_key[shared_length..], suffix_length);
        write_bytes(&mut self.bytes, value);
        self.last_key.truncate(key.len());
        self.entry_count += 1;
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    pub fn get_byte_count(&self) -> usize {
        self.bytes.len()
    }

    /// Returns the most recently added key, also after [`Self::clear`].
    pub fn get_last_key(&self) -> &[u8] {
        &self.last_key
    }

    /// Appends the trailer and returns the block. Call [`Self::clear`] before adding more entries.
    pub fn finish_block(&mut self) -> &[u8] {
        for offset in self.restart_offsets.drain(..) {
            self.bytes.extend_from_slice(&offset.to_le_bytes());
        }
        self.bytes.extend_from_slice(&(self.entry_count as u32).to_le_bytes());
        &self.bytes
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.entry_count = 0;
    }
}

/// Returns the number of leading bytes that `left` and `right` share.
#[inline]
pub fn measure_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let max_length = left.len().min(right.len());
    let (mut left, mut right) = (&left[..max_length], &right[..max_length]);
    let mut length = 0;
    while left.len() > 32 && left[..16] == right[..16] {
        (left, right, length) = (&left[16..], &right[16..], length + 16);
    }
    // Two overlapping loads cover the rest, so no branch depends on where the keys differ.
    let count_equal_bytes = |left: &[u8; 8], right: &[u8; 8]| {
        (u64::from_le_bytes(*left) ^ u64::from_le_bytes(*right)).trailing_zeros() as usize / 8
    };
    let count_equal_wide_bytes = |left: &[u8; 16], right: &[u8; 16]| {
        (u128::from_le_bytes(*left) ^ u128::from_le_bytes(*right)).trailing_zeros() as usize / 8
    };
    let rest_length = measure_with_two_chunks(left, right, count_equal_wide_bytes)
        .or_else(|| measure_with_two_chunks(left, right, count_equal_bytes))
        .unwrap_or_else(|| left.iter().zip(right).take_while(|(a, b)| a == b).count());
    length + rest_length
}

/// Returns the common prefix length of two slices of equal length, or `None` if that is below `N`. Slices
/// of more than `2 * N` bytes must differ in their first `N`.
#[inline(always)]
fn measure_with_two_chunks<const N: usize>(
    left: &[u8],
    right: &[u8],
    count_equal_bytes: impl Fn(&[u8; N], &[u8; N]) -> usize,
) -> Option<usize> {
    let head_length = count_equal_bytes(left.first_chunk()?, right.first_chunk()?);
    let tail_length = count_equal_bytes(left.last_chunk()?, right.last_chunk()?);
    Some(select_unpredictable(head_length < N, head_length, left.len() - N + tail_length))
}

/// Compares like `left.cmp(right)`. For keys of a few words this is faster than calling `memcmp`.
#[inline]
pub fn compare_keys(left: &[u8], right: &[u8]) -> std::cmp::Ordering {
    let length = measure_common_prefix(left, right);
    left.get(length).cmp(&right.get(length))
}

/// A position in a block: on an entry, or at the end.
pub struct BlockCursor<B> {
    block: B,
    entry_count: usize,
    restarts_offset: usize,
    index: usize,
    key: Vec<u8>,
    /// The end of the value is the offset of the next entry.
    value_range: std::ops::Range<usize>,
}

impl<B: AsRef<[u8]>> BlockCursor<B> {
    /// Returns a cursor at the end of `block`; seek before reading.
    pub fn new(block: B) -> Result<Self, DecodeError> {
        let (body, count) =
            block.as_ref().split_last_chunk().ok_or(DecodeError("table block has no trailer"))?;
        let entry_count = u32::from_le_bytes(*count) as usize;
        let restarts_offset = body
            .len()
            .checked_sub(entry_count.div_ceil(RESTART_INTERVAL) * 4)
            .ok_or(DecodeError("table block is shorter than its restart array"))?;
        let key = Vec::new();
        Ok(Self { block, entry_count, restarts_offset, index: entry_count, key, value_range: 0..0 })
    }

    pub fn get_block(&self) -> &B {
        &self.block
    }

    pub fn get_entry_count(&self) -> usize {
        self.entry_count
    }

    /// Returns the index of the current entry, or the entry count at the end.
    pub fn get_index(&self) -> usize {
        self.index
    }

    pub fn is_at_end(&self) -> bool {
        self.index >= self.entry_count
    }

    /// Returns the current key, which is meaningless at the end.
    pub fn get_key(&self) -> &[u8] {
        &self.key
    }

    /// Returns the current value, which is meaningless at the end.
    pub fn get_value(&self) -> &[u8] {
        &self.block.as_ref()[self.value_range.clone()]
    }

    /// Moves to the next entry or to the end.
    #[inline]
    pub fn advance(&mut self) -> Result<(), DecodeError> {
        self.index = (self.index + 1).min(self.entry_count);
        if self.is_at_end() { Ok(()) } else { self.decode_entry(self.value_range.end) }
    }

    /// Moves to the entry with this `index`.
    pub fn seek_index(&mut self, index: usize) -> Result<(), DecodeError> {
        if index >= self.entry_count {
            return Err(DecodeError("entry index exceeds the entry count of the table block"));
        }
        if index < self.index || index - self.index > index % RESTART_INTERVAL {
            self.seek_restart(index / RESTART_INTERVAL)?;
        }
        while self.index < index {
            self.advance()?;
        }
        Ok(())
    }

    /// Moves to the first entry whose key is at least `key`, or to the end.
    pub fn seek_key(&mut self, key: &[u8]) -> Result<(), DecodeError> {
        if self.entry_count == 0 {
            return Ok(());
        }
        let (mut low, mut high) = (0, self.entry_count.div_ceil(RESTART_INTERVAL));
        // The block is probably not in the CPU cache before the first seek.
        let (is_first_seek, mut step) = (self.key.is_empty(), 0);
        while high - low > 1 {
            if is_first_seek && step % PREFETCHED_STEP_COUNT == 0 {
                self.prefetch_midpoints(low, high, PREFETCHED_STEP_COUNT);
            }
            step += 1;
            let middle = low.midpoint(high);
            let mut reader = self.create_reader(self.get_restart_offset(middle))?;
            reader.read_varint()?;
            if compare_keys(reader.read_bytes()?, key).is_le() {
                low = middle
            } else {
                high = middle
            }
        }
        // Entries are compared in their front-coded form. `matched_length` is the prefix that the
        // previous key shares with `key`, so an entry that repeats more of it is also below `key`.
        let offset = self.get_restart_offset(low);
        let mut reader = slice_entries(self.block.as_ref(), offset, self.restarts_offset)?;
        let (mut matched_length, mut previous_length) = (0, 0);
        for index in low * RESTART_INTERVAL..self.entry_count {
            let (shared_length, suffix, value) = read_entry(&mut reader, previous_length)?;
            previous_length = shared_length + suffix.len();
            if shared_length > matched_length {
                continue;
            }
            let length = measure_common_prefix(suffix, &key[shared_length..]);
            matched_length = shared_length + length;
            if suffix.get(length) >= key.get(matched_length) {
                let end = self.restarts_offset - reader.get_remaining().len();
                (self.index, self.value_range) = (index, end - value.len()..end);
                self.key.clear();
                self.key.reserve(previous_length + SUFFIX_CHUNK_BYTES);
                self.key.extend_from_slice(&key[..shared_length]);
                self.key.extend_from_slice(suffix);
                return Ok(());
            }
        }
        self.index = self.entry_count;
        Ok(())
    }

    /// Starts loading what the first steps of [`Self::seek_key`] will read.
    pub fn prefetch_restarts(&self) {
        let restart_count = self.entry_count.div_ceil(RESTART_INTERVAL);
        self.prefetch_midpoints(0, restart_count, PREFETCHED_STEP_COUNT);
    }

    /// Starts loading the restart that [`Self::seek_index`] will read for `index`.
    pub fn prefetch_index(&self, index: usize) {
        if index < self.entry_count {
            let offset = self.get_restart_offset(index / RESTART_INTERVAL);
            let entries = self.block.as_ref().get(offset..).unwrap_or_default();
            entries.iter().step_by(64).take(2).for_each(prefetch_line);
        }
    }

    /// Starts loading every restart that the next `step_count` steps of a binary search may read.
    fn prefetch_midpoints(&self, low: usize, high: usize, step_count: usize) {
        if step_count > 0 && high - low > 1 {
            let middle = low.midpoint(high);
            self.block
                .as_ref()
                .get(self.get_restart_offset(middle))
                .inspect(|byte| prefetch_line(*byte));
            self.prefetch_midpoints(low, middle, step_count - 1);
            self.prefetch_midpoints(middle, high, step_count - 1);
        }
    }

    fn get_restart_offset(&self, restart_index: usize) -> usize {
        let (offsets, _) = self.block.as_ref()[self.restarts_offset..].as_chunks();
        u32::from_le_bytes(offsets[restart_index]) as usize
    }

    fn seek_restart(&mut self, restart_index: usize) -> Result<(), DecodeError> {
        self.index = restart_index * RESTART_INTERVAL;
        self.key.clear();
        self.key.reserve(2 * SUFFIX_CHUNK_BYTES);
        self.decode_entry(self.get_restart_offset(restart_index))
    }

    fn create_reader(&self, offset: usize) -> Result<Reader<'_>, DecodeError> {
        slice_entries(self.block.as_ref(), offset, self.restarts_offset)
    }

    #[inline]
    fn decode_entry(&mut self, offset: usize) -> Result<(), DecodeError> {
        let block = self.block.as_ref();
        let mut reader = slice_entries(block, offset, self.restarts_offset)?;
        let (shared_length, suffix, value) = read_entry(&mut reader, self.key.len())?;
        self.key.truncate(shared_length);
        let suffix_offset = suffix.as_ptr().addr() - block.as_ptr().addr();
        append_suffix(&mut self.key, &block[suffix_offset..], suffix.len());
        let end = self.restarts_offset - reader.get_remaining().len();
        self.value_range = end - value.len()..end;
        Ok(())
    }
}

/// Returns the shared length, the key suffix and the value of the next entry.
#[inline(always)]
fn read_entry<'a>(
    reader: &mut Reader<'a>,
    previous_key_length: usize,
) -> Result<(usize, &'a [u8], &'a [u8]), DecodeError> {
    let shared_length = reader.read_varint_u32()? as usize;
    if shared_length > previous_key_length {
        return Err(DecodeError("shared key prefix is longer than the previous key"));
    }
    Ok((shared_length, reader.read_bytes()?, reader.read_bytes()?))
}

#[inline]
fn slice_entries(block: &[u8], start: usize, end: usize) -> Result<Reader<'_>, DecodeError> {
    block.get(start..end).map(Reader::new).ok_or(DecodeError("entry offset is outside the block"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;
    use std::collections::BTreeMap;

    fn generate_key() -> impl Strategy<Value = Vec<u8>> {
        prop_oneof![
            vec(prop_oneof![9 => Just(1), 1 => 0..3u8], 0..20),
            vec(prop_oneof![40 => Just(1), 1 => 0..3u8], 0..80),
        ]
    }

    fn generate_entries() -> impl Strategy<Value = BTreeMap<Vec<u8>, Vec<u8>>> {
        btree_map(generate_key(), vec(any::<u8>(), 0..4), 0..100)
    }

    fn encode_block(entries: &BTreeMap<Vec<u8>, Vec<u8>>) -> Vec<u8> {
        let mut builder = BlockBuilder::default();
        entries.iter().for_each(|(key, value)| builder.add_entry(key, value));
        builder.finish_block().to_vec()
    }

    proptest! {
        #[test]
        fn common_prefix_equals_a_bytewise_comparison(left in generate_key(), right in generate_key()) {
            let expected = left.iter().zip(&right).take_while(|(left, right)| left == right).count();
            prop_assert_eq!(measure_common_prefix(&left, &right), expected);
            prop_assert_eq!(compare_keys(&left, &right), left.cmp(&right));
        }

        #[test]
        fn seeks_match_an_ordered_map(
            entries in generate_entries(),
            probes in vec((generate_key(), 0..100usize), 1..20),
        ) {
            let mut cursor = BlockCursor::new(encode_block(&entries)).unwrap();
            for (key, index) in probes {
                cursor.seek_key(&key).unwrap();
                prop_assert_eq!(cursor.get_index(), entries.range(..key).count());
                let expected = entries.iter().nth(index);
                prop_assert_eq!(cursor.seek_index(index).is_ok(), expected.is_some());
                if let Some((key, value)) = expected {
                    prop_assert_eq!((cursor.get_key(), cursor.get_value()), (&key[..], &value[..]));
                }
            }
        }

        #[test]
        fn mutated_blocks_yield_entries_within_the_block(
            entries in generate_entries(),
            mutations in vec(any::<(usize, u8)>(), 1..4),
            key in generate_key(),
        ) {
            let mut block = encode_block(&entries);
            let length = block.len();
            mutations.into_iter().for_each(|(index, byte)| block[index % length] = byte);
            if let Ok(mut cursor) = BlockCursor::new(block) {
                let mut result = cursor.seek_key(&key);
                while result.is_ok() && !cursor.is_at_end() {
                    prop_assert!(cursor.get_key().len() + cursor.get_value().len() <= length);
                    result = cursor.advance();
                }
            }
        }
    }
}
