//! Histories that start with those of the name's earlier tenants.
//!
//! A node of protocol version 2 continues a deleted tenant's history in the next tenant of its name,
//! and drops the predecessors of every manifest that it writes. So while such a node may join, the
//! inherited part stays in the history and is hidden from reads. From write version 3 on, a manifest
//! write *separates* it as a [`Predecessor`].

use lantern_api::{ApiError, ErrorCode, Position};
use lantern_bucket::Priority;
use lantern_log::Manifest;
use lantern_run::RunError;

use super::{
    History, Predecessor, ValueReader,
    archive::{Archive, Restoration},
    index::Entry,
    store_reminder,
};
use crate::{TenantContext, checkpoint_state::CheckpointState, scope::TenantScope};

const PREDECESSOR_WRITE_VERSION: u8 = 3;
/// Each predecessor of a separation takes four sequential requests, during which checkpoints wait.
const MAX_SEPARATED_COUNT: usize = 8;

/// The position and the Unix time in milliseconds at which a name was last created again.
pub(super) type Recreation = (Position, u64);

impl TenantContext {
    /// Returns whether every node that can own a tenant keeps the predecessors of its manifest.
    pub fn supports_predecessors(&self) -> bool {
        self.get_write_version() >= PREDECESSOR_WRITE_VERSION
    }

    /// Fails if an owner could drop the predecessors of `histories` before they expire.
    fn check_separation(&self, histories: &[(History, Recreation)]) -> Result<(), ApiError> {
        if self.supports_predecessors()
            || !histories
                .iter()
                .any(|(history, _)| self.is_in_future(history.get_erasure_time_ms()))
        {
            return Ok(());
        }
        let message = format!(
            "until the upgrade reaches write version {PREDECESSOR_WRITE_VERSION}, a purge or a lower \
             retention_seconds could erase an earlier tenant of this name. Retry then, or erase \
             both tenants' histories by a purge with `admin` on all tenants"
        );
        Err(ApiError::new(ErrorCode::Unavailable, message))
    }

    /// Fails if a node of protocol version 2 could erase an earlier tenant of `manifest` by setting
    /// `retention_seconds`. For a purge, that is 0.
    pub async fn check_shared_retention(
        &self,
        manifest: &Manifest,
        retention_seconds: u64,
    ) -> Result<(), ApiError> {
        if manifest.incarnation.0 <= 1 {
            return Ok(());
        }
        let mut state = CheckpointState::decode(&manifest.checkpoint_state)?;
        state.history.take_if(|history| history.retention_ms / 1000 <= retention_seconds);
        let (scope, _guard) = self.create_scope(&manifest.tenant, Some(manifest));
        self.check_separation(&state.split_inherited_histories(&scope).await?)
    }

    /// Stores a due reminder if the history of `manifest` may have a part that can be separated. That
    /// part's own reminder is gone if it was due before write version 3.
    pub async fn schedule_separation(&self, manifest: &Manifest) -> Result<(), RunError> {
        if self.supports_predecessors()
            && manifest.incarnation.0 > 1
            && let Ok(state) = CheckpointState::decode(&manifest.checkpoint_state)
            && state.get_inherited_deadline_ms().is_some()
        {
            let (scope, _guard) = self.create_scope(&manifest.tenant, None);
            store_reminder(&scope, scope.get_store_time_ms()).await?;
        }
        Ok(())
    }

    /// Returns whether `manifest` keeps the history of an earlier tenant of its name.
    pub async fn has_earlier_tenants(&self, manifest: &Manifest) -> Result<bool, RunError> {
        let state = CheckpointState::decode(&manifest.checkpoint_state)?;
        let (scope, _guard) = self.create_scope(&manifest.tenant, Some(manifest));
        Ok(!state.get_predecessors().is_empty() || state.find_recreation(&scope).await?.is_some())
    }

    /// Returns whether `position` or `time_ms` selects an earlier tenant of the name of `manifest`.
    pub async fn selects_earlier_tenant(
        &self,
        manifest: &Manifest,
        position: Option<Position>,
        time_ms: Option<u64>,
    ) -> Result<bool, RunError> {
        let state = CheckpointState::decode(&manifest.checkpoint_state)?;
        let (scope, _guard) = self.create_scope(&manifest.tenant, Some(manifest));
        let (start_position, start_time_ms) =
            state.find_recreation(&scope).await?.unwrap_or_default();
        Ok(position.is_some_and(|position| position < start_position)
            || time_ms.is_some_and(|time_ms| time_ms < start_time_ms)
            || state.get_predecessors().iter().any(|other| other.contains_point(position, time_ms)))
    }
}

impl History {
    /// Returns the last root at which the name was created again, and the deleted tenant's retention
    /// in milliseconds. Such a root has no objects.
    async fn find_recreation_root(
        &self,
        reader: &ValueReader,
    ) -> Result<Option<(Entry, u64)>, RunError> {
        let (mut roots, _) = self.roots.list_range(reader, None, Position(u64::MAX)).await?;
        roots.retain(|root| root.object_names.is_empty() && root.position > self.get_start().0);
        while let Some(root) = roots.pop() {
            let leaf = self.archives.find_last_leaf(reader, |leaf| leaf.position <= root.position);
            let Some(leaf) = leaf.await? else { continue };
            let mut archive: Archive = reader.read_value(&leaf.value).await?;
            let record = archive.iterate_records().find(|(position, _)| *position == root.position);
            let restoration = record.and_then(|(_, record)| Restoration::decode_record(record));
            if restoration.is_some_and(|restoration| restoration.source_position.is_none()) {
                archive.split_until(root.position);
                return Ok(Some((root, archive.schema.get_retention_ms())));
            }
        }
        Ok(None)
    }

    pub(super) async fn find_recreation(
        &self,
        scope: &TenantScope,
    ) -> Result<Option<Recreation>, RunError> {
        let root =
            self.find_recreation_root(&ValueReader::from_scope(scope, Priority::Query)).await?;
        Ok(root.map(|(root, _)| (root.position, root.time_ms)))
    }

    /// Removes and returns what precedes the last recreation, with the retention of its last tenant.
    async fn split_inherited(&mut self, reader: &ValueReader) -> Result<Option<Self>, RunError> {
        let Some((root, retention_ms)) = self.find_recreation_root(reader).await? else {
            return Ok(None);
        };
        let is_old_root = |other: &Entry| other.position < root.position;
        let is_old_archive = |archive: &Entry| archive.position <= root.position;
        let mut inherited = self.clone();
        inherited.roots.retain_prefix(reader, is_old_root).await?;
        inherited.archives.retain_prefix(reader, is_old_archive).await?;
        inherited.tail = Archive::new(root.position, Default::default());
        inherited.retention_ms = retention_ms;
        self.roots.remove_prefix(reader, is_old_root).await?;
        self.archives.remove_prefix(reader, is_old_archive).await?;
        Ok(Some(inherited))
    }
}

impl CheckpointState {
    /// Returns an upper bound of the deadline of the history's inherited part, or `None` if the
    /// history is known to have no such part.
    pub fn get_inherited_deadline_ms(&self) -> Option<u64> {
        let history = self.history.as_ref()?;
        match &self.trailer {
            Some(trailer) => trailer.inherited_deadline_ms,
            None => Some(history.last_time_ms + history.retention_ms),
        }
    }

    /// Returns the end of the history's inherited part, if it has one.
    pub(super) async fn find_recreation(
        &self,
        scope: &TenantScope,
    ) -> Result<Option<Recreation>, RunError> {
        match self.history.as_ref().filter(|_| self.get_inherited_deadline_ms().is_some()) {
            Some(history) => history.find_recreation(scope).await,
            None => Ok(None),
        }
    }

    /// Removes the history's inherited part, and returns each tenant's history with its end.
    async fn split_inherited_histories(
        &mut self,
        scope: &TenantScope,
    ) -> Result<Vec<(History, Recreation)>, RunError> {
        let (Some(deadline_ms), Some(history)) =
            (self.get_inherited_deadline_ms(), &mut self.history)
        else {
            return Ok(Vec::new());
        };
        let reader = ValueReader::from_scope(scope, Priority::Checkpoint);
        let mut histories = Vec::new();
        let mut end = None;
        let mut remainder = history.split_inherited(&reader).await?;
        while let Some(mut inherited) = remainder.take() {
            let mut last = inherited.clone();
            match last.split_inherited(&reader).await {
                Ok(earlier) if earlier.is_none() || histories.len() + 1 < MAX_SEPARATED_COUNT => {
                    (inherited, remainder) = (last, earlier)
                }
                // The shared retention stands for the tenants beyond that count or hidden by damage.
                Ok(_) | Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => {
                    inherited.retention_ms = inherited.retention_ms.max(history.retention_ms);
                }
                Err(error) => return Err(error),
            }
            let end = end.replace(inherited.get_start()).unwrap_or(history.get_start());
            inherited.reminder_time_ms = deadline_ms.min(end.1 + inherited.retention_ms);
            histories.push((inherited, end));
        }
        histories.reverse();
        self.trailer.get_or_insert_default().inherited_deadline_ms = None;
        Ok(histories)
    }

    /// Turns the history's inherited part into predecessors. Before write version 3, it fails with
    /// `unavailable` unless that part has expired. Discard this state after an error.
    pub async fn separate_inherited_history(
        &mut self,
        scope: &TenantScope,
    ) -> Result<(), ApiError> {
        let histories = self.split_inherited_histories(scope).await?;
        scope.get_context().check_separation(&histories)?;
        Ok(self.store_predecessors(scope, histories).await?)
    }

    /// Like [`Self::separate_inherited_history`] for the state of `tombstone`, but does nothing
    /// before write version 3 or if the history is damaged. Returns whether the state changed.
    pub(super) async fn separate_intact_history(
        &mut self,
        scope: &TenantScope,
        tombstone: &Manifest,
    ) -> Result<bool, RunError> {
        if !scope.get_context().supports_predecessors()
            || tombstone.incarnation.0 <= 1
            || self.get_inherited_deadline_ms().is_none()
        {
            return Ok(false);
        }
        let mut state = self.clone();
        match state.split_inherited_histories(scope).await {
            Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => return Ok(false),
            histories => state.store_predecessors(scope, histories?).await?,
        }
        *self = state;
        Ok(true)
    }

    async fn store_predecessors(
        &mut self,
        scope: &TenantScope,
        histories: Vec<(History, Recreation)>,
    ) -> Result<(), RunError> {
        for (history, (position, time_ms)) in histories {
            store_reminder(scope, history.get_erasure_time_ms()).await?;
            if scope.get_context().is_in_future(history.get_erasure_time_ms()) {
                let predecessor = Predecessor::store(scope, &history, position, time_ms).await?;
                self.trailer.get_or_insert_default().predecessors.push(predecessor);
            }
        }
        Ok(())
    }
}
