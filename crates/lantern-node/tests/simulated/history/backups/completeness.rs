//! A restore succeeds only with every tenant of its generation, and no node starts before that.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, RestoreOptions, back_up_database};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_node::Node;
use lantern_runtime::SimulatedProcess;
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{TestTenant, read_faults::ReadFault, read_objects};
use crate::harness::sleep_seconds;

impl TestTenant {
    /// Starts a node on the bucket, and kills it.
    async fn try_start_node(&self) -> Result<(), String> {
        let (cluster, process) =
            (&self.cluster, SimulatedProcess::new(self.cluster.runtime.random_u64()));
        let (runtime, transport) = (process.get_runtime(), cluster.network.get_transport("node0"));
        let bucket = cluster.store.open_bucket(&runtime);
        let result = Node::start(cluster.options.clone(), runtime, bucket, transport).await;
        process.kill();
        result.map(drop).map_err(|error| error.to_string())
    }

    pub(super) async fn verify_store(&self, store: &MemoryBucket) -> lantern_verify::Report {
        let (bucket, progress) = (store.open_bucket(&self.cluster.runtime), ProgressBar::hidden());
        lantern_verify::verify_bucket(&bucket, Vec::new(), &progress).await.unwrap()
    }

    pub(super) async fn list_damaged_keys(&self, store: &MemoryBucket) -> Vec<String> {
        self.verify_store(store).await.damaged_objects.into_keys().collect()
    }

    /// Creates the tenant `name` with the row `id`.
    pub(super) async fn create_with_row(&self, name: &'static str, id: &str) {
        let tenant = self.with_name(name);
        tenant.call_operation(PutSchema, json!({})).await;
        tenant.upsert_row(id, "x").await;
    }
}

#[lantern_virtual_time::test]
async fn node_refuses_an_interrupted_restore_until_a_rerun_has_the_newest_state() {
    let mut tenant = TestTenant::start(0).await;
    let [old_backup, new_backup] = [(); 2].map(|()| MemoryBucket::default());
    for name in ["tenant", "deleted"] {
        tenant.create_with_row(name, "a").await;
    }
    tenant.call_operation(Checkpoint, json!({})).await;
    tenant.write_backup(&old_backup).await.unwrap();
    tenant.upsert_row("b", "x").await;
    tenant.with_name("deleted").call_operation(Delete, json!({})).await;
    tenant.write_backup(&new_backup).await.unwrap();
    let mut refusal_count = 0;
    for delay_ms in (0..).step_by(25) {
        tenant.cluster.kill_node(0);
        tenant.cluster.store = MemoryBucket::new(FaultProfile::STANDARD, 3);
        let restore = tenant.restore_backup(&old_backup, &[]);
        let result = timeout(Duration::from_millis(delay_ms), restore).await;
        let is_complete = result.map(Result::unwrap).is_ok();
        sleep_seconds(60).await;
        if !tenant.cluster.store.inspect_keys("").is_empty() {
            let Err(message) = tenant.try_start_node().await else {
                tenant.cluster.start_nodes([0]).await;
                for name in ["tenant", "deleted"] {
                    assert_eq!(tenant.with_name(name).list_ids(json!({})).await, json!(["a"]));
                }
                break;
            };
            assert!(!is_complete && message.contains("incomplete restore"), "{message}");
            assert!(tenant.write_backup(&MemoryBucket::default()).await.is_err());
            if !tenant.cluster.store.inspect_keys("tenants/").is_empty() {
                assert_eq!(tenant.list_damaged_keys(&tenant.cluster.store).await, ["cluster/id"]);
            }
            refusal_count += 1;
        }
        tenant.restore_backup(&new_backup, &[]).await.unwrap();
        tenant.cluster.start_nodes([0]).await;
        tenant.cluster.get_node(0).process.set_unix_time(tenant.cluster.runtime.get_unix_time());
        sleep_seconds(600).await;
        assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "b"]));
        assert_eq!(tenant.with_name("deleted").list_ids(json!({})).await, "tenant_not_found");
        assert_eq!(tenant.cluster.store.inspect_keys("runs/deleted/"), [""; 0]);
        assert_eq!(tenant.list_damaged_keys(&tenant.cluster.store).await, [""; 0]);
    }
    assert!(refusal_count > 3);
}

#[lantern_virtual_time::test]
async fn node_and_restore_that_start_together_do_not_share_a_prefix() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.kill_node(0);
    let mut outcomes = Vec::new();
    for delay_ms in (0..1500).step_by(15) {
        tenant.cluster.store = MemoryBucket::new(FaultProfile::STANDARD, delay_ms);
        let restore = async {
            sleep(Duration::from_millis(200)).await;
            tenant.restore_backup(&backup, &[]).await.is_ok()
        };
        let start_node = async {
            sleep(Duration::from_millis(delay_ms)).await;
            tenant.try_start_node().await.map(|()| read_objects(&tenant.cluster.store, "tenants/"))
        };
        let (is_restored, start_manifests) = tokio::join!(restore, start_node);
        match start_manifests {
            Ok(manifests) => assert_eq!(read_objects(&tenant.cluster.store, "tenants/"), manifests),
            Err(_) => assert!(is_restored),
        }
        outcomes.push(is_restored);
    }
    assert!(outcomes.contains(&true) && outcomes.contains(&false));
}

#[lantern_virtual_time::test]
async fn restore_refuses_another_generation_and_a_partly_deleted_database() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    sleep_seconds(60).await;
    let options = BackupOptions { retention: Some(Duration::from_hours(1)), ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    let time_ms = Some(tenant.cluster.runtime.get_unix_time().as_millis() as u64);
    tenant.upsert_row("a", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.store = MemoryBucket::default();
    let store = &tenant.cluster.store;
    tenant.restore_backup(&backup, &[]).await.unwrap();
    assert_eq!(tenant.restore_backup(&backup, &[]).await.unwrap().unchanged_tenant_count, 1);
    let options = RestoreOptions { time_ms, ..Default::default() };
    for key in store.inspect_keys("") {
        let objects = read_objects(store, "");
        let message = tenant.restore_backup_with(&backup, &options).await.unwrap_err();
        assert!(message.contains("empty prefix"), "{message}");
        assert_eq!(read_objects(store, ""), objects);
        store.overwrite_object(&key, None);
    }
    tenant.restore_backup_with(&backup, &options).await.unwrap();
}

#[lantern_virtual_time::test]
async fn failed_restore_is_completed_only_by_the_same_command() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.create_with_row("damaged", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    let (key, object) = read_objects(&backup, "runs/damaged/").remove(0);
    backup.overwrite_object(&key, None);
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    assert!(tenant.restore_backup(&backup, &[]).await.unwrap_err().contains(&key));
    let message = tenant.restore_backup(&backup, &["tenant"]).await.unwrap_err();
    assert!(message.contains("incomplete restore"), "{message}");
    assert!(tenant.try_start_node().await.is_err());
    backup.overwrite_object(&key, object);
    tenant.restore_backup(&backup, &[]).await.unwrap();
    tenant.try_start_node().await.unwrap();
}

#[lantern_virtual_time::test]
async fn node_serves_single_tenants_that_were_restored_into_an_empty_prefix() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    let position = tenant.upsert_row("a", "x").await;
    for name in ["first", "second"] {
        tenant.create_with_row(name, name).await;
    }
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();
    for name in ["first", "second"] {
        tenant.restore_backup(&backup, &[name]).await.unwrap();
    }
    tenant.cluster.start_nodes([0]).await;
    for name in ["first", "second"] {
        assert_eq!(tenant.with_name(name).list_ids(json!({})).await, json!([name]));
    }
    let reply = tenant.call_operation(PutSchema, json!({})).await;
    assert!(reply["position"].as_u64() > Some(position));
}

#[lantern_virtual_time::test]
async fn truncated_catalog_is_reported_hides_no_tenant_and_is_repaired() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.create_with_row("other", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    let (source, catalog) = (tenant.with_name("tenant"), backup.inspect_object("backup").unwrap());
    for length in 0..catalog.len() {
        backup.overwrite_object("backup", Some(catalog.slice(..length)));
        assert_eq!(tenant.list_damaged_keys(&backup).await.first().unwrap(), "backup");
        tenant.cluster.store = MemoryBucket::default();
        assert_eq!(tenant.restore_backup(&backup, &[]).await.unwrap().written_tenant_count, 2);
        source.write_backup(&backup).await.unwrap();
        assert_eq!(backup.inspect_object("backup").unwrap(), catalog);
    }
    backup.overwrite_object("backup", None);
    assert_eq!(tenant.list_damaged_keys(&backup).await, ["backup"]);
}

#[lantern_virtual_time::test]
async fn missing_record_is_reported_and_costs_no_generation() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    sleep_seconds(60).await;
    let options = BackupOptions { retention: Some(Duration::from_hours(1)), ..Default::default() };
    tenant.write_backup_with(&backup, &options).await.unwrap();
    backup.overwrite_object("generations.json", None);
    assert!(
        tenant.write_backup(&backup).await.unwrap_err().contains("generations.json is missing")
    );
    assert_eq!(backup.inspect_keys("generations/").len(), 1);
    assert_eq!(tenant.list_damaged_keys(&backup).await, ["generations.json"]);
}

#[lantern_virtual_time::test]
async fn verify_tells_a_tenant_that_no_run_has_finished_from_a_lost_manifest() {
    let (tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.write_backup(&backup).await.unwrap();
    tenant.create_with_row("new", "a").await;
    tenant.with_name("new").call_operation(Checkpoint, json!({})).await;
    let source =
        tenant.open_with_fault(&tenant.cluster.store, ReadFault::delay_prefix("streams/", 60));
    let ([_, target], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let options = BackupOptions { tenants: vec!["new".parse().unwrap()], ..Default::default() };
    timeout(Duration::from_secs(5), back_up_database(&source, &target, &options, &progress))
        .await
        .unwrap_err();
    assert!(!backup.inspect_keys("runs/new/").is_empty());
    let bucket = backup.open_bucket(&tenant.cluster.runtime);
    for names in [Vec::new(), vec!["new".parse().unwrap()]] {
        let report = lantern_verify::verify_bucket(&bucket, names, &progress).await.unwrap();
        assert!(report.damaged_objects.is_empty(), "{report}");
        assert!(report.to_string().contains("UNFINISHED new"), "{report}");
    }
    tenant.write_backup(&backup).await.unwrap();
    backup.overwrite_object("tenants/new/manifest", None);
    assert_eq!(tenant.list_damaged_keys(&backup).await, ["tenants/new/manifest"]);
}

#[lantern_virtual_time::test]
async fn repeated_restore_reports_each_object_that_its_target_has_lost() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.cluster.store = MemoryBucket::default();
    let store = &tenant.cluster.store;
    tenant.restore_backup(&backup, &[]).await.unwrap();
    for prefix in ["runs/", "tenants/"] {
        let (key, object) = read_objects(store, prefix).remove(0);
        store.overwrite_object(&key, None);
        let message = tenant.restore_backup(&backup, &[]).await.unwrap_err();
        assert!(message.contains(&key), "{message}");
        store.overwrite_object(&key, object);
    }
    assert_eq!(tenant.restore_backup(&backup, &[]).await.unwrap().unchanged_tenant_count, 1);
}

#[lantern_virtual_time::test]
async fn node_serves_the_finished_tenants_of_an_interrupted_backup() {
    let (mut tenant, backup) = (TestTenant::start(0).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    tenant.create_with_row("other", "a").await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.create_with_row("new", "a").await;
    sleep_seconds(60).await;
    let source =
        tenant.open_with_fault(&tenant.cluster.store, ReadFault::delay_prefix("streams/", 60));
    let ([_, target], progress) = (tenant.open_databases(&backup), ProgressBar::hidden());
    let options = BackupOptions::default();
    let interrupted_run = back_up_database(&source, &target, &options, &progress);
    timeout(Duration::from_secs(5), interrupted_run).await.unwrap_err();
    tenant.cluster.kill_node(0);
    tenant.cluster.store = MemoryBucket::default();

    let (key, manifest) = read_objects(&backup, "tenants/other/").remove(0);
    backup.overwrite_object(&key, None);
    tenant.restore_backup(&backup, &[]).await.unwrap_err();
    assert!(tenant.try_start_node().await.unwrap_err().contains("incomplete restore"));
    backup.overwrite_object(&key, manifest);
    for _ in 0..2 {
        let message = tenant.restore_backup(&backup, &[]).await.unwrap_err();
        assert!(message.contains("1 of 3 tenants failed:\nnew: no backup run"), "{message}");
    }
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}
