//! A restore starts above the positions of a name that the deletion of a damaged tenant has advanced.

use std::time::Duration;

use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, RestoreOptions};
use lantern_bucket::MemoryBucket;
use serde_json::json;

use super::TestTenant;
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Backs the tenant up, damages its manifest, and repairs it. Returns the time of that backup.
    async fn repair_damaged_manifest(&self, backup: &MemoryBucket) -> u64 {
        sleep_seconds(60).await;
        let retention = Some(Duration::from_hours(1));
        let options = BackupOptions { retention, ..Default::default() };
        self.write_backup_with(backup, &options).await.unwrap();
        let time_ms = self.cluster.runtime.get_unix_time().as_millis() as u64;
        self.cluster.drain_and_stop_node(0).await;
        let key = format!("tenants/{}/manifest", self.name);
        self.cluster.store.overwrite_object(&key, Some("damaged".into()));
        self.cluster.start_nodes([0]).await;
        self.call_operation(Delete, json!({"purge": true})).await;
        self.restore_backup(backup, &[self.name]).await.unwrap();
        time_ms
    }

    /// Returns the lowest and the highest position and epoch of some commits and takeovers.
    async fn commit_across_takeovers(&self) -> [[u64; 2]; 2] {
        let mut values = Vec::new();
        for _ in 0..4 {
            self.call_operation(PutSchema, json!({})).await;
            let request_id = self.cluster.runtime.random_u64().to_string();
            let commit = crate::harness::create_commit(&request_id);
            let reply = self.call_operation(Commit, commit).await;
            values.push(["position", "epoch"].map(|key| reply[key].as_u64().unwrap()));
            self.crash_node().await;
        }
        [values[0], values[3]]
    }
}

#[lantern_virtual_time::test]
async fn each_restore_of_a_repaired_tenant_starts_above_all_earlier_positions_and_epochs() {
    let (tenant, backup) = (TestTenant::start(0).await, &MemoryBucket::default());
    let time_before_creation_ms = tenant.repair_damaged_manifest(backup).await;
    let mut tenant = tenant.with_name("repaired");
    tenant.call_operation(PutSchema, json!({})).await;
    let time_before_damage_ms = tenant.repair_damaged_manifest(backup).await;
    tenant.write_backup(backup).await.unwrap();
    let [_, mut seen] = tenant.commit_across_takeovers().await;
    for time_ms in [None, None, Some(time_before_damage_ms), Some(time_before_creation_ms), None] {
        tenant.cluster.kill_node(0);
        tenant.cluster.store = MemoryBucket::default();
        let options = RestoreOptions { time_ms, ..Default::default() };
        tenant.restore_backup_with(backup, &options).await.unwrap();
        tenant.cluster.start_nodes([0]).await;
        let [first, last] = tenant.commit_across_takeovers().await;
        assert!(first[0] > seen[0] && first[1] > seen[1], "{first:?} after {seen:?}, {time_ms:?}");
        seen = last;
    }
}

#[lantern_virtual_time::test]
async fn repaired_name_stays_ahead_in_a_database_restored_from_another_tenant() {
    let (mut tenant, backup) = (TestTenant::start(0).await, &MemoryBucket::default());
    tenant.create_with_row("other", "a").await;
    tenant.repair_damaged_manifest(backup).await;
    tenant.write_backup(backup).await.unwrap();
    let [_, mut seen] = tenant.commit_across_takeovers().await;
    for _ in 0..2 {
        tenant.cluster.kill_node(0);
        tenant.cluster.store = MemoryBucket::default();
        tenant.restore_backup(backup, &["other"]).await.unwrap();
        tenant.cluster.start_nodes([0]).await;
        let [first, last] = tenant.commit_across_takeovers().await;
        assert!(first[0] > seen[0] && first[1] > seen[1], "{first:?} after {seen:?}");
        seen = last;
    }
}

#[lantern_virtual_time::test]
async fn restore_starts_above_the_positions_of_a_repair_after_the_last_backup() {
    let (mut tenant, backup) = (TestTenant::start(0).await, &MemoryBucket::default());
    tenant.repair_damaged_manifest(backup).await;
    let seen_position = tenant.upsert_row("a", "x").await;
    tenant.lose_bucket(backup).await;
    let position = tenant.upsert_row("b", "x").await;
    assert!(position > seen_position, "{position} after {seen_position}");
}

#[lantern_virtual_time::test]
async fn damaged_marker_of_a_restore_gives_a_new_name_no_position_that_json_rounds() {
    let (mut tenant, backup) = (TestTenant::start(0).await, &MemoryBucket::default());
    tenant.write_backup(backup).await.unwrap();
    tenant.lose_bucket(backup).await;
    let marker = tenant.cluster.store.inspect_object("restored").unwrap();
    let min_position: u64 = str::from_utf8(&marker).unwrap().parse().unwrap();
    tenant.cluster.store.overwrite_object("restored", Some("9800000000000000".into()));
    let reply = tenant.with_name("new").call_operation(PutSchema, json!({})).await;
    assert!((min_position..1 << 53).contains(&reply["position"].as_u64().unwrap()), "{reply}");
}
