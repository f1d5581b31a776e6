//! Which warnings a node logs, and how often.

use std::time::Duration;

use lantern_api::TenantOperation::Query;
use lantern_node::Layout;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    captured_log::capture_warnings,
    harness::{LAYOUTS, TestCluster, create_options, get_address, sleep_seconds},
};

#[lantern_virtual_time::test]
async fn slow_query_log_has_10_lines_in_each_second() {
    let mut options = create_options(Layout::Shared);
    options.tenant.slow_query_threshold = Duration::ZERO;
    let cluster = TestCluster::start(1, options).await;
    cluster.create_tenant(0, "lab").await;
    let query = json!({"min_position": 0, "queries": [{"type": "count"}]});
    let send_queries = async || loop {
        assert_eq!(cluster.send_request(0, "lab", Query, &query).await.unwrap().status, 200);
        sleep(Duration::from_millis(5)).await;
    };
    for _ in 0..3 {
        let load = async { _ = timeout(Duration::from_secs(1), send_queries()).await };
        assert_eq!(capture_warnings("slow query", load).await.len(), 10);
    }
}

#[lantern_virtual_time::test]
async fn killed_node_is_logged_as_failed_and_a_drained_one_is_not() {
    // With dedicated streams, a node asks for a sweep when it leaves, as after an eviction.
    for layout in LAYOUTS {
        let cluster = TestCluster::start(1, create_options(layout)).await;
        cluster.create_tenant(0, "lab").await;
        cluster.start_nodes(1..4).await;
        let drain_node = async {
            cluster.drain_and_stop_node(0).await;
            sleep_seconds(5).await;
        };
        assert_eq!(capture_warnings("a member has failed", drain_node).await, [""; 0]);
        let kill_node = async {
            cluster.kill_node(1);
            sleep_seconds(5).await;
        };
        let warnings = capture_warnings("a member has failed", kill_node).await;
        assert!(warnings.len() >= 2, "{layout:?}: {warnings:?}");
        assert!(warnings.iter().all(|line| line.contains(&get_address(1))), "{warnings:?}");
    }
}

#[lantern_virtual_time::test]
async fn takeover_warns_of_a_damaged_pack_but_not_of_a_missing_one() {
    for is_missing in [false, true] {
        let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
        cluster.create_tenant(0, "lab").await;
        cluster.start_nodes([1]).await;
        let list_packs = || {
            let keys = cluster.store.inspect_keys("").into_iter();
            Vec::from_iter(keys.filter(|key| lantern_log::parse_pack_key(key).is_some()))
        };
        let mut row_count = 0;
        while list_packs().len() < 3 {
            assert!(row_count < 5000);
            assert_eq!(cluster.commit_row(0, "lab", &row_count.to_string()).await.status, 200);
            row_count += 1;
        }
        cluster.kill_node(0);
        let key = &list_packs()[0];
        let zeros = vec![0; cluster.store.inspect_object(key).unwrap().len()];
        cluster.store.overwrite_object(key, (!is_missing).then(|| zeros.into()));
        let check_rows = async {
            let query = json!({"queries": [{"type": "count"}]});
            let reply = cluster.send_request(1, "lab", Query, &query).await.unwrap();
            assert_eq!(reply.body["results"][0]["count"], row_count, "{reply:?}");
        };
        let warnings = capture_warnings("a pack is unreadable", check_rows).await;
        assert_eq!(warnings.is_empty(), is_missing, "{:?}", warnings.first());
    }
}
