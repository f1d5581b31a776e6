//! Finds and lowercases ASCII words without a branch for each byte.

/// The bytes that [`find_word_bytes`] classifies at once.
pub(super) const WINDOW_BYTES: usize = 64;
/// A window, and the bytes that the load of its last word may read.
pub(super) type PaddedWindow = [u8; WINDOW_BYTES + size_of::<u128>()];

const ONES: u64 = u64::MAX / 255;
const HIGH_BITS: u64 = ONES * 0x80;

/// Returns one bit for each byte of `window` that is a letter, a digit or not ASCII. With all bits
/// known, the load of a word does not depend on the length of the previous word.
#[inline]
pub(super) fn find_word_bytes(window: &PaddedWindow) -> u64 {
    let match_range = |lanes: u64, first: u8, last: u8| {
        (lanes + ONES * u64::from(0x80 - first)) & !(lanes + ONES * u64::from(0x7f - last))
    };
    let mut mask = 0;
    for (index, &lanes) in window[..WINDOW_BYTES].as_chunks().0.iter().enumerate() {
        let lanes = u64::from_le_bytes(lanes);
        let ascii = lanes & !HIGH_BITS;
        let letters = match_range(ascii | (ONES * 0x20), b'a', b'z');
        let matches = (letters | match_range(ascii, b'0', b'9') | lanes) & HIGH_BITS;
        // The product has the eight high bits in its top byte.
        mask |= matches.wrapping_mul(0x0002_0408_1020_4081) >> 56 << (8 * index);
    }
    mask
}

/// Returns the `length` word bytes at `start` in lower case, if they are ASCII and fit a cache key.
#[inline]
pub(super) fn load_short_ascii_word(
    window: &PaddedWindow,
    start: usize,
    length: usize,
) -> Option<u128> {
    const PREFIX_MASKS: [u128; size_of::<u128>()] = {
        let (mut masks, mut length) = ([0; _], 0);
        while length < masks.len() {
            masks[length] = (1 << (8 * length)) - 1;
            length += 1;
        }
        masks
    };
    // Digits already have the bit that lowercases letters.
    let lanes = u128::from_le_bytes(*window[start..].first_chunk()?);
    let word = (lanes | u128::from_le_bytes([0x20; _])) & PREFIX_MASKS.get(length)?;
    (word & u128::from_le_bytes([0x80; _]) == 0).then_some(word)
}
