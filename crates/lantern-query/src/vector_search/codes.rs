//! Scans the codes of all parts in two rounds, through one [`Cascade`].
//!
//! The first round scans the nearest few lists of each run, and the parts that have no lists. That gives a
//! threshold. The second round scans all other lists, except those that provably have no row within it.
//!
//! A round is divided into *steps*, which bound the codes that are held at once. A step loads its lists
//! from all runs at once, and then the fine codes of their matches. So a cold one usually takes two round
//! trips, and a warm one waits for nothing.
//! Thresholds depend on the order of the scan, so what is cached never changes that order.

use std::cmp::Reverse;

use fixedbitset::FixedBitSet;
use futures::future::{try_join_all, try_join4};
use lantern_index::prefetch::prefetch;
use lantern_index::vector::{
    Candidate, Cascade, CoarseList, FineMatch, ListScan, Quantizer, RunQuery, Screen, Shortlist,
};
use lantern_run::vector::MissingPages;
use lantern_run::{PartData, QUERY_READ_OPTIONS, RunError, VectorField};
use lantern_scheduler::{Counter, StageTimer, yield_if_due};
use lantern_snapshot::RowLocation;
use lantern_threshold::Threshold;
use tokio::sync::SetOnce;

use super::VectorSearch;
use super::memory::MemoryScan;
use super::run_scan::RunScan;
use super::targets::get_location;
use crate::fusion::RerankSelector;

/// The task may yield after it has scanned this many vectors, in about 50 µs.
const VECTORS_PER_YIELD: Threshold = Threshold::new(16_384, 1..=16);
/// A part is scanned sparsely if it has more than this many vectors for each allowed one. Reading the
/// whole sign codes of those then costs less than reading the heads of all.
const SPARSE_SCAN_RATIO: usize = 4;
/// The same, for the bytes that a [`Screen`] reads.
const UNSCREENED_SCAN_RATIO: usize = 16;
/// A scan that will be restricted takes this many times fewer vectors before its first threshold.
const RESTRICTED_POOL_DIVISOR: usize = 4;
/// The number of lists whose screens are being loaded ahead of the one in use.
const SCREEN_PREFETCH_DISTANCE: usize = 3;

/// The rows of one part that a search may return.
#[derive(Clone, Copy)]
pub(super) struct AllowedRows<'a> {
    pub part_index: u32,
    pub rows: &'a FixedBitSet,
    /// The number of `rows` that have a vector.
    pub count: usize,
}

impl AllowedRows<'_> {
    pub fn is_sparse(&self, vector_count: usize) -> bool {
        vector_count > SPARSE_SCAN_RATIO * self.count
    }

    pub fn allows_screens(&self, vector_count: usize) -> bool {
        vector_count <= UNSCREENED_SCAN_RATIO * self.count
    }
}

/// One list of the current step.
pub(super) struct PendingList<'a> {
    pub scan: ListScan<'a>,
    /// The list has no row with a lower key.
    pub min_key: f64,
    /// Whether it has the nearest centroid of a run with several lists.
    pub is_nearest: bool,
    /// The screen for `screen_threshold`, which is at least the present threshold.
    screen: Option<Screen>,
    /// It is negative infinity unless [`AllowedRows::allows_screens`].
    screen_threshold: f64,
}

impl<'a> PendingList<'a> {
    pub fn new(scan: ListScan<'a>, min_key: f64, is_nearest: bool, allows_screen: bool) -> Self {
        let screen_threshold = if allows_screen { f64::INFINITY } else { f64::NEG_INFINITY };
        Self { scan, min_key, is_nearest, screen: None, screen_threshold }
    }

    /// Returns whether the list has a screen at `threshold`.
    pub fn update_screen(&mut self, threshold: f64) -> bool {
        if threshold < self.screen_threshold {
            (self.screen, self.screen_threshold) = (self.scan.create_screen(threshold), threshold);
        }
        self.screen.is_some()
    }
}

pub(super) struct CodeScan<'a> {
    pub field: &'a VectorField,
    pub runs: Vec<RunScan<'a>>,
    pub memory_parts: Vec<MemoryScan<'a>>,
    pub cascade: Cascade<'a>,
    pub shortlist: Shortlist,
    /// The arguments of [`Self::restrict_shortlist`], until the first lists are in the cascade.
    pending_restriction: Option<(&'a SetOnce<RerankSelector>, usize)>,
    /// The result of that call.
    distant_rows: Vec<RowLocation>,
    /// It is stopped while the scan waits for the text side.
    timer: Option<StageTimer>,
    /// The number of vectors in the lists that the cascade has got.
    scanned_code_count: usize,
}

/// Returns the rows that may be among the nearest `limit`, by ascending key. They come from the codes of
/// `parts` and from `exact_scan`, which covers the other parts and runs beside the first round. With a
/// `selector`, it may omit the rows that do not decide the best fused rows: see [`super::targets`].
pub(super) async fn scan_codes(
    search: &VectorSearch<'_>,
    mut parts: Vec<AllowedRows<'_>>,
    limit: usize,
    selector: Option<&SetOnce<RerankSelector>>,
    timer: StageTimer,
    exact_scan: impl Future<Output = Result<Vec<Candidate>, RunError>>,
) -> Result<Vec<Candidate>, RunError> {
    // The nearest lists of the largest run give the tightest threshold for all the rest.
    parts.sort_by_key(|part| {
        let index = search.get_index(part.part_index as usize);
        Reverse((index.map(|(_, index)| index.get_quantizer().get_list_count() > 1), part.count))
    });
    let indexes =
        Vec::from_iter(parts.iter().map_while(|part| search.get_index(part.part_index as usize)));
    let (run_parts, memory_parts) = parts.split_at(indexes.len());
    let field = search.field;
    let row_quantizer = (!memory_parts.is_empty())
        .then(|| Quantizer::for_row_codes(field.metric, field.dimensions));
    let mut queries: Vec<RunQuery> = Vec::new();
    let mut query_indexes = Vec::with_capacity(indexes.len() + 1);
    for quantizer in indexes.iter().map(|(_, index)| index.get_quantizer()).chain(&row_quantizer) {
        let has_quantizer = |query: &RunQuery| {
            query.get_quantizer().get_fingerprint() == quantizer.get_fingerprint()
        };
        query_indexes.push(queries.iter().position(has_quantizer).unwrap_or_else(|| {
            queries.push(RunQuery::new(quantizer, &search.query));
            queries.len() - 1
        }));
    }

    let mut all_norm_bounds = Vec::with_capacity(indexes.len());
    queries.iter_mut().for_each(|query| query.max_norm = 0.0);
    for (&(run, index), &query_index) in indexes.iter().zip(&query_indexes) {
        let norm_bounds = index.load_norm_bounds(run, field, QUERY_READ_OPTIONS).await?;
        queries[query_index].max_norm = queries[query_index].max_norm.max(norm_bounds.max_norm);
        all_norm_bounds.push(norm_bounds);
    }
    if let Some(&query_index) = query_indexes.get(indexes.len()) {
        queries[query_index].max_norm = f64::INFINITY;
    }

    let shortlist = Shortlist::new(limit);
    let mut cascade = Cascade::new(&queries, &shortlist);
    if selector.is_some() {
        cascade.set_limit(limit.div_ceil(RESTRICTED_POOL_DIVISOR));
    }
    let mut scan = CodeScan {
        field,
        pending_restriction: selector.map(|selector| (selector, limit)),
        distant_rows: Vec::new(),
        timer: Some(timer),
        scanned_code_count: 0,
        runs: Vec::with_capacity(indexes.len()),
        memory_parts: Vec::new(),
        cascade,
        shortlist,
    };
    let run_row_count: usize = run_parts.iter().map(|part| part.count).sum();
    for (((&allowed, &(run, index)), &query_index), norm_bounds) in
        run_parts.iter().zip(&indexes).zip(&query_indexes).zip(all_norm_bounds)
    {
        let mut run_scan = RunScan::new(run, index, allowed, &queries[query_index], norm_bounds);
        run_scan.plan_first_round(limit, allowed.count as f64 / run_row_count as f64);
        scan.runs.push(run_scan);
    }
    for &allowed in memory_parts {
        if let PartData::Memory(part) = search.get_part_data(allowed.part_index as usize) {
            let (schema, query) =
                (search.snapshot.get_schema(), &queries[query_indexes[indexes.len()]]);
            scan.memory_parts.push(MemoryScan { part, schema, field, allowed, query });
        }
    }

    let gap_reads = Vec::from_iter(scan.runs.iter().map(|run| run.read_gaps(field)));
    let map_runs = scan.runs.iter().filter(|_| selector.is_some());
    let map_reads = Vec::from_iter(map_runs.map(|run| run.preload_row_map(field)));
    let (exact_candidates, (), gaps, _) =
        try_join4(exact_scan, scan.load_step(), try_join_all(gap_reads), try_join_all(map_reads))
            .await?;
    for candidate in exact_candidates {
        scan.shortlist.offer_candidate(candidate);
    }
    scan.runs.iter_mut().zip(gaps).for_each(|(run, gaps)| run.set_gaps(gaps));
    let (mut lists, mut small_part_query) = (scan.take_lists(), None);
    for part in &scan.memory_parts {
        lists.extend(part.prepare_scan(&mut small_part_query, &mut scan.shortlist).await);
    }
    // The first lists hold most of the nearest rows, and so lower the threshold for the rest.
    lists.sort_by_key(|list| {
        (!list.is_nearest, list.scan.geometry.get_squared_distance().to_bits())
    });
    scan.scan_lists(lists).await?;
    scan.scan_round().await?;
    let first_round_code_count = scan.scanned_code_count;
    let threshold = scan.shortlist.get_threshold();
    scan.runs.iter_mut().for_each(|run| run.plan_second_round(threshold));
    scan.cascade.defer_refinement();
    scan.scan_round().await?;
    Counter::CoarseCodes.add_count(scan.scanned_code_count);
    let stored_code_count: usize = indexes.iter().map(|(_, index)| index.get_vector_count()).sum();
    let second_round_code_count = scan.scanned_code_count - first_round_code_count;
    Counter::ScanFallbacks.add_count((second_round_code_count > stored_code_count / 2).into());
    let mut candidates = std::mem::take(scan.shortlist.sort_candidates());
    candidates.retain(|row| scan.distant_rows.binary_search(&get_location(row)).is_err());
    Ok(candidates)
}

impl<'a> CodeScan<'a> {
    /// Scans the pending lists of all runs.
    async fn scan_round(&mut self) -> Result<(), RunError> {
        while self.runs.iter().any(RunScan::has_pending_lists) {
            self.load_step().await?;
            let lists = self.take_lists();
            self.scan_lists(lists).await?;
        }
        Ok(())
    }

    /// Starts the next step of each run, and loads its lists.
    async fn load_step(&mut self) -> Result<(), RunError> {
        let (threshold, mut loads, mut byte_count) =
            (self.shortlist.get_threshold(), Vec::new(), 0);
        for run in &mut self.runs {
            if !run.start_step(threshold, &mut byte_count) {
                loads.push(Box::pin(run.load_lists()));
            }
        }
        if !loads.is_empty() {
            try_join_all(loads).await?;
            let mut byte_count = 0;
            self.runs.iter().for_each(|run| run.prefetch_next_step(&mut byte_count));
        }
        Ok(())
    }

    fn take_lists(&mut self) -> Vec<PendingList<'a>> {
        let threshold = self.shortlist.get_threshold();
        let mut lists = Vec::with_capacity(self.runs.iter().map(RunScan::count_step_lists).sum());
        self.runs.iter_mut().for_each(|run| run.take_lists(threshold, &mut lists));
        lists
    }

    async fn scan_lists(&mut self, lists: Vec<PendingList<'a>>) -> Result<(), RunError> {
        let (mut lists, mut vector_count) = (lists.into_iter(), 0);
        while let Some(mut list) = lists.next() {
            let threshold = self.shortlist.get_threshold();
            if let Some(upcoming) = lists.as_slice().get(2 * SCREEN_PREFETCH_DISTANCE) {
                prefetch::<CoarseList>(&upcoming.scan.codes);
            }
            if let Some(upcoming) = lists.as_mut_slice().get_mut(SCREEN_PREFETCH_DISTANCE - 1)
                && upcoming.update_screen(threshold)
            {
                upcoming.screen.inspect(|&screen| upcoming.scan.prefetch_screen(screen));
            }
            if list.min_key > threshold {
                continue;
            }
            vector_count += list.scan.codes.get_vector_count();
            self.scanned_code_count += list.scan.codes.get_vector_count();
            if list.screen.is_none() {
                list.update_screen(threshold);
            }
            if let Some(screen) = list.screen {
                self.cascade.add_screened_list(list.scan, screen, &self.shortlist);
            } else {
                let next_list = lists.as_slice().first().filter(|list| list.screen.is_none());
                self.cascade.add_list(list.scan, next_list.map(|list| &list.scan), &self.shortlist);
            }
            if self.cascade.is_full() {
                self.refine_matches(false).await?;
            }
            if VECTORS_PER_YIELD.is_reached_by(vector_count) {
                vector_count = 0;
                yield_if_due().await;
            }
        }
        self.refine_matches(true).await
    }

    /// Gives the cascade the fine codes that it asks for. See [`Cascade::take_best_matches`] for `is_last`.
    async fn refine_matches(&mut self, is_last: bool) -> Result<(), RunError> {
        if let Some((selector, limit)) = self.pending_restriction.take() {
            self.timer = None;
            let selector = selector.wait().await;
            self.timer = Some(StageTimer::start("vector"));
            self.distant_rows = Box::pin(self.restrict_shortlist(selector, limit)).await?;
        }
        while let Some(matches) = self.cascade.take_best_matches(&mut self.shortlist, is_last) {
            self.refine_into(&matches, None).await?;
        }
        Ok(())
    }

    /// Offers `matches`, which are sorted by part, to `output` or else to the shortlist of the scan.
    pub(super) async fn refine_into(
        &mut self,
        matches: &[FineMatch],
        output: Option<&mut Shortlist>,
    ) -> Result<(), RunError> {
        Counter::FineCodes.add_count(matches.len());
        let Self { runs, memory_parts, cascade, shortlist, .. } = self;
        let shortlist = output.unwrap_or(shortlist);
        for part in &*memory_parts {
            let matches = select_part_matches(matches, part.allowed.part_index);
            if !matches.is_empty() {
                cascade.refine_matches(matches, &part.get_fine_codes(matches), shortlist);
            }
        }
        // The shortlist does not depend on the order of these offers.
        let mut cold_run_indexes = Vec::new();
        for (run_index, run) in runs.iter().enumerate() {
            if !refine_run_matches(run, matches, cascade, shortlist)? {
                cold_run_indexes.push(run_index);
            }
        }
        if !cold_run_indexes.is_empty() {
            Box::pin(load_fine_codes(runs, &cold_run_indexes, matches, cascade)).await?;
            for run_index in cold_run_indexes {
                let is_loaded = refine_run_matches(&runs[run_index], matches, cascade, shortlist)?;
                assert!(is_loaded, "a run holds the pages that it has loaded");
            }
        }
        if VECTORS_PER_YIELD.is_reached_by(16 * matches.len()) {
            yield_if_due().await;
        }
        Ok(())
    }
}

/// Offers those of `matches` that belong to `run` and returns true, unless a fine code is not in memory.
fn refine_run_matches(
    run: &RunScan,
    matches: &[FineMatch],
    cascade: &mut Cascade,
    shortlist: &mut Shortlist,
) -> Result<bool, RunError> {
    match select_part_matches(matches, run.get_part_index()) {
        [] => Ok(true),
        matches => {
            run.visit_fine_codes(matches, |codes| cascade.refine_matches(matches, codes, shortlist))
        }
    }
}

/// Loads the fine codes of `matches` for the `runs` at `cold_run_indexes`. If that needs the bucket, the same
/// round trip downloads those of the queued matches of all runs.
async fn load_fine_codes(
    runs: &mut [RunScan<'_>],
    cold_run_indexes: &[usize],
    matches: &[FineMatch],
    cascade: &mut Cascade<'_>,
) -> Result<(), RunError> {
    let mut all_pages = Vec::from_iter(runs.iter().map(|_| MissingPages::default()));
    let mut needs_download = false;
    for &run_index in cold_run_indexes {
        let run = &mut runs[run_index];
        let pages = run.find_missing_pages(select_part_matches(matches, run.get_part_index()))?;
        needs_download = needs_download || run.needs_download(&pages);
        all_pages[run_index] = pages;
    }
    let mut loads = Vec::new();
    for (run_index, (run, pages)) in runs.iter_mut().zip(all_pages).enumerate() {
        let upcoming_codes =
            needs_download.then(|| cascade.list_queued_codes(run.get_part_index()));
        if needs_download || cold_run_indexes.contains(&run_index) {
            loads.push(run.load_pages(pages, upcoming_codes));
        }
    }
    try_join_all(loads).await.map(drop)
}

/// Returns the range of `matches`, which are sorted by part, that belongs to `part_index`.
fn select_part_matches(matches: &[FineMatch], part_index: u32) -> &[FineMatch] {
    let matches = &matches[matches.partition_point(|vector| vector.part_index < part_index)..];
    &matches[..matches.partition_point(|vector| vector.part_index == part_index)]
}
