//! Limits the size of a request head and the time until its last byte, and records when it began.
//!
//! Hyper's own timeout starts when a connection becomes idle, so it has to be the idle timeout.
//! Its own reply to an oversized head has no body, so it gets such a head cut off at the limit.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use hyper::{Request, Version, body::Body};
use lantern_api::limits::MAX_HEAD_BYTES;
use lantern_runtime::Timestamp;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, Sleep, sleep},
};

use super::head_splitter::HeadSplitter;
use crate::arrival::{FrameTracker, SocketBacklog};

pub(super) const HEAD_TERMINATOR: &[u8] = b"\r\n\r\n";

/// What the next bytes of a connection are. With HTTP/2, only the preface counts as a head.
#[derive(Clone, Default)]
pub(crate) struct ConnectionPhase(Arc<Mutex<PhaseState>>);

#[derive(Default)]
struct PhaseState {
    splitter: HeadSplitter,
    /// Whether a request has no response yet, or the server has answered the HTTP/2 preface.
    is_serving: bool,
    /// The bytes of an incomplete HTTP/1 head that Hyper has got.
    head_bytes: usize,
    is_head_truncated: bool,
}

impl ConnectionPhase {
    /// Records that Hyper has parsed the head of `request`. With HTTP/1, returns its earliest arrival.
    pub(crate) fn finish_head<B: Body>(&self, request: &Request<B>) -> Option<Timestamp> {
        let mut state = self.0.lock();
        state.is_serving = true;
        let body_length = request.body().size_hint().exact();
        (request.version() < Version::HTTP_2).then(|| state.splitter.finish_head(body_length))?
    }

    pub(crate) fn is_head_truncated(&self) -> bool {
        self.0.lock().is_head_truncated
    }

    pub(crate) fn await_head(&self) {
        self.0.lock().is_serving = false;
    }
}

/// The plaintext of a connection, as Hyper reads it.
pub(crate) struct HeadTimeoutStream<S> {
    stream: S,
    phase: ConnectionPhase,
    timeout: Duration,
    /// If set, the stream waits for the rest of a head only while it has one of these.
    permits: Option<Arc<Semaphore>>,
    pending_head: Option<(Pin<Box<Sleep>>, Option<OwnedSemaphorePermit>)>,
    backlog: Arc<SocketBacklog>,
    /// The bytes of the last read that Hyper has yet to get, and their earliest arrival.
    withheld_input: Option<(Bytes, Timestamp)>,
    /// The first bytes set it. It has a tracker if they begin the HTTP/2 preface.
    http2_frames: Option<Option<FrameTracker>>,
}

impl<S> HeadTimeoutStream<S> {
    pub(crate) fn new(
        stream: S,
        backlog: Arc<SocketBacklog>,
        timeout: Duration,
        permits: Option<Arc<Semaphore>>,
    ) -> Self {
        Self {
            stream,
            phase: ConnectionPhase::default(),
            timeout,
            permits,
            pending_head: None,
            backlog,
            withheld_input: None,
            http2_frames: None,
        }
    }

    pub(crate) fn get_phase(&self) -> ConnectionPhase {
        self.phase.clone()
    }

    fn get_http2_frames(&self) -> Option<&FrameTracker> {
        self.http2_frames.as_ref()?.as_ref()
    }

    /// Returns how many of the next `bytes` of an HTTP/1 connection Hyper may read at once.
    fn take_bytes(&mut self, bytes: &[u8], earliest_time: Timestamp) -> usize {
        let state = &mut *self.phase.0.lock();
        // While a request is served, the splitter takes its chunked body for a head.
        let max_bytes =
            if state.is_serving { bytes.len() } else { MAX_HEAD_BYTES - state.head_bytes };
        let byte_count =
            state.splitter.take_bytes(&bytes[..bytes.len().min(max_bytes)], earliest_time);
        let is_inside_head = state.splitter.is_inside_head();
        state.head_bytes =
            if is_inside_head && !state.is_serving { state.head_bytes + byte_count } else { 0 };
        self.pending_head.take_if(|_| !is_inside_head);
        byte_count
    }

    /// Handles a read that has found no bytes, neither in the socket nor in the buffers of TLS.
    fn poll_timeout(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        self.backlog.record_pending_read();
        let frames = self.get_http2_frames();
        if frames.is_some_and(FrameTracker::is_inside_frame) {
            self.backlog.record_incomplete_input();
        }
        let state = self.phase.0.lock();
        if state.is_serving || !(frames.is_some() || state.splitter.is_inside_head()) {
            return Poll::Pending;
        }
        let (timer, _) = match &mut self.pending_head {
            Some(pending_head) => pending_head,
            pending_head => {
                let permit = self.permits.clone().map(Semaphore::try_acquire_owned).transpose();
                let permit = permit
                    .map_err(|_| io::Error::other("too many request heads are incomplete"))?;
                pending_head.insert((Box::pin(sleep(self.timeout)), permit))
            }
        };
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    /// The server answers the HTTP/2 preface, or is still sending the previous response.
    fn record_write(&mut self) {
        if self.get_http2_frames().is_some() {
            (self.phase.0.lock().is_serving, self.pending_head) = (true, None);
        } else if let Some((timer, _)) = &mut self.pending_head {
            timer.as_mut().reset(Instant::now() + self.timeout);
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HeadTimeoutStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        if let state @ PhaseState { head_bytes: MAX_HEAD_BYTES, .. } = &mut *self.phase.0.lock() {
            (state.head_bytes, state.is_head_truncated) = (0, true);
            buffer.put_slice(&HEAD_TERMINATOR[..HEAD_TERMINATOR.len().min(buffer.remaining())]);
            return Poll::Ready(Ok(()));
        }
        if let Some((mut bytes, earliest_time)) = self.withheld_input.take() {
            let length = bytes.len().min(buffer.remaining());
            let byte_count = self.take_bytes(&bytes[..length], earliest_time);
            buffer.put_slice(&bytes.split_to(byte_count));
            self.withheld_input = (!bytes.is_empty()).then_some((bytes, earliest_time));
            return Poll::Ready(Ok(()));
        }
        let offset = buffer.filled().len();
        if Pin::new(&mut self.stream).poll_read(context, buffer)?.is_pending() {
            return self.poll_timeout(context);
        }
        let bytes = &buffer.filled()[offset..];
        let detect_http2 = || bytes.starts_with(b"PRI").then(FrameTracker::for_http2);
        if let Some(frames) = self.http2_frames.get_or_insert_with(detect_http2) {
            frames.record_bytes(bytes);
            return Poll::Ready(Ok(()));
        }
        let earliest_time = self.backlog.get_earliest_arrival();
        let byte_count = self.take_bytes(bytes, earliest_time);
        if byte_count < bytes.len() {
            self.withheld_input =
                Some((Bytes::copy_from_slice(&bytes[byte_count..]), earliest_time));
            buffer.set_filled(offset + byte_count);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for HeadTimeoutStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.record_write();
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.record_write();
        Pin::new(&mut self.stream).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests;
