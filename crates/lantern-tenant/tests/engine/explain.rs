//! `explain` reports a request's stages and reads.

use std::time::Duration;

use serde_json::json;

use crate::support::{Owner, upsert};

#[tokio::test(start_paused = true)]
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

#[tokio::test(start_paused = true)]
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
