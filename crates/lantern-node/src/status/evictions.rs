//! An operator's suspension of evictions, and the warnings about stalled nodes that keep their tenants.

use std::time::Duration;

use lantern_api::{
    ApiError, ClusterStatus, DeferralReason, ErrorCode, EvictionSuspension,
    EvictionSuspensionRequest, RELEASE_0_5_WRITE_VERSION, require_write_version,
};
use lantern_cluster::{ClusterView, MAX_DETECTION_TIME};
use tokio::time::timeout;

use crate::Node;

impl Node {
    /// Returns whether a partial failure would now have to wait for the eviction budget.
    pub fn is_eviction_budget_spent(&self) -> bool {
        let context = &self.0.context;
        let unix_time = context.cache.get_bucket().get_store_time();
        context.cluster.get_view().find_eviction_deferral(unix_time)
            == Some(DeferralReason::BudgetSpent)
    }

    /// Stores the suspension of `request` in the member list.
    pub async fn suspend_evictions(
        &self,
        request: EvictionSuspensionRequest,
    ) -> Result<EvictionSuspension, ApiError> {
        let cluster = &self.0.context.cluster;
        let write_version = cluster.get_write_version();
        require_write_version(
            "a suspension of evictions",
            RELEASE_0_5_WRITE_VERSION,
            write_version,
        )?;
        let duration = Duration::from_secs(request.duration_seconds);
        let end_time = timeout(MAX_DETECTION_TIME, cluster.suspend_evictions(duration))
            .await
            .map_err(|_| {
                let message =
                    "the write of the member list has timed out, and may still take effect";
                ApiError::new(ErrorCode::Timeout, message)
            })?
            .map_err(|error| ApiError::new(ErrorCode::Unavailable, error.to_string()))?;
        tracing::warn!(request.duration_seconds, "the suspension of evictions has changed");
        Ok(EvictionSuspension { suspended_until_ms: end_time.map(|time| time.as_millis() as u64) })
    }
}

/// Adds the suspension in `view` to `status`, and a warning for it and for each deferred eviction.
pub(super) fn add_eviction_state(status: &mut ClusterStatus, view: &ClusterView) {
    let unix_time = Duration::from_millis(status.reported_at_ms);
    if let Some(end_time) = view.find_suspension_end(unix_time) {
        status.evictions_suspended_until_ms = Some(end_time.as_millis() as u64);
        let minute_count = (end_time - unix_time).as_secs().div_ceil(60).max(1);
        status.warnings.push(format!(
            "Evictions are suspended for another {minute_count} min, so a node with a partial failure \
             keeps its tenants."
        ));
    }
    for node in &status.nodes {
        let cause = match node.deferred_eviction {
            None => continue,
            Some(DeferralReason::Starved) => "it lacks CPU time",
            Some(DeferralReason::BucketAtFault) => {
                "most nodes have stalled, so the bucket is at fault"
            }
            Some(DeferralReason::BudgetSpent) => "the budget for evictions is spent",
            Some(DeferralReason::Suspended) => "evictions are suspended",
        };
        status
            .warnings
            .push(format!("Node {} is stalled, and keeps its tenants: {cause}.", node.url));
    }
}
