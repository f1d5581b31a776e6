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

#[test]
fn cache_homes_stay_while_their_tenant_grows_by_a_third() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.truncate(30);
    cluster.run_until_stable();
    let homes = cluster.get_assignment(1).cache_homes;
    for (percent, expects_change) in [(133, false), (150, true)] {
        let load = &mut cluster.tenants[1].0;
        load.payload_bytes = load.payload_bytes / 100 * percent;
        cluster.run_until_stable();
        let new_homes = cluster.get_assignment(1).cache_homes;
        assert!(homes.iter().all(|home| new_homes.contains(home)));
        assert_eq!(new_homes != homes, expects_change, "{percent}");
    }
}

#[test]
fn large_objects_that_hash_to_one_home_are_spread_and_then_stay() {
    let mut cluster = ModelCluster::new(0.1);
    cluster.nodes.retain(|id, _| id.0 < 4);
    cluster.tenants.truncate(1);
    let (load, owner) = &mut cluster.tenants[0];
    (*owner, load.index_bytes, load.payload_bytes) = (HostId(0), 0, 2 * CACHE_BYTES);
    cluster.run_until_stable();
    let assignment = cluster.get_assignment(0);
    let keys = (0..).map(|index| format!("object{index}"));
    let keys = keys.filter(|key| assignment.choose_cache_home(key, |_| true) == Some(HostId(1)));
    let keys = Vec::from_iter(keys.take(4));
    cluster.tenants[0].0.large_objects =
        keys.iter().map(|key| (key.clone(), CACHE_BYTES / 2)).collect();
    cluster.run_until_stable();
    let assignment = cluster.get_assignment(0);
    let homes = keys.iter().map(|key| assignment.choose_cache_home(key, |_| true).unwrap());
    assert_eq!(BTreeSet::from_iter(homes).len(), 4);
}

/// Triples the size of every tenant, so that the runs are nearly twice the size of all caches.
fn grow_beyond_the_caches(cluster: &mut ModelCluster) {
    for (load, _) in &mut cluster.tenants {
        load.index_bytes *= 3;
        load.payload_bytes *= 3;
    }
    cluster.run_rounds(30);
}

fn list_reader_counts(cluster: &ModelCluster) -> Vec<usize> {
    (0..20).map(|index| cluster.get_assignment(index).readers.len()).collect()
}

#[test]
fn small_caches_keep_only_the_readers_that_cpu_time_requires() {
    let mut cluster = ModelCluster::new(0.1);
    cluster.tenants[2].0.query_cores = 3.0;
    cluster.run_until_stable();
    assert!(list_reader_counts(&cluster)[..3].iter().all(|count| *count > 0));
    grow_beyond_the_caches(&mut cluster);
    let mut expected_counts = vec![0; 20];
    expected_counts[2] = 1;
    assert_eq!(list_reader_counts(&cluster), expected_counts);
}

#[test]
fn readers_return_when_the_caches_have_space_again() {
    let mut cluster = ModelCluster::new(0.1);
    grow_beyond_the_caches(&mut cluster);
    cluster.tenants.truncate(10);
    cluster.tenants.remove(0);
    cluster.run_rounds(30);
    for assignment in (0..9).map(|index| cluster.get_assignment(index)) {
        assert!(!assignment.readers.is_empty() && assignment.uncached_rank.is_none());
    }
}

#[test]
fn distributed_tenants_are_cached_by_their_queries_for_each_byte_and_noise_changes_none() {
    let mut cluster = ModelCluster::new(0.1);
    cluster.run_until_stable();
    let list_ranks = |cluster: &ModelCluster| {
        Vec::from_iter((0..20).map(|index| cluster.get_assignment(index).uncached_rank))
    };
    assert_eq!(list_ranks(&cluster), [None; 20]);
    cluster.tenants[1].0.query_rate *= 10.0;
    cluster.tenants[2].0.query_rate /= 10.0;
    grow_beyond_the_caches(&mut cluster);
    let ranks = list_ranks(&cluster);
    assert!(ranks[1].is_none() && ranks[2].is_some(), "{ranks:?}");

    for factor in [1.3, 1.0 / 1.3, 1.0 / 1.3, 1.3] {
        cluster.tenants[..20].iter_mut().for_each(|(load, _)| load.query_rate *= factor);
        cluster.run_rounds(2);
        assert_eq!(list_ranks(&cluster), ranks);
    }

    cluster.tenants[1].0.query_rate /= 100.0;
    cluster.tenants[2].0.query_rate *= 100.0;
    cluster.run_rounds(1);
    let ranks = list_ranks(&cluster);
    assert!(ranks[1].is_some() && ranks[2].is_none(), "{ranks:?}");
}

/// The three caches together have space for both tenants, but that of their owner has not.
#[test]
fn distributed_tenant_is_cached_only_if_each_of_its_hosts_has_space() {
    let mut cluster = ModelCluster::new(0.01);
    cluster.nodes.retain(|id, _| id.0 < 3);
    cluster.tenants.truncate(20);
    for (index, (load, owner)) in cluster.tenants.iter_mut().enumerate() {
        let byte_count = CACHE_BYTES / if index < 2 { 2 } else { 12 };
        (load.index_bytes, load.payload_bytes) = (byte_count, byte_count);
        load.query_rate = if index < 2 { 1000.0 } else { 1.0 };
        load.is_movable = false;
        *owner = HostId(0);
    }
    cluster.run_rounds(10);
    let is_cached = |index: &usize| cluster.get_assignment(*index).uncached_rank.is_none();
    assert_eq!((0..2).filter(is_cached).count(), 1);
}
