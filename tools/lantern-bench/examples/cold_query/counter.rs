//! A bucket backend that records the reads of runs.

use std::ops::Range;

use async_trait::async_trait;
use lantern_bucket::{
    Backend, BackendError, Condition, Etag, ListPage, ListRequest, MemoryBucket, Object,
    ObjectMetadata, Payload,
};
use parking_lot::Mutex;

/// The key and the range of each GET of a run object that has been sent.
pub type RunReads = Vec<(String, Range<u64>)>;

pub struct CountingBackend {
    store: MemoryBucket,
    reads: Mutex<RunReads>,
}

impl CountingBackend {
    pub fn new(store: MemoryBucket) -> Self {
        Self { store, reads: Mutex::default() }
    }

    pub fn get_reads(&self) -> RunReads {
        self.reads.lock().clone()
    }
}

#[async_trait]
impl Backend for CountingBackend {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        self.store.put(key, payload, condition).await
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        if let Some(range) = range.as_ref().filter(|_| key.starts_with("runs/")) {
            self.reads.lock().push((key.to_owned(), range.clone()));
        }
        self.store.get(key, range).await
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        self.store.head(key).await
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        self.store.list_page(request).await
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.store.delete_many(keys).await
    }
}
