//! Restores, undeletes, copies, past reads and the change feed under random faults.

use std::collections::BTreeMap;

use lantern_simulation::run_history_seed;

/// `LANTERN_HISTORY_SEEDS=100..200` selects other seeds.
#[test]
fn history_matches_the_model_under_random_faults() {
    let range = std::env::var("LANTERN_HISTORY_SEEDS").unwrap_or("0..12".to_owned());
    let (start, end) = range.split_once("..").unwrap();
    let mut counts = BTreeMap::<_, u64>::new();
    for seed in start.parse().unwrap()..end.parse().unwrap() {
        let report = run_history_seed(seed);
        assert!(report.failures.is_empty(), "seed {seed}: {:#?}", report.failures);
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
        println!("{name}: {:?}", counts.get(name));
        assert!(counts.get(name).is_some_and(|count| *count > 0), "no {name}: {counts:?}");
    }
}
