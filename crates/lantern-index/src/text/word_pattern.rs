//! Matches words within an edit distance, by a bit-parallel nondeterministic automaton.
//!
//! It needs no table. A deterministic one takes megabytes for a long word.

/// The surface forms within `max_edit_count` of `text` or, under `is_prefix`, that start with one.
pub struct WordPattern {
    /// A surface form, so at most 64 characters.
    pub(super) text: String,
    pub(super) character_count: usize,
    /// At most 2.
    pub(super) max_edit_count: usize,
    pub(super) is_prefix: bool,
}

#[derive(Clone, Copy)]
pub(super) struct PatternState {
    /// Bit `i` of entry `k` is set if `k` edits turn the input into the first `i` characters of the text.
    lengths: [u128; 3],
    /// The lengths that entry `k + 1` gets if the next character completes a transposition.
    transpositions: [u128; 2],
    /// The same for entry 2 and a transposition across one removed character of the text.
    gap_transpositions: u128,
}

impl PatternState {
    pub const START: Self =
        Self { lengths: [0b1, 0b11, 0b111], transpositions: [0; 2], gap_transpositions: 0 };
}

impl WordPattern {
    /// Bit `i + 1` of the result is set if character `i` of the text is `character`.
    pub(super) fn compute_mask(&self, character: char) -> u128 {
        self.text.chars().zip(1..).map(|(other, bit)| u128::from(other == character) << bit).sum()
    }

    #[inline]
    pub(super) fn is_match(&self, state: &PatternState) -> bool {
        state.lengths[self.max_edit_count] >> self.character_count != 0
    }

    /// Returns the state after the character of `mask`, or `None` if no continuation can match.
    #[inline]
    pub(super) fn advance_state(&self, state: &PatternState, mask: u128) -> Option<PatternState> {
        if self.is_prefix && self.is_match(state) {
            return Some(*state);
        }
        let (old, mut next) = (&state.lengths, *state);
        next.lengths[0] = old[0] << 1 & mask;
        for k in 0..self.max_edit_count.min(2) {
            let edited =
                old[k] | (old[k] | next.lengths[k]) << 1 | state.transpositions[k] & mask << 1;
            next.lengths[k + 1] =
                (old[k + 1] << 1 & mask | edited) & ((2 << self.character_count) - 1);
            next.transpositions[k] = old[k] << 2 & mask;
        }
        if self.max_edit_count == 2 {
            // The second edit inserts or removes a character between the two transposed ones.
            next.transpositions[1] |= state.transpositions[0];
            next.lengths[2] |= state.gap_transpositions & mask << 2;
            next.gap_transpositions = old[0] << 3 & mask;
        }
        (next.lengths[self.max_edit_count] != 0).then_some(next)
    }

    pub(super) fn matches_word(&self, word: &str) -> bool {
        let advance = |state, character| {
            lantern_threshold::record_steps(1 + self.character_count / 8);
            self.advance_state(&state, self.compute_mask(character))
        };
        word.chars()
            .try_fold(PatternState::START, advance)
            .is_some_and(|state| self.is_match(&state))
    }
}
