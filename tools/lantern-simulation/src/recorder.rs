//! The clock, the generator and the event record of one run.

use std::{
    collections::BTreeMap,
    fmt::{self, Write},
    hash::Hasher,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use lantern_threshold::ThresholdCounts;
use parking_lot::Mutex;
use rand::{
    Rng, SeedableRng,
    distr::uniform::{SampleRange, SampleUniform},
    rngs::SmallRng,
};
use tokio::time::Instant;
use twox_hash::XxHash3_64;

/// One defect often fails many requests, and the first failures tell the most.
const MAX_FAILURE_COUNT: usize = 8;

/// The result of one run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// Every violated check; empty if the run passed.
    pub failures: Vec<String>,
    /// A hash of every bucket request, client reply and fault, each with its time.
    pub digest: u64,
    /// How often each situation of interest occurred, which shows what the run exercised.
    pub counts: BTreeMap<&'static str, u64>,
    /// Empty unless the run shrank the thresholds.
    pub threshold_counts: ThresholdCounts,
}

#[derive(Clone)]
pub(crate) struct Recorder(Arc<Mutex<RecorderState>>);

struct RecorderState {
    generator: SmallRng,
    start_instant: Instant,
    last_time: Duration,
    hasher: XxHash3_64,
    line: String,
    report: Report,
}

impl Recorder {
    pub(crate) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(RecorderState {
            generator: SmallRng::seed_from_u64(seed),
            start_instant: Instant::now(),
            last_time: Duration::ZERO,
            hasher: XxHash3_64::new(),
            line: String::new(),
            report: Report::default(),
        })))
    }

    /// Returns the virtual time since the start. No two calls return the same value, so the
    /// history checker can order events that happen at one instant.
    pub(crate) fn now(&self) -> Duration {
        let mut state = self.0.lock();
        state.last_time =
            state.start_instant.elapsed().max(state.last_time + Duration::from_nanos(1));
        state.last_time
    }

    pub(crate) fn draw<T: SampleUniform>(&self, range: impl SampleRange<T>) -> T {
        self.0.lock().generator.random_range(range)
    }

    pub(crate) fn draw_seed(&self) -> u64 {
        self.0.lock().generator.random()
    }

    pub(crate) fn draw_flag(&self, probability: f64) -> bool {
        self.0.lock().generator.random_bool(probability)
    }

    pub(crate) fn choose<T: Clone>(&self, items: &[T]) -> T {
        items[self.draw(0..items.len())].clone()
    }

    /// Draws from a log-uniform distribution, so that every order of magnitude is equally likely.
    pub(crate) fn draw_duration(&self, milliseconds: Range<u64>) -> Duration {
        let exponent = self.draw((milliseconds.start as f64).ln()..(milliseconds.end as f64).ln());
        Duration::from_millis(exponent.exp() as u64)
    }

    /// Adds an event to the digest, and to the trace if one is printed.
    pub(crate) fn record_event(&self, event: fmt::Arguments<'_>) {
        let RecorderState { start_instant, hasher, line, .. } = &mut *self.0.lock();
        line.clear();
        let _ = line.write_fmt(event);
        hasher.write_u128(start_instant.elapsed().as_nanos());
        hasher.write(line.as_bytes());
        tracing::info!(target: "simulation", "{line}");
    }

    pub(crate) fn add_count(&self, name: &'static str, count: u64) {
        *self.0.lock().report.counts.entry(name).or_default() += count;
    }

    pub(crate) fn record_failure(&self, message: String) {
        self.record_event(format_args!("FAILURE {message}"));
        let mut state = self.0.lock();
        let time = state.start_instant.elapsed().as_secs_f64();
        if state.report.failures.len() < MAX_FAILURE_COUNT {
            state.report.failures.push(format!("at {time:.3} s: {message}"));
        }
    }

    pub(crate) fn has_failures(&self) -> bool {
        !self.0.lock().report.failures.is_empty()
    }

    pub(crate) fn create_report(&self) -> Report {
        let state = self.0.lock();
        Report { digest: state.hasher.finish(), ..state.report.clone() }
    }
}
