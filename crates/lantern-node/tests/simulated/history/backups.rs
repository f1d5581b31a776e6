//! Backups of a running database, and restores from them.

mod adoption;
mod catalog;
mod completeness;
mod deferred_deletions;
mod format_marker;
mod generations;
mod host_clocks;
mod identity;
mod indexing;
mod kill_sweeps;
mod late_checkpoints;
mod positions;
mod read_faults;
mod replacements;
mod slow_links;
mod tenant_restores;

use std::{
    cell::Cell,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{
    BackupOptions, Database, RestoreOptions, TransferSummary, back_up_database, restore_database,
};
use lantern_bucket::{FaultProfile, MemoryBucket};
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

fn read_objects(store: &MemoryBucket, prefix: &str) -> Vec<(String, Option<Bytes>)> {
    let keys = store.inspect_keys(prefix);
    keys.iter().map(|key| (key.clone(), store.inspect_object(key))).collect()
}

/// Returns a tenant with the row `a`, and its backup.
async fn create_backup(retention_seconds: u64) -> (TestTenant, MemoryBucket) {
    let (tenant, backup) = (TestTenant::start(retention_seconds).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    (tenant, backup)
}

fn create_options(new_name: Option<&str>, time_ms: Option<u64>) -> RestoreOptions {
    let new_name = new_name.map(|name| name.parse().unwrap());
    RestoreOptions {
        tenants: vec!["tenant".parse().unwrap()],
        new_name,
        time_ms,
        superseded_id: None,
    }
}

/// Leaves a backup without a record, generations and markers, as an earlier release has written it.
fn remove_backup_record(backup: &MemoryBucket) {
    for prefix in ["backup.", "generations", "cluster/"] {
        backup.inspect_keys(prefix).iter().for_each(|key| backup.overwrite_object(key, None));
    }
}

impl TestTenant {
    fn open_databases(&self, backup: &MemoryBucket) -> [Database; 2] {
        let runtime = &self.cluster.runtime;
        [&self.cluster.store, backup]
            .map(|store| Database::new(store.open_bucket(runtime), runtime))
    }

    pub(super) async fn write_backup(
        &self,
        backup: &MemoryBucket,
    ) -> Result<TransferSummary, String> {
        let options = BackupOptions { listing_lag: Duration::from_secs(30), ..Default::default() };
        self.write_backup_with(backup, &options).await
    }

    async fn write_backup_with(
        &self,
        backup: &MemoryBucket,
        options: &BackupOptions,
    ) -> Result<TransferSummary, String> {
        let [database, backup] = &self.open_databases(backup);
        back_up_database(database, backup, options, &ProgressBar::hidden())
            .await
            .map_err(|error| error.to_string())
    }

    async fn restore_backup(
        &self,
        backup: &MemoryBucket,
        names: &[&str],
    ) -> Result<TransferSummary, String> {
        let tenants = names.iter().map(|name| name.parse().unwrap()).collect();
        self.restore_backup_with(backup, &RestoreOptions { tenants, ..Default::default() }).await
    }

    async fn restore_backup_with(
        &self,
        backup: &MemoryBucket,
        options: &RestoreOptions,
    ) -> Result<TransferSummary, String> {
        let [database, backup] = &self.open_databases(backup);
        restore_database(backup, database, options, &ProgressBar::hidden())
            .await
            .map_err(|error| error.to_string())
    }

    /// Runs a backup now, one after the default retention, and one after the deletion delay. The node
    /// is stopped meanwhile.
    pub(super) async fn expire_replaced_states(&self, backup: &MemoryBucket) {
        self.cluster.kill_node(0);
        for delay_seconds in [0, DAY_SECONDS, DAY_SECONDS] {
            sleep_seconds(delay_seconds).await;
            self.write_backup(backup).await.unwrap();
        }
        self.cluster.start_nodes([0]).await;
    }

    /// Replaces the bucket by one that is restored from `backup`.
    pub(super) async fn lose_bucket(&mut self, backup: &MemoryBucket) {
        self.cluster.kill_node(0);
        self.cluster.store = MemoryBucket::new(FaultProfile::STANDARD, 3);
        sleep_seconds(60).await;
        self.restore_backup(backup, &[]).await.unwrap();
        self.cluster.start_nodes([0]).await;
    }
}

#[lantern_virtual_time::test]
async fn backup_under_writes_merges_and_crashes_has_every_earlier_commit() {
    let mut tenant = TestTenant::start(0).await;
    let backups = [1, 2, 3, 4].map(|seed| MemoryBucket::new(FaultProfile::HOSTILE, seed));
    let (row_count, is_finished) = (Cell::new(0), Cell::new(false));
    let write_rows = async {
        while !is_finished.get() {
            let text = "x".repeat(if row_count.get() % 40 == 1 { 600_000 } else { 1 });
            row_count.set(tenant.upsert_row(&format!("{:04}", row_count.get()), &text).await);
            match row_count.get() % 60 {
                10 | 30 => _ = tenant.call_operation(Compact, json!({})).await,
                50 => tenant.crash_node().await,
                _ => {}
            }
        }
    };
    let write_backups = async {
        let mut min_row_counts = [0; 4];
        for index in (0..4).cycle().take(8) {
            sleep_seconds(2).await;
            min_row_counts[index] = row_count.get();
            tenant.write_backup(&backups[index]).await.unwrap();
        }
        is_finished.set(true);
        min_row_counts
    };
    let ((), min_row_counts) = tokio::join!(write_rows, write_backups);
    let mut seen_position = row_count.get();
    for (backup, min_row_count) in backups.iter().zip(min_row_counts) {
        tenant.lose_bucket(backup).await;
        let ids = tenant.list_ids(json!({"min_position": seen_position + 1})).await;
        let expected_count = ids.as_array().unwrap().len().max(min_row_count as usize);
        assert_eq!(
            ids,
            json!(Vec::from_iter((0..expected_count).map(|index| format!("{index:04}"))))
        );
        assert_eq!(tenant.upsert_row("0000", "x").await, 1);
        let new_tenant = tenant.with_name("absent-from-the-backup");
        assert!(
            new_tenant.call_operation(PutSchema, json!({})).await["position"].as_u64()
                > Some(seen_position)
        );
        seen_position = tenant.upsert_row("lost", "x").await;
    }
}

#[lantern_virtual_time::test]
async fn backup_is_incremental_and_restores_one_tenant_into_a_running_cluster() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let backup = MemoryBucket::new(FaultProfile::STANDARD, 2);
    let random_words = (0..20_000).map(|_| format!("{:x}", tenant.cluster.runtime.random_u64()));
    tenant.upsert_row("a", &random_words.collect::<String>()).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    assert!(tenant.write_backup(&backup).await.unwrap().uploaded_bytes > 100_000);
    let bucket = backup.open_bucket(&tenant.cluster.runtime);
    let report =
        lantern_verify::verify_bucket(&bucket, Vec::new(), &ProgressBar::hidden()).await.unwrap();
    assert_eq!((report.tenant_count, report.damaged_objects.len()), (1, 0));
    tenant.upsert_row("b", "in the log").await;
    assert!(tenant.write_backup(&backup).await.unwrap().uploaded_bytes < 10_000);
    assert_eq!(tenant.write_backup(&backup).await.unwrap().uploaded_bytes, 0);

    assert!(
        tenant
            .write_backup(&tenant.cluster.store)
            .await
            .unwrap_err()
            .contains("neither empty nor a backup")
    );
    assert!(tenant.restore_backup(&backup, &[]).await.unwrap_err().contains("holds a database"));
    for options in [json!({}), json!({"purge": true})] {
        assert!(
            tenant
                .restore_backup(&backup, &["tenant"])
                .await
                .unwrap_err()
                .contains("pass --replace")
        );
        tenant.call_operation(Delete, options).await;
    }
    tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
    sleep_seconds(900).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));

    tenant.call_operation(Delete, json!({})).await;
    tenant.expire_replaced_states(&backup).await;
    assert_eq!(backup.inspect_keys("runs/"), Vec::<String>::new());
}

#[lantern_virtual_time::test]
async fn verification_names_each_missing_object_of_a_deleted_tenants_history() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    for index in 0..20 {
        tenant.upsert_row(&index.to_string(), &"x".repeat(70_000)).await;
        tenant
            .call_operation(
                Restore,
                json!({"request_id": format!("undo{index}"), "position": index}),
            )
            .await;
    }
    sleep_seconds(900).await;
    tenant.call_operation(Delete, json!({})).await;
    sleep_seconds(60).await;
    let store = &tenant.cluster.store;
    let (bucket, keys) = (store.open_bucket(&tenant.cluster.runtime), store.inspect_keys("runs/"));
    assert!(keys.len() > 40);
    for key in keys {
        let content = store.inspect_object(&key);
        store.overwrite_object(&key, None);
        let report = lantern_verify::verify_bucket(&bucket, Vec::new(), &ProgressBar::hidden())
            .await
            .unwrap();
        assert!(
            report.damaged_objects.len() == 1 && report.to_string().contains(&key),
            "{key}: {report}"
        );
        store.overwrite_object(&key, content);
    }
}

#[lantern_virtual_time::test]
async fn next_backup_deletes_the_objects_that_a_killed_one_has_left() {
    for operation in [Delete, Purge] {
        let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
        tenant.upsert_row("a", "erased").await;
        tenant.write_backup(&backup).await.unwrap();
        let old_objects = read_objects(&backup, "runs/");
        let deletion = json!({"request_id": "b", "operations": [{"op": "delete", "id": "a"}]});
        tenant.call_operation(Commit, deletion).await;
        tenant.call_operation(operation, json!({})).await;
        tenant.expire_replaced_states(&backup).await;
        // This is the state after the manifest's PUT, and before the objects are queued.
        for (key, bytes) in &old_objects {
            backup.overwrite_object(key, bytes.clone());
        }
        tenant.expire_replaced_states(&backup).await;
        assert_eq!(backup.inspect_object(&old_objects[0].0), None);
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn backup_copies_a_commit_that_reuses_the_position_of_a_lost_segment() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    let store = tenant.cluster.store.clone();
    let old_keys = store.inspect_keys("");
    let lost_position = tenant.upsert_row("lost", "x").await;
    tenant.cluster.kill_node(0);
    let options = BackupOptions { tenants: vec!["tenant".parse().unwrap()], ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    for key in store.inspect_keys("").iter().filter(|key| !old_keys.contains(key)) {
        store.overwrite_object(key, None);
    }
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.upsert_row("b", "x").await, lost_position);
    tenant.cluster.kill_node(0);
    assert_eq!(tenant.write_backup_with(&backup, &options).await.unwrap().written_tenant_count, 1);
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
}

#[lantern_virtual_time::test]
async fn damaged_object_does_not_replace_an_intact_backup() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.upsert_row("b", "x").await;
    tenant.call_operation(Compact, json!({})).await;
    for (key, bytes) in read_objects(&tenant.cluster.store, "runs/") {
        let mut bytes = bytes.unwrap().to_vec();
        bytes[20] ^= 1;
        tenant.cluster.store.overwrite_object(&key, Some(bytes.into()));
    }
    assert!(tenant.write_backup(&backup).await.unwrap_err().contains("checksum"));
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn delayed_deletion_spares_a_run_that_a_restore_has_brought_back() {
    let (mut tenant, backup) = (TestTenant::start(7 * DAY_SECONDS).await, MemoryBucket::default());
    let position = tenant.upsert_row("a", "x").await;
    tenant.call_operation(PinSnapshot, json!({"ttl_seconds": 7 * DAY_SECONDS})).await;
    tenant.write_backup(&backup).await.unwrap();
    let mut deleted_keys = Vec::new();
    for id in ["b", "c"] {
        let old_keys = backup.inspect_keys("runs/");
        tenant.upsert_row(id, "x").await;
        tenant.call_operation(Compact, json!({})).await;
        tenant.expire_replaced_states(&backup).await;
        assert!(old_keys.iter().all(|key| backup.inspect_object(key).is_none()));
        deleted_keys.extend(old_keys);
        tenant.restore_position(position).await;
        tenant.write_backup(&backup).await.unwrap();
    }
    deleted_keys.iter().for_each(|key| backup.overwrite_object(key, None));
    assert_eq!(tenant.write_backup(&backup).await.unwrap().uploaded_bytes, 0);
    tenant.lose_bucket(&backup).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn restored_tenant_refuses_a_commit_that_was_encoded_for_lost_vector_fields() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.write_backup(&backup).await.unwrap();
    for is_whole_database in [true, true, false, false] {
        for _ in 0..3 {
            tenant.call_operation(DropField { name: "other".into() }, json!({})).await;
        }
        let schema = json!({"vectors": {"lost": {"dimensions": 1, "metric": "dot"}}});
        tenant.call_operation(PutSchema, schema).await;
        let old_lookup = tenant.call_operation(GetGeneration, json!({})).await;
        if is_whole_database {
            tenant.lose_bucket(&backup).await;
        } else {
            tenant.call_operation(Delete, json!({})).await;
            tenant.restore_backup(&backup, &["tenant"]).await.unwrap();
        }
        let new_lookup = tenant.call_operation(GetGeneration, json!({})).await;
        let upsert = json!({"op": "upsert", "id": "a", "fields": {"lost": "AACAPw=="}});
        let commit = &json!({"request_id": "a", "operations": [upsert]});
        for (lookup, expected) in [(&old_lookup, Some("schema_conflict")), (&new_lookup, None)] {
            let conditions = lantern_api::RequestConditions {
                incarnation: new_lookup["incarnation"].as_u64().map(lantern_api::Epoch),
                drop_generation: lookup["drop_generation"].as_u64(),
                ..Default::default()
            };
            let call =
                tenant.cluster.send_conditional_request(0, "tenant", Commit, commit, conditions);
            assert_eq!(call.await.unwrap().body["error"]["code"].as_str(), expected);
        }
    }
}

#[lantern_virtual_time::test]
async fn deleted_name_keeps_its_quotas_through_a_restore() {
    for retention_seconds in [0, DAY_SECONDS] {
        let (mut tenant, backup) =
            (TestTenant::start(retention_seconds).await, MemoryBucket::default());
        let quotas =
            json!({"commits_per_second": 7, "queries_per_second": 8, "logical_bytes": 9000});
        tenant.call_operation(PutSettings, json!({"quotas": quotas})).await;
        tenant.call_operation(Delete, json!({})).await;
        for expected in [1, 0] {
            assert_eq!(tenant.write_backup(&backup).await.unwrap().written_tenant_count, expected);
        }
        tenant.lose_bucket(&backup).await;
        tenant.call_operation(PutSchema, json!({})).await;
        assert_eq!(tenant.call_operation(GetSettings, json!({})).await["quotas"], quotas);
    }
}

#[lantern_virtual_time::test]
async fn damaged_download_of_dead_marks_is_not_stored_in_the_backup() {
    let mut tenant = TestTenant::start(0).await;
    let create_upsert =
        |index| json!({"op": "upsert", "id": format!("{index}"), "fields": {"group": index % 20}});
    for start in (0..60_000).step_by(10_000) {
        tenant.commit_operations((start..start + 10_000).map(create_upsert)).await;
    }
    tenant.call_operation(Compact, json!({})).await;
    // These overlays are too large for the manifest.
    for group in 0..20 {
        let (filter, set) = (json!({"group": group}), json!({"text": format!("overlay-{group}")}));
        tenant
            .commit_operations([
                json!({"op": "patch_where", "filter": filter, "set": set, "max_rows": 3000}),
            ])
            .await;
    }
    tenant.call_operation(Checkpoint, json!({})).await;
    let backups = [(); 2].map(|()| MemoryBucket::default());
    for (damaged_index, backup) in backups.iter().enumerate() {
        let read_count: &AtomicUsize = Box::leak(Box::default());
        let fault = read_faults::ReadFault::Change(Box::new(move |object| {
            if object.bytes.len() > 64 << 10
                && object.bytes.windows(10).any(|window| window == b"overlay-19")
                && read_count.fetch_add(1, Relaxed) == damaged_index
            {
                let mut bytes = object.bytes.to_vec();
                bytes[1000] ^= 1;
                object.bytes = bytes.into();
            }
        }));
        // A copy of the bucket, in which no merge replaces the overlays.
        let store = MemoryBucket::default();
        for (key, bytes) in read_objects(&tenant.cluster.store, "") {
            store.overwrite_object(&key, bytes);
        }
        let (source, [_, target]) =
            (tenant.open_with_fault(&store, fault), tenant.open_databases(backup));
        back_up_database(&source, &target, &Default::default(), &ProgressBar::hidden())
            .await
            .unwrap();
        assert!(read_count.load(Relaxed) > damaged_index);
    }
    for backup in &backups {
        assert_eq!(tenant.list_damaged_keys(backup).await, [""; 0]);
        tenant.lose_bucket(backup).await;
    }
}
