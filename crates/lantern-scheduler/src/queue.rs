//! Start-time fair queueing on two levels: classes by weight, and a class's tenants equally.
//!
//! Each class and each tenant has a virtual time, which a charge advances. The lowest one is served
//! next. One that was idle resumes at the virtual time of the latest item served, so idleness earns
//! no credit, and a user below its share is served ahead of every user with a backlog.

use std::collections::{BTreeMap, BTreeSet};

use crate::{Class, TenantKey};

/// The relative shares of the classes that have a backlog, in the order of [`Class::ALL`].
pub type ClassWeights = [u32; Class::COUNT];

/// Nearly a strict order for the first three classes. Against a backlog of queries, checkpoints
/// keep a sixth of the resource, and warming and merges a twelfth each.
pub const DEFAULT_WEIGHTS: ClassWeights = [4096, 64, 8, 2, 1, 1];

/// Scales a cost before it is divided by a weight, so that a cost of 1 is not rounded to 0.
const COST_SCALE: u128 = 1 << 32;

/// Idle tenants are not pruned from a class with fewer entries than this.
const MIN_PRUNED_FLOW_COUNT: usize = 64;

/// Whether the first item of a tenant can be served now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Eligibility {
    Ready,
    /// Consider the next tenant of the class.
    SkipTenant,
    /// Consider the next class.
    SkipClass,
}

/// Identifies a queued item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QueueKey {
    pub class: Class,
    pub tenant: TenantKey,
    /// The rank and the sequence number.
    order: (u64, u64),
}

/// Orders the work that waits for one resource. The owner of the resource holds the capacity, which
/// it may change at any time: it calls [`Self::pop_eligible`] while some is free, and
/// [`Self::charge`] with what the work used, in any unit.
pub struct FairQueue<T> {
    classes: [ClassQueue<T>; Class::COUNT],
    /// The virtual time of the class that was served last.
    clock: u128,
    next_sequence_number: u64,
}

struct ClassQueue<T> {
    weight: u32,
    virtual_time: u128,
    /// The virtual time of the tenant that was served last.
    clock: u128,
    flows: BTreeMap<TenantKey, Flow<T>>,
    /// The flows with items, in the order of service.
    backlog: BTreeSet<BacklogEntry>,
    item_count: usize,
    pruning_flow_count: usize,
}

/// A flow's virtual time, the sequence number of its first item, and its tenant.
type BacklogEntry = (u128, u64, TenantKey);

/// The items of one tenant in one class.
struct Flow<T> {
    virtual_time: u128,
    items: BTreeMap<(u64, u64), T>,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self::new(DEFAULT_WEIGHTS)
    }
}

impl<T> FairQueue<T> {
    /// Every weight must be positive, which is what keeps any class from starving.
    pub fn new(weights: ClassWeights) -> Self {
        assert!(!weights.contains(&0), "weights must be positive: {weights:?}");
        Self { classes: weights.map(ClassQueue::new), clock: 0, next_sequence_number: 0 }
    }

    /// Adds `item` after the other items of its class and tenant.
    pub fn push(&mut self, class: Class, tenant: TenantKey, item: T) -> QueueKey {
        self.push_ranked(class, tenant, u64::MAX, item)
    }

    /// Adds `item` before those items of its class and tenant that have a higher `rank`.
    pub fn push_ranked(&mut self, class: Class, tenant: TenantKey, rank: u64, item: T) -> QueueKey {
        let order = (rank, self.next_sequence_number);
        self.next_sequence_number += 1;
        let queue = &mut self.classes[class as usize];
        queue.virtual_time = queue.virtual_time.max(self.clock);
        queue.update_flow(tenant, |flow| flow.items.insert(order, item));
        QueueKey { class, tenant, order }
    }

    /// Removes the next item.
    pub fn pop(&mut self) -> Option<(QueueKey, T)> {
        self.pop_eligible(|_, _| Eligibility::Ready)
    }

    /// Removes the first item, in the order of service, that `get_eligibility` accepts. Only the
    /// first item of each class and tenant is considered. Nothing is charged.
    pub fn pop_eligible(
        &mut self,
        mut get_eligibility: impl FnMut(QueueKey, &T) -> Eligibility,
    ) -> Option<(QueueKey, T)> {
        let mut classes = Class::ALL;
        // A class that was skipped is behind the clock, and keeps its turn.
        classes.sort_by_key(|class| self.classes[*class as usize].virtual_time);
        let key = classes.into_iter().find_map(|class| {
            self.classes[class as usize].find_eligible(class, &mut get_eligibility)
        })?;
        let queue = &mut self.classes[key.class as usize];
        self.clock = self.clock.max(queue.virtual_time);
        queue.clock = queue.clock.max(queue.flows[&key.tenant].virtual_time);
        Some((key, self.remove(key)?))
    }

    /// Removes an item, unless it has been popped.
    pub fn remove(&mut self, key: QueueKey) -> Option<T> {
        let queue = &mut self.classes[key.class as usize];
        queue.update_flow(key.tenant, |flow| flow.items.remove(&key.order))
    }

    /// Returns an item, unless it has been popped.
    pub fn get_mut(&mut self, key: QueueKey) -> Option<&mut T> {
        self.classes[key.class as usize].flows.get_mut(&key.tenant)?.items.get_mut(&key.order)
    }

    /// Records that `tenant` has used `cost` of the resource, whether or not it had to wait.
    pub fn charge(&mut self, class: Class, tenant: TenantKey, cost: u64) {
        let is_uncontended = self.is_empty();
        let queue = &mut self.classes[class as usize];
        // The clocks may have advanced while this work ran beside other work, so the cost is added
        // to the virtual time at which it started.
        let class_start_time = queue.virtual_time;
        let weighted_cost = u128::from(cost) * COST_SCALE / u128::from(queue.weight);
        queue.virtual_time = self.clock.max(class_start_time + weighted_cost);
        let flow_start_time =
            queue.flows.get(&tenant).map_or(queue.clock, |flow| flow.virtual_time);
        queue.update_flow(tenant, |flow| {
            flow.virtual_time = flow.virtual_time.max(flow_start_time + u128::from(cost));
        });
        // Use of a resource that nobody waits for must not accumulate as a debt.
        if queue.item_count == 0 {
            queue.clock = queue.clock.max(flow_start_time);
        }
        if is_uncontended {
            self.clock = self.clock.max(class_start_time);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.classes.iter().all(|queue| queue.item_count == 0)
    }

    /// Returns the number of queued items of `class`.
    pub fn count_items(&self, class: Class) -> usize {
        self.classes[class as usize].item_count
    }

    /// Returns the number of tenants with queued items of `class`.
    pub fn count_tenants(&self, class: Class) -> usize {
        self.classes[class as usize].backlog.len()
    }
}

impl<T> ClassQueue<T> {
    fn new(weight: u32) -> Self {
        Self {
            weight,
            virtual_time: 0,
            clock: 0,
            flows: BTreeMap::new(),
            backlog: BTreeSet::new(),
            item_count: 0,
            pruning_flow_count: MIN_PRUNED_FLOW_COUNT,
        }
    }

    fn find_eligible(
        &self,
        class: Class,
        get_eligibility: &mut impl FnMut(QueueKey, &T) -> Eligibility,
    ) -> Option<QueueKey> {
        for &(_, _, tenant) in &self.backlog {
            let (&order, item) = self.flows[&tenant].items.first_key_value()?;
            let key = QueueKey { class, tenant, order };
            match get_eligibility(key, item) {
                Eligibility::Ready => return Some(key),
                Eligibility::SkipTenant => {}
                Eligibility::SkipClass => break,
            }
        }
        None
    }

    /// Applies `update` to the flow of `tenant`, and keeps `backlog` and `item_count` consistent.
    fn update_flow<R>(&mut self, tenant: TenantKey, update: impl FnOnce(&mut Flow<T>) -> R) -> R {
        if self.flows.len() >= self.pruning_flow_count {
            self.flows.retain(|_, flow| !flow.items.is_empty() || flow.virtual_time > self.clock);
            self.pruning_flow_count = MIN_PRUNED_FLOW_COUNT.max(2 * self.flows.len());
        }
        let flow =
            self.flows.entry(tenant).or_insert(Flow { virtual_time: 0, items: BTreeMap::new() });
        if let Some(entry) = flow.get_backlog_entry(tenant) {
            self.backlog.remove(&entry);
        }
        self.item_count -= flow.items.len();
        flow.virtual_time = flow.virtual_time.max(self.clock);
        let result = update(flow);
        self.item_count += flow.items.len();
        self.backlog.extend(flow.get_backlog_entry(tenant));
        result
    }
}

impl<T> Flow<T> {
    fn get_backlog_entry(&self, tenant: TenantKey) -> Option<BacklogEntry> {
        let (&(_, sequence_number), _) = self.items.first_key_value()?;
        Some((self.virtual_time, sequence_number, tenant))
    }
}

#[cfg(test)]
mod tests;
