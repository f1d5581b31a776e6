//! The listener, and the routing between the admin endpoints and the S3 service.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, anyhow, ensure};
use hyper::{body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use lantern_bucket::{FaultProfile, simulated::SimulatedStore};
use s3s::{
    S3Result,
    auth::{S3Auth, SecretKey},
    service::{S3Service, S3ServiceBuilder},
};
use tokio::{
    net::{TcpListener, TcpSocket},
    task::{JoinHandle, JoinSet},
};
use tracing::{Dispatch, instrument::WithSubscriber};

use crate::{Arguments, admin::Admin, operations::Operations, storage::Storage};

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
        let (storage, objects) = match arguments.data_directory.filter(|_| !arguments.in_memory) {
            Some(directory) => Storage::open(&directory, !arguments.no_fsync)
                .with_context(|| format!("cannot open data directory {}", directory.display()))?,
            None => Default::default(),
        };
        let store = SimulatedStore::new(storage, objects, FaultProfile::NONE, arguments.seed);
        let admin = Admin::new(store.clone(), &arguments.profile, &arguments.settings)?;
        let mut builder = S3ServiceBuilder::new(Operations::new(store));
        builder.set_auth(SharedSecret(arguments.secret_key.into()));
        let router = Arc::new(Router { admin, s3: builder.build() });
        let listener = bind_listener(arguments.listen)
            .with_context(|| format!("cannot listen on {}", arguments.listen))?;
        let address = listener.local_addr()?;
        Ok(Self { address, task: tokio::spawn(accept_connections(listener, router)) })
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

/// Lets an operation close its connection instead of responding, which `s3s` cannot express.
#[derive(Clone, Default)]
pub(crate) struct ConnectionControl(Arc<AtomicBool>);

impl ConnectionControl {
    pub(crate) fn close_connection(&self) {
        self.0.store(true, Relaxed);
    }
}

struct SharedSecret(SecretKey);

#[async_trait::async_trait]
impl S3Auth for SharedSecret {
    async fn get_secret_key(&self, _access_key: &str) -> S3Result<SecretKey> {
        Ok(self.0.clone())
    }
}

struct Router {
    admin: Admin,
    s3: S3Service,
}

impl Router {
    /// An error makes `hyper` close the connection.
    async fn route_request(
        self: Arc<Self>,
        mut request: http::Request<Incoming>,
    ) -> anyhow::Result<s3s::HttpResponse> {
        // No bucket name starts with an underscore.
        if request.uri().path().starts_with("/_admin/") {
            return self.admin.handle_request(request).await;
        }
        let control = ConnectionControl::default();
        request.extensions_mut().insert(control.clone());
        // `s3s` would log each injected fault and each 404 as an error.
        let call = self.s3.call(request.map(s3s::Body::from)).with_subscriber(Dispatch::none());
        let response = call.await.map_err(|error| anyhow!("{error:?}"))?;
        ensure!(!control.0.load(Relaxed), "injected connection failure");
        Ok(response)
    }
}

fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.set_nodelay(true)?;
    socket.bind(address)?;
    socket.listen(LISTEN_BACKLOG)
}

async fn accept_connections(listener: TcpListener, router: Arc<Router>) {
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
            let service = service_fn(|request| router.clone().route_request(request));
            let builder = auto::Builder::new(TokioExecutor::new());
            // Clients that disconnect and injected failures are both expected.
            let _ = builder.serve_connection(TokioIo::new(stream), service).await;
        });
    }
}
