//! What a load balancer sees while a node stops.

use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};

use crate::harness::{TestCluster, send_request};
use crate::support::wait_until;

#[tokio::test]
async fn node_serves_after_its_drain_until_the_grace_period_is_interrupted() {
    let flags = vec!["--shutdown-grace=1h".into()];
    let mut cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 2, flags).await;
    let (_, description) = cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    let owner = cluster.processes.find_node(description["owner"].as_str().unwrap()).unwrap();
    let pid = Pid::from_raw(cluster.processes.get_description().nodes[owner].pid as i32).unwrap();
    let call_node = async |node, route, body: Value| {
        send_request(cluster.create_request(node, route, &body)).await
    };

    kill_process(pid, Signal::TERM).unwrap();
    wait_until("the node has finished its drain", async || {
        let log = std::fs::read_to_string(cluster.processes.get_log_path(owner)).unwrap();
        log.contains("forwarding requests until").then_some(())
    })
    .await;
    assert_eq!(call_node(owner, "GET /readyz", Value::Null).await.0, 503);
    assert_eq!(call_node(owner, "GET /healthz", Value::Null).await.0, 200);
    let commit =
        json!({"request_id": "r", "operations": [{"op": "upsert", "id": "a", "fields": {}}]});
    assert_eq!(call_node(owner, "POST /v1/tenants/t/commit", commit).await.0, 200);
    let (status, description) = call_node(owner, "PUT /v1/tenants/new", json!({})).await;
    assert_eq!(status, 201);
    assert_eq!(description["owner"], cluster.processes.get_node_url(1 - owner));

    kill_process(pid, Signal::INT).unwrap();
    assert!(cluster.processes.terminate_node(owner).await.unwrap().success());
}
