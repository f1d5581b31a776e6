//! Reads a tenant's manifest, and opens, takes over or creates the tenant if this node should.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{ApiError, Epoch, ErrorCode, QueryRequest, TakeoverStatus, TenantName};
use lantern_cluster::{Health, NodeId, Peer};
use lantern_log::{LogError, ManifestState, StoredManifest, Stream};
use lantern_runtime::Task;
use lantern_scheduler::{Class, MemoryUse, Reservation, TenantKey, WorkContext};
use lantern_tenant::{ErasureScope, OPEN_TENANT_BYTES, Recovery, Tenant};
use parking_lot::Mutex;

use super::{
    Ownership,
    activity::Activity,
    permit_queue::Permit,
    table::{Acquisition, OpenTenant, Opening, Transition},
};
use crate::{
    Layout, NodeRequest,
    context::convert_identity,
    errors::{convert_log_error, create_retryable_error},
};

/// After this long without the bucket, a manifest is unlikely to be read soon.
const MIN_OUTAGE_DURATION: Duration = Duration::from_millis(500);

/// The task and the table entry of an acquisition that waits in a queue.
const ACQUISITION_BYTES: usize = 4 << 10;

/// The checkpoint state of a new tenant, and the tombstone that it replaces.
pub(crate) struct Creation {
    pub state: Bytes,
    pub tombstone: Option<Arc<StoredManifest>>,
}

/// Why an acquisition is started.
#[derive(Default)]
pub(crate) struct Intent {
    /// This node has been chosen as the successor of that one.
    pub failed_owner: Option<NodeId>,
    /// The last owner has released the tenant for this node.
    pub is_move: bool,
    /// This node has failed to open or has stopped serving the tenant, and no request waits for it.
    pub is_retry: bool,
    /// A deletion must not act on the cached error of an earlier attempt.
    pub is_deletion: bool,
    /// A query that waits for the tenant. If the tenant is released, its reads overlap the open.
    pub query: Option<NodeRequest>,
}

/// A manifest write for a tenant that is not open.
pub(crate) enum NameChange {
    /// The permit is that of [`Ownership::admit_creation`].
    Creation(Creation, Permit),
    /// Deletes this incarnation of the tenant, which cannot be opened.
    Erasure(Epoch, ErasureScope),
}

impl Ownership {
    /// Starts an acquisition, or joins the running transition. Returns the future result and
    /// whether this call started it. The work is a detached task. It ends early only if it waits for
    /// its admission when all those futures have been dropped.
    pub fn start_acquisition(
        self: &Arc<Self>,
        tenant: &TenantName,
        intent: Intent,
    ) -> (impl Future<Output = Acquisition> + Send + use<>, bool) {
        let is_urgent = intent.failed_owner.is_some() || intent.is_move || intent.is_retry;
        let (waiter, is_initiator) = match self.table.begin_opening(tenant) {
            Opening::Open(open) => (Err(open), false),
            Opening::InProgress(waiter) => {
                if is_urgent {
                    waiter.mark_urgent();
                }
                (Ok(waiter), false)
            }
            Opening::Started(transition) => {
                let (node, waiter) = (self.clone(), transition.create_waiter());
                if is_urgent {
                    waiter.mark_urgent();
                }
                let reservation = self.record_opening_bytes(ACQUISITION_BYTES);
                let context = WorkContext::new(Class::Log, TenantKey::from_name(tenant.as_str()));
                self.context.runtime.spawn(async move {
                    let start_time = node.context.runtime.now();
                    let _commit_wait = node.context.cluster.begin_commit_wait(start_time);
                    let result = context.attach_to(node.acquire_tenant(&transition, intent)).await;
                    node.context.failures.record_attempt(
                        &transition.name,
                        start_time,
                        result.is_err(),
                    );
                    drop(reservation);
                    transition.finish(result.unwrap_or_else(Acquisition::Failed));
                });
                (Ok(waiter), true)
            }
        };
        let result = async move {
            match waiter {
                Ok(waiter) => waiter.wait_result().await,
                Err(open) => Acquisition::Opened(open),
            }
        };
        (result, is_initiator)
    }

    /// Returns the healthy node that last owned `tenant`, if this node cannot read its manifest now.
    /// That node may still answer a query with `allow_stale`.
    pub fn guess_owner_without_bucket(&self, tenant: &TenantName) -> Option<Peer> {
        if self.context.cluster.get_bucket_stall() < MIN_OUTAGE_DURATION {
            return None;
        }
        let view = self.context.cluster.get_view();
        let find_planned_owner = || view.find_available(view.plan.find_assignment(tenant)?.owner);
        let route = self.find_route(tenant).map(|route| route.owner);
        let owner = route.or_else(|| find_planned_owner().cloned())?;
        let is_usable = view.get_health(owner.id) == Health::Healthy;
        (is_usable && owner != *self.context.get_local()).then_some(owner)
    }

    /// Runs `change` after the running transition, and before any later lookup. The result is `None`
    /// if the tenant is open by then. No caller can cancel the task.
    pub fn start_change(
        self: &Arc<Self>,
        tenant: &TenantName,
        change: NameChange,
    ) -> Task<Option<Acquisition>> {
        let (node, tenant) = (self.clone(), tenant.clone());
        let context = WorkContext::new(Class::Log, TenantKey::from_name(tenant.as_str()));
        self.context.runtime.spawn(context.attach_to(async move {
            let _reservation = node.record_opening_bytes(OPEN_TENANT_BYTES as usize);
            let transition = node.table.wait_for_transition(&tenant).await?;
            // A new manifest needs no earlier object, so only this read shows a deleted database.
            let has_database = node.context.cluster.refresh_members().await.is_ok();
            let result = match change {
                _ if !has_database || node.context.has_failed() => Ok(Acquisition::Declined),
                NameChange::Creation(..) if node.context.is_draining() => Ok(Acquisition::Declined),
                NameChange::Creation(Creation { state, tombstone }, slot) => {
                    node.create_tenant(&tenant, state, tombstone.as_deref(), slot).await
                }
                NameChange::Erasure(incarnation, scope) => {
                    node.erase_tenant(&tenant, incarnation, scope).await
                }
            };
            // An error is about this change, so the waiting requests look again instead of sharing it.
            transition.finish(result.clone().unwrap_or(Acquisition::Changed));
            Some(result.unwrap_or_else(Acquisition::Failed))
        }))
    }

    /// The queues of the opening gate bound this memory, so the ledger does not refuse it.
    fn record_opening_bytes(&self, byte_count: usize) -> Reservation {
        let ledger = self.context.tenant_context.get_ledger();
        ledger.open_account(TenantKey::NODE, MemoryUse::Tenant).record_bytes(byte_count)
    }

    async fn acquire_tenant(
        &self,
        transition: &Transition,
        intent: Intent,
    ) -> Result<Acquisition, ApiError> {
        let tenant = &transition.name;
        let lookup_permit = match self.admit_lookup(transition).await {
            Ok(permit) => permit,
            Err(result) => return Ok(result),
        };
        if self.context.has_failed() {
            return Ok(Acquisition::Declined);
        }
        // After a pause, the prefix may hold the tenants of another database.
        if !self.context.cluster.holds_lease() {
            self.context.cluster.verify_database().await.map_err(create_retryable_error)?;
        }
        let start_time = self.context.runtime.now();
        let manifest = self.context.log.read_manifest(tenant).await.map_err(convert_log_error)?;
        drop(lookup_permit);
        let manifest = match manifest {
            Some(manifest) if manifest.state != ManifestState::Deleted => manifest,
            None => {
                return match self.admit_search(transition).await {
                    Ok(_permit) => Box::pin(self.check_missing_manifest(tenant)).await,
                    Err(result) => Ok(result),
                };
            }
            tombstone => {
                // Its deleter or a sweep collects it too, so this is skipped under a backlog.
                if let Some(tombstone) =
                    tombstone.as_ref().filter(|_| self.has_collection_capacity())
                {
                    self.collect_tombstone(tombstone);
                }
                return Ok(Acquisition::Absent(tombstone.map(Arc::new)));
            }
        };
        let mut owner = manifest.owner.as_ref().map(convert_identity);
        if let Some(last_owner) = owner.take_if(|_| manifest.state == ManifestState::Released) {
            // Its disk cache may still be warm, also after a restart.
            let view = self.context.cluster.get_view();
            let member =
                view.iterate_available().find(|member| member.peer.address == last_owner.address);
            if let Some(member) =
                member.filter(|member| member.peer != *self.context.get_local() && !intent.is_move)
            {
                return Ok(Acquisition::OwnedBy(member.peer.clone()));
            }
        }
        if let Some(owner) = owner.as_ref().filter(|owner| owner.id != self.context.get_local().id)
            && let Some(peer) =
                self.find_responsible_peer(owner, tenant, intent.failed_owner).boxed().await?
        {
            self.set_route(tenant, &peer);
            return Ok(Acquisition::OwnedBy(peer));
        }
        // A draining node still recovers its own tenants, since no other node takes them from it.
        let is_declined = || {
            self.context.has_failed()
                || (self.context.is_draining() && owner.as_ref() != Some(self.context.get_local()))
        };
        if is_declined() {
            return Ok(Acquisition::Declined);
        }
        if !intent.is_deletion {
            self.unavailable.check_corruption(tenant, self.context.runtime.now())?;
        }
        let slot = match manifest.state {
            ManifestState::Released => match self.admit_wake(transition, &intent).await {
                Ok(_) if is_declined() => return Ok(Acquisition::Declined),
                Ok(slot) => slot,
                Err(result) => return Ok(result),
            },
            _ => self.opening_gate.slots.force_permit(),
        };
        let _reservation = self.record_opening_bytes(OPEN_TENANT_BYTES as usize);
        let result =
            self.open_tenant(manifest, owner, intent.query, start_time, slot).boxed().await;
        result.inspect_err(|error| {
            tracing::warn!(%tenant, %error, "cannot open a tenant");
            self.unavailable.insert_tenant(tenant, error.clone(), self.context.runtime.now());
        })
    }

    /// Returns `owner` or its restarted process, or `None` if this node should take `tenant` from it.
    async fn find_responsible_peer(
        &self,
        owner: &Peer,
        tenant: &TenantName,
        failed_owner: Option<NodeId>,
    ) -> Result<Option<Peer>, ApiError> {
        let view = self.context.cluster.get_view();
        // A process that this one has replaced does not rejoin.
        let is_replaced = owner.address == self.context.get_local().address
            && view.evicted_nodes.contains(&owner.id);
        if view.find_member(owner.id).is_none() && !is_replaced {
            // A node joins before it claims, so a list read after the manifest is conclusive.
            self.context.cluster.refresh_members().await.map_err(create_retryable_error)?;
        }
        let view = self.context.cluster.get_view();
        Ok(match view.choose_successor(owner, tenant) {
            _ if view.get_health(owner.id) != Health::Failed => Some(owner.clone()),
            Some(successor) if successor == self.context.get_local() => None,
            // The routing node chose this one while it waited for the restart.
            Some(successor) if successor.address == owner.address => Some(successor.clone()),
            _ => (failed_owner != Some(owner.id)).then(|| owner.clone()),
        })
    }

    /// Claims, recovers and opens a tenant. For a released one, only the last attempt costs a request.
    async fn open_tenant(
        &self,
        manifest: StoredManifest,
        previous_owner: Option<Peer>,
        query: Option<NodeRequest>,
        start_time: Duration,
        slot: Permit,
    ) -> Result<Acquisition, ApiError> {
        let (runtime, tenant) = (&self.context.runtime, manifest.tenant.clone());
        let incarnation = manifest.incarnation;
        // In a takeover the queries of many tenants would delay the first commits.
        let is_released = manifest.state == ManifestState::Released;
        let query = query.filter(|_| is_released);
        let recover = async {
            let claim = self.context.log.claim(manifest).await?;
            let claim_time = runtime.now();
            // With deferred records, a damaged tenant would open, and then stop during its requests.
            let mut recovered = match self.unavailable.is_corrupt(&tenant) {
                true => claim.recover().boxed().await?,
                false => claim.recover_or_defer().await?,
            };
            let (context, position) = (&self.context.tenant_context, recovered.checkpoint_position);
            let state = recovered.checkpoint_state.clone();
            let records = std::mem::take(&mut recovered.records);
            let deferred = recovered.deferred_records.take();
            let record_count =
                deferred.as_ref().map_or(records.len(), |records| records.summaries.len()) as u64;
            if !records.is_empty() {
                context.wait_for_replay_memory().await;
            }
            // Runs are read after the tail, so that they do not compete with it for the bucket's
            // read limit. A damaged state is reported after the open, which detaches the old stream.
            let recovery = Recovery::start(context, incarnation, position, state, records)
                .and_then(|recovery| {
                    recovery.with_previous_release(is_released).defer_records(deferred)
                });
            let prefetch = recovery.as_ref().ok().zip(query).and_then(|(recovery, query)| {
                let (query, reservation) =
                    self.admission.parse_body::<QueryRequest>(&query).ok()?;
                Some((recovery.prefetch_query(tenant.clone(), query), reservation))
            });
            Ok((recovered, recovery, prefetch, claim_time, record_count))
        };
        // Registering a first shared stream takes two round trips, which the recovery hides.
        let (result, shared_stream) = tokio::join!(recover, self.find_shared_stream(&tenant));
        let (recovered, recovery, _prefetch, claim_time, record_count) = match result {
            Ok(output) => output,
            Err(error) => return handle_log_error(error),
        };
        if let Err(error) = &recovery
            && error.code == ErrorCode::NewerFormat
        {
            return Err(error.clone());
        }
        let stream = shared_stream?.unwrap_or_else(|| self.context.log.create_dedicated_stream());
        let (recovery_time, lease_wait) = (runtime.now(), recovered.get_lease_wait());
        let log = match recovered.open(&stream).await {
            Ok(log) => log,
            Err(error) => return handle_log_error(error),
        };
        if let Some(previous_owner) = &previous_owner {
            let get_offset = |time: Duration| time.saturating_sub(start_time).as_millis() as u64;
            let [claim_end, recovery_end, lease_end, open_end] =
                [claim_time, recovery_time, recovery_time + lease_wait, runtime.now()]
                    .map(get_offset);
            let takeover = TakeoverStatus {
                tenant: tenant.clone(),
                from: previous_owner.address.to_string(),
                to: self.context.get_local().address.to_string(),
                epoch: log.get_epoch(),
                finished_at_ms: self.context.failures.get_unix_time_ms(),
                record_count,
                claim_ms: claim_end,
                recover_ms: recovery_end - claim_end,
                lease_wait_ms: lease_end - recovery_end,
                open_ms: open_end.saturating_sub(lease_end),
                total_ms: open_end,
                outage_ms: open_end,
            };
            self.record_takeover(previous_owner.id, takeover);
        }
        let started = recovery.and_then(|recovery| Tenant::start(log.clone(), recovery));
        Ok(self.finish_opening(tenant, started.inspect_err(|_| log.abandon())?, slot, !is_released))
    }

    async fn create_tenant(
        &self,
        tenant: &TenantName,
        state: Bytes,
        tombstone: Option<&StoredManifest>,
        slot: Permit,
    ) -> Result<Acquisition, ApiError> {
        let shared_stream = self.find_shared_stream(tenant).await?;
        let stream = shared_stream.unwrap_or_else(|| self.context.log.create_dedicated_stream());
        let log =
            match self.context.log.create_tenant(tenant, tombstone, state.clone(), &stream).await {
                Ok(log) => log,
                Err(error) => return handle_log_error(error),
            };
        let (incarnation, position) = (log.get_incarnation(), log.get_last_position());
        let recovery = Recovery::start(
            &self.context.tenant_context,
            incarnation,
            position,
            state,
            Vec::new(),
        )?;
        let started = Tenant::start(log, recovery)?;
        Ok(self.finish_opening(tenant.clone(), started, slot, false))
    }

    fn finish_opening(
        &self,
        name: TenantName,
        tenant: Tenant,
        slot: Permit,
        is_recovered: bool,
    ) -> Acquisition {
        self.opening_gate.refusal_times.remove_value(&name);
        self.routes.remove_value(&name);
        self.unavailable.remove_tenant(&name);
        let open_time = self.context.runtime.now();
        let visits = self.released_visits.find_value(&name).unwrap_or_default();
        Acquisition::Opened(Arc::new(OpenTenant {
            activity: Mutex::new(Activity::new(&tenant.get_statistics(), visits, open_time)),
            name,
            tenant,
            open_time,
            query_cancellation: Default::default(),
            refusal_backlog: Default::default(),
            use_tracker: Default::default(),
            manifest_read_count: Default::default(),
            last_manifest_check: Default::default(),
            is_recovered,
            _slot: slot,
        }))
    }

    /// Returns the shared stream, or `None` if `tenant` should have a dedicated one.
    async fn find_shared_stream(&self, tenant: &TenantName) -> Result<Option<Stream>, ApiError> {
        // A tenant that cannot checkpoint would pin the tail of all its neighbours.
        let is_shared = self.context.options.get_layout(tenant) == Layout::Shared
            && !self.unavailable.is_corrupt(tenant);
        if !is_shared {
            return Ok(None);
        }
        // A new shared stream must be in the member list, which a dedicated one need not.
        tokio::select! {
            biased;
            stream = self.shared_stream.ensure_running() => stream.map(Some),
            () = self.context.cluster.wait_for_list_outage() => Ok(None),
        }
    }

    fn record_takeover(&self, previous_owner: NodeId, takeover: TakeoverStatus) {
        let TakeoverStatus { tenant, from, epoch, total_ms, .. } = &takeover;
        tracing::info!(%tenant, from, %epoch, total_ms, "took over a tenant");
        self.context.counters.takeovers.increment();
        self.context.failures.record_takeover(previous_owner, takeover);
    }
}

pub(crate) fn handle_log_error(error: LogError) -> Result<Acquisition, ApiError> {
    match error {
        LogError::Superseded { .. } => Ok(Acquisition::Changed),
        error => Err(convert_log_error(error)),
    }
}
