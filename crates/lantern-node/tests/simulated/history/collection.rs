//! Every object that no manifest needs is deleted, in any order of events.

use std::path::Path;

use lantern_api::TenantOperation::*;
use lantern_node::{Layout, NodeOptions};
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::json;

use super::{DAY_SECONDS, TestTenant};
use crate::harness::{create_options, sleep_seconds};

/// An id, because no stored format compresses a single one.
const SECRET_ID: &str = "q7Zk2Vx9Lm4Rt8Wb";
const ERASURE_SECONDS: u64 = 900;
const SWEPT_DAY_KEY: &str = "cluster/swept-day";

/// Returns whether a file in the disk cache of any node under `directory` contains `text`.
pub(super) fn is_cached(directory: &Path, text: &str) -> bool {
    std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).any(|path| match path
        .is_dir()
    {
        true => is_cached(&path, text),
        false => String::from_utf8_lossy(&std::fs::read(path).unwrap()).contains(text),
    })
}

/// Returns a tenant with a retention, and the key of its run with [`SECRET_ID`], whose build has
/// written the request ids to a second run. The thresholds must be shrunk.
async fn create_tenant_with_request_run() -> (TestTenant, String) {
    let tenant = TestTenant::start(DAY_SECONDS).await;
    tenant.commit_operations([json!({"op": "upsert", "id": SECRET_ID})]).await;
    for index in 0..100 {
        let upsert = json!({"op": "upsert", "id": index.to_string(), "fields": {"index": index}});
        tenant.commit_operations([upsert]).await;
    }
    tenant.call_operation(Purge, json!({})).await;
    sleep_seconds(300).await;
    let keys = tenant.cluster.store.inspect_keys("runs/");
    let run_keys = Vec::from_iter(keys.iter().filter_map(|key| key.strip_suffix(".requests")));
    let [run_key] = run_keys[..] else { panic!("expected one request run in {keys:?}") };
    let run_key = run_key.to_owned();
    (tenant, run_key)
}

/// Deletes so many rows that the next checkpoint cleans their run, and leaves its request run.
async fn delete_most_rows(tenant: &TestTenant) {
    let filter = json!({"$not": {"index": 0}});
    tenant
        .commit_operations([json!({"op": "delete_where", "filter": filter, "max_rows": 200})])
        .await;
}

#[lantern_virtual_time::test]
async fn purged_run_is_deleted_beside_its_request_run_also_if_an_earlier_release_left_it() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (tenant, run_key) = create_tenant_with_request_run().await;
    let store = &tenant.cluster.store;
    let run = store.inspect_object(&run_key);
    delete_most_rows(&tenant).await;
    tenant.call_operation(Purge, json!({})).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert!(store.inspect_object(&format!("{run_key}.requests")).is_some());
    assert_eq!(store.inspect_object(&run_key), None);

    // Release 0.4.0 leaves the run in a released tenant with a history, and stores no day.
    let keys = store.inspect_keys("runs/");
    tenant.cluster.drain_and_stop_node(0).await;
    tenant.write_objects([(run_key, run), (SWEPT_DAY_KEY.to_owned(), None)]);
    tenant.cluster.start_nodes([0]).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(store.inspect_keys("runs/"), keys);
    assert_eq!(tenant.list_ids(json!({})).await, json!(["0"]));
}

#[lantern_virtual_time::test]
async fn run_that_only_a_root_needs_stays_beside_its_request_run_also_while_that_root_is_damaged() {
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    let (tenant, run_key) = create_tenant_with_request_run().await;
    let position = tenant.call_operation(Describe, json!({})).await["position"].take();
    let expected_ids = tenant.list_ids(json!({})).await;
    let mut roots = tenant.replace_objects("runs/", None);
    tenant.write_objects(roots.clone());
    roots.retain(|(_, object)| {
        let text = String::from_utf8_lossy(object.as_ref().unwrap());
        text.starts_with("LHST") && text.contains(&run_key)
    });
    assert_eq!(roots.len(), 1);
    delete_most_rows(&tenant).await;
    for object in [roots[0].1.clone(), Some("damaged".into())] {
        tenant.write_objects([(roots[0].0.clone(), object)]);
        tenant.call_operation(Compact, json!({})).await;
        sleep_seconds(ERASURE_SECONDS).await;
    }
    tenant.write_objects(roots);
    tenant.crash_node().await;
    assert_eq!(tenant.list_ids(json!({"at_position": position})).await, expected_ids);
}

#[lantern_virtual_time::test]
async fn runs_of_a_pin_that_outlives_the_history_are_deleted_after_its_end() {
    const PIN_SECONDS: u64 = 3000;
    for (retention_seconds, is_removed) in [(0, false), (0, true), (400, false), (400, true)] {
        let tenant = TestTenant::start(0).await;
        tenant.commit_operations([json!({"op": "upsert", "id": SECRET_ID})]).await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": 400})).await;
        let pin = json!({"ttl_seconds": PIN_SECONDS});
        tenant.call_operation(CreatePin { id: "pin".into() }, pin).await;
        tenant.commit_operations([json!({"op": "delete", "id": SECRET_ID})]).await;
        tenant.call_operation(Compact, json!({})).await;
        tenant.call_operation(PutSettings, json!({"retention_seconds": retention_seconds})).await;
        sleep_seconds(PIN_SECONDS - 100).await;
        assert!(tenant.is_stored(SECRET_ID));
        match is_removed {
            true => _ = tenant.call_operation(DeletePin { id: "pin".into() }, json!({})).await,
            false => sleep_seconds(100).await,
        }
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(
            !tenant.is_stored(SECRET_ID),
            "retention {retention_seconds}, removed: {is_removed}"
        );
    }
}

#[lantern_virtual_time::test]
async fn daily_sweep_follows_a_midnight_without_nodes_and_a_crash_during_its_first_page() {
    const ORPHAN_KEY: &str = "runs/tenant/1-late";
    for is_interrupted in [false, true] {
        let tenant = TestTenant::start(0).await;
        let (cluster, store) = (&tenant.cluster, &tenant.cluster.store);
        sleep_seconds(300).await;
        cluster.drain_and_stop_node(0).await;
        store.overwrite_object(ORPHAN_KEY, Some("late".into()));
        cluster.start_nodes([0]).await;
        sleep_seconds(ERASURE_SECONDS).await;
        assert!(store.inspect_object(ORPHAN_KEY).is_some(), "a restart has repeated the sweep");

        cluster.drain_and_stop_node(0).await;
        let yesterday = cluster.runtime.get_unix_time().as_secs() / DAY_SECONDS - 1;
        store.overwrite_object(SWEPT_DAY_KEY, Some(yesterday.to_string().into()));
        cluster.start_nodes([0]).await;
        if is_interrupted {
            // The sweep starts 100 s after the node, with a listing.
            sleep_seconds(97).await;
            let list_count = store.get_statistics().requests.list;
            while store.get_statistics().requests.list == list_count {
                tokio::time::sleep(std::time::Duration::from_millis(1)).await;
            }
            tenant.crash_node().await;
        }
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(store.inspect_object(ORPHAN_KEY), None, "interrupted: {is_interrupted}");
    }
}

#[lantern_virtual_time::test]
async fn crash_after_the_end_of_a_daily_sweep_leaves_no_late_run_of_a_purged_tenant() {
    const ORPHAN_KEY: &str = "runs/tenant/1-late";
    let tenant = TestTenant::start(0).await;
    let (cluster, store) = (&tenant.cluster, &tenant.cluster.store);
    tenant.call_operation(Delete, json!({"purge": true})).await;
    sleep_seconds(2 * ERASURE_SECONDS).await;
    cluster.drain_and_stop_node(0).await;
    store.overwrite_object(ORPHAN_KEY, Some("late".into()));
    store.overwrite_object(SWEPT_DAY_KEY, None);
    cluster.start_nodes([0]).await;
    let wait_for_sweep = async {
        while store.inspect_object(SWEPT_DAY_KEY).is_none() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(ERASURE_SECONDS), wait_for_sweep)
        .await
        .unwrap();
    tenant.crash_node().await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(store.inspect_object(ORPHAN_KEY), None);
}

/// The process that stored the progress may have stopped before the deletions of the pages in it.
#[lantern_virtual_time::test]
async fn resumed_daily_sweep_is_followed_by_a_whole_one() {
    const ORPHAN_KEY: &str = "runs/tenant/1-late";
    let tenant = TestTenant::start(0).await;
    let (cluster, store) = (&tenant.cluster, &tenant.cluster.store);
    sleep_seconds(300).await;
    cluster.drain_and_stop_node(0).await;
    store.overwrite_object(ORPHAN_KEY, Some("late".into()));
    store.overwrite_object(SWEPT_DAY_KEY, None);
    let day = cluster.runtime.get_unix_time().as_secs() / DAY_SECONDS;
    let progress = json!({"last_name": "u", "tenant_count": 1, "has_failed": false, "day": day});
    store.overwrite_object("cluster/sweep", Some(progress.to_string().into()));
    cluster.start_nodes([0]).await;
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(store.inspect_object(ORPHAN_KEY), None);
    assert!(store.inspect_object(SWEPT_DAY_KEY).is_some());
}

#[lantern_virtual_time::test]
async fn daily_sweep_is_repeated_after_an_unreadable_manifest() {
    const ORPHAN_KEY: &str = "runs/tenant/1-late";
    let tenant = TestTenant::start(0).await;
    let (cluster, store) = (&tenant.cluster, &tenant.cluster.store);
    sleep_seconds(300).await;
    cluster.drain_and_stop_node(0).await;
    store.overwrite_object(ORPHAN_KEY, Some("late".into()));
    store.overwrite_object(SWEPT_DAY_KEY, None);
    store.set_read_filter(|key| key != "tenants/tenant/manifest");
    cluster.start_nodes([0]).await;
    sleep_seconds(180).await;
    assert_eq!(store.inspect_object(SWEPT_DAY_KEY), None);
    store.set_read_filter(|_| true);
    sleep_seconds(ERASURE_SECONDS).await;
    assert_eq!(store.inspect_object(ORPHAN_KEY), None);
    assert!(store.inspect_object(SWEPT_DAY_KEY).is_some());
}

#[lantern_virtual_time::test]
async fn daily_sweep_is_repeated_after_a_failed_history_read_or_orphan_request() {
    const ORPHAN_KEY: &str = "runs/tenant/1-late";
    for fails_history_read in [true, false] {
        let tenant = TestTenant::start(30 * DAY_SECONDS).await;
        let (cluster, store) = (&tenant.cluster, &tenant.cluster.store);
        let position = tenant.upsert_row("a", "text").await;
        // This many roots need a page of the index.
        for _ in 0..if fails_history_read { 80 } else { 0 } {
            tenant.restore_position(position).await;
        }
        sleep_seconds(ERASURE_SECONDS).await;
        cluster.drain_and_stop_node(0).await;
        store.overwrite_object(ORPHAN_KEY, Some("late".into()));
        store.overwrite_object(SWEPT_DAY_KEY, None);
        match fails_history_read {
            true => store.set_read_filter(|key| !key.starts_with("runs/")),
            false => store.set_write_filter(|key| key != "tenants/tenant/manifest"),
        }
        cluster.start_nodes([0]).await;
        sleep_seconds(180).await;
        assert_eq!(store.inspect_object(SWEPT_DAY_KEY), None, "{fails_history_read}");
        store.set_read_filter(|_| true);
        store.set_write_filter(|_| true);
        sleep_seconds(ERASURE_SECONDS).await;
        assert_eq!(store.inspect_object(ORPHAN_KEY), None);
        assert!(store.inspect_object(SWEPT_DAY_KEY).is_some());
    }
}

#[lantern_virtual_time::test]
async fn restart_does_not_delay_the_erasure_from_a_cache_and_keeps_live_objects() {
    const KEPT_ID: &str = "h3Nc8Yp1Ws6Dj5Ke";
    let directory = tempfile::tempdir().unwrap();
    let cache_directory = Some(directory.path().into());
    let options = NodeOptions { cache_directory, ..create_options(Layout::Shared) };
    let tenant = TestTenant::start_with(0, options).await;
    let cluster = &tenant.cluster;
    for id in [SECRET_ID, KEPT_ID] {
        let tenant = tenant.with_name(id);
        tenant.call_operation(PutSchema, json!({})).await;
        tenant.commit_operations([json!({"op": "upsert", "id": id})]).await;
        tenant.call_operation(Checkpoint, json!({})).await;
    }
    sleep_seconds(200).await;
    cluster.drain_and_stop_node(0).await;
    cluster.start_nodes([1]).await;
    assert_eq!(cluster.call_operation(1, SECRET_ID, Delete).await.status, 200);
    // The deletion is as old as it can be without the earlier process having dropped the object.
    sleep_seconds(720).await;
    assert!(is_cached(directory.path(), SECRET_ID));
    cluster.start_nodes([0]).await;
    sleep_seconds(ERASURE_SECONDS - 720).await;
    assert!(!is_cached(directory.path(), SECRET_ID));
    assert!(is_cached(directory.path(), KEPT_ID));
}
