//! Reciprocal rank fusion.
//!
//! Rows that tie within a side rank by id, and ids of different parts have to be read to be
//! compared. Most ties cannot change the best few fused rows, so those are left as they are.

use std::ops::Range;

use lantern_api::ApiError;
use lantern_run::VectorField;
use lantern_snapshot::RowLocation;

use crate::execution::Execution;
use crate::prefetch::{overlap_prefetch, prefetch_rows};
use crate::ranking::{order_ties_by_id, spans_parts};
use crate::search::{RankedRows, compare_scores};

const RANK_OFFSET: f64 = 60.0;

/// The hits of one side of a search.
pub(crate) struct Side {
    rows: RankedRows,
    weight: f64,
    /// Only this many rows take part.
    candidate_count: usize,
}

impl Side {
    pub fn new(mut rows: RankedRows, weight: Option<f64>, candidate_count: usize) -> Self {
        rows.sort_unstable_by(|left, right| {
            compare_scores(&left.0, &right.0).then(left.1.cmp(&right.1))
        });
        Self { rows, weight: weight.unwrap_or(1.0), candidate_count }
    }

    /// Returns what the row at `index` adds to its fused score.
    fn get_share(&self, index: usize) -> f64 {
        if index < self.candidate_count {
            self.weight / (RANK_OFFSET + (index + 1) as f64)
        } else {
            0.0
        }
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

/// Sorts `shares` by row and adds those of the same row.
fn sum_shares<const N: usize>(
    mut shares: Vec<([f64; N], RowLocation)>,
) -> Vec<([f64; N], RowLocation)> {
    shares.sort_unstable_by_key(|(_, location)| *location);
    shares.dedup_by(|(share, location), (sum, kept_location)| {
        if location == kept_location {
            *sum = std::array::from_fn(|index| sum[index] + share[index]);
        }
        location == kept_location
    });
    shares
}

/// Returns, in order of location, the rows that some order of ties puts among the best `limit`.
fn find_contenders(sides: &[Side; 2], limit: usize) -> Vec<RowLocation> {
    let mut bounds = Vec::new();
    for side in sides {
        let get_bounds =
            |indexes: Range<usize>| [indexes.end - 1, indexes.start].map(|i| side.get_share(i));
        bounds.extend(side.iterate_index_ranges().map(|(row, indexes)| (get_bounds(indexes), row)));
    }
    let bounds = sum_shares(bounds);
    let mut least_scores: Vec<f64> = bounds.iter().map(|([least, _], _)| *least).collect();
    let threshold = match limit <= least_scores.len() {
        true => *least_scores.select_nth_unstable_by(limit - 1, compare_scores).1,
        false => 0.0,
    };
    bounds.iter().filter(|([_, most], _)| *most >= threshold).map(|(_, row)| *row).collect()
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
    let prefetch = || prefetch_rows(execution.snapshot, &contenders, vector_field);
    overlap_prefetch(order_ties_by_id(execution, ties), prefetch).await?;

    let mut shares = Vec::new();
    for side in &sides {
        let rows = side.rows.iter().take(side.candidate_count).enumerate();
        shares.extend(
            rows.filter(|(_, row)| is_contender(row)).map(|(i, row)| ([side.get_share(i)], row.1)),
        );
    }
    Ok(sum_shares(shares).into_iter().map(|([score], location)| (score, location)).collect())
}
