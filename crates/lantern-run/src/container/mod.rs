//! The run container: checksummed blocks, and a header that locates them.
//!
//! ```text
//! object = magic:"LRUN" version:u32 index_block* payload_block*
//! block  = content checksum:u32
//! header = the last index block, with the location of each section header
//! ```
//!
//! The *index* is what queries rank, filter and traverse with. The *payload* is what they read only
//! for a few rows. A small run is one object with both, and a large one has separate objects.
//!
//! A block address is an offset into the concatenation of all index blocks, or of all payload
//! blocks, so sections need not know how the run was divided into objects.
//!
//! A run may also have *row files*: objects with the rows of one build and nothing else. A merge
//! can pass a row file on to its output, so it outlives the run that wrote it. Each row file of a
//! run has an address range of its own.

mod block;
mod header;
mod reference;
mod resident;
mod run;
mod stream;
mod verify;
mod writer;

pub use block::{BLOCK_OVERHEAD_BYTES, BlockAddress, BlockList};
pub use header::{Section, SectionId};
pub use reference::{ROW_FILE_SUFFIX, RowFile, RunReference, RunReferenceV1};
pub use run::{QUERY_READ_OPTIONS, Run, RunStore};
pub use stream::BlockStream;
pub(crate) use stream::count_blocks_within;
pub use verify::{strip_object_prefix, verify_run};
pub use writer::{Destination, RunWriter};

/// The address of the first payload block.
const PAYLOAD_BASE: u64 = 1 << 48;

/// Returns the address of the first block of a run's row file. A file holds less than 1 TiB.
pub(crate) fn compute_row_file_base(file_index: usize) -> u64 {
    2 * PAYLOAD_BASE + ((file_index as u64) << 40)
}

/// The magic number and the format version.
const OBJECT_PREFIX: &[u8; 8] = b"LRUN\x02\0\0\0";
