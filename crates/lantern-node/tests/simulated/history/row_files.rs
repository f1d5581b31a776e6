//! Row files outlive the runs that wrote them, so erasures, copies and backups must follow them.

use lantern_api::TenantOperation::*;
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

/// The id of a deleted row. No stored format compresses it.
const SECRET_ID: &str = "h8Pn3Xc6Yr1Dw5Jt";

impl TestTenant {
    /// Checkpoints 40 new rows and `extra_ids`, and returns their position.
    async fn checkpoint_new_rows(&self, extra_ids: &[&str]) -> u64 {
        let create_text = || format!("{:x}", self.cluster.runtime.random_u128());
        let ids = (0..40).map(|_| create_text()).chain(extra_ids.iter().map(|id| id.to_string()));
        let create_upsert =
            |id| json!({"op": "upsert", "id": id, "fields": {"text": create_text()}});
        let position = self.commit_operations(ids.map(create_upsert)).await;
        self.call_operation(Checkpoint, json!({})).await;
        position
    }

    fn list_keys_with_secret(&self) -> Vec<String> {
        let store = &self.cluster.store;
        let mut keys = store.inspect_keys(&format!("runs/{}/", self.name));
        keys.retain(|key| {
            String::from_utf8_lossy(&store.inspect_object(key).unwrap()).contains(SECRET_ID)
        });
        keys
    }

    /// Writes checkpoints until the runs that the tenant has now are merged.
    async fn merge_present_runs(&self) {
        self.checkpoint_new_rows(&[]).await;
        self.checkpoint_new_rows(&[]).await;
    }
}

/// Returns a tenant of one run without dead marks, one of whose row files has [`SECRET_ID`]. Also
/// returns a position before the deletion, and the rows there.
async fn create_tenant_with_unused_row(retention_seconds: u64) -> (TestTenant, u64, Value) {
    let tenant = TestTenant::start(retention_seconds).await;
    let position = tenant.checkpoint_new_rows(&[SECRET_ID]).await;
    let old_rows = tenant.scan_rows(json!({})).await;
    tenant.commit_operations([json!({"op": "delete", "id": SECRET_ID})]).await;
    tenant.merge_present_runs().await;
    sleep_seconds(400).await;
    if retention_seconds == 0 {
        let keys = tenant.list_keys_with_secret();
        assert!(matches!(&keys[..], [key] if key.contains(".rows")), "{keys:?}");
    }
    (tenant, position, old_rows)
}

#[lantern_virtual_time::test]
async fn compaction_erases_a_row_that_only_a_reused_file_has() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    for (retention_seconds, operation) in [(0, Compact), (DAY_SECONDS, Purge)] {
        let (tenant, ..) = create_tenant_with_unused_row(retention_seconds).await;
        let rows = tenant.scan_rows(json!({})).await;
        tenant.call_operation(operation, json!({})).await;
        sleep_seconds(900).await;
        assert!(!tenant.is_stored(SECRET_ID), "retention_seconds={retention_seconds}");
        tenant.crash_node().await;
        assert_eq!(tenant.scan_rows(json!({})).await, rows);
    }
}

#[lantern_virtual_time::test]
async fn copy_shares_no_row_file_and_keeps_no_unused_row() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (source, ..) = create_tenant_with_unused_row(0).await;
    let (target, rows) = (source.with_name("target"), source.scan_rows(json!({})).await);
    let request = json!({"request_id": "copy", "target": "target"});
    target.call_operation(CopyFrom { source: "tenant".parse().unwrap() }, request).await;
    source.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(900).await;
    assert!(!target.is_stored(SECRET_ID));
    target.crash_node().await;
    assert_eq!(target.scan_rows(json!({})).await, rows);
}

#[lantern_virtual_time::test]
async fn restore_reads_rows_that_later_runs_do_not_use() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (tenant, position, old_rows) = create_tenant_with_unused_row(DAY_SECONDS).await;
    tenant.restore_position(position).await;
    // This merges two runs that share a row file.
    tenant.call_operation(Checkpoint, json!({})).await;
    for _ in 0..2 {
        sleep_seconds(400).await;
        tenant.crash_node().await;
        assert_eq!(tenant.scan_rows(json!({})).await, old_rows);
    }
}

#[lantern_virtual_time::test]
async fn backup_copies_each_row_file_once() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (mut tenant, backup) = (TestTenant::start(0).await, &Default::default());
    tenant.checkpoint_new_rows(&[]).await;
    tenant.write_backup(backup).await.unwrap();
    tenant.merge_present_runs().await;
    tenant.write_backup(backup).await.unwrap();
    sleep_seconds(60).await;
    let counts = [&tenant.cluster.store, backup].map(|store| {
        store.inspect_keys("runs/").iter().filter(|key| key.ends_with(".rows")).count()
    });
    assert_eq!(counts, [3, 3]);
    let rows = tenant.scan_rows(json!({})).await;
    tenant.lose_bucket(backup).await;
    assert_eq!(tenant.scan_rows(json!({})).await, rows);
}

#[lantern_virtual_time::test]
async fn restore_checks_a_row_file_that_it_shares_with_an_unchanged_run() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    for (retention_seconds, content) in [(0, Some("damaged")), (0, None), (DAY_SECONDS, None)] {
        let tenant = TestTenant::start(retention_seconds).await;
        let first_position = tenant.checkpoint_new_rows(&[SECRET_ID]).await;
        tenant.call_operation(CreatePin { id: "first".into() }, json!({})).await;
        let file_key = tenant.list_keys_with_secret().into_iter().find(|key| key.contains(".rows"));
        tenant.merge_present_runs().await;
        sleep_seconds(10).await;
        // The merged run stays for its request ids, and references the row file of the restored one.
        tenant.restore_position(first_position).await;
        let pin = tenant.call_operation(CreatePin { id: "second".into() }, json!({})).await;
        let position = tenant.commit_operations([json!({"op": "delete", "id": SECRET_ID})]).await;
        tenant.replace_objects(&file_key.unwrap(), content.map(Into::into));
        let restore = json!({"request_id": "restore", "position": pin["position"]});
        let case = format!("retention_seconds={retention_seconds}, content={content:?}");
        assert_eq!(tenant.get_error_code(Restore, restore).await, "corruption", "{case}");
        assert_eq!(
            tenant.call_operation(Describe, json!({})).await["position"],
            position,
            "{case}"
        );
    }
}
