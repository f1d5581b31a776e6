//! The accept loop, for HTTP/1.1 and HTTP/2 with or without TLS.

mod descriptor_share;
mod head_splitter;
mod head_timeout;

use std::{
    convert::Infallible,
    io,
    net::SocketAddr,
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::response::Response;
use futures::{FutureExt, future::BoxFuture};
use hyper::{Request, Version, body::Incoming, header, service::Service};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto::Builder,
};
use lantern_api::{ApiError, ErrorCode, limits::MAX_HEAD_BYTES};
use lantern_runtime::{Pool, Runtime, Task};
use lantern_scheduler::{MemoryUse, TenantKey};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpSocket},
    sync::{Semaphore, oneshot, watch},
    time::{sleep, timeout},
};
use tokio_io_timeout::TimeoutWriter;
use tokio_rustls::TlsAcceptor;

use self::{
    descriptor_share::{ConnectionCount, DescriptorShare},
    head_timeout::{ConnectionPhase, HEAD_TERMINATOR, HeadTimeoutStream},
};
use crate::{
    ServerState,
    access::DATABASE_HEADER_NAME,
    arrival::{MonitoredSocket, SocketBacklog, SocketMonitor, track_request},
    body::{STALL_TIMEOUT, discard_body},
    connection::StreamExecutor,
    reply::convert_error,
    routes::dispatch_request,
    tls,
};

pub(crate) const MAX_ACCEPT_QUEUE_LENGTH: u32 = 8192;
/// One connection can carry 20,000 commits/s that each wait for up to 0.8 s.
const MAX_CONCURRENT_STREAM_COUNT: u32 = 16_384;
pub(crate) const STREAM_WINDOW_BYTES: u32 = 2 << 20;
pub(crate) const CONNECTION_WINDOW_BYTES: u32 = 16 << 20;
/// An HTTP/1.1 connection keeps its read buffer while it is idle.
const READ_BUFFER_BYTES: usize = MAX_HEAD_BYTES;
/// The task and the buffers of an idle connection.
const CONNECTION_BYTES: usize = 3 * READ_BUFFER_BYTES;
/// All connections together have the memory share of one tenant. This is not a valid tenant name.
const CONNECTION_ACCOUNT_NAME: &str = "/connections";
/// An HTTP/2 connection beyond that share accepts requests for this long.
const UNRESERVED_CONNECTION_LIFETIME: Duration = Duration::from_secs(1);
/// At most this many connections beyond the memory share may wait for the rest of a request head, each
/// for [`UNRESERVED_CONNECTION_LIFETIME`].
const MAX_UNRESERVED_HEAD_COUNT: usize = 256;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection that may not stay idle must send its first byte, or finish its handshake, within this time.
const SINGLE_USE_START_TIMEOUT: Duration = Duration::from_secs(2);
/// Longer than the idle timeouts of common clients and load balancers, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(620);
/// A drain takes up to 25 s, and the process exits within 30 s.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(4);

pub(crate) fn bind_socket(address: SocketAddr) -> io::Result<(TcpSocket, SocketAddr)> {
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
    Ok((socket, bound_address))
}

pub(crate) struct Listener {
    stop_sender: oneshot::Sender<()>,
    accept_task: Task<()>,
}

impl Listener {
    pub(crate) fn start(runtime: &Runtime, socket: TcpListener, state: Arc<ServerState>) -> Self {
        let (stop_sender, stop_receiver) = oneshot::channel();
        let accept_task = runtime.spawn_critical(Pool::Io, async move {
            let shutdown = watch::Sender::new(false);
            let acceptor = tls::create_acceptor(&state.credentials);
            let monitor = Arc::new(SocketMonitor::new(&state.runtime));
            let task_monitor = monitor.clone();
            let sampling = async move { task_monitor.run_sampling().await };
            let _sampling = state.runtime.spawn_critical(Pool::Io, sampling).abort_on_drop();
            tokio::select! {
                _ = stop_receiver => {}
                () = accept_connections(&socket, &state, acceptor, &monitor, &shutdown) => {}
                () = state.credentials.clone().reload_periodically() => {}
            }
            drop(socket);
            shutdown.send_replace(true);
            if timeout(SHUTDOWN_TIMEOUT, shutdown.closed()).await.is_err() {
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
    state: &Arc<ServerState>,
    acceptor: Option<TlsAcceptor>,
    monitor: &SocketMonitor,
    shutdown: &watch::Sender<bool>,
) {
    let head_permits = Arc::new(Semaphore::new(MAX_UNRESERVED_HEAD_COUNT));
    let connection_count = ConnectionCount::default();
    loop {
        connection_count.wait_for_capacity().await;
        let result = socket.accept().await;
        match result.and_then(|(stream, _)| monitor.add_socket(stream, acceptor.is_some())) {
            Ok(stream) => {
                let (state, acceptor, watcher) =
                    (state.clone(), acceptor.clone(), shutdown.subscribe());
                let (head_permits, permit) =
                    (head_permits.clone(), connection_count.add_connection());
                state.runtime.clone().spawn(async move {
                    if let Err(error) =
                        serve_socket(stream, acceptor, state, watcher, head_permits, permit.share)
                            .await
                    {
                        tracing::debug!(%error, "connection failed");
                    }
                    drop(permit);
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
    socket: MonitoredSocket,
    acceptor: Option<TlsAcceptor>,
    state: Arc<ServerState>,
    watcher: watch::Receiver<bool>,
    head_permits: Arc<Semaphore>,
    share: DescriptorShare,
) -> Result<(), axum::BoxError> {
    let limit_timeout = |duration| match share {
        DescriptorShare::KeepAlive => duration,
        _ => SINGLE_USE_START_TIMEOUT,
    };
    socket.stream.set_nodelay(true)?;
    let backlog = socket.backlog.clone();
    match acceptor {
        Some(acceptor) => {
            let handshake = backlog.run_connection(acceptor.accept(socket));
            let stream = timeout(limit_timeout(HANDSHAKE_TIMEOUT), handshake).await??;
            Box::pin(serve_connection(stream, backlog, state, watcher, head_permits, share)).await
        }
        None => {
            timeout(limit_timeout(IDLE_TIMEOUT), socket.stream.readable()).await??;
            Box::pin(serve_connection(socket, backlog, state, watcher, head_permits, share)).await
        }
    }
}

struct RequestService {
    state: Arc<ServerState>,
    phase: ConnectionPhase,
    backlog: Arc<SocketBacklog>,
    share: DescriptorShare,
}

async fn refuse_request(request: Request<Incoming>) -> Result<Response, Infallible> {
    let (head, body) = request.into_parts();
    discard_body(&head, body).await;
    let message = "the node's connections have used up their share of its file descriptors";
    Ok(convert_error(ApiError::new(ErrorCode::Unavailable, message)))
}

/// The rest of an HTTP/1 head is unread, so its connection ends.
fn refuse_oversized_head(version: Version) -> Response {
    let mut response = convert_error(ApiError::limit_exceeded(format!(
        "the request's headers exceed {MAX_HEAD_BYTES} bytes; if its token lists many ids, use \
         $reachable in the token's filter, or tenant_prefix"
    )));
    if version < Version::HTTP_2 {
        response
            .headers_mut()
            .insert(header::CONNECTION, header::HeaderValue::from_static("close"));
    }
    response
}

impl Service<Request<Incoming>> for RequestService {
    type Response = Response;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Response, Infallible>>;

    fn call(&self, request: Request<Incoming>) -> Self::Future {
        let phase = (request.version() < Version::HTTP_2).then(|| self.phase.clone());
        let arrival_time =
            self.phase.finish_head(&request).unwrap_or_else(|| self.backlog.get_earliest_arrival());
        let header_bytes = request.headers().values().map(|value| value.len()).sum::<usize>();
        if header_bytes > MAX_HEAD_BYTES || self.phase.is_head_truncated() {
            return std::future::ready(Ok(refuse_oversized_head(request.version()))).boxed();
        }
        if self.share == DescriptorShare::Refusal && request.uri().path().starts_with("/v1/") {
            return refuse_request(request).boxed();
        }
        let database_id = self.state.database_id.clone();
        dispatch_request(self.state.clone(), track_request(request, arrival_time, &self.backlog))
            .map(move |mut response| {
                phase.iter().for_each(ConnectionPhase::await_head);
                response.headers_mut().insert(DATABASE_HEADER_NAME, database_id);
                Ok(response)
            })
            .boxed()
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    backlog: Arc<SocketBacklog>,
    state: Arc<ServerState>,
    mut watcher: watch::Receiver<bool>,
    head_permits: Arc<Semaphore>,
    share: DescriptorShare,
) -> Result<(), axum::BoxError> {
    let key = TenantKey::from_name(CONNECTION_ACCOUNT_NAME);
    let account = state.node.get_ledger().open_account(key, MemoryUse::Connection);
    let reservation = account.reserve_bytes(CONNECTION_BYTES);
    let is_reserved = reservation.is_ok() && share == DescriptorShare::KeepAlive;
    let executor = StreamExecutor::new(&state.runtime);
    let mut builder = Builder::new(executor.clone());
    builder
        .http1()
        .timer(TokioTimer::new())
        .keep_alive(is_reserved)
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(READ_BUFFER_BYTES + HEAD_TERMINATOR.len());
    builder
        .http2()
        .timer(TokioTimer::new())
        .keep_alive_interval(Duration::from_secs(60))
        .keep_alive_timeout(Duration::from_secs(120))
        .max_concurrent_streams(MAX_CONCURRENT_STREAM_COUNT)
        // After a pause, every request that timed out at the client arrives already reset.
        .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAM_COUNT as usize)
        // Beyond this size, the reply has no body that names the cause.
        .max_header_list_size(2 * MAX_HEAD_BYTES as u32)
        .max_frame_size(256 << 10)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES);
    let (head_timeout, head_permits) = match is_reserved {
        true => (STALL_TIMEOUT, None),
        false => (UNRESERVED_CONNECTION_LIFETIME, Some(head_permits)),
    };
    let stream = HeadTimeoutStream::new(stream, backlog.clone(), head_timeout, head_permits);
    let phase = stream.get_phase();
    let mut stream = TimeoutWriter::new(stream);
    stream.set_timeout(Some(STALL_TIMEOUT));
    let service = RequestService { state: state.clone(), phase, backlog: backlog.clone(), share };
    let mut connection = pin!(builder.serve_connection(TokioIo::new(Box::pin(stream)), service));
    let expiry = async {
        if is_reserved {
            backlog.wait_for_expiry().await;
        }
        // Requests that are already in the socket get a reply.
        sleep(UNRESERVED_CONNECTION_LIFETIME).await;
        // A peer could take a closed connection for a failure of this node.
        while backlog.is_peer() && !state.is_stopping.load(Relaxed) {
            sleep(UNRESERVED_CONNECTION_LIFETIME).await;
        }
    };
    let serving = async {
        tokio::select! {
            biased;
            result = connection.as_mut() => return result,
            _ = watcher.wait_for(|is_stopping| *is_stopping), if is_reserved => {}
            () = expiry => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    };
    executor.run_connection(backlog.run_connection(serving)).await
}
