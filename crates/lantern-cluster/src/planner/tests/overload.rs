//! Nodes that are really overloaded, and hosts that return after their roles were replaced.

use super::*;

impl ModelCluster {
    /// Returns a cluster that has run a steady load for long enough to fill its averages.
    pub(super) fn start_steady(traffic: f64) -> Self {
        let mut cluster = Self { zone_count: 3, ..Self::new(traffic) };
        cluster.run_rounds(150);
        cluster
    }

    pub(super) fn count_tenants(&self, host: HostId) -> usize {
        self.tenants.iter().filter(|(_, owner)| *owner == host).count()
    }

    /// Removes `hosts`, whose tenants go to their standbys.
    pub(super) fn fail_hosts(&mut self, hosts: &BTreeSet<HostId>) {
        self.nodes.retain(|host, _| !hosts.contains(host));
        for (load, owner) in self.tenants.iter_mut().filter(|(_, owner)| hosts.contains(owner)) {
            *owner = self.plan.find_assignment(&load.name).unwrap().standby.unwrap();
        }
    }
}

#[test]
fn moving_hot_set_leaves_no_node_overloaded_for_more_than_three_rounds() {
    let mut cluster = ModelCluster::start_steady(1.0);
    for host in [3, 7, 11].map(HostId) {
        let small_indexes = (100..3000).filter(|index| cluster.tenants[*index].1 == host);
        let hot_indexes = Vec::from_iter(small_indexes.take(6));
        hot_indexes.iter().for_each(|index| cluster.tenants[*index].0.query_cores += 0.6);
        assert!(cluster.list_utilizations()[host.0 as usize] > 1.1);
        cluster.run_rounds(3);
        let utilizations = cluster.list_utilizations();
        assert!(utilizations.iter().all(|value| *value < 0.81), "{utilizations:.2?}");
        cluster.run_rounds(30);
        hot_indexes.iter().for_each(|index| cluster.tenants[*index].0.query_cores -= 0.6);
    }
}

#[test]
fn backlog_in_a_busy_cluster_moves_tenants_only_if_it_outlasts_noise() {
    let mut cluster = ModelCluster::start_steady(1.5);
    let host = cluster.tenants[2999].1;
    let tenant_count = cluster.count_tenants(host);
    cluster.backlogs.insert(host, CpuBacklog::Requests);
    cluster.run_rounds(20);
    assert_eq!(cluster.count_tenants(host), tenant_count);
    cluster.run_rounds(1);
    assert!(cluster.count_tenants(host) < tenant_count);
}

#[test]
fn successor_with_a_backlog_sheds_its_light_tenants_at_once() {
    let mut cluster = ModelCluster::start_steady(1.0);
    let (failed, successor) = (cluster.tenants[1].1, cluster.get_assignment(1).standby.unwrap());
    // Earlier overloads have taken its heavier tenants.
    for (load, _) in cluster.tenants.iter_mut().filter(|(_, owner)| *owner == successor) {
        (load.write_cores, load.query_cores) = (0.0005, 0.001);
    }
    cluster.run_rounds(1);
    cluster.fail_hosts(&[failed].into());
    cluster.absent_hosts.insert(failed);
    let tenant_count = cluster.count_tenants(successor);
    cluster.backlogs.insert(successor, CpuBacklog::Requests);
    cluster.run_rounds(3);
    let remaining_count = cluster.count_tenants(successor);
    assert!(remaining_count < tenant_count * 2 / 3, "{remaining_count} of {tenant_count}");
}

#[test]
fn node_whose_checkpoints_lag_sheds_its_other_tenants_even_to_cold_caches() {
    let mut cluster = ModelCluster::start_steady(1.0);
    let host = cluster.tenants[0].1;
    (2000..2150).for_each(|index| cluster.tenants[index].1 = host);
    cluster.plan = Plan::new(BTreeMap::from_iter(
        (cluster.plan.iterate_assignments().map(|(name, roles)| (name.clone(), roles.clone())))
            .filter(|(name, _)| {
                cluster.tenants[2000..2150].iter().all(|(load, _)| load.name != *name)
            }),
    ));
    cluster.queried_cold_bytes = CACHE_BYTES / 5;
    cluster.backlogs.insert(host, CpuBacklog::Checkpoints);
    cluster.run_rounds(5);
    assert_eq!((cluster.count_tenants(host), cluster.tenants[0].1), (1, host));
}

#[test]
fn cold_node_with_a_backlog_sheds_tenants_to_idle_nodes_that_are_cold_too() {
    let mut cluster = ModelCluster::start_steady(0.5);
    let host = cluster.tenants[2999].1;
    let tenant_count = cluster.count_tenants(host);
    cluster.queried_cold_bytes = CACHE_BYTES / 5;
    cluster.tenants.iter_mut().for_each(|(load, _)| load.cache_state = CacheState::Warming);
    cluster.backlogs.insert(host, CpuBacklog::Requests);
    cluster.run_rounds(3);
    assert!(cluster.count_tenants(host) < tenant_count);
}

#[test]
fn zone_that_returns_after_its_roles_were_replaced_gets_them_back_from_a_new_planner() {
    let mut cluster = ModelCluster::start_steady(0.7);
    let (plan, zone) = (cluster.plan.clone(), BTreeSet::from([0, 3, 6, 9, 12].map(HostId)));
    cluster.fail_hosts(&zone);
    cluster.run_rounds(30);
    let has_lost_host = |roles: &Assignment| roles.iterate_hosts().any(|host| zone.contains(&host));
    assert!(!cluster.plan.iterate_assignments().any(|(_, roles)| has_lost_host(roles)));

    cluster.planner = Planner::default();
    cluster.plan = Plan::decode(&cluster.plan.encode(1)).unwrap();
    cluster.nodes.extend(zone.iter().map(|host| (*host, 1.0)));
    // The returned nodes have yet to download the runs of the last minute.
    cluster.queried_cold_bytes = CACHE_BYTES / 20;
    cluster.run_until_stable();
    for (name, roles) in plan.iterate_assignments().filter(|(_, roles)| has_lost_host(roles)) {
        assert_eq!(cluster.plan.find_assignment(name), Some(roles), "{name}");
    }
}

#[test]
fn former_roles_expire() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.tenants.truncate(100);
    cluster.run_until_stable();
    cluster.fail_hosts(&[cluster.tenants[0].1].into());
    let has_former_roles = |cluster: &ModelCluster| {
        cluster.plan.iterate_assignments().any(|(_, roles)| roles.former_roles.is_some())
    };
    cluster.run_rounds(440);
    assert!(has_former_roles(&cluster));
    cluster.run_rounds(20);
    assert!(!has_former_roles(&cluster));
}
