//! The test of the congested link on more seeds.

use super::*;

/// The commits have 80 kB/s, without the headers of their requests.
#[test]
fn congested_link_fails_no_commit_with_any_seed() {
    let mut failures = Vec::new();
    let cases = [(1..=300, 100e3), (301..=330, 90e3)]
        .into_iter()
        .flat_map(|(seeds, rate)| seeds.map(move |seed| (seed, rate)));
    for (seed, link_bytes_per_second) in cases {
        let content = TailContent::UnpackedSegments { link_bytes_per_second };
        lantern_virtual_time::run_with_seed(seed, async {
            match crash_owner_of_content(content, seed).await {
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
    }
    assert!(failures.is_empty(), "{failures:?}");
}
