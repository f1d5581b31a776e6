//! Writes the two edge tables.

use lantern_cache::ReadOptions;
use lantern_index::codec::write_varint;
use lantern_index::edge::append_components;
use lantern_index::table::compare_keys;

use super::{Direction, EMPTY_FIELDS, Edge, decode_value, encode_incoming_value};
use crate::table::{Entry, MemoryTable, TableEncoder, TableMerger, TableWriter};
use crate::{BuildInput, DEAD_ORDINAL, OrdinalMaps, PartSummary, RunError};

impl PartSummary {
    pub(crate) fn add_edge(&mut self, fields: &[u8]) {
        self.edge_count += 1;
        self.max_edge_field_bytes = self.max_edge_field_bytes.max(fields.len() as u32);
    }
}

/// The bytes that terminate the three components of an encoded key.
const KEY_TERMINATOR_BYTES: usize = 3;
/// Those terminators, the lengths and the edge number of an entry.
const TYPICAL_ENTRY_OVERHEAD_BYTES: usize = 8;

/// Bounds the allocation that a corrupt edge count can cause.
const MAX_RESERVED_COUNT: usize = 1 << 16;

/// Returns the logical size of an `entry` of the outgoing table.
pub(crate) fn count_logical_bytes(entry: &Entry) -> u64 {
    (entry.key.len().saturating_sub(KEY_TERMINATOR_BYTES) + entry.value.len()) as u64
}

impl Edge {
    pub(crate) fn get_logical_bytes(&self) -> u64 {
        let field_bytes = if self.fields == EMPTY_FIELDS { 0 } else { self.fields.len() };
        (self.source.len() + self.label.len() + self.target.len() + field_bytes) as u64
    }
}

/// Returns the outgoing and incoming tables of a memory part with these distinct `edges`.
pub(crate) fn encode_tables(edges: &[&Edge]) -> [MemoryTable; 2] {
    let mut numbers = vec![0; edges.len()];
    let byte_count = edges.iter().map(|edge| edge.get_logical_bytes() as usize).sum::<usize>()
        + (edges.len() + 4) * TYPICAL_ENTRY_OVERHEAD_BYTES;
    let mut keys = Vec::with_capacity(byte_count);
    let (mut key_ends, mut value) = (vec![0; edges.len() + 1], Vec::new());
    [Direction::Outgoing, Direction::Incoming].map(|direction| {
        // Sorting encoded keys that lie side by side is faster than comparing the edges.
        keys.clear();
        for (edge, key_end) in edges.iter().zip(&mut key_ends[1..]) {
            append_components(&mut keys, &edge.get_sort_key(direction));
            *key_end = keys.len();
        }
        let get_key = |index: usize| &keys[key_ends[index]..key_ends[index + 1]];
        let mut entries =
            Vec::from_iter((0..edges.len()).map(|index| (load_key_head(get_key(index)), index)));
        entries.sort_unstable_by_key(|(head, _)| *head);
        for group in entries.chunk_by_mut(|left, right| left.0 == right.0) {
            group.sort_unstable_by(|left, right| compare_keys(get_key(left.1), get_key(right.1)));
        }
        let mut table = TableEncoder::new(direction.get_section_id(), edges.len(), byte_count);
        for (ordinal, (_, index)) in (0..).zip(entries) {
            let key = get_key(index);
            let fields =
                if edges[index].fields == EMPTY_FIELDS { &[][..] } else { &edges[index].fields };
            if direction == Direction::Outgoing {
                numbers[index] = ordinal;
                table.add_entry(key, fields);
            } else {
                encode_incoming_value(&mut value, numbers[index], fields);
                table.add_entry(key, &value);
            }
        }
        table.finish_table()
    })
}

/// Returns the leading bytes of `key` as an integer, which never orders two keys the wrong way round.
fn load_key_head(key: &[u8]) -> u128 {
    u128::from_be_bytes(key.first_chunk().copied().unwrap_or_else(|| {
        let mut padded = [0; _];
        padded[..key.len()].copy_from_slice(key);
        padded
    }))
}

/// Writes the live edges of `inputs` in one direction and records them in `maps` and `summary`.
/// The outgoing direction comes first, because it assigns the new edge numbers. It returns their part
/// of the size section.
#[lantern_runtime::boxed_future]
pub(crate) async fn merge_edges(
    inputs: &[BuildInput],
    direction: Direction,
    maps: &mut OrdinalMaps,
    summary: &mut PartSummary,
    table: &mut TableWriter<'_>,
    options: ReadOptions,
) -> Result<Vec<u8>, RunError> {
    let mut merger = TableMerger::open(inputs, direction.get_section_id(), options).await?;
    let count_edges = |input: &BuildInput| input.data.get_summary().edge_count as usize;
    let mut new_ordinals = Vec::from_iter(
        inputs.iter().map(|input| Vec::with_capacity(count_edges(input).min(MAX_RESERVED_COUNT))),
    );
    let (mut value, mut entry_sizes) = (Vec::new(), Vec::new());
    while let Some((input_index, entry)) = merger.get_entry() {
        let new_ordinal = if direction == Direction::Incoming {
            let new_numbers = &maps.outgoing_edges[input_index];
            let (number, fields) = decode_value(direction, &entry, new_numbers.len() as u32)
                .map_err(|cause| merger.report_corruption(input_index, cause))?;
            match new_numbers[number as usize] {
                DEAD_ORDINAL => DEAD_ORDINAL,
                new_number => {
                    encode_incoming_value(&mut value, new_number, fields);
                    table.add_entry(entry.key, &value).await?
                }
            }
        } else if inputs[input_index].dead_edges.outgoing.contains(entry.ordinal) {
            DEAD_ORDINAL
        } else {
            summary.add_edge(entry.value);
            summary.logical_size.edge_bytes += count_logical_bytes(&entry);
            write_varint(&mut entry_sizes, count_logical_bytes(&entry));
            table.add_entry(entry.key, entry.value).await?
        };
        new_ordinals[input_index].push(new_ordinal);
        merger.advance().await?;
    }
    match direction {
        Direction::Outgoing => maps.outgoing_edges = new_ordinals,
        Direction::Incoming => maps.incoming_edges = new_ordinals,
    }
    Ok(entry_sizes)
}
