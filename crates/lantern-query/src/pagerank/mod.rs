//! The `pagerank` query: personalized PageRank by local push (Andersen, Chung and Lang, 2006).
//!
//! A walk begins at a random start. At each row it ends with the probability 0.15, and otherwise
//! follows a random edge, or returns to a random start if there is none. A row's score is the
//! probability that the walk ends there.
//!
//! Each row has a *residual*: the probability that has reached it and is not passed on yet. A *push*
//! adds 15% of it to the row's score, and divides the rest among the row's neighbors. Only rows with a
//! residual of at least a threshold are pushed, so only the edges near the starts are read. The
//! scores never exceed the exact ones, which sum to 1. So 1 minus their sum bounds every error.
//!
//! All rows above the threshold are pushed in one round, for which their edges are read in batches.
//! Probabilities are fixed-point integers, whose sums do not depend on the order of their terms. The
//! result is therefore a function of the visible graph alone, and not of its parts or of hidden rows.

mod graph;

use lantern_api::{ApiError, PAGERANK_DAMPING, PageRankQuery, QueryResult};
use lantern_scheduler::yield_if_due;

use self::graph::{Graph, scale_probability};
use crate::execution::Execution;
use crate::hit::{RankedRows, compare_scores};
use crate::page::Page;
use crate::projection::Projection;
use crate::ranking::keep_first_by_id;

/// The probability 1 as a fixed-point number. A walk visits 6.7 rows on average, and that sum must fit.
const CERTAINTY: u64 = 1 << 60;
/// The first threshold is the inverse of this, or a tenth of a start's residual if that is smaller.
const FIRST_THRESHOLD_DIVISOR: usize = 10_000;
/// Each refinement divides the threshold by this.
const REFINEMENT_DIVISOR: u64 = 2;
/// Without `max_error`, refinements go on until they reach this error or one of the next two limits.
const DEFAULT_MAX_ERROR: f64 = 1e-6;
const MAX_REFINED_EDGE_COUNT: usize = 16_000;
const MAX_REFINED_UPDATE_COUNT: usize = 1_000_000;

pub(crate) async fn run_pagerank(
    execution: &Execution<'_>,
    query: &PageRankQuery,
    projection: &Projection<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let allowed_rows = match &query.filter {
        Some(filter) => Some(execution.find_allowed_rows(Some(filter)).await?),
        None => None,
    };
    let mut push = LocalPush::new(Graph::open(execution, query).await?);
    let error_bound = push.approximate_scores(query.max_error).await?;

    let mut ranked = push.list_scores();
    ranked.retain(|row| allowed_rows.as_ref().is_none_or(|rows| rows.contains(row.1)));
    if ranked.len() > page.limit {
        let min_score =
            ranked.select_nth_unstable_by(page.limit - 1, |a, b| compare_scores(&a.0, &b.0)).1.0;
        ranked.retain(|row| row.0 >= min_score);
    }
    keep_first_by_id(execution, &mut ranked, page.limit, compare_scores).await?;
    let locations = Vec::from_iter(ranked.iter().map(|row| row.1));
    let rows = page
        .read_rows(execution, &locations, projection, |index, _, row, _| {
            row.score = Some(ranked[index].0)
        })
        .await?;
    Ok(QueryResult {
        truncated: rows.len() < ranked.len(),
        rows: Some(rows),
        error_bound: Some(error_bound),
        ..QueryResult::default()
    })
}

struct LocalPush<'a> {
    graph: Graph<'a>,
    /// By node index, as is `pushed_sums`.
    residuals: Vec<u64>,
    /// The sum of the residuals that each node has pushed.
    pushed_sums: Vec<u64>,
    /// The residuals that pushes have updated.
    update_count: usize,
}

fn convert_to_score(arrival: u64) -> f64 {
    (1.0 - PAGERANK_DAMPING) * arrival as f64 / CERTAINTY as f64
}

impl<'a> LocalPush<'a> {
    fn new(graph: Graph<'a>) -> Self {
        let start_count = graph.start_count;
        let residuals = vec![CERTAINTY / start_count.max(1) as u64; start_count];
        Self { graph, pushed_sums: vec![0; start_count], residuals, update_count: 0 }
    }

    /// Yields all probability that has reached each node, of which 15% is its score.
    fn iterate_arrivals(&self) -> impl Iterator<Item = u64> {
        self.pushed_sums.iter().zip(&self.residuals).map(|(pushed, residual)| pushed + residual)
    }

    /// Returns the error bound.
    async fn approximate_scores(&mut self, max_error: Option<f64>) -> Result<f64, ApiError> {
        if self.graph.start_count == 0 {
            return Ok(0.0);
        }
        let divisor = FIRST_THRESHOLD_DIVISOR.max(10 * self.graph.start_count);
        let mut threshold = CERTAINTY / divisor as u64;
        loop {
            while self.push_round(threshold).await? {}
            let error = (1.0 - convert_to_score(self.iterate_arrivals().sum())).max(0.0);
            let is_costly = self.graph.count_edges() > MAX_REFINED_EDGE_COUNT
                || self.update_count > MAX_REFINED_UPDATE_COUNT;
            let is_finished = match max_error {
                Some(max_error) => error <= max_error,
                None => error <= DEFAULT_MAX_ERROR || is_costly,
            };
            if is_finished || threshold < REFINEMENT_DIVISOR {
                return Ok(error);
            }
            threshold /= REFINEMENT_DIVISOR;
        }
    }

    /// Pushes each node whose residual is at least `threshold`, and returns whether there was one.
    async fn push_round(&mut self, threshold: u64) -> Result<bool, ApiError> {
        let mut pushes = Vec::new();
        for (node, residual) in self.residuals.iter_mut().enumerate() {
            if *residual >= threshold {
                self.pushed_sums[node] += *residual;
                pushes.push((node, std::mem::take(residual)));
            }
        }
        self.graph.load_edges(pushes.iter().map(|push| push.0).collect()).await?;
        self.residuals.resize(self.graph.rows.len(), 0);
        self.pushed_sums.resize(self.graph.rows.len(), 0);
        let (mut returned, mut yielded_count) = (0, self.update_count);
        for &(node, residual) in &pushes {
            let edges = self.graph.get_edges(node);
            let passed = (residual as f64 * PAGERANK_DAMPING) as u64;
            returned += if edges.is_empty() { passed } else { 0 };
            for edge in edges {
                self.residuals[edge.neighbor as usize] += scale_probability(passed, edge.share);
            }
            self.update_count += edges.len() + 1;
            if self.update_count - yielded_count > 1 << 16 {
                yielded_count = self.update_count;
                yield_if_due().await;
            }
        }
        let start_count = self.graph.start_count;
        self.residuals[..start_count]
            .iter_mut()
            .for_each(|sum| *sum += returned / start_count as u64);
        yield_if_due().await;
        Ok(!pushes.is_empty())
    }

    fn list_scores(&self) -> RankedRows {
        let scores = self.iterate_arrivals().map(convert_to_score);
        scores.zip(self.graph.rows.iter().copied()).filter(|row| row.0 > 0.0).collect()
    }
}
