//! The store answers every read of one redundant object with 503, and an owner fails. Times are virtual.

use std::{cell::RefCell, time::Duration};

use futures::future::join_all;
use lantern_api::TenantOperation::Describe;
use lantern_bucket::simulated::ShardSet;
use lantern_node::Layout;
use lantern_virtual_time::run_with_seed;
use tokio::time::Instant;

use super::start_loaded_cluster;
use crate::harness::{LAYOUTS, TestCluster, create_options, read_seed, sleep_seconds};

const MAX_OUTAGE: Duration = Duration::from_secs(10);

thread_local! {
    static UNREADABLE_KEY: RefCell<String> = RefCell::default();
}

#[lantern_virtual_time::test]
async fn unreadable_end_records_or_member_list_delay_no_commit_by_10_seconds() {
    let filters: [fn(&str) -> bool; 2] = [
        |key| !key.starts_with("ends/") || key.ends_with(".probe"),
        |key| key != "cluster/members",
    ];
    for (filter_index, layout) in [(0, Layout::Shared), (1, LAYOUTS[0]), (1, LAYOUTS[1])] {
        let (cluster, traffic) = start_loaded_cluster(3, 1, layout).await;
        // This successor has not registered a shared stream yet.
        cluster.start_nodes([3]).await;
        sleep_seconds(12).await;
        cluster.store.set_read_filter(filters[filter_index]);
        sleep_seconds(8).await;
        cluster.kill_node(0);
        sleep_seconds(30).await;
        cluster.store.set_read_filter(|_| true);
        for record in traffic.finish().await.0 {
            assert!(
                record.max_latency < MAX_OUTAGE,
                "filter {filter_index}, {layout:?}: {record:?}"
            );
        }
    }
}

/// MinIO locks the key of an unfinished PUT for 31 s by default, which outlasts the timeout of a read.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the takeover has waited for a lock of 31s")]
async fn takeover_follows_the_end_of_a_lock_that_outlasts_its_reads() {
    let lock_duration = Duration::from_secs(31);
    let cluster = TestCluster::start(3, create_options(Layout::Dedicated)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    assert_eq!(cluster.commit_row(owner, "lab", "first").await.status, 200);
    let key = cluster.store.inspect_keys("streams/").pop().unwrap();
    cluster.kill_node(owner);
    let (successor, start_time) = ((owner + 1) % 3, Instant::now());
    let commit_row = async {
        while cluster.commit_row(successor, "lab", "second").await.status != 200 {
            assert!(start_time.elapsed() < 2 * lock_duration, "the tenant stays unavailable");
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        start_time.elapsed()
    };
    let lock = cluster.stall_shards(ShardSet::from_key(&key).iterate_indexes(), lock_duration);
    let (_, outage) = tokio::join!(lock, commit_row);
    assert_eq!(cluster.call_operation(successor, "lab", Describe).await.body["row_count"], 2);
    assert!(outage < lock_duration + Duration::from_secs(2), "{outage:?}");
    assert!(
        outage < MAX_OUTAGE,
        "known issue: the takeover has waited for a lock of {lock_duration:?}"
    );
}

/// Kills an owner after 160 commits, of which many share segments. The segment at
/// `index` from the end is deleted or unreadable. Returns whether
/// the tenant has all its rows within the bound.
async fn is_recovered_without_segment(index: usize, is_deleted: bool) -> bool {
    // A pack would make the segments unnecessary.
    let mut options = create_options(Layout::Shared);
    options.log.pack_slot_count = 1000;
    let cluster = TestCluster::start(3, options).await;
    let owner = cluster.create_tenant(0, "lab").await;
    let send_commits = async |client_index: usize| {
        for commit_index in 0..20 {
            let reply =
                cluster.commit_row(owner, "lab", &format!("{client_index}-{commit_index}")).await;
            assert_eq!(reply.status, 200, "{reply:?}");
        }
    };
    join_all((0..8).map(send_commits)).await;
    sleep_seconds(1).await;
    let mut keys = cluster.store.inspect_keys("streams/");
    keys.retain(|key| key.split('/').count() == 3 && !key.ends_with("/trim"));
    let key = &keys[keys.len() - 1 - index];
    if is_deleted {
        cluster.store.overwrite_object(key, None);
    } else {
        UNREADABLE_KEY.set(key.clone());
        cluster.store.set_read_filter(|key| UNREADABLE_KEY.with_borrow(|other| key != other));
    }
    cluster.kill_node(owner);
    let start_time = Instant::now();
    while start_time.elapsed() < MAX_OUTAGE {
        let reply = cluster.call_operation((owner + 1) % 3, "lab", Describe).await;
        if reply.status == 200 {
            assert_eq!(reply.body["row_count"], 160, "{key}");
            return start_time.elapsed() < MAX_OUTAGE;
        }
        assert!(is_deleted || reply.status == 503, "{key}: {reply:?}");
        sleep_seconds(1).await;
    }
    false
}

/// A segment is redundant if the tenant survives its deletion.
#[test]
fn unreadable_segment_blocks_no_takeover_if_it_is_redundant() {
    let mut redundant_count = 0;
    for index in 1..16 {
        let [is_redundant, is_recovered] = [true, false].map(|is_deleted| {
            run_with_seed(read_seed(), is_recovered_without_segment(index, is_deleted))
        });
        assert!(is_recovered || !is_redundant, "segment {index} from the end");
        redundant_count += usize::from(is_redundant);
    }
    assert!(redundant_count >= 5, "{redundant_count}");
}

/// The search for the end probes about 175 slots ahead, and then every 1,024th slot while it finds segments.
#[lantern_virtual_time::test]
async fn unreadable_empty_slots_cause_few_seals_and_delay_no_commit_by_10_seconds() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    for commit_index in 0..40 {
        assert_eq!(cluster.commit_row(owner, "lab", &commit_index.to_string()).await.status, 200);
    }
    sleep_seconds(1).await;
    cluster.store.set_missing_key_filter(|key| {
        let slot = key.strip_prefix("streams/").and_then(|key| key.split_once('/')?.1.parse().ok());
        !matches!(slot, Some(170..400 | 3000..4000))
    });
    cluster.kill_node(owner);
    let start_time = Instant::now();
    while cluster.commit_row((owner + 1) % 3, "lab", "last").await.status != 200 {
        assert!(start_time.elapsed() < MAX_OUTAGE);
    }
    assert!(start_time.elapsed() < MAX_OUTAGE, "{:?}", start_time.elapsed());
    let object_count = cluster.store.inspect_keys("streams/").len();
    assert!(object_count < 100, "{object_count}");
}
