//! The admission of the lookups and openings that requests start.

use std::{cell::Cell, collections::BTreeMap, time::Duration};

use futures::{
    FutureExt,
    future::{join_all, pending},
};
use lantern_api::TenantOperation::{GetChanges, PutSchema, Query};
use lantern_node::{Layout, NodeOptions};
use serde_json::json;
use tokio::time::sleep;

use super::waking::format_name;
use crate::harness::{Reply, TestCluster, create_options, sleep_seconds};

async fn count_rows(cluster: &TestCluster, tenant: &str, timeout_ms: u64) -> Reply {
    let query = json!({"queries": [{"type": "count"}], "timeout_ms": timeout_ms});
    cluster.send_request(0, tenant, Query, &query).await.unwrap()
}

/// Sends `request` again a second after each 429 or 503, and returns its last status.
async fn retry_refused_request(request: impl AsyncFn() -> Reply) -> u16 {
    for _ in 0..60 {
        match request().await.status {
            429 | 503 => sleep_seconds(1).await,
            status => return status,
        }
    }
    panic!("a request was refused 60 times");
}

/// Creates `tenant_count` empty tenants at once, through node 0.
async fn create_tenants(cluster: &TestCluster, tenant_count: u64) {
    let create_tenant = async |index| {
        let (name, schema) = (format_name(index), json!({}));
        let request = async || cluster.send_request(0, &name, PutSchema, &schema).await.unwrap();
        assert_eq!(retry_refused_request(request).await, 201);
    };
    join_all((0..tenant_count).map(&create_tenant)).await;
}

/// Runs `load`, and returns the most tenants that were open on node 0 meanwhile.
async fn measure_max_open_count(cluster: &TestCluster, load: impl Future) -> u64 {
    let max_count = Cell::new(0);
    let sampling = async {
        loop {
            max_count.set(max_count.get().max(cluster.get_metrics(0).open_tenant_count));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        biased;
        _ = load => max_count.get().max(cluster.get_metrics(0).open_tenant_count),
        () = sampling => unreachable!(),
    }
}

#[lantern_virtual_time::test]
async fn bursts_of_creations_and_wakes_stay_within_the_limit_of_open_tenants() {
    const TENANT_COUNT: u64 = 2600;
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let open_count = measure_max_open_count(&cluster, create_tenants(&cluster, TENANT_COUNT)).await;
    assert!(open_count <= 2000, "{open_count} created tenants were open");
    sleep_seconds(400).await;
    assert_eq!(cluster.get_metrics(0).open_tenant_count, 0);
    let wake_tenant = async |index| {
        assert_eq!(count_rows(&cluster, &format_name(index), 10_000).await.status, 200);
    };
    let wakes = join_all((0..TENANT_COUNT).map(&wake_tenant));
    let open_count = measure_max_open_count(&cluster, wakes).await;
    assert!(open_count <= 2000, "{open_count} woken tenants were open");
}

#[lantern_virtual_time::test]
async fn tenants_in_continuous_use_do_not_block_the_opening_of_others() {
    const TENANT_COUNT: u64 = 1200;
    let options = NodeOptions { max_open_tenant_count: 1000, ..create_options(Layout::Shared) };
    let cluster = TestCluster::start(1, options).await;
    create_tenants(&cluster, TENANT_COUNT).await;
    sleep_seconds(400).await;
    let end_time = cluster.runtime.now() + Duration::from_secs(12);
    let use_tenant = async |index| {
        while cluster.runtime.now() < end_time {
            assert_eq!(count_rows(&cluster, &format_name(index), 10_000).await.status, 200);
            sleep_seconds(1).await;
        }
    };
    join_all((0..TENANT_COUNT).map(&use_tenant)).await;
    assert_eq!(cluster.get_metrics(0).open_tenant_count, TENANT_COUNT);
}

#[lantern_virtual_time::test]
async fn change_feeds_of_idle_tenants_do_not_block_the_opening_of_others() {
    const MAX_OPEN_COUNT: u64 = 818;
    let mut options = NodeOptions { memory_limit: 128 << 20, ..create_options(Layout::Shared) };
    options.tenant.default_retention = Duration::from_secs(3600);
    let cluster = TestCluster::start(1, options).await;
    create_tenants(&cluster, MAX_OPEN_COUNT + 1).await;
    sleep_seconds(400).await;
    let end_time = cluster.runtime.now() + Duration::from_secs(60);
    let poll_changes = async |index| {
        let (name, mut after) = (format_name(index), 0);
        while cluster.runtime.now() < end_time {
            let request = json!({"after": after, "wait_ms": 30_000});
            let reply = cluster.send_request(0, &name, GetChanges, &request).await.unwrap();
            after = reply.body["changes"][0]["position"].as_u64().unwrap_or(after);
            assert!(matches!(reply.status, 200 | 429 | 503), "{reply:?}");
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::join!(join_all((0..MAX_OPEN_COUNT).map(&poll_changes)), async {
        let initial_count = cluster.get_metrics(0).idle_releases_total;
        sleep_seconds(20).await;
        let reply = count_rows(&cluster, &format_name(MAX_OPEN_COUNT), 10_000).await;
        assert_eq!(reply.status, 200, "change feeds keep a tenant closed: {reply:?}");
        sleep(end_time - cluster.runtime.now()).await;
        let release_count = cluster.get_metrics(0).idle_releases_total - initial_count;
        assert!(release_count < 10, "{release_count} releases for one tenant above the limit");
    });
}

#[lantern_virtual_time::test]
async fn lookups_of_missing_names_are_charged_and_end_with_their_requests() {
    let cluster = TestCluster::start(1, create_options(Layout::Shared)).await;
    let initial_bytes = cluster.get_metrics(0).memory_bytes;
    let query_name = async |index| count_rows(&cluster, &format_name(index), 250).await;
    let mut counts = BTreeMap::<_, u64>::new();
    for reply in join_all((0..6000).map(&query_name)).await {
        *counts.entry((reply.status, reply.body["error"]["gate"].to_string())).or_default() += 1;
    }
    let metrics = cluster.get_metrics(0);
    let refusal_count = metrics.refusals_total.iter().sum::<u64>();
    assert_eq!(counts.get(&(429, r#""openings""#.to_owned())), Some(&refusal_count), "{counts:?}");
    assert!(metrics.memory_bytes > initial_bytes + (8 << 20), "{} bytes", metrics.memory_bytes);

    sleep_seconds(2).await;
    assert_eq!(cluster.get_metrics(0).memory_bytes, initial_bytes);
    let start_time = cluster.runtime.now();
    cluster.create_tenant(0, "neighbor").await;
    assert!(cluster.runtime.now() - start_time < Duration::from_secs(2));
}

/// Node 0 has as many tenants in continuous use as its memory allows, and a queue of lookups.
#[lantern_virtual_time::test]
async fn takeover_does_not_wait_for_the_admission_of_openings() {
    const MAX_OPEN_COUNT: u64 = 818;
    for layout in [Layout::Shared, Layout::Dedicated] {
        let options = NodeOptions { memory_limit: 128 << 20, ..create_options(layout) };
        let cluster = TestCluster::start(1, options).await;
        create_tenants(&cluster, MAX_OPEN_COUNT + 1).await;
        sleep_seconds(400).await;
        cluster.start_nodes([1]).await;
        sleep_seconds(30).await;
        let mut names = Vec::new();
        for name in (0..20).map(|index| format!("lab{index}")) {
            if cluster.create_tenant(0, &name).await == 1 {
                assert_eq!(cluster.commit_row(0, &name, "first").await.status, 200);
                names.push(name);
            }
        }
        assert!(!names.is_empty());

        let use_tenant = async |index| {
            for _ in 0..60 {
                count_rows(&cluster, &format_name(index), 10_000).await;
                sleep_seconds(1).await;
            }
        };
        let query_name = async |index| count_rows(&cluster, &format!("absent{index}"), 2000).await;
        let commit_row = async |name: &String| {
            let reply = cluster.commit_row(0, name, "second").await;
            assert_eq!((reply.status, reply.owner), (200, Some(0)), "{reply:?}");
        };
        let take_over = async {
            sleep_seconds(15).await;
            assert_eq!(cluster.get_metrics(0).open_tenant_count, MAX_OPEN_COUNT);
            let reply = count_rows(&cluster, &format_name(MAX_OPEN_COUNT), 10_000).await;
            assert!(matches!(reply.status, 429 | 503), "{reply:?}");
            let start_time = cluster.runtime.now();
            cluster.kill_node(1);
            tokio::select! {
                biased;
                _ = join_all(names.iter().map(&commit_row)) => {}
                _ = join_all((0..1000).map(&query_name)).then(|_| pending::<()>()) => {}
            }
            assert!(cluster.runtime.now() - start_time < Duration::from_secs(10));
        };
        tokio::select! {
            biased;
            () = take_over => {}
            _ = join_all((0..MAX_OPEN_COUNT).map(&use_tenant)) => panic!("the load ended first"),
        }
    }
}
