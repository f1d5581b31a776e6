//! `lantern check-store`: tests what Lantern assumes of a store, and measures it.

mod conditions;
mod latency;
mod listing;
#[cfg(test)]
mod tests;

use std::{
    cell::RefCell,
    io::{self, Write},
    sync::Arc,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use clap::Args;
use lantern_bucket::{Backend, BackendError, Bucket, ErrorKind, Priority};
use lantern_runtime::Runtime;
use serde::Serialize;

use self::latency::Measurements;
use crate::{
    output::{print_json, print_table},
    serve::BucketArguments,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);

const MISSING_KEY_DEFECT: &str = "the store ignores If-Match on a missing key, so a late write can \
    recreate a lost manifest; nodes detect that with one more request for each manifest read, and two for each write";

/// No check can send half of a request, so this is printed for every store with a custom endpoint.
const KEY_LOCK_NOTE: &str = "MinIO locks a key while it receives a conditional PUT, so a host that \
    fails during one delays a takeover until MinIO drops the connection; start MinIO with \
    MINIO_IDLE_TIMEOUT=5s, because the default is 30 s";

#[derive(Args)]
pub struct CheckStoreArguments {
    #[command(flatten)]
    location: BucketArguments,
    /// The number of times that each latency is measured; a tenth as many races are run
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(10..=100_000))]
    samples: u32,
    /// Print the report as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Report {
    checks: Vec<Check>,
    /// The deviations from S3 that nodes compensate for.
    defects: Vec<&'static str>,
    /// The settings of the store that no check covers.
    notes: Vec<&'static str>,
    /// Absent if a check failed.
    measurements: Option<Measurements>,
    serve_flags: Vec<String>,
}

#[derive(Serialize)]
struct Check {
    name: &'static str,
    error: Option<String>,
}

/// A store, and the keys under one random prefix that the checks have used.
struct TestedStore {
    /// Makes single attempts.
    backend: Arc<dyn Backend>,
    /// Retries.
    bucket: Bucket,
    runtime: Runtime,
    prefix: String,
    keys: RefCell<Vec<String>>,
}

impl TestedStore {
    /// Returns a new key, which sorts after the earlier ones of its `directory`.
    fn create_key(&self, directory: &str) -> String {
        let mut keys = self.keys.borrow_mut();
        let key = format!("{}{directory}/{:08}", self.prefix, keys.len());
        keys.push(key.clone());
        key
    }
}

async fn send_once<T>(
    request: impl Future<Output = Result<T, BackendError>>,
) -> Result<T, BackendError> {
    let result = tokio::time::timeout(REQUEST_TIMEOUT, request).await;
    result.unwrap_or_else(|_elapsed| Err(ErrorKind::Timeout.into()))
}

pub async fn run_command(arguments: CheckStoreArguments) -> Result<()> {
    let runtime = Runtime::from_current();
    let location_flags = arguments.location.format_flags();
    let backend = arguments.location.create_backend(&runtime)?;
    let report = check_store(backend, runtime, arguments.samples, location_flags).await?;
    let output = if arguments.json { print_json(&report) } else { print_report(&report) };
    ensure!(report.measurements.is_some(), "this store failed a check; do not run Lantern on it");
    Ok(output?)
}

async fn check_store(
    backend: Arc<dyn Backend>,
    runtime: Runtime,
    sample_count: u32,
    location_flags: Vec<String>,
) -> Result<Report> {
    let store = TestedStore {
        bucket: Bucket::new(backend.clone(), runtime.clone()),
        prefix: format!("probes/{:032x}/", runtime.random_u128()),
        keys: RefCell::default(),
        backend,
        runtime,
    };
    (store.bucket.create_unique(&store.create_key("access"), "access", Priority::Log).await)
        .context("cannot write to the store")?;
    let race_count = sample_count / 10;
    let results = [
        (
            "conditions are enforced",
            store.bucket.probe_conditional_writes().await.map_err(Into::into),
        ),
        ("one of several racing creates wins", conditions::race_creates(&store, race_count).await),
        ("one of several racing swaps wins", conditions::race_swaps(&store, race_count).await),
        ("listings can be paged by key", listing::check_paging(&store).await),
    ];
    let checks = results.map(|(name, result)| Check {
        name,
        error: result.err().map(|error| format!("{error:#}")),
    });
    let measurements = match checks.iter().all(|check| check.error.is_none()) {
        true => Some(latency::measure_store(&store, sample_count).await),
        false => None,
    };
    (store.bucket.delete_many(&store.keys.take(), Priority::Log).await)
        .with_context(|| format!("cannot delete the test objects under {}", store.prefix))?;
    let measurements = measurements.transpose()?;
    let has_endpoint = location_flags.iter().any(|flag| flag.starts_with("--endpoint"));
    let notes = Vec::from_iter(has_endpoint.then_some(KEY_LOCK_NOTE));
    let serve_flags = measurements.as_ref().map_or_else(Vec::new, |measurements| {
        [location_flags, measurements.get_serve_flags()].concat()
    });
    let defects =
        Vec::from_iter(store.bucket.recreates_missing_keys().then_some(MISSING_KEY_DEFECT));
    Ok(Report { checks: checks.into(), defects, notes, measurements, serve_flags })
}

fn print_report(report: &Report) -> io::Result<()> {
    let mut output = io::stdout();
    for Check { name, error } in &report.checks {
        match error {
            None => writeln!(output, "ok      {name}")?,
            Some(error) => writeln!(output, "FAILED  {name}: {error}")?,
        }
    }
    for defect in &report.defects {
        writeln!(output, "DEFECT  {defect}")?;
    }
    for note in &report.notes {
        writeln!(output, "NOTE    {note}")?;
    }
    let Some(measurements) = &report.measurements else { return Ok(()) };
    let rows = measurements.list_latencies().map(|(name, latency)| {
        let times = [latency.mean_ms, latency.p50_ms, latency.p99_ms].map(|ms| format!("{ms:.1}"));
        let failures = format!("{:.1}%", 100.0 * latency.failed_fraction);
        [name.to_owned()].into_iter().chain(times).chain([failures]).collect()
    });
    print_table(["request", "mean ms", "p50 ms", "p99 ms", "failed"], rows)?;
    writeln!(output, "A second copy of a segment {}.", measurements.second_copy.describe_effect())?;
    writeln!(output, "Use: lantern serve {}", report.serve_flags.join(" "))
}
