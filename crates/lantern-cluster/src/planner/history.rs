//! What the planner remembers from one round to the next, besides the plan.
//!
//! A node reports averages over seconds, in which the speed of a virtual machine varies by 20% and a
//! merge can take a core. The planner averages those reports again over minutes. It averages each
//! tenant's CPU time and each node's capacity, and not the utilizations, so that a move takes effect in
//! the averages at once. A planner that has just started uses the mean of its first rounds.

use std::collections::{BTreeMap, BTreeSet};

use lantern_api::TenantName;

use super::moves::Imbalance;
use crate::HostId;

/// The averages cover about this many rounds of 2 s.
const AVERAGED_ROUND_COUNT: u32 = 4 * 60 / 2;

/// Stolen CPU time and merges can make a node this many times as busy as an equally loaded one.
pub(super) const MAX_NOISE_RATIO: f64 = 1.6;

/// The mean of the first samples, and then their exponential moving average.
#[derive(Clone, Copy, Default)]
pub struct MovingAverage {
    pub value: f64,
    sample_count: u32,
}

impl MovingAverage {
    /// The average covers about `max_sample_count` samples.
    pub fn add_sample(&mut self, sample: f64, max_sample_count: u32) {
        self.sample_count = (self.sample_count + 1).min(max_sample_count);
        self.value += (sample - self.value) / f64::from(self.sample_count);
    }
}

/// Counts the consecutive rounds in which a condition has held.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundCounter {
    first_round: u32,
    next_round: u32,
}

impl RoundCounter {
    /// Records that the condition holds in `round`, and returns the count.
    pub fn count_round(&mut self, round: u32) -> u32 {
        if round != self.next_round {
            self.first_round = round;
        }
        self.next_round = round + 1;
        self.next_round - self.first_round
    }
}

#[derive(Default)]
pub(super) struct TenantHistory {
    /// The CPU time of its writes and of its queries, as fractions of the mean node.
    cpu: Option<[MovingAverage; 2]>,
    /// Counts while it has roles that it does not need.
    pub surplus: RoundCounter,
    /// Counts while it needs more readers.
    pub shortage: RoundCounter,
    /// Counts while a host of its former roles is missing.
    pub host_loss: RoundCounter,
    /// The latest round in which the tenant was reported or in the plan.
    round: u32,
}

impl TenantHistory {
    /// Adds `samples` to the averages of its CPU time if they `are_reliable`, and returns the averages.
    pub fn average_cpu(&mut self, samples: [f64; 2], are_reliable: bool) -> [f64; 2] {
        if are_reliable {
            let averages = self.cpu.get_or_insert_default().iter_mut().zip(samples);
            averages.for_each(|(average, cpu)| average.add_sample(cpu, AVERAGED_ROUND_COUNT));
        }
        self.cpu.map_or(samples, |averages| averages.map(|average| average.value))
    }
}

#[derive(Default)]
pub(super) struct NodeHistory {
    /// The cores that are available to its tenants, and their speed as a fraction of the mean node's.
    core_count: MovingAverage,
    core_speed: MovingAverage,
    /// Counts while it has no idle time.
    pub saturation: RoundCounter,
    /// Counts while it is starved.
    starvation: RoundCounter,
    /// Whether it was nearly empty, and is still getting its share of the tenants.
    pub is_filling: bool,
}

impl NodeHistory {
    /// Returns whether the node `is_starved`, and has been so for less time than the averages cover.
    /// A longer starvation is its normal state.
    pub fn record_starvation(&mut self, is_starved: bool, round: u32) -> bool {
        is_starved && self.starvation.count_round(round) <= AVERAGED_ROUND_COUNT
    }

    /// Adds the samples to their averages, and returns the product of those. A change of the speed that
    /// noise cannot explain starts a new average. Other processes take cores only for a while.
    pub fn average_capacity(&mut self, core_count: f64, core_speed: f64) -> f64 {
        let speed_ratio = self.core_speed.value / core_speed;
        if !(1.0 / MAX_NOISE_RATIO..=MAX_NOISE_RATIO).contains(&speed_ratio) {
            self.core_speed = MovingAverage::default();
        }
        self.core_count.add_sample(core_count, AVERAGED_ROUND_COUNT);
        self.core_speed.add_sample(core_speed, AVERAGED_ROUND_COUNT);
        self.core_count.value * self.core_speed.value
    }

    /// Returns the last result of [`Self::average_capacity`].
    pub fn find_capacity(&self) -> Option<f64> {
        (self.core_count.sample_count > 0).then_some(self.core_count.value * self.core_speed.value)
    }
}

#[derive(Default)]
pub(super) struct History {
    /// The number of the present round, starting from 1.
    pub round: u32,
    tenants: BTreeMap<TenantName, TenantHistory>,
    nodes: BTreeMap<HostId, NodeHistory>,
    /// The nodes that have started to shed tenants for an imbalance, and may not have finished.
    pub sources: BTreeSet<(HostId, Imbalance)>,
}

impl History {
    /// Forgets the tenants that the previous round did not use, and the hosts that are not members.
    pub fn start_round(&mut self, is_member: impl Fn(HostId) -> bool) {
        self.tenants.retain(|_, tenant| tenant.round == self.round);
        self.nodes.retain(|host, _| is_member(*host));
        self.round += 1;
    }

    pub fn get_tenant(&mut self, name: &TenantName) -> &mut TenantHistory {
        let tenant = self.tenants.entry(name.clone()).or_default();
        tenant.round = self.round;
        tenant
    }

    pub fn get_node(&mut self, host: HostId) -> &mut NodeHistory {
        self.nodes.entry(host).or_default()
    }
}
