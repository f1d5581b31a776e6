//! The TCP connections to the store, and how many of their bytes the peer has acknowledged.
//!
//! A write only fills the socket's buffer, which holds up to 4 MiB. So the progress of an upload comes
//! from the kernel's count of acknowledged bytes.

use std::{
    io,
    net::Shutdown,
    os::fd::{AsRawFd, BorrowedFd, RawFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use hyper::rt::{Read, ReadBufCursor, Write};
use hyper_util::{
    client::legacy::connect::{CaptureConnection, Connected, Connection},
    rt::TokioIo,
};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::{
    net::TcpStream,
    time::{Instant, sleep},
};

use crate::TransferProgress;

/// How often the socket of a request is inspected until its response begins.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// The descriptor of a [`StoreSocket`], or `None` once that is closed.
#[derive(Clone)]
struct SocketHandle(Arc<Mutex<Option<RawFd>>>);

/// A connection whose descriptor its requests can find.
pub(super) struct StoreSocket {
    stream: TokioIo<TcpStream>,
    handle: SocketHandle,
    /// Whether the peer is a proxy that expects absolute URLs.
    is_forward_proxy: bool,
}

impl StoreSocket {
    pub(super) fn new(stream: TokioIo<TcpStream>, is_forward_proxy: bool) -> Self {
        let handle = SocketHandle(Arc::new(Mutex::new(Some(stream.inner().as_raw_fd()))));
        Self { stream, handle, is_forward_proxy }
    }
}

impl Drop for StoreSocket {
    fn drop(&mut self) {
        *self.handle.0.lock() = None;
    }
}

impl Connection for StoreSocket {
    fn connected(&self) -> Connected {
        Connected::new().proxy(self.is_forward_proxy).extra(self.handle.clone())
    }
}

impl Read for StoreSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: ReadBufCursor<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(context, buffer)
    }
}

impl Write for StoreSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

struct SendState {
    /// The total of the connection, over all of its requests.
    acknowledged_bytes: u64,
    last_acknowledgement_age: Duration,
    has_unacknowledged_bytes: bool,
}

impl SocketHandle {
    /// Returns `None` if the socket is closed.
    #[cfg(target_os = "linux")]
    fn read_send_state(&self) -> Option<SendState> {
        let (descriptor, mut length) = (self.0.lock(), size_of::<libc::tcp_info>() as u32);
        // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it.
        // The lock keeps the descriptor open.
        let (status, info) = unsafe {
            let mut info: libc::tcp_info = std::mem::zeroed();
            let (fd, value) = ((*descriptor)?, (&raw mut info).cast());
            (libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length), info)
        };
        (status == 0).then(|| SendState {
            acknowledged_bytes: info.tcpi_bytes_acked,
            last_acknowledgement_age: Duration::from_millis(info.tcpi_last_ack_recv.into()),
            has_unacknowledged_bytes: info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
        })
    }

    /// Other systems do not report it, so their uploads look like those to a buffering proxy.
    #[cfg(not(target_os = "linux"))]
    fn read_send_state(&self) -> Option<SendState> {
        self.0.lock().map(|_| SendState {
            acknowledged_bytes: 0,
            last_acknowledgement_age: Duration::ZERO,
            has_unacknowledged_bytes: false,
        })
    }
}

impl SocketHandle {
    /// Fails all reads and writes, and makes the close discard the unsent bytes.
    fn reset_connection(&self) {
        if let Some(descriptor) = *self.0.lock() {
            // SAFETY: The lock keeps the descriptor open.
            let descriptor = unsafe { BorrowedFd::borrow_raw(descriptor) };
            let socket = SockRef::from(&descriptor);
            // Both fail only if the connection has already ended.
            let _ = socket.set_linger(Some(Duration::ZERO));
            let _ = socket.shutdown(Shutdown::Both);
        }
    }
}

/// Ends the connection of a cancelled request. Hyper would first write the rest of the body, so a peer
/// that does not read would keep the socket and the payload alive, and could receive it much later.
pub(super) fn abort_connection(connection: &CaptureConnection) {
    if let Some(metadata) = connection.connection_metadata().as_ref() {
        metadata.poison();
        let mut extensions = http::Extensions::new();
        metadata.get_extras(&mut extensions);
        extensions.get::<SocketHandle>().inspect(|handle| handle.reset_connection());
    }
}

/// Awaits `response`, and reports to `progress` the bytes that the peer of `connection` acknowledges.
pub(super) async fn report_sent_bytes<F: Future + Unpin>(
    mut response: F,
    mut connection: CaptureConnection,
    progress: &TransferProgress,
) -> F::Output {
    let mut extensions = http::Extensions::new();
    tokio::select! {
        biased;
        output = &mut response => return output,
        metadata = connection.wait_for_connection_metadata() => {
            metadata.iter().for_each(|metadata| metadata.get_extras(&mut extensions));
        }
    }
    let read_state = || extensions.get::<SocketHandle>()?.read_send_state();
    let mut reported_bytes = read_state().map_or(0, |state| state.acknowledged_bytes);
    loop {
        let output = tokio::select! {
            biased;
            output = &mut response => Some(output),
            () = sleep(SAMPLE_INTERVAL) => None,
        };
        if let Some(state) = read_state() {
            if state.acknowledged_bytes > reported_bytes {
                let time = Instant::now() - state.last_acknowledgement_age;
                progress.record_bytes(state.acknowledged_bytes - reported_bytes, time);
                reported_bytes = state.acknowledged_bytes;
            }
            progress.set_awaiting_response(output.is_none() && !state.has_unacknowledged_bytes);
        }
        if let Some(output) = output {
            return output;
        }
    }
}
