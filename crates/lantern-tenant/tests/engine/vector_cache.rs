//! Vector searches give the same results whatever the memory cache holds of their codes.

use lantern_tenant::TenantOptions;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::{Value, json};

use crate::support::{Owner, parse, remove_nulls};
use crate::vector_data::*;

/// Returns the results of approximate and exhaustive searches under filters of every selectivity. Above a
/// `limit` of 10, a result depends on every decision of the scan.
async fn run_searches(owner: &Owner, queries: &[Vec<f32>]) -> Vec<Vec<String>> {
    let mut results = Vec::new();
    for (index, query) in queries.iter().enumerate() {
        for prefix in [None, Some("a1"), Some("a2"), Some("a35"), Some("b")] {
            let mut search = create_vector_search(query, 100);
            search["filter"] =
                prefix.map_or(Value::Null, |prefix| json!({"$id": {"$prefix": prefix}}));
            search["offset"] = (index == 0).then_some(0).into();
            results.push(find_ids(owner, &remove_nulls(search)).await);
        }
    }
    results
}

#[lantern_virtual_time::test]
async fn results_do_not_depend_on_the_size_or_the_content_of_the_cache() {
    let random = &mut StdRng::seed_from_u64(1);
    let centers = sample_centers(random, 30, 320);
    let vectors =
        Vec::from_iter((0..21_004).map(|index| sample_vector(random, &centers[index % 30], 1.5)));
    let (queries, rows) = vectors.split_at(4);
    let mut expected = None;
    // The coarse codes take 2 MB and the fine ones 3.5 MB. The smallest cache does not hold one list.
    for cache_bytes in [256 << 20, 5 << 20, 1 << 20, 8 << 10] {
        let owner = Owner::create_with_cache(TenantOptions::default(), cache_bytes).await;
        let schema = json!({"vectors": {"v": {"dimensions": 320}}});
        owner.tenant.update_schema(parse(schema)).await.unwrap();
        write_vectors(&owner, "a", &rows[..20_000]).await;
        owner.tenant.compact().await.unwrap();
        write_vectors(&owner, "b", &rows[20_000..]).await;
        owner.tenant.checkpoint().await.unwrap();
        let owner = owner.take_over().await;
        for pass in ["cold", "warm"] {
            let results = run_searches(&owner, queries).await;
            assert!(results.iter().all(|ids| ids.len() == 100));
            assert!(
                &results == expected.get_or_insert_with(|| results.clone()),
                "{pass}, cache_bytes {cache_bytes}"
            );
        }
    }
}

#[lantern_virtual_time::test]
async fn new_run_is_decoded_before_its_first_search_only_if_the_tenant_is_being_searched() {
    let rows = sample_centers(&mut StdRng::seed_from_u64(1), 9000, 64);
    let mut measurements = Vec::new();
    for is_searched in [false, true] {
        let owner = create_vector_owner(64, "cosine").await;
        write_vectors(&owner, "", &rows).await;
        if is_searched {
            find_ids(&owner, &create_vector_search(&rows[0], 1)).await;
        }
        owner.tenant.checkpoint().await.unwrap();
        let metrics = owner.cache.get_metrics();
        measurements.push((metrics.memory_bytes, metrics.miss_count));
    }
    // A resident coarse code of 64 dimensions takes 44 bytes.
    assert!(measurements[1].0 >= measurements[0].0 + 9000 * 44, "{measurements:?}");
    assert_eq!(measurements[1].1, measurements[0].1);
}
