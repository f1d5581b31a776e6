//! Only the holders that `compact` lists keep the runs that it has replaced.

use lantern_api::TenantOperation::*;
use lantern_scheduler::{MemoryUse, TenantKey};
use serde_json::{Value, json};

use super::TestTenant;
use crate::harness::sleep_seconds;

/// An id, because no stored format compresses a single one.
const SECRET_ID: &str = "q7Zk2Vx9Lm4Rt8Wb";
const ROW_COUNT: usize = 100;

/// Returns a tenant whose run has the deleted row [`SECRET_ID`], which starts no merge.
async fn create_tenant_with_dead_row() -> TestTenant {
    let tenant = TestTenant::start(0).await;
    let ids = (100..100 + ROW_COUNT).map(|index| index.to_string()).chain([SECRET_ID.into()]);
    let upserts = ids.map(|id| json!({"op": "upsert", "id": id, "fields": {"vector": [1, 2]}}));
    tenant.commit_operations(upserts).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.commit_operations([json!({"op": "delete", "id": SECRET_ID})]).await;
    tenant
}

/// Returns the first page of a scan and of a search.
pub(super) fn list_first_pages() -> [Value; 2] {
    let vector = json!({"field": "vector", "value": [1, 2]});
    [json!({"type": "scan", "limit": 1}), json!({"type": "search", "vector": vector, "offset": 0})]
        .map(|query| json!({"queries": [query]}))
}

#[lantern_virtual_time::test]
async fn first_pages_after_a_compaction_keep_no_replaced_run_and_end_no_earlier_cursor() {
    for request in list_first_pages() {
        let tenant = create_tenant_with_dead_row().await;
        let reply = tenant.call_operation(Query, request.clone()).await;
        let mut next_page = request.clone();
        match &reply["results"][0]["next_cursor"] {
            Value::Null => {
                next_page["at_position"] = reply["position"].clone();
                next_page["queries"][0]["offset"] = 10.into();
            }
            cursor => next_page["queries"][0]["cursor"] = cursor.clone(),
        }
        let expected_page = tenant.call_operation(Query, next_page.clone()).await;
        let holders = tenant.call_operation(Compact, json!({})).await["retained_by"].take();
        assert_eq!(holders[0]["type"], "cursor");
        for _ in 0..3 {
            tenant.call_operation(Query, request.clone()).await;
            sleep_seconds(300).await;
        }
        assert!(!tenant.is_stored(SECRET_ID), "{request}");
        assert_eq!(tenant.call_operation(Query, next_page).await, expected_page);
    }
}

#[lantern_virtual_time::test]
async fn pin_after_a_compaction_keeps_no_replaced_run() {
    for has_takeover in [false, true] {
        let tenant = create_tenant_with_dead_row().await;
        let create_pin = async |id: &str| {
            let request = json!({"ttl_seconds": 86_400});
            tenant.call_operation(CreatePin { id: id.into() }, request).await["position"].take()
        };
        let old_position = create_pin("old").await;
        tenant.call_operation(Compact, json!({})).await;
        if has_takeover {
            tenant.crash_node().await;
        }
        let new_position = create_pin("new").await;
        assert_eq!(create_pin("newest").await, new_position);
        let rows = tenant.scan_rows(json!({"at_position": old_position})).await;
        assert_eq!(rows.as_array().unwrap().len(), ROW_COUNT);
        tenant.call_operation(DeletePin { id: "old".into() }, json!({})).await;
        sleep_seconds(900).await;
        assert!(!tenant.is_stored(SECRET_ID), "takeover: {has_takeover}");
        assert_eq!(tenant.scan_rows(json!({"at_position": new_position})).await, rows);
    }
}

#[lantern_virtual_time::test]
async fn pin_beyond_the_limit_shares_no_snapshot_from_before_a_compaction() {
    let mut tenant = create_tenant_with_dead_row().await;
    tenant.cluster.options.tenant.max_pin_count = 1;
    tenant.crash_node().await;
    tenant.call_operation(CreatePin { id: "old".into() }, json!({})).await;
    tenant.call_operation(Compact, json!({})).await;
    let error_code = tenant.get_error_code(CreatePin { id: "new".into() }, json!({})).await;
    assert_eq!(error_code, "limit_exceeded");
}

#[lantern_virtual_time::test]
async fn compaction_lists_the_holders_that_start_while_it_runs() {
    let [scan, search] = list_first_pages();
    let pin = (CreatePin { id: "pin".into() }, json!({}));
    for ((operation, body), expected_type) in
        [(pin, "pin"), ((Query, scan), "cursor"), ((Query, search), "cursor")]
    {
        let tenant = create_tenant_with_dead_row().await;
        // No merge gets memory.
        let ledger = tenant.cluster.get_node(0).node.get_ledger().clone();
        let byte_count = ledger.get_max_request_bytes();
        let account = ledger.open_account(TenantKey::NODE, MemoryUse::Merge);
        let reservation = account.record_bytes(byte_count as usize);
        let guard = (reservation, ledger.reserve_build(MemoryUse::Merge, byte_count).await);
        let add_holder = async {
            sleep_seconds(2).await;
            let position = tenant.upsert_row("later", "text").await;
            tenant.call_operation(operation, body).await;
            drop(guard);
            position
        };
        let (reply, position) = tokio::join!(tenant.call_operation(Compact, json!({})), add_holder);
        let holders = reply["retained_by"].as_array().unwrap();
        let holders = holders.iter().map(|holder| json!([holder["type"], holder["position"]]));
        assert_eq!(Value::from_iter(holders), json!([[expected_type, position]]));
    }
}

#[lantern_virtual_time::test]
async fn past_reads_after_a_compaction_keep_no_replaced_run() {
    let [scan, search] = list_first_pages();
    let get = json!({"queries": [{"type": "get", "ids": ["100"]}]});
    for mut request in [get, scan, search] {
        let tenant = create_tenant_with_dead_row().await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": 20})).await;
        tenant.upsert_row("later", "text").await;
        request["at_position"] = tenant.call_operation(Compact, json!({})).await["position"].take();
        let expected_page = tenant.call_operation(Query, request.clone()).await;
        assert!(tenant.is_stored(SECRET_ID));
        for _ in 0..9 {
            sleep_seconds(100).await;
            let page = tenant.call_operation(Query, request.clone()).await;
            assert_eq!(page, expected_page);
            if let Some(cursor) = page["results"][0]["next_cursor"].as_str() {
                let query = json!({"type": "scan", "limit": 1, "cursor": cursor});
                tenant.call_operation(Query, json!({"queries": [query]})).await;
            }
        }
        assert!(!tenant.is_stored(SECRET_ID), "{request}");
    }
}

#[lantern_virtual_time::test]
async fn pages_of_a_pin_keep_no_replaced_run_after_the_unpin() {
    let cases = [false, true].map(|flag| list_first_pages().map(|request| (flag, request)));
    for (has_later_write, mut request) in cases.concat() {
        let tenant = create_tenant_with_dead_row().await;
        let mut pin = tenant.call_operation(CreatePin { id: "pin".into() }, json!({})).await;
        request["at_position"] = pin["position"].take();
        tenant.call_operation(Compact, json!({})).await;
        if has_later_write {
            tenant.upsert_row("later", "text").await;
        }
        let first_page = tenant.call_operation(Query, request.clone()).await;
        if let Some(cursor) = first_page["results"][0]["next_cursor"].as_str() {
            request = json!({"queries": [{"type": "scan", "limit": 1, "cursor": cursor}]});
        }
        let expected_page = tenant.call_operation(Query, request.clone()).await;
        tenant.call_operation(DeletePin { id: "pin".into() }, json!({})).await;
        for page_index in 0..9 {
            sleep_seconds(100).await;
            let page = tenant.send_request(Query, request.clone()).await;
            if has_later_write && page_index >= 5 && page != expected_page {
                assert_eq!(page["error"]["code"], "snapshot_expired");
            } else {
                assert_eq!(page, expected_page);
            }
        }
        assert!(!tenant.is_stored(SECRET_ID), "later write: {has_later_write}, {request}");
    }
}

#[lantern_virtual_time::test]
async fn pin_after_a_restore_keeps_no_replaced_run() {
    let tenant = create_tenant_with_dead_row().await;
    let old_pin = tenant.call_operation(CreatePin { id: "old".into() }, json!({})).await;
    let expected_rows = tenant.scan_rows(json!({})).await;
    tenant.call_operation(Compact, json!({})).await;
    tenant.upsert_row("later", "text").await;
    tenant.restore_position(old_pin["position"].as_u64().unwrap()).await;
    tenant.call_operation(DeletePin { id: "old".into() }, json!({})).await;
    let new_pin = tenant.call_operation(CreatePin { id: "new".into() }, json!({})).await;
    sleep_seconds(900).await;
    assert!(!tenant.is_stored(SECRET_ID));
    assert_eq!(tenant.scan_rows(json!({"at_position": new_pin["position"]})).await, expected_rows);
}
