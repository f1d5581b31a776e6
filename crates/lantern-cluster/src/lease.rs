//! The membership lease: a recent read of the member list that named this node.
//!
//! A seal fences a writer without any clock. The lease fences one whose stream is too damaged to
//! seal: a node that has been absent from the list for [`MEMBERSHIP_LEASE_WAIT`] does not hold it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use tokio::time::sleep;

use crate::{Cluster, membership::POLL_INTERVAL};

/// Outlasts a poll that times out, and the next one.
pub(crate) const MEMBERSHIP_LEASE: Duration = POLL_INTERVAL.saturating_mul(5);

/// What others wait for the end of a former member's lease. It allows for different clock rates.
pub const MEMBERSHIP_LEASE_WAIT: Duration = MEMBERSHIP_LEASE.saturating_add(POLL_INTERVAL);

const LEASE_CHECK_INTERVAL: Duration = Duration::from_millis(50);

impl Cluster {
    /// Returns the monotonic and the Unix time in milliseconds. A hypervisor may stop the former.
    pub(crate) fn read_clocks_ms(&self) -> [u64; 2] {
        [self.0.runtime.now(), self.0.runtime.get_unix_time()].map(|time| time.as_millis() as u64)
    }

    /// Records a read of the list that was sent at `start_times_ms`. It renews the lease if the
    /// list has named this node, unless a later read has overtaken it.
    pub(crate) fn record_list_read(&self, start_times_ms: [u64; 2], is_member: bool) {
        let (state, start_time) =
            (&mut self.0.state.lock().bucket, Duration::from_millis(start_times_ms[0]));
        state.last_list_read_start = state.last_list_read_start.max(start_time);
        if !is_member || start_time < state.last_list_read_start {
            return;
        }
        for (end_time_ms, start_time_ms) in self.0.lease_end_times_ms.iter().zip(start_times_ms) {
            end_time_ms.store(start_time_ms + MEMBERSHIP_LEASE.as_millis() as u64, Relaxed);
        }
    }

    /// Returns whether the membership lease holds on both clocks.
    pub fn holds_lease(&self) -> bool {
        let mut clocks = self.0.lease_end_times_ms.iter().zip(self.read_clocks_ms());
        clocks.all(|(end_time_ms, time_ms)| time_ms < end_time_ms.load(Relaxed))
    }

    /// Completes once this member has lost its lease because the store does not return the member
    /// list, although it returns other objects.
    #[lantern_runtime::boxed_future]
    pub async fn wait_for_list_outage(&self) {
        let lacks_lease =
            || !self.holds_lease() && self.get_view().find_member(self.0.local.id).is_some();
        while !(lacks_lease() && self.verify_database().await.is_ok() && lacks_lease()) {
            sleep(LEASE_CHECK_INTERVAL).await;
        }
    }

    /// Completes once the lease holds. An evicted node has to rejoin for that.
    pub async fn wait_for_lease(&self) {
        while !self.holds_lease() {
            self.0.poll_request.notify_one();
            sleep(LEASE_CHECK_INTERVAL).await;
        }
    }
}
