//! The operations of a [`Tenant`] that read, restore, keep or erase its history.

use std::time::Duration;

use futures::future::BoxFuture;
use lantern_api::{
    CompactResponse, CopyRequest, ErrorCode, HistoryRange, Position, RestoreRequest,
    TenantDescription, TenantName,
};
use lantern_log::LogError;
use lantern_scheduler::{Class, TaskSize};

use super::Tenant;
use crate::{
    ErasureScope, PreparedRestore, RestorePlan, TenantError,
    engine::Engine,
    error::{Result, verify_corruption},
    history_reader::HistoryReader,
    tombstone::{encode_final_state, report_required_purge},
};

impl Tenant {
    /// Returns the outcome of the request id, or else stores the state to restore. It changes no data.
    /// A new request is refused if the tenant was restored after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn prepare_restore(
        &self,
        request: RestoreRequest,
        drop_generation: u64,
    ) -> Result<RestorePlan<PreparedRestore>> {
        let plan = Box::pin(self.engine.prepare_restore(request, drop_generation)).await;
        match verify_corruption(&self.engine.log, plan).await? {
            RestorePlan::Pending(mut restore) => {
                self.run_task(|engine| async move {
                    engine.store_restore_source(&mut restore).await?;
                    Ok(RestorePlan::Pending(restore))
                })
                .await
            }
            replayed => Ok(replayed),
        }
    }

    /// Like [`Self::release`], but with the state of `restore` at the next position. The inner
    /// result is that of the restore, and the outer one that of the release.
    #[lantern_runtime::boxed_future]
    pub async fn release_restored(&self, restore: PreparedRestore) -> Result<Result<Position>> {
        let engine = self.engine.clone();
        self.end_epoch(async move { engine.release_restored(restore).await }).await
    }

    /// Call before a deletion with `scope`. It publishes what the tombstone must not drop, and cleans
    /// a new copy or a restore whose runs the tombstone would keep. The tenant stays available meanwhile.
    #[lantern_runtime::boxed_future]
    pub async fn prepare_deletion(&self, scope: ErasureScope) -> Result<()> {
        let has_retention = self.engine.head.lock_state().get_schema().get_retention_ms() > 0;
        self.run_task(|engine| async move {
            match scope {
                ErasureScope::Expired if has_retention => {
                    engine.clean_copy().await.map_err(explain_failed_deletion)?;
                    engine.clean_restores().await?;
                    engine.maintenance.shorten_long_tail().await.map_err(explain_failed_deletion)
                }
                ErasureScope::Tenant => engine.checkpointer.separate_inherited_history().await,
                ErasureScope::Expired | ErasureScope::Name => Ok(()),
            }
        })
        .await
    }

    /// Writes the tombstone and returns the last position. Unless the tenant has a retention, its
    /// runs are deleted in the background.
    pub async fn delete(&self) -> Result<Position> {
        self.delete_with_scope(ErasureScope::Expired).await
    }

    /// Like [`Self::delete`], but it also erases the histories in `scope`.
    #[lantern_runtime::boxed_future]
    pub async fn delete_with_scope(&self, scope: ErasureScope) -> Result<Position> {
        let engine = self.engine.clone();
        self.end_epoch(async move { write_tombstone(&engine, scope).await }).await
    }

    /// Deletes, in the background, the tenant's objects that its manifest does not need. The caller
    /// has a reminder or has seen such an object, so the work of earlier epochs starts at once.
    pub fn start_orphan_collection(&self) {
        self.engine.checkpointer.start_overdue_work();
        self.engine.checkpointer.start_orphan_collection();
    }

    /// Separates the histories of the name's earlier tenants, and removes what has expired from them.
    pub async fn shorten_predecessors(&self) -> Result<()> {
        self.run_task(|engine| async move {
            engine.checkpointer.update_predecessors().await?;
            engine.checkpointer.separate_inherited_history().await
        })
        .await
    }

    /// Returns a lower bound of the time since this incarnation was created.
    pub fn get_age(&self) -> std::time::Duration {
        self.engine.checkpointer.get_age()
    }

    /// Compacts the tenant, and erases its pins and the histories in `scope`. A copy of an earlier
    /// request, as `drop_generation` tells, leaves those that are newer than the first.
    #[lantern_runtime::boxed_future]
    pub async fn purge(
        &self,
        scope: ErasureScope,
        drop_generation: u64,
    ) -> Result<CompactResponse> {
        let position = self
            .engine
            .run_change(|engine| async move {
                engine.clean_copy().await?;
                if scope != ErasureScope::Name {
                    engine.checkpointer.separate_inherited_history().await?;
                }
                let _purge_guard = engine.retention.lock_purge().await;
                let _pin_guard = engine.pins.block_creations().await;
                let purge_position = engine.sequencer.sequence_purge(drop_generation).await?;
                let position = engine.maintenance.compact().await?;
                engine.checkpointer.purge_before(purge_position, scope).await?;
                Ok(position)
            })
            .await?;
        Ok(CompactResponse { position, retained_by: self.engine.list_data_holders(position) })
    }

    /// Answers a copy whose target is this tenant, which only a repeated request may find.
    pub async fn replay_copy(&self, source: &TenantName, request: CopyRequest) -> Result<Position> {
        verify_corruption(&self.engine.log, self.engine.replay_copy(source, &request.into()).await)
            .await
    }

    pub async fn read_history_range(&self) -> Result<HistoryRange> {
        let retention = self.engine.retention.clone();
        self.run_read(async move { retention.read_range().await }).await
    }

    /// Like [`Self::describe`], at a position that is pinned or within the retention.
    #[lantern_runtime::boxed_future]
    pub async fn describe_at(&self, position: Position, owner: &str) -> Result<TenantDescription> {
        self.charge_rate_quota(Class::Query)?;
        let reads = self.engine.reads.clone();
        let view = self.run_read(async move { reads.read_past_view(position).await }).await?;
        Ok(self.describe_view(&view, owner))
    }

    /// If `position` is the confirmed position, waits until the next record is confirmed, the tenant is
    /// deposed or `timeout` has passed.
    pub async fn wait_for_record_after(&self, position: Position, timeout: Duration) {
        let Engine { log, head, .. } = &*self.engine;
        if !timeout.is_zero() && log.get_confirmed_position() == position {
            let wait_for_record = async {
                head.wait_for_append(position).await;
                log.wait_confirmed(position.next()).await
            };
            tokio::select! {
                biased;
                () = log.wait_deposed() => {}
                _ = tokio::time::timeout(timeout, wait_for_record) => {}
            }
        }
    }

    /// Runs `read` like a linearizable query, on a history that may lack the records up to `after`.
    pub async fn read_history<T: Send + 'static>(
        &self,
        after: Position,
        read: impl for<'a> FnOnce(HistoryReader<'a>) -> BoxFuture<'a, Result<T>> + Send + 'static,
    ) -> Result<T> {
        let retention = self.engine.retention.clone();
        self.run_read(async move {
            let read = async { read(HistoryReader::open(&retention, after).await?).await };
            retention.detect_expiry(read).await
        })
        .await
    }

    /// Runs `read` like a query. Its result, an error included, waits for a barrier.
    async fn run_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        self.admit_task(Class::Query, TaskSize::Unbounded)?;
        let barrier = self.engine.log.take_barrier();
        let result =
            self.engine.scope.spawn_request_task(Class::Query, TaskSize::Unbounded, read).await;
        barrier.await?;
        verify_corruption(&self.engine.log, result).await
    }
}

fn explain_failed_deletion(error: TenantError) -> TenantError {
    match error {
        TenantError::Api(error) if error.code == ErrorCode::Corruption => {
            report_required_purge(&error.message).into()
        }
        error => error,
    }
}

async fn write_tombstone(engine: &Engine, scope: ErasureScope) -> Result<Position> {
    let (position, context) = (engine.log.close_admission(), engine.scope.get_context());
    let (tenant, epoch) = (engine.log.get_tenant(), engine.log.get_epoch());
    let schema = engine.head.lock_state().get_schema().clone();
    let checkpoint = match scope != ErasureScope::Expired || schema.get_retention_ms() == 0 {
        true => None,
        false => {
            let result =
                verify_corruption(&engine.log, engine.checkpointer.close_log().await).await;
            Some(result.map_err(explain_failed_deletion)?)
        }
    };
    let (_checkpoint, state) = checkpoint.unzip();
    let state = match state {
        None if scope == ErasureScope::Name => {
            encode_final_state(&schema, Vec::new(), context.get_write_version())
        }
        None => encode_final_state(
            &schema,
            engine.checkpointer.list_unexpired_predecessors(),
            context.get_write_version(),
        ),
        Some(mut state) => {
            state.pins.clear();
            state.add_final_root(&engine.scope).await?;
            if let Some(history) = &mut state.history {
                history.schedule_erasure(&engine.scope).await?;
            }
            state.encode()
        }
    };
    let result = engine.log.delete_with_state(state.clone()).await;
    let incarnation = engine.log.get_incarnation();
    let result =
        result.inspect(|()| context.collect_deleted_tenant(tenant, epoch, incarnation, state));
    match result {
        // The manifest is damaged, so the next attempt deletes the tenant unopened.
        Err(LogError::Corruption { .. }) => Err(TenantError::NotOwner),
        result => Ok(result.map(|()| position)?),
    }
}
