//! A large copy replies before its source's dead data is removed, and that removal always finishes.

use lantern_api::TenantOperation::*;
use lantern_scheduler::{MemoryUse, TenantKey};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

/// The id of a deleted row, and a request id.
const SECRETS: [&str; 2] = ["w5Tb1Qe8Zu3Ky7Nd", "j2Fs6Lx0Cv9Ra4Gm"];

fn count_stored_secrets(tenant: &TestTenant) -> usize {
    let store = &tenant.cluster.store;
    let keys = store.inspect_keys(&format!("runs/{}/", tenant.name));
    let bytes = Vec::from_iter(keys.iter().flat_map(|key| store.inspect_object(key)).flatten());
    SECRETS.iter().filter(|secret| String::from_utf8_lossy(&bytes).contains(**secret)).count()
}

/// Returns a copy whose cleaning waits for the guard, its position and its rows.
async fn create_uncleaned_copy(retention_seconds: u64) -> (TestTenant, impl Sized, u64, Value) {
    create_padded_copy(retention_seconds, 0).await
}

/// Like [`create_uncleaned_copy`], with `padding_bytes` of compressible text in the first row.
async fn create_padded_copy(
    retention_seconds: u64,
    padding_bytes: usize,
) -> (TestTenant, impl Sized, u64, Value) {
    create_copy_of(TestTenant::start(retention_seconds).await, padding_bytes).await
}

/// Like [`create_padded_copy`], for an empty `source` whose node restarts with its present options.
async fn create_copy_of(
    mut source: TestTenant,
    padding_bytes: usize,
) -> (TestTenant, impl Sized, u64, Value) {
    source.cluster.options.tenant.min_bulk_patch_row_count = 1;
    source.crash_node().await;
    let ids = (0..40).map(|id| id.to_string()).chain([SECRETS[0].into()]);
    let operations = Value::from_iter(ids.flat_map(|id| {
        let padding = "p".repeat(if id == "0" { padding_bytes } else { 0 });
        let fields = json!({"text": format!("{}{padding}", source.cluster.runtime.random_u64())});
        let edge = json!({"op": "upsert_edge", "source": "0", "label": "", "target": id});
        [json!({"op": "upsert", "id": id, "fields": fields}), edge]
    }));
    source
        .call_operation(Commit, json!({"request_id": SECRETS[1], "operations": operations}))
        .await;
    source.call_operation(Checkpoint, json!({})).await;
    source.commit_operations([json!({"op": "delete", "id": SECRETS[0]})]).await;
    let (target, rows) = (source.with_name("target"), source.scan_rows(json!({})).await);
    // No merge gets memory.
    let ledger = source.cluster.get_node(0).node.get_ledger().clone();
    let byte_count = ledger.get_max_request_bytes();
    let reservation =
        ledger.open_account(TenantKey::NODE, MemoryUse::Merge).record_bytes(byte_count as usize);
    let guard = (reservation, ledger.reserve_build(MemoryUse::Merge, byte_count).await);
    let request = json!({"request_id": "copy", "target": "target"});
    let reply =
        target.call_operation(CopyFrom { source: "tenant".parse().unwrap() }, request).await;
    assert_eq!(count_stored_secrets(&target), 2, "the copy waited for a rewrite");
    (target, guard, reply["position"].as_u64().unwrap(), rows)
}

#[lantern_virtual_time::test]
async fn copy_is_cleaned_without_requests_after_a_crash_a_stop_or_its_deletion() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    for (event, retention_seconds) in
        [("crash", 0), ("stop", 0), ("crash", DAY_SECONDS), ("delete", DAY_SECONDS), ("purge", 0)]
    {
        let (target, guard, _, rows) = create_uncleaned_copy(retention_seconds).await;
        let _guard = (event == "stop").then_some(guard);
        match event {
            "stop" => {
                target.cluster.drain_and_stop_node(0).await;
                target.cluster.start_nodes([0]).await;
            }
            "delete" => _ = target.call_operation(Delete, json!({})).await,
            "purge" => _ = target.call_operation(Purge, json!({})).await,
            _ => target.crash_node().await,
        }
        sleep_seconds(600).await;
        assert_eq!(count_stored_secrets(&target), 0, "{event}, {retention_seconds}");
        if event == "delete" {
            target.call_operation(Restore, json!({"request_id": "undelete"})).await;
        }
        assert_eq!(target.scan_rows(json!({})).await, rows);
    }
}

#[lantern_virtual_time::test]
async fn cleaning_keeps_the_pins_and_the_history_that_a_copy_gets_meanwhile() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (target, guard, first_position, rows) = create_uncleaned_copy(DAY_SECONDS).await;
    assert_eq!(target.call_operation(ListSnapshots, json!({})).await["snapshots"], json!([]));
    let mut states = vec![(first_position, rows)];
    for index in 1..10 {
        let patch = json!({"op": "patch_where", "filter": {"text": {"$exists": true}}, "set": {"n": index}});
        let mut position = target.commit_operations([patch]).await;
        states.push((position, target.scan_rows(json!({})).await));
        position =
            target.commit_operations([json!({"op": "delete", "id": index.to_string()})]).await;
        match index {
            3 => _ = target.call_operation(CreatePin { id: "pin".into() }, json!({})).await,
            5 => position = target.restore_position(first_position + 2).await,
            _ => _ = target.call_operation(Checkpoint, json!({})).await,
        }
        states.push((position, target.scan_rows(json!({"at_position": position})).await));
    }
    assert_eq!(count_stored_secrets(&target), 2);
    drop(guard);
    sleep_seconds(400).await;
    assert_eq!(count_stored_secrets(&target), 0);
    for _ in 0..2 {
        for (position, rows) in &states {
            assert_eq!(&target.scan_rows(json!({"at_position": position})).await, rows);
            let request = json!({"at_position": position, "queries": [{"type": "edges"}]});
            let edges = &target.call_operation(Query, request).await["results"][0]["edges"];
            assert_eq!(edges.as_array().unwrap().len(), rows.as_array().unwrap().len());
        }
        target.call_operation(Compact, json!({})).await;
        sleep_seconds(400).await;
        target.crash_node().await;
    }
}

#[lantern_virtual_time::test]
async fn copy_that_was_backed_up_before_its_cleaning_is_cleaned_after_a_restore() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    for retention_seconds in [0, DAY_SECONDS] {
        let (mut target, _guard, _, rows) = create_uncleaned_copy(retention_seconds).await;
        let backup = &Default::default();
        target.cluster.kill_node(0);
        target.write_backup(backup).await.unwrap();
        target.lose_bucket(backup).await;
        target.cluster.get_node(0).process.set_unix_time(target.cluster.runtime.get_unix_time());
        assert_eq!(count_stored_secrets(&target), 2);
        sleep_seconds(600).await;
        assert_eq!(count_stored_secrets(&target), 0, "{retention_seconds}");
        assert_eq!(target.scan_rows(json!({})).await, rows);
    }
}

#[lantern_virtual_time::test]
async fn merge_before_the_cleaning_reuses_no_row_file_of_the_source() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (target, guard, ..) = create_padded_copy(0, 2048).await;
    let list_keys = || target.cluster.store.inspect_keys("runs/target/");
    assert!(list_keys().iter().any(|key| key.ends_with(".rows")), "{:?}", list_keys());
    // The second checkpoint merges the copied run.
    for id in ["x", "y"] {
        target.upsert_row(id, "new").await;
        target.call_operation(Checkpoint, json!({})).await;
    }
    let rows = target.scan_rows(json!({})).await;
    drop(guard);
    sleep_seconds(600).await;
    assert_eq!(count_stored_secrets(&target), 0);
    assert_eq!(target.scan_rows(json!({})).await, rows);
}

#[lantern_virtual_time::test]
async fn copy_that_is_released_before_its_cleaning_is_cleaned_and_leaves_no_reminder() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let mut source = TestTenant::start(0).await;
    source.cluster.options.max_open_tenant_count = 0;
    let (target, guard, _, rows) = create_copy_of(source, 0).await;
    let get_epoch = async || target.call_operation(Describe, json!({})).await["epoch"].as_u64();
    let first_epoch = get_epoch().await;
    sleep_seconds(30).await;
    assert!(get_epoch().await > first_epoch, "the copy was not released");
    assert_eq!(target.cluster.get_node(0).process.get_panic_messages(), [""; 0]);
    assert_eq!(count_stored_secrets(&target), 2);
    drop(guard);
    sleep_seconds(1800).await;
    assert_eq!(count_stored_secrets(&target), 0);
    assert_eq!(target.cluster.store.inspect_keys("expiry/"), [""; 0]);
    assert_eq!(target.scan_rows(json!({})).await, rows);
}

#[lantern_virtual_time::test]
async fn pages_of_a_search_from_before_the_cleaning_keep_no_run_of_the_source() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (target, guard, position, _) = create_uncleaned_copy(0).await;
    let [_, mut request] = super::holders::list_first_pages();
    let expected = target.call_operation(Query, request.clone()).await;
    drop(guard);
    request["at_position"] = position.into();
    for _ in 0..3 {
        sleep_seconds(300).await;
        assert_eq!(target.call_operation(Query, request.clone()).await, expected);
    }
    assert_eq!(count_stored_secrets(&target), 0);
}
