//! Expected failures of approximate search. Each test first checks a case without its trigger.

use lantern_api::ErrorCode;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::support::{Owner, get_api_error, upsert};
use crate::vector_data::*;

async fn create_compacted_owner(metric: &str, vectors: &[Vec<f32>]) -> Owner {
    let owner = create_vector_owner(vectors[0].len(), metric).await;
    write_vectors(&owner, "", vectors).await;
    owner.tenant.compact().await.unwrap();
    owner
}

/// Returns the mean recall@10 of `queries`.
async fn measure_recall(owner: &Owner, queries: &[Vec<f32>]) -> f64 {
    let mut found_count = 0;
    for query in queries {
        let mut search = create_vector_search(query, 10);
        let ids = find_ids(owner, &search).await;
        search["vector"]["exact"] = true.into();
        found_count += find_ids(owner, &search).await.iter().filter(|id| ids.contains(id)).count();
    }
    found_count as f64 / (10 * queries.len()) as f64
}

fn sample_centers(random: &mut StdRng, count: usize, dimension_count: usize) -> Vec<Vec<f32>> {
    (0..count).map(|_| sample_vector(random, &vec![0.0; dimension_count], 1.0)).collect()
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: dot misses small clusters")]
async fn recall_holds_for_small_clusters_under_dot() {
    let random = &mut StdRng::seed_from_u64(1);
    let [large_centers, small_centers] = [100, 50].map(|count| sample_centers(random, count, 256));
    let large_clusters = large_centers.iter().cycle().take(40_000);
    let centers = large_clusters.chain(small_centers.iter().cycle().take(500));
    let vectors = Vec::from_iter(centers.map(|center| sample_vector(random, center, 0.5)));
    let owner = create_compacted_owner("cosine", &vectors).await;
    assert!(measure_recall(&owner, &small_centers).await >= 0.95);
    let owner = create_compacted_owner("dot", &vectors).await;
    let recall = measure_recall(&owner, &small_centers).await;
    assert!(recall >= 0.95, "known issue: dot misses small clusters: recall is {recall}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the scan ends before the nearest group")]
async fn recall_holds_for_queries_between_loose_groups() {
    let random = &mut StdRng::seed_from_u64(1);
    let [centers, queries] = [2500, 100].map(|count| sample_centers(random, count, 32));
    let row_centers = centers.iter().flat_map(|center| [center; 40]);
    let vectors = Vec::from_iter(row_centers.map(|center| sample_vector(random, center, 0.17)));
    let owner = create_compacted_owner("euclidean", &vectors).await;
    assert!(measure_recall(&owner, &centers[..20]).await >= 0.95);
    let recall = measure_recall(&owner, &queries).await;
    assert!(
        recall >= 0.95,
        "known issue: the scan ends before the nearest group: recall is {recall}"
    );
}

/// Reads the first page of a hybrid search before a takeover, and the second after it. Returns
/// whether the second page continues the first or has expired.
async fn is_page_valid_after_takeover(repeats_first_page: bool) -> bool {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_vector_owner(384, "cosine").await;
    let rows = sample_centers(random, 1000, 384)
        .into_iter()
        .enumerate()
        .map(|(index, vector)| upsert(&index.to_string(), json!({"v": vector, "body": "wing"})));
    let position = owner.commit(rows.collect()).await.position;
    let mut first_page = create_vector_search(&sample_vector(random, &[0.0; 384], 1.0), 60);
    first_page["text"] = json!({"field": "body", "query": "wing"});
    let mut second_page = first_page.clone();
    (first_page["offset"], second_page["offset"]) = (0.into(), 60.into());
    find_ids(&owner, &first_page).await;
    let expected_ids = find_ids(&owner, &second_page).await;

    let owner = owner.take_over().await;
    owner.tenant.compact().await.unwrap();
    if repeats_first_page {
        find_ids(&owner, &first_page).await;
    }
    match owner.query(json!({"at_position": position, "queries": [second_page]})).await {
        Ok(reply) => reply.results[0].rows.iter().flatten().map(|row| &row.id).eq(&expected_ids),
        result => {
            assert_eq!(get_api_error(result).code, ErrorCode::SnapshotExpired);
            true
        }
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the page uses another client's view")]
async fn offset_page_keeps_its_ranking_or_expires_after_another_first_page() {
    assert!(is_page_valid_after_takeover(false).await);
    let is_valid = is_page_valid_after_takeover(true).await;
    assert!(is_valid, "known issue: the page uses another client's view");
}
