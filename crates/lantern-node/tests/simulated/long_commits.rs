//! Commits whose rows exceed the cache, and take longer to read than one attempt may.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Commit, Compact, Query, Resolve};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout};

use crate::harness::{Reply, sleep_seconds};
use crate::slow_link::{SlowLinkCluster, create_blind_write};

const ROW_COUNT: usize = 10_000;

/// Returns a tenant whose rows take about 40 s to download.
async fn create_uncached_rows() -> SlowLinkCluster {
    create_uncached_rows_with_fields(json!({})).await
}

async fn create_uncached_rows_with_fields(extra_fields: Value) -> SlowLinkCluster {
    let mut fixture = SlowLinkCluster::start(1, 0).await;
    let create_upsert = |index: usize| {
        let mut fields = json!({"note": fixture.create_random_text(3000), "group": 1, "count": 0});
        fields.as_object_mut().unwrap().extend(extra_fields.as_object().unwrap().clone());
        json!({"op": "upsert", "id": index.to_string(), "fields": fields})
    };
    fixture.commit_operations((0..ROW_COUNT).map(create_upsert)).await;
    fixture.call_each_tenant(Compact, json!({})).await;
    fixture.cluster.options.memory_limit = 24 << 20;
    fixture.limit_links(2).await;
    fixture
}

async fn send_increment(fixture: &SlowLinkCluster, amount: u64) -> Reply {
    let patch = json!({"op": "patch_where", "filter": {"group": 1}, "increment": {"count": amount}, "max_rows": ROW_COUNT});
    let commit = json!({"request_id": "increment", "operations": [patch]});
    fixture.cluster.send_request(1, &fixture.tenants[0], Commit, &commit).await.unwrap()
}

/// Makes up to 8 attempts, and returns the last reply.
async fn retry_increment(fixture: &SlowLinkCluster, amount: u64) -> Reply {
    for _ in 1..8 {
        let reply = send_increment(fixture, amount).await;
        if reply.status == 200 {
            return reply;
        }
        assert!([429, 504].contains(&reply.status), "{reply:?}");
        sleep_seconds(1).await;
    }
    send_increment(fixture, amount).await
}

/// Retries the increment while `operation` is committed every second, and never delayed for long.
async fn retry_increment_beside(fixture: &SlowLinkCluster, operation: Value) -> Reply {
    let write_repeatedly = async {
        loop {
            sleep_seconds(1).await;
            let start_time = Instant::now();
            fixture.commit_operations([operation.clone()]).await;
            assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
        }
    };
    tokio::select! {
        biased;
        reply = retry_increment(fixture, 1) => reply,
        reply = write_repeatedly => reply,
    }
}

async fn count_rows(fixture: &SlowLinkCluster, count_value: u64) -> Value {
    let query = json!({"queries": [{"type": "count", "filter": {"count": count_value}}]});
    fixture.call_each_tenant(Query, query).await["results"][0]["count"].clone()
}

fn create_matching_write() -> Value {
    json!({"op": "upsert", "id": "0", "fields": {"group": 1, "count": 100}})
}

#[lantern_virtual_time::test]
async fn retries_finish_a_patch_that_outlasts_the_commit_timeout() {
    let fixture = create_uncached_rows().await;
    assert_eq!(send_increment(&fixture, 1).await.status, 504);
    let reply = retry_increment_beside(&fixture, create_blind_write()).await;
    assert_eq!(reply.body["affected"], json!([ROW_COUNT]), "{reply:?}");
    assert_eq!(send_increment(&fixture, 1).await.body["replayed"], true);
    assert_eq!(count_rows(&fixture, 1).await, ROW_COUNT);
}

#[lantern_virtual_time::test]
async fn resumed_patch_keeps_a_write_between_its_attempts() {
    let fixture = create_uncached_rows().await;
    assert_eq!(send_increment(&fixture, 1).await.status, 504);
    fixture.commit_operations([create_matching_write()]).await;
    assert_eq!(retry_increment(&fixture, 1).await.status, 200);
    assert_eq!(count_rows(&fixture, 1).await, ROW_COUNT - 1);
    assert_eq!(count_rows(&fixture, 101).await, 1);
}

#[lantern_virtual_time::test]
async fn resumed_patch_stays_aborted_after_a_resolve() {
    let fixture = create_uncached_rows().await;
    assert_eq!(send_increment(&fixture, 1).await.status, 504);
    fixture.call_each_tenant(Resolve, json!({"request_id": "increment"})).await;
    let start_time = Instant::now();
    let reply = send_increment(&fixture, 1).await;
    assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
    assert_eq!(reply.body["error"]["code"], "request_aborted", "{reply:?}");
    assert_eq!(count_rows(&fixture, 0).await, ROW_COUNT);
}

#[lantern_virtual_time::test]
async fn request_id_with_other_content_resumes_no_evaluation() {
    let fixture = create_uncached_rows().await;
    assert_eq!(send_increment(&fixture, 1).await.status, 504);
    assert_eq!(retry_increment(&fixture, 2).await.status, 200);
    assert_eq!(count_rows(&fixture, 2).await, ROW_COUNT);
}

#[lantern_virtual_time::test]
async fn commit_that_reads_one_row_passes_abandoned_evaluations() {
    let fixture = create_uncached_rows().await;
    let abandon_patch = async |index: usize| {
        let filter = json!({"$id": {"$gte": index.to_string()}});
        let patch = json!({"op": "patch_where", "filter": filter, "increment": {"count": 1}, "max_rows": ROW_COUNT});
        let commit = json!({"request_id": index.to_string(), "operations": [patch]});
        let attempt = fixture.cluster.send_request(0, &fixture.tenants[0], Commit, &commit);
        assert!(timeout(Duration::from_secs(12), attempt).await.is_err());
    };
    join_all((1..5).map(abandon_patch)).await;
    let start_time = Instant::now();
    let patch = json!({"op": "patch_where", "filter": {"$id": "9999"}, "increment": {"count": 1}});
    fixture.commit_operations([patch]).await;
    assert!(start_time.elapsed() < Duration::from_secs(10), "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn patch_that_outlasts_the_commit_timeout_finishes_while_its_rows_are_written() {
    let fixture = create_uncached_rows().await;
    let reply = retry_increment_beside(&fixture, create_matching_write()).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    assert_eq!(count_rows(&fixture, 1).await, ROW_COUNT - 1);
}

#[lantern_virtual_time::test]
async fn repeated_evaluation_sees_every_kind_of_write_to_its_rows() {
    let upsert = |id: &str, group: u64| json!({"op": "upsert", "id": id, "fields": {"group": group, "count": 100}});
    let bulk_patch = json!({"op": "patch_where", "filter": {"$id": {"$gte": "9"}}, "set": {"group": 2}, "max_rows": ROW_COUNT});
    // The ids from "9" on are 9, 90 to 99, 900 to 999 and 9000 to 9999.
    for (extra_operations, unmatched_count) in [(vec![], 0), (vec![bulk_patch], 1111)] {
        let fixture = create_uncached_rows().await;
        assert_eq!(send_increment(&fixture, 1).await.status, 504);
        let deletion = json!({"op": "delete", "id": "3000"});
        let operations = [upsert("1000", 1), upsert("2000", 2), deletion, upsert("00", 1)];
        fixture.commit_operations(operations.into_iter().chain(extra_operations)).await;
        let reply = retry_increment(&fixture, 1).await;
        assert_eq!(reply.body["affected"], json!([ROW_COUNT - 1 - unmatched_count]), "{reply:?}");
        let expected_counts =
            [(0, unmatched_count), (1, ROW_COUNT - 3 - unmatched_count), (100, 1), (101, 2)];
        for (count_value, expected) in expected_counts {
            assert_eq!(count_rows(&fixture, count_value).await, expected, "count {count_value}");
        }
    }
}

#[lantern_virtual_time::test]
async fn hedges_of_a_long_patch_do_not_read_its_rows_again() {
    let fixture = create_uncached_rows().await;
    let (start_time, get_bytes) =
        (Instant::now(), || fixture.cluster.sum_metric(|metrics| metrics.bucket.downloaded_bytes));
    let start_bytes = get_bytes();
    let send_hedge = async |delay_seconds: u64| {
        sleep_seconds(delay_seconds).await;
        timeout(Duration::from_secs(delay_seconds), send_increment(&fixture, 1)).await
    };
    let (reply, _) =
        tokio::join!(retry_increment(&fixture, 1), join_all([3, 6, 12, 24].map(send_hedge)));
    assert_eq!(reply.body["affected"], json!([ROW_COUNT]), "{reply:?}");
    let downloaded_bytes = get_bytes() - start_bytes;
    assert!(
        downloaded_bytes < 3000 * ROW_COUNT as u64,
        "{downloaded_bytes} in {:?}",
        start_time.elapsed()
    );
}

/// Retries `operations`, whose filter reads every row, while each second a commit adds a matching row
/// and makes a stored one cease to match. Returns the last reply, and the position of each such commit.
async fn retry_slow_search(fixture: &SlowLinkCluster, operations: Value) -> (Reply, Vec<u64>) {
    let commit = json!({"request_id": "search", "operations": operations});
    let send_commit = async |commit: &Value| {
        fixture.cluster.send_request(1, &fixture.tenants[0], Commit, commit).await.unwrap()
    };
    let retry_commit = async {
        for _ in 1..8 {
            let reply = send_commit(&commit).await;
            if reply.status == 200 {
                return reply;
            }
            assert!([429, 504].contains(&reply.status), "{reply:?}");
            sleep_seconds(1).await;
        }
        send_commit(&commit).await
    };
    let mut positions = Vec::new();
    let write_repeatedly = async {
        loop {
            sleep_seconds(1).await;
            let index = positions.len();
            let create_upsert = |id: String, y: u64| json!({"op": "upsert", "id": id, "fields": {"items": [{"x": 1, "y": y}, {"x": 2, "y": 1}]}});
            let operations = [
                create_upsert(format!("first{index}"), 1),
                create_upsert(format!("second{index}"), 1),
                create_upsert(index.to_string(), 2),
            ];
            let write = json!({"request_id": index.to_string(), "operations": operations});
            let reply = send_commit(&write).await;
            assert!(reply.status == 200 || reply.body["error"]["retryable"] == true, "{reply:?}");
            positions.extend(reply.body["position"].as_u64());
        }
    };
    let reply = tokio::select! {
        biased;
        reply = retry_commit => reply,
        reply = write_repeatedly => reply,
    };
    (reply, positions)
}

fn create_row_filter() -> Value {
    json!({"items": {"$elemMatch": {"x": 1, "y": 1}}})
}

#[lantern_virtual_time::test]
async fn slow_search_after_another_operation_finishes_while_its_rows_are_written() {
    let fixture = create_uncached_rows_with_fields(json!({"items": [{"x": 1, "y": 1}]})).await;
    let operations = json!([
        {"op": "delete", "id": "9999"},
        {"op": "delete_where", "filter": create_row_filter(), "max_rows": 2 * ROW_COUNT},
    ]);
    let (reply, positions) = retry_slow_search(&fixture, operations).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    let position = reply.body["position"].as_u64().unwrap();
    let earlier_count = positions.iter().filter(|other| **other < position).count();
    assert!(earlier_count > 20, "{earlier_count}");
    assert_eq!(reply.body["affected"], json!([ROW_COUNT - 1 + earlier_count]));
}

fn create_traversal(step: Value) -> Value {
    json!({"$reachable": {"start": {"ids": ["0"]}, "steps": [step]}})
}

#[lantern_virtual_time::test]
async fn slow_search_with_a_traversal_finishes_while_its_rows_are_written() {
    let fixture = create_uncached_rows_with_fields(json!({"items": [{"x": 1, "y": 1}]})).await;
    let traversal = create_traversal(json!({"direction": "out"}));
    let filter = json!({"$or": [create_row_filter(), traversal]});
    let operations = json!([{"op": "delete_where", "filter": filter, "max_rows": 2 * ROW_COUNT}]);
    let (reply, positions) = retry_slow_search(&fixture, operations).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    let position = reply.body["position"].as_u64().unwrap();
    let earlier_count = positions.iter().filter(|other| **other < position).count();
    assert_eq!(reply.body["affected"], json!([ROW_COUNT + earlier_count]));
}

/// While the first evaluation runs, the traversal gains two rows and loses one, and none of them is written.
#[lantern_virtual_time::test]
async fn slow_search_follows_the_edges_that_change_during_its_evaluation() {
    let is_reached = create_traversal(json!({"direction": "out"}));
    let delete_rows =
        |filter: Value| json!({"op": "delete_where", "filter": filter, "max_rows": 2 * ROW_COUNT});
    let unmatched_filter = json!({"$not": {"$or": [{"$not": create_row_filter()}, is_reached]}});
    let cases = [
        vec![delete_rows(unmatched_filter)],
        vec![delete_rows(is_reached), delete_rows(create_row_filter())],
    ];
    for operations in cases {
        let fixture = create_uncached_rows_with_fields(json!({"items": [{"x": 1, "y": 1}]})).await;
        let change_edge = |name: &str, target: &str| json!({"op": name, "source": "0", "label": "cites", "target": target});
        fixture.commit_operations([change_edge("upsert_edge", "3001")]).await;
        let change_edges = async {
            sleep_seconds(2).await;
            let changes =
                [("delete_edges", "3001"), ("upsert_edge", "3002"), ("upsert_edge", "3003")];
            fixture.commit_operations(changes.map(|(name, id)| change_edge(name, id))).await;
        };
        let ((reply, positions), ()) =
            tokio::join!(retry_slow_search(&fixture, json!(operations)), change_edges);
        assert_eq!(reply.status, 200, "{reply:?}");
        let position = reply.body["position"].as_u64().unwrap();
        let earlier_count = positions.iter().filter(|other| **other < position).count();
        let expected = [2, ROW_COUNT - 2 + earlier_count];
        assert_eq!(reply.body["affected"], json!(expected[2 - operations.len()..]));
    }
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: ")]
async fn slow_traversal_finishes_while_its_rows_are_written() {
    let fixture = create_uncached_rows_with_fields(json!({"items": [{"x": 1, "y": 1}]})).await;
    let filter = create_traversal(json!({"direction": "out", "filter": create_row_filter()}));
    let operations = json!([{"op": "delete_where", "filter": filter, "max_rows": 2 * ROW_COUNT}]);
    let (reply, _) = retry_slow_search(&fixture, operations).await;
    assert!([200, 429, 504].contains(&reply.status), "{reply:?}");
    assert_eq!(reply.status, 200, "known issue: {reply:?}");
}
