//! A tenant under a reused name is independent of its predecessors, except for the quotas.

use bytes::Bytes;
use lantern_api::{
    RequestConditions,
    TenantOperation::{self, *},
};
use lantern_bucket::FaultProfile;
use lantern_log::Log;
use serde_json::{Value, json};

use super::{DAY_SECONDS, TestTenant};
use crate::harness::sleep_seconds;

/// Ids, because no stored format compresses a single one.
pub(super) const OLD_ID: &str = "q7Zk2Vx9Lm4Rt8Wb";
pub(super) const NEW_ID: &str = "p3Hn6Cy1Js5Fd0Ge";
pub(super) const ERASURE_SECONDS: u64 = 900;

impl TestTenant {
    /// Creates a tenant with the row `OLD_ID` in a run, on nodes whose default retention is 0.
    async fn start_with_old_row(retention_seconds: u64) -> (Self, u64) {
        let tenant = Self::start(0).await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": retention_seconds})).await;
        let position = tenant.upsert_row(OLD_ID, "old").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        (tenant, position)
    }

    pub(super) async fn recreate(&self) {
        self.call_operation(Delete, json!({})).await;
        self.call_operation(PutSchema, json!({})).await;
    }

    /// Sends the request through the last node, with `admin` on all tenants if `is_operator`.
    pub(super) async fn send_as(
        &self,
        is_operator: bool,
        operation: TenantOperation,
        body: Value,
    ) -> Value {
        let conditions = RequestConditions { is_operator, ..Default::default() };
        let index = self.cluster.list_running_nodes().pop().unwrap();
        let reply =
            self.cluster.send_conditional_request(index, self.name, operation, &body, conditions);
        reply.await.unwrap().body
    }

    /// Returns the ids in a copy of the state that `request` selects, or the error code.
    pub(super) async fn list_copied_ids(&self, is_operator: bool, mut request: Value) -> Value {
        let (target, source) = (self.with_name("target"), self.name.parse().unwrap());
        (request["request_id"], request["target"]) = ("copy".into(), target.name.into());
        let mut reply = target.send_as(is_operator, CopyFrom { source }, request).await;
        if !reply["error"].is_null() {
            return reply["error"]["code"].take();
        }
        let ids = target.list_ids(json!({})).await;
        target.call_operation(Delete, json!({"purge": true})).await;
        ids
    }

    pub(super) async fn assert_position_is_hidden(&self, position: u64) {
        let query = json!({"at_position": position, "queries": [{"type": "scan"}]});
        for (operation, body) in [
            (Query, query),
            (GetChanges, json!({"after": position - 1})),
            (DescribeAt { position: lantern_api::Position(position) }, json!({})),
            (Restore, json!({"request_id": "hidden", "position": position})),
        ] {
            let code = self.get_error_code(operation.clone(), body).await;
            assert_eq!(code, "snapshot_expired", "{operation:?}");
        }
        let range = self.call_operation(GetHistory, json!({})).await;
        assert!(range["earliest_position"].as_u64() > Some(position), "{range}");
        let request = json!({"position": position});
        assert_eq!(self.list_copied_ids(false, request.clone()).await, "snapshot_expired");
        assert_eq!(self.list_copied_ids(true, request).await, json!([OLD_ID]));
    }
}

#[lantern_virtual_time::test]
async fn only_an_operators_copy_reads_a_predecessor() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let position = tenant.upsert_row(OLD_ID, &"x".repeat(70_000)).await;
    let time = tenant.format_present_time();
    tenant.recreate().await;
    let new_position = tenant.upsert_row(NEW_ID, "new").await;
    tenant.cluster.start_nodes([1]).await;
    for _ in 0..2 {
        tenant.assert_position_is_hidden(position).await;
        assert_eq!(tenant.list_ids(json!({"at_time": time})).await, "snapshot_expired");
        assert_eq!(tenant.list_copied_ids(true, json!({"time": time})).await, json!([OLD_ID]));
        let ids = tenant.list_copied_ids(true, json!({"position": new_position})).await;
        assert_eq!(ids, json!([NEW_ID]));
        tenant.recreate().await;
        tenant.crash_node().await;
        sleep_seconds(ERASURE_SECONDS).await;
    }
}

#[lantern_virtual_time::test]
async fn predecessor_keeps_its_deadline_whatever_the_new_tenant_does() {
    const RETENTION_SECONDS: u64 = 4000;
    let extension = (PutSettings, json!({"retention_seconds": DAY_SECONDS}));
    for (requests, is_new_row_stored) in [
        (vec![extension.clone()], true),
        (vec![extension, (Delete, json!({}))], true),
        (vec![(PutSettings, json!({"retention_seconds": 0})), (Purge, json!({}))], true),
        (vec![(Delete, json!({"purge": true}))], false),
    ] {
        let (tenant, position) = TestTenant::start_with_old_row(RETENTION_SECONDS).await;
        tenant.call_operation(Delete, json!({})).await;
        sleep_seconds(RETENTION_SECONDS / 2).await;
        tenant.call_operation(PutSchema, json!({})).await;
        tenant.upsert_row(NEW_ID, "new").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        for (operation, body) in requests.clone() {
            tenant.call_operation(operation, body).await;
        }
        sleep_seconds(RETENTION_SECONDS / 2 - 60).await;
        let ids = tenant.list_copied_ids(true, json!({"position": position})).await;
        assert_eq!(ids, json!([OLD_ID]), "{requests:?}");
        assert_eq!(tenant.is_stored(NEW_ID), is_new_row_stored, "{requests:?}");
        sleep_seconds(60 + ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID), "{requests:?}");
        assert_eq!(tenant.is_stored(NEW_ID), is_new_row_stored, "{requests:?}");
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn operators_purge_erases_the_predecessors() {
    for operations in [[Describe, Purge], [Describe, Delete], [Delete, Delete]] {
        let (tenant, _) = TestTenant::start_with_old_row(DAY_SECONDS).await;
        tenant.recreate().await;
        let [first_operation, purge] = operations.clone();
        tenant.call_operation(first_operation, json!({})).await;
        let reply = tenant.send_as(true, purge, json!({"purge": true})).await;
        assert!(reply["error"].is_null(), "{reply}");
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID), "{operations:?}");
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn quotas_stay_with_the_name() {
    let quotas = json!({"commits_per_second": 50, "queries_per_second": 60, "logical_bytes": 7000});
    let copy = json!({"request_id": "copy", "target": "tenant"});
    let copy = (CopyFrom { source: "source".parse().unwrap() }, copy);
    for retention_seconds in [0, 60] {
        let tenant = TestTenant::start(retention_seconds).await;
        tenant.with_name("source").call_operation(PutSchema, json!({})).await;
        tenant.call_operation(PutSettings, json!({"quotas": quotas})).await;
        for (purge, delay_seconds, (operation, body)) in [
            (false, 0, (PutSchema, json!({}))),
            (true, 0, (PutSchema, json!({}))),
            (true, 0, copy.clone()),
            (false, 500, copy.clone()),
        ] {
            tenant.call_operation(Delete, json!({"purge": purge})).await;
            sleep_seconds(delay_seconds).await;
            tenant.call_operation(operation, body).await;
            assert_eq!(tenant.call_operation(GetSettings, json!({})).await["quotas"], quotas);
        }
        tenant.cluster.kill_node(0);
    }
}

/// The fixture has the objects of two names, as written by commit f51facf. Each has `OLD_ID` from
/// position 1, was deleted and created again, and has `NEW_ID` from position 21. Each of the four
/// tenants has 18 restores, so the creation is in a page. The second name was then deleted again.
#[lantern_virtual_time::test]
async fn history_that_was_inherited_in_format_2_is_hidden() {
    let tenant = TestTenant::start(0).await;
    let objects: Vec<(String, Bytes)> =
        postcard::from_bytes(include_bytes!("inherited_history.bin")).unwrap();
    for (key, content) in objects {
        tenant.cluster.store.overwrite_object(&key, Some(content));
    }
    sleep_seconds(300).await;
    let [live, deleted] = ["live", "deleted"].map(|name| tenant.with_name(name));
    let undelete = json!({"request_id": "undelete", "position": 1});
    assert_eq!(deleted.get_error_code(Restore, undelete).await, "snapshot_expired");
    deleted.call_operation(Restore, json!({"request_id": "undelete"})).await;
    for _ in 0..2 {
        for tenant in [&live, &deleted] {
            for position in [1, 19] {
                tenant.assert_position_is_hidden(position).await;
            }
            assert_eq!(tenant.list_ids(json!({"at_position": 20})).await, json!([]));
            assert_eq!(tenant.list_ids(json!({"at_position": 21})).await, json!([NEW_ID]));
        }
        tenant.crash_node().await;
        sleep_seconds(ERASURE_SECONDS).await;
    }
    sleep_seconds(4000).await;
    assert!(!tenant.is_stored(OLD_ID));
}

#[lantern_virtual_time::test]
async fn erasure_survives_a_graceful_stop_of_all_nodes() {
    for operations in [[Delete, PutSchema], [Commit, Compact]] {
        let tenant = TestTenant::start(0).await;
        let profile = FaultProfile { listing_lag_ms: 30_000.0, ..FaultProfile::STANDARD };
        tenant.cluster.store.set_profile(profile);
        let upsert = json!({"op": "upsert", "id": OLD_ID, "fields": {"blob": "x".repeat(600_000)}});
        tenant.call_operation(Commit, json!({"request_id": "a", "operations": [upsert]})).await;
        tenant.upsert_row(NEW_ID, "new").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        // The cursor holds the run until the process exits.
        tenant.call_operation(Query, json!({"queries": [{"type": "scan", "limit": 1}]})).await;
        for operation in operations.clone() {
            let body = match operation {
                Delete => json!({"purge": true}),
                Commit => {
                    json!({"request_id": "b", "operations": [{"op": "delete", "id": OLD_ID}]})
                }
                _ => json!({}),
            };
            tenant.call_operation(operation, body).await;
        }
        tenant.cluster.drain_and_stop_node(0).await;
        tenant.cluster.start_nodes([0]).await;
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID), "{operations:?}");
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn erasure_of_a_damaged_manifest_in_a_restored_database_raises_the_position() {
    let tenant = TestTenant::start(0).await.with_name("restored");
    let store = &tenant.cluster.store;
    store.overwrite_object(Log::RESTORED_KEY, Some("0".into()));
    tenant.call_operation(PutSchema, json!({})).await;
    for _ in 0..2 {
        let position = tenant.upsert_row(OLD_ID, "old").await;
        tenant.call_operation(Checkpoint, json!({})).await;
        store.overwrite_object("tenants/restored/manifest", Some("damaged".into()));
        tenant.call_operation(Delete, json!({"purge": true})).await;
        tenant.call_operation(PutSchema, json!({})).await;
        assert!(tenant.upsert_row(NEW_ID, "new").await > position);
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID));
    }
}

#[lantern_virtual_time::test]
async fn tenant_with_a_retention_and_a_missing_run_can_be_deleted() {
    let (tenant, _) = TestTenant::start_with_old_row(DAY_SECONDS).await;
    tenant.upsert_row(NEW_ID, "in the log").await;
    for key in tenant.cluster.store.inspect_keys("runs/") {
        tenant.cluster.store.overwrite_object(&key, None);
    }
    tenant.crash_node().await;
    tenant.call_operation(Delete, json!({"purge": true})).await;
    tenant.call_operation(PutSchema, json!({})).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!([]));
}

#[lantern_virtual_time::test]
async fn repeated_restore_and_copy_have_one_effect_after_a_deletion() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    let restore = json!({"request_id": "x", "position": tenant.upsert_row(OLD_ID, "old").await});
    tenant.call_operation(Restore, restore.clone()).await;
    tenant.recreate().await;
    tenant.upsert_row(NEW_ID, "new").await;
    tenant.send_request(Restore, restore).await;
    assert_eq!(tenant.list_ids(json!({})).await, json!([NEW_ID]));

    let (target, copy) =
        (tenant.with_name("target"), json!({"request_id": "x", "target": "target"}));
    let operation = CopyFrom { source: tenant.name.parse().unwrap() };
    let reply = target.call_operation(operation.clone(), copy.clone()).await;
    target.call_operation(Delete, json!({})).await;
    assert_eq!(target.call_operation(operation, copy).await, reply);
    assert_eq!(target.list_ids(json!({})).await, "tenant_not_found");
}

/// An SDK relies on `age_ms` to rule out that a copy of its commit reached the old incarnation.
#[lantern_virtual_time::test]
async fn age_is_a_lower_bound_that_survives_a_release() {
    let tenant = TestTenant::start(0).await;
    let read_age_seconds = async || {
        let incarnation = Some(lantern_api::Epoch(1));
        let conditions = RequestConditions { incarnation, ..Default::default() };
        let body = json!({"request_id": "late"});
        let reply =
            tenant.cluster.send_conditional_request(0, tenant.name, Resolve, &body, conditions);
        reply.await.unwrap().body["error"]["age_ms"].as_u64().map(|age_ms| age_ms / 1000)
    };
    tenant.call_operation(Delete, json!({})).await;
    sleep_seconds(10).await;
    assert_eq!(read_age_seconds().await, Some(10));
    tenant.call_operation(PutSchema, json!({})).await;
    sleep_seconds(20).await;
    tenant.cluster.drain_and_stop_node(0).await;
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(read_age_seconds().await, Some(20));
}

#[lantern_virtual_time::test]
async fn deletion_of_a_tenant_that_cannot_be_opened_keeps_quotas_and_predecessors() {
    for is_operator in [false, true] {
        let (tenant, position) = TestTenant::start_with_old_row(DAY_SECONDS).await;
        tenant.call_operation(PutSettings, json!({"quotas": {"logical_bytes": 900_000}})).await;
        tenant.recreate().await;
        tenant.upsert_row(NEW_ID, &"x".repeat(600_000)).await;
        let blob_key = tenant.cluster.store.inspect_keys("blobs/").remove(0);
        tenant.cluster.store.overwrite_object(&blob_key, None);
        tenant.crash_node().await;
        assert_eq!(tenant.list_ids(json!({})).await, "corruption");
        let reply = tenant.send_as(is_operator, Delete, json!({"purge": true})).await;
        assert!(reply["error"].is_null(), "{reply}");
        sleep_seconds(ERASURE_SECONDS).await;
        tenant.call_operation(PutSchema, json!({})).await;
        let settings = tenant.call_operation(GetSettings, json!({})).await;
        assert_eq!(settings["quotas"]["logical_bytes"], 900_000);
        let expected = if is_operator { json!("snapshot_expired") } else { json!([OLD_ID]) };
        assert_eq!(tenant.list_copied_ids(true, json!({"position": position})).await, expected);
        assert_eq!(tenant.is_stored(OLD_ID), !is_operator);
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn predecessor_survives_a_tenants_purge_of_a_damaged_manifest() {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.reuse_name().await;
    assert!(tenant.is_stored(OLD_ID));
    tenant.replace_objects("tenants/", Some("damaged".into()));
    tenant.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(tenant.is_stored(OLD_ID), "the purge of a damaged manifest erases predecessors");
    assert_eq!(tenant.list_copied_ids(true, json!({"position": 1})).await, json!([OLD_ID]));
}

#[lantern_virtual_time::test]
async fn purge_of_a_damaged_manifest_keeps_nothing_that_an_operator_has_purged() {
    for is_purged_before_damage in [true, false] {
        let tenant = TestTenant::start(DAY_SECONDS).await;
        tenant.reuse_name().await;
        tenant.upsert_row(NEW_ID, "new").await;
        if is_purged_before_damage {
            tenant.send_as(true, Purge, json!({})).await;
            sleep_seconds(ERASURE_SECONDS).await;
        }
        tenant.replace_objects("tenants/", Some("damaged".into()));
        let reply = tenant.send_as(!is_purged_before_damage, Delete, json!({"purge": true})).await;
        assert!(reply["error"].is_null(), "{reply}");
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID) && !tenant.is_stored(NEW_ID));
    }
}

#[lantern_virtual_time::test]
async fn daily_sweep_erases_a_deleted_tenant_whose_reminder_is_lost() {
    let (tenant, _) = TestTenant::start_with_old_row(20).await;
    tenant.call_operation(Delete, json!({})).await;
    tenant.replace_objects("expiry/", None);
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(tenant.is_stored(OLD_ID));
    let next_day =
        tenant.cluster.runtime.get_unix_time() + std::time::Duration::from_secs(DAY_SECONDS);
    tenant.cluster.get_node(0).process.set_unix_time(next_day);
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(OLD_ID));
}
