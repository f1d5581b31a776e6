//! Gives the planner its input, and carries out its plan.
//!
//! Every node measures its load (`load_meter`). One of them collects all loads, computes the plan
//! and sends it to the others (`planning`). Owners then hand tenants over (`moves`, `drain`), and
//! every node fills its cache for its roles (`warming`) and drops what it no longer needs (`purging`).

mod drain;
mod load_meter;
mod moves;
mod planning;
mod purging;
mod warming;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use lantern_api::TenantName;
use lantern_runtime::Pool;
use parking_lot::Mutex;

use self::load_meter::LoadMeter;
use crate::{
    context::NodeContext,
    ownership::{OpenTenant, Ownership},
};

/// A tenant stays at least this long, in which the average of its CPU time becomes reliable.
/// A move that has failed is not tried again for as long.
const MIN_RESIDENCE_TIME: Duration = Duration::from_secs(20);

/// A tenant that has been idle for this long is about to be released, and so does not move.
const MAX_MOVED_IDLE_TIME: Duration = Duration::from_secs(30);

enum MoveState {
    Running,
    Failed { retry_time: Duration },
}

pub(crate) struct Placement {
    context: Arc<NodeContext>,
    ownership: Arc<Ownership>,
    load_meter: LoadMeter,
    moves: Mutex<BTreeMap<TenantName, MoveState>>,
    /// Wakes the warming task when a tenant has arrived, whose newest run is never cached.
    warming_request: tokio::sync::Notify,
}

impl Placement {
    pub fn start(context: Arc<NodeContext>, ownership: Arc<Ownership>) -> Arc<Self> {
        let runtime = context.runtime.clone();
        let placement = Arc::new(Self {
            load_meter: LoadMeter::new(context.clone()),
            context,
            ownership,
            moves: Mutex::default(),
            warming_request: Default::default(),
        });
        runtime.spawn_critical(Pool::Query, placement.clone().run_sampling());
        runtime.spawn_critical(Pool::Query, placement.clone().run_planning());
        runtime.spawn_critical(Pool::Io, placement.clone().run_warming());
        runtime.spawn_critical(Pool::Background, placement.clone().run_cache_purges());
        placement
    }

    /// Records whether the I/O threads lacked CPU time in the last `duration`.
    pub fn record_cpu_sample(&self, duration: Duration, is_starved: bool) {
        self.load_meter.record_cpu_sample(duration, is_starved);
    }

    fn is_recently_opened(&self, open: &OpenTenant) -> bool {
        self.context.runtime.now() < open.open_time + MIN_RESIDENCE_TIME
    }

    /// Returns whether the planner may move `open`. A drain moves any tenant.
    fn is_movable(&self, open: &OpenTenant) -> bool {
        let statistics = open.tenant.get_statistics();
        self.context.options.is_rebalancing_enabled
            && self.context.is_ready()
            && !self.is_recently_opened(open)
            && open.get_idle_time(self.context.runtime.now()) < MAX_MOVED_IDLE_TIME
            && !statistics.has_cursors
            && statistics.failure.is_none()
            && !matches!(self.moves.lock().get(&open.name), Some(MoveState::Failed { .. }))
    }
}
