//! What a cache accepts from a cache home, and what it keeps of the payload that has one.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_cache::{
    BlockRange, Cache, CacheHomes, CacheOptions, ObjectHandle, ReadOptions, append_block,
    apply_checksum_seed,
};
use lantern_runtime::Runtime;
use tempfile::TempDir;
use tokio::sync::oneshot;

const BLOCK_SIZE: u32 = 16 << 10;
const OBJECT_SIZE: u64 = 2 * BLOCK_SIZE as u64;
const FIRST_BLOCK: BlockRange = BlockRange { offset: 0, length: BLOCK_SIZE };

/// Answers every request with the same bytes.
struct FixedReplyHome(Bytes);

impl CacheHomes for FixedReplyHome {
    fn has_remote_home(&self, _: &str) -> bool {
        true
    }

    fn has_remote_index(&self, _: &str) -> bool {
        false
    }

    fn request_blocks(
        &self,
        _: &ObjectHandle,
        _: &[BlockRange],
        _: Priority,
    ) -> oneshot::Receiver<Bytes> {
        let (sender, receiver) = oneshot::channel();
        sender.send(self.0.clone()).unwrap();
        receiver
    }

    fn request_range(&self, object: &ObjectHandle, _: Range<u64>) -> oneshot::Receiver<Bytes> {
        self.request_blocks(object, &[], Priority::Warming)
    }
}

/// Returns the two stored blocks of an object, which are filled with `values`.
fn create_blocks(values: [u8; 2], seed: Option<u64>) -> [Bytes; 2] {
    let mut object = Vec::new();
    values.map(|value| {
        let range = append_block(&mut object, &vec![value; BLOCK_SIZE as usize - 4]);
        seed.inspect(|seed| apply_checksum_seed(&mut object, range, *seed));
        Bytes::copy_from_slice(&object[range.offset as usize..])
    })
}

fn create_handle(key: &str, seed: Option<u64>) -> ObjectHandle {
    ObjectHandle::new(key, OBJECT_SIZE).with_checksum_seed(seed).with_payload_offset(0)
}

/// Opens a cache for 100 objects, on a bucket whose object `key` has blocks filled with 1 and 2.
fn open_cache(seed: Option<u64>, home_reply: Bytes) -> (Cache, TempDir) {
    let (store, runtime) =
        (MemoryBucket::new(FaultProfile::STANDARD, 1), Runtime::new_simulated(1));
    store.overwrite_object("key", Some(create_blocks([1, 2], seed).concat().into()));
    let directory = tempfile::tempdir().unwrap();
    let options = CacheOptions {
        directory: Some(directory.path().into()),
        disk_limit: 100 * OBJECT_SIZE,
        ..CacheOptions::default()
    };
    let cache = Cache::new(store.open_bucket(&runtime), runtime, options);
    cache.set_homes(Arc::new(FixedReplyHome(home_reply)));
    (cache, directory)
}

#[lantern_virtual_time::test]
async fn home_block_counts_only_if_its_checksum_proves_object_and_offset() {
    let [requested_block, next_block] = create_blocks([1, 2], Some(7));
    let [other_object_block, _] = create_blocks([3, 4], Some(8));
    let [unseeded_block, _] = create_blocks([3, 4], None);
    for (seed, home_reply, expected_counts) in [
        (Some(7), requested_block, [1, 0, 0]),
        (Some(7), next_block, [0, 1, 1]),
        (Some(7), other_object_block, [0, 1, 1]),
        (Some(7), unseeded_block.clone(), [0, 1, 1]),
        (None, unseeded_block, [0, 0, 1]),
    ] {
        let (cache, _directory) = open_cache(seed, home_reply);
        let options = ReadOptions { priority: Priority::Query, retain_in_memory: true };
        let payload = cache.read_block(&create_handle("key", seed), FIRST_BLOCK, options).await;
        assert_eq!(payload.unwrap()[0], 1);
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        let metrics = cache.get_metrics();
        let counts = [metrics.home_hit_count, metrics.home_error_count, metrics.miss_count];
        assert_eq!(counts, expected_counts);
        // Only the object that cannot have a home takes local disk space.
        assert_eq!(metrics.disk_bytes > 0, seed.is_none());
    }
}

#[lantern_virtual_time::test]
async fn range_from_a_former_owner_is_verified_when_it_is_read() {
    for (seed, copied_values, copied_seed, expects_bucket_read) in [
        (Some(7), [1, 2], Some(7), false),
        (Some(7), [3, 4], Some(8), true),
        (None, [3, 4], None, true),
    ] {
        let copy = create_blocks(copied_values, copied_seed).concat();
        let (cache, _directory) = open_cache(seed, copy.into());
        let object = ObjectHandle::new("key", OBJECT_SIZE).with_checksum_seed(seed);
        cache.prefetch_range(&object, 0..OBJECT_SIZE, Priority::Warming).await.unwrap();
        let options = ReadOptions { priority: Priority::Query, retain_in_memory: true };
        assert_eq!(cache.read_block(&object, FIRST_BLOCK, options).await.unwrap()[0], 1);
        assert_eq!(cache.get_bucket().get_metrics().requests.get > 0, expects_bucket_read);
    }
}

#[lantern_virtual_time::test]
async fn builder_keeps_only_the_newest_objects_that_have_another_home() {
    let (cache, _directory) = open_cache(None, Bytes::new());
    for index in 0..20 {
        let object = Bytes::from(create_blocks([1, 2], Some(7)).concat());
        cache.insert_object(&create_handle(&index.to_string(), Some(7)), object).await;
    }
    assert_eq!(cache.list_keys(), (15..20).map(|index| index.to_string().into()).collect());
}
