//! The check that the text in a key column of a CSV file is the id that its writer held.
//!
//! A key keeps its text. But R and MySQL write a missing id as `NA` and `NULL`, which would merge
//! records. pandas, R and spreadsheets write integers as `2.0`, `1e+05` and `1,234`, which would
//! match no other spelling of that id.

use std::collections::BTreeSet;

use anyhow::{Result, bail};
use lantern_api::abbreviate_text;

use super::{ColumnType, column_type::is_missing_value, dialect::Dialect, tokenizer::Row};

/// The letter cases in which programs write a missing value. `Na` and `none` are ordinary keys.
const MISSING_KEY_WORDS: [&str; 7] = ["NA", "NaN", "nan", "NaT", "NULL", "null", "None"];

/// The line and the text of the first ambiguous cell of each kind.
#[derive(Default)]
struct AmbiguousCells {
    /// A cell that may be a missing value.
    missing_cell: Option<(u64, String)>,
    /// An integer that is not written as its digits.
    formatted_cell: Option<(u64, String)>,
}

pub(super) struct KeyColumn {
    name: String,
    index: usize,
    /// Locales with a decimal comma do not separate cells by commas.
    is_comma_separated: bool,
    /// Unless some cell of the file is unquoted, quotes do not mark a cell as text.
    has_unquoted_cell: bool,
    has_only_integers: bool,
    /// In an id column, the cells so far that are a missing value in another letter case, such as
    /// `Null`. Each is a key, unless it repeats and would so merge records.
    marker_ids: Option<BTreeSet<String>>,
    all_cells: AmbiguousCells,
    /// The cells that are unquoted, or that need their quotes.
    unmarked_cells: AmbiguousCells,
}

impl KeyColumn {
    pub(super) fn new(name: &str, index: usize, dialect: &Dialect) -> Self {
        Self {
            name: name.to_owned(),
            index,
            is_comma_separated: dialect.delimiter == b',',
            has_unquoted_cell: has_unquoted_cell(&dialect.header),
            has_only_integers: true,
            marker_ids: None,
            all_cells: AmbiguousCells::default(),
            unmarked_cells: AmbiguousCells::default(),
        }
    }

    pub(super) fn mark_as_id(self) -> Self {
        Self { marker_ids: Some(BTreeSet::new()), ..self }
    }

    pub(super) fn observe_row(&mut self, row: &Row) {
        self.has_unquoted_cell = self.has_unquoted_cell || has_unquoted_cell(row);
        let Some(cell) = row.iterate_cells().nth(self.index) else { return };
        let text = str::from_utf8(cell.bytes).unwrap_or_default();
        if text.is_empty() {
            return;
        }
        let copy_cell = || (row.line, abbreviate_text(text));
        let is_integer = |number_type: ColumnType| {
            let number = number_type.parse_value(text).and_then(|value| value.as_f64());
            number.is_some_and(|number| number.fract() == 0.0)
        };
        let is_unmarked = !cell.is_quoted || text.contains([',', ' ']);
        let groups = [Some(&mut self.all_cells), is_unmarked.then_some(&mut self.unmarked_cells)];
        let is_repeated_marker = (self.marker_ids.as_mut())
            .is_some_and(|ids| is_missing_value(text) && !ids.insert(text.to_owned()));
        if is_missing_key(text) || is_repeated_marker {
            for cells in groups.into_iter().flatten() {
                cells.missing_cell.get_or_insert_with(copy_cell);
            }
        } else if self.has_only_integers
            && !text.trim_start_matches('-').bytes().all(|byte| byte.is_ascii_digit())
        {
            self.has_only_integers = is_integer(ColumnType::Number)
                || (!self.is_comma_separated && is_integer(ColumnType::DecimalComma));
            for cells in groups.into_iter().flatten() {
                cells.formatted_cell.get_or_insert_with(copy_cell);
            }
        }
    }

    pub(super) fn check_cells(&self) -> Result<()> {
        let cells = if self.has_unquoted_cell { &self.unmarked_cells } else { &self.all_cells };
        let name = &self.name;
        if let Some((line, text)) = &cells.missing_cell {
            bail!(
                "line {line}: {text:?} in key column {name:?} is either text or a missing value; \
                 pass --column-type \"{name}=string\" if it is text, or else empty such cells"
            );
        }
        if let Some((line, text)) = cells.formatted_cell.as_ref().filter(|_| self.has_only_integers)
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

fn has_unquoted_cell(row: &Row) -> bool {
    row.iterate_cells().any(|cell| !cell.is_quoted && !cell.bytes.is_empty())
}

fn is_missing_key(text: &str) -> bool {
    let is_word = text.bytes().all(|byte| byte.is_ascii_alphabetic());
    if is_word { MISSING_KEY_WORDS.contains(&text) } else { is_missing_value(text) }
}
