//! What a tombstone keeps, and passes on to the next tenant of its name.
//!
//! While the tenant can be restored, the tombstone has its last checkpoint state. After that, it has
//! an empty snapshot with the quotas, and the predecessors; without either, it has no state.

use bytes::Bytes;
use lantern_api::{
    ApiError, DeletedTenant, ErrorCode, Position, SettingKey, TenantName, format_time_ms,
};
use lantern_log::Manifest;
use lantern_run::{RunError, TenantSchema};
use lantern_snapshot::{Snapshot, encode_empty_state};

use crate::{
    TenantContext,
    checkpoint_state::{CheckpointState, StateTrailer},
    history::{History, Predecessor, RootCandidate, store_reminder, update_predecessors},
    scope::TenantScope,
};

/// The histories that a tombstone gives up. Each variant includes those before it.
#[derive(Clone, Copy, PartialEq)]
pub enum ErasureScope {
    Expired,
    /// That of the deleted tenant.
    Tenant,
    /// Those of its predecessors.
    Name,
}

/// Returns whether `tombstone` has the history of the tenant that it deleted, or is unreadable.
pub fn is_retaining_tombstone(tombstone: &Manifest) -> bool {
    !CheckpointState::decode(&tombstone.checkpoint_state).is_ok_and(|state| state.history.is_none())
}

/// Like [`is_retaining_tombstone`], but the history of a predecessor counts too.
pub fn has_history(tombstone: &Manifest) -> bool {
    !CheckpointState::decode(&tombstone.checkpoint_state)
        .is_ok_and(|state| state.history.is_none() && state.get_predecessors().is_empty())
}

/// Returns the error of a deletion without `purge` that cannot keep the history because of `cause`.
pub fn report_required_purge(cause: &str) -> ApiError {
    let message = format!(
        "the tenant was not deleted, because its history cannot be kept: {cause}. Repair the \
         objects that `lantern verify` names and retry, or erase it with purge=true. To replace it \
         from a backup, run `lantern restore --replace` instead of the purge"
    );
    ApiError::new(ErrorCode::Corruption, message)
}

fn copy_quotas(source: &TenantSchema, mut target: TenantSchema) -> TenantSchema {
    use SettingKey::*;
    for key in [CommitsPerSecond, QueriesPerSecond, LogicalBytes] {
        if let Some(value) = source.get_setting(key) {
            target.initialize_setting(key, value);
        }
    }
    target
}

/// Returns the state of a tombstone whose tenant, with `schema`, cannot be restored.
pub(crate) fn encode_final_state(
    schema: &TenantSchema,
    predecessors: Vec<Predecessor>,
    write_version: u8,
) -> Bytes {
    let quotas = copy_quotas(schema, TenantSchema::default());
    if quotas == TenantSchema::default() && predecessors.is_empty() {
        return Bytes::new();
    }
    let trailer = Some(StateTrailer { predecessors, ..Default::default() });
    let snapshot = encode_empty_state(quotas, write_version);
    CheckpointState { snapshot, trailer, ..Default::default() }.encode()
}

impl CheckpointState {
    /// Makes this checkpoint a root. Call before a restore or a deletion replaces it, so that bringing
    /// it back does not depend on older roots and archives, which nothing has read.
    pub(crate) async fn add_final_root(&mut self, scope: &TenantScope) -> Result<(), RunError> {
        let Some(history) = self.history.as_mut().filter(|history| !history.ends_with_root())
        else {
            return Ok(());
        };
        let root = RootCandidate {
            position: history.get_last_position(),
            schema: scope.get_context().decode_schema(&self.snapshot)?.into(),
            encoded_snapshot: self.snapshot.clone(),
            time_ms: scope.get_unix_time_ms(),
        };
        history.add_root(scope, root, None).await
    }
}

impl TenantContext {
    /// Returns the state of `tombstone` without the histories whose retention has ended.
    pub(crate) fn decode_unexpired_state(
        &self,
        tombstone: &Manifest,
    ) -> Result<CheckpointState, RunError> {
        let mut state = CheckpointState::decode(&tombstone.checkpoint_state)?;
        state.history.take_if(|history| !self.is_in_future(History::get_erasure_time_ms(history)));
        if let Some(trailer) = &mut state.trailer {
            trailer.predecessors.retain(|other| self.is_in_future(other.erasure_time_ms));
        }
        Ok(state)
    }

    /// Stores the reminder again if a history in the tombstone `state` is overdue, as it may be lost.
    pub(crate) async fn repair_erasure_reminder(
        &self,
        tenant: &TenantName,
        state: &[u8],
    ) -> Result<(), RunError> {
        let state = CheckpointState::decode(state)?;
        let deadlines_ms = state.get_predecessors().iter().map(|other| other.erasure_time_ms);
        match deadlines_ms.chain(state.history.as_ref().map(History::get_erasure_time_ms)).min() {
            Some(time_ms) if !self.is_in_future(time_ms) => {
                let (scope, _guard) = self.create_scope(tenant, None);
                store_reminder(&scope, time_ms).await
            }
            _ => Ok(()),
        }
    }

    /// Returns the tenant that `tombstone` has deleted, while it can be restored.
    pub fn describe_deleted_tenant(&self, tombstone: &Manifest) -> Option<DeletedTenant> {
        let history = self.decode_unexpired_state(tombstone).ok()?.history?;
        let erasure_time_ms = history.get_erasure_time_ms();
        Some(DeletedTenant {
            name: tombstone.tenant.clone(),
            deleted_at: format_time_ms(erasure_time_ms.saturating_sub(history.get_retention_ms())),
            restorable_until: format_time_ms(erasure_time_ms),
        })
    }

    fn decode_schema(&self, encoded_snapshot: &[u8]) -> Result<TenantSchema, RunError> {
        let snapshot = Snapshot::open(self.store.clone(), Position(0), encoded_snapshot)?;
        Ok(TenantSchema::clone(snapshot.get_schema()))
    }

    /// Returns the state of `tombstone` without the histories in `scope`.
    pub async fn encode_erased_state(
        &self,
        tombstone: &Manifest,
        scope: ErasureScope,
    ) -> Result<Bytes, ApiError> {
        let mut state = match self.decode_unexpired_state(tombstone) {
            Err(RunError::Corrupt { .. }) if scope != ErasureScope::Expired => {
                return Ok(Bytes::new());
            }
            result => result?,
        };
        if scope == ErasureScope::Tenant {
            let (tenant_scope, _guard) = self.create_scope(&tombstone.tenant, Some(tombstone));
            state.separate_all_tenants(&tenant_scope, tombstone.incarnation).await?;
        }
        if let Some(trailer) = &mut state.trailer {
            trailer.predecessors.retain(|other| {
                scope != ErasureScope::Name && self.is_in_future(other.erasure_time_ms)
            });
        }
        if scope == ErasureScope::Expired && state.history.is_some() {
            return Ok(state.encode());
        }
        let schema = match self.decode_schema(&state.snapshot) {
            Err(RunError::Corrupt { .. }) => TenantSchema::default(),
            result => result?,
        };
        Ok(encode_final_state(&schema, state.get_predecessors().to_vec(), self.get_write_version()))
    }

    /// Like [`Self::encode_erased_state`] with [`ErasureScope::Expired`], but it also removes the
    /// expired roots and archives of the histories that stay.
    pub async fn encode_shortened_state(&self, tombstone: &Manifest) -> Result<Bytes, ApiError> {
        let encoded = self.encode_erased_state(tombstone, ErasureScope::Expired).await?;
        let mut state = CheckpointState::decode(&encoded)?;
        let (scope, _guard) = self.create_scope(&tombstone.tenant, Some(tombstone));
        let mut is_changed = state.separate_intact_history(&scope, tombstone.incarnation).await?;
        if let Some(history) = &mut state.history {
            is_changed |= history.shorten_intact(&scope).await?;
        }
        if let Some(trailer) = &mut state.trailer {
            is_changed |= Box::pin(update_predecessors(&scope, &mut trailer.predecessors)).await?;
        }
        Ok(if is_changed { state.encode() } else { encoded })
    }

    /// Returns the settings and the trailer of a tenant that is created in place of `tombstone`.
    pub(crate) async fn inherit_name(
        &self,
        scope: &TenantScope,
        tombstone: Option<&Manifest>,
    ) -> Result<(TenantSchema, StateTrailer), RunError> {
        let (mut schema, mut trailer) = (TenantSchema::default(), StateTrailer::default());
        if let seconds @ 1.. = self.options.default_retention.as_secs() {
            schema.initialize_setting(SettingKey::RetentionSeconds, seconds);
        }
        let Some(tombstone) = tombstone else { return Ok((schema, trailer)) };
        let mut state = self.decode_unexpired_state(tombstone)?;
        // An earlier release has not done this for the deletion.
        Box::pin(state.add_final_root(scope)).await?;
        state.separate_intact_history(scope, tombstone.incarnation).await?;
        trailer.predecessors = state.get_predecessors().to_vec();
        trailer
            .predecessors
            .iter_mut()
            .for_each(|other| other.record_incarnation(tombstone.incarnation));
        if let Some(mut history) = state.history.take() {
            let (position, time_ms) =
                (tombstone.checkpoint_position.next(), scope.get_unix_time_ms());
            // If clocks differ, this record makes the times that may be the new tenant's ambiguous.
            history.add_recreation(scope, time_ms);
            trailer
                .predecessors
                .push(Predecessor::store(scope, &history, position, time_ms).await?);
        }
        Ok((copy_quotas(&self.decode_schema(&state.snapshot)?, schema), trailer))
    }
}
