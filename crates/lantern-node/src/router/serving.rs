//! Serves a request on the node that routing has picked.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{ApiError, ErrorCode, PositionResponse, TenantOperation};
use lantern_cluster::{Health, Peer};
use lantern_log::StoredManifest;
use lantern_runtime::Timestamp;
use lantern_tenant::TenantError;
use tokio::time::timeout;

use super::{
    Router,
    absent_tenants::{answer_absent_tenant, create_json_reply},
    creation::CreationPlan,
};
use crate::{
    NodeReply, NodeRequest,
    admission::MAX_INLINE_BODY_BYTES,
    execution::get_erasure_scope,
    message::{AttemptResult, ForwardedRequest, RoutingContext},
    operation::{TimeLimit, classify_operation},
    ownership::{Acquisition, Intent, NameChange},
};

/// A request waits this long for one transition before routing checks its hold timeout.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(2);

/// The transitions that one attempt waits for: an older one, a lookup and a creation, with a spare.
const MAX_TRANSITION_COUNT: u32 = 4;

/// While an owner is neither healthy nor failed, its manifests are read at most this often.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Router {
    /// Makes the attempt that another node has sent, which reached this host at `earliest_time` or later.
    pub async fn serve_forwarded_request(
        &self,
        header: ForwardedRequest,
        body: Bytes,
        earliest_time: Timestamp,
    ) -> AttemptResult {
        let arrival = self.record_arrival(earliest_time);
        let ForwardedRequest { tenant, operation, conditions, trace_id, routing } = header;
        let mut request = NodeRequest { tenant, operation, body, conditions, trace_id };
        let span =
            (self.context.options.forward_tracer.as_ref().zip(request.conditions.parent_span_id))
                .map(|(tracer, parent_span_id)| tracer.start_span(&request, parent_span_id));
        if let Some(span) = &span {
            // This node may relay the request to the owner.
            request.conditions.parent_span_id = Some(span.get_id());
        }
        let write_deadline = self.compute_forwarded_deadline(&request, routing, arrival);
        let routing = routing.with_write_deadline(write_deadline);
        let NodeRequest { tenant, operation, body, .. } = &request;
        let result = match self.admission.reserve_operation(tenant, operation, body.len()) {
            Ok(account) => {
                // The sender has fenced a commit already.
                match self.refuse_late_copy(&request, None, arrival) {
                    Ok(()) => {
                        account.attach_to(self.serve_request(&request, routing).boxed()).await
                    }
                    Err(error) => AttemptResult::Retry { reason: error.message },
                }
            }
            Err(error) => AttemptResult::Reply(error.into()),
        };
        if let (Some(mut span), AttemptResult::Reply(reply)) = (span, &result) {
            span.record_reply(reply);
        }
        result
    }

    /// Makes one attempt: executes the request if the tenant is open here or can be opened here.
    pub(super) async fn serve_request(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> AttemptResult {
        // This also covers a tenant that is not open, such as one that `request` creates.
        if let Some(refusal) = self.context.refuse_undatable_write(&request.operation) {
            return refusal;
        }
        match classify_operation(&request.operation).time_limit {
            TimeLimit::Detached => self.serve_detached(request, routing).await,
            _ => self.make_attempt(request, routing).await,
        }
    }

    pub(super) async fn make_attempt(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> AttemptResult {
        let arrival_time = self.context.runtime.now().saturating_sub(routing.request_age);
        for transition_index in 0..MAX_TRANSITION_COUNT {
            let open = match self.ownership.find_open(&request.tenant) {
                Some(open) => open,
                None => {
                    let is_later = transition_index > 0;
                    match Box::pin(self.wait_for_tenant(request, routing, is_later)).await {
                        Some(attempt) => return attempt,
                        None => match self.ownership.find_open(&request.tenant) {
                            Some(open) => open,
                            None => continue,
                        },
                    }
                }
            };
            let log = open.tenant.get_log();
            if let Some(value) = routing.fence.find_mismatch(log.get_epoch(), log.get_incarnation())
            {
                // A deposed tenant must not go on answering with its old epoch.
                self.ownership.remove_deposed_tenant(&open);
                return AttemptResult::Fenced(value);
            }
            let execution = self.executor.execute_request(
                &open,
                request,
                arrival_time,
                routing.get_write_deadline(),
            );
            if let Some(attempt) = execution.await {
                return attempt;
            }
        }
        AttemptResult::Retry { reason: "its owner is changing".to_owned() }
    }

    /// Starts or joins a transition. `None` means that the table should be checked again.
    /// `is_later` says that any running transition started after the request arrived.
    async fn wait_for_tenant(
        &self,
        request: &NodeRequest,
        routing: RoutingContext,
        is_later: bool,
    ) -> Option<AttemptResult> {
        let tenant = &request.tenant;
        if let Some(route) = self.ownership.find_route(tenant)
            && Some(route.owner.id) == routing.unusable_owner
            && self.context.runtime.now() - route.update_time < OWNER_CHECK_INTERVAL
            && !self.ownership.contains_tenant(tenant)
            && let Some(attempt) = self.relay_request(&route.owner, request, routing).await
        {
            return Some(attempt);
        }
        if request.operation == TenantOperation::Query
            && routing.unusable_owner.is_none()
            && let Some(owner) = self.ownership.guess_owner_without_bucket(tenant)
        {
            return Some(AttemptResult::Redirect(owner));
        }
        if let Some(reply) = self.answer_released_tenant(request).await {
            return Some(AttemptResult::Reply(reply));
        }
        let failed_owner = routing.unusable_owner.filter(|_| routing.is_successor);
        // The acquisition parses the body on an I/O thread.
        let is_small_query = request.operation == TenantOperation::Query
            && request.body.len() <= MAX_INLINE_BODY_BYTES;
        let query = is_small_query.then(|| request.clone());
        let is_deletion = request.operation == TenantOperation::Delete;
        let intent = Intent { failed_owner, query, is_deletion, ..Intent::default() };
        let (waiter, is_initiator) = self.ownership.start_acquisition(tenant, intent);
        let Ok(result) = timeout(TRANSITION_TIMEOUT, waiter).await else {
            let reason =
                format!("{} is still opening or moving it", self.context.get_local().address);
            return Some(AttemptResult::Retry { reason });
        };
        if let Some(refusal) = self.context.refuse_expired_write(routing.get_write_deadline()) {
            return Some(refusal);
        }
        match result {
            Acquisition::Opened(_) | Acquisition::Changed => None,
            // Only a manifest read that was issued after the request arrived is a read barrier.
            Acquisition::Absent(_) if !is_initiator && !is_later => None,
            // This lookup precedes every creation and deletion.
            Acquisition::Absent(None) if request.operation == TenantOperation::GetGeneration => {
                match timeout(TRANSITION_TIMEOUT, self.ownership.reserve_restored_name(tenant))
                    .await
                {
                    Ok(Ok(true)) => None,
                    Ok(Ok(false)) => self.serve_absent_tenant(request, None).await,
                    _ => Some(AttemptResult::Retry {
                        reason: "its name cannot be reserved".to_owned(),
                    }),
                }
            }
            Acquisition::Absent(tombstone) => self.serve_absent_tenant(request, tombstone).await,
            Acquisition::OwnedBy(owner) if Some(owner.id) == routing.unusable_owner => {
                self.relay_request(&owner, request, routing).await
            }
            Acquisition::OwnedBy(owner) => Some(AttemptResult::Redirect(owner)),
            Acquisition::Declined => Some(AttemptResult::Declined),
            Acquisition::Refused(error) => Some(self.refuse_opening(error)),
            Acquisition::Failed(error) if error.retryable => {
                Some(AttemptResult::Retry { reason: error.message })
            }
            Acquisition::Failed(error)
                if error.code == ErrorCode::Corruption
                    && request.operation == TenantOperation::GetGeneration =>
            {
                Some(AttemptResult::Reply(self.read_damaged_generation(tenant).await))
            }
            Acquisition::Failed(error)
                if error.code == ErrorCode::Corruption
                    && request.operation == TenantOperation::Delete =>
            {
                Some(self.delete_damaged_tenant(request).await)
            }
            Acquisition::Failed(error) => Some(AttemptResult::Reply(error.into())),
        }
    }

    fn refuse_opening(&self, error: ApiError) -> AttemptResult {
        self.context.counters.record_refusal(&error);
        AttemptResult::Reply(error.into())
    }

    /// Handles an owner that the routing node cannot use. `None` means that this node takes over.
    async fn relay_request(
        &self,
        owner: &Peer,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> Option<AttemptResult> {
        let mut views = self.context.cluster.subscribe_view();
        let is_decided = views.wait_for(|view| view.get_health(owner.id) != Health::Unreachable);
        let _ = timeout(OWNER_CHECK_INTERVAL, is_decided).await.map(drop);
        match self.context.cluster.get_view().get_health(owner.id) {
            Health::Failed if routing.is_successor => None,
            Health::Failed => Some(AttemptResult::Redirect(owner.clone())),
            Health::Healthy if owner.id == self.context.get_local().id => None,
            Health::Healthy => {
                let routing =
                    RoutingContext { unusable_owner: None, is_successor: false, ..routing };
                Some(self.forward_request(owner, request, routing).await)
            }
            Health::Unreachable => Some(AttemptResult::Retry {
                reason: format!("its owner {} cannot be reached but may be alive", owner.address),
            }),
        }
    }

    #[lantern_runtime::boxed_future]
    async fn serve_absent_tenant(
        &self,
        request: &NodeRequest,
        tombstone: Option<Arc<StoredManifest>>,
    ) -> Option<AttemptResult> {
        let tenant = &request.tenant;
        let age = tombstone.as_ref().and_then(|old| self.ownership.find_tombstone_age(old));
        let context = &self.context.tenant_context;
        if let Some(reply) = answer_absent_tenant(context, request, tombstone.as_deref(), age) {
            if let Some(tombstone) = tombstone
                && reply.status == 200
                && crate::execution::is_purge(request)
                && let Err(attempt) = self.purge_tombstone(request, &tombstone).await
            {
                return Some(attempt);
            }
            return Some(AttemptResult::Reply(reply));
        }
        let slot = match self.ownership.admit_creation(tenant).await {
            Ok(slot) => slot,
            Err(error) => return Some(self.refuse_opening(error)),
        };
        let is_recreation = tombstone.is_some();
        let plan = tokio::select! {
            biased;
            plan = Box::pin(self.plan_creation(request, tombstone)) => plan,
            () = self.context.wait_until_failed() => return Some(AttemptResult::Declined),
        };
        let creation = match plan {
            Ok(CreationPlan::Create(creation)) => creation,
            Ok(CreationPlan::Replayed(position)) => {
                return Some(AttemptResult::Reply(create_json_reply(&PositionResponse {
                    position,
                })));
            }
            Err(TenantError::Api(error)) => return Some(AttemptResult::Reply(error.into())),
            Err(TenantError::NotOwner) => return None,
        };
        let waiter = self.ownership.start_change(tenant, NameChange::Creation(creation, slot));
        let result = tokio::select! {
            biased;
            result = timeout(self.context.options.commit_timeout, waiter) => result,
            () = self.context.wait_until_failed() => Ok(Some(Acquisition::Changed)),
        };
        match result.transpose()? {
            Ok(Acquisition::Opened(open)) => {
                if is_recreation {
                    self.announce_incarnation(tenant, open.tenant.get_log().get_incarnation());
                }
                if request.operation != TenantOperation::PutSchema {
                    // The new tenant has the outcome of the request id.
                    let attempt = self
                        .executor
                        .execute_request(&open, request, self.context.runtime.now(), None)
                        .await;
                    let attempt = attempt.filter(|attempt| matches!(attempt, AttemptResult::Reply(reply) if reply.status == 200));
                    return attempt.or(Some(AttemptResult::Interrupted {
                        reason: "it lost its owner after its creation".to_owned(),
                    }));
                }
                let address = &self.context.get_local().address;
                let reply = create_json_reply(&open.tenant.describe_created(address));
                Some(AttemptResult::Reply(NodeReply {
                    status: 201,
                    owner: Some(address.clone()),
                    ..reply
                }))
            }
            Ok(Acquisition::Declined) => Some(AttemptResult::Declined),
            Ok(Acquisition::Failed(error)) if !error.retryable => {
                Some(AttemptResult::Reply(error.into()))
            }
            // Our write may have won before another one replaced it.
            _ => Some(AttemptResult::Interrupted {
                reason: "its creation was not confirmed".to_owned(),
            }),
        }
    }

    async fn purge_tombstone(
        &self,
        request: &NodeRequest,
        tombstone: &StoredManifest,
    ) -> Result<(), AttemptResult> {
        let scope = get_erasure_scope(request);
        let state = (self.context.tenant_context.encode_erased_state(tombstone, scope).await)
            .map_err(|error| AttemptResult::Reply(error.into()))?;
        if state == tombstone.checkpoint_state {
            return Ok(());
        }
        let result = self.ownership.expire_tombstone(tombstone, state).await;
        result.map_err(|error| AttemptResult::Interrupted { reason: error.to_string() })
    }

    /// Serves the deletion of a tenant that has just failed to open with `corruption`.
    async fn delete_damaged_tenant(&self, request: &NodeRequest) -> AttemptResult {
        let incarnation = request.conditions.incarnation.unwrap_or_default();
        let erasure = NameChange::Erasure(incarnation, get_erasure_scope(request));
        let waiter = self.ownership.start_change(&request.tenant, erasure);
        let Some(result) = timeout(self.context.options.commit_timeout, waiter).await.transpose()
        else {
            return AttemptResult::Retry { reason: "it is being opened".to_owned() };
        };
        match result {
            Ok(Acquisition::Absent(tombstone)) => {
                Box::pin(self.serve_absent_tenant(request, tombstone))
                    .await
                    .expect("a deletion creates no tenant")
            }
            Ok(Acquisition::Declined) => AttemptResult::Declined,
            Ok(Acquisition::Failed(error)) if !error.retryable => {
                AttemptResult::Reply(error.into())
            }
            _ => AttemptResult::Interrupted { reason: "its deletion was not confirmed".to_owned() },
        }
    }
}
