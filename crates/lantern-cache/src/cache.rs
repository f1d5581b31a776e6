#![allow(unused)]
use crate::{BlockRange, CacheError, ObjectHandle};
use bytes::Bytes;
use lantern_bucket::{Bucket, Payload, Priority};
use lantern_runtime::Runtime;
use std::path::PathBuf;

/// The limits of a [`Cache`].
#[derive(Clone, Debug)]
pub struct CacheOptions {
    /// The maximum number of bytes kept in memory.
    pub memory_limit: u64,
    /// The directory of the disk tier, or `None` to cache in memory only.
    pub directory: Option<PathBuf>,
    /// The maximum number of bytes kept in `directory`.
    pub disk_limit: u64,
}

impl Default for CacheOptions {
    fn default() -> Self {
        Self { memory_limit: 256 << 20, directory: None, disk_limit: 10 << 30 }
    }
}

/// How a read treats misses.
#[derive(Clone, Copy, Debug)]
pub struct ReadOptions {
    pub priority: Priority,
    /// Whether the blocks enter the memory tier. Turn it off for blocks that are read once.
    pub retain_in_memory: bool,
}

/// Counters since the cache was created, and its present size.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CacheMetrics {
    pub memory_hit_count: u64,
    pub disk_hit_count: u64,
    /// Blocks that had to come from the bucket.
    pub miss_count: u64,
    /// Failed disk reads and writes, and blocks on disk with a wrong checksum.
    pub disk_error_count: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// A handle to the cache of one process.
#[derive(Clone)]
pub struct Cache;

impl Cache {
    /// Creates a cache. If the directory is unusable, it logs a warning and works without it.
    pub fn new(bucket: Bucket, runtime: Runtime, options: CacheOptions) -> Self {
        unimplemented!()
    }
    /// Returns the bucket behind the cache.
    pub fn get_bucket(&self) -> &Bucket {
        unimplemented!()
    }
    /// Returns the payload of a block if it is in memory, without I/O or allocation.
    pub fn get_resident_block(&self, object: &ObjectHandle, range: BlockRange) -> Option<Bytes> {
        unimplemented!()
    }
    /// Returns the verified payload of one block.
    pub async fn read_block(
        &self,
        object: &ObjectHandle,
        range: BlockRange,
        options: ReadOptions,
    ) -> Result<Bytes, CacheError> {
        unimplemented!()
    }
    /// Returns the verified payloads of `ranges` in the same order, after at most one round trip.
    pub async fn read_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        options: ReadOptions,
    ) -> Result<Vec<Bytes>, CacheError> {
        unimplemented!()
    }
    /// Caches an object that this process has built, so that it is never downloaded.
    pub async fn insert_object(&self, object: &ObjectHandle, payload: impl Into<Payload>) {
        unimplemented!()
    }
    /// Downloads the parts of an object that are not cached yet.
    pub async fn prefetch_object(
        &self,
        object: &ObjectHandle,
        priority: Priority,
    ) -> Result<(), CacheError> {
        unimplemented!()
    }
    /// Removes an object from both tiers.
    pub async fn remove_object(&self, key: &str) {
        unimplemented!()
    }
    /// Removes every object whose key starts with `prefix` from both tiers.
    pub async fn remove_prefix(&self, prefix: &str) {
        unimplemented!()
    }
    /// Returns the counters and the present size.
    pub fn get_metrics(&self) -> CacheMetrics {
        unimplemented!()
    }
}
