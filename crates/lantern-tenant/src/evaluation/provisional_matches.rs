//! Evaluates a filter on a provisional snapshot, whose indexes also match superseded copies of rows.

use lantern_api::{ApiError, ErrorCode, Filter};
use lantern_query::find_matching_rows;
use lantern_snapshot::Snapshot;

/// Returns what [`find_matching_rows`] returns on the exact snapshot. It adds the dead marks of the
/// superseded copies that match `filter` to `snapshot`.
pub(super) async fn find_provisional_matches(
    snapshot: &mut Snapshot,
    filter: &Filter,
    max_rows: usize,
) -> Result<Vec<String>, ApiError> {
    let max_candidate_count = max_rows.saturating_add(snapshot.count_superseded_ids());
    let candidates = match find_matching_rows(snapshot, filter, max_candidate_count).await {
        Ok(ids) => Some(ids),
        // The error is logged as the commit's outcome, so its row count has to be exact.
        Err(error) if error.code == ErrorCode::LimitExceeded => None,
        Err(error) => return Err(error),
    };
    match (snapshot.mark_superseded_rows(candidates.as_deref()).await?, candidates) {
        (Some(marked_snapshot), _) => *snapshot = marked_snapshot,
        (None, Some(ids)) if ids.len() <= max_rows => return Ok(ids),
        (None, _) => {}
    }
    find_matching_rows(snapshot, filter, max_rows).await
}
