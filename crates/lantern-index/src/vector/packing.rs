//! Lossless compression of `f32` vectors to about 28 bits a value.
//!
//! The values of an embedding have similar magnitudes, so their top bytes (the sign and seven bits
//! of the exponent) fit into four bits. The other bytes are close to random.
//!
//! ```text
//! packed    = base:u8 low:u16{n} middle:u8{n} nibbles:u8{ceil(n/2)} exception*
//! exception = index:u16 top_byte:u8
//! ```
//!
//! A nibble is the sign, and the seven bits minus `base`. Byte `i` has the nibble of value `i` in
//! its low half, and that of `i + ceil(n/2)` in its high half. Exceptions hold the smaller values.

use crate::codec::{DecodeError, Reader};
use crate::dispatch::dispatch;
use crate::prefetch::prefetch;

/// Packs at most 65,536 little-endian `values`. The result may be longer than they are.
pub fn pack_floats(values: &[u8]) -> Vec<u8> {
    let words = values.as_chunks().0.iter().map(|&value| u32::from_le_bytes(value));
    let (count, half_count) = (words.len(), words.len().div_ceil(2));
    let mut top_bytes: Vec<u8> = words.clone().map(|word| (word >> 24) as u8).collect();
    let base = top_bytes.iter().fold(0, |max, byte| (byte & 0x7f).max(max)).saturating_sub(7);
    top_bytes.resize(2 * half_count, base);

    let mut packed = Vec::with_capacity(values.len());
    packed.push(base);
    packed.extend(words.clone().flat_map(|word| (word as u16).to_le_bytes()));
    packed.extend(words.map(|word| (word >> 16) as u8));
    let encode_nibble = |byte: u8| byte >> 4 & 8 | (byte & 0x7f).saturating_sub(base);
    let pairs = top_bytes.iter().zip(&top_bytes[half_count..]);
    packed.extend(pairs.map(|(&low, &high)| encode_nibble(low) | encode_nibble(high) << 4));
    for (start, chunk) in (0..count).step_by(32).zip(top_bytes.chunks(32)) {
        if chunk.iter().fold(u8::MAX, |min, byte| (byte & 0x7f).min(min)) < base {
            for (index, &byte) in (start..).zip(chunk).filter(|(_, byte)| *byte & 0x7f < base) {
                packed.extend([index as u8, (index >> 8) as u8, byte]);
            }
        }
    }
    packed
}

/// Returns the `count` values that [`pack_floats`] packed, bit for bit.
pub fn unpack_floats(packed: &[u8], count: usize) -> Result<Vec<u8>, DecodeError> {
    let reader = &mut Reader::new(packed);
    let (base, half_count) = (reader.read_u8()?, count.div_ceil(2));
    let (low, middle) = (reader.read_slice(2 * count)?.as_chunks().0, reader.read_slice(count)?);
    let nibbles = reader.read_slice(half_count)?;
    prefetch(packed);
    let mut values = vec![[0; 4]; count];
    dispatch(
        #[inline(always)]
        || {
            for (start, shift) in [(0, 0), (half_count, 4)] {
                let parts = low[start..].iter().zip(&middle[start..]).zip(nibbles);
                for (value, ((&low, &middle), &nibbles)) in values[start..].iter_mut().zip(parts) {
                    let nibble = u32::from(nibbles) >> shift;
                    let top = (nibble & 8) << 28 | ((nibble & 7) + u32::from(base)) << 24;
                    *value = (top | u32::from(middle) << 16 | u32::from(u16::from_le_bytes(low)))
                        .to_le_bytes();
                }
            }
        },
    );
    for &[index_low, index_high, top_byte] in reader.get_remaining().as_chunks().0 {
        let value = values.get_mut(usize::from(u16::from_le_bytes([index_low, index_high])));
        value.ok_or(DecodeError("exception index exceeds the dimension count"))?[3] = top_byte;
    }
    Ok(values.into_flattened())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn values_of_similar_magnitude_take_28_bits() {
        let values =
            (1..=768).flat_map(|index| (index as f32).sin().mul_add(0.1, 0.2).to_le_bytes());
        assert_eq!(pack_floats(&values.collect::<Vec<_>>()).len(), 1 + 768 * 28 / 8);
    }

    proptest! {
        #[test]
        fn every_bit_pattern_round_trips(values: Vec<[u8; 4]>) {
            let packed = pack_floats(values.as_flattened());
            prop_assert_eq!(unpack_floats(&packed, values.len()), Ok(values.into_flattened()));
        }

        #[test]
        fn arbitrary_input_is_decoded_or_rejected(packed: Vec<u8>, count in 0..40usize) {
            prop_assert!(unpack_floats(&packed, count).iter().all(|values| values.len() == 4 * count));
        }
    }
}
