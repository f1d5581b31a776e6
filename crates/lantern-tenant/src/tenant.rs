//! The public handle of a tenant: its start, its admission and its end. Each submodule has one group
//! of its operations.

mod commits;
mod history;
mod maintenance;
mod metadata;
mod pins;
mod queries;
mod statistics;

use std::{sync::Arc, time::Duration};

use lantern_api::ApiError;
use lantern_log::TenantLog;
use lantern_scheduler::{Class, TaskSize, WorkContext, run_in_class};
use tokio_util::sync::DropGuard;

pub use self::statistics::TenantStatistics;
use crate::{
    Recovery, TailReservation,
    checkpointer::ReleaseKind,
    engine::Engine,
    error::{Result, verify_corruption},
};

/// Recovered records are checkpointed after one to two times this delay, which leaves the CPU and
/// the bucket to the first requests of all the tenants that were taken over together.
const RECOVERY_CHECKPOINT_DELAY: Duration = Duration::from_secs(2);

/// A tenant that this process serves. Dropping the last clone stops its background work.
///
/// Every future may be dropped at any time. A dropped write has an unknown outcome, and dropped
/// maintenance goes on.
#[derive(Clone)]
pub struct Tenant {
    engine: Arc<Engine>,
    _cancellation_guard: Arc<DropGuard>,
}

impl Tenant {
    /// Starts serving on `log`, which must end with the records of `recovery`. This reads nothing.
    pub fn start(log: TenantLog, recovery: Recovery) -> Result<Self, ApiError> {
        // A copy's reservation takes a position but no epoch, and its objects may be left.
        let is_new = log.get_epoch().0 <= 1 && log.get_checkpoint_position().0 == 0;
        let follows_release = recovery.follows_release;
        let (engine, guard) = recovery.finish(log)?;
        let has_records = engine.head.lock_state().get_record_count() > 0;
        engine.pins.start_expiry();
        engine.retention.start_expiry();
        engine.maintenance.start_merging();
        engine.sequencer.start_indexing();
        if follows_release {
            engine.checkpointer.start_optional_orphan_collection();
        } else if !is_new {
            engine.checkpointer.start_orphan_collection();
            engine.checkpointer.start_early_collection();
        }
        if has_records {
            let delay = RECOVERY_CHECKPOINT_DELAY
                .mul_f64(1.0 + engine.scope.get_runtime().random_fraction());
            let maintenance = engine.maintenance.clone();
            engine.scope.spawn_task(Class::Log, async move {
                tokio::time::sleep(delay).await;
                maintenance.start_checkpoint();
                Ok(())
            });
        }
        engine.sequencer.start_quota_copy_repair();
        let engine = Arc::new(engine);
        engine.start_copy_cleaning();
        engine.start_restore_cleaning();
        engine.maintenance.start_pending_compaction();
        Ok(Self { engine, _cancellation_guard: Arc::new(guard) })
    }

    pub fn get_log(&self) -> &TenantLog {
        &self.engine.log
    }

    /// Fails with `overloaded` if the tenant's tasks of `class` and `size` have a persistent backlog.
    pub fn admit_task(&self, class: Class, size: TaskSize) -> Result<()> {
        self.engine.scope.admit_task(class, size)
    }

    /// Counts one request of `class` against the tenant's rate quota, or fails with `overloaded`.
    pub fn charge_rate_quota(&self, class: Class) -> Result<(), ApiError> {
        self.engine.head.lock_state().charge_rate_quota(class, self.engine.scope.get_runtime())
    }

    /// Completes when [`Self::release`] has little left to transfer. It has no timeout.
    pub async fn prepare_release(&self) -> Result<()> {
        self.engine.maintenance.prepare_release().await
    }

    /// Like [`Self::prepare_release`], for a release that cannot be cancelled. It may delay commits.
    pub async fn prepare_release_with_throttling(&self) -> Result<()> {
        self.engine.maintenance.prepare_release_with_throttling().await
    }

    /// Like [`Self::prepare_release_with_throttling`], but does nothing if the memtable is small.
    pub async fn shorten_long_tail(&self) -> Result<()> {
        self.engine.maintenance.shorten_long_tail().await
    }

    /// Returns the bytes of the records that this node has appended, and that no checkpoint covers.
    pub fn get_uncovered_bytes(&self) -> u64 {
        self.engine.scope.get_tail_share().get_uncovered_bytes()
    }

    /// Returns whether [`Self::reserve_tail_space`] would return at once.
    pub fn has_tail_space(&self, body_bytes: usize) -> bool {
        self.engine.scope.get_tail_share().find_shortage(body_bytes as u64).is_none()
    }

    /// Waits until the tail has space for a commit, or fails with `overloaded`. The caller keeps the
    /// result until the commit has its record.
    pub async fn reserve_tail_space(&self, body_bytes: usize) -> Result<TailReservation> {
        if !self.has_tail_space(body_bytes) {
            self.engine.sequencer.wait_for_tail_space(body_bytes as u64).await?;
        }
        Ok(self.engine.scope.get_tail_share().reserve_bytes(body_bytes as u64, false))
    }

    /// Closes admission, checkpoints and gives the tenant up. This epoch is never served again,
    /// whatever the result.
    #[lantern_runtime::boxed_future]
    pub async fn release(&self) -> Result<()> {
        let engine = self.engine.clone();
        self.end_epoch(async move { engine.checkpointer.release(ReleaseKind::Handover).await })
            .await
    }

    /// Like [`Self::release`], for a tenant that gets no other owner, in a process that keeps running.
    #[lantern_runtime::boxed_future]
    pub async fn release_idle(&self) -> Result<()> {
        let engine = self.engine.clone();
        self.end_epoch(async move { engine.checkpointer.release(ReleaseKind::Idle).await }).await
    }

    /// Fails as a commit would if `memtable_bytes` awaited a checkpoint.
    pub fn check_backlog(&self, memtable_bytes: u64) -> Result<()> {
        self.engine.maintenance.check_backlog(memtable_bytes)
    }

    /// Abandons the log and cancels background work, without any request.
    pub fn stop(&self) {
        self.engine.stop();
    }

    /// Completes once the tenant is deposed, stopped, released or deleted.
    pub async fn wait_stopped(&self) {
        self.engine.log.wait_deposed().await;
    }

    /// Runs `operation` in a task of its own, so that it finishes even if the caller goes away.
    async fn run_task<T, F>(&self, operation: impl FnOnce(Arc<Engine>) -> F) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        let result = self.engine.scope.spawn_task(Class::Log, operation(self.engine.clone())).await;
        verify_corruption(&self.engine.log, result).await
    }

    /// Runs `operation` in a task that nothing cancels, and then stops the tenant. Its commits wait meanwhile,
    /// as in a takeover, so it has the class of one.
    async fn end_epoch<T: Send + 'static>(
        &self,
        operation: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let engine = self.engine.clone();
        let run = Box::pin(async move {
            let result = run_in_class(Class::Log, Box::pin(operation)).await;
            engine.stop();
            result
        });
        let context = WorkContext::new(Class::Log, self.engine.scope.get_tenant_key());
        self.engine.scope.get_context().cpu.spawn(context, TaskSize::Unbounded, run).await
    }
}
