//! Finds the rows of a window whose clauses have bounds that sum to a threshold, by logic on whole
//! words of the clauses' bitmaps.
//!
//! Both methods here omit the rows that have only one clause. The search selects those by their
//! frequency, which is far more selective than the bound of a window.

use std::array::from_fn;

use super::clause_bitmap::{ClauseBitmap, LINE_WORD_COUNT, Line};

/// Up to this many clauses are combined by a truth table, whose cost doubles with each clause.
const MAX_TABLE_CLAUSE_COUNT: usize = 4;
/// The width of the counters for more clauses. Rounding adds up to 1/64 of the threshold to each bound.
const COUNTER_BITS: usize = 6;

/// Sets `matches` to a superset of the rows with at least two of `clauses` whose bounds sum to
/// `threshold`. Each of those rows has one of `clauses`.
#[inline(always)]
pub(super) fn find_reaching_rows(
    clauses: &[Box<ClauseBitmap>],
    threshold: f64,
    matches: &mut [Line],
) {
    match clauses.len() {
        0 | 1 => matches.fill([0; LINE_WORD_COUNT]),
        2 => evaluate_table::<2, 4>(clauses, threshold, matches),
        3 => evaluate_table::<3, 8>(clauses, threshold, matches),
        MAX_TABLE_CLAUSE_COUNT => evaluate_table::<4, 16>(clauses, threshold, matches),
        _ => add_bounds(clauses, threshold, matches),
    }
}

/// `SET_COUNT` is two to the power of `CLAUSE_COUNT`. Bit `i` of the index of a set stands for clause `i`.
#[inline(always)]
fn evaluate_table<const CLAUSE_COUNT: usize, const SET_COUNT: usize>(
    clauses: &[Box<ClauseBitmap>],
    threshold: f64,
    matches: &mut [Line],
) {
    let (mut sums, mut table) = ([0.0; SET_COUNT], [0u64; SET_COUNT]);
    for set in 1..SET_COUNT {
        sums[set] = sums[set & (set - 1)] + clauses[set.trailing_zeros() as usize].get_bound();
        table[set] = if set.count_ones() > 1 && sums[set] >= threshold { u64::MAX } else { 0 };
    }
    let matches = matches.as_flattened_mut();
    let mut words = [&[][..]; CLAUSE_COUNT];
    for (words, clause) in words.iter_mut().zip(clauses) {
        *words = &clause.get_lines().as_flattened()[..matches.len()];
    }
    for word_index in 0..matches.len() {
        // A superset of a set that reaches the threshold reaches it too, so no word is negated.
        let mut results = table;
        for clause_index in (0..CLAUSE_COUNT).rev() {
            for set in 0..1 << clause_index {
                results[set] |=
                    results[set + (1 << clause_index)] & words[clause_index][word_index];
            }
        }
        matches[word_index] = results[0];
    }
}

/// Keeps a counter for each row, with each of its bits in another word. It overflows at `threshold`.
#[inline(always)]
fn add_bounds(clauses: &[Box<ClauseBitmap>], threshold: f64, matches: &mut [Line]) {
    const MAX_ADDEND: f64 = ((1 << COUNTER_BITS) - 1) as f64;
    // The factor covers the rounding errors of the division.
    let scale = (MAX_ADDEND + 1.0) * (1.0 + 1e-9) / threshold;
    let create_addend = |clause: &ClauseBitmap| -> [u64; COUNTER_BITS] {
        // `min` replaces the NaN that a bound of zero gives for a threshold of zero.
        let units = (clause.get_bound() * scale + 1.0).min(MAX_ADDEND) as u64;
        from_fn(|bit| 0u64.wrapping_sub(units >> bit & 1))
    };
    let addends = Vec::from_iter(clauses.iter().map(|clause| create_addend(clause)));
    for (line_index, matches) in matches.iter_mut().enumerate() {
        let (mut counters, mut overflows) =
            ([[0; LINE_WORD_COUNT]; COUNTER_BITS], [0; LINE_WORD_COUNT]);
        for (clause, addend) in clauses.iter().zip(&addends) {
            let line = &clause.get_lines()[line_index];
            for lane in 0..LINE_WORD_COUNT {
                let mut carry = 0;
                for bit in 0..COUNTER_BITS {
                    let (left, right) = (counters[bit][lane], line[lane] & addend[bit]);
                    counters[bit][lane] = left ^ right ^ carry;
                    carry = left & right | (left ^ right) & carry;
                }
                overflows[lane] |= carry;
            }
        }
        *matches = overflows;
    }
}
