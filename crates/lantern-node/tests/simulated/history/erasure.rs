//! History leaves the bucket when it expires or is purged.

use std::time::Duration;

use lantern_api::{TenantGeneration, TenantOperation::*};
use lantern_bucket::FaultProfile;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

/// An id, because no stored format compresses a single one.
const SECRET_ID: &str = "q7Zk2Vx9Lm4Rt8Wb";
const ERASURE_SECONDS: u64 = 900;

async fn create_tenant_with_secret(retention_seconds: u64) -> TestTenant {
    let tenant = TestTenant::start(retention_seconds).await;
    for operation in ["upsert", "delete"] {
        tenant.call_operation(Commit, json!({"request_id": operation, "operations": [{"op": operation, "id": SECRET_ID}]})).await;
        tenant.call_operation(Checkpoint, json!({})).await;
        // This makes the checkpoint a root.
        let position = tenant.call_operation(Describe, json!({})).await["position"].take();
        tenant
            .call_operation(
                Restore,
                json!({"request_id": position.to_string(), "position": position}),
            )
            .await;
    }
    tenant.upsert_row("a", "kept").await;
    tenant
}

#[lantern_virtual_time::test]
async fn history_expires_without_requests_for_idle_and_for_deleted_tenants() {
    const RETENTION_SECONDS: u64 = 4000;
    for (operation, expected_ids) in [(Compact, json!(["a"])), (Delete, json!("tenant_not_found"))]
    {
        let tenant = create_tenant_with_secret(RETENTION_SECONDS).await;
        tenant.call_operation(operation, json!({})).await;
        tenant.crash_node().await;
        sleep_seconds(RETENTION_SECONDS / 2).await;
        let read_manifest = || tenant.cluster.store.inspect_object("tenants/tenant/manifest");
        let idle_manifest = read_manifest();
        sleep_seconds(RETENTION_SECONDS / 2 - 60).await;
        assert_eq!(read_manifest(), idle_manifest);
        assert!(tenant.is_stored(SECRET_ID));
        sleep_seconds(60 + RETENTION_SECONDS / 4 + ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(SECRET_ID));
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(tenant.cluster.store.inspect_keys("expiry/"), Vec::<String>::new());
        assert_eq!(tenant.list_ids(json!({})).await, expected_ids);
    }
}

#[lantern_virtual_time::test]
async fn history_expires_although_a_node_with_a_fast_clock_handles_its_reminder() {
    const RETENTION_SECONDS: u64 = 480;
    // The names decide which node owns the tenant, and which one handles the reminders.
    for (name, fast_node_index) in [("a", 0), ("a", 1), ("b", 0), ("b", 1), ("c", 0), ("c", 1)] {
        let tenant = TestTenant::start(RETENTION_SECONDS).await.with_name(name);
        tenant.cluster.start_nodes([1]).await;
        let fast_time = tenant.cluster.runtime.get_unix_time() + Duration::from_secs(600);
        tenant.cluster.get_node(fast_node_index).process.set_unix_time(fast_time);
        // A node takes the jump for a pause, and refuses requests for a moment.
        sleep_seconds(5).await;
        tenant.call_operation(PutSchema, json!({})).await;
        for operation in ["upsert", "delete"] {
            tenant.commit_operations([json!({"op": operation, "id": SECRET_ID})]).await;
        }
        tenant.call_operation(Compact, json!({})).await;
        assert!(tenant.is_stored(SECRET_ID));
        sleep_seconds(600 + RETENTION_SECONDS + RETENTION_SECONDS / 4 + ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(SECRET_ID), "tenant {name}, node{fast_node_index}");
    }
}

#[lantern_virtual_time::test]
async fn purge_erases_history_and_pins_but_its_late_copy_nothing_newer() {
    let tenant = create_tenant_with_secret(DAY_SECONDS).await;
    tenant.call_operation(CreatePin { id: "old".into() }, json!({})).await;
    assert_eq!(tenant.list_ids(json!({"at_position": 2})).await, json!([SECRET_ID]));
    let holders = tenant.call_operation(Compact, json!({})).await["retained_by"].take();
    assert!(
        holders
            .as_array()
            .unwrap()
            .contains(&json!({"type": "history", "retention_seconds": DAY_SECONDS}))
    );
    let generation: TenantGeneration =
        serde_json::from_value(tenant.call_operation(GetGeneration, json!({})).await).unwrap();
    let purge = async || {
        let reply = tenant
            .cluster
            .send_conditional_request(0, "tenant", Purge, &json!({}), generation.into())
            .await;
        assert_eq!(reply.unwrap().status, 200);
    };
    purge().await;
    assert_eq!(tenant.list_ids(json!({"at_position": 2})).await, "snapshot_expired");
    let position = tenant.upsert_row("b", "kept").await;
    tenant.upsert_row("c", "kept").await;
    purge().await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(SECRET_ID));
    assert_eq!(tenant.list_ids(json!({"at_position": position})).await, json!(["a", "b"]));
}

/// The first purge starts its history at a checkpoint that the second has not compacted yet.
#[lantern_virtual_time::test]
async fn purge_erases_a_row_that_was_deleted_during_another_purge() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let commit_operation = async |operation| {
        let operations = json!([{"op": operation, "id": SECRET_ID}]);
        let commit = json!({"request_id": operation, "operations": operations});
        tenant.call_operation(Commit, commit).await
    };
    commit_operation("upsert").await;
    for index in 0..100 {
        let words = (0..500).map(|_| format!("{:x}", tenant.cluster.runtime.random_u128()));
        tenant.upsert_row(&index.to_string(), &words.collect::<String>()).await;
    }
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.upsert_row("a", "kept").await;
    // A merge of these rows now takes several seconds.
    let profile = FaultProfile { bytes_per_second: 300e3, ..FaultProfile::STANDARD };
    tenant.cluster.store.set_profile(profile);

    let delete_and_purge = async {
        sleep_seconds(1).await;
        commit_operation("delete").await;
        tenant.call_operation(Purge, json!({})).await
    };
    let write_checkpoint = async {
        sleep_seconds(2).await;
        tenant.call_operation(Checkpoint, json!({})).await
    };
    tokio::join!(tenant.call_operation(Purge, json!({})), delete_and_purge, write_checkpoint);
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(SECRET_ID));
}

#[lantern_virtual_time::test]
async fn purging_deletion_is_final_also_for_a_deleted_tenant() {
    for first_operation in [Describe, Delete] {
        let tenant = create_tenant_with_secret(DAY_SECONDS).await;
        tenant.call_operation(first_operation, json!({})).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        assert_eq!(
            tenant.get_error_code(Restore, json!({"request_id": "undelete"})).await,
            "tenant_not_found"
        );
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(SECRET_ID));
        assert_eq!(tenant.cluster.store.inspect_keys("runs/"), Vec::<String>::new());
    }
}

#[lantern_virtual_time::test]
async fn retention_of_zero_erases_the_history_although_the_owner_leaves() {
    let tenant = create_tenant_with_secret(DAY_SECONDS).await;
    tenant.call_operation(Compact, json!({})).await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": 0})).await;
    tenant.cluster.drain_and_stop_node(0).await;
    tenant.cluster.start_nodes([0]).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(SECRET_ID));
    assert_eq!(
        tenant.call_operation(PutSettings, json!({"retention_seconds": null})).await["retention_seconds"],
        DAY_SECONDS
    );
}

#[lantern_virtual_time::test]
async fn usage_has_the_bytes_of_the_history_until_that_expires() {
    let tenant = TestTenant::start(4000).await;
    let read_history_bytes = async || {
        let (usage, store) =
            (tenant.call_operation(GetUsage, json!({})).await, &tenant.cluster.store);
        let [stored_bytes, history_bytes] =
            ["stored_bytes", "history_bytes"].map(|key| usage[key].as_u64().unwrap());
        let objects =
            store.inspect_keys("runs/").into_iter().flat_map(|key| store.inspect_object(&key));
        let bucket_bytes: u64 = objects.map(|object| object.len() as u64).sum();
        assert_eq!(stored_bytes + history_bytes, bucket_bytes);
        history_bytes
    };
    for id in ["a", "b", "c"] {
        tenant.upsert_row(id, &"x".repeat(100_000)).await;
        tenant.call_operation(Compact, json!({})).await;
        // Runs that no root names are deleted by then, but no listing has started.
        sleep_seconds(100).await;
        let history_bytes = read_history_bytes().await;
        tenant.crash_node().await;
        assert_eq!(read_history_bytes().await, history_bytes);
        // The checkpoint becomes a root.
        sleep_seconds(1200).await;
    }
    assert!(read_history_bytes().await > 300_000);
    sleep_seconds(8000).await;
    assert!(read_history_bytes().await < 1000);
}

#[lantern_virtual_time::test]
async fn purged_row_is_erased_after_a_crash_at_the_release_of_its_idle_tenant() {
    let mut tenant = TestTenant::start(0).await;
    tenant.commit_operations([json!({"op": "upsert", "id": SECRET_ID})]).await;
    // Unlike a restore, this makes a root without a reminder that opens the tenant again.
    tenant.call_operation(PutSettings, json!({"retention_seconds": DAY_SECONDS})).await;
    tenant.commit_operations([json!({"op": "delete", "id": SECRET_ID})]).await;
    tenant.call_operation(Purge, json!({})).await;
    // The release must not precede the DELETE, however long that is queued.
    tenant.cluster.options.tenant.deletion_interval = std::time::Duration::from_secs(60);
    tenant.crash_node().await;
    tenant.call_operation(Describe, json!({})).await;
    assert!(tenant.is_stored(SECRET_ID));
    let is_released = || {
        let object = tenant.cluster.store.inspect_object("tenants/tenant/manifest").unwrap();
        let manifest = lantern_log::format::decode_manifest(&tenant.name.parse().unwrap(), &object);
        manifest.unwrap().state == lantern_log::ManifestState::Released
    };
    for _ in (0..ERASURE_SECONDS).take_while(|_| !is_released()) {
        sleep_seconds(1).await;
    }
    assert!(is_released());
    tenant.crash_node().await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(SECRET_ID));
}

#[lantern_virtual_time::test]
async fn purged_row_is_erased_in_time_despite_two_restarts() {
    for interval_seconds in [150, 250, 400, 450] {
        let tenant = create_tenant_with_secret(DAY_SECONDS).await;
        tenant.call_operation(Purge, json!({})).await;
        for seconds in [100, interval_seconds] {
            sleep_seconds(seconds).await;
            tenant.cluster.drain_and_stop_node(0).await;
            tenant.cluster.start_nodes([0]).await;
        }
        sleep_seconds(ERASURE_SECONDS - 100 - interval_seconds).await;
        assert!(!tenant.is_stored(SECRET_ID), "restarts {interval_seconds} s apart");
    }
}

#[lantern_virtual_time::test]
async fn deletion_does_not_delay_the_erasure_of_replaced_data() {
    const RETENTION_SECONDS: u64 = 8000;
    for operations in [&[Delete][..], &[Delete, PutSchema], &[Delete, PutSchema, Delete]] {
        let tenant = create_tenant_with_secret(RETENTION_SECONDS).await;
        tenant.call_operation(Compact, json!({})).await;
        sleep_seconds(RETENTION_SECONDS - 1000).await;
        let position = tenant.upsert_row("b", "kept").await;
        tenant.upsert_row("c", "kept").await;
        for operation in operations {
            tenant.call_operation(operation.clone(), json!({})).await;
        }
        tenant.crash_node().await;
        assert!(tenant.is_stored(SECRET_ID));
        sleep_seconds(1000 + RETENTION_SECONDS / 4 + ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(SECRET_ID), "{operations:?}");

        // The later states stay for their own retention.
        sleep_seconds(RETENTION_SECONDS / 2).await;
        let request = json!({"position": position});
        assert_eq!(tenant.list_copied_ids(true, request).await, json!(["a", "b"]));
        if operations.len() == 1 {
            tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
            assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b", "c"]));
        }
    }
}
