//! The first pages of other clients end a cursor only if the node is short of memory.

use lantern_api::ErrorCode;
use lantern_tenant::{TenantError, TenantOptions};
use serde_json::{Value, json};

use crate::{
    heap::measure_heap,
    support::{Owner, get_api_error},
};

/// Returns the cursor of a first page at the present position.
async fn open_cursor(owner: &Owner) -> String {
    owner.query_one(json!({"type": "scan", "limit": 2})).await.next_cursor.unwrap()
}

/// Returns the revision of the first row of the page at `cursor`.
async fn read_revision(owner: &Owner, cursor: &str) -> Result<Value, TenantError> {
    let response = owner.query(json!({"queries": [{"type": "scan", "cursor": cursor}]})).await?;
    Ok(response.results[0].rows.as_ref().unwrap()[0].fields["revision"].clone())
}

#[lantern_virtual_time::test]
async fn cursor_outlasts_thousands_of_first_pages_whose_memory_is_charged() {
    // The heap also has the bucket, whose share the run without first pages measures.
    let mut other_bytes = 0;
    for has_first_pages in [false, true] {
        let owner = Owner::create().await;
        owner.write_rows(3, 0).await;
        let cursor = open_cursor(&owner).await;
        let (_, heap) = measure_heap(async {
            for revision in 1..=3000 {
                owner.write_rows(3, revision).await;
                let limit = if has_first_pages { 2 } else { 3 };
                owner.query_one(json!({"type": "scan", "limit": limit})).await;
            }
            owner.tenant.checkpoint().await.unwrap();
        })
        .await;
        assert_eq!(read_revision(&owner, &cursor).await.unwrap(), 0);
        if has_first_pages {
            let (heap_bytes, cursor_bytes) =
                (heap.retained_bytes - other_bytes, owner.context.get_metrics().cursor_bytes);
            assert!(heap_bytes < cursor_bytes as isize, "{heap_bytes} exceeds {cursor_bytes}");
        }
        other_bytes = heap.retained_bytes;
    }
}

#[lantern_virtual_time::test]
async fn one_tenant_can_use_the_limit_of_the_node_and_then_loses_its_large_cursors_first() {
    let options = TenantOptions { max_cursor_memory_bytes: 1_000_000, ..Default::default() };
    let owner = Owner::create_with(options).await;
    owner.write_rows(3, 0).await;
    owner.tenant.checkpoint().await.unwrap();
    let mut cursors = vec![open_cursor(&owner).await];
    for revision in 1..=30 {
        owner.write_rows(400, revision).await;
        cursors.push(open_cursor(&owner).await);
        owner.tenant.checkpoint().await.unwrap();
        let cursor_bytes = owner.context.get_metrics().cursor_bytes;
        assert!(cursor_bytes <= 8_000_000, "{cursor_bytes}");
    }
    assert_eq!(read_revision(&owner, &cursors[0]).await.unwrap(), 0);
    let error = get_api_error(read_revision(&owner, &cursors[1]).await);
    assert_eq!(error.code, ErrorCode::SnapshotExpired);
    assert!(owner.context.get_metrics().cursor_bytes > 6_000_000);
    assert_eq!(read_revision(&owner, &cursors[26]).await.unwrap(), 26);
}

#[lantern_virtual_time::test]
async fn page_of_a_search_outlasts_thousands_of_other_searches() {
    let owner = Owner::create().await;
    let search = |offset: usize| json!({"type": "search", "text": {"field": "body", "query": "word"}, "limit": 1, "offset": offset});
    let position = owner.write_rows(3, 0).await;
    owner.query_one(search(0)).await;
    for revision in 1..=1100 {
        owner.write_rows(1, revision).await;
        owner.query_one(search(0)).await;
    }
    let response = owner.query(json!({"at_position": position, "queries": [search(1)]})).await;
    assert_eq!(response.unwrap().position, position);
}
