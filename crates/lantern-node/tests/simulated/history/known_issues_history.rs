//! Promises of the history that do not hold. Each test is expected to fail at its last assertion.

use std::time::Duration;

use lantern_api::{TenantOperation::*, format_time_ms};
use serde_json::json;

use super::{
    DAY_SECONDS, TestTenant,
    reused_names::{ERASURE_SECONDS, OLD_ID},
};
use crate::harness::sleep_seconds;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: an old owner drops a separated predecessor")]
async fn predecessor_survives_a_tenants_purge_and_an_owner_of_version_2() {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.reuse_name().await;
    tenant.call_operation(Purge, json!({})).await;
    tenant.assert_position_is_hidden(1).await;
    tenant.restart_without_trailer(2).await;
    let ids = tenant.list_copied_ids(true, json!({"position": 1})).await;
    assert_eq!(ids, json!([OLD_ID]), "known issue: an old owner drops a separated predecessor");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: the purge of a damaged manifest erases predecessors")]
async fn predecessor_survives_a_tenants_purge_of_a_damaged_manifest() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.reuse_name().await;
    assert!(tenant.is_stored(OLD_ID));
    tenant.replace_objects("tenants/", Some("damaged".into()));
    tenant.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(
        tenant.is_stored(OLD_ID),
        "known issue: the purge of a damaged manifest erases predecessors"
    );
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a copy compares its time with the target's clock")]
async fn copy_by_time_is_exact_on_a_node_whose_clock_is_ahead() {
    let source = TestTenant::start(DAY_SECONDS).await;
    let cluster = &source.cluster;
    cluster.start_nodes([1]).await;
    let now = cluster.get_node(0).process.get_runtime().get_unix_time();
    cluster.get_node(1).process.set_unix_time(now + Duration::from_secs(60));
    sleep_seconds(10).await;
    let time = format_time_ms(now.as_millis() as u64 + 50_000);
    let mut copies = Vec::new();
    // The names are spread over both nodes.
    for target in ["a", "b", "c", "d", "e", "f", "g", "h"].map(|name| source.with_name(name)) {
        let copy = json!({"request_id": "copy", "target": target.name, "time": time});
        match target
            .get_error_code(CopyFrom { source: source.name.parse().unwrap() }, copy)
            .await
            .as_str()
        {
            None => copies.push(target.list_ids(json!({})).await),
            Some(code) => assert_eq!(code, "invalid_request"),
        }
    }
    source.upsert_row("row", "text").await;
    let expected = source.list_ids(json!({"at_time": time})).await;
    assert_eq!(expected, json!(["row"]));
    assert!(
        copies.iter().all(|ids| *ids == expected),
        "known issue: a copy compares its time with the target's clock"
    );
}
