//! The planning round: every member reports its load to one node, and gets the plan back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::join_all;
use lantern_cluster::{
    ChangeReason, ClusterView, CpuUsage, Health, LARGE_OBJECT_DIVISOR, NodeId, NodeLoad, Peer,
    Plan, PlanUpdate, Planner, RoleChange, TenantLoad, select_sharded_runs,
};
use lantern_encoding::Encoding;
use lantern_runtime::Pool;
use tokio::time::{sleep, timeout};

use super::{Placement, host_tracker::HostTracker, load_meter::SAMPLE_INTERVAL, plan_store};
use crate::{
    message::{LoadReport, Message},
    ownership::OpenTenant,
};

const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// A member that does not answer in this time counts as absent.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

impl Placement {
    pub async fn run_sampling(self: Arc<Self>) {
        loop {
            self.load_meter.calibrate_speed().await;
            let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
            let read_tenants = (view.plan.iterate_host_assignments(host))
                .filter(|(_, assignment)| assignment.readers.contains(&host))
                .map(|(tenant, _)| (tenant.clone(), 0.0));
            let open_tenants = self.ownership.list_open().into_iter().map(|open| {
                let activity = open.activity.lock();
                (open.name.clone(), activity.latest_commit_rate + activity.latest_query_rate)
            });
            let dominant_tenant =
                self.load_meter.sample_tenants(read_tenants.chain(open_tenants).collect());
            self.admission.pressure_reports.set_dominant_tenant(dominant_tenant);
            self.start_planned_moves();
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Runs on every node, so that any of them can continue when the planning node fails.
    pub(super) async fn run_planning(self: Arc<Self>) {
        let context = &self.context;
        plan_store::load_plan(context).await;
        context.runtime.spawn_critical(Pool::Write, plan_store::run_plan_uploads(context.clone()));
        let (mut planner, mut hosts) = (Planner::default(), HostTracker::default());
        loop {
            sleep(ROUND_INTERVAL).await;
            let view = context.cluster.get_view();
            if view.choose_planner() == Some(context.get_local()) {
                self.run_round(&view, &mut planner, &mut hosts).await;
            } else {
                planner = Planner::default();
                hosts.clear_absences();
            }
        }
    }

    /// Records every failure of another host, however short it is.
    pub(super) async fn run_failure_tracking(self: Arc<Self>) {
        let mut views = self.context.cluster.subscribe_view();
        let mut previous = views.borrow_and_update().clone();
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            // A node that has itself failed has an outdated view of the others.
            if view.get_health(self.context.get_local().id) != Health::Failed {
                let now = self.context.runtime.now();
                self.host_failures.lock().record_failures(&view, &previous, now);
            }
            previous = view;
        }
    }

    async fn run_round(
        self: &Arc<Self>,
        view: &ClusterView,
        planner: &mut Planner,
        hosts: &mut HostTracker,
    ) {
        let members = view.members.iter().filter(|member| member.health != Health::Failed);
        let peers: Vec<_> = members.map(|member| &member.peer).collect();
        let reports = join_all(peers.iter().map(|peer| self.fetch_load_report(peer))).await;
        let (mut loads, mut receivers) = (Vec::new(), Vec::new());
        let flapping_hosts: BTreeSet<_> =
            reports.iter().flatten().flat_map(|report| &report.flapping_hosts).copied().collect();
        for (peer, report) in peers.into_iter().zip(reports) {
            let Some(LoadReport { load, plan_checksum, .. }) = report else { continue };
            receivers.push((peer, plan_checksum));
            let is_slow = view.find_member(peer.id).is_some_and(|member| member.is_slow);
            let accepts_roles = !is_slow && !flapping_hosts.contains(&load.host);
            loads.push(NodeLoad { accepts_roles, ..load });
        }
        if loads.is_empty() {
            return;
        }

        let absent_hosts = hosts.list_absent_hosts(&view.plan, &loads, self.context.runtime.now());
        let (plan, changes) = planner.compute_plan(&view.plan, &loads, &absent_hosts);
        changes.iter().for_each(|change| self.record_change(change));
        let plan = Arc::new(plan);
        self.context.cluster.set_plan(plan.clone());
        let local = self.context.get_local();
        receivers.retain(|(peer, checksum)| *peer != local && *checksum != plan.get_checksum());
        let encode_update =
            |base: &Plan| Encoding::Tagged.encode_value(&[], &plan.create_update(base), &[]);
        let (changes, complete_plan) = (OnceLock::new(), OnceLock::new());
        let message = Message::UpdatePlan { planner: local.id };
        let calls = receivers.iter().map(|(peer, checksum)| {
            let body = match *checksum == view.plan.get_checksum() {
                true => changes.get_or_init(|| encode_update(&view.plan)),
                false => complete_plan.get_or_init(|| encode_update(&Plan::default())),
            };
            timeout(MESSAGE_TIMEOUT, self.context.call_peer::<()>(peer, &message, body))
        });
        // The next report of a member that has missed the update shows that.
        join_all(calls.collect::<Vec<_>>()).await;
        self.start_planned_moves();
    }

    fn record_change(&self, (tenant, reason): &RoleChange) {
        self.context.counters.role_changes[*reason as usize].increment();
        tracing::info!(%tenant, reason = ChangeReason::NAMES[*reason as usize], "changed a role");
    }

    pub(super) async fn fetch_load_report(&self, peer: &Peer) -> Option<LoadReport> {
        if peer == self.context.get_local() {
            return self.create_load_report();
        }
        let call = self.context.call_peer(peer, &Message::GetLoad, &[]);
        timeout(MESSAGE_TIMEOUT, call).await.ok()?.ok()?.0
    }

    /// Adopts the [`PlanUpdate`] in `body`, if `planner` is the planning node in this node's view.
    pub fn update_plan(self: &Arc<Self>, planner: NodeId, body: &[u8]) {
        let view = self.context.cluster.get_view();
        if view.choose_planner().is_some_and(|peer| peer.id == planner)
            && let Ok(update) = Encoding::Tagged.decode_value::<PlanUpdate>(body)
            && let Some(plan) = view.plan.apply_update(update)
        {
            self.context.cluster.set_plan(Arc::new(plan));
            self.start_planned_moves();
        }
    }

    /// Returns `None` while the node is draining, which makes it absent, and just after its start.
    pub fn create_load_report(&self) -> Option<LoadReport> {
        if self.context.is_draining() {
            return None;
        }
        let (view, host) = (self.context.cluster.get_view(), self.context.get_host());
        let tenants = self.ownership.list_open();
        let reader_cores = (view.plan.iterate_host_assignments(host))
            .filter(|(tenant, assignment)| {
                assignment.readers.contains(&host) && !self.ownership.contains_tenant(tenant)
            })
            .map(|(tenant, _)| (tenant.clone(), self.load_meter.get_tenant_load(tenant)[1]));
        let load = NodeLoad {
            host,
            zone: self.context.options.cluster.zone.clone(),
            accepts_roles: true,
            core_count: self.measure_cpu_usage().available_cores,
            core_speed: self.load_meter.find_core_speed()?,
            cache_bytes: self.context.cache.get_capacity(),
            backlog: self.admission.get_overload(),
            queried_cold_bytes: self.warming_status.borrow().queried_cold_bytes,
            tenants: tenants.iter().map(|open| self.measure_tenant(open, &view)).collect(),
            reader_cores: reader_cores.collect(),
        };
        let flapping_hosts =
            self.host_failures.lock().list_flapping_hosts(self.context.runtime.now());
        Some(LoadReport { load, plan_checksum: view.plan.get_checksum(), flapping_hosts })
    }

    pub fn measure_cpu_usage(&self) -> CpuUsage {
        self.load_meter.measure_cpu_usage()
    }

    fn measure_tenant(&self, open: &OpenTenant, view: &ClusterView) -> TenantLoad {
        let checkpoint = self.checkpoints.read_local_checkpoint(open);
        let [index_bytes, payload_bytes] = checkpoint.count_bytes();
        let assignment = view.plan.find_assignment(&open.name);
        let large_objects = match assignment.is_some_and(|roles| !roles.cache_homes.is_empty()) {
            true => checkpoint
                .list_large_objects(self.context.cache.get_capacity() / LARGE_OBJECT_DIVISOR),
            false => BTreeMap::new(),
        };
        let has_queries = self.needs_cache(open, view);
        let sharded_runs = match has_queries {
            true => select_sharded_runs(
                index_bytes,
                self.context.cache.get_capacity(),
                assignment.is_some_and(|roles| !roles.shards.is_empty()),
                (checkpoint.iterate_index_objects())
                    .map(|object| (object.handle.get_key(), object.index_range.end)),
            ),
            false => BTreeMap::new(),
        };
        let [write_cores, query_cores, request_rate] = self.load_meter.get_tenant_load(&open.name);
        TenantLoad {
            name: open.name.clone(),
            epoch: open.tenant.get_log().get_epoch(),
            write_cores,
            query_cores,
            request_rate,
            query_rate: open.activity.lock().get_mean_query_rate() as f32,
            index_bytes,
            payload_bytes,
            large_objects,
            sharded_runs,
            has_queries,
            is_recently_opened: self.is_recently_opened(open),
            is_movable: self.is_movable(open),
        }
    }
}
