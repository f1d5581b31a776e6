//! A field that only the tagged form of a schema has survives every path of a schema.
//!
//! `TenantSchema::write_version` is such a field. It is declared like any new one, and no encoder
//! names it. A change of the schema sets it, so each test makes one change and no later one.

use lantern_api::TenantOperation::*;
use lantern_bucket::MemoryBucket;
use lantern_encoding::Encoding;
use lantern_log::{format::decode_manifest, get_manifest_key};
use lantern_tenant::CheckpointState;
use serde::Deserialize;
use serde_json::{Value, json};

use super::TestTenant;
use crate::harness::sleep_seconds;

#[derive(Deserialize)]
struct StoredSnapshot {
    schema: StoredSchema,
}

#[derive(Deserialize)]
struct StoredSchema {
    write_version: Option<u8>,
}

/// Returns whether the checkpoint of the tenant `name` in `store` has the field.
fn has_tagged_field(store: &MemoryBucket, name: &str) -> bool {
    let name = name.parse().unwrap();
    let object = store.inspect_object(&get_manifest_key(&name)).unwrap();
    let manifest = decode_manifest(&name, &object).unwrap();
    let snapshot = CheckpointState::decode(&manifest.checkpoint_state).unwrap().snapshot;
    let stored: StoredSnapshot = Encoding::Tagged.decode_value(&snapshot[1..]).unwrap();
    stored.schema.write_version.is_some()
}

/// Returns a tenant of write version 5 in a cluster at version 6. Only its log has the field, in
/// the record before the returned position.
async fn create_upgraded_tenant() -> (TestTenant, u64) {
    let mut tenant = TestTenant::start_at_version(5).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": 86_400})).await;
    tenant.upsert_row("old", "text").await;
    tenant.cluster.options.cluster.versions.max = 6;
    tenant.crash_node().await;
    sleep_seconds(610).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.call_operation(PutSchema, json!({"text": {"title": {}}})).await;
    let position = tenant.upsert_row("new", "text").await;
    assert!(!has_tagged_field(&tenant.cluster.store, tenant.name));
    (tenant, position)
}

async fn copy_position(source: &TestTenant, target: &'static str, position: u64) -> Value {
    let copy = CopyFrom { source: source.name.parse().unwrap() };
    let request = json!({"request_id": target, "target": target, "position": position});
    source.with_name(target).call_operation(copy, request).await
}

#[lantern_virtual_time::test]
async fn field_survives_the_log_takeovers_and_checkpoints() {
    let (tenant, _) = create_upgraded_tenant().await;
    for row_id in ["after the replay", "after the checkpoint"] {
        tenant.crash_node().await;
        tenant.upsert_row(row_id, "text").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        assert!(has_tagged_field(&tenant.cluster.store, tenant.name), "{row_id}");
    }
}

#[lantern_virtual_time::test]
async fn field_survives_the_history_an_undelete_and_a_copy() {
    let (tenant, position) = create_upgraded_tenant().await;
    // Each checkpoint stores an archive, which starts with a schema.
    for row_id in ["a", "b", "c"] {
        tenant.upsert_row(row_id, &"archived ".repeat(100)).await;
        tenant.call_operation(Checkpoint, json!({})).await;
    }
    tenant.call_operation(Delete, json!({})).await;
    tenant.crash_node().await;
    tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
    assert!(has_tagged_field(&tenant.cluster.store, tenant.name));
    let page = tenant.call_operation(GetChanges, json!({"after": position})).await;
    assert_eq!(page["changes"][2]["operations"][0]["id"], "c", "{page}");

    for (target, position, expected) in
        [("before", position - 2, false), ("after", position, true), ("later", position + 2, true)]
    {
        copy_position(&tenant, target, position).await;
        assert_eq!(has_tagged_field(&tenant.cluster.store, target), expected, "{target}");
    }
}

#[lantern_virtual_time::test]
async fn field_survives_a_backup_and_its_restore() {
    for has_checkpoint in [false, true] {
        let ((mut tenant, _), backup) = (create_upgraded_tenant().await, MemoryBucket::default());
        if has_checkpoint {
            tenant.call_operation(Checkpoint, json!({})).await;
        }
        tenant.write_backup(&backup).await.unwrap();
        assert!(has_tagged_field(&backup, tenant.name));
        tenant.lose_bucket(&backup).await;
        assert!(has_tagged_field(&tenant.cluster.store, tenant.name));
        assert_eq!(tenant.list_ids(json!({})).await, json!(["new", "old"]));
    }
}

/// Readers of state version 4 cannot decode the schemas that a history of write version 6 embeds.
#[lantern_virtual_time::test]
async fn state_with_a_history_has_version_5_at_write_version_6() {
    let tenant = TestTenant::start_at_version(6).await;
    tenant.with_name("source").call_operation(PutSchema, json!({})).await;
    let copy = CopyFrom { source: "source".parse().unwrap() };
    for (operation, body) in [
        (PutSchema, json!({"text": {"text": {}}})),
        (PinSnapshot, json!({})),
        (Restore, json!({"request_id": "restore", "position": 0})),
        (Delete, json!({})),
        (Restore, json!({"request_id": "undelete"})),
        (Delete, json!({})),
        (PutSchema, json!({})),
        (Delete, json!({"purge": true})),
        (copy, json!({"request_id": "copy", "target": tenant.name})),
    ] {
        tenant.call_operation(operation.clone(), body).await;
        assert_eq!(tenant.inspect_manifest().checkpoint_state[0], 5, "{operation:?}");
    }
}
