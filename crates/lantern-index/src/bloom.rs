//! A blocked Bloom filter that is queried in place, with one cache miss for each lookup.

/// Each key sets one bit in each of the eight 64-bit words of one line.
const LINE_BYTES: usize = 64;

/// Returns the hash that the filter stores for `key`. It is part of the storage format.
#[inline]
pub fn hash_key(key: &[u8]) -> u64 {
    twox_hash::XxHash3_64::oneshot(key)
}

/// Encodes a filter of `hashes`. 16 bits for each key give about 0.1% false positives, and 24
/// bits about 0.01%.
pub fn build_filter(hashes: &[u64], bits_per_key: usize) -> Vec<u8> {
    let line_count = (hashes.len() * bits_per_key).div_ceil(LINE_BYTES * 8).max(1);
    let mut filter = vec![0; line_count * LINE_BYTES];
    for &hash in hashes {
        let line = &mut filter.as_chunks_mut::<LINE_BYTES>().0[select_line(hash, line_count)];
        for (word, mask) in line.as_chunks_mut().0.iter_mut().zip(select_masks(hash)) {
            *word = (u64::from_le_bytes(*word) | mask).to_le_bytes();
        }
    }
    filter
}

/// Returns false only if `hash` was not among the filter's hashes. An empty `filter` stands for
/// a filter that was omitted, and matches everything.
#[inline]
pub fn may_contain(filter: &[u8], hash: u64) -> bool {
    let lines = filter.as_chunks::<LINE_BYTES>().0;
    // An early exit would be mispredicted for most absent keys.
    let add_missing_bit =
        |missing, (word, mask): (&_, u64)| missing | mask & !u64::from_le_bytes(*word);
    lines.get(select_line(hash, lines.len())).is_none_or(|line| {
        line.as_chunks().0.iter().zip(select_masks(hash)).fold(0, add_missing_bit) == 0
    })
}

/// Starts loading what [`may_contain`] will read.
#[inline]
pub fn prefetch_hash(filter: &[u8], hash: u64) {
    let lines = filter.as_chunks::<LINE_BYTES>().0;
    lines.get(select_line(hash, lines.len())).inspect(|line| crate::prefetch::prefetch(*line));
}

#[inline]
fn select_line(hash: u64, line_count: usize) -> usize {
    ((u128::from(hash) * line_count as u128) >> 64) as usize
}

/// Returns the bit of `hash` in each word of its line.
#[inline]
fn select_masks(hash: u64) -> [u64; 8] {
    // The line comes from the high bits of the hash; the multiplication brings the low bits up.
    let bits = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    std::array::from_fn(|word| 1 << (bits >> (word * 6) & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_has_the_bits_of_the_storage_format() {
        for hash in (0..1000u32).map(|key| hash_key(&key.to_le_bytes())) {
            let mut expected = vec![0; 3 * LINE_BYTES];
            let bits = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
            for word in 0..8 {
                let bit =
                    (select_line(hash, 3) * 8 + word) * 64 + (bits >> (word * 6) & 63) as usize;
                expected[bit / 8] |= 1 << (bit % 8);
            }
            assert_eq!(build_filter(&[hash], expected.len() * 8), expected);
        }
    }

    #[test]
    fn filter_has_no_false_negatives_and_the_documented_false_positive_rate() {
        let hashes: Vec<u64> = (0..520_000u32).map(|key| hash_key(&key.to_le_bytes())).collect();
        let (members, others) = hashes.split_at(20_000);
        for (bits_per_key, max_false_positives) in [(16, 650), (24, 80)] {
            let filter = build_filter(members, bits_per_key);
            assert!(members.iter().all(|&hash| may_contain(&filter, hash)));
            let count = others.iter().filter(|&&hash| may_contain(&filter, hash)).count();
            assert!(count <= max_false_positives, "{count} false positives at {bits_per_key} bits");
        }
    }
}
