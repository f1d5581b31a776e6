//! The periodic work on open tenants: load sampling, idle release and removal of deposed ones.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, ErrorCode};
use lantern_tenant::Tenant;

use crate::{Node, table::OpenTenant, throttle::COMMIT_UNIT_BYTES};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICKS_PER_SAMPLE: u64 = 10;

/// The read lease of the shared stream is renewed for 10 s after a query that can use it, so that
/// sparse queries on a quiet node need no barrier. That costs at most 25 PUTs.
const LEASE_RENEWAL_TICK_COUNT: u64 = 100;

/// Rates are averaged over about this many one-second samples.
const AVERAGED_SAMPLE_COUNT: u32 = 15;

/// A hybrid query takes about as much CPU as this many commits with their background work.
const QUERY_COST: f64 = 4.0;

/// The load of an open tenant without traffic, so that placement also evens out the tenant count.
const BASE_LOAD: f64 = 0.2;

/// Loads are exchanged as integers, in this many units for each commit a second.
pub(crate) const LOAD_SCALE: f64 = 1000.0;

/// A release can cost two PUTs, so this bounds their rate to 200 a second on a node.
const MAX_RELEASES_PER_SAMPLE: usize = 100;

/// A tenant is released to make room only if it has been idle for this long.
const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

/// The recent traffic of an open tenant.
#[derive(Clone, Copy, Default)]
pub(crate) struct Activity {
    pub open_time: Duration,
    pub last_use_time: Duration,
    /// In commits of one chunk a second.
    pub load: f64,
    pub commit_rate: f64,
    pub query_rate: f64,
    /// The size of the runs that it had when it was opened, until their download starts.
    pub cold_bytes: u64,
    sample_time: Duration,
    sample_count: u32,
    /// The record count, record bytes and query count at `sample_time`.
    totals: [u64; 3],
}

impl Activity {
    /// `inherited_load` is what the previous owner had measured, in [`LOAD_SCALE`] units.
    pub fn new(tenant: &Tenant, now: Duration, inherited_load: Option<u64>) -> Self {
        Self {
            open_time: now,
            last_use_time: now,
            load: inherited_load.map_or(BASE_LOAD, |load| load as f64 / LOAD_SCALE),
            cold_bytes: tenant.get_statistics().run_bytes,
            sample_time: now,
            totals: get_totals(tenant),
            ..Self::default()
        }
    }

    pub fn get_scaled_load(&self) -> u64 {
        (self.load * LOAD_SCALE) as u64
    }

    fn add_sample(&mut self, totals: [u64; 3], now: Duration) {
        let seconds = now.saturating_sub(self.sample_time).as_secs_f64();
        if seconds < 0.5 {
            return;
        }
        let [commit_rate, byte_rate, query_rate] =
            std::array::from_fn(|index| (totals[index] - self.totals[index]) as f64 / seconds);
        let load =
            BASE_LOAD + commit_rate.max(byte_rate / COMMIT_UNIT_BYTES) + QUERY_COST * query_rate;
        self.sample_count = (self.sample_count + 1).min(AVERAGED_SAMPLE_COUNT);
        let weight = 1.0 / f64::from(self.sample_count);
        self.load += (load - self.load) * weight;
        self.commit_rate += (commit_rate - self.commit_rate) * weight;
        self.query_rate += (query_rate - self.query_rate) * weight;
        (self.totals, self.sample_time) = (totals, now);
    }
}

fn get_totals(tenant: &Tenant) -> [u64; 3] {
    let statistics = tenant.get_statistics();
    [statistics.record_count, statistics.record_bytes, statistics.query_count]
}

impl Node {
    pub(crate) async fn run_maintenance(self) {
        let mut last_renewal_tick = 0;
        for tick in 1u64.. {
            tokio::time::sleep(TICK_INTERVAL).await;
            if self.has_failed() {
                self.abandon_all_tenants();
            }
            let tenants = self.0.table.list_open();
            tenants.iter().for_each(|open| self.remove_deposed_tenant(open));
            self.bound_tails(&tenants);
            if self.0.has_leased_read.swap(false, Relaxed) {
                last_renewal_tick = tick + LEASE_RENEWAL_TICK_COUNT;
            }
            if tick <= last_renewal_tick {
                let mut logs = tenants.iter().map(|open| open.tenant.get_log());
                // Checking the lease is what renews it.
                logs.find(|log| !log.get_stream().get_id().is_dedicated())
                    .map(|log| log.holds_read_lease());
            }
            if tick % TICKS_PER_SAMPLE == 0 {
                tenants.iter().for_each(|open| self.sample_tenant(open));
                self.publish_load();
                self.release_idle_tenants(tenants);
            }
        }
    }

    fn sample_tenant(&self, open: &Arc<OpenTenant>) {
        let now = self.0.runtime.now();
        let totals = get_totals(&open.tenant);
        let mut activity = open.activity.lock();
        activity.add_sample(totals, now);
        // A request that is still running holds a third reference, beside the table and the caller.
        if open.is_used.swap(false, Relaxed) || Arc::strong_count(open) > 2 {
            activity.last_use_time = now;
        }
    }

    /// Reports this node's load, with the tenants that are on their way here, and returns it.
    pub(crate) fn publish_load(&self) -> u64 {
        let tenants = self.0.table.list_open();
        let load = tenants.iter().map(|open| open.activity.lock().get_scaled_load()).sum::<u64>()
            + self.0.incoming.get_total_load(self.0.runtime.now());
        self.0.cluster.set_load(load);
        load
    }

    fn release_idle_tenants(&self, mut tenants: Vec<Arc<OpenTenant>>) {
        let (now, options) = (self.0.runtime.now(), &self.0.options);
        let excess_count = tenants.len().saturating_sub(options.max_open_tenant_count);
        tenants.sort_by_cached_key(|open| open.activity.lock().last_use_time);
        let idle_tenants = tenants.into_iter().enumerate().filter(|(index, open)| {
            let timeout = if *index < excess_count { MIN_IDLE_TIME } else { options.idle_timeout };
            now.saturating_sub(open.activity.lock().last_use_time) >= timeout && {
                let statistics = open.tenant.get_statistics();
                !statistics.is_busy && statistics.failure.is_none()
            }
        });
        for (_, open) in idle_tenants.take(MAX_RELEASES_PER_SAMPLE.max(excess_count / 4)) {
            let Some(transition) = self.0.table.begin_closing(&open) else { continue };
            let node = self.clone();
            self.0.runtime.spawn(async move {
                if node.release_tenant(&open).await {
                    node.0.counters.idle_releases.increment();
                }
                drop(transition);
            });
        }
    }

    /// Releases a tenant that has been taken out of service, and returns whether that succeeded.
    pub(crate) async fn release_tenant(&self, open: &OpenTenant) -> bool {
        let result = open.tenant.release().await;
        if let Err(error) = &result {
            self.abandon_tenant(open, &format!("its release failed: {error}"));
        }
        result.is_ok()
    }

    pub(crate) fn remove_deposed_tenant(&self, open: &Arc<OpenTenant>) {
        if open.tenant.get_log().is_deposed()
            && let Some(_transition) = self.0.table.begin_closing(open)
        {
            self.0.cluster.record_deposition();
            self.abandon_tenant(open, "its log was sealed or claimed");
        }
    }

    /// Stops serving a tenant whose manifest may still name this node. It stays unsettled until
    /// some node has opened it again, so its tail is not pinned for want of requests.
    pub(crate) fn abandon_tenant(&self, open: &OpenTenant, reason: &str) {
        tracing::info!(tenant = %open.name, reason, "stopped serving a tenant");
        open.tenant.stop();
        let error = ApiError::new(ErrorCode::Unavailable, reason);
        self.0.unsettled.insert_tenant(&open.name, error, self.0.runtime.now());
    }

    /// Wakes every waiting request, so that it is routed to this node's successors.
    pub(crate) fn abandon_all_tenants(&self) {
        self.0.shared_stream.get_current().inspect(|stream| stream.abandon());
        for open in self.0.table.list_open() {
            if let Some(_transition) = self.0.table.begin_closing(&open) {
                self.abandon_tenant(&open, "the cluster considers this node failed");
            }
        }
    }
}
