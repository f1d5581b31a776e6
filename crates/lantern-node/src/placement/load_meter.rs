//! Measures the CPU capacity of this node, and the CPU time of each tenant that it works for.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use lantern_api::TenantName;
use lantern_cluster::{CpuUsage, MovingAverage};
use lantern_scheduler::{Class, TenantKey};
use parking_lot::Mutex;
use twox_hash::XxHash3_64;

use crate::context::NodeContext;

pub(super) const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);

/// Averages cover about this many samples. That of queries is shorter so that readers are added soon.
const WRITE_SAMPLE_COUNT: u32 = 60;
const QUERY_SAMPLE_COUNT: u32 = 15;
const CAPACITY_SAMPLE_COUNT: u32 = 15;

/// The speed of a core is measured on this many dependent hashes, which take about 0.1 ms.
const CALIBRATION_HASH_COUNT: usize = 20_000;

/// The median of this many measurements counts, since one preemption can take 100 times as long.
const CALIBRATION_SAMPLE_COUNT: usize = 31;

/// The result on virtual time, where computation takes none.
const MIN_CALIBRATION_TIME: Duration = Duration::from_micros(10);

#[derive(Default)]
struct Measurements {
    calibration_times: VecDeque<Duration>,
    /// The cores used for writes and for queries and the request rate, until `sample_time`.
    tenants: BTreeMap<TenantName, [MovingAverage; 3]>,
    /// The cores that tenants have used or could have used, if the idle time is known.
    available_cores: Option<MovingAverage>,
    spare_seconds: Option<f64>,
    sample_time: Duration,
}

pub(super) struct LoadMeter {
    context: Arc<NodeContext>,
    measurements: Mutex<Measurements>,
}

impl LoadMeter {
    pub fn new(context: Arc<NodeContext>) -> Self {
        Self { context, measurements: Mutex::default() }
    }

    /// Times a fixed computation. The planner needs that to predict a tenant's CPU time elsewhere.
    pub async fn calibrate_speed(&self) {
        let start_time = self.context.runtime.now();
        self.context.runtime.simulate_poll_time().await;
        let hash_again = |hash: u64, _| XxHash3_64::oneshot(&hash.to_le_bytes());
        let hash_count =
            if self.context.runtime.is_simulated() { 0 } else { CALIBRATION_HASH_COUNT };
        std::hint::black_box((0..hash_count).fold(std::hint::black_box(0), hash_again));
        let duration = self.context.runtime.now().saturating_sub(start_time);
        let times = &mut self.measurements.lock().calibration_times;
        times.truncate(CALIBRATION_SAMPLE_COUNT - 1);
        times.push_front(duration.max(MIN_CALIBRATION_TIME));
    }

    /// Samples the CPU time of `tenants`, each with its request rate, and forgets all others. Returns the
    /// tenant whose writes have taken over half of the cores, and more than those of all others.
    pub fn sample_tenants(&self, tenants: BTreeMap<TenantName, f64>) -> Option<TenantKey> {
        let now = self.context.runtime.now();
        let cpu_times = self.context.tenant_context.get_cpu_scheduler().take_cpu_times();
        let latest_spare_seconds = self.context.runtime.read_spare_cpu_seconds();
        let Measurements { tenants: averages, available_cores, spare_seconds, sample_time, .. } =
            &mut *self.measurements.lock();
        let interval = now.saturating_sub(std::mem::replace(sample_time, now)).max(SAMPLE_INTERVAL);
        averages.retain(|tenant, _| tenants.contains_key(tenant));
        let mut samples = Vec::with_capacity(tenants.len());
        let mut write_loads = Vec::with_capacity(tenants.len());
        for (tenant, latest_rate) in tenants {
            let key = TenantKey::from_name(tenant.as_str());
            let times = cpu_times.get(&key);
            let get_cores = |class: Class| {
                times.map_or(0.0, |times| times[class as usize].div_duration_f64(interval))
            };
            // Warming follows a move, and so must not cause the next one. Nor must a large merge,
            // so merges count with their long-term mean, which is about that of checkpoints.
            let write_cores = get_cores(Class::Log)
                + get_cores(Class::Commit)
                + 2.0 * get_cores(Class::Checkpoint);
            let sample = [write_cores, get_cores(Class::Query), latest_rate];
            let [write_average, query_average, rate_average] = averages.entry(tenant).or_default();
            write_average.add_sample(sample[0], WRITE_SAMPLE_COUNT);
            query_average.add_sample(sample[1], QUERY_SAMPLE_COUNT);
            rate_average.add_sample(sample[2], WRITE_SAMPLE_COUNT);
            let write_load = [write_cores as f32, 0.0, latest_rate as f32];
            write_loads.push((key, CpuUsage::count_used_cores([write_load].into_iter())));
            samples.push(sample.map(|value| value as f32));
        }
        if let Some((previous, current)) =
            std::mem::replace(spare_seconds, latest_spare_seconds).zip(latest_spare_seconds)
        {
            let background_time: Duration = (cpu_times.values())
                .map(|times| times[Class::Merge as usize] + times[Class::Warming as usize])
                .sum();
            let idle_cores = (current - previous + background_time.as_secs_f64()).max(0.0)
                / interval.as_secs_f64();
            // Used and idle time are added before they are averaged, so a move does not change the sum.
            let used_cores = CpuUsage::count_used_cores(samples.into_iter());
            (available_cores.get_or_insert_default())
                .add_sample(used_cores + idle_cores, CAPACITY_SAMPLE_COUNT);
        }
        let total_cores = (write_loads.iter().map(|(_, cores)| cores).sum::<f64>())
            .max(self.context.runtime.get_core_count() as f64);
        write_loads.into_iter().find(|(_, cores)| *cores > total_cores / 2.0).map(|(key, _)| key)
    }

    /// Returns the cores that `tenant` uses here for writes and for queries, and its request rate.
    pub fn get_tenant_load(&self, tenant: &TenantName) -> [f32; 3] {
        let averages = self.measurements.lock().tenants.get(tenant).copied().unwrap_or_default();
        averages.map(|average| average.value as f32)
    }

    pub fn measure_cpu_usage(&self) -> CpuUsage {
        let Measurements { tenants, available_cores, .. } = &*self.measurements.lock();
        let loads = tenants.values().map(|averages| averages.map(|average| average.value as f32));
        CpuUsage::new(
            CpuUsage::count_used_cores(loads),
            available_cores.map_or(f64::INFINITY, |average| average.value),
            self.context.runtime.get_core_count() as f64,
        )
    }

    /// Returns `None` before the first calibration.
    pub fn find_core_speed(&self) -> Option<f64> {
        let mut times = Vec::from(self.measurements.lock().calibration_times.clone());
        times.sort_unstable();
        times.get(times.len() / 2).map(|time| time.as_secs_f64().recip())
    }
}
