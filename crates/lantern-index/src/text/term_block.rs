//! The unit in which postings are stored and read: consecutive terms with their lists, so that one
//! read finds a term and its postings.
//!
//! A postings block is a 16-bit term count, the terms, a 16-bit start offset for each list, and
//! the lists. A positions block has the start offsets and the positions of the same terms.

use std::ops::RangeInclusive;

use lantern_threshold::Threshold;

use super::analyzed::find_first_term;
use super::posting_buffer::PostingBuffer;
use super::postings::encode_postings;
use super::{PostingList, RowLengths, Term};
use crate::codec::DecodeError;
use crate::prefetch::{prefetch, prefetch_line};

/// A block ends once its terms and lists reach this size. A query reads one from the disk cache for
/// each rare term and run.
const TARGET_BLOCK_BYTES: Threshold = Threshold::new(4 << 10, 16..=512);

/// A term with this many postings starts a block, so that reading a rare term stays cheap.
const LARGE_LIST_POSTING_COUNT: Threshold = Threshold::new(2 << 10, 1..=32);

/// The two blocks of one range of terms.
pub struct EncodedTermBlock {
    pub first_term: Term,
    pub postings: Vec<u8>,
    pub positions: Vec<u8>,
}

/// Variable-length values with 16-bit start offsets. The last value may have any length.
#[derive(Default)]
struct ValueTable {
    starts: Vec<u8>,
    values: Vec<u8>,
}

impl ValueTable {
    fn start_value(&mut self) -> &mut Vec<u8> {
        self.starts.extend_from_slice(&(self.values.len() as u16).to_le_bytes());
        &mut self.values
    }

    fn take_bytes(&mut self, count: &[u8], terms: &[u8]) -> Vec<u8> {
        let bytes = [count, terms, &self.starts, &self.values].concat();
        self.starts.clear();
        self.values.clear();
        bytes
    }
}

/// Returns value `index` of a [`ValueTable`] with `count` values, and the number of bytes before it.
#[inline]
fn find_value(table: &[u8], count: usize, index: usize) -> Result<(&[u8], usize), DecodeError> {
    let value = table.split_at_checked(count * 2).and_then(|(starts, values)| {
        let get_start =
            |index| starts.as_chunks().0.get(index).map(|&s| u16::from_le_bytes(s).into());
        let start = get_start(index)?;
        Some((values.get(start..get_start(index + 1).unwrap_or(values.len()))?, count * 2 + start))
    });
    value.ok_or(DecodeError("term block offset is out of bounds"))
}

/// Groups terms, added in ascending order, into blocks.
#[derive(Default)]
pub(super) struct TermBlockWriter {
    terms: Vec<[u8; 8]>,
    postings: ValueTable,
    positions: ValueTable,
}

impl TermBlockWriter {
    /// Returns the previous block if `term` starts a new one.
    #[inline]
    pub fn add_term(
        &mut self,
        term: Term,
        buffer: &PostingBuffer,
        lengths: &RowLengths,
    ) -> Option<EncodedTermBlock> {
        let is_full = LARGE_LIST_POSTING_COUNT.is_reached_by(buffer.postings.len())
            || TARGET_BLOCK_BYTES.is_reached_by(self.terms.len() * 10 + self.postings.values.len())
            || self.positions.values.len() > usize::from(u16::MAX);
        let block = if is_full { self.finish_block() } else { None };
        self.terms.push(term.to_le_bytes());
        let (list, positions) = (self.postings.start_value(), self.positions.start_value());
        encode_postings(buffer, lengths, list, positions);
        block
    }

    /// Returns `None` if no term was added since the previous block.
    pub fn finish_block(&mut self) -> Option<EncodedTermBlock> {
        let count = (self.terms.len() as u16).to_le_bytes();
        let block = EncodedTermBlock {
            first_term: Term::from_le_bytes(*self.terms.first()?),
            postings: self.postings.take_bytes(&count, self.terms.as_flattened()),
            positions: self.positions.take_bytes(&[], &[]),
        };
        self.terms.clear();
        Some(block)
    }
}

/// A decoded view of a postings block.
#[derive(Clone, Copy)]
pub struct TermBlock<'a> {
    terms: &'a [[u8; 8]],
    lists: &'a [u8],
}

impl<'a> TermBlock<'a> {
    #[inline]
    pub fn decode(bytes: &'a [u8]) -> Result<Self, DecodeError> {
        let mut reader = crate::codec::Reader::new(bytes);
        let count = usize::from(u16::from_le_bytes(reader.read_array()?));
        Ok(Self {
            terms: reader.read_slice(count * 8)?.as_chunks().0,
            lists: reader.get_remaining(),
        })
    }

    pub(super) fn iterate_terms(&self) -> impl Iterator<Item = Term> + 'a {
        self.terms.iter().map(|&term| Term::from_le_bytes(term))
    }

    /// Returns the index of `term` in this block.
    pub fn find_term(&self, term: Term) -> Option<usize> {
        let get_term = |index: usize| Term::from_le_bytes(self.terms[index]);
        let last = self.terms.len().checked_sub(1)?;
        let index = find_first_term(last, get_term, term, get_term(0)..=get_term(last));
        (get_term(index) == term).then_some(index)
    }

    /// Starts loading what [`Self::find_term`] and [`Self::get_list_bytes`] will read for `term`, if the
    /// terms of this block are spread over `terms`.
    #[inline]
    pub fn prefetch_term(&self, term: Term, terms: RangeInclusive<Term>) {
        let width = terms.end().saturating_sub(*terms.start());
        let fraction = term.saturating_sub(*terms.start()) as f64 / width as f64;
        let index = ((fraction * self.terms.len() as f64) as usize).min(self.terms.len());
        let indexes = index.saturating_sub(12)..self.terms.len().min(index + 12);
        prefetch(&self.terms[indexes.clone()]);
        self.terms.last().inspect(|&term| prefetch_line(term));
        self.lists.get(2 * indexes.start..2 * indexes.end).inspect(|&starts| prefetch(starts));
    }

    /// Returns the bytes that [`Self::get_list`] decodes, without reading them.
    #[inline]
    pub fn get_list_bytes(&self, index: usize) -> Result<&'a [u8], DecodeError> {
        Ok(find_value(self.lists, self.terms.len(), index)?.0)
    }

    #[inline]
    pub fn get_list(&self, index: usize) -> Result<PostingList<'a>, DecodeError> {
        PostingList::decode(self.get_list_bytes(index)?)
    }

    /// Returns the encoded positions of term `index` from the matching positions block.
    #[inline]
    pub fn get_positions<'b>(
        &self,
        block: &'b [u8],
        index: usize,
    ) -> Result<&'b [u8], DecodeError> {
        Ok(find_value(block, self.terms.len(), index)?.0)
    }

    /// Returns the range of [`Self::get_positions`] in `block`.
    #[inline]
    pub(super) fn locate_positions(
        &self,
        block: &[u8],
        index: usize,
    ) -> Result<std::ops::Range<usize>, DecodeError> {
        find_value(block, self.terms.len(), index).map(|(value, start)| start..start + value.len())
    }
}
