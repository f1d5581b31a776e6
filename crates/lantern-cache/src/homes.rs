//! Blocks that another node caches: reading them from that *home*, and serving them as one.
//!
//! A home is trusted no more than the local disk. It sends blocks as they are stored, and the
//! requester verifies each against its object and offset. An object without a checksum seed
//! cannot be verified that way, and so has no home. Warming copies whole ranges from a tenant's former
//! owner to the disk, where each read verifies them in the same way.

use std::{
    io,
    ops::Range,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use lantern_bucket::Priority;
use tokio::{sync::oneshot, time::timeout};

use crate::{BlockRange, Cache, CacheError, ObjectHandle, disk_queue::ThreadUse};

/// The bucket is also asked if a home has not replied after this delay. With a shorter one, a
/// shortage of CPU time would also exhaust the bucket's read limit.
const QUERY_HEDGE_DELAY: Duration = Duration::from_millis(100);

/// A home serves merges after queries, and no client waits for them.
const BACKGROUND_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// The hedge delay grows by the transfer time at this rate, a tenth of a slow link.
const MIN_BYTES_PER_SECOND: f64 = 20e6;

/// A home learns of an object only from the next checkpoint. So the node that built it keeps the
/// newest such objects, in this fraction of its cache, which warming leaves free.
const MAX_REMOTE_OBJECT_PERCENT: u64 = 5;

/// The other nodes that cache payload for this one.
pub trait CacheHomes: Send + Sync {
    /// Returns whether the object with `key` has an available home on another node.
    fn has_remote_home(&self, key: &str) -> bool;

    /// Returns whether another node caches the index of the object with `key`, and is its home.
    fn has_remote_index(&self, key: &str) -> bool;

    /// Asks the home of `object` for the concatenation of the stored blocks at `ranges`. The sender
    /// is dropped if there is no home, or if it fails or lacks one of them.
    fn request_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        priority: Priority,
    ) -> oneshot::Receiver<Bytes>;

    /// Asks the node that the tenant of `object` is leaving for the bytes at `range`. The sender is dropped
    /// if there is no such node, or if it fails or lacks some of them.
    fn request_range(&self, object: &ObjectHandle, range: Range<u64>) -> oneshot::Receiver<Bytes>;
}

impl Cache {
    /// Makes misses ask `homes` before the bucket. Only the first call has an effect.
    pub fn set_homes(&self, homes: Arc<dyn CacheHomes>) {
        self.0.homes.get_or_init(|| homes);
    }

    /// Returns the offset from which another node caches `object`, if one does.
    pub(crate) fn find_remote_offset(&self, object: &ObjectHandle) -> Option<u64> {
        let offset = object.find_verifiable_payload()?;
        self.0.homes.get()?.has_remote_home(&object.key).then_some(offset)
    }

    pub(crate) fn has_remote_index(&self, object: &ObjectHandle) -> bool {
        self.0.homes.get().is_some_and(|homes| homes.has_remote_index(&object.key))
    }

    /// Frees space for the new `object`, if its payload has a home on another node.
    pub(crate) async fn limit_remote_objects(&self, object: &ObjectHandle) {
        if self.find_remote_offset(object).is_none() {
            return;
        }
        let expired_objects: Vec<_> = {
            let mut objects = self.0.remote_objects.lock();
            let max_bytes = self.get_capacity() / 100 * MAX_REMOTE_OBJECT_PERCENT;
            let mut byte_count = object.size;
            let last_expired_index = objects.iter().rposition(|older| {
                byte_count += older.size;
                byte_count > max_bytes
            });
            objects.push_back(object.clone());
            objects.drain(..last_expired_index.map_or(0, |index| index + 1)).collect()
        };
        for object in expired_objects {
            if let Some(offset) = self.find_remote_offset(&object) {
                self.run_on_disk(move |disk| disk.truncate_object(&object.key, offset)).await;
            }
        }
    }

    /// Returns the verified payloads of the sorted `ranges`, from their home or from the bucket.
    pub(crate) async fn fetch_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        priority: Priority,
    ) -> Result<Vec<Bytes>, CacheError> {
        let mut home_read = pin!(self.read_from_home(object, ranges, priority).fuse());
        let delay =
            if priority <= Priority::Query { QUERY_HEDGE_DELAY } else { BACKGROUND_HEDGE_DELAY };
        let transfer_seconds = BlockRange::sum_lengths(ranges) as f64 / MIN_BYTES_PER_SECOND;
        let delay = delay + Duration::from_secs_f64(transfer_seconds);
        if let Ok(Some(payloads)) = timeout(delay, &mut home_read).await {
            return Ok(payloads);
        }
        tokio::select! {
            biased;
            Some(payloads) = home_read => Ok(payloads),
            result = self.download_blocks(object, ranges, priority) => result,
        }
    }

    /// Returns the unverified bytes at `range`. Warming asks the tenant's former owner before the bucket.
    pub(crate) async fn fetch_range(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, CacheError> {
        if priority == Priority::Warming
            && object.checksum_seed.is_some()
            && let Some(homes) = self.0.homes.get()
            && let Ok(bytes) = homes.request_range(object, range.clone()).await
            && bytes.len() as u64 == range.end - range.start
        {
            return Ok(bytes);
        }
        self.get_exact_range(object, range, priority).await
    }

    /// Answers [`CacheHomes::request_range`], or returns `None` if a part of `range` is not cached.
    pub async fn read_stored_range(
        &self,
        object: ObjectHandle,
        range: Range<u64>,
    ) -> Option<Bytes> {
        if range.is_empty() || range.end > object.size {
            return None;
        }
        let (cache, handle) = (self.clone(), object.clone());
        let read = move || cache.read_local_range(&handle, range, true);
        let result = self.0.disk_reads.try_operation(ThreadUse::Exclusive, read).await.ok()?;
        result.inspect_err(|error| self.discard_local_copy(&object, error)).ok()?
    }

    async fn read_from_home(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        priority: Priority,
    ) -> Option<Vec<Bytes>> {
        object.checksum_seed?;
        let blocks = self.0.homes.get()?.request_blocks(object, ranges, priority).await.ok()?;
        let Some(payloads) = object.verify_blocks(ranges, blocks) else {
            let error_count = self.0.home_error_count.fetch_add(1, Relaxed) + 1;
            if error_count.is_power_of_two() {
                tracing::warn!(key = ?object.key, error_count, "a cache home sent a corrupt block");
            }
            return None;
        };
        self.0.home_hit_count.fetch_add(ranges.len() as u64, Relaxed);
        Some(payloads)
    }

    /// Answers [`CacheHomes::request_blocks`] with chunks to concatenate, or with `None` if a block
    /// is not cached. It never reads the bucket, so the requester learns of a miss at once.
    pub async fn read_stored_blocks(
        &self,
        object: ObjectHandle,
        ranges: Vec<BlockRange>,
    ) -> Option<Vec<Bytes>> {
        let result = match self.read_local_blocks(&object, &ranges, false) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                let (cache, object) = (self.clone(), object.clone());
                let read = move || cache.read_local_blocks(&object, &ranges, true);
                self.0.disk_reads.try_operation(ThreadUse::Exclusive, read).await.ok()?
            }
            result => result,
        };
        result.inspect_err(|error| self.discard_local_copy(&object, error)).ok()?
    }

    /// Like [`Self::read_stored_blocks`] for each of `requests`, but on one blocking thread. The calling thread
    /// makes no system call on the disk, so it may be an I/O thread. `record_cpu_time` gets the time of the
    /// reads, without the wait for the device.
    pub async fn read_stored_batch(
        &self,
        requests: Vec<(ObjectHandle, Vec<BlockRange>)>,
        record_cpu_time: impl FnOnce(Duration) + Send + 'static,
    ) -> Vec<Option<Vec<Bytes>>> {
        let (cache, request_count) = (self.clone(), requests.len());
        let read_batch = move || {
            let start_time = cache.0.runtime.now();
            let results = Vec::from_iter(
                requests
                    .iter()
                    .map(|(object, ranges)| cache.read_local_blocks(object, ranges, false)),
            );
            record_cpu_time(cache.0.runtime.measure_poll(start_time));
            let finish_read = |((object, ranges), result): ((_, Vec<_>), io::Result<_>)| {
                let result = result.or_else(|error| match error.kind() {
                    io::ErrorKind::WouldBlock => cache.read_local_blocks(&object, &ranges, true),
                    _ => Err(error),
                });
                (object, result)
            };
            Vec::from_iter(requests.into_iter().zip(results).map(finish_read))
        };
        let Ok(results) = self.0.disk_reads.try_operation(ThreadUse::Exclusive, read_batch).await
        else {
            return vec![None; request_count];
        };
        let accept_result = |(object, result): (_, io::Result<_>)| {
            result.inspect_err(|error| self.discard_local_copy(&object, error)).ok()?
        };
        results.into_iter().map(accept_result).collect()
    }

    /// The home also verifies the blocks, because only it can replace a corrupt copy.
    fn read_local_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        may_block: bool,
    ) -> io::Result<Option<Vec<Bytes>>> {
        if ranges.iter().any(|range| range.to_byte_range().end > object.size) {
            return Ok(None);
        }
        let spans = || ranges.chunk_by(|left, right| left.to_byte_range().end == right.offset);
        let read_span = |span: &[BlockRange]| {
            let range = span[0].offset..span[0].offset + BlockRange::sum_lengths(span);
            self.read_local_range(object, range, may_block)
        };
        // A read that would block starts its I/O, so trying all spans lets the device read them in parallel.
        let (results, mut chunks) = (Vec::from_iter(spans().map(read_span)), Vec::new());
        for (span, result) in spans().zip(results) {
            let Some(chunk) = result? else {
                return Ok(None);
            };
            (object.verify_blocks(span, chunk.clone()))
                .ok_or_else(|| io::Error::other("checksum mismatch"))?;
            chunks.push(chunk);
        }
        self.0.served_block_count.fetch_add(ranges.len() as u64, Relaxed);
        Ok(Some(chunks))
    }
}

impl ObjectHandle {
    /// Returns whether the byte at `offset` is payload, and not part of an index.
    pub fn is_payload(&self, offset: u64) -> bool {
        self.payload_offset.is_some_and(|start| offset >= start)
    }

    /// Returns the offset of the payload, if there is one whose checksums prove object and offset.
    fn find_verifiable_payload(&self) -> Option<u64> {
        self.checksum_seed.and(self.payload_offset).filter(|offset| *offset < self.size)
    }

    /// Returns the payloads of `blocks`, or `None` unless they are exactly the blocks at `ranges`.
    fn verify_blocks(&self, ranges: &[BlockRange], mut blocks: Bytes) -> Option<Vec<Bytes>> {
        if blocks.len() as u64 != BlockRange::sum_lengths(ranges) {
            return None;
        }
        let verify_next = |range: &BlockRange| {
            self.verify_block(range.offset, blocks.split_to(range.length as usize))
        };
        ranges.iter().map(verify_next).collect()
    }
}
