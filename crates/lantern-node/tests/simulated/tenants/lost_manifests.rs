//! Nodes, `verify` and `backup` agree on which tenants exist, whatever the listings show.

use indicatif::ProgressBar;
use lantern_api::TenantOperation::*;
use lantern_backup::{BackupOptions, Database, back_up_database};
use lantern_bucket::{Backend, FaultProfile, ListPage, ListRequest, MemoryBucket, Priority};
use lantern_node::Layout;
use lantern_verify::{Report, verify_bucket};

use crate::harness::{TestCluster, create_options, sleep_seconds};

pub(super) const MANIFEST_KEY: &str = "tenants/lab/manifest";

pub(crate) async fn verify_tenants(cluster: &TestCluster, names: &[&str]) -> Report {
    let names = names.iter().map(|name| name.parse().unwrap()).collect();
    let bucket = cluster.store.open_bucket(&cluster.runtime);
    verify_bucket(&bucket, names, &ProgressBar::hidden()).await.unwrap()
}

/// Returns the number of tenants in a new backup, or the error.
pub(crate) async fn back_up_tenants(cluster: &TestCluster) -> Result<usize, String> {
    let [source, target] = [&cluster.store, &MemoryBucket::default()]
        .map(|store| Database::new(store.open_bucket(&cluster.runtime), &cluster.runtime));
    let (options, progress) = (BackupOptions::default(), ProgressBar::hidden());
    let result = back_up_database(&source, &target, &options, &progress).await;
    result.map(|summary| summary.written_tenant_count).map_err(|error| format!("{error:#}"))
}

/// Asserts that `verify` and `backup` name the manifest of `lab` as damaged.
pub(super) async fn assert_tools_report_manifest(cluster: &TestCluster) {
    for names in [&[][..], &["lab"]] {
        let report = verify_tenants(cluster, names).await;
        let keys = Vec::from_iter(report.damaged_objects.keys());
        assert_eq!(keys, [MANIFEST_KEY]);
    }
    let error = back_up_tenants(cluster).await.unwrap_err();
    assert!(error.contains(MANIFEST_KEY), "{error}");
}

/// Returns a stopped cluster whose tenants `names` each have a run.
async fn write_database(names: &[&str]) -> TestCluster {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    for name in names {
        cluster.create_tenant(0, name).await;
        assert_eq!(cluster.commit_row(0, name, "row").await.status, 200);
    }
    cluster.drain_and_stop_node(0).await;
    sleep_seconds(6).await;
    cluster
}

fn empty_first_page(request: &ListRequest, page: &mut ListPage) {
    if request.page_token.is_none() {
        let next_page_token = Some(request.start_after.clone().unwrap_or_default());
        *page = ListPage { next_page_token, ..ListPage::default() };
    }
}

#[lantern_virtual_time::test]
async fn tenant_with_runs_and_no_manifest_is_damaged() {
    for has_empty_pages in [false, true] {
        for first_operation in [Describe, PutSchema] {
            let cluster = write_database(&["lab", "other"]).await;
            if has_empty_pages {
                cluster.store.set_listing_fault(empty_first_page);
            }
            let manifest = cluster.store.inspect_object(MANIFEST_KEY);
            cluster.store.overwrite_object(MANIFEST_KEY, None);
            assert_tools_report_manifest(&cluster).await;

            cluster.start_nodes([0]).await;
            let list = cluster.get_node(0).node.list_tenants("", None, 10).await.unwrap();
            assert_eq!(list.tenants, ["lab", "other"].map(|name| name.parse().unwrap()));
            let reply = cluster.call_operation(0, "lab", first_operation).await;
            assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
            assert_eq!(cluster.call_operation(0, "la", Describe).await.status, 404);

            cluster.store.overwrite_object(MANIFEST_KEY, manifest);
            assert_eq!(cluster.commit_row(0, "lab", "next").await.body["position"], 2);
        }
    }
}

#[lantern_virtual_time::test]
async fn tenants_are_listed_while_the_store_never_returns_a_manifest() {
    let cluster = write_database(&["lab", "other"]).await;
    cluster.store.set_read_filter(|key| key != MANIFEST_KEY);
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.call_operation(0, "other", Describe).await.status, 200);
    let list = cluster.get_node(0).node.list_tenants("", None, 10).await;
    let list = list.unwrap();
    assert_eq!(list.tenants, ["lab", "other"].map(|name| name.parse().unwrap()));
}

#[lantern_virtual_time::test]
async fn tools_name_the_manifest_or_run_that_the_store_never_returns() {
    let cluster = write_database(&["lab", "other"]).await;
    cluster.store.set_read_filter(|key| key != MANIFEST_KEY);
    assert_tools_report_manifest(&cluster).await;

    cluster.store.set_read_filter(|key| !key.starts_with("runs/lab/"));
    let report = verify_tenants(&cluster, &[]).await;
    assert_eq!(report.tenant_count, 2);
    assert!(!report.damaged_objects.is_empty());
    assert!(report.damaged_objects.keys().all(|key| key.starts_with("runs/lab/")), "{report:?}");
}

#[lantern_virtual_time::test]
async fn throttled_manifest_is_not_taken_for_an_unreadable_one() {
    let cluster = write_database(&["lab"]).await;
    let bucket = cluster.store.open_bucket(&cluster.runtime);
    for throttle_probability in [0.01, 0.5, 0.8, 1.0] {
        cluster.store.set_profile(FaultProfile { throttle_probability, ..FaultProfile::STANDARD });
        for _ in 0..200 {
            assert!(!bucket.is_unreadable(MANIFEST_KEY, Priority::Log).await);
        }
    }
}

#[lantern_virtual_time::test]
async fn verify_names_any_object_that_the_store_never_returns() {
    thread_local!(static UNREADABLE_KEY: std::cell::RefCell<String> = Default::default());
    let cluster = write_database(&["lab", "other"]).await;
    cluster.start_nodes([0]).await;
    cluster.commit_row(0, "lab", "checkpointed").await;
    cluster.call_operation(0, "lab", Checkpoint).await;
    sleep_seconds(20).await;
    let upsert =
        serde_json::json!({"op": "upsert", "id": "blob", "fields": {"text": "x".repeat(600_000)}});
    let commit = serde_json::json!({"request_id": "blob", "operations": [upsert]});
    assert_eq!(cluster.send_request(0, "lab", Commit, &commit).await.unwrap().status, 200);
    cluster.kill_node(0);
    sleep_seconds(6).await;
    cluster.store.set_read_filter(|key| UNREADABLE_KEY.with_borrow(|other| key != other));
    let mut reported_keys = Vec::new();
    for key in cluster.store.inspect_keys("") {
        UNREADABLE_KEY.set(key.clone());
        let report = verify_tenants(&cluster, &[]).await;
        assert_eq!(report.tenant_count, 2, "{key}");
        assert!(report.damaged_objects.keys().all(|other| *other == key), "{key}: {report:?}");
        reported_keys.extend(report.damaged_objects.into_keys());
    }
    for pattern in [
        "blobs/",
        "cluster/id",
        "cluster/members",
        "ends/",
        "runs/",
        "/00000",
        "/trim",
        "versions/",
    ] {
        assert!(
            reported_keys.iter().any(|key| key.contains(pattern)),
            "{pattern}: {reported_keys:?}"
        );
    }
}

/// A locked or throttled key gives the same responses, and `corruption` would advise a deletion.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: a 503 does not prove damage")]
async fn tenant_whose_manifest_the_store_never_returns_reports_corruption() {
    let cluster = write_database(&["lab"]).await;
    cluster.store.set_read_filter(|key| key != MANIFEST_KEY);
    cluster.start_nodes([0]).await;
    cluster.call_operation(0, "lab", Describe).await;
    sleep_seconds(60).await;
    let reply = cluster.call_operation(0, "lab", Describe).await;
    cluster.store.set_read_filter(|_| true);
    sleep_seconds(60).await;
    assert_eq!(cluster.call_operation(0, "lab", Describe).await.body["position"], 1);
    assert_ne!(reply.status, 503, "known issue: a 503 does not prove damage");
    assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
}

#[lantern_virtual_time::test]
async fn tenant_that_loses_its_manifest_in_its_first_second_reports_corruption() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    let record_key = "versions/lab/manifest";
    let record = cluster.store.inspect_object(record_key);
    cluster.kill_node(0);
    // A write of the version record that is still in flight is lost with the host.
    sleep_seconds(1).await;
    cluster.store.overwrite_object(record_key, record);
    cluster.store.overwrite_object(MANIFEST_KEY, None);
    cluster.start_nodes([0]).await;
    let reply = cluster.call_operation(0, "lab", Describe).await;
    assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
}

#[lantern_virtual_time::test]
async fn stale_listing_of_an_emptied_prefix_is_no_damage() {
    let cluster = write_database(&["lab", "other"]).await;
    assert_eq!(verify_tenants(&cluster, &[]).await.tenant_count, 2);
    cluster.store.set_profile(FaultProfile { listing_lag_ms: 30_000.0, ..FaultProfile::NONE });
    cluster.store.delete_many(&cluster.store.inspect_keys("")).await.unwrap();
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "lab").await;
    assert_eq!(cluster.call_operation(0, "other", Describe).await.status, 404);
    let report = verify_tenants(&cluster, &[]).await;
    assert_eq!((report.tenant_count, report.damaged_objects.len()), (1, 0));
}

/// As on MinIO, a listing enters a directory with this suffix only if its prefix names it.
fn hide_reserved_directories(request: &ListRequest, page: &mut ListPage) {
    let is_listed = |key: &str| !key[request.prefix.len()..].contains("__XLDIR__/");
    page.objects.retain(|object| is_listed(&object.key));
    page.directories.retain(|directory| is_listed(directory));
}

#[lantern_virtual_time::test]
async fn tenant_whose_directories_the_store_hides_is_listed_and_backed_up() {
    let names = ["lab", "team__XLDIR__", "zoo"];
    let cluster = write_database(&names).await;
    cluster.store.set_listing_fault(hide_reserved_directories);
    assert_eq!(back_up_tenants(&cluster).await, Ok(3));

    // An earlier release has stored no such object, and the next open adds it.
    for key in cluster.store.inspect_keys("names/") {
        cluster.store.overwrite_object(&key, None);
    }
    cluster.start_nodes([0]).await;
    assert_eq!(cluster.call_operation(0, names[1], Describe).await.status, 200);
    sleep_seconds(6).await;
    assert_eq!(verify_tenants(&cluster, &[]).await.tenant_count, 3);
    let page = cluster.get_node(0).node.list_tenants("", Some("lab"), 1).await.unwrap();
    assert_eq!(page.tenants, [names[1].parse().unwrap()]);
    assert_eq!(page.next_cursor.as_deref(), Some(names[1]));
}

#[lantern_virtual_time::test]
async fn empty_page_does_not_make_a_used_prefix_look_empty() {
    let (cluster, used_store) = (write_database(&["lab"]).await, MemoryBucket::default());
    used_store.overwrite_object("runs/old/1-0", Some("run".into()));
    used_store.set_listing_fault(empty_first_page);
    let bucket = used_store.open_bucket(&cluster.runtime);
    let error = lantern_cluster::refuse_leftover_objects(&bucket).await.unwrap_err();
    assert!(error.to_string().contains("runs/old/1-0"), "{error}");

    let [source, target] = [cluster.store.open_bucket(&cluster.runtime), bucket]
        .map(|bucket| Database::new(bucket, &cluster.runtime));
    let (options, progress) = (BackupOptions::default(), ProgressBar::hidden());
    let error = back_up_database(&source, &target, &options, &progress).await.unwrap_err();
    assert!(error.to_string().contains("neither empty nor a backup"), "{error}");
}

/// Only a listing tells an unused name from one whose manifest is lost.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: a lookup needs a listing")]
async fn unused_name_is_not_found_while_listings_never_end() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    assert_eq!(cluster.call_operation(0, "first", Describe).await.status, 404);
    cluster
        .store
        .set_listing_fault(|request, page| page.next_page_token = Some(request.prefix.clone()));
    let status = cluster.call_operation(0, "second", Describe).await.status;
    assert_ne!(status, 503, "known issue: a lookup needs a listing");
    assert_eq!(status, 404);
}

#[lantern_virtual_time::test]
async fn verify_reports_tenants_without_a_database() {
    let cluster = write_database(&["lab"]).await;
    cluster.store.delete_many(&cluster.store.inspect_keys("cluster/")).await.unwrap();
    let report = verify_tenants(&cluster, &[]).await;
    assert_eq!(Vec::from_iter(report.damaged_objects.keys()), ["cluster/members"]);
}
