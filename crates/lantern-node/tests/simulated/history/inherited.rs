//! The histories of a reused name survive the upgrade from write version 2, whose nodes stored them as
//! one history.
//!
//! The directory `inherited` has stopped databases that `2b5c4e4` wrote at that write version, each as
//! a postcard list of keys and contents. They reuse the name "live", with a default retention of
//! 4,000 s. The first tenant has `OLD_ID` at position 1, unless the table says otherwise.
//!
//! | Fixture | Contents |
//! |---|---|
//! | `two_tenants`, `eleven_tenants` | The last tenant has a retention of 10 days |
//! | `three_tenants` | The retentions are 12,000 s, 4,000 s and a day; the second has `NEW_ID` at 4 |
//! | `two_deleted_tenants`, `three_deleted_tenants` | The same, after the deletion of the last tenant |
//! | `many_tenants` | Each of 20 deleted tenants has `row-N` at position 2N + 1 |
//! | `late_reuse` | The name was reused 3,000 s after the deletion |
//! | `restored_tenants` | Each of two tenants has 40 commits, and a restore after each |

use std::{fs, path::Path, time::Duration};

use bytes::Bytes;
use lantern_api::{RequestConditions, TenantOperation::*};
use lantern_cluster::VersionRange;
use lantern_log::{
    Manifest,
    format::{decode_manifest, encode_manifest},
    get_manifest_key,
};
use lantern_node::Layout;
use lantern_tenant::{may_have_inherited_history, verify_checkpoint};
use serde_json::json;

use super::{
    TestTenant,
    reused_names::{ERASURE_SECONDS, NEW_ID, OLD_ID},
};
use crate::harness::{TestCluster, create_options, sleep_seconds};

const RETENTION_SECONDS: u64 = 4000;

/// Polls `condition` every 10 ms, for at most [`ERASURE_SECONDS`].
async fn wait_until(condition: impl Fn() -> bool) {
    let poll = async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(ERASURE_SECONDS), poll).await.unwrap();
}

impl TestTenant {
    /// Starts a node of `write_version`, and returns the name "live" without creating it.
    pub(super) async fn start_at_version(write_version: u8) -> Self {
        let mut options = create_options(Layout::Shared);
        options.cluster.versions.max = write_version;
        options.tenant.default_retention = Duration::from_secs(RETENTION_SECONDS);
        Self { cluster: TestCluster::start(1, options).await, name: "live" }
    }

    /// Stores the name as f51facf has reused it: `OLD_ID` is at position 1, and `NEW_ID` at 21.
    async fn load_fixture(&self) {
        self.load_objects(include_bytes!("inherited_history.bin"));
        sleep_seconds(300).await;
    }

    fn load_objects(&self, fixture: &[u8]) {
        let objects: Vec<(String, Bytes)> = postcard::from_bytes(fixture).unwrap();
        self.write_objects(objects.into_iter().map(|(key, content)| (key, Some(content))));
    }

    /// Stores the fixture `name`, and waits for `age_seconds` without starting a node.
    pub(super) async fn load_stopped_database(name: &str, age_seconds: u64) -> Self {
        let mut options = create_options(Layout::Shared);
        options.tenant.default_retention = Duration::from_secs(RETENTION_SECONDS);
        let tenant = Self { cluster: TestCluster::start(0, options).await, name: "live" };
        let directory =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/simulated/history/inherited");
        tenant.load_objects(&fs::read(directory.join(format!("{name}.bin"))).unwrap());
        sleep_seconds(age_seconds).await;
        tenant
    }

    /// Starts a node on the fixture `name`, as if an owner of f51facf had written its manifest.
    pub(super) async fn upgrade_fixture(name: &str, age_seconds: u64) -> Self {
        let tenant = Self::load_stopped_database(name, age_seconds).await;
        tenant.remove_trailer().await;
        tenant.cluster.start_nodes([0]).await;
        tenant
    }

    fn count_predecessors(&self) -> usize {
        let keys = self.cluster.store.inspect_keys(&format!("runs/{}/", self.name));
        keys.iter().filter(|key| key.contains("-last")).count()
    }

    fn is_separated(&self) -> bool {
        let manifest = self.inspect_manifest();
        !may_have_inherited_history(manifest.incarnation, &manifest.checkpoint_state)
    }

    /// Reuses the name through this build. `OLD_ID` is at position 1.
    pub(super) async fn reuse_name(&self) {
        self.call_operation(PutSchema, json!({})).await;
        assert_eq!(self.upsert_row(OLD_ID, "old").await, 1);
        self.recreate().await;
    }

    pub(super) fn inspect_manifest(&self) -> Manifest {
        let name = self.name.parse().unwrap();
        let object = self.cluster.store.inspect_object(&get_manifest_key(&name)).unwrap();
        decode_manifest(&name, &object).unwrap()
    }

    async fn is_state_intact(&self, state: &[u8]) -> bool {
        let bucket = self.cluster.store.open_bucket(&self.cluster.runtime);
        let name = self.name.parse().unwrap();
        verify_checkpoint(&bucket, &name, state, &mut Default::default()).await.is_empty()
    }

    /// Removes the trailer as an owner of f51facf does, which leaves the shortest decodable prefix.
    pub(super) async fn remove_trailer(&self) {
        let mut manifest = self.inspect_manifest();
        let mut length = 1;
        while !self.is_state_intact(&manifest.checkpoint_state[..length]).await {
            length += 1;
        }
        manifest.checkpoint_state.truncate(length);
        self.cluster.store.overwrite_object(
            &get_manifest_key(&manifest.tenant),
            Some(encode_manifest(&manifest)),
        );
    }
}

#[lantern_virtual_time::test]
async fn orphan_collection_keeps_the_pages_of_a_tenant_that_is_only_queried() {
    let tenant = TestTenant::start_at_version(VersionRange::CURRENT.max).await;
    tenant.load_fixture().await;
    for _ in 0..40 {
        assert_eq!(tenant.list_ids(json!({})).await, json!([NEW_ID]));
        assert!(tenant.is_state_intact(&tenant.inspect_manifest().checkpoint_state).await);
        sleep_seconds(10).await;
    }
    tenant.crash_node().await;
    assert_eq!(tenant.list_ids(json!({"at_position": 21})).await, json!([NEW_ID]));
    tenant.assert_position_is_hidden(1).await;
}

#[lantern_virtual_time::test]
async fn missing_page_of_an_inherited_history_is_corruption_until_it_is_put_back() {
    let tenant = TestTenant::start_at_version(VersionRange::CURRENT.max).await;
    tenant.cluster.kill_node(0);
    tenant.load_fixture().await;
    let (history_objects, runs): (Vec<_>, Vec<_>) = (tenant.replace_objects("runs/live/", None))
        .into_iter()
        .partition(|(_, content)| content.as_ref().unwrap().starts_with(b"LHST"));
    tenant.write_objects(runs);
    tenant.cluster.start_nodes([0]).await;
    assert_eq!(tenant.list_ids(json!({"at_position": 21})).await, "corruption");
    tenant.upsert_row("later", "text").await;
    tenant.call_operation(Checkpoint, json!({})).await;
    sleep_seconds(400).await;

    tenant.write_objects(history_objects);
    assert_eq!(tenant.list_ids(json!({"at_position": 21})).await, json!([NEW_ID]));
    tenant.assert_position_is_hidden(1).await;
}

#[lantern_virtual_time::test]
async fn earlier_tenant_is_hidden_and_kept_until_its_deadline() {
    for has_trailer in [true, false] {
        let tenant = TestTenant::load_stopped_database("two_deleted_tenants", 5).await;
        if !has_trailer {
            tenant.remove_trailer().await;
        }
        tenant.cluster.start_nodes([0]).await;
        assert_eq!(tenant.list_copied_ids(false, json!({"position": 1})).await, "tenant_not_found");
        let undelete = json!({"request_id": "undelete", "position": 1});
        assert_eq!(tenant.get_error_code(Restore, undelete).await, "snapshot_expired");
        assert!(!tenant.is_separated());
        tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
        tenant.assert_position_is_hidden(1).await;
        sleep_seconds(ERASURE_SECONDS).await;
        tenant.assert_position_is_hidden(1).await;
        sleep_seconds(RETENTION_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID), "has_trailer: {has_trailer}");
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn only_an_operators_purge_erases_an_earlier_tenant_through_any_node() {
    let purging_deletion = (Delete, json!({"purge": true}));
    for (fixture, requests) in [
        ("two_tenants", vec![(PutSettings, json!({"retention_seconds": 0})), (Purge, json!({}))]),
        (
            "two_tenants",
            vec![(PutSettings, json!({"retention_seconds": null})), (Purge, json!({}))],
        ),
        ("two_tenants", vec![(Purge, json!({}))]),
        ("two_tenants", vec![purging_deletion.clone()]),
        ("two_tenants", vec![(Delete, json!({})), purging_deletion.clone()]),
        ("two_deleted_tenants", vec![purging_deletion]),
    ] {
        // One of the two nodes forwards the requests.
        for (is_operator, index) in [(false, 0), (false, 1), (true, 0), (true, 1)] {
            let tenant = TestTenant::upgrade_fixture(fixture, 5).await;
            tenant.cluster.start_nodes([1]).await;
            for (operation, body) in requests.clone() {
                let conditions = RequestConditions { is_operator, ..Default::default() };
                let reply = tenant.cluster.send_conditional_request(
                    index,
                    tenant.name,
                    operation,
                    &body,
                    conditions,
                );
                assert_eq!(reply.await.unwrap().status, 200, "{requests:?}");
            }
            sleep_seconds(ERASURE_SECONDS).await;
            assert_eq!(tenant.is_stored(OLD_ID), !is_operator, "{requests:?}");
            let ids = tenant.list_copied_ids(true, json!({"position": 1})).await;
            assert_eq!(ids == json!([OLD_ID]), !is_operator, "{requests:?}: {ids}");
            (0..2).for_each(|index| tenant.cluster.kill_node(index));
        }
    }
}

#[lantern_virtual_time::test]
async fn forwarded_copy_reads_an_earlier_tenant_only_for_an_operator() {
    let source = TestTenant::upgrade_fixture("two_tenants", 5).await;
    source.cluster.start_nodes([1]).await;
    for target in ["e", "f", "g", "h", "i", "j", "k", "l"].map(|name| source.with_name(name)) {
        for (is_operator, expected_code) in [(false, Some("snapshot_expired")), (true, None)] {
            let operation = CopyFrom { source: source.name.parse().unwrap() };
            let copy = json!({"request_id": "copy", "target": target.name, "position": 1});
            let reply = target.send_as(is_operator, operation, copy).await;
            assert_eq!(reply["error"]["code"].as_str(), expected_code, "{reply}");
        }
    }
    let position = source.upsert_row(NEW_ID, "new").await;
    assert_eq!(source.list_copied_ids(false, json!({"position": position})).await, json!([NEW_ID]));
}

#[lantern_virtual_time::test]
async fn longer_retention_on_an_old_owner_does_not_extend_that_of_the_earlier_tenant() {
    let tenant = TestTenant::upgrade_fixture("two_tenants", 5).await;
    sleep_seconds(700).await;
    tenant.upsert_row(NEW_ID, "new").await;
    sleep_seconds(RETENTION_SECONDS - 900).await;
    assert_eq!(tenant.list_copied_ids(true, json!({"position": 1})).await, json!([OLD_ID]));
    sleep_seconds(200 + ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(OLD_ID));
}

#[lantern_virtual_time::test]
async fn inherited_history_of_an_idle_tenant_is_erased_whenever_the_node_restarts() {
    for fixture in ["two_tenants", "two_deleted_tenants"] {
        // The pass starts after 100 s, and its reminder is handled after 390 s.
        for restart_seconds in [None, Some(30), Some(99), Some(130), Some(389), Some(630)] {
            // The earlier tenant's retention of 4,000 s has ended before the upgrade.
            let tenant = TestTenant::upgrade_fixture(fixture, 5000).await;
            // The previous release has handled and deleted its reminder.
            tenant.replace_objects("expiry/", None);
            if let Some(seconds) = restart_seconds {
                sleep_seconds(seconds).await;
                tenant.crash_node().await;
            }
            sleep_seconds(ERASURE_SECONDS).await;
            assert!(!tenant.is_stored(OLD_ID), "{fixture} {restart_seconds:?}");
            tenant.cluster.kill_node(0);
        }
    }
}

#[lantern_virtual_time::test]
async fn migration_continues_from_its_stored_progress() {
    let key = "cluster/migration";
    let complete_progress = r#"{"last_name":null,"is_complete":true}"#;
    for (progress, expected) in [
        (r#"{"last_name":"a","is_complete":false}"#, true),
        ("damaged", true),
        (r#"{"last_name":"m","is_complete":false}"#, false),
        (complete_progress, false),
    ] {
        let tenant = TestTenant::upgrade_fixture("two_tenants", 5).await;
        tenant.replace_objects("expiry/", None);
        tenant.cluster.store.overwrite_object(key, Some(progress.into()));
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(tenant.is_separated(), expected, "{progress}");
        assert_eq!(tenant.cluster.store.inspect_object(key).unwrap(), complete_progress);
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn migration_of_several_pages_survives_a_crash_after_the_first() {
    let tenant = TestTenant::upgrade_fixture("two_deleted_tenants", 5).await;
    tenant.replace_objects("expiry/", None);
    let (store, mut tombstone) = (&tenant.cluster.store, tenant.inspect_manifest());
    tombstone.checkpoint_state.clear();
    for index in 0..2500 {
        tombstone.tenant = format!("a{index:04}").parse().unwrap();
        store.overwrite_object(
            &get_manifest_key(&tombstone.tenant),
            Some(encode_manifest(&tombstone)),
        );
    }
    let read_progress = || store.inspect_object("cluster/migration");
    wait_until(|| read_progress().is_some()).await;
    tenant.crash_node().await;
    assert_eq!(read_progress().unwrap(), r#"{"last_name":"a0999","is_complete":false}"#);
    wait_until(|| tenant.is_separated()).await;
}

#[lantern_virtual_time::test]
async fn name_that_is_damaged_during_the_migration_is_separated_after_its_repair() {
    for prefix in ["tenants/", "runs/"] {
        let tenant = TestTenant::start_at_version(VersionRange::CURRENT.max).await;
        tenant.load_objects(include_bytes!("inherited_history.bin"));
        tenant.replace_objects("expiry/", None);
        let originals = tenant.replace_objects(prefix, Some("damaged".into()));
        sleep_seconds(ERASURE_SECONDS).await;
        tenant.write_objects(originals);
        wait_until(|| tenant.is_separated() && tenant.with_name("deleted").is_separated()).await;
        tenant.assert_position_is_hidden(1).await;
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn oldest_of_ten_earlier_tenants_is_erased_after_its_own_retention() {
    let tenant = TestTenant::upgrade_fixture("eleven_tenants", 10).await;
    assert!(tenant.is_stored(OLD_ID));
    sleep_seconds(7000).await;
    assert!(!tenant.is_stored(OLD_ID));
}

#[lantern_virtual_time::test]
async fn each_tenant_of_an_inherited_history_keeps_its_own_retention() {
    for last_operations in [&[][..], &[Delete], &[Delete, PutSchema]] {
        let fixture = if last_operations.contains(&Delete) {
            "three_deleted_tenants"
        } else {
            "three_tenants"
        };
        let tenant = TestTenant::upgrade_fixture(fixture, 9).await;
        if last_operations.contains(&PutSchema) {
            tenant.call_operation(PutSchema, json!({})).await;
        }
        let mut elapsed_seconds = 0;
        for (id, position, retention_seconds) in
            [(NEW_ID, 4, RETENTION_SECONDS), (OLD_ID, 1, 3 * RETENTION_SECONDS)]
        {
            sleep_seconds(retention_seconds - 100 - elapsed_seconds).await;
            let ids = tenant.list_copied_ids(true, json!({"position": position})).await;
            assert_eq!(ids, json!([id]), "{last_operations:?}");
            sleep_seconds(100 + ERASURE_SECONDS).await;
            assert!(!tenant.is_stored(id), "{id} after {last_operations:?}");
            elapsed_seconds = retention_seconds + ERASURE_SECONDS;
        }
        tenant.cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn separation_of_many_tenants_keeps_all_despite_a_crash_between_two_steps() {
    let tenant = TestTenant::upgrade_fixture("many_tenants", 15).await;
    // The first step has been published, and the second has stored one object.
    wait_until(|| tenant.count_predecessors() > 8).await;
    tenant.crash_node().await;
    assert!(!tenant.is_separated());
    assert_eq!(tenant.list_ids(json!({"at_position": 39})).await, "snapshot_expired");
    sleep_seconds(RETENTION_SECONDS - 700).await;
    assert_eq!(tenant.count_predecessors(), 20);
    for index in 0..20 {
        let ids = tenant.list_copied_ids(true, json!({"position": 2 * index + 1})).await;
        assert_eq!(ids, json!([format!("row-{index}")]));
    }
}

#[lantern_virtual_time::test]
async fn retention_of_an_inherited_history_starts_at_its_deletion() {
    let tenant = TestTenant::upgrade_fixture("late_reuse", 3005).await;
    sleep_seconds(900).await;
    assert_eq!(tenant.list_copied_ids(true, json!({"position": 1})).await, json!([OLD_ID]));
    // This is the rest of the retention of 4,000 s, and 15 minutes.
    sleep_seconds(1000).await;
    assert!(!tenant.is_stored(OLD_ID));
}
