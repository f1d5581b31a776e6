//! The types of columns, and the conversion of a cell's text to a value of one.

use std::{collections::BTreeMap, fmt};

use anyhow::{Context, Result};
use chrono::{DateTime, Datelike, NaiveDate, NaiveTime, SecondsFormat};
use clap::ValueEnum;
use lantern_api::abbreviate_text;
use serde_json::Value;

use super::{
    json_text::{check_numbers, has_large_number},
    literal::{parse_python_literal, parse_sql_array},
    number::{is_exact, parse_number, remove_number_format},
};

/// What spreadsheets and data-frame libraries write for a missing number or date.
const MISSING_VALUE_MARKERS: &[&str] = &[
    "na", "n/a", "<na>", "nan", "nat", "null", "none", "-", "#n/a", "#div/0!", "#name?", "#null!",
    "#num!", "#ref!", "#value!",
];
const UNAMBIGUOUS_DATE_FORMATS: [&str; 8] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y.%m.%d",
    "%d %B %Y",
    "%d-%B-%Y",
    "%B %d, %Y",
    "%B %d %Y",
    "%A, %d %B %Y",
];
const TIME_FORMATS: [&str; 4] = ["%H:%M:%S%.f", "%H:%M", "%I:%M:%S %p", "%I:%M %p"];

pub(super) type ColumnTypes = BTreeMap<String, ColumnType>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum)]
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
    /// An array or an object; with `--column-type`, any JSON value.
    Json,
    /// `['a', 'b']`, `['a' 'b']`, `('a',)` or `{'a': True}`.
    Python,
    /// `{1,2}`
    NumberArray,
    /// `{t,f}`
    BooleanArray,
    /// `{staff,"lab a"}` or `[staff, lab a]`.
    StringArray,
    /// The bytes of a binary Parquet column, as hexadecimal digits.
    Hex,
    /// The column is not imported.
    Skip,
    /// The text of a declared vector, which is decoded as in any other format.
    #[value(hide = true)]
    Vector,
}

impl fmt::Display for ColumnType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(self.to_possible_value().unwrap_or_default().get_name())
    }
}

impl ColumnType {
    /// Parses a cell of the column `name`. Returns `None` for a missing value.
    pub(super) fn parse_cell(self, name: &str, text: &str) -> Result<Option<Value>> {
        match self {
            Self::String => Ok((!text.is_empty()).then(|| text.into())),
            _ if self == Self::Skip || is_missing_value(text.trim()) => Ok(None),
            _ => {
                let describe_error = || {
                    format!(
                        "{:?} cannot be stored as type {self}; correct the value, or pass \
                         --column-type \"{name}=string\"",
                        abbreviate_text(text)
                    )
                };
                let value = self.parse_formatted_value(text.trim()).with_context(describe_error)?;
                if self == Self::Json && has_large_number(std::iter::once(&value)) {
                    check_numbers(text).with_context(describe_error)?;
                }
                Ok(Some(value))
            }
        }
    }

    fn parse_formatted_value(self, text: &str) -> Option<Value> {
        self.parse_value(text).or_else(|| match self {
            Self::Number | Self::DecimalComma => self.parse_value(&remove_number_format(text)),
            _ => None,
        })
    }

    pub(super) fn parse_value(self, text: &str) -> Option<Value> {
        match self {
            Self::String | Self::Hex | Self::Vector => Some(text.into()),
            Self::Skip => None,
            Self::Boolean => match text.to_ascii_lowercase().as_str() {
                "true" | "t" | "yes" | "y" | "1" => Some(true.into()),
                "false" | "f" | "no" | "n" | "0" => Some(false.into()),
                _ => None,
            },
            Self::Number => parse_number(text, '.', ',').map(Value::from),
            Self::DecimalComma => parse_number(text, ',', '.').map(Value::from),
            Self::DateDmy => parse_date_time(text, ["%d/%m/%Y", "%d.%m.%Y", "%d-%m-%Y"]),
            Self::DateMdy => parse_date_time(text, ["%m/%d/%Y", "%m-%d-%Y"]),
            Self::Json => lantern_api::parse_json(text.as_bytes()).ok(),
            Self::Python => parse_python_literal(text),
            Self::NumberArray => parse_sql_array(text, |element, is_quoted| {
                if !is_quoted && element.eq_ignore_ascii_case("nan") {
                    return Some(Value::Null);
                }
                let number = element.parse().ok()?;
                (!is_quoted && is_exact(&number, element)).then_some(number.into())
            }),
            Self::BooleanArray => parse_sql_array(text, |element, is_quoted| {
                Self::Boolean.infer_value(element).filter(|_| !is_quoted)
            }),
            Self::StringArray => parse_sql_array(text, |element, _| Some(element.into())),
        }
    }

    /// Like [`Self::parse_value`], but without the conversions that only `--column-type` selects:
    /// rounding a number, reading a code such as `F` or `1` as a boolean, reading `{k=1}`, which
    /// may be a map of DuckDB, as an array, and reading the word in `{NaN}` as null.
    pub(super) fn infer_value(self, text: &str) -> Option<Value> {
        let is_word = |word: &str| word.eq_ignore_ascii_case(text) || word[..1] == *text;
        match self {
            Self::Boolean if !is_word("true") && !is_word("false") => return None,
            Self::Json if !text.starts_with(['[', '{']) => return None,
            Self::NumberArray if text.to_ascii_lowercase().contains("nan") => return None,
            Self::StringArray
                if text.starts_with('{') && text.split([',', '"']).next()?.contains('=') =>
            {
                return None;
            }
            _ => {}
        }
        (self.parse_value(text))
            .filter(|value| value.as_number().is_none_or(|number| is_exact(number, text)))
    }
}

pub(super) fn is_missing_value(text: &str) -> bool {
    text.is_empty() || MISSING_VALUE_MARKERS.iter().any(|marker| marker.eq_ignore_ascii_case(text))
}

fn parse_date_time<const N: usize>(text: &str, numeric_formats: [&str; N]) -> Option<Value> {
    let format_instant =
        |instant: DateTime<_>| instant.to_rfc3339_opts(SecondsFormat::AutoSi, true);
    // A fast path for RFC 3339, also with the offset in hours that databases write.
    if let Ok(instant) = DateTime::parse_from_rfc3339(text)
        .or_else(|_| DateTime::parse_from_rfc3339(&[text, ":00"].concat()))
    {
        return Some(format_instant(instant).into());
    }
    let (date, remainder) = (UNAMBIGUOUS_DATE_FORMATS.iter().chain(&numeric_formats))
        .filter_map(|format| NaiveDate::parse_and_remainder(text, format).ok())
        .find(|(date, _)| (1000..=9999).contains(&date.year()))?;
    if remainder.is_empty() {
        return Some(date.to_string().into());
    }
    let time_text = remainder.strip_prefix([' ', 'T'])?;
    let timestamp = TIME_FORMATS.iter().find_map(|format| {
        let (time, offset) = NaiveTime::parse_and_remainder(time_text, format).ok()?;
        let offset = match offset.trim_start() {
            "" => return Some(format!("{date}T{time}")),
            "UTC" | "GMT" => "Z",
            offset => offset,
        };
        let mut parsed = chrono::format::Parsed::new();
        chrono::format::parse(&mut parsed, offset, chrono::format::StrftimeItems::new("%#z"))
            .ok()?;
        date.and_time(time)
            .and_local_timezone(parsed.to_fixed_offset().ok()?)
            .single()
            .map(format_instant)
    });
    timestamp.map(Value::from)
}
