//! Keeps a reminder ahead of a running copy, so that the objects of an abandoned one are deleted.

use std::time::Duration;

use lantern_api::ApiError;
use lantern_log::Manifest;
use lantern_tenant::{StateBuilder, TenantContext};

/// A running copy stores reminders this far ahead. Once the last is due, it counts as abandoned.
pub const COPY_REMINDER_DELAY: Duration = Duration::from_secs(180);
const COPY_REMINDER_INTERVAL: Duration = Duration::from_secs(60);

/// Runs `copy`, which writes objects of the epoch after `tombstone`, so that they are deleted if
/// no tenant comes to use them.
pub async fn run_with_reminders<T>(
    context: &TenantContext,
    tombstone: &Manifest,
    copy: impl Future<Output = T>,
) -> Result<T, ApiError> {
    let builder = StateBuilder::new(context, tombstone);
    builder.store_reminder(COPY_REMINDER_DELAY).await?;
    let renew_periodically = async {
        loop {
            tokio::time::sleep(COPY_REMINDER_INTERVAL).await;
            builder.store_reminder(COPY_REMINDER_DELAY).await?;
        }
    };
    tokio::select! {
        biased;
        failure = renew_periodically => failure,
        output = copy => Ok(output),
    }
}
