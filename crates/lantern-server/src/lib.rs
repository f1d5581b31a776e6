//! The HTTP interface of a node: routes, access control, TLS, peer transport, metrics and console.

#![allow(clippy::disallowed_methods)]
// The `Send` check of a request descends through every future from the route to the bucket.
#![recursion_limit = "256"]

mod access;
mod arrival;
mod audit_log;
mod backup_time;
mod body;
mod body_accounts;
mod commit_batch;
mod connection;
mod console;
mod cors;
mod credentials;
mod history;
mod listener;
mod message_stream;
mod metrics;
mod multi_tenant;
mod openapi;
mod peer;
mod peer_connections;
mod peer_secret;
mod reply;
mod restricted_query;
mod route_table;
mod routes;
mod tenant_routes;
mod tls;
pub mod token;
mod traces;

use std::{
    io,
    net::SocketAddr,
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

pub use access::encode_database_id;
pub use credentials::TlsFiles;
use lantern_bucket::{Bucket, BucketError};
use lantern_node::{ClusterError, Node, NodeOptions};
use lantern_runtime::Runtime;
pub use openapi::create_openapi_document;
use tokio_util::sync::CancellationToken;

use crate::{
    audit_log::AuditLog, cors::CorsPolicy, credentials::Credentials, listener::Listener,
    metrics::HttpMetrics, peer_secret::PeerSecret, traces::Tracer,
};

/// The settings of a [`Server`].
#[derive(Clone, Debug)]
pub struct ServerOptions {
    pub listen_address: SocketAddr,
    /// The URL at which peers and clients reach this node; by default, the listen address.
    pub advertise_url: Option<String>,
    /// The file of token keys. Without it, requests need no token.
    pub auth_keys_path: Option<PathBuf>,
    /// Permits a non-loopback `listen_address` without `auth_keys_path`.
    pub allows_anonymous_access: bool,
    pub tls_files: Option<TlsFiles>,
    /// The origins of other sites whose pages may send requests, or `*`.
    pub cors_origins: Vec<String>,
    pub audit_log_path: Option<PathBuf>,
    /// The OTLP/HTTP collector that gets a span for each request. Tracing is off by default, since it
    /// needs a collector and CPU time; set this to see requests in the callers' traces
    /// (journal/request-traces.md).
    pub otlp_endpoint: Option<String>,
    /// The node's settings, except for its `advertise_url`.
    pub node_options: NodeOptions,
}

/// Why a server could not start.
#[derive(Debug, thiserror::Error)]
pub enum ServerError {
    #[error("{0}")]
    Configuration(String),
    #[error("cannot listen on {address}")]
    Listen { address: SocketAddr, source: io::Error },
    #[error("cannot load {}", path.display())]
    File { path: PathBuf, source: Box<dyn std::error::Error + Send + Sync> },
    #[error(transparent)]
    Bucket(#[from] BucketError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
}

/// What the request handlers share.
pub(crate) struct ServerState {
    node: Node,
    runtime: Runtime,
    database_id: axum::http::HeaderValue,
    credentials: Arc<Credentials>,
    cors_policy: CorsPolicy,
    audit_log: Option<AuditLog>,
    tracer: Option<Arc<Tracer>>,
    peer_secret: Arc<PeerSecret>,
    metrics: HttpMetrics,
    advertise_url: reqwest::Url,
    is_on_loopback: bool,
    is_stopping: AtomicBool,
    /// Is cancelled when the listener stops, which waits for the end of every response.
    listener_shutdown: CancellationToken,
}

/// A node that serves HTTP.
pub struct Server {
    state: Arc<ServerState>,
    listener: Listener,
    listen_url: String,
}

impl Server {
    /// Binds the listen address, joins the cluster and starts to serve.
    #[lantern_runtime::boxed_future]
    pub async fn start(
        options: ServerOptions,
        runtime: Runtime,
        bucket: Bucket,
    ) -> Result<Self, ServerError> {
        let address = options.listen_address;
        let is_on_loopback = address.ip().to_canonical().is_loopback();
        if !is_on_loopback && options.auth_keys_path.is_none() && !options.allows_anonymous_access {
            return Err(ServerError::Configuration(format!(
                "--listen {address} is not a loopback address: pass --auth-keys FILE, or --no-auth \
                 to give everyone who reaches it full access"
            )));
        }
        let cors_policy = CorsPolicy::parse_origins(&options.cors_origins)?;
        let audit_log = options.audit_log_path.as_deref().map(AuditLog::open).transpose()?;
        let scheme = if options.tls_files.is_some() { "https" } else { "http" };
        let credentials = Credentials::load(options.auth_keys_path, options.tls_files)?;
        let convert_listen_error = |source| ServerError::Listen { address, source };
        let (socket, bound_address) =
            listener::bind_socket(address).map_err(convert_listen_error)?;
        let listen_url = format!("{scheme}://{bound_address}");
        let advertise_url = match options.advertise_url {
            Some(url) => url.trim_end_matches('/').to_owned(),
            None if address.ip().is_unspecified() => {
                return Err(ServerError::Configuration(format!(
                    "peers cannot connect to --listen {address}: pass --advertise URL"
                )));
            }
            None => listen_url.clone(),
        };
        let parsed_url = (reqwest::Url::parse(&advertise_url).ok())
            .filter(|url| url.scheme() == scheme && url.path() == "/" && advertise_url.is_ascii())
            .ok_or_else(|| {
                ServerError::Configuration(format!(
                    "--advertise {advertise_url:?} must have the form {scheme}://HOST:PORT"
                ))
            })?;

        let tracer = (options.otlp_endpoint.as_deref())
            .map(|endpoint| Tracer::start(endpoint, &advertise_url).map(Arc::new))
            .transpose()?;

        bucket.probe_listing().await?;
        lantern_node::refuse_backup(&bucket).await?;
        let peer_secret = PeerSecret::load_or_create(&bucket).await?;
        let transport = peer::HttpTransport::new(&runtime, &peer_secret, &credentials)?;
        let forward_tracer = tracer.clone().map(|tracer| tracer as _);
        let node_options = NodeOptions { advertise_url, forward_tracer, ..options.node_options };
        // Until the bucket has answered, clients get a refused connection and try another node. The
        // peers connect as soon as this node has joined, so it cannot listen any later.
        let socket =
            socket.listen(listener::MAX_ACCEPT_QUEUE_LENGTH).map_err(convert_listen_error)?;
        let node =
            Node::start(node_options, runtime.clone(), bucket.clone(), Arc::new(transport)).await?;
        peer_secret.enable_reloads(node.get_database_id());
        let state = Arc::new(ServerState {
            database_id: access::encode_database_id(node.get_database_id()),
            node,
            runtime: runtime.clone(),
            credentials,
            cors_policy,
            audit_log,
            tracer,
            peer_secret,
            metrics: HttpMetrics::default(),
            advertise_url: parsed_url,
            is_on_loopback,
            is_stopping: AtomicBool::new(false),
            listener_shutdown: CancellationToken::new(),
        });
        runtime.spawn(backup_time::poll_backup_time(bucket, Arc::downgrade(&state)));
        let listener = Listener::start(&runtime, socket, state.clone());
        Ok(Self { state, listener, listen_url })
    }

    /// Returns the URL of the listen address, with the port that was bound.
    pub fn get_listen_url(&self) -> &str {
        &self.listen_url
    }

    /// Waits up to a second for `/readyz` to pass, which takes a probe from each member.
    pub async fn wait_for_readiness(&self) {
        for _ in (0..100).take_while(|_| !self.state.node.is_ready()) {
            tokio::time::sleep(std::time::Duration::from_millis(10)).await;
        }
    }

    /// Fails `/readyz`, hands the tenants over, and answers the requests in progress. New requests
    /// are forwarded until `grace_period` completes, since a load balancer takes time to notice.
    pub async fn stop(self, grace_period: impl Future) {
        self.state.is_stopping.store(true, Ordering::Relaxed);
        self.state.node.drain().await;
        tracing::info!("drained; forwarding requests until --shutdown-grace ends");
        grace_period.await;
        self.state.listener_shutdown.cancel();
        self.listener.stop().await;
        self.state.audit_log.iter().for_each(AuditLog::close);
        self.state.tracer.iter().for_each(|tracer| tracer.stop());
    }
}
