//! On a slow link, blind writes resume before the tail has been downloaded.

mod congested_link;

use std::time::Duration;

use futures::future::join_all;
use lantern_api::Position;
use lantern_api::TenantOperation::{
    Commit, Describe, GetChanges, PinSnapshot, PutSchema, UnpinSnapshot,
};
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{Reply, TestCluster, create_options, read_seed};

const ROW_COUNT: u64 = 1000;

fn create_large_commit(index: u64) -> Value {
    let upsert =
        json!({"op": "upsert", "id": index.to_string(), "fields": {"note": "x".repeat(4000)}});
    json!({"request_id": index.to_string(), "operations": [upsert]})
}

async fn send_commit(cluster: &TestCluster, node: usize, commit: Value) -> Reply {
    cluster.send_request(node, "tenant", Commit, &commit).await.unwrap()
}

/// Crashes the owner of a tail that node 1 needs 12 s to download.
async fn crash_owner_of_long_tail() -> TestCluster {
    crash_owner_of_tail(false).await
}

async fn crash_owner_of_tail(has_pin: bool) -> TestCluster {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "tenant").await;
    if has_pin {
        assert_eq!(cluster.call_operation(0, "tenant", PinSnapshot).await.body["position"], 0);
    }
    cluster.start_nodes([1]).await;
    let commit_row = async |index: u64| {
        sleep(Duration::from_millis(50 * index)).await;
        assert_eq!(send_commit(&cluster, 0, create_large_commit(index)).await.status, 200);
    };
    join_all((0..ROW_COUNT).map(commit_row)).await;
    let link_bytes_per_second = cluster.get_metrics(0).tail_bytes as f64 / 12.0;
    cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    cluster.kill_node(0);
    cluster
}

#[lantern_virtual_time::test]
async fn blind_write_passes_the_download_and_all_other_requests_see_its_records() {
    let (cluster, start_time) = (crash_owner_of_long_tail().await, Instant::now());
    let reply = cluster.commit_row(1, "tenant", "blind").await;
    assert_eq!(reply.body["position"], ROW_COUNT + 1, "{reply:?}");
    assert!(start_time.elapsed() < Duration::from_secs(6), "{:?}", start_time.elapsed());

    let create_conditional_commit = |id: &str, precondition: Value| {
        let delete = json!({"op": "delete", "id": "7"});
        json!({"request_id": id, "preconditions": [precondition], "operations": [delete]})
    };
    let (replay, absence_check, description) = tokio::join!(
        send_commit(&cluster, 1, create_large_commit(4)),
        send_commit(
            &cluster,
            1,
            create_conditional_commit("a", json!({"id": "7", "version": null}))
        ),
        cluster.call_operation(1, "tenant", Describe),
    );
    assert_eq!((&replay.body["replayed"], &replay.body["position"]), (&json!(true), &json!(5)));
    assert_eq!(absence_check.body["error"]["code"], "precondition_failed", "{absence_check:?}");
    assert_eq!(description.body["row_count"], ROW_COUNT + 1, "{description:?}");
    assert!(start_time.elapsed() > Duration::from_secs(11), "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn retry_of_the_last_commit_before_the_crash_passes_the_download() {
    let cluster = crash_owner_of_long_tail().await;
    let replay = send_commit(&cluster, 1, create_large_commit(ROW_COUNT - 1)).await;
    assert_eq!(
        (&replay.body["replayed"], &replay.body["position"]),
        (&json!(true), &json!(ROW_COUNT))
    );
    assert_eq!(cluster.get_metrics(1).tenant.memtable_bytes, 0);
}

#[lantern_virtual_time::test]
async fn manifest_is_written_during_the_download() {
    let cluster = crash_owner_of_tail(true).await;
    let reply = cluster.call_operation(1, "tenant", UnpinSnapshot { position: Position(0) }).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    assert_eq!(cluster.get_metrics(1).tenant.memtable_bytes, 0);
    let description = cluster.call_operation(1, "tenant", Describe).await;
    assert_eq!(description.body["row_count"], ROW_COUNT, "{description:?}");
}

#[lantern_virtual_time::test]
async fn crash_during_the_download_loses_neither_the_tail_nor_a_blind_write() {
    let cluster = crash_owner_of_long_tail().await;
    assert_eq!(cluster.commit_row(1, "tenant", "blind").await.status, 200);
    assert!(cluster.get_metrics(1).tenant.memtable_bytes < 4000);
    cluster.kill_node(1);
    cluster.store.set_profile(FaultProfile::STANDARD);
    cluster.start_nodes([0, 1]).await;
    let description = cluster.call_operation(1, "tenant", Describe).await;
    assert_eq!(description.body["row_count"], ROW_COUNT + 1, "{description:?}");
}

#[lantern_virtual_time::test]
async fn records_that_turn_out_to_be_lost_are_reported_as_corruption() {
    let cluster = crash_owner_of_long_tail().await;
    for key in cluster.store.inspect_keys("streams/") {
        if key.rsplit('/').next().unwrap().parse().is_ok_and(|slot: u64| slot < 720) {
            let mut content = cluster.store.inspect_object(&key).unwrap().to_vec();
            *content.last_mut().unwrap() ^= 1;
            cluster.store.overwrite_object(&key, Some(content.into()));
        }
    }
    assert_eq!(cluster.commit_row(1, "tenant", "blind").await.status, 200);
    cluster.store.set_profile(FaultProfile::STANDARD);
    let (replay, description) = tokio::join!(
        send_commit(&cluster, 1, create_large_commit(4)),
        cluster.call_operation(1, "tenant", Describe),
    );
    assert!(replay.status >= 500 && description.status >= 500, "{replay:?} {description:?}");
    sleep(Duration::from_secs(10)).await;
    let description = cluster.call_operation(1, "tenant", Describe).await;
    assert_eq!(description.body["error"]["code"], "corruption", "{description:?}");
}

/// The records of a tenant with a retention are never deferred, and a precondition needs them.
#[lantern_virtual_time::test]
async fn tail_is_short_enough_for_two_successors_on_the_slowest_supported_link() {
    let (link_bytes_per_second, mut options) = (2e6, create_options(Layout::Shared));
    options.min_link_bytes_per_second = link_bytes_per_second;
    options.tenant.default_retention = Duration::from_secs(3600);
    let cluster = TestCluster::start(1, options).await;
    let tenants = Vec::from_iter((0..24).map(|index| format!("tenant{index}")));
    join_all(tenants.iter().map(|tenant| cluster.create_tenant(0, tenant))).await;
    cluster.start_nodes([1, 2]).await;
    cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    let commit_row = async |index: u64| {
        sleep(Duration::from_millis(12 * index)).await;
        let (tenant, commit) = (&tenants[index as usize % 24], create_large_commit(index));
        assert_eq!(cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status, 200);
    };
    join_all((0..10_000).map(commit_row)).await;
    cluster.get_node(0).process.pause();
    let commit = json!({
        "request_id": "conditional",
        "preconditions": [{"id": "new", "version": null}],
        "operations": [{"op": "upsert", "id": "new", "fields": {}}],
    });
    let start_time = Instant::now();
    for reply in
        join_all(tenants.iter().map(|tenant| cluster.send_request(1, tenant, Commit, &commit)))
            .await
    {
        assert_eq!(reply.as_ref().unwrap().status, 200, "{reply:?}");
    }
    println!("the slowest commit: {:?}", start_time.elapsed());
    assert!(start_time.elapsed() < Duration::from_secs(10));
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum TailContent {
    Timestamps,
    SchemaChange,
    Blobs,
    /// The link is congested while it is written.
    UnpackedSegments {
        link_bytes_per_second: f64,
    },
}

/// Crashes the owner of a tail with `content` that takes 20 s to download.
/// Fails with the reply to the first commit of that tail that is not acknowledged.
async fn crash_owner_of_content(content: TailContent, seed: u64) -> Result<TestCluster, Reply> {
    let mut options = create_options(Layout::Shared);
    match content {
        TailContent::Timestamps => options.tenant.default_retention = Duration::from_secs(3600),
        TailContent::Blobs => options.log.min_blob_bytes = 1000,
        _ => {}
    }
    let cluster = TestCluster::start_with_seed(1, options, seed).await;
    cluster.create_tenant(0, "tenant").await;
    cluster.start_nodes([1]).await;
    let link_bytes_per_second = (ROW_COUNT * 4000 / 20) as f64;
    let slow_link = FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD };
    if let TailContent::UnpackedSegments { link_bytes_per_second } = content {
        cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..slow_link });
    }
    let commit_row = async |index: u64| {
        sleep(Duration::from_millis(50 * index)).await;
        if content == TailContent::SchemaChange && index == ROW_COUNT * 9 / 10 {
            let schema = json!({"vectors": {"vector": {"dimensions": 2, "metric": "dot"}}});
            cluster.send_request(0, "tenant", PutSchema, &schema).await;
        }
        send_commit(&cluster, 0, create_large_commit(index)).await
    };
    let replies = join_all((0..ROW_COUNT).map(commit_row)).await;
    if let Some(reply) = replies.into_iter().find(|reply| reply.status != 200) {
        return Err(reply);
    }
    cluster.store.set_profile(slow_link);
    cluster.kill_node(0);
    Ok(cluster)
}

async fn measure_blind_write(cluster: &TestCluster) -> (Reply, Duration) {
    let start_time = Instant::now();
    let upsert = json!({"op": "upsert", "id": "blind", "fields": {"vector": "text"}});
    let commit = json!({"request_id": "blind", "operations": [upsert]});
    let mut reply = send_commit(cluster, 1, commit.clone()).await;
    // A node holds a request for only 8 s.
    if reply.status == 503 {
        reply = send_commit(cluster, 1, commit).await;
    }
    (reply, start_time.elapsed())
}

async fn check_blind_write_passes(content: TailContent) {
    let cluster = crash_owner_of_content(content, read_seed()).await.unwrap();
    let (reply, latency) = measure_blind_write(&cluster).await;
    let is_vector = content == TailContent::SchemaChange;
    assert_eq!(reply.status, if is_vector { 400 } else { 200 }, "{reply:?}");
    assert!(latency < Duration::from_secs(10), "{latency:?}");
    if content == TailContent::Timestamps {
        let request = json!({"after": 1});
        let page = cluster.send_request(1, "tenant", GetChanges, &request).await.unwrap().body;
        assert_eq!(page["changes"].as_array().map(Vec::len), Some(ROW_COUNT as usize), "{page}");
    }
    sleep(Duration::from_secs(60)).await;
    let description = cluster.call_operation(1, "tenant", Describe).await;
    assert_eq!(description.body["row_count"], ROW_COUNT + u64::from(!is_vector));
    assert_eq!(cluster.store.inspect_keys("blobs/"), Vec::<String>::new());
}

#[lantern_virtual_time::test]
async fn blind_write_passes_a_tail_with_timestamps() {
    check_blind_write_passes(TailContent::Timestamps).await;
}

#[lantern_virtual_time::test]
async fn blind_write_passes_a_tail_with_a_schema_change() {
    check_blind_write_passes(TailContent::SchemaChange).await;
}

#[lantern_virtual_time::test]
async fn blind_write_passes_a_tail_with_blobs() {
    check_blind_write_passes(TailContent::Blobs).await;
}

#[lantern_virtual_time::test]
async fn blind_write_passes_a_tail_that_a_congested_link_left_unpacked() {
    check_blind_write_passes(TailContent::UnpackedSegments { link_bytes_per_second: 100e3 }).await;
}
