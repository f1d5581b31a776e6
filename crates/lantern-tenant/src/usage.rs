//! The usage of a tenant, which is read without opening it if it is released.

use lantern_api::{ApiError, TenantUsage};
use lantern_log::Manifest;
use lantern_snapshot::{DataUsage, PartKind, Snapshot};

use crate::{
    TenantContext,
    checkpoint_state::{CheckpointState, RequestCounts},
    history::History,
};

pub(crate) fn describe_usage(
    snapshot: &Snapshot,
    data: DataUsage,
    history: Option<&History>,
    counts: RequestCounts,
) -> TenantUsage {
    let parts = snapshot.get_part_statistics();
    let runs = parts.iter().filter(|part| part.kind == PartKind::Stored);
    TenantUsage {
        logical_bytes: data.logical_bytes,
        stored_bytes: runs.map(|run| run.summary.byte_count).sum(),
        history_bytes: history.map_or(0, History::count_bytes),
        row_count: snapshot.get_row_count(),
        edge_count: data.edge_count,
        commit_count: counts.commit_count,
        query_count: counts.query_count,
    }
}

impl TenantContext {
    /// Returns the usage at the released `manifest`. It reads the runs only if the release has stored
    /// no measurement, and a later owner may have deleted them by then.
    #[lantern_runtime::boxed_future]
    pub async fn read_released_usage(&self, manifest: &Manifest) -> Result<TenantUsage, ApiError> {
        let (state, position) =
            (CheckpointState::decode(&manifest.checkpoint_state)?, manifest.checkpoint_position);
        let snapshot = Snapshot::open(self.store.clone(), position, &state.snapshot)?;
        let data = match state.trailer.and_then(|trailer| trailer.measured_usage) {
            Some(usage) if usage.position == position => {
                DataUsage { logical_bytes: usage.logical_bytes, edge_count: usage.edge_count }
            }
            _ => snapshot.measure_usage().await?,
        };
        Ok(describe_usage(&snapshot, data, state.history.as_ref(), state.counts))
    }
}
