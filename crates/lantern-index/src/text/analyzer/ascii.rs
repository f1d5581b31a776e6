//! Finds and lowercases an ASCII word without a branch for each byte.

/// Returns the lowercased word at the start of `bytes` and its length, if it is ASCII and fits a
/// cache key. Classifies 16 bytes at once, since a branch for each byte mispredicts in every word.
#[inline]
pub(super) fn load_short_ascii_word(bytes: &[u8]) -> Option<(u128, usize)> {
    const ONES: u64 = u64::MAX / 255;
    const HIGH_BITS: u64 = ONES * 0x80;
    let find_separators = |lanes: u64| {
        let match_range = |lanes: u64, first: u8, last: u8| {
            (lanes + ONES * u64::from(0x80 - first)) & !(lanes + ONES * u64::from(0x7f - last))
        };
        let ascii = lanes & !HIGH_BITS;
        let letters = match_range(ascii | (ONES * 0x20), b'a', b'z');
        (!(letters | match_range(ascii, b'0', b'9')) | lanes) & HIGH_BITS
    };
    let window = bytes.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; 16];
        padded[..bytes.len()].copy_from_slice(bytes);
        padded
    });
    let lanes = u128::from_le_bytes(window);
    let separators = u128::from(find_separators(lanes as u64))
        | u128::from(find_separators((lanes >> 64) as u64)) << 64;
    let length = separators.trailing_zeros() as usize / 8;
    // Digits already have the bit that lowercases letters.
    window
        .get(length)?
        .is_ascii()
        .then(|| ((lanes | u128::from_le_bytes([0x20; 16])) & ((1 << (8 * length)) - 1), length))
}
