//! Executes the requests that end an epoch with a manifest write: a restore and a deletion.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{
    ApiError, ChangesRequest, ErrorCode, Gate, Position, PurgeOptions, TenantOperation,
};
use lantern_history::read_changes;
use lantern_scheduler::{Class, MemoryAccount, TaskSize, WorkContext};
use lantern_tenant::{ErasureScope, RestorePlan, TenantError};

use super::Executor;
use crate::{NodeRequest, ownership::OpenTenant};

/// Returns whether a deletion also erases the history.
pub(crate) fn is_purge(request: &NodeRequest) -> bool {
    serde_json::from_slice(&request.body).is_ok_and(|options: PurgeOptions| options.purge)
}

/// Returns the histories that `request`, a deletion or a purge, erases.
pub(crate) fn get_erasure_scope(request: &NodeRequest) -> ErasureScope {
    match request.operation == TenantOperation::Purge || is_purge(request) {
        true if request.conditions.is_operator => ErasureScope::Name,
        true => ErasureScope::Tenant,
        false => ErasureScope::Expired,
    }
}

impl Executor {
    /// A change that no request may hold would block the feed for good. The ledger records it
    /// without a check instead, alone in its page and one at a time on this node.
    pub(super) async fn read_changes(
        &self,
        open: &OpenTenant,
        request: ChangesRequest,
    ) -> Result<Bytes, TenantError> {
        let tenant = &open.tenant;
        tenant.charge_rate_quota(Class::Query)?;
        let suspension = open.suspend_request();
        tenant.wait_for_record_after(request.after, Duration::from_millis(request.wait_ms)).await;
        drop(suspension);
        match read_changes(tenant, request.clone()).await {
            Err(TenantError::Api(error)) if error.code == ErrorCode::LimitExceeded => {
                let _guard = (self.oversized_change_lock.try_lock())
                    .map_err(|_| ApiError::overloaded(Gate::Memory, error.message))?;
                let (tenant, request) = (tenant.clone(), ChangesRequest { limit: 1, ..request });
                let read = Box::pin(async move { read_changes(&tenant, request).await });
                let cpu = self.context.tenant_context.get_cpu_scheduler();
                let task = cpu.spawn(WorkContext::get_current(), TaskSize::Unbounded, read);
                let page = task.abort_on_drop().await?;
                MemoryAccount::get_current()
                    .record_bytes(page.len())
                    .transfer_to_account(page.len());
                Ok(page)
            }
            result => result,
        }
    }

    pub(super) async fn restore_tenant(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
    ) -> Result<Position, TenantError> {
        let (restore, _reservation) = self.admission.parse_body(request)?;
        let drop_generation = request.conditions.drop_generation.unwrap_or(u64::MAX);
        let restore = match open.tenant.prepare_restore(restore, drop_generation).await? {
            RestorePlan::Replayed(position) => return Ok(position),
            RestorePlan::Pending(restore) => restore,
        };
        let transition = self.ownership.begin_closing(open).ok_or(TenantError::NotOwner)?;
        let (ownership, open) = (self.ownership.clone(), open.clone());
        // A detached task finishes the release even if the client disconnects.
        let release = self.context.runtime.spawn(async move {
            let result = open.tenant.release_restored(restore).await;
            if let Err(error) = &result {
                ownership.abandon_tenant(&open, &format!("its restore failed: {error}"));
            }
            drop(transition);
            result?
        });
        release.await
    }

    pub(super) async fn delete_tenant(
        &self,
        open: &Arc<OpenTenant>,
        request: &NodeRequest,
    ) -> Result<Position, TenantError> {
        let scope = get_erasure_scope(request);
        self.ownership.admit_deletion()?;
        open.tenant.prepare_deletion(scope).await?;
        self.context.tenant_context.check_write_deadline()?;
        let transition = self.ownership.begin_closing(open).ok_or(TenantError::NotOwner)?;
        let (ownership, open) = (self.ownership.clone(), open.clone());
        // A detached task finishes the deletion even if the client disconnects.
        let deletion = self.context.runtime.spawn(async move {
            let result = open.tenant.delete_with_scope(scope).await;
            let log = open.tenant.get_log();
            match &result {
                Ok(_) => ownership.record_tombstone(&open.name, log.get_epoch()),
                Err(error) => {
                    ownership.abandon_tenant(&open, &format!("its deletion failed: {error}"))
                }
            }
            drop(transition);
            result.map_err(|error| match error {
                // Only the steps before the tombstone's write report this.
                TenantError::Api(error) if error.code == ErrorCode::Corruption => error.into(),
                // The tombstone may have been written before another node replaced it.
                error => error.mark_outcome_unknown().into(),
            })
        });
        deletion.await
    }
}
