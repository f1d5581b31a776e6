//! A tenant serves commits during the transfers that precede its release.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::TenantOperation::*;
use lantern_bucket::{FaultProfile, simulated::Latency};
use serde_json::json;
use tokio::time::{Instant, sleep, sleep_until};

use crate::slow_link::{LINK_BYTES_PER_SECOND, SlowLinkCluster, create_blind_write};

#[lantern_virtual_time::test]
async fn drain_with_many_memtables_fails_no_commit() {
    let mut fixture = SlowLinkCluster::start(8, 3600).await;
    // The link is slower than the tail bound assumes.
    fixture.cluster.options.min_link_bytes_per_second *= 25.0;
    fixture.limit_links(8).await;
    fixture.write_tail(1_000_000).await;
    let errors = fixture.list_commit_errors(fixture.cluster.drain_and_stop_node(0)).await;
    assert!(errors.is_empty(), "commits failed with {errors:?}");
}

#[lantern_virtual_time::test]
async fn drain_with_uncached_edge_tables_fails_no_commit() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    let create_edge = |_| json!({"op": "upsert_edge", "source": fixture.create_random_text(200), "label": "x", "target": "y"});
    let edges = Vec::from_iter((0..40_000).map(create_edge));
    fixture.commit_operations(edges.clone()).await;
    fixture.call_each_tenant(Compact, json!({})).await;
    fixture.limit_links(3).await;
    fixture.commit_operations(edges[..1000].to_vec()).await;
    let errors = fixture.list_commit_errors(fixture.cluster.drain_and_stop_node(0)).await;
    assert!(errors.is_empty(), "commits failed with {errors:?}");
}

#[lantern_virtual_time::test]
async fn restore_of_a_long_replay_fails_no_commit() {
    let fixture = SlowLinkCluster::start(1, 3600).await;
    fixture.write_tail(8_000_000).await;
    let position = fixture.call_each_tenant(Describe, json!({})).await["position"].take();
    fixture.commit_operations([create_blind_write()]).await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    fixture.limit_links(3).await;
    let restore = async {
        let request = json!({"request_id": "restore", "position": position});
        let reply = fixture.cluster.send_request(0, "tenant0", Restore, &request).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
    };
    let errors = fixture.list_commit_errors(restore).await;
    assert!(errors.is_empty(), "commits failed with {errors:?}");
}

/// Restores a tenant that writes at a third of its link's rate. Returns the duration of the restore,
/// and the number of failed commits.
async fn restore_under_steady_writes(seed: u64) -> (Duration, usize) {
    let fixture = SlowLinkCluster::start_with_seed(1, 3600, seed).await;
    fixture.limit_links(1).await;
    let position = fixture.call_each_tenant(Describe, json!({})).await["position"].take();
    let commits = join_all((0..1000).map(async |index| {
        sleep(Duration::from_millis(120) * index).await;
        let fields = json!({"note": fixture.create_random_text(20_000)});
        let upsert = json!({"op": "upsert", "id": index.to_string(), "fields": fields});
        let commit = json!({"request_id": index.to_string(), "operations": [upsert]});
        fixture.cluster.send_request(0, "tenant0", Commit, &commit).await.unwrap().status
    }));
    let restore = async {
        sleep(Duration::from_secs(15)).await;
        let (request, start_time) =
            (json!({"request_id": "restore", "position": position}), Instant::now());
        let reply = fixture.cluster.send_request(0, "tenant0", Restore, &request).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
        start_time.elapsed()
    };
    let (statuses, duration) = tokio::join!(commits, restore);
    (duration, statuses.iter().filter(|status| **status != 200).count())
}

#[lantern_virtual_time::test]
async fn restore_under_steady_writes_fails_no_commit() {
    for seed in (crate::harness::read_seed()..).take(4) {
        let (duration, failure_count) = restore_under_steady_writes(seed).await;
        assert_eq!(failure_count, 0, "seed {seed}: the restore took {duration:?}");
        assert!(duration < Duration::from_secs(60), "seed {seed}: {duration:?}");
    }
}

/// Returns a cluster whose tenant has a tail that takes over 10 s to checkpoint, and that no bound shortens.
async fn create_long_tail() -> SlowLinkCluster {
    let mut fixture = SlowLinkCluster::start(1, 3600).await;
    fixture.cluster.options.min_link_bytes_per_second *= 8.0;
    fixture.cluster.options.idle_timeout = Duration::from_secs(10);
    fixture.limit_links(1).await;
    fixture.cluster.store.set_profile(FaultProfile::STANDARD);
    fixture.write_tail(4_000_000).await;
    let link_bytes_per_second = LINK_BYTES_PER_SECOND;
    fixture
        .cluster
        .store
        .set_profile(FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD });
    fixture
}

#[lantern_virtual_time::test]
async fn release_of_an_idle_tenant_with_a_long_tail_delays_no_commit() {
    let fixture = create_long_tail().await;
    let uploaded_bytes = fixture.cluster.store.get_statistics().bytes_in;
    while fixture.cluster.store.get_statistics().bytes_in < uploaded_bytes + 1_000_000 {
        sleep(Duration::from_millis(100)).await;
    }
    let start_time = Instant::now();
    fixture.commit_operations([create_blind_write()]).await;
    assert!(start_time.elapsed() < Duration::from_secs(3), "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn deletion_of_a_tenant_with_a_long_tail_serves_it_during_the_uploads() {
    let fixture = create_long_tail().await;
    let describe_tenant = async {
        sleep(Duration::from_secs(1)).await;
        let start_time = Instant::now();
        fixture.call_each_tenant(Describe, json!({})).await;
        assert!(start_time.elapsed() < Duration::from_secs(3), "{:?}", start_time.elapsed());
    };
    let (reply, ()) =
        tokio::join!(fixture.cluster.call_operation(0, "tenant0", Delete), describe_tenant);
    assert_eq!(reply.status, 200, "{reply:?}");
}

#[lantern_virtual_time::test]
async fn deletion_under_small_commits_ends_although_no_checkpoint_is_quick() {
    let fixture = create_long_tail().await;
    let write_latency = Latency { median_ms: 1600.0, sigma: 0.0, min_ms: 1600.0, max_ms: 1600.0 };
    fixture.cluster.store.set_profile(FaultProfile { write_latency, ..FaultProfile::NONE });
    let send_commits = join_all((0..60).map(async |index| {
        sleep(Duration::from_millis(500) * index).await;
        let commit = json!({"request_id": index.to_string(), "operations": [create_blind_write()]});
        fixture.cluster.send_request(0, "tenant0", Commit, &commit).await
    }));
    let (reply, _) =
        tokio::join!(fixture.cluster.call_operation(0, "tenant0", Delete), send_commits);
    assert_eq!(reply.status, 200, "{reply:?}");
}

/// On the fixture's own link, the uploads of a checkpoint exceed their timeout and are repeated.
const STEADY_LINK_BYTES_PER_SECOND: f64 = 2.5e6;

async fn start_steady_write_cluster(link_bytes_per_second: f64) -> SlowLinkCluster {
    add_steady_write_nodes(SlowLinkCluster::start(1, 3600).await, link_bytes_per_second).await
}

async fn add_steady_write_nodes(
    mut fixture: SlowLinkCluster,
    link_bytes_per_second: f64,
) -> SlowLinkCluster {
    fixture.cluster.options.min_link_bytes_per_second = link_bytes_per_second;
    fixture.limit_links(3).await;
    let profile = FaultProfile { link_bytes_per_second, ..FaultProfile::STANDARD };
    fixture.cluster.store.set_profile(profile);
    fixture
}

/// Writes through node 1 on 8 connections at 36% of the link's rate for 40 s, and runs `action` after
/// `delay_seconds`. Returns the commits that failed or took 5 s.
async fn run_under_steady_writes(
    fixture: &SlowLinkCluster,
    delay_seconds: u64,
    action: impl Future<Output = ()>,
) -> Vec<String> {
    let link_bytes_per_second = fixture.cluster.options.min_link_bytes_per_second;
    let (start_time, interval) = (Instant::now(), Duration::from_millis(50));
    let row_bytes = (0.36 * link_bytes_per_second * interval.as_secs_f64()) as usize;
    let connections = join_all((0..8).map(async |connection_index| {
        let mut failures = Vec::new();
        for index in (connection_index..800).step_by(8) {
            sleep_until(start_time + interval * index).await;
            let fields = json!({"note": fixture.create_random_text(row_bytes)});
            let upsert = json!({"op": "upsert", "id": index.to_string(), "fields": fields});
            let commit = json!({"request_id": index.to_string(), "operations": [upsert]});
            let send_time = Instant::now();
            let reply = fixture.cluster.send_request(1, "tenant0", Commit, &commit).await.unwrap();
            let latency = send_time.elapsed();
            if reply.status != 200 || latency.as_secs() >= 5 {
                failures.push(format!("{latency:?}: {reply:?}"));
            }
        }
        failures
    }));
    let delayed_action = async {
        sleep(Duration::from_secs(delay_seconds)).await;
        action.await;
    };
    tokio::join!(connections, delayed_action).0.concat()
}

#[lantern_virtual_time::test]
async fn drain_under_steady_writes_moves_the_tenant() {
    let fixture = start_steady_write_cluster(STEADY_LINK_BYTES_PER_SECOND).await;
    let node = fixture.cluster.get_node(0).node;
    let failures =
        run_under_steady_writes(&fixture, 15, fixture.cluster.drain_and_stop_node(0)).await;
    assert!(failures.is_empty(), "{failures:?}");
    assert_eq!(node.get_metrics().moves_total, 1);
}

#[lantern_virtual_time::test]
async fn restore_under_steady_writes_of_eight_connections_fails_no_commit() {
    let fixture = start_steady_write_cluster(STEADY_LINK_BYTES_PER_SECOND).await;
    let position = fixture.call_each_tenant(Describe, json!({})).await["position"].take();
    let restore = async {
        let request = json!({"request_id": "restore", "position": position});
        let reply = fixture.cluster.send_request(0, "tenant0", Restore, &request).await.unwrap();
        assert_eq!(reply.status, 200, "{reply:?}");
    };
    let failures = run_under_steady_writes(&fixture, 15, restore).await;
    assert!(failures.is_empty(), "{failures:?}");
}

/// The result depends on the latencies, so one seed could pass by chance. Each takes over a minute,
/// so pairs of seeds are separate tests, which run concurrently.
mod drain_under_steady_writes_on_a_slow_link_moves_the_tenant {
    macro_rules! test_seed_pairs {
        ($($name:ident: $offset:literal),*) => {$(
            #[lantern_virtual_time::test]
            async fn $name() {
                super::check_drains_on_a_slow_link($offset).await;
            }
        )*};
    }

    test_seed_pairs!(seeds_0_and_1: 0, seeds_2_and_3: 2, seeds_4_and_5: 4, seeds_6_and_7: 6);
}

async fn check_drains_on_a_slow_link(seed_offset: u64) {
    let seeds = (crate::harness::read_seed() + seed_offset..).take(2);
    for (seed, delay_seconds) in seeds.flat_map(|seed| (10..20).map(move |delay| (seed, delay))) {
        let fixture = SlowLinkCluster::start_with_seed(1, 3600, seed).await;
        let fixture = add_steady_write_nodes(fixture, LINK_BYTES_PER_SECOND).await;
        let (node, drain) =
            (fixture.cluster.get_node(0).node, fixture.cluster.drain_and_stop_node(0));
        let failure_count = run_under_steady_writes(&fixture, delay_seconds, drain).await.len();
        let result = (failure_count, node.get_metrics().moves_total);
        assert_eq!(result, (0, 1), "seed {seed}: a drain after {delay_seconds} s");
    }
}
