//! The public handle of a tenant.

use std::{sync::Arc, time::Duration};

use lantern_api::{
    ApiError, CommitRequest, CommitResponse, CompactResponse, DeletedPin, PinRequest,
    PinnedSnapshot, Position, Query, QueryRequest, QueryResponse, RequestStatus, Schema,
    SnapshotList, TenantDescription, TenantGeneration, check_limit, limits::MAX_ID_BYTES,
};
use lantern_bucket::Priority;
use lantern_log::{LogError, TenantLog};
use lantern_scheduler::{Class, TaskSize, WorkContext};
use lantern_snapshot::PartKind;
use tokio_util::sync::DropGuard;

use crate::{
    Recovery, SequencedCommit, TenantError,
    engine::{Engine, Job},
    error::Result,
    policy::RunSize,
};

/// Recovered records are checkpointed after one to two times this delay, which leaves the CPU and
/// the bucket to the first requests of all the tenants that were taken over together.
const RECOVERY_CHECKPOINT_DELAY: Duration = Duration::from_secs(2);

/// A request that only gets at most this many rows takes about one time slice.
const MAX_POINT_READ_ROW_COUNT: usize = 100;

fn is_point_read(request: &QueryRequest) -> bool {
    let count_ids =
        |query: &Query| if let Query::Get(get) = query { Some(get.ids.len()) } else { None };
    let id_count: Option<usize> = request.queries.iter().map(count_ids).sum();
    id_count.is_some_and(|id_count| id_count <= MAX_POINT_READ_ROW_COUNT)
}

/// The size and activity of one tenant in this epoch.
#[derive(Clone, Debug, Default)]
pub struct TenantStatistics {
    /// Records that were recovered or got a position.
    pub record_count: u64,
    pub record_bytes: u64,
    pub query_count: u64,
    /// Bytes of log records that no checkpoint covers.
    pub memtable_bytes: u64,
    /// As of the last applied record.
    pub row_count: u64,
    /// Runs in the bucket.
    pub run_count: usize,
    pub run_bytes: u64,
    /// The share of `run_bytes` that request ids take.
    pub request_bytes: u64,
    /// An estimate of the share of `run_bytes` that a full compaction would reclaim.
    pub dead_bytes: u64,
    /// Whether a release would end a cursor.
    pub has_cursors: bool,
    pub has_pins: bool,
    /// Whether a release would end a cursor, or delay a merge, a collection or a pin's expiry.
    pub is_busy: bool,
    /// The corruption that keeps checkpoints from finishing. Commits are refused with it.
    pub failure: Option<ApiError>,
}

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
        let is_new = log.get_epoch().0 <= 1;
        let engine = recovery.finish(log)?;
        let has_records = engine.state.lock().record_count > 0;
        engine.start_expiry(&mut engine.state.lock());
        engine.start_settling();
        if !is_new {
            engine.start_orphan_collection();
        }
        if has_records {
            let delay =
                RECOVERY_CHECKPOINT_DELAY.mul_f64(1.0 + engine.get_runtime().random_fraction());
            let task_engine = engine.clone();
            engine.spawn_task(Class::Log, async move {
                tokio::time::sleep(delay).await;
                task_engine.start_checkpoint(&mut task_engine.state.lock());
                Ok(())
            });
        }
        let guard = engine.cancellation.clone().drop_guard();
        Ok(Self { engine, _cancellation_guard: Arc::new(guard) })
    }

    pub fn get_log(&self) -> &TenantLog {
        &self.engine.log
    }

    /// Runs a validated transaction, or replays the outcome of its request id. It has no timeout.
    pub async fn commit(&self, request: CommitRequest) -> Result<CommitResponse> {
        self.confirm_commit(self.sequence_commit(request).await?).await
    }

    /// The first half of [`Self::commit`], which takes nearly all of its CPU time.
    pub async fn sequence_commit(&self, request: CommitRequest) -> Result<SequencedCommit> {
        self.engine.sequence_commit(request).await
    }

    /// The second half of [`Self::commit`], which waits for the bucket.
    pub async fn confirm_commit(&self, commit: SequencedCommit) -> Result<CommitResponse> {
        self.engine.confirm_commit(commit).await
    }

    /// Returns the outcome of `request_id`, and aborts the id if it has none.
    pub async fn resolve(&self, request_id: &str) -> Result<RequestStatus> {
        self.engine.resolve(request_id).await
    }

    /// Returns the outcome of `request_id` without changing it.
    pub async fn get_request(&self, request_id: &str) -> Result<RequestStatus> {
        self.engine.get_request(request_id).await
    }

    /// Runs validated queries, within their `timeout_ms`.
    pub async fn query(&self, request: QueryRequest) -> Result<QueryResponse> {
        self.query_and_encode(request, Ok).await
    }

    /// Like [`Self::query`], but calls `encode` in the query's task. The deadline of the current
    /// [`WorkContext`], if it has one, is the end of `timeout_ms`.
    pub async fn query_and_encode<T: Send + 'static>(
        &self,
        request: QueryRequest,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T> {
        let size = if is_point_read(&request) { TaskSize::Short } else { TaskSize::Unbounded };
        self.admit_task(Class::Query, size)?;
        let (timeout, now) = (request.get_timeout(), self.engine.get_runtime().now());
        let remaining_time = WorkContext::get_current()
            .deadline
            .map_or(timeout, |deadline| deadline.saturating_sub(now));
        let needs_barrier = request.min_position.or(request.at_position).is_none();
        let barrier = needs_barrier.then(|| self.engine.log.take_barrier());
        let engine = self.engine.clone();
        let query = async move { encode(engine.query(&request, barrier).await?) };
        let task = self.engine.spawn_request_task(Class::Query, size, query);
        tokio::time::timeout(remaining_time, task)
            .await
            .map_err(|_| ApiError::query_timeout(timeout))?
    }

    /// Fails with `overloaded` if the tenant's tasks of `class` and `size` have a persistent backlog.
    pub fn admit_task(&self, class: Class, size: TaskSize) -> Result<()> {
        self.engine.admit_task(class, size)
    }

    /// Returns the bytes of log records that no checkpoint covers.
    pub fn get_memtable_bytes(&self) -> u64 {
        self.engine.state.lock().memtable.get_bytes()
    }

    /// Returns the tenant's present state. `owner` is the URL of this node.
    pub async fn describe(&self, owner: &str) -> Result<TenantDescription> {
        let view =
            self.run_task(|engine| async move { engine.read_linearizable_view().await }).await?;
        Ok(TenantDescription {
            name: self.engine.log.get_tenant().clone(),
            schema: view.snapshot.get_schema().get_declarations(),
            position: view.get_position(),
            epoch: self.engine.log.get_epoch(),
            owner: owner.to_owned(),
            row_count: view.snapshot.get_row_count(),
        })
    }

    /// Declares the fields of `additions` that are new, and returns a position that has them all.
    pub async fn update_schema(&self, additions: Schema) -> Result<Position> {
        self.update_schema_once(additions, u64::MAX).await
    }

    /// Like [`Self::update_schema`], but skips the fields dropped after `drop_generation`.
    pub async fn update_schema_once(
        &self,
        additions: Schema,
        drop_generation: u64,
    ) -> Result<Position> {
        self.run_task(
            |engine| async move { engine.update_schema(&additions, drop_generation).await },
        )
        .await
    }

    /// Removes the top-level field `name` from the schema and from every row.
    pub async fn drop_field(&self, name: &str) -> Result<Position> {
        self.drop_field_once(name, u64::MAX).await
    }

    /// Like [`Self::drop_field`], but changes nothing if `name` was dropped after `drop_generation`.
    pub async fn drop_field_once(&self, name: &str, drop_generation: u64) -> Result<Position> {
        check_limit("the length in bytes of the field name", name.len(), MAX_ID_BYTES)?;
        self.engine.drop_field(name, drop_generation).await
    }

    /// Returns the present generation, linearizably. This reads no run.
    pub async fn read_generation(&self) -> Result<TenantGeneration> {
        self.engine.read_generation().await
    }

    /// Writes every confirmed record to runs, and returns the checkpoint position.
    pub async fn checkpoint(&self) -> Result<Position> {
        let barrier = self.engine.log.take_barrier();
        let position =
            self.run_task(|engine| async move { engine.write_checkpoint().await }).await?;
        barrier.await?;
        Ok(position)
    }

    /// Merges every confirmed record into one run without dead data.
    pub async fn compact(&self) -> Result<CompactResponse> {
        let position = self.run_task(|engine| async move { engine.compact().await }).await?;
        Ok(CompactResponse { position, retained_by: self.engine.list_data_holders(position) })
    }

    /// Downloads the tenant's runs into the cache, and returns the position that they are of.
    pub async fn warm(&self) -> Result<Position> {
        self.run_task(|engine| async move {
            let view = engine.read_linearizable_view().await?;
            view.snapshot.warm(Priority::Warming).await?;
            Ok(view.get_position())
        })
        .await
    }

    /// Checkpoints and pins the present state, with the pin that has no id.
    pub async fn pin_snapshot(&self, request: PinRequest) -> Result<PinnedSnapshot> {
        self.run_task(|engine| async move { engine.create_pin(None, request.ttl_seconds).await })
            .await
    }

    /// Checkpoints and pins the present state. If the pin `id` exists, it is renewed instead.
    pub async fn create_pin(&self, id: String, request: PinRequest) -> Result<PinnedSnapshot> {
        self.run_task(
            |engine| async move { engine.create_pin(Some(id), request.ttl_seconds).await },
        )
        .await
    }

    /// Extends the lifetime of the pin `id`, which must exist.
    pub async fn renew_pin(&self, id: String, request: PinRequest) -> Result<PinnedSnapshot> {
        self.run_task(|engine| async move { engine.renew_pin(id, request.ttl_seconds).await }).await
    }

    /// Removes the pin `id`, if it exists.
    pub async fn delete_pin(&self, id: String) -> Result<DeletedPin> {
        self.run_task(|engine| async move {
            engine.remove_pins(|_, pin_id| pin_id == Some(&id)).await?;
            Ok(DeletedPin { id })
        })
        .await
    }

    pub async fn list_snapshots(&self) -> Result<SnapshotList> {
        self.engine.list_snapshots().await
    }

    /// Removes the pin without an id at `position`, if there is one.
    pub async fn unpin_snapshot(&self, position: Position) -> Result<Position> {
        self.run_task(|engine| async move {
            engine.remove_pins(|pin_position, id| pin_position == position && id.is_none()).await?;
            Ok(position)
        })
        .await
    }

    /// Closes admission, checkpoints and gives the tenant up. This epoch is never served again,
    /// whatever the result.
    pub async fn release(&self) -> Result<()> {
        let engine = self.engine.clone();
        let release = async move {
            let result = engine.release().await;
            engine.stop();
            result
        };
        let context = WorkContext::new(Class::Log, self.engine.tenant_key);
        self.engine.context.cpu.spawn(context, TaskSize::Unbounded, release).await
    }

    /// Writes the tombstone and returns the last position. The runs are deleted in the background.
    pub async fn delete(&self) -> Result<Position> {
        let engine = self.engine.clone();
        let delete = async move {
            let result = engine.log.delete().await;
            engine.stop();
            if let Err(LogError::Corruption { .. }) = result {
                // The manifest is damaged, so the next attempt deletes the tenant unopened.
                return Err(TenantError::NotOwner);
            }
            result?;
            engine.context.collect_deleted_tenant(engine.log.get_tenant(), engine.log.get_epoch());
            Ok(engine.log.get_last_position())
        };
        self.engine.get_runtime().spawn(delete).await
    }

    /// Starts a checkpoint in the background, unless one is running or there is nothing to write.
    pub fn request_checkpoint(&self) {
        let mut state = self.engine.state.lock();
        if state.memtable.get_bytes() > 0 {
            self.engine.start_checkpoint(&mut state);
        }
    }

    pub fn get_statistics(&self) -> TenantStatistics {
        let state = self.engine.state.lock();
        let mut statistics = TenantStatistics {
            record_count: state.record_count,
            record_bytes: state.record_bytes,
            query_count: state.query_count,
            memtable_bytes: state.memtable.get_bytes(),
            row_count: state.view.snapshot.get_row_count(),
            is_busy: !state.cursors.is_empty()
                || !state.pins.is_empty()
                || state.is_job_running[Job::OrphanCollection as usize],
            has_pins: !state.pins.is_empty(),
            has_cursors: !state.cursors.is_empty(),
            failure: state.failure.clone(),
            ..Default::default()
        };
        let snapshot = state.view.snapshot.clone();
        drop(state);
        // Queries load headers without replacing the view.
        let usage = snapshot.get_memory_usage();
        self.engine.state.lock().charge_indexes(usage);
        for part in
            snapshot.get_part_statistics().iter().filter(|part| part.kind == PartKind::Stored)
        {
            statistics.is_busy |= part.is_reserved;
            statistics.run_count += 1;
            statistics.run_bytes += part.summary.byte_count;
            statistics.request_bytes += part.summary.request_bytes;
            statistics.dead_bytes += RunSize::estimate(part, 0).dead_bytes;
        }
        statistics
    }

    /// Frees the decoded run headers, which later reads load again through the cache.
    pub fn release_headers(&self) {
        let snapshot = self.engine.get_view().snapshot;
        snapshot.release_headers();
        self.engine.state.lock().charge_indexes(snapshot.get_memory_usage());
    }

    /// Returns the keys of the objects that the manifest, a pin or a reader of this tenant holds.
    pub fn list_object_keys(&self) -> Vec<String> {
        self.engine.objects.list_keys()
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
        let result = self.engine.spawn_task(Class::Log, operation(self.engine.clone())).await;
        self.engine.verify_corruption(result).await
    }
}
