//! From write version 6, a run stores its coarse codes apart from its fine codes, which are more precise.

use lantern_api::{QueryResult, VectorEncoding, encode_vector};
use lantern_api::{RELEASE_0_4_WRITE_VERSION, RELEASE_0_5_WRITE_VERSION, ReadCounts};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::{Value, json};

use crate::model::shards::RandomShards;
use crate::support::{Owner, WRITE_VERSION, sleep_seconds, upsert};
use crate::vector_data::*;

struct ColdSearch {
    counts: ReadCounts,
    downloaded_bytes: u64,
}

async fn measure_cold_search(owner: &mut Owner, search: &Value) -> ColdSearch {
    let successor = owner.take_over().await;
    std::mem::replace(owner, successor).tenant.stop();
    let start_bytes = owner.client.get_statistics().bytes_out;
    let response = owner.query(json!({"queries": [search], "explain": true})).await.unwrap();
    let downloaded_bytes = owner.client.get_statistics().bytes_out - start_bytes;
    assert_eq!(response.results[0], owner.query_one(search.clone()).await);
    ColdSearch { counts: response.explain.unwrap().counts.unwrap(), downloaded_bytes }
}

#[lantern_virtual_time::test]
async fn cold_scan_of_all_lists_downloads_few_fine_codes_in_few_requests() {
    const ROW_COUNT: usize = 24_000;
    let random = &mut StdRng::seed_from_u64(1);
    let rows = sample_centers(random, ROW_COUNT, 768);
    // No list is provably too far for either query. The first has one near row, and the second none.
    let near_search = create_vector_search(&sample_vector(random, &rows[0], 0.7), 1);
    let far_search = create_vector_search(&sample_centers(random, 1, 768)[0], 10);
    WRITE_VERSION.set(RELEASE_0_4_WRITE_VERSION);
    let mut owner = create_vector_owner(768, "cosine").await;
    write_vectors(&owner, "", &rows).await;
    owner.tenant.compact().await.unwrap();
    let interleaved = measure_cold_search(&mut owner, &near_search).await;
    let interleaved_far = measure_cold_search(&mut owner, &far_search).await;

    WRITE_VERSION.set(RELEASE_0_5_WRITE_VERSION);
    write_vectors(&owner, "", &rows[..1]).await;
    owner.tenant.compact().await.unwrap();
    let separate = measure_cold_search(&mut owner, &near_search).await;
    let byte_counts = [interleaved.downloaded_bytes, separate.downloaded_bytes];
    assert_eq!(separate.counts.codes_scanned, ROW_COUNT as u64);
    assert!(5 * byte_counts[1] < 2 * byte_counts[0], "{byte_counts:?}");
    let counts = measure_cold_search(&mut owner, &far_search).await.counts;
    assert!(counts.vectors_read < interleaved_far.counts.vectors_read, "{counts:?}");
    // The matches are in all lists. A GET for each refinement of some of them would take hundreds.
    assert!(counts.fine_codes_read > 2000, "{counts:?}");
    assert!(counts.bucket_reads < 40 + counts.vectors_read, "{counts:?}");
}

struct Collection {
    random: StdRng,
    centers: Vec<Vec<f32>>,
    owner: Owner,
}

impl Collection {
    /// Returns a topic, and a vector of it.
    fn sample_point(&mut self) -> (usize, Vec<f32>) {
        let topic = self.random.random_range(0..self.centers.len());
        (topic, sample_vector(&mut self.random, &self.centers[topic], 1.0))
    }

    async fn checkpoint_rows(&mut self, indexes: std::ops::Range<usize>) {
        let rows = Vec::from_iter(indexes.map(|index| {
            let (topic, vector) = self.sample_point();
            let vector = encode_vector(&vector, VectorEncoding::Base64);
            upsert(
                &index.to_string(),
                json!({"v": vector, "body": format!("t{topic} w{}", index % 7)}),
            )
        }));
        for batch in rows.chunks(3000) {
            self.owner.commit(batch.into()).await;
        }
        self.owner.tenant.checkpoint().await.unwrap();
        sleep_seconds(10).await;
    }

    /// With shrunk thresholds, a cold search takes a round trip for each list or vector.
    async fn run_search(&self, search: &Value) -> Vec<QueryResult> {
        self.owner.query(json!({"queries": [search], "timeout_ms": 120_000})).await.unwrap().results
    }

    async fn compare_with_exact_searches(&mut self, description: &str) {
        for index in 0..12 {
            let (topic, vector) = self.sample_point();
            let mut search = create_vector_search(&vector, 10);
            match index % 3 {
                0 => search["text"] = json!({"field": "body", "query": format!("t{topic} w1")}),
                1 => search["offset"] = 5.into(),
                _ => {}
            }
            let result = self.run_search(&search).await;
            search["vector"]["exact"] = true.into();
            assert_eq!(result, self.run_search(&search).await, "query {index}, {description}");
        }
    }
}

/// The first run has the earlier layout. Later ones inherit its quantizer, until a merge replaces it.
async fn check_upgrade(metric: &str, row_count: usize) {
    WRITE_VERSION.set(RELEASE_0_4_WRITE_VERSION);
    let mut random = StdRng::seed_from_u64(1);
    let centers = sample_centers(&mut random, 30, 96);
    let mut collection =
        Collection { random, centers, owner: create_vector_owner(96, metric).await };
    collection.checkpoint_rows(0..row_count).await;
    let old_keys = collection.owner.list_run_keys();
    WRITE_VERSION.set(RELEASE_0_5_WRITE_VERSION);
    for round in 1..=8 {
        let start = round * row_count / 4;
        collection.checkpoint_rows(start..start + row_count).await;
        collection.compare_with_exact_searches(&format!("{metric}, round {round}")).await;
        if round == 1 {
            let successor = collection.owner.take_over().await;
            std::mem::replace(&mut collection.owner, successor).tenant.stop();
            let owner = &collection.owner;
            owner.context.set_shard_router(RandomShards::for_all_parts(owner));
        }
    }
    let keys = collection.owner.list_run_keys();
    assert!(!old_keys.iter().all(|key| keys.contains(key)), "no merge has replaced {old_keys:?}");
    collection.owner.tenant.stop();
}

#[lantern_virtual_time::test]
async fn searches_stay_exact_while_merges_convert_the_earlier_layout() {
    for metric in ["cosine", "dot", "euclidean"] {
        check_upgrade(metric, 9000).await;
    }
}

#[lantern_virtual_time::test]
async fn searches_of_both_layouts_stay_exact_with_many_steps_and_stripes() {
    for seed in 0..6 {
        let shrinking = if seed == 0 { Shrinking::All } else { Shrinking::Random { seed } };
        let _thresholds = ShrunkThresholds::new(shrinking);
        check_upgrade(["cosine", "dot", "euclidean"][seed as usize % 3], 600).await;
    }
}

/// All rows are orthogonal to the query, so each list fills the queue of matches, and none lowers the threshold.
pub async fn check_search_among_ties(row_count: usize) {
    let mut rows = sample_centers(&mut StdRng::seed_from_u64(1), row_count, 64);
    rows.iter_mut().for_each(|row| row[0] = 0.0);
    let owner = create_vector_owner(64, "cosine").await;
    write_vectors(&owner, "", &rows).await;
    owner.tenant.compact().await.unwrap();
    let query = Vec::from_iter((0..64).map(|index| f32::from(index == 0)));
    assert_eq!(find_ids(&owner, &create_vector_search(&query, 3)).await, ["0", "1", "10"]);
    owner.tenant.stop();
}

#[lantern_virtual_time::test]
async fn search_among_ties_in_all_lists_returns_the_first_ids() {
    check_search_among_ties(20_000).await;
}
