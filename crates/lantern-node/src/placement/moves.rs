//! Hands a tenant to another node, which warms its cache from this one.
//!
//! The target normally warms first, while the tenant still serves here. An overloaded node hands over the
//! log at once instead. The plan keeps it as a reader until the target is warm.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_cluster::{CpuBacklog, Peer};
use lantern_runtime::Pool;
use lantern_scheduler::{Class, run_in_class};
use tokio::time::timeout;

use super::{
    MAX_HANDOVER_COUNT, MAX_URGENT_HANDOVER_COUNT, MIN_RESIDENCE_TIME, MoveState, Placement,
    WarmingStatus, checkpoints::Checkpoint,
};
use crate::{
    message::{Message, MoveReadiness},
    ownership::{Acquisition, Intent, OpenTenant},
};

/// A larger memtable is checkpointed before the move, while the tenant still serves requests.
const MAX_MOVED_MEMTABLE_BYTES: u64 = 4 << 20;
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(2);

/// A move fails if its target has not warmed its cache in this time plus the time for the runs at
/// this rate.
const WARMING_TIMEOUT: Duration = Duration::from_secs(30);
const MIN_WARMING_BYTES_PER_SECOND: u64 = 20 << 20;

/// A target that is warming gets the latest checkpoint this often. Merges delete the runs of an
/// older one, which it could then never finish.
const ANNOUNCEMENT_INTERVAL: Duration = Duration::from_secs(2);

/// A target keeps what it has downloaded for a move for this long.
const ARRIVAL_TIMEOUT: Duration = Duration::from_secs(10);

/// A move is abandoned if its release is not prepared in this time, which is below [`ARRIVAL_TIMEOUT`].
const RELEASE_PREPARATION_TIMEOUT: Duration = Duration::from_secs(8);

impl Placement {
    /// Starts each move of the plan that has not been started yet.
    pub(super) fn start_planned_moves(self: &Arc<Self>) {
        let (now, mut moves) = (self.context.runtime.now(), self.moves.lock());
        moves.retain(
            |_, state| !matches!(state, MoveState::Failed { retry_time } if *retry_time <= now),
        );
        let view = self.context.cluster.get_view();
        let new_moves =
            view.plan.iterate_moves().filter(|(tenant, _)| !moves.contains_key(*tenant));
        let mut tenants =
            Vec::from_iter(new_moves.filter_map(|(tenant, _)| self.ownership.find_open(tenant)));
        self.sort_by_falling_load(&mut tenants);
        for open in tenants {
            if let Some(target) = self.find_move_target(&open.name) {
                moves.insert(open.name.clone(), MoveState::Running);
                self.context.runtime.spawn(self.clone().run_planned_move(open, target));
            }
        }
    }

    fn find_move_target(&self, tenant: &TenantName) -> Option<Peer> {
        let view = self.context.cluster.get_view();
        let assignment = (view.plan.find_assignment(tenant)).filter(|assignment| {
            assignment.is_moving && assignment.owner == self.context.get_host()
        })?;
        view.find_available(assignment.planned_owner).cloned()
    }

    async fn run_planned_move(self: Arc<Self>, open: Arc<OpenTenant>, target: Peer) {
        let run_bytes = open.tenant.get_statistics().run_bytes;
        let download_time = Duration::from_secs(run_bytes / MIN_WARMING_BYTES_PER_SECOND);
        // The plan may change while the target is warming.
        let is_planned = || {
            self.is_movable(&open) && self.find_move_target(&open.name).as_ref() == Some(&target)
        };
        let deadline = self.context.runtime.now() + WARMING_TIMEOUT + download_time;
        let readiness = match is_planned() {
            true => self.prepare_target(&open, &target, deadline, || self.is_overloaded()).await,
            false => MoveReadiness::Declined,
        };
        let is_prepared = match readiness {
            MoveReadiness::Warm => true,
            MoveReadiness::Declined => false,
            // The plan spreads data that exceeds all caches, and misses are better than refusals.
            _ => self.get_excess_bytes() > 0 || self.is_overloaded(),
        };
        let permit_count =
            if self.is_overloaded() { MAX_HANDOVER_COUNT } else { MAX_URGENT_HANDOVER_COUNT };
        let _permit = self.handover_permits.acquire_many(permit_count).await;
        let preparation = async {
            match self.is_overloaded() {
                true => run_in_class(Class::Log, open.tenant.prepare_release()).await,
                false => open.tenant.prepare_release().await,
            }
        };
        // The release reports an error. Without CPU time, checkpoints stay slow until a tenant leaves.
        let is_prepared = is_prepared
            && is_planned()
            && (timeout(RELEASE_PREPARATION_TIMEOUT, preparation).await.is_ok()
                || self.is_short_of_cpu());
        let is_planned = is_planned();
        let has_moved =
            is_prepared && is_planned && self.move_tenant(open.clone(), Some(target.clone())).await;
        if !has_moved {
            let (tenant, to) = (&open.name, &*target.address);
            tracing::info!(%tenant, to, ?readiness, is_planned, "abandoned a move");
        }
        let retry_time = self.context.runtime.now() + MIN_RESIDENCE_TIME;
        match has_moved {
            true => self.moves.lock().remove(&open.name),
            false => self.moves.lock().insert(open.name.clone(), MoveState::Failed { retry_time }),
        };
    }

    fn is_overloaded(&self) -> bool {
        self.admission.get_overload() != CpuBacklog::None
    }

    fn is_short_of_cpu(&self) -> bool {
        self.admission.get_cpu_backlog() != CpuBacklog::None
    }

    /// Has `target` warm its cache, until about `deadline` or until the move `is_urgent`: first with the
    /// present checkpoint, and then with the runs that have been written meanwhile.
    pub(super) async fn prepare_target(
        &self,
        open: &OpenTenant,
        target: &Peer,
        deadline: Duration,
        is_urgent: impl Fn() -> bool,
    ) -> MoveReadiness {
        let announce_checkpoint = async || loop {
            let remaining_time = deadline.saturating_sub(self.context.runtime.now());
            let message = Message::PrepareMove {
                tenant: open.name.clone(),
                has_queries: self.needs_cache(open, &self.context.cluster.get_view()),
                max_wait: remaining_time.min(ANNOUNCEMENT_INTERVAL),
            };
            let state = open.tenant.get_log().get_checkpoint_state();
            let reply = self.context.call_peer(target, &message, &state).await;
            let own_missing_bytes = self.warming_status.borrow().get_missing_bytes(&open.name);
            let readiness = match reply.map_or(MoveReadiness::Declined, |(readiness, _)| readiness)
            {
                // Waiting would have both nodes download the tenant.
                MoveReadiness::Incomplete { missing_bytes, .. }
                    if missing_bytes <= own_missing_bytes =>
                {
                    MoveReadiness::Warm
                }
                readiness => readiness,
            };
            if !matches!(readiness, MoveReadiness::Incomplete { is_downloading: true, .. })
                || self.context.runtime.now() >= deadline
                || is_urgent()
            {
                break (readiness, state);
            }
        };
        let (readiness, state) = announce_checkpoint().await;
        if readiness != MoveReadiness::Declined
            && open.tenant.get_memtable_bytes() > MAX_MOVED_MEMTABLE_BYTES
        {
            // After a failure or a timeout, the release has more to write.
            let _ = timeout(CHECKPOINT_TIMEOUT, open.tenant.checkpoint()).await;
        }
        match readiness == MoveReadiness::Warm
            && state != open.tenant.get_log().get_checkpoint_state()
        {
            true => announce_checkpoint().await.0,
            false => readiness,
        }
    }

    /// The target's side of [`Self::prepare_target`]. Without queries, the run headers are enough.
    pub async fn prepare_move(
        &self,
        tenant: TenantName,
        state: Bytes,
        has_queries: bool,
        max_wait: Duration,
    ) -> MoveReadiness {
        if !self.context.is_ready() {
            return MoveReadiness::Declined;
        }
        let (runtime, context) = (&self.context.runtime, self.context.tenant_context.clone());
        let checkpoint = Checkpoint::new(if has_queries { &state } else { &[] }, runtime.now());
        let announce_tenant = |duration: Duration| {
            let expiry = runtime.now() + duration + ARRIVAL_TIMEOUT;
            self.announcements.lock().insert(tenant.clone(), (checkpoint.clone(), expiry));
        };
        announce_tenant(max_wait);
        self.warming_request.notify_one();
        let (mut status, checksum) = (self.warming_status.subscribe(), checkpoint.checksum);
        let name = tenant.clone();
        let warm_cache = async move {
            let is_finished = |status: &WarmingStatus| {
                status.announcements.contains(&checksum) && !status.pending_tenants.contains(&name)
            };
            let is_complete = (status.wait_for(is_finished).await)
                .is_ok_and(|status| status.get_missing_bytes(&name) == 0);
            context.prefetch_checkpoint(&state).await.is_ok() && is_complete
        };
        let result =
            timeout(max_wait, runtime.spawn_on(Pool::Write, warm_cache).abort_on_drop()).await;
        announce_tenant(Duration::ZERO);
        let status = self.warming_status.borrow();
        match result {
            Ok(true) => MoveReadiness::Warm,
            _ => MoveReadiness::Incomplete {
                is_downloading: result.is_err(),
                missing_bytes: match status.announcements.contains(&checksum) {
                    true => status.get_missing_bytes(&tenant),
                    false => u64::MAX,
                },
            },
        }
    }

    /// Returns the checkpoints of the tenants that are about to move here.
    pub(super) fn list_announcements(&self) -> BTreeMap<TenantName, Checkpoint> {
        let (now, mut announcements) = (self.context.runtime.now(), self.announcements.lock());
        announcements.retain(|_, (_, expiry)| now < *expiry);
        announcements
            .iter()
            .map(|(tenant, (checkpoint, _))| (tenant.clone(), checkpoint.clone()))
            .collect()
    }

    /// Releases a tenant and has `target` open it, and returns whether it did. Requests wait here
    /// meanwhile and are then redirected, so none fails and no third node opens the tenant for them.
    pub(super) async fn move_tenant(&self, open: Arc<OpenTenant>, target: Option<Peer>) -> bool {
        let Some(transition) = self.ownership.begin_closing(&open) else { return false };
        let (context, ownership) = (self.context.clone(), self.ownership.clone());
        let handover = self.context.runtime.spawn(async move {
            let is_released = ownership.release_tenant(&open).await;
            let Some(target) = target.filter(|_| is_released) else { return false };
            let message = Message::FinishMove { tenant: open.name.clone() };
            let has_moved =
                matches!(context.call_peer(&target, &message, &[]).await, Ok((true, _)));
            if has_moved {
                tracing::info!(tenant = %open.name, to = &*target.address, "moved a tenant");
                context.counters.moves.increment();
                ownership.set_route(&open.name, &target);
                transition.finish(Acquisition::OwnedBy(target));
            }
            has_moved
        });
        handover.await
    }

    /// The target's side of [`Self::move_tenant`].
    pub async fn finish_move(&self, tenant: &TenantName) -> bool {
        let (result, _) =
            self.ownership.start_acquisition(tenant, Intent { is_move: true, ..Intent::default() });
        let is_opened = matches!(result.await, Acquisition::Opened(_));
        self.warming_request.notify_one();
        is_opened
    }
}
