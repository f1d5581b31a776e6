//! Hands a tenant to another node, which first warms its cache while the tenant still serves.

use std::{sync::Arc, time::Duration};

use lantern_api::TenantName;
use lantern_cluster::Peer;
use lantern_runtime::Pool;
use tokio::time::timeout;

use super::{MIN_RESIDENCE_TIME, MoveState, Placement};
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

impl Placement {
    /// Starts each move of the plan that has not been started yet.
    pub(super) fn start_planned_moves(self: &Arc<Self>) {
        let (now, mut moves) = (self.context.runtime.now(), self.moves.lock());
        moves.retain(
            |_, state| !matches!(state, MoveState::Failed { retry_time } if *retry_time <= now),
        );
        for open in self.ownership.list_open() {
            if !moves.contains_key(&open.name)
                && let Some(target) = self.find_move_target(&open.name)
            {
                moves.insert(open.name.clone(), MoveState::Running);
                self.context.runtime.spawn(self.clone().run_planned_move(open, target));
            }
        }
    }

    fn find_move_target(&self, tenant: &TenantName) -> Option<Peer> {
        let view = self.context.cluster.get_view();
        let assignment = (view.plan.find_assignment(tenant))
            .filter(|assignment| assignment.owner == self.context.get_local().id)?;
        view.find_available(assignment.move_target?).cloned()
    }

    async fn run_planned_move(self: Arc<Self>, open: Arc<OpenTenant>, target: Peer) {
        let run_bytes = open.tenant.get_statistics().run_bytes;
        let max_wait =
            WARMING_TIMEOUT + Duration::from_secs(run_bytes / MIN_WARMING_BYTES_PER_SECOND);
        // The plan may change, or a cursor be opened, while the target is warming.
        let is_planned = || {
            self.is_movable(&open) && self.find_move_target(&open.name).as_ref() == Some(&target)
        };
        let has_moved = is_planned()
            && self.prepare_target(&open, &target, max_wait).await == MoveReadiness::Warm
            && is_planned()
            && self.move_tenant(open.clone(), Some(target)).await;
        let retry_time = self.context.runtime.now() + MIN_RESIDENCE_TIME;
        match has_moved {
            true => self.moves.lock().remove(&open.name),
            false => self.moves.lock().insert(open.name.clone(), MoveState::Failed { retry_time }),
        };
    }

    /// Has `target` warm its cache, for at most `max_wait`.
    pub(super) async fn prepare_target(
        &self,
        open: &OpenTenant,
        target: &Peer,
        max_wait: Duration,
    ) -> MoveReadiness {
        let has_queries = open.activity.lock().has_queries(self.context.runtime.now());
        let message = Message::PrepareMove { tenant: open.name.clone(), has_queries, max_wait };
        let reply = self.context.call_peer(target, &message, &[]).await;
        let readiness = reply.map_or(MoveReadiness::Declined, |(readiness, _)| readiness);
        if readiness != MoveReadiness::Declined
            && open.tenant.get_memtable_bytes() > MAX_MOVED_MEMTABLE_BYTES
        {
            // After a failure or a timeout, the release has more to write.
            let _ = timeout(CHECKPOINT_TIMEOUT, open.tenant.checkpoint()).await;
        }
        readiness
    }

    /// The target's side of [`Self::prepare_target`].
    pub async fn prepare_move(
        &self,
        tenant: TenantName,
        has_queries: bool,
        max_wait: Duration,
    ) -> MoveReadiness {
        if !self.context.is_ready() {
            return MoveReadiness::Declined;
        }
        let context = self.context.clone();
        let warm_cache = async move {
            let manifest = context.log.read_manifest(&tenant).await.ok()??;
            let (context, state) = (&context.tenant_context, &manifest.checkpoint_state);
            match has_queries {
                true => context.warm_checkpoint(state).await.ok(),
                false => context.prefetch_checkpoint(state).await.ok(),
            }
        };
        let warming = self.context.runtime.spawn_on(Pool::Background, warm_cache).abort_on_drop();
        match timeout(max_wait, warming).await {
            Ok(Some(())) => MoveReadiness::Warm,
            _ => MoveReadiness::Cold,
        }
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
