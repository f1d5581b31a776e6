//! Open bugs in the bounds on a tenant's memory and work. Each test asserts the promised behaviour.

use serde_json::json;

use crate::heap::measure_heap;
use crate::memory_estimates::commit_copies;
use crate::support::{Owner, parse, repeat_field};

#[tokio::test(start_paused = true)]
#[should_panic(expected = "known issue: a row is parsed for each dotted text path")]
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
    assert!(
        allocated_bytes[1] < 10 * allocated_bytes[0],
        "known issue: a row is parsed for each dotted text path: {allocated_bytes:?}"
    );
}
