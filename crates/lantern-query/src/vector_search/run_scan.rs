//! Chooses the lists of one run that each step of [`super::codes`] scans, and loads their codes.

use std::ops::Range;
use std::sync::Arc;

use lantern_index::vector::{
    AllowedPositions, Candidate, CoarseList, FineMatch, ListGeometry, ListRanking, ListScan,
    QueryVector, RowPositions, RunQuery, RunStatistics, Selection, compute_max_margin,
    plan_first_round,
};
use lantern_run::vector::{LoadedPages, VectorIndex};
use lantern_run::{Run, RunError};
use lantern_threshold::Threshold;

use super::ScanMode;
use super::codes::{AllowedRows, PendingList};
use crate::prefetch::overlap_prefetch;

/// The stored codes of one run that one step covers. It holds those that it downloads.
const MAX_STEP_BYTES: Threshold = Threshold::new(48 << 20, 1..=1024);

/// A step that has to wait for the bucket also downloads the lists within the margin, up to this
/// multiple of the end rank of its round.
const PREFETCH_FACTOR: usize = 8;

/// Converting one allowed row to its run position costs as much as testing this many ordinals.
const CONVERSION_COST_RATIO: usize = 3;

/// With fewer allowed rows in a list than this, ranking and bounding the list costs more than scoring them.
const MIN_RANKED_LIST_ROW_COUNT: Threshold = Threshold::new(16, 1..=4);
/// Such a scan takes all other lists without ranking them once it goes beyond one in this many. Those cost
/// about as much as the ranked ones so far.
const MAX_RANKED_LIST_DIVISOR: usize = 6;

pub(super) struct RunScan<'a> {
    run: &'a Run,
    index: &'a VectorIndex,
    allowed: AllowedRows<'a>,
    query: &'a RunQuery<'a>,
    ranking: ListRanking<'a>,
    mode: ScanMode,
    /// See [`CoarseList::get_squared_residual`]. It describes the first list.
    row_squared_residual: f32,
    /// The result of [`compute_max_margin`] after the previous round.
    max_margin: f32,
    /// The ranks that the current round has yet to scan.
    pending_ranks: Range<usize>,
    /// See [`MIN_RANKED_LIST_ROW_COUNT`].
    has_sparse_lists: bool,
    /// Whether the pending ranks are in no particular order.
    is_unranked: bool,
    step: Step,
    /// These three serve only a sparse scan: see [`Self::convert_filter`].
    scanned_vector_count: usize,
    row_positions: Option<Arc<RowPositions>>,
    allowed_positions: Option<AllowedPositions>,
}

/// The lists of one run in the current step.
#[derive(Default)]
struct Step {
    /// The rank and the [`PendingList::min_key`] of each list.
    ranks: Vec<(usize, f64)>,
    list_indexes: Vec<u32>,
    /// The codes of each list, until they are taken.
    lists: Vec<Option<Arc<CoarseList>>>,
    loaded_pages: LoadedPages,
}

/// Starts to download the lists of the first round of a search without a filter.
pub(super) fn prefetch_nearest_lists(
    run: &Run,
    index: &VectorIndex,
    query: &QueryVector,
    limit: usize,
) {
    let (quantizer, row_count) = (index.get_quantizer(), run.get_row_count() as usize);
    let query = RunQuery::new(quantizer, query);
    let mut ranking = ListRanking::new(&query, RunStatistics::UNMEASURED);
    ranking.rank_lists(plan_first_round(quantizer.get_list_count(), row_count, limit, 1.0).end);
    start_downloads(run, index, ranking.get_lists());
}

/// Starts to download as many of `lists` as one step covers, without waiting for them.
fn start_downloads(run: &Run, index: &VectorIndex, lists: &[ListGeometry]) {
    let mut byte_count = 0;
    let list_indexes = lists.iter().map(|list| list.list_index).take_while(|&list_index| {
        let is_within_limit = !MAX_STEP_BYTES.is_reached_by(byte_count);
        byte_count += index.get_list_bytes(list_index);
        is_within_limit
    });
    index.prefetch_lists(run, &Vec::from_iter(list_indexes));
}

impl<'a> RunScan<'a> {
    pub fn new(
        run: &'a Run,
        index: &'a VectorIndex,
        allowed: AllowedRows<'a>,
        query: &'a RunQuery<'a>,
        statistics: RunStatistics,
        mode: ScanMode,
    ) -> Self {
        Self {
            run,
            index,
            allowed,
            query,
            ranking: ListRanking::new(query, statistics),
            mode,
            row_squared_residual: 0.0,
            max_margin: f32::NEG_INFINITY,
            pending_ranks: 0..0,
            has_sparse_lists: !MIN_RANKED_LIST_ROW_COUNT
                .is_reached_by(allowed.count / index.get_quantizer().get_list_count()),
            is_unranked: false,
            step: Step::default(),
            scanned_vector_count: 0,
            row_positions: None,
            allowed_positions: None,
        }
    }

    pub fn get_part_index(&self) -> u32 {
        self.allowed.part_index
    }

    fn get_list_count(&self) -> usize {
        self.index.get_quantizer().get_list_count()
    }

    pub fn has_pending_lists(&self) -> bool {
        !self.pending_ranks.is_empty()
    }

    /// `run_share` is this run's share of the allowed rows of all runs.
    pub fn plan_first_round(&mut self, limit: usize, run_share: f64) {
        self.pending_ranks =
            plan_first_round(self.get_list_count(), self.allowed.count, limit, run_share);
    }

    /// `result` has the nearest rows of all parts, unless too few are known.
    pub fn plan_next_round(&mut self, result: Option<&[Candidate]>) {
        let start = self.pending_ranks.end;
        if self.mode == ScanMode::Exhaustive {
            self.pending_ranks.end = self.get_list_count();
        } else if start < self.get_list_count() {
            self.max_margin = result.map_or(f32::INFINITY, |result| {
                compute_max_margin(
                    &mut self.ranking,
                    self.allowed.part_index,
                    self.row_squared_residual,
                    result,
                )
            });
            self.pending_ranks.end = self.ranking.find_end_rank(start..2 * start, self.max_margin);
            let list_count = self.get_list_count();
            if self.pending_ranks.end == 2 * start
                && self.pending_ranks.end * MAX_RANKED_LIST_DIVISOR > list_count
                && self.has_sparse_lists
            {
                self.ranking.append_unranked_lists();
                (self.pending_ranks.end, self.is_unranked) = (list_count, true);
            }
        }
    }

    /// Moves pending lists into a new step, except those that have no key up to `threshold`. Returns
    /// whether their codes are resident. If not, the caller must call [`Self::load_lists`].
    pub fn start_step(&mut self, threshold: f64) -> bool {
        self.step = Step::default();
        let mut byte_count = 0;
        while !MAX_STEP_BYTES.is_reached_by(byte_count)
            && let Some(rank) = self.pending_ranks.next()
        {
            self.ranking.rank_lists(rank + 1);
            let min_key = if self.is_unranked {
                f64::NEG_INFINITY
            } else {
                self.ranking.compute_min_key(rank)
            };
            // A NaN proves nothing.
            if min_key > threshold {
                continue;
            }
            let list_index = self.ranking.get_lists()[rank].list_index;
            byte_count += self.index.get_list_bytes(list_index);
            self.step.ranks.push((rank, min_key));
            self.step.list_indexes.push(list_index);
        }
        if !self.step.ranks.is_empty() {
            self.step.lists = self.index.find_lists(&self.step.list_indexes);
        }
        self.step.lists.iter().all(Option::is_some)
    }

    /// Loads the lists of the step. If that has to wait, it also starts on the lists of the likely next
    /// rounds, each of which would otherwise cost another round trip.
    pub async fn load_lists(&mut self) -> Result<(), RunError> {
        let Self { run, index, ranking, max_margin, pending_ranks, step, .. } = self;
        let (run, index, max_margin, Range { start, end }) =
            (*run, *index, *max_margin, pending_ranks.clone());
        let prefetch = move || async move {
            if !run.has_download_backlog() {
                ranking.rank_lists(end);
                let end = ranking.find_end_rank(end..PREFETCH_FACTOR * end, max_margin);
                start_downloads(run, index, &ranking.get_lists()[start..end]);
            }
        };
        let mut gaps = Vec::from_iter(step.list_indexes.iter().zip(&mut step.lists));
        gaps.retain(|(_, list)| list.is_none());
        let list_indexes = Vec::from_iter(gaps.iter().map(|&(&list_index, _)| list_index));
        // Decoding yields, which must not count as waiting for the bucket.
        let read = index.read_coarse_blocks(run, &list_indexes, &mut step.loaded_pages);
        let blocks = overlap_prefetch(read, prefetch).await?;
        for ((_, gap), codes) in
            gaps.into_iter().zip(index.decode_lists(run, &list_indexes, &blocks).await?)
        {
            *gap = Some(codes);
        }
        Ok(())
    }

    /// Appends the lists of the step, which must be loaded, to `output`.
    pub fn take_lists(&mut self, output: &mut Vec<PendingList<'a>>) {
        let is_sparse = self.allowed.is_sparse(self.index.get_vector_count());
        if is_sparse {
            self.convert_filter();
        }
        for (&(rank, min_key), codes) in self.step.ranks.iter().zip(self.step.lists.drain(..)) {
            let codes = codes.expect("the lists of the step are loaded");
            if rank == 0 {
                self.row_squared_residual = codes.get_squared_residual();
            }
            let geometry = self.ranking.get_lists()[rank];
            let words = self.allowed_positions.as_ref().and_then(|positions| {
                let start = self.index.get_first_position(geometry.list_index);
                positions.get_list_words(geometry.list_index, start, &codes)
            });
            let scan = ListScan {
                query: self.query,
                geometry,
                codes,
                allowed: self.allowed.rows,
                selection: match words {
                    Some(words) => Selection::Known(words.to_vec()),
                    None if is_sparse => Selection::Ordinals,
                    None => Selection::Heads,
                },
                part_index: self.allowed.part_index,
                list_rank: rank as u32,
            };
            output.push(PendingList { scan, min_key });
        }
    }

    /// Converts the filter to run positions once the tests of ordinals would have cost as much as that.
    /// From then on, it adds the lists of each step to those positions, for this query or for later ones.
    fn convert_filter(&mut self) {
        let lists = self.step.lists.iter().flatten();
        self.scanned_vector_count +=
            lists.clone().map(|codes| codes.get_vector_count()).sum::<usize>();
        if self.step.lists.is_empty()
            || self.scanned_vector_count < CONVERSION_COST_RATIO * self.allowed.count
        {
            return;
        }
        let positions =
            self.row_positions.get_or_insert_with(|| self.index.get_row_positions(self.run));
        for (&list_index, codes) in self.step.list_indexes.iter().zip(lists) {
            positions.add_list(list_index, self.index.get_first_position(list_index), codes);
        }
        self.allowed_positions.get_or_insert_with(|| positions.convert_filter(self.allowed.rows));
    }

    /// See [`VectorIndex::visit_fine_codes`].
    pub fn visit_fine_codes(
        &self,
        matches: &[FineMatch],
        visit: impl FnOnce(&[&[u8]]),
    ) -> Result<bool, RunError> {
        self.index.visit_fine_codes(self.run, matches, &self.step.loaded_pages, visit)
    }

    /// Loads the fine codes of `matches`, and holds them until the next step.
    pub async fn load_fine_codes(&mut self, matches: &[FineMatch]) -> Result<(), RunError> {
        let Step { list_indexes, loaded_pages, .. } = &mut self.step;
        self.index.load_fine_codes(self.run, matches, list_indexes, loaded_pages).await
    }
}
