//! A backup keeps a replaced state for a day by default, and each unused object for another day.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::{TenantOperation::*, parse_time_ms};
use lantern_backup::{BackupOptions, RestoreOptions, restore_database};
use lantern_bucket::{FaultProfile, MemoryBucket};
use serde_json::json;
use tokio::time::timeout;

use super::{
    DAY_SECONDS, TestTenant, create_backup, create_options,
    generations::{RETENTION_SECONDS, create_generation},
    read_faults::ReadFault,
    read_objects,
};
use crate::harness::sleep_seconds;

fn create_options_without_retention() -> BackupOptions {
    BackupOptions { retention: Some(Duration::ZERO), ..Default::default() }
}

#[lantern_virtual_time::test]
async fn plain_backup_keeps_the_state_before_a_bad_deletion_for_a_day() {
    let (tenant, backup) = create_backup(0).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.cluster.kill_node(0);
    tenant.write_backup(&backup).await.unwrap();
    sleep_seconds(DAY_SECONDS - 1).await;
    tenant.write_backup(&backup).await.unwrap();
    let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    let (_, time) = message.split_once("its last copy is at --at ").expect(&message);
    let time_ms = parse_time_ms("--at", time).unwrap();
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.restore_generation(&backup, time_ms).await, Ok(json!(["a"])));
    tenant.write_backup(&backup).await.unwrap();
    assert!(tenant.restore_generation(&backup, time_ms).await.unwrap_err().contains("oldest"));
}

#[lantern_virtual_time::test]
async fn unused_object_is_deleted_by_the_first_run_after_a_day() {
    let ((tenant, backup), options) = (create_backup(0).await, create_options_without_retention());
    let keys = [backup.inspect_keys("runs/"), backup.inspect_keys("generations/")].concat();
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.cluster.kill_node(0);
    for (delay_seconds, is_kept) in [(0, true), (DAY_SECONDS - 60, true), (60, false), (0, false)] {
        sleep_seconds(delay_seconds).await;
        tenant.write_backup_with(&backup, &options).await.unwrap();
        assert!(keys.iter().all(|key| backup.inspect_object(key).is_some() == is_kept));
    }
    let record = backup.inspect_object(lantern_backup::RECORD_KEY).unwrap();
    assert!(keys.iter().all(|key| !str::from_utf8(&record).unwrap().contains(key)));
}

#[lantern_virtual_time::test]
async fn killed_run_does_not_delay_a_queued_deletion() {
    let ((tenant, backup), options) = (create_backup(0).await, create_options_without_retention());
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.cluster.kill_node(0);
    tenant.write_backup_with(&backup, &options).await.unwrap();
    sleep_seconds(DAY_SECONDS).await;
    for kill_delay_ms in (0..).step_by(25) {
        let copy = MemoryBucket::new(FaultProfile::STANDARD, 2);
        read_objects(&backup, "")
            .into_iter()
            .for_each(|(key, bytes)| copy.overwrite_object(&key, bytes));
        sleep_seconds(60).await;
        let run = tenant.write_backup_with(&copy, &options);
        let result = timeout(Duration::from_millis(kill_delay_ms), run).await;
        sleep_seconds(60).await;
        tenant.write_backup_with(&copy, &options).await.unwrap();
        assert_eq!(copy.inspect_keys("runs/"), [""; 0], "after {kill_delay_ms} ms");
        if result.is_ok() {
            break;
        }
    }
}

#[lantern_virtual_time::test]
async fn queued_object_stays_if_it_replaces_that_of_a_lost_manifest() {
    let (mut tenant, backup) = (TestTenant::start(DAY_SECONDS).await, MemoryBucket::default());
    let position = tenant.upsert_row("a", "x").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.call_operation(CreatePin { id: "first".into() }, json!({})).await;
    tenant.write_backup(&backup).await.unwrap();
    let first_keys = backup.inspect_keys("runs/");
    tenant.upsert_row("b", "x").await;
    tenant.call_operation(Compact, json!({})).await;
    tenant.write_backup_with(&backup, &create_options_without_retention()).await.unwrap();
    tenant.restore_position(position).await;
    backup.overwrite_object("tenants/tenant/manifest", None);
    tenant.expire_replaced_states(&backup).await;
    assert!(first_keys.iter().all(|key| backup.inspect_object(key).is_some()));
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn newest_state_stays_while_a_restore_with_read_access_reads_it() {
    let (tenant, backup) = create_backup(0).await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    let source = tenant.open_with_fault(&backup, ReadFault::DenyWrites);
    let target =
        tenant.open_with_fault(&MemoryBucket::default(), ReadFault::delay_prefix("tenants/", 15));
    let (options, progress) = (RestoreOptions::default(), ProgressBar::hidden());
    let (result, _) =
        tokio::join!(restore_database(&source, &target, &options, &progress), async {
            sleep_seconds(7).await;
            tenant.write_backup_with(&backup, &create_options_without_retention()).await.unwrap()
        });
    assert_eq!(result.unwrap().written_tenant_count, 1);
}

#[lantern_virtual_time::test]
async fn refused_restore_stores_nothing() {
    let (tenant, backup) = create_backup(0).await;
    tenant.cluster.kill_node(0);
    sleep_seconds(60).await;
    let read_stores = || [&tenant.cluster.store, &backup].map(|store| read_objects(store, ""));
    let objects = read_stores();
    for options in [None, Some(u64::MAX)].map(|time_ms| create_options(Some("tenant"), time_ms)) {
        let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
        assert!(message.contains("pass --replace") && !message.contains("purge"), "{message}");
    }
    assert_eq!(read_stores(), objects);
}

#[lantern_virtual_time::test]
async fn generation_stays_while_a_restore_reads_it() {
    let (tenant, backup) = create_generation().await;
    let ([target, _], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let time_ms = Some(target.get_unix_time_ms());
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.write_backup(&backup).await.unwrap();
    sleep_seconds(RETENTION_SECONDS - 5).await;
    let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/", 15));
    let options = RestoreOptions {
        tenants: vec![tenant.name.parse().unwrap()],
        new_name: None,
        time_ms,
        superseded_id: None,
    };
    let (result, _backup_result) =
        tokio::join!(restore_database(&source, &target, &options, &progress), async {
            sleep_seconds(7).await;
            tenant.write_backup(&backup).await
        });
    let message = result.err().map(|error| error.to_string());
    assert!(message.as_ref().is_none_or(|text| text.contains("missing")), "{message:?}");
    assert_eq!(message, None, "a generation expires during its restore");
}

#[lantern_virtual_time::test]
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
    assert_eq!(message, None, "a generation expires during its restore");
}

#[lantern_virtual_time::test]
async fn refused_and_repeated_restores_delay_no_erasure() {
    let (mut tenant, backup) = create_generation().await;
    let time_ms = Some(tenant.cluster.runtime.get_unix_time().as_millis() as u64);
    tenant.lose_bucket(&backup).await;
    sleep_seconds(60).await;
    for time_ms in [None, time_ms] {
        tenant.restore_backup_with(&backup, &create_options(None, time_ms)).await.unwrap_err();
    }
    let adoption = BackupOptions { adopts_target: true, ..Default::default() };
    tenant.write_backup_with(&backup, &adoption).await.unwrap();
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    tenant.restore_backup_with(&backup, &create_options(Some("renamed"), None)).await.unwrap();
    tenant.write_backup(&backup).await.unwrap();
    let tenants = vec!["renamed".parse().unwrap()];
    let other_tenant = RestoreOptions { tenants, ..create_options(Some("tenant"), None) };
    tenant.call_operation(Delete, json!({"purge": true})).await;
    for options in [other_tenant, create_options(None, time_ms)] {
        tenant.restore_backup_with(&backup, &options).await.unwrap();
        tenant.call_operation(Delete, json!({"purge": true})).await;
    }
    tenant.cluster.kill_node(0);
    let generation_keys = backup.inspect_keys("generations/");
    for delay_seconds in [0, DAY_SECONDS] {
        sleep_seconds(delay_seconds).await;
        tenant.write_backup_with(&backup, &create_options_without_retention()).await.unwrap();
    }
    assert_eq!(backup.inspect_keys("runs/tenant/"), [""; 0]);
    assert!(generation_keys.iter().all(|key| backup.inspect_object(key).is_none()));
}

#[lantern_virtual_time::test]
async fn rerun_of_a_killed_restore_selects_no_other_state_once_its_generation_has_expired() {
    for is_new_database in [false, true] {
        let (tenant, backup) = create_generation().await;
        let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64 + 1;
        tenant.upsert_row("b", "x").await;
        tenant.call_operation(Compact, json!({})).await;
        tenant.write_backup(&backup).await.unwrap();
        let mut restored = tenant.with_name("copy");
        if is_new_database {
            restored.cluster.store = MemoryBucket::default();
        }
        let ([target, _], progress) = (restored.open_databases(&backup), ProgressBar::hidden());
        let source = tenant.open_with_fault(&backup, ReadFault::delay_prefix("runs/", 15));
        let options = create_options(Some("copy"), Some(time_ms));
        let restore = restore_database(&source, &target, &options, &progress);
        timeout(Duration::from_secs(5), restore).await.unwrap_err();
        sleep_seconds(RETENTION_SECONDS).await;
        tenant.write_backup(&backup).await.unwrap();
        let message = restored.restore_backup_with(&backup, &options).await.unwrap_err();
        assert!(message.contains("oldest"), "{message}");
        let result =
            restored.restore_backup_with(&backup, &create_options(Some("copy"), None)).await;
        if is_new_database {
            assert!(result.unwrap_err().contains("restore into an empty prefix"));
        } else {
            result.unwrap();
            assert_eq!(restored.list_ids(json!({})).await, json!(["a", "b"]));
        }
        tenant.cluster.kill_node(0);
    }
}
