//! The phases of a run: setup, load with faults, recall, audit and history check.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use tokio::time::{MissedTickBehavior, interval_at};

use crate::arguments::BenchArguments;
use crate::faults::{FaultKind, run_agent, run_schedule, watch_verdicts};
use crate::load::Driver;
use crate::report::{AuditKind, Report, ResourceSample, ResourceSampler};
use crate::session::{Progress, Session};
use crate::workload::FULL_READS_PER_SECOND;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// Without a terminal, the status is printed once in this many seconds.
const STATUS_LINE_INTERVAL_SECONDS: u64 = 5;

/// Runs `lantern bench` and prints its report. Fails if the run is not clean.
pub async fn run_bench(arguments: BenchArguments) -> Result<()> {
    if arguments.agent.is_agent() {
        return run_agent(&arguments).await;
    }
    let report = match &arguments.merge[..] {
        [] => measure_workload(&arguments).await?,
        paths => Report::merge_files(paths)?,
    };
    println!("{report}");
    if let Some(path) = &arguments.json {
        report.write_json(path)?;
    }
    ensure!(report.is_clean(), "the run is not clean");
    Ok(())
}

/// Runs the workload. Once the load has begun, an error goes into the report instead.
pub async fn measure_workload(arguments: &BenchArguments) -> Result<Report> {
    let settings = arguments.resolve_settings()?;
    let mut temporary_directory = tempfile::Builder::new().prefix("lantern-bench-").tempdir()?;
    let data_directory =
        arguments.local.data_dir.clone().unwrap_or_else(|| temporary_directory.path().to_owned());
    let mut session = Session::start(arguments, settings, &data_directory).await?;
    let (driver, progress) = (session.driver.clone(), session.progress.clone());
    let result = tokio::select! {
        result = run_phases(&mut session, arguments) => result,
        () = driver.router.monitor_suspected_nodes() => unreachable!("the monitor never returns"),

    };
    driver.is_stopped.store(true, Ordering::Relaxed);
    progress.bar.finish_and_clear();
    if let Some(mut cluster) = session.cluster.take()
        && !result.as_ref().is_ok_and(Report::is_clean)
    {
        let nodes: Vec<_> = (0..cluster.get_node_count()).collect();
        cluster.kill_nodes(&nodes).await?;
        nodes.iter().try_for_each(|node| cluster.wipe_cache(*node))?;
        temporary_directory.disable_cleanup(arguments.local.data_dir.is_none());
        eprintln!("The cluster's logs are in {}", data_directory.display());
    }
    result
}

async fn run_phases(session: &mut Session, arguments: &BenchArguments) -> Result<Report> {
    let (driver, workers, progress) =
        (session.driver.clone(), session.workers.clone(), session.progress.clone());
    let settings = &driver.settings;
    run_until_interrupt(driver.create_tenants(&workers, progress.begin_phase("Creating tenants")))
        .await?;
    if !settings.reuses_data {
        run_until_interrupt(driver.preload_rows(&workers, progress.begin_phase("Preloading")))
            .await?;
    }

    let load_start = compute_load_start(arguments.remote.start_at)?;
    let start = load_start + Duration::from_secs_f64(settings.warm_up_seconds);
    let end = start + Duration::from_secs_f64(settings.duration_seconds);
    driver.recorder.lock().window = Some(start..end);
    progress.begin_phase("Running").set_length((end - load_start).as_secs());
    let simulator_pid = session.cluster.as_ref().and_then(|cluster| cluster.get_bucket().pid);
    let mut sampler =
        ResourceSampler::new(driver.router.clone(), session.bucket_shards.clone(), simulator_pid);
    let mut faults = Vec::new();
    let has_query_surge = arguments.faults.fault.contains(&FaultKind::QuerySurge);
    let collect_verdicts = async {
        // Every generator would get the same verdicts, and the merged report has those of the first.
        let is_needed = arguments.faults.fault.contains(&FaultKind::Contended);
        if is_needed && settings.generator_index == 0 {
            watch_verdicts(&driver.router, start, end).await
        } else {
            None
        }
    };
    let run_load = async {
        Ok(tokio::join!(
            driver.run_load(&workers, load_start, end, has_query_surge),
            run_schedule(session, &arguments.faults, (start, end), &mut faults),
            collect_samples(&driver, &mut sampler, start, start, end),
            collect_verdicts,
            display_status(&driver, &progress, load_start, end),
        ))
    };
    let (load_result, fault_result, resources, verdicts, ()) =
        run_until_interrupt(run_load).await?;

    let mut report = Report::new(settings.clone(), resources, faults);
    report.verdicts = verdicts;
    let exit_result = check_nodes_running(session);
    let audit_result = run_until_interrupt(async {
        progress.begin_phase("Settling");
        let idle_start = Instant::now();
        let idle_end = idle_start + Duration::from_secs_f64(settings.settle_seconds);
        report.idle_resources =
            collect_samples(&driver, &mut sampler, start, idle_start, idle_end).await;
        if arguments.compute_scaled_limits(settings)?.is_some() {
            // The audit is not timed, and reads every tenant from the bucket.
            let limit = serde_json::json!({"max_reads_per_second": FULL_READS_PER_SECOND});
            session.update_bucket_profile(&limit).await?;
        }
        if arguments.load.skip_audit { Ok(()) } else { run_audit(session, &mut report).await }
    })
    .await;

    progress.begin_phase("Checking");
    report.load = std::mem::take(&mut driver.recorder.lock().measurements);
    report.check = driver.check_histories();
    let recovery_result =
        arguments.faults.recovery_timeout.map_or(Ok(()), |seconds| report.check_recovery(seconds));
    let results = [
        load_result,
        fault_result,
        exit_result,
        audit_result,
        recovery_result,
        check_internal_errors(&report),
    ];
    report.failures =
        results.into_iter().filter_map(Result::err).map(|error| format!("{error:#}")).collect();
    Ok(report)
}

/// Turns SIGINT into an error, so that the processes and their files are cleaned up.
async fn run_until_interrupt<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    tokio::select! {
        result = future => result,
        _ = tokio::signal::ctrl_c() => Err(anyhow::anyhow!("interrupted")),
    }
}

/// A retry may hide a 500, but no fault of a node or the bucket should cause one.
fn check_internal_errors(report: &Report) -> Result<()> {
    let is_internal = |cause: &String| cause.starts_with("status 500");
    ensure!(!report.load.errors.keys().any(is_internal), "a node answered with status 500");
    Ok(())
}

pub(crate) fn compute_load_start(start_at: Option<u64>) -> Result<Instant> {
    let Some(start_at) = start_at else { return Ok(Instant::now()) };
    let unix_time = SystemTime::now().duration_since(UNIX_EPOCH)?;
    let wait = (Duration::from_secs(start_at).checked_sub(unix_time)).with_context(|| {
        format!("setup ended at Unix time {}, after --start-at {start_at}", unix_time.as_secs())
    })?;
    Instant::now()
        .checked_add(wait)
        .with_context(|| format!("--start-at {start_at} is out of range"))
}

/// A node that is down after every fault has been undone must have crashed.
fn check_nodes_running(session: &mut Session) -> Result<()> {
    let Some(cluster) = &mut session.cluster else { return Ok(()) };
    let running = cluster.find_running_nodes();
    let exited: Vec<_> =
        (0..session.driver.settings.node_count).filter(|node| !running.contains(node)).collect();
    ensure!(exited.is_empty(), "nodes {exited:?} exited during the run");
    Ok(())
}

async fn run_audit(session: &mut Session, report: &mut Report) -> Result<()> {
    let Session { driver, workers, progress, cluster, .. } = session;
    driver.settle_commits(workers).await?;
    if !driver.settings.reuses_data {
        progress.begin_phase("Measuring recall");
        report.recall = driver.measure_recall(workers).await?;
    }
    if let Some(cluster) = cluster {
        progress.begin_phase("Restarting");
        cluster.restart_with_empty_caches(&Vec::from_iter(0..driver.settings.node_count)).await?;
    }
    report.live_row_count = driver.audit_tenants(workers, progress.begin_phase("Auditing")).await?;
    report.audit = if cluster.is_some() { AuditKind::EmptyCaches } else { AuditKind::WarmCaches };
    let chunk_count = driver.chunk_count.load(Ordering::Relaxed).max(1);
    report.live_bytes =
        report.live_row_count * (driver.chunk_bytes.load(Ordering::Relaxed) / chunk_count);
    Ok(())
}

/// Takes a sample every second from `first` to `last`, both included.
async fn collect_samples(
    driver: &Driver,
    sampler: &mut ResourceSampler,
    origin: Instant,
    first: Instant,
    last: Instant,
) -> Vec<ResourceSample> {
    let mut samples = Vec::new();
    let mut ticks = interval_at(first.into(), SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let tick = ticks.tick().await.into_std();
        let chunk_bytes = driver.chunk_bytes.load(Ordering::Relaxed);
        samples.push(sampler.take_sample(origin.elapsed().as_secs_f64(), chunk_bytes).await);
        if tick + SAMPLE_INTERVAL > last {
            return samples;
        }
    }
}

async fn display_status(driver: &Driver, progress: &Progress, start: Instant, end: Instant) {
    let period_seconds = if progress.bar.is_hidden() { STATUS_LINE_INTERVAL_SECONDS } else { 1 };
    for seconds in (1..=(end - start).as_secs()).filter(|seconds| seconds % period_seconds == 0) {
        tokio::time::sleep_until((start + Duration::from_secs(seconds)).into()).await;
        let commits = std::mem::take(&mut driver.recorder.lock().recent_commits);
        let status = format!(
            "{} commits/s, p50 {:.0} ms, p99 {:.0} ms, {} requests in flight",
            commits.get_success_count() / period_seconds,
            commits.get_quantile_ms(0.5),
            commits.get_quantile_ms(0.99),
            driver.in_flight_count.load(Ordering::Relaxed),
        );
        if progress.bar.is_hidden() {
            progress.println(status.clone());
        }
        progress.bar.set_position(seconds);
        progress.bar.set_message(status);
    }
}
