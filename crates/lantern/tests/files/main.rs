//! Tests of the file formats of `lantern import` and `lantern export`, on real processes.

#![allow(clippy::disallowed_methods)]

mod delimited_text;
mod exports;
#[allow(dead_code)]
#[path = "../interface/harness.rs"]
mod harness;
mod inputs;
mod parquet_types;

use harness::TestCluster;
use serde_json::{Value, json};

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/files/fixtures");

/// Starts a cluster whose commands find the fixtures under `fixtures/`.
async fn start_cluster() -> TestCluster {
    let cluster = TestCluster::start().await;
    std::os::unix::fs::symlink(FIXTURE_DIRECTORY, cluster.directory.path().join("fixtures"))
        .unwrap();
    cluster
}

/// Returns the schema and the records of `tenant`.
async fn read_tenant(cluster: &TestCluster, tenant: &str) -> (Value, Vec<Value>) {
    let output = cluster.run_lantern(&format!("export --tenant {tenant}")).await.unwrap();
    let lines: Vec<Value> =
        output.lines().map(|line| lantern_api::parse_json(line.as_bytes()).unwrap()).collect();
    (lines[0]["schema"].clone(), lines[1..lines.len() - 1].to_vec())
}

/// Imports into a new tenant. Returns the fields of its rows by id, or the error message.
async fn import_rows(cluster: &TestCluster, arguments: &str) -> Result<Value, String> {
    let tenant = lantern_client::generate_request_id();
    cluster.run_lantern(&format!("import --tenant {tenant} {arguments}")).await?;
    let (_, records) = read_tenant(cluster, &tenant).await;
    Ok(records
        .iter()
        .filter_map(|row| Some((row["id"].as_str()?, row["fields"].clone())))
        .collect())
}

#[track_caller]
fn assert_error_contains<T: std::fmt::Debug>(result: Result<T, String>, expected_parts: &[&str]) {
    let message = result.unwrap_err();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
}

#[tokio::test]
async fn the_files_of_every_exporting_program_give_the_same_rows() {
    let cluster = start_cluster().await;
    let expected = json!({
        "1": {"body": "\"Quoted\" a\tb\nC:\\new", "groups": ["staff", "lab a", "it's", "a,\"b\""],
            "is_public": true, "year": 2024, "time": "2024-03-04T05:06:07Z", "v": "AACAPwAAAD8="},
        "2": {"body": "a 5\" disk", "groups": [],
            "is_public": false, "time": "2024-03-04T05:06:07.500Z", "v": "AACAPgAAAEA="},
    });
    for entry in std::fs::read_dir(format!("{FIXTURE_DIRECTORY}/papers")).unwrap() {
        let name = entry.unwrap().file_name().into_string().unwrap();
        let arguments = format!("--text body --vector v:2 fixtures/papers/{name}");
        assert_eq!(import_rows(&cluster, &arguments).await.as_ref(), Ok(&expected), "{name}");
    }
}

#[tokio::test]
async fn imported_timestamps_compare_as_instants() {
    let cluster = start_cluster().await;
    let lines = [
        json!({"id": 1, "time": "2024-03-04 05:06:07+00"}),
        json!({"id": 2, "time": "2024-03-04T00:06:07.500000-0500"}),
    ];
    cluster.write_file("a.jsonl", lines.map(|line| line.to_string()).join("\n"));
    let filter = json!({"time": {"$gt": "2024-03-04T14:06:07+09:00"}});
    for (tenant, path) in [
        ("jsonl", "a.jsonl"),
        ("csv", "fixtures/papers/postgresql.csv"),
        ("parquet", "fixtures/papers/pandas.parquet"),
    ] {
        cluster.run_lantern(&format!("import --tenant {tenant} {path}")).await.unwrap();
        let arguments = format!("query --tenant {tenant} --json --filter {filter}");
        let reply: Value =
            serde_json::from_str(&cluster.run_lantern(&arguments).await.unwrap()).unwrap();
        let rows = reply["results"][0]["rows"].as_array().unwrap();
        assert_eq!(rows.iter().map(|row| &row["id"]).collect::<Vec<_>>(), ["2"], "{path}");
    }
}
