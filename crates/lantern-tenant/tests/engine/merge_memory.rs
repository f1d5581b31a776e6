//! The buffers of a merge and of a checkpoint shrink with the node's memory.

use std::time::Duration;

use lantern_scheduler::MemoryUse;
use lantern_tenant::TenantOptions;
use serde_json::json;

use crate::support::{Owner, parse, repeat_field, upsert};

/// Merges 480,000 vectors, whose codes take 27 MB. Returns the reserved and the written bytes.
async fn merge_vectors(ledger_capacity_bytes: u64) -> [u64; 2] {
    let options = TenantOptions {
        ledger_capacity_bytes,
        max_inline_merge_bytes: 0,
        max_merge_count: 0,
        ..Default::default()
    };
    let owner = Owner::create_with(options).await;
    let schema = json!({"vectors": repeat_field(32, json!({"dimensions": 1}))});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    for batch_index in 0..3 {
        let create_row =
            |index| upsert(&format!("{batch_index}-{index}"), repeat_field(32, json!([1])));
        owner.commit((0..5000).map(create_row).collect()).await;
        owner.tenant.checkpoint().await.unwrap();
    }
    let (mut compaction, mut reserved_bytes) = (Box::pin(owner.tenant.compact()), 0);
    while tokio::time::timeout(Duration::from_millis(1), &mut compaction)
        .await
        .map(Result::unwrap)
        .is_err()
    {
        reserved_bytes = reserved_bytes.max(owner.context.get_ledger().get_bytes(MemoryUse::Merge));
    }
    let vector = json!({"field": "31", "value": [1]});
    let hits = owner.query_one(json!({"type": "search", "vector": vector, "limit": 100})).await;
    assert_eq!(hits.rows.unwrap().len(), 100);
    [reserved_bytes, owner.tenant.get_statistics().run_bytes]
}

#[lantern_virtual_time::test]
async fn merge_buffers_vector_codes_only_up_to_a_share_of_the_ledger() {
    let [reserved_bytes, run_bytes] = merge_vectors(16 << 20).await;
    let [unlimited_reserved_bytes, unlimited_run_bytes] = merge_vectors(u64::MAX).await;
    assert!(reserved_bytes + 20_000_000 < unlimited_reserved_bytes, "{reserved_bytes}");
    // Each flush of the buffer ends a chunk in every list.
    assert!(run_bytes > unlimited_run_bytes + 1000, "{run_bytes}, {unlimited_run_bytes}");
}

#[lantern_virtual_time::test]
async fn checkpoint_of_a_full_memtable_stays_within_the_ledger() {
    const LEDGER_CAPACITY_BYTES: u64 = 170_000_000;
    let options = TenantOptions {
        ledger_capacity_bytes: LEDGER_CAPACITY_BYTES,
        max_memtable_bytes: 100_000_000,
        checkpoint_bytes: 100_000_000,
        checkpoint_run_bytes: 1 << 20,
        ..Default::default()
    };
    let owner = Owner::create_with(options).await;
    for batch_index in 0..12 {
        let create_row =
            |index| upsert(&format!("{batch_index}-{index}"), json!({"data": "x".repeat(20_000)}));
        owner.commit((0..250).map(create_row).collect()).await;
        owner.count_rows(json!({})).await;
    }
    let (mut checkpoint, mut max_bytes) = (Box::pin(owner.tenant.checkpoint()), 0);
    while tokio::time::timeout(Duration::from_millis(1), &mut checkpoint)
        .await
        .map(Result::unwrap)
        .is_err()
    {
        max_bytes = max_bytes.max(owner.context.get_ledger().get_total_bytes());
    }
    assert!((130_000_000..=LEDGER_CAPACITY_BYTES).contains(&max_bytes), "{max_bytes}");
    assert_eq!(owner.count_rows(json!({})).await, 3000);
}
