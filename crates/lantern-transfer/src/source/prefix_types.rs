//! The types that releases up to format 3 may have given a column before several files grew.
//!
//! Their input was a prefix of each file, with at least its first record. So an earlier type of a
//! cell fits its own file up to its line, and the first record of every file.

use std::collections::{BTreeMap, BTreeSet};

use super::{ColumnType, ColumnTypes, PreviousValues, inference::TableInference, tokenizer::Row};

/// For each column of one file, its possible types, each with the last line up to which it fits.
#[derive(Clone, Default)]
pub(super) struct PrefixTypes {
    columns: Vec<ColumnPrefixes>,
}

#[derive(Clone)]
struct ColumnPrefixes {
    name: String,
    last_lines: BTreeMap<ColumnType, u64>,
}

impl ColumnPrefixes {
    /// Returns whether `column_type` fits a prefix that has a value. Only the others fit `String`.
    fn fits_first_value(&self, column_type: ColumnType) -> bool {
        self.last_lines.get(&column_type) > self.last_lines.get(&ColumnType::String)
    }
}

/// Finds the [`PrefixTypes`] of one file.
pub(super) struct PrefixInference {
    inference: TableInference,
    column_indexes: Vec<usize>,
    pub(super) types: PrefixTypes,
}

impl PrefixInference {
    pub(super) fn new(legacy_inference: &TableInference, names: &[String], delimiter: u8) -> Self {
        let mut inference = legacy_inference.copy_rules();
        let column_indexes =
            names.iter().map(|name| inference.add_column(name, &[], delimiter).1).collect();
        let columns = (names.iter())
            .map(|name| ColumnPrefixes { name: name.clone(), last_lines: BTreeMap::new() })
            .collect();
        Self { inference, column_indexes, types: PrefixTypes { columns } }
    }

    pub(super) fn observe_row(&mut self, row: &Row) {
        for (index, cell) in self.column_indexes.iter().zip(row.iterate_cells()) {
            self.inference.observe_cell(*index, cell, "", row.line);
        }
        for (index, column) in self.column_indexes.iter().zip(&mut self.types.columns) {
            let types = self.inference.list_possible_types(*index);
            column.last_lines.extend(types.map(|column_type| (column_type, row.line)));
        }
    }
}

/// Keeps the types that the prefixes of all `files` can give together, except for `final_types`.
pub(super) fn retain_earlier_types(files: Vec<&mut PrefixTypes>, final_types: &ColumnTypes) {
    let mut columns_by_name = BTreeMap::<_, Vec<_>>::new();
    for file in files {
        for column in &mut file.columns {
            columns_by_name.entry(column.name.clone()).or_default().push(column);
        }
    }
    for (name, columns) in columns_by_name {
        let final_type = final_types[&name];
        let is_earlier_type = |column_type: &ColumnType| {
            // While `final_type` fits, no later type in the order of preference is chosen.
            let can_be_chosen = *column_type == ColumnType::String
                || (TableInference::is_legacy_type_preferred(*column_type, final_type)
                    && columns.iter().any(|column| column.fits_first_value(*column_type)));
            *column_type != final_type
                && can_be_chosen
                && columns.iter().all(|column| column.last_lines.contains_key(column_type))
        };
        let types =
            BTreeSet::from_iter(columns[0].last_lines.keys().copied().filter(is_earlier_type));
        for column in columns {
            column.last_lines.retain(|column_type, _| types.contains(column_type));
        }
    }
}

impl PrefixTypes {
    /// Returns the value of each cell of `row` under each of its earlier types, in column order.
    pub(super) fn parse_values(&self, row: &Row) -> PreviousValues {
        let mut values = Vec::new();
        for (ColumnPrefixes { name, last_lines }, cell) in
            self.columns.iter().zip(row.iterate_cells())
        {
            for (column_type, _) in last_lines.iter().filter(|(_, line)| row.line <= **line) {
                if let Ok(text) = str::from_utf8(cell.bytes)
                    && let Ok(value) = column_type.parse_cell(name, text)
                {
                    values.push((name.clone(), value));
                }
            }
        }
        values.dedup();
        values
    }
}
