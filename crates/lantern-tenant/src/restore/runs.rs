//! Writes the runs of a state that a restore, a copy or a backup builds outside a checkpoint.

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_bucket::Priority;
use lantern_run::Destination;
use lantern_snapshot::{PartKind, PartStatistics, Snapshot};
use lantern_threshold::Threshold;

use crate::{
    build::{group_parts, merge_parts},
    error::Result,
    object_keys::create_object_key,
    scope::TenantScope,
    view::View,
};

/// Commits wait for a restore, so its replayed records are built in parallel runs of this size.
const RESTORE_RUN_BYTES: Threshold = Threshold::new(8 << 20, 256..=4096);

/// Writes the memory parts of `snapshot` as runs, and returns its encoding.
pub(crate) async fn store_snapshot(scope: &TenantScope, snapshot: Snapshot) -> Result<Bytes> {
    let snapshot = store_memory_parts(scope, snapshot).await?;
    Ok(snapshot
        .encode_state(
            &create_object_key(scope),
            None,
            scope.get_context().get_write_version(),
            Priority::Checkpoint,
        )
        .await?
        .bytes)
}

pub(super) async fn store_memory_parts(
    scope: &TenantScope,
    snapshot: Snapshot,
) -> Result<Snapshot> {
    let is_in_memory = |part: &PartStatistics| part.kind != PartKind::Stored;
    rewrite_parts(scope, snapshot, Priority::Checkpoint, is_in_memory).await
}

/// Returns `snapshot` with new runs of the scope's tenant in place of the selected parts.
pub(crate) async fn rewrite_parts(
    scope: &TenantScope,
    snapshot: Snapshot,
    priority: Priority,
    is_selected: impl Fn(&PartStatistics) -> bool,
) -> Result<Snapshot> {
    let view = View::from_snapshot(scope.get_objects(), snapshot);
    let parts = view.snapshot.get_part_statistics();
    let selected_parts: Vec<_> = parts.iter().filter(|part| is_selected(part)).collect();
    let total_bytes = selected_parts.iter().map(|part| part.summary.byte_count as usize).sum();
    let run_bytes = RESTORE_RUN_BYTES.get_limit_for(total_bytes) as u64;
    let builds = group_parts(selected_parts, run_bytes).into_iter().map(|part_ids| {
        let destination = Destination::Bucket { key: create_object_key(scope), priority };
        merge_parts(scope, &view, part_ids, destination, None)
    });
    let merges = try_join_all(builds).await?;
    Ok(view.replace_parts(scope.get_objects(), &merges)?.snapshot)
}
