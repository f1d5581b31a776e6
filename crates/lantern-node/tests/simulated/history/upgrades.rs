//! Pins and histories keep their guarantees during an upgrade, at the lowest supported write version.

use lantern_api::{RequestConditions, TenantOperation::*};
use lantern_cluster::VersionRange;
use serde_json::json;

use super::TestTenant;

/// Creates a tenant on a node that supports only the write version of the previous release.
async fn create_tenant() -> TestTenant {
    let tenant = TestTenant::start_at_version(5).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant
}

/// Deletes the pin "nightly". Every call has the same idempotency key.
async fn delete_pin(tenant: &TestTenant) {
    let conditions =
        RequestConditions { idempotency_key: Some("key".into()), ..Default::default() };
    let (removal, body) = (DeletePin { id: "nightly".into() }, json!({}));
    let reply = tenant.cluster.send_conditional_request(0, tenant.name, removal, &body, conditions);
    assert_eq!(reply.await.unwrap().status, 200);
}

#[lantern_virtual_time::test]
async fn pin_call_does_not_run_again_on_an_upgraded_owner() {
    let mut tenant = create_tenant().await;
    delete_pin(&tenant).await;
    tenant.call_operation(CreatePin { id: "nightly".into() }, json!({})).await;
    tenant.cluster.options.cluster.versions = VersionRange::CURRENT;
    tenant.crash_node().await;
    delete_pin(&tenant).await;
    let list = tenant.call_operation(ListSnapshots, json!({})).await;
    assert_eq!(list["snapshots"].as_array().unwrap().len(), 1);
}

#[lantern_virtual_time::test]
async fn pin_removal_during_an_upgrade_takes_no_position() {
    let tenant = create_tenant().await;
    let expected = tenant.upsert_row("a", "text").await;
    delete_pin(&tenant).await;
    assert_eq!(tenant.call_operation(Describe, json!({})).await["position"], expected);
}

#[lantern_virtual_time::test]
async fn history_survives_a_slow_store_clock_during_an_upgrade() {
    let mut tenant = create_tenant().await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": 300})).await;
    let position = tenant.run_with_slow_store_clock(600, TestTenant::upsert_two_rows).await;
    assert_eq!(tenant.list_ids(json!({"at_position": position})).await, json!(["a"]));
}
