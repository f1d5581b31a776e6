//! Composes the parts of an owned tenant. Each has private state and uses only those before it.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::Ordering::Relaxed},
};

/// The reply to `compact` has this many cursors at most: those that expire last.
const MAX_LISTED_CURSOR_COUNT: usize = 1024;

use lantern_api::{ApiError, DataHolder, ErrorCode, Position, TenantUsage};
use lantern_log::TenantLog;
use lantern_scheduler::{Class, MemoryUse, Reservation};
use lantern_snapshot::PartKind;
use tokio_util::sync::DropGuard;

use crate::{
    TenantContext,
    change::track_writes,
    checkpoint::{Checkpoint, Pin},
    checkpoint_state::{RequestCounts, StateTrailer},
    checkpointer::Checkpointer,
    cursors::Cursors,
    error::{Result, verify_corruption},
    head::{Head, HeadState},
    held_snapshots::HeldSnapshots,
    history::History,
    maintenance::Maintenance,
    memory::open_reservation,
    objects::ObjectRegistry,
    pins::Pins,
    read::Reads,
    replica::Replica,
    retention::Retention,
    scope::TenantScope,
    search_pages::SearchPages,
    sequencer::Sequencer,
    usage::describe_usage,
    view::View,
};

/// The memory of an open tenant besides its schema and data: its parts, its tasks, its log and the
/// node's entries for it. journal/many-tenants.md has the measurement.
pub const OPEN_TENANT_BYTES: u64 = 32 << 10;

/// The state of an [`Engine`] that does not depend on its log.
pub(crate) struct RestoredState {
    pub context: TenantContext,
    pub objects: ObjectRegistry,
    pub checkpoint: Checkpoint,
    pub pins: BTreeMap<Position, Pin>,
    pub head: HeadState,
    pub history: Option<History>,
    pub trailer: StateTrailer,
}

pub(crate) struct Engine {
    pub scope: Arc<TenantScope>,
    pub log: TenantLog,
    pub replica: Arc<Replica>,
    pub head: Arc<Head>,
    pub checkpointer: Arc<Checkpointer>,
    pub maintenance: Arc<Maintenance>,
    pub sequencer: Arc<Sequencer>,
    pub pins: Arc<Pins>,
    pub cursors: Arc<Cursors>,
    pub retention: Arc<Retention>,
    pub reads: Arc<Reads>,
    _memory: Reservation,
}

impl Engine {
    /// Returns the engine, and a guard that cancels its tasks when it is dropped.
    pub fn new(log: TenantLog, restored: RestoredState) -> Result<(Self, DropGuard), ApiError> {
        let RestoredState { context, objects, checkpoint, pins, head, history, trailer } = restored;
        let (head_position, last_position) = (head.get_position(), log.get_last_position());
        if head_position != last_position {
            let message = format!("records end at position {head_position}, not {last_position}");
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        let mut memory = open_reservation(&context.ledger, MemoryUse::Tenant);
        memory.set_bytes(OPEN_TENANT_BYTES);
        let (scope, guard) =
            TenantScope::new(context, log.get_tenant().clone(), log.get_epoch(), objects);
        let head = Head::new(log.clone(), head);
        let replica = Replica::new(&scope, head.clone(), checkpoint.get_view().clone());
        let checkpointer = Checkpointer::new(
            scope.clone(),
            log.clone(),
            head.clone(),
            replica.clone(),
            checkpoint,
            pins,
            (history, trailer),
        );
        let maintenance = Maintenance::new(
            scope.clone(),
            log.clone(),
            head.clone(),
            replica.clone(),
            checkpointer.clone(),
        );
        let sequencer = Sequencer::new(
            scope.clone(),
            log.clone(),
            head.clone(),
            replica.clone(),
            maintenance.clone(),
        );
        let pins = Pins::new(scope.clone(), log.clone(), checkpointer.clone(), sequencer.clone());
        let cursors = Cursors::new(scope.clone());
        let retention = Retention::new(
            scope.clone(),
            log.clone(),
            head.clone(),
            checkpointer.clone(),
            cursors.clone(),
        );
        let reads = Reads::new(
            log.clone(),
            replica.clone(),
            pins.clone(),
            cursors.clone(),
            SearchPages::new(scope.clone()),
            HeldSnapshots::new(scope.clone()),
            retention.clone(),
        );
        let engine = Self {
            scope,
            log,
            replica,
            head,
            checkpointer,
            maintenance,
            sequencer,
            pins,
            cursors,
            retention,
            reads,
            _memory: memory,
        };
        Ok((engine, guard))
    }

    pub fn stop(&self) {
        self.log.abandon();
        self.scope.cancel_tasks();
        self.scope.get_tail_share().remove_all_records();
    }

    /// Runs `change` in a task of its own. Its failure, also by the end of the epoch, is a refusal
    /// only before its first [`crate::change::record_write`]. The request's deadline limits only its start: the
    /// generation or the order of a lock keeps a slow change from undoing a later one.
    pub async fn run_change<T, F>(
        self: &Arc<Self>,
        change: impl FnOnce(Arc<Self>) -> F,
    ) -> Result<T>
    where
        T: Send + 'static,
        F: Future<Output = Result<T>> + Send + 'static,
    {
        self.scope.get_context().check_write_deadline()?;
        let (change, has_written) = track_writes(change(self.clone()));
        let result = self.scope.spawn_task(Class::Log, change).await;
        match verify_corruption(&self.log, result).await {
            Err(error) if has_written.load(Relaxed) => Err(error.mark_outcome_unknown().into()),
            result => result,
        }
    }

    pub async fn read_usage(&self) -> Result<TenantUsage> {
        let view = self.reads.read_linearizable_view().await?;
        let usage = view.snapshot.measure_usage().await.map_err(Into::into);
        let usage = verify_corruption(&self.log, usage).await?;
        let query_count = self.head.lock_state().get_query_counts().get_total();
        let counts = RequestCounts { commit_count: view.commit_count, query_count };
        Ok(describe_usage(
            &view.snapshot,
            usage,
            self.checkpointer.get_history().as_deref(),
            counts,
        ))
    }

    /// Returns the holders of runs or memtables that the compaction at `position` has replaced.
    pub fn list_data_holders(&self, position: Position) -> Vec<DataHolder> {
        let (now, unix_time) = (
            self.scope.get_runtime().now(),
            std::time::Duration::from_millis(self.scope.get_unix_time_ms()),
        );
        let mut request_keys = BTreeSet::from_iter(self.scope.get_objects().list_unlinked_keys());
        let (current_view, pins) =
            (self.replica.get_view(), self.checkpointer.get_published_pins());
        // Only the published checkpoint has the objects of the dead marks.
        let (_, published_objects) = self.checkpointer.get_published_checkpoint();
        let current_keys =
            current_view.objects.iterate_keys().chain(published_objects.iterate_keys());
        let current_keys = BTreeSet::from_iter(current_keys);
        let holds_replaced_data = |view: &View| {
            let parts = view.snapshot.get_part_statistics();
            let has_memtable = parts.iter().any(|part| part.kind != PartKind::Stored);
            // A view from during the compaction has a later position, and still has its inputs.
            (has_memtable && view.get_position() <= position)
                || view.objects.iterate_keys().any(|key| !current_keys.contains(key))
        };
        let pins = pins.values().filter(|pin| holds_replaced_data(&pin.view));
        let mut holders: Vec<_> = pins.flat_map(Pin::list_holders).map(DataHolder::Pin).collect();
        let mut expiry_times: BTreeMap<Position, u64> = BTreeMap::new();
        for (view, last_use_time) in
            self.cursors.list_views().into_iter().chain(self.reads.search_pages.views.list_views())
        {
            view.objects.iterate_keys().for_each(|key| _ = request_keys.remove(key));
            if holds_replaced_data(&view) {
                let end_time = last_use_time + self.scope.get_options().cursor_retention;
                let expires_at = (unix_time + end_time.saturating_sub(now)).as_secs() + 1;
                let last_expiry_time = expiry_times.entry(view.get_position()).or_default();
                *last_expiry_time = expires_at.max(*last_expiry_time);
            }
        }
        let create_holder = |(position, expires_at)| DataHolder::Cursor { position, expires_at };
        let mut cursors = Vec::from_iter(expiry_times);
        cursors.sort_by_key(|(_, expires_at)| std::cmp::Reverse(*expires_at));
        cursors.truncate(MAX_LISTED_CURSOR_COUNT);
        cursors.sort_unstable();
        holders.extend(cursors.into_iter().map(create_holder));
        let history = self.checkpointer.get_history().filter(|history| history.has_past());
        let retention_seconds = current_view.snapshot.get_schema().get_retention_ms() / 1000;
        holders.extend(history.map(|_| DataHolder::History { retention_seconds }));
        holders.extend((!request_keys.is_empty()).then_some(DataHolder::Request));
        holders
    }
}
