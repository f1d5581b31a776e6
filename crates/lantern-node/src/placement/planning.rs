//! The planning round: every member reports its load to one node, and gets the plan back.

use std::{
    collections::BTreeMap,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::future::join_all;
use lantern_cluster::{
    ClusterView, Eligibility, Health, NodeId, NodeLoad, Peer, Plan, PlanUpdate, TenantLoad,
    compute_plan,
};
use tokio::time::{sleep, timeout};

use super::{Placement, load_meter::SAMPLE_INTERVAL};
use crate::{
    message::{LoadReport, Message},
    ownership::OpenTenant,
};

const ROUND_INTERVAL: Duration = Duration::from_secs(2);

/// A member that does not answer in this time is planned with its previous report.
const MESSAGE_TIMEOUT: Duration = Duration::from_secs(1);

/// A member gets no new role for this long after it was unhealthy, since it may be flapping.
const PROBATION_TIME: Duration = Duration::from_secs(120);

/// The members that have recently been unhealthy or evicted.
#[derive(Default)]
struct Probations {
    end_times: BTreeMap<NodeId, Duration>,
    known_evictions: Vec<NodeId>,
}

impl Probations {
    fn record_view(&mut self, view: &ClusterView, now: Duration) {
        let unhealthy = view.members.iter().filter(|member| member.health != Health::Healthy);
        let evicted = view.evicted_nodes.iter().filter(|id| !self.known_evictions.contains(id));
        let ids = unhealthy.map(|member| &member.peer.id).chain(evicted);
        self.end_times.extend(ids.map(|id| (*id, now + PROBATION_TIME)));
        self.end_times.retain(|_, end_time| now < *end_time);
        self.known_evictions.clone_from(&view.evicted_nodes);
    }
}

impl Placement {
    pub async fn run_sampling(self: Arc<Self>) {
        loop {
            self.load_meter.calibrate_speed().await;
            let (view, id) = (self.context.cluster.get_view(), self.context.get_local().id);
            let read_tenants = (view.plan.iterate_assignments())
                .filter(|(_, assignment)| assignment.readers.contains(&id))
                .map(|(tenant, _)| tenant.clone());
            let open_tenants = self.ownership.list_open().into_iter().map(|open| open.name.clone());
            self.load_meter.sample_tenants(open_tenants.chain(read_tenants).collect());
            self.start_planned_moves();
            sleep(SAMPLE_INTERVAL).await;
        }
    }

    /// Runs on every node, so that any of them can continue when the planning node fails.
    pub(super) async fn run_planning(self: Arc<Self>) {
        let (mut probations, mut loads) = (Probations::default(), Vec::new());
        loop {
            sleep(ROUND_INTERVAL).await;
            let view = self.context.cluster.get_view();
            probations.record_view(&view, self.context.runtime.now());
            loads = match view.choose_planner() == Some(self.context.get_local()) {
                true => self.run_round(&view, loads, &probations).await,
                false => Vec::new(),
            };
        }
    }

    /// Returns the loads from which it has computed the plan.
    async fn run_round(
        self: &Arc<Self>,
        view: &ClusterView,
        mut previous_loads: Vec<NodeLoad>,
        probations: &Probations,
    ) -> Vec<NodeLoad> {
        let members = view.members.iter().filter(|member| member.health != Health::Failed);
        let peers: Vec<_> = members.map(|member| &member.peer).collect();
        let reports = join_all(peers.iter().map(|peer| self.fetch_load_report(peer))).await;
        let (mut loads, mut receivers) = (Vec::new(), Vec::new());
        for (peer, report) in peers.into_iter().zip(reports) {
            let is_reliable = report.is_some() && !probations.end_times.contains_key(&peer.id);
            receivers.extend(report.as_ref().map(|report| (peer, report.plan_checksum)));
            let load = (report.map(|report| report.load))
                .or_else(|| previous_loads.extract_if(.., |load| load.id == peer.id).next());
            let Some(mut load) = load else { continue };
            if !is_reliable {
                load.eligibility = load.eligibility.min(Eligibility::PresentRoles);
            }
            loads.push(load);
        }

        let plan = Arc::new(compute_plan(&view.plan, &loads));
        self.context.cluster.set_plan(plan.clone());
        let local = self.context.get_local();
        receivers.retain(|(peer, checksum)| *peer != local && *checksum != plan.get_checksum());
        let encode_update = |base: &Plan| encode_body(&plan.create_update(base));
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
        loads
    }

    async fn fetch_load_report(&self, peer: &Peer) -> Option<LoadReport> {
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
            && let Ok(update) = postcard::from_bytes::<PlanUpdate>(body)
            && let Some(plan) = view.plan.apply_update(update)
        {
            self.context.cluster.set_plan(Arc::new(plan));
            self.start_planned_moves();
        }
    }

    pub fn create_load_report(&self) -> Option<LoadReport> {
        let (view, local) = (self.context.cluster.get_view(), self.context.get_local());
        let tenants = self.ownership.list_open();
        let reader_cores = (view.plan.iterate_assignments())
            .filter(|(tenant, assignment)| {
                assignment.readers.contains(&local.id) && !self.ownership.contains_tenant(tenant)
            })
            .map(|(tenant, _)| (tenant.clone(), self.load_meter.get_tenant_cores(tenant)[1]));
        let is_draining = self.context.is_draining();
        let load = NodeLoad {
            id: local.id,
            eligibility: if is_draining { Eligibility::NoRoles } else { Eligibility::AllRoles },
            core_count: self.load_meter.get_usable_cores(),
            core_speed: self.load_meter.find_core_speed()?,
            cache_bytes: self.context.cache.get_capacity(),
            tenants: tenants.iter().map(|open| self.measure_tenant(open, &view)).collect(),
            reader_cores: reader_cores.collect(),
        };
        Some(LoadReport { load, plan_checksum: view.plan.get_checksum() })
    }

    fn measure_tenant(&self, open: &OpenTenant, view: &ClusterView) -> TenantLoad {
        let [index_bytes, payload_bytes] =
            self.checkpoints.read_local_checkpoint(open).count_bytes();
        let [write_cores, query_cores] = self.load_meter.get_tenant_cores(&open.name);
        let former_owner = open.failed_owner.as_ref().and_then(|address| {
            view.iterate_available().find(|member| member.peer.address == *address)
        });
        TenantLoad {
            name: open.name.clone(),
            epoch: open.tenant.get_log().get_epoch(),
            write_cores,
            query_cores,
            index_bytes,
            payload_bytes,
            has_queries: self.needs_cache(open, view),
            is_recently_opened: self.is_recently_opened(open),
            is_movable: self.is_movable(open),
            former_owner: former_owner.map(|member| member.peer.id),
        }
    }
}

fn encode_body(update: &PlanUpdate) -> Vec<u8> {
    postcard::to_extend(update, Vec::new()).expect("a Vec accepts every write")
}
