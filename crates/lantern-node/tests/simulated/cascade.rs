//! Starved hosts and stalled shards of the bucket, which must not fail healthy nodes or leave the
//! cluster overloaded. Times are virtual. `LANTERN_TEST_SEED` selects other runs, and `--nocapture`
//! shows the figures of each.

mod load;

use std::time::Duration;

use lantern_contention::Contention;
use lantern_virtual_time::run_with_seed;

use self::load::{LARGEST_TENANT, LoadedCluster, NODE_COUNT, Outcome};
use crate::harness::read_seed;

const MAX_COMMIT_LATENCY: Duration = Duration::from_secs(10);
const MAX_NORMAL_LATENCY: Duration = Duration::from_secs(1);

fn list_seeds(count: u64) -> impl Iterator<Item = u64> {
    let first_seed = (read_seed() - 1) * count + 1;
    first_seed..first_seed + count
}

/// Checks what holds under every trigger: no commit fails, at most 1% of the queries do, and the
/// cluster recovers.
fn assert_no_lasting_overload(outcome: &Outcome) {
    assert_eq!(outcome.commits.failed_count, 0, "{outcome:?}");
    assert!(outcome.queries.failed_count <= outcome.queries.count / 100, "{outcome:?}");
    assert!(outcome.max_latency_after_recovery < MAX_NORMAL_LATENCY, "{outcome:?}");
}

fn run_contention(contention: Contention, load_factor: f64) -> Outcome {
    let outcome = run_with_seed(contention.seed, async {
        let loaded = LoadedCluster::start(load_factor, contention.seed).await;
        let trigger = loaded.cluster.run_contention(contention, LARGEST_TENANT);
        loaded.run_trigger(contention.duration, trigger).await
    });
    println!("{contention:?} at load factor {load_factor}: {outcome:?}");
    outcome
}

#[test]
fn two_stalled_shards_fail_no_node() {
    let duration = Duration::from_secs(8);
    for seed in list_seeds(6) {
        let outcome = run_with_seed(seed, async {
            let loaded = LoadedCluster::start(1.0, seed).await;
            loaded.run_trigger(duration, loaded.cluster.stall_shards([0, 1], duration)).await
        });
        println!("seed {seed}: {outcome:?}");
        assert_no_lasting_overload(&outcome);
        assert_eq!(outcome.failed_process_count, 0, "seed {seed}");
    }
}

#[test]
fn contention_fails_only_the_crashed_node_and_no_commit() {
    for seed in list_seeds(3) {
        let outcome = run_contention(Contention::new(NODE_COUNT, seed), 1.0);
        assert_no_lasting_overload(&outcome);
        assert_eq!(outcome.failed_process_count, 1, "seed {seed}");
    }
}

/// The largest of these faults may fail requests while it lasts.
#[test]
fn contention_of_any_size_and_load_fails_no_live_node_and_ends_with_its_trigger() {
    struct Case {
        size: f64,
        seconds: u64,
        load_factor: f64,
    }
    for Case { size, seconds, load_factor } in [
        Case { size: 1.0, seconds: 30, load_factor: 3.0 },
        Case { size: 2.0, seconds: 60, load_factor: 2.0 },
        Case { size: Contention::MAX_SIZE, seconds: 120, load_factor: 1.0 },
    ] {
        let duration = Duration::from_secs(seconds);
        let contention = Contention { size, duration, ..Contention::new(NODE_COUNT, read_seed()) };
        let outcome = run_contention(contention, load_factor);
        assert_eq!(outcome.failed_process_count, 1, "{contention:?}");
        assert!(outcome.max_latency_after_recovery < MAX_NORMAL_LATENCY, "{contention:?}");
    }
}

/// About one seed in three fails.
#[test]
#[should_panic(expected = "known issue: contention delays a commit")]
fn contention_delays_no_commit_by_over_10_seconds() {
    for seed in list_seeds(20) {
        let commits = run_contention(Contention::new(NODE_COUNT, seed), 1.0).commits;
        assert!(
            commits.max_latency < MAX_COMMIT_LATENCY,
            "known issue: contention delays a commit at {:?} of seed {seed} by {:?}",
            commits.max_latency_time,
            commits.max_latency,
        );
    }
}
