//! Detects CSV files that a release up to 0.2.0 has imported under other column types.
//!
//! A legacy id hashes the values of a record under the types that were inferred then, which nothing
//! recorded. If the input has changed a type since, the import finds no legacy id and would store
//! every record again. To refuse that, it computes the ids that records have under other types. An
//! id has 128 bits, so a stored row with one of them is that record, and a refusal is never wrong.
//!
//! The rows of any records may have been deleted, so each record is checked. But only its *unsettled*
//! cells can have had another type: those for which the file, cut off at or after that record, gives
//! another type than the whole input does. A typical file has few. The first cells of each column also
//! count as unsettled, which detects a type that became narrower when records were edited or removed.

use std::collections::VecDeque;

use lantern_api::Fields;
use serde_json::Value;

use super::{ColumnType, Location, column_type::is_missing_value, inference::INFERRED_TYPES};

/// Bounds the lookups for one record. It covers the two extreme readings, and all combinations of 8
/// cells with two values each.
const MAX_READING_COUNT: usize = 2 + 255;

/// How many of the first non-empty cells of each column are checked for a narrower type.
pub(super) const LEADING_CELL_COUNT: usize = 4;

/// The ids that a release up to 0.2.0 may have given a record.
pub(crate) struct RecordIds {
    pub(crate) file_name: String,
    pub(crate) location: Location,
    /// The import overwrites a row that has one of these ids.
    pub(crate) legacy_ids: Vec<String>,
    /// The ids under other column types.
    pub(crate) retyped_ids: Vec<String>,
}

/// Returns copies of `fields` in which some of `cells`, given by name and text, have another type.
/// The first two change every cell, to its narrowest type and to a string, as one stray line does in
/// a table of any width. Of the others, those with the fewest changes come first.
pub(super) fn list_retyped_readings(fields: &Fields, cells: &[(&str, &str)]) -> Vec<Fields> {
    let values = Vec::from_iter(cells.iter().map(|(name, text)| list_values(name, text)));
    let (mut narrowest_reading, mut widest_reading) = (fields.clone(), fields.clone());
    for ((name, text), values) in cells.iter().zip(&values) {
        set_field(&mut narrowest_reading, name, values[0].clone());
        set_field(&mut widest_reading, name, Some((*text).into()));
    }
    let mut readings = vec![narrowest_reading, widest_reading];
    readings.retain(|reading| reading != fields);
    // Each entry has a reading, and the index of the first cell that may still be changed in it.
    let mut queue = VecDeque::from([(fields.clone(), 0)]);
    while let Some((fields, start_index)) = queue.pop_front() {
        for (index, (name, _)) in cells.iter().enumerate().skip(start_index) {
            for value in values[index].iter().filter(|value| value.as_ref() != fields.get(*name)) {
                let mut reading = fields.clone();
                set_field(&mut reading, name, value.clone());
                readings.push(reading.clone());
                if readings.len() == MAX_READING_COUNT {
                    return readings;
                }
                queue.push_back((reading, index + 1));
            }
        }
    }
    readings
}

fn set_field(fields: &mut Fields, name: &str, value: Option<Value>) {
    match value {
        Some(value) => fields.insert(name.to_owned(), value),
        None => fields.remove(name),
    };
}

/// Returns the distinct values of `text` under the inferred types, and last as a string.
fn list_values(name: &str, text: &str) -> Vec<Option<Value>> {
    let types = INFERRED_TYPES.map(ColumnType::to_legacy_type).into_iter().filter(|column_type| {
        is_missing_value(text.trim()) || column_type.infer_value(text.trim()).is_some()
    });
    let mut values = Vec::new();
    for column_type in types.chain([ColumnType::String]) {
        let Ok(value) = column_type.parse_cell(name, text) else { continue };
        if !values.contains(&value) {
            values.push(value);
        }
    }
    values
}
