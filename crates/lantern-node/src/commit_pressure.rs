//! Decides what a node gives up so that it need not refuse commits at the gate `checkpoints`.
//!
//! | A tenant's records without a checkpoint | Is short | What yields |
//! |---|---|---|
//! | Over half of its limit: it *lags* | CPU time | Other classes, on three quarters of the cores |
//! | | Reads of the bucket | All reads of queries, warming and merges, and most of other tenants' applies |
//! | Over nine tenths: its commits are *at risk* | CPU time | Queries beyond a quarter of the CPU time. Warming and merges pause |
//! | | The link | The uploads of merges |
//!
//! Nothing yields a resource that is not short, so a slow store stops no query. Work that a commit or a
//! checkpoint waits for inherits that class, and so goes on. The commits of a *dominant* tenant are never
//! at risk: they exceed its share, and must not stop the queries of its neighbours.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use lantern_bucket::{Bucket, RequestKind};
use lantern_cluster::MovingAverage;
use lantern_scheduler::{CheckpointPriority, Class, CpuScheduler, TenantKey};
use parking_lot::Mutex;

/// A lag or a risk counts for this long after a commit has found it, which spans the pause of a client
/// that was refused.
const LAG_HOLD_TIME: Duration = Duration::from_secs(2);

/// CPU time is short if writes have waited for it in most of about this many samples.
const SHORTAGE_SAMPLE_COUNT: u32 = 10;

const BACKGROUND_CLASSES: &[Class] = &[Class::Warming, Class::Merge];
const OPTIONAL_CLASSES: &[Class] = &[Class::Query, Class::Warming, Class::Merge];

/// A tenant whose checkpoints lag. The derived order is by size.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lag {
    memtable_bytes: u64,
    tenant: TenantKey,
}

/// What the commits since the latest sample have found.
#[derive(Default)]
pub(crate) struct PressureReports {
    largest_lag: Mutex<Option<Lag>>,
    has_risk: AtomicBool,
    dominant_tenant: Mutex<Option<TenantKey>>,
}

impl PressureReports {
    pub fn record_lag(&self, tenant: TenantKey, memtable_bytes: u64) {
        let mut lag = self.largest_lag.lock();
        *lag = lag.max(Some(Lag { memtable_bytes, tenant }));
    }

    pub fn record_risk(&self, tenant: TenantKey) {
        if *self.dominant_tenant.lock() != Some(tenant) {
            self.has_risk.store(true, Relaxed);
        }
    }

    /// Names the tenant whose writes take over half of the node's cores, and more than all others' writes.
    pub fn set_dominant_tenant(&self, tenant: Option<TenantKey>) {
        *self.dominant_tenant.lock() = tenant;
    }
}

#[derive(Default)]
pub(crate) struct CommitPressure {
    lag_end_time: Duration,
    /// Of the latest sample with a lag.
    lagging_tenant: Option<TenantKey>,
    risk_end_time: Duration,
    /// The fraction of the recent samples in which CPU time was short.
    cpu_shortage: MovingAverage,
}

impl CommitPressure {
    /// `is_short_of_cpu` says whether commits or checkpoints wait for a core or an I/O thread at `now`.
    pub fn add_sample(&mut self, reports: &PressureReports, is_short_of_cpu: bool, now: Duration) {
        if let Some(lag) = reports.largest_lag.lock().take() {
            self.lagging_tenant = Some(lag.tenant);
            self.lag_end_time = now + LAG_HOLD_TIME;
        }
        if reports.has_risk.swap(false, Relaxed) {
            self.risk_end_time = now + LAG_HOLD_TIME;
        }
        self.cpu_shortage.add_sample(is_short_of_cpu.into(), SHORTAGE_SAMPLE_COUNT);
    }

    pub fn has_lag(&self, now: Duration) -> bool {
        now < self.lag_end_time
    }

    pub fn has_risk(&self, now: Duration) -> bool {
        now < self.risk_end_time
    }

    pub fn needs_all_cores(&self, now: Duration) -> bool {
        self.has_risk(now) && self.cpu_shortage.value > 0.5
    }

    /// Applies the table of this module.
    pub fn configure_schedulers(&self, cpu: &CpuScheduler, bucket: &Bucket, now: Duration) {
        let needs_all_cores = self.needs_all_cores(now);
        cpu.set_checkpoint_priority(match (needs_all_cores, self.has_lag(now)) {
            (true, _) => CheckpointPriority::Exclusive,
            (false, true) => CheckpointPriority::Urgent,
            (false, false) => CheckpointPriority::Fair,
        });
        bucket.set_lagging_tenant(self.lagging_tenant.filter(|_| self.has_lag(now)));
        // A transfer takes time on the I/O threads, which precede the checkpoints.
        let lacks_reads = self.has_lag(now) && bucket.are_urgent_reads_throttled();
        let cpu_classes = if needs_all_cores { BACKGROUND_CLASSES } else { &[] };
        bucket.pause_requests(
            RequestKind::Get,
            if lacks_reads { OPTIONAL_CLASSES } else { cpu_classes },
        );
        let lacks_uploads = self.has_risk(now) && bucket.is_upload_congested();
        bucket.pause_requests(
            RequestKind::Put,
            if lacks_uploads { BACKGROUND_CLASSES } else { cpu_classes },
        );
    }
}
