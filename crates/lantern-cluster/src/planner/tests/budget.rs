//! What changes while the budget of cold bytes is zero, and what a starved node causes.

use super::*;

impl ModelCluster {
    /// Runs rounds on the loads that `edit_load` has changed.
    pub(super) fn run_edited_rounds(
        &mut self,
        count: usize,
        edit_load: impl Fn(&mut NodeLoad),
    ) -> ChangeCounts {
        let mut counts = ChangeCounts::default();
        for _ in 0..count {
            let mut loads = self.create_loads();
            loads.iter_mut().for_each(&edit_load);
            self.apply_loads(&loads, &mut counts);
        }
        counts
    }

    /// Returns a host that owns no tenant with readers, and has none of their roles.
    fn find_plain_host(&self) -> HostId {
        let assignments = Vec::from_iter((0..10).map(|index| self.get_assignment(index)));
        let has_role = |host: &HostId| {
            let mut replicated = assignments.iter().filter(|roles| !roles.readers.is_empty());
            replicated.any(|roles| roles.owner == *host || roles.readers.contains(host))
        };
        self.nodes.keys().copied().find(|host| !has_role(host)).unwrap()
    }
}

#[test]
fn throttling_bucket_defers_the_share_of_a_new_node_and_the_relief_of_queries() {
    let mut cluster = ModelCluster::start_steady(0.7);
    cluster.backlogs.insert(cluster.find_plain_host(), CpuBacklog::Requests);
    cluster.nodes.insert(HostId(15), 1.0);
    assert_eq!(
        cluster.run_edited_rounds(60, |load| load.is_throttled = true),
        ChangeCounts::default()
    );
    // The fault of a single node is not the bucket's.
    cluster.run_edited_rounds(30, |load| load.is_throttled = load.host == HostId(0));
    assert!(cluster.count_tenants(HostId(15)) > 100);
}

#[test]
fn node_whose_checkpoints_lag_gets_relief_while_it_is_starved_and_the_bucket_throttles() {
    let mut cluster = ModelCluster::start_steady(1.0);
    let host = cluster.find_plain_host();
    let get_utilization = |cluster: &ModelCluster| cluster.list_utilizations()[host.0 as usize];
    let (utilization, tenant_count) = (get_utilization(&cluster), cluster.count_tenants(host));
    cluster.backlogs.insert(host, CpuBacklog::Checkpoints);
    cluster.run_edited_rounds(1, |load| {
        load.is_throttled = true;
        load.is_starved = load.host == host;
    });
    assert!(get_utilization(&cluster) < 0.6 * utilization);
    assert!(cluster.count_tenants(host) > tenant_count * 3 / 4);
}

#[test]
fn starved_node_keeps_its_tenants_until_that_has_become_its_normal_state() {
    let mut cluster = ModelCluster::start_steady(1.0);
    let host = cluster.find_plain_host();
    let core_count = CORE_COUNT * cluster.list_utilizations()[host.0 as usize];
    let starve_node = |load: &mut NodeLoad| {
        if load.host == host {
            (load.is_starved, load.core_count) = (true, core_count);
        }
    };
    assert_eq!(cluster.run_edited_rounds(115, starve_node), ChangeCounts::default());
    assert!(cluster.run_edited_rounds(10, starve_node).move_count > 0);
}

#[test]
fn data_beyond_the_caches_moves_only_uncached_tenants_and_only_to_free_space() {
    let mut cluster = ModelCluster::start_steady(0.7);
    cluster.tenants.iter_mut().for_each(|(load, _)| load.payload_bytes *= 3);
    for (load, _) in cluster.tenants[30..].iter_mut().step_by(2) {
        load.cache_state = CacheState::Uncached;
    }
    cluster.noise = 0.3;
    cluster.backlogs.insert(cluster.find_plain_host(), CpuBacklog::Requests);
    let report_excess = |load: &mut NodeLoad| load.excess_bytes = u64::from(load.host.0 < 15) << 30;
    assert_eq!(cluster.run_edited_rounds(60, report_excess).move_count, 0);

    cluster.nodes.insert(HostId(15), 1.0);
    cluster.run_edited_rounds(30, report_excess);
    assert!((0.7..0.95).contains(&cluster.list_cache_fills()[15]));
    let mut moved_tenants = cluster.tenants.iter().filter(|(_, owner)| *owner == HostId(15));
    assert!(moved_tenants.all(|(load, _)| load.cache_state == CacheState::Uncached));
}

#[test]
fn tenant_gets_one_more_reader_when_its_nodes_have_no_idle_time_for_its_usual_queries() {
    let mut cluster = ModelCluster::start_steady(0.8);
    let Assignment { owner, readers, .. } = cluster.get_assignment(0);
    let starve_nodes = |load: &mut NodeLoad| {
        if load.host == owner || readers.contains(&load.host) {
            (load.is_starved, load.core_count) = (true, load.count_available_cores(0.0));
        }
    };
    cluster.run_edited_rounds(10, starve_nodes);
    let new_readers = cluster.get_assignment(0).readers;
    assert!(readers.iter().all(|reader| new_readers.contains(reader)));
    assert_eq!(new_readers.len(), readers.len() + 1);
}
