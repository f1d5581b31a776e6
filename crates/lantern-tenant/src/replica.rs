//! The queryable state of a tenant: a view to which confirmed records are applied on demand.
//!
//! A [`Replica`] has no log, writes nothing to the bucket and never decides whether it is fresh.
//!
//! Locks are taken in the order of their fields. `state` is never held across an await or a call
//! of the [`RecordSource`]. A task that can be queued takes `view_lock` within a `CriticalSection`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use bytes::Bytes;
use lantern_api::{Position, Query, QueryRequest, QueryResponse};
use lantern_query::{DEFAULT_MEMORY_LIMIT, QueryContext, execute_request};
use lantern_run::{Destination, PartData};
use lantern_runtime::{AbortOnDrop, yield_to_woken_task};
use lantern_scheduler::{
    Class, CriticalSection, MemoryUse, PriorityGuard, PriorityMutex, Reservation, StageTimer,
    TaskSize, WorkContext, yield_if_due,
};
use lantern_snapshot::{Change, MergeOutput, PartId, PartKind};
use parking_lot::Mutex;

use crate::{
    build::merge_parts, error::Result, job::Job, memory::open_reservation, scope::TenantScope,
    view::View,
};

/// A request that only gets at most this many rows takes about one time slice.
const MAX_POINT_READ_ROW_COUNT: usize = 100;

/// Applying and analyzing this many records, or one of this size, takes about 2 ms. For less, a
/// background task would cost more than the search that does this work itself.
const MIN_PREPARED_RECORD_COUNT: u64 = 64;
const MIN_PREPARED_RECORD_BYTES: usize = 256 << 10;

/// An apply of fewer record bytes adds few marks, and measuring all headers would be a large share of it.
const MIN_CHARGED_APPLY_BYTES: u64 = 1 << 20;

pub(crate) fn classify_query(request: &QueryRequest) -> TaskSize {
    let count_ids =
        |query: &Query| if let Query::Get(get) = query { Some(get.ids.len()) } else { None };
    let id_count: Option<usize> = request.queries.iter().map(count_ids).sum();
    match id_count {
        Some(..=MAX_POINT_READ_ROW_COUNT) => TaskSize::Short,
        _ => TaskSize::Unbounded,
    }
}

/// The records that a [`Replica`] has not applied yet.
pub(crate) trait RecordSource: Send + Sync {
    fn get_confirmed_position(&self) -> Position;

    /// Returns every confirmed record after `applied_position`.
    fn get_confirmed_records(&self, applied_position: Position) -> Vec<(Position, Bytes)>;

    fn decode_record(&self, position: Position, record: &Bytes) -> Result<Change> {
        Ok(crate::record::decode_record(position, record)?)
    }

    /// Is called after each replacement of the view, with its position.
    fn set_applied_position(&self, position: Position);
}

struct AppliedState {
    view: View,
    /// The memory of the decoded run headers and dead marks.
    indexes: Reservation,
    /// Is set while the replay after a recovery runs. It starts as `view`.
    provisional_view: Option<Arc<PriorityMutex<View>>>,
}

/// Keeps the view from being replaced, and its memory parts from being reserved.
pub(crate) struct MemtableGuard {
    _view_guard: PriorityGuard<()>,
    _freeze_guard: PriorityGuard<()>,
}

pub(crate) struct Replica {
    scope: Arc<TenantScope>,
    source: Arc<dyn RecordSource>,
    freeze_job: Job,
    edge_deletion_job: Job,
    preparation_job: Job,
    /// Held while memory parts are being frozen, because a checkpoint needs all of them.
    freeze_lock: PriorityMutex<()>,
    /// Held from reading the view until replacing it.
    view_lock: PriorityMutex<()>,
    state: Mutex<AppliedState>,
}

impl Replica {
    pub fn new(scope: &Arc<TenantScope>, source: Arc<dyn RecordSource>, view: View) -> Arc<Self> {
        let indexes = open_reservation(&scope.get_context().ledger, MemoryUse::Index);
        Arc::new(Self {
            scope: scope.clone(),
            source,
            freeze_job: Job::new("Freeze", scope),
            edge_deletion_job: Job::new("EdgeDeletion", scope),
            preparation_job: Job::new("Preparation", scope),
            freeze_lock: Default::default(),
            view_lock: Default::default(),
            state: Mutex::new(AppliedState { view, indexes, provisional_view: None }),
        })
    }

    /// Makes the readers of a new replica wait for `replay`, which yields its next view.
    pub fn adopt_replay(self: &Arc<Self>, replay: AbortOnDrop<Result<View>>) {
        let mut guard = self.view_lock.try_lock().expect("the replica is new");
        let view = self.get_view();
        self.state.lock().provisional_view = Some(Arc::new(PriorityMutex::new(view)));
        let replica = self.clone();
        self.scope.spawn_task(Class::Log, async move {
            guard.transfer_to_current_task();
            let result = replay.await;
            // This precedes the new view, which frees the records that the provisional one may lack.
            let _provisional_view = replica.state.lock().provisional_view.take();
            // After an error, the next reader applies the records and reports its own.
            replica.replace_view(result?);
            Ok(())
        });
    }

    /// While the replay after a recovery runs, returns a provisional view with the records that
    /// `get_records_after` returns for a position. It does not wait for the replay's key tables.
    ///
    /// The caller must keep the records after the view that [`Self::get_view`] had before this call.
    pub async fn advance_provisional_view(
        &self,
        get_records_after: impl FnOnce(Position) -> Vec<(Position, Bytes)>,
    ) -> Result<Option<View>> {
        let Some(slot) = self.state.lock().provisional_view.clone() else { return Ok(None) };
        let _section = CriticalSection::enter();
        let mut view = slot.lock().await;
        let records = get_records_after(view.get_position());
        *view = view.clone().apply_records_provisionally(&records).await?;
        Ok(Some(view.clone()))
    }

    /// Returns the view at the applied position.
    pub fn get_view(&self) -> View {
        self.state.lock().view.clone()
    }

    /// Returns a view of at least every record that is confirmed now.
    pub async fn apply_confirmed(&self) -> Result<View> {
        let confirmed_position = self.source.get_confirmed_position();
        let view = self.get_view();
        if view.get_position() >= confirmed_position {
            return Ok(view);
        }
        drop(view);
        let section = CriticalSection::enter();
        let (guard, view) = Box::pin(self.lock_confirmed_view()).await?;
        drop(guard);
        // Unlocking passes the lock to the next waiter, which cannot run before this task yields.
        // Without the yield, queries that once queue here go on running one at a time.
        if self.view_lock.try_lock().is_none() {
            yield_to_woken_task().await;
        }
        drop(section);
        yield_if_due().await;
        Ok(view)
    }

    /// Like [`Self::apply_confirmed`], but also waits until no memory part is reserved.
    pub async fn lock_memtable(&self) -> Result<(MemtableGuard, View)> {
        let freeze_guard = self.freeze_lock.lock().await;
        let (view_guard, view) = self.lock_confirmed_view().await?;
        Ok((MemtableGuard { _view_guard: view_guard, _freeze_guard: freeze_guard }, view))
    }

    async fn lock_confirmed_view(&self) -> Result<(PriorityGuard<()>, View)> {
        let required_position = self.source.get_confirmed_position();
        let guard = self.view_lock.lock().await;
        let view = self.get_view();
        if view.get_position() >= required_position {
            return Ok((guard, view));
        }
        let records = self.source.get_confirmed_records(view.get_position());
        let old_record_bytes = view.record_bytes;
        let apply = view.apply_records_with(&records, |position, record| {
            self.source.decode_record(position, record)
        });
        // An apply needs a few blocks of each key table, which is how the class of commits downloads.
        let view =
            WorkContext::new(Class::Commit, self.scope.get_tenant_key()).attach_to(apply).await?;
        match view.record_bytes - old_record_bytes >= MIN_CHARGED_APPLY_BYTES {
            true => self.replace_view(view.clone()),
            false => self.store_view(view.clone()),
        }
        Ok((guard, view))
    }

    /// The caller holds `view_lock`.
    fn replace_view(&self, view: View) {
        self.charge_indexes(&view);
        self.store_view(view);
    }

    /// Like [`Self::replace_view`], but leaves the ledger to the node's next sample of the indexes.
    fn store_view(&self, view: View) {
        let position = view.get_position();
        // Freeing a memtable takes milliseconds, so the old view outlives the lock.
        let _old_view = std::mem::replace(&mut self.state.lock().view, view);
        self.source.set_applied_position(position);
    }

    /// Records the present memory of the headers and marks of `view` in the ledger.
    pub fn charge_indexes(&self, view: &View) {
        let usage = view.snapshot.get_memory_usage();
        self.state.lock().indexes.set_bytes(usage.header_bytes + usage.mark_bytes);
    }

    /// Makes readers use the results of `merges`.
    pub async fn install_merges(&self, merges: &[MergeOutput]) -> Result<()> {
        let _guard = self.view_lock.lock().await;
        self.replace_view(self.get_view().replace_parts(self.scope.get_objects(), merges)?);
        Ok(())
    }

    /// Like [`Self::apply_confirmed`], for a caller that will scan the view.
    pub async fn prepare_query_view(self: &Arc<Self>) -> Result<View> {
        let _timer = StageTimer::start("snapshot");
        let view = self.apply_confirmed().await?;
        if !self.select_parts_to_freeze(&view).is_empty() {
            self.freeze_job.start_if_idle(self, Self::freeze_memtable);
        }
        if view.snapshot.has_edge_deletion_backlog() {
            self.edge_deletion_job.start_if_idle(self, Self::resolve_edge_deletions);
        }
        Ok(view)
    }

    pub async fn execute_query(
        &self,
        view: &View,
        request: &QueryRequest,
    ) -> Result<QueryResponse> {
        if request.queries.iter().any(|query| matches!(query, Query::Search(_))) {
            self.scope.record_search();
        }
        let tenant = self.scope.get_tenant();
        let shards = match self.scope.get_context().shard_router.get() {
            Some(router) if router.is_sharded(tenant) => {
                let parts = view.snapshot.load_parts().await?;
                router.divide_snapshot(tenant, &view.snapshot, parts, classify_query(request))
            }
            _ => Vec::new(),
        };
        let context = QueryContext { tenant, memory_limit: DEFAULT_MEMORY_LIMIT, shards: &shards };
        Ok(execute_request(&view.snapshot, request, &context).await?)
    }

    /// Returns whether `unapplied_count` records should be applied now. The newest have
    /// `record_bytes`.
    pub fn has_apply_backlog(&self, unapplied_count: u64, record_bytes: usize) -> bool {
        let delays_searches = unapplied_count >= MIN_PREPARED_RECORD_COUNT
            || record_bytes >= MIN_PREPARED_RECORD_BYTES;
        unapplied_count >= self.scope.get_options().apply_record_count as u64
            || delays_searches && self.scope.is_recently_searched()
    }

    /// If the tenant is being searched, analyzes its applied rows in the background.
    pub fn start_row_preparation(self: &Arc<Self>) {
        if self.scope.is_recently_searched() {
            self.preparation_job.start_or_repeat(self, Self::prepare_rows);
        }
    }

    async fn prepare_rows(self: Arc<Self>) -> Result<()> {
        let view = self.get_view();
        let prepare = async move {
            for part in view.snapshot.load_parts().await? {
                if let PartData::Memory(rows) = part.get_data() {
                    rows.prepare_for_search(view.snapshot.get_schema()).await?;
                }
            }
            Ok(())
        };
        // Searches may wait for it, so it has their class.
        self.scope.spawn_task(Class::Query, prepare).abort_on_drop().await
    }

    /// Indexes the memtable in memory, because queries have to scan too much of it.
    pub async fn freeze_memtable(self: Arc<Self>) -> Result<()> {
        let _freeze_guard = self.freeze_lock.lock().await;
        let view_guard = self.view_lock.lock().await;
        let view = self.get_view();
        let part_ids = self.select_parts_to_freeze(&view);
        if !part_ids.is_empty() {
            let _reservation = view.reserve_parts(&part_ids)?;
            drop(view_guard);
            let merge =
                merge_parts(&self.scope, &view, part_ids, Destination::Memory, None).await?;
            self.install_merges(&[merge]).await?;
            self.scope.get_context().counters.freeze_count.fetch_add(1, Relaxed);
        }
        Ok(())
    }

    /// Does part of the next checkpoint's work now, so that no query through a hub has to.
    async fn resolve_edge_deletions(self: Arc<Self>) -> Result<()> {
        let replica = self.clone();
        let resolve = async move {
            let view = replica.get_view();
            Ok(view.snapshot.resolve_edge_deletion_backlog().await?)
        };
        // Queries may wait for it, so it has their class.
        self.scope.spawn_task(Class::Query, resolve).abort_on_drop().await
    }

    fn select_parts_to_freeze(&self, view: &View) -> Vec<PartId> {
        let mut parts = view.snapshot.get_part_statistics();
        parts.retain(|part| part.kind == PartKind::Memory && !part.is_reserved);
        let row_counts = parts.iter().map(|part| part.summary.row_count - part.dead_row_count);
        match row_counts.map(u64::from).sum::<u64>() >= self.scope.get_options().freeze_row_count {
            true => parts.iter().map(|part| part.id).collect(),
            false => Vec::new(),
        }
    }
}
