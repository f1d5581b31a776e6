//! A tenant serves commits during the transfers that precede its release.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::*;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::slow_link::{SlowLinkCluster, create_blind_write};

#[tokio::test(start_paused = true)]
async fn drain_with_many_memtables_fails_no_commit() {
    let mut fixture = SlowLinkCluster::start(8, 3600).await;
    // The link is slower than the tail bound assumes.
    fixture.cluster.options.min_link_bytes_per_second *= 25.0;
    fixture.limit_links(8).await;
    fixture.write_tail(1_000_000).await;
    let errors = fixture.list_commit_errors(fixture.cluster.drain_and_stop_node(0)).await;
    assert!(errors.is_empty(), "commits failed with {errors:?}");
}

#[tokio::test(start_paused = true)]
async fn drain_with_uncached_edge_tables_fails_no_commit() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    let create_edge = |_| json!({"op": "upsert_edge", "source": fixture.create_random_text(200), "label": "x", "target": "y"});
    let edges = Vec::from_iter((0..40_000).map(create_edge));
    fixture.commit_operations(edges.clone()).await;
    fixture.call_each_tenant(Compact, json!({})).await;
    fixture.limit_links(3).await;
    fixture.commit_operations(edges[..1000].to_vec()).await;
    let errors = fixture.list_commit_errors(fixture.cluster.drain_and_stop_node(0)).await;
    assert!(errors.is_empty(), "commits failed with {errors:?}");
}

#[tokio::test(start_paused = true)]
async fn restore_of_a_long_replay_fails_no_commit() {
    let fixture = SlowLinkCluster::start(1, 3600).await;
    fixture.write_tail(8_000_000).await;
    let position = fixture.call_each_tenant(Describe, json!({})).await["position"].take();
    fixture.commit_operations([create_blind_write()]).await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    fixture.limit_links(3).await;
    let restore = async {
        let request = json!({"request_id": "restore", "position": position});
        let reply = fixture.cluster.send_request(0, "tenant0", Restore, &request).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
    };
    let errors = fixture.list_commit_errors(restore).await;
    assert!(errors.is_empty(), "commits failed with {errors:?}");
}

/// Restores a tenant that writes at a third of its link's rate. Returns the duration of the restore,
/// and the number of failed commits.
pub async fn restore_under_steady_writes() -> (Duration, usize) {
    let fixture = SlowLinkCluster::start(1, 3600).await;
    fixture.limit_links(1).await;
    let position = fixture.call_each_tenant(Describe, json!({})).await["position"].take();
    let commits = join_all((0..1000).map(async |index| {
        sleep(Duration::from_millis(120) * index).await;
        let fields = json!({"note": fixture.create_random_text(20_000)});
        let upsert = json!({"op": "upsert", "id": index.to_string(), "fields": fields});
        let commit = json!({"request_id": index.to_string(), "operations": [upsert]});
        fixture.cluster.send_request(0, "tenant0", Commit, &commit).await.unwrap().status
    }));
    let restore = async {
        sleep(Duration::from_secs(15)).await;
        let (request, start_time) =
            (json!({"request_id": "restore", "position": position}), Instant::now());
        let reply = fixture.cluster.send_request(0, "tenant0", Restore, &request).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        start_time.elapsed()
    };
    let (statuses, duration) = tokio::join!(commits, restore);
    (duration, statuses.iter().filter(|status| **status != 200).count())
}

#[tokio::test(start_paused = true)]
async fn restore_under_steady_writes_ends_within_a_minute() {
    let (duration, failure_count) = restore_under_steady_writes().await;
    assert!(duration < Duration::from_secs(60), "{duration:?}, {failure_count} failed commits");
}
