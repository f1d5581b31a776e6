//! The interface through which `lantern-history` builds the state of a tenant that has no owner.
//!
//! A [`StateBuilder`] writes objects under the keys of the epoch after a manifest, and maintains the
//! private fields of a [`CheckpointState`]. It writes no manifest: its caller publishes the state.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{Position, RestoreRequest, TenantName};
use lantern_bucket::Priority;
use lantern_log::Manifest;
use lantern_run::{RunError, TenantSchema};
use lantern_snapshot::{Change, PartStatistics, Snapshot};
use tokio_util::sync::DropGuard;

use crate::{
    TenantContext,
    checkpoint_state::CheckpointState,
    error::Result,
    field_changes::FieldChanges,
    history::{History, RootCandidate, store_reminder},
    record::{RecordHeader, decode_header},
    restore::{create_request_change, rewrite_parts, store_snapshot},
    scope::TenantScope,
    view::View,
};

/// Dropping a builder cancels its builds.
pub struct StateBuilder {
    scope: Arc<TenantScope>,
    _cancellation_guard: DropGuard,
}

impl StateBuilder {
    /// Returns a builder for the tenant of `manifest`, in the epoch after it.
    pub fn new(context: &TenantContext, manifest: &Manifest) -> Self {
        let (scope, _cancellation_guard) = context.create_scope(&manifest.tenant, Some(manifest));
        Self { scope, _cancellation_guard }
    }

    /// Returns the first state and the schema of a tenant that replaces `tombstone` and has the fields of
    /// `source_schema`. It inherits the name's quotas and predecessors. The caller sets the state's snapshot.
    pub async fn create_copied_state(
        &self,
        tombstone: &Manifest,
        source_schema: &TenantSchema,
    ) -> Result<(CheckpointState, Arc<TenantSchema>)> {
        let (settings, mut trailer) =
            self.scope.get_context().inherit_name(&self.scope, Some(tombstone)).await?;
        let schema = Arc::new(settings.restore_fields(source_schema, true));
        trailer.field_changes = Some(FieldChanges::start_incarnation(&schema));
        Ok((CheckpointState::new(Bytes::new(), &schema.get_declarations(), trailer), schema))
    }

    /// Returns the snapshot of `state`, which is at `position`, after `records`. It adds their commits
    /// and schemas to `state`, but leaves that state's snapshot as it is.
    pub async fn apply_records(
        &self,
        state: &mut CheckpointState,
        position: Position,
        records: &[(Position, Bytes)],
    ) -> Result<Snapshot> {
        let store = &self.scope.get_context().store;
        let view = View::open(store, self.scope.get_objects(), position, &state.snapshot)?;
        if records.is_empty() {
            return Ok(view.snapshot);
        }
        let view = view.apply_records(records).await?;
        for (position, record) in records {
            if let Ok(RecordHeader::Schema(schema)) = decode_header(record) {
                state.vector_history.record_schema(*position, &schema.get_declarations());
            }
        }
        state.counts.commit_count += view.commit_count;
        Ok(view.snapshot)
    }

    /// Returns the change that commits the id of `request`, a copy of `source_tenant`, at `position`.
    pub fn create_copy_change(
        &self,
        request: &RestoreRequest,
        source_tenant: &TenantName,
        position: Position,
    ) -> Result<Change> {
        create_request_change(&self.scope, request, Some(source_tenant), position)
    }

    /// Returns `snapshot` with new runs in place of the parts for which `is_selected` holds.
    pub async fn rewrite_parts(
        &self,
        snapshot: Snapshot,
        priority: Priority,
        is_selected: impl Fn(&PartStatistics) -> bool,
    ) -> Result<Snapshot> {
        rewrite_parts(&self.scope, snapshot, priority, is_selected).await
    }

    /// Writes the memory parts of `snapshot` as runs, and returns its encoding.
    pub async fn store_snapshot(&self, snapshot: Snapshot) -> Result<Bytes> {
        store_snapshot(&self.scope, snapshot).await
    }

    /// Makes `position`, that of the snapshot of `state`, the last write. If the snapshot's `schema` has
    /// a retention, a new history starts there. Any earlier history is removed.
    pub async fn restart_history(
        &self,
        state: &mut CheckpointState,
        position: Position,
        schema: Arc<TenantSchema>,
    ) -> Result<()> {
        (state.last_write_position, state.history) = (position, None);
        if schema.get_retention_ms() > 0 {
            let (encoded_snapshot, time_ms) =
                (state.snapshot.clone(), self.scope.get_unix_time_ms());
            let root = RootCandidate { position, schema, encoded_snapshot, time_ms };
            state.history = Some(History::start(&self.scope, &root).await?);
        }
        Ok(())
    }

    /// Makes some node collect the tenant's unreferenced objects after `delay`.
    pub async fn store_reminder(&self, delay: Duration) -> Result<(), RunError> {
        store_reminder(&self.scope, self.scope.get_store_time_ms() + delay.as_millis() as u64).await
    }
}
