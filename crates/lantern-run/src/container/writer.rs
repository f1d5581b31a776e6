//! Appends blocks to a run and uploads its objects as they fill.

use std::collections::VecDeque;

use bytes::Bytes;
use lantern_bucket::{BucketError, Priority};
use lantern_cache::{BlockRange, ObjectHandle, ReadOptions, append_block, apply_checksum_seed};
use lantern_index::codec::DecodeError;
use lantern_runtime::{AbortOnDrop, Pool};
use lantern_scheduler::{WorkContext, yield_if_due};
use lantern_threshold::Threshold;

use super::header::{SectionLocation, SectionLocations, encode_header};
use super::reference::{ObjectDescriptor, derive_object_seed, format_object_key};
use super::{
    BLOCK_OVERHEAD_BYTES, BlockAddress, OBJECT_PREFIX, PAYLOAD_BASE, ROW_FILE_SUFFIX, RowFile, Run,
    RunReference, RunStore, SectionId,
};
use crate::{PartSummary, RunError};

/// Only an object with a single, larger block exceeds this size.
const MAX_OBJECT_BYTES: Threshold = Threshold::new(16 << 20, 1024..=32_768);
/// With the two being filled, a build buffers at most six objects. Four uploads at 90 MB/s
/// keep up with a merge on one core.
const MAX_CONCURRENT_UPLOADS: usize = 4;
const BUFFERED_OBJECT_COUNT: usize = MAX_CONCURRENT_UPLOADS + 2;
/// Merging this many bytes of edges, the slowest section, takes about 0.3 ms.
const YIELD_INTERVAL_BYTES: u64 = 32 << 10;
const MAX_INLINE_HEADER_BYTES: Threshold = Threshold::new(32 << 10, 1..=16);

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

    fn get_key(&self) -> &str {
        match self {
            Self::Memory => "(memory)",
            Self::Bucket { key, .. } => key,
        }
    }
}

fn compute_checksum_seed(key: &str) -> u64 {
    twox_hash::XxHash3_64::oneshot(key.as_bytes())
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum BlockKind {
    Index,
    Payload,
    RowFile,
}

/// An object that is being filled with blocks of one kind.
#[derive(Default)]
struct ObjectBuffer {
    /// Empty, or the object's prefix and its blocks.
    bytes: Vec<u8>,
    block_lengths: Vec<u32>,
}

impl ObjectBuffer {
    fn get_blocks(&self) -> &[u8] {
        self.bytes.get(OBJECT_PREFIX.len()..).unwrap_or_default()
    }
}

/// The output of a build. Dropping it cancels the uploads.
pub struct RunWriter {
    store: RunStore,
    destination: Destination,
    /// Objects end before [`MAX_OBJECT_BYTES`] if this is less.
    max_object_bytes: usize,
    /// By [`BlockKind`], as is `byte_counts`.
    buffers: [ObjectBuffer; 3],
    byte_counts: [u64; 3],
    /// The expected size of the blocks of each kind.
    size_hints: [u64; 3],
    descriptors: Vec<ObjectDescriptor>,
    /// The row files of the run. The last is the new one while `is_writing_row_file` is set.
    row_files: Vec<RowFile>,
    is_writing_row_file: bool,
    written_bytes: u64,
    memory_objects: Vec<Bytes>,
    uploads: VecDeque<AbortOnDrop<Result<(), BucketError>>>,
    locations: SectionLocations,
}

impl RunWriter {
    /// `size_hint` estimates the size of the run, to avoid reallocation. The objects that are being
    /// filled and uploaded take at most `max_buffer_bytes` together.
    pub fn new(
        store: RunStore,
        destination: Destination,
        size_hint: u64,
        max_buffer_bytes: usize,
    ) -> Self {
        let size_hint = size_hint.saturating_add(size_hint / 2);
        Self {
            store,
            destination,
            max_object_bytes: max_buffer_bytes / BUFFERED_OBJECT_COUNT,
            buffers: Default::default(),
            byte_counts: [0; 3],
            size_hints: [size_hint / 4, size_hint, 0],
            descriptors: Vec::new(),
            row_files: Vec::new(),
            is_writing_row_file: false,
            written_bytes: 0,
            memory_objects: Vec::new(),
            uploads: VecDeque::new(),
            locations: SectionLocations::default(),
        }
    }

    /// Returns the total size of the blocks so far, without those of the row file.
    pub fn get_byte_count(&self) -> u64 {
        self.byte_counts[BlockKind::Index as usize] + self.byte_counts[BlockKind::Payload as usize]
    }

    /// Returns the size of the objects that this writer has finished.
    pub(crate) fn get_written_bytes(&self) -> u64 {
        self.written_bytes
    }

    /// Makes the run reference `reused_files`. With `new_file_bytes`, which is an estimate, it gets
    /// one more file, to which [`Self::write_row_block`] appends until [`Self::finish_row_file`].
    pub(crate) fn set_row_files(
        &mut self,
        reused_files: Vec<RowFile>,
        new_file_bytes: Option<u64>,
    ) {
        self.row_files = reused_files;
        if let Some(byte_count) = new_file_bytes {
            let key = format!("{}{ROW_FILE_SUFFIX}", self.destination.get_key());
            self.row_files.push(RowFile {
                seed: compute_checksum_seed(&key),
                key,
                objects: Vec::new(),
            });
            self.is_writing_row_file = true;
            self.size_hints[BlockKind::RowFile as usize] = byte_count + byte_count / 8;
        }
        if !self.row_files.is_empty() {
            // The index is copied into the buffer of the payload in the end.
            self.size_hints[BlockKind::Payload as usize] /= 4;
        }
    }

    /// Appends a block of rows. In a new row file, the result is relative to the start of that file.
    pub(crate) async fn write_row_block(
        &mut self,
        content: &[u8],
    ) -> Result<BlockAddress, RunError> {
        match self.is_writing_row_file {
            true => self.append_block(BlockKind::RowFile, content).await,
            false => self.write_payload_block(content).await,
        }
    }

    /// Starts the upload of the last object of the new row file, if there is one.
    pub(crate) async fn finish_row_file(&mut self) -> Result<(), RunError> {
        self.finish_object(&[BlockKind::RowFile]).await?;
        self.is_writing_row_file = false;
        Ok(())
    }

    /// Appends an index block. Waits only when uploads have fallen behind.
    pub async fn write_block(&mut self, content: &[u8]) -> Result<BlockAddress, RunError> {
        self.append_block(BlockKind::Index, content).await
    }

    /// Appends a block that queries need only for a few rows, and that not every cache holds.
    pub async fn write_payload_block(&mut self, content: &[u8]) -> Result<BlockAddress, RunError> {
        let address = self.append_block(BlockKind::Payload, content).await?;
        Ok(BlockAddress { offset: PAYLOAD_BASE + address.offset, ..address })
    }

    fn exceeds_object_size(&self, byte_count: usize) -> bool {
        MAX_OBJECT_BYTES.is_exceeded_by(byte_count) || byte_count > self.max_object_bytes
    }

    async fn append_block(
        &mut self,
        kind: BlockKind,
        content: &[u8],
    ) -> Result<BlockAddress, RunError> {
        let length = content.len() + BLOCK_OVERHEAD_BYTES as usize;
        if length > i32::MAX as usize {
            return Err(RunError::TooLarge(DecodeError("block exceeds 2 GiB")));
        }
        if self.exceeds_object_size(self.buffers[kind as usize].bytes.len() + length) {
            Box::pin(self.finish_object(&[kind])).await?;
        }
        let (buffer, offset) = (&mut self.buffers[kind as usize], self.byte_counts[kind as usize]);
        if buffer.bytes.is_empty() {
            // A run that has filled an object is large, whatever its hint.
            let capacity = if offset == 0 { self.size_hints[kind as usize] } else { u64::MAX };
            let max_bytes = MAX_OBJECT_BYTES.get_value().min(self.max_object_bytes);
            buffer.bytes.reserve(capacity.min(max_bytes as u64) as usize);
            buffer.bytes.extend_from_slice(OBJECT_PREFIX);
        }
        let address =
            BlockAddress { offset, length: append_block(&mut buffer.bytes, content).length };
        buffer.block_lengths.push(address.length);
        self.byte_counts[kind as usize] = address.get_end();
        if offset / YIELD_INTERVAL_BYTES != address.get_end() / YIELD_INTERVAL_BYTES {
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
        use SectionId::{IncomingEdges, OutgoingEdges, Requests, Sizes};
        let is_rarely_read = matches!(section_id, OutgoingEdges | IncomingEdges | Requests | Sizes);
        self.locations[section_id as usize] =
            if is_rarely_read && MAX_INLINE_HEADER_BYTES.is_exceeded_by(header.len()) {
                SectionLocation::Block(self.write_block(&header).await?)
            } else {
                SectionLocation::Inline(header.into())
            };
        Ok(())
    }

    /// Makes one object of the buffered blocks of `kinds`, if there are any.
    #[lantern_runtime::boxed_future]
    async fn finish_object(&mut self, kinds: &[BlockKind]) -> Result<(), RunError> {
        let mut buffers = <[ObjectBuffer; 2]>::default();
        for &kind in kinds {
            buffers[usize::from(kind != BlockKind::Index)] =
                std::mem::take(&mut self.buffers[kind as usize]);
        }
        let [index_bytes, payload_bytes] =
            buffers.each_ref().map(|buffer| buffer.get_blocks().len() as u32);
        let [index, mut payload] = buffers;
        let mut object = match (index_bytes, payload_bytes) {
            (0, 0) => return Ok(()),
            (_, 0) => index.bytes,
            (0, _) => payload.bytes,
            _ => {
                // `Vec::splice` would copy byte by byte.
                let payload_range = OBJECT_PREFIX.len()..payload.bytes.len();
                payload.bytes.resize(index.bytes.len() + payload_range.len(), 0);
                payload.bytes.copy_within(payload_range, index.bytes.len());
                payload.bytes[..index.bytes.len()].copy_from_slice(&index.bytes);
                payload.bytes
            }
        };
        self.written_bytes += object.len() as u64;
        let Destination::Bucket { key, priority } = &self.destination else {
            object.shrink_to_fit();
            self.descriptors.push(ObjectDescriptor { index_bytes, payload_bytes, checksum: 0 });
            self.memory_objects.push(object.into());
            return Ok(());
        };
        let row_file = self.row_files.last_mut().filter(|_| kinds == [BlockKind::RowFile]);
        let (key, object_index) = match &row_file {
            Some(file) => (&file.key, file.objects.len()),
            None => (key, self.descriptors.len()),
        };
        // A block's object and offset are known only now.
        let seed = derive_object_seed(compute_checksum_seed(key), object_index);
        let mut offset = OBJECT_PREFIX.len() as u64;
        for length in index.block_lengths.into_iter().chain(payload.block_lengths) {
            apply_checksum_seed(&mut object, BlockRange { offset, length }, seed);
            offset += u64::from(length);
        }
        let checksum = twox_hash::XxHash3_64::oneshot(&object);
        let descriptor = ObjectDescriptor { index_bytes, payload_bytes, checksum };
        let handle = descriptor.create_handle(format_object_key(key, object_index), Some(seed));
        match row_file {
            Some(file) => file.objects.push((payload_bytes, checksum)),
            None => self.descriptors.push(descriptor),
        }
        if self.uploads.len() >= MAX_CONCURRENT_UPLOADS
            && let Some(oldest) = self.uploads.pop_front()
        {
            oldest.await?;
        }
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
        // Caches keep, evict and distribute objects of one kind more simply, but each costs a PUT.
        if self.exceeds_object_size(self.get_byte_count() as usize) {
            self.finish_object(&[BlockKind::Payload]).await?;
        }
        self.finish_object(&[BlockKind::Index, BlockKind::Payload]).await?;
        while let Some(upload) = self.uploads.pop_front() {
            upload.await?;
        }
        let objects = std::mem::take(&mut self.descriptors);
        let row_files = std::mem::take(&mut self.row_files);
        summary.byte_count = objects.iter().map(ObjectDescriptor::get_length).sum::<u64>()
            + row_files.iter().map(RowFile::count_bytes).sum::<u64>();
        let key = self.destination.get_key().to_owned();
        let checksum_seed = Some(compute_checksum_seed(&key));
        let reference = RunReference {
            key,
            objects,
            header,
            summary,
            drop_generation,
            checksum_seed,
            row_files,
        };
        let run = match &self.destination {
            Destination::Bucket { .. } => Run::open(&self.store, reference),
            Destination::Memory => {
                Run::from_memory(&self.store, reference, std::mem::take(&mut self.memory_objects))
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
        futures::join!(upload, self.cache.insert_object(handle, object)).0?;
        if priority == Priority::Background {
            self.cache.record_merge_output(handle);
        }
        Ok(())
    }
}
