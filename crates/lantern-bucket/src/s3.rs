//! A [`Backend`] for S3 and compatible stores, on `object_store` with its retries turned off.
//!
//! `object_store` would resend a conditional PUT after a 5xx and report our own write as a
//! conflict, and it maps both 409 and 412 to one error. So errors are classified by HTTP status.

mod connector;
mod credentials;
mod errors;
mod resolver;
mod validation;

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, stream};
use lantern_runtime::Runtime;
use object_store::{
    Attribute, GetOptions, ObjectMeta, ObjectStore, PutMode, RetryConfig, UpdateVersion,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::{sync::oneshot, time::sleep};

use self::{
    connector::StoreConnector,
    credentials::RefreshingProvider,
    errors::{RedactedError, classify_error, is_missing_key, is_not_implemented},
    validation::is_text_page,
};
use crate::{
    Backend, BackendError, Condition, ErrorKind, Etag, ListPage, ListRequest, Object,
    ObjectMetadata, Payload, RequestKind, StoreClock,
};

/// An abandoned request may finish for this long. Cancelling it would close its HTTP/1
/// connection, and every hedge would then cost a new TLS handshake.
const ABANDONED_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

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

/// Why an [`S3Backend`] could not be created.
#[derive(Debug, thiserror::Error)]
pub enum S3ConfigurationError {
    #[error("bucket URI {0:?} is not of the form s3://NAME or s3://NAME/PREFIX")]
    InvalidUri(String),
    #[error("endpoint {0:?} is not an http:// or https:// URL")]
    InvalidEndpoint(String),
    #[error(
        "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, configure web identity \
         or container credentials, or allow the instance metadata service"
    )]
    MissingCredentials,
    #[error("cannot create the S3 client: {0}")]
    Client(#[from] object_store::Error),
}

/// Sends each request once over the S3 protocol, with a CRC-64/NVME upload checksum.
pub struct S3Backend {
    store: Arc<AmazonS3>,
    /// Empty, or ends with `/`.
    prefix: String,
    runtime: Runtime,
    clock: Arc<StoreClock>,
}

impl S3Backend {
    /// Creates a client without contacting the store.
    pub fn new(options: S3Options, runtime: Runtime) -> Result<Self, S3ConfigurationError> {
        let (bucket_name, prefix) = parse_uri(&options.uri)
            .ok_or_else(|| S3ConfigurationError::InvalidUri(options.uri.clone()))?;
        let mut builder = match options.credentials {
            S3Credentials::Static { access_key_id, secret_access_key } => AmazonS3Builder::new()
                .with_access_key_id(access_key_id)
                .with_secret_access_key(secret_access_key),
            S3Credentials::Environment { allows_instance_metadata, overrides } => {
                let builder = apply_overrides(S3Credentials::read_variables(""), overrides);
                if !allows_instance_metadata && !has_explicit_credentials(&builder) {
                    return Err(S3ConfigurationError::MissingCredentials);
                }
                builder
            }
        };
        if let Some(endpoint) = options.endpoint {
            let url = endpoint.parse::<http::Uri>().ok();
            if !url.is_some_and(|url| matches!(url.scheme_str(), Some("http" | "https"))) {
                return Err(S3ConfigurationError::InvalidEndpoint(endpoint));
            }
            builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
        }
        Self::from_builder(builder.with_bucket_name(bucket_name), prefix, runtime)
    }

    fn from_builder(
        builder: AmazonS3Builder,
        prefix: String,
        runtime: Runtime,
    ) -> Result<Self, S3ConfigurationError> {
        // Single settings keep the others that the environment has set, such as a proxy.
        let mut builder = builder
            .with_allow_http(true)
            .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
            .with_unsigned_payload(true)
            .with_checksum_algorithm(Checksum::CRC64NVME);
        if builder.get_config_value(&AmazonS3ConfigKey::AccessKeyId).is_none() {
            // Building a store is the only way to get the provider that the settings select.
            let source = builder.clone().build()?.credentials().clone();
            let provider = RefreshingProvider::new(source, runtime.clone());
            builder = builder.with_credentials(Arc::new(provider));
        }
        let clock = Arc::new(StoreClock::new(runtime.clone()));
        let connector = StoreConnector(runtime.clone(), clock.clone());
        let store = builder.with_http_connector(connector).build()?;
        Ok(Self { store: Arc::new(store), prefix, runtime, clock })
    }

    fn resolve_key(&self, key: &str) -> Result<Path, BackendError> {
        Path::parse(format!("{}{key}", self.prefix))
            .map_err(|error| BackendError::new(ErrorKind::Rejected, error))
    }

    fn strip_prefix(&self, path: &Path) -> String {
        path.as_ref().strip_prefix(&self.prefix).unwrap_or(path.as_ref()).to_owned()
    }

    fn describe_object(&self, metadata: ObjectMeta) -> Result<ObjectMetadata, BackendError> {
        let key = self.strip_prefix(&metadata.location);
        Ok(ObjectMetadata {
            key,
            etag: require_etag(metadata.e_tag)?,
            size: metadata.size,
            modification_time_seconds: metadata.last_modified.timestamp().try_into().unwrap_or(0),
        })
    }

    /// Runs a request on the I/O pool. A connection is driven by the pool that opened it, and one
    /// opened by a merge would otherwise delay the log segments that later reuse it.
    async fn run_request<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        start_request: impl FnOnce(Arc<AmazonS3>) -> F,
    ) -> Result<T, BackendError> {
        let (mut sender, receiver) = oneshot::channel();
        let request = Box::pin(start_request(self.store.clone()));
        self.runtime.spawn(async move {
            let abandonment = async {
                sender.closed().await;
                sleep(ABANDONED_REQUEST_TIMEOUT).await;
            };
            tokio::select! {
                output = request => drop(sender.send(output)),
                () = abandonment => {}
            }
        });
        receiver.await.map_err(|error| BackendError::new(ErrorKind::Unavailable, error))
    }
}

#[async_trait]
impl Backend for S3Backend {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        let path = self.resolve_key(key)?;
        let payload = payload.get_chunks().iter().cloned().collect();
        let mode = match condition {
            Condition::None => PutMode::Overwrite,
            Condition::Absent => PutMode::Create,
            Condition::Matches(etag) => {
                PutMode::Update(UpdateVersion { e_tag: Some(etag.as_str().into()), version: None })
            }
        };
        let is_update = matches!(mode, PutMode::Update(_));
        let request = self
            .run_request(|store| async move { store.put_opts(&path, payload, mode.into()).await });
        match request.await? {
            Ok(result) => require_etag(result.e_tag),
            Err(error) if is_update && is_missing_key(&error, RequestKind::Put) => {
                Err(BackendError::new(ErrorKind::PreconditionFailed, RedactedError(error)))
            }
            Err(error) => Err(classify_error(error)),
        }
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        if range.as_ref().is_some_and(Range::is_empty) {
            return Err(ErrorKind::InvalidRange.into());
        }
        let path = self.resolve_key(key)?;
        // Servers parse offsets as signed 64-bit integers.
        let range = range.map(|range| (range.start..range.end.min(i64::MAX as u64)).into());
        let request = self.run_request(|store| async move {
            let result =
                store.get_opts(&path, GetOptions { range, ..GetOptions::default() }).await?;
            let content_type = result.attributes.get(&Attribute::ContentType).cloned();
            Ok((result.meta.e_tag.clone(), result.meta.size, content_type, result.bytes().await?))
        });
        let Some((etag, size, content_type, bytes)) =
            allow_missing_key(request.await?, RequestKind::Get)?
        else {
            return Ok(None);
        };
        // A part of a binary object may be text.
        if bytes.len() as u64 == size
            && content_type.is_some_and(|content_type| is_text_page(key, &content_type, &bytes))
        {
            let reason = "the response is a text document, but the object is binary";
            return Err(BackendError::new(ErrorKind::Unavailable, reason));
        }
        Ok(Some(Object { bytes, etag: require_etag(etag)?, size }))
    }

    async fn copy(&self, source_key: &str, key: &str) -> Result<Option<bool>, BackendError> {
        let (source, path) = (self.resolve_key(source_key)?, self.resolve_key(key)?);
        let request = self.run_request(|store| async move {
            store.copy_opts(&source, &path, Default::default()).await
        });
        match request.await? {
            Err(error) if is_not_implemented(&error) => Ok(None),
            result => Ok(Some(allow_missing_key(result, RequestKind::Put)?.is_some())),
        }
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        let path = self.resolve_key(key)?;
        let options = GetOptions { head: true, ..GetOptions::default() };
        let request = self.run_request(|store| async move { store.get_opts(&path, options).await });
        allow_missing_key(request.await?, RequestKind::Head)?
            .map(|result| self.describe_object(result.meta))
            .transpose()
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        let prefix = format!("{}{}", self.prefix, request.prefix);
        let options = PaginatedListOptions {
            offset: request.start_after.as_ref().map(|key| format!("{}{key}", self.prefix)),
            delimiter: request.groups_directories.then_some("/".into()),
            max_keys: Some(request.max_keys),
            page_token: request.page_token.clone(),
            ..PaginatedListOptions::default()
        };
        let request = self.run_request(|store| {
            let prefix = prefix.clone();
            async move { store.list_paginated(Some(&prefix), options).await }
        });
        let page = request.await?.map_err(classify_error)?;
        Ok(ListPage {
            objects: (page.result.objects.into_iter())
                // A directory marker is an object named `prefix`, and `Path` removes its final `/`.
                .filter(|metadata| metadata.location.as_ref().starts_with(&prefix))
                .map(|metadata| self.describe_object(metadata))
                .collect::<Result<_, _>>()?,
            directories: (page.result.common_prefixes.iter())
                .map(|path| self.strip_prefix(path) + "/")
                .collect(),
            next_page_token: page.page_token.filter(|token| !token.is_empty()),
        })
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        let paths = keys.iter().map(|key| self.resolve_key(key)).collect::<Result<Vec<_>, _>>()?;
        let request = self.run_request(|store| async move {
            store.delete_stream(stream::iter(paths).map(Ok).boxed()).collect::<Vec<_>>().await
        });
        // There is one result for each key in order, or one error for the whole request.
        let results = request.await?;
        // If no key was deleted, the error has to name the cause.
        let is_partial = results.len() == keys.len() && results.iter().any(Result::is_ok);
        let mut failed_keys = Vec::new();
        for (key, result) in keys.iter().zip(results) {
            match result {
                Ok(_) => {}
                Err(_) if is_partial => {
                    failed_keys.push(key.clone());
                }
                Err(error) => return Err(classify_error(error)),
            }
        }
        Ok(failed_keys)
    }

    fn get_clock(&self) -> Option<&StoreClock> {
        Some(&self.clock)
    }
}

/// Returns the bucket name and the key prefix.
fn parse_uri(uri: &str) -> Option<(&str, String)> {
    let location = uri.strip_prefix("s3://")?;
    let (name, prefix) = location.split_once('/').unwrap_or((location, ""));
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_".contains(&byte);
    let prefix = String::from(Path::parse(prefix).ok()?);
    let prefix = if prefix.is_empty() { prefix } else { prefix + "/" };
    (!name.is_empty() && name.bytes().all(is_name_byte)).then_some((name, prefix))
}

impl S3Credentials {
    /// Returns the environment variables `{prefix}AWS_*`, without `prefix`.
    pub fn read_variables(prefix: &str) -> Vec<(String, String)> {
        let variables = std::env::vars_os().filter_map(|(name, value)| {
            let name =
                name.to_str()?.strip_prefix(prefix).filter(|name| name.starts_with("AWS_"))?;
            Some((name.to_owned(), value.into_string().ok()?))
        });
        variables.collect()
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
    let [mut settings, overrides] = [variables, overrides].map(|variables| {
        let parse =
            |(name, value): (String, String)| Some((name.to_lowercase().parse().ok()?, value));
        Vec::from_iter(variables.into_iter().filter_map(parse))
    });
    if overrides.iter().any(|(key, _)| CREDENTIAL_KEYS.contains(key)) {
        settings.retain(|(key, _)| !CREDENTIAL_KEYS.contains(key));
    }
    (settings.into_iter().chain(overrides))
        .fold(AmazonS3Builder::new(), |builder, (key, value)| builder.with_config(key, value))
}

/// Mirrors the order in which `AmazonS3Builder::build` selects a credential provider; without any
/// of these settings it falls back to the instance metadata service.
fn has_explicit_credentials(builder: &AmazonS3Builder) -> bool {
    use AmazonS3ConfigKey::*;
    let is_set = |key| builder.get_config_value(&key).is_some();
    is_set(AccessKeyId)
        || is_set(SecretAccessKey)
        || (is_set(WebIdentityTokenFile) && is_set(RoleArn))
        || is_set(ContainerCredentialsRelativeUri)
        || (is_set(ContainerCredentialsFullUri) && is_set(ContainerAuthorizationTokenFile))
}

fn require_etag(etag: Option<String>) -> Result<Etag, BackendError> {
    let report_absence = || BackendError::new(ErrorKind::Unavailable, "the response has no ETag");
    etag.map(Etag::new).ok_or_else(report_absence)
}

fn allow_missing_key<T>(
    result: object_store::Result<T>,
    kind: RequestKind,
) -> Result<Option<T>, BackendError> {
    match result {
        Err(error) if is_missing_key(&error, kind) => Ok(None),
        result => result.map(Some).map_err(classify_error),
    }
}

#[cfg(test)]
mod foreign_response_tests;
#[cfg(test)]
mod tests;
