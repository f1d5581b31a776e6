//! Scans the codes of runs in rounds. Each round reads from all runs at once.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use fixedbitset::FixedBitSet;
use futures::FutureExt;
use futures::future::try_join_all;
use lantern_index::vector::{
    Candidate, CoarseBatch, CoarseMatch, ListRanking, MIN_OBSERVED_ROW_COUNT, ProbePlan,
    QueryVector, RunQuery, Shortlist, refine_matches,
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

/// The scan of one run.
pub(super) struct RunScan<'a> {
    part_index: u32,
    run: &'a Run,
    index: &'a VectorIndex,
    allowed: &'a FixedBitSet,
    allowed_count: usize,
    query: RunQuery<'a>,
    ranking: ListRanking<'a>,
    plan: ProbePlan,
    /// See [`VectorIndex::needs_full_scan`].
    needs_full_scan: bool,
    skips_lists: bool,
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
    mode: ScanMode,
) -> Result<Shortlist, RunError> {
    // The nearest lists of the largest run give the tightest threshold for all the rest.
    scans.sort_by_key(|scan| std::cmp::Reverse((scan.has_several_lists(), scan.allowed_count)));
    let row_count = limit.max(MIN_OBSERVED_ROW_COUNT);
    // `observed` is for the runs with several lists, and decides how many lists are scanned.
    let (mut observed, mut nearest) = (Shortlist::new(row_count), Shortlist::new(limit));
    let total_count: usize = scans.iter().map(|scan| scan.allowed_count).sum();
    let get_share = |scan: &RunScan| scan.allowed_count as f64 / total_count as f64;
    for scan in &mut scans {
        scan.skips_lists = mode == ScanMode::Approximate && !scan.needs_full_scan;
        scan.pending_ranks = match scan.skips_lists {
            true => scan.plan.plan_first_round(row_count, get_share(scan)),
            false => 0..scan.index.get_quantizer().get_list_count(),
        };
    }
    while scans.iter().any(|scan| !scan.pending_ranks.is_empty()) {
        let downloads = try_join_all(scans.iter_mut().map(RunScan::download_lists)).await?;
        // The first lists hold most of the nearest rows, and so lower the threshold for the rest.
        for (scan, downloads) in scans.iter_mut().zip(&downloads) {
            if scan.has_several_lists() && scan.pending_ranks.start == 0 {
                scan.scan_lists(1, downloads, &mut observed).await?;
            }
        }
        for (scan, downloads) in scans.iter_mut().zip(downloads) {
            nearest.share_threshold(&observed);
            let shortlist = if scan.has_several_lists() { &mut observed } else { &mut nearest };
            scan.scan_lists(downloads.end_rank, &downloads, shortlist).await?;
            // Thresholds depend on the order of the scan, so what is cached must not change it.
            while !scan.pending_ranks.is_empty() {
                let downloads = Box::pin(scan.download_lists()).await?;
                scan.scan_lists(downloads.end_rank, &downloads, shortlist).await?;
            }
        }
        let best = Vec::from_iter(observed.sort_candidates().iter().take(row_count).copied());
        let get_rows = |part_index| best.iter().filter(move |row| row.part_index == part_index);
        let late_count =
            scans.iter().map(|scan| scan.plan.count_late_rows(get_rows(scan.part_index))).sum();
        let result = &best[..limit.min(best.len())];
        for scan in &mut scans {
            let (share, ranks) = (get_share(scan), scan.plan.plan_next_round());
            for row in get_rows(scan.part_index) {
                scan.plan.record_key(row.list_rank as usize, row.key);
            }
            if !ranks.is_empty()
                && (!scan.plan.has_converged(late_count, row_count, share)
                    || scan.plan.may_miss_lists(&mut scan.ranking, &observed, result, share))
            {
                scan.pending_ranks = ranks;
            }
        }
    }
    for &candidate in &*observed.sort_candidates() {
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
    let plan = ProbePlan::new(index.get_quantizer().get_list_count(), run.get_row_count() as usize);
    let mut ranking = ListRanking::new(&RunQuery::new(index.get_quantizer(), query));
    ranking.rank_lists(plan.plan_first_round(limit, 1.0).end);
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
        needs_full_scan: bool,
    ) -> Self {
        let query = RunQuery::new(index.get_quantizer(), query);
        let mut ranking = ListRanking::new(&query);
        if allowed_count < index.get_vector_count() {
            ranking.use_exact_boundaries();
        }
        let plan = ProbePlan::new(index.get_quantizer().get_list_count(), allowed_count);
        let part_index = part_index as u32;
        Self {
            part_index,
            run,
            index,
            allowed,
            allowed_count,
            query,
            ranking,
            plan,
            needs_full_scan,
            skips_lists: true,
            pending_ranks: 0..0,
        }
    }

    /// The lists of a full scan count as one, so that their rows do not end the scans of other runs.
    fn has_several_lists(&self) -> bool {
        self.index.get_quantizer().get_list_count() > 1 && !self.needs_full_scan
    }

    /// Downloads the pending lists that are not cached. If there are any, it also starts on the
    /// lists of a possible next round, which would otherwise cost another round trip.
    async fn download_lists(&mut self) -> Result<Downloads, RunError> {
        let Range { start, end } = self.pending_ranks;
        self.ranking.rank_lists(end);
        let (addresses, list_count) =
            find_missing_blocks(self.run, self.index, &self.ranking.get_lists()[start..end]);
        let (run, index, ranking) = (self.run, self.index, &mut self.ranking);
        let prefetch = move || async move {
            if !run.has_download_backlog() {
                ranking.rank_lists(if start == 0 { 2 * end } else { 4 * end });
                start_downloads(run, index, &ranking.get_lists()[start + list_count..]);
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
                self.plan.record_skipped_list(rank);
                continue;
            }
            self.plan.record_rows(rank, 0);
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
        let mut queries = BTreeMap::new();
        for (&(rank, _), &allowed_count) in chunks.iter().zip(batch.get_allowed_counts()) {
            if allowed_count > 0 {
                self.plan.record_rows(rank, allowed_count);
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
        if self.has_several_lists() {
            self.record_samples(&queue.samples, chunks, downloads).await?;
        }
        Ok(())
    }

    /// Gives the plan the key of the most promising of `samples` in each list of `chunks`.
    async fn record_samples(
        &mut self,
        samples: &[CoarseMatch<'_>],
        chunks: &[(usize, ChunkAddress)],
        downloads: &Downloads,
    ) -> Result<(), RunError> {
        let get_chunk = |row: &CoarseMatch| chunks[usize::from(row.chunk_index)];
        let mut rows = Vec::new();
        for list_samples in samples.chunk_by(|left, right| get_chunk(left).0 == get_chunk(right).0)
        {
            rows.extend(list_samples.iter().copied().min_by(CoarseMatch::compare_bounds));
        }
        let addresses = Vec::from_iter(rows.iter().map(|row| get_chunk(row).1.fine));
        let blocks = self.read_blocks(&addresses, downloads).await?;
        for (row, block) in rows.iter().zip(blocks) {
            let key =
                row.estimate_key(&block).map_err(|cause| self.run.report_corruption(cause))?;
            self.plan.record_key(get_chunk(row).0, key);
        }
        Ok(())
    }
}
