//! Which tenants this node serves: opens, takes over and releases them, and bounds their tails.
//!
//! A tenant's entry in the `table` is absent, open, or being changed by one task, for which requests
//! wait. `acquisition` opens tenants as `opening_gate` admits them, and `takeover` starts that after a failure.

mod acquisition;
mod active_tenants;
mod activity;
mod damaged_tenants;
mod idle_release;
mod key_downloads;
mod late_losses;
mod maintenance;
mod opening_gate;
mod permit_queue;
mod request_budget;
mod streams;
mod table;
mod tail;
mod takeover;
mod takeover_budget;
mod tombstones;
mod unavailable;
mod use_state;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_api::{Epoch, TenantName};
use lantern_cluster::Peer;
use lantern_runtime::Pool;
use parking_lot::Mutex;

use self::{
    opening_gate::OpeningGate,
    streams::SharedStream,
    table::{TenantTable, Transition},
    unavailable::UnavailableTenants,
};
use crate::{
    admission::Admission, bounded_map::BoundedMap, context::NodeContext,
    query_counts::PendingReport,
};

pub(crate) use self::takeover::MemberReports;
pub(crate) use self::{
    acquisition::{Creation, Intent, NameChange},
    activity::QUERY_RETENTION,
    table::{Acquisition, OpenTenant},
};

/// The node that owned a tenant at `update_time`.
#[derive(Clone)]
pub(crate) struct Route {
    pub owner: Peer,
    pub update_time: Duration,
}

pub(crate) struct Ownership {
    context: Arc<NodeContext>,
    admission: Arc<Admission>,
    table: TenantTable,
    opening_gate: OpeningGate,
    /// The last known owners of other nodes' tenants. A wrong entry costs one redirect.
    routes: BoundedMap<Route>,
    /// The visits of the tenants that this node has released for being idle.
    released_visits: BoundedMap<activity::VisitCounter>,
    unavailable: UnavailableTenants,
    /// The start of the last search for the objects of each name, if it has found none.
    unused_names: BoundedMap<Duration>,
    /// Whether this process has found that the database is not a restored one.
    is_unrestored_database: AtomicBool,
    shared_stream: SharedStream,
    /// The epochs of the tombstones for which this process has started a collection, and when.
    collected_tombstones: BoundedMap<(Epoch, Duration)>,
    /// The names and the start times of those collections that may still run, the oldest first.
    recent_tombstones: Mutex<VecDeque<(TenantName, Duration)>>,
    tombstone_count: AtomicU64,
    /// Set by a query with `min_position`, and cleared by the task that renews the read lease.
    has_leased_read: AtomicBool,
    pub query_count_reports: Mutex<Vec<PendingReport>>,
}

impl Ownership {
    pub fn start(context: Arc<NodeContext>, admission: Arc<Admission>) -> Arc<Self> {
        let runtime = context.runtime.clone();
        let ownership = Arc::new(Self {
            shared_stream: SharedStream::new(context.clone()),
            opening_gate: OpeningGate::new(
                idle_release::OpenLimits::new(&context, 0).get_slot_count(0),
            ),
            context,
            admission,
            table: TenantTable::default(),
            routes: BoundedMap::default(),
            released_visits: BoundedMap::default(),
            unavailable: UnavailableTenants::default(),
            unused_names: BoundedMap::default(),
            is_unrestored_database: AtomicBool::new(false),
            collected_tombstones: BoundedMap::default(),
            recent_tombstones: Mutex::default(),
            tombstone_count: AtomicU64::new(0),
            has_leased_read: AtomicBool::new(false),
            query_count_reports: Mutex::default(),
        });
        runtime.spawn_critical(Pool::Io, ownership.clone().run_maintenance());
        runtime.spawn_critical(Pool::Io, ownership.clone().run_failure_watcher());
        runtime.spawn_critical(Pool::Io, ownership.clone().run_retries());
        runtime.spawn_critical(Pool::Io, ownership.clone().run_late_loss_checks());
        runtime.spawn_critical(Pool::Io, ownership.clone().run_late_loss_scans());
        runtime.spawn_critical(Pool::Io, ownership.clone().run_request_budget());
        ownership
    }

    pub fn find_open(&self, name: &TenantName) -> Option<Arc<OpenTenant>> {
        self.table.find_open(name)
    }

    pub fn list_open(&self) -> Vec<Arc<OpenTenant>> {
        self.table.list_open()
    }

    /// Returns whether the tenant is open or being changed.
    pub fn contains_tenant(&self, name: &TenantName) -> bool {
        self.table.contains_tenant(name)
    }

    /// Returns the number of tenants that are open or being changed, without those in a queue.
    fn count_admitted_tenants(&self) -> usize {
        self.table.count_entries().saturating_sub(self.opening_gate.count_waiters())
    }

    /// Returns whether no tenant is open or being changed.
    pub fn is_empty(&self) -> bool {
        self.table.is_empty()
    }

    /// Returns a number that changes when [`Self::list_roster_names`] has gained a name.
    pub fn get_roster_version(&self) -> u64 {
        self.table.get_opening_count() + self.tombstone_count.load(Relaxed)
    }

    /// Returns the tenants for which another node must do something if this one fails now. A tenant
    /// becomes unavailable or deleted before it leaves the table, so this order misses none.
    pub fn list_roster_names(&self) -> BTreeSet<TenantName> {
        let mut names = self.table.list_names();
        names.extend(self.unavailable.list_names());
        names.extend(self.list_recent_tombstones());
        names
    }

    /// Takes `open` out of service, unless another task has already done so.
    pub fn begin_closing(&self, open: &Arc<OpenTenant>) -> Option<Transition> {
        self.table.begin_closing(open)
    }

    /// Has the read lease of the shared stream renewed for a while.
    pub fn record_leased_read(&self) {
        self.has_leased_read.store(true, Relaxed);
    }

    pub fn find_route(&self, tenant: &TenantName) -> Option<Route> {
        self.routes.find_value(tenant)
    }

    pub fn set_route(&self, tenant: &TenantName, owner: &Peer) {
        let route = Route { owner: owner.clone(), update_time: self.context.runtime.now() };
        self.routes.insert_value(tenant, route);
    }
}
