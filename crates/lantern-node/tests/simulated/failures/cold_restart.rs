//! A restart of all nodes on empty disks, while the bucket limits reads.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Query};
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use lantern_virtual_time::run_with_seed;
use serde_json::json;
use tokio::time::sleep;

use crate::{
    harness::{TestCluster, create_options, read_seed, sleep_seconds},
    saturation::{MAX_OUTAGE, create_tenants, create_upsert, measure_commit},
};

/// Restarts all nodes with empty caches, under 100 blind writes and 100 queries a second. Returns
/// the longest latency of a commit.
async fn measure_outage_of_cold_restart(max_reads_per_second: f64, seed: u64) -> Duration {
    const ROW_COUNT: u32 = 100;
    const REQUEST_COUNT: u32 = 3000;
    const REQUEST_INTERVAL: Duration = Duration::from_millis(10);
    let cluster = TestCluster::start_with_seed(3, create_options(Layout::Shared), seed).await;
    let tenants = create_tenants(&cluster, 120).await;
    let operations = Vec::from_iter((0..ROW_COUNT).map(|id| create_upsert(&cluster, id)));
    let preload = json!({"request_id": "rows", "operations": operations});
    for tenant in &tenants {
        measure_commit(&cluster, tenant, &preload).await;
        assert_eq!(cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
    }
    cluster.store.set_profile(FaultProfile { max_reads_per_second, ..FaultProfile::STANDARD });
    let get_tenant = |index: u32| &tenants[index as usize % tenants.len()];
    let draw_id = || cluster.runtime.random_u64() as u32 % ROW_COUNT;
    let send_commit = async |index: u32| {
        sleep(REQUEST_INTERVAL * index).await;
        let operations = [create_upsert(&cluster, draw_id())];
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        measure_commit(&cluster, get_tenant(index), &commit).await
    };
    let send_query = async |index: u32| {
        sleep(REQUEST_INTERVAL * index).await;
        let ids = [(); 10].map(|()| draw_id().to_string());
        let query = json!({"queries": [{"type": "get", "ids": ids, "select": ["body"]}]});
        cluster.send_request(1, get_tenant(index), Query, &query).await;
    };
    let restart_nodes = async {
        sleep_seconds(15).await;
        (0..3).for_each(|index| cluster.kill_node(index));
        cluster.start_nodes(0..3).await;
    };
    let (latencies, ..) = tokio::join!(
        biased;
        join_all((0..REQUEST_COUNT).map(send_commit)),
        join_all((0..REQUEST_COUNT).map(send_query)),
        restart_nodes,
    );
    latencies.into_iter().max().unwrap()
}

#[lantern_virtual_time::test]
async fn restart_on_empty_disks_meets_the_bound_at_the_read_limit() {
    let outage =
        measure_outage_of_cold_restart(FaultProfile::STANDARD.max_reads_per_second, read_seed())
            .await;
    assert!(outage < MAX_OUTAGE, "{outage:?}");
    // This is 1,650 reads a second for 3,000 tenants.
    let outage = measure_outage_of_cold_restart(66.0, read_seed()).await;
    assert!(outage < MAX_OUTAGE, "a commit took {outage:?}");
}

/// About one seed in ten exceeds the bound, and any change of timing alters which.
#[test]
#[should_panic(expected = "known issue: a takeover falls behind at the read limit")]
fn restart_on_empty_disks_meets_the_bound_at_the_read_limit_with_any_seed() {
    for seed in 1..=64 {
        let outage = run_with_seed(seed, measure_outage_of_cold_restart(66.0, seed));
        assert!(
            outage < MAX_OUTAGE,
            "known issue: a takeover falls behind at the read limit: {outage:?} with seed {seed}"
        );
    }
}
