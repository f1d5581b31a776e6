//! Answers the requests that need not open a released tenant.

use lantern_api::TenantOperation;
use lantern_log::ManifestState;
use tokio::time::timeout;

use super::{Router, absent_tenants::create_json_reply};
use crate::{NodeReply, NodeRequest};

impl Router {
    /// Returns the usage of a released tenant, or `None` if `request` needs an owner. The manifest is
    /// read after the request has arrived and has every commit, so the answer is linearizable.
    #[lantern_runtime::boxed_future]
    pub(super) async fn answer_released_tenant(&self, request: &NodeRequest) -> Option<NodeReply> {
        if request.operation != TenantOperation::GetUsage
            || self.ownership.contains_tenant(&request.tenant)
        {
            return None;
        }
        let read_usage = async {
            // After a pause, the prefix may hold the tenants of another database.
            self.context.cluster.wait_for_lease().await;
            let manifest = self.context.log.scan_manifest(&request.tenant).await.ok()??;
            let expected_incarnation =
                request.conditions.incarnation.unwrap_or(manifest.incarnation);
            if manifest.state != ManifestState::Released
                || manifest.incarnation != expected_incarnation
                || manifest.truncated_stream.is_some()
            {
                return None;
            }
            // An owner tells damage from the deletions of a later epoch, and reports it.
            self.context.tenant_context.read_released_usage(&manifest).await.ok()
        };
        let usage = timeout(self.context.options.hold_timeout / 2, read_usage).await.ok()??;
        Some(create_json_reply(&usage))
    }
}
