//! The HTTP client for the endpoints that issue credentials.

use async_trait::async_trait;
use http::uri::Scheme;
use lantern_runtime::Runtime;
use object_store::{
    ClientConfigKey, ClientOptions,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    },
};

use super::{ExtraAuthorities, ProxyUse, StoreClient};

#[derive(Clone, Debug)]
pub(crate) struct CredentialConnector {
    /// The endpoint of a machine or a container must be reached directly. A proxy would learn the
    /// pod's token, and could only fetch the credentials of its own machine.
    pub(crate) proxy_use: ProxyUse,
    pub(crate) authorities: ExtraAuthorities,
    pub(crate) runtime: Runtime,
}

impl HttpConnector for CredentialConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        let client =
            StoreClient::new(options, self.proxy_use, &self.authorities, self.runtime.clone())
                .map_err(|source| object_store::Error::Generic { store: "HTTP", source })?;
        let allow_http = options.get_config_value(&ClientConfigKey::AllowHttp);
        let requires_tls = allow_http.as_deref() != Some("true");
        Ok(HttpClient::new(CredentialClient { client, requires_tls }))
    }
}

#[derive(Debug)]
struct CredentialClient {
    client: StoreClient,
    requires_tls: bool,
}

#[async_trait]
impl HttpService for CredentialClient {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.requires_tls && request.uri().scheme() != Some(&Scheme::HTTPS) {
            let message = "the URL of the token service must start with https://";
            return Err(HttpError::new_boxed(HttpErrorKind::Unknown, message.into()));
        }
        self.client.call(request).await
    }
}
