//! The CPU time that each tenant has used.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;

use crate::{Class, TenantKey};

/// A longer poll has probably included a pause of the process.
pub(crate) const MAX_POLL_CHARGE: Duration = Duration::from_secs(1);

/// For each tenant, an array that is indexed by [`Class`].
pub type CpuTimes = BTreeMap<TenantKey, [Duration; Class::COUNT]>;

#[derive(Default)]
pub(crate) struct CpuMeter(Mutex<CpuTimes>);

impl CpuMeter {
    pub fn record_poll(&self, tenant: TenantKey, class: Class, poll_time: Duration) {
        self.0.lock().entry(tenant).or_default()[class as usize] += poll_time.min(MAX_POLL_CHARGE);
    }

    pub fn take_times(&self) -> CpuTimes {
        std::mem::take(&mut self.0.lock())
    }
}
