//! The periodic work on open tenants: memory bounds, load sampling and removal of deposed ones.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_api::UnavailableTenant;
use lantern_log::Stream;
use lantern_tenant::TenantError;

use super::{
    Ownership, QUERY_RETENTION, active_tenants::ActiveTenants, idle_release::MIN_IDLE_TIME,
    table::OpenTenant, takeover_budget::DownloadBudget,
};
use crate::query_counts::PendingReport;

const TICK_INTERVAL: Duration = Duration::from_millis(100);
const TICKS_PER_SAMPLE: u64 = 10;
pub(super) const SAMPLE_INTERVAL: Duration = TICK_INTERVAL.saturating_mul(TICKS_PER_SAMPLE as u32);

/// The read lease of the shared stream is renewed for 10 s after a query that can use it, so that
/// sparse queries on a quiet node need no barrier. That costs at most 25 PUTs.
const LEASE_RENEWAL_TICK_COUNT: u64 = 100;

/// Commits wait for a release, so a backlog of queries competes with it for no longer than this.
const QUERY_CANCELLATION_DELAY: Duration = Duration::from_millis(300);

impl Ownership {
    pub(super) async fn run_maintenance(self: Arc<Self>) {
        let mut last_renewal_tick = 0;
        let mut active_tenants = ActiveTenants::default();
        for tick in 1u64.. {
            tokio::time::sleep(TICK_INTERVAL).await;
            if self.context.has_failed() {
                self.abandon_all_tenants();
            }
            let tenants = active_tenants.update_tenants(self.table.take_opened_tenants());
            tenants.iter().for_each(|open| self.remove_deposed_tenant(open));
            self.report_oldest_record();
            let budget = DownloadBudget::new(&self.context);
            let key_bytes = self.bound_key_downloads(&self.table.list_open(), budget);
            let stream = self.shared_stream.get_current().filter(|_| budget.is_link_slow);
            let covered_bytes = stream.map_or(0, |stream| stream.count_covered_unpacked_bytes());
            self.bound_tails(&tenants, budget.get_tail_limits(key_bytes + covered_bytes));
            self.update_memtable_budget();
            if self.has_leased_read.swap(false, Relaxed) {
                last_renewal_tick = tick + LEASE_RENEWAL_TICK_COUNT;
            }
            if tick <= last_renewal_tick {
                let is_shared =
                    |open: &OpenTenant| !open.tenant.get_log().get_stream().get_id().is_dedicated();
                // Checking the lease is what renews it.
                self.table
                    .find_first_open(is_shared)
                    .map(|open| open.tenant.get_log().holds_read_lease());
            }
            if tick % TICKS_PER_SAMPLE == 0 {
                self.sample_tenants(&tenants, &mut active_tenants);
                self.release_idle_tenants(tenants);
            }
        }
    }

    /// Tells failure detection which record has waited longest for its confirmation.
    fn report_oldest_record(&self) {
        let streams = self.list_streams();
        let record = streams.iter().filter_map(Stream::find_oldest_unconfirmed_record).min();
        let record = record.map(|record| (record.append_time, record.length));
        self.context.cluster.report_oldest_record(record);
    }

    /// Sets each tenant's guarantee, and checkpoints the largest memtables if a commit did not fit.
    fn update_memtable_budget(&self) {
        let budget = self.context.tenant_context.get_ledger().get_memtable_budget();
        budget.set_guaranteed_bytes(
            self.context.memory.get_guaranteed_memtable_bytes(self.count_admitted_tenants()),
        );
        let mut shortage_bytes = budget.take_shortage_bytes();
        if shortage_bytes == 0 {
            return;
        }
        let mut tenants = self.table.list_open();
        tenants.sort_by_cached_key(|open| open.tenant.get_memtable_bytes());
        let mut damaged_tenants = Vec::new();
        while shortage_bytes > 0
            && let Some(open) = tenants.pop()
        {
            let statistics = open.tenant.get_statistics();
            match statistics.failure {
                Some(_) if statistics.memtable_bytes == 0 => {}
                Some(failure) => damaged_tenants.push((open, failure, statistics.memtable_bytes)),
                None => {
                    open.tenant.request_checkpoint();
                    shortage_bytes = shortage_bytes.saturating_sub(statistics.memtable_bytes);
                }
            }
        }
        // Only closing frees the memtable of a damaged tenant. One stays open, so it can be repaired.
        damaged_tenants.pop();
        for (open, failure, memtable_bytes) in damaged_tenants {
            if shortage_bytes > 0
                && let Some(_transition) = self.table.begin_closing(&open)
            {
                self.unavailable.insert_tenant(&open.name, failure, self.context.runtime.now());
                self.abandon_tenant(&open, "it cannot checkpoint, and a commit needs its memory");
                shortage_bytes = shortage_bytes.saturating_sub(memtable_bytes);
            }
        }
    }

    /// Samples the load of the active `tenants`, and parks those that only wait for their release.
    fn sample_tenants(&self, tenants: &[Arc<OpenTenant>], active_tenants: &mut ActiveTenants) {
        let now = self.context.runtime.now();
        let max_idle_time = self.context.options.idle_timeout.min(QUERY_RETENTION);
        for open in tenants {
            open.tenant.charge_indexes();
            let (statistics, mut activity) = (open.tenant.get_statistics(), open.activity.lock());
            if open.get_idle_time(now) >= MIN_IDLE_TIME {
                activity.skip_samples(now.saturating_sub(SAMPLE_INTERVAL));
            }
            activity.add_sample(&statistics, now);
            open.use_tracker.update_state(now);
            // Only the ticks bound the tail of a dedicated stream.
            let has_dedicated_tail = statistics.memtable_bytes > 0
                && open.tenant.get_log().get_stream().get_id().is_dedicated();
            let idle_time = open.get_idle_time(now);
            if (MIN_IDLE_TIME..max_idle_time).contains(&idle_time) && !has_dedicated_tail {
                let timeout = (max_idle_time - idle_time).saturating_sub(SAMPLE_INTERVAL / 2);
                active_tenants.park_tenant(open.clone(), timeout);
            }
        }
    }

    /// Releases a tenant that has been taken out of service, and returns whether that succeeded.
    pub async fn release_tenant(&self, open: &OpenTenant) -> bool {
        self.run_release(open, open.tenant.release()).await
    }

    pub(super) async fn run_release(
        &self,
        open: &OpenTenant,
        release: impl Future<Output = Result<(), TenantError>>,
    ) -> bool {
        let mut release = std::pin::pin!(release);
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

    pub fn remove_deposed_tenant(&self, open: &Arc<OpenTenant>) {
        if open.tenant.get_log().is_deposed()
            && let Some(_transition) = self.table.begin_closing(open)
        {
            self.context.cluster.record_deposition();
            self.abandon_tenant(open, "its log was sealed or claimed");
        }
    }

    /// Stops serving a tenant whose manifest may still name this node. It is retried until
    /// some node has opened it again, so its tail is not pinned for want of requests.
    pub fn abandon_tenant(&self, open: &OpenTenant, reason: &str) {
        tracing::info!(tenant = %open.name, reason, "stopped serving a tenant");
        open.tenant.stop();
        for report in open.tenant.create_query_count_reports() {
            let pending = PendingReport { tenant: open.name.clone(), report, attempt_count: 0 };
            self.query_count_reports.lock().push(pending);
        }
        self.unavailable.schedule_attempt(&open.name, self.context.runtime.now());
    }

    /// Wakes every waiting request, so that it is routed to this node's successors.
    pub(super) fn abandon_all_tenants(&self) {
        self.shared_stream.get_current().inspect(|stream| stream.abandon());
        for open in self.table.list_open() {
            if let Some(_transition) = self.table.begin_closing(&open) {
                self.abandon_tenant(&open, "the cluster considers this node failed");
            }
        }
    }

    /// Returns the unavailable tenants, and the open ones that corruption has stopped.
    pub fn list_unavailable_tenants(&self) -> Vec<UnavailableTenant> {
        let corrupt_tenants = (self.table.list_open().into_iter())
            .filter_map(|open| Some((open.name.clone(), open.tenant.get_failure()?)));
        let node = self.context.get_local().address.to_string();
        (corrupt_tenants.chain(self.unavailable.list_tenants()))
            .map(|(name, error)| UnavailableTenant {
                name,
                node: node.clone(),
                reason: error.message,
            })
            .collect()
    }
}
