//! History and backups through the command line and HTTP.

use serde_json::{Value, json};

use crate::{
    access::{call_with_token, create_token, start_secured_cluster},
    harness::{TestCluster, run_command},
};

fn create_rows(row_count: usize) -> String {
    (0..row_count).map(|index| format!("{}\n", json!({"id": index}))).collect()
}

#[tokio::test]
async fn export_needs_only_read_and_copy_needs_admin_on_its_target() {
    let cluster = start_secured_cluster(vec!["--retention=1h".into()]).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes read,write,admin").await;
    let read_token = create_token(&cluster, "--tenants a --scopes read").await;
    let own_token = create_token(&cluster, "--tenants a --scopes read,admin").await;
    cluster.write_file("rows.jsonl", create_rows(2500));
    cluster
        .run_lantern(&format!("import --tenant a --token {root_token} rows.jsonl"))
        .await
        .unwrap();
    let edges = ["x", "y", "z"]
        .map(|label| json!({"op": "upsert_edge", "source": "1", "label": label, "target": "2"}));
    let commit = json!({"request_id": "edges", "operations": edges});
    let (_, reply) =
        call_with_token(&cluster, &root_token, "POST /v1/tenants/a/commit", commit).await;
    let earlier_position = reply["position"].as_u64().unwrap() - 1;
    for (flags, record_count) in
        [(String::new(), 2503), (format!("--position {earlier_position}"), 2500)]
    {
        let output =
            cluster.run_lantern(&format!("export --tenant a --token {read_token} {flags}")).await;
        assert_eq!(output.unwrap().lines().count(), record_count + 2);
    }

    for (token, expected_status) in [(&own_token, 403), (&root_token, 200)] {
        let copy = json!({"request_id": "copy", "target": "b"});
        assert_eq!(
            call_with_token(&cluster, token, "POST /v1/tenants/a/copy", copy).await.0,
            expected_status
        );
    }
    let output = cluster.run_lantern(&format!("export --tenant b --token {root_token}")).await;
    assert_eq!(output.unwrap().lines().count(), 2505);
}

#[tokio::test]
async fn only_admin_on_all_tenants_copies_the_data_of_a_reused_name() {
    let cluster = start_secured_cluster(vec!["--retention=1h".into()]).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes read,admin").await;
    let own_token = create_token(&cluster, "--tenant-prefix a --scopes read,write,admin").await;
    let commit = json!({"request_id": "old", "operations": [{"op": "upsert", "id": "old"}]});
    for (route, body) in [
        ("PUT /v1/tenants/a", json!({})),
        ("POST /v1/tenants/a/commit", commit),
        ("DELETE /v1/tenants/a", Value::Null),
        ("PUT /v1/tenants/a", json!({})),
    ] {
        assert!(call_with_token(&cluster, &own_token, route, body).await.0 < 300, "{route}");
    }
    for (token, expected_code) in
        [(&own_token, json!("snapshot_expired")), (&root_token, Value::Null)]
    {
        let copy = json!({"request_id": "copy", "target": "a-old", "position": 1});
        let (_, reply) = call_with_token(&cluster, token, "POST /v1/tenants/a/copy", copy).await;
        assert_eq!(reply["error"]["code"], expected_code);
    }
    let (_, copy) =
        call_with_token(&cluster, &root_token, "GET /v1/tenants/a-old", Value::Null).await;
    assert_eq!(copy["row_count"], 1);
}

async fn run_bucket_command(cluster: &TestCluster, arguments: &str) -> Result<String, String> {
    let (bucket, mut command) = (cluster.processes.get_bucket(), cluster.create_command(arguments));
    command.envs([("LANTERN_BUCKET", &bucket.uri), ("LANTERN_ENDPOINT", &bucket.url)]);
    command.envs([
        ("AWS_ACCESS_KEY_ID", "backup"),
        ("AWS_SECRET_ACCESS_KEY", &bucket.secret_access_key),
    ]);
    run_command(&mut command).await
}

/// A token for the prefix can purge the present tenant, but not the earlier one, which keeps the name in use.
#[tokio::test]
async fn replacement_without_admin_on_all_tenants_changes_nothing() {
    let cluster = start_secured_cluster(vec!["--retention=1h".into()]).await;
    let root_token = create_token(&cluster, "--all-tenants --scopes read,admin").await;
    for route in ["PUT /v1/tenants/a", "DELETE /v1/tenants/a", "PUT /v1/tenants/a"] {
        assert!(call_with_token(&cluster, &root_token, route, json!({})).await.0 < 300, "{route}");
    }
    run_bucket_command(&cluster, "backup --to s3://backups/daily --listing-lag 0").await.unwrap();
    let replace_tenant = async |token: &str| {
        let arguments =
            format!("restore --from s3://backups/daily --tenant a --replace --token {token}");
        run_bucket_command(&cluster, &arguments).await
    };
    for tenants in ["--tenant-prefix a", "--tenants a"] {
        let token = create_token(&cluster, &format!("{tenants} --scopes read,write,admin")).await;
        let message = replace_tenant(&token).await.unwrap_err();
        let names = cluster.run_lantern(&format!("tenants --token {root_token}")).await.unwrap();
        assert_eq!(names, "a", "{message}");
        assert!(message.contains("admin on all tenants"), "{message}");
    }
    assert!(replace_tenant(&root_token).await.unwrap().starts_with("the tenant is replaced"));
}

#[tokio::test]
async fn backup_is_verified_and_brings_a_deleted_tenant_back() {
    let cluster = TestCluster::start().await;
    cluster.write_file("rows.jsonl", create_rows(3));
    cluster.run_lantern("import --tenant a rows.jsonl").await.unwrap();
    let run_on_bucket =
        async |arguments: &str| run_bucket_command(&cluster, arguments).await.unwrap();
    assert!(
        run_on_bucket("backup --to s3://backups/daily --listing-lag 0")
            .await
            .starts_with("1 tenants written")
    );
    let report = run_on_bucket("verify --bucket s3://backups/daily --json").await;
    assert_eq!(serde_json::from_str::<Value>(&report).unwrap()["tenant_count"], 1);
    assert_eq!(cluster.call_route("DELETE /v1/tenants/a?purge=yes", Value::Null).await.0, 400);
    assert_eq!(cluster.call_route("DELETE /v1/tenants/a?purge=true", Value::Null).await.0, 200);
    run_on_bucket("restore --from s3://backups/daily --tenant a").await;
    assert_eq!(cluster.run_lantern("export --tenant a").await.unwrap().lines().count(), 5);

    cluster.write_file("rows.jsonl", create_rows(7));
    cluster.run_lantern("import --tenant a rows.jsonl").await.unwrap();
    let output = run_on_bucket("restore --from s3://backups/daily --tenant a --replace").await;
    assert!(output.starts_with("the tenant is replaced"), "{output}");
    assert_eq!(cluster.run_lantern("export --tenant a").await.unwrap().lines().count(), 5);
}

#[tokio::test]
async fn generation_in_a_store_with_other_credentials_is_restored_beside_its_tenant() {
    let mut cluster = TestCluster::start().await;
    let flags = "s3sim --listen 127.0.0.1:0 --in-memory --profile none --secret-key other";
    let arguments = clap::Parser::parse_from(flags.split(' '));
    let store = lantern_s3sim::Server::start(arguments).await.unwrap();
    let (bucket, url) = (cluster.processes.get_bucket(), store.get_url());
    let run_on_buckets = async |arguments: &str| {
        let mut command = cluster.create_command(arguments);
        command.envs([
            ("LANTERN_BUCKET", bucket.uri.as_str()),
            ("LANTERN_ENDPOINT", &bucket.url),
            ("AWS_ACCESS_KEY_ID", "backup"),
            ("AWS_SECRET_ACCESS_KEY", &bucket.secret_access_key),
            ("LANTERN_BACKUP_AWS_ACCESS_KEY_ID", "backup"),
            ("LANTERN_BACKUP_AWS_SECRET_ACCESS_KEY", "other"),
        ]);
        run_command(&mut command).await.unwrap()
    };
    let mut end_times = Vec::new();
    for row_count in [3, 7] {
        cluster.write_file("rows.jsonl", create_rows(row_count));
        cluster.run_lantern("import --tenant a rows.jsonl").await.unwrap();
        let location = format!("--to s3://backups --to-endpoint {url} --to-region eu-west-1");
        run_on_buckets(&format!("backup {location} --keep 7d --listing-lag 0")).await;
        end_times.push(lantern_runtime::Runtime::from_current().get_unix_time());
    }
    let time = lantern_api::format_time_ms(end_times[0].as_millis() as u64);
    let location = format!("--from s3://backups --from-endpoint {url} --from-region eu-west-1");
    run_on_buckets(&format!("restore {location} --at {time} --tenant a --as old")).await;
    for (tenant, row_count) in [("old", 3), ("a", 7)] {
        let reply = cluster.call_route(&format!("GET /v1/tenants/{tenant}"), Value::Null).await;
        assert_eq!(reply.1["row_count"], row_count);
    }

    // A new node reads the backup's time at once.
    cluster.processes.add_nodes(1).await.unwrap();
    for attempt in 0.. {
        let response =
            cluster.create_request(1, "GET /metrics", &Value::Null).send().await.unwrap();
        let metrics = response.text().await.unwrap();
        let value =
            metrics.lines().find_map(|line| line.strip_prefix("lantern_last_backup_time_seconds "));
        if (end_times[0].as_secs()..=end_times[1].as_secs())
            .contains(&value.unwrap().parse().unwrap())
        {
            break;
        }
        assert!(attempt < 200, "the metric stays at {value:?}");
        tokio::time::sleep(std::time::Duration::from_millis(50)).await;
    }
}

#[tokio::test]
async fn every_spelling_of_the_backups_endpoint_and_region_overrides_the_databases() {
    use tokio::io::{AsyncBufReadExt, BufReader};

    let cluster = TestCluster::start().await;
    let bucket = cluster.processes.get_bucket();
    for (endpoint_name, region_name) in
        [("ENDPOINT_URL", "DEFAULT_REGION"), ("ENDPOINT_URL_S3", "REGION"), ("ENDPOINT", "REGION")]
    {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let mut command = cluster.create_command("backup --to s3://backups --listing-lag 0");
        command.kill_on_drop(true).envs([
            ("LANTERN_BUCKET", bucket.uri.as_str()),
            ("LANTERN_ENDPOINT", &bucket.url),
            ("AWS_ACCESS_KEY_ID", "backup"),
            ("AWS_SECRET_ACCESS_KEY", &bucket.secret_access_key),
            ("AWS_REGION", "us-east-1"),
            (&format!("LANTERN_BACKUP_AWS_{endpoint_name}"), &url),
            (&format!("LANTERN_BACKUP_AWS_{region_name}"), "eu-west-1"),
        ]);
        let read_authorization = async {
            let mut lines = BufReader::new(listener.accept().await.unwrap().0).lines();
            loop {
                let line = lines.next_line().await.unwrap().unwrap();
                if line.starts_with("authorization:") {
                    return line;
                }
            }
        };
        tokio::select! {
            header = read_authorization => assert!(header.contains("/eu-west-1/"), "{header}"),
            result = run_command(&mut command) => panic!("{endpoint_name} was ignored: {result:?}"),
        }
    }
}

#[tokio::test]
async fn copy_reads_only_the_named_source_incarnation_through_every_node() {
    let cluster = TestCluster::start_in(tempfile::tempdir().unwrap(), 3, Vec::new()).await;
    for route in ["PUT /v1/tenants/a", "DELETE /v1/tenants/a", "PUT /v1/tenants/a"] {
        assert_eq!(cluster.call_route(route, json!({})).await.0 / 100, 2);
    }
    let (_, source) = cluster.call_route("GET /v1/tenants/a/incarnation", json!(null)).await;
    for (incarnation, expected_status) in
        [(1, 404), (source["incarnation"].as_u64().unwrap(), 200), (0, 200)]
    {
        for node in 0..3 {
            let body = json!({"request_id": "copy", "target": "b"});
            let request = cluster.create_request(node, "POST /v1/tenants/a/copy", &body);
            let response = request.header("lantern-source-incarnation", incarnation).send().await;
            assert_eq!(response.unwrap().status(), expected_status, "{incarnation} through {node}");
        }
    }
}

#[tokio::test]
async fn retention_with_a_fraction_of_a_second_is_refused() {
    let cluster =
        TestCluster::start_in(tempfile::tempdir().unwrap(), 1, vec!["--retention=1h".into()]).await;
    cluster.write_file("rows.jsonl", create_rows(1));
    cluster.run_lantern("import --tenant a rows.jsonl").await.unwrap();
    for retention in ["500ms", "1500ms"] {
        let command = format!("settings --tenant a --retention {retention}");
        let error = cluster.run_lantern(&command).await.unwrap_err();
        assert!(error.to_string().contains("whole number of seconds"), "{error}");
    }
    cluster.run_lantern("changes --tenant a").await.unwrap();
}

/// No tenant can identify a database, because a restored one has every name of the original.
#[tokio::test]
async fn replacement_through_a_node_of_another_database_changes_nothing() {
    let (cluster, other_cluster) = tokio::join!(TestCluster::start(), TestCluster::start());
    cluster.write_file("rows.jsonl", create_rows(3));
    cluster.run_lantern("import --tenant a rows.jsonl").await.unwrap();
    run_bucket_command(&cluster, "backup --to s3://backups/daily --listing-lag 0").await.unwrap();
    let url = other_cluster.processes.get_node_url(0);
    let arguments = format!("restore --from s3://backups/daily --tenant a --replace --url {url}");
    let message = run_bucket_command(&cluster, &arguments).await.unwrap_err();
    assert!(message.contains("the header Lantern-Database"), "{message}");
    assert_eq!(cluster.run_lantern("tenants").await.unwrap(), "a");
}
