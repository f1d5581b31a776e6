//! Finds what a transaction reads, and loads it before the evaluation.

use std::sync::Arc;

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_api::{ApiError, CommitRequest, Operation, Position, Precondition};
use lantern_query::find_matching_rows;
use lantern_run::{Row, TenantSchema, VectorField};
use lantern_snapshot::Snapshot;
use lantern_threshold::Threshold;

use crate::view::View;

/// The rows of a `patch_where` are prefetched if they are at most this many.
const MAX_PREFETCHED_ROW_COUNT: Threshold = Threshold::new(256, 1..=4);

/// The filters of one transaction whose blocks are downloaded at once.
const MAX_CONCURRENT_PREFETCH_COUNT: usize = 256;

/// What a transaction has read, as of one position of the log.
pub(crate) struct ReadSet<'a> {
    pub position: Position,
    pub schema: Arc<TenantSchema>,
    pub last_write_position: Position,
    /// Every row that [`collect_read_ids`] names; `None` if it does not exist.
    pub rows: HashMap<&'a str, Option<Arc<Row>>>,
    /// All data. Required if the request has a filter.
    pub view: Option<View>,
}

/// Returns the distinct ids of the rows that `request` reads by id.
pub(crate) fn collect_read_ids(request: &CommitRequest) -> Vec<&str> {
    let checked_ids = request.preconditions.iter().filter_map(|precondition| match precondition {
        Precondition::Row { id, .. } => Some(id.as_str()),
        Precondition::Position { .. } => None,
    });
    let patched_ids = request.operations.iter().filter_map(|operation| match operation {
        Operation::Patch(patch) => Some(patch.id.as_str()),
        _ => None,
    });
    let mut ids: Vec<&str> = checked_ids.chain(patched_ids).collect();
    ids.sort_unstable();
    ids.dedup();
    ids
}

pub(crate) fn has_filter(request: &CommitRequest) -> bool {
    let operations = &mut request.operations.iter();
    operations
        .any(|operation| matches!(operation, Operation::PatchWhere(_) | Operation::DeleteWhere(_)))
}

pub(crate) fn collect_vector_fields(schema: &TenantSchema) -> Vec<VectorField> {
    schema.vectors.values().copied().collect()
}

/// Loads the blocks that the filters of `request` and their rows need into the cache, concurrently.
/// Evaluation is sequential, so on a cold cache it would take several round trips for each filter.
/// Errors are left to the evaluation.
pub(crate) async fn prefetch_filtered_rows(request: &CommitRequest, snapshot: &Snapshot) {
    let vector_fields = &collect_vector_fields(snapshot.get_schema());
    let selections = request.operations.iter().filter_map(|operation| match operation {
        Operation::PatchWhere(patch) => Some((&patch.filter, patch.max_rows, true)),
        Operation::DeleteWhere(delete) => Some((&delete.filter, delete.max_rows, false)),
        _ => None,
    });
    let selections = &selections.collect::<Vec<_>>();
    let prefetch = |index: usize| async move {
        let (filter, max_rows, needs_rows) = selections[index];
        let ids = find_matching_rows(snapshot, filter, max_rows).await?;
        if needs_rows && !MAX_PREFETCHED_ROW_COUNT.is_exceeded_by(ids.len()) {
            let ids: Vec<&str> = ids.iter().map(String::as_str).collect();
            snapshot.get_rows(&ids, vector_fields).await?;
        }
        Ok::<_, ApiError>(())
    };
    if selections.len() > 1 {
        let indexes = stream::iter(0..selections.len()).map(Ok);
        let _ = indexes.try_for_each_concurrent(MAX_CONCURRENT_PREFETCH_COUNT, prefetch).await;
    }
}
