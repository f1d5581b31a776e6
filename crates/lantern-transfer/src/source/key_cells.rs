//! The check that the text in a key column of a CSV file is the id that its writer held.
//!
//! A key keeps its text. But R and MySQL write a missing id as `NA` and `NULL`, which would merge
//! records. pandas, R and spreadsheets write integers as `2.0`, `1e+05` and `1,234`, which would
//! match no other spelling of that id.

use anyhow::{Result, bail};
use lantern_api::abbreviate_text;

use super::{ColumnType, column_type::is_missing_value, tokenizer::Row};

pub(super) struct KeyColumn {
    name: String,
    index: usize,
    /// The line and the text of the first cell that may be a missing value.
    missing_cell: Option<(u64, String)>,
    /// The line and the text of the first integer that is not written as its digits.
    formatted_cell: Option<(u64, String)>,
    has_only_integers: bool,
}

impl KeyColumn {
    pub(super) fn new(name: &str, index: usize) -> Self {
        let name = name.to_owned();
        Self { name, index, missing_cell: None, formatted_cell: None, has_only_integers: true }
    }

    pub(super) fn observe_row(&mut self, row: &Row) {
        let Some(cell) = row.iterate_cells().nth(self.index) else { return };
        let text = str::from_utf8(cell.bytes).unwrap_or_default();
        let copy_cell = || (row.line, abbreviate_text(text));
        let is_integer = |number_type: ColumnType| {
            let number = number_type.parse_value(text).and_then(|value| value.as_f64());
            number.is_some_and(|number| number.fract() == 0.0)
        };
        if !cell.is_quoted && !text.is_empty() && is_missing_value(text) {
            self.missing_cell.get_or_insert_with(copy_cell);
        } else if self.has_only_integers
            && !text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit())
        {
            self.has_only_integers =
                is_integer(ColumnType::Number) || is_integer(ColumnType::DecimalComma);
            self.formatted_cell.get_or_insert_with(copy_cell);
        }
    }

    pub(super) fn check_cells(&self) -> Result<()> {
        let name = &self.name;
        if let Some((line, text)) = &self.missing_cell {
            bail!(
                "line {line}: {text:?} in key column {name:?} is either text or a missing value; \
                 pass --column-type \"{name}=string\" if it is text, or else empty such cells"
            );
        }
        if let Some((line, text)) = self.formatted_cell.as_ref().filter(|_| self.has_only_integers)
        {
            bail!(
                "line {line}: {text:?} in key column {name:?} is either text or a formatted integer; \
                 pass --column-type \"{name}=string\" if it is text, or else write the column as \
                 plain digits"
            );
        }
        Ok(())
    }
}
