//! Appends blocks to a run and uploads its objects as they fill.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_bucket::{BucketError, Priority};
use lantern_cache::{ObjectHandle, ReadOptions, append_block};
use lantern_index::codec::DecodeError;
use lantern_runtime::{AbortOnDrop, Pool};
use lantern_scheduler::{WorkContext, yield_if_due};

use super::header::{SectionLocation, SectionLocations, encode_header};
use super::reference::{ObjectDescriptor, format_object_key};
use super::{
    BLOCK_OVERHEAD_BYTES, BlockAddress, OBJECT_PREFIX, Run, RunReference, RunStore, SectionId,
};
use crate::{PartSummary, RunError};

/// Only an object with a single, larger block exceeds this size.
const MAX_OBJECT_BYTES: usize = 16 << 20;
/// With the object being filled, a build buffers at most five objects. Four uploads at 90 MB/s
/// keep up with a merge on one core.
const MAX_CONCURRENT_UPLOADS: usize = 4;
/// A build yields about every 3 ms, so that a long merge shares its thread with checkpoints.
const YIELD_INTERVAL_BYTES: u64 = 1 << 20;
const MAX_INLINE_HEADER_BYTES: usize = 32 << 10;

#[derive(Clone, Debug)]
pub enum Destination {
    /// Freezes the run in memory.
    Memory,
    /// Uploads the run and writes it through to the cache. `key` must never have been used.
    Bucket { key: String, priority: Priority },
}

impl Destination {
    /// Returns how a build with this destination reads its inputs.
    pub fn get_read_options(&self) -> ReadOptions {
        let priority = match self {
            Self::Memory => Priority::Checkpoint,
            Self::Bucket { priority, .. } => *priority,
        };
        ReadOptions { priority, retain_in_memory: false }
    }
}

/// The output of a build. Dropping it cancels the uploads.
pub struct RunWriter {
    store: RunStore,
    destination: Destination,
    /// The object being filled.
    buffer: Vec<u8>,
    offset: u64,
    size_hint: u64,
    descriptors: Vec<ObjectDescriptor>,
    memory_objects: Vec<Bytes>,
    uploads: VecDeque<AbortOnDrop<Result<(), BucketError>>>,
    locations: SectionLocations,
}

impl RunWriter {
    /// `size_hint` estimates the size of the run, to avoid reallocation.
    pub fn new(store: RunStore, destination: Destination, size_hint: u64) -> Self {
        Self {
            store,
            destination,
            buffer: Vec::new(),
            offset: 0,
            size_hint: size_hint.saturating_add(size_hint / 2),
            descriptors: Vec::new(),
            memory_objects: Vec::new(),
            uploads: VecDeque::new(),
            locations: SectionLocations::default(),
        }
    }

    /// Returns the offset that the next block gets.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Appends a block with this `payload`. Waits only when uploads have fallen behind.
    pub async fn write_block(&mut self, payload: &[u8]) -> Result<BlockAddress, RunError> {
        let length = payload.len() + BLOCK_OVERHEAD_BYTES as usize;
        if length > i32::MAX as usize {
            return Err(RunError::TooLarge(DecodeError("block exceeds 2 GiB")));
        }
        if !self.buffer.is_empty() && self.buffer.len() + length > MAX_OBJECT_BYTES {
            Box::pin(self.finish_object()).await?;
        }
        if self.buffer.is_empty() {
            // A run that outgrows its hint by a whole object is large anyway.
            let capacity = if self.offset == 0 { self.size_hint } else { u64::MAX };
            self.buffer.reserve(capacity.min(MAX_OBJECT_BYTES as u64) as usize);
            self.buffer.extend_from_slice(OBJECT_PREFIX);
        }
        let address = BlockAddress {
            offset: self.offset,
            length: append_block(&mut self.buffer, payload).length,
        };
        self.offset = address.get_end();
        if address.offset / YIELD_INTERVAL_BYTES != self.offset / YIELD_INTERVAL_BYTES {
            yield_if_due().await;
        }
        Ok(address)
    }

    /// Sets what [`Run::get_section`] will decode.
    pub async fn set_section_header(
        &mut self,
        section_id: SectionId,
        header: Vec<u8>,
    ) -> Result<(), RunError> {
        use SectionId::{IncomingEdges, OutgoingEdges, Requests};
        let is_rarely_read = matches!(section_id, OutgoingEdges | IncomingEdges | Requests);
        self.locations[section_id as usize] =
            if is_rarely_read && header.len() > MAX_INLINE_HEADER_BYTES {
                SectionLocation::Block(self.write_block(&header).await?)
            } else {
                SectionLocation::Inline(header.into())
            };
        Ok(())
    }

    async fn finish_object(&mut self) -> Result<(), RunError> {
        let mut object = std::mem::take(&mut self.buffer);
        let object_index = self.descriptors.len();
        let block_bytes = (object.len() - OBJECT_PREFIX.len()) as u32;
        let Destination::Bucket { key, priority } = &self.destination else {
            object.shrink_to_fit();
            self.descriptors.push(ObjectDescriptor { block_bytes, checksum: 0 });
            self.memory_objects.push(object.into());
            return Ok(());
        };
        let checksum = twox_hash::XxHash3_64::oneshot(&object);
        self.descriptors.push(ObjectDescriptor { block_bytes, checksum });
        if self.uploads.len() >= MAX_CONCURRENT_UPLOADS
            && let Some(oldest) = self.uploads.pop_front()
        {
            oldest.await?;
        }
        let handle = ObjectHandle::new(format_object_key(key, object_index), object.len() as u64);
        let (store, priority) = (self.store.clone(), *priority);
        let upload = async move { store.write_object(&handle, object.into(), priority).await };
        // In a task of its own, the upload proceeds while the build computes.
        let upload = WorkContext::get_current().attach_to(upload);
        self.uploads.push_back(self.store.runtime.spawn_on(Pool::Io, upload).abort_on_drop());
        Ok(())
    }

    /// Writes the header and returns the run once all its objects are stored.
    pub async fn finish_run(
        &mut self,
        mut summary: PartSummary,
        drop_generation: u64,
    ) -> Result<Run, RunError> {
        let mut header_block = Vec::new();
        encode_header(&self.locations, &mut header_block);
        let header = self.write_block(&header_block).await?;
        self.finish_object().await?;
        while let Some(upload) = self.uploads.pop_front() {
            upload.await?;
        }
        let objects = std::mem::take(&mut self.descriptors);
        summary.byte_count = objects.iter().map(ObjectDescriptor::get_length).sum();
        let create_reference =
            |key| RunReference { key, objects, header, summary, drop_generation };
        let run = match &self.destination {
            Destination::Bucket { key, .. } => {
                Run::open(&self.store, create_reference(key.clone()))
            }
            Destination::Memory => {
                let objects = std::mem::take(&mut self.memory_objects);
                Run::from_memory(create_reference("(memory)".to_owned()), objects)
            }
        };
        run.set_header(&header_block)?;
        Ok(run)
    }
}

impl RunStore {
    /// Creates an object under a key that has never been used, and writes it through to the cache.
    pub async fn write_object(
        &self,
        handle: &ObjectHandle,
        object: Bytes,
        priority: Priority,
    ) -> Result<(), BucketError> {
        let upload =
            self.cache.get_bucket().create_unique(handle.get_key(), object.clone(), priority);
        futures::join!(upload, self.cache.insert_object(handle, object)).0
    }
}
