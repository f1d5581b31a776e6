//! Decides which tenants change their owner.
//!
//! A move costs the download of its tenant, so a node sheds tenants only for an [`Imbalance`] that
//! will outlast that download. Each imbalance starts moves at one threshold and continues them down
//! to a much lower one, and a target must stay well below the first threshold. The gaps are wider
//! than the noise of a steady load, which therefore moves nothing.
//!
//! The planner compares each node with the thresholds, and looks at tenants only on the nodes that
//! exceed one. It tries each such tenant on a few targets, so a round never costs tenants times nodes.

use std::cmp::Reverse;

use super::{
    ChangeReason,
    history::{History, MAX_NOISE_RATIO},
    load::{CacheState, CpuBacklog},
    model::{ClusterModel, MAX_FILL, MAX_MEAN_FILL, MAX_PLANNED_FILL, NodeModel, Resources},
    tenant::TenantModel,
};

/// The reasons for which a node sheds tenants, most urgent first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Imbalance {
    /// The node is saturated, or nearly so for a reason other than noise. These
    /// moves may nearly fill their targets' caches.
    Overload,
    /// What its queries read is about to exceed its cache, while another cache has space.
    Cache,
    /// It has been busy enough for noise to saturate it, and much busier than another node, for
    /// minutes. Or that node is new.
    Cpu,
}

/// An overloaded node sheds tenants down to this CPU utilization, and no other move takes its target
/// above it.
pub const MAX_PLANNED_UTILIZATION: f64 = 0.8;

/// A node has no idle time above this recent utilization, which a [`CpuBacklog`] implies.
const SATURATED_UTILIZATION: f64 = 0.98;

/// A node whose commits are at risk does not know how much more its clients would send. So each step
/// sheds tenants down to this fraction of what it now does, as far as other nodes are less busy.
const URGENT_STOP_UTILIZATION: f64 = 0.5;

/// A saturation that lasts for more rounds than this is not noise. Then, and at once if checkpoints
/// lag or a successor that is not starved has a backlog, a target needs to be less busy only by the
/// second factor.
const MAX_NOISE_ROUND_COUNT: u32 = 40 / 2;
const MIN_LASTING_OVERLOAD_RATIO: f64 = 1.15;

/// Above this fill, a cache lacks some of the bytes that queries read.
const MIN_MISSING_FILL: f64 = 0.95;

/// The differences between two nodes' CPU utilizations that start moves, and that continue them.
const START_CPU_DIFFERENCE: f64 = 0.2;
const STOP_CPU_DIFFERENCE: f64 = 0.1;

/// Below the first CPU utilization, noise does not saturate a node, so a move would gain nothing unless
/// it fills a new node. Moves that have started continue down to the second.
const START_CPU_UTILIZATION: f64 = 1.0 / MAX_NOISE_RATIO;
const STOP_CPU_UTILIZATION: f64 = 0.5;

/// A node below the first fraction of the mean CPU utilization and of the mean number of tenants counts as
/// new. Until its utilization has reached the second, it gets tenants from every node that exceeds it by [`STOP_CPU_DIFFERENCE`].
const MAX_NEW_NODE_RATIO: f64 = 0.4;
const MAX_UNDERUSED_RATIO: f64 = 0.72;

/// Moves start only if a target could take this fraction of the source's capacity. Otherwise noise
/// would cause a few of them whenever it opens a little space.
const MIN_STEP: f64 = 0.06;

/// Unless its overload is certain to last, a node keeps its lightest tenants, up to this fraction of its
/// capacity. They gain too little for their handovers, and with Zipf loads they are most of its tenants.
const LIGHT_TENANT_FRACTION: f64 = 0.25;

/// A source tries its tenants on this many targets in one round.
const MAX_TARGET_COUNT: usize = 8;

/// A tenant that takes more of a node's CPU or cache moves only as a last resort. It delays many requests
/// at once, and takes its target long to warm.
const MAX_SMALL_TENANT_FRACTION: f64 = 0.08;

/// A larger tenant needs longer than a drain to warm another node.
pub const MAX_SMALL_TENANT_BYTES: u64 = 512 << 20;

/// A node that has returned gets tenants for this fraction of its CPU in each round. With its cold
/// memory, they take about twice their usual CPU time at first.
const RETURN_CPU_PER_ROUND: f64 = 0.08;

/// Defers the returns that exceed [`RETURN_CPU_PER_ROUND`].
pub(super) fn pace_returns(tenants: &mut [TenantModel], nodes: &[NodeModel]) {
    let mut budgets =
        Vec::from_iter(nodes.iter().map(|node| RETURN_CPU_PER_ROUND * node.capacity.cpu));
    for tenant in tenants {
        if tenant.can_move(nodes) && !tenant.previous.is_moving {
            let budget = &mut budgets[tenant.planned_owner];
            tenant.is_return_deferred = *budget <= 0.0;
            *budget -= tenant.get_owner_demand().recent_cpu;
        }
    }
}

pub(super) fn plan_moves(
    tenants: &mut [TenantModel],
    cluster: &mut ClusterModel,
    history: &mut History,
) {
    let has_running_moves = tenants.iter().any(|tenant| tenant.can_move(&cluster.nodes));
    let mut candidates = Vec::from_iter(cluster.nodes.iter().map(|_| Vec::new()));
    let mut tenant_counts = vec![0.0; cluster.nodes.len()];
    for tenant in tenants {
        let load = tenant.load;
        tenant_counts[tenant.planned_owner] += 1.0;
        if load.is_movable && !load.is_recently_opened && tenant.owner == tenant.planned_owner {
            candidates[tenant.owner].push(tenant);
        }
    }
    let fill_scale = cluster.get_fill_scale();
    let mean_utilization = cluster.get_mean_utilization();
    let round = history.round;
    let mean_tenant_count = tenant_counts.iter().sum::<f64>() / tenant_counts.len() as f64;
    for (node, tenant_count) in cluster.nodes.iter_mut().zip(tenant_counts) {
        node.has_lasting_overload = node.backlog == CpuBacklog::Checkpoints
            || (node.backlog == CpuBacklog::Requests && node.is_successor && !node.is_starved)
            || (node.backlog == CpuBacklog::Requests
                || node.get_fractions(node.used).recent_cpu > SATURATED_UTILIZATION)
                && history.get_node(node.host).saturation.count_round(round)
                    > MAX_NOISE_ROUND_COUNT;
        let (ratio, is_filling) = (
            node.get_fractions(node.used).cpu / mean_utilization,
            &mut history.get_node(node.host).is_filling,
        );
        *is_filling = ratio.max(tenant_count / mean_tenant_count) < MAX_NEW_NODE_RATIO
            || (*is_filling && (ratio < MAX_UNDERUSED_RATIO || has_running_moves));
        node.is_filling = *is_filling;
    }
    let previous_sources = std::mem::take(&mut history.sources);
    for imbalance in [Imbalance::Overload, Imbalance::Cache, Imbalance::Cpu] {
        // The worst imbalances get the targets and the budget first.
        let mut sources = Vec::from_iter(0..cluster.nodes.len());
        sort_nodes(&mut sources, &cluster.nodes, imbalance);
        for source in sources.into_iter().rev() {
            let key = (cluster.nodes[source].host, imbalance);
            let is_continued = previous_sources.contains(&key);
            let mut planner = MovePlanner {
                cluster,
                source,
                imbalance,
                is_continued,
                fill_scale,
                mean_utilization,
            };
            // Further moves may have to wait for the downloads of the running ones.
            if planner.shed_tenants(&mut candidates[source]) || (is_continued && has_running_moves)
            {
                history.sources.insert(key);
            }
        }
    }
}

/// Returns the part of a node's `utilization` that `imbalance` is about.
fn get_pressure(utilization: Resources, imbalance: Imbalance) -> f64 {
    match imbalance {
        Imbalance::Overload => utilization.recent_cpu,
        Imbalance::Cache => utilization.cache,
        Imbalance::Cpu => utilization.cpu,
    }
}

fn is_small(tenant: &TenantModel) -> bool {
    tenant.get_owner_demand().cpu <= MAX_SMALL_TENANT_FRACTION
        && (tenant.get_total_bytes() <= MAX_SMALL_TENANT_BYTES
            || tenant.index_cache + tenant.payload_cache <= MAX_SMALL_TENANT_FRACTION)
}

/// Returns whether a move would lose no cache, because the owner has little of `tenant`.
fn is_cold(tenant: &TenantModel) -> bool {
    tenant.load.cache_state != CacheState::Warm
}

/// Returns the lowest of `weights` that exceeds `light_weight` together with all lower ones, or else
/// infinity.
fn find_min_weight(mut weights: Vec<f64>, light_weight: f64) -> f64 {
    weights.sort_by(f64::total_cmp);
    let mut weight_sum = 0.0;
    let first_heavy = weights.iter().find(|weight| {
        weight_sum += **weight;
        weight_sum > light_weight
    });
    first_heavy.copied().unwrap_or(f64::INFINITY)
}

/// Sorts `indexes` by rising pressure.
fn sort_nodes(indexes: &mut [usize], nodes: &[NodeModel], imbalance: Imbalance) {
    let get_key =
        |node: &usize| get_pressure(nodes[*node].get_utilization(Resources::default()), imbalance);
    indexes.sort_by(|left, right| get_key(left).total_cmp(&get_key(right)));
}

/// Plans the moves off one node for one imbalance.
struct MovePlanner<'a> {
    cluster: &'a mut ClusterModel,
    source: usize,
    imbalance: Imbalance,
    /// Whether the lower thresholds apply.
    is_continued: bool,
    /// See [`ClusterModel::get_fill_scale`].
    fill_scale: f64,
    mean_utilization: f64,
}

impl MovePlanner<'_> {
    /// Moves `tenants` until the imbalance has ended or none fits a target. Returns whether any moved.
    fn shed_tenants(&mut self, tenants: &mut Vec<&mut TenantModel>) -> bool {
        if !self.needs_move(self.cluster.nodes[self.source].used) {
            return false;
        }
        let (nodes, imbalance) = (&self.cluster.nodes, self.imbalance);
        let source = &nodes[self.source];
        let step = match self.is_continued {
            true => Resources::default(),
            false => {
                source.used
                    * (MIN_STEP / get_pressure(source.get_fractions(source.used), imbalance))
            }
        };
        let has_cold_tenant = tenants.iter().any(|tenant| is_cold(tenant));
        let accepts_step = |node: &usize| {
            self.accepts_move(*node, [source.used, nodes[*node].used], step, has_cold_tenant)
        };
        let mut targets = Vec::from_iter((0..nodes.len()).filter(accepts_step));
        sort_nodes(&mut targets, nodes, imbalance);
        targets.truncate(MAX_TARGET_COUNT);
        if targets.is_empty() {
            return false;
        }
        // The heaviest tenants need the fewest handovers, and the lightest ones gain too little for
        // theirs. But a node that is nearly empty should get tenants of all sizes.
        let get_weight = |tenant: &TenantModel| get_pressure(tenant.get_owner_demand(), imbalance);
        let target = &nodes[targets[0]];
        let fills_new_node = imbalance == Imbalance::Cpu
            && target.is_filling
            && self.is_underused(target.get_fractions(target.used));
        let is_overload_certain = !source.is_starved
            && (source.has_lasting_overload
                || source.get_fractions(source.used).cpu > MAX_PLANNED_UTILIZATION);
        let capacity = match source.is_starved && !source.has_lasting_overload {
            true => source.capacity.cpu,
            false => source.capacity.recent_cpu,
        };
        let min_weight =
            match imbalance != Imbalance::Cache && !fills_new_node && !is_overload_certain {
                true => find_min_weight(
                    tenants.iter().map(|tenant| get_weight(tenant)).collect(),
                    LIGHT_TENANT_FRACTION * capacity,
                ),
                false => f64::MIN_POSITIVE,
            };
        tenants.sort_by_cached_key(|tenant| {
            let weight = (!fills_new_node).then(|| get_weight(tenant).to_bits());
            (
                (!is_small(tenant)).then(|| tenant.get_total_bytes()),
                Reverse(weight),
                tenant.hash_name(),
            )
        });
        let tenant_count = tenants.len();
        // A tenant that needs another standby on its target costs a second download, so it moves later.
        for allows_new_standby in [fills_new_node, true] {
            tenants.retain_mut(|tenant| {
                get_weight(tenant) < min_weight
                    || !(allows_new_standby || is_small(tenant))
                    || !self.try_move(tenant, &targets, allows_new_standby)
            });
        }
        tenants.len() < tenant_count
    }

    fn is_underused(&self, utilization: Resources) -> bool {
        utilization.cpu < MAX_UNDERUSED_RATIO * self.mean_utilization
    }

    /// Returns whether the source has the imbalance if its roles take `load`.
    fn needs_move(&self, load: Resources) -> bool {
        let source = &self.cluster.nodes[self.source];
        let mut utilization = source.get_fractions(load);
        if source.is_starved && source.backlog == CpuBacklog::None {
            // While no request waits, only a demand that would overload it at its usual speed counts.
            utilization.recent_cpu = load.recent_cpu / source.capacity.cpu;
        }
        let is_urgent = source.backlog == CpuBacklog::Checkpoints;
        let threshold = match (self.imbalance, self.is_continued) {
            (Imbalance::Overload, _) if is_urgent => URGENT_STOP_UTILIZATION,
            // A steady load that has only lost idle cores to other processes waits for a backlog.
            (Imbalance::Overload, false)
                if utilization.cpu <= MAX_PLANNED_UTILIZATION
                    && load.recent_cpu <= MAX_NOISE_RATIO * load.cpu =>
            {
                SATURATED_UTILIZATION
            }
            (Imbalance::Overload, _) => MAX_PLANNED_UTILIZATION,
            (Imbalance::Cache, false) => MAX_FILL * self.fill_scale,
            (Imbalance::Cache, true) => MAX_PLANNED_FILL * self.fill_scale,
            (Imbalance::Cpu, _) => self.mean_utilization,
        };
        get_pressure(utilization, self.imbalance) > threshold
    }

    /// Returns whether moving `demand` to `target` lessens the imbalance and causes no other one.
    /// `loads` are those of the source and of `target`. `is_cold` says that the move loses no cache.
    fn accepts_move(
        &self,
        target: usize,
        loads: [Resources; 2],
        demand: Resources,
        is_cold: bool,
    ) -> bool {
        let is_affordable = match self.imbalance {
            Imbalance::Overload => is_cold || self.cluster.budget.has_remainder_on(target),
            _ if self.cluster.has_absent_host => false,
            Imbalance::Cache => is_cold || self.cluster.budget.has_remainder_on(target),
            Imbalance::Cpu => self.cluster.budget.has_remainder_on(target),
        };
        let (source, target) = (&self.cluster.nodes[self.source], &self.cluster.nodes[target]);
        let result = target.get_fractions(loads[1] + demand);
        // Comparing the nodes half way through the move makes each move lower the sum of squares.
        let source_halfway = source.get_fractions(loads[0] - demand * 0.5);
        let target_halfway = target.get_fractions(loads[1] + demand * 0.5);
        let (has_gain, max_fill) = match self.imbalance {
            Imbalance::Overload => {
                let min_ratio = match source.has_lasting_overload {
                    true => MIN_LASTING_OVERLOAD_RATIO,
                    false => MAX_NOISE_RATIO,
                };
                // The tenant that takes most of its node would overload the next one too.
                let has_gain = source_halfway.recent_cpu > min_ratio * target_halfway.get_max_cpu()
                    && result.recent_cpu < SATURATED_UTILIZATION
                    && demand.recent_cpu <= source.used.recent_cpu / 2.0;
                (has_gain, MAX_FILL)
            }
            Imbalance::Cache => {
                // Only actual cache misses are worth a target that noise can saturate.
                let max_cpu = match source.get_fractions(loads[0]).cache
                    > MIN_MISSING_FILL * self.fill_scale
                {
                    true => MAX_PLANNED_UTILIZATION,
                    false => 1.0 / MAX_NOISE_RATIO,
                };
                (result.get_max_cpu() <= max_cpu, MAX_PLANNED_FILL)
            }
            Imbalance::Cpu => {
                let min_difference = if self.is_continued || self.is_underused(target_halfway) {
                    STOP_CPU_DIFFERENCE
                } else {
                    START_CPU_DIFFERENCE
                };
                let min_utilization = match (target.is_filling, self.is_continued) {
                    (true, _) => 0.0,
                    (false, _) if source.is_starved => f64::INFINITY,
                    (false, true) => STOP_CPU_UTILIZATION,
                    (false, false) => START_CPU_UTILIZATION,
                };
                let has_gain = source_halfway.cpu - target_halfway.get_max_cpu() > min_difference
                    && source_halfway.cpu >= self.mean_utilization
                    && source.get_fractions(loads[0]).cpu > min_utilization
                    && result.get_max_cpu() <= MAX_PLANNED_UTILIZATION;
                (has_gain, MAX_MEAN_FILL)
            }
        };
        let has_cache = is_affordable && result.cache <= max_fill * self.fill_scale;
        // Commits need no cache, and their refusal is worse than slow queries.
        let protects_commits =
            self.imbalance == Imbalance::Overload && source.backlog == CpuBacklog::Checkpoints;
        target.host != source.host
            && target.accepts_roles
            && has_gain
            && (has_cache || protects_commits)
    }

    /// Moves `tenant` to the least loaded of the `targets` that accept it, if the source needs that.
    fn try_move(
        &mut self,
        tenant: &mut TenantModel,
        targets: &[usize],
        allows_new_standby: bool,
    ) -> bool {
        let (nodes, demand) = (&self.cluster.nodes, tenant.get_owner_demand());
        // A tenant with readers or shards fits no full node, so it ignores the small tenants, which leave.
        let get_load = |node: usize| match tenant.readers.is_empty() && !tenant.is_sharded {
            true => nodes[node].used,
            false => nodes[node].fixed,
        };
        if !self.needs_move(get_load(self.source)) {
            return false;
        }
        let keeps_standby = |node: usize| {
            // A move to the standby makes the source the standby.
            let standby =
                tenant.standby.map(|standby| if standby == node { self.source } else { standby });
            standby.is_none_or(|standby| nodes[node].successors.contains(&standby))
        };
        let is_suitable = |node: &usize| {
            !tenant.readers.contains(node)
                && (allows_new_standby || keeps_standby(*node))
                && self.accepts_move(
                    *node,
                    [self.source, *node].map(get_load),
                    demand,
                    is_cold(tenant),
                )
        };
        let get_key = |node: &usize| {
            let result = nodes[*node].get_fractions(get_load(*node) + demand);
            if self.imbalance == Imbalance::Cache { result.cache } else { result.get_max_cpu() }
        };
        let targets = targets.iter().copied().filter(is_suitable);
        let Some(target) = targets.min_by(|left, right| get_key(left).total_cmp(&get_key(right)))
        else {
            return false;
        };
        self.cluster.budget.record_download(target, demand.cache);
        tenant.charge_nodes(&mut self.cluster.nodes, -1.0);
        tenant.set_planned_owner(target, Some(tenant.owner));
        tenant.charge_nodes(&mut self.cluster.nodes, 1.0);
        tenant.reasons.push(match self.imbalance {
            Imbalance::Overload => ChangeReason::Overload,
            Imbalance::Cache => ChangeReason::CacheFull,
            Imbalance::Cpu => ChangeReason::CpuImbalance,
        });
        self.is_continued = true;
        true
    }
}
