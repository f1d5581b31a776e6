//! Edges, traversals and PageRank, each a loop over every edge.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use lantern_api::*;
use serde_json::Value;

use super::nested_filters::satisfies_filter;
use super::query::{View, compare_sorted_scalars, create_row_result};
use super::values::{collect_values, sort_scalars};

/// After this many steps, less than 1e-14 of the walks have not ended.
const WALK_LENGTH: usize = 200;

/// The source, the label and the target.
type EdgeKey = (String, String, String);

/// One way to follow an edge.
struct Hop<'a> {
    from: &'a String,
    to: &'a String,
    key: &'a EdgeKey,
    fields: &'a Fields,
}

/// A route, and the index of the step that made each of its hops.
#[derive(Clone)]
pub(super) struct Path {
    ids: Vec<String>,
    step_indexes: Vec<usize>,
}

/// Paths by their last id.
type Paths = BTreeMap<String, Path>;

impl View<'_> {
    pub fn list_edges(&self, query: &EdgesQuery) -> QueryResult {
        let sources = query.source.as_ref().map(|nodes| self.resolve_nodes(nodes));
        let targets = query.target.as_ref().map(|nodes| self.resolve_nodes(nodes));
        let is_allowed = |nodes: &Option<BTreeSet<String>>, id: &String| {
            !self.hidden_ids.contains(id.as_str())
                && nodes.as_ref().is_none_or(|ids| ids.contains(id))
        };
        let mut edges = Vec::new();
        for ((source, label, target), fields) in self.state.edges.clone() {
            if is_allowed(&sources, &source)
                && is_allowed(&targets, &target)
                && query.label.as_ref().is_none_or(|required| *required == label)
                && satisfies_edge_filter(&fields, &query.edge_filter)
            {
                edges.push(ResultEdge { source, label, target, fields });
            }
        }
        if sources.is_none() && targets.is_some() {
            edges.sort_by_key(|edge| (edge.target.clone(), edge.label.clone()));
        }
        if let Some(order) = &query.order_by {
            let get_scalars =
                |edge: &ResultEdge| sort_scalars(collect_values(&edge.fields, &order.field));
            edges.sort_by(|a, b| compare_sorted_scalars(&get_scalars(a), &get_scalars(b), order));
        }
        QueryResult { edges: Some(edges), ..QueryResult::default() }
    }

    pub fn traverse_rows(&self, query: &TraverseQuery, limit: usize) -> QueryResult {
        let mut frontiers = Vec::new();
        let paths = self.follow_steps(&query.start, &query.steps, &mut frontiers);
        let mut paths = Vec::from_iter(paths);
        if let Some(targets) = query.target.as_ref().map(|nodes| self.resolve_nodes(nodes)) {
            paths.retain(|(id, _)| targets.contains(id));
        }
        paths.sort_by_key(|(_, path)| path.ids.len());
        let returned_paths = &paths[..limit.min(paths.len())];
        let max_length =
            if paths.len() > limit { paths[limit - 1].1.ids.len() } else { usize::MAX };
        let is_followed = |step_index: usize, hop: &Hop| {
            let later_step_count = query.steps.len() - 1 - step_index;
            if query.target.is_some() {
                return returned_paths.iter().any(|(_, path)| {
                    let mut hops = path.ids.windows(2).zip(&path.step_indexes);
                    hops.any(|(ids, index)| {
                        (&ids[0], &ids[1], *index) == (hop.from, hop.to, step_index)
                    })
                });
            }
            (later_step_count > 0 || returned_paths.iter().any(|(id, _)| id == hop.to))
                && (frontiers.iter().filter(|(index, _)| *index == step_index))
                    .filter_map(|(_, frontier)| frontier.get(hop.from))
                    .any(|path| path.ids.len() + later_step_count < max_length)
        };
        let mut edges = BTreeMap::new();
        for (step_index, step) in query.steps.iter().enumerate().filter(|_| query.edges) {
            let hops = self.list_hops(step).into_iter().filter(|hop| is_followed(step_index, hop));
            edges.extend(hops.map(|hop| (hop.key.clone(), hop.fields.clone())));
        }
        let edges = edges.into_iter().map(|((source, label, target), fields)| ResultEdge {
            source,
            label,
            target,
            fields,
        });
        let rows = paths.into_iter().map(|(id, path)| ResultRow {
            path: Some(path.ids),
            ..self.project_row(&id, &query.select)
        });
        QueryResult { edges: query.edges.then(|| edges.collect()), ..create_row_result(rows) }
    }

    /// Returns a shortest path to each row at the end of `steps`. Appends to `frontiers` the paths
    /// that each step has extended, with its index.
    pub fn follow_steps(
        &self,
        start: &NodeSet,
        steps: &[TraversalStep],
        frontiers: &mut Vec<(usize, Paths)>,
    ) -> Paths {
        let start_ids = self.resolve_nodes(start).into_iter();
        let visible_ids = start_ids.filter(|id| !self.hidden_ids.contains(id.as_str()));
        let mut paths: Paths = visible_ids
            .map(|id| (id.clone(), Path { ids: vec![id], step_indexes: Vec::new() }))
            .collect();
        for (step_index, step) in steps.iter().enumerate() {
            let (hops, mut frontier) = (self.list_hops(step), std::mem::take(&mut paths));
            for _ in 0..step.max_depth.unwrap_or(1) {
                let mut extended = Paths::new();
                for hop in &hops {
                    if let Some(mut path) = frontier.get(hop.from).cloned() {
                        path.ids.push(hop.to.clone());
                        path.step_indexes.push(step_index);
                        keep_shorter_path(&mut extended, path);
                    }
                }
                frontiers.push((step_index, std::mem::replace(&mut frontier, extended)));
                frontier.values().for_each(|path| keep_shorter_path(&mut paths, path.clone()));
            }
        }
        paths
    }

    /// Returns every hop that `step` allows, from any node.
    fn list_hops(&self, step: &TraversalStep) -> Vec<Hop<'_>> {
        let (allowed_ids, mut hops) = (self.select_ids(step.filter.as_ref()), Vec::new());
        for (key @ (source, label, target), fields) in &self.state.edges {
            let ends = match step.direction {
                Direction::Out => vec![(source, target)],
                Direction::In => vec![(target, source)],
                Direction::Both if source == target => vec![(source, target)],
                Direction::Both => vec![(source, target), (target, source)],
            };
            for (from, to) in ends {
                if allowed_ids.contains(to.as_str())
                    && step.label.as_ref().is_none_or(|required| required == label)
                    && satisfies_edge_filter(fields, &step.edge_filter)
                {
                    hops.push(Hop { from, to, key, fields });
                }
            }
        }
        hops
    }

    /// Returns the exact personalized PageRank of every row that a walk can reach.
    pub fn rank_rows_by_walks(&self, query: &PageRankQuery) -> QueryResult {
        let PageRankQuery { direction, label, edge_filter, .. } = query.clone();
        let step = TraversalStep { direction, label, edge_filter, ..TraversalStep::default() };
        let mut neighbors = BTreeMap::<&str, Vec<(&str, f64)>>::new();
        for hop in self.list_hops(&step) {
            let values = query.weight.iter().flat_map(|path| collect_values(hop.fields, path));
            let weight = values.filter_map(Value::as_f64).reduce(f64::max).unwrap_or(1.0);
            if weight > 0.0 {
                neighbors.entry(hop.from).or_default().push((hop.to, weight));
            }
        }
        let start_ids = self.resolve_nodes(&query.start);
        let visible_starts = self.select_ids(None).into_iter().filter(|id| start_ids.contains(*id));
        let starts = Vec::from_iter(visible_starts.map(|id| (id, 1.0)));
        let mut walks =
            BTreeMap::from_iter(starts.iter().map(|(id, _)| (*id, 1.0 / starts.len() as f64)));
        let mut scores = BTreeMap::<&str, f64>::new();
        for _ in 0..WALK_LENGTH {
            for (id, probability) in std::mem::take(&mut walks) {
                *scores.entry(id).or_default() += 0.15 * probability;
                let successors = neighbors.get(id).unwrap_or(&starts);
                let total: f64 = successors.iter().map(|(_, weight)| weight).sum();
                for (successor, weight) in successors {
                    *walks.entry(successor).or_default() += 0.85 * probability * weight / total;
                }
            }
        }
        let mut ids = Vec::from_iter(self.select_ids(query.filter.as_ref()));
        ids.retain(|id| scores.contains_key(id));
        ids.sort_by(|left, right| scores[right].total_cmp(&scores[left]));
        let create_row =
            |id| ResultRow { score: Some(scores[id]), ..self.project_row(id, &query.select) };
        QueryResult { error_bound: Some(0.0), ..create_row_result(ids.into_iter().map(create_row)) }
    }
}

fn satisfies_edge_filter(fields: &Fields, filter: &Option<Filter>) -> bool {
    filter.as_ref().is_none_or(|filter| satisfies_filter(&fields.clone().into(), filter))
}

/// Among equally short paths, prefers the one whose predecessors have the smallest ids.
fn keep_shorter_path(paths: &mut Paths, path: Path) {
    let ids = &path.ids;
    let kept = paths.entry(ids[ids.len() - 1].clone()).or_insert_with(|| path.clone());
    let order = ids.len().cmp(&kept.ids.len()).then(ids.iter().rev().cmp(kept.ids.iter().rev()));
    if order == Ordering::Less {
        *kept = path;
    }
}
