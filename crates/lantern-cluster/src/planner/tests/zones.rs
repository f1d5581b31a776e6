//! The roles that replace an owner are in other zones than that owner.

use super::*;

impl ModelCluster {
    /// Counts the tenants whose standby, or whose second reader, is in the zone of their owner.
    fn count_zone_conflicts(&self) -> usize {
        let has_conflict = |index: &usize| {
            let Assignment { planned_owner, standby, readers, .. } = self.get_assignment(*index);
            let is_remote =
                |host: &&HostId| host.0 % self.zone_count != planned_owner.0 % self.zone_count;
            assert!(readers.is_empty() || readers.contains(&standby.unwrap()));
            !is_remote(&&standby.unwrap())
                || readers.iter().filter(is_remote).count() < readers.len().min(2)
        };
        (0..self.tenants.len()).filter(has_conflict).count()
    }
}

#[test]
fn standbys_and_second_readers_avoid_the_zone_of_the_owner() {
    for zone_count in [2, 3] {
        let mut cluster = ModelCluster { zone_count, ..ModelCluster::new(1.0) };
        cluster.run_until_stable();
        cluster.assert_within_capacity(0.8);
        assert!(cluster.get_assignment(0).readers.len() >= 2);
        assert_eq!(cluster.count_zone_conflicts(), 0, "{zone_count} zones");
    }
}

#[test]
fn roles_leave_the_zone_of_the_owner_within_the_download_budget() {
    let mut cluster = ModelCluster::new(1.0);
    cluster.run_until_stable();
    cluster.zone_count = 3;
    let conflict_count = cluster.count_zone_conflicts();
    assert!(conflict_count > 500, "{conflict_count}");

    cluster.queried_cold_bytes = CACHE_BYTES / 10;
    cluster.run_rounds(3);
    assert_eq!(cluster.count_zone_conflicts(), conflict_count);
    cluster.queried_cold_bytes = 0;
    cluster.run_until_stable();
    assert_eq!(cluster.count_zone_conflicts(), 0);
}

#[test]
fn single_zone_gives_the_same_plan_as_no_zones() {
    let [expected, actual] = [0, 1].map(|zone_count| {
        let mut cluster = ModelCluster { zone_count, ..ModelCluster::new(1.0) };
        cluster.run_until_stable();
        cluster.plan
    });
    assert!(actual == expected);
}
