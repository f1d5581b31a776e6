//! Reads the matching edges of many nodes in batches, in (node, label, neighbor) order.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Bound;

use futures::future::{try_join, try_join_all};
use lantern_api::ApiError;
use lantern_run::{Direction, Edge, EdgeScan};
use lantern_scheduler::{ExclusiveSection, yield_after_steps, yield_if_due};
use lantern_threshold::Threshold;

use super::pages::{EdgePages, get_neighbor};
use crate::execution::{Execution, is_visible};
use crate::projection::{parse_stored_json, reserve_parsed_json};
use crate::value_filter::ValueFilter;

/// The nodes whose first edges are read at once.
const CONCURRENT_NODE_COUNT: Threshold = Threshold::new(32, 1..=2);
/// Edges are read ahead for several nodes, so the first read of each is short.
const FIRST_READ_EDGES: usize = 64;
const MAX_READ_EDGES: usize = 1024;
/// Bounds the fields that one read holds from each part.
const MAX_READ_BYTES: Threshold = Threshold::new(1 << 20, 1..=64);

/// Describes the edges to read.
pub(crate) struct EdgeSelection<'a> {
    pub execution: &'a Execution<'a>,
    pub direction: Direction,
    /// The nodes whose edges are read, or `None` for all.
    pub nodes: Option<BTreeSet<&'a str>>,
    pub label: Option<&'a str>,
    /// The only neighbors to return, or `None` for all.
    pub neighbors: Option<BTreeSet<&'a str>>,
    pub filter: Option<ValueFilter<'a>>,
}

/// The edges of an [`EdgeSelection`]. They include hidden ones, so that a caller can discard edges
/// by cheaper tests before it calls [`EdgeSelection::retain_visible_edges`].
pub(crate) struct EdgeStream<'a> {
    selection: &'a EdgeSelection<'a>,
    start_key: Option<[&'a str; 3]>,
    unopened_nodes: VecDeque<Option<&'a str>>,
    /// The nodes whose first edges were read ahead, with those edges.
    open_nodes: VecDeque<(EdgePages<'a>, Vec<Edge>)>,
    first_read_count: usize,
    /// It doubles with each further read.
    next_read_count: usize,
}

impl EdgeStream<'_> {
    /// Returns the next edges, perhaps none, or `None` at the end.
    pub async fn read_batch(&mut self) -> Result<Option<Vec<Edge>>, ApiError> {
        let Self { selection, start_key, first_read_count, .. } = *self;
        if let Some((pages, edges)) =
            self.open_nodes.front_mut().filter(|node| !node.0.is_finished())
        {
            if !edges.is_empty() {
                return Ok(Some(std::mem::take(edges)));
            }
            let read_count = self.next_read_count.min(MAX_READ_EDGES);
            self.next_read_count = 2 * read_count;
            return selection.read_edges(pages, read_count).await.map(Some);
        }
        if self.open_nodes.is_empty() {
            let node_count = self.unopened_nodes.len();
            let batch_size = CONCURRENT_NODE_COUNT.get_limit_for(node_count).min(node_count);
            let mut reads = Vec::new();
            for node in self.unopened_nodes.drain(..batch_size) {
                let mut pages = EdgePages::new(selection.direction, node, selection.label);
                start_key.into_iter().for_each(|key| pages.move_after(key));
                reads.push(async move {
                    let edges = selection.read_edges(&mut pages, first_read_count).await?;
                    Ok::<_, ApiError>((pages, edges))
                });
            }
            self.open_nodes = try_join_all(reads).await?.into();
            return Ok((batch_size > 0).then(Vec::new));
        }
        let mut batch = Vec::new();
        while let Some((_, edges)) = self.open_nodes.pop_front_if(|node| node.0.is_finished()) {
            batch.extend(edges);
        }
        Ok(Some(batch))
    }
}

impl EdgeSelection<'_> {
    /// Starts after `start_key`. The caller expects to use `needed_count` edges.
    pub fn open_stream<'b>(
        &'b self,
        start_key: Option<[&'b str; 3]>,
        needed_count: usize,
    ) -> EdgeStream<'b> {
        let first_node = start_key.map_or("", |key| key[0]);
        let unopened_nodes: VecDeque<_> = match &self.nodes {
            Some(nodes) => nodes.range(first_node..).copied().map(Some).collect(),
            None => [None].into(),
        };
        let max_count = if unopened_nodes.len() > 1 { FIRST_READ_EDGES } else { MAX_READ_EDGES };
        EdgeStream {
            selection: self,
            start_key,
            unopened_nodes,
            open_nodes: VecDeque::new(),
            first_read_count: needed_count.min(max_count),
            next_read_count: needed_count,
        }
    }

    /// Returns the edge with the sort `key`, if it exists, matches and is visible.
    pub async fn find_edge(&self, key: [&str; 3]) -> Result<Option<Edge>, ApiError> {
        let [node, label, neighbor] = key;
        let mut pages = EdgePages::new(self.direction, Some(node), Some(label));
        if !neighbor.is_empty() {
            pages.move_after(key);
            pages.skip_to_neighbor(neighbor);
        }
        let mut edges = self.read_edges(&mut pages, 1).await?;
        edges.retain(|edge| edge.get_sort_key(self.direction) == key);
        self.retain_visible_edges(&mut edges, |edge| edge).await?;
        Ok(edges.pop())
    }

    /// Removes the `items` whose edge touches a hidden row.
    pub async fn retain_visible_edges<T: Sync>(
        &self,
        items: &mut Vec<T>,
        get_edge: fn(&T) -> &Edge,
    ) -> Result<(), ApiError> {
        let visible_rows = self.execution.get_visible_rows().await?;
        if visible_rows.is_some() && !items.is_empty() {
            let ends: Vec<&str> = items
                .iter()
                .map(get_edge)
                .flat_map(|edge| [&*edge.source, &*edge.target])
                .collect();
            let locations = self.execution.locate_rows(&ends).await?;
            let mut ends = locations.chunks(2);
            items.retain(|_| {
                let mut rows = ends.next().into_iter().flatten().flatten();
                rows.all(|&location| is_visible(visible_rows, location))
            });
        }
        Ok(())
    }

    /// Reads at most `limit` edges, and returns those that match, whether or not they are visible.
    async fn read_edges(
        &self,
        pages: &mut EdgePages<'_>,
        limit: usize,
    ) -> Result<Vec<Edge>, ApiError> {
        yield_if_due().await;
        let limit = if self.neighbors.is_some() { limit.min(FIRST_READ_EDGES) } else { limit };
        let snapshot = self.execution.snapshot;
        let edge_bytes = snapshot.get_max_edge_field_bytes().max(1);
        let limit =
            limit.min(MAX_READ_BYTES.get_limit_for(limit * edge_bytes).div_ceil(edge_bytes));
        let scan = EdgeScan { includes_fields: true, ..pages.create_scan(limit) };
        let read_page = async { Ok(snapshot.scan_edges(&scan).await?) };
        let (mut edges, _) = try_join(read_page, self.execution.get_visible_rows()).await?;
        pages.move_past_page(&edges, limit);
        if let Some(neighbors) = &self.neighbors {
            edges.retain(|edge| neighbors.contains(get_neighbor(edge, pages.direction)));
            if let Some(last_neighbor) = pages.get_last_neighbor() {
                let following = (Bound::Excluded(last_neighbor), Bound::Unbounded);
                match neighbors.range::<str, _>(following).next() {
                    Some(neighbor) => pages.skip_to_neighbor(neighbor),
                    None => pages.skip_label(),
                }
            }
        }
        if let Some(filter) = &self.filter {
            for edge in std::mem::take(&mut edges) {
                let _section = ExclusiveSection::enter_for_row(edge.fields.len()).await;
                yield_after_steps().await;
                let _reservation = reserve_parsed_json(&edge.fields)?;
                if filter.matches_value(&parse_stored_json(&edge.fields)?).await {
                    edges.push(edge);
                }
            }
        }
        Ok(edges)
    }
}
