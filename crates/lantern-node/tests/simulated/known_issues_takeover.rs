//! Failures and moves that still stop commits for too long. Each test is expected to fail.

use crate::slow_link::{MAX_OUTAGE, create_reading_write};
use crate::tail_bound::create_large_key_table;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn takeover_right_after_a_burst_of_scattered_overwrites_meets_the_bound() {
    let (fixture, upserts) = create_large_key_table().await;
    fixture.commit_operations(upserts).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_reading_write()).await;
    assert!(outage < MAX_OUTAGE, "known issue: the outage was {outage:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a restore under steady writes")]
async fn restore_under_steady_writes_fails_no_commit() {
    let (duration, failure_count) = crate::handovers::restore_under_steady_writes().await;
    assert_eq!(failure_count, 0, "known issue: a restore under steady writes, in {duration:?}");
}
