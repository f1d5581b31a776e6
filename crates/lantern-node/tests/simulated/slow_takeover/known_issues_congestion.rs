//! The test of the congested link on more seeds. It is expected to fail.

use super::*;

/// About one seed in 100 fails. Any change of timing alters which, so the test names none of them.
#[test]
#[should_panic(expected = "known issue: ")]
fn congested_link_fails_no_commit_with_any_seed() {
    let mut failures = Vec::new();
    for seed in 1..=300 {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        builder.enable_time().start_paused(true).build().unwrap().block_on(async {
            match crash_owner_of_content(TailContent::UnpackedSegments, seed).await {
                Ok(cluster) => {
                    let (reply, latency) = measure_blind_write(&cluster).await;
                    assert!(latency < Duration::from_secs(10), "seed {seed}: {latency:?}");
                    assert_eq!(reply.status, 200, "seed {seed}: {reply:?}");
                }
                Err(reply) => {
                    assert!([503, 504].contains(&reply.status), "seed {seed}: {reply:?}");
                    failures.push((seed, reply));
                }
            }
        });
        if seed >= 60 && !failures.is_empty() {
            break;
        }
    }
    assert!(failures.len() < 30, "most seeds fail: {failures:?}");
    assert!(failures.is_empty(), "known issue: {failures:?}");
}
