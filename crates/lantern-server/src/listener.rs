//! The accept loop, for HTTP/1.1 and HTTP/2 with or without TLS.

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use axum::Router;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::{
        conn::auto::Builder,
        graceful::{GracefulShutdown, Watcher},
    },
    service::TowerToHyperService,
};
use lantern_runtime::{Pool, Runtime, Task};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::oneshot,
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

use crate::{body::STALL_TIMEOUT, connection::StreamExecutor, credentials::Credentials, tls};

/// One connection can carry 20,000 commits/s that each wait for up to 0.8 s.
const MAX_CONCURRENT_STREAM_COUNT: u32 = 16_384;
pub(crate) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// An HTTP/1.1 connection keeps its read buffer while it is idle. This also limits a request's head.
const READ_BUFFER_BYTES: usize = 32 << 10;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the idle timeouts of common clients and load balancers, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// A drain takes up to 25 s, and the process exits within 30 s.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<(TcpListener, SocketAddr)> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() };
    // `[::]` stands for all addresses, also on a kernel without IPv6.
    if socket.is_err() && address.ip() == std::net::Ipv6Addr::UNSPECIFIED {
        return bind_socket(([0; 4], address.port()).into());
    }
    let socket = socket?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    let bound_address = socket.local_addr()?;
    Ok((socket.listen(8192)?, bound_address))
}

pub(crate) struct Listener {
    stop_sender: oneshot::Sender<()>,
    accept_task: Task<()>,
}

impl Listener {
    pub(crate) fn start(
        runtime: &Runtime,
        socket: TcpListener,
        router: Router,
        credentials: Arc<Credentials>,
    ) -> Self {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let accept_task = runtime.spawn_critical(Pool::Io, async move {
            let shutdown = GracefulShutdown::new();
            let acceptor = tls::create_acceptor(&credentials);
            tokio::select! {
                _ = stop_receiver => {}
                () = accept_connections(&socket, &router, acceptor, &shutdown) => {}
                () = credentials.reload_periodically() => {}
            }
            drop(socket);
            if timeout(SHUTDOWN_TIMEOUT, shutdown.shutdown()).await.is_err() {
                tracing::warn!("closing connections that are open after {SHUTDOWN_TIMEOUT:?}");
            }
        });
        Self { stop_sender, accept_task }
    }

    /// Stops accepting, and waits for the requests in progress.
    pub(crate) async fn stop(self) {
        drop(self.stop_sender);
        self.accept_task.await;
    }
}

async fn accept_connections(
    socket: &TcpListener,
    router: &Router,
    acceptor: Option<TlsAcceptor>,
    shutdown: &GracefulShutdown,
) {
    loop {
        match socket.accept().await {
            Ok((stream, _)) => {
                let (router, acceptor, watcher) =
                    (router.clone(), acceptor.clone(), shutdown.watcher());
                tokio::spawn(async move {
                    if let Err(error) = serve_socket(stream, acceptor, router, watcher).await {
                        tracing::debug!(%error, "connection failed");
                    }
                });
            }
            Err(error) => {
                // Usually the limit of open files, which closing connections relieves.
                tracing::warn!(%error, "cannot accept a connection");
                sleep(Duration::from_millis(100)).await;
            }
        }
    }
}

async fn serve_socket(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    watcher: Watcher,
) -> Result<(), axum::BoxError> {
    stream.set_nodelay(true)?;
    match acceptor {
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            serve_connection(stream, router, watcher).await
        }
        None => {
            timeout(IDLE_TIMEOUT, stream.readable()).await??;
            serve_connection(stream, router, watcher).await
        }
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    router: Router,
    watcher: Watcher,
) -> Result<(), axum::BoxError> {
    let executor = StreamExecutor::default();
    let mut builder = Builder::new(executor.clone());
    builder
        .http1()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(READ_BUFFER_BYTES);
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(Duration::from_secs(60))
        .keep_alive_timeout(Duration::from_secs(120))
        .max_concurrent_streams(MAX_CONCURRENT_STREAM_COUNT)
        // After a pause, every request that timed out at the client arrives already reset.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAM_COUNT as usize)
        .max_frame_size(256 << 10)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(STALL_TIMEOUT));
    let service = TowerToHyperService::new(router);
    let connection = builder.serve_connection(TokioIo::new(Box::pin(stream)), service);
    executor.run_connection(watcher.watch(connection)).await
}
