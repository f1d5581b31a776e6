//! Calls that wait for a connection, and connections that cannot carry a request.

use std::sync::atomic::AtomicUsize;

use tokio::task::JoinSet;

use super::*;

const CONNECTION_COUNT: usize = 256;

#[tokio::test]
async fn call_that_waits_for_a_connection_avoids_a_url_that_failed_meanwhile() {
    let first_index = Arc::new(std::sync::OnceLock::new());
    let failure_count = Arc::new(AtomicUsize::new(0));
    let mut urls = Vec::new();
    for index in 0..2 {
        let (url, socket) = reserve_closed_port();
        let listener = socket.listen(1024).unwrap();
        urls.push(url);
        let (first_index, failure_count) = (first_index.clone(), failure_count.clone());
        // The server that the client chooses first fails every commit.
        let router = create_router().route("/healthz", axum::routing::get(async || ())).fallback(
            async move |_body: String| {
                let headers = [("connection", "close")];
                if *first_index.get_or_init(|| index) != index {
                    return (StatusCode::OK, headers, create_commit_reply().1);
                }
                failure_count.fetch_add(1, Relaxed);
                (StatusCode::BAD_GATEWAY, headers, Vec::new())
            },
        );
        tokio::spawn(axum::serve(listener, router).into_future());
    }
    let timeout = Duration::from_secs(120);
    let tenant = create_tenant(ClientOptions { timeout, ..ClientOptions::new(urls) });
    let commits = JoinSet::from_iter((0..2 * CONNECTION_COUNT).map(|_| {
        let mut tenant = tenant.clone();
        let generation = json!({"incarnation": 1, "drop_generation": 0});
        tenant.set_commit_generation(serde_json::from_value(generation).unwrap());
        async move { tenant.commit(&Transaction::new().into()).await.unwrap() }
    }));
    commits.join_all().await;
    assert!(failure_count.load(Relaxed) < 2 * CONNECTION_COUNT, "{failure_count:?}");
}

#[tokio::test]
async fn unanswered_attempt_is_hedged() {
    let (url, socket) = reserve_closed_port();
    let has_received = Arc::new(AtomicBool::new(false));
    let answer_query = axum::routing::post(async move |_body: String| {
        if !has_received.swap(true, Relaxed) {
            std::future::pending::<()>().await;
        }
        json!({"position": 9, "results": []}).to_string()
    });
    let router = create_router().route("/v1/tenants/a/query", answer_query);
    tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
    let request = QueryRequest { timeout_ms: Some(1), ..Default::default() };
    create_tenant(ClientOptions::new([url])).query(request).await.unwrap();
}

#[tokio::test]
async fn refusal_of_a_hedge_is_unknown() {
    let (url, socket) = reserve_closed_port();
    let has_received = Arc::new(AtomicBool::new(false));
    let answer_commit = axum::routing::post(async move |_body: String| {
        if !has_received.swap(true, Relaxed) {
            std::future::pending::<()>().await;
        }
        (StatusCode::FORBIDDEN, create_error_reply(ErrorCode::Forbidden).1)
    });
    let router = create_router().route("/v1/tenants/a/commit", answer_commit);
    tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
    let tenant = create_tenant(ClientOptions::new([url]));
    let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
    assert_eq!(
        (error.get_code(), error.get_outcome()),
        (Some(ErrorCode::Forbidden), Outcome::Unknown)
    );
}

/// Commits to a server that answers probes after `probe_delay`, and the commit only after
/// `lost_count` copies of it.
async fn commit_after_lost_copies(
    transaction: Transaction,
    lost_count: usize,
    probe_delay: Duration,
    timeout: Duration,
) {
    let (url, socket) = reserve_closed_port();
    let copy_count = Arc::new(AtomicUsize::new(0));
    let answer_commit = async move |_body: String| {
        if copy_count.fetch_add(1, Relaxed) < lost_count {
            std::future::pending::<()>().await;
        }
        create_commit_reply().1
    };
    let answer_probe = axum::routing::get(move || tokio::time::sleep(probe_delay));
    let router = create_router().route("/healthz", answer_probe).fallback(answer_commit);
    tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
    let tenant = create_tenant(ClientOptions { timeout, ..ClientOptions::new([url]) });
    tenant.commit(&transaction.into()).await.unwrap();
}

#[tokio::test]
async fn commit_takes_under_10_seconds_although_three_copies_reach_a_paused_node() {
    commit_after_lost_copies(Transaction::new(), 3, Duration::ZERO, Duration::from_secs(10)).await;
}

#[tokio::test]
async fn commit_is_hedged_although_every_probe_reaches_a_paused_node() {
    let (probe_delay, timeout) = (Duration::from_secs(60), Duration::from_secs(11));
    commit_after_lost_copies(Transaction::new(), 4, probe_delay, timeout).await;
}

#[tokio::test]
async fn large_commit_on_a_long_path_is_hedged() {
    let transaction = Transaction::new().delete("x".repeat(1 << 20).as_str());
    let (probe_delay, timeout) = (Duration::from_millis(30), Duration::from_secs(30));
    commit_after_lost_copies(transaction, 1, probe_delay, timeout).await;
}

/// Commits `transaction` to a server that answers the first request after 6 s, later ones with
/// `hedge_error`, and probes after `probe_delay`. Returns the number of requests.
async fn count_requests_of_slow_commit(
    transaction: Transaction,
    hedge_error: ErrorCode,
    probe_delay: Duration,
) -> usize {
    let (url, socket) = reserve_closed_port();
    let request_count = Arc::new(AtomicUsize::new(0));
    let received_count = request_count.clone();
    let answer_commit = async move |_body: String| {
        let (status, body) = if received_count.fetch_add(1, Relaxed) == 0 {
            tokio::time::sleep(Duration::from_secs(6)).await;
            create_commit_reply()
        } else {
            create_error_reply(hedge_error)
        };
        (StatusCode::from_u16(status).unwrap(), body)
    };
    let answer_probe = axum::routing::get(move || tokio::time::sleep(probe_delay));
    let router = create_router().route("/healthz", answer_probe).fallback(answer_commit);
    tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
    create_tenant(ClientOptions::new([url])).commit(&transaction.into()).await.unwrap();
    request_count.load(Relaxed)
}

#[tokio::test]
async fn slow_attempt_outlasts_its_failed_hedge() {
    let count_requests =
        |error| count_requests_of_slow_commit(Transaction::new(), error, Duration::ZERO);
    let request_counts = tokio::join!(
        count_requests(ErrorCode::Overloaded),
        count_requests(ErrorCode::Unauthenticated)
    );
    assert!(request_counts.0 > 1 && request_counts.1 > 1, "{request_counts:?}");
}

#[tokio::test]
async fn upload_on_a_congested_link_is_sent_once() {
    let transaction = (0..150).fold(Transaction::new(), |transaction, index| {
        transaction.delete(format!("{index:0100}").as_str())
    });
    let probe_delay = Duration::from_millis(400);
    assert_eq!(
        count_requests_of_slow_commit(transaction, ErrorCode::Overloaded, probe_delay).await,
        1
    );
}

#[tokio::test]
async fn long_call_is_retried_after_the_timeout_only_if_a_node_answered_its_probes() {
    let run_checkpoint = async |probe_status: StatusCode| {
        let (url, socket) = reserve_closed_port();
        let (probe_sender, mut probe_count) = tokio::sync::watch::channel(0);
        let answer_probe = axum::routing::get(move || async move {
            probe_sender.send_modify(|count| *count += 1);
            probe_status
        });
        let has_received = Arc::new(AtomicBool::new(false));
        let answer_checkpoint = move |_body: String| async move {
            if has_received.swap(true, Relaxed) {
                return (StatusCode::OK, json!({"position": 7}).to_string());
            }
            // The second probe proves that the client has read the reply to the first.
            probe_count.wait_for(|count| *count >= 2).await.unwrap();
            (StatusCode::BAD_GATEWAY, String::new())
        };
        let router = create_router().route("/healthz", answer_probe).fallback(answer_checkpoint);
        tokio::spawn(axum::serve(socket.listen(16).unwrap(), router).into_future());
        let timeout = Duration::from_millis(500);
        create_tenant(ClientOptions { timeout, ..ClientOptions::new([url]) }).checkpoint().await
    };
    let results =
        tokio::join!(run_checkpoint(StatusCode::OK), run_checkpoint(StatusCode::BAD_GATEWAY));
    assert!(
        matches!(results, (Ok(_), Err(lantern_client::Error::Transport { .. }))),
        "{results:?}"
    );
}
