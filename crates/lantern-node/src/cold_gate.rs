//! Limits the queries that read from the bucket, and lets their tenants take turns.
//!
//! A query on a cold cache makes dozens of GETs. Unlimited, the queries of a failed node's tenants
//! exceed the link and the bucket's read limit, share them evenly, and all time out. Here a few run
//! at full speed, and each tenant's first query precedes the second of any other.

use std::time::Duration;

use lantern_api::{ApiError, ErrorCode};
use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

use crate::activity::Activity;

/// A permit stands for this many bytes of downloads.
const PERMIT_BYTES: u64 = 256 << 10;

/// The permits of one query on a large tenant of which nothing is cached.
const MAX_QUERY_PERMIT_COUNT: u64 = 16;

/// One tenant gets half of the node's permits, so that its slow queries cannot block the others.
const NODE_PERMIT_COUNT: usize = 256;
const TENANT_PERMIT_COUNT: usize = NODE_PERMIT_COUNT / 2;

/// A tenant's first query downloads indexes that the later ones reuse, so they take this fraction
/// of the permits. That does not apply while the I/O threads are saturated, and for a while after.
const LATER_QUERY_DIVISOR: u64 = 4;
const SATURATION_RETENTION: Duration = Duration::from_secs(2);

/// The gate applies to a tenant for this long after it was opened, and to all tenants for this long
/// after a sample with more cache misses than this. Otherwise uncached data is evidently not read.
const LIMIT_RETENTION: Duration = Duration::from_secs(5);
const MAX_UNLIMITED_MISS_COUNT: u64 = 500;

/// A query waits for this share of its `timeout_ms`, and at most this long. Waiting costs only request
/// memory, while a refused query comes back at the end of the queue.
const QUEUE_TIMEOUT_SHARE: f64 = 0.8;
const MAX_QUEUE_TIMEOUT: Duration = Duration::from_secs(8);

/// One tenant's part of the gate.
pub(crate) struct TenantColdQueries {
    permits: Semaphore,
    /// Held by the tenant's only query in the node's queue.
    turn: tokio::sync::Mutex<()>,
}

impl Default for TenantColdQueries {
    fn default() -> Self {
        Self { permits: Semaphore::new(TENANT_PERMIT_COUNT), turn: Default::default() }
    }
}

#[derive(Default)]
struct Signals {
    miss_count: u64,
    miss_expiry: Duration,
    saturation_expiry: Duration,
}

pub(crate) struct ColdGate {
    runtime: Runtime,
    permits: Semaphore,
    signals: Mutex<Signals>,
}

impl ColdGate {
    pub fn new(runtime: Runtime) -> Self {
        Self { runtime, permits: Semaphore::new(NODE_PERMIT_COUNT), signals: Mutex::default() }
    }

    /// Takes the cache's total of misses, once a second.
    pub fn record_miss_count(&self, miss_count: u64) {
        let mut signals = self.signals.lock();
        if miss_count - std::mem::replace(&mut signals.miss_count, miss_count)
            > MAX_UNLIMITED_MISS_COUNT
        {
            signals.miss_expiry = self.runtime.now() + LIMIT_RETENTION;
        }
    }

    pub fn record_saturation(&self) {
        self.signals.lock().saturation_expiry = self.runtime.now() + SATURATION_RETENTION;
    }

    fn count_permits(&self, activity: &Activity) -> u32 {
        let Activity { uncached_bytes, run_bytes, open_time, last_query_time, .. } = *activity;
        let permit_count = (uncached_bytes / PERMIT_BYTES)
            .min(MAX_QUERY_PERMIT_COUNT * uncached_bytes / run_bytes.max(1));
        if permit_count == 0 {
            return 0;
        }
        let (now, signals) = (self.runtime.now(), self.signals.lock());
        let is_limited = now < signals.miss_expiry.max(open_time + LIMIT_RETENTION);
        let is_discounted = last_query_time.is_some() && now >= signals.saturation_expiry;
        let divisor = if is_discounted { LATER_QUERY_DIVISOR } else { 1 };
        if is_limited { permit_count.div_ceil(divisor) as u32 } else { 0 }
    }

    /// Returns the permits that the query must hold while it runs, if it needs any.
    pub async fn admit_query<'a>(
        &'a self,
        tenant: &'a TenantColdQueries,
        activity: &Mutex<Activity>,
        get_query_timeout: impl FnOnce() -> Duration,
    ) -> Result<Option<[SemaphorePermit<'a>; 2]>, ApiError> {
        let count_permits =
            || Some(self.count_permits(&activity.lock())).filter(|count| *count > 0);
        if count_permits().is_none() {
            return Ok(None);
        }
        let acquisition = async {
            let _turn = tenant.turn.lock().await;
            let permit_count = count_permits()?;
            let tenant_permit = tenant.permits.acquire_many(permit_count).await.ok()?;
            Some([tenant_permit, self.permits.acquire_many(permit_count).await.ok()?])
        };
        let max_wait = get_query_timeout().mul_f64(QUEUE_TIMEOUT_SHARE).min(MAX_QUEUE_TIMEOUT);
        timeout(max_wait, acquisition).await.map_err(|_elapsed| {
            let message = "the tenant is not cached, and too many queries wait for the bucket";
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::sleep;

    use super::*;

    const QUERY_TIMEOUT: Duration = Duration::from_secs(4);
    const QUERY_TIME: Duration = Duration::from_millis(400);

    fn create_tenant(uncached_bytes: u64) -> (TenantColdQueries, Mutex<Activity>) {
        let mut activity = Activity::default();
        (activity.run_bytes, activity.uncached_bytes) = (100 << 20, uncached_bytes);
        (TenantColdQueries::default(), Mutex::new(activity))
    }

    /// Returns how long the query waited, or `None` if it was refused.
    async fn run_query(
        gate: &ColdGate,
        (queries, activity): &(TenantColdQueries, Mutex<Activity>),
    ) -> Option<Duration> {
        let start_time = gate.runtime.now();
        let _permits = gate.admit_query(queries, activity, || QUERY_TIMEOUT).await.ok()?;
        let wait_time = gate.runtime.now() - start_time;
        sleep(QUERY_TIME).await;
        Some(wait_time)
    }

    #[tokio::test(start_paused = true)]
    async fn first_query_of_a_tenant_overtakes_the_backlog_of_others() {
        let gate = ColdGate::new(Runtime::new_simulated(1));
        let [first, second, late, cached] = [100 << 20, 100 << 20, 100 << 20, 0].map(create_tenant);
        gate.record_miss_count(MAX_UNLIMITED_MISS_COUNT + 1);
        let run_backlog = |tenant| join_all((0..50).map(|_| run_query(&gate, tenant)));
        let (first_waits, _, late_wait, cached_wait) = tokio::join!(
            biased;
            run_backlog(&first),
            run_backlog(&second),
            run_query(&gate, &late),
            run_query(&gate, &cached),
        );
        assert!(first_waits[49].unwrap() >= 6 * QUERY_TIME, "{first_waits:?}");
        assert_eq!((late_wait, cached_wait), (Some(QUERY_TIME), Some(Duration::ZERO)));
    }

    #[tokio::test(start_paused = true)]
    async fn query_is_refused_before_its_timeout_expires() {
        let (gate, tenant) = (ColdGate::new(Runtime::new_simulated(1)), create_tenant(100 << 20));
        gate.record_miss_count(MAX_UNLIMITED_MISS_COUNT + 1);
        let start_time = gate.runtime.now();
        let waits = join_all((0..100).map(|_| run_query(&gate, &tenant))).await;
        assert!(waits[63].is_some() && waits[99].is_none(), "{waits:?}");
        assert!(gate.runtime.now() - start_time <= QUERY_TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn limit_follows_cache_misses_and_saturation() {
        let (gate, tenant) = (ColdGate::new(Runtime::new_simulated(1)), create_tenant(100 << 20));
        let count_immediate_queries = async || {
            let waits = join_all((0..40).map(|_| run_query(&gate, &tenant))).await;
            waits.iter().filter(|wait| **wait == Some(Duration::ZERO)).count()
        };
        assert_eq!(count_immediate_queries().await, 40);
        gate.record_miss_count(MAX_UNLIMITED_MISS_COUNT + 1);
        assert_eq!(count_immediate_queries().await, 8);
        tenant.1.lock().last_query_time = Some(gate.runtime.now());
        assert_eq!(count_immediate_queries().await, 32);
        gate.record_saturation();
        assert_eq!(count_immediate_queries().await, 8);
    }
}
