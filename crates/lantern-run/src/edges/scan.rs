//! Reads pages of a part's live edges.

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::codec::DecodeError;
use lantern_index::edge::{decode_key, encode_components};

use super::pattern::{is_edge_deleted, is_scan_deleted};
use super::{DeadEdges, Direction, EMPTY_FIELDS, Edge, EdgePatternSet, decode_value};
use crate::table::{Entry, TableScan};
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

impl EdgeScan<'_> {
    /// Returns the prefix of the keys that the scan can match, and the filter hash of its node.
    fn encode_prefix(&self) -> (Vec<u8>, Option<u64>) {
        let prefix = match (self.node, self.label) {
            (Some(node), Some(label)) => encode_components(&[node, label]),
            (Some(node), None) => encode_components(&[node]),
            (None, _) => Vec::new(),
        };
        let hash = self.node.map(|node| hash_key(&prefix[..=node.len()]));
        (prefix, hash)
    }
}

/// Reads the edges of one part that are neither in `dead_edges` nor matched by `pending_deletions`.
pub struct EdgeScanner<'a> {
    pub part: &'a PartData,
    pub dead_edges: &'a DeadEdges,
    pub pending_deletions: Vec<&'a EdgePatternSet>,
    pub options: ReadOptions,
}

impl PartData {
    /// Loads the directory of the edges in `direction`.
    pub async fn prefetch_edge_directory(
        &self,
        direction: Direction,
        options: ReadOptions,
    ) -> Result<(), RunError> {
        self.open_table(direction.get_section_id(), options).await.map(drop)
    }
}

impl EdgeScanner<'_> {
    /// Returns the first `scan.limit` edges that match `scan`.
    pub async fn scan_page(&self, scan: &EdgeScan<'_>) -> Result<Vec<Edge>, RunError> {
        let table = self.part.open_table(scan.direction.get_section_id(), self.options).await?;
        let (prefix, hash) = scan.encode_prefix();
        if hash.is_some_and(|hash| !table.may_contain(hash))
            || is_scan_deleted(&self.pending_deletions, scan)
        {
            return Ok(Vec::new());
        }
        let prefix = prefix.as_slice();
        // No key lies between a key and that key followed by a zero.
        let after = scan.after.map(|after| [encode_components(&after), vec![0]].concat());
        let start = after.as_deref().map_or(prefix, |after| after.max(prefix));
        let mut cursor = TableScan::start_at(table, start, prefix).await?;

        let (mut edges, mut buffer) = (Vec::new(), Vec::new());
        while let Some(entry) = cursor.get_entry()
            && entry.key.starts_with(prefix)
            && edges.len() < scan.limit
        {
            let next_ordinal = self.dead_edges.skip_dead_entries(scan.direction, entry.ordinal);
            if next_ordinal > entry.ordinal {
                cursor.seek_ordinal(next_ordinal).await?;
                continue;
            }
            let edge = self.decode_edge(scan, &entry, &mut buffer);
            let edge = edge.map_err(|cause| cursor.table.report_corruption(cause))?;
            edges.extend(edge);
            cursor.advance().await?;
        }
        Ok(edges)
    }

    /// Returns the edge in `entry`, if it is live and has the label of `scan`.
    fn decode_edge(
        &self,
        scan: &EdgeScan,
        entry: &Entry,
        buffer: &mut Vec<u8>,
    ) -> Result<Option<Edge>, DecodeError> {
        let (number, fields) =
            decode_value(scan.direction, entry, self.part.get_summary().edge_count)?;
        if self.dead_edges.outgoing.contains(number) {
            return Ok(None);
        }
        let sort_key = decode_key(entry.key, buffer)?;
        if scan.label.is_some_and(|label| label != sort_key[1])
            || is_edge_deleted(&self.pending_deletions, scan.direction, sort_key)
        {
            return Ok(None);
        }
        let fields = match scan.includes_fields && !fields.is_empty() {
            true => entry.block.slice_ref(fields),
            false => Bytes::from_static(EMPTY_FIELDS),
        };
        let [source, label, target] = scan.direction.to_triple(sort_key).map(Into::into);
        Ok(Some(Edge { source, label, target, fields: crate::limit_fields_depth(fields) }))
    }
}
