//! Retry behaviour against a scripted server.

#![allow(clippy::disallowed_methods)]

mod batches;
mod budget;
mod connections;
mod followed_owners;

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::http::{StatusCode, request::Parts};
use lantern_api::{ApiError, ErrorCode, Outcome, QueryRequest};
use lantern_client::{Client, ClientOptions, TenantClient, Transaction};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::net::TcpListener;

type Reply = (u16, Vec<u8>);

fn create_error_reply(code: ErrorCode) -> Reply {
    (code.get_http_status(), ApiError::new(code, "scripted").encode_response())
}

fn create_commit_reply() -> Reply {
    (200, json!({"position": 7, "epoch": 1, "replayed": true}).to_string().into())
}

/// Returns a router that answers the lookup before a tenant's first commit.
fn create_router() -> axum::Router {
    let get_incarnation = axum::routing::get(async || json!({"incarnation": 1}).to_string());
    axum::Router::new().route("/v1/tenants/a/incarnation", get_incarnation)
}

/// Serves `replies` in order, and returns the server's URL and the bodies that it receives.
async fn start_server(replies: Vec<Reply>) -> (String, Arc<Mutex<Vec<Value>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let received_bodies = bodies.clone();
    let router = create_router().fallback(async move |body: String| {
        let mut bodies = bodies.lock();
        let (status, reply) = replies[bodies.len()].clone();
        bodies.push(serde_json::from_str(&body).unwrap());
        (StatusCode::from_u16(status).unwrap(), reply)
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, received_bodies)
}

fn create_tenant(options: ClientOptions) -> TenantClient {
    Client::new(options).unwrap().get_tenant("a".parse().unwrap())
}

/// Returns a URL that refuses connections, and the socket that keeps its port reserved.
fn reserve_closed_port() -> (String, tokio::net::TcpSocket) {
    let socket = tokio::net::TcpSocket::new_v4().unwrap();
    socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
    (format!("http://{}", socket.local_addr().unwrap()), socket)
}

#[tokio::test]
async fn retries_keep_the_request_id_and_fail_over() {
    let query_reply = (200, json!({"position": 9, "results": []}).to_string().into());
    let replies = [ErrorCode::Timeout, ErrorCode::Overloaded].map(create_error_reply).to_vec();
    let (url, bodies) =
        start_server([replies, vec![create_commit_reply(), query_reply]].concat()).await;
    let (closed_url, _socket) = reserve_closed_port();
    let tenant = create_tenant(ClientOptions::new([closed_url, url]));
    tenant.commit(&Transaction::new().delete("x").into()).await.unwrap();
    tenant.query(QueryRequest::default()).await.unwrap();
    let bodies = bodies.lock();
    assert!(bodies[0] == bodies[1] && bodies[1] == bodies[2]);
    assert_eq!(bodies[3]["min_position"], 7);
    assert_eq!(tenant.get_position().0, 9);
}

#[tokio::test]
async fn outcome_covers_every_attempt() {
    use ErrorCode::*;
    for (codes, expected_outcome) in [
        ([Forbidden, Forbidden], Outcome::Refused),
        ([Overloaded, Forbidden], Outcome::Unknown),
        ([Corruption, Corruption], Outcome::Unknown),
        ([Unauthenticated, Unauthenticated], Outcome::Unknown),
        ([Timeout, Forbidden], Outcome::Unknown),
        ([Timeout, PreconditionFailed], Outcome::Aborted),
    ] {
        let (url, _) = start_server(codes.map(create_error_reply).to_vec()).await;
        let tenant = create_tenant(ClientOptions::new([url]));
        let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
        assert_eq!((error.get_code(), error.get_outcome()), (Some(codes[1]), expected_outcome));
    }
}

#[tokio::test]
async fn refusal_by_the_storage_quota_is_unknown() {
    let error = ApiError::limit_exceeded("scripted").with_outcome(Outcome::Refused);
    let replies = vec![(413, error.with_detail("quota", "logical_bytes").encode_response())];
    let tenant = create_tenant(ClientOptions::new([start_server(replies).await.0]));
    let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
    assert_eq!(error.get_outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn reply_of_a_proxy_is_an_unknown_attempt() {
    let replies = vec![(502, b"Bad Gateway".to_vec()), create_error_reply(ErrorCode::Forbidden)];
    let tenant = create_tenant(ClientOptions::new([start_server(replies).await.0]));
    let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
    assert_eq!(error.get_outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn rejection_by_a_proxy_is_not_retried() {
    for (status, expected_outcome, expected_cause) in [
        (413, Outcome::Refused, "client_max_body_size"),
        (301, Outcome::Unknown, "status 301"),
        (403, Outcome::Unknown, "status 403"),
    ] {
        let (url, _) =
            start_server(vec![(status, b"<html>".to_vec()), create_commit_reply()]).await;
        let tenant = create_tenant(ClientOptions::new([url]));
        let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
        assert_eq!(error.get_outcome(), expected_outcome);
        assert!(format!("{error:?}").contains(expected_cause), "{error:?}");
    }
}

#[tokio::test]
async fn node_that_answers_no_probe_is_left() {
    // The kernel accepts connections for this listener, as it does for a paused process.
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let paused_url = format!("http://{}", listener.local_addr().unwrap());
    // A client that starts at this server is sent on to the paused one.
    let replies = vec![create_error_reply(ErrorCode::Overloaded), create_commit_reply()];
    let tenant = create_tenant(ClientOptions::new([paused_url, start_server(replies).await.0]));
    assert_eq!(tenant.commit(&Transaction::new().into()).await.unwrap().position.0, 7);
}

#[tokio::test]
async fn error_of_an_operation_names_its_row_or_edge() {
    for (index, expected) in [(0, r#"(row "x")"#), (1, r#"(edge from "a" to "b")"#)] {
        let error = ApiError::invalid_request(format!("operations[{index}]: scripted"));
        let (url, _) = start_server(vec![(400, error.encode_response())]).await;
        let commit = Transaction::new().delete("x").upsert_edge("a", "cites", "b").into();
        let error = create_tenant(ClientOptions::new([url])).commit(&commit).await.unwrap_err();
        assert!(error.to_string().ends_with(expected), "{error}");
    }
}

#[tokio::test]
async fn unreachable_cluster_is_an_error_that_names_the_url() {
    let (url, _socket) = reserve_closed_port();
    let options =
        ClientOptions { timeout: Duration::from_millis(100), ..ClientOptions::new([&url]) };
    let error = create_tenant(options).commit(&Transaction::new().into()).await.unwrap_err();
    assert!(error.to_string().contains(&url), "{error}");
}

#[tokio::test]
async fn retry_that_the_deadline_interrupts_keeps_the_earlier_cause() {
    for ((status, reply), expected_cause) in [
        ((502, "Bad Gateway".into()), "status 502"),
        (create_error_reply(ErrorCode::Overloaded), "Overloaded"),
    ] {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let has_replied = Arc::new(AtomicBool::new(false));
        let router = create_router().fallback(async move |_body: String| {
            if has_replied.swap(true, Relaxed) {
                std::future::pending::<()>().await;
            }
            (StatusCode::from_u16(status).unwrap(), reply)
        });
        tokio::spawn(axum::serve(listener, router).into_future());
        let options =
            ClientOptions { timeout: Duration::from_secs(3), ..ClientOptions::new([url]) };
        let error = create_tenant(options).commit(&Transaction::new().into()).await.unwrap_err();
        assert!(format!("{error:?}").contains(expected_cause), "{error:?}");
        assert_eq!(error.get_outcome(), Outcome::Unknown);
    }
}

/// Serves `replies` in order, with a clock sample, and records each request's route and conditions.
async fn start_recording_server(replies: Vec<Reply>) -> (TenantClient, Arc<Mutex<Vec<String>>>) {
    let (url, requests) = serve_recorded_replies(replies, "ab.500").await;
    (create_tenant(ClientOptions::new([url])), requests)
}

async fn serve_recorded_replies(
    replies: Vec<Reply>,
    clock_header: &'static str,
) -> (String, Arc<Mutex<Vec<String>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let requests = Arc::new(Mutex::new(Vec::new()));
    let received_requests = requests.clone();
    let router = axum::Router::new().fallback(async move |request: Parts, _body: String| {
        let mut requests = requests.lock();
        let (status, reply) = replies[requests.len()].clone();
        let names = ["lantern-incarnation", "lantern-drop-generation", "lantern-clock"];
        let values = names.iter().filter_map(|name| request.headers.get(*name)?.to_str().ok());
        let words: Vec<_> = request.uri.path().rsplit('/').take(1).chain(values).collect();
        requests.push(words.join(" "));
        (StatusCode::from_u16(status).unwrap(), [("lantern-clock", clock_header)], reply)
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    (url, received_requests)
}

fn create_json_reply(body: Value) -> Reply {
    (200, body.to_string().into())
}

fn create_recreation_reply() -> Reply {
    let error = ApiError::new(ErrorCode::TenantNotFound, "scripted");
    (404, error.with_detail("incarnation", 5).with_detail("age_ms", 600_000).encode_response())
}

#[tokio::test]
async fn unknown_commit_stays_with_its_incarnation_and_a_new_one_moves_on() {
    let replies = [
        vec![create_json_reply(json!({"incarnation": 1}))],
        [ErrorCode::Timeout, ErrorCode::Forbidden, ErrorCode::Forbidden]
            .map(create_error_reply)
            .to_vec(),
        vec![create_recreation_reply(), create_commit_reply()],
        vec![create_recreation_reply(); 2],
    ];
    let (tenant, requests) = start_recording_server(replies.concat()).await;
    let commit = Transaction::new().with_request_id("first").into();
    for _ in 0..2 {
        assert_eq!(tenant.commit(&commit).await.unwrap_err().get_outcome(), Outcome::Unknown);
    }
    tenant.commit(&Transaction::new().into()).await.unwrap();
    let body = serde_json::to_vec(&commit).unwrap().into();
    assert_eq!(tenant.commit_json(body).await.unwrap_err().get_outcome(), Outcome::Unknown);
    assert_eq!(tenant.resolve("first").await.unwrap_err().get_outcome(), Outcome::Unknown);
    let expected = [&["incarnation"][..], &["commit 1"; 4], &["commit 5", "commit 1", "resolve 1"]];
    assert_eq!(*requests.lock(), expected.concat());
}

#[tokio::test]
async fn every_attempt_of_a_change_names_the_generation_of_its_call() {
    let absence = ApiError::new(ErrorCode::TenantNotFound, "").with_detail("next_incarnation", 6);
    let (tenant, requests) = start_recording_server(vec![
        create_json_reply(json!({"incarnation": 1, "drop_generation": 3})),
        create_error_reply(ErrorCode::Timeout),
        create_recreation_reply(),
        (404, absence.encode_response()),
        create_error_reply(ErrorCode::InvalidRequest),
    ])
    .await;
    assert_eq!(tenant.delete().await.unwrap_err().get_outcome(), Outcome::Unknown);
    let error = tenant.put_schema(&Default::default()).await.unwrap_err();
    assert_eq!(error.get_outcome(), Outcome::Refused);
    assert_eq!(*requests.lock(), ["generation", "a 1 3", "a 1 3", "generation", "a 6 0"]);
}

#[tokio::test]
async fn search_of_several_tenants_echoes_the_clock_of_each_owner() {
    let replies = vec![create_json_reply(json!({"positions": {}, "results": []})); 2];
    let (url, requests) = serve_recorded_replies(replies, "ab.500,cd.700").await;
    let client = Client::new(ClientOptions::new([url])).unwrap();
    let request = serde_json::from_value(json!({"tenants": [], "queries": []})).unwrap();
    for _ in 0..2 {
        client.query_tenants_unchanged(&request).await.unwrap();
    }
    let requests = requests.lock();
    assert_eq!(requests[0], "query none");
    assert!(["ab.500.", "cd.700."].iter().all(|echo| requests[1].contains(echo)), "{requests:?}");
}

#[tokio::test]
async fn query_echoes_the_clock_and_is_never_unknown() {
    let (tenant, requests) = start_recording_server(vec![
        (502, b"Bad Gateway".to_vec()),
        create_error_reply(ErrorCode::Forbidden),
    ])
    .await;
    let error = tenant.query(QueryRequest::default()).await.unwrap_err();
    assert_eq!(error.get_outcome(), Outcome::Refused);
    let requests = requests.lock();
    assert!(
        requests[0] == "query none" && requests[1].starts_with("query ab.500."),
        "{requests:?}"
    );
}

#[tokio::test]
async fn commit_is_unknown_if_its_incarnation_may_have_ended_during_the_attempt() {
    let absence = ApiError::new(ErrorCode::TenantNotFound, "scripted").with_detail("age_ms", 0);
    for error in [absence.clone(), absence.with_detail("incarnation", 5)] {
        let lookup = create_json_reply(json!({"incarnation": 1}));
        let replies = vec![lookup, (404, error.encode_response()), create_commit_reply()];
        let (tenant, _) = start_recording_server(replies).await;
        let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
        assert_eq!(error.get_outcome(), Outcome::Unknown);
    }
}

#[tokio::test]
async fn unknown_restore_stays_with_its_incarnation() {
    let (tenant, requests) = start_recording_server(vec![
        create_json_reply(json!({"incarnation": 1, "drop_generation": 3})),
        create_error_reply(ErrorCode::Timeout),
        create_error_reply(ErrorCode::Forbidden),
        create_error_reply(ErrorCode::Forbidden),
    ])
    .await;
    let restore = lantern_api::RestoreRequest { request_id: "x".into(), ..Default::default() };
    for _ in 0..2 {
        assert_eq!(tenant.restore(&restore).await.unwrap_err().get_outcome(), Outcome::Unknown);
    }
    assert_eq!(*requests.lock(), ["generation", "restore 1 3", "restore 1 3", "restore 1"]);
}

#[tokio::test]
async fn all_requests_for_a_snapshot_pin_name_one_id() {
    let lookup = create_json_reply(json!({"incarnation": 1, "drop_generation": 0}));
    let pin = create_json_reply(json!({"id": "", "position": 7, "expires_at": 0}));
    let timeout = create_error_reply(ErrorCode::Timeout);
    let replies = vec![lookup.clone(), timeout, pin.clone(), lookup, pin];
    let (tenant, requests) = start_recording_server(replies).await;
    tenant.unpin_snapshot(tenant.pin_snapshot(60).await.unwrap().position).await.unwrap();
    let requests = requests.lock();
    assert!(requests[1] == requests[2] && requests[1] == requests[4], "{requests:?}");
}

#[tokio::test]
async fn request_id_of_a_copy_is_resolved_in_its_target() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(async |request: Parts, _body: String| {
        let reply = match Vec::from_iter(request.uri.path().split('/'))[3..5] {
            ["b", "resolve" | "requests"] => json!({"outcome": "committed", "position": 7}),
            [_, "resolve" | "requests"] => json!({"outcome": "aborted"}),
            [_, "copy"] => json!({"position": 7}),
            _ => json!({"incarnation": 1, "drop_generation": 0}),
        };
        reply.to_string()
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    let tenant = create_tenant(ClientOptions::new([url]));
    let request = serde_json::from_value(json!({"request_id": "x", "target": "b"})).unwrap();
    let position = tenant.copy(&request).await.unwrap();
    let expected = lantern_api::RequestStatus::Committed { position };
    assert_eq!(tenant.resolve("x").await.unwrap(), expected);
    assert_eq!(tenant.get_request_status("x").await.unwrap(), expected);
    assert_eq!(tenant.get_position().0, 0);
}

#[tokio::test]
async fn new_client_follows_the_source_of_a_copy_to_its_target() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = axum::Router::new().fallback(async |request: Parts, _body: String| {
        let error = ApiError::new(ErrorCode::InvalidRequest, "").with_detail("copy_target", "b");
        let (status, reply) = match Vec::from_iter(request.uri.path().split('/'))[3..5] {
            [_, "incarnation"] => (StatusCode::OK, json!({"incarnation": 1})),
            ["b", _] => (StatusCode::OK, json!({"outcome": "committed", "position": 7})),
            _ => (StatusCode::BAD_REQUEST, json!({"error": error})),
        };
        (status, reply.to_string())
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    let tenant = create_tenant(ClientOptions::new([url]));
    for status in [tenant.resolve("x").await, tenant.get_request_status("x").await] {
        assert_eq!(json!(status.unwrap()), json!({"outcome": "committed", "position": 7}));
    }
    assert_eq!(tenant.get_position().0, 0);
}

#[tokio::test]
async fn outcome_stays_unknown_with_a_new_token() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let router = create_router().fallback(async |request: Parts, _body: String| {
        match request.headers["authorization"] == "Bearer new" {
            true => (StatusCode::FORBIDDEN, create_error_reply(ErrorCode::Forbidden).1),
            false => (StatusCode::FORBIDDEN, b"<html>".to_vec()),
        }
    });
    tokio::spawn(axum::serve(listener, router).into_future());
    let options = ClientOptions { token: Some("old".into()), ..ClientOptions::new([url]) };
    let client = Client::new(options).unwrap();
    let (tenant, commit) = (client.get_tenant("a".parse().unwrap()), Transaction::new().into());
    for expected_code in [None, Some(ErrorCode::Forbidden)] {
        let error = tenant.commit(&commit).await.unwrap_err();
        assert_eq!((error.get_code(), error.get_outcome()), (expected_code, Outcome::Unknown));
        client.set_token("new").unwrap();
    }
}

#[tokio::test]
async fn each_unpin_at_one_position_names_its_own_pin() {
    let lookup = create_json_reply(json!({"incarnation": 1, "drop_generation": 0}));
    let pin = create_json_reply(json!({"id": "", "position": 7, "expires_at": 0}));
    let replies = [pin.clone(), create_error_reply(ErrorCode::Forbidden), pin];
    let replies = replies.map(|reply| [lookup.clone(), reply]).concat();
    let (tenant, requests) = start_recording_server([replies.clone(), replies].concat()).await;
    for start_index in [0, 6] {
        let position = tenant.pin_snapshot(60).await.unwrap().position;
        tenant.unpin_snapshot(position).await.unwrap_err();
        tenant.unpin_snapshot(position).await.unwrap();
        let requests = &requests.lock()[start_index..];
        assert!(requests[1] == requests[3] && requests[1] == requests[5], "{requests:?}");
    }
    tenant.unpin_snapshot(lantern_api::Position(7)).await.unwrap();
    let error = tenant.unpin_snapshot(lantern_api::Position(8)).await.unwrap_err();
    assert!(error.to_string().contains("delete_pin"), "{error}");
}

#[tokio::test]
async fn unpin_refuses_a_position_with_several_pins() {
    let lookup = create_json_reply(json!({"incarnation": 1, "drop_generation": 0}));
    // The first pin is equal to the second, expires earlier, or has expired before its creation.
    for (expires_at, ttl_seconds) in [(1000, 600), (700, 600), (500, 60), (10, 2)] {
        let replies = [expires_at, 1000].map(|expires_at| {
            let pin = json!({"id": "", "position": 7, "expires_at": expires_at});
            [lookup.clone(), create_json_reply(pin)]
        });
        let (tenant, requests) = start_recording_server(replies.concat()).await;
        tenant.pin_snapshot(ttl_seconds).await.unwrap();
        let result = tenant.unpin_snapshot(tenant.pin_snapshot(600).await.unwrap().position).await;
        assert!(result.unwrap_err().to_string().contains("several pins"));
        assert_eq!(requests.lock().len(), 4);
    }
}

#[tokio::test]
async fn pin_id_has_the_time_of_the_lookup_and_selects_its_own_pin() {
    let lookup = json!({"incarnation": 1, "drop_generation": 0, "time_ms": 0x0123_4567_89ab_u64});
    let replies = [60, 3600, 0, 0].map(|expires_at| {
        [lookup.clone(), json!({"id": "", "position": 7, "expires_at": expires_at})]
            .map(create_json_reply)
    });
    let (tenant, requests) = start_recording_server(replies.concat()).await;
    let position = tenant.pin_snapshot(60).await.unwrap().position;
    tenant.pin_snapshot(3600).await.unwrap();
    let request = requests.lock()[1].clone();
    let pin_id =
        request.split(['/', ' ']).find(|part| part.starts_with("_snapshot_01234567-89ab-7"));
    tenant.unpin_snapshot(pin_id.unwrap()).await.unwrap();
    tenant.unpin_snapshot(position).await.unwrap();
    let requests = requests.lock();
    assert_eq!([&requests[5], &requests[7]], [&requests[1], &requests[3]]);
    assert_ne!(requests[1], requests[3]);
}

#[tokio::test]
async fn change_is_unknown_if_the_token_expires_after_its_lookup() {
    let lookup = create_json_reply(json!({"incarnation": 1, "drop_generation": 0}));
    let (tenant, _) =
        start_recording_server(vec![lookup, create_error_reply(ErrorCode::Unauthenticated)]).await;
    assert_eq!(tenant.delete().await.unwrap_err().get_outcome(), Outcome::Unknown);
}

#[tokio::test]
async fn every_character_of_a_path_parameter_reaches_the_node() {
    let reply = create_json_reply(json!({"outcome": "not_seen"}));
    let (tenant, requests) = start_recording_server(vec![reply]).await;
    tenant.get_request_status("a\t\r\n /%2e?#\\é-_.~").await.unwrap();
    assert_eq!(*requests.lock(), ["a%09%0D%0A%20%2F%252e%3F%23%5C%C3%A9-_.~"]);
}

#[tokio::test]
async fn query_with_a_non_finite_option_is_not_sent() {
    type GetOption = fn(&mut lantern_api::SearchQuery) -> &mut Option<f64>;
    let options: [GetOption; 5] = [
        |search| &mut search.vector.as_mut().unwrap().max_distance,
        |search| &mut search.vector.as_mut().unwrap().weight,
        |search| &mut search.text.as_mut().unwrap().min_score,
        |search| &mut search.text.as_mut().unwrap().weight,
        |search| &mut search.diversify.as_mut().unwrap().lambda,
    ];
    let search = json!({
        "vector": {"field": "v", "value": [1]},
        "text": {"field": "body", "query": "seal"},
        "diversify": {"field": "v"},
    });
    let reply = (200, json!({"position": 9, "results": []}).to_string().into());
    let tenant = create_tenant(ClientOptions::new([start_server(vec![reply]).await.0]));
    for get_option in options {
        for number in [f64::NAN, f64::INFINITY, f64::NEG_INFINITY] {
            let mut search = serde_json::from_value(search.clone()).unwrap();
            *get_option(&mut search) = Some(number);
            let request = QueryRequest { queries: vec![search.into()], ..Default::default() };
            let message = tenant.query(request).await.unwrap_err().to_string();
            assert!(message.contains(&format!("is {number}, but must be finite")), "{message}");
        }
    }
}
