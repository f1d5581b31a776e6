//! Persistence, authentication, admin endpoints and injected faults of the simulator.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use lantern_bucket::{Bucket, Condition, ErrorKind, ListRequest, Priority, simulated::ShardSet};
use lantern_runtime::Runtime;
use lantern_s3sim::Server;
use serde_json::{Value, json};

use crate::{connect, connect_to_simulator, start_sharded_simulator, start_simulator};

async fn call_admin(server: &Server, method: &str, path: &str, body: Value) -> (u16, Value) {
    let url = format!("{}/_admin/{path}", server.get_url());
    let body = Full::new(Bytes::from(body.to_string()));
    let request = http::Request::builder().method(method).uri(url).body(body).unwrap();
    let response =
        Client::builder(TokioExecutor::new()).build_http().request(request).await.unwrap();
    let status = response.status().as_u16();
    (status, serde_json::from_slice(&response.collect().await.unwrap().to_bytes()).unwrap())
}

async fn change_profile(server: &Server, change: Value) {
    let (status, reply) = call_admin(server, "PUT", "profile", change).await;
    assert_eq!(status, 200, "{reply}");
}

/// The first simulator runs on a runtime of its own, whose end releases the directory lock.
#[test]
fn objects_survive_a_restart_with_a_torn_journal() {
    let directory = tempfile::tempdir().unwrap();
    let flags = ["--data-dir", directory.path().to_str().unwrap()];
    let etag = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let server = start_simulator(&flags).await.unwrap();
        assert!(start_simulator(&flags).await.is_err(), "the directory must be locked");
        let backend = connect_to_simulator(&server, "client");
        for key in ["kept", "deleted"] {
            backend.put(key, "old".into(), Condition::Absent).await.unwrap();
        }
        backend.put("kept", "refused".into(), Condition::Absent).await.unwrap_err();
        backend.delete_many(&["deleted".into()]).await.unwrap();
        backend.put("kept", "new".into(), Condition::None).await.unwrap()
    });
    let journal_path = directory.path().join("journal");
    let journal = std::fs::read_to_string(&journal_path).unwrap();
    std::fs::write(journal_path, journal + "\n{\"key\":\"lantern/a/prefix/kept\",\"obj").unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let server = start_simulator(&flags).await.unwrap();
        let backend = connect_to_simulator(&server, "client");
        let object = backend.get("kept", None).await.unwrap().unwrap();
        assert_eq!((object.bytes, object.etag), ("new".into(), etag));
        assert_eq!(backend.list_page(&ListRequest::new("")).await.unwrap().objects.len(), 1);
        assert_eq!(std::fs::read_dir(directory.path().join("objects")).unwrap().count(), 1);
    });
}

#[tokio::test]
async fn admin_routes_refuse_other_origins_and_hosts() {
    let (gateway, shards) = start_sharded_simulator().await;
    for url in [gateway.get_url(), shards[0].get_url()] {
        for (name, value, expected_status) in [
            ("origin", "http://page.example", 403),
            ("host", "page.example", 403),
            ("origin", &url, 200),
            ("host", "localhost", 200),
        ] {
            let request = http::Request::get(format!("{url}/_admin/stats")).header(name, value);
            let client = Client::builder(TokioExecutor::new()).build_http();
            let response = client.request(request.body(String::new()).unwrap()).await.unwrap();
            assert_eq!(response.status(), expected_status, "{name}: {value}");
        }
    }
}

#[tokio::test]
async fn wrong_secret_key_is_rejected() {
    let server = start_simulator(&["--in-memory"]).await.unwrap();
    let backend = connect(server.get_url(), "", "client", "wrong-secret");
    let error = backend.put("key", "value".into(), Condition::None).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::Rejected);
}

#[tokio::test]
async fn statistics_count_requests_and_bytes() {
    let server = start_simulator(&["--in-memory"]).await.unwrap();
    let backend = connect_to_simulator(&server, "client");
    let etag = backend.put("key", "value".into(), Condition::Absent).await.unwrap();
    let error = backend.put("missing", "x".into(), Condition::Matches(etag)).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::PreconditionFailed);
    backend.get("key", Some(1..3)).await.unwrap();
    backend.head("key").await.unwrap();
    let expected = json!({
        "requests": {"put": 2, "get": 1, "head": 1, "list": 0, "delete": 0},
        "throttled": 0, "bytes_in": 6, "bytes_out": 2, "stored_bytes": 5, "object_count": 1,
    });
    assert_eq!(call_admin(&server, "GET", "stats", Value::Null).await, (200, expected));
}

#[tokio::test]
async fn settings_of_an_access_key_overlay_the_common_ones() {
    let server = start_simulator(&["--in-memory", "--set", "read_latency.max_ms=7"]).await.unwrap();
    let get_settings = async |path| call_admin(&server, "GET", path, Value::Null).await.1;
    assert_eq!(get_settings("profile").await["read_latency"]["max_ms"], 7.0);
    change_profile(&server, json!({"access_key": "a", "throttle_probability": 1})).await;
    change_profile(&server, json!({"name": "hostile", "write_latency": {"sigma": 1}})).await;
    let settings = get_settings("profile?access_key=a").await;
    assert_eq!(
        (&settings["name"], &settings["throttle_probability"]),
        (&json!("hostile"), &json!(1.0))
    );
    assert_eq!(
        settings["write_latency"],
        json!({"median_ms": 45.0, "sigma": 1.0, "min_ms": 20.0, "max_ms": 150.0})
    );
    change_profile(&server, json!({"access_key": "a", "reset": true})).await;
    let common_settings = get_settings("profile").await;
    assert_eq!(get_settings("profile?access_key=a").await, common_settings);
    for (change, cause) in [
        (json!({"name": "friendly"}), "friendly"),
        (json!({"listing_lag_ms": 1, "throtle_probability": 1}), "throtle_probability"),
        (json!({"throttle_probability": 2}), "throttle_probability"),
        (json!({"unreachable": 1}), "unreachable"),
        (json!({"stalled_shards": [20]}), "stalled_shards"),
        (json!({"access_key": "a", "stalled_shards": [0]}), "stalled_shards"),
    ] {
        let (status, reply) = call_admin(&server, "PUT", "profile", change).await;
        assert!(status == 400 && reply["error"].as_str().unwrap().contains(cause), "{reply}");
    }
    change_profile(&server, common_settings.clone()).await;
    assert_eq!(get_settings("profile").await, common_settings);
}

#[tokio::test]
async fn gateway_spreads_keys_and_counts_a_broadcast_once() {
    let (gateway, shards) = start_sharded_simulator().await;
    let backend = connect_to_simulator(&gateway, "client");
    let keys: Vec<_> = (0..60).map(|index| index.to_string()).collect();
    for key in &keys {
        backend.put(key, "value".into(), Condition::Absent).await.unwrap();
    }
    backend.delete_many(&keys[..10]).await.unwrap();
    assert_eq!(backend.list_page(&ListRequest::new("")).await.unwrap().objects.len(), 50);
    let statistics = call_admin(&gateway, "GET", "stats", Value::Null).await.1;
    assert_eq!(
        statistics["requests"],
        json!({"put": 60, "get": 0, "head": 0, "list": 1, "delete": 1})
    );
    assert_eq!(statistics["object_count"], 50);
    for shard in &shards {
        assert!(
            call_admin(shard, "GET", "stats", Value::Null).await.1["object_count"].as_u64()
                > Some(5)
        );
    }
}

#[tokio::test]
async fn each_fault_reaches_only_its_access_key() {
    check_faults(start_simulator(&["--in-memory"]).await.unwrap(), false).await;
}

#[tokio::test]
async fn each_fault_passes_through_a_gateway() {
    let (gateway, _shards) = start_sharded_simulator().await;
    check_faults(gateway, true).await;
}

#[tokio::test]
async fn stalled_shards_hold_their_keys_until_they_resume() {
    let (gateway, _shards) = start_sharded_simulator().await;
    let backend = connect_to_simulator(&gateway, "client");
    let get_shard = |key| ShardSet::from_key(&format!("lantern/a/prefix/{key}"));
    assert_ne!(get_shard("stalled"), get_shard("healthy"));
    let indexes = Vec::from_iter(get_shard("stalled").iterate_indexes());
    change_profile(&gateway, json!({"stalled_shards": indexes})).await;
    let mut stalled_put = backend.put("stalled", "value".into(), Condition::Absent);
    assert!(tokio::time::timeout(Duration::from_millis(200), &mut stalled_put).await.is_err());
    backend.put("healthy", "value".into(), Condition::Absent).await.unwrap();
    assert_eq!(call_admin(&gateway, "GET", "stats", Value::Null).await.1["object_count"], 1);
    change_profile(&gateway, json!({"stalled_shards": []})).await;
    stalled_put.await.unwrap();
}

async fn check_faults(server: Server, is_sharded: bool) {
    let healthy_backend = connect_to_simulator(&server, "healthy");
    for (setting, expected_kind, is_applied) in [
        ("throttle_probability", ErrorKind::Throttled, false),
        ("cut_upload_probability", ErrorKind::Unavailable, false),
        ("lost_response_probability", ErrorKind::Unavailable, true),
    ] {
        change_profile(&server, json!({"access_key": setting, setting: 1})).await;
        let backend = connect_to_simulator(&server, setting);
        for index in 0..8 {
            let key = format!("{setting}/{index}");
            let error =
                backend.put(&key, vec![7; 1 << 20].into(), Condition::Absent).await.unwrap_err();
            assert_eq!(error.kind, expected_kind, "{error}");
            assert_eq!(healthy_backend.head(&key).await.unwrap().is_some(), is_applied, "{key}");
        }
    }

    change_profile(&server, json!({"access_key": "partial", "partial_delete_probability": 1}))
        .await;
    let keys: Vec<_> = (0..8).map(|index| format!("lost_response_probability/{index}")).collect();
    let failed_keys = connect_to_simulator(&server, "partial").delete_many(&keys).await.unwrap();
    assert!(!failed_keys.is_empty());
    for key in &keys {
        // Only one shard injects the fault, so another may delete a key that is reported as failed.
        let is_stored = healthy_backend.head(key).await.unwrap().is_some();
        assert!(is_stored == failed_keys.contains(key) || (is_sharded && !is_stored), "{key}");
    }

    change_profile(&server, json!({"access_key": "isolated", "unreachable": true})).await;
    let backend = connect_to_simulator(&server, "isolated");
    assert!(tokio::time::timeout(Duration::from_millis(200), backend.head("key")).await.is_err());
    change_profile(&server, json!({"access_key": "isolated", "unreachable": false})).await;
    assert_eq!(backend.head("key").await.unwrap(), None);
}

#[cfg(feature = "external-s3")]
#[tokio::test]
async fn boto3_works_against_the_simulator() {
    let server = start_simulator(&["--in-memory"]).await.unwrap();
    let python = std::env::var("LANTERN_TEST_PYTHON").expect("use scripts/with-external-s3");
    let mut command = tokio::process::Command::new(python);
    command.args(["tests/contract/check_boto3.py", &server.get_url()]);
    assert!(command.status().await.unwrap().success());
}

#[tokio::test]
async fn copy_that_is_answered_with_an_empty_body_is_detected() {
    let server = start_simulator(&["--in-memory", "--set", "empty_copy_probability=1"]).await;
    let backend = connect_to_simulator(server.as_ref().unwrap(), "client");
    backend.put("source", "content".into(), Condition::Absent).await.unwrap();
    backend.copy("source", "copy").await.unwrap();
    assert_eq!(backend.head("copy").await.unwrap(), None);

    let bucket = Bucket::new(backend.clone(), Runtime::from_current());
    let copy = |key: &str| bucket.copy_objects(vec![("source".into(), key.into())], Priority::Log);
    assert_eq!(copy("copy").await.unwrap(), [""; 0]);
    assert_eq!(backend.get("copy", None).await.unwrap().unwrap().bytes, "content");
    // A proxy that drops `x-amz-copy-source` turns the copy into the PUT of an empty object.
    backend.put("empty", "".into(), Condition::Absent).await.unwrap();
    assert_eq!(copy("empty").await.unwrap_err().get_kind(), ErrorKind::Rejected);
}
