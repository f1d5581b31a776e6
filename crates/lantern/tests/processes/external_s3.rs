//! The end-to-end test on an S3 server that this project did not write.

use lantern_bench::BucketDescription;

use crate::harness::{ALL_NODES, TestCluster};

#[tokio::test]
async fn commits_survive_a_takeover_and_the_loss_of_every_cache() {
    let url = std::env::var("LANTERN_TEST_S3_ENDPOINT");
    let bucket = BucketDescription {
        url: url.expect("run this test under scripts/with-external-s3"),
        pid: None,
        uri: format!("s3://lantern/end-to-end-{}", std::process::id()),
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
