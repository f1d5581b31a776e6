//! The histories of a reused name survive the upgrade from write version 2, whose nodes store them as
//! one history and drop the trailer of a checkpoint state.

use std::time::Duration;

use bytes::Bytes;
use lantern_api::TenantOperation::*;
use lantern_cluster::VersionRange;
use lantern_log::{
    Manifest,
    format::{decode_manifest, encode_manifest},
    get_manifest_key,
};
use lantern_node::Layout;
use lantern_tenant::verify_checkpoint;
use serde_json::json;

use super::{
    DAY_SECONDS, TestTenant,
    reused_names::{ERASURE_SECONDS, NEW_ID, OLD_ID},
};
use crate::harness::{TestCluster, create_options, sleep_seconds};

const RETENTION_SECONDS: u64 = 4000;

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
        let objects: Vec<(String, Bytes)> =
            postcard::from_bytes(include_bytes!("inherited_history.bin")).unwrap();
        self.write_objects(objects.into_iter().map(|(key, content)| (key, Some(content))));
        sleep_seconds(300).await;
    }

    /// Reuses the name through this build. `OLD_ID` is at position 1.
    pub(super) async fn reuse_name(&self) {
        self.call_operation(PutSchema, json!({})).await;
        assert_eq!(self.upsert_row(OLD_ID, "old").await, 1);
        self.recreate().await;
    }

    fn inspect_manifest(&self) -> Manifest {
        let name = self.name.parse().unwrap();
        let object = self.cluster.store.inspect_object(&get_manifest_key(&name)).unwrap();
        decode_manifest(&name, &object).unwrap()
    }

    async fn is_state_intact(&self, state: &[u8]) -> bool {
        let bucket = self.cluster.store.open_bucket(&self.cluster.runtime);
        let name = self.name.parse().unwrap();
        verify_checkpoint(&bucket, &name, state, &mut Default::default()).await.is_empty()
    }

    /// Restarts the node, and meanwhile changes the retention of the manifest's history.
    async fn replace_shared_retention(&self, old_seconds: u64, new_seconds: u64) {
        self.cluster.drain_and_stop_node(0).await;
        let [old, new] = [old_seconds, new_seconds]
            .map(|seconds| postcard::to_extend(&Some(seconds * 1000), Vec::new()).unwrap());
        let mut manifest = self.inspect_manifest();
        let mut state = manifest.checkpoint_state.to_vec();
        let offset = state.windows(old.len()).position(|window| window == old).unwrap();
        state.splice(offset..offset + old.len(), new);
        manifest.checkpoint_state = state.into();
        let key = get_manifest_key(&manifest.tenant);
        self.cluster.store.overwrite_object(&key, Some(encode_manifest(&manifest)));
        self.cluster.start_nodes([0]).await;
    }

    /// Restarts the node with `max_version`, and meanwhile removes the trailer as an owner of f51facf
    /// does. A state without its trailer is its shortest decodable prefix.
    pub(super) async fn restart_without_trailer(&mut self, max_version: u8) {
        self.cluster.drain_and_stop_node(0).await;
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
        self.cluster.options.cluster.versions.max = max_version;
        self.cluster.start_nodes([0]).await;
    }
}

#[tokio::test(start_paused = true)]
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

#[tokio::test(start_paused = true)]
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

#[tokio::test(start_paused = true)]
async fn predecessor_survives_an_owner_of_version_2_until_its_deadline() {
    for uses_fixture in [true, false] {
        let mut tenant = TestTenant::start_at_version(2).await;
        match uses_fixture {
            true => tenant.load_fixture().await,
            false => tenant.reuse_name().await,
        }
        tenant.assert_position_is_hidden(1).await;
        tenant.restart_without_trailer(2).await;
        tenant.assert_position_is_hidden(1).await;

        tenant.call_operation(Delete, json!({})).await;
        let undelete = json!({"request_id": "undelete", "position": 1});
        assert_eq!(tenant.get_error_code(Restore, undelete).await, "snapshot_expired");
        tenant.call_operation(Restore, json!({"request_id": "undelete"})).await;
        tenant.restart_without_trailer(VersionRange::CURRENT.max).await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": DAY_SECONDS})).await;
        sleep_seconds(ERASURE_SECONDS).await;
        tenant.assert_position_is_hidden(1).await;
        sleep_seconds(RETENTION_SECONDS + ERASURE_SECONDS).await;
        assert!(!tenant.is_stored(OLD_ID), "uses_fixture: {uses_fixture}");
        tenant.cluster.kill_node(0);
    }
}

#[tokio::test(start_paused = true)]
async fn only_an_operators_purge_erases_a_predecessor_at_write_version_2() {
    let purging_deletion = (Delete, json!({"purge": true}));
    for requests in [
        vec![(PutSettings, json!({"retention_seconds": 0})), (Purge, json!({}))],
        vec![(Purge, json!({}))],
        vec![purging_deletion.clone()],
        vec![(Delete, json!({})), purging_deletion],
    ] {
        for is_operator in [false, true] {
            let tenant = TestTenant::start_at_version(2).await;
            tenant.reuse_name().await;
            for (operation, body) in requests.clone() {
                let is_purge = operation == Purge || body["purge"] == true;
                let is_refused = operation == PutSettings || is_purge && !is_operator;
                let error = tenant.send_as(is_operator, operation, body).await["error"].take();
                assert_eq!(error["code"].as_str(), is_refused.then_some("unavailable"), "{error}");
            }
            sleep_seconds(ERASURE_SECONDS).await;
            assert_eq!(tenant.is_stored(OLD_ID), !is_operator, "{requests:?}");
            let ids = tenant.list_copied_ids(true, json!({"position": 1})).await;
            assert_eq!(ids == json!([OLD_ID]), !is_operator, "{requests:?}: {ids}");
            tenant.cluster.kill_node(0);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn predecessor_survives_a_tenants_purge_and_an_owner_of_version_2() {
    for (operation, body) in [
        (Purge, json!({})),
        (PutSettings, json!({"retention_seconds": 0})),
        (Delete, json!({"purge": true})),
    ] {
        let mut tenant = TestTenant::start_at_version(2).await;
        tenant.reuse_name().await;
        // The owner receives the first request, and an upgraded peer the second.
        for is_forwarded in [false, true] {
            if is_forwarded {
                tenant.cluster.options.cluster.versions = VersionRange::CURRENT;
                tenant.cluster.start_nodes([1]).await;
            }
            let error =
                tenant.send_as(false, operation.clone(), body.clone()).await["error"].take();
            assert_eq!([&error["code"], &error["outcome"]], ["unavailable", "refused"]);
            assert!(error["message"].as_str().unwrap().contains("write version 3"), "{error}");
        }
        let update = json!({"retention_seconds": RETENTION_SECONDS + 1});
        assert!(tenant.send_as(false, PutSettings, update).await["error"].is_null());
        tenant.cluster.drain_and_stop_node(1).await;
        tenant.restart_without_trailer(2).await;
        tenant.assert_position_is_hidden(1).await;

        tenant.restart_without_trailer(VersionRange::CURRENT.max).await;
        sleep_seconds(700).await;
        assert!(tenant.send_as(false, operation, body).await["error"].is_null());
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(tenant.list_copied_ids(true, json!({"position": 1})).await, json!([OLD_ID]));
        tenant.cluster.kill_node(0);
    }
}

#[tokio::test(start_paused = true)]
async fn purge_at_write_version_2_is_accepted_once_the_earlier_tenant_has_expired() {
    let tenant = TestTenant::start_at_version(2).await;
    tenant.call_operation(PutSchema, json!({})).await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": 60})).await;
    tenant.recreate().await;
    assert_eq!(tenant.send_as(false, Purge, json!({})).await["error"]["code"], "unavailable");
    sleep_seconds(61).await;
    assert!(tenant.send_as(false, Purge, json!({})).await["error"].is_null());
}

/// Readers of state version 2 cannot decode every schema that a history embeds, and nodes of write
/// version 3 read no later state.
#[tokio::test(start_paused = true)]
async fn state_with_a_history_has_version_3_from_write_version_4_on() {
    for (write_version, expected_version) in [(3, 2), (4, 3)] {
        let tenant = TestTenant::start_at_version(write_version).await;
        tenant.with_name("source").call_operation(PutSchema, json!({})).await;
        let copy = CopyFrom { source: "source".parse().unwrap() };
        for (operation, body) in [
            (PutSchema, json!({"text": {"text": {}}})),
            (PinSnapshot, json!({})),
            (Restore, json!({"request_id": "restore", "position": 0})),
            (Delete, json!({})),
            (Restore, json!({"request_id": "undelete"})),
            (Delete, json!({})),
            (PutSchema, json!({})),
            (Delete, json!({"purge": true})),
            (copy, json!({"request_id": "copy", "target": tenant.name})),
        ] {
            tenant.call_operation(operation.clone(), body).await;
            let state = tenant.inspect_manifest().checkpoint_state;
            assert_eq!(state[0], expected_version, "{operation:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn longer_retention_on_an_old_owner_does_not_extend_that_of_the_earlier_tenant() {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.reuse_name().await;
    tenant.call_operation(PutSettings, json!({"retention_seconds": DAY_SECONDS})).await;
    tenant.restart_without_trailer(VersionRange::CURRENT.max).await;
    sleep_seconds(700).await;
    tenant.upsert_row(NEW_ID, "new").await;
    sleep_seconds(RETENTION_SECONDS - 900).await;
    assert_eq!(tenant.list_copied_ids(true, json!({"position": 1})).await, json!([OLD_ID]));
    sleep_seconds(200 + ERASURE_SECONDS).await;
    assert!(!tenant.is_stored(OLD_ID));
}

#[tokio::test(start_paused = true)]
async fn inherited_history_of_an_idle_tenant_is_erased_after_its_own_retention() {
    for is_deleted in [false, true] {
        let mut tenant = TestTenant::start_at_version(2).await;
        tenant.reuse_name().await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": 864_000})).await;
        if is_deleted {
            tenant.call_operation(Delete, json!({})).await;
        }
        tenant.restart_without_trailer(2).await;
        // The earlier tenant's retention of 4,000 s ends during the upgrade.
        sleep_seconds(5000).await;
        tenant.restart_without_trailer(4).await;
        sleep_seconds(2000).await;
        assert!(!tenant.is_stored(OLD_ID), "is_deleted: {is_deleted}");
        tenant.cluster.kill_node(0);
    }
}

#[tokio::test(start_paused = true)]
async fn each_tenant_of_an_inherited_history_keeps_its_own_retention() {
    for last_operations in [&[][..], &[Delete], &[Delete, PutSchema]] {
        let mut tenant = TestTenant::start_at_version(2).await;
        tenant.call_operation(PutSchema, json!({})).await;
        tenant.upsert_row(OLD_ID, "first").await;
        tenant
            .call_operation(PutSettings, json!({"retention_seconds": 3 * RETENTION_SECONDS}))
            .await;
        tenant.call_operation(Delete, json!({})).await;
        // As on f51facf, the second tenant starts with the shorter default retention.
        tenant.replace_shared_retention(3 * RETENTION_SECONDS, RETENTION_SECONDS).await;
        tenant.call_operation(PutSchema, json!({})).await;
        let position = tenant.upsert_row(NEW_ID, "second").await;
        tenant.recreate().await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": DAY_SECONDS})).await;
        if last_operations.contains(&Delete) {
            tenant.call_operation(Delete, json!({})).await;
        }
        tenant.restart_without_trailer(VersionRange::CURRENT.max).await;
        sleep_seconds(610).await;
        if last_operations.contains(&PutSchema) {
            tenant.call_operation(PutSchema, json!({})).await;
        }
        let mut elapsed_seconds = 610;
        for (id, position, retention_seconds) in
            [(NEW_ID, position, RETENTION_SECONDS), (OLD_ID, 1, 3 * RETENTION_SECONDS)]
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

#[tokio::test(start_paused = true)]
async fn separation_of_many_tenants_stores_few_predecessors_and_keeps_all() {
    let mut tenant = TestTenant::start_at_version(2).await;
    tenant.call_operation(PutSchema, json!({})).await;
    let mut states = Vec::new();
    for id in (0..20).map(|index| format!("row-{index}")) {
        states.push((tenant.upsert_row(&id, "text").await, id));
        tenant.recreate().await;
    }
    tenant.restart_without_trailer(VersionRange::CURRENT.max).await;
    sleep_seconds(RETENTION_SECONDS - 300).await;
    let keys = tenant.cluster.store.inspect_keys("runs/live/");
    assert_eq!(keys.iter().filter(|key| key.contains("-last")).count(), 8);
    for (position, id) in states {
        assert_eq!(tenant.list_copied_ids(true, json!({"position": position})).await, json!([id]));
    }
}
