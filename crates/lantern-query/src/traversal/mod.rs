//! Graph traversal: `$reachable` finds a set of rows, and `traverse` the nearest ones with paths.

mod followed_edges;
mod paths;
mod reachable;
mod resolution;
mod targets;

use fixedbitset::FixedBitSet;
use futures::future::{OptionFuture, try_join, try_join_all};
use lantern_api::{ApiError, Filter, NodeSet, TraversalStep};
use lantern_run::{Direction, EdgeEvaluator};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::{NeighborScan, RowLocation};
use lantern_threshold::Threshold;

use crate::edges::FieldEvaluator;
use crate::execution::{Execution, is_visible};
use crate::part_searcher::RowCondition;
use crate::row_set::RowSet;
pub(crate) use paths::run_traverse;
pub(crate) use resolution::{FilterResolution, resolve_filter};

/// The nodes whose edges are looked up together.
pub(crate) const NODE_BATCH_SIZE: Threshold = Threshold::new(4096, 1..=4);

/// The rows that a traversal in `$reachable` may use.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Visibility {
    /// For the top-level filter itself, which cannot depend on its own result.
    AllRows,
    /// Those that pass the top-level filter.
    Permitted,
}

/// A step whose filter has been evaluated.
struct Step<'a> {
    execution: &'a Execution<'a>,
    definition: &'a TraversalStep,
    matching_rows: Option<RowSet<'a>>,
    visible_rows: Option<&'a [FixedBitSet]>,
    edge_evaluator: Option<Box<dyn EdgeEvaluator + 'a>>,
}

impl<'a> Step<'a> {
    fn get_max_depth(&self) -> usize {
        self.definition.max_depth.unwrap_or(1)
    }

    #[inline]
    fn may_enter_row(&self, location: RowLocation) -> bool {
        is_visible(self.visible_rows, location)
            && self.matching_rows.as_ref().is_none_or(|rows| rows.contains(location))
    }

    /// Finds the edges of `nodes` that the step follows.
    async fn open_scan(&self, nodes: &[&str]) -> Result<NeighborScan<'_>, ApiError> {
        self.open_scan_in_direction(nodes, self.definition.direction).await
    }

    async fn open_scan_in_direction(
        &self,
        nodes: &[&str],
        direction: lantern_api::Direction,
    ) -> Result<NeighborScan<'_>, ApiError> {
        let (directions, label) = (get_directions(direction), self.definition.label.as_deref());
        let scan = self.execution.snapshot.open_neighbor_scan(nodes, directions, label).await?;
        Ok(scan.with_evaluator(self.edge_evaluator.as_deref()))
    }
}

pub(crate) fn get_directions(direction: lantern_api::Direction) -> &'static [Direction] {
    match direction {
        lantern_api::Direction::Out => &[Direction::Outgoing],
        lantern_api::Direction::In => &[Direction::Incoming],
        lantern_api::Direction::Both => &[Direction::Outgoing, Direction::Incoming],
    }
}

/// Calls `visit` for each remaining edge of `scan`, as [`NeighborScan::read_round`] does.
pub(crate) async fn visit_neighbors(
    execution: &Execution<'_>,
    mut scan: NeighborScan<'_>,
    mut visit: impl FnMut(usize, RowLocation, f64) -> Result<(), ApiError>,
) -> Result<(), ApiError> {
    yield_if_due().await;
    while !scan.is_finished() {
        let round_memory = execution.budget.reserve(scan.estimate_round_bytes(usize::MAX))?;
        let mut result = Ok(());
        let round = scan.read_round(usize::MAX, |node_index, location, weight| {
            if result.is_ok()
                && let Err(error) = visit(node_index, location, weight)
            {
                result = Err(error);
            }
        });
        round.await?;
        result?;
        drop(round_memory);
        yield_if_due().await;
    }
    Ok(())
}

async fn prefetch_edge_directories(
    execution: &Execution<'_>,
    step: &TraversalStep,
) -> Result<(), ApiError> {
    let mut reads = Vec::new();
    for &direction in get_directions(step.direction) {
        reads.push(execution.snapshot.prefetch_edge_directories(direction));
    }
    Ok(try_join_all(reads).await.map(drop)?)
}

/// Returns the rows that match `filter`. Dead and hidden rows may or may not be in the result.
async fn evaluate_step_filter<'a>(
    execution: &'a Execution<'a>,
    filter: &Filter,
    visibility: Visibility,
) -> Result<RowSet<'a>, ApiError> {
    let permission_filter = match visibility {
        Visibility::AllRows => None,
        Visibility::Permitted => execution.resolve_permission_filter().await?,
    };
    let resolution = resolve_filter(execution, Some(filter), visibility).await?;
    let condition = RowCondition::Filter(resolution.apply_to(filter));
    execution.local_searcher.evaluate_condition(permission_filter, condition).await
}

/// Returns the distinct ids of `start` that are not hidden, in order, and the prepared steps.
async fn prepare_traversal<'a>(
    execution: &'a Execution<'a>,
    start: &'a NodeSet,
    definitions: &'a [TraversalStep],
    visibility: Visibility,
) -> Result<(Vec<&'a str>, Vec<Step<'a>>), ApiError> {
    let mut evaluations = Vec::with_capacity(definitions.len());
    for step in definitions {
        let filter =
            step.filter.as_ref().map(|filter| evaluate_step_filter(execution, filter, visibility));
        let evaluation = async { OptionFuture::from(filter).await.transpose() };
        // The edge directories load while a search is still finding the start nodes.
        evaluations.push(try_join(evaluation, prefetch_edge_directories(execution, step)));
    }
    let get_visible_rows = async {
        match visibility {
            Visibility::AllRows => Ok(None),
            Visibility::Permitted => execution.get_visible_rows().await,
        }
    };
    let (filters, visible_rows) = try_join(try_join_all(evaluations), get_visible_rows).await?;
    let mut steps = Vec::with_capacity(definitions.len());
    for (definition, (matching_rows, ())) in definitions.iter().zip(filters) {
        let edge_evaluator =
            FieldEvaluator::compile_options(definition.edge_filter.as_ref(), None).await?;
        steps.push(Step { execution, definition, matching_rows, visible_rows, edge_evaluator });
    }

    let mut ids: Vec<_> =
        execution.resolve_nodes(start).await?.iter().map(String::as_str).collect();
    ids.sort_unstable();
    ids.dedup();
    // The rows of an earlier result are visible already.
    if visible_rows.is_some() && matches!(start, NodeSet::Ids(_)) {
        let mut rows = execution.locate_rows(&ids).await?.into_iter();
        ids.retain(|_| rows.next().flatten().is_none_or(|row| is_visible(visible_rows, row)));
    }
    Ok((ids, steps))
}
