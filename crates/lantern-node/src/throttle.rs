//! Refuses commits past the node's capacity, before they are parsed and from the busiest tenants
//! first.
//!
//! There is one rate limit for all tenants. It is infinite until a resource is saturated, and then
//! falls until the resource recovers. A tenant below the limit is never refused, which is max-min
//! fairness.

use std::{
    sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, ErrorCode, TenantOperation};
use lantern_runtime::{Pool, Runtime};

use crate::{
    Node, NodeRequest,
    memory::{TENANT_SLOT_COUNT, get_tenant_slot},
    node::Shared,
};

/// The body of a commit of one chunk, which is the unit of cost.
pub(crate) const COMMIT_UNIT_BYTES: f64 = 6000.0;

/// A limit above this many commits a second for one tenant is no limit.
const MAX_COMMIT_RATE: f64 = 65_536.0;
const MIN_COMMIT_RATE: f64 = 1.0;

/// A throttled tenant may be this far ahead of its rate, which absorbs Poisson bursts.
const BURST_DURATION: Duration = Duration::from_millis(250);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);

/// A pool is saturated when no thread ran out of work in this many intervals. Timer delays do not
/// show that: a timer's task overtakes the requests that wait in sockets and in the global queue.
const SATURATED_SAMPLE_COUNT: u32 = 2;

/// Merges and cache warming slow down at the first sign of saturation, long before commits are
/// refused: one busy interval, or a timer that is this late.
const MAX_TIMER_DELAY: Duration = Duration::from_millis(10);

/// With fewer requests a second, the I/O pool is busy because other processes hold the cores or because of a
/// short burst, and refusing requests would not help.
const MIN_SATURATING_REQUEST_RATE: f64 = 1000.0;

/// Below this many requests a second for each thread, a busy I/O pool mostly waits for a core. Its
/// backlog is at most as old as its busy period, so commits are refused only after a long one.
const MIN_SELF_SATURATING_THREAD_RATE: f64 = 2500.0;
const STARVED_SAMPLE_COUNT: u32 = 14;

/// A refusal costs about a third of a commit's I/O time, and clients retry it. Past this ratio, a
/// lower limit would not end the saturation but only trade goodput for retries.
const MAX_REFUSALS_PER_ADMISSION: u64 = 3;

/// Refusals for this many samples (3 s) are an overload that placement should react to.
const SUSTAINED_SAMPLE_COUNT: u64 = 60;

pub(crate) struct Throttle {
    /// For each tenant slot, the time in nanoseconds up to which its rate is used up.
    next_commit_times: Box<[AtomicU64]>,
    /// The `f64` bits of the commit rate that the CPU allows each tenant.
    cpu_commit_rate: AtomicU64,
    /// The `f64` bits of the commit rate that the backlog of checkpoints allows each tenant.
    backlog_commit_rate: AtomicU64,
    /// The decisions since the last sample.
    admitted_count: AtomicU64,
    refused_count: AtomicU64,
    has_refused_query: AtomicBool,
    /// Rises with each sample that has refusals, and falls with each other one.
    throttled_sample_count: AtomicU64,
    scheduling_delay_micros: AtomicU64,
}

impl Throttle {
    pub fn new() -> Self {
        Self {
            next_commit_times: (0..TENANT_SLOT_COUNT).map(|_| AtomicU64::new(0)).collect(),
            cpu_commit_rate: MAX_COMMIT_RATE.to_bits().into(),
            backlog_commit_rate: MAX_COMMIT_RATE.to_bits().into(),
            admitted_count: 0.into(),
            refused_count: 0.into(),
            has_refused_query: false.into(),
            throttled_sample_count: 0.into(),
            scheduling_delay_micros: 0.into(),
        }
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        Duration::from_micros(self.scheduling_delay_micros.load(Relaxed))
    }

    /// Records that the query threads had no time for a query.
    pub fn record_refused_query(&self) {
        self.has_refused_query.store(true, Relaxed);
    }

    /// Returns whether commits or queries have been refused for several seconds.
    pub fn is_overloaded(&self) -> bool {
        self.throttled_sample_count.load(Relaxed) >= SUSTAINED_SAMPLE_COUNT
    }

    /// Sets how far checkpoints lag: no limit at 0 or less, and no commits at 1 or more. The rate
    /// is a function of the backlog and not an integral of it, so it cannot wind up and oscillate.
    pub fn set_backlog_pressure(&self, pressure: f64) {
        let rate = if pressure < 1.0 { MAX_COMMIT_RATE.powf(1.0 - pressure.max(0.0)) } else { 0.0 };
        self.backlog_commit_rate.store(rate.to_bits(), Relaxed);
    }

    fn get_cpu_commit_rate(&self) -> f64 {
        f64::from_bits(self.cpu_commit_rate.load(Relaxed))
    }

    /// Halves the rate until it affects some tenant, and from there adjusts it in small steps.
    fn adjust_cpu_commit_rate(&self, is_saturated: bool) {
        let [admitted_count, refused_count] =
            [&self.admitted_count, &self.refused_count].map(|count| count.swap(0, Relaxed));
        let has_refusals = self.has_refused_query.swap(false, Relaxed) || refused_count > 0;
        let sample_count = match self.throttled_sample_count.load(Relaxed) {
            count if has_refusals => (count + 1).min(2 * SUSTAINED_SAMPLE_COUNT),
            count => count.saturating_sub(1),
        };
        self.throttled_sample_count.store(sample_count, Relaxed);
        let is_saturated =
            is_saturated && refused_count <= MAX_REFUSALS_PER_ADMISSION * admitted_count;
        let factor = match (is_saturated, refused_count > 0) {
            (true, false) => 0.5,
            (true, true) => 0.9,
            (false, true) => 1.03,
            (false, false) => 1.1,
        };
        let rate = (self.get_cpu_commit_rate() * factor).clamp(MIN_COMMIT_RATE, MAX_COMMIT_RATE);
        self.cpu_commit_rate.store(rate.to_bits(), Relaxed);
    }

    /// Charges `cost` to a tenant slot by the generic cell rate algorithm.
    fn charge_commit(&self, slot: usize, cost: f64, rate: f64, now: Duration) -> bool {
        let now = now.as_nanos() as u64;
        // The cap keeps a large commit at a low rate from blocking its tenant after the overload.
        let duration = ((cost / rate).min(2.0) * 1e9) as u64;
        let is_admitted = rate > 0.0
            && (self.next_commit_times[slot].fetch_update(Relaxed, Relaxed, |time| {
                (time <= now + BURST_DURATION.as_nanos() as u64).then(|| time.max(now) + duration)
            }))
            .is_ok();
        let count = if is_admitted { &self.admitted_count } else { &self.refused_count };
        count.fetch_add(1, Relaxed);
        is_admitted
    }
}

/// Returns whether refusing commits would help an I/O pool that has been busy for
/// `busy_sample_count` intervals with `rate` requests a second, or `thread_rate` for each thread.
fn is_past_capacity(busy_sample_count: u32, rate: f64, thread_rate: f64) -> bool {
    let min_sample_count = match thread_rate >= MIN_SELF_SATURATING_THREAD_RATE {
        true => SATURATED_SAMPLE_COUNT,
        false => STARVED_SAMPLE_COUNT,
    };
    rate >= MIN_SATURATING_REQUEST_RATE && busy_sample_count >= min_sample_count
}

/// Detects a standing queue in a thread pool.
#[derive(Default)]
struct SaturationSampler {
    park_count: Option<u64>,
    busy_sample_count: u32,
}

impl SaturationSampler {
    fn sample_saturation(&mut self, runtime: &Runtime, pool: Pool) -> bool {
        let previous = std::mem::replace(&mut self.park_count, runtime.get_park_count(pool));
        let is_busy = previous.is_some() && previous == self.park_count;
        self.busy_sample_count = if is_busy { self.busy_sample_count + 1 } else { 0 };
        self.busy_sample_count >= SATURATED_SAMPLE_COUNT
    }
}

impl Node {
    pub(crate) fn admit_commit(&self, request: &NodeRequest) -> Result<(), ApiError> {
        let throttle = &self.0.throttle;
        let cpu_rate = throttle.get_cpu_commit_rate();
        let backlog_rate = f64::from_bits(throttle.backlog_commit_rate.load(Relaxed));
        match backlog_rate < cpu_rate {
            true => self.limit_commit_rate(request, backlog_rate, "checkpoints lag behind commits"),
            false => self.limit_commit_rate(request, cpu_rate, "the CPU is saturated"),
        }
    }

    /// Forwarding takes CPU but leaves no backlog here.
    pub(crate) fn admit_forward(&self, request: &NodeRequest) -> Result<(), ApiError> {
        if request.operation != TenantOperation::Commit {
            return Ok(());
        }
        let rate = self.0.throttle.get_cpu_commit_rate();
        self.limit_commit_rate(request, rate, "the CPU is saturated")
            .inspect_err(|_| self.0.counters.overloaded.increment())
    }

    fn limit_commit_rate(
        &self,
        request: &NodeRequest,
        rate: f64,
        cause: &str,
    ) -> Result<(), ApiError> {
        if rate >= MAX_COMMIT_RATE {
            return Ok(());
        }
        let cost = (request.body.len() as f64 / COMMIT_UNIT_BYTES).max(1.0);
        let slot = get_tenant_slot(&request.tenant);
        if self.0.throttle.charge_commit(slot, cost, rate, self.0.runtime.now()) {
            return Ok(());
        }
        let message = format!("{cause}; each tenant is limited to {} commits/s", rate as u64);
        Err(ApiError::new(ErrorCode::Overloaded, message))
    }

    pub(crate) async fn run_throttle(self) {
        let Shared { runtime, throttle, counters, .. } = &*self.0;
        let [mut io_sampler, mut query_sampler]: [SaturationSampler; 2] = Default::default();
        let mut request_count = 0;
        loop {
            let start_time = runtime.now();
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            let duration = runtime.now().saturating_sub(start_time);
            let delay = duration.saturating_sub(SAMPLE_INTERVAL);
            throttle.scheduling_delay_micros.store(delay.as_micros() as u64, Relaxed);

            let count = counters.commits.get_value() + counters.forwards.get_value();
            let rate = (count - std::mem::replace(&mut request_count, count)) as f64
                / duration.as_secs_f64();
            let is_saturated = io_sampler.sample_saturation(runtime, Pool::Io);
            let is_starved = io_sampler.busy_sample_count > 0 || delay > MAX_TIMER_DELAY;
            self.0.cache.get_bucket().record_cpu_sample(duration, is_starved);
            self.0.cluster.record_cpu_sample(duration, is_starved);
            if is_saturated {
                self.0.cold_gate.record_saturation();
            }
            let thread_rate = rate / runtime.get_thread_count(Pool::Io) as f64;
            throttle.adjust_cpu_commit_rate(is_past_capacity(
                io_sampler.busy_sample_count,
                rate,
                thread_rate,
            ));
            if throttle.is_overloaded() {
                self.0.cluster.record_overload();
            }
            self.0.query_gate.set_saturated(query_sampler.sample_saturation(runtime, Pool::Query));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pool_that_waits_for_a_core_is_throttled_later_than_one_that_is_full() {
        assert!(is_past_capacity(2, 14_000.0, 7_000.0));
        assert!(!is_past_capacity(10, 2_400.0, 1_200.0));
        assert!(is_past_capacity(20, 2_400.0, 1_200.0));
        assert!(!is_past_capacity(100, 300.0, 150.0));
    }

    #[test]
    fn refused_queries_are_an_overload_but_limit_no_commit() {
        let throttle = Throttle::new();
        for _ in 0..SUSTAINED_SAMPLE_COUNT {
            assert!(!throttle.is_overloaded());
            throttle.record_refused_query();
            throttle.adjust_cpu_commit_rate(false);
        }
        assert!(throttle.is_overloaded());
        assert_eq!(throttle.get_cpu_commit_rate(), MAX_COMMIT_RATE);
    }

    /// Offers one busy and one quiet tenant to a CPU that saturates above 5,000 commits/s.
    #[test]
    fn busy_tenant_is_held_near_capacity_and_its_quiet_neighbour_is_never_refused() {
        let throttle = Throttle::new();
        let mut admitted_counts = Vec::new();
        for sample in 0..400 {
            let mut admitted_count = 0;
            for index in 0..1000 {
                let now = SAMPLE_INTERVAL * sample + SAMPLE_INTERVAL * index / 1000;
                let rate = throttle.get_cpu_commit_rate();
                admitted_count += u32::from(throttle.charge_commit(0, 1.0, rate, now));
                assert!(index % 200 != 0 || throttle.charge_commit(1, 1.0, rate, now));
            }
            throttle.adjust_cpu_commit_rate(admitted_count > 250);
            admitted_counts.push(admitted_count);
        }
        let mean_rate = admitted_counts[200..].iter().sum::<u32>() / 10;
        assert!((4250..=5250).contains(&mean_rate), "{mean_rate}");
    }

    /// Clients retry every refusal at once, and five refusals cost as much as one commit.
    #[test]
    fn retries_that_saturate_the_cpu_do_not_wind_the_limit_down() {
        let throttle = Throttle::new();
        let mut admitted_count = 0;
        for sample in 0..400 {
            let rate = throttle.get_cpu_commit_rate();
            let charge_commit = |index: &u32| {
                throttle.charge_commit(
                    0,
                    1.0,
                    rate,
                    SAMPLE_INTERVAL * sample + SAMPLE_INTERVAL * *index / 1250,
                )
            };
            admitted_count = (0..1250).filter(charge_commit).count();
            throttle.adjust_cpu_commit_rate(admitted_count + (1250 - admitted_count) / 5 > 250);
        }
        assert!(admitted_count > 250, "{admitted_count}");
        assert!(throttle.is_overloaded());
    }
}
