//! Checks the estimates against exact distances, on every instruction set and on corrupt blocks.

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

fn encode_values(values: impl IntoIterator<Item = f32>) -> Vec<u8> {
    values.into_iter().flat_map(f32::to_le_bytes).collect()
}

/// Normal vectors around `mean` in every dimension, all times `scale`.
fn generate_vectors(count: usize, dimension_count: usize, mean: f32, scale: f32) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(count as u64);
    let mut generate_value = |_| (random.sample::<f32, _>(StandardNormal) + mean) * scale;
    (0..count).map(|_| encode_values((0..dimension_count).map(&mut generate_value))).collect()
}

fn build_index(metric: Metric, vectors: &[Vec<u8>]) -> (Quantizer, Vec<Vec<EncodedChunk>>) {
    let mut trainer = Trainer::new(metric, vectors[0].len() / 4, vectors.len());
    let [origin_sample, sample]: [Vec<&[u8]>; 2] =
        trainer.get_sample_indexes().map(|indexes| indexes.iter().map(|&i| &*vectors[i]).collect());
    trainer.fit_origin(&origin_sample);
    trainer.add_sample(&sample);
    while trainer.run_step() {}
    let (quantizer, _) = trainer.finish();
    let mut encoder = ListEncoder::new(&quantizer);
    let ordinals: Vec<u32> = (0..vectors.len() as u32).collect();
    encoder.add_vectors(&ordinals, &vectors.iter().map(Vec::as_slice).collect::<Vec<_>>());
    let lists = (0..quantizer.get_list_count()).map(|index| encoder.take_chunks(index)).collect();
    (quantizer, lists)
}

/// Scans every list.
fn find_candidates(
    (quantizer, lists): &(Quantizer, Vec<Vec<EncodedChunk>>),
    query: &QueryVector,
    capacity: usize,
) -> Result<Vec<Candidate>, DecodeError> {
    let mut allowed = FixedBitSet::with_capacity(20_000);
    allowed.insert_range(..);
    let mut shortlist = Shortlist::new(capacity);
    let run_query = RunQuery::new(quantizer, query);
    let mut ranking = ListRanking::new(&run_query, RunStatistics::UNMEASURED);
    ranking.rank_lists(lists.len());
    for &list_index in ranking.get_lists() {
        let list_query = run_query.prepare_list(list_index);
        let chunks = lists[list_index as usize].iter();
        let (coarse, fine): (Vec<_>, Vec<_>) =
            chunks.map(|chunk| (&chunk.coarse, (&*chunk.fine, Candidate::default()))).unzip();
        let batch = CoarseBatch::decode(&coarse, quantizer, &allowed)?;
        let mut queue = batch.find_matches(&|_| &list_query, &shortlist);
        while let Some(matches) = queue.take_best_matches(&mut shortlist) {
            refine_matches(&matches, &fine, &mut shortlist)?;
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
fn deviations_predict_the_errors_of_estimates() {
    for metric in METRICS {
        for (dimension_count, mean, scale) in [(768, 0.0, 1.0), (100, 5.0, 1e30), (900, 1.0, 1e-30)]
        {
            let vectors = generate_vectors(1001, dimension_count, mean, scale);
            let query = QueryVector::new(metric, vectors[1000].clone());
            let candidates =
                find_candidates(&build_index(metric, &vectors[..1000]), &query, 1000).unwrap();
            assert_eq!(candidates.len(), 1000);
            let get_error = |candidate: &Candidate| {
                (candidate.key - query.compute_key(&vectors[candidate.ordinal as usize]))
                    / candidate.deviation
            };
            let variance = candidates.iter().map(|c| get_error(c).powi(2)).sum::<f64>() / 1000.0;
            assert!((0.6..1.2).contains(&variance), "{metric:?}, {dimension_count}: {variance}");
        }
    }
}

#[test]
fn shortlist_holds_the_nearest_vectors_and_few_others() {
    for metric in METRICS {
        for (count, dimension_count) in [(3000, 768), (3000, 3), (9000, 48), (17_000, 48)] {
            let vectors = generate_vectors(count, dimension_count, 0.5, 1.0);
            let index = build_index(metric, &vectors);
            let (mut found_count, mut candidate_count) = (0, 0);
            for bytes in generate_vectors(20, dimension_count, 0.5, 1.0) {
                let query = QueryVector::new(metric, bytes);
                let mut keys: Vec<f64> =
                    vectors.iter().map(|vector| query.compute_key(vector)).collect();
                let candidates = find_candidates(&index, &query, 10).unwrap();
                let found: Vec<f64> = candidates.iter().map(|c| keys[c.ordinal as usize]).collect();
                keys.sort_by(f64::total_cmp);
                found_count += found.iter().filter(|&&key| key <= keys[9]).count();
                candidate_count += candidates.len();
            }
            let case = format!("{metric:?}, {dimension_count}: {found_count} in {candidate_count}");
            assert!(found_count >= 197 && candidate_count < 20 * count / 8, "{case}");
        }
    }
}

#[test]
fn lists_are_ranked_by_the_distance_of_their_centroids() {
    for dimension_count in [3, 200] {
        let vectors = generate_vectors(17_000, dimension_count, 0.5, 1.0);
        let (quantizer, lists) = build_index(Metric::Euclidean, &vectors);
        let mut found_count = 0;
        for bytes in generate_vectors(50, dimension_count, 0.5, 1.0) {
            let query = RunQuery::new(&quantizer, &QueryVector::new(Metric::Euclidean, bytes));
            let mut expected: Vec<u32> = (0..lists.len() as u32).collect();
            let mut ranking = ListRanking::new(&query, RunStatistics::UNMEASURED);
            ranking.rank_lists(usize::MAX);
            let mut all_lists = ranking.get_lists().to_vec();
            all_lists.sort_unstable();
            assert_eq!(all_lists, expected);
            expected.sort_by_cached_key(|&index| {
                let mut residual = query.rotated.clone();
                quantizer.centroids.add_centroid(index as usize, -1.0, &mut residual);
                simd::compute_dot(&residual, &residual).to_bits()
            });
            let first_lists = ranking.get_lists()[..8].iter();
            found_count += first_lists.filter(|index| expected[..8].contains(index)).count();
        }
        assert!(found_count >= 390, "dimension_count {dimension_count}: {found_count} of 400");
    }
}

#[test]
fn only_lists_of_other_clusters_are_too_far() {
    let cluster_size = 2000;
    let vectors: Vec<_> = (0..5)
        .flat_map(|cluster| generate_vectors(cluster_size, 48, 3.0 * cluster as f32, 1.0))
        .collect();
    let (quantizer, lists) = build_index(Metric::Euclidean, &vectors);
    let query = QueryVector::new(Metric::Euclidean, vectors[0].clone());
    let mut ranking =
        ListRanking::new(&RunQuery::new(&quantizer, &query), RunStatistics::UNMEASURED);
    ranking.rank_lists(usize::MAX);
    // A filter allows only the query's own cluster, or only the farthest one.
    for cluster in [0, 4] {
        let mut allowed = FixedBitSet::with_capacity(vectors.len());
        allowed.insert_range(cluster * cluster_size..(cluster + 1) * cluster_size);
        let mut shortlist = Shortlist::new(10);
        for key in allowed.ones().map(|ordinal| query.compute_key(&vectors[ordinal])) {
            shortlist.offer_candidate(Candidate { key, ..Candidate::default() });
        }
        for (rank, &index) in ranking.get_lists().iter().enumerate() {
            let blocks: Vec<_> = lists[index as usize].iter().map(|chunk| &chunk.coarse).collect();
            let batch = CoarseBatch::decode(&blocks, &quantizer, &allowed).unwrap();
            let has_allowed_rows = batch.get_allowed_counts().iter().any(|&count| count > 0);
            assert_eq!(
                ranking.is_list_too_far(rank, &shortlist),
                cluster == 0 && !has_allowed_rows,
                "cluster {cluster}, rank {rank}"
            );
        }
    }
}

#[test]
fn identical_vectors_all_stay_candidates() {
    for (metric, value) in [(Metric::Cosine, 1.0), (Metric::Dot, 0.0), (Metric::Euclidean, 0.0)] {
        let vectors = vec![encode_values([value; 4]); 17_000];
        let query = QueryVector::new(metric, vectors[0].clone());
        let candidates = find_candidates(&build_index(metric, &vectors), &query, 3).unwrap();
        assert_eq!(candidates.len(), vectors.len(), "{metric:?}");
    }
}

#[test]
fn a_vector_whose_code_overflows_stays_a_candidate() {
    let mut vectors = generate_vectors(500, 8, 0.0, 1e-20);
    vectors[1] = encode_values([f32::MAX; 8]);
    for metric in [Metric::Dot, Metric::Euclidean] {
        let query = QueryVector::new(metric, vectors[1].clone());
        let candidates = find_candidates(&build_index(metric, &vectors), &query, 1).unwrap();
        assert!(candidates.iter().any(|candidate| candidate.ordinal == 1), "{metric:?}");
    }
}

#[test]
fn row_codes_keep_the_nearest_vectors_at_any_magnitude() {
    for metric in METRICS {
        for scale in [1.0, 1e-21, 1e-30, 1e30] {
            let vectors = generate_vectors(301, 100, 0.2, scale);
            let query = QueryVector::new(metric, vectors[300].clone());
            let codes: Vec<_> =
                vectors[..300].iter().map(|vector| RowCode::new(metric, vector)).collect();
            let mut shortlist = Shortlist::new(5);
            let quantizer = Quantizer::for_row_codes(metric, 100);
            let list_query = RunQuery::new(&quantizer, &query).prepare_list(0);
            let mut allowed = FixedBitSet::with_capacity(300);
            allowed.insert_range(..);
            let mut refined_count = 0;
            for rows in (0..).zip(&codes).collect::<Vec<_>>().chunks(50) {
                let blocks = [RowCode::encode_coarse_block(rows).unwrap()];
                let batch = CoarseBatch::decode(&blocks, &quantizer, &allowed).unwrap();
                let mut queue = batch.find_matches(&|_| &list_query, &shortlist);
                while let Some(matches) = queue.take_best_matches(&mut shortlist) {
                    let ordinals = matches.iter().map(|vector| vector.ordinal);
                    let rows: Vec<_> =
                        ordinals.map(|ordinal| (ordinal, &codes[ordinal as usize])).collect();
                    list_query.scan_row_codes(&rows, Candidate::default(), &mut shortlist);
                    refined_count += rows.len();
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
    let vectors = generate_vectors(16_500, 70, 0.2, 1.0);
    let search = |instruction_set| {
        MAX_INSTRUCTION_SET.set(instruction_set);
        let query = QueryVector::new(Metric::Cosine, vectors[0].clone());
        let index = build_index(Metric::Cosine, &vectors);
        (find_candidates(&index, &query, 10).unwrap(), query.compute_key(&vectors[1]))
    };
    let expected = search(Some(InstructionSet::Baseline));
    assert_eq!(search(None), expected);
    #[cfg(target_arch = "x86_64")]
    assert_eq!(search(Some(InstructionSet::Avx2)), expected);
}

proptest! {
    #[test]
    fn quantizer_round_trips_and_corrupt_bytes_do_not_panic(
        changes in prop::collection::vec(any::<(prop::sample::Index, u8)>(), 1..8),
        length: prop::sample::Index,
    ) {
        let vectors = generate_vectors(40, 5, 0.0, 1.0);
        let (quantizer, mut lists) = build_index(Metric::Dot, &vectors);
        let mut header = Vec::new();
        quantizer.encode(&mut header);
        prop_assert_eq!(&Quantizer::decode(&mut Reader::new(&header))?, &quantizer);
        let EncodedChunk { coarse, fine } = &mut lists[0][0];
        fine.truncate(fine.len() / 2 + length.index(fine.len()));
        for (index, byte) in changes {
            let blocks = [&mut header, &mut *coarse, &mut *fine];
            *index.get_mut(blocks[usize::from(byte % 3)]) = byte;
        }
        let index = (Quantizer::decode(&mut Reader::new(&header)).unwrap_or(quantizer), lists);
        let found = find_candidates(&index, &QueryVector::new(Metric::Dot, vectors[0].clone()), 5);
        prop_assert!(found.iter().flatten().all(|candidate| !candidate.key.is_nan()));
    }
}
