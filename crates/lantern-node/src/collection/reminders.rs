//! Makes the history of tenants without an owner expire.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, stream};
use lantern_api::{ApiError, TenantName};
use lantern_bucket::{BucketError, ListRequest, Priority};
use lantern_history::COPY_REMINDER_DELAY;
use lantern_log::ManifestState;
use lantern_tenant::{
    REMINDER_PREFIX, is_retaining_tombstone, may_have_inherited_history, parse_reminder_key,
};

use super::{CHECKPOINT_CONCURRENCY, Collector, REMINDER_BODY};
use crate::errors::convert_log_error;

/// One node of the cluster lists the reminders this often, which costs 8,640 requests a month.
const REMINDER_INTERVAL: Duration = Duration::from_secs(300);

/// A reminder is handled this long after its time, so that the manifest write that follows it has
/// landed, and the tenant's next owner agrees by its own clock.
const REMINDER_DELAY: Duration = Duration::from_secs(60);

/// The first listing after a start finds the reminders that this node stored when it stopped.
const FIRST_LISTING_DELAY: Duration = Duration::from_secs(REMINDER_DELAY.as_secs() + 30);

impl Collector {
    pub(super) async fn run_reminders(self: Arc<Self>) {
        for delay in
            std::iter::once(FIRST_LISTING_DELAY).chain(std::iter::repeat(REMINDER_INTERVAL))
        {
            tokio::time::sleep(delay).await;
            if self.is_sweeper()
                && let Err(error) = self.handle_due_reminders().await
            {
                tracing::warn!(%error, "cannot handle the reminders of expiring history");
            }
        }
    }

    /// Returns the time and the key of each tenant's reminders up to `max_time`.
    async fn list_reminders(
        &self,
        max_time: Duration,
    ) -> Result<BTreeMap<TenantName, Vec<(Duration, String)>>, BucketError> {
        let (mut reminders, mut request) =
            (BTreeMap::<_, Vec<_>>::new(), ListRequest::new(REMINDER_PREFIX));
        loop {
            let page =
                self.context.cache.get_bucket().list_page(&request, Priority::Background).await?;
            for object in page.objects {
                let Some((time_ms, tenant)) = parse_reminder_key(&object.key) else { continue };
                let time = Duration::from_millis(time_ms);
                if time > max_time {
                    return Ok(reminders);
                }
                reminders.entry(tenant).or_default().push((time, object.key));
            }
            request.page_token = page.next_page_token;
            if request.page_token.is_none() {
                return Ok(reminders);
            }
        }
    }

    async fn handle_due_reminders(&self) -> Result<(), BucketError> {
        let bucket = self.context.cache.get_bucket();
        let (cutoff, mut attempts) = (bucket.get_expiry_cutoff(), Vec::new());
        for (tenant, mut reminders) in
            self.list_reminders(bucket.get_store_time() + COPY_REMINDER_DELAY).await?
        {
            let due_reminders =
                reminders.extract_if(.., |(time, _)| *time + REMINDER_DELAY <= cutoff);
            let (keys, has_later_reminder) =
                (Vec::from_iter(due_reminders.map(|(_, key)| key)), !reminders.is_empty());
            if !keys.is_empty() {
                attempts.push(async move {
                    let result = self.handle_reminder(&tenant, has_later_reminder).await;
                    let result = result.inspect_err(
                        |error| tracing::warn!(%tenant, %error, "cannot expire history"),
                    );
                    if result.unwrap_or(false) { keys } else { Vec::new() }
                });
            }
        }
        let keys = stream::iter(attempts).buffer_unordered(CHECKPOINT_CONCURRENCY).concat().await;
        bucket.delete_many(&keys, Priority::Background).await
    }

    /// Returns whether the reminder is no longer needed. An owner stores the next one on release.
    async fn handle_reminder(
        &self,
        tenant: &TenantName,
        has_later_reminder: bool,
    ) -> Result<bool, ApiError> {
        match self.context.log.scan_manifest(tenant).await.map_err(convert_log_error)? {
            Some(manifest) if manifest.state != ManifestState::Deleted => {
                Ok(self.checkpoint_tenants(vec![tenant.clone()], REMINDER_BODY).await)
            }
            Some(tombstone) => {
                let context = &self.context.tenant_context;
                let state = context.encode_shortened_state(&tombstone).await?;
                // A copy to this name that is still running has a later reminder.
                let may_have_abandoned_copy =
                    !has_later_reminder && !is_retaining_tombstone(&tombstone);
                // A damaged history is separated after its repair.
                let is_separated = !may_have_inherited_history(tombstone.incarnation, &state);
                if may_have_abandoned_copy || state != tombstone.checkpoint_state {
                    let expiry = self.ownership.expire_tombstone(&tombstone, state);
                    expiry.await.map_err(convert_log_error)?;
                }
                Ok(is_separated)
            }
            None => Ok(true),
        }
    }
}
