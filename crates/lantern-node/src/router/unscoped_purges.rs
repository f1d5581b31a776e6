//! A node of protocol version 2 forwards a purge without saying whether an operator has sent it. For a
//! reused name, either guess is wrong: one keeps purged data, and the other erases another tenant's.
//! The same holds for a copy of a past state, which may read earlier tenants only for an operator.

use bytes::Bytes;
use lantern_api::{ApiError, CopyRequest, RestoreRequest, SettingsUpdate, TenantOperation};
use lantern_log::{LogError, ManifestState};
use lantern_tenant::{ErasureScope, has_history};

use super::Router;
use crate::{
    NodeRequest,
    errors::{convert_log_error, create_unavailable_error},
    execution::get_erasure_scope,
    message::ForwardedRequest,
};

/// Returns whether the result of `request` can depend on `is_operator`.
pub(super) fn depends_on_operator(request: &NodeRequest) -> bool {
    erases_history(request) || matches!(request.operation, TenantOperation::CopyFrom { .. })
}

fn erases_history(request: &NodeRequest) -> bool {
    matches!(request.operation, TenantOperation::Purge | TenantOperation::Delete)
        && get_erasure_scope(request) != ErasureScope::Expired
}

impl Router {
    /// Fails if a node of protocol version 2 could erase an earlier tenant of the name by executing
    /// `request`, unless that is an operator's purge.
    pub(super) async fn refuse_shared_erasure(
        &self,
        request: &NodeRequest,
    ) -> Result<(), ApiError> {
        let retention_seconds = if request.operation == TenantOperation::PutSettings
            && let Ok(SettingsUpdate { retention_seconds: Some(seconds), .. }) =
                serde_json::from_slice(&request.body)
        {
            // `null` selects the owner's default retention, which this node does not know.
            seconds.unwrap_or(0)
        } else if erases_history(request) && !request.conditions.is_operator {
            0
        } else {
            return Ok(());
        };
        match self.context.log.read_manifest(&request.tenant).await {
            Ok(Some(manifest)) => {
                self.context
                    .tenant_context
                    .check_shared_retention(&manifest, retention_seconds)
                    .await
            }
            // A tenant with a damaged manifest must stay deletable.
            Ok(None) | Err(LogError::Corruption { .. }) => Ok(()),
            Err(error) => Err(convert_log_error(error)),
        }
    }

    /// Fails if the request of `header` and `body`, which lacks `is_operator`, depends on that value.
    pub async fn refuse_unscoped_purge(
        &self,
        header: &ForwardedRequest,
        body: &Bytes,
    ) -> Result<(), ApiError> {
        let context = &self.context.tenant_context;
        if context.supports_predecessors() {
            return Ok(());
        }
        let request =
            NodeRequest::new(header.tenant.clone(), header.operation.clone(), body.clone());
        if erases_history(&request)
            && let Some(manifest) = Box::pin(self.context.log.read_manifest(&request.tenant))
                .await
                .map_err(convert_log_error)?
            && Box::pin(context.has_earlier_tenants(&manifest)).await?
        {
            let reason = "its name was reused, so a purge must be sent to an upgraded node";
            return Err(create_unavailable_error(&request.tenant, reason));
        }
        if let TenantOperation::CopyFrom { source } = &request.operation
            && let Ok(copy) = serde_json::from_slice::<CopyRequest>(body).map(RestoreRequest::from)
            && let (position, time_ms) = (copy.position, copy.parse_time()?)
            && (position.is_some() || time_ms.is_some())
            && let Some(manifest) =
                Box::pin(self.context.log.read_manifest(source)).await.map_err(convert_log_error)?
            && ((manifest.state == ManifestState::Deleted && has_history(&manifest))
                || Box::pin(context.selects_earlier_tenant(&manifest, position, time_ms)).await?)
        {
            let reason = "it was deleted or its name was reused, so a copy with a position or time \
                          must be sent to an upgraded node";
            return Err(create_unavailable_error(source, reason));
        }
        Ok(())
    }
}
