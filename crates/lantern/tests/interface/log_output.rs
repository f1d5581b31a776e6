//! A node whose output cannot be written, as on a full disk.

use std::{io::Write, os::fd::OwnedFd, os::unix::net::UnixStream, process::Stdio};

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{TestCluster, create_command};
use crate::support::wait_until;

#[tokio::test]
async fn node_with_closed_output_pipes_serves_after_a_failure() {
    check_node_serves_after_a_failure(create_closed_pipe(), create_closed_pipe()).await;
}

#[tokio::test]
async fn node_with_a_blocked_log_reader_serves_after_a_failure() {
    let (_reader, writer) = create_full_socket();
    check_node_serves_after_a_failure(create_closed_pipe(), writer.into()).await;
}

#[tokio::test]
async fn node_with_a_blocked_reader_of_both_outputs_exits_after_sigterm() {
    let (_reader, writer) = create_full_socket();
    check_node_serves_after_a_failure(writer.try_clone().unwrap().into(), writer.into()).await;
}

/// Returns a reader and a writer whose next write blocks.
fn create_full_socket() -> (UnixStream, OwnedFd) {
    let (reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b"\n").is_ok() {}
    writer.set_nonblocking(false).unwrap();
    (reader, writer.into())
}

fn create_closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

/// The node must then exit after SIGTERM.
async fn check_node_serves_after_a_failure(standard_output: Stdio, standard_error: Stdio) {
    let mut cluster = TestCluster::start().await;
    let bucket = cluster.processes.get_bucket();
    let arguments = format!(
        "serve --bucket {} --endpoint {} --listen 127.0.0.1:0 --cache-dir cache --cores 2",
        bucket.uri, bucket.url
    );
    let mut command = create_command(cluster.directory.path(), &arguments);
    command
        .env("AWS_ACCESS_KEY_ID", &bucket.access_key_id)
        .env("AWS_SECRET_ACCESS_KEY", &bucket.secret_access_key);
    let mut node = command.stdout(standard_output).stderr(standard_error).spawn().unwrap();

    let first_url = cluster.processes.get_node_url(0).to_owned();
    let url = wait_until("the node answers its peer", async || {
        assert_eq!(node.try_wait().unwrap(), None);
        let (_, status) = cluster.call_route("GET /v1/cluster", Value::Null).await;
        let mut nodes = status["nodes"].as_array()?.iter();
        let node = nodes.find(|node| node["url"] != first_url && node["details"].is_object())?;
        Some(node["url"].as_str()?.to_owned())
    })
    .await;
    cluster.processes.kill_nodes(&[0]).await.unwrap();
    wait_until("the node creates a tenant", async || {
        assert_eq!(node.try_wait().unwrap(), None);
        let request = cluster.http_client.put(format!("{url}/v1/tenants/t")).body("{}");
        request.send().await.ok()?.error_for_status().ok()
    })
    .await;
    kill_process(Pid::from_raw(node.id().unwrap() as i32).unwrap(), Signal::TERM).unwrap();
    let status = wait_until("the node exits", async || node.try_wait().unwrap()).await;
    assert!(status.success(), "{status}");
}
