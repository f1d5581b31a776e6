//! Edges, stored in two tables: one sorted by source and one by target.
//!
//! An edge's *number* is its ordinal in the outgoing table. Incoming entries hold that number, so
//! one bitmap says which edges are dead in both directions.
//!
//! ```text
//! outgoing: (source, label, target) to fields
//! incoming: (target, label, source) to number:varint fields
//! ```
//!
//! The empty object is stored as no bytes.

mod build;
mod delete;
mod lists;
mod pattern;
mod scan;

use bytes::Bytes;
use compact_str::CompactString;
use lantern_index::codec::{DecodeError, Reader, write_varint};

pub(crate) use build::{count_logical_bytes, encode_tables, merge_edges};
pub use delete::DeadEdges;
pub use lists::{EdgeEvaluator, EdgeListBatch};
pub use pattern::{EdgePattern, EdgePatternSet};
pub use scan::{EdgeScan, EdgeScanner};

use crate::SectionId;
use crate::table::Entry;

const EMPTY_FIELDS: &[u8] = b"{}";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Edge {
    pub source: CompactString,
    pub label: CompactString,
    pub target: CompactString,
    /// A compact JSON object.
    pub fields: Bytes,
}

impl Edge {
    /// Returns (node, label, neighbor): the order of edges in a scan in `direction`.
    #[inline]
    pub fn get_sort_key(&self, direction: Direction) -> [&str; 3] {
        match direction {
            Direction::Outgoing => [&self.source, &self.label, &self.target],
            Direction::Incoming => [&self.target, &self.label, &self.source],
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Direction {
    Outgoing,
    Incoming,
}

impl Direction {
    /// Converts (node, label, neighbor) to (source, label, target).
    fn to_triple(self, [node, label, neighbor]: [&str; 3]) -> [&str; 3] {
        match self {
            Self::Outgoing => [node, label, neighbor],
            Self::Incoming => [neighbor, label, node],
        }
    }

    pub(crate) fn get_section_id(self) -> SectionId {
        match self {
            Self::Outgoing => SectionId::OutgoingEdges,
            Self::Incoming => SectionId::IncomingEdges,
        }
    }
}

/// Returns the number and the stored fields of the edge in `entry`.
fn decode_value<'a>(
    direction: Direction,
    entry: &Entry<'a>,
    edge_count: u32,
) -> Result<(u32, &'a [u8]), DecodeError> {
    let mut reader = Reader::new(entry.value);
    let number = match direction {
        Direction::Outgoing => entry.ordinal,
        Direction::Incoming => reader.read_varint_u32()?,
    };
    if number >= edge_count {
        return Err(DecodeError("edge number exceeds the edge count"));
    }
    Ok((number, reader.get_remaining()))
}

fn encode_incoming_value(buffer: &mut Vec<u8>, number: u32, stored_fields: &[u8]) {
    buffer.clear();
    write_varint(buffer, number.into());
    buffer.extend_from_slice(stored_fields);
}
