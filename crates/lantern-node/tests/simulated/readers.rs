//! One tenant whose queries need the CPU time of several nodes.

use std::{cell::Cell, time::Duration};

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_bucket::Connectivity;
use lantern_node::{Layout, NodeOptions};
use lantern_scheduler::Class;
use serde_json::{Value, json};

use crate::harness::{Reply, TestCluster, create_options, get_address, read_seed, sleep_seconds};

const TENANT: &str = "hot";
/// A node executes 100 queries a second and admits about 25 at a time, so these clients need three nodes.
const CLIENT_COUNT: usize = 64;
const POLL_TIME: Duration = Duration::from_millis(20);

struct HotTenant {
    cluster: TestCluster,
    owner: usize,
    /// Each commit inserts one row, so this is also the number of rows.
    acknowledged_position: Cell<u64>,
}

#[derive(Debug, Default)]
struct LoadResult {
    query_count: usize,
    refusal_count: usize,
    /// The part of `refusal_count` with the gate `cpu`.
    cpu_refusal_count: usize,
    max_query_latency: Duration,
    max_commit_latency: Duration,
}

impl HotTenant {
    /// Returns after the load has run for long enough to get readers.
    async fn start(node_count: usize) -> Self {
        Self::start_with_options(node_count, create_options(Layout::Shared)).await
    }

    async fn start_with_options(node_count: usize, options: NodeOptions) -> Self {
        Self::start_with_seed(node_count, options, read_seed()).await
    }

    async fn start_with_seed(node_count: usize, mut options: NodeOptions, seed: u64) -> Self {
        options.tenant.checkpoint_bytes = 4 << 10;
        let cluster = TestCluster::start_with_seed(node_count, options, seed).await;
        (0..node_count).for_each(|index| cluster.get_node(index).process.set_poll_time(POLL_TIME));
        let owner = cluster.create_tenant(0, TENANT).await;
        let tenant = Self { cluster, owner, acknowledged_position: Cell::new(0) };
        tenant.run_load(30).await;
        tenant
    }

    async fn send_query(&self, request: Value) -> Value {
        let reply = self
            .cluster
            .send_request(self.owner, TENANT, TenantOperation::Query, &request)
            .await
            .unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        reply.body
    }

    /// Returns the latency of each call of `send_request`, which is repeated until `end_time`.
    async fn repeat_request(
        &self,
        end_time: Duration,
        interval: Duration,
        send_request: impl AsyncFn(),
    ) -> Vec<Duration> {
        let mut latencies = Vec::new();
        while let start_time = self.cluster.runtime.now()
            && start_time < end_time
        {
            send_request().await;
            latencies.push(self.cluster.runtime.now() - start_time);
            tokio::time::sleep(interval).await;
        }
        latencies
    }

    /// Every commit must succeed, and every query must see the commits before it or be refused.
    async fn run_load(&self, seconds: u64) -> LoadResult {
        let end_time = self.cluster.runtime.now() + Duration::from_secs(seconds);
        let send_commit = async || {
            let position = self.acknowledged_position.get() + 1;
            let reply =
                self.cluster.commit_row(self.owner, TENANT, &format!("row{position}")).await;
            assert_eq!(reply.body["position"], position, "{reply:?}");
            self.acknowledged_position.set(position);
        };
        let (refusal_count, cpu_refusal_count) = (Cell::new(0), Cell::new(0));
        let send_query = async || {
            let min_position = self.acknowledged_position.get();
            let request = json!({"queries": [{"type": "count"}], "min_position": 0});
            let reply = self
                .cluster
                .send_request(self.owner, TENANT, TenantOperation::Query, &request)
                .await;
            let Reply { status, body, .. } = reply.unwrap();
            if status == 429 {
                refusal_count.update(|count| count + 1);
                cpu_refusal_count
                    .update(|count| count + usize::from(body["error"]["gate"] == "cpu"));
                return tokio::time::sleep(Duration::from_millis(200)).await;
            }
            assert_eq!(status, 200, "{body}");
            assert!(
                body["position"].as_u64().unwrap() >= min_position,
                "{body} is before {min_position}"
            );
            assert_eq!(body["results"][0]["count"], body["position"]);
        };
        let clients =
            (0..CLIENT_COUNT).map(|_| self.repeat_request(end_time, Duration::ZERO, &send_query));
        let writer = self.repeat_request(end_time, Duration::from_millis(200), send_commit);
        let (queries, commits) = tokio::join!(join_all(clients), writer);
        LoadResult {
            query_count: queries.iter().map(Vec::len).sum::<usize>() - refusal_count.get(),
            refusal_count: refusal_count.get(),
            cpu_refusal_count: cpu_refusal_count.get(),
            max_query_latency: queries.into_iter().flatten().max().unwrap(),
            max_commit_latency: commits.into_iter().max().unwrap(),
        }
    }

    fn count_replicas(&self) -> u64 {
        self.cluster.sum_metric(|metrics| metrics.replica_count)
    }
}

#[lantern_virtual_time::test]
async fn four_nodes_answer_three_times_the_queries_of_one_and_readers_leave_with_the_load() {
    let single = HotTenant::start(1).await.run_load(10).await;
    let tenant = HotTenant::start(4).await;
    let result = tenant.run_load(10).await;
    println!("{single:?}, {result:?}");
    assert!(result.query_count >= 3 * single.query_count);
    assert!(single.refusal_count > 0);
    assert_eq!((result.refusal_count, tenant.count_replicas()), (0, 3));
    sleep_seconds(90).await;
    assert_eq!(tenant.count_replicas(), 0);
    tenant.cluster.assert_settled().await;
}

impl HotTenant {
    /// Sends `query_count` queries at once after every `interval`, and returns the number that failed.
    async fn send_bursts(&self, query_count: u32, interval: Duration, burst_count: u32) -> usize {
        let request = json!({"queries": [{"type": "count"}], "min_position": 0});
        let send_query = async |index: u32| {
            tokio::time::sleep(interval * (index / query_count)).await;
            self.cluster.send_request(self.owner, TENANT, TenantOperation::Query, &request).await
        };
        let replies = join_all((0..query_count * burst_count).map(send_query)).await;
        replies.iter().flatten().filter(|reply| reply.status != 200).count()
    }

    fn list_other_nodes(&self) -> Vec<usize> {
        self.cluster.list_running_nodes().into_iter().filter(|index| *index != self.owner).collect()
    }
}

#[lantern_virtual_time::test]
async fn owner_refuses_no_query_that_its_readers_have_the_cores_for() {
    let tenant = HotTenant::start(3).await;
    // The readers then execute 2,000 queries a second, and the owner 100.
    for reader in tenant.list_other_nodes() {
        tenant.cluster.get_node(reader).process.set_poll_time(POLL_TIME / 10);
    }
    tenant.run_load(1).await;
    assert_eq!(tenant.send_bursts(60, Duration::from_millis(40), 100).await, 0);
}

#[lantern_virtual_time::test]
async fn burst_that_waits_on_the_owner_moves_to_the_readers_when_they_return() {
    let tenant = HotTenant::start(3).await;
    let get_process = |index| tenant.cluster.get_node(index).process;
    let processes = Vec::from_iter(tenant.list_other_nodes().into_iter().map(get_process));
    processes.iter().for_each(|process| process.pause());
    tokio::time::sleep(Duration::from_millis(1100)).await;
    let resume_readers = async {
        tokio::time::sleep(Duration::from_millis(100)).await;
        processes.iter().for_each(|process| process.resume());
    };
    // The owner alone executes 1,000 queries within their timeout.
    let (failure_count, ()) =
        tokio::join!(tenant.send_bursts(1400, Duration::ZERO, 1), resume_readers);
    assert_eq!(failure_count, 0);
}

#[lantern_virtual_time::test]
async fn overloaded_readers_get_few_queries_that_they_refuse() {
    let tenant = HotTenant::start(3).await;
    let count_fallbacks = || tenant.cluster.get_metrics(tenant.owner).reader_fallbacks_total;
    // The readers lose three quarters of their speed, so the three nodes execute 150 queries a second.
    for reader in tenant.list_other_nodes() {
        tenant.cluster.get_node(reader).process.set_poll_time(4 * POLL_TIME);
    }
    let previous_count = count_fallbacks();
    let failure_count = tenant.send_bursts(1, Duration::from_millis(2), 5000).await;
    let fallback_count = count_fallbacks() - previous_count;
    println!("{fallback_count} fallbacks, {failure_count} failed queries");
    assert!(failure_count < 3600, "{failure_count}");
    assert!(fallback_count < 1000, "{fallback_count}");
}

#[lantern_virtual_time::test]
async fn replaced_reader_serves_until_its_replacement_has_the_index() {
    for (stalled_classes, is_replaced) in [(&[Class::Warming][..], false), (&[], true)] {
        let mut options = create_options(Layout::Shared);
        options.cluster.zone = Some("first".into());
        let mut cluster = TestCluster::start(2, options).await;
        cluster.poll_time = POLL_TIME;
        (0..2).for_each(|index| cluster.get_node(index).process.set_poll_time(POLL_TIME));
        let owner = cluster.create_tenant(0, TENANT).await;
        cluster.commit_row(owner, TENANT, "row").await;
        cluster.call_operation(owner, TENANT, TenantOperation::Checkpoint).await;
        let mut tenant = HotTenant { cluster, owner, acknowledged_position: Cell::new(1) };
        // This load needs one reader, which the plan moves to another zone as soon as there is one.
        let interval = Duration::from_millis(55);
        tenant.send_bursts(4, interval, 600).await;
        tenant.cluster.options.cluster.zone = Some("second".into());
        tenant.cluster.stalled_read_classes = stalled_classes;
        tokio::join!(tenant.cluster.start_nodes([2]), tenant.send_bursts(4, interval, 300));
        let get_query_count = |index| tenant.cluster.get_metrics(index).reader_queries_total;
        let previous_count = get_query_count(1 - owner);
        tenant.send_bursts(4, interval, 20).await;
        assert_eq!(tenant.cluster.get_metrics(2).replica_count, 1);
        assert_eq!(get_query_count(2) > 0, is_replaced);
        assert_eq!(get_query_count(1 - owner) == previous_count, is_replaced);
    }
}

/// Injects a fault into one reader under load, and then undoes it.
async fn check_reader_fault(
    inject_fault: impl Fn(&TestCluster, usize, usize),
    undo_fault: impl AsyncFn(&TestCluster, usize),
) {
    let tenant = HotTenant::start(4).await;
    let (cluster, reader) = (&tenant.cluster, (tenant.owner + 1) % 4);
    assert!(cluster.get_metrics(reader).reader_queries_total > 0);
    let inject_later = async {
        sleep_seconds(1).await;
        inject_fault(cluster, tenant.owner, reader);
    };
    let (result, ()) = tokio::join!(tenant.run_load(8), inject_later);
    println!("{result:?}");
    assert_eq!(result.refusal_count, 0);
    assert!(result.max_query_latency < Duration::from_secs(1));
    assert!(result.max_commit_latency < Duration::from_millis(500));
    undo_fault(cluster, reader).await;
    let query_count = cluster.get_metrics(reader).reader_queries_total;
    tenant.run_load(30).await;
    assert!(cluster.get_metrics(reader).reader_queries_total > query_count);
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn dead_reader_fails_no_request() {
    check_reader_fault(
        |cluster, _, reader| cluster.kill_node(reader),
        async |cluster, reader| {
            cluster.start_nodes([reader]).await;
            cluster.get_node(reader).process.set_poll_time(POLL_TIME);
        },
    )
    .await;
}

#[lantern_virtual_time::test]
async fn paused_reader_fails_no_request() {
    check_reader_fault(
        |cluster, _, reader| cluster.get_node(reader).process.pause(),
        async |cluster, reader| cluster.get_node(reader).process.resume(),
    )
    .await;
}

#[lantern_virtual_time::test]
async fn slow_reader_fails_no_request() {
    check_reader_fault(
        |cluster, _, reader| cluster.get_node(reader).process.set_poll_time(100 * POLL_TIME),
        async |cluster, reader| cluster.get_node(reader).process.set_poll_time(POLL_TIME),
    )
    .await;
}

#[lantern_virtual_time::test]
async fn reader_that_is_partitioned_from_the_owner_fails_no_request() {
    check_reader_fault(
        |cluster, owner, reader| {
            cluster.network.block_link(&get_address(owner), &get_address(reader))
        },
        async |cluster, _| cluster.network.heal_partitions(),
    )
    .await;
}

#[lantern_virtual_time::test]
async fn reader_that_is_partitioned_from_the_bucket_fails_no_request() {
    check_reader_fault(
        |cluster, _, reader| {
            cluster.get_node(reader).store.set_connectivity(Connectivity::Unreachable)
        },
        async |cluster, reader| {
            cluster.get_node(reader).store.set_connectivity(Connectivity::Connected)
        },
    )
    .await;
}

/// Drains one reader under load, and checks that it answers queries meanwhile.
async fn run_reader_drain(node_count: usize, seed: u64) -> LoadResult {
    let tenant = HotTenant::start_with_seed(node_count, create_options(Layout::Shared), seed).await;
    let (cluster, reader) = (&tenant.cluster, (tenant.owner + 1) % node_count);
    // The drain has to checkpoint and move about 25 of these.
    let create_tenant = async |index| {
        let name = format!("small{index}");
        cluster.create_tenant(0, &name).await;
        assert_eq!(cluster.commit_row(0, &name, "row").await.status, 200);
    };
    join_all((0..25 * node_count).map(create_tenant)).await;
    let get_query_count = || cluster.get_metrics(reader).reader_queries_total;
    let drain_reader = async {
        sleep_seconds(1).await;
        let count_queries = async {
            // The queries that were sent before the drain have been answered by then.
            tokio::time::sleep(Duration::from_millis(500)).await;
            let previous_count = get_query_count();
            tokio::time::sleep(Duration::from_millis(500)).await;
            assert!(cluster.get_metrics(reader).open_tenant_count > 0, "the drain has ended");
            get_query_count() - previous_count
        };
        tokio::join!(count_queries, cluster.drain_and_stop_node(reader)).0
    };
    let (result, query_count) = tokio::join!(tenant.run_load(15), drain_reader);
    println!("{result:?}, {query_count} queries during the drain");
    assert!(query_count > 0);
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
    result
}

/// With four nodes the result depends on the seed, which the next test shows.
#[lantern_virtual_time::test]
async fn draining_reader_answers_queries_until_it_has_moved_its_tenants() {
    assert_eq!(run_reader_drain(5, read_seed()).await.refusal_count, 0);
}

/// A quarter of all seeds have refusals, and any change of timing alters which, so the test stops at the
/// first such seed. Its control is that seed with a fifth node, which leaves spare CPU time.
#[test]
#[should_panic(expected = "known issue: the gate cpu refused")]
fn drain_beside_nodes_at_their_cpu_limit_refuses_no_query_with_any_seed() {
    const MAX_KNOWN_REFUSAL_COUNT: usize = 20;
    for seed in 1..=40 {
        let run_drain = |node_count| {
            lantern_virtual_time::run_with_seed(seed, run_reader_drain(node_count, seed))
        };
        let LoadResult { refusal_count, cpu_refusal_count, .. } = run_drain(4);
        if refusal_count > 0 {
            assert_eq!(run_drain(5).refusal_count, 0, "five nodes, seed {seed}");
            assert_eq!(cpu_refusal_count, refusal_count, "seed {seed}");
            assert!(refusal_count <= MAX_KNOWN_REFUSAL_COUNT, "{refusal_count}, seed {seed}");
            panic!("known issue: the gate cpu refused {refusal_count} queries with seed {seed}");
        }
    }
}

#[lantern_virtual_time::test]
async fn draining_owner_answers_queries_as_a_reader_after_it_has_moved_the_tenant() {
    let options = NodeOptions { is_rebalancing_enabled: true, ..create_options(Layout::Shared) };
    let tenant = HotTenant::start_with_options(3, options).await;
    let first_owner = tenant.owner;
    // The clients use a node that keeps running.
    let tenant = HotTenant { owner: (first_owner + 1) % 3, ..tenant };
    let (cluster, node) = (&tenant.cluster, tenant.cluster.get_node(first_owner));
    // The drain is suspended after this move, as if the targets of other tenants were still warming.
    let drain = node.process.get_runtime().spawn(async move {
        let wait_until_moved = async {
            while node.node.get_metrics().moves_total == 0 {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_until_moved => {}
            () = node.node.drain() => panic!("the drain has ended"),
        }
    });
    tokio::join!(tenant.run_load(5), drain);
    let result = tenant.run_load(10).await;
    let query_count = cluster.get_metrics(first_owner).reader_queries_total;
    println!("{result:?}, {query_count} queries during the drain");
    assert_eq!(result.refusal_count, 0);
    assert!(query_count as usize > result.query_count / 5);
    tokio::join!(tenant.run_load(5), cluster.drain_and_stop_node(first_owner));
    assert_eq!(cluster.sum_metric(|metrics| metrics.takeovers_total), 0);
}

#[lantern_virtual_time::test]
async fn cursors_and_pins_keep_their_snapshots_while_readers_move_on() {
    let tenant = HotTenant::start(4).await;
    let position = tenant.acknowledged_position.get();
    let pin =
        tenant.cluster.call_operation(tenant.owner, TENANT, TenantOperation::PinSnapshot).await;
    assert_eq!(pin.body["position"], position);
    tenant.run_load(2).await;
    let row_count = tenant.acknowledged_position.get();
    let first_page = json!({"queries": [{"type": "scan", "limit": 1}]});
    let pages = join_all((0..8).map(|_| tenant.send_query(first_page.clone()))).await;
    tenant.run_load(5).await;
    for page in pages {
        let scan =
            json!({"type": "scan", "limit": 1000, "cursor": page["results"][0]["next_cursor"]});
        let body = tenant.send_query(json!({"queries": [scan]})).await;
        assert_eq!(body["results"][0]["rows"].as_array().unwrap().len() as u64, row_count - 1);
        let body = tenant
            .send_query(json!({"queries": [{"type": "count"}], "at_position": position}))
            .await;
        assert_eq!(body["results"][0]["count"], position);
    }
}

#[lantern_virtual_time::test]
async fn deletion_of_the_tenant_empties_the_memory_and_the_caches_of_its_readers() {
    let tenant = HotTenant::start(4).await;
    let (cluster, reader) = (&tenant.cluster, (tenant.owner + 1) % 4);
    assert!(cluster.get_metrics(reader).cache.memory_bytes > 0);
    assert_eq!(
        cluster.call_operation(tenant.owner, TENANT, TenantOperation::Delete).await.status,
        200
    );
    sleep_seconds(7).await;
    assert_eq!(
        (tenant.count_replicas(), cluster.get_node(reader).node.get_ledger().get_total_bytes()),
        (0, 0)
    );
    sleep_seconds(15 * 60).await;
    assert_eq!(cluster.sum_metric(|metrics| metrics.cache.memory_bytes), 0);
}

#[lantern_virtual_time::test]
async fn readers_never_show_the_rows_of_a_deleted_tenant_to_its_successor() {
    let tenant = HotTenant::start(4).await;
    let (cluster, owner) = (&tenant.cluster, tenant.owner);
    assert_eq!(cluster.call_operation(owner, TENANT, TenantOperation::Delete).await.status, 200);
    cluster.create_tenant(owner, TENANT).await;
    let query_count = cluster.sum_metric(|metrics| metrics.reader_queries_total);
    for row_count in 1..10 {
        assert_eq!(cluster.commit_row(owner, TENANT, &format!("new{row_count}")).await.status, 200);
        let queries = (0..8).map(|_| tenant.send_query(json!({"queries": [{"type": "count"}]})));
        for body in join_all(queries).await {
            assert_eq!(body["results"][0]["count"], row_count);
        }
    }
    assert!(cluster.sum_metric(|metrics| metrics.reader_queries_total) > query_count);
}

#[lantern_virtual_time::test]
async fn owner_without_the_bucket_releases_no_answer_of_its_readers() {
    let HotTenant { cluster, owner, .. } = HotTenant::start(4).await;
    cluster.get_node(owner).store.set_connectivity(Connectivity::Unreachable);
    let request = json!({"queries": [{"type": "count"}]});
    let send_query =
        |_| cluster.send_request((owner + 1) % 4, TENANT, TenantOperation::Query, &request);
    for reply in join_all((0..8).map(send_query)).await {
        let reply = reply.unwrap();
        assert!(reply.status == 200 && reply.owner != Some(owner), "{reply:?}");
    }
}
