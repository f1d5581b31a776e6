//! Reciprocal rank fusion.
//!
//! A row's score is the sum of its shares from the sides that have it as a candidate, or its largest
//! share at any rank if that is more. So every matching row has a score that no `limit` changes, and
//! the best `limit` rows are among the candidates or the best `limit` of a side.
//!
//! Rows that tie within a side rank by id, and ids of different parts have to be read to be
//! compared. Most ties cannot change the best few fused rows, so those are left as they are.

use std::ops::Range;

use lantern_api::{ApiError, DEFAULT_SEARCH_LIMIT};
use lantern_run::VectorField;
use lantern_snapshot::RowLocation;

use crate::execution::Execution;
use crate::hit::{Hit, RankedRows, compare_scores, convert_hits, keep_best_hits};
use crate::prefetch::overlap_prefetch;
use crate::ranking::{order_ties_by_id, spans_parts};

const RANK_OFFSET: f64 = 60.0;
/// Replaces a weight of zero, so that the rows that only its side finds keep their order.
const MIN_WEIGHT: f64 = 1e-200;
/// This many fused rows get the ranks that exact distances give them.
pub(crate) const EXACT_FUSED_ROW_COUNT: usize = DEFAULT_SEARCH_LIMIT;

/// What one or both sides give to a row.
#[derive(Clone, Copy)]
struct Share {
    candidate_sum: f64,
    largest: f64,
}

impl Share {
    fn add_share(self, other: Self) -> Self {
        Self {
            candidate_sum: self.candidate_sum + other.candidate_sum,
            largest: self.largest.max(other.largest),
        }
    }

    fn get_score(self) -> f64 {
        self.candidate_sum.max(self.largest)
    }
}

/// The hits of one side of a search.
pub(crate) struct Side {
    rows: RankedRows,
    weight: f64,
    /// The shares of this many rows are added to those of the other side.
    candidate_count: usize,
}

impl Side {
    pub fn new(mut rows: RankedRows, weight: Option<f64>, candidate_count: usize) -> Self {
        rows.sort_unstable_by_key(|&(score, location)| compute_rank_key(score, location));
        Self { rows, weight: weight.unwrap_or(1.0).max(MIN_WEIGHT), candidate_count }
    }

    fn get_share(&self, index: usize) -> Share {
        let share = self.weight / (RANK_OFFSET + (index + 1) as f64);
        Share {
            candidate_sum: if index < self.candidate_count { share } else { 0.0 },
            largest: share,
        }
    }

    /// Returns the least and the greatest share of a row with one of `indexes`.
    fn get_share_bounds(&self, indexes: Range<usize>) -> [Share; 2] {
        [indexes.end - 1, indexes.start].map(|index| self.get_share(index))
    }

    fn iterate_share_bounds(&self) -> impl Iterator<Item = ([Share; 2], RowLocation)> {
        self.iterate_index_ranges().map(|(row, indexes)| (self.get_share_bounds(indexes), row))
    }

    /// Yields each row with the indexes that it may have once ties are ordered.
    fn iterate_index_ranges(&self) -> impl Iterator<Item = (RowLocation, Range<usize>)> {
        let mut end = 0;
        self.rows.chunk_by(|left, right| left.0 == right.0).flat_map(move |tie| {
            end += tie.len();
            let (indexes, is_unordered) = (end - tie.len()..end, spans_parts(tie));
            tie.iter().zip(indexes.clone()).map(move |(row, index)| {
                (row.1, if is_unordered { indexes.clone() } else { index..index + 1 })
            })
        })
    }
}

/// Tells which rows may be among the best fused ones, while distances are still estimates. That decides
/// which distances become exact, so it must not depend on the search's `limit`.
pub(crate) struct RerankSelector {
    vector_side: Side,
    text_side: Side,
    /// The share bounds of the text side, in order of location.
    text_bounds: Vec<([Share; 2], RowLocation)>,
}

impl RerankSelector {
    /// `text_side` must be ranked to at least [`EXACT_FUSED_ROW_COUNT`]. `vector_side` has no rows yet.
    pub fn new([vector_side, text_side]: [Side; 2]) -> Self {
        let Side { rows, weight, candidate_count } = text_side;
        let create_hit =
            |&(score, row): &(f64, RowLocation)| Hit::new(row.part_index, row.ordinal, score);
        let mut hits = Vec::from_iter(rows.iter().map(create_hit));
        keep_best_hits(&mut hits, candidate_count.max(EXACT_FUSED_ROW_COUNT));
        let text_side = Side::new(convert_hits(&hits), Some(weight), candidate_count);
        let text_bounds = sum_shares(text_side.iterate_share_bounds().collect());
        Self { vector_side, text_side, text_bounds }
    }

    /// Returns the rows of the text side, in order of location.
    pub fn list_text_rows(&self) -> Vec<RowLocation> {
        self.text_bounds.iter().map(|(_, row)| *row).collect()
    }

    /// Returns the number of nearest rows that can be among the best [`EXACT_FUSED_ROW_COUNT`] without a share
    /// of the text side, or 1. `distant_rows` are ascending text rows that are not among that many nearest.
    pub fn count_leading_rows(&self, distant_rows: &[RowLocation]) -> usize {
        let text_shares = (self.text_side.iterate_share_bounds())
            .filter(|(_, row)| distant_rows.binary_search(row).is_ok())
            .map(|([least, _], _)| least.largest);
        let text_shares = Vec::from_iter(text_shares.take(EXACT_FUSED_ROW_COUNT));
        // The row at `index` has a lower score than the nearer rows, and than some of `distant_rows`.
        let is_outranked = |&index: &usize| {
            let share = self.vector_side.get_share(index).largest;
            index + text_shares.iter().filter(|&&other| other > share).count()
                >= EXACT_FUSED_ROW_COUNT
        };
        (1..EXACT_FUSED_ROW_COUNT).find(is_outranked).unwrap_or(EXACT_FUSED_ROW_COUNT)
    }

    /// Returns, in order of location, the rows that can be among the best [`EXACT_FUSED_ROW_COUNT`].
    /// `vector_rows` has the indexes that each row may have in the vector side.
    pub fn find_contenders(
        &self,
        vector_rows: impl Iterator<Item = (RowLocation, Range<usize>)>,
    ) -> Vec<RowLocation> {
        let mut bounds = Vec::with_capacity(self.text_bounds.len() + vector_rows.size_hint().0);
        bounds.extend_from_slice(&self.text_bounds);
        for (row, indexes) in vector_rows {
            let (shares, key) = (self.vector_side.get_share_bounds(indexes), pack_location(row));
            match self.text_bounds.binary_search_by_key(&key, |(_, row)| pack_location(*row)) {
                Ok(index) => {
                    let (sums, _) = &mut bounds[index];
                    *sums = [0, 1].map(|bound| sums[bound].add_share(shares[bound]));
                }
                Err(_) => bounds.push((shares, row)),
            }
        }
        let mut contenders = select_contenders(&bounds, EXACT_FUSED_ROW_COUNT);
        contenders.sort_unstable();
        contenders
    }
}

/// Returns an integer with the order of locations. Sorts compare it without a branch.
fn pack_location(location: RowLocation) -> u64 {
    (location.part_index as u64) << u32::BITS | u64::from(location.ordinal)
}

/// Returns an integer that ascends as `score` descends, and then with `location`.
fn compute_rank_key(score: f64, location: RowLocation) -> u128 {
    let bits = score.to_bits();
    let descending_bits = if score.is_sign_negative() { bits } else { bits ^ (u64::MAX >> 1) };
    u128::from(descending_bits) << u64::BITS | u128::from(pack_location(location))
}

/// Sorts `shares` by row and adds those of the same row.
fn sum_shares<const N: usize>(
    mut shares: Vec<([Share; N], RowLocation)>,
) -> Vec<([Share; N], RowLocation)> {
    shares.sort_unstable_by_key(|(_, location)| pack_location(*location));
    shares.dedup_by(|(share, location), (sum, kept_location)| {
        if location == kept_location {
            *sum = std::array::from_fn(|index| sum[index].add_share(share[index]));
        }
        location == kept_location
    });
    shares
}

/// Returns, in order of location, the rows that some order of ties puts among the best `limit`.
pub(crate) fn find_contenders(sides: &[Side; 2], limit: usize) -> Vec<RowLocation> {
    let bounds = sum_shares(sides.iter().flat_map(Side::iterate_share_bounds).collect());
    select_contenders(&bounds, limit)
}

/// Returns the rows that some shares within `bounds`, which has each row once, put among the best `limit`.
fn select_contenders(bounds: &[([Share; 2], RowLocation)], limit: usize) -> Vec<RowLocation> {
    let mut least_scores: Vec<f64> =
        bounds.iter().map(|([least, _], _)| least.get_score()).collect();
    let threshold = match limit <= least_scores.len() {
        true => *least_scores.select_nth_unstable_by(limit - 1, compare_scores).1,
        false => 0.0,
    };
    bounds
        .iter()
        .filter(|([_, most], _)| most.get_score() >= threshold)
        .map(|(_, row)| *row)
        .collect()
}

/// Returns at least the best `limit` fused rows and their ties, in any order. If ids have to be
/// downloaded, the rows and their vectors of `vector_field` are downloaded at the same time.
pub(crate) async fn fuse_sides(
    execution: &Execution<'_>,
    mut sides: [Side; 2],
    limit: usize,
    vector_field: &[VectorField],
) -> Result<RankedRows, ApiError> {
    let contenders = find_contenders(&sides, limit);
    let is_contender = |row: &(f64, RowLocation)| contenders.binary_search(&row.1).is_ok();
    let mut ties = Vec::new();
    for side in &mut sides {
        let side_ties = side.rows.chunk_by_mut(|left, right| left.0 == right.0);
        ties.extend(side_ties.filter(|tie| spans_parts(tie) && tie.iter().any(is_contender)));
    }
    let prefetch = || execution.prefetch_rows(&contenders, vector_field);
    overlap_prefetch(order_ties_by_id(execution, ties), prefetch).await?;

    let mut shares = Vec::new();
    for side in &sides {
        let rows = side.rows.iter().enumerate();
        shares.extend(
            rows.filter(|(_, row)| is_contender(row)).map(|(i, row)| ([side.get_share(i)], row.1)),
        );
    }
    let shares = sum_shares(shares).into_iter();
    Ok(shares.map(|([share], location)| (share.get_score(), location)).collect())
}
