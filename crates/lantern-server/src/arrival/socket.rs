//! Asks the kernel how old a new socket is, and when a socket is empty.

use std::{
    io::{self, IoSlice},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
    time::Duration,
};

use lantern_runtime::{Runtime, Timestamp};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

use super::{FrameTracker, SAMPLE_INTERVAL, SocketBacklog, backlog::Outage};

/// One system call checks this many sockets. It must be below the limit of open files.
const SOCKETS_PER_POLL: usize = 128;

/// Finds the accepted sockets that are empty, every [`SAMPLE_INTERVAL`].
pub(crate) struct SocketMonitor {
    runtime: Runtime,
    new_sockets: Mutex<Vec<(RawFd, Weak<SocketBacklog>)>>,
    /// When this process was last seen running, and its latest outage.
    activity: Mutex<(Timestamp, Option<Outage>)>,
}

impl SocketMonitor {
    pub(crate) fn new(runtime: &Runtime) -> Self {
        let activity = Mutex::new((runtime.read_timestamp(), None));
        Self { runtime: runtime.clone(), new_sockets: Mutex::default(), activity }
    }

    /// Returns the present time, and the latest outage of this process until then.
    fn record_activity(&self) -> (Timestamp, Option<Outage>) {
        let mut activity = self.activity.lock();
        let ((previous_time, outage), now) = (*activity, self.runtime.read_timestamp());
        *activity = (now, Outage::extend(outage, previous_time, now).or(outage));
        *activity
    }

    /// Starts to monitor a `stream` that has just been accepted.
    pub(crate) fn add_socket(
        &self,
        stream: TcpStream,
        has_tls: bool,
    ) -> io::Result<MonitoredSocket> {
        let ((now, outage), handshake) = (self.record_activity(), read_handshake(&stream)?);
        let mut connect_time = now.subtract_duration(handshake.age);
        // The client's half of the handshake ends first, so it may have sent a request into the outage.
        if let Some(outage) = outage.filter(|outage| {
            handshake.was_delayed
                && outage.start_time.monotonic_time < connect_time.monotonic_time
                && outage.may_delay_bytes_until(connect_time)
        }) {
            connect_time = outage.start_time;
        }
        let backlog = Arc::new(SocketBacklog::new(connect_time));
        self.new_sockets.lock().push((stream.as_raw_fd(), Arc::downgrade(&backlog)));
        let tls_records = has_tls.then(FrameTracker::for_tls);
        Ok(MonitoredSocket { stream, backlog, tls_records, runtime: self.runtime.clone() })
    }

    pub(crate) async fn run_sampling(&self) {
        let mut sockets = Vec::new();
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.record_activity();
            sockets.append(&mut self.new_sockets.lock());
            sockets.retain(|(_, backlog)| backlog.strong_count() > 0);
            for chunk in sockets.chunks(SOCKETS_PER_POLL) {
                self.sample_sockets(chunk);
                tokio::task::coop::consume_budget().await;
            }
        }
    }

    /// A descriptor may have been closed and reused. No more bytes are then read under its backlog.
    fn sample_sockets(&self, sockets: &[(RawFd, Weak<SocketBacklog>)]) {
        let create_entry =
            |&(fd, _): &(RawFd, _)| libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
        let mut entries = Vec::from_iter(sockets.iter().map(create_entry));
        let time = self.runtime.read_timestamp();
        // SAFETY: The pointer and the length describe `entries`, and `poll` accepts any descriptor.
        if unsafe { libc::poll(entries.as_mut_ptr(), entries.len() as libc::nfds_t, 0) } < 0 {
            return;
        }
        for (entry, (_, backlog)) in entries.iter().zip(sockets) {
            if entry.revents == 0
                && let Some(backlog) = backlog.upgrade()
            {
                backlog.record_empty_socket(time);
            }
        }
    }
}

#[derive(Default)]
struct Handshake {
    /// The time since its end.
    age: Duration,
    /// Whether the host has repeated its SYN-ACK, or waited a second for the reply.
    was_delayed: bool,
}

/// Describes the TCP handshake of a `stream` on which nothing has been sent.
#[cfg(target_os = "linux")]
fn read_handshake(stream: &TcpStream) -> io::Result<Handshake> {
    let mut length = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: `tcp_info` consists of integers, and the kernel writes at most `length` bytes of it.
    unsafe {
        let mut info: libc::tcp_info = std::mem::zeroed();
        let (fd, value) = (stream.as_raw_fd(), (&raw mut info).cast());
        match libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, value, &mut length) {
            0 => Ok(Handshake {
                age: Duration::from_millis(info.tcpi_last_data_sent.into()),
                was_delayed: info.tcpi_total_retrans > 0 || info.tcpi_rtt >= 1_000_000,
            }),
            _ => Err(io::Error::last_os_error()),
        }
    }
}

/// Other systems do not report it, so the time in their accept queue does not count.
#[cfg(not(target_os = "linux"))]
fn read_handshake(_stream: &TcpStream) -> io::Result<Handshake> {
    Ok(Handshake::default())
}

/// A socket that records its reads in `backlog`.
pub(crate) struct MonitoredSocket {
    pub stream: TcpStream,
    pub backlog: Arc<SocketBacklog>,
    tls_records: Option<FrameTracker>,
    runtime: Runtime,
}

impl AsyncRead for MonitoredSocket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let (bound, time) = (self.backlog.get_unread_bound(), self.runtime.read_timestamp());
        let offset = buffer.filled().len();
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
        if result.is_pending() {
            // This does not prove an empty socket, because Tokio answers it without a system call.
            if self.tls_records.as_ref().is_some_and(FrameTracker::is_inside_frame) {
                self.backlog.record_incomplete_input();
            }
            return result;
        }
        if let Some(records) = &mut self.tls_records {
            records.record_bytes(&buffer.filled()[offset..]);
        }
        self.backlog.record_read(bound);
        if buffer.remaining() > 0 {
            self.backlog.record_empty_socket(time);
        }
        result
    }
}

impl AsyncWrite for MonitoredSocket {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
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
