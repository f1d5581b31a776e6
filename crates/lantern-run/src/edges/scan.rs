//! Reads one page of a part's live edges.

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::codec::DecodeError;
use lantern_index::edge::{decode_key, encode_components};

use super::pattern::{is_edge_deleted, is_scan_deleted};
use super::{DeadEdges, Direction, EMPTY_FIELDS, Edge, EdgePatternSet, decode_value};
use crate::table::TableScan;
use crate::{PartData, RunError};

/// One page of edges in the order of [`Edge::get_sort_key`].
#[derive(Clone, Copy, Debug)]
pub struct EdgeScan<'a> {
    pub direction: Direction,
    /// The source of outgoing edges or the target of incoming ones; `None` for every node.
    pub node: Option<&'a str>,
    pub label: Option<&'a str>,
    /// The sort key of the last edge of the previous page.
    pub after: Option<[&'a str; 3]>,
    pub limit: usize,
    /// Without fields, every edge has `{}` and the page keeps no blocks in memory.
    pub includes_fields: bool,
}

impl PartData {
    /// Loads the directory of the edges in `direction`, and the first edges of each of `nodes`.
    pub async fn prefetch_edges(
        &self,
        direction: Direction,
        nodes: &[&str],
        options: ReadOptions,
    ) -> Result<(), RunError> {
        let table = self.open_table(direction.get_section_id(), options).await?;
        let mut keys: Vec<_> = nodes.iter().map(|node| encode_components(&[node])).collect();
        keys.retain(|key| table.may_contain(hash_key(key)));
        table.prefetch_keys(&keys).await
    }

    /// Returns the first `scan.limit` matching edges that are neither in `dead_edges` nor matched
    /// by `pending_deletions`.
    pub async fn scan_edges(
        &self,
        scan: &EdgeScan<'_>,
        dead_edges: &DeadEdges,
        pending_deletions: &[&EdgePatternSet],
        options: ReadOptions,
    ) -> Result<Vec<Edge>, RunError> {
        let table = self.open_table(scan.direction.get_section_id(), options).await?;
        let prefix = match (scan.node, scan.label) {
            (Some(node), Some(label)) => encode_components(&[node, label]),
            (Some(node), None) => encode_components(&[node]),
            (None, _) => Vec::new(),
        };
        if scan.node.is_some_and(|node| !table.may_contain(hash_key(&prefix[..=node.len()])))
            || is_scan_deleted(pending_deletions, scan)
        {
            return Ok(Vec::new());
        }
        // No key lies between a key and that key followed by a zero.
        let after = scan.after.map(|after| [encode_components(&after), vec![0]].concat());
        let start = after.as_ref().map_or(&prefix, |after| after.max(&prefix));
        let edge_count = table.get_entry_count();
        let mut cursor = TableScan::start_at(table, start, &prefix).await?;

        let dead_ordinals = match scan.direction {
            Direction::Outgoing => &dead_edges.outgoing,
            Direction::Incoming => &dead_edges.incoming,
        };
        let mut edges = Vec::new();
        let mut buffer = Vec::new();
        while let Some(entry) = cursor.get_entry()
            && entry.key.starts_with(&prefix)
            && edges.len() < scan.limit
        {
            if dead_ordinals.contains(entry.ordinal) {
                let dead_range = dead_ordinals.range(entry.ordinal..).next_range();
                let last_dead = dead_range.map_or(entry.ordinal, |range| *range.end());
                cursor.seek_ordinal(last_dead.saturating_add(1)).await?;
                continue;
            }
            let mut collect_edge = || -> Result<(), DecodeError> {
                let (number, fields) = decode_value(scan.direction, &entry, edge_count)?;
                if dead_edges.outgoing.contains(number) {
                    return Ok(());
                }
                let sort_key = decode_key(entry.key, &mut buffer)?;
                if scan.label.is_none_or(|label| label == sort_key[1]) {
                    let fields = match scan.includes_fields && !fields.is_empty() {
                        true => entry.block.slice_ref(fields),
                        false => Bytes::from_static(EMPTY_FIELDS),
                    };
                    let edge = create_edge(scan.direction, sort_key, fields);
                    if !is_edge_deleted(pending_deletions, &edge) {
                        edges.push(edge);
                    }
                }
                Ok(())
            };
            collect_edge().map_err(|cause| cursor.table.report_corruption(cause))?;
            cursor.advance().await?;
        }
        Ok(edges)
    }
}

fn create_edge(direction: Direction, [node, label, neighbor]: [&str; 3], fields: Bytes) -> Edge {
    let (source, target) = match direction {
        Direction::Outgoing => (node, neighbor),
        Direction::Incoming => (neighbor, node),
    };
    Edge { source: source.into(), label: label.into(), target: target.into(), fields }
}
