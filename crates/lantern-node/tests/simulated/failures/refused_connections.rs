//! An owner answers probes on its open connections, and accepts no new one.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use lantern_cluster::{PeerTransport, TransportError, select_connection};
use lantern_node::Layout;

use crate::harness::{TestCluster, create_options, get_address};

/// Has an open connection for the probes to node 0, and cannot open another one to it.
struct ProbeOnlyTransport(Arc<dyn PeerTransport>);

#[async_trait]
impl PeerTransport for ProbeOnlyTransport {
    async fn send(&self, address: &str, message: Bytes) -> Result<Bytes, TransportError> {
        if address == get_address(0) && select_connection(&message) != 0 {
            return Err(TransportError::NotSent(format!("{address} refused the connection")));
        }
        self.0.send(address, message).await
    }
}

#[lantern_virtual_time::test]
async fn commit_is_relayed_to_a_healthy_owner_that_accepts_no_new_connection() {
    let mut cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, "lab").await;
    cluster.start_nodes([1]).await;
    cluster.wrap_transport = |transport| Arc::new(ProbeOnlyTransport(transport));
    cluster.start_nodes([2]).await;
    let reply = cluster.commit_row(1, "lab", "first").await;
    assert_eq!((reply.status, reply.owner), (200, Some(0)), "{reply:?}");
    let reply = cluster.commit_row(2, "lab", "second").await;
    assert_eq!((reply.status, reply.owner), (200, Some(0)), "{reply:?}");
}
