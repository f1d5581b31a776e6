//! The node handle and the state that its modules share.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_api::Epoch;
use lantern_bucket::Bucket;
use lantern_cache::{Cache, CacheOptions};
use lantern_cluster::{Cluster, ClusterError, Health, NodeId, Peer, PeerTransport};
use lantern_log::{Log, NodeIdentity};
use lantern_runtime::{Pool, Runtime};
use lantern_tenant::TenantContext;
use parking_lot::Mutex;

use crate::{
    NodeOptions,
    acquisition::SharedStream,
    admission::Admission,
    collection::UnsettledTenants,
    handover::IncomingTenants,
    memory::MemoryLimit,
    metrics::Counters,
    pauses::PauseDetector,
    status::{FailureLog, TrafficMeter},
    table::{BoundedMap, Route, TenantTable},
};

/// A node that has been unable to use the bucket for this long is not ready.
const MAX_READY_BUCKET_STALL: Duration = Duration::from_secs(5);

/// One node of a cluster. Its background tasks run for the life of the process.
#[derive(Clone)]
pub struct Node(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub options: NodeOptions,
    pub runtime: Runtime,
    pub cluster: Cluster,
    pub log: Log,
    pub cache: Cache,
    pub tenant_context: TenantContext,
    pub table: TenantTable,
    /// The last known owners of other nodes' tenants. A wrong entry costs one redirect.
    pub routes: BoundedMap<Route>,
    /// The last known incarnations of those tenants. A wrong entry costs one round trip.
    pub incarnations: BoundedMap<Epoch>,
    /// The epochs of the tombstones for which this process has started a collection.
    pub collected_tombstones: BoundedMap<Epoch>,
    /// When the latest of those collections started.
    pub last_tombstone_time: Mutex<Option<Duration>>,
    pub pauses: Arc<PauseDetector>,
    pub shared_stream: SharedStream,
    pub unsettled: UnsettledTenants,
    pub incoming: IncomingTenants,
    /// Wakes the warming task when a tenant has arrived, whose newest run is never cached.
    pub warming_request: tokio::sync::Notify,
    pub memory: MemoryLimit,
    pub admission: Admission,
    /// Set by a query with `min_position`, and cleared by the task that renews the read lease.
    pub has_leased_read: AtomicBool,
    pub counters: Counters,
    pub failures: Arc<FailureLog>,
    pub traffic: TrafficMeter,
    pub is_draining: AtomicBool,
    pub start_time: Duration,
}

impl Node {
    /// Probes the bucket's conditional writes, joins the cluster and starts the background tasks.
    /// Peers send messages as soon as the node has joined, so bind the listener first.
    pub async fn start(
        mut options: NodeOptions,
        runtime: Runtime,
        bucket: Bucket,
        transport: Arc<dyn PeerTransport>,
    ) -> Result<Self, ClusterError> {
        bucket.probe_conditional_writes().await?;
        let memory = MemoryLimit(options.memory_limit);
        let cache_options = CacheOptions {
            memory_limit: memory.get_cache_limit(),
            directory: options.cache_directory.clone(),
            disk_limit: options.cache_limit,
        };
        let cache = Cache::new(bucket.clone(), runtime.clone(), cache_options);
        options.tenant.cache_capacity_bytes = cache.get_capacity();
        let tenant_options = memory.limit_tenant_options(options.tenant.clone());
        let identity = NodeIdentity {
            address: options.advertise_url.clone(),
            instance_id: runtime.random_u64(),
        };
        let cluster = Cluster::join(
            convert_identity(&identity),
            options.cluster.clone(),
            runtime.clone(),
            bucket.clone(),
            transport,
        );
        let cluster = cluster.await?;
        let pauses = PauseDetector::new(runtime.clone(), options.min_pause);
        let tenant_context = TenantContext::new(runtime.clone(), cache.clone(), tenant_options);
        let node = Self(Arc::new(Shared {
            cluster,
            log: Log::new(bucket, runtime.clone(), identity, options.log.clone()),
            admission: Admission::new(runtime.clone(), tenant_context.get_cpu_scheduler().clone()),
            tenant_context,
            cache,
            table: TenantTable::default(),
            routes: BoundedMap::default(),
            incarnations: BoundedMap::default(),
            last_tombstone_time: Mutex::default(),
            collected_tombstones: BoundedMap::default(),
            pauses,
            shared_stream: SharedStream::default(),
            unsettled: UnsettledTenants::default(),
            incoming: IncomingTenants::default(),
            warming_request: Default::default(),
            memory,
            has_leased_read: AtomicBool::new(false),
            counters: Counters::default(),
            failures: FailureLog::new(runtime.clone()),
            traffic: TrafficMeter::new(runtime.clone()),
            is_draining: AtomicBool::new(false),
            start_time: runtime.now(),
            runtime: runtime.clone(),
            options,
        }));
        runtime.spawn_critical(Pool::Io, node.0.pauses.clone().run_sampling());
        runtime.spawn_critical(Pool::Io, node.clone().run_maintenance());
        runtime.spawn_critical(Pool::Io, node.clone().run_failure_watcher());
        runtime.spawn_critical(
            Pool::Io,
            node.0.failures.clone().watch_members(node.0.cluster.clone()),
        );
        runtime.spawn_critical(Pool::Io, node.clone().run_collection());
        runtime.spawn_critical(Pool::Io, node.clone().run_manifest_sweeps());
        if node.0.options.is_rebalancing_enabled {
            runtime.spawn_critical(Pool::Io, node.clone().run_rebalancing());
        }
        runtime.spawn_critical(Pool::Io, node.clone().run_cpu_sampling());
        runtime.spawn_critical(Pool::Io, node.clone().run_warming());
        runtime.spawn_critical(Pool::Background, node.clone().run_cache_purges());
        Ok(node)
    }

    /// Returns whether the node is a healthy member, reaches the bucket and is not draining.
    pub fn is_ready(&self) -> bool {
        !self.is_draining()
            && !self.has_failed()
            && self.0.cluster.get_bucket_stall() < MAX_READY_BUCKET_STALL
    }

    pub(crate) fn get_local(&self) -> &Peer {
        self.0.cluster.get_local()
    }

    pub(crate) fn is_draining(&self) -> bool {
        self.0.is_draining.load(Relaxed)
    }

    /// Returns whether the other members consider this node failed, or have evicted it.
    pub(crate) fn has_failed(&self) -> bool {
        self.0.cluster.get_view().get_health(self.get_local().id) == Health::Failed
    }
}

pub(crate) fn convert_identity(identity: &NodeIdentity) -> Peer {
    Peer { id: NodeId(identity.instance_id), address: identity.address.as_str().into() }
}
