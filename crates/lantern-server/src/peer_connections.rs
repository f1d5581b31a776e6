//! The HTTP/2 connections to other nodes. Each runs in one task, together with its requests.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
    time::Duration,
};

use axum::{
    BoxError,
    body::Body,
    http::{Request, Response, Uri},
};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use h2::Reason;
use hyper::{
    body::Incoming,
    client::conn::http2::{Builder, SendRequest},
    service::Service,
};
use hyper_util::{
    client::legacy::connect::HttpConnector,
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use lantern_node::TransportError;
use lantern_runtime::Runtime;
use rustls::ClientConfig;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    time::{Instant, timeout},
};
use tokio_rustls::TlsConnector;

use crate::{
    connection::StreamExecutor,
    listener::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES},
    reply::format_error_chain,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// A firewall may have dropped a connection that has been unused for longer.
const IDLE_TIMEOUT: Duration = Duration::from_secs(90);

type Sender = SendRequest<Body>;
type SharedSender = Shared<BoxFuture<'static, Result<Sender, String>>>;

struct Connection {
    sender: SharedSender,
    last_use_time: Instant,
}

impl Connection {
    fn is_usable(&self, now: Instant) -> bool {
        now - self.last_use_time < IDLE_TIMEOUT
            && (self.sender.peek())
                .is_none_or(|result| result.as_ref().is_ok_and(|sender| !sender.is_closed()))
    }
}

pub(crate) struct PeerConnections {
    runtime: Runtime,
    tls_connector: Option<TlsConnector>,
    /// By the URI of the requests and the connection index.
    connections: Mutex<HashMap<(Uri, usize), Connection>>,
}

impl PeerConnections {
    pub(crate) fn new(runtime: Runtime, tls_config: Option<ClientConfig>) -> Self {
        let tls_connector = tls_config.map(|config| Arc::new(config).into());
        Self { runtime, tls_connector, connections: Mutex::default() }
    }

    /// Sends `request` once, on the connection with `connection_index` to the host of its URI.
    pub(crate) async fn send_request(
        &self,
        request: Request<Body>,
        connection_index: usize,
    ) -> Result<Response<Incoming>, TransportError> {
        let sender = self.ensure_connection(request.uri(), connection_index).await;
        let result = sender.map_err(TransportError::NotSent)?.try_send_request(request).await;
        result.map_err(|error| match error.message().is_some() || is_refusal(error.error()) {
            true => TransportError::NotSent(format_error_chain(error.error())),
            false => TransportError::Unknown(format_error_chain(error.error())),
        })
    }

    fn ensure_connection(&self, uri: &Uri, connection_index: usize) -> SharedSender {
        let (key, now) = ((uri.clone(), connection_index), Instant::now());
        let mut connections = self.connections.lock().expect("no holder of the lock panics");
        if let Some(connection) = connections.get_mut(&key).filter(|entry| entry.is_usable(now)) {
            connection.last_use_time = now;
            return connection.sender.clone();
        }
        let (uri, tls_connector) = (uri.clone(), self.tls_connector.clone());
        let runtime = self.runtime.clone();
        let connect = async move {
            let result =
                timeout(CONNECT_TIMEOUT, connect_to_peer(&runtime, &uri, tls_connector)).await;
            (result.unwrap_or_else(|elapsed| Err(elapsed.into()))).map_err(|error| {
                format!("cannot connect to {uri}: {}", format_error_chain(&*error))
            })
        };
        let sender = connect.boxed().shared();
        // The attempt also ends if its requests are cancelled, so no later one gets an old failure.
        self.runtime.spawn(sender.clone());
        connections.retain(|_, connection| connection.is_usable(now));
        connections.insert(key, Connection { sender: sender.clone(), last_use_time: now });
        sender
    }
}

/// Returns whether the peer has declared the request unprocessed, as it does during its shutdown.
fn is_refusal(error: &hyper::Error) -> bool {
    let cause =
        std::error::Error::source(error).and_then(|cause| cause.downcast_ref::<h2::Error>());
    cause.filter(|cause| cause.is_remote()).is_some_and(|cause| {
        let reason = if cause.is_go_away() { Reason::NO_ERROR } else { Reason::REFUSED_STREAM };
        cause.reason() == Some(reason)
    })
}

async fn connect_to_peer(
    runtime: &Runtime,
    uri: &Uri,
    tls_connector: Option<TlsConnector>,
) -> Result<Sender, BoxError> {
    let scheme = if tls_connector.is_some() { "https" } else { "http" };
    if uri.scheme_str() != Some(scheme) {
        return Err(format!("this node uses the scheme {scheme}").into());
    }
    let mut connector = HttpConnector::new();
    connector.enforce_http(false);
    connector.set_nodelay(true);
    connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
    let stream = TowerToHyperService::new(connector).call(uri.clone()).await?.into_inner();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    match tls_connector {
        Some(connector) => {
            start_http2(runtime, connector.connect(host.to_owned().try_into()?, stream).await?)
                .await
        }
        None => start_http2(runtime, stream).await,
    }
}

async fn start_http2(
    runtime: &Runtime,
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
) -> Result<Sender, BoxError> {
    let executor = StreamExecutor::new(runtime);
    let (sender, connection) = Builder::new(executor.clone())
        .timer(TokioTimer::new())
        .max_frame_size(256 << 10)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        // After a partition, a new connection recovers sooner than TCP's retransmission.
        .keep_alive_interval(Duration::from_secs(2))
        .keep_alive_timeout(Duration::from_secs(5))
        .handshake(TokioIo::new(stream))
        .await?;
    // A task of any pool may be polling this future.
    runtime.spawn(executor.run_connection(connection));
    Ok(sender)
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::net::TcpListener;

    use super::*;

    #[tokio::test]
    async fn requests_share_a_connection_and_only_unprocessed_ones_count_as_not_sent() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}/", listener.local_addr().unwrap());
        let connections = PeerConnections::new(Runtime::from_current(), None);
        let send_request =
            || connections.send_request(Request::post(&url).body(Body::empty()).unwrap(), 0);
        let accept_connection =
            async || h2::server::handshake(listener.accept().await.unwrap().0).await.unwrap();

        // The server reads three requests from one connection, and closes it.
        let (results, ()) = tokio::join!(join_all([(); 3].map(|()| send_request())), async {
            let mut server = accept_connection().await;
            let mut streams = Vec::new();
            while streams.len() < 3 {
                streams.push(server.accept().await.unwrap().unwrap());
            }
        });
        assert!(results.iter().all(|result| matches!(result, Err(TransportError::Unknown(_)))));

        // On a new connection, it refuses one request and answers the next.
        let serve = async {
            let mut server = accept_connection().await;
            server.accept().await.unwrap().unwrap().1.send_reset(Reason::REFUSED_STREAM);
            server
                .accept()
                .await
                .unwrap()
                .unwrap()
                .1
                .send_response(Response::new(()), true)
                .unwrap();
            server.graceful_shutdown();
            assert!(server.accept().await.is_none());
        };
        tokio::join!(serve, async {
            assert!(matches!(send_request().await, Err(TransportError::NotSent(_))));
            assert_eq!(send_request().await.unwrap().status(), 200);
        });

        drop(listener);
        assert!(matches!(send_request().await, Err(TransportError::NotSent(_))));
    }
}
