//! Requests that do not reach a tenant although a node could serve it. Each test is expected to fail.

use futures::future::join_all;
use lantern_api::TenantOperation::Describe;
use lantern_node::Layout;

use crate::harness::*;

const TENANT: &str = "library";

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
