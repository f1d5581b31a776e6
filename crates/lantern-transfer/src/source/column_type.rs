//! The types of CSV columns.
//!
//! A column has a type other than string only if every cell has it, so one column never mixes
//! 12345 with "01234". Two types that both fit, with different values, are an error.

use std::fmt;

use anyhow::{Context, Result, bail};
use chrono::{Datelike, NaiveDate, NaiveTime};
use clap::ValueEnum;
use lantern_api::abbreviate_text;
use serde_json::{Number, Value};

/// What spreadsheets and data-frame libraries write for a missing number or date.
const MISSING_VALUE_MARKERS: [&str; 7] = ["na", "n/a", "#n/a", "nan", "null", "none", "-"];
const UNAMBIGUOUS_DATE_FORMATS: [&str; 7] =
    ["%Y-%m-%d", "%Y/%m/%d", "%Y.%m.%d", "%d %B %Y", "%d-%B-%Y", "%B %d, %Y", "%B %d %Y"];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub(crate) enum ColumnType {
    String,
    Boolean,
    /// 1,234.5
    Number,
    /// 1.234,5
    DecimalComma,
    /// 31/12/2026 and unambiguous spellings, stored as 2026-12-31 so that filters can compare them.
    DateDmy,
    /// 12/31/2026, likewise.
    DateMdy,
    /// An array or an object.
    Json,
    /// Numbers, with or without brackets, or base64.
    #[value(hide = true)]
    Vector,
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().unwrap_or_default().get_name())
    }
}

impl ColumnType {
    /// Returns `None` for a missing value.
    pub(super) fn parse_cell(self, text: &str) -> Result<Option<Value>> {
        if text.is_empty() || (self != Self::String && is_missing_value(text)) {
            return Ok(None);
        }
        let value = self.parse_value(text);
        value
            .map(Some)
            .with_context(|| format!("{:?} is not of type {self}", abbreviate_text(text)))
    }

    fn parse_value(self, text: &str) -> Option<Value> {
        match self {
            Self::String => Some(text.into()),
            Self::Boolean => text.to_ascii_lowercase().parse::<bool>().ok().map(Value::from),
            Self::Number => parse_number(text, '.', ','),
            Self::DecimalComma => parse_number(text, ',', '.'),
            Self::DateDmy => parse_date_time(text, ["%d/%m/%Y", "%d.%m.%Y", "%d-%m-%Y"]),
            Self::DateMdy => parse_date_time(text, ["%m/%d/%Y", "%m-%d-%Y"]),
            Self::Json => text.starts_with(['[', '{']).then(|| serde_json::from_str(text).ok())?,
            Self::Vector if text.contains([',', ' ', '[']) => (text.trim_matches(['[', ']']))
                .split(|character: char| character == ',' || character.is_whitespace())
                .filter(|element| !element.is_empty())
                .map(|element| element.parse().ok().and_then(Number::from_f64))
                .collect::<Option<Value>>(),
            Self::Vector => Some(text.into()),
        }
    }
}

fn is_missing_value(text: &str) -> bool {
    MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
}

/// Follows JSON's grammar, so codes such as "007" and "+4930" are not numbers.
fn parse_number(text: &str, decimal_separator: char, group_separator: char) -> Option<Value> {
    let text = text.replacen('\u{2212}', "-", 1);
    let (integer, fraction) = text.split_once(decimal_separator).unzip();
    let groups: Vec<&str> = integer
        .unwrap_or(&text)
        .split([group_separator, ' ', '\u{a0}', '\u{202f}', '\''])
        .collect();
    let is_grouped_correctly = groups.len() == 1
        || ((1..=3).contains(&groups[0].trim_start_matches('-').len())
            && groups[1..].iter().all(|group| group.len() == 3));
    let canonical =
        groups.concat() + &fraction.map(|digits| format!(".{digits}")).unwrap_or_default();
    let number: Number = canonical.parse().ok().filter(|_| is_grouped_correctly)?;
    // An integer beyond 64 bits would be rounded.
    (!number.is_f64() || canonical.contains(['.', 'e', 'E'])).then_some(number.into())
}

fn parse_date_time<const N: usize>(text: &str, numeric_formats: [&str; N]) -> Option<Value> {
    let (date, rest) = (UNAMBIGUOUS_DATE_FORMATS.iter().chain(&numeric_formats))
        .filter_map(|format| NaiveDate::parse_and_remainder(text, format).ok())
        .find(|(date, _)| (1000..=9999).contains(&date.year()))?;
    if rest.is_empty() {
        return Some(date.to_string().into());
    }
    let time_text = rest.strip_prefix([' ', 'T'])?;
    let time =
        TIME_FORMATS.iter().find_map(|format| NaiveTime::parse_from_str(time_text, format).ok())?;
    Some(format!("{date}T{time}").into())
}

/// Narrows the types that fit all cells of a column.
pub(super) struct TypeInference {
    candidates: Vec<ColumnType>,
    is_fixed: bool,
    has_value: bool,
    /// The first cell on which the candidates disagree, with its line.
    ambiguous_cell: Option<(u64, String)>,
    /// The cell that left no candidate, with its line.
    untyped_cell: Option<(u64, String)>,
    /// The count of cells with digits and no letters, minus the count of the others.
    numeric_surplus: i64,
}

impl TypeInference {
    pub(super) fn new(known_type: Option<ColumnType>) -> Self {
        use ColumnType::*;
        let inferred_types = vec![Boolean, Number, DecimalComma, DateDmy, DateMdy, Json];
        Self {
            candidates: known_type.map_or(inferred_types, |known_type| vec![known_type]),
            is_fixed: known_type.is_some(),
            has_value: known_type.is_some(),
            ambiguous_cell: None,
            untyped_cell: None,
            numeric_surplus: 0,
        }
    }

    pub(super) fn observe_cell(&mut self, line: u64, cell: &[u8]) {
        if self.is_fixed {
            return;
        }
        let text = String::from_utf8_lossy(cell);
        if text.is_empty() || is_missing_value(&text) {
            return;
        }
        self.has_value = true;
        let is_numeric = !text.contains(char::is_alphabetic) && text.contains(char::is_numeric);
        self.numeric_surplus += if is_numeric { 1 } else { -1 };
        let mut values = Vec::new();
        self.candidates.retain(|candidate| {
            candidate.parse_value(&text).map(|value| values.push(value)).is_some()
        });
        if self.ambiguous_cell.is_none() && values.iter().any(|value| *value != values[0]) {
            self.ambiguous_cell = Some((line, text.into_owned()));
        } else if self.candidates.is_empty() && self.untyped_cell.is_none() {
            self.untyped_cell = Some((line, text.into_owned()));
        }
    }

    /// Explains why a column that mostly holds numbers or dates is stored as strings.
    pub(super) fn create_warning(&self, name: &str) -> Option<String> {
        let (line, text) = self.untyped_cell.as_ref().filter(|_| self.numeric_surplus > 0)?;
        Some(format!(
            "line {line}: {:?} is not a plain number or date, so the column {name:?} is stored as \
             strings; correct the file, or confirm with --column-type \"{name}=string\"",
            abbreviate_text(text)
        ))
    }

    pub(super) fn resolve_type(self, name: &str, delimiter: u8) -> Result<ColumnType> {
        match (self.candidates.as_slice(), self.ambiguous_cell) {
            // Locales with a decimal comma do not separate cells by commas.
            ([ColumnType::Number, _], Some((_, text)))
                if delimiter == b',' && !text.contains(',') =>
            {
                Ok(ColumnType::Number)
            }
            ([first, second], Some((line, text))) => bail!(
                "line {line}: {text:?} in column {name:?} is ambiguous; pass --column-type \
                 \"{name}={first}\" or \"{name}={second}\""
            ),
            ([first, ..], _) if self.has_value => Ok(*first),
            _ => Ok(ColumnType::String),
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn parse_column(cells: &[&str], delimiter: u8) -> Result<Value> {
        let mut inference = TypeInference::new(None);
        cells.iter().for_each(|cell| inference.observe_cell(2, cell.as_bytes()));
        let column_type = inference.resolve_type("c", delimiter)?;
        cells.iter().map(|cell| column_type.parse_cell(cell)).collect()
    }

    #[test]
    fn a_column_has_the_type_of_all_its_cells() {
        for (cells, delimiter, expected) in [
            (
                &["1", "", "N/A", "9007199254740993"][..],
                b',',
                json!([1, null, null, 9007199254740993u64]),
            ),
            (&["12345", "01234"], b',', json!(["12345", "01234"])),
            (&["1", "123456789012345678901"], b',', json!(["1", "123456789012345678901"])),
            (&["1.234", "2"], b',', json!([1.234, 2])),
            (&["1,234.5", "-2"], b',', json!([1234.5, -2])),
            (&["1.234", "0,5"], b';', json!([1234, 0.5])),
            (&["TRUE", "false"], b',', json!([true, false])),
            (&["NA", "DE"], b',', json!(["NA", "DE"])),
            (
                &["01/02/2024", "31/12/2024 5:30 PM"],
                b',',
                json!(["2024-02-01", "2024-12-31T17:30:00"]),
            ),
            (
                &["01/02/2024", "12/31/2024", "Mar 4, 2024"],
                b',',
                json!(["2024-01-02", "2024-12-31", "2024-03-04"]),
            ),
            (&["[\"a\"]", "{}"], b',', json!([["a"], {}])),
        ] {
            assert_eq!(parse_column(cells, delimiter).unwrap(), expected, "{cells:?}");
        }
    }

    #[test]
    fn numbers_that_become_strings_give_a_warning() {
        for (cells, expects_warning) in
            [(["1", "#DIV/0!", "3"], true), (["1", "$2", "$3"], true), (["1", "a", "b"], false)]
        {
            let mut inference = TypeInference::new(None);
            (1..).zip(cells).for_each(|(line, cell)| inference.observe_cell(line, cell.as_bytes()));
            let warning = inference.create_warning("c");
            assert_eq!(warning.is_some_and(|text| text.starts_with("line 2")), expects_warning);
        }
    }

    #[test]
    fn an_ambiguous_column_names_the_line_the_value_and_the_flag() {
        for (cell, delimiter) in [("01/02/2024", b','), ("1.234", b';'), ("1,234", b',')] {
            let message = parse_column(&[cell], delimiter).unwrap_err().to_string();
            assert!(
                ["line 2", cell, "--column-type"].iter().all(|part| message.contains(part)),
                "{message}"
            );
        }
    }
}
