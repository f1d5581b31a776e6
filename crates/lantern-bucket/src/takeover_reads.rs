//! Gives the store's read limit to the takeovers that follow a failure.
//!
//! A store throttles all reads alike. The lower priorities have floors on their requests in flight, so
//! during a takeover they would get a share of the limit that commits are waiting for. Every node sees a
//! failure and the same share of 503 responses. So for [`TAKEOVER_DURATION`] after a failure, each node
//! leaves its background reads in their queue while that share is high. The cache misses of queries wait
//! too, but only while the node's own reads of the log or of commits are being throttled.
//!
//! The duration is fixed because warming ends a lasting shortage of reads, and so must not starve.
//! journal/restart-at-the-read-limit.md has the measurements.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use lantern_scheduler::{Class, TenantKey};
use tokio::time::{sleep, timeout};

use crate::{Bucket, Priority, RequestKind};

/// The promised bound on the time for which a failure delays commits.
const TAKEOVER_DURATION: Duration = Duration::from_secs(10);

/// The request limit keeps the share of 503 responses far below this, unless the floors prevent that.
const MAX_THROTTLE_RATIO: f64 = 0.25;

/// A node retries about one throttled read of its takeovers in each such interval, or more if many wait.
const TAKEOVER_RETRY_INTERVAL: Duration = Duration::from_millis(5);

const CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Queries are deferred if this many urgent attempts were throttled in the second number of intervals.
/// Those span the longest backoff of an urgent read, and half of the burst that the store saves up.
const MIN_URGENT_THROTTLE_COUNT: u64 = 4;
const WINDOW_INTERVAL_COUNT: usize = 10;

impl Bucket {
    /// Defers the reads that no commit waits for, whenever the store throttles in the next 10 s.
    pub fn prioritize_takeover_reads(&self) {
        let end_time = self.0.runtime.now() + TAKEOVER_DURATION;
        let mut scheduler = self.0.scheduler.lock();
        if scheduler.get_budget(RequestKind::Get).takeover_end_time.replace(end_time).is_none() {
            self.0.runtime.spawn(self.clone().run_deferral_checks());
        }
    }

    /// Returns whether the store's read limit is delaying takeovers, so that background reads wait.
    pub fn is_deferring_reads(&self) -> bool {
        self.0.scheduler.lock().get_budget(RequestKind::Get).deferred_priority.is_some()
    }

    /// Awaits the `backoff` of a throttled read. That of a takeover at the read limit ends sooner if few
    /// others wait for a retry here.
    ///
    /// A node gets the share of the store's limit that it has of all attempts. A seal is a chain of a few reads
    /// at a time, so with the usual backoff it would hardly advance beside another node's many reads.
    pub(crate) async fn shorten_takeover_backoff(
        &self,
        priority: Priority,
        backoff: impl Future<Output = ()>,
    ) {
        let waiters = {
            let now = self.0.runtime.now();
            let mut scheduler = self.0.scheduler.lock();
            let budget = scheduler.get_budget(RequestKind::Get);
            let is_shortened = priority <= Priority::Blob
                && budget.takeover_end_time.is_some()
                && now < budget.request_shortage_end_time;
            is_shortened.then(|| budget.backoff_waiters.clone())
        };
        let Some(waiters) = waiters else { return backoff.await };
        let waiter_count = Arc::strong_count(&waiters) as u32 - 1;
        let _ = timeout(TAKEOVER_RETRY_INTERVAL * waiter_count, backoff).await;
    }

    /// Returns whether the cluster has exceeded the store's read limit in the last 10 s.
    pub fn are_reads_scarce(&self) -> bool {
        let now = self.0.runtime.now();
        now < self.0.scheduler.lock().get_budget(RequestKind::Get).request_shortage_end_time
    }

    /// Returns whether reads are scarce and their bytes are not, so that few large ones are cheapest.
    pub fn prefers_large_reads(&self) -> bool {
        let now = self.0.runtime.now();
        let mut scheduler = self.0.scheduler.lock();
        let budget = scheduler.get_budget(RequestKind::Get);
        now < budget.request_shortage_end_time && !budget.window.is_congested(now)
    }

    /// Gives `tenant` most of the reads in the class of commits, since its checkpoint waits for them.
    pub fn set_lagging_tenant(&self, tenant: Option<TenantKey>) {
        self.0.scheduler.lock().get_channel(RequestKind::Get).lagging_tenant = tenant;
    }

    /// Returns whether the store's read limit is delaying reads of the log or of commits now.
    pub fn are_urgent_reads_throttled(&self) -> bool {
        let last_time =
            self.0.scheduler.lock().get_budget(RequestKind::Get).last_urgent_throttle_time;
        let window = CHECK_INTERVAL * WINDOW_INTERVAL_COUNT as u32;
        last_time.is_some_and(|time| self.0.runtime.now() <= time + window)
            && self.get_health().read_throttle_ratio > MAX_THROTTLE_RATIO
    }

    /// Leaves the reads or the writes of `classes` in their queues, until the next call for that `kind`.
    pub fn pause_requests(&self, kind: RequestKind, classes: &'static [Class]) {
        self.update_scheduler(kind, |scheduler| {
            scheduler.get_budget(kind).paused_classes = classes;
        });
    }

    async fn run_deferral_checks(self) {
        let (mut has_ended, mut throttle_counts) = (false, VecDeque::new());
        while !has_ended {
            sleep(CHECK_INTERVAL).await;
            let (now, throttle_ratio) =
                (self.0.runtime.now(), self.get_health().read_throttle_ratio);
            self.update_scheduler(RequestKind::Get, |scheduler| {
                let budget = scheduler.get_budget(RequestKind::Get);
                has_ended = budget.takeover_end_time.take_if(|end_time| now >= *end_time).is_some();
                throttle_counts.truncate(WINDOW_INTERVAL_COUNT);
                throttle_counts.push_front(budget.urgent_throttle_count);
                let recent_count = throttle_counts[0] - throttle_counts[throttle_counts.len() - 1];
                budget.deferred_priority = match recent_count {
                    _ if has_ended || throttle_ratio <= MAX_THROTTLE_RATIO => None,
                    MIN_URGENT_THROTTLE_COUNT.. => Some(Priority::Query),
                    _ => Some(Priority::Checkpoint),
                };
            });
        }
    }
}
