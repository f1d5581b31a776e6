//! Builds the first state of a tenant that is created, undeleted or copied.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use lantern_api::{
    ApiError, COPY_PIN_PREFIX, CopyRequest, Epoch, ErrorCode, Outcome, PinRequest, Position,
    PositionResponse, RestoreRequest, Schema, TenantName, TenantOperation,
};
use lantern_history::{encode_copied_state, run_with_reminders};
use lantern_log::{Manifest, ManifestState, StoredManifest, check_copy_source, check_loss_record};
use lantern_scheduler::{Class, MemoryAccount, TaskSize, TenantKey, WorkContext};
use lantern_tenant::{CopySource, RestorePlan, TenantError, has_history};

use super::{Router, absent_tenants::create_json_reply, fencing::parse_error};
use crate::{NodeRequest, errors::create_incarnation_error, ownership::Creation};

/// A copy pins its source. After a crash, that keeps replaced data in the bucket for this long.
const PIN_TTL_SECONDS: u64 = 300;
const PIN_RENEWAL_INTERVAL: Duration = Duration::from_secs(60);

pub(super) enum CreationPlan {
    Create(Creation),
    /// The request has taken effect at this position, before the tenant was deleted.
    Replayed(Position),
}

impl Router {
    /// Writes the objects of the tenant that `request` creates. `NotOwner` means that its manifest
    /// has changed meanwhile.
    #[lantern_runtime::boxed_future]
    pub(super) async fn plan_creation(
        &self,
        request: &NodeRequest,
        tombstone: Option<Arc<StoredManifest>>,
    ) -> Result<CreationPlan, TenantError> {
        let context = self.context.tenant_context.clone();
        // The ends in a tombstone without a history belong to a purged tenant or to a failed copy.
        let tombstone = tombstone.map(|old| match has_history(&old) {
            true => old,
            false => Arc::new(old.clone_without_recovered_ends()),
        });
        let state = match (&request.operation, tombstone.clone()) {
            (TenantOperation::CopyFrom { source }, tombstone) => {
                return self.copy_tenant(source, request, tombstone).await;
            }
            (TenantOperation::Restore, Some(tombstone)) => {
                let (restore, _reservation) = self.admission.parse_body(request)?;
                if context.describe_deleted_tenant(&tombstone).is_some() {
                    check_loss_record(self.context.cache.get_bucket(), &tombstone).await?;
                }
                let build =
                    async move { context.encode_undeleted_state(&tombstone, restore).await };
                match self.run_build(&request.tenant, build).await? {
                    RestorePlan::Pending(state) => state,
                    RestorePlan::Replayed(position) => return Ok(CreationPlan::Replayed(position)),
                }
            }
            (_, tombstone) => {
                // The new tenant would inherit the history without its mark.
                if let Some(tombstone) = tombstone.as_ref().filter(|old| has_history(old)) {
                    check_loss_record(self.context.cache.get_bucket(), tombstone).await?;
                }
                let (schema, _reservation) = self.admission.parse_body::<Schema>(request)?;
                context
                    .encode_created_state(
                        &request.tenant,
                        tombstone.as_ref().map(|old| &***old),
                        &schema,
                    )
                    .await?
            }
        };
        Ok(CreationPlan::Create(Creation { state, tombstone }))
    }

    /// Runs `build`, which replays records, away from the I/O threads.
    async fn run_build<T: Send + 'static>(
        &self,
        tenant: &TenantName,
        build: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let context = WorkContext::new(Class::Checkpoint, TenantKey::from_name(tenant.as_str()));
        let build = Box::pin(MemoryAccount::get_current().attach_to(build));
        let cpu = self.context.tenant_context.get_cpu_scheduler();
        cpu.spawn(context, TaskSize::Unbounded, build).abort_on_drop().await
    }

    async fn copy_tenant(
        &self,
        source: &TenantName,
        request: &NodeRequest,
        tombstone: Option<Arc<StoredManifest>>,
    ) -> Result<CreationPlan, TenantError> {
        let (copy, _reservation) = self.admission.parse_body::<CopyRequest>(request)?;
        let context = &self.context.tenant_context;
        if let Some(tombstone) = &tombstone
            && context.describe_deleted_tenant(tombstone).is_some()
        {
            let position = context.replay_deleted_copy(tombstone, source, &copy.into()).await?;
            return Ok(CreationPlan::Replayed(position));
        }
        let includes_predecessors =
            request.conditions.is_operator && (copy.position.is_some() || copy.time.is_some());
        let start_time_ms = self.context.cache.get_bucket().get_unix_time().as_millis() as u64;
        let read_source = |pinned_position| async move {
            let manifest = self.context.log.read_manifest(source).await?;
            let manifest = manifest.as_deref().cloned();
            Ok::<_, TenantError>(manifest.map(|manifest| CopySource {
                manifest,
                pinned_position,
                start_time_ms,
                includes_predecessors,
            }))
        };
        let id = format!("{COPY_PIN_PREFIX}{:032x}", self.context.runtime.random_u128());
        let pin = match self.call_pin(source, TenantOperation::CreatePin { id: id.clone() }).await {
            // The histories in a tombstone need no pin.
            Err(error) if error.code == ErrorCode::TenantNotFound && includes_predecessors => {
                let source = read_source(Position(0)).await?;
                let source = source.filter(|source| has_history(&source.manifest)).ok_or(error)?;
                // The source has been created again since, so the next attempt can pin it.
                if source.manifest.state != ManifestState::Deleted {
                    return Err(TenantError::NotOwner);
                }
                return self.copy_source(source, copy, tombstone).await.map(CreationPlan::Create);
            }
            result => result?,
        };
        let copy_source = async {
            let source = read_source(pin.position).await?.ok_or(TenantError::NotOwner)?;
            // An operator's position or time selects one of the name's tenants by itself.
            if let Some(expected) = request.conditions.source_incarnation
                && expected != source.manifest.incarnation
                && !includes_predecessors
            {
                return Err(create_incarnation_error(&source.manifest.tenant, expected).into());
            }
            let (name, body) = (source.manifest.tenant.clone(), request.body.clone());
            let mut marker = NodeRequest::new(name, TenantOperation::RecordCopy, body);
            // A later tenant of that name does not know whether `resolve` has aborted this copy.
            marker.conditions.incarnation = Some(source.manifest.incarnation);
            let creation = self.copy_source(source, copy, tombstone).await?;
            self.call_source(marker).await?;
            Ok(CreationPlan::Create(creation))
        };
        let renew_pin = async {
            loop {
                tokio::time::sleep(PIN_RENEWAL_INTERVAL).await;
                self.call_pin(source, TenantOperation::RenewPin { id: id.clone() }).await?;
            }
        };
        let result = tokio::select! {
            biased;
            result = copy_source => result,
            failure = renew_pin => failure,
        };
        // A pin that cannot be deleted expires.
        let _ = self.call_pin(source, TenantOperation::DeletePin { id }).await;
        result
    }

    async fn copy_source(
        &self,
        source: CopySource,
        copy: CopyRequest,
        tombstone: Option<Arc<StoredManifest>>,
    ) -> Result<Creation, TenantError> {
        let (log, context) = (&self.context.log, self.context.tenant_context.clone());
        let manifest = source.manifest.clone();
        check_copy_source(self.context.cache.get_bucket(), &manifest).await?;
        let target = &copy.target.clone();
        let tombstone = match tombstone {
            Some(tombstone) => tombstone,
            None => Arc::new(log.reserve_name(target, None, Position(0), Epoch(0)).await?),
        };
        // The tombstone gets this position only at the end, so that of two concurrent attempts the
        // first to finish wins.
        let checkpoint_position = manifest.checkpoint_position.max(tombstone.checkpoint_position);
        let reserved = Manifest { checkpoint_position, ..Manifest::clone(&tombstone) };
        let (counter, request) = (manifest.counter, RestoreRequest::from(copy));
        let build = async move {
            let copy = encode_copied_state(&context, &source, &reserved, &request);
            run_with_reminders(&context, &reserved, copy).await?
        };
        match self.run_build(target, build).await {
            Ok(state) => {
                let tombstone =
                    log.reserve_copy(&manifest, &tombstone, checkpoint_position).await?;
                Ok(Creation { state, tombstone: Some(Arc::new(tombstone)) })
            }
            // The source may have been deleted, or its history may have expired.
            Err(TenantError::Api(error))
                if error.code == ErrorCode::Corruption
                    && log
                        .read_manifest(&manifest.tenant)
                        .await?
                        .is_some_and(|current| current.counter != counter) =>
            {
                Err(ApiError::new(ErrorCode::Unavailable, error.message).into())
            }
            Err(error) => Err(error),
        }
    }

    fn call_pin(
        &self,
        tenant: &TenantName,
        operation: TenantOperation,
    ) -> BoxFuture<'_, Result<PositionResponse, ApiError>> {
        let body: Bytes = create_json_reply(&PinRequest { ttl_seconds: PIN_TTL_SECONDS }).body;
        self.call_source(NodeRequest::new(tenant.clone(), operation, body))
    }

    /// The future is boxed because it is a part of the one that it calls.
    fn call_source(
        &self,
        request: NodeRequest,
    ) -> BoxFuture<'_, Result<PositionResponse, ApiError>> {
        async move {
            let reply = self.handle_request(request).await;
            match parse_error(&reply) {
                Some(error) if error.code == ErrorCode::RequestAborted => Err(error),
                Some(error) => Err(error.with_outcome(Outcome::Refused)),
                None => Ok(serde_json::from_slice(&reply.body)
                    .unwrap_or(PositionResponse { position: Default::default() })),
            }
        }
        .boxed()
    }
}
