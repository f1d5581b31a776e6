//! The keys of the edges in a CSV file that can also hold rows.
//!
//! In a row, `source`, `label` and `target` are fields, which have the type of their column. In an
//! edge they are keys, which keep their text. So each record decides how these cells are read.

use super::{InputFile, tokenizer::Row};
use crate::{ImportArguments, batch::EDGE_KEYS};

#[derive(Clone, Default)]
pub(super) struct EdgeCells {
    id_index: Option<usize>,
    /// The columns in which an edge has a value.
    required_indexes: Vec<usize>,
    /// The columns of the keys that have no `--column-type`.
    key_indexes: Vec<usize>,
}

impl EdgeCells {
    /// Has no key columns if no record of `file` can be an edge.
    pub(super) fn new(
        column_names: &[String],
        file: &InputFile,
        arguments: &ImportArguments,
    ) -> Self {
        let find_column = |key: &str| {
            let index = column_names.iter().position(|name| name.eq_ignore_ascii_case(key))?;
            Some((index, arguments.find_type_flag(key)))
        };
        let has_partition =
            |key: &str| file.partitions.iter().any(|(name, _)| name.eq_ignore_ascii_case(key));
        if has_partition(arguments.get_id_key()) {
            return Self::default();
        }
        let id_column = find_column(arguments.get_id_key())
            .filter(|(_, flag)| *flag != Some(super::ColumnType::Skip));
        let mut cells = Self { id_index: id_column.map(|(index, _)| index), ..Self::default() };
        // With `--generate-ids`, a record without any label is a row.
        let needs_label = arguments.generate_ids && arguments.label.is_none();
        for key in EDGE_KEYS {
            let is_required = !has_partition(key) && (key != "label" || needs_label);
            match find_column(key) {
                Some((index, flag)) => {
                    cells.required_indexes.extend(is_required.then_some(index));
                    cells.key_indexes.extend(flag.is_none().then_some(index));
                }
                None if is_required => return Self::default(),
                None => {}
            }
        }
        cells
    }

    pub(super) fn list_key_columns(&self) -> &[usize] {
        &self.key_indexes
    }

    /// Returns the indexes of the cells of `row` that are keys of an edge.
    pub(super) fn list_key_cells(&self, row: &Row) -> &[usize] {
        let has_value = |index: usize| {
            row.iterate_cells().nth(index).is_some_and(|cell| !cell.bytes.is_empty())
        };
        let is_edge = !self.key_indexes.is_empty()
            && !self.id_index.is_some_and(has_value)
            && self.required_indexes.iter().copied().all(has_value);
        if is_edge { &self.key_indexes } else { &[] }
    }
}
