//! The periodic work on open tenants: load sampling, idle release and removal of deposed ones.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_api::{ApiError, ErrorCode};
use lantern_cluster::CacheUsage;

use crate::{Node, activity::count_cached_bytes, table::OpenTenant};

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICKS_PER_SAMPLE: u64 = 10;

/// The read lease of the shared stream is renewed for 10 s after a query that can use it, so that
/// sparse queries on a quiet node need no barrier. That costs at most 25 PUTs.
const LEASE_RENEWAL_TICK_COUNT: u64 = 100;

/// A release can cost two PUTs, so this bounds their rate to 200 a second on a node.
const MAX_RELEASES_PER_SAMPLE: usize = 100;

/// Commits wait for a release, so a backlog of queries competes with it for no longer than this.
const QUERY_CANCELLATION_DELAY: Duration = Duration::from_millis(300);

/// A tenant is released to make room only if it has been idle for this long.
const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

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
                self.publish_cache_usage();
                self.release_idle_tenants(tenants);
            }
        }
    }

    /// Tells the bucket and the other nodes when this one lacks CPU time.
    pub(crate) async fn run_cpu_sampling(self) {
        let report_sample = |duration, is_starved| {
            self.0.cache.get_bucket().record_cpu_sample(duration, is_starved);
            self.0.cluster.record_cpu_sample(duration, is_starved);
            if self.0.admission.is_overloaded() {
                self.0.cluster.record_overload();
            }
        };
        self.0.admission.run_sampling(report_sample).await;
    }

    pub(crate) fn sample_tenant(&self, open: &Arc<OpenTenant>) {
        let (now, statistics) = (self.0.runtime.now(), open.tenant.get_statistics());
        let cached_bytes = count_cached_bytes(&open.tenant, &self.0.cache);
        let mut activity = open.activity.lock();
        activity.add_sample(&statistics, now);
        activity.set_sizes(&statistics, cached_bytes);
        // A request that is still running holds a third reference, beside the table and the caller.
        if open.is_used.swap(false, Relaxed) || Arc::strong_count(open) > 2 {
            activity.last_use_time = now;
        }
    }

    /// Reports this node's load, with the tenants that are on their way here, and returns it.
    pub(crate) fn publish_load(&self) -> u64 {
        let tenants = self.0.table.list_open();
        let load = tenants.iter().map(|open| open.activity.lock().get_scaled_load()).sum::<u64>()
            + self.0.incoming.sum_profiles(self.0.runtime.now(), |profile| profile.load);
        self.0.cluster.set_load(load);
        load
    }

    /// Like [`Self::publish_load`], for the cache.
    pub(crate) fn publish_cache_usage(&self) -> CacheUsage {
        let (now, incoming) = (self.0.runtime.now(), &self.0.incoming);
        let mut usage = CacheUsage {
            capacity: self.get_cache_capacity(),
            run_bytes: incoming.sum_profiles(now, |profile| profile.run_bytes),
            cold_bytes: incoming
                .sum_profiles(now, |profile| profile.run_bytes * u64::from(profile.has_queries)),
        };
        for open in self.0.table.list_open() {
            let activity = open.activity.lock();
            usage.run_bytes += activity.run_bytes;
            usage.cold_bytes += activity.get_cold_bytes(now);
        }
        self.0.cluster.set_cache_usage(usage);
        usage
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
        let mut release = std::pin::pin!(open.tenant.release());
        let result = match tokio::time::timeout(QUERY_CANCELLATION_DELAY, &mut release).await {
            Ok(result) => result,
            Err(_elapsed) => {
                open.query_cancellation.cancel();
                release.await
            }
        };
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
