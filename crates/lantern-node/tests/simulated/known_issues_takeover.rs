//! Failures and moves that still stop commits for too long. Each test is expected to fail.

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a restore under steady writes")]
async fn restore_under_steady_writes_fails_no_commit() {
    let (duration, failure_count) = crate::handovers::restore_under_steady_writes().await;
    assert_eq!(failure_count, 0, "known issue: a restore under steady writes, in {duration:?}");
}
