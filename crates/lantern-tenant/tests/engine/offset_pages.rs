//! The pages of a vector search do not depend on the parts that they are ranked on.

use lantern_api::ErrorCode;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::support::{get_api_error, upsert};
use crate::vector_data::*;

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

#[lantern_virtual_time::test]
async fn offset_page_keeps_its_ranking_or_expires_after_another_first_page() {
    assert!(is_page_valid_after_takeover(false).await);
    let is_valid = is_page_valid_after_takeover(true).await;
    assert!(is_valid);
}

#[lantern_virtual_time::test]
async fn offset_pages_equal_those_of_an_exact_search() {
    for (metric, dimension_count) in [("cosine", 96), ("dot", 40), ("euclidean", 7)] {
        let random = &mut StdRng::seed_from_u64(2);
        let owner = create_vector_owner(dimension_count, metric).await;
        let vectors = sample_centers(random, 18_000, dimension_count);
        write_vectors(&owner, "run", &vectors).await;
        owner.tenant.checkpoint().await.unwrap();
        write_vectors(&owner, "copy", &vectors[..3000]).await;
        let position = owner.commit(json!([upsert("last", json!({}))])).await.position;
        for (index, query) in sample_centers(random, 30, dimension_count).iter().enumerate() {
            let mut search = create_vector_search(query, 25);
            search["offset"] = (index % 3 * 25).into();
            let ids = find_ids(&owner, &search).await;
            let longer_search = create_vector_search(query, 75);
            let request = json!({"at_position": position, "queries": [longer_search]});
            let rows = owner.query(request).await.unwrap().results.remove(0).rows.unwrap();
            assert!(rows[index % 3 * 25..][..25].iter().map(|row| &row.id).eq(&ids));
            search["vector"]["exact"] = true.into();
            assert_eq!(ids, find_ids(&owner, &search).await, "{metric}, query {index}");
        }
    }
}
