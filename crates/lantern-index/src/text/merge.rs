//! Builds term blocks from analyzed rows and from the blocks of other runs.
//!
//! Terms are uniform hashes, so a caller bounds its memory by merging one [`TermRange`] at a time.

use std::ops::RangeInclusive;

use super::analyzed::sort_by_term;
use super::posting_buffer::PostingBuffer;
use super::postings::BLOCK_LENGTH;
use super::term_block::TermBlockWriter;
use super::{EncodedTermBlock, InvertedRows, RowLengths, Term, TermBlock};
use crate::codec::DecodeError;

/// The terms that share their leading bits.
#[derive(Clone, Copy)]
pub struct TermRange {
    prefix_bits: u32,
    first: Term,
}

impl TermRange {
    /// Splits all terms into at least `count` equal ranges, in ascending order.
    pub fn split(count: u32) -> impl Iterator<Item = Self> {
        let prefix_bits = u64::from(count).next_power_of_two().ilog2();
        (0..1u64 << prefix_bits)
            .map(move |prefix| Self { prefix_bits, first: prefix.unbounded_shl(64 - prefix_bits) })
    }

    pub fn get_terms(self) -> RangeInclusive<Term> {
        self.first..=self.first | Term::MAX >> self.prefix_bits
    }
}

/// One term block of an input run.
pub struct MergeInput<'a> {
    pub block: TermBlock<'a>,
    pub positions: &'a [u8],
    /// The new ordinal of each row of the run, ascending; `u32::MAX` for a row that is dropped.
    pub new_ordinals: &'a [u32],
}

/// The index of the input that has invalid bytes, and what is wrong with them.
pub type MergeError = (usize, DecodeError);

/// The list of one term in one input. The inverted rows have the input index after the last.
#[derive(Clone, Copy)]
struct TermSource {
    term: Term,
    input_index: u32,
    term_index: u32,
}

/// Yields the merged blocks of the terms within a range.
pub struct TermMerger<'a> {
    rows: &'a InvertedRows,
    inputs: &'a [MergeInput<'a>],
    lengths: &'a RowLengths,
    /// By ascending term.
    sources: std::vec::IntoIter<TermSource>,
    buffer: PostingBuffer<'a>,
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
    writer: TermBlockWriter,
}

impl<'a> TermMerger<'a> {
    /// `lengths` belong to the new ordinals.
    pub fn new(
        range: TermRange,
        rows: &'a InvertedRows,
        inputs: &'a [MergeInput<'a>],
        lengths: &'a RowLengths,
    ) -> Self {
        let (mut sources, terms) = (Vec::new(), range.get_terms());
        let create_source =
            |input_index, (term, term_index)| TermSource { term, input_index, term_index };
        for (input, input_index) in inputs.iter().zip(0..) {
            let entries = input.block.iterate_terms().zip(0..);
            let entries = entries.filter(|(term, _)| terms.contains(term));
            sources.extend(entries.map(|entry| create_source(input_index, entry)));
        }
        let row_terms = rows.iterate_terms(terms);
        sources.extend(row_terms.map(|entry| create_source(inputs.len() as u32, entry)));
        if !sources.is_sorted_by_key(|source| source.term) {
            sources = sort_by_term(sources, |source| source.term << range.prefix_bits);
        }
        Self {
            rows,
            inputs,
            lengths,
            sources: sources.into_iter(),
            buffer: PostingBuffer::default(),
            ordinals: [0; BLOCK_LENGTH],
            frequencies: [0; BLOCK_LENGTH],
            writer: TermBlockWriter::default(),
        }
    }

    fn merge_block(&mut self) -> Result<Option<EncodedTermBlock>, MergeError> {
        let mut source_count = 0;
        while let Some(TermSource { term, input_index, term_index }) = self.sources.next() {
            let (input_index, term_index) = (input_index as usize, term_index as usize);
            match self.inputs.get(input_index) {
                Some(input) => {
                    self.append_postings(input, term_index).map_err(|error| (input_index, error))?
                }
                None => self.rows.append_postings(term_index, &mut self.buffer),
            }
            source_count += 1;
            if self.sources.as_slice().first().is_some_and(|next| next.term == term) {
                continue;
            }
            if std::mem::take(&mut source_count) > 1 {
                // The stable sort detects the sorted list of each source and only merges them.
                self.buffer.postings.sort();
                self.buffer.postings.dedup_by_key(|posting| posting.get_ordinal());
            }
            let block = match self.buffer.postings.is_empty() {
                true => None,
                false => self.writer.add_term(term, &self.buffer, self.lengths),
            };
            self.buffer.clear();
            if block.is_some() {
                return Ok(block);
            }
        }
        Ok(self.writer.finish_block())
    }

    /// Appends the postings of the rows that are kept, with their new ordinals.
    #[inline]
    fn append_postings(
        &mut self,
        input: &MergeInput<'a>,
        term_index: usize,
    ) -> Result<(), DecodeError> {
        let mut list = input.block.get_list(term_index)?;
        let range = input.block.locate_positions(input.positions, term_index)?;
        // Positions are read a word at a time, so the slice includes those of the later terms.
        let mut positions = list.get_block_positions(&input.positions[range.start..])?;
        loop {
            let length = list.decode_block(&mut self.ordinals, &mut self.frequencies)?;
            let mut postings = std::mem::take(&mut self.buffer.postings);
            for (&old_ordinal, &frequency) in self.ordinals[..length].iter().zip(&self.frequencies)
            {
                let &ordinal = (input.new_ordinals.get(old_ordinal as usize))
                    .ok_or(DecodeError("posting ordinal exceeds the row count"))?;
                // Dropped rows are scattered, so a branch on them would be mispredicted.
                let kept_count = postings.len() + usize::from(ordinal != u32::MAX);
                postings.push(self.buffer.read_posting(ordinal, frequency, &mut positions)?);
                postings.truncate(kept_count);
            }
            self.buffer.postings = postings;
            if list.is_at_tail() {
                break;
            }
            list.skip_block();
        }
        match input.positions.len() - positions.len() <= range.end {
            true => Ok(()),
            false => Err(DecodeError("positions are truncated")),
        }
    }
}

impl Iterator for TermMerger<'_> {
    type Item = Result<EncodedTermBlock, MergeError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.merge_block().transpose()
    }
}
