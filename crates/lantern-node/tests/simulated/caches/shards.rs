//! A tenant whose index is several times one node's cache answers like a copy on one large node.

mod parity;

use std::{cell::Cell, time::Duration};

use lantern_api::TenantOperation::{
    self, Checkpoint, Commit, Compact, PinSnapshot, PutSchema, Query,
};
use lantern_bucket::Connectivity;
use lantern_cluster::{PLAN_KEY, Plan};
use lantern_log::format::decode_manifest;
use lantern_node::{Layout, NodeOptions};
use lantern_tenant::TenantContext;
use serde_json::{Value, json};
use tempfile::TempDir;
use twox_hash::XxHash3_64;

use crate::harness::{TestCluster, create_options, get_address, sleep_seconds};

const TENANT: &str = "corpus";
const NODE_COUNT: usize = 12;
const OWNER: usize = 0;
const RUN_COUNT: u64 = 24;
/// A row has 830 bytes of index, so the tenant's index is three times one cache.
const CACHE_BYTES_PER_ROW: u64 = 270;
/// A test that expects no cache miss needs runs of this size. An object of up to 512 KiB is cached
/// whole, so with smaller runs the holders' caches would overflow with payload.
const CACHED_RUN_ROW_COUNT: u64 = 1000;

fn draw_number(seed: u64, index: u64, bound: u64) -> u64 {
    XxHash3_64::oneshot_with_seed(seed, &index.to_le_bytes()) % bound
}

fn create_vector(seed: u64) -> Vec<u64> {
    (0..8).map(|index| draw_number(seed, index, 1000)).collect()
}

/// Most words are unique, so the index is larger than the rows.
fn create_upsert(id: u64, seed: u64) -> Value {
    let words = (0..60).map(|index| draw_number(seed, index, if index < 8 { 50 } else { 1 << 20 }));
    let body = Vec::from_iter(words.map(|word| format!("w{word}"))).join(" ");
    let fields = json!({"body": body, "point": create_vector(seed), "team": id % 7, "acl": "all"});
    json!({"op": "upsert", "id": id.to_string(), "fields": fields})
}

struct ShardedTenant {
    cluster: TestCluster,
    /// One node whose cache holds the whole tenant. It gets the same commits.
    reference: TestCluster,
    directory: TempDir,
    row_count: u64,
    /// The node that gets the requests.
    entry_node: Cell<usize>,
    round_count: Cell<u64>,
}

impl ShardedTenant {
    /// Returns when the holders are warm.
    async fn start(rows_per_run: u64) -> Self {
        let row_count = RUN_COUNT * rows_per_run;
        let directory = tempfile::tempdir().unwrap();
        let mut options = NodeOptions {
            idle_timeout: Duration::from_secs(10_000),
            ..create_options(Layout::Shared)
        };
        options.tenant.compaction.max_run_bytes = 2500 * rows_per_run;
        let reference = TestCluster::start(1, options.clone()).await;
        options.cache_directory = Some(directory.path().into());
        options.cache_limit = CACHE_BYTES_PER_ROW * row_count;
        let cluster = TestCluster::start(1, options).await;
        let tenant = Self {
            cluster,
            reference,
            directory,
            row_count,
            entry_node: OWNER.into(),
            round_count: 0.into(),
        };
        let vectors = json!({"point": {"dimensions": 8, "metric": "euclidean"}});
        tenant.send_to_both(PutSchema, json!({"text": {"body": {}}, "vectors": vectors})).await;
        for run in 0..RUN_COUNT {
            let ids = (0..rows_per_run).map(|index| index * RUN_COUNT + run);
            let operations = Vec::from_iter(ids.map(|id| create_upsert(id, id)));
            let commit = json!({"request_id": format!("run{run}"), "operations": operations});
            tenant.send_to_both(Commit, commit).await;
            tenant.send_to_both(Checkpoint, json!({})).await;
        }
        tenant.cluster.start_nodes(1..NODE_COUNT).await;
        tenant.run_rounds(2).await;
        sleep_seconds(20).await;
        tenant.run_rounds(2).await;
        tenant
    }

    /// Returns the bodies of the cluster and of the reference.
    async fn send_to_both(&self, operation: TenantOperation, body: Value) -> [Value; 2] {
        let (actual, expected) = tokio::join!(
            self.cluster.send_request(self.entry_node.get(), TENANT, operation.clone(), &body),
            self.reference.send_request(0, TENANT, operation, &body),
        );
        [actual, expected].map(Option::unwrap).map(|reply| {
            assert!(reply.status < 300, "{reply:?}");
            reply.body
        })
    }

    /// Each round overwrites, deletes and hides rows, and then compares searches and counts.
    async fn run_rounds(&self, round_count: usize) {
        for _ in 0..round_count {
            let round = self.round_count.replace(self.round_count.get() + 1);
            let draw_id = |index| draw_number(self.row_count + round, index, self.row_count);
            let mut operations = vec![
                create_upsert(draw_id(0), 2 * self.row_count + round),
                json!({"op": "delete", "id": draw_id(1).to_string()}),
            ];
            if round % 4 == 3 {
                let acl = ["all", "none"][round as usize / 4 % 2];
                let (filter, set) = (json!({"team": round % 7}), json!({"acl": acl}));
                let patch =
                    json!({"op": "patch_where", "filter": filter, "set": set, "max_rows": 10_000});
                operations = vec![patch];
            }
            let commit = json!({"request_id": format!("round{round}"), "operations": operations});
            self.send_to_both(Commit, commit).await;
            let text =
                json!({"field": "body", "query": format!("w{} w{}", round % 50, round % 13)});
            let vector = json!({"field": "point", "value": create_vector(round), "exact": true});
            let (filter, select) = (json!({"team": {"$gt": 1}}), ["team", "acl"]);
            self.compare_queries(json!([
                {"type": "count", "filter": filter},
                {"type": "search", "text": text, "select": select},
                {"type": "search", "text": text, "vector": vector, "filter": filter, "select": select},
            ]))
            .await;
        }
    }

    async fn compare_queries(&self, queries: Value) {
        let request = json!({"filter": {"acl": "all"}, "queries": queries});
        let [actual, expected] = self.send_to_both(Query, request).await;
        assert_eq!(actual["results"], expected["results"]);
    }

    /// Returns the number of blocks that all nodes read from the bucket during `round_count` rounds.
    async fn count_misses(&self, round_count: usize) -> u64 {
        let count_misses = || self.cluster.sum_metric(|metrics| metrics.cache.miss_count);
        let previous_count = count_misses();
        self.run_rounds(round_count).await;
        count_misses() - previous_count
    }

    /// Lists the holders other than the owner.
    fn list_holders(&self) -> Vec<usize> {
        let is_holder = |node: &usize| self.cluster.get_metrics(*node).shard_requests_total > 0;
        (1..NODE_COUNT).filter(is_holder).collect()
    }

    fn count_fallbacks(&self) -> u64 {
        self.cluster.sum_metric(|metrics| metrics.shard_fallbacks_total)
    }
}

#[lantern_virtual_time::test]
async fn index_of_three_caches_is_searched_without_the_bucket() {
    let tenant = ShardedTenant::start(CACHED_RUN_ROW_COUNT).await;
    let cluster = &tenant.cluster;
    let manifest = cluster.store.inspect_object("tenants/corpus/manifest").unwrap();
    let state = decode_manifest(&TENANT.parse().unwrap(), &manifest).unwrap().checkpoint_state;
    let objects = TenantContext::list_checkpoint_objects(&state).unwrap();
    let index_bytes: u64 = objects.iter().map(|object| object.index_range.end).sum();
    assert!(index_bytes > 3 * cluster.options.cache_limit, "{index_bytes}");
    assert_eq!(cluster.sum_metric(|metrics| metrics.excess_bytes + metrics.cold_bytes), 0);
    assert!(tenant.list_holders().len() >= NODE_COUNT - 2, "{:?}", tenant.list_holders());
    assert_eq!(tenant.count_misses(12).await, 0);
    assert_eq!(tenant.count_fallbacks(), 0);
    assert_eq!(cluster.sum_metric(|metrics| metrics.replica_count), 0);

    // These have no phases, or repeat them.
    let text = json!({"field": "body", "query": "w4"});
    let prefix = json!({"field": "body", "query": "w7 w123", "prefix": true});
    tenant
        .compare_queries(json!([
            {"type": "get", "ids": ["1", "2", "4000", "absent"]},
            {"type": "scan", "filter": {"team": 3}, "limit": 20, "order_by": {"field": "acl"}},
            {"type": "count", "group_by": "team"},
            {"type": "search", "text": prefix, "select": []},
            {"type": "search", "text": text, "limit_per": {"field": "team", "limit": 1}},
        ]))
        .await;
}

#[lantern_virtual_time::test]
async fn other_holder_answers_for_one_that_is_dead_paused_cut_off_or_cold() {
    let tenant = ShardedTenant::start(200).await;
    let (cluster, holder) = (&tenant.cluster, tenant.list_holders()[0]);
    let process = cluster.get_node(holder).process;
    process.pause();
    tenant.run_rounds(4).await;
    process.resume();
    assert!(cluster.get_metrics(OWNER).shard_retries_total > 0);
    sleep_seconds(5).await;

    cluster.kill_node(holder);
    tenant.run_rounds(8).await;
    std::fs::remove_dir_all(tenant.directory.path().join(get_address(holder))).unwrap();
    cluster.start_nodes([holder]).await;
    cluster.get_node(holder).store.set_connectivity(Connectivity::Unreachable);
    tenant.run_rounds(8).await;
    assert_eq!(tenant.count_fallbacks(), 0);

    cluster.get_node(holder).store.set_connectivity(Connectivity::Connected);
    sleep_seconds(60).await;
    tenant.run_rounds(4).await;
    assert!(cluster.get_metrics(holder).shard_requests_total > 0);
}

#[lantern_virtual_time::test]
async fn owner_searches_the_shards_whose_holders_have_all_failed() {
    let tenant = ShardedTenant::start(200).await;
    let holders = tenant.list_holders();
    holders.iter().for_each(|node| tenant.cluster.get_node(*node).process.pause());
    tenant
        .compare_queries(json!([{"type": "search", "text": {"field": "body", "query": "w1"}}]))
        .await;
    assert!(tenant.cluster.get_metrics(OWNER).shard_fallbacks_total > 0);
    holders.iter().for_each(|node| tenant.cluster.get_node(*node).process.resume());
    tenant.run_rounds(4).await;
}

#[lantern_virtual_time::test]
async fn successor_and_merged_runs_use_the_holders() {
    let tenant = ShardedTenant::start(CACHED_RUN_ROW_COUNT).await;
    tenant.cluster.kill_node(OWNER);
    tenant.entry_node.set(1);
    let count_requests = || tenant.cluster.sum_metric(|metrics| metrics.shard_requests_total);
    let request_count = count_requests();
    tenant.run_rounds(4).await;
    assert!(count_requests() > request_count);

    tenant.cluster.start_nodes([OWNER]).await;
    tenant.send_to_both(Compact, json!({})).await;
    tenant.run_rounds(4).await;
    sleep_seconds(40).await;
    tenant.run_rounds(2).await;
    assert_eq!(tenant.count_misses(8).await, 0);
}

#[lantern_virtual_time::test]
async fn holders_answer_at_a_pinned_position_between_queries_at_later_ones() {
    let tenant = ShardedTenant::start(200).await;
    let pins = tenant.send_to_both(PinSnapshot, json!({"ttl_seconds": 3600})).await;
    assert_eq!(pins[0]["position"], pins[1]["position"]);
    let text = json!({"field": "body", "query": "w1 w2"});
    let queries = json!([{"type": "count"}, {"type": "search", "text": text, "limit": 100}]);
    let request =
        json!({"at_position": pins[0]["position"], "filter": {"acl": "all"}, "queries": queries});
    let [_, expected] = tenant.send_to_both(Query, request.clone()).await;
    let count_requests = || tenant.cluster.sum_metric(|metrics| metrics.shard_requests_total);
    for _ in 0..3 {
        tenant.run_rounds(4).await;
        let request_count = count_requests();
        let [actual, _] = tenant.send_to_both(Query, request.clone()).await;
        assert_eq!(actual["results"], expected["results"]);
        assert!(count_requests() > request_count);
    }
    assert_eq!(tenant.count_fallbacks(), 0);
}

#[lantern_virtual_time::test]
async fn run_that_no_holder_can_read_fails_the_query_and_gives_no_partial_result() {
    let tenant = ShardedTenant::start(200).await;
    let cluster = &tenant.cluster;
    // The owner asks no holder for a run that is in no shard, or that only it has cached.
    let plan = Plan::decode(&cluster.store.inspect_object(PLAN_KEY).unwrap()).unwrap();
    let assignment = plan.find_assignment(&TENANT.parse().unwrap()).unwrap();
    let mut shards = assignment.shards.iter();
    let shard = shards.find(|shard| !shard.holders.contains(&assignment.owner)).unwrap();
    let key = shard.run_keys.first().unwrap().clone();
    let mut damaged_bytes = cluster.store.inspect_object(&key).unwrap().to_vec();
    let original_bytes = damaged_bytes.clone();
    // The owner has decoded the run's header, so only the holders read these blocks.
    damaged_bytes[100..].iter_mut().for_each(|byte| *byte = !*byte);
    // During the restarts, the owner may become the run's cache home, and must not cache it.
    cluster.store.overwrite_object(&key, None);
    for node in 0..NODE_COUNT {
        std::fs::remove_dir_all(tenant.directory.path().join(get_address(node))).unwrap();
    }
    for node in 1..NODE_COUNT {
        cluster.drain_and_stop_node(node).await;
        cluster.start_nodes([node]).await;
    }
    cluster.store.overwrite_object(&key, Some(damaged_bytes.into()));
    let search =
        json!({"type": "search", "text": {"field": "body", "query": "w777777 w88888 w999"}});
    let request = json!({"queries": [search]});
    let reply = cluster.send_request(OWNER, TENANT, Query, &request).await.unwrap();
    assert_eq!(reply.body["error"]["code"], "corruption", "{reply:?}");
    assert!(cluster.get_metrics(OWNER).shard_fallbacks_total > 0);

    cluster.store.overwrite_object(&key, Some(original_bytes.into()));
    tenant.compare_queries(json!([search])).await;
}
