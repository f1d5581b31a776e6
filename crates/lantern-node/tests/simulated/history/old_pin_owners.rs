//! Build `f51facf` drops the manifest's list of pin calls, and `4e462dd` shortens it.

use lantern_api::{RequestConditions, TenantOperation::*};
use serde_json::json;

use super::TestTenant;

/// Removes a pin with `first_key`, and creates it again. After an old owner, it repeats the removal
/// with the key "key", and counts the pins.
pub(super) async fn count_pins_after_late_removal(first_key: Option<&str>) -> usize {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.call_operation(PutSchema, json!({})).await;
    let send_removal = async |tenant: &TestTenant, key: Option<&str>| {
        let conditions =
            RequestConditions { idempotency_key: key.map(Into::into), ..Default::default() };
        let (removal, body) = (DeletePin { id: "nightly".into() }, json!({}));
        let reply =
            tenant.cluster.send_conditional_request(0, tenant.name, removal, &body, conditions);
        reply.await.unwrap().body["error"]["code"].take()
    };
    assert!(send_removal(&tenant, first_key).await.is_null());
    tenant.call_operation(CreatePin { id: "nightly".into() }, json!({})).await;
    tenant.restart_without_trailer(2).await;
    let code = send_removal(&tenant, Some("key")).await;
    assert!(code.is_null() || code == "request_expired", "{code}");
    tenant.call_operation(ListSnapshots, json!({})).await["snapshots"].as_array().unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn pin_call_does_not_run_again_after_an_owner_of_an_earlier_release() {
    assert_eq!(count_pins_after_late_removal(Some("key")).await, 1);
}
