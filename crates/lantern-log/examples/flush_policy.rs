//! Measures a flush policy on virtual time: the real writers of 15 nodes on one simulated bucket.
//!
//! It reports acknowledgement latency and the log's own requests. CPU time, checkpoints and trims
//! are not part of it. Example: `cargo run --release -p lantern-log --example flush_policy --
//! --profile slow --repeat-count 1`.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use clap::{Parser, ValueEnum};
use futures::future::join_all;
use lantern_bucket::simulated::{FaultProfile, MemoryBucket};
use lantern_log::{FlushPolicy, Log, LogOptions, NodeIdentity, TenantLog};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::sleep;

const PEAK_NODE_COUNT: usize = 15;
const TENANT_COUNT: usize = 3000;
const RECORD_BYTES: usize = 4600;
const WARM_UP_MILLISECONDS: u64 = 5000;

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Traffic {
    Zipf,
    Uniform,
    /// Zipf, with a new hot set every 10 s.
    Moving,
}

/// The policy options override fields of the layout's default.
#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value = "standard", value_parser = FaultProfile::NAMES)]
    profile: String,
    /// The share of the latency's variance that concurrent requests have in common.
    #[arg(long)]
    correlation: Option<f64>,
    #[arg(long, default_value = "zipf")]
    traffic: Traffic,
    #[arg(long, default_value_t = 25_000.0)]
    commit_rate: f64,
    /// Commits a second of one more tenant, which is left out of the latencies.
    #[arg(long, default_value_t = 0.0)]
    neighbour_rate: f64,
    #[arg(long, default_value_t = RECORD_BYTES)]
    neighbour_record_bytes: usize,
    /// Runs this many of the nodes, with their shares of the tenants and of the commit rate.
    #[arg(long, default_value_t = PEAK_NODE_COUNT)]
    node_count: usize,
    #[arg(long, default_value_t = 60)]
    seconds: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long)]
    dedicated: bool,
    #[arg(long)]
    request_rate: Option<f64>,
    /// How many earlier sections a segment may repeat.
    #[arg(long)]
    repeat_count: Option<u64>,
    /// Multiples of the median latency, separated by commas, or `none`.
    #[arg(long)]
    hedge_delays: Option<String>,
    #[arg(long)]
    retries_immediately: Option<bool>,
    #[arg(long)]
    pipeline_depth: Option<u64>,
    #[arg(long)]
    segment_bytes: Option<u64>,
    #[arg(long)]
    blob_bytes: Option<u64>,
}

impl Arguments {
    fn create_options(&self) -> anyhow::Result<LogOptions> {
        let mut options = LogOptions::default();
        options.min_blob_bytes = self.blob_bytes.unwrap_or(options.min_blob_bytes);
        let policy: &mut FlushPolicy =
            if self.dedicated { &mut options.dedicated_policy } else { &mut options.shared_policy };
        if let Some(rate) = self.request_rate {
            (policy.busy_request_rate, policy.light_request_rate) = (rate, rate);
        }
        policy.max_repeat_count = self.repeat_count.unwrap_or(policy.max_repeat_count);
        if let Some(text) = &self.hedge_delays {
            let items = text.split(',').filter(|item| *item != "none");
            policy.hedge_delays = items.map(str::parse).collect::<Result<_, _>>()?;
        }
        policy.retries_immediately = self.retries_immediately.unwrap_or(policy.retries_immediately);
        policy.max_pipeline_depth = self.pipeline_depth.unwrap_or(policy.max_pipeline_depth);
        policy.max_segment_bytes = self.segment_bytes.unwrap_or(policy.max_segment_bytes);
        Ok(options)
    }
}

/// Spreads the tenants over the nodes in turn; the last one is the extra neighbour.
async fn create_tenants(logs: &[Log], is_dedicated: bool) -> anyhow::Result<Vec<TenantLog>> {
    let shared_streams: Vec<_> = logs.iter().map(Log::create_stream).collect();
    let creations = (0..=TENANT_COUNT * logs.len() / PEAK_NODE_COUNT).map(async |index| {
        let log = &logs[index % logs.len()];
        let stream = match is_dedicated {
            true => log.create_dedicated_stream(),
            false => shared_streams[index % logs.len()].clone(),
        };
        Ok(log.create_tenant(&format!("t{index}").parse()?, None, Bytes::new(), &stream).await?)
    });
    join_all(creations).await.into_iter().collect()
}

/// Stands in for trimming, so that the bucket fits in memory.
async fn discard_old_objects(bucket: MemoryBucket) {
    loop {
        let keys = [bucket.inspect_keys("streams/"), bucket.inspect_keys("blobs/")].concat();
        sleep(Duration::from_secs(2)).await;
        keys.iter().for_each(|key| bucket.overwrite_object(key, None));
    }
}

/// Draws the number of Poisson arrivals in one millisecond.
fn draw_arrival_count(runtime: &Runtime, rate: f64) -> usize {
    let mut remaining = rate / 1000.0;
    let is_in_time = |_: &usize| {
        remaining += (1.0 - runtime.random_fraction()).ln();
        remaining > 0.0
    };
    (0..).take_while(is_in_time).count()
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> anyhow::Result<()> {
    let arguments = Arguments::parse();
    let runtime = Runtime::new_simulated(arguments.seed);
    let store = MemoryBucket::new(FaultProfile::NONE, arguments.seed);
    let options = arguments.create_options()?;
    let logs: Vec<Log> = (0..arguments.node_count as u64)
        .map(|instance_id| {
            let identity = NodeIdentity { address: String::new(), instance_id };
            Log::new(store.open_bucket(&runtime), runtime.clone(), identity, options.clone())
        })
        .collect();
    let mut tenants = create_tenants(&logs, arguments.dedicated).await?;
    let neighbour = tenants.pop().expect("create_tenants adds one tenant");
    let profile = FaultProfile::from_name(&arguments.profile).expect("clap checked the name");
    let latency_correlation = arguments.correlation.unwrap_or(profile.latency_correlation);
    store.set_profile(FaultProfile { latency_correlation, ..profile });
    runtime.spawn(discard_old_objects(store.clone()));

    let exponent = if arguments.traffic == Traffic::Uniform { 0.0 } else { -1.0 };
    let mut total_weight = 0.0;
    let cumulative_weights: Vec<f64> = (1..=tenants.len())
        .map(|rank| {
            total_weight += (rank as f64).powf(exponent);
            total_weight
        })
        .collect();
    let commit_rate = arguments.commit_rate * logs.len() as f64 / PEAK_NODE_COUNT as f64;
    let record = Bytes::from(vec![0; RECORD_BYTES]);
    let neighbour_record = Bytes::from(vec![0; arguments.neighbour_record_bytes]);
    let latencies = Arc::new(Mutex::new(Vec::new()));
    let (mut commit_count, mut start_statistics) = (0, store.get_statistics());
    for millisecond in 0..WARM_UP_MILLISECONDS + arguments.seconds * 1000 {
        if millisecond == WARM_UP_MILLISECONDS {
            start_statistics = store.get_statistics();
        }
        let is_moving = arguments.traffic == Traffic::Moving;
        let rotation = if is_moving { millisecond as usize / 10_000 * 997 } else { 0 };
        for _ in 0..draw_arrival_count(&runtime, arguments.neighbour_rate) {
            let _refused_or_queued = neighbour.append(neighbour_record.clone());
        }
        for _ in 0..draw_arrival_count(&runtime, commit_rate) {
            let weight = runtime.random_fraction() * total_weight;
            let rank = cumulative_weights.partition_point(|sum| *sum < weight);
            let tenant = tenants[(rank + rotation) % tenants.len()].clone();
            let (result, start_time) = (tenant.append(record.clone()), runtime.now());
            commit_count += usize::from(millisecond >= WARM_UP_MILLISECONDS);
            if let (Ok(position), true) = (result, millisecond >= WARM_UP_MILLISECONDS) {
                let (clock, latencies) = (runtime.clone(), latencies.clone());
                runtime.spawn(async move {
                    if tenant.wait_confirmed(position).await.is_ok() {
                        latencies.lock().push((clock.now() - start_time).as_secs_f64() * 1000.0);
                    }
                });
            }
        }
        sleep(Duration::from_millis(1)).await;
    }
    let statistics = store.get_statistics();
    sleep(Duration::from_secs(30)).await;

    let mut latencies = latencies.lock();
    latencies.sort_by(f64::total_cmp);
    latencies.resize(commit_count.max(1), f64::INFINITY);
    let [p50, p99, p999] =
        [0.5, 0.99, 0.999].map(|q| latencies[(commit_count as f64 * q) as usize]);
    let seconds = arguments.seconds as f64;
    let put_rate = (statistics.requests.put - start_statistics.requests.put) as f64 / seconds;
    let get_rate = (statistics.requests.get - start_statistics.requests.get) as f64 / seconds;
    let upload_rate = (statistics.bytes_in - start_statistics.bytes_in) as f64 / seconds / 1e6;
    let hourly_cost = (put_rate * 5.0 + get_rate * 0.4) * 3600.0 / 1e6;
    println!(
        "p50 {p50:.0}  p99 {p99:.0}  p99.9 {p999:.0} ms  {put_rate:.0} PUT/s  {get_rate:.0} GET/s  \
         {upload_rate:.0} MB/s  ${hourly_cost:.2}/hour"
    );
    Ok(())
}
