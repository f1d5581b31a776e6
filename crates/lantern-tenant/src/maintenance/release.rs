//! Does the transfers of a release while the tenant still accepts commits.

use std::{sync::Arc, time::Duration};

use lantern_scheduler::Class;

use super::Maintenance;
use crate::error::Result;

/// Commits wait for the last checkpoint of a release, and a node holds them for only 8 s.
const MAX_CLOSED_CHECKPOINT_TIME: Duration = Duration::from_secs(3);

impl Maintenance {
    /// Checkpoints until one checkpoint was short, so the next will be short too. Dropping the future
    /// starts no further one.
    pub async fn prepare_release(self: &Arc<Self>) -> Result<()> {
        let runtime = self.scope.get_runtime();
        loop {
            let (start_time, checkpoint) =
                (runtime.now(), self.clone().checkpoint_without_merges());
            self.scope.spawn_task(Class::Log, checkpoint).await?;
            if runtime.now() <= start_time + MAX_CLOSED_CHECKPOINT_TIME {
                return Ok(());
            }
        }
    }

    async fn checkpoint_without_merges(self: Arc<Self>) -> Result<()> {
        let mut checkpoint = self.checkpointer.lock_checkpoint().await;
        checkpoint.get_schedule().defer_merges();
        let result = self.checkpointer.flush_memtable(&mut checkpoint).await;
        checkpoint.get_schedule().resume_merges();
        result?;
        if !checkpoint.is_published() {
            self.publish_checkpoint(&mut checkpoint).await?;
        }
        Ok(())
    }
}
