//! Chooses the lists of one run that each step of [`super::codes`] scans, and loads their codes.

use std::ops::Range;
use std::sync::Arc;

use lantern_index::codec::DecodeError;
use lantern_index::vector::{
    AllowedPositions, CoarseList, FineMatch, GapColumn, ListRanking, ListScan, NormBounds,
    QueryVector, RowPositions, RunQuery, Selection,
};
use lantern_run::vector::{CodeLocation, LoadedPages, MissingPages, VectorIndex};
use lantern_run::{QUERY_READ_OPTIONS, Run, RunError, VectorField};
use lantern_threshold::Threshold;

use super::codes::{AllowedRows, PendingList};
use super::steps::{MAX_STEP_BYTES, PlannedList, take_step_lists};

/// These three size the first round. They affect only how low the threshold is at which the second round
/// starts. The round scans at least this many lists.
const MIN_LIST_COUNT: Threshold = Threshold::new(8, 1..=2);
/// A run with less than this share of the allowed rows starts with fewer lists.
const FULL_MINIMUM_SHARE: f64 = 0.25;
/// The round expects this many allowed rows for each row of the result.
const FIRST_ROUND_OVERSAMPLING: usize = 4;

/// [`RunScan::count_near_rows`] looks at one in this many lists.
const NEAR_LIST_DIVISOR: usize = 64;

/// Converting one allowed row to its run position costs as much as testing this many ordinals.
const CONVERSION_COST_RATIO: usize = 3;

pub(super) struct RunScan<'a> {
    run: &'a Run,
    index: &'a VectorIndex,
    allowed: AllowedRows<'a>,
    query: &'a RunQuery<'a>,
    ranking: ListRanking<'a>,
    first_round_list_count: usize,
    /// The lists that the current round has yet to scan.
    pending_lists: Vec<PlannedList>,
    step: Step,
    /// These three serve only a sparse scan: see [`Self::convert_filter`].
    scanned_vector_count: usize,
    row_positions: Option<Arc<RowPositions>>,
    allowed_positions: Option<AllowedPositions>,
}

/// The lists of one run in the current step.
#[derive(Default)]
struct Step {
    planned_lists: Vec<PlannedList>,
    list_indexes: Vec<u32>,
    /// The codes of each list, until they are taken.
    lists: Vec<Option<Arc<CoarseList>>>,
    loaded_pages: LoadedPages,
}

impl Step {
    async fn load_lists(&mut self, run: &Run, index: &VectorIndex) -> Result<(), RunError> {
        let mut missing_lists = Vec::from_iter(self.list_indexes.iter().zip(&mut self.lists));
        missing_lists.retain(|(_, list)| list.is_none());
        let list_indexes = Vec::from_iter(missing_lists.iter().map(|&(&list_index, _)| list_index));
        let are_nearest = self.planned_lists.first().is_some_and(|list| list.rank == 0);
        let blocks = index
            .read_coarse_blocks(run, &list_indexes, are_nearest, &mut self.loaded_pages)
            .await?;
        for ((_, list), codes) in
            missing_lists.into_iter().zip(index.decode_lists(run, &list_indexes, &blocks).await?)
        {
            *list = Some(codes);
        }
        Ok(())
    }
}

/// Returns the number of lists to scan first, to find `limit` of a run's `allowed_count` rows.
/// `run_share` is the run's share of the allowed rows of all runs.
fn count_first_lists(
    list_count: usize,
    allowed_count: usize,
    limit: usize,
    run_share: f64,
) -> usize {
    // List counts grow with the square root of the row count, so runs start with similar fractions.
    let min_count = MIN_LIST_COUNT.get_limit_for(list_count) as f64
        * (run_share / FULL_MINIMUM_SHARE).sqrt().min(1.0);
    let row_share =
        (FIRST_ROUND_OVERSAMPLING * limit) as f64 * run_share / allowed_count.max(1) as f64;
    list_count.min(min_count.max(row_share * list_count as f64).ceil() as usize)
}

/// Starts to download the lists of the first step of a search without a filter, without waiting for them.
pub(super) fn prefetch_nearest_lists(
    run: &Run,
    index: &VectorIndex,
    query: &QueryVector,
    limit: usize,
) {
    let query = RunQuery::new(index.get_quantizer(), query);
    let (lists, mut byte_count) = (query.get_ranked_lists(), 0);
    let lists = &lists[..count_first_lists(lists.len(), run.get_row_count() as usize, limit, 1.0)];
    let list_indexes =
        lists.iter().map(|list| list.geometry.list_index).take_while(|&list_index| {
            let is_within_limit = !MAX_STEP_BYTES.is_reached_by(byte_count);
            byte_count += index.get_list_bytes(list_index);
            is_within_limit
        });
    index.prefetch_lists(run, &Vec::from_iter(list_indexes), true);
}

impl<'a> RunScan<'a> {
    pub fn new(
        run: &'a Run,
        index: &'a VectorIndex,
        allowed: AllowedRows<'a>,
        query: &'a RunQuery<'a>,
        norm_bounds: NormBounds,
    ) -> Self {
        Self {
            run,
            index,
            allowed,
            query,
            ranking: ListRanking::new(query, norm_bounds),
            first_round_list_count: 0,
            pending_lists: Vec::new(),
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
        !self.pending_lists.is_empty()
    }

    /// `run_share` is this run's share of the allowed rows of all runs.
    pub fn plan_first_round(&mut self, limit: usize, run_share: f64) {
        self.first_round_list_count =
            count_first_lists(self.get_list_count(), self.allowed.count, limit, run_share);
        self.pending_lists = self.plan_lists(0..self.first_round_list_count, f64::INFINITY);
    }

    /// Returns the lists at `ranks`, except those that have no key up to `threshold`.
    fn plan_lists(&self, ranks: Range<usize>, threshold: f64) -> Vec<PlannedList> {
        let ranked_lists = self.query.get_ranked_lists();
        let plan_list = |rank: usize| PlannedList {
            list_index: ranked_lists[rank].geometry.list_index,
            rank,
            min_key: self.ranking.compute_min_key(rank),
        };
        ranks.map(plan_list).filter(|list| !list.is_beyond(threshold)).collect()
    }

    fn plan_later_lists(&self, threshold: f64) -> Vec<PlannedList> {
        self.plan_lists(self.first_round_list_count..self.get_list_count(), threshold)
    }

    /// Reads the argument of [`Self::set_gaps`]. The result does not borrow the scan, so that it
    /// shares its round trip with the first round.
    pub fn read_gaps(
        &self,
        field: &'a VectorField,
    ) -> impl Future<Output = Result<GapColumn, RunError>> + use<'a> {
        let list_index = self.query.get_ranked_lists()[0].geometry.list_index;
        self.index.read_gaps(self.run, field, list_index, QUERY_READ_OPTIONS)
    }

    pub fn set_gaps(&mut self, gaps: GapColumn) {
        self.ranking.gaps = gaps;
    }

    /// Makes all lists pending that the first round has not scanned, and that may have a key up to `threshold`.
    pub fn plan_second_round(&mut self, threshold: f64) {
        self.pending_lists = self.plan_later_lists(threshold);
    }

    /// Moves pending lists into a new step, except those that have no key up to `threshold`. Returns
    /// whether their codes are resident. If not, the caller must call [`Self::load_lists`]. `byte_count` is
    /// the stored size of the lists that all runs have in this step.
    pub fn start_step(&mut self, threshold: f64, byte_count: &mut usize) -> bool {
        self.pending_lists.retain(|list| !list.is_beyond(threshold));
        let planned_lists = take_step_lists(self.index, &mut self.pending_lists, byte_count);
        let list_indexes = Vec::from_iter(planned_lists.iter().map(|list| list.list_index));
        self.step = Step { planned_lists, list_indexes, ..Step::default() };
        if !self.step.list_indexes.is_empty() {
            self.step.lists = self.index.find_lists(&self.step.list_indexes);
        }
        self.step.lists.iter().all(Option::is_some)
    }

    /// Loads the lists of the step.
    pub async fn load_lists(&mut self) -> Result<(), RunError> {
        self.step.load_lists(self.run, self.index).await
    }

    /// Starts to download the coarse codes of the next step, so that they arrive during the present one. See
    /// [`Self::start_step`] for `byte_count`. Only a disk tier keeps them until then.
    pub fn prefetch_next_step(&self, byte_count: &mut usize) {
        let cache = self.run.get_cache();
        if self.has_pending_lists()
            && self.index.has_separate_codes()
            && !self.run.is_index_cached()
            && cache.accepts_disk_writes()
            && !cache.has_download_backlog()
        {
            let lists = take_step_lists(self.index, &mut self.pending_lists.clone(), byte_count);
            let list_indexes = Vec::from_iter(lists.iter().map(|list| list.list_index));
            self.index.prefetch_lists(self.run, &list_indexes, false);
        }
    }

    /// See [`VectorIndex::preload_row_map`]. The result does not borrow the scan.
    pub fn preload_row_map(
        &self,
        field: &'a VectorField,
    ) -> impl Future<Output = Result<(), RunError>> + use<'a> {
        VectorIndex::preload_row_map(self.run, field)
    }

    /// Returns the sorted locations of the codes of the ascending `ordinals`, except those in lists that have
    /// no key up to `max_key`. Returns `None` if the run has no row map.
    pub async fn locate_rows(
        &self,
        field: &VectorField,
        ordinals: Vec<u32>,
        max_key: f64,
    ) -> Result<Option<Vec<CodeLocation>>, RunError> {
        let mut locations = self.index.locate_codes(self.run, field, &ordinals).await?;
        if let Some(locations) = &mut locations {
            let is_too_far = |location: &CodeLocation| {
                self.ranking.compute_min_key(self.query.get_list_rank(location.list_index))
                    > max_key
            };
            locations.retain(|location| !is_too_far(location));
            locations.sort_unstable();
        }
        Ok(locations)
    }

    /// Counts the `locations` in the few lists that are nearest to the query.
    pub fn count_near_rows(&self, locations: &[CodeLocation]) -> usize {
        let near_count = (self.get_list_count() + NEAR_LIST_DIVISOR / 2) / NEAR_LIST_DIVISOR;
        let is_near = |row: &&CodeLocation| self.query.get_list_rank(row.list_index) < near_count;
        locations.iter().filter(is_near).count()
    }

    /// Removes the first of the sorted `locations`, and loads their lists. Returns each list with its
    /// locations. See [`Self::start_step`] for `byte_count`. If it has to load a list, it also loads the later
    /// lists that may have a key up to `leading_key`, which saves the scan a round trip.
    pub fn load_row_lists<'s>(
        &'s self,
        locations: &mut &'s [CodeLocation],
        leading_key: f64,
        byte_count: &mut usize,
    ) -> impl Future<Output = Result<Vec<(ListScan<'a>, &'s [CodeLocation])>, RunError>> + use<'a, 's>
    {
        let (mut step, mut groups) = (Step::default(), Vec::new());
        while !MAX_STEP_BYTES.is_reached_by(*byte_count)
            && let Some(group) = locations.chunk_by(|a, b| a.list_index == b.list_index).next()
        {
            *locations = &locations[group.len()..];
            *byte_count += self.index.get_list_bytes(group[0].list_index);
            step.list_indexes.push(group[0].list_index);
            groups.push(group);
        }
        step.lists = self.index.find_lists(&step.list_indexes);
        if step.lists.iter().any(Option::is_none) {
            let mut later_lists = self.plan_later_lists(leading_key);
            later_lists.retain(|list| step.list_indexes.binary_search(&list.list_index).is_err());
            let later_lists = take_step_lists(self.index, &mut later_lists, byte_count);
            step.list_indexes.extend(later_lists.iter().map(|list| list.list_index));
            step.lists.extend(self.index.find_lists(&step.list_indexes[groups.len()..]));
        }
        async move {
            if step.lists.iter().any(Option::is_none) {
                Box::pin(step.load_lists(self.run, self.index)).await?;
            }
            let mut scans = Vec::with_capacity(groups.len());
            for (codes, group) in step.lists.into_iter().flatten().zip(groups) {
                for position in group.iter().map(|location| location.position as usize) {
                    if position >= codes.get_vector_count() {
                        let cause = DecodeError("vector row map exceeds the length of a list");
                        return Err(self.run.report_corruption(cause));
                    }
                    codes.prefetch_record(position);
                }
                let rank = self.query.get_list_rank(group[0].list_index);
                scans.push((self.create_scan(rank, codes, Selection::Ordinals), group));
            }
            Ok(scans)
        }
    }

    fn create_scan(
        &self,
        rank: usize,
        codes: Arc<CoarseList>,
        selection: Selection,
    ) -> ListScan<'a> {
        let AllowedRows { rows: allowed, part_index, .. } = self.allowed;
        let geometry = self.query.get_ranked_lists()[rank].geometry;
        ListScan { query: self.query, geometry, codes, allowed, selection, part_index }
    }

    pub fn count_step_lists(&self) -> usize {
        self.step.planned_lists.len()
    }

    /// Appends the lists of the step, which must be loaded, to `output`.
    pub fn take_lists(&mut self, threshold: f64, output: &mut Vec<PendingList<'a>>) {
        let (vector_count, start) = (self.index.get_vector_count(), output.len());
        let (is_sparse, list_count) = (self.allowed.is_sparse(vector_count), self.get_list_count());
        let allows_screen = self.allowed.allows_screens(vector_count);
        let lists = std::mem::take(&mut self.step.lists);
        for (&PlannedList { rank, min_key, .. }, codes) in self.step.planned_lists.iter().zip(lists)
        {
            let codes = codes.expect("the lists of the step are loaded");
            let selection = if is_sparse { Selection::Ordinals } else { Selection::Heads };
            let scan = self.create_scan(rank, codes, selection);
            let is_nearest = rank == 0 && list_count > 1;
            output.push(PendingList::new(scan, min_key, is_nearest, allows_screen));
        }
        if is_sparse {
            let lists = output[start..].iter_mut();
            let scans =
                lists.filter_map(|list| (!list.update_screen(threshold)).then_some(&mut list.scan));
            self.convert_filter(scans.collect());
        }
    }

    /// Converts the filter to run positions once the tests of ordinals would have cost as much as that.
    /// From then on, it adds the lists of `scans` to those positions, for this query or for later ones.
    fn convert_filter(&mut self, scans: Vec<&mut ListScan>) {
        self.scanned_vector_count +=
            scans.iter().map(|scan| scan.codes.get_vector_count()).sum::<usize>();
        if scans.is_empty()
            || self.scanned_vector_count < CONVERSION_COST_RATIO * self.allowed.count
        {
            return;
        }
        let positions =
            self.row_positions.get_or_insert_with(|| self.index.get_row_positions(self.run));
        for scan in &scans {
            let list_index = scan.geometry.list_index;
            positions.add_list(list_index, self.index.get_first_position(list_index), &scan.codes);
        }
        let allowed_positions = self
            .allowed_positions
            .get_or_insert_with(|| positions.convert_filter(self.allowed.rows));
        for scan in scans {
            let list_index = scan.geometry.list_index;
            let start = self.index.get_first_position(list_index);
            if let Some(words) = allowed_positions.get_list_words(list_index, start, &scan.codes) {
                scan.selection = Selection::Known(words.to_vec());
            }
        }
    }

    /// See [`VectorIndex::visit_fine_codes`].
    pub fn visit_fine_codes(
        &self,
        matches: &[FineMatch],
        visit: impl FnOnce(&[&[u8]]),
    ) -> Result<bool, RunError> {
        self.index.visit_fine_codes(self.run, matches, &self.step.loaded_pages, visit)
    }

    /// See [`VectorIndex::find_missing_pages`].
    pub fn find_missing_pages(&mut self, matches: &[FineMatch]) -> Result<MissingPages, RunError> {
        self.index.find_missing_pages(self.run, matches, &mut self.step.loaded_pages)
    }

    pub fn needs_download(&self, pages: &MissingPages) -> bool {
        pages.needs_download(self.run)
    }

    /// See [`VectorIndex::load_pages`]. The scan holds the pages until the next step.
    pub async fn load_pages(
        &mut self,
        pages: MissingPages,
        upcoming_codes: Option<Vec<u32>>,
    ) -> Result<(), RunError> {
        self.index.load_pages(self.run, pages, upcoming_codes, &mut self.step.loaded_pages).await
    }
}
