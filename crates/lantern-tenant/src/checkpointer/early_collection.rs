//! Keeps a tenant whose epochs are short from postponing its erasures for ever.
//!
//! The orphan collection waits for late PUTs and lagging listings, and the end of an epoch cancels it.
//! That wait makes it complete, but is not needed for safety. So an *early collection* also deletes the
//! orphans of earlier epochs without it: soon after a takeover, and at once on a reminder, which
//! every release stores for the work that it cancels.

use std::{sync::Arc, time::Duration};

use tokio::time::timeout;

use super::Checkpointer;
use crate::{collection::list_earlier_objects, error::Result};

/// Keeps the listing and the reads of the history out of the 10 s of a takeover.
const EARLY_COLLECTION_DELAY: Duration = Duration::from_secs(15);

impl Checkpointer {
    /// Waits for `delay`, unless a reminder shows that an earlier epoch has already waited.
    pub async fn wait_unless_overdue(&self, delay: Duration) {
        let _ = timeout(delay, self.overdue.cancelled()).await;
    }

    /// Starts the work that earlier epochs have left, without its usual delays.
    pub fn start_overdue_work(self: &Arc<Self>) {
        self.overdue.cancel();
        self.start_early_collection();
    }

    pub fn start_early_collection(self: &Arc<Self>) {
        self.early_orphan_job.start_if_idle(self, Self::collect_earlier_orphans);
    }

    async fn collect_earlier_orphans(self: Arc<Self>) -> Result<()> {
        self.wait_unless_overdue(EARLY_COLLECTION_DELAY).await;
        // The tenants of one takeover share the listing of the first whose random delay ends.
        let max_delay = match self.overdue.is_cancelled() {
            true => Duration::ZERO,
            false => EARLY_COLLECTION_DELAY.mul_f64(self.scope.get_runtime().random_fraction()),
        };
        match list_earlier_objects(&self.scope, max_delay).await {
            Ok(sizes) if !sizes.is_empty() => self.delete_orphans(sizes, true).await,
            // The ordinary collection follows, and repeats a failed listing.
            _ => Ok(()),
        }
    }
}
