//! Reads the blocks and section headers of a run.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use lantern_bucket::Priority;
use lantern_cache::{BlockRange, BlockSlot, Cache, ObjectHandle, ReadOptions};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::{prefetch, prefetch_address};
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryAccount, Reservation};
use parking_lot::RwLock;

use super::header::{RunHeader, SectionLocation};
use super::{
    BLOCK_OVERHEAD_BYTES, BlockAddress, OBJECT_PREFIX, PAYLOAD_BASE, RunReference, Section,
    SectionId, compute_row_file_base,
};
use crate::{PatchOverlay, RunError};

/// For reads that a client waits for, and whose blocks are likely to be read again.
pub const QUERY_READ_OPTIONS: ReadOptions =
    ReadOptions { priority: Priority::Query, retain_in_memory: true };

/// Where runs are read from and written to.
#[derive(Clone)]
pub struct RunStore {
    pub cache: Cache,
    pub runtime: Runtime,
}

enum Objects {
    Memory(Vec<Bytes>),
    Bucket { cache: Cache, handles: Vec<ObjectHandle> },
}

/// An immutable, indexed part and its overlay. Clones are cheap and share the decoded headers.
#[derive(Clone)]
pub struct Run(Arc<RunState>, Arc<PatchOverlay>);

/// The index blocks or the payload blocks of one object.
struct Extent {
    addresses: Range<u64>,
    object_index: usize,
    object_offset: u64,
}

struct RunState {
    reference: RunReference,
    objects: Objects,
    /// Limits the resident tables of the sections, also if the objects are in memory.
    cache: Cache,
    /// In the order of their addresses.
    extents: Vec<Extent>,
    /// The first address of each of `extents`. A search of these touches a quarter of the cache lines.
    extent_starts: Vec<u64>,
    header: RwLock<Option<Arc<RunHeader>>>,
}

impl Run {
    /// Returns a handle to a run in the bucket. Nothing is read until it is used.
    pub fn open(store: &RunStore, reference: RunReference) -> Self {
        let handles = reference.iterate_objects().map(|object| object.handle).collect();
        Self::new(store, reference, Objects::Bucket { cache: store.cache.clone(), handles })
    }

    /// Like [`Self::open`], but a miss in the index downloads a large piece of it.
    pub fn open_with_small_index(store: &RunStore, reference: RunReference) -> Self {
        let objects = reference.iterate_objects();
        let handles =
            objects.map(|object| object.handle.with_small_index(object.index_range.end)).collect();
        Self::new(store, reference, Objects::Bucket { cache: store.cache.clone(), handles })
    }

    pub(super) fn from_memory(
        store: &RunStore,
        reference: RunReference,
        objects: Vec<Bytes>,
    ) -> Self {
        Self::new(store, reference, Objects::Memory(objects))
    }

    fn new(store: &RunStore, reference: RunReference, objects: Objects) -> Self {
        let (mut extents, mut ends) = (Vec::new(), [0, PAYLOAD_BASE]);
        for (object_index, object) in reference.objects.iter().enumerate() {
            let mut object_offset = OBJECT_PREFIX.len() as u64;
            let sizes = [object.index_bytes, object.payload_bytes].map(u64::from);
            for (end, size) in ends.iter_mut().zip(sizes).filter(|(_, size)| *size > 0) {
                extents.push(Extent { addresses: *end..*end + size, object_index, object_offset });
                *end += size;
                object_offset += size;
            }
        }
        let mut object_index = reference.objects.len();
        for (file_index, file) in reference.row_files.iter().enumerate() {
            let mut end = compute_row_file_base(file_index);
            for object in file.iterate_descriptors() {
                let addresses = end..end + u64::from(object.payload_bytes);
                end = addresses.end;
                extents.push(Extent {
                    addresses,
                    object_index,
                    object_offset: OBJECT_PREFIX.len() as u64,
                });
                object_index += 1;
            }
        }
        extents.sort_unstable_by_key(|extent| extent.addresses.start);
        let cache = store.cache.clone();
        let extent_starts = extents.iter().map(|extent| extent.addresses.start).collect();
        let state = RunState {
            reference,
            objects,
            cache,
            extents,
            extent_starts,
            header: RwLock::default(),
        };
        Self(Arc::new(state), Arc::default())
    }

    pub fn get_cache(&self) -> &Cache {
        &self.0.cache
    }

    pub fn get_overlay(&self) -> &Arc<PatchOverlay> {
        &self.1
    }

    /// Changes only this handle, not its clones.
    pub fn set_overlay(&mut self, overlay: Arc<PatchOverlay>) {
        self.1 = overlay;
    }

    pub fn get_reference(&self) -> &RunReference {
        &self.0.reference
    }

    pub fn get_row_count(&self) -> u32 {
        self.0.reference.summary.row_count
    }

    /// Returns whether the run is frozen in memory rather than stored in the bucket.
    pub fn is_in_memory(&self) -> bool {
        matches!(self.0.objects, Objects::Memory(_))
    }

    /// Returns the error for data in this run that a decoder rejected.
    pub fn report_corruption(&self, cause: DecodeError) -> RunError {
        RunError::Corrupt { key: self.0.reference.key.clone(), cause }
    }

    /// Returns the decoded header of a section, which is read on first use and then kept.
    /// Each `section_id` must always be read as the same type.
    pub async fn get_section<T: Section>(
        &self,
        section_id: SectionId,
        options: ReadOptions,
    ) -> Result<Arc<T>, RunError> {
        let index = section_id as usize;
        let decoded =
            self.0.header.read().as_ref().and_then(|header| header.sections[index].get().cloned());
        let section: Arc<dyn Any + Send + Sync> = match decoded {
            Some(section) => section,
            // Boxed to keep the futures of the many callers small.
            None => Box::pin(self.load_section::<T>(index, options)).await?,
        };
        section.downcast().map_err(|_| RunError::InvalidArgument("section was read as two types"))
    }

    async fn load_section<T: Section>(
        &self,
        index: usize,
        options: ReadOptions,
    ) -> Result<Arc<dyn Section>, RunError> {
        let header = self.load_header(options).await?;
        let bytes = match &header.locations[index] {
            SectionLocation::Inline(bytes) => bytes.clone(),
            SectionLocation::Block(address) => {
                self.read_block(*address, read_once(options)).await?
            }
        };
        // Of many queries that waited for the same read, usually only the first decodes it.
        if let Some(section) = header.sections[index].get() {
            return Ok(section.clone());
        }
        let section = T::decode(bytes).map_err(|cause| self.report_corruption(cause))?;
        Ok(header.sections[index].get_or_init(|| Arc::new(section)).clone())
    }

    async fn load_header(&self, options: ReadOptions) -> Result<Arc<RunHeader>, RunError> {
        if let Some(header) = self.0.header.read().clone() {
            return Ok(header);
        }
        let block = self.read_block(self.0.reference.header, read_once(options)).await?;
        self.set_header(&block)
    }

    pub(super) fn set_header(&self, block: &[u8]) -> Result<Arc<RunHeader>, RunError> {
        let header = RunHeader::decode(block).map_err(|cause| self.report_corruption(cause))?;
        Ok(self.0.header.write().get_or_insert_with(|| Arc::new(header)).clone())
    }

    /// Reads the run header, unless it is in memory already.
    pub async fn prefetch_header(&self, options: ReadOptions) -> Result<(), RunError> {
        self.load_header(options).await.map(drop)
    }

    /// Frees the header and everything decoded from it. The next read loads it again.
    pub fn release_header(&self) {
        self.0.header.write().take();
    }

    /// Returns the memory that [`Self::release_header`] would free.
    pub fn get_header_bytes(&self) -> usize {
        self.0.header.read().as_ref().map_or(0, |header| header.get_memory_bytes())
    }

    /// Returns whether a block can probably be read without the bucket.
    pub fn is_block_cached(&self, address: BlockAddress) -> bool {
        match &self.0.objects {
            Objects::Memory(_) => true,
            Objects::Bucket { cache, handles } => (self.locate_block(address))
                .is_ok_and(|(index, range)| cache.is_block_cached(&handles[index], range)),
        }
    }

    /// Returns whether all index blocks can probably be read without the bucket.
    pub fn is_index_cached(&self) -> bool {
        let Objects::Bucket { cache, handles } = &self.0.objects else { return true };
        self.0.reference.objects.iter().zip(handles).all(|(object, handle)| {
            let range =
                BlockRange { offset: OBJECT_PREFIX.len() as u64, length: object.index_bytes };
            range.length == 0 || cache.is_block_cached(handle, range)
        })
    }

    /// Returns the verified payload of a block.
    pub async fn read_block(
        &self,
        address: BlockAddress,
        options: ReadOptions,
    ) -> Result<Bytes, RunError> {
        let (index, range) = self.locate_block(address)?;
        match &self.0.objects {
            Objects::Memory(objects) => Ok(slice_payload(&objects[index], range)),
            Objects::Bucket { cache, handles } => {
                match cache.get_resident_block(&handles[index], range) {
                    Some(payload) => Ok(payload),
                    None => Ok(Box::pin(cache.read_block(&handles[index], range, options)).await?),
                }
            }
        }
    }

    /// Returns the verified payloads of blocks in the order of `addresses`, after at most one
    /// round trip.
    pub async fn read_blocks(
        &self,
        addresses: &[BlockAddress],
        options: ReadOptions,
    ) -> Result<Vec<Bytes>, RunError> {
        Ok(self.read_reserved_blocks(addresses, options).await?.0)
    }

    /// Also returns the current request's reservation for the blocks that were not in memory.
    pub(crate) async fn read_reserved_blocks(
        &self,
        addresses: &[BlockAddress],
        options: ReadOptions,
    ) -> Result<(Vec<Bytes>, Reservation), RunError> {
        self.read_batch(addresses, options, true).await
    }

    /// Like [`Self::read_blocks`], for blocks that only a [`lantern_cache::ResidentTable`] keeps in memory.
    /// It neither looks them up in the block cache nor inserts them.
    pub(crate) async fn load_blocks(
        &self,
        addresses: &[BlockAddress],
        options: ReadOptions,
    ) -> Result<Vec<Bytes>, RunError> {
        Ok(self.read_batch(addresses, read_once(options), false).await?.0)
    }

    async fn read_batch(
        &self,
        addresses: &[BlockAddress],
        options: ReadOptions,
        uses_block_cache: bool,
    ) -> Result<(Vec<Bytes>, Reservation), RunError> {
        let mut reservation = Reservation::default();
        let mut payloads = Vec::with_capacity(addresses.len());
        let (cache, handles) = match &self.0.objects {
            Objects::Bucket { cache, handles } => (cache, handles),
            Objects::Memory(objects) => {
                for &address in addresses {
                    let (object_index, range) = self.locate_block(address)?;
                    payloads.push(slice_payload(&objects[object_index], range));
                }
                return Ok((payloads, reservation));
            }
        };
        // Each step is done for all blocks before the next, so that its CPU cache misses overlap.
        let mut slots = Vec::with_capacity(addresses.len());
        for &address in addresses {
            let (object_index, range) = self.locate_block(address)?;
            prefetch(&handles[object_index]);
            slots.push(BlockSlot::new(&handles[object_index], range));
        }
        if uses_block_cache {
            for slot in slots.iter().skip(1) {
                prefetch_address(cache.get_slot_address(slot.object, slot.range));
            }
            cache.find_resident_blocks(&mut slots);
        }
        let misses = slots.iter().filter(|slot| slot.payload.is_none());
        let miss_bytes: usize = misses.map(|slot| slot.range.length as usize).sum();
        if miss_bytes > 0 {
            reservation = (MemoryAccount::get_current().reserve_bytes(miss_bytes))
                .map_err(|error| RunError::MemoryRefused(error.into()))?;
            cache.load_blocks(&mut slots, options).await?;
        }
        payloads.extend(slots.into_iter().filter_map(|slot| slot.payload));
        Ok((payloads, reservation))
    }

    /// Downloads every object of the run into the cache.
    pub async fn prefetch_objects(&self, priority: Priority) -> Result<(), RunError> {
        if let Objects::Bucket { cache, handles } = &self.0.objects {
            for handle in handles {
                cache.prefetch_object(handle, priority).await?;
            }
        }
        Ok(())
    }

    /// Downloads the payload of all objects into the cache, at once. Errors are left to later reads.
    pub(crate) async fn prefetch_payload(&self, priority: Priority) {
        if let Objects::Bucket { cache, handles } = &self.0.objects {
            let downloads = Vec::from_iter(
                handles.iter().map(|handle| cache.prefetch_payload(handle, priority)),
            );
            join_all(downloads).await;
        }
    }

    /// Returns the index of the object that holds a block, and the block's range in it.
    fn locate_block(&self, address: BlockAddress) -> Result<(usize, BlockRange), RunError> {
        let extents = &self.0.extents;
        let index = self.0.extent_starts.partition_point(|&start| start <= address.offset);
        let is_valid = |extent: &&Extent| {
            address.get_end() <= extent.addresses.end && address.length >= BLOCK_OVERHEAD_BYTES
        };
        let Some(extent) = extents[..index].last().filter(is_valid) else {
            return Err(self.report_corruption(DecodeError("block address is outside the run")));
        };
        let offset = address.offset - extent.addresses.start + extent.object_offset;
        Ok((extent.object_index, BlockRange { offset, length: address.length }))
    }
}

/// A header is kept in decoded form, so a copy in the memory cache would be wasted.
fn read_once(options: ReadOptions) -> ReadOptions {
    ReadOptions { retain_in_memory: false, ..options }
}

fn slice_payload(object: &Bytes, range: BlockRange) -> Bytes {
    let start = range.offset as usize;
    object.slice(start..start + (range.length - BLOCK_OVERHEAD_BYTES) as usize)
}
