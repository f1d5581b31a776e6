//! A store that ignores `If-Match` on a missing key lets a late write recreate a lost manifest.

use bytes::Bytes;
use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{Database, back_up_database, restore_database};
use lantern_bucket::{Backend, Condition, Etag, FaultProfile, MemoryBucket};
use lantern_log::{
    Manifest, ManifestState,
    format::{decode_manifest, encode_manifest},
};
use lantern_node::Layout;
use serde_json::json;

use super::lost_manifests::{
    MANIFEST_KEY, assert_tools_report_manifest, back_up_tenants, verify_tenants,
};
use crate::harness::{TestCluster, create_options, sleep_seconds};

const STRICT_PROFILE: FaultProfile =
    FaultProfile { throttle_probability: 0.0, listing_lag_ms: 0.0, ..FaultProfile::STANDARD };
const LENIENT_PROFILE: FaultProfile =
    FaultProfile { ignored_if_match_probability: 1.0, ..STRICT_PROFILE };

/// Returns a stopped cluster in which `lab` has two commits, and the manifest that covered the
/// first. The first node runs on `first_profile`, and with a strict one it leaves no version
/// record, like an earlier release.
async fn write_database(first_profile: FaultProfile) -> (TestCluster, Manifest) {
    let cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    cluster.store.set_profile(first_profile);
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "lab").await;
    assert_eq!(cluster.commit_row(0, "lab", "first").await.status, 200);
    assert_eq!(cluster.call_operation(0, "lab", Checkpoint).await.status, 200);
    let object = cluster.store.inspect_object(MANIFEST_KEY).unwrap();
    cluster.kill_node(0);
    if first_profile == STRICT_PROFILE {
        cluster.store.overwrite_object("versions/lab/manifest", None);
    }

    cluster.store.set_profile(LENIENT_PROFILE);
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.commit_row(0, "lab", "second").await.body["position"], 2);
    cluster.drain_and_stop_node(0).await;
    (cluster, decode_manifest(&"lab".parse().unwrap(), &object).unwrap())
}

/// Deletes the manifest, and lets a write of `manifest` land. Returns the deleted object.
async fn recreate_manifest(cluster: &TestCluster, manifest: &Manifest) -> Option<Bytes> {
    let original = cluster.store.inspect_object(MANIFEST_KEY);
    cluster.store.overwrite_object(MANIFEST_KEY, None);
    let condition = Condition::Matches(Etag::new("replaced"));
    cluster.store.put(MANIFEST_KEY, encode_manifest(manifest).into(), condition).await.unwrap();
    original
}

#[lantern_virtual_time::test]
async fn recreated_manifest_is_damage_until_the_original_is_back() {
    for (first_profile, is_claim) in
        [(LENIENT_PROFILE, false), (LENIENT_PROFILE, true), (STRICT_PROFILE, false)]
    {
        let (cluster, mut late_manifest) = write_database(first_profile).await;
        if is_claim {
            // The write of a successor that lost the race for the next epoch.
            late_manifest.state = ManifestState::Recovering;
            late_manifest.epoch = late_manifest.epoch.next();
            late_manifest.counter += 1;
        }
        let original = recreate_manifest(&cluster, &late_manifest).await;
        cluster.start_nodes([0]).await;
        let reply = cluster.call_operation(0, "lab", Describe).await;
        assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
        assert_tools_report_manifest(&cluster).await;

        // No collector may act on the outdated manifest meanwhile.
        sleep_seconds(300).await;
        cluster.store.overwrite_object(MANIFEST_KEY, original);
        assert_eq!(cluster.commit_row(0, "lab", "third").await.body["position"], 3);
        assert_eq!(verify_tenants(&cluster, &[]).await.damaged_objects.len(), 0);
        assert_eq!(back_up_tenants(&cluster).await, Ok(1));
    }
}

#[lantern_virtual_time::test]
async fn tenant_with_a_recreated_manifest_can_be_deleted_and_created_again() {
    let (cluster, late_manifest) = write_database(LENIENT_PROFILE).await;
    recreate_manifest(&cluster, &late_manifest).await;
    cluster.start_nodes([0]).await;
    let reply = cluster.send_request(0, "lab", Delete, &json!({"purge": true})).await.unwrap();
    assert_eq!(reply.status, 200, "{reply:?}");
    cluster.create_tenant(0, "lab").await;
    let reply = cluster.commit_row(0, "lab", "new").await;
    assert!(reply.body["position"].as_u64().unwrap() > 10_000_000_000_000, "{reply:?}");
    cluster.drain_and_stop_node(0).await;

    // The deletion has reset the counter, so only the epoch shows that this manifest is older.
    recreate_manifest(&cluster, &Manifest { counter: 1000, ..late_manifest }).await;
    assert_tools_report_manifest(&cluster).await;
}

#[lantern_virtual_time::test]
async fn damaged_or_lost_version_record_is_replaced() {
    for content in [Some(Bytes::from("damaged")), None] {
        let (cluster, late_manifest) = write_database(LENIENT_PROFILE).await;
        cluster.store.overwrite_object("versions/lab/manifest", content);
        cluster.start_nodes([0]).await;
        assert_eq!(cluster.commit_row(0, "lab", "third").await.body["position"], 3);
        cluster.drain_and_stop_node(0).await;
        recreate_manifest(&cluster, &late_manifest).await;
        assert_tools_report_manifest(&cluster).await;
    }
}

#[lantern_virtual_time::test]
async fn version_record_of_another_tenant_is_replaced() {
    let (cluster, _) = write_database(LENIENT_PROFILE).await;
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "new").await;
    cluster.drain_and_stop_node(0).await;
    let record = cluster.store.inspect_object("versions/lab/manifest");
    cluster.store.overwrite_object("versions/new/manifest", record);
    assert_eq!(verify_tenants(&cluster, &[]).await.damaged_objects.len(), 0);
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.commit_row(0, "new", "first").await.status, 200);
}

#[lantern_virtual_time::test]
async fn tools_report_a_lost_manifest_of_which_only_the_version_record_remains() {
    let (cluster, _) = write_database(LENIENT_PROFILE).await;
    for prefix in ["runs/", "streams/", "tenants/"] {
        for key in cluster.store.inspect_keys(prefix) {
            cluster.store.overwrite_object(&key, None);
        }
    }
    assert_tools_report_manifest(&cluster).await;
}

#[lantern_virtual_time::test]
async fn owner_rewrites_its_lost_manifest_after_a_read_on_another_node() {
    let (cluster, _) = write_database(LENIENT_PROFILE).await;
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.commit_row(0, "lab", "third").await.status, 200);
    cluster.start_nodes(1..4).await;
    cluster.store.overwrite_object(MANIFEST_KEY, None);
    let mut statuses = Vec::new();
    for index in 1..4 {
        statuses.push(cluster.call_operation(index, "lab", Describe).await.status);
    }
    assert!(statuses.contains(&500) && !statuses.contains(&404), "{statuses:?}");
    cluster.drain_and_stop_node(0).await;
    let reply = cluster.call_operation(1, "lab", Describe).await;
    assert_eq!(reply.body["row_count"], 3, "{reply:?}");
}

/// `If-None-Match` holds for a lost key on every store.
#[lantern_virtual_time::test]
async fn late_creation_on_a_strict_store_is_damage() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.store.set_profile(STRICT_PROFILE);
    cluster.create_tenant(0, "lab").await;
    let first_manifest = cluster.store.inspect_object(MANIFEST_KEY).unwrap();
    assert_eq!(cluster.commit_row(0, "lab", "first").await.status, 200);
    cluster.drain_and_stop_node(0).await;
    cluster.start_nodes([0]).await;
    cluster.assert_settled().await;
    cluster.store.overwrite_object(MANIFEST_KEY, None);
    cluster.store.put(MANIFEST_KEY, first_manifest.into(), Condition::Absent).await.unwrap();
    let reply = cluster.call_operation(0, "lab", Describe).await;
    assert!(
        reply.body["error"]["code"] == "corruption" || reply.body["row_count"] == 1,
        "a late creation replaces a lost manifest: {reply:?}"
    );
}

#[lantern_virtual_time::test]
async fn recreated_manifest_of_a_backup_is_not_restored() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.store.set_profile(STRICT_PROFILE);
    cluster.create_tenant(0, "lab").await;
    let backup_store = MemoryBucket::new(LENIENT_PROFILE, 1);
    let restored_cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    let [source, backup, target] = &[&cluster.store, &backup_store, &restored_cluster.store]
        .map(|store| Database::new(store.open_bucket(&cluster.runtime), &cluster.runtime));
    let progress = &ProgressBar::hidden();
    let mut manifests = Vec::new();
    for id in ["first", "second", "third"] {
        assert_eq!(cluster.commit_row(0, "lab", id).await.status, 200);
        assert_eq!(cluster.call_operation(0, "lab", Checkpoint).await.status, 200);
        back_up_database(source, backup, &Default::default(), progress).await.unwrap();
        manifests.push(backup_store.inspect_object(MANIFEST_KEY).unwrap());
    }
    backup_store.overwrite_object(MANIFEST_KEY, None);
    let condition = Condition::Matches(Etag::new("replaced"));
    backup_store.put(MANIFEST_KEY, manifests[1].clone().into(), condition).await.unwrap();
    let bucket = backup_store.open_bucket(&cluster.runtime);
    let list_damaged_keys = async || {
        let report = lantern_verify::verify_bucket(&bucket, Vec::new(), progress).await.unwrap();
        Vec::from_iter(report.damaged_objects.into_keys())
    };
    assert_eq!(list_damaged_keys().await, [MANIFEST_KEY]);
    if restore_database(backup, target, &Default::default(), progress).await.is_ok() {
        restored_cluster.start_nodes([0]).await;
        let reply = restored_cluster.call_operation(0, "lab", Describe).await;
        assert_eq!(reply.status, 200);
        let row_count = &reply.body["row_count"];
        assert_eq!(row_count, 3, "a late write replaces a backup's lost manifest");
    }

    // The next run repairs the manifest. After a loss, it restarts the counter, and may then be killed.
    back_up_database(source, backup, &Default::default(), progress).await.unwrap();
    assert_eq!(list_damaged_keys().await, [""; 0]);
    let versions = backup_store.inspect_object("versions.json");
    backup_store.overwrite_object(MANIFEST_KEY, None);
    back_up_database(source, backup, &Default::default(), progress).await.unwrap();
    backup_store.overwrite_object("versions.json", versions);
    restore_database(backup, target, &Default::default(), progress).await.unwrap();
}

#[lantern_virtual_time::test]
async fn strict_store_gets_no_version_record_after_the_first_checkpoint() {
    let cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    cluster.store.set_profile(STRICT_PROFILE);
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "lab").await;
    let mut records = Vec::new();
    for id in ["first", "second"] {
        assert_eq!(cluster.commit_row(0, "lab", id).await.status, 200);
        assert_eq!(cluster.call_operation(0, "lab", Checkpoint).await.status, 200);
        records.push(cluster.store.inspect_object("versions/lab/manifest").unwrap());
    }
    assert_eq!(records[0], records[1]);
}

#[lantern_virtual_time::test]
async fn tools_report_a_manifest_that_a_strict_store_loses_before_the_first_checkpoint() {
    let cluster = TestCluster::start(0, create_options(Layout::Shared)).await;
    cluster.store.set_profile(STRICT_PROFILE);
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "lab").await;
    assert_eq!(cluster.commit_row(0, "lab", "first").await.status, 200);
    sleep_seconds(1).await;
    cluster.kill_node(0);
    assert!(cluster.store.inspect_keys("runs/").is_empty());
    cluster.store.overwrite_object(MANIFEST_KEY, None);
    assert_tools_report_manifest(&cluster).await;
}
