//! Releases idle tenants, which bounds how many are open.
//!
//! The more tenants are open, the more a release may interrupt. Each level applies to the least
//! recently used tenants first, and only to as many as exceed its limit.
//!
//! | Open tenants | A tenant is released once it has been idle for | Unless it has |
//! |---|---|---|
//! | Any number | `idle_timeout` | Cursors, pins or background work |
//! | Over the limit | [`MIN_IDLE_TIME`] | Cursors or a merge |
//! | Over twice what the memory limit allows | [`MIN_IDLE_TIME`] | A merge |
//!
//! The limit is the lowest of `max_open_tenant_count` and the counts that the tenants' own memory and
//! their schemas allow. A reminder covers the pins and the orphan collection of a released tenant.

use std::{sync::Arc, time::Duration};

use lantern_scheduler::MemoryUse;

use super::{Ownership, maintenance::SAMPLE_INTERVAL, table::OpenTenant};

/// A tenant is released early only if it has been idle for this long.
pub(super) const MIN_IDLE_TIME: Duration = Duration::from_secs(2);

/// A release can cost two PUTs, so this bounds their rate while the node is within its limit.
const MAX_TIMED_RELEASES_PER_SAMPLE: usize = 100;

/// A node that is over its limit by thousands, as after a takeover, needs some seconds to return to it.
const MAX_EARLY_RELEASES_PER_SAMPLE: usize = 1000;

/// A tenant with this many queries in about the last five minutes is released after all others. Its
/// release would also expose its cached runs to eviction, so single visits must not displace it.
const MIN_STEADY_QUERY_COUNT: f64 = 4.0;

impl Ownership {
    /// Starts the releases that are due. `active_tenants` has every tenant whose timeout has passed.
    pub(super) fn release_idle_tenants(self: &Arc<Self>, active_tenants: Vec<Arc<OpenTenant>>) {
        let mut tenants = self.select_excess_tenants();
        if tenants.len() < MAX_TIMED_RELEASES_PER_SAMPLE {
            let (now, timeout) = (self.context.runtime.now(), self.context.options.idle_timeout);
            let expired_tenants = active_tenants.into_iter().filter(|open| {
                open.get_idle_time(now) >= timeout && {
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
                if !open.use_tracker.has_recent_request()
                    && let Some(_transition) = ownership.table.begin_closing(&open)
                    && ownership.run_release(&open, open.tenant.release_idle()).await
                {
                    ownership.context.counters.idle_releases.increment();
                }
            });
        }
    }

    /// Returns the tenants whose release brings the node back to its limit.
    fn select_excess_tenants(&self) -> Vec<Arc<OpenTenant>> {
        let (memory, entry_count) = (self.context.memory, self.table.count_entries());
        let schema_bytes = self.context.tenant_context.get_ledger().get_bytes(MemoryUse::Schema);
        let mean_schema_bytes = (schema_bytes / entry_count.max(1) as u64).max(1);
        let memory_count = ((memory.get_schema_limit() / mean_schema_bytes) as usize)
            .min(memory.get_max_tenant_count());
        let max_count = memory_count.min(self.context.options.max_open_tenant_count);
        if entry_count <= max_count {
            return Vec::new();
        }
        let (now, mut tenants) = (self.context.runtime.now(), self.table.list_open());
        let excess_count = tenants.len().saturating_sub(max_count);
        let forced_count = tenants.len().saturating_sub(2 * memory_count);
        tenants.retain(|open| open.get_idle_time(now) >= MIN_IDLE_TIME);
        tenants.sort_by_cached_key(|open| {
            let is_steady = open.activity.lock().recent_query_count >= MIN_STEADY_QUERY_COUNT;
            (is_steady, open.use_tracker.get_state())
        });
        let (mut selected_tenants, mut cursor_tenants) = (Vec::new(), Vec::new());
        for open in tenants {
            if selected_tenants.len() >= excess_count.min(MAX_EARLY_RELEASES_PER_SAMPLE) {
                return selected_tenants;
            }
            let statistics = open.tenant.get_statistics();
            if statistics.is_rewriting || statistics.failure.is_some() {
                continue;
            }
            match statistics.has_cursors || statistics.has_search_pages {
                true => cursor_tenants.push(open),
                false => selected_tenants.push(open),
            }
        }
        let remaining_count =
            forced_count.min(MAX_EARLY_RELEASES_PER_SAMPLE).saturating_sub(selected_tenants.len());
        selected_tenants.extend(cursor_tenants.into_iter().take(remaining_count));
        selected_tenants
    }
}
