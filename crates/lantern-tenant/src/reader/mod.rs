//! The replicas that a node keeps of other nodes' tenants. `replication.rs` has the protocol.

mod generation;
mod state;
mod tenant_reader;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::{QueryRequest, QueryResponse, TenantName};
use lantern_runtime::Pool;
use parking_lot::Mutex;
use tokio_util::sync::DropGuard;

use self::tenant_reader::TenantReader;
use crate::{
    TenantContext,
    error::Result,
    mutation::Mutation,
    objects::ObjectRegistry,
    replication::{FeedOrigin, FeedUpdate, ReadPosition, ReaderRefusal, ReaderStatus},
    scope::TenantScope,
};

/// A replica is dropped after one to two of these intervals without an update, whether its tenant
/// was deleted, its owner has failed or the plan has changed.
const EXPIRY_INTERVAL: Duration = Duration::from_secs(3);

struct Entry {
    origin: FeedOrigin,
    reader: Arc<TenantReader>,
    is_updated: bool,
    _cancellation_guard: DropGuard,
}

impl Entry {
    fn has_origin(&self, origin: FeedOrigin) -> bool {
        self.origin == origin || Mutation::IgnoreFeedOrigin.is_active()
    }
}

/// A node as a reader. Clones share their replicas.
#[derive(Clone)]
pub struct Replicas {
    context: TenantContext,
    /// Each entry has one task that expires it.
    entries: Arc<Mutex<BTreeMap<TenantName, Entry>>>,
}

impl Replicas {
    pub fn new(context: TenantContext) -> Self {
        Self { context, entries: Arc::default() }
    }

    pub fn count_tenants(&self) -> usize {
        self.entries.lock().len()
    }

    /// Returns `None` if there is no replica of the update's origin, and it cannot start one.
    pub fn apply_update(&self, tenant: &TenantName, update: FeedUpdate) -> Option<ReaderStatus> {
        Some(self.find_or_create_reader(tenant, &update)?.apply_update(update))
    }

    fn find_or_create_reader(
        &self,
        tenant: &TenantName,
        update: &FeedUpdate,
    ) -> Option<Arc<TenantReader>> {
        let (origin, mut entries) = (update.origin, self.entries.lock());
        match entries.get_mut(tenant) {
            Some(entry) if entry.has_origin(origin) => {
                entry.is_updated = true;
                return Some(entry.reader.clone());
            }
            Some(entry) if entry.origin.epoch > origin.epoch => return None,
            _ => {}
        }
        let checkpoint = update.checkpoint.clone()?;
        let objects = ObjectRegistry::new(self.context.deletion_queue.clone());
        let (scope, guard) =
            TenantScope::new(self.context.clone(), tenant.clone(), origin.epoch, objects);
        let reader = TenantReader::new(scope.clone(), checkpoint);
        let entry =
            Entry { origin, reader: reader.clone(), is_updated: true, _cancellation_guard: guard };
        match entries.insert(tenant.clone(), entry) {
            Some(replaced) => scope.drop_in_background(replaced),
            None => {
                _ = scope
                    .get_runtime()
                    .spawn_on(Pool::Compute, self.clone().run_expiry(tenant.clone()))
            }
        }
        Some(reader)
    }

    async fn run_expiry(self, tenant: TenantName) {
        let _expired_entry = loop {
            tokio::time::sleep(EXPIRY_INTERVAL).await;
            let mut entries = self.entries.lock();
            let entry = entries.get_mut(&tenant).expect("only this task removes the entry");
            if !std::mem::take(&mut entry.is_updated) {
                break entries.remove(&tenant);
            }
            entry.reader.charge_indexes();
        };
    }

    /// Runs a validated query at `position` or later, and calls `encode` in its task.
    pub async fn execute_query<T: Send + 'static>(
        &self,
        tenant: &TenantName,
        position: ReadPosition,
        request: QueryRequest,
        encode: fn(QueryResponse) -> Result<T>,
    ) -> Result<T, ReaderRefusal> {
        let reader = (self.entries.lock().get(tenant))
            .filter(|entry| entry.has_origin(position.origin))
            .map(|entry| entry.reader.clone());
        reader
            .ok_or(ReaderRefusal::NotReady)?
            .execute_query(position.position, request, encode)
            .await
    }
}
