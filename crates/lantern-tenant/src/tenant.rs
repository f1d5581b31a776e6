//! The public handle of a tenant.

mod history;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{
    ApiError, CommitRequest, CommitResponse, CompactResponse, CopyRequest, DeletedPin,
    GenerationLookup, PinRequest, PinnedSnapshot, Position, QueryRequest, QueryResponse,
    RequestStatus, Schema, SettingsUpdate, SnapshotList, TenantDescription, TenantGeneration,
    TenantIncarnation, TenantSettings, TenantUsage, check_limit, limits::MAX_ID_BYTES,
};
use lantern_bucket::Priority;
use lantern_log::TenantLog;
use lantern_scheduler::{Class, TaskSize, WorkContext};
use lantern_snapshot::PartKind;
use tokio_util::sync::DropGuard;

use crate::{
    Feed, ReadPosition, Recovery, SequencedCommit,
    checkpointer::ReleaseKind,
    engine::Engine,
    error::{Result, verify_corruption},
    pins::PinCall,
    policy::RunSize,
    query_profiler::QueryProfiler,
    replica::classify_query,
};

/// Recovered records are checkpointed after one to two times this delay, which leaves the CPU and
/// the bucket to the first requests of all the tenants that were taken over together.
const RECOVERY_CHECKPOINT_DELAY: Duration = Duration::from_secs(2);

/// This many commits await their segment when they keep one core busy.
const UNCONFIRMED_COMMITS_PER_CORE: u64 = 128;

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
    /// Whether a release would end the view on which the pages of a search are ranked.
    pub has_search_pages: bool,
    pub has_pins: bool,
    /// Whether a release would end a cursor, or delay a merge, a collection or a pin's expiry.
    pub is_busy: bool,
    /// Whether a release would discard the work of a merge, a compaction or an index build.
    pub is_rewriting: bool,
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
        engine.maintenance.start_pending_compaction();
        Ok(Self { engine, _cancellation_guard: Arc::new(guard) })
    }

    pub fn get_log(&self) -> &TenantLog {
        &self.engine.log
    }

    /// Runs a validated transaction, or replays the outcome of its request id. It has no timeout.
    pub async fn commit(&self, request: CommitRequest) -> Result<CommitResponse> {
        let body = match request.load_ticket {
            Some(_) => serde_json::to_vec(&request).expect("a request has only string keys"),
            None => Vec::new(),
        };
        self.confirm_commit(self.sequence_commit(request, u64::MAX, &body).await?).await
    }

    /// The first half of [`Self::commit`], which takes nearly all of its CPU time. A new request is
    /// refused if a field was dropped after `drop_generation`. `body` is the JSON of `request`, which
    /// is held for a confirmation if its `load_ticket` is refused.
    pub async fn sequence_commit(
        &self,
        request: CommitRequest,
        drop_generation: u64,
        body: &[u8],
    ) -> Result<SequencedCommit> {
        self.engine.sequencer.sequence_commit(request, drop_generation, body).await
    }

    /// Like [`Self::sequence_commit`], for the unparsed `body` of a small commit that reads nothing. It
    /// also charges the rate quota. It returns `None`, and has had no effect, for any other body
    /// and whenever the commit would wait.
    pub fn sequence_blind_write(
        &self,
        body: &[u8],
        drop_generation: u64,
    ) -> Option<Result<SequencedCommit>> {
        self.engine.sequencer.sequence_blind_write(body, drop_generation)
    }

    /// The second half of [`Self::commit`], which waits for the bucket.
    pub async fn confirm_commit(&self, commit: SequencedCommit) -> Result<CommitResponse> {
        self.engine.sequencer.confirm_commit(commit).await
    }

    /// Records that the request id of `copy`, whose source is this tenant, is decided in its target.
    #[lantern_runtime::boxed_future]
    pub async fn record_copy(&self, copy: &CopyRequest) -> Result<Position> {
        self.engine.sequencer.record_copy(copy).await
    }

    /// Returns the outcome of `request_id`, and aborts the id if it has none.
    #[lantern_runtime::boxed_future]
    pub async fn resolve(&self, request_id: &str) -> Result<RequestStatus> {
        self.engine.sequencer.resolve(request_id).await
    }

    /// Returns the outcome of `request_id` without changing it.
    pub async fn get_request(&self, request_id: &str) -> Result<RequestStatus> {
        self.engine.sequencer.get_request(request_id).await
    }

    /// Runs validated queries, within their `timeout_ms`. With `allow_stale`, the caller has to prove
    /// that this node still owns the tenant, or mark the result as stale.
    pub async fn query(&self, request: QueryRequest) -> Result<QueryResponse> {
        let response = self.query_and_encode(request, |response| Ok(response.parse_fields()?));
        response.await.inspect(|_| self.record_answered_query())
    }

    /// Like [`Self::query`], but calls `encode` in the query's task. The deadline of the current
    /// [`WorkContext`], if it has one, is the end of `timeout_ms`.
    pub async fn query_and_encode<T: Send + 'static>(
        &self,
        request: QueryRequest,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T> {
        self.run_query(request, None, encode).await
    }

    /// Holds the snapshot that `request` would read for its `timeout_ms`, and describes it.
    #[lantern_runtime::boxed_future]
    pub async fn hold_snapshot(&self, request: QueryRequest) -> Result<Bytes> {
        // An id of the sender's choice could name two snapshots, if its request arrived twice.
        let id = self.engine.scope.get_runtime().random_u128();
        self.run_query(request, Some(id), |_| Ok(())).await?;
        Ok(self.engine.reads.held_snapshots.find_snapshot(id)?.get_description())
    }

    /// Runs the phase in `body` on the held snapshot `id`. That was current when it was taken, so
    /// this needs no proof of ownership.
    #[lantern_runtime::boxed_future]
    pub async fn search_snapshot(&self, id: u128, body: Bytes) -> Result<Bytes> {
        let (snapshot, log) =
            (self.engine.reads.held_snapshots.find_snapshot(id)?, self.engine.log.clone());
        let search = async move {
            let result = snapshot.answer_phase(&body).await.map_err(Into::into);
            crate::error::verify_corruption(&log, result).await
        };
        self.engine.scope.spawn_request_task(Class::Query, TaskSize::Unbounded, search).await
    }

    pub fn release_snapshot(&self, id: u128) {
        self.engine.reads.held_snapshots.release_snapshot(id);
    }

    async fn run_query<T: Send + 'static>(
        &self,
        request: QueryRequest,
        hold_id: Option<u128>,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T> {
        self.engine.maintenance.request_indexes(&request);
        let size = classify_query(&request);
        self.admit_task(Class::Query, size)?;
        let (timeout, now) = (request.get_timeout(), self.engine.scope.get_runtime().now());
        let remaining_time = WorkContext::get_current()
            .deadline
            .map_or(timeout, |deadline| deadline.saturating_sub(now));
        let needs_barrier =
            request.min_position.or(request.at_position).is_none() && !request.allow_stale;
        let barrier = needs_barrier.then(|| self.engine.log.take_barrier());
        let profiler = QueryProfiler::new(&self.engine.scope, &request);
        let query =
            profiler.profile_query(self.engine.reads.start_query(request, barrier, hold_id));
        let query = async move { encode(query.await?) };
        let task = self.engine.scope.spawn_request_task(Class::Query, size, query);
        let result = tokio::time::timeout(remaining_time, task).await;
        result.map_err(|_| ApiError::query_timeout(timeout))?
    }

    /// Returns the position with which a reader may execute `request`, and the proof of ownership
    /// that must complete before its answer is used. `None` means that only the owner can execute it.
    pub fn delegate_query(
        &self,
        request: &QueryRequest,
    ) -> Option<(ReadPosition, impl Future<Output = Result<()>> + use<>)> {
        self.engine.maintenance.request_indexes(request);
        self.engine.reads.delegate_query(request)
    }

    /// Adds a query to the tenant's usage. [`Self::query_and_encode`] leaves that to its caller.
    pub fn record_answered_query(&self) {
        self.engine.head.lock_state().add_answered_queries(1);
    }

    /// Starts to collect the updates for one reader.
    pub fn open_feed(&self) -> Feed {
        Feed::new(self.engine.clone())
    }

    /// Returns the number of the tenant's queries, checkpoints and merges that have work left here.
    /// Its commits count as one for each core that they use.
    pub fn count_running_tasks(&self) -> usize {
        let Engine { log, reads, maintenance, .. } = &*self.engine;
        let commit_count = log.get_last_position().0.saturating_sub(log.get_confirmed_position().0);
        reads.count_running_queries()
            + maintenance.count_builds()
            + commit_count.div_ceil(UNCONFIRMED_COMMITS_PER_CORE) as usize
    }

    /// Fails with `overloaded` if the tenant's tasks of `class` and `size` have a persistent backlog.
    pub fn admit_task(&self, class: Class, size: TaskSize) -> Result<()> {
        self.engine.scope.admit_task(class, size)
    }

    /// Returns the bytes of log records that no checkpoint covers.
    pub fn get_memtable_bytes(&self) -> u64 {
        self.engine.head.lock_state().get_memtable_bytes()
    }

    /// Returns the tenant's present state. `owner` is the URL of this node.
    pub async fn describe(&self, owner: &str) -> Result<TenantDescription> {
        let view = self
            .run_task(|engine| async move { engine.reads.read_linearizable_view().await })
            .await?;
        Ok(self.describe_view(&view, owner))
    }

    /// Like [`Self::describe`], for the request that has created the tenant. Every state of this epoch
    /// has been the present one during that request, so it needs no barrier.
    pub fn describe_created(&self, owner: &str) -> TenantDescription {
        self.describe_view(&self.engine.replica.get_view(), owner)
    }

    fn describe_view(&self, view: &crate::view::View, owner: &str) -> TenantDescription {
        TenantDescription {
            name: self.engine.log.get_tenant().clone(),
            schema: view.snapshot.get_schema().get_declarations(),
            position: view.get_position(),
            epoch: self.engine.log.get_epoch(),
            owner: owner.to_owned(),
            row_count: view.snapshot.get_row_count(),
            indexing: self.engine.sequencer.describe_indexing(&view.snapshot),
        }
    }

    /// Declares the fields of `additions`, and returns a position at which each is active or pending.
    pub async fn update_schema(&self, additions: Schema) -> Result<Position> {
        self.update_schema_once(additions, u64::MAX).await
    }

    /// Like [`Self::update_schema`], but skips the fields dropped after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn update_schema_once(
        &self,
        additions: Schema,
        drop_generation: u64,
    ) -> Result<Position> {
        self.engine
            .run_change(|engine| async move {
                engine.sequencer.update_schema(&additions, drop_generation).await
            })
            .await
    }

    /// Removes the top-level field `name` from the schema and from every row.
    pub async fn drop_field(&self, name: &str) -> Result<Position> {
        self.drop_field_once(name, u64::MAX).await
    }

    /// Like [`Self::drop_field`], but changes nothing if `name` was dropped after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn drop_field_once(&self, name: &str, drop_generation: u64) -> Result<Position> {
        check_limit("the length in bytes of the field name", name.len(), MAX_ID_BYTES)?;
        self.engine.sequencer.drop_field(name, drop_generation).await
    }

    /// Returns the present settings, linearizably. The history of their retention has started.
    pub async fn read_settings(&self) -> Result<TenantSettings> {
        let settings = self.engine.sequencer.update_settings(SettingsUpdate::default(), 0).await?;
        if settings.retention_seconds > 0 && self.engine.checkpointer.get_history().is_none() {
            self.checkpoint().await?;
        }
        Ok(settings)
    }

    /// Applies `update`, except to the settings that were changed after `drop_generation`.
    #[lantern_runtime::boxed_future]
    pub async fn update_settings(
        &self,
        update: SettingsUpdate,
        drop_generation: u64,
    ) -> Result<TenantSettings> {
        self.engine
            .run_change(|engine| async move {
                if let Some(seconds) = update.retention_seconds {
                    let seconds =
                        seconds.unwrap_or(engine.scope.get_options().default_retention.as_secs());
                    if seconds < engine.head.lock_state().get_schema().get_retention_ms() / 1000 {
                        engine.checkpointer.separate_inherited_history().await?;
                    }
                }
                let _expiry_guard = scopeguard::guard((), |()| engine.retention.start_expiry());
                let settings = engine.sequencer.update_settings(update, drop_generation).await?;
                if update.retention_seconds.is_some()
                    && !engine.retention.has_retention(settings.retention_seconds)
                {
                    // A history starts, ends and changes its retention with a checkpoint. If that
                    // fails, the expiry task repeats it.
                    engine.maintenance.write_checkpoint().await?;
                }
                Ok(settings)
            })
            .await
    }

    #[lantern_runtime::boxed_future]
    pub async fn read_usage(&self) -> Result<TenantUsage> {
        self.engine.read_usage().await
    }

    /// Counts one request of `class` against the tenant's rate quota, or fails with `overloaded`.
    pub fn charge_rate_quota(&self, class: Class) -> Result<(), ApiError> {
        self.engine.head.lock_state().charge_rate_quota(class, self.engine.scope.get_runtime())
    }

    /// Returns the incarnation, and the vector fields under which the next commit is evaluated.
    pub async fn describe_incarnation(&self) -> Result<TenantIncarnation> {
        let (position, schema) = {
            let state = self.engine.head.lock_state();
            (state.get_schema_position(), state.get_schema().clone())
        };
        // A successor could give the generation of an unconfirmed schema to another one.
        self.engine.log.wait_confirmed(position).await?;
        Ok(TenantIncarnation {
            incarnation: self.engine.log.get_incarnation(),
            vector_fields: schema.vectors.keys().cloned().collect(),
            vector_fields_generation: schema.get_drop_generation(),
            load_ticket: Some(self.engine.sequencer.issue_load_ticket()),
        })
    }

    /// Returns the present generation, linearizably. This reads no run.
    pub async fn read_generation(&self) -> Result<GenerationLookup> {
        let TenantGeneration { incarnation, drop_generation } =
            self.engine.sequencer.read_generation().await?;
        let time_ms = Some(self.engine.pins.get_new_id_time_ms());
        Ok(GenerationLookup { incarnation, drop_generation, time_ms })
    }

    /// Writes every confirmed record to runs, and returns the checkpoint position.
    #[lantern_runtime::boxed_future]
    pub async fn checkpoint(&self) -> Result<Position> {
        let barrier = self.engine.log.take_barrier();
        let position = self
            .run_task(|engine| async move { engine.maintenance.write_checkpoint().await })
            .await?;
        barrier.await?;
        Ok(position)
    }

    /// Merges every confirmed record into one run without dead data.
    #[lantern_runtime::boxed_future]
    pub async fn compact(&self) -> Result<CompactResponse> {
        let position =
            self.run_task(|engine| async move { engine.maintenance.compact().await }).await?;
        Ok(CompactResponse { position, retained_by: self.engine.list_data_holders(position) })
    }

    /// Downloads the tenant's runs into the cache, and returns the position that they are of.
    pub async fn warm(&self) -> Result<Position> {
        self.run_task(|engine| async move {
            let view = engine.reads.read_linearizable_view().await?;
            view.snapshot.warm(Priority::Warming).await?;
            Ok(view.get_position())
        })
        .await
    }

    /// Checkpoints and pins the present state, with the pin that has no id.
    pub async fn pin_snapshot(&self, request: PinRequest) -> Result<PinnedSnapshot> {
        self.pin_snapshot_once(request, None).await
    }

    /// Like [`Self::pin_snapshot`]. Here and below, calls with one idempotency `key` take effect once.
    pub async fn pin_snapshot_once(
        &self,
        request: PinRequest,
        key: Option<&str>,
    ) -> Result<PinnedSnapshot> {
        let call = PinCall::new(key, "pin_snapshot", "");
        self.engine
            .run_change(|engine| async move {
                engine.pins.create_pin(None, request.ttl_seconds, call).await
            })
            .await
    }

    /// Checkpoints and pins the present state. If the pin `id` exists, it is renewed instead.
    pub async fn create_pin(
        &self,
        id: String,
        request: PinRequest,
        key: Option<&str>,
    ) -> Result<PinnedSnapshot> {
        let call = PinCall::new(key, "create_pin", &id);
        self.engine
            .run_change(|engine| async move {
                engine.pins.create_pin(Some(id), request.ttl_seconds, call).await
            })
            .await
    }

    /// Extends the lifetime of the pin `id`, which must exist.
    pub async fn renew_pin(
        &self,
        id: String,
        request: PinRequest,
        key: Option<&str>,
    ) -> Result<PinnedSnapshot> {
        let call = PinCall::new(key, "renew_pin", &id);
        self.engine
            .run_change(|engine| async move {
                engine.pins.renew_pin(id, request.ttl_seconds, call).await
            })
            .await
    }

    /// Removes the pin `id`, if it exists.
    pub async fn delete_pin(&self, id: String, key: Option<&str>) -> Result<DeletedPin> {
        let call = PinCall::new(key, "delete_pin", &id);
        self.engine
            .run_change(|engine| async move {
                engine.pins.remove_pins(|_, pin_id| pin_id == Some(&id), call).await?;
                Ok(DeletedPin { id })
            })
            .await
    }

    pub async fn list_snapshots(&self) -> Result<SnapshotList> {
        self.engine.pins.list_snapshots().await
    }

    /// Removes the pin at `position` that has no id.
    pub async fn unpin_snapshot(&self, position: Position) -> Result<Position> {
        self.unpin_snapshot_once(position, None).await
    }

    pub async fn unpin_snapshot_once(
        &self,
        position: Position,
        key: Option<&str>,
    ) -> Result<Position> {
        let call = PinCall::new(key, "unpin_snapshot", &position.to_string());
        let is_removed =
            move |pin_position, id: Option<&str>| pin_position == position && id.is_none();
        self.engine
            .run_change(|engine| async move {
                engine.pins.remove_pins(is_removed, call).await?;
                Ok(position)
            })
            .await
    }

    /// Completes when [`Self::release`] has little left to transfer. It has no timeout.
    pub async fn prepare_release(&self) -> Result<()> {
        self.engine.maintenance.prepare_release().await
    }

    /// Like [`Self::prepare_release`], for a release that cannot be cancelled. It may delay commits.
    pub async fn prepare_release_with_throttling(&self) -> Result<()> {
        self.engine.maintenance.prepare_release_with_throttling().await
    }

    /// Returns how long the caller must wait before it starts a commit.
    pub fn get_commit_delay(&self) -> Option<Duration> {
        self.engine.maintenance.get_commit_delay()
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

    /// Starts a checkpoint in the background, unless one is running or there is nothing to write.
    pub fn request_checkpoint(&self) {
        if self.get_memtable_bytes() > 0 {
            self.engine.maintenance.start_checkpoint();
        }
    }

    /// Starts to apply the confirmed records, which narrows [`Self::estimate_key_download`].
    pub fn request_apply(&self) {
        self.engine.maintenance.start_apply();
    }

    pub fn estimate_key_download(&self) -> crate::KeyDownloadEstimate {
        self.engine.maintenance.estimate_key_download()
    }

    pub fn get_statistics(&self) -> TenantStatistics {
        let (engine, view) = (&self.engine, self.engine.replica.get_view());
        let (has_pins, has_cursors) = (engine.checkpointer.has_pins(), !engine.cursors.is_empty());
        let mut statistics = TenantStatistics {
            query_count: engine.reads.get_query_count(),
            row_count: view.snapshot.get_row_count(),
            has_search_pages: !engine.reads.search_pages.views.is_empty(),
            is_rewriting: engine.maintenance.has_pending_compaction()
                || engine.sequencer.is_indexing(),
            has_pins,
            has_cursors,
            failure: self.get_failure(),
            ..Default::default()
        };
        let head = engine.head.lock_state();
        statistics.record_count = head.get_record_count();
        statistics.record_bytes = head.get_record_bytes();
        statistics.memtable_bytes = head.get_memtable_bytes();
        drop(head);
        for part in
            view.snapshot.get_part_statistics().iter().filter(|part| part.kind == PartKind::Stored)
        {
            statistics.is_rewriting |= part.is_reserved;
            statistics.run_count += 1;
            statistics.run_bytes += part.summary.byte_count;
            statistics.request_bytes += part.summary.request_bytes;
            statistics.dead_bytes += RunSize::estimate(part, 0).dead_bytes;
        }
        statistics.is_busy = has_cursors
            || has_pins
            || statistics.has_search_pages
            || statistics.is_rewriting
            || engine.checkpointer.is_collecting_orphans();
        statistics
    }

    /// Returns [`TenantStatistics::failure`] without visiting the runs.
    pub fn get_failure(&self) -> Option<ApiError> {
        self.engine.checkpointer.get_run_count().err()
    }

    /// Records the memory of the decoded run headers in the ledger. Queries load headers without
    /// replacing the view, so the owner calls this periodically while the tenant is in use.
    pub fn charge_indexes(&self) {
        self.engine.replica.charge_indexes(&self.engine.replica.get_view());
    }

    /// Frees the decoded run headers, which later reads load again through the cache.
    pub fn release_headers(&self) {
        let view = self.engine.replica.get_view();
        view.snapshot.release_headers();
        self.engine.replica.charge_indexes(&view);
    }

    /// Returns the keys of the objects that the manifest, a pin or a reader of this tenant holds.
    pub fn list_object_keys(&self) -> Vec<String> {
        self.engine.scope.get_objects().list_keys()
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
}
