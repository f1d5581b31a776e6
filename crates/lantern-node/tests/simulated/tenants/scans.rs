//! The jobs that visit every tenant: their requests, and what they find.

use futures::future::join_all;
use indicatif::ProgressBar;
use lantern_api::TenantOperation::{Checkpoint, Commit, Delete, Describe, GetUsage};
use lantern_backup::{BackupOptions, Database, back_up_database};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_verify::{ProgressFile, VerifyError, resume_verification, verify_bucket};
use serde_json::json;

use super::waking::{format_name, start_with_idle_tenants};
use crate::harness::{TestCluster, sleep_seconds};

fn count_reads(cluster: &TestCluster) -> u64 {
    cluster.store.get_statistics().requests.get
}

/// Returns the reads of the process that is node 0 now.
fn count_node_reads(cluster: &TestCluster) -> u64 {
    cluster.get_metrics(0).bucket.requests.get
}

#[lantern_virtual_time::test]
async fn usage_of_a_released_tenant_equals_that_of_the_open_one_and_opens_nothing() {
    let cluster = start_with_idle_tenants(1).await;
    // The write version rises meanwhile, from which on a release stores its measurement.
    sleep_seconds(600).await;
    for is_drained in [false, true] {
        let operations = json!([
            {"op": "upsert", "id": "first", "fields": {"body": format!("overwritten {is_drained}")}},
            {"op": "upsert", "id": format!("new {is_drained}"), "fields": {"body": "sealed log"}},
        ]);
        let commit = json!({"request_id": is_drained.to_string(), "operations": operations});
        assert_eq!(cluster.send_request(0, "tenant0", Commit, &commit).await.unwrap().status, 200);
        cluster.call_operation(0, "tenant0", Checkpoint).await;
        let expected = cluster.call_operation(0, "tenant0", GetUsage).await.body;
        assert!(expected["logical_bytes"].as_u64() > Some(0), "{expected}");
        // Unlike an idle release, that of a drain stores no measurement.
        sleep_seconds(if is_drained { 15 } else { 200 }).await;
        cluster.drain_and_stop_node(0).await;
        cluster.start_nodes([0]).await;
        let manifest = cluster.store.inspect_object("tenants/tenant0/manifest");
        let miss_count = cluster.get_metrics(0).cache.miss_count;
        assert_eq!(cluster.call_operation(0, "tenant0", GetUsage).await.body, expected);
        assert_eq!(cluster.get_metrics(0).cache.miss_count > miss_count, is_drained);
        assert_eq!(cluster.store.inspect_object("tenants/tenant0/manifest"), manifest);
        assert_eq!(cluster.get_metrics(0).open_tenant_count, 0);
    }
    assert_eq!(cluster.call_operation(0, "tenant0", Delete).await.status, 200);
    assert_eq!(cluster.call_operation(0, "tenant0", GetUsage).await.status, 404);
}

#[lantern_virtual_time::test]
async fn eviction_reads_only_the_manifests_that_the_failed_node_may_have_left() {
    const TENANT_COUNT: u64 = 1500;
    for has_roster in [true, false] {
        let cluster = start_with_idle_tenants(TENANT_COUNT).await;
        // The manifests of these two are old by the crash, so only the roster names them.
        cluster.call_operation(0, "tenant1", Describe).await;
        cluster.call_operation(0, "tenant2", Delete).await;
        for _ in 0..6 {
            sleep_seconds(50).await;
            cluster.call_operation(0, "tenant1", Describe).await;
        }
        cluster.store.overwrite_object("runs/tenant2/1-late", Some("".into()));
        // The roster has no time to gain these two.
        let (description, deletion) = tokio::join!(
            cluster.call_operation(0, "tenant3", Describe),
            cluster.call_operation(0, "tenant4", Delete)
        );
        assert_eq!((description.status, deletion.status), (200, 200));
        cluster.kill_node(0);
        let roster_keys = cluster.store.inspect_keys("cluster/rosters/");
        if !has_roster {
            cluster.store.overwrite_object(&roster_keys[0], Some("damaged".into()));
        }
        cluster.start_nodes([0]).await;
        sleep_seconds(180).await;
        assert_eq!(count_node_reads(&cluster) < TENANT_COUNT / 2, has_roster);
        assert_eq!(cluster.get_metrics(0).open_tenant_count, 2);
        for prefix in ["runs/tenant2/", "runs/tenant4/", &roster_keys[0]] {
            assert_eq!(cluster.store.inspect_keys(prefix), [""; 0]);
        }
        cluster.kill_node(0);
    }
}

#[lantern_virtual_time::test]
async fn daily_sweep_resumes_after_a_crash_and_deletes_the_orphans_of_released_tenants() {
    let cluster = start_with_idle_tenants(1100).await;
    let run_keys = cluster.store.inspect_keys("runs/");
    // In the order of keys, the first name is on the first page and the second on the last.
    let orphan_keys = ["runs/tenant10/1-late", "runs/tenant999/1-late"];
    orphan_keys.iter().for_each(|key| cluster.store.overwrite_object(key, Some("".into())));
    cluster.drain_and_stop_node(0).await;
    let progress = json!({"last_name": "tenant5", "tenant_count": 600, "has_failed": false});
    cluster.store.overwrite_object("cluster/sweep", Some(progress.to_string().into()));
    cluster.start_nodes([0]).await;
    sleep_seconds(400).await;
    assert_eq!(orphan_keys.map(|key| cluster.store.inspect_object(key).is_some()), [true, false]);
    assert_eq!(cluster.store.inspect_object("cluster/sweep"), None);

    let process = cluster.get_node(0).process;
    let day = std::time::Duration::from_secs(24 * 3600);
    let time = process.get_runtime().get_unix_time();
    sleep_seconds(day.as_secs() - time.as_secs() % day.as_secs() + 400).await;
    assert_eq!(cluster.store.inspect_keys("runs/"), run_keys);
}

#[lantern_virtual_time::test]
async fn interrupted_verification_resumes_and_reports_earlier_damage() {
    const TENANT_COUNT: u64 = 5000;
    let cluster = start_with_idle_tenants(TENANT_COUNT).await;
    let damaged_key = cluster.store.inspect_keys("runs/tenant10/").remove(0);
    cluster.store.overwrite_object(&damaged_key, Some("damaged".into()));
    join_all((0..3).map(async |index| cluster.commit_row(0, &format_name(index), "second").await))
        .await;
    let (bucket, progress) = (cluster.store.open_bucket(&cluster.runtime), ProgressBar::hidden());
    let read_count = count_reads(&cluster);
    let expected = verify_bucket(&bucket, Vec::new(), &progress).await.unwrap();
    let full_read_count = count_reads(&cluster) - read_count;
    assert!(full_read_count < TENANT_COUNT * 33 / 10, "{full_read_count} reads");
    assert_eq!((expected.tenant_count, expected.log_record_count), (TENANT_COUNT, 3));
    assert_eq!(Vec::from_iter(expected.damaged_objects.keys()), [&damaged_key]);

    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("progress.json");
    let file = ProgressFile { path: &path, location: "first" };
    let wait_for_file = async {
        while !path.exists() {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    };
    tokio::select! {
        biased;
        () = wait_for_file => {}
        _ = resume_verification(&bucket, Vec::new(), &progress, Some(file)) => panic!("no progress was stored"),
    }
    // A copy of the prefix has the same objects, but may have other damage.
    let other_file = ProgressFile { location: "second", ..file };
    let refusal = resume_verification(&bucket, Vec::new(), &progress, Some(other_file)).await;
    assert!(matches!(refusal, Err(VerifyError::ProgressFile { .. })), "{refusal:?}");
    let other_bucket = MemoryBucket::default().open_bucket(&cluster.runtime);
    let refusal = resume_verification(&other_bucket, Vec::new(), &progress, Some(file)).await;
    assert!(matches!(refusal, Err(VerifyError::ProgressFile { .. })), "{refusal:?}");
    let read_count = count_reads(&cluster);
    let report = resume_verification(&bucket, Vec::new(), &progress, Some(file)).await.unwrap();
    assert!(count_reads(&cluster) - read_count < full_read_count - 2500);
    assert_eq!((report.tenant_count, report.log_record_count), (TENANT_COUNT, 3));
    assert_eq!(report.damaged_objects, expected.damaged_objects);
    assert!(!path.exists());
}

#[lantern_virtual_time::test]
async fn unchanged_backup_reads_each_source_manifest_once() {
    const TENANT_COUNT: u64 = 1000;
    let cluster = start_with_idle_tenants(TENANT_COUNT).await;
    let open_database =
        |store: &MemoryBucket| Database::new(store.open_bucket(&cluster.runtime), &cluster.runtime);
    let target_store = MemoryBucket::new(FaultProfile::STANDARD, 1);
    let (source, target) = (open_database(&cluster.store), open_database(&target_store));
    let (options, progress) = (BackupOptions::default(), ProgressBar::hidden());
    let summary = back_up_database(&source, &target, &options, &progress).await.unwrap();
    assert_eq!(summary.written_tenant_count as u64, TENANT_COUNT);
    sleep_seconds(10).await;
    let read_count = count_reads(&cluster);
    let summary = back_up_database(&source, &target, &options, &progress).await.unwrap();
    assert_eq!(summary.unchanged_tenant_count as u64, TENANT_COUNT);
    // Each manifest has a version record.
    assert!(count_reads(&cluster) - read_count < TENANT_COUNT * 22 / 10);
}

#[lantern_virtual_time::test]
async fn creation_makes_nine_requests() {
    let cluster = start_with_idle_tenants(1).await;
    cluster.store.set_profile(FaultProfile::NONE);
    let before = cluster.store.get_statistics().requests;
    for index in 1..=100 {
        cluster.create_tenant(0, &format_name(index)).await;
    }
    tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    let after = cluster.store.get_statistics().requests;
    let counts = [after.put - before.put, after.list - before.list, after.get - before.get];
    assert_eq!(counts.map(|count| count / 100), [2, 2, 5], "{counts:?}");
}
