//! The handle through which a node takes part in the cluster.

mod updates;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, atomic::AtomicU64},
    time::Duration,
};

use lantern_api::NewerFormat;
use lantern_bucket::{Bucket, BucketError};
use lantern_control::{budget::RECOVERY_PERIOD, detector::MAX_SILENCE};
use lantern_runtime::{AbortOnDrop, Pool, Runtime};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::{
    ClusterView, Health, NodeId, Peer, PeerTransport, Plan, VersionRange,
    bucket_health::BucketState, identity::load_or_create_database_id, list_change::ListChange,
    member_list::MemberList, partition::Outage, stream_progress::StreamProgress, view::Observation,
};

/// A majority that has deposed this node evicts it within this time.
const DEPOSITION_RETENTION: Duration = Duration::from_secs(8);

/// The least time between two probes of one peer, two views or two checks of a condition, however many
/// are requested. After the loss of a zone, every member sends a new report for each failure.
pub(crate) const MIN_LOOP_INTERVAL: Duration = Duration::from_millis(10);

/// When all nodes restart, they join in several batches. While that goes on at this interval, no new
/// process takes the tenants of a node that has yet to join, whose disk cache would go unused.
const RESTART_WINDOW: Duration = Duration::from_millis(2500);

/// How long a new process waits to be reached by every member. It outlasts the usual DNS cache of
/// 30 s. Afterwards the link counts as broken, and its requests are relayed.
const SILENT_MEMBER_TIMEOUT: Duration = Duration::from_secs(40);

/// The timing of failure detection, the versions that the node supports, and its zone.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The time between two probes of one peer.
    pub probe_interval: Duration,
    /// A peer that does not answer a probe within this time is unreachable. A paused node is
    /// detected after at most the interval plus this timeout, and a crashed process at once.
    pub probe_timeout: Duration,
    /// Replaces `probe_timeout` for a starved member, and after a slow probe or a failure. The tenants of
    /// a congested node would congest their cold successors in turn, so then a late takeover is the lesser harm.
    pub congested_probe_timeout: Duration,
    /// Only tests claim other versions than [`VersionRange::CURRENT`].
    pub versions: VersionRange,
    /// The failure domain of this node.
    pub zone: Option<Arc<str>>,
}

impl Default for ClusterOptions {
    fn default() -> Self {
        Self {
            probe_interval: Duration::from_millis(250),
            probe_timeout: Duration::from_millis(1500),
            congested_probe_timeout: MAX_SILENCE,
            versions: VersionRange::CURRENT,
            zone: None,
        }
    }
}

/// A failure to read or change the member list.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    #[error("cannot access the bucket: {0}")]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    NewerFormat(NewerFormat),
    #[error(
        "the cluster writes protocol version {write_version}, which needs a newer Lantern; this one supports {supported}"
    )]
    UnsupportedWriteVersion { write_version: u8, supported: VersionRange },
    #[error(
        "the node {address} is running at write version {write_version}, and this Lantern supports {supported}: stop all nodes first, or run the previous release on all of them until `lantern status` shows write version {}", supported.min
    )]
    IncompatibleMember { address: Arc<str>, write_version: u8, supported: VersionRange },
    #[error("cluster/members was not changed after {attempt_count} conflicting attempts")]
    Contention { attempt_count: u32 },
    #[error("this node has been evicted from cluster/members")]
    Evicted,
    #[error(
        "the prefix holds a backup; run `lantern restore` into an empty prefix, and serve that"
    )]
    Backup,
    #[error(
        "the prefix holds an incomplete restore; wait for `lantern restore`, or run it again. To serve only the tenants that it has written, delete the object cluster/id"
    )]
    IncompleteRestore,
    #[error(
        "the prefix has the object {key}, but neither cluster/id nor cluster/members. If its database was deleted, delete the remaining objects too. To keep them instead, create an empty object cluster/members"
    )]
    LeftoverObject { key: String },
    #[error(
        "the database has been deleted or replaced: cluster/id is {found:?} instead of {expected:?}; restore it, and restart this node"
    )]
    DatabaseLost { expected: String, found: Option<String> },
}

/// This process's membership. Its tasks run for the life of the process.
#[derive(Clone)]
pub struct Cluster(pub(crate) Arc<Shared>);

pub(crate) struct Shared {
    pub local: Peer,
    pub database_id: String,
    /// Whether the database had no id when this node started.
    pub is_new_database: bool,
    pub options: ClusterOptions,
    pub runtime: Runtime,
    pub bucket: Bucket,
    pub transport: Arc<dyn PeerTransport>,
    pub state: Mutex<State>,
    pub poll_request: Notify,
    /// Notified when a new view has a member with a stall, which may be this node.
    pub witness_request: Notify,
    /// Notified when a new view has an evictable member.
    pub eviction_request: Notify,
    /// Asks for a new view, after a peer's report has changed.
    view_request: Notify,
    /// Held while a batch of [`State::pending_changes`] is written.
    pub batch_lock: tokio::sync::Mutex<()>,
    /// The start time of the latest finished refresh of the member list.
    pub refresh_start: tokio::sync::Mutex<Duration>,
    /// When the membership lease ends, on the monotonic clock and in Unix time.
    pub lease_end_times_ms: [AtomicU64; 2],
    /// Always holds the latest view, but notifies only when routes change.
    pub view: watch::Sender<Arc<ClusterView>>,
}

#[derive(Default)]
pub(crate) struct State {
    pub list: MemberList,
    /// The changes that other nodes have asked this one to write.
    pub pending_changes: Vec<ListChange>,
    pub peers: BTreeMap<NodeId, PeerState>,
    pub report_count: u64,
    pub bucket: BucketState,
    /// How long [`MemberList::find_next_write_version`] has had its present result.
    pub next_write_version_age: Duration,
    pub has_left: bool,
    /// The members in the latest list that was known to belong to this node's database.
    pub verified_members: BTreeSet<NodeId>,
    deposition_expiry: Duration,
    /// [`RECOVERY_PERIOD`] after the last slow probe.
    congestion_expiry: Duration,
    /// A quarter of that after the last failure of a member. A successor that is overloaded for longer
    /// reports its starvation.
    recovery_expiry: Duration,
    /// [`RESTART_WINDOW`] after a process last replaced the member at its address.
    restart_expiry: Duration,
    /// When this process first joined the member list.
    join_time: Option<Duration>,
    /// The earlier process at this node's address, and its shared stream.
    predecessor: Option<(Peer, String)>,
    /// The members at that time from which no probe has arrived yet.
    pub silent_members: BTreeSet<NodeId>,
    /// [`SILENT_MEMBER_TIMEOUT`] after this process last joined or rejoined.
    silent_member_deadline: Duration,
    plan: Arc<Plan>,
    is_draining: bool,
    pub first_unconfirmed_slot: u64,
    pub stream_progress: StreamProgress,
    /// The processes that are no members, and are probed for their clocks.
    pub probed_evicted_peers: BTreeSet<NodeId>,
    record_rate: u32,
    pub is_stopped: bool,
    tasks: Vec<AbortOnDrop<()>>,
}

pub(crate) struct PeerState {
    pub observation: Observation,
    /// Whether any probe has been answered. Until then the peer is only assumed to be reachable.
    pub has_replied: bool,
    /// It has this node's reports of the streams that had ended in this version of the member list.
    pub reported_list_version: u64,
    /// Whether its pending probe has outlasted `probe_timeout`. On a congested node it is still reachable then.
    pub is_silent: bool,
    /// Present while it is unreachable.
    pub outage: Option<Outage>,
    /// Whether it has answered another message since its prober last looked.
    has_other_reply: bool,
    probe_request: Arc<Notify>,
    _prober: AbortOnDrop<()>,
}

impl Cluster {
    /// Adds `local` to the member list and starts probing. If it replaces a process that had a
    /// shared stream, the same write registers `first_stream`, which saves a write before its first takeover.
    #[lantern_runtime::boxed_future]
    pub async fn join(
        local: Peer,
        first_stream: &str,
        options: ClusterOptions,
        runtime: Runtime,
        bucket: Bucket,
        transport: Arc<dyn PeerTransport>,
    ) -> Result<Self, ClusterError> {
        let (database_id, is_new_database) = load_or_create_database_id(&bucket, &runtime).await?;
        let cluster = Self(Arc::new(Shared {
            local,
            database_id,
            is_new_database,
            options,
            runtime,
            bucket,
            transport,
            state: Mutex::default(),
            poll_request: Notify::new(),
            witness_request: Notify::new(),
            eviction_request: Notify::new(),
            view_request: Notify::new(),
            batch_lock: tokio::sync::Mutex::default(),
            refresh_start: tokio::sync::Mutex::default(),
            lease_end_times_ms: Default::default(),
            view: watch::Sender::default(),
        }));
        cluster.add_local_member(first_stream).await.inspect_err(|_| cluster.stop())?;
        let runtime = &cluster.0.runtime;
        {
            let mut state = cluster.0.state.lock();
            state.join_time = Some(runtime.now());
            state.silent_members = state.peers.keys().copied().collect();
        }
        cluster.0.state.lock().tasks = vec![
            runtime.spawn_critical(Pool::Io, cluster.clone().run_poller()).abort_on_drop(),
            runtime.spawn_critical(Pool::Io, cluster.clone().run_own_tests()).abort_on_drop(),
            runtime
                .spawn_critical(Pool::Io, cluster.clone().run_write_outage_tests())
                .abort_on_drop(),
            runtime.spawn_critical(Pool::Io, cluster.clone().run_witness()).abort_on_drop(),
            runtime.spawn_critical(Pool::Io, cluster.clone().run_membership()).abort_on_drop(),
            runtime.spawn_critical(Pool::Io, cluster.clone().run_evictions()).abort_on_drop(),
            runtime.spawn_critical(Pool::Io, cluster.clone().run_view_updates()).abort_on_drop(),
            runtime.spawn_critical(Pool::Io, cluster.clone().run_view_requests()).abort_on_drop(),
            runtime
                .spawn_critical(Pool::Io, cluster.clone().run_write_version_updates())
                .abort_on_drop(),
        ];
        Ok(cluster)
    }

    /// Cancels all tasks without changing the member list.
    fn stop(&self) {
        let mut state = self.0.state.lock();
        state.is_stopped = true;
        state.tasks.clear();
        state.peers.clear();
    }

    pub fn get_database_id(&self) -> &str {
        &self.0.database_id
    }

    pub fn get_local(&self) -> &Peer {
        &self.0.local
    }

    /// Returns the process that this one has replaced at its address, and the shared stream of that one.
    pub fn find_predecessor(&self) -> Option<(Peer, String)> {
        self.0.state.lock().predecessor.clone()
    }

    pub fn get_view(&self) -> Arc<ClusterView> {
        self.0.view.borrow().clone()
    }

    /// Returns a receiver that is notified when a member joins, leaves, drains or changes health.
    pub fn subscribe_view(&self) -> watch::Receiver<Arc<ClusterView>> {
        self.0.view.subscribe()
    }

    /// Returns whether each node that was a member when this one joined has reached it, or has
    /// failed, or [`SILENT_MEMBER_TIMEOUT`] has passed. After a restart, DNS caches may hold the
    /// previous process's IP address for a while.
    pub fn is_reached_by_members(&self) -> bool {
        let (view, state) = (self.get_view(), self.0.state.lock());
        self.0.runtime.now() >= state.silent_member_deadline
            || state.silent_members.iter().all(|id| view.get_health(*id) == Health::Failed)
    }

    /// Completes as soon as `id` is not healthy.
    pub async fn wait_unhealthy(&self, id: NodeId) {
        let _ = self.subscribe_view().wait_for(|view| view.get_health(id) != Health::Healthy).await;
    }

    /// Probes `id` now, because another message to it has failed.
    pub fn request_probe(&self, id: NodeId) {
        if let Some(peer) = self.0.state.lock().peers.get(&id) {
            peer.probe_request.notify_one();
        }
    }

    /// Records that `id` has answered a message other than a probe, which shows that it is alive.
    pub fn record_reply(&self, id: NodeId) {
        if let Some(peer) = self.0.state.lock().peers.get_mut(&id) {
            peer.has_other_reply = true;
        }
    }

    pub(crate) fn set_silent(&self, id: NodeId, is_silent: bool) {
        if let Some(peer) = self.0.state.lock().peers.get_mut(&id) {
            peer.is_silent = is_silent;
        }
    }

    pub(crate) fn take_reply_flag(&self, id: NodeId) -> bool {
        let mut state = self.0.state.lock();
        state.peers.get_mut(&id).is_some_and(|peer| std::mem::take(&mut peer.has_other_reply))
    }

    /// A peer's first reply, and its first after a partition, are slow for other reasons.
    pub(crate) fn record_slow_reply(&self, id: NodeId) {
        let mut state = self.0.state.lock();
        if state
            .peers
            .get(&id)
            .is_some_and(|peer| peer.has_replied && !peer.observation.is_unreachable)
        {
            let now = self.0.runtime.now();
            if now >= state.congestion_expiry {
                tracing::info!("members answer slowly; failure detection waits longer");
            }
            state.congestion_expiry = now + RECOVERY_PERIOD;
        }
    }

    /// Returns whether the successors of a failed member may still be overloaded.
    pub(crate) fn has_recent_failure(&self) -> bool {
        self.0.runtime.now() < self.0.state.lock().recovery_expiry
    }

    /// Returns the timeout for a probe of `id`. A failure lengthens it only if the probe was sent after
    /// that, so that the members which fail together with the first one are detected as soon.
    pub(crate) fn get_probe_timeout(&self, id: NodeId, follows_failure: bool) -> Duration {
        let state = self.0.state.lock();
        let is_starved =
            state.peers.get(&id).is_some_and(|peer| peer.observation.report.is_starved());
        match is_starved || follows_failure || self.0.runtime.now() < state.congestion_expiry {
            true => self.0.options.congested_probe_timeout,
            false => self.0.options.probe_timeout,
        }
    }

    /// Makes `plan` the one in this node's view.
    pub fn set_plan(&self, plan: Arc<Plan>) {
        let mut state = self.0.state.lock();
        let previous_plan = std::mem::replace(&mut state.plan, plan);
        self.publish_view(&mut state);
        // Freeing a large plan must not delay probes.
        drop((state, previous_plan));
    }

    /// Records that another node has sealed this node's stream or claimed one of its tenants.
    pub fn record_deposition(&self) {
        let mut state = self.0.state.lock();
        state.deposition_expiry = self.0.runtime.now() + DEPOSITION_RETENTION;
        state.bucket.record_failure();
        self.publish_view(&mut state);
    }

    pub fn is_draining(&self) -> bool {
        self.0.state.lock().is_draining
    }

    /// Tells all members to place no more tenants on this node.
    pub fn start_draining(&self) {
        let mut state = self.0.state.lock();
        state.is_draining = true;
        self.broadcast_report(&mut state);
    }

    /// Returns a lower bound of the monotonic clock of `id` at this node's monotonic `time`. It is
    /// too low by the transit time of that member's latest report.
    pub fn convert_to_peer_time(&self, id: NodeId, time: Duration) -> Option<Duration> {
        let state = self.0.state.lock();
        let peer = state.peers.get(&id)?;
        Some(
            (peer.observation.report.monotonic_time? + time)
                .saturating_sub(peer.observation.report_time),
        )
    }

    /// Sets [`PeerReport::record_rate`] for the next probes.
    pub fn report_record_rate(&self, record_rate: u32) {
        self.0.state.lock().record_rate = record_rate;
    }
}
