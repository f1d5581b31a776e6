//! The planning round: every member reports its load to one node, and gets the plan back.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use lantern_api::TenantName;
use lantern_cluster::{
    CacheState, ChangeReason, ClusterView, CpuBacklog, CpuUsage, Health, LARGE_OBJECT_DIVISOR,
    NodeId, NodeLoad, Peer, Plan, PlanUpdate, Planner, RoleChange, TenantLoad, select_sharded_runs,
};
use lantern_encoding::Encoding;
use lantern_runtime::Pool;
use tokio::time::{sleep, timeout};

use super::{
    Placement,
    host_tracker::HostTracker,
    load_meter::SAMPLE_INTERVAL,
    load_reports::{LoadReports, MAX_REPORT_AGE, MemberReport},
    plan_store,
};
use crate::{
    message::{LoadReport, Message},
    ownership::OpenTenant,
};

pub(super) const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// An owner is warm if it lacks less than a tenant's bytes divided by this number, such as the latest run.
const COLD_TENANT_DIVISOR: u64 = 16;

/// What the planning node keeps between its rounds.
#[derive(Default)]
struct PlanningState {
    planner: Planner,
    hosts: HostTracker,
    reports: LoadReports,
}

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
        let mut state = PlanningState::default();
        loop {
            sleep(ROUND_INTERVAL).await;
            let view = context.cluster.get_view();
            if view.choose_planner() == Some(context.get_local()) {
                self.run_round(&view, &mut state).await;
            } else {
                state = PlanningState::default();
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

    async fn run_round(self: &Arc<Self>, view: &ClusterView, state: &mut PlanningState) {
        let members = view.members.iter().filter(|member| member.health != Health::Failed);
        let peers = Vec::from_iter(members.map(|member| &member.peer));
        let reports = state.reports.collect_reports(self, &peers).await;
        if reports.is_empty() {
            return;
        }
        // A host that may fail again is a smaller risk than a node that is about to refuse commits.
        let are_commits_at_risk =
            reports.iter().any(|member| member.report.load.backlog == CpuBacklog::Checkpoints);
        let flapping_hosts = reports.iter().flat_map(|member| &member.report.flapping_hosts);
        let excluded_hosts =
            BTreeSet::from_iter(flapping_hosts.copied().filter(|_| !are_commits_at_risk));
        let mut loads = Vec::new();
        let mut receivers = Vec::new();
        for MemberReport { peer, report, is_late } in reports {
            let is_slow = view.find_member(peer.id).is_some_and(|member| member.is_slow);
            loads.push(NodeLoad {
                accepts_roles: !is_slow && !excluded_hosts.contains(&report.load.host),
                is_starved: report.load.is_starved || is_late,
                ..report.load
            });
            if !is_late && peer != *self.context.get_local() {
                receivers.push((peer, report.plan_checksum));
            }
        }

        let now = self.context.runtime.now();
        let absent_hosts = state.hosts.list_absent_hosts(&view.plan, &loads, now);
        let (plan, changes) = state.planner.compute_plan(&view.plan, &loads, &absent_hosts);
        changes.iter().for_each(|change| self.record_change(change));
        let plan = Arc::new(plan);
        self.context.cluster.set_plan(plan.clone());
        self.send_plan(&plan, &view.plan, receivers);
        self.start_planned_moves();
    }

    /// Sends `plan` to each of `receivers` whose plan has another checksum. It waits for no reply: the next
    /// report of a member that has missed the update shows that.
    fn send_plan(&self, plan: &Plan, previous: &Plan, receivers: Vec<(Peer, u64)>) {
        let encode_update = |base: &Plan| {
            Bytes::from(Encoding::Tagged.encode_value(&[], &plan.create_update(base), &[]))
        };
        let changes = OnceLock::new();
        let complete_plan = OnceLock::new();
        for (peer, checksum) in receivers {
            let body = match checksum {
                _ if checksum == plan.get_checksum() => continue,
                _ if checksum == previous.get_checksum() => {
                    changes.get_or_init(|| encode_update(previous)).clone()
                }
                _ => complete_plan.get_or_init(|| encode_update(&Plan::default())).clone(),
            };
            let context = self.context.clone();
            self.context.runtime.spawn(async move {
                let message = Message::UpdatePlan { planner: context.get_local().id };
                drop(
                    timeout(MAX_REPORT_AGE, context.call_peer::<()>(&peer, &message, &body)).await,
                );
            });
        }
    }

    fn record_change(&self, (tenant, reason): &RoleChange) {
        self.context.counters.role_changes[*reason as usize].increment();
        tracing::info!(%tenant, reason = ChangeReason::NAMES[*reason as usize], "changed a role");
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
        let backlog = self.admission.get_work_backlog();
        let queried_cold_bytes = self.warming_status.borrow().queried_cold_bytes;
        let load = NodeLoad {
            host,
            zone: self.context.options.cluster.zone.clone(),
            accepts_roles: true,
            core_count: self.measure_cpu_usage().available_cores,
            core_speed: self.load_meter.find_core_speed()?,
            cache_bytes: self.context.cache.get_capacity(),
            backlog,
            is_starved: self.context.runtime.is_starved()
                || backlog != self.admission.get_overload(),
            is_throttled: self.context.cache.get_bucket().are_reads_scarce(),
            queried_cold_bytes,
            excess_bytes: self.get_excess_bytes(),
            tenants: tenants.iter().map(|open| self.measure_tenant(open, &view)).collect(),
            reader_cores: reader_cores.collect(),
            cold_tenants: self.list_cold_tenants(&view),
        };
        let flapping_hosts =
            self.host_failures.lock().list_flapping_hosts(self.context.runtime.now());
        Some(LoadReport { load, plan_checksum: view.plan.get_checksum(), flapping_hosts })
    }

    pub fn measure_cpu_usage(&self) -> CpuUsage {
        self.load_meter.measure_cpu_usage()
    }

    /// See [`NodeLoad::cold_tenants`].
    fn list_cold_tenants(&self, view: &ClusterView) -> BTreeSet<TenantName> {
        let host = self.context.get_host();
        let is_cold = |tenant: &TenantName| {
            let missing_bytes = self.warming_status.borrow().get_missing_bytes(tenant);
            let checkpoint = self.checkpoints.find_checkpoint(tenant);
            checkpoint.is_some_and(|known| 2 * missing_bytes > known.count_bytes().iter().sum())
        };
        (view.plan.iterate_host_assignments(host))
            .filter(|(_, roles)| roles.former_owner == Some(host) || roles.planned_owner == host)
            .filter(|(tenant, _)| is_cold(tenant))
            .map(|(tenant, _)| tenant.clone())
            .collect()
    }

    fn get_cache_state(&self, tenant: &TenantName, tenant_bytes: u64) -> CacheState {
        let status = self.warming_status.borrow();
        match status.get_missing_bytes(tenant) <= tenant_bytes / COLD_TENANT_DIVISOR {
            true => CacheState::Warm,
            false if status.pending_tenants.contains(tenant) => CacheState::Warming,
            false => CacheState::Uncached,
        }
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
            cache_state: self.get_cache_state(&open.name, index_bytes + payload_bytes),
            is_recently_opened: self.is_recently_opened(open),
            is_movable: self.is_movable(open),
        }
    }
}
