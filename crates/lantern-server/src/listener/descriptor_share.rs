//! Limits the file descriptors that accepted connections take.
//!
//! The disk cache may take a quarter of `RLIMIT_NOFILE`, and the connections to the bucket and to peers
//! need the rest. A new connection is a client's or a peer's, which only its first request shows. So
//! each gets its [`DescriptorShare`] from the number that are open, and a peer's is served in all of them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use rustix::process::{Resource, getrlimit};

const COUNT_CHECK_INTERVAL: Duration = Duration::from_millis(10);

/// What a client may do with a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum DescriptorShare {
    /// Up to 6/16 of the limit, it may stay open while it is idle.
    KeepAlive,
    /// Up to 9/16, it is served and then closed.
    SingleUse,
    /// Up to 11/16, its requests to the API are refused. These connections end within seconds, so a
    /// peer or a probe in the accept queue always gets its turn.
    Refusal,
}

/// The number of accepted connections that are open.
#[derive(Default)]
pub(super) struct ConnectionCount(Arc<AtomicU64>);

/// Counts as an open connection until it is dropped.
pub(super) struct DescriptorPermit {
    pub share: DescriptorShare,
    count: Arc<AtomicU64>,
}

impl Drop for DescriptorPermit {
    fn drop(&mut self) {
        self.count.fetch_sub(1, Relaxed);
    }
}

impl ConnectionCount {
    /// Returns the share of a further connection. The limit of a running process can change.
    fn find_share(&self) -> Option<DescriptorShare> {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        match self.0.load(Relaxed) * 16 / limit.max(1) {
            0..6 => Some(DescriptorShare::KeepAlive),
            6..9 => Some(DescriptorShare::SingleUse),
            9..11 => Some(DescriptorShare::Refusal),
            _ => None,
        }
    }

    /// Completes when a further connection may be accepted.
    pub(super) async fn wait_for_capacity(&self) {
        while self.find_share().is_none() {
            tokio::time::sleep(COUNT_CHECK_INTERVAL).await;
        }
    }

    pub(super) fn add_connection(&self) -> DescriptorPermit {
        let share = self.find_share().unwrap_or(DescriptorShare::Refusal);
        self.0.fetch_add(1, Relaxed);
        DescriptorPermit { share, count: self.0.clone() }
    }
}
