//! Point reads and edge scans across all parts.

mod hints;
mod neighbors;
mod row_batches;

use std::sync::Arc;

use futures::future::try_join_all;
use lantern_run::{
    Direction, Edge, EdgeScan, FilterUse, IdBatch, QUERY_READ_OPTIONS, RequestKey, RequestRecord,
    Row, RunError, VectorField,
};

use crate::{Part, Snapshot};
pub use neighbors::NeighborScan;
pub use row_batches::RowBatchReader;

/// Where a row is in one snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct RowLocation {
    /// An index into [`Snapshot::load_parts`].
    pub part_index: usize,
    pub ordinal: u32,
}

impl Snapshot {
    /// Returns the location of the live row with each of `ids`, reading only key tables.
    pub async fn locate_rows(&self, ids: &[&str]) -> Result<Vec<Option<RowLocation>>, RunError> {
        locate_rows_in_parts(self.load_parts().await?, ids).await
    }

    /// Returns the row at each of `locations` in one round trip, without dropped fields and with
    /// at least its vectors of `vector_fields`.
    pub async fn read_rows(
        &self,
        locations: &[RowLocation],
        vector_fields: &[VectorField],
    ) -> Result<Vec<Arc<Row>>, RunError> {
        let parts = self.load_parts().await?;
        let mut order: Vec<usize> = (0..locations.len()).collect();
        order.sort_unstable_by_key(|&index| locations[index]);
        let mut reads = Vec::new();
        for group in order
            .chunk_by(|&left, &right| locations[left].part_index == locations[right].part_index)
        {
            let part = (parts.get(locations[group[0]].part_index))
                .ok_or(RunError::InvalidArgument("part_index exceeds the part count"))?;
            let ordinals: Vec<u32> = group.iter().map(|&index| locations[index].ordinal).collect();
            reads.push(async move {
                part.data
                    .get_rows(&self.0.schema, &ordinals, vector_fields, QUERY_READ_OPTIONS)
                    .await
            });
        }
        let rows = try_join_all(reads).await?.into_iter().flatten();
        let mut rows: Vec<_> = order.iter().zip(rows).collect();
        rows.sort_unstable_by_key(|(index, _)| **index);
        Ok(rows.into_iter().map(|(_, row)| row).collect())
    }

    /// Returns the live row with each of `ids`; see [`Self::read_rows`].
    pub async fn get_rows(
        &self,
        ids: &[&str],
        vector_fields: &[VectorField],
    ) -> Result<Vec<Option<Arc<Row>>>, RunError> {
        let locations = self.locate_rows(ids).await?;
        let found: Vec<RowLocation> = locations.iter().flatten().copied().collect();
        let mut rows = self.read_rows(&found, vector_fields).await?.into_iter();
        Ok(locations.iter().map(|location| location.and_then(|_| rows.next())).collect())
    }

    /// Returns false only if [`Self::find_request`] would find nothing. It reads nothing, and is
    /// false for a UUIDv7 that is newer than every id in the snapshot.
    pub fn may_contain_request(&self, key: &RequestKey) -> bool {
        self.0.parts.iterate_metadata().any(|part| part.get_summary().may_contain_request(key))
    }

    /// Returns the record of the request `id`. For `None`, also see
    /// [`Self::get_request_horizon_ms`].
    pub async fn find_request(&self, id: &str) -> Result<Option<RequestRecord>, RunError> {
        self.0.parts.find_request(id).await
    }

    /// Returns the first `scan.limit` live edges that match `scan`. The cost depends on the limit,
    /// not on the degree of the node.
    pub async fn scan_edges(&self, scan: &EdgeScan<'_>) -> Result<Vec<Edge>, RunError> {
        let mut reads = Vec::new();
        for part in self.load_parts().await?.iter().filter(|part| part.may_have_live_edges()) {
            reads.push(async move {
                // Most nodes have few edges, whatever the limit is.
                let chain = part.load_edge_marks(0).await?;
                chain.create_scanner(&part.data).scan_page(scan).await
            });
        }
        let mut edges: Vec<_> = try_join_all(reads).await?.into_iter().flatten().collect();
        // The stable sort merges the sorted pages of the parts instead of sorting from scratch.
        edges.sort_by(|left, right| {
            left.get_sort_key(scan.direction).cmp(&right.get_sort_key(scan.direction))
        });
        edges.truncate(scan.limit);
        Ok(edges)
    }

    /// Loads the edge directories of `direction`, which large runs keep outside their headers.
    pub async fn prefetch_edge_directories(&self, direction: Direction) -> Result<(), RunError> {
        self.0.parts.prefetch_edge_directories(direction).await
    }
}

/// Like [`Snapshot::locate_rows`], but only in `parts`, to which each `part_index` refers.
pub async fn locate_rows_in_parts(
    parts: &[Part],
    ids: &[&str],
) -> Result<Vec<Option<RowLocation>>, RunError> {
    locate_rows(parts, ids, FilterUse::Inline).await
}

async fn locate_rows(
    parts: &[Part],
    ids: &[&str],
    filter_use: FilterUse,
) -> Result<Vec<Option<RowLocation>>, RunError> {
    let batch = IdBatch::new(ids.iter().copied());
    let may_contain_ids = |&index: &usize| parts[index].data.may_contain_ids(&batch);
    let part_indexes = Vec::from_iter((0..parts.len()).filter(may_contain_ids));
    let mut lookups = Vec::with_capacity(part_indexes.len());
    for &part_index in &part_indexes {
        lookups.push(parts[part_index].find_live_ordinals(&batch, filter_use));
    }
    let mut locations = vec![None; ids.len()];
    for (part_index, matches) in part_indexes.into_iter().zip(try_join_all(lookups).await?) {
        for (id_index, ordinal) in matches {
            locations[id_index] = Some(RowLocation { part_index, ordinal });
        }
    }
    Ok(locations)
}
