//! Loads the codes of a run into its resident tables, where warm queries find them without a future.
//!
//! One table has the decoded coarse codes of each list. The other has the pages of fine codes, which are
//! four times as large and of which a query reads few, so they are evicted first.
//!
//! A round trip costs as much as thousands of pages, so a download also brings those that the query is
//! likely to need next: the pages of its nearest lists, and those of the matches that wait in its cascade.
//! In the interleaved layout, each list comes with its pages, since they are in the same GET.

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
use super::chunks::CodeLayout;
use crate::{BlockAddress, QUERY_READ_OPTIONS, Run, RunError};

/// The tables keep what is read, so the block cache need not.
const READ_OPTIONS: ReadOptions = ReadOptions { retain_in_memory: false, ..QUERY_READ_OPTIONS };

/// [`VectorIndex::load_all_lists`] reads this many lists at once.
const LOADED_LIST_BATCH_SIZE: usize = 8;

/// A query needs most pages of this many nearest lists of a run.
const NEAR_LIST_COUNT: usize = 8;

/// Pages that are at most this far apart share a GET. That is twice the gap that the cache bridges by
/// itself, and halves the GETs of a search of real embeddings for a sixth more bytes.
const MAX_PAGE_GAP_BYTES: u64 = 256 << 10;
/// A download of one in this many pages of a gap makes the cache bridge it.
const GAP_PAGE_STRIDE: usize = 8;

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

/// The index and the address of each page of some matches that is not in memory.
#[derive(Default)]
pub struct MissingPages(Vec<(usize, BlockAddress)>);

impl MissingPages {
    /// Returns whether the bucket has the only copy of one of these pages of `run`.
    pub fn needs_download(&self, run: &Run) -> bool {
        !self.0.iter().all(|&(_, address)| run.is_block_cached(address))
    }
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

    /// Returns the coarse blocks of `list_indexes`, after at most one round trip. With `are_nearest`,
    /// those are the nearest lists of a query, in order.
    pub async fn read_coarse_blocks(
        &self,
        run: &Run,
        list_indexes: &[u32],
        are_nearest: bool,
        loaded_pages: &mut LoadedPages,
    ) -> Result<Vec<Bytes>, RunError> {
        let addresses = self.iterate_coarse_blocks(list_indexes);
        loaded_pages.list_memory.push(reserve_blocks(addresses.clone())?);
        let pages = self.find_list_pages(run, list_indexes, are_nearest, loaded_pages);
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
                self.chunks.get_layout().get_fine_format(),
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
            let blocks =
                self.read_coarse_blocks(run, &batch, false, &mut LoadedPages::default()).await?;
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

    /// Starts to download those of `list_indexes` that are not cached, without waiting for them. See
    /// [`Self::read_coarse_blocks`] for `are_nearest`.
    pub fn prefetch_lists(&self, run: &Run, list_indexes: &[u32], are_nearest: bool) {
        let mut list_indexes = list_indexes.to_vec();
        {
            let lists = self.resident.lists.read();
            list_indexes.retain(|&index| !lists.contains(index as usize));
        }
        let mut addresses = Vec::from_iter(self.iterate_coarse_blocks(&list_indexes));
        addresses.retain(|&address| !run.is_block_cached(address));
        let pages = self.find_list_pages(run, &list_indexes, are_nearest, &LoadedPages::default());
        addresses.extend(pages.iter().map(|&(_, address)| address));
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

    /// Returns the pages of `matches` that are not in memory, and adds the others to `loaded_pages`.
    pub fn find_missing_pages(
        &self,
        run: &Run,
        matches: &[FineMatch],
        loaded_pages: &mut LoadedPages,
    ) -> Result<MissingPages, RunError> {
        loaded_pages.limit_memory();
        let resident_pages = self.resident.pages.read();
        let mut pages = Vec::new();
        for page_index in self.list_page_indexes(matches.iter().map(|vector| vector.code_address)) {
            if let Some(page) = resident_pages.get(page_index) {
                loaded_pages.pages.insert(page_index, page.clone());
            } else if !loaded_pages.pages.contains_key(&page_index) {
                let address = self.chunks.locate_page(page_index);
                pages.push((page_index, address.ok_or_else(|| report_truncation(run))?));
            }
        }
        Ok(MissingPages(pages))
    }

    /// Adds `missing_pages` to `loaded_pages`, in at most one round trip. If that needs the bucket,
    /// the caller passes `upcoming_codes`, the addresses of fine codes to download as well if memory allows.
    pub async fn load_pages(
        &self,
        run: &Run,
        MissingPages(mut pages): MissingPages,
        upcoming_codes: Option<Vec<u32>>,
        loaded_pages: &mut LoadedPages,
    ) -> Result<(), RunError> {
        loaded_pages.page_memory.push(reserve_blocks(pages.iter().map(|page| page.1))?);
        if let Some(codes) = upcoming_codes {
            let is_missing =
                |index: &usize| pages.binary_search_by_key(index, |page| page.0).is_ok();
            let mut indexes = self.list_page_indexes(codes.into_iter());
            indexes.extend(pages.iter().map(|page| page.0));
            indexes.sort_unstable();
            indexes.dedup();
            let mut other_pages =
                self.select_uncached_pages(run, self.locate_pages(indexes), loaded_pages);
            let gap_pages = self.locate_pages(list_gap_pages(&other_pages));
            other_pages.extend(self.select_uncached_pages(run, gap_pages, loaded_pages));
            other_pages.retain(|(index, _)| !is_missing(index));
            pages.extend(loaded_pages.reserve_read_ahead(other_pages));
        }
        self.read_with_pages(run, Vec::new(), &pages, loaded_pages).await.map(drop)
    }

    fn locate_pages(&self, indexes: Vec<usize>) -> Vec<(usize, BlockAddress)> {
        indexes
            .into_iter()
            .filter_map(|index| Some((index, self.chunks.locate_page(index)?)))
            .collect()
    }

    /// Returns the distinct pages of `code_addresses`, in ascending order.
    fn list_page_indexes(&self, code_addresses: impl Iterator<Item = u32>) -> Vec<usize> {
        let mut indexes =
            Vec::from_iter(code_addresses.map(|address| self.chunks.locate_code(address).0));
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }

    fn iterate_coarse_blocks(
        &self,
        list_indexes: &[u32],
    ) -> impl Iterator<Item = BlockAddress> + Clone {
        let chunk_indexes =
            list_indexes.iter().flat_map(|&index| self.chunks.get_chunk_indexes(index));
        chunk_indexes.map(|index| self.chunks.get_chunk(index).coarse)
    }

    /// Returns the pages to download together with the coarse codes of `list_indexes`. See
    /// [`Self::read_coarse_blocks`] for `are_nearest`.
    fn find_list_pages(
        &self,
        run: &Run,
        list_indexes: &[u32],
        are_nearest: bool,
        loaded_pages: &LoadedPages,
    ) -> Vec<(usize, BlockAddress)> {
        let list_count = match self.chunks.get_layout() {
            CodeLayout::Interleaved => list_indexes.len(),
            CodeLayout::Separate if are_nearest => NEAR_LIST_COUNT,
            CodeLayout::Separate => 0,
        };
        let pages = (list_indexes.iter().take(list_count))
            .flat_map(|&index| self.chunks.get_chunk_indexes(index))
            .filter(|&chunk_index| !run.is_block_cached(self.chunks.get_chunk(chunk_index).pages))
            .flat_map(|chunk_index| self.chunks.iterate_pages(chunk_index));
        self.select_uncached_pages(run, pages.collect(), loaded_pages)
    }

    /// Returns those of `pages` that only the bucket has.
    fn select_uncached_pages(
        &self,
        run: &Run,
        mut pages: Vec<(usize, BlockAddress)>,
        loaded_pages: &LoadedPages,
    ) -> Vec<(usize, BlockAddress)> {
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

/// Returns the indexes of the pages that bridge the short gaps between the ascending `pages`.
fn list_gap_pages(pages: &[(usize, BlockAddress)]) -> Vec<usize> {
    let mut indexes = Vec::new();
    for [(left_index, left), (right_index, right)] in pages.array_windows() {
        if right.offset.abs_diff(left.get_end()) <= MAX_PAGE_GAP_BYTES {
            indexes.extend((*left_index..*right_index).step_by(GAP_PAGE_STRIDE).skip(1));
        }
    }
    indexes
}

fn report_truncation(run: &Run) -> RunError {
    run.report_corruption(DecodeError("fine vector codes are truncated"))
}
