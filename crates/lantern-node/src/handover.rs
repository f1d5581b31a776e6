//! The planned move of a tenant, and the drain before an exit.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::{StreamExt, stream};
use lantern_api::TenantName;
use lantern_cluster::{CachePlacement, ClusterView, MemberView, NodeId, Peer, plan_drain};
use lantern_runtime::Pool;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    Node, acquisition::Acquisition, activity::TenantProfile, message::Message, table::OpenTenant,
};

/// A larger memtable is checkpointed before the move, while the tenant still serves requests.
/// So is any of an uncached tenant, whose first checkpoint has to wait for downloads.
const MAX_MOVED_MEMTABLE_BYTES: u64 = 4 << 20;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// A move is called off if its target has not warmed its cache in this time plus the time for the
/// runs at this rate. A drain waits less, and moves the tenant in any case.
const WARMING_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_WARMING_BYTES_PER_SECOND: u64 = 20 << 20;
const DRAIN_WARMING_TIMEOUT: Duration = Duration::from_secs(2);

/// A node downloads this many larger tenants at a time and declines others. All nodes fill a new
/// one at once, and its downloads would otherwise share the link until each has timed out.
const MAX_DOWNLOAD_COUNT: usize = 3;
const MAX_SMALL_TENANT_BYTES: u64 = 16 << 20;

/// An announced tenant counts towards the target's load until this long after the warming.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(5);

const DRAIN_TIMEOUT: Duration = Duration::from_secs(21);
const LEAVE_TIMEOUT: Duration = Duration::from_secs(3);
const DRAIN_CONCURRENCY: usize = 64;

/// A drain only releases a tenant that has been idle for this long, without opening it elsewhere.
const DRAIN_IDLE_TIME: Duration = Duration::from_secs(10);

/// Asks a node to prepare for a tenant.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct MoveProposal {
    tenant: TenantName,
    profile: TenantProfile,
    /// The target declines if the tenant would raise its load or its runs above these.
    max_load: u64,
    max_run_bytes: u64,
    /// Without queries, or if the source has not cached the runs either, their headers are enough.
    needs_runs: bool,
    is_drain: bool,
}

/// The tenants that peers have announced.
pub(crate) struct IncomingTenants {
    /// Each with the time at which its announcement expires.
    profiles: Mutex<BTreeMap<TenantName, (TenantProfile, Duration)>>,
    download_permits: Semaphore,
}

impl Default for IncomingTenants {
    fn default() -> Self {
        Self { profiles: Mutex::default(), download_permits: Semaphore::new(MAX_DOWNLOAD_COUNT) }
    }
}

impl IncomingTenants {
    pub fn take_profile(&self, tenant: &TenantName) -> Option<TenantProfile> {
        self.profiles.lock().remove(tenant).map(|(profile, _)| profile)
    }

    pub fn sum_profiles(&self, now: Duration, get_value: impl Fn(&TenantProfile) -> u64) -> u64 {
        let mut profiles = self.profiles.lock();
        profiles.retain(|_, (_, expiry)| now < *expiry);
        profiles.values().map(|(profile, _)| get_value(profile)).sum()
    }
}

impl Node {
    /// Hands every tenant over and leaves the cluster, within 25 s. The node goes on forwarding
    /// requests during and after the drain, so keep serving until this returns.
    pub async fn drain(&self) {
        self.0.is_draining.store(true, Relaxed);
        self.0.cluster.start_draining();
        let mut has_pins = false;
        let hand_over_all = async {
            while !self.0.table.is_empty() {
                has_pins |= self
                    .0
                    .table
                    .list_open()
                    .iter()
                    .any(|open| open.tenant.get_statistics().has_pins);
                self.drain_open_tenants().await;
                sleep(Duration::from_millis(20)).await;
            }
        };
        let is_complete = timeout(DRAIN_TIMEOUT, hand_over_all).await.is_ok()
            && self.0.unsettled.list_tenants().is_empty();
        // The process exits before its dedicated streams and deleted tenants have been collected,
        // and a tenant that found no new owner needs one for its pins to expire.
        let needs_sweep = !is_complete
            || has_pins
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
                Some(target) => self.announce_move(&open, target, u64::MAX, u64::MAX).await,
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

    /// Moves a tenant if `target` accepts it, and returns whether it did.
    pub(crate) async fn try_move(
        &self,
        open: Arc<OpenTenant>,
        target: &MemberView,
        placement: &CachePlacement,
        max_load: u64,
    ) -> bool {
        let max_run_bytes = placement.get_max_run_bytes(&target.report.cache);
        // A cursor may have been opened while the target was warming.
        let is_accepted = self.announce_move(&open, &target.peer, max_load, max_run_bytes).await
            && self.is_movable(&open);
        if is_accepted {
            self.move_tenant(open, Some(target.peer.clone())).await;
        }
        is_accepted
    }

    /// Has `target` warm its cache while the tenant still serves. Returns whether it accepts.
    async fn announce_move(
        &self,
        open: &OpenTenant,
        target: &Peer,
        max_load: u64,
        max_run_bytes: u64,
    ) -> bool {
        let (activity, is_drain) = (open.activity.lock().clone(), self.is_draining());
        let profile = activity.get_profile(self.0.runtime.now());
        // A drain moves all tenants at once, so it leaves the large ones to the paced warming.
        let needs_runs = profile.has_queries
            && !activity.is_mostly_uncached()
            && (!is_drain || profile.run_bytes <= MAX_SMALL_TENANT_BYTES);
        let message = Message::PrepareMove(MoveProposal {
            tenant: open.name.clone(),
            profile,
            max_load,
            max_run_bytes,
            needs_runs,
            is_drain,
        });
        let is_accepted = matches!(self.call_peer(target, &message, &[]).await, Ok((true, _)));
        let max_memtable_bytes =
            if activity.is_mostly_uncached() && !is_drain { 0 } else { MAX_MOVED_MEMTABLE_BYTES };
        if is_accepted && open.tenant.get_statistics().memtable_bytes > max_memtable_bytes {
            // After a failure or a timeout, the release has more to write.
            let _ = timeout(CHECKPOINT_TIMEOUT, open.tenant.checkpoint()).await;
        }
        is_accepted
    }

    /// The target's side of [`Self::announce_move`].
    pub(crate) async fn prepare_move(&self, proposal: MoveProposal) -> bool {
        let MoveProposal { tenant, profile, max_load, max_run_bytes, needs_runs, is_drain } =
            proposal;
        let run_bytes = profile.run_bytes;
        let download_permit = (needs_runs && run_bytes > MAX_SMALL_TENANT_BYTES)
            .then(|| self.0.incoming.download_permits.try_acquire());
        let Ok(_download_permit) = download_permit.transpose() else { return false };
        let max_wait = match is_drain {
            true => DRAIN_WARMING_TIMEOUT,
            false => {
                WARMING_TIMEOUT + Duration::from_secs(run_bytes / MIN_WARMING_BYTES_PER_SECOND)
            }
        };
        let expiry = self.0.runtime.now() + max_wait + ARRIVAL_TIMEOUT;
        self.0.incoming.profiles.lock().insert(tenant.clone(), (profile, expiry));
        let (node, name) = (self.clone(), tenant.clone());
        let warm_cache = async move {
            let manifest = node.0.log.read_manifest(&name).await.ok()??;
            let (context, state) = (&node.0.tenant_context, &manifest.checkpoint_state);
            match needs_runs {
                true => context.warm_checkpoint(state).await.ok(),
                false => context.prefetch_checkpoint(state).await.ok(),
            }
        };
        let is_accepted = self.is_ready()
            && self.publish_load() <= max_load
            && self.publish_cache_usage().run_bytes <= max_run_bytes
            && {
                let warming = self.0.runtime.spawn_on(Pool::Background, warm_cache).abort_on_drop();
                matches!(timeout(max_wait, warming).await, Ok(Some(()))) || is_drain
            };
        if !is_accepted {
            self.0.incoming.take_profile(&tenant);
        }
        is_accepted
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

pub(crate) fn list_loads(tenants: &[Arc<OpenTenant>]) -> Vec<u64> {
    tenants.iter().map(|open| open.activity.lock().get_scaled_load()).collect()
}
