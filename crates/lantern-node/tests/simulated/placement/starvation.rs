//! Nodes that are starved or answer late keep their roles and tenants.

use std::{sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use lantern_cluster::{PeerTransport, TransportError};
use lantern_node::{Layout, NodeOptions};
use tokio::time::sleep;

use crate::{
    harness::{TestCluster, create_options, get_address, sleep_seconds},
    traffic::Traffic,
};

fn create_rebalancing_options() -> NodeOptions {
    NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) }
}

#[lantern_virtual_time::test]
async fn node_with_late_io_threads_and_spare_cores_keeps_its_tenants() {
    let cluster = TestCluster::start(3, create_rebalancing_options()).await;
    (0..3)
        .for_each(|index| cluster.get_node(index).process.set_poll_time(Duration::from_millis(2)));
    let traffic = Traffic::start(&cluster, 600).await;
    sleep_seconds(25).await;
    let move_count = cluster.sum_metric(|metrics| metrics.moves_total);
    cluster.get_node(1).process.set_backlogged_io_thread_count(1);
    sleep_seconds(20).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.moves_total), move_count);
    traffic.finish().await.assert_no_errors(1.5);
}

/// Delays every load report of node 2 beyond the time that the planning node waits for it.
struct LateReportTransport(Arc<dyn PeerTransport>);

#[async_trait]
impl PeerTransport for LateReportTransport {
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        if address == get_address(2) && message.ends_with(b"GetLoad") {
            sleep(Duration::from_millis(1500)).await;
        }
        self.0.send(address, message).await
    }
}

#[lantern_virtual_time::test]
async fn node_whose_reports_are_late_gets_its_share_of_the_tenants() {
    let mut cluster = TestCluster::start(0, create_rebalancing_options()).await;
    cluster.wrap_transport = |transport| Arc::new(LateReportTransport(transport));
    cluster.start_nodes(0..2).await;
    let traffic = Traffic::start(&cluster, 90).await;
    cluster.start_nodes([2]).await;
    sleep_seconds(60).await;
    let tenant_count = cluster.get_metrics(2).open_tenant_count;
    assert!(tenant_count >= 20, "node 2 has {tenant_count} tenants");
    traffic.finish().await.assert_no_errors(1.5);
}
