//! Builds term blocks from analyzed rows and from the blocks of other runs.
//!
//! Terms are uniform hashes, so a caller bounds its memory by merging one [`TermRange`] at a time.

use std::ops::RangeInclusive;

use super::analyzed::sort_by_term;
use super::postings::{BLOCK_LENGTH, Posting, split_positions};
use super::term_block::TermBlockWriter;
use super::{AnalyzedText, EncodedTermBlock, PostingList, RowLengths, Term, TermBlock};
use crate::codec::{DecodeError, write_varint};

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

#[derive(Clone, Copy)]
struct RowPosting {
    term: Term,
    ordinal: u32,
    frequency: u32,
    /// The start and end of its encoded positions.
    position_bounds: [u32; 2],
}

/// The postings of analyzed rows, grouped by term.
pub struct InvertedRows {
    /// Each term with the index of its first posting. The last entry only marks the end.
    terms: Vec<(Term, u32)>,
    postings: Vec<RowPosting>,
    positions: Vec<u8>,
}

impl InvertedRows {
    /// `rows` are new ordinals with their text, in ascending order of ordinal.
    pub fn new(rows: &[(u32, &AnalyzedText)]) -> Self {
        let count = rows.iter().map(|(_, text)| text.iterate_occurrences().len()).sum();
        let mut postings = Vec::with_capacity(count);
        let mut positions = Vec::with_capacity(count * 2);
        for &(ordinal, text) in rows {
            for (term, term_positions) in text.iterate_terms() {
                let (start, mut last_position) = (positions.len() as u32, 0);
                for &position in term_positions {
                    write_varint(&mut positions, (position - last_position).into());
                    last_position = position;
                }
                let (frequency, end) = (term_positions.len() as u32, positions.len() as u32);
                postings.push(RowPosting {
                    term,
                    ordinal,
                    frequency,
                    position_bounds: [start, end],
                });
            }
        }
        let postings = sort_by_term(postings, |posting| posting.term);
        let (mut terms, mut start) = (Vec::new(), 0);
        for group in postings.chunk_by(|left, right| left.term == right.term) {
            terms.push((group[0].term, start));
            start += group.len() as u32;
        }
        terms.push((Term::MAX, start));
        Self { terms, postings, positions }
    }

    fn iterate_terms(&self) -> impl Iterator<Item = Term> {
        self.terms[..self.terms.len() - 1].iter().map(|entry| entry.0)
    }

    fn append_postings<'a>(&'a self, term_index: usize, output: &mut Vec<Posting<'a>>) {
        let (start, end) =
            (self.terms[term_index].1 as usize, self.terms[term_index + 1].1 as usize);
        output.extend(self.postings[start..end].iter().map(|posting| {
            let RowPosting { ordinal, frequency, position_bounds: [start, end], .. } = *posting;
            Posting { ordinal, frequency, positions: &self.positions[start as usize..end as usize] }
        }));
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

/// Merges the terms within `range`. `lengths` belong to the new ordinals.
pub fn merge_terms(
    range: TermRange,
    rows: &InvertedRows,
    inputs: &[MergeInput],
    lengths: &RowLengths,
) -> Result<Vec<EncodedTermBlock>, MergeError> {
    // (term, input index, term index); the rows follow the last input.
    let mut sources: Vec<(Term, u32, u32)> = Vec::new();
    for (input, input_index) in inputs.iter().zip(0..) {
        sources
            .extend(input.block.iterate_terms().zip(0..).map(|(term, i)| (term, input_index, i)));
    }
    sources.extend(rows.iterate_terms().zip(0..).map(|(term, i)| (term, inputs.len() as u32, i)));
    let terms = range.get_terms();
    sources.retain(|source| terms.contains(&source.0));
    let sources = sort_by_term(sources, |source| source.0 << range.prefix_bits);

    let mut writer = TermBlockWriter::default();
    let mut decoder = ListDecoder { ordinals: [0; BLOCK_LENGTH], frequencies: [0; BLOCK_LENGTH] };
    let mut postings = Vec::new();
    for term_sources in sources.chunk_by(|left, right| left.0 == right.0) {
        postings.clear();
        for &(_, input_index, term_index) in term_sources {
            let (input_index, term_index) = (input_index as usize, term_index as usize);
            match inputs.get(input_index) {
                Some(input) => (decoder.append_postings(input, term_index, &mut postings))
                    .map_err(|error| (input_index, error))?,
                None => rows.append_postings(term_index, &mut postings),
            }
        }
        if term_sources.len() > 1 {
            // The stable sort detects the sorted list of each source and only merges them.
            postings.sort_by_key(|posting| posting.ordinal);
            postings.dedup_by_key(|posting| posting.ordinal);
        }
        if !postings.is_empty() {
            writer.add_term(term_sources[0].0, &postings, lengths);
        }
    }
    Ok(writer.finish())
}

struct ListDecoder {
    ordinals: [u32; BLOCK_LENGTH],
    frequencies: [u32; BLOCK_LENGTH],
}

impl ListDecoder {
    /// Appends the postings of the rows that are kept, with their new ordinals.
    #[inline]
    fn append_postings<'a>(
        &mut self,
        input: &MergeInput<'a>,
        term_index: usize,
        output: &mut Vec<Posting<'a>>,
    ) -> Result<(), DecodeError> {
        let mut list: PostingList = input.block.get_list(term_index)?;
        let positions = input.block.get_positions(input.positions, term_index)?;
        let mut remaining = list.get_block_positions(positions)?;
        loop {
            let length = list.decode_block(&mut self.ordinals, &mut self.frequencies)?;
            for (&old_ordinal, &frequency) in self.ordinals[..length].iter().zip(&self.frequencies)
            {
                let positions = split_positions(&mut remaining, frequency)?;
                let &ordinal = (input.new_ordinals.get(old_ordinal as usize))
                    .ok_or(DecodeError("posting ordinal exceeds the row count"))?;
                if ordinal != u32::MAX {
                    output.push(Posting { ordinal, frequency, positions });
                }
            }
            if list.is_at_tail() {
                return Ok(());
            }
            list.skip_block();
        }
    }
}
