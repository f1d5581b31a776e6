//! Builds the first checkpoint state of a copy. The two tenants share no object.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::future::try_join_all;

use lantern_api::{ApiError, ErrorCode, Position, RestoreRequest, TenantName};
use lantern_bucket::Priority;
use lantern_cache::ReadOptions;
use lantern_log::Manifest;
use lantern_run::{RunError, TenantSchema};
use lantern_snapshot::{PartStatistics, Snapshot};

use super::{
    History, RootCandidate, ValueReader,
    restore::{
        PreparedRestore, create_request_change, find_earlier_restore, rewrite_parts, store_snapshot,
    },
    timeline::{Timeline, report_missing_history},
};
use crate::{
    TenantContext, checkpoint_state::CheckpointState, collection::format_object_prefix,
    engine::Engine, error::Result, scope::TenantScope,
};

/// Returns the key that a copy of the object `key` has in the epoch after `tombstone`.
pub fn format_copied_key(tombstone: &Manifest, key: &str) -> String {
    let unique_suffix = key.rsplit('-').next().unwrap_or(key);
    format!("{}{}-{unique_suffix}", format_object_prefix(&tombstone.tenant), tombstone.epoch.next())
}

/// Returns the keys of the runs of `snapshot` that hold request ids, or removed rows, edges or values.
async fn list_runs_with_dead_data(snapshot: &Snapshot) -> Result<BTreeSet<String>> {
    let parts = snapshot.load_parts().await?;
    let options = ReadOptions { priority: Priority::Checkpoint, retain_in_memory: false };
    let mut reads = Vec::new();
    for part in parts {
        reads.push(async move {
            snapshot.resolve_edge_deletions(part.get_id(), options.priority).await?;
            let Some(run) = part.get_data().get_run() else { return Ok(false) };
            run.has_request_table(options).await
        });
    }
    let parts = parts.iter().zip(try_join_all(reads).await?);
    let dead_parts =
        parts.zip(snapshot.get_part_statistics()).filter(|((_, has_requests), part)| {
            *has_requests
                || part.dead_row_count > 0
                || part.dead_edge_count > 0
                || part.overlay_size.row_count > 0
                || part.has_masked_fields
        });
    let runs = dead_parts.filter_map(|((part, _), _)| part.get_data().get_run());
    Ok(runs.map(|run| run.get_reference().key.clone()).collect())
}

/// Returns the rows and edges of `source` in objects of the scope's tenant. No erasure of the source
/// reaches those, so runs with dead data are rewritten. The store copies the others.
async fn copy_live_data(
    scope: &TenantScope,
    source: &Snapshot,
    schema: Arc<TenantSchema>,
    tombstone: &Manifest,
) -> Result<Snapshot> {
    let rewritten_keys = list_runs_with_dead_data(source).await?;
    let empty_snapshot = Snapshot::new(source.get_store().clone(), source.get_position());
    let snapshot = empty_snapshot.restore_data(source, schema).await?;
    let (mut rewritten_ids, mut copied_keys) = (Vec::new(), Vec::new());
    for part in snapshot.load_parts().await? {
        match part.get_data().get_run().map(|run| run.get_reference()) {
            Some(run) if rewritten_keys.contains(&run.key) => rewritten_ids.push(part.get_id()),
            Some(run) => copied_keys.extend(run.get_object_keys()),
            None => {}
        }
    }
    // This leaves the key of a rewritten run as it is.
    let format_key = |key: &str| format_copied_key(tombstone, key);
    let key_pairs = copied_keys.into_iter().map(|key| (key.clone(), format_key(&key))).collect();
    let copy = async {
        let bucket = source.get_store().cache.get_bucket();
        let result = bucket.copy_objects(key_pairs, Priority::Checkpoint).await;
        let missing_key = result.map_err(RunError::from)?.pop();
        missing_key.map_or(Ok(()), |key| Err(RunError::NotFound { key }.into()))
    };
    let is_rewritten = |part: &PartStatistics| rewritten_ids.contains(&part.id);
    let rewrite = rewrite_parts(scope, snapshot, Priority::Background, is_rewritten);
    Ok(futures::try_join!(rewrite, copy)?.0.rename_objects(format_key))
}

impl Engine {
    /// Returns the position at which `request` has created this tenant as a copy of `source`.
    pub async fn replay_copy(
        &self,
        source: &TenantName,
        request: &RestoreRequest,
    ) -> Result<Position> {
        let view = self.reads.read_linearizable_view().await?;
        let position = find_earlier_restore(&view.snapshot, request, Some(source)).await?;
        let message = format!("tenant {} already exists", self.scope.get_tenant());
        Ok(position.ok_or(ApiError::new(ErrorCode::TenantExists, message))?)
    }
}

/// The tenant that a copy reads.
pub struct CopySource {
    pub manifest: Manifest,
    /// The position to copy if the request selects none.
    pub pinned_position: Position,
    /// Whether the request may select a state of a predecessor.
    pub includes_predecessors: bool,
}

impl TenantContext {
    /// Like [`Engine::replay_copy`], for a target that is deleted but can be restored.
    pub async fn replay_deleted_copy(
        &self,
        tombstone: &Manifest,
        source: &TenantName,
        request: &RestoreRequest,
    ) -> Result<Position> {
        let state = CheckpointState::decode(&tombstone.checkpoint_state)?;
        let snapshot = Snapshot::open(self.store.clone(), Position(0), &state.snapshot)?;
        let position = find_earlier_restore(&snapshot, request, Some(source)).await?;
        let target = &tombstone.tenant;
        let message = format!("the deleted tenant {target} can still be restored; purge it first");
        Ok(position.ok_or(ApiError::new(ErrorCode::TenantExists, message))?)
    }

    /// Copies the state that `request` selects from `source`. Returns the checkpoint state that
    /// replaces `tombstone`. Rows keep their versions, so the position of `tombstone` must be at
    /// least that of `source`. Run it within [`Self::run_with_reminders`].
    pub async fn encode_copied_state(
        &self,
        source: &CopySource,
        tombstone: &Manifest,
        request: &RestoreRequest,
    ) -> Result<Bytes> {
        let source_snapshot = self.load_source(source, request).await?;
        let (scope, _guard) = self.create_scope(&tombstone.tenant, Some(tombstone));
        let (settings, trailer) = self.inherit_name(&scope, Some(tombstone)).await?;
        let schema = Arc::new(settings.restore_fields(source_snapshot.get_schema(), true));
        let snapshot = copy_live_data(&scope, &source_snapshot, schema.clone(), tombstone).await?;
        let position = tombstone.checkpoint_position.next();
        let change =
            create_request_change(&scope, request, Some(&source.manifest.tenant), position)?;
        let encoded_snapshot = store_snapshot(&scope, snapshot.apply(&[change]).await?).await?;
        let mut state =
            CheckpointState::new(encoded_snapshot.clone(), &schema.get_declarations(), trailer);
        state.last_write_position = position;
        if schema.get_retention_ms() > 0 {
            let root = RootCandidate {
                position,
                schema,
                encoded_snapshot,
                time_ms: scope.get_unix_time_ms(),
            };
            state.history = Some(History::start(&scope, &root).await?);
        }
        Ok(state.encode())
    }

    async fn load_source(&self, source: &CopySource, request: &RestoreRequest) -> Result<Snapshot> {
        let state = CheckpointState::decode(&source.manifest.checkpoint_state)?;
        let position =
            request.time.is_none().then(|| request.position.unwrap_or(source.pinned_position));
        if let Some((position, _, snapshot)) = state.pins.iter().find(|pin| Some(pin.0) == position)
        {
            return Ok(Snapshot::open(self.store.clone(), *position, snapshot)?);
        }
        let (scope, _guard) = self.create_scope(&source.manifest.tenant, Some(&source.manifest));
        let reader = ValueReader::from_scope(&scope, Priority::Query);
        let time_ms = request.parse_time()?;
        let predecessor = state.get_predecessors().iter().find(|predecessor| {
            source.includes_predecessors
                && self.is_in_future(predecessor.erasure_time_ms)
                && predecessor.contains_point(position, time_ms)
        });
        let mut history = match predecessor {
            Some(predecessor) => predecessor.read_history(&reader).await?,
            None => state.history.ok_or_else(report_missing_history)?,
        };
        if state.trailer.is_none() && !source.includes_predecessors {
            history.split_inherited(&reader).await?;
        }
        let timeline = Timeline::new(&scope, history);
        Ok(PreparedRestore::load(&timeline, RestoreRequest { position, ..request.clone() })
            .await?
            .source
            .snapshot)
    }
}
