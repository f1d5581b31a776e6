//! The cache handle: creation, write-through, prefetch and removal.

use std::{
    collections::{BTreeSet, VecDeque},
    io,
    ops::Range,
    path::PathBuf,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, TryStreamExt, future::OptionFuture, stream};
use lantern_bucket::{Bucket, Payload, Priority};
use lantern_runtime::Runtime;
use lantern_scheduler::Counter;
use parking_lot::{Mutex, RwLock};

use crate::{
    BlockRange, CacheError, CacheHomes, ObjectHandle, StoredObject,
    disk::{DiskTier, FreeBytesReader, PAGE_SIZE, WriteSource, read_free_bytes},
    disk_queue::{DiskQueue, OPERATION_TIMEOUT, ThreadUse},
    fetch::{Downloads, MAX_COALESCED_SIZE, MAX_WHOLE_OBJECT_SIZE},
    memory::MemoryTier,
    retention::WriterRanges,
    writeback::{WRITEBACK_DELAY, Writeback, write_dirty_pages},
};

/// The number of concurrent GETs of one prefetch.
const PREFETCH_CONCURRENCY: usize = 8;

/// A disk on which this many writes in a row have failed is full or broken.
const MAX_FAILED_WRITE_COUNT: u64 = 8;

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
    /// Blocks read from cache homes.
    pub home_hit_count: u64,
    /// Replies of cache homes that failed verification.
    pub home_error_count: u64,
    /// Blocks sent to other nodes as their cache home.
    pub served_block_count: u64,
    /// Blocks that had to come from the bucket.
    pub miss_count: u64,
    /// Failed disk reads and writes, and blocks on disk with a wrong checksum.
    pub disk_error_count: u64,
    pub memory_bytes: u64,
    pub disk_bytes: u64,
}

/// A handle to the cache of one process.
#[derive(Clone)]
pub struct Cache(pub(crate) Arc<CacheState>);

pub(crate) struct CacheState {
    pub(crate) bucket: Bucket,
    pub(crate) runtime: Runtime,
    pub(crate) downloads: Mutex<Downloads>,
    pub(crate) memory: Arc<MemoryTier>,
    pub(crate) disk: Option<DiskTier>,
    pub(crate) disk_reads: Arc<DiskQueue>,
    /// Separate from `disk_reads`, so that slow writes leave the cached data readable.
    disk_writes: Arc<DiskQueue>,
    /// A simulated runtime has none, since it has no threads.
    writeback: Option<Writeback>,
    pub(crate) homes: OnceLock<Arc<dyn CacheHomes>>,
    /// The objects built here that have a home on another node, oldest first.
    pub(crate) remote_objects: Mutex<VecDeque<ObjectHandle>>,
    /// The objects that merges have uploaded since the last call of `take_merge_outputs`.
    merge_outputs: Mutex<Vec<ObjectHandle>>,
    pub(crate) writer_ranges: RwLock<WriterRanges>,
    pub(crate) home_hit_count: AtomicU64,
    pub(crate) home_error_count: AtomicU64,
    pub(crate) served_block_count: AtomicU64,
    pub(crate) disk_hit_count: AtomicU64,
    pub(crate) miss_count: AtomicU64,
    disk_error_count: AtomicU64,
    /// Failed disk writes since the last successful one.
    failed_write_count: AtomicU64,
}

impl Cache {
    /// Creates a cache. If the directory is unusable or hangs, it counts an error, and works without it until
    /// a write succeeds.
    pub fn new(bucket: Bucket, runtime: Runtime, options: CacheOptions) -> Self {
        // A simulation must not depend on the free space of its machine.
        let read_free_bytes: FreeBytesReader =
            if runtime.is_simulated() { |_| None } else { read_free_bytes };
        let disk = options.directory.as_ref().map(|directory| {
            DiskTier::new(directory.join("objects"), options.disk_limit, read_free_bytes)
        });
        let writeback = disk.as_ref().filter(|_| !runtime.is_simulated()).and_then(|_| {
            Writeback::start(&runtime, WRITEBACK_DELAY, write_dirty_pages)
                .inspect_err(|error| tracing::warn!(%error, "the writeback thread did not start"))
                .ok()
        });
        let cache = Self(Arc::new(CacheState {
            writeback,
            bucket,
            disk_reads: DiskQueue::new(&runtime),
            disk_writes: DiskQueue::new(&runtime),
            runtime,
            downloads: Mutex::default(),
            memory: MemoryTier::new(options.memory_limit).into(),
            disk,
            homes: OnceLock::new(),
            remote_objects: Mutex::default(),
            merge_outputs: Mutex::default(),
            writer_ranges: RwLock::default(),
            home_hit_count: AtomicU64::new(0),
            home_error_count: AtomicU64::new(0),
            served_block_count: AtomicU64::new(0),
            disk_hit_count: AtomicU64::new(0),
            miss_count: AtomicU64::new(0),
            disk_error_count: AtomicU64::new(0),
            failed_write_count: AtomicU64::new(0),
        }));
        if let Err(error) = cache.adopt_directory() {
            tracing::warn!(directory = ?options.directory, %error, "the disk cache is unusable");
            cache.0.disk_error_count.store(1, Relaxed);
            cache.0.failed_write_count.store(MAX_FAILED_WRITE_COUNT, Relaxed);
        }
        cache
    }

    /// Adopts the files of earlier processes. It blocks for up to [`OPERATION_TIMEOUT`], after which the
    /// adoption continues in the background.
    fn adopt_directory(&self) -> io::Result<()> {
        if self.0.disk.is_none() {
            return Ok(());
        }
        let (cache, (sender, receiver)) = (self.clone(), std::sync::mpsc::channel());
        drop(self.0.disk_writes.start_operation(ThreadUse::Exclusive, move || {
            _ = sender.send(cache.0.disk.iter().try_for_each(|disk| {
                disk.recover_directory()?;
                match disk.has_pending_removals() {
                    true => Err(io::Error::other("a file cannot be removed")),
                    false => Ok(()),
                }
            }));
        }));
        receiver
            .recv_timeout(OPERATION_TIMEOUT)
            .map_err(|error| io::Error::new(io::ErrorKind::TimedOut, error))?
    }

    /// Returns the bucket behind the cache.
    pub fn get_bucket(&self) -> &Bucket {
        &self.0.bucket
    }

    /// Returns how many bytes the cache can hold at present. A disk that accepts no writes counts
    /// only with its content.
    pub fn get_capacity(&self) -> u64 {
        match &self.0.disk {
            Some(disk) if self.accepts_disk_writes() => disk.get_limit(),
            Some(disk) => disk.get_size().max(self.0.memory.get_capacity()).min(disk.max_limit),
            None => self.0.memory.get_capacity(),
        }
    }

    /// Returns whether a downloaded block is kept on disk.
    pub fn accepts_disk_writes(&self) -> bool {
        self.0.disk.is_some() && self.0.failed_write_count.load(Relaxed) < MAX_FAILED_WRITE_COUNT
    }

    /// Returns the payload of a block if it is in memory, without I/O or allocation.
    pub fn get_resident_block(&self, object: &ObjectHandle, range: BlockRange) -> Option<Bytes> {
        let payload = self.0.memory.get_block(object, range)?;
        self.0.memory.hit_count.fetch_add(1, Relaxed);
        Counter::Blocks.add_count(1);
        Some(payload)
    }

    /// Returns the verified payload of one block.
    pub async fn read_block(
        &self,
        object: &ObjectHandle,
        range: BlockRange,
        options: ReadOptions,
    ) -> Result<Bytes, CacheError> {
        if let Some(payload) = self.get_resident_block(object, range) {
            return Ok(payload);
        }
        Ok(Box::pin(self.read_blocks(object, &[range], options)).await?.swap_remove(0))
    }

    /// Returns whether a block can be read without a bucket request.
    pub fn is_block_cached(&self, object: &ObjectHandle, range: BlockRange) -> bool {
        self.0.disk.as_ref().is_some_and(|disk| disk.contains(object, &range.to_byte_range()))
            || self.0.memory.contains_block(object, range)
    }

    /// Returns about how many bytes [`Self::prefetch_range`] would download.
    pub fn count_missing_bytes(&self, object: &ObjectHandle, range: Range<u64>) -> u64 {
        if !self.needs_download(object, &range) {
            return 0;
        }
        let pieces = split_range(object, range).filter(|piece| self.needs_download(object, piece));
        pieces.map(|piece| piece.end - piece.start).sum()
    }

    /// Caches an object that this process has built, so that it is never downloaded.
    pub async fn insert_object(&self, object: &ObjectHandle, payload: impl Into<Payload>) {
        let payload = payload.into();
        if payload.get_size() == object.size {
            self.limit_remote_objects(object).await;
            self.write_range(object, 0, payload, WriteSource::Build).await;
        }
    }

    /// Records that a merge has uploaded `object`, so that its readers can cache it before it serves.
    pub fn record_merge_output(&self, object: &ObjectHandle) {
        self.0.merge_outputs.lock().push(object.clone());
    }

    /// Returns the objects that have been recorded since the last call.
    pub fn take_merge_outputs(&self) -> Vec<StoredObject> {
        let create_object = |handle: ObjectHandle| StoredObject {
            index_range: 0..handle.payload_offset.unwrap_or(handle.size),
            handle,
        };
        std::mem::take(&mut *self.0.merge_outputs.lock()).into_iter().map(create_object).collect()
    }

    /// Downloads the parts of an object that are not cached yet and have no home on another node.
    #[lantern_runtime::boxed_future]
    pub async fn prefetch_object(
        &self,
        object: &ObjectHandle,
        priority: Priority,
    ) -> Result<(), CacheError> {
        let end = self.find_remote_offset(object).unwrap_or(object.size);
        let start = object.payload_offset.filter(|_| self.has_remote_index(object)).unwrap_or(0);
        self.prefetch_range(object, start.min(end)..end, priority).await
    }

    /// Downloads the payload of an object in as few GETs as possible, unless it has a home on another node.
    #[lantern_runtime::boxed_future]
    pub async fn prefetch_payload(
        &self,
        object: &ObjectHandle,
        priority: Priority,
    ) -> Result<(), CacheError> {
        let end = self.find_remote_offset(object).unwrap_or(object.size);
        let Some(offset) = object.payload_offset.filter(|&offset| offset < end) else {
            return Ok(());
        };
        let mut downloads = Vec::new();
        for start in (offset / PAGE_SIZE * PAGE_SIZE..end).step_by(MAX_COALESCED_SIZE as usize) {
            downloads.push(self.prefetch_range(
                object,
                start..end.min(start + MAX_COALESCED_SIZE),
                priority,
            ));
        }
        futures::future::try_join_all(downloads).await.map(drop)
    }

    /// Without a writable disk tier, only an object that is small enough to be kept whole in memory
    /// is downloaded.
    fn needs_download(&self, object: &ObjectHandle, range: &Range<u64>) -> bool {
        !self.0.disk.as_ref().is_some_and(|disk| disk.contains(object, range))
            && (self.accepts_disk_writes()
                || (!MAX_WHOLE_OBJECT_SIZE.is_exceeded_by(object.size as usize)
                    && self.0.memory.get_object_size(object) == 0))
    }

    /// Downloads the parts of `range` that are not cached yet.
    #[lantern_runtime::boxed_future]
    pub async fn prefetch_range(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<(), CacheError> {
        let prefetch_piece = |range: Range<u64>| {
            let downloads = (self.needs_download(object, &range))
                .then(|| self.start_downloads(object, std::slice::from_ref(&range), priority));
            async move {
                match downloads {
                    Some(downloads) => downloads[0].read(range).await.map(drop),
                    None => Ok(()),
                }
            }
        };
        let pieces = stream::iter(split_range(object, range));
        pieces.map(prefetch_piece).buffer_unordered(PREFETCH_CONCURRENCY).try_collect().await
    }

    /// Removes an object from the disk tier. Its blocks leave memory by eviction, because finding
    /// them would take a scan of every entry.
    pub async fn remove_object(&self, key: &str) {
        self.0.memory.remove_whole_object(&ObjectHandle::new(key, 0));
        let key = key.to_owned();
        self.run_on_disk(move |disk| disk.remove_object(&key)).await;
    }

    /// Removes every object whose key starts with `prefix` from both tiers.
    pub async fn remove_prefix(&self, prefix: &str) {
        let (cache, prefix) = (self.clone(), prefix.to_owned());
        let disk_prefix = prefix.clone();
        self.run_on_disk(move |disk| disk.remove_prefix(&disk_prefix)).await;
        let remove = move || cache.0.memory.remove_matching(|key| key.starts_with(&prefix));
        self.0.runtime.run_blocking(remove).await;
    }

    /// Returns the key of every object of which either tier holds a part. Scans all entries.
    pub fn list_keys(&self) -> BTreeSet<Arc<str>> {
        let disk_keys = self.0.disk.iter().flat_map(DiskTier::list_keys);
        disk_keys.chain(self.0.memory.iterate_keys()).collect()
    }

    /// Removes all blocks of the objects with `keys` from both tiers. Scans all entries.
    pub async fn remove_objects(&self, keys: BTreeSet<Arc<str>>) {
        self.0.memory.remove_matching(|key| keys.contains(key));
        self.run_on_disk(move |disk| keys.iter().for_each(|key| disk.remove_object(key))).await;
    }

    /// Returns the counters and the present size.
    pub fn get_metrics(&self) -> CacheMetrics {
        CacheMetrics {
            memory_hit_count: self.0.memory.hit_count.load(Relaxed),
            disk_hit_count: self.0.disk_hit_count.load(Relaxed),
            home_hit_count: self.0.home_hit_count.load(Relaxed),
            home_error_count: self.0.home_error_count.load(Relaxed),
            served_block_count: self.0.served_block_count.load(Relaxed),
            miss_count: self.0.miss_count.load(Relaxed),
            disk_error_count: self.0.disk_error_count.load(Relaxed),
            memory_bytes: self.0.memory.get_size(),
            disk_bytes: self.0.disk.as_ref().map_or(0, DiskTier::get_size),
        }
    }

    /// Keeps a downloaded range, unless it would take disk space although another node caches it.
    pub(crate) async fn store_range(&self, object: &ObjectHandle, offset: u64, payload: Payload) {
        if self.0.disk.is_none()
            || self.find_remote_offset(object).is_none_or(|start| offset < start)
        {
            self.write_range(object, offset, payload, WriteSource::Download).await;
        }
    }

    /// Keeps a page-aligned range on disk or, failing that, a whole small object in memory.
    async fn write_range(
        &self,
        object: &ObjectHandle,
        offset: u64,
        payload: Payload,
        source: WriteSource,
    ) {
        if self.0.disk.is_some() {
            let (cache, handle, chunks) = (self.clone(), object.clone(), payload.clone());
            let now = self.0.runtime.now();
            let write = move || {
                cache.0.disk.iter().try_for_each(|disk| {
                    let result = disk.write(&handle, offset, chunks.get_chunks(), source, now);
                    result.inspect_err(|_| disk.remove_object(&handle.key))?;
                    if let Some(writeback) = &cache.0.writeback
                        && let Some(file) = disk.find_descriptor(&handle)
                    {
                        writeback.queue_range(&file, offset..offset + chunks.get_size());
                    }
                    Ok(())
                })
            };
            let result = self.0.disk_writes.try_operation(ThreadUse::Exclusive, write).await;
            let Err(error) = result.flatten() else {
                return self.0.failed_write_count.store(0, Relaxed);
            };
            self.0.failed_write_count.fetch_add(1, Relaxed);
            self.report_disk_error(object, &error);
        }
        if payload.get_size() == object.size
            && !MAX_WHOLE_OBJECT_SIZE.is_exceeded_by(object.size as usize)
        {
            self.0.memory.insert_object(object, payload.to_bytes());
        }
    }

    /// Starts a removal. It is never skipped, since the data may be erased, but the future does not
    /// wait for a hung disk.
    pub(crate) fn run_on_disk(
        &self,
        remove: impl FnOnce(&DiskTier) + Send + 'static,
    ) -> impl Future<Output = ()> {
        let cache = self.clone();
        let operation = move || {
            // A directory that cannot be listed has no file in the tier.
            cache.0.disk.as_ref().filter(|disk| disk.recover_directory().is_ok()).map(remove)
        };
        let removal = self
            .0
            .disk
            .is_some()
            .then(|| self.0.disk_writes.start_operation(ThreadUse::Exclusive, operation));
        OptionFuture::from(removal).map(drop)
    }

    pub(crate) fn report_disk_error(&self, object: &ObjectHandle, error: &io::Error) {
        // A full or broken disk fails every write, so log only a logarithmic number of them.
        let error_count = self.0.disk_error_count.fetch_add(1, Relaxed) + 1;
        if error_count.is_power_of_two() {
            tracing::warn!(key = ?object.key, %error, error_count, "cache copy is unusable");
        }
    }
}

/// Divides `range` into the pieces that one GET each downloads.
fn split_range(
    object: &ObjectHandle,
    range: Range<u64>,
) -> impl Iterator<Item = Range<u64>> + use<> {
    let is_small = !MAX_WHOLE_OBJECT_SIZE.is_exceeded_by(object.size as usize);
    let (step, end) = (if is_small { object.size.max(1) } else { MAX_COALESCED_SIZE }, range.end);
    range.step_by(step as usize).map(move |start| start..end.min(start + step))
}

impl std::fmt::Debug for Cache {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Cache").finish_non_exhaustive()
    }
}
