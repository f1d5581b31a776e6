//! The entry point: the state that all logs of one process share.

use std::{sync::Arc, time::Duration};

use lantern_api::TenantName;
use lantern_bucket::{Bucket, Priority};
use lantern_runtime::Runtime;
use parking_lot::Mutex;

use crate::{
    DelayedJobs, FlushPolicy, KeyHasher, LogError, NodeIdentity, RequestRates, SharedListing,
    StoredManifest, Stream, StreamId, store::Store, tail::TailCache,
};

/// The flush policies and limits of a process.
#[derive(Clone, Debug)]
pub struct LogOptions {
    /// The policy of streams from [`Log::create_stream`].
    pub shared_policy: FlushPolicy,
    /// The policy of streams from [`Log::create_dedicated_stream`].
    pub dedicated_policy: FlushPolicy,
    /// A record of this length or more is uploaded first, as a blob. That costs it one more round
    /// trip, and keeps its transfer time (11 ms for each MiB) out of its neighbours' segments.
    pub min_blob_bytes: u64,
    /// `append` fails while a tenant has this many unconfirmed bytes. One tenant at 20,000 commits
    /// of 4.6 KB a second has about 14 MB in flight.
    pub max_tenant_unconfirmed_bytes: u64,
    /// `append` fails while all tenants of a stream together have this many unconfirmed bytes.
    pub max_stream_unconfirmed_bytes: u64,
    /// The least time between two updates of a stream's trim; each costs a PUT and a bulk delete.
    pub trim_interval: Duration,
    /// A pack ends at every multiple of this many slots. Each successor reads the segments after
    /// the newest one, and finds it sooner if it has the writer's value.
    pub pack_slot_count: u64,
    /// Gives the hashes that packs and segments store for [`crate::Claim::recover_or_defer`].
    pub hash_key: KeyHasher,
    /// Whether a name's first two manifests get a version record on every store. Reading the first then also
    /// writes the record, so nodes set this, and tools that may have only read access do not.
    pub records_creations: bool,
}

impl Default for LogOptions {
    fn default() -> Self {
        Self {
            shared_policy: FlushPolicy::new_shared(),
            dedicated_policy: FlushPolicy::new_dedicated(),
            min_blob_bytes: 512 << 10,
            max_tenant_unconfirmed_bytes: 96 << 20,
            max_stream_unconfirmed_bytes: 384 << 20,
            trim_interval: Duration::from_secs(2),
            pack_slot_count: 24,
            hash_key: |_| None,
            records_creations: false,
        }
    }
}

/// Totals over all streams of a process.
#[derive(Clone, Copy, Debug, Default)]
pub struct LogCounters {
    pub dedicated_stream_count: u64,
    pub segment_count: u64,
    /// The size of the segments without the sections that they repeat.
    pub segment_bytes: u64,
    pub record_count: u64,
    pub blob_count: u64,
    pub pack_count: u64,
    pub pack_bytes: u64,
    /// Segment PUTs sent while an earlier one for the same slot was still in flight.
    pub hedge_count: u64,
    /// The bytes that those PUTs sent, and those of repeated sections.
    pub hedge_bytes: u64,
    /// Segment PUTs sent because an earlier one failed.
    pub retry_count: u64,
    /// Header reads that checked whether a segment in flight had landed.
    pub probe_count: u64,
    /// Barriers that read the manifest instead of waiting for a segment.
    pub manifest_barrier_count: u64,
}

/// Running blob sweeps mostly wait for a listing that they can share, and one page answers about this many.
const MAX_BLOB_SWEEP_COUNT: usize = 512;

pub(crate) struct LogContext {
    pub(crate) store: Store,
    pub(crate) runtime: Runtime,
    pub(crate) identity: NodeIdentity,
    pub(crate) options: LogOptions,
    pub(crate) counters: Mutex<LogCounters>,
    pub(crate) request_rates: Mutex<RequestRates>,
    /// See [`Log::set_max_unpacked_bytes`].
    pub(crate) max_unpacked_bytes: Mutex<u64>,
    pub(crate) tails: TailCache,
    pub(crate) recoveries: Mutex<crate::late_evidence::Recoveries>,
    pub(crate) blob_listing: SharedListing,
    pub(crate) blob_sweeps: DelayedJobs,
}

/// Creates streams and tenants, and takes tenants over. A process has one; clones share it.
#[derive(Clone)]
pub struct Log(pub(crate) Arc<LogContext>);

impl Log {
    /// Creates the log of the process `identity`. It makes no request until it is used.
    pub fn new(
        bucket: Bucket,
        runtime: Runtime,
        identity: NodeIdentity,
        options: LogOptions,
    ) -> Self {
        let mut store = Store::new(bucket, runtime.clone(), options.pack_slot_count);
        store.records_creations = options.records_creations;
        Self::from_store(store, runtime, identity, options)
    }

    pub(crate) fn from_store(
        store: Store,
        runtime: Runtime,
        identity: NodeIdentity,
        options: LogOptions,
    ) -> Self {
        let tails = TailCache::new(store.clone(), runtime.clone());
        let (counters, request_rates) = Default::default();
        Self(Arc::new(LogContext {
            blob_listing: SharedListing::new(store.bucket.clone(), "blobs/"),
            blob_sweeps: DelayedJobs::new(runtime.clone(), MAX_BLOB_SWEEP_COUNT),
            store,
            runtime,
            identity,
            options,
            counters,
            request_rates,
            max_unpacked_bytes: Mutex::new(u64::MAX),
            tails,
            recoveries: Mutex::default(),
        }))
    }

    /// Returns the current manifest, or `None` if the name was never used.
    #[lantern_runtime::boxed_future]
    pub async fn read_manifest(
        &self,
        tenant: &TenantName,
    ) -> Result<Option<StoredManifest>, LogError> {
        self.0.store.read_manifest(tenant, Priority::Log).await
    }

    /// Creates a stream for any number of tenants, without a request. It trims itself as they
    /// checkpoint. After it has stopped, some node must call [`Log::collect_stream`].
    pub fn create_stream(&self) -> Stream {
        Stream::start(self.clone(), StreamId::new(self.0.runtime.random_u128(), false))
    }

    /// Creates a stream for one tenant epoch, without a request. It stops with its tenant, and its
    /// writer or successor collects it; [`Log::list_dedicated_streams`] finds those that they left.
    pub fn create_dedicated_stream(&self) -> Stream {
        self.0.counters.lock().dedicated_stream_count += 1;
        Stream::start(self.clone(), StreamId::new(self.0.runtime.random_u128(), true))
    }

    /// Changes the request rates of the streams, with reads counted at their price. Full segments still
    /// start at once, and no record waits more than a second for its segment.
    pub fn set_request_rates(&self, request_rates: RequestRates) {
        *self.0.request_rates.lock() = request_rates;
    }

    /// Makes packs stop waiting for a congested link once the segments without one exceed `byte_count`.
    /// A successor reads those segments whole, with the records that checkpoints already cover.
    pub fn set_max_unpacked_bytes(&self, byte_count: u64) {
        *self.0.max_unpacked_bytes.lock() = byte_count;
    }

    /// Returns the totals since the start of the process.
    pub fn get_counters(&self) -> LogCounters {
        *self.0.counters.lock()
    }
}
