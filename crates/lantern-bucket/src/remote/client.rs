//! The HTTP/1 client for the store. It follows no redirect and decompresses nothing, and it reports
//! the bytes of each request and response to the current [`TransferProgress`]. `reqwest` cannot do
//! that, because it does not tell a request which connection carries it.

use std::{sync::Arc, time::Duration};

use futures::FutureExt;
use http::{
    HeaderMap, HeaderValue, Uri,
    header::{PROXY_AUTHORIZATION, USER_AGENT},
    uri::Scheme,
};
use http_body_util::BodyExt;
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::{
    client::{
        legacy::{
            Client,
            connect::{HttpConnector, capture_connection, proxy::Tunnel},
        },
        proxy::matcher::Matcher,
    },
    rt::{TokioExecutor, TokioTimer},
};
use lantern_runtime::Runtime;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpError, HttpErrorKind, HttpRequest, HttpRequestBody, HttpResponse, HttpResponseBody,
    },
};
use rustls::ClientConfig;
use scopeguard::ScopeGuard;
use tokio::time::{Instant, timeout};
use tower::{BoxError, ServiceExt, service_fn, util::BoxCloneSyncService};
use url::Url;

use super::{
    resolver::CachingResolver,
    socket::{StoreSocket, abort_connection, report_sent_bytes},
    tls::{ExtraAuthorities, create_tls_config},
};
use crate::TransferProgress;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// S3 closes a connection that has been idle for 5 to 10 s.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);

/// The kernel ends a connection whose peer takes no byte for this long, as one that has answered before
/// it read the body may.
#[cfg(target_os = "linux")]
const STALLED_CONNECTION_TIMEOUT: Duration = Duration::from_secs(30);

/// Whether a client obeys the proxy settings.
#[derive(Clone, Copy, Debug)]
pub(crate) enum ProxyUse {
    Configured,
    Bypassed,
}

/// The TLS session with the store is inside the one with a proxy. Both are optional.
type StoreStream = MaybeHttpsStream<MaybeHttpsStream<StoreSocket>>;

/// It has no request timeout, since those of `Bucket` depend on the progress of each request.
#[derive(Debug)]
pub struct StoreClient {
    client: Client<BoxCloneSyncService<Uri, StoreStream, BoxError>, HttpRequestBody>,
    proxies: Arc<Matcher>,
    user_agent: HeaderValue,
}

#[derive(Clone)]
struct Dialer {
    tcp_connector: HttpConnector<CachingResolver>,
    tls_config: Arc<ClientConfig>,
    proxies: Arc<Matcher>,
    user_agent: HeaderValue,
}

impl StoreClient {
    /// Applies the proxy and TLS settings of `options`, which come from the environment variables.
    pub(super) fn new(
        options: &ClientOptions,
        proxy_use: ProxyUse,
        authorities: &ExtraAuthorities,
        runtime: Runtime,
    ) -> Result<Self, BoxError> {
        use ClientConfigKey::*;
        let get_setting = |key| options.get_config_value(&key);
        let is_enabled = |key| {
            let value = get_setting(key).unwrap_or_default().to_ascii_lowercase();
            ["1", "true", "on", "yes", "y"].contains(&value.as_str())
        };
        let (proxies, proxy_authority) = match (proxy_use, get_setting(ProxyUrl)) {
            (ProxyUse::Bypassed, _) => (Matcher::builder().build_strict()?, None),
            (ProxyUse::Configured, Some(url)) => {
                let exclusions = get_setting(ProxyExcludes).unwrap_or_default();
                // The matcher needs a password to be percent-encoded, but also accepts `host:port`.
                let url = Url::parse(&url).map_or(url, String::from);
                let proxies = Matcher::builder().all(url).no(exclusions).build_strict()?;
                (proxies, get_setting(ProxyCaCertificate))
            }
            (ProxyUse::Configured, None) => (Matcher::from_env(), None),
        };
        let tls_config =
            create_tls_config(authorities, proxy_authority, is_enabled(AllowInvalidCertificates))?;
        let mut tcp_connector = HttpConnector::new_with_resolver(CachingResolver::new(runtime));
        tcp_connector.enforce_http(false);
        tcp_connector.set_nodelay(true);
        // The connector divides this timeout between the addresses of the host.
        tcp_connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        #[cfg(target_os = "linux")]
        tcp_connector.set_tcp_user_timeout(Some(STALLED_CONNECTION_TIMEOUT));
        let proxies = Arc::new(proxies);
        let user_agent: HeaderValue =
            get_setting(UserAgent).unwrap_or("lantern".into()).try_into()?;
        let dialer = Dialer {
            tcp_connector,
            tls_config: Arc::new(tls_config),
            proxies: proxies.clone(),
            user_agent: user_agent.clone(),
        };
        let connector = service_fn(move |uri| {
            timeout(CONNECT_TIMEOUT, dialer.clone().connect(uri)).map(|result| result?)
        });
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build(BoxCloneSyncService::new(connector));
        Ok(Self { client, proxies, user_agent })
    }

    /// Sends `request`, and returns once the head of its response has arrived.
    pub(crate) async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        *request.uri_mut() = normalize_uri(request.uri())?;
        request.headers_mut().entry(USER_AGENT).or_insert_with(|| self.user_agent.clone());
        if request.uri().scheme() == Some(&Scheme::HTTP)
            && let Some(proxy) = self.proxies.intercept(request.uri())
            && let Some(credentials) = proxy.basic_auth()
        {
            request.headers_mut().insert(PROXY_AUTHORIZATION, credentials.clone());
        }
        let (progress, connection) =
            (TransferProgress::get_current(), capture_connection(&mut request));
        let mut response = self.client.request(request);
        // The guard is dropped before `response`, which keeps the connection out of the pool.
        let guard =
            scopeguard::guard(connection.clone(), |connection| abort_connection(&connection));
        let result = report_sent_bytes(&mut response, connection, &progress).await;
        ScopeGuard::into_inner(guard);
        let response = result.map_err(|error| {
            let is_connect = error.is_connect();
            HttpError::new(
                if is_connect { HttpErrorKind::Connect } else { HttpErrorKind::Interrupted },
                error,
            )
        })?;
        Ok(response.map(|body| {
            let body = body.map_frame(move |frame| {
                let byte_count = frame.data_ref().map_or(0, |bytes| bytes.len() as u64);
                progress.record_bytes(byte_count, Instant::now());
                frame
            });
            HttpResponseBody::new(
                body.map_err(|error| HttpError::new(HttpErrorKind::Interrupted, error)),
            )
        }))
    }
}

/// Returns `uri` in the form that a signature covers, in which the host is in lower case.
fn normalize_uri(uri: &Uri) -> Result<Uri, HttpError> {
    let url = Url::parse(&uri.to_string())
        .map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))?;
    String::from(url).try_into().map_err(|error| HttpError::new(HttpErrorKind::Unknown, error))
}

impl Dialer {
    async fn connect(self, uri: Uri) -> Result<StoreStream, BoxError> {
        let tls_config = self.tls_config.clone();
        let transport = service_fn(move |uri| self.clone().open_transport(uri));
        HttpsConnector::from((transport, tls_config)).oneshot(uri).await
    }

    /// Connects to the host of `uri`, or to the proxy for it.
    async fn open_transport(self, uri: Uri) -> Result<MaybeHttpsStream<StoreSocket>, BoxError> {
        let proxy = self.proxies.intercept(&uri);
        let is_forward_proxy = proxy.is_some() && uri.scheme() == Some(&Scheme::HTTP);
        let sockets = (self.tcp_connector)
            .map_response(move |stream| StoreSocket::new(stream, is_forward_proxy));
        let Some(proxy) = proxy else {
            return Ok(MaybeHttpsStream::Http(sockets.oneshot(uri).await?));
        };
        let proxy_connector = HttpsConnector::from((sockets, self.tls_config));
        if is_forward_proxy {
            return proxy_connector.oneshot(proxy.uri().clone()).await;
        }
        let mut tunnel = Tunnel::new(proxy.uri().clone(), proxy_connector)
            .with_headers(HeaderMap::from_iter([(USER_AGENT, self.user_agent)]));
        if let Some(credentials) = proxy.basic_auth() {
            tunnel = tunnel.with_auth(credentials.clone());
        }
        Ok(tunnel.oneshot(uri).await?)
    }
}
