//! Builds the first checkpoint state of a copy. The two tenants share no object.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use lantern_api::{ApiError, ErrorCode, Position, RestoreRequest, TenantName};
use lantern_bucket::Priority;
use lantern_log::{Manifest, ManifestState};
use lantern_run::{RunError, TenantSchema, verify_run};
use lantern_snapshot::{PartStatistics, Snapshot};
use lantern_threshold::Threshold;

use super::{
    History, RootCandidate, ValueReader,
    copy_cleaning::{CLEANING_PIN_ID, list_runs_with_dead_data},
    restore::{
        PreparedRestore, create_request_change, find_earlier_restore, rewrite_parts, store_snapshot,
    },
    timeline::{Timeline, report_missing_history},
};
use crate::{
    TenantContext, checkpoint_state::CheckpointState, collection::format_object_prefix,
    engine::Engine, error::Result, field_changes::FieldChanges, scope::TenantScope,
};

/// Up to this size of runs with dead data is rewritten before the reply, in a second or two.
const MAX_UNDEFERRED_BYTES: Threshold = Threshold::new(32 << 20, 64..=2048);
/// What exceeds this size is too. One busy core rewrites the rest in three minutes, which leaves
/// time for a crash and for the collection within the 15 minutes of an erasure of the source.
const MAX_DEFERRED_BYTES: Threshold = Threshold::new(8 << 30, 1024..=8192);

/// Returns the key that a copy of the object `key` has in the epoch after `tombstone`.
pub fn format_copied_key(tombstone: &Manifest, key: &str) -> String {
    let unique_suffix = key.rsplit('-').next().unwrap_or(key);
    format!("{}{}-{unique_suffix}", format_object_prefix(&tombstone.tenant), tombstone.epoch.next())
}

/// Returns the rows and edges of `source` in objects of the scope's tenant, and whether they need a
/// cleaning. No erasure of the source reaches those objects, so none may keep its dead data.
async fn copy_live_data(
    scope: &TenantScope,
    source: &Snapshot,
    schema: Arc<TenantSchema>,
    tombstone: &Manifest,
) -> Result<(Snapshot, bool)> {
    let empty_snapshot = Snapshot::new(source.get_store().clone(), source.get_position());
    let snapshot = empty_snapshot.restore_data(source, schema).await?;
    let mut runs = list_runs_with_dead_data(&snapshot).await?;
    runs.sort_by_key(|run| std::cmp::Reverse(run.summary.byte_count));
    let sizes = runs.iter().map(|run| run.summary.byte_count as usize);
    let may_defer = MAX_UNDEFERRED_BYTES.is_exceeded_by(sizes.clone().sum());
    let (mut rewritten_ids, mut deferred_bytes) = (Vec::new(), 0);
    for (run, size) in runs.iter().zip(sizes) {
        match may_defer && !MAX_DEFERRED_BYTES.is_exceeded_by(deferred_bytes + size) {
            true => deferred_bytes += size,
            false => rewritten_ids.push(run.id),
        }
    }
    let (bucket, mut copied_keys) = (source.get_store().cache.get_bucket(), BTreeSet::new());
    for part in snapshot.load_parts().await? {
        if let Some(run) = part.get_data().get_run()
            && !rewritten_ids.contains(&part.get_id())
        {
            // The store would copy damage too, and a repair of the source would not reach the copy.
            if let Some(error) = verify_run(bucket, run.get_reference()).await.pop() {
                return Err(error.into());
            }
            copied_keys.extend(run.get_reference().get_object_keys());
        }
    }
    // This leaves the key of a rewritten run as it is.
    let format_key = |key: &str| format_copied_key(tombstone, key);
    let key_pairs = copied_keys.into_iter().map(|key| (key.clone(), format_key(&key))).collect();
    let copy = async {
        let result = bucket.copy_objects(key_pairs, Priority::Checkpoint).await;
        let missing_key = result.map_err(RunError::from)?.pop();
        missing_key.map_or(Ok(()), |key| Err(RunError::NotFound { key }.into()))
    };
    let is_rewritten = |part: &PartStatistics| rewritten_ids.contains(&part.id);
    let rewrite = rewrite_parts(scope, snapshot, Priority::Background, is_rewritten);
    Ok((futures::try_join!(rewrite, copy)?.0.rename_objects(format_key), deferred_bytes > 0))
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
    /// The Unix time before the pin was requested, for a manifest without a sealed time.
    pub start_time_ms: u64,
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
    #[lantern_runtime::boxed_future]
    pub async fn encode_copied_state(
        &self,
        source: &CopySource,
        tombstone: &Manifest,
        request: &RestoreRequest,
    ) -> Result<Bytes> {
        let source_snapshot = self.load_source(source, request).await?;
        let (scope, _guard) = self.create_scope(&tombstone.tenant, Some(tombstone));
        let (settings, mut trailer) = self.inherit_name(&scope, Some(tombstone)).await?;
        let schema = Arc::new(settings.restore_fields(source_snapshot.get_schema(), true));
        trailer.field_changes = Some(FieldChanges::start_incarnation(&schema));
        let (snapshot, needs_cleaning) =
            copy_live_data(&scope, &source_snapshot, schema.clone(), tombstone).await?;
        let position = tombstone.checkpoint_position.next();
        let change =
            create_request_change(&scope, request, Some(&source.manifest.tenant), position)?;
        let encoded_snapshot = store_snapshot(&scope, snapshot.apply(&[change]).await?).await?;
        let mut state =
            CheckpointState::new(encoded_snapshot.clone(), &schema.get_declarations(), trailer);
        state.last_write_position = position;
        if needs_cleaning {
            let holders = [(Some(CLEANING_PIN_ID.into()), u64::MAX)].into();
            state.pins.push((position, holders, encoded_snapshot.clone()));
        }
        if schema.get_retention_ms() > 0 {
            let root = RootCandidate {
                position,
                schema,
                encoded_snapshot,
                time_ms: scope.get_unix_time_ms(),
            };
            state.history = Some(History::start(&scope, &root).await?);
        }
        Ok(state.encode_for_version(self.get_write_version()))
    }

    async fn load_source(&self, source: &CopySource, request: &RestoreRequest) -> Result<Snapshot> {
        let state = match source.manifest.state {
            ManifestState::Deleted => self.decode_unexpired_state(&source.manifest)?,
            _ => CheckpointState::decode(&source.manifest.checkpoint_state)?,
        };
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
        let may_be_inherited = state.get_inherited_deadline_ms().is_some();
        let mut history = match predecessor {
            Some(predecessor) => predecessor.read_history(&reader).await?,
            None => state.history.ok_or_else(report_missing_history)?,
        };
        if may_be_inherited && !source.includes_predecessors {
            history.remove_inherited_part(&scope).await?;
        }
        let sealed_time_ms = match source.manifest.state {
            ManifestState::Deleted => source.start_time_ms.max(history.get_last_time_ms()),
            // An owner of an earlier release stores none.
            _ => (state.trailer.and_then(|trailer| trailer.sealed_time_ms))
                .unwrap_or(source.start_time_ms),
        };
        let timeline = Timeline::new(&scope, history);
        let request = RestoreRequest { position, ..request.clone() };
        Ok(PreparedRestore::load(&timeline, request, sealed_time_ms).await?.source.snapshot)
    }
}
