//! Hyper serves the stream as in the listener, in virtual time.

use std::convert::Infallible;

use http_body_util::{BodyExt, Empty};
use hyper::{Response, body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto::Builder,
};
use tokio::{
    io::{AsyncWriteExt, duplex},
    time::timeout,
};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(30);

/// Each spelling of a head's and a body's end, with one inside a body.
const REQUESTS: [&str; 7] = [
    "GET /a?b HTTP/1.1\r\nHost: node\r\n\r\n",
    "GET / HTTP/1.1\nHost:node\n\n",
    "PUT / HTTP/1.1\r\nHost:  node \r\nContent-Length:7\r\n\r\na\r\n\r\nbc",
    "PUT / HTTP/1.1\r\nContent-Length: 4\r\n\r\nbody\r\n",
    "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n5\r\na\n\n\r\n\r\n0\r\n\r\n",
    "PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n0\r\nTrailer: a\r\n\r\n",
    "GET /slow HTTP/1.1\r\n\r\n",
];

/// Sends each of `writes` at its time in seconds. Returns the arrival times of the requests in seconds,
/// and when the connection ends, which is `None` if it lasts an hour. `/slow` takes 100 s.
async fn serve_writes(
    writes: &[(u64, &[u8])],
    permits: Option<Arc<Semaphore>>,
) -> (Vec<u64>, Option<u64>) {
    let create_timestamp = |seconds| {
        let time = Duration::from_secs(seconds);
        Timestamp { monotonic_time: time, unix_time: time }
    };
    let ((mut client, server), start_time) = (duplex(4096), Instant::now());
    let backlog = Arc::new(SocketBacklog::new(create_timestamp(0)));
    let stream = HeadTimeoutStream::new(server, backlog.clone(), TIMEOUT, permits);
    let (phase, arrival_times) = (stream.get_phase(), Mutex::new(Vec::new()));
    let service = service_fn(|request: Request<Incoming>| {
        let (arrival_time, phase) = (phase.finish_head(&request), phase.clone());
        arrival_times.lock().extend(arrival_time.map(|time| time.monotonic_time.as_secs()));
        async move {
            let delay_seconds = if request.uri() == "/slow" { 100 } else { 0 };
            _ = request.collect().await;
            sleep(Duration::from_secs(delay_seconds)).await;
            phase.await_head();
            Ok::<_, Infallible>(Response::new(Empty::<Bytes>::new()))
        }
    });
    let send_writes = async {
        for half_seconds in 0.. {
            tokio::time::sleep_until(start_time + Duration::from_millis(500) * half_seconds).await;
            let time = Duration::from_millis(500) * half_seconds;
            if time.as_secs() <= writes.last().map_or(0, |(seconds, _)| *seconds) {
                backlog.record_empty_socket(Timestamp { monotonic_time: time, unix_time: time });
            }
            for (_, bytes) in writes.iter().filter(|write| Duration::from_secs(write.0) == time) {
                client.write_all(bytes).await.unwrap();
                tokio::task::yield_now().await;
            }
        }
    };
    let builder = Builder::new(TokioExecutor::new());
    let connection = builder.serve_connection(TokioIo::new(stream), service);
    let end_time = tokio::select! {
        biased;
        result = timeout(Duration::from_secs(3600), connection) => result.ok().map(|result| {
            assert!(result.is_err());
            start_time.elapsed().as_secs()
        }),
        () = send_writes => unreachable!(),
    };
    (arrival_times.into_inner(), end_time)
}

#[lantern_virtual_time::test]
async fn only_an_incomplete_head_times_out() {
    assert_eq!(serve_writes(&[], None).await, (vec![], None));
    let writes = [(5, &b"GET"[..]), (25, b" / HTTP/1.1\r\n")];
    assert_eq!(serve_writes(&writes, None).await, (vec![], Some(35)));
    for request in &REQUESTS[2..6] {
        let incomplete_request = &request.as_bytes()[..request.len() - 3];
        assert_eq!(serve_writes(&[(0, incomplete_request)], None).await, (vec![0], None));
    }
}

#[lantern_virtual_time::test]
async fn each_pipelined_request_is_as_old_as_its_first_byte() {
    for first in REQUESTS {
        for second in REQUESTS {
            let pair = [first, second].concat();
            let idle_seconds = 100 * pair.matches("/slow").count() as u64;
            let stalled_pair = pair.clone() + "GE";
            let case = format!("{pair:?}");
            let writes = [(1, pair.as_bytes()), (250, REQUESTS[0].as_bytes())];
            assert_eq!(serve_writes(&writes, None).await, (vec![1, 1, 250], None), "{case}");
            let writes = [(1, stalled_pair.as_bytes()), (25, &REQUESTS[0].as_bytes()[2..])];
            assert_eq!(serve_writes(&writes, None).await, (vec![1, 1, 1], None), "{case}");
            let expected = (vec![1, 1], Some(31 + idle_seconds));
            assert_eq!(serve_writes(&writes[..1], None).await, expected, "{case}");
        }
    }
}

#[lantern_virtual_time::test]
async fn request_may_be_split_between_reads_at_any_offset() {
    for request in &REQUESTS[..6] {
        for (next_bytes, end_time) in [("", None), ("G", Some(32))] {
            let text = [request, next_bytes].concat();
            for offset in 1..request.len() {
                let (first, second) = text.as_bytes().split_at(offset);
                let result = serve_writes(&[(1, first), (2, second)], None).await;
                assert_eq!(result, (vec![1], end_time), "{text:?} at {offset}");
            }
        }
    }
}

#[lantern_virtual_time::test]
async fn frames_after_an_answered_preface_are_not_a_head() {
    let preface = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
    assert_eq!(serve_writes(&[(0, &preface[..9])], None).await, (vec![], Some(30)));
    assert_eq!(serve_writes(&[(0, preface), (1, &[0; 4])], None).await, (vec![], None));
}

#[lantern_virtual_time::test]
async fn incomplete_head_without_a_permit_fails_at_once() {
    let permits = Some(Semaphore::new(0).into());
    assert_eq!(serve_writes(&[(0, b"GET")], permits).await, (vec![], Some(0)));
}
