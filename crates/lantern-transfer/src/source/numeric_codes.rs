//! Codes that are spelled like numbers or dates, such as the arXiv id 2301.10000, the versions 1.10
//! and 2024.1.5, and the address 10.100.200.101. A conversion would lose their text.

use std::collections::BTreeSet;

use super::{
    ColumnType,
    column_type::is_missing_value,
    literal::{is_tuple, split_at_strings},
    number::{is_exact, is_infinity},
};

/// What the spellings of a column's cells say about their meaning. A field named `*_cell` describes
/// the first such cell.
#[derive(Default)]
pub(super) struct NumberSpellings {
    /// A number or an array with a spelling that a number would lose.
    lossy_cell: Option<String>,
    /// The same in a struct of DuckDB, which quotes no string of digits.
    lossy_struct_cell: Option<String>,
    /// `[555 1234]`: two integers of NumPy, or one string of DuckDB.
    spaced_list_cell: Option<String>,
    /// Whether a list pads its elements to one width, as only NumPy does.
    has_padded_list: bool,
    /// The distinct lengths of the numbers before and after their point.
    integer_lengths: BTreeSet<usize>,
    fraction_lengths: BTreeSet<usize>,
    /// A cell with a decimal or a group separator.
    separated_cell: Option<String>,
    /// Three numbers with points, other than in `31.12.2026`.
    version_cell: Option<String>,
    /// `2026-03-04 14:00-15:30`: a time with an offset, or a range of times.
    time_range_cell: Option<String>,
    /// `[INFO]` or `{3F2504E0-4F89-11D3-9A0C-0305E82C3301}`: an array of one string, or text.
    enclosed_text_cell: Option<String>,
    /// Whether a cell has anything but such enclosed text or `[]`, which may enclose an empty text.
    has_other_array: bool,
    /// `{NaN,0.5}` or `[inf 0.5]`, which of the inferred types only `string-array` can parse.
    non_finite_cell: Option<String>,
    /// Whether an array has an element that is not a number, whether finite or not.
    has_text_element: bool,
    /// Whether a value has a sign or a group separator, which codes do not have.
    has_quantity: bool,
    has_point: bool,
    has_comma: bool,
    /// Whether a cell has a tuple, which `string-array` cannot parse.
    has_tuple: bool,
}

impl NumberSpellings {
    pub(super) fn observe_cell(&mut self, text: &str, describe_cell: impl Fn() -> String) {
        let record_cell = |cell: &mut Option<String>, is_match: bool| {
            if is_match {
                cell.get_or_insert_with(&describe_cell);
            }
        };
        let has_only_digits = |text: &str, separator| {
            text.bytes().all(|byte| byte == separator || byte.is_ascii_digit())
        };
        let is_enclosed_text = text.len() > 2
            && text.starts_with(['[', '{'])
            && !text[1..].contains([',', '"', '\'', '[', '{']);
        self.has_other_array |= !is_enclosed_text && text != "[]";
        record_cell(&mut self.enclosed_text_cell, is_enclosed_text);
        let mut separators: &[char] = &[];
        if text.starts_with(['[', '{']) || is_tuple(text) {
            separators = &['[', ']', '{', '}', '(', ')', ',', ' '];
            self.has_tuple |= text.contains('(');
            if !self.has_text_element {
                let words = text.split(separators).flat_map(str::split_whitespace);
                for word in words.filter(|word| word.parse::<serde_json::Number>().is_err()) {
                    let is_non_finite = is_infinity(word) || word.eq_ignore_ascii_case("nan");
                    self.has_text_element |= !is_non_finite && !is_missing_value(word);
                    record_cell(&mut self.non_finite_cell, is_non_finite);
                }
            }
            let elements = text.trim_matches(['[', ']']);
            self.has_padded_list |= elements.starts_with(' ') || elements.contains("  ");
            record_cell(
                &mut self.spaced_list_cell,
                has_only_digits(elements, b' ') && elements.trim().contains(' '),
            );
            // Without a key or a comma, nested lists are a matrix of NumPy.
            let has_nested_spaced_list = text.contains([':', ','])
                && split_at_strings(text)
                    .flat_map(|unquoted_text| unquoted_text.split('[').skip(1))
                    .filter_map(|list| Some(list.split_once(']')?.0.trim()))
                    .any(|elements| has_only_digits(elements, b' ') && elements.contains(' '));
            record_cell(
                &mut self.lossy_struct_cell,
                has_nested_spaced_list || text.split("': ").skip(1).any(starts_with_code),
            );
        } else {
            self.has_point |= text.contains('.');
            self.has_comma |= text.contains(',');
            let magnitude = text.trim_start_matches(['-', '\u{2212}']);
            record_cell(
                &mut self.separated_cell,
                magnitude.contains(['.', ',', ' ', '\'']) || !magnitude.is_ascii(),
            );
            let is_version = has_only_digits(text, b'.')
                && text.split('.').count() == 3
                && !text.split('.').map(str::len).eq([2, 2, 4]);
            record_cell(&mut self.version_cell, is_version);
            let is_time_range = text.rsplit_once('-').is_some_and(|(start, end)| {
                let time = start.trim_end().rsplit(' ').next().unwrap_or_default();
                // `14:00 -0500` is an offset.
                let is_offset = start.ends_with(' ') && !end.contains(':');
                has_only_digits(time, b':') && time.split(':').count() == 2 && !is_offset
            });
            record_cell(&mut self.time_range_cell, is_time_range);
        }
        let numbers = text.split(separators).filter(|number| !matches!(*number, "" | "NULL"));
        self.has_quantity = self.has_quantity || !numbers.clone().all(is_unsigned_number);
        if self.has_quantity {
            return;
        }
        for number in numbers {
            record_cell(&mut self.lossy_cell, is_numeric_code(number));
            let (integer, fraction) = number.split_once('.').unwrap_or((number, ""));
            self.integer_lengths.insert(integer.len());
            self.fraction_lengths.insert(fraction.len());
        }
    }

    /// Returns a cell with NaN or an infinity, if all elements of the column's arrays are numbers.
    pub(super) fn find_non_finite_cell(&self) -> Option<&str> {
        self.non_finite_cell.as_deref().filter(|_| !self.has_text_element)
    }

    /// Returns a cell that may be a code although it fits `column_type`, and the type that keeps its
    /// text. Locales with a decimal comma separate cells by semicolons.
    pub(super) fn find_ambiguous_cell(
        &self,
        column_type: ColumnType,
        is_semicolon_separated: bool,
    ) -> Option<(&str, ColumnType)> {
        use ColumnType::{
            DateDmy, DateMdy, DecimalComma, Json, Number, NumberArray, Python, StringArray,
        };
        // A DECIMAL column has one scale. An arXiv id has one width, and a version has no fixed scale.
        let is_decimal = self.integer_lengths.len() > 1
            && self.fraction_lengths.len() == 1
            && !self.fraction_lengths.contains(&0);
        let lossy_cell = if is_decimal { &None } else { &self.lossy_cell };
        let (cell, text_type) = match column_type {
            Number if !self.has_point && self.separated_cell.is_some() => {
                (&self.separated_cell, ColumnType::String)
            }
            Number => (lossy_cell, ColumnType::String),
            DecimalComma if !(self.has_comma && is_semicolon_separated) => {
                (&self.separated_cell, ColumnType::String)
            }
            DateDmy | DateMdy if self.time_range_cell.is_some() => {
                (&self.time_range_cell, ColumnType::String)
            }
            StringArray if !self.has_other_array => (&self.enclosed_text_cell, ColumnType::String),
            DateDmy | DateMdy => (&self.version_cell, ColumnType::String),
            Python if self.lossy_struct_cell.is_some() => {
                (&self.lossy_struct_cell, ColumnType::String)
            }
            Python if self.spaced_list_cell.is_some() && !self.has_padded_list => {
                (&self.spaced_list_cell, StringArray)
            }
            Python if self.has_tuple => (lossy_cell, ColumnType::String),
            Json | Python | NumberArray => (lossy_cell, StringArray),
            _ => return None,
        };
        Some((cell.as_deref()?, text_type))
    }
}

fn is_unsigned_number(text: &str) -> bool {
    text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'.' | b'e' | b'E'))
}

/// Returns whether the value at the start of `text` is a numeric code, or a list with one.
fn starts_with_code(text: &str) -> bool {
    let terminators: &[char] =
        if text.starts_with(['[', '(']) { &['\'', '}'] } else { &[',', '}'] };
    let value = text.split(terminators).next().unwrap_or_default();
    // `01234`, `inf` and an integer beyond 64 bits would be strings beside the numbers of other rows.
    if value.parse::<f64>().is_ok_and(|float| !float.is_nan())
        && !value.parse().is_ok_and(|number| is_exact(&number, value))
    {
        return true;
    }
    let mut elements = value.split(['[', ']', '(', ')', ',']).map(str::trim);
    elements.any(|element| {
        is_unsigned_number(element)
            && is_numeric_code(element)
            && element.parse::<serde_json::Number>().is_ok()
    })
}

/// Returns whether `text` has a spelling that no program gives a float, as in "1.10" or "12E45".
pub(super) fn is_numeric_code(text: &str) -> bool {
    match text.split_once(['e', 'E']) {
        Some((mantissa, exponent)) => !mantissa.contains('.') && !exponent.starts_with(['+', '-']),
        None => text.contains('.') && text.ends_with('0') && !text.ends_with(".0"),
    }
}
