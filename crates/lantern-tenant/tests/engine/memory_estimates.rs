//! The ledger's charges for rows in memory, compared with the heap that they take.

use serde_json::{Value, json};

use crate::heap::measure_heap;
use crate::support::{Owner, parse, repeat_field, upsert};

pub async fn commit_copies(owner: &Owner, row_count: usize, fields: &Value) {
    let create_row = |index: usize| upsert(&index.to_string(), fields.clone());
    owner.commit((0..row_count).map(create_row).collect()).await;
}

/// Returns the heap that `operation` retains, divided by what it adds to the ledger.
async fn measure_heap_per_charged_byte(owner: &Owner, operation: impl Future<Output = ()>) -> f64 {
    let ledger = owner.context.get_ledger();
    let initial_bytes = ledger.get_total_bytes();
    let ((), usage) = measure_heap(operation).await;
    assert!(usage.retained_bytes > 1 << 20, "{usage:?}");
    usage.retained_bytes as f64 / (ledger.get_total_bytes() - initial_bytes) as f64
}

#[lantern_virtual_time::test]
async fn charge_of_a_memtable_covers_what_a_search_derives_from_it() {
    let ideographs = String::from_iter((0x4E00..0x4E00 + 2000).filter_map(char::from_u32));
    let text_search = json!({"type": "search", "text": {"field": "0", "query": "x"}});
    let vector_search = json!({"type": "search", "vector": {"field": "0", "value": [1]}});
    let mut ratios = Vec::new();
    for (kind, declaration, field_count, value, search) in [
        ("text", json!({}), 1, json!(ideographs), &text_search),
        ("text", json!({}), 1, json!("x;".repeat(2000)), &text_search),
        ("text", json!({}), 250, json!("x"), &text_search),
        ("vectors", json!({"dimensions": 1}), 120, json!([1]), &vector_search),
    ] {
        let owner = Owner::create().await;
        let schema = json!({kind: repeat_field(field_count, declaration)});
        owner.tenant.update_schema(parse(schema)).await.unwrap();
        let write_and_search = async {
            commit_copies(&owner, 200, &repeat_field(field_count, value)).await;
            owner.query_one(search.clone()).await;
        };
        ratios.push(measure_heap_per_charged_byte(&owner, write_and_search).await);
    }
    assert!(ratios.iter().all(|ratio| (0.25..1.15).contains(ratio)), "{ratios:?}");
}

#[lantern_virtual_time::test]
async fn charge_of_a_past_snapshot_covers_its_rows() {
    let mut ratios = Vec::new();
    for body in ["x".repeat(200), "x y ".repeat(200)] {
        let owner = Owner::create().await;
        let settings = parse(json!({"retention_seconds": 3600}));
        owner.tenant.update_settings(settings, u64::MAX).await.unwrap();
        commit_copies(&owner, 3000, &json!({"number": 1, "body": body})).await;
        let position = owner.tenant.checkpoint().await.unwrap();
        let count = json!({"type": "count", "filter": {"number": 1, "body": {"$match": "y"}}});
        let read_past = async {
            owner.query(json!({"at_position": position, "queries": [count]})).await.unwrap();
        };
        ratios.push(measure_heap_per_charged_byte(&owner, read_past).await);
    }
    assert!(ratios.iter().all(|ratio| (0.25..1.15).contains(ratio)), "{ratios:?}");
}

#[lantern_virtual_time::test]
async fn one_large_row_does_not_inflate_the_charge_of_a_cursor() {
    let owner = Owner::create().await;
    let mut rows = vec![upsert("paper", json!({"body": "word ".repeat(100_000)}))];
    rows.extend((0..3000).map(|index| upsert(&format!("paper:{index}"), json!({"body": "x"}))));
    owner.commit(rows.into()).await;
    owner.query_one(json!({"type": "scan", "limit": 2, "select": []})).await;
    let cursor_bytes = owner.context.get_metrics().cursor_bytes;
    assert!((500_000..16_000_000).contains(&cursor_bytes), "{cursor_bytes}");
}

#[lantern_virtual_time::test]
async fn charge_of_a_memtable_covers_text_fields_that_are_declared_later() {
    let mut charges = Vec::new();
    for is_declared_first in [true, false] {
        let (owner, schema) =
            (Owner::create().await, json!({"text": repeat_field(250, json!({}))}));
        if is_declared_first {
            owner.tenant.update_schema(parse(schema.clone())).await.unwrap();
        }
        commit_copies(&owner, 500, &repeat_field(250, json!("x"))).await;
        owner.tenant.update_schema(parse(schema)).await.unwrap();
        charges.push(owner.tenant.get_memtable_bytes());
    }
    assert!(charges[0] > 0);
    // Without a memtable, indexing reads the rows from a run in batches.
    assert!(charges[1] == 0 || charges[1] >= charges[0] / 2, "{charges:?}");
}

#[lantern_virtual_time::test]
async fn terms_outside_text_fields_are_free_and_checkpointed_before_their_declaration() {
    let owner = Owner::create().await;
    commit_copies(&owner, 80, &json!({"body": "x", "notes": "x ".repeat(100_000)})).await;
    assert!((16_000_000..17_000_000).contains(&owner.tenant.get_memtable_bytes()));
    owner.tenant.update_schema(parse(json!({"text": {"notes": {}}}))).await.unwrap();
    assert!(owner.tenant.get_memtable_bytes() < 10_000);
}
