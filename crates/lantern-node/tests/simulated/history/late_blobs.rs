//! A blob's abandoned PUT may land after the blob has been deleted.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::TenantOperation::*;
use lantern_bucket::FaultProfile;
use serde_json::json;

use super::TestTenant;
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Commits a row whose blob needs a second PUT, deletes the row and compacts. Returns the blob.
    pub(super) async fn erase_resent_blob(&self) -> Vec<(String, Option<Bytes>)> {
        let (store, text) = (self.cluster.get_node(0).store, "x".repeat(600_000));
        // A 503 may come from a proxy that has forwarded the request.
        store.set_client_profile(Some(FaultProfile {
            throttle_probability: 1.0,
            ..FaultProfile::STANDARD
        }));
        let reconnect = async {
            tokio::time::sleep(Duration::from_millis(200)).await;
            store.set_client_profile(None);
        };
        tokio::join!(self.upsert_row("large", &text), reconnect);
        let key = store.inspect_keys("blobs/").remove(0);
        let blob = store.inspect_object(&key);
        self.commit_operations([json!({"op": "delete", "id": "large"})]).await;
        self.call_operation(Compact, json!({})).await;
        vec![(key, blob)]
    }
}

#[lantern_virtual_time::test]
async fn blob_that_lands_after_the_sweep_of_a_compaction_is_erased() {
    for (delay_seconds, timeout_seconds) in [(420, 480), (780, 120), (900, 180)] {
        for is_idle in [false, true] {
            let tenant = TestTenant::start(0).await;
            let wait_seconds = async |seconds| match is_idle {
                true => sleep_seconds(seconds).await,
                false => tenant.commit_periodically(seconds).await,
            };
            let objects = tenant.erase_resent_blob().await;
            wait_seconds(delay_seconds).await;
            assert!(!tenant.has_any_object(&objects));
            tenant.write_objects(objects.clone());
            wait_seconds(timeout_seconds).await;
            assert!(!tenant.has_any_object(&objects), "{delay_seconds} s, idle: {is_idle}");
            tenant.cluster.kill_node(0);
        }
    }
}

#[lantern_virtual_time::test]
async fn late_blob_of_a_stopped_node_is_erased() {
    let is_erased = async |delay_seconds| {
        let tenant = TestTenant::start(0).await;
        let objects = tenant.erase_resent_blob().await;
        tenant.crash_node().await;
        tenant.commit_periodically(delay_seconds).await;
        tenant.write_objects(objects.clone());
        tenant.commit_periodically(900 - delay_seconds).await;
        tenant.cluster.kill_node(0);
        !tenant.has_any_object(&objects)
    };
    assert!(is_erased(10).await);
    assert!(is_erased(420).await);
}
