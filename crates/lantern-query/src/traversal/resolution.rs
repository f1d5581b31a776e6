//! Runs the `$reachable` members of a filter before its other members are evaluated.
//!
//! An edge and the rows at its ends can be in different parts, so only the coordinator can traverse.
//! What remains of the filter needs nothing but the part on which it is evaluated.

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use lantern_api::{ApiError, Filter, NodeSet, Reachable};
use lantern_scheduler::StageTimer;
use lantern_threshold::Threshold;
use roaring::RoaringBitmap;

use super::Visibility;
use super::reachable::find_reachable_rows;
use crate::execution::Execution;
use crate::part_searcher::{ReachableRows, ResolvedFilter};

/// The traversals of one filter that run at once. Each holds three bitmaps of all rows.
const MAX_CONCURRENT_TRAVERSALS: Threshold = Threshold::new(16, 1..=2);

/// The results of the traversals of one filter.
#[derive(Default)]
pub(crate) struct FilterResolution {
    /// See [`ResolvedFilter::filter`]. It is `None` if the filter has no `$reachable`.
    rewritten_filter: Option<Filter>,
    reachable_rows: Vec<ReachableRows>,
}

impl FilterResolution {
    /// `filter` must be the one that [`resolve_filter`] got.
    pub fn apply_to<'a>(&'a self, filter: &'a Filter) -> ResolvedFilter<'a> {
        let filter = self.rewritten_filter.as_ref().unwrap_or(filter);
        ResolvedFilter { filter, reachable_rows: &self.reachable_rows }
    }
}

pub(crate) async fn resolve_filter(
    execution: &Execution<'_>,
    filter: Option<&Filter>,
    visibility: Visibility,
) -> Result<FilterResolution, ApiError> {
    match filter.filter(|filter| has_reachable(filter)) {
        Some(filter) => run_traversals(execution, filter, visibility).await,
        None => Ok(FilterResolution::default()),
    }
}

/// The future is boxed because the filter of a step can have a `$reachable` too.
fn run_traversals<'a>(
    execution: &'a Execution<'_>,
    filter: &'a Filter,
    visibility: Visibility,
) -> BoxFuture<'a, Result<FilterResolution, ApiError>> {
    let mut traversals = Vec::new();
    let rewritten_filter = Some(filter.replace_traversals(&mut |reachable| {
        let start = NodeSet::Query(traversals.len());
        traversals.push(reachable);
        Filter::Reachable(Reachable { start, steps: Vec::new() })
    }));
    let run_traversal = move |(index, reachable): (usize, &'a Reachable)| async move {
        let rows = find_reachable_rows(execution, reachable, visibility).await?;
        let compress = |rows: &fixedbitset::FixedBitSet| {
            RoaringBitmap::from_sorted_iter(rows.ones().map(|ordinal| ordinal as u32))
                .expect("the ordinals of a bitmap ascend")
        };
        let rows: ReachableRows = rows.parts.iter().map(compress).collect();
        execution.budget.consume(rows.iter().map(RoaringBitmap::serialized_size).sum())?;
        Ok::<_, ApiError>((index, rows))
    };
    let traversals: Vec<_> =
        traversals.into_iter().enumerate().map(|entry| run_traversal(entry).boxed()).collect();
    let concurrency = MAX_CONCURRENT_TRAVERSALS.get_limit_for(traversals.len());
    async move {
        let _timer = StageTimer::start("filter");
        let mut reachable_rows = vec![ReachableRows::new(); traversals.len()];
        let mut results = stream::iter(traversals).buffer_unordered(concurrency);
        while let Some((index, rows)) = results.try_next().await? {
            reachable_rows[index] = rows;
        }
        Ok(FilterResolution { rewritten_filter, reachable_rows })
    }
    .boxed()
}

/// Validation has refused `$reachable` within `$elemMatch`.
fn has_reachable(filter: &Filter) -> bool {
    match filter {
        Filter::And(members) | Filter::Or(members) => members.iter().any(has_reachable),
        Filter::Not(negated) => has_reachable(negated),
        Filter::Reachable(_) => true,
        Filter::Field { .. } | Filter::TextMatch { .. } | Filter::ElementMatch { .. } => false,
    }
}
