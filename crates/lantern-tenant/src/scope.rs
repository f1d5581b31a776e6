//! The handles that all parts of an open tenant share, and the tasks that they run.
//!
//! Commits and queries have their own classes. Tasks that only coordinate take locks that requests
//! wait for, so they run as [`Class::Log`], which is never queued, and spawn their builds apart.

use std::{
    panic::AssertUnwindSafe,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::FutureExt;
use lantern_api::{ApiError, Epoch, ErrorCode, Gate, TenantName};
use lantern_log::Manifest;
use lantern_runtime::{AbortOnDrop, Pool, Runtime, Task};
use lantern_scheduler::{Class, MemoryAccount, TaskSize, TenantKey, WorkContext};
use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{
    TenantContext, TenantError, TenantOptions, error::Result, objects::ObjectRegistry,
    tail_pacer::TailShare, timestamp_offset::TimestampOffset, word_paths::WordPaths,
};

/// A tenant's new rows and runs are prepared for searches for this long after its last search.
const PREPARATION_PERIOD: Duration = Duration::from_secs(10);

/// One epoch of one tenant on this node. Its tasks end when it is cancelled.
pub(crate) struct TenantScope {
    context: TenantContext,
    tenant: TenantName,
    tenant_key: TenantKey,
    epoch: Epoch,
    objects: ObjectRegistry,
    cancellation: CancellationToken,
    word_paths: WordPaths,
    tail_share: Arc<TailShare>,
    timestamp_offset: TimestampOffset,
    last_search_time: Mutex<Option<Duration>>,
}

impl TenantScope {
    /// Returns the scope, and a guard that cancels it when it is dropped.
    pub fn new(
        context: TenantContext,
        tenant: TenantName,
        epoch: Epoch,
        objects: ObjectRegistry,
    ) -> (Arc<Self>, DropGuard) {
        let tenant_key = TenantKey::from_name(tenant.as_str());
        let cancellation = CancellationToken::new();
        let guard = cancellation.clone().drop_guard();
        (
            Arc::new(Self {
                tail_share: TailShare::new(context.tail_pacer.clone()),
                context,
                tenant,
                tenant_key,
                epoch,
                objects,
                cancellation,
                word_paths: WordPaths::default(),
                timestamp_offset: TimestampOffset::default(),
                last_search_time: Mutex::default(),
            }),
            guard,
        )
    }

    pub fn get_context(&self) -> &TenantContext {
        &self.context
    }

    pub fn get_tail_share(&self) -> &Arc<TailShare> {
        &self.tail_share
    }

    pub fn get_options(&self) -> &TenantOptions {
        &self.context.options
    }

    pub fn get_runtime(&self) -> &Runtime {
        &self.context.store.runtime
    }

    pub fn record_search(&self) {
        *self.last_search_time.lock() = Some(self.get_runtime().now());
    }

    /// Returns whether new rows and runs should be prepared before a search needs them.
    pub fn is_recently_searched(&self) -> bool {
        let last_time = *self.last_search_time.lock();
        last_time.is_some_and(|time| self.get_runtime().now() < time + PREPARATION_PERIOD)
    }

    /// Returns the latest possible Unix time, which timestamps have and from which deadlines count.
    pub fn get_unix_time_ms(&self) -> u64 {
        self.get_time_range_ms()[1]
    }

    /// Returns the earliest and the latest possible Unix time. The latter is [`Self::get_unix_time_ms`].
    pub fn get_time_range_ms(&self) -> [u64; 2] {
        let range = self.get_context().store.cache.get_bucket().get_time_range();
        [range.start(), range.end()].map(|time| time.as_millis() as u64)
    }

    /// Returns the time for what must not lie in the future of another node, such as a due reminder.
    pub fn get_store_time_ms(&self) -> u64 {
        self.get_context().store.cache.get_bucket().get_store_time().as_millis() as u64
    }

    pub fn get_tenant(&self) -> &TenantName {
        &self.tenant
    }

    pub fn get_tenant_key(&self) -> TenantKey {
        self.tenant_key
    }

    pub fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn get_objects(&self) -> &ObjectRegistry {
        &self.objects
    }

    pub fn get_word_paths(&self) -> &WordPaths {
        &self.word_paths
    }

    pub fn get_timestamp_offset(&self) -> &TimestampOffset {
        &self.timestamp_offset
    }

    pub fn cancel_tasks(&self) {
        self.cancellation.cancel();
    }

    /// Frees `value`, which may hold a memtable, where that delays no request.
    pub fn drop_in_background(&self, value: impl Send + 'static) {
        self.get_runtime().spawn_on(Pool::Compute, async move { drop(value) });
    }

    pub fn report_failure(&self, task: &str, error: &TenantError) {
        if let TenantError::Api(error) = error {
            self.context.counters.failed_maintenance_count.fetch_add(1, Relaxed);
            let (tenant, epoch) = (&self.tenant, self.epoch);
            tracing::warn!(%tenant, %epoch, task, %error, "background task failed");
        }
    }

    /// Fails with `overloaded` if the tenant's tasks of `class` and `size` have a persistent backlog,
    /// or for a query if its cache misses have.
    pub fn admit_task(&self, class: Class, size: TaskSize) -> Result<()> {
        let bucket = self.context.store.cache.get_bucket();
        if !self.context.cpu.admit_task(WorkContext::new(class, self.tenant_key), size) {
            Err(class.report_exceeded_share(Gate::Cpu).into())
        } else if class == Class::Query && !bucket.admit_query(self.tenant_key) {
            Err(class.report_exceeded_share(Gate::BucketReads).into())
        } else {
            Ok(())
        }
    }

    /// Runs `future` as a part of the current request, whose deadline and memory account it inherits.
    pub fn spawn_request_task<T: Send + 'static>(
        &self,
        class: Class,
        size: TaskSize,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> AbortOnDrop<Result<T>> {
        let context = WorkContext { class, tenant: self.tenant_key, ..WorkContext::get_current() };
        let future = MemoryAccount::get_current().attach_to(future);
        self.spawn_with_context(context, size, future).abort_on_drop()
    }

    /// Runs `future` without a deadline.
    pub fn spawn_task<T: Send + 'static>(
        &self,
        class: Class,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Task<Result<T>> {
        self.spawn_with_context(
            WorkContext::new(class, self.tenant_key),
            TaskSize::Unbounded,
            future,
        )
    }

    /// Runs `future` until the tenant stops. A panic becomes an `internal` error.
    pub fn spawn_with_context<T: Send + 'static>(
        &self,
        context: WorkContext,
        size: TaskSize,
        future: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Task<Result<T>> {
        let cancellation = self.cancellation.clone();
        let future = AssertUnwindSafe(Box::pin(future)).catch_unwind();
        self.context.cpu.spawn(context, size, async move {
            tokio::select! {
                biased;
                () = cancellation.cancelled() => Err(TenantError::NotOwner),
                result = future => result.unwrap_or_else(|_| {
                    Err(ApiError::new(ErrorCode::Internal, "a task of the tenant panicked").into())
                }),
            }
        })
    }
}

impl TenantContext {
    /// Returns the scope in which the first state after `tombstone` is built.
    pub(crate) fn create_scope(
        &self,
        tenant: &TenantName,
        tombstone: Option<&Manifest>,
    ) -> (Arc<TenantScope>, DropGuard) {
        let epoch = tombstone.map_or(Epoch(0), |tombstone| tombstone.epoch).next();
        TenantScope::new(
            self.clone(),
            tenant.clone(),
            epoch,
            ObjectRegistry::new(self.deletion_queue.clone()),
        )
    }
}
