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
