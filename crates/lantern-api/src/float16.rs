//! Conversions between little-endian f32 values and IEEE 754 half-precision (f16) values.
//!
//! A vector of an `f16` field is rounded once, when it is committed. Log records, memory and replies
//! hold the rounded values as f32, so that every reader handles one type. Only runs hold them in two
//! bytes, and that conversion is exact in both directions.

use half::{f16, slice::HalfFloatSliceExt, vec::HalfFloatVecExt};

use crate::convert_bytes_to_vector;

/// Rounds each f32 of `f32_bytes` to the nearest f16, with ties to even. A value whose magnitude is
/// 65,520 or more becomes infinite.
pub fn convert_f32_to_f16(f32_bytes: &[u8]) -> Vec<u8> {
    let values = Vec::<f16>::from_f32_slice(&convert_bytes_to_vector(f32_bytes));
    values.iter().flat_map(|value| value.to_le_bytes()).collect()
}

/// Returns the f32 value of each f16 of `f16_bytes`.
pub fn convert_f16_to_f32(f16_bytes: &[u8]) -> Vec<u8> {
    let values: Vec<f16> =
        f16_bytes.as_chunks().0.iter().map(|bytes| f16::from_le_bytes(*bytes)).collect();
    values.to_f32_vec().iter().flat_map(|value| value.to_le_bytes()).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    const MAX_FINITE_BITS: u16 = 0x7bff;

    /// Computes the value of a positive f16 from the definition of the format.
    fn compute_value(bits: u16) -> f32 {
        let (exponent, fraction) = (i32::from(bits >> 10), f32::from(bits & 0x3ff));
        match exponent {
            0 => fraction * 2f32.powi(-24),
            _ => (1024.0 + fraction) * 2f32.powi(exponent - 25),
        }
    }

    #[test]
    fn values_round_to_the_nearest_f16_with_ties_to_even() {
        for bits in 0..=MAX_FINITE_BITS {
            let value = compute_value(bits);
            let midpoint = (value + compute_value(bits + 1)) / 2.0;
            let inputs = [value, -value, midpoint.next_down(), midpoint, midpoint.next_up()];
            let expected = [bits, bits | 0x8000, bits, bits.next_multiple_of(2), bits + 1];
            let f16_bytes = convert_f32_to_f16(inputs.map(f32::to_le_bytes).as_flattened());
            assert_eq!(f16_bytes, expected.map(u16::to_le_bytes).as_flattened(), "{value}");
            let expected = [value, -value].map(f32::to_le_bytes);
            assert_eq!(convert_f16_to_f32(&f16_bytes[..4]), expected.as_flattened());
        }
    }
}
