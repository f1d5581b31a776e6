//! The interface to an object store: one call is one request, with no retry.

use std::{fmt, ops::Range, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;

use crate::{BackendError, StoreClock};

/// S3's limit on the keys in one bulk delete and in one page of a listing.
pub const MAX_KEYS_PER_REQUEST: usize = 1000;

/// An object store. Keys are `/`-separated and relative to the prefix of the database.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    /// Stores `payload` if `condition` holds; otherwise fails with `PreconditionFailed`.
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError>;

    /// Reads an object, or a non-empty `range` of it. A range that ends past the object is
    /// truncated, and one that starts past it fails with `InvalidRange`.
    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError>;

    /// Copies `source_key` to `key` inside the store, and returns whether `source_key` exists.
    /// `None` means that the store has no such request. It may succeed without having copied.
    async fn copy(&self, _source_key: &str, _key: &str) -> Result<Option<bool>, BackendError> {
        Ok(None)
    }

    /// Reads the metadata of an object.
    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError>;

    /// Reads one page of a listing.
    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError>;

    /// Deletes at most [`MAX_KEYS_PER_REQUEST`] keys and returns those that must be sent again.
    /// A missing key counts as deleted.
    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError>;

    /// Returns the clock that gets the `Date` of this backend's responses.
    fn get_clock(&self) -> Option<&StoreClock> {
        None
    }
}

/// The request types that a store bills and throttles separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RequestKind {
    Put,
    Get,
    Head,
    List,
    Delete,
}

impl RequestKind {
    /// Returns whether the request changes the bucket.
    pub fn is_write(self) -> bool {
        matches!(self, Self::Put | Self::Delete)
    }
}

impl fmt::Display for RequestKind {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(["PUT", "GET", "HEAD", "LIST", "DELETE"][*self as usize])
    }
}

/// An opaque version of an object. It may be a hash of the content, so two writes of equal bytes
/// can have equal ETags.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Etag(Arc<str>);

impl Etag {
    /// Wraps the value of an `ETag` header.
    pub fn new(value: impl Into<Arc<str>>) -> Self {
        Self(value.into())
    }

    /// Returns the value for an `If-Match` header.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

/// The precondition of a PUT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    /// An unconditional PUT. The database never sends one.
    None,
    /// `If-None-Match: *`.
    Absent,
    /// `If-Match`. It fails if the key is missing.
    Matches(Etag),
}

/// The body of a PUT: a sequence of buffers that is sent without being concatenated.
#[derive(Clone, Debug)]
pub struct Payload(Arc<[Bytes]>);

impl Payload {
    /// Returns the buffers in order.
    pub fn get_chunks(&self) -> &[Bytes] {
        &self.0
    }

    /// Returns the total length in bytes.
    pub fn get_size(&self) -> u64 {
        self.0.iter().map(|chunk| chunk.len() as u64).sum()
    }

    /// Returns the content as one buffer, which copies it if there are several.
    pub fn to_bytes(&self) -> Bytes {
        match &*self.0 {
            [chunk] => chunk.clone(),
            chunks => chunks.concat().into(),
        }
    }
}

impl From<Bytes> for Payload {
    fn from(bytes: Bytes) -> Self {
        Self(Arc::new([bytes]))
    }
}

impl From<Vec<u8>> for Payload {
    fn from(bytes: Vec<u8>) -> Self {
        Bytes::from(bytes).into()
    }
}

impl From<&'static str> for Payload {
    fn from(text: &'static str) -> Self {
        Bytes::from(text).into()
    }
}

impl From<Vec<Bytes>> for Payload {
    fn from(chunks: Vec<Bytes>) -> Self {
        Self(chunks.into())
    }
}

/// The result of a GET.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Object {
    /// The content, or the requested range of it.
    pub bytes: Bytes,
    pub etag: Etag,
    /// The size of the whole object.
    pub size: u64,
}

/// The result of a HEAD, or an entry of a listing.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectMetadata {
    pub key: String,
    pub etag: Etag,
    pub size: u64,
    /// The Unix time of the last write by the store's clock. A HEAD has only whole seconds.
    pub modification_time_seconds: u64,
}

/// Selects one page of a listing in ascending byte order of the keys.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListRequest {
    /// Only keys that start with this string are listed.
    pub prefix: String,
    /// Groups the keys that have a `/` after the prefix into [`ListPage::directories`].
    pub groups_directories: bool,
    /// Only keys greater than this one are listed.
    pub start_after: Option<String>,
    /// The [`ListPage::next_page_token`] of the previous page.
    pub page_token: Option<String>,
    /// The maximum number of objects and directories, at most [`MAX_KEYS_PER_REQUEST`].
    pub max_keys: usize,
}

impl ListRequest {
    /// Requests the first full page of all keys that start with `prefix`.
    pub fn new(prefix: impl Into<String>) -> Self {
        Self {
            prefix: prefix.into(),
            groups_directories: false,
            start_after: None,
            page_token: None,
            max_keys: MAX_KEYS_PER_REQUEST,
        }
    }
}

/// One page of a listing. It may lack recent creates and still show recent deletes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListPage {
    pub objects: Vec<ObjectMetadata>,
    /// The common prefixes, each including the listed prefix and a final `/`.
    pub directories: Vec<String>,
    /// Present if more keys may follow, even when this page is short or empty.
    pub next_page_token: Option<String>,
}
