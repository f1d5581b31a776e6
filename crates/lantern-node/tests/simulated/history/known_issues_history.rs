//! Promises of the history that do not hold. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::*;
use lantern_bucket::FaultProfile;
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
#[should_panic(expected = "known issue: a pin created during a purge keeps the purged run")]
async fn purge_erases_a_row_although_a_pin_is_created_during_its_merge() {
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
    let create_pin = async |id: &str| {
        sleep_seconds(1).await;
        tenant
            .call_operation(CreatePin { id: id.into() }, json!({"ttl_seconds": DAY_SECONDS}))
            .await
    };
    tokio::join!(tenant.call_operation(Purge, json!({})), create_pin("concurrent"));
    create_pin("later").await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(
        !tenant.is_stored(OLD_ID),
        "known issue: a pin created during a purge keeps the purged run"
    );
}
