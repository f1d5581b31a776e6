//! Earlier states of a backup, restored beside the live tenant.

use std::time::Duration;

use futures::future::join_all;
use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database};
use lantern_bucket::{FaultProfile, MemoryBucket};
use serde_json::{Value, json};
use tokio::time::timeout;

use super::{DAY_SECONDS, TestTenant, read_faults::ReadFault, remove_backup_record};
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Returns the time at which the run has ended.
    async fn write_generation(
        &self,
        backup: &MemoryBucket,
        keep_seconds: Option<u64>,
    ) -> Result<u64, String> {
        let (tenants, retention) =
            (vec![self.name.parse().unwrap()], keep_seconds.map(Duration::from_secs));
        self.write_backup_with(backup, &BackupOptions { tenants, retention, ..Default::default() })
            .await?;
        Ok(self.cluster.runtime.get_unix_time().as_millis() as u64)
    }

    /// Restores the generation at `time_ms` under a new name, and returns its row ids.
    pub(super) async fn restore_generation(
        &self,
        backup: &MemoryBucket,
        time_ms: u64,
    ) -> Result<Value, String> {
        let copy = self.with_name(format!("copy-{}", self.cluster.runtime.random_u64()).leak());
        let options = RestoreOptions {
            tenants: vec![self.name.parse().unwrap()],
            new_name: copy.name.parse().ok(),
            time_ms: Some(time_ms),
            superseded_id: None,
        };
        self.restore_backup_with(backup, &options).await?;
        Ok(copy.list_ids(json!({})).await)
    }

    /// Restores a state that ended at `time_ms` without a recorded time. If that is refused as
    /// ambiguous, it passes the time that the error names, which must be less than 3 s later.
    async fn restore_undated_generation(
        &self,
        backup: &MemoryBucket,
        time_ms: u64,
    ) -> Result<Value, String> {
        let result = self.restore_generation(backup, time_ms).await;
        let Some((_, advice)) =
            result.as_ref().err().and_then(|error| error.split_once("pass --at "))
        else {
            return result;
        };
        let named_time_ms =
            lantern_api::parse_time_ms("--at", advice.split(' ').next().unwrap()).unwrap();
        assert!((time_ms..time_ms + 3000).contains(&named_time_ms), "{advice}");
        self.restore_generation(backup, named_time_ms).await
    }
}

#[lantern_virtual_time::test]
async fn generation_is_restorable_until_its_retention_ends_and_then_erased() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    let (ids, mut times_ms, mut first_keys) = (["a", "b", "c"], Vec::new(), None);
    for (id, keep_seconds) in ids.iter().zip([Some(100), None, None]) {
        tenant.upsert_row(id, "x").await;
        tenant.call_operation(Compact, json!({})).await;
        times_ms.push(tenant.write_generation(&backup, keep_seconds).await.unwrap());
        first_keys.get_or_insert(backup.inspect_keys("runs/"));
        sleep_seconds(60).await;
    }
    for (index, time_ms) in times_ms.iter().enumerate() {
        assert_eq!(tenant.restore_generation(&backup, *time_ms).await, Ok(json!(ids[..=index])));
    }
    assert_eq!(tenant.list_ids(json!({})).await, json!(ids));

    tenant.call_operation(Delete, json!({})).await;
    tenant.write_generation(&backup, None).await.unwrap();
    assert!(tenant.restore_generation(&backup, times_ms[0]).await.unwrap_err().contains("oldest"));
    assert_eq!(tenant.restore_generation(&backup, times_ms[1]).await, Ok(json!(["a", "b"])));
    tenant.cluster.kill_node(0);
    sleep_seconds(DAY_SECONDS).await;
    tenant.write_generation(&backup, Some(0)).await.unwrap();
    assert_eq!(backup.inspect_object(&first_keys.unwrap()[0]), None);
    sleep_seconds(DAY_SECONDS).await;
    tenant.write_generation(&backup, None).await.unwrap();
    // The generations of the last two runs have only the tombstone.
    let (generation_keys, keys): (Vec<_>, Vec<_>) =
        backup.inspect_keys("").into_iter().partition(|key| key.starts_with("generations/"));
    assert_eq!(generation_keys.len(), 2);
    assert_eq!(
        keys,
        [
            "backup",
            "backup.json",
            "cluster/members",
            "generations.json",
            "tenants/tenant/manifest",
            "versions.json"
        ]
    );
}

#[lantern_virtual_time::test]
async fn expiry_of_a_generation_reads_no_manifest_that_a_retained_generation_has() {
    const TENANT_COUNT: u64 = 60;
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    for index in 0..TENANT_COUNT {
        tenant.create_with_row(format!("other-{index}").leak(), "a").await;
    }
    let (retention, mut read_counts) = (Some(Duration::from_secs(10)), Vec::new());
    for _ in 0..3 {
        sleep_seconds(20).await;
        let start_count = backup.get_statistics().requests.get;
        let options = BackupOptions { retention, ..Default::default() };
        tenant.write_backup_with(&backup, &options).await.unwrap();
        read_counts.push(backup.get_statistics().requests.get - start_count);
    }
    // The third run is the first that removes a generation.
    let record = backup.inspect_object(lantern_backup::RECORD_KEY).unwrap();
    assert_eq!(lantern_backup::decode_generations(&record).unwrap().len(), 2);
    assert!(read_counts[2] < read_counts[1] + TENANT_COUNT / 2, "{read_counts:?}");
}

#[lantern_virtual_time::test]
async fn overlapping_runs_leave_every_acknowledged_generation_restorable() {
    // Each overlapping run may lose, so with some seeds no generation is acknowledged.
    let mut has_both_outcomes = false;
    for seed in 0..8 {
        let tenant = TestTenant::start(0).await;
        let backup = MemoryBucket::new(FaultProfile::HOSTILE, seed);
        let write_generation = async |index: u64| {
            tokio::time::sleep(Duration::from_millis(40 * index * index)).await;
            let row_count = tenant.upsert_row(&index.to_string(), "x").await;
            tenant.call_operation(Compact, json!({})).await;
            tenant.write_generation(&backup, Some(3600)).await.map(|time_ms| (time_ms, row_count))
        };
        let results = join_all((0..30).map(write_generation)).await;
        has_both_outcomes |=
            results.iter().any(Result::is_ok) && results.iter().any(Result::is_err);
        sleep_seconds(61).await;
        for (time_ms, min_row_count) in results.into_iter().flatten() {
            let ids = tenant.restore_generation(&backup, time_ms).await.unwrap();
            assert!(ids.as_array().unwrap().len() as u64 >= min_row_count);
        }
        tenant.cluster.kill_node(0);
    }
    assert!(has_both_outcomes);
}

#[lantern_virtual_time::test]
async fn verify_reports_each_damaged_object_of_an_older_generation() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    for (id, operation) in [("a", Checkpoint), ("b", Checkpoint), ("c", Compact), ("d", Delete)] {
        tenant.upsert_row(id, "x").await;
        tenant.call_operation(operation, json!({})).await;
        tenant.write_generation(&backup, Some(3600)).await.unwrap();
    }
    let (bucket, progress) = (backup.open_bucket(&tenant.cluster.runtime), ProgressBar::hidden());
    let verify_backup =
        async || lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
    let (report, objects) = (verify_backup().await, super::read_objects(&backup, ""));
    assert_eq!((report.generation_count, report.damaged_objects.len()), (4, 0));
    let sizes = objects.iter().flat_map(|(_, object)| object).map(|object| object.len() as u64);
    // The catalog is read again after the listed tenants.
    let catalog_size = backup.inspect_object("backup").unwrap().len() as u64;
    // The check of the database's id reads the marker again.
    let marker_size = backup.inspect_object("cluster/members").unwrap().len() as u64;
    assert_eq!(report.read_bytes, sizes.sum::<u64>() + catalog_size + marker_size);
    for (key, object) in objects.into_iter().filter(|(key, _)| key != "backup") {
        backup.overwrite_object(&key, Some("damaged".into()));
        assert_eq!(Vec::from_iter(verify_backup().await.damaged_objects.keys()), [&key]);
        backup.overwrite_object(&key, object);
    }
}

pub(super) const RETENTION_SECONDS: u64 = 600;

pub(super) async fn create_generation() -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    sleep_seconds(60).await;
    let retention = Some(Duration::from_secs(RETENTION_SECONDS));
    let options = BackupOptions { retention, ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    (tenant, backup)
}

#[lantern_virtual_time::test]
async fn verify_reports_an_unfinished_tenant_of_a_generation() {
    let (mut tenant, backup) = create_generation().await;
    tenant.create_with_row("new", "a").await;
    let select_tenant =
        |name: &str| BackupOptions { tenants: vec![name.parse().unwrap()], ..Default::default() };
    let source =
        tenant.open_with_fault(&tenant.cluster.store, ReadFault::delay_prefix("streams/", 60));
    let ([_, target], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let options = select_tenant("new");
    let interrupted_run = back_up_database(&source, &target, &options, &progress);
    timeout(Duration::from_secs(5), interrupted_run).await.unwrap_err();
    tenant.write_backup_with(&backup, &select_tenant("tenant")).await.unwrap();
    let options = RestoreOptions { time_ms: Some(target.get_unix_time_ms()), ..Default::default() };
    tenant.write_backup(&backup).await.unwrap();

    tenant.cluster.store = MemoryBucket::default();
    let is_restorable = tenant.restore_backup_with(&backup, &options).await.is_ok();
    let bucket = backup.open_bucket(&tenant.cluster.runtime);
    let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
    assert!(
        is_restorable || report.to_string().contains("UNFINISHED new"),
        "verify ignores a generation's unfinished tenant"
    );
}

#[lantern_virtual_time::test]
async fn first_run_with_a_retention_keeps_the_state_that_it_replaces() {
    for kill_delay_ms in (0..).step_by(50) {
        let tenant = TestTenant::start(0).await;
        let backup = MemoryBucket::new(FaultProfile::STANDARD, 2);
        tenant.upsert_row("a", "x").await;
        tenant.write_backup(&backup).await.unwrap();
        let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
        tenant.call_operation(Delete, json!({"purge": true})).await;
        let run = tenant.write_generation(&backup, Some(3600));
        let result = timeout(Duration::from_millis(kill_delay_ms), run).await;
        sleep_seconds(60).await;
        tenant.write_generation(&backup, Some(3600)).await.unwrap();
        assert_eq!(tenant.restore_generation(&backup, time_ms).await, Ok(json!(["a"])));
        if result.is_ok() {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn unreadable_generation_stops_no_copy_and_keeps_its_objects_until_it_expires() {
    for content in [None, Some("damaged".into())] {
        let (tenant, backup) = create_generation().await;
        let old_time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
        let [key, run_key] =
            ["generations/", "runs/"].map(|prefix| backup.inspect_keys(prefix).remove(0));
        let original = backup.inspect_object(&key);
        backup.overwrite_object(&key, content.clone());
        tenant.upsert_row("b", "x").await;
        tenant.call_operation(Compact, json!({})).await;
        assert!(tenant.write_backup(&backup).await.unwrap_err().contains(&key));
        assert_eq!(tenant.restore_generation(&backup, u64::MAX).await, Ok(json!(["a", "b"])));
        backup.overwrite_object(&key, original);
        assert_eq!(tenant.restore_generation(&backup, old_time_ms).await, Ok(json!(["a"])));

        backup.overwrite_object(&key, content);
        sleep_seconds(RETENTION_SECONDS).await;
        tenant.write_backup(&backup).await.unwrap();
        tenant.cluster.kill_node(0);
        sleep_seconds(DAY_SECONDS).await;
        tenant.write_backup(&backup).await.unwrap();
        assert_eq!(backup.inspect_object(&run_key), None);
    }
}

#[lantern_virtual_time::test]
async fn damaged_or_lost_catalog_stops_no_restore_and_is_rewritten() {
    for content in [None, Some("ten\0nt\n".into())] {
        let (mut tenant, backup) = create_generation().await;
        backup.overwrite_object("backup", content.clone());
        assert_eq!(tenant.list_damaged_keys(&backup).await, ["backup"]);
        assert_eq!(tenant.restore_generation(&backup, u64::MAX).await, Ok(json!(["a"])));
        tenant.write_backup(&backup).await.unwrap();
        assert_eq!(tenant.list_damaged_keys(&backup).await, [""; 0]);
        backup.overwrite_object("backup", content);
        tenant.lose_bucket(&backup).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    }
}

/// Leaves the backup as Lantern 0.2.0 writes it, without the `versions.json` that dates the last run.
fn write_format_3_record(tenant: &TestTenant, backup: &MemoryBucket) {
    remove_backup_record(backup);
    backup.overwrite_object("versions.json", None);
    let id = tenant.cluster.store.inspect_object("cluster/id").unwrap();
    let record = json!({
        "database_id": str::from_utf8(&id).unwrap(),
        "nonce": 1, "start_time_ms": 0, "retention_ms": 0, "generations": [],
    });
    backup.overwrite_object("backup.json", Some(record.to_string().into()));
}

#[lantern_virtual_time::test]
async fn first_run_with_a_retention_dates_the_state_of_an_earlier_release() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    assert!(backup.inspect_object("versions.json").is_some());
    write_format_3_record(&tenant, &backup);
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    sleep_seconds(60).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_generation(&backup, Some(3600)).await.unwrap();
    let result = tenant.restore_undated_generation(&backup, time_ms).await;
    assert_eq!(result, Ok(json!(["a"])), "the replaced state is dated too late");
}

#[lantern_virtual_time::test]
async fn state_of_an_earlier_release_has_the_time_of_its_last_manifest_after_a_killed_run() {
    for kill_delay_ms in (0..).step_by(100) {
        let tenant = TestTenant::start(0).await;
        let backup = MemoryBucket::new(FaultProfile::STANDARD, 2);
        tenant.create_with_row("idle", "a").await;
        tenant.write_backup(&backup).await.unwrap();
        tenant.upsert_row("a", "x").await;
        let commit_time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
        sleep_seconds(5).await;
        let time_ms = tenant.write_generation(&backup, None).await.unwrap();
        write_format_3_record(&tenant, &backup);
        tenant.call_operation(Delete, json!({"purge": true})).await;
        let run = tenant.write_generation(&backup, Some(3600));
        let result = timeout(Duration::from_millis(kill_delay_ms), run).await;
        sleep_seconds(60).await;
        tenant.write_generation(&backup, Some(3600)).await.unwrap();
        assert_eq!(tenant.restore_undated_generation(&backup, time_ms).await, Ok(json!(["a"])));
        let message = tenant.restore_generation(&backup, commit_time_ms).await.unwrap_err();
        assert!(message.contains("precedes the oldest"), "{message}");
        if result.is_ok() {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn changed_number_in_the_record_is_reported_and_stops_no_restore_of_the_newest_state() {
    for field in ["start_time_ms", "retention_ms"] {
        let (mut tenant, backup) = create_generation().await;
        let bytes = backup.inspect_object("generations.json").unwrap();
        let text = str::from_utf8(&bytes).unwrap();
        let text = text.replace(&format!("\"{field}\":"), &format!("\"{field}\":1"));
        backup.overwrite_object("generations.json", Some(text.into()));
        assert_eq!(tenant.list_damaged_keys(&backup).await, ["generations.json"]);
        assert!(
            tenant.write_backup(&backup).await.unwrap_err().contains("generations.json is damaged")
        );
        tenant.lose_bucket(&backup).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
    }
}

#[lantern_virtual_time::test]
async fn refusal_calls_no_other_tenant_of_the_name_the_last_copy() {
    let (tenant, backup) = super::create_backup(0).await;
    let restore_at = async |time_ms| {
        tenant.restore_backup_with(&backup, &super::create_options(Some("copy"), time_ms)).await
    };
    tenant.call_operation(Delete, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    let first_message = restore_at(Some(time_ms)).await.unwrap_err();
    assert!(first_message.contains("its last copy is at"), "{first_message}");

    tenant.create_with_row("tenant", "second").await;
    tenant.write_backup(&backup).await.unwrap();
    assert_eq!(restore_at(Some(time_ms)).await.unwrap_err(), first_message);

    // No run copies the third tenant.
    tenant.call_operation(Delete, json!({})).await;
    tenant.create_with_row("tenant", "third").await;
    tenant.call_operation(Delete, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    let message = restore_at(None).await.unwrap_err();
    assert!(
        message.contains("may be another tenant") && !message.contains("its last copy"),
        "{message}"
    );
}
