//! A change takes effect whole or not at all, whatever happens to its connection or its owner.

use std::time::Duration;

use lantern_api::TenantOperation::{self, *};
use lantern_node::NodeRequest;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{
    DAY_SECONDS, TestTenant,
    reused_names::{ERASURE_SECONDS, OLD_ID},
};
use crate::harness::{TestNode, sleep_seconds};

impl TestTenant {
    /// Sends an operator's request, and drops its future after `timeout_ms`, as a disconnect does.
    async fn send_and_disconnect(&self, operation: TenantOperation, body: Value, timeout_ms: u64) {
        let TestNode { node, process, .. } = self.cluster.get_node(0);
        let mut request =
            NodeRequest::new(self.name.parse().unwrap(), operation, body.to_string().into());
        request.conditions.is_operator = true;
        let send = async move {
            let _ = timeout(Duration::from_millis(timeout_ms), node.handle_request(request)).await;
        };
        process.get_runtime().spawn(send).await;
    }
}

#[lantern_virtual_time::test]
async fn reported_retention_has_a_history_after_a_disconnect_or_a_crash() {
    for crashes in [false, true] {
        let mut saved_count = 0;
        for timeout_ms in (10..300).step_by(20) {
            let tenant = TestTenant::start(0).await;
            let settings = json!({"retention_seconds": DAY_SECONDS});
            tenant.send_and_disconnect(PutSettings, settings, timeout_ms).await;
            if crashes {
                tenant.crash_node().await;
            }
            if tenant.call_operation(GetSettings, json!({})).await["retention_seconds"] != 0 {
                saved_count += 1;
                let position = tenant.upsert_row("a", "text").await;
                tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
                let ids = tenant.list_ids(json!({"at_position": position})).await;
                assert_eq!(ids, json!(["a"]), "after {timeout_ms} ms, crashes: {crashes}");
            }
            tenant.cluster.kill_node(0);
        }
        assert!(saved_count > 0);
    }
}

#[lantern_virtual_time::test]
async fn failed_purge_keeps_the_predecessor_and_is_not_refused_after_its_record() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let position = tenant.upsert_row(OLD_ID, "old").await;
    tenant.recreate().await;
    tenant.upsert_row("a", "text").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    let originals = tenant.replace_objects("runs/", None);
    tenant.crash_node().await;
    let error = tenant.send_as(true, Purge, json!({})).await["error"].take();

    tenant.write_objects(originals);
    tenant.call_operation(Checkpoint, json!({})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(tenant.list_copied_ids(true, json!({"position": position})).await, json!([OLD_ID]));
    assert_eq!([&error["code"], &error["outcome"]], ["corruption", "unknown"]);
}

#[lantern_virtual_time::test]
async fn purge_of_a_tombstone_erases_all_or_nothing_after_a_disconnect() {
    let mut purged_count = 0;
    for timeout_ms in (10..400).step_by(20) {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        tenant.upsert_row(OLD_ID, "old").await;
        tenant.call_operation(Delete, json!({})).await;
        sleep_seconds(ERASURE_SECONDS).await;
        tenant.send_and_disconnect(Delete, json!({"purge": true}), timeout_ms).await;
        sleep_seconds(ERASURE_SECONDS).await;
        // Any request for the name would start the collection, so the bucket is inspected first.
        let is_stored = tenant.is_stored(OLD_ID);
        let error_code = tenant.get_error_code(Restore, json!({"request_id": "undelete"})).await;
        assert_eq!(is_stored, error_code.is_null(), "after {timeout_ms} ms");
        purged_count += usize::from(!is_stored);
        tenant.cluster.kill_node(0);
    }
    assert!(purged_count > 0);
}

#[lantern_virtual_time::test]
async fn purge_erases_a_history_that_started_during_it_and_its_late_copy_does_not() {
    for delay_ms in (0..400).step_by(20) {
        let mut tenant = TestTenant::start(0).await;
        // As in a large tenant, only the merge after the first checkpoint rewrites the run.
        tenant.cluster.options.tenant.max_inline_merge_bytes = 0;
        tenant.crash_node().await;
        tenant.upsert_row(OLD_ID, "purged").await;
        tenant
            .commit_operations(
                (0..100).map(|id| json!({"op": "upsert", "id": id.to_string(), "fields": {}})),
            )
            .await;
        tenant.call_operation(Compact, json!({})).await;
        let filter = json!({"text": {"$eq": "purged"}});
        tenant.commit_operations([json!({"op": "delete_where", "filter": filter})]).await;
        let old_keys = tenant.cluster.store.inspect_keys("runs/");
        let (purge, conditions) = ((Purge, json!({})), tenant.look_up_generation().await);
        let (reply, _) = tokio::join!(tenant.send_change(&purge, &conditions), async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            tenant.call_operation(PutSettings, json!({"retention_seconds": DAY_SECONDS})).await
        });
        assert!(reply["error"].is_null(), "{reply}");
        sleep_seconds(ERASURE_SECONDS).await;
        for key in old_keys {
            assert!(tenant.cluster.store.inspect_object(&key).is_none(), "after {delay_ms} ms");
        }

        let position = tenant.upsert_row("a", "text").await;
        tenant.upsert_row("b", "text").await;
        assert!(tenant.send_change(&purge, &conditions).await["error"].is_null());
        assert!(tenant.list_ids(json!({"at_position": position})).await.is_array());
        tenant.cluster.kill_node(0);
    }
}
