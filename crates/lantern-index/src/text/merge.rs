//! Builds term blocks from analyzed rows and from the blocks of other runs.
//!
//! Terms are uniform hashes, so a caller bounds its memory by merging one [`TermRange`] at a time.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::analyzed::sort_by_term;
use super::postings::{BLOCK_LENGTH, Posting, encode_positions, split_positions};
use super::term_block::TermBlockWriter;
use super::{AnalyzedText, EncodedTermBlock, PostingList, RowLengths, Term, TermBlock};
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

#[derive(Clone, Copy, Default)]
struct RowPosting {
    ordinal: u32,
    frequency: u32,
    positions: (u32, u32),
}

/// The postings of analyzed rows, grouped by term.
pub struct InvertedRows {
    /// Each term with the start and end of its postings.
    terms: Vec<(Term, u32, u32)>,
    postings: Vec<RowPosting>,
    positions: Vec<u8>,
}

impl InvertedRows {
    /// `rows` are new ordinals with their text, in ascending order of ordinal.
    pub fn new(rows: &[(u32, &AnalyzedText)]) -> Self {
        let capacity: usize = rows.iter().map(|(_, text)| text.get_length() as usize).sum();
        let mut term_indexes =
            HashMap::with_capacity_and_hasher((capacity / 2).min(1 << 15), Default::default());
        let mut terms: Vec<(Term, u32, u32)> = Vec::new();
        let mut unsorted = Vec::with_capacity(capacity);
        let mut positions = Vec::with_capacity(capacity * 2);
        for &(ordinal, text) in rows {
            for (term, term_positions) in text.iterate_terms() {
                let term_index = *term_indexes.entry(term).or_insert_with(|| {
                    terms.push((term, 0, 0));
                    terms.len() as u32 - 1
                });
                terms[term_index as usize].2 += 1;
                let start = positions.len() as u32;
                encode_positions(term_positions, &mut positions);
                let (frequency, positions) =
                    (term_positions.len() as u32, (start, positions.len() as u32));
                unsorted.push((term_index, RowPosting { ordinal, frequency, positions }));
            }
        }
        let mut total = 0;
        for (_, start, end) in &mut terms {
            *start = total;
            total += std::mem::replace(end, total);
        }
        let mut postings = vec![RowPosting::default(); unsorted.len()];
        for (term_index, posting) in unsorted {
            let end = &mut terms[term_index as usize].2;
            postings[*end as usize] = posting;
            *end += 1;
        }
        Self { terms, postings, positions }
    }

    fn append_postings<'a>(&'a self, term_index: usize, output: &mut Vec<Posting<'a>>) {
        let (_, start, end) = self.terms[term_index];
        output.extend(self.postings[start as usize..end as usize].iter().map(|posting| Posting {
            ordinal: posting.ordinal,
            frequency: posting.frequency,
            positions: &self.positions[posting.positions.0 as usize..posting.positions.1 as usize],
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
    sources.extend(rows.terms.iter().zip(0..).map(|(entry, i)| (entry.0, inputs.len() as u32, i)));
    let terms = range.get_terms();
    sources.retain(|source| terms.contains(&source.0));
    let sources = sort_by_term(&sources, |source| source.0 << range.prefix_bits);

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
