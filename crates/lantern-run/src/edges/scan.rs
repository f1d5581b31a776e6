//! Reads pages of a part's live edges.

use bytes::Bytes;
use futures::future::try_join;
use futures::{StreamExt, TryStreamExt, stream};
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::codec::DecodeError;
use lantern_index::edge::{decode_key, encode_components};

use super::pattern::{is_edge_deleted, is_scan_deleted};
use super::{DeadEdges, Direction, EMPTY_FIELDS, Edge, EdgePatternSet, decode_value};
use crate::table::{Entry, Probe, TableScan};
use crate::{FilterUse, PartData, RunError};

/// A node whose edges lie in at most this many blocks is read whole.
const MAX_PROBED_BLOCKS: usize = 2;
/// How many cursors of one part wait for the bucket at once.
const CONCURRENT_RANGE_SCANS: usize = 64;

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

/// Scans prepared for several parts.
pub struct EdgeScanBatch<'a> {
    scans: &'a [EdgeScan<'a>],
    prefixes: Vec<(Vec<u8>, Option<u64>)>,
}

impl<'a> EdgeScanBatch<'a> {
    pub fn new(scans: &'a [EdgeScan<'a>]) -> Self {
        Self { scans, prefixes: scans.iter().map(EdgeScan::encode_prefix).collect() }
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
    /// Returns (index in the batch, edge) for the first `limit` edges of each scan in `direction`.
    ///
    /// Most nodes have few edges. All of those are looked up together, which reads each block once
    /// and takes one round trip. Only the long lists get a cursor each.
    pub async fn scan_batch(
        &self,
        batch: &EdgeScanBatch<'_>,
        direction: Direction,
    ) -> Result<Vec<(usize, Edge)>, RunError> {
        let table = self.part.open_table(direction.get_section_id(), self.options).await?;
        let (mut probes, mut probed_scans, mut long_scans) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (scan, (prefix, hash))) in batch.scans.iter().zip(&batch.prefixes).enumerate() {
            let is_short = || {
                let block_count = table.find_blocks_by_prefix(prefix).len();
                batch.scans.len() > 1 && scan.after.is_none() && block_count <= MAX_PROBED_BLOCKS
            };
            match *hash {
                _ if scan.direction != direction => {}
                Some(hash) if !table.may_contain(hash) => {}
                Some(hash) if is_short() => {
                    probes.push(Probe { key: prefix, is_prefix: true, hash });
                    probed_scans.push((index, scan.limit));
                }
                _ => long_scans.push(Box::pin(self.scan_range(index, scan, prefix))),
            }
        }
        let (mut edges, mut buffer) = (Vec::new(), Vec::new());
        let read_short_lists =
            table.visit_matches(&probes, FilterUse::Inline, |probe_index, entry| {
                let (index, remaining_count) = &mut probed_scans[probe_index];
                if *remaining_count > 0
                    && let Some(edge) =
                        self.decode_edge(&batch.scans[*index], &entry, &mut buffer)?
                {
                    *remaining_count -= 1;
                    edges.push((*index, edge));
                }
                Ok(())
            });
        let read_long_lists =
            stream::iter(long_scans).buffer_unordered(CONCURRENT_RANGE_SCANS).try_concat();
        let ((), mut long_list_edges) = try_join(read_short_lists, read_long_lists).await?;
        edges.append(&mut long_list_edges);
        Ok(edges)
    }

    async fn scan_range(
        &self,
        index: usize,
        scan: &EdgeScan<'_>,
        prefix: &[u8],
    ) -> Result<Vec<(usize, Edge)>, RunError> {
        if is_scan_deleted(&self.pending_deletions, scan) {
            return Ok(Vec::new());
        }
        let table = self.part.open_table(scan.direction.get_section_id(), self.options).await?;
        // No key lies between a key and that key followed by a zero.
        let after = scan.after.map(|after| [encode_components(&after), vec![0]].concat());
        let start = after.as_deref().map_or(prefix, |after| after.max(prefix));
        let mut cursor = TableScan::start_at(table, start, prefix).await?;

        let dead_ordinals = match scan.direction {
            Direction::Outgoing => &self.dead_edges.outgoing,
            Direction::Incoming => &self.dead_edges.incoming,
        };
        let (mut edges, mut buffer) = (Vec::new(), Vec::new());
        while let Some(entry) = cursor.get_entry()
            && entry.key.starts_with(prefix)
            && edges.len() < scan.limit
        {
            if dead_ordinals.contains(entry.ordinal) {
                let dead_range = dead_ordinals.range(entry.ordinal..).next_range();
                let last_dead = dead_range.map_or(entry.ordinal, |range| *range.end());
                cursor.seek_ordinal(last_dead.saturating_add(1)).await?;
                continue;
            }
            let edge = self.decode_edge(scan, &entry, &mut buffer);
            let edge = edge.map_err(|cause| cursor.table.report_corruption(cause))?;
            edges.extend(edge.map(|edge| (index, edge)));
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
        if scan.label.is_some_and(|label| label != sort_key[1]) {
            return Ok(None);
        }
        let fields = match scan.includes_fields && !fields.is_empty() {
            true => entry.block.slice_ref(fields),
            false => Bytes::from_static(EMPTY_FIELDS),
        };
        let edge = create_edge(scan.direction, sort_key, fields);
        Ok((!is_edge_deleted(&self.pending_deletions, &edge)).then_some(edge))
    }
}

fn create_edge(direction: Direction, [node, label, neighbor]: [&str; 3], fields: Bytes) -> Edge {
    let (source, target) = match direction {
        Direction::Outgoing => (node, neighbor),
        Direction::Incoming => (neighbor, node),
    };
    Edge { source: source.into(), label: label.into(), target: target.into(), fields }
}
