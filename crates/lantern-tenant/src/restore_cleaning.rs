//! Removes compacted data from the roots that a restore has added.
//!
//! A restore reuses the runs of an earlier root, which may hold data that a later `compact` has erased.
//! The restore's own root would keep those runs for another retention. So the manifest lists such
//! restores, and each owner rewrites their runs, as the cleaning of a copy does. Only the states from
//! one restore up to the next derive from its root, so only they get the rewritten runs. The earlier
//! roots need the rows that are dead in it, and expire on time.

use std::sync::Arc;

use lantern_api::Position;
use lantern_scheduler::Class;

use crate::{TenantError, engine::Engine, error::Result, maintenance::PENDING_COMPACTION_DELAY};

impl Engine {
    /// Starts the cleaning, if the tenant needs one.
    pub fn start_restore_cleaning(self: &Arc<Self>) {
        if self.checkpointer.list_uncleaned_restores().is_empty() {
            return;
        }
        let engine = self.clone();
        self.scope.spawn_task(Class::Log, async move {
            engine.checkpointer.wait_unless_overdue(PENDING_COMPACTION_DELAY).await;
            loop {
                match engine.clean_restores().await {
                    result @ (Ok(()) | Err(TenantError::NotOwner)) => return result,
                    Err(error) => engine.scope.report_failure("RestoreCleaning", &error),
                }
                tokio::time::sleep(PENDING_COMPACTION_DELAY).await;
            }
        });
    }

    /// Returns once no root of a listed restore has dead data. A damaged one stays as it is.
    #[lantern_runtime::boxed_future]
    pub async fn clean_restores(&self) -> Result<()> {
        if self.checkpointer.list_uncleaned_restores().is_empty() {
            return Ok(());
        }
        let _purge_guard = self.retention.lock_purge().await;
        while let [position, later_restores @ ..] = &self.checkpointer.list_uncleaned_restores()[..]
        {
            let end = later_restores.first().copied().unwrap_or(Position(u64::MAX));
            let cleaning = async {
                let Some(view) = self.retention.open_root(*position).await? else { return Ok(()) };
                self.rewrite_runs_with_dead_data(&view, *position..end).await
            };
            match self.retention.detect_expiry(cleaning).await {
                Err(error) if error.get_unreadable_data_error().is_some() => {
                    self.scope.report_failure("RestoreCleaning", &error);
                }
                result => result?,
            }
            self.checkpointer.record_restore_cleaning(*position);
        }
        Ok(())
    }
}
