//! A wrong clock on the host of `backup` selects no other generation, and expires none early.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::parse_time_ms;
use lantern_backup::{BackupOptions, Database, back_up_database, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_runtime::SimulatedProcess;
use serde_json::json;

use super::{DAY_SECONDS, TestTenant, create_backup, generations::create_generation};
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Returns the correct time, 10 s after the run. With `shares_clock`, the backup's store has the offset too.
    async fn write_backup_with_clock_offset(
        &self,
        backup: &MemoryBucket,
        offset_ms: i64,
        shares_clock: bool,
    ) -> u64 {
        let get_time_ms = || self.cluster.runtime.get_unix_time().as_millis() as u64;
        let process = SimulatedProcess::new(self.cluster.runtime.random_u64());
        process
            .set_unix_time(Duration::from_millis(get_time_ms().saturating_add_signed(offset_ms)));
        let runtime = &process.get_runtime();
        let backup_runtime = if shares_clock { runtime } else { &self.cluster.runtime };
        let stores = [(&self.cluster.store, &self.cluster.runtime), (backup, backup_runtime)];
        let [source, target] = &stores.map(|(store, store_runtime)| {
            let store = store.clone().with_clock(store_runtime, runtime);
            Database::new(store.open_bucket(runtime), runtime)
        });
        back_up_database(source, target, &Default::default(), &ProgressBar::hidden())
            .await
            .unwrap();
        sleep_seconds(10).await;
        get_time_ms()
    }
}

#[lantern_virtual_time::test]
async fn time_selects_the_right_generation_or_is_refused_after_a_run_with_a_wrong_clock() {
    for (offset_ms, shares_clock) in [(-800_000, false), (800_000, false), (-800_000, true)] {
        let (tenant, backup) = create_generation().await;
        let earlier_time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64 + 10_000;
        sleep_seconds(20).await;
        tenant.upsert_row("b", "x").await;
        let later_time_ms =
            tenant.write_backup_with_clock_offset(&backup, offset_ms, shares_clock).await;
        let generations =
            lantern_backup::decode_generations(&backup.inspect_object("generations.json").unwrap())
                .unwrap();
        assert!(generations[1].time_ms < later_time_ms.saturating_add_signed(offset_ms));
        let time_ms = if offset_ms < 0 { earlier_time_ms } else { later_time_ms };
        let message = tenant.restore_generation(&backup, time_ms).await.unwrap_err();
        let choices = message.rsplit("--at ").map(|text| text.split(' ').next().unwrap());
        for (choice, expected) in choices.zip([json!(["a"]), json!(["a", "b"])]) {
            let time_ms = parse_time_ms("--at", choice).expect(&message);
            assert_eq!(tenant.restore_generation(&backup, time_ms).await, Ok(expected));
        }
    }
}

#[lantern_virtual_time::test]
async fn run_with_a_wrong_clock_expires_no_generation_early() {
    for offsets_ms in [[0, 800_000], [-800_000, 0]] {
        let (tenant, backup) = create_generation().await;
        let key = backup.inspect_keys("generations/").remove(0);
        sleep_seconds(10).await;
        for offset_ms in offsets_ms {
            tenant.write_backup_with_clock_offset(&backup, offset_ms, false).await;
        }
        assert!(backup.inspect_object(&key).is_some(), "{offsets_ms:?}");
    }
}

#[lantern_virtual_time::test]
async fn run_with_a_wrong_clock_deletes_no_object_early() {
    for [queueing_offset_ms, deleting_offset_ms] in [[0, 800_000], [-800_000, 0]] {
        let (tenant, backup) = create_backup(0).await;
        let options = BackupOptions { retention: Some(Duration::ZERO), ..Default::default() };
        tenant.write_backup_with(&backup, &options).await.unwrap();
        tenant.call_operation(lantern_api::TenantOperation::Delete, json!({})).await;
        tenant.cluster.kill_node(0);
        tenant.write_backup_with_clock_offset(&backup, queueing_offset_ms, false).await;
        sleep_seconds(DAY_SECONDS - 60).await;
        tenant.write_backup_with_clock_offset(&backup, deleting_offset_ms, false).await;
        assert!(!backup.inspect_keys("runs/").is_empty(), "{queueing_offset_ms}");
    }
}

#[lantern_virtual_time::test]
async fn time_selects_no_later_state_without_the_stored_clock_ranges() {
    let (tenant, backup) = create_generation().await;
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64 + 10_000;
    sleep_seconds(20).await;
    tenant.upsert_row("b", "x").await;
    tenant.write_backup_with_clock_offset(&backup, -800_000, false).await;
    backup.overwrite_object("versions.json", None);
    let result = tenant.restore_generation(&backup, time_ms).await;
    assert_ne!(result, Ok(json!(["a", "b"])), "only the host's clock dates the generation");
}

#[lantern_virtual_time::test]
async fn first_generation_is_not_dated_by_the_slow_clock_of_the_run_before_it() {
    let (tenant, backup) = create_backup(0).await;
    sleep_seconds(1000).await;
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    sleep_seconds(10).await;
    tenant.upsert_row("b", "x").await;
    let later_time_ms = tenant.write_backup_with_clock_offset(&backup, -800_000, false).await;
    let options =
        BackupOptions { retention: Some(Duration::from_secs(3600)), ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    assert!(tenant.restore_generation(&backup, time_ms).await.is_err());
    assert_eq!(tenant.restore_generation(&backup, later_time_ms).await, Ok(json!(["a", "b"])));
}

/// Restores one backup twice, 10 s apart, on hosts with these clock offsets. Returns the position
/// of a commit after each restore.
async fn commit_after_restores(offsets_ms: [i64; 2]) -> Vec<u64> {
    let ((mut tenant, backup), mut positions) = (create_backup(0).await, Vec::new());
    for offset_ms in offsets_ms {
        tenant.cluster.kill_node(0);
        tenant.cluster.store = MemoryBucket::default();
        sleep_seconds(10).await;
        let (process, store_runtime) = (SimulatedProcess::new(1), &tenant.cluster.runtime);
        let time_ms = store_runtime.get_unix_time().as_millis() as u64;
        process.set_unix_time(Duration::from_millis(time_ms.saturating_add_signed(offset_ms)));
        let runtime = &process.get_runtime();
        let [source, target] = &[&backup, &tenant.cluster.store].map(|store| {
            let store = store.clone().with_clock(store_runtime, runtime);
            Database::new(store.open_bucket(runtime), runtime)
        });
        restore_database(source, target, &Default::default(), &ProgressBar::hidden())
            .await
            .unwrap();
        tenant.cluster.start_nodes([0]).await;
        positions.push(tenant.upsert_row("new", "x").await);
    }
    positions
}

#[lantern_virtual_time::test]
async fn restore_on_a_host_with_a_slow_clock_repeats_no_position() {
    let positions = commit_after_restores([0, -300_000]).await;
    assert!(positions[1] > positions[0], "{positions:?}");
}

#[lantern_virtual_time::test]
async fn restore_starts_above_the_positions_of_one_on_a_fast_clock() {
    for offsets_ms in [[300_000, 0], [300_000, -300_000], [800_000, 20_000]] {
        let positions = commit_after_restores(offsets_ms).await;
        assert!(positions[1] > positions[0], "{offsets_ms:?}: {positions:?}");
    }
}

#[lantern_virtual_time::test]
async fn new_tenant_of_a_restored_database_is_not_ahead_of_the_clock_on_a_fast_node() {
    let (mut tenant, backup) = create_backup(0).await;
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    let (cluster, runtime) = (&tenant.cluster, &tenant.cluster.runtime);
    let [source, target] =
        &[&backup, &cluster.store].map(|store| Database::new(store.open_bucket(runtime), runtime));
    restore_database(source, target, &Default::default(), &ProgressBar::hidden()).await.unwrap();
    cluster.start_nodes([0]).await;
    cluster.get_node(0).process.set_unix_time(runtime.get_unix_time() + Duration::from_secs(300));
    sleep_seconds(10).await;
    cluster.create_tenant(0, "new").await;
    let position = cluster.commit_row(0, "new", "a").await.body["position"].as_u64().unwrap();
    let max_time = runtime.get_unix_time() + Duration::from_secs(2);
    assert!(u128::from(position) < max_time.as_micros(), "{position} at {max_time:?}");
}
