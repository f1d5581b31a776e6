//! Scans the codes of runs in rounds. Each round reads from all runs at once.
//!
//! The first round scans the nearest few lists of each run. Each later round at most doubles the
//! scanned lists of a run, up to the margin that [`compute_max_margin`] derives from the rows found.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::FutureExt;
use futures::future::try_join_all;
use lantern_index::vector::{
    Candidate, CoarseBatch, ListRanking, QueryVector, RunQuery, RunStatistics, Shortlist,
    compute_max_margin, plan_first_round, refine_matches,
};
use lantern_run::vector::{ChunkAddress, VectorIndex};
use lantern_run::{BlockAddress, QUERY_READ_OPTIONS, Run, RunError};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::ScanMode;
use crate::prefetch::overlap_prefetch;

/// The codes of one run that one step covers. It holds those that it downloads until they are scanned.
const MAX_DOWNLOAD_BYTES: Threshold = Threshold::new(48 << 20, 1..=1024);
/// The chunks that are scanned together, in about 30 µs at 768 dimensions.
pub(super) const BATCH_CHUNK_COUNT: Threshold = Threshold::new(16, 1..=4);

/// A round that has to wait for the bucket also downloads the lists within the margin, up to this
/// multiple of its own end rank.
const PREFETCH_FACTOR: usize = 8;

/// The scan of one run.
pub(super) struct RunScan<'a> {
    part_index: u32,
    run: &'a Run,
    index: &'a VectorIndex,
    allowed: &'a FixedBitSet,
    allowed_count: usize,
    query: RunQuery<'a>,
    ranking: ListRanking<'a>,
    /// See [`CoarseBatch::estimate_squared_residual`]. It describes the first list, and is 0 if that is empty.
    row_squared_residual: f32,
    /// The result of [`compute_max_margin`] after the previous round.
    max_margin: f32,
    skips_lists: bool,
    /// The ranks that the current round has yet to scan.
    pending_ranks: Range<usize>,
}

/// The blocks that had to be downloaded for the lists up to `end_rank`.
struct Downloads {
    end_rank: usize,
    blocks: BTreeMap<BlockAddress, Bytes>,
}

/// Returns a shortlist of the nearest `limit` allowed rows in the first lists of `scans`.
pub(super) async fn scan_first_round(
    scans: &mut [RunScan<'_>],
    limit: usize,
    mode: ScanMode,
) -> Result<Shortlist, RunError> {
    // The nearest lists of the largest run give the tightest threshold for all the rest.
    scans.sort_by_key(|scan| std::cmp::Reverse((scan.get_list_count() > 1, scan.allowed_count)));
    let total_count: usize = scans.iter().map(|scan| scan.allowed_count).sum();
    for scan in &mut *scans {
        let run_share = scan.allowed_count as f64 / total_count as f64;
        scan.skips_lists = mode == ScanMode::Approximate;
        scan.pending_ranks = match scan.skips_lists {
            true => plan_first_round(scan.get_list_count(), scan.allowed_count, limit, run_share),
            false => 0..scan.get_list_count(),
        };
    }
    let mut shortlist = Shortlist::new(limit);
    scan_round(scans, &mut shortlist).await?;
    Ok(shortlist)
}

/// Scans the other lists that may have one of the nearest `limit` rows. By now, `shortlist` should
/// also have the rows of the parts without lists, since each near row shortens the scan.
pub(super) async fn scan_later_rounds(
    scans: &mut [RunScan<'_>],
    limit: usize,
    shortlist: &mut Shortlist,
) -> Result<(), RunError> {
    loop {
        let result = shortlist.sort_candidates().get(..limit);
        scans.iter_mut().for_each(|scan| scan.plan_next_round(result));
        if scans.iter().all(|scan| scan.pending_ranks.is_empty()) {
            return Ok(());
        }
        scan_round(scans, shortlist).await?;
    }
}

/// Scans the pending lists of all `scans`.
async fn scan_round(scans: &mut [RunScan<'_>], shortlist: &mut Shortlist) -> Result<(), RunError> {
    let mut scans = Vec::from_iter(scans.iter_mut().filter(|scan| !scan.pending_ranks.is_empty()));
    let mut downloads = Vec::with_capacity(scans.len());
    for scan in &mut scans {
        downloads.push(scan.download_lists());
    }
    let downloads = try_join_all(downloads).await?;
    // The first lists hold most of the nearest rows, and so lower the threshold for the rest.
    for (scan, downloads) in scans.iter_mut().zip(&downloads) {
        if scan.get_list_count() > 1 && scan.pending_ranks.start == 0 {
            scan.scan_lists(1, downloads, shortlist).await?;
        }
    }
    for (scan, downloads) in scans.iter_mut().zip(downloads) {
        scan.scan_lists(downloads.end_rank, &downloads, shortlist).await?;
        // Thresholds depend on the order of the scan, so what is cached must not change it.
        while !scan.pending_ranks.is_empty() {
            let downloads = Box::pin(scan.download_lists()).await?;
            scan.scan_lists(downloads.end_rank, &downloads, shortlist).await?;
        }
    }
    Ok(())
}

/// Starts to download the lists of the first round of a search without a filter.
pub(super) fn prefetch_nearest_lists(
    run: &Run,
    index: &VectorIndex,
    query: &QueryVector,
    limit: usize,
) {
    let (quantizer, row_count) = (index.get_quantizer(), run.get_row_count() as usize);
    let mut ranking = ListRanking::new(&RunQuery::new(quantizer, query), RunStatistics::UNMEASURED);
    ranking.rank_lists(plan_first_round(quantizer.get_list_count(), row_count, limit, 1.0).end);
    start_downloads(run, index, ranking.get_lists());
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
        let chunks = index.get_chunks(lists[list_count]);
        let blocks = chunks.iter().flat_map(|chunk| [chunk.coarse, chunk.fine]);
        byte_count += blocks.clone().map(|block| block.length as usize).sum::<usize>();
        if !BlockAddress::join_adjacent(blocks).is_some_and(|span| run.is_block_cached(span)) {
            let missing_chunks = chunks.iter().filter(|chunk| !run.is_block_cached(chunk.fine));
            addresses.extend(missing_chunks.flat_map(|chunk| [chunk.coarse, chunk.fine]));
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
        statistics: RunStatistics,
    ) -> Self {
        let query = RunQuery::new(index.get_quantizer(), query);
        let ranking = ListRanking::new(&query, statistics);
        let part_index = part_index as u32;
        Self {
            part_index,
            run,
            index,
            allowed,
            allowed_count,
            query,
            ranking,
            row_squared_residual: 0.0,
            max_margin: f32::NEG_INFINITY,
            skips_lists: true,
            pending_ranks: 0..0,
        }
    }

    fn get_list_count(&self) -> usize {
        self.index.get_quantizer().get_list_count()
    }

    /// Sets the pending ranks. `result` has the nearest rows of all parts, unless too few are known.
    fn plan_next_round(&mut self, result: Option<&[Candidate]>) {
        let start = self.pending_ranks.end;
        if start < self.get_list_count() {
            self.max_margin = result.map_or(f32::INFINITY, |result| {
                compute_max_margin(
                    &mut self.ranking,
                    self.part_index,
                    self.row_squared_residual,
                    result,
                )
            });
            self.pending_ranks.end = self.ranking.find_end_rank(start..2 * start, self.max_margin);
        }
    }

    /// Downloads the pending lists that are not cached. If there are any, it also starts on the
    /// lists of the likely next rounds, each of which would otherwise cost another round trip.
    async fn download_lists(&mut self) -> Result<Downloads, RunError> {
        let Range { start, end } = self.pending_ranks;
        self.ranking.rank_lists(end);
        let (addresses, list_count) =
            find_missing_blocks(self.run, self.index, &self.ranking.get_lists()[start..end]);
        let (run, index, ranking) = (self.run, self.index, &mut self.ranking);
        let max_margin = self.max_margin;
        let prefetch = move || async move {
            if !run.has_download_backlog() {
                let end = ranking.find_end_rank(end..PREFETCH_FACTOR * end, max_margin);
                start_downloads(run, index, &ranking.get_lists()[start + list_count..end]);
            }
        };
        let payloads =
            overlap_prefetch(run.read_blocks(&addresses, QUERY_READ_OPTIONS), prefetch).await?;
        Ok(Downloads {
            end_rank: start + list_count,
            blocks: addresses.into_iter().zip(payloads).collect(),
        })
    }

    /// Returns the payloads of `addresses`, from `downloads` or else from the cache.
    async fn read_blocks(
        &self,
        addresses: &[BlockAddress],
        downloads: &Downloads,
    ) -> Result<Vec<Bytes>, RunError> {
        let mut cached_addresses = addresses.to_vec();
        cached_addresses.retain(|address| !downloads.blocks.contains_key(address));
        let mut payloads = self.run.read_blocks(&cached_addresses, QUERY_READ_OPTIONS).await?;
        for (index, address) in addresses.iter().enumerate() {
            if let Some(payload) = downloads.blocks.get(address) {
                payloads.insert(index, payload.clone());
            }
        }
        Ok(payloads)
    }

    /// Scans the pending lists before `end_rank`, except those that are too far.
    async fn scan_lists(
        &mut self,
        end_rank: usize,
        downloads: &Downloads,
        shortlist: &mut Shortlist,
    ) -> Result<(), RunError> {
        let mut batch = Vec::new();
        for rank in self.pending_ranks.start..end_rank {
            if self.skips_lists && self.ranking.is_list_too_far(rank, shortlist) {
                continue;
            }
            self.ranking.prefetch_centroid(rank);
            for &chunk in self.index.get_chunks(self.ranking.get_lists()[rank]) {
                batch.push((rank, chunk));
                if BATCH_CHUNK_COUNT.is_reached_by(batch.len()) {
                    self.scan_chunks(&batch, downloads, shortlist).await?;
                    batch.clear();
                }
            }
        }
        if !batch.is_empty() {
            self.scan_chunks(&batch, downloads, shortlist).await?;
        }
        self.pending_ranks.start = end_rank;
        Ok(())
    }

    /// Scans `chunks`, each of which comes with the rank of its list, in ascending order.
    async fn scan_chunks(
        &mut self,
        chunks: &[(usize, ChunkAddress)],
        downloads: &Downloads,
        shortlist: &mut Shortlist,
    ) -> Result<(), RunError> {
        yield_if_due().await;
        let report = |cause| self.run.report_corruption(cause);
        let addresses: Vec<_> = chunks.iter().map(|(_, chunk)| chunk.coarse).collect();
        let coarse_blocks = self.read_blocks(&addresses, downloads).await?;
        let batch = CoarseBatch::decode(&coarse_blocks, self.index.get_quantizer(), self.allowed)
            .map_err(report)?;
        if chunks[0].0 == 0 && self.row_squared_residual == 0.0 && self.get_list_count() > 1 {
            self.row_squared_residual = batch.estimate_squared_residual(self.index.get_quantizer());
        }
        let mut queries = BTreeMap::new();
        for (&(rank, _), &allowed_count) in chunks.iter().zip(batch.get_allowed_counts()) {
            if allowed_count > 0 {
                let list_index = self.ranking.get_lists()[rank];
                queries.entry(rank).or_insert_with(|| self.query.prepare_list(list_index));
            }
        }
        let mut queue = batch.find_matches(&|index| &queries[&chunks[index].0], shortlist);
        let mut fine_blocks = vec![None; chunks.len()];
        while let Some(matches) = queue.take_best_matches(shortlist) {
            let (mut indexes, mut addresses) = (Vec::new(), Vec::new());
            for index in matches.iter().map(|vector| usize::from(vector.chunk_index)) {
                if fine_blocks[index].is_none() {
                    fine_blocks[index] = Some(Bytes::new());
                    indexes.push(index);
                    addresses.push(chunks[index].1.fine);
                }
            }
            for (index, block) in
                indexes.into_iter().zip(self.read_blocks(&addresses, downloads).await?)
            {
                fine_blocks[index] = Some(block);
            }
            let template = Candidate { part_index: self.part_index, ..Candidate::default() };
            let fine_chunks: Vec<_> = (fine_blocks.iter().zip(chunks))
                .map(|(block, &(rank, _))| {
                    (
                        block.as_deref().unwrap_or_default(),
                        Candidate { list_rank: rank as u32, ..template },
                    )
                })
                .collect();
            refine_matches(&matches, &fine_chunks, shortlist).map_err(report)?;
        }
        Ok(())
    }
}
