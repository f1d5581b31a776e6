//! Real sockets under a simulated clock, which the tests advance while the server is not polled.

use std::convert::Infallible;

use futures::{FutureExt, future::join_all};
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
        let mut body =
            track_request(request, service_backlog.get_earliest_arrival(), &service_backlog)
                .into_body();
        let arrival_sender = arrival_sender.clone();
        async move {
            (&mut body).collect().await.unwrap();
            arrival_sender.send(body.get_arrival_time()).unwrap();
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

/// Records one poll of the connection, in which it reads bytes and then perhaps finds no more.
fn record_poll(backlog: &SocketBacklog, is_drained: bool) {
    futures::executor::block_on(backlog.run_connection(async {
        backlog.record_read(backlog.get_unread_bound());
        is_drained.then(|| backlog.record_pending_read());
    }));
}

#[test]
fn bound_outlasts_an_unattended_period_by_3_seconds() {
    let backlog = SocketBacklog::new(create_timestamp(0));
    record_samples(&backlog, 0..=5000);
    record_samples(&backlog, 14_900..=17_800);
    assert_eq!(backlog.get_earliest_arrival(), create_timestamp(5000));
    record_samples(&backlog, 17_900..=17_900);
    assert_eq!(backlog.get_earliest_arrival(), create_timestamp(17_900));
    assert!(backlog.wait_for_expiry().now_or_never().is_none());
}

#[test]
fn client_connection_keeps_its_bound_after_a_long_pause_or_consecutive_ones() {
    // The host runs in each of these ranges. A retransmission can arrive at any time afterwards.
    for ranges_ms in [
        vec![30_000..=90_000],
        vec![13_000..=14_000, 22_000..=23_000, 31_000..=90_000],
        vec![14_000..=17_300, 26_300..=90_000],
        vec![7000..=9900, 11_000..=13_900, 15_000..=90_000],
    ] {
        for (is_peer, expected_ms) in [(false, 5000), (true, 90_000)] {
            let backlog = SocketBacklog::new(create_timestamp(0));
            is_peer.then(|| backlog.record_peer_request());
            record_samples(&backlog, 0..=5000);
            ranges_ms.iter().for_each(|range_ms| record_samples(&backlog, range_ms.clone()));
            record_poll(&backlog, true);
            assert_eq!(backlog.get_earliest_arrival(), create_timestamp(expected_ms));
            assert_eq!(backlog.wait_for_expiry().now_or_never().is_none(), is_peer);
        }
    }
}

#[test]
fn bytes_between_two_pauses_separate_their_outages() {
    for (has_bytes, expected_ms) in [(false, 5000), (true, 22_000)] {
        let backlog = SocketBacklog::new(create_timestamp(0));
        record_samples(&backlog, 0..=5000);
        record_samples(&backlog, 13_000..=14_000);
        has_bytes.then(|| record_poll(&backlog, true));
        record_samples(&backlog, 14_000..=22_000);
        record_samples(&backlog, 23_200..=24_000);
        assert_eq!(backlog.get_earliest_arrival(), create_timestamp(expected_ms));
    }
}

#[test]
fn only_a_stall_inside_a_frame_interrupts_a_connection() {
    for (is_incomplete, end_ms, expected_ms) in
        [(true, 24_000, 0), (true, 9000, 10_000), (false, 24_000, 25_000)]
    {
        let backlog = SocketBacklog::new(create_timestamp(0));
        record_poll(&backlog, true);
        is_incomplete.then(|| backlog.record_incomplete_input());
        record_samples(&backlog, 0..=end_ms);
        record_poll(&backlog, true);
        record_samples(&backlog, end_ms..=end_ms + 1000);
        assert_eq!(backlog.get_earliest_arrival(), create_timestamp(expected_ms));
    }
}

#[test]
fn pipelined_requests_have_the_bound_of_their_own_read() {
    let backlog = SocketBacklog::new(create_timestamp(0));
    for start_ms in [0, 30_000, 60_000] {
        record_poll(&backlog, false);
        record_samples(&backlog, start_ms..=start_ms + 30_000);
        assert_eq!(backlog.get_earliest_arrival(), create_timestamp(start_ms));
    }
}

#[test]
fn frame_tracker_finds_the_boundaries_however_the_bytes_are_split() {
    let tls_record = [&[23, 3, 3, 1, 2][..], &[7; 258]].concat();
    let http2_frame = [&[0, 1, 2, 0, 0, 0, 0, 0, 1][..], &[7; 258]].concat();
    for (create_tracker, frames) in [
        (
            FrameTracker::for_tls as fn() -> _,
            [tls_record.clone(), vec![23, 3, 3, 0, 0], tls_record],
        ),
        (FrameTracker::for_http2, [vec![b'P'; 24], vec![0; 9], http2_frame]),
    ] {
        let bytes = frames.concat();
        let boundaries = [frames[0].len(), frames[0].len() + frames[1].len(), bytes.len()];
        for chunk_bytes in [1, 2, 7, 1000] {
            let (mut tracker, mut offset) = (create_tracker(), 0);
            for chunk in bytes.chunks(chunk_bytes) {
                tracker.record_bytes(chunk);
                offset += chunk.len();
                assert_eq!(tracker.is_inside_frame(), !boundaries.contains(&offset), "{offset}");
            }
        }
    }
}

#[tokio::test]
async fn only_an_upload_that_makes_progress_postpones_its_arrival() {
    // Each case has one frame of `frame_bytes` in 30 s, in which the socket is read at `interval_ms`.
    for (frame_bytes, interval_ms, is_node_paused, expected_ms) in [
        (256 << 10, 5000, false, 30_000),
        (256 << 10, 15_000, false, 0),
        (256 << 10, 5000, true, 0),
        (100, 5000, false, 0),
    ] {
        let backlog = Arc::new(SocketBacklog::new(create_timestamp(0)));
        let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<Bytes, Infallible>>();
        let request =
            track_request(Request::new(Body::from_stream(chunks)), create_timestamp(0), &backlog);
        let mut body = request.into_body();
        assert!(futures::poll!(body.frame()).is_pending());
        for end_ms in (1..=30_000 / interval_ms).map(|index| index * interval_ms) {
            let start_ms = if is_node_paused { end_ms } else { end_ms - interval_ms };
            record_samples(&backlog, start_ms..=end_ms);
            record_poll(&backlog, true);
        }
        sender.unbounded_send(Ok(vec![0; frame_bytes].into())).unwrap();
        body.frame().await.unwrap().unwrap();
        assert_eq!(body.get_arrival_time(), create_timestamp(expected_ms));
    }
}

#[lantern_virtual_time::test]
async fn chunk_of_a_message_stream_has_the_bound_from_before_it_was_buffered() {
    let backlog = Arc::new(SocketBacklog::new(create_timestamp(0)));
    let (sender, chunks) = futures::channel::mpsc::unbounded::<Result<Bytes, Infallible>>();
    let request = Request::post(crate::peer::PEER_PATH).body(Body::from_stream(chunks)).unwrap();
    let body = track_request(request, create_timestamp(0), &backlog).into_body();
    let (mut body, arrival_time) = track_message_stream(body);
    let (frame, ()) = tokio::join!(body.frame(), async {
        record_samples(&backlog, 0..=5000);
        tokio::time::sleep(SECOND).await;
        sender.unbounded_send(Ok("chunk".into())).unwrap();
        record_samples(&backlog, 5000..=30_000);
    });
    assert!(frame.is_some());
    assert_eq!(arrival_time.get_value(), create_timestamp(5000));
}
