//! The test of the congested link on more seeds. It is expected to fail.

use super::*;

/// About one seed in 20 fails. Any change of timing alters which, so the test names none of them.
#[test]
#[should_panic(expected = "known issue: ")]
fn congested_link_fails_no_commit_with_any_seed() {
    for seed in 1..=300 {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            let result = crash_owner_of_content(TailContent::UnpackedSegments, seed).await;
            let cluster =
                result.unwrap_or_else(|reply| panic!("known issue: seed {seed}: {reply:?}"));
            let (reply, latency) = measure_blind_write(&cluster).await;
            assert!(latency < Duration::from_secs(10), "known issue: seed {seed}: {latency:?}");
            assert_eq!(reply.status, 200, "seed {seed}: {reply:?}");
        });
    }
}
