//! Finds the node that serves a request, and keeps refused and unknown outcomes apart.

use std::time::Duration;

use futures::FutureExt;
use lantern_api::{
    ApiError, Epoch, ErrorCode, ErrorResponse, Outcome, TenantName, TenantOperation,
};
use lantern_cluster::{ClusterView, Health, Peer, TransportError};
use lantern_scheduler::MemoryAccount;
use tokio::time::timeout;

use crate::{
    Node, NodeReply, NodeRequest,
    execution::{has_commit_timeout, read_query_timeout},
    message::{Directive, Fence, Message, Step},
    table::Route,
};

/// This many attempts follow each other at once: home, owner, fence, relay and successor.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 5;

/// Later attempts wait this long, or until the health of a member changes.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// A forwarder waits this much longer than the owner, which may first have to open the tenant.
const FORWARD_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);

impl Node {
    /// Executes a request that this node read at `arrival_time`, here or on the tenant's owner.
    pub(crate) async fn deliver_request(
        &self,
        request: NodeRequest,
        arrival_time: Duration,
    ) -> NodeReply {
        let (mut first_step, mut incarnation) = (None, None);
        if let Some(open) = self.0.table.find_open(&request.tenant) {
            incarnation = Some(open.tenant.get_log().get_incarnation());
            if let Err(error) = self.refuse_late_copy(&request, incarnation, arrival_time) {
                return error.into();
            }
            match self.execute_request(&open, &request, arrival_time).await {
                Some(Step::Reply(reply)) => return reply,
                step => first_step = step,
            }
        }
        let incarnation = incarnation.or_else(|| self.0.incarnations.find_value(&request.tenant));
        let fence = create_fence(&request, incarnation);
        let query_timeout = read_query_timeout(&request);
        // Boxing the rest keeps the future of the owner's path small.
        let routing = self.route_request(request, arrival_time, fence, first_step).boxed();
        let Some(query_timeout) = query_timeout else { return routing.await };
        let remaining_time =
            query_timeout.saturating_sub(self.0.runtime.now().saturating_sub(arrival_time));
        let result = Box::pin(timeout(remaining_time, routing)).await;
        result.unwrap_or_else(|_elapsed| ApiError::query_timeout(query_timeout).into())
    }

    async fn route_request(
        &self,
        request: NodeRequest,
        arrival_time: Duration,
        mut fence: Fence,
        mut step: Option<Step>,
    ) -> NodeReply {
        let mut views = self.0.cluster.subscribe_view();
        let mut owner = self.0.routes.find_value(&request.tenant).map(|route| route.owner);
        let mut is_outcome_unknown = false;
        let mut hold_start = None;
        let mut attempt_count = 0;
        let reply = loop {
            let reason = match step.take() {
                None => None,
                Some(Step::Reply(reply)) => break reply,
                Some(Step::Redirect(peer)) => {
                    let reason = format!("its owner {} cannot be reached", peer.address);
                    self.set_route(&request.tenant, &peer);
                    owner = Some(peer);
                    Some(reason)
                }
                Some(Step::Declined) => {
                    owner = None;
                    Some("no node can take it".to_owned())
                }
                Some(Step::Fenced(value)) => {
                    if let Fence::Incarnation(_) = fence {
                        self.0.incarnations.insert_value(&request.tenant, value);
                        if is_outcome_unknown {
                            // A retry would run in the new incarnation, perhaps a second time.
                            let reason = "an attempt on its deleted incarnation got no answer";
                            let error = create_unavailable_error(&request.tenant, reason);
                            break ApiError { retryable: false, ..error }.into();
                        }
                        fence = Fence::Incarnation(Some(value));
                    } else {
                        fence = Fence::Epoch(Some(value));
                    }
                    Some("its epoch keeps changing".to_owned())
                }
                Some(Step::Retry { reason }) => Some(reason),
                Some(Step::Interrupted { reason }) => {
                    is_outcome_unknown |= has_effect(&request.operation);
                    if !is_repeatable(&request.operation) {
                        break create_unavailable_error(&request.tenant, &reason).into();
                    }
                    Some(reason)
                }
            };
            if let Some(reason) = reason {
                let now = self.0.runtime.now();
                // The first attempt counts for at most half, so that a long one leaves time for a takeover.
                let hold_timeout = self.0.options.hold_timeout;
                let start_time = arrival_time.max(now.saturating_sub(hold_timeout / 2));
                if now - *hold_start.get_or_insert(start_time) >= hold_timeout {
                    let trace_id = format_args!("{:032x}", request.trace_id);
                    tracing::debug!(tenant = %request.tenant, %trace_id, reason, "no owner found");
                    break create_unavailable_error(&request.tenant, &reason).into();
                }
            }
            attempt_count += 1;
            if attempt_count > IMMEDIATE_ATTEMPT_COUNT {
                let _ = timeout(RETRY_INTERVAL, views.changed()).await;
            }
            let view = views.borrow_and_update().clone();
            let Some((target, directive)) = self.choose_target(&view, &request.tenant, &owner)
            else {
                break create_unavailable_error(&request.tenant, "no node can take it").into();
            };
            let incarnation = if let Fence::Incarnation(value) = fence { value } else { None };
            if let Err(error) = self.refuse_late_copy(&request, incarnation, arrival_time) {
                break error.into();
            }
            // Nodes request checkpoints themselves, so one is no sign of a client.
            if let Some(owner) = directive.unusable_owner.filter(|_| directive.is_successor)
                && request.operation != TenantOperation::Checkpoint
                && !self.0.cluster.record_blocked_request(owner, arrival_time)
            {
                let reason = "its owner is on the other side of a network partition";
                break create_unavailable_error(&request.tenant, reason).into();
            }
            let request_age = self.0.runtime.now().saturating_sub(arrival_time);
            let directive = Directive { fence, request_age, ..directive };
            let result = if target.id == self.get_local().id {
                Box::pin(self.serve_request(&request, directive)).await
            } else {
                self.forward_request(target, &request, directive).await
            };
            if let Step::Reply(reply) = &result
                && reply.owner.as_ref() == Some(&target.address)
                && owner.as_ref() != Some(target)
            {
                self.set_route(&request.tenant, target);
            }
            step = Some(result);
        };
        if is_outcome_unknown { mark_outcome_unknown(reply) } else { reply }
    }

    /// Fails if `request` may have waited through a pause, and could do harm if it was abandoned.
    /// `incarnation` is the one that a commit is about to reach. Call this after every lookup: a
    /// pause that follows it leaves the request with the values from before the pause.
    pub(crate) fn refuse_late_copy(
        &self,
        request: &NodeRequest,
        incarnation: Option<Epoch>,
        arrival_time: Duration,
    ) -> Result<(), ApiError> {
        let is_harmful = match request.operation {
            // The request id covers every copy, unless an earlier incarnation has its record.
            TenantOperation::Commit | TenantOperation::Resolve => {
                request.conditions.incarnation.is_none() && incarnation > Some(Epoch(1))
            }
            _ => has_effect(&request.operation),
        };
        if is_harmful && self.0.pauses.may_be_late(arrival_time) {
            let message = "the node was paused, and the request may be older than the pause";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }

    /// Returns the node for the next attempt, and its role.
    fn choose_target<'a>(
        &'a self,
        view: &'a ClusterView,
        tenant: &TenantName,
        owner: &'a Option<Peer>,
    ) -> Option<(&'a Peer, Directive)> {
        let direct = Directive::default();
        if self.0.table.contains_tenant(tenant) && !self.has_failed() {
            return Some((self.get_local(), direct));
        }
        let Some(owner) = owner else { return Some((view.choose_home(tenant.as_str())?, direct)) };
        let relay = match view.get_health(owner.id) {
            Health::Healthy => return Some((owner, direct)),
            Health::Unreachable => view.choose_relay(owner.id, tenant.as_str()),
            Health::Failed => None,
        };
        let target = relay.or_else(|| view.choose_successor(owner, tenant.as_str()))?;
        let (unusable_owner, is_successor) = (Some(owner.id), relay.is_none());
        Some((target, Directive { unusable_owner, is_successor, ..direct }))
    }

    pub(crate) async fn forward_request(
        &self,
        target: &Peer,
        request: &NodeRequest,
        directive: Directive,
    ) -> Step {
        // The message holds a copy of the body.
        let _reservation = match MemoryAccount::get_current().reserve_bytes(request.body.len()) {
            Ok(reservation) => reservation,
            Err(error) => return Step::Reply(error.into()),
        };
        self.0.counters.forwards.increment();
        let message = Message::Serve {
            tenant: request.tenant.clone(),
            operation: request.operation.clone(),
            conditions: request.conditions.clone(),
            trace_id: request.trace_id,
            directive,
        };
        let max_wait = match has_commit_timeout(&request.operation) {
            true => self.0.options.commit_timeout + FORWARD_TIMEOUT_MARGIN,
            false => Duration::MAX,
        };
        match timeout(max_wait, self.call_peer::<Step>(target, &message, &request.body)).await {
            Ok(Ok((step, body))) => step.attach_body(body),
            // An attempt that only asks for the fence's value has no effect, whatever happened to it.
            Ok(Err(TransportError::Unknown(reason))) if !directive.fence.admits_nothing() => {
                Step::Interrupted { reason }
            }
            Ok(Err(TransportError::MemoryRefused { reason, is_processed })) => {
                match is_processed && has_effect(&request.operation) {
                    true => Step::Interrupted { reason },
                    false => Step::Reply(ApiError::new(ErrorCode::Overloaded, reason).into()),
                }
            }
            Ok(Err(error)) => Step::Retry { reason: error.to_string() },
            Err(_elapsed) => {
                let message = format!("{} did not answer within {max_wait:?}", target.address);
                Step::Reply(ApiError::new(ErrorCode::Timeout, message).into())
            }
        }
    }

    pub(crate) fn set_route(&self, tenant: &TenantName, owner: &Peer) {
        let route = Route { owner: owner.clone(), update_time: self.0.runtime.now() };
        self.0.routes.insert_value(tenant, route);
    }
}

pub(crate) fn create_unavailable_error(tenant: &TenantName, reason: &str) -> ApiError {
    ApiError::new(ErrorCode::Unavailable, format!("tenant {tenant} is unavailable: {reason}"))
}

/// A refusal of the last attempt says nothing about an earlier one that got no answer.
fn mark_outcome_unknown(reply: NodeReply) -> NodeReply {
    match serde_json::from_slice::<ErrorResponse>(&reply.body) {
        Ok(ErrorResponse { error }) if reply.status >= 400 && error.outcome == Outcome::Refused => {
            NodeReply { owner: reply.owner, ..error.with_outcome(Outcome::Unknown).into() }
        }
        _ => reply,
    }
}

/// Returns whether the operation changes what a client can read.
fn has_effect(operation: &TenantOperation) -> bool {
    use TenantOperation::*;
    matches!(operation, Commit | Resolve | PutSchema | Delete | DropField { .. })
        || matches!(operation, CreatePin { .. } | RenewPin { .. } | DeletePin { .. })
        || !is_repeatable(operation)
}

/// Returns whether a second execution is harmless when the first may have taken effect.
fn is_repeatable(operation: &TenantOperation) -> bool {
    use TenantOperation::*;
    !matches!(operation, PinSnapshot | UnpinSnapshot { .. })
}

fn create_fence(request: &NodeRequest, incarnation: Option<Epoch>) -> Fence {
    use TenantOperation::*;
    match &request.operation {
        operation if is_repeatable(operation) && request.conditions.incarnation.is_some() => {
            Fence::Absent
        }
        Commit | Resolve => Fence::Incarnation(incarnation),
        operation if has_effect(operation) => Fence::Epoch(None),
        _ => Fence::Absent,
    }
}
