//! A request budget bounds the bill of the whole cluster.

use std::time::Duration;

use futures::future::join_all;
use lantern_node::{Layout, NodeOptions};
use tokio::time::{Instant, sleep};

use crate::harness::{TestCluster, create_options, sleep_seconds};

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
    let read_dollars = |node: usize| {
        let requests = cluster.get_metrics(node).bucket.requests;
        5e-6 * (requests.put + requests.list) as f64 + 4e-7 * (requests.get + requests.head) as f64
    };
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
