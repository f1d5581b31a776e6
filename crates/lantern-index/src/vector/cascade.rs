//! Filters the vectors of the scanned lists through ever more precise codes.
//!
//! | Step | Bytes at 768 dimensions | Error of a cosine | Reads |
//! |---|---|---|---|
//! | Head | 44 | 0.07 | Every vector, unless a selective filter rejects it first |
//! | Sign code | 112 | 0.03 | The vectors that their heads do not reject |
//! | Fine code | 388 | 0.004 | The vectors that their sign codes do not reject |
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
//! The cascade reads nothing by itself. Its caller adds lists, and fetches the fine codes of the
//! matches that it gets. The outcome depends only on the order of those calls.

use lantern_threshold::Threshold;

use super::kernels::find_lanes_within;
use super::list_scan::{FilterBuffer, GroupBounds, PendingRecord, SignMatch};
use super::query::{BoundFormula, PREFETCH_DISTANCE};
use super::simd::{InstructionSet, dispatch};
use super::{Candidate, ListQuery, ListScan, RunQuery, Selection, Shortlist};
use crate::prefetch::prefetch;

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
/// Records are read once there are this many, so that their loads overlap.
const RECORD_BATCH_SIZE: usize = 128;

/// A vector whose fine code the cascade needs.
#[derive(Clone, Copy)]
pub struct FineMatch {
    pub part_index: u32,
    /// What the `get_code_address` of [`super::CoarseList::decode`] has returned.
    pub code_address: u32,
    pub ordinal: u32,
    scan_index: u32,
    offset: f32,
}

struct ListState<'q> {
    scan: ListScan<'q>,
    sign_formula: BoundFormula,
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

/// The scan of one query, across all parts.
pub struct Cascade<'q> {
    /// A sort key is `key_base + key_unit *` a bound.
    key_base: f64,
    key_unit: f64,
    /// The capacity of the shortlist.
    limit: usize,
    lists: Vec<ListState<'q>>,
    has_taken_seeds: bool,
    stored_groups: Vec<StoredGroup>,
    pending_records: FilterBuffer<PendingRecord>,
    queue: FilterBuffer<SignMatch>,
    /// The number of matches that are refined next. It doubles, so that the selections are few.
    take_count: usize,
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
            pending_records: FilterBuffer::default(),
            queue: FilterBuffer::default(),
            take_count: limit,
        }
    }

    /// Returns the threshold of `shortlist` in the unit of the bounds. A NaN must reject nothing.
    fn convert_threshold(&self, shortlist: &Shortlist) -> f32 {
        let threshold = (shortlist.get_threshold() - self.key_base) / self.key_unit;
        (threshold as f32).next_up().min(f32::INFINITY)
    }

    /// Scans a list for the vectors that may belong in `shortlist`, and starts loading `next_list`.
    pub fn add_list(
        &mut self,
        scan: ListScan<'q>,
        next_list: Option<&ListScan<'q>>,
        shortlist: &Shortlist,
    ) {
        let (threshold, scan_index) = (self.convert_threshold(shortlist), self.lists.len() as u32);
        let [head_formula, sign_formula] =
            scan.query.create_list_formulas(&scan.geometry, self.key_base, self.key_unit);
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
            self.stored_groups.reserve(scan.codes.get_ordinals().len());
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
        self.lists.push(ListState { scan, sign_formula, fine_query: None });
        if self.pending_records.length >= RECORD_BATCH_SIZE {
            self.scan_pending_records(threshold);
        }
        self.take_count = self.limit;
    }

    /// Whether the caller should refine matches before it adds another list.
    pub fn is_full(&self) -> bool {
        let stored_count = self.stored_groups.len() * size_of::<GroupBounds>() / size_of::<f32>();
        SEED_POOL_FACTOR.is_reached_by(stored_count / self.limit)
            || QUEUE_LENGTH_FACTOR.is_reached_by(self.queue.length / self.limit)
    }

    fn scan_pending_records(&mut self, threshold: f32) {
        let mut records = &*self.pending_records.get_elements();
        if let Some(list) = self.lists.first() {
            list.scan.prefetch_first_records(records);
        }
        while let Some(first) = records.first() {
            let count =
                records.iter().take_while(|record| record.scan_index == first.scan_index).count();
            let list = &self.lists[first.scan_index as usize];
            list.scan.scan_records(list.sign_formula, threshold, records, count, &mut self.queue);
            records = &records[count..];
        }
        self.pending_records.length = 0;
    }

    /// Returns a bound that the seeds among the stored groups reach.
    fn select_seed_bound(&self) -> f32 {
        const MINIMUM_COUNT: usize = size_of::<GroupBounds>() / size_of::<f32>() / SEED_STRIDE;
        let seed_count = SEED_FACTOR * self.limit;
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

    /// Moves the stored vectors with bounds up to `threshold` to the pending records.
    fn release_stored_vectors(&mut self, threshold: f32) {
        let instruction_set = InstructionSet::select();
        dispatch(
            #[inline(always)]
            || {
                for group in &mut self.stored_groups {
                    let scan = &self.lists[group.scan_index as usize].scan;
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
        let threshold = self.convert_threshold(shortlist);
        let takes_seeds = !std::mem::replace(&mut self.has_taken_seeds, true);
        if takes_seeds {
            self.release_stored_vectors(self.select_seed_bound().min(threshold));
        } else if !self.stored_groups.is_empty() {
            self.release_stored_vectors(threshold);
            self.stored_groups.clear();
        }
        self.scan_pending_records(threshold);

        let start = select_best_matches(&mut self.queue, threshold, self.take_count);
        let deferred_count = if is_last { 0 } else { DEFERRED_MATCH_FACTOR * self.limit };
        if !takes_seeds {
            if self.queue.length <= deferred_count {
                if is_last {
                    self.lists.clear();
                }
                return None;
            }
            self.take_count *= 2;
        }
        let create_fine_match = |&SignMatch { scan_index, position, .. }: &SignMatch| {
            let ListScan { codes, part_index, .. } = &self.lists[scan_index as usize].scan;
            let (fields, ordinal) =
                (codes.get_fields(position as usize), codes.get_ordinal(position as usize));
            FineMatch {
                part_index: *part_index,
                code_address: fields.code_address,
                ordinal,
                scan_index,
                offset: fields.offset,
            }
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
        codes.iter().take(PREFETCH_DISTANCE).for_each(|&code| prefetch(code));
        dispatch(
            #[inline(always)]
            || {
                for (index, (vector, code)) in matches.iter().zip(codes).enumerate() {
                    prefetch(codes.get(index + PREFETCH_DISTANCE).copied().unwrap_or_default());
                    let ListState { scan, fine_query, .. } =
                        &mut self.lists[vector.scan_index as usize];
                    let query = fine_query
                        .get_or_insert_with(|| scan.query.prepare_list(&scan.geometry).into());
                    let (key, deviation) = query.estimate_key(instruction_set, code, vector.offset);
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

/// Drops the matches above `threshold`, moves the best `count` of the others to the end of `queue`, and
/// returns the index at which those start. It takes all if there are at most half as many more.
fn select_best_matches(queue: &mut FilterBuffer<SignMatch>, threshold: f32, count: usize) -> usize {
    let (matches, mut length) = (queue.get_elements(), 0);
    for index in 0..matches.len() {
        let vector = matches[index];
        matches[length] = vector;
        length += usize::from(vector.lower_bound <= threshold);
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
