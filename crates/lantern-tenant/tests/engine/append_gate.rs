//! Transactions with filters take turns at the append gate, and must not starve other commits.

use std::time::Duration;

use futures::future::join_all;
use lantern_api::{ErrorCode, Outcome};
use serde_json::json;
use tokio::time::{Instant, sleep};

use crate::support::{Owner, get_api_error, upsert};

/// All times are virtual: each poll of a task takes 1 ms.
#[lantern_virtual_time::test]
async fn excess_filter_commits_are_refused_and_do_not_delay_upserts() {
    let owner = Owner::create().await;
    owner.write_rows(11, 1).await;
    owner.process.set_poll_time(Duration::from_millis(1));
    let send_commit = async |index: u64| {
        sleep(Duration::from_millis(5 * index)).await;
        let is_upsert = index.is_multiple_of(20);
        let operation = match is_upsert {
            true => upsert("other", json!({})),
            false => json!({"op": "patch_where", "filter": {"revision": 1}, "set": {"n": index}}),
        };
        let start_time = Instant::now();
        (is_upsert, owner.send(json!({"operations": [operation]})).await, start_time.elapsed())
    };
    let (mut latencies, mut refusal_count) = ([Vec::new(), Vec::new()], 0);
    // The first half includes the burst that any queue admits.
    for (is_upsert, result, latency) in join_all((0..3000).map(send_commit)).await.split_off(1500) {
        if result.is_ok() {
            latencies[usize::from(is_upsert)].push(latency);
            continue;
        }
        let error = get_api_error(result);
        assert_eq!((is_upsert, error.code), (false, ErrorCode::Overloaded));
        assert_eq!(error.outcome, Outcome::Refused);
        refusal_count += 1;
    }
    let patch_count = latencies[0].len();
    let [patch_ms, upsert_ms] = latencies.map(|times| times.iter().max().unwrap().as_millis());
    println!(
        "{patch_count} patches in {patch_ms} ms, {refusal_count} refused; upserts {upsert_ms} ms"
    );
    assert!(patch_count > 200 && refusal_count > 0 && patch_ms < 1500 && upsert_ms < 500);
}
