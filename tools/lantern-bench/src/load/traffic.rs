//! Which tenant a request goes to, and when.

use std::time::{Duration, Instant};

use clap::ValueEnum;
use rand::Rng;
use rand::rngs::SmallRng;
use rand_distr::{Exp1, Zipf};
use serde::{Deserialize, Serialize};

const HOT_SET_PERIOD: Duration = Duration::from_secs(10);
/// A prime, so that the hot set visits every tenant and does not stay on one node or generator.
const HOT_SET_STRIDE: usize = 1009;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum TrafficPattern {
    /// Data and traffic follow Zipf's law with exponent `--skew`.
    Zipf,
    /// Every tenant has the same share.
    Uniform,
    /// Like `zipf`, but the hot tenants change every 10 s.
    Moving,
}

#[derive(Clone, Copy)]
pub struct Traffic {
    pattern: TrafficPattern,
    tenant_count: usize,
    exponent: f64,
    ranks: Zipf<f64>,
}

impl Traffic {
    pub fn new(pattern: TrafficPattern, tenant_count: usize, skew: f64) -> anyhow::Result<Self> {
        let exponent = if pattern == TrafficPattern::Uniform { 0.0 } else { skew };
        let ranks = Zipf::new(tenant_count as f64, exponent).map_err(|error| {
            anyhow::anyhow!("--tenants {tenant_count} with --skew {skew}: {error}")
        })?;
        Ok(Self { pattern, tenant_count, exponent, ranks })
    }

    pub fn select_tenant(&self, elapsed: Duration, random: &mut SmallRng) -> usize {
        let period = (elapsed.as_secs() / HOT_SET_PERIOD.as_secs()) as usize;
        let shift =
            if self.pattern == TrafficPattern::Moving { period * HOT_SET_STRIDE } else { 0 };
        (random.sample(self.ranks) as usize - 1 + shift) % self.tenant_count
    }

    /// Each tenant's share of `row_count` preloaded rows, and at least one.
    pub fn divide_rows(&self, row_count: u64) -> Vec<u32> {
        let weights = || (1..=self.tenant_count).map(|rank| (rank as f64).powf(-self.exponent));
        let rows_per_weight = row_count as f64 / weights().sum::<f64>();
        weights().map(|weight| (weight * rows_per_weight).round().max(1.0) as u32).collect()
    }
}

/// Calls `dispatch` at Poisson arrival times from `start` until `end`, whatever became of the
/// earlier requests. Blocks the thread. Arrivals less than `min_sleep` apart are dispatched
/// together, which saves wake-ups and adds at most that much to their measured latency.
pub fn run_arrivals(
    rate: f64,
    (start, end): (Instant, Instant),
    min_sleep: Duration,
    mut random: SmallRng,
    mut dispatch: impl FnMut(Instant, &mut SmallRng) -> bool,
) {
    let mut offset_seconds = 0.0;
    loop {
        offset_seconds += random.sample::<f64, _>(Exp1) / rate;
        if offset_seconds >= (end - start).as_secs_f64() {
            return;
        }
        let scheduled_at = start + Duration::from_secs_f64(offset_seconds);
        if let Some(wait) = scheduled_at.checked_duration_since(Instant::now()) {
            std::thread::sleep(wait.max(min_sleep));
        }
        if !dispatch(scheduled_at, &mut random) {
            return;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;

    use super::*;

    #[test]
    fn the_top_tenant_takes_its_zipf_share_and_moves() {
        let mut random = SmallRng::seed_from_u64(1);
        let traffic = Traffic::new(TrafficPattern::Moving, 3000, 1.0).unwrap();
        for (seconds, hottest) in [(0, 0), (10, HOT_SET_STRIDE)] {
            let tenants = (0..25_000)
                .map(|_| traffic.select_tenant(Duration::from_secs(seconds), &mut random));
            let count = tenants.filter(|tenant| *tenant == hottest).count();
            assert!((2700..3100).contains(&count), "{count}");
        }
        assert_eq!(traffic.divide_rows(500_000)[0], 58_250);
    }

    #[test]
    fn arrivals_keep_their_schedule_when_dispatch_is_late() {
        let end = Instant::now();
        let start = end - Duration::from_secs(10);
        let mut count = 0;
        run_arrivals(
            1000.0,
            (start, end),
            Duration::ZERO,
            SmallRng::seed_from_u64(1),
            |scheduled_at, _| {
                count += usize::from((start..end).contains(&scheduled_at));
                true
            },
        );
        assert!((9_700..10_300).contains(&count), "{count}");
    }
}
