//! A named index of evenly spaced integers, which pandas writes only to a Parquet file's metadata.

use anyhow::{Result, bail, ensure};
use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use serde::Deserialize;
use serde_json::Value;

use super::ColumnType;

#[derive(Deserialize)]
pub(super) struct RangeIndex {
    pub(super) name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    pub(super) fn read_from_metadata(metadata: &ArrowReaderMetadata) -> Option<Self> {
        let description: Value = metadata.schema().metadata().get("pandas")?.parse().ok()?;
        let index = Self::deserialize(&description["index_columns"][0]).ok()?;
        metadata.schema().column_with_name(&index.name).is_none().then_some(index)
    }

    /// Requires a `--column-type` for the index. A writer that sorts, filters or partitions the rows
    /// keeps the metadata, so the file does not show whether the range still matches them.
    pub(super) fn check_column_type(
        &self,
        column_types: &[(String, ColumnType)],
        row_count: u64,
    ) -> Result<()> {
        let Some(last_row_index) = row_count.checked_sub(1) else { return Ok(()) };
        let name = &self.name;
        let column_type = column_types.iter().rfind(|(other, _)| other == name);
        if matches!(column_type, Some((_, ColumnType::Skip))) {
            return Ok(());
        }
        let contains_row = |row_index| {
            (i128::from(self.stop) - self.get_value(row_index)).signum()
                == i128::from(self.step.signum())
        };
        ensure!(
            contains_row(last_row_index) && !contains_row(row_count),
            "the pandas index {name:?} is only a range in the metadata, which does not match the \
             file's {row_count} rows; write the file after reset_index(), or pass --column-type \
             \"{name}=skip\""
        );
        match column_type {
            Some((_, ColumnType::Number | ColumnType::String)) => Ok(()),
            _ => bail!(
                "the pandas index {name:?} is only a range in the metadata; pass --column-type \
                 \"{name}=number\" or \"{name}=string\" if the rows are in the order in which pandas \
                 wrote them, or \"{name}=skip\" to omit the index"
            ),
        }
    }

    pub(super) fn get_value(&self, row_index: u64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row_index)
    }
}
