//! Concurrent commits share a request, and keep their own outcomes.

use axum::{http::Uri, routing::get};
use lantern_api::CommitResponse;
use lantern_client::Error;
use tokio::task::JoinSet;

use super::*;

/// The request ids in each request that a server has received.
type RequestLog = Arc<Mutex<Vec<Vec<String>>>>;

/// A commit with the request id N gets the position N, except that 0 is aborted. The first batches get
/// `batch_replies` instead of their results.
async fn start_batch_server(batch_replies: Vec<Reply>) -> (TenantClient, RequestLog) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (log, headers) = (RequestLog::default(), [("lantern-owner", "http://owner")]);
    let (server_log, batch_replies) = (log.clone(), Arc::new(Mutex::new(batch_replies)));
    let answer_request = async move |uri: Uri, body: String| {
        let body: Value = serde_json::from_str(&body).unwrap();
        let commits = body["commits"].as_array().cloned().unwrap_or_else(|| vec![body.clone()]);
        let get_id = |commit: &Value| commit["request_id"].as_str().unwrap().to_owned();
        server_log.lock().push(commits.iter().map(get_id).collect());
        let answer_commit = |commit| match get_id(commit).parse::<u64>().unwrap() {
            0 => (412, json!({"error": ApiError::new(ErrorCode::PreconditionFailed, "scripted")})),
            position => (200, json!({"position": position, "epoch": 1, "replayed": false})),
        };
        let (statuses, results): (Vec<u16>, Vec<_>) = commits.iter().map(answer_commit).unzip();
        let (status, body) = if uri.path() == "/v1/commits" {
            assert!(
                commits.iter().all(|commit| commit["tenant"] == "a" && commit["incarnation"] == 1)
            );
            let owners = vec!["http://owner"; commits.len()];
            let body = json!({"results": results, "statuses": statuses, "owners": owners});
            batch_replies.lock().pop().unwrap_or((200, body.to_string().into()))
        } else {
            (statuses[0], results[0].to_string().into())
        };
        (StatusCode::from_u16(status).unwrap(), headers, body)
    };
    let look_up = get(async move || (headers, json!({"incarnation": 1}).to_string()));
    let router = axum::Router::new().route("/v1/tenants/a/incarnation", look_up);
    tokio::spawn(axum::serve(listener, router.fallback(answer_request)).into_future());
    let tenant = create_tenant(ClientOptions::new([url]));
    send_commits(&tenant, 1..2).await.remove(0).unwrap();
    assert_eq!(std::mem::take(&mut *log.lock()), [["1"]]);
    (tenant, log)
}

async fn send_commits(
    tenant: &TenantClient,
    ids: std::ops::Range<u64>,
) -> Vec<Result<CommitResponse, Error>> {
    let mut tasks = JoinSet::new();
    for id in ids {
        let request =
            lantern_api::CommitRequest { request_id: id.to_string(), ..Default::default() };
        let tenant = tenant.clone();
        tasks.spawn(async move { (id, tenant.commit(&request).await) });
    }
    let mut results = tasks.join_all().await;
    results.sort_by_key(|(id, _)| *id);
    results.into_iter().map(|(_, result)| result).collect()
}

/// Commits the ids 0 to 9, and checks that each gets its own result.
async fn check_own_results(tenant: &TenantClient) {
    let mut results = send_commits(tenant, 0..10).await;
    assert_eq!(results.remove(0).unwrap_err().get_outcome(), Outcome::Aborted);
    assert!(results.into_iter().map(|result| result.unwrap().position.0).eq(1..10));
}

fn take_request_sizes(log: &RequestLog) -> Vec<usize> {
    log.lock().drain(..).map(|ids| ids.len()).collect()
}

#[tokio::test]
async fn concurrent_commits_share_one_request() {
    let (tenant, log) = start_batch_server(Vec::new()).await;
    check_own_results(&tenant).await;
    assert_eq!((take_request_sizes(&log), tenant.get_position().0), (vec![10], 9));
}

#[tokio::test]
async fn commits_are_sent_alone_to_a_url_that_has_rejected_a_batch() {
    for reply in
        [create_error_reply(ErrorCode::NotFound), (413, b"nginx".into()), (403, Vec::new())]
    {
        let (tenant, log) = start_batch_server(vec![reply]).await;
        check_own_results(&tenant).await;
        check_own_results(&tenant).await;
        assert_eq!(take_request_sizes(&log), [vec![10], vec![1; 20]].concat());
    }
}

#[tokio::test]
async fn commits_of_a_failed_batch_are_retried() {
    let short_reply = json!({"results": [], "statuses": [], "owners": []}).to_string();
    for reply in
        [(502, Vec::new()), (200, short_reply.into()), create_error_reply(ErrorCode::Overloaded)]
    {
        let (tenant, log) = start_batch_server(vec![reply]).await;
        check_own_results(&tenant).await;
        assert_eq!(take_request_sizes(&log).into_iter().sum::<usize>(), 20);
    }
}

#[tokio::test]
async fn refused_token_leaves_every_commit_of_a_batch_unknown() {
    let (tenant, _) =
        start_batch_server(vec![create_error_reply(ErrorCode::Unauthenticated)]).await;
    for error in send_commits(&tenant, 0..10).await.into_iter().map(Result::unwrap_err) {
        assert_eq!(
            (error.get_code(), error.get_outcome()),
            (Some(ErrorCode::Unauthenticated), Outcome::Unknown)
        );
    }
}

/// A proxy may have sent the batch to a node that committed it, before the tenant was deleted.
#[tokio::test]
async fn commit_is_unknown_if_its_tenant_was_deleted_after_its_rejected_batch_was_sent() {
    const BATCH_DELAY: Duration = Duration::from_millis(600);
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let (headers, is_deleted) = ([("lantern-owner", "http://owner")], Arc::new(Mutex::new(false)));
    let answer_request = async move |uri: Uri, _body: String| {
        let (status, body) = match uri.path() {
            "/v1/tenants/a/incarnation" => create_json_reply(json!({"incarnation": 1})),
            "/v1/commits" => {
                tokio::time::sleep(BATCH_DELAY).await;
                *is_deleted.lock() = true;
                create_error_reply(ErrorCode::NotFound)
            }
            _ if *is_deleted.lock() => {
                let error = ApiError::new(ErrorCode::TenantNotFound, "scripted");
                (404, error.with_detail("age_ms", BATCH_DELAY.as_millis() as u64).encode_response())
            }
            _ => create_commit_reply(),
        };
        (StatusCode::from_u16(status).unwrap(), headers, body)
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(answer_request)).into_future());
    let tenant = create_tenant(ClientOptions::new([url]));
    send_commits(&tenant, 1..2).await.remove(0).unwrap();
    for result in send_commits(&tenant, 2..5).await {
        assert_eq!(result.unwrap_err().get_outcome(), Outcome::Unknown);
    }
}
