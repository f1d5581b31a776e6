//! The results of a filter's traversals by row id, so that they can be compared between positions.

use std::borrow::Cow;

use foldhash::HashSet;
use lantern_api::{Condition, Filter, ID_FIELD, limits::MAX_AFFECTED_ROW_COUNT};
use lantern_query::find_matching_rows;
use lantern_snapshot::Snapshot;

use super::read_cache::count_id_bytes;

/// One set for each `$reachable`, in the order of [`Filter::replace_traversals`].
pub(super) struct ReachedRows(Vec<HashSet<String>>);

impl ReachedRows {
    /// Returns `None` if a traversal fails or reaches too many rows, or if `snapshot` is provisional.
    /// The full evaluation of `filter` then reports any error.
    pub async fn run_traversals(snapshot: &Snapshot, filter: &Filter) -> Option<Self> {
        let (mut traversals, mut sets) = (Vec::new(), Vec::new());
        if filter.reads_edges() {
            drop(filter.replace_traversals(&mut |reachable| {
                traversals.push(Filter::Reachable(reachable.clone()));
                Filter::Or(Vec::new())
            }));
        }
        let mut max_row_count = MAX_AFFECTED_ROW_COUNT;
        for traversal in &traversals {
            if snapshot.count_superseded_ids() > 0 {
                return None;
            }
            let ids = find_matching_rows(snapshot, traversal, max_row_count).await.ok()?;
            max_row_count -= ids.len();
            sets.push(HashSet::from_iter(ids));
        }
        Some(Self(sets))
    }

    /// Yields the rows that a traversal reaches in only one of `self` and `other`.
    pub fn iterate_differences<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = &'a String> {
        self.0.iter().zip(&other.0).flat_map(|(ids, other_ids)| ids.symmetric_difference(other_ids))
    }

    /// Returns a filter without `$reachable` that is equivalent to `filter` for the rows `ids`.
    pub fn resolve_filter<'a>(&self, filter: &'a Filter, ids: &HashSet<String>) -> Cow<'a, Filter> {
        if self.0.is_empty() {
            return Cow::Borrowed(filter);
        }
        let mut sets = self.0.iter();
        Cow::Owned(filter.replace_traversals(&mut |_| {
            let reached_ids = sets.next().expect("each traversal has a set").intersection(ids);
            let condition = Condition::In(reached_ids.map(|id| id.as_str().into()).collect());
            Filter::Field { path: ID_FIELD.to_owned(), condition }
        }))
    }

    pub fn count_bytes(&self) -> usize {
        self.0.iter().map(count_id_bytes).sum()
    }
}
