//! The unit in which postings are stored and read: consecutive terms with their lists, so that one
//! read finds a term and its postings.
//!
//! A postings block is a 16-bit term count, the terms, a 16-bit start offset for each list, and
//! the lists. A positions block has the start offsets and the positions of the same terms.

use lantern_threshold::Threshold;

use super::analyzed::find_first_term;
use super::postings::{Posting, encode_postings};
use super::{PostingList, RowLengths, Term};
use crate::codec::DecodeError;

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

    fn take_bytes(&mut self, prefix: &[&[u8]]) -> Vec<u8> {
        let bytes = [prefix, &[&self.starts, &self.values]].concat().concat();
        self.starts.clear();
        self.values.clear();
        bytes
    }
}

/// Returns value `index` of a [`ValueTable`] with `count` values.
#[inline]
fn get_value(table: &[u8], count: usize, index: usize) -> Result<&[u8], DecodeError> {
    let value = table.split_at_checked(count * 2).and_then(|(starts, values)| {
        let get_start =
            |index| starts.as_chunks().0.get(index).map(|&s| u16::from_le_bytes(s).into());
        values.get(get_start(index)?..get_start(index + 1).unwrap_or(values.len()))
    });
    value.ok_or(DecodeError("term block offset is out of bounds"))
}

/// Groups terms, added in ascending order, into blocks.
#[derive(Default)]
pub(super) struct TermBlockWriter {
    terms: Vec<[u8; 8]>,
    postings: ValueTable,
    positions: ValueTable,
    blocks: Vec<EncodedTermBlock>,
}

impl TermBlockWriter {
    pub fn add_term(&mut self, term: Term, postings: &[Posting], lengths: &RowLengths) {
        if LARGE_LIST_POSTING_COUNT.is_reached_by(postings.len())
            || TARGET_BLOCK_BYTES.is_reached_by(self.terms.len() * 10 + self.postings.values.len())
            || self.positions.values.len() > usize::from(u16::MAX)
        {
            self.finish_block();
        }
        self.terms.push(term.to_le_bytes());
        let (list, positions) = (self.postings.start_value(), self.positions.start_value());
        encode_postings(postings, lengths, list, positions);
    }

    fn finish_block(&mut self) {
        let Some(&first_term) = self.terms.first() else { return };
        let count = (self.terms.len() as u16).to_le_bytes();
        self.blocks.push(EncodedTermBlock {
            first_term: Term::from_le_bytes(first_term),
            postings: self.postings.take_bytes(&[&count, self.terms.as_flattened()]),
            positions: self.positions.take_bytes(&[]),
        });
        self.terms.clear();
    }

    pub fn finish(mut self) -> Vec<EncodedTermBlock> {
        self.finish_block();
        self.blocks
    }
}

/// A decoded view of a postings block.
#[derive(Clone, Copy)]
pub struct TermBlock<'a> {
    terms: &'a [[u8; 8]],
    lists: &'a [u8],
}

impl<'a> TermBlock<'a> {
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

    #[inline]
    pub fn get_list(&self, index: usize) -> Result<PostingList<'a>, DecodeError> {
        PostingList::decode(get_value(self.lists, self.terms.len(), index)?)
    }

    /// Returns the encoded positions of term `index` from the matching positions block.
    #[inline]
    pub fn get_positions<'b>(
        &self,
        block: &'b [u8],
        index: usize,
    ) -> Result<&'b [u8], DecodeError> {
        get_value(block, self.terms.len(), index)
    }
}
