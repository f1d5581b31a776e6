//! Ties a request to one incarnation of its tenant, so that a second or late copy changes nothing.
//!
//! Request ids deduplicate commits only within an incarnation, and other changes have none. So a
//! change names the incarnation, and the drop generation, that it found when it began. The SDKs
//! look those up once for all attempts of a call. For other clients, the receiving node does.

use std::sync::Arc;

use bytes::Bytes;
use futures::{FutureExt, future::try_join};
use lantern_api::{
    ApiError, ClockSample, DEFAULT_TIMEOUT_MS, Epoch, ErrorCode, ErrorResponse, Outcome,
    PositionResponse, RequestConditions, TenantGeneration, TenantName, TenantOperation,
};
use lantern_log::{LogError, StoredManifest};
use lantern_tenant::TenantError;
use serde::{Deserialize, Serialize};

use crate::{
    Node, NodeReply, NodeRequest, acquisition::convert_log_error, clock_echo::check_clock,
    routing::create_unavailable_error, table::OpenTenant,
};

/// How often a change starts again because the tenant was deleted just after the lookup.
const MAX_LOOKUP_COUNT: u32 = 3;

impl Node {
    /// Executes a request here or on the tenant's owner. It always ends with a reply.
    pub async fn handle_request(&self, request: NodeRequest) -> NodeReply {
        use TenantOperation::*;
        if request.conditions.incarnation.is_none()
            && matches!(request.operation, PutSchema | Delete | DropField { .. })
        {
            return Box::pin(self.deliver_with_generation(request)).await;
        }
        let query_body = (request.operation == Query).then(|| request.body.clone());
        let reply = self.deliver_request(request, self.0.runtime.now()).await;
        match query_body.filter(|_| reply.status == ErrorCode::Timeout.get_http_status()) {
            Some(body) => NodeReply { owner: reply.owner, ..create_query_timeout(&body).into() },
            None => reply,
        }
    }

    async fn deliver_with_generation(&self, request: NodeRequest) -> NodeReply {
        let arrival_time = self.0.runtime.now();
        let operation = TenantOperation::GetGeneration;
        let lookup = NodeRequest { operation, body: Bytes::new(), ..request.clone() };
        for _ in 0..MAX_LOOKUP_COUNT {
            let reply = self.deliver_request(lookup.clone(), arrival_time).await;
            let generation = match parse_error(&reply) {
                None => serde_json::from_slice(&reply.body).ok(),
                Some(error) => (error.find_next_generation())
                    .filter(|_| request.operation == TenantOperation::PutSchema),
            };
            let Some(generation) = generation else { return reply };
            let change = NodeRequest { conditions: generation.into(), ..request.clone() };
            let reply = self.deliver_request(change, arrival_time).await;
            if !parse_error(&reply).is_some_and(|error| {
                error.code == ErrorCode::TenantNotFound && error.outcome == Outcome::Refused
            }) {
                return reply;
            }
        }
        create_unavailable_error(&request.tenant, "it keeps being deleted").into()
    }

    /// Runs `execution` if the conditions of `request` hold. `clock` gets the reply's header.
    pub(crate) async fn run_conditionally<F: Future<Output = Result<Bytes, TenantError>> + Send>(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        clock: &mut Option<ClockSample>,
        execute: impl FnOnce() -> F,
    ) -> Result<Bytes, TenantError> {
        let RequestConditions { incarnation, clock_echoes, .. } = &request.conditions;
        let log = open.tenant.get_log();
        if let Some(expected) = incarnation.filter(|expected| *expected != log.get_incarnation()) {
            // Incarnation 0 comes from a lookup on another node, which found the manifest damaged.
            if expected == Epoch(0) && Box::pin(self.stop_damaged_tenant(&request.tenant)).await {
                return Err(TenantError::NotOwner);
            }
            // A deposed owner may be the one with the old incarnation.
            Box::pin(log.take_barrier()).await?;
            let age = self.0.runtime.now().saturating_sub(open.activity.lock().open_time);
            let error = create_incarnation_error(&request.tenant, expected)
                .with_detail("incarnation", log.get_incarnation().0)
                .with_detail("age_ms", age.as_millis() as u64);
            return Err(error.into());
        }
        if request.operation == TenantOperation::GetGeneration {
            let lookup = try_join(self.verify_manifest(open), execute()).boxed();
            return Ok(lookup.await?.1);
        }
        let echoes = clock_echoes.as_ref().filter(|_| request.operation == TenantOperation::Query);
        let barrier = echoes.and_then(|echoes| {
            let check = check_clock(echoes, self.get_local().id.0, self.0.runtime.now());
            *clock = Some(check.reply);
            (!log.require_proof_after(check.min_proof_time)).then(|| Box::pin(log.take_barrier()))
        });
        let result = execute().await;
        let has_no_answer = matches!(&result, Err(TenantError::Api(error))
            if matches!(error.code, ErrorCode::Timeout | ErrorCode::Overloaded));
        if let Some(barrier) = barrier.filter(|_| !has_no_answer) {
            barrier.await?;
        }
        result
    }

    /// Answers a generation lookup for a tenant that cannot be opened, which can still be deleted.
    /// An unreadable manifest has incarnation 0.
    pub(crate) async fn read_damaged_generation(&self, tenant: &TenantName) -> NodeReply {
        let incarnation = match self.0.log.read_manifest(tenant).await {
            Ok(Some(manifest)) => manifest.incarnation,
            Ok(None) | Err(LogError::Corruption { .. }) => Epoch(0),
            Err(error) => return convert_log_error(error).into(),
        };
        // The maximum skips no field, should the tenant be repaired before the change arrives.
        create_json_reply(&TenantGeneration { incarnation, drop_generation: MAX_SAFE_INTEGER })
    }
}

/// The largest integer that every JSON parser keeps exact.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

/// Returns the reply for a tenant that does not exist, or `None` if `request` may create it.
pub(crate) fn answer_absent_tenant(
    request: &NodeRequest,
    tombstone: Option<&StoredManifest>,
) -> Option<NodeReply> {
    let next_incarnation = tombstone.map(|manifest| manifest.epoch).unwrap_or_default().next();
    let error = match (&request.operation, request.conditions.incarnation, tombstone) {
        (TenantOperation::PutSchema, None, _) => return None,
        (TenantOperation::PutSchema, Some(expected), _) if expected == next_incarnation => {
            return None;
        }
        (TenantOperation::PutSchema, Some(expected), _) => {
            create_incarnation_error(&request.tenant, expected)
        }
        (TenantOperation::Delete, Some(expected), Some(tombstone))
            if expected == tombstone.incarnation =>
        {
            let position = tombstone.checkpoint_position;
            return Some(create_json_reply(&PositionResponse { position }));
        }
        (operation, ..) => {
            let message = format!("tenant {} does not exist", request.tenant);
            let error = ApiError::new(ErrorCode::TenantNotFound, message);
            match operation {
                TenantOperation::GetGeneration => {
                    error.with_detail("next_incarnation", next_incarnation.0)
                }
                _ => error,
            }
        }
    };
    Some(error.into())
}

pub(crate) fn create_incarnation_error(tenant: &TenantName, expected: Epoch) -> ApiError {
    let message = format!(
        "the request is for incarnation {expected} of tenant {tenant}, which does not exist: the \
         tenant has been deleted since the lookup"
    );
    ApiError::new(ErrorCode::TenantNotFound, message)
}

/// The owner knows only the time that was left. A retry would disregard the caller's own
/// `timeout_ms`; after the default one it can succeed, because the caches are warmer.
fn create_query_timeout(body: &[u8]) -> ApiError {
    #[derive(Default, Deserialize)]
    struct QueryHeader {
        timeout_ms: Option<u64>,
    }
    let QueryHeader { timeout_ms } = serde_json::from_slice(body).unwrap_or_default();
    let message = format!(
        "the query exceeded its timeout_ms of {}",
        timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS)
    );
    let error = ApiError::new(ErrorCode::Timeout, message).with_outcome(Outcome::Refused);
    ApiError { retryable: timeout_ms.is_none(), ..error }
}

fn create_json_reply(response: &impl Serialize) -> NodeReply {
    let body = serde_json::to_vec(response).expect("response types have only string keys");
    NodeReply { status: 200, body: body.into(), owner: None, clock: None }
}

fn parse_error(reply: &NodeReply) -> Option<ApiError> {
    let body = (reply.status >= 400).then_some(&reply.body)?;
    serde_json::from_slice::<ErrorResponse>(body).ok().map(|response| response.error)
}
