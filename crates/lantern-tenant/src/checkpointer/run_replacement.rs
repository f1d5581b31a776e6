//! Installs a merge in every snapshot of the manifest: the checkpoint, the pins and the roots.

use std::{ops::Range, slice, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::Position;
use lantern_bucket::Priority;
use lantern_scheduler::Class;
use lantern_snapshot::{MergeOutput, Snapshot};

use super::Checkpointer;
use crate::{error::Result, object_keys::create_object_key, view::View};

/// How often a replacement looks whether another merge of its input has ended.
const RESERVATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Checkpointer {
    /// Publishes a manifest whose snapshots at `positions` name no input of `merge`. They must all
    /// derive from the state that was merged.
    pub async fn replace_run(
        self: &Arc<Self>,
        merge: &MergeOutput,
        positions: &Range<Position>,
    ) -> Result<()> {
        let mut checkpoint = loop {
            let mut checkpoint = self.lock_checkpoint().await;
            let view = checkpoint.get_view().clone();
            if !positions.contains(&view.get_position()) {
                break checkpoint;
            }
            let Some(merge) = view.snapshot.adopt_merge(merge).await? else { break checkpoint };
            if let Ok(_reservation) = view.reserve_parts(merge.get_input_ids()) {
                self.install_merges(&mut checkpoint, view, slice::from_ref(&merge)).await?;
                break checkpoint;
            }
            drop(checkpoint);
            tokio::time::sleep(RESERVATION_POLL_INTERVAL).await;
        };
        let (context, objects) = (self.scope.get_context(), self.scope.get_objects());
        let mut pins = self.get_unexpired_pins();
        for (&position, pin) in &mut pins {
            if let Some(state) =
                self.encode_merged(merge, positions, position, pin.encoded_snapshot.clone()).await?
            {
                pin.view = View::open(&context.store, objects, position, &state)?;
                pin.encoded_snapshot = state;
            }
        }
        let mut state = self.create_manifest_state(&mut checkpoint, &pins).await?;
        if let Some(history) = &mut state.history {
            let encode_root =
                |position, state| self.encode_merged(merge, positions, position, state);
            history.replace_roots(&self.scope, encode_root).await?;
        }
        self.publish_state(&mut checkpoint, pins, state).await?;
        if self.get_history().is_some() {
            checkpoint.retain_linked_objects();
        }
        Ok(())
    }

    /// Returns the encoded snapshot `state` with `merge` installed, or `None` if it lacks an input or
    /// its `position` is outside `positions`.
    async fn encode_merged(
        &self,
        merge: &MergeOutput,
        positions: &Range<Position>,
        position: Position,
        state: Bytes,
    ) -> Result<Option<Bytes>> {
        if !positions.contains(&position) {
            return Ok(None);
        }
        let (store, merge) = (self.scope.get_context().store.clone(), merge.clone());
        let marks_key = create_object_key(&self.scope);
        let write_version = self.scope.get_context().get_write_version();
        let encode = async move {
            let snapshot = Snapshot::open(store, position, &state)?;
            let Some(merge) = snapshot.adopt_merge(&merge).await? else { return Ok(None) };
            let snapshot = snapshot.replace_parts(&merge)?;
            Ok(Some(
                snapshot
                    .encode_state(&marks_key, None, write_version, Priority::Checkpoint)
                    .await?
                    .bytes,
            ))
        };
        self.scope.spawn_task(Class::Checkpoint, encode).abort_on_drop().await
    }
}
