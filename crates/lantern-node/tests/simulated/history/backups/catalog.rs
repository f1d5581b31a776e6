//! A backup's catalog names every tenant that a run has found, and no other.

use lantern_api::TenantOperation::Delete;
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::create_backup;

#[lantern_virtual_time::test]
async fn changed_name_in_the_catalog_fails_no_restore() {
    let (mut tenant, backup) = create_backup(0).await;
    backup.overwrite_object("backup", Some("tenanu\n".into()));
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    let message = tenant.restore_backup(&backup, &[]).await.err();
    assert!(message.as_ref().is_none_or(|text| text.contains("tenanu")), "{message:?}");
    assert_eq!(message, None, "a damaged name counts as a lost tenant");
}

#[lantern_virtual_time::test]
async fn backup_repairs_each_flipped_bit_of_the_catalog() {
    let (tenant, backup) = create_backup(0).await;
    // `J` and the newline differ in one bit.
    tenant.create_with_row("labJob", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.drain_and_stop_node(0).await;
    let original = backup.inspect_object("backup").unwrap();
    for bit_index in 0..8 * original.len() {
        let mut bytes = original.to_vec();
        bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        backup.overwrite_object("backup", Some(bytes.into()));
        tenant.write_backup(&backup).await.unwrap();
        assert_eq!(backup.inspect_object("backup").unwrap(), original, "bit {bit_index}");
    }
}

#[lantern_virtual_time::test]
async fn lost_tenant_is_reported_although_a_truncated_catalog_lacks_a_similar_name() {
    for lost_prefix in ["runs/tenans/", "versions.json"] {
        let (mut tenant, backup) = create_backup(0).await;
        tenant.create_with_row("tenans", "a").await;
        tenant.write_backup(&backup).await.unwrap();
        backup.overwrite_object("backup", Some("tenans\n".into()));
        for key in
            ["tenants/tenans/", lost_prefix].map(|prefix| backup.inspect_keys(prefix)).concat()
        {
            backup.overwrite_object(&key, None);
        }
        tenant.cluster.kill_node(0);
        tenant.cluster.store = MemoryBucket::default();
        let message = tenant.restore_backup(&backup, &[]).await.unwrap_err();
        assert!(message.contains("tenans: no backup run has finished"), "{message}");
    }
}

#[lantern_virtual_time::test]
async fn new_tenant_with_a_damaged_manifest_is_unfinished_until_its_deletion() {
    let (mut tenant, backup) = create_backup(0).await;
    tenant.create_with_row("lab", "a").await;
    tenant.cluster.drain_and_stop_node(0).await;
    tenant.cluster.store.overwrite_object("tenants/lab/manifest", Some("damaged".into()));
    tenant.write_backup(&backup).await.unwrap_err();
    let mut restored = tenant.with_name("tenant");
    restored.cluster.store = MemoryBucket::default();
    let message = restored.restore_backup(&backup, &[]).await.unwrap_err();
    assert!(
        message.contains("lab: no backup run") && message.contains("nodes can start"),
        "{message}"
    );
    tenant.cluster.start_nodes([0]).await;
    tenant.with_name("lab").call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.lose_bucket(&backup).await;
}

#[lantern_virtual_time::test]
async fn backup_succeeds_after_a_stray_manifest_is_deleted() {
    let (mut tenant, backup) = create_backup(0).await;
    let mut message = String::new();
    for content in [tenant.cluster.store.inspect_object("tenants/tenant/manifest"), None] {
        tenant.cluster.store.overwrite_object("tenants/saved/manifest", content);
        message = tenant.write_backup(&backup).await.unwrap_err();
    }
    // The name could also be that of a tenant which the source has lost, so one run reports it.
    assert!(message.contains("saved: no run has copied this name"), "{message}");
    tenant.write_backup(&backup).await.unwrap();
    let report = tenant.verify_store(&backup).await.to_string();
    assert!(report.starts_with("Generations: 4."), "{report}");
    tenant.lose_bucket(&backup).await;
}
