//! Runs the separation of an inherited history on a checkpoint state. `history/inherited.rs` explains it.

use lantern_api::{Epoch, TenantName};
use lantern_run::RunError;

use super::CheckpointState;
use crate::{TenantContext, history::store_reminder, scope::TenantScope};

/// Returns whether the history in `checkpoint_state` may still need a separation.
pub fn may_have_inherited_history(incarnation: Epoch, checkpoint_state: &[u8]) -> bool {
    incarnation.0 > 1
        && CheckpointState::decode(checkpoint_state)
            .is_ok_and(|state| state.get_inherited_deadline_ms().is_some())
}

impl TenantContext {
    /// Stores a due reminder, which makes some node separate the history of `tenant`.
    pub async fn schedule_separation(&self, tenant: &TenantName) -> Result<(), RunError> {
        let (scope, _guard) = self.create_scope(tenant, None);
        store_reminder(&scope, scope.get_store_time_ms()).await
    }
}

impl CheckpointState {
    /// Returns an upper bound of the deadline of the history's inherited part, or `None` if the
    /// history is known to have no such part.
    pub(crate) fn get_inherited_deadline_ms(&self) -> Option<u64> {
        let history = self.history.as_ref()?;
        match &self.trailer {
            Some(trailer) => trailer.inherited_deadline_ms,
            None => Some(history.get_last_time_ms() + history.get_retention_ms()),
        }
    }

    /// Runs one step of the separation. Discard this state after an error.
    #[lantern_runtime::boxed_future]
    pub(crate) async fn separate_oldest_tenants(
        &mut self,
        scope: &TenantScope,
    ) -> Result<(), RunError> {
        let (Some(deadline_ms), Some(history)) =
            (self.get_inherited_deadline_ms(), &mut self.history)
        else {
            return Ok(());
        };
        let trailer = self.trailer.get_or_insert_default();
        trailer.inherited_deadline_ms =
            history.separate_oldest_tenants(scope, deadline_ms, &mut trailer.predecessors).await?;
        Ok(())
    }

    /// Runs all steps for the state of a tombstone, which no checkpoint waits for. After an error,
    /// this state has the result of the last complete step.
    pub(crate) async fn separate_all_tenants(
        &mut self,
        scope: &TenantScope,
        incarnation: Epoch,
    ) -> Result<(), RunError> {
        while incarnation.0 > 1 && self.get_inherited_deadline_ms().is_some() {
            let mut state = self.clone();
            state.separate_oldest_tenants(scope).await?;
            *self = state;
        }
        Ok(())
    }

    /// Like [`Self::separate_all_tenants`], but damage is no error. Returns whether this call has
    /// completed a separation.
    pub(crate) async fn separate_intact_history(
        &mut self,
        scope: &TenantScope,
        incarnation: Epoch,
    ) -> Result<bool, RunError> {
        let deadline_ms = self.get_inherited_deadline_ms();
        match self.separate_all_tenants(scope, incarnation).await {
            Ok(()) | Err(RunError::NotFound { .. } | RunError::Corrupt { .. }) => {
                Ok(self.get_inherited_deadline_ms() != deadline_ms)
            }
            Err(error) => Err(error),
        }
    }
}
