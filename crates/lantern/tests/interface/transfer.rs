//! `lantern import` and `lantern export`.

use std::sync::Arc;

use arrow_array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray, types::Float64Type};
use serde_json::{Value, json};

use crate::harness::TestCluster;
use crate::support::wait_until;

/// Returns the lines of an export between its header and its trailer.
async fn export_records(cluster: &TestCluster, tenant: &str) -> Vec<Value> {
    let output = cluster.run_lantern(&format!("export --tenant {tenant}")).await.unwrap();
    let lines: Vec<Value> =
        output.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    lines[1..lines.len() - 1].to_vec()
}

fn encode_parquet() -> Vec<u8> {
    let vectors = [Some([Some(1.0), Some(0.5)]), None];
    let batch = RecordBatch::try_from_iter([
        ("id", Arc::new(Int64Array::from(vec![1, 2])) as ArrayRef),
        ("body", Arc::new(StringArray::from(vec!["Café, \"noir\"", "b"]))),
        ("day", Arc::new(StringArray::from(vec![Some("2024-12-31"), None]))),
        ("n", Arc::new(Int64Array::from(vec![9007199254740993, 7]))),
        ("v", Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>(vectors))),
    ]);
    let batch = batch.unwrap();
    let mut writer =
        parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.into_inner().unwrap()
}

#[tokio::test]
async fn every_spelling_of_a_table_gives_the_same_rows() {
    let cluster = TestCluster::start().await;
    let first = r#"{"id": 1, "body": "Café, \"noir\"", "day": "2024-12-31", "n": 9007199254740993, "v": [1, 0.5]}"#;
    let second = r#"{"id": "2", "body": "b", "n": 7, "v": null}"#;
    let csv = "id,body,day,n,v\n1,\"Café, \"\"noir\"\"\",2024-12-31,9007199254740993,\"[1, 0.5]\"\n2,b,,7,\n";
    let spreadsheet = "\u{feff}Report;;;;\r\n\r\nID;Body;day;n;V\r\n;;;;\r\n\
        1;\"Café, \"\"noir\"\"\";31.12.2024;9007199254740993;[1 0.5]\r\n2;b;N/A;7;\r\n";
    let utf16: Vec<u8> = spreadsheet.encode_utf16().flat_map(u16::to_le_bytes).collect();
    let expected = [
        json!({"op": "upsert", "id": "1", "fields": {
            "body": "Café, \"noir\"", "day": "2024-12-31", "n": 9007199254740993u64, "v": "AACAPwAAAD8="}}),
        json!({"op": "upsert", "id": "2", "fields": {"body": "b", "n": 7}}),
    ];
    for (name, content) in [
        ("a.jsonl", format!("\u{feff}{first}\r\n\r\n{second}").into_bytes()),
        ("b.json", format!("[\n{first},\n{second}\n]").into_bytes()),
        ("c.csv", csv.into()),
        ("d.CSV", spreadsheet.into()),
        ("e.csv", utf16),
        ("f.parquet", encode_parquet()),
    ] {
        cluster.write_file(name, content);
        cluster
            .run_lantern(&format!("import --tenant {name} --text body --vector v:2 {name}"))
            .await
            .unwrap();
        assert_eq!(export_records(&cluster, name).await, expected, "{name}");
    }
}

#[tokio::test]
async fn a_bad_record_is_reported_with_its_line() {
    let cluster = TestCluster::start().await;
    for (name, content, expected_message) in [
        (
            "a.jsonl",
            &b"{\"id\": 1}\n\n{\"id\": 2, \"v\": [1]}\n{\"id\": 3}"[..],
            "line 3: invalid_request: vector field \"v\"",
        ),
        ("b.jsonl", b"{\"id\": 1}\n{\"id\": \n{\"id\": 3}", "line 2: expected one JSON object"),
        (
            "c.jsonl",
            b"{\"id\": 1}\n{\"name\": 2}\n{\"id\": 3}",
            "line 2: the record has no value for \"id\"",
        ),
        ("d.csv", b"id,a\r\n1,\"x\r\ny\"\r\n\r\n2,x,y\r\n3,x", "line 5: the row has 3 cells"),
        ("e.csv", b"id,a\n1,x\n2,caf\xe9\n3,x", "line 3: column \"a\": the text is not UTF-8"),
    ] {
        cluster.write_file(name, content);
        let schema = json!({"vectors": {"v": {"dimensions": 2}}});
        cluster.call_route(&format!("PUT /v1/tenants/{name}"), schema).await;
        for (flag, expected_count) in [("", 1), ("--skip-invalid", 2)] {
            let arguments = format!("import --tenant {name} {flag} {name}");
            let error = cluster.run_lantern(&arguments).await.unwrap_err();
            assert!(error.contains(expected_message), "{error}");
            assert_eq!(export_records(&cluster, name).await.len(), expected_count, "{name}");
        }
    }
    cluster.write_file("quote.csv", "id,a\n1,\"x\n2,y\n");
    let error = cluster.run_lantern("import --tenant quote quote.csv").await.unwrap_err();
    assert!(error.contains("line 2: a quoted cell has no closing quote"), "{error}");
}

#[tokio::test]
async fn import_reproduces_an_export_and_rejects_a_truncated_one() {
    let cluster = TestCluster::start().await;
    let row =
        |index| json!({"id": index, "v": [index, 0.1], "o": {"a": [null, 1e-7]}, "body": "x"});
    let edge = |index| json!({"source": index, "label": "l", "target": "absent", "page": index});
    let lines: Vec<String> = (1..=2500)
        .flat_map(|index| [row(index), edge(index)])
        .map(|line| line.to_string())
        .collect();
    cluster.write_file("input.jsonl", lines.join("\n"));
    let output = cluster
        .run_lantern("import --tenant a --text body:german --vector v:2:dot input.jsonl")
        .await;
    assert_eq!(output.unwrap(), "imported 2500 rows and 2500 edges into a");

    cluster.run_lantern("export --tenant a a.jsonl").await.unwrap();
    cluster.run_lantern("import --tenant b a.jsonl").await.unwrap();
    let records = export_records(&cluster, "b").await;
    assert!(records.len() == 5000 && records == export_records(&cluster, "a").await);
    let get_schema = async |route| cluster.call_route(route, Value::Null).await.1["schema"].clone();
    assert_eq!(get_schema("GET /v1/tenants/a").await, get_schema("GET /v1/tenants/b").await);
    let (_, pins) = cluster.call_route("GET /v1/tenants/a/snapshots", Value::Null).await;
    assert_eq!(pins, json!({"snapshots": []}));

    let export = std::fs::read_to_string(cluster.directory.path().join("a.jsonl")).unwrap();
    cluster.write_file("cut.jsonl", export.lines().take(10).collect::<Vec<_>>().join("\n"));
    assert!(
        cluster
            .run_lantern("import --tenant c cut.jsonl")
            .await
            .unwrap_err()
            .contains("incomplete")
    );
}

#[tokio::test]
async fn the_last_record_of_an_id_wins_across_parallel_commits() {
    let cluster = TestCluster::start().await;
    let lines: String = (0..40_000).map(|index| format!("{},{index}\n", index % 4001)).collect();
    cluster.write_file("rows.csv", format!("id,n\n{lines}"));
    cluster.run_lantern("import --tenant t rows.csv").await.unwrap();
    let output =
        cluster.run_lantern(r#"query --tenant t --count --filter {"n":{"$gte":35999}}"#).await;
    assert!(output.unwrap().starts_with("count 4001"));
}

#[tokio::test]
async fn a_killed_import_resumes_without_repeating_a_commit() {
    let cluster = TestCluster::start().await;
    let lines: String = (0..40_000).map(|index| format!("{{\"id\": {index}}}\n")).collect();
    cluster.write_file("rows.jsonl", lines);
    let describe_tenant = async || cluster.call_route("GET /v1/tenants/t", Value::Null).await.1;
    cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    let first_position = describe_tenant().await["position"].as_u64().unwrap();

    // Slow uploads keep the import running until it is killed.
    let profile_url = format!("{}/_admin/profile", cluster.processes.get_bucket().url);
    let update_profile = async |settings: Value| {
        let response =
            cluster.http_client.put(&profile_url).body(settings.to_string()).send().await;
        assert_eq!(response.unwrap().status(), 200);
    };
    update_profile(json!({"name": "slow"})).await;
    let mut import =
        cluster.create_command("import --tenant t --concurrency 1 rows.jsonl").spawn().unwrap();
    wait_until("a batch has committed", async || {
        (describe_tenant().await["row_count"] != 0).then_some(())
    })
    .await;
    import.kill().await.unwrap();
    update_profile(json!({"name": "none"})).await;

    for expected_commit_count in [10, 20] {
        cluster.run_lantern("import --tenant t rows.jsonl").await.unwrap();
        let description = describe_tenant().await;
        assert_eq!(description["row_count"], 40_000);
        assert_eq!(description["position"], first_position + expected_commit_count);
    }
}
