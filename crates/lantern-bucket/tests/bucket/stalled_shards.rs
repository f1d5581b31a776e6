//! Shards of the simulated store that stall and resume.

use std::time::Duration;

use futures::future::join_all;
use lantern_bucket::{
    Backend, Condition, FaultProfile, ListRequest, MemoryBucket, simulated::ShardSet,
};
use tokio::time::{Instant, sleep};

const STALL_DURATION: Duration = Duration::from_secs(8);

fn create_store() -> MemoryBucket {
    MemoryBucket::new(FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD }, 1)
}

#[lantern_virtual_time::test]
async fn requests_to_stalled_shards_hang_without_effect_and_then_complete() {
    let (store, start_time) = (create_store(), Instant::now());
    let shards = ShardSet::from_iter([3, 11]);
    let keys = Vec::from_iter((0..1000).map(|index| format!("key{index}")));
    let is_stalled = |key: &String| ShardSet::from_key(key).intersects(shards);
    let stalled_count = keys.iter().filter(|key| is_stalled(key)).count();
    assert!((70..130).contains(&stalled_count), "{stalled_count}");
    let write_and_read = async |key: &String| {
        store.put(key, "value".into(), Condition::Absent).await.unwrap();
        assert_eq!(start_time.elapsed() > STALL_DURATION, is_stalled(key), "{key}");
        assert!(store.get(key, None).await.unwrap().is_some());
    };
    let list_keys = async {
        store.list_page(&ListRequest::new("")).await.unwrap();
        assert!(start_time.elapsed() > STALL_DURATION);
    };
    let stall_shards = async {
        store.set_stalled_shards(shards);
        sleep(STALL_DURATION).await;
        assert_eq!(store.inspect_keys("").len(), keys.len() - stalled_count);
        store.set_stalled_shards(ShardSet::EMPTY);
    };
    tokio::join!(biased; stall_shards, list_keys, join_all(keys.iter().map(write_and_read)));
}

#[lantern_virtual_time::test]
async fn stall_also_holds_the_requests_in_flight() {
    let (store, start_time) = (create_store(), Instant::now());
    let read_key = async |index: u32| {
        store.head(&index.to_string()).await.unwrap();
        assert!(start_time.elapsed() > STALL_DURATION);
    };
    let stall_shards = async {
        // This is below the least latency, so no request has been answered.
        sleep(Duration::from_millis(15)).await;
        store.set_stalled_shards(ShardSet::ALL);
        sleep(STALL_DURATION).await;
        store.set_stalled_shards(ShardSet::EMPTY);
    };
    tokio::join!(biased; join_all((0..100).map(read_key)), stall_shards);
}
