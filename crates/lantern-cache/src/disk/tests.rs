//! A hung disk. The tests hold the locks that a thread holds during a hung system call.

use std::time::Duration;

use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_runtime::Runtime;
use tempfile::TempDir;

use super::*;
use crate::{BlockRange, Cache, CacheOptions, ReadOptions, append_block};

struct Fixture {
    executor: tokio::runtime::Runtime,
    store: MemoryBucket,
    cache: Cache,
    _directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        let (executor, directory) =
            (tokio::runtime::Runtime::new().unwrap(), TempDir::new().unwrap());
        let _guard = executor.enter();
        let (store, runtime) =
            (MemoryBucket::new(FaultProfile::STANDARD, 1), Runtime::from_current());
        let options =
            CacheOptions { directory: Some(directory.path().into()), ..Default::default() };
        let cache = Cache::new(store.open_bucket(&runtime), runtime, options);
        Self { executor, store, cache, _directory: directory }
    }

    fn run_with_timeout<T>(&self, future: impl Future<Output = T>) -> T {
        let future = async { tokio::time::timeout(Duration::from_secs(60), future).await };
        self.executor.block_on(future).expect("the operation waits for the disk")
    }

    fn get_disk(&self) -> &DiskTier {
        self.cache.0.disk.as_ref().unwrap()
    }

    fn insert_object(&self, key: &str) -> (ObjectHandle, BlockRange) {
        let mut content = Vec::new();
        let range = append_block(&mut content, b"payload");
        let (object, content) =
            (ObjectHandle::new(key, content.len() as u64), Bytes::from(content));
        self.store.overwrite_object(key, Some(content.clone()));
        self.run_with_timeout(self.cache.insert_object(&object, content));
        (object, range)
    }

    fn assert_readable(&self, (object, range): &(ObjectHandle, BlockRange)) {
        let options = ReadOptions { priority: Priority::Query, retain_in_memory: false };
        let payload = self.run_with_timeout(self.cache.read_block(object, *range, options));
        assert_eq!(payload.unwrap(), "payload");
    }
}

#[test]
fn hung_write_blocks_no_caller_and_loses_no_removal() {
    let fixture = Fixture::new();
    let (cache, disk) = (&fixture.cache, fixture.get_disk());
    let [cached, ..] = ["cached", "erased", "tenant/erased"].map(|key| fixture.insert_object(key));
    let usage = disk.usage.lock();
    fixture.assert_readable(&fixture.insert_object("overdue"));
    fixture.assert_readable(&fixture.insert_object("skipped"));
    fixture.assert_readable(&cached);
    fixture.run_with_timeout(cache.remove_object("erased"));
    fixture.run_with_timeout(cache.remove_prefix("tenant/"));
    assert_eq!((cache.get_metrics().disk_error_count, cache.get_metrics().miss_count), (2, 0));

    drop(usage);
    let object = ObjectHandle::new("later", 1);
    fixture.run_with_timeout(async {
        while !disk.contains(&object, &(0..1))
            || disk.list_keys().iter().any(|key| key.ends_with("erased"))
        {
            cache.insert_object(&object, Bytes::from("x")).await;
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    });
}

#[test]
fn hung_read_falls_back_to_the_bucket() {
    let fixture = Fixture::new();
    let (object, descriptors) = (fixture.insert_object("cached"), &fixture.get_disk().descriptors);
    descriptors.remove(&0).unwrap();
    let _pending_open = descriptors.get_value_or_guard(&0, None);
    fixture.assert_readable(&object);
    assert_eq!(fixture.cache.get_metrics().miss_count, 1);
}
