//! The `edges` query.

mod evaluator;
mod fields;
mod order;
mod pages;
mod stream;

use std::collections::BTreeSet;

use lantern_api::{ApiError, EdgesQuery, NodeSet, QueryResult, ResultEdge};
use lantern_run::{Direction, Edge};
use lantern_scheduler::yield_after_steps;

pub(crate) use self::evaluator::FieldEvaluator;
use self::fields::visit_edge_values;
pub(crate) use self::order::SmallestEdges;
pub(crate) use self::stream::EdgeSelection;
use crate::cursor::CursorScope;
use crate::execution::Execution;
use crate::page::{ItemSize, Page};
use crate::projection::parse_stored_json;
use crate::value_filter::ValueFilter;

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
    let (label, filter) =
        (query.label.as_deref(), ValueFilter::new(query.edge_filter.as_ref()).await?);
    let selection = &EdgeSelection { execution, direction, nodes, label, neighbors, filter };
    // One more edge shows whether another page exists.
    let needed_count = page.limit + 1;
    let (mut result_edges, mut has_more) = (Vec::new(), false);
    if let Some(order) = &query.order_by {
        let edges = order::find_first_edges(selection, order, cursor_key, needed_count).await?;
        has_more = !append_edges(edges, &mut page, &mut result_edges).await?;
    } else {
        let mut stream = selection.open_stream(cursor_key, needed_count);
        while !has_more && let Some(mut edges) = stream.read_batch().await? {
            selection.retain_visible_edges(&mut edges, |edge| edge).await?;
            has_more = !append_edges(edges, &mut page, &mut result_edges).await?;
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
pub(crate) async fn append_edges(
    edges: Vec<Edge>,
    page: &mut Page<'_>,
    result_edges: &mut Vec<ResultEdge>,
) -> Result<bool, ApiError> {
    for edge in edges {
        yield_after_steps().await;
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
