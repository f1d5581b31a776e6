//! The `traverse` query.
//!
//! The search is breadth first over the total number of hops. A node can be in the frontier of
//! several steps at once, because a step with `max_depth` ends after any number of its hops. Rows
//! therefore arrive at the end of the last step nearest first, and a traversal stops in the first
//! hop that exceeds its limit. The module `targets` explains how a `target` narrows the search.

use std::collections::BTreeSet;

use foldhash::HashMap;
use lantern_api::{ApiError, QueryResult, TraverseQuery};
use lantern_run::CompactString;
use lantern_scheduler::yield_if_due;
use lantern_snapshot::RowLocation;

use super::followed_edges::{Expansion, FollowedEdges};
use super::targets::Targets;
use super::{NODE_BATCH_SIZE, Step, Visibility, prepare_traversal};
use crate::budget::Reservation;
use crate::execution::Execution;
use crate::page::Page;
use crate::projection::Projection;
use crate::ranking::IdSource;

/// The first round reads at least this much of each list, which finishes most of them.
const MIN_ROUND_LIST_ENTRIES: usize = 8;
/// A visit, its map entry and its frontier entries, without the heap part of a long id.
const VISIT_BYTES: usize = 160;

pub(crate) async fn run_traverse(
    execution: &Execution<'_>,
    query: &TraverseQuery,
    projection: &Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let (start_ids, steps) =
        prepare_traversal(execution, &query.start, &query.steps, Visibility::Permitted).await?;
    // One more row shows whether the result is truncated.
    let needed_count = page.limit + 1;
    let mut traversal = Traversal::new(execution, &start_ids, &steps)?;
    let ends = if let Some(nodes) = &query.target {
        let mut targets = Targets::locate(execution, nodes, &steps).await?;
        let needed_count = needed_count.min(targets.count_rows());
        loop {
            let ends = traversal.find_ends(needed_count, Some(&targets)).await?;
            if ends.len() >= needed_count || !targets.allow_next_hop(traversal.visits.len()).await?
            {
                break ends;
            }
            traversal = Traversal::new(execution, &start_ids, &steps)?;
        }
    } else {
        traversal.records_expansions = query.edges;
        traversal.find_ends(needed_count, None).await?
    };
    let locations: Vec<_> = ends.iter().map(|end| end.location).collect();
    let rows = page
        .read_rows(execution, &locations, projection, |index, _, row, size| {
            let path = row.path.insert(traversal.get_path(ends[index].visit_index));
            path.iter().for_each(|id| size.add_text(id));
        })
        .await?;
    let truncated = rows.len() < ends.len();
    let mut result = QueryResult { truncated, ..QueryResult::default() };
    if query.edges {
        let mut edges = FollowedEdges::new(execution);
        match query.target {
            Some(_) => traversal.add_path_edges(&ends[..rows.len()], &mut edges).await?,
            None => {
                traversal.add_expanded_edges(&ends[..rows.len()], truncated, &mut edges).await?
            }
        }
        edges.store_in_result(&mut result).await?;
    }
    Ok(QueryResult { rows: Some(rows), ..result })
}

/// The arrival at a node by a shortest route. Parents link the visits into paths.
struct Visit {
    id: CompactString,
    parent_index: Option<u32>,
    /// The step that followed the edge from the parent.
    step_index: u8,
    hop_count: u8,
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
    /// The index of its parent in the frontier.
    parent_index: usize,
    is_first_in_step: bool,
}

/// A row at the end of the last step.
struct End {
    visit_index: u32,
    location: RowLocation,
}

struct StepState<'a> {
    step: &'a Step<'a>,
    /// The smallest depth at which this step has entered each row. A later arrival matters only if
    /// it has a smaller depth, and so more hops left.
    depths: HashMap<RowLocation, u8>,
    frontier: Vec<FrontierNode>,
    /// The visits whose edges the step has followed, if [`Traversal::records_expansions`].
    expanded_visits: Vec<u32>,
}

struct Traversal<'a> {
    execution: &'a Execution<'a>,
    steps: Vec<StepState<'a>>,
    visits: Vec<Visit>,
    reservation: Reservation<'a>,
    records_expansions: bool,
}

impl<'a> Traversal<'a> {
    fn new(
        execution: &'a Execution<'a>,
        start_ids: &[&str],
        steps: &'a [Step<'a>],
    ) -> Result<Self, ApiError> {
        let create_visit =
            |&id: &&str| Visit { id: id.into(), parent_index: None, step_index: 0, hop_count: 0 };
        let visits = start_ids.iter().map(create_visit).collect();
        let mut frontier: Vec<_> = (0..start_ids.len() as u32)
            .map(|visit_index| FrontierNode { visit_index, depth: 0 })
            .collect();
        let create_state = |step| StepState {
            step,
            depths: HashMap::default(),
            frontier: std::mem::take(&mut frontier),
            expanded_visits: Vec::new(),
        };
        let steps = steps.iter().map(create_state).collect();
        Ok(Self {
            execution,
            steps,
            visits,
            reservation: execution.budget.reserve(0)?,
            records_expansions: false,
        })
    }

    /// Returns the first `limit` ends, by hop count and then by id. With `targets`, it returns only
    /// those, and perhaps more than `limit`.
    async fn find_ends(
        &mut self,
        limit: usize,
        targets: Option<&Targets<'_>>,
    ) -> Result<Vec<End>, ApiError> {
        let (mut ends, mut hop_count) = (Vec::new(), 0);
        while self.steps.iter().any(|state| !state.frontier.is_empty())
            && targets.is_none_or(|targets| hop_count < targets.get_max_hop_count())
        {
            hop_count += 1;
            let is_useful = |row| targets.is_none_or(|targets| targets.may_reach(row, hop_count));
            // In reverse order, so that what a step hands to the next one waits for the next hop.
            for step_index in (0..self.steps.len()).rev() {
                let is_last_step = step_index + 1 == self.steps.len();
                let needed_count =
                    if is_last_step && targets.is_none() { limit - ends.len() } else { usize::MAX };
                let max_depth = self.steps[step_index].step.get_max_depth();
                let arrivals = self.follow_edges(step_index, needed_count, is_useful).await?;
                for (index, (id, location, parent)) in arrivals.into_iter().enumerate() {
                    if index % 64 == 63 {
                        yield_if_due().await;
                    }
                    let (visit_index, depth) = (self.visits.len() as u32, parent.depth + 1);
                    let state = &mut self.steps[step_index];
                    if usize::from(depth) < max_depth {
                        state.frontier.push(FrontierNode { visit_index, depth });
                    }
                    // A first step of one hop runs once, and has no use for its depths.
                    let is_first_in_step = (step_index == 0 && max_depth == 1)
                        || state.depths.insert(location, depth).is_none();
                    self.visits.push(Visit {
                        id,
                        parent_index: Some(parent.visit_index),
                        step_index: step_index as u8,
                        hop_count,
                    });
                    match self.steps.get_mut(step_index + 1) {
                        _ if !is_first_in_step => {}
                        Some(next) => next.frontier.push(FrontierNode { visit_index, depth: 0 }),
                        None if targets.is_some_and(|targets| !targets.contains(location)) => {}
                        None => ends.push(End { visit_index, location }),
                    }
                }
                if ends.len() >= limit {
                    return Ok(ends);
                }
            }
        }
        Ok(ends)
    }

    /// Empties the frontier of a step, and returns the rows that it enters in one hop, in id order
    /// and with their parents. It enters only rows that pass `is_useful`.
    ///
    /// If at least `needed_count` of them are new to the step, only the smallest of those are returned.
    /// Each label's neighbors are sorted by id, so the rest of a hub's edges is never read.
    async fn follow_edges(
        &mut self,
        step_index: usize,
        needed_count: usize,
        is_useful: impl Fn(RowLocation) -> bool,
    ) -> Result<Vec<(CompactString, RowLocation, FrontierNode)>, ApiError> {
        let mut frontier = std::mem::take(&mut self.steps[step_index].frontier);
        if self.records_expansions {
            self.steps[step_index]
                .expanded_visits
                .extend(frontier.iter().map(|node| node.visit_index));
        }
        let (StepState { step, depths, .. }, visits) = (&self.steps[step_index], &self.visits);
        let get_id = |node: &FrontierNode| visits[node.visit_index as usize].id.as_str();
        // The preferred parent has the most hops left, and then the smallest id.
        frontier.sort_by_key(|node| (node.depth, get_id(node)));
        let mut hop = Hop { execution: self.execution, arrivals: HashMap::default(), new_count: 0 };
        let mut reserved_count = 0;
        for (batch_index, batch) in
            frontier.chunks(NODE_BATCH_SIZE.get_limit_for(frontier.len())).enumerate()
        {
            let ids: Vec<_> = batch.iter().map(get_id).collect();
            let mut scan = step.open_scan(&ids).await?;
            let mut max_list_entries =
                (needed_count / scan.count_lists().max(1)).max(MIN_ROUND_LIST_ENTRIES);
            yield_if_due().await;
            while !scan.is_finished() {
                let round_memory =
                    self.execution.budget.reserve(scan.estimate_round_bytes(max_list_entries))?;
                let round = scan.read_round(max_list_entries, |node_index, location, _| {
                    if step.may_enter_row(location) && is_useful(location) {
                        let known_depth = depths.get(&location);
                        if known_depth.is_none_or(|&depth| depth > batch[node_index].depth + 1) {
                            let parent_index =
                                batch_index * NODE_BATCH_SIZE.get_value() + node_index;
                            hop.add_arrival(location, parent_index, known_depth.is_none());
                        }
                    }
                });
                round.await?;
                drop(round_memory);
                self.reservation
                    .grow(hop.arrivals.len().saturating_sub(reserved_count) * VISIT_BYTES)?;
                reserved_count = reserved_count.max(hop.arrivals.len());
                if hop.new_count >= needed_count {
                    scan.skip_neighbors_above(&hop.keep_smallest_ids(needed_count).await?).await?;
                }
                max_list_entries = max_list_entries.saturating_mul(4);
                yield_if_due().await;
            }
        }
        let locations: Vec<_> = hop.arrivals.keys().copied().collect();
        let rows = hop.sort_by_id(locations, &mut self.reservation).await?.into_iter();
        Ok(rows
            .map(|(id, location)| (id, location, frontier[hop.arrivals[&location].parent_index]))
            .collect())
    }

    /// Yields the visits of the path to `visit_index`, from its end to its start.
    fn iterate_path(&self, visit_index: u32) -> impl Iterator<Item = &Visit> {
        let get_visit = |index: u32| &self.visits[index as usize];
        std::iter::successors(Some(get_visit(visit_index)), move |visit| {
            visit.parent_index.map(get_visit)
        })
    }

    fn get_path(&self, visit_index: u32) -> Vec<String> {
        let mut path =
            Vec::from_iter(self.iterate_path(visit_index).map(|visit| visit.id.to_string()));
        path.reverse();
        path
    }

    /// Adds the edges between consecutive nodes of the paths to `ends`.
    async fn add_path_edges(
        &self,
        ends: &[End],
        edges: &mut FollowedEdges<'_>,
    ) -> Result<(), ApiError> {
        let mut hops = vec![BTreeSet::new(); self.steps.len()];
        for end in ends {
            for (visit, parent) in
                self.iterate_path(end.visit_index).zip(self.iterate_path(end.visit_index).skip(1))
            {
                hops[usize::from(visit.step_index)].insert((parent.id.as_str(), visit.id.as_str()));
            }
        }
        for (state, hops) in self.steps.iter().zip(&hops) {
            let (nodes, neighbors) = hops.iter().copied().unzip();
            let expansion = Expansion { nodes, neighbors: Some(neighbors), hops: Some(hops) };
            edges.add_edges(state.step, expansion).await?;
        }
        Ok(())
    }

    /// Adds the edges that the steps followed. If the result `is_truncated`, it omits those into
    /// rows beyond `ends`, and those that could only lead to such rows because of their hop count.
    async fn add_expanded_edges(
        &self,
        ends: &[End],
        is_truncated: bool,
        edges: &mut FollowedEdges<'_>,
    ) -> Result<(), ApiError> {
        let get_visit = |index: u32| &self.visits[index as usize];
        let last_end = ends.last().filter(|_| is_truncated);
        let max_hop_count = last_end.map_or(u8::MAX, |end| get_visit(end.visit_index).hop_count);
        for (step_index, state) in self.steps.iter().enumerate() {
            let later_step_count = (self.steps.len() - 1 - step_index) as u8;
            let nodes = (state.expanded_visits.iter().map(|&index| get_visit(index)))
                .filter(|visit| visit.hop_count + later_step_count < max_hop_count)
                .map(|visit| visit.id.as_str())
                .collect();
            let neighbors = (later_step_count == 0)
                .then(|| ends.iter().map(|end| get_visit(end.visit_index).id.as_str()).collect());
            edges.add_edges(state.step, Expansion { nodes, neighbors, hops: None }).await?;
        }
        Ok(())
    }
}

/// The rows that one hop of one step has entered so far.
struct Hop<'a> {
    execution: &'a Execution<'a>,
    arrivals: HashMap<RowLocation, Arrival>,
    /// The arrivals that are the step's first at their row.
    new_count: usize,
}

impl Hop<'_> {
    fn add_arrival(&mut self, location: RowLocation, parent_index: usize, is_first_in_step: bool) {
        let arrival = self.arrivals.entry(location).or_insert_with(|| {
            self.new_count += usize::from(is_first_in_step);
            Arrival { parent_index, is_first_in_step }
        });
        arrival.parent_index = arrival.parent_index.min(parent_index);
    }

    /// Keeps only the `count` new arrivals with the smallest ids, and returns the largest of those
    /// ids. The traversal ends with this hop, so it needs no others.
    async fn keep_smallest_ids(&mut self, count: usize) -> Result<CompactString, ApiError> {
        self.arrivals.retain(|_, arrival| arrival.is_first_in_step);
        let mut locations: Vec<_> = self.arrivals.keys().copied().collect();
        locations.sort_unstable();
        // Within a part, ordinals are in id order.
        let mut candidates = Vec::new();
        for group in locations.chunk_by(|left, right| left.part_index == right.part_index) {
            candidates.extend(group.iter().take(count));
        }
        let mut rows = self.sort_by_id(candidates, &mut self.execution.budget.reserve(0)?).await?;
        rows.truncate(count);
        self.arrivals =
            rows.iter().filter_map(|(_, location)| self.arrivals.remove_entry(location)).collect();
        self.new_count = rows.len();
        Ok(rows.pop().map(|(id, _)| id).unwrap_or_default())
    }

    /// Reads the ids of `locations`, and adds their size to `reservation`.
    async fn sort_by_id(
        &self,
        mut locations: Vec<RowLocation>,
        reservation: &mut Reservation<'_>,
    ) -> Result<Vec<(CompactString, RowLocation)>, ApiError> {
        locations.sort_unstable();
        let mut rows = Vec::with_capacity(locations.len());
        for batch in locations.chunks(4 * NODE_BATCH_SIZE.get_value()) {
            let ids = self.execution.read_ids(batch).await?;
            reservation.grow(ids.iter().map(CompactString::len).sum())?;
            rows.extend(ids.into_iter().zip(batch.iter().copied()));
            yield_if_due().await;
        }
        // The stable sort merges the sorted ids of the parts instead of sorting from scratch.
        rows.sort();
        Ok(rows)
    }
}
