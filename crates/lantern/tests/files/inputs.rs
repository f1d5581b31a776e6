//! Declared fields, shards, generated ids and Python's JSON.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use crate::{assert_error_contains, harness::TestCluster, import_rows, read_tenant, start_cluster};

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
            let arguments = format!("import --tenant {name} --generate-ids --text body {name}");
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

async fn generate_ids(cluster: &TestCluster, arguments: &str) -> BTreeSet<String> {
    let rows = import_rows(cluster, &format!("--generate-ids --id-key none {arguments}")).await;
    rows.unwrap().as_object().unwrap().keys().cloned().collect()
}

fn write_shard(cluster: &TestCluster, path: &str, content: &str) {
    std::fs::create_dir_all(cluster.directory.path().join(path).parent().unwrap()).unwrap();
    cluster.write_file(path, content);
}

/// The ids of the Parquet files are those that the release of format 3 gave with the first flags.
#[tokio::test]
async fn generated_ids_do_not_depend_on_the_schema_or_the_column_types() {
    let cluster = start_cluster().await;
    for (name, expected_ids) in [
        ("pandas.csv", ["51328af86cbd358c5efac211fd5813f9", "97bfa2549a2a628452d9d97714c33d2e"]),
        (
            "postgresql.tsv",
            ["3a5a98536471343959b2478e9bb441bb", "6974cd4cb3dcd642ba997c15af52ba50"],
        ),
        (
            "pandas.parquet",
            ["38d0e394e689bc9924201c06183b078f", "5dca35640a439b54b610a163f487ba74"],
        ),
        ("partitioned", ["5816aadaded94abec0afa82dfb19b3f7", "9850c3cc00de887f849f7249a75210ec"]),
    ] {
        for flags in
            ["--text body --vector v:2", "", "--column-type year=string --column-type groups=skip"]
        {
            let ids = generate_ids(&cluster, &format!("{flags} fixtures/papers/{name}")).await;
            assert_eq!(Vec::from_iter(ids), expected_ids, "{name} {flags}");
        }
    }
}

#[tokio::test]
async fn generated_ids_do_not_depend_on_other_shards() {
    let cluster = start_cluster().await;
    write_shard(&cluster, "shards/zone=1/a.csv", "body,code\nx,10\n");
    write_shard(&cluster, "shards/zone=1/a.jsonl", r#"{"body": "x"}"#);
    let first_ids = generate_ids(&cluster, "shards").await;
    write_shard(&cluster, "shards/zone=north/a.csv", "body,code\ny,A7\n");
    let second_ids = generate_ids(&cluster, "shards").await;
    assert_eq!((second_ids.len(), second_ids.intersection(&first_ids).count()), (3, 2));
}

#[tokio::test]
async fn equal_records_in_files_of_one_name_get_different_ids() {
    let cluster = start_cluster().await;
    for directory in ["a", "b", "c"] {
        write_shard(&cluster, &format!("{directory}/log.jsonl"), r#"{"body": "x"}"#);
    }
    let ids = generate_ids(&cluster, "a b c/log.jsonl").await;
    assert_eq!(ids.len(), 3);
    assert_eq!(generate_ids(&cluster, "c b a ./a").await, ids);
    assert!(generate_ids(&cluster, "b").await.is_subset(&ids));
}

/// `read_to_end` passes the reader whatever capacity its buffer has left, down to one byte.
#[tokio::test]
async fn a_json_array_may_span_several_buffers_of_the_decoder() {
    let cluster = start_cluster().await;
    for text in ["x".repeat(600_000), "日".repeat(200_000)] {
        let rows = json!([{"id": 1, "a": text}, {"id": 2, "a": text}]);
        cluster.write_file("a.json", format!("{rows:#}"));
        assert!(
            import_rows(&cluster, "a.json").await.unwrap()
                == json!({"1": {"a": text}, "2": {"a": text}})
        );
    }
}

#[tokio::test]
async fn an_omitted_language_or_metric_is_the_declared_one() {
    let cluster = start_cluster().await;
    cluster.write_file("a.jsonl", r#"{"id": 1, "body": "chevaux", "v": [1, 2]}"#);
    for (flags, expected_language) in [
        ("--text body:french --vector v:2:dot", "french"),
        ("--text body", "french"),
        ("--text body:dutch", "dutch"),
        ("--text body --vector v:2", "dutch"),
    ] {
        cluster.run_lantern(&format!("import --tenant t {flags} a.jsonl")).await.unwrap();
        let (_, tenant) = cluster.call_route("GET /v1/tenants/t", Value::Null).await;
        let field =
            tenant.pointer("/indexing/body/text").unwrap_or(&tenant["schema"]["text"]["body"]);
        assert_eq!(field["language"], expected_language, "{flags}");
    }
}
