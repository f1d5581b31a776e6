//! Sends one attempt to another node.

use std::time::Duration;

use lantern_api::{ApiError, ErrorCode, Gate};
use lantern_cluster::{Peer, TransportError};
use lantern_scheduler::MemoryAccount;
use tokio::time::timeout;

use super::copy_conditions::encode_forwarded_body;
use super::{Router, unscoped_purges::depends_on_operator};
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
        // The message holds a copy of the body.
        let _reservation = match MemoryAccount::get_current().reserve_bytes(request.body.len()) {
            Ok(reservation) => reservation,
            Err(error) => return AttemptResult::Reply(error.into()),
        };
        self.context.counters.forwards.increment();
        let header = ForwardedRequest {
            tenant: request.tenant.clone(),
            operation: request.operation.clone(),
            conditions: request.conditions.clone(),
            trace_id: request.trace_id,
            routing,
        };
        // An older node keeps no predecessors apart, so it does for everyone what an operator may do.
        let get_peer_version = || {
            let view = self.context.cluster.get_view();
            view.find_member(target.id).map_or(u8::MAX, |member| member.versions.max)
        };
        if !self.context.tenant_context.supports_predecessors()
            && get_peer_version() < 3
            && let Err(error) = Box::pin(self.refuse_shared_erasure(request)).await
        {
            return AttemptResult::Reply(error.into());
        }
        let (is_operator, idempotency_key) =
            (request.conditions.is_operator, request.conditions.idempotency_key.clone());
        let needs_extension =
            is_operator || idempotency_key.is_some() || depends_on_operator(request);
        let message = match needs_extension && get_peer_version() >= 3 {
            true => Message::ServeExtended { header, is_operator, idempotency_key },
            false => Message::Serve(header),
        };
        let body = encode_forwarded_body(request, get_peer_version);
        let max_wait = match classify_operation(&request.operation).has_commit_timeout() {
            true => self.context.options.commit_timeout + FORWARD_TIMEOUT_MARGIN,
            false => Duration::MAX,
        };
        match timeout(max_wait, self.context.call_peer::<AttemptResult>(target, &message, &body))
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
            Ok(Err(error)) => AttemptResult::Retry { reason: error.to_string() },
            Err(_elapsed) => {
                let message = format!("{} did not answer within {max_wait:?}", target.address);
                AttemptResult::Reply(ApiError::new(ErrorCode::Timeout, message).into())
            }
        }
    }
}
