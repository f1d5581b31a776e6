//! Each limit of the API gives its error under a small memory budget, and the node goes on serving.

use serde_json::{Value, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use crate::harness::{TestCluster, send_request};

#[tokio::test]
async fn every_limit_is_refused_and_changes_nothing() {
    let flags = vec!["--memory-limit=512MiB".into()];
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, flags).await;
    let create_commit = |request_id: &str, operations: Vec<Value>| {
        ("POST /v1/tenants/t/commit", json!({"request_id": request_id, "operations": operations}))
    };
    let create_query =
        |queries: Vec<Value>| ("POST /v1/tenants/t/query", json!({"queries": queries}));
    let upsert = |id: &str, value: Value| json!({"op": "upsert", "id": id, "fields": {"a": value}});
    let create_text = |byte_count| Value::from("x".repeat(byte_count));

    assert_eq!(cluster.call_route("PUT /v1/tenants/t", json!({})).await.0, 201);
    let (route, body) =
        create_commit("rows", (0..100).map(|id| upsert(&id.to_string(), json!(1))).collect());
    assert_eq!(cluster.call_route(route, body).await.0, 200);

    let patch_all = |max_rows, value| {
        vec![
            json!({"op": "patch_where", "filter": {"a": 1}, "max_rows": max_rows, "set": {"b": value}}),
        ]
    };
    let nested = (0..64).fold(json!(0), |value, _| json!([value]));
    let steps = vec![json!({"direction": "out"}); 9];
    for (limit, (route, body)) in [
        ("request size", create_commit("1", vec![upsert("a", create_text(1 << 19)); 65])),
        ("operations", create_commit("2", vec![upsert("a", json!(1)); 10_001])),
        ("effects", create_commit("3", patch_all(100, create_text(700 << 10)))),
        ("row size", create_commit("4", vec![upsert("a", create_text(1 << 20))])),
        ("id length", create_commit("5", vec![upsert(&"x".repeat(513), json!(1))])),
        ("depth", create_commit("6", vec![upsert("a", nested)])),
        ("max_rows", create_commit("7", patch_all(100_001, json!(1)))),
        ("matches", create_commit("8", patch_all(99, json!(1)))),
        ("queries", create_query(vec![json!({"type": "count"}); 33])),
        ("limit", create_query(vec![json!({"type": "scan", "limit": 10_001})])),
        ("hops", create_query(vec![json!({"type": "traverse", "start": "0", "steps": steps})])),
        ("dimensions", ("PUT /v1/tenants/t", json!({"vectors": {"v": {"dimensions": 8193}}}))),
    ] {
        let (status, reply) = cluster.call_route(route, body).await;
        assert_eq!(
            (status, &reply["error"]["code"]),
            (413, &json!("limit_exceeded")),
            "{limit}: {reply}"
        );
    }

    // These 24 MiB would take 2 GiB once parsed.
    let objects = r#"{"a":0},"#.repeat(3 << 20);
    let body = format!(
        r#"{{"request_id":"9","operations":[{{"op":"upsert","id":"a","fields":{{"a":[{objects}0]}}}}]}}"#
    );
    let request = cluster.create_request(0, "POST /v1/tenants/t/commit", &Value::Null).body(body);
    assert_eq!(send_request(request).await.0, 413);

    let (route, body) =
        create_query(vec![json!({"type": "count", "filter": {"b": {"$exists": false}}})]);
    assert_eq!(cluster.call_route(route, body).await.1["results"][0]["count"], 100);
    let (route, body) = create_commit(
        "largest",
        (0..63).map(|id| upsert(&format!("l{id}"), create_text(1 << 19))).collect(),
    );
    let (status, reply) = cluster.call_route(route, body).await;
    assert_eq!(status, 200, "{reply}");
}

#[tokio::test]
async fn connections_beyond_their_memory_share_are_served_and_closed() {
    let flags = vec!["--memory-limit=128MiB".into()];
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, flags).await;
    let address = cluster.processes.get_node_url(0).replace("http://", "");
    let mut open_sockets = Vec::new();
    for _ in 0..500 {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(b"HEAD /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n").await.unwrap();
        let mut head = Vec::new();
        while !head.ends_with(b"\r\n\r\n") {
            assert_ne!(socket.read_buf(&mut head).await.unwrap(), 0);
        }
        let head = String::from_utf8(head).unwrap();
        assert!(head.starts_with("HTTP/1.1 200") && head.contains("content-length: 15"), "{head}");
        open_sockets.extend((!head.contains("connection: close")).then_some(socket));
    }
    assert!((300..450).contains(&open_sockets.len()), "{}", open_sockets.len());

    const GOAWAY_FRAME_TYPE: u32 = 7;
    let mut socket = TcpStream::connect(&address).await.unwrap();
    socket.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0").await.unwrap();
    let read_until_goaway = async {
        while let length_and_type = socket.read_u32().await.unwrap()
            && length_and_type & 0xff != GOAWAY_FRAME_TYPE
        {
            socket.read_exact(&mut vec![0; 5 + (length_and_type >> 8) as usize]).await.unwrap();
        }
    };
    tokio::time::timeout(std::time::Duration::from_secs(60), read_until_goaway).await.unwrap();
}

#[tokio::test]
async fn errors_have_the_documented_shape_and_headers() {
    let cluster = TestCluster::start().await;
    for (route, expected_status, expected_code) in [
        ("GET /v1/tenants/missing", 404, "tenant_not_found"),
        ("GET /v1/tenants/-bad", 400, "invalid_request"),
        ("GET /v1/tenants/a%2Fb", 400, "invalid_request"),
        ("GET /v1/tenants?limt=3", 400, "invalid_request"),
        ("GET /v1/tenants/t/commit", 405, "method_not_allowed"),
        ("GET /v2", 404, "not_found"),
    ] {
        let response = cluster.create_request(0, route, &Value::Null).send().await.unwrap();
        assert_eq!(response.status(), expected_status, "{route}");
        assert!(response.headers().contains_key("lantern-trace-id"), "{route}");
        let reply: Value = serde_json::from_slice(&response.bytes().await.unwrap()).unwrap();
        assert_eq!(reply["error"]["code"], expected_code, "{route}");
        assert_eq!(reply["error"]["retryable"], false, "{route}");
    }
    let response = cluster.create_request(0, "PUT /v1/tenants/t", &json!({})).send().await.unwrap();
    assert_eq!(response.headers()["lantern-owner"], cluster.processes.get_node_url(0));
}

#[tokio::test]
async fn connection_beyond_the_memory_share_is_closed_if_its_request_head_stalls() {
    let flags = vec!["--memory-limit=128MiB".into()];
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, flags).await;
    let address = cluster.processes.get_node_url(0).replace("http://", "");
    let mut closures = Vec::new();
    for _ in 0..500 {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(b"GET /healthz HTTP/1.1\r\nhost: localhost\r\nx-padding: ").await.unwrap();
        closures.push(Box::pin(async move { drop(socket.read_to_end(&mut Vec::new()).await) }));
    }
    let first_closure = futures::future::select_all(closures);
    let result = tokio::time::timeout(std::time::Duration::from_secs(60), first_closure).await;
    assert!(result.is_ok(), "every stalled connection is still open");
}

/// Hyper has buffered the start of the second head, so no read starts its timer.
#[tokio::test]
async fn stalled_head_behind_a_complete_request_times_out() {
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, Vec::new()).await;
    let address = cluster.processes.get_node_url(0).replace("http://", "");
    let is_closed_after = async |text: String| {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(text.as_bytes()).await.unwrap();
        let timeout = std::time::Duration::from_secs(60);
        tokio::time::timeout(timeout, socket.read_to_end(&mut Vec::new())).await.is_ok()
    };
    let head = "GET /healthz HTTP/1.1\r\nhost: localhost\r\n";
    let chunked_request = format!("{head}transfer-encoding: chunked\r\n\r\n0\r\n\r\n");
    let (is_plain_closed, is_pipelined_closed, is_closed_behind_chunks, is_idle_closed) = tokio::join!(
        is_closed_after(head.to_owned()),
        is_closed_after(format!("{head}\r\n{head}")),
        is_closed_after(format!("{chunked_request}{head}")),
        is_closed_after(chunked_request.clone())
    );
    assert!(is_plain_closed);
    assert!(is_pipelined_closed, "a pipelined head has no timeout");
    assert!(is_closed_behind_chunks, "a head behind a chunked body has no timeout");
    assert!(!is_idle_closed, "a connection that is idle after a chunked body has the head timeout");
}

#[tokio::test]
async fn unfinished_uploads_of_one_tenant_leave_memory_for_the_requests_of_another() {
    let flags = vec!["--memory-limit=128MiB".into()];
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 1, flags).await;
    let schema = json!({"text": {"body": {"language": "english"}}});
    assert_eq!(cluster.call_route("PUT /v1/tenants/neighbor", schema).await.0, 201);
    let (address, text) =
        (cluster.processes.get_node_url(0).replace("http://", ""), "x".repeat(500_000));
    let operations = json!([{"op": "upsert", "id": "a", "fields": {"payload": text}}]);
    let batch = format!(
        r#"{{"commits": [{{"tenant": "neighbor", "request_id": "a", "operations": {operations}}}]}}"#
    );
    let search = format!(
        r#"{{"tenants": [{{"name": "neighbor"}}], {} "queries": [{{"type": "search", "text": {{"field": "body", "query": "log"}}}}]}}"#,
        " ".repeat(text.len())
    );
    for (path, body) in [("/v1/commits", batch), ("/v1/query", search)] {
        let bulk_body = body.replace("neighbor", "bulk");
        let head = format!(
            "POST {path} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}\r\n\r\n",
            bulk_body.len() + 1
        );
        let mut replies = Vec::new();
        for _ in 0..100 {
            let mut socket = TcpStream::connect(&address).await.unwrap();
            // The node may close a refused upload.
            let _ = socket.write_all([&head[..], &bulk_body].concat().as_bytes()).await;
            replies.push(Box::pin(async move { socket.read_u8().await.is_ok() }));
        }
        // No upload is complete, so the first reply shows that `bulk` has used up its share.
        let (_, _, _uploads) = futures::future::select_all(replies).await;
        let request = cluster.create_request(0, &format!("POST {path}"), &Value::Null).body(body);
        let (status, reply) = send_request(request).await;
        assert!(status == 200 && !reply.to_string().contains("error"), "{path}: {reply}");
    }
}
