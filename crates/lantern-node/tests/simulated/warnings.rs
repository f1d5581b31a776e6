//! Which warnings a node logs, and how often.

use std::time::Duration;

use lantern_api::TenantOperation::Query;
use lantern_node::Layout;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::{
    captured_log::capture_warnings,
    harness::{TestCluster, create_options},
};

#[tokio::test(start_paused = true)]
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
