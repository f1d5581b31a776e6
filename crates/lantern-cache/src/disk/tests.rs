//! A full or hung disk. The tests hold the locks that a thread holds during a hung system call.

use std::time::Duration;

use lantern_bucket::{FaultProfile, MemoryBucket, Priority};
use lantern_runtime::Runtime;
use tempfile::TempDir;

use super::*;
use crate::{BlockRange, Cache, CacheOptions, ReadOptions, append_block, verify_block};

struct Fixture {
    executor: tokio::runtime::Runtime,
    store: MemoryBucket,
    cache: Cache,
    _directory: TempDir,
}

impl Fixture {
    fn new() -> Self {
        Self::with_disk_limit(CacheOptions::default().disk_limit)
    }

    fn with_disk_limit(disk_limit: u64) -> Self {
        let (executor, directory) =
            (tokio::runtime::Runtime::new().unwrap(), TempDir::new().unwrap());
        let _guard = executor.enter();
        let (store, runtime) =
            (MemoryBucket::new(FaultProfile::STANDARD, 1), Runtime::from_current());
        let options = CacheOptions {
            directory: Some(directory.path().into()),
            disk_limit,
            ..Default::default()
        };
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

#[test]
fn home_answers_each_request_of_a_batch_separately() {
    let fixture = Fixture::new();
    let [(cached, range), (closed, _), (corrupt, _)] =
        ["cached", "closed", "corrupt"].map(|key| fixture.insert_object(key));
    // Without its descriptor, the first read of a file fails with `WouldBlock`.
    let descriptors = &fixture.get_disk().descriptors;
    descriptors.remove(&1).unwrap();
    descriptors.get(&2).unwrap().write_all_at(&vec![0; range.length as usize], 0).unwrap();
    let requests = vec![
        (corrupt, vec![range]),
        (closed, vec![range]),
        (ObjectHandle::new("absent", cached.size), vec![range]),
        (cached.clone(), vec![BlockRange { offset: 1, ..range }]),
        (cached, vec![range]),
    ];
    let (sender, cpu_times) = std::sync::mpsc::channel();
    let read = fixture.cache.read_stored_batch(requests, move |time| sender.send(time).unwrap());
    let results = fixture.run_with_timeout(read).into_iter();
    let payloads = Vec::from_iter(results.map(|chunks| verify_block(chunks?.concat().into())));
    let payload = Some(Bytes::from("payload"));
    assert_eq!(payloads, [None, payload.clone(), None, None, payload]);
    let metrics = fixture.cache.get_metrics();
    assert_eq!((metrics.served_block_count, metrics.disk_error_count), (2, 1));
    assert_eq!(cpu_times.iter().count(), 1);
}

#[test]
fn home_with_a_hung_read_answers_with_misses() {
    let fixture = Fixture::new();
    let (object, range) = fixture.insert_object("cached");
    let descriptors = &fixture.get_disk().descriptors;
    descriptors.remove(&0).unwrap();
    let _pending_open = descriptors.get_value_or_guard(&0, None);
    let read = fixture.cache.read_stored_batch(vec![(object, vec![range]); 2], drop);
    assert_eq!(fixture.run_with_timeout(read), [None, None]);
}

#[test]
fn small_file_system_lowers_the_limit_and_causes_evictions() {
    const FILE_SYSTEM_BYTES: u64 = 1 << 20;
    let read_free_bytes: FreeBytesReader = |directory| {
        let sizes =
            fs::read_dir(directory).ok()?.map(|entry| entry.unwrap().metadata().unwrap().len());
        Some(FILE_SYSTEM_BYTES.checked_sub(sizes.sum()).expect("the file system is full"))
    };
    let directory = TempDir::new().unwrap();
    let disk = DiskTier::new(directory.path().into(), 1 << 30, read_free_bytes);
    for index in 0..40 {
        let object = ObjectHandle::new(format!("object{index}"), 4 * PAGE_SIZE);
        let chunks = [Bytes::from(vec![1; object.size as usize])];
        disk.write(&object, 0, &chunks, WriteSource::Download, Duration::ZERO).unwrap();
        assert!(disk.contains(&object, &(0..object.size)));
        assert!((FILE_SYSTEM_BYTES / 10 * 9..FILE_SYSTEM_BYTES).contains(&disk.get_limit()));
    }
}

#[test]
fn capacity_does_not_exceed_the_file_system() {
    let fixture = Fixture::with_disk_limit(u64::MAX);
    let statistics = rustix::fs::statvfs(&fixture.get_disk().directory).unwrap();
    assert!(fixture.cache.get_capacity() <= statistics.f_blocks * statistics.f_frsize);
}

#[test]
fn disk_that_accepts_no_writes_causes_no_repeated_downloads() {
    let fixture = Fixture::new();
    let directory = &fixture.get_disk().directory;
    fs::remove_dir(directory).unwrap();
    fs::write(directory, "not a directory").unwrap();
    let objects = Vec::from_iter((0..8).map(|index| fixture.insert_object(&index.to_string()).0));
    for object in objects.iter().chain([&ObjectHandle::new("too large for memory", 1 << 30)]) {
        assert_eq!(fixture.cache.count_missing_bytes(object, 0..object.size), 0);
    }
    assert_eq!(fixture.cache.count_missing_bytes(&ObjectHandle::new("small", 9), 0..9), 9);
}

#[test]
fn small_and_partial_files_take_no_more_blocks_than_the_limit() {
    use std::os::unix::fs::MetadataExt;
    const LIMIT: u64 = 4 << 20;
    for object_size in [3000, 64 * PAGE_SIZE] {
        let directory = TempDir::new().unwrap();
        let disk = DiskTier::new(directory.path().into(), LIMIT, |_| None);
        let chunks = [Bytes::from(vec![1; object_size.min(PAGE_SIZE) as usize])];
        for index in 0..1500 {
            let object =
                ObjectHandle::new(format!("runs/tenant{index}/1-{index:016x}"), object_size);
            disk.write(&object, 0, &chunks, WriteSource::Download, Duration::ZERO).unwrap();
        }
        let files = fs::read_dir(directory.path()).unwrap().map(|entry| entry.unwrap().path());
        let paths = files.chain([directory.path().to_owned()]);
        let used_bytes: u64 = paths.map(|path| fs::metadata(path).unwrap().blocks() * 512).sum();
        assert!(
            (LIMIT / 10 * 9..=LIMIT + 2 * ALLOCATION_UNIT).contains(&used_bytes),
            "{used_bytes}"
        );
    }
}

#[test]
fn reads_return_the_written_bytes_while_descriptors_are_evicted() {
    let fixture = Fixture::new();
    let content =
        Bytes::from_iter((0..2 * MIN_PREALLOCATED_BYTES).map(|index| (index % 251) as u8));
    let object = ObjectHandle::new("large", content.len() as u64);
    fixture.run_with_timeout(fixture.cache.insert_object(&object, content.clone()));
    let disk = fixture.get_disk();
    for index in 0..3 * usize::from(DESCRIPTOR_LOOKUP_INTERVAL) {
        let range = index * 10_007..index * 11_003 + 1;
        let read = |may_block| disk.read(&object, range.start as u64..range.end as u64, may_block);
        if index % 40 == 39 {
            disk.descriptors.remove(&0).unwrap();
        }
        let bytes = read(false).or_else(|_would_block| read(true)).unwrap();
        assert!(bytes == Some(content.slice(range)), "read {index}");
    }
    disk.open_descriptor(&disk.files.read()[&object.id].file).unwrap().set_len(10).unwrap();
    assert!(disk.read(&object, 0..11, false).is_err() && disk.read(&object, 0..11, true).is_err());
}

/// Like overlayfs and FUSE, procfs does not implement `RWF_NOWAIT`.
#[cfg(target_os = "linux")]
#[test]
fn file_system_without_nonblocking_reads_is_read_only_on_a_blocking_thread() {
    let disk = DiskTier::new("/proc/self".into(), 1 << 20, |_| None);
    disk.recover_directory().unwrap();
    let object = ObjectHandle::new("version", 5);
    disk.register_file(&mut disk.usage.lock(), &object, 0, 0).mark_written(&(0..5));
    disk.descriptors.insert(0, File::open("/proc/self/cmdline").unwrap().into());
    assert_eq!(disk.read(&object, 0..5, false).unwrap_err().kind(), io::ErrorKind::WouldBlock);
    assert!(disk.read(&object, 0..5, true).unwrap().is_some());
}

/// Writes, truncates, removes and reads one object on separate threads.
#[test]
fn concurrent_eviction_causes_a_miss_and_no_error_or_wrong_byte() {
    const ROUND_COUNT: usize = 1000;
    let directory = TempDir::new().unwrap();
    let disk = DiskTier::new(directory.path().into(), 1 << 30, |_| None);
    let object = ObjectHandle::new("run", 8 * PAGE_SIZE).with_checksum_seed(Some(1));
    let chunks = [Bytes::from(vec![1; object.size as usize])];
    let is_finished = AtomicBool::new(false);
    let check_read = || {
        if let Some(bytes) = disk.read(&object, PAGE_SIZE..object.size, true).unwrap() {
            assert!(bytes == chunks[0][PAGE_SIZE as usize..], "the read returned erased bytes");
        }
    };
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                check_read();
            }
        });
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                disk.truncate_object("run", PAGE_SIZE);
                std::thread::yield_now();
            }
        });
        let write_object = |round: usize| {
            if round.is_multiple_of(8) {
                disk.remove_object("run");
            }
            disk.write(&object, 0, &chunks, WriteSource::Download, Duration::ZERO)
        };
        let result = (0..ROUND_COUNT).try_for_each(write_object);
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    check_read();
}

/// The first read of a file stores its descriptor in `files`, after it has found its pages present.
#[test]
fn truncation_during_a_read_causes_a_miss_and_keeps_the_prefix() {
    let directory = TempDir::new().unwrap();
    let disk = DiskTier::new(directory.path().into(), 1 << 30, |_| None);
    let object = ObjectHandle::new("run", 2 * PAGE_SIZE);
    let chunks = [Bytes::from(vec![1; object.size as usize])];
    disk.write(&object, 0, &chunks, WriteSource::Download, Duration::ZERO).unwrap();
    let files = disk.files.read();
    let result = std::thread::scope(|scope| {
        let read = scope.spawn(|| disk.read(&object, PAGE_SIZE..object.size, true));
        while !files[&object.id].file.is_referenced.load(Ordering::Relaxed) {
            std::thread::yield_now();
        }
        disk.truncate_object("run", PAGE_SIZE);
        drop(files);
        read.join().unwrap()
    });
    assert!(result.unwrap().is_none(), "the read returned erased bytes");
    assert!(disk.read(&object, 0..PAGE_SIZE, true).unwrap() == Some(chunks[0].slice(..16 << 10)));
}
