//! The HTTP client on real sockets: the progress that it reports, and its tunnel through a proxy.

use std::time::Duration;

use bytes::Bytes;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    time::{sleep, timeout},
};

use super::{tests::create_static_backend, *};
use crate::{Backend, Condition, TransferProgress, progress::ProgressState};

/// The kernel doubles this value, and acknowledges up to that many bytes that the server has not read.
const RECEIVE_BUFFER_BYTES: u32 = 32 << 10;

pub(super) fn bind_listener() -> (TcpListener, String) {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(RECEIVE_BUFFER_BYTES).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    (socket.listen(1).unwrap(), address)
}

pub(super) async fn accept_request(listener: &TcpListener) -> (TcpStream, String) {
    let ((mut stream, _), mut head) = (listener.accept().await.unwrap(), Vec::new());
    while !head.ends_with(b"\r\n\r\n") {
        head.push(stream.read_u8().await.unwrap());
    }
    (stream, String::from_utf8(head).unwrap())
}

async fn wait_for_state(
    progress: &TransferProgress,
    is_reached: impl Fn(ProgressState) -> bool,
) -> ProgressState {
    let poll_state = async {
        while !is_reached(progress.get_state()) {
            sleep(Duration::from_millis(10)).await;
        }
        progress.get_state()
    };
    timeout(Duration::from_secs(60), poll_state).await.unwrap()
}

/// The client's send buffer can take the whole body at once.
#[cfg(target_os = "linux")]
#[tokio::test]
async fn upload_progress_follows_the_reads_of_the_server() {
    const PART_BYTES: u64 = 256 << 10;
    let ((listener, address), progress) = (bind_listener(), TransferProgress::new());
    let backend = create_static_backend(&format!("http://{address}"));
    let serve_request = async {
        let (mut stream, _) = accept_request(&listener).await;
        let buffer_bytes = 2 * u64::from(RECEIVE_BUFFER_BYTES) + 4096;
        for part_count in 1..=4 {
            stream.read_exact(&mut vec![0; PART_BYTES as usize]).await.unwrap();
            let read_bytes = part_count * PART_BYTES;
            let state =
                wait_for_state(&progress, |state| state.moved_bytes + buffer_bytes > read_bytes)
                    .await;
            assert!(state.moved_bytes < read_bytes + buffer_bytes, "{}", state.moved_bytes);
            assert!(part_count == 4 || !state.is_awaiting_response);
        }
        wait_for_state(&progress, |state| state.is_awaiting_response).await;
        stream
            .write_all(b"HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 0\r\n\r\n")
            .await
            .unwrap();
    };
    let upload = backend.put("key", vec![0; 4 * PART_BYTES as usize].into(), Condition::Absent);
    tokio::join!(progress.clone().attach_to(upload), serve_request).0.unwrap();
}

/// The server does not read, so Hyper could never flush the body and close the connection itself.
#[tokio::test]
async fn cancelled_upload_resets_its_connection_and_frees_its_payload() {
    const PAYLOAD_BYTES: usize = 32 << 20;
    let (listener, address) = bind_listener();
    let backend = create_static_backend(&format!("http://{address}"));
    let payload = Bytes::from(vec![0; PAYLOAD_BYTES]);
    let mut stream = tokio::select! {
        result = backend.put("key", payload.clone().into(), Condition::Absent) => panic!("{result:?}"),
        (stream, _) = accept_request(&listener) => stream,
    };
    let wait_for_release = async {
        while !payload.is_unique() {
            sleep(Duration::from_millis(10)).await;
        }
    };
    // This is below the timeout after which the kernel ends a stalled connection.
    timeout(Duration::from_secs(20), wait_for_release).await.expect("the payload is still in use");
    let error = stream.read_to_end(&mut Vec::new()).await.unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::ConnectionReset);
}

#[tokio::test]
async fn download_progress_follows_the_writes_of_the_server() {
    let ((listener, address), progress) = (bind_listener(), TransferProgress::new());
    let backend = create_static_backend(&format!("http://{address}"));
    let serve_request = async {
        let (mut stream, _) = accept_request(&listener).await;
        let request_bytes =
            wait_for_state(&progress, |state| state.is_awaiting_response).await.moved_bytes;
        let head = "HTTP/1.1 200 OK\r\netag: \"1\"\r\ncontent-length: 3000\r\n\r\n";
        stream.write_all(head.as_bytes()).await.unwrap();
        for part_count in 1..=3 {
            stream.write_all(&[0; 1000]).await.unwrap();
            let expected_bytes = request_bytes + 1000 * part_count;
            let state =
                wait_for_state(&progress, |state| state.moved_bytes >= expected_bytes).await;
            assert!(!state.is_awaiting_response);
        }
    };
    let download = progress.clone().attach_to(backend.get("key", None));
    assert_eq!(tokio::join!(download, serve_request).0.unwrap().unwrap().size, 3000);
}

#[tokio::test]
async fn proxy_gets_its_credentials_with_a_tunnel_for_tls_and_else_an_absolute_url() {
    for (scheme, expected_start) in [
        ("https", "CONNECT 127.0.0.1:PORT HTTP/1.1"),
        ("http", "GET http://127.0.0.1:PORT/name/key "),
    ] {
        let ((proxy, proxy_address), (_store, store_address)) = (bind_listener(), bind_listener());
        let backend = tests::create_backend(
            AmazonS3Builder::new()
                .with_endpoint(format!("{scheme}://{store_address}"))
                .with_proxy_url(format!("http://a:b@^@{proxy_address}\n"))
                .with_access_key_id("dummy")
                .with_secret_access_key("dummy"),
        );
        let read_head = async { accept_request(&proxy).await.1 };
        let (result, head) = tokio::join!(backend.get("key", None), read_head);
        assert!(result.is_err());
        assert!(
            head.starts_with(&expected_start.replace("127.0.0.1:PORT", &store_address)),
            "{head}"
        );
        assert!(head.to_lowercase().contains("proxy-authorization: basic ytpiqf4="), "{head}");
        assert!(head.to_lowercase().contains("user-agent: "), "{head}");
    }
}

/// The signature covers the normalized host.
#[tokio::test]
async fn host_header_is_in_lower_case() {
    let (listener, address) = bind_listener();
    let host = address.replace("127.0.0.1", "localhost");
    let backend = create_static_backend(&format!("http://{}", host.to_uppercase()));
    let read_head = async { accept_request(&listener).await.1 };
    let (_, head) = tokio::join!(backend.get("key", None), read_head);
    assert!(head.contains(&format!("host: {host}\r\n")), "{head}");
}
