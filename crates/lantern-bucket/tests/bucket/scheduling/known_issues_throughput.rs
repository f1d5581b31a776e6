//! Throughput that the scheduler does not reach. Each test is expected to fail.

use super::*;

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: ")]
async fn merges_keep_up_with_a_log_of_80_megabytes_a_second() {
    let rate = measure_merge_reads(80e6).await;
    assert!(rate >= 180e6, "known issue: merges read {rate} bytes a second");
}
