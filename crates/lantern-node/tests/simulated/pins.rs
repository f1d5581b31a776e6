//! Each holder has its own pin, and a compaction names the holders of replaced data.

use lantern_api::{Position, RequestConditions, TenantOperation, TenantOperation::*};
use lantern_node::Layout;
use serde_json::{Value, json};

use crate::harness::*;

async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.commit_row(0, "lab", "first").await;
    cluster
}

async fn send_body(cluster: &TestCluster, operation: TenantOperation, body: Value) -> Value {
    cluster.send_request(0, "lab", operation, &body).await.unwrap().body
}

async fn create_pin(cluster: &TestCluster, id: &str, ttl_seconds: u64) -> Value {
    send_body(cluster, CreatePin { id: id.into() }, json!({"ttl_seconds": ttl_seconds})).await
}

async fn renew_pin(cluster: &TestCluster, id: &str, ttl_seconds: u64) -> Value {
    send_body(cluster, RenewPin { id: id.into() }, json!({"ttl_seconds": ttl_seconds})).await
}

async fn list_pins(cluster: &TestCluster) -> Value {
    send_body(cluster, ListSnapshots, json!({})).await["snapshots"].take()
}

async fn is_first_position_readable(cluster: &TestCluster) -> bool {
    let query = json!({"at_position": 1, "queries": [{"type": "count"}]});
    send_body(cluster, Query, query).await["results"][0]["count"] == 1
}

async fn delete_first_row_and_compact(cluster: &TestCluster) -> Value {
    let deletion = json!({"request_id": "erase", "operations": [{"op": "delete", "id": "first"}]});
    send_body(cluster, Commit, deletion).await;
    send_body(cluster, Compact, json!({})).await["retained_by"].take()
}

#[lantern_virtual_time::test]
async fn repeated_and_late_calls_harm_no_other_holder() {
    let cluster = start_cluster().await;
    let kept = create_pin(&cluster, "kept", 7 * 86_400).await;
    create_pin(&cluster, "export", 300).await;
    send_body(&cluster, PinSnapshot, json!({})).await;
    cluster.commit_row(0, "lab", "second").await;
    for _ in 0..2 {
        for removal in [DeletePin { id: "export".into() }, UnpinSnapshot { position: Position(1) }]
        {
            assert_eq!(cluster.call_operation(0, "lab", removal).await.status, 200);
        }
        assert_eq!(renew_pin(&cluster, "export", 300).await["error"]["code"], "snapshot_expired");
        assert_eq!(create_pin(&cluster, "kept", 1).await, kept);
        assert_eq!(renew_pin(&cluster, "kept", 1).await, kept);
        cluster.kill_node(0);
        cluster.start_nodes([0]).await;
        sleep_seconds(60).await;
        assert_eq!(list_pins(&cluster).await, json!([kept]));
        assert!(is_first_position_readable(&cluster).await);
    }
    cluster.call_operation(0, "lab", DeletePin { id: "kept".into() }).await;
    assert!(!is_first_position_readable(&cluster).await);
}

#[lantern_virtual_time::test]
async fn pins_of_one_position_are_renewed_and_expire_separately() {
    let cluster = start_cluster().await;
    create_pin(&cluster, "expiring", 100).await;
    create_pin(&cluster, "renewed", 100).await;
    sleep_seconds(90).await;
    let renewed = renew_pin(&cluster, "renewed", 100).await;
    sleep_seconds(90).await;
    assert_eq!(list_pins(&cluster).await, json!([renewed]));
    assert!(is_first_position_readable(&cluster).await);
    sleep_seconds(20).await;
    assert!(!is_first_position_readable(&cluster).await);
}

#[lantern_virtual_time::test]
async fn expired_pin_frees_its_runs_without_a_request_after_a_restart() {
    for is_drained in [false, true] {
        let cluster = start_cluster().await;
        create_pin(&cluster, "export", 300).await;
        let pinned_key = cluster.store.inspect_keys("runs/").remove(0);
        delete_first_row_and_compact(&cluster).await;
        match is_drained {
            true => cluster.drain_and_stop_node(0).await,
            false => cluster.kill_node(0),
        }
        cluster.start_nodes([0]).await;
        sleep_seconds(200).await;
        assert!(cluster.store.inspect_object(&pinned_key).is_some());
        sleep_seconds(200).await;
        assert!(cluster.store.inspect_object(&pinned_key).is_none(), "is_drained is {is_drained}");
    }
}

#[lantern_virtual_time::test]
async fn compaction_names_the_pins_and_cursors_that_hold_erased_data() {
    let cluster = start_cluster().await;
    let mut pin = create_pin(&cluster, "backup", 3600).await;
    pin["type"] = "pin".into();
    assert_eq!(send_body(&cluster, Compact, json!({})).await["retained_by"], json!([]));
    cluster.commit_row(0, "lab", "second").await;
    send_body(&cluster, Query, json!({"queries": [{"type": "scan", "limit": 1}]})).await;

    let holders = delete_first_row_and_compact(&cluster).await;
    let cursor = json!({"type": "cursor", "position": 2, "expires_at": holders[1]["expires_at"]});
    assert_eq!(holders, json!([pin, cursor]));
    sleep_seconds(700).await;
    create_pin(&cluster, "later", 3600).await;
    assert_eq!(delete_first_row_and_compact(&cluster).await, json!([pin]));
    cluster.call_operation(0, "lab", DeletePin { id: "backup".into() }).await;
    assert_eq!(delete_first_row_and_compact(&cluster).await, json!([]));
}

#[lantern_virtual_time::test]
async fn late_creation_does_not_recreate_a_pin_with_a_generated_id() {
    let id = "_snapshot_01a2f4e8-33dd-7137-b0b7-295495a43e9a";
    for removal in [DeletePin { id: id.into() }, Purge] {
        let cluster = start_cluster().await;
        create_pin(&cluster, id, 3600).await;
        send_body(&cluster, removal, json!({})).await;
        for _ in 0..2 {
            assert_eq!(create_pin(&cluster, id, 3600).await["error"]["code"], "snapshot_expired");
            assert_eq!(create_pin(&cluster, "nightly", 3600).await["id"], "nightly");
            cluster.call_operation(0, "lab", DeletePin { id: "nightly".into() }).await;
            assert_eq!(list_pins(&cluster).await, json!([]));
            cluster.kill_node(0);
            cluster.start_nodes([0]).await;
        }
    }
}

async fn send_with_key(cluster: &TestCluster, operation: &TenantOperation, key: &str) -> Value {
    let conditions = RequestConditions { idempotency_key: Some(key.into()), ..Default::default() };
    // A node that has to forward the request.
    let index = 1 - cluster.call_operation(0, "lab", Describe).await.owner.unwrap();
    let body = json!({});
    let reply =
        cluster.send_conditional_request(index, "lab", operation.clone(), &body, conditions);
    reply.await.unwrap().body
}

#[lantern_virtual_time::test]
async fn pin_call_with_an_idempotency_key_takes_effect_once() {
    for (creation, removal) in [
        (CreatePin { id: "nightly".into() }, DeletePin { id: "nightly".into() }),
        (PinSnapshot, UnpinSnapshot { position: Position(1) }),
    ] {
        let cluster = start_cluster().await;
        cluster.start_nodes([1]).await;
        send_with_key(&cluster, &removal, "removal of nothing").await;
        send_with_key(&cluster, &creation, "first creation").await;
        send_with_key(&cluster, &removal, "removal").await;
        let reply = send_with_key(&cluster, &creation, "first creation").await;
        assert_eq!(reply["error"]["code"], "snapshot_expired");
        assert_eq!(list_pins(&cluster).await, json!([]));

        let pin = send_with_key(&cluster, &creation, "second creation").await;
        let owner = cluster.commit_row(0, "lab", "second").await.owner.unwrap();
        cluster.kill_node(owner);
        cluster.start_nodes([owner]).await;
        sleep_seconds(10).await;
        assert_eq!(send_with_key(&cluster, &creation, "second creation").await, pin);
        for key in ["removal of nothing", "removal"] {
            assert_eq!(send_with_key(&cluster, &removal, key).await["error"], Value::Null);
        }
        assert_eq!(list_pins(&cluster).await, json!([pin]));
    }
}

fn create_uuid(time_seconds: u64, index: u64) -> String {
    let time_ms = 1000 * time_seconds;
    format!("{:08x}-{:04x}-7000-8000-{index:012x}", time_ms >> 16, time_ms & 0xffff)
}

async fn read_unix_seconds(cluster: &TestCluster) -> u64 {
    let expires_at = create_pin(cluster, "clock", 1).await["expires_at"].as_u64().unwrap();
    cluster.call_operation(0, "lab", DeletePin { id: "clock".into() }).await;
    expires_at - 2
}

#[lantern_virtual_time::test]
async fn resent_creation_neither_extends_nor_recreates_a_single_use_pin() {
    let cluster = start_cluster().await;
    cluster.start_nodes([1]).await;
    let creation = CreatePin { id: create_uuid(1, 0) };
    let pin = send_with_key(&cluster, &creation, "key").await;
    create_pin(&cluster, &create_uuid(1, 1), 1).await;
    sleep_seconds(3).await;
    let code = create_pin(&cluster, &create_uuid(1, 1), 1).await["error"]["code"].clone();
    assert_eq!(
        (code, send_with_key(&cluster, &creation, "key").await),
        (json!("snapshot_expired"), pin)
    );
}

/// Repeats a removal after 1,399 calls of `operation`. Returns whether the later pin of its id remains.
async fn send_forgotten_removal(
    create_key: impl Fn(u64, u64) -> String,
    operation: TenantOperation,
) -> bool {
    let cluster = start_cluster().await;
    cluster.start_nodes([1]).await;
    let (removal, start_seconds) =
        (DeletePin { id: "nightly".into() }, read_unix_seconds(&cluster).await);
    send_with_key(&cluster, &removal, &create_key(start_seconds, 0)).await;
    create_pin(&cluster, "nightly", 3600).await;
    sleep_seconds(1000).await;
    for index in 1..1400 {
        let key = create_key(start_seconds + 1000 + index / 100, index);
        let reply = send_with_key(&cluster, &operation, &key).await;
        assert_eq!(reply["id"], "nightly");
    }
    let owner = cluster.commit_row(0, "lab", "second").await.owner.unwrap();
    cluster.kill_node(owner);
    cluster.start_nodes([owner]).await;
    sleep_seconds(10).await;
    send_with_key(&cluster, &removal, &create_key(start_seconds, 0)).await;
    let has_pin = list_pins(&cluster).await != json!([]);
    send_with_key(&cluster, &removal, &create_key(start_seconds + 1014, 1400)).await;
    assert_eq!(list_pins(&cluster).await, json!([]));
    has_pin
}

#[lantern_virtual_time::test]
async fn forgotten_pin_call_with_a_uuidv7_key_does_not_run_again() {
    assert!(send_forgotten_removal(create_uuid, RenewPin { id: "nightly".into() }).await);
    assert!(send_forgotten_removal(create_uuid, CreatePin { id: "nightly".into() }).await);
}

#[lantern_virtual_time::test]
async fn renewals_displace_no_removal_with_any_key() {
    let renewal = RenewPin { id: "nightly".into() };
    assert!(send_forgotten_removal(|_, index| format!("key-{index}"), renewal).await);
}

#[lantern_virtual_time::test]
async fn forgotten_single_use_pin_is_not_recreated_and_a_wrong_clock_blocks_no_new_one() {
    let cluster = start_cluster().await;
    let start_seconds = read_unix_seconds(&cluster).await;
    let ids = (0..1100)
        .map(|index| create_uuid(start_seconds - 2000 + index + index % 2 * 86_400, index));
    for id in ids.clone().chain([create_uuid(start_seconds, 0)]) {
        assert_eq!(create_pin(&cluster, &id, 3600).await["id"], id);
        cluster.call_operation(0, "lab", DeletePin { id }).await;
    }
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    for id in ids.step_by(100) {
        assert_eq!(create_pin(&cluster, &id, 3600).await["error"]["code"], "snapshot_expired");
    }
}

#[lantern_virtual_time::test]
async fn forgotten_pin_call_with_any_key_does_not_run_again() {
    let creation = CreatePin { id: "nightly".into() };
    let has_pin = send_forgotten_removal(|_, index| format!("key-{index}"), creation).await;
    assert!(has_pin, "a late removal ends a later pin");
}

#[lantern_virtual_time::test]
async fn forgotten_pin_call_with_a_key_from_the_future_does_not_run_again() {
    let create_key = |time_seconds, index| create_uuid(time_seconds + 86_400, index);
    assert!(send_forgotten_removal(create_key, CreatePin { id: "nightly".into() }).await);
}

#[lantern_virtual_time::test]
async fn many_pins_use_no_commit_quota_and_keep_the_manifest_bounded() {
    let cluster = start_cluster().await;
    let reply =
        send_body(&cluster, PutSettings, json!({"quotas": {"commits_per_second": 0}})).await;
    assert!(reply["error"].is_null(), "{reply}");
    let (start_seconds, mut sizes) = (read_unix_seconds(&cluster).await, Vec::new());
    // No horizon covers the times of a clock that is a day ahead.
    let create_id = |index| create_uuid(start_seconds + 86_400, index);
    for id in (0..2000).map(create_id) {
        assert_eq!(create_pin(&cluster, &id, 3600).await["id"], id);
        cluster.call_operation(0, "lab", DeletePin { id }).await;
        sizes.push(cluster.store.inspect_object("tenants/lab/manifest").unwrap().len());
    }
    let [early_bytes, late_bytes] =
        [&sizes[..1300], &sizes[1300..]].map(|sizes| *sizes.iter().max().unwrap());
    assert!(late_bytes < early_bytes + 4000, "{early_bytes} and {late_bytes} bytes");
    cluster.call_operation(0, "lab", Compact).await;
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    for id in (0..2000).step_by(50).map(create_id) {
        assert_eq!(create_pin(&cluster, &id, 3600).await["error"]["code"], "snapshot_expired");
    }
    let id = create_uuid(start_seconds - 3600, 0);
    assert_eq!(create_pin(&cluster, &id, 3600).await["id"], id);
}

#[lantern_virtual_time::test]
async fn single_use_pin_is_not_recreated_after_its_record_has_expired() {
    let cluster = start_cluster().await;
    let old_seconds = read_unix_seconds(&cluster).await - 2 * 86_400;
    let ids = (0..100).map(|index| create_uuid(old_seconds + index, index));
    for id in ids.clone() {
        assert_eq!(create_pin(&cluster, &id, 3600).await["position"], 1);
        cluster.call_operation(0, "lab", DeletePin { id }).await;
    }
    for id in ids {
        assert_eq!(create_pin(&cluster, &id, 3600).await["error"]["code"], "snapshot_expired");
    }
}

#[lantern_virtual_time::test]
async fn unpin_by_position_keeps_the_pins_that_have_an_id() {
    let cluster = start_cluster().await;
    let kept = create_pin(&cluster, &format!("_snapshot_{}", create_uuid(1, 0)), 3600).await;
    send_body(&cluster, PinSnapshot, json!({})).await;
    cluster.call_operation(0, "lab", UnpinSnapshot { position: Position(1) }).await;
    assert_eq!(list_pins(&cluster).await, json!([kept]));
}

#[lantern_virtual_time::test]
async fn client_with_a_slow_clock_can_create_a_single_use_pin() {
    let cluster = start_cluster().await;
    let start_seconds = read_unix_seconds(&cluster).await;
    for id in (0..1100).map(|index| create_uuid(start_seconds, index)) {
        create_pin(&cluster, &id, 3600).await;
        cluster.call_operation(0, "lab", DeletePin { id }).await;
    }
    let time_ms = send_body(&cluster, GetGeneration, json!({})).await["time_ms"].as_u64().unwrap();
    let id = format!("{:08x}-{:04x}-7000-8000-ffffffffffff", time_ms >> 16, time_ms & 0xffff);
    assert_eq!(create_pin(&cluster, &id, 3600).await["id"], id);
    cluster.call_operation(0, "lab", DeletePin { id: id.clone() }).await;
    for id in [id, create_uuid(start_seconds, 0)] {
        assert_eq!(create_pin(&cluster, &id, 3600).await["error"]["code"], "snapshot_expired");
    }
}

#[lantern_virtual_time::test]
async fn many_pins_of_an_idle_tenant_reach_no_limit_and_end_no_cursor() {
    let cluster = start_cluster().await;
    let position = cluster.commit_row(0, "lab", "second").await.body["position"].take();
    let mut query = json!({"queries": [{"type": "scan", "limit": 1}]});
    let mut page = send_body(&cluster, Query, query.clone()).await;
    query["queries"][0]["cursor"] = page["results"][0]["next_cursor"].take();
    // Only the pins of a clock that is ahead take positions.
    let start_seconds = read_unix_seconds(&cluster).await + 86_400;
    for index in 0..1400 {
        let id = create_uuid(start_seconds, index + 40);
        assert_eq!(create_pin(&cluster, &id, 3600).await["id"], id);
        cluster.call_operation(0, "lab", DeletePin { id: create_uuid(start_seconds, index) }).await;
    }
    for index in 1400..1440 {
        cluster.call_operation(0, "lab", DeletePin { id: create_uuid(start_seconds, index) }).await;
    }
    assert_ne!(cluster.call_operation(0, "lab", Describe).await.body["position"], position);
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    let page = send_body(&cluster, Query, query.clone()).await;
    assert_eq!(page["results"][0]["rows"][0]["id"], "second", "{page}");
    assert_eq!(page["position"], position);

    cluster.commit_row(0, "lab", "third").await;
    cluster.kill_node(0);
    cluster.start_nodes([0]).await;
    assert_eq!(send_body(&cluster, Query, query).await["error"]["code"], "snapshot_expired");
}

#[lantern_virtual_time::test]
async fn pin_beyond_the_position_limit_joins_the_newest_only_without_a_later_write() {
    let cluster = start_cluster().await;
    for index in 0..40 {
        let request_id = format!("unused-{index}");
        send_body(&cluster, Resolve, json!({"request_id": request_id})).await;
        assert_eq!(create_pin(&cluster, &request_id, 3600).await["position"], (index + 2).min(33));
    }
    cluster.commit_row(0, "lab", "second").await;
    assert_eq!(create_pin(&cluster, "last", 3600).await["error"]["code"], "limit_exceeded");
}

#[lantern_virtual_time::test]
async fn pins_and_keys_with_a_past_time_take_no_position() {
    let cluster = start_cluster().await;
    cluster.start_nodes([1]).await;
    let start_seconds = read_unix_seconds(&cluster).await;
    for index in 0..1400 {
        let id = create_uuid(start_seconds + index / 100, index);
        assert_eq!(create_pin(&cluster, &id, 3600).await["position"], 1);
        send_with_key(&cluster, &DeletePin { id: "nightly".into() }, &id).await;
        cluster.call_operation(0, "lab", DeletePin { id }).await;
    }
}

#[lantern_virtual_time::test]
async fn unpin_of_an_expired_pin_by_position_keeps_the_pins_that_have_an_id() {
    let cluster = start_cluster().await;
    let kept = create_pin(&cluster, &format!("_snapshot_{}", create_uuid(1, 0)), 3600).await;
    send_body(&cluster, PinSnapshot, json!({"ttl_seconds": 1})).await;
    sleep_seconds(60).await;
    cluster.call_operation(0, "lab", UnpinSnapshot { position: Position(1) }).await;
    assert_eq!(list_pins(&cluster).await, json!([kept]));
}
