//! Runs that inherit a quantizer keep their recall, read few rows, and keep nothing from an erasure.

use lantern_api::{VectorEncoding, encode_vector};
use lantern_tenant::TenantOptions;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::recall::measure_filtered_recall;
use crate::support::*;
use crate::vector_data::*;

const DIMENSION_COUNT: usize = 48;
const ROW_COUNT: usize = 30_000;
const TOPIC_COUNT: usize = 150;

/// How the topics change in each round of overwrites.
#[derive(Clone, Copy, Debug)]
enum Drift {
    None,
    /// Every center takes a small random step.
    RandomWalk,
    /// A tenth of the topics is replaced by new ones.
    NewTopics,
    /// All centers move in one direction, in the end by many times their distance.
    Translation,
    /// A fifth of the topics ends, so that the rows gather in few lists.
    FewerTopics,
}

impl Drift {
    fn move_centers(self, random: &mut StdRng, centers: &mut Vec<Vec<f32>>) {
        match self {
            Self::None => {}
            Self::RandomWalk => {
                centers.iter_mut().for_each(|center| *center = sample_vector(random, center, 0.15))
            }
            Self::NewTopics => {
                centers.drain(..TOPIC_COUNT / 10);
                centers.extend(sample_centers(random, TOPIC_COUNT / 10, DIMENSION_COUNT));
            }
            Self::Translation => centers.iter_mut().flatten().for_each(|value| *value += 0.3),
            Self::FewerTopics => centers.truncate((centers.len() * 4 / 5).max(2)),
        }
    }
}

fn sample_topic_vector(random: &mut StdRng, centers: &[Vec<f32>]) -> Vec<f32> {
    let center = centers.choose(random).unwrap();
    sample_vector(random, center, 0.7)
}

/// Writes `rows`, each a number with its vector, and waits for the checkpoint's merges.
async fn checkpoint_rows(owner: &Owner, rows: Vec<(usize, Vec<f32>)>) {
    for batch in rows.chunks(2000) {
        let create_row = |(number, vector): &(usize, Vec<f32>)| {
            let vector = encode_vector(vector, VectorEncoding::Base64);
            upsert(&number.to_string(), json!({"v": vector, "slot": number % 100}))
        };
        owner.commit(batch.iter().map(create_row).collect()).await;
    }
    owner.tenant.checkpoint().await.unwrap();
    sleep_seconds(10).await;
}

/// Overwrites the rows three times over, and checks queries from the present and the first topics.
async fn check_recall_under_churn(metric: &str, drift: Drift) {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_vector_owner(DIMENSION_COUNT, metric).await;
    let first_centers = sample_centers(random, TOPIC_COUNT, DIMENSION_COUNT);
    let mut centers = first_centers.clone();
    let rows = (0..ROW_COUNT).map(|number| (number, sample_topic_vector(random, &centers)));
    checkpoint_rows(&owner, rows.collect()).await;
    for round in 1..=24 {
        drift.move_centers(random, &mut centers);
        // Only the larger checkpoints have several lists.
        let numbers = rand::seq::index::sample(random, ROW_COUNT, [1000, 1500, 9000][round % 3]);
        let rows = numbers.iter().map(|number| (number, sample_topic_vector(random, &centers)));
        checkpoint_rows(&owner, rows.collect()).await;
        if round % 4 != 0 {
            continue;
        }
        for filter in [Value::Null, json!({"slot": {"$lt": 5}})] {
            let topics = [&centers, &centers, &first_centers].into_iter().cycle().take(30);
            let queries =
                Vec::from_iter(topics.map(|centers| sample_topic_vector(random, centers)));
            let recall = measure_filtered_recall(&owner, &queries, filter.clone()).await;
            println!("RECALL {metric} {drift:?} {round} {filter} {recall}");
            assert!(
                recall >= 0.97,
                "{recall} under {metric}, {drift:?} and {filter} in round {round}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn recall_holds_after_long_churn() {
    check_recall_under_churn("cosine", Drift::None).await;
    check_recall_under_churn("dot", Drift::None).await;
}

#[lantern_virtual_time::test]
async fn recall_holds_while_topics_move() {
    check_recall_under_churn("dot", Drift::RandomWalk).await;
    check_recall_under_churn("euclidean", Drift::Translation).await;
}

#[lantern_virtual_time::test]
async fn recall_holds_while_topics_begin_and_end() {
    check_recall_under_churn("cosine", Drift::NewTopics).await;
    check_recall_under_churn("euclidean", Drift::FewerTopics).await;
}

/// Returns vectors whose first value is `first_value`, and whose others are far larger.
fn sample_marked_rows(
    random: &mut StdRng,
    numbers: std::ops::Range<usize>,
    first_value: f32,
) -> Vec<(usize, Vec<f32>)> {
    let mut create_vector = || {
        let values = (1..DIMENSION_COUNT).map(|_| random.random_range(-1.0..1.0));
        Vec::from_iter([first_value].into_iter().chain(values))
    };
    numbers.map(|number| (number, create_vector())).collect()
}

#[lantern_virtual_time::test]
async fn compaction_erases_a_quantizer_that_deleted_rows_have_trained() {
    // It is the first value of the origin. Rows store their values in pieces.
    const MARKER: f32 = 0.012_345_678;
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_vector_owner(DIMENSION_COUNT, "euclidean").await;
    let has_marker = || {
        let mut objects =
            owner.list_run_keys().into_iter().flat_map(|key| owner.client.inspect_object(&key));
        objects.any(|object| object.windows(4).any(|bytes| bytes == MARKER.to_le_bytes()))
    };
    checkpoint_rows(&owner, sample_marked_rows(random, 0..500, MARKER)).await;
    checkpoint_rows(&owner, sample_marked_rows(random, 500..1000, 0.0)).await;
    let delete_row = |number: usize| json!({"op": "delete", "id": number.to_string()});
    owner.commit((0..500).map(delete_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    sleep_seconds(100).await;
    assert_eq!(owner.tenant.get_statistics().dead_bytes, 0);
    assert!(has_marker());
    owner.tenant.compact().await.unwrap();
    sleep_seconds(10).await;
    assert!(!has_marker());
}

#[lantern_virtual_time::test]
async fn merge_on_a_cold_cache_downloads_only_a_sample_of_the_rows() {
    let options = TenantOptions { max_inline_merge_bytes: 0, ..Default::default() };
    let (mut owner, random) = (Owner::create_with(options).await, &mut StdRng::seed_from_u64(1));
    let schema = json!({"vectors": {"v": {"dimensions": 1536, "metric": "cosine"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    let vectors = sample_centers(random, 8000, 1536);
    for (start, vectors) in (0..).step_by(2000).zip(vectors.chunks(2000)) {
        if start == 4000 {
            owner = owner.take_over().await;
        }
        for (start, vectors) in (start..).step_by(500).zip(vectors.chunks(500)) {
            write_vectors(&owner, &format!("{start}-"), vectors).await;
        }
        owner.tenant.checkpoint().await.unwrap();
        sleep_seconds(10).await;
    }
    let statistics = owner.tenant.get_statistics();
    assert!(statistics.run_count <= 2, "{statistics:?}");
    // The first two checkpoints are half of the tenant, and their indexes a sixth of that.
    let downloaded_bytes = owner.client.get_statistics().bytes_out;
    assert!(downloaded_bytes < statistics.run_bytes / 6, "{downloaded_bytes} of {statistics:?}");
    for index in (0..8000).step_by(400) {
        let expected = format!("{}-{}", index / 500 * 500, index % 500);
        assert_eq!(find_ids(&owner, &create_vector_search(&vectors[index], 1)).await, [expected]);
    }
}
