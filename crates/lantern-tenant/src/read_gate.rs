//! Admits the queries of uncached tenants by their cost in bucket reads, while the bucket has too few.
//!
//! A cold search sends tens of GETs in several rounds, so a queue of GETs shows an overload too late:
//! the queries in it have spent reads already, and may still time out. This gate reserves the
//! expected reads of a query before it starts, and keeps the sum of the reservations at what the node
//! completes in a short time. By Little's law that bounds the latency, without any known limit.
//!
//! | The query | Is admitted while the reservations are below |
//! |---|---|
//! | Is of a cached tenant, or will need no read | Always |
//! | Is part of a burst, which only the bucket's scheduler bounds | Always |
//! | Is within its tenant's share of the reads | One and a half times the limit |
//! | Costs at most the mean | The limit |
//! | Costs more | A fraction of the limit, down to an eighth |
//!
//! One GET of warming saves hundreds of later ones. So while a cold node is warming and the store
//! rejects many of its reads, no query that needs the bucket is admitted.
//! journal/cold-query-admission.md has the measurements.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use lantern_api::Gate;
use lantern_scheduler::{Class, TaskSize, TenantKey, WorkContext};
use parking_lot::Mutex;

use crate::{TenantContext, error::Result};

/// The limit is the reads of this many seconds while GETs wait in the bucket's scheduler. If none
/// does, the latency is the store's own, and the limit is higher by the factor.
const TARGET_SECONDS: f64 = 0.35;
const IDLE_QUEUE_FACTOR: f64 = 2.0;

/// A node is assumed to complete at least this many reads a second. The limit is then those of one
/// or two cold searches.
const MIN_READ_RATE: f64 = 96.0;

/// A query within its tenant's share may exceed the limit by this factor, and so precedes all others.
const SHARE_LIMIT_FACTOR: f64 = 1.5;

/// A query's preference is the mean cost divided by its own, to this power, within the range from
/// the minimum to 1. Expensive queries are retried more often, so a lower power hardly prefers cheap ones.
const PREFERENCE_EXPONENT: i32 = 3;
const MIN_PREFERENCE: f64 = 0.125;

/// This fraction of the reads is divided equally among the tenants, before their preferences apply.
const SHARED_FRACTION: f64 = 0.5;

/// The time constant of the rate of reads. A tenant may also save up its share for this long.
const RATE_PERIOD: Duration = Duration::from_secs(4);

/// An excess of queries is a burst for this long, as after a takeover, if there was none for [`RATE_PERIOD`].
const BURST_DURATION: Duration = Duration::from_secs(1);

/// A tenant is forgotten, and has no share, this long after its last query.
const TENANT_RETENTION: Duration = RATE_PERIOD.saturating_mul(8);

/// The weight of one query in its tenant's cost, and in the mean cost of all tenants.
const TENANT_COST_WEIGHT: f64 = 0.25;
const MEAN_COST_WEIGHT: f64 = 0.05;

/// A query that is expected to send fewer GETs than this counts as cached.
const MIN_COST: f64 = 0.5;

/// Queries yield to warming above this share of throttled reads. A store may reject a tenth at any load.
const MAX_WARMING_THROTTLE_RATIO: f64 = 0.15;

#[derive(Default)]
pub(crate) struct ReadGate {
    /// Whether the node is cold and downloads what its queries read.
    is_warming: AtomicBool,
    state: Mutex<GateState>,
}

#[derive(Default)]
struct GateState {
    warm_tenants: BTreeSet<TenantKey>,
    /// The other tenants that have had a query within [`TENANT_RETENTION`].
    tenants: BTreeMap<TenantKey, TenantState>,
    reserved_read_count: u64,
    /// The reads of the queries that have ended. It decays with [`RATE_PERIOD`], from `completion_time`.
    completed_read_count: f64,
    completion_time: Duration,
    /// The reads of a query that needs any.
    mean_cost: f64,
    /// The times of the first and of the latest query of the latest excess.
    excess_times: Option<RangeInclusive<Duration>>,
}

#[derive(Default)]
struct TenantState {
    /// The reads of one of its point reads, and of one of its other queries.
    short_cost: Option<f64>,
    cost: Option<f64>,
    /// From this time on it is within its share again.
    share_time: Duration,
    query_time: Duration,
}

/// The state of the bucket while it has too few reads.
#[derive(Clone, Copy)]
struct ReadShortage {
    has_queued_reads: bool,
    delays_warming: bool,
}

/// The reads that are reserved for one running query.
pub(crate) struct ReadReservation {
    tenant: TenantKey,
    size: TaskSize,
    expected_cost: f64,
    /// Is 0 unless the limit has admitted the query, so that a burst does not block other tenants.
    read_count: u64,
}

impl TenantState {
    fn get_cost(&mut self, size: TaskSize) -> &mut Option<f64> {
        if size == TaskSize::Short { &mut self.short_cost } else { &mut self.cost }
    }
}

impl GateState {
    fn count_completed_reads(&self, now: Duration) -> f64 {
        let age = now.saturating_sub(self.completion_time);
        self.completed_read_count * (-age.div_duration_f64(RATE_PERIOD)).exp()
    }

    /// Returns `None` if the query is refused.
    fn reserve_reads(
        &mut self,
        WorkContext { tenant, deadline, .. }: WorkContext,
        size: TaskSize,
        shortage: Option<ReadShortage>,
        now: Duration,
    ) -> Option<ReadReservation> {
        let read_rate = self.count_completed_reads(now) / RATE_PERIOD.as_secs_f64();
        let read_rate = read_rate.max(MIN_READ_RATE);
        let tenant_count = self.tenants.len().max(1) as f64;
        let state = self.tenants.entry(tenant).or_default();
        state.query_time = now;
        let cost = state.get_cost(size).unwrap_or(self.mean_cost.max(1.0));
        let reservation = ReadReservation { tenant, size, expected_cost: cost, read_count: 0 };
        let Some(shortage) = shortage.filter(|_| cost >= MIN_COST) else {
            return Some(reservation);
        };
        let preference =
            (self.mean_cost / cost).powi(PREFERENCE_EXPONENT).clamp(MIN_PREFERENCE, 1.0);
        let limit = read_rate
            * TARGET_SECONDS
            * if shortage.has_queued_reads { 1.0 } else { IDLE_QUEUE_FACTOR }
            * if state.share_time <= now { SHARE_LIMIT_FACTOR } else { preference };
        let reserved_count = self.reserved_read_count as f64;
        let end_time = now + Duration::from_secs_f64((reserved_count + cost) / read_rate);
        let is_late = reserved_count > 0.0 && deadline.is_some_and(|time| end_time > time);
        if shortage.delays_warming || reserved_count >= limit || is_late {
            return self.record_excess(now).then_some(reservation);
        }
        let share_rate = read_rate * preference * SHARED_FRACTION / tenant_count;
        state.share_time = state.share_time.clamp(now.saturating_sub(RATE_PERIOD), now)
            + Duration::from_secs_f64(cost / share_rate);
        let read_count = cost.round() as u64;
        self.reserved_read_count += read_count;
        Some(ReadReservation { read_count, ..reservation })
    }

    /// Records a query beyond the limit, and returns whether it is part of a burst.
    fn record_excess(&mut self, now: Duration) -> bool {
        let recent_times =
            self.excess_times.take().filter(|times| now < *times.end() + RATE_PERIOD);
        let start_time = recent_times.map_or(now, |times| *times.start());
        self.excess_times = Some(start_time..=now);
        now < start_time + BURST_DURATION
    }

    /// A query that has ended early shows only a lower bound of its cost.
    fn release_reads(
        &mut self,
        reservation: ReadReservation,
        read_count: u64,
        is_answered: bool,
        now: Duration,
    ) {
        self.reserved_read_count -= reservation.read_count;
        self.completed_read_count = self.count_completed_reads(now) + read_count as f64;
        self.completion_time = now;
        let sample = read_count as f64;
        if !is_answered && sample <= reservation.expected_cost {
            return;
        }
        if read_count > 0 {
            let weight = if self.mean_cost == 0.0 { 1.0 } else { MEAN_COST_WEIGHT };
            self.mean_cost += weight * (sample - self.mean_cost);
        }
        if let Some(state) = self.tenants.get_mut(&reservation.tenant) {
            let cost = state.get_cost(reservation.size).get_or_insert(sample);
            *cost += TENANT_COST_WEIGHT * (sample - *cost);
        }
    }
}

impl TenantContext {
    /// Names the tenants whose queries need few bucket reads or none, and so are always admitted.
    pub fn set_warm_tenants(&self, warm_tenants: BTreeSet<TenantKey>) {
        let (now, mut state) = (self.store.runtime.now(), self.read_gate.state.lock());
        state.tenants.retain(|key, tenant| {
            now < tenant.query_time + TENANT_RETENTION && !warm_tenants.contains(key)
        });
        state.warm_tenants = warm_tenants;
    }

    /// Says whether this node is cold and downloads what its queries read.
    pub fn set_warming(&self, is_warming: bool) {
        self.read_gate.is_warming.store(is_warming, Relaxed);
    }

    /// Admits a query of `tenant`, or fails with `overloaded`. Pass a reservation to [`Self::release_reads`].
    pub(crate) fn reserve_reads(
        &self,
        tenant: TenantKey,
        size: TaskSize,
    ) -> Result<Option<ReadReservation>> {
        if self.read_gate.state.lock().warm_tenants.contains(&tenant) {
            return Ok(None);
        }
        let bucket = self.store.cache.get_bucket();
        let shortage = bucket.are_reads_scarce().then(|| ReadShortage {
            has_queued_reads: bucket.get_usage()[Class::Query as usize].queue_length > 0,
            delays_warming: self.read_gate.is_warming.load(Relaxed)
                && bucket.get_health().read_throttle_ratio > MAX_WARMING_THROTTLE_RATIO,
        });
        let context = WorkContext { tenant, ..WorkContext::get_current() };
        let now = self.store.runtime.now();
        match self.read_gate.state.lock().reserve_reads(context, size, shortage, now) {
            None => Err(Class::Query.report_exceeded_share(Gate::BucketReads).into()),
            reservation => Ok(reservation),
        }
    }

    /// Ends `reservation`, whose query has sent `read_count` GETs.
    pub(crate) fn release_reads(
        &self,
        reservation: ReadReservation,
        read_count: u64,
        is_answered: bool,
    ) {
        let now = self.store.runtime.now();
        self.read_gate.state.lock().release_reads(reservation, read_count, is_answered, now);
    }
}
