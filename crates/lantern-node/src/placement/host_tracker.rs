//! Which hosts are absent, and which are flapping.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use lantern_cluster::{ClusterView, HostId, NodeLoad, Plan};

/// A host keeps its roles for this long without reporting its load. That covers a restart, which
/// is much cheaper to wait for than its cache is to download elsewhere.
pub(super) const MAX_ABSENCE: Duration = Duration::from_secs(50);

/// A host that fails twice within this time gets no new role or tenant for as long.
const FLAPPING_INTERVAL: Duration = Duration::from_secs(120);

/// The time of each host's last failure, and whether it was a repeated one.
#[derive(Default)]
pub(super) struct HostFailures(BTreeMap<HostId, (Duration, bool)>);

impl HostFailures {
    pub fn record_failures(&mut self, view: &ClusterView, previous: &ClusterView, now: Duration) {
        self.0.retain(|_, (time, _)| now < *time + FLAPPING_INTERVAL);
        for member in view.iterate_new_failures(previous) {
            match self.0.get(&member.host) {
                // The votes against a silent member can come and go before its eviction.
                Some((time, _)) if member.last_reply_time <= Some(*time) => {}
                failure => _ = self.0.insert(member.host, (now, failure.is_some())),
            }
        }
    }

    pub fn list_flapping_hosts(&self, now: Duration) -> BTreeSet<HostId> {
        (self.0.iter())
            .filter(|(_, (time, is_repeated))| *is_repeated && now < *time + FLAPPING_INTERVAL)
            .map(|(host, _)| *host)
            .collect()
    }
}

#[derive(Default)]
pub(super) struct HostTracker {
    absence_start_times: BTreeMap<HostId, Duration>,
}

impl HostTracker {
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
}
