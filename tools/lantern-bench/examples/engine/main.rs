//! Measures one node's engine without HTTP: CPU time, bucket requests and space for each commit.
//!
//! The node runs in this process on an in-memory bucket with the `standard` profile. By default it
//! gets one node's share of `peak`: every fifteenth of 3,000 Zipf tenants. Answers are checked only
//! by their status and the final row counts; `lantern bench` checks everything.
//!
//! `cargo run --release -p lantern-bench --example engine -- --help`. With
//! `RUST_LOG=lantern_tenant=debug` it prints the steps of each checkpoint.

#![allow(clippy::disallowed_methods)]

#[allow(dead_code)]
#[path = "../../src/load/dataset/mod.rs"]
mod dataset;
mod generator;
mod report;
mod searches;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use generator::Generator;
use lantern_api::{TenantDescription, TenantOperation};
use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_node::{Layout, MemoryNetwork, Node, NodeOptions, NodeReply, NodeRequest};
use lantern_runtime::{Runtime, ThreadPools};
use report::{Recorder, RunGauges, Sample};
use tokio::time::Instant;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Requests are sent in groups at this interval, as a socket would deliver them.
const SEND_INTERVAL: Duration = Duration::from_millis(1);

/// Preloading can outrun checkpoints, and is then refused until they catch up.
const OVERLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const OVERLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(200);

const IDLE_SAMPLE_INTERVAL: Duration = Duration::from_secs(30);

#[derive(Parser)]
struct Arguments {
    /// 10% inserts and 10% deletes instead of 50% and 5%.
    #[arg(long)]
    churn: bool,
    #[arg(long, default_value_t = 200)]
    tenants: usize,
    /// Gives every tenant the same rows and traffic.
    #[arg(long)]
    uniform: bool,
    /// Divides the rows, the rates and the node's size thresholds by this number. Merges then
    /// behave as at full size, except that the fixed overhead of a run weighs more.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    scale_down: u32,
    /// Preloaded rows of all tenants. A node's share of `churn` is 133,000.
    #[arg(long, default_value_t = 33_000)]
    rows: u32,
    #[arg(long, default_value_t = 1667.0)]
    commit_rate: f64,
    /// A node's share of `peak` is 167.
    #[arg(long, default_value_t = 0.0)]
    query_rate: f64,
    #[arg(long, default_value_t = 30)]
    warmup_seconds: u64,
    #[arg(long, default_value_t = 120)]
    seconds: u64,
    /// Idle seconds after the load, before the bucket's size is read.
    #[arg(long, default_value_t = 0)]
    settle_seconds: u64,
    /// After the load, sends this many searches of each kind to the largest tenant, one at a time,
    /// and prints their CPU time.
    #[arg(long, default_value_t = 0)]
    search_count: u32,
    /// Prints a line of figures at this interval.
    #[arg(long, default_value_t = 30)]
    report_seconds: u64,
    #[arg(long, default_value_t = 4)]
    cores: usize,
    /// Runs on one thread and skips idle time. Latencies then show only the bucket.
    #[arg(long)]
    simulated_clock: bool,
    /// The compaction policy's `growth_factor`.
    #[arg(long)]
    growth_factor: Option<f64>,
    /// The size of the disk cache, which is in a temporary directory.
    #[arg(long, default_value_t = 40)]
    cache_gib: u64,
    /// The compaction policy's `max_dead_fraction`.
    #[arg(long)]
    max_dead_fraction: Option<f64>,
    /// The tenants' `freeze_row_count`.
    #[arg(long)]
    freeze_rows: Option<u64>,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    #[arg(long, value_enum, default_value = "clustered")]
    vectors: dataset::VectorDistribution,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    tracing_subscriber::fmt::init();
    if arguments.simulated_clock {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let executor = builder.enable_time().start_paused(true).build()?;
        return executor.block_on(async { run_load(&arguments, Runtime::new_simulated(1)).await });
    }
    let pools = ThreadPools::start(arguments.cores)?;
    let runtime = pools.get_runtime();
    pools.run_to_completion(run_load(&arguments, runtime))
}

async fn send_checked(node: &Node, request: NodeRequest) -> Result<NodeReply> {
    let deadline = Instant::now() + OVERLOAD_TIMEOUT;
    let mut reply = node.handle_request(request.clone()).await;
    while reply.status == 429 && Instant::now() < deadline {
        tokio::time::sleep(OVERLOAD_RETRY_INTERVAL).await;
        reply = node.handle_request(request.clone()).await;
    }
    ensure!(
        reply.status < 300,
        "status {}: {}",
        reply.status,
        String::from_utf8_lossy(&reply.body)
    );
    Ok(reply)
}

async fn send_all(
    node: &Node,
    requests: impl Iterator<Item = NodeRequest>,
) -> Result<Vec<NodeReply>> {
    stream::iter(requests)
        .map(|request| send_checked(node, request))
        .buffered(16)
        .try_collect()
        .await
}

fn create_node_options(arguments: &Arguments, cache_directory: &Path) -> NodeOptions {
    let mut options = NodeOptions {
        layout: Layout::Shared,
        cache_directory: Some(cache_directory.to_owned()),
        cache_limit: arguments.cache_gib << 30,
        ..Default::default()
    };
    options.tenant.freeze_row_count =
        arguments.freeze_rows.unwrap_or(options.tenant.freeze_row_count);
    let policy = &mut options.tenant.compaction;
    policy.growth_factor = arguments.growth_factor.unwrap_or(policy.growth_factor);
    policy.max_dead_fraction = arguments.max_dead_fraction.unwrap_or(policy.max_dead_fraction);
    for bytes in [
        &mut policy.min_run_bytes,
        &mut policy.max_run_bytes,
        &mut options.tenant.checkpoint_bytes,
        &mut options.tenant.checkpoint_run_bytes,
        &mut options.tenant.max_inline_merge_bytes,
        &mut options.tenant.freeze_row_count,
        &mut options.max_tail_bytes,
        &mut options.cache_limit,
    ] {
        *bytes /= u64::from(arguments.scale_down);
    }
    options
}

async fn take_idle_samples(seconds: u64, take_sample: impl Fn() -> Sample) -> Vec<Sample> {
    let mut samples = Vec::new();
    for _ in 0..seconds.div_ceil(IDLE_SAMPLE_INTERVAL.as_secs()) {
        tokio::time::sleep(IDLE_SAMPLE_INTERVAL).await;
        samples.push(take_sample());
    }
    samples
}

async fn run_load(arguments: &Arguments, runtime: Runtime) -> Result<()> {
    let store = MemoryBucket::new(FaultProfile::STANDARD, arguments.seed);
    let cache_directory = tempfile::tempdir()?;
    let options = create_node_options(arguments, cache_directory.path());
    let transport = MemoryNetwork::new(1).get_transport(&options.advertise_url);
    let node =
        Node::start(options, runtime.clone(), store.open_bucket(&runtime), transport).await?;

    let mut generator = Generator::new(arguments, runtime.clone());
    send_all(&node, generator.create_tenant_requests(TenantOperation::PutSchema).into_iter())
        .await?;
    send_all(&node, std::iter::from_fn(|| generator.generate_preload_commit())).await?;
    send_all(&node, generator.create_tenant_requests(TenantOperation::Checkpoint).into_iter())
        .await?;

    let recorder = Arc::new(Recorder::default());
    let start_time = Instant::now();
    let (mut generator_time, mut previous_sample) = (Duration::ZERO, None);
    let mut gauges = RunGauges::default();
    let mut first_sample = None;
    let mut next_report_time = Duration::from_secs(arguments.warmup_seconds);
    let end_time = next_report_time + Duration::from_secs(arguments.seconds);
    let mut ticks = tokio::time::interval(SEND_INTERVAL);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        let elapsed = start_time.elapsed();
        if first_sample.is_some() {
            gauges.add_sample_if_due(&node, &generator, elapsed);
        }
        if elapsed >= next_report_time {
            let sample =
                Sample::take(&node, &store, &recorder, &generator, elapsed, generator_time);
            match &previous_sample {
                None => report::print_header(),
                Some(previous) => sample.print_interval(previous),
            }
            first_sample.get_or_insert(sample.clone());
            previous_sample = Some(sample);
            if elapsed >= end_time {
                break;
            }
            next_report_time =
                end_time.min(next_report_time + Duration::from_secs(arguments.report_seconds));
        }
        let generation_start = report::get_thread_cpu_time();
        let requests: Vec<_> =
            std::iter::from_fn(|| generator.generate_due_request(elapsed)).collect();
        generator_time += report::get_thread_cpu_time() - generation_start;
        let is_measured = first_sample.is_some();
        for (send_time, request) in requests {
            let (node, recorder) = (node.clone(), recorder.clone());
            runtime.spawn(async move {
                let is_commit = request.operation == TenantOperation::Commit;
                let status = node.handle_request(request).await.status;
                let latency = is_measured.then(|| start_time.elapsed() - send_time);
                recorder.record_reply(is_commit, status, latency);
            });
        }
    }
    let (first, last) = first_sample.zip(previous_sample).expect("the loop took a sample");
    println!("total:");
    last.print_interval(&first);
    gauges.print_summary();
    if arguments.settle_seconds > 0 {
        let samples = take_idle_samples(arguments.settle_seconds, || {
            Sample::take(&node, &store, &recorder, &generator, start_time.elapsed(), generator_time)
        });
        report::print_settling(&first, &samples.await);
    }

    // Commits that are still in flight finish.
    tokio::time::sleep(Duration::from_secs(1)).await;
    if arguments.search_count > 0 {
        searches::measure_searches(&node, &mut generator, arguments.search_count).await?;
    }
    let mut row_count = 0;
    for reply in
        send_all(&node, generator.create_tenant_requests(TenantOperation::Describe).into_iter())
            .await?
    {
        row_count += serde_json::from_slice::<TenantDescription>(&reply.body)?.row_count;
    }
    report::print_summary(&node, &recorder);
    let expected_count = generator.get_row_count();
    ensure!(
        recorder.has_failures() || row_count == expected_count,
        "{row_count} rows, expected {expected_count}"
    );
    Ok(())
}
