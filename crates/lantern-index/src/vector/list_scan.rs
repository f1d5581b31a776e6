//! The passes of a [`super::Cascade`] over the heads, the ordinals and the records of its lists.

use std::sync::Arc;

use fixedbitset::FixedBitSet;

use super::coarse_list::{CoarseList, HEAD_GROUP_SIZE};
use super::kernels::find_lanes_within;
use super::query::{BoundFormula, Thresholds};
use super::simd::{InstructionSet, dispatch};
use super::{ListGeometry, RunQuery};
use crate::prefetch::prefetch_stream;

/// The number of groups that are being loaded ahead of the one in use, with and without their heads.
const HEAD_PREFETCH_DISTANCE: usize = 4;
const ORDINAL_PREFETCH_DISTANCE: usize = 8;
/// The number of records that are being loaded ahead of the one in use.
const RECORD_PREFETCH_DISTANCE: usize = 32;

/// How a scan finds the vectors whose records it reads. The last two find the same ones.
pub enum Selection {
    /// The heads come first, and the filter only tests the vectors that pass them.
    Heads,
    /// The filter tests every ordinal, and the heads are skipped. That is faster if few rows are allowed.
    Ordinals,
    /// The result of that test is known, as a bit for each vector and a word for each group.
    Known(Vec<u32>),
}

/// One list that a query scans.
pub struct ListScan<'q> {
    pub query: &'q RunQuery<'q>,
    pub geometry: ListGeometry,
    pub codes: Arc<CoarseList>,
    pub allowed: &'q FixedBitSet,
    pub selection: Selection,
    pub part_index: u32,
}

/// The lower bounds of the vectors of one group.
pub(super) type GroupBounds = [f32; HEAD_GROUP_SIZE];

/// A vector whose record has yet to be read.
#[derive(Clone, Copy, Default)]
pub(super) struct PendingRecord {
    /// The address of the record, as a hint for prefetching.
    address: usize,
    /// The index of its list in the cascade.
    pub scan_index: u32,
    position: u32,
}

/// A vector that its sign code has not rejected.
#[derive(Clone, Copy, Default)]
pub(super) struct SignMatch {
    /// It is never NaN.
    pub lower_bound: f32,
    /// The standard error of its estimate.
    pub deviation: f32,
    pub scan_index: u32,
    pub position: u32,
}

/// A vector that is filled without a branch for each element, since whether one is kept is unpredictable.
/// The writer stores every element at the end of the spare space, and advances only past those it keeps.
#[derive(Default)]
pub(super) struct FilterBuffer<T> {
    elements: Vec<T>,
    pub length: usize,
}

impl<T: Copy + Default> FilterBuffer<T> {
    /// Returns `count` elements after the end.
    #[inline(always)]
    fn get_spare_space(&mut self, count: usize) -> &mut [T] {
        if self.elements.len() < self.length + count {
            self.elements.resize((self.length + count).next_multiple_of(256), T::default());
        }
        &mut self.elements[self.length..][..count]
    }

    pub fn get_elements(&mut self) -> &mut [T] {
        &mut self.elements[..self.length]
    }
}

#[inline(always)]
fn is_allowed(words: &[usize], ordinal: u32) -> bool {
    let word = words.get((ordinal / usize::BITS) as usize).unwrap_or(&0);
    word >> (ordinal % usize::BITS) & 1 == 1
}

impl ListScan<'_> {
    /// Returns the list and the index of the group that comes `distance` groups after `group_index`, in
    /// this list or in `next_list`. Lists are short, so prefetching has to cross their ends.
    #[inline(always)]
    fn find_upcoming_group<'a>(
        &'a self,
        next_list: Option<&'a Self>,
        group_index: usize,
        distance: usize,
    ) -> (&'a CoarseList, usize) {
        let group_count = self.codes.get_ordinals().len();
        let index = group_index + distance.min(group_count);
        match next_list {
            Some(list) if index >= group_count => (&list.codes, index - group_count),
            _ => (&self.codes, index.min(group_count - 1)),
        }
    }

    /// Returns a bit for each allowed vector of a group.
    #[inline(always)]
    pub(super) fn find_allowed_lanes(&self, group_index: usize) -> u32 {
        let (words, ordinals) = (self.allowed.as_slice(), &self.codes.get_ordinals()[group_index]);
        let add_lane =
            |lanes: u32, &ordinal: &u32| lanes << 1 | u32::from(is_allowed(words, ordinal));
        ordinals.iter().rev().fold(0, add_lane)
    }

    /// Appends the vectors at the `lanes` of a group to `output`, with `TESTS_FILTER` only the allowed ones.
    #[inline(always)]
    pub(super) fn push_lanes<const TESTS_FILTER: bool>(
        &self,
        scan_index: u32,
        group_index: usize,
        mut lanes: u32,
        output: &mut FilterBuffer<PendingRecord>,
    ) {
        let (words, ordinals) = (self.allowed.as_slice(), &self.codes.get_ordinals()[group_index]);
        let (start, record_bytes) = (group_index * HEAD_GROUP_SIZE, self.codes.get_record_bytes());
        let first_address = self.codes.get_record(start).as_ptr().expose_provenance();
        let (space, mut count) = (output.get_spare_space(HEAD_GROUP_SIZE), 0);
        while lanes != 0 {
            let lane = lanes.trailing_zeros() as usize % HEAD_GROUP_SIZE;
            let (address, position) = (first_address + lane * record_bytes, (start + lane) as u32);
            space[count % HEAD_GROUP_SIZE] = PendingRecord { address, scan_index, position };
            count += usize::from(!TESTS_FILTER || is_allowed(words, ordinals[lane]));
            lanes &= lanes - 1;
        }
        output.length += count;
    }

    /// Appends all allowed vectors to `output`.
    pub(super) fn push_allowed_vectors(
        &self,
        scan_index: u32,
        next_list: Option<&Self>,
        output: &mut FilterBuffer<PendingRecord>,
    ) {
        if let Selection::Known(words) = &self.selection {
            for (group_index, &lanes) in words.iter().enumerate().filter(|(_, lanes)| **lanes != 0)
            {
                self.push_lanes::<false>(scan_index, group_index, lanes, output);
            }
            return;
        }
        dispatch(
            #[inline(always)]
            || {
                for group_index in 0..self.codes.get_ordinals().len() {
                    let (list, index) =
                        self.find_upcoming_group(next_list, group_index, ORDINAL_PREFETCH_DISTANCE);
                    prefetch_lines::<2>(list.get_ordinal_address(index));
                    match self.find_allowed_lanes(group_index) {
                        0 => {}
                        lanes => self.push_lanes::<false>(scan_index, group_index, lanes, output),
                    }
                }
            },
        );
    }

    /// Calls `visit` with the index of each group that has a bound up to `threshold`, with the bounds
    /// from its heads, and with a bit for each such bound. `visit` must be `#[inline(always)]`.
    #[inline(always)]
    pub(super) fn scan_heads(
        &self,
        formula: BoundFormula,
        threshold: f32,
        next_list: Option<&Self>,
        mut visit: impl FnMut(usize, &GroupBounds, u32),
    ) {
        let instruction_set = InstructionSet::select();
        let next_list = next_list.filter(|list| matches!(list.selection, Selection::Heads));
        dispatch(
            #[inline(always)]
            || {
                for group_index in 0..self.codes.get_ordinals().len() {
                    let (list, index) =
                        self.find_upcoming_group(next_list, group_index, HEAD_PREFETCH_DISTANCE);
                    let upcoming = list.get_group_address(index);
                    prefetch_lines::<2>(list.get_ordinal_address(index));
                    prefetch_lines::<4>(upcoming);
                    let group = self.codes.get_group(group_index);
                    let dots =
                        self.query.signs.multiply_heads(group.heads, upcoming.wrapping_add(4 * 64));
                    let mut bounds = [0.0; HEAD_GROUP_SIZE];
                    for lane in 0..HEAD_GROUP_SIZE {
                        let offset = f32::from_le_bytes(group.offsets[lane]);
                        let scale = f32::from_le_bytes(group.scales[lane]);
                        bounds[lane] = formula.compute_bound(offset, scale, dots[lane]);
                    }
                    match find_lanes_within(instruction_set, &bounds, threshold) {
                        0 => {}
                        lanes => visit(group_index, &bounds, lanes),
                    }
                }
            },
        );
    }

    /// Appends those of `records[..count]`, which belong to this list, whose sign codes give a bound
    /// within `thresholds`. It prefetches from the later `records` too.
    pub(super) fn scan_records(
        &self,
        formula: BoundFormula,
        thresholds: Thresholds,
        records: &[PendingRecord],
        count: usize,
        output: &mut FilterBuffer<SignMatch>,
    ) {
        let (codes, signs) = (&*self.codes, &self.query.signs);
        let (space, record_bytes) = (output.get_spare_space(count), codes.get_record_bytes());
        let match_count = dispatch(
            #[inline(always)]
            || {
                let mut match_count = 0;
                for (index, &PendingRecord { scan_index, position, .. }) in
                    records[..count].iter().enumerate()
                {
                    if let Some(upcoming) = records.get(index + RECORD_PREFETCH_DISTANCE) {
                        upcoming.prefetch_record(record_bytes);
                    }
                    let (dot, fields) = codes.multiply_record(position as usize, signs);
                    let lower_bound =
                        formula.compute_bound(fields.folded_offset, fields.scale, dot);
                    let deviation = formula.get_deviation(fields.scale);
                    space[match_count] = SignMatch { lower_bound, deviation, scan_index, position };
                    match_count += usize::from(lower_bound <= thresholds.get_max_bound(deviation));
                }
                match_count
            },
        );
        output.length += match_count;
    }

    /// Starts loading the first of `records`, which [`Self::scan_records`] does not prefetch.
    pub(super) fn prefetch_first_records(&self, records: &[PendingRecord]) {
        for record in records.iter().take(RECORD_PREFETCH_DISTANCE) {
            record.prefetch_record(self.codes.get_record_bytes());
        }
    }
}

impl PendingRecord {
    /// Four addresses cover up to 1,400 dimensions, and cost less than a loop.
    #[inline(always)]
    fn prefetch_record(&self, record_bytes: usize) {
        for index in 0..4 {
            prefetch_stream(std::ptr::with_exposed_provenance(
                self.address + (record_bytes - 1) * index / 3,
            ));
        }
    }
}

#[inline(always)]
fn prefetch_lines<const COUNT: usize>(address: *const i8) {
    (0..COUNT).for_each(|index| prefetch_stream(address.wrapping_add(64 * index)));
}
