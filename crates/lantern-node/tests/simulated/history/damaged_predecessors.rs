//! The collection of a name whose earlier tenant is damaged.

use lantern_api::TenantOperation::*;
use lantern_log::{
    format::{decode_manifest, encode_manifest},
    get_manifest_key,
};
use serde_json::json;

use super::{
    DAY_SECONDS, TestTenant,
    restores::start_with_replaced_run,
    reused_names::{ERASURE_SECONDS, NEW_ID, OLD_ID},
};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
async fn deleted_tenant_is_erased_although_its_predecessor_is_damaged() {
    let is_erased = async |is_damaged| {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        tenant.reuse_name().await;
        if is_damaged {
            tenant.replace_objects("runs/", None);
        }
        tenant.upsert_row(NEW_ID, "new").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        sleep_seconds(ERASURE_SECONDS).await;
        !tenant.is_stored(NEW_ID)
    };
    assert!(is_erased(false).await);
    assert!(is_erased(true).await, "a damaged predecessor stops the collection");
}

#[lantern_virtual_time::test]
async fn predecessor_can_be_repaired_after_the_erasure_of_its_successor() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.upsert_row(OLD_ID, "old").await;
    // This gives the history a root with a run.
    let position = tenant.restore_position(1).await;
    tenant.recreate().await;
    let keys = tenant.cluster.store.inspect_keys("runs/");
    let history_key = keys.iter().find(|key| key.contains("-last")).unwrap();
    let originals = tenant.replace_objects(history_key, Some("damaged".into()));
    tenant.upsert_row(NEW_ID, "new").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(NEW_ID));
    tenant.write_objects(originals);
    tenant.crash_node().await;
    assert_eq!(tenant.list_copied_ids(true, json!({"position": position})).await, json!([OLD_ID]));
}

#[lantern_virtual_time::test]
async fn deleted_tenant_is_erased_although_its_predecessor_of_version_5_is_damaged() {
    let is_erased = async |is_damaged| {
        let tenant = TestTenant::start_at_version(5).await;
        tenant.reuse_name().await;
        if is_damaged {
            tenant.replace_objects("runs/", None);
        }
        tenant.upsert_row(NEW_ID, "new").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        sleep_seconds(ERASURE_SECONDS).await;
        !tenant.is_stored(NEW_ID)
    };
    assert!(is_erased(false).await);
    assert!(is_erased(true).await, "a damaged predecessor of version 5 retains its successor");
}

fn find_history_key(tenant: &TestTenant) -> String {
    tenant
        .cluster
        .store
        .inspect_keys("runs/")
        .into_iter()
        .find(|key| key.contains("-last"))
        .unwrap()
}

/// Gives the predecessor of the released `tenant` a key without a last epoch, and returns that key.
fn remove_last_epoch(tenant: &TestTenant) -> String {
    let (store, name) = (&tenant.cluster.store, tenant.name.parse().unwrap());
    let (key, content) = tenant.replace_objects(&find_history_key(tenant), None).remove(0);
    let key = key.replace("-last", "-0000");
    store.overwrite_object(&key, content);
    let object = store.inspect_object(&get_manifest_key(&name)).unwrap();
    let mut manifest = decode_manifest(&name, &object).unwrap();
    let mut state = manifest.checkpoint_state.to_vec();
    let offset = state.windows(5).position(|window| window == b"-last").unwrap();
    state[offset..][..5].copy_from_slice(b"-0000");
    manifest.checkpoint_state = state.into();
    store.overwrite_object(&get_manifest_key(&name), Some(encode_manifest(&manifest)));
    key
}

/// Purges a tenant whose predecessor has a key without a last epoch, as `4e462dd` writes it. That
/// is damaged before or after a node has opened the tenant. Returns whether the tenant's row is erased.
async fn is_successor_of_old_key_erased(is_damaged_early: bool) -> bool {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.reuse_name().await;
    tenant.upsert_row(NEW_ID, "new").await;
    tenant.cluster.drain_and_stop_node(0).await;
    let key = remove_last_epoch(&tenant);
    if is_damaged_early {
        tenant.replace_objects(&key, None);
    }
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!([NEW_ID]));
    sleep_seconds(300).await;
    if !is_damaged_early {
        assert_eq!(tenant.list_copied_ids(true, json!({"position": 1})).await, json!([OLD_ID]));
        tenant.replace_objects(&find_history_key(&tenant), None);
    }
    tenant.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    !tenant.is_stored(NEW_ID)
}

#[lantern_virtual_time::test]
async fn deleted_tenant_is_erased_although_a_predecessor_of_an_earlier_release_is_damaged() {
    assert!(is_successor_of_old_key_erased(false).await);
}

#[lantern_virtual_time::test]
async fn last_state_of_a_predecessor_needs_no_older_root() {
    let (tenant, _, key) = start_with_replaced_run().await;
    let position = tenant.upsert_row("c", "text").await;
    tenant.replace_objects(&key, None);
    tenant.recreate().await;
    tenant.crash_node().await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(
        tenant.list_copied_ids(true, json!({"position": position})).await,
        json!(["b", "c"])
    );
}

#[lantern_virtual_time::test]
async fn deleted_tenant_is_erased_although_its_predecessor_was_damaged_before_the_upgrade() {
    assert!(is_successor_of_old_key_erased(true).await);
}

#[lantern_virtual_time::test]
async fn separated_predecessor_without_a_last_epoch_can_be_repaired_after_an_erasure() {
    assert!(erase_successor_and_repair_predecessor(0, 0).await);
}

#[lantern_virtual_time::test]
async fn undeleted_tenant_is_erased_although_its_predecessor_was_damaged_before_the_upgrade() {
    assert!(erase_successor_and_repair_predecessor(0, 1).await);
    assert!(erase_successor_and_repair_predecessor(0, 2).await);
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: an earlier release records no replaced incarnation")]
async fn tenant_that_an_earlier_release_undeleted_is_erased_beside_a_damaged_predecessor() {
    let is_erased = erase_successor_and_repair_predecessor(1, 0).await;
    assert!(is_erased, "known issue: an earlier release records no replaced incarnation");
}

async fn delete_and_restore(tenant: &TestTenant, request_id_prefix: &str, count: usize) {
    for index in 0..count {
        tenant.call_operation(Delete, json!({})).await;
        let request_id = format!("{request_id_prefix}-{index}");
        tenant.call_operation(Restore, json!({"request_id": request_id})).await;
    }
}

/// The counts are those before and after the upgrade. Returns whether the later tenant's row was
/// erased before the repair.
async fn erase_successor_and_repair_predecessor(
    old_undelete_count: usize,
    new_undelete_count: usize,
) -> bool {
    // Both tenants have runs, archives, roots and pages.
    let tenant = TestTenant::upgrade_fixture("restored_tenants", 66).await;
    let old_positions = (1..80).step_by(2);
    sleep_seconds(700).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    sleep_seconds(30).await;
    delete_and_restore(&tenant, "old", old_undelete_count).await;
    tenant.cluster.drain_and_stop_node(0).await;
    let originals = tenant.replace_objects(&remove_last_epoch(&tenant), Some("damaged".into()));
    tenant.cluster.start_nodes([0]).await;
    delete_and_restore(&tenant, "new", new_undelete_count).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    let is_erased = !tenant.is_stored(NEW_ID);
    tenant.write_objects(originals);
    tenant.crash_node().await;
    for position in old_positions {
        let ids = tenant.list_copied_ids(true, json!({"position": position})).await;
        assert_eq!(ids, json!([OLD_ID]), "position {position}");
    }
    is_erased
}
