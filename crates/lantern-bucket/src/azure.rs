//! The backend for Azure Blob Storage, on an account without a hierarchical namespace.
//!
//! Azure differs from S3 in these ways:
//!
//! - A create-only PUT of an existing key gets 409 `BlobAlreadyExists` instead of 412.
//! - No segment of a blob name may end with a dot, which a tenant's name may. See [`names`].
//! - A listing has ETags without the quotes that the `ETag` header has.
//! - A copy may finish after its response, so `Bucket` downloads and uploads the object instead.
//! - A batch deletes up to 256 keys, and reports a missing one as an error.

mod names;

use std::sync::Arc;

use http::{Method, StatusCode, header::CONTENT_LENGTH};
use lantern_runtime::Runtime;
use object_store::{
    RetryConfig,
    azure::{AzureConfigKey, MicrosoftAzure, MicrosoftAzureBuilder},
    client::{HttpError, HttpErrorKind, HttpRequest, HttpResponse},
};

use crate::remote::{
    CredentialConnector, ExtraAuthorities, Protocol, ProxyUse, RefreshingProvider, RemoteBackend,
    StoreClient,
    settings::{ConfigurationError, check_endpoint, merge_settings, parse_uri},
};

/// The start of a bucket URI that names an Azure container.
pub const AZURE_SCHEME: &str = "az://";

/// Azure sends this header with every response.
const REQUEST_ID_HEADER: &str = "x-ms-request-id";

/// The location of a database and the way to authenticate to it.
#[derive(Clone)]
pub struct AzureOptions {
    /// `az://CONTAINER` or `az://CONTAINER/PREFIX`.
    pub uri: String,
    /// The URL of the account's Blob service; `None` selects Azure or `AZURE_STORAGE_ENDPOINT`.
    pub endpoint: Option<String>,
    /// The `AZURE_*` variables, which have the account name and the credentials.
    pub variables: Vec<(String, String)>,
    /// Variables that take precedence. If they have credentials, those of `variables` are ignored.
    pub overrides: Vec<(String, String)>,
    /// Whether the machine's managed identity is used if the variables have no credentials.
    pub allows_instance_metadata: bool,
}

/// Sends each request once over the Blob service's protocol.
pub type AzureBackend = RemoteBackend<MicrosoftAzure>;

impl AzureBackend {
    /// Creates a client without contacting the store.
    pub fn new(options: AzureOptions, runtime: Runtime) -> Result<Self, ConfigurationError> {
        use AzureConfigKey::*;
        let (container_name, prefix) = parse_uri(AZURE_SCHEME, &options.uri)
            .filter(|(_, prefix)| names::is_encodable(prefix))
            .ok_or_else(|| ConfigurationError::InvalidUri(options.uri.clone()))?;
        let credential_keys = [AccessKey, SasKey, Token, ClientSecret, FederatedTokenFile];
        let mut builder = merge_settings(options.variables, options.overrides, &credential_keys)
            // The first would replace the endpoint, and the second would bypass the check below.
            .filter(|(key, _)| !matches!(key, UseEmulator | CredentialType))
            .fold(MicrosoftAzureBuilder::new(), |builder, (key, value)| {
                builder.with_config(key, value)
            })
            .with_container_name(container_name)
            .with_allow_http(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
        if builder.get_config_value(&AccountName).is_none() {
            return Err(ConfigurationError::MissingAzureAccount);
        }
        if !options.allows_instance_metadata && !has_explicit_credentials(&builder) {
            return Err(ConfigurationError::MissingAzureCredentials);
        }
        if let Some(endpoint) = options.endpoint.or(builder.get_config_value(&Endpoint)) {
            check_endpoint(&endpoint)?;
            builder = builder.with_endpoint(endpoint.trim_end_matches('/').to_owned());
        }
        let authorities = ExtraAuthorities::default();
        let source_builder = builder.clone().with_http_connector(CredentialConnector {
            proxy_use: match has_explicit_credentials(&builder) {
                true => ProxyUse::Configured,
                false => ProxyUse::Bypassed,
            },
            authorities: authorities.clone(),
            runtime: runtime.clone(),
        });
        // Building a store is the only way to get the provider that the settings select.
        let create_source = move || Ok(source_builder.clone().build()?.credentials().clone());
        let provider = Arc::new(RefreshingProvider::new(create_source, runtime.clone())?);
        let builder = builder.with_credentials(provider.clone());
        Ok(Self::connect(
            container_name,
            prefix,
            authorities,
            Some(provider),
            runtime,
            |connector| builder.with_http_connector(connector).build(),
        )?)
    }
}

/// Mirrors the order in which `MicrosoftAzureBuilder::build` selects a credential provider; without
/// any of these settings it falls back to the instance metadata service.
fn has_explicit_credentials(builder: &MicrosoftAzureBuilder) -> bool {
    use AzureConfigKey::*;
    let is_set = |key| builder.get_config_value(&key).is_some();
    is_set(Token)
        || is_set(AccessKey)
        || is_set(SasKey)
        || (is_set(ClientId)
            && is_set(AuthorityId)
            && (is_set(FederatedTokenFile) || is_set(ClientSecret)))
}

impl Protocol for MicrosoftAzure {
    const HAS_SYNCHRONOUS_COPY: bool = false;

    /// A gateway may answer any request with a page of its own, which has no Azure request id.
    async fn send_and_validate(
        client: &StoreClient,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        let is_put = request.method() == Method::PUT;
        let mut response = client.call(request).await?;
        let (status, has_request_id) =
            (response.status(), response.headers().contains_key(REQUEST_ID_HEADER));
        let is_valid = match status.as_u16() {
            200..300 => has_request_id && (!is_put || status == StatusCode::CREATED),
            404 | 409 | 412 | 416 => has_request_id,
            _ => true,
        };
        if !is_valid {
            let message = format!(
                "the response (status {}) is not a result of this Azure operation",
                status.as_u16()
            );
            return Err(HttpError::new_boxed(HttpErrorKind::Decode, message.into()));
        }
        // Azurite answers a range that starts exactly at the end of a blob with an empty 206.
        if status == StatusCode::PARTIAL_CONTENT
            && response.headers().get(CONTENT_LENGTH).is_some_and(|length| length == "0")
        {
            *response.status_mut() = StatusCode::RANGE_NOT_SATISFIABLE;
        }
        Ok(response)
    }

    fn encode_key(key: String) -> String {
        names::encode_key(&key)
    }

    fn encode_prefix(prefix: String) -> String {
        names::encode_prefix(&prefix)
    }

    fn decode_name(name: String) -> String {
        names::decode_name(&name)
    }

    fn normalize_listed_etag(etag: String) -> String {
        format!("\"{}\"", etag.trim_matches('"'))
    }
}

#[cfg(test)]
mod tests;
