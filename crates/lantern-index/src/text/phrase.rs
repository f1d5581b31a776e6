//! Matches a phrase against the positions of its terms in one field of one row.

use std::ops::Range;

use super::{LEADING_FRAGMENT_OFFSET, TRAILING_FRAGMENT_OFFSET};

#[derive(Clone, Debug)]
pub(super) struct PhraseWord {
    /// The clauses of the word's terms, any of which matches it.
    pub clauses: Range<usize>,
    /// Its position in the query.
    pub position: u32,
}

/// `get_positions` returns the ascending positions of a clause in the row.
///
/// A word of the row that has fragments matches one word of the phrase, or two with its fragments.
/// The phrase may also start at its trailing fragment, or end at its leading one.
pub(super) fn contains_phrase<'a>(
    phrase: &[PhraseWord],
    get_positions: impl Fn(usize) -> &'a [u32],
) -> bool {
    let is_at = |word: &PhraseWord, position: u32| {
        word.clauses.clone().map(&get_positions).any(|positions| {
            positions.last() >= Some(&position) && positions.binary_search(&position).is_ok()
        })
    };
    let matches_from = |&start: &u32| {
        let mut position = start;
        (1..phrase.len()).all(|index| {
            let (word, word_position) = (&phrase[index], position % LEADING_FRAGMENT_OFFSET);
            if position - word_position == LEADING_FRAGMENT_OFFSET {
                position = word_position + TRAILING_FRAGMENT_OFFSET;
                return is_at(word, position);
            }
            position = word_position + (word.position - phrase[index - 1].position);
            let is_trailing_fragment = |next| is_at(next, position + TRAILING_FRAGMENT_OFFSET);
            if is_at(word, position + LEADING_FRAGMENT_OFFSET)
                && phrase.get(index + 1).is_none_or(is_trailing_fragment)
            {
                position += LEADING_FRAGMENT_OFFSET;
                return true;
            }
            is_at(word, position)
        })
    };
    phrase[0].clauses.clone().flat_map(&get_positions).any(matches_from)
}
