//! The strict version of the test of staggered cold queries. It is expected to fail.

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn excess_cold_queries_are_refused_instead_of_timing_out() {
    let [_, timeout_count] = run_cold_queries(Duration::from_millis(2)).await;
    assert_eq!(timeout_count, 0, "known issue: admitted queries time out");
}
