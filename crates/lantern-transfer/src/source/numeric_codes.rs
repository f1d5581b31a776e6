//! Codes that are spelled like numbers, such as the arXiv id 2301.10000 and the version 1.10.
//!
//! A number would lose their trailing zeros. A program that formats quantities, such as the price
//! 19.90, writes such zeros too, but it pads every fraction of the column to one length.

/// What the spellings of a column's numbers say about their meaning.
#[derive(Default)]
pub(super) struct NumberSpellings {
    /// The first cell with a spelling that a number would lose.
    lossy_cell: Option<String>,
    /// Whether a value has a sign or a group separator, which codes do not have.
    has_quantity: bool,
    /// Whether a value is not 4 digits, a point, and 4 or 5 digits.
    has_non_arxiv_value: bool,
    first_fraction_length: Option<usize>,
    has_irregular_format: bool,
}

impl NumberSpellings {
    /// Observes a cell that holds a number or an array of numbers.
    pub(super) fn observe_cell(&mut self, text: &str, describe_cell: impl Fn() -> String) {
        let separators: &[char] =
            if text.starts_with(['[', '{']) { &['[', ']', '{', '}', ',', ' '] } else { &[] };
        for number in text.split(separators).filter(|number| !matches!(*number, "" | "NULL")) {
            self.has_quantity |=
                !number.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E'));
            if self.has_quantity {
                return;
            }
            let lengths =
                number.split_once('.').map(|(integer, fraction)| (integer.len(), fraction.len()));
            self.has_non_arxiv_value |= !matches!(lengths, Some((4, 4 | 5)));
            self.has_irregular_format |= match lengths {
                Some((_, length)) => length != *self.first_fraction_length.get_or_insert(length),
                None => is_numeric_code(number),
            };
            if is_numeric_code(number) {
                self.lossy_cell.get_or_insert_with(&describe_cell);
            }
        }
    }

    /// Returns a cell that loses digits as a number, unless the column surely holds quantities.
    pub(super) fn get_lossy_cell(&self) -> Option<&str> {
        self.lossy_cell.as_deref().filter(|_| !self.has_quantity)
    }

    /// Returns whether a number format explains the trailing zeros.
    pub(super) fn has_padded_fractions(&self) -> bool {
        self.has_non_arxiv_value && !self.has_irregular_format
    }
}

/// Returns whether `text` has a spelling that no program gives a float, as in "1.10" or "12E45".
pub(super) fn is_numeric_code(text: &str) -> bool {
    match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => !mantissa.contains('.') && !exponent.starts_with(['+', '-']),
        None => text.contains('.') && text.ends_with('0') && !text.ends_with(".0"),
    }
}
