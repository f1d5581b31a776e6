//! Operations on whole sets of rows, at the speed of memory.
//!
//! [`FixedBitSet`] computes a mask for each word of a range, and counts without the processor's
//! population count. That takes five to ten times as long.

use fixedbitset::FixedBitSet;

use crate::dispatch::dispatch;

pub fn count_members(rows: &FixedBitSet) -> usize {
    count_word_members(rows.as_slice())
}

pub(crate) fn count_word_members(words: &[usize]) -> usize {
    dispatch(
        #[inline(always)]
        || words.iter().map(|word| word.count_ones() as usize).sum(),
    )
}

pub fn compute_complement(rows: &FixedBitSet) -> FixedBitSet {
    let mut complement = rows.clone();
    negate_members(&mut complement);
    complement
}

pub fn negate_members(rows: &mut FixedBitSet) {
    let word_count = rows.len() / usize::BITS as usize;
    rows.as_mut_slice()[..word_count].iter_mut().for_each(|word| *word = !*word);
    rows.toggle_range(word_count * usize::BITS as usize..);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complement_has_no_bit_beyond_the_length() {
        for length in [0, 1, 63, 64, 65, 128, 1000] {
            let mut rows = FixedBitSet::with_capacity(length);
            rows.extend((0..length).step_by(3));
            let complement = compute_complement(&rows);
            assert!(complement.ones().eq(rows.zeroes()));
            assert_eq!(count_members(&complement) + count_members(&rows), length);
        }
    }
}
