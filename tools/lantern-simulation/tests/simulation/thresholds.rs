//! The engine's model test covers the thresholds of the crates that this test leaves out.

use std::thread;

use lantern_simulation::{Report, run_history_seed, run_seed};
use lantern_threshold::ThresholdCounts;

#[test]
fn seeds_run_both_sides_of_every_threshold() {
    let (mut counts, mut uncovered) = (ThresholdCounts::default(), Vec::new());
    for seed in (209..250).chain(509..550) {
        // The thresholds of the history take the most seeds to reach.
        let reports: [Report; 4] = thread::scope(|scope| {
            let [first, second, third] =
                [0, 100, 200].map(|offset| scope.spawn(move || run_history_seed(seed + offset)));
            [scope.spawn(|| run_seed(seed)), first, second, third].map(|run| run.join().unwrap())
        });
        let arguments = [(0, ""), (0, " --history"), (100, " --history"), (200, " --history")];
        for (report, (offset, flag)) in reports.into_iter().zip(arguments) {
            assert!(
                report.failures.is_empty(),
                "replay {}{flag}: {:#?}",
                seed + offset,
                report.failures
            );
            counts.add_counts(report.threshold_counts);
        }
        let list_uncovered = |name| counts.list_uncovered(&format!("crates/lantern-{name}/src"));
        uncovered = ["cache", "log", "tenant"].map(|name| list_uncovered(name).unwrap()).concat();
        println!("uncovered after seed {seed}: {uncovered:?}");
        if uncovered.is_empty() {
            return;
        }
    }
    panic!("{uncovered:#?}");
}
