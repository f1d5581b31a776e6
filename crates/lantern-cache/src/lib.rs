//! Memory and disk cache for checksummed blocks of immutable objects.
//!
//! A read tries memory, the local disk, the object's cache home and then the bucket. A block's
//! checksum is verified unless it comes from memory, so a full, stale or corrupt disk or home costs
//! time but never changes an answer. Keys are never reused, so nothing is ever invalidated.

mod block;
mod blocking_batch;
mod cache;
mod disk;
mod disk_queue;
mod fetch;
mod homes;
mod mask;
mod memory;
mod object;
mod read;
mod resident;
mod retention;
mod shard;
mod writeback;

pub use block::{
    BLOCK_TRAILER_SIZE, BlockRange, append_block, apply_checksum_seed, finish_block, verify_block,
};
pub use cache::{Cache, CacheMetrics, CacheOptions, ReadOptions};
pub use homes::CacheHomes;
pub use object::{CacheError, ObjectHandle, StoredObject};
pub use read::BlockSlot;
pub use resident::{ResidentGuard, ResidentTable, Retention};
pub use retention::RetainedRanges;
