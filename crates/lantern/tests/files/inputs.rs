//! Declared fields, shards, generated ids and Python's JSON.

use serde_json::{Value, json};

use crate::{assert_error_contains, import_rows, read_tenant, start_cluster};

#[tokio::test]
async fn a_declaration_that_fits_no_row_fails_before_the_schema_changes() {
    let cluster = start_cluster().await;
    cluster.write_file("a.jsonl", r#"{"id": 1, "body": "x", "v": [1, 2], "abstract": null}"#);
    cluster.write_file("schema.json", r#"{"text": {"abstract": {}}}"#);
    for path in ["a.jsonl", "fixtures/papers/pandas.csv", "fixtures/papers/pandas.parquet"] {
        for (flags, expected_parts) in [
            ("--text abstract", ["\"abstract\"", "\"body\""]),
            ("--schema schema.json", ["\"abstract\"", "\"body\""]),
            ("--text body --vector embedding:2", ["\"embedding\"", "\"v\""]),
            ("--vector v:384", ["2 dimensions", "384"]),
        ] {
            let result = cluster.run_lantern(&format!("import --tenant t {flags} {path}")).await;
            assert_error_contains(result, &expected_parts);
        }
    }
    assert_eq!(cluster.call_route("GET /v1/tenants/t", Value::Null).await.0, 404);

    let lines: String = (0..5000).map(|index| format!("{{\"id\": {index}}}\n")).collect();
    cluster.write_file("sparse.jsonl", lines + r#"{"id": "last", "body": "x"}"#);
    cluster.write_file("edges.csv", "source,label,target\n1,cites,2");
    for path in ["sparse.jsonl", "edges.csv"] {
        cluster.run_lantern(&format!("import --tenant t --text body {path}")).await.unwrap();
    }
}

#[tokio::test]
async fn shards_are_read_in_order_with_one_type_for_each_column() {
    let cluster = start_cluster().await;
    std::fs::create_dir(cluster.directory.path().join("shards")).unwrap();
    for name in ["_SUCCESS", ".part-0.csv.crc", "README.md"] {
        cluster.write_file(&format!("shards/{name}"), "metadata");
    }
    assert_error_contains(import_rows(&cluster, "shards").await, &["no data files"]);
    cluster.write_file("shards/part-0.csv", "id,code\n1,12345\n2,1");
    cluster.write_file("shards/part-1.csv", "code,id\n01234,2");
    cluster.write_file("shards/part-2.csv", "");
    for paths in ["shards", "shards/part-0.csv shards/part-1.csv"] {
        let expected = json!({"1": {"code": "12345"}, "2": {"code": "01234"}});
        assert_eq!(import_rows(&cluster, paths).await, Ok(expected));
    }
    cluster.write_file("shards/part-3.jsonl", "{\"id\": 3}\n{");
    assert_error_contains(import_rows(&cluster, "shards").await, &["part-3.jsonl: line 2"]);
    cluster.write_file("shards/part-4.jsonl.bz2", "BZh");
    assert_error_contains(import_rows(&cluster, "shards").await, &["part-4", "decompress"]);
}

#[tokio::test]
async fn generated_ids_keep_equal_records_and_are_the_same_in_every_run() {
    let cluster = start_cluster().await;
    let line = "{\"body\": \"halo\", \"language\": \"id\"}\n";
    for (name, content) in [
        ("a.jsonl", &*line.repeat(2)),
        ("b.csv", "body,language\nhalo,id\nhalo,id\n"),
        ("c.csv", "Report;\n\nbody;language\nhalo;id\nhalo;id\n"),
    ] {
        cluster.write_file(name, content);
        assert_error_contains(import_rows(&cluster, name).await, &["--generate-ids"]);
        for _ in 0..2 {
            let arguments = format!("import --tenant {name} --generate-ids {name}");
            cluster.run_lantern(&arguments).await.unwrap();
            let (_, records) = read_tenant(&cluster, name).await;
            let fields: Vec<&Value> = records.iter().map(|record| &record["fields"]).collect();
            assert_eq!(fields, [&json!({"body": "halo", "language": "id"}); 2], "{name}");
        }
    }
}

#[tokio::test]
async fn json_may_hold_nan_and_vectors_as_text() {
    let cluster = start_cluster().await;
    let lines =
        [r#"{"id": 1, "v": "[1,0.5]", "a": [NaN], "b": "\" NaN"}"#, r#"{"id": 2, "v": NaN}"#];
    let expected = json!({"1": {"v": "AACAPwAAAD8=", "a": [null], "b": "\" NaN"}, "2": {}});
    for content in [lines.join("\n"), format!("[{}]", lines.join(","))] {
        cluster.write_file("a.json", content);
        assert_eq!(import_rows(&cluster, "--vector v:2 a.json").await.as_ref(), Ok(&expected));
    }
    for number in ["-Infinity", "123456789012345678901234567890"] {
        cluster.write_file(
            "a.json",
            format!("{{\"id\": 1, \"a\": 1e30}}\n{{\"id\": 2, \"a\": {number}}}"),
        );
        assert_error_contains(import_rows(&cluster, "a.json").await, &["line 2", number, "string"]);
    }
}
