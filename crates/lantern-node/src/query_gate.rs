//! Keeps the backlog of the query threads short and shares it fairly.
//!
//! While the threads keep up, a query passes at once. While they are saturated, it needs one of its
//! tenant's few permits and one of the node's. So a busy tenant's excess waits here, where it holds
//! no snapshot and delays neither its neighbours nor checkpoints, and is then refused.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, ErrorCode};
use lantern_runtime::{Pool, Runtime};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::timeout,
};

/// The permits for each query thread.
const TENANT_PERMIT_COUNT: usize = 2;
const NODE_PERMIT_COUNT: usize = 8;

/// Queries that wait for the bucket saturate no thread, but must leave request memory for commits.
const MAX_PENDING_QUERY_COUNT: usize = 1024;

/// A burst, such as the queries that were held during a takeover, may wait this long.
const BURST_TIMEOUT: Duration = Duration::from_secs(1);

/// For [`OVERLOAD_RETENTION`] after any timeout the queue is a standing one, and waits are short.
const OVERLOAD_TIMEOUT: Duration = Duration::from_millis(25);
const OVERLOAD_RETENTION: Duration = Duration::from_secs(1);

/// The permits of one tenant, or of the node.
struct QueryQueue {
    permits: Semaphore,
    overload_expiry: Mutex<Duration>,
}

impl QueryQueue {
    async fn acquire_permit(&self, runtime: &Runtime) -> Option<SemaphorePermit<'_>> {
        let is_overloaded = runtime.now() < *self.overload_expiry.lock();
        let max_wait = if is_overloaded { OVERLOAD_TIMEOUT } else { BURST_TIMEOUT };
        let permit = timeout(max_wait, self.permits.acquire()).await.ok().and_then(Result::ok);
        if permit.is_none() {
            *self.overload_expiry.lock() = runtime.now() + OVERLOAD_RETENTION;
        }
        permit
    }
}

/// One tenant's part of the gate.
pub(crate) struct TenantQueries {
    queue: QueryQueue,
    pending_permits: Semaphore,
}

impl TenantQueries {
    /// Returns the permit that a query holds from its arrival until its reply.
    pub fn count_pending_query(&self) -> Result<SemaphorePermit<'_>, ApiError> {
        self.pending_permits.try_acquire().map_err(|_| {
            let message = format!("the tenant has {MAX_PENDING_QUERY_COUNT} unanswered queries");
            ApiError::new(ErrorCode::Overloaded, message)
        })
    }
}

pub(crate) struct QueryGate {
    runtime: Runtime,
    is_saturated: AtomicBool,
    node_queue: QueryQueue,
}

fn create_queue(runtime: &Runtime, permits_per_thread: usize) -> QueryQueue {
    let permits = Semaphore::new(permits_per_thread * runtime.get_thread_count(Pool::Query));
    QueryQueue { permits, overload_expiry: Mutex::default() }
}

impl QueryGate {
    pub fn new(runtime: Runtime) -> Self {
        let node_queue = create_queue(&runtime, NODE_PERMIT_COUNT);
        Self { runtime, is_saturated: false.into(), node_queue }
    }

    pub fn create_tenant_queue(&self) -> TenantQueries {
        let queue = create_queue(&self.runtime, TENANT_PERMIT_COUNT);
        TenantQueries { queue, pending_permits: Semaphore::new(MAX_PENDING_QUERY_COUNT) }
    }

    pub fn set_saturated(&self, is_saturated: bool) {
        self.is_saturated.store(is_saturated, Relaxed);
    }

    /// Returns the permits that the query must hold while it runs.
    pub async fn admit_query<'a>(
        &'a self,
        tenant: &'a TenantQueries,
    ) -> Result<[Option<SemaphorePermit<'a>>; 2], ApiError> {
        let create_error =
            || ApiError::new(ErrorCode::Overloaded, "the query threads are saturated");
        let mut permits = [None, None];
        if self.is_saturated.load(Relaxed) {
            for (permit, queue) in permits.iter_mut().zip([&tenant.queue, &self.node_queue]) {
                let acquired = queue.acquire_permit(&self.runtime).await;
                *permit = Some(acquired.ok_or_else(create_error)?);
            }
        }
        Ok(permits)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn saturating_tenant_waits_and_is_refused_while_its_neighbour_passes() {
        let runtime = Runtime::new_simulated(1);
        let gate = QueryGate::new(runtime.clone());
        let (busy, quiet) = (gate.create_tenant_queue(), gate.create_tenant_queue());
        gate.set_saturated(true);
        let _permits = futures::future::join_all((0..4).map(|_| gate.admit_query(&busy))).await;
        for (queue, expected_admission, expected_wait) in [
            (&busy, false, BURST_TIMEOUT),
            (&busy, false, OVERLOAD_TIMEOUT),
            (&quiet, true, Duration::ZERO),
        ] {
            let start_time = runtime.now();
            assert_eq!(gate.admit_query(queue).await.is_ok(), expected_admission);
            assert_eq!(runtime.now() - start_time, expected_wait);
        }
        gate.set_saturated(false);
        assert!(gate.admit_query(&busy).await.is_ok());
    }
}
