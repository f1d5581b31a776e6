//! The customer's load on hosts that lose CPU time to other guests, and on one that crashes.
//!
//! Unlike in `steady_load`, a node here serves only what fits its cores. Its fair queue gives the whole
//! shortage to the tenants with readers, whose queries go to those of their nodes that have time left.

use super::*;

const ROUNDS_PER_MINUTE: u64 = 30;

/// The tenants take 22 of the 60 cores, as at full size.
const TRAFFIC: f64 = 22.0 / 27.0;

/// The kernel, merges and the forwarding of requests take these cores, which no tenant is charged for.
const OVERHEAD_CORES: f64 = 0.4;

/// A reader applies the records for this fraction of the owner's CPU time for writes.
const READER_WRITE_FRACTION: f64 = 0.3;

/// A node's timers are late while it loses more than this fraction of its CPU time, and it counts as
/// starved for this many further rounds.
const MIN_STARVING_LOSS: f64 = 0.4;
const STARVATION_ROUND_COUNT: u64 = 10;

/// A node downloads this many bytes of a new reader's index in one round.
const WARMING_BYTES_PER_ROUND: u64 = 500 << 20;

#[derive(Clone, Copy, Default)]
struct NodeState {
    /// The cores that it has had, averaged as a node averages them.
    core_count: f64,
    starvation_end_round: u64,
    /// The number of consecutive rounds without idle time.
    saturated_round_count: u64,
}

struct ContendedCluster {
    model: ModelCluster,
    seed: u64,
    nodes: BTreeMap<HostId, NodeState>,
    /// The hosts that lose 60% of their CPU time. If there are any, the others lose 20%.
    contended_hosts: BTreeSet<HostId>,
    /// By tenant index and host, the bytes that a new reader has yet to download.
    cold_readers: BTreeMap<(usize, HostId), u64>,
}

#[derive(Debug, Default)]
struct Outcome {
    counts_by_reason: BTreeMap<&'static str, usize>,
    move_count: usize,
    /// The sums over all rounds of the cores that queries have needed, and of those that they did not get.
    query_cores: f64,
    refused_cores: f64,
}

impl Outcome {
    fn count_changes(&self) -> usize {
        self.counts_by_reason.values().sum()
    }

    fn get_refused_percent(&self) -> f64 {
        100.0 * self.refused_cores / self.query_cores
    }
}

impl ContendedCluster {
    /// Returns the cluster after ten minutes of the load.
    fn start(seed: u64) -> Self {
        let mut model = ModelCluster { zone_count: 3, ..ModelCluster::new(TRAFFIC) };
        for (index, (load, owner)) in model.tenants.iter_mut().enumerate() {
            load.payload_bytes += load.payload_bytes / 5;
            *owner = HostId((draw_fraction([index as u64, seed]) * 15.0) as u64);
        }
        let state = NodeState { core_count: CORE_COUNT - OVERHEAD_CORES, ..NodeState::default() };
        let mut cluster = Self {
            nodes: model.nodes.keys().map(|host| (*host, state)).collect(),
            model,
            seed,
            contended_hosts: BTreeSet::new(),
            cold_readers: BTreeMap::new(),
        };
        cluster.run_rounds(10 * ROUNDS_PER_MINUTE, &mut Outcome::default());
        cluster
    }

    /// Returns a value from 0 to 1 for `host`, which changes after every `period` rounds.
    fn draw_noise(&self, name: &str, host: HostId, period: u64) -> f64 {
        let key = XxHash3_64::oneshot_with_seed(self.seed << 32 | host.0, name.as_bytes());
        draw_fraction([key, (self.model.round_count + key % period) / period])
    }

    /// Returns the fraction of its CPU time that `host` loses now. Without contended hosts the mean is
    /// 9%, and each host loses half for 20 s about once in eleven minutes.
    fn draw_loss(&self, host: HostId) -> f64 {
        let base_loss = match self.contended_hosts.contains(&host) {
            true => return 0.6,
            false if self.contended_hosts.is_empty() => 0.15 * self.draw_noise("loss", host, 15),
            false => 0.2,
        };
        if self.draw_noise("burst", host, 10) < 0.03 { 0.5 } else { base_loss }
    }

    /// Returns the cores that each node has left after all work but the queries of tenants with readers.
    fn list_spare_cores(&self, assignments: &[Assignment]) -> BTreeMap<HostId, f64> {
        let get_cores = |host| CORE_COUNT * (1.0 - self.draw_loss(host)) - OVERHEAD_CORES;
        let mut spare_cores =
            BTreeMap::from_iter(self.model.nodes.keys().map(|host| (*host, get_cores(*host))));
        let mut charge_node = |host: &HostId, cores: f64| {
            spare_cores.entry(*host).and_modify(|spare| *spare -= cores);
        };
        for ((load, owner), assignment) in self.model.tenants.iter().zip(assignments) {
            let query_cores = if assignment.readers.is_empty() { load.query_cores } else { 0.0 };
            charge_node(owner, f64::from(load.write_cores + query_cores));
            for reader in assignment.readers.iter().filter(|reader| *reader != owner) {
                charge_node(reader, READER_WRITE_FRACTION * f64::from(load.write_cores));
            }
        }
        spare_cores
    }

    /// Divides the queries of the tenants with readers among their nodes, smallest tenant first, and
    /// replaces their CPU times in `loads`. Returns each node's idle cores, which are negative in a shortage.
    fn serve_queries(
        &self,
        loads: &mut [NodeLoad],
        outcome: &mut Outcome,
    ) -> BTreeMap<HostId, f64> {
        let indexes = 0..self.model.tenants.len();
        let assignments = Vec::from_iter(indexes.map(|index| self.model.get_assignment(index)));
        let mut spare_cores = self.list_spare_cores(&assignments);
        outcome.refused_cores += spare_cores.values().map(|spare| -spare.min(0.0)).sum::<f64>();
        for (index, (load, owner)) in self.model.tenants.iter().enumerate().rev() {
            let demand = f64::from(load.query_cores);
            outcome.query_cores += demand;
            if assignments[index].readers.is_empty() {
                continue;
            }
            let mut hosts = BTreeSet::from_iter(assignments[index].readers.iter().chain([owner]));
            hosts.retain(|host| spare_cores.contains_key(host));
            let shares = BTreeMap::from_iter(hosts.into_iter().map(|host| {
                let is_warm = !self.cold_readers.contains_key(&(index, *host));
                (*host, if is_warm { spare_cores[host].max(0.0) } else { 0.0 })
            }));
            let capacity = shares.values().sum::<f64>().max(f64::MIN_POSITIVE);
            outcome.refused_cores += (demand - capacity).max(0.0);
            for node in loads.iter_mut().filter(|node| shares.contains_key(&node.host)) {
                let cores = shares[&node.host] * (demand / capacity).min(1.0);
                spare_cores.entry(node.host).and_modify(|spare| *spare -= cores);
                for tenant in node.tenants.iter_mut().filter(|tenant| tenant.name == load.name) {
                    tenant.query_cores = cores as f32;
                }
                for (_, reader_cores) in
                    node.reader_cores.iter_mut().filter(|(name, _)| *name == load.name)
                {
                    *reader_cores = cores as f32;
                }
            }
        }
        spare_cores
    }

    fn create_loads(&mut self, outcome: &mut Outcome) -> Vec<NodeLoad> {
        let mut loads = self.model.create_loads();
        let idle_cores = self.serve_queries(&mut loads, outcome);
        let round = self.model.round_count;
        for load in &mut loads {
            let has_late_timers = self.draw_loss(load.host) > MIN_STARVING_LOSS;
            let node = self.nodes.get_mut(&load.host).unwrap();
            let idle_cores = idle_cores[&load.host].max(0.0);
            node.core_count += (count_used_cores(load) + idle_cores - node.core_count) * 2.0 / 15.0;
            node.saturated_round_count =
                if idle_cores > 0.01 { 0 } else { node.saturated_round_count + 1 };
            if has_late_timers {
                node.starvation_end_round = round + STARVATION_ROUND_COUNT;
            }
            load.core_count = node.core_count.max(CORE_COUNT / 4.0);
            load.is_starved = round < node.starvation_end_round;
            if node.saturated_round_count > 1 {
                load.backlog = CpuBacklog::Requests;
            }
            let cold_readers = self.cold_readers.iter().filter(|((_, host), _)| *host == load.host);
            load.queried_cold_bytes = cold_readers.map(|(_, byte_count)| byte_count).sum();
        }
        loads
    }

    fn run_rounds(&mut self, round_count: u64, outcome: &mut Outcome) {
        for _ in 0..round_count {
            let loads = self.create_loads(outcome);
            let previous = Vec::from_iter((0..20).map(|index| self.model.get_assignment(index)));
            let mut counts = ChangeCounts::default();
            for (_, reason) in self.model.apply_loads(&loads, &mut counts) {
                *outcome
                    .counts_by_reason
                    .entry(ChangeReason::NAMES[reason as usize])
                    .or_default() += 1;
            }
            outcome.move_count += counts.move_count;
            self.cold_readers.retain(|_, byte_count| {
                *byte_count = byte_count.saturating_sub(WARMING_BYTES_PER_ROUND);
                *byte_count > 0
            });
            for (index, previous) in previous.iter().enumerate() {
                let has_index = |host| {
                    previous.owner == host
                        || previous.standby == Some(host)
                        || previous.readers.contains(&host)
                };
                for host in self
                    .model
                    .get_assignment(index)
                    .readers
                    .into_iter()
                    .filter(|host| !has_index(*host))
                {
                    self.cold_readers
                        .insert((index, host), self.model.tenants[index].0.index_bytes);
                }
            }
        }
    }

    /// Runs `contended` for two minutes, and then one quiet minute. After 30 s the largest tenant's owner
    /// crashes for 30 s. Returns the outcome, and the number of tenants that this owner had.
    fn run_contention(&mut self) -> (Outcome, usize) {
        let mut hosts = Vec::from_iter(self.model.nodes.keys().copied());
        hosts.sort_by_key(|host| self.draw_noise("contention", *host, 1).to_bits());
        self.contended_hosts = hosts[..5].iter().copied().collect();
        let mut outcome = Outcome::default();
        self.run_rounds(ROUNDS_PER_MINUTE / 2, &mut outcome);
        let crashed = self.model.tenants[0].1;
        let tenant_count = self.model.count_tenants(crashed);
        self.model.fail_hosts(&[crashed].into());
        self.model.absent_hosts.insert(crashed);
        self.run_rounds(ROUNDS_PER_MINUTE / 2, &mut outcome);
        self.model.absent_hosts.clear();
        self.model.nodes.insert(crashed, 1.0);
        self.run_rounds(ROUNDS_PER_MINUTE, &mut outcome);
        self.contended_hosts.clear();
        self.run_rounds(ROUNDS_PER_MINUTE, &mut outcome);
        (outcome, tenant_count)
    }
}

#[test]
fn hosts_that_lose_cpu_time_in_bursts_cause_about_one_change_a_minute() {
    const MINUTE_COUNT: u64 = 15;
    let mut outcome = Outcome::default();
    ContendedCluster::start(read_seed()).run_rounds(MINUTE_COUNT * ROUNDS_PER_MINUTE, &mut outcome);
    println!("{outcome:.0?}, {:.2}% refused", outcome.get_refused_percent());
    assert!(outcome.count_changes() as u64 <= 2 * MINUTE_COUNT, "{outcome:?}");
    assert!(outcome.get_refused_percent() < 0.5, "{outcome:?}");
}

#[test]
fn contention_moves_at_most_300_tenants_with_those_of_the_crashed_node() {
    let (outcome, returned_count) = ContendedCluster::start(read_seed()).run_contention();
    println!(
        "{outcome:.0?}, {returned_count} returned, {:.2}% refused",
        outcome.get_refused_percent()
    );
    assert!(outcome.move_count <= 300, "{outcome:?}");
    assert!(outcome.get_refused_percent() < 1.0, "{outcome:?}");
}
