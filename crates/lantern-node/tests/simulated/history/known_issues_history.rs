//! Promises of the history that do not hold. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::Describe;
use serde_json::json;

use super::{TestTenant, reused_names::OLD_ID};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: no object has the time of the deletion")]
async fn retention_of_an_inherited_history_starts_at_its_deletion_without_its_reminder() {
    let tenant = TestTenant::load_stopped_database("late_reuse", 4100).await;
    // A node of the earlier release has handled the due reminders.
    tenant.replace_objects("expiry/", None);
    tenant.remove_trailer().await;
    tenant.cluster.start_nodes([0]).await;
    tenant.call_operation(Describe, json!({})).await;
    sleep_seconds(900).await;
    let is_erased_on_time = !tenant.is_stored(OLD_ID);
    // The retention of 4,000 s ends after the reuse at the latest.
    sleep_seconds(3000).await;
    assert!(!tenant.is_stored(OLD_ID));
    assert!(is_erased_on_time, "known issue: no object has the time of the deletion");
}
