//! The customer's steady load on machines like those of the full-size run: three zones, nearly full
//! caches, cores whose speed varies by 20%, merges that take a core for a while, and tenants whose
//! size rises with their dead rows and falls when they are cleaned.

use super::*;

const ROUNDS_PER_MINUTE: usize = 30;

/// The speed of a node's cores is drawn again after this many rounds, and so is whether it merges.
const SPEED_PERIOD_ROUND_COUNT: u64 = 20;
const MERGE_PERIOD_ROUND_COUNT: u64 = 10;

/// A tenant is cleaned once in this many rounds.
const CLEANING_PERIOD_ROUND_COUNT: f64 = 240.0;

/// The kernel and the forwarding of requests take these cores, which no tenant is charged for.
const OVERHEAD_CORES: f64 = 0.5;

/// A contended machine loses these cores to other guests and to its own downloads. In each period of
/// this many rounds, a machine is contended with this probability.
const CONTENDED_CORES: f64 = 1.5;
const CONTENTION_PERIOD_ROUND_COUNT: u64 = 120;
const CONTENTION_PROBABILITY: f64 = 0.1;

/// The workload commits this many bytes a second.
const COMMITTED_BYTES_PER_SECOND: f64 = 100e6;

struct NoisyCluster {
    model: ModelCluster,
    seed: u64,
    has_contention: bool,
    /// The CPU time of each node's work as a multiple of its mean, averaged as a node averages it.
    slowdowns: BTreeMap<HostId, f64>,
}

/// What the plans of some rounds have changed.
#[derive(Debug, Default)]
struct Churn {
    counts_by_reason: BTreeMap<&'static str, usize>,
    downloaded_bytes: u64,
}

impl Churn {
    fn count_changes(&self) -> usize {
        self.counts_by_reason.values().sum()
    }
}

impl NoisyCluster {
    /// Returns the cluster after ten minutes of the load.
    fn start(seed: u64, payload_factor: f64, traffic: f64, has_contention: bool) -> Self {
        let mut model = ModelCluster { zone_count: 3, ..ModelCluster::new(traffic) };
        for (index, (load, owner)) in model.tenants.iter_mut().enumerate() {
            load.payload_bytes = (load.payload_bytes as f64 * payload_factor) as u64;
            *owner = HostId((draw_fraction([index as u64, seed]) * 15.0) as u64);
        }
        let mut cluster = Self { model, seed, has_contention, slowdowns: BTreeMap::new() };
        cluster.run_rounds(10 * ROUNDS_PER_MINUTE);
        cluster
    }

    /// Returns a value from -1 to 1, which changes after every `period` rounds.
    fn draw_noise(&self, key: (&str, HostId), period: u64) -> f64 {
        let key = XxHash3_64::oneshot_with_seed(self.seed << 32 | key.1.0, key.0.as_bytes());
        2.0 * draw_fraction([key, (self.model.round_count + key % period) / period]) - 1.0
    }

    fn add_noise(&mut self, mut load: NodeLoad) -> NodeLoad {
        let host = load.host;
        let speed = 1.0 + 0.2 * self.draw_noise(("speed", host), SPEED_PERIOD_ROUND_COUNT);
        let slowdown = self.slowdowns.entry(host).or_insert(1.0);
        *slowdown += (1.0 / speed - *slowdown) * 2.0 / 15.0;
        let slowdown = *slowdown;
        // The calibration loop sees only a part of that, and has errors of its own.
        load.core_speed *=
            (1.0 + 0.1 * self.draw_noise(("calibration", host), 15)) / slowdown.sqrt();
        for tenant in &mut load.tenants {
            let hash = XxHash3_64::oneshot(tenant.name.as_str().as_bytes());
            let age = draw_fraction([hash, self.seed])
                + self.model.round_count as f64 / CLEANING_PERIOD_ROUND_COUNT;
            // A tenant of several full runs cleans one at a time.
            let amplitude = 0.26 * (4e9 / tenant.payload_bytes as f64).min(1.0);
            let size_factor = 1.0 + amplitude * (age.fract() - 0.5);
            tenant.index_bytes = (tenant.index_bytes as f64 * size_factor) as u64;
            tenant.payload_bytes = (tenant.payload_bytes as f64 * size_factor) as u64;
            tenant.write_cores *= slowdown as f32;
            tenant.query_cores *= slowdown as f32;
        }
        load.reader_cores.iter_mut().for_each(|(_, cores)| *cores *= slowdown as f32);
        let is_merging = self.draw_noise(("merge", host), MERGE_PERIOD_ROUND_COUNT) > 0.5;
        let is_contended = self.has_contention
            && self.draw_noise(("contention", host), CONTENTION_PERIOD_ROUND_COUNT)
                > 1.0 - 2.0 * CONTENTION_PROBABILITY;
        let other_cores = OVERHEAD_CORES
            + 0.5 * f64::from(is_merging)
            + CONTENDED_CORES * f64::from(is_contended);
        let idle_cores = CORE_COUNT - other_cores - count_used_cores(&load);
        if idle_cores < 0.0 {
            load.backlog = CpuBacklog::Requests;
        }
        NodeLoad { core_count: load.count_available_cores(idle_cores.max(0.0)), ..load }
    }

    fn run_rounds(&mut self, round_count: usize) -> Churn {
        let mut churn = Churn::default();
        for _ in 0..round_count {
            let loads = self.model.create_loads().into_iter().map(|load| self.add_noise(load));
            let (loads, previous) = (Vec::from_iter(loads), self.model.plan.clone());
            for (_, reason) in self.model.apply_loads(&loads, &mut ChangeCounts::default()) {
                let name = ChangeReason::NAMES[reason as usize];
                *churn.counts_by_reason.entry(name).or_default() += 1;
            }
            for (load, _) in &self.model.tenants {
                let assignments =
                    [&previous, &self.model.plan].map(|plan| plan.find_assignment(&load.name));
                if let [Some(previous), Some(next)] = assignments
                    && previous != next
                {
                    churn.downloaded_bytes += count_downloaded_bytes(load, previous, next);
                }
            }
        }
        churn
    }
}

/// Returns the bytes that hosts cache for a tenant under `next`, and did not under `previous`.
fn count_downloaded_bytes(load: &TenantLoad, previous: &Assignment, next: &Assignment) -> u64 {
    let [previous, next] = [previous, next].map(|assignment| {
        let Assignment { planned_owner, standby, readers, cache_homes, .. } = assignment;
        let executors = || readers.iter().chain([planned_owner]).copied();
        let mut parts = BTreeMap::from_iter(
            executors().chain(*standby).map(|host| ((host, "index"), load.index_bytes)),
        );
        match cache_homes.len() as u64 {
            0 => parts.extend(executors().map(|host| ((host, "payload"), load.payload_bytes))),
            count => parts.extend(
                cache_homes.iter().map(|host| ((*host, "payload"), load.payload_bytes / count)),
            ),
        }
        parts
    });
    next.iter().map(|(key, bytes)| bytes.saturating_sub(*previous.get(key).unwrap_or(&0))).sum()
}

/// Checks twenty minutes of the load on caches whose mean fill follows from `payload_factor`.
fn check_steady_load(seed: u64, payload_factor: f64) {
    const MINUTE_COUNT: usize = 20;
    let mut cluster = NoisyCluster::start(seed, payload_factor, 1.25, false);
    let churn = cluster.run_rounds(MINUTE_COUNT * ROUNDS_PER_MINUTE);
    let byte_rate = churn.downloaded_bytes as f64 / (60 * MINUTE_COUNT) as f64;
    let (utilizations, fills) =
        (cluster.model.list_utilizations(), cluster.model.list_cache_fills());
    println!("{churn:?}, {:.1} MB/s\nCPU {utilizations:.2?}\ncache {fills:.2?}", byte_rate / 1e6);
    // The slowest minutes saturate a few nodes, and relieving those takes a few changes.
    assert!(churn.count_changes() <= 10 * MINUTE_COUNT, "{churn:?}");
    assert!(byte_rate < COMMITTED_BYTES_PER_SECOND / 5.0, "{byte_rate}");
    assert!(utilizations.iter().all(|utilization| *utilization < 0.72));
    let max_fill = (1.2 * fills.iter().sum::<f64>() / 15.0).max(0.94);
    assert!(fills.iter().all(|fill| *fill < max_fill));
}

#[test]
fn steady_load_changes_few_roles() {
    check_steady_load(read_seed(), 1.33);
}

#[test]
fn steady_load_on_full_caches_changes_few_roles() {
    check_steady_load(read_seed() + 100, 1.5);
}

#[test]
fn steady_load_on_overfull_caches_changes_few_roles() {
    check_steady_load(read_seed() + 200, 1.75);
}

/// The cluster uses a third of its cores, as at full size with release 0.4.
#[test]
fn light_load_on_contended_machines_moves_tenants_only_off_saturated_nodes() {
    const MINUTE_COUNT: usize = 20;
    let mut cluster = NoisyCluster::start(read_seed() + 300, 1.33, 0.65, true);
    let churn = cluster.run_rounds(MINUTE_COUNT * ROUNDS_PER_MINUTE);
    println!("{churn:?}\nCPU {:.2?}", cluster.model.list_utilizations());
    assert_eq!(churn.counts_by_reason.get("cpu_imbalance"), None, "{churn:?}");
    assert!(churn.count_changes() <= 10 * MINUTE_COUNT, "{churn:?}");
}
