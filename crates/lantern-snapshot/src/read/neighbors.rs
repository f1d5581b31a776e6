//! Finds the live rows at the other end of many nodes' edges, as locations.
//!
//! An edge names its neighbor by id, and the neighbor's row may be in any part. For long lists the
//! result of that lookup is cached as a hint, so that an edge costs two bit tests.

use std::ops::Range;

use foldhash::HashMap;
use futures::future::try_join_all;
use lantern_run::{
    CompactString, Direction, EdgeEvaluator, EdgeListBatch, FilterUse, IdBatch, QUERY_READ_OPTIONS,
    RunError,
};
use lantern_threshold::Threshold;
use roaring::RoaringBitmap;

use super::hints::{Hint, HintTable};
use super::locate_rows;
use crate::edge_marks::MarkChain;
use crate::part_list::PartMetadata;
use crate::{Part, PartId, RowLocation, Snapshot};

/// The entries that one round reads, which bounds its memory and its time without a yield.
const MAX_ROUND_ENTRIES: Threshold = Threshold::new(16_384, 1..=16);
/// The edge fields that one round passes to an evaluator.
const MAX_ROUND_FIELD_BYTES: usize = 128 << 10;
/// The neighbor's id, its lookup and its location, for an entry without a hint.
const ROUND_ENTRY_BYTES: usize = 160;
/// Batches of these sizes spend one more round trip of a cold read to save CPU time: on a lookup in
/// the part that has the edge, and on the filter blocks.
const MIN_OWN_PART_BATCH_SIZE: Threshold = Threshold::new(64, 1..=4);
const MIN_FILTERED_BATCH_SIZE: Threshold = Threshold::new(512, 1..=4);
/// The pending edge deletions at which a tenant with hints resolves them ahead of its queries.
const MAX_PENDING_DELETION_COUNT: Threshold = Threshold::new(128, 1..=8);

/// The unread edges of a batch of nodes.
pub struct NeighborScan<'a> {
    parts: &'a [Part],
    part_indexes: HashMap<PartId, usize>,
    has_label: bool,
    evaluator: Option<&'a dyn EdgeEvaluator>,
    tables: Vec<TableLists<'a>>,
}

/// The lists of a scan in one edge table of one part.
struct TableLists<'a> {
    part: &'a Part,
    part_index: usize,
    direction: Direction,
    /// The index of each node and the ordinals of its unread entries, which are never empty.
    lists: Vec<(usize, Range<u32>)>,
    /// The entries that the rounds so far, and the current one, read.
    read_count: usize,
    hints: HintTable<'a>,
}

/// The entries of one table that have to be read, for their fields or because they have no valid hint.
#[derive(Default)]
struct Misses {
    node_indexes: Vec<usize>,
    ordinals: Vec<u32>,
    /// The location of each entry's neighbor, if a valid hint has it.
    hinted_rows: Vec<Option<RowLocation>>,
}

/// The edge number and, for a live edge, the neighbor's id and the edge's weight.
type Neighbor = (u32, Option<(CompactString, f64)>);

fn select_filter_use(lookup_count: usize) -> FilterUse {
    if MIN_FILTERED_BATCH_SIZE.is_reached_by(lookup_count) {
        FilterUse::All
    } else {
        FilterUse::Inline
    }
}

impl Snapshot {
    /// Returns whether long lists are being scanned, and the next scan would first have to resolve
    /// many edge deletions.
    pub fn has_edge_deletion_backlog(&self) -> bool {
        let has_hints = |part: &PartMetadata| {
            part.get_shared_state()
                .hint_namespaces
                .iter()
                .any(|namespace| namespace.get().is_some())
        };
        (self.0.parts.iterate_metadata().find(has_hints)).is_some_and(|part| {
            MAX_PENDING_DELETION_COUNT.is_reached_by(part.count_pending_edge_deletions())
        })
    }

    /// Turns the pending edge deletions into dead marks, for this snapshot and all later ones.
    pub async fn resolve_edge_deletion_backlog(&self) -> Result<(), RunError> {
        for part in self.load_parts().await? {
            part.resolve_dead_edges(QUERY_READ_OPTIONS).await?;
        }
        Ok(())
    }

    /// Finds the edges of `nodes` in `directions` that have `label`, or any label for `None`.
    pub async fn open_neighbor_scan(
        &self,
        nodes: &[&str],
        directions: &[Direction],
        label: Option<&str>,
    ) -> Result<NeighborScan<'_>, RunError> {
        let parts = self.load_parts().await?;
        let batch = &EdgeListBatch::new(nodes.iter().map(|node| (*node, label)));
        let (filter_use, cache) = (select_filter_use(nodes.len()), &self.get_store().cache);
        let mut lookups = Vec::new();
        for (part_index, part) in parts.iter().enumerate() {
            let may_have_lists = |direction: &&Direction| {
                part.data.may_contain_edge_lists(**direction, batch) && part.may_have_live_edges()
            };
            for &direction in directions.iter().filter(may_have_lists) {
                lookups.push(async move {
                    let lists = part
                        .data
                        .find_edge_lists(direction, batch, filter_use, QUERY_READ_OPTIONS)
                        .await?;
                    let hints = HintTable::open(cache, part, direction);
                    Ok::<_, RunError>(TableLists {
                        part,
                        part_index,
                        direction,
                        lists,
                        read_count: 0,
                        hints,
                    })
                });
            }
        }
        let mut scan = NeighborScan {
            tables: try_join_all(lookups).await?,
            part_indexes: parts.iter().map(|part| part.id).zip(0..).collect(),
            parts,
            has_label: label.is_some(),
            evaluator: None,
        };
        scan.remove_finished_lists();
        Ok(scan)
    }
}

impl<'a> NeighborScan<'a> {
    /// Has `evaluator` select and weigh edges. Hints have no fields, so they then save only the lookup.
    pub fn with_evaluator(self, evaluator: Option<&'a dyn EdgeEvaluator>) -> Self {
        Self { evaluator, ..self }
    }

    pub fn is_finished(&self) -> bool {
        self.tables.is_empty()
    }

    /// Returns the number of unfinished lists. A node has one in each part that holds its edges.
    pub fn count_lists(&self) -> usize {
        self.tables.iter().map(|table| table.lists.len()).sum()
    }

    /// Returns the memory that the next [`Self::read_round`] may take.
    pub fn estimate_round_bytes(&self, max_list_entries: usize) -> usize {
        let lists = self.tables.iter().flat_map(|table| &table.lists);
        let entry_count: usize = lists.map(|(_, list)| list.len().min(max_list_entries)).sum();
        entry_count.min(MAX_ROUND_ENTRIES.get_limit_for(entry_count)) * ROUND_ENTRY_BYTES
    }

    fn remove_finished_lists(&mut self) {
        self.tables.retain_mut(|table| {
            table.lists.retain(|(_, ordinals)| !ordinals.is_empty());
            !table.lists.is_empty()
        });
    }

    /// Reads up to `max_list_entries` more entries of each node in each part. Calls `visit` with the
    /// index of the node, the neighbor's location and the weight of each live edge whose neighbor is a
    /// live row.
    pub async fn read_round(
        &mut self,
        max_list_entries: usize,
        mut visit: impl FnMut(usize, RowLocation, f64),
    ) -> Result<(), RunError> {
        let mut remaining_count = MAX_ROUND_ENTRIES.get_value();
        let evaluator = self.evaluator;
        for table in self.tables.iter().filter(|_| evaluator.is_some()) {
            let edge_bytes = table.part.data.get_summary().max_edge_field_bytes.max(1);
            remaining_count =
                remaining_count.min(MAX_ROUND_FIELD_BYTES.div_ceil(edge_bytes as usize));
        }
        let (mut selections, mut loads) = (Vec::new(), Vec::new());
        for table in &mut self.tables {
            selections.push(table.take_entries(max_list_entries, &mut remaining_count));
            loads.push(table.part.load_edge_marks(table.read_count));
        }
        let chains = try_join_all(loads).await?;
        let mut misses = Vec::new();
        for (index, (lists, chain)) in selections.into_iter().zip(&chains).enumerate() {
            misses.push(self.visit_hinted_entries(index, lists, chain, &mut visit));
        }

        let mut reads = Vec::new();
        for ((table, chain), misses) in self.tables.iter().zip(&chains).zip(&misses) {
            let scanner = chain.create_scanner(&table.part.data);
            reads.push(async move {
                scanner.read_neighbors(table.direction, &misses.ordinals, evaluator).await
            });
        }
        let neighbors = try_join_all(reads).await?;
        let mut locations = self.locate_neighbors(&neighbors, &misses).await?.into_iter();
        let mut hints = Vec::new();
        for ((table, misses), neighbors) in self.tables.iter_mut().zip(&misses).zip(&neighbors) {
            hints.clear();
            for (index, (edge_number, edge)) in neighbors.iter().enumerate() {
                let Some((_, weight)) = edge else {
                    // The hint of a dead edge saves its read. One that `evaluator` skips may be live.
                    let hint = Hint { edge_number: *edge_number, row: None };
                    hints.extend(evaluator.is_none().then_some((misses.ordinals[index], hint)));
                    continue;
                };
                let location = misses.hinted_rows[index].or_else(|| {
                    let location = locations.next().flatten();
                    let row = location.map(|row| (self.parts[row.part_index].id, row.ordinal));
                    hints.push((misses.ordinals[index], Hint { edge_number: *edge_number, row }));
                    location
                });
                location.inspect(|location| visit(misses.node_indexes[index], *location, *weight));
            }
            table.hints.store_hints(&hints);
        }
        self.remove_finished_lists();
        Ok(())
    }

    /// Visits the entries of `lists` that have a valid hint, and returns the others that may be live.
    fn visit_hinted_entries(
        &mut self,
        table_index: usize,
        lists: Vec<(usize, Range<u32>)>,
        chain: &MarkChain,
        visit: &mut impl FnMut(usize, RowLocation, f64),
    ) -> Misses {
        let table = &mut self.tables[table_index];
        let (own_id, own_index, own_dead_rows) =
            (table.part.id, table.part_index, &*table.part.dead_rows);
        let (hints, mut misses) = (&mut table.hints, Misses::default());
        let find_live_row = |(part_id, ordinal): (PartId, u32)| {
            let (part_index, dead_rows) = if part_id == own_id {
                (own_index, own_dead_rows)
            } else {
                let part_index = *self.part_indexes.get(&part_id)?;
                (part_index, &*self.parts[part_index].dead_rows)
            };
            // A row of a provisional snapshot may be dead without a mark, which only its id shows.
            let has_exact_marks = self.parts[part_index].superseded_ids.is_none();
            (has_exact_marks && !dead_rows.contains(ordinal as usize))
                .then_some(RowLocation { part_index, ordinal })
        };
        let mut dead_edges = BitmapCursor::new(&chain.resolved.outgoing);
        for (node_index, ordinals) in lists {
            for ordinal in ordinals {
                let mut hinted_row = None;
                // Only an edge's key can be checked against pending deletions.
                if chain.batches.is_empty()
                    && let Some(hint) = hints.get_hint(ordinal)
                {
                    if dead_edges.contains(hint.edge_number) {
                        continue;
                    }
                    hinted_row = hint.row.and_then(find_live_row);
                    if let Some(location) = hinted_row.filter(|_| self.evaluator.is_none()) {
                        visit(node_index, location, 1.0);
                        continue;
                    }
                }
                misses.hinted_rows.push(hinted_row);
                misses.node_indexes.push(node_index);
                misses.ordinals.push(ordinal);
            }
        }
        misses
    }

    /// Returns the location of each id in `neighbors` that `misses` has no hint for. Both have one
    /// element for each table.
    async fn locate_neighbors(
        &self,
        neighbors: &[Vec<Neighbor>],
        misses: &[Misses],
    ) -> Result<Vec<Option<RowLocation>>, RunError> {
        let (mut ids, mut id_ranges) = (Vec::new(), Vec::new());
        for (neighbors, misses) in neighbors.iter().zip(misses) {
            let start = ids.len();
            let unhinted =
                neighbors.iter().zip(&misses.hinted_rows).filter(|(_, row)| row.is_none());
            ids.extend(unhinted.filter_map(|((_, edge), _)| Some(edge.as_ref()?.0.as_str())));
            id_ranges.push(start..ids.len());
        }
        let mut locations = vec![None; ids.len()];
        if MIN_OWN_PART_BATCH_SIZE.is_reached_by(ids.len()) {
            // A row is usually in the part that has its edges, since they were committed together.
            let mut lookups = Vec::new();
            for (table, range) in self.tables.iter().zip(&id_ranges) {
                let batch = IdBatch::new(ids[range.clone()].iter().copied());
                lookups.push(async move {
                    table.part.find_live_ordinals(&batch, FilterUse::Inline).await
                });
            }
            let matches = try_join_all(lookups).await?;
            for ((table, range), matches) in self.tables.iter().zip(&id_ranges).zip(matches) {
                for (index, ordinal) in matches {
                    locations[range.start + index] =
                        Some(RowLocation { part_index: table.part_index, ordinal });
                }
            }
        }
        let indexes: Vec<_> = (0..ids.len()).filter(|index| locations[*index].is_none()).collect();
        if !indexes.is_empty() {
            let ids: Vec<_> = indexes.iter().map(|index| ids[*index]).collect();
            let found = locate_rows(self.parts, &ids, select_filter_use(ids.len())).await?;
            indexes
                .into_iter()
                .zip(found)
                .for_each(|(index, location)| locations[index] = location);
        }
        Ok(locations)
    }

    /// Skips the rest of each label whose next neighbor is above `max_id`, without reading it.
    pub async fn skip_neighbors_above(&mut self, max_id: &str) -> Result<(), RunError> {
        let mut skips = Vec::new();
        for table in &mut self.tables {
            skips.push(table.skip_neighbors_above(max_id, self.has_label));
        }
        try_join_all(skips).await?;
        self.remove_finished_lists();
        Ok(())
    }
}

impl TableLists<'_> {
    /// Removes and returns the first entries of each list, at most `remaining_count` in total.
    fn take_entries(
        &mut self,
        max_list_entries: usize,
        remaining_count: &mut usize,
    ) -> Vec<(usize, Range<u32>)> {
        let dead_edges = self.part.edge_marks.get_chain().resolved;
        let mut taken = Vec::new();
        for (node_index, ordinals) in &mut self.lists {
            ordinals.start = dead_edges.skip_dead_entries(self.direction, ordinals.start);
            let count = ordinals.len().min(max_list_entries).min(*remaining_count);
            taken.push((*node_index, ordinals.start..ordinals.start + count as u32));
            ordinals.start += count as u32;
            *remaining_count -= count;
            self.read_count += count;
        }
        taken
    }

    async fn skip_neighbors_above(
        &mut self,
        max_id: &str,
        has_label: bool,
    ) -> Result<(), RunError> {
        let (data, direction) = (&self.part.data, self.direction);
        let ordinals: Vec<_> = self.lists.iter().map(|(_, ordinals)| ordinals.start).collect();
        let keys = data.read_edge_keys(direction, &ordinals, QUERY_READ_OPTIONS).await?;
        let indexes: Vec<_> =
            (0..keys.len()).filter(|index| keys[*index][2].as_str() > max_id).collect();
        if has_label {
            indexes.into_iter().for_each(|index| self.lists[index].1 = 0..0);
            return Ok(());
        }
        let batch = EdgeListBatch::new(
            indexes.iter().map(|index| (&*keys[*index][0], Some(&*keys[*index][1]))),
        );
        let labels =
            data.find_edge_lists(direction, &batch, FilterUse::Inline, QUERY_READ_OPTIONS).await?;
        for (index, label_ordinals) in labels {
            self.lists[indexes[index]].1.start = label_ordinals.end.max(ordinals[indexes[index]]);
        }
        Ok(())
    }
}

/// Tests values that mostly ascend, as the edge numbers of a list do, without a search for each.
struct BitmapCursor<'a> {
    bitmap: &'a RoaringBitmap,
    later_members: roaring::bitmap::Iter<'a>,
    /// No value in this range is a member, and its end is one or `u32::MAX`.
    gap: Range<u32>,
}

impl<'a> BitmapCursor<'a> {
    fn new(bitmap: &'a RoaringBitmap) -> Self {
        let mut later_members = bitmap.iter();
        Self { bitmap, gap: 0..later_members.next().unwrap_or(u32::MAX), later_members }
    }

    #[inline]
    fn contains(&mut self, value: u32) -> bool {
        if value < self.gap.start {
            *self = Self::new(self.bitmap);
        }
        if value > self.gap.end {
            self.later_members.advance_to(value);
            self.gap = value..self.later_members.next().unwrap_or(u32::MAX);
        }
        value == self.gap.end
    }
}
