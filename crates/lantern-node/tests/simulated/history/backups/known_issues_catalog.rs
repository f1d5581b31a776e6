//! Damage that turns one name of a backup's catalog into another.

use lantern_bucket::MemoryBucket;

use super::holds::create_backup;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a damaged name counts as a lost tenant")]
async fn changed_name_in_the_catalog_fails_no_restore() {
    let (mut tenant, backup) = create_backup(0).await;
    backup.overwrite_object("backup", Some("tenanu\n".into()));
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    let message = tenant.restore_backup(&backup, &[]).await.err();
    assert!(message.as_ref().is_none_or(|text| text.contains("tenanu")), "{message:?}");
    assert_eq!(message, None, "known issue: a damaged name counts as a lost tenant");
}
