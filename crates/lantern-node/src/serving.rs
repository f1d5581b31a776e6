//! Serves a request on the node that routing has picked, and answers the messages of peers.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{ErrorCode, Schema, TenantOperation};
use lantern_cluster::{Health, Peer};
use lantern_log::StoredManifest;
use tokio::time::timeout;

use crate::{
    Node, NodeReply, NodeRequest,
    acquisition::{Acquisition, Intent},
    admission::MAX_INLINE_BODY_BYTES,
    fencing::answer_absent_tenant,
    message::{Directive, Message, Step},
};

/// A request waits this long for one transition before routing checks its hold timeout.
const TRANSITION_TIMEOUT: Duration = Duration::from_secs(2);

/// The transitions that one attempt waits for: an older one, a lookup and a creation, with a spare.
const MAX_TRANSITION_COUNT: u32 = 4;

/// While an owner is neither healthy nor failed, its manifests are read at most this often.
const OWNER_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl Node {
    /// Answers a message that another node has sent through its
    /// [`PeerTransport`](crate::PeerTransport).
    pub async fn handle_peer_message(&self, message: Bytes) -> Bytes {
        let (envelope, header, body) = match self.0.cluster.receive_message(&message).await {
            Ok(message) => message,
            Err(reply) => return reply,
        };
        match header {
            Message::Serve { tenant, operation, conditions, trace_id, directive } => {
                let request = NodeRequest { tenant, operation, body, conditions, trace_id };
                let step = match self.reserve_request(&request.tenant, request.body.len()) {
                    Ok(account) => {
                        // The sender has fenced a commit already.
                        match self.refuse_late_copy(&request, None, self.0.runtime.now()) {
                            Ok(()) => {
                                account
                                    .attach_to(self.serve_request(&request, directive).boxed())
                                    .await
                            }
                            Err(error) => Step::Retry { reason: error.message },
                        }
                    }
                    Err(error) => Step::Reply(error.into()),
                };
                step.encode(envelope)
            }
            Message::PrepareMove(proposal) => {
                envelope.encode_message(&Box::pin(self.prepare_move(proposal)).await, &[])
            }
            Message::FinishMove { tenant } => {
                let (waiter, _) =
                    self.start_acquisition(&tenant, Intent { is_move: true, ..Intent::default() });
                let is_opened = matches!(waiter.await, Acquisition::Opened(_));
                self.0.warming_request.notify_one();
                envelope.encode_message(&is_opened, &[])
            }
            Message::StopDamagedTenant { tenant } => {
                envelope.encode_message(&Box::pin(self.stop_damaged_tenant(&tenant)).await, &[])
            }
            Message::GetStatus => envelope.encode_message(&self.create_report(), &[]),
        }
    }

    /// Makes one attempt: executes the request if the tenant is open here or can be opened here.
    pub(crate) async fn serve_request(&self, request: &NodeRequest, directive: Directive) -> Step {
        let arrival_time = self.0.runtime.now().saturating_sub(directive.request_age);
        for transition_index in 0..MAX_TRANSITION_COUNT {
            let open = match self.0.table.find_open(&request.tenant) {
                Some(open) => open,
                None => {
                    let is_later = transition_index > 0;
                    match Box::pin(self.wait_for_tenant(request, directive, is_later)).await {
                        Some(step) => return step,
                        None => match self.0.table.find_open(&request.tenant) {
                            Some(open) => open,
                            None => continue,
                        },
                    }
                }
            };
            let log = open.tenant.get_log();
            if let Some(value) =
                directive.fence.find_mismatch(log.get_epoch(), log.get_incarnation())
            {
                // A deposed tenant must not go on answering with its old epoch.
                self.remove_deposed_tenant(&open);
                return Step::Fenced(value);
            }
            if let Some(step) = self.execute_request(&open, request, arrival_time).await {
                return step;
            }
        }
        Step::Retry { reason: "its owner is changing".to_owned() }
    }

    /// Starts or joins a transition. `None` means that the table should be checked again.
    /// `is_later` says that any running transition started after the request arrived.
    async fn wait_for_tenant(
        &self,
        request: &NodeRequest,
        directive: Directive,
        is_later: bool,
    ) -> Option<Step> {
        let tenant = &request.tenant;
        if let Some(route) = self.0.routes.find_value(tenant)
            && Some(route.owner.id) == directive.unusable_owner
            && self.0.runtime.now() - route.update_time < OWNER_CHECK_INTERVAL
            && !self.0.table.contains_tenant(tenant)
            && let Some(step) = self.relay_request(&route.owner, request, directive).await
        {
            return Some(step);
        }
        let failed_owner = directive.unusable_owner.filter(|_| directive.is_successor);
        // The acquisition parses the body on an I/O thread.
        let is_small_query = request.operation == TenantOperation::Query
            && request.body.len() <= MAX_INLINE_BODY_BYTES;
        let query = is_small_query.then(|| request.clone());
        let intent = Intent { failed_owner, query, ..Intent::default() };
        let (waiter, is_initiator) = self.start_acquisition(tenant, intent);
        let Ok(result) = timeout(TRANSITION_TIMEOUT, waiter).await else {
            let reason = format!("{} is still opening or moving it", self.get_local().address);
            return Some(Step::Retry { reason });
        };
        match result {
            Acquisition::Opened(_) | Acquisition::Changed => None,
            // Only a manifest read that was issued after the request arrived is a read barrier.
            Acquisition::Absent(_) if !is_initiator && !is_later => None,
            // This lookup precedes every creation and deletion.
            Acquisition::Absent(None) if request.operation == TenantOperation::GetGeneration => {
                match timeout(TRANSITION_TIMEOUT, self.detect_lost_manifest(tenant)).await {
                    Ok(Ok(true)) => None,
                    Ok(Ok(false)) => self.serve_absent_tenant(request, None).await,
                    _ => Some(Step::Retry { reason: "its objects cannot be listed".to_owned() }),
                }
            }
            Acquisition::Absent(tombstone) => self.serve_absent_tenant(request, tombstone).await,
            Acquisition::OwnedBy(owner) if Some(owner.id) == directive.unusable_owner => {
                self.relay_request(&owner, request, directive).await
            }
            Acquisition::OwnedBy(owner) => Some(Step::Redirect(owner)),
            Acquisition::Declined => Some(Step::Declined),
            Acquisition::Failed(error) if error.retryable => {
                Some(Step::Retry { reason: error.message })
            }
            Acquisition::Failed(error)
                if error.code == ErrorCode::Corruption
                    && request.operation == TenantOperation::GetGeneration =>
            {
                Some(Step::Reply(self.read_damaged_generation(tenant).await))
            }
            Acquisition::Failed(error)
                if error.code == ErrorCode::Corruption
                    && request.operation == TenantOperation::Delete =>
            {
                Some(self.delete_damaged_tenant(request).await)
            }
            Acquisition::Failed(error) => Some(Step::Reply(error.into())),
        }
    }

    /// Handles an owner that the routing node cannot use. `None` means that this node takes over.
    async fn relay_request(
        &self,
        owner: &Peer,
        request: &NodeRequest,
        directive: Directive,
    ) -> Option<Step> {
        let mut views = self.0.cluster.subscribe_view();
        let is_decided = views.wait_for(|view| view.get_health(owner.id) != Health::Unreachable);
        let _ = timeout(OWNER_CHECK_INTERVAL, is_decided).await.map(drop);
        match self.0.cluster.get_view().get_health(owner.id) {
            Health::Failed if directive.is_successor => None,
            Health::Failed => Some(Step::Redirect(owner.clone())),
            Health::Healthy if owner.id == self.get_local().id => None,
            Health::Healthy => {
                let directive =
                    Directive { unusable_owner: None, is_successor: false, ..directive };
                Some(self.forward_request(owner, request, directive).await)
            }
            Health::Unreachable => Some(Step::Retry {
                reason: format!("its owner {} cannot be reached but may be alive", owner.address),
            }),
        }
    }

    async fn serve_absent_tenant(
        &self,
        request: &NodeRequest,
        tombstone: Option<Arc<StoredManifest>>,
    ) -> Option<Step> {
        let tenant = &request.tenant;
        if let Some(reply) = answer_absent_tenant(request, tombstone.as_deref()) {
            return Some(Step::Reply(reply));
        }
        let schema = match self.parse_body::<Schema>(request) {
            Ok((schema, _reservation)) => schema,
            Err(error) => return Some(Step::Reply(error.into())),
        };
        let intent = Intent { creation: Some((schema, tombstone)), ..Intent::default() };
        let (waiter, is_initiator) = self.start_acquisition(tenant, intent);
        if !is_initiator {
            let _ = timeout(TRANSITION_TIMEOUT, waiter).await;
            return None;
        }
        let result = tokio::select! {
            biased;
            result = timeout(self.0.options.commit_timeout, waiter) => result,
            () = self.wait_until_failed() => Ok(Acquisition::Changed),
        };
        match result {
            Ok(Acquisition::Opened(open)) => {
                let request =
                    NodeRequest { operation: TenantOperation::Describe, ..request.clone() };
                Some(match self.execute_request(&open, &request, self.0.runtime.now()).await {
                    Some(Step::Reply(reply)) if reply.status == 200 => {
                        Step::Reply(NodeReply { status: 201, ..reply })
                    }
                    _ => Step::Interrupted { reason: "its owner changed at once".to_owned() },
                })
            }
            Ok(Acquisition::Declined) => Some(Step::Declined),
            Ok(Acquisition::Failed(error)) if !error.retryable => Some(Step::Reply(error.into())),
            // Our write may have won before another one replaced it.
            _ => Some(Step::Interrupted { reason: "its creation was not confirmed".to_owned() }),
        }
    }
}
