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
    let quantizer = trainer.finish();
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
    let (mut shortlist, mut matches) = (Shortlist::new(capacity), Vec::new());
    let run_query = RunQuery::new(quantizer, query);
    for list_index in run_query.rank_lists() {
        let list_query = run_query.prepare_list(list_index);
        for chunk in &lists[list_index as usize] {
            let coarse = CoarseChunk::decode(&chunk.coarse, quantizer, &allowed)?;
            list_query.scan_chunk(&coarse, &shortlist, &mut matches);
            list_query.refine_matches(
                &matches,
                &chunk.fine,
                Candidate::default(),
                &mut shortlist,
            )?;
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
            let (mut matches, mut refined_count) = (Vec::new(), 0);
            for rows in (0..).zip(&codes).collect::<Vec<_>>().chunks(50) {
                let block = RowCode::encode_coarse_block(rows).unwrap();
                let chunk = CoarseChunk::decode(&block, &quantizer, &allowed).unwrap();
                list_query.scan_chunk(&chunk, &shortlist, &mut matches);
                let ordinals = matches.iter().map(CoarseMatch::get_ordinal);
                let rows: Vec<_> =
                    ordinals.map(|ordinal| (ordinal, &codes[ordinal as usize])).collect();
                list_query.scan_row_codes(&rows, Candidate::default(), &mut shortlist);
                refined_count += rows.len();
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
