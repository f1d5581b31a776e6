//! A tenant serves commits during the transfers that precede its release.

use lantern_api::TenantOperation::*;
use serde_json::json;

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
