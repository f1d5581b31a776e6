//! Retry behaviour against a scripted server.

#![allow(clippy::disallowed_methods)]

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::http::StatusCode;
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

/// Serves `replies` in order, and returns the server's URL and the bodies that it receives.
async fn start_server(replies: Vec<Reply>) -> (String, Arc<Mutex<Vec<Value>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let received_bodies = bodies.clone();
    let router = axum::Router::new().fallback(async move |body: String| {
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
        ([Overloaded, Forbidden], Outcome::Refused),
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
async fn reply_of_a_proxy_is_an_unknown_attempt() {
    let replies = vec![(502, b"Bad Gateway".to_vec()), create_error_reply(ErrorCode::Forbidden)];
    let tenant = create_tenant(ClientOptions::new([start_server(replies).await.0]));
    let error = tenant.commit(&Transaction::new().into()).await.unwrap_err();
    assert_eq!(error.get_outcome(), Outcome::Unknown);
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
        let router = axum::Router::new().fallback(async move |_body: String| {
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
