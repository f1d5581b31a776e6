//! No pin keeps the rows that a purge erases.

use std::time::Duration;

use lantern_api::{TenantGeneration, TenantOperation::*};
use lantern_bucket::FaultProfile;
use serde_json::json;

use super::{
    DAY_SECONDS, TestTenant,
    reused_names::{ERASURE_SECONDS, OLD_ID},
};
use crate::harness::sleep_seconds;

async fn start_with_deleted_row() -> TestTenant {
    let tenant = TestTenant::start(0).await;
    tenant.commit_operations([json!({"op": "upsert", "id": OLD_ID})]).await;
    for index in 0..100 {
        let words = (0..500).map(|_| format!("{:x}", tenant.cluster.runtime.random_u128()));
        tenant.upsert_row(&index.to_string(), &words.collect::<String>()).await;
    }
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.commit_operations([json!({"op": "delete", "id": OLD_ID})]).await;
    assert!(tenant.is_stored(OLD_ID));
    // A merge of these rows now takes several seconds.
    let profile = FaultProfile { bytes_per_second: 300e3, ..FaultProfile::STANDARD };
    tenant.cluster.store.set_profile(profile);
    tenant
}

#[lantern_virtual_time::test]
async fn purge_erases_a_row_although_a_pin_is_created_during_its_merge() {
    let tenant = start_with_deleted_row().await;
    let create_pin = async |id: &str| {
        sleep_seconds(1).await;
        tenant
            .call_operation(CreatePin { id: id.into() }, json!({"ttl_seconds": DAY_SECONDS}))
            .await
    };
    let (_, pin) = tokio::join!(tenant.call_operation(Purge, json!({})), create_pin("concurrent"));
    create_pin("later").await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(OLD_ID), "a pin created during a purge keeps the purged run");
    assert_eq!(tenant.call_operation(ListSnapshots, json!({})).await["snapshots"][0], pin);
}

#[lantern_virtual_time::test]
async fn retry_of_an_interrupted_purge_ends_the_pins_created_meanwhile() {
    let tenant = start_with_deleted_row().await;
    let (generation, body) = (tenant.call_operation(GetGeneration, json!({})).await, json!({}));
    let send_purge = || {
        let generation: TenantGeneration = serde_json::from_value(generation.clone()).unwrap();
        tenant.cluster.send_conditional_request(0, tenant.name, Purge, &body, generation.into())
    };
    assert!(tokio::time::timeout(Duration::from_secs(2), send_purge()).await.is_err());
    tenant.crash_node().await;
    let pin = json!({"ttl_seconds": DAY_SECONDS});
    tenant.call_operation(CreatePin { id: "pin".into() }, pin).await;
    assert_eq!(send_purge().await.unwrap().status, 200);
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(OLD_ID));
}

#[lantern_virtual_time::test]
async fn purge_keeps_the_pins_if_the_present_run_is_missing() {
    let tenant = TestTenant::start(0).await;
    let position = tenant.upsert_row("a", "text").await;
    tenant
        .call_operation(CreatePin { id: "pin".into() }, json!({"ttl_seconds": DAY_SECONDS}))
        .await;
    let pinned_keys = tenant.cluster.store.inspect_keys("runs/");
    tenant.upsert_row("b", "text").await;
    tenant.call_operation(Compact, json!({})).await;
    for key in tenant.cluster.store.inspect_keys("runs/") {
        if !pinned_keys.contains(&key) {
            tenant.replace_objects(&key, None);
        }
    }
    assert_eq!(tenant.send_request(Purge, json!({})).await["error"]["code"], "corruption");
    sleep_seconds(ERASURE_SECONDS).await;
    tenant.restore_position(position).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

/// A second read would hold the checkpoint's lock.
#[lantern_virtual_time::test]
async fn purge_reads_a_damaged_present_run_only_once() {
    let tenant = TestTenant::start(0).await;
    let (store, runtime) = (&tenant.cluster.store, &tenant.cluster.runtime);
    let text: String = (0..20_000).map(|_| format!("{:016x}", runtime.random_u64())).collect();
    tenant.upsert_row("a", &text).await;
    tenant.call_operation(Compact, json!({})).await;
    tenant.call_operation(CreatePin { id: "pin".into() }, json!({})).await;
    sleep_seconds(300).await;
    let get_size = |key: &String| store.inspect_object(key).unwrap().len();
    let key = store.inspect_keys("runs/").into_iter().max_by_key(get_size).unwrap();
    let (run_bytes, start_bytes) = (get_size(&key), store.get_statistics().bytes_out);
    store.overwrite_object(&key, Some(vec![0; run_bytes].into()));
    assert_eq!(tenant.get_error_code(Purge, json!({})).await, "corruption");
    assert_eq!((store.get_statistics().bytes_out - start_bytes) / run_bytes as u64, 1);
}
