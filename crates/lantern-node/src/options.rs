//! The settings of a node.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc, time::Duration};

use lantern_api::TenantName;
use lantern_cluster::ClusterOptions;
use lantern_log::LogOptions;
use lantern_tenant::TenantOptions;

use crate::ForwardTracer;

/// Which stream the batches of a tenant go to. Both layouts use the same protocol.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Layout {
    /// One stream for each tenant epoch. A tenant's segments then never wait for another's, and its
    /// takeover reads no other tenant's tail. It is off by default because it costs about one PUT
    /// for each commit of a quiet tenant; select it for a very busy one (journal/stream-layout.md).
    Dedicated,
    /// One stream for all tenants of a node, so that one PUT carries the batches of many logs.
    #[default]
    Shared,
}

/// The settings of a [`Node`](crate::Node).
#[derive(Clone, Debug)]
pub struct NodeOptions {
    /// The URL at which peers and clients reach this node. No two live nodes may share one.
    pub advertise_url: String,
    /// The directory of the disk cache, or `None` to cache in memory only.
    pub cache_directory: Option<PathBuf>,
    /// The size of the disk cache in bytes.
    pub cache_limit: u64,
    /// The bytes that requests, memtables and the memory cache share.
    pub memory_limit: u64,
    pub layout: Layout,
    /// Tenants that use another layout than [`Self::layout`].
    pub layout_overrides: BTreeMap<TenantName, Layout>,
    /// The bytes of log that all successors together should have to replay at most.
    pub max_tail_bytes: u64,
    /// The bandwidth to the bucket that each successor is assumed to have, unless this node has
    /// uploaded faster.
    pub min_link_bytes_per_second: f64,
    /// The segments that a stream should keep at most. 9,600 last a busy node three minutes, and
    /// cost each successor about 20 reads of packs.
    pub max_tail_segment_count: u64,
    /// The dollars an hour that the log and the checkpoints of all nodes may cost. It only lowers
    /// the request rates of [`Self::log`], which raises latency, so it is off by default. Set it
    /// where a light load makes the bill matter more (journal/request-budget.md).
    pub request_budget: Option<f64>,
    /// A tenant without requests for this long is released.
    pub idle_timeout: Duration,
    /// Above this many open tenants, the least recently used ones are released early.
    pub max_open_tenant_count: usize,
    /// How long a request waits for its tenant to get a reachable owner before it is refused.
    pub hold_timeout: Duration,
    /// A write gets its position within this time of its arrival on the first node, or never. If it
    /// is not confirmed by then, the owner answers `timeout`.
    pub commit_timeout: Duration,
    /// A change that has waited this long in the kernel, or in a pause of the process, is refused.
    /// No client or proxy is expected to abandon a request sooner.
    pub min_pause: Duration,
    pub forward_tracer: Option<Arc<dyn ForwardTracer>>,
    /// Whether tenants move between healthy nodes to even out the load.
    pub is_rebalancing_enabled: bool,
    pub cluster: ClusterOptions,
    pub log: LogOptions,
    /// Its memory sizes are lowered as far as [`Self::memory_limit`] requires.
    pub tenant: TenantOptions,
}

impl Default for NodeOptions {
    fn default() -> Self {
        Self {
            advertise_url: "http://127.0.0.1:7700".to_owned(),
            cache_directory: None,
            cache_limit: 10 << 30,
            memory_limit: 4 << 30,
            layout: Layout::default(),
            layout_overrides: BTreeMap::new(),
            max_tail_bytes: 256 << 20,
            min_link_bytes_per_second: 12.5e6,
            max_tail_segment_count: 9600,
            request_budget: None,
            idle_timeout: Duration::from_secs(120),
            max_open_tenant_count: 2000,
            hold_timeout: Duration::from_secs(8),
            commit_timeout: Duration::from_secs(20),
            forward_tracer: None,
            min_pause: Duration::from_secs(1),
            is_rebalancing_enabled: true,
            cluster: ClusterOptions::default(),
            log: LogOptions {
                hash_key: lantern_tenant::hash_record_key,
                records_creations: true,
                ..LogOptions::default()
            },
            tenant: TenantOptions::default(),
        }
    }
}

impl NodeOptions {
    pub(crate) fn get_layout(&self, tenant: &TenantName) -> Layout {
        self.layout_overrides.get(tenant).copied().unwrap_or(self.layout)
    }
}
