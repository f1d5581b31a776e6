//! A merge's output evicts no object that the same compaction has just built.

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
    // A running node keeps its cache files open.
    (0..HOST_COUNT).for_each(|index| cluster.kill_node(index));
    after.miss_count - before.miss_count
}

/// The eviction depends on random keys, which any added request changes, so the test names no seed.
#[test]
#[expect(clippy::disallowed_methods, reason = "each thread runs separate simulations")]
fn compaction_keeps_its_own_checkpoint_cached() {
    const THREAD_COUNT: usize = 8;
    let check_seed = |seed: usize| {
        let miss_count =
            lantern_virtual_time::run_with_seed(seed as u64, count_compaction_misses(seed as u64));
        assert_eq!(miss_count, 0, "seed {seed} reads from the bucket");
    };
    let threads = Vec::from_iter((1..=THREAD_COUNT).map(|first_seed| {
        std::thread::spawn(move || (first_seed..=200).step_by(THREAD_COUNT).for_each(check_seed))
    }));
    threads.into_iter().for_each(|thread| thread.join().unwrap());
}
