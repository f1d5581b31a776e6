//! Restores, undeletes, copies, past reads and the change feed under random faults.

use std::collections::BTreeMap;

use lantern_simulation::run_history_seed;

#[test]
fn history_matches_the_model_under_random_faults() {
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in 0..12 {
        let report = run_history_seed(seed);
        assert!(
            report.failures.is_empty(),
            "lantern-simulation replay --history {seed}:  {:#?}",
            report.failures
        );
        report
            .counts
            .into_iter()
            .for_each(|(name, count)| *counts.entry(name).or_default() += count);
    }
    for name in [
        "restores",
        "undeletes",
        "copies",
        "past reads",
        "reproduced positions",
        "expired positions",
    ] {
        assert!(counts.get(name).is_some_and(|count| *count > 0), "no {name}: {counts:?}");
    }
}
