//! Rows of several runs whose scores tie have an order that does not depend on `limit`.

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use serde_json::json;

use crate::support::upsert;
use crate::vector_data::*;

#[lantern_virtual_time::test]
async fn pages_of_a_hybrid_search_with_a_prefix_phrase_continue_one_ranking() {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_vector_owner(768, "cosine").await;
    for run_index in 0..2 {
        let create_row = |index| {
            let fields =
                json!({"body": "delta wing", "v": sample_vector(random, &[0.0; 768], 1.0)});
            upsert(&format!("{index:03}:{run_index}"), fields)
        };
        owner.commit((0..300).map(create_row).collect()).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    for _ in 0..10 {
        let mut search = create_vector_search(&sample_vector(random, &[0.0; 768], 1.0), 200);
        search["text"] =
            json!({"field": "body", "query": "delta wi", "prefix": true, "match": "phrase"});
        search["offset"] = 0.into();
        for (index, expected_ids) in find_ids(&owner, &search).await.chunks(25).enumerate() {
            (search["offset"], search["limit"]) = ((25 * index).into(), 25.into());
            assert_eq!(find_ids(&owner, &search).await, expected_ids, "page {index}");
        }
    }
}

#[lantern_virtual_time::test]
async fn larger_limit_only_appends_rows_if_two_runs_have_equal_vectors() {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_vector_owner(64, "cosine").await;
    let centers = Vec::from_iter((0..800).map(|_| sample_vector(random, &[0.0; 64], 1.0)));
    let row_centers = centers.iter().cycle().take(20_000);
    let mut vectors = Vec::from_iter(row_centers.map(|center| sample_vector(random, center, 0.7)));
    for id_prefix in ["a", "b"] {
        vectors.shuffle(random);
        write_vectors(&owner, id_prefix, &vectors).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    for index in 0..1000 {
        let query = sample_vector(random, &[0.0; 64], 1.0);
        let expected_ids = find_ids(&owner, &create_vector_search(&query, 10)).await;
        let ids = find_ids(&owner, &create_vector_search(&query, 11)).await;
        assert_eq!(ids[..10], expected_ids, "query {index}");
    }
}

#[lantern_virtual_time::test]
async fn tie_that_spans_several_batches_precedes_all_other_rows() {
    let random = &mut StdRng::seed_from_u64(1);
    let owner = create_vector_owner(64, "cosine").await;
    let query = sample_vector(random, &[0.0; 64], 1.0);
    let vectors =
        Vec::from_iter((0..6000).map(|index| sample_vector(random, &query, (index % 3) as f32)));
    for id_prefix in ["b", "a"] {
        write_vectors(&owner, id_prefix, &vectors).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    for limit in [11, 100, 4000] {
        let mut search = create_vector_search(&query, limit);
        let ids = find_ids(&owner, &search).await;
        search["vector"]["exact"] = true.into();
        assert!(ids == find_ids(&owner, &search).await, "limit {limit}");
    }
}
