//! Failures and moves that still stop commits for too long. Each test is expected to fail.

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: a restore under steady writes")]
async fn restore_under_steady_writes_fails_no_commit() {
    // A few seeds pass, so one seed could pass by chance after an unrelated change.
    for seed in (crate::harness::read_seed()..).take(4) {
        let (duration, count) = crate::handovers::restore_under_steady_writes(seed).await;
        assert_eq!(count, 0, "known issue: a restore under steady writes, in {duration:?}");
    }
}
