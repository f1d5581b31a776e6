//! Decides which lists of a run a query scans.
//!
//! The *margin* of a list is the squared distance of its centroid `c` from the query `q`, less that
//! of the nearest centroid `c0`. A row `x` is in the list of its nearest centroid, and expanding
//! `|x - c| <= |x - c0|` gives
//!
//! ```text
//! margin <= 2 * |x - q| * |c - c0| * cos(x - q, c - c0)
//! ```
//!
//! A row that belongs in the result is nearer than the last row found so far, whose distance is the
//! *radius*. With a cosine of 1, the inequality therefore proves that a list has no such row. In many
//! dimensions that excludes few lists, so the scan also ends at the first list whose margin exceeds
//!
//! ```text
//! the largest margin of a near row + 2 * radius * spacing * alignment / sqrt(correlation)
//! ```
//!
//! - The first term is the evidence of this query. If its nearest rows are spread over more lists than
//!   those of the stored rows are, each late find extends the scan.
//! - The *spacing* is the mean of `|c - c0|` over the next few lists.
//! - The *alignment* replaces the cosine. It is a property of the data, which the build measures for
//!   each run: see [`super::calibration`].
//! - The *correlation* tells whether that measurement applies to this query. It is 1 if the rows
//!   found coincide with the query, and 0 if they are no nearer than unrelated rows of one list are
//!   to each other. In the second case the query's centroids say nothing about the lists of its
//!   nearest rows, which may be outliers of any list, so the limit is infinite.
//!
//! A list can be much tighter than the nearest one, so that its rows almost coincide with its centroid.
//! The limit therefore always includes the centroids that are about as near as the rows found.
//!
//! Filters, deletions, queries from another distribution and the rows of other runs need no rules of
//! their own, because they all act through the rows found. `journal/probe-margins.md` has the
//! measurements behind the constants.

use std::ops::Range;

use super::{Candidate, ListRanking};

/// The correlation is that of this many nearest rows, and the calibration searches for as many.
pub(super) const NEIGHBOR_COUNT: usize = 10;
/// The spacing is a mean over this many lists after the nearest one.
pub(super) const SPACING_LIST_COUNT: usize = 8;
/// The spacing is at least this share of the distance of rows from their centroid. Duplicate rows
/// give lists with equal centroids, whose spacing says nothing about the other lists.
const MIN_SPACING_SHARE: f32 = 0.6;
/// The correlation is 0 at this multiple of the mean squared distance of unrelated rows. It exceeds 1
/// so that a query within a cluster without inner structure does not scan the other clusters.
const UNRELATED_DISTANCE_FACTOR: f32 = 1.15;
/// A list is scanned if its centroid is within this multiple of the neighbours' squared radius.
const NEAR_CENTROID_FACTOR: f32 = 1.1;
/// The first round scans at least this many lists. They cover a small region of few intrinsic
/// dimensions, whose alignment is above that of its run.
const MIN_LIST_COUNT: f64 = 8.0;
/// A run with less than this share of the allowed rows starts with fewer lists.
const FULL_MINIMUM_SHARE: f64 = 0.25;
/// The first round expects this many allowed rows for each row of the result.
const FIRST_ROUND_OVERSAMPLING: usize = 4;

/// The geometry of the lists around one query.
pub(super) struct Neighborhood {
    /// The squared distance of the query from the nearest centroid.
    pub query_squared_residual: f32,
    /// The median squared distance of that centroid from the rows of its list.
    pub row_squared_residual: f32,
    pub spacing: f32,
}

impl Neighborhood {
    /// Returns the margin that an alignment of 1 allows, which is infinite without correlation.
    /// `neighbor_squared_radius` is the squared radius of the nearest [`NEIGHBOR_COUNT`] rows.
    pub fn compute_margin_unit(&self, neighbor_squared_radius: f32, squared_radius: f32) -> f32 {
        // A query that is far from all centroids must not make distant rows count as related.
        let unrelated_squared_distance =
            self.row_squared_residual + self.query_squared_residual.min(self.row_squared_residual);
        let correlation = 1.0
            - neighbor_squared_radius / (UNRELATED_DISTANCE_FACTOR * unrelated_squared_distance);
        let spacing = self.spacing.max(MIN_SPACING_SHARE * self.row_squared_residual.sqrt());
        match correlation > 0.0 {
            true => 2.0 * spacing * (squared_radius / correlation).sqrt(),
            false => f32::INFINITY,
        }
    }
}

/// Returns the median of `values`, or 0 if there are none.
pub(super) fn find_median(mut values: Vec<f32>) -> f32 {
    match values.len() {
        0 => 0.0,
        count => *values.select_nth_unstable_by((count - 1) / 2, f32::total_cmp).1,
    }
}

/// Returns the ranks of the lists to scan first, to find `limit` of a run's `allowed_count` rows.
/// `run_share` is the run's share of the allowed rows of all runs.
pub fn plan_first_round(
    list_count: usize,
    allowed_count: usize,
    limit: usize,
    run_share: f64,
) -> Range<usize> {
    // List counts grow with the square root of the row count, so runs start with similar fractions.
    let min_count = MIN_LIST_COUNT * (run_share / FULL_MINIMUM_SHARE).sqrt().min(1.0);
    let row_share =
        (FIRST_ROUND_OVERSAMPLING * limit) as f64 * run_share / allowed_count.max(1) as f64;
    0..list_count.min(min_count.max(row_share * list_count as f64).ceil() as usize)
}

/// Returns the largest margin of a list that the search must scan, or infinity.
///
/// `result` has the nearest rows found in all parts, as many as the search needs, by ascending key.
/// `part_index` is that of the run of `ranking`, and `row_squared_residual` describes its first list.
pub fn compute_max_margin(
    ranking: &mut ListRanking,
    part_index: u32,
    row_squared_residual: f32,
    result: &[Candidate],
) -> f32 {
    let compute_squared_radius = |row_count| {
        let keys = result.iter().take(row_count).map(|row| row.key + row.deviation);
        ranking.convert_to_radius(keys.fold(f64::NEG_INFINITY, f64::max)).powi(2)
    };
    let [neighbor_squared_radius, squared_radius] =
        [NEIGHBOR_COUNT, result.len()].map(compute_squared_radius);
    let rows = result.iter().take(NEIGHBOR_COUNT).filter(|row| row.part_index == part_index);
    let margins = rows.map(|row| ranking.get_margin(row.list_rank as usize));
    let found_margin = margins.fold(0.0, f32::max);
    let neighborhood = ranking.measure_neighborhood(row_squared_residual);
    let unit = neighborhood.compute_margin_unit(neighbor_squared_radius, squared_radius);
    let near_centroid_margin =
        NEAR_CENTROID_FACTOR * neighbor_squared_radius - neighborhood.query_squared_residual;
    // `min` turns the NaN of an overflow into infinity.
    let margin = (found_margin + ranking.statistics.alignment * unit).min(f32::INFINITY);
    margin.max(near_centroid_margin)
}
