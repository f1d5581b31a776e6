//! Finds the edges that a deletion covers.

use futures::future::try_join;
use lantern_cache::ReadOptions;
use lantern_index::bloom::hash_key;
use lantern_index::edge::{encode_components, get_prefix};
use roaring::RoaringBitmap;

use super::{Direction, Edge, decode_value};
use crate::table::Probe;
use crate::{FilterUse, PartData, RunError};

/// The dead edges of one part.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeadEdges {
    /// The numbers of all dead edges.
    pub outgoing: RoaringBitmap,
    /// The incoming ordinals of those that were deleted by target, so that a scan can skip a
    /// deleted hub without reading its entries.
    pub incoming: RoaringBitmap,
}

/// A set of edges that is one key range in one of the tables.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct EdgePattern {
    direction: Direction,
    prefix: Box<[u8]>,
    /// The encoded target, if source and target are given without a label.
    required_target: Option<Box<[u8]>>,
    node_hash: u64,
}

impl EdgePattern {
    /// Returns `None` if both `source` and `target` are `None`.
    pub fn new(source: Option<&str>, label: Option<&str>, target: Option<&str>) -> Option<Self> {
        let (direction, node) = match source {
            Some(source) => (Direction::Outgoing, source),
            None => (Direction::Incoming, target?),
        };
        let neighbor = source.and(target);
        Some(match (label, neighbor) {
            (Some(label), Some(neighbor)) => Self::from_prefix(direction, &[node, label, neighbor]),
            (Some(label), None) => Self::from_prefix(direction, &[node, label]),
            (None, neighbor) => Self {
                required_target: neighbor.map(|target| encode_components(&[target]).into()),
                ..Self::from_prefix(direction, &[node])
            },
        })
    }

    /// Returns the pattern that matches only the triple of `edge`.
    pub fn from_edge(edge: &Edge) -> Self {
        Self::from_prefix(Direction::Outgoing, &edge.get_sort_key(Direction::Outgoing))
    }

    fn from_prefix(direction: Direction, components: &[&str]) -> Self {
        let prefix = encode_components(components).into_boxed_slice();
        let node_hash = hash_key(&prefix[..=components[0].len()]);
        Self { direction, prefix, required_target: None, node_hash }
    }

    fn matches_target(&self, key: &[u8]) -> bool {
        let target = self.required_target.as_deref();
        target.is_none_or(|target| &key[get_prefix(key, 2).len()..] == target)
    }
}

impl PartData {
    /// Returns the edges of this part that match any of `patterns`, dead or live.
    pub async fn find_edges(
        &self,
        patterns: &[&EdgePattern],
        options: ReadOptions,
    ) -> Result<DeadEdges, RunError> {
        let ((by_source, _), (by_target, incoming)) = try_join(
            self.find_edges_in_table(Direction::Outgoing, patterns, options),
            self.find_edges_in_table(Direction::Incoming, patterns, options),
        )
        .await?;
        Ok(DeadEdges { outgoing: by_source | by_target, incoming })
    }

    /// Returns the numbers of the matches in one table, and their incoming ordinals if known.
    async fn find_edges_in_table(
        &self,
        direction: Direction,
        patterns: &[&EdgePattern],
        options: ReadOptions,
    ) -> Result<(RoaringBitmap, RoaringBitmap), RunError> {
        if patterns.iter().all(|pattern| pattern.direction != direction) {
            return Ok(Default::default());
        }
        let table = self.open_table(direction.get_section_id(), options).await?;
        let mut patterns: Vec<&EdgePattern> = (patterns.iter().copied())
            .filter(|pattern| {
                pattern.direction == direction && table.may_contain(pattern.node_hash)
            })
            .collect();
        // Without this, a hub that is deleted many times would be read once for each deletion.
        patterns.sort_unstable_by_key(|pattern| (&pattern.prefix, &pattern.required_target));
        patterns.dedup();
        let probes: Vec<Probe> = (patterns.iter())
            .map(|pattern| Probe { key: &pattern.prefix, is_prefix: true, hash: pattern.node_hash })
            .collect();
        let (mut numbers, mut incoming_ordinals) = (Vec::new(), Vec::new());
        table
            .visit_matches(&probes, FilterUse::All, |index, entry| {
                if patterns[index].matches_target(entry.key) {
                    numbers.push(decode_value(direction, &entry, table.get_entry_count())?.0);
                    if direction == Direction::Incoming {
                        incoming_ordinals.push(entry.ordinal);
                    }
                }
                Ok(())
            })
            .await?;
        numbers.sort_unstable();
        Ok((numbers.into_iter().collect(), incoming_ordinals.into_iter().collect()))
    }
}
