//! The memory, log space and bucket round trips that requests take.

use std::{cell::Cell, time::Duration};

use lantern_api::{ErrorCode, Outcome};
use lantern_scheduler::{MemoryAccount, MemoryLedger, MemoryUse, TenantKey};
use serde_json::{Value, json};
use tokio::time::Instant;

use crate::support::{Owner, get_api_error, upsert};

fn open_account(ledger: &MemoryLedger) -> MemoryAccount {
    ledger.open_account(TenantKey::from_name("lab"), MemoryUse::Request)
}

fn create_patch(id: &str, set: Value, unset: &[&str]) -> Value {
    json!({"op": "patch", "id": id, "set": set, "unset": unset})
}

#[lantern_virtual_time::test]
async fn query_whose_results_or_blocks_can_never_fit_exceeds_the_limit() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(1 << 20));
    owner.write_rows(1000, 1).await;
    let scan = json!({"queries": [{"type": "scan", "limit": 1000}]});
    let error = get_api_error(open_account(&ledger).attach_to(owner.query(scan)).await);
    assert_eq!(error.code, ErrorCode::LimitExceeded);

    let runtime = owner.get_runtime();
    let padding: String = (0..60_000).map(|_| format!("{:016x}", runtime.random_u64())).collect();
    let fields = json!({"n": 1, "padding": padding});
    owner.commit(json!([upsert("a", fields.clone()), upsert("b", fields)])).await;
    owner.tenant.checkpoint().await.unwrap();
    let owner = owner.take_over().await;
    let get = json!({"queries": [{"type": "get", "ids": ["a", "b"], "select": ["n"]}]});
    let error = get_api_error(open_account(&ledger).attach_to(owner.query(get)).await);
    assert_eq!((error.code, ledger.get_total_bytes()), (ErrorCode::LimitExceeded, 0));
}

#[lantern_virtual_time::test]
async fn commit_without_memory_for_its_effects_is_refused_and_can_be_retried() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(20 << 20));
    owner.write_rows(1000, 1).await;
    let patch =
        json!({"op": "patch_where", "filter": {"revision": 1}, "set": {"n": 1}, "max_rows": 1000});
    let request = json!({"request_id": "patch", "operations": [patch]});
    let send_commit = || open_account(&ledger).attach_to(owner.send(request.clone()));
    let replies = open_account(&ledger).record_bytes(9 << 20);
    let error = get_api_error(send_commit().await);
    assert_eq!((error.code, error.outcome), (ErrorCode::Overloaded, Outcome::Refused));
    assert_eq!(owner.count_rows(json!({"n": 1})).await, 0);
    drop(replies);
    assert_eq!(send_commit().await.unwrap().affected, [1000]);
    assert_eq!(ledger.get_total_bytes(), 0);
}

#[lantern_virtual_time::test]
async fn memtable_of_small_rows_is_reserved_after_replay_and_until_its_checkpoint() {
    let owner = Owner::create().await;
    owner.commit((0..5000).map(|index| upsert(&index.to_string(), json!({}))).collect()).await;
    let reserved_bytes = owner.context.get_ledger().get_bytes(MemoryUse::Memtable);
    assert!(reserved_bytes as usize > 5000 * size_of::<lantern_run::Row>(), "{reserved_bytes}");
    let successor = owner.take_over().await;
    let ledger = successor.context.get_ledger();
    assert_eq!(ledger.get_bytes(MemoryUse::Memtable), reserved_bytes);
    successor.tenant.checkpoint().await.unwrap();
    let expected_bytes = ledger.get_bytes(MemoryUse::Index) + ledger.get_bytes(MemoryUse::Schema);
    assert_eq!(ledger.get_total_bytes(), expected_bytes + lantern_tenant::OPEN_TENANT_BYTES);
}

#[lantern_virtual_time::test]
async fn repeated_patches_of_a_row_log_it_once() {
    let owner = Owner::create().await;
    let fields = json!({"padding": "x".repeat(100_000)});
    owner.commit(json!([upsert("a", fields.clone()), upsert("b", fields)])).await;
    owner.tenant.checkpoint().await.unwrap();
    let patches =
        (0..64).map(|index| create_patch(["a", "b"][index % 2], json!({"n": index}), &[]));
    owner.commit(patches.collect()).await;
    assert!(owner.tenant.get_statistics().memtable_bytes < 210_000);
    assert_eq!(owner.count_rows(json!({"n": {"$gte": 62}})).await, 2);
}

#[lantern_virtual_time::test]
async fn repeated_patches_apply_in_order_and_are_each_validated() {
    let owner = Owner::create().await;
    let operations = json!([
        {"op": "patch", "id": "a", "set": {"x": 1, "y": 1, "embedding": [1, 0]}, "create": true},
        create_patch("a", json!({"z": 1}), &["x", "y", "embedding"]),
        create_patch("a", json!({"x": 2}), &[]),
        {"op": "patch_where", "filter": {"x": 2}, "set": {"matched": true}, "max_rows": 1},
        create_patch("a", json!({"x": 3}), &[]),
    ]);
    owner.commit(operations).await;
    assert_eq!(owner.read_rows().await, json!({"a": {"x": 3, "z": 1, "matched": true}}));

    let patches = [json!([1]), json!([1, 0])]
        .map(|vector| create_patch("a", json!({"embedding": vector}), &[]));
    let error = get_api_error(owner.send(json!({"operations": patches})).await);
    assert!(error.message.contains("operations[0]"), "{error}");
}

#[lantern_virtual_time::test]
async fn filters_of_one_commit_read_a_cold_tenant_concurrently() {
    let owner = Owner::create().await;
    let runtime = owner.get_runtime();
    let create_row = |index: usize| {
        let padding: String = (0..6000).map(|_| format!("{:016x}", runtime.random_u64())).collect();
        upsert(&format!("{index:03}"), json!({"index": index, "padding": padding}))
    };
    owner.commit((0..150).map(create_row).collect()).await;
    owner.tenant.compact().await.unwrap();
    let owner = owner.take_over().await;
    let create_operation = |index| json!({"op": "patch_where", "filter": {"index": index}, "unset": ["padding"], "max_rows": 1});
    let start_time = Instant::now();
    assert_eq!(owner.commit((0..150).map(create_operation).collect()).await.affected, [1; 150]);
    assert!(start_time.elapsed().as_millis() < 1000, "{:?}", start_time.elapsed());
}

#[lantern_virtual_time::test]
async fn keys_that_are_far_larger_than_their_rows_are_found_before_and_after_a_checkpoint() {
    let (owner, name) = (Owner::create().await, "k".repeat(150));
    let create_row = |index: usize| {
        let members: Value = (0..2500).map(|member| (format!("m{member}"), index % 4)).collect();
        upsert(&index.to_string(), json!({&name: members}))
    };
    owner.commit((0..40).map(create_row).collect()).await;
    let filter = json!({format!("{name}.m2499"): 3});
    assert_eq!(owner.count_rows(filter.clone()).await, 10);
    owner.tenant.checkpoint().await.unwrap();
    assert_eq!(owner.count_rows(filter).await, 10);
}

/// Runs a filtered patch that reads every row from the bucket, and commits `operation` repeatedly
/// meanwhile. Returns the patched row count, and the slowest commit's share of the patch's duration.
async fn overtake_slow_filter(operation: Value) -> (u64, f64) {
    let owner = Owner::create_with_cache(Default::default(), 1 << 10).await;
    let create_row = |index| upsert(&format!("{index:04}"), json!({"object": {"n": index}}));
    owner.commit((0..8000).map(create_row).collect()).await;
    owner.tenant.checkpoint().await.unwrap();
    let filter = json!({"object": {"$eq": {"n": 7}}});
    let patch = json!({"op": "patch_where", "filter": filter, "set": {"x": 1}, "max_rows": 9});
    let (start_time, is_finished) = (Instant::now(), Cell::new(false));
    let send_patch = async {
        let response = owner.commit(json!([patch])).await;
        is_finished.set(true);
        response.affected[0]
    };
    let send_others = async {
        tokio::time::sleep(Duration::from_millis(200)).await;
        let mut max_latency = Duration::ZERO;
        while !is_finished.get() {
            let start_time = Instant::now();
            owner.commit(json!([operation])).await;
            max_latency = max_latency.max(start_time.elapsed());
        }
        max_latency
    };
    let (row_count, max_latency) = tokio::join!(send_patch, send_others);
    assert!(!max_latency.is_zero());
    (row_count, max_latency.div_duration_f64(start_time.elapsed()))
}

#[lantern_virtual_time::test]
async fn slow_filter_does_not_block_commits_of_other_rows() {
    let (row_count, latency_share) = overtake_slow_filter(upsert("0008", json!({}))).await;
    assert_eq!(row_count, 1);
    // A second evaluation behind the closed gate would take half of the duration.
    assert!(latency_share < 0.25, "{latency_share}");
}

#[lantern_virtual_time::test]
async fn slow_filter_sees_rows_that_start_or_stop_matching_meanwhile() {
    assert_eq!(overtake_slow_filter(upsert("new", json!({"object": {"n": 7}}))).await.0, 2);
    assert_eq!(overtake_slow_filter(upsert("0007", json!({}))).await.0, 0);
    assert_eq!(overtake_slow_filter(json!({"op": "delete", "id": "0007"})).await.0, 0);
}

#[lantern_virtual_time::test]
async fn text_search_reserves_its_clauses_and_its_postings_in_the_memtable() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(4 << 20));
    let create_text = |word_count| String::from_iter((0..word_count).map(|i| format!("w{i} ")));
    let create_row = |index: usize| upsert(&index.to_string(), json!({"body": create_text(100)}));
    owner.commit((0..1000).map(create_row).collect()).await;
    let search_words = |word_count| {
        let text = json!({"field": "body", "query": create_text(word_count)});
        let request = json!({"queries": [{"type": "search", "text": text}]});
        open_account(&ledger).attach_to(owner.query(request))
    };
    assert_eq!(get_api_error(search_words(100).await).code, ErrorCode::LimitExceeded);
    owner.tenant.checkpoint().await.unwrap();
    search_words(100).await.unwrap();
    assert_eq!(get_api_error(search_words(5000).await).code, ErrorCode::LimitExceeded);
    assert_eq!(ledger.get_total_bytes(), 0);
}

#[lantern_virtual_time::test]
async fn traversal_reserves_the_edges_that_it_reads_at_once() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(1 << 20));
    let create_edge = |index: usize| {
        let source = if index < 100 { "small" } else { "hub" };
        json!({"op": "upsert_edge", "source": source, "label": "l", "target": index.to_string()})
    };
    owner.commit((0..10_000).map(create_edge).collect()).await;
    for (start, expected_code) in [("small", None), ("hub", Some(ErrorCode::LimitExceeded))] {
        let filter = json!({"$reachable": {"start": start, "steps": [{}]}});
        let traversal = json!({"type": "traverse", "start": start, "steps": [{}, {}]});
        for query in [json!({"type": "count", "filter": filter}), traversal] {
            let query = owner.query(json!({"queries": [query]}));
            let result = open_account(&ledger).attach_to(query).await;
            assert_eq!(result.is_err().then(|| get_api_error(result).code), expected_code);
        }
    }
}

#[lantern_virtual_time::test]
async fn replayed_rows_of_a_past_position_stay_reserved_until_the_request_ends() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(100 << 20));
    let settings = crate::support::parse(json!({"retention_seconds": 3600}));
    owner.tenant.update_settings(settings, u64::MAX).await.unwrap();
    let rows = (0..5000).map(|index| upsert(&index.to_string(), json!({})));
    let position = owner.commit(rows.collect()).await.position;
    let request = json!({"at_position": position, "queries": [{"type": "count"}]});
    let account = open_account(&ledger);
    account.clone().attach_to(owner.query(request)).await.unwrap();
    assert!(ledger.get_total_bytes() as usize > 5000 * size_of::<lantern_run::Row>());
    drop(account);
    assert_eq!(ledger.get_total_bytes(), 0);
}

#[lantern_virtual_time::test]
async fn page_of_changes_is_reserved_and_limited_by_its_expanded_size() {
    let (owner, ledger) = (Owner::create().await, MemoryLedger::new(200 << 20));
    let settings = crate::support::parse(json!({"retention_seconds": 3600}));
    owner.tenant.update_settings(settings, u64::MAX).await.unwrap();
    let position = owner.write_rows(1000, 1).await;
    owner.tenant.checkpoint().await.unwrap();
    for _ in 0..3 {
        // These 400,000 objects would take 240 MB if they were parsed.
        let set = json!({"items": vec![json!({"": 0}); 400]});
        owner.commit(json!([{"op": "patch_where", "filter": {"revision": 1}, "set": set}])).await;
    }
    let account = open_account(&ledger);
    let read = lantern_history::read_changes(
        &owner.tenant,
        crate::support::parse(json!({"after": position})),
    );
    let page = account.clone().attach_to(read).await.unwrap();
    assert!(page.ends_with(format!(r#""position":{}}}"#, position.0 + 2).as_bytes()));
    assert!((page.len()..2 * page.len()).contains(&(ledger.get_total_bytes() as usize)));
}
