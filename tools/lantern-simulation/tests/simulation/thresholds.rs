//! The engine's model test covers the thresholds of the crates that this test leaves out.

use lantern_simulation::{run_history_seed, run_seed};
use lantern_threshold::ThresholdCounts;

#[test]
fn seeds_run_both_sides_of_every_threshold() {
    let (mut counts, mut uncovered) = (ThresholdCounts::default(), Vec::new());
    for seed in (209..250).chain(309..350) {
        for (flag, report) in [("", run_seed(seed)), (" --history", run_history_seed(seed))] {
            assert!(report.failures.is_empty(), "replay {seed}{flag}: {:#?}", report.failures);
            counts.add_counts(report.threshold_counts);
        }
        let list_uncovered = |name| counts.list_uncovered(&format!("crates/lantern-{name}/src"));
        uncovered = ["cache", "log", "tenant"].map(|name| list_uncovered(name).unwrap()).concat();
        if uncovered.is_empty() {
            return;
        }
    }
    panic!("{uncovered:#?}");
}
