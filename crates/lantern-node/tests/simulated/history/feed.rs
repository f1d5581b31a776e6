//! The contents of the change feed, and what reading it costs.

use lantern_api::{TenantGeneration, TenantOperation::*};
use lantern_cluster::VersionRange;
use lantern_node::Layout;
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::{TestCluster, create_options, sleep_seconds};

async fn read_change(tenant: &TestTenant, position: u64) -> Value {
    let request = json!({"after": position - 1, "limit": 1});
    tenant.call_operation(GetChanges, request).await["changes"][0].take()
}

/// Reads the whole feed of `tenant` as one page, without a cursor.
pub(super) async fn assert_feed_reproduces(tenant: &TestTenant) {
    let page = tenant.call_operation(GetChanges, json!({})).await;
    assert_changes_reproduce(tenant, page["changes"].as_array().unwrap()).await;
}

/// Reads the feed with a cursor. The node crashes within the first change that spans pages.
async fn read_paged_changes(tenant: &TestTenant, after: u64) -> Vec<Value> {
    let (mut request, mut changes, mut has_crashed) =
        (json!({"after": after, "cursor": ""}), Vec::new(), false);
    loop {
        let mut page = tenant.call_operation(GetChanges, request).await;
        if page["changes"] == json!([]) {
            return changes;
        }
        if page["cursor"] != "" && !std::mem::replace(&mut has_crashed, true) {
            tenant.crash_node().await;
            let request = json!({"after": u32::MAX, "cursor": page["cursor"]});
            assert_eq!(tenant.get_error_code(GetChanges, request).await, "invalid_request");
        }
        changes.append(page["changes"].as_array_mut().unwrap());
        request = json!({"after": page["position"], "cursor": page["cursor"]});
    }
}

/// Applies `changes` to a new tenant, and compares that with `tenant`.
async fn assert_changes_reproduce(tenant: &TestTenant, changes: &[Value]) {
    let replica = tenant.with_name("replica");
    let mut start =
        tenant.call_operation(DescribeAt { position: Default::default() }, json!({})).await;
    replica.call_operation(PutSchema, start["schema"].take()).await;
    for operation in changes.iter().flat_map(|change| change["operations"].as_array().unwrap()) {
        match operation["op"].as_str().unwrap() {
            "put_schema" => {
                _ = replica.call_operation(PutSchema, operation["schema"].clone()).await
            }
            "drop_field" => {
                let name = operation["name"].as_str().unwrap().into();
                replica.call_operation(DropField { name }, json!({})).await;
            }
            _ => _ = replica.commit_operations([operation.clone()]).await,
        }
    }
    replica.wait_for_indexing().await;
    let read_contents = async |tenant: &TestTenant| {
        let mut rows = tenant.scan_rows(json!({})).await;
        rows.as_array_mut().unwrap().iter_mut().for_each(|row| row["version"] = Value::Null);
        let edges = tenant.call_operation(Query, json!({"queries": [{"type": "edges"}]})).await;
        json!([rows, edges["results"], tenant.call_operation(Describe, json!({})).await["schema"]])
    };
    assert_eq!(read_contents(&replica).await, read_contents(tenant).await);
}

#[lantern_virtual_time::test]
async fn change_has_its_request_id_and_the_operations_that_were_resolved() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let upsert = |id: usize| json!({"op": "upsert", "id": id.to_string(), "fields": {"n": 1}});
    tenant.commit_operations((0..200).map(upsert)).await;
    let operations = json!([
        {"op": "patch_where", "filter": {"n": {"$eq": 1}}, "max_rows": 200, "set": {"m": 2}, "unset": ["n"]},
        upsert(7),
        {"op": "delete_where", "filter": {"n": {"$eq": 5}}, "max_rows": 9},
        {"op": "patch", "id": "8", "set": {"vector": [1, 2]}},
        {"op": "delete", "id": "9"},
    ]);
    tenant.call_operation(Commit, json!({"request_id": "mixed", "operations": operations})).await;
    let expected = Value::from_iter([(0, 0, 200), (2, 201, 201), (3, 201, 202), (4, 202, 205)].map(
        |(index, start, end)| json!({"operation": operations[index], "start": start, "end": end}),
    ));
    for operation in [Describe, Checkpoint] {
        tenant.call_operation(operation, json!({})).await;
        tenant.crash_node().await;
        let change = read_change(&tenant, 2).await;
        assert_eq!((&change["request_id"], &change["resolutions"]), (&json!("mixed"), &expected));
        assert_eq!(change["operations"][200], upsert(7));
    }
    assert_eq!(read_change(&tenant, 1).await["resolutions"], json!([]));
    assert_feed_reproduces(&tenant).await;
}

#[lantern_virtual_time::test]
async fn changes_have_their_preconditions_at_each_write_version() {
    let preconditions = json!([{"id": "a", "version": null}, {"position": 1}]);
    for max in [VersionRange::CURRENT.min, VersionRange::CURRENT.max] {
        let mut options = create_options(Layout::Shared);
        options.cluster.versions.max = max;
        let tenant = TestTenant { cluster: TestCluster::start(1, options).await, name: "tenant" };
        tenant.call_operation(PutSchema, json!({})).await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": 60})).await;
        let operations = json!([{"op": "patch", "id": "a", "create": true}]);
        let commit =
            json!({"request_id": "a", "preconditions": preconditions, "operations": operations});
        tenant.call_operation(Commit, commit).await;
        for _ in 0..2 {
            let change = read_change(&tenant, 2).await;
            assert_eq!(change["preconditions"], preconditions);
            assert_eq!(change["resolutions"][0]["operation"], operations[0]);
            tenant.crash_node().await;
            tenant.call_operation(Checkpoint, json!({})).await;
        }
    }
}

#[lantern_virtual_time::test]
async fn feed_applies_across_restores_between_conflicting_uses_of_a_field() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let start_position = tenant.upsert_row("a", "kept").await;
    let mut positions = Vec::new();
    for (schema, value) in [
        (json!({"vectors": {"field": {"dimensions": 2}}}), json!([1, 2])),
        (json!({"vectors": {"field": {"dimensions": 3}}}), json!([1, 2, 3])),
        (json!({"text": {"field": {}}}), json!("words")),
        (json!({}), json!(7)),
    ] {
        tenant.restore_position(start_position).await;
        tenant.call_operation(PutSchema, schema).await;
        let upsert = json!({"op": "upsert", "id": value.to_string(), "fields": {"field": value}});
        positions.push(tenant.commit_operations([upsert]).await);
    }
    for index in [1, 0, 2, 3] {
        tenant.restore_position(positions[index]).await;
    }
    assert_feed_reproduces(&tenant).await;
}

#[lantern_virtual_time::test]
async fn restore_above_32_mib_spans_pages_that_have_only_the_differences() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let (ids, text) = (Vec::from_iter((10..50).map(|id| id.to_string())), " ".repeat(900_000));
    for id in &ids {
        tenant.upsert_row(id, &text).await;
    }
    let position = tenant.upsert_row("unchanged", "x").await;
    let after =
        tenant.commit_operations(ids.iter().map(|id| json!({"op": "delete", "id": id}))).await;
    tenant.call_operation(Compact, json!({})).await;
    let position = tenant.restore_position(position).await;

    let error = &tenant.send_request(GetChanges, json!({"after": after})).await["error"];
    assert_eq!(
        json!([error["code"], error["resume_position"]]),
        json!(["snapshot_expired", position])
    );
    let changes = read_paged_changes(&tenant, after).await;
    assert!(changes.len() >= 5 && changes.iter().all(|change| change["position"] == position));
    let operations = changes.iter().flat_map(|change| change["operations"].as_array().unwrap());
    let fields = json!({"text": text, "vector": [1.0, 2.0]});
    assert!(
        operations
            .cloned()
            .eq(ids.iter().map(|id| json!({"op": "upsert", "id": id, "fields": fields})))
    );
}

#[lantern_virtual_time::test]
async fn paged_feed_reproduces_random_restores_across_patches_and_field_drops() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let mut tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.cluster.options.tenant.min_bulk_patch_row_count = 1;
    tenant.crash_node().await;
    let draw = |count: u64| tenant.cluster.runtime.random_u64() % count;
    let mut position = 0;
    for _ in 0..8 {
        for _ in 0..25 {
            let ([id, target], n) = ([draw(30), draw(3)].map(|id| id.to_string()), draw(3));
            let fields = json!({"n": n, "note": "x".repeat(400), "vector": [n, 1]});
            let operation = match draw(6) {
                0 => json!({"op": "delete", "id": id}),
                1 => json!({"op": "patch_where", "filter": {"n": n}, "set": {"m": position}}),
                2 => {
                    json!({"op": "upsert_edge", "source": id, "label": "", "target": target, "fields": {"n": n}})
                }
                _ => json!({"op": "upsert", "id": id, "fields": fields}),
            };
            position = tenant.commit_operations([operation]).await;
            let name = ["note", "vector", "m"][n as usize].into();
            match draw(16) {
                0 => _ = tenant.call_operation(DropField { name }, json!({})).await,
                1..4 => _ = tenant.call_operation(Checkpoint, json!({})).await,
                _ => {}
            }
        }
        tenant.restore_position(position - draw(position.min(40))).await;
        assert_changes_reproduce(&tenant, &read_paged_changes(&tenant, 0).await).await;
        tenant.with_name("replica").call_operation(Delete, json!({"purge": true})).await;
    }
}

#[lantern_virtual_time::test]
async fn restore_of_two_edges_of_a_hub_is_a_change_of_those_edges() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let create_operation = |name, target: usize| json!({"op": name, "source": "hub", "label": "x", "target": target.to_string()});
    for start in (0..100_000).step_by(10_000) {
        let edges = (start..start + 10_000).map(|target| create_operation("upsert_edge", target));
        tenant.commit_operations(edges).await;
    }
    let changes = [create_operation("delete_edges", 9), create_operation("upsert_edge", 100_000)];
    let position = tenant.commit_operations(changes).await;
    let change = read_change(&tenant, tenant.restore_position(position - 1).await).await;
    let expected = [("delete_edges", 100_000), ("delete_edges", 9), ("upsert_edge", 9)];
    assert_eq!(change["operations"], json!(expected.map(|(name, id)| create_operation(name, id))));
}

#[lantern_virtual_time::test]
async fn feed_encodes_vectors_in_base64_on_request() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.upsert_row("a", "").await;
    let page = tenant.call_operation(GetChanges, json!({"vector_encoding": "base64"})).await;
    assert_eq!(page["changes"][0]["operations"][0]["fields"]["vector"], "AACAPwAAAEA=");
}

#[lantern_virtual_time::test]
async fn feed_pages_count_towards_the_query_quota() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.call_operation(PutSettings, json!({"quotas": {"queries_per_second": 1}})).await;
    let reads = (0..20).map(|_| tenant.get_error_code(GetChanges, json!({})));
    let codes = futures::future::join_all(reads).await;
    assert!(codes.contains(&Value::Null) && codes.contains(&json!("overloaded")), "{codes:?}");
}

#[lantern_virtual_time::test]
async fn pages_of_one_archive_download_it_once() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    for id in ["a", "b"] {
        tenant.upsert_row(id, &"x".repeat(100_000)).await;
    }
    tenant.call_operation(Checkpoint, json!({})).await;
    read_change(&tenant, 1).await;
    for key in tenant.cluster.store.inspect_keys("runs/") {
        tenant.cluster.store.overwrite_object(&key, None);
    }
    assert_eq!(read_change(&tenant, 2).await["operations"][0]["id"], "b");
}

#[lantern_virtual_time::test]
async fn caught_up_consumer_continues_after_a_purge_and_what_it_read_expires() {
    const TEXTS: [&str; 2] = ["b4Xr7Tq2Mz9Lc1Vf", "k8Gd3Pw6Ys0Hn5Ja"];
    for padding_bytes in [0, 70_000] {
        let tenant = TestTenant::start(4000).await;
        let write_and_delete = async |id| {
            let text = "x".repeat(padding_bytes);
            let upsert = json!({"op": "upsert", "id": id, "fields": {"text": text}});
            tenant.commit_operations([upsert, json!({"op": "delete", "id": id})]).await
        };
        let after = write_and_delete(TEXTS[0]).await;
        let write_during_purge = async {
            tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            write_and_delete(TEXTS[1]).await;
            tenant.call_operation(Checkpoint, json!({})).await
        };
        let (body, reply) = (json!({}), tenant.call_operation(GetGeneration, json!({})).await);
        let conditions = serde_json::from_value::<TenantGeneration>(reply).unwrap().into();
        let purge = tenant.cluster.send_conditional_request(0, "tenant", Purge, &body, conditions);
        assert_eq!(tokio::join!(purge, write_during_purge).0.unwrap().status, 200);
        sleep_seconds(900).await;
        assert!(!tenant.is_stored(TEXTS[0]));
        assert_eq!(read_change(&tenant, after + 1).await["operations"][0]["id"], TEXTS[1]);
        let code = tenant.get_error_code(GetChanges, json!({"after": after - 1})).await;
        assert_eq!(code, "snapshot_expired");
        assert_eq!(tenant.list_ids(json!({"at_position": after})).await, "snapshot_expired");
        sleep_seconds(5000).await;
        assert!(!tenant.is_stored(TEXTS[1]));
    }
}

#[lantern_virtual_time::test]
async fn waiting_consumer_follows_a_restore() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let after = tenant.upsert_row("a", "undone").await;
    let poll = tenant.call_operation(GetChanges, json!({"after": after, "wait_ms": 30_000}));
    let (page, position) = tokio::join!(poll, tenant.restore_position(0));
    assert_eq!(page["changes"][0]["position"], position);
}

#[lantern_virtual_time::test]
async fn restore_between_two_attempts_of_a_purge_gives_the_feed_a_resume_position() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let first_position = tenant.upsert_row("a", "text").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    let position = tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    let (purge, conditions) = ((Purge, json!({})), tenant.look_up_generation().await);
    let originals = tenant.replace_objects("runs/", None);
    tenant.crash_node().await;
    assert_eq!(tenant.send_change(&purge, &conditions).await["error"]["code"], "corruption");
    tenant.write_objects(originals);
    tenant.restore_position(first_position).await;
    let last_position = tenant.upsert_row("b", "text").await;
    assert_eq!(tenant.send_change(&purge, &conditions).await["position"], last_position);

    let reply = tenant.send_request(GetChanges, json!({"after": position})).await;
    assert_eq!(reply["error"]["resume_position"], last_position, "{reply}");
    assert_eq!(tenant.list_ids(json!({"at_position": last_position})).await, json!(["a", "b"]));
    tenant.call_operation(GetChanges, json!({"after": last_position})).await;
}

#[lantern_virtual_time::test]
async fn schema_record_is_tagged_from_write_version_6_and_has_the_same_change() {
    let mut changes = Vec::new();
    for (write_version, outer_type, expected_type) in [(5, 0x04, 0x0a), (6, 0x0c, 0x0b)] {
        let tenant = TestTenant::start_at_version(write_version).await;
        tenant.call_operation(PutSchema, json!({})).await;
        let position = tenant.upsert_row("row", "text").await;
        let runtime = tenant.cluster.get_node(0).process.get_runtime();
        let start_time_ms = runtime.get_unix_time().as_millis() as u64;
        tenant.call_operation(PutSchema, json!({"text": {"body": {"language": "english"}}})).await;
        let has_record = (start_time_ms..=runtime.get_unix_time().as_millis() as u64).any(|time| {
            let prefix = [&[outer_type][..], &time.to_le_bytes(), &[expected_type]].concat();
            let store = &tenant.cluster.store;
            (store.inspect_keys("streams/").iter().filter_map(|key| store.inspect_object(key)))
                .any(|segment| segment.windows(prefix.len()).any(|window| window == prefix))
        });
        assert!(has_record, "write version {write_version} stored no type {expected_type}");
        tenant.crash_node().await;
        let mut page = tenant.call_operation(GetChanges, json!({"after": position})).await;
        assert!(page["changes"][0]["time"].take().is_string(), "{page}");
        changes.push(page["changes"][0].take());
    }
    assert_eq!(changes[0], changes[1]);
}

#[lantern_virtual_time::test]
async fn feed_of_a_restore_across_a_field_drop_has_the_row_with_the_empty_id() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let tenant = TestTenant::start(DAY_SECONDS).await;
    // Each row fills a page.
    let upsert = |id| json!({"op": "upsert", "id": id, "fields": {"note": "x".repeat(5000)}});
    let position = tenant.commit_operations(["", "a", "b"].map(upsert)).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.call_operation(DropField { name: "note".into() }, json!({})).await;
    tenant.restore_position(position).await;
    assert_changes_reproduce(&tenant, &read_paged_changes(&tenant, 0).await).await;
}
