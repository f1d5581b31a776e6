//! Reads the values of one field in the matching rows of one part.

use std::collections::VecDeque;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, ErrorCode};
use lantern_index::attribute::{
    ENCODED_NULL, KeyRange, collect_path_values, decode_value, encode_exact_value,
    encode_indexed_value, is_hashed_value, is_timestamp_value,
};
use lantern_run::attribute::{PathIndex, ValueWalk};
use lantern_run::{QUERY_READ_OPTIONS, Row};
use lantern_scheduler::{yield_after_steps, yield_if_due};
use lantern_snapshot::RowLocation;
use lantern_threshold::record_steps;
use serde_json::Value;

use crate::budget::Reservation;
use crate::execution::Execution;
use crate::projection::parse_attributes;

/// An encoded value of a row, without its bytes, and its slot in a growing vector.
const ROW_VALUE_BYTES: usize = 80;

/// The matching rows of one part.
#[derive(Clone, Copy)]
pub(super) struct PartRows<'a> {
    pub execution: &'a Execution<'a>,
    pub part_index: usize,
    pub rows: &'a FixedBitSet,
}

/// What a [`ValueReader`] needs beyond the index. The rows that have such values are read.
#[derive(Clone, Copy, Default)]
pub(super) struct ValueOptions {
    /// The index has only a prefix and a digest of a long string.
    pub needs_long_strings: bool,
    /// The index lists a row once for a value that its array has several times.
    pub needs_repetitions: bool,
}

impl<'a> PartRows<'a> {
    pub async fn open_index(self, path: &str) -> Result<PathIndex<'a>, ApiError> {
        let part = self.execution.parts[self.part_index].get_data();
        let schema = self.execution.snapshot.get_schema();
        Ok(PathIndex::open(part, schema, path, self.rows, QUERY_READ_OPTIONS).await?)
    }
}

/// Reads each encoded scalar at a path other than `null`, with the ordinals of rows that have it.
/// The order is arbitrary, and a value may come several times.
///
/// Only [`ValueOptions::needs_repetitions`] can return one row twice for the same value.
pub(super) struct ValueReader<'a> {
    part: PartRows<'a>,
    path: &'a str,
    options: ValueOptions,
    /// It is `None` once it has ended. Rows then supply what the index lacks.
    walk: Option<ValueWalk<'a>>,
    repeated_rows: FixedBitSet,
    indexed_rows: FixedBitSet,
    /// The rows that are still to be read.
    unread_rows: FixedBitSet,
    row_batch: VecDeque<(u32, Arc<Row>)>,
    /// The current row's values, of which the last one is the current value.
    row_values: Vec<Vec<u8>>,
    /// The rows that have the current value.
    ordinals: Vec<u32>,
    _bitmap_memory: Reservation<'a>,
    row_value_memory: Reservation<'a>,
}

impl<'a> ValueReader<'a> {
    /// `index` is the result of [`PartRows::open_index`] for `path`.
    pub async fn open(
        part: PartRows<'a>,
        path: &'a str,
        index: &'a PathIndex<'a>,
        options: ValueOptions,
    ) -> Result<Self, ApiError> {
        let _bitmap_memory = part.execution.budget.reserve(5 * part.rows.len())?;
        let mut repeated_rows = FixedBitSet::with_capacity(part.rows.len());
        if options.needs_repetitions {
            let mut walk = index.walk_whole_range(&KeyRange::cover_repeated_marker());
            while walk.advance().await? {
                walk.visit_ordinals(|ordinal| repeated_rows.insert(ordinal as usize))?;
            }
            repeated_rows.intersect_with(part.rows);
        }
        let mut indexed_rows = part.rows.clone();
        indexed_rows.difference_with(&repeated_rows);
        Ok(Self {
            part,
            path,
            options,
            walk: Some(index.walk_whole_range(&KeyRange::cover_scalars())),
            unread_rows: repeated_rows.clone(),
            repeated_rows,
            indexed_rows,
            row_batch: VecDeque::new(),
            row_values: Vec::new(),
            ordinals: Vec::new(),
            _bitmap_memory,
            row_value_memory: part.execution.budget.reserve(0)?,
        })
    }

    /// Returns the current value and its rows. [`Self::advance`] must have returned `true`.
    pub fn get_entry(&self) -> (&[u8], &[u32]) {
        match &self.walk {
            Some(walk) => (walk.get_value(), &self.ordinals),
            None => (&self.row_values[self.row_values.len() - 1], &self.ordinals),
        }
    }

    /// Moves to the next value, and returns `false` after the last.
    pub async fn advance(&mut self) -> Result<bool, ApiError> {
        record_steps(2 + self.ordinals.len());
        yield_after_steps().await;
        while let Some(walk) = &mut self.walk
            && walk.advance().await?
        {
            self.ordinals.clear();
            walk.visit_ordinals(|ordinal| {
                if self.indexed_rows.contains(ordinal as usize) {
                    self.ordinals.push(ordinal);
                }
            })?;
            let value = walk.get_value();
            if self.options.needs_long_strings && is_hashed_value(value) {
                self.unread_rows.extend(self.ordinals.iter().map(|&ordinal| ordinal as usize));
            } else if !self.ordinals.is_empty() && value != ENCODED_NULL {
                return Ok(true);
            }
        }
        self.walk = None;
        self.row_values.pop();
        while self.row_values.is_empty() && self.read_row().await? {}
        Ok(!self.row_values.is_empty())
    }

    /// Fills `row_values` from the next row, and returns `false` after the last.
    #[lantern_runtime::boxed_future]
    async fn read_row(&mut self) -> Result<bool, ApiError> {
        let PartRows { execution, part_index, .. } = self.part;
        if self.row_batch.is_empty() {
            let ordinals = self.unread_rows.ones().take(execution.get_row_batch_size());
            let locations = Vec::from_iter(
                ordinals.map(|ordinal| RowLocation { part_index, ordinal: ordinal as u32 }),
            );
            let rows = execution.read_rows(&locations, &[]).await?;
            self.row_batch = locations.iter().map(|row| row.ordinal).zip(rows).collect();
        }
        let Some((ordinal, row)) = self.row_batch.pop_front() else { return Ok(false) };
        yield_if_due().await;
        self.unread_rows.remove(ordinal as usize);
        let fields = parse_attributes(&row)?;
        let values = collect_path_values(&fields, self.path);
        self.row_value_memory =
            execution.budget.reserve(row.fields.len() + ROW_VALUE_BYTES * values.len())?;
        let is_repeated = self.repeated_rows.contains(ordinal as usize);
        self.row_values = encode_unvisited_values(values, is_repeated, self.options);
        self.ordinals.clear();
        self.ordinals.push(ordinal);
        Ok(true)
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
