//! Selects the first rows in some order, with ties broken by id.

use std::cmp::Ordering;

use lantern_api::ApiError;
use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_run::CompactString;
use lantern_snapshot::RowLocation;

/// Reads the ids that order ties.
pub(crate) trait IdSource: Sync {
    /// Returns the id of the row at each of `locations`, after at most one round trip.
    fn read_ids(
        &self,
        locations: &[RowLocation],
    ) -> impl Future<Output = Result<Vec<CompactString>, ApiError>> + Send;
}

/// Sorts `items` and keeps the first `limit`, and those that tie with the last of them.
pub(crate) fn keep_first_with_ties<T>(
    items: &mut Vec<T>,
    limit: usize,
    compare: impl Fn(&T, &T) -> Ordering,
) {
    items.sort_by(&compare);
    if let Some(last) = limit.checked_sub(1).and_then(|index| items.get(index)) {
        items.truncate(items.partition_point(|item| compare(item, last).is_le()));
    }
}

/// Sorts `items` by `compare` and then by id, and keeps the first `limit`.
///
/// Within a part, ordinals are in id order, so ids are read only for ties between parts.
pub(crate) async fn keep_first_by_id<T>(
    id_source: &impl IdSource,
    items: &mut Vec<(T, RowLocation)>,
    limit: usize,
    compare: impl Fn(&T, &T) -> Ordering,
) -> Result<(), ApiError> {
    items.sort_unstable_by_key(|(_, location)| (location.part_index, location.ordinal));
    keep_first_with_ties(items, limit, |(left, _), (right, _)| compare(left, right));
    let ties = items.chunk_by_mut(|(left, _), (right, _)| compare(left, right).is_eq());
    let ties = ties.filter(|tie| spans_parts(tie)).collect();
    order_ties_by_id(id_source, ties).await?;
    items.truncate(limit);
    Ok(())
}

/// Whether `tie`, which is sorted by location and not empty, has rows of several parts.
pub(crate) fn spans_parts<T>(tie: &[(T, RowLocation)]) -> bool {
    tie[0].1.part_index != tie[tie.len() - 1].1.part_index
}

/// Sorts each of `ties` by id, after one round trip for all of them.
pub(crate) async fn order_ties_by_id<T>(
    id_source: &impl IdSource,
    mut ties: Vec<&mut [(T, RowLocation)]>,
) -> Result<(), ApiError> {
    let locations: Vec<_> = ties.iter().flat_map(|tie| tie.iter().map(|item| item.1)).collect();
    let ids = id_source.read_ids(&locations).await?;
    let mut remaining_ids = ids.as_slice();
    for tie in &mut ties {
        let (tie_ids, rest) = remaining_ids.split_at(tie.len());
        remaining_ids = rest;
        let mut order: Vec<_> = (0..tie.len()).collect();
        order.sort_by_key(|&index| tie_ids[index].as_str());
        apply_order(tie, order);
    }
    Ok(())
}

/// Moves `items[order[i]]` to index `i`, by following the cycles of the permutation.
fn apply_order<T>(items: &mut [T], mut order: Vec<usize>) {
    for start in 0..items.len() {
        let mut index = start;
        while order[index] != start {
            let source = std::mem::replace(&mut order[index], index);
            items.swap(index, source);
            index = source;
        }
        order[index] = index;
    }
}

/// Returns the depth that follows `depth` when a ranking turns out too short. The geometric growth
/// bounds the number of searches, and the cap bounds the size of each.
pub(crate) fn get_next_depth(depth: usize) -> usize {
    depth + (3 * depth).min(MAX_RESULT_COUNT)
}
