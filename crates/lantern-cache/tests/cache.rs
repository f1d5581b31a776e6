//! The cache against the simulated store and a real directory.

use std::{fs, os::unix::fs::MetadataExt, path::PathBuf, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_cache::{
    BlockRange, BlockSlot, Cache, CacheError, CacheOptions, ObjectHandle, ReadOptions,
    ResidentTable, Retention, append_block,
};
use lantern_runtime::Runtime;
use tempfile::TempDir;

const PAYLOAD_SIZE: usize = 10_000;
const TRANSIENT: ReadOptions = ReadOptions { priority: Priority::Query, retain_in_memory: false };
const RETAINED: ReadOptions = ReadOptions { priority: Priority::Query, retain_in_memory: true };

struct Fixture {
    store: MemoryBucket,
    runtime: Runtime,
    directory: TempDir,
}

struct TestObject {
    handle: ObjectHandle,
    content: Bytes,
    ranges: Vec<BlockRange>,
}

impl Fixture {
    fn new() -> Self {
        let profile = FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD };
        let directory = tempfile::tempdir().unwrap();
        Self { store: MemoryBucket::new(profile, 1), runtime: Runtime::new_simulated(1), directory }
    }

    /// Creates a cache with a disk tier unless `disk_limit` is 0.
    fn open_cache(&self, disk_limit: u64) -> Cache {
        let directory = (disk_limit > 0).then(|| self.directory.path().to_owned());
        let options = CacheOptions { memory_limit: 4 << 20, directory, disk_limit };
        Cache::new(self.store.open_bucket(&self.runtime), self.runtime.clone(), options)
    }

    fn store_object(&self, key: &str, block_count: usize) -> TestObject {
        let mut content = Vec::new();
        let mut append = |_| {
            let payload = self.runtime.random_u64().to_le_bytes().repeat(PAYLOAD_SIZE / 8);
            append_block(&mut content, &payload)
        };
        let ranges = (0..block_count).map(&mut append).collect();
        let content = Bytes::from(content);
        self.store.overwrite_object(key, Some(content.clone()));
        TestObject { handle: ObjectHandle::new(key, content.len() as u64), content, ranges }
    }

    fn count_downloads(&self) -> u64 {
        self.store.get_statistics().requests.get
    }

    fn list_files(&self) -> Vec<PathBuf> {
        let entries = fs::read_dir(self.directory.path().join("objects")).unwrap();
        entries.map(|entry| entry.unwrap().path()).collect()
    }
}

impl TestObject {
    async fn assert_blocks(&self, cache: &Cache, indexes: &[usize], options: ReadOptions) {
        let ranges: Vec<_> = indexes.iter().map(|&index| self.ranges[index]).collect();
        let payloads = cache.read_blocks(&self.handle, &ranges, options).await.unwrap();
        assert_eq!(payloads.len(), ranges.len());
        for (range, payload) in ranges.iter().zip(payloads) {
            assert!(payload == self.content[range.offset as usize..][..PAYLOAD_SIZE], "{range:?}");
        }
    }
}

#[lantern_virtual_time::test]
async fn small_object_is_downloaded_once_with_or_without_a_disk() {
    for (disk_limit, block_count) in [(0, 100), (1 << 30, 52)] {
        let (fixture, last_index) = (Fixture::new(), block_count - 1);
        let cache = fixture.open_cache(disk_limit);
        let object = fixture.store_object("a/b", block_count);
        assert!(!cache.is_block_cached(&object.handle, object.ranges[50]));
        join_all(
            [[0], [last_index], [0]]
                .iter()
                .map(|index| object.assert_blocks(&cache, index, RETAINED)),
        )
        .await;
        object.assert_blocks(&cache, &[7, 5, 6, 6, last_index], TRANSIENT).await;
        assert_eq!(fixture.count_downloads(), 1);
        assert!(cache.is_block_cached(&object.handle, object.ranges[50]));
        assert!(cache.get_resident_block(&object.handle, object.ranges[last_index]).is_some());
        assert!(cache.get_resident_block(&object.handle, object.ranges[5]).is_none());
    }
}

#[lantern_virtual_time::test]
async fn nearby_blocks_of_a_large_object_share_a_download() {
    let fixture = Fixture::new();
    let (cache, object) = (fixture.open_cache(1 << 30), fixture.store_object("large", 1000));
    object.assert_blocks(&cache, &[999, 13, 0, 1, 500], TRANSIENT).await;
    object.assert_blocks(&cache, &[10, 999], TRANSIENT).await;
    assert_eq!(fixture.count_downloads(), 3);
    assert!(fixture.store.get_statistics().bytes_out < 250_000);
    cache.prefetch_object(&object.handle, Priority::Query).await.unwrap();
    let download_count = fixture.count_downloads();
    drop(cache);
    object.assert_blocks(&fixture.open_cache(1 << 30), &Vec::from_iter(0..1000), TRANSIENT).await;
    assert_eq!(fixture.count_downloads(), download_count, "a restart keeps complete objects");
}

#[lantern_virtual_time::test]
async fn concurrent_reads_extend_a_download_only_until_it_is_sent() {
    let fixture = Fixture::new();
    let (cache, object) = (fixture.open_cache(1 << 30), fixture.store_object("key", 100));
    let read_block = async |(index, delay_ms)| {
        tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        object.assert_blocks(&cache, &[index], TRANSIENT).await;
    };
    join_all([(50, 0), (40, 0), (60, 0), (45, 5), (65, 5)].map(read_block)).await;
    assert_eq!(fixture.count_downloads(), 2);
    assert!(fixture.store.get_statistics().bytes_out < 300_000);
}

#[lantern_virtual_time::test]
async fn backlog_lasts_while_queries_wait_for_many_bytes() {
    let fixture = Fixture::new();
    let (cache, object) = (fixture.open_cache(0), fixture.store_object("key", 4000));
    for (block_count, expected_backlog) in [(4000, true), (1000, false)] {
        let indexes = Vec::from_iter(0..block_count);
        let read = object.assert_blocks(&cache, &indexes, TRANSIENT);
        let ((), has_backlog) = futures::join!(read, async { cache.has_download_backlog() });
        assert_eq!(has_backlog, expected_backlog);
    }
}

#[lantern_virtual_time::test]
async fn damaged_disk_copy_is_replaced() {
    let damages: [fn(&PathBuf); 3] = [
        |path| fs::write(path, vec![0; 52 * (PAYLOAD_SIZE + 4)]).unwrap(),
        |path| fs::write(path, "truncated").unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for (damage, restarts) in damages.iter().flat_map(|damage| [(damage, false), (damage, true)]) {
        let fixture = Fixture::new();
        let (mut cache, object) = (fixture.open_cache(1 << 30), fixture.store_object("key", 52));
        cache.insert_object(&object.handle, object.content.clone()).await;
        object.assert_blocks(&cache, &[1], TRANSIENT).await;
        assert_eq!(fixture.count_downloads(), 0);
        fixture.list_files().iter().for_each(damage);
        if restarts {
            cache = fixture.open_cache(1 << 30);
        }
        for _ in 0..3 {
            object.assert_blocks(&cache, &[1, 2, 50], TRANSIENT).await;
        }
        assert!(fixture.count_downloads() <= 1);
    }
}

#[lantern_virtual_time::test]
async fn file_with_the_content_of_another_object_is_not_adopted() {
    let fixture = Fixture::new();
    let objects = ["first", "second"].map(|key| fixture.store_object(key, 10));
    let cache = fixture.open_cache(1 << 30);
    for object in &objects {
        cache.insert_object(&object.handle, object.content.clone()).await;
    }
    let paths = fixture.list_files();
    fs::copy(&paths[0], &paths[1]).unwrap();
    let cache = fixture.open_cache(1 << 30);
    for object in &objects {
        object.assert_blocks(&cache, &[0, 9], TRANSIENT).await;
    }
    assert_eq!(fixture.count_downloads(), 1);
}

#[lantern_virtual_time::test]
async fn intact_blocks_of_another_file_or_offset_are_fetched_again() {
    const BLOCK_SIZE: usize = PAYLOAD_SIZE + 4;
    type Damage = fn(&mut [u8], &[u8]);
    let damages: [Damage; 3] = [
        |content, other| content.copy_from_slice(other),
        |content, other| content[..BLOCK_SIZE].copy_from_slice(&other[..BLOCK_SIZE]),
        |content, _| content.copy_within(2 * BLOCK_SIZE..3 * BLOCK_SIZE, 0),
    ];
    for (damage, restarts) in damages.iter().flat_map(|damage| [(damage, false), (damage, true)]) {
        let fixture = Fixture::new();
        let objects = ["first", "second"].map(|key| fixture.store_object(key, 10));
        let mut cache = fixture.open_cache(1 << 30);
        for object in &objects {
            cache.insert_object(&object.handle, object.content.clone()).await;
        }
        let paths = fixture.list_files();
        let mut content = fs::read(&paths[0]).unwrap();
        damage(&mut content, &fs::read(&paths[1]).unwrap());
        fs::write(&paths[0], content).unwrap();
        if restarts {
            cache = fixture.open_cache(1 << 30);
        }
        for object in &objects {
            object.assert_blocks(&cache, &[0, 9], TRANSIENT).await;
        }
        assert_eq!(fixture.count_downloads(), 1);
    }
}

#[lantern_virtual_time::test]
async fn damaged_bucket_object_is_reported() {
    let fixture = Fixture::new();
    let TestObject { handle, content, ranges } = fixture.store_object("key", 10);
    let read = async |range| fixture.open_cache(0).read_block(&handle, range, RETAINED).await;
    for range in [BlockRange { offset: u64::MAX, length: 8 }, BlockRange { offset: 0, length: 3 }] {
        assert!(matches!(read(range).await, Err(CacheError::Corrupt { .. })));
    }
    let mut flipped_content = content.to_vec();
    flipped_content[5] ^= 1;
    for damaged_content in [flipped_content.into(), content.slice(..50_000), Bytes::new()] {
        fixture.store.overwrite_object("key", Some(damaged_content));
        assert!(matches!(read(ranges[0]).await, Err(CacheError::Corrupt { .. })));
    }
    fixture.store.overwrite_object("key", None);
    assert!(matches!(read(ranges[0]).await, Err(CacheError::NotFound { .. })));
}

#[lantern_virtual_time::test]
async fn random_reads_are_correct_within_the_limits_and_survive_cancellation() {
    let fixture = Fixture::new();
    fixture.store.set_profile(FaultProfile::HOSTILE);
    let cache = fixture.open_cache(3 << 20);
    let block_counts = [1, 30, 100, 200, 400, 900, 1000];
    let objects = block_counts.map(|count| fixture.store_object(&format!("runs/{count}"), count));
    let draw = |bound: usize| fixture.runtime.random_u64() as usize % bound;
    let run_reader = async |_| {
        for _ in 0..100 {
            let object = &objects[draw(objects.len())];
            let indexes: Vec<_> = (0..draw(9)).map(|_| draw(object.ranges.len())).collect();
            let read = object.assert_blocks(&cache, &indexes, [TRANSIENT, RETAINED][draw(2)]);
            let _ = tokio::time::timeout(Duration::from_millis(draw(600) as u64), read).await;
            let metrics = cache.get_metrics();
            assert!(
                metrics.disk_bytes <= 3 << 20 && metrics.memory_bytes <= 4 << 20,
                "{metrics:?}"
            );
        }
    };
    join_all((0..4).map(run_reader)).await;
    let metrics = cache.get_metrics();
    assert!(metrics.disk_hit_count > 50 && metrics.disk_error_count == 0, "{metrics:?}");
    tokio::time::sleep(Duration::from_secs(60)).await;
    cache.remove_prefix("runs/").await;
    assert_eq!((cache.get_metrics().disk_bytes, cache.get_metrics().memory_bytes), (0, 0));
    assert_eq!(fixture.list_files().len(), 0);
}

#[lantern_virtual_time::test]
async fn unusable_directory_leaves_a_working_cache() {
    let fixture = Fixture::new();
    fs::write(fixture.directory.path().join("objects"), "not a directory").unwrap();
    let (cache, object) = (fixture.open_cache(1 << 30), fixture.store_object("key", 10));
    object.assert_blocks(&cache, &[0], TRANSIENT).await;
    object.assert_blocks(&cache, &[9], TRANSIENT).await;
    assert_eq!(fixture.count_downloads(), 1);
}

#[lantern_virtual_time::test]
async fn retained_object_is_evicted_only_if_no_other_is_left() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(250_000);
    let objects = ["retained", "read", "new"].map(|key| fixture.store_object(key, 10));
    let handles = objects.each_ref().map(|object| &object.handle);
    let list_cached =
        || handles.map(|handle| cache.count_missing_bytes(handle, 0..handle.get_size()) == 0);
    let prefixes = handles.map(|handle| (handle, handle.get_size()));
    cache.retain_ranges([], prefixes.into_iter().take(1));
    for object in &objects {
        cache.insert_object(&object.handle, object.content.clone()).await;
        object
            .assert_blocks(
                &cache,
                &Vec::from_iter((object.handle.get_key() == "read").then_some(0)),
                TRANSIENT,
            )
            .await;
    }
    assert_eq!(list_cached(), [true, false, true]);
    cache.retain_ranges([], prefixes.into_iter());
    cache.insert_object(handles[1], objects[1].content.clone()).await;
    assert_eq!(list_cached(), [false, true, true]);
}

#[lantern_virtual_time::test]
async fn queued_misses_need_no_get_once_warming_has_stored_their_ranges() {
    let fixture = Fixture::new();
    let (cache, object) = (fixture.open_cache(100 << 20), fixture.store_object("run", 1600));
    cache.get_bucket().stall_reads(&[lantern_scheduler::Class::Query]);
    // The last block crosses from one piece of warming into the next.
    let indexes = [0, 1500, object.ranges.partition_point(|range| range.offset < 4 << 20) - 1];
    let warm_object = async {
        tokio::time::sleep(Duration::from_secs(1)).await;
        cache.prefetch_object(&object.handle, Priority::Warming).await.unwrap();
    };
    let reads = object.assert_blocks(&cache, &indexes, TRANSIENT);
    let reads = tokio::time::timeout(Duration::from_secs(5), reads);
    tokio::join!(reads, warm_object).0.unwrap();
    assert_eq!(fixture.count_downloads(), 4);
}

#[lantern_virtual_time::test]
async fn preferred_object_is_evicted_after_others_and_before_a_retained_one() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(350_000);
    let objects =
        ["retained", "preferred", "other", "new"].map(|key| fixture.store_object(key, 10));
    let handles = objects.each_ref().map(|object| &object.handle);
    let list_cached =
        || handles.map(|handle| cache.count_missing_bytes(handle, 0..handle.get_size()) == 0);
    let [retained, preferred, other, new] = handles.map(|handle| (handle, handle.get_size()));
    cache.retain_ranges([], [retained].into_iter());
    cache.prefer_prefixes([preferred].into_iter());
    for object in &objects {
        cache.insert_object(&object.handle, object.content.clone()).await;
    }
    assert_eq!(list_cached(), [true, true, false, true]);
    cache.retain_ranges([], [retained, other, new].into_iter());
    cache.insert_object(handles[2], objects[2].content.clone()).await;
    assert_eq!(list_cached(), [true, false, true, true]);
}

#[lantern_virtual_time::test]
async fn retained_objects_yield_neither_to_another_object_nor_to_their_own_cached_pages() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(2_200_000);
    let [first, second, other] = ["a", "b", "c"].map(|key| fixture.store_object(key, 100));
    let size = first.handle.get_size();
    cache.retain_ranges([], [&first, &second].map(|object| (&object.handle, size)).into_iter());
    cache.insert_object(&first.handle, first.content.clone()).await;
    cache.prefetch_range(&second.handle, 0..size / 2, Priority::Warming).await.unwrap();
    for object in [&second, &other] {
        cache.insert_object(&object.handle, object.content.clone()).await;
    }
    let missing_bytes =
        [&first, &second, &other].map(|object| cache.count_missing_bytes(&object.handle, 0..size));
    assert_eq!(missing_bytes, [0, 0, size]);
}

#[lantern_virtual_time::test]
async fn capacity_excludes_a_disk_that_is_disabled_or_accepts_no_writes() {
    let fixture = Fixture::new();
    let (cache, path) = (fixture.open_cache(1 << 30), fixture.directory.path().join("objects"));
    let insert_object = async |index: usize| {
        let object = fixture.store_object(&format!("runs/{index}"), 1);
        cache.insert_object(&object.handle, object.content).await;
    };
    assert_eq!(cache.get_capacity(), 1 << 30);

    fs::remove_dir(&path).unwrap();
    fs::write(&path, "not a directory").unwrap();
    assert_eq!(fixture.open_cache(1 << 30).get_capacity(), 4 << 20);
    join_all((0..8).map(insert_object)).await;
    assert_eq!(cache.get_capacity(), 4 << 20);

    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    insert_object(8).await;
    assert_eq!(cache.get_capacity(), 1 << 30);
}

#[lantern_virtual_time::test]
async fn payload_is_evicted_while_the_retained_index_of_its_object_stays() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(1_500_000);
    let [run, other] = ["run", "other"].map(|key| fixture.store_object(key, 100));
    cache.retain_ranges([], [(&run.handle, run.ranges[20].offset)].into_iter());
    for object in [&run, &other] {
        cache.insert_object(&object.handle, object.content.clone()).await;
    }
    run.assert_blocks(&cache, &[0, 19], TRANSIENT).await;
    other.assert_blocks(&cache, &[0, 99], TRANSIENT).await;
    assert_eq!(fixture.count_downloads(), 0);
    let block_counts =
        fixture.list_files().into_iter().map(|path| fs::metadata(path).unwrap().blocks());
    assert!(512 * block_counts.sum::<u64>() <= 1_500_000);
    run.assert_blocks(&cache, &[50], TRANSIENT).await;
    assert_eq!((fixture.count_downloads(), cache.get_metrics().disk_error_count), (1, 0));
}

#[lantern_virtual_time::test]
async fn index_without_its_payload_is_reused_after_a_restart() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(1_900_000);
    let [prefetched, truncated, other] = ["a", "b", "c"].map(|key| fixture.store_object(key, 100));
    let index_end = prefetched.ranges[20].offset;
    cache.retain_ranges(
        [],
        [&prefetched, &truncated].map(|run| (&run.handle, index_end)).into_iter(),
    );
    cache.prefetch_range(&prefetched.handle, 0..index_end, Priority::Warming).await.unwrap();
    prefetched.assert_blocks(&cache, &[70], TRANSIENT).await;
    for object in [&truncated, &other] {
        cache.insert_object(&object.handle, object.content.clone()).await;
    }

    let (cache, download_count) = (fixture.open_cache(1_900_000), fixture.count_downloads());
    for (index, expected_count) in [(0, 0), (19, 0), (50, 2)] {
        prefetched.assert_blocks(&cache, &[index], TRANSIENT).await;
        truncated.assert_blocks(&cache, &[index], TRANSIENT).await;
        assert_eq!(fixture.count_downloads() - download_count, expected_count);
    }
    assert_eq!(cache.get_metrics().disk_error_count, 0);
}

#[lantern_virtual_time::test]
async fn small_index_is_downloaded_in_one_request_without_its_payload() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(10 << 20);
    let mut run = fixture.store_object("run", 200);
    run.handle = run.handle.with_small_index(run.ranges[80].offset);
    for index in [79, 0, 40] {
        run.assert_blocks(&cache, &[index], TRANSIENT).await;
    }
    assert_eq!(fixture.count_downloads(), 1);
    assert!(!cache.is_block_cached(&run.handle, run.ranges[90]));
}

#[lantern_virtual_time::test]
async fn payload_from_the_page_cache_enters_memory_on_its_second_read() {
    let fixture = Fixture::new();
    let (cache, mut object) = (fixture.open_cache(1 << 30), fixture.store_object("run", 4));
    object.handle = object.handle.with_payload_offset(object.ranges[2].offset);
    cache.prefetch_object(&object.handle, Priority::Query).await.unwrap();
    let is_resident =
        |index| cache.get_resident_block(&object.handle, object.ranges[index]).is_some();
    object.assert_blocks(&cache, &[1, 2], RETAINED).await;
    assert_eq!([1, 2].map(is_resident), [true, false]);
    object.assert_blocks(&cache, &[2, 3], RETAINED).await;
    assert_eq!([2, 3].map(is_resident), [true, false]);
}

#[lantern_virtual_time::test]
async fn payload_from_the_page_cache_leaves_the_memory_to_full_tables() {
    let fixture = Fixture::new();
    let (cache, mut object) = (fixture.open_cache(1 << 30), fixture.store_object("run", 2));
    object.handle = object.handle.with_payload_offset(object.ranges[1].offset);
    cache.prefetch_object(&object.handle, Priority::Query).await.unwrap();
    let table = ResidentTable::new(5000, Retention::Short);
    (0..5000).for_each(|index| table.insert(&cache, index, (), 1000));
    let percent = 100 * cache.get_metrics().memory_bytes / cache.get_memory_limit();
    assert_eq!(percent, 83);
    let read_twice = async || {
        object.assert_blocks(&cache, &[0, 1], RETAINED).await;
        object.assert_blocks(&cache, &[0, 1], RETAINED).await;
        [0, 1].map(|index| cache.get_resident_block(&object.handle, object.ranges[index]).is_some())
    };
    assert_eq!(read_twice().await, [true, false]);
    drop(table);
    assert_eq!(read_twice().await, [true, true]);
}

#[lantern_virtual_time::test]
async fn batch_keeps_its_order_across_objects_and_tiers() {
    let fixture = Fixture::new();
    let cache = fixture.open_cache(1 << 30);
    let objects = ["memory", "disk", "bucket"].map(|key| fixture.store_object(key, 100));
    objects[0].assert_blocks(&cache, &Vec::from_iter((0..100).step_by(2)), RETAINED).await;
    cache.prefetch_object(&objects[1].handle, Priority::Query).await.unwrap();
    let select_block = |_| {
        let object = &objects[fixture.runtime.random_u64() as usize % objects.len()];
        (object, object.ranges[fixture.runtime.random_u64() as usize % 100])
    };
    let blocks = Vec::from_iter((0..200).map(select_block));
    let mut slots =
        Vec::from_iter(blocks.iter().map(|(object, range)| BlockSlot::new(&object.handle, *range)));
    cache.find_resident_blocks(&mut slots);
    assert!((1..100).contains(&slots.iter().filter(|slot| slot.payload.is_some()).count()));
    cache.load_blocks(&mut slots, TRANSIENT).await.unwrap();
    for ((object, range), slot) in blocks.into_iter().zip(slots) {
        let expected = &object.content[range.offset as usize..][..PAYLOAD_SIZE];
        assert!(slot.payload.as_deref() == Some(expected), "{range:?}");
    }
}

/// Not even root can remove a directory as a file, so it stands for a file on a read-only disk.
#[lantern_virtual_time::test]
async fn disk_that_fails_at_the_start_is_reported_and_used_after_its_repair() {
    for is_listable in [true, false] {
        let fixture = Fixture::new();
        let directory = fixture.directory.path().join("objects");
        let erased_path = directory.join("runs%2Ferased%2F1.0.object");
        match is_listable {
            true => fs::create_dir_all(&erased_path).unwrap(),
            false => fs::write(&directory, "not a directory").unwrap(),
        }
        let cache = fixture.open_cache(1 << 30);
        assert_eq!(cache.get_metrics().disk_error_count, 1);

        match is_listable {
            true => fs::remove_dir(&erased_path).unwrap(),
            false => fs::remove_file(&directory).and_then(|()| fs::create_dir(&directory)).unwrap(),
        }
        fs::write(&erased_path, "erased").unwrap();
        let object = fixture.store_object("runs/lab/1", 1);
        cache.insert_object(&object.handle, object.content).await;
        assert_eq!((fixture.list_files().len(), erased_path.exists()), (1, false));
        assert_eq!(cache.get_capacity(), 1 << 30);
    }
}

#[lantern_virtual_time::test]
async fn failed_removal_stays_listed_and_is_repeated() {
    let fixture = Fixture::new();
    let (cache, object) = (fixture.open_cache(1 << 30), fixture.store_object("runs/erased/1", 1));
    cache.insert_object(&object.handle, object.content).await;
    let path = fixture.list_files().remove(0);
    fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    cache.remove_prefix("runs/erased/").await;
    assert_eq!(Vec::from_iter(cache.list_keys()), ["runs/erased/1".into()]);

    fs::remove_dir(&path).and_then(|()| fs::write(&path, "erased")).unwrap();
    cache.remove_objects(cache.list_keys()).await;
    assert_eq!((cache.list_keys().len(), fixture.list_files().len()), (0, 0));
}

#[lantern_virtual_time::test]
async fn writers_download_an_index_in_large_pieces_only_while_reads_are_scarce() {
    const INDEX_BLOCK_COUNT: usize = 400;
    let fixture = Fixture::new();
    let cache = fixture.open_cache(1 << 30);
    let count_downloaded_bytes = async |key: &str, priority, indexes: Vec<usize>| {
        let mut object = fixture.store_object(key, 2 * INDEX_BLOCK_COUNT);
        object.handle = object.handle.with_payload_offset(object.ranges[INDEX_BLOCK_COUNT].offset);
        let previous = fixture.store.get_statistics();
        for index in indexes {
            object.assert_blocks(&cache, &[index], ReadOptions { priority, ..TRANSIENT }).await;
        }
        let statistics = fixture.store.get_statistics();
        (statistics.requests.get - previous.requests.get, statistics.bytes_out - previous.bytes_out)
    };
    let scattered_indexes = || Vec::from_iter((0..INDEX_BLOCK_COUNT).step_by(10));
    assert_eq!(count_downloaded_bytes("a", Priority::Blob, scattered_indexes()).await.0, 40);

    let profile = FaultProfile { throttle_probability: 0.0, ..FaultProfile::STANDARD };
    fixture.store.set_profile(FaultProfile { max_reads_per_second: 20.0, ..profile });
    join_all((0..60).map(|_| cache.get_bucket().get_range("a", 0..1, Priority::Query))).await;
    fixture.store.set_profile(profile);
    for (key, priority) in [("b", Priority::Blob), ("c", Priority::Checkpoint)] {
        let (request_count, byte_count) =
            count_downloaded_bytes(key, priority, scattered_indexes()).await;
        assert!(request_count <= 8 && byte_count < 5_000_000, "{request_count}, {byte_count}");
    }
    // Neither a query nor a commit's read of a row is followed by reads of its neighbours.
    assert!(count_downloaded_bytes("d", Priority::Query, vec![5]).await.1 <= 32 << 10);
    assert!(
        count_downloaded_bytes("e", Priority::Blob, vec![INDEX_BLOCK_COUNT + 5]).await.1
            <= 32 << 10
    );
}

#[lantern_virtual_time::test]
async fn ends_of_an_index_that_a_checkpoint_has_read_survive_evictions() {
    const CHECKPOINT: ReadOptions = ReadOptions { priority: Priority::Checkpoint, ..TRANSIENT };
    let fixture = Fixture::new();
    let (cache, mut run) = (fixture.open_cache(3 << 20), fixture.store_object("run", 200));
    run.handle = run.handle.with_payload_offset(run.ranges[100].offset);
    cache.prefetch_object(&run.handle, Priority::Warming).await.unwrap();
    run.assert_blocks(&cache, &[3, 90, 150], CHECKPOINT).await;
    run.assert_blocks(&cache, &[40], TRANSIENT).await;
    let writer_ranges = cache.collect_writer_ranges([&run.handle].into_iter()).into_iter();
    let writer_ranges = writer_ranges.map(|(object, ranges)| (object.get_id(), ranges));
    cache.retain_ranges(writer_ranges, std::iter::empty());
    for key in ["first", "second", "third"] {
        let object = fixture.store_object(key, 200);
        cache.prefetch_object(&object.handle, Priority::Warming).await.unwrap();
    }
    let download_count = fixture.count_downloads();
    run.assert_blocks(&cache, &[0, 1, 2, 3, 90, 95, 99], TRANSIENT).await;
    assert_eq!(fixture.count_downloads(), download_count);
    for index in [10, 40, 80, 150] {
        assert!(!cache.is_block_cached(&run.handle, run.ranges[index]), "block {index}");
    }
    let count_file_bytes = |path| fs::metadata(path).unwrap().blocks() * 512;
    let file_bytes: u64 = fixture.list_files().into_iter().map(count_file_bytes).sum();
    assert!(file_bytes <= 3 << 20, "{file_bytes}");
    assert_eq!(cache.get_metrics().disk_error_count, 0);
}
