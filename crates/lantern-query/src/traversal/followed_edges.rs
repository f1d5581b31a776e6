//! Reads the edges of a `traverse` with `"edges": true`.
//!
//! A traversal keeps no labels or fields of edges, so it reads the edges of the expanded nodes again.

use std::collections::BTreeSet;

use lantern_api::limits::MAX_RESULT_COUNT;
use lantern_api::{ApiError, QueryResult};
use lantern_run::{CompactString, Direction};

use super::{Step, get_directions};
use crate::edges::{EdgeSelection, SmallestEdges, append_edges};
use crate::execution::Execution;
use crate::page::Page;
use crate::value_filter::ValueFilter;

/// The edges that one step followed. All ids are visible.
pub(super) struct Expansion<'a> {
    pub nodes: BTreeSet<&'a str>,
    /// Rows that the step has entered, or `None` for all that it may enter.
    pub neighbors: Option<BTreeSet<&'a str>>,
    /// The only pairs of a node and a neighbor, or `None` for all.
    pub hops: Option<&'a BTreeSet<(&'a str, &'a str)>>,
}

/// The first distinct edges by source, label and target.
pub(super) struct FollowedEdges<'a> {
    execution: &'a Execution<'a>,
    edges: SmallestEdges<'a, [CompactString; 3]>,
}

impl<'a> FollowedEdges<'a> {
    pub fn new(execution: &'a Execution<'a>) -> Self {
        // One more edge shows whether the result is truncated.
        Self { execution, edges: SmallestEdges::new(execution.budget, MAX_RESULT_COUNT + 1) }
    }

    pub async fn add_edges(
        &mut self,
        step: &Step<'_>,
        expansion: Expansion<'_>,
    ) -> Result<(), ApiError> {
        let (execution, Expansion { nodes, neighbors, hops }) = (self.execution, expansion);
        let mut selection = EdgeSelection {
            execution,
            direction: Direction::Outgoing,
            nodes: Some(nodes),
            label: step.definition.label.as_deref(),
            neighbors,
            filter: ValueFilter::new(step.definition.edge_filter.as_ref()).await?,
        };
        for &direction in get_directions(step.definition.direction) {
            selection.direction = direction;
            let mut stream = selection.open_stream(None, usize::MAX);
            while let Some(mut edges) = stream.read_batch().await? {
                if selection.neighbors.is_none() {
                    let ids =
                        Vec::from_iter(edges.iter().map(|edge| edge.get_sort_key(direction)[2]));
                    let mut rows = execution.locate_rows(&ids).await?.into_iter();
                    edges.retain(|_| {
                        rows.next().flatten().is_some_and(|row| step.may_enter_row(row))
                    });
                }
                for edge in edges {
                    let [node, _, neighbor] = edge.get_sort_key(direction);
                    if hops.is_none_or(|hops| hops.contains(&(node, neighbor))) {
                        let key = edge.get_sort_key(Direction::Outgoing).map(CompactString::from);
                        self.edges.insert_edge(key, edge)?;
                    }
                }
            }
        }
        Ok(())
    }

    pub async fn store_in_result(self, result: &mut QueryResult) -> Result<(), ApiError> {
        let page = &mut Page::new(self.execution.budget, MAX_RESULT_COUNT);
        result.truncated |=
            !append_edges(self.edges.into_edges(), page, result.edges.insert(Vec::new())).await?;
        Ok(())
    }
}
