//! A node whose files are limited by `RLIMIT_FSIZE`.

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::{Value, json};

use crate::harness::TestCluster;

#[tokio::test]
async fn run_above_the_file_size_limit_does_not_stop_the_node() {
    let cluster = TestCluster::start().await;
    let pid = cluster.processes.get_description().nodes[0].pid;
    let limit = Rlimit { current: Some(16), maximum: Some(16) };
    prlimit(Some(Pid::from_raw(pid as i32).unwrap()), Resource::Fsize, limit).unwrap();
    cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    let commit = json!({"request_id": "a", "operations": [{"op": "upsert", "id": "a"}]});
    assert_eq!(cluster.call_route("POST /v1/tenants/t/commit", commit).await.0, 200);
    assert_eq!(cluster.call_route("POST /v1/tenants/t/checkpoint", Value::Null).await.0, 200);
    assert_eq!(cluster.call_route("GET /v1/tenants/t", Value::Null).await.1["row_count"], 1);
}
