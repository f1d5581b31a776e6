//! The HTTP client under `object_store`, whose own client follows redirects: after a 303, it would
//! report the 200 of a GET as the result of a PUT.

use std::{
    marker::PhantomData,
    sync::{Arc, Once},
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use lantern_runtime::Runtime;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{HttpClient, HttpConnector, HttpError, HttpRequest, HttpResponse, HttpService},
};
use reqwest::{Certificate, Client, NoProxy, Proxy, redirect::Policy};

use super::{Protocol, resolver::CachingResolver};
use crate::StoreClock;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

/// S3 closes a connection that has been idle for 5 to 10 s.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(4);

/// Creates clients that follow no redirect and validate each response. They have no request
/// timeout, since those of `Bucket` depend on the size of each request.
#[derive(Debug)]
pub(crate) struct StoreConnector<P> {
    runtime: Runtime,
    clock: Arc<StoreClock>,
    protocol: PhantomData<P>,
}

impl<P> StoreConnector<P> {
    pub(super) fn new(runtime: Runtime, clock: Arc<StoreClock>) -> Self {
        Self { runtime, clock, protocol: PhantomData }
    }

    /// Applies the proxy and TLS settings of `options`, which come from the environment variables.
    fn build_client(&self, options: &ClientOptions) -> reqwest::Result<Client> {
        use ClientConfigKey::*;
        let get_setting = |key| options.get_config_value(&key);
        let is_enabled = |key| {
            let value = get_setting(key).unwrap_or_default().to_ascii_lowercase();
            ["1", "true", "on", "yes", "y"].contains(&value.as_str())
        };
        let mut builder = Client::builder()
            .redirect(Policy::none())
            .http1_only()
            .user_agent(get_setting(UserAgent).unwrap_or("lantern".into()))
            .connect_timeout(CONNECT_TIMEOUT)
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .danger_accept_invalid_certs(is_enabled(AllowInvalidCertificates))
            .dns_resolver(Arc::new(CachingResolver::new(self.runtime.clone())));
        if let Some(url) = get_setting(ProxyUrl) {
            let exclusions = get_setting(ProxyExcludes).as_deref().and_then(NoProxy::from_string);
            builder = builder.proxy(Proxy::all(url)?.no_proxy(exclusions));
            if let Some(pem) = get_setting(ProxyCaCertificate) {
                builder = builder.tls_certs_merge([Certificate::from_pem(pem.as_bytes())?]);
            }
        }
        // Decompression would remove `Content-Length`, which gives the size of an object.
        builder.no_gzip().no_brotli().no_zstd().no_deflate().build()
    }
}

impl<P: Protocol> HttpConnector for StoreConnector<P> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client = (self.build_client(options)).map_err(|error| {
            object_store::Error::Generic { store: "HTTP", source: error.into() }
        })?;
        let (runtime, clock) = (self.runtime.clone(), self.clock.clone());
        Ok(HttpClient::new(DateRecorder { client, runtime, clock, protocol: self.protocol }))
    }
}

/// Gives `clock` the `Date` of each successful response. An error may come from a gateway.
#[derive(Debug)]
struct DateRecorder<P> {
    client: Client,
    protocol: PhantomData<P>,
    runtime: Runtime,
    clock: Arc<StoreClock>,
}

#[async_trait]
impl<P: Protocol> HttpService for DateRecorder<P> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let start_time = self.runtime.now();
        let response = P::send_and_validate(&self.client, request).await?;
        if let Some(date) = parse_date(&response).filter(|_| response.status().is_success()) {
            self.clock.record_date(date, self.runtime.now().saturating_sub(start_time));
        }
        warn_about_versioning(&response);
        Ok(response)
    }
}

/// A busy stream leaves 2 million delete markers a day, and a listing has to skip all of them.
fn warn_about_versioning(response: &HttpResponse) {
    static WARNING: Once = Once::new();
    if response.headers().get("x-amz-version-id").is_some_and(|version| version != "null") {
        WARNING.call_once(|| {
            tracing::warn!(
                "the bucket has versioning; without a lifecycle rule that has both \
                 NoncurrentVersionExpiration and ExpiredObjectDeleteMarker, deleted data stays and \
                 listings eventually time out"
            );
        });
    }
}

fn parse_date(response: &HttpResponse) -> Option<Duration> {
    let date = response.headers().get(http::header::DATE)?.to_str().ok()?;
    httpdate::parse_http_date(date).ok()?.duration_since(UNIX_EPOCH).ok()
}
