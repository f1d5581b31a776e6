//! Runs the planner against a model of a cluster that carries out each move within one round.

mod budget;
mod cache_space;
mod contention;
mod former_owners;
mod overload;
mod shards;
mod steady_load;
mod zones;

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::{Epoch, TenantName};
use twox_hash::XxHash3_64;

use super::*;
use crate::{HostId, successors::select_successors};

const CACHE_BYTES: u64 = 23 << 30;
const CORE_COUNT: f64 = 4.0;

#[derive(Default)]
struct ModelCluster {
    /// The speed of each node's cores.
    nodes: BTreeMap<HostId, f64>,
    /// Each with its owner, and with the cores that it needs at speed 1.
    tenants: Vec<(TenantLoad, HostId)>,
    absent_hosts: BTreeSet<HostId>,
    /// The zone of a node is its id modulo this count. With 0, nodes have no zone.
    zone_count: u64,
    /// On each node.
    queried_cold_bytes: u64,
    backlogs: BTreeMap<HostId, CpuBacklog>,
    planner: Planner,
    plan: Plan,
    /// Each reported CPU time is off by up to this fraction, and each size by a fifth of it.
    noise: f64,
    round_count: u64,
}

#[derive(Debug, Default, PartialEq)]
struct ChangeCounts {
    move_count: usize,
    role_change_count: usize,
}

fn draw_fraction(seeds: [u64; 2]) -> f64 {
    XxHash3_64::oneshot(seeds.map(u64::to_le_bytes).as_flattened()) as f64 / u64::MAX as f64
}

/// The environment variable `LANTERN_TEST_SEED` selects other noise and another initial placement.
fn read_seed() -> u64 {
    std::env::var("LANTERN_TEST_SEED").map_or(1, |seed| seed.parse().unwrap())
}

/// Returns the assignment of `tenant` without its former owner, whose role needs no download.
fn find_lasting_roles(plan: &Plan, tenant: &TenantName) -> Option<Assignment> {
    let mut assignment = plan.find_assignment(tenant)?.clone();
    assignment.take_former_owner();
    Some(assignment)
}

fn count_used_cores(load: &NodeLoad) -> f64 {
    let cores = load.tenants.iter().map(|tenant| tenant.write_cores + tenant.query_cores);
    f64::from(cores.chain(load.reader_cores.iter().map(|(_, cores)| *cores)).sum::<f32>())
}

impl ModelCluster {
    /// Creates 3,000 Zipf tenants with 40 million rows, 25,000 commits/s of 0.3 CPU ms and 2,500
    /// queries/s of 7.8 CPU ms, placed by hash on 15 nodes. `traffic` scales both rates.
    fn new(traffic: f64) -> Self {
        let weight_sum: f64 = (1..=3000).map(|rank| 1.0 / f64::from(rank)).sum();
        let create_tenant = |rank: u64| {
            let share = 1.0 / rank as f64 / weight_sum;
            let load = TenantLoad {
                name: TenantName::new(&format!("tenant{rank}")).unwrap(),
                epoch: Epoch(1),
                write_cores: (traffic * share * 7.5) as f32,
                query_cores: (traffic * share * 19.5) as f32,
                index_bytes: (share * 40e6 * 1200.0) as u64,
                payload_bytes: (share * 40e6 * 4000.0) as u64,
                large_objects: BTreeMap::new(),
                sharded_runs: BTreeMap::new(),
                has_queries: true,
                cache_state: CacheState::Warm,
                is_recently_opened: false,
                is_movable: true,
                request_rate: 0.0,
                query_rate: (traffic * share * 2500.0) as f32,
            };
            (load, HostId((draw_fraction([rank, 0]) * 15.0) as u64))
        };
        let nodes = (0..15).map(|id| (HostId(id), 1.0)).collect();
        Self { nodes, tenants: (1..=3000).map(create_tenant).collect(), ..Self::default() }
    }

    fn get_assignment(&self, index: usize) -> Assignment {
        let (load, owner) = &self.tenants[index];
        find_lasting_roles(&self.plan, &load.name).unwrap_or(Assignment::new(*owner))
    }

    fn create_loads(&self) -> Vec<NodeLoad> {
        let create_load = |(&id, &core_speed): (&HostId, &f64)| {
            let load = NodeLoad {
                host: id,
                zone: id.0.checked_rem(self.zone_count).map(|zone| zone.to_string().into()),
                accepts_roles: true,
                backlog: self.backlogs.get(&id).copied().unwrap_or_default(),
                is_starved: false,
                is_throttled: false,
                queried_cold_bytes: self.queried_cold_bytes,
                excess_bytes: 0,
                core_count: CORE_COUNT,
                core_speed,
                cache_bytes: CACHE_BYTES,
                tenants: Vec::new(),
                reader_cores: Vec::new(),
                cold_tenants: BTreeSet::new(),
            };
            (id, load)
        };
        let mut loads: BTreeMap<_, _> = self.nodes.iter().map(create_load).collect();
        for (index, (load, owner)) in self.tenants.iter().enumerate() {
            let error = self.noise * (2.0 * draw_fraction([index as u64, self.round_count]) - 1.0);
            let mut readers = self.get_assignment(index).readers;
            readers.retain(|reader| loads.contains_key(reader) && reader != owner);
            let mean_cores = (load.write_cores + load.query_cores) / (1 + readers.len()) as f32;
            let query_cores = (mean_cores - load.write_cores).max(0.0);
            let reader_cores = (load.query_cores - query_cores) / readers.len() as f32;
            let measure_cores =
                |cores: f32, node: &NodeLoad| cores * ((1.0 + error) / node.core_speed) as f32;
            let measure_bytes = |bytes: u64| (bytes as f64 * (1.0 + error / 5.0)) as u64;
            for reader in &readers {
                let node = loads.get_mut(reader).unwrap();
                node.reader_cores.push((load.name.clone(), measure_cores(reader_cores, node)));
            }
            let Some(node) = loads.get_mut(owner) else { continue };
            node.tenants.push(TenantLoad {
                write_cores: measure_cores(load.write_cores, node),
                query_cores: measure_cores(query_cores, node),
                index_bytes: measure_bytes(load.index_bytes),
                payload_bytes: measure_bytes(load.payload_bytes),
                ..load.clone()
            });
        }
        loads.into_values().collect()
    }

    /// Returns whether the plan has changed.
    fn run_round(&mut self, counts: &mut ChangeCounts) -> bool {
        let previous_checksum = self.plan.get_checksum();
        self.apply_loads(&self.create_loads(), counts);
        self.plan.get_checksum() != previous_checksum
    }

    /// Plans one round for `loads`, and carries out its moves.
    fn apply_loads(&mut self, loads: &[NodeLoad], counts: &mut ChangeCounts) -> Vec<RoleChange> {
        self.round_count += 1;
        let (plan, changes) = self.planner.compute_plan(&self.plan, loads, &self.absent_hosts);
        assert_eq!(self.plan.apply_update(plan.create_update(&self.plan)).as_ref(), Some(&plan));
        for (load, owner) in &mut self.tenants {
            let Some(next) = find_lasting_roles(&plan, &load.name) else { continue };
            assert!(
                next.standby != Some(next.planned_owner)
                    && !next.readers.contains(&next.planned_owner)
            );
            let list_caches = |assignment: &Assignment| {
                let replicas = assignment.readers.iter().copied().chain(assignment.standby);
                let index_nodes: BTreeSet<_> = replicas.chain([assignment.planned_owner]).collect();
                (index_nodes, assignment.cache_homes.clone())
            };
            counts.role_change_count +=
                usize::from(find_lasting_roles(&self.plan, &load.name).is_some_and(|previous| {
                    previous.planned_owner == next.planned_owner
                        && list_caches(&previous) != list_caches(&next)
                }));
            counts.move_count += usize::from(next.is_moving);
            *owner = if next.is_moving { next.planned_owner } else { *owner };
        }
        self.plan = plan;
        changes
    }

    fn run_rounds(&mut self, round_count: usize) {
        (0..round_count).for_each(|_| _ = self.run_round(&mut ChangeCounts::default()));
    }

    fn run_until_stable(&mut self) -> ChangeCounts {
        let mut counts = ChangeCounts::default();
        let round_count = (0..100).take_while(|_| self.run_round(&mut counts)).count();
        let (utilizations, fills) = (self.list_utilizations(), self.list_cache_fills());
        println!("{round_count} rounds, {counts:?}\nCPU {utilizations:.2?}\ncache {fills:.2?}");
        assert!(round_count < 100);
        counts
    }

    fn list_utilizations(&self) -> Vec<f64> {
        self.create_loads().iter().map(|load| count_used_cores(load) / CORE_COUNT).collect()
    }

    /// Counts what queries read, and not the indexes that only standbys hold.
    fn list_cache_fills(&self) -> Vec<f64> {
        let mut sizes: BTreeMap<_, _> = self.nodes.keys().map(|id| (*id, 0)).collect();
        for (index, (load, owner)) in self.tenants.iter().enumerate() {
            let Assignment { readers, mut cache_homes, .. } = self.get_assignment(index);
            for node in BTreeSet::from_iter(readers.into_iter().chain([*owner])) {
                *sizes.entry(node).or_default() += load.index_bytes;
            }
            cache_homes.extend(cache_homes.is_empty().then_some(*owner));
            for node in &cache_homes {
                *sizes.entry(*node).or_default() += load.payload_bytes / cache_homes.len() as u64;
            }
        }
        sizes.values().map(|bytes| *bytes as f64 / CACHE_BYTES as f64).collect()
    }

    fn list_cache_fills_with_standbys(&self) -> Vec<f64> {
        let mut fills = self.list_cache_fills();
        assert_eq!(fills.len(), self.nodes.len());
        for (index, (load, _)) in self.tenants.iter().enumerate() {
            let Assignment { standby, readers, .. } = self.get_assignment(index);
            if let Some(host) = standby.filter(|standby| !readers.contains(standby)) {
                let node_index = self.nodes.keys().position(|id| *id == host).unwrap();
                fills[node_index] += load.index_bytes as f64 / CACHE_BYTES as f64;
            }
        }
        fills
    }

    fn assert_within_capacity(&self, max_utilization: f64) {
        assert!(self.list_utilizations().iter().all(|value| *value < max_utilization));
        assert!(self.list_cache_fills().iter().all(|fill| *fill < 0.92));
    }
}

#[test]
fn zipf_tenants_fit_the_nodes_and_noise_causes_no_oscillation() {
    let mut cluster = ModelCluster::new(1.0);
    assert!(cluster.run_until_stable().move_count < 3000 / 5);
    cluster.assert_within_capacity(0.65);
    let largest = cluster.get_assignment(0);
    assert!(largest.cache_homes.len() >= 12 && largest.readers.contains(&largest.standby.unwrap()));
    for assignment in (5..3000).map(|index| cluster.get_assignment(index)) {
        assert!(assignment.standby.is_some());
        assert!(assignment.readers.is_empty() && assignment.cache_homes.is_empty());
    }

    // Noise moves a few tenants off the nodes that are at the limit, and then ever fewer.
    cluster.noise = 0.1;
    let counts = [30, 30].map(|round_count| {
        let mut counts = ChangeCounts::default();
        (0..round_count).for_each(|_| _ = cluster.run_round(&mut counts));
        counts
    });
    println!("{counts:?}");
    assert!(counts[1].move_count + counts[1].role_change_count < 30, "{counts:?}");
}

#[test]
fn failed_node_leaves_its_tenants_to_eight_successors() {
    run_node_failure();
}

/// Fails the largest tenant's owner, and checks the plans before and after that.
fn run_node_failure() -> ModelCluster {
    let mut cluster = ModelCluster::new(1.0);
    cluster.run_until_stable();
    let mut counts = BTreeMap::<_, BTreeMap<_, usize>>::new();
    let assignments = (0..3000).map(|index| cluster.get_assignment(index));
    for assignment in assignments.filter(|assignment| assignment.readers.is_empty()) {
        *counts.entry(assignment.owner).or_default().entry(assignment.standby).or_default() += 1;
    }
    for counts in counts.values().filter(|counts| counts.values().sum::<usize>() > 100) {
        let max_count = counts.values().sum::<usize>() / 8 * 3 / 2;
        assert!(
            counts.len() == 8 && counts.values().all(|count| *count <= max_count),
            "{counts:?}"
        );
    }

    // The standbys stay while the tenants have no owner.
    let (failed, plan) = (cluster.tenants[0].1, cluster.plan.clone());
    cluster.nodes.remove(&failed);
    cluster.run_round(&mut ChangeCounts::default());
    for (load, owner) in cluster.tenants.iter_mut().filter(|(_, owner)| *owner == failed) {
        *owner = cluster.plan.find_assignment(&load.name).unwrap().standby.unwrap();
        assert_eq!(plan.find_assignment(&load.name).unwrap().standby, Some(*owner));
    }
    assert!(cluster.run_until_stable().move_count < 200);
    cluster.assert_within_capacity(0.7);
    cluster
}

#[test]
fn absent_host_changes_no_role_and_gets_its_tenants_back() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.run_until_stable();
    let plan = cluster.plan.clone();
    for absent in [cluster.tenants[0].1, cluster.tenants[2999].1] {
        cluster.nodes.remove(&absent);
        cluster.absent_hosts.insert(absent);
        let mut move_count = 0;
        for (load, owner) in cluster.tenants.iter_mut().filter(|(_, owner)| *owner == absent) {
            *owner = plan.find_assignment(&load.name).unwrap().standby.unwrap();
            move_count += 1;
        }
        assert_eq!(cluster.run_until_stable(), ChangeCounts::default());
        cluster.absent_hosts.clear();
        cluster.nodes.insert(absent, 1.0);
        assert_eq!(cluster.run_until_stable(), ChangeCounts { move_count, role_change_count: 0 });
        assert_eq!(cluster.plan, plan);
    }
}

#[test]
fn more_queries_add_readers_only_to_warm_caches_and_as_far_as_they_fit() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.iter_mut().for_each(|(load, _)| load.payload_bytes += load.payload_bytes / 3);
    cluster.run_rounds(60);
    let reader_count = cluster.get_assignment(0).readers.len();
    cluster.queried_cold_bytes = CACHE_BYTES / 20;
    cluster.tenants[0].0.query_cores *= 6.0;
    cluster.run_rounds(60);
    assert_eq!(cluster.get_assignment(0).readers.len(), reader_count);
    cluster.queried_cold_bytes = 0;
    cluster.run_until_stable();
    assert!((reader_count + 1..=8).contains(&cluster.get_assignment(0).readers.len()));
    assert!(cluster.list_cache_fills().iter().sum::<f64>() / 15.0 <= 0.87);
}

#[test]
fn overloaded_node_sheds_tenants_although_no_cache_has_space() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.drain(..20);
    cluster.tenants.iter_mut().for_each(|(load, _)| load.payload_bytes *= 3);
    cluster.run_until_stable();
    for id in 0..4 {
        cluster.nodes.insert(HostId(id), 0.25);
    }
    cluster.run_until_stable();
    assert!(cluster.list_utilizations().iter().all(|utilization| *utilization < 0.8));
}

#[test]
fn overloaded_node_moves_no_tenant_to_cold_caches() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.run_until_stable();
    cluster.nodes.insert(cluster.tenants[2999].1, 0.3);
    cluster.queried_cold_bytes = CACHE_BYTES / 10;
    assert_eq!(cluster.run_until_stable(), ChangeCounts::default());
    cluster.queried_cold_bytes = 0;
    assert!(cluster.run_until_stable().move_count > 0);
}

#[test]
fn divided_tenant_loses_its_unused_readers_after_36_hours() {
    let mut cluster = ModelCluster::new(2.0);
    cluster.tenants.truncate(1);
    cluster.run_rounds(60);
    cluster.tenants[0].0.query_cores = 0.0;
    cluster.run_rounds(DIVIDED_RETENTION_ROUND_COUNT as usize);
    assert!(cluster.get_assignment(0).readers.len() > 2);
    cluster.run_rounds(2);
    assert_eq!(cluster.get_assignment(0).readers.len(), 2);
}

#[test]
fn surge_of_a_minute_adds_no_reader_to_a_divided_tenant() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.truncate(30);
    cluster.run_rounds(60);
    let readers = cluster.get_assignment(0).readers;
    cluster.tenants[0].0.query_cores *= 3.0;
    cluster.run_rounds(40);
    assert_eq!(cluster.get_assignment(0).readers, readers);
    cluster.run_rounds(10);
    assert!(cluster.get_assignment(0).readers.len() > readers.len());
}

#[test]
fn quiet_hour_and_idle_hour_keep_the_roles_of_the_largest_tenant() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.truncate(30);
    cluster.run_until_stable();
    let assignment = cluster.get_assignment(0);
    assert!(assignment.readers.len() > 1);
    cluster
        .tenants
        .iter_mut()
        .for_each(|(load, _)| (load.write_cores, load.query_cores) = (0.0, 0.0));
    cluster.run_rounds(1800);
    let tenants = std::mem::take(&mut cluster.tenants);
    cluster.run_rounds(1800);
    cluster.tenants = tenants;
    assert_eq!(cluster.get_assignment(0), assignment);
    assert_eq!(cluster.get_assignment(29).standby, None);
}

#[test]
fn stored_plan_round_trips_and_damage_is_detected() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.truncate(3);
    cluster.run_until_stable();
    let bytes = cluster.plan.encode(7);
    assert_eq!(Plan::decode(&bytes).as_ref(), Some(&cluster.plan));
    for index in 0..bytes.len() {
        let mut damaged = bytes.clone();
        damaged[index] ^= 1;
        assert!(Plan::decode(&damaged).is_none_or(|plan| plan == cluster.plan));
    }
}

#[test]
fn slow_node_gets_less_and_new_node_gets_its_share() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.nodes.insert(cluster.tenants[1].1, 0.3);
    cluster.run_until_stable();
    cluster.assert_within_capacity(0.7);
    cluster.nodes.insert(HostId(15), 1.0);
    cluster.run_until_stable();
    assert!(cluster.list_utilizations()[15] > 0.3);
    let is_standby = |index: &usize| cluster.get_assignment(*index).standby == Some(HostId(15));
    assert!((0..3000).filter(is_standby).count() > 100);
}

#[test]
fn node_without_idle_time_sheds_tenants_although_their_cpu_time_is_normal() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.run_until_stable();
    let saturated = cluster.tenants[2999].1;
    let limit_cores = |load: NodeLoad| {
        let idle_cores = if load.host == saturated { 0.0 } else { CORE_COUNT };
        NodeLoad { core_count: load.count_available_cores(idle_cores), ..load }
    };
    let loads: Vec<_> = cluster.create_loads().into_iter().map(limit_cores).collect();
    let (plan, _) = cluster.planner.compute_plan(&cluster.plan, &loads, &BTreeSet::new());
    let assignments = plan.iterate_assignments().filter(|(_, assignment)| assignment.is_moving);
    assert_eq!(BTreeSet::from_iter(assignments.map(|(_, moved)| moved.owner)), [saturated].into());
}

#[test]
fn light_load_moves_tenants_only_to_a_new_node() {
    let mut cluster = ModelCluster::new(0.05);
    for (index, (load, owner)) in cluster.tenants.iter_mut().enumerate() {
        (load.index_bytes, load.payload_bytes) = (load.index_bytes / 80, load.payload_bytes / 80);
        *owner = HostId(index as u64 % 15);
    }
    assert_eq!(cluster.run_until_stable().move_count, 0);
    cluster.nodes.insert(HostId(15), 1.0);
    let move_count = cluster.run_until_stable().move_count;
    let tenant_count = cluster.tenants.iter().filter(|(_, owner)| *owner == HostId(15)).count();
    assert!(cluster.list_utilizations()[15] < 0.05);
    assert!(tenant_count > 80 && move_count == tenant_count, "{move_count} {tenant_count}");
}

#[test]
fn readers_follow_the_queries_of_a_tenant_without_cache_homes() {
    let mut cluster = ModelCluster::new(0.0);
    cluster.tenants = vec![cluster.tenants.swap_remove(9)];
    for (query_cores, expected_count) in [(1.9, 0), (7.0, 3), (5.0, 3), (3.0, 2), (1.0, 0)] {
        cluster.tenants[0].0.query_cores = query_cores;
        cluster.run_until_stable();
        assert_eq!(cluster.get_assignment(0).readers.len(), expected_count, "{query_cores}");
    }
}

#[test]
fn tenant_of_three_caches_fits_six_nodes() {
    let mut cluster = ModelCluster::new(0.1);
    cluster.nodes.retain(|id, _| id.0 < 6);
    cluster.tenants.truncate(1);
    let (load, owner) = &mut cluster.tenants[0];
    *owner = HostId(0);
    (load.index_bytes, load.payload_bytes) = (CACHE_BYTES / 10 * 7, CACHE_BYTES / 10 * 23);
    cluster.run_until_stable();
    cluster.assert_within_capacity(1.0);
    assert!(cluster.list_cache_fills_with_standbys().iter().all(|fill| *fill < 0.92));
    assert!(cluster.get_assignment(0).standby.is_some());
}

#[test]
fn data_beyond_all_caches_is_spread_evenly() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.iter_mut().for_each(|(load, _)| load.payload_bytes *= 4);
    cluster.run_until_stable();
    for fills in [cluster.list_cache_fills(), cluster.list_cache_fills_with_standbys()] {
        let mean_fill = fills.iter().sum::<f64>() / 15.0;
        assert!(fills.iter().all(|fill| *fill < 1.2 * mean_fill), "{fills:.2?}");
    }
    assert_eq!(cluster.get_assignment(0).cache_homes.len(), 15);
}

#[test]
fn plan_for_60_nodes_omits_idle_tenants_and_gives_each_owner_eight_standby_nodes() {
    let mut cluster = ModelCluster::new(1.0);
    let idle_load = TenantLoad {
        write_cores: 0.0,
        query_cores: 0.0,
        index_bytes: 100_000,
        payload_bytes: 400_000,
        has_queries: false,
        is_movable: false,
        ..cluster.tenants[0].0.clone()
    };
    cluster.tenants.extend((0..97_000).map(|index| {
        let name = TenantName::new(&format!("idle{index}")).unwrap();
        (TenantLoad { name, ..idle_load.clone() }, HostId(0))
    }));
    cluster.nodes = (0..60).map(|id| (HostId(id), 1.0)).collect();
    for (index, (_, owner)) in cluster.tenants.iter_mut().enumerate() {
        *owner = HostId(index as u64 % 60);
    }
    cluster.run_round(&mut ChangeCounts::default());
    assert_eq!(cluster.plan.iterate_assignments().count(), 3000);
    for owner in 0..60 {
        // A tenant that moves to its standby has exchanged the two roles.
        let assignments = (owner..3000).step_by(60).map(|index| cluster.get_assignment(index));
        let standbys =
            assignments.filter(|assignment| assignment.readers.is_empty()).map(|assignment| {
                let Assignment { owner, planned_owner, standby, .. } = assignment;
                if standby == Some(owner) { Some(planned_owner) } else { standby }
            });
        let mut counts = BTreeMap::<_, usize>::new();
        standbys.for_each(|standby| *counts.entry(standby.unwrap()).or_default() += 1);
        let others = (0..60).filter(|id| *id != owner as u64).map(HostId).collect();
        let successors = select_successors(HostId(owner as u64), others, |host| (*host, false));
        assert_eq!(BTreeSet::from_iter(counts.keys()), BTreeSet::from_iter(&successors));
        assert!(
            counts.len() == 8 && counts.values().all(|count| *count <= 50 / 8 * 3 / 2),
            "{counts:?}"
        );
    }
}

#[test]
fn update_applies_only_to_its_base_unless_it_is_complete() {
    let mut cluster = ModelCluster::new(1.0);
    let plans = [30, 20, 10].map(|tenant_count| {
        cluster.tenants.truncate(tenant_count);
        Planner::default().compute_plan(&Plan::default(), &cluster.create_loads(), &[].into()).0
    });
    assert_eq!(plans[0].apply_update(plans[2].create_update(&plans[1])), None);
    let complete_update = plans[2].create_update(&Plan::default());
    assert_eq!(plans[0].apply_update(complete_update).as_ref(), Some(&plans[2]));
}
