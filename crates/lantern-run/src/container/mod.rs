//! The run container: checksummed blocks, and a header that locates them.
//!
//! ```text
//! object = magic:"LRUN" version:u32 block*
//! block  = payload checksum:u32
//! header = a block with the location of each section header, the last one of the last object
//! ```
//!
//! A block address is an offset into the concatenation of all the run's blocks, so sections need
//! not know how the run was divided into objects.

mod block;
mod header;
mod reference;
mod run;
mod stream;
mod verify;
mod writer;

pub use block::{BLOCK_OVERHEAD_BYTES, BlockAddress, BlockList};
pub use header::{Section, SectionId};
pub use reference::RunReference;
pub use run::{QUERY_READ_OPTIONS, Run, RunStore};
pub use stream::BlockStream;
pub(crate) use stream::count_blocks_within;
pub use verify::{strip_object_prefix, verify_run};
pub use writer::{Destination, RunWriter};

/// The magic number and the format version.
const OBJECT_PREFIX: &[u8; 8] = b"LRUN\x02\0\0\0";
