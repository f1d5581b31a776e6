//! Order-preserving keys of edges.
//!
//! A key is a tuple of strings: (source, label, target) for the outgoing direction and
//! (target, label, source) for the incoming one. Each string is stored with one added to every
//! byte, which cannot overflow because UTF-8 has no `0xff`, and ends with a zero. So keys compare
//! like their tuples, and the edges of one node, or of one node and label, share a key prefix.

use crate::codec::{DecodeError, decode_utf8};

/// Appends the encoding of `components` to `key`.
#[inline]
pub fn append_components(key: &mut impl Extend<u8>, components: &[&str]) {
    for component in components {
        key.extend(component.bytes().map(|byte| byte + 1));
        key.extend([0]);
    }
}

/// Returns the key, or the key prefix, made of `components`.
pub fn encode_components(components: &[&str]) -> Vec<u8> {
    let mut key = Vec::with_capacity(components.iter().map(|text| text.len() + 1).sum());
    append_components(&mut key, components);
    key
}

/// Returns the prefix of `key` that holds its first `component_count` components.
#[inline]
pub fn get_prefix(key: &[u8], component_count: usize) -> &[u8] {
    let mut length = 0;
    for _ in 0..component_count {
        length += measure_component(&key[length..]);
    }
    &key[..length]
}

/// Returns the length of the first component of `key` with its terminator, or of `key` if it has none.
#[inline]
fn measure_component(key: &[u8]) -> usize {
    const ONES: u128 = u128::MAX / 255;
    let mut length = 0;
    for &chunk in key.as_chunks().0 {
        let lanes = u128::from_le_bytes(chunk);
        // Only lanes above the first zero can be false positives.
        let zero_lanes = lanes.wrapping_sub(ONES) & !lanes & ONES << 7;
        if zero_lanes != 0 {
            return length + zero_lanes.trailing_zeros() as usize / 8 + 1;
        }
        length += chunk.len();
    }
    key[length..].iter().position(|&byte| byte == 0).map_or(key.len(), |index| length + index + 1)
}

/// Decodes the three components of `key` into `buffer`.
pub fn decode_key<'a>(key: &[u8], buffer: &'a mut Vec<u8>) -> Result<[&'a str; 3], DecodeError> {
    buffer.clear();
    buffer.extend(key.iter().map(|byte| byte.wrapping_sub(1)));
    let mut components = buffer.split(|&byte| byte == 0xff);
    match std::array::from_fn(|_| components.next()) {
        [Some(node), Some(label), Some(neighbor), Some([]), None] => {
            Ok([decode_utf8(node)?, decode_utf8(label)?, decode_utf8(neighbor)?])
        }
        _ => Err(DecodeError("edge key does not have three components")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn generate_triple() -> impl Strategy<Value = [String; 3]> {
        proptest::array::uniform3("[\\x00\\x01a\u{10ffff}]{0,2}|[\\x00a]{0,40}")
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(16384))]

        #[test]
        fn keys_round_trip_and_compare_like_tuples(
            left in generate_triple(),
            right in generate_triple(),
            prefix_length in 0..=3usize,
        ) {
            let left = left.each_ref().map(String::as_str);
            let right = right.each_ref().map(String::as_str);
            let (left_key, right_key) = (encode_components(&left), encode_components(&right));
            let mut buffer = Vec::new();
            prop_assert_eq!(decode_key(&left_key, &mut buffer), Ok(left));
            prop_assert_eq!(left_key.cmp(&right_key), left.cmp(&right));

            let prefix = get_prefix(&left_key, prefix_length);
            let has_prefix = left[..prefix_length] == right[..prefix_length];
            prop_assert_eq!(right_key.starts_with(prefix), has_prefix);
        }

        #[test]
        fn decoded_keys_encode_to_the_same_bytes(key in proptest::collection::vec(0..3u8, 0..8)) {
            if let Ok(components) = decode_key(&key, &mut Vec::new()) {
                prop_assert_eq!(encode_components(&components), key);
            }
        }
    }
}
