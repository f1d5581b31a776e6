//! The `$reachable` filter: a breadth-first search whose frontiers are bitmaps of rows.

use fixedbitset::FixedBitSet;
use lantern_api::{ApiError, Reachable};
use lantern_run::CompactString;

use super::{NODE_BATCH_SIZE, Step, Visibility, prepare_traversal, visit_neighbors};
use crate::execution::Execution;
use crate::ranking::IdSource;
use crate::row_set::RowSet;

/// The location, the id, the lookup key and the edge lists of one node of a batch.
const BATCH_NODE_BYTES: usize = 160;

pub(super) async fn find_reachable_rows<'a>(
    execution: &'a Execution<'_>,
    reachable: &Reachable,
    visibility: Visibility,
) -> Result<RowSet<'a>, ApiError> {
    let (start_ids, steps) =
        prepare_traversal(execution, &reachable.start, &reachable.steps, visibility).await?;
    let create_empty = || RowSet::create_empty(execution.parts, execution.budget);
    // A start does not have to be a row, so the first frontier is a list of ids.
    let (mut start_ids, mut frontier) = (Some(start_ids), create_empty()?);
    for step in &steps {
        let mut reached = create_empty()?;
        for _ in 0..step.get_max_depth() {
            let mut neighbors = create_empty()?;
            match start_ids.take() {
                Some(ids) => add_neighbors_of_nodes(step, &ids, &mut neighbors).await?,
                None => add_neighbors_of_rows(step, &frontier, &mut neighbors).await?,
            }
            neighbors.combine(&reached, FixedBitSet::difference_with);
            reached.combine(&neighbors, FixedBitSet::union_with);
            frontier = neighbors;
        }
        frontier = reached;
    }
    Ok(frontier)
}

async fn add_neighbors_of_rows(
    step: &Step<'_>,
    rows: &RowSet<'_>,
    neighbors: &mut RowSet<'_>,
) -> Result<(), ApiError> {
    let mut locations = rows.iter_locations().peekable();
    while locations.peek().is_some() {
        let batch: Vec<_> = locations.by_ref().take(NODE_BATCH_SIZE.get_value()).collect();
        let _batch_memory = step.execution.budget.reserve(batch.len() * BATCH_NODE_BYTES)?;
        let ids = step.execution.read_ids(&batch).await?;
        let ids: Vec<_> = ids.iter().map(CompactString::as_str).collect();
        add_neighbors_of_nodes(step, &ids, neighbors).await?;
    }
    Ok(())
}

async fn add_neighbors_of_nodes(
    step: &Step<'_>,
    ids: &[&str],
    neighbors: &mut RowSet<'_>,
) -> Result<(), ApiError> {
    for batch in ids.chunks(NODE_BATCH_SIZE.get_limit_for(ids.len())) {
        let add_neighbor = |_, location, _| {
            if step.may_enter_row(location) {
                neighbors.set(location, true);
            }
            Ok(())
        };
        visit_neighbors(step.execution, step.open_scan(batch).await?, add_neighbor).await?;
    }
    Ok(())
}
