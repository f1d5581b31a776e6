//! A damaged or missing run gives an error, never a wrong answer.

use bytes::Bytes;
use lantern_api::*;
use lantern_tenant::TenantError;
use serde_json::json;

use crate::support::*;

/// Returns an owner with an empty cache, and the key and content of the tenant's only run.
async fn create_cold_owner() -> (Owner, String, Bytes) {
    let owner = Owner::create().await;
    owner.write_rows(20, 1).await;
    owner.tenant.release().await.unwrap();
    let key = owner.list_run_keys().remove(0);
    let content = owner.client.inspect_object(&key).unwrap();
    (owner.take_over().await, key, content)
}

#[lantern_virtual_time::test]
async fn missing_run_stops_commits_until_it_is_restored() {
    let (owner, key, content) = create_cold_owner().await;
    owner.client.overwrite_object(&key, None);
    owner.write_rows(1, 2).await;
    let error = get_api_error(owner.query(json!({"queries": [{"type": "scan"}]})).await);
    assert!(error.code == ErrorCode::Corruption && error.message.contains(&key), "{error}");

    owner.tenant.request_checkpoint();
    sleep_seconds(5).await;
    assert!(owner.tenant.get_statistics().failure.is_some());
    let error = get_api_error(owner.send(json!({"operations": []})).await);
    assert_eq!((error.code, error.outcome), (ErrorCode::Corruption, Outcome::Refused));

    owner.client.overwrite_object(&key, Some(content));
    sleep_seconds(60).await;
    owner.write_rows(2, 2).await;
    assert_eq!(owner.count_rows(json!({"revision": 1})).await, 18);
}

#[lantern_virtual_time::test]
async fn damaged_rows_stop_merges_of_their_run_but_no_checkpoint() {
    let (owner, key, content) = create_cold_owner().await;
    let mut damaged = content.to_vec();
    damaged[2000] ^= 1;
    owner.client.overwrite_object(&key, Some(damaged.into()));
    let patch = json!({"request_id": "patch", "operations": [{"op": "patch_where", "filter": {"revision": 1}}]});
    let error = get_api_error(owner.send(patch).await);
    assert_eq!((error.code, error.outcome), (ErrorCode::Corruption, Outcome::Refused));
    assert_eq!(owner.tenant.get_request("patch").await.unwrap(), RequestStatus::NotSeen);

    let deletions = (10..20).map(|index| json!({"op": "delete", "id": format!("{index:04}")}));
    let position = owner.commit(deletions.collect()).await.position;
    assert_eq!(owner.tenant.checkpoint().await.unwrap(), position);
    assert_eq!(owner.context.get_metrics().failed_maintenance_count, 1);
    assert_eq!(get_api_error(owner.tenant.compact().await).code, ErrorCode::Corruption);
}

#[lantern_virtual_time::test]
async fn run_that_a_successor_has_collected_is_not_corruption() {
    let (owner, key, _) = create_cold_owner().await;
    let successor = owner.take_over().await;
    successor.write_rows(20, 2).await;
    successor.tenant.compact().await.unwrap();
    sleep_seconds(10).await;
    assert!(!owner.list_run_keys().contains(&key));
    let result = owner.send(json!({"operations": [{"op": "patch", "id": "0001"}]})).await;
    assert!(matches!(result, Err(TenantError::NotOwner)), "{result:?}");
}
