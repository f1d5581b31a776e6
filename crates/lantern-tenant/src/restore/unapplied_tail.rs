//! The records after the checkpoint, if a damaged run prevents applying them.
//!
//! A restore replaces all rows and edges, so it needs only the schema and the request ids of these
//! records. The history keeps them whole, and can replay them once the run is repaired.

use bytes::Bytes;
use lantern_api::{ErrorCode, Position};
use lantern_scheduler::PriorityGuard;
use lantern_snapshot::Effect;

use crate::{
    TenantError, checkpoint::Checkpoint, checkpoint_state::CheckpointState, engine::Engine,
    error::Result, head::HeadState, record::decode_record, view::View,
};

pub(super) struct UnappliedTail {
    pub records: Vec<Bytes>,
    /// Has the position, schema and request ids after `records`, but the rows and edges before them.
    /// It must never be queried or published.
    pub request_view: View,
}

impl Engine {
    /// Returns the confirmed records after the published checkpoint, once the next has failed with `error`.
    /// Returns `error` unless that is corruption and the tenant has a history with all those records.
    pub(super) async fn read_unapplied_tail(
        &self,
        checkpoint: &Checkpoint,
        error: TenantError,
    ) -> Result<UnappliedTail> {
        if !matches!(&error, TenantError::Api(error) if error.code == ErrorCode::Corruption)
            || self.checkpointer.get_history().is_none()
        {
            return Err(error);
        }
        self.head.wait_for_download(HeadState::find_download).await?;
        // `checkpoint` may have records whose edge deletions need the damaged run.
        let (published, _objects) = self.checkpointer.get_published_checkpoint();
        let (start, end) = (published.position, self.log.get_confirmed_position());
        let records =
            self.head.lock_state().get_unarchived_records().get_range(start, end).map(Vec::from);
        let records = records.filter(|records| !records.is_empty()).ok_or(error)?;
        let encoded = published.encoded_snapshot;
        let view =
            View::open(&self.scope.get_context().store, self.scope.get_objects(), start, &encoded)?;
        let decode_without_writes = |position, record: &Bytes| {
            let mut change = decode_record(position, record)?;
            change.effects.retain(|effect| matches!(effect, Effect::SetSchema(_)));
            Ok(change)
        };
        let entries = Vec::from_iter((start.0 + 1..).map(Position).zip(records.iter().cloned()));
        let (flushed, unflushed) =
            entries.split_at((checkpoint.get_position().0 - start.0) as usize);
        let mut view = view.apply_records_with(flushed, decode_without_writes).await?;
        view.commit_count = checkpoint.get_view().commit_count;
        let request_view = view.apply_records_with(unflushed, decode_without_writes).await?;
        Ok(UnappliedTail { records, request_view })
    }

    /// Closes admission, and returns the last state. If there is an unapplied tail, the state's
    /// snapshot and history end before it, so only a restored state may be published.
    pub(super) async fn close_log_for_restore(
        &self,
    ) -> Result<(PriorityGuard<Checkpoint>, CheckpointState, Option<UnappliedTail>)> {
        let error = match self.checkpointer.close_log().await {
            Ok((checkpoint, state)) => return Ok((checkpoint, state, None)),
            Err(error) => error,
        };
        let checkpoint = self.checkpointer.lock_checkpoint().await;
        let tail = self.read_unapplied_tail(&checkpoint, error.clone()).await?;
        if tail.request_view.get_position() != self.log.get_last_position() {
            return Err(error);
        }
        let pins = self.checkpointer.get_unexpired_pins();
        let (context, objects) = (self.scope.get_context(), self.scope.get_objects());
        let (published, _objects) = self.checkpointer.get_published_checkpoint();
        let view =
            View::open(&context.store, objects, published.position, &published.encoded_snapshot)?;
        let mut base = Checkpoint::new(context, objects, view, published.encoded_snapshot, &pins);
        let mut state = self.checkpointer.create_manifest_state(&mut base, &pins).await?;
        state.counts.commit_count = tail.request_view.commit_count;
        let head = self.head.lock_state();
        state.vector_history = head.get_vector_history().clone();
        state.trailer.get_or_insert_default().field_changes =
            Some(head.get_field_changes().clone());
        Ok((checkpoint, state, Some(tail)))
    }
}
