//! Tests whether two words of a phrase are adjacent in a row of a run, from their positions alone.

use super::ClausePostings;
use super::cursor::PostingCursor;
use super::phrase::get_next_positions;
use crate::codec::DecodeError;

pub struct AdjacencyTest<'a> {
    /// For each of the two words, a cursor and the encoded positions of each of its terms.
    words: [Vec<(PostingCursor<'a>, &'a [u8])>; 2],
    /// The difference between the positions of the words in the query.
    distance: u32,
    positions: [Vec<u32>; 2],
    term_positions: Vec<u32>,
}

impl<'a> AdjacencyTest<'a> {
    /// `words` has the postings of each term of the first word and of the second, with positions.
    pub fn new(words: [Vec<ClausePostings<'a>>; 2], distance: u32) -> Self {
        let open_term = |term: ClausePostings<'a>| (PostingCursor::new(term.list), term.positions);
        let words = words.map(|terms| terms.into_iter().map(open_term).collect());
        Self { words, distance, positions: Default::default(), term_positions: Vec::new() }
    }

    /// Returns whether the second word follows the first in the row `ordinal`, which must ascend
    /// from call to call.
    pub fn matches_row(&mut self, ordinal: u32) -> Result<bool, DecodeError> {
        for (terms, positions) in self.words.iter_mut().zip(&mut self.positions) {
            positions.clear();
            for (cursor, encoded) in terms {
                cursor.read_positions(ordinal, encoded, &mut self.term_positions)?;
                positions.append(&mut self.term_positions);
            }
        }
        let [first_positions, second_positions] = &mut self.positions;
        second_positions.sort_unstable();
        let mut next_positions = first_positions
            .iter()
            .flat_map(|&position| get_next_positions(position, self.distance));
        Ok(next_positions.any(|position| second_positions.binary_search(&position).is_ok()))
    }
}
