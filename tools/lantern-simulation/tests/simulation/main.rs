//! Fixed seeds, named scenarios and regressions of the deterministic simulation.

mod history;
mod partial_failures;
mod readers;
mod regressions;
mod resending;
mod scenarios;
mod shards;
mod standbys;
mod thresholds;

use std::collections::BTreeMap;

use lantern_simulation::{run_indexing_seed, run_seed};

/// Runs `seeds`, and checks that together they exercise the situations that matter.
fn check_seeds(seeds: std::ops::Range<u64>) {
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in seeds {
        let report = run_seed(seed);
        let replay_command = format!("cargo run -p lantern-simulation -- replay {seed}");
        assert!(report.failures.is_empty(), "{replay_command}\n{:#?}", report.failures);
        report
            .counts
            .into_iter()
            .for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    for name in
        ["committed transactions", "checked reads", "claim PUTs", "trim PUTs", "triggered traps"]
    {
        assert!(counts.get(name).is_some_and(|count| *count > 0), "no {name}: {counts:?}");
    }
}

#[test]
fn seeds_0_to_19_pass() {
    check_seeds(0..20);
}

#[test]
fn seeds_20_to_39_pass() {
    check_seeds(20..40);
}

#[test]
fn seeds_40_to_59_pass() {
    check_seeds(40..60);
}

/// Half of all seeds have zones, so 120 seeds give each kind of cluster about 60 fault schedules.
#[test]
fn seeds_60_to_89_pass() {
    check_seeds(60..90);
}

#[test]
fn seeds_90_to_119_pass() {
    check_seeds(90..120);
}

#[test]
fn indexing_in_place_matches_the_model_under_random_faults() {
    for seed in 46..54 {
        let failures = run_indexing_seed(seed).failures;
        assert!(failures.is_empty(), "replay --indexing {seed}: {failures:#?}");
    }
}

#[test]
fn overloading_seeds_are_refused_cpu_time_and_repeat_exactly() {
    let reports = [69, 79, 89].map(run_seed);
    assert!(reports.iter().all(|report| report.failures.is_empty()), "{reports:#?}");
    assert!(reports.iter().any(|report| report.counts["refusals for CPU time"] > 0));
    assert_eq!(reports[0], run_seed(69));
}

/// The second run is on another thread, which has other hash seeds and other addresses.
#[test]
fn a_seed_repeats_exactly() {
    let run_seeds = || [100, 101, 102, 103, 104].map(run_seed);
    let (first_reports, second_reports) = std::thread::scope(|scope| {
        let second_run = scope.spawn(run_seeds);
        (run_seeds(), second_run.join().unwrap())
    });
    assert_eq!(first_reports, second_reports);
    assert_ne!(first_reports[0].digest, first_reports[1].digest);
}
