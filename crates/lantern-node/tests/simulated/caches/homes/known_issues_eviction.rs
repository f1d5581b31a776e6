//! The merge test without a checkpoint and a wait before `Compact`. It is expected to fail.

use super::*;

async fn count_compaction_misses(seed: u64) -> u64 {
    let tenant = LargeTenant::start_with_seed(48, 40_000_000, seed).await;
    let cluster = &tenant.cluster;
    let before = cluster.get_metrics(OWNER).cache;
    let ids = (1..tenant.row_count).step_by(ROWS_PER_RUN);
    let operations: Vec<_> = ids.map(|id| json!({"op": "delete", "id": id.to_string()})).collect();
    let commit = json!({"request_id": "delete", "operations": operations});
    assert_eq!(cluster.send_request(OWNER, TENANT, Commit, &commit).await.unwrap().status, 200);
    assert_eq!(cluster.call_operation(OWNER, TENANT, Compact).await.status, 200);
    let after = cluster.get_metrics(OWNER).cache;
    assert!(after.home_hit_count > before.home_hit_count + 500, "{before:?}, {after:?}");
    after.miss_count - before.miss_count
}

/// The eviction depends on random keys, which any added request changes, so the test names no seed.
#[test]
#[should_panic(expected = "known issue: ")]
fn compaction_keeps_its_own_checkpoint_cached() {
    for seed in 1..=200 {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_all().start_paused(true).build().unwrap();
        let miss_count = runtime.block_on(count_compaction_misses(seed));
        assert_eq!(miss_count, 0, "known issue: seed {seed} reads from the bucket");
    }
}
