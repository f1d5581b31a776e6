//! Matches a phrase against the positions of its terms in one field of one row.

use std::ops::Range;

use lantern_threshold::Threshold;

use super::{FRAGMENT_STEP, LEADING_FRAGMENT_OFFSET, ParsedQuery, TRAILING_FRAGMENT_OFFSET};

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

fn is_leading_fragment(position: u32) -> bool {
    position / LEADING_FRAGMENT_OFFSET == 1
}

/// Returns the positions that can follow `position` in a phrase, whose next word is `distance` later:
/// that of a leading fragment, and that of a trailing fragment or a whole word.
pub(super) fn get_next_positions(position: u32, distance: u32) -> [u32; 2] {
    if is_leading_fragment(position) {
        return [
            position + FRAGMENT_STEP,
            position - LEADING_FRAGMENT_OFFSET + TRAILING_FRAGMENT_OFFSET,
        ];
    }
    let word_position = position % FRAGMENT_STEP + distance;
    [word_position + LEADING_FRAGMENT_OFFSET, word_position]
}

/// A word of the row that has fragments matches one word of the phrase, or one with each fragment.
/// The phrase may also start or end at any fragment.
fn has_phrase_at<'a>(
    phrase: &[PhraseWord],
    start: u32,
    get_positions: impl Fn(usize) -> &'a [u32],
) -> bool {
    let is_at = |word: &PhraseWord, position: u32| {
        word.clauses.clone().map(&get_positions).any(|positions| {
            positions.last() >= Some(&position) && positions.binary_search(&position).is_ok()
        })
    };
    let get_candidates = |index: usize, position: u32| {
        get_next_positions(position, phrase[index].position - phrase[index - 1].position)
    };
    // Matches from the word `index` to the end of a word of the row, and prefers its fragments.
    let match_fragments = |mut index: usize, mut position: u32| {
        while let Some(word) = phrase.get(index) {
            let [leading, last] = get_candidates(index, position);
            if !is_at(word, leading) {
                return is_at(word, last).then_some((index + 1, last));
            }
            (index, position) = (index + 1, leading);
        }
        Some((index, position))
    };
    let (mut index, mut position) = (1, start);
    while let Some(word) = phrase.get(index) {
        let [_, last] = get_candidates(index, position);
        (index, position) = match match_fragments(index, position) {
            Some(next) => next,
            None if is_at(word, last) => (index + 1, last),
            None => return false,
        };
    }
    true
}
