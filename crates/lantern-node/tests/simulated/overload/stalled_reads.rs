//! Priority inheritance: while no read of a query, of warming or of a merge is ever sent, a takeover
//! and every kind of write must still finish.
//!
//! Queries arrive first, so they start the downloads and take the locks and cells that writes need too.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::{self, *};
use lantern_node::Layout;
use lantern_scheduler::Class;
use lantern_threshold::{Shrinking, ShrunkThresholds};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use crate::harness::{Reply, TestCluster, create_options, sleep_seconds};

const TENANT: &str = "lab";
const ROW_COUNT: usize = 300;

/// The promised bound on the time for which a failure delays commits.
const MAX_DELAY: Duration = Duration::from_secs(10);

const OPTIONAL_CLASSES: &[Class] = &[Class::Query, Class::Warming, Class::Merge];

/// After a failure, a node also defers the reads of checkpoints. No request that writes may wait for that.
const DEFERRABLE_CLASSES: &[Class] =
    &[Class::Query, Class::Checkpoint, Class::Warming, Class::Merge];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Scenario {
    /// The replay of the log's tail holds the view lock.
    Tail,
    /// Without a tail, the queries get as far as the dead marks and the edge tables.
    NoTail,
    /// Every commit measures the tenant's size exactly.
    TailNearQuota,
}

fn create_upsert(index: usize) -> Value {
    let fields =
        json!({"body": format!("sealed log {index}"), "group": index % 2, "tag": "a".repeat(50)});
    json!({"op": "upsert", "id": index.to_string(), "fields": fields})
}

fn create_edge(index: usize) -> Value {
    json!({"op": "upsert_edge", "source": "0", "label": "cites", "target": index.to_string()})
}

fn create_patch(filter: Value) -> Value {
    json!({"op": "patch_where", "filter": filter, "set": {"tag": "b"}, "max_rows": ROW_COUNT})
}

fn create_reachable_filter() -> Value {
    json!({"$reachable": {"start": ["0"], "steps": [{"direction": "out"}]}})
}

struct Fixture(TestCluster);

impl Fixture {
    /// Restarts the only node with an empty cache and stalled reads, and lets the first queries start.
    async fn start(scenario: Scenario, stalled_classes: &'static [Class]) -> Self {
        let mut options = create_options(Layout::Shared);
        options.tenant.checkpoint_bytes = 256 << 10;
        options.tenant.max_memtable_bytes = 2 << 20;
        options.tenant.max_inline_merge_bytes = 0;
        options.tenant.max_run_count = 3;
        options.tenant.default_retention = Duration::from_secs(3600);
        let mut fixture = Self(TestCluster::start(1, options).await);
        fixture.0.create_tenant(0, TENANT).await;
        let rows = (0..ROW_COUNT).flat_map(|index| [create_upsert(index), create_edge(index)]);
        fixture.commit_operations(rows).await;
        fixture.require_success(Checkpoint, json!({})).await;
        fixture.commit_operations([create_patch(json!({"group": 1})), create_upsert(2)]).await;
        if scenario == Scenario::TailNearQuota {
            let usage = fixture.require_success(GetUsage, json!({})).await.body;
            let quota = usage["logical_bytes"].as_u64().unwrap() + 200;
            fixture.require_success(PutSettings, json!({"quotas": {"logical_bytes": quota}})).await;
        }
        fixture.require_success(Checkpoint, json!({})).await;
        if scenario != Scenario::NoTail {
            let deletion = json!({"op": "delete", "id": "9"});
            fixture.commit_operations([create_upsert(4), create_edge(4), deletion]).await;
        }
        fixture.0.kill_node(0);
        fixture.0.stalled_read_classes = stalled_classes;
        fixture.0.start_nodes([0]).await;
        fixture.start_queries();
        sleep_seconds(2).await;
        assert!(fixture.count_queued_query_reads() > 0, "no query is stalled in {scenario:?}");
        fixture
    }

    fn start_queries(&self) {
        let queries = [
            json!({"type": "get", "ids": ["1", "4", "7"]}),
            json!({"type": "count", "filter": {"tag": "b"}}),
            json!({"type": "count", "filter": create_reachable_filter()}),
            json!({"type": "search", "text": {"field": "body", "query": "log"}}),
        ];
        for query in queries {
            let (cluster, body) =
                (self.0.clone(), json!({"queries": [query], "timeout_ms": 20_000}));
            self.0
                .runtime
                .spawn(async move { cluster.send_request(0, TENANT, Query, &body).await });
        }
    }

    fn count_queued_query_reads(&self) -> usize {
        self.0.get_metrics(0).bucket_usage[Class::Query as usize].queue_length
    }

    async fn require_success(&self, operation: TenantOperation, mut body: Value) -> Reply {
        if operation == Commit {
            body["request_id"] = self.0.runtime.random_u64().to_string().into();
        }
        let reply =
            timeout(MAX_DELAY, self.0.send_request(0, TENANT, operation.clone(), &body)).await;
        let reply =
            reply.unwrap_or_else(|_| panic!("{operation:?} took over {MAX_DELAY:?}")).unwrap();
        assert!((200..300).contains(&reply.status), "{operation:?}: {reply:?}");
        reply
    }

    async fn commit_operations(&self, operations: impl IntoIterator<Item = Value>) {
        self.require_success(Commit, json!({"operations": Vec::from_iter(operations)})).await;
    }
}

/// Runs `write` in each scenario on a cluster of its own, so that nothing else has filled the cache.
async fn check_write(stalled_classes: &'static [Class], write: impl AsyncFn(&Fixture)) {
    // The marks are then an object of their own, and no object is downloaded whole.
    let _thresholds = ShrunkThresholds::new(Shrinking::All);
    for scenario in [Scenario::Tail, Scenario::NoTail, Scenario::TailNearQuota] {
        println!("{scenario:?}");
        let fixture = Fixture::start(scenario, stalled_classes).await;
        write(&fixture).await;
        fixture.0.kill_node(0);
    }
}

async fn check_request(operation: TenantOperation, body: Value) {
    check_write(DEFERRABLE_CLASSES, async |fixture| {
        drop(fixture.require_success(operation.clone(), body.clone()).await)
    })
    .await;
}

#[lantern_virtual_time::test]
async fn blind_commit_succeeds() {
    check_request(
        Commit,
        json!({"operations": (10..40).step_by(2).map(create_upsert).collect::<Value>()}),
    )
    .await;
}

#[lantern_virtual_time::test]
async fn conditional_commit_succeeds() {
    let patch = json!({"op": "patch", "id": "7", "set": {"tag": "c"}});
    let preconditions = json!([{"id": "8", "version": 1}]);
    check_request(Commit, json!({"preconditions": preconditions, "operations": [patch]})).await;
}

#[lantern_virtual_time::test]
async fn filtered_commit_succeeds() {
    check_request(Commit, json!({"operations": [create_patch(json!({"tag": "a".repeat(50)}))]}))
        .await;
}

#[lantern_virtual_time::test]
async fn commit_with_a_reachable_filter_succeeds() {
    check_request(Commit, json!({"operations": [create_patch(create_reachable_filter())]})).await;
}

#[lantern_virtual_time::test]
async fn field_declaration_succeeds() {
    check_request(PutSchema, json!({"text": {"title": {"language": "english"}}})).await;
}

#[lantern_virtual_time::test]
async fn deletion_succeeds() {
    check_request(Delete, json!({})).await;
}

#[lantern_virtual_time::test]
async fn checkpoint_of_replaced_edges_succeeds() {
    check_write(OPTIONAL_CLASSES, async |fixture| {
        fixture.commit_operations([create_edge(5), create_upsert(6)]).await;
        fixture.require_success(Checkpoint, json!({})).await;
    })
    .await;
}

#[lantern_virtual_time::test]
async fn drain_releases_the_tenant() {
    check_write(OPTIONAL_CLASSES, async |fixture| {
        fixture.commit_operations([create_edge(5), create_upsert(6)]).await;
        let node = fixture.0.get_node(0);
        let drain = node.process.get_runtime().spawn(async move { node.node.drain().await });
        timeout(MAX_DELAY, drain).await.unwrap();
        assert_eq!(fixture.0.get_metrics(0).open_tenant_count, 0);
    })
    .await;
}

/// The commits fill the memtable several times, and their checkpoints have to wait for merges.
#[lantern_virtual_time::test]
async fn steady_commits_are_never_refused() {
    let fixture = &Fixture::start(Scenario::Tail, OPTIONAL_CLASSES).await;
    let send_commit = async |index: usize| {
        sleep(Duration::from_millis(100) * index as u32).await;
        let padding = (0..600).map(|_| format!("{:032x}", fixture.0.runtime.random_u128()));
        let fields = json!({"padding": String::from_iter(padding)});
        let upsert = json!({"op": "upsert", "id": format!("new{index}"), "fields": fields});
        fixture.commit_operations([upsert, create_edge(index % ROW_COUNT)]).await;
    };
    join_all((0..400).map(send_commit)).await;
}

#[lantern_virtual_time::test]
async fn reads_leave_the_queue_when_their_queries_time_out() {
    let fixture = Fixture::start(Scenario::NoTail, OPTIONAL_CLASSES).await;
    sleep(Duration::from_millis(18_100)).await;
    assert_eq!(fixture.count_queued_query_reads(), 0);
}
