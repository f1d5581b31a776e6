//! Finds the edges that a deletion covers.

use futures::future::try_join;
use lantern_cache::ReadOptions;
use lantern_index::edge::get_prefix;
use roaring::RoaringBitmap;

use super::pattern::matches_any_pattern;
use super::{Direction, EdgePattern, decode_value};
use crate::table::{Probe, TableReader};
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

impl DeadEdges {
    /// Returns the first entry ordinal from `ordinal` on that is not known to be dead without a read.
    pub fn skip_dead_entries(&self, direction: Direction, ordinal: u32) -> u32 {
        let dead_ordinals = match direction {
            Direction::Outgoing => &self.outgoing,
            Direction::Incoming => &self.incoming,
        };
        if !dead_ordinals.contains(ordinal) {
            return ordinal;
        }
        let dead_range = dead_ordinals.range(ordinal..).next_range();
        dead_range.map_or(ordinal, |range| *range.end()).saturating_add(1)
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
        if table.has_filter_blocks() {
            patterns = Box::pin(remove_absent_nodes(&table, &patterns)).await?;
        }
        // One probe for each prefix, so that a hub is not scanned once for each of its deletions.
        patterns.sort_unstable_by_key(|pattern| (pattern.node_hash, *pattern));
        let groups = Vec::from_iter(patterns.chunk_by(|left, right| left.prefix == right.prefix));
        let probes: Vec<Probe> = (groups.iter().map(|group| group[0]))
            .map(|pattern| Probe { key: &pattern.prefix, is_prefix: true, hash: pattern.node_hash })
            .collect();
        let (mut numbers, mut incoming_ordinals) = (Vec::new(), Vec::new());
        table
            .visit_matches(&probes, FilterUse::All, |index, entry| {
                if matches_any_pattern(groups[index], entry.key) {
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

/// Returns `patterns` without those whose node the filter blocks of `table` rule out. Every written edge
/// deletes its older copy, so a load has several successive patterns for each node, and no run has that node.
async fn remove_absent_nodes<'a>(
    table: &TableReader<'_>,
    patterns: &[&'a EdgePattern],
) -> Result<Vec<&'a EdgePattern>, RunError> {
    let get_node = |pattern: &'a EdgePattern| get_prefix(&pattern.prefix, 1);
    let groups = Vec::from_iter(patterns.chunk_by(|left, right| {
        left.node_hash == right.node_hash && right.prefix.starts_with(get_node(left))
    }));
    let probes = Vec::from_iter(groups.iter().map(|group| Probe {
        key: get_node(group[0]),
        is_prefix: true,
        hash: group[0].node_hash,
    }));
    let indexes = table.select_probes(&probes).await?;
    Ok(indexes.into_iter().flat_map(|index| groups[index]).copied().collect())
}
