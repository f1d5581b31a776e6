//! The size of the live data of a snapshot.

use futures::future::try_join_all;
use lantern_run::{PartData, QUERY_READ_OPTIONS, RunError};

use crate::part_list::PartMetadata;
use crate::{PartKind, Snapshot};

#[derive(Clone, Copy, Debug, Default)]
pub struct DataUsage {
    /// A dead edge, or a dead row of a run, is taken to have the mean size of those in its part.
    pub logical_bytes: u64,
    pub edge_count: u64,
}

impl Snapshot {
    /// Resolves the pending edge deletions, which may read the bucket.
    pub async fn measure_usage(&self) -> Result<DataUsage, RunError> {
        let (parts, mut usage) = (self.load_parts().await?, DataUsage::default());
        let mut resolutions = Vec::new();
        for part in parts {
            resolutions.push(part.resolve_dead_edges(QUERY_READ_OPTIONS));
        }
        let dead_edges = try_join_all(resolutions).await?;
        let parts = parts.iter().zip(self.0.parts.iterate_metadata());
        for ((part, metadata), dead_edges) in parts.zip(dead_edges) {
            let summary = part.data.get_summary();
            let edge_count = summary.edge_count - dead_edges.outgoing.len() as u32;
            let row_bytes = match &part.data {
                PartData::Memory(rows) => {
                    let dead_sizes = part
                        .dead_rows
                        .ones()
                        .map(|ordinal| rows.get_rows()[ordinal].get_byte_count());
                    summary.logical_size.row_bytes - dead_sizes.sum::<usize>() as u64
                }
                PartData::Run(_) => estimate_row_bytes(metadata),
            };
            usage.edge_count += u64::from(edge_count);
            usage.logical_bytes += row_bytes
                + scale_bytes(summary.logical_size.edge_bytes, edge_count, summary.edge_count);
        }
        Ok(usage)
    }

    /// Returns an upper bound on [`DataUsage::logical_bytes`], without reading anything.
    pub fn get_max_logical_bytes(&self) -> u64 {
        let get_bytes = |part: PartMetadata| {
            estimate_row_bytes(part) + part.get_summary().logical_size.edge_bytes
        };
        self.0.parts.iterate_metadata().map(get_bytes).sum()
    }
}

/// Includes the dead rows of a memory part.
fn estimate_row_bytes(part: PartMetadata) -> u64 {
    let summary = part.get_summary();
    match part.get_kind() {
        PartKind::Memory => summary.logical_size.row_bytes,
        PartKind::Frozen | PartKind::Stored => {
            scale_bytes(
                summary.logical_size.row_bytes,
                part.get_live_row_count(),
                summary.row_count,
            ) + part.get_overlay_size().max_growth_bytes
        }
    }
}

fn scale_bytes(bytes: u64, live_count: u32, total_count: u32) -> u64 {
    (u128::from(bytes) * u128::from(live_count) / u128::from(total_count.max(1))) as u64
}
