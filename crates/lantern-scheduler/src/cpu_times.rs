//! The CPU time that each tenant needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use parking_lot::Mutex;

use crate::{Class, TenantKey};

/// A longer poll has probably included a pause of the process.
pub(crate) const MAX_POLL_CHARGE: Duration = Duration::from_secs(1);

/// A tenant that is refused needs more than it has used. Retries hide how much more, so the planner
/// doubles its share until the refusals end.
const REFUSED_DEMAND_FACTOR: u32 = 2;

/// For each tenant, an array that is indexed by [`Class`].
pub type CpuTimes = BTreeMap<TenantKey, [Duration; Class::COUNT]>;

#[derive(Default)]
pub(crate) struct CpuMeter {
    times: Mutex<CpuTimes>,
    refusals: Mutex<BTreeSet<(TenantKey, Class)>>,
}

impl CpuMeter {
    pub fn record_poll(&self, tenant: TenantKey, class: Class, poll_time: Duration) {
        self.times.lock().entry(tenant).or_default()[class as usize] +=
            poll_time.min(MAX_POLL_CHARGE);
    }

    pub fn record_refusal(&self, tenant: TenantKey, class: Class) {
        self.refusals.lock().insert((tenant, class));
    }

    pub fn take_demand(&self) -> CpuTimes {
        let mut times = std::mem::take(&mut *self.times.lock());
        for (tenant, class) in std::mem::take(&mut *self.refusals.lock()) {
            times.entry(tenant).or_default()[class as usize] *= REFUSED_DEMAND_FACTOR;
        }
        times
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_raise_the_demand_of_their_class_for_one_sample() {
        let (meter, tenant) = (CpuMeter::default(), TenantKey::from_name("lab"));
        let take_demand_ms = || {
            let classes = [Class::Commit, Class::Query];
            for class in classes {
                meter.record_poll(tenant, class, Duration::from_millis(10));
            }
            let demand = meter.take_demand()[&tenant];
            classes.map(|class| demand[class as usize].as_millis())
        };
        (0..100).for_each(|_| meter.record_refusal(tenant, Class::Query));
        assert_eq!([take_demand_ms(), take_demand_ms()], [[10, 20], [10, 10]]);
    }
}
