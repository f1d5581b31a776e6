//! A node of protocol version 2 forwards a purge without saying whether an operator has sent it. For a
//! reused name, either guess is wrong: one keeps purged data, and the other erases another tenant's.

use bytes::Bytes;
use lantern_api::{ApiError, TenantOperation};
use lantern_tenant::ErasureScope;

use super::Router;
use crate::{
    NodeRequest,
    errors::{convert_log_error, create_unavailable_error},
    execution::get_erasure_scope,
    message::ForwardedRequest,
};

pub(super) fn erases_history(request: &NodeRequest) -> bool {
    matches!(request.operation, TenantOperation::Purge | TenantOperation::Delete)
        && get_erasure_scope(request) != ErasureScope::Expired
}

impl Router {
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
        Ok(())
    }
}
