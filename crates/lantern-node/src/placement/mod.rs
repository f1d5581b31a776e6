//! Gives the planner its input, and carries out its plan.
//!
//! Every node measures its load (`load_meter`). One of them collects the `load_reports`, computes the plan
//! and sends it to the others (`planning`). Owners then hand tenants over (`moves`, `drain`), and
//! every node follows the `checkpoints` and `merge_outputs` of the tenants for which it has a role,
//! derives its `cache_contents` from them, downloads those that fit (`cache_selection`, `warming`) and drops all others (`purging`).

mod cache_contents;
mod cache_selection;
mod checkpoints;
mod drain;
mod drain_targets;
mod host_tracker;
mod load_meter;
mod load_reports;
mod merge_outputs;
mod moves;
mod plan_store;
mod planning;
mod purging;
mod released_extents;
mod warming;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lantern_api::TenantName;
use lantern_cluster::{ClusterView, parse_run_key};
use lantern_runtime::Pool;
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, watch};

use self::{
    checkpoints::{Checkpoint, Checkpoints},
    host_tracker::HostFailures,
    load_meter::LoadMeter,
    merge_outputs::MergeOutputs,
};
use crate::{
    admission::Admission,
    context::NodeContext,
    message::CheckpointStates,
    ownership::{OpenTenant, Ownership, QUERY_RETENTION},
};

/// A tenant is not moved for balance in this time, in which the average of its CPU time becomes reliable.
/// A move that has failed is not tried again for as long.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(20);

/// A tenant that has been idle for this long is about to be released, and so does not move.
const MAX_MOVED_IDLE_TIME: Duration = Duration::from_secs(30);

/// Concurrent handovers share the CPU of a busy owner, and each holds its tenant's requests meanwhile.
const MAX_HANDOVER_COUNT: u32 = 3;

/// An overloaded node already fails requests, and has to hand over hundreds of tenants within seconds.
const MAX_URGENT_HANDOVER_COUNT: u32 = 16;

enum MoveState {
    Running,
    Failed { retry_time: Duration },
}

/// The result of the latest pass of the warming task.
#[derive(Default)]
struct WarmingStatus {
    /// What remains to be downloaded, and the part of it that queries read now.
    cold_bytes: u64,
    queried_cold_bytes: u64,
    /// What queries read, but the cache has no space for.
    excess_bytes: u64,
    /// How much larger the cache would have to be for all tenants that are queried steadily.
    shortage_bytes: u64,
    /// The checksums of the announced checkpoints that the pass has covered.
    announcements: BTreeSet<u64>,
    pending_tenants: BTreeSet<TenantName>,
    /// What each tenant's roles lack, whether it fits or not.
    missing_bytes: BTreeMap<TenantName, u64>,
}

impl WarmingStatus {
    fn get_missing_bytes(&self, tenant: &TenantName) -> u64 {
        self.missing_bytes.get(tenant).copied().unwrap_or(0)
    }
}

pub(crate) struct Placement {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    ownership: Arc<Ownership>,
    load_meter: LoadMeter,
    moves: Mutex<BTreeMap<TenantName, MoveState>>,
    host_failures: Mutex<HostFailures>,
    /// Has the product of the two limits, so that a handover takes as many permits as the other limit.
    handover_permits: Semaphore,
    checkpoints: Arc<Checkpoints>,
    merge_outputs: Mutex<MergeOutputs>,
    /// The tenants that are about to move here, each with the time at which that expires.
    announcements: Mutex<BTreeMap<TenantName, (Checkpoint, Duration)>>,
    /// Starts the next pass of the warming task early.
    warming_request: Notify,
    warming_status: watch::Sender<WarmingStatus>,
}

impl Placement {
    pub fn start(
        context: Arc<NodeContext>,
        admission: Arc<Admission>,
        ownership: Arc<Ownership>,
    ) -> Arc<Self> {
        let runtime = context.runtime.clone();
        let placement = Arc::new(Self {
            load_meter: LoadMeter::new(context.clone()),
            checkpoints: Checkpoints::new(context.clone()),
            context,
            admission,
            ownership,
            moves: Mutex::default(),
            host_failures: Mutex::default(),
            handover_permits: Semaphore::new(
                (MAX_HANDOVER_COUNT * MAX_URGENT_HANDOVER_COUNT) as usize,
            ),
            merge_outputs: Mutex::default(),
            announcements: Mutex::default(),
            warming_request: Notify::new(),
            warming_status: watch::Sender::default(),
        });
        runtime.spawn_critical(Pool::Write, placement.clone().run_sampling());
        runtime.spawn_critical(Pool::Write, placement.clone().run_planning());
        runtime.spawn_critical(Pool::Io, placement.clone().run_failure_tracking());
        runtime.spawn_critical(Pool::Write, placement.checkpoints.clone().run_polling());
        runtime.spawn_critical(Pool::Write, placement.clone().run_merge_output_polling());
        runtime.spawn_critical(Pool::Write, placement.clone().run_warming());
        runtime.spawn_critical(Pool::Write, placement.clone().run_cache_purges());
        placement
    }

    /// Returns the bytes that queries read on this node, and that do not fit its cache.
    pub fn get_excess_bytes(&self) -> u64 {
        self.warming_status.borrow().excess_bytes
    }

    /// Returns by how many bytes its cache is too small for the tenants that are queried steadily.
    pub fn get_shortage_bytes(&self) -> u64 {
        self.warming_status.borrow().shortage_bytes
    }

    /// Returns the bytes that remain to be downloaded for this node's roles.
    pub fn get_cold_bytes(&self) -> u64 {
        self.warming_status.borrow().cold_bytes
    }

    /// Answers [`Message::GetCheckpoints`](crate::message::Message::GetCheckpoints).
    pub fn list_checkpoints(&self, checksums: Vec<(TenantName, Option<u64>)>) -> CheckpointStates {
        let view = self.context.cluster.get_view();
        let find_state = |(tenant, checksum): (TenantName, Option<u64>)| {
            let open =
                self.ownership.find_open(&tenant).filter(|open| self.needs_cache(open, &view))?;
            let has_changed =
                checksum != Some(self.checkpoints.read_local_checkpoint(&open).checksum);
            Some((tenant, has_changed.then(|| open.tenant.get_log().get_checkpoint_state())))
        };
        checksums.into_iter().filter_map(find_state).collect()
    }

    /// Answers [`Message::GetMissingIndexBytes`](crate::message::Message::GetMissingIndexBytes).
    pub fn count_missing_index_bytes(&self, tenant: &TenantName) -> BTreeMap<String, u64> {
        let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
        let checkpoint = self.checkpoints.find_checkpoint(tenant);
        let mut missing_bytes = BTreeMap::new();
        for object in checkpoint.iter().flat_map(Checkpoint::iterate_index_objects) {
            let (key, range) = (object.handle.get_key(), object.index_range.clone());
            if view.plan.is_holder(tenant, key, host) {
                *missing_bytes.entry(parse_run_key(key).to_owned()).or_default() +=
                    self.context.cache.count_missing_bytes(&object.handle, range);
            }
        }
        missing_bytes
    }

    /// Returns whether `open` is queried, or was on the node that it has just come from. A tenant
    /// with cache homes or shards takes minutes to warm, so it is cached before its queries come.
    fn needs_cache(&self, open: &OpenTenant, view: &ClusterView) -> bool {
        open.activity.lock().has_queries
            || view.plan.find_assignment(&open.name).is_some_and(|assignment| {
                let is_recent = self.context.runtime.now() < open.open_time + QUERY_RETENTION;
                (assignment.has_queries && is_recent)
                    || !assignment.cache_homes.is_empty()
                    || !assignment.shards.is_empty()
            })
    }

    fn is_recently_opened(&self, open: &OpenTenant) -> bool {
        self.context.runtime.now() < open.open_time + MIN_RESIDENCE_TIME
    }

    /// Returns whether the planner may move `open`. A drain moves any tenant. Cursors never block a move:
    /// the owner cannot tell an abandoned one from one in use, so a busy tenant always has some.
    fn is_movable(&self, open: &OpenTenant) -> bool {
        self.context.options.is_rebalancing_enabled
            && self.context.is_ready()
            && open.get_idle_time(self.context.runtime.now()) < MAX_MOVED_IDLE_TIME
            && open.tenant.get_statistics().failure.is_none()
            && !matches!(self.moves.lock().get(&open.name), Some(MoveState::Failed { .. }))
    }
}
