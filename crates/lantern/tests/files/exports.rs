//! The formats of `lantern export`.

use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use serde_json::{Value, json};

use crate::{assert_error_contains, import_rows, read_tenant, start_cluster};

#[tokio::test]
async fn every_export_format_reproduces_the_tenant() {
    let cluster = start_cluster().await;
    let schema = json!({"text": {"body": {"language": "german"}, "unused": {}},
        "vectors": {"v": {"dimensions": 2, "metric": "dot"}}});
    let sparse_fields: Value = (0..2000).map(|index| (format!("z{index}"), index)).collect();
    let operations = json!([
        {"op": "upsert", "id": "1", "fields": {"body": "x", "v": [0.1, 2], "year": 2024, "score": 1,
            "tags": ["a", null], "source": "a.pdf", "mixed": "1", "object": {"a": null}, "flag": true}},
        {"op": "upsert", "id": "2", "fields": {"body": null, "year": null, "score": 0.1, "tags": [],
            "mixed": 1, "large": u64::MAX, "_overflow": 1e300, "": [[1], [2.0]], "Target": 9007199254740993u64}},
        {"op": "upsert", "id": "3", "fields": {}},
        {"op": "upsert", "id": "4", "fields": sparse_fields},
        {"op": "upsert_edge", "source": "1", "label": "cites", "target": "absent",
            "fields": {"v": "AACAPwAAAD8=", "label": "other", "year": 1999}},
    ]);
    for tenant in ["full", "empty"] {
        cluster.call_route(&format!("PUT /v1/tenants/{tenant}"), schema.clone()).await;
    }
    let request = json!({"request_id": "a", "operations": operations});
    let (status, reply) = cluster.call_route("POST /v1/tenants/full/commit", request).await;
    assert_eq!(status, 200, "{reply}");

    for tenant in ["full", "empty"] {
        for (extension, magic_bytes) in
            [("parquet", &b"PAR1"[..]), ("jsonl.gz", b"\x1f\x8b"), ("jsonl.zst", b"\x28\xb5")]
        {
            let name = format!("{tenant}.{extension}");
            cluster.run_lantern(&format!("export --tenant {tenant} {name}")).await.unwrap();
            let content = std::fs::read(cluster.directory.path().join(&name)).unwrap();
            assert!(content.starts_with(magic_bytes), "{name}");
            cluster.run_lantern(&format!("import --tenant {name} {name}")).await.unwrap();
            assert_eq!(read_tenant(&cluster, &name).await, read_tenant(&cluster, tenant).await);
            cluster.write_file(&name, &content[..content.len() - 3]);
            cluster.run_lantern(&format!("import --tenant truncated {name}")).await.unwrap_err();
            cluster.write_file(&name, content);
        }
    }

    let file = std::fs::File::open(cluster.directory.path().join("full.parquet")).unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).unwrap();
    let types = ["id", "body", "year", "score", "flag", "tags", "v"]
        .map(|name| reader.schema().field_with_name(name).unwrap().data_type().to_string());
    assert_eq!(
        types,
        ["Utf8", "Utf8", "Int64", "Float64", "Boolean", "List(Utf8)", "List(Float32)"]
    );
}

#[tokio::test]
async fn an_extension_without_an_export_format_is_refused() {
    let cluster = start_cluster().await;
    cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    for name in ["a.csv", "a.json", "a.xlsx", "a.csv.gz", "a.parquet.gz", "a.jsonl.bz2"] {
        let result = cluster.run_lantern(&format!("export --tenant t {name}")).await;
        assert_error_contains(result, &[name, ".jsonl", ".parquet"]);
        assert!(!cluster.directory.path().join(name).exists());
    }
}

#[tokio::test]
async fn key_that_serde_json_reserves_is_imported_and_exported_as_data() {
    let cluster = start_cluster().await;
    let value = json!({"$serde_json::private::RawValue": "[1,2]"});
    let record = json!({"id": "1", "metadata": value});
    cluster.write_file("a.jsonl", record.to_string());
    cluster.write_file("a.json", json!([record]).to_string());
    let cell = value.to_string().replace('"', "\"\"");
    cluster.write_file("a.csv", format!("id,metadata\n1,\"{cell}\"\n"));
    cluster.run_lantern("import --tenant t a.jsonl").await.unwrap();
    for name in ["export.jsonl", "export.parquet"] {
        cluster.run_lantern(&format!("export --tenant t {name}")).await.unwrap();
    }
    for name in ["a.jsonl", "a.json", "a.csv", "export.jsonl", "export.parquet"] {
        assert_eq!(
            import_rows(&cluster, name).await,
            Ok(json!({"1": {"metadata": value}})),
            "{name}"
        );
    }
}

#[tokio::test]
async fn an_integer_beyond_64_bits_in_an_edited_export_is_refused() {
    let cluster = start_cluster().await;
    cluster.write_file("a.jsonl", r#"{"id": 1, "hash": "unknown"}"#);
    cluster.run_lantern("import --tenant a a.jsonl").await.unwrap();
    let export = cluster.run_lantern("export --tenant a").await.unwrap();
    cluster.write_file("b.jsonl", export.replace("\"unknown\"", "18446744073709551617"));
    let result = cluster.run_lantern("import --tenant b b.jsonl").await;
    assert_error_contains(result, &["line 2", "18446744073709551617"]);
}

#[tokio::test]
async fn an_export_replaces_the_target_of_a_symbolic_link() {
    let cluster = start_cluster().await;
    cluster.call_route("PUT /v1/tenants/t", json!({})).await;
    let target_path = cluster.write_file("target.jsonl", "old");
    let link_path = cluster.directory.path().join("link.jsonl");
    std::os::unix::fs::symlink(&target_path, &link_path).unwrap();
    cluster.run_lantern("export --tenant t link.jsonl").await.unwrap();
    assert!(link_path.is_symlink());
    assert!(std::fs::read_to_string(target_path).unwrap().contains("lantern_export_end"));
}

#[tokio::test]
async fn an_export_that_is_truncated_to_0_bytes_is_refused() {
    let cluster = start_cluster().await;
    cluster.write_file("a.jsonl", "");
    for path in ["a.jsonl", "-"] {
        assert_error_contains(
            cluster.run_lantern(&format!("import --tenant t {path}")).await,
            &["0 bytes"],
        );
    }
}
