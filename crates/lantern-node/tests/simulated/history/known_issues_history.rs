//! Promises of the history that do not hold. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{
    TestTenant,
    reused_names::{ERASURE_SECONDS, NEW_ID, OLD_ID},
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
#[should_panic(expected = "known issue: a damaged predecessor of version 3 retains its successor")]
async fn deleted_tenant_is_erased_although_its_predecessor_of_version_3_is_damaged() {
    let is_erased = async |is_damaged| {
        let tenant = TestTenant::start_at_version(3).await;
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
    assert!(
        is_erased(true).await,
        "known issue: a damaged predecessor of version 3 retains its successor"
    );
}
