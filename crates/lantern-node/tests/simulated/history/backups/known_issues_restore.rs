//! Expected failures of restores.

use lantern_api::TenantOperation::*;
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::TestTenant;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a backup before the restore erases the purged tenant")]
async fn tenant_that_is_purged_for_its_restore_survives_a_scheduled_backup() {
    for runs_backup in [false, true] {
        let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
        tenant.upsert_row("a", "x").await;
        tenant.write_backup(&backup).await.unwrap();
        let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
        assert!(message.contains("delete it with purge"), "{message}");
        tenant.call_operation(Delete, json!({"purge": true})).await;
        if !runs_backup {
            tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
            continue;
        }
        // A backup that fails for the tenant would be correct too.
        let _ = tenant.write_backup(&backup).await;
        assert!(
            tenant.restore_backup(&backup, &["tenant"]).await.is_ok(),
            "known issue: a backup before the restore erases the purged tenant"
        );
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: verify does not check cluster/restores")]
async fn verify_reports_a_damaged_record_of_pending_restores() {
    let mut damaged_counts = Vec::new();
    for key in ["cluster/members", "cluster/restores"] {
        let cluster = TestTenant::start(0).await.cluster;
        cluster.drain_and_stop_node(0).await;
        cluster.store.overwrite_object(key, Some("{".into()));
        let (bucket, progress) =
            (cluster.store.open_bucket(&cluster.runtime), indicatif::ProgressBar::hidden());
        let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
        damaged_counts.push(report.damaged_objects.len());
    }
    assert_eq!(damaged_counts[0], 1);
    assert_eq!(damaged_counts[1], 1, "known issue: verify does not check cluster/restores");
}
