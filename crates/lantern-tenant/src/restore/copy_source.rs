//! Selects the state that a copy reads, from the manifest of a tenant that another node may own.

use lantern_api::{Position, RestoreRequest};
use lantern_bucket::Priority;
use lantern_log::{Manifest, ManifestState};
use lantern_snapshot::Snapshot;

use super::PreparedRestore;
use crate::{
    TenantContext,
    checkpoint_state::CheckpointState,
    error::Result,
    history::{Timeline, ValueReader, report_missing_history},
};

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
    /// Returns the state that `request` selects from the pins or the histories of `source`.
    pub async fn load_copy_source(
        &self,
        source: &CopySource,
        request: &RestoreRequest,
    ) -> Result<Snapshot> {
        let state = match source.manifest.state {
            ManifestState::Deleted => self.decode_unexpired_state(&source.manifest)?,
            _ => CheckpointState::decode(&source.manifest.checkpoint_state)?,
        };
        self.observe_state(&state.snapshot);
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
