//! Reads the values of one field in the matching rows of one part.

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, ErrorCode};
use lantern_index::attribute::{
    ENCODED_NULL, KeyRange, collect_path_values, decode_value, encode_exact_value,
    encode_indexed_value, is_hashed_value, is_timestamp_value,
};
use lantern_run::QUERY_READ_OPTIONS;
use lantern_run::attribute::PathIndex;
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;
use serde_json::Value;

use crate::execution::Execution;
use crate::projection::parse_attributes;

/// The matching rows of one part.
#[derive(Clone, Copy)]
pub(super) struct PartRows<'a> {
    pub execution: &'a Execution<'a>,
    pub part_index: usize,
    pub rows: &'a FixedBitSet,
}

/// What a visitor needs beyond the index. The rows that have such values are read.
#[derive(Clone, Copy, Default)]
pub(super) struct ValueOptions {
    /// The index has only a prefix and a digest of a long string.
    pub needs_long_strings: bool,
    /// The index lists a row once for a value that its array has several times.
    pub needs_repetitions: bool,
}

impl PartRows<'_> {
    /// Calls `visit` with each encoded scalar at `path` other than `null`, and the ordinals of rows
    /// that have it. The order is arbitrary, and a value may come several times.
    ///
    /// Only [`ValueOptions::needs_repetitions`] can pass one row twice for the same value.
    pub async fn visit_values(
        self,
        path: &str,
        options: ValueOptions,
        mut visit: impl FnMut(&[u8], &[u32]) -> Result<(), ApiError>,
    ) -> Result<(), ApiError> {
        let Self { execution, part_index, rows } = self;
        let (part, schema) =
            (execution.parts[part_index].get_data(), execution.snapshot.get_schema());
        let index = PathIndex::open(part, schema, path, rows, QUERY_READ_OPTIONS).await?;
        let _reservation = execution.budget.reserve(5 * rows.len())?;
        let mut repeated_rows = FixedBitSet::with_capacity(rows.len());
        if options.needs_repetitions {
            let mut walk = index.walk_whole_range(&KeyRange::cover_repeated_marker());
            while walk.advance().await? {
                walk.visit_ordinals(|ordinal| repeated_rows.insert(ordinal as usize))?;
            }
            repeated_rows.intersect_with(rows);
        }
        let mut indexed_rows = rows.clone();
        indexed_rows.difference_with(&repeated_rows);
        let (mut read_rows, mut ordinals) = (repeated_rows.clone(), Vec::new());
        let mut walk = index.walk_whole_range(&KeyRange::cover_scalars());
        while walk.advance().await? {
            ordinals.clear();
            walk.visit_ordinals(|ordinal| {
                if indexed_rows.contains(ordinal as usize) {
                    ordinals.push(ordinal);
                }
            })?;
            let value = walk.get_value();
            if options.needs_long_strings && is_hashed_value(value) {
                read_rows.extend(ordinals.iter().map(|&ordinal| ordinal as usize));
            } else if !ordinals.is_empty() && value != ENCODED_NULL {
                visit(value, &ordinals)?;
            }
        }
        let ordinals = Vec::from_iter(read_rows.ones().map(|ordinal| ordinal as u32));
        for batch in ordinals.chunks(execution.get_row_batch_size()) {
            let locations =
                Vec::from_iter(batch.iter().map(|&ordinal| RowLocation { part_index, ordinal }));
            for (&ordinal, row) in batch.iter().zip(execution.read_rows(&locations, &[]).await?) {
                yield_if_due().await;
                let fields = parse_attributes(&row)?;
                let values = collect_path_values(&fields, path);
                for value in encode_unvisited_values(
                    values,
                    repeated_rows.contains(ordinal as usize),
                    options,
                ) {
                    visit(&value, &[ordinal])?;
                }
            }
        }
        Ok(())
    }
}

/// Returns those `values` of a row that the walk has not passed on: all if `is_repeated`, and
/// otherwise the distinct long strings.
fn encode_unvisited_values(
    values: Vec<&Value>,
    is_repeated: bool,
    options: ValueOptions,
) -> Vec<Vec<u8>> {
    let mut encoded_values = Vec::new();
    for value in values.into_iter().filter(|value| !value.is_null()) {
        let Some(indexed_value) = encode_indexed_value(value) else { continue };
        match options.needs_long_strings && is_hashed_value(&indexed_value) {
            true => encoded_values.extend(encode_exact_value(value)),
            false => encoded_values.extend(is_repeated.then_some(indexed_value)),
        }
    }
    if !is_repeated {
        encoded_values.sort_unstable();
        encoded_values.dedup();
    }
    encoded_values
}

/// Decodes a key or an extreme value. A timestamp gets the full RFC 3339 spelling, in UTC.
pub(super) fn decode_result_value(encoded: &[u8]) -> Result<Value, ApiError> {
    match decode_value(encoded) {
        Some(Value::String(text)) if is_timestamp_value(encoded) => {
            let suffix = if text.contains('T') { "Z" } else { "T00:00:00Z" };
            Ok((text + suffix).into())
        }
        Some(value) => Ok(value),
        None => {
            Err(ApiError::new(ErrorCode::Corruption, "the attribute index has an invalid value"))
        }
    }
}
