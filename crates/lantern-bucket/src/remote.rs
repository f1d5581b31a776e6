//! A [`Backend`] on `object_store` with its retries turned off, for S3 and for Azure Blob.
//!
//! `object_store` would resend a conditional PUT after a 5xx and report our own write as a
//! conflict, and it maps both 409 and 412 to one error. So errors are classified by HTTP status.
//! What differs between the stores is in their implementations of [`Protocol`].

mod client;
mod connector;
mod credential_connector;
mod credentials;
pub(crate) mod documents;
mod errors;
mod resolver;
pub(crate) mod settings;
mod socket;
mod tls;

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures::{StreamExt, stream};
use lantern_runtime::Runtime;
use object_store::{
    Attribute, GetOptions, ObjectMeta, ObjectStore, PutMode, UpdateVersion,
    client::{HttpError, HttpRequest, HttpResponse},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path,
};
use tokio::{
    sync::oneshot,
    time::{Instant, sleep},
};

pub(crate) use self::{
    client::{ProxyUse, StoreClient},
    connector::StoreConnector,
    credential_connector::CredentialConnector,
    credentials::{RefreshingProvider, RenewableCredential},
    tls::ExtraAuthorities,
};
use self::{
    documents::is_text_page,
    errors::{
        RedactedError, classify_error, find_missing_name, is_credential_expired, is_missing_key,
        is_not_implemented,
    },
};
use crate::{
    Backend, BackendError, Condition, ErrorKind, Etag, ListPage, ListRequest, Object,
    ObjectMetadata, Payload, RequestKind, StoreClock, TransferProgress,
};

/// An abandoned request may finish for this long. Cancelling it would close its HTTP/1
/// connection, and every hedge would then cost a new TLS handshake.
const ABANDONED_REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// The behaviour that is particular to one kind of store.
pub trait Protocol: ObjectStore + PaginatedListStore {
    /// Whether a copy inside the store is complete when its response arrives.
    const HAS_SYNCHRONOUS_COPY: bool;

    /// Sends `request`, and fails if the response reports an outcome but is not the store's answer.
    fn send_and_validate(
        client: &StoreClient,
        request: HttpRequest,
    ) -> impl Future<Output = Result<HttpResponse, HttpError>> + Send;

    /// Returns the object name of `key`. Names have the same order as their keys.
    fn encode_key(key: String) -> String {
        key
    }

    /// Returns a prefix of the names of all keys that start with `prefix`.
    fn encode_prefix(prefix: String) -> String {
        prefix
    }

    /// The inverse of [`Self::encode_key`].
    fn decode_name(name: String) -> String {
        name
    }

    /// Returns the ETag of a listing's entry as the `ETag` header of its object has it.
    fn normalize_listed_etag(etag: String) -> String {
        etag
    }
}

/// Sends each request once to the store `P`.
pub struct RemoteBackend<P> {
    store: Arc<P>,
    bucket_name: String,
    /// Empty, or ends with `/`.
    pub(crate) prefix: String,
    credential: Option<Arc<dyn RenewableCredential>>,
    runtime: Runtime,
    clock: Arc<StoreClock>,
}

impl<P: Protocol> RemoteBackend<P> {
    /// Creates the backend of the store that `build_store` creates with the given connector.
    pub(crate) fn connect(
        bucket_name: &str,
        prefix: String,
        authorities: ExtraAuthorities,
        credential: Option<Arc<dyn RenewableCredential>>,
        runtime: Runtime,
        build_store: impl FnOnce(StoreConnector<P>) -> object_store::Result<P>,
    ) -> object_store::Result<Self> {
        let clock = Arc::new(StoreClock::new(runtime.clone()));
        let store = build_store(StoreConnector::new(authorities, runtime.clone(), clock.clone()))?;
        Ok(Self {
            store: Arc::new(store),
            bucket_name: bucket_name.to_owned(),
            prefix,
            credential,
            runtime,
            clock,
        })
    }

    fn resolve_key(&self, key: &str) -> Result<Path, BackendError> {
        Path::parse(P::encode_key(format!("{}{key}", self.prefix)))
            .map_err(|error| BackendError::new(ErrorKind::Rejected, error))
    }

    /// Returns the key of the object or directory `name`, without this backend's prefix.
    fn decode_name(&self, name: String) -> String {
        let key = P::decode_name(name);
        key.strip_prefix(&self.prefix).unwrap_or(&key).to_owned()
    }

    fn describe_object(&self, metadata: ObjectMeta) -> Result<ObjectMetadata, BackendError> {
        let key = self.decode_name(metadata.location.into());
        Ok(ObjectMetadata {
            key,
            etag: require_etag(metadata.e_tag)?,
            size: metadata.size,
            modification_time_seconds: metadata.last_modified.timestamp().try_into().unwrap_or(0),
        })
    }

    fn handle_error(&self, error: object_store::Error) -> BackendError {
        if let Some(credential) = self.credential.as_ref().filter(|_| is_credential_expired(&error))
        {
            credential.request_renewal();
        }
        classify_error(error, &self.bucket_name)
    }

    fn allow_missing_key<T>(
        &self,
        result: object_store::Result<T>,
        kind: RequestKind,
    ) -> Result<Option<T>, BackendError> {
        match result {
            Err(error) if is_missing_key(&error, kind) => Ok(None),
            result => result.map(Some).map_err(|error| self.handle_error(error)),
        }
    }

    /// Runs a request on the I/O pool. A connection is driven by the pool that opened it, and one
    /// opened by a merge would otherwise delay the log segments that later reuse it.
    async fn run_request<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        start_request: impl FnOnce(Arc<P>) -> F,
    ) -> Result<T, BackendError> {
        let (mut sender, receiver) = oneshot::channel();
        let request = Box::pin(start_request(self.store.clone()));
        let request = TransferProgress::get_current().measure_local_delay(Instant::now(), request);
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
impl<P: Protocol> Backend for RemoteBackend<P> {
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
            Err(error) => Err(self.handle_error(error)),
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
            self.allow_missing_key(request.await?, RequestKind::Get)?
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
        if !P::HAS_SYNCHRONOUS_COPY {
            return Ok(None);
        }
        let (source, path) = (self.resolve_key(source_key)?, self.resolve_key(key)?);
        let request = self.run_request(|store| async move {
            store.copy_opts(&source, &path, Default::default()).await
        });
        match request.await? {
            Err(error) if is_not_implemented(&error) => Ok(None),
            result => Ok(Some(self.allow_missing_key(result, RequestKind::Put)?.is_some())),
        }
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        let path = self.resolve_key(key)?;
        let options = GetOptions { head: true, ..GetOptions::default() };
        let request = self.run_request(|store| async move { store.get_opts(&path, options).await });
        self.allow_missing_key(request.await?, RequestKind::Head)?
            .map(|result| self.describe_object(result.meta))
            .transpose()
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        let prefix = P::encode_prefix(format!("{}{}", self.prefix, request.prefix));
        let options = PaginatedListOptions {
            offset: request
                .start_after
                .as_ref()
                .map(|key| P::encode_key(format!("{}{key}", self.prefix))),
            delimiter: request.groups_directories.then_some("/".into()),
            max_keys: Some(request.max_keys),
            page_token: request.page_token.clone(),
            ..PaginatedListOptions::default()
        };
        let response = self.run_request(|store| {
            let prefix = prefix.clone();
            async move { store.list_paginated(Some(&prefix), options).await }
        });
        let page = response.await?.map_err(|error| self.handle_error(error))?;
        let mut objects = (page.result.objects.into_iter())
            // A directory marker is an object named `prefix`, and `Path` removes its final `/`.
            .filter(|metadata| metadata.location.as_ref().starts_with(&prefix))
            .map(|metadata| {
                let e_tag = metadata.e_tag.map(P::normalize_listed_etag);
                self.describe_object(ObjectMeta { e_tag, ..metadata })
            })
            .collect::<Result<Vec<_>, _>>()?;
        let mut directories = Vec::from_iter(
            page.result.common_prefixes.iter().map(|path| self.decode_name(format!("{path}/"))),
        );
        // The encoded prefix may also match the escape sequences of other keys.
        objects.retain(|object| object.key.starts_with(&request.prefix));
        directories.retain(|directory| directory.starts_with(&request.prefix));
        Ok(ListPage {
            objects,
            directories,
            next_page_token: page.page_token.filter(|token| !token.is_empty()),
        })
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        let paths = keys.iter().map(|key| self.resolve_key(key)).collect::<Result<Vec<_>, _>>()?;
        let requested_paths = stream::iter(paths.clone()).map(Ok).boxed();
        let request = self.run_request(|store| async move {
            store.delete_stream(requested_paths).collect::<Vec<_>>().await
        });
        // Each HTTP request gives one result for each of its keys, or one error for all of them.
        let (mut deleted_names, mut first_error) = (BTreeSet::new(), None);
        for result in request.await? {
            match result {
                Ok(path) => _ = deleted_names.insert(String::from(path)),
                Err(error) => match find_missing_name(&error) {
                    Some(name) => _ = deleted_names.insert(name.to_owned()),
                    None => _ = first_error.get_or_insert(error),
                },
            }
        }
        let failures =
            keys.iter().zip(paths).filter(|(_, path)| !deleted_names.contains(path.as_ref()));
        let failed_keys = Vec::from_iter(failures.map(|(key, _)| key.clone()));
        match first_error {
            // If no key was deleted, the error has to name the cause.
            Some(error) if failed_keys.len() == keys.len() => Err(self.handle_error(error)),
            _ => Ok(failed_keys),
        }
    }

    fn get_clock(&self) -> Option<&StoreClock> {
        Some(&self.clock)
    }
}

fn require_etag(etag: Option<String>) -> Result<Etag, BackendError> {
    let report_absence = || BackendError::new(ErrorKind::Unavailable, "the response has no ETag");
    etag.map(Etag::new).ok_or_else(report_absence)
}
