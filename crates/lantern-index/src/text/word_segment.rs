//! The surface forms of a text field in some rows of a part, each with its postings.
//!
//! ```text
//! vocabulary = an `fst::Map` from each word to block_index << 32 | offset
//! block      = list:bytes*
//! list       = (ordinal_gap << 2 | frequency - 1):varint*
//! ```
//!
//! One or two characters followed by `*` have the postings of all words that start with them, since
//! such a prefix would otherwise read up to a tenth of the segment.

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use fst::{MapBuilder, Streamer, raw::Fst};
use lantern_threshold::Threshold;

use super::word_pattern::PatternState;
use super::{Analyzer, TokenKind, WordPattern};
use crate::codec::{DecodeError, Reader, write_bytes, write_varint};

/// Further occurrences of a pattern in a row do not raise its score.
pub const MAX_WORD_FREQUENCY: u8 = 1 << FREQUENCY_BITS;
const FREQUENCY_BITS: u32 = 2;
const TARGET_BLOCK_BYTES: Threshold = Threshold::new(32 << 10, 8..=256);
/// The memory of a word in a builder, besides its postings.
const WORD_BYTES: usize = 128;

const INVALID_VOCABULARY: DecodeError = DecodeError("vocabulary is not an FST");
const INVALID_ORDINAL: DecodeError = DecodeError("posting ordinal exceeds the row count");

/// One or two characters.
type ShortPrefix = [Option<char>; 2];

fn format_prefix_key(prefix: ShortPrefix) -> String {
    prefix.into_iter().flatten().chain(['*']).collect()
}

#[derive(Default)]
struct WordList {
    bytes: Vec<u8>,
    last_ordinal: u32,
    last_offset: u32,
}

impl WordList {
    /// Returns the memory that this adds.
    #[inline]
    fn add_occurrence(&mut self, ordinal: u32) -> usize {
        let length = self.bytes.len();
        if length > 0 && ordinal == self.last_ordinal {
            let byte = &mut self.bytes[self.last_offset as usize];
            *byte += u8::from(*byte % MAX_WORD_FREQUENCY + 1 < MAX_WORD_FREQUENCY);
            return 0;
        }
        write_varint(&mut self.bytes, u64::from(ordinal - self.last_ordinal) << FREQUENCY_BITS);
        (self.last_ordinal, self.last_offset) = (ordinal, length as u32);
        if length == 0 { WORD_BYTES } else { self.bytes.len() - length }
    }
}

#[derive(Default)]
pub struct WordSegmentBuilder {
    words: HashMap<String, WordList>,
    prefixes: HashMap<ShortPrefix, WordList>,
    buffer: String,
    byte_count: usize,
}

pub struct WordSegment {
    pub vocabulary: Bytes,
    pub blocks: Vec<Bytes>,
}

impl WordSegmentBuilder {
    /// `ordinal` must not descend.
    pub fn add_texts(&mut self, ordinal: u32, analyzer: Analyzer, texts: &[&str]) {
        for text in texts {
            analyzer.visit_tokens(text, |token| {
                let word = analyzer.find_surface_form(&text[token.span], &mut self.buffer);
                let Some(word) = word.filter(|_| token.kind != TokenKind::Variant) else { return };
                self.byte_count += match self.words.get_mut(word) {
                    Some(list) => list.add_occurrence(ordinal),
                    None => self.words.entry(word.into()).or_default().add_occurrence(ordinal),
                };
                let mut characters = word.chars();
                let (first, second) = (characters.next(), characters.next());
                for prefix in second.map(|_| [first, second]).into_iter().chain([[first, None]]) {
                    self.byte_count +=
                        self.prefixes.entry(prefix).or_default().add_occurrence(ordinal);
                }
            });
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.byte_count
    }

    pub fn finish(self) -> WordSegment {
        let prefixes = self.prefixes.into_iter().map(|(key, list)| (format_prefix_key(key), list));
        let mut lists = Vec::from_iter(self.words.into_iter().chain(prefixes));
        lists.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        let mut writer = WordSegmentWriter::default();
        let mut blocks = Vec::from_iter(
            lists
                .into_iter()
                .filter_map(|(word, list)| writer.add_list(word.as_bytes(), &list.bytes)),
        );
        let (vocabulary, last_block) = writer.finish();
        blocks.push(last_block);
        WordSegment { vocabulary, blocks }
    }
}

/// Encodes a segment from words in ascending order.
pub struct WordSegmentWriter {
    vocabulary: MapBuilder<Vec<u8>>,
    block: Vec<u8>,
    block_index: u64,
}

impl Default for WordSegmentWriter {
    fn default() -> Self {
        Self { vocabulary: MapBuilder::memory(), block: Vec::new(), block_index: 0 }
    }
}

impl WordSegmentWriter {
    /// Adds the postings that [`append_word_postings`] has collected. Returns the block that this ends.
    pub fn add_postings(&mut self, word: &[u8], postings: &mut [u64]) -> Option<Bytes> {
        // The stable sort merges the ascending lists of the inputs.
        postings.sort();
        let (mut list, mut base) = (Vec::with_capacity(postings.len() + 4), 0);
        for &posting in &*postings {
            write_varint(&mut list, posting - base);
            base = posting >> FREQUENCY_BITS << FREQUENCY_BITS;
        }
        self.add_list(word, &list)
    }

    fn add_list(&mut self, word: &[u8], list: &[u8]) -> Option<Bytes> {
        let mut full_block = None;
        if !self.block.is_empty()
            && TARGET_BLOCK_BYTES.is_exceeded_by(self.block.len() + list.len())
        {
            full_block = Some(Bytes::copy_from_slice(&self.block));
            self.block.clear();
            self.block_index += 1;
        }
        let location = self.block_index << 32 | self.block.len() as u64;
        self.vocabulary.insert(word, location).expect("the words are distinct and sorted");
        write_bytes(&mut self.block, list);
        full_block
    }

    /// Returns the vocabulary and the last block.
    pub fn finish(self) -> (Bytes, Bytes) {
        let vocabulary = self.vocabulary.into_map().into_fst().into_inner();
        (Bytes::copy_from_slice(&vocabulary), Bytes::copy_from_slice(&self.block))
    }
}

/// Appends each posting of `list` as `new_ordinal << 2 | frequency - 1`, unless that ordinal is `u32::MAX`.
pub fn append_word_postings(
    list: &[u8],
    new_ordinals: &[u32],
    postings: &mut Vec<u64>,
) -> Result<(), DecodeError> {
    let (mut reader, mut ordinal) = (Reader::new(list), 0);
    while !reader.is_empty() {
        let posting = reader.read_varint()?;
        ordinal += (posting >> FREQUENCY_BITS) as usize;
        let &new_ordinal = new_ordinals.get(ordinal).ok_or(INVALID_ORDINAL)?;
        if new_ordinal != u32::MAX {
            postings.push(
                u64::from(new_ordinal) << FREQUENCY_BITS
                    | (posting % u64::from(MAX_WORD_FREQUENCY)),
            );
        }
    }
    Ok(())
}

pub struct Vocabulary(Fst<Bytes>);

impl Vocabulary {
    pub fn decode(bytes: Bytes) -> Result<Self, DecodeError> {
        Fst::new(bytes).map(Self).map_err(|_| INVALID_VOCABULARY)
    }

    /// Returns the words in the order of their lists.
    pub fn iterate_words(&self) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut words = self.0.stream();
        std::iter::from_fn(move || Some(words.next()?.0.to_vec()))
    }
}

/// Returns the block index and the offset of each list that `pattern` selects, in ascending order.
pub fn find_word_lists(
    vocabulary: &[u8],
    pattern: &WordPattern,
) -> Result<Vec<(usize, usize)>, DecodeError> {
    let vocabulary = Fst::new(vocabulary).map_err(|_| INVALID_VOCABULARY)?;
    let split_location = |location: u64| ((location >> 32) as usize, location as u32 as usize);
    let mut characters = pattern.text.chars();
    if pattern.max_edit_count == 0
        && let (prefix, None) = ([characters.next(), characters.next()], characters.next())
    {
        let location = vocabulary.get(format_prefix_key(prefix));
        return Ok(Vec::from_iter(location.map(|location| split_location(location.value()))));
    }
    // `Fst::search` also decodes each node that the automaton rejects, and those are most.
    let ascii_masks: [u128; 128] =
        std::array::from_fn(|byte| pattern.compute_mask((byte as u8).into()));
    // The last element has the bytes of an incomplete character.
    let mut stack = vec![(vocabulary.root().addr(), PatternState::START, 0, 0u32)];
    let mut lists = Vec::new();
    while let Some((address, state, location, sequence)) = stack.pop() {
        let node = vocabulary.node(address);
        if node.is_final() && pattern.is_match(&state) {
            lists.push(split_location(location + node.final_output().value()));
        }
        for transition in node.transitions() {
            let sequence = sequence << 8 | u32::from(transition.inp);
            let mask = ascii_masks.get(sequence as usize).copied().or_else(|| {
                Some(pattern.compute_mask(
                    str::from_utf8(&sequence.to_be_bytes()).ok()?.chars().next_back()?,
                ))
            });
            let (state, sequence) = mask
                .map_or((Some(state), sequence), |mask| (pattern.advance_state(&state, mask), 0));
            if let Some(state) = state {
                stack.push((transition.addr, state, location + transition.out.value(), sequence));
            }
        }
    }
    lists.sort_unstable();
    Ok(lists)
}

/// The occurrences of one pattern in the rows of a part.
pub struct WordCounts {
    pub rows: FixedBitSet,
    frequencies: Vec<u8>,
}

impl WordCounts {
    pub fn new(row_count: usize) -> Self {
        Self { rows: FixedBitSet::with_capacity(row_count), frequencies: vec![0; row_count] }
    }

    /// Adds the list at `offset` in `block`.
    pub fn add_list(&mut self, block: &[u8], offset: usize) -> Result<(), DecodeError> {
        let list = Reader::new(block.get(offset..).unwrap_or_default()).read_bytes()?;
        let (mut reader, mut ordinal) = (Reader::new(list), 0);
        while !reader.is_empty() {
            let posting = reader.read_varint()?;
            ordinal += (posting >> FREQUENCY_BITS) as usize;
            let frequency = (self.frequencies.get_mut(ordinal)).ok_or(INVALID_ORDINAL)?;
            *frequency = frequency.saturating_add(posting as u8 % MAX_WORD_FREQUENCY + 1);
            self.rows.insert(ordinal);
        }
        Ok(())
    }

    /// Adds the rows of another pattern. Both may match the same words, so the higher frequency counts.
    pub fn merge_counts(&mut self, other: &Self) {
        self.rows.union_with(&other.rows);
        for ordinal in other.rows.ones() {
            self.frequencies[ordinal] = self.frequencies[ordinal].max(other.frequencies[ordinal]);
        }
    }

    #[inline]
    pub fn get_frequency(&self, ordinal: usize) -> u32 {
        self.frequencies[ordinal].min(MAX_WORD_FREQUENCY).into()
    }
}
