//! Inference of the types of text columns.
//!
//! A column has a type other than string only if every cell in every file has it, so one column
//! never mixes 12345 with "01234". Two types that both fit, with different values, are an error.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use lantern_api::{Schema, abbreviate_text};
use serde_json::Value;

use super::{
    ColumnType::{
        self, Boolean, BooleanArray, DateDmy, DateMdy, DecimalComma, Json, Number, NumberArray,
        Python, StringArray,
    },
    ColumnTypes,
    column_type::is_missing_value,
    number::{is_infinity, remove_number_format},
    numeric_codes::{NumberSpellings, is_numeric_code},
    tokenizer::Cell,
};

/// In order of preference.
const INFERRED_TYPES: [ColumnType; 10] = [
    Boolean,
    Number,
    DecimalComma,
    DateDmy,
    DateMdy,
    Json,
    Python,
    NumberArray,
    BooleanArray,
    StringArray,
];

pub(super) struct TableInference {
    /// The types from `--column-type`, which precede those of keys and declared fields.
    overrides: Vec<(String, ColumnType)>,
    /// The types that the schema gives.
    known_types: Vec<(String, ColumnType)>,
    column_indexes: BTreeMap<String, usize>,
    columns: Vec<ColumnInference>,
    /// Unless some cell is unquoted, quotes do not tell strings from numbers.
    has_unquoted_cell: bool,
}

impl TableInference {
    pub(super) fn new(schema: &Schema, overrides: &[(String, ColumnType)]) -> Self {
        let known_types = (schema.text.keys().map(|name| (name.clone(), ColumnType::String)))
            .chain(schema.vectors.keys().map(|name| (name.clone(), ColumnType::Vector)))
            .collect();
        Self {
            overrides: overrides.to_vec(),
            known_types,
            column_indexes: BTreeMap::new(),
            columns: Vec::new(),
            has_unquoted_cell: false,
        }
    }

    /// Returns the field name and the index of the column `name`. `key_names` and the columns of
    /// known type match in any letter case.
    pub(super) fn add_column(
        &mut self,
        name: &str,
        key_names: &[&str],
        delimiter: u8,
    ) -> (String, usize) {
        let known_column = (self
            .overrides
            .iter()
            .map(|(name, known_type)| (name.as_str(), *known_type)))
        .chain(key_names.iter().map(|name| (*name, ColumnType::String)))
        .chain(self.known_types.iter().map(|(name, known_type)| (name.as_str(), *known_type)))
        .filter(|(known_name, _)| known_name.eq_ignore_ascii_case(name))
        .min_by_key(|(known_name, _)| *known_name != name);
        let (known_name, known_type) = known_column.unzip();
        let name = known_name.unwrap_or(name).to_owned();
        let index = *self.column_indexes.entry(name.clone()).or_insert_with(|| {
            self.columns
                .push(ColumnInference { candidates: INFERRED_TYPES.into(), ..Default::default() });
            self.columns.len() - 1
        });
        let column = &mut self.columns[index];
        column.known_type = column.known_type.or(known_type);
        column.is_comma_separated |= delimiter == b',';
        column.has_non_semicolon_delimiter |= delimiter != b';';
        (name, index)
    }

    pub(super) fn observe_cell(&mut self, index: usize, cell: Cell, file_name: &str, line: u64) {
        self.has_unquoted_cell |= !cell.is_quoted && !cell.bytes.is_empty();
        if self.columns[index].known_type.is_none() {
            self.columns[index].observe_cell(cell, file_name, line);
        }
    }

    pub(super) fn has_known_type(&self, index: usize) -> bool {
        self.columns[index].known_type.is_some()
    }

    /// A value with a dot counts as quoted, so that `version=1.10` does not become 1.1.
    pub(super) fn observe_partition(
        &mut self,
        key: &str,
        value: &str,
        key_names: &[&str],
        file_name: &str,
    ) {
        let (_, index) = self.add_column(key, key_names, b',');
        let cell = Cell { bytes: value.as_bytes(), is_quoted: value.contains('.') };
        self.columns[index].observe_cell(cell, file_name, 1);
    }

    /// Returns the value of a partition in a generated id. No other partition or flag affects it.
    pub(super) fn parse_id_partition(key: &str, text: &str) -> Value {
        let mut inference = Self::new(&Schema::default(), &[]);
        inference.observe_partition(key, text, &[], "");
        let column = &inference.columns[0];
        let column_type = column.candidates.first().filter(|_| column.value_count > 0);
        let value = column_type.and_then(|column_type| column_type.parse_cell(key, text).ok()?);
        value.unwrap_or_else(|| text.into())
    }

    pub(super) fn resolve_types(self) -> Result<ColumnTypes> {
        let (mut column_types, mut errors) = (ColumnTypes::new(), Vec::new());
        for (name, index) in self.column_indexes {
            match self.columns[index].resolve_type(&name, self.has_unquoted_cell) {
                Ok((column_type, warning)) => {
                    warning.inspect(|warning| eprintln!("warning: {warning}"));
                    column_types.insert(name, column_type);
                }
                Err(error) => errors.push(error.to_string()),
            }
        }
        ensure!(errors.is_empty(), errors.join("\n"));
        Ok(column_types)
    }
}

/// Narrows the types that fit all cells of a column. A field named `*_cell` describes the first
/// such cell by its file, line and text.
#[derive(Default)]
struct ColumnInference {
    known_type: Option<ColumnType>,
    candidates: Vec<ColumnType>,
    /// Once no candidate is left: the types that fit all cells without number formats, such as `$5`.
    formatted_candidates: Vec<ColumnType>,
    is_comma_separated: bool,
    has_non_semicolon_delimiter: bool,
    has_ambiguous_comma: bool,
    /// Whether a cell is quoted although a number with its text would not need quotes.
    has_optional_quotes: bool,
    value_count: u64,
    /// The cells with digits and no letters.
    numeric_count: u64,
    /// The cells that one pair of square brackets or braces encloses.
    bracketed_count: u64,
    /// A cell on which two candidates disagree.
    ambiguous_cell: Option<String>,
    number_spellings: NumberSpellings,
    /// The cell that left no candidate.
    untyped_cell: Option<String>,
}

impl ColumnInference {
    fn observe_cell(&mut self, cell: Cell, file_name: &str, line: u64) {
        // The second pass reports a cell that is not UTF-8.
        let text = str::from_utf8(cell.bytes).unwrap_or_default().trim();
        if is_missing_value(text) {
            return;
        }
        let has_optional_quotes = cell.is_quoted && !text.contains([',', ' ']);
        self.has_optional_quotes |= has_optional_quotes;
        self.value_count += 1;
        self.numeric_count +=
            u64::from(!text.contains(char::is_alphabetic) && text.contains(char::is_numeric));
        self.bracketed_count += u64::from(is_enclosed(text));
        let describe_cell = || format!("{file_name}: line {line}: {:?}", abbreviate_text(text));
        if !self.candidates.is_empty() {
            self.number_spellings.observe_cell(text, describe_cell);
        }
        // Python literals include JSON, so the later candidates need not parse a JSON cell.
        match self.candidates.first() {
            None => return self.observe_formatted_number(text),
            Some(Json) if Json.infer_value(text).is_some() => return,
            Some(_) => {}
        }

        let number_types = [Number, DecimalComma]
            .map(|number_type| self.candidates.contains(&number_type).then_some(number_type));
        let (mut first_value, mut is_ambiguous) = (None, false);
        self.candidates.retain(|candidate| {
            let Some(value) = candidate.infer_value(text) else {
                // The second pass reports the cell, so that the other cells do not become strings.
                return matches!(candidate, Number | DecimalComma) && is_infinity(text);
            };
            let loses_digits = value.is_f64() && !text.contains(',') && is_numeric_code(text);
            is_ambiguous |= first_value.as_ref().is_some_and(|first_value| *first_value != value);
            first_value.get_or_insert(value);
            !(loses_digits && has_optional_quotes)
        });
        if self.candidates.is_empty() {
            self.untyped_cell = Some(describe_cell());
            if remove_number_format(text) != text {
                self.formatted_candidates.extend(number_types.into_iter().flatten());
                self.observe_formatted_number(text);
            }
        } else if is_ambiguous {
            self.has_ambiguous_comma |= text.contains(',');
            self.ambiguous_cell.get_or_insert_with(describe_cell);
        }
    }

    fn observe_formatted_number(&mut self, text: &str) {
        (self.formatted_candidates)
            .retain(|candidate| candidate.infer_value(&remove_number_format(text)).is_some());
    }

    /// Returns the type, and a warning if the choice between numbers and strings is uncertain.
    fn resolve_type(
        &self,
        name: &str,
        quotes_mark_strings: bool,
    ) -> Result<(ColumnType, Option<String>)> {
        if self.known_type.is_some() || self.value_count == 0 {
            return Ok((self.known_type.unwrap_or(ColumnType::String), None));
        }
        let has_quoted_string = quotes_mark_strings && self.has_optional_quotes;
        if let (Some(number_type), Some(cell), false) =
            (self.formatted_candidates.first(), &self.untyped_cell, has_quoted_string)
        {
            bail!(
                "{cell} in column {name:?} is either a formatted number or text; pass --column-type \
                 \"{name}={number_type}\" or \"{name}=string\""
            );
        }
        let column_type = match (&self.candidates[..], &self.ambiguous_cell, &self.untyped_cell) {
            ([Boolean | Number | DecimalComma, ..], ..) if has_quoted_string => ColumnType::String,
            // Locales with a decimal comma do not separate cells by commas.
            ([Number, _], Some(_), _) if self.is_comma_separated && !self.has_ambiguous_comma => {
                Number
            }
            ([first @ (Number | DateDmy), second], Some(cell), _) => bail!(
                "{cell} in column {name:?} is ambiguous; pass --column-type \"{name}={first}\" or \
                 \"{name}={second}\""
            ),
            ([first, ..], ..) => *first,
            ([], _, Some(cell)) if self.bracketed_count * 2 > self.value_count => bail!(
                "{cell} is not a valid array or object in the notation of column {name:?}; correct \
                 the value, or pass --column-type \"{name}=string\" or \"{name}=string-array\""
            ),
            ([], _, Some(cell))
                if self.numeric_count * 2 > self.value_count && !has_quoted_string =>
            {
                let warning = format!(
                    "{cell} is not a plain number or date, so the column {name:?} is stored as \
                     strings; correct the file, or choose with --column-type \"{name}=string\" or \
                     \"{name}=number\""
                );
                return Ok((ColumnType::String, Some(warning)));
            }
            ([], ..) => ColumnType::String,
        };
        if let (StringArray, Some(cell)) =
            (column_type, self.number_spellings.find_non_finite_cell())
        {
            bail!(
                "{cell} in column {name:?} is either an array of strings or has a number that is not \
                 finite; pass --column-type \"{name}=string-array\", or \"{name}=number-array\", in \
                 which NaN is null and an infinity is an error"
            );
        }
        match self
            .number_spellings
            .find_ambiguous_cell(column_type, !self.has_non_semicolon_delimiter)
        {
            Some((cell, text_type)) => bail!(
                "{cell} in column {name:?} may be a code, which type {column_type} would change; pass \
                 --column-type \"{name}={text_type}\" to keep its text, or \"{name}={column_type}\""
            ),
            None => Ok((column_type, None)),
        }
    }
}

/// Returns whether the bracket at the start of `text` closes at its end, unlike in `[a] b [c]`.
fn is_enclosed(text: &str) -> bool {
    let mut depth = 0;
    let ([b'[', content @ .., b']'] | [b'{', content @ .., b'}']) = text.as_bytes() else {
        return false;
    };
    // A bracket after a quote may be inside a string.
    content.iter().take_while(|byte| **byte != b'"').all(|byte| {
        depth += i64::from(b"[{".contains(byte)) - i64::from(b"]}".contains(byte));
        depth >= 0
    })
}

/// Returns whether `text` can only be a string, in whichever column it stands. `Infinity` is a number.
pub(super) fn is_plain_text(text: &str) -> bool {
    text.contains(char::is_alphabetic)
        && text.parse::<f64>().is_err()
        && INFERRED_TYPES.iter().all(|column_type| column_type.infer_value(text).is_none())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn infer_type(cells: &[&str], delimiter: u8) -> Result<(ColumnType, Option<String>)> {
        let mut inference = TableInference::new(&Schema::default(), &[]);
        let (_, index) = inference.add_column("c", &[], delimiter);
        for (line, text) in (2..).zip(cells) {
            let cell = Cell { bytes: text.as_bytes(), is_quoted: false };
            inference.observe_cell(index, cell, "a.csv", line);
        }
        inference.columns[index].resolve_type("c", true)
    }

    fn parse_column(cells: &[&str], delimiter: u8) -> Result<Value> {
        let (column_type, _) = infer_type(cells, delimiter)?;
        cells.iter().map(|cell| column_type.parse_cell("c", cell)).collect()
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
            [(["1", "about 2", "3"], true), (["1", "2-5", "3-4"], true), (["1", "a", "b"], false)]
        {
            let (_, warning) = infer_type(&cells, b',').unwrap();
            assert_eq!(
                warning.is_some_and(|text| text.starts_with("a.csv: line 3")),
                expects_warning
            );
        }
    }

    #[test]
    fn trailing_zeros_need_a_column_type() {
        assert_eq!(infer_type(&["1.5", "2.0", "10"], b',').unwrap(), (Number, None));
        let error = infer_type(&["5.25", "19.90", "7"], b',').unwrap_err();
        assert!(error.to_string().starts_with("a.csv: line 3"));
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
