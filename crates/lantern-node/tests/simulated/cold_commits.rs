//! Commits that read runs, on a successor with an empty cache.

use std::time::Duration;

use lantern_api::TenantOperation::{Commit, Compact, Query};
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::harness::{TestCluster, create_options};
use crate::slow_link::{MAX_OUTAGE, SlowLinkCluster, create_blind_write};

const ROW_COUNT: usize = 60_000;

/// Kills the owner, commits `patch` to all rows, and expects that they then match `expected_filter`.
async fn assert_prompt_commit(mut patch: Value, expected_filter: Value) {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "tenant").await;
    for start in (0..ROW_COUNT).step_by(5000) {
        let create_upsert = |index: usize| {
            let padding =
                String::from_iter((0..8).map(|_| cluster.runtime.random_u128().to_string()));
            let fields =
                json!({"readers": ["a", "b"], "links": [{"x": 1, "y": 2}], "padding": padding});
            json!({"op": "upsert", "id": format!("{index:06}"), "fields": fields})
        };
        let operations = Vec::from_iter((start..start + 5000).map(create_upsert));
        let commit = json!({"request_id": start.to_string(), "operations": operations});
        assert_eq!(cluster.send_request(0, "tenant", Commit, &commit).await.unwrap().status, 200);
    }
    assert_eq!(cluster.call_operation(0, "tenant", Compact).await.status, 200);
    cluster.start_nodes([1]).await;
    cluster.kill_node(0);
    (patch["op"], patch["max_rows"]) = (json!("patch_where"), json!(ROW_COUNT));
    let (commit, start_time) =
        (json!({"request_id": "patch", "operations": [patch]}), Instant::now());
    let reply = cluster.send_request(1, "tenant", Commit, &commit).await.unwrap();
    assert_eq!(reply.body["affected"], json!([ROW_COUNT]), "{reply:?}");
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
    let query = json!({"queries": [{"type": "count", "filter": expected_filter}]});
    let reply = cluster.send_request(1, "tenant", Query, &query).await.unwrap();
    assert_eq!(reply.body["results"][0]["count"], ROW_COUNT, "{reply:?}");
}

#[lantern_virtual_time::test]
async fn removal_from_many_rows_meets_the_bound_after_a_takeover() {
    let patch = json!({"filter": {"readers": "b"}, "remove": {"readers": ["a"]}});
    assert_prompt_commit(patch, json!({"readers": {"$ne": "a"}})).await;
}

#[lantern_virtual_time::test]
async fn rewrite_of_many_rows_meets_the_bound_after_a_takeover() {
    let patch = json!({"filter": {"readers": "b"}, "set": {"body": "text", "state": 1}});
    assert_prompt_commit(patch, json!({"state": 1})).await;
}

#[lantern_virtual_time::test]
async fn element_filter_of_many_rows_meets_the_bound_after_a_takeover() {
    let filter = json!({"links": {"$elemMatch": {"x": 1, "y": 2}}});
    assert_prompt_commit(json!({"filter": filter, "set": {"state": 1}}), json!({"state": 1})).await;
}

/// Each tenant's run is small, or has a small index. Whole, they would take over 15 s to download.
#[lantern_virtual_time::test]
async fn first_commits_after_a_takeover_download_only_the_blocks_that_they_read() {
    let patch = json!({"op": "patch", "id": "7", "increment": {"count": 1}});
    for (tenant_count, row_count, has_disk) in [(20, 1500, true), (8, 8000, true), (8, 8000, false)]
    {
        for operation in [patch.clone(), create_blind_write()] {
            let mut fixture = SlowLinkCluster::start(tenant_count, 0).await;
            let create_upsert = |index: usize| json!({"op": "upsert", "id": index.to_string(), "fields": {"note": fixture.create_random_text(120)}});
            fixture.commit_operations((0..row_count).map(create_upsert)).await;
            fixture.call_each_tenant(Compact, json!({})).await;
            let directory = tempfile::tempdir().unwrap();
            fixture.cluster.options.cache_directory = has_disk.then(|| directory.path().into());
            fixture.limit_links(2).await;
            fixture.cluster.kill_node(0);
            let outage = fixture.measure_outage(operation.clone()).await;
            assert!(outage < MAX_OUTAGE, "{outage:?} for {row_count} rows and {operation}");
        }
    }
}
