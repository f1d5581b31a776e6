//! Makes the history of tenants without an owner expire.

use std::{sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use lantern_api::{ApiError, TenantName};
use lantern_bucket::{BucketError, ListRequest, Priority};
use lantern_log::ManifestState;
use lantern_tenant::{REMINDER_PREFIX, parse_reminder_key};

use super::{CHECKPOINT_CONCURRENCY, Collector};
use crate::errors::convert_log_error;

/// One node of the cluster lists the reminders this often, which costs 8,640 requests a month.
const REMINDER_INTERVAL: Duration = Duration::from_secs(300);

/// A reminder is handled this long after its time, so that the manifest write that follows it has
/// landed, and the tenant's next owner agrees by its own clock.
const REMINDER_DELAY: Duration = Duration::from_secs(60);

impl Collector {
    pub(super) async fn run_reminders(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REMINDER_INTERVAL).await;
            if self.context.cluster.get_view().choose_home("sweep")
                == Some(self.context.get_local())
                && let Err(error) = self.handle_due_reminders().await
            {
                tracing::warn!(%error, "cannot handle the reminders of expiring history");
            }
        }
    }

    async fn handle_due_reminders(&self) -> Result<(), BucketError> {
        let (bucket, mut request) =
            (self.context.cache.get_bucket(), ListRequest::new(REMINDER_PREFIX));
        let max_time_ms =
            self.context.runtime.get_unix_time().saturating_sub(REMINDER_DELAY).as_millis() as u64;
        loop {
            let page = bucket.list_page(&request, Priority::Background).await?;
            request.page_token = page.next_page_token;
            let mut attempts = Vec::new();
            for object in page.objects {
                match parse_reminder_key(&object.key) {
                    Some((time_ms, _)) if time_ms > max_time_ms => request.page_token = None,
                    Some((_, tenant)) => attempts.push(async move {
                        let result = self.handle_reminder(&tenant).await;
                        let result = result.inspect_err(
                            |error| tracing::warn!(%tenant, %error, "cannot expire history"),
                        );
                        result.unwrap_or(false).then_some(object.key)
                    }),
                    None => {}
                }
            }
            let keys: Vec<_> =
                stream::iter(attempts).buffer_unordered(CHECKPOINT_CONCURRENCY).collect().await;
            bucket
                .delete_many(&Vec::from_iter(keys.into_iter().flatten()), Priority::Background)
                .await?;
            if request.page_token.is_none() {
                return Ok(());
            }
        }
    }

    /// Returns whether the reminder is no longer needed. An owner stores the next one on release.
    async fn handle_reminder(&self, tenant: &TenantName) -> Result<bool, ApiError> {
        match self.context.log.read_manifest(tenant).await.map_err(convert_log_error)? {
            Some(manifest) if manifest.state != ManifestState::Deleted => {
                return Ok(self.checkpoint_tenants(vec![tenant.clone()]).await);
            }
            // A restorable tombstone has a later reminder of its own.
            Some(tombstone) if !self.context.tenant_context.is_restorable(&tombstone)? => {
                self.ownership.expire_tombstone(&tombstone).await.map_err(convert_log_error)?;
            }
            _ => {}
        }
        Ok(true)
    }
}
