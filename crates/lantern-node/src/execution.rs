//! Executes a request on a tenant that is open here.

use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{
    ApiError, CommitRequest, DEFAULT_TIMEOUT_MS, ErrorCode, Outcome, PinRequest, Position,
    PositionResponse, QueryRequest, ResolveRequest, Schema, TenantIncarnation, TenantOperation,
    Validate, check_request_id, estimate_parsed_bytes, parse_request,
};
use lantern_runtime::Pool;
use lantern_tenant::TenantError;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Node, NodeReply, NodeRequest, Reservation, message::Step, node::Shared, table::OpenTenant,
};

/// A larger body takes more than about 0.2 ms to parse and encode, so it leaves the I/O threads.
pub(crate) const MAX_INLINE_BODY_BYTES: usize = 64 << 10;

/// A larger body is bulk work, which must not delay queries either.
const MAX_INTERACTIVE_BODY_BYTES: usize = 1 << 20;

/// Returns whether the operation ends with `timeout` after `commit_timeout`. A query has its own
/// timeout, and maintenance takes as long as the tenant's size requires.
pub(crate) fn has_commit_timeout(operation: &TenantOperation) -> bool {
    use TenantOperation::*;
    !matches!(operation, Query | Checkpoint | Compact | Warm | PinSnapshot | CreatePin { .. })
}

impl Node {
    /// Returns `None` if the tenant is no longer served here and the request had no effect.
    pub(crate) async fn execute_request(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
    ) -> Option<Step> {
        open.is_used.store(true, Relaxed);
        let mut clock = None;
        let execution = self
            .run_conditionally(open, request, &mut clock, || self.dispatch_request(open, request));
        let execution = match request.operation {
            TenantOperation::Query => (open.query_cancellation.run_until_cancelled(execution))
                .map(|result| result.unwrap_or(Err(TenantError::NotOwner)))
                .left_future(),
            _ => execution.right_future(),
        };
        let Some(result) =
            self.run_until_departure(open, &request.operation, pin!(execution)).await
        else {
            self.remove_deposed_tenant(open);
            return Some(Step::Interrupted { reason: "its owner changed".to_owned() });
        };
        let reply = match result {
            Ok(body) => NodeReply { status: 200, body, owner: None, clock },
            Err(TenantError::NotOwner) => {
                self.remove_deposed_tenant(open);
                return None;
            }
            Err(TenantError::Api(error))
                if error.retryable && open.tenant.get_log().is_deposed() =>
            {
                self.remove_deposed_tenant(open);
                let is_unknown = error.outcome == Outcome::Unknown;
                return is_unknown.then_some(Step::Interrupted { reason: error.message });
            }
            Err(TenantError::Api(error)) => {
                self.record_error(request, &error);
                error.into()
            }
        };
        Some(Step::Reply(NodeReply { owner: Some(self.get_local().address.clone()), ..reply }))
    }

    /// Passes admission, and runs the request on the thread pool that suits it.
    async fn dispatch_request(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
    ) -> Result<Bytes, TenantError> {
        match request.operation {
            TenantOperation::Commit => {
                self.admit_commit(request)?;
                if request.body.len() <= MAX_INLINE_BODY_BYTES {
                    return self.execute_commit(open, request).await;
                }
            }
            TenantOperation::Query => return Box::pin(self.dispatch_query(open, request)).await,
            // A client's first commit waits for this, so it must not queue behind queries.
            TenantOperation::GetIncarnation => {
                return Box::pin(self.execute_operation(open, request, Duration::ZERO)).await;
            }
            _ => {}
        }
        self.spawn_operation(open, request, Duration::ZERO).await
    }

    async fn dispatch_query(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
    ) -> Result<Bytes, TenantError> {
        let Shared { cold_gate, query_gate, runtime, throttle, .. } = &*self.0;
        let (_pending_permit, start_time) =
            (open.query_queue.count_pending_query()?, runtime.now());
        let get_timeout = || read_query_timeout(&request.body);
        let _cold_permits =
            cold_gate.admit_query(&open.cold_queries, &open.activity, get_timeout).await?;
        let _thread_permits = (query_gate.admit_query(&open.query_queue).await)
            .inspect_err(|_| throttle.record_refused_query())?;
        self.spawn_operation(open, request, runtime.now().saturating_sub(start_time)).await
    }

    /// `queue_time` is how long a query has waited for admission, which counts towards its timeout.
    async fn spawn_operation(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        queue_time: Duration,
    ) -> Result<Bytes, TenantError> {
        let is_bulk = request.body.len() > MAX_INTERACTIVE_BODY_BYTES;
        let pool = if is_bulk { Pool::Background } else { Pool::Query };
        let (node, open, request) = (self.clone(), open.clone(), request.clone());
        let execution =
            Box::pin(async move { node.execute_operation(&open, &request, queue_time).await });
        self.0.runtime.spawn_on(pool, execution).abort_on_drop().await
    }

    async fn execute_commit(
        &self,
        open: &OpenTenant,
        request: &NodeRequest,
    ) -> Result<Bytes, TenantError> {
        let (commit, _reservation) = self.parse_body::<CommitRequest>(request)?;
        let response = open.tenant.commit(commit).await?;
        self.0.counters.commits.increment();
        encode_response(&response)
    }

    async fn execute_operation(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        queue_time: Duration,
    ) -> Result<Bytes, TenantError> {
        let (tenant, address) = (&open.tenant, &self.get_local().address);
        let drop_generation = request.conditions.drop_generation.unwrap_or(u64::MAX);
        match &request.operation {
            TenantOperation::Commit => self.execute_commit(open, request).await,
            TenantOperation::Query => {
                let (mut query, _reservation) = self.parse_body::<QueryRequest>(request)?;
                let remaining_time = query.get_timeout().saturating_sub(queue_time);
                query.timeout_ms = Some((remaining_time.as_micros() as u64).div_ceil(1000).max(1));
                self.0.has_leased_read.fetch_or(query.min_position.is_some(), Relaxed);
                let response = tenant.query(query).await;
                open.activity.lock().last_query_time = Some(self.0.runtime.now());
                let response = response?;
                self.0.counters.queries.increment();
                encode_response(&response)
            }
            TenantOperation::Resolve => {
                let (resolve, _reservation) = self.parse_body::<ResolveRequest>(request)?;
                encode_response(&tenant.resolve(&resolve.request_id).await?)
            }
            TenantOperation::GetRequest { request_id } => {
                check_request_id(request_id)?;
                encode_response(&tenant.get_request(request_id).await?)
            }
            TenantOperation::PutSchema => {
                let (schema, _reservation) = self.parse_body::<Schema>(request)?;
                tenant.update_schema_once(schema, drop_generation).await?;
                let description = tenant.describe(address).await;
                encode_response(&description.map_err(mark_outcome_unknown)?)
            }
            TenantOperation::Describe => encode_response(&tenant.describe(address).await?),
            TenantOperation::GetIncarnation => encode_response(&TenantIncarnation {
                incarnation: tenant.get_log().get_incarnation(),
            }),
            TenantOperation::GetGeneration => encode_response(&tenant.read_generation().await?),
            TenantOperation::Delete => encode_position(self.delete_tenant(open).await?),
            TenantOperation::DropField { name } => {
                encode_position(tenant.drop_field_once(name, drop_generation).await?)
            }
            TenantOperation::Checkpoint => encode_position(tenant.checkpoint().await?),
            TenantOperation::Compact => encode_response(&tenant.compact().await?),
            TenantOperation::Warm => encode_position(tenant.warm().await?),
            TenantOperation::PinSnapshot => {
                let (pin, _reservation) = self.parse_body::<PinRequest>(request)?;
                encode_response(&tenant.pin_snapshot(pin).await?)
            }
            TenantOperation::CreatePin { id } => {
                let (pin, _reservation) = self.parse_body::<PinRequest>(request)?;
                encode_response(&tenant.create_pin(id.clone(), pin).await?)
            }
            TenantOperation::RenewPin { id } => {
                let (pin, _reservation) = self.parse_body::<PinRequest>(request)?;
                encode_response(&tenant.renew_pin(id.clone(), pin).await?)
            }
            TenantOperation::DeletePin { id } => {
                encode_response(&tenant.delete_pin(id.clone()).await?)
            }
            TenantOperation::ListSnapshots => encode_response(&tenant.list_snapshots().await?),
            TenantOperation::UnpinSnapshot { position } => {
                encode_position(tenant.unpin_snapshot(*position).await?)
            }
        }
    }

    /// Reserves the memory that parsing the body takes, and parses it.
    pub(crate) fn parse_body<T: DeserializeOwned + Validate>(
        &self,
        request: &NodeRequest,
    ) -> Result<(T, Reservation), ApiError> {
        use TenantOperation::*;
        // These have a default for every key, so their body may be omitted.
        let is_optional = matches!(
            request.operation,
            PutSchema | PinSnapshot | CreatePin { .. } | RenewPin { .. }
        );
        let body = if is_optional && request.body.is_empty() { b"{}" } else { &request.body[..] };
        let reservation = self.reserve_memory(&request.tenant, estimate_parsed_bytes(body))?;
        Ok((parse_request(body)?, reservation))
    }

    async fn delete_tenant(&self, open: &Arc<OpenTenant>) -> Result<Position, TenantError> {
        let transition = self.0.table.begin_closing(open).ok_or(TenantError::NotOwner)?;
        let (node, open) = (self.clone(), open.clone());
        // A detached task finishes the deletion even if the client disconnects.
        let deletion = self.0.runtime.spawn(async move {
            let result = open.tenant.delete().await;
            match &result {
                Ok(_) => {
                    let epoch = open.tenant.get_log().get_epoch();
                    node.record_tombstone(&open.name, epoch);
                }
                Err(error) => node.abandon_tenant(&open, &format!("its deletion failed: {error}")),
            }
            drop(transition);
            // The tombstone may have been written before another node replaced it.
            result.map_err(|error| mark_outcome_unknown(error).into())
        });
        deletion.await
    }

    fn record_error(&self, request: &NodeRequest, error: &ApiError) {
        match error.code {
            ErrorCode::Overloaded => self.0.counters.overloaded.increment(),
            ErrorCode::Corruption | ErrorCode::NewerFormat | ErrorCode::Internal => {
                let trace_id = format_args!("{:032x}", request.trace_id);
                tracing::error!(tenant = %request.tenant, %trace_id, %error, "a request failed");
            }
            _ => {}
        }
    }
}

/// Returns the timeout of a query that has not been parsed yet. A large or invalid body gets the default.
fn read_query_timeout(body: &[u8]) -> Duration {
    #[derive(Deserialize)]
    struct Timeout {
        timeout_ms: Option<u64>,
    }
    let parsed =
        (body.len() <= MAX_INLINE_BODY_BYTES).then(|| serde_json::from_slice::<Timeout>(body));
    let timeout_ms = parsed.and_then(|parsed| parsed.ok()?.timeout_ms);
    Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS))
}

/// Converts the failure of an operation that may already have taken effect.
fn mark_outcome_unknown(error: TenantError) -> ApiError {
    let error = match error {
        TenantError::Api(error) => error,
        error => ApiError::new(ErrorCode::Unavailable, error.to_string()),
    };
    error.with_outcome(Outcome::Unknown)
}

fn encode_response(response: &impl Serialize) -> Result<Bytes, TenantError> {
    serde_json::to_vec(response).map(Bytes::from).map_err(|error| {
        ApiError::new(ErrorCode::Internal, format!("cannot encode the response: {error}")).into()
    })
}

fn encode_position(position: Position) -> Result<Bytes, TenantError> {
    encode_response(&PositionResponse { position })
}
