//! Does the transfers of a release while the tenant still accepts commits.

use std::{sync::Arc, time::Duration};

use lantern_scheduler::Class;

use super::Maintenance;
use crate::{checkpointer::FlushKind, error::Result};

/// Commits wait for the last checkpoint of a release, and a node holds them for only 8 s.
const MAX_CLOSED_CHECKPOINT_TIME: Duration = Duration::from_secs(3);

impl Maintenance {
    /// Like [`Self::prepare_release`], but delays commits that refill the memtable. Each byte is
    /// uploaded as log, run and archive, so at a third of the link's rate no checkpoint gets shorter.
    pub async fn prepare_release_with_throttling(self: &Arc<Self>) -> Result<()> {
        self.checkpoint_with_throttling(|| true).await
    }

    /// Checkpoints until one checkpoint was short, so the next will be short too. Dropping the future
    /// starts no further one.
    pub async fn prepare_release(self: &Arc<Self>) -> Result<()> {
        self.checkpoint_until_short(|| true).await
    }

    /// Like [`Self::prepare_release_with_throttling`], but starts no checkpoint of a small memtable.
    pub async fn shorten_long_tail(self: &Arc<Self>) -> Result<()> {
        let is_tail_long = || {
            let memtable_bytes = self.head.lock_state().get_memtable_bytes();
            !self.scope.get_tail_share().is_short_on_any_link(memtable_bytes)
        };
        match is_tail_long() {
            true => self.checkpoint_with_throttling(is_tail_long).await,
            false => Ok(()),
        }
    }

    async fn checkpoint_with_throttling(
        self: &Arc<Self>,
        needs_round: impl Fn() -> bool,
    ) -> Result<()> {
        let share = scopeguard::guard(self.scope.get_tail_share().clone(), |share| {
            share.remove_release_limit()
        });
        let start_round = || {
            share.limit_growth_for_release();
            needs_round()
        };
        self.checkpoint_until_short(start_round).await
    }

    /// Also ends if `start_round` returns false.
    async fn checkpoint_until_short(
        self: &Arc<Self>,
        start_round: impl Fn() -> bool,
    ) -> Result<()> {
        let runtime = self.scope.get_runtime();
        while start_round() {
            let (start_time, checkpoint) =
                (runtime.now(), self.clone().checkpoint_without_merges());
            self.scope.spawn_task(Class::Log, checkpoint).await?;
            if runtime.now() <= start_time + MAX_CLOSED_CHECKPOINT_TIME {
                break;
            }
        }
        Ok(())
    }

    async fn checkpoint_without_merges(self: Arc<Self>) -> Result<()> {
        let mut checkpoint = self.checkpointer.flush_unlocked(FlushKind::Release).await?;
        checkpoint.get_schedule().mark_release_prepared();
        if !checkpoint.is_published() {
            self.publish_checkpoint(&mut checkpoint).await?;
        }
        Ok(())
    }
}
