//! Adjacency lists as ranges of entry ordinals, which are found without reading their entries.

use std::ops::Range;

use compact_str::CompactString;
use futures::future::BoxFuture;
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::edge::{append_components, decode_key};

use super::pattern::is_edge_deleted;
use super::{Direction, EMPTY_FIELDS, EdgeScanner, decode_value};
use crate::table::Probe;
use crate::{FilterUse, PartData, RunError};

/// Selects and weighs edges. One edge can take seconds, so the evaluation is a future that yields.
pub trait EdgeEvaluator: Send + Sync {
    /// Maps the fields of an edge, which are a JSON object, to its weight, or to `None` to skip it.
    fn evaluate_edge<'a>(
        &'a self,
        fields: &'a [u8],
    ) -> BoxFuture<'a, Result<Option<f64>, RunError>>;
}

/// The key prefixes of adjacency lists, prepared for lookups in several parts.
pub struct EdgeListBatch {
    prefixes: Vec<u8>,
    /// The range of each list in `prefixes`, and the filter hash of its node.
    lists: Vec<(Range<usize>, u64)>,
}

impl EdgeListBatch {
    /// Each of `lists` is a node, and a label or `None` for all labels.
    pub fn new<'a>(lists: impl IntoIterator<Item = (&'a str, Option<&'a str>)>) -> Self {
        let mut prefixes = Vec::new();
        let append_prefix = |(node, label): (&str, Option<&str>)| {
            let start = prefixes.len();
            append_components(&mut prefixes, &[node]);
            let hash = hash_key(&prefixes[start..]);
            append_components(&mut prefixes, label.as_slice());
            (start..prefixes.len(), hash)
        };
        let lists = lists.into_iter().map(append_prefix).collect();
        Self { prefixes, lists }
    }
}

impl PartData {
    /// Returns false only if [`Self::find_edge_lists`] would find nothing. It reads nothing.
    pub fn may_contain_edge_lists(&self, direction: Direction, batch: &EdgeListBatch) -> bool {
        self.may_contain_hashes(direction.get_section_id(), batch.lists.iter().map(|list| list.1))
    }

    /// Returns (index in `batch`, entry ordinals) for each list that has entries, dead or live.
    #[lantern_runtime::boxed_future]
    pub async fn find_edge_lists(
        &self,
        direction: Direction,
        batch: &EdgeListBatch,
        filter_use: FilterUse,
        options: ReadOptions,
    ) -> Result<Vec<(usize, Range<u32>)>, RunError> {
        let table = self.open_table(direction.get_section_id(), options).await?;
        let create_probe = |(range, hash): &(Range<usize>, u64)| Probe {
            key: &batch.prefixes[range.clone()],
            is_prefix: true,
            hash: *hash,
        };
        let probes: Vec<_> = batch.lists.iter().map(create_probe).collect();
        table.find_prefix_ranges(&probes, filter_use).await
    }

    /// Returns (node, label, neighbor) for each of the entry `ordinals`.
    pub async fn read_edge_keys(
        &self,
        direction: Direction,
        ordinals: &[u32],
        options: ReadOptions,
    ) -> Result<Vec<[CompactString; 3]>, RunError> {
        let table = self.open_table(direction.get_section_id(), options).await?;
        let (mut keys, mut buffer) = (vec![Default::default(); ordinals.len()], Vec::new());
        let visit = table.visit_ordinals(ordinals, |index, entry| {
            keys[index] = decode_key(entry.key, &mut buffer)?.map(CompactString::from);
            Ok(())
        });
        visit.await?;
        Ok(keys)
    }
}

impl EdgeScanner<'_> {
    /// Returns the edge number of each of the entry `ordinals`, and its neighbor and weight if the
    /// edge is live and `evaluator` accepts it. Without an `evaluator`, the weight is 1.
    pub async fn read_neighbors(
        &self,
        direction: Direction,
        ordinals: &[u32],
        evaluator: Option<&dyn EdgeEvaluator>,
    ) -> Result<Vec<(u32, Option<(CompactString, f64)>)>, RunError> {
        let table = self.part.open_table(direction.get_section_id(), self.options).await?;
        let (mut neighbors, mut buffer) = (vec![(0, None); ordinals.len()], Vec::new());
        // For `evaluator`, the index of each live edge and the range of its fields in `field_bytes`.
        let (mut live_edges, mut field_bytes) = (Vec::new(), Vec::new());
        let visit = table.visit_ordinals(ordinals, |index, entry| {
            let (number, fields) = decode_value(direction, &entry, table.get_entry_count())?;
            let fields = if fields.is_empty() { EMPTY_FIELDS } else { fields };
            neighbors[index].0 = number;
            if !self.dead_edges.outgoing.contains(number) {
                let sort_key = decode_key(entry.key, &mut buffer)?;
                if !is_edge_deleted(&self.pending_deletions, direction, sort_key) {
                    neighbors[index].1 = Some((CompactString::from(sort_key[2]), 1.0));
                    if evaluator.is_some() {
                        live_edges
                            .push((index, field_bytes.len()..field_bytes.len() + fields.len()));
                        field_bytes.extend_from_slice(fields);
                    }
                }
            }
            Ok(())
        });
        visit.await?;
        let Some(evaluator) = evaluator else { return Ok(neighbors) };
        for (index, range) in live_edges {
            let weight = evaluator.evaluate_edge(&field_bytes[range]).await?;
            let neighbor = &mut neighbors[index].1;
            *neighbor = neighbor.take().map(|(id, _)| id).zip(weight);
        }
        Ok(neighbors)
    }
}
