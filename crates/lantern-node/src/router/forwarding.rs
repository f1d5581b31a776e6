//! Sends one attempt to another node.

use std::time::Duration;

use lantern_api::{ApiError, ErrorCode, Gate};
use lantern_cluster::{Peer, TransportError};
use lantern_scheduler::MemoryAccount;
use tokio::time::timeout;

use super::Router;
use crate::{
    NodeRequest,
    message::{AttemptResult, ForwardedRequest, Message, RoutingContext},
    operation::classify_operation,
};

/// A forwarder waits this much longer than the owner, which may first have to open the tenant.
const FORWARD_TIMEOUT_MARGIN: Duration = Duration::from_secs(5);

impl Router {
    pub(super) async fn forward_request(
        &self,
        target: &Peer,
        request: &NodeRequest,
        routing: RoutingContext,
    ) -> AttemptResult {
        self.forward_and_check_connection(target, request, routing, &mut false).await
    }

    /// Like [`Self::forward_request`], and sets `is_unsent` if `target` has accepted no connection.
    pub(super) async fn forward_and_check_connection(
        &self,
        target: &Peer,
        request: &NodeRequest,
        routing: RoutingContext,
        is_unsent: &mut bool,
    ) -> AttemptResult {
        if let Some(refusal) = self.context.refuse_expired_write(routing.get_write_deadline()) {
            return refusal;
        }
        let Some(routing) = self.convert_write_deadline(routing, target) else {
            self.context.cluster.request_probe(target.id);
            let reason = format!("{} has not reported its clock yet", target.address);
            return AttemptResult::Retry { reason };
        };
        // The message holds a copy of the body.
        let _reservation = match MemoryAccount::get_current().reserve_bytes(request.body.len()) {
            Ok(reservation) => reservation,
            Err(error) => return AttemptResult::Reply(error.into()),
        };
        self.context.counters.forwards.increment();
        let message = Message::Serve(ForwardedRequest {
            tenant: request.tenant.clone(),
            operation: request.operation.clone(),
            conditions: request.conditions.clone(),
            trace_id: request.trace_id,
            routing,
        });
        let max_wait = match classify_operation(&request.operation).has_commit_timeout() {
            true => self.context.options.commit_timeout + FORWARD_TIMEOUT_MARGIN,
            false => Duration::MAX,
        };
        match timeout(
            max_wait,
            self.context.call_peer::<AttemptResult>(target, &message, &request.body),
        )
        .await
        {
            Ok(Ok((attempt, body))) => attempt.attach_body(body),
            // An attempt that only asks for the fence's value has no effect, whatever happened to it.
            Ok(Err(TransportError::Unknown(reason))) if !routing.fence.admits_nothing() => {
                AttemptResult::Interrupted { reason }
            }
            Ok(Err(TransportError::MemoryRefused { reason, is_processed })) => {
                match is_processed && classify_operation(&request.operation).has_effect() {
                    true => AttemptResult::Interrupted { reason },
                    false => {
                        AttemptResult::Reply(ApiError::overloaded(Gate::Memory, reason).into())
                    }
                }
            }
            Ok(Err(error)) => {
                *is_unsent = matches!(error, TransportError::NotSent(_));
                AttemptResult::Retry { reason: error.to_string() }
            }
            Err(_elapsed) => {
                let message = format!("{} did not answer within {max_wait:?}", target.address);
                AttemptResult::Reply(ApiError::new(ErrorCode::Timeout, message).into())
            }
        }
    }
}
