//! A named index of evenly spaced integers, which pandas writes only to a Parquet file's metadata.

use parquet::arrow::arrow_reader::ArrowReaderMetadata;
use serde::Deserialize;
use serde_json::Value;

#[derive(Deserialize)]
pub(super) struct RangeIndex {
    pub(super) name: String,
    start: i64,
    stop: i64,
    step: i64,
}

impl RangeIndex {
    /// Like pandas, ignores a range with another length than the file, which a later writer has kept.
    pub(super) fn read_from_metadata(metadata: &ArrowReaderMetadata) -> Option<Self> {
        let description: Value = metadata.schema().metadata().get("pandas")?.parse().ok()?;
        let index = Self::deserialize(&description["index_columns"][0]).ok()?;
        let row_count = metadata.metadata().file_metadata().num_rows() as u64;
        let contains_row = |row_index| {
            (i128::from(index.stop) - index.get_value(row_index)).signum()
                == i128::from(index.step.signum())
        };
        let has_row_count = contains_row(row_count.checked_sub(1)?) && !contains_row(row_count);
        (has_row_count && metadata.schema().column_with_name(&index.name).is_none())
            .then_some(index)
    }

    pub(super) fn get_value(&self, row_index: u64) -> i128 {
        i128::from(self.start) + i128::from(self.step) * i128::from(row_index)
    }
}
