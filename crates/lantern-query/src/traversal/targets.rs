//! Narrows a traversal with a `target` by a second search, which goes backward from the targets.
//!
//! The traversal is repeated with 1, 2, 3 and more hops, until it has found all targets. The backward
//! search knows each row within `radius` edges of a target, so it gives every row a lower bound of the
//! hops that are still needed. The traversal does not enter a row from which its remaining hops cannot
//! suffice. That removes no route to a target, so the rows and paths equal those of a full traversal.
//!
//! With each further hop, the smaller of the two searches gets one level deeper. They therefore meet
//! in the middle, and read about the square root of the edges that a forward search alone would.
//!
//! The backward search follows the edges of all steps in any order, which can only lower the bounds.

use foldhash::HashMap;
use lantern_api::{ApiError, Direction, NodeSet};
use lantern_snapshot::RowLocation;

use super::{NODE_BATCH_SIZE, Step, visit_neighbors};
use crate::budget::Reservation;
use crate::execution::Execution;
use crate::ranking::IdSource;

/// The map entry and the frontier entry of one row.
const ROW_BYTES: usize = 64;

pub(super) struct Targets<'a> {
    execution: &'a Execution<'a>,
    steps: &'a [Step<'a>],
    target_count: usize,
    /// The fewest edges from each row within `radius` to a target.
    distances: HashMap<RowLocation, u8>,
    radius: u8,
    /// The rows at the distance `radius`.
    frontier: Vec<RowLocation>,
    /// The hops that the next traversal may make.
    max_hop_count: u8,
    reservation: Reservation<'a>,
}

impl<'a> Targets<'a> {
    /// Finds the rows of `nodes` at which the last of `steps` may end. A hidden row counts as missing.
    pub async fn locate(
        execution: &'a Execution<'a>,
        nodes: &'a NodeSet,
        steps: &'a [Step<'a>],
    ) -> Result<Self, ApiError> {
        let ids = Vec::from_iter(execution.resolve_nodes(nodes).await?.iter().map(String::as_str));
        let rows = execution.locate_rows(&ids).await?.into_iter().flatten();
        let rows = rows.filter(|&row| steps.last().is_some_and(|step| step.may_enter_row(row)));
        let distances = HashMap::from_iter(rows.map(|row| (row, 0)));
        Ok(Self {
            execution,
            steps,
            target_count: distances.len(),
            frontier: distances.keys().copied().collect(),
            reservation: execution.budget.reserve(distances.len() * ROW_BYTES)?,
            distances,
            radius: 0,
            max_hop_count: 1,
        })
    }

    pub fn count_rows(&self) -> usize {
        self.target_count
    }

    pub fn contains(&self, row: RowLocation) -> bool {
        self.distances.get(&row) == Some(&0)
    }

    pub fn get_max_hop_count(&self) -> u8 {
        self.max_hop_count
    }

    /// Returns whether a route that enters `row` after `hop_count` hops may reach a target in time.
    #[inline]
    pub fn may_reach(&self, row: RowLocation, hop_count: u8) -> bool {
        let remaining_count = self.max_hop_count - hop_count;
        (remaining_count > self.radius && !self.frontier.is_empty())
            || self.distances.get(&row).is_some_and(|&distance| distance <= remaining_count)
    }

    /// Prepares a traversal with more hops, after one with `visit_count` visits. Returns false if the
    /// steps allow no more.
    pub async fn allow_next_hop(&mut self, visit_count: usize) -> Result<bool, ApiError> {
        let hop_limit = self.steps.iter().map(Step::get_max_depth).sum::<usize>() as u8;
        if self.max_hop_count == hop_limit {
            return Ok(false);
        }
        if self.distances.len() <= visit_count {
            self.extend_radius().await?;
        }
        // A complete backward search already excludes every row that cannot reach a target.
        self.max_hop_count =
            if self.frontier.is_empty() { hop_limit } else { self.max_hop_count + 1 };
        Ok(true)
    }

    async fn extend_radius(&mut self) -> Result<(), ApiError> {
        let (execution, steps, mut rows) =
            (self.execution, self.steps, std::mem::take(&mut self.frontier));
        rows.sort_unstable();
        self.radius += 1;
        for batch in rows.chunks(NODE_BATCH_SIZE.get_limit_for(rows.len())) {
            let ids = execution.read_ids(batch).await?;
            let ids = Vec::from_iter(ids.iter().map(|id| id.as_str()));
            for step in steps {
                let direction = match step.definition.direction {
                    Direction::Out => Direction::In,
                    Direction::In => Direction::Out,
                    Direction::Both => Direction::Both,
                };
                let add_row = |_, row, _| {
                    if !self.distances.contains_key(&row)
                        && steps.iter().any(|step| step.may_enter_row(row))
                    {
                        self.distances.insert(row, self.radius);
                        self.frontier.push(row);
                        self.reservation.grow(ROW_BYTES)?;
                    }
                    Ok(())
                };
                let scan = step.open_scan_in_direction(&ids, direction).await?;
                visit_neighbors(execution, scan, add_row).await?;
            }
        }
        Ok(())
    }
}
