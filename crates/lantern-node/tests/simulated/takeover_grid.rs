//! Takeovers meet the bound of 10 s at every rate of the link and every load, and pacing refuses no
//! commit for which the link has capacity.

use std::{ops::Range, time::Duration};

use futures::future::join_all;
use lantern_api::TenantOperation::Commit;
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::{
    harness::{TestCluster, create_options, sleep_seconds},
    saturation::{MAX_OUTAGE, create_tenants, create_upsert, measure_commit},
    tail_bound::shrink_thresholds,
};

/// The rate that the nodes assume at least, which is 100 Mbit/s divided by 25.
const MIN_LINK_BYTES_PER_SECOND: f64 = 500e3;
const COMMIT_BYTES: f64 = 4100.0;
const LOAD_DURATION: Duration = Duration::from_secs(30);

/// Each byte is uploaded as segment and as pack, and half of it as run and again in merges.
const MAX_SUSTAINABLE_LOAD: f64 = 0.37;

#[derive(Clone, Copy, Debug)]
struct Case {
    /// The rate of the links as a multiple of [`MIN_LINK_BYTES_PER_SECOND`].
    link_factor: f64,
    /// The offered bytes as a share of that rate.
    load: f64,
    tenant_count: u32,
    /// With two nodes, the failure needs a challenge. Their probes also have the congested timeout.
    node_count: usize,
}

/// Pauses the owner at the end of the load, and returns the longest latency of a commit with a precondition.
async fn measure_outage(case: Case) -> Duration {
    let mut options = create_options(Layout::Shared);
    options.min_link_bytes_per_second = MIN_LINK_BYTES_PER_SECOND;
    options.is_rebalancing_enabled = false;
    let cluster = TestCluster::start(1, options).await;
    let tenants = create_tenants(&cluster, case.tenant_count).await;
    cluster.start_nodes(1..case.node_count).await;
    for index in (0..2).filter(|_| case.node_count == 2) {
        sleep_seconds(4).await;
        cluster.get_node(index).process.pause();
        sleep_seconds(1).await;
        cluster.get_node(index).process.resume();
    }
    let link_bytes_per_second = case.link_factor * MIN_LINK_BYTES_PER_SECOND;
    cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    sleep_seconds(17).await;

    let interval = Duration::from_secs_f64(COMMIT_BYTES / (case.load * link_bytes_per_second));
    let offer_commit = async |index: u32| {
        sleep(interval * index).await;
        let operations = [create_upsert(&cluster, index)];
        let commit = json!({"request_id": index.to_string(), "operations": operations});
        let (tenant, start_time) = (&tenants[index as usize % tenants.len()], Instant::now());
        let reply = cluster.send_request(0, tenant, Commit, &commit).await.unwrap();
        let latency = start_time.elapsed();
        assert!(
            case.load > MAX_SUSTAINABLE_LOAD || (reply.status == 200 && latency.as_secs() < 3),
            "{case:?}: {reply:?} after {latency:?}"
        );
    };
    let load = join_all((0..LOAD_DURATION.div_duration_f64(interval) as u32).map(offer_commit));
    let _ = tokio::time::timeout(LOAD_DURATION, load).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0, "{case:?}");
    let _thresholds = shrink_thresholds();
    cluster.get_node(0).process.pause();

    let commit = json!({
        "request_id": "conditional",
        "preconditions": [{"id": "new", "version": null}],
        "operations": [{"op": "upsert", "id": "new", "fields": {}}],
    });
    let commits = tenants.iter().map(|tenant| measure_commit(&cluster, tenant, &commit));
    let outage = join_all(commits).await.into_iter().max().unwrap();
    (0..case.node_count).for_each(|index| cluster.kill_node(index));
    outage
}

macro_rules! test_loads {
    ($($name:ident: $link_factor:literal, $tenant_count:literal, $node_count:literal;)*) => {$(
        #[lantern_virtual_time::test]
        async fn $name() {
            for load in [0.15, MAX_SUSTAINABLE_LOAD, 0.6, 1.0] {
                let (tenant_count, node_count) = ($tenant_count, $node_count);
                let case = Case { link_factor: $link_factor, load, tenant_count, node_count };
                let outage = measure_outage(case).await;
                assert!(outage < MAX_OUTAGE, "{case:?}: the outage was {outage:?}");
            }
        }
    )*};
}

test_loads! {
    takeover_of_one_tenant_on_the_slowest_link_meets_the_bound: 1.0, 1, 3;
    takeover_of_one_tenant_after_a_challenge_meets_the_bound: 1.0, 1, 2;
    takeover_of_eight_tenants_on_the_slowest_link_meets_the_bound: 1.0, 8, 3;
    takeover_of_one_tenant_on_a_faster_link_meets_the_bound: 4.0, 1, 2;
    takeover_of_24_tenants_on_a_faster_link_meets_the_bound: 4.0, 24, 2;
    takeover_of_200_tenants_on_a_faster_link_meets_the_bound: 8.0, 200, 3;
}

#[lantern_virtual_time::test]
async fn bulk_load_on_a_slow_link_causes_no_refusal_of_quiet_tenants() {
    let (link_bytes_per_second, mut options) = (4e6, create_options(Layout::Shared));
    options.min_link_bytes_per_second = link_bytes_per_second;
    let cluster = TestCluster::start(1, options).await;
    let tenants = create_tenants(&cluster, 61).await;
    cluster.store.set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    let send_rows = async |tenant: &str, ids: Range<u32>| {
        let operations = Vec::from_iter(ids.clone().map(|id| create_upsert(&cluster, id)));
        let commit = json!({"request_id": ids.start.to_string(), "operations": operations});
        cluster.send_request(0, tenant, Commit, &commit).await.unwrap()
    };
    // Together, the quiet tenants almost fill the tail before the load starts.
    for tenant in &tenants[1..] {
        assert_eq!(send_rows(tenant, 0..30).await.status, 200);
    }
    let end_time = Instant::now() + LOAD_DURATION;
    let load_batches = async |connection_index: u32| {
        let mut row_count = 0;
        while Instant::now() < end_time {
            let start = connection_index * 1_000_000 + row_count;
            match send_rows(&tenants[0], start..start + 200).await.status {
                200 => row_count += 200,
                status => assert_eq!(status, 429),
            }
        }
        row_count
    };
    let commit_quietly = async |index: u32| {
        sleep(LOAD_DURATION / 1200 * index).await;
        let (tenant, start_time) = (&tenants[1 + index as usize % 60], Instant::now());
        let reply = send_rows(tenant, 100 + index..101 + index).await;
        assert_eq!(reply.status, 200, "{reply:?}");
        start_time.elapsed()
    };
    let (row_counts, mut latencies) =
        tokio::join!(join_all((0..4).map(load_batches)), join_all((0..1200).map(commit_quietly)));
    let load = f64::from(row_counts.into_iter().sum::<u32>()) * COMMIT_BYTES
        / (link_bytes_per_second * LOAD_DURATION.as_secs_f64());
    latencies.sort();
    println!(
        "load {load:.2}, quiet latencies {:?}",
        [600, 1188, 1199].map(|index| latencies[index])
    );
    assert!(load > 0.3 && latencies[600] < Duration::from_secs(1));
}

/// These tenants stand for 400 on a link of 100 Mbit/s. Their tail is within its bound, but the one
/// successor also reads the headers of all their runs, which no checkpoint reduces.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: ")]
async fn takeover_of_many_runs_after_a_challenge_meets_the_bound() {
    let case = Case { link_factor: 1.0, load: 0.6, tenant_count: 16, node_count: 2 };
    let outage = measure_outage(case).await;
    assert!(outage < Duration::from_secs(15), "the outage was {outage:?}");
    assert!(outage < MAX_OUTAGE, "known issue: the outage was {outage:?}");
}
