//! What the tenants of one node share.

use std::{
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU8, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_api::RELEASE_0_4_WRITE_VERSION;
use lantern_api::{ApiError, ErrorCode, MultiTenantResponse, MultiTenantSearch, TenantName};
use lantern_cache::Cache;
use lantern_log::SharedListing;
use lantern_query::{Shard, TenantConnector};
use lantern_run::RunStore;
use lantern_runtime::{Pool, Runtime};
use lantern_scheduler::{CpuScheduler, MemoryLedger, MemoryUse, TaskSize, WorkContext};
use lantern_snapshot::{Part, ShardCache, Snapshot, get_state_write_version};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use crate::{
    TailPacer, TenantOptions,
    counters::Counters,
    cursor_registry::CursorRegistry,
    memory::MEMTABLE_MEMORY_FACTOR,
    objects::{DeletionQueue, delete_queued_objects},
    options::{NODE_HOLD_DIVISOR, create_hold_budget},
    read_gate::ReadGate,
    tombstone_collection::TombstoneCollector,
};

/// Totals of all tenants of a node.
#[derive(Clone, Copy, Debug, Default)]
pub struct TenantMetrics {
    pub checkpoint_count: u64,
    /// Background merges; those that a checkpoint does are not counted.
    pub merge_count: u64,
    /// The background merges that run or wait for a permit, and the bytes that they will write.
    pub pending_merge_count: u64,
    pub pending_merge_bytes: u64,
    pub freeze_count: u64,
    pub failed_maintenance_count: u64,
    /// Bytes of runs written by checkpoints and merges.
    pub written_run_bytes: u64,
    pub deleted_object_count: u64,
    /// Bytes of log records that no checkpoint covers.
    pub memtable_bytes: u64,
    /// Bytes that cursors keep alive.
    pub cursor_bytes: u64,
    /// Bytes of decoded run headers and dead marks.
    pub index_bytes: u64,
}

/// Decides which parts of a tenant other nodes search.
pub trait ShardRouter: Send + Sync {
    /// Returns false if [`Self::divide_snapshot`] would return no shard.
    fn is_sharded(&self, tenant: &TenantName) -> bool;

    /// Returns the size of a holder's cache, or `None` if no tenant can have shards.
    fn find_holder_cache_bytes(&self) -> Option<u64> {
        None
    }

    /// Returns the shards for one query on `snapshot`, which has `parts`. They have no part without
    /// a live row, since such a run may be damaged. `size` is that of the query's own task.
    fn divide_snapshot(
        &self,
        tenant: &TenantName,
        snapshot: &Snapshot,
        parts: &[Part],
        size: TaskSize,
    ) -> Vec<Shard>;
}

/// What the tenants of one node share. Clones are cheap.
#[derive(Clone)]
pub struct TenantContext {
    pub(crate) store: RunStore,
    pub(crate) cpu: CpuScheduler,
    pub(crate) ledger: MemoryLedger,
    pub(crate) options: Arc<TenantOptions>,
    pub(crate) counters: Arc<Counters>,
    pub(crate) cursors: Arc<CursorRegistry>,
    /// When the slow queries of the last second were logged.
    pub(crate) slow_query_log_times: Arc<parking_lot::Mutex<Vec<Duration>>>,
    pub(crate) read_gate: Arc<ReadGate>,
    pub(crate) deletion_queue: DeletionQueue,
    pub(crate) object_listing: Arc<SharedListing>,
    pub(crate) tombstone_collector: Arc<TombstoneCollector>,
    /// One for each background merge that may run on this node. A short merge never waits for a long one.
    pub(crate) short_merge_permits: Arc<Semaphore>,
    pub(crate) long_merge_permits: Arc<Semaphore>,
    /// One for each of those merges that may run only to add an index.
    pub(crate) indexing_permits: Arc<Semaphore>,
    /// One for each byte of the refused load commits that this node may hold for their confirmations.
    pub(crate) held_byte_permits: Arc<Semaphore>,
    /// It has a receiver for each tenant whose deferred records are being downloaded.
    pub(crate) tail_downloads: watch::Sender<()>,
    /// The replays that [`Self::wait_for_replay_memory`] has admitted within the budget.
    pub(crate) admitted_replay_count: Arc<AtomicU64>,
    pub(crate) tail_pacer: Arc<TailPacer>,
    pub(crate) shard_router: Arc<OnceLock<Arc<dyn ShardRouter>>>,
    flush_requests: mpsc::UnboundedSender<oneshot::Sender<()>>,
    write_version_source: Arc<dyn Fn() -> u8 + Send + Sync>,
    /// The lowest write version that explains the states given to [`Self::observe_state`].
    observed_write_version: Arc<AtomicU8>,
}

impl TenantContext {
    /// Starts the node's deletion task, which ends with the last context and tenant.
    pub fn new(runtime: Runtime, cache: Cache, options: TenantOptions) -> Self {
        let counters = Arc::<Counters>::default();
        let (deletion_queue, receiver) = mpsc::unbounded_channel();
        let (flush_requests, flush_receiver) = mpsc::unbounded_channel();
        let interval = options.deletion_interval;
        runtime.spawn_critical(
            Pool::Io,
            delete_queued_objects(
                receiver,
                flush_receiver,
                cache.clone(),
                interval,
                counters.clone(),
            ),
        );
        let store = RunStore { cache, runtime };
        let core_count = store.runtime.get_core_count();
        let ledger = MemoryLedger::new(options.ledger_capacity_bytes);
        Self {
            cpu: CpuScheduler::new(store.runtime.clone()),
            object_listing: Arc::new(SharedListing::new(store.cache.get_bucket().clone(), "runs/")),
            tombstone_collector: Arc::new(TombstoneCollector::new(store.runtime.clone(), &ledger)),
            store,
            held_byte_permits: create_hold_budget(&options, NODE_HOLD_DIVISOR),
            cursors: CursorRegistry::start(&ledger),
            ledger,
            options: Arc::new(options),
            counters,
            read_gate: Arc::default(),
            slow_query_log_times: Arc::default(),
            deletion_queue,
            short_merge_permits: Arc::new(Semaphore::new(core_count)),
            long_merge_permits: Arc::new(Semaphore::new(core_count.div_ceil(2))),
            indexing_permits: Arc::new(Semaphore::new(core_count.div_ceil(4))),
            tail_downloads: watch::Sender::default(),
            admitted_replay_count: Arc::default(),
            tail_pacer: Arc::default(),
            shard_router: Arc::default(),
            flush_requests,
            write_version_source: Arc::new(|| RELEASE_0_4_WRITE_VERSION),
            observed_write_version: Arc::default(),
        }
    }

    /// Returns the limit on the uncovered records of all tenants.
    pub fn get_tail_pacer(&self) -> &TailPacer {
        &self.tail_pacer
    }

    /// Makes `source` supply [`Self::get_write_version`].
    pub fn with_write_version(self, source: impl Fn() -> u8 + Send + Sync + 'static) -> Self {
        Self {
            write_version_source: Arc::new(source),
            observed_write_version: Arc::default(),
            ..self
        }
    }

    /// Makes queries ask `router` for their shards. Only the first call has an effect.
    pub fn set_shard_router(&self, router: Arc<dyn ShardRouter>) {
        self.shard_router.get_or_init(|| router);
    }

    /// Returns an empty cache for the runs of one tenant that this node searches for their owner.
    pub fn create_shard_cache(&self) -> ShardCache {
        ShardCache::new(self.store.clone())
    }

    /// Returns the protocol version whose formats every node reads. Outside a cluster, it is the lowest one.
    pub fn get_write_version(&self) -> u8 {
        (self.write_version_source)().max(self.observed_write_version.load(Relaxed))
    }

    /// Call before a state is derived from the encoded `snapshot`. Its writer may have learned of a
    /// higher write version before this node, and no state may claim a lower one than its runs need.
    pub(crate) fn observe_state(&self, snapshot: &[u8]) {
        self.observed_write_version.fetch_max(get_state_write_version(snapshot), Relaxed);
    }

    pub fn get_cpu_scheduler(&self) -> &CpuScheduler {
        &self.cpu
    }

    /// Makes one attempt to delete the queued objects now, before the process exits.
    pub async fn flush_deletions(&self) {
        let (request, completion) = oneshot::channel();
        drop(self.flush_requests.send(request));
        let _ = completion.await;
    }

    /// Coordinates a validated search of several tenants, which may be open on any nodes.
    pub async fn search_tenants(
        &self,
        search: &MultiTenantSearch,
        connector: &Arc<dyn TenantConnector>,
    ) -> Result<MultiTenantResponse, ApiError> {
        lantern_query::search_tenants(&self.store, search, connector).await
    }

    pub fn get_run_store(&self) -> &RunStore {
        &self.store
    }

    pub fn get_ledger(&self) -> &MemoryLedger {
        &self.ledger
    }

    /// Refuses the current request if the deadline of its [`WorkContext`] has passed. Its sender may
    /// have written newer values since, which it must not overwrite.
    pub fn check_write_deadline(&self) -> Result<(), ApiError> {
        let WorkContext { deadline, unix_deadline, .. } = WorkContext::get_current();
        if deadline.is_some_and(|time| time <= self.store.runtime.now())
            || unix_deadline.is_some_and(|time| time <= self.store.runtime.get_unix_time())
        {
            let message = "the request was not sequenced within its timeout";
            return Err(ApiError::new(ErrorCode::Unavailable, message));
        }
        Ok(())
    }

    /// Returns the Unix time up to which deadlines have expired. Every expiry compares with this.
    pub(crate) fn get_expiry_cutoff_ms(&self) -> u64 {
        self.store.cache.get_bucket().get_expiry_cutoff().as_millis() as u64
    }

    /// Returns whether the deadline `time_ms` has not expired yet.
    pub(crate) fn is_in_future(&self, time_ms: u64) -> bool {
        self.get_expiry_cutoff_ms() < time_ms
    }

    /// Returns the Unix time in milliseconds before which UUIDv7 request ids may be dropped.
    pub(crate) fn get_request_cutoff_ms(&self) -> u64 {
        self.get_expiry_cutoff_ms()
            .saturating_sub(self.options.request_retention.as_millis() as u64)
    }

    pub fn get_metrics(&self) -> TenantMetrics {
        let counters = &self.counters;
        TenantMetrics {
            checkpoint_count: counters.checkpoint_count.load(Relaxed),
            merge_count: counters.merge_count.load(Relaxed),
            pending_merge_count: counters.pending_merge_count.load(Relaxed),
            pending_merge_bytes: counters.pending_merge_bytes.load(Relaxed),
            freeze_count: counters.freeze_count.load(Relaxed),
            failed_maintenance_count: counters.failed_maintenance_count.load(Relaxed),
            written_run_bytes: counters.written_run_bytes.load(Relaxed),
            deleted_object_count: counters.deleted_object_count.load(Relaxed),
            memtable_bytes: self.ledger.get_bytes(MemoryUse::Memtable) / MEMTABLE_MEMORY_FACTOR,
            cursor_bytes: self.ledger.get_bytes(MemoryUse::Cursor),
            index_bytes: self.ledger.get_bytes(MemoryUse::Index),
        }
    }
}
