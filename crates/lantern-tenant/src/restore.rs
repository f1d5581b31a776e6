//! Builds the checkpoint states that start an epoch: those of a restore, an undelete and a creation.
//!
//! A restore is no log record. The owner stops appending, and releases the tenant with a checkpoint
//! at the next position. That one manifest write decides the state, the position and the outcome of
//! the request id, and every replica starts again from it in the next epoch.

mod copy_source;
mod request_ids;
mod runs;
mod source;
mod unapplied_tail;

use std::sync::Arc;

use bytes::Bytes;
use lantern_api::{
    ApiError, ErrorCode, Position, RestoreRequest, Schema, TenantName, format_time_ms,
};
use lantern_log::Manifest;
use lantern_scheduler::{Class, WorkContext};
use lantern_snapshot::{Snapshot, encode_empty_state};

use self::{
    request_ids::find_earlier_restore, runs::store_memory_parts, unapplied_tail::UnappliedTail,
};
use crate::{
    TenantContext, TenantError,
    checkpoint_state::CheckpointState,
    engine::Engine,
    error::{Result, report_unknown_outcome, verify_corruption},
    field_changes::FieldChanges,
    history::{
        History, RootCandidate, Timeline, ValueLocation, report_missing_history, store_reminder,
    },
    scope::TenantScope,
    view::View,
};

pub use self::copy_source::CopySource;
pub(crate) use self::{
    request_ids::create_request_change,
    runs::{rewrite_parts, store_snapshot},
};

/// What is left to do for a restore request.
pub enum RestorePlan<T> {
    /// An earlier attempt has taken effect at this position.
    Replayed(Position),
    Pending(T),
}

/// The state to restore, which is loaded while commits go on.
pub struct PreparedRestore {
    request: RestoreRequest,
    source: View,
    base: RestoreBase,
}

/// What names the objects of the state to restore. None is collected while the manifest has it.
enum RestoreBase {
    Root(Position, ValueLocation),
    /// The encoded snapshot of a pin or of the checkpoint.
    Snapshot(Bytes),
}

impl PreparedRestore {
    fn from_snapshot(request: RestoreRequest, source: View, encoding: Bytes) -> Self {
        Self { request, source, base: RestoreBase::Snapshot(encoding) }
    }

    /// `timeline` has every record up to `sealed_time_ms`, so a later time is refused unless a
    /// record follows it.
    async fn load(
        timeline: &Timeline<'_>,
        request: RestoreRequest,
        sealed_time_ms: u64,
    ) -> Result<Self> {
        let position = match request.parse_time()? {
            Some(time_ms) => {
                let position = timeline.select_position(time_ms).await?;
                if time_ms > sealed_time_ms && position == timeline.get_last_position() {
                    let [time, now] = [time_ms, sealed_time_ms].map(format_time_ms);
                    let message =
                        format!("time {time} is in the future; the earliest clock shows {now}");
                    return Err(ApiError::invalid_request(message).into());
                }
                position
            }
            None => request.position.unwrap_or(timeline.get_last_position()),
        };
        timeline.check_position(position).await?;
        let (root, source) =
            futures::try_join!(timeline.find_root(position), timeline.load_view(position))?;
        Ok(Self { request, source, base: RestoreBase::Root(root.position, root.value) })
    }

    /// Returns the state that follows `state` and its `tail`, which end at `last_position`.
    #[lantern_runtime::boxed_future]
    async fn build_state(
        self,
        scope: &TenantScope,
        mut state: CheckpointState,
        tail: Option<UnappliedTail>,
        last_position: Position,
        is_new_incarnation: bool,
    ) -> Result<RestorePlan<CheckpointState>> {
        let view = match &tail {
            Some(tail) => {
                let snapshot =
                    store_memory_parts(scope, tail.request_view.snapshot.clone()).await?;
                View::from_snapshot(scope.get_objects(), snapshot)
            }
            None => View::open(
                &scope.get_context().store,
                scope.get_objects(),
                last_position,
                &state.snapshot,
            )?,
        };
        if let Some(position) = find_earlier_restore(&view.snapshot, &self.request, None).await? {
            return Ok(RestorePlan::Replayed(position));
        }
        let (source_position, position) = (self.source.get_position(), last_position.next());
        let has_base = match &self.base {
            RestoreBase::Root(_, value) => {
                let history = state.history.clone().ok_or_else(report_missing_history)?;
                Timeline::new(scope, history).find_root(source_position).await?.value == *value
            }
            RestoreBase::Snapshot(snapshot) => {
                state.snapshot == snapshot || state.pins.iter().any(|pin| pin.2 == snapshot)
            }
        };
        if !has_base {
            let message = "the history or the pins changed during the restore";
            return Err(ApiError::new(ErrorCode::Unavailable, message).into());
        }

        let base_position = match &self.base {
            RestoreBase::Root(position, _) => Some(*position),
            RestoreBase::Snapshot(snapshot) => {
                (state.snapshot != snapshot).then_some(source_position)
            }
        };
        if let Some(trailer) = &mut state.trailer {
            trailer.needs_compaction |=
                base_position.is_some() && base_position <= trailer.compaction_position;
            // A later restore ends the range of states that derive from an earlier one.
            if state.history.is_some()
                && (trailer.needs_compaction || !trailer.uncleaned_restores.is_empty())
            {
                trailer.uncleaned_restores.push(position);
            }
        }
        state.add_final_root(scope).await?;
        let schema = view
            .snapshot
            .get_schema()
            .restore_fields(self.source.snapshot.get_schema(), is_new_incarnation);
        let request = create_request_change(scope, &self.request, None, position)?;
        let snapshot = view.snapshot.restore_data(&self.source.snapshot, Arc::new(schema)).await?;
        let schema = snapshot.get_schema().clone();
        state.snapshot = store_snapshot(scope, snapshot.apply(&[request]).await?).await?;
        state.last_write_position = position;
        match &mut state.trailer.get_or_insert_default().field_changes {
            changes if is_new_incarnation => {
                *changes = Some(FieldChanges::start_incarnation(&schema))
            }
            Some(changes) => changes.record_schema(position, view.snapshot.get_schema(), &schema),
            None => {}
        }
        state.vector_history.record_schema(position, &schema.get_declarations());
        let (encoded_snapshot, time_ms) = (state.snapshot.clone(), scope.get_unix_time_ms());
        let root = RootCandidate { position, schema, encoded_snapshot, time_ms };
        if let Some(history) = &mut state.history {
            history.add_unapplied_records(tail.map(|tail| tail.records).unwrap_or_default());
            history.add_restoration(scope, Some(source_position), root).await?;
        }
        Ok(RestorePlan::Pending(state))
    }
}

impl Engine {
    #[lantern_runtime::boxed_future]
    pub async fn prepare_restore(
        &self,
        request: RestoreRequest,
        drop_generation: u64,
    ) -> Result<RestorePlan<PreparedRestore>> {
        let sealed_time_ms = self.checkpointer.seal_present_time().await?;
        let view = match self.reads.read_linearizable_view().await {
            Err(error) if error.get_unreadable_data_error().is_some() => {
                let checkpoint = self.checkpointer.lock_checkpoint().await;
                Box::pin(self.read_unapplied_tail(&checkpoint, error)).await?.request_view
            }
            result => result?,
        };
        if let Some(position) = find_earlier_restore(&view.snapshot, &request, None).await? {
            return Ok(RestorePlan::Replayed(position));
        }
        if request.position.is_none() && request.time.is_none() {
            return Err(ApiError::invalid_request(
                "give position or time; the tenant is not deleted",
            )
            .into());
        }
        // Its sender may have abandoned it, and repeated it under another id. A restore ends the
        // epoch, so no other one can follow this check.
        if view.snapshot.get_schema().is_restored_after(drop_generation) {
            let message = format!(
                "the tenant was restored after the request's drop generation {drop_generation}; \
                 check its state and make a new call"
            );
            return Err(ApiError::new(ErrorCode::SchemaConflict, message).into());
        }
        // This leaves less to flush while commits wait.
        self.maintenance.start_checkpoint();
        let mut pins = self.checkpointer.get_unexpired_pins();
        if let Some(pin) = request.position.and_then(|position| pins.remove(&position)) {
            let restore = PreparedRestore::from_snapshot(request, pin.view, pin.encoded_snapshot);
            let has_history = self.checkpointer.get_history().is_some();
            restore.verify_source(&self.scope, &view.snapshot, has_history).await?;
            return Ok(RestorePlan::Pending(restore));
        }
        let load = async {
            let timeline = self.retention.get_timeline().await?;
            let restore = PreparedRestore::load(&timeline, request, sealed_time_ms).await?;
            restore.verify_source(&self.scope, &view.snapshot, true).await?;
            Ok(restore)
        };
        self.retention.detect_expiry(load).await.map(RestorePlan::Pending)
    }

    /// Releases the tenant, with the restored state if that can be built. The outer result says
    /// whether the release is known to have succeeded.
    pub async fn release_restored(&self, restore: PreparedRestore) -> Result<Result<Position>> {
        let (_checkpoint, old_state, tail) = Box::pin(self.close_log_for_restore()).await?;
        let (last_position, has_tail) = (self.log.get_last_position(), tail.is_some());
        let build = Box::pin(restore.build_state(
            &self.scope,
            old_state.clone(),
            tail,
            last_position,
            false,
        ));
        // Commits wait for these reads, so they must not be widened to whole runs like a query's.
        let plan =
            WorkContext::new(Class::Commit, self.scope.get_tenant_key()).attach_to(build).await;
        let (mut state, position, result) = match verify_corruption(&self.log, plan).await {
            Ok(RestorePlan::Pending(state)) => {
                (state, last_position.next(), Ok(last_position.next()))
            }
            // `old_state` lacks confirmed records, so the next epoch must recover them from the log.
            result if has_tail => return Err(result.err().unwrap_or(TenantError::NotOwner)),
            Ok(RestorePlan::Replayed(position)) => (old_state, last_position, Ok(position)),
            Err(error) => (old_state, last_position, Err(error)),
        };
        // The next epoch collects the objects that this one has replaced.
        match &mut state.history {
            Some(history) => history.schedule_reminder(&self.scope, 0).await?,
            None => store_reminder(&self.scope, self.scope.get_store_time_ms()).await?,
        }
        let state = state.encode();
        self.log.release(position, state).await.map_err(report_unknown_outcome)?;
        Ok(result)
    }
}

impl TenantContext {
    /// Returns the checkpoint state with which `request` creates the tenant of `tombstone` again.
    #[lantern_runtime::boxed_future]
    pub async fn encode_undeleted_state(
        &self,
        tombstone: &Manifest,
        request: RestoreRequest,
    ) -> Result<RestorePlan<Bytes>> {
        let mut state = self.decode_unexpired_state(tombstone)?;
        let (scope, _guard) = self.create_scope(&tombstone.tenant, Some(tombstone));
        let snapshot =
            Snapshot::open(self.store.clone(), tombstone.checkpoint_position, &state.snapshot)?;
        if let Some(position) = find_earlier_restore(&snapshot, &request, None).await? {
            return Ok(RestorePlan::Replayed(position));
        }
        let inherited_deadline_ms = state.get_inherited_deadline_ms();
        let trailer = state.trailer.get_or_insert_default();
        (trailer.age_ms, trailer.inherited_deadline_ms) = (0, inherited_deadline_ms);
        trailer
            .predecessors
            .iter_mut()
            .for_each(|other| other.record_incarnation(tombstone.incarnation));
        // A copy raises the tombstone's position once the retention has ended by its node's clock.
        let mut history = (state.history.clone())
            .filter(|history| history.get_last_position() == tombstone.checkpoint_position)
            .ok_or_else(report_missing_history)?;
        let restore = if request.position.is_none() && request.time.is_none() {
            let source = View::from_snapshot(scope.get_objects(), snapshot);
            PreparedRestore::from_snapshot(request, source, state.snapshot.clone())
        } else {
            let sealed_time_ms = scope.get_unix_time_ms().max(history.get_last_time_ms());
            if inherited_deadline_ms.is_some() {
                history.remove_inherited_part(&scope).await?;
            }
            let timeline = Timeline::new(&scope, history);
            let restore = PreparedRestore::load(&timeline, request, sealed_time_ms).await?;
            restore.verify_source(&scope, &snapshot, true).await?;
            restore
        };
        Ok(
            match restore
                .build_state(&scope, state, None, tombstone.checkpoint_position, true)
                .await?
            {
                RestorePlan::Replayed(position) => RestorePlan::Replayed(position),
                RestorePlan::Pending(state) => RestorePlan::Pending(state.encode()),
            },
        )
    }

    /// Returns the checkpoint state of an empty tenant.
    pub async fn encode_created_state(
        &self,
        tenant: &TenantName,
        tombstone: Option<&Manifest>,
        declarations: &Schema,
    ) -> Result<Bytes, ApiError> {
        let position =
            tombstone.map_or(Position(0), |tombstone| tombstone.checkpoint_position.next());
        let (scope, _guard) = self.create_scope(tenant, tombstone);
        let (schema, trailer) = self.inherit_name(&scope, tombstone).await?;
        let schema =
            schema.add_fields(declarations, &[])?.prepare_for_storage(self.get_write_version())?;
        let mut state = CheckpointState::new(
            encode_empty_state(schema.clone(), self.get_write_version()),
            declarations,
            trailer,
        );
        if schema.get_retention_ms() > 0 {
            let (encoded_snapshot, time_ms) = (state.snapshot.clone(), scope.get_unix_time_ms());
            let root =
                RootCandidate { position, schema: Arc::new(schema), encoded_snapshot, time_ms };
            // An object under a name without a manifest would look like a lost manifest.
            state.history = Some(History::start_inline(&scope, &root)?);
        }
        Ok(state.encode())
    }
}
