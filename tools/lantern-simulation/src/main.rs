//! Runs ranges of seeds on several threads, or replays one seed with a trace.

// The runner itself is outside the simulation.
#![allow(clippy::disallowed_methods)]

use std::{
    collections::BTreeMap,
    fmt,
    ops::Range,
    process::ExitCode,
    sync::OnceLock,
    thread,
    time::{Duration, Instant},
};

use clap::{Parser, Subcommand};
use lantern_simulation::{Report, run_history_seed, run_indexing_seed, run_seed};
use parking_lot::Mutex;
use tracing_subscriber::fmt::{format::Writer, time::FormatTime};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A seed that runs for this long in real time is looping without letting virtual time pass.
const SEED_TIMEOUT: Duration = Duration::from_secs(120);

const PROGRESS_INTERVAL: Duration = Duration::from_secs(30);

/// Deterministic simulation of a Lantern cluster under faults
#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// Add a tenant that is restored, undeleted, copied and read in the past
    #[arg(long, global = true)]
    history: bool,
    /// Index two fields of the mirrored tenant in place
    #[arg(long, global = true, conflicts_with = "history")]
    indexing: bool,
}

#[derive(Subcommand)]
enum Command {
    /// Run many seeds and print those that fail
    Run {
        #[arg(long, default_value_t = 0)]
        first_seed: u64,
        #[arg(long, default_value_t = 1000)]
        seed_count: u64,
        /// Number of threads [default: one for each core]
        #[arg(long)]
        threads: Option<usize>,
        /// Start no seed after this many seconds
        #[arg(long)]
        max_seconds: Option<u64>,
        /// Start no seed after this many have failed
        #[arg(long, default_value_t = 20)]
        max_failures: usize,
        /// Run each seed twice and require identical events
        #[arg(long)]
        check_determinism: bool,
    },
    /// Run one seed and print every request, reply, fault and log line with its virtual time
    Replay {
        seed: u64,
        /// Log filter; the target `simulation` has the trace
        #[arg(long, default_value = "debug,lantern_bucket=info")]
        log: String,
    },
}

/// Prints the virtual time since the first event.
#[derive(Default)]
struct VirtualTime(OnceLock<tokio::time::Instant>);

impl FormatTime for VirtualTime {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        write!(
            writer,
            "{:8.3}",
            self.0.get_or_init(tokio::time::Instant::now).elapsed().as_secs_f64()
        )
    }
}

#[derive(Default)]
struct Progress {
    remaining_seeds: Range<u64>,
    running_seeds: BTreeMap<u64, Instant>,
    finished_count: u64,
    failed_seeds: Vec<u64>,
    counts: BTreeMap<&'static str, u64>,
}

impl Progress {
    fn start_seed(&mut self, max_failures: usize) -> Option<u64> {
        let seed =
            self.remaining_seeds.next().filter(|_| self.failed_seeds.len() < max_failures)?;
        self.running_seeds.insert(seed, Instant::now());
        Some(seed)
    }

    fn finish_seed(&mut self, seed: u64, report: Report) {
        self.running_seeds.remove(&seed);
        self.finished_count += 1;
        if let Some(failure) = report.failures.first() {
            println!("seed {seed} failed {failure}");
            self.failed_seeds.push(seed);
        }
        for (name, count) in report.counts {
            *self.counts.entry(name).or_default() += count;
        }
    }
}

fn main() -> ExitCode {
    let Arguments { command, history, indexing } = Arguments::parse();
    let run_seed = match (history, indexing) {
        (true, _) => run_history_seed,
        (_, true) => run_indexing_seed,
        _ => run_seed,
    };
    let has_passed = match command {
        Command::Replay { seed, log } => replay_seed(run_seed, seed, &log),
        Command::Run {
            first_seed,
            seed_count,
            threads,
            max_seconds,
            max_failures,
            check_determinism,
        } => {
            let thread_count =
                threads.unwrap_or(thread::available_parallelism().map_or(1, usize::from));
            let max_duration = max_seconds.map_or(Duration::MAX, Duration::from_secs);
            let seeds = first_seed..first_seed.saturating_add(seed_count);
            run_seeds(run_seed, seeds, thread_count, max_duration, max_failures, check_determinism)
        }
    };
    if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn replay_seed(run_seed: fn(u64) -> Report, seed: u64, log_filter: &str) -> bool {
    let subscriber = tracing_subscriber::fmt().with_env_filter(log_filter).with_ansi(false);
    subscriber.with_level(false).with_target(false).with_timer(VirtualTime::default()).init();
    let report = run_seed(seed);
    println!("{report:#?}");
    report.failures.is_empty()
}

fn run_seeds(
    run_seed: fn(u64) -> Report,
    seeds: Range<u64>,
    thread_count: usize,
    max_duration: Duration,
    max_failures: usize,
    checks_determinism: bool,
) -> bool {
    // A panic in a node fails its seed, and a replay prints it.
    std::panic::set_hook(Box::new(|_| {}));
    let progress = Mutex::new(Progress { remaining_seeds: seeds, ..Progress::default() });
    let start_time = Instant::now();
    let run_worker = || {
        let start_seed = || progress.lock().start_seed(max_failures);
        while start_time.elapsed() < max_duration
            && let Some(seed) = start_seed()
        {
            let mut report =
                std::panic::catch_unwind(|| run_seed(seed)).unwrap_or_else(|_| Report {
                    failures: vec!["with a panic outside the nodes".to_owned()],
                    ..Report::default()
                });
            if checks_determinism && run_seed(seed) != report {
                report.failures.insert(0, "because a second run differed".to_owned());
            }
            progress.lock().finish_seed(seed, report);
        }
    };
    thread::scope(|scope| {
        let workers: Vec<_> = (0..thread_count).map(|_| scope.spawn(run_worker)).collect();
        let mut print_time = start_time + PROGRESS_INTERVAL;
        while !workers.iter().all(|worker| worker.is_finished()) {
            thread::sleep(Duration::from_millis(100));
            let progress = progress.lock();
            if let Some((seed, _)) =
                progress.running_seeds.iter().find(|(_, time)| time.elapsed() > SEED_TIMEOUT)
            {
                println!(
                    "seed {seed} failed because it did not end within {SEED_TIMEOUT:?} of real time"
                );
                std::process::exit(1);
            }
            if Instant::now() > print_time {
                print_time += PROGRESS_INTERVAL;
                eprintln!(
                    "{} seeds run, {} failed",
                    progress.finished_count,
                    progress.failed_seeds.len()
                );
            }
        }
    });
    let Progress { finished_count, failed_seeds, counts, .. } = progress.into_inner();
    let counts: Vec<_> = counts.iter().map(|(name, count)| format!("{count} {name}")).collect();
    println!("{}", counts.join(", "));
    println!(
        "{finished_count} seeds run in {:.0?}, {} failed",
        start_time.elapsed(),
        failed_seeds.len()
    );
    if let Some(seed) = failed_seeds.first() {
        println!("replay with: cargo run -p lantern-simulation -- replay {seed}");
    }
    failed_seeds.is_empty()
}
