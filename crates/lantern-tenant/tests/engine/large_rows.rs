//! Every acknowledged row can be read and changed.

use lantern_api::ErrorCode;
use lantern_tenant::TenantOptions;
use serde_json::json;

use crate::heap::measure_heap;
use crate::memory_estimates::commit_copies;
use crate::support::{Owner, get_api_error, parse, sleep_seconds, upsert};

#[lantern_virtual_time::test]
async fn rows_full_of_brackets_can_be_read() {
    for value in [
        json!("{".repeat(1_000_000)),
        json!("\"{{".repeat(250_000)),
        json!(vec![json!({}); 349_000]),
    ] {
        let (owner, fields) = (Owner::create().await, json!({"value": value}));
        owner.commit(json!([upsert("a", fields.clone())])).await;
        assert!(owner.read_rows().await == json!({"a": fields}));
    }
}

#[lantern_virtual_time::test]
async fn row_that_an_activation_took_past_the_limit_accepts_patches_that_add_nothing() {
    let options = TenantOptions { min_bulk_patch_row_count: 1, ..Default::default() };
    let owner = Owner::create_with(options).await;
    let fields =
        json!({"readers": [1, 2, 3], "vector": vec![1; 4096], "text": "x".repeat(1_040_344)});
    owner.commit(json!([upsert("a", fields)])).await;
    let schema = json!({"vectors": {"vector": {"dimensions": 4096}}});
    owner.tenant.update_schema(parse(schema)).await.unwrap();
    sleep_seconds(10).await;
    assert!(owner.tenant.describe("").await.unwrap().schema.vectors.contains_key("vector"));

    for patch in [
        json!({"op": "patch_where", "filter": {"$id": "a"}, "set": {"readers": [1, 2]}}),
        json!({"op": "patch", "id": "a", "remove": {"readers": [2]}}),
        json!({"op": "patch", "id": "a", "set": {"readers": []}}),
    ] {
        owner.commit(json!([patch])).await;
    }
    assert_eq!(owner.count_rows(json!({"readers": 1})).await, 0);
    // This title takes the row exactly to the limit.
    owner.commit(json!([{"op": "patch", "id": "a", "set": {"title": "12345"}}])).await;
    let growth = json!({"op": "patch", "id": "a", "set": {"title": "123456"}});
    let error = get_api_error(owner.send(json!({"operations": [growth]})).await);
    assert_eq!(error.code, ErrorCode::LimitExceeded);
}

#[lantern_virtual_time::test]
async fn checkpoint_parses_a_row_once_for_all_dotted_text_paths() {
    let mut allocated_bytes = Vec::new();
    for path_count in [1, 100] {
        let owner = Owner::create().await;
        let text = serde_json::Map::from_iter(
            (0..path_count).map(|index| (format!("a.{index}"), json!({}))),
        );
        owner.tenant.update_schema(parse(json!({"text": text}))).await.unwrap();
        commit_copies(&owner, 1, &json!({"a": vec![json!({"b": 1}); 20_000]})).await;
        let (result, usage) = measure_heap(owner.tenant.checkpoint()).await;
        result.unwrap();
        allocated_bytes.push(usage.allocated_bytes);
    }
    assert!(allocated_bytes[1] < 10 * allocated_bytes[0], "{allocated_bytes:?}");
}
