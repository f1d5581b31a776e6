//! Consistency modes, cursors and pinned snapshots.

use lantern_api::*;
use lantern_scheduler::{MemoryUse, TenantKey};
use lantern_tenant::{TenantError, TenantOptions};
use serde_json::{Value, json};

use crate::support::*;

fn create_count_request(key: &str, position: u64) -> Value {
    json!({key: position, "queries": [{"type": "count", "filter": {"revision": 1}}]})
}

async fn read_page(owner: &Owner, cursor: Option<&str>) -> Result<QueryResult, TenantError> {
    let request = json!({"queries": [{"type": "scan", "limit": 2, "cursor": cursor}]});
    Ok(owner.query(request).await?.results.remove(0))
}

#[lantern_virtual_time::test]
async fn deposed_owner_answers_no_read() {
    let owner = Owner::create().await;
    owner.write_rows(1, 1).await;
    let successor = owner.take_over().await;
    successor.write_rows(2, 1).await;
    let tenant = &owner.tenant;
    let results = tokio::join!(
        owner.query(json!({"queries": [{"type": "count"}]})),
        owner.query(create_count_request("min_position", 1)),
        owner.query(create_count_request("min_position", 2)),
        owner.query(create_count_request("at_position", 2)),
        tenant.describe("node"),
        tenant.get_request("id"),
        tenant.list_snapshots(),
        tenant.update_schema(Schema::default()),
    );
    let errors = [
        results.0.err(),
        results.1.err(),
        results.2.err(),
        results.3.err(),
        results.4.err(),
        results.5.err(),
        results.6.err(),
        results.7.err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(TenantError::NotOwner))), "{errors:?}");
}

#[lantern_virtual_time::test]
async fn min_position_needs_no_bucket_under_the_lease() {
    let owner = Owner::create().await;
    owner.write_rows(1, 1).await;
    let error = get_api_error(owner.query(create_count_request("min_position", 2)).await);
    assert_eq!(error.code, ErrorCode::PositionNotReached);

    owner.write_rows(2, 1).await;
    owner.disconnect();
    let response = owner.query(create_count_request("min_position", 0)).await.unwrap();
    assert_eq!((response.position, response.results[0].count), (Position(2), Some(2)));
    sleep_seconds(2).await;
    let error = get_api_error(owner.query(create_count_request("min_position", 0)).await);
    assert_eq!(error.code, ErrorCode::Timeout);
}

#[lantern_virtual_time::test]
async fn unconfirmed_write_is_invisible() {
    let owner = Owner::create().await;
    owner.write_rows(1, 1).await;
    let (_, response) =
        tokio::join!(owner.write_rows(2, 1), owner.query(create_count_request("min_position", 0)));
    assert_eq!(response.unwrap().results[0].count, Some(1));
}

#[lantern_virtual_time::test]
async fn cursor_keeps_its_runs_until_ten_minutes_after_its_last_use() {
    let owner = Owner::create().await;
    owner.write_rows(6, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    let old_keys = owner.list_run_keys();
    let cursor = read_page(&owner, None).await.unwrap().next_cursor;
    owner.write_rows(6, 2).await;
    owner.tenant.compact().await.unwrap();
    for _ in 0..2 {
        sleep_seconds(595).await;
        let rows = read_page(&owner, cursor.as_deref()).await.unwrap().rows.unwrap();
        assert_eq!((rows[0].id.as_str(), &rows[0].fields["revision"]), ("0002", &json!(1)));
        assert!(owner.list_run_keys().contains(&old_keys[0]));
    }
    sleep_seconds(630).await;
    let error = get_api_error(read_page(&owner, cursor.as_deref()).await);
    assert_eq!(error.code, ErrorCode::SnapshotExpired);
    assert!(!owner.list_run_keys().contains(&old_keys[0]));
    assert_eq!(owner.context.get_metrics().cursor_bytes, 0);
}

#[lantern_virtual_time::test]
async fn position_of_a_deleted_tenant_is_stale_for_its_successor() {
    let owner = Owner::create().await;
    let old_position = owner.write_rows(6, 1).await;
    let cursor = read_page(&owner, None).await.unwrap().next_cursor;
    owner.tenant.delete().await.unwrap();
    let owner = owner.take_over().await.take_over().await;
    let error = get_api_error(read_page(&owner, cursor.as_deref()).await);
    assert_eq!(error.code, ErrorCode::SnapshotExpired);

    let new_position = owner.tenant.describe("node").await.unwrap().position;
    let send =
        |position| owner.send(json!({"preconditions": [{"position": position}], "operations": []}));
    assert_eq!(get_api_error(send(old_position).await).code, ErrorCode::PreconditionFailed);
    send(new_position).await.unwrap();
}

#[lantern_virtual_time::test]
async fn cursors_beyond_the_memory_limit_expire_oldest_first() {
    // The limit of the node is eight times this option.
    let options = TenantOptions { max_cursor_memory_bytes: 150_000 / 8, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let mut cursors = Vec::new();
    for revision in 0..10 {
        owner.write_rows(30, revision).await;
        cursors.push(read_page(&owner, None).await.unwrap().next_cursor);
        owner.tenant.checkpoint().await.unwrap();
        assert!(owner.context.get_metrics().cursor_bytes <= 150_000);
    }
    let error = get_api_error(read_page(&owner, cursors[0].as_deref()).await);
    assert_eq!(error.code, ErrorCode::SnapshotExpired);
    assert!(read_page(&owner, cursors[8].as_deref()).await.is_ok());
}

#[lantern_virtual_time::test]
async fn cursor_memory_of_other_tenants_expires_no_cursor() {
    let options = TenantOptions { max_cursor_memory_bytes: 1_000_000, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let account = owner.context.get_ledger().open_account(TenantKey::NODE, MemoryUse::Cursor);
    let _other_cursors = account.record_bytes(2_000_000);
    let mut cursors = Vec::new();
    for revision in 0..4 {
        owner.write_rows(30, revision).await;
        cursors.push(read_page(&owner, None).await.unwrap().next_cursor.unwrap());
        owner.tenant.checkpoint().await.unwrap();
    }
    for cursor in cursors {
        read_page(&owner, Some(&cursor)).await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn older_cursor_expires_above_the_limit_of_the_node() {
    let options = TenantOptions { max_cursor_memory_bytes: 1_000_000, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let account = owner.context.get_ledger().open_account(TenantKey::NODE, MemoryUse::Cursor);
    let _other_cursors = account.record_bytes(8_000_000);
    let mut cursors = Vec::new();
    for revision in 0..2 {
        owner.write_rows(30, revision).await;
        cursors.push(read_page(&owner, None).await.unwrap().next_cursor.unwrap());
        owner.tenant.checkpoint().await.unwrap();
    }
    assert!(read_page(&owner, Some(&cursors[0])).await.is_err());
    read_page(&owner, Some(&cursors[1])).await.unwrap();
}

#[lantern_virtual_time::test]
async fn cursors_on_one_memtable_stay_valid_above_the_limit_of_the_node() {
    let options = TenantOptions { max_cursor_memory_bytes: 1_000_000, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let account = owner.context.get_ledger().open_account(TenantKey::NODE, MemoryUse::Cursor);
    let _other_cursors = account.record_bytes(8_000_000);
    let mut cursors = Vec::new();
    for (row_count, revision) in [(30, 0), (1, 1)] {
        owner.write_rows(row_count, revision).await;
        cursors.push(read_page(&owner, None).await.unwrap().next_cursor.unwrap());
    }
    for cursor in cursors {
        read_page(&owner, Some(&cursor)).await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn cursors_on_two_memtables_above_the_memory_limit_stay_valid() {
    let options = TenantOptions { max_cursor_memory_bytes: 150_000 / 8, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let mut cursors = Vec::new();
    for revision in 0..4 {
        if revision == 2 {
            owner.tenant.checkpoint().await.unwrap();
        }
        owner.write_rows(200, revision).await;
        cursors.push(read_page(&owner, None).await.unwrap().next_cursor.unwrap());
        assert!(owner.context.get_metrics().cursor_bytes > 150_000);
    }
    for cursor in cursors {
        read_page(&owner, Some(&cursor)).await.unwrap();
    }
}

#[lantern_virtual_time::test]
async fn pinned_snapshot_survives_compaction_and_takeover_until_it_is_removed() {
    for is_unpinned in [true, false] {
        let owner = Owner::create().await;
        owner.write_rows(5, 1).await;
        let pin = owner.tenant.pin_snapshot(PinRequest { ttl_seconds: 1000 }).await.unwrap();
        owner.write_rows(5, 2).await;
        owner.tenant.compact().await.unwrap();
        let owner = owner.take_over().await;
        sleep_seconds(500).await;
        assert_eq!(
            owner.tenant.list_snapshots().await.unwrap().snapshots,
            std::slice::from_ref(&pin)
        );
        let response = owner.query(create_count_request("at_position", 1)).await.unwrap();
        assert_eq!((response.position, response.results[0].count), (Position(1), Some(5)));
        assert_eq!(owner.list_run_keys().len(), 2);

        if is_unpinned {
            owner.tenant.unpin_snapshot(pin.position).await.unwrap();
        }
        sleep_seconds(if is_unpinned { 10 } else { 530 }).await;
        let error = get_api_error(owner.query(create_count_request("at_position", 1)).await);
        assert_eq!(error.code, ErrorCode::SnapshotExpired);
        assert_eq!(owner.list_run_keys().len(), 1);
    }
}

#[lantern_virtual_time::test]
async fn pin_count_is_limited() {
    let owner = Owner::create_with(TenantOptions { max_pin_count: 1, ..Default::default() }).await;
    for _ in 0..2 {
        owner.tenant.pin_snapshot(PinRequest::default()).await.unwrap();
    }
    owner.write_rows(1, 1).await;
    let error = get_api_error(owner.tenant.pin_snapshot(PinRequest::default()).await);
    assert_eq!(error.code, ErrorCode::LimitExceeded);
}

#[lantern_virtual_time::test]
async fn recovered_overwrites_are_applied_before_the_first_read() {
    let owner = Owner::create().await;
    owner.write_rows(100, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.write_rows(40, 2).await;
    owner.commit(json!([{"op": "delete", "id": "0099"}])).await;
    owner.tenant.stop();
    let successor = owner.take_over().await;
    // This is less than any bucket request takes.
    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    assert_eq!(successor.tenant.get_statistics().row_count, 99);
    assert_eq!(successor.count_rows(json!({"revision": 1})).await, 59);
    assert_eq!(successor.count_rows(json!({"revision": 2})).await, 40);
}
