//! The end-to-end tests on an S3 or Azure Blob server that this project did not write.

use lantern_bench::BucketDescription;

use crate::faults::run_lantern;
use crate::harness::{ALL_NODES, TestCluster, lock_machine};

fn get_endpoint() -> String {
    std::env::var("LANTERN_TEST_S3_ENDPOINT").expect("run this test under scripts/with-external-s3")
}

/// Returns the URI of `prefix` in the server's bucket.
fn get_uri(prefix: &str) -> String {
    let bucket = std::env::var("LANTERN_TEST_BUCKET").unwrap();
    format!("{bucket}/{prefix}-{}", std::process::id())
}

#[tokio::test]
async fn check_store_accepts_the_server() {
    let _machine = lock_machine().await;
    let flags = format!("--bucket {} --endpoint {}", get_uri("checked"), get_endpoint());
    let output = run_lantern(&format!("check-store {flags} --samples 100")).await;
    assert!(output.contains(&format!("lantern serve {flags}")), "{output}");
    assert!(output.contains("MINIO_IDLE_TIMEOUT=5s"), "{output}");
}

#[tokio::test]
async fn faults_under_load_leave_a_clean_history() {
    let _machine = lock_machine().await;
    let output = run_lantern(&format!(
        "bench --store-endpoint {} --store-bucket {} --nodes 3 --tenants 6 \
         --preload 300 --rate 30 --seed 1 --warm-up 1 --duration 30 --request-timeout 120 \
         --fault kill,pause,peer-partition --victim hottest --fault-at 2 --fault-duration 6 --fault-gap 3",
        get_endpoint(), get_uri("faults")
    )).await;
    assert!(output.contains("clean, from empty caches: 0 violations"), "{output}");
}

#[tokio::test]
async fn commits_survive_a_takeover_and_the_loss_of_every_cache() {
    let bucket = BucketDescription {
        url: get_endpoint(),
        pid: None,
        uri: get_uri("end-to-end"),
        access_key_id: "lantern-test".to_owned(),
        secret_access_key: "lantern-secret".to_owned(),
    };
    let mut cluster = TestCluster::start(|options| options.external_bucket = Some(bucket)).await;
    cluster.client.fill_tenant().await;

    let (owner, _) = cluster.find_owner(0).await;
    cluster.processes.kill_nodes(&[owner]).await.unwrap();
    cluster.client.run_calls(&ALL_NODES, 10).await;
    cluster
        .client
        .call_route((owner + 1) % ALL_NODES.len(), http::Method::POST, "/compact", b"")
        .await;
    cluster.client.assert_audit_clean(&ALL_NODES).await;

    cluster.processes.restart_with_empty_caches(&ALL_NODES).await.unwrap();
    cluster.client.assert_audit_clean(&ALL_NODES).await;
}
