//! Graph traversal, for the `traverse` query and the `$reachable` filter.
//!
//! The search is breadth first over the total number of hops. A node can be in the frontier of
//! several steps at once, because a step with `max_depth` ends after any number of its hops. Rows
//! therefore arrive at the end of the last step nearest first, and a traversal stops in the first
//! hop that exceeds its limit.

use std::collections::BTreeMap;

use foldhash::HashMap;
use futures::future::{OptionFuture, try_join, try_join_all};
use lantern_api::{ApiError, NodeSet, QueryResult, Reachable, TraversalStep, TraverseQuery};
use lantern_run::{CompactString, Direction};
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;

use crate::budget::Reservation;
use crate::edge_pages::{EdgePages, get_neighbor};
use crate::execution::{Execution, is_visible};
use crate::filter::{Visibility, evaluate_filter};
use crate::page::Page;
use crate::projection::Projection;
use crate::row_set::RowSet;

/// The adjacency lists that one round reads concurrently, and the edges that it may read in total.
const MAX_ROUND_LISTS: usize = 4096;
const MAX_ROUND_EDGES: usize = 32_768;
/// A visit, its map entry and its frontier entries, without the heap part of a long id.
const VISIT_BYTES: usize = 160;

pub(crate) async fn run_traverse(
    execution: &Execution<'_>,
    query: &TraverseQuery,
    projection: &Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let mut traversal = Traversal::new(execution, &query.steps, Visibility::Permitted).await?;
    // One more row shows whether the result is truncated.
    let ends = traversal.run(&query.start, page.limit + 1).await?;
    let locations: Vec<_> = ends.iter().map(|end| end.location).collect();
    let rows = page
        .read_rows(execution, &locations, projection, |index, _, row, size| {
            let path = row.path.insert(traversal.get_path(ends[index].visit_index));
            path.iter().for_each(|id| size.add_text(id));
        })
        .await?;
    let truncated = rows.len() < ends.len();
    Ok(QueryResult { rows: Some(rows), truncated, ..QueryResult::default() })
}

pub(crate) async fn find_reachable_rows<'a>(
    execution: &'a Execution<'_>,
    reachable: &Reachable,
    visibility: Visibility,
) -> Result<RowSet<'a>, ApiError> {
    let mut traversal = Traversal::new(execution, &reachable.steps, visibility).await?;
    let ends = traversal.run(&reachable.start, usize::MAX).await?;
    let mut rows = RowSet::create_empty(execution.parts, &execution.budget)?;
    ends.iter().for_each(|end| rows.set(end.location, true));
    Ok(rows)
}

fn get_directions(step: &TraversalStep) -> &'static [Direction] {
    match step.direction {
        lantern_api::Direction::Out => &[Direction::Outgoing],
        lantern_api::Direction::In => &[Direction::Incoming],
        lantern_api::Direction::Both => &[Direction::Outgoing, Direction::Incoming],
    }
}

async fn prefetch_edge_directories(
    execution: &Execution<'_>,
    step: &TraversalStep,
) -> Result<(), ApiError> {
    let mut reads = Vec::new();
    for &direction in get_directions(step) {
        reads.push(execution.snapshot.prefetch_edge_directories(direction));
    }
    Ok(try_join_all(reads).await.map(drop)?)
}

/// The arrival at a node by a shortest route. Parents link the visits into paths.
struct Visit {
    id: CompactString,
    parent_index: Option<u32>,
}

/// A visit whose edges a step has yet to follow.
#[derive(Clone, Copy)]
struct FrontierNode {
    visit_index: u32,
    /// The hops that this step has already made on the way here.
    depth: u8,
}

/// A row that the current hop enters.
struct Arrival {
    location: RowLocation,
    parent: FrontierNode,
    is_first_in_step: bool,
}

/// A row at the end of the last step.
struct End {
    visit_index: u32,
    location: RowLocation,
}

struct StepState<'a> {
    step: &'a TraversalStep,
    matching_rows: Option<RowSet<'a>>,
    /// The smallest depth at which this step has entered each row. A later arrival matters only if
    /// it has a smaller depth, and so more hops left.
    depths: HashMap<CompactString, u8>,
    frontier: Vec<FrontierNode>,
}

struct Traversal<'a> {
    execution: &'a Execution<'a>,
    visible_rows: Option<&'a [fixedbitset::FixedBitSet]>,
    steps: Vec<StepState<'a>>,
    visits: Vec<Visit>,
    reservation: Reservation<'a>,
}

impl<'a> Traversal<'a> {
    async fn new(
        execution: &'a Execution<'a>,
        steps: &'a [TraversalStep],
        visibility: Visibility,
    ) -> Result<Self, ApiError> {
        let mut preparations = Vec::with_capacity(steps.len());
        for step in steps {
            preparations.push(async move {
                let filter = step
                    .filter
                    .as_ref()
                    .map(|filter| evaluate_filter(execution, filter, visibility));
                // The edge directories load while a search is still finding the start nodes.
                let evaluation = async { OptionFuture::from(filter).await.transpose() };
                let (matching_rows, ()) =
                    try_join(evaluation, prefetch_edge_directories(execution, step)).await?;
                Ok(StepState {
                    step,
                    matching_rows,
                    depths: HashMap::default(),
                    frontier: Vec::new(),
                })
            });
        }
        let get_visible_rows = async {
            match visibility {
                Visibility::AllRows => Ok(None),
                Visibility::Permitted => execution.get_visible_rows().await,
            }
        };
        let (steps, visible_rows) = try_join(try_join_all(preparations), get_visible_rows).await?;
        let reservation = execution.budget.reserve(0)?;
        Ok(Self { execution, visible_rows, steps, visits: Vec::new(), reservation })
    }

    /// Returns the first `limit` ends, by hop count and then by id.
    async fn run(&mut self, start: &NodeSet, limit: usize) -> Result<Vec<End>, ApiError> {
        self.add_start_nodes(start).await?;
        let mut ends = Vec::new();
        while self.steps.iter().any(|state| !state.frontier.is_empty()) {
            // In reverse order, so that what a step hands to the next one waits for the next hop.
            for step_index in (0..self.steps.len()).rev() {
                let is_last_step = step_index + 1 == self.steps.len();
                let needed_count = if is_last_step { limit - ends.len() } else { usize::MAX };
                let max_depth = self.steps[step_index].step.max_depth.unwrap_or(1);
                let arrivals = self.follow_edges(step_index, needed_count).await?;
                for (index, (id, arrival)) in arrivals.into_iter().enumerate() {
                    if index % 64 == 63 {
                        yield_if_due().await;
                    }
                    let (visit_index, depth) = (self.visits.len() as u32, arrival.parent.depth + 1);
                    let state = &mut self.steps[step_index];
                    if usize::from(depth) < max_depth {
                        state.frontier.push(FrontierNode { visit_index, depth });
                    }
                    // A first step of one hop runs once, and has no use for its depths.
                    if step_index > 0 || max_depth > 1 {
                        state.depths.insert(id.clone(), depth);
                    }
                    self.visits.push(Visit { id, parent_index: Some(arrival.parent.visit_index) });
                    match self.steps.get_mut(step_index + 1) {
                        _ if !arrival.is_first_in_step => {}
                        Some(next) => next.frontier.push(FrontierNode { visit_index, depth: 0 }),
                        None => ends.push(End { visit_index, location: arrival.location }),
                    }
                }
                if ends.len() >= limit {
                    return Ok(ends);
                }
            }
        }
        Ok(ends)
    }

    async fn add_start_nodes(&mut self, start: &NodeSet) -> Result<(), ApiError> {
        let ids = self.execution.resolve_nodes(start).await?;
        let mut ids: Vec<_> = ids.iter().map(String::as_str).collect();
        ids.sort_unstable();
        ids.dedup();
        // The rows of an earlier result are visible already.
        if self.visible_rows.is_some() && matches!(start, NodeSet::Ids(_)) {
            let mut rows = self.execution.locate_rows(&ids).await?.into_iter();
            ids.retain(|_| {
                rows.next().flatten().is_none_or(|row| is_visible(self.visible_rows, row))
            });
        }
        self.visits.extend(ids.iter().map(|&id| Visit { id: id.into(), parent_index: None }));
        let nodes = (0..ids.len() as u32).map(|visit_index| FrontierNode { visit_index, depth: 0 });
        self.steps.iter_mut().take(1).for_each(|first| first.frontier.extend(nodes.clone()));
        Ok(())
    }

    /// Empties the frontier of a step, and returns the rows that it enters in one hop.
    ///
    /// If more than `needed_count` of them are new to the step, only the smallest ids are returned.
    /// Each label's neighbors are sorted by id, so the rest of a hub's edges is never read.
    async fn follow_edges(
        &mut self,
        step_index: usize,
        needed_count: usize,
    ) -> Result<BTreeMap<CompactString, Arrival>, ApiError> {
        let frontier = std::mem::take(&mut self.steps[step_index].frontier);
        let step = self.steps[step_index].step;
        let directions = get_directions(step);
        let mut unopened_nodes = frontier.into_iter();
        let mut lists: Vec<(FrontierNode, EdgePages)> = Vec::new();
        let mut hop = Hop { arrivals: BTreeMap::new(), new_count: 0, needed_count };
        let mut page_size = needed_count.clamp(16, 1024);
        loop {
            let free_count = MAX_ROUND_LISTS.saturating_sub(lists.len()) / directions.len();
            for node in unopened_nodes.by_ref().take(free_count) {
                let id = &self.visits[node.visit_index as usize].id;
                let label = step.label.as_deref();
                let open = |&direction| (node, EdgePages::new(direction, Some(id), label));
                lists.extend(directions.iter().map(open));
            }
            if lists.is_empty() {
                return Ok(hop.arrivals);
            }
            yield_if_due().await;
            let limit = page_size.min(MAX_ROUND_EDGES / lists.len());
            self.read_round(step_index, &mut lists, limit, &mut hop).await?;
            for (_, pages) in &mut lists {
                if pages.get_last_neighbor().is_some_and(|id| hop.excludes_ids_after(id)) {
                    pages.skip_label();
                }
            }
            lists.retain(|(_, pages)| !pages.is_finished());
            if hop.new_count < needed_count {
                page_size = MAX_ROUND_EDGES.min(page_size * 4);
            }
        }
    }

    /// Reads `limit` edges of each list, and locates their neighbors in one batch.
    async fn read_round(
        &mut self,
        step_index: usize,
        lists: &mut [(FrontierNode, EdgePages<'_>)],
        limit: usize,
        hop: &mut Hop,
    ) -> Result<(), ApiError> {
        let scans: Vec<_> = lists.iter().map(|(_, pages)| pages.create_scan(limit)).collect();
        let edge_pages = self.execution.snapshot.scan_edges_batch(&scans).await?;
        let state = &self.steps[step_index];
        // Prefers the parent with the most hops left, and then the smallest id.
        let get_rank =
            |node: FrontierNode| (node.depth, &self.visits[node.visit_index as usize].id);
        let mut candidates = Vec::new();
        for ((parent, pages), edges) in lists.iter_mut().zip(&edge_pages) {
            pages.move_past_page(edges, limit);
            for id in edges.iter().map(|edge| get_neighbor(edge, pages.direction)) {
                let known_depth = state.depths.get(id);
                if known_depth.is_some_and(|&depth| depth <= parent.depth + 1) {
                    continue;
                }
                match hop.arrivals.get_mut(id) {
                    Some(arrival) if get_rank(*parent) < get_rank(arrival.parent) => {
                        arrival.parent = *parent
                    }
                    Some(_) => {}
                    None => candidates.push((id, *parent, known_depth.is_none())),
                }
            }
        }
        candidates.retain(|candidate| !hop.excludes_ids_after(candidate.0));
        candidates.sort_by(|a, b| a.0.cmp(b.0).then_with(|| get_rank(a.1).cmp(&get_rank(b.1))));
        candidates.dedup_by_key(|candidate| candidate.0);
        let ids: Vec<_> = candidates.iter().map(|candidate| candidate.0).collect();
        let locations = self.execution.locate_rows(&ids).await?;
        for ((id, parent, is_first_in_step), location) in candidates.into_iter().zip(locations) {
            if let Some(location) = location
                && is_visible(self.visible_rows, location)
                && state.matching_rows.as_ref().is_none_or(|rows| rows.contains(location))
                && !hop.excludes_ids_after(id)
            {
                self.reservation.grow(VISIT_BYTES + 2 * id.len())?;
                hop.insert(id.into(), Arrival { location, parent, is_first_in_step });
            }
        }
        Ok(())
    }

    fn get_path(&self, visit_index: u32) -> Vec<String> {
        let get_visit = |index: u32| &self.visits[index as usize];
        let get_parent = |visit: &&Visit| visit.parent_index.map(get_visit);
        let visits = std::iter::successors(Some(get_visit(visit_index)), get_parent);
        let mut path: Vec<_> = visits.map(|visit| visit.id.to_string()).collect();
        path.reverse();
        path
    }
}

/// The rows that one hop of one step has entered so far.
struct Hop {
    arrivals: BTreeMap<CompactString, Arrival>,
    /// The arrivals that are the step's first at their row.
    new_count: usize,
    needed_count: usize,
}

impl Hop {
    /// Whether enough rows have been found that no id above `id` can be among the needed ones.
    fn excludes_ids_after(&self, id: &str) -> bool {
        self.new_count >= self.needed_count
            && self.arrivals.last_key_value().is_some_and(|(last_id, _)| last_id.as_str() <= id)
    }

    fn insert(&mut self, id: CompactString, arrival: Arrival) {
        self.new_count += usize::from(arrival.is_first_in_step);
        self.arrivals.insert(id, arrival);
        // Once there are enough rows the traversal ends with this hop, so the others are useless.
        while self.new_count > self.needed_count
            && let Some((_, last)) = self.arrivals.pop_last()
        {
            self.new_count -= usize::from(last.is_first_in_step);
        }
    }
}
