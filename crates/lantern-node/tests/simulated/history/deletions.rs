//! Only a purge or its deadline ends the history of a deleted tenant.

use bytes::Bytes;
use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

/// Returns a tenant with a retention whose objects under `prefix` are damaged, and their originals.
async fn start_damaged_tenant(prefix: &str) -> (TestTenant, Vec<(String, Option<Bytes>)>) {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.upsert_row("a", "in a run").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    let upsert = json!({"op": "upsert", "id": "a", "fields": {"blob": "x".repeat(600_000)}});
    tenant.commit_operations([upsert]).await;
    let originals = tenant.replace_objects(prefix, Some("damaged".into()));
    tenant.crash_node().await;
    (tenant, originals)
}

#[lantern_virtual_time::test]
async fn plain_deletion_fails_until_the_history_can_be_kept() {
    for prefix in ["runs/", "blobs/", "tenants/"] {
        let (tenant, originals) = start_damaged_tenant(prefix).await;
        let error = tenant.send_request(Delete, json!({})).await["error"].take();
        assert_eq!([&error["code"], &error["outcome"]], ["corruption", "refused"], "{prefix}");
        assert!(error["message"].as_str().unwrap().contains("purge=true"), "{error}");

        // The node still caches the error of its last attempt to open the tenant.
        tenant.write_objects(originals);
        tenant.call_operation(Delete, json!({})).await;
        sleep_seconds(900).await;
        tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]), "{prefix}");
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn purge_deletes_a_damaged_tenant_with_a_retention() {
    for prefix in ["runs/", "blobs/", "tenants/"] {
        let (tenant, _) = start_damaged_tenant(prefix).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        sleep_seconds(900).await;
        assert_eq!(tenant.list_ids(json!({})).await, "tenant_not_found", "{prefix}");
        assert_eq!(tenant.cluster.store.inspect_keys("runs/"), [""; 0], "{prefix}");
        tenant.cluster.kill_node(0);
    }
}
