//! Makes a request leave this node with its tenant, whatever the request is waiting for.

use std::{pin::Pin, time::Duration};

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Outcome, TenantOperation};
use lantern_tenant::TenantError;
use tokio::time::{sleep, timeout};

use super::{Executor, Staleness};
use crate::{
    errors::create_unavailable_error, operation::classify_operation, ownership::OpenTenant,
};

/// Most requests end within this time, and so never subscribe to any event. A request also gets it
/// after its tenant has left, to finish or to report a more exact outcome than `unknown`.
const GRACE_PERIOD: Duration = Duration::from_millis(500);

impl Executor {
    /// Awaits `execution`, until `deadline` if `commit_timeout` has set one. Returns
    /// `None`, which leaves its outcome unknown, if it outlasts its tenant's stay on this node.
    pub(super) async fn run_until_departure(
        &self,
        open: &OpenTenant,
        operation: &TenantOperation,
        deadline: Option<Duration>,
        mut execution: Pin<&mut (dyn Future<Output = Result<Bytes, TenantError>> + Send + '_)>,
    ) -> Option<Result<Bytes, TenantError>> {
        let max_wait = deadline
            .map_or(Duration::MAX, |deadline| deadline.saturating_sub(self.context.runtime.now()));
        if let Ok(result) = timeout(GRACE_PERIOD.min(max_wait), execution.as_mut()).await {
            return Some(result);
        }
        let _commit_wait = (*operation == TenantOperation::Commit).then(|| {
            self.context
                .cluster
                .begin_commit_wait(self.context.runtime.now().saturating_sub(GRACE_PERIOD))
        });
        let result = tokio::select! {
            biased;
            result = Box::pin(timeout(max_wait.saturating_sub(GRACE_PERIOD), execution)) => result,
            () = Box::pin(self.wait_for_departure(open, operation)) => return None,
        };
        Some(result.unwrap_or_else(|_elapsed| {
            let message = format!(
                "the request was not confirmed within {:?}",
                self.context.options.commit_timeout
            );
            Err(ApiError::new(ErrorCode::Timeout, message).into())
        }))
    }

    /// Returns a final `result` only once this node knows that the tenant has not been erased without
    /// a seal. An erasure evicts the owner and claims the manifest, so either object can show that.
    pub(super) async fn confirm_membership(
        &self,
        open: &OpenTenant,
        result: Result<Bytes, TenantError>,
        staleness: &Staleness<'_>,
    ) -> Result<Bytes, TenantError> {
        let proof = async {
            tokio::select! {
                biased;
                () = self.context.cluster.wait_for_lease() => {}
                () = open.tenant.get_log().wait_for_manifest_proof() => {}
            }
        };
        match &result {
            Err(TenantError::NotOwner) => return result,
            Err(TenantError::Api(error)) if error.retryable || error.code == ErrorCode::Timeout => {
                return result;
            }
            _ => _ = staleness.wait_for_proof(&result, proof).await,
        }
        if open.tenant.get_log().is_deposed() {
            let error = create_unavailable_error(&open.name, "its owner changed");
            return Err(error.with_outcome(Outcome::Unknown).into());
        }
        result
    }

    async fn wait_for_departure(&self, open: &OpenTenant, operation: &TenantOperation) {
        tokio::select! {
            biased;
            () = self.context.wait_until_failed() => {}
            () = open.tenant.wait_stopped(), if !classify_operation(operation).ends_epoch() => {}
        }
        sleep(GRACE_PERIOD).await;
    }
}
