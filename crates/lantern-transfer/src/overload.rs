//! Repeats the calls of an import that an overloaded node or a rate quota has refused.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use lantern_api::{ApiError, Outcome};
use lantern_client::{Error, TenantClient};
use tokio::sync::OnceCell;

/// A call is repeated until no call has succeeded for this many times the client's timeout.
const MAX_OVERLOADED_CALL_COUNT: usize = 30;

/// Concurrent calls share a quota, so one may have to wait for all the others. They share a clone.
#[derive(Clone, Default)]
pub(crate) struct OverloadRetries {
    success_count: Arc<AtomicUsize>,
    allows_queries: Arc<OnceCell<bool>>,
}

impl OverloadRetries {
    /// Returns false if `queries_per_second` was 0 at the first call.
    pub(crate) async fn allows_queries(&self, tenant: &TenantClient) -> bool {
        let read_quota = || async {
            let settings = tenant.get_settings().await;
            !settings.is_ok_and(|settings| settings.quotas.queries_per_second == Some(0))
        };
        *self.allows_queries.get_or_init(read_quota).await
    }

    pub(crate) async fn repeat_call<T, F: Future<Output = Result<T, Error>>>(
        &self,
        tenant: &TenantClient,
        send_call: impl Fn() -> F,
    ) -> Result<T, Error> {
        let (mut overloaded_count, mut has_unknown_attempt) = (0, false);
        loop {
            let success_count = self.success_count.load(Relaxed);
            let mut error = match send_call().await {
                Ok(reply) => {
                    self.success_count.fetch_add(1, Relaxed);
                    return Ok(reply);
                }
                Err(error) => error,
            };
            if has_unknown_attempt {
                error.merge_unknown_attempt();
            }
            has_unknown_attempt = error.get_outcome() == Outcome::Unknown;
            let has_progress = self.success_count.load(Relaxed) != success_count;
            overloaded_count = if has_progress { 0 } else { overloaded_count + 1 };
            match &error {
                Error::Api(refusal)
                    if refusal.find_gate_index().is_some()
                        && overloaded_count <= MAX_OVERLOADED_CALL_COUNT
                        && !is_quota_zero(tenant, refusal).await => {}
                _ => return Err(error),
            }
        }
    }
}

/// Returns whether `refusal` names a quota that admits no call.
async fn is_quota_zero(tenant: &TenantClient, refusal: &ApiError) -> bool {
    let Some(name) = refusal.details.get("quota") else { return false };
    tenant.get_settings().await.is_ok_and(|settings| match name.as_str() {
        Some("queries_per_second") => settings.quotas.queries_per_second == Some(0),
        _ => settings.quotas.commits_per_second == Some(0),
    })
}
