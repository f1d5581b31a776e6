//! An export has a short pin of its own.

use std::{
    process::Stdio,
    time::{SystemTime, UNIX_EPOCH},
};

use serde_json::{Value, json};
use tokio::{io::AsyncReadExt, process::Child};

use crate::harness::TestCluster;

/// Starts an export that has pinned its snapshot, and blocks on its output before its last page.
async fn start_blocked_export(cluster: &TestCluster) -> Child {
    let mut export =
        cluster.create_command("export --tenant a").stdout(Stdio::piped()).spawn().unwrap();
    export.stdout.as_mut().unwrap().read_u8().await.unwrap();
    export
}

#[tokio::test]
async fn overlapping_exports_leave_other_pins_alone() {
    let cluster = TestCluster::start().await;
    let rows =
        (0..40).map(|index| format!("{}\n", json!({"id": index, "text": "x".repeat(100_000)})));
    cluster.write_file("input.jsonl", rows.collect::<String>());
    cluster.run_lantern("import --tenant a input.jsonl").await.unwrap();
    let list_pins = async || {
        cluster.call_route("GET /v1/tenants/a/snapshots", Value::Null).await.1["snapshots"].take()
    };

    let exports = [start_blocked_export(&cluster).await, start_blocked_export(&cluster).await];
    let mut pins = Vec::new();
    for route in ["POST /v1/tenants/a/snapshots", "PUT /v1/tenants/a/pins/backup"] {
        pins.push(cluster.call_route(route, json!({"ttl_seconds": 7 * 86_400})).await.1);
    }
    for export in exports {
        assert!(export.wait_with_output().await.unwrap().status.success());
    }
    assert_eq!(list_pins().await, json!(pins));

    start_blocked_export(&cluster).await.kill().await.unwrap();
    let now_seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap().as_secs();
    assert!(list_pins().await[2]["expires_at"].as_u64().unwrap() <= now_seconds + 600);
    assert_eq!(cluster.call_route("PUT /v1/tenants/a/pins/a%20b", Value::Null).await.0, 400);
}
