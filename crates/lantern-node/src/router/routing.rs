//! Finds the node that serves a request, and keeps refused and unknown outcomes apart.

use std::time::Duration;

use futures::FutureExt;
use lantern_api::{ApiError, Epoch, ErrorResponse, Outcome, TenantName, TenantOperation};
use lantern_cluster::{ClusterView, Health, MemberView, NodeId, Peer};
use lantern_scheduler::TenantKey;
use tokio::time::timeout;

use super::{Router, deadlines::Arrival, owner_refusals::is_small_commit};
use crate::{
    NodeReply, NodeRequest,
    errors::{EXPIRED_WRITE_REASON, create_unavailable_error},
    execution::read_query_timeout,
    message::{AttemptResult, Fence, Message, RoutingContext},
    operation::{Effect, TimeLimit, classify_operation},
};

/// This many attempts follow each other at once: home, owner, fence, relay and successor.
const IMMEDIATE_ATTEMPT_COUNT: u32 = 5;

/// Later attempts wait this long, or until the health of a member changes.
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

impl Router {
    /// Executes a request here or on the tenant's owner.
    pub(super) async fn deliver_request(
        &self,
        request: NodeRequest,
        arrival: Arrival,
    ) -> NodeReply {
        let (mut first_attempt, mut incarnation) = (None, None);
        if let Some(open) = self.ownership.find_open(&request.tenant)
            && classify_operation(&request.operation).time_limit != TimeLimit::Detached
        {
            incarnation = Some(open.tenant.get_log().get_incarnation());
            if let Err(error) = self.refuse_late_copy(&request, incarnation, arrival) {
                return error.into();
            }
            let deadline = self.compute_write_deadline(&request, arrival, Duration::ZERO);
            match self.executor.execute_request(&open, &request, arrival.read_time, deadline).await
            {
                Some(AttemptResult::Reply(reply)) => return reply,
                attempt => first_attempt = attempt,
            }
        }
        if first_attempt.is_none()
            && is_small_commit(&request)
            && let Some((reply, gate)) =
                self.owner_refusals.find_refusal(&request.tenant, arrival.read_time)
        {
            self.context.counters.refusals[gate as usize].increment();
            return reply;
        }
        let incarnation = incarnation.or_else(|| self.find_incarnation(&request.tenant));
        let fence = create_fence(&request, incarnation);
        let timeout_read = (request.operation == TenantOperation::Query).then(|| {
            let tenant = TenantKey::from_name(request.tenant.as_str());
            read_query_timeout(&self.context, tenant, request.body.clone()).boxed()
        });
        // Boxing the rest keeps the future of the owner's path small.
        let mut routing = self.route_request(request, arrival, fence, first_attempt).boxed();
        let Some(timeout_read) = timeout_read else { return routing.await };
        let query_timeout = tokio::select! {
            biased;
            query_timeout = timeout_read => query_timeout,
            reply = &mut routing => return reply,
        };
        let Some(query_timeout) = query_timeout else { return routing.await };
        let remaining_time = query_timeout
            .saturating_sub(self.context.runtime.now().saturating_sub(arrival.read_time));
        let result = Box::pin(timeout(remaining_time, routing)).await;
        result.unwrap_or_else(|_elapsed| ApiError::query_timeout(query_timeout).into())
    }

    async fn route_request(
        &self,
        request: NodeRequest,
        arrival: Arrival,
        mut fence: Fence,
        mut attempt: Option<AttemptResult>,
    ) -> NodeReply {
        let mut views = self.context.cluster.subscribe_view();
        let mut owner = self.ownership.find_route(&request.tenant).map(|route| route.owner);
        let mut is_outcome_unknown = false;
        let mut hold_start = None;
        let mut attempt_count = 0;
        let mut unconnected_target = None;
        let reply = loop {
            let reason = match attempt.take() {
                None => None,
                Some(AttemptResult::Reply(reply)) => break reply,
                Some(AttemptResult::Redirect(peer)) => {
                    let reason = format!("its owner {} cannot be reached", peer.address);
                    self.ownership.set_route(&request.tenant, &peer);
                    owner = Some(peer);
                    Some(reason)
                }
                Some(AttemptResult::Declined) => {
                    owner = None;
                    Some("no node can take it".to_owned())
                }
                Some(AttemptResult::Fenced(value)) => {
                    if let Fence::Incarnation(_) = fence {
                        self.record_incarnation(&request.tenant, value);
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
                Some(AttemptResult::Retry { reason }) => Some(reason),
                Some(AttemptResult::Interrupted { reason }) => {
                    is_outcome_unknown |= classify_operation(&request.operation).has_effect();
                    if !classify_operation(&request.operation).is_repeatable() {
                        break create_unavailable_error(&request.tenant, &reason).into();
                    }
                    Some(reason)
                }
            };
            if let Some(reason) = reason {
                let now = self.context.runtime.now();
                // The first attempt counts for at most half, so that a long one leaves time for a takeover.
                let hold_timeout = self.context.options.hold_timeout;
                let start_time = arrival.read_time.max(now.saturating_sub(hold_timeout / 2));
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
            // A crashed node refuses connections too. The probe that follows the refusal shows that.
            if let Some(id) = unconnected_target {
                let _ = timeout(RETRY_INTERVAL, self.context.cluster.wait_unhealthy(id)).await;
            }
            let view = views.borrow_and_update().clone();
            let relay =
                (unconnected_target.take()).and_then(|id| self.choose_connection_relay(&view, id));
            let Some((target, routing)) =
                relay.or_else(|| self.choose_target(&view, &request.tenant, &owner))
            else {
                break create_unavailable_error(&request.tenant, "no node can take it").into();
            };
            if owner.is_none() && view.find_member(target.id).is_some_and(MemberView::is_restarting)
            {
                let reason = format!("{} is restarting", target.address);
                attempt = Some(AttemptResult::Retry { reason });
                continue;
            }
            let incarnation = if let Fence::Incarnation(value) = fence { value } else { None };
            if let Err(error) = self.refuse_late_copy(&request, incarnation, arrival) {
                break error.into();
            }
            let write_deadline = self.compute_write_deadline(&request, arrival, Duration::ZERO);
            if self.context.refuse_expired_write(write_deadline).is_some() {
                break create_unavailable_error(&request.tenant, EXPIRED_WRITE_REASON).into();
            }
            // Nodes request checkpoints themselves, so one is no sign of a client.
            if let Some(owner) = routing.unusable_owner.filter(|_| routing.is_successor)
                && request.operation != TenantOperation::Checkpoint
                && !self.context.cluster.record_blocked_request(owner, arrival.read_time)
            {
                let reason = "its owner is on the other side of a network partition";
                break create_unavailable_error(&request.tenant, reason).into();
            }
            let request_age = self.context.runtime.now().saturating_sub(arrival.read_time);
            let routing = RoutingContext {
                fence,
                request_age,
                ..routing.with_write_deadline(write_deadline)
            };
            let result = if target.id == self.context.get_local().id {
                Box::pin(self.serve_request(&request, routing)).await
            } else {
                let mut is_unsent = false;
                let result = self
                    .forward_and_check_connection(target, &request, routing, &mut is_unsent)
                    .await;
                unconnected_target =
                    (is_unsent && routing.unusable_owner.is_none()).then_some(target.id);
                result
            };
            if let AttemptResult::Reply(reply) = &result
                && reply.owner.as_ref() == Some(&target.address)
                && owner.as_ref() != Some(target)
            {
                self.ownership.set_route(&request.tenant, target);
            }
            if let AttemptResult::Reply(reply) = &result
                && is_small_commit(&request)
            {
                self.owner_refusals.record_reply(&request.tenant, reply, arrival.read_time);
            }
            attempt = Some(result);
        };
        if is_outcome_unknown { mark_outcome_unknown(reply) } else { reply }
    }

    pub fn record_incarnation(&self, tenant: &TenantName, incarnation: Epoch) {
        self.incarnations
            .insert_value(tenant, (incarnation, self.pauses.sample_clocks().pause_count));
    }

    /// A paused node may have missed the announcement of a recreation.
    fn find_incarnation(&self, tenant: &TenantName) -> Option<Epoch> {
        let (incarnation, pause_count) = self.incarnations.find_value(tenant)?;
        (pause_count == self.pauses.sample_clocks().pause_count).then_some(incarnation)
    }

    /// Tells every member of a recreated tenant, without waiting for them.
    pub(super) fn announce_incarnation(&self, tenant: &TenantName, incarnation: Epoch) {
        self.record_incarnation(tenant, incarnation);
        let view = self.context.cluster.get_view();
        let peers = view.members.iter().map(|member| member.peer.clone());
        for peer in peers.filter(|peer| peer != self.context.get_local()) {
            let message = Message::RecordIncarnation { tenant: tenant.clone(), incarnation };
            let context = self.context.clone();
            self.context
                .runtime
                .spawn(async move { context.call_peer::<()>(&peer, &message, &[]).await });
        }
    }

    /// Returns a node that may still have a connection to `target`, which answers probes but has
    /// accepted none for a request. The choice is random, so that retries reach them all.
    fn choose_connection_relay<'a>(
        &self,
        view: &'a ClusterView,
        target: NodeId,
    ) -> Option<(&'a Peer, RoutingContext)> {
        let excluded_ids = [target, self.context.get_local().id];
        let mut relays =
            view.iterate_available().filter(|member| !excluded_ids.contains(&member.peer.id));
        let index =
            (self.context.runtime.random_u64() as usize).checked_rem(relays.clone().count())?;
        let relay = &relays.nth(index)?.peer;
        (view.get_health(target) == Health::Healthy)
            .then(|| (relay, RoutingContext { unusable_owner: Some(target), ..Default::default() }))
    }

    /// Returns the node for the next attempt, and its role.
    fn choose_target<'a>(
        &'a self,
        view: &'a ClusterView,
        tenant: &TenantName,
        owner: &'a Option<Peer>,
    ) -> Option<(&'a Peer, RoutingContext)> {
        let direct = RoutingContext::default();
        if self.ownership.contains_tenant(tenant) && !self.context.has_failed() {
            return Some((self.context.get_local(), direct));
        }
        let Some(owner) = owner else { return Some((&view.guess_owner(tenant)?.peer, direct)) };
        let relay = match view.get_health(owner.id) {
            Health::Healthy => return Some((owner, direct)),
            Health::Unreachable => view.choose_relay(owner.id, tenant.as_str()),
            Health::Failed => None,
        };
        let target = relay.or_else(|| view.choose_successor(owner, tenant))?;
        let (unusable_owner, is_successor) = (Some(owner.id), relay.is_none());
        Some((target, RoutingContext { unusable_owner, is_successor, ..direct }))
    }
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

fn create_fence(request: &NodeRequest, incarnation: Option<Epoch>) -> Fence {
    let class = classify_operation(&request.operation);
    match class.effect {
        _ if class.is_repeatable() && request.conditions.incarnation.is_some() => Fence::Absent,
        Effect::None => Fence::Absent,
        Effect::Request => Fence::Incarnation(incarnation),
        Effect::Change { .. } | Effect::Pin { .. } => Fence::Epoch(None),
    }
}
