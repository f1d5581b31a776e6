//! The bucket handle, with its reads, listings and deletes.

use std::{
    ops::Range,
    ops::RangeInclusive,
    sync::{Arc, OnceLock, atomic::AtomicBool},
    time::Duration,
};

use futures::{StreamExt, stream};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    Backend, BackendError, BucketError, BucketHealth, BucketMetrics, ErrorKind, ListPage,
    ListRequest, Object, ObjectMetadata, Priority, RequestKind, StoreClock,
    monitor::Monitor,
    scheduler::{Demand, Scheduler},
};

/// The time that S3 may need for each key of a listing, and of a bulk delete.
const LIST_TIME_PER_KEY: Duration = Duration::from_micros(400);
const DELETE_TIME_PER_KEY: Duration = Duration::from_millis(3);

/// S3 counts each key of a bulk delete as one write, and allows 3,500 a second for each partition.
/// So one call deletes at most 1,000 keys a second, in requests of this many.
const DELETE_BATCH_KEY_COUNT: usize = 250;
const DELETE_BATCH_INTERVAL: Duration = Duration::from_millis(250);

/// [`Bucket::get_with_size`] reads ranges of this size, this many at once. A whole object of 16 MiB
/// exceeds the timeout on a link of 16 Mbit/s; journal/whole-objects-in-ranges.md has the figures.
const WHOLE_READ_RANGE_BYTES: u64 = 1 << 20;
const WHOLE_READ_CONCURRENCY: usize = 4;

/// Settings of a [`Bucket`].
#[derive(Clone, Debug)]
pub struct BucketOptions {
    /// An operation starts no further attempt after this time, and returns its last error.
    pub retry_timeout: Duration,
}

impl Default for BucketOptions {
    fn default() -> Self {
        Self { retry_timeout: Duration::from_secs(30) }
    }
}

/// A handle to the object store. Methods retry and hedge unless their name starts with `try_`.
/// Every request is sent after the call starts; results are never cached or shared between calls.
#[derive(Clone)]
pub struct Bucket(pub(crate) Arc<BucketState>);

pub(crate) struct BucketState {
    pub(crate) backend: Arc<dyn Backend>,
    pub(crate) runtime: Runtime,
    pub(crate) options: BucketOptions,
    pub(crate) scheduler: Mutex<Scheduler>,
    pub(crate) monitor: Mutex<Monitor>,
    /// Set by [`Bucket::probe_conditional_writes`].
    pub(crate) recreates_missing_keys: AtomicBool,
    close_error: OnceLock<BackendError>,
}

impl Bucket {
    /// Wraps `backend` with the default options.
    pub fn new(backend: Arc<dyn Backend>, runtime: Runtime) -> Self {
        Self::with_options(backend, runtime, BucketOptions::default())
    }

    /// Wraps `backend`.
    pub fn with_options(
        backend: Arc<dyn Backend>,
        runtime: Runtime,
        options: BucketOptions,
    ) -> Self {
        let monitor = Mutex::new(Monitor::new(runtime.now()));
        Self(Arc::new(BucketState {
            backend,
            runtime,
            options,
            scheduler: Mutex::default(),
            monitor,
            recreates_missing_keys: AtomicBool::new(false),
            close_error: OnceLock::new(),
        }))
    }

    /// Reads a whole object; `None` means that the key does not exist.
    #[lantern_runtime::boxed_future]
    pub async fn get(&self, key: &str, priority: Priority) -> Result<Option<Object>, BucketError> {
        let demand = Demand::new(RequestKind::Get, priority, None);
        let start_attempt = || async {
            let object = self.send_get(key, None).await?;
            if let Some(object) = &object {
                let mut scheduler = self.0.scheduler.lock();
                scheduler.get_budget(demand.kind).record_object_size(priority, object.size);
            }
            Ok(object)
        };
        self.run_with_retries(key, demand, start_attempt).await
    }

    /// Like [`Self::get`], but the scheduler knows the size, and so limits concurrent reads of large
    /// objects to what the link carries. It reads ranges of 1 MiB, each with its own timeout. An
    /// object of another size, or one that changes meanwhile, is still returned whole.
    #[lantern_runtime::boxed_future]
    pub async fn get_with_size(
        &self,
        key: &str,
        expected_size: u64,
        priority: Priority,
    ) -> Result<Option<Object>, BucketError> {
        let end = expected_size.max(1);
        let read_range = |start: u64| {
            self.get_range(key, start..end.min(start + WHOLE_READ_RANGE_BYTES), priority)
        };
        let starts = (0..end).step_by(WHOLE_READ_RANGE_BYTES as usize);
        let mut reads = stream::iter(starts).map(read_range).buffered(WHOLE_READ_CONCURRENCY);
        let mut parts = Vec::<Object>::new();
        while let Some(result) = reads.next().await {
            match result {
                Ok(None) => return Ok(None),
                Ok(Some(part))
                    if part.size == expected_size
                        && parts.first().is_none_or(|first| first.etag == part.etag) =>
                {
                    parts.push(part)
                }
                Err(error) if error.get_kind() != ErrorKind::InvalidRange => return Err(error),
                _ => {
                    // The unfinished reads hold permits.
                    drop(reads);
                    return self.get(key, priority).await;
                }
            }
        }
        if parts.len() > 1 {
            parts[0].bytes =
                Vec::from_iter(parts.iter().map(|part| &part.bytes[..])).concat().into();
        }
        Ok(parts.into_iter().next())
    }

    /// Reads a non-empty `range` of an object. The result is shorter if the object ends earlier.
    #[lantern_runtime::boxed_future]
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Option<Object>, BucketError> {
        let demand = describe_range_read(&range, priority);
        self.run_with_retries(key, demand, || self.send_get(key, Some(range.clone()))).await
    }

    /// Makes exactly one attempt of [`Self::get_range`].
    #[lantern_runtime::boxed_future]
    pub async fn try_get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Option<Object>, BucketError> {
        let demand = describe_range_read(&range, priority);
        self.run_once(key, demand, self.send_get(key, Some(range))).await
    }

    /// Reads one page of a listing. Listings lag, so safety must never depend on one.
    #[lantern_runtime::boxed_future]
    pub async fn list_page(
        &self,
        request: &ListRequest,
        priority: Priority,
    ) -> Result<ListPage, BucketError> {
        let service_time = LIST_TIME_PER_KEY * request.max_keys as u32;
        let demand = Demand { service_time, ..Demand::new(RequestKind::List, priority, Some(0)) };
        let start_attempt = || self.send(demand.kind, self.0.backend.list_page(request));
        self.run_with_retries(&request.prefix, demand, start_attempt).await
    }

    /// Lists all objects whose key starts with `prefix`, in ascending order.
    pub async fn list(
        &self,
        prefix: &str,
        priority: Priority,
    ) -> Result<Vec<ObjectMetadata>, BucketError> {
        let mut request = ListRequest::new(prefix);
        let mut objects = Vec::new();
        loop {
            let page = self.list_page(&request, priority).await?;
            objects.extend(page.objects);
            request.page_token = page.next_page_token;
            if request.page_token.is_none() {
                return Ok(objects);
            }
        }
    }

    /// Deletes any number of keys in bulk. On success, every key has been deleted once.
    #[lantern_runtime::boxed_future]
    pub async fn delete_many(
        &self,
        keys: &[String],
        priority: Priority,
    ) -> Result<(), BucketError> {
        self.delete_pending_keys(&mut keys.to_vec(), priority).await
    }

    /// Like [`Self::delete_many`], but leaves in `keys` only those that may still exist. It stops at
    /// a batch of which no key is deleted. The failed keys come last, so they block no other key in
    /// the next call.
    pub async fn delete_pending_keys(
        &self,
        keys: &mut Vec<String>,
        priority: Priority,
    ) -> Result<(), BucketError> {
        let (mut result, mut failed_keys, mut attempted_count) = (Ok(()), Vec::new(), 0);
        let mut next_batch_time = Duration::ZERO;
        for batch in keys.chunks(DELETE_BATCH_KEY_COUNT) {
            if attempted_count > 0 {
                sleep(next_batch_time.saturating_sub(self.0.runtime.now())).await;
            }
            next_batch_time = self.0.runtime.now() + DELETE_BATCH_INTERVAL;
            let mut remaining_keys = batch.to_vec();
            result = result.and(self.delete_batch(&mut remaining_keys, priority).await);
            let has_progress = remaining_keys.len() < batch.len();
            attempted_count += batch.len();
            failed_keys.extend(remaining_keys);
            if !has_progress {
                break;
            }
        }
        *keys = keys.drain(attempted_count..).chain(failed_keys).collect();
        result
    }

    /// Deletes the keys of one request, and removes the deleted ones from `keys`.
    async fn delete_batch(
        &self,
        keys: &mut Vec<String>,
        priority: Priority,
    ) -> Result<(), BucketError> {
        while let Some(key) = keys.first() {
            // An attempt that deletes some of the keys is progress, and starts a new retry timeout.
            let start_attempt = || async {
                match self.send(RequestKind::Delete, self.0.backend.delete_many(keys)).await? {
                    failed_keys if failed_keys.len() < keys.len() => Ok(failed_keys),
                    _ => Err(BackendError::new(ErrorKind::Unavailable, "no key was deleted")),
                }
            };
            let service_time = DELETE_TIME_PER_KEY * keys.len() as u32;
            let demand =
                Demand { service_time, ..Demand::new(RequestKind::Delete, priority, Some(0)) };
            *keys = self.run_with_retries(key, demand, start_attempt).await?;
            if !keys.is_empty() {
                self.back_off(priority, 0).await;
            }
        }
        Ok(())
    }

    /// Makes every later attempt, of any clone, fail with [`ErrorKind::Rejected`] without being sent.
    pub fn close(&self, reason: String) {
        self.0.close_error.get_or_init(|| BackendError::new(ErrorKind::Rejected, reason));
    }

    /// Returns the clock that the `Date` of the store's responses sets, if the backend has one.
    pub fn get_clock(&self) -> Option<&StoreClock> {
        self.0.backend.get_clock()
    }

    /// See [`StoreClock::get_time_range`].
    pub fn get_time_range(&self) -> RangeInclusive<Duration> {
        self.get_clock().map(StoreClock::get_time_range).unwrap_or_else(|| {
            let time = self.0.runtime.get_unix_time();
            time..=time
        })
    }

    /// Returns the latest possible Unix time, which all nodes use for timestamps and deadlines.
    pub fn get_unix_time(&self) -> Duration {
        *self.get_time_range().end()
    }

    /// Returns the store's Unix time, which may be wrong but is the same on all nodes.
    pub fn get_store_time(&self) -> Duration {
        self.get_clock().map_or_else(|| self.0.runtime.get_unix_time(), StoreClock::get_store_time)
    }

    /// Returns the Unix time that the clocks of the store and of all nodes have reached. Only a
    /// deadline up to it has expired, so that one right clock prevents an early erasure.
    pub fn get_expiry_cutoff(&self) -> Duration {
        self.get_clock()
            .map_or_else(|| self.0.runtime.get_unix_time(), StoreClock::get_expiry_cutoff)
    }

    /// Returns the request counters.
    pub fn get_metrics(&self) -> BucketMetrics {
        self.0.monitor.lock().metrics
    }

    /// Returns the highest rate, in bytes a second, that uploads have reached in the last 8 to 16 s. It
    /// is a lower bound of the link's capacity, and does not depend on how much of that is in use.
    pub fn estimate_upload_capacity(&self) -> f64 {
        let now = self.0.runtime.now();
        self.0.monitor.lock().upload_capacity.get_bytes_per_second(now)
    }

    /// Returns whether the link, and not the store, limits large uploads to under 30 MB/s each.
    pub fn is_link_slow(&self) -> bool {
        let now = self.0.runtime.now();
        self.0.monitor.lock().upload_capacity.is_link_slow(now)
    }

    /// Returns whether the log and the checkpoints need most of a slow link.
    pub fn is_link_saturated(&self) -> bool {
        let now = self.0.runtime.now();
        self.0.monitor.lock().upload_capacity.is_link_saturated(now)
    }

    /// Returns the health of the store as seen by recent requests.
    pub fn get_health(&self) -> BucketHealth {
        let now = self.0.runtime.now();
        self.0.monitor.lock().get_health(now)
    }

    pub(crate) async fn send_get(
        &self,
        key: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<Object>, BackendError> {
        let object = self.send(RequestKind::Get, self.0.backend.get(key, range)).await?;
        let size = object.as_ref().map_or(0, |object| object.bytes.len() as u64);
        let mut monitor = self.0.monitor.lock();
        monitor.metrics.downloaded_bytes += size;
        monitor.downloads.record_success(size);
        monitor.overdue_downloads.record_success(size);
        Ok(object)
    }

    /// Sends one request and records its result.
    pub(crate) async fn send<T>(
        &self,
        kind: RequestKind,
        request: impl Future<Output = Result<T, BackendError>>,
    ) -> Result<T, BackendError> {
        if let Some(error) = self.0.close_error.get() {
            return Err(error.clone());
        }
        self.0.monitor.lock().record_start(kind);
        let start_time = self.0.runtime.now();
        let result = request.await;
        let now = self.0.runtime.now();
        let error = result.as_ref().err().map(|error| error.kind);
        self.0.monitor.lock().record_end(kind, error, start_time, now);
        result
    }
}

impl std::fmt::Debug for Bucket {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Bucket").finish_non_exhaustive()
    }
}

fn describe_range_read(range: &Range<u64>, priority: Priority) -> Demand {
    // An open-ended range must not disable the timeouts.
    let size = range.end.saturating_sub(range.start).min(1 << 28);
    Demand::new(RequestKind::Get, priority, Some(size))
}
