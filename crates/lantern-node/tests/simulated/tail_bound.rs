//! Checkpoints keep the replay of a tail within the takeover bound on the slowest supported link.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Compact};
use lantern_bucket::FaultProfile;
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::sleep_seconds;
use crate::slow_link::{
    LINK_BYTES_PER_SECOND, MAX_OUTAGE, SlowLinkCluster, create_blind_write, create_reading_write,
};

/// Returns a tenant whose key table takes 24 s to download, and upserts of scattered rows of it.
async fn create_large_key_table() -> (SlowLinkCluster, Vec<Value>) {
    let fixture = SlowLinkCluster::start(1, 0).await;
    let create_upsert =
        |_| json!({"op": "upsert", "id": fixture.create_random_text(200), "fields": {}});
    let mut upserts = Vec::from_iter((0..60_000).map(create_upsert));
    fixture.commit_operations(upserts.clone()).await;
    fixture.call_each_tenant(Compact, json!({})).await;
    fixture.limit_links(3).await;
    upserts.truncate(1000);
    (fixture, upserts)
}

#[lantern_virtual_time::test]
async fn takeover_after_scattered_overwrites_downloads_few_key_blocks() {
    let (fixture, upserts) = create_large_key_table().await;
    for chunk in upserts.chunks(10) {
        fixture.commit_operations(chunk.to_vec()).await;
        sleep_seconds(1).await;
    }
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn scattered_overwrites_start_no_checkpoint() {
    let (fixture, upserts) = create_large_key_table().await;
    let read_manifest = || fixture.cluster.store.inspect_object("tenants/tenant0/manifest");
    let manifest = read_manifest();
    fixture.commit_operations(upserts).await;
    sleep_seconds(60).await;
    assert_eq!(read_manifest(), manifest);
}

#[lantern_virtual_time::test]
async fn takeover_right_after_a_burst_of_scattered_overwrites_meets_the_bound() {
    let (fixture, upserts) = create_large_key_table().await;
    fixture.commit_operations(upserts).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn reads_of_commits_overtake_the_key_blocks_of_a_replay() {
    for uses_filter in [false, true] {
        let (fixture, mut upserts) = create_large_key_table().await;
        // The replay reads the key blocks in id order, so it reaches this one last.
        upserts.sort_by_key(|upsert| upsert["id"].to_string());
        let id = upserts.pop().unwrap()["id"].take();
        fixture.commit_operations(upserts).await;
        fixture.cluster.kill_node(0);
        let patch = match uses_filter {
            true => json!({"op": "patch_where", "filter": {"id": id}, "increment": {"count": 1}}),
            false => json!({"op": "patch", "id": id, "increment": {"count": 1}}),
        };
        let outage = fixture.measure_outage(patch).await;
        assert!(outage < MAX_OUTAGE, "uses_filter={uses_filter}: the outage was {outage:?}");
    }
}

#[lantern_virtual_time::test]
async fn takeover_after_a_bulk_patch_of_scattered_rows_meets_the_bound() {
    let (fixture, upserts) = create_large_key_table().await;
    let ids = Vec::from_iter(upserts.iter().map(|upsert| &upsert["id"]));
    let patch = json!({"op": "patch_where", "filter": {"id": {"$in": ids}}, "set": {"tag": 1}});
    fixture.commit_operations([json!({"op": "upsert", "id": "row", "fields": {}})]).await;
    fixture.measure_outage(patch).await;
    sleep_seconds(5).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

/// Writes `byte_count` bytes to one row of each tenant, so that only the tail is large, and no run.
async fn overwrite_row(fixture: &SlowLinkCluster, byte_count: usize) {
    let upsert = json!({"op": "upsert", "id": "row", "fields": {"note": "x".repeat(20_000)}});
    for _ in 0..byte_count / 20_000 {
        fixture.commit_operations([upsert.clone()]).await;
        sleep(Duration::from_millis(100) * fixture.tenants.len() as u32).await;
    }
}

#[lantern_virtual_time::test]
async fn tail_is_short_enough_for_a_single_successor() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    fixture.limit_links(6).await;
    overwrite_row(&fixture, 6_800_000).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn tail_is_short_enough_for_a_restart_of_all_nodes() {
    let fixture = SlowLinkCluster::start(20, 0).await;
    fixture.limit_links(6).await;
    overwrite_row(&fixture, 340_000).await;
    (0..6).for_each(|index| fixture.cluster.kill_node(index));
    let start_time = tokio::time::Instant::now();
    fixture.cluster.start_nodes(0..6).await;
    let outage = start_time.elapsed() + fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn failed_uploads_do_not_raise_the_tail_bound() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    fixture.limit_links(1).await;
    let (cluster, profile) = (&fixture.cluster, FaultProfile::STANDARD);
    // Like a refused connection, each attempt fails without a transfer time.
    cluster.store.set_profile(FaultProfile { cut_upload_probability: 1.0, ..profile });
    let send_commit = async |index: u32| {
        let upsert = json!({"op": "upsert", "id": "row", "fields": {"note": "x".repeat(300_000)}});
        let commit = json!({"request_id": index.to_string(), "operations": [upsert]});
        cluster.send_request(0, &fixture.tenants[0], Commit, &commit).await
    };
    let end_outage = async {
        sleep_seconds(10).await;
        let link_bytes_per_second = LINK_BYTES_PER_SECOND;
        cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..profile });
    };
    tokio::join!(biased; join_all((0..6).map(send_commit)), end_outage);
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    cluster.start_nodes(1..3).await;
    sleep_seconds(30).await;
    overwrite_row(&fixture, 6_800_000).await;
    cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

/// Returns a cluster whose node 0 has written a tail of 5.4 MB at four times
/// [`LINK_BYTES_PER_SECOND`], after which all links have fallen to that rate.
async fn limit_links_after_fast_uploads() -> SlowLinkCluster {
    let fixture = SlowLinkCluster::start(1, 0).await;
    fixture.cluster.start_nodes(1..3).await;
    let upsert = json!({"op": "upsert", "id": "row", "fields": {"note": "x".repeat(200_000)}});
    let send_commit = async |index: usize| {
        sleep(Duration::from_millis(100) * index as u32).await;
        fixture.commit_operations([upsert.clone()]).await;
    };
    join_all((0..150).map(send_commit)).await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    join_all((0..27).map(send_commit)).await;
    let link_bytes_per_second = LINK_BYTES_PER_SECOND;
    let profile = FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD };
    fixture.cluster.store.set_profile(profile);
    fixture
}

#[lantern_virtual_time::test]
async fn tail_bound_falls_after_the_link_has_become_slower() {
    let fixture = limit_links_after_fast_uploads().await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    overwrite_row(&fixture, 5_400_000).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

/// The tail takes 10.8 s to download, and a second successor repeats that; see journal/tail-pacing.md.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the outage was")]
async fn takeover_meets_the_bound_right_after_the_link_has_become_slower() {
    let fixture = limit_links_after_fast_uploads().await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < Duration::from_secs(40), "the outage exceeds three downloads: {outage:?}");
    assert!(outage < MAX_OUTAGE, "known issue: the outage was {outage:?}");
}

/// The size up to which a cache downloads a run whole is not divided by 25 like the link and the
/// data, so with its production value a successor would download every run.
pub fn shrink_thresholds() -> ShrunkThresholds {
    ShrunkThresholds::new(Shrinking::All)
}

#[lantern_virtual_time::test]
async fn tail_of_distinct_rows_is_short_enough_for_a_single_successor() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    fixture.limit_links(6).await;
    fixture.write_tail(6_800_000).await;
    let _thresholds = shrink_thresholds();
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn tail_of_distinct_rows_is_short_enough_for_a_restart_of_all_nodes() {
    let fixture = SlowLinkCluster::start(20, 0).await;
    fixture.limit_links(6).await;
    fixture.write_tail(340_000).await;
    let _thresholds = shrink_thresholds();
    (0..6).for_each(|index| fixture.cluster.kill_node(index));
    let start_time = tokio::time::Instant::now();
    fixture.cluster.start_nodes(0..6).await;
    let outage = start_time.elapsed() + fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn blind_write_passes_retained_blobs_with_large_patches() {
    let mut fixture = SlowLinkCluster::start(1, 3600).await;
    // The link is slower than the tail bound assumes.
    fixture.cluster.options.min_link_bytes_per_second *= 25.0;
    fixture.limit_links(3).await;
    for index in 0..10 {
        let set = json!({"note": fixture.create_random_text(400_000)});
        let patch = json!({"op": "patch", "id": index.to_string(), "set": set, "create": true});
        fixture.commit_operations([patch]).await;
        sleep_seconds(1).await;
    }
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_blind_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
}

#[lantern_virtual_time::test]
async fn merges_of_a_successor_follow_the_download_of_the_tail() {
    let mut fixture = SlowLinkCluster::start(1, 0).await;
    let options = &mut fixture.cluster.options;
    // The owner leaves its merges undone, and a tail of 1.5 times the bound.
    let max_merge_count = std::mem::take(&mut options.tenant.max_merge_count);
    options.tenant.max_inline_merge_bytes = 0;
    options.min_link_bytes_per_second *= 25.0;
    fixture.limit_links(1).await;
    for _ in 0..8 {
        fixture.write_tail(1_000_000).await;
        fixture.call_each_tenant(Checkpoint, json!({})).await;
    }
    fixture.cluster.options.tenant.max_merge_count = max_merge_count;
    fixture.cluster.start_nodes([1]).await;
    overwrite_row(&fixture, 2_200_000).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "the outage was {outage:?}");
    sleep_seconds(90).await;
    assert!(fixture.cluster.get_metrics(1).tenant.merge_count > 0);
}
