//! Finds the objects of a tenant that no manifest references, and deletes them.
//!
//! A crash or a failed build leaves such orphans. Listings only propose candidates: whether one
//! is deleted depends on its epoch and on a manifest that this process has read or written.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bytes::Bytes;
use lantern_api::{Epoch, TenantName};
use lantern_bucket::{BucketError, Priority};
use lantern_log::{Manifest, TenantLog};
use lantern_run::RunError;

use crate::{
    TenantContext,
    checkpoint_state::CheckpointState,
    history::{ValueReader, format_reminder_key},
    object_keys::{format_object_prefix, parse_object_epoch},
    objects::DeletionRequest,
    reachability::select_unreachable_keys,
    scope::TenantScope,
};

/// Keeps the keys of `sizes` that an epoch of `tenant` up to `max_epoch` has written.
fn retain_epochs(sizes: &mut BTreeMap<String, u64>, tenant: &TenantName, max_epoch: Epoch) {
    let prefix = format_object_prefix(tenant);
    let parse_epoch = |key: &str| parse_object_epoch(key.strip_prefix(&prefix)?);
    sizes.retain(|key, _| parse_epoch(key).is_some_and(|epoch| epoch <= max_epoch));
}

impl TenantContext {
    /// Lists the sizes of the objects of `tenant` up to `max_epoch`, after up to `max_delay`.
    async fn list_objects(
        &self,
        tenant: &TenantName,
        max_epoch: Epoch,
        max_delay: Duration,
    ) -> Result<BTreeMap<String, u64>, BucketError> {
        let prefix = format_object_prefix(tenant);
        let mut sizes = self.object_listing.list_sizes(&prefix, max_delay).await?;
        retain_epochs(&mut sizes, tenant, max_epoch);
        Ok(sizes)
    }

    /// Returns those keys of `sizes` that the manifest with `state` does not need. If that manifest
    /// has no owner, no later one needs them either, unless a later epoch has written them.
    async fn select_unneeded_keys(
        &self,
        tenant: &TenantName,
        incarnation: Epoch,
        state: &[u8],
        sizes: BTreeMap<String, u64>,
    ) -> Result<Vec<String>, RunError> {
        let state = CheckpointState::decode(state)?;
        let reader = ValueReader::new(self.store.cache.get_bucket(), tenant, Priority::Background);
        Ok(Vec::from_iter(select_unreachable_keys(&reader, &state, incarnation, &sizes).await?))
    }

    /// Returns whether `manifest` does not need one of its tenant's listed objects, which have `sizes`.
    /// An owner may still use that object, so only its own collection may delete it.
    #[lantern_runtime::boxed_future]
    pub async fn has_orphans(
        &self,
        manifest: &Manifest,
        mut sizes: BTreeMap<String, u64>,
    ) -> Result<bool, RunError> {
        let (tenant, state) = (&manifest.tenant, &manifest.checkpoint_state);
        retain_epochs(&mut sizes, tenant, manifest.epoch);
        Ok(!self.select_unneeded_keys(tenant, manifest.incarnation, state, sizes).await?.is_empty())
    }

    /// Lists the objects of `tenant` up to `epoch` that the tombstone with `state` does not need.
    pub(crate) async fn list_erased_objects(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
        incarnation: Epoch,
        state: &[u8],
    ) -> Result<Vec<String>, RunError> {
        let sizes = self.list_objects(tenant, epoch, Duration::ZERO).await?;
        self.select_unneeded_keys(tenant, incarnation, state, sizes).await
    }
}

/// Deletes the blobs that the stored manifest cannot refer to, after `orphan_collection_delay`.
pub(crate) async fn collect_orphaned_blobs(scope: &TenantScope, log: &TenantLog) {
    let delay = scope.get_options().orphan_collection_delay;
    tokio::time::sleep(delay).await;
    log.sweep_blobs(delay.mul_f64(scope.get_runtime().random_fraction() / 2.0)).await;
}

/// Lists the sizes of the objects of this epoch and earlier ones, after `orphan_collection_delay`.
pub(crate) async fn list_orphan_candidates(scope: &TenantScope) -> BTreeMap<String, u64> {
    let tenant = scope.get_tenant();
    // The jitter spreads the listings of tenants that were taken over together.
    let delay = scope.get_options().orphan_collection_delay;
    let jitter = delay.mul_f64(scope.get_runtime().random_fraction() / 2.0);
    loop {
        tokio::time::sleep(delay).await;
        match scope.get_context().list_objects(tenant, scope.get_epoch(), jitter).await {
            Ok(sizes) => return sizes,
            Err(error) => tracing::warn!(%tenant, %error, "listing objects failed"),
        }
    }
}

/// Lists the sizes of the objects of the epochs before this one, after up to `max_delay`.
pub(crate) async fn list_earlier_objects(
    scope: &TenantScope,
    max_delay: Duration,
) -> Result<BTreeMap<String, u64>, BucketError> {
    match scope.get_epoch().0.saturating_sub(1) {
        0 => Ok(BTreeMap::new()),
        epoch => {
            scope.get_context().list_objects(scope.get_tenant(), Epoch(epoch), max_delay).await
        }
    }
}

/// Runs the orphan collection that the release of `scope` with `state` has cancelled, and then deletes
/// the reminder at `reminder_time_ms`. After an error, that reminder has the collection repeated.
pub(crate) async fn collect_released_tenant(
    scope: Arc<TenantScope>,
    log: TenantLog,
    state: Bytes,
    reminder_time_ms: u64,
) {
    let (context, tenant) = (scope.get_context(), scope.get_tenant());
    let (sizes, ()) =
        futures::join!(list_orphan_candidates(&scope), collect_orphaned_blobs(&scope, &log));
    match context.select_unneeded_keys(tenant, log.get_incarnation(), &state, sizes).await {
        Ok(keys) => {
            for key in keys {
                let _ = context.deletion_queue.send(DeletionRequest::Key(key));
            }
            scope.get_objects().wait_for_deletions(format_object_prefix(tenant)).await;
            let reminder_key = format_reminder_key(&scope, reminder_time_ms);
            let _ = context.deletion_queue.send(DeletionRequest::Key(reminder_key));
        }
        Err(error) => tracing::debug!(%tenant, %error, "cannot collect a released tenant"),
    }
}
