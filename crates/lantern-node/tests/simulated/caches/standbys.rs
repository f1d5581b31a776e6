//! Standbys and move targets have a tenant's index cached before they serve it.

mod known_issues_latency;

use std::{collections::BTreeSet, time::Duration};

use futures::future::join_all;
use lantern_api::TenantOperation::{Checkpoint, Commit, Compact, Delete, PutSchema, Query};
use lantern_bucket::FaultProfile;
use lantern_node::{Layout, NodeOptions};
use lantern_scheduler::Class;
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{TestCluster, create_options, get_address, sleep_seconds};

const DIMENSIONS: usize = 768;
const ROW_COUNT: usize = 400;

struct Fixture {
    cluster: TestCluster,
    tenants: Vec<String>,
    directory: TempDir,
}

impl Fixture {
    /// Creates tenants of about 1.5 MB on node 0, and then starts the other nodes.
    async fn start(node_count: usize, tenant_count: usize, is_rebalancing_enabled: bool) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let options = NodeOptions {
            cache_directory: Some(directory.path().into()),
            idle_timeout: Duration::from_secs(10_000),
            is_rebalancing_enabled,
            ..create_options(Layout::Shared)
        };
        let tenants = (0..tenant_count).map(|index| format!("tenant{index}")).collect();
        let fixture = Self { cluster: TestCluster::start(1, options).await, tenants, directory };
        let schema = json!({
            "vectors": {"embedding": {"dimensions": DIMENSIONS, "metric": "cosine"}},
            "text": {"body": {"language": "english"}},
        });
        for tenant in &fixture.tenants {
            fixture.cluster.send_request(0, tenant, PutSchema, &schema).await;
            fixture.write_rows(tenant, "original").await;
        }
        fixture.cluster.start_nodes(1..node_count).await;
        fixture
    }

    fn draw_vector(&self) -> Vec<u64> {
        (0..DIMENSIONS).map(|_| self.cluster.runtime.random_u64() % 10).collect()
    }

    /// Overwrites all rows, and checkpoints them.
    async fn write_rows(&self, tenant: &str, revision: &str) {
        let create_upsert = |id| {
            let body = format!("sealed log {id}");
            let fields =
                json!({"embedding": self.draw_vector(), "body": body, "revision": revision});
            json!({"op": "upsert", "id": format!("{id}"), "fields": fields})
        };
        let operations: Vec<_> = (0..ROW_COUNT).map(create_upsert).collect();
        let commit = json!({"request_id": revision, "operations": operations});
        assert_eq!(
            self.cluster.send_request(0, tenant, Commit, &commit).await.unwrap().status,
            200
        );
        assert_eq!(self.cluster.call_operation(0, tenant, Checkpoint).await.status, 200);
    }

    /// Sends `query` for every tenant through node 1. Returns each owner and result.
    async fn query_tenants(&self, query: Value) -> Vec<(usize, Value)> {
        let request = json!({"queries": [query]});
        let query_tenant = async |tenant: &String| {
            let reply = self.cluster.send_request(1, tenant, Query, &request).await.unwrap();
            assert_eq!(reply.status, 200, "{reply:?}");
            (reply.owner.unwrap(), reply.body["results"][0].clone())
        };
        join_all(self.tenants.iter().map(query_tenant)).await
    }

    /// Checks, from the index alone, that all rows have `revision`. Returns the owners.
    async fn assert_revision(&self, revision: &str) -> Vec<usize> {
        let replies =
            self.query_tenants(json!({"type": "count", "filter": {"revision": revision}})).await;
        assert!(replies.iter().all(|(_, result)| result["count"] == ROW_COUNT), "{replies:?}");
        replies.into_iter().map(|(owner, _)| owner).collect()
    }

    async fn search_tenants(&self) {
        let search = json!({
            "type": "search",
            "vector": {"field": "embedding", "value": self.draw_vector()},
            "text": {"field": "body", "query": "sealed 7"},
        });
        for (_, result) in self.query_tenants(search).await {
            assert_eq!(result["rows"].as_array().unwrap().len(), 10);
        }
    }

    /// Queries every tenant often enough for a standby, and waits for its downloads.
    async fn wait_for_standbys(&self) -> Vec<usize> {
        self.search_tenants().await;
        self.search_tenants().await;
        sleep_seconds(8).await;
        assert_eq!(self.cluster.sum_metric(|metrics| metrics.cold_bytes), 0);
        let lists =
            self.cluster.list_running_nodes().into_iter().map(|index| self.list_standbys(index));
        let lists: BTreeSet<_> = lists.collect();
        assert_eq!(lists.len(), 1, "the nodes disagree: {lists:?}");
        lists.into_iter().flatten().map(Option::unwrap).collect()
    }

    fn list_standbys(&self, index: usize) -> Vec<Option<usize>> {
        let node = self.cluster.get_node(index).node;
        let find_standby = |tenant: &String| {
            node.find_standby(&tenant.parse().unwrap())?["node".len()..].parse().ok()
        };
        self.tenants.iter().map(find_standby).collect()
    }

    /// Returns the blocks that reads on the running nodes have not found in a cache.
    fn count_misses(&self) -> u64 {
        self.cluster.sum_metric(|metrics| metrics.cache.miss_count)
    }

    fn list_cache_files(&self, index: usize) -> BTreeSet<std::path::PathBuf> {
        let directory = self.directory.path().join(get_address(index)).join("objects");
        std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path()).collect()
    }
}

#[lantern_virtual_time::test]
async fn standbys_on_all_nodes_follow_checkpoints_and_merges_and_take_over_warm() {
    let fixture = Fixture::start(7, 12, false).await;
    let standbys = fixture.wait_for_standbys().await;
    assert_eq!(BTreeSet::from_iter(standbys.clone()), (1..7).collect());
    for (index, tenant) in fixture.tenants.iter().enumerate() {
        fixture.write_rows(tenant, "changed").await;
        if index % 2 == 0 {
            assert_eq!(fixture.cluster.call_operation(0, tenant, Compact).await.status, 200);
        }
    }
    sleep_seconds(4).await;
    fixture.cluster.kill_node(0);
    assert_eq!(fixture.assert_revision("changed").await, standbys);
    assert_eq!(fixture.count_misses(), 0);

    let next_standbys = fixture.wait_for_standbys().await;
    assert!(standbys.iter().zip(&next_standbys).all(|(owner, standby)| owner != standby));
}

#[lantern_virtual_time::test]
async fn payload_of_an_absent_node_does_not_displace_the_indexes_for_the_next_failure() {
    let mut fixture = Fixture::start(1, 24, true).await;
    // The tenants and the standbys' indexes fit four such caches, but not three.
    fixture.cluster.options.cache_limit = 13 << 20;
    fixture.cluster.start_nodes(1..5).await;
    fixture.cluster.drain_and_stop_node(0).await;
    for _ in 0..12 {
        fixture.search_tenants().await;
        sleep_seconds(8).await;
    }
    fixture.cluster.kill_node(2);
    fixture.assert_revision("original").await;
    sleep_seconds(20).await;
    let standbys = fixture.list_standbys(1);
    let mut roles = fixture.assert_revision("original").await.into_iter().zip(standbys);
    fixture.tenants.retain(|_| matches!(roles.next(), Some((3, Some(1 | 4)))));
    assert!(fixture.tenants.len() >= 3, "{:?}", fixture.tenants);
    fixture.cluster.kill_node(3);
    let miss_count = fixture.count_misses();
    fixture.assert_revision("original").await;
    assert_eq!(fixture.count_misses(), miss_count);
}

/// Returns the cache misses of one text search in each tenant after a crash of the owner.
async fn count_misses_of_first_searches(has_standbys: bool) -> Vec<u64> {
    let mut fixture = Fixture::start(4, 12, false).await;
    if has_standbys {
        fixture.wait_for_standbys().await;
    }
    let profile = FaultProfile { max_reads_per_second: 40.0, ..FaultProfile::STANDARD };
    fixture.cluster.store.set_profile(profile);
    fixture.cluster.kill_node(0);
    let text = json!({"field": "body", "query": "sealed 7"});
    let mut miss_counts = Vec::new();
    for tenant in fixture.tenants.clone() {
        fixture.tenants = vec![tenant];
        let replies =
            fixture.query_tenants(json!({"type": "search", "text": text, "select": []})).await;
        assert_eq!(replies[0].1["rows"].as_array().unwrap().len(), 10);
        miss_counts.push(fixture.count_misses() - miss_counts.iter().sum::<u64>());
    }
    miss_counts
}

#[lantern_virtual_time::test]
async fn standbys_save_the_index_misses_of_the_first_text_searches() {
    let warm_counts = count_misses_of_first_searches(true).await;
    let cold_counts = count_misses_of_first_searches(false).await;
    // The returned rows are payload, which no standby caches.
    let mut pairs = warm_counts.iter().zip(&cold_counts);
    assert!(pairs.all(|(warm, cold)| warm < cold), "{warm_counts:?}, {cold_counts:?}");
}

#[lantern_virtual_time::test]
async fn standby_downloads_small_runs_only_when_they_exceed_an_eighth_of_the_index() {
    let fixture = Fixture::start(2, 1, false).await;
    let cluster = &fixture.cluster;
    fixture.wait_for_standbys().await;
    let count_bytes = || cluster.get_metrics(1).bucket_usage[Class::Warming as usize].byte_count;
    let byte_count = count_bytes();
    cluster.commit_row(0, "tenant0", "small").await;
    assert_eq!(cluster.call_operation(0, "tenant0", Checkpoint).await.status, 200);
    sleep_seconds(5).await;
    assert_eq!((count_bytes(), cluster.get_metrics(1).cold_bytes), (byte_count, 0));
    fixture.write_rows("tenant0", "changed").await;
    sleep_seconds(5).await;
    assert!(count_bytes() > byte_count);
    cluster.kill_node(0);
    assert_eq!(fixture.assert_revision("changed").await, [1]);
}

#[lantern_virtual_time::test]
async fn tenant_has_a_standby_only_while_it_is_queried() {
    let fixture = Fixture::start(2, 1, false).await;
    fixture.search_tenants().await;
    sleep_seconds(10).await;
    assert_eq!((fixture.list_standbys(0), fixture.list_cache_files(1).len()), (vec![None], 0));
    assert_eq!(fixture.wait_for_standbys().await, [1]);
    // An unchanged tenant adds nothing to the one read of the member list each second.
    let count_reads = || fixture.cluster.get_metrics(1).bucket.requests.get;
    let read_count = count_reads();
    sleep_seconds(300).await;
    assert!(count_reads() - read_count <= 310);
    assert_eq!(fixture.list_standbys(0), [None]);
}

#[lantern_virtual_time::test]
async fn moved_and_drained_tenants_miss_no_block() {
    let fixture = Fixture::start(2, 16, true).await;
    for _ in 0..6 {
        fixture.wait_for_standbys().await;
    }
    assert!(fixture.cluster.get_metrics(0).moves_total >= 3);
    fixture.cluster.drain_and_stop_node(0).await;
    fixture.search_tenants().await;
    assert_eq!(fixture.count_misses(), 0);
}

#[lantern_virtual_time::test]
async fn target_of_a_move_stops_waiting_for_a_run_that_a_merge_has_deleted() {
    let fixture = Fixture::start(2, 1, false).await;
    let cluster = &fixture.cluster;
    fixture.wait_for_standbys().await;
    // The deletion precedes the merge here, so that it certainly precedes the target's download.
    for key in cluster.store.inspect_keys("runs/") {
        cluster.store.overwrite_object(&key, None);
    }
    let start_time = cluster.runtime.now();
    let merge_runs = async {
        sleep_seconds(1).await;
        fixture.write_rows("tenant0", "changed").await;
        assert_eq!(cluster.call_operation(1, "tenant0", Compact).await.status, 200);
    };
    tokio::join!(cluster.drain_and_stop_node(0), merge_runs);
    let duration = cluster.runtime.now() - start_time;
    assert!(duration < Duration::from_secs(8), "{duration:?}");
    assert_eq!(fixture.assert_revision("changed").await, [1]);
}

#[lantern_virtual_time::test]
async fn compacted_and_deleted_data_leaves_the_cache_of_a_standby() {
    for is_partitioned in [false, true] {
        let fixture = Fixture::start(3, 1, false).await;
        let (cluster, standby) = (&fixture.cluster, fixture.wait_for_standbys().await[0]);
        let original_files = fixture.list_cache_files(standby);
        assert!(!original_files.is_empty());
        if is_partitioned {
            cluster.network.block_link(&get_address(standby), &get_address(0));
        }
        fixture.write_rows("tenant0", "changed").await;
        assert_eq!(cluster.call_operation(0, "tenant0", Compact).await.status, 200);
        for _ in 0..5 {
            fixture.assert_revision("changed").await;
            sleep_seconds(145).await;
        }
        let files = fixture.list_cache_files(standby);
        assert!(
            files.is_disjoint(&original_files) && files.is_empty() == is_partitioned,
            "{files:?}"
        );

        assert_eq!(cluster.call_operation(0, "tenant0", Delete).await.status, 200);
        sleep_seconds(725).await;
        assert!((0..3).all(|index| fixture.list_cache_files(index).is_empty()));
    }
}
