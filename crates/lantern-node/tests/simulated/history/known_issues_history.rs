//! Promises of the history that do not hold. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::*;
use lantern_log::{format::decode_manifest, get_manifest_key};
use serde_json::json;

use super::{TestTenant, reused_names::OLD_ID};
use crate::harness::sleep_seconds;

/// Build `4e462dd` separates a predecessor at every write version, as this one does from 3 on.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an old owner drops a separated predecessor")]
async fn predecessor_that_an_earlier_release_separated_survives_an_owner_of_version_2() {
    let mut tenant = TestTenant::start_at_version(3).await;
    tenant.reuse_name().await;
    tenant.call_operation(Purge, json!({})).await;
    tenant.assert_position_is_hidden(1).await;
    tenant.restart_without_trailer(3).await;
    let ids = tenant.list_copied_ids(true, json!({"position": 1})).await;
    assert_eq!(ids, json!([OLD_ID]), "known issue: an old owner drops a separated predecessor");
}

/// Build `f51facf` reports a state of version 2 whose history has an extended schema as damage.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a state of version 2 has an extended schema")]
async fn state_of_write_version_3_is_a_newer_format_for_format_2() {
    let tenant = TestTenant::start_at_version(3).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant.upsert_row("row", "text").await;
    let vectors = json!({"vector": {"dimensions": 2, "metric": "dot"}});
    let schema = json!({"text": {"text": {"language": "english"}}, "vectors": vectors});
    tenant.call_operation(PutSchema, schema).await;
    sleep_seconds(30).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    let name = tenant.name.parse().unwrap();
    let object = tenant.cluster.store.inspect_object(&get_manifest_key(&name)).unwrap();
    let version = decode_manifest(&name, &object).unwrap().checkpoint_state[0];
    assert!(version > 2, "known issue: a state of version 2 has an extended schema");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an old owner drops the time of a deletion")]
async fn retention_of_an_inherited_history_starts_at_its_deletion() {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant.upsert_row(OLD_ID, "old").await;
    tenant.call_operation(Delete, json!({})).await;
    sleep_seconds(3000).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant.restart_without_trailer(4).await;
    // This is the rest of the retention of 4,000 s, and 15 minutes.
    sleep_seconds(1900).await;
    assert!(!tenant.is_stored(OLD_ID), "known issue: an old owner drops the time of a deletion");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a restart cancels the sweep of an upgrade")]
async fn inherited_history_is_erased_after_a_restart_at_write_version_3() {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.reuse_name().await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": 864_000})).await;
    tenant.restart_without_trailer(2).await;
    sleep_seconds(5000).await;
    tenant.restart_without_trailer(4).await;
    // The write version rises after 600 s, and the sweep follows within 100 s.
    sleep_seconds(630).await;
    tenant.crash_node().await;
    sleep_seconds(2000).await;
    assert!(!tenant.is_stored(OLD_ID), "known issue: a restart cancels the sweep of an upgrade");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the oldest tenants take the present retention")]
async fn oldest_of_ten_earlier_tenants_is_erased_after_its_own_retention() {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.reuse_name().await;
    for index in 0..9 {
        tenant.upsert_row(&format!("row-{index}"), "text").await;
        tenant.call_operation(Delete, json!({})).await;
        tenant.call_operation(PutSchema, json!({})).await;
    }
    tenant.call_operation(PutSettings, json!({"retention_seconds": 864_000})).await;
    tenant.restart_without_trailer(4).await;
    sleep_seconds(7000).await;
    assert!(
        !tenant.is_stored(OLD_ID),
        "known issue: the oldest tenants take the present retention"
    );
}
