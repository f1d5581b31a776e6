//! Which hosts are absent, and which are flapping.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lantern_cluster::{ClusterView, HostId, NodeLoad, Plan};

/// A host keeps its roles for this long without reporting its load. That covers a restart, which
/// is much cheaper to wait for than its cache is to download elsewhere.
const MAX_ABSENCE: Duration = Duration::from_secs(50);

/// A host that fails twice within this time gets no new role or tenant for as long.
const FLAPPING_INTERVAL: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct HostTracker {
    absence_start_times: BTreeMap<HostId, Duration>,
    /// The time of each host's last failure, and whether it was a repeated one.
    failures: BTreeMap<HostId, (Duration, bool)>,
}

impl HostTracker {
    pub fn record_failures(&mut self, view: &ClusterView, previous: &ClusterView, now: Duration) {
        self.failures.retain(|_, (time, _)| now < *time + FLAPPING_INTERVAL);
        for member in view.iterate_new_failures(previous) {
            self.failures.insert(member.host, (now, self.failures.contains_key(&member.host)));
        }
    }

    pub fn is_flapping(&self, host: HostId) -> bool {
        self.failures.get(&host).is_some_and(|(_, is_repeated)| *is_repeated)
    }

    /// Returns the hosts that have roles in `plan`, and have been missing from `loads` for less
    /// than [`MAX_ABSENCE`].
    pub fn list_absent_hosts(
        &mut self,
        plan: &Plan,
        loads: &[NodeLoad],
        now: Duration,
    ) -> BTreeSet<HostId> {
        let mut hosts: BTreeSet<_> = (plan.iterate_assignments())
            .flat_map(|(_, assignment)| assignment.iterate_hosts())
            .collect();
        loads.iter().for_each(|load| _ = hosts.remove(&load.host));
        self.absence_start_times.retain(|host, _| hosts.contains(host));
        hosts.retain(|host| {
            now < *self.absence_start_times.entry(*host).or_insert(now) + MAX_ABSENCE
        });
        hosts
    }

    /// Call when another node plans, since hosts may then return unseen.
    pub fn clear_absences(&mut self) {
        self.absence_start_times.clear();
    }
}
