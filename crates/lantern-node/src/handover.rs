//! Planned moves: rebalancing by load, and the drain before an exit.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, future::join_all, stream};
use lantern_api::TenantName;
use lantern_cluster::{ClusterView, NodeId, Peer, get_max_target_load, plan_drain, plan_rebalance};
use lantern_runtime::Pool;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use crate::{
    Node, acquisition::Acquisition, maintenance::LOAD_SCALE, message::Message, table::OpenTenant,
};

const REBALANCE_INTERVAL: Duration = Duration::from_secs(1);
const MAX_MOVES_PER_ROUND: usize = 8;

/// Below this load, in commits a second, an imbalance costs less than a move.
const MIN_REBALANCE_LOAD: f64 = 20.0;

/// A tenant stays at least this long, which also lets the average of its load settle.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(20);

/// No tenant moves for this long after any member was unhealthy or draining.
const CLUSTER_SETTLE_TIME: Duration = Duration::from_secs(5);

/// A member gets no tenants for this long after it was unhealthy, since it may be flapping.
const MEMBER_SETTLE_TIME: Duration = Duration::from_secs(30);

/// A larger memtable is checkpointed before the move, while the tenant still serves requests.
const MAX_MOVED_MEMTABLE_BYTES: u64 = 4 << 20;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// How long a move waits for its target's cache. The download goes on afterwards.
const WARMING_TIMEOUT: Duration = Duration::from_secs(15);
const DRAIN_WARMING_TIMEOUT: Duration = Duration::from_secs(2);

/// An announced tenant counts towards the target's load for this long, unless it arrives earlier.
const INCOMING_TIMEOUT: Duration = Duration::from_secs(20);

const DRAIN_TIMEOUT: Duration = Duration::from_secs(21);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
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
    /// The size of the tenant's runs, if it has queries that need them cached.
    queried_bytes: Option<u64>,
    warming_timeout: Duration,
}

/// The tenants that peers have announced, with their loads and the times of the announcements.
#[derive(Default)]
pub(crate) struct IncomingTenants(Mutex<BTreeMap<TenantName, (u64, Duration)>>);

impl IncomingTenants {
    pub fn take_load(&self, tenant: &TenantName) -> Option<u64> {
        self.0.lock().remove(tenant).map(|(load, _)| load)
    }

    pub fn get_total_load(&self, now: Duration) -> u64 {
        let mut tenants = self.0.lock();
        tenants.retain(|_, (_, time)| now.saturating_sub(*time) < INCOMING_TIMEOUT);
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
            let target = view.find_member(id).filter(|_| idle_time < DRAIN_IDLE_TIME);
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

    pub(crate) async fn run_rebalancing(self) {
        let mut unavailable_times = BTreeMap::<NodeId, Duration>::new();
        loop {
            sleep(REBALANCE_INTERVAL.mul_f64(0.5 + self.0.runtime.random_fraction())).await;
            let (now, view) = (self.0.runtime.now(), self.0.cluster.get_view());
            let unavailable = view.members.iter().filter(|member| !member.is_available());
            let unavailable_ids = unavailable.map(|member| member.peer.id);
            for id in unavailable_ids.clone().chain(view.evicted_nodes.iter().copied()) {
                // An evicted node keeps its entry current, but does not hold up other moves.
                let is_member = view.find_member(id).is_some();
                unavailable_times
                    .insert(id, if is_member { now } else { now - CLUSTER_SETTLE_TIME });
            }
            unavailable_times.retain(|_, time| now - *time < MEMBER_SETTLE_TIME);
            if unavailable_times.values().all(|time| now - *time >= CLUSTER_SETTLE_TIME) {
                let mut peer_loads = self.list_peer_loads(&view);
                peer_loads.retain(|(id, _)| !unavailable_times.contains_key(id));
                self.rebalance_tenants(&view, &peer_loads).await;
            }
        }
    }

    async fn rebalance_tenants(&self, view: &ClusterView, peer_loads: &[(NodeId, u64)]) {
        let local_load = self.publish_load();
        if (local_load as f64) < MIN_REBALANCE_LOAD * LOAD_SCALE {
            return;
        }
        let (now, mut tenants) = (self.0.runtime.now(), self.0.table.list_open());
        tenants.retain(|open| {
            let statistics = open.tenant.get_statistics();
            now.saturating_sub(open.activity.lock().open_time) >= MIN_RESIDENCE_TIME
                && !statistics.has_cursors
                && statistics.failure.is_none()
        });
        let max_load = get_max_target_load(local_load, peer_loads);
        let plan =
            plan_rebalance(local_load, &list_loads(&tenants), peer_loads, MAX_MOVES_PER_ROUND);
        let moves = plan.into_iter().filter_map(|(index, id)| {
            let (open, target) = (tenants[index].clone(), &view.find_member(id)?.peer);
            Some(async move {
                if self.announce_move(&open, target, max_load).await {
                    self.move_tenant(open, Some(target.clone())).await;
                }
            })
        });
        let moves = join_all(moves);
        // The idle check counts references to a tenant, so hold none to those that stay.
        drop(tenants);
        moves.await;
    }

    /// Returns the loads of the other available members that have reported one.
    fn list_peer_loads(&self, view: &ClusterView) -> Vec<(NodeId, u64)> {
        (view.iterate_available())
            .filter(|member| member.peer != *self.get_local() && member.report.sequence_number > 0)
            .map(|member| (member.peer.id, member.report.load))
            .collect()
    }

    /// Has `target` warm its cache while the tenant still serves. Returns whether it accepts.
    async fn announce_move(&self, open: &OpenTenant, target: &Peer, max_load: u64) -> bool {
        let statistics = open.tenant.get_statistics();
        let message = Message::PrepareMove(MoveProposal {
            tenant: open.name.clone(),
            load: open.activity.lock().get_scaled_load(),
            max_load,
            queried_bytes: (statistics.query_count > 0).then_some(statistics.run_bytes),
            warming_timeout: if self.is_draining() {
                DRAIN_WARMING_TIMEOUT
            } else {
                WARMING_TIMEOUT
            },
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
        let MoveProposal { tenant, load, max_load, queried_bytes, warming_timeout } = proposal;
        self.0.incoming.0.lock().insert(tenant.clone(), (load, self.0.runtime.now()));
        if !self.is_ready() || self.publish_load() > max_load {
            self.0.incoming.take_load(&tenant);
            return false;
        }
        let node = self.clone();
        let warming = self.0.runtime.spawn_on(Pool::Background, async move {
            if let Ok(Some(manifest)) = node.0.log.read_manifest(&tenant).await {
                let (context, state) = (&node.0.tenant_context, &manifest.checkpoint_state);
                // A cold cache costs only time.
                let _ = match queried_bytes.is_some_and(|bytes| node.fits_in_cache(bytes)) {
                    true => context.warm_checkpoint(state).await,
                    false => context.prefetch_checkpoint(state).await,
                };
            }
        });
        let _ = timeout(warming_timeout, warming).await;
        true
    }

    /// Releases a tenant and has `target` open it. Its requests wait here meanwhile, and are then
    /// redirected, so none fails and no third node opens the tenant on their behalf.
    async fn move_tenant(&self, open: Arc<OpenTenant>, target: Option<Peer>) {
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

fn list_loads(tenants: &[Arc<OpenTenant>]) -> Vec<u64> {
    tenants.iter().map(|open| open.activity.lock().get_scaled_load()).collect()
}
