//! Readers, moves and standbys on caches that are cold or nearly full.

use super::*;

/// Multiplies the largest tenant's queries while the caches are cold and nearly full. `settle` runs
/// the planner before and after that. Returns the cluster and the second result of `settle`.
fn run_query_surge<T>(settle: impl Fn(&mut ModelCluster) -> T) -> (ModelCluster, T) {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.iter_mut().for_each(|(load, _)| load.payload_bytes += load.payload_bytes / 3);
    settle(&mut cluster);
    cluster.queried_cold_bytes = CACHE_BYTES / 20;
    cluster.tenants[0].0.query_cores *= 6.0;
    let result = settle(&mut cluster);
    (cluster, result)
}

#[test]
fn query_surge_changes_nothing_while_the_caches_are_cold() {
    let (_, counts) = run_query_surge(ModelCluster::run_until_stable);
    assert_eq!(counts, ChangeCounts::default(), "tenants move between cold caches");
}

#[test]
fn query_surge_adds_readers_as_soon_as_the_caches_are_warm() {
    let (mut cluster, _) = run_query_surge(ModelCluster::run_until_stable);
    let expected_counts = cluster.get_assignment(0).readers.len() + 1..=8;
    cluster.queried_cold_bytes = 0;
    cluster.run_until_stable();
    let count = cluster.get_assignment(0).readers.len();
    assert!(expected_counts.contains(&count), "{count} is not in {expected_counts:?}");
}

#[test]
fn added_readers_keep_the_mean_cache_fill_within_82_percent() {
    let (mut cluster, ()) = run_query_surge(|cluster| cluster.run_rounds(60));
    cluster.queried_cold_bytes = 0;
    cluster.run_until_stable();
    let mean_fill = cluster.list_cache_fills().iter().sum::<f64>() / 15.0;
    assert!(mean_fill <= 0.82, "the mean fill is {mean_fill}");
}

#[test]
fn indexes_of_standbys_fit_the_caches() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.run_until_stable();
    cluster.assert_within_capacity(0.65);
    assert_standbys_fit(&cluster);
}

#[test]
fn indexes_of_standbys_fit_the_caches_after_a_failure() {
    assert_standbys_fit(&run_node_failure());
}

#[test]
fn indexes_of_standbys_fit_the_caches_with_a_slow_node() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.nodes.insert(cluster.tenants[1].1, 0.3);
    cluster.run_until_stable();
    cluster.assert_within_capacity(0.7);
    assert_standbys_fit(&cluster);
}

fn assert_standbys_fit(cluster: &ModelCluster) {
    let fills = cluster.list_cache_fills_with_standbys();
    assert!(fills.iter().all(|fill| *fill < 0.92), "the fills are {fills:.2?}");
}
