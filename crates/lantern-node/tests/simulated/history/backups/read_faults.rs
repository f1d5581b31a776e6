//! A store whose GET responses a test delays or changes.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI32, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_backup::Database;
use lantern_bucket::{
    Backend, BackendError, Bucket, Condition, ErrorKind, Etag, ListPage, ListRequest, MemoryBucket,
    Object, ObjectMetadata, Payload,
};
use tokio::time::{Instant, sleep_until};

use super::TestTenant;

pub(super) enum ReadFault {
    /// GETs of keys with this prefix start no earlier than this instant.
    Delay(&'static str, Instant),
    /// Allows only reads.
    DenyWrites,
    /// This many PUTs succeed. Each later one takes effect, but returns an error.
    FailAfterWrites(AtomicI32),
    /// Changes each response.
    Change(Box<dyn Fn(&mut Object) + Send + Sync>),
    /// Is called after the store has executed each request.
    Observe(Arc<dyn Fn() + Send + Sync>),
}

impl ReadFault {
    pub fn delay_prefix(prefix: &'static str, seconds: u64) -> Self {
        Self::Delay(prefix, Instant::now() + Duration::from_secs(seconds))
    }
}

impl TestTenant {
    pub(super) fn open_with_fault(&self, store: &MemoryBucket, fault: ReadFault) -> Database {
        let (backend, runtime) = (FaultyBackend(store.clone(), fault), &self.cluster.runtime);
        Database::new(Bucket::new(Arc::new(backend), runtime.clone()), runtime)
    }
}

struct FaultyBackend(MemoryBucket, ReadFault);

impl FaultyBackend {
    fn notify_observer<T>(&self, result: T) -> T {
        if let ReadFault::Observe(observer) = &self.1 {
            observer();
        }
        result
    }
}

#[async_trait::async_trait]
impl Backend for FaultyBackend {
    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        if let ReadFault::DenyWrites = self.1 {
            return Err(BackendError::new(ErrorKind::Rejected, "access denied"));
        }
        let etag = self.notify_observer(self.0.put(key, payload, condition).await)?;
        if let ReadFault::FailAfterWrites(remaining_count) = &self.1
            && remaining_count.fetch_sub(1, Relaxed) <= 0
        {
            return Err(BackendError::new(ErrorKind::Rejected, "the response was lost"));
        }
        Ok(etag)
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        if let ReadFault::Delay(prefix, deadline) = self.1
            && key.starts_with(prefix)
        {
            sleep_until(deadline).await;
        }
        let mut object = self.notify_observer(self.0.get(key, range).await)?;
        if let (ReadFault::Change(change_object), Some(object)) = (&self.1, &mut object) {
            change_object(object);
        }
        Ok(object)
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        self.notify_observer(self.0.head(key).await)
    }

    async fn list_page(&self, request: &ListRequest) -> Result<ListPage, BackendError> {
        self.notify_observer(self.0.list_page(request).await)
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        self.notify_observer(self.0.delete_many(keys).await)
    }
}
