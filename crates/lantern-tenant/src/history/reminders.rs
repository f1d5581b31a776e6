//! Reminders: empty objects whose keys say when the history of a tenant without an owner expires.
//!
//! One is stored before the manifest write that releases or deletes the tenant. Keys sort by time,
//! so one listing finds all that are due, however many tenants are idle.

use std::ops::RangeInclusive;

use bytes::Bytes;
use futures::future::try_join_all;
use lantern_api::TenantName;
use lantern_bucket::{ListRequest, Priority};
use lantern_run::RunError;

use super::{EXPIRY_STEP_DIVISOR, History};
use crate::{objects::DeletionRequest, scope::TenantScope};

/// The prefix of every reminder's key.
pub const REMINDER_PREFIX: &str = "expiry/";

/// Returns the Unix time in milliseconds and the tenant that the key of a reminder names.
pub fn parse_reminder_key(key: &str) -> Option<(u64, TenantName)> {
    let (time_ms, tenant) = key.strip_prefix(REMINDER_PREFIX)?.split_once('/')?;
    Some((time_ms.parse().ok()?, tenant.parse().ok()?))
}

pub(crate) fn format_reminder_key(scope: &TenantScope, time_ms: u64) -> String {
    format!("{REMINDER_PREFIX}{time_ms:016}/{}", scope.get_tenant())
}

/// Makes some node look at the scope's tenant at `time_ms`.
pub(crate) async fn store_reminder(scope: &TenantScope, time_ms: u64) -> Result<(), RunError> {
    let key = format_reminder_key(scope, time_ms);
    let bucket = scope.get_context().store.cache.get_bucket();
    bucket.create(&key, Bytes::new(), Priority::Checkpoint).await?;
    Ok(())
}

/// Returns the time of the last listed reminder of the scope's tenant in `times_ms`.
pub(super) async fn find_last_reminder_ms(
    scope: &TenantScope,
    times_ms: RangeInclusive<u64>,
) -> Result<Option<u64>, RunError> {
    let bucket = scope.get_context().store.cache.get_bucket();
    let start_after = Some(format!("{REMINDER_PREFIX}{:016}", times_ms.start()));
    let mut request = ListRequest { start_after, ..ListRequest::new(REMINDER_PREFIX) };
    let mut last_time_ms = None;
    loop {
        let page = bucket.list_page(&request, Priority::Checkpoint).await?;
        for (time_ms, tenant) in
            page.objects.iter().filter_map(|object| parse_reminder_key(&object.key))
        {
            if time_ms > *times_ms.end() {
                return Ok(last_time_ms);
            } else if tenant == *scope.get_tenant() {
                last_time_ms = Some(time_ms);
            }
        }
        request.page_token = page.next_page_token;
        if request.page_token.is_none() {
            return Ok(last_time_ms);
        }
    }
}

impl History {
    /// Makes sure that some node opens the tenant at `time_ms` or earlier.
    pub async fn schedule_reminder(
        &mut self,
        scope: &TenantScope,
        time_ms: u64,
    ) -> Result<(), RunError> {
        let (now_ms, old_time_ms) = (scope.get_store_time_ms(), self.reminder_time_ms);
        if !(now_ms + 1..=time_ms).contains(&old_time_ms) {
            return self.write_reminder(scope, time_ms.max(now_ms)).await;
        }
        // A node whose clock is ahead may have deleted the old reminder, or be about to.
        self.write_reminder(scope, old_time_ms - 1).await?;
        let deletion = DeletionRequest::Key(format_reminder_key(scope, old_time_ms));
        let _ = scope.get_context().deletion_queue.send(deletion);
        Ok(())
    }

    /// Starts the retention of a deleted tenant. Its older roots expire meanwhile, as they would have.
    pub async fn schedule_erasure(&mut self, scope: &TenantScope) -> Result<(), RunError> {
        let now_ms = scope.get_unix_time_ms();
        let erasure_time_ms = now_ms + self.retention_ms;
        let start_ms = self.get_expiry_due_time_ms().unwrap_or(erasure_time_ms).max(now_ms);
        let step_ms = self.retention_ms.div_ceil(EXPIRY_STEP_DIVISOR).max(1);
        let times_ms = (start_ms..erasure_time_ms).step_by(step_ms as usize);
        let steps = try_join_all(times_ms.map(|time_ms| store_reminder(scope, time_ms)));
        futures::try_join!(steps, self.write_reminder(scope, erasure_time_ms)).map(drop)
    }

    /// Returns when the tombstone that holds this history expires.
    pub fn get_erasure_time_ms(&self) -> u64 {
        self.reminder_time_ms
    }

    async fn write_reminder(&mut self, scope: &TenantScope, time_ms: u64) -> Result<(), RunError> {
        store_reminder(scope, time_ms).await?;
        self.reminder_time_ms = time_ms;
        Ok(())
    }
}
