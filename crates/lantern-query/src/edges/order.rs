//! The `order_by` of an `edges` query.
//!
//! Edges have no index of their fields, so each page reads all matching edges and keeps the first
//! ones. An edge that sorts after the last kept one is discarded before its visibility is looked up.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, OrderBy, SortDirection};
use lantern_index::attribute::encode_exact_value;
use lantern_run::Edge;
use lantern_scheduler::yield_after_steps;

use super::{EdgeSelection, visit_edge_values};
use crate::budget::{MemoryBudget, Reservation};
use crate::cursor::reject_cursor;
use crate::projection::reserve_parsed_json;

/// The exactly encoded value that an edge sorts by.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum SortValue {
    Ascending(Vec<u8>),
    Descending(Reverse<Vec<u8>>),
    Missing,
}

fn find_sort_value(edge: &Edge, order: &OrderBy) -> Result<SortValue, ApiError> {
    let _reservation = reserve_parsed_json(&edge.fields)?;
    let mut first_value = SortValue::Missing;
    let visit = |value: &_| {
        let value = match (encode_exact_value(value), order.direction) {
            (Some(encoded), SortDirection::Ascending) => SortValue::Ascending(encoded),
            (Some(encoded), SortDirection::Descending) => SortValue::Descending(Reverse(encoded)),
            (None, _) => SortValue::Missing,
        };
        if value < first_value {
            first_value = value;
        }
    };
    visit_edge_values(&edge.fields, &order.field, visit).map_err(|cause| {
        ApiError::new(ErrorCode::Corruption, format!("an edge of {:?}: {cause}", edge.source))
    })?;
    Ok(first_value)
}

/// Returns the first `limit` visible edges of `selection` after the one with `cursor_key`.
pub(super) async fn find_first_edges(
    selection: &EdgeSelection<'_>,
    order: &OrderBy,
    cursor_key: Option<[&str; 3]>,
    limit: usize,
) -> Result<Vec<Edge>, ApiError> {
    // A cursor holds only an edge's key, so that its size is bounded. The value is read again.
    let mut cursor = None;
    if let Some(key) = cursor_key {
        let edge = selection.find_edge(key).await?;
        let edge = edge.ok_or_else(|| reject_cursor("its edge is not in the result"))?;
        cursor = Some((find_sort_value(&edge, order)?, key));
    }
    let mut kept_edges = SmallestEdges::new(selection.execution.budget, limit);
    let (mut stream, mut edge_index) = (selection.open_stream(None, usize::MAX), 0u64);
    while let Some(edges) = stream.read_batch().await? {
        let mut candidates = Vec::new();
        for edge in edges {
            yield_after_steps().await;
            // The stream is in the default order, which breaks ties.
            edge_index += 1;
            let key = (find_sort_value(&edge, order)?, edge_index);
            let follows_cursor = cursor.as_ref().is_none_or(|(value, cursor_key)| {
                (&key.0, edge.get_sort_key(selection.direction)) > (value, *cursor_key)
            });
            if follows_cursor && kept_edges.has_room_for(&key) {
                candidates.push((key, edge));
            }
        }
        selection.retain_visible_edges(&mut candidates, |(_, edge)| edge).await?;
        candidates.into_iter().try_for_each(|(key, edge)| kept_edges.insert_edge(key, edge))?;
    }
    Ok(kept_edges.into_edges())
}

/// Keeps the `limit` edges with the smallest distinct keys, within the request's memory.
pub(crate) struct SmallestEdges<'a, K> {
    budget: &'a MemoryBudget,
    limit: usize,
    edges: BTreeMap<K, (Edge, Reservation<'a>)>,
}

impl<'a, K: Ord> SmallestEdges<'a, K> {
    pub fn new(budget: &'a MemoryBudget, limit: usize) -> Self {
        Self { budget, limit, edges: BTreeMap::new() }
    }

    pub fn has_room_for(&self, key: &K) -> bool {
        self.edges.len() < self.limit
            || self.edges.last_key_value().is_some_and(|last| key < last.0)
    }

    pub fn insert_edge(&mut self, key: K, mut edge: Edge) -> Result<(), ApiError> {
        if self.has_room_for(&key) {
            // The fields are a slice of a cached block, which they would keep in memory.
            edge.fields = Bytes::copy_from_slice(&edge.fields);
            let edge_bytes =
                edge.source.len() + edge.label.len() + edge.target.len() + edge.fields.len();
            // A key is at most as large as its edge.
            let reservation = self.budget.reserve(2 * (size_of::<Edge>() + edge_bytes))?;
            self.edges.insert(key, (edge, reservation));
            if self.edges.len() > self.limit {
                self.edges.pop_last();
            }
        }
        Ok(())
    }

    /// Returns the edges in the order of their keys.
    pub fn into_edges(self) -> Vec<Edge> {
        self.edges.into_values().map(|(edge, _)| edge).collect()
    }
}
