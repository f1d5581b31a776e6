//! Decides which attempt is sent next. First attempts, retries, hedges and copies all wait here, so
//! they share one budget of requests and of bytes in each direction.
//!
//! The [`FairQueue`] orders the attempts by class and tenant. Two signals set the budget:
//!
//! | Signal | Limits | Floor |
//! |---|---|---|
//! | Latency | The bytes in flight | One transfer for each priority |
//! | 503 responses | The requests in flight below the log | A few for each priority |
//!
//! On a node, queries, warming and merges also have a limit on their bytes in flight. It is fixed,
//! except that the merges' one rises with the log's uploads.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use lantern_scheduler::{Backlog, Class, Eligibility, FairQueue, QueueKey, TenantKey, WorkContext};
use tokio::sync::oneshot;

use crate::{
    Permit, Priority, RequestKind, SCAN_CONCURRENCY,
    congestion::{CongestionWindow, TransferSample, get_charged_bytes},
    queued_attempt::PermitSender,
    request_limit::RequestLimit,
    resend::ResendBudget,
};

/// A request is charged like this many bytes. After a takeover, the bucket's read limit and the
/// successors' links are equally scarce at about this ratio.
const REQUEST_COST_BYTES: u64 = 128 << 10;

/// A shortage of bandwidth or of requests counts for this long after its last sign.
const SHORTAGE_DURATION: Duration = Duration::from_secs(10);

/// The bytes of tail reads in flight, about 450 MB/s. On a fast link, more would only queue on the
/// I/O threads, ahead of the commits of the successor's own tenants.
const MAX_TAIL_READ_BYTES: u64 = 25 << 20;

/// The assumed size of a segment before any has been read.
const TYPICAL_SEGMENT_BYTES: u64 = 320 << 10;

/// The requests in flight that 503 responses never take from checkpoints, from warming or from
/// merges.
const RESERVED_REQUESTS_PER_CORE: usize = 4;

/// The reads that a lagging checkpoint waits for are charged this many times less. A large tenant needs
/// hundreds of times the reads of a small one, and is the first whose commits are refused.
const LAGGING_TENANT_WEIGHT: u64 = 64;

/// Merges get the bytes in flight of one core for each such rate of the log's uploads, if that is
/// more than the node's cores give them. They then read over 2.5 times what the log uploads.
const LOG_BYTES_PER_SECOND_PER_CORE: f64 = 16e6;

/// The time constant with which that rate is averaged.
const LOG_RATE_PERIOD: Duration = Duration::from_secs(2);

/// The wait of a query's GET under overload. A cold search waits three to five times.
const QUERY_TARGET_DELAY: Duration = Duration::from_millis(250);

/// A burst of queries is admitted while its first GETs wait for this fraction of the timeout at most.
/// The rest is for the later GETs of each query, and for the error of the estimate.
const MAX_QUEUED_TIMEOUT_FRACTION: f64 = 0.6;

/// The tenants whose queries may wait for GETs, before those of further cold tenants are refused.
/// At a fifteenth of S3's read limit, each of them then gets the GETs of a cold search in a second.
const MAX_WAITING_TENANT_COUNT: usize = 8;

/// What one class uses of the store, in reads and writes together.
#[derive(Clone, Copy, Debug, Default)]
pub struct BucketUsage {
    /// The attempts that were sent, and their expected sizes.
    pub request_count: u64,
    pub byte_count: u64,
    /// The attempts that wait for the scheduler.
    pub queue_length: usize,
}

/// What an attempt asks of the store.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub(crate) kind: RequestKind,
    pub(crate) priority: Priority,
    /// The bytes to transfer. `None` assumes the size of the priority's recent whole-object reads.
    pub(crate) size: Option<u64>,
    /// The time that the store may need in addition to its usual latency.
    pub(crate) service_time: Duration,
    /// A hedge waits for this long, even if the first attempt is overdue sooner.
    pub(crate) min_hedge_delay: Duration,
}

impl Demand {
    pub(crate) fn new(kind: RequestKind, priority: Priority, size: Option<u64>) -> Self {
        let min_hedge_delay = priority.get_policy().min_hedge_delay;
        Self { kind, priority, size, service_time: Duration::ZERO, min_hedge_delay }
    }
}

/// The terms on which an attempt was admitted.
#[derive(Clone, Copy)]
pub(crate) struct Grant {
    pub(crate) demand: Demand,
    pub(crate) size: u64,
    pub(crate) start_time: Duration,
    pub(crate) concurrent_bytes: u64,
}

struct Waiter {
    demand: Demand,
    sender: PermitSender,
}

/// The limits of one channel, and their use by the attempts that are in flight and not overdue.
#[derive(Default)]
pub(crate) struct Budget {
    pub(crate) window: CongestionWindow,
    request_limit: RequestLimit,
    pub(crate) resends: ResendBudget,
    /// Without it, `Policy::max_bytes_per_core` does not apply.
    pub(crate) core_count: Option<u64>,
    /// The bytes a second of segments and blobs that were uploaded until `log_upload_time`.
    log_rate: f64,
    log_upload_time: Duration,
    /// Until this time, checkpoints and merges are short of bandwidth.
    shortage_end_time: Duration,
    /// Until this time, the store counts as being at its limit of requests.
    pub(crate) request_shortage_end_time: Duration,
    /// See [`crate::takeover_reads`]. Nothing of `deferred_priority` or below is sent.
    pub(crate) takeover_end_time: Option<Duration>,
    pub(crate) deferred_priority: Option<Priority>,
    /// Has one more reference for each read of a takeover that waits for its retry.
    pub(crate) backoff_waiters: Arc<()>,
    /// See [`crate::Bucket::pause_requests`].
    pub(crate) paused_classes: &'static [Class],
    /// See [`crate::Bucket::stall_reads`].
    pub(crate) stalled_classes: &'static [Class],
    /// The throttled attempts of [`Priority::Blob`] and above, since the start of the process.
    pub(crate) urgent_throttle_count: u64,
    pub(crate) last_urgent_throttle_time: Option<Duration>,
    request_counts: [usize; Priority::COUNT],
    charged_bytes: [u64; Priority::COUNT],
    /// A moving average of the sizes of whole-object reads, which follows an increase at once.
    object_sizes: [Option<u64>; Priority::COUNT],
}

impl Budget {
    pub(crate) fn record_response(&mut self, is_throttled: bool) {
        self.request_limit.record_response(is_throttled, self.request_counts.iter().sum());
    }

    pub(crate) fn record_throttled_attempt(&mut self, priority: Priority, now: Duration) {
        if self.request_limit.detect_exhaustion(now) {
            self.request_shortage_end_time = now + SHORTAGE_DURATION;
        }
        if priority <= Priority::Blob {
            self.urgent_throttle_count += 1;
            self.last_urgent_throttle_time = Some(now);
        }
    }

    pub(crate) fn record_transfer(
        &mut self,
        priority: Priority,
        sample: &TransferSample,
        now: Duration,
    ) {
        // Segments can still be fast then, because each connection gets an equal share of the link.
        if priority >= Priority::Checkpoint && self.window.is_bandwidth_bound(sample) {
            self.shortage_end_time = self.shortage_end_time.max(now + SHORTAGE_DURATION);
        }
        self.resends.record_response(sample.idle_time);
        self.window.record_transfer(sample);
    }

    pub(crate) fn record_object_size(&mut self, priority: Priority, size: u64) {
        let estimate = &mut self.object_sizes[priority as usize];
        *estimate = Some(size.max((estimate.unwrap_or(size) * 7 + size) / 8));
    }

    fn estimate_size(&self, demand: Demand) -> u64 {
        let initial_size =
            if demand.priority == Priority::Segment { TYPICAL_SEGMENT_BYTES } else { 0 };
        demand.size.or(self.object_sizes[demand.priority as usize]).unwrap_or(initial_size)
    }

    /// Sums the bytes of the priorities from [`Priority::Segment`] down to `lowest_priority`.
    fn sum_charged_bytes(&self, lowest_priority: Priority) -> u64 {
        self.charged_bytes[Priority::Segment as usize..=lowest_priority as usize].iter().sum()
    }

    pub(crate) fn get_log_rate(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.log_upload_time);
        self.log_rate * (-age.div_duration_f64(LOG_RATE_PERIOD)).exp()
    }

    fn can_admit(&self, demand: Demand, now: Duration) -> bool {
        let (priority, policy) = (demand.priority, demand.priority.get_policy());
        let own_count = self.request_counts[priority as usize];
        let total_bytes = self.sum_charged_bytes(Priority::Background);
        let byte_limit = self.window.get_byte_limit(priority.get_class());
        let competing_bytes = match priority {
            Priority::Log => return own_count < policy.max_concurrency,
            Priority::Segment | Priority::Blob => self.sum_charged_bytes(priority),
            _ if self.paused_classes.contains(&priority.get_class()) => return false,
            _ if self.stalled_classes.contains(&priority.get_class()) => return false,
            _ if self.deferred_priority.is_some_and(|deferred| priority >= deferred) => {
                return false;
            }
            // One transfer of a lower priority can exceed the window, and must not block this one.
            _ => total_bytes.min(self.sum_charged_bytes(priority) + byte_limit / 2),
        };
        let bytes = competing_bytes + get_charged_bytes(self.estimate_size(demand));
        let max_bytes = match (priority, demand.kind) {
            (Priority::Segment, RequestKind::Get) => MAX_TAIL_READ_BYTES,
            _ => u64::MAX,
        };
        let min_core_count = match priority {
            Priority::Background => (self.get_log_rate(now) / LOG_BYTES_PER_SECOND_PER_CORE) as u64,
            _ => 0,
        };
        let max_own_bytes = (policy.max_bytes_per_core.zip(self.core_count)).map_or(
            u64::MAX,
            |(limits, core_count)| {
                limits[usize::from(demand.kind.is_write())] * core_count.max(min_core_count)
            },
        );
        let reserved_count = match self.core_count {
            Some(core_count) if priority >= Priority::Checkpoint => {
                RESERVED_REQUESTS_PER_CORE * core_count as usize
            }
            _ => 0,
        };
        let max_concurrency = match (priority, self.core_count) {
            // A process that is no node runs no merges. All its background requests are one scan.
            (Priority::Background, None) => SCAN_CONCURRENCY,
            _ => policy.max_concurrency,
        };
        own_count < max_concurrency
            && self.charged_bytes[priority as usize] < max_own_bytes
            && (own_count == 0 || bytes <= byte_limit.min(max_bytes))
            && (own_count < policy.min_concurrency.max(reserved_count)
                || self.request_counts.iter().sum::<usize>() < self.request_limit.get_count())
    }

    pub(crate) fn admit(&mut self, demand: Demand, now: Duration) -> Grant {
        let size = self.estimate_size(demand);
        self.request_counts[demand.priority as usize] += 1;
        self.charged_bytes[demand.priority as usize] += get_charged_bytes(size);
        // A request with a service time yields no sample, so its response would not count.
        if demand.priority != Priority::Log && demand.service_time.is_zero() {
            self.window.record_start(now);
        }
        let concurrent_bytes = self.sum_charged_bytes(Priority::Background);
        Grant { demand, size, start_time: now, concurrent_bytes }
    }

    pub(crate) fn release(&mut self, grant: &Grant) {
        self.request_counts[grant.demand.priority as usize] -= 1;
        self.charged_bytes[grant.demand.priority as usize] -= get_charged_bytes(grant.size);
    }
}

/// Reads or writes. The store limits them separately, and they load opposite directions of the link.
#[derive(Default)]
pub(crate) struct Channel {
    pub(crate) budget: Budget,
    waiters: FairQueue<Waiter>,
    /// Of the tenants that have attempts of [`Priority::Query`] in `waiters`.
    query_backlogs: BTreeMap<TenantKey, Backlog>,
    /// The tenants whose next query will probably miss the cache.
    pub(crate) cold_tenants: BTreeSet<TenantKey>,
    /// See [`crate::Bucket::set_lagging_tenant`].
    pub(crate) lagging_tenant: Option<TenantKey>,
    /// The admitted requests and bytes of each class.
    totals: [(u64, u64); Class::COUNT],
}

impl Channel {
    /// Queues an attempt for the tenant of the calling task, earliest deadline first. Without a deadline,
    /// it precedes the others, unless its priority `is_inherited`.
    pub(crate) fn add_waiter(
        &mut self,
        demand: Demand,
        is_inherited: bool,
        sender: PermitSender,
        now: Duration,
    ) -> QueueKey {
        let WorkContext { tenant, deadline, .. } = WorkContext::get_current();
        let (tenant, deadline) = match demand.priority {
            Priority::Log => (TenantKey::NODE, None),
            // Segments serve all tenants. Their own key keeps fencing from waiting behind them.
            Priority::Segment => (TenantKey::from_name("/segments"), None),
            _ => (tenant, deadline),
        };
        if demand.priority == Priority::Query {
            let entry = self.query_backlogs.entry(tenant);
            entry.or_insert_with(|| Backlog::new(QUERY_TARGET_DELAY)).add_waiter(now);
        }
        let default_rank = if is_inherited { u64::MAX } else { 0 };
        let rank = deadline.map_or(default_rank, |deadline| deadline.as_micros() as u64);
        self.waiters.push_ranked(
            demand.priority.get_class(),
            tenant,
            rank,
            Waiter { demand, sender },
        )
    }

    /// Removes an entry, unless it has been popped.
    pub(crate) fn remove_waiter(&mut self, key: QueueKey, now: Duration) {
        if self.waiters.remove(key).is_some() && key.class == Class::Query {
            self.remove_query_waiter(key.tenant, false, now);
        }
    }

    pub(crate) fn admit_query(&mut self, tenant: TenantKey, now: Duration) -> bool {
        let is_crowded = self.query_backlogs.len() >= MAX_WAITING_TENANT_COUNT;
        let is_cold = self.cold_tenants.contains(&tenant);
        let wait = self.estimate_query_wait(tenant);
        let misses_deadline = WorkContext::get_current().deadline.is_some_and(|deadline| {
            wait > deadline.saturating_sub(now).mul_f64(MAX_QUEUED_TIMEOUT_FRACTION)
        });
        match self.query_backlogs.get_mut(&tenant) {
            // A new backlog has no completions yet, so by its own measure two GETs exceed the target.
            Some(_) if wait <= QUERY_TARGET_DELAY => true,
            // Each query of a cold tenant's burst would add tens of GETs.
            Some(backlog) if is_cold || misses_deadline => backlog.is_within_target(now),
            Some(backlog) => backlog.admit_task(now),
            None => !is_crowded || !is_cold,
        }
    }

    /// Returns how long a further GET of `tenant` would wait at the present concurrency and latency.
    fn estimate_query_wait(&self, tenant: TenantKey) -> Duration {
        let own_count = self.query_backlogs.get(&tenant).map_or(0, Backlog::get_waiting_count);
        let preceding_count =
            (own_count * self.query_backlogs.len()).min(self.waiters.count_items(Class::Query));
        let concurrency = self.budget.request_counts[Priority::Query as usize].max(1);
        self.budget.window.get_mean_latency().mul_f64(preceding_count as f64 / concurrency as f64)
    }

    fn remove_query_waiter(&mut self, tenant: TenantKey, is_sent: bool, now: Duration) {
        let backlog = self.query_backlogs.get_mut(&tenant).expect("add_waiter has inserted it");
        backlog.remove_waiter();
        if backlog.get_waiting_count() == 0 {
            self.query_backlogs.remove(&tenant);
        } else if is_sent {
            backlog.record_completion(now);
        }
    }

    /// Admits an optional attempt if the link has capacity to spare.
    pub(crate) fn admit_optional(&mut self, demand: Demand, now: Duration) -> Option<Grant> {
        let has_spare_capacity = !self.budget.window.is_congested(now)
            && now >= self.budget.shortage_end_time
            && self.waiters.count_items(demand.priority.get_class()) == 0
            && self.budget.can_admit(demand, now);
        has_spare_capacity.then(|| self.budget.admit(demand, now))
    }

    fn admit_waiters(&mut self, now: Duration) -> Vec<(oneshot::Sender<Permit>, Grant)> {
        let mut grants = Vec::new();
        while let Some((key, waiter)) = self.waiters.pop_eligible(|key, waiter| {
            match (
                waiter.sender.lock().is_none() || self.budget.can_admit(waiter.demand, now),
                key.class,
            ) {
                (true, _) => Eligibility::Ready,
                (false, Class::Log) => Eligibility::SkipTenant,
                (false, _) => Eligibility::SkipClass,
            }
        }) {
            let sender = waiter.sender.lock().take();
            if key.class == Class::Query {
                self.remove_query_waiter(key.tenant, sender.is_some(), now);
            }
            if let Some(sender) = sender {
                let grant = self.budget.admit(waiter.demand, now);
                let (request_count, byte_count) = &mut self.totals[key.class as usize];
                (*request_count, *byte_count) = (*request_count + 1, *byte_count + grant.size);
                let is_lagging =
                    key.class == Class::Commit && Some(key.tenant) == self.lagging_tenant;
                let weight = if is_lagging { LAGGING_TENANT_WEIGHT } else { 1 };
                let cost = (REQUEST_COST_BYTES + grant.size) / weight;
                self.waiters.charge(key.class, key.tenant, cost);
                grants.push((sender, grant));
            }
        }
        grants
    }
}

#[derive(Default)]
pub(crate) struct Scheduler {
    /// Indexed by [`RequestKind::is_write`].
    channels: [Channel; 2],
}

impl Scheduler {
    /// Admits the waiters for `kind` that fit.
    pub(crate) fn admit_waiters(
        &mut self,
        kind: RequestKind,
        now: Duration,
    ) -> Vec<(oneshot::Sender<Permit>, Grant)> {
        let grants = self.get_channel(kind).admit_waiters(now);
        for (_, Grant { demand, size, .. }) in grants.iter().filter(|_| kind.is_write()) {
            if matches!(demand.priority, Priority::Segment | Priority::Blob) {
                for Channel { budget, .. } in &mut self.channels {
                    budget.log_rate =
                        budget.get_log_rate(now) + *size as f64 / LOG_RATE_PERIOD.as_secs_f64();
                    budget.log_upload_time = now;
                }
            }
        }
        grants
    }

    pub(crate) fn get_usage(&self, class: Class) -> BucketUsage {
        let mut usage = BucketUsage::default();
        for channel in &self.channels {
            usage.request_count += channel.totals[class as usize].0;
            usage.byte_count += channel.totals[class as usize].1;
            usage.queue_length += channel.waiters.count_items(class);
        }
        usage
    }

    pub(crate) fn get_channel(&mut self, kind: RequestKind) -> &mut Channel {
        &mut self.channels[usize::from(kind.is_write())]
    }

    pub(crate) fn get_budget(&mut self, kind: RequestKind) -> &mut Budget {
        &mut self.get_channel(kind).budget
    }
}
