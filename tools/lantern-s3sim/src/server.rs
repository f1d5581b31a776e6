//! The listener and its connections.

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::Context;
use http::StatusCode;
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use serde_json::json;
use tokio::{
    net::{TcpListener, TcpSocket},
    task::{JoinHandle, JoinSet},
};

use crate::{
    Arguments,
    admin::{check_admin_access, create_json_response},
    gateway::Gateway,
    shard::Shard,
};

/// A takeover opens hundreds of connections at once, and a dropped SYN costs a second.
const LISTEN_BACKLOG: u32 = 8192;

/// A running simulator.
pub struct Server {
    address: SocketAddr,
    task: JoinHandle<()>,
}

impl Server {
    /// Loads the data directory and starts serving on the current Tokio runtime.
    pub async fn start(arguments: Arguments) -> anyhow::Result<Self> {
        let router = Arc::new(match arguments.shards.as_slice() {
            [] => Router::Shard(Shard::open(&arguments)?.into()),
            shard_urls => Router::Gateway(Gateway::new(shard_urls)?.into()),
        });
        let listener = bind_listener(arguments.listen)
            .with_context(|| format!("cannot listen on {}", arguments.listen))?;
        let address = listener.local_addr()?;
        let is_on_loopback = address.ip().to_canonical().is_loopback();
        Ok(Self {
            address,
            task: tokio::spawn(accept_connections(listener, router, is_on_loopback)),
        })
    }

    /// Returns the S3 endpoint.
    pub fn get_url(&self) -> String {
        format!("http://{}", self.address)
    }

    /// Closes the listener and every connection.
    pub async fn stop(mut self) {
        self.task.abort();
        let _ = (&mut self.task).await;
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.task.abort();
    }
}

enum Router {
    Shard(Box<Shard>),
    Gateway(Box<Gateway>),
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn accept_connections(listener: TcpListener, router: Arc<Router>, is_on_loopback: bool) {
    let mut connections = JoinSet::new();
    loop {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(Duration::from_millis(100)).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        let router = router.clone();
        connections.spawn(async move {
            let service = service_fn(|request: http::Request<_>| {
                let router = router.clone();
                async move {
                    let (head, body) = request.into_parts();
                    if let Err(error) = check_admin_access(&head, is_on_loopback) {
                        return create_json_response(
                            StatusCode::FORBIDDEN,
                            json!({"error": error.message}),
                        );
                    }
                    let request = http::Request::from_parts(head, body);
                    match &*router {
                        Router::Shard(shard) => shard.route_request(request).await,
                        Router::Gateway(gateway) => gateway.route_request(request).await,
                    }
                }
            });
            let builder = auto::Builder::new(TokioExecutor::new());
            // Clients that disconnect and injected failures are both expected.
            let _ = builder.serve_connection(TokioIo::new(stream), service).await;
        });
    }
}
