//! A node whose checkpoints compete with a backlog of queries for its two cores.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{Commit, Query};
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::sleep;

use crate::harness::{TestCluster, create_options};

const TENANTS: [&str; 4] = ["first", "second", "third", "fourth"];

async fn start_cluster() -> TestCluster {
    let mut options = create_options(Layout::Shared);
    options.tenant.checkpoint_bytes = 64 << 10;
    options.tenant.max_memtable_bytes = 512 << 10;
    let cluster = TestCluster::start(1, options).await;
    for tenant in TENANTS {
        cluster.create_tenant(0, tenant).await;
    }
    cluster
}

fn create_commit(index: u32) -> Value {
    let fields = json!({"body": "sealed log ".repeat(100)});
    let upsert = json!({"op": "upsert", "id": (index % 800).to_string(), "fields": fields});
    json!({"request_id": index.to_string(), "operations": [upsert]})
}

/// Sends `rate` commits or scans a second for a minute. Returns the fraction that was refused.
async fn offer_load(cluster: &TestCluster, tenants: &[&str], is_commit: bool, rate: u32) -> f64 {
    let send_request = async |index: u32| {
        sleep(Duration::from_secs(index.into()) / rate).await;
        let (operation, body) = match is_commit {
            true => (Commit, create_commit(index)),
            false => {
                (Query, json!({"min_position": 0, "queries": [{"type": "scan", "limit": 50}]}))
            }
        };
        let tenant = tenants[index as usize % tenants.len()];
        let reply = cluster.send_request(0, tenant, operation, &body).await.unwrap();
        assert!([200, 429].contains(&reply.status), "{reply:?}");
        reply.status
    };
    let statuses = join_all((0..60 * rate).map(send_request)).await;
    statuses.iter().filter(|status| **status == 429).count() as f64 / statuses.len() as f64
}

#[lantern_virtual_time::test]
async fn backlog_of_queries_causes_no_refused_commit() {
    let cluster = start_cluster().await;
    // The checkpoints need over half of the CPU time, which is more than their fair share.
    cluster.get_node(0).process.set_poll_time(Duration::from_millis(2));
    let (commit_refusals, query_refusals) = tokio::join!(biased; offer_load(&cluster, &TENANTS, true, 300), offer_load(&cluster, &TENANTS, false, 40));
    assert_eq!(commit_refusals, 0.0);
    assert!((0.3..0.8).contains(&query_refusals), "{query_refusals}");
}

/// Offers more commits to `writers` than the node can checkpoint, beside `query_rate` scans a second of
/// `readers`. Returns the fraction of those that was refused.
async fn offer_excess_commits(writers: &[&str], readers: &[&str], query_rate: u32) -> f64 {
    let cluster = start_cluster().await;
    cluster.get_node(0).process.set_poll_time(Duration::from_millis(2));
    let (commit_refusals, query_refusals) = tokio::join!(biased; offer_load(&cluster, writers, true, 600), offer_load(&cluster, readers, false, query_rate));
    assert!(commit_refusals > 0.1, "{commit_refusals}");
    query_refusals
}

/// A scan takes 0.1 s of CPU time, so a quarter of the two cores executes five a second.
#[lantern_virtual_time::test]
async fn node_that_refuses_commits_for_lack_of_cpu_time_gives_queries_a_quarter_of_it() {
    assert_eq!(offer_excess_commits(&TENANTS, &TENANTS, 4).await, 0.0);
    let query_refusals = offer_excess_commits(&TENANTS, &TENANTS, 20).await;
    assert!((0.65..0.78).contains(&query_refusals), "{query_refusals}");
}

#[lantern_virtual_time::test]
async fn excess_commits_of_one_tenant_refuse_no_query_of_another() {
    assert_eq!(offer_excess_commits(&TENANTS[..1], &TENANTS[1..], 5).await, 0.0);
}

#[lantern_virtual_time::test]
async fn small_commit_beyond_the_limit_is_refused_before_it_is_parsed() {
    let cluster = start_cluster().await;
    // No checkpoint finishes within the test.
    cluster.get_node(0).process.set_poll_time(Duration::from_millis(200));
    let send_commit =
        async |body| cluster.send_request(0, TENANTS[0], Commit, &body).await.unwrap();
    assert_eq!(send_commit(json!({"operations": 1})).await.status, 400);
    let replies = join_all((0..600).map(|index| send_commit(create_commit(index)))).await;
    assert!(replies.iter().any(|reply| reply.status == 429));
    let reply = send_commit(json!({"operations": 1})).await;
    assert_eq!(
        (reply.status, &reply.body["error"]["gate"]),
        (429, &json!("checkpoints")),
        "{reply:?}"
    );
}
