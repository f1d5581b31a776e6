//! One server, with a connection for each thread and what the client believes about its health.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http::header::{AUTHORIZATION, CONTENT_LENGTH, CONTENT_TYPE};
use http::uri::PathAndQuery;
use http::{HeaderValue, Method, Response, Uri};
use parking_lot::Mutex;
use tokio_rustls::TlsConnector;

use super::connection::{Connection, TransportError};
use super::workers::get_thread_index;

const CONTROL_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug)]
pub struct Request {
    pub method: Method,
    pub path: PathAndQuery,
    pub body: Bytes,
}

impl Request {
    pub fn new(method: Method, path: &str, body: impl Into<Bytes>) -> Result<Self> {
        Ok(Self { method, path: path.parse()?, body: body.into() })
    }
}

#[derive(Clone, Default)]
pub struct Credentials {
    pub authorization: Option<HeaderValue>,
    pub tls: Option<TlsConnector>,
}

/// The commits that were sent to a node as their tenant's owner.
#[derive(Default)]
pub struct CommitProgress {
    last_acknowledgement_time: Option<Instant>,
    /// The last acknowledgement, if a commit has been sent since.
    pub stall_start: Option<Instant>,
}

impl CommitProgress {
    /// A stall of a node that had nothing to acknowledge starts at most this long before a commit.
    const MAX_IDLE_TIME: Duration = Duration::from_millis(100);

    pub fn record_attempt(&mut self) {
        let earliest_start = Instant::now().checked_sub(Self::MAX_IDLE_TIME);
        self.stall_start = self.stall_start.or(self.last_acknowledgement_time.max(earliest_start));
    }

    pub fn record_acknowledgement(&mut self) {
        *self = Self { last_acknowledgement_time: Some(Instant::now()), stall_start: None };
    }
}

pub struct Endpoint {
    pub url: String,
    /// The value of `Lantern-Owner` that names this node.
    pub advertised_url: String,
    /// Requests avoid a suspected node until its `/readyz` succeeds again.
    pub is_suspected: AtomicBool,
    /// Simulates a partition between the clients and the node: requests get no answer.
    pub is_partitioned: AtomicBool,
    pub reply_count: AtomicU64,
    pub commit_progress: Mutex<CommitProgress>,
    origin: Uri,
    credentials: Credentials,
    connections: Vec<Connection>,
}

impl Endpoint {
    pub fn new(
        url: &str,
        advertised_url: &str,
        credentials: Credentials,
        worker_count: usize,
    ) -> Result<Self> {
        let origin: Uri = url.parse().with_context(|| format!("invalid URL {url:?}"))?;
        ensure!(
            matches!(origin.scheme_str(), Some("http" | "https")),
            "URL {url:?} must start with http:// or https://"
        );
        Ok(Self {
            url: url.to_owned(),
            advertised_url: advertised_url.trim_end_matches('/').to_owned(),
            is_suspected: AtomicBool::new(false),
            is_partitioned: AtomicBool::new(false),
            reply_count: AtomicU64::new(0),
            commit_progress: Mutex::default(),
            origin,
            credentials,
            connections: (0..=worker_count).map(|_| Connection::default()).collect(),
        })
    }

    /// An endpoint for occasional requests without credentials, such as the simulator's.
    pub fn new_anonymous(url: &str) -> Result<Self> {
        Self::new(url, url, Credentials::default(), 0)
    }

    /// Makes one attempt, with no timeout.
    pub async fn send_request(
        &self,
        request: &Request,
    ) -> Result<Response<Vec<u8>>, TransportError> {
        let mut uri = self.origin.clone().into_parts();
        uri.path_and_query = Some(request.path.clone());
        let mut head = http::Request::new(());
        *head.uri_mut() =
            Uri::from_parts(uri).map_err(|error| TransportError::NotSent(error.into()))?;
        *head.method_mut() = request.method.clone();
        let headers = head.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(CONTENT_LENGTH, request.body.len().into());
        headers.extend(self.credentials.authorization.clone().map(|value| (AUTHORIZATION, value)));

        self.stall_if_partitioned().await;
        let connection = &self.connections[get_thread_index() % self.connections.len()];
        let result = connection
            .send_request(head, request.body.clone(), self.credentials.tls.as_ref())
            .await;
        self.stall_if_partitioned().await;
        match result {
            Ok(_) => drop(self.reply_count.fetch_add(1, Ordering::Relaxed)),
            Err(_) => self.is_suspected.store(true, Ordering::Relaxed),
        }
        result
    }

    async fn stall_if_partitioned(&self) {
        while self.is_partitioned.load(Ordering::Relaxed) {
            tokio::time::sleep(Duration::from_millis(250)).await;
        }
    }

    /// Makes one attempt with a short timeout, and returns the body of a successful reply.
    pub async fn fetch_body(
        &self,
        method: Method,
        path: &str,
        body: impl Into<Bytes>,
    ) -> Result<Vec<u8>> {
        let request = Request::new(method, path, body)?;
        let response = tokio::time::timeout(CONTROL_TIMEOUT, self.send_request(&request))
            .await
            .with_context(|| format!("{}{path} did not answer", self.url))??;
        let (status, body) = (response.status(), response.into_body());
        ensure!(
            status.is_success(),
            "{}{path} gave {status}: {}",
            self.url,
            String::from_utf8_lossy(&body)
        );
        Ok(body)
    }

    pub async fn fetch_json<T: serde::de::DeserializeOwned>(&self, path: &str) -> Result<T> {
        Ok(serde_json::from_slice(&self.fetch_body(Method::GET, path, "").await?)?)
    }
}
