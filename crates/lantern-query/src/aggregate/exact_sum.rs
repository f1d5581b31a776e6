//! The exact sum of any finite floats, in any order.
//!
//! Shewchuk's algorithm keeps a sum as non-overlapping partial sums, and is exact unless one of those
//! overflows. Whether one does depends on the order of the values. Large values are therefore scaled down,
//! which is exact for them, and have partial sums of their own.

use fsum::FSum;

/// 2^64 values below this have a finite sum.
const MIN_LARGE_VALUE: f64 = 1e270;
/// The divisor of the large values: 2^128.
const SCALE: f64 = u128::MAX as f64;

#[derive(Clone, Default)]
pub(super) struct ExactSum {
    small_sum: FSum,
    /// In units of [`SCALE`].
    large_sum: FSum,
}

/// Yields floats of descending magnitude, each the nearest one to what is left of `sum`.
fn split_sum(mut sum: FSum) -> impl Iterator<Item = f64> {
    std::iter::from_fn(move || {
        let term = sum.value();
        sum -= term;
        (term != 0.0).then_some(term)
    })
}

impl ExactSum {
    pub fn add_value(&mut self, value: f64) {
        match value.abs() < MIN_LARGE_VALUE {
            true => self.small_sum += value,
            false => self.large_sum += value / SCALE,
        }
    }

    /// Rounds the sum to 53 bits and divides it by `divisor`. Only the quotient can overflow to infinity.
    pub fn compute_quotient(self, divisor: f64) -> f64 {
        let Self { mut small_sum, mut large_sum } = self;
        if (large_sum.value() * SCALE).abs() < f64::MAX / 4.0 {
            split_sum(large_sum).for_each(|term| small_sum += term * SCALE);
            return small_sum.value() / divisor;
        }
        for term in split_sum(small_sum) {
            // A term that could underflow only breaks a tie of the rounding, for which its sign suffices.
            if term.abs() < f64::MIN_POSITIVE * SCALE {
                large_sum += f64::from_bits(1).copysign(term);
                break;
            }
            large_sum += term / SCALE;
        }
        large_sum.value() / divisor * SCALE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quotient_is_the_same_in_every_order_of_the_values() {
        const MAX: f64 = f64::MAX;
        let half_step = (MAX - MAX.next_down()) / 2.0;
        for (mut values, divisor, expected) in [
            (vec![-MAX, -MAX, 10.25, 10.25, MAX, MAX], 1.0, 20.5),
            (vec![MAX, MAX, -MAX, -MAX, 5e-324], 1.0, 5e-324),
            (vec![MAX, MAX, MAX, MAX], 4.0, MAX),
            (vec![MAX, MAX, -MAX], 1.0, MAX),
            (vec![MAX, half_step, -5e-324], 1.0, MAX),
            (vec![MAX, half_step], 1.0, f64::INFINITY),
            (vec![1e270, -1e270f64.next_down(), 1.0], 1.0, 1e270 - 1e270f64.next_down()),
        ] {
            for _ in 0..values.len() {
                values.rotate_left(1);
                let mut sum = ExactSum::default();
                values.iter().for_each(|&value| sum.add_value(value));
                assert_eq!(sum.compute_quotient(divisor), expected, "{values:?}");
            }
        }
    }
}
