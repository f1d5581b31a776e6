//! The planned move of a tenant, and the drain before an exit.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use lantern_api::TenantName;
use lantern_cluster::{ClusterView, NodeId, Peer, plan_drain};
use lantern_runtime::Pool;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{Node, acquisition::Acquisition, message::Message, table::OpenTenant};

/// A larger memtable is checkpointed before the move, while the tenant still serves requests.
const MAX_MOVED_MEMTABLE_BYTES: u64 = 4 << 20;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// A move is called off if its target has not warmed its cache in this time plus the time for the
/// runs at this rate. A drain waits less, and moves the tenant in any case.
const WARMING_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_WARMING_BYTES_PER_SECOND: u64 = 20 << 20;
const DRAIN_WARMING_TIMEOUT: Duration = Duration::from_secs(2);

/// An announced tenant counts towards the target's load until this long after the warming.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(5);

const DRAIN_TIMEOUT: Duration = Duration::from_secs(21);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_DRAIN_WARMING_BYTES: u64 = 16 << 20;
const DRAIN_CONCURRENCY: usize = 64;

/// A drain only releases a tenant that has been idle for this long, without opening it elsewhere.
const DRAIN_IDLE_TIME: Duration = Duration::from_secs(10);

/// Asks a node to prepare for a tenant.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MoveProposal {
    tenant: TenantName,
    load: u64,
    /// The target declines if the tenant would raise its load above this.
    max_load: u64,
    run_bytes: u64,
    /// Without queries, the run headers are enough.
    has_queries: bool,
    is_drain: bool,
}

/// The tenants that peers have announced, with their loads and the times at which they expire.
#[derive(Default)]
pub(crate) struct IncomingTenants(Mutex<BTreeMap<TenantName, (u64, Duration)>>);

impl IncomingTenants {
    pub fn take_load(&self, tenant: &TenantName) -> Option<u64> {
        self.0.lock().remove(tenant).map(|(load, _)| load)
    }

    pub fn get_total_load(&self, now: Duration) -> u64 {
        let mut tenants = self.0.lock();
        tenants.retain(|_, (_, expiry)| now < *expiry);
        tenants.values().map(|(load, _)| load).sum()
    }
}

impl Node {
    /// Hands every tenant over and leaves the cluster, within 25 s. The node goes on forwarding
    /// requests during and after the drain, so keep serving until this returns.
    pub async fn drain(&self) {
        self.0.is_draining.store(true, Relaxed);
        self.0.cluster.start_draining();
        let hand_over_all = async {
            while !self.0.table.is_empty() {
                self.drain_open_tenants().await;
                sleep(Duration::from_millis(20)).await;
            }
        };
        let is_complete = timeout(DRAIN_TIMEOUT, hand_over_all).await.is_ok()
            && self.0.unsettled.list_tenants().is_empty();
        // The process exits before its dedicated streams and deleted tenants have been collected.
        let needs_sweep = !is_complete
            || self.is_collecting_tombstones()
            || self.0.log.get_counters().dedicated_stream_count > 0;
        let (has_left, _) = tokio::join!(
            timeout(LEAVE_TIMEOUT, self.0.cluster.leave(needs_sweep)),
            timeout(LEAVE_TIMEOUT, self.0.tenant_context.flush_deletions()),
        );
        let has_left = matches!(has_left, Ok(Ok(())));
        tracing::info!(is_complete, has_left, "the drain has ended");
    }

    async fn drain_open_tenants(&self) {
        let (tenants, view) = (self.0.table.list_open(), self.0.cluster.get_view());
        let mut targets = vec![None; tenants.len()];
        for (index, id) in plan_drain(&list_loads(&tenants), &self.list_peer_loads(&view)) {
            let idle_time =
                self.0.runtime.now().saturating_sub(tenants[index].activity.lock().last_use_time);
            let is_active =
                idle_time < DRAIN_IDLE_TIME || tenants[index].tenant.get_statistics().is_busy;
            let target = view.find_member(id).filter(|_| is_active);
            targets[index] = target.map(|member| member.peer.clone());
        }
        let drain_tenant = async |(open, target): (Arc<OpenTenant>, Option<Peer>)| {
            let is_accepted = match &target {
                Some(target) => self.announce_move(&open, target, u64::MAX).await,
                None => false,
            };
            self.move_tenant(open, target.filter(|_| is_accepted)).await;
        };
        let drains: Vec<_> = tenants.into_iter().zip(targets).map(&drain_tenant).collect();
        stream::iter(drains).buffer_unordered(DRAIN_CONCURRENCY).count().await;
    }

    /// Returns the loads of the other available members that have reported one. Overloaded ones
    /// are left out, unless this node is draining and has no others.
    pub(crate) fn list_peer_loads(&self, view: &ClusterView) -> Vec<(NodeId, u64)> {
        let accepts_overloaded = self.is_draining()
            && view.iterate_available().all(|member| member.report.was_overloaded);
        (view.iterate_available())
            .filter(|member| accepts_overloaded || !member.report.was_overloaded)
            .filter(|member| member.peer != *self.get_local() && member.report.sequence_number > 0)
            .map(|member| (member.peer.id, member.report.load))
            .collect()
    }

    /// Has `target` warm its cache while the tenant still serves. Returns whether it accepts.
    pub(crate) async fn announce_move(
        &self,
        open: &OpenTenant,
        target: &Peer,
        max_load: u64,
    ) -> bool {
        let statistics = open.tenant.get_statistics();
        let message = Message::PrepareMove(MoveProposal {
            tenant: open.name.clone(),
            load: open.activity.lock().get_scaled_load(),
            max_load,
            run_bytes: statistics.run_bytes,
            has_queries: statistics.query_count > 0,
            is_drain: self.is_draining(),
        });
        let is_accepted = matches!(self.call_peer(target, &message, &[]).await, Ok((true, _)));
        if is_accepted && open.tenant.get_statistics().memtable_bytes > MAX_MOVED_MEMTABLE_BYTES {
            // After a failure or a timeout, the release has more to write.
            let _ = timeout(CHECKPOINT_TIMEOUT, open.tenant.checkpoint()).await;
        }
        is_accepted
    }

    /// The target's side of [`Self::announce_move`].
    pub(crate) async fn prepare_move(&self, proposal: MoveProposal) -> bool {
        let MoveProposal { tenant, load, max_load, run_bytes, has_queries, is_drain } = proposal;
        let max_wait = match is_drain {
            true => DRAIN_WARMING_TIMEOUT,
            false => {
                WARMING_TIMEOUT + Duration::from_secs(run_bytes / MIN_WARMING_BYTES_PER_SECOND)
            }
        };
        let expiry = self.0.runtime.now() + max_wait + ARRIVAL_TIMEOUT;
        self.0.incoming.0.lock().insert(tenant.clone(), (load, expiry));
        // A drain moves all tenants at once, so it leaves the large ones to the paced warming.
        let needs_runs = has_queries && (!is_drain || run_bytes <= MAX_DRAIN_WARMING_BYTES);
        let (node, name) = (self.clone(), tenant.clone());
        let warm_cache = async move {
            let manifest = node.0.log.read_manifest(&name).await.ok()??;
            let (context, state) = (&node.0.tenant_context, &manifest.checkpoint_state);
            match needs_runs {
                true => context.warm_checkpoint(state).await.ok(),
                false => context.prefetch_checkpoint(state).await.ok(),
            }
        };
        let is_accepted = self.is_ready() && self.publish_load() <= max_load && {
            let warming = self.0.runtime.spawn_on(Pool::Background, warm_cache).abort_on_drop();
            matches!(timeout(max_wait, warming).await, Ok(Some(()))) || is_drain
        };
        if !is_accepted {
            self.0.incoming.take_load(&tenant);
        }
        is_accepted
    }

    /// Releases a tenant and has `target` open it. Its requests wait here meanwhile, and are then
    /// redirected, so none fails and no third node opens the tenant on their behalf.
    pub(crate) async fn move_tenant(&self, open: Arc<OpenTenant>, target: Option<Peer>) {
        let Some(transition) = self.0.table.begin_closing(&open) else { return };
        let node = self.clone();
        let handover = self.0.runtime.spawn(async move {
            let is_released = node.release_tenant(&open).await;
            let Some(target) = target.filter(|_| is_released) else { return };
            let message = Message::FinishMove { tenant: open.name.clone() };
            if let Ok((true, _)) = node.call_peer(&target, &message, &[]).await {
                tracing::info!(tenant = %open.name, to = &*target.address, "moved a tenant");
                node.0.counters.moves.increment();
                node.set_route(&open.name, &target);
                transition.finish(Acquisition::OwnedBy(target));
            }
        });
        handover.await;
    }
}

pub(crate) fn list_loads(tenants: &[Arc<OpenTenant>]) -> Vec<u64> {
    tenants.iter().map(|open| open.activity.lock().get_scaled_load()).collect()
}
