//! Bounds the key tables that each successor would download before it can evaluate every commit.
//!
//! A successor evaluates commits on a provisional snapshot, which looks up only the ids of bulk
//! patches. So a tail of small patches of scattered rows can read a thousand times its size. Near a
//! storage quota, and before write version 5, that holds for all written ids.

use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};

use super::{Ownership, table::OpenTenant};

/// The download follows that of the tail, within the 10 s of refused writes.
const MAX_KEY_DOWNLOAD_TIME: Duration = Duration::from_secs(2);

impl Ownership {
    pub(super) fn bound_key_downloads(&self, tenants: &[Arc<OpenTenant>]) {
        let bytes_per_second = self.context.options.min_link_bytes_per_second;
        let max_bytes = (bytes_per_second * MAX_KEY_DOWNLOAD_TIME.as_secs_f64()) as u64;
        let view = self.context.cluster.get_view();
        let mut estimates_by_successor = BTreeMap::<_, Vec<_>>::new();
        for open in tenants {
            let estimate = open.tenant.estimate_key_download();
            if estimate.max_bytes > 0 {
                let successor = view.choose_successor(self.context.get_local(), &open.name);
                let estimates = estimates_by_successor.entry(successor.map(|peer| peer.id));
                estimates.or_default().push((estimate, open));
            }
        }
        for mut estimates in estimates_by_successor.into_values() {
            if estimates.iter().map(|(estimate, _)| estimate.max_bytes).sum::<u64>() <= max_bytes {
                continue;
            }
            let mut remaining_bytes: u64 =
                estimates.iter().map(|(estimate, _)| estimate.applied_bytes).sum();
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
    }
}
