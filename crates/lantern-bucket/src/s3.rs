//! The backend for S3 and compatible stores.

mod validation;

use std::sync::Arc;

use lantern_runtime::Runtime;
use object_store::{
    RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    client::{HttpError, HttpRequest, HttpResponse},
};

use crate::remote::{
    CredentialConnector, ExtraAuthorities, Protocol, ProxyUse, RefreshingProvider, RemoteBackend,
    RenewableCredential, StoreClient,
    settings::{
        ConfigurationError, check_endpoint, merge_settings, parse_uri, read_store_variables,
    },
};

/// Where the credentials come from.
#[derive(Clone)]
pub enum S3Credentials {
    /// The given key pair. No environment variable is read.
    Static { access_key_id: String, secret_access_key: String },
    /// The `AWS_*` variables, which also set the region: static keys, web identity or container
    /// credentials. The instance metadata service is used only if it is explicitly allowed.
    Environment {
        allows_instance_metadata: bool,
        /// Variables that take precedence. If they have credentials, those of the environment are ignored.
        overrides: Vec<(String, String)>,
    },
}

/// The location of a database and the way to authenticate to it.
#[derive(Clone)]
pub struct S3Options {
    /// `s3://NAME` or `s3://NAME/PREFIX`.
    pub uri: String,
    /// The URL of an S3-compatible store; `None` selects AWS or `AWS_ENDPOINT_URL`.
    pub endpoint: Option<String>,
    pub credentials: S3Credentials,
}

/// Sends each request once over the S3 protocol, with a CRC-64/NVME upload checksum.
pub type S3Backend = RemoteBackend<AmazonS3>;

impl Protocol for AmazonS3 {
    const HAS_SYNCHRONOUS_COPY: bool = true;

    async fn send_and_validate(
        client: &StoreClient,
        request: HttpRequest,
    ) -> Result<HttpResponse, HttpError> {
        validation::send_and_validate(client, request).await
    }
}

impl S3Backend {
    /// Creates a client without contacting the store.
    pub fn new(options: S3Options, runtime: Runtime) -> Result<Self, ConfigurationError> {
        let (bucket_name, prefix) = parse_uri("s3://", &options.uri)
            .ok_or_else(|| ConfigurationError::InvalidUri(options.uri.clone()))?;
        let mut authorities = ExtraAuthorities::default();
        let mut builder = match options.credentials {
            S3Credentials::Static { access_key_id, secret_access_key } => AmazonS3Builder::new()
                .with_access_key_id(access_key_id)
                .with_secret_access_key(secret_access_key),
            S3Credentials::Environment { allows_instance_metadata, overrides } => {
                let variables = read_store_variables("");
                let bundle = (overrides.iter().chain(&variables))
                    .find(|(name, path)| name == "AWS_CA_BUNDLE" && !path.is_empty());
                if let Some((_, path)) = bundle {
                    authorities = ExtraAuthorities::read_bundle(path)?;
                }
                let builder = apply_overrides(variables, overrides);
                if !allows_instance_metadata && !has_explicit_credentials(&builder) {
                    return Err(ConfigurationError::MissingS3Credentials);
                }
                builder
            }
        };
        if let Some(endpoint) = options.endpoint {
            check_endpoint(&endpoint)?;
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        Self::from_builder(builder, bucket_name, prefix, authorities, runtime)
    }

    fn from_builder(
        builder: AmazonS3Builder,
        bucket_name: &str,
        prefix: String,
        authorities: ExtraAuthorities,
        runtime: Runtime,
    ) -> Result<Self, ConfigurationError> {
        // Single settings keep the others that the environment has set, such as a proxy.
        let mut builder = builder
            .with_bucket_name(bucket_name)
            .with_allow_http(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_unsigned_payload(true)
            .with_checksum_algorithm(Checksum::CRC64NVME);
        let mut credential: Option<Arc<dyn RenewableCredential>> = None;
        if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            let source_builder = builder.clone().with_http_connector(CredentialConnector {
                proxy_use: match has_web_identity(&builder) {
                    true => ProxyUse::Configured,
                    false => ProxyUse::Bypassed,
                },
                authorities: authorities.clone(),
                runtime: runtime.clone(),
            });
            // Building a store is the only way to get the provider that the settings select.
            let create_source = move || Ok(source_builder.clone().build()?.credentials().clone());
            let provider = Arc::new(RefreshingProvider::new(create_source, runtime.clone())?);
            builder = builder.with_credentials(provider.clone());
            credential = Some(provider);
        }
        Ok(Self::connect(bucket_name, prefix, authorities, credential, runtime, |connector| {
            builder.with_http_connector(connector).build()
        })?)
    }
}

fn apply_overrides(
    variables: Vec<(String, String)>,
    overrides: Vec<(String, String)>,
) -> AmazonS3Builder {
    use AmazonS3ConfigKey::*;
    const CREDENTIAL_KEYS: [AmazonS3ConfigKey; 6] = [
        AccessKeyId,
        SecretAccessKey,
        Token,
        WebIdentityTokenFile,
        ContainerCredentialsRelativeUri,
        ContainerCredentialsFullUri,
    ];
    merge_settings(variables, overrides, &CREDENTIAL_KEYS)
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
}

/// Mirrors the order in which `AmazonS3Builder::build` selects a credential provider; without any
/// of these settings it falls back to the instance metadata service.
fn has_explicit_credentials(builder: &AmazonS3Builder) -> bool {
    use AmazonS3ConfigKey::*;
    let is_set = |key| builder.get_config_value(&key).is_some();
    is_set(AccessKeyId)
        || is_set(SecretAccessKey)
        || has_web_identity(builder)
        || is_set(ContainerCredentialsRelativeUri)
        || (is_set(ContainerCredentialsFullUri) && is_set(ContainerAuthorizationTokenFile))
}

fn has_web_identity(builder: &AmazonS3Builder) -> bool {
    let keys = [AmazonS3ConfigKey::WebIdentityTokenFile, AmazonS3ConfigKey::RoleArn];
    keys.iter().all(|key| builder.get_config_value(key).is_some())
}

#[cfg(test)]
mod connection_tests;
#[cfg(test)]
mod credential_tests;
#[cfg(test)]
pub(crate) mod foreign_response_tests;
#[cfg(test)]
pub(crate) mod tests;
