//! The open bugs of a backup's generations. Each test asserts the promised behaviour.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::Delete;
use lantern_backup::{BackupOptions, RestoreOptions, restore_database};
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::{
    TestTenant,
    generations::{RETENTION_SECONDS, create_generation},
    read_faults::ReadFault,
};
use crate::harness::sleep_seconds;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a restore with read access holds no generation")]
async fn generation_stays_while_a_restore_with_read_access_reads_it() {
    let (tenant, backup) = create_generation().await;
    let source = tenant.open_with_fault(&backup, ReadFault::DenyWrites);
    let options = RestoreOptions { time_ms: Some(source.get_unix_time_ms()), ..Default::default() };
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
    sleep_seconds(RETENTION_SECONDS - 5).await;
    let target =
        tenant.open_with_fault(&MemoryBucket::default(), ReadFault::delay_prefix("tenants/", 15));
    let progress = ProgressBar::hidden();
    let (result, _backup_result) =
        tokio::join!(restore_database(&source, &target, &options, &progress), async {
            sleep_seconds(7).await;
            tenant.write_backup(&backup).await
        });
    let message = result.err().map(|error| error.to_string());
    assert!(message.as_ref().is_none_or(|text| text.contains("missing")), "{message:?}");
    assert_eq!(message, None, "known issue: a restore with read access holds no generation");
}

/// The `backup` of build `f51facf` deletes a recreated name's objects if it can decode its tombstone.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: build f51facf accepts the tombstone")]
async fn tombstone_beside_generations_is_guarded_at_write_version_3() {
    let (tenant, backup) = (TestTenant::start_at_version(3).await, MemoryBucket::default());
    tenant.create_with_row(tenant.name, "a").await;
    let options = BackupOptions {
        retention: Some(Duration::from_hours(1)),
        listing_lag: Duration::from_secs(30),
        ..Default::default()
    };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    tenant.call_operation(Delete, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    let tombstone = backup.inspect_object(&format!("tenants/{}/manifest", tenant.name)).unwrap();
    assert!(
        !tombstone.starts_with(b"LNMF\x02"),
        "known issue: build f51facf accepts the tombstone"
    );
}
