//! Resident tables within the memory limit of a cache.

use std::ops::Range;
use std::sync::Arc;

use lantern_bucket::{FaultProfile, MemoryBucket};
use lantern_cache::{Cache, CacheOptions, ResidentTable, Retention};
use lantern_runtime::Runtime;

const MEMORY_LIMIT: u64 = 3 << 20;
/// The tables hold about 240 such values.
const VALUE_BYTES: usize = 10_000;

fn create_cache() -> Cache {
    let runtime = Runtime::new_simulated(1);
    let bucket = MemoryBucket::new(FaultProfile::STANDARD, 1).open_bucket(&runtime);
    Cache::new(bucket, runtime, CacheOptions { memory_limit: MEMORY_LIMIT, ..Default::default() })
}

/// Reads the slots `indexes` and fills the empty ones. Returns the number of hits.
fn load_values(cache: &Cache, table: &ResidentTable<usize>, indexes: Range<usize>) -> usize {
    let load_value = |&index: &usize| match table.get_cloned(index) {
        Some(value) => {
            assert_eq!(value, index);
            true
        }
        None => {
            table.insert(cache, index, index, VALUE_BYTES);
            false
        }
    };
    indexes.filter(load_value).count()
}

#[lantern_virtual_time::test]
async fn tables_and_blocks_share_the_limit_and_a_dropped_table_returns_its_share() {
    let cache = create_cache();
    let insert_blocks = || {
        for index in 0..400 {
            cache.insert_derived_block(0, index, vec![0; VALUE_BYTES].into());
        }
        (0..400).filter(|&index| cache.get_derived_block(0, index).is_some()).count()
    };
    assert!(insert_blocks() >= 300);
    let table = ResidentTable::new(1000, Retention::Short);
    for index in 0..1000 {
        assert_eq!(load_values(&cache, &table, index..index + 1), 0);
        assert!(cache.get_metrics().memory_bytes <= MEMORY_LIMIT);
    }
    assert!((230..250).contains(&(0..1000).filter(|&index| table.read().contains(index)).count()));
    assert!((45..60).contains(&insert_blocks()));
    drop(table);
    assert!(insert_blocks() >= 300);
}

#[lantern_virtual_time::test]
async fn values_with_long_retention_outlast_others_and_yield_once_they_are_unused() {
    let cache = create_cache();
    let [long, short] = [Retention::Long, Retention::Short].map(|r| ResidentTable::new(2000, r));
    load_values(&cache, &long, 0..100);
    for start in (0..2000).step_by(100) {
        load_values(&cache, &short, start..start + 100);
        assert_eq!(load_values(&cache, &long, 0..100), 100);
    }
    let hit_counts = Vec::from_iter((0..20).map(|_| load_values(&cache, &short, 0..170)));
    assert_eq!(hit_counts[19], 170, "{hit_counts:?}");
}

#[lantern_virtual_time::test]
async fn full_tables_admit_few_rarely_read_values_and_a_new_working_set() {
    let (cache, table) = (create_cache(), ResidentTable::new(20_000, Retention::Short));
    let count_insertions = |indexes: Range<usize>| {
        let is_admitted =
            |&index: &usize| table.get_cloned(index).is_none() && table.record_miss(index);
        indexes.filter(is_admitted).map(|index| table.insert(&cache, index, index, 1000)).count()
    };
    assert_eq!(count_insertions(0..20_000), 20_000);
    assert!(count_insertions(0..15_000) < 100);
    let insertion_counts = [(); 6].map(|()| count_insertions(15_000..16_000));
    assert!(insertion_counts[0] < 100, "{insertion_counts:?}");
    assert!((15_000..16_000).all(|index| table.read().contains(index)), "{insertion_counts:?}");
}

#[lantern_virtual_time::test]
async fn extra_memory_holds_more_values_and_blocks_until_it_is_taken_back() {
    let cache = create_cache();
    cache.set_extra_memory(MEMORY_LIMIT);
    let table = ResidentTable::new(400, Retention::Long);
    assert_eq!([(); 2].map(|()| load_values(&cache, &table, 0..400)), [0, 400]);
    for index in 0..400 {
        cache.insert_derived_block(0, index, vec![0; VALUE_BYTES].into());
    }
    let byte_count = cache.get_metrics().memory_bytes;
    assert!((MEMORY_LIMIT / 10 * 19..=2 * MEMORY_LIMIT).contains(&byte_count), "{byte_count}");
    assert_eq!(cache.get_capacity(), MEMORY_LIMIT);
    cache.set_extra_memory(0);
    assert_eq!(cache.get_metrics().memory_bytes, 0);
    assert_eq!([(); 2].map(|()| load_values(&cache, &table, 0..200)), [0, 200]);
    cache.set_extra_memory(0);
    assert_eq!(load_values(&cache, &table, 0..200), 200);
    load_values(&cache, &table, 0..400);
    assert!(cache.get_metrics().memory_bytes <= MEMORY_LIMIT);
}

#[lantern_virtual_time::test]
async fn rejected_and_evicted_values_are_freed() {
    let (cache, value) = (create_cache(), Arc::new(()));
    let table = ResidentTable::new(2, Retention::Short);
    table.insert(&cache, 0, value.clone(), MEMORY_LIMIT as usize);
    assert_eq!((Arc::strong_count(&value), cache.get_metrics().memory_bytes), (1, 0));
    table.insert(&cache, 0, value.clone(), VALUE_BYTES);
    table.insert(&cache, 0, value.clone(), VALUE_BYTES);
    assert_eq!(Arc::strong_count(&value), 2);
    load_values(&cache, &ResidentTable::new(1000, Retention::Short), 0..1000);
    assert_eq!((Arc::strong_count(&value), cache.get_metrics().memory_bytes), (1, 0));
    table.insert(&cache, 1, value.clone(), VALUE_BYTES);
    assert!(table.read().contains(1));
}

#[lantern_virtual_time::test]
async fn concurrent_readers_evictions_and_drops_keep_the_size_exact() {
    let cache = create_cache();
    let shared_table = ResidentTable::new(300, Retention::Long);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            scope.spawn(|| {
                for _ in 0..200 {
                    load_values(&cache, &shared_table, 0..300);
                    load_values(&cache, &ResidentTable::new(50, Retention::Short), 0..50);
                }
            });
        }
    });
    assert!(cache.get_metrics().memory_bytes <= MEMORY_LIMIT);
    drop(shared_table);
    assert_eq!(cache.get_metrics().memory_bytes, 0);
}
