//! Answers requests for a tenant that does not exist or cannot be opened.

use lantern_api::{
    ApiError, Epoch, ErrorCode, PositionResponse, TenantGeneration, TenantName, TenantOperation,
};
use lantern_log::{LogError, StoredManifest};
use serde::Serialize;

use super::Router;
use crate::{
    NodeReply, NodeRequest,
    errors::{convert_log_error, create_incarnation_error},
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

pub(super) fn may_create_tenant(operation: &TenantOperation) -> bool {
    matches!(
        operation,
        TenantOperation::PutSchema | TenantOperation::Restore | TenantOperation::CopyFrom { .. }
    )
}

/// Returns the reply for a tenant that does not exist, or `None` if `request` may create it.
pub(crate) fn answer_absent_tenant(
    request: &NodeRequest,
    tombstone: Option<&StoredManifest>,
) -> Option<NodeReply> {
    let next_incarnation = tombstone.map(|manifest| manifest.epoch).unwrap_or_default().next();
    let retained = tombstone.filter(|tombstone| tombstone.is_retaining_tombstone());
    let creates_tenant = may_create_tenant(&request.operation)
        && (request.operation != TenantOperation::Restore || retained.is_some());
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
            if let Some(tombstone) = retained {
                error = error.with_detail("retained_incarnation", tombstone.incarnation.0);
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
