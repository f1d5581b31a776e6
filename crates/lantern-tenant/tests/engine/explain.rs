//! `explain` reports a request's stages and reads.

use std::time::Duration;

use lantern_api::ReadCounts;
use lantern_threshold::{Shrinking, ShrunkThresholds};
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::model::shards::RandomShards;
use crate::support::{Owner, remove_nulls, upsert};
use crate::vector_data::*;

#[lantern_virtual_time::test]
async fn explain_tells_a_cold_query_from_a_warm_one_and_counts_no_hidden_rows() {
    let owner = Owner::create().await;
    owner.write_rows(50, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    let position =
        owner.tenant.pin_snapshot(crate::support::parse(json!({}))).await.unwrap().position;
    owner.write_rows(50, 2).await;
    owner.tenant.compact().await.unwrap();
    // A takeover downloads the present runs, but not the pinned one.
    let owner = owner.take_over().await;
    let search = json!({"type": "search", "vector": {"field": "embedding", "value": [1, 0]}, "filter": {"revision": 1}, "limit": 7});
    let mut request = json!({"at_position": position, "explain": true, "queries": [search]});

    let cold = owner.query(request.clone()).await.unwrap().explain.unwrap();
    assert_eq!(cold.counts.unwrap().bucket_reads, 1, "{cold:?}");
    assert!(
        cold.stages_ms["snapshot"] > 0.0 && cold.stages_ms["snapshot"] <= cold.total_ms,
        "{cold:?}"
    );
    // The barrier overlaps the reads, and only the wait after them delays the reply.
    assert!(cold.stages_ms["barrier"] + cold.stages_ms["snapshot"] <= cold.total_ms, "{cold:?}");
    let warm = owner.query(request.clone()).await.unwrap().explain.unwrap();
    let counts = warm.counts.unwrap();
    assert_eq!(
        [counts.rows_read, counts.runs_read, counts.cache_misses, counts.bucket_reads],
        [7, 1, 0, 0]
    );
    assert!(counts.cache_hits > 0);
    for stage in ["admission", "snapshot", "search", "filter", "vector", "rows"] {
        assert!(warm.stages_ms.contains_key(stage), "{warm:?}");
    }

    request["filter"] = json!({"revision": 1});
    assert_eq!(owner.query(request.clone()).await.unwrap().explain.unwrap().counts, None);
    request["explain"] = false.into();
    assert_eq!(owner.query(request).await.unwrap().explain, None);
}

async fn explain_vector_search(owner: &Owner, query: &[f32], is_exact: bool) -> ReadCounts {
    let mut search = create_vector_search(query, 10);
    search["vector"]["exact"] = is_exact.into();
    let response = owner.query(json!({"explain": true, "queries": [search]})).await.unwrap();
    response.explain.unwrap().counts.unwrap()
}

#[lantern_virtual_time::test]
async fn explain_counts_codes_vectors_and_fallbacks_also_on_shards() {
    const ROW_COUNT: u64 = 10_000;
    let random = &mut StdRng::seed_from_u64(1);
    let centers = sample_centers(random, 20, 64);
    // The larger deviation hides the clusters, so that no list can be skipped.
    for (deviation, expected_fallback_count) in [(0.1, 0), (100.0, 1)] {
        let row_centers = centers.iter().cycle().take(ROW_COUNT as usize);
        let rows =
            Vec::from_iter(row_centers.map(|center| sample_vector(random, center, deviation)));
        let owner = create_vector_owner(64, "cosine").await;
        write_vectors(&owner, "", &rows).await;
        owner.tenant.compact().await.unwrap();
        let counts = explain_vector_search(&owner, &centers[0], false).await;
        assert_eq!(counts.scan_fallbacks, expected_fallback_count, "{counts:?}");
        assert_eq!(counts.codes_scanned == ROW_COUNT, expected_fallback_count == 1, "{counts:?}");
        assert!((10..counts.fine_codes_read).contains(&counts.vectors_read), "{counts:?}");
        assert!(counts.fine_codes_read < counts.codes_scanned, "{counts:?}");
        let exact_counts = explain_vector_search(&owner, &centers[0], true).await;
        assert_eq!((exact_counts.codes_scanned, exact_counts.vectors_read), (0, ROW_COUNT));

        owner.context.set_shard_router(RandomShards::for_all_parts(&owner));
        let shard_counts = explain_vector_search(&owner, &centers[0], false).await;
        let ReadCounts { runs_read, codes_scanned, fine_codes_read, scan_fallbacks, .. } = counts;
        let expected = ReadCounts {
            runs_read,
            codes_scanned,
            fine_codes_read,
            vectors_read: counts.vectors_read,
            scan_fallbacks,
            ..shard_counts
        };
        assert_eq!(shard_counts, expected);
        assert!(shard_counts.bucket_reads > 0 && shard_counts.rows_read >= 10, "{shard_counts:?}");
    }
}

#[lantern_virtual_time::test]
async fn search_does_not_apply_a_large_commit_to_a_tenant_that_is_being_searched() {
    let owner = Owner::create().await;
    owner.write_rows(50, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    let count_blocks = async || {
        let search = json!({"type": "search", "text": {"field": "body", "query": "absent"}});
        let response = owner.query(json!({"explain": true, "queries": [search]})).await.unwrap();
        let counts = response.explain.unwrap().counts.unwrap();
        counts.cache_hits + counts.cache_misses
    };
    let commit_large_row = async || {
        owner.commit(json!([upsert("0007", json!({"body": "log ".repeat(100_000)}))])).await;
        tokio::time::sleep(Duration::from_millis(100)).await;
    };
    // An apply reads the run's key table, to find the old copy of the row.
    commit_large_row().await;
    let applying_count = count_blocks().await;
    commit_large_row().await;
    let prepared_count = count_blocks().await;
    assert!(prepared_count < applying_count, "{prepared_count} blocks after {applying_count}");
    assert_eq!(prepared_count, count_blocks().await);
}

#[lantern_virtual_time::test]
async fn repeated_filter_reads_one_cached_bitmap_and_follows_later_writes() {
    let owner = Owner::create().await;
    let create_row = |index: u32| {
        upsert(&index.to_string(), json!({"key": format!("{index:060}"), "batch": index / 200}))
    };
    owner.commit((0..10_000).map(create_row).collect()).await;
    owner.tenant.compact().await.unwrap();
    let keys = Vec::from_iter((0..10_000).step_by(100).map(|index| format!("{index:060}")));
    let count_blocks = async |expected_count: u64| {
        let count = json!({"type": "count", "filter": {"key": {"$in": keys}}});
        let response = owner.query(json!({"explain": true, "queries": [count]})).await.unwrap();
        assert_eq!(response.results[0].count, Some(expected_count));
        let counts = response.explain.unwrap().counts.unwrap();
        counts.cache_hits + counts.cache_misses
    };
    assert!(count_blocks(100).await > 1);
    count_blocks(100).await;
    assert_eq!(count_blocks(100).await, 1);

    let patch = json!({"op": "patch_where", "filter": {"batch": 1}, "set": {"key": "other"}});
    owner.commit(json!([{"op": "delete", "id": "0"}, patch])).await;
    assert_eq!(owner.count_rows(json!({})).await, 9999);
    assert_eq!(count_blocks(97).await, 1);
}

#[lantern_virtual_time::test]
async fn cached_document_frequency_counts_neither_hidden_nor_deleted_rows() {
    let create_row = |index: u32| {
        let body = if index.is_multiple_of(3) { "seal" } else { "log" };
        upsert(&index.to_string(), json!({"body": body, "hidden": index >= 4000}))
    };
    let find_score = async |owner: &Owner, filter: &serde_json::Value| {
        let search = json!({"type": "search", "text": {"field": "body", "query": "log"}});
        let response = owner
            .query(remove_nulls(json!({"filter": filter, "queries": [search]})))
            .await
            .unwrap();
        response.results[0].rows.as_ref().unwrap()[0].score
    };
    let (owner, visible_owner) = (Owner::create().await, Owner::create().await);
    owner.commit((0..6000).map(create_row).collect()).await;
    owner.tenant.compact().await.unwrap();
    visible_owner.commit((0..4000).map(create_row).collect()).await;
    let (no_filter, permission_filter) = (json!(null), json!({"hidden": false}));
    let mut scores = Vec::new();
    for id in ["1", "2"] {
        for owner in [&owner, &visible_owner] {
            owner.commit(json!([{"op": "delete", "id": id}])).await;
        }
        let score = find_score(&owner, &no_filter).await;
        assert_eq!(find_score(&owner, &no_filter).await, score);
        let expected_score = find_score(&visible_owner, &no_filter).await;
        assert_eq!(find_score(&owner, &permission_filter).await, expected_score);
        scores.push(score);
    }
    assert!(
        scores[0] < scores[1],
        "a deletion makes the term rarer, but the scores are {scores:?}"
    );
}

#[lantern_virtual_time::test]
async fn filter_on_ids_searches_each_run_once_if_the_parts_form_several_groups() {
    let owner = Owner::create().await;
    for prefix in ["a", "b"] {
        let create_row = |index| upsert(&format!("{prefix}{index}"), json!({}));
        owner.commit(Vec::from_iter((0..200).map(create_row)).into()).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    let count_blocks = async || {
        let count = json!({"type": "count", "filter": {"$id": {"$in": ["a7", "b7"]}}});
        let response = owner.query(json!({"explain": true, "queries": [count]})).await.unwrap();
        let counts = response.explain.unwrap().counts.unwrap();
        assert_eq!((response.results[0].count, counts.runs_read), (Some(2), 2));
        counts.cache_hits + counts.cache_misses
    };
    count_blocks().await;
    let single_group_count = count_blocks().await;
    // A group then has at most 256 rows.
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    assert_eq!(count_blocks().await, single_group_count);
}
