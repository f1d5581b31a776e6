//! One tenant wants more CPU time than its node has. Each poll takes 1 ms on one of two cores.

mod checkpoint_lag;
mod refusals;
mod relief;
mod scarce_reads;
mod stalled_reads;
mod surge;

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{self, Commit, Query};
use lantern_bucket::FaultProfile;
use lantern_node::Layout;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};

use crate::harness::{Reply, TestCluster, create_commit, create_options};

const LOAD_DURATION: Duration = Duration::from_secs(12);

/// The first burst has drained after this time.
const TRANSIENT_DURATION: Duration = Duration::from_secs(4);

struct Sample {
    start_time: Duration,
    latency: Duration,
    reply: Reply,
}

async fn start_cluster(node_count: usize) -> TestCluster {
    let cluster = TestCluster::start(node_count, create_options(Layout::Shared)).await;
    for tenant in ["busy", "quiet"] {
        cluster.create_tenant(0, tenant).await;
        let ids: Vec<_> = (0..50).map(|index| format!("row{index}")).collect();
        join_all(ids.iter().map(|id| cluster.commit_row(0, tenant, id))).await;
    }
    for index in 0..node_count {
        cluster.get_node(index).process.set_poll_time(Duration::from_millis(1));
    }
    cluster
}

/// Each returned row takes one poll.
fn create_scan(limit: usize) -> Value {
    json!({"min_position": 0, "queries": [{"type": "scan", "limit": limit}]})
}

async fn measure_request(
    cluster: &TestCluster,
    node: usize,
    tenant: &str,
    operation: TenantOperation,
    body: Value,
) -> (Reply, Duration) {
    let start_time = Instant::now();
    (cluster.send_request(node, tenant, operation, &body).await.unwrap(), start_time.elapsed())
}

/// Sends a request every `interval` for [`LOAD_DURATION`], without waiting for the replies.
async fn offer_load(
    cluster: &TestCluster,
    (tenant, operation): (&str, TenantOperation),
    interval: Duration,
    create_body: impl Fn(u32) -> Value,
) -> Vec<Sample> {
    let send_request = async |index| {
        let start_time = interval * index;
        sleep(start_time).await;
        let (reply, latency) =
            measure_request(cluster, 0, tenant, operation.clone(), create_body(index)).await;
        Sample { start_time, latency, reply }
    };
    join_all((0..LOAD_DURATION.div_duration_f64(interval) as u32).map(send_request)).await
}

fn assert_served(samples: &[Sample], max_latency_ms: u128) {
    for Sample { start_time, latency, reply } in samples {
        assert_eq!(reply.status, 200, "{reply:?}");
        // The first reads wait for the read lease.
        assert!(start_time.as_secs() == 0 || latency.as_millis() <= max_latency_ms, "{latency:?}");
    }
}

/// Checks the steady state of a load of twice the capacity.
fn assert_half_refused(samples: &[Sample]) {
    let (served, refused): (Vec<_>, Vec<_>) = (samples.iter())
        .filter(|sample| sample.start_time > TRANSIENT_DURATION)
        .partition(|sample| sample.reply.status == 200);
    let served_percent = 100 * served.len() / (served.len() + refused.len());
    assert!((40..=60).contains(&served_percent), "{served_percent}");
    assert!(served.iter().all(|sample| sample.latency < Duration::from_secs(1)));
    for Sample { latency, reply, .. } in refused {
        assert_eq!((reply.status, &reply.body["error"]["outcome"]), (429, &json!("refused")));
        assert_eq!(*latency, Duration::ZERO);
    }
}

/// Runs `overload` beside point reads of its tenant, and queries and commits of a neighbour.
async fn check_isolation(cluster: &TestCluster, overload: impl Future<Output = Vec<Sample>>) {
    let interval = Duration::from_millis(97);
    let point_read = json!({"min_position": 0, "queries": [{"type": "get", "ids": ["row0"]}]});
    let create_patch = |index: u32| {
        let patch = json!({"op": "patch", "id": "row0", "set": {"index": index}});
        json!({"request_id": index.to_string(), "operations": [patch]})
    };
    let (overload, point_reads, queries, commits) = tokio::join!(
        biased;
        overload,
        offer_load(cluster, ("busy", Query), interval, |_| point_read.clone()),
        offer_load(cluster, ("quiet", Query), interval, |_| create_scan(4)),
        offer_load(cluster, ("quiet", Commit), interval, create_patch),
    );
    assert_half_refused(&overload);
    assert_served(&point_reads, 20);
    assert_served(&queries, 50);
    // The slowest PUTs of the simulated bucket decide this bound.
    assert_served(&commits, 500);
}

#[lantern_virtual_time::test]
async fn excess_queries_are_refused_at_once_and_delay_no_other_request() {
    let cluster = start_cluster(1).await;
    measure_request(&cluster, 0, "busy", Query, create_scan(1)).await;
    let (_, cpu_time) = measure_request(&cluster, 0, "busy", Query, create_scan(50)).await;
    assert!(cpu_time >= Duration::from_millis(50), "{cpu_time:?}");
    let overload = offer_load(&cluster, ("busy", Query), cpu_time / 4, |_| create_scan(50));
    check_isolation(&cluster, overload).await;
}

#[lantern_virtual_time::test]
async fn excess_commits_are_refused_at_once_and_delay_no_other_request() {
    const OPERATION_COUNT: usize = 100;
    let cluster = start_cluster(1).await;
    let operations = vec![json!({"op": "delete", "id": "absent"}); OPERATION_COUNT];
    let create_body =
        |index: u32| json!({"request_id": index.to_string(), "operations": operations});
    let cpu_time = Duration::from_millis(OPERATION_COUNT as u64);
    check_isolation(&cluster, offer_load(&cluster, ("busy", Commit), cpu_time / 4, create_body))
        .await;
}

#[lantern_virtual_time::test]
async fn timeout_covers_queueing_and_routing_and_names_the_callers_value() {
    let cluster = start_cluster(3).await;
    let owner =
        cluster.send_request(0, "busy", Commit, &create_commit("1")).await.unwrap().owner.unwrap();
    let check_timeout = async |node| {
        let mut query = create_scan(1);
        query["timeout_ms"] = 77.into();
        let (reply, latency) = measure_request(&cluster, node, "busy", Query, query).await;
        let message = "the query exceeded its timeout_ms of 77";
        let expected = json!({"code": "timeout", "message": message, "outcome": "refused", "retryable": false});
        assert_eq!((&reply.body["error"], latency), (&expected, Duration::from_millis(77)));
    };
    let burst = (0..50).map(|_| measure_request(&cluster, owner, "busy", Query, create_scan(50)));
    let forwarder = (owner + 1) % 3;
    tokio::join!(biased; join_all(burst), async {
        sleep(Duration::from_millis(1)).await;
        check_timeout(owner).await;
        check_timeout(forwarder).await;
    });
    cluster.get_node(owner).process.pause();
    check_timeout(forwarder).await;
}

#[lantern_virtual_time::test]
async fn timeout_of_a_large_query_covers_the_wait_for_a_takeover() {
    let cluster = TestCluster::start(3, create_options(Layout::Shared)).await;
    let owner = cluster.create_tenant(0, "lab").await;
    cluster.get_node(owner).process.pause();
    let ids = Vec::from_iter((0..2000).map(|index| format!("{index:036}")));
    let query = json!({"queries": [{"type": "get", "ids": ids}], "timeout_ms": 300});
    let (reply, latency) = measure_request(&cluster, (owner + 1) % 3, "lab", Query, query).await;
    assert_eq!((reply.status, latency), (504, Duration::from_millis(300)), "{reply:?}");
}

/// The busy tenant's queries need 2,000 GETs within a second, and the bucket allows 200 a second.
/// Returns how many of them were served, and how many timed out.
async fn run_cold_queries(arrival_interval: Duration) -> [usize; 2] {
    const TIMEOUT: Duration = Duration::from_secs(5);
    let mut cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    for (tenant, row_count) in [("busy", 2000), ("cold", 5), ("cached", 5)] {
        cluster.create_tenant(0, tenant).await;
        let create_upsert = |index| {
            // Runs compress hexadecimal digits to a half.
            let padding: String =
                (0..1000).map(|_| format!("{:032x}", cluster.runtime.random_u128())).collect();
            json!({"op": "upsert", "id": format!("{index:04}"), "fields": {"padding": padding}})
        };
        let operations = Vec::from_iter((0..row_count).map(create_upsert));
        for (index, batch) in operations.chunks(500).enumerate() {
            let commit = json!({"request_id": format!("rows{index}"), "operations": batch});
            assert_eq!(measure_request(&cluster, 0, tenant, Commit, commit).await.0.status, 200);
        }
        cluster.call_operation(0, tenant, TenantOperation::Compact).await;
    }
    cluster.drain_and_stop_node(0).await;
    // The busy tenant does not fit the cache, so warming cannot end its misses.
    cluster.options.memory_limit = 100 << 20;
    cluster.start_nodes([0]).await;
    let get_rows = async |tenant, index: usize| {
        let ids =
            Vec::from_iter((0..5).map(|part| format!("{:04}", 400 * part + index * 37 % 400)));
        let query = json!({"type": "get", "ids": ids, "select": ["body"]});
        let body = json!({"timeout_ms": TIMEOUT.as_millis() as u64, "min_position": 0, "queries": [query]});
        measure_request(&cluster, 0, tenant, Query, body).await
    };
    get_rows("cached", 0).await;
    get_rows("busy", 0).await;
    cluster
        .store
        .set_profile(FaultProfile { max_reads_per_second: 200.0, ..FaultProfile::STANDARD });
    let (busy_results, [cached_result, cold_result]) = tokio::join!(
        biased;
        join_all((0..400).map(async |index| {
            sleep(arrival_interval * index as u32).await;
            get_rows("busy", index).await
        })),
        async {
            sleep(Duration::from_secs(2)).await;
            [get_rows("cached", 0).await, get_rows("cold", 0).await]
        },
    );
    assert_eq!((cached_result.0.status, cached_result.1), (200, Duration::ZERO));
    assert!(cold_result.0.status == 200 && cold_result.1.as_millis() < 1000, "{cold_result:?}");
    assert!(
        busy_results
            .iter()
            .all(|(reply, latency)| [200, 429, 504].contains(&reply.status) && *latency <= TIMEOUT)
    );
    [200, 504].map(|status| busy_results.iter().filter(|(reply, _)| reply.status == status).count())
}

#[lantern_virtual_time::test]
async fn cold_queries_finish_in_order_and_delay_no_other_tenant() {
    // The rate allows 200 of them within the timeout. With equal shares of it, none would finish.
    let [served_count, _] = run_cold_queries(Duration::from_millis(2)).await;
    assert!((160..300).contains(&served_count), "{served_count}");
}

#[lantern_virtual_time::test]
async fn excess_cold_queries_are_refused_instead_of_timing_out() {
    let [_, timeout_count] = run_cold_queries(Duration::from_millis(2)).await;
    assert_eq!(timeout_count, 0, "admitted queries time out");
}

#[lantern_virtual_time::test]
async fn simultaneous_cold_queries_share_their_gets_and_delay_no_other_tenant() {
    let [served_count, timeout_count] = run_cold_queries(Duration::ZERO).await;
    assert!(served_count >= 300 && timeout_count == 0, "{served_count}, {timeout_count}");
}
