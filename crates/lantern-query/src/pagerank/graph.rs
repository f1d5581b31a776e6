//! The part of the visible graph that a `pagerank` query has read, with dense node indexes.

use std::ops::Range;

use fixedbitset::FixedBitSet;
use foldhash::HashMap;
use futures::future::try_join;
use lantern_api::{ApiError, PageRankQuery};
use lantern_run::EdgeEvaluator;
use lantern_snapshot::RowLocation;

use crate::budget::Reservation;
use crate::edges::FieldEvaluator;
use crate::execution::{Execution, is_visible};
use crate::ranking::IdSource;
use crate::traversal::{NODE_BATCH_SIZE, get_directions, visit_neighbors};

/// A node's entries in all lists and maps of the query, with their spare capacity.
const NODE_BYTES: usize = 160;
/// An edge while its batch is read, and afterwards, with spare capacity.
const EDGE_BYTES: usize = 48;
/// Memory is reserved once for this many edges and their new nodes.
const RESERVED_EDGE_COUNT: usize = 256;
/// The fraction bits of [`WeightedEdge::share`].
const SHARE_BITS: u32 = 63;

#[derive(Clone, Copy, Default)]
pub(super) struct WeightedEdge {
    pub neighbor: u32,
    /// The edge's weight divided by the sum of its node's weights, as a fixed-point number.
    pub share: u64,
}

pub(super) fn scale_probability(probability: u64, share: u64) -> u64 {
    ((u128::from(probability) * u128::from(share)) >> SHARE_BITS) as u64
}

pub(super) struct Graph<'a> {
    execution: &'a Execution<'a>,
    query: &'a PageRankQuery,
    visible_rows: Option<&'a [FixedBitSet]>,
    evaluator: Option<Box<dyn EdgeEvaluator + 'a>>,
    /// The starts are the first nodes.
    pub start_count: usize,
    /// The row of each node.
    pub rows: Vec<RowLocation>,
    node_indexes: HashMap<RowLocation, u32>,
    /// For each node whose edges are read, their range in `edges`.
    edge_ranges: Vec<Option<Range<usize>>>,
    edges: Vec<WeightedEdge>,
    reservation: Reservation<'a>,
}

impl<'a> Graph<'a> {
    /// Adds the starts. Those that are no visible rows are ignored, so that no score can tell a
    /// hidden row from a missing one.
    pub async fn open(
        execution: &'a Execution<'a>,
        query: &'a PageRankQuery,
    ) -> Result<Self, ApiError> {
        let ids =
            Vec::from_iter(execution.resolve_nodes(&query.start).await?.iter().map(String::as_str));
        let (rows, visible_rows) =
            try_join(execution.locate_rows(&ids), execution.get_visible_rows()).await?;
        let mut rows =
            Vec::from_iter(rows.into_iter().flatten().filter(|&row| is_visible(visible_rows, row)));
        rows.sort_unstable();
        rows.dedup();
        let evaluator =
            FieldEvaluator::compile_options(query.edge_filter.as_ref(), query.weight.as_deref())
                .await?;
        Ok(Self {
            execution,
            query,
            visible_rows,
            evaluator,
            start_count: rows.len(),
            node_indexes: rows.iter().copied().zip(0..).collect(),
            edge_ranges: vec![None; rows.len()],
            edges: Vec::new(),
            reservation: execution.budget.reserve(rows.len() * NODE_BYTES)?,
            rows,
        })
    }

    pub fn count_edges(&self) -> usize {
        self.edges.len()
    }

    /// `node` must have been passed to [`Self::load_edges`].
    pub fn get_edges(&self, node: usize) -> &[WeightedEdge] {
        &self.edges[self.edge_ranges[node].clone().expect("the node's edges are loaded")]
    }

    /// Reads the edges of those `nodes` that have none loaded, and adds their neighbors as nodes.
    pub async fn load_edges(&mut self, mut nodes: Vec<usize>) -> Result<(), ApiError> {
        nodes.retain(|&node| self.edge_ranges[node].is_none());
        nodes.sort_unstable_by_key(|&node| self.rows[node]);
        for batch in nodes.chunks(NODE_BATCH_SIZE.get_limit_for(nodes.len())) {
            let mut edges = self.read_edges(batch).await?;
            // Each part has returned its edges in the order of `batch`, which a stable sort exploits.
            edges.sort_by_key(|edge| edge.0);
            self.edge_ranges.resize(self.rows.len(), None);
            batch.iter().for_each(|&node| self.edge_ranges[node] = Some(0..0));
            for edges in edges.chunk_by(|left, right| left.0 == right.0) {
                // Unlike a sum of floats, one of integers does not depend on the order of the edges.
                let max_weight = edges.iter().map(|edge| edge.2).fold(0.0, f64::max);
                let quantize = |weight: f64| (weight / max_weight * (1u64 << 53) as f64) as u64;
                let sum: u128 = edges.iter().map(|edge| u128::from(quantize(edge.2))).sum();
                let (scale, start) = ((1u64 << SHARE_BITS) as f64 / sum as f64, self.edges.len());
                self.edges.extend(edges.iter().map(|&(_, neighbor, weight)| WeightedEdge {
                    neighbor,
                    share: (quantize(weight) as f64 * scale) as u64,
                }));
                self.edge_ranges[batch[edges[0].0 as usize]] = Some(start..self.edges.len());
            }
        }
        Ok(())
    }

    /// Returns the index in `nodes`, the neighbor and the weight of each of their visible edges.
    async fn read_edges(&mut self, nodes: &[usize]) -> Result<Vec<(u32, u32, f64)>, ApiError> {
        let (execution, mut edges) = (self.execution, Vec::new());
        let ids =
            execution.read_ids(&Vec::from_iter(nodes.iter().map(|&node| self.rows[node]))).await?;
        let ids = Vec::from_iter(ids.iter().map(|id| id.as_str()));
        let (directions, label) =
            (get_directions(self.query.direction), self.query.label.as_deref());
        let scan = execution.snapshot.open_neighbor_scan(&ids, directions, label).await?;
        let mut reserved_node_count = self.rows.len();
        let add_edge = |index: usize, row, weight: f64| {
            if is_visible(self.visible_rows, row) {
                let neighbor = *self.node_indexes.entry(row).or_insert_with(|| {
                    self.rows.push(row);
                    self.rows.len() as u32 - 1
                });
                // A self-loop is one edge, although the lists of both directions have it.
                let copy_count =
                    if neighbor as usize == nodes[index] { directions.len() } else { 1 };
                edges.push((index as u32, neighbor, weight / copy_count as f64));
                if edges.len() % RESERVED_EDGE_COUNT == 0 {
                    let node_count = self.rows.len() - reserved_node_count;
                    reserved_node_count = self.rows.len();
                    self.reservation
                        .grow(RESERVED_EDGE_COUNT * EDGE_BYTES + node_count * NODE_BYTES)?;
                }
            }
            Ok(())
        };
        visit_neighbors(execution, scan.with_evaluator(self.evaluator.as_deref()), add_edge)
            .await?;
        let node_bytes = (self.rows.len() - reserved_node_count) * NODE_BYTES;
        self.reservation.grow(edges.len() % RESERVED_EDGE_COUNT * EDGE_BYTES + node_bytes)?;
        Ok(edges)
    }
}
