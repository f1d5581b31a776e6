//! The first rows that a request has read, which it is likely to read again.
//!
//! A search reads a row for its exact distance or ahead of time, and later for the result. Keeping the row
//! saves the second lookup, disk read and decompression, and the block cache need not hold its blocks.

use std::sync::{Arc, Mutex};

use lantern_run::{Row, RunError, VectorField};
use lantern_snapshot::{RowLocation, Snapshot};
use lantern_threshold::Threshold;

/// The rows of one request take at most this much memory.
const MAX_KEPT_BYTES: Threshold = Threshold::new(256 << 10, 2048..=16_384);
/// A smaller row counts as this large, which keeps the search of the rows short.
const MIN_ROW_BYTES: usize = 2 << 10;

#[derive(Default)]
pub(super) struct RecentRows(Mutex<KeptRows>);

#[derive(Default)]
struct KeptRows {
    rows: Vec<(RowLocation, Arc<Row>)>,
    byte_count: usize,
}

impl RecentRows {
    /// Returns whether `row_count` rows of `row_bytes` each can be kept at all.
    pub fn can_keep_rows(row_count: usize, row_bytes: usize) -> bool {
        !MAX_KEPT_BYTES.is_exceeded_by(row_count * row_bytes.max(MIN_ROW_BYTES))
    }

    /// Like [`Snapshot::read_rows`]. Every call must get the same `snapshot`.
    pub async fn read_rows(
        &self,
        snapshot: &Snapshot,
        locations: &[RowLocation],
        vector_fields: &[VectorField],
    ) -> Result<Vec<Arc<Row>>, RunError> {
        let found_rows = {
            let kept = self.0.lock().expect("no holder of the lock panics");
            Vec::from_iter(locations.iter().map(|&location| kept.find_row(location, vector_fields)))
        };
        let missing = locations.iter().zip(&found_rows).filter(|(_, row)| row.is_none());
        let missing_locations = Vec::from_iter(missing.map(|(&location, _)| location));
        let mut new_rows = Vec::new();
        if !missing_locations.is_empty() {
            new_rows = snapshot.read_rows(&missing_locations, vector_fields).await?;
            let mut kept = self.0.lock().expect("no holder of the lock panics");
            missing_locations
                .iter()
                .zip(&new_rows)
                .for_each(|(&location, row)| kept.offer_row(location, row));
        }
        let mut new_rows = new_rows.into_iter();
        Ok(found_rows.into_iter().filter_map(|row| row.or_else(|| new_rows.next())).collect())
    }
}

impl KeptRows {
    fn find_row(&self, location: RowLocation, vector_fields: &[VectorField]) -> Option<Arc<Row>> {
        let has_vectors =
            |row: &Row| vector_fields.iter().all(|field| row.get_vector(field.id).is_some());
        let entry = self.rows.iter().find(|(other, row)| *other == location && has_vectors(row));
        entry.map(|(_, row)| row.clone())
    }

    fn offer_row(&mut self, location: RowLocation, row: &Arc<Row>) {
        let byte_count = self.byte_count + row.get_byte_count().max(MIN_ROW_BYTES);
        if !MAX_KEPT_BYTES.is_exceeded_by(byte_count) {
            self.rows.push((location, row.clone()));
            self.byte_count = byte_count;
        }
    }
}
