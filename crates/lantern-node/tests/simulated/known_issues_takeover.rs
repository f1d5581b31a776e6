//! Failures and moves that still stop commits for too long. Each test is expected to fail.

use lantern_api::TenantOperation::*;
use serde_json::json;

use crate::slow_link::{MAX_OUTAGE, SlowLinkCluster, create_blind_write, create_reading_write};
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
#[should_panic(expected = "known issue: ")]
async fn takeover_near_the_storage_quota_reads_no_patched_rows() {
    let fixture = SlowLinkCluster::start(1, 0).await;
    let create_upsert = |index: usize| {
        let fields = json!({"note": fixture.create_random_text(3000), "readers": "a".repeat(200), "group": 1});
        json!({"op": "upsert", "id": index.to_string(), "fields": fields})
    };
    fixture.commit_operations((0..5000).map(create_upsert)).await;
    fixture.call_each_tenant(Compact, json!({})).await;
    let usage = fixture.call_each_tenant(GetUsage, json!({})).await;
    let quotas = json!({"logical_bytes": usage["logical_bytes"].as_u64().unwrap() * 100 / 97});
    fixture.call_each_tenant(PutSettings, json!({"quotas": quotas})).await;
    let set = json!({"readers": "b".repeat(200)});
    let patch = json!({"op": "patch_where", "filter": {"group": 1}, "set": set, "max_rows": 5000});
    fixture.commit_operations([patch]).await;
    fixture.call_each_tenant(Checkpoint, json!({})).await;
    fixture.limit_links(3).await;
    fixture.cluster.kill_node(0);
    let outage = fixture.measure_outage(create_blind_write()).await;
    assert!(outage < MAX_OUTAGE, "known issue: the outage was {outage:?}");
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a restore under steady writes")]
async fn restore_under_steady_writes_fails_no_commit() {
    let (duration, failure_count) = crate::handovers::restore_under_steady_writes().await;
    assert_eq!(failure_count, 0, "known issue: a restore under steady writes, in {duration:?}");
}
