//! The state that all operations of a tenant share, and its background tasks.
//!
//! Locks are taken in the order of their fields in [`Engine`]. Only `state` is synchronous, and it
//! is never held across an await. A task that can be queued takes `append_gate` and `view_lock`
//! within a `CriticalSection`.

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Position};
use lantern_index::codec::DecodeError;
use lantern_log::TenantLog;
use lantern_run::{RequestKey, TenantSchema};
use lantern_runtime::Runtime;
use lantern_scheduler::{Class, Reservation, TenantKey};
use lantern_snapshot::Snapshot;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use crate::{
    TenantContext, TenantError,
    checkpoint::Checkpoint,
    cursors::CursorSnapshots,
    error::Result,
    fingerprint::VectorFieldHistory,
    memory::MemtableSize,
    objects::{ObjectRegistry, ObjectSet},
    pins::Pin,
    recent::RecentRecords,
    record::{RecordHeader, decode_header},
    recovery::RestoredState,
};

/// A snapshot whose objects are not deleted while it is in use.
#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: Snapshot,
    pub objects: ObjectSet,
    /// The position of the last record up to the snapshot's that had an effect.
    pub last_write_position: Position,
    /// The total size of the records that this epoch has applied up to the snapshot's position.
    pub record_bytes: u64,
}

impl View {
    pub fn open(
        context: &TenantContext,
        registry: &ObjectRegistry,
        position: Position,
        encoded_snapshot: &[u8],
    ) -> Result<Self, ApiError> {
        let snapshot = Snapshot::open(context.store.clone(), position, encoded_snapshot)?;
        let objects = registry.hold_objects(snapshot.get_object_keys());
        Ok(Self { snapshot, objects, last_write_position: position, record_bytes: 0 })
    }

    pub fn get_position(&self) -> Position {
        self.snapshot.get_position()
    }
}

/// A kind of background task, of which at most one runs for a tenant.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Job {
    Apply,
    Freeze,
    Checkpoint,
    Expiry,
    OrphanCollection,
}

pub(crate) struct State {
    /// The snapshot at the applied position.
    pub view: View,
    /// The newest fork of `view` that includes unconfirmed records, from which the next one
    /// continues. Each `view` has a slot of its own, so a slow fork cannot outlive it here.
    pub head_view: Arc<Mutex<Option<View>>>,
    pub recent: RecentRecords,
    /// The schema at the head, and the position of its last change.
    pub schema: Arc<TenantSchema>,
    pub schema_position: Position,
    pub vector_history: VectorFieldHistory,
    /// The position of the last record up to the head that has an effect.
    pub last_write_position: Position,
    /// The pins of the last manifest.
    pub pins: BTreeMap<Position, Pin>,
    pub cursors: CursorSnapshots,
    /// The corruption that keeps checkpoints from finishing.
    pub failure: Option<ApiError>,
    /// The number of runs in the last manifest.
    pub run_count: usize,
    pub record_count: u64,
    pub record_bytes: u64,
    pub query_count: u64,
    pub memtable: MemtableSize,
    pub indexes: Reservation,
    pub needs_orphan_collection: bool,
    pub is_job_running: [bool; 5],
}

impl State {
    pub fn charge_indexes(&mut self, usage: lantern_snapshot::MemoryUsage) {
        self.indexes.set_bytes(usage.header_bytes + usage.mark_bytes);
    }

    /// Moves the head past `record`. `request_key` saves parsing its request id again.
    pub fn advance_head(
        &mut self,
        record: Bytes,
        request_key: Option<RequestKey>,
    ) -> Result<(), DecodeError> {
        let position = self.recent.get_head_position().next();
        let (request_key, has_effects) = match decode_header(&record)? {
            RecordHeader::Request { id, has_effects } => {
                (request_key.or_else(|| Some(RequestKey::new(id))), has_effects)
            }
            RecordHeader::Schema(schema) => {
                self.vector_history.record_schema(position, &schema.get_declarations());
                (self.schema, self.schema_position) = (schema, position);
                (None, true)
            }
        };
        if has_effects {
            self.last_write_position = position;
        }
        self.record_count += 1;
        self.record_bytes += record.len() as u64;
        self.memtable.add_record(&record);
        self.recent.push_record(record, request_key);
        Ok(())
    }
}

pub(crate) struct Engine {
    pub context: TenantContext,
    pub log: TenantLog,
    pub tenant_key: TenantKey,
    pub objects: ObjectRegistry,
    pub cancellation: CancellationToken,
    /// Shared by each background merge; exclusive for whoever needs that none is running.
    pub merge_gate: Arc<tokio::sync::RwLock<()>>,
    /// Held while a checkpoint is built or the manifest is written.
    pub checkpoint: tokio::sync::Mutex<Checkpoint>,
    /// Held while memory parts are being frozen, because a checkpoint needs all of them.
    pub freeze_lock: tokio::sync::Mutex<()>,
    /// Shared by each append; exclusive for a transaction that must not be overtaken.
    pub append_gate: tokio::sync::RwLock<()>,
    /// Held from reading `State::view` until replacing it.
    pub view_lock: Arc<tokio::sync::Mutex<()>>,
    pub state: Mutex<State>,
}

impl Engine {
    pub fn new(log: TenantLog, restored: RestoredState) -> Result<Self, ApiError> {
        let RestoredState { context, objects, checkpoint, mut state } = restored;
        let (head_position, last_position) =
            (state.recent.get_head_position(), log.get_last_position());
        if head_position != last_position {
            let message = format!("records end at position {head_position}, not {last_position}");
            return Err(ApiError::new(ErrorCode::Internal, message));
        }
        let tenant_key = TenantKey::from_name(log.get_tenant().as_str());
        state.memtable.assign_to_tenant(&context.ledger, tenant_key);
        Ok(Self {
            context,
            tenant_key,
            log,
            objects,
            cancellation: CancellationToken::new(),
            merge_gate: Arc::default(),
            checkpoint: checkpoint.into(),
            freeze_lock: Default::default(),
            append_gate: Default::default(),
            view_lock: Default::default(),
            state: state.into(),
        })
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.context.store.runtime
    }

    pub fn get_view(&self) -> View {
        self.state.lock().view.clone()
    }

    pub fn stop(&self) {
        self.log.abandon();
        self.cancellation.cancel();
    }

    /// Starts `run` unless a task of `job` is running.
    pub fn start_job<F>(
        self: &Arc<Self>,
        state: &mut State,
        job: Job,
        run: impl FnOnce(Arc<Self>) -> F,
    ) where
        F: Future<Output = Result<()>> + Send + 'static,
    {
        if std::mem::replace(&mut state.is_job_running[job as usize], true) {
            return;
        }
        let task = self.spawn_task(Class::Log, run(self.clone()));
        let engine = self.clone();
        self.get_runtime().spawn(async move {
            if let Err(error) = task.await {
                engine.report_failure(&format!("{job:?}"), &error);
            }
            let mut state = engine.state.lock();
            state.is_job_running[job as usize] = false;
            match job {
                _ if engine.cancellation.is_cancelled() => {}
                Job::Expiry => engine.start_expiry(&mut state),
                Job::OrphanCollection => engine.start_pending_orphan_collection(&mut state),
                _ => {}
            }
        });
    }

    pub fn report_failure(&self, task: &str, error: &TenantError) {
        if let TenantError::Api(error) = error {
            self.context.counters.failed_maintenance_count.fetch_add(1, Relaxed);
            let (tenant, epoch) = (self.log.get_tenant(), self.log.get_epoch());
            tracing::warn!(%tenant, %epoch, task, %error, "background task failed");
        }
    }

    /// A missing object is corruption only if no successor can have collected it.
    pub async fn verify_corruption<T>(&self, result: Result<T>) -> Result<T> {
        if result.as_ref().is_err_and(|error| error.get_unreadable_data_error().is_some()) {
            Box::pin(self.log.take_barrier()).await?;
        }
        result
    }
}
