//! The timing of evictions. Times are virtual.

use std::time::Duration;

use lantern_bucket::{Bucket, Connectivity, FaultProfile, MemoryBucket, Priority};
use lantern_cluster::{Cluster, ClusterOptions, Health, MemoryNetwork, NodeId, Peer};
use lantern_node::Layout;
use lantern_runtime::Runtime;
use tokio::time::sleep;

use crate::{
    harness::{TestCluster, create_options, get_address, sleep_seconds},
    traffic::Traffic,
};

#[lantern_virtual_time::test]
async fn congested_majority_evicts_an_isolated_node_that_has_clients() {
    for congested_probe_timeout in [3, 6].map(Duration::from_secs) {
        let mut options = create_options(Layout::Shared);
        options.cluster.congested_probe_timeout = congested_probe_timeout;
        let mut cluster = TestCluster::start(1, options).await;
        cluster.options.cluster.probe_timeout = congested_probe_timeout;
        cluster.start_nodes([1, 2]).await;
        let traffic = Traffic::start(&cluster, 12).await;
        cluster.network.isolate_address(&get_address(0));
        sleep_seconds(15).await;
        assert_eq!(
            [0, 1, 2].map(|index| cluster.get_node(index).node.is_ready()),
            [false, true, true]
        );
        traffic.set_ingress_nodes([1, 2]);
        traffic.finish().await;
    }
}

#[lantern_virtual_time::test]
async fn congested_third_of_a_three_way_split_takes_all_tenants_within_9_seconds() {
    let mut options = create_options(Layout::Shared);
    options.cluster.probe_timeout = options.cluster.congested_probe_timeout;
    let cluster = TestCluster::start(3, options).await;
    let traffic = Traffic::start(&cluster, 12).await;
    traffic.set_ingress_nodes([0]);
    sleep_seconds(1).await;
    (0..3).for_each(|index| cluster.network.isolate_address(&get_address(index)));
    sleep_seconds(15).await;
    traffic.finish().await.assert_taken_over(&[1, 2], 9.0);
}

/// A witness's requests from an earlier outage time out just after another node loses the bucket.
#[lantern_virtual_time::test]
async fn old_timeouts_do_not_delay_a_takeover() {
    let (store, network) = (MemoryBucket::new(FaultProfile::STANDARD, 1), MemoryNetwork::new(2));
    let (owner, owner_store, _) = start_member(&store, &network, 1).await;
    let (witness, witness_store, witness_bucket) = start_member(&store, &network, 2).await;
    sleep_seconds(10).await;

    // About half of the requests in flight stay lost when the connection returns.
    witness_store.set_connectivity(Connectivity::RequestsLost);
    let lost_requests =
        (0..48).map(|_| witness_bucket.try_create("lost", bytes::Bytes::new(), Priority::Log));
    tokio::join!(futures::future::join_all(lost_requests), async {
        sleep(Duration::from_millis(200)).await;
        witness_store.set_connectivity(Connectivity::Connected);
        sleep_seconds(8).await;
        owner_store.set_connectivity(Connectivity::Unreachable);
        assert_eq!(witness_bucket.get_metrics().timeout_count, 0);
        sleep_seconds(4).await;
        assert!(witness_bucket.get_metrics().timeout_count > 8);
        assert_eq!(witness.get_view().get_health(owner.get_local().id), Health::Failed);
    });
}

/// Slow reads keep every witness from passing its trials, so only a write outage can fail the owner.
/// The owner drops its record 1.5 s into the stall, as after a verdict that lasted for a moment.
#[lantern_virtual_time::test]
async fn stalled_owner_that_has_dropped_its_records_fails_while_a_peer_can_write() {
    for record_verdict in [Cluster::record_deposition, Cluster::record_local_failure] {
        for (can_witness_write, expected) in [(true, Health::Failed), (false, Health::Healthy)] {
            let mut profile = FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD };
            let (store, network) = (MemoryBucket::new(profile, 1), MemoryNetwork::new(2));
            let (owner, owner_store, _) = start_member(&store, &network, 1).await;
            let (witness, witness_store, _) = start_member(&store, &network, 2).await;
            sleep_seconds(10).await;
            (profile.read_latency.min_ms, profile.read_latency.max_ms) = (700.0, 700.0);
            store.set_profile(profile);
            owner_store.set_transfer_limits(0, u64::MAX);
            if !can_witness_write {
                witness_store.set_transfer_limits(0, u64::MAX);
            }
            owner.report_oldest_record(Some((Duration::ZERO, 100)));
            sleep(Duration::from_millis(1500)).await;
            record_verdict(&owner);
            owner.report_oldest_record(None);
            sleep(Duration::from_millis(if can_witness_write { 2500 } else { 30_000 })).await;
            assert_eq!(witness.get_view().get_health(owner.get_local().id), expected);
        }
    }
}

/// Starts a member without a node, which only polls the bucket and answers probes.
pub async fn start_member(
    store: &MemoryBucket,
    network: &MemoryNetwork,
    index: usize,
) -> (Cluster, MemoryBucket, Bucket) {
    let (address, runtime) = (get_address(index), Runtime::new_simulated(index as u64));
    let (store, transport) = (store.create_client(&address), network.get_transport(&address));
    let bucket = store.open_bucket(&runtime);
    let peer = Peer { id: NodeId(index as u64), address: address.as_str().into() };
    let options = ClusterOptions::default();
    let join = Cluster::join(peer, "", options, runtime.clone(), bucket.clone(), transport);
    let member = join.await.unwrap();
    let listener = member.clone();
    network.add_listener(&address, runtime, move |message| {
        let listener = listener.clone();
        async move { listener.receive_message::<NoNodeMessage>(&message).await.unwrap_err() }
    });
    (member, store, bucket)
}

/// The messages of a member that answers only probes.
#[derive(Debug, serde::Serialize, serde::Deserialize)]
enum NoNodeMessage {}
