//! Deletes the objects of deleted tenants, in several passes over about 18 minutes.
//!
//! A collection that waits for its next pass has no task, and its memory is recorded in the ledger.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use lantern_api::{Epoch, TenantName};
use lantern_log::DelayedJobs;
use lantern_run::RunError;
use lantern_runtime::Runtime;
use lantern_scheduler::{MemoryAccount, MemoryLedger, MemoryUse, Reservation, TenantKey};
use parking_lot::Mutex;

use crate::{TenantContext, object_keys::format_object_prefix, objects::DeletionRequest};

/// The delays of a deleted tenant's last listings. No other pass follows, so they are not options:
/// their sum must exceed the lag of listings plus the 15 minutes for which S3 accepts a signed PUT.
const FINAL_LISTING_DELAYS: [Duration; 3] =
    [Duration::from_secs(480), Duration::from_secs(240), Duration::from_secs(240)];
const LISTING_RETRY_DELAY: Duration = Duration::from_secs(30);

/// The passes that run at the same time share their listings.
const MAX_RUNNING_PASS_COUNT: usize = 256;

/// A waiting collection besides its name and its state: its job, its blob sweep and its roster entry.
const COLLECTION_BYTES: usize = 384;

/// The pending collections of one node.
pub(crate) struct TombstoneCollector {
    passes: DelayedJobs,
    /// The context that all pending collections share, since a clone is larger than a collection.
    context: Mutex<Weak<TenantContext>>,
    account: MemoryAccount,
}

impl TombstoneCollector {
    pub fn new(runtime: Runtime, ledger: &MemoryLedger) -> Self {
        Self {
            passes: DelayedJobs::new(runtime, MAX_RUNNING_PASS_COUNT),
            context: Mutex::default(),
            account: ledger.open_account(TenantKey::NODE, MemoryUse::Tenant),
        }
    }

    fn share_context(&self, context: &TenantContext) -> Arc<TenantContext> {
        let mut weak_context = self.context.lock();
        let context = weak_context.upgrade().unwrap_or_else(|| Arc::new(context.clone()));
        *weak_context = Arc::downgrade(&context);
        context
    }
}

struct Collection {
    context: Arc<TenantContext>,
    tenant: TenantName,
    epoch: Epoch,
    incarnation: Epoch,
    state: Box<[u8]>,
    finished_pass_count: usize,
    _reservation: Reservation,
}

impl TenantContext {
    /// Removes `tenant` from this node's cache, and deletes the objects up to `epoch` that `state`
    /// does not need, in the background. The caller must have read or written that tombstone.
    pub fn collect_deleted_tenant(
        &self,
        tenant: &TenantName,
        epoch: Epoch,
        incarnation: Epoch,
        state: Bytes,
    ) {
        let collector = &self.tombstone_collector;
        let byte_count = COLLECTION_BYTES + tenant.as_str().len() + state.len();
        let collection = Collection {
            context: collector.share_context(self),
            tenant: tenant.clone(),
            epoch,
            incarnation,
            // A slice would keep the buffer of the whole response.
            state: Box::from(&state[..]),
            finished_pass_count: 0,
            _reservation: collector.account.record_bytes(byte_count),
        };
        collector.passes.schedule_job(Duration::ZERO, || collection.run_first_pass());
    }

    /// Returns the memory of the collections of deleted tenants that have not finished.
    pub fn get_collection_bytes(&self) -> u64 {
        self.tombstone_collector.account.get_bytes()
    }
}

impl Collection {
    async fn run_first_pass(self) {
        let Self { context, tenant, state, .. } = &self;
        context.store.cache.remove_prefix(&format_object_prefix(tenant)).await;
        if let Err(error) = context.repair_erasure_reminder(tenant, state).await {
            tracing::warn!(%tenant, %error, "cannot store the reminder of an overdue tombstone");
        }
        self.run_pass().await;
    }

    async fn run_pass(mut self) {
        let Self { context, tenant, epoch, incarnation, state, .. } = &self;
        let keys = match context.list_erased_objects(tenant, *epoch, *incarnation, state).await {
            Ok(keys) => keys,
            Err(RunError::Bucket(error)) => {
                tracing::warn!(%tenant, %error, "listing objects failed");
                return self.schedule_pass(LISTING_RETRY_DELAY);
            }
            // The history is damaged or gone. The manifest that drops it collects again.
            Err(_) => return,
        };
        for key in keys {
            let _ = context.deletion_queue.send(DeletionRequest::Key(key));
        }
        // Later passes find what a stale listing has missed and what was still being uploaded.
        let mut delays =
            [context.options.orphan_collection_delay].into_iter().chain(FINAL_LISTING_DELAYS);
        if let Some(delay) = delays.nth(self.finished_pass_count) {
            self.finished_pass_count += 1;
            self.schedule_pass(delay);
        }
    }

    fn schedule_pass(self, delay: Duration) {
        let collector = self.context.tombstone_collector.clone();
        collector.passes.schedule_job(delay, || self.run_pass());
    }
}
