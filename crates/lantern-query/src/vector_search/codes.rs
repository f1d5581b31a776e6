//! Scans the codes of runs in rounds. Each round reads from all runs at once.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::FutureExt;
use futures::future::try_join_all;
use lantern_index::prefetch::prefetch;
use lantern_index::vector::{
    Candidate, CoarseChunk, MIN_OBSERVED_ROW_COUNT, ProbePlan, QueryVector, RunQuery, Shortlist,
};
use lantern_run::vector::{ChunkAddress, VectorIndex};
use lantern_run::{BlockAddress, QUERY_READ_OPTIONS, Run, RunError};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use crate::prefetch::overlap_prefetch;

/// The codes that one step downloads from one run, which it holds until they are scanned.
const MAX_DOWNLOAD_BYTES: Threshold = Threshold::new(48 << 20, 1..=1024);
/// The ordinals of a full chunk and, at 768 dimensions, most of its first group of codes.
const PREFETCHED_COARSE_BYTES: usize = 2 << 10;

/// The scan of one run.
pub(super) struct RunScan<'a> {
    part_index: u32,
    run: &'a Run,
    index: &'a VectorIndex,
    allowed: &'a FixedBitSet,
    allowed_count: usize,
    query: RunQuery<'a>,
    /// List indexes by rank.
    lists: Vec<u32>,
    plan: ProbePlan,
    /// The ranks that the current round has yet to scan.
    pending_ranks: Range<usize>,
}

/// The blocks that had to be downloaded for the lists up to `end_rank`.
struct Downloads {
    end_rank: usize,
    blocks: BTreeMap<BlockAddress, Bytes>,
}

/// Returns a shortlist of the allowed rows of `scans` that may be among the nearest `limit`.
pub(super) async fn scan_codes(
    mut scans: Vec<RunScan<'_>>,
    limit: usize,
) -> Result<Shortlist, RunError> {
    let row_count = limit.max(MIN_OBSERVED_ROW_COUNT);
    // The rows of runs with several lists, which decide how many lists are scanned, and the others.
    let (mut observed, mut nearest) = (Shortlist::new(row_count), Shortlist::new(limit));
    // The nearest lists of the largest run give the tightest threshold for all the rest.
    scans.sort_by_key(|scan| std::cmp::Reverse((scan.has_several_lists(), scan.allowed_count)));
    let total_count: usize = scans.iter().map(|scan| scan.allowed_count).sum();
    let get_share = |scan: &RunScan| scan.allowed_count as f64 / total_count as f64;
    for scan in &mut scans {
        scan.pending_ranks = scan.plan.plan_first_round(row_count, get_share(scan));
    }
    while scans.iter().any(|scan| !scan.pending_ranks.is_empty()) {
        let downloads = try_join_all(scans.iter().map(RunScan::download_lists)).await?;
        for (scan, downloads) in scans.iter_mut().zip(downloads) {
            nearest.share_threshold(&observed);
            let shortlist = if scan.has_several_lists() { &mut observed } else { &mut nearest };
            scan.scan_lists(&downloads, shortlist).await?;
            // Thresholds depend on the order of the scan, so what is cached must not change it.
            while !scan.pending_ranks.is_empty() {
                let downloads = Box::pin(scan.download_lists()).await?;
                scan.scan_lists(&downloads, shortlist).await?;
            }
        }
        let best = observed.sort_candidates().iter().take(row_count);
        let count_late_rows = |scan: &RunScan| {
            scan.plan.count_late_rows(best.clone().filter(|row| row.part_index == scan.part_index))
        };
        let late_count = scans.iter().map(count_late_rows).sum();
        for scan in &mut scans {
            scan.pending_ranks = scan.plan.plan_next_round(late_count, row_count, get_share(scan));
        }
    }
    for &candidate in observed.get_candidates() {
        nearest.offer_candidate(candidate);
    }
    Ok(nearest)
}

/// Starts to download the lists of the first round of a search without a filter.
pub(super) fn prefetch_nearest_lists(
    run: &Run,
    index: &VectorIndex,
    query: &QueryVector,
    limit: usize,
) {
    let lists = RunQuery::new(index.get_quantizer(), query).rank_lists();
    let ranks =
        ProbePlan::new(lists.len(), run.get_row_count() as usize).plan_first_round(limit, 1.0);
    start_downloads(run, index, &lists[ranks]);
}

/// Starts to download `lists` into the cache, without waiting for them.
fn start_downloads(run: &Run, index: &VectorIndex, lists: &[u32]) {
    let (addresses, _) = find_missing_blocks(run, index, lists);
    let _ = run.read_blocks(&addresses, QUERY_READ_OPTIONS).now_or_never();
}

/// Returns the blocks of the first of `lists` that are not cached, and how many lists it covered.
/// Fine codes come in the same GET as coarse ones, since reading only those that turn out to be
/// needed would take another round trip.
fn find_missing_blocks(
    run: &Run,
    index: &VectorIndex,
    lists: &[u32],
) -> (Vec<BlockAddress>, usize) {
    let (mut addresses, mut byte_count, mut list_count) = (Vec::new(), 0, 0);
    while list_count < lists.len() && !MAX_DOWNLOAD_BYTES.is_reached_by(byte_count) {
        for chunk in index
            .get_chunks(lists[list_count])
            .iter()
            .filter(|chunk| !run.is_block_cached(chunk.fine))
        {
            addresses.extend([chunk.coarse, chunk.fine]);
            byte_count += chunk.coarse.length as usize + chunk.fine.length as usize;
        }
        list_count += 1;
    }
    (addresses, list_count)
}

impl<'a> RunScan<'a> {
    pub fn new(
        part_index: usize,
        run: &'a Run,
        index: &'a VectorIndex,
        query: &QueryVector,
        allowed: &'a FixedBitSet,
        allowed_count: usize,
    ) -> Self {
        let query = RunQuery::new(index.get_quantizer(), query);
        let lists = query.rank_lists();
        let plan = ProbePlan::new(lists.len(), allowed_count);
        let part_index = part_index as u32;
        Self {
            part_index,
            run,
            index,
            allowed,
            allowed_count,
            query,
            lists,
            plan,
            pending_ranks: 0..0,
        }
    }

    fn has_several_lists(&self) -> bool {
        self.lists.len() > 1
    }

    /// Downloads the pending lists that are not cached. If there are any, it also starts on the
    /// lists of a possible next round, which would otherwise cost another round trip.
    async fn download_lists(&self) -> Result<Downloads, RunError> {
        let Range { start, end } = self.pending_ranks;
        let (addresses, list_count) =
            find_missing_blocks(self.run, self.index, &self.lists[start..end]);
        let speculative_end = if start == 0 { 2 * end } else { 4 * end };
        let later_lists = &self.lists[start + list_count..speculative_end.min(self.lists.len())];
        let prefetch = || async {
            if !self.run.has_download_backlog() {
                start_downloads(self.run, self.index, later_lists);
            }
        };
        let payloads =
            overlap_prefetch(self.run.read_blocks(&addresses, QUERY_READ_OPTIONS), prefetch)
                .await?;
        Ok(Downloads {
            end_rank: start + list_count,
            blocks: addresses.into_iter().zip(payloads).collect(),
        })
    }

    async fn read_block(
        &self,
        address: BlockAddress,
        downloads: &Downloads,
    ) -> Result<Bytes, RunError> {
        match downloads.blocks.get(&address) {
            Some(payload) => Ok(payload.clone()),
            None => self.run.read_block(address, QUERY_READ_OPTIONS).await,
        }
    }

    /// Starts loading the start of the block into the CPU cache. Returns no bytes for `None`.
    async fn read_coarse_block(
        &self,
        chunk: Option<&ChunkAddress>,
        downloads: &Downloads,
    ) -> Result<Bytes, RunError> {
        let Some(chunk) = chunk else { return Ok(Bytes::new()) };
        let block = self.read_block(chunk.coarse, downloads).await?;
        prefetch(&block[..block.len().min(PREFETCHED_COARSE_BYTES)]);
        Ok(block)
    }

    async fn scan_lists(
        &mut self,
        downloads: &Downloads,
        shortlist: &mut Shortlist,
    ) -> Result<(), RunError> {
        let report = |cause| self.run.report_corruption(cause);
        let mut matches = Vec::new();
        let ranks = self.pending_ranks.start..downloads.end_rank;
        // Each coarse block is looked up one step early, and loads while its predecessor is scanned.
        let get_chunks = |rank: usize| self.index.get_chunks(self.lists[rank]);
        let mut chunks = ranks.clone().flat_map(get_chunks);
        let mut next_coarse = self.read_coarse_block(chunks.next(), downloads).await?;
        for rank in ranks {
            let template = Candidate {
                part_index: self.part_index,
                list_rank: rank as u32,
                ..Candidate::default()
            };
            let (mut list_query, mut allowed_count) = (None, 0);
            for address in get_chunks(rank) {
                yield_if_due().await;
                let coarse = next_coarse;
                next_coarse = self.read_coarse_block(chunks.next(), downloads).await?;
                let chunk = CoarseChunk::decode(&coarse, self.index.get_quantizer(), self.allowed)
                    .map_err(report)?;
                if chunk.count_allowed() == 0 {
                    continue;
                }
                allowed_count += chunk.count_allowed();
                let list_query =
                    list_query.get_or_insert_with(|| self.query.prepare_list(self.lists[rank]));
                list_query.scan_chunk(&chunk, shortlist, &mut matches);
                if !matches.is_empty() {
                    let fine = self.read_block(address.fine, downloads).await?;
                    list_query
                        .refine_matches(&matches, &fine, template, shortlist)
                        .map_err(report)?;
                }
            }
            self.plan.record_list(allowed_count);
        }
        self.pending_ranks.start = downloads.end_rank;
        Ok(())
    }
}
