//! Tenants that flood a node with little memory, or that cannot checkpoint.

use futures::future::join_all;
use lantern_api::TenantOperation;
use lantern_node::{Layout, NodeOptions};
use serde_json::json;

use crate::{
    harness::{Reply, TestCluster, create_options, sleep_seconds},
    traffic::Traffic,
};

#[lantern_virtual_time::test]
async fn flooding_tenant_is_refused_and_its_neighbours_are_not() {
    const MEMORY_LIMIT: u64 = 32 << 20;
    let options = NodeOptions { memory_limit: MEMORY_LIMIT, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let traffic = Traffic::start(&cluster, 10).await;
    cluster.create_tenant(0, "flood").await;
    let mut committed_count = 0;
    for round in 0..20 {
        let send_commit = async |index: usize| {
            let id = format!("{round}-{index}");
            let upsert = json!({"op": "upsert", "id": id, "fields": {"data": "x".repeat(20_000)}});
            let commit = json!({"request_id": id, "operations": [upsert]});
            let reply = cluster.send_request(0, "flood", TenantOperation::Commit, &commit).await;
            assert!(cluster.get_metrics(0).memory_bytes <= MEMORY_LIMIT);
            reply.unwrap()
        };
        let replies = join_all((0..200).map(send_commit)).await;
        let (committed, refused): (Vec<_>, Vec<_>) =
            replies.iter().partition(|reply| reply.status == 200);
        committed_count += committed.len();
        if committed.is_empty() {
            // Refusals take no virtual time, so only `Retry-After` lets the checkpoint finish.
            tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        }
        assert!(!refused.is_empty());
        for reply in refused {
            assert_eq!((reply.status, &reply.body["error"]["outcome"]), (429, &json!("refused")));
        }
    }
    assert!(committed_count > 200, "{committed_count}");
    let description = cluster.call_operation(0, "flood", TenantOperation::Describe).await;
    assert_eq!(description.body["row_count"], committed_count);
    traffic.finish().await.assert_no_errors(0.5);
    assert_eq!(cluster.get_metrics(0).request_memory_bytes, 0);
}

pub const SMALL_MEMORY_LIMIT: u64 = 64 << 20;

async fn start_small_node() -> TestCluster {
    let options =
        NodeOptions { memory_limit: SMALL_MEMORY_LIMIT, ..create_options(Layout::Shared) };
    TestCluster::start(1, options).await
}

/// Each row has 10 kB of one-letter words, and counts as 55 kB of a memtable.
pub async fn commit_text(cluster: &TestCluster, tenant: &str, row_count: usize) -> Reply {
    let create_upsert = |index: usize| json!({"op": "upsert", "id": index.to_string(), "fields": {"body": "x ".repeat(5000)}});
    let operations = Vec::from_iter((0..row_count).map(create_upsert));
    // A new UUIDv7 needs no lookup in a run.
    let time_ms = cluster.runtime.get_unix_time().as_millis();
    let suffix = cluster.runtime.random_u64() >> 16;
    let request_id =
        format!("{:08x}-{:04x}-7000-8000-{suffix:012x}", time_ms >> 16, time_ms & 0xffff);
    let commit = json!({"request_id": request_id, "operations": operations});
    cluster.send_request(0, tenant, TenantOperation::Commit, &commit).await.unwrap()
}

/// Returns a node with the tenant `healthy`, and with `tenants`, which have lost their runs.
pub async fn start_with_damaged_tenants(tenants: &[&str]) -> TestCluster {
    let cluster = start_small_node().await;
    for tenant in tenants {
        cluster.create_tenant(0, tenant).await;
        assert_eq!(cluster.commit_row(0, tenant, "0").await.status, 200);
    }
    cluster.drain_and_stop_node(0).await;
    for key in cluster.store.inspect_keys("runs/") {
        cluster.store.overwrite_object(&key, None);
    }
    cluster.start_nodes([0]).await;
    cluster.create_tenant(0, "healthy").await;
    cluster
}

#[lantern_virtual_time::test]
async fn concurrent_commits_stay_within_the_memtable_limit_and_a_quiet_tenant_is_admitted() {
    let cluster = start_small_node().await;
    let tenants = ["first", "second", "third", "fourth"];
    for tenant in tenants.into_iter().chain(["quiet"]) {
        cluster.create_tenant(0, tenant).await;
    }
    let load_tenant = async |tenant| {
        let mut committed_count = 0;
        for _ in 0..20 {
            let status = commit_text(&cluster, tenant, 80).await.status;
            assert!([200, 429].contains(&status), "{status}");
            committed_count += usize::from(status == 200);
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
        assert!(committed_count > 0, "{tenant}");
    };
    let probe = async {
        for index in 0..100 {
            assert_eq!(cluster.commit_row(0, "quiet", &index.to_string()).await.status, 200);
            let memtable_bytes = cluster.get_metrics(0).tenant.memtable_bytes;
            assert!(memtable_bytes <= SMALL_MEMORY_LIMIT / 5, "{memtable_bytes}");
        }
    };
    tokio::join!(biased; join_all(tenants.map(load_tenant)), probe);
}

#[lantern_virtual_time::test]
async fn tenants_that_cannot_checkpoint_do_not_block_small_commits_of_a_neighbour() {
    let tenants = ["first", "second", "third", "fourth"];
    let cluster = start_with_damaged_tenants(&tenants).await;
    for (tenant, row_count) in tenants.into_iter().zip([125, 44, 14, 40]) {
        commit_text(&cluster, tenant, row_count).await;
    }
    sleep_seconds(30).await;
    assert!(cluster.get_metrics(0).tenant.memtable_bytes > SMALL_MEMORY_LIMIT / 100 * 15);
    for _ in 0..60 {
        let reply = commit_text(&cluster, "healthy", 1).await;
        assert_eq!(reply.status, 200, "{reply:?}");
        sleep_seconds(1).await;
    }
}

#[lantern_virtual_time::test]
async fn commit_above_a_tenants_share_is_refused_before_it_is_logged() {
    let cluster = start_small_node().await;
    cluster.create_tenant(0, "lab").await;
    let reply = commit_text(&cluster, "lab", 200).await;
    assert_eq!((reply.status, &reply.body["error"]["outcome"]), (413, &json!("refused")));
    assert_eq!(commit_text(&cluster, "lab", 120).await.body["position"], 1);
}

#[lantern_virtual_time::test]
async fn idle_tenants_are_checkpointed_for_a_large_commit() {
    let cluster = start_small_node().await;
    for tenant in ["first", "second", "third"] {
        cluster.create_tenant(0, tenant).await;
        assert_eq!(commit_text(&cluster, tenant, 20).await.status, 200);
    }
    commit_text(&cluster, "first", 120).await;
    sleep_seconds(3).await;
    assert_eq!(commit_text(&cluster, "first", 120).await.status, 200);
}

#[lantern_virtual_time::test]
async fn tenant_whose_recovered_backlog_exceeds_the_ledger_can_be_deleted() {
    let mut cluster = start_with_damaged_tenants(&["damaged"]).await;
    cluster.kill_node(0);
    cluster.options.memory_limit = 1 << 30;
    cluster.start_nodes([0]).await;
    assert_eq!(commit_text(&cluster, "damaged", 500).await.status, 200);
    cluster.kill_node(0);
    cluster.options.memory_limit = SMALL_MEMORY_LIMIT;
    cluster.start_nodes([0]).await;
    sleep_seconds(30).await;
    assert!(cluster.get_metrics(0).tenant.memtable_bytes > SMALL_MEMORY_LIMIT / 3);

    assert_eq!(cluster.commit_row(0, "healthy", "a").await.status, 200);
    let reply = cluster.call_operation(0, "damaged", TenantOperation::Delete).await;
    assert_eq!(reply.status, 200, "{reply:?}");
    sleep_seconds(5).await;
    assert_eq!(commit_text(&cluster, "healthy", 120).await.status, 200);
}

#[lantern_virtual_time::test]
async fn large_commit_without_a_text_field_is_not_charged_for_terms() {
    let options =
        NodeOptions { memory_limit: SMALL_MEMORY_LIMIT, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    let mut statuses = Vec::new();
    for (tenant, characters) in [("letters", "xx"), ("words", "x ")] {
        assert_eq!(cluster.call_operation(0, tenant, TenantOperation::PutSchema).await.status, 201);
        let create_upsert = |index: usize| json!({"op": "upsert", "id": index.to_string(), "fields": {"body": characters.repeat(5000)}});
        let commit =
            json!({"request_id": "a", "operations": Vec::from_iter((0..150).map(create_upsert))});
        statuses.push(
            cluster.send_request(0, tenant, TenantOperation::Commit, &commit).await.unwrap().status,
        );
    }
    assert_eq!(statuses, [200, 200]);
}

#[lantern_virtual_time::test]
async fn large_commit_of_a_quiet_tenant_passes_beside_busy_ones() {
    for neighbour_count in [0, 8] {
        let options =
            NodeOptions { memory_limit: SMALL_MEMORY_LIMIT, ..create_options(Layout::Shared) };
        let cluster = TestCluster::start(1, options).await;
        cluster.create_tenant(0, "quiet").await;
        let neighbours = join_all((0..neighbour_count).map(async |index| {
            let tenant = format!("busy{index}");
            cluster.create_tenant(0, &tenant).await;
            for _ in 0..120 {
                commit_text(&cluster, &tenant, 1).await;
                tokio::time::sleep(std::time::Duration::from_millis(150)).await;
            }
        }));
        let retry_commit = async {
            let mut statuses = Vec::new();
            while statuses.len() < 8 && !statuses.contains(&200) {
                sleep_seconds(2).await;
                statuses.push(commit_text(&cluster, "quiet", 125).await.status);
            }
            statuses
        };
        let (_, statuses) = tokio::join!(neighbours, retry_commit);
        assert!(statuses.iter().all(|status| [200, 429].contains(status)), "{statuses:?}");
        assert!(statuses.contains(&200), "busy neighbours starve a large commit");
    }
}
