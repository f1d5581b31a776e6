//! Does the transfers of a release while the tenant still accepts commits.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_scheduler::Class;

use super::Maintenance;
use crate::error::Result;

/// Commits wait for the last checkpoint of a release, and a node holds them for only 8 s.
const MAX_CLOSED_CHECKPOINT_TIME: Duration = Duration::from_secs(3);

/// Commits are throttled once the memtable has grown by `1 / GROWTH_DIVISOR` in one such interval.
const GROWTH_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const GROWTH_DIVISOR: u64 = 64;

/// The delay of each throttled commit. It counts towards the commit's timeout.
const THROTTLE_DELAY: Duration = Duration::from_secs(2);

/// Decrements `throttle_count` when it is dropped.
struct ThrottleGuard<'a>(&'a AtomicUsize);

impl Drop for ThrottleGuard<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl Maintenance {
    /// Like [`Self::prepare_release`], but throttles commits that refill the memtable. Each byte is
    /// uploaded as log, run and archive, so at a third of the link's rate no checkpoint gets shorter.
    pub async fn prepare_release_with_throttling(self: &Arc<Self>) -> Result<()> {
        let mut preparation = std::pin::pin!(self.prepare_release());
        tokio::select! {
            biased;
            result = &mut preparation => return result,
            () = self.wait_for_memtable_growth() => {}
        }
        self.throttle_count.fetch_add(1, Relaxed);
        let _guard = ThrottleGuard(&self.throttle_count);
        preparation.await
    }

    pub fn get_commit_delay(&self) -> Option<Duration> {
        (self.throttle_count.load(Relaxed) > 0).then_some(THROTTLE_DELAY)
    }

    async fn wait_for_memtable_growth(&self) {
        loop {
            let start_bytes = self.head.lock_state().get_memtable_bytes();
            tokio::time::sleep(GROWTH_CHECK_INTERVAL).await;
            let end_bytes = self.head.lock_state().get_memtable_bytes();
            if end_bytes > start_bytes + start_bytes / GROWTH_DIVISOR {
                return;
            }
        }
    }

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
        checkpoint.get_schedule().mark_release_prepared();
        if !checkpoint.is_published() {
            self.publish_checkpoint(&mut checkpoint).await?;
        }
        Ok(())
    }
}
