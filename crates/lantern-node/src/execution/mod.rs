//! Executes a request on a tenant that is open here.

mod clock_echo;
mod commit;
mod conditions;
mod departure;
mod history;
mod refused_queries;
mod staleness;

use std::{num::NonZeroU64, pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::FutureExt;
use lantern_api::{
    ApiError, ClockSample, CopyRequest, DEFAULT_TIMEOUT_MS, ErrorCode, Outcome, PinRequest,
    Position, PositionResponse, QueryRequest, ResolveRequest, Schema, TenantOperation,
    check_request_id,
};
use lantern_runtime::{AbortOnDrop, Timestamp};
use lantern_scheduler::{Class, MemoryAccount, TaskSize, TenantKey, WorkContext};
use lantern_tenant::TenantError;
use serde::Deserialize;

pub(crate) use self::history::{get_erasure_scope, is_purge};
use self::{refused_queries::RefusedQueries, staleness::Staleness};
use crate::{
    NodeReply, NodeRequest,
    admission::{Admission, classify_body},
    collection::REMINDER_BODY,
    context::NodeContext,
    encoding::encode_response,
    message::AttemptResult,
    operation::classify_operation,
    ownership::{OpenTenant, Ownership},
    readers::QueryDispatcher,
};

pub(crate) struct Executor {
    /// Held while a change that exceeds the memory of one request is read.
    oversized_change_lock: tokio::sync::Mutex<()>,
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    ownership: Arc<Ownership>,
    dispatcher: Arc<QueryDispatcher>,
    refused_queries: RefusedQueries,
}

impl Executor {
    pub fn new(
        context: Arc<NodeContext>,
        admission: Arc<Admission>,
        ownership: Arc<Ownership>,
    ) -> Arc<Self> {
        Arc::new(Self {
            oversized_change_lock: Default::default(),
            dispatcher: QueryDispatcher::new(context.clone()),
            refused_queries: RefusedQueries::default(),
            context,
            admission,
            ownership,
        })
    }

    pub fn get_reader_lag(&self) -> u64 {
        self.dispatcher.get_max_lag_record_count()
    }

    /// Returns `None` if the tenant is no longer served here and the request had no effect.
    pub async fn execute_request(
        self: &Arc<Self>,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        arrival_time: Duration,
        write_deadline: Option<Timestamp>,
    ) -> Option<AttemptResult> {
        if let Some(refusal) = (self.context.refuse_expired_write(write_deadline))
            .or_else(|| self.context.refuse_undatable_write(&request.operation))
        {
            return Some(refusal);
        }
        let _running_request = open.begin_request();
        let reply_deadline = classify_operation(&request.operation)
            .has_commit_timeout()
            .then(|| arrival_time + self.context.options.commit_timeout);
        let context = WorkContext {
            class: if request.operation.is_query_work() { Class::Query } else { Class::Commit },
            tenant: TenantKey::from_name(open.name.as_str()),
            deadline: reply_deadline
                .map(|time| write_deadline.map_or(time, |limit| time.min(limit.monotonic_time))),
            unix_deadline: reply_deadline.and(write_deadline).map(|limit| limit.unix_time),
        };
        let mut clock = None;
        let result = match context.enter(|| self.sequence_directly(open, request)) {
            Some(Ok((commit, _reservation))) => {
                let confirmation = pin!(self.acknowledge_commit(open, commit));
                self.run_until_departure(open, &request.operation, reply_deadline, confirmation)
                    .await
            }
            Some(Err(error)) => Some(Err(error)),
            None => {
                let times = (arrival_time, reply_deadline);
                self.execute_in_stages(open, request, context, times, &mut clock).boxed().await
            }
        };
        let Some(result) = result else {
            self.ownership.remove_deposed_tenant(open);
            return Some(AttemptResult::Interrupted { reason: "its owner changed".to_owned() });
        };
        let reply = match result {
            Ok(body) => NodeReply { status: 200, body, owner: None, clock },
            Err(TenantError::NotOwner) => {
                self.ownership.remove_deposed_tenant(open);
                return None;
            }
            Err(TenantError::Api(error))
                if error.retryable && open.tenant.get_log().is_deposed() =>
            {
                self.ownership.remove_deposed_tenant(open);
                let is_unknown = error.outcome == Outcome::Unknown;
                return is_unknown.then_some(AttemptResult::Interrupted { reason: error.message });
            }
            Err(TenantError::Api(error)) => {
                self.record_error(request, &error);
                self.add_retry_delay(open, error).into()
            }
        };
        Some(AttemptResult::Reply(NodeReply {
            owner: Some(self.context.get_local().address.clone()),
            ..reply
        }))
    }

    /// Executes any request, with the waits for its conditions, its turn and its proofs. `None` means
    /// that it has outlasted its tenant's stay on this node. `clock` gets the reply's header.
    async fn execute_in_stages(
        self: &Arc<Self>,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        context: WorkContext,
        (arrival_time, reply_deadline): (Duration, Option<Duration>),
        clock: &mut Option<ClockSample>,
    ) -> Option<Result<Bytes, TenantError>> {
        let staleness = Staleness::new(&self.context);
        let had_lease = self.context.cluster.holds_lease();
        let execution = pin!(async {
            let execution = self.run_conditionally(open, request, clock, &staleness, || {
                context.attach_to(self.dispatch_request(open, request, arrival_time, &staleness))
            });
            let execution = match request.operation {
                ref operation if operation.is_query_work() => {
                    (open.query_cancellation.run_until_cancelled(execution))
                        .map(|result| result.unwrap_or(Err(TenantError::NotOwner)))
                        .left_future()
                }
                _ => execution.right_future(),
            };
            match execution.await {
                result if had_lease => result,
                result => Box::pin(self.confirm_membership(open, result, &staleness)).await,
            }
        });
        let result =
            self.run_until_departure(open, &request.operation, reply_deadline, execution).await?;
        Some(result.and_then(|body| Ok(staleness.mark_response(body)?)))
    }

    async fn dispatch_request(
        self: &Arc<Self>,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
        arrival_time: Duration,
        staleness: &Staleness<'_>,
    ) -> Result<Bytes, TenantError> {
        match request.operation {
            TenantOperation::Commit => self.execute_commit(open, request).await,
            TenantOperation::Query | TenantOperation::HoldSnapshot => {
                let query = self.execute_query(open, request, arrival_time, staleness);
                let result = Box::pin(query).await;
                self.refused_queries.record_result(open, request, &result, &self.context.runtime);
                result
            }
            TenantOperation::SearchSnapshot { id } => {
                open.tenant.search_snapshot(id, request.body.clone()).await
            }
            // A client's first commit waits for this, so it must not queue behind other requests.
            TenantOperation::GetIncarnation => {
                Box::pin(self.execute_operation(open, request)).await
            }
            _ => {
                let size = classify_body(request.body.len());
                let (executor, open, request) = (self.clone(), open.clone(), request.clone());
                let execution = async move { executor.execute_operation(&open, &request).await };
                self.spawn_request_task(size, execution).await
            }
        }
    }

    async fn execute_query(
        self: &Arc<Self>,
        open: &OpenTenant,
        request: &NodeRequest,
        arrival_time: Duration,
        staleness: &Staleness<'_>,
    ) -> Result<Bytes, TenantError> {
        let (admission, tenant) = (&self.admission, &open.tenant);
        let (query, _reservation) =
            match admission.admit_body(tenant, Class::Query, &request.body)? {
                None => self.admission.parse_body::<QueryRequest>(request)?,
                Some(size) => {
                    let (executor, request) = (self.clone(), request.clone());
                    let parse = async move { executor.admission.parse_body(&request) };
                    self.spawn_request_task(size, parse).await?
                }
            };
        if query.min_position.is_some() {
            self.ownership.record_leased_read();
        }
        let query_timeout = query.get_timeout();
        let deadline = Some(arrival_time.saturating_add(query_timeout));
        let proof = query.allow_stale.then(|| staleness.start_proof(tenant, &query).boxed());
        let execution = match request.operation {
            TenantOperation::HoldSnapshot => {
                tenant.hold_snapshot(query, request.conditions.snapshot_id_prefix).left_future()
            }
            _ => self.dispatcher.dispatch_query(tenant, query, &request.body).right_future(),
        };
        let result =
            WorkContext { deadline, ..WorkContext::get_current() }.attach_to(execution).await;
        if let Some(proof) = proof.filter(|_| has_answer(&result)) {
            let age = self.context.runtime.now().saturating_sub(arrival_time);
            let proof = staleness.wait_for_proof(&result, proof);
            let proof = tokio::time::timeout(query_timeout.saturating_sub(age), proof).boxed();
            proof.await.map_err(|_elapsed| ApiError::query_timeout(query_timeout))?.transpose()?;
        }
        open.activity.lock().last_query_time = Some(self.context.runtime.now());
        result.inspect(|_| {
            tenant.record_answered_query();
            self.context.counters.queries.increment();
            open.activity.lock().answered_query_count += 1;
        })
    }

    /// Runs a part of the current request on its tenant's share of the CPU.
    fn spawn_request_task<F>(&self, size: TaskSize, future: F) -> AbortOnDrop<F::Output>
    where
        F: Future<Output: Send + 'static> + Send + 'static,
    {
        let context = WorkContext::get_current();
        self.context
            .tenant_context
            .get_cpu_scheduler()
            .spawn(context, size, Box::pin(MemoryAccount::get_current().attach_to(future)))
            .abort_on_drop()
    }

    #[lantern_runtime::boxed_future]
    async fn execute_operation(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
    ) -> Result<Bytes, TenantError> {
        let (tenant, address) = (&open.tenant, &self.context.get_local().address);
        let drop_generation = request.conditions.drop_generation.unwrap_or(u64::MAX);
        let key = request.conditions.idempotency_key.as_deref();
        match &request.operation {
            TenantOperation::Commit
            | TenantOperation::Query
            | TenantOperation::HoldSnapshot
            | TenantOperation::SearchSnapshot { .. } => {
                unreachable!("dispatch_request executes these")
            }
            TenantOperation::Resolve => {
                let (resolve, _reservation) =
                    self.admission.parse_body::<ResolveRequest>(request)?;
                encode_response(&tenant.resolve(&resolve.request_id).await?)
            }
            TenantOperation::ReleaseSnapshot { id } => {
                tenant.release_snapshot(*id);
                Ok(Bytes::new())
            }
            TenantOperation::RecordCopy => {
                let (copy, _reservation) = self.admission.parse_body::<CopyRequest>(request)?;
                self.context.log.record_recovered_copy(&open.name, &copy.target);
                encode_response(&PositionResponse { position: tenant.record_copy(&copy).await? })
            }
            TenantOperation::GetRequest { request_id } => {
                check_request_id(request_id)?;
                encode_response(&tenant.get_request(request_id).await?)
            }
            TenantOperation::PutSchema => {
                let (schema, _reservation) = self.admission.parse_body::<Schema>(request)?;
                tenant.update_schema_once(schema, drop_generation).await?;
                let description = tenant.describe(address).await;
                encode_response(&description.map_err(TenantError::mark_outcome_unknown)?)
            }
            TenantOperation::GetSettings => encode_response(&tenant.read_settings().await?),
            TenantOperation::PutSettings => {
                let (update, _reservation) = self.admission.parse_body(request)?;
                encode_response(&tenant.update_settings(update, drop_generation).await?)
            }
            TenantOperation::GetUsage => encode_response(&tenant.read_usage().await?),
            TenantOperation::Describe => encode_response(&tenant.describe(address).await?),
            TenantOperation::GetIncarnation => {
                encode_response(&tenant.describe_incarnation().await?)
            }
            TenantOperation::GetGeneration => encode_response(&tenant.read_generation().await?),
            TenantOperation::Delete => encode_position(self.delete_tenant(open, request).await?),
            TenantOperation::Restore => encode_position(self.restore_tenant(open, request).await?),
            TenantOperation::CopyFrom { source } => {
                let (copy, _reservation) = self.admission.parse_body(request)?;
                encode_position(tenant.replay_copy(source, copy).await?)
            }
            TenantOperation::GetChanges => {
                let (changes, _reservation) = self.admission.parse_body(request)?;
                self.read_changes(open, changes).await
            }
            TenantOperation::GetHistory => encode_response(&tenant.read_history_range().await?),
            TenantOperation::DescribeAt { position } => {
                encode_response(&tenant.describe_at(*position, address).await?)
            }
            TenantOperation::Purge => {
                encode_response(&tenant.purge(get_erasure_scope(request), drop_generation).await?)
            }
            TenantOperation::DropField { name } => {
                encode_position(tenant.drop_field_once(name, drop_generation).await?)
            }
            TenantOperation::Checkpoint => {
                if request.body == REMINDER_BODY {
                    tenant.start_orphan_collection();
                    tenant.shorten_predecessors().await?;
                }
                encode_position(tenant.checkpoint().await?)
            }
            TenantOperation::Compact => encode_response(&tenant.compact().await?),
            TenantOperation::Warm => encode_position(tenant.warm().await?),
            TenantOperation::PinSnapshot => {
                let (pin, _reservation) = self.admission.parse_body::<PinRequest>(request)?;
                encode_response(&tenant.pin_snapshot_once(pin, key).await?)
            }
            TenantOperation::CreatePin { id } => {
                let (pin, _reservation) = self.admission.parse_body::<PinRequest>(request)?;
                encode_response(&tenant.create_pin(id.clone(), pin, key).await?)
            }
            TenantOperation::RenewPin { id } => {
                let (pin, _reservation) = self.admission.parse_body::<PinRequest>(request)?;
                encode_response(&tenant.renew_pin(id.clone(), pin, key).await?)
            }
            TenantOperation::DeletePin { id } => {
                encode_response(&tenant.delete_pin(id.clone(), key).await?)
            }
            TenantOperation::ListSnapshots => encode_response(&tenant.list_snapshots().await?),
            TenantOperation::UnpinSnapshot { position } => {
                encode_position(tenant.unpin_snapshot_once(*position, key).await?)
            }
        }
    }

    fn record_error(&self, request: &NodeRequest, error: &ApiError) {
        match error.code {
            ErrorCode::Overloaded => self.context.counters.record_refusal(error),
            ErrorCode::Corruption | ErrorCode::NewerFormat | ErrorCode::Internal => {
                let trace_id = format_args!("{:032x}", request.trace_id);
                tracing::error!(tenant = %request.tenant, %trace_id, %error, "a request failed");
            }
            _ => {}
        }
    }
}

/// Returns the `timeout_ms` of a query without parsing the rest, or `None` for an invalid `body`.
/// A large one is read off the I/O threads, on the CPU share of `tenant`.
pub(crate) async fn read_query_timeout(
    context: &NodeContext,
    tenant: TenantKey,
    body: Bytes,
) -> Option<Duration> {
    #[derive(Deserialize)]
    struct Timeout {
        timeout_ms: Option<NonZeroU64>,
    }
    let size = classify_body(body.len());
    let parse = async move { serde_json::from_slice::<Timeout>(&body).ok() };
    let Timeout { timeout_ms } = if size == TaskSize::Short {
        parse.await?
    } else {
        let cpu = context.tenant_context.get_cpu_scheduler();
        cpu.spawn(WorkContext::new(Class::Query, tenant), size, parse).abort_on_drop().await?
    };
    Some(Duration::from_millis(timeout_ms.map_or(DEFAULT_TIMEOUT_MS, NonZeroU64::get)))
}

/// Returns whether `result` depends on the tenant's state, and so needs a proof that it is current.
fn has_answer(result: &Result<Bytes, TenantError>) -> bool {
    !matches!(result, Err(TenantError::Api(error))
        if matches!(error.code, ErrorCode::Timeout | ErrorCode::Overloaded))
}

fn encode_position(position: Position) -> Result<Bytes, TenantError> {
    encode_response(&PositionResponse { position })
}
