//! Finds the values that a CSV record had under earlier column types, in the rows of the tenant.
//!
//! A release up to 0.2.0 stored the values that it hashed. So a row whose value does not have its
//! column's present type supplies a reading for [`super::retyped_ids`], however many columns have
//! changed. Rows and records are joined by *normalized* values, which are equal under both types.

use std::collections::{HashMap, HashSet};

use lantern_api::{Comparison, Condition, Fields, Filter, limits::MAX_PATH_BYTES};
use serde_json::Value;

use super::{
    ColumnType::{self, Boolean, DateDmy, DecimalComma, Number, Skip, Vector},
    ColumnTypes,
    retyped_ids::{list_values, set_field},
};

/// One value for each of the retyped columns, or `None` for a missing one.
type Tuple = Vec<Option<Value>>;

#[derive(Default)]
pub(crate) struct StoredValues {
    /// The columns in which some row has a value of another type.
    retyped_columns: ColumnTypes,
    /// The distinct stored tuples, by their normalized tuple.
    tuples: HashMap<Tuple, HashSet<Tuple>>,
}

/// Returns the filter of the rows that may have a value of another type than `column_types` gives.
/// The index cannot tell a date or an array from a string, so every row with such a column matches.
pub(super) fn create_retyped_filter(column_types: &ColumnTypes) -> Option<Filter> {
    let mut members = Vec::new();
    let is_path = |name: &str| !name.starts_with('$') && name.len() <= MAX_PATH_BYTES;
    for (name, column_type) in column_types.iter().filter(|(name, _)| is_path(name)) {
        let conditions = match column_type {
            Skip | Vector => Vec::new(),
            Boolean | Number | DecimalComma => vec![Condition::Prefix(String::new())],
            ColumnType::String => vec![
                Condition::Compare(Comparison::Less, 0.into()),
                Condition::Compare(Comparison::GreaterOrEqual, 0.into()),
                Condition::In(vec![false.into(), true.into()]),
            ],
            _ => vec![Condition::Exists],
        };
        let create_filter = |condition| Filter::Field { path: name.clone(), condition };
        members.extend(conditions.into_iter().map(create_filter));
    }
    (!members.is_empty()).then_some(Filter::Or(members))
}

impl StoredValues {
    pub(super) fn new(column_types: &ColumnTypes, rows: &[Fields]) -> Self {
        let mut retyped_columns = column_types.clone();
        retyped_columns.retain(|name, column_type| {
            let mut values = rows.iter().filter_map(|row| row.get(name));
            values.any(|value| has_other_type(name, *column_type, value))
        });
        let mut stored = Self { retyped_columns, tuples: HashMap::new() };
        for row in rows {
            let tuple = stored.retyped_columns.keys().map(|name| row.get(name).cloned()).collect();
            let key = stored.normalize_fields(row);
            stored.tuples.entry(key).or_default().insert(tuple);
        }
        stored
    }

    pub(super) fn has_retyped_column(&self) -> bool {
        !self.retyped_columns.is_empty()
    }

    /// Returns copies of a record's `fields` with the other types that rows have for the same values.
    pub(super) fn list_readings(&self, fields: &Fields) -> Vec<Fields> {
        let tuples = self.tuples.get(&self.normalize_fields(fields)).into_iter().flatten();
        let readings = tuples.map(|tuple| {
            let mut reading = fields.clone();
            for (name, value) in self.retyped_columns.keys().zip(tuple) {
                set_field(&mut reading, name, value.clone());
            }
            reading
        });
        readings.filter(|reading| reading != fields).collect()
    }

    fn normalize_fields(&self, fields: &Fields) -> Tuple {
        (self.retyped_columns.iter())
            .map(|(name, column_type)| normalize_value(name, *column_type, fields.get(name)?))
            .collect()
    }
}

fn has_other_type(name: &str, column_type: ColumnType, value: &Value) -> bool {
    match (column_type, value.as_str()) {
        (Skip | Vector, _) => false,
        (ColumnType::String, text) => text.is_none_or(|text| DateDmy.infer_value(text).is_some()),
        _ => normalize_value(name, column_type, value).as_ref() != Some(value),
    }
}

/// Converts a string to `column_type`, or to its narrowest type in a column of strings.
fn normalize_value(name: &str, column_type: ColumnType, value: &Value) -> Option<Value> {
    match (column_type, value.as_str()) {
        (_, None) => Some(value.clone()),
        (ColumnType::String, Some(text)) => list_values(name, text).swap_remove(0),
        (_, Some(text)) => column_type.parse_cell(name, text).unwrap_or(Some(value.clone())),
    }
}
