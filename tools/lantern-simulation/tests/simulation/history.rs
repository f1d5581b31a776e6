//! Restores, undeletes, copies, past reads and the change feed under random faults.

use std::collections::BTreeMap;

use lantern_simulation::run_history_seed;

#[test]
fn history_matches_the_model_under_random_faults() {
    let mut counts = BTreeMap::<_, u64>::new();
    let names = [
        "restores",
        "undeletes",
        "copies",
        "past reads",
        "reproduced positions",
        "expired positions",
    ];
    for seed in 0..40 {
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
        // Every change of timing changes which seeds reach a rare case.
        if seed >= 11 && names.iter().all(|name| counts.get(*name) > Some(&0)) {
            return;
        }
    }
    panic!("the count of one of {names:?} is 0: {counts:?}");
}
