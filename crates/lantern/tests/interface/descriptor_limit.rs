//! A node whose clients open more connections than `RLIMIT_NOFILE` allows.

use std::time::Duration;

use rustix::process::{Pid, Resource, Rlimit, prlimit};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::timeout,
};

use crate::harness::TestCluster;

const DESCRIPTOR_LIMIT: u64 = 256;

/// It is far below the idle timeout of 620 s.
const TEST_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns the cluster and a connection for each descriptor of its node, which has sent `bytes`.
async fn start_with_connections(bytes: &[u8]) -> (TestCluster, Vec<TcpStream>) {
    let cluster = TestCluster::start().await;
    let pid = cluster.processes.get_description().nodes[0].pid;
    let limit = Rlimit { current: Some(DESCRIPTOR_LIMIT), maximum: Some(DESCRIPTOR_LIMIT) };
    prlimit(Some(Pid::from_raw(pid as i32).unwrap()), Resource::Nofile, limit).unwrap();
    let (address, mut sockets) =
        (cluster.processes.get_node_url(0).replace("http://", ""), Vec::new());
    for _ in 0..DESCRIPTOR_LIMIT {
        let mut socket = TcpStream::connect(&address).await.unwrap();
        socket.write_all(bytes).await.unwrap();
        sockets.push(socket);
    }
    (cluster, sockets)
}

#[tokio::test]
async fn idle_connections_leave_descriptors_for_new_ones() {
    for bytes in [&b"GET /healthz HTTP/1.1\r\nhost: localhost\r\n\r\n"[..], b""] {
        let (cluster, _sockets) = start_with_connections(bytes).await;
        let create_tenant = async {
            loop {
                match cluster.call_route("PUT /v1/tenants/t", json!({})).await {
                    // The connections beyond the share have not all been closed yet.
                    (503, _) => tokio::time::sleep(Duration::from_millis(100)).await,
                    (status, _) => break status,
                }
            }
        };
        assert_eq!(timeout(TEST_TIMEOUT, create_tenant).await, Ok(201));
    }
}

#[tokio::test]
async fn requests_beyond_the_share_of_descriptors_are_refused() {
    let head = b"PUT /v1/tenants/t HTTP/1.1\r\nhost: localhost\r\ncontent-length: 2\r\n\r\n";
    let (_cluster, sockets) = start_with_connections(head).await;
    // The admitted requests wait for their bodies, so a refusal is the first reply.
    let read_status = |mut socket: TcpStream| {
        Box::pin(async move {
            let mut line = [0; 12];
            // The node closes a connection beyond its share if this test is slow to send the head.
            if socket.read_exact(&mut line).await.is_err() {
                std::future::pending::<()>().await;
            }
            String::from_utf8_lossy(&line).into_owned()
        })
    };
    let first_reply = futures::future::select_all(sockets.into_iter().map(read_status));
    assert_eq!(timeout(TEST_TIMEOUT, first_reply).await.unwrap().0, "HTTP/1.1 503");
}
