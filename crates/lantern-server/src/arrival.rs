//! Bounds the time at which each request reached this host, from which a write's deadline counts.
//!
//! A request can wait in the kernel for any time: the process may be paused, starting, out of file
//! descriptors or short of CPU time. Whatever the cause, **bytes that are read from a socket have
//! arrived after the socket was last seen empty.** A short read shows that for a busy socket, and
//! [`SocketMonitor`] polls the others. For a new socket, the kernel reports its age.
//!
//! The kernel's receive timestamps cannot replace this. TCP merges the queued segments and keeps the
//! newest timestamp, so one late byte or a FIN would make every request before it look new.

mod backlog;
mod framing;
mod socket;
#[cfg(test)]
mod tests;

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::stream;
use http_body_util::BodyDataStream;
use hyper::{
    Request,
    body::{Frame, Incoming, SizeHint},
};
use lantern_runtime::Timestamp;
use parking_lot::Mutex;
use tokio::time::MissedTickBehavior;

pub(crate) use self::{
    backlog::SocketBacklog,
    framing::FrameTracker,
    socket::{MonitoredSocket, SocketMonitor},
};

/// An arrival time is too early by up to this interval, while the node keeps up with its sockets.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A client that sends nothing of a request for this long has stalled, which counts against the deadline.
const MIN_STALL_DURATION: Duration = Duration::from_secs(10);

/// An HTTP/2 stream can stall while its connection carries other bytes. So the wait for a frame is also
/// limited to [`MIN_STALL_DURATION`], and as much again for each of these in its size.
const MIN_PROGRESS_BYTES: usize = 16 << 10;

/// The earliest arrival of the latest chunk of a message stream.
#[derive(Clone)]
pub(crate) struct ArrivalTime(Arc<Mutex<Timestamp>>);

impl ArrivalTime {
    pub(crate) fn get_value(&self) -> Timestamp {
        *self.0.lock()
    }
}

/// Adds the arrival time to the body of a `request` whose head reached the socket of `backlog` after `earliest_time`.
pub(crate) fn track_request<B>(
    request: Request<B>,
    earliest_time: Timestamp,
    backlog: &Arc<SocketBacklog>,
) -> Request<TrackedBody<B>> {
    if request.uri().path() == crate::peer::PEER_PATH {
        backlog.record_peer_request();
    }
    let backlog = backlog.clone();
    request.map(|body| TrackedBody { body, arrival_time: earliest_time, backlog, wait_start: None })
}

/// Postpones `arrival_time` by the time that the node waits for a client whose upload makes progress.
/// The time in which the node does not read the socket, and the stalls of the client, still count.
pub(crate) struct TrackedBody<B = Incoming> {
    body: B,
    arrival_time: Timestamp,
    backlog: Arc<SocketBacklog>,
    /// [`SocketBacklog::get_progress_duration`] when the wait for the next frame began.
    wait_start: Option<Duration>,
}

impl<B> TrackedBody<B> {
    /// Returns the time from which the request's deadline counts. Call it after reading the body.
    pub(crate) fn get_arrival_time(&self) -> Timestamp {
        self.arrival_time
    }
}

impl<B: HttpBody<Data = Bytes> + Unpin> HttpBody for TrackedBody<B> {
    type Data = B::Data;
    type Error = B::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<B::Data>, B::Error>>> {
        let frame = Pin::new(&mut self.body).poll_frame(context);
        if frame.is_pending() {
            self.wait_start =
                self.wait_start.or_else(|| Some(self.backlog.get_progress_duration()));
        } else if let Some(wait_start) = self.wait_start.take() {
            let wait = self.backlog.get_progress_duration() - wait_start;
            let byte_count = match &frame {
                Poll::Ready(Some(Ok(frame))) => frame.data_ref().map_or(0, Bytes::len),
                _ => 0,
            };
            if wait < MIN_STALL_DURATION * (1 + byte_count / MIN_PROGRESS_BYTES) as u32 {
                self.arrival_time = self.arrival_time.add_duration(wait);
            }
        }
        frame
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

/// Wraps the `body` of a peer's request, which carries many messages. The returned time is the earliest
/// arrival of the latest chunk: the socket's bound when the body last had nothing to read.
pub(crate) fn track_message_stream<B>(body: TrackedBody<B>) -> (Body, ArrivalTime)
where
    B: HttpBody<Data = Bytes, Error: Into<axum::BoxError>> + Send + Unpin + 'static,
{
    let TrackedBody { body, arrival_time, backlog, .. } = body;
    let arrival_time = ArrivalTime(Arc::new(arrival_time.into()));
    let (shared_time, mut chunks) = (arrival_time.clone(), BodyDataStream::new(body));
    let mut interval = tokio::time::interval(SAMPLE_INTERVAL);
    interval.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let chunks = stream::poll_fn(move |context| {
        let earliest_arrival = backlog.get_earliest_arrival();
        let chunk = futures::StreamExt::poll_next_unpin(&mut chunks, context);
        if chunk.is_pending() {
            *shared_time.0.lock() = earliest_arrival;
            while interval.poll_tick(context).is_ready() {}
        }
        chunk
    });
    (Body::from_stream(chunks), arrival_time)
}
