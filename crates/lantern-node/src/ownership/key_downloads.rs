//! Bounds the key tables that each successor would download before it can evaluate every commit.
//!
//! A successor evaluates commits on a provisional snapshot, which looks up only the ids of bulk
//! patches. So a tail of small patches of scattered rows can read a thousand times its size. Near a
//! storage quota, that holds for all written ids.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc};

use super::{Ownership, table::OpenTenant, takeover_budget::DownloadBudget};

impl Ownership {
    /// Returns the most that one successor would download for the records that have been applied.
    pub(super) fn bound_key_downloads(
        &self,
        tenants: &[Arc<OpenTenant>],
        budget: DownloadBudget,
    ) -> u64 {
        let max_bytes =
            budget.get_max_key_bytes(self.context.tenant_context.get_metrics().memtable_bytes);
        let view = self.context.cluster.get_view();
        let estimates =
            Vec::from_iter(tenants.iter().map(|open| (open.tenant.estimate_key_download(), open)));
        // If one successor could download it all, only the applied bytes need to be assigned.
        let is_within_bound =
            estimates.iter().map(|(estimate, _)| estimate.max_bytes).sum::<u64>() <= max_bytes;
        let mut estimates_by_successor = BTreeMap::<_, Vec<_>>::new();
        for (estimate, open) in estimates {
            if estimate.applied_bytes > 0 || (estimate.max_bytes > 0 && !is_within_bound) {
                let successor = view.choose_successor(self.context.get_local(), &open.name);
                let estimates = estimates_by_successor.entry(successor.map(|peer| peer.id));
                estimates.or_default().push((estimate, open));
            }
        }
        let mut max_applied_bytes = 0;
        for mut estimates in estimates_by_successor.into_values() {
            let mut remaining_bytes: u64 =
                estimates.iter().map(|(estimate, _)| estimate.applied_bytes).sum();
            max_applied_bytes = remaining_bytes.max(max_applied_bytes);
            if estimates.iter().map(|(estimate, _)| estimate.max_bytes).sum::<u64>() <= max_bytes {
                continue;
            }
            estimates.sort_by_key(|(estimate, _)| Reverse(estimate.applied_bytes));
            for (estimate, open) in estimates {
                if remaining_bytes > max_bytes {
                    open.tenant.request_checkpoint();
                    remaining_bytes -= estimate.applied_bytes;
                } else if estimate.max_bytes > estimate.applied_bytes {
                    // New and adjacent ids read far less than the maximum, and need no checkpoint.
                    open.tenant.request_apply();
                }
            }
        }
        max_applied_bytes
    }
}
