//! The first rows that a request has read, which it is likely to read again.
//!
//! A search reads a row for its exact distance or ahead of time, and later for the result. Keeping the row
//! saves the second lookup and disk read, and the block cache need not hold its blocks. A row is decompressed
//! only for the result.

use std::sync::{Arc, Mutex};

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_run::{LazyRow, QUERY_READ_OPTIONS, Row, RunError, VectorField};
use lantern_scheduler::yield_after_steps;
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
    rows: Vec<(RowLocation, LazyRow)>,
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
        let parts = snapshot.load_parts().await?;
        let lazy_rows = self.load_rows(snapshot, locations, vector_fields).await?;
        let mut rows = Vec::with_capacity(locations.len());
        for (location, row) in locations.iter().zip(lazy_rows) {
            rows.push(parts[location.part_index].get_data().decode_lazy_row(row, vector_fields)?);
            yield_after_steps().await;
        }
        Ok(rows)
    }

    /// Returns the vector of `field` of the row at each of `locations`, and keeps the whole rows.
    pub async fn read_vectors(
        &self,
        snapshot: &Snapshot,
        locations: &[RowLocation],
        field: &VectorField,
    ) -> Result<Vec<Option<Bytes>>, RunError> {
        let parts = snapshot.load_parts().await?;
        let rows = self.load_rows(snapshot, locations, std::slice::from_ref(field)).await?;
        let decode_vector = |(location, row): (&RowLocation, _)| {
            parts[location.part_index].get_data().decode_lazy_vector(row, field)
        };
        locations.iter().zip(&rows).map(decode_vector).collect()
    }

    /// Returns the row at each of `locations`. Those that are not kept yet are read in one round trip.
    pub async fn load_rows(
        &self,
        snapshot: &Snapshot,
        locations: &[RowLocation],
        vector_fields: &[VectorField],
    ) -> Result<Vec<LazyRow>, RunError> {
        let mut rows = {
            let kept = self.0.lock().expect("no holder of the lock panics");
            Vec::from_iter(locations.iter().map(|&location| kept.find_row(location, vector_fields)))
        };
        let mut indexes = Vec::from_iter((0..rows.len()).filter(|&index| rows[index].is_none()));
        if !indexes.is_empty() {
            indexes.sort_unstable_by_key(|&index| locations[index]);
            let ordinals = Vec::from_iter(indexes.iter().map(|&index| locations[index].ordinal));
            let (parts, schema) = (snapshot.load_parts().await?, snapshot.get_schema());
            let (mut reads, mut remaining_ordinals) = (Vec::new(), &ordinals[..]);
            for group in
                indexes.chunk_by(|&a, &b| locations[a].part_index == locations[b].part_index)
            {
                let part = (parts.get(locations[group[0]].part_index))
                    .ok_or(RunError::InvalidArgument("part_index exceeds the part count"))?;
                let ordinals;
                (ordinals, remaining_ordinals) = remaining_ordinals.split_at(group.len());
                reads.push(part.get_data().get_lazy_rows(
                    schema,
                    ordinals,
                    vector_fields,
                    QUERY_READ_OPTIONS,
                ));
            }
            let new_rows = try_join_all(reads).await?.into_iter().flatten();
            indexes.iter().zip(new_rows).for_each(|(&index, row)| rows[index] = Some(row));
            // The first locations are the most likely to be read again.
            indexes.sort_unstable();
            let mut kept = self.0.lock().expect("no holder of the lock panics");
            for index in indexes {
                rows[index].iter().for_each(|row| kept.offer_row(locations[index], row));
            }
        }
        Ok(rows.into_iter().flatten().collect())
    }
}

impl KeptRows {
    fn find_row(&self, location: RowLocation, vector_fields: &[VectorField]) -> Option<LazyRow> {
        let has_vectors = |row: &LazyRow| vector_fields.iter().all(|field| row.has_vector(field));
        let entry = self.rows.iter().find(|(other, row)| *other == location && has_vectors(row));
        entry.map(|(_, row)| row.clone())
    }

    fn offer_row(&mut self, location: RowLocation, row: &LazyRow) {
        let byte_count = self.byte_count + row.get_byte_count().max(MIN_ROW_BYTES);
        if !MAX_KEPT_BYTES.is_exceeded_by(byte_count) {
            self.rows.push((location, row.clone()));
            self.byte_count = byte_count;
        }
    }
}
