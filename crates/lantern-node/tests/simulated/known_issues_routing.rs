//! Requests that do not reach a tenant although a node could serve it. Each test is expected to fail.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use lantern_api::TenantOperation::Describe;
use lantern_cluster::{PeerTransport, TransportError, select_connection};
use lantern_node::Layout;

use crate::harness::*;

const TENANT: &str = "library";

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
#[should_panic(expected = "known issue: no relay to a healthy owner")]
async fn commit_is_relayed_to_a_healthy_owner_that_accepts_no_new_connection() {
    let mut cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, TENANT).await;
    cluster.start_nodes([1]).await;
    cluster.wrap_transport = |transport| Arc::new(ProbeOnlyTransport(transport));
    cluster.start_nodes([2]).await;
    let reply = cluster.commit_row(1, TENANT, "first").await;
    assert_eq!((reply.status, reply.owner), (200, Some(0)), "{reply:?}");
    let reply = cluster.commit_row(2, TENANT, "second").await;
    let is_refused = reply.body["error"]["message"].to_string().contains("refused the connection");
    assert!(!is_refused, "known issue: no relay to a healthy owner");
    assert_eq!(reply.status, 200, "{reply:?}");
}

/// The tenant has no commit, so it is in no tail, and node 1 has no route to it.
#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: the lookup of a takeover is refused")]
async fn takeover_of_an_idle_tenant_is_admitted_while_the_lookup_queue_is_full() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    cluster.create_tenant(0, TENANT).await;
    cluster.start_nodes([1]).await;
    cluster.kill_node(0);
    sleep_seconds(5).await;
    let names = (0..5000).map(|index| format!("absent{index}")).chain([TENANT.to_owned()]);
    let describe_tenant = async |name: String| cluster.call_operation(1, &name, Describe).await;
    let reply = join_all(names.map(describe_tenant)).await.pop().unwrap();
    let is_refused = reply.body["error"]["message"].to_string().contains("waiting to be opened");
    assert!(!is_refused, "known issue: the lookup of a takeover is refused");
    assert_eq!(reply.status, 200, "{reply:?}");
}
