//! Objects that are left over. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::*;
use serde_json::{Value, json};

use super::TestTenant;
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: a damaged batch keeps the later segments of its stream")]
async fn damaged_batch_keeps_no_segment_of_another_tenant() {
    const DAMAGED_ID: &str = "h3Jd8Np5Cs1Yf6Ue";
    const ERASED_ID: &str = "q7Zk2Vx9Lm4Rt8Wb";
    let is_erased = async |is_damaged: bool| {
        let tenant = TestTenant::start(0).await;
        let (neighbour, store) = (tenant.with_name("neighbour"), &tenant.cluster.store);
        neighbour.call_operation(PutSchema, json!({})).await;
        for id in ["first", DAMAGED_ID, "last"] {
            neighbour.upsert_row(id, "text").await;
        }
        tenant.upsert_row(ERASED_ID, "text").await;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        tenant.cluster.kill_node(0);
        for key in store.inspect_keys("streams/") {
            let mut object = store.inspect_object(&key).unwrap().to_vec();
            let mut windows = object.windows(DAMAGED_ID.len());
            if let Some(offset) = windows.position(|window| window == DAMAGED_ID.as_bytes()) {
                object[offset] ^= u8::from(is_damaged);
                store.overwrite_object(&key, Some(object.into()));
            }
        }
        tenant.cluster.start_nodes([0]).await;
        assert_eq!(neighbour.get_error_code(Describe, json!({})).await == "corruption", is_damaged);
        sleep_seconds(900).await;
        !tenant.is_stored(ERASED_ID)
    };
    assert!(is_erased(false).await);
    assert!(
        is_erased(true).await,
        "known issue: a damaged batch keeps the later segments of its stream"
    );
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: a run of an earlier database counts as a lost manifest")]
async fn late_run_of_an_emptied_prefix_leaves_its_name_usable() {
    let get_creation_error = async |is_run_late| {
        let tenant = TestTenant::start(0).await;
        tenant.upsert_row("row", "text").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        tenant.cluster.kill_node(0);
        sleep_seconds(10).await;
        let runs = tenant.replace_objects("runs/", None);
        tenant.replace_objects("", None);
        tenant.cluster.start_nodes([0]).await;
        if is_run_late {
            tenant.write_objects(runs);
        }
        tenant.get_error_code(PutSchema, json!({})).await
    };
    assert_eq!(get_creation_error(false).await, Value::Null);
    assert_eq!(
        get_creation_error(true).await,
        Value::Null,
        "known issue: a run of an earlier database counts as a lost manifest"
    );
}
