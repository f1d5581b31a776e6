//! Writes the two edge tables.

use bytes::Bytes;
use lantern_cache::ReadOptions;
use lantern_index::edge::append_components;
use lantern_index::table::BlockBuilder;

use super::{Direction, EMPTY_FIELDS, Edge, decode_value, encode_incoming_value};
use crate::table::{TableMerger, TableWriter};
use crate::{BuildInput, DEAD_ORDINAL, OrdinalMaps, RunError};

/// Returns the outgoing and incoming tables of a memory part with these distinct `edges`.
pub(crate) fn encode_tables(mut edges: Vec<&Edge>) -> [Bytes; 2] {
    edges.sort_unstable_by_key(|edge| edge.get_sort_key(Direction::Outgoing));
    let mut numbered: Vec<(u32, &Edge)> = (0..).zip(edges).collect();
    let (mut key, mut value) = (Vec::new(), Vec::new());
    let mut block = BlockBuilder::default();
    [Direction::Outgoing, Direction::Incoming].map(|direction| {
        numbered.sort_unstable_by_key(|(_, edge)| edge.get_sort_key(direction));
        block.clear();
        for (number, edge) in &numbered {
            key.clear();
            append_components(&mut key, &edge.get_sort_key(direction));
            let fields = if edge.fields == EMPTY_FIELDS { &[][..] } else { &edge.fields };
            if direction == Direction::Outgoing {
                block.add_entry(&key, fields);
            } else {
                encode_incoming_value(&mut value, *number, fields);
                block.add_entry(&key, &value);
            }
        }
        Bytes::copy_from_slice(block.finish_block())
    })
}

/// Writes the live edges of `inputs` in one direction and records their ordinal maps. The
/// outgoing direction comes first, because it assigns the new edge numbers.
pub(crate) async fn merge_edges(
    inputs: &[BuildInput],
    direction: Direction,
    maps: &mut OrdinalMaps,
    table: &mut TableWriter<'_>,
    options: ReadOptions,
) -> Result<(), RunError> {
    let mut merger = TableMerger::open(inputs, direction.get_section_id(), options).await?;
    let mut new_ordinals = vec![Vec::new(); inputs.len()];
    let mut value = Vec::new();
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
            table.add_entry(entry.key, entry.value).await?
        };
        new_ordinals[input_index].push(new_ordinal);
        merger.advance().await?;
    }
    match direction {
        Direction::Outgoing => maps.outgoing_edges = new_ordinals,
        Direction::Incoming => maps.incoming_edges = new_ordinals,
    }
    Ok(())
}
