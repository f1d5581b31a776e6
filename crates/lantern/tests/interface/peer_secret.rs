//! A node that starts after the bucket's peer secret has changed.

use lantern_bucket::{Bucket, Priority, S3Backend, S3Credentials, S3Options};
use lantern_runtime::Runtime;
use serde_json::Value;

use crate::{
    harness::{TestCluster, send_request},
    support::wait_until,
};

#[tokio::test]
async fn nodes_agree_on_a_lost_or_damaged_peer_secret() {
    let mut cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 2, Vec::new()).await;
    let (description, runtime) = (cluster.processes.get_bucket().clone(), Runtime::from_current());
    let credentials = S3Credentials::Static {
        access_key_id: description.access_key_id,
        secret_access_key: description.secret_access_key,
    };
    let options = S3Options { uri: description.uri, endpoint: Some(description.url), credentials };
    let backend = S3Backend::new(options, runtime.clone()).unwrap();
    let (bucket, key) = (Bucket::new(std::sync::Arc::new(backend), runtime), "cluster/peer-secret");
    for content in [None, Some(vec![b'x'; 44]), Some(vec![b'x'; 20]), Some(vec![0; 44])] {
        bucket.delete_many(&[key.to_owned()], Priority::Log).await.unwrap();
        if let Some(content) = content {
            bucket.create(key, content, Priority::Log).await.unwrap();
        }
        cluster.processes.terminate_node(0).await.unwrap();
        cluster.processes.restart_nodes(&[0]).await.unwrap();
        for node in 0..2 {
            wait_until("the node is ready", async || {
                let request = cluster.create_request(node, "GET /readyz", &Value::Null);
                (send_request(request).await.0 == 200).then_some(())
            })
            .await;
        }
    }
}
