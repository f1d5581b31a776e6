//! A vector search reserves the codes that it downloads.

use std::time::Duration;

use lantern_api::QueryResult;
use lantern_scheduler::{MemoryLedger, MemoryUse, TenantKey};
use serde_json::json;
use twox_hash::XxHash3_64;

use super::create_rows;
use crate::support::{Owner, parse};

const ROW_COUNT: usize = 6000;
const DIMENSION_COUNT: usize = 768;
/// A code has at least four bits for each dimension.
const CODE_BYTES: u64 = (ROW_COUNT * DIMENSION_COUNT / 2) as u64;

/// The vectors have no clusters, so a search scans all lists.
fn create_vector(seed: usize) -> Vec<i8> {
    let draw = |index: usize| XxHash3_64::oneshot_with_seed(seed as u64, &index.to_le_bytes());
    (0..DIMENSION_COUNT).map(|index| draw(index) as i8).collect()
}

/// Returns the result of a search under a ledger of `capacity` bytes, and the most that it has reserved.
async fn measure_search(owner: &Owner, capacity: u64) -> (Vec<QueryResult>, u64) {
    let vector = json!({"field": "code", "value": create_vector(ROW_COUNT)});
    let request = json!({"queries": [{"type": "search", "vector": vector, "limit": 1}]});
    let (ledger, mut peak_bytes) = (MemoryLedger::new(capacity), 0);
    let account = ledger.open_account(TenantKey::from_name("lab"), MemoryUse::Request);
    let sample_ledger = async {
        loop {
            peak_bytes = ledger.get_total_bytes().max(peak_bytes);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    let response = tokio::select! {
        biased;
        response = account.attach_to(owner.tenant.query(parse(request))) => response,
        response = sample_ledger => response,
    };
    (response.unwrap().results, peak_bytes)
}

#[lantern_virtual_time::test]
async fn cold_vector_search_reserves_its_codes_and_reads_fewer_ahead_if_memory_is_short() {
    let owner = Owner::create_with_cache(Default::default(), 256 << 10).await;
    let schema = json!({"vectors": {"code": {"dimensions": DIMENSION_COUNT, "metric": "cosine"}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    for rows in create_rows(ROW_COUNT, |index| json!({"code": create_vector(index)})).chunks(1000) {
        owner.commit(rows.into()).await;
    }
    owner.tenant.compact().await.unwrap();

    let successor = owner.take_over().await;
    let (expected, peak_bytes) = measure_search(&successor, 1 << 30).await;
    assert!(peak_bytes > CODE_BYTES * 3 / 4, "{peak_bytes} bytes were reserved");
    let (actual, _) = measure_search(&successor.take_over().await, 4 * CODE_BYTES).await;
    assert_eq!(actual, expected);
}
