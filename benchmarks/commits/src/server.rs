//! The routes that `lantern bench --query-rate 0 --skip-audit` calls.
//!
//! Request ids are not recorded, so the generator must run with `--max-attempts 1`. Positions come
//! from a counter in this process and are not stored.

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result};
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post, put};
use axum::{Json, Router};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use lantern_api::{
    CommitResponse, Epoch, Position, Schema, TenantDescription, TenantName, parse_request,
};
use rustix::time::{ClockId, clock_gettime};
use tokio::net::TcpListener;
use tokio::sync::RwLock;

use crate::chunk::{Change, group_operations};

const EPOCH: Epoch = Epoch(1);
const WINDOW_BYTES: u32 = 64 << 20;

/// A database that Lantern is compared with.
pub trait Peer: Send + Sync + 'static {
    type Tenant: Send + Sync;

    /// `index` counts the tenants from 0.
    fn create_tenant(&self, index: u64) -> impl Future<Output = Result<Self::Tenant>> + Send;

    /// Applies `changes` atomically, and returns once they are durable.
    fn commit_changes(
        &self,
        tenant: &Self::Tenant,
        changes: Vec<Change>,
    ) -> impl Future<Output = Result<()>> + Send;

    /// The CPU time of the database's processes, or `None` if it runs in this process.
    fn read_server_cpu_seconds(&self) -> Result<Option<f64>> {
        Ok(None)
    }
}

struct Adapter<P: Peer> {
    peer: P,
    tenant_count: AtomicU64,
    tenants: RwLock<HashMap<TenantName, Arc<TenantState<P>>>>,
}

struct TenantState<P: Peer> {
    handle: P::Tenant,
    last_position: AtomicU64,
}

/// Any failure becomes a 500, which fails the run.
struct InternalError(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for InternalError {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for InternalError {
    fn into_response(self) -> Response {
        (StatusCode::INTERNAL_SERVER_ERROR, format!("{:#}", self.0)).into_response()
    }
}

pub fn create_router<P: Peer>(peer: P) -> Router {
    let adapter = Adapter { peer, tenant_count: 0.into(), tenants: RwLock::default() };
    Router::new()
        .route("/healthz", get("ok"))
        .route("/readyz", get("ok"))
        .route("/metrics", get(get_metrics))
        .route("/v1/tenants/{name}", put(create_tenant))
        .route("/v1/tenants/{name}/commit", post(commit_request))
        .with_state(Arc::new(adapter))
}

/// Serves HTTP/2 until accepting fails. `axum::serve` allows only 200 concurrent requests on a
/// connection, which would cap the goodput of a peer with high latency.
pub async fn serve_connections(listener: TcpListener, router: Router) -> Result<Infallible> {
    let mut builder = Builder::new(TokioExecutor::new());
    builder.http2().max_concurrent_streams(None).initial_connection_window_size(WINDOW_BYTES);
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let service = TowerToHyperService::new(router.clone());
        tokio::spawn(builder.serve_connection(TokioIo::new(stream), service).into_owned());
    }
}

async fn create_tenant<P: Peer>(
    State(adapter): State<Arc<Adapter<P>>>,
    Path(name): Path<TenantName>,
    body: Bytes,
) -> Result<Json<TenantDescription>, InternalError> {
    let schema: Schema = serde_json::from_slice(&body)?;
    let index = adapter.tenant_count.fetch_add(1, Ordering::Relaxed);
    let handle = adapter.peer.create_tenant(index).await?;
    let tenant = Arc::new(TenantState { handle, last_position: 0.into() });
    adapter.tenants.write().await.insert(name.clone(), tenant);
    let (position, owner) = (Position(0), String::new());
    let (epoch, row_count, indexing) = (EPOCH, 0, Default::default());
    Ok(Json(TenantDescription { name, schema, position, epoch, owner, row_count, indexing }))
}

async fn commit_request<P: Peer>(
    State(adapter): State<Arc<Adapter<P>>>,
    Path(name): Path<TenantName>,
    body: Bytes,
) -> Result<Json<CommitResponse>, InternalError> {
    let tenant = adapter.tenants.read().await.get(&name).cloned();
    let tenant = tenant.with_context(|| format!("tenant {name} does not exist"))?;
    adapter.peer.commit_changes(&tenant.handle, group_operations(parse_request(&body)?)?).await?;
    let position = Position(tenant.last_position.fetch_add(1, Ordering::Relaxed) + 1);
    Ok(Json(CommitResponse { position, epoch: EPOCH, replayed: false, affected: Vec::new() }))
}

/// Reports the database's CPU time under the name that the generator reads from a Lantern node.
async fn get_metrics<P: Peer>(
    State(adapter): State<Arc<Adapter<P>>>,
) -> Result<String, InternalError> {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    let own_seconds = time.tv_sec as f64 + time.tv_nsec as f64 / 1e9;
    Ok(match adapter.peer.read_server_cpu_seconds()? {
        Some(seconds) => format!(
            "process_cpu_seconds_total {seconds}\nadapter_cpu_seconds_total {own_seconds}\n"
        ),
        None => format!("process_cpu_seconds_total {own_seconds}\n"),
    })
}
