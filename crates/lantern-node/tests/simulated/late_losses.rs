//! Late evidence of lost segments reaches a tenant that was released, deleted or copied before it arrived.

use std::time::Duration;

use lantern_api::{
    RequestConditions,
    TenantOperation::{self, *},
};
use lantern_bucket::FaultProfile;
use lantern_log::{
    format::{decode_manifest, encode_manifest},
    get_manifest_key,
};
use lantern_node::Layout;
use serde_json::{Value, json};

use crate::{
    harness::*,
    tenants::lost_manifests::{back_up_tenants, verify_tenants},
};

const TENANT: &str = "library";
const TARGET: &str = "target";

/// A cluster whose only running node has recovered [`TENANT`] without its last commits.
struct LossScenario {
    cluster: TestCluster,
    owner: usize,
}

impl LossScenario {
    /// Deletes the three newest segments, and restarts their writer while its peers are paused.
    async fn start_cluster() -> Self {
        let mut options = create_options(Layout::Shared);
        options.tenant.default_retention = Duration::from_hours(1);
        let cluster = TestCluster::start(3, options).await;
        let owner = cluster.create_tenant(0, TENANT).await;
        for index in 0..10 {
            assert_eq!(cluster.commit_row(owner, TENANT, &format!("row{index}")).await.status, 200);
        }
        tokio::time::sleep(Duration::from_millis(400)).await;
        crate::lost_segments::lose_newest_segments(&cluster, owner);
        (1..3).for_each(|offset| cluster.get_node((owner + offset) % 3).process.pause());
        cluster.start_nodes([owner]).await;
        let scenario = Self { cluster, owner };
        let position =
            scenario.call_operation(TENANT, Describe, json!({})).await["position"].take();
        assert!(position.as_u64().unwrap() < 10, "{position}");
        scenario
    }

    fn resume_peers(&self) {
        (1..3).for_each(|offset| self.cluster.get_node((self.owner + offset) % 3).process.resume());
    }

    /// Resumes the peers, and returns the key of the loss record.
    async fn deliver_evidence(&self) -> String {
        self.resume_peers();
        sleep_seconds(3).await;
        self.cluster.store.inspect_keys("losses/").pop().expect("no loss record was stored")
    }

    async fn send_request(&self, tenant: &str, operation: TenantOperation, body: Value) -> Value {
        let conditions = RequestConditions { is_operator: true, ..Default::default() };
        let reply =
            self.cluster.send_conditional_request(self.owner, tenant, operation, &body, conditions);
        reply.await.unwrap().body
    }

    async fn call_operation(&self, tenant: &str, operation: TenantOperation, body: Value) -> Value {
        let reply = self.send_request(tenant, operation.clone(), body).await;
        assert!(reply["error"].is_null(), "{operation:?}: {reply}");
        reply
    }

    /// Copies the state of [`TENANT`] at position 5 to [`TARGET`], and returns the error code.
    async fn copy_tenant(&self) -> Value {
        let body = json!({"request_id": "copy", "target": TARGET, "position": 5});
        let operation = CopyFrom { source: TENANT.parse().unwrap() };
        self.send_request(TARGET, operation, body).await["error"]["code"].take()
    }

    /// Returns the error code of the copy.
    async fn copy_latest_state(&self, source: &str, target: &str) -> Value {
        let body = json!({"request_id": format!("copy-to-{target}"), "target": target});
        let operation = CopyFrom { source: source.parse().unwrap() };
        self.send_request(target, operation, body).await["error"]["code"].take()
    }

    /// Returns the name of a copy of `source` that the recovering process does not own.
    async fn copy_to_another_process(&self, source: &str) -> String {
        for target in (0..10).map(|index| format!("{source}-{index}")) {
            assert!(self.copy_latest_state(source, &target).await.is_null());
            let reply = self.cluster.call_operation(self.owner, &target, Describe).await;
            if reply.owner != Some(self.owner) {
                return target;
            }
        }
        panic!("the recovering process owns every copy of {source}");
    }

    async fn get_error_code(&self, tenant: &str, operation: TenantOperation) -> Value {
        self.send_request(tenant, operation, json!({})).await["error"]["code"].take()
    }

    /// Replaces the recovering process with one that has no memory of the recovery.
    async fn restart_owner(&self) {
        self.cluster.kill_node(self.owner);
        self.cluster.start_nodes([self.owner]).await;
    }

    /// Rewrites the manifest of [`TENANT`] without the field that release 0.4.0 does not know.
    fn remove_recovered_ends(&self) {
        let (store, name) = (&self.cluster.store, TENANT.parse().unwrap());
        let key = get_manifest_key(&name);
        let mut manifest = decode_manifest(&name, &store.inspect_object(&key).unwrap()).unwrap();
        manifest.recovered_ends.clear();
        store.overwrite_object(&key, Some(encode_manifest(&manifest)));
    }

    /// Deletes the loss record `key`, and waits until the nodes have forgotten its error.
    async fn accept_loss(&self, key: &str) {
        self.cluster.store.overwrite_object(key, None);
        sleep_seconds(60).await;
    }
}

#[lantern_virtual_time::test]
async fn backup_and_verify_report_the_loss_record_of_a_released_tenant() {
    let scenario = LossScenario::start_cluster().await;
    // A restore releases its tenant.
    scenario.call_operation(TENANT, Restore, json!({"request_id": "undo", "position": 5})).await;
    let key = scenario.deliver_evidence().await;
    let is_reported =
        verify_tenants(&scenario.cluster, &[]).await.damaged_objects.contains_key(&key);
    let is_refused =
        back_up_tenants(&scenario.cluster).await.is_err_and(|text| text.contains(&key));
    let usage_code = scenario.get_error_code(TENANT, GetUsage).await;
    assert_eq!((is_reported, is_refused, usage_code), (true, true, "corruption".into()));

    scenario.accept_loss(&key).await;
    assert!(verify_tenants(&scenario.cluster, &[]).await.damaged_objects.is_empty());
    assert_eq!(back_up_tenants(&scenario.cluster).await, Ok(1));
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_a_deleted_tenant() {
    let scenario = LossScenario::start_cluster().await;
    scenario.call_operation(TENANT, Delete, json!({})).await;
    let key = scenario.deliver_evidence().await;
    let undelete = json!({"request_id": "undelete"});
    assert_eq!(scenario.copy_tenant().await, "corruption");
    let reply = scenario.send_request(TENANT, Restore, undelete.clone()).await;
    assert_eq!(reply["error"]["code"], "corruption", "{reply}");
    assert!(verify_tenants(&scenario.cluster, &[]).await.damaged_objects.contains_key(&key));

    scenario.accept_loss(&key).await;
    scenario.call_operation(TENANT, Restore, undelete).await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
}

#[lantern_virtual_time::test]
async fn name_of_a_marked_deleted_tenant_is_reused_only_after_a_purge() {
    let scenario = LossScenario::start_cluster().await;
    scenario.call_operation(TENANT, Delete, json!({})).await;
    scenario.deliver_evidence().await;
    assert_eq!(scenario.get_error_code(TENANT, PutSchema).await, "corruption");
    assert_eq!(scenario.copy_tenant().await, "corruption");

    scenario.call_operation(TENANT, Delete, json!({"purge": true})).await;
    scenario.call_operation(TENANT, PutSchema, json!({})).await;
    assert_eq!(scenario.cluster.commit_row(scenario.owner, TENANT, "new").await.status, 200);
}

#[lantern_virtual_time::test]
async fn loss_record_of_a_purged_tenant_leaves_its_name_usable() {
    let scenario = LossScenario::start_cluster().await;
    scenario.call_operation(TENANT, Delete, json!({"purge": true})).await;
    scenario.deliver_evidence().await;
    for names in [&[][..], &[TENANT]] {
        let report = verify_tenants(&scenario.cluster, names).await;
        assert!(!report.damaged_objects.keys().any(|key| key.starts_with("losses/")), "{report:?}");
    }
    back_up_tenants(&scenario.cluster).await.unwrap();
    scenario.cluster.create_tenant(scenario.owner, TENANT).await;
    assert_eq!(scenario.cluster.commit_row(scenario.owner, TENANT, "new").await.status, 200);
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_an_undeleted_tenant() {
    let scenario = LossScenario::start_cluster().await;
    scenario.call_operation(TENANT, Delete, json!({})).await;
    scenario.call_operation(TENANT, Restore, json!({"request_id": "undelete"})).await;
    scenario.deliver_evidence().await;
    assert_eq!(scenario.get_error_code(TENANT, Describe).await, "corruption");
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_a_copy() {
    let scenario = LossScenario::start_cluster().await;
    assert!(scenario.copy_tenant().await.is_null());
    let key = scenario.deliver_evidence().await;
    assert_eq!(scenario.get_error_code(TARGET, Describe).await, "corruption");

    scenario.accept_loss(&key).await;
    scenario.call_operation(TARGET, Describe, json!({})).await;
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_a_copy_of_a_tenant_that_its_recovering_process_no_longer_owns() {
    let scenario = LossScenario::start_cluster().await;
    scenario.call_operation(TENANT, Delete, json!({})).await;
    assert!(scenario.copy_tenant().await.is_null());
    scenario.deliver_evidence().await;
    assert_eq!(scenario.get_error_code(TARGET, Describe).await, "corruption");
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_a_copy_between_other_processes_although_listings_lag() {
    let scenario = LossScenario::start_cluster().await;
    scenario.cluster.start_nodes(3..6).await;
    scenario.cluster.create_tenant(scenario.owner, "unrelated").await;
    let profile = FaultProfile { listing_lag_ms: 60_000.0, ..FaultProfile::STANDARD };
    scenario.cluster.store.set_profile(profile);
    let source = scenario.copy_to_another_process(TENANT).await;
    let target = scenario.copy_to_another_process(&source).await;
    scenario.call_operation(&source, Delete, json!({"purge": true})).await;
    let key = scenario.deliver_evidence().await;
    assert_eq!(scenario.copy_latest_state(&target, TARGET).await, "corruption");
    sleep_seconds(90).await;
    assert_eq!(scenario.get_error_code(&target, Describe).await, "corruption");
    scenario.call_operation("unrelated", Describe, json!({})).await;

    scenario.accept_loss(&key).await;
    scenario.call_operation(&target, Describe, json!({})).await;
    sleep_seconds(300).await;
    assert_eq!(scenario.cluster.store.inspect_keys("losses/"), Vec::<String>::new());
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_an_undeleted_copy_of_a_purged_copy() {
    let scenario = LossScenario::start_cluster().await;
    scenario.call_operation(TENANT, Delete, json!({})).await;
    assert!(scenario.copy_tenant().await.is_null());
    assert!(scenario.copy_latest_state(TARGET, "second").await.is_null());
    scenario.call_operation(TARGET, Delete, json!({"purge": true})).await;
    scenario.call_operation("second", Delete, json!({})).await;
    scenario.call_operation("second", Restore, json!({"request_id": "undelete"})).await;
    scenario.deliver_evidence().await;
    assert_eq!(scenario.get_error_code("second", Describe).await, "corruption");
}

#[lantern_virtual_time::test]
async fn late_evidence_reaches_a_copy_in_progress() {
    for delay_ms in (0..1000).step_by(50) {
        let scenario = LossScenario::start_cluster().await;
        scenario.call_operation(TENANT, Delete, json!({})).await;
        let evidence = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            scenario.deliver_evidence().await
        };
        let (mut code, _) = tokio::join!(scenario.copy_tenant(), evidence);
        if code.is_null() {
            code = scenario.get_error_code(TARGET, Describe).await;
        }
        assert_eq!(code, "corruption", "evidence after {delay_ms} ms");
    }
}

#[lantern_virtual_time::test]
async fn failed_copy_does_not_mark_the_next_tenant_of_its_target_name() {
    let scenario = LossScenario::start_cluster().await;
    let store = &scenario.cluster.store;
    // The copy passes its first check, and cannot upload its run until the loss record exists.
    store.set_write_filter(|key| !(key.contains(TARGET) && key.contains("runs/")));
    let evidence = async {
        sleep_seconds(1).await;
        scenario.deliver_evidence().await;
        sleep_seconds(4).await;
        store.set_write_filter(|_| true);
    };
    assert_eq!(tokio::join!(scenario.copy_tenant(), evidence).0, "corruption");
    scenario.call_operation(TARGET, PutSchema, json!({})).await;
    sleep_seconds(90).await;
    scenario.call_operation(TARGET, Describe, json!({})).await;
}

#[lantern_virtual_time::test]
async fn late_evidence_after_a_restart_reaches_a_reopened_tenant_until_the_loss_is_accepted() {
    let scenario = LossScenario::start_cluster().await;
    assert!(scenario.copy_tenant().await.is_null());
    // The manifest of the copy becomes older than the scan's time margin.
    sleep_seconds(900).await;
    scenario.restart_owner().await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
    let key = scenario.deliver_evidence().await;
    for tenant in [TENANT, TARGET] {
        assert_eq!(scenario.get_error_code(tenant, Describe).await, "corruption", "{tenant}");
    }

    scenario.accept_loss(&key).await;
    for _ in 0..2 {
        scenario.restart_owner().await;
        for tenant in [TENANT, TARGET] {
            scenario.call_operation(tenant, Describe, json!({})).await;
        }
        sleep_seconds(10).await;
        assert_eq!(scenario.cluster.store.inspect_keys("losses/"), Vec::<String>::new());
    }
}

/// Restarts the recovering process while [`TENANT`] is deleted, and then resumes the peers.
async fn deliver_evidence_without_an_open_tenant(scenario: &LossScenario, deletion: Value) {
    scenario.call_operation(TENANT, Delete, deletion).await;
    scenario.restart_owner().await;
    scenario.resume_peers();
    sleep_seconds(10).await;
}

#[lantern_virtual_time::test]
async fn late_evidence_after_a_restart_reaches_a_tenant_that_is_undeleted_later() {
    let scenario = LossScenario::start_cluster().await;
    deliver_evidence_without_an_open_tenant(&scenario, json!({})).await;
    scenario.call_operation(TENANT, Restore, json!({"request_id": "undelete"})).await;
    sleep_seconds(3).await;
    assert_eq!(scenario.get_error_code(TENANT, Describe).await, "corruption");
}

#[lantern_virtual_time::test]
async fn late_evidence_after_a_restart_does_not_mark_the_successor_of_a_purged_tenant() {
    let scenario = LossScenario::start_cluster().await;
    deliver_evidence_without_an_open_tenant(&scenario, json!({"purge": true})).await;
    scenario.call_operation(TENANT, PutSchema, json!({})).await;
    sleep_seconds(3).await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: no process compares the evidence")]
async fn late_evidence_after_a_restart_reaches_a_tenant_that_is_not_opened_again() {
    let scenario = LossScenario::start_cluster().await;
    deliver_evidence_without_an_open_tenant(&scenario, json!({})).await;
    let report = verify_tenants(&scenario.cluster, &[]).await;
    assert!(!report.damaged_objects.is_empty(), "known issue: no process compares the evidence");
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the manifest has no recovered end")]
async fn late_evidence_after_a_restart_reaches_a_manifest_without_recovered_ends() {
    let scenario = LossScenario::start_cluster().await;
    scenario.cluster.kill_node(scenario.owner);
    scenario.remove_recovered_ends();
    scenario.cluster.start_nodes([scenario.owner]).await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
    scenario.resume_peers();
    sleep_seconds(10).await;
    let code = scenario.get_error_code(TENANT, Describe).await;
    assert_eq!(code, "corruption", "known issue: the manifest has no recovered end");
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: an unmarked tenant recreates the loss record")]
async fn accepted_loss_covers_a_tenant_that_no_scan_has_marked() {
    let scenario = LossScenario::start_cluster().await;
    let profile = FaultProfile { listing_lag_ms: 600_000.0, ..FaultProfile::STANDARD };
    scenario.cluster.store.set_profile(profile);
    assert!(scenario.copy_tenant().await.is_null());
    scenario.call_operation(TARGET, Delete, json!({})).await;
    scenario.restart_owner().await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
    let key = scenario.deliver_evidence().await;
    scenario.accept_loss(&key).await;
    scenario.restart_owner().await;
    scenario.call_operation(TARGET, Restore, json!({"request_id": "undelete"})).await;
    sleep_seconds(3).await;
    let keys = scenario.cluster.store.inspect_keys("losses/");
    assert!(keys.is_empty(), "known issue: an unmarked tenant recreates the loss record");
}

#[lantern_virtual_time::test]
async fn repeated_scan_marks_an_unopened_copy_although_listings_lag() {
    let scenario = LossScenario::start_cluster().await;
    let profile = FaultProfile { listing_lag_ms: 60_000.0, ..FaultProfile::STANDARD };
    scenario.cluster.store.set_profile(profile);
    assert!(scenario.copy_tenant().await.is_null());
    scenario.restart_owner().await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
    let key = scenario.deliver_evidence().await;
    sleep_seconds(90).await;
    assert!(verify_tenants(&scenario.cluster, &[TARGET]).await.damaged_objects.contains_key(&key));
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the recovered end has expired")]
async fn late_evidence_reaches_a_tenant_over_a_day_after_its_takeover() {
    let scenario = LossScenario::start_cluster().await;
    scenario.cluster.kill_node(scenario.owner);
    sleep_seconds(25 * 3600).await;
    scenario.cluster.start_nodes([scenario.owner]).await;
    scenario.call_operation(TENANT, Describe, json!({})).await;
    scenario.resume_peers();
    sleep_seconds(10).await;
    let code = scenario.get_error_code(TENANT, Describe).await;
    assert_eq!(code, "corruption", "known issue: the recovered end has expired");
}
