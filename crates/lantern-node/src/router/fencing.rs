//! Ties a request to one incarnation of its tenant, so that a second or late copy changes nothing.
//!
//! Request ids deduplicate commits only within an incarnation, and other changes have none. So a
//! change names the incarnation, and the drop generation, that it found when it began. The SDKs
//! look those up once for all attempts of a call. For other clients, the receiving node does.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{
    ApiError, DEFAULT_TIMEOUT_MS, ErrorCode, ErrorResponse, Outcome, RequestConditions,
    TenantGeneration, TenantOperation,
};
use lantern_runtime::Timestamp;
use lantern_tenant::STALE_GENERATION_KEY;
use serde::Deserialize;
use tokio::sync::OnceCell;

use super::{Router, deadlines::Arrival};
use crate::{
    NodeReply, NodeRequest,
    errors::create_unavailable_error,
    execution::is_purge,
    operation::{Effect, classify_operation},
};

/// How often a change starts again because a deletion or a conflicting change followed its lookup.
const MAX_LOOKUP_COUNT: u32 = 3;

const DEPOSITION_CHECK_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(super) struct DepositionCheck {
    pause_count: u64,
    start_time: Duration,
    lookup: Arc<OnceCell<()>>,
}

impl Router {
    /// Executes a request here or on the tenant's owner. It always ends with a reply.
    pub async fn handle_request(&self, request: NodeRequest) -> NodeReply {
        self.handle_request_since(request, self.context.runtime.read_timestamp()).await
    }

    /// Like [`Self::handle_request`], for a request that reached this host at `earliest_time` or later.
    #[lantern_runtime::boxed_future]
    pub async fn handle_request_since(
        &self,
        request: NodeRequest,
        earliest_time: Timestamp,
    ) -> NodeReply {
        let arrival = self.record_arrival(earliest_time);
        if request.conditions.incarnation.is_none() {
            match classify_operation(&request.operation).effect {
                Effect::Change { .. } => {
                    return Box::pin(self.deliver_with_generation(request, arrival)).await;
                }
                Effect::Request
                    if (arrival.may_be_retransmitted || !self.context.cluster.holds_lease())
                        && self.ownership.contains_tenant(&request.tenant) =>
                {
                    Box::pin(self.detect_deposition(&request, arrival)).await;
                }
                _ => {}
            }
        }
        let query_body =
            (request.operation == TenantOperation::Query).then(|| request.body.clone());
        let reply = self.deliver_request(request, arrival).await;
        match query_body.filter(|_| reply.status == ErrorCode::Timeout.get_http_status()) {
            Some(body) => NodeReply { owner: reply.owner, ..create_query_timeout(&body).into() },
            None => reply,
        }
    }

    /// Makes a deposed owner drop the tenant of `request`, which would otherwise get an unknown outcome in
    /// an incarnation that was deleted meanwhile. An overload also ends the lease, so a tenant's requests
    /// share one lookup until the next pause, for up to [`DEPOSITION_CHECK_INTERVAL`].
    async fn detect_deposition(&self, request: &NodeRequest, arrival: Arrival) {
        let (pause_count, now) =
            (self.pauses.sample_clocks().pause_count, self.context.runtime.now());
        let is_current = |check: &DepositionCheck| {
            check.pause_count == pause_count && now < check.start_time + DEPOSITION_CHECK_INTERVAL
        };
        let check = self.deposition_checks.find_value(&request.tenant).filter(is_current);
        let check = check.unwrap_or_else(|| {
            let check = DepositionCheck { pause_count, start_time: now, lookup: Arc::default() };
            self.deposition_checks.insert_value(&request.tenant, check.clone());
            check
        });
        let look_up = async || drop(self.deliver_request(create_lookup(request), arrival).await);
        check.lookup.get_or_init(look_up).await;
    }

    async fn deliver_with_generation(&self, request: NodeRequest, arrival: Arrival) -> NodeReply {
        let lookup = create_lookup(&request);
        for _ in 0..MAX_LOOKUP_COUNT {
            let reply = self.deliver_request(lookup.clone(), arrival).await;
            let generation: Option<TenantGeneration> = match parse_error(&reply) {
                None => serde_json::from_slice(&reply.body).ok(),
                Some(error) => match request.operation {
                    TenantOperation::Delete if is_purge(&request) => {
                        error.find_retained_generation()
                    }
                    _ => error
                        .find_next_generation()
                        .filter(|_| classify_operation(&request.operation).may_create_tenant()),
                },
            };
            let Some(generation) = generation else { return reply };
            let RequestConditions { is_operator, source_incarnation, .. } = request.conditions;
            let mut conditions =
                RequestConditions { is_operator, source_incarnation, ..generation.into() };
            // Only a client's own lookup makes a restore conditional on other restores.
            conditions.drop_generation.take_if(|_| request.operation == TenantOperation::Restore);
            let change = NodeRequest { conditions, ..request.clone() };
            let reply = self.deliver_request(change, arrival).await;
            // These report a missing source or history in the same way.
            if matches!(
                request.operation,
                TenantOperation::Restore | TenantOperation::CopyFrom { .. }
            ) || !parse_error(&reply).is_some_and(|error| {
                (error.code == ErrorCode::TenantNotFound && error.outcome == Outcome::Refused)
                    || error.details.contains_key(STALE_GENERATION_KEY)
            }) {
                return reply;
            }
        }
        create_unavailable_error(&request.tenant, "it keeps being deleted or changed").into()
    }
}

fn create_lookup(request: &NodeRequest) -> NodeRequest {
    NodeRequest { operation: TenantOperation::GetGeneration, body: Bytes::new(), ..request.clone() }
}

/// A retry would disregard the caller's own `timeout_ms`. After the default one it can succeed,
/// because the caches are warmer.
fn create_query_timeout(body: &[u8]) -> ApiError {
    #[derive(Default, Deserialize)]
    struct QueryHeader {
        timeout_ms: Option<u64>,
    }
    let QueryHeader { timeout_ms } = serde_json::from_slice(body).unwrap_or_default();
    let error =
        ApiError::query_timeout(Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)));
    ApiError { retryable: timeout_ms.is_none(), ..error }
}

pub(super) fn parse_error(reply: &NodeReply) -> Option<ApiError> {
    let body = (reply.status >= 400).then_some(&reply.body)?;
    serde_json::from_slice::<ErrorResponse>(body).ok().map(|response| response.error)
}
