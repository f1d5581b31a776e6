//! `POST /v1/commits`: each commit has its own tenant, permission, conditions and outcome.

use serde_json::{Value, json};

use crate::{
    access::{call_with_token, create_token, start_secured_cluster},
    harness::{TestCluster, send_request},
    support::wait_until,
};

const BATCH_ROUTE: &str = "POST /v1/commits";

fn create_commit(tenant: &str, request_id: &str) -> Value {
    let fields = json!({"tenant": "a field", "text": "\"}],{\\", "incarnation": [{}]});
    let operations = json!([{"op": "upsert", "id": request_id, "fields": fields}]);
    json!({"tenant": tenant, "request_id": request_id, "operations": operations})
}

fn add_key(mut commit: Value, key: &str, value: Value) -> Value {
    commit[key] = value;
    commit
}

/// Returns the error code of each result, or `committed`.
fn list_codes(reply: &Value) -> Vec<&str> {
    let results = reply["results"].as_array().unwrap().iter();
    results.map(|result| result["error"]["code"].as_str().unwrap_or("committed")).collect()
}

async fn count_rows(cluster: &TestCluster, tenant: &str) -> Value {
    let route = format!("GET /v1/tenants/{tenant}");
    cluster.call_route(&route, Value::Null).await.1["row_count"].take()
}

#[tokio::test]
async fn largest_batch_reaches_all_owners_and_each_commit_takes_effect_once() {
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 3, Vec::new()).await;
    let (tenants, mut owners) = (Vec::from_iter((0..20).map(|index| format!("t{index}"))), vec![]);
    for tenant in &tenants {
        let route = format!("PUT /v1/tenants/{tenant}");
        owners.push(cluster.call_route(&route, json!({})).await.1["owner"].take());
    }
    assert!(owners.iter().any(|owner| *owner != owners[0]));
    let commits = (0..1000).map(|index| create_commit(&tenants[index % 20], &format!("r{index}")));
    let batch = json!({"commits": Vec::from_iter(commits)});

    let (status, first) = cluster.call_route(BATCH_ROUTE, batch.clone()).await;
    assert_eq!((status, list_codes(&first)), (200, vec!["committed"; 1000]));
    assert_eq!(first["statuses"], json!(vec![200; 1000]));
    assert_eq!(first["owners"], json!(Vec::from_iter(owners.iter().cycle().take(1000))));
    let (_, second) = send_request(cluster.create_request(1, BATCH_ROUTE, &batch)).await;
    for index in 0..1000 {
        assert_eq!(first["results"][index]["replayed"], false);
        let expected = add_key(first["results"][index].clone(), "replayed", true.into());
        assert_eq!(second["results"][index], expected);
    }
    for tenant in &tenants {
        assert_eq!(count_rows(&cluster, tenant).await, 50);
    }

    // The single route knows the same request id with the same content.
    let mut commit = create_commit("t7", "r7");
    commit.as_object_mut().unwrap().remove("tenant");
    let (_, reply) = cluster.call_route("POST /v1/tenants/t7/commit", commit.clone()).await;
    assert_eq!(reply, second["results"][7]);
    let query = json!({"queries": [{"type": "get", "ids": ["r7"]}]});
    let (_, reply) = cluster.call_route("POST /v1/tenants/t7/query", query).await;
    assert_eq!(reply["results"][0]["rows"][0]["fields"], commit["operations"][0]["fields"]);
    assert_eq!(reply["results"][0]["rows"][0]["version"], first["results"][7]["position"]);
}

#[tokio::test]
async fn failed_commit_changes_no_other_result() {
    let cluster = TestCluster::start().await;
    cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    cluster.call_route("DELETE /v1/tenants/t/fields/dropped", Value::Null).await;
    let commit_with = |id, key, value| add_key(create_commit("t", id), key, value);
    let in_generation =
        |id, value| add_key(commit_with(id, "incarnation", json!(1)), "drop_generation", value);
    let cases = [
        (create_commit("t", "a"), "committed"),
        (create_commit("absent", "b"), "tenant_not_found"),
        (create_commit("not a name", "c"), "invalid_request"),
        (json!({"request_id": "d", "operations": []}), "invalid_request"),
        (json!(["t"]), "invalid_request"),
        (commit_with("e", "unknown_key", json!(1)), "invalid_request"),
        (
            commit_with("f", "preconditions", json!([{"id": "x", "version": 1}])),
            "precondition_failed",
        ),
        (commit_with("g", "incarnation", json!(99)), "tenant_not_found"),
        (commit_with("h", "incarnation", json!("1")), "invalid_request"),
        (commit_with("i", "drop_generation", json!(1)), "invalid_request"),
        (in_generation("j", json!(0)), "schema_conflict"),
        (in_generation("k", json!(1)), "committed"),
    ];
    let (commits, expected_codes): (Vec<_>, Vec<_>) = cases.into_iter().unzip();
    let (status, reply) = cluster.call_route(BATCH_ROUTE, json!({"commits": commits})).await;
    assert_eq!((status, list_codes(&reply)), (200, expected_codes), "{reply}");
    assert_eq!(
        reply["statuses"],
        json!([200, 404, 400, 400, 400, 400, 412, 404, 400, 400, 409, 200])
    );
    assert_eq!(reply["results"][6]["error"]["outcome"], "aborted");
    assert_eq!(count_rows(&cluster, "t").await, 2);

    let metrics = cluster.create_request(0, "GET /metrics", &Value::Null).send().await.unwrap();
    let metrics = metrics.text().await.unwrap();
    for series in [r#"{route="commit",status="200"} 2"#, r#"{route="commit_batch",status="200"} 1"#]
    {
        assert!(metrics.contains(&format!("lantern_http_requests_total{series}\n")), "{series}");
    }
}

#[tokio::test]
async fn invalid_batch_is_refused_before_any_commit() {
    let cluster = TestCluster::start().await;
    cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    let commit = create_commit("t", "a");
    let valid_body = json!({"commits": [commit]}).to_string();
    let create_request = |body| cluster.create_request(0, BATCH_ROUTE, &Value::Null).body(body);
    for (request, expected_status, expected_text) in [
        (create_request(json!({"commits": vec![&commit; 1001]}).to_string()), 413, "1000"),
        (create_request(json!({"commits": [commit], "x": 1}).to_string()), 400, "commits"),
        (create_request(valid_body[..valid_body.len() - 1].to_owned()), 400, "commits"),
        (create_request(valid_body.clone() + &" ".repeat(32 << 20)), 413, "33554432"),
        (create_request(valid_body.clone()).header("Lantern-Incarnation", 1), 400, "incarnation"),
    ] {
        let (status, reply) = send_request(request).await;
        assert_eq!((status, &reply["error"]["outcome"]), (expected_status, &json!("refused")));
        assert!(reply["error"]["message"].as_str().unwrap().contains(expected_text), "{reply}");
    }
    assert_eq!(count_rows(&cluster, "t").await, 0);
    let (status, reply) = cluster.call_route(BATCH_ROUTE, json!({"commits": []})).await;
    assert_eq!((status, &reply["results"]), (200, &json!([])));
}

#[tokio::test]
async fn token_is_checked_for_each_tenant() {
    let audit_file = tempfile::NamedTempFile::new().unwrap();
    let flag = format!("--audit-log={}", audit_file.path().display());
    let cluster = start_secured_cluster(vec![flag]).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes read,admin").await;
    let token = create_token(&cluster, "--tenant-prefix own --scopes write").await;
    for tenant in ["own", "other"] {
        call_with_token(&cluster, &root_token, &format!("PUT /v1/tenants/{tenant}"), json!({}))
            .await;
    }
    let commits = ["own", "other", "absent"].map(|tenant| create_commit(tenant, "a"));
    let batch = json!({"commits": commits});
    assert_eq!(cluster.call_route(BATCH_ROUTE, batch.clone()).await.0, 401);
    let (_, reply) = call_with_token(&cluster, &root_token, BATCH_ROUTE, batch.clone()).await;
    assert_eq!(list_codes(&reply), ["forbidden"; 3]);
    let (_, reply) = call_with_token(&cluster, &token, BATCH_ROUTE, batch).await;
    assert_eq!(list_codes(&reply), ["committed", "forbidden", "forbidden"]);
    assert_eq!(reply["owners"][1], Value::Null);

    let list_denied_tenants = async || {
        let text = std::fs::read_to_string(audit_file.path()).unwrap();
        let entries = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
        let denials = entries.filter(|entry| entry["status"] == 403);
        Some(Vec::from_iter(denials.map(|entry| entry["tenant"].clone())))
            .filter(|names| names.len() >= 5)
    };
    let denied_tenants = wait_until("the denials are in the audit log", list_denied_tenants).await;
    assert_eq!(denied_tenants, ["own", "other", "absent", "other", "absent"]);

    // Neither of two `tenant` keys wins, however the second is spelled.
    let body = r#"{"commits": [{"tenant": "own", "ten\u0061nt": "other", "request_id": "b",
        "operations": [{"op": "upsert", "id": "b"}]}]}"#;
    let request = cluster.create_request(0, BATCH_ROUTE, &Value::Null).bearer_auth(&token);
    assert_eq!(list_codes(&send_request(request.body(body)).await.1), ["invalid_request"]);
    for (tenant, row_count) in [("own", 1), ("other", 0)] {
        let route = format!("GET /v1/tenants/{tenant}");
        let (_, description) = call_with_token(&cluster, &root_token, &route, Value::Null).await;
        assert_eq!(description["row_count"], row_count);
    }
}
