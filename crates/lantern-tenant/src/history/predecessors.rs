//! The histories of the deleted tenants that had this name before.
//!
//! Creating a tenant by mistake must make no deletion final, but the new tenant may belong to someone
//! else. So the manifest keeps the old history until its own deadline, apart from the new one, and
//! only an operator's copy reads it.

use std::ops::Range;

use bytes::Bytes;
use lantern_api::{ApiError, Position};
use lantern_bucket::Priority;
use lantern_log::Manifest;
use lantern_run::RunError;
use serde::{Deserialize, Serialize};

use super::{
    History, ValueReader,
    archive::{Archive, Restoration},
    index::Entry,
    store::{ValueLocation, write_value},
    store_reminder,
};
use crate::{
    TenantContext,
    checkpoint_state::{CheckpointState, StateTrailer},
    scope::TenantScope,
};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Predecessor {
    positions: Range<Position>,
    times_ms: Range<u64>,
    /// The bucket has a reminder for this time.
    pub erasure_time_ms: u64,
    history: ValueLocation,
}

impl Predecessor {
    /// Stores `history`, whose successor was created at `end_time_ms`.
    pub(super) async fn store(
        scope: &TenantScope,
        history: &History,
        end_position: Position,
        end_time_ms: u64,
    ) -> Result<Self, RunError> {
        let (start_position, start_time_ms) = history.get_start();
        Ok(Self {
            positions: start_position..end_position,
            times_ms: start_time_ms..end_time_ms,
            erasure_time_ms: history.get_erasure_time_ms(),
            history: write_value(scope, history).await?,
        })
    }

    pub(super) fn contains_point(&self, position: Option<Position>, time_ms: Option<u64>) -> bool {
        position.is_some_and(|position| self.positions.contains(&position))
            || time_ms.is_some_and(|time_ms| self.times_ms.contains(&time_ms))
    }

    pub async fn read_history(&self, reader: &ValueReader) -> Result<History, RunError> {
        reader.read_value(&self.history).await
    }

    /// Returns the name of every object that this predecessor needs.
    pub async fn list_object_names(&self, reader: &ValueReader) -> Result<Vec<String>, RunError> {
        let mut names = self.read_history(reader).await?.list_object_names(reader).await?;
        if let ValueLocation::Object { name, .. } = &self.history {
            names.insert(name.clone());
        }
        Ok(Vec::from_iter(names))
    }
}

impl History {
    /// Returns the last root at which the name was created again. Such a root has no objects.
    async fn find_recreation(&self, reader: &ValueReader) -> Result<Option<Entry>, RunError> {
        let (mut roots, _) = self.roots.list_range(reader, None, Position(u64::MAX)).await?;
        roots.retain(|root| root.object_names.is_empty() && root.position > self.get_start().0);
        while let Some(root) = roots.pop() {
            let leaf = self.archives.find_last_leaf(reader, |leaf| leaf.position <= root.position);
            let Some(leaf) = leaf.await? else { continue };
            let archive: Archive = reader.read_value(&leaf.value).await?;
            let record = archive.iterate_records().find(|(position, _)| *position == root.position);
            let restoration = record.and_then(|(_, record)| Restoration::decode_record(record));
            if restoration.is_some_and(|restoration| restoration.source_position.is_none()) {
                return Ok(Some(root));
            }
        }
        Ok(None)
    }

    /// Removes and returns what precedes the last recreation, in a state without a trailer.
    pub(super) async fn split_inherited(
        &mut self,
        reader: &ValueReader,
    ) -> Result<Option<Self>, RunError> {
        let Some(root) = self.find_recreation(reader).await? else { return Ok(None) };
        let is_old_root = |other: &Entry| other.position < root.position;
        let is_old_archive = |archive: &Entry| archive.position <= root.position;
        let mut inherited = self.clone();
        inherited.roots.retain_prefix(reader, is_old_root).await?;
        inherited.archives.retain_prefix(reader, is_old_archive).await?;
        inherited.tail = Archive::new(root.position, Default::default());
        inherited.reminder_time_ms = root.time_ms + self.retention_ms;
        self.roots.remove_prefix(reader, is_old_root).await?;
        self.archives.remove_prefix(reader, is_old_archive).await?;
        Ok(Some(inherited))
    }
}

impl CheckpointState {
    /// A writer that stores no trailer continues the history of a deleted tenant in the next one of
    /// its name. This turns such a part into a predecessor.
    pub(super) async fn separate_inherited_history(
        &mut self,
        scope: &TenantScope,
    ) -> Result<(), RunError> {
        let (Some(history), None) = (&mut self.history, &self.trailer) else { return Ok(()) };
        let mut trailer = StateTrailer::default();
        let reader = ValueReader::from_scope(scope, Priority::Log);
        if let Some(inherited) = history.split_inherited(&reader).await? {
            store_reminder(scope, inherited.get_erasure_time_ms()).await?;
            let (position, time_ms) = history.get_start();
            let predecessor = Predecessor::store(scope, &inherited, position, time_ms).await?;
            trailer.predecessors.push(predecessor);
        }
        self.trailer = Some(trailer);
        Ok(())
    }
}

impl TenantContext {
    /// Returns the checkpoint state with which the epoch after `manifest` starts.
    pub async fn encode_opened_state(&self, manifest: &Manifest) -> Result<Bytes, ApiError> {
        if manifest.incarnation.0 <= 1 {
            return Ok(manifest.checkpoint_state.clone());
        }
        let mut state = CheckpointState::decode(&manifest.checkpoint_state)?;
        let (scope, _guard) = self.create_scope(&manifest.tenant, Some(manifest));
        match state.separate_inherited_history(&scope).await {
            // The present data stays available, but no part of the history is known to be its own.
            Err(error @ (RunError::Corrupt { .. } | RunError::NotFound { .. })) => {
                scope.report_failure("HistorySeparation", &error.into());
                state.history = None;
            }
            result => result?,
        }
        Ok(state.encode())
    }
}
