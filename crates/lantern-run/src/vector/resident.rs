//! Loads the codes of a run into its resident tables, where warm queries find them without a future.
//!
//! One table has the decoded coarse codes of each list. The other has the pages of fine codes, which are
//! four times as large and of which a query reads few, so they are evicted first.
//!
//! A list that has to be downloaded comes with its pages, since they are in the same GET, and reading
//! only those that turn out to be needed would take more round trips.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use lantern_cache::{ReadOptions, ResidentTable, Retention};
use lantern_index::codec::DecodeError;
use lantern_index::prefetch::prefetch_to_l2;
use lantern_index::vector::{CoarseList, FineMatch, RowPositions};
use lantern_scheduler::{MemoryAccount, Reservation, yield_if_due};

use super::VectorIndex;
use crate::{BlockAddress, QUERY_READ_OPTIONS, Run, RunError};

/// The tables keep what is read, so the block cache need not.
const READ_OPTIONS: ReadOptions = ReadOptions { retain_in_memory: false, ..QUERY_READ_OPTIONS };

/// [`VectorIndex::load_all_lists`] reads this many lists at once.
const LOADED_LIST_BATCH_SIZE: usize = 8;

/// A request reads pages ahead only while it holds less than its memory limit divided by this number.
const READ_AHEAD_MEMORY_DIVISOR: u64 = 4;

pub(super) struct ResidentCodes {
    lists: ResidentTable<Arc<CoarseList>>,
    pages: ResidentTable<Bytes>,
    /// It has one slot, which the first selective filter fills.
    positions: ResidentTable<Arc<RowPositions>>,
    /// Whether [`VectorIndex::load_all_lists`] has started.
    has_loaded_all_lists: AtomicBool,
}

impl ResidentCodes {
    pub fn new(list_count: usize, page_count: usize) -> Self {
        Self {
            lists: ResidentTable::new(list_count, Retention::Long),
            pages: ResidentTable::new(page_count, Retention::Short),
            positions: ResidentTable::new(1, Retention::Long),
            has_loaded_all_lists: false.into(),
        }
    }
}

/// The pages that one query has loaded from one run. It holds them, since the table may evict them
/// before they are used.
#[derive(Default)]
pub struct LoadedPages {
    pages: BTreeMap<usize, Bytes>,
    page_memory: Vec<Reservation>,
    /// Covers the coarse codes that were loaded with them.
    list_memory: Vec<Reservation>,
}

fn reserve_blocks(addresses: impl Iterator<Item = BlockAddress>) -> Result<Reservation, RunError> {
    let byte_count = addresses.map(|address| address.length as usize).sum();
    let reservation = MemoryAccount::get_current().reserve_bytes(byte_count);
    reservation.map_err(|error| RunError::MemoryRefused(error.into()))
}

impl LoadedPages {
    /// Frees the pages if the request holds half of its memory limit. They can be read again.
    fn limit_memory(&mut self) {
        let account = MemoryAccount::get_current();
        if account.get_bytes() > account.get_max_request_bytes() / 2 {
            (self.pages, self.page_memory) = Default::default();
        }
    }

    /// Reserves `pages`, which the query may not need, or returns none of them if memory is short.
    /// It then reads those that it needs in further round trips, and gets the same result.
    fn reserve_read_ahead(
        &mut self,
        pages: Vec<(usize, BlockAddress)>,
    ) -> Vec<(usize, BlockAddress)> {
        let account = MemoryAccount::get_current();
        let byte_count: u64 = pages.iter().map(|(_, address)| u64::from(address.length)).sum();
        let max_bytes = account.get_max_request_bytes() / READ_AHEAD_MEMORY_DIVISOR;
        if !pages.is_empty()
            && account.get_bytes() + byte_count <= max_bytes
            && let Ok(reservation) = account.reserve_bytes(byte_count as usize)
        {
            self.page_memory.push(reservation);
            return pages;
        }
        Vec::new()
    }
}

impl VectorIndex {
    /// Returns the coarse codes of each of `list_indexes` that is resident.
    pub fn find_lists(&self, list_indexes: &[u32]) -> Vec<Option<Arc<CoarseList>>> {
        let lists = self.resident.lists.read();
        let lists = Vec::from_iter(list_indexes.iter().map(|&index| lists.get(index as usize)));
        // Each atomic increment would otherwise wait for its own cache miss.
        lists.iter().flatten().for_each(|list| prefetch_to_l2::<CoarseList>(list));
        lists.into_iter().map(Option::<&Arc<_>>::cloned).collect()
    }

    /// Returns whether the coarse codes of most of a few evenly spaced lists are resident.
    pub fn has_resident_lists(&self) -> bool {
        const SAMPLE_COUNT: usize = 8;
        let (lists, list_count) = (self.resident.lists.read(), self.quantizer.get_list_count());
        let indexes = (0..SAMPLE_COUNT).map(|index| index * list_count / SAMPLE_COUNT);
        indexes.filter(|&index| lists.contains(index)).count() > SAMPLE_COUNT / 2
    }

    /// Returns the coarse blocks of `list_indexes`, after at most one round trip.
    pub async fn read_coarse_blocks(
        &self,
        run: &Run,
        list_indexes: &[u32],
        loaded_pages: &mut LoadedPages,
    ) -> Result<Vec<Bytes>, RunError> {
        let chunk_indexes =
            list_indexes.iter().flat_map(|&index| self.chunks.get_chunk_indexes(index));
        let chunk_indexes = Vec::from_iter(chunk_indexes);
        let addresses = chunk_indexes.iter().map(|&index| self.chunks.get_chunk(index).coarse);
        loaded_pages.list_memory.push(reserve_blocks(addresses.clone())?);
        let pages = self.find_uncached_pages(run, &chunk_indexes, loaded_pages);
        let pages = loaded_pages.reserve_read_ahead(pages);
        self.read_with_pages(run, addresses.collect(), &pages, loaded_pages).await
    }

    /// Decodes the `blocks` that [`Self::read_coarse_blocks`] has returned for `list_indexes`, and makes
    /// those lists resident.
    pub async fn decode_lists(
        &self,
        run: &Run,
        list_indexes: &[u32],
        mut blocks: &[Bytes],
    ) -> Result<Vec<Arc<CoarseList>>, RunError> {
        let mut lists = Vec::with_capacity(list_indexes.len());
        for &list_index in list_indexes {
            let chunk_indexes = self.chunks.get_chunk_indexes(list_index);
            let list_blocks;
            (list_blocks, blocks) = blocks.split_at(chunk_indexes.len());
            let get_code_address = |block_index, index| {
                self.chunks.get_code_address(chunk_indexes.start + block_index, index)
            };
            let codes = CoarseList::decode(
                &self.quantizer,
                list_index as usize,
                list_blocks,
                get_code_address,
            );
            let codes = Arc::new(codes.map_err(|cause| run.report_corruption(cause))?);
            let byte_count = codes.get_memory_bytes();
            self.resident.lists.insert(
                run.get_cache(),
                list_index as usize,
                codes.clone(),
                byte_count,
            );
            lists.push(codes);
            yield_if_due().await;
        }
        Ok(lists)
    }

    /// Makes the coarse codes of all lists resident, once. It does nothing if the run's codes exceed the
    /// memory cache, in which case the coarse ones would take a third of it.
    pub(crate) async fn load_all_lists(&self, run: &Run) -> Result<(), RunError> {
        let list_indexes = Vec::from_iter(0..self.quantizer.get_list_count() as u32);
        if self.resident.has_loaded_all_lists.swap(true, Relaxed)
            || list_indexes.iter().map(|&index| self.get_list_bytes(index) as u64).sum::<u64>()
                > run.get_cache().get_memory_limit()
        {
            return Ok(());
        }
        for batch in list_indexes.chunks(LOADED_LIST_BATCH_SIZE) {
            let mut batch = batch.to_vec();
            batch.retain(|&index| !self.resident.lists.read().contains(index as usize));
            let blocks = self.read_coarse_blocks(run, &batch, &mut LoadedPages::default()).await?;
            self.decode_lists(run, &batch, &blocks).await?;
        }
        Ok(())
    }

    /// Returns the run positions of the rows, as far as queries have added their lists.
    pub fn get_row_positions(&self, run: &Run) -> Arc<RowPositions> {
        self.resident.positions.get_cloned(0).unwrap_or_else(|| {
            let list_count = self.quantizer.get_list_count();
            let position_count = self.chunks.get_first_position(list_count as u32);
            let positions = Arc::new(RowPositions::new(
                self.values.get_row_count(),
                list_count,
                position_count,
            ));
            self.resident.positions.insert(
                run.get_cache(),
                0,
                positions.clone(),
                positions.get_memory_bytes(),
            );
            positions
        })
    }

    /// Returns the run position of the first vector of a list.
    pub fn get_first_position(&self, list_index: u32) -> usize {
        self.chunks.get_first_position(list_index)
    }

    /// Starts to download those of `list_indexes` that are not cached, without waiting for them.
    pub fn prefetch_lists(&self, run: &Run, list_indexes: &[u32]) {
        let mut list_indexes = list_indexes.to_vec();
        {
            let lists = self.resident.lists.read();
            list_indexes.retain(|&index| !lists.contains(index as usize));
        }
        let mut addresses = Vec::new();
        for chunk_index in
            list_indexes.iter().flat_map(|&index| self.chunks.get_chunk_indexes(index))
        {
            let pages = self.find_uncached_pages(run, &[chunk_index], &LoadedPages::default());
            if !pages.is_empty() {
                addresses.push(self.chunks.get_chunk(chunk_index).coarse);
                addresses.extend(pages.iter().map(|&(_, address)| address));
            }
        }
        let _ = run.read_blocks(&addresses, READ_OPTIONS).now_or_never();
    }

    /// Calls `visit` with the fine codes of `matches` and returns true, unless one is not in memory.
    pub fn visit_fine_codes(
        &self,
        run: &Run,
        matches: &[FineMatch],
        loaded_pages: &LoadedPages,
        visit: impl FnOnce(&[&[u8]]),
    ) -> Result<bool, RunError> {
        let (pages, mut codes) = (self.resident.pages.read(), Vec::with_capacity(matches.len()));
        let (mut previous_index, mut page) = (usize::MAX, &[][..]);
        for vector in matches {
            let (page_index, range) = self.chunks.locate_code(vector.code_address);
            if page_index != previous_index {
                match pages.get(page_index).or_else(|| loaded_pages.pages.get(&page_index)) {
                    Some(bytes) => (previous_index, page) = (page_index, bytes),
                    None => return Ok(false),
                }
            }
            codes.push(page.get(range).ok_or_else(|| report_truncation(run))?);
        }
        visit(&codes);
        Ok(true)
    }

    /// Adds the pages of `matches` to `loaded_pages`, in at most one round trip. If it needs the bucket,
    /// it also downloads the other pages of `list_indexes`, from which more matches are likely to come.
    pub async fn load_fine_codes(
        &self,
        run: &Run,
        matches: &[FineMatch],
        list_indexes: &[u32],
        loaded_pages: &mut LoadedPages,
    ) -> Result<(), RunError> {
        loaded_pages.limit_memory();
        let mut pages = Vec::new();
        {
            let resident_pages = self.resident.pages.read();
            for (page_index, _) in
                matches.iter().map(|vector| self.chunks.locate_code(vector.code_address))
            {
                if let Some(page) = resident_pages.get(page_index) {
                    loaded_pages.pages.insert(page_index, page.clone());
                } else if !loaded_pages.pages.contains_key(&page_index) {
                    let address = self.chunks.locate_page(page_index);
                    pages.push((page_index, address.ok_or_else(|| report_truncation(run))?));
                }
            }
        }
        pages.sort_unstable();
        pages.dedup();
        loaded_pages.page_memory.push(reserve_blocks(pages.iter().map(|page| page.1))?);
        if !pages.iter().all(|&(_, address)| run.is_block_cached(address)) {
            let chunk_indexes =
                list_indexes.iter().flat_map(|&index| self.chunks.get_chunk_indexes(index));
            let other_pages =
                self.find_uncached_pages(run, &Vec::from_iter(chunk_indexes), loaded_pages);
            pages.extend(loaded_pages.reserve_read_ahead(other_pages));
            pages.sort_unstable();
            pages.dedup();
        }
        self.read_with_pages(run, Vec::new(), &pages, loaded_pages).await.map(drop)
    }

    /// Returns the index and the address of each page of `chunk_indexes` that only the bucket has.
    fn find_uncached_pages(
        &self,
        run: &Run,
        chunk_indexes: &[usize],
        loaded_pages: &LoadedPages,
    ) -> Vec<(usize, BlockAddress)> {
        let mut pages = Vec::new();
        for &chunk_index in chunk_indexes {
            if !run.is_block_cached(self.chunks.get_chunk(chunk_index).pages) {
                pages.extend(self.chunks.iterate_pages(chunk_index));
            }
        }
        pages.retain(|(index, address)| {
            !loaded_pages.pages.contains_key(index) && !run.is_block_cached(*address)
        });
        let resident_pages = self.resident.pages.read();
        pages.retain(|&(index, _)| !resident_pages.contains(index));
        pages
    }

    /// Returns the blocks at `addresses`. The same read adds `pages` to the table and to `loaded_pages`.
    async fn read_with_pages(
        &self,
        run: &Run,
        mut addresses: Vec<BlockAddress>,
        pages: &[(usize, BlockAddress)],
        loaded_pages: &mut LoadedPages,
    ) -> Result<Vec<Bytes>, RunError> {
        let block_count = addresses.len();
        addresses.extend(pages.iter().map(|&(_, address)| address));
        let mut blocks = run.load_blocks(&addresses, READ_OPTIONS).await?;
        for (&(index, _), page) in pages.iter().zip(blocks.drain(block_count..)) {
            loaded_pages
                .pages
                .insert(index, run.insert_resident_block(&self.resident.pages, index, page));
        }
        Ok(blocks)
    }
}

fn report_truncation(run: &Run) -> RunError {
    run.report_corruption(DecodeError("fine vector codes are truncated"))
}
