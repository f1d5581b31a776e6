//! Sorts the lists of a quantizer by ascending *cost*, the squared distance of the centroid from a query.
//!
//! The sign codes of the centroids, a seventh of their size, give a lower bound on each cost. A centroid is
//! read only once its bound is the least in the queue, so a search pays only for the ranks that it asks for.
//!
//! Many runs of a tenant have equal quantizers. They share one [`RunQuery`], and with it this order.

use std::cmp::Reverse;
use std::collections::binary_heap::{BinaryHeap, PeekMut};

use super::probe::SPACING_LIST_COUNT;
use super::simd::dispatch;
use super::{ListGeometry, RunQuery};
use crate::prefetch::prefetch;

/// The centroids that are loaded from memory at once.
const CENTROID_BATCH_SIZE: usize = 8;
/// Set in a queue key whose cost comes from the centroid and not from its sign code. The other bits of
/// its entry are then an index of [`ListOrder::measured_lists`] instead of a list index.
const EXACT_FLAG: u32 = 1 << 31;

/// Returns an integer that is ordered like `cost`, with `entry` in its low half.
#[inline(always)]
fn create_key(cost: f32, entry: u32) -> Reverse<u64> {
    let bits = cost.to_bits();
    Reverse(u64::from(bits ^ ((bits as i32 >> 31) as u32 | 1 << 31)) << 32 | u64::from(entry))
}

/// Every method must get the `query` that [`Self::new`] got.
pub(super) struct ListOrder {
    /// The lists that have been ranked.
    lists: Vec<ListGeometry>,
    /// The lists whose centroids have been read, in no particular order.
    measured_lists: Vec<ListGeometry>,
    queue: BinaryHeap<Reverse<u64>>,
    spacing: Option<f32>,
}

impl ListOrder {
    pub fn new(query: &RunQuery) -> Self {
        let codes = &query.quantizer.centroid_codes;
        let (mut keys, mut lists) = (vec![Reverse(0); codes.get_vector_count()], Vec::new());
        if keys.is_empty() {
            lists.push(query.measure_list(0));
        } else {
            let formula = query.create_centroid_formula();
            dispatch(
                #[inline(always)]
                || {
                    for (index, key) in keys.iter_mut().enumerate() {
                        prefetch(codes.get_record((index + 16).min(codes.get_vector_count() - 1)));
                        let (dot, fields) = codes.multiply_record(index, &query.signs);
                        let bound = formula.compute_bound(fields.folded_offset, fields.scale, dot);
                        *key = create_key(bound, index as u32);
                    }
                },
            );
        }
        Self { lists, measured_lists: Vec::new(), queue: keys.into(), spacing: None }
    }

    /// Returns the first `list_count` lists, or all.
    pub fn rank_lists(&mut self, query: &RunQuery, list_count: usize) -> &[ListGeometry] {
        while self.lists.len() < list_count && !self.queue.is_empty() {
            let (mut indexes, mut count) = ([0; CENTROID_BATCH_SIZE], 0);
            while count < CENTROID_BATCH_SIZE
                && let Some(key) = self.queue.peek_mut()
                && key.0 as u32 & EXACT_FLAG == 0
            {
                indexes[count] = PeekMut::pop(key).0 as u32;
                query.quantizer.centroids.prefetch_centroid(indexes[count] as usize);
                count += 1;
            }
            if count == 0
                && let Some(Reverse(key)) = self.queue.pop()
            {
                self.lists.push(self.measured_lists[(key as u32 & !EXACT_FLAG) as usize]);
            }
            for &index in &indexes[..count] {
                let geometry = query.measure_list(index);
                let entry = self.measured_lists.len() as u32 | EXACT_FLAG;
                self.queue.push(create_key(geometry.squared_distance, entry));
                self.measured_lists.push(geometry);
            }
        }
        &self.lists[..list_count.min(self.lists.len())]
    }

    /// Returns the [`super::probe::Neighborhood::spacing`]. The quantizer must have several lists.
    pub fn measure_spacing(&mut self, query: &RunQuery) -> f32 {
        if let Some(spacing) = self.spacing {
            return spacing;
        }
        let lists = self.rank_lists(query, 1 + SPACING_LIST_COUNT);
        let indexes = Vec::from_iter(lists.iter().map(|list| list.list_index));
        *self.spacing.insert(dispatch(
            #[inline(always)]
            || query.quantizer.centroids.compute_spacing(&indexes),
        ))
    }
}
