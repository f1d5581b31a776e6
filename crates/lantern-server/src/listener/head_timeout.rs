//! Limits the time from the first byte of a request head to its last.
//!
//! Hyper's own timeout starts when a connection becomes idle, so it has to be the idle timeout.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicI64, AtomicU8, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use axum::http::{HeaderName, HeaderValue, Request};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, Sleep, sleep_until},
};

use crate::arrival::{FrameTracker, SocketBacklog};

const AWAITING_HEAD: u8 = 0;
const READING_HEAD: u8 = 1;
const SERVING: u8 = 2;

const HEAD_END: &[u8] = b"\r\n\r\n";

/// What the next bytes of a connection are. With HTTP/2, only the preface counts as a head.
#[derive(Clone, Default)]
pub(crate) struct ConnectionPhase(Arc<PhaseState>);

#[derive(Default)]
struct PhaseState {
    phase: AtomicU8,
    /// The bytes read after the last head, less the length of its body. If this is positive, Hyper
    /// may have buffered the start of the next head, for which no further read starts the timer.
    surplus_bytes: AtomicI64,
    /// Whether those bytes include a chunked body, whose length is unknown. It ends with
    /// [`HEAD_END`], so any other last bytes belong to the next head.
    has_chunked_body: AtomicBool,
    /// The length of the longest prefix of [`HEAD_END`] with which the bytes read so far end.
    matched_length: AtomicU8,
}

/// Returns [`PhaseState::matched_length`] after `byte`, if it was `length` before.
fn extend_match(length: u8, byte: &u8) -> u8 {
    match HEAD_END.get(usize::from(length)) == Some(byte) {
        true => length + 1,
        false => u8::from(*byte == HEAD_END[0]),
    }
}

impl ConnectionPhase {
    /// Records the `length` of an HTTP/1 request's body, which is `None` if that is chunked.
    pub(crate) fn record_body_length(&self, length: Option<u64>) {
        self.0.has_chunked_body.fetch_or(length.is_none(), Relaxed);
        let length = length.unwrap_or(0);
        let surplus_bytes = self.0.surplus_bytes.load(Relaxed).saturating_sub_unsigned(length);
        self.0.surplus_bytes.store(surplus_bytes, Relaxed);
    }

    /// Takes the head of an HTTP/1 `request` from the surplus, if no read has preceded it since the
    /// last response. Hyper does not report the length, so this assumes one space after each colon.
    pub(crate) fn record_pipelined_head<B>(&self, request: &Request<B>) {
        if self.0.phase.load(Relaxed) == AWAITING_HEAD {
            let measure_header = |(name, value): (&HeaderName, &HeaderValue)| {
                name.as_str().len() + value.len() + ": \r\n".len()
            };
            let length = format!("{} {} HTTP/1.1\r\n\r\n", request.method(), request.uri()).len()
                + request.headers().iter().map(measure_header).sum::<usize>();
            self.0.surplus_bytes.fetch_sub(length as i64, Relaxed);
        }
    }

    fn record_read(&self, bytes: &[u8]) {
        let previous_length = self.0.matched_length.load(Relaxed);
        if self.0.phase.load(Relaxed) == SERVING {
            self.0.surplus_bytes.fetch_add(bytes.len() as i64, Relaxed);
        } else {
            let mut length = previous_length;
            let last_index = bytes.iter().position(|byte| {
                length = extend_match(length, byte);
                usize::from(length) == HEAD_END.len()
            });
            let byte_count = last_index.map_or(0, |index| bytes.len() - index - 1);
            self.0.surplus_bytes.store(byte_count as i64, Relaxed);
            self.0.has_chunked_body.store(false, Relaxed);
        }
        let last_bytes = &bytes[bytes.len().saturating_sub(HEAD_END.len())..];
        let length = if bytes.len() < HEAD_END.len() { previous_length } else { 0 };
        self.0.matched_length.store(last_bytes.iter().fold(length, extend_match), Relaxed);
    }

    fn has_pipelined_head(&self) -> bool {
        self.0.phase.load(Relaxed) == AWAITING_HEAD
            && match self.0.has_chunked_body.load(Relaxed) {
                true => usize::from(self.0.matched_length.load(Relaxed)) < HEAD_END.len(),
                // Some clients send an empty line after a body, which starts no head.
                false => {
                    let ends_line = matches!(self.0.matched_length.load(Relaxed), 2 | 4);
                    self.0.surplus_bytes.load(Relaxed) > 2 * i64::from(ends_line)
                }
            }
    }

    pub(crate) fn finish_head(&self) {
        self.0.phase.store(SERVING, Relaxed);
    }

    pub(crate) fn await_head(&self) {
        self.0.phase.store(AWAITING_HEAD, Relaxed);
    }

    fn change_phase(&self, old_phase: u8, new_phase: u8) -> bool {
        self.0.phase.compare_exchange(old_phase, new_phase, Relaxed, Relaxed).is_ok()
    }
}

pub(crate) struct HeadTimeoutStream<S> {
    stream: S,
    phase: ConnectionPhase,
    timeout: Duration,
    deadline: Instant,
    /// If set, the stream waits for the rest of a head only while it has one of these.
    permits: Option<Arc<Semaphore>>,
    pending_head: Option<(Pin<Box<Sleep>>, Option<OwnedSemaphorePermit>)>,
    /// Is told when the stream waits for the rest of a head or of an HTTP/2 frame.
    backlog: Option<Arc<SocketBacklog>>,
    /// The first bytes set it. It has a tracker if they begin the HTTP/2 preface.
    http2_frames: Option<Option<FrameTracker>>,
}

impl<S> HeadTimeoutStream<S> {
    pub(crate) fn new(stream: S, timeout: Duration, permits: Option<Arc<Semaphore>>) -> Self {
        let (phase, deadline) = (ConnectionPhase::default(), Instant::now());
        Self {
            stream,
            phase,
            timeout,
            deadline,
            permits,
            pending_head: None,
            backlog: None,
            http2_frames: None,
        }
    }

    pub(crate) fn with_backlog(self, backlog: Arc<SocketBacklog>) -> Self {
        Self { backlog: Some(backlog), ..self }
    }

    fn has_incomplete_input(&self) -> bool {
        match &self.http2_frames {
            Some(Some(frames)) => frames.is_inside_frame(),
            _ => {
                self.phase.0.phase.load(Relaxed) == READING_HEAD || self.phase.has_pipelined_head()
            }
        }
    }

    pub(crate) fn get_phase(&self) -> ConnectionPhase {
        self.phase.clone()
    }

    fn poll_timeout(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        let (timer, _) = match &mut self.pending_head {
            Some(pending_head) => pending_head,
            pending_head => {
                let permit = self.permits.clone().map(Semaphore::try_acquire_owned).transpose();
                let permit = permit
                    .map_err(|_| io::Error::other("too many request heads are incomplete"))?;
                pending_head.insert((Box::pin(sleep_until(self.deadline)), permit))
            }
        };
        timer.as_mut().poll(context).map(|()| Err(io::ErrorKind::TimedOut.into()))
    }

    /// The server answers the HTTP/2 preface, or is still sending the previous response.
    fn record_write(&mut self) {
        self.phase.change_phase(READING_HEAD, SERVING);
        match &mut self.pending_head {
            Some((timer, _)) if self.phase.has_pipelined_head() => {
                timer.as_mut().reset(Instant::now() + self.timeout)
            }
            pending_head => *pending_head = None,
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for HeadTimeoutStream<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let offset = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_pending() && self.has_incomplete_input() {
            self.backlog.iter().for_each(|backlog| backlog.record_incomplete_input());
        }
        if result.is_ready() {
            let bytes = &buffer.filled()[offset..];
            self.phase.record_read(bytes);
            let detect_http2 = || bytes.starts_with(b"PRI").then(FrameTracker::for_http2);
            if let Some(frames) = self.http2_frames.get_or_insert_with(detect_http2) {
                frames.record_bytes(bytes);
            }
        } else if self.phase.has_pipelined_head() {
            self.deadline = Instant::now() + self.timeout;
            return self.poll_timeout(context);
        }
        if result.is_pending() && self.phase.0.phase.load(Relaxed) == READING_HEAD {
            return self.poll_timeout(context);
        }
        if result.is_ready() && self.phase.change_phase(AWAITING_HEAD, READING_HEAD) {
            (self.deadline, self.pending_head) = (Instant::now() + self.timeout, None);
        }
        result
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
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Returns the time after which a read fails, or `None` if it is pending after an hour.
    async fn measure_failure_time(
        server: &mut HeadTimeoutStream<DuplexStream>,
    ) -> Option<Duration> {
        let (start_time, mut bytes) = (Instant::now(), Vec::new());
        let read = tokio::time::timeout(Duration::from_secs(3600), server.read_to_end(&mut bytes));
        read.await.ok()?.unwrap_err();
        Some(start_time.elapsed())
    }

    #[lantern_virtual_time::test]
    async fn only_an_incomplete_head_times_out() {
        let (mut client, server) = duplex(64);
        let mut server = HeadTimeoutStream::new(server, TIMEOUT, None);
        assert_eq!(measure_failure_time(&mut server).await, None);
        server.get_phase().finish_head();
        client.write_all(b"body").await.unwrap();
        assert_eq!(measure_failure_time(&mut server).await, None);
        server.get_phase().await_head();
        client.write_all(b"GET").await.unwrap();
        assert_eq!(measure_failure_time(&mut server).await, Some(TIMEOUT));
    }

    #[lantern_virtual_time::test]
    async fn only_bytes_beyond_the_body_start_the_next_head() {
        for (body_length, last_bytes, expected) in [
            (Some(4), "cd", None),
            (Some(3), "cd", Some(TIMEOUT)),
            (None, "\r\n\r\n", None),
            (None, "\r\n\r\nGET /\r\n", Some(TIMEOUT)),
        ] {
            let (mut client, server) = duplex(64);
            let mut server = HeadTimeoutStream::new(server, TIMEOUT, None);
            client.write_all(b"PUT\r\n\r\nab").await.unwrap();
            server.read_exact(&mut [0; 9]).await.unwrap();
            server.get_phase().finish_head();
            server.get_phase().record_body_length(body_length);
            client.write_all(last_bytes.as_bytes()).await.unwrap();
            assert_eq!(measure_failure_time(&mut server).await, None);
            server.get_phase().await_head();
            assert_eq!(measure_failure_time(&mut server).await, expected);
        }
    }

    #[lantern_virtual_time::test]
    async fn connection_is_idle_after_its_pipelined_requests() {
        for (last_bytes, expected) in [("", None), ("\r\n", None), ("G", Some(TIMEOUT))] {
            let (mut client, server) = duplex(256);
            let mut server = HeadTimeoutStream::new(server, TIMEOUT, None);
            let text = "PUT /a?b HTTP/1.1\r\nHost: node\r\n\r\nbody".repeat(2) + last_bytes;
            client.write_all(text.as_bytes()).await.unwrap();
            server.read_exact(&mut vec![0; text.len()]).await.unwrap();
            let request = Request::put("/a?b").header("host", "node").body(()).unwrap();
            for _ in 0..2 {
                server.get_phase().record_pipelined_head(&request);
                server.get_phase().finish_head();
                server.get_phase().record_body_length(Some(4));
                server.get_phase().await_head();
            }
            assert_eq!(measure_failure_time(&mut server).await, expected, "{last_bytes:?}");
        }
    }

    #[lantern_virtual_time::test]
    async fn blank_line_may_be_split_between_reads() {
        for (text, body_length, expected) in [
            ("GET\r\n\r\nGET", Some(0), Some(TIMEOUT)),
            ("GET\r\n\r\n", Some(0), None),
            ("PUT\r\n\r\n0\r\n\r\n", None, None),
        ] {
            for first_length in 1..7 {
                let (mut client, server) = duplex(64);
                let mut server = HeadTimeoutStream::new(server, TIMEOUT, None);
                client.write_all(text.as_bytes()).await.unwrap();
                server.read_exact(&mut vec![0; first_length]).await.unwrap();
                server.read_exact(&mut vec![0; text.len() - first_length]).await.unwrap();
                server.get_phase().finish_head();
                server.get_phase().record_body_length(body_length);
                server.get_phase().await_head();
                assert_eq!(measure_failure_time(&mut server).await, expected, "{text:?}");
            }
        }
    }

    #[lantern_virtual_time::test]
    async fn frames_after_an_answered_preface_are_not_a_head() {
        let (mut client, server) = duplex(64);
        let mut server = HeadTimeoutStream::new(server, TIMEOUT, None);
        client.write_all(b"PRI").await.unwrap();
        server.read_exact(&mut [0; 3]).await.unwrap();
        server.write_all(b"settings").await.unwrap();
        client.write_all(b"ping").await.unwrap();
        assert_eq!(measure_failure_time(&mut server).await, None);
    }

    #[lantern_virtual_time::test]
    async fn incomplete_head_without_a_permit_fails_at_once() {
        let (mut client, server) = duplex(64);
        let mut server = HeadTimeoutStream::new(server, TIMEOUT, Some(Semaphore::new(0).into()));
        client.write_all(b"GET").await.unwrap();
        assert_eq!(measure_failure_time(&mut server).await, Some(Duration::ZERO));
    }
}
