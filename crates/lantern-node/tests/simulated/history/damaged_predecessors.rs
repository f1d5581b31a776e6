//! The collection of a name whose earlier tenant is damaged.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{
    DAY_SECONDS, TestTenant,
    reused_names::{ERASURE_SECONDS, NEW_ID, OLD_ID},
};
use crate::harness::sleep_seconds;

#[tokio::test(start_paused = true)]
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

#[tokio::test(start_paused = true)]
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
