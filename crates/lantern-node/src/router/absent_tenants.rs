//! Answers requests for a tenant that does not exist or cannot be opened.

use std::time::Duration;

use lantern_api::{
    ApiError, DeletedTenant, Epoch, ErrorCode, PositionResponse, TenantGeneration, TenantName,
    TenantOperation,
};
use lantern_log::{LogError, StoredManifest};
use lantern_tenant::{TenantContext, has_history, is_retaining_tombstone};
use serde::Serialize;

use super::Router;
use crate::{
    NodeReply, NodeRequest,
    errors::{convert_log_error, create_incarnation_error},
    operation::classify_operation,
};

/// The largest integer that every JSON parser keeps exact.
const MAX_SAFE_INTEGER: u64 = (1 << 53) - 1;

impl Router {
    /// Answers a generation lookup for a tenant that cannot be opened, which can still be deleted.
    /// An unreadable manifest has incarnation 0.
    pub(super) async fn read_damaged_generation(&self, tenant: &TenantName) -> NodeReply {
        let incarnation = match self.context.log.read_manifest(tenant).await {
            Ok(Some(manifest)) => manifest.incarnation,
            Ok(None) | Err(LogError::Corruption { .. }) => Epoch(0),
            Err(error) => return convert_log_error(error).into(),
        };
        // The maximum skips no field, should the tenant be repaired before the change arrives.
        create_json_reply(&TenantGeneration { incarnation, drop_generation: MAX_SAFE_INTEGER })
    }
}

/// Returns the reply for a tenant that does not exist, or `None` if `request` may create it.
/// `tombstone_age` is a lower bound of the time since the deletion.
pub(crate) fn answer_absent_tenant(
    context: &TenantContext,
    request: &NodeRequest,
    tombstone: Option<&StoredManifest>,
    tombstone_age: Option<Duration>,
) -> Option<NodeReply> {
    let next_incarnation = tombstone.map_or(Epoch(1), |manifest| manifest.get_next_incarnation());
    let creates_tenant = classify_operation(&request.operation).may_create_tenant()
        && (request.operation != TenantOperation::Restore
            || tombstone.is_some_and(|tombstone| is_retaining_tombstone(tombstone)));
    let error = match (&request.operation, request.conditions.incarnation, tombstone) {
        (_, Some(expected), _) if creates_tenant && expected != next_incarnation => {
            create_incarnation_error(&request.tenant, expected)
        }
        _ if creates_tenant => return None,
        (TenantOperation::Delete, Some(expected), Some(tombstone))
            if expected == tombstone.incarnation =>
        {
            let position = tombstone.checkpoint_position;
            return Some(create_json_reply(&PositionResponse { position }));
        }
        (operation, ..) => {
            let message = format!("tenant {} does not exist", request.tenant);
            let mut error = ApiError::new(ErrorCode::TenantNotFound, message);
            if let Some(DeletedTenant { name, deleted_at, restorable_until }) =
                tombstone.and_then(|tombstone| context.describe_deleted_tenant(tombstone))
            {
                error.message = format!(
                    "tenant {name} was deleted at {deleted_at}; `lantern undelete` restores it until {restorable_until}"
                );
                error = error.with_detail("restorable_until", restorable_until);
            }
            if let Some(tombstone) = tombstone.filter(|tombstone| has_history(tombstone)) {
                error = error.with_detail("retained_incarnation", tombstone.incarnation.0);
            }
            if let Some(age) = tombstone_age.filter(|_| request.conditions.incarnation.is_some()) {
                error = error.with_detail("age_ms", age.as_millis() as u64);
            }
            match operation {
                TenantOperation::GetGeneration => {
                    error.with_detail("next_incarnation", next_incarnation.0)
                }
                _ => error,
            }
        }
    };
    Some(error.into())
}

pub(super) fn create_json_reply(response: &impl Serialize) -> NodeReply {
    let body = serde_json::to_vec(response).expect("response types have only string keys");
    NodeReply { status: 200, body: body.into(), owner: None, clock: None }
}
