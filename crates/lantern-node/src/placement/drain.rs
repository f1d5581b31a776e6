//! Hands every tenant over before the process exits. This needs no planning round.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use lantern_cluster::HostId;
use tokio::time::{sleep, timeout};

use super::{Placement, drain_targets::SpareCores};
use crate::{message::MoveReadiness, ownership::OpenTenant};

const DRAIN_TIMEOUT: Duration = Duration::from_secs(21);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
const DRAIN_CONCURRENCY: usize = 64;

/// Targets may warm their caches for this part of the drain. Later, tenants move warm or not.
const DRAIN_WARMING_TIME: Duration = Duration::from_secs(12);

/// The last node serves all tenants for up to this part of the drain, while their checkpoints run.
const LAST_NODE_PREPARATION_TIME: Duration = Duration::from_secs(16);

/// A drain only releases a tenant that has been idle for this long, without opening it elsewhere.
const DRAIN_IDLE_TIME: Duration = Duration::from_secs(10);

impl Placement {
    pub async fn drain(&self) {
        self.context.cluster.start_draining();
        let warming_deadline = self.context.runtime.now() + DRAIN_WARMING_TIME;
        let mut has_pins = false;
        let hand_over_all = async {
            self.prepare_last_node().await;
            let spare_cores = self.fetch_spare_cores().await;
            while !self.ownership.is_empty() {
                has_pins |= self
                    .ownership
                    .list_open()
                    .iter()
                    .any(|open| open.tenant.get_statistics().has_pins);
                self.drain_open_tenants(warming_deadline, &spare_cores).await;
                sleep(Duration::from_millis(20)).await;
            }
        };
        let is_complete = timeout(DRAIN_TIMEOUT, hand_over_all).await.is_ok()
            && self.ownership.list_unavailable_tenants().is_empty();
        // The process exits before its dedicated streams and deleted tenants have been collected,
        // and a tenant that found no new owner needs one for its pins to expire.
        let needs_sweep = !is_complete
            || has_pins
            || self.ownership.is_collecting_tombstones()
            || self.context.log.get_counters().dedicated_stream_count > 0;
        let (has_left, _) = tokio::join!(
            timeout(LEAVE_TIMEOUT, self.context.cluster.leave(needs_sweep)),
            timeout(LEAVE_TIMEOUT, self.context.tenant_context.flush_deletions()),
        );
        let has_left = matches!(has_left, Ok(Ok(())));
        tracing::info!(is_complete, has_left, "the drain has ended");
    }

    /// Without a successor, a released tenant is unavailable until this node has restarted. So the last
    /// node releases none before all are ready for it.
    async fn prepare_last_node(&self) {
        if self.context.cluster.get_view().iterate_available().next().is_none() {
            let tenants = self.ownership.list_open();
            let preparations = tenants.iter().map(|open| open.tenant.prepare_release());
            let preparations =
                stream::iter(Vec::from_iter(preparations)).buffer_unordered(DRAIN_CONCURRENCY);
            // The release reports an error.
            let _ = timeout(LAST_NODE_PREPARATION_TIME, preparations.count()).await;
        }
    }

    /// Returns whether one host would own every planned tenant if this node's went to their standbys.
    /// That happens in a rolling update, right after a restart so slow that its host lost its roles.
    fn has_single_successor(&self) -> bool {
        let view = self.context.cluster.get_view();
        let (mut owners, mut local_count) = (BTreeSet::new(), 0);
        for (tenant, assignment) in view.plan.iterate_assignments() {
            if assignment.owner != self.context.get_host() {
                owners.insert(assignment.owner);
            } else if let Some(peer) = view.find_index_host(tenant, self.context.get_local().id) {
                owners.insert(HostId::from(peer));
                local_count += 1;
            }
        }
        owners.len() == 1 && local_count > 1
    }

    async fn drain_open_tenants(&self, warming_deadline: Duration, spare_cores: &SpareCores) {
        let uses_standbys = !self.has_single_successor();
        let drain_tenant = async |open: Arc<OpenTenant>| {
            let (now, view) = (self.context.runtime.now(), self.context.cluster.get_view());
            let is_active =
                open.get_idle_time(now) < DRAIN_IDLE_TIME || open.tenant.get_statistics().is_busy;
            let target = view
                .find_index_host(&open.name, self.context.get_local().id)
                .filter(|_| uses_standbys)
                .or(view.choose_home(open.name.as_str()));
            let mut target = (target.filter(|_| is_active))
                .map(|peer| self.choose_drain_target(&open, peer, &view, spare_cores));
            if let Some(peer) = &target
                && self.prepare_target(&open, peer, warming_deadline, || false).await
                    == MoveReadiness::Declined
            {
                target = None;
            }
            // The release reports an error. After `DRAIN_TIMEOUT`, the tenant is left to a takeover.
            let _ = open.tenant.prepare_release_with_throttling().await;
            self.move_tenant(open, target).await;
        };
        // The busiest tenants get the spare cores of their standbys.
        let mut tenants = self.ownership.list_open();
        self.sort_by_falling_load(&mut tenants);
        let drains: Vec<_> = tenants.into_iter().map(&drain_tenant).collect();
        stream::iter(drains).buffer_unordered(DRAIN_CONCURRENCY).count().await;
    }
}
