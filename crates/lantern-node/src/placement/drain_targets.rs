//! Keeps a drain from sending tenants to a standby that has no CPU time for them.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use futures::future::join_all;
use lantern_cluster::{ClusterView, CpuUsage, HostId, MAX_SMALL_TENANT_BYTES, Peer};
use parking_lot::Mutex;

use super::{
    Placement,
    load_reports::{LoadReply, REPORT_TIMEOUT},
};
use crate::ownership::OpenTenant;

/// The spare cores that each other node has reported, less those of the tenants that it has been given.
pub(super) struct SpareCores(Mutex<BTreeMap<HostId, f64>>);

impl Placement {
    pub(super) async fn fetch_spare_cores(&self) -> SpareCores {
        let view = self.context.cluster.get_view();
        let others = view
            .members
            .iter()
            .filter(|member| member.is_available() && member.peer != *self.context.get_local());
        let requests = others.map(|member| self.request_load(&member.peer, REPORT_TIMEOUT));
        let loads = join_all(requests).await.into_iter().filter_map(|reply| match reply {
            LoadReply::Report(report) => Some(report.load),
            LoadReply::Absent | LoadReply::Lost => None,
        });
        SpareCores(Mutex::new(loads.map(|load| (load.host, load.count_spare_cores())).collect()))
    }

    pub(super) fn sort_by_falling_load(&self, tenants: &mut [Arc<OpenTenant>]) {
        tenants.sort_by_cached_key(|open| Reverse(self.count_tenant_cores(open).to_bits()));
    }

    /// Returns the cores that `open` uses on this node.
    fn count_tenant_cores(&self, open: &OpenTenant) -> f64 {
        CpuUsage::count_used_cores([self.load_meter.get_tenant_load(&open.name)].into_iter())
    }

    /// Returns `preferred`, unless that lacks the cores for `open` and another node has them. A large tenant,
    /// or one with readers, always goes to `preferred`, since no other node could warm it within the drain.
    pub(super) fn choose_drain_target(
        &self,
        open: &OpenTenant,
        preferred: &Peer,
        view: &ClusterView,
        spare_cores: &SpareCores,
    ) -> Peer {
        let (mut spare_cores, core_count) = (spare_cores.0.lock(), self.count_tenant_cores(open));
        let is_small = open.tenant.get_statistics().run_bytes <= MAX_SMALL_TENANT_BYTES
            && view.iterate_readers(&open.name).next().is_none();
        let is_full = spare_cores.get(&preferred.into()).is_some_and(|spare| *spare < core_count);
        let alternative = (spare_cores.iter().filter(|(_, spare)| **spare >= core_count))
            .filter_map(|(host, spare)| Some((view.find_available(*host)?, spare)))
            .max_by(|(_, left), (_, right)| left.total_cmp(right));
        let target =
            alternative.filter(|_| is_small && is_full).map_or(preferred, |(peer, _)| peer);
        spare_cores.entry(target.into()).and_modify(|spare| *spare -= core_count);
        target.clone()
    }
}
