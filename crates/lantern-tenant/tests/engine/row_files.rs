//! Merges write indexes, and copy only the row files that have too many dead rows.

use std::ops::Range;

use lantern_log::{Log, LogOptions, NodeIdentity};
use lantern_tenant::{CompactionPolicy, TenantOptions, verify_checkpoint};
use serde_json::json;

use crate::support::*;

/// About 1.3 MB after compression, which is enough for a row file.
const FILE_ROW_COUNT: usize = 600;

impl Owner {
    /// Checkpoints the rows `3 * index + file_index`, so that the ids of three files alternate.
    async fn checkpoint_file_rows(&self, file_index: usize, indexes: Range<usize>) {
        let create_row = |index| {
            let padding: String =
                (0..256).map(|_| format!("{:016x}", self.get_runtime().random_u64())).collect();
            let fields = json!({"file": file_index, "padding": padding, "embedding": [1, index]});
            upsert(&format!("{:05}", 3 * index + file_index), fields)
        };
        self.commit(indexes.map(create_row).collect()).await;
        self.tenant.checkpoint().await.unwrap();
        sleep_seconds(10).await;
    }

    fn list_row_file_keys(&self) -> Vec<String> {
        self.list_run_keys().into_iter().filter(|key| key.ends_with(".rows")).collect()
    }

    async fn count_intact_rows(&self) -> usize {
        let (mut query, mut row_count) = (json!({"type": "scan", "select": ["*"]}), 0);
        loop {
            let result = self.query_one(query.clone()).await;
            for row in result.rows.unwrap() {
                let number: u64 = row.id.parse().unwrap();
                assert_eq!(row.fields["file"], number % 3);
                assert_eq!(row.fields["embedding"][1].as_f64(), Some((number / 3) as f64));
                row_count += 1;
            }
            let Some(cursor) = result.next_cursor else { return row_count };
            query["cursor"] = json!(cursor);
        }
    }
}

/// Returns an owner with one run and three row files, and the keys of those in the order of writing.
async fn create_merged_run(options: TenantOptions) -> (Owner, Vec<String>) {
    let (owner, mut keys) = (Owner::create_with(options).await, Vec::new());
    for file_index in 0..3 {
        owner.checkpoint_file_rows(file_index, 0..FILE_ROW_COUNT).await;
        let new_key = owner.list_row_file_keys().into_iter().find(|key| !keys.contains(key));
        keys.push(new_key.unwrap());
    }
    assert_eq!(owner.tenant.get_statistics().run_count, 1);
    (owner, keys)
}

fn create_options(max_inline_merge_bytes: u64) -> TenantOptions {
    // A checkpoint compares the runs with its memtable, which is twice as large before compression.
    let growth_factor = if max_inline_merge_bytes == 0 { 2.5 } else { 1.9 };
    let compaction = CompactionPolicy { growth_factor, ..Default::default() };
    TenantOptions { compaction, max_inline_merge_bytes, ..Default::default() }
}

#[lantern_virtual_time::test]
async fn tiering_writes_no_row_again() {
    // A limit of 0 leaves the merge to the background.
    for max_inline_merge_bytes in [0, 16 << 20] {
        let (owner, keys) = create_merged_run(create_options(max_inline_merge_bytes)).await;
        assert_eq!(owner.list_run_keys().len(), keys.len() + 1);
        let written_bytes = owner.context.get_metrics().written_run_bytes;
        assert!(written_bytes < owner.tenant.get_statistics().run_bytes * 5 / 4, "{written_bytes}");
        // The successor's orphan collection must keep the files of the earlier epoch.
        let successor = owner.take_over().await;
        sleep_seconds(400).await;
        assert_eq!(successor.take_over().await.count_intact_rows().await, 3 * FILE_ROW_COUNT);
    }
}

#[lantern_virtual_time::test]
async fn cleaning_copies_only_the_file_with_many_dead_rows() {
    let (owner, keys) = create_merged_run(create_options(0)).await;
    let delete_row = |number: usize| json!({"op": "delete", "id": format!("{number:05}")});
    let numbers = (0..FILE_ROW_COUNT - 10).map(|index| 3 * index).chain([1]);
    owner.commit(numbers.map(delete_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    sleep_seconds(100).await;
    let remaining_keys = owner.list_row_file_keys();
    assert_eq!(
        Vec::from_iter(keys.iter().map(|key| remaining_keys.contains(key))),
        [false, true, true]
    );
    let statistics = owner.tenant.get_statistics();
    assert!((1..statistics.run_bytes / 100).contains(&statistics.dead_bytes), "{statistics:?}");
    assert_eq!(owner.take_over().await.count_intact_rows().await, 2 * FILE_ROW_COUNT + 9);
}

#[lantern_virtual_time::test]
async fn missing_row_file_is_named_by_queries_and_by_verification() {
    let (owner, keys) = create_merged_run(create_options(0)).await;
    owner.client.overwrite_object(&keys[1], None);
    let successor = owner.take_over().await;
    let get_row = async |id| {
        successor.query(json!({"queries": [{"type": "get", "ids": [id], "select": ["*"]}]})).await
    };
    assert!(get_row("00000").await.is_ok());
    assert_eq!(get_api_error(get_row("00001").await).code, lantern_api::ErrorCode::Corruption);

    let bucket = successor.client.open_bucket(&successor.get_runtime());
    let name = successor.tenant.get_log().get_tenant();
    let identity = NodeIdentity { address: "verifier".into(), instance_id: 0 };
    let log = Log::new(bucket.clone(), successor.get_runtime(), identity, LogOptions::default());
    let manifest = log.read_manifest(name).await.unwrap().unwrap();
    let errors =
        verify_checkpoint(&bucket, name, &manifest.checkpoint_state, &mut Default::default()).await;
    assert!(matches!(&errors[..], [error] if error.to_string().contains(&keys[1])), "{errors:?}");
}

#[lantern_virtual_time::test]
async fn compaction_keeps_each_run_within_max_run_bytes() {
    let compaction = CompactionPolicy { max_run_bytes: 3_500_000, ..Default::default() };
    let owner = Owner::create_with(TenantOptions { compaction, ..Default::default() }).await;
    for file_index in 0..3 {
        owner.checkpoint_file_rows(file_index, 0..FILE_ROW_COUNT).await;
    }
    owner
        .commit(
            (0..3).map(|number| json!({"op": "delete", "id": format!("{number:05}")})).collect(),
        )
        .await;
    owner.tenant.compact().await.unwrap();
    sleep_seconds(10).await;
    let (statistics, keys) = (owner.tenant.get_statistics(), owner.list_run_keys());
    assert_eq!((statistics.run_count, statistics.dead_bytes), (2, 0));
    owner.tenant.compact().await.unwrap();
    assert_eq!(owner.list_run_keys(), keys);
    assert_eq!(owner.count_intact_rows().await, 3 * FILE_ROW_COUNT - 3);
}
