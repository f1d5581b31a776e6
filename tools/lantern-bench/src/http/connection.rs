//! One HTTP/2 connection that reconnects on demand.
//!
//! The load generator drives `h2` directly: a general client adds a pool lookup, URL parsing and
//! a task for each request body, and it would share one connection between all threads.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use h2::client::SendRequest;
use http::{Response, Uri};
use lantern_check::Delivery;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const RECEIVE_WINDOW_BYTES: u32 = 32 << 20;

#[derive(Debug)]
pub enum TransportError {
    /// The server cannot have seen the request.
    NotSent(anyhow::Error),
    Unanswered(anyhow::Error),
}

impl From<TransportError> for anyhow::Error {
    fn from(
        (TransportError::NotSent(cause) | TransportError::Unanswered(cause)): TransportError,
    ) -> Self {
        cause
    }
}

/// Describes the result of an attempt for the history.
pub fn create_delivery(result: &Result<Response<Vec<u8>>, TransportError>) -> Delivery<'_> {
    match result {
        Ok(response) => {
            Delivery::Response { status: response.status().as_u16(), body: response.body() }
        }
        Err(TransportError::NotSent(_)) => Delivery::NotSent,
        Err(TransportError::Unanswered(_)) => Delivery::Unanswered,
    }
}

/// A connector that trusts exactly the certificates in the PEM file `ca_path`.
pub fn create_tls_connector(ca_path: &Path) -> Result<TlsConnector> {
    let mut roots = RootCertStore::empty();
    let certificates = CertificateDer::pem_file_iter(ca_path)
        .with_context(|| format!("cannot read --tls-ca {}", ca_path.display()))?;
    for certificate in certificates {
        roots.add(certificate?)?;
    }
    let provider = Arc::new(crypto::aws_lc_rs::default_provider());
    let mut config = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    config.alpn_protocols = vec![b"h2".to_vec()];
    Ok(Arc::new(config).into())
}

#[derive(Clone)]
struct Session {
    sender: SendRequest<Bytes>,
    is_closed: Arc<AtomicBool>,
}

#[derive(Default)]
pub struct Connection {
    session: tokio::sync::Mutex<Option<Session>>,
}

impl Connection {
    /// `request` has an absolute URI, and always the same origin.
    pub async fn send_request(
        &self,
        request: http::Request<()>,
        body: Bytes,
        tls: Option<&TlsConnector>,
    ) -> Result<Response<Vec<u8>>, TransportError> {
        let opening = tokio::time::timeout(CONNECT_TIMEOUT, self.get_session(request.uri(), tls));
        let Session { sender, is_closed } = opening
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
            .map_err(TransportError::NotSent)?;
        let started = sender
            .ready()
            .await
            .and_then(|mut sender| sender.send_request(request, body.is_empty()));
        let (response, mut upload) = started.map_err(|error| {
            is_closed.store(true, Ordering::Relaxed);
            TransportError::NotSent(error.into())
        })?;
        if !body.is_empty() {
            // After a failure the response future reports the cause, or an early reply.
            let _ = upload.send_data(body, true);
        }
        let receive = async {
            let (head, mut download) = response.await?.into_parts();
            let mut content = Vec::new();
            while let Some(data) = download.data().await.transpose()? {
                download.flow_control().release_capacity(data.len())?;
                content.extend_from_slice(&data);
            }
            Ok(Response::from_parts(head, content))
        };
        receive.await.map_err(|error: h2::Error| TransportError::Unanswered(error.into()))
    }

    async fn get_session(&self, uri: &Uri, tls: Option<&TlsConnector>) -> Result<Session> {
        let mut slot = self.session.lock().await;
        if let Some(session) = slot.as_ref().filter(|open| !open.is_closed.load(Ordering::Relaxed))
        {
            return Ok(session.clone());
        }
        // Boxed, so that the TLS state does not enlarge the future of every request.
        Ok(slot.insert(Box::pin(open_session(uri, tls)).await?).clone())
    }
}

async fn open_session(uri: &Uri, tls: Option<&TlsConnector>) -> Result<Session> {
    let host = uri.host().context("the URL has no host")?.trim_matches(['[', ']']);
    let uses_tls = uri.scheme_str() == Some("https");
    let port = uri.port_u16().unwrap_or(if uses_tls { 443 } else { 80 });
    let socket = TcpStream::connect((host, port))
        .await
        .with_context(|| format!("cannot connect to {host}:{port}"))?;
    socket.set_nodelay(true)?;
    if !uses_tls {
        return start_session(socket).await;
    }
    let connector = tls.context("an https URL needs --tls-ca")?;
    start_session(connector.connect(ServerName::try_from(host.to_owned())?, socket).await?).await
}

async fn start_session(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
) -> Result<Session> {
    let (sender, driver) = h2::client::Builder::new()
        .initial_window_size(RECEIVE_WINDOW_BYTES)
        .initial_connection_window_size(RECEIVE_WINDOW_BYTES)
        .handshake(stream)
        .await?;
    let session = Session { sender, is_closed: Arc::default() };
    let is_closed = session.is_closed.clone();
    tokio::spawn(async move {
        // Each request in flight reports the error itself.
        let _ = driver.await;
        is_closed.store(true, Ordering::Relaxed);
    });
    Ok(session)
}
