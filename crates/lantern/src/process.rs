//! Signals and resource limits of this process.

use std::io;

use rustix::process::{Resource, Signal, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Raises the soft limit, often 1,024, to the hard one: each request in flight holds a socket.
pub fn raise_open_file_limit() {
    let mut limit = getrlimit(Resource::Nofile);
    limit.current = limit.maximum;
    // Some systems report a hard limit that they do not grant; the soft limit then stays.
    let _ = setrlimit(Resource::Nofile, limit);
}

/// Grows the descriptor table to its limit, or to 65,536 entries. Call before any other thread starts:
/// from then on, Linux blocks a thread that opens a socket for an RCU grace period at each doubling.
pub fn grow_descriptor_table() {
    let descriptor_count = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 16);
    // After a failure the table grows on demand.
    let _ = rustix::io::fcntl_dupfd_cloexec(io::stderr(), descriptor_count as i32 - 1);
}

/// Makes a write beyond `RLIMIT_FSIZE` fail with `EFBIG`, instead of ending the process with SIGXFSZ.
pub fn ignore_file_size_signal() -> io::Result<()> {
    // Tokio's handler stays installed after its stream is dropped.
    signal(SignalKind::from_raw(Signal::XFSZ.as_raw())).map(drop)
}

/// Installs the handler at once, and returns a future that completes on SIGINT.
pub fn listen_for_interrupt() -> io::Result<impl Future<Output = ()>> {
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        interrupt.recv().await;
    })
}

/// Installs the handlers at once, and returns a future that completes on SIGINT or SIGTERM.
pub fn listen_for_termination() -> io::Result<impl Future<Output = ()>> {
    let interrupt = listen_for_interrupt()?;
    let mut terminate = signal(SignalKind::terminate())?;
    Ok(async move {
        tokio::select! {
            () = interrupt => {}
            _ = terminate.recv() => {}
        }
    })
}
