//! Restores a tenant's state before its log is open.
//!
//! Opening a log waits for the old owner's read lease and for a manifest write. Meanwhile the
//! recovered records are applied, so the first query finds that done.
//! Nothing here writes or answers, so losing the open only wastes the work.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use lantern_api::{ApiError, Epoch, Position, QueryRequest, TenantName};
use lantern_log::{DeferredRecords, TenantLog};
use lantern_query::{DEFAULT_MEMORY_LIMIT, QueryContext, execute_request, get_cursor_position};
use lantern_run::PartData;
use lantern_runtime::{AbortOnDrop, Task};
use lantern_scheduler::{Class, CpuScheduler, TaskSize, WorkContext, yield_if_due};
use lantern_snapshot::Snapshot;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    TenantContext,
    checkpoint::{Checkpoint, Pin},
    checkpoint_state::{CheckpointState, StateTrailer},
    engine::{Engine, RestoredState},
    error::Result,
    field_changes::FieldChanges,
    head::HeadState,
    objects::ObjectRegistry,
    record::report_undecodable_record,
    view::View,
};

const MEMORY_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Damaged tenants never free their memtables, so a replay waits only while others are admitted at
/// least this often.
const MEMORY_PROGRESS_TIMEOUT: Duration = Duration::from_secs(5);

impl TenantContext {
    /// Waits until checkpoints have freed memory for recovered records. The caller then adds its
    /// records to a head without an await, so that the next replay sees them.
    pub async fn wait_for_replay_memory(&self) {
        let (runtime, counter) = (&self.store.runtime, &self.admitted_replay_count);
        let (mut admitted_count, mut progress_time) = (counter.load(Relaxed), runtime.now());
        while self.ledger.get_memtable_budget().is_overcommitted() {
            let count = counter.load(Relaxed);
            if count != admitted_count {
                (admitted_count, progress_time) = (count, runtime.now());
            } else if runtime.now() >= progress_time + MEMORY_PROGRESS_TIMEOUT {
                return;
            }
            tokio::time::sleep(MEMORY_POLL_INTERVAL).await;
        }
        counter.fetch_add(1, Relaxed);
    }
}

/// A tenant that waits for its log. Dropping it cancels the replay.
pub struct Recovery {
    restored: RestoredState,
    /// Yields the view after the recovered records, if there are any.
    replay: Option<AbortOnDrop<Result<View>>>,
    /// The guard wakes the commits that wait for these records.
    deferred: Option<(DeferredRecords, DropGuard)>,
    pub(crate) follows_release: bool,
}

impl Recovery {
    /// Restores a tenant from its checkpoint and the confirmed `records` after it. This decodes
    /// only the request id of each record, and applies the records in a background task.
    pub fn start(
        context: &TenantContext,
        incarnation: Epoch,
        checkpoint_position: Position,
        checkpoint_state: Bytes,
        records: Vec<(Position, Bytes)>,
    ) -> Result<Self, ApiError> {
        let restored = RestoredState::new(
            context,
            incarnation,
            checkpoint_position,
            checkpoint_state,
            &records,
        )?;
        let (cpu, view) = (context.cpu.clone(), restored.checkpoint.get_view().clone());
        let has_records = !records.is_empty();
        let replay = replay_records(cpu, view, records);
        let replay = has_records
            .then(|| spawn_recovery_task(&context.cpu, Class::Log, replay).abort_on_drop());
        Ok(Self { restored, replay, deferred: None, follows_release: false })
    }

    /// Records whether the previous epoch has ended with a release, and not with a failure.
    pub fn with_previous_release(self, follows_release: bool) -> Self {
        Self { follows_release, ..self }
    }

    /// Adds the records, if any, that the log is still downloading. [`Self::start`] then had none.
    pub fn defer_records(mut self, records: Option<DeferredRecords>) -> Result<Self, ApiError> {
        if let Some(records) = records {
            let download_end = CancellationToken::new();
            self.restored.head.defer_records(&records.summaries, download_end.clone())?;
            self.deferred = Some((records, download_end.drop_guard()));
        }
        Ok(self)
    }

    /// Runs `request` on the checkpoint until the returned task is dropped, and discards the
    /// result. The same request then finds its blocks in the cache, or joins their downloads.
    pub fn prefetch_query(&self, tenant: TenantName, request: QueryRequest) -> AbortOnDrop<()> {
        let snapshot = self.restored.checkpoint.get_view().snapshot.clone();
        let router = self.restored.context.shard_router.get();
        let is_sharded = router.is_some_and(|router| router.is_sharded(&tenant));
        let prefetch = async move {
            let is_at_head = !request.has_fixed_position()
                && matches!(get_cursor_position(&tenant, &request), Ok(None));
            if is_at_head && !is_sharded && !snapshot.get_store().cache.has_download_backlog() {
                let context = QueryContext {
                    tenant: &tenant,
                    memory_limit: DEFAULT_MEMORY_LIMIT,
                    shards: &[],
                };
                let _ = execute_request(&snapshot, &request, &context).await;
            }
        };
        spawn_recovery_task(&self.restored.context.cpu, Class::Query, prefetch).abort_on_drop()
    }

    /// Returns the engine on the open `log`, whose readers wait for the replay.
    pub(crate) fn finish(self, log: TenantLog) -> Result<(Engine, DropGuard), ApiError> {
        let (engine, guard) = Engine::new(log, self.restored)?;
        if let Some(replay) = self.replay {
            engine.replica.adopt_replay(replay);
        }
        if let Some((deferred, download_guard)) = self.deferred {
            let (head, log, view) =
                (engine.head.clone(), engine.log.clone(), engine.replica.get_view());
            let context = engine.scope.get_context().clone();
            let tail_download = context.tail_downloads.subscribe();
            let replay = engine.scope.spawn_task(Class::Log, async move {
                let insert_records = async {
                    let records = deferred.wait_for_download(&log).await?;
                    drop(tail_download);
                    context.wait_for_replay_memory().await;
                    head.lock_state().insert_deferred_records(&records)?;
                    Result::<_>::Ok(records)
                };
                let records = insert_records.await.inspect_err(|error| {
                    tracing::warn!(tenant = %log.get_tenant(), %error, "cannot read the tail");
                    log.abandon();
                })?;
                drop(download_guard);
                replay_records(context.cpu, view, records).await
            });
            engine.replica.adopt_replay(replay.abort_on_drop());
        }
        Ok((engine, guard))
    }
}

async fn replay_records(
    cpu: CpuScheduler,
    view: View,
    records: Vec<(Position, Bytes)>,
) -> Result<View> {
    // Commits use a provisional view meanwhile, and their reads must not queue behind the key tables.
    // A checkpoint or a commit that does wait for the replay donates its class through the view lock.
    let context = WorkContext::new(Class::Query, WorkContext::get_current().tenant);
    let view = context.attach_to(view.apply_records(&records)).await?;
    start_row_analysis(&cpu, &view.snapshot).await?;
    Ok(view)
}

/// Runs `future` for the tenant of the current [`WorkContext`], which has no engine yet.
fn spawn_recovery_task<F>(cpu: &CpuScheduler, class: Class, future: F) -> Task<F::Output>
where
    F: Future<Output: Send + 'static> + Send + 'static,
{
    cpu.spawn(
        WorkContext::new(class, WorkContext::get_current().tenant),
        TaskSize::Unbounded,
        future,
    )
}

/// Tokenizes the replayed rows in one task for each part. The first search would do that on a
/// single thread, and the checkpoint after the recovery needs the terms in any case.
async fn start_row_analysis(cpu: &CpuScheduler, snapshot: &Snapshot) -> Result<()> {
    for part in snapshot.load_parts().await? {
        let PartData::Memory(rows) = part.get_data().clone() else { continue };
        let (schema, dead_rows) = (snapshot.get_schema().clone(), part.get_dead_rows().clone());
        spawn_recovery_task(cpu, Class::Checkpoint, async move {
            for ordinal in dead_rows.zeroes() {
                for field in schema.text.values() {
                    // The row keeps the result, and its next reader reports an error.
                    let _ = rows.get_rows()[ordinal].get_analyzed_text(&schema, field.id);
                }
                yield_if_due().await;
            }
        });
    }
    Ok(())
}

impl RestoredState {
    fn new(
        context: &TenantContext,
        incarnation: Epoch,
        checkpoint_position: Position,
        checkpoint_state: Bytes,
        records: &[(Position, Bytes)],
    ) -> Result<Self, ApiError> {
        let mut stored = CheckpointState::decode(&checkpoint_state)?;
        context.observe_state(&stored.snapshot);
        if incarnation.0 > 1 && stored.last_write_position == Position::default() {
            // This is the initial state of a recreated tenant, whose deletion was a write.
            stored.last_write_position = checkpoint_position;
        }
        let inherited_deadline_ms =
            stored.get_inherited_deadline_ms().filter(|_| incarnation.0 > 1);
        let objects = ObjectRegistry::new(context.deletion_queue.clone());
        let mut view = View::open(&context.store, &objects, checkpoint_position, &stored.snapshot)?;
        view.last_write_position = stored.last_write_position;
        view.commit_count = stored.counts.commit_count;
        // The runs of the checkpoint are newer than those of a pin or a root at its position.
        view.revision = 1;
        let mut pins = BTreeMap::new();
        for (position, holders, encoded_snapshot) in stored.pins {
            let view = View::open(&context.store, &objects, position, &encoded_snapshot)?;
            pins.insert(position, Pin { holders, encoded_snapshot, view });
        }
        let checkpoint = Checkpoint::new(context, &objects, view.clone(), stored.snapshot, &pins);
        let field_changes = (stored.trailer.as_mut())
            .and_then(|trailer| trailer.field_changes.take())
            .unwrap_or_else(|| FieldChanges::start_after(view.snapshot.get_schema()));
        let mut head = HeadState::new(&context.ledger, &view, stored.vector_history, field_changes);
        let epoch_counts = stored.trailer.as_mut().and_then(|trailer| trailer.query_counts.take());
        *head.get_query_counts() =
            crate::query_counts::QueryCounts::new(stored.counts.query_count, epoch_counts);
        for (position, record) in records {
            (head.advance_head(record.clone(), None))
                .map_err(|cause| report_undecodable_record(*position, record, cause))?;
        }
        Ok(Self {
            context: context.clone(),
            objects,
            checkpoint,
            pins,
            head,
            history: stored.history,
            trailer: StateTrailer { inherited_deadline_ms, ..stored.trailer.unwrap_or_default() },
        })
    }
}
