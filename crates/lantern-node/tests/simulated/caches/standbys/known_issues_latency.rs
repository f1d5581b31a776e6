//! The gain in latency from standbys. The test is expected to fail.

use super::*;

/// Returns the time from a crash of the owner until every tenant has answered a search.
async fn measure_first_searches(has_standbys: bool, crash_delay_seconds: u64) -> Duration {
    let fixture = Fixture::start(4, 12, false).await;
    let cluster = &fixture.cluster;
    // The age of the tail changes the latency too, so it is the same with and without standbys.
    let crash_timer = tokio::time::sleep(Duration::from_secs(crash_delay_seconds));
    if has_standbys {
        fixture.wait_for_standbys().await;
    }
    crash_timer.await;
    let profile = FaultProfile { max_reads_per_second: 40.0, ..FaultProfile::STANDARD };
    cluster.store.set_profile(profile);
    cluster.kill_node(0);
    let start_time = cluster.runtime.now();
    fixture.search_tenants().await;
    cluster.runtime.now() - start_time
}

#[lantern_virtual_time::test]
#[should_panic(expected = "known issue: ")]
async fn standbys_shorten_the_first_searches_after_a_takeover() {
    for crash_delay_seconds in [9, 11, 13] {
        let warm_latency = measure_first_searches(true, crash_delay_seconds).await;
        let cold_latency = measure_first_searches(false, crash_delay_seconds).await;
        assert!(warm_latency < cold_latency * 5 / 4, "{warm_latency:?} against {cold_latency:?}");
        assert!(
            warm_latency + Duration::from_millis(500) < cold_latency,
            "known issue: {warm_latency:?} with standbys, {cold_latency:?} without"
        );
    }
}
