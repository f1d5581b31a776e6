//! Filters the vectors of the scanned lists through ever more precise codes.
//!
//! | Step | Bytes at 768 dimensions | Error of a cosine | Reads |
//! |---|---|---|---|
//! | Head | 44 | 0.07 | Every vector, unless a selective filter rejects it first |
//! | Sign code | 112 | 0.03 | The vectors that their heads do not reject |
//! | Fine code | 388 | 0.002 | The vectors that their sign codes do not reject |
//!
//! In a list that is far beyond the threshold, a [`Screen`] of 8 or 16 bytes replaces the heads.
//!
//! The first two steps give a lower bound, which is the estimate less the standard errors of a [`super::Confidence`]. They
//! reject a vector if that bound exceeds the *threshold* of the [`Shortlist`], a key that enough rows
//! are known to reach. Only fine codes lower the threshold, and the work of the later steps depends on
//! how soon it is low. Two things make that early:
//!
//! - Until there is a threshold, the bounds from the heads are only stored. The best of those vectors
//!   are the *seeds*, which go through the other steps first.
//! - The matches of the sign codes wait in one queue for all lists and parts, and those with the least
//!   bounds are refined first.
//!
//! Once the threshold is nearly final, refining early saves little, and on an empty cache each refinement
//! is a round trip. So after [`Cascade::defer_refinement`], matches wait until they would lower it much.
//!
//! The cascade reads nothing by itself. Its caller adds lists, and fetches the fine codes of the
//! matches that it gets. The outcome depends only on the order of those calls.

use lantern_threshold::Threshold;

use super::coarse_list::HEAD_GROUP_SIZE;
use super::kernels::find_lanes_within;
use super::list_scan::{FilterBuffer, GroupBounds, PendingRecord, SignMatch};
use super::query::{BoundFormula, PREFETCH_DISTANCE, Thresholds};
use super::simd::{InstructionSet, dispatch};
use super::{Candidate, ListQuery, ListScan, RunQuery, Screen, Selection, Shortlist};
use crate::prefetch::prefetch_to_l2;

/// The seeds are chosen among this many vectors for each row of the shortlist, unless there are fewer.
const SEED_POOL_FACTOR: Threshold = Threshold::new(128, 1..=2);
/// There are about this many seeds for each row of the shortlist.
const SEED_FACTOR: usize = 2;
/// The seeds are selected by the least bound of every this many vectors, which is that much cheaper.
const SEED_STRIDE: usize = 8;
/// The queue is full at this many matches for each row of the shortlist. A longer queue chooses better,
/// but the vectors that are scanned meanwhile are compared with an older threshold.
const QUEUE_LENGTH_FACTOR: Threshold = Threshold::new(16, 1..=2);
/// Until the last list has been added, this many matches for each row of the shortlist may stay in the
/// queue, since later lists may make them unnecessary.
const DEFERRED_MATCH_FACTOR: usize = 6;
/// After [`Cascade::defer_refinement`], a queue is full only if it also has this many *promising* matches,
/// whose estimates are within the threshold, for each row of the shortlist. The factor then doubles, which
/// bounds the number of refinements among ties.
const PROMISING_MATCH_FACTOR: Threshold = Threshold::new(4, 1..=2);
/// Or if it has this many matches, which take 1 MiB.
const MAX_DEFERRED_QUEUE_LENGTH: Threshold = Threshold::new(65_536, 2..=16);
/// Records are read once there are this many, so that their loads overlap.
const RECORD_BATCH_SIZE: Threshold = Threshold::new(384, 1..=4);
/// The same for the ordinals of the groups that have passed a screen.
const SCREENED_BATCH_SIZE: usize = 64;

/// A vector whose fine code the cascade needs.
#[derive(Clone, Copy)]
pub struct FineMatch {
    pub part_index: u32,
    /// What the `get_code_address` of [`super::CoarseList::decode`] has returned.
    pub code_address: u32,
    pub ordinal: u32,
    scan_index: u32,
    position: u32,
    offset: f32,
}

impl FineMatch {
    #[inline(always)]
    fn new(scan: &ListScan, scan_index: u32, position: u32) -> Self {
        let fields = scan.codes.get_fields(position as usize);
        Self {
            part_index: scan.part_index,
            code_address: fields.code_address,
            ordinal: scan.codes.get_ordinal(position as usize),
            scan_index,
            position,
            offset: fields.offset,
        }
    }
}

struct ListState<'q> {
    scan: ListScan<'q>,
    sign_formula: BoundFormula,
    /// The largest standard error of an estimate from a head.
    head_deviation: f32,
    /// Prepared for the first fine code of the list.
    fine_query: Option<Box<ListQuery>>,
}

/// A group of vectors that waits for the first threshold.
struct StoredGroup {
    bounds: GroupBounds,
    scan_index: u32,
    group_index: u32,
    /// A bit for each allowed vector that has not gone on yet.
    lanes: u32,
}

/// A group with vectors that have passed a screen, and whose ordinals are being loaded.
struct ScreenedGroup {
    scan_index: u32,
    group_index: u32,
    /// A bit for each of those vectors.
    lanes: u32,
}

/// The scan of one query, across all parts.
pub struct Cascade<'q> {
    /// A sort key is `key_base + key_unit *` a bound.
    key_base: f64,
    key_unit: f64,
    /// The number of rows that size the pool, the seeds and the queue: see [`Self::set_limit`].
    limit: usize,
    lists: Vec<ListState<'q>>,
    has_taken_seeds: bool,
    stored_groups: Vec<StoredGroup>,
    screened_groups: Vec<ScreenedGroup>,
    pending_records: FilterBuffer<PendingRecord>,
    queue: FilterBuffer<SignMatch>,
    /// The number of matches that are refined next. It doubles, so that the selections are few.
    take_count: usize,
    /// The promising matches since the last refinement.
    promising_count: usize,
    /// The multiple of [`PROMISING_MATCH_FACTOR`] that fills the queue, once refinement is deferred.
    promising_scale: Option<usize>,
}

impl<'q> Cascade<'q> {
    /// Every list must belong to one of `queries`, the first of which should be that of the largest part.
    pub fn new(queries: &[RunQuery], shortlist: &Shortlist) -> Self {
        let limit = shortlist.get_capacity();
        Self {
            key_base: queries.first().map_or(0.0, |query| query.key_base),
            key_unit: queries.iter().map(|query| query.key_unit).fold(0.0, f64::max),
            limit,
            lists: Vec::new(),
            has_taken_seeds: false,
            stored_groups: Vec::new(),
            screened_groups: Vec::new(),
            pending_records: FilterBuffer::default(),
            queue: FilterBuffer::default(),
            take_count: limit,
            promising_count: 0,
            promising_scale: None,
        }
    }

    /// Tunes the batches for about `limit` needed rows, instead of the capacity of the shortlist. It must be
    /// positive, and affects only how soon the threshold falls.
    pub fn set_limit(&mut self, limit: usize) {
        (self.limit, self.take_count) = (limit, limit);
    }

    /// Lets the queue grow while its matches would hardly lower the threshold. Call it after the nearest lists.
    pub fn defer_refinement(&mut self) {
        self.promising_scale = Some(1);
    }

    /// Returns `key` in the unit of the bounds. A NaN must reject nothing.
    fn convert_key(&self, key: f64) -> f32 {
        (((key - self.key_base) / self.key_unit) as f32).next_up().min(f32::INFINITY)
    }

    fn convert_thresholds(&self, shortlist: &Shortlist) -> Thresholds {
        Thresholds {
            capacity: self.convert_key(shortlist.get_capacity_threshold()),
            restricted: self.convert_key(shortlist.get_threshold()),
        }
    }

    /// Returns the formula for the heads of a list, and the state of that list.
    fn create_list_state(&self, scan: ListScan<'q>) -> (BoundFormula, ListState<'q>) {
        let [head_formula, sign_formula] =
            scan.query.create_list_formulas(&scan.geometry, self.key_base, self.key_unit);
        let head_deviation = head_formula.get_deviation(scan.codes.get_max_scale());
        (head_formula, ListState { scan, sign_formula, head_deviation, fine_query: None })
    }

    /// Scans a list for the vectors that may belong in `shortlist`, and starts loading `next_list`.
    pub fn add_list(
        &mut self,
        scan: ListScan<'q>,
        next_list: Option<&ListScan<'q>>,
        shortlist: &Shortlist,
    ) {
        let (thresholds, scan_index) =
            (self.convert_thresholds(shortlist), self.lists.len() as u32);
        let (head_formula, list) = self.create_list_state(scan);
        let (scan, threshold) = (&list.scan, thresholds.get_max_bound(list.head_deviation));
        if !matches!(scan.selection, Selection::Heads) {
            scan.push_allowed_vectors(scan_index, next_list, &mut self.pending_records);
        } else if self.has_taken_seeds {
            scan.scan_heads(
                head_formula,
                threshold,
                next_list,
                #[inline(always)]
                |group_index, _, lanes| {
                    scan.push_lanes::<true>(
                        scan_index,
                        group_index,
                        lanes,
                        &mut self.pending_records,
                    )
                },
            );
        } else {
            let pool_group_count = SEED_POOL_FACTOR.get_value() * self.limit / HEAD_GROUP_SIZE;
            let missing_count = pool_group_count.saturating_sub(self.stored_groups.len());
            self.stored_groups.reserve(scan.codes.get_ordinals().len() + missing_count.min(512));
            scan.scan_heads(
                head_formula,
                threshold,
                next_list,
                #[inline(always)]
                |group_index, &bounds, lanes| {
                    let lanes = lanes & scan.find_allowed_lanes(group_index);
                    self.stored_groups.push(StoredGroup {
                        bounds,
                        scan_index,
                        group_index: group_index as u32,
                        lanes,
                    });
                },
            );
        }
        self.lists.push(list);
        if RECORD_BATCH_SIZE.is_reached_by(self.pending_records.length) {
            self.scan_pending_records(thresholds);
        }
        self.take_count = self.limit;
    }

    /// Like [`Self::add_list`], with a `screen` from [`ListScan::create_screen`].
    pub fn add_screened_list(&mut self, scan: ListScan<'q>, screen: Screen, shortlist: &Shortlist) {
        let (scan_index, start) = (self.lists.len() as u32, self.screened_groups.len());
        scan.apply_screen(
            screen,
            #[inline(always)]
            |group_index, lanes| {
                prefetch_to_l2(&scan.codes.get_ordinals()[group_index]);
                let group_index = group_index as u32;
                self.screened_groups.push(ScreenedGroup { scan_index, group_index, lanes });
            },
        );
        if self.screened_groups.len() == start {
            return;
        }
        self.lists.push(self.create_list_state(scan).1);
        if self.screened_groups.len() >= SCREENED_BATCH_SIZE {
            self.scan_pending_records(self.convert_thresholds(shortlist));
        }
        self.take_count = self.limit;
    }

    /// Whether the caller should refine matches before it adds another list.
    pub fn is_full(&self) -> bool {
        let stored_count = self.stored_groups.len() * size_of::<GroupBounds>() / size_of::<f32>();
        let is_worthwhile = |scale: usize| {
            let is_promising =
                PROMISING_MATCH_FACTOR.is_reached_by(self.promising_count / self.limit / scale);
            MAX_DEFERRED_QUEUE_LENGTH.is_reached_by(self.queue.length) || is_promising
        };
        SEED_POOL_FACTOR.is_reached_by(stored_count / self.limit)
            || self.promising_scale.is_none_or(is_worthwhile)
                && QUEUE_LENGTH_FACTOR.is_reached_by(self.queue.length / self.limit)
    }

    /// Returns the code address of each match of the part `part_index` that waits in the queue.
    pub fn list_queued_codes(&mut self, part_index: u32) -> Vec<u32> {
        let locate_code = |vector: &SignMatch| {
            let scan = &self.lists[vector.scan_index as usize].scan;
            (scan.part_index == part_index)
                .then(|| scan.codes.get_fields(vector.position as usize).code_address)
        };
        self.queue.get_elements().iter().filter_map(locate_code).collect()
    }

    fn scan_pending_records(&mut self, thresholds: Thresholds) {
        for ScreenedGroup { scan_index, group_index, lanes } in self.screened_groups.drain(..) {
            let (scan, output) = (&self.lists[scan_index as usize].scan, &mut self.pending_records);
            scan.push_lanes::<true>(scan_index, group_index as usize, lanes, output);
        }
        let first_match_index = self.queue.length;
        let mut records = &*self.pending_records.get_elements();
        if let Some(list) = self.lists.first() {
            list.scan.prefetch_first_records(records);
        }
        while let Some(first) = records.first() {
            let count =
                records.iter().take_while(|record| record.scan_index == first.scan_index).count();
            let list = &self.lists[first.scan_index as usize];
            list.scan.scan_records(list.sign_formula, thresholds, records, count, &mut self.queue);
            records = &records[count..];
        }
        self.pending_records.length = 0;
        if let Some(list) = self.lists.first() {
            let deviation_count = list.scan.query.confidence.get_sign_deviation_count();
            let is_promising = |vector: &&SignMatch| {
                vector.lower_bound + deviation_count * vector.deviation <= thresholds.restricted
            };
            let new_matches = &self.queue.get_elements()[first_match_index..];
            self.promising_count += new_matches.iter().filter(is_promising).count();
        }
    }

    /// Returns a bound that the seeds for `row_count` rows reach, among the stored groups.
    fn select_seed_bound(&self, row_count: usize) -> f32 {
        const MINIMUM_COUNT: usize = size_of::<GroupBounds>() / size_of::<f32>() / SEED_STRIDE;
        let seed_count = SEED_FACTOR * row_count;
        if self.stored_groups.len() * MINIMUM_COUNT <= seed_count {
            return f32::INFINITY;
        }
        let mut minimums = vec![[f32::INFINITY; MINIMUM_COUNT]; self.stored_groups.len()];
        dispatch(
            #[inline(always)]
            || {
                for (minimums, group) in minimums.iter_mut().zip(&self.stored_groups) {
                    let mut bounds = group.bounds;
                    for (lane, bound) in bounds.iter_mut().enumerate() {
                        *bound = if group.lanes & 1 << lane != 0 { *bound } else { f32::INFINITY };
                    }
                    for bounds in bounds.as_chunks::<MINIMUM_COUNT>().0 {
                        for (minimum, &bound) in minimums.iter_mut().zip(bounds) {
                            *minimum = if bound < *minimum { bound } else { *minimum };
                        }
                    }
                }
            },
        );
        *minimums.as_flattened_mut().select_nth_unstable_by(seed_count, f32::total_cmp).1
    }

    /// Moves the stored vectors with bounds up to `max_bound` and within `thresholds` to the pending records.
    fn release_stored_vectors(&mut self, max_bound: f32, thresholds: Thresholds) {
        let instruction_set = InstructionSet::select();
        dispatch(
            #[inline(always)]
            || {
                for group in &mut self.stored_groups {
                    let ListState { scan, head_deviation, .. } =
                        &self.lists[group.scan_index as usize];
                    let threshold = thresholds.get_max_bound(*head_deviation).min(max_bound);
                    let group_index = group.group_index as usize;
                    let lanes =
                        group.lanes & find_lanes_within(instruction_set, &group.bounds, threshold);
                    if lanes == 0 {
                        continue;
                    }
                    group.lanes &= !lanes;
                    scan.push_lanes::<false>(
                        group.scan_index,
                        group_index,
                        lanes,
                        &mut self.pending_records,
                    );
                }
            },
        );
    }

    /// Returns a key that `leading_count` rows are known to reach by the sign codes of the lists so far, and one
    /// for as many rows as `shortlist` holds. Either may be infinite. Call it before [`Self::take_best_matches`].
    pub fn bound_nearest_keys(
        &mut self,
        shortlist: &mut Shortlist,
        leading_count: usize,
    ) -> [f64; 2] {
        shortlist.lower_threshold();
        let (thresholds, capacity) = (self.convert_thresholds(shortlist), shortlist.get_capacity());
        self.release_stored_vectors(self.select_seed_bound(capacity), thresholds);
        self.scan_pending_records(thresholds);
        let compute_upper_bound = |vector: &SignMatch| {
            let ListState { scan, sign_formula, .. } = &self.lists[vector.scan_index as usize];
            let deviation_count = 2.0 * scan.query.confidence.get_sign_deviation_count() + 1.0;
            let fields = scan.codes.get_fields(vector.position as usize);
            sign_formula.compute_upper_bound(vector.lower_bound, &fields, deviation_count)
        };
        let mut bounds = Vec::from_iter(self.queue.get_elements().iter().map(compute_upper_bound));
        [leading_count, capacity].map(|row_count| {
            let bound = match row_count <= bounds.len() {
                true => *bounds.select_nth_unstable_by(row_count - 1, f32::total_cmp).1,
                false => f32::INFINITY,
            };
            (self.key_base + self.key_unit * f64::from(bound)).min(shortlist.get_threshold())
        })
    }

    /// Appends those of the vectors at `positions` of a list to `output` whose sign codes allow a key up to
    /// `max_key`. The list is not added by that. The positions must be below its vector count.
    pub fn match_positions(
        &mut self,
        scan: ListScan<'q>,
        positions: impl Iterator<Item = u32>,
        max_key: f64,
        output: &mut Vec<FineMatch>,
    ) {
        let (threshold, start) = (self.convert_key(max_key), output.len());
        let (list, scan_index) = (self.create_list_state(scan).1, self.lists.len() as u32);
        dispatch(
            #[inline(always)]
            || {
                for position in positions {
                    let ListScan { codes, query, .. } = &list.scan;
                    let (dot, fields) = codes.multiply_record(position as usize, &query.signs);
                    if list.sign_formula.compute_bound(fields.folded_offset, fields.scale, dot)
                        <= threshold
                    {
                        output.push(FineMatch::new(&list.scan, scan_index, position));
                    }
                }
            },
        );
        if output.len() > start {
            self.lists.push(list);
        }
    }

    /// Removes the most promising matches that may still belong in `shortlist`, and returns them in the
    /// order of their parts and addresses. Call it until it returns `None`, and refine each result.
    ///
    /// With `is_last`, that empties the cascade. Otherwise some matches may stay for later calls.
    pub fn take_best_matches(
        &mut self,
        shortlist: &mut Shortlist,
        is_last: bool,
    ) -> Option<Vec<FineMatch>> {
        shortlist.lower_threshold();
        let thresholds = self.convert_thresholds(shortlist);
        let takes_seeds = !std::mem::replace(&mut self.has_taken_seeds, true);
        if takes_seeds {
            self.release_stored_vectors(self.select_seed_bound(self.limit), thresholds);
        } else if !self.stored_groups.is_empty() {
            self.release_stored_vectors(f32::INFINITY, thresholds);
            self.stored_groups.clear();
        }
        self.scan_pending_records(thresholds);

        let start = select_best_matches(&mut self.queue, thresholds, self.take_count);
        let deferred_count = if is_last { 0 } else { DEFERRED_MATCH_FACTOR * self.limit };
        if !takes_seeds {
            if self.queue.length <= deferred_count {
                if is_last {
                    self.lists.clear();
                } else {
                    self.promising_scale =
                        self.promising_scale.map(|scale| scale.saturating_mul(2));
                }
                self.promising_count = 0;
                return None;
            }
            self.take_count *= 2;
        }
        let create_fine_match = |&SignMatch { scan_index, position, .. }: &SignMatch| {
            FineMatch::new(&self.lists[scan_index as usize].scan, scan_index, position)
        };
        let mut matches =
            Vec::from_iter(self.queue.get_elements()[start..].iter().map(create_fine_match));
        self.queue.length = start;
        matches.sort_unstable_by_key(|vector| {
            u64::from(vector.part_index) << 32 | u64::from(vector.code_address)
        });
        Some(matches)
    }

    /// Offers `matches` to `shortlist` with the estimates from their fine `codes`, in the same order.
    pub fn refine_matches(
        &mut self,
        matches: &[FineMatch],
        codes: &[&[u8]],
        shortlist: &mut Shortlist,
    ) {
        let instruction_set = InstructionSet::select();
        codes.iter().take(PREFETCH_DISTANCE).for_each(|&code| prefetch_to_l2(code));
        dispatch(
            #[inline(always)]
            || {
                for (index, (vector, code)) in matches.iter().zip(codes).enumerate() {
                    prefetch_to_l2(
                        codes.get(index + PREFETCH_DISTANCE).copied().unwrap_or_default(),
                    );
                    let ListState { scan, fine_query, .. } =
                        &mut self.lists[vector.scan_index as usize];
                    let query = fine_query.get_or_insert_with(|| {
                        scan.query.prepare_list(&scan.geometry, scan.codes.get_fine_format()).into()
                    });
                    let top_bits = scan.codes.get_top_bits(vector.position as usize);
                    let (key, deviation) =
                        query.estimate_key(instruction_set, code, top_bits, vector.offset);
                    shortlist.offer_candidate(Candidate {
                        part_index: vector.part_index,
                        ordinal: vector.ordinal,
                        is_exact: false,
                        key,
                        deviation,
                    });
                }
            },
        );
    }
}

/// Drops the matches beyond `thresholds`, moves the best `count` of the others to the end of `queue`, and
/// returns the index at which those start. It takes all if there are at most half as many more.
fn select_best_matches(
    queue: &mut FilterBuffer<SignMatch>,
    thresholds: Thresholds,
    count: usize,
) -> usize {
    let (matches, mut length) = (queue.get_elements(), 0);
    for index in 0..matches.len() {
        let vector = matches[index];
        matches[length] = vector;
        length += usize::from(vector.lower_bound <= thresholds.get_max_bound(vector.deviation));
    }
    queue.length = length;
    if length <= count.saturating_add(count / 2) {
        return 0;
    }
    queue
        .get_elements()
        .select_nth_unstable_by(length - count, |a, b| b.lower_bound.total_cmp(&a.lower_bound));
    length - count
}
