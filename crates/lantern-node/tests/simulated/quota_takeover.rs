//! A successor checks the storage quota without downloading the rows of bulk patches.

use std::time::Duration;

use lantern_api::TenantOperation::*;
use lantern_bucket::FaultProfile;
use serde_json::json;

use crate::harness::sleep_seconds;
use crate::slow_link::{MAX_OUTAGE, SlowLinkCluster, create_blind_write};

/// Returns a tenant whose rows take 20 s to download.
async fn create_rows() -> SlowLinkCluster {
    let fixture = SlowLinkCluster::start(1, 0).await;
    let create_upsert = |index: usize| {
        let fields = json!({"note": fixture.create_random_text(3000), "readers": "a".repeat(200), "group": 1});
        json!({"op": "upsert", "id": index.to_string(), "fields": fields})
    };
    fixture.commit_operations((0..5000).map(create_upsert)).await;
    fixture.call_each_tenant(Compact, json!({})).await;
    fixture
}

async fn set_quota(fixture: &SlowLinkCluster, used_percent: u64) {
    let usage = fixture.call_each_tenant(GetUsage, json!({})).await;
    let quota = usage["logical_bytes"].as_u64().unwrap() * 100 / used_percent;
    fixture.call_each_tenant(PutSettings, json!({"quotas": {"logical_bytes": quota}})).await;
}

async fn patch_readers(fixture: &SlowLinkCluster) {
    let set = json!({"readers": "b".repeat(200)});
    let patch = json!({"op": "patch_where", "filter": {"group": 1}, "set": set, "max_rows": 5000});
    fixture.commit_operations([patch]).await;
}

#[lantern_virtual_time::test]
async fn takeover_near_the_storage_quota_reads_no_patched_rows() {
    let fixture = create_rows().await;
    set_quota(&fixture, 97).await;
    patch_readers(&fixture).await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    fixture.limit_links(3).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_blind_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

/// Kills the owner at once, and expects that its successors admit an overwrite without a growth.
async fn assert_short_outage(fixture: SlowLinkCluster) {
    let outage = measure_outage_of_overwrite(fixture).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

async fn measure_outage_of_overwrite(fixture: SlowLinkCluster) -> Duration {
    fixture.limit_links(3).await;
    fixture.cluster.kill_node(0);
    let fields = json!({"note": "x".repeat(3000)});
    fixture.measure_outage(json!({"op": "upsert", "id": "7", "fields": fields})).await
}

#[lantern_virtual_time::test]
async fn takeover_of_a_full_tenant_right_after_a_patch_reads_no_patched_rows() {
    let fixture = create_rows().await;
    set_quota(&fixture, 100).await;
    patch_readers(&fixture).await;
    assert_short_outage(fixture).await;
}

#[lantern_virtual_time::test]
async fn takeover_reads_no_rows_that_were_patched_before_the_quota_was_set() {
    let fixture = create_rows().await;
    patch_readers(&fixture).await;
    set_quota(&fixture, 101).await;
    sleep_seconds(5).await;
    assert_short_outage(fixture).await;
}

#[lantern_virtual_time::test]
async fn takeover_reads_no_rows_that_were_patched_during_a_merge() {
    let fixture = create_rows().await;
    set_quota(&fixture, 100).await;
    patch_readers(&fixture).await;
    let link_bytes_per_second = 4e6;
    let profile = lantern_bucket::FaultProfile::STANDARD;
    fixture
        .cluster
        .store
        .set_profile(lantern_bucket::FaultProfile { link_bytes_per_second, ..profile });
    let patch_later = async {
        sleep_seconds(1).await;
        patch_readers(&fixture).await;
    };
    tokio::join!(fixture.call_each_tenant(Compact, json!({})), patch_later);
    assert_short_outage(fixture).await;
}

#[lantern_virtual_time::test]
async fn patch_near_the_quota_does_not_wait_for_a_long_checkpoint() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    let fields = json!({"readers": "a".repeat(200), "group": 1});
    let upserts =
        (0..300).map(|index| json!({"op": "upsert", "id": index.to_string(), "fields": fields}));
    fixture.commit_operations(upserts).await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    let create_upsert = |index: usize| json!({"op": "upsert", "id": format!("new{index}"), "fields": {"note": fixture.create_random_text(3000)}});
    fixture.commit_operations((0..400).map(create_upsert)).await;
    set_quota(&fixture, 100).await;
    let profile = lantern_bucket::FaultProfile::STANDARD;
    fixture
        .cluster
        .store
        .set_profile(lantern_bucket::FaultProfile { link_bytes_per_second: 50e3, ..profile });
    let patch_later = async {
        sleep_seconds(1).await;
        patch_readers(&fixture).await;
    };
    tokio::select! {
        () = patch_later => {}
        _ = fixture.call_each_tenant(Checkpoint, json!({})) => panic!("the checkpoint ended first"),
    }
}

/// Patches a full tenant during a checkpoint of at least `checkpoint_seconds`, kills the owner once
/// the patch is acknowledged, and returns the outage of an overwrite without a growth.
async fn measure_outage_after_patch_during_checkpoint(checkpoint_seconds: f64) -> Duration {
    let fixture = create_rows().await;
    let create_upsert = |index: usize| json!({"op": "upsert", "id": format!("new{index}"), "fields": {"note": fixture.create_random_text(3000)}});
    fixture.commit_operations((0..400).map(create_upsert)).await;
    set_quota(&fixture, 100).await;
    // This refused patch measures the rows while the link is fast.
    let set = json!({"readers": "b".repeat(300)});
    let patch = json!({"op": "patch_where", "filter": {"group": 1}, "set": set, "max_rows": 5000});
    let commit = json!({"request_id": "refused", "operations": [patch]});
    let reply = fixture.cluster.send_request(0, &fixture.tenants[0], Commit, &commit).await;
    assert_eq!(reply.unwrap().body["error"]["code"], "limit_exceeded");
    let link_bytes_per_second = 800e3 / checkpoint_seconds;
    let profile = FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD };
    fixture.cluster.store.set_profile(profile);
    let write_checkpoint = async {
        fixture.call_each_tenant(Checkpoint, json!({})).await;
        std::future::pending().await
    };
    let patch_later = async {
        sleep_seconds(1).await;
        patch_readers(&fixture).await;
    };
    tokio::select! {
        biased;
        () = patch_later => {}
        () = write_checkpoint => {}
    }
    measure_outage_of_overwrite(fixture).await
}

#[lantern_virtual_time::test]
async fn takeover_reads_no_rows_that_were_patched_during_a_long_checkpoint() {
    let outage = measure_outage_after_patch_during_checkpoint(1.0).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
    let outage = measure_outage_after_patch_during_checkpoint(7.0).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}
