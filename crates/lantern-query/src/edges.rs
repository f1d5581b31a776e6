//! The `edges` query.

use std::collections::BTreeSet;
use std::ops::Bound;

use futures::future::{try_join, try_join_all};
use lantern_api::{ApiError, EdgesQuery, NodeSet, QueryResult, ResultEdge};
use lantern_run::{Direction, Edge, EdgeScan};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use crate::cursor::CursorScope;
use crate::edge_pages::{EdgePages, get_neighbor};
use crate::execution::{Execution, is_visible};
use crate::page::{ItemSize, Page};
use crate::projection::parse_stored_json;
use crate::value_filter::ValueFilter;

/// The nodes whose first edges are read at once.
const CONCURRENT_NODE_COUNT: Threshold = Threshold::new(32, 1..=2);
/// Edges are read ahead for several nodes, so the first read of each is short.
const FIRST_READ_EDGES: usize = 64;
const MAX_READ_EDGES: usize = 1024;
/// Bounds the fields that one read holds from each part.
const MAX_READ_BYTES: Threshold = Threshold::new(1 << 20, 1..=64);

pub(crate) async fn run_edges(
    execution: &Execution<'_>,
    query: &EdgesQuery,
    scope: CursorScope<'_>,
    mut page: Page<'_>,
) -> Result<QueryResult, ApiError> {
    let cursor_key = scope.decode_key::<3>()?;
    let cursor_key = cursor_key.as_ref().map(|key| key.each_ref().map(String::as_str));
    let sources = resolve_node_set(execution, &query.source).await?;
    let targets = resolve_node_set(execution, &query.target).await?;
    let (direction, nodes, neighbors) = match (sources, targets) {
        (None, Some(targets)) => (Direction::Incoming, Some(targets), None),
        (sources, targets) => (Direction::Outgoing, sources, targets),
    };
    let nodes: Vec<Option<&str>> = match nodes {
        Some(nodes) => {
            nodes.range(cursor_key.map_or("", |key| key[0])..).copied().map(Some).collect()
        }
        None => vec![None],
    };
    let filter = query.edge_filter.as_ref().map(ValueFilter::new);
    let reader = &EdgeReader { execution, neighbors, filter };
    // One more edge shows whether another page exists.
    let needed_count = page.limit + 1;
    let first_read_count = if nodes.len() > 1 { FIRST_READ_EDGES } else { MAX_READ_EDGES };
    let read_first_edges = |node| async move {
        let mut pages = EdgePages::new(direction, node, query.label.as_deref());
        cursor_key.into_iter().for_each(|key| pages.move_after(key));
        let edges = reader.read_edges(&mut pages, needed_count.min(first_read_count)).await?;
        Ok::<_, ApiError>((pages, edges))
    };

    let mut result_edges = Vec::new();
    let mut has_more = false;
    'nodes: for batch in nodes.chunks(CONCURRENT_NODE_COUNT.get_limit_for(nodes.len())) {
        let first_reads: Vec<_> = batch.iter().copied().map(read_first_edges).collect();
        for (mut pages, mut edges) in try_join_all(first_reads).await? {
            let mut read_count = needed_count;
            loop {
                has_more = !append_edges(edges, &mut page, &mut result_edges)?;
                if has_more {
                    break 'nodes;
                } else if pages.is_finished() {
                    break;
                }
                edges = reader.read_edges(&mut pages, read_count.min(MAX_READ_EDGES)).await?;
                read_count = read_count.saturating_mul(2);
            }
        }
    }
    let next_cursor = result_edges.last().filter(|_| has_more).map(|edge| {
        let key: [&str; 3] = match direction {
            Direction::Outgoing => [&edge.source, &edge.label, &edge.target],
            Direction::Incoming => [&edge.target, &edge.label, &edge.source],
        };
        scope.encode_cursor(execution.snapshot.get_position(), &key)
    });
    Ok(QueryResult { edges: Some(result_edges), next_cursor, ..QueryResult::default() })
}

/// Returns whether all `edges` fit in the page.
fn append_edges(
    edges: Vec<Edge>,
    page: &mut Page,
    result_edges: &mut Vec<ResultEdge>,
) -> Result<bool, ApiError> {
    for edge in edges {
        let mut size = ItemSize::for_text(&edge.source);
        size.add_text(&edge.label);
        size.add_text(&edge.target);
        size.add_json(&edge.fields);
        if !page.admit_item(size)? {
            return Ok(false);
        }
        let fields = parse_stored_json(&edge.fields)?;
        let [source, label, target] = [edge.source, edge.label, edge.target].map(Into::into);
        result_edges.push(ResultEdge { source, label, target, fields });
    }
    Ok(true)
}

async fn resolve_node_set<'a>(
    execution: &'a Execution<'_>,
    nodes: &'a Option<NodeSet>,
) -> Result<Option<BTreeSet<&'a str>>, ApiError> {
    let Some(nodes) = nodes else { return Ok(None) };
    Ok(Some(execution.resolve_nodes(nodes).await?.iter().map(String::as_str).collect()))
}

struct EdgeReader<'a> {
    execution: &'a Execution<'a>,
    /// The only neighbors to return, if the query names both ends.
    neighbors: Option<BTreeSet<&'a str>>,
    filter: Option<ValueFilter<'a>>,
}

impl EdgeReader<'_> {
    /// Reads at most `limit` edges, and returns those that match and are visible.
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
        let (mut edges, visible_rows) =
            try_join(read_page, self.execution.get_visible_rows()).await?;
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
                if filter.matches_value(&parse_stored_json(&edge.fields)?) {
                    edges.push(edge);
                }
            }
        }
        if visible_rows.is_some() {
            let ends: Vec<&str> =
                edges.iter().flat_map(|edge| [&*edge.source, &*edge.target]).collect();
            let locations = self.execution.locate_rows(&ends).await?;
            let mut ends = locations.chunks(2);
            edges.retain(|_| {
                let mut rows = ends.next().into_iter().flatten().flatten();
                rows.all(|&location| is_visible(visible_rows, location))
            });
        }
        Ok(edges)
    }
}
