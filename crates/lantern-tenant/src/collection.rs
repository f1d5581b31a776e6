//! Names a tenant's objects, and finds those that no manifest references.
//!
//! A crash or a failed build leaves such orphans. Listings only propose candidates: whether one
//! is deleted depends on its epoch and on a manifest that this process has read or written.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use lantern_api::{Epoch, TenantName};
use lantern_bucket::{BucketError, Priority};

use crate::{
    TenantContext,
    engine::{Engine, Job, State},
};

/// Returns the prefix of every run and dead-marks object of `tenant`.
pub fn format_object_prefix(tenant: &TenantName) -> String {
    format!("runs/{tenant}/")
}

/// Returns the key from [`Engine::create_object_key`] that a build has derived `key` from.
fn strip_key_suffix(key: &str) -> &str {
    let name_offset = key.rfind('/').unwrap_or(0);
    key[name_offset..].find('.').map_or(key, |offset| &key[..name_offset + offset])
}

impl TenantContext {
    /// Lists the objects of `tenant` whose epoch is at most `max_epoch`.
    async fn list_objects(
        &self,
        tenant: &TenantName,
        max_epoch: Epoch,
    ) -> Result<Vec<String>, BucketError> {
        let prefix = format_object_prefix(tenant);
        let objects = self.store.cache.get_bucket().list(&prefix, Priority::Background).await?;
        let objects = objects.into_iter().filter_map(|object| {
            let (epoch, _) = object.key.strip_prefix(&prefix)?.split_once('-')?;
            Some((Epoch(epoch.parse().ok()?), object.key))
        });
        Ok(objects.filter(|(epoch, _)| *epoch <= max_epoch).map(|(_, key)| key).collect())
    }

    /// Deletes the objects of `tenant` up to `epoch` from the bucket and from this node's cache, in
    /// the background. The caller must have read or written a tombstone of that epoch.
    pub fn collect_deleted_tenant(&self, tenant: &TenantName, epoch: Epoch) {
        let (context, tenant) = (self.clone(), tenant.clone());
        self.store.runtime.spawn(async move {
            context.store.cache.remove_prefix(&format_object_prefix(&tenant)).await;
            // Later passes find what a stale listing has missed and what was still being uploaded.
            let delay = context.options.orphan_collection_delay;
            for delay in [Duration::ZERO, delay, 4 * delay] {
                tokio::time::sleep(delay).await;
                match context.list_objects(&tenant, epoch).await {
                    Ok(objects) => objects.into_iter().for_each(|key| {
                        let _ = context.deletion_queue.send(key);
                    }),
                    Err(error) => {
                        tracing::warn!(%tenant, %error, "listing a deleted tenant failed")
                    }
                }
            }
        });
    }
}

impl Engine {
    /// Returns a key that has never been used.
    pub fn create_object_key(&self) -> String {
        let prefix = format_object_prefix(self.log.get_tenant());
        format!("{prefix}{}-{:016x}", self.log.get_epoch(), self.get_runtime().random_u64())
    }

    /// Deletes the tenant's present orphans after a delay.
    pub fn start_orphan_collection(self: &Arc<Self>) {
        let mut state = self.state.lock();
        state.needs_orphan_collection = true;
        self.start_pending_orphan_collection(&mut state);
    }

    /// A pass that is running may list too early for a later request, so another one follows it.
    pub fn start_pending_orphan_collection(self: &Arc<Self>, state: &mut State) {
        if !state.needs_orphan_collection {
            return;
        }
        self.start_job(state, Job::OrphanCollection, |engine| async move {
            engine.state.lock().needs_orphan_collection = false;
            let (tenant, epoch) = (engine.log.get_tenant(), engine.log.get_epoch());
            // The jitter spreads the listings of tenants that were taken over together.
            let factor = 1.0 + engine.get_runtime().random_fraction() / 2.0;
            let objects = loop {
                let delay = engine.context.options.orphan_collection_delay.mul_f64(factor);
                tokio::time::sleep(delay).await;
                match engine.context.list_objects(tenant, epoch).await {
                    Ok(objects) => break objects,
                    Err(error) => tracing::warn!(%tenant, %error, "listing objects failed"),
                }
            };

            // No checkpoint is being built under this lock. Every other object that a manifest names
            // or may come to name is held, and a running merge holds the key of its first object.
            let checkpoint = engine.checkpoint.lock().await;
            let held_keys = BTreeSet::from_iter(engine.objects.list_keys());
            let candidates = (objects.into_iter()).filter(|key| {
                !held_keys.contains(key) && !held_keys.contains(strip_key_suffix(key))
            });
            let candidates = engine.objects.hold_objects(candidates);
            candidates.unlink_except(&checkpoint.linked_objects);
            Ok(())
        });
    }
}
