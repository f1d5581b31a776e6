//! Bounds one result by its `limit` and by its size.

use lantern_api::limits::MAX_PAGE_BYTES;
use lantern_api::{ApiError, ResultRow, estimate_parsed_bytes};
use lantern_run::Row;
use lantern_scheduler::{ExclusiveSection, yield_if_due};
use lantern_snapshot::RowLocation;
use lantern_threshold::record_steps;

use crate::budget::MemoryBudget;
use crate::execution::Execution;
use crate::highlights::Highlighter;
use crate::projection::Projection;

/// The keys, punctuation and numbers of one row, edge or group.
const ITEM_OVERHEAD_BYTES: usize = 160;

/// Upper estimates for one row, edge or group of a result.
#[derive(Clone, Copy, Default)]
pub(crate) struct ItemSize {
    pub json_bytes: usize,
    pub memory_bytes: usize,
}

impl ItemSize {
    pub fn for_text(text: &str) -> Self {
        let mut size =
            Self { json_bytes: ITEM_OVERHEAD_BYTES, memory_bytes: size_of::<ResultRow>() };
        size.add_text(text);
        size
    }

    pub fn add_text(&mut self, text: &str) {
        let escaped_count =
            text.bytes().filter(|byte| matches!(byte, ..b' ' | b'"' | b'\\')).count();
        self.json_bytes += text.len() + 5 * escaped_count + 4;
        self.memory_bytes += text.len() + size_of::<String>();
    }

    pub fn add_highlights(&mut self, field_name: &str, ranges: &[[usize; 2]]) {
        self.add_text(field_name);
        self.json_bytes += 18 * ranges.len();
        self.memory_bytes += size_of_val(ranges);
    }

    pub fn add_json(&mut self, json: &[u8]) {
        record_steps(json.len() / 4);
        self.json_bytes += json.len();
        self.memory_bytes += estimate_parsed_bytes(json);
    }
}

/// Admits the items of one result in order.
pub(crate) struct Page<'a> {
    budget: &'a MemoryBudget,
    pub limit: usize,
    pub highlighter: Option<Box<Highlighter>>,
    item_count: usize,
    size: ItemSize,
}

impl<'a> Page<'a> {
    pub fn new(budget: &'a MemoryBudget, limit: usize) -> Self {
        Self { budget, limit, highlighter: None, item_count: 0, size: ItemSize::default() }
    }

    /// Returns whether an item of `size` fits. The first item always does, so paging advances.
    ///
    /// JSON of many tiny values takes far more memory than text, so a page also ends at half of the
    /// request's memory instead of failing it.
    pub fn admit_item(&mut self, size: ItemSize) -> Result<bool, ApiError> {
        self.size.json_bytes += size.json_bytes;
        self.size.memory_bytes += size.memory_bytes;
        let is_oversized = self.size.json_bytes > MAX_PAGE_BYTES
            || self.size.memory_bytes > self.budget.get_limit() / 2;
        if self.item_count == self.limit || (is_oversized && self.item_count > 0) {
            return Ok(false);
        }
        self.item_count += 1;
        self.budget.consume(size.memory_bytes)?;
        Ok(true)
    }

    /// Returns the result for `row`, or `None` if it does not fit. `annotate` adds what is specific
    /// to the query type.
    pub async fn admit_row(
        &mut self,
        row: &Row,
        projection: &Projection<'_>,
        annotate: impl FnOnce(&mut ResultRow, &mut ItemSize),
    ) -> Result<Option<ResultRow>, ApiError> {
        let _section = ExclusiveSection::enter_for_row(row.fields.len()).await;
        yield_if_due().await;
        let (mut result_row, mut size, _reservation) = projection.project_row(row)?;
        annotate(&mut result_row, &mut size);
        if let Some(highlighter) = &self.highlighter {
            highlighter.annotate_row(row, &mut result_row, &mut size).await?;
        }
        Ok(self.admit_item(size)?.then_some(result_row))
    }

    /// Reads as many of the rows at `locations` as fit. `annotate` gets each row's index in
    /// `locations`, and adds what is specific to the query type.
    pub async fn read_rows(
        &mut self,
        execution: &Execution<'_>,
        locations: &[RowLocation],
        projection: &Projection<'_>,
        mut annotate: impl FnMut(usize, &Row, &mut ResultRow, &mut ItemSize),
    ) -> Result<Vec<ResultRow>, ApiError> {
        let locations = &locations[..locations.len().min(self.limit)];
        let mut result_rows = Vec::with_capacity(locations.len());
        for batch in locations.chunks(execution.get_row_batch_size()) {
            for row in execution.read_rows(batch, &projection.vector_fields).await? {
                let index = result_rows.len();
                let result_row = self.admit_row(&row, projection, |result_row, size| {
                    annotate(index, &row, result_row, size)
                });
                let Some(result_row) = result_row.await? else { return Ok(result_rows) };
                result_rows.push(result_row);
            }
        }
        Ok(result_rows)
    }
}
