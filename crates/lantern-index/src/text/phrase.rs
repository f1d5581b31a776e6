//! Matches a phrase against the positions of its terms in one field of one row.

use std::ops::Range;

use lantern_threshold::Threshold;

use super::{LEADING_FRAGMENT_OFFSET, ParsedQuery, TRAILING_FRAGMENT_OFFSET};

/// The positions that one step decodes or looks up, in about a millisecond.
const MAX_STEP_POSITION_COUNT: Threshold = Threshold::new(32_768, 1..=8);

#[derive(Clone, Debug)]
pub(super) struct PhraseWord {
    /// The clauses of the word's terms, any of which matches it.
    pub clauses: Range<usize>,
    /// Its position in the query.
    pub position: u32,
}

/// Tests rows in steps of bounded duration, so that its caller can yield. One row takes seconds if
/// a long phrase nearly matches at each of its positions.
#[derive(Default)]
pub struct PhraseMatcher {
    /// If a step has ended within a row, the occurrences of the first word that were tested in it.
    tested_start_count: Option<usize>,
    step_position_count: usize,
}

impl PhraseMatcher {
    /// Whether the last call of [`Self::match_row`] has returned `None`.
    pub(super) fn is_within_row(&self) -> bool {
        self.tested_start_count.is_some()
    }

    /// Returns whether a row with the ascending `positions` of each clause has the phrase of `query`,
    /// if there is one. `None` ends a step; the next call must be for the same row.
    #[inline]
    pub fn match_row(
        &mut self,
        query: &ParsedQuery,
        positions: &[impl AsRef<[u32]>],
    ) -> Option<bool> {
        let get_positions = |clause_index: usize| positions[clause_index].as_ref();
        if !self.is_within_row() {
            self.step_position_count +=
                positions.iter().map(|list| list.as_ref().len()).sum::<usize>();
        }
        let mut tested_count = self.tested_start_count.take().unwrap_or(0);
        let mut skipped_count = tested_count;
        for phrase in &query.phrases {
            for starts in phrase[0].clauses.clone().map(get_positions) {
                let (tested_starts, starts) = starts.split_at(skipped_count.min(starts.len()));
                skipped_count -= tested_starts.len();
                for &start in starts {
                    if MAX_STEP_POSITION_COUNT.is_reached_by(self.step_position_count) {
                        (self.step_position_count, self.tested_start_count) =
                            (0, Some(tested_count));
                        return None;
                    }
                    self.step_position_count += phrase.len();
                    tested_count += 1;
                    if has_phrase_at(phrase, start, get_positions) {
                        return Some(true);
                    }
                }
            }
        }
        Some(query.phrases.is_empty())
    }
}

/// A word of the row that has fragments matches one word of the phrase, or two with its fragments.
/// The phrase may also start at its trailing fragment, or end at its leading one.
pub(super) fn has_phrase_at<'a>(
    phrase: &[PhraseWord],
    start: u32,
    get_positions: impl Fn(usize) -> &'a [u32],
) -> bool {
    let is_at = |word: &PhraseWord, position: u32| {
        word.clauses.clone().map(&get_positions).any(|positions| {
            positions.last() >= Some(&position) && positions.binary_search(&position).is_ok()
        })
    };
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
}
