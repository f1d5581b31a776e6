//! `restore --replace` swaps a tenant of a running cluster for its copy, whatever interrupts it.

use std::{cell::Cell, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use lantern_api::{Epoch, RequestConditions, TenantName, TenantOperation::*};
use lantern_backup::{
    BackupOptions, ClusterConnection, ReplacementOutcome, RestoreOptions, replace_tenant,
};
use lantern_bucket::{FaultProfile, MemoryBucket};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{
    DAY_SECONDS, TestTenant, create_backup, create_options, read_faults::ReadFault,
    remove_backup_record,
};
use crate::harness::{TestCluster, create_commit, sleep_seconds};

const MANIFEST_KEY: &str = "tenants/tenant/manifest";

/// Calls node 0. With `stops_after_purge`, the replacement fails once its first purge has taken effect.
pub(super) struct NodeConnection<'a> {
    pub cluster: &'a TestCluster,
    pub stops_after_purge: bool,
}

impl ClusterConnection for NodeConnection<'_> {
    async fn find_incarnation(&self, name: &TenantName) -> Result<Option<Epoch>> {
        let reply = self.cluster.send_request(0, name.as_str(), GetGeneration, &json!({})).await;
        let body = reply.context("the node has crashed")?.body;
        match body["error"]["code"].as_str() {
            None => Ok(body["incarnation"].as_u64().map(Epoch)),
            Some("tenant_not_found") => {
                let error: lantern_api::ApiError = serde_json::from_value(body["error"].clone())?;
                Ok(error.find_retained_generation().map(|generation| generation.incarnation))
            }
            Some(_) => bail!("{body}"),
        }
    }

    async fn purge_tenant(&self, name: &TenantName, incarnation: Epoch) -> Result<()> {
        let (body, incarnation) = (json!({"purge": true}), Some(incarnation));
        let conditions = RequestConditions { incarnation, is_operator: true, ..Default::default() };
        let call =
            self.cluster.send_conditional_request(0, name.as_str(), Delete, &body, conditions);
        let reply = call.await.context("the node has crashed")?;
        ensure!(reply.status == 200 && !self.stops_after_purge, "{}", reply.body);
        Ok(())
    }
}

impl TestTenant {
    async fn replace_through(
        &self,
        connection: NodeConnection<'_>,
        backup: &MemoryBucket,
        options: &RestoreOptions,
    ) -> Result<ReplacementOutcome, String> {
        let source = self.open_with_fault(backup, ReadFault::DenyWrites);
        let [target, _] = self.open_databases(backup);
        let replacement = replace_tenant(&source, "backup", &target, &connection, options);
        Box::pin(replacement).await.map_err(|error| format!("{error:#}"))
    }

    pub(super) async fn replace_with(
        &self,
        backup: &MemoryBucket,
        options: &RestoreOptions,
    ) -> Result<ReplacementOutcome, String> {
        let connection = NodeConnection { cluster: &self.cluster, stops_after_purge: false };
        self.replace_through(connection, backup, options).await
    }

    pub(super) async fn replace_from(
        &self,
        backup: &MemoryBucket,
    ) -> Result<ReplacementOutcome, String> {
        self.replace_with(backup, &create_options(None, None)).await
    }

    async fn interrupt_replacement_after_purge(&self, backup: &MemoryBucket) {
        let connection = NodeConnection { cluster: &self.cluster, stops_after_purge: true };
        let result = self.replace_through(connection, backup, &create_options(None, None)).await;
        assert!(result.unwrap_err().contains("repeat this command"));
        assert_eq!(self.list_ids(json!({})).await, "tenant_not_found");
    }

    /// Returns the staging tenants that exist or can be undeleted.
    pub(super) async fn list_staging_tenants(&self) -> Vec<TestTenant> {
        let mut tenants = Vec::new();
        for key in self.cluster.store.inspect_keys("tenants/tenant.staging-") {
            let staging = self.with_name(key.leak().split('/').nth(1).unwrap());
            let error = staging.send_request(Describe, json!({})).await["error"].to_string();
            if !error.contains("does not exist") {
                tenants.push(staging);
            }
        }
        tenants
    }

    /// Asserts that this tenant has the state that [`create_changed_tenant`] has backed up.
    async fn assert_replaced(&self, expected_settings: &Value) {
        assert_eq!(self.list_ids(json!({})).await, json!(["a"]));
        let settings = self.call_operation(GetSettings, json!({})).await;
        for key in ["quotas", "retention_seconds"] {
            assert_eq!(settings[key], expected_settings[key]);
        }
        assert_eq!(self.upsert_row("a", "x").await, 1, "the request id is replayed");
        assert!(self.list_staging_tenants().await.is_empty());
    }
}

/// Returns the options that the refusal `message` advises.
pub(super) fn create_superseding_options(message: &str) -> RestoreOptions {
    let (_, id) = message.rsplit_once("add --supersede ").expect(message);
    RestoreOptions { superseded_id: Some(id.to_owned()), ..create_options(None, None) }
}

/// Returns a tenant that has changed its rows and settings since a backup, that backup, and the old settings.
pub(super) async fn create_changed_tenant() -> (TestTenant, MemoryBucket, Value) {
    let (tenant, backup) = (TestTenant::start(DAY_SECONDS).await, MemoryBucket::default());
    tenant.upsert_row("a", "x").await;
    let quotas =
        json!({"commits_per_second": 700, "queries_per_second": 800, "logical_bytes": 90_000});
    let settings = json!({"retention_seconds": 5000, "quotas": quotas});
    tenant.call_operation(PutSettings, settings.clone()).await;
    tenant.write_backup(&backup).await.unwrap();
    tenant.commit_operations([json!({"op": "delete", "id": "a"})]).await;
    tenant.upsert_row("b", "x").await;
    let later_settings = json!({"retention_seconds": 6000, "quotas": {"commits_per_second": 900}});
    tenant.call_operation(PutSettings, later_settings).await;
    tenant.call_operation(Checkpoint, json!({})).await;
    (tenant, backup, settings)
}

#[lantern_virtual_time::test]
async fn replacement_restores_rows_settings_and_request_ids_and_erases_the_rest() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    let old_position = tenant.upsert_row("c", "x").await;
    let old_keys = tenant.cluster.store.inspect_keys("runs/");
    let outcome = tenant.replace_from(&backup).await.unwrap();
    assert_eq!((outcome.source_position.0, outcome.resumed_start_time_ms), (2, None));
    sleep_seconds(900).await;
    tenant.crash_node().await;
    tenant.assert_replaced(&settings).await;
    assert!(tenant.upsert_row("d", "x").await > old_position);
    for key in tenant.cluster.store.inspect_keys("runs/") {
        assert!(key.starts_with("runs/tenant/") && !old_keys.contains(&key), "{key}");
    }
    assert_eq!(tenant.list_damaged_keys(&tenant.cluster.store).await, [""; 0]);

    // The same command may be the rerun of one that was killed just before its exit.
    let options = create_superseding_options(&tenant.replace_from(&backup).await.unwrap_err());
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "d"]));
    tenant.replace_with(&backup, &options).await.unwrap();
    tenant.assert_replaced(&settings).await;
    tenant.upsert_row("e", "x").await;
    assert!(tenant.replace_with(&backup, &options).await.unwrap_err().contains("--supersede"));
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "e"]));
    tenant.write_backup(&backup).await.unwrap();
}

#[lantern_virtual_time::test]
async fn killed_replacement_leaves_a_copy_in_the_database_and_its_rerun_needs_no_backup() {
    let mut purged_count = 0;
    for kill_delay_ms in (0..).step_by(40) {
        let (tenant, mut backup, settings) = create_changed_tenant().await;
        let result =
            timeout(Duration::from_millis(kill_delay_ms), tenant.replace_from(&backup)).await;
        sleep_seconds(5).await;
        if tenant.list_ids(json!({})).await == "tenant_not_found" {
            let [staging] = &tenant.list_staging_tenants().await[..] else {
                panic!("the backup has the only copy after {kill_delay_ms} ms")
            };
            assert_eq!(staging.list_ids(json!({})).await, json!(["a"]));
            (backup, purged_count) = (MemoryBucket::default(), purged_count + 1);
        }
        if result.is_err() {
            tenant.replace_from(&backup).await.unwrap();
        }
        tenant.assert_replaced(&settings).await;
        tenant.cluster.kill_node(0);
        if result.map(Result::unwrap).is_ok() {
            break;
        }
    }
    assert!(purged_count > 3);
}

#[lantern_virtual_time::test]
async fn replacement_survives_repeated_kills_and_node_crashes_on_a_hostile_store() {
    for step_ms in [70, 130, 290, 610] {
        let (tenant, backup, settings) = create_changed_tenant().await;
        tenant.cluster.store.set_profile(FaultProfile::HOSTILE);
        for index in 1.. {
            let replacement = tenant.replace_from(&backup);
            if let Ok(Ok(_)) = timeout(Duration::from_millis(index * step_ms), replacement).await {
                break;
            }
            assert!(index < 500);
            if index % 5 == 0 {
                tenant.crash_node().await;
            }
        }
        tenant.cluster.store.set_profile(FaultProfile::STANDARD);
        sleep_seconds(60).await;
        tenant.assert_replaced(&settings).await;
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn killed_replacement_of_a_damaged_tenant_is_completed_by_its_rerun() {
    let damages =
        [None, Some("damaged")].map(|bytes| [(MANIFEST_KEY, bytes), ("runs/tenant/", bytes)]);
    for ((prefix, content), restarts_node) in
        damages.concat().into_iter().flat_map(|damage| [(damage, false), (damage, true)])
    {
        for kill_delay_ms in (0..).step_by(350) {
            let (tenant, backup, settings) = create_changed_tenant().await;
            for key in tenant.cluster.store.inspect_keys(prefix) {
                tenant.cluster.store.overwrite_object(&key, content.map(Into::into));
            }
            if restarts_node {
                tenant.crash_node().await;
            }
            let result =
                timeout(Duration::from_millis(kill_delay_ms), tenant.replace_from(&backup)).await;
            let context = format!("{prefix} {content:?} {restarts_node} {kill_delay_ms} ms");
            if result.is_err() {
                sleep_seconds(1).await;
                tenant.replace_from(&backup).await.expect(&context);
            }
            let is_complete = result.map(|result| result.expect(&context)).is_ok();
            tenant.assert_replaced(&settings).await;
            tenant.cluster.kill_node(0);
            if is_complete {
                break;
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn commit_to_a_tenant_that_is_created_during_the_replacement_is_kept() {
    let mut refusal_count = 0;
    for delay_ms in (0..1500).step_by(50) {
        let (tenant, backup, settings) = create_changed_tenant().await;
        let is_finished = Cell::new(false);
        let replace = async { (tenant.replace_from(&backup).await, is_finished.set(true)).0 };
        let recreate = async {
            while !is_finished.get() && tenant.list_ids(json!({})).await == json!(["b"]) {
                sleep(Duration::from_millis(10)).await;
            }
            sleep(Duration::from_millis(delay_ms)).await;
            // A creation fails if the replacement writes the manifest after its lookup.
            while !tenant.get_error_code(PutSchema, json!({})).await.is_null() {}
            tenant.upsert_row("new", "x").await;
        };
        let (result, ()) = tokio::join!(replace, recreate);
        if result.is_ok() {
            assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "new"]));
        } else {
            let other_command = create_options(None, Some(u64::MAX));
            let reruns = [
                tenant.replace_from(&backup).await,
                tenant.replace_with(&backup, &other_command).await,
            ];
            for message in reruns.into_iter().chain([result]).map(Result::unwrap_err) {
                assert!(message.contains("was created again"), "{message}");
            }
            assert_eq!(tenant.list_ids(json!({})).await, json!(["new"]));
            tenant.write_backup(&backup).await.unwrap();
            tenant.call_operation(Delete, json!({"purge": true})).await;
            tenant.replace_with(&backup, &other_command).await.unwrap();
            tenant.assert_replaced(&settings).await;
            refusal_count += 1;
        }
        tenant.cluster.kill_node(0);
    }
    assert!((1..30).contains(&refusal_count), "{refusal_count}");
}

#[lantern_virtual_time::test]
async fn writer_is_refused_during_the_swap_and_keeps_every_later_commit() {
    let (tenant, backup, _) = create_changed_tenant().await;
    let is_finished = Cell::new(false);
    let replace = async { (tenant.replace_from(&backup).await.unwrap(), is_finished.set(true)) };
    let (mut expected_ids, mut is_purged) = (vec!["a".to_owned()], false);
    let write_rows = async {
        for id in (0..).map(|index| format!("row-{index:04}")).take_while(|_| !is_finished.get()) {
            let error = tenant.send_request(Commit, create_commit(&id)).await["error"].take();
            if !error.is_null() {
                assert_eq!([&error["code"], &error["outcome"]], ["tenant_not_found", "refused"]);
                is_purged = true;
            } else if is_purged {
                expected_ids.push(id);
            }
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::join!(replace, write_rows);
    assert!(expected_ids.len() > 1);
    assert_eq!(tenant.list_ids(json!({})).await, json!(expected_ids));
}

#[lantern_virtual_time::test]
async fn backups_during_an_interrupted_replacement_succeed_and_have_the_staging_tenant() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    tenant.interrupt_replacement_after_purge(&backup).await;
    tenant.expire_replaced_states(&backup).await;
    assert_eq!(backup.inspect_keys("runs/tenant/"), [""; 0]);
    let staging = tenant.list_staging_tenants().await.remove(0);
    assert_eq!(staging.restore_generation(&backup, u64::MAX).await, Ok(json!(["a"])));
    assert!(tenant.replace_from(&backup).await.unwrap().resumed_start_time_ms.is_some());
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn replacement_follows_a_compaction_of_its_staging_tenant() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    tenant.interrupt_replacement_after_purge(&backup).await;
    tenant.list_staging_tenants().await[0].call_operation(Purge, json!({})).await;
    sleep_seconds(900).await;
    tenant.replace_from(&MemoryBucket::default()).await.unwrap();
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn command_for_another_state_supersedes_an_interrupted_one() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
    tenant.write_backup(&backup).await.unwrap();
    tenant.interrupt_replacement_after_purge(&backup).await;
    tenant.replace_with(&backup, &create_options(None, Some(time_ms))).await.unwrap();
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn purge_of_the_staging_tenant_abandons_the_replacement() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    tenant.interrupt_replacement_after_purge(&backup).await;
    tenant.create_with_row("tenant", "new").await;
    tenant.list_staging_tenants().await[0].call_operation(Delete, json!({"purge": true})).await;
    assert_eq!(tenant.replace_from(&backup).await.unwrap().resumed_start_time_ms, None);
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn concurrent_replacements_leave_the_state_of_one_that_succeeds() {
    for delay_ms in (0..3000).step_by(100) {
        let (tenant, backup, settings) = create_changed_tenant().await;
        let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
        tenant.write_backup(&backup).await.unwrap();
        let options = create_options(None, Some(time_ms));
        let (newest, oldest) = tokio::join!(tenant.replace_from(&backup), async {
            sleep(Duration::from_millis(delay_ms)).await;
            tenant.replace_with(&backup, &options).await
        });
        if newest.is_ok() || oldest.is_ok() {
            let expected = if oldest.is_ok() { "a" } else { "b" };
            assert_eq!(tenant.list_ids(json!({})).await, json!([expected]), "{delay_ms} ms");
        }
        tenant.replace_with(&backup, &options).await.unwrap();
        tenant.assert_replaced(&settings).await;
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn damaged_copy_or_another_cluster_purges_nothing() {
    let ((tenant, backup, _), (other, _, _)) =
        (create_changed_tenant().await, create_changed_tenant().await);
    let key = backup.inspect_keys("runs/").remove(0);
    let mut bytes = backup.inspect_object(&key).unwrap().to_vec();
    bytes[20] ^= 1;
    for content in [None, Some(bytes.clone().into())] {
        backup.overwrite_object(&key, content);
        assert!(tenant.replace_from(&backup).await.unwrap_err().contains("tenant is unchanged"));
    }
    bytes[20] ^= 1;
    backup.overwrite_object(&key, Some(bytes.into()));
    let connection = NodeConnection { cluster: &other.cluster, stops_after_purge: false };
    let result = tenant.replace_through(connection, &backup, &create_options(None, None)).await;
    assert!(result.unwrap_err().contains("does not serve --bucket"));
    for tenant in [&tenant, &other] {
        assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
    }
    tenant.replace_from(&backup).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn replacement_takes_a_deleted_unused_or_other_name_from_another_database() {
    let ((_, backup), tenant) = (create_backup(0).await, TestTenant::start(DAY_SECONDS).await);
    let long_name: &str = "n".repeat(128).leak();
    tenant.create_with_row(long_name, "b").await;
    tenant.call_operation(Delete, json!({})).await;
    backup.overwrite_object(lantern_backup::RECORD_KEY, Some("damaged".into()));
    for name in ["tenant", "unused", long_name] {
        tenant.replace_with(&backup, &create_options(Some(name), None)).await.unwrap();
        assert_eq!(tenant.with_name(name).list_ids(json!({})).await, json!(["a"]));
    }
}

#[lantern_virtual_time::test]
async fn staging_tenant_from_an_earlier_day_replaces_no_tenant_until_one_of_them_is_purged() {
    for (purges_staging_tenant, expected_id) in [(true, "b"), (false, "a")] {
        let ((tenant, backup, _), other) =
            (create_changed_tenant().await, TestTenant::start(0).await);
        let connection = NodeConnection { cluster: &other.cluster, stops_after_purge: false };
        tenant.replace_through(connection, &backup, &create_options(None, None)).await.unwrap_err();
        other.cluster.kill_node(0);
        tenant.expire_replaced_states(&backup).await;
        let message = tenant.replace_from(&backup).await.unwrap_err();
        assert!(message.contains("more than a day ago"), "{message}");
        assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
        let staging = tenant.list_staging_tenants().await.remove(0);
        let purged = if purges_staging_tenant { &staging } else { &tenant };
        purged.call_operation(Delete, json!({"purge": true})).await;
        tenant.replace_from(&backup).await.unwrap();
        assert_eq!(tenant.list_ids(json!({})).await, json!([expected_id]));
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn rerun_that_is_advised_only_for_the_cleanup_keeps_later_commits() {
    let mut cleanup_count = 0;
    for write_count in 0.. {
        let (tenant, backup, _) = create_changed_tenant().await;
        let fault = ReadFault::FailAfterWrites(write_count.into());
        let target = tenant.open_with_fault(&tenant.cluster.store, fault);
        let ([_, source], options) = (tenant.open_databases(&backup), create_options(None, None));
        let connection = NodeConnection { cluster: &tenant.cluster, stops_after_purge: false };
        let replacement = replace_tenant(&source, "backup", &target, &connection, &options);
        let Err(error) = Box::pin(replacement).await else { break };
        let mut expected_ids = vec!["a"];
        if format!("{error:#}").contains("is replaced; repeat this command to purge") {
            tenant.upsert_row("later", "x").await;
            expected_ids.push("later");
            cleanup_count += 1;
        }
        if let Err(message) = tenant.replace_from(&backup).await {
            // The failed PUT has removed the entry, so this may be a new request.
            assert!(message.contains("--supersede") && expected_ids.len() == 2, "{message}");
        }
        assert!(tenant.list_staging_tenants().await.is_empty());
        assert_eq!(tenant.list_ids(json!({})).await, json!(expected_ids), "{error:#}");
        tenant.cluster.kill_node(0);
    }
    assert_eq!(cleanup_count, 2, "step 4 has two PUTs");
}

#[lantern_virtual_time::test]
async fn copy_above_the_write_version_of_the_cluster_purges_nothing() {
    let (_, backup) = create_backup(0).await;
    let tenant = TestTenant::start_at_version(5).await.with_name("tenant");
    tenant.create_with_row("tenant", "b").await;
    let message = tenant.replace_from(&backup).await.unwrap_err();
    assert!(message.contains("the target has 5"), "{message}");
    assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
    assert!(tenant.list_staging_tenants().await.is_empty());
}

#[lantern_virtual_time::test]
async fn replacement_has_the_state_that_it_reports_whenever_a_backup_replaces_its_copy() {
    let options = BackupOptions { retention: Some(Duration::ZERO), ..Default::default() };
    let mut old_state_counts = [0; 2];
    for (index, time_ms) in [None, Some(u64::MAX)].into_iter().enumerate() {
        for offset_ms in (-3000..3000i64).step_by(200) {
            let (tenant, backup, _) = create_changed_tenant().await;
            let sleep_ms = |delay_ms: i64| sleep(Duration::from_millis(delay_ms.max(0) as u64));
            let (result, _backup_result) = tokio::join!(
                async {
                    sleep_ms(-offset_ms).await;
                    tenant.replace_with(&backup, &create_options(None, time_ms)).await
                },
                async {
                    sleep_ms(offset_ms).await;
                    tenant.write_backup_with(&backup, &options).await
                }
            );
            let case = format!("time_ms {time_ms:?}, offset_ms {offset_ms}");
            let has_old_state = match result {
                // A run without a retention expires every generation before it stores its own.
                Err(message) if time_ms.is_some() && message.contains("no generations") => false,
                result => result.expect(&case).source_position.0 == 2,
            };
            let expected_id = if has_old_state { "a" } else { "b" };
            assert_eq!(tenant.list_ids(json!({})).await, json!([expected_id]), "{case}");
            old_state_counts[index] += usize::from(has_old_state);
            tenant.write_backup(&backup).await.expect(&case);
            assert_eq!(tenant.list_damaged_keys(&backup).await, [""; 0], "{case}");
            tenant.cluster.kill_node(0);
        }
    }
    assert!(old_state_counts.iter().all(|count| (1..30).contains(count)), "{old_state_counts:?}");
}

#[lantern_virtual_time::test]
async fn rerun_with_a_future_time_keeps_the_copy_that_was_selected_before_the_purge() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    let options = create_options(None, Some(u64::MAX));
    let connection = NodeConnection { cluster: &tenant.cluster, stops_after_purge: true };
    tenant.replace_through(connection, &backup, &options).await.unwrap_err();
    tenant.write_backup(&backup).await.unwrap();
    tenant.replace_with(&backup, &options).await.unwrap();
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn replacement_during_an_adoption_has_the_state_of_the_replaced_database() {
    let (mut tenant, backup) = create_backup(0).await;
    tenant.lose_bucket(&backup).await;
    tenant.upsert_row("bad", "x").await;
    sleep_seconds(60).await;
    let listing_lag = Duration::from_secs(30);
    let options = BackupOptions { adopts_target: true, listing_lag, ..Default::default() };
    let (backup_result, result) =
        tokio::join!(tenant.write_backup_with(&backup, &options), async {
            sleep_seconds(10).await;
            tenant.replace_from(&backup).await
        });
    backup_result.unwrap();
    result.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a"]));
}

#[lantern_virtual_time::test]
async fn replacement_reads_a_backup_without_a_record() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    remove_backup_record(&backup);
    tenant.replace_from(&backup).await.unwrap();
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn replacement_by_a_generation_does_not_need_the_newest_manifest() {
    for manifest in [None, Some("damaged".into())] {
        let (tenant, backup, settings) = create_changed_tenant().await;
        let time_ms = tenant.cluster.runtime.get_unix_time().as_millis() as u64;
        tenant.write_backup(&backup).await.unwrap();
        backup.overwrite_object(MANIFEST_KEY, manifest);
        tenant.replace_from(&backup).await.unwrap_err();
        assert_eq!(tenant.list_ids(json!({})).await, json!(["b"]));
        tenant.replace_with(&backup, &create_options(None, Some(time_ms))).await.unwrap();
        tenant.assert_replaced(&settings).await;
    }
}

#[lantern_virtual_time::test]
async fn repeated_command_succeeds_only_while_the_tenant_equals_the_selected_copy() {
    let (tenant, backup, settings) = create_changed_tenant().await;
    tenant.replace_from(&backup).await.unwrap();
    tenant.write_backup(&backup).await.unwrap();
    assert!(tenant.replace_from(&backup).await.unwrap().resumed_start_time_ms.is_some());

    let (other, other_backup) = create_backup(0).await;
    other.upsert_row("b", "x").await;
    other.upsert_row("c", "x").await;
    other.write_backup(&other_backup).await.unwrap();
    let message = tenant.replace_from(&other_backup).await.unwrap_err();
    assert!(message.contains("copy is now at position 3"), "{message}");

    tenant.replace_objects("runs/tenant/", None);
    let message = tenant.replace_from(&backup).await.unwrap_err();
    assert!(message.contains("is missing"), "{message}");
    tenant.replace_with(&backup, &create_superseding_options(&message)).await.unwrap();
    tenant.assert_replaced(&settings).await;
}

#[lantern_virtual_time::test]
async fn replacement_is_remembered_after_the_pending_restores_are_rewritten() {
    let (tenant, backup, _) = create_changed_tenant().await;
    tenant.replace_from(&backup).await.unwrap();
    tenant.upsert_row("c", "x").await;
    // Release 0.4.0 keeps only the unfinished commands, and none is left.
    tenant.cluster.store.overwrite_object(lantern_backup::PENDING_RESTORES_KEY, None);
    assert!(tenant.replace_from(&backup).await.unwrap_err().contains("--supersede"));
    assert_eq!(tenant.list_ids(json!({})).await, json!(["a", "c"]));
}

#[lantern_virtual_time::test]
async fn repeated_replacement_refuses_another_copy_at_the_same_position() {
    let (tenant, backup, _) = create_changed_tenant().await;
    let position = tenant.replace_from(&backup).await.unwrap().source_position;
    let (other, other_backup) = (TestTenant::start(DAY_SECONDS).await, MemoryBucket::default());
    other.upsert_row("y", "x").await;
    assert_eq!(other.upsert_row("z", "x").await, position.0);
    other.write_backup(&other_backup).await.unwrap();
    let message = tenant.replace_from(&other_backup).await.unwrap_err();
    tenant.replace_with(&other_backup, &create_superseding_options(&message)).await.unwrap();
    assert_eq!(tenant.list_ids(json!({})).await, json!(["y", "z"]));
}
