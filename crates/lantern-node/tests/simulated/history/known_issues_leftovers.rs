//! Objects that are left over. Each test is expected to fail at its last assertion.

use lantern_api::TenantOperation::*;
use serde_json::{Value, json};

use super::TestTenant;
use crate::harness::sleep_seconds;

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
    let code = get_creation_error(true).await;
    assert_ne!(
        code, "corruption",
        "known issue: a run of an earlier database counts as a lost manifest"
    );
    assert_eq!(code, Value::Null);
}
