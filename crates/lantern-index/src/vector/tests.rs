//! Checks the estimates against exact distances, on every instruction set and on corrupt blocks.

use std::collections::BTreeSet;
use std::sync::Arc;

use fixedbitset::FixedBitSet;
use lantern_api::Metric;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rand_distr::StandardNormal;

use super::*;
use crate::codec::{DecodeError, Reader};
use crate::dispatch::{InstructionSet, MAX_INSTRUCTION_SET};

const METRICS: [Metric; 3] = [Metric::Cosine, Metric::Dot, Metric::Euclidean];
const FORMATS: [FineFormat; 2] = [FineFormat::FourBits, FineFormat::FiveBits];

fn iterate_metrics_and_formats() -> impl Iterator<Item = (Metric, FineFormat)> {
    METRICS.into_iter().flat_map(|metric| FORMATS.map(|format| (metric, format)))
}

fn encode_values(values: impl IntoIterator<Item = f32>) -> Vec<u8> {
    values.into_iter().flat_map(f32::to_le_bytes).collect()
}

/// Normal vectors around `mean` in every dimension, all times `scale`.
fn generate_vectors(count: usize, dimension_count: usize, mean: f32, scale: f32) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(count as u64);
    let mut generate_value = |_| (random.sample::<f32, _>(StandardNormal) + mean) * scale;
    (0..count).map(|_| encode_values((0..dimension_count).map(&mut generate_value))).collect()
}

struct Index {
    quantizer: Quantizer,
    fine_format: FineFormat,
    lists: Vec<Vec<EncodedChunk>>,
    norm_bounds: NormBounds,
    gap_columns: Vec<Vec<u8>>,
}

impl Index {
    /// Without `has_gaps`, the ranking is that of a run of an earlier release.
    fn create_ranking<'a>(&self, query: &'a RunQuery<'a>, has_gaps: bool) -> ListRanking<'a> {
        let mut ranking = ListRanking::new(query, self.norm_bounds.clone());
        if has_gaps {
            let list_index = query.get_ranked_lists()[0].geometry.list_index as usize;
            ranking.gaps =
                GapColumn::decode(&self.gap_columns[list_index], self.lists.len()).unwrap();
        }
        ranking
    }

    /// The address of a fine code is its chunk's index times 256, plus its index in the chunk.
    fn decode_list(&self, list_index: u32) -> Result<CoarseList, DecodeError> {
        let blocks =
            Vec::from_iter(self.lists[list_index as usize].iter().map(|chunk| &chunk.coarse));
        let get_address = |chunk_index, index| (chunk_index * CHUNK_VECTOR_COUNT + index) as u32;
        CoarseList::decode(
            &self.quantizer,
            self.fine_format,
            list_index as usize,
            &blocks,
            get_address,
        )
    }

    fn list_ordinals(&self, list_index: u32) -> Vec<usize> {
        let list = self.decode_list(list_index).unwrap();
        (0..list.get_vector_count()).map(|position| list.get_ordinal(position) as usize).collect()
    }

    fn get_fine_code(&self, list_index: u32, address: u32) -> Result<&[u8], DecodeError> {
        let (chunk_index, index) =
            (address as usize / CHUNK_VECTOR_COUNT, address as usize % CHUNK_VECTOR_COUNT);
        let chunk = self.lists[list_index as usize].get(chunk_index);
        let code = chunk.and_then(|chunk| {
            chunk.fine.chunks_exact(self.quantizer.get_fine_code_bytes()).nth(index)
        });
        code.ok_or(DecodeError("fine vector codes are truncated"))
    }
}

fn build_index(metric: Metric, vectors: &[Vec<u8>]) -> Index {
    build_index_in_format(metric, FineFormat::FiveBits, vectors)
}

fn build_index_in_format(metric: Metric, fine_format: FineFormat, vectors: &[Vec<u8>]) -> Index {
    let mut trainer = Trainer::new(metric, vectors[0].len() / 4, vectors.len());
    let [origin_sample, sample]: [Vec<&[u8]>; 2] =
        trainer.get_sample_indexes().map(|indexes| indexes.iter().map(|&i| &*vectors[i]).collect());
    trainer.fit_origin(&origin_sample);
    trainer.add_sample(&sample);
    while trainer.run_step() {}
    let quantizer = trainer.finish();
    let mut encoder = ListEncoder::new(&quantizer, fine_format);
    let ordinals: Vec<u32> = (0..vectors.len() as u32).collect();
    encoder.add_vectors(&ordinals, &vectors.iter().map(Vec::as_slice).collect::<Vec<_>>());
    let lists = (0..quantizer.get_list_count()).map(|index| encoder.take_chunks(index)).collect();
    let (max_norm, list_extents) =
        (encoder.get_max_norm(), Some(encoder.get_list_extents().into()));
    let list_indexes = 0..quantizer.centroids.get_count();
    let gap_columns =
        list_indexes.map(|index| encoder.get_gaps().encode_column(index, &[])).collect();
    Index {
        quantizer,
        fine_format,
        lists,
        norm_bounds: NormBounds { max_norm, list_extents },
        gap_columns,
    }
}

fn allow_all_rows() -> FixedBitSet {
    let mut allowed = FixedBitSet::with_capacity(20_000);
    allowed.insert_range(..);
    allowed
}

fn find_candidates(
    index: &Index,
    query: &QueryVector,
    capacity: usize,
) -> Result<Vec<Candidate>, DecodeError> {
    scan_lists(index, query, capacity, &allow_all_rows(), false)
}

/// Scans every list. The part index of a candidate is the index of its list.
fn scan_lists(
    index: &Index,
    query: &QueryVector,
    capacity: usize,
    allowed: &FixedBitSet,
    is_sparse: bool,
) -> Result<Vec<Candidate>, DecodeError> {
    let (queries, mut shortlist) =
        ([RunQuery::new(&index.quantizer, query)], Shortlist::new(capacity));
    let mut cascade = Cascade::new(&queries, &shortlist);
    for (rank, &RankedList { geometry, .. }) in queries[0].get_ranked_lists().iter().enumerate() {
        let (part_index, codes) =
            (geometry.list_index, index.decode_list(geometry.list_index)?.into());
        let selection = if is_sparse { Selection::Ordinals } else { Selection::Heads };
        let scan = ListScan { query: &queries[0], geometry, codes, allowed, selection, part_index };
        cascade.add_list(scan, None, &shortlist);
        let is_last = rank + 1 == index.lists.len();
        if is_last || cascade.is_full() {
            while let Some(matches) = cascade.take_best_matches(&mut shortlist, is_last) {
                let codes = matches
                    .iter()
                    .map(|vector| index.get_fine_code(vector.part_index, vector.code_address));
                cascade.refine_matches(
                    &matches,
                    &codes.collect::<Result<Vec<_>, _>>()?,
                    &mut shortlist,
                );
            }
        }
    }
    Ok(std::mem::take(shortlist.sort_candidates()))
}

#[test]
fn distances_follow_their_definitions() {
    let expected = [1.0 - 24.0 / 25.0, -24.0, 2.0f64.sqrt()];
    for (metric, expected) in METRICS.into_iter().zip(expected) {
        let query = QueryVector::new(metric, encode_values([3.0, 4.0]));
        assert_eq!(
            query.convert_to_distance(query.compute_key(&encode_values([4.0, 3.0]))),
            expected
        );
    }
    for magnitude in [f32::MAX, 1e-45] {
        let query = QueryVector::new(Metric::Cosine, encode_values([magnitude; 35]));
        assert_eq!(query.compute_key(&encode_values([magnitude; 35])), 0.0);
    }
}

#[test]
fn rows_at_the_same_euclidean_distance_have_the_same_key() {
    let query = QueryVector::new(Metric::Euclidean, encode_values([0.0, 0.0]));
    let keys = [0.0, 0.5f32.powi(26)].map(|value| query.compute_key(&encode_values([1.0, value])));
    assert_eq!(keys.map(|key| query.convert_to_distance(key)), [1.0; 2]);
    assert_eq!(keys[0], keys[1]);
}

#[test]
fn deviations_predict_the_errors_of_estimates() {
    for (metric, format) in iterate_metrics_and_formats() {
        for (dimension_count, mean, scale) in [(768, 0.0, 1.0), (100, 5.0, 1e30), (900, 1.0, 1e-30)]
        {
            let vectors = generate_vectors(1001, dimension_count, mean, scale);
            let query = QueryVector::new(metric, vectors[1000].clone());
            let candidates = find_candidates(
                &build_index_in_format(metric, format, &vectors[..1000]),
                &query,
                1000,
            )
            .unwrap();
            assert_eq!(candidates.len(), 1000);
            let get_error = |candidate: &Candidate| {
                (candidate.key - query.compute_key(&vectors[candidate.ordinal as usize]))
                    / candidate.deviation
            };
            let variance = candidates.iter().map(|c| get_error(c).powi(2)).sum::<f64>() / 1000.0;
            assert!(
                (0.6..1.2).contains(&variance),
                "{metric:?}, {format:?}, {dimension_count}: {variance}"
            );
        }
    }
}

/// A normal error exceeds four deviations in 6 of 100,000 estimates.
#[test]
fn five_bit_codes_have_about_half_the_error_and_as_few_outliers_as_a_normal_one() {
    let datasets = [
        generate_vectors(2050, 64, 0.0, 1.0),
        generate_vectors(2050, 384, 0.5, 1.0),
        generate_sparse_vectors(2050, 768, 3),
    ];
    for vectors in datasets {
        let (queries, vectors) = vectors.split_at(50);
        let mut error_sums = Vec::new();
        for format in FORMATS {
            let index = build_index_in_format(Metric::Cosine, format, vectors);
            let mut error_sum = 0.0;
            let mut outlier_count = 0;
            for query in queries.iter().map(|bytes| QueryVector::new(Metric::Cosine, bytes.clone()))
            {
                for candidate in find_candidates(&index, &query, vectors.len()).unwrap() {
                    let error =
                        candidate.key - query.compute_key(&vectors[candidate.ordinal as usize]);
                    error_sum += error.abs();
                    outlier_count += usize::from(error.abs() > 4.0 * candidate.deviation);
                }
            }
            assert!(
                format == FineFormat::FourBits || outlier_count <= 12,
                "{outlier_count} outliers"
            );
            error_sums.push(error_sum);
        }
        assert!(error_sums[1] < 0.6 * error_sums[0], "{error_sums:?}");
    }
}

#[test]
fn lists_of_one_cluster_are_adjacent() {
    const TOPIC_COUNT: usize = 10;
    let vectors = generate_topic_vectors(20_000, 0..TOPIC_COUNT as u64, 1);
    let centroids = build_index(Metric::Euclidean, &vectors).quantizer.centroids;
    let mut distances = vec![0.0; centroids.get_count()];
    let is_in_new_cluster = |&index: &usize| {
        centroids.compute_max_distances(index, &mut distances);
        distances[index - 1] > distances.iter().copied().fold(0.0, f32::max) / 2.0
    };
    assert_eq!((1..centroids.get_count()).filter(is_in_new_cluster).count(), TOPIC_COUNT - 1);
}

#[test]
fn shortlist_holds_the_nearest_vectors_and_few_others() {
    for format in FORMATS {
        for metric in METRICS {
            for (count, dimension_count) in [(3000, 768), (3000, 3), (9000, 48), (17_000, 48)] {
                let vectors = generate_vectors(count, dimension_count, 0.5, 1.0);
                let index = build_index_in_format(metric, format, &vectors);
                let (mut found_count, mut candidate_count) = (0, 0);
                for bytes in generate_vectors(20, dimension_count, 0.5, 1.0) {
                    let query = QueryVector::new(metric, bytes);
                    let mut keys: Vec<f64> =
                        vectors.iter().map(|vector| query.compute_key(vector)).collect();
                    let candidates = find_candidates(&index, &query, 10).unwrap();
                    let found: Vec<f64> =
                        candidates.iter().map(|c| keys[c.ordinal as usize]).collect();
                    keys.sort_by(f64::total_cmp);
                    found_count += found.iter().filter(|&&key| key <= keys[9]).count();
                    candidate_count += candidates.len();
                }
                let case =
                    format!("{metric:?}, {dimension_count}: {found_count} in {candidate_count}");
                assert!(found_count >= 197 && candidate_count < 20 * count / 8, "{case}");
            }
        }
    }
}

/// Vectors with `value_count` values that are not zero, which a weak rotation would leave out of a head.
fn generate_sparse_vectors(
    count: usize,
    dimension_count: usize,
    value_count: usize,
) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(count as u64);
    let mut generate_vector = |_| {
        let mut values = vec![0.0; dimension_count];
        (0..value_count).for_each(|_| values[random.random_range(0..dimension_count)] = 1.0);
        encode_values(values)
    };
    (0..count).map(&mut generate_vector).collect()
}

/// A bound is 3 deviations below the estimate, so it should exceed the true distance of at most 0.14% of
/// the vectors. Bounds that are never wrong waste time.
#[test]
fn bounds_of_heads_and_sign_codes_are_wrong_as_rarely_as_their_confidence_implies() {
    let datasets = [
        generate_vectors(8300, 768, 0.5, 1.0),
        generate_vectors(2000, 384, 3.0, 1e10),
        generate_vectors(2000, 1500, 0.0, 1.0),
        generate_sparse_vectors(2000, 768, 3),
        generate_sparse_vectors(2000, 1024, 20),
    ];
    for (metric, vectors) in
        METRICS.into_iter().flat_map(|metric| datasets.iter().map(move |data| (metric, data)))
    {
        let index = build_index(metric, &vectors[10..]);
        let (mut error_counts, mut total_count) = ([0; 2], 0);
        for mut query in vectors[..10].iter().map(|bytes| QueryVector::new(metric, bytes.clone())) {
            query.confidence = Confidence::Candidates;
            let run_query = RunQuery::new(&index.quantizer, &query);
            for list_index in 0..index.lists.len() as u32 {
                let list = index.decode_list(list_index).unwrap();
                let formulas = run_query.create_list_formulas(
                    &run_query.measure_list(list_index),
                    run_query.key_base,
                    run_query.key_unit,
                );
                for position in 0..list.get_vector_count() {
                    let (group, lane, fields) =
                        (list.get_group(position / 32), position % 32, list.get_fields(position));
                    let head_dot =
                        run_query.signs.multiply_heads(group.heads, std::ptr::null())[lane];
                    let dot = run_query.signs.multiply_code(list.get_record(position));
                    let bounds = [
                        formulas[0].compute_bound(
                            f32::from_le_bytes(group.offsets[lane]),
                            fields.scale,
                            head_dot,
                        ),
                        formulas[1].compute_bound(fields.folded_offset, fields.scale, dot),
                    ];
                    let key = query.compute_key(&vectors[10 + list.get_ordinal(position) as usize]);
                    for (count, bound) in error_counts.iter_mut().zip(bounds) {
                        *count += usize::from(
                            run_query.key_base + run_query.key_unit * f64::from(bound) > key,
                        );
                    }
                    total_count += 1;
                }
            }
        }
        let [head_share, sign_share] =
            error_counts.map(|count| count as f64 / f64::from(total_count));
        let case =
            format!("{metric:?}, {} dimensions: {head_share}, {sign_share}", vectors[0].len() / 4);
        assert!(
            [head_share, sign_share].iter().all(|share| (0.0003..0.0025).contains(share)),
            "{case}"
        );
    }
}

/// Here the query's rounding is far larger than the distances, so every near row is at the threshold.
#[test]
fn nearest_vectors_of_tight_clusters_stay_candidates() {
    for format in FORMATS {
        let mut random = StdRng::seed_from_u64(1);
        let mut sample = || random.sample::<f32, _>(StandardNormal);
        let centers = Vec::from_iter((0..8 * 400).map(|_| sample()));
        let centers = centers.chunks(400).cycle().take(8400);
        let vectors = Vec::from_iter(
            centers.map(|center| encode_values(center.iter().map(|value| value + 3e-3 * sample()))),
        );
        let (queries, vectors) = vectors.split_at(200);
        let (index, mut found_count) =
            (build_index_in_format(Metric::Euclidean, format, vectors), 0);
        for query in queries.iter().map(|bytes| QueryVector::new(Metric::Euclidean, bytes.clone()))
        {
            let mut keys = Vec::from_iter(vectors.iter().map(|vector| query.compute_key(vector)));
            let tenth_key = *keys.select_nth_unstable_by(9, f64::total_cmp).1;
            let is_near =
                |row: &&Candidate| query.compute_key(&vectors[row.ordinal as usize]) <= tenth_key;
            found_count +=
                find_candidates(&index, &query, 10).unwrap().iter().filter(is_near).count();
        }
        assert!(found_count >= 1990, "{found_count} of 2000");
    }
}

#[test]
fn dense_and_sparse_scans_find_the_nearest_allowed_vectors() {
    for format in FORMATS {
        let vectors = generate_vectors(9020, 600, 0.5, 1.0);
        let (queries, vectors) = vectors.split_at(20);
        let allowed = FixedBitSet::from_iter((0..8000).step_by(7));
        for metric in METRICS {
            let index = build_index_in_format(metric, format, vectors);
            for is_sparse in [false, true] {
                let mut found_count = 0;
                for query in queries.iter().map(|bytes| QueryVector::new(metric, bytes.clone())) {
                    let candidates = scan_lists(&index, &query, 10, &allowed, is_sparse).unwrap();
                    let found = FixedBitSet::from_iter(
                        candidates.iter().map(|candidate| candidate.ordinal as usize),
                    );
                    assert!(found.is_subset(&allowed) && found.count_ones(..) == candidates.len());
                    let mut expected = Vec::from_iter(
                        allowed.ones().map(|row| (query.compute_key(&vectors[row]), row)),
                    );
                    expected.sort_by(|left, right| left.0.total_cmp(&right.0));
                    found_count +=
                        expected[..10].iter().filter(|(_, row)| found.contains(*row)).count();
                }
                assert!(
                    found_count >= 197,
                    "{metric:?}, is_sparse {is_sparse}: {found_count} of 200"
                );
            }
        }
    }
}

#[test]
fn converted_filter_has_the_allowed_vectors_of_exactly_the_added_lists() {
    const LIST_STRIDE: usize = 9024;
    let index = build_index(Metric::Cosine, &generate_vectors(9000, 8, 0.0, 1.0));
    let list_count = index.lists.len();
    let positions = RowPositions::new(9000, list_count, list_count * LIST_STRIDE);
    let lists = Vec::from_iter(
        (0..list_count as u32)
            .map(|list| (list, list as usize * LIST_STRIDE, index.decode_list(list).unwrap())),
    );
    let allowed = FixedBitSet::from_iter((0..10_000).step_by(9));
    lists
        .iter()
        .step_by(2)
        .for_each(|(list, start, codes)| positions.add_list(*list, *start, codes));
    let converted = positions.convert_filter(&allowed);
    for (list, start, codes) in &lists {
        positions.add_list(*list, *start, codes);
        let expected = Vec::from_iter(index.list_ordinals(*list).chunks(32).map(|rows| {
            rows.iter()
                .enumerate()
                .map(|(lane, &row)| u32::from(allowed.contains(row)) << lane)
                .sum::<u32>()
        }));
        assert_eq!(
            converted.get_list_words(*list, *start, codes),
            (list % 2 == 0).then_some(&*expected)
        );
    }
}

#[test]
fn lists_are_ranked_by_the_distance_of_their_centroids() {
    for dimension_count in [3, 200] {
        let vectors = generate_vectors(17_000, dimension_count, 0.5, 1.0);
        let Index { quantizer, lists, .. } = build_index(Metric::Euclidean, &vectors);
        let mut found_count = 0;
        for bytes in generate_vectors(50, dimension_count, 0.5, 1.0) {
            let query = RunQuery::new(&quantizer, &QueryVector::new(Metric::Euclidean, bytes));
            let mut expected: Vec<u32> = (0..lists.len() as u32).collect();
            let ranked_lists = Vec::from_iter(
                query.get_ranked_lists().iter().map(|list| list.geometry.list_index),
            );
            let mut all_lists = ranked_lists.clone();
            all_lists.sort_unstable();
            assert_eq!(all_lists, expected);
            expected.sort_by_cached_key(|&index| {
                let mut residual = query.centred.clone();
                quantizer.centroids.add_centroid(index as usize, -1.0, &mut residual);
                simd::compute_dot(&residual, &residual).to_bits()
            });
            let first_lists = ranked_lists[..8].iter();
            found_count += first_lists.filter(|index| expected[..8].contains(index)).count();
        }
        assert!(found_count == 400, "dimension_count {dimension_count}: {found_count} of 400");
    }
}

#[test]
fn only_lists_of_other_clusters_are_too_far() {
    let cluster_size = 2000;
    let vectors: Vec<_> = (0..5)
        .flat_map(|cluster| generate_vectors(cluster_size, 48, 3.0 * cluster as f32, 1.0))
        .collect();
    let index = build_index(Metric::Euclidean, &vectors);
    let query = QueryVector::new(Metric::Euclidean, vectors[0].clone());
    let run_query = RunQuery::new(&index.quantizer, &query);
    let ranking = index.create_ranking(&run_query, false);
    // A filter allows only the query's own cluster, or only the farthest one.
    for cluster in [0, 4] {
        let mut allowed = FixedBitSet::with_capacity(vectors.len());
        allowed.insert_range(cluster * cluster_size..(cluster + 1) * cluster_size);
        let mut shortlist = Shortlist::new(10);
        for key in allowed.ones().map(|ordinal| query.compute_key(&vectors[ordinal])) {
            shortlist.offer_candidate(Candidate { key, ..Candidate::default() });
        }
        for (rank, RankedList { geometry: list, .. }) in
            run_query.get_ranked_lists().iter().enumerate()
        {
            let has_allowed_rows =
                index.list_ordinals(list.list_index).iter().any(|&row| allowed.contains(row));
            assert_eq!(
                ranking.compute_min_key(rank) > shortlist.get_threshold(),
                cluster == 0 && !has_allowed_rows,
                "cluster {cluster}, rank {rank}"
            );
        }
    }
}

/// A search skips a list by this bound, so it must hold for every row.
#[test]
fn no_row_of_a_list_is_below_its_min_key() {
    let mut random = StdRng::seed_from_u64(1);
    // The dimension count, the mean of the centers, the noise and the spread of the logarithm of the norm.
    let shapes = [
        (2, 0.0, 0.3, 0.0),
        (3, 0.0, 1e-3, 0.0),
        (8, 1e3, 0.3, 0.0),
        (64, 0.0, 0.3, 0.4),
        (100, 5.0, 0.1, 3.0),
    ];
    for (dimension_count, mean, noise, norm_spread) in shapes {
        let mut sample = || random.sample::<f32, _>(StandardNormal);
        let centers = Vec::from_iter((0..30 * dimension_count).map(|_| mean + sample()));
        let vectors =
            Vec::from_iter(centers.chunks(dimension_count).cycle().take(9030).map(|center| {
                let factor = (norm_spread * sample()).exp();
                encode_values(center.iter().map(|value| factor * (value + noise * sample())))
            }));
        let (queries, vectors) = vectors.split_at(30);
        for metric in METRICS {
            let index = build_index(metric, vectors);
            let ordinals =
                Vec::from_iter((0..index.lists.len() as u32).map(|list| index.list_ordinals(list)));
            for query in queries.iter().map(|bytes| QueryVector::new(metric, bytes.clone())) {
                let run_query = RunQuery::new(&index.quantizer, &query);
                let rankings =
                    [false, true].map(|has_gaps| index.create_ranking(&run_query, has_gaps));
                for (rank, RankedList { geometry: list, .. }) in
                    run_query.get_ranked_lists().iter().enumerate()
                {
                    let keys = ordinals[list.list_index as usize]
                        .iter()
                        .map(|&row| query.compute_key(&vectors[row]));
                    let key = keys.fold(f64::INFINITY, f64::min);
                    for min_key in rankings.iter().map(|ranking| ranking.compute_min_key(rank)) {
                        assert!(
                            min_key <= key,
                            "{metric:?}, {dimension_count} dimensions: {min_key} > {key}"
                        );
                    }
                }
            }
        }
    }
}

/// Returns the names of the bounds that exclude the exact key of one of `vectors`.
fn find_violated_bounds(
    index: &Index,
    vectors: &[Vec<u8>],
    mut query: QueryVector,
) -> BTreeSet<&'static str> {
    query.confidence = Confidence::Exhaustive;
    let keys = Vec::from_iter(vectors.iter().map(|vector| query.compute_key(vector)));
    let mut violations = BTreeSet::new();
    for candidate in find_candidates(index, &query, vectors.len()).unwrap() {
        let [min_key, max_key] = candidate.get_key_range(4.0);
        if !(min_key..=max_key).contains(&keys[candidate.ordinal as usize]) {
            violations.insert("fine code");
        }
    }
    let mut queries = [RunQuery::new(&index.quantizer, &query)];
    queries[0].max_norm = index.norm_bounds.max_norm;
    let (query, allowed) = (&queries[0], &allow_all_rows());
    let ranking = index.create_ranking(query, index.lists.len() > 1);
    let mut cascade = Cascade::new(&queries, &Shortlist::new(1));
    for (rank, &RankedList { geometry, .. }) in query.get_ranked_lists().iter().enumerate() {
        let codes = Arc::new(index.decode_list(geometry.list_index).unwrap());
        for (position, ordinal) in index.list_ordinals(geometry.list_index).into_iter().enumerate()
        {
            let (key, codes, selection) = (keys[ordinal], codes.clone(), Selection::Heads);
            let scan = ListScan { query, geometry, codes, allowed, selection, part_index: 0 };
            if ranking.compute_min_key(rank) > key {
                violations.insert("list");
            }
            if let Some(screen) = scan.create_screen(key) {
                let mut is_kept = false;
                scan.apply_screen(screen, |group_index, lanes| {
                    is_kept |= group_index == position / 32 && lanes >> (position % 32) & 1 == 1;
                });
                violations.extend((!is_kept).then_some("screen"));
            }
            let mut matches = Vec::new();
            cascade.match_positions(scan, [position as u32].into_iter(), key, &mut matches);
            violations.extend(matches.is_empty().then_some("sign code"));
        }
    }
    violations
}

/// The keys of these rows differ by little more than the rounding error of their `f64` sums.
#[test]
fn bounds_contain_the_exact_keys_of_vectors_with_a_large_shared_component() {
    let mut failures = Vec::new();
    for (count, dimension_count, rank) in [(2000, 128, 128), (9000, 320, 320), (9000, 320, 3)] {
        for component in [1e3, 1e6, 3e7, 1e8, 1e9, 1e12, 1e16, 1e17] {
            let vectors = generate_vectors(count, rank - 1, 0.0, 1.0).into_iter();
            let vectors = Vec::from_iter(vectors.map(|vector| {
                let mut vector = [encode_values([component]), vector].concat();
                vector.resize(4 * dimension_count, 0);
                vector
            }));
            for (metric, format) in iterate_metrics_and_formats() {
                let index = build_index_in_format(metric, format, &vectors);
                let queries = vectors[..3].iter().map(|row| QueryVector::new(metric, row.clone()));
                let violations = BTreeSet::from_iter(
                    queries.flat_map(|query| find_violated_bounds(&index, &vectors, query)),
                );
                if !violations.is_empty() {
                    failures.push(format!(
                        "{metric:?}, {format:?}, rank {rank}, {component:e}: {violations:?}"
                    ));
                }
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

/// All rows tie, and the query is parallel to their mean, so only the `f32` sums of an estimate have an error.
#[test]
fn bounds_contain_the_exact_keys_of_residuals_that_are_perpendicular_to_the_query() {
    let mut failures = Vec::new();
    // The last value is the number of distinct pairs of opposite residuals.
    let shapes = [(8, 128, 4), (16, 1000, 8), (9000, 128, 4500), (9000, 3, 4500), (9000, 64, 2)];
    for (count, dimension_count, pair_count) in shapes {
        for component in [1.0, 1e3, 1e5, 1e6] {
            let residuals = generate_vectors(pair_count, dimension_count - 1, 0.0, 1.0);
            let residuals = residuals.iter().cycle().take(count / 2);
            let vectors = Vec::from_iter(residuals.flat_map(|residual| {
                [1.0, -1.0].map(|sign| {
                    let values = distance::decode_values(residual).map(|value| sign * value);
                    encode_values([component].into_iter().chain(values))
                })
            }));
            let query = encode_values((0..dimension_count).map(|index| f32::from(index == 0)));
            let violations = BTreeSet::from_iter(FORMATS.into_iter().flat_map(|format| {
                let index = build_index_in_format(Metric::Dot, format, &vectors);
                find_violated_bounds(&index, &vectors, QueryVector::new(Metric::Dot, query.clone()))
            }));
            if !violations.is_empty() {
                failures
                    .push(format!("{count} x {dimension_count}, {component:e}: {violations:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{failures:#?}");
}

#[test]
fn identical_vectors_all_stay_candidates() {
    for format in FORMATS {
        for (metric, value) in [(Metric::Cosine, 1.0), (Metric::Dot, 0.0), (Metric::Euclidean, 0.0)]
        {
            let vectors = vec![encode_values([value; 4]); 17_000];
            let query = QueryVector::new(metric, vectors[0].clone());
            let candidates =
                find_candidates(&build_index_in_format(metric, format, &vectors), &query, 3)
                    .unwrap();
            assert_eq!(candidates.len(), vectors.len(), "{metric:?}");
        }
    }
}

#[test]
fn a_vector_whose_code_overflows_stays_a_candidate() {
    for format in FORMATS {
        let mut vectors = generate_vectors(500, 8, 0.0, 1e-20);
        vectors[1] = encode_values([f32::MAX; 8]);
        for metric in [Metric::Dot, Metric::Euclidean] {
            let query = QueryVector::new(metric, vectors[1].clone());
            let candidates =
                find_candidates(&build_index_in_format(metric, format, &vectors), &query, 1)
                    .unwrap();
            assert!(candidates.iter().any(|candidate| candidate.ordinal == 1), "{metric:?}");
        }
    }
}

#[test]
fn row_codes_keep_the_nearest_vectors_at_any_magnitude() {
    for metric in METRICS {
        for scale in [1.0, 1e-21, 1e-30, 1e30] {
            let vectors = generate_vectors(301, 100, 0.2, scale);
            let mut query = QueryVector::new(metric, vectors[300].clone());
            query.confidence = Confidence::Candidates;
            let codes: Vec<_> =
                vectors[..300].iter().map(|vector| RowCode::new(metric, vector)).collect();
            let mut shortlist = Shortlist::new(5);
            let quantizer = Quantizer::for_row_codes(metric, 100);
            let (queries, allowed) = ([RunQuery::new(&quantizer, &query)], allow_all_rows());
            let mut cascade = Cascade::new(&queries, &shortlist);
            let mut refined_count = 0;
            for rows in (0..).zip(&codes).collect::<Vec<_>>().chunks(50) {
                let blocks = [RowCode::encode_coarse_block(rows).unwrap()];
                let list = Arc::new(
                    CoarseList::decode(&quantizer, FineFormat::FourBits, 0, &blocks, |_, _| 0)
                        .unwrap(),
                );
                let (query, geometry) = (&queries[0], queries[0].measure_list(0));
                let scan = ListScan {
                    query,
                    geometry,
                    codes: list,
                    allowed: &allowed,
                    selection: Selection::Heads,
                    part_index: 0,
                };
                cascade.add_list(scan, None, &shortlist);
                while let Some(matches) = cascade.take_best_matches(&mut shortlist, true) {
                    let fine_codes =
                        matches.iter().map(|vector| codes[vector.ordinal as usize].get_fine_code());
                    cascade.refine_matches(&matches, &Vec::from_iter(fine_codes), &mut shortlist);
                    refined_count += matches.len();
                }
            }
            assert!(scale != 1.0 || refined_count < 250, "{metric:?}: {refined_count} refined");
            let found: Vec<u32> = shortlist.sort_candidates().iter().map(|c| c.ordinal).collect();
            let mut expected: Vec<u32> = (0..300).collect();
            let get_key = |ordinal: &u32| query.compute_key(&vectors[*ordinal as usize]);
            expected.sort_by(|left, right| get_key(left).total_cmp(&get_key(right)));
            assert!(expected[..5].iter().all(|row| found.contains(row)), "{metric:?}, {scale}");
            assert!(scale != 1.0 || found.len() < 50, "{metric:?}: {} candidates", found.len());
        }
    }
}

#[test]
fn all_instruction_sets_give_identical_results() {
    for format in FORMATS {
        for vectors in
            [generate_vectors(16_500, 70, 0.2, 1.0), generate_vectors(8200, 600, 0.2, 1.0)]
        {
            let search = |instruction_set| {
                MAX_INSTRUCTION_SET.set(instruction_set);
                let query = QueryVector::new(Metric::Cosine, vectors[0].clone());
                let index = build_index_in_format(Metric::Cosine, format, &vectors);
                let candidates = find_candidates(&index, &query, 10).unwrap();
                (candidates, index.decode_list(0), query.compute_key(&vectors[1]))
            };
            let expected = search(Some(InstructionSet::Baseline));
            assert!(search(None) == expected);
            #[cfg(target_arch = "x86_64")]
            assert!(search(Some(InstructionSet::Avx2)) == expected);
        }
    }
}

proptest! {
    #[test]
    fn quantizer_round_trips_and_corrupt_bytes_do_not_panic(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..8),
        length: prop::sample::Index,
    ) {
        let vectors = generate_vectors(40, 5, 0.0, 1.0);
        let Index { quantizer, fine_format, mut lists, norm_bounds, gap_columns } = build_index(Metric::Dot, &vectors);
        let mut header = Vec::new();
        quantizer.encode(&mut header);
        prop_assert_eq!(&Quantizer::decode(&mut Reader::new(&header))?, &quantizer);
        let EncodedChunk { coarse, fine } = &mut lists[0][0];
        fine.truncate(fine.len() / 2 + length.index(fine.len()));
        for (index, byte) in changes {
            let blocks = [&mut header, &mut *coarse, &mut *fine];
            *index.get_mut(blocks[usize::from(byte % 3)]) = byte;
        }
        let quantizer = Quantizer::decode(&mut Reader::new(&header)).unwrap_or(quantizer);
        let index = Index { quantizer, fine_format, lists, norm_bounds, gap_columns };
        let found = find_candidates(&index, &QueryVector::new(Metric::Dot, vectors[0].clone()), 5);
        prop_assert!(found.iter().flatten().all(|candidate| !candidate.key.is_nan()));
    }
}

/// Returns `count` vectors around those of the fixed centers whose numbers are in `topics`.
fn generate_topic_vectors(count: usize, topics: std::ops::Range<u64>, seed: u64) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(seed);
    let generate_vector = |_| {
        let mut center = StdRng::seed_from_u64(1000 + random.random_range(topics.clone()));
        let mut sample = || center.random_range(-1.0..1.0) + random.random_range(-0.7..0.7);
        encode_values((0..100).map(|_| sample()))
    };
    (0..count).map(generate_vector).collect()
}

#[test]
fn quantizer_fits_only_the_distribution_that_trained_it() {
    for metric in METRICS {
        let quantizer = build_index(metric, &generate_topic_vectors(20_000, 0..300, 1)).quantizer;
        let count_fitting_samples = |topics: std::ops::Range<u64>| {
            let fits_sample = |&seed: &u64| {
                let sample =
                    generate_topic_vectors(quantizer.get_fit_sample_count(), topics.clone(), seed);
                quantizer.fits_sample(&Vec::from_iter(sample.iter().map(Vec::as_slice)))
            };
            (2..22).filter(fits_sample).count()
        };
        assert!(count_fitting_samples(0..300) >= 18, "{metric:?}");
        // Half of the topics are new, all are new, or only a tenth is left.
        assert_eq!([150..450, 300..600, 0..30].map(count_fitting_samples), [0; 3], "{metric:?}");
    }
}

#[test]
fn single_list_does_not_fit_vectors_of_another_mean_or_scale() {
    let quantizer = build_index(Metric::Euclidean, &generate_vectors(100, 64, 0.0, 1.0)).quantizer;
    let fits_sample = |mean, scale| {
        let sample = generate_vectors(32, 64, mean, scale);
        quantizer.fits_sample(&Vec::from_iter(sample.iter().map(Vec::as_slice)))
    };
    assert!(fits_sample(0.0, 1.0));
    for (mean, scale) in [(1.0, 1.0), (0.0, 1e-3), (0.0, 100.0), (0.0, 1e30)] {
        assert!(!fits_sample(mean, scale), "mean {mean} and scale {scale}");
    }
}

#[test]
fn copied_codes_equal_those_of_the_remaining_vectors() {
    for format in FORMATS {
        for (metric, vector_count) in METRICS.into_iter().zip([700, 9000, 9000]) {
            let vectors = generate_topic_vectors(vector_count, 0..10, 1);
            let index = build_index_in_format(metric, format, &vectors);
            let new_ordinals =
                (0..vector_count as u32).map(|old| if old % 3 == 0 { u32::MAX } else { 2 * old });
            let new_ordinals = Vec::from_iter(new_ordinals);
            let [mut copied, mut encoded] =
                [(); 2].map(|()| ListEncoder::new(&index.quantizer, index.fine_format));
            for (&ordinal, vector) in new_ordinals.iter().zip(&vectors) {
                if ordinal != u32::MAX {
                    encoded.add_vectors(&[ordinal], &[vector]);
                }
            }
            for (list_index, chunks) in index.lists.iter().enumerate() {
                for chunk in chunks {
                    let pages = Vec::from_iter(
                        chunk.fine.chunks(7 * index.quantizer.get_fine_code_bytes()),
                    );
                    copied.copy_chunk(list_index, &chunk.coarse, &pages, &new_ordinals).unwrap();
                }
                let take_bytes = |encoder: &mut ListEncoder| {
                    let chunks = encoder.take_chunks(list_index).into_iter();
                    Vec::from_iter(chunks.map(|chunk| (chunk.coarse, chunk.fine)))
                };
                assert!(take_bytes(&mut copied) == take_bytes(&mut encoded));
            }
            let EncodedChunk { coarse, fine } = index.lists.iter().flatten().next().unwrap();
            assert!(copied.copy_chunk(0, &coarse[1..], &[fine], &new_ordinals).is_err());
            assert!(copied.copy_chunk(0, coarse, &[&fine[1..]], &new_ordinals).is_err());
            assert!(copied.copy_chunk(0, coarse, &[fine], &[]).is_err());
        }
    }
}
