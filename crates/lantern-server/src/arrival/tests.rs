//! Real sockets under a simulated clock, which the tests advance while the server is not polled.

use std::convert::Infallible;

use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::{Response, client::conn::http2, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use lantern_runtime::SimulatedProcess;
use tokio::{
    net::{TcpListener, TcpStream},
    sync::mpsc,
};

use super::*;

const SECOND: Duration = Duration::from_secs(1);

fn create_timestamp(milliseconds: u64) -> Timestamp {
    let time = Duration::from_millis(milliseconds);
    Timestamp { monotonic_time: time, unix_time: time }
}

/// Records an empty socket at every [`SAMPLE_INTERVAL`] in `range_ms`.
fn record_samples(backlog: &SocketBacklog, range_ms: std::ops::RangeInclusive<u64>) {
    range_ms
        .step_by(100)
        .for_each(|time_ms| backlog.record_empty_socket(create_timestamp(time_ms)));
}

#[tokio::test]
async fn every_http2_request_of_a_backlog_is_as_old_as_the_backlog() {
    let process = SimulatedProcess::new(1);
    let runtime = process.get_runtime();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let client = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let stream = listener.accept().await.unwrap().0;
    let socket = SocketMonitor::new(&runtime).add_socket(stream, false).unwrap();
    let (sender, connection) =
        http2::handshake(TokioExecutor::new(), TokioIo::new(client)).await.unwrap();
    tokio::spawn(connection);
    // The backlog exceeds the initial flow-control window, so a part of it is still in the client.
    let replies = Vec::from_iter(
        (0..50).map(|_| sender.clone().send_request(Request::new(Body::from(vec![0; 10_000])))),
    );
    socket.stream.readable().await.unwrap();
    let send_time = runtime.read_timestamp();
    process.advance_boot_time(25 * SECOND);

    let (arrival_sender, mut arrival_times) = mpsc::unbounded_channel();
    let (backlog, service_backlog) = (socket.backlog.clone(), socket.backlog.clone());
    let service = service_fn(move |request| {
        let (head, body) = track_request(request, &service_backlog).into_parts();
        let arrival_sender = arrival_sender.clone();
        async move {
            body.collect().await.unwrap();
            arrival_sender.send(get_arrival_time(&head)).unwrap();
            Ok::<_, Infallible>(Response::new(Body::empty()))
        }
    });
    let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new())
        .serve_connection(TokioIo::new(socket), service);
    tokio::select! {
        result = backlog.run_connection(server) => panic!("the connection ended: {result:?}"),
        replies = join_all(replies) => assert!(replies.iter().all(Result::is_ok)),
    }
    let elapsed_time = runtime.now() - send_time.monotonic_time - 25 * SECOND;
    for _ in 0..50 {
        let arrival_time = arrival_times.recv().await.unwrap();
        assert!(arrival_time.monotonic_time <= send_time.monotonic_time + elapsed_time);
    }
}

#[test]
fn bound_outlasts_an_unattended_period_for_longer_if_the_sender_was_blocked() {
    for (is_in_handshake, byte_count, expected_end_ms) in
        [(false, 100, 30_200), (false, 64 << 10, 33_000), (true, 100, 33_000)]
    {
        let backlog = SocketBacklog::new(create_timestamp(0), is_in_handshake);
        record_samples(&backlog, 0..=5000);
        backlog.record_read(backlog.get_earliest_arrival(), Some(byte_count));
        backlog.record_read(backlog.get_earliest_arrival(), None);
        futures::executor::block_on(backlog.run_connection(async {}));
        record_samples(&backlog, 30_000..=expected_end_ms - 100);
        assert_eq!(backlog.get_earliest_arrival(), create_timestamp(5000));
        record_samples(&backlog, expected_end_ms..=expected_end_ms);
        assert_eq!(backlog.get_earliest_arrival(), create_timestamp(expected_end_ms));
    }
}

#[test]
fn bytes_that_http_has_buffered_keep_their_bound() {
    let backlog = SocketBacklog::new(create_timestamp(0), false);
    backlog.record_read(backlog.get_earliest_arrival(), Some(100));
    futures::executor::block_on(backlog.run_connection(async {}));
    record_samples(&backlog, 0..=30_000);
    assert_eq!(backlog.get_earliest_arrival(), create_timestamp(0));
}

#[tokio::test]
async fn only_an_upload_that_makes_progress_postpones_its_arrival() {
    for (interval_ms, is_node_paused, expected_ms) in
        [(5000, false, 30_000), (15_000, false, 0), (5000, true, 0)]
    {
        let backlog = Arc::new(SocketBacklog::new(create_timestamp(0), false));
        let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<Bytes, Infallible>>();
        let request = track_request(Request::new(Body::from_stream(chunks)), &backlog);
        let (head, mut body) = request.into_parts();
        for end_ms in (1..=30_000 / interval_ms).map(|index| index * interval_ms) {
            assert!(futures::poll!(body.frame()).is_pending());
            let start_ms = if is_node_paused { end_ms } else { end_ms - interval_ms };
            record_samples(&backlog, start_ms..=end_ms);
            sender.unbounded_send(Ok("chunk".into())).unwrap();
            body.frame().await.unwrap().unwrap();
        }
        assert_eq!(get_arrival_time(&head), create_timestamp(expected_ms));
    }
}

#[lantern_virtual_time::test]
async fn chunk_of_a_message_stream_has_the_bound_from_before_it_was_buffered() {
    let backlog = Arc::new(SocketBacklog::new(create_timestamp(0), false));
    let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<Bytes, Infallible>>();
    let request = Request::post(crate::peer::PEER_PATH).body(Body::from_stream(chunks)).unwrap();
    let (head, body) = track_request(request, &backlog).into_parts();
    let (mut body, arrival_time) = track_message_stream(&head, body);
    let (frame, ()) = tokio::join!(body.frame(), async {
        record_samples(&backlog, 0..=5000);
        tokio::time::sleep(SECOND).await;
        sender.unbounded_send(Ok("chunk".into())).unwrap();
        record_samples(&backlog, 5000..=30_000);
    });
    assert!(frame.is_some());
    assert_eq!(arrival_time.get_value(), create_timestamp(5000));
}
