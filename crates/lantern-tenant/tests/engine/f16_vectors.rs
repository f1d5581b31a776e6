//! The size and the errors of f16 vectors. The model test covers their answers.

use lantern_api::*;
use serde_json::{Value, json};

use crate::support::*;

async fn create_owner(field: Value) -> Owner {
    let owner = Owner::create().await;
    owner.tenant.update_schema(parse(json!({"vectors": {"point": field}}))).await.unwrap();
    owner
}

/// Returns the size of the objects that a checkpoint of `row_count` random vectors writes.
async fn measure_run_bytes(vector_type: &str, row_count: usize, dimension_count: usize) -> usize {
    let owner = create_owner(json!({"dimensions": dimension_count, "type": vector_type})).await;
    let runtime = owner.get_runtime();
    let create_row = |index: usize| {
        let values = (0..dimension_count).map(|_| runtime.random_u64() as i32 as f32 / 1e10);
        upsert(&index.to_string(), json!({"point": Value::from_iter(values)}))
    };
    owner.commit((0..row_count).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    owner.list_run_keys().iter().map(|key| owner.client.inspect_object(key).unwrap().len()).sum()
}

#[lantern_virtual_time::test]
async fn run_stores_a_value_in_2_bytes_instead_of_3_5() {
    let (row_count, dimension_count) = (200, 768);
    let f32_bytes = measure_run_bytes("f32", row_count, dimension_count).await;
    let f16_bytes = measure_run_bytes("f16", row_count, dimension_count).await;
    let saved_bytes = (f32_bytes - f16_bytes) as f64 / (row_count * dimension_count) as f64;
    assert!((1.45..1.6).contains(&saved_bytes), "{f32_bytes} and {f16_bytes} bytes");
}

#[lantern_virtual_time::test]
async fn vector_that_f16_cannot_represent_aborts_its_commit() {
    let owner = create_owner(json!({"dimensions": 2, "type": "f16"})).await;
    owner.commit(json!([upsert("a", json!({"point": [65_519, -6e-8]}))])).await;
    for (vector, expected_message) in [
        (json!([1, -65_520]), "index 1 is -65520, which overflows the declared type f16"),
        (json!([2e-8, 0]), "all values round to zero in the declared type f16"),
    ] {
        let fields = json!({"point": vector});
        let patch = json!({"op": "patch", "id": "a", "set": fields});
        let bulk_patch = json!({"op": "patch_where", "filter": {"$id": "a"}, "set": fields});
        for operation in [upsert("b", fields), patch, bulk_patch] {
            let error = get_api_error(owner.send(json!({"operations": [operation]})).await);
            assert_eq!((error.code, error.outcome), (ErrorCode::InvalidRequest, Outcome::Aborted));
            assert!(error.message.contains(expected_message), "{error}");
        }
    }
    owner.tenant.checkpoint().await.unwrap();
    let expected = json!({"a": {"point": [65_504.0, -(2f64.powi(-24))]}});
    assert_eq!(owner.take_over().await.read_rows().await, expected);
}

#[lantern_virtual_time::test]
async fn declaration_with_another_type_is_a_conflict() {
    let owner = create_owner(json!({"dimensions": 2, "type": "f16"})).await;
    for schema in [
        json!({"vectors": {"point": {"dimensions": 2}}}),
        json!({"vectors": {"embedding": {"dimensions": 2, "type": "f16"}}}),
    ] {
        let error = get_api_error(owner.tenant.update_schema(parse(schema)).await);
        assert_eq!(error.code, ErrorCode::SchemaConflict);
    }
}
