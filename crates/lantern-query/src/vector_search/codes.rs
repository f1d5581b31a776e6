//! Scans the codes of all parts in two rounds, through one [`Cascade`].
//!
//! The first round scans the nearest few lists of each run, and the parts that have no lists. That gives a
//! threshold. The second round scans all other lists, except those that provably have no row within it.
//!
//! A round is divided into *steps*, which bound the codes that are held at once. A step loads its lists
//! from all runs at once, so a cold one takes one round trip and a warm one waits for nothing.
//! Thresholds depend on the order of the scan, so what is cached never changes that order.

use std::cmp::Reverse;

use fixedbitset::FixedBitSet;
use futures::future::{try_join_all, try_join3};
use lantern_index::vector::{
    Candidate, Cascade, FineMatch, ListScan, Quantizer, RunQuery, Shortlist,
};
use lantern_run::{PartData, QUERY_READ_OPTIONS, RunError};
use lantern_scheduler::yield_if_due;
use lantern_threshold::Threshold;

use super::VectorSearch;
use super::memory::MemoryScan;
use super::run_scan::RunScan;

/// The task may yield after it has scanned this many vectors, in about 50 µs.
const VECTORS_PER_YIELD: Threshold = Threshold::new(16_384, 1..=16);
/// A part is scanned sparsely if it has more than this many vectors for each allowed one. Reading the
/// whole sign codes of those then costs less than reading the heads of all.
const SPARSE_SCAN_RATIO: usize = 4;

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
}

/// One list of the current step.
pub(super) struct PendingList<'a> {
    pub scan: ListScan<'a>,
    /// The list has no row with a lower key.
    pub min_key: f64,
    /// Whether it has the nearest centroid of a run with several lists.
    pub is_nearest: bool,
}

struct CodeScan<'a> {
    runs: Vec<RunScan<'a>>,
    memory_parts: Vec<MemoryScan<'a>>,
    cascade: Cascade<'a>,
    shortlist: Shortlist,
}

/// Returns the rows that may be among the nearest `limit`, by ascending key. They come from the codes of
/// `parts` and from `exact_scan`, which covers the other parts and runs beside the first round.
pub(super) async fn scan_codes(
    search: &VectorSearch<'_>,
    mut parts: Vec<AllowedRows<'_>>,
    limit: usize,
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

    let shortlist = Shortlist::new(limit);
    let cascade = Cascade::new(&queries, &shortlist);
    let mut scan = CodeScan {
        runs: Vec::with_capacity(indexes.len()),
        memory_parts: Vec::new(),
        cascade,
        shortlist,
    };
    let run_row_count: usize = run_parts.iter().map(|part| part.count).sum();
    for ((&allowed, &(run, index)), &query_index) in
        run_parts.iter().zip(&indexes).zip(&query_indexes)
    {
        let norm_bounds = index.load_norm_bounds(run, field, QUERY_READ_OPTIONS).await?;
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
    let (exact_candidates, (), gaps) =
        try_join3(exact_scan, scan.scan_round(true), try_join_all(gap_reads)).await?;
    for candidate in exact_candidates {
        scan.shortlist.offer_candidate(candidate);
    }
    scan.shortlist.lower_threshold();
    scan.runs.iter_mut().zip(gaps).for_each(|(run, gaps)| run.plan_second_round(gaps));
    scan.scan_round(false).await?;
    Ok(std::mem::take(scan.shortlist.sort_candidates()))
}

impl<'a> CodeScan<'a> {
    /// Scans the pending lists of all runs.
    async fn scan_round(&mut self, mut includes_memory_parts: bool) -> Result<(), RunError> {
        while includes_memory_parts || self.runs.iter().any(RunScan::has_pending_lists) {
            let threshold = self.shortlist.get_threshold();
            let (mut loads, mut byte_count) = (Vec::new(), 0);
            for run in &mut self.runs {
                if !run.start_step(threshold, &mut byte_count) {
                    loads.push(Box::pin(run.load_lists()));
                }
            }
            try_join_all(loads).await?;
            let mut lists = Vec::new();
            self.runs.iter_mut().for_each(|run| run.take_lists(&mut lists));
            // The first lists hold most of the nearest rows, and so lower the threshold for the rest.
            lists.sort_by_key(|list| !list.is_nearest);
            if std::mem::take(&mut includes_memory_parts) {
                let mut small_part_query = None;
                for part in &self.memory_parts {
                    lists.extend(
                        part.prepare_scan(&mut small_part_query, &mut self.shortlist).await,
                    );
                }
            }
            self.scan_lists(lists).await?;
        }
        Ok(())
    }

    async fn scan_lists(&mut self, lists: Vec<PendingList<'a>>) -> Result<(), RunError> {
        let (mut lists, mut vector_count) = (lists.into_iter(), 0);
        while let Some(list) = lists.next() {
            if list.min_key > self.shortlist.get_threshold() {
                continue;
            }
            vector_count += list.scan.codes.get_vector_count();
            let next_list = lists.as_slice().first().map(|list| &list.scan);
            self.cascade.add_list(list.scan, next_list, &self.shortlist);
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
        let Self { runs, memory_parts, cascade, shortlist } = self;
        while let Some(matches) = cascade.take_best_matches(shortlist, is_last) {
            let mut refine = |matches: &[FineMatch], codes: &[&[u8]]| {
                cascade.refine_matches(matches, codes, shortlist)
            };
            for part in &*memory_parts {
                let matches = select_part_matches(&matches, part.allowed.part_index);
                if !matches.is_empty() {
                    refine(matches, &part.get_fine_codes(matches));
                }
            }
            // The shortlist does not depend on the order of these offers.
            let mut cold_runs = Vec::new();
            for run in &mut *runs {
                let matches = select_part_matches(&matches, run.get_part_index());
                if !matches.is_empty()
                    && !run.visit_fine_codes(matches, |codes| refine(matches, codes))?
                {
                    cold_runs.push((run, matches));
                }
            }
            if !cold_runs.is_empty() {
                let mut loads = Vec::new();
                for (run, matches) in &mut cold_runs {
                    loads.push(Box::pin(run.load_fine_codes(matches)));
                }
                try_join_all(loads).await?;
                for (run, matches) in cold_runs {
                    let is_loaded =
                        run.visit_fine_codes(matches, |codes| refine(matches, codes))?;
                    assert!(is_loaded, "a run holds the pages that it has loaded");
                }
            }
            if VECTORS_PER_YIELD.is_reached_by(16 * matches.len()) {
                yield_if_due().await;
            }
        }
        Ok(())
    }
}

/// Returns the range of `matches`, which are sorted by part, that belongs to `part_index`.
fn select_part_matches(matches: &[FineMatch], part_index: u32) -> &[FineMatch] {
    let matches = &matches[matches.partition_point(|vector| vector.part_index < part_index)..];
    &matches[..matches.partition_point(|vector| vector.part_index == part_index)]
}
