//! The run header: one directory for each section.

use std::any::Any;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use lantern_index::codec::{DecodeError, Reader, write_bytes};

use super::BlockAddress;

/// The sections of a run, in the order in which the header lists them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SectionId {
    Keys,
    Rows,
    OutgoingEdges,
    IncomingEdges,
    Requests,
    Attribute,
    Text,
    Vector,
    /// Older runs end their header before this section, and older readers ignore it.
    Sizes,
    Words,
    VectorNorms,
    /// Only release 0.4.0 writes and reads this section.
    VectorAlignments,
    VectorExtents,
    VectorGaps,
    VectorRows,
}

pub(super) const SECTION_COUNT: usize = SectionId::VectorRows as usize + 1;

/// The decoded header of a section, which a run keeps until it is closed.
pub trait Section: Any + Send + Sync {
    /// Decodes what the section's `build_section` returned. The result may hold slices of `header`.
    fn decode(header: Bytes) -> Result<Self, DecodeError>
    where
        Self: Sized;

    /// Returns the heap memory held now, other than slices of `header`.
    fn get_memory_bytes(&self) -> usize;
}

/// Where the header of a section is.
#[derive(Clone)]
pub(super) enum SectionLocation {
    Inline(Bytes),
    /// A large header that a search does not need has its own block, to keep a cold search from
    /// reading it.
    Block(BlockAddress),
}

impl Default for SectionLocation {
    fn default() -> Self {
        Self::Inline(Bytes::new())
    }
}

pub(super) type SectionLocations = [SectionLocation; SECTION_COUNT];

pub(super) fn encode_header(locations: &SectionLocations, output: &mut Vec<u8>) {
    let mut locations = &locations[..];
    while let [others @ .., SectionLocation::Inline(header)] = locations
        && header.is_empty()
        && others.len() >= SectionId::VectorNorms as usize
    {
        locations = others;
    }
    for location in locations {
        match location {
            SectionLocation::Inline(header) => {
                output.push(0);
                write_bytes(output, header);
            }
            SectionLocation::Block(address) => {
                output.push(1);
                address.encode(output);
            }
        }
    }
}

/// The header of an open run, with the sections that have been decoded so far.
pub(super) struct RunHeader {
    pub locations: SectionLocations,
    pub sections: [OnceLock<Arc<dyn Section>>; SECTION_COUNT],
    byte_count: usize,
}

impl RunHeader {
    pub fn decode(block: &[u8]) -> Result<Self, DecodeError> {
        // `block` may be a slice of a whole cached object, which an open run must not keep alive.
        let block = Bytes::copy_from_slice(block);
        let mut reader = Reader::new(&block);
        let mut locations = SectionLocations::default();
        for (index, location) in locations.iter_mut().enumerate() {
            if index >= SectionId::Sizes as usize && reader.is_empty() {
                break;
            }
            *location = match reader.read_u8()? {
                0 => SectionLocation::Inline(block.slice_ref(reader.read_bytes()?)),
                1 => SectionLocation::Block(BlockAddress::decode(&mut reader)?),
                _ => return Err(DecodeError("unknown section location in the run header")),
            };
        }
        Ok(Self { locations, sections: Default::default(), byte_count: block.len() })
    }

    pub fn get_memory_bytes(&self) -> usize {
        let sections = self.sections.iter().filter_map(OnceLock::get);
        let section_bytes: usize = sections.map(|section| section.get_memory_bytes()).sum();
        size_of::<Self>() + self.byte_count + section_bytes
    }
}
