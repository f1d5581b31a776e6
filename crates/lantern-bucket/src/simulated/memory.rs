//! A [`Backend`] on a simulated store in this process.

use std::{
    collections::BTreeMap,
    ops::Range,
    sync::Arc,
    time::{Duration, UNIX_EPOCH},
};

use async_trait::async_trait;
use bytes::Bytes;
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::{
    Connectivity, FaultProfile, Persistence, Request, ShardSet, SimulatedStore, StoreError,
    StoreStatistics, StoredObject,
};
use crate::{
    Backend, BackendError, Bucket, Condition, ErrorKind, Etag, ListPage, ListRequest, Object,
    ObjectMetadata, Payload, RequestKind, StoreClock, TransferProgress,
};

struct Volatile;

impl Persistence for Volatile {
    type Body = Bytes;
}

type ListingFault = fn(&ListRequest, &mut ListPage);
type KeyFilter = fn(&str) -> bool;

/// One client's handle to an in-memory store with seeded faults. Clones are the same client.
#[derive(Clone)]
pub struct MemoryBucket {
    store: Arc<SimulatedStore<Volatile>>,
    client: Arc<str>,
    listing_fault: Arc<Mutex<ListingFault>>,
    deletion_filter: Arc<Mutex<KeyFilter>>,
    read_filter: Arc<Mutex<KeyFilter>>,
    missing_key_filter: Arc<Mutex<KeyFilter>>,
    write_filter: Arc<Mutex<KeyFilter>>,
    /// The sizes above which this client's uploads and downloads get no response.
    transfer_limits: Arc<Mutex<[u64; 2]>>,
    /// The runtime whose wall clock is the store's, and the client's estimate of that.
    clocks: Option<(Runtime, Arc<StoreClock>)>,
    has_buffering_proxy: bool,
    /// Modification times count from this instant.
    start_time: Instant,
}

impl Default for MemoryBucket {
    /// Creates an empty store with no delay and no faults.
    fn default() -> Self {
        Self::new(FaultProfile::NONE, 0)
    }
}

impl MemoryBucket {
    /// Creates an empty store.
    pub fn new(profile: FaultProfile, seed: u64) -> Self {
        let store = SimulatedStore::new(Volatile, BTreeMap::new(), profile, seed);
        Self {
            store,
            client: "".into(),
            listing_fault: Arc::new(Mutex::new(|_, _| {})),
            deletion_filter: Arc::new(Mutex::new(|_| true)),
            read_filter: Arc::new(Mutex::new(|_| true)),
            missing_key_filter: Arc::new(Mutex::new(|_| true)),
            write_filter: Arc::new(Mutex::new(|_| true)),
            transfer_limits: Arc::new(Mutex::new([u64::MAX; 2])),
            clocks: None,
            has_buffering_proxy: false,
            start_time: Instant::now(),
        }
    }

    /// Returns a handle to the same store for the client `name`, which can have its own faults.
    pub fn create_client(&self, name: &str) -> Self {
        let transfer_limits = Arc::new(Mutex::new([u64::MAX; 2]));
        Self { client: name.into(), transfer_limits, ..self.clone() }
    }

    /// Dates the responses to this client, which runs on `client_runtime`, by `store_runtime`.
    pub fn with_clock(self, store_runtime: &Runtime, client_runtime: &Runtime) -> Self {
        let clock = Arc::new(StoreClock::new(client_runtime.clone()));
        Self { clocks: Some((store_runtime.clone(), clock)), ..self }
    }

    /// Sends this client's requests through a proxy that accepts each at once, which hides its progress.
    pub fn with_buffering_proxy(self) -> Self {
        Self { has_buffering_proxy: true, ..self }
    }

    /// Wraps this client in a [`Bucket`] with the default options.
    pub fn open_bucket(&self, runtime: &Runtime) -> Bucket {
        Bucket::new(Arc::new(self.clone()), runtime.clone())
    }

    /// Sets the faults of the whole store.
    pub fn set_profile(&self, profile: FaultProfile) {
        self.store.set_profile(profile);
    }

    /// Gives this client its own faults, or with `None` those of the store again.
    pub fn set_client_profile(&self, profile: Option<FaultProfile>) {
        self.store.set_client_profile(&self.client, profile);
    }

    /// Lets `fault` change every later page of a listing, for all clients.
    pub fn set_listing_fault(&self, fault: ListingFault) {
        *self.listing_fault.lock() = fault;
    }

    /// Makes the deletion of each key fail unless `filter` accepts it, for all clients.
    pub fn set_deletion_filter(&self, filter: KeyFilter) {
        *self.deletion_filter.lock() = filter;
    }

    /// Answers the GET of each key with 503 unless `filter` accepts it, for all clients. MinIO
    /// does that for an object whose own checksum fails.
    pub fn set_read_filter(&self, filter: KeyFilter) {
        *self.read_filter.lock() = filter;
    }

    /// Like [`Self::set_read_filter`], for the keys that have no object.
    pub fn set_missing_key_filter(&self, filter: KeyFilter) {
        *self.missing_key_filter.lock() = filter;
    }

    /// Answers the PUT of each key with 503 unless `filter` accepts it, for all clients.
    pub fn set_write_filter(&self, filter: KeyFilter) {
        *self.write_filter.lock() = filter;
    }

    /// Makes this client's larger transfers hang, as behind a wrong MTU or a proxy with a size limit.
    pub fn set_transfer_limits(&self, max_upload_bytes: u64, max_download_bytes: u64) {
        *self.transfer_limits.lock() = [max_upload_bytes, max_download_bytes];
    }

    /// Partitions this client from the store, or heals its partition.
    pub fn set_connectivity(&self, connectivity: Connectivity) {
        self.store.set_connectivity(&self.client, connectivity);
    }

    /// Stalls exactly `shards`, for all clients. See [`SimulatedStore::set_stalled_shards`].
    pub fn set_stalled_shards(&self, shards: ShardSet) {
        self.store.set_stalled_shards(shards);
    }

    /// Returns the counters and the size of the whole store.
    pub fn get_statistics(&self) -> StoreStatistics {
        self.store.get_statistics()
    }

    /// Returns the keys that start with `prefix`, with no delay, fault or listing lag.
    pub fn inspect_keys(&self, prefix: &str) -> Vec<String> {
        self.store.inspect_keys(prefix)
    }

    /// Returns the content of an object, with no delay or fault.
    pub fn inspect_object(&self, key: &str) -> Option<Bytes> {
        self.store.inspect_object(key).map(|object| object.body)
    }

    /// Replaces or deletes an object at once and unconditionally, to simulate damage.
    pub fn overwrite_object(&self, key: &str, content: Option<Bytes>) {
        self.store.overwrite_object(key, content.map(|body| self.create_object(body)));
    }

    fn create_object(&self, body: Bytes) -> StoredObject<Bytes> {
        let etag = Etag::new(format!("\"{:032x}\"", twox_hash::XxHash3_128::oneshot(&body)));
        let modification_time = UNIX_EPOCH + self.start_time.elapsed();
        StoredObject { size: body.len() as u64, body, etag, modification_time }
    }

    async fn admit(&self, kind: RequestKind, upload_size: u64) -> Result<Request, StoreError> {
        // A network request always suspends its task, also when the profile has no delay.
        tokio::task::yield_now().await;
        let mut progress = TransferProgress::get_current();
        if self.has_buffering_proxy {
            progress.record_bytes(upload_size, Instant::now());
            progress.set_awaiting_response(true);
            progress = TransferProgress::new();
        }
        let request =
            progress.attach_to(self.store.admit_request(&self.client, kind, upload_size)).await?;
        if kind != RequestKind::Get {
            self.record_date();
        }
        Ok(request)
    }

    /// The HTTP client takes no `Date` from a 404, so a GET calls this only if it finds its object.
    fn record_date(&self) {
        if let Some((runtime, clock)) = &self.clocks {
            let date = Duration::from_secs(runtime.get_unix_time().as_secs());
            clock.record_date(date, Duration::ZERO);
        }
    }
}

#[async_trait]
impl Backend for MemoryBucket {
    fn get_clock(&self) -> Option<&StoreClock> {
        self.clocks.as_ref().map(|(_, clock)| &**clock)
    }

    async fn put(
        &self,
        key: &str,
        payload: Payload,
        condition: Condition,
    ) -> Result<Etag, BackendError> {
        if payload.get_size() > self.transfer_limits.lock()[0] {
            return std::future::pending().await;
        }
        let request = self.admit(RequestKind::Put, payload.get_size()).await?;
        if !self.write_filter.lock()(key) {
            return Err(self.store.fail_request(request, StoreError::Throttled).await.into());
        }
        let object = self.create_object(payload.to_bytes());
        let etag = object.etag.clone();
        self.store.put(request, key.to_owned(), object, condition).await?;
        Ok(etag)
    }

    async fn get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        let request = self.admit(RequestKind::Get, 0).await?;
        let Range { start, end } = range.clone().unwrap_or(0..u64::MAX);
        let object = self.store.read(request, key, |size| end.min(size).saturating_sub(start));
        let Some(StoredObject { body, etag, size, .. }) = object.await? else {
            let is_readable = self.missing_key_filter.lock()(key);
            return if is_readable { Ok(None) } else { Err(ErrorKind::Throttled.into()) };
        };
        self.record_date();
        if !self.read_filter.lock()(key) {
            return Err(ErrorKind::Throttled.into());
        }
        if range.is_some() && start >= end.min(size) {
            return Err(ErrorKind::InvalidRange.into());
        }
        if end.min(size) - start > self.transfer_limits.lock()[1] {
            return std::future::pending().await;
        }
        Ok(Some(Object { bytes: body.slice(start as usize..end.min(size) as usize), etag, size }))
    }

    async fn copy(&self, source_key: &str, key: &str) -> Result<Option<bool>, BackendError> {
        let request = self.admit(RequestKind::Head, 0).await?;
        let is_empty = self.store.draw_empty_copy(&request);
        match self.store.read(request, source_key, |_| 0).await? {
            Some(source) if !is_empty => {
                self.put(key, source.body.into(), Condition::None).await.map(|_| Some(true))
            }
            source => Ok(Some(source.is_some())),
        }
    }

    async fn head(&self, key: &str) -> Result<Option<ObjectMetadata>, BackendError> {
        let request = self.admit(RequestKind::Head, 0).await?;
        let object = self.store.read(request, key, |_| 0).await?;
        Ok(object.map(|object| describe_object(key.to_owned(), object)))
    }

    async fn list_page(&self, selection: &ListRequest) -> Result<ListPage, BackendError> {
        let page = self.store.list(self.admit(RequestKind::List, 0).await?, selection).await?;
        let mut page = ListPage {
            objects: (page.objects.into_iter())
                .map(|(key, object)| describe_object(key, object))
                .collect(),
            directories: page.directories,
            next_page_token: page.next_page_token,
        };
        self.listing_fault.lock()(selection, &mut page);
        Ok(page)
    }

    async fn delete_many(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        let filter = *self.deletion_filter.lock();
        let (keys, mut failed_keys): (Vec<_>, _) =
            keys.iter().cloned().partition(|key| filter(key));
        failed_keys
            .extend(self.store.delete(self.admit(RequestKind::Delete, 0).await?, keys).await?);
        Ok(failed_keys)
    }
}

impl From<StoreError> for BackendError {
    fn from(error: StoreError) -> Self {
        Self::from(match error {
            StoreError::Throttled => ErrorKind::Throttled,
            StoreError::PreconditionFailed | StoreError::NoSuchKey => ErrorKind::PreconditionFailed,
            StoreError::Conflict => ErrorKind::Conflict,
            StoreError::Internal | StoreError::ConnectionClosed => ErrorKind::Unavailable,
        })
    }
}

fn describe_object<B>(key: String, object: StoredObject<B>) -> ObjectMetadata {
    let modification_time_seconds =
        object.modification_time.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    ObjectMetadata { key, etag: object.etag, size: object.size, modification_time_seconds }
}
