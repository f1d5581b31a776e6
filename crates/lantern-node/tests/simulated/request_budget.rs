//! The log compensates for a node's other requests, and a request budget bounds the bill of the whole cluster.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use tokio::time::{Instant, sleep, sleep_until};

use crate::harness::{TestCluster, create_options, sleep_seconds};

/// One node's share of 25,000 commits a second on 15 nodes.
const PEAK_COMMIT_RATE: u32 = 1667;

const WARM_UP_SECONDS: u32 = 15;
const MEASURED_SECONDS: u32 = 20;

fn read_dollars(cluster: &TestCluster, node: usize) -> f64 {
    let requests = cluster.get_metrics(node).bucket.requests;
    5e-6 * (requests.put + requests.list) as f64 + 4e-7 * (requests.get + requests.head) as f64
}

/// Spawns `rate` requests a second, and waits for all of them.
async fn send_at_rate<F: Future<Output = ()> + Send + 'static>(
    cluster: &TestCluster,
    rate: u32,
    send_request: impl Fn(TestCluster, u32) -> F,
) {
    let (start_time, mut requests) = (Instant::now(), Vec::new());
    for index in 0..(WARM_UP_SECONDS + MEASURED_SECONDS) * rate {
        sleep_until(start_time + Duration::from_secs(1) * index / rate).await;
        requests.push(cluster.runtime.spawn(send_request(cluster.clone(), index)));
    }
    for request in requests {
        request.await;
    }
}

/// Runs one node at [`PEAK_COMMIT_RATE`], with `checkpoint_rate` checkpoints and `read_rate` manifest
/// reads a second. Returns the dollars for a million commits, and the segments a second.
async fn measure_default_bill(checkpoint_rate: u32, read_rate: u32) -> (f64, f64) {
    const TENANT_COUNT: u32 = 50;
    let get_tenant = |index: u32| format!("tenant{}", index % TENANT_COUNT);
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    for index in 0..TENANT_COUNT {
        cluster.create_tenant(0, &get_tenant(index)).await;
    }
    let commits = send_at_rate(&cluster, PEAK_COMMIT_RATE, |cluster, index| async move {
        assert_eq!(cluster.commit_row(0, &get_tenant(index), &index.to_string()).await.status, 200);
    });
    let checkpoints = send_at_rate(&cluster, checkpoint_rate, |cluster, index| async move {
        let (tenant, operation) = (get_tenant(index), TenantOperation::Checkpoint);
        assert_eq!(cluster.call_operation(0, &tenant, operation).await.status, 200);
    });
    let reads = send_at_rate(&cluster, read_rate, |cluster, index| async move {
        // A listing reads the manifest of each named tenant.
        let names = vec![get_tenant(index).parse().unwrap()];
        let list = cluster.get_node(0).node.list_named_tenants(names).await.unwrap();
        assert_eq!(list.tenants.len(), 1);
    });
    let measurement = async {
        let read_totals =
            || [read_dollars(&cluster, 0), cluster.get_metrics(0).log.segment_count as f64];
        sleep_seconds(WARM_UP_SECONDS.into()).await;
        let start = read_totals();
        sleep_seconds(MEASURED_SECONDS.into()).await;
        let end = read_totals();
        let [dollar_rate, segment_rate] =
            [0, 1].map(|index| (end[index] - start[index]) / f64::from(MEASURED_SECONDS));
        (dollar_rate * 1e6 / f64::from(PEAK_COMMIT_RATE), segment_rate)
    };
    let (dollars, segment_rate) = tokio::join!(commits, checkpoints, reads, measurement).3;
    println!("${dollars:.4} a million commits, {segment_rate} segments a second");
    (dollars, segment_rate)
}

#[lantern_virtual_time::test]
async fn log_spends_the_unused_allowance_within_the_default_bill() {
    let (dollars, _) = measure_default_bill(0, 0).await;
    assert!((0.175..=0.19).contains(&dollars), "{dollars}");
}

#[lantern_virtual_time::test]
async fn checkpoints_and_reads_above_the_allowance_do_not_raise_the_default_bill() {
    let (dollars, _) = measure_default_bill(3, 40).await;
    assert!((0.175..=0.19).contains(&dollars), "{dollars}");
}

#[lantern_virtual_time::test]
async fn many_reads_leave_the_log_most_of_its_request_rate() {
    let (dollars, segment_rate) = measure_default_bill(0, 500).await;
    assert!(dollars > 0.22 && segment_rate > 40.0, "{dollars}, {segment_rate}");
}

#[lantern_virtual_time::test]
async fn budget_bounds_the_bill_and_is_shared_by_load() {
    let options = NodeOptions { request_budget: Some(1.2), ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(3, options).await;
    let mut tenants = [const { String::new() }; 3];
    for name in (0..20).map(|index| format!("tenant{index}")) {
        let owner = cluster.create_tenant(0, &name).await;
        tenants[owner] = name;
    }
    let commit_at_rate = async |node: usize, rate: u32| {
        let commit_row = async |index: u32| {
            sleep(Duration::from_secs(1) * index / rate).await;
            let start_time = Instant::now();
            assert_eq!(
                cluster.commit_row(node, &tenants[node], &index.to_string()).await.status,
                200
            );
            start_time.elapsed()
        };
        join_all((0..60 * rate).map(commit_row)).await
    };
    let read_dollars = |node: usize| read_dollars(&cluster, node);
    let measure_hourly_bills = async {
        sleep_seconds(10).await;
        let start_dollars = [0, 1, 2].map(read_dollars);
        sleep_seconds(50).await;
        [0, 1, 2].map(|node| (read_dollars(node) - start_dollars[node]) * 72.0)
    };
    let traffic =
        join_all([(0, 120), (1, 30), (2, 30)].map(|(node, rate)| commit_at_rate(node, rate)));
    let (latencies, bills) = tokio::join!(traffic, measure_hourly_bills);
    assert!((1.0..=1.2).contains(&bills.iter().sum::<f64>()), "{bills:?}");
    assert!((1.7..2.3).contains(&(bills[0] / bills[1])), "{bills:?}");
    let mut latencies = latencies.concat();
    latencies.sort();
    assert!(latencies[latencies.len() * 99 / 100] < Duration::from_millis(250));
}
