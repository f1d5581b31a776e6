//! The size of the live data of a snapshot.

use std::collections::BTreeMap;

use futures::{StreamExt, TryStreamExt, stream};
use lantern_run::{QUERY_READ_OPTIONS, Row, RunError, SizePrecision};

use crate::part_list::PartMetadata;
use crate::{MergeOutput, Part, PartId, PartKind, Snapshot};

/// Each measurement of a part's rows may hold one batch of them.
const MAX_CONCURRENT_PART_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, Default)]
pub struct DataUsage {
    pub logical_bytes: u64,
    pub edge_count: u64,
}

impl Part {
    async fn measure_patched_fields(&self) -> Result<(), RunError> {
        let Some(run) = self.data.get_run() else { return Ok(()) };
        let (sizes, precision) = (&self.shared.field_sizes, SizePrecision::Exact);
        run.measure_patches(&self.dead_rows, sizes, precision).await.map(drop)
    }
}

impl Snapshot {
    /// Measures the live data with [`SizePrecision::Estimate`].
    pub async fn measure_usage(&self) -> Result<DataUsage, RunError> {
        self.measure_usage_with(SizePrecision::Estimate).await
    }

    /// Resolves the pending edge deletions and loads the sizes of dead entries, which may read the
    /// bucket at any `precision`.
    #[lantern_runtime::boxed_future]
    pub async fn measure_usage_with(
        &self,
        precision: SizePrecision,
    ) -> Result<DataUsage, RunError> {
        let vector_fields = &Vec::from_iter(self.0.schema.vectors.values().copied());
        let (mut row_measurements, mut edge_measurements) = (Vec::new(), Vec::new());
        for part in self.load_parts().await? {
            row_measurements.push(part.data.measure_live_rows(
                &part.dead_rows,
                &part.shared.field_sizes,
                vector_fields,
                precision,
            ));
            edge_measurements.push(async move {
                let dead_edges = &part.resolve_dead_edges(QUERY_READ_OPTIONS).await?.outgoing;
                Ok(DataUsage {
                    logical_bytes: part.data.measure_live_edges(dead_edges).await?,
                    edge_count: u64::from(part.data.get_summary().edge_count) - dead_edges.len(),
                })
            });
        }
        let (row_sizes, edges): (Vec<u64>, _) = futures::try_join!(
            stream::iter(row_measurements)
                .buffer_unordered(MAX_CONCURRENT_PART_COUNT)
                .try_collect(),
            futures::future::try_join_all(edge_measurements),
        )?;
        Ok(DataUsage {
            logical_bytes: edges.iter().map(|usage| usage.logical_bytes).chain(row_sizes).sum(),
            edge_count: edges.iter().map(|usage| usage.edge_count).sum(),
        })
    }

    /// Returns, for each stored run with removed data, the fraction of its logical size that deletions and
    /// patches have removed. Unlike the counts of dead rows and edges, it allows for their sizes.
    #[lantern_runtime::boxed_future]
    pub async fn measure_dead_fractions(&self) -> Result<BTreeMap<PartId, f64>, RunError> {
        let vector_fields = &Vec::from_iter(self.0.schema.vectors.values().copied());
        let mut fractions = BTreeMap::new();
        for part in self.load_parts().await? {
            let size = part.data.get_summary().logical_size;
            let total_bytes = size.row_bytes + size.edge_bytes;
            if part.get_kind() != PartKind::Stored || total_bytes == 0 {
                continue;
            }
            let (sizes, precision) = (&part.shared.field_sizes, SizePrecision::Estimate);
            let dead_edges = part.resolve_dead_edges(QUERY_READ_OPTIONS).await?;
            let live_bytes = part
                .data
                .measure_live_rows(&part.dead_rows, sizes, vector_fields, precision)
                .await?
                + part.data.measure_live_edges(&dead_edges.outgoing).await?;
            if live_bytes < total_bytes {
                fractions.insert(part.id, 1.0 - live_bytes as f64 / total_bytes as f64);
            }
        }
        Ok(fractions)
    }

    pub fn has_patched_rows(&self) -> bool {
        self.0.parts.iterate_metadata().any(|part| part.get_overlay_size().row_count > 0)
    }

    /// Reads the rows in which an overlay replaces a field of unknown size.
    pub async fn measure_patched_fields(&self) -> Result<(), RunError> {
        for part in self.load_parts().await? {
            part.measure_patched_fields().await?;
        }
        Ok(())
    }

    /// Measures the patches that the run of `merge` would get from this snapshot, and selects the
    /// sizes for storage.
    pub async fn measure_merge_output(&self, merge: &MergeOutput) -> Result<(), RunError> {
        let (snapshot, id) = (self.replace_parts(merge)?, merge.part.as_ref().map(Part::get_id));
        if let Some(part) = snapshot.load_parts().await?.iter().find(|part| Some(part.id) == id) {
            part.measure_patched_fields().await?;
            part.shared.field_sizes.select_for_storage();
        }
        Ok(())
    }

    /// Makes [`Self::encode_state`] include the field sizes that have been measured in this
    /// snapshot's runs, and returns whether any is new.
    pub fn select_field_sizes_for_storage(&self) -> bool {
        let parts = self.0.parts.iterate_metadata();
        parts.filter(|part| part.get_shared_state().field_sizes.select_for_storage()).count() > 0
    }

    pub fn has_unstored_field_sizes(&self) -> bool {
        let mut runs =
            self.0.parts.iterate_metadata().filter(|part| part.get_kind() == PartKind::Stored);
        runs.any(|part| part.get_shared_state().field_sizes.has_unstored_sizes())
    }

    pub fn has_stored_field_sizes(&self) -> bool {
        let mut parts = self.0.parts.iterate_metadata();
        parts.any(|part| !part.get_shared_state().field_sizes.get_stored().is_empty())
    }

    /// Estimates the sum of `measure_row` over the rows of all memory parts, from a sample of each.
    pub fn estimate_memory_rows(&self, measure_row: impl Fn(&Row) -> usize) -> u64 {
        self.0.parts.iterate_metadata().map(|part| part.estimate_memory_rows(&measure_row)).sum()
    }

    /// Returns an upper bound on [`DataUsage::logical_bytes`] without reading anything. It includes
    /// the dead rows and edges.
    pub fn get_max_logical_bytes(&self) -> u64 {
        let get_bytes = |part: PartMetadata| {
            let size = part.get_summary().logical_size;
            size.row_bytes + size.edge_bytes + part.get_overlay_size().max_growth_bytes
        };
        self.0.parts.iterate_metadata().map(get_bytes).sum()
    }
}
