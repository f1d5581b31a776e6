//! Restores of a backup that has a field's activation, and the runs from before its indexing.

use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, back_up_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant, read_faults::ReadFault};
use crate::harness::sleep_seconds;

async fn restore_unindexed_runs(retention_seconds: u64) -> TestTenant {
    let (mut tenant, backup) =
        (TestTenant::start(retention_seconds).await, MemoryBucket::default());
    let fields = json!({"text": "sealed", "point": [3, 4]});
    tenant.commit_operations([json!({"op": "upsert", "id": "a", "fields": fields})]).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    // This commit keeps the shared stream from being trimmed.
    tenant.create_with_row("other", "a").await;
    let old_keys = tenant.cluster.store.inspect_keys("runs/tenant/");
    let source =
        tenant.open_with_fault(&tenant.cluster.store, ReadFault::delay_prefix("streams/", 8));
    let [_, target] = tenant.open_databases(&backup);
    let declare_fields = async {
        sleep_seconds(3).await;
        let schema = json!({"text": {"text": {}}, "vectors": {"point": {"dimensions": 2}}});
        tenant.call_operation(PutSchema, schema).await;
        tenant.wait_for_indexing().await;
    };
    let options =
        BackupOptions { tenants: vec![tenant.name.parse().unwrap()], ..Default::default() };
    let progress = ProgressBar::hidden();
    tokio::join!(back_up_database(&source, &target, &options, &progress), declare_fields)
        .0
        .unwrap();
    assert!(old_keys.iter().any(|key| backup.inspect_object(key).is_some()));
    tenant.lose_bucket(&backup).await;
    tenant.cluster.get_node(0).process.set_unix_time(tenant.cluster.runtime.get_unix_time());
    assert_eq!(tenant.call_operation(Describe, json!({})).await["indexing"], json!({}));
    sleep_seconds(10).await;
    tenant
}

async fn assert_indexes_find_row(tenant: &TestTenant, at_position: Option<u64>) {
    for query in [
        json!({"type": "search", "text": {"field": "text", "query": "sealed"}}),
        json!({"type": "search", "vector": {"field": "point", "value": [1, 1]}}),
        json!({"type": "scan", "filter": {"point": {"$exists": true}}}),
    ] {
        let request = json!({"at_position": at_position, "queries": [query]});
        let reply = tenant.call_operation(Query, request).await;
        assert_eq!(reply["results"][0]["rows"][0]["id"], "a", "{query}");
    }
}

#[lantern_virtual_time::test]
async fn restored_indexes_have_the_rows_from_before_their_activation() {
    assert_indexes_find_row(&restore_unindexed_runs(0).await, None).await;
}

#[lantern_virtual_time::test]
async fn restored_history_is_readable_after_a_backup_during_indexing() {
    let tenant = restore_unindexed_runs(DAY_SECONDS).await;
    let position = tenant.upsert_row("b", "x").await;
    tenant.upsert_row("c", "x").await;
    tenant.call_operation(Compact, json!({})).await;
    for position in [position - 1, position] {
        assert_indexes_find_row(&tenant, Some(position)).await;
    }
}
