//! The node that a tenant leaves stays one of its readers until the new owner is warm.

use super::*;

impl ModelCluster {
    /// Plans a round in which the owner reports the tenant `index` as `cache_state`, and returns its
    /// former owner.
    fn plan_former_owner(&mut self, index: usize, cache_state: CacheState) -> Option<HostId> {
        self.tenants[index].0.cache_state = cache_state;
        self.run_rounds(1);
        let assignment = self.plan.find_assignment(&self.tenants[index].0.name).unwrap();
        assert_eq!(assignment.readers, Vec::from_iter(assignment.former_owner));
        assignment.former_owner
    }
}

#[test]
fn source_of_a_move_is_a_reader_from_the_start_until_the_target_is_warm() {
    let mut cluster = ModelCluster::start_steady(1.0);
    cluster.nodes.insert(HostId(15), 1.0);
    let find_moved_tenant = |_| {
        cluster.run_rounds(1);
        (20..3000).find(|index| cluster.tenants[*index].1 == HostId(15))
    };
    let index = (0..10).find_map(find_moved_tenant).unwrap();
    let assignment = cluster.plan.find_assignment(&cluster.tenants[index].0.name).unwrap().clone();
    assert_eq!(assignment.readers, [assignment.owner]);
    cluster.tenants[index].0.is_recently_opened = true;
    for _ in 0..3 {
        assert_eq!(cluster.plan_former_owner(index, CacheState::Warming), Some(assignment.owner));
    }
    assert_eq!(cluster.plan_former_owner(index, CacheState::Warm), None);
    assert_eq!(cluster.plan_former_owner(index, CacheState::Warming), None);
}

#[test]
fn owner_that_returns_with_an_empty_cache_is_no_reader() {
    const INDEX: usize = 100;
    let mut cluster = ModelCluster::start_steady(1.0);
    let (name, failed) = (cluster.tenants[INDEX].0.name.clone(), cluster.tenants[INDEX].1);
    cluster.fail_hosts(&[failed].into());
    cluster.absent_hosts.insert(failed);
    cluster.tenants[INDEX].0.is_recently_opened = true;
    assert_eq!(cluster.plan_former_owner(INDEX, CacheState::Warming), Some(failed));
    cluster.absent_hosts.clear();
    cluster.nodes.insert(failed, 1.0);
    cluster.run_edited_rounds(1, |load| load.cold_tenants = [name.clone()].into());
    assert_eq!(cluster.plan.find_assignment(&name).unwrap().readers, []);
}

#[test]
fn failed_owner_is_a_reader_of_its_cold_successor_until_it_has_the_tenant_back() {
    const INDEX: usize = 100;
    let mut cluster = ModelCluster::start_steady(1.0);
    let failed = cluster.tenants[INDEX].1;
    cluster.fail_hosts(&[failed].into());
    cluster.absent_hosts.insert(failed);
    cluster.tenants[INDEX].0.is_recently_opened = true;
    assert_eq!(cluster.plan_former_owner(INDEX, CacheState::Warming), Some(failed));
    cluster.tenants[INDEX].0.is_recently_opened = false;
    assert_eq!(cluster.plan_former_owner(INDEX, CacheState::Uncached), Some(failed));
    cluster.absent_hosts.clear();
    cluster.nodes.insert(failed, 1.0);
    for _ in 0..20 {
        if cluster.tenants[INDEX].1 != failed {
            assert_eq!(cluster.plan_former_owner(INDEX, CacheState::Uncached), Some(failed));
        }
    }
    assert_eq!(cluster.tenants[INDEX].1, failed);
    assert_eq!(cluster.plan_former_owner(INDEX, CacheState::Warming), None);
}
