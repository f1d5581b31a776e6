//! Retries after `overloaded`: how many there are, where they go, and that they use the capacity that returns.

use std::{collections::HashSet, time::Instant};

use futures::future::join_all;

use super::{followed_owners::start_node, *};

const CALL_COUNT: usize = 40;

fn create_refusal(retry_after: u64) -> Reply {
    let error = ApiError::new(ErrorCode::Overloaded, "scripted");
    (429, error.with_detail("retry_after", retry_after).encode_response())
}

fn create_options(urls: &[&String], timeout_seconds: u64) -> ClientOptions {
    let timeout = Duration::from_secs(timeout_seconds);
    ClientOptions { timeout, ..ClientOptions::new(urls.iter().copied()) }
}

/// Returns the distinct results. A commit with a filter is never part of a batch.
async fn commit_concurrently(tenant: TenantClient) -> Vec<String> {
    let commit = async |year: usize| {
        let operations = [json!({"op": "delete_where", "filter": {"year": year}})];
        let request = json!({"request_id": year.to_string(), "operations": operations});
        let result = tenant.commit(&serde_json::from_value(request).unwrap()).await;
        format!("{:?}", result.map(drop).map_err(|error| error.get_code()))
    };
    HashSet::<_>::from_iter(join_all((0..CALL_COUNT).map(commit)).await).into_iter().collect()
}

#[tokio::test]
async fn refused_calls_share_ten_retries_and_one_each_second() {
    let (url, bodies) = start_server(vec![create_refusal(1); 1000]).await;
    let start_time = Instant::now();
    let results = commit_concurrently(create_tenant(create_options(&[&url], 6))).await;
    assert_eq!(results, ["Err(Some(Overloaded))"]);
    let attempt_count = bodies.lock().len();
    let max_count = CALL_COUNT + 10 + start_time.elapsed().as_secs() as usize;
    assert!(attempt_count <= max_count, "{attempt_count}");
}

#[tokio::test]
async fn calls_without_a_token_succeed_when_the_capacity_returns() {
    let refusals = vec![create_refusal(1); CALL_COUNT + 11];
    let (url, _) = start_server([refusals, vec![create_commit_reply(); CALL_COUNT]].concat()).await;
    assert_eq!(commit_concurrently(create_tenant(create_options(&[&url], 30))).await, ["Ok(())"]);
}

#[tokio::test]
async fn failover_needs_no_token() {
    // The budget would allow 40 retries within the timeout.
    let errors = vec![create_error_reply(ErrorCode::Unavailable); 2 * CALL_COUNT];
    let (url, _) = start_server([errors, vec![create_commit_reply(); CALL_COUNT]].concat()).await;
    assert_eq!(commit_concurrently(create_tenant(create_options(&[&url], 30))).await, ["Ok(())"]);
}

#[tokio::test]
async fn retry_after_beyond_the_timeout_ends_the_call() {
    let (url, _) = start_server(vec![create_refusal(3600), create_commit_reply()]).await;
    let tenant = create_tenant(create_options(&[&url], 30));
    let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
    assert_eq!(error.get_code(), Some(ErrorCode::Overloaded));
}

#[tokio::test]
async fn refusal_changes_the_url_unless_it_is_the_owners() {
    for (owner_url, expected_url_count) in [("http://127.0.0.1:1", 1), ("", 2)] {
        let (first_url, first_ids) = start_node(create_refusal(0), owner_url, "first").await;
        let (second_url, second_ids) = start_node(create_refusal(0), owner_url, "first").await;
        let tenant = create_tenant(create_options(&[&first_url, &second_url], 3));
        tenant.commit(&Transaction::new().into()).await.unwrap_err();
        let counts = [first_ids.lock().len(), second_ids.lock().len()];
        assert!(counts.iter().sum::<usize>() > 1, "{counts:?}");
        assert_eq!(counts.iter().filter(|count| **count > 0).count(), expected_url_count);
    }
}

#[tokio::test]
async fn refused_call_stays_at_the_followed_owner() {
    let (owner_url, owner_ids) = start_node(create_refusal(0), "", "first").await;
    let (url, ids) = start_node(create_commit_reply(), &owner_url, "first").await;
    let tenant = create_tenant(ClientOptions { follow_owner: true, ..create_options(&[&url], 3) });
    tenant.commit(&Transaction::new().into()).await.unwrap();
    tenant.commit(&Transaction::new().into()).await.unwrap_err();
    assert!(ids.lock().len() == 1 && owner_ids.lock().len() > 1);
}
