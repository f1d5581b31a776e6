//! Samples the counters and prints their differences.

use std::time::Duration;

use hdrhistogram::Histogram;
use lantern_bucket::MemoryBucket;
use lantern_node::{Node, NodeMetrics};
use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

use crate::generator::Generator;

fn read_clock(clock: ClockId) -> Duration {
    let time = clock_gettime(clock);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

pub fn get_process_cpu_time() -> Duration {
    read_clock(ClockId::ProcessCPUTime)
}

pub fn get_thread_cpu_time() -> Duration {
    read_clock(ClockId::ThreadCPUTime)
}

struct Replies {
    success_count: u64,
    failure_count: u64,
    latencies_us: Histogram<u64>,
}

impl Default for Replies {
    fn default() -> Self {
        let latencies_us = Histogram::new(3).expect("3 significant digits are supported");
        Self { success_count: 0, failure_count: 0, latencies_us }
    }
}

#[derive(Default)]
pub struct Recorder {
    commits: Mutex<Replies>,
    queries: Mutex<Replies>,
}

impl Recorder {
    /// `latency` is `None` during the warm-up.
    pub fn record_reply(&self, is_commit: bool, status: u16, latency: Option<Duration>) {
        let mut replies = if is_commit { self.commits.lock() } else { self.queries.lock() };
        if status != 200 {
            replies.failure_count += 1;
            return;
        }
        replies.success_count += 1;
        if let Some(latency) = latency {
            replies.latencies_us.record(latency.as_micros() as u64).expect("the histogram grows");
        }
    }

    pub fn has_failures(&self) -> bool {
        self.commits.lock().failure_count > 0
    }
}

#[derive(Clone)]
pub struct Sample {
    time: Duration,
    /// Of the process, without the generation of requests.
    cpu_time: Duration,
    commit_count: u64,
    chunk_bytes: u64,
    live_bytes: u64,
    stored_bytes: u64,
    metrics: NodeMetrics,
}

pub fn print_header() {
    println!(
        "  time  commits/s  CPU us/commit  PUT/s  manifests/s  GET/s  uploaded/committed  \
         stored/live   runs  tail MiB  memory MiB"
    );
}

impl Sample {
    pub fn take(
        node: &Node,
        store: &MemoryBucket,
        recorder: &Recorder,
        generator: &Generator,
        time: Duration,
        generator_time: Duration,
    ) -> Self {
        Self {
            time,
            cpu_time: get_process_cpu_time() - generator_time,
            commit_count: recorder.commits.lock().success_count,
            chunk_bytes: generator.chunk_bytes,
            live_bytes: generator.get_live_bytes(),
            stored_bytes: store.get_statistics().stored_bytes,
            metrics: node.get_metrics(),
        }
    }

    /// Returns the bytes uploaded since `start`, without hedges, for each byte committed.
    fn compute_upload_ratio(&self, start: &Self) -> f64 {
        let [end_bytes, start_bytes] = [&self.metrics, &start.metrics].map(|metrics| {
            (metrics.bucket.uploaded_bytes - metrics.get_hedged_upload_bytes()) as f64
        });
        (end_bytes - start_bytes) / (self.chunk_bytes - start.chunk_bytes) as f64
    }

    fn compute_stored_ratio(&self, request_id_bytes: u64) -> f64 {
        (self.stored_bytes - request_id_bytes) as f64 / self.live_bytes as f64
    }

    pub fn print_interval(&self, start: &Self) {
        let subtract = |get_value: fn(&Self) -> u64| (get_value(self) - get_value(start)) as f64;
        let seconds = (self.time - start.time).as_secs_f64();
        let commit_count = subtract(|sample| sample.commit_count);
        println!(
            "{:6} {:10.0} {:14.1} {:6.1} {:12.1} {:6.1} {:19.2} {:12.2} {:6} {:9} {:11}",
            self.time.as_secs(),
            commit_count / seconds,
            (self.cpu_time - start.cpu_time).as_micros() as f64 / commit_count,
            subtract(|sample| sample.metrics.bucket.requests.put) / seconds,
            subtract(|sample| sample.metrics.tenant.checkpoint_count) / seconds,
            subtract(|sample| sample.metrics.bucket.requests.get) / seconds,
            self.compute_upload_ratio(start),
            self.compute_stored_ratio(self.metrics.runs.request_id_bytes),
            self.metrics.runs.run_count,
            self.metrics.tail_bytes >> 20,
            self.metrics.memory_bytes >> 20,
        );
    }
}

/// The node's runs under load, sampled every second.
#[derive(Default)]
pub struct RunGauges {
    run_counts: Vec<f64>,
    max_tenant_run_counts: Vec<f64>,
    /// Without request ids, for each live byte.
    run_byte_ratios: Vec<f64>,
    dead_fractions: Vec<f64>,
    next_sample_time: Duration,
}

impl RunGauges {
    pub fn add_sample_if_due(&mut self, node: &Node, generator: &Generator, time: Duration) {
        if time >= self.next_sample_time {
            self.next_sample_time = time + Duration::from_secs(1);
            let runs = node.get_metrics().runs;
            let data_bytes = (runs.run_bytes - runs.request_id_bytes) as f64;
            self.run_counts.push(runs.run_count as f64);
            self.max_tenant_run_counts.push(runs.max_tenant_run_count as f64);
            self.run_byte_ratios.push(data_bytes / generator.get_live_bytes() as f64);
            self.dead_fractions.push(runs.dead_bytes as f64 / data_bytes);
        }
    }

    pub fn print_summary(&self) {
        for (name, values) in [
            ("runs", &self.run_counts),
            ("most runs of one tenant", &self.max_tenant_run_counts),
            ("run bytes/live", &self.run_byte_ratios),
            ("dead fraction", &self.dead_fractions),
        ] {
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            let maximum = values.iter().copied().fold(0.0, f64::max);
            println!("{name}: mean {mean:.2}, max {maximum:.2}");
        }
    }
}

/// Prints the upload since `start` and the bucket's size for each of the `idle_samples`.
pub fn print_settling(start: &Sample, idle_samples: &[Sample]) {
    // A released tenant is missing from the metrics, but its request ids are still stored.
    let mut request_id_bytes = 0;
    for sample in idle_samples {
        let runs = sample.metrics.runs;
        request_id_bytes = runs.request_id_bytes.max(request_id_bytes);
        println!(
            "idle at {} s: uploaded/committed {:.2}, stored/live {:.2}, with request ids {:.2}; \
             open tenants have {} runs, run bytes/live {:.2}, dead bytes/live {:.2}",
            sample.time.as_secs(),
            sample.compute_upload_ratio(start),
            sample.compute_stored_ratio(request_id_bytes),
            sample.compute_stored_ratio(0),
            runs.run_count,
            (runs.run_bytes - runs.request_id_bytes) as f64 / sample.live_bytes as f64,
            runs.dead_bytes as f64 / sample.live_bytes as f64,
        );
    }
}

pub fn print_summary(node: &Node, recorder: &Recorder) {
    for (name, replies) in
        [("commits", recorder.commits.lock()), ("queries", recorder.queries.lock())]
    {
        let [p50, p99, p999] = [0.5, 0.99, 0.999]
            .map(|quantile| replies.latencies_us.value_at_quantile(quantile) as f64 / 1000.0);
        let Replies { success_count, failure_count, .. } = *replies;
        println!(
            "{name}: {success_count} answered, {failure_count} failed; \
             p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1} ms"
        );
    }
    let metrics = node.get_metrics().tenant;
    println!(
        "{} background merges, {} freezes, {} failures",
        metrics.merge_count, metrics.freeze_count, metrics.failed_maintenance_count,
    );
}
