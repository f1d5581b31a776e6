//! Tokens, TLS and origins: nothing crosses tenants or scopes, and no secret is logged.

use serde_json::{Value, json};

use crate::harness::{TestCluster, create_command, run_command, send_request};
use crate::support::wait_until;

pub async fn start_secured_cluster(mut flags: Vec<String>) -> TestCluster {
    let directory = tempfile::tempdir().unwrap();
    let mut command =
        create_command(directory.path(), "token add-key --auth-keys keys --key-id old");
    run_command(&mut command).await.unwrap();
    flags.push(format!("--auth-keys={}", directory.path().join("keys").display()));
    TestCluster::start_in(directory, 2, flags).await
}

pub async fn create_token(cluster: &TestCluster, flags: &str) -> String {
    cluster.run_lantern(&format!("token create --auth-keys keys {flags}")).await.unwrap()
}

pub async fn call_with_token(
    cluster: &TestCluster,
    token: &str,
    route: &str,
    body: Value,
) -> (u16, Value) {
    send_request(cluster.create_request(0, route, &body).bearer_auth(token)).await
}

fn create_commit(text: &str) -> Value {
    let upsert = |id| json!({"op": "upsert", "id": id, "fields": {"text": text}});
    json!({"request_id": "same-id", "operations": [upsert("a"), upsert("b")]})
}

#[tokio::test]
async fn every_documented_route_enforces_its_scope_and_tenant() {
    let cluster = start_secured_cluster(vec!["--log=debug".into()]).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes read,write,admin").await;
    let foreign_token =
        create_token(&cluster, "--tenant-prefix lab-b --scopes read,write,admin").await;
    let expired_token =
        create_token(&cluster, "--all-tenants --scopes read,write,admin --ttl 0s").await;
    let mut scoped_tokens = Vec::new();
    for scope in ["read", "write", "admin"] {
        let token = create_token(&cluster, &format!("--tenants lab-a --scopes {scope}")).await;
        scoped_tokens.push((scope, token));
    }

    let (_, document) =
        call_with_token(&cluster, &root_token, "GET /openapi.json", Value::Null).await;
    let mut tenant_route_count = 0;
    for (template, operations) in document["paths"].as_object().unwrap() {
        for (method, operation) in operations.as_object().unwrap() {
            let path = ["{id}", "{name}", "{position}"]
                .iter()
                .fold(template.replace("{tenant}", "lab-a"), |path, name| path.replace(name, "1"));
            let route = format!("{} {path}", method.to_uppercase());
            let get_status =
                async |token: &str| call_with_token(&cluster, token, &route, json!({})).await.0;
            let is_open = ["/healthz", "/readyz"].contains(&path.as_str());
            assert_eq!(cluster.call_route(&route, json!({})).await.0 != 401, is_open, "{route}");
            assert_eq!(get_status(&expired_token).await != 401, is_open, "{route}");
            if template.contains("{tenant}") {
                tenant_route_count += 1;
                assert_eq!(get_status(&foreign_token).await, 403, "{route}");
                for (scope, token) in &scoped_tokens {
                    let is_allowed = operation["description"].as_str().unwrap().contains(scope);
                    assert_eq!(get_status(token).await != 403, is_allowed, "{route} with {scope}");
                }
            }
        }
    }
    for token in scoped_tokens.iter().map(|(_, token)| token).chain([&foreign_token]) {
        let (route, body) =
            ("POST /v1/cluster/eviction-suspension", json!({"duration_seconds": 1}));
        assert_eq!(call_with_token(&cluster, token, route, body).await.0, 403);
    }
    assert_eq!(tenant_route_count, 27);
    assert_eq!(
        call_with_token(&cluster, &foreign_token, "GET /v1/cluster", Value::Null).await.0,
        403
    );
    assert_eq!(
        call_with_token(&cluster, &root_token, "POST /internal/peer", json!({})).await.0,
        401
    );

    let key_file: Value =
        serde_json::from_slice(&std::fs::read(cluster.directory.path().join("keys")).unwrap())
            .unwrap();
    let logs =
        [0, 1].map(|node| std::fs::read_to_string(cluster.processes.get_log_path(node)).unwrap());
    assert!(logs[0].contains("trace_id"));
    let secrets = [
        root_token.rsplit('.').next().unwrap(),
        key_file["keys"][0]["k"].as_str().unwrap(),
        &cluster.processes.get_bucket().secret_access_key,
    ];
    assert!(secrets.iter().all(|secret| !logs.concat().contains(secret)));
}

#[tokio::test]
async fn request_ids_cursors_and_listings_stay_inside_a_tenant() {
    let cluster = start_secured_cluster(Vec::new()).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes read,write,admin").await;
    let call = async |route: &str, body| call_with_token(&cluster, &root_token, route, body).await;
    let scan =
        |cursor: &Value| json!({"queries": [{"type": "scan", "limit": 1, "cursor": cursor}]});
    let mut cursors = Vec::new();
    for tenant in ["lab", "lab-a", "lab-b"] {
        assert_eq!(call(&format!("PUT /v1/tenants/{tenant}"), json!({})).await.0, 201);
        let (_, reply) =
            call(&format!("POST /v1/tenants/{tenant}/commit"), create_commit(tenant)).await;
        assert_eq!(reply["replayed"], false, "{reply}");
        call(&format!("POST /v1/tenants/{tenant}/checkpoint"), Value::Null).await;
        // One of the two nodes forwards the request.
        for node in [0, 1] {
            let route = format!("POST /v1/tenants/{tenant}/query");
            let request = cluster.create_request(node, &route, &scan(&Value::Null));
            let (_, reply) = send_request(request.bearer_auth(&root_token)).await;
            assert_eq!(reply["results"][0]["rows"][0]["fields"]["text"], tenant);
            cursors.push(reply["results"][0]["next_cursor"].clone());
        }
    }
    assert_eq!(call("POST /v1/tenants/lab/query", scan(&cursors[0])).await.0, 200);
    assert_eq!(call("POST /v1/tenants/lab-b/query", scan(&cursors[0])).await.0, 400);

    for (flags, expected) in [
        ("--tenants lab-a,missing", json!(["lab-a"])),
        ("--tenant-prefix lab-", json!(["lab-a", "lab-b"])),
    ] {
        let token = create_token(&cluster, &format!("{flags} --scopes read")).await;
        let (_, page) = call_with_token(&cluster, &token, "GET /v1/tenants", Value::Null).await;
        assert_eq!(page, json!({"tenants": expected}));
    }
}

#[tokio::test]
async fn keys_and_certificates_reload_without_a_restart() {
    let certificate_directory = tempfile::tempdir().unwrap();
    let [certificate_path, key_path] =
        ["cert", "key"].map(|name| certificate_directory.path().join(name));
    let write_certificate = || {
        let generated = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(&key_path, generated.signing_key.serialize_pem()).unwrap();
        std::fs::write(&certificate_path, generated.cert.pem()).unwrap();
    };
    write_certificate();
    let certificate_flag = certificate_path.display();
    let flags =
        vec![format!("--tls-cert={certificate_flag}"), format!("--tls-key={}", key_path.display())];
    let cluster = start_secured_cluster(flags).await;
    let run_on_node = async |node, token: &str, arguments: &str| {
        let url = cluster.processes.get_node_url(node);
        cluster
            .run_lantern(&format!(
                "{arguments} --url {url} --token {token} --tls-ca {certificate_flag}"
            ))
            .await
    };
    let old_token = create_token(&cluster, "--all-tenants --scopes read,write,admin").await;
    cluster.write_file("rows.jsonl", r#"{"id": "a"}"#);
    for node in [0, 1] {
        run_on_node(node, &old_token, "import --tenant t rows.jsonl").await.unwrap();
    }
    let error = cluster.run_lantern("status --timeout 3s").await.unwrap_err();
    assert!(error.contains("certificate"), "{error}");

    write_certificate();
    cluster.run_lantern("token add-key --auth-keys keys").await.unwrap();
    cluster.run_lantern("token remove-key --auth-keys keys --key-id old").await.unwrap();
    let new_token = create_token(&cluster, "--tenants t --scopes read").await;
    for node in [0, 1] {
        let count_rows = async |token| run_on_node(node, token, "query --tenant t --count").await;
        let output =
            wait_until("the new key works", async || count_rows(&new_token).await.ok()).await;
        assert!(output.starts_with("count 1"), "{output}");
        wait_until("the old key is revoked", async || {
            count_rows(&old_token).await.err().filter(|error| error.contains("unauthenticated"))
        })
        .await;
    }
}

#[tokio::test]
async fn web_pages_cannot_use_an_anonymous_node() {
    let cluster = TestCluster::start().await;
    let own_origin = cluster.processes.get_node_url(0);
    for (headers, expected_status) in [
        (vec![("origin", "https://example.org")], 403),
        (vec![("origin", "null")], 403),
        (vec![("origin", "http://127.0.0.1:1"), ("sec-fetch-site", "same-site")], 403),
        (vec![("origin", "http://rebound.example"), ("host", "rebound.example")], 403),
        (vec![("origin", own_origin)], 201),
    ] {
        let request = cluster.create_request(0, "PUT /v1/tenants/t", &json!({}));
        let request =
            headers.iter().fold(request, |request, (name, value)| request.header(*name, *value));
        assert_eq!(send_request(request).await.0, expected_status, "{headers:?}");
    }
}

#[tokio::test]
async fn public_address_needs_an_explicit_choice_of_authentication() {
    let directory = tempfile::tempdir().unwrap();
    let flags =
        "serve --bucket s3://b --endpoint http://127.0.0.1:1 --listen 0.0.0.0:0 --cache-dir c";
    let mut command = create_command(directory.path(), flags);
    command.env("AWS_ACCESS_KEY_ID", "dummy").env("AWS_SECRET_ACCESS_KEY", "dummy");
    assert!(run_command(&mut command).await.unwrap_err().contains("--auth-keys"));
}

#[tokio::test]
async fn only_an_administrator_of_all_tenants_changes_quotas() {
    let cluster = start_secured_cluster(Vec::new()).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes admin").await;
    let tenant_token = create_token(&cluster, "--tenants lab --scopes read,admin").await;
    assert_eq!(
        call_with_token(&cluster, &tenant_token, "PUT /v1/tenants/lab", json!({})).await.0,
        201
    );
    let run_with_token = async |command: &str, token: &str| {
        let output = cluster.run_lantern(&format!("{command} --tenant lab --token {token}")).await;
        output.map(|output| serde_json::from_str::<Value>(&output).unwrap())
    };
    run_with_token("settings --logical-bytes 2kB --queries-per-second 5", &root_token)
        .await
        .unwrap();
    run_with_token("settings --queries-per-second none", &root_token).await.unwrap();
    for quotas in [json!({"logical_bytes": 3000}), Value::Null] {
        let (route, body) = ("PUT /v1/tenants/lab/settings", json!({"quotas": quotas}));
        assert_eq!(call_with_token(&cluster, &tenant_token, route, body).await.0, 403);
    }
    let expected =
        json!({"commits_per_second": null, "queries_per_second": null, "logical_bytes": 2000});
    assert_eq!(run_with_token("settings", &tenant_token).await.unwrap()["quotas"], expected);
    assert_eq!(run_with_token("usage", &tenant_token).await.unwrap()["logical_bytes"], 0);
}

#[tokio::test]
async fn oversized_token_gets_an_error_with_its_cause_in_both_http_versions() {
    let cluster = start_secured_cluster(Vec::new()).await;
    let url = format!("{}/v1/tenants", cluster.processes.get_node_url(0));
    for builder in [reqwest::Client::builder(), reqwest::Client::builder().http2_prior_knowledge()]
    {
        let client = builder.no_proxy().build().unwrap();
        for (token_bytes, expected_code) in
            [(60_000, "limit_exceeded"), (30_000, "unauthenticated")]
        {
            let (_, reply) =
                send_request(client.get(&url).bearer_auth("x".repeat(token_bytes))).await;
            assert_eq!(reply["error"]["code"], expected_code, "{token_bytes}");
        }
    }
}
