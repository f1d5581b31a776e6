//! The CPU time that each class and each tenant has used.

use std::{collections::BTreeMap, time::Duration};

use crate::{Class, TenantKey};

/// For each tenant, an array that is indexed by [`Class`].
pub type CpuTimes = BTreeMap<TenantKey, [Duration; Class::COUNT]>;

#[derive(Default)]
pub(crate) struct CpuMeter {
    /// Since the start of the process.
    pub class_times: [Duration; Class::COUNT],
    /// Since the last [`CpuScheduler::take_cpu_times`](crate::CpuScheduler::take_cpu_times).
    pub tenant_times: CpuTimes,
}

impl CpuMeter {
    pub fn record_poll(&mut self, tenant: TenantKey, class: Class, cpu_time: Duration) {
        self.class_times[class as usize] += cpu_time;
        self.tenant_times.entry(tenant).or_default()[class as usize] += cpu_time;
    }
}
