//! Past reads, restores, undeletes, copies and the change feed.

use lantern_api::{Position, TenantGeneration, TenantOperation::*};
use lantern_cache::{Cache, CacheOptions};
use lantern_log::format::decode_manifest;
use lantern_run::{BlockAddress, RunStore};
use lantern_snapshot::Snapshot;
use lantern_tenant::CheckpointState;
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

#[lantern_virtual_time::test]
async fn every_position_and_time_is_readable_across_roots_pages_and_a_crash() {
    for (write_version, max_manifest_bytes) in [(5, 8192), (6, 8192)] {
        let mut options = crate::harness::create_options(lantern_node::Layout::Shared);
        options.cluster.versions.max = write_version;
        check_every_position_and_time(
            TestTenant::start_with(DAY_SECONDS, options).await,
            max_manifest_bytes,
        )
        .await;
    }
}

async fn check_every_position_and_time(tenant: TestTenant, max_manifest_bytes: usize) {
    let mut times = Vec::new();
    for index in 0..80 {
        tenant.upsert_row(&index.to_string(), &"x".repeat(70_000)).await;
        times.push(tenant.format_present_time());
        sleep_seconds(1).await;
        if index < 77 {
            tenant.call_operation(Checkpoint, json!({})).await;
        }
    }
    tenant.crash_node().await;
    tenant.call_operation(Compact, json!({})).await;
    sleep_seconds(200).await;
    for (position, time) in (1..).zip(times) {
        for key in [json!({"at_position": position}), json!({"at_time": time})] {
            let mut request = key.clone();
            request["queries"] = json!([{"type": "count"}]);
            let reply = tenant.call_operation(Query, request).await;
            assert_eq!([&reply["position"], &reply["results"][0]["count"]], [position; 2], "{key}");
        }
    }
    assert_eq!(tenant.list_ids(json!({"at_position": 81})).await, "position_not_reached");
    assert_eq!(
        tenant.list_ids(json!({"at_time": "2001-01-01T00:00:00Z"})).await,
        "snapshot_expired"
    );
    assert_eq!(tenant.list_ids(json!({"at_time": "yesterday"})).await, "invalid_request");
    let manifest_bytes =
        tenant.cluster.store.inspect_object("tenants/tenant/manifest").unwrap().len();
    assert!(manifest_bytes < max_manifest_bytes, "{manifest_bytes}");
}

#[lantern_virtual_time::test]
async fn restore_brings_back_a_dropped_field_and_takes_effect_once() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let position = tenant.upsert_row("a", "kept").await;
    let expected_rows = tenant.scan_rows(json!({})).await;
    let generation: TenantGeneration =
        serde_json::from_value(tenant.call_operation(GetGeneration, json!({})).await).unwrap();
    let drop_fields = async || {
        for name in ["text", "vector"] {
            let operation = DropField { name: name.into() };
            let reply = tenant
                .cluster
                .send_conditional_request(0, "tenant", operation, &json!({}), generation.into())
                .await;
            assert_eq!(reply.unwrap().status, 200);
        }
    };
    drop_fields().await;
    tenant
        .call_operation(
            PutSchema,
            json!({"vectors": {"vector": {"dimensions": 2, "metric": "cosine"}}}),
        )
        .await;
    let undone_position = tenant.upsert_row("b", "undone").await;
    tenant.call_operation(Compact, json!({})).await;
    sleep_seconds(200).await;

    let request = json!({"request_id": "undo", "position": position});
    let reply = tenant.call_operation(Restore, request.clone()).await;
    assert_eq!(reply, json!({"position": undone_position + 1}));
    drop_fields().await;
    assert_eq!(tenant.scan_rows(json!({})).await, expected_rows);
    tenant.upsert_row("c", "later").await;
    for operation in [Checkpoint, Compact] {
        tenant.crash_node().await;
        tenant.call_operation(operation, json!({})).await;
        assert_eq!(tenant.call_operation(Restore, request.clone()).await, reply);
        assert_eq!(tenant.upsert_row("a", "kept").await, position);
        assert_eq!(tenant.upsert_row("b", "undone").await, undone_position);
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "c"]));
        assert_eq!(tenant.scan_rows(json!({})).await[0], expected_rows[0]);
    }
    assert_eq!(tenant.list_ids(json!({"at_position": undone_position})).await, json!(["a", "b"]));
    for (request, expected_code) in [
        (json!({"request_id": "undo", "position": 0}), "request_id_reused"),
        (json!({"request_id": "other"}), "invalid_request"),
        (json!({"request_id": "other", "position": 99}), "position_not_reached"),
    ] {
        assert_eq!(tenant.get_error_code(Restore, request).await, expected_code);
    }
    let page = tenant.call_operation(GetChanges, json!({"after": undone_position})).await;
    assert_eq!(page["changes"][0]["position"], reply["position"]);
    super::feed::assert_feed_reproduces(&tenant).await;
}

#[lantern_virtual_time::test]
async fn deleted_tenant_is_restored_or_copied_after_its_name_was_created_again() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let position = tenant.upsert_row("a", "kept").await;
    tenant.call_operation(Delete, json!({})).await;
    assert_eq!(tenant.list_ids(json!({})).await, "tenant_not_found");
    let reply = tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
    sleep_seconds(900).await;
    tenant.crash_node().await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));

    tenant.call_operation(Delete, json!({})).await;
    assert_eq!(tenant.call_operation(Restore, json!({"request_id": "undelete"})).await, reply);
    assert_eq!(tenant.list_ids(json!({})).await, "tenant_not_found");
    tenant.call_operation(PutSchema, json!({"text": {"text": {"language": "english"}}})).await;
    tenant.upsert_row("b", "undone").await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
    sleep_seconds(900).await;
    assert_eq!(tenant.list_copied_ids(true, json!({"position": position})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn copy_is_independent_of_its_source() {
    let source = TestTenant::start(0).await;
    let target = source.with_name("target");
    source.upsert_row("a", "copied").await;
    let expected_rows = source.scan_rows(json!({})).await;
    let copy_tenant = async |name: &str, request_id| {
        let operation = CopyFrom { source: name.parse().unwrap() };
        target.send_request(operation, json!({"request_id": request_id, "target": "target"})).await
    };
    assert_eq!(copy_tenant("absent", "first").await["error"]["code"], "tenant_not_found");
    let (reply, duplicate) =
        tokio::join!(copy_tenant("tenant", "first"), copy_tenant("tenant", "first"));
    assert_eq!([&reply, &duplicate], [&json!({"position": 2}); 2]);
    assert_eq!(source.call_operation(ListSnapshots, json!({})).await["snapshots"], json!([]));
    source.call_operation(Delete, json!({})).await;
    sleep_seconds(900).await;
    source.crash_node().await;
    assert_eq!(copy_tenant("tenant", "first").await, reply);
    assert_eq!(copy_tenant("tenant", "second").await["error"]["code"], "tenant_exists");
    assert_eq!(target.scan_rows(json!({})).await, expected_rows);
    assert_eq!(target.upsert_row("a", "the source's request ids are free").await, 3);
}

#[lantern_virtual_time::test]
async fn feed_has_commits_and_schema_changes_and_waits_for_the_next() {
    let tenant = TestTenant::start(0).await;
    assert_eq!(tenant.get_error_code(GetChanges, json!({})).await, "snapshot_expired");
    tenant.call_operation(PutSettings, json!({"retention_seconds": 60})).await;
    tenant.upsert_row("a", "first").await;
    tenant.call_operation(Resolve, json!({"request_id": "aborted"})).await;
    tenant.call_operation(DropField { name: "vector".into() }, json!({})).await;
    let schema = json!({"vectors": {}, "text": {"title": {"language": "english"}}});
    tenant.call_operation(PutSchema, schema.clone()).await;
    let read_changes = async |request| {
        let page = tenant.call_operation(GetChanges, request).await;
        let changes = page["changes"].as_array().unwrap().iter();
        json!([
            Value::from_iter(
                changes.map(|change| json!([change["position"], change["operations"]]))
            ),
            page["position"]
        ])
    };
    let expected = [
        json!([2, [{"op": "upsert", "id": "a", "fields": {"text": "first", "vector": [1.0, 2.0]}}]]),
        json!([4, [{"op": "drop_field", "name": "vector"}]]),
        json!([5, [{"op": "put_schema", "schema": schema}]]),
    ];
    assert_eq!(read_changes(json!({"after": 1})).await, json!([expected, 5]));
    assert_eq!(read_changes(json!({"after": 2, "limit": 1})).await, json!([[expected[1]], 4]));
    let commit_later = async {
        sleep_seconds(25).await;
        tenant.upsert_row("b", "second").await
    };
    let (page, position) =
        tokio::join!(read_changes(json!({"after": 5, "wait_ms": 30_000})), commit_later);
    assert_eq!(page[0][0][0], position);
    sleep_seconds(45).await;
    assert_eq!(tenant.get_error_code(GetChanges, json!({"after": 4})).await, "snapshot_expired");
    assert_eq!(tenant.list_ids(json!({"at_position": 4})).await, "snapshot_expired");
    assert_eq!(tenant.call_operation(GetHistory, json!({})).await["earliest_position"], 5);
    assert_eq!(tenant.list_ids(json!({"at_position": 5})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn creation_stores_no_object_before_its_manifest() {
    let tenant = TestTenant::start(DAY_SECONDS).await.with_name("wide");
    let fields = (0..8).map(|index| (format!("{index:060}"), json!({"language": "english"})));
    tenant.call_operation(PutSchema, json!({"text": serde_json::Map::from_iter(fields)})).await;
    assert_eq!(tenant.cluster.store.inspect_keys("runs/"), Vec::<String>::new());
    assert_eq!(tenant.list_ids(json!({"at_position": 0})).await, json!([]));
}

#[lantern_virtual_time::test]
async fn feed_returns_a_change_that_exceeds_the_memory_of_one_request() {
    let mut tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.cluster.kill_node(0);
    tenant.cluster.options.memory_limit = 256 << 20;
    tenant.cluster.start_nodes([0]).await;
    for index in 0..20 {
        tenant.upsert_row(&index.to_string(), &"x".repeat(900_000)).await;
    }
    let patches =
        Vec::from_iter((0..20).map(
            |index| json!({"op": "patch", "id": index.to_string(), "set": {"vector": [3, 4]}}),
        ));
    tenant.call_operation(Commit, json!({"request_id": "large", "operations": patches})).await;
    let page = tenant.call_operation(GetChanges, json!({"after": 20})).await;
    assert_eq!(
        page["changes"][0]["operations"][19]["fields"]["text"].as_str().map(str::len),
        Some(900_000)
    );
}

#[lantern_virtual_time::test]
async fn abandoned_restore_does_not_undo_the_commits_after_its_rerun() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let position = tenant.upsert_row("a", "text").await;
    let conditions = tenant.look_up_generation().await;
    let [abandoned, rerun] =
        ["abandoned", "rerun"].map(|id| (Restore, json!({"request_id": id, "position": position})));
    let reply = tenant.send_change(&rerun, &conditions).await;
    tenant.upsert_row("b", "text").await;
    let error = tenant.send_change(&abandoned, &conditions).await["error"].take();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
    assert_eq!([&error["code"], &error["outcome"]], ["schema_conflict", "refused"]);
    assert_eq!(tenant.send_change(&rerun, &conditions).await, reply);
}

#[lantern_virtual_time::test]
async fn restore_to_a_pin_with_a_missing_run_keeps_the_present_state() {
    let tenant = TestTenant::start(0).await;
    let position = tenant.upsert_row("old", "text").await;
    tenant.call_operation(CreatePin { id: "pin".into() }, json!({})).await;
    let runs = tenant.replace_objects("runs/", None);
    tenant.write_objects(runs.clone());
    tenant.commit_operations([json!({"op": "delete", "id": "old"})]).await;
    tenant.upsert_row("new", "text").await;
    tenant.call_operation(Compact, json!({})).await;
    tenant.write_objects(runs.iter().map(|(key, _)| (key.clone(), None)));
    let restore = json!({"request_id": "restore", "position": position});
    assert_eq!(tenant.get_error_code(Restore, restore.clone()).await, "corruption");
    assert_eq!(tenant.list_ids(json!({})).await, json!(["new"]));
    tenant.write_objects(runs);
    tenant.call_operation(Restore, restore).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["old"]));
}

#[lantern_virtual_time::test]
async fn restore_verifies_a_run_that_the_present_state_keeps_only_for_request_ids() {
    let tenant = TestTenant::start(0).await;
    let first_position = tenant.upsert_row("a", "text").await;
    tenant.call_operation(CreatePin { id: "first".into() }, json!({})).await;
    let (store, old_keys) = (&tenant.cluster.store, tenant.cluster.store.inspect_keys("runs/"));
    let position = tenant.upsert_row("b", "text").await;
    tenant.call_operation(CreatePin { id: "second".into() }, json!({})).await;
    let key = store.inspect_keys("runs/").into_iter().find(|key| !old_keys.contains(key)).unwrap();
    tenant.restore_position(first_position).await;
    tenant.upsert_row("c", "text").await;
    let originals = tenant.replace_objects(&key, None);
    let restore = json!({"request_id": "restore", "position": position});
    let code = tenant.get_error_code(Restore, restore.clone()).await;
    assert_eq!(code, "corruption");
    tenant.write_objects(originals);
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "c"]));
    tenant.call_operation(Restore, restore).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
}

#[lantern_virtual_time::test]
async fn restore_verifies_a_shared_run_only_if_it_brings_data_of_that_run_back() {
    let upsert = |id| json!({"op": "upsert", "id": id, "fields": {}});
    let edge = json!({"op": "upsert_edge", "source": "a", "label": "link", "target": "b"});
    for (operation, expected) in [
        (upsert("new"), json!(null)),
        (upsert("c"), json!("corruption")),
        (json!({"op": "delete", "id": "c"}), json!("corruption")),
        (json!({"op": "delete_edges", "source": "a"}), json!("corruption")),
    ] {
        let tenant = TestTenant::start(0).await;
        let rows = ["a", "b", "c", "d", "e", "f", "g", "h"].map(upsert);
        let position = tenant.commit_operations(rows.into_iter().chain([edge.clone()])).await;
        tenant.call_operation(CreatePin { id: "pin".into() }, json!({})).await;
        tenant.commit_operations([operation.clone()]).await;
        // The node's cache has the run, so only a verification reads the bucket's object.
        tenant.replace_objects("runs/", Some("damaged".into()));
        let restore = json!({"request_id": "restore", "position": position});
        assert_eq!(tenant.get_error_code(Restore, restore).await, expected, "{operation}");
    }
}

/// Returns a tenant whose row `a` was replaced and compacted, the position before that, and the key
/// of the run that only its history needs.
pub(super) async fn start_with_replaced_run() -> (TestTenant, u64, String) {
    let tenant = TestTenant::start(0).await;
    let position = tenant.upsert_row("a", "old").await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": DAY_SECONDS})).await;
    let [key] = <[String; 1]>::try_from(tenant.cluster.store.inspect_keys("runs/")).unwrap();
    tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    tenant.upsert_row("b", "new").await;
    tenant.call_operation(Compact, json!({})).await;
    (tenant, position + 1, key)
}

#[lantern_virtual_time::test]
async fn restore_with_a_retention_refuses_a_state_with_a_missing_run() {
    for is_deleted in [false, true] {
        let (tenant, position, key) = start_with_replaced_run().await;
        if is_deleted {
            tenant.call_operation(Delete, json!({})).await;
        }
        let originals = tenant.replace_objects(&key, None);
        let restore = json!({"request_id": "restore", "position": position});
        assert_eq!(tenant.get_error_code(Restore, restore.clone()).await, "corruption");
        tenant.write_objects(originals);
        tenant.call_operation(Restore, restore).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    }
}

#[lantern_virtual_time::test]
async fn restore_to_a_damaged_state_can_be_undone() {
    let (tenant, position, key) = start_with_replaced_run().await;
    tenant.replace_objects(&key, Some("damaged".into()));
    tenant.crash_node().await;
    let replaced_position = tenant.restore_position(position).await - 1;
    assert_eq!(tenant.list_ids(json!({})).await, "corruption");
    sleep_seconds(900).await;
    tenant.restore_position(replaced_position).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
}

#[lantern_virtual_time::test]
async fn restore_can_be_undone_without_the_archives_of_the_undone_commits() {
    let (tenant, position, _) = start_with_replaced_run().await;
    let (store, mut old_keys) = (&tenant.cluster.store, Vec::new());
    // The first restore reads the first archive, and only the second is lost.
    for id in ["c", "d"] {
        old_keys = store.inspect_keys("runs/");
        tenant.upsert_row(id, &"x".repeat(100_000)).await;
        tenant.call_operation(Checkpoint, json!({})).await;
    }
    let is_archive = |key: &String| {
        !old_keys.contains(key) && store.inspect_object(key).unwrap().starts_with(b"LHST")
    };
    let key = store.inspect_keys("runs/").into_iter().find(is_archive).unwrap();
    tenant.replace_objects(&key, None);
    tenant.crash_node().await;
    let replaced_position = tenant.restore_position(position).await - 1;
    sleep_seconds(900).await;
    tenant.restore_position(replaced_position).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["b", "c", "d"]));
}

#[lantern_virtual_time::test]
async fn restore_to_a_damaged_state_can_be_undone_after_a_commit() {
    for has_crash in [false, true] {
        let (tenant, position, key) = start_with_replaced_run().await;
        let originals = tenant.replace_objects(&key, Some("damaged".into()));
        tenant.crash_node().await;
        let replaced_position = tenant.restore_position(position).await - 1;
        tenant.commit_operations([json!({"op": "upsert", "id": "a"})]).await;
        let last_position = tenant.upsert_row("c", "text").await;
        if has_crash {
            tenant.crash_node().await;
            sleep_seconds(900).await;
        }
        assert_eq!(tenant.list_ids(json!({"at_position": replaced_position})).await, json!(["b"]));
        let restore = json!({"request_id": "undo", "position": replaced_position});
        for _ in 0..2 {
            let reply = tenant.call_operation(Restore, restore.clone()).await;
            assert_eq!(reply["position"], last_position + 1);
            assert_eq!(tenant.upsert_row("c", "text").await, last_position);
            assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
            sleep_seconds(900).await;
        }
        let query = json!({"at_position": last_position});
        assert_eq!(tenant.list_ids(query.clone()).await, "corruption");
        assert!(tenant.cluster.store.inspect_object(&key).is_some());
        tenant.write_objects(originals);
        tenant.crash_node().await;
        assert_eq!(tenant.list_ids(query).await, json!(["a", "c"]));
    }
}

#[lantern_virtual_time::test]
async fn restore_leaves_a_run_with_damaged_keys_or_edges_unread() {
    // An edge table adds 1 to each byte of "damaged-source".
    for damaged_text in ["damaged-row", "ebnbhfe.tpvsdf"] {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        let position = tenant.upsert_row("a", "text").await;
        let upsert = json!({"op": "upsert", "id": "damaged-row"});
        let edge = json!({"op": "upsert_edge", "source": "damaged-source", "label": "cites", "target": "z"});
        tenant.commit_operations([upsert.clone(), edge]).await;
        tenant.cluster.drain_and_stop_node(0).await;
        let store = &tenant.cluster.store;
        for key in store.inspect_keys("runs/") {
            let mut object = store.inspect_object(&key).unwrap().to_vec();
            let mut offsets = (0..object.len())
                .filter(|&offset| object[offset..].starts_with(damaged_text.as_bytes()));
            if let Some(offset) = offsets.next().filter(|_| object.starts_with(b"LRUN")) {
                object[offset] ^= 1;
                store.overwrite_object(&key, Some(object.into()));
            }
        }
        tenant.cluster.start_nodes([0]).await;
        let operations = json!([upsert, {"op": "delete_edges", "source": "damaged-source"}]);
        tenant
            .call_operation(Commit, json!({"request_id": "before", "operations": operations}))
            .await;
        assert_eq!(
            tenant.get_error_code(Checkpoint, json!({})).await,
            "corruption",
            "{damaged_text}"
        );
        tenant.restore_position(position).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
        tenant
            .call_operation(Commit, json!({"request_id": "after", "operations": operations}))
            .await;
        tenant.call_operation(Checkpoint, json!({})).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "damaged-row"]));
    }
}

#[lantern_virtual_time::test]
async fn copy_after_a_restore_needs_no_later_run() {
    for step in 0..DAMAGE_STEP_COUNT {
        // A copy reserves an id in its source, which needs a lookup in each run with other ids than UUIDv7s.
        let (tenant, _) = restore_before_damaged_run(step, true).await;
        let (target, source) = (tenant.with_name("target"), tenant.name.parse().unwrap());
        let copy = json!({"request_id": create_uuid(&tenant), "target": target.name});
        target.call_operation(CopyFrom { source }, copy).await;
        assert_eq!(target.list_ids(json!({})).await, json!(["a"]), "step {step}");
    }
}

const DAMAGE_STEP_COUNT: usize = 40;

#[derive(Clone, Copy, Debug, PartialEq)]
enum RunRegion {
    Header,
    RequestIds,
    Other,
}

/// Returns the region of the byte at `offset` in the only run of `tenant`, which is one object.
async fn find_run_region(tenant: &TestTenant, offset: u64) -> RunRegion {
    const OBJECT_PREFIX_BYTES: u64 = 8;
    let (store, runtime) = (&tenant.cluster.store, tenant.cluster.runtime.clone());
    let manifest = store.inspect_object(&format!("tenants/{}/manifest", tenant.name)).unwrap();
    let manifest = decode_manifest(&tenant.name.parse().unwrap(), &manifest).unwrap();
    let state = CheckpointState::decode(&manifest.checkpoint_state).unwrap();
    let bucket = store.create_client("inspector").open_bucket(&runtime);
    let cache = Cache::new(bucket, runtime.clone(), CacheOptions::default());
    let snapshot =
        Snapshot::open(RunStore { cache, runtime }, Position(0), &state.snapshot).unwrap();
    let [part] = snapshot.load_parts().await.unwrap() else { panic!("the tenant has one run") };
    let reference = part.get_data().get_run().unwrap().get_reference();
    let header: BlockAddress = serde_json::from_value(json!(reference)["header"].take()).unwrap();
    if (OBJECT_PREFIX_BYTES + header.offset..OBJECT_PREFIX_BYTES + header.get_end())
        .contains(&offset)
    {
        RunRegion::Header
    } else if offset >= reference.summary.byte_count - reference.summary.request_bytes {
        RunRegion::RequestIds
    } else {
        RunRegion::Other
    }
}

/// Returns a new UUIDv7, which needs no lookup in a run.
fn create_uuid(tenant: &TestTenant) -> String {
    let runtime = &tenant.cluster.runtime;
    let (time_ms, suffix) = (runtime.get_unix_time().as_millis(), runtime.random_u64() >> 16);
    format!("{:08x}-{:04x}-7000-8000-{suffix:012x}", time_ms >> 16, time_ms & 0xffff)
}

/// Changes the byte at `step` of [`DAMAGE_STEP_COUNT`] offsets in the only run of a tenant. Also returns
/// the position of a state that has only the row "a", and none of that run's, and the region of that byte.
async fn start_with_damaged_run(step: usize, uses_uuids: bool) -> (TestTenant, Value, RunRegion) {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let upsert_row = async |id: &str| {
        let request_id = if uses_uuids { create_uuid(&tenant) } else { id.to_owned() };
        let upsert =
            json!({"op": "upsert", "id": id, "fields": {"text": "text", "vector": [1, 2]}});
        let commit = json!({"request_id": request_id, "operations": [upsert]});
        tenant.call_operation(Commit, commit).await["position"].take()
    };
    let position = upsert_row("a").await;
    upsert_row("b").await;
    tenant.cluster.drain_and_stop_node(0).await;
    let store = &tenant.cluster.store;
    let mut region = None;
    for key in store.inspect_keys("runs/") {
        let mut object = store.inspect_object(&key).unwrap().to_vec();
        if object.starts_with(b"LRUN") {
            let offset = object.len() * step / DAMAGE_STEP_COUNT;
            region = Some(find_run_region(&tenant, offset as u64).await);
            object[offset] ^= 1;
            store.overwrite_object(&key, Some(object.into()));
        }
    }
    tenant.cluster.start_nodes([0]).await;
    (tenant, position, region.unwrap())
}

/// Restores the position that [`start_with_damaged_run`] returns, under a UUIDv7.
async fn restore_before_damaged_run(step: usize, uses_uuids: bool) -> (TestTenant, RunRegion) {
    let (tenant, position, region) = start_with_damaged_run(step, uses_uuids).await;
    let request_id = create_uuid(&tenant);
    tenant.call_operation(Restore, json!({"request_id": request_id, "position": position})).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]), "step {step}");
    let count = json!({"queries": [{"type": "count", "filter": {"text": "text"}}]});
    tenant.call_operation(Query, count).await;
    (tenant, region)
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: only the damaged run has its request ids")]
async fn restore_repairs_damage_at_any_offset_of_a_later_run() {
    let mut failed_steps = Vec::new();
    for step in 0..DAMAGE_STEP_COUNT {
        let (tenant, region) = restore_before_damaged_run(step, false).await;
        let code = tenant.get_error_code(Compact, json!({})).await;
        assert!(code.is_null() || code == "corruption", "step {step}: {code}");
        assert!(
            code.is_null() || region != RunRegion::Other,
            "step {step} is outside the header and the ids"
        );
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]), "step {step}");
        // The commit "b" must never be applied again.
        let retry = json!({"request_id": "b", "operations": [{"op": "upsert", "id": "b"}]});
        let retry_code = tenant.get_error_code(Commit, retry).await;
        assert!(retry_code == "request_id_reused" || retry_code == "corruption", "{retry_code}");
        failed_steps.extend(code.as_str().map(|_| step));
    }
    assert!(
        failed_steps.is_empty(),
        "known issue: only the damaged run has its request ids: {failed_steps:?}"
    );
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the restore looks its id up in the damaged run")]
async fn restore_without_a_uuid_repairs_damage_at_any_offset_of_a_later_run() {
    let mut failed_steps = Vec::new();
    for step in 0..DAMAGE_STEP_COUNT {
        let (tenant, position, region) = start_with_damaged_run(step, false).await;
        let restore = json!({"request_id": "restore", "position": position});
        let code = tenant.get_error_code(Restore, restore).await;
        if code == "corruption" {
            assert_eq!(region, RunRegion::Header, "step {step}");
            failed_steps.push(step);
            continue;
        }
        assert!(code.is_null(), "step {step}: {code}");
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]), "step {step}");
        let count = json!({"queries": [{"type": "count", "filter": {"text": "text"}}]});
        tenant.call_operation(Query, count).await;
    }
    assert!(
        failed_steps.is_empty(),
        "known issue: the restore looks its id up in the damaged run: {failed_steps:?}"
    );
}
