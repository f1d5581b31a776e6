//! A restore can bring back runs that a `compact` has replaced.

use lantern_api::TenantOperation::*;
use serde_json::json;

use super::{
    TestTenant,
    reused_names::{ERASURE_SECONDS, OLD_ID},
};
use crate::harness::sleep_seconds;

const RETENTION_SECONDS: u64 = 4000;

/// Deletes a row, compacts, and undoes a later commit after `delay_seconds`. Returns whether the row
/// is erased by the deadline of the compaction.
async fn is_row_erased_after_restore(delay_seconds: u64, is_undelete: bool) -> bool {
    let tenant = TestTenant::start(RETENTION_SECONDS).await;
    // One dead row of these starts no merge.
    let ids = (0..2000).map(|index| format!("row-{index}")).chain([OLD_ID.to_owned()]);
    let upserts = Vec::from_iter(ids.map(|id| json!({"op": "upsert", "id": id, "fields": {}})));
    let commit = json!({"request_id": "load", "operations": upserts});
    let position = tenant.call_operation(Commit, commit).await["position"].as_u64().unwrap();
    // The restore adds a root with the run of that row.
    tenant.restore_position(position).await;
    let commit = json!({"request_id": "delete", "operations": [{"op": "delete", "id": OLD_ID}]});
    tenant.call_operation(Commit, commit).await;
    tenant.call_operation(Compact, json!({})).await;
    let position = tenant.upsert_row("a", "text").await;
    let expected = tenant.list_ids(json!({})).await;
    tenant.upsert_row("b", "text").await;
    sleep_seconds(delay_seconds).await;
    tenant.crash_node().await;
    if is_undelete {
        tenant.call_operation(Delete, json!({})).await;
    }
    tenant.restore_position(position).await;
    tenant.crash_node().await;
    sleep_seconds(RETENTION_SECONDS * 5 / 4 + ERASURE_SECONDS - delay_seconds).await;
    let is_erased = !tenant.is_stored(OLD_ID);
    assert_eq!(tenant.list_ids(json!({})).await, expected);
    tenant.cluster.kill_node(0);
    is_erased
}

#[lantern_virtual_time::test]
async fn compacted_row_is_erased_after_a_restore_to_a_later_position() {
    assert!(is_row_erased_after_restore(0, false).await);
    assert!(is_row_erased_after_restore(0, true).await);
}

#[lantern_virtual_time::test]
async fn late_restore_does_not_delay_the_erasure_of_a_compacted_row() {
    assert!(is_row_erased_after_restore(3000, false).await);
    assert!(is_row_erased_after_restore(3000, true).await);
}

/// Each restore reuses one run with other dead rows, and is followed by a deletion.
#[lantern_virtual_time::test]
async fn cleaning_of_successive_restores_changes_no_retained_state() {
    for order in [[3, 1, 2], [1, 3, 0], [2, 2, 3]] {
        let tenant = TestTenant::start(RETENTION_SECONDS).await;
        let upserts = (0..100).map(|index| json!({"op": "upsert", "id": index.to_string()}));
        let position = tenant.commit_operations(upserts).await;
        let mut positions = vec![tenant.restore_position(position).await];
        let delete_row = async |index: usize| {
            tenant.commit_operations([json!({"op": "delete", "id": index.to_string()})]).await
        };
        for index in 0..3 {
            positions.push(delete_row(index).await);
        }
        tenant.call_operation(Compact, json!({})).await;
        for (step, index) in order.into_iter().enumerate() {
            positions.push(tenant.restore_position(positions[index]).await);
            positions.push(delete_row(10 + step).await);
        }
        let list_states = async || {
            let reads =
                positions.iter().map(|position| tenant.list_ids(json!({"at_position": position})));
            futures::future::join_all(reads).await
        };
        let expected = list_states().await;
        assert!(expected.iter().all(|ids| ids.is_array()), "{expected:?}");
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(tenant.list_ids(json!({})).await, *expected.last().unwrap());
        tenant.crash_node().await;
        assert_eq!(list_states().await, expected, "{order:?}");
    }
}

#[lantern_virtual_time::test]
async fn tenant_whose_epochs_are_short_erases_on_time() {
    // In the last case, the first restore brings the compacted run back.
    for (period_seconds, is_crash, undoes_compaction) in
        [(60, false, false), (60, true, false), (25, false, true)]
    {
        let tenant = TestTenant::start(if undoes_compaction { 100 } else { 8 }).await;
        let ids = (0..2000).map(|index| format!("row-{index}")).chain([OLD_ID.to_owned()]);
        let position =
            tenant.commit_operations(ids.map(|id| json!({"op": "upsert", "id": id}))).await;
        tenant.restore_position(position).await;
        let mut position = tenant.commit_operations([json!({"op": "delete", "id": OLD_ID})]).await;
        tenant.call_operation(Compact, json!({})).await;
        if !undoes_compaction {
            position = tenant.upsert_row("a", "text").await;
            tenant
                .call_operation(CreatePin { id: "pin".into() }, json!({"ttl_seconds": 3600}))
                .await;
        }
        for _ in 0..(ERASURE_SECONDS + 125) / period_seconds {
            if is_crash {
                tenant.crash_node().await;
                tenant.call_operation(Describe, json!({})).await;
            } else {
                let new_position = tenant.restore_position(position).await;
                position = if undoes_compaction { new_position } else { position };
            }
            sleep_seconds(period_seconds - 1).await;
        }
        assert!(!tenant.is_stored(OLD_ID), "every {period_seconds} s, is_crash: {is_crash}");
    }
}
