//! Checks that a screen keeps the vectors at its threshold, and rejects nearly all unrelated ones.

use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_api::Metric;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use super::*;
use crate::dispatch::{InstructionSet, MAX_INSTRUCTION_SET};

const ROW_COUNT: usize = 250;

/// Returns a unit vector with at most `value_count` values that are not zero.
fn sample_direction(random: &mut StdRng, dimension_count: usize, value_count: usize) -> Vec<f32> {
    let mut values = vec![0.0; dimension_count];
    for index in rand::seq::index::sample(random, dimension_count, value_count) {
        values[index] = random.sample::<f32, _>(StandardNormal);
    }
    let norm = values.iter().map(|value| value * value).sum::<f32>().sqrt();
    values.iter().map(|value| value / norm).collect()
}

/// Returns the unit vector in the plane of `query` and `other` that has `cosine` with `query`.
fn rotate_towards(query: &[f32], other: &[f32], cosine: f32) -> Option<Vec<f32>> {
    let product: f32 = query.iter().zip(other).map(|(left, right)| left * right).sum();
    let weight = ((1.0 - cosine * cosine) / (1.0 - product * product)).sqrt();
    let values = query.iter().zip(other).map(|(q, x)| cosine * q + weight * (x - product * q));
    (product.abs() < 0.9).then(|| values.collect())
}

fn encode_values(values: &[f32], scale: f32) -> Vec<u8> {
    values.iter().flat_map(|value| (value * scale).to_le_bytes()).collect()
}

/// Returns the indexes of the `rows` that pass the screen for `threshold`, or `None` if it has no screen.
fn screen_rows(
    metric: Metric,
    query: &QueryVector,
    rows: &[Vec<u8>],
    threshold: f64,
) -> Option<Vec<usize>> {
    let codes = Vec::from_iter(rows.iter().map(|row| RowCode::new(metric, row)));
    let blocks = [RowCode::encode_coarse_block(&Vec::from_iter((0..).zip(&codes))).unwrap()];
    let quantizer = Quantizer::for_row_codes(metric, rows[0].len() / 4);
    let mut query = RunQuery::new(&quantizer, query);
    let norms = rows.iter().map(|row| distance::compute_squared_norm(row).sqrt());
    query.max_norm = norms.fold(0.0, f64::max);
    let scan = ListScan {
        query: &query,
        geometry: query.measure_list(0),
        codes: Arc::new(
            CoarseList::decode(&quantizer, FineFormat::FourBits, 0, &blocks, |_, _| 0).unwrap(),
        ),
        allowed: &FixedBitSet::new(),
        selection: Selection::Heads,
        part_index: 0,
    };
    let mut indexes = Vec::new();
    scan.apply_screen(scan.create_screen(threshold)?, |group_index, lanes| {
        let lanes = (0..32).filter(|lane| lanes >> lane & 1 == 1);
        indexes.extend(lanes.map(|lane| 32 * group_index + lane).filter(|&row| row < rows.len()));
    });
    Some(indexes)
}

/// Every row is at the threshold, where a screen may reject one in 30,000.
#[test]
fn screen_keeps_the_vectors_at_its_threshold() {
    let random = &mut StdRng::seed_from_u64(1);
    for (dimension_count, value_count) in [(320, 320), (768, 768), (384, 1), (768, 1), (1024, 3)] {
        let (mut row_count, mut kept_count) = (0, 0);
        for index in 0..400 {
            let cosine = [0.7, 0.8, 0.86, 0.97][index % 4];
            let query = sample_direction(random, dimension_count, value_count);
            let others =
                (0..ROW_COUNT).map(|_| sample_direction(random, dimension_count, value_count));
            let rows = others.filter_map(|other| rotate_towards(&query, &other, cosine));
            let rows = Vec::from_iter(rows.map(|row| encode_values(&row, 1.0)));
            let query = QueryVector::new(Metric::Cosine, encode_values(&query, 1.0));
            let threshold = 1.0 - f64::from(cosine);
            kept_count += screen_rows(Metric::Cosine, &query, &rows, threshold).unwrap().len();
            row_count += rows.len();
        }
        assert!(
            row_count - kept_count <= 10,
            "kept {kept_count} of {row_count} rows with {value_count} of {dimension_count} values"
        );
    }
}

#[test]
fn screen_keeps_the_near_vectors_at_any_norm_under_every_metric() {
    let random = &mut StdRng::seed_from_u64(2);
    for metric in [Metric::Cosine, Metric::Dot, Metric::Euclidean] {
        for (scale, norm_spread) in
            [(1.0, 0.0), (1.0, 0.3), (1e-9, 0.02), (1e-22, 0.0), (1e19, 0.1)]
        {
            let query = sample_direction(random, 400, 400);
            let rows = Vec::from_iter((0..ROW_COUNT).map(|index| {
                let cosine = if index % 25 == 0 { random.random_range(0.93..1.0) } else { 0.0 };
                let row = rotate_towards(&query, &sample_direction(random, 400, 400), cosine);
                let factor = (norm_spread * random.random_range(-1.0..1.0f32)).exp();
                encode_values(&row.unwrap(), scale * factor)
            }));
            let query = QueryVector::new(metric, encode_values(&query, scale));
            let keys = Vec::from_iter(rows.iter().map(|row| query.compute_key(row)));
            let threshold = *keys.clone().select_nth_unstable_by(9, f64::total_cmp).1;
            let case = format!("{metric:?}, scale {scale}, norm_spread {norm_spread}");
            let kept_rows = screen_rows(metric, &query, &rows, threshold);
            if (scale, norm_spread) == (1.0, 0.0) {
                assert!(kept_rows.as_ref().is_some_and(|rows| rows.len() < 15), "{case}");
            }
            let is_kept = |row: usize| kept_rows.as_ref().is_none_or(|rows| rows.contains(&row));
            assert!((0..ROW_COUNT).all(|row| keys[row] > threshold || is_kept(row)), "{case}");
        }
    }
}

/// The least cosine of such a row is 1 to the precision of `f32`.
#[test]
fn screen_keeps_a_row_that_nearly_equals_the_query() {
    let random = &mut StdRng::seed_from_u64(5);
    for metric in [Metric::Cosine, Metric::Euclidean] {
        for index in 0..600 {
            let (query, scale) =
                (sample_direction(random, 384, 384), random.random_range(0.1..9.0));
            let noise = sample_direction(random, 384, 384);
            let distance = [0.0, 1e-7, 1e-6, 1e-5, 1e-4, 1e-3][index % 6];
            let row = Vec::from_iter(query.iter().zip(noise).map(|(x, y)| x + distance * y));
            let rows = [encode_values(&row, scale), encode_values(&row, -0.5 * scale)];
            let query = QueryVector::new(metric, encode_values(&query, scale));
            let kept_rows = screen_rows(metric, &query, &rows, query.compute_key(&rows[0]));
            assert_eq!(kept_rows, Some(vec![0]), "{metric:?}, distance {distance}, scale {scale}");
        }
    }
}

#[test]
fn screen_rejects_a_whole_list_only_beyond_its_largest_norm() {
    let random = &mut StdRng::seed_from_u64(3);
    let direction = sample_direction(random, 400, 400);
    let rows = [0.5, 1.0].map(|norm| encode_values(&direction, norm));
    let query = QueryVector::new(Metric::Euclidean, encode_values(&direction, 3.0));
    assert_eq!(screen_rows(Metric::Euclidean, &query, &rows, 4.0), Some(vec![0, 1]));
    assert_eq!(screen_rows(Metric::Euclidean, &query, &rows, 3.9), Some(vec![]));
    assert_eq!(screen_rows(Metric::Euclidean, &query, &rows, f64::INFINITY), None);
    assert_eq!(screen_rows(Metric::Euclidean, &query, &rows, f64::NAN), None);
}

#[test]
fn all_instruction_sets_keep_the_same_vectors() {
    let random = &mut StdRng::seed_from_u64(4);
    let query = sample_direction(random, 400, 400);
    let rows = Vec::from_iter((0..ROW_COUNT).map(|_| {
        let other = sample_direction(random, 400, 400);
        encode_values(&rotate_towards(&query, &other, random.random_range(0.0..0.9)).unwrap(), 1.0)
    }));
    let query = QueryVector::new(Metric::Cosine, encode_values(&query, 1.0));
    for threshold in [0.1, 0.25] {
        let find_rows = |instruction_set| {
            MAX_INSTRUCTION_SET.set(instruction_set);
            screen_rows(Metric::Cosine, &query, &rows, threshold).unwrap()
        };
        let expected = find_rows(Some(InstructionSet::Baseline));
        assert!((20..ROW_COUNT - 20).contains(&expected.len()), "{} rows pass", expected.len());
        assert_eq!(find_rows(None), expected);
        #[cfg(target_arch = "x86_64")]
        assert_eq!(find_rows(Some(InstructionSet::Avx2)), expected);
    }
}
