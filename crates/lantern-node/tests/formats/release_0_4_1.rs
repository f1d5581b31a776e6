//! What release 0.4.1 added to format 5.

use std::time::Duration;

use indicatif::ProgressBar;
use lantern_backup::{Database, restore_database};
use lantern_bucket::MemoryBucket;
use lantern_log::format::decode_manifest;
use lantern_runtime::Runtime;
use serde_json::json;

use crate::{check_archive, find_chunks, load_fixture, start_node};

#[test]
fn manifest_has_its_recovered_ends() {
    let object = load_fixture("0.4.1").inspect_object("tenants/library/manifest").unwrap();
    let manifest = decode_manifest(&"library".parse().unwrap(), &object).unwrap();
    assert_eq!(manifest.recovered_ends.len(), 1);
}

#[lantern_virtual_time::test]
async fn backup_with_vector_gaps_and_a_row_map_is_restorable() {
    let (store, runtime) = (MemoryBucket::default(), &Runtime::new_simulated(1));
    let [backup, target] = &[&load_fixture("0.4.1-archive-backup"), &store]
        .map(|store| Database::new(store.open_bucket(runtime), runtime));
    restore_database(backup, target, &Default::default(), &ProgressBar::hidden()).await.unwrap();
    check_archive(&start_node(&store, Duration::ZERO).await).await;
}

/// The owner would rewrite a run whose gaps it does not find.
#[lantern_virtual_time::test]
async fn vector_searches_keep_a_run_with_gaps() {
    let store = load_fixture("0.4.1-archive");
    let keys = store.inspect_keys("runs/archive/").into_iter();
    let largest_run = keys.max_by_key(|key| store.inspect_object(key).unwrap().len()).unwrap();
    let node = start_node(&store, Duration::ZERO).await;
    let search =
        json!({"type": "search", "vector": {"field": "point", "value": [250, 0]}, "limit": 1});
    for _ in 0..30 {
        assert_eq!(find_chunks(&node, "archive", None, search.clone()).await, [250]);
        tokio::time::sleep(Duration::from_secs(10)).await;
    }
    assert!(store.inspect_object(&largest_run).is_some());
}
