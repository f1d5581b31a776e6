//! Many nodes change the member list at once, or a joining node replaces a lost one.

use std::time::Duration;

use lantern_bucket::FaultProfile;
use lantern_cluster::MEMBER_LIST_KEY;
use lantern_node::Layout;
use tokio::time::Instant;

use crate::{
    harness::{TestCluster, create_options, get_address, sleep_seconds},
    traffic::Traffic,
};

#[lantern_virtual_time::test]
async fn members_rejoin_a_replaced_list_that_has_a_lower_version() {
    for content in [Some("".into()), None] {
        let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
        cluster.create_tenant(0, "lab").await;
        // The list's version follows the clock of its last writer.
        let fast_time = cluster.runtime.get_unix_time() + Duration::from_secs(600);
        cluster.get_node(2).process.set_unix_time(fast_time);
        cluster.drain_and_stop_node(2).await;
        cluster.store.overwrite_object(MEMBER_LIST_KEY, content);
        cluster.start_nodes([2]).await;
        sleep_seconds(30).await;
        for index in 0..3 {
            let reply = cluster.commit_row(index, "lab", &index.to_string()).await;
            assert_eq!(reply.status, 200, "node{index}: {reply:?}");
        }
        cluster.assert_settled().await;
    }
}

const ONE_WRITE_A_SECOND: FaultProfile =
    FaultProfile { key_write_interval_ms: 1000.0, ..FaultProfile::STANDARD };

#[lantern_virtual_time::test]
async fn forty_nodes_join_and_register_streams_at_one_write_a_second_to_each_key() {
    let cluster = TestCluster::start(2, create_options(Layout::Shared)).await;
    cluster.store.set_profile(ONE_WRITE_A_SECOND);
    let start_time = Instant::now();
    cluster.start_nodes(2..42).await;
    assert!(start_time.elapsed() < Duration::from_secs(6), "{:?}", start_time.elapsed());
    Traffic::start(&cluster, 200).await.finish().await.assert_no_errors(3.0);
}

#[lantern_virtual_time::test]
async fn full_restart_of_60_nodes_meets_the_bound() {
    let mutual_conflicts =
        FaultProfile { mutual_conflict_probability: 1.0, ..FaultProfile::STANDARD };
    for profile in [FaultProfile::STANDARD, ONE_WRITE_A_SECOND, mutual_conflicts] {
        let cluster = TestCluster::start(60, create_options(Layout::Shared)).await;
        let traffic = Traffic::start(&cluster, 180).await;
        cluster.store.set_profile(profile);
        (0..60).for_each(|index| cluster.kill_node(index));
        cluster.start_nodes(0..60).await;
        let records = traffic.finish().await.0;
        let slowest = records.iter().max_by_key(|record| record.max_latency).unwrap();
        println!("{slowest:?}");
        assert!(slowest.max_latency < Duration::from_secs(10), "{profile:?}: {slowest:?}");
        (0..60).for_each(|index| cluster.kill_node(index));
    }
}

#[lantern_virtual_time::test]
async fn node_joins_although_the_list_writer_is_paused_or_cannot_write() {
    for is_paused in [true, false] {
        let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
        cluster.start_nodes([1, 2]).await;
        let writer = cluster.get_node(0);
        if is_paused {
            writer.process.pause();
        } else {
            let profile = FaultProfile { cut_upload_probability: 1.0, ..FaultProfile::STANDARD };
            writer.store.set_client_profile(Some(profile));
        }
        let start_time = Instant::now();
        cluster.start_nodes([3]).await;
        assert!(start_time.elapsed() < Duration::from_secs(5), "{:?}", start_time.elapsed());
        let status = cluster.get_node(1).node.get_cluster_status().await;
        assert!(status.nodes.iter().any(|node| node.url == get_address(3)), "{status:?}");
    }
}
