//! The read path: memory, then the page cache inline, then the disk, then a home or the bucket.

use std::{io, ops::Range, sync::atomic::Ordering::Relaxed};

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_bucket::Priority;
use lantern_scheduler::Counter;
use lantern_threshold::Threshold;

use crate::{
    BLOCK_TRAILER_SIZE, BlockRange, Cache, CacheError, ObjectHandle, ReadOptions,
    disk_queue::ThreadUse, fetch::resolve_priority,
};

/// Blocks at most this far apart share one disk read. Copying the gap costs less than a system call.
const MAX_SPAN_GAP: Threshold = Threshold::new(4096, 1..=64);

/// Blocks are not added to a disk read beyond this size.
const MAX_SPAN_SIZE: Threshold = Threshold::new(1 << 20, 64..=1024);

/// Nearby blocks that are read from the disk together.
struct Span {
    bytes: Range<u64>,
    /// A range of [`BlockRead::slots`].
    blocks: Range<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum BlockSource {
    /// A local copy that was read without waiting.
    PageCache,
    Other,
}

/// One block of a batched read, and its verified payload once that has been found or loaded.
pub struct BlockSlot<'a> {
    pub object: &'a ObjectHandle,
    pub range: BlockRange,
    pub payload: Option<Bytes>,
    /// Its index in the batch, while [`Cache::load_blocks`] has reordered that.
    batch_index: usize,
}

impl<'a> BlockSlot<'a> {
    pub fn new(object: &'a ObjectHandle, range: BlockRange) -> Self {
        Self { object, range, payload: None, batch_index: 0 }
    }
}

/// The progress of one call of [`Cache::load_blocks`] in one object.
struct BlockRead<'a, 'b> {
    cache: &'a Cache,
    object: &'a ObjectHandle,
    options: ReadOptions,
    /// The blocks that are not in memory, sorted by offset.
    slots: &'a mut [BlockSlot<'b>],
    /// The spans that have to wait for the device.
    blocked_spans: Vec<Span>,
    /// The indexes of the blocks that must come from a home or the bucket.
    missing_indexes: Vec<usize>,
}

impl Cache {
    /// Returns the verified payloads of `ranges` in the same order, after at most one round trip.
    pub async fn read_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        options: ReadOptions,
    ) -> Result<Vec<Bytes>, CacheError> {
        let mut slots = Vec::from_iter(ranges.iter().map(|&range| BlockSlot::new(object, range)));
        self.find_resident_blocks(&mut slots);
        self.load_blocks(&mut slots, options).await?;
        Ok(slots.into_iter().filter_map(|slot| slot.payload).collect())
    }

    /// Fills those of `slots` whose blocks are in memory.
    pub fn find_resident_blocks(&self, slots: &mut [BlockSlot]) {
        let mut hit_count = 0;
        for slot in slots {
            slot.payload = self.0.memory.get_block(slot.object, slot.range);
            hit_count += usize::from(slot.payload.is_some());
        }
        if hit_count > 0 {
            self.0.memory.hit_count.fetch_add(hit_count as u64, Relaxed);
            Counter::Blocks.add_count(hit_count);
        }
    }

    /// Fills all empty `slots` from the disk, a home or the bucket, after at most one round trip.
    pub async fn load_blocks(
        &self,
        slots: &mut [BlockSlot<'_>],
        options: ReadOptions,
    ) -> Result<(), CacheError> {
        let mut empty_count = 0;
        for (index, slot) in slots.iter_mut().enumerate() {
            let BlockSlot { object, range, .. } = *slot;
            if (range.length as usize) < BLOCK_TRAILER_SIZE
                || range.to_byte_range().end > object.size
            {
                return Err(object.report_corruption(range));
            }
            slot.batch_index = index;
            empty_count += usize::from(slot.payload.is_none());
        }
        Counter::Blocks.add_count(empty_count);
        slots.sort_unstable_by_key(|slot| (slot.payload.is_some(), slot.object.id, slot.range));
        let mut unfinished_reads = Vec::new();
        let is_writer = !resolve_priority(options.priority).get_class().is_optional();
        for slots in slots[..empty_count].chunk_by_mut(|a, b| a.object.id == b.object.id) {
            let (object, (blocked_spans, missing_indexes)) = (slots[0].object, Default::default());
            if is_writer {
                self.record_writer_reads(object, slots.iter().map(|slot| slot.range));
            }
            let mut read =
                BlockRead { cache: self, object, options, slots, blocked_spans, missing_indexes };
            read.read_without_blocking();
            if !read.blocked_spans.is_empty() || !read.missing_indexes.is_empty() {
                unfinished_reads.push(read);
            }
        }
        // Boxing the slow paths keeps the future of a hit small.
        if !unfinished_reads.is_empty() {
            let mut futures = Vec::with_capacity(unfinished_reads.len());
            for read in unfinished_reads {
                futures.push(read.finish_read());
            }
            Box::pin(try_join_all(futures)).await?;
        }
        slots.sort_unstable_by_key(|slot| slot.batch_index);
        Ok(())
    }

    /// Returns the verified payloads of the sorted `ranges` from the bucket.
    pub(crate) async fn download_blocks(
        &self,
        object: &ObjectHandle,
        ranges: &[BlockRange],
        priority: Priority,
    ) -> Result<Vec<Bytes>, CacheError> {
        self.0.miss_count.fetch_add(ranges.len() as u64, Relaxed);
        Counter::CacheMisses.add_count(ranges.len());
        let priority = resolve_priority(priority);
        let byte_ranges: Vec<_> = ranges.iter().map(|range| range.to_byte_range()).collect();
        let downloads = self.start_downloads(object, &byte_ranges, priority);
        let mut payloads = Vec::with_capacity(ranges.len());
        for ((block, range), download) in ranges.iter().zip(byte_ranges).zip(downloads) {
            let offset = range.start;
            payloads.push(match object.verify_block(offset, download.read(range.clone()).await?) {
                Some(payload) => payload,
                // A second read tells damage in transit from damage in the bucket.
                None => object
                    .verify_block(offset, self.get_exact_range(object, range, priority).await?)
                    .ok_or_else(|| object.report_corruption(*block))?,
            });
        }
        Ok(payloads)
    }

    pub(crate) fn discard_local_copy(&self, object: &ObjectHandle, error: &io::Error) {
        self.report_disk_error(object, error);
        self.0.memory.remove_whole_object(object);
        let key = object.key.clone();
        drop(self.run_on_disk(move |disk| disk.remove_object(&key)));
    }

    /// Returns unverified bytes from the disk tier or from a whole object in memory.
    pub(crate) fn read_local_range(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        may_block: bool,
    ) -> io::Result<Option<Bytes>> {
        // A simulation must not depend on what the page cache of its machine holds.
        let may_block = may_block || self.0.runtime.is_simulated();
        if let Some(disk) = &self.0.disk
            && let Some(bytes) = disk.read(object, range.clone(), may_block)?
        {
            return Ok(Some(bytes));
        }
        let whole =
            self.0.memory.get_object(object).filter(|bytes| bytes.len() as u64 == object.size);
        Ok(whole.map(|bytes| bytes.slice(range.start as usize..range.end as usize)))
    }
}

impl BlockRead<'_, '_> {
    /// Reads what the page cache holds, and records the spans that have to wait for the device.
    fn read_without_blocking(&mut self) {
        let mut start = 0;
        while start < self.slots.len() {
            let span = self.find_span(start);
            start = span.blocks.end;
            match self.cache.read_local_range(self.object, span.bytes.clone(), false) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    self.blocked_spans.push(span)
                }
                result => self.accept_span(&span, result, BlockSource::PageCache),
            }
        }
    }

    /// Reads the blocks that [`Self::read_without_blocking`] has left.
    async fn finish_read(mut self) -> Result<(), CacheError> {
        let blocked_spans = std::mem::take(&mut self.blocked_spans);
        if !blocked_spans.is_empty() {
            Box::pin(self.read_from_device(blocked_spans)).await;
        }
        if !self.missing_indexes.is_empty() {
            Box::pin(self.fetch_missing_blocks()).await?;
        }
        Ok(())
    }

    /// Returns the longest span that starts at `slots[start]`. A span is either on disk
    /// as a whole or a single block, so a missing block never hides its cached neighbours.
    fn find_span(&self, start: usize) -> Span {
        let get_bytes = |slot: &BlockSlot| slot.range.to_byte_range();
        let mut span = Span { bytes: get_bytes(&self.slots[start]), blocks: start..start + 1 };
        let Some(disk) = &self.cache.0.disk else { return span };
        for next in self.slots[start + 1..].iter().map(get_bytes) {
            let bytes = span.bytes.start..span.bytes.end.max(next.end);
            if MAX_SPAN_GAP.is_exceeded_by(next.start.saturating_sub(span.bytes.end) as usize)
                || MAX_SPAN_SIZE.is_exceeded_by((bytes.end - bytes.start) as usize)
                || !disk.contains(self.object, &bytes)
            {
                break;
            }
            span = Span { bytes, blocks: start..span.blocks.end + 1 };
        }
        span
    }

    async fn read_from_device(&mut self, spans: Vec<Span>) {
        let (cache, object) = (self.cache.clone(), self.object.clone());
        let blocks = Vec::from_iter(spans.iter().map(|span| span.blocks.clone()));
        let byte_count = spans.iter().map(|span| span.bytes.end - span.bytes.start).sum();
        let thread_use = ThreadUse::select_for_retry(byte_count);
        let read_spans = move || {
            let read =
                |span: Span| (cache.read_local_range(&object, span.bytes.clone(), true), span);
            spans.into_iter().map(read).collect::<Vec<_>>()
        };
        match self.cache.0.disk_reads.try_operation(thread_use, read_spans).await {
            Ok(reads) => {
                for (result, span) in reads {
                    self.accept_span(&span, result, BlockSource::Other);
                }
            }
            Err(error) => {
                self.cache.report_disk_error(self.object, &error);
                self.missing_indexes.extend(blocks.into_iter().flatten());
            }
        }
    }

    /// Delivers the blocks of a span, or marks them as missing and discards a bad local copy.
    fn accept_span(&mut self, span: &Span, result: io::Result<Option<Bytes>>, source: BlockSource) {
        let result = result.and_then(|bytes| {
            bytes.map(|bytes| self.deliver_span(span, bytes, source)).transpose()
        });
        let state = &self.cache.0;
        match result {
            Ok(Some(())) => {
                state.disk_hit_count.fetch_add(span.blocks.len() as u64, Relaxed);
                return;
            }
            Ok(None) => {}
            Err(error) => self.cache.discard_local_copy(self.object, &error),
        }
        self.missing_indexes.extend(span.blocks.clone());
    }

    fn deliver_span(
        &mut self,
        span: &Span,
        mut bytes: Bytes,
        source: BlockSource,
    ) -> io::Result<()> {
        for index in span.blocks.clone() {
            let range = self.slots[index].range;
            let start = (range.offset - span.bytes.start) as usize;
            let block = match span.blocks.len() {
                1 => std::mem::take(&mut bytes),
                _ => bytes.slice(start..start + range.length as usize),
            };
            let payload = self
                .object
                .verify_block(range.offset, block)
                .ok_or_else(|| io::Error::other("checksum mismatch"))?;
            self.deliver_block(index, payload, source);
        }
        Ok(())
    }

    async fn fetch_missing_blocks(&mut self) -> Result<(), CacheError> {
        let mut indexes = std::mem::take(&mut self.missing_indexes);
        indexes.sort_unstable();
        let ranges: Vec<_> = indexes.iter().map(|&index| self.slots[index].range).collect();
        let payloads = self.cache.fetch_blocks(self.object, &ranges, self.options.priority).await?;
        for (index, payload) in indexes.into_iter().zip(&payloads) {
            // A clone is never unique, so the memory tier gets a copy and not the whole reply.
            self.deliver_block(index, payload.clone(), BlockSource::Other);
        }
        Ok(())
    }

    fn deliver_block(&mut self, index: usize, mut payload: Bytes, source: BlockSource) {
        let (object, range) = (self.object, self.slots[index].range);
        let needs_second_read = source == BlockSource::PageCache
            && object.payload_offset.is_some_and(|offset| range.offset >= offset);
        let memory = &self.cache.0.memory;
        if self.options.retain_in_memory
            && (!needs_second_read
                || !memory.resident.is_full() && memory.record_read(object, range))
        {
            // A slice would keep its whole buffer alive without being charged for it.
            if !payload.is_unique() {
                payload = Bytes::copy_from_slice(&payload);
            }
            memory.insert_block(object, range, payload.clone());
        }
        self.slots[index].payload = Some(payload);
    }
}
