//! Admits, sequences and acknowledges a commit.
//!
//! Most commits are small, read nothing, and have nothing to wait for. [`Executor::sequence_directly`]
//! gives those a position within the poll that has read them, so their only await is for the segment.
//! Every other commit goes through [`Executor::execute_commit`], which can wait at each step.

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{
    ApiError, CommitRequest, ErrorCode, Gate, Outcome, TenantOperation, Validate, check_request_id,
};
use lantern_scheduler::{Class, MemoryAccount, Reservation};
use lantern_tenant::{SequencedCommit, Tenant, TenantError};
use serde::Deserialize;

use super::Executor;
use crate::{NodeRequest, encoding::encode_response, ownership::OpenTenant};

/// The reservation covers the parsed request or its record until the acknowledgement.
type SequencingResult = Result<(SequencedCommit, Reservation), TenantError>;

/// A commit of which only the request id has been validated.
#[derive(Deserialize)]
#[serde(transparent)]
struct UnvalidatedCommit(CommitRequest);

impl Validate for UnvalidatedCommit {
    fn validate(&self) -> Result<(), ApiError> {
        check_request_id(&self.0.request_id)
    }
}

/// Parses any body that has a valid request id.
#[derive(Deserialize)]
struct CommitId {
    request_id: String,
}

impl Validate for CommitId {
    fn validate(&self) -> Result<(), ApiError> {
        check_request_id(&self.request_id)
    }
}

impl Executor {
    /// Sequences `request` if it is a blind write that has nothing to wait for, or refuses a small commit
    /// without reading it. After `None`, it has had no effect.
    pub(super) fn sequence_directly(
        &self,
        open: &OpenTenant,
        request: &NodeRequest,
    ) -> Option<SequencingResult> {
        let (tenant, body_bytes) = (&open.tenant, request.body.len());
        let expected_incarnation = request.conditions.incarnation;
        let is_direct = matches!(request.operation, TenantOperation::Commit)
            && self.admission.find_task_size(body_bytes).is_none()
            && expected_incarnation.is_none_or(|value| value == tenant.get_log().get_incarnation())
            && self.context.cluster.holds_lease()
            && tenant.has_tail_space(body_bytes);
        if !is_direct {
            return None;
        }
        if let Err(error) = self.admission.check_log_space(tenant, body_bytes) {
            return Some(Err(error));
        }
        let reservation = MemoryAccount::get_current().reserve_bytes(2 * body_bytes).ok()?;
        let result = tenant.sequence_blind_write(&request.body, get_drop_generation(request))?;
        Some(result.map(|commit| (commit, reservation)))
    }

    pub(super) async fn execute_commit(
        self: &Arc<Self>,
        open: &OpenTenant,
        request: &NodeRequest,
    ) -> Result<Bytes, TenantError> {
        let (admission, tenant) = (&self.admission, &open.tenant);
        let tail_space = tenant.reserve_tail_space(request.body.len()).await?;
        admission.check_log_space(tenant, request.body.len())?;
        let (commit, _reservation) =
            match admission.admit_body(tenant, Class::Commit, &request.body)? {
                None => self.sequence_commit(tenant, request).await?,
                Some(size) => {
                    let (executor, task_tenant, request) =
                        (self.clone(), tenant.clone(), request.clone());
                    let sequence =
                        async move { executor.sequence_commit(&task_tenant, &request).await };
                    self.spawn_request_task(size, sequence).await?
                }
            };
        drop(tail_space);
        self.acknowledge_commit(open, commit).await
    }

    /// Waits until the record of `commit` is confirmed, and returns the body of the reply.
    pub(super) async fn acknowledge_commit(
        &self,
        open: &OpenTenant,
        commit: SequencedCommit,
    ) -> Result<Bytes, TenantError> {
        let response = open.tenant.confirm_commit(commit).await?;
        self.context.counters.commits.increment();
        open.activity.lock().acknowledged_commit_count += 1;
        encode_response(&response)
    }

    /// Gives a commit that has been refused for lack of space the delay for its retry.
    pub(super) fn add_retry_delay(&self, open: &OpenTenant, error: ApiError) -> ApiError {
        if error.find_gate_index() != Some(Gate::Checkpoints as usize) {
            return error;
        }
        let now = self.context.runtime.now();
        let commits_per_second = open.activity.lock().get_load(now);
        error.with_retry_after(open.refusal_backlog.lock().add_refusal(commits_per_second, now))
    }

    async fn sequence_commit(&self, tenant: &Tenant, request: &NodeRequest) -> SequencingResult {
        let (UnvalidatedCommit(commit), reservation) = match self.admission.parse_body(request) {
            Ok(parsed) => parsed,
            Err(error) => {
                return Err(self.qualify_parse_error(tenant, request, error).await?.into());
            }
        };
        // An earlier release may have accepted this commit, and a request id has only one outcome.
        if let Err(error) = commit.validate() {
            return Ok((tenant.replay_commit(&commit).await?.ok_or(error)?, reservation));
        }
        let drop_generation = get_drop_generation(request);
        Ok((tenant.sequence_commit(commit, drop_generation, &request.body).await?, reservation))
    }

    /// An earlier release may have applied a body that no longer parses. Such a body cannot be compared
    /// with the record of its request id, so its outcome is unknown if there is one.
    #[lantern_runtime::boxed_future]
    async fn qualify_parse_error(
        &self,
        tenant: &Tenant,
        request: &NodeRequest,
        mut error: ApiError,
    ) -> Result<ApiError, TenantError> {
        if error.code == ErrorCode::InvalidRequest
            && let Ok((CommitId { request_id }, _)) = self.admission.parse_body(request)
            && tenant.has_request_record(&request_id).await?
        {
            error.message += "; request_id has an earlier outcome, which resolve returns";
            error.outcome = Outcome::Unknown;
        }
        Ok(error)
    }
}

fn get_drop_generation(request: &NodeRequest) -> u64 {
    request.conditions.drop_generation.unwrap_or(u64::MAX)
}
