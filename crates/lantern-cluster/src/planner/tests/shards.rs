//! A tenant whose index is several times one cache.

use super::*;
use crate::ShardAssignment;

const GIB: u64 = 1 << 30;

impl ModelCluster {
    /// Creates one tenant with `run_count` runs, whose indexes have 0.5 to 1.5 GiB, in three zones.
    fn with_corpus(node_count: u64, run_count: u64) -> Self {
        let mut cluster = Self { zone_count: 3, ..Self::new(0.1) };
        cluster.nodes = (0..node_count).map(|id| (HostId(id), 1.0)).collect();
        cluster.tenants.truncate(1);
        cluster.tenants[0].1 = HostId(0);
        (0..run_count).for_each(|index| cluster.add_run(index));
        cluster
    }

    fn add_run(&mut self, index: u64) {
        let load = &mut self.tenants[0].0;
        let index_bytes = ((0.5 + draw_fraction([index, 1])) * GIB as f64) as u64;
        load.sharded_runs.insert(format!("run{index}"), index_bytes);
        load.index_bytes = load.sharded_runs.values().sum::<u64>() + GIB;
        load.payload_bytes = 4 * load.index_bytes;
    }

    fn list_shards(&self) -> Vec<ShardAssignment> {
        self.get_assignment(0).shards
    }

    /// Checks that each run is in one shard with holders in two zones. Returns the largest index on a
    /// host, as a multiple of the mean.
    fn check_shards(&self) -> f64 {
        let (runs, mut sizes) = (&self.tenants[0].0.sharded_runs, BTreeMap::<_, u64>::new());
        let mut keys = Vec::new();
        for ShardAssignment { holders, run_keys } in self.list_shards() {
            let [first, second] = holders[..] else { panic!("the holders are {holders:?}") };
            assert_ne!(first.0 % 3, second.0 % 3);
            for host in holders {
                assert!(self.nodes.contains_key(&host));
                *sizes.entry(host).or_default() +=
                    run_keys.iter().map(|key| runs[key]).sum::<u64>();
            }
            keys.extend(run_keys);
        }
        keys.sort();
        assert_eq!(keys, Vec::from_iter(runs.keys().cloned()));
        assert_eq!(self.get_assignment(0).readers, []);
        let mean_bytes = sizes.values().sum::<u64>() as f64 / self.nodes.len() as f64;
        *sizes.values().max().unwrap() as f64 / mean_bytes
    }
}

#[test]
fn index_is_sharded_above_its_limit_and_until_it_is_far_below() {
    let objects = [("large", 4 * GIB), ("large.1", 4 * GIB), ("small", GIB / 20)];
    let count_runs = |index_gib, is_sharded| {
        select_sharded_runs(index_gib * GIB, CACHE_BYTES, is_sharded, objects.into_iter()).len()
    };
    assert_eq!([16, 17].map(|index_gib| count_runs(index_gib, false)), [0, 1]);
    assert_eq!([10, 11].map(|index_gib| count_runs(index_gib, true)), [0, 1]);
}

#[test]
fn run_that_exceeds_a_shard_is_divided_by_object() {
    let objects = [("a.b/huge", 5), ("a.b/huge.1", 5), ("a.b/large", 4), ("a.b/large.1", 4)];
    let objects = objects.into_iter().map(|(key, index_gib)| (key, index_gib * GIB));
    let mut cluster = ModelCluster::with_corpus(6, 0);
    cluster.tenants[0].0.sharded_runs = select_sharded_runs(18 * GIB, CACHE_BYTES, false, objects);
    cluster.run_rounds(1);
    assert_eq!(cluster.list_shards().len(), 3);
    let assignment = cluster.get_assignment(0);
    let find_holders = |name| assignment.find_holders(&format!("a.b/{name}")).unwrap();
    assert_ne!(find_holders("huge"), find_holders("huge.1"));
    assert_eq!(find_holders("large"), find_holders("large.1"));
}

#[test]
fn large_run_of_small_objects_is_spread_over_the_shards() {
    // An object has at most 16 MiB, and the first one of this run has no index.
    let keys = Vec::from_iter((1..=1280).map(|index| format!("huge.{index}")));
    let objects = keys.iter().map(|key| (key.as_str(), 16 << 20));
    let mut cluster = ModelCluster::with_corpus(12, 0);
    cluster.tenants[0].0.sharded_runs = select_sharded_runs(20 * GIB, CACHE_BYTES, false, objects);
    assert_eq!(cluster.tenants[0].0.sharded_runs.values().sum::<u64>(), 20 * GIB);
    cluster.run_rounds(1);
    let shards = cluster.list_shards();
    assert_eq!(Vec::from_iter(shards.iter().map(|shard| shard.run_keys.len() / 2)), [160; 4]);
    assert!(shards.iter().any(|shard| shard.run_keys.contains("huge")));
}

#[test]
fn nodes_hold_at_most_one_shard_each_or_else_two_each() {
    for (run_count, expected_count) in [(18, 4), (50, 6), (80, 12)] {
        let mut cluster =
            ModelCluster { zone_count: 0, ..ModelCluster::with_corpus(12, run_count) };
        cluster.run_until_stable();
        assert_eq!(cluster.list_shards().len(), expected_count);
        let holders = Vec::from_iter(cluster.get_assignment(0).iterate_holders());
        let count_shards = |host| holders.iter().filter(|holder| *holder == host).count();
        let max_count = cluster.nodes.keys().map(count_shards).max();
        assert_eq!(max_count, Some(holders.len().div_ceil(12)), "{run_count} runs");
    }
}

#[test]
fn merges_keep_the_shards_even_and_move_no_other_run() {
    let mut cluster = ModelCluster::with_corpus(15, 60);
    cluster.run_until_stable();
    assert!(cluster.check_shards() < 1.35);
    let holders = Vec::from_iter(cluster.list_shards().into_iter().map(|shard| shard.holders));
    for index in 0..200 {
        let previous = cluster.get_assignment(0);
        cluster.tenants[0].0.sharded_runs.remove(&format!("run{index}"));
        cluster.add_run(60 + index);
        cluster.run_rounds(3);
        assert!(cluster.check_shards() < 1.8);
        for key in previous.shards.iter().flat_map(|shard| &shard.run_keys) {
            let assignment = cluster.get_assignment(0);
            let first_holder = assignment.find_holders(key).map(|holders| holders[0]);
            assert!(first_holder.is_none_or(|host| host == previous.find_holders(key).unwrap()[0]));
        }
    }
    let shards = cluster.list_shards();
    let change_count =
        holders.iter().zip(&shards).filter(|(old, new)| **old != new.holders).count();
    assert!(change_count <= 3, "{change_count} shards have another holder");
}

#[test]
fn lost_holder_is_replaced_and_gets_its_shards_back() {
    let mut cluster = ModelCluster::with_corpus(15, 60);
    cluster.run_until_stable();
    let list_holder_sets = |cluster: &ModelCluster| {
        let shards = cluster.list_shards().into_iter();
        Vec::from_iter(shards.map(|shard| (BTreeSet::from_iter(shard.holders), shard.run_keys)))
    };
    let (shards, holder_sets) = (cluster.list_shards(), list_holder_sets(&cluster));
    let host = shards.iter().map(|shard| shard.holders[0]).find(|host| host.0 > 0).unwrap();
    cluster.nodes.remove(&host);
    cluster.absent_hosts.insert(host);
    cluster.run_rounds(3);
    assert_eq!(cluster.list_shards(), shards);

    cluster.absent_hosts.clear();
    cluster.run_rounds(1);
    cluster.check_shards();
    for (old, new) in shards.iter().zip(cluster.list_shards()) {
        assert!(old.holders.contains(&new.holders[0]) && old.run_keys == new.run_keys);
    }
    cluster.nodes.insert(host, 1.0);
    cluster.run_rounds(1);
    assert_eq!(list_holder_sets(&cluster), holder_sets);
}

#[test]
fn new_nodes_get_shards_and_a_small_index_has_none() {
    let mut cluster = ModelCluster::with_corpus(6, 60);
    cluster.run_until_stable();
    cluster.nodes.extend((6..15).map(|id| (HostId(id), 1.0)));
    cluster.run_until_stable();
    assert!(cluster.check_shards() < 2.0);

    let load = &mut cluster.tenants[0].0;
    (load.sharded_runs, load.index_bytes) = (BTreeMap::new(), GIB);
    cluster.run_rounds(1);
    assert_eq!(cluster.list_shards(), []);
}
