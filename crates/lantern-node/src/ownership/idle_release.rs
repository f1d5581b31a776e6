//! Releases idle tenants, which bounds how many are open.
//!
//! The more tenants are open, the more a release may interrupt. Each level applies to the least
//! recently used tenants first, and only to as many as exceed its limit.
//!
//! | Open tenants | A tenant is released once it has been idle for | Unless it has |
//! |---|---|---|
//! | Any number | `idle_timeout` | Cursors, a waiting change feed, pins or background work |
//! | Near the limit | [`MIN_IDLE_TIME`] | Cursors, a waiting change feed or a merge |
//! | Over twice what the memory limit allows | [`MIN_IDLE_TIME`] | A merge |
//!
//! The limit is the lowest of `max_open_tenant_count` and the counts that the tenants' own memory and
//! their schemas allow. A reminder covers the pins and the orphan collection of a released tenant.
//!
//! Openings wait for a slot of the `opening_gate`, so they cannot outrun the releases. There are as many
//! slots as the limit, unless tenants that cannot be released would leave too few; see [`OpenLimits`].

use std::{sync::Arc, time::Duration};

use lantern_scheduler::MemoryUse;

use super::{Ownership, maintenance::SAMPLE_INTERVAL, table::OpenTenant};
use crate::context::NodeContext;

/// A tenant is released early only if it has been idle for this long.
pub(super) const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

/// A release can cost two PUTs, so this bounds their rate while the node is within its limit.
const MAX_TIMED_RELEASES_PER_SAMPLE: usize = 100;

/// A node that is over its limit by thousands, as after a takeover, needs some seconds to return to it.
const MAX_EARLY_RELEASES_PER_SAMPLE: usize = 1000;

/// Within the memory limit, tenants that cannot be released leave this many slots for the others.
const MIN_WAKE_SLOT_COUNT: usize = 1000;

/// The smallest memory limit and the largest schemas leave this many slots.
const MIN_SLOT_COUNT: usize = 16;

/// A tenant that is in use this long after its opening has had more than a single visit.
const MIN_CONTINUOUS_USE_TIME: Duration = Duration::from_secs(4);

/// The limits on the number of open tenants.
pub(super) struct OpenLimits {
    /// The limit that the tenants' own memory and their schemas allow.
    memory_count: usize,
    max_count: usize,
    /// The tenants, or their schemas, then take a fifth of the memory limit.
    max_slot_count: usize,
}

impl OpenLimits {
    /// Estimates the size of a schema from those of the `tenant_count` open tenants.
    pub fn new(context: &NodeContext, tenant_count: usize) -> Self {
        let schema_bytes = context.tenant_context.get_ledger().get_bytes(MemoryUse::Schema);
        let mean_schema_bytes = (schema_bytes / tenant_count.max(1) as u64).max(1);
        let schema_count = (context.memory.get_schema_limit() / mean_schema_bytes) as usize;
        let base_count = context.memory.get_max_tenant_count();
        let memory_count = schema_count.min(base_count);
        Self {
            memory_count,
            max_count: memory_count.min(context.options.max_open_tenant_count),
            max_slot_count: (4 * schema_count).min(2 * base_count).max(MIN_SLOT_COUNT),
        }
    }

    /// Returns the number of slots while `retained_count` tenants cannot be released. Releasing tenants
    /// that are in continuous use would only multiply the openings, so the slots grow with them.
    pub fn get_slot_count(&self, retained_count: usize) -> usize {
        self.max_count.max(retained_count + MIN_WAKE_SLOT_COUNT).min(self.max_slot_count)
    }

    /// Returns the number of open tenants above which idle ones are released. An eighth of the slots
    /// stays free, so that the wakes between two samples need not wait.
    fn get_target_count(&self) -> usize {
        self.max_count.min(self.get_slot_count(0) / 8 * 7)
    }
}

impl Ownership {
    /// Starts the releases that are due. `active_tenants` has every tenant whose timeout has passed.
    pub(super) fn release_idle_tenants(self: &Arc<Self>, active_tenants: Vec<Arc<OpenTenant>>) {
        let mut tenants = self.select_excess_tenants();
        if tenants.len() < MAX_TIMED_RELEASES_PER_SAMPLE {
            let (now, timeout) = (self.context.runtime.now(), self.context.options.idle_timeout);
            let expired_tenants = active_tenants.into_iter().filter(|open| {
                open.get_idle_time(now) >= timeout && !open.use_tracker.has_suspended_request() && {
                    let statistics = open.tenant.get_statistics();
                    !statistics.is_busy && statistics.failure.is_none()
                }
            });
            tenants.extend(expired_tenants.take(MAX_TIMED_RELEASES_PER_SAMPLE - tenants.len()));
        }
        // The releases are spread over half of the interval, since a burst of them delays commits.
        let spacing = SAMPLE_INTERVAL / 2 / tenants.len().max(MAX_TIMED_RELEASES_PER_SAMPLE) as u32;
        for (index, open) in (0..).zip(tenants) {
            let ownership = self.clone();
            self.context.runtime.spawn(async move {
                tokio::time::sleep(spacing * index).await;
                // A request that arrives during the release waits for its uploads. The release reports an error.
                let _ = open.tenant.shorten_long_tail().await;
                if !open.use_tracker.has_recent_request()
                    && let Some(_transition) = ownership.table.begin_closing(&open)
                    && ownership.run_release(&open, open.tenant.release_idle()).await
                {
                    ownership.context.counters.idle_releases.increment();
                    let visits = open.activity.lock().visits;
                    if !visits.is_empty() {
                        ownership.released_visits.insert_value(&open.name, visits);
                    }
                }
            });
        }
    }

    /// Returns the tenants whose release brings the node back to its limit, with a slot for each
    /// opening that waits, and sets the number of slots.
    fn select_excess_tenants(&self) -> Vec<Arc<OpenTenant>> {
        let (slots, admitted_count) = (&self.opening_gate.slots, self.count_admitted_tenants());
        let (limits, waiter_count) =
            (OpenLimits::new(&self.context, admitted_count), slots.count_waiters());
        if admitted_count + waiter_count <= limits.get_target_count() {
            slots.set_capacity(limits.get_slot_count(0));
            return Vec::new();
        }
        let (now, mut tenants) = (self.context.runtime.now(), self.table.list_open());
        let excess_count = (tenants.len() + waiter_count).saturating_sub(limits.get_target_count());
        let forced_count = (tenants.len().saturating_sub(2 * limits.memory_count))
            .max((tenants.len() + waiter_count).saturating_sub(limits.max_slot_count));
        // The idle time omits the sample that has found no request, which a waiting opening cannot afford.
        let min_idle_time = MIN_IDLE_TIME - SAMPLE_INTERVAL * u32::from(waiter_count > 0);
        let is_in_continuous_use = |open: &&Arc<OpenTenant>| {
            let idle_time = open.get_idle_time(now);
            idle_time < min_idle_time
                && (open.is_recovered
                    || now - idle_time >= open.open_time + MIN_CONTINUOUS_USE_TIME)
        };
        let mut retained_count = tenants.iter().filter(is_in_continuous_use).count();
        tenants.retain(|open| open.get_idle_time(now) >= min_idle_time);
        let is_steady = |open: &OpenTenant| open.activity.lock().visits.is_steady(now);
        tenants.sort_by_cached_key(|open| (is_steady(open), open.use_tracker.get_state()));
        // Steadily queried tenants keep up to half of the slots, even if visits need all of them. Each
        // of their queries would otherwise wait for an opening, and their runs would be evicted.
        let last_tenants = tenants.iter().rev().take(limits.get_target_count() / 2);
        let steady_count = last_tenants.filter(|open| is_steady(open)).count();
        tenants.truncate(tenants.len() - steady_count);
        retained_count += steady_count;
        let (mut selected_tenants, mut feed_tenants, mut cursor_tenants) =
            (Vec::new(), Vec::new(), Vec::new());
        for open in tenants {
            if selected_tenants.len() >= excess_count.min(MAX_EARLY_RELEASES_PER_SAMPLE) {
                break;
            }
            let statistics = open.tenant.get_statistics();
            if statistics.is_rewriting || statistics.failure.is_some() {
                retained_count += 1;
                continue;
            }
            match statistics.has_cursors || statistics.has_search_pages {
                true => cursor_tenants.push(open),
                false if open.use_tracker.has_suspended_request() => feed_tenants.push(open),
                false => selected_tenants.push(open),
            }
        }
        retained_count += feed_tenants.len() + cursor_tenants.len();
        slots.set_capacity(limits.get_slot_count(retained_count));
        let remaining_count =
            forced_count.min(MAX_EARLY_RELEASES_PER_SAMPLE).saturating_sub(selected_tenants.len());
        // A waiting change feed opens its tenant again in its turn, whereas a cursor ends.
        selected_tenants
            .extend(feed_tenants.into_iter().chain(cursor_tenants).take(remaining_count));
        selected_tenants
    }
}
