//! Stores the query count of a tenant that has no other reason to write its manifest.

use std::{sync::Arc, time::Duration};

use super::Maintenance;
use crate::error::Result;

/// A crash loses the queries of this time. It is above the five minutes within which a commit causes
/// a checkpoint, so only a tenant without commits pays a request for its count.
const MAX_UNSAVED_DURATION: Duration = Duration::from_secs(360);

impl Maintenance {
    pub fn schedule_query_count_write(self: &Arc<Self>) {
        self.query_count_job.start_or_repeat(self, Self::write_query_counts);
    }

    async fn write_query_counts(self: Arc<Self>) -> Result<()> {
        loop {
            let unsaved_time = self.head.lock_state().get_query_counts().unsaved_time;
            let Some(unsaved_time) = unsaved_time else { return Ok(()) };
            let now = self.scope.get_runtime().now();
            let delay = (unsaved_time + MAX_UNSAVED_DURATION).saturating_sub(now);
            if !delay.is_zero() {
                tokio::time::sleep(delay).await;
                continue;
            }
            // After a failure, the next attempt waits just as long.
            self.head.lock_state().get_query_counts().unsaved_time = Some(now);
            self.publish_checkpoint(&mut *self.checkpointer.lock_checkpoint().await).await?;
        }
    }
}
