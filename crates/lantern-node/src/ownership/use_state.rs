//! Whether an open tenant is in use, without a clock read on the path of a request.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::Notify;

/// Sorts the least recently used tenant first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum UseState {
    Idle {
        since: Duration,
    },
    /// A request has been running at some time between the last two samples.
    #[default]
    InUse,
}

#[derive(Default)]
pub(super) struct UseTracker {
    started_count: AtomicU64,
    finished_count: AtomicU64,
    suspended_count: AtomicU64,
    /// The state and `finished_count` at the last sample.
    sample: Mutex<(UseState, u64)>,
    /// Is notified by a request that finds no other one running.
    request_event: Notify,
}

/// Keeps its tenant in use until it is dropped.
pub(crate) struct RunningRequest<'a>(&'a UseTracker);

impl Drop for RunningRequest<'_> {
    fn drop(&mut self) {
        self.0.finished_count.fetch_add(1, Relaxed);
    }
}

/// A running request that counts as finished until this is dropped.
pub(crate) struct SuspendedRequest<'a>(&'a UseTracker);

impl Drop for SuspendedRequest<'_> {
    fn drop(&mut self) {
        self.0.record_start();
        self.0.suspended_count.fetch_sub(1, Relaxed);
    }
}

impl UseTracker {
    pub fn begin_request(&self) -> RunningRequest<'_> {
        self.record_start();
        RunningRequest(self)
    }

    pub fn suspend_request(&self) -> SuspendedRequest<'_> {
        self.suspended_count.fetch_add(1, Relaxed);
        self.finished_count.fetch_add(1, Relaxed);
        SuspendedRequest(self)
    }

    pub fn has_suspended_request(&self) -> bool {
        self.suspended_count.load(Relaxed) > 0
    }

    fn record_start(&self) {
        if self.started_count.fetch_add(1, Relaxed) <= self.finished_count.load(Relaxed) {
            self.request_event.notify_one();
        }
    }

    /// Returns whether a request has been running since the last sample.
    pub fn has_recent_request(&self) -> bool {
        self.started_count.load(Relaxed) > self.sample.lock().1
    }

    /// Completes once [`Self::has_recent_request`] holds.
    pub async fn wait_for_request(&self) {
        while !self.has_recent_request() {
            self.request_event.notified().await;
        }
    }

    pub fn update_state(&self, now: Duration) {
        let (state, finished_count) = &mut *self.sample.lock();
        let previous_count = std::mem::replace(finished_count, self.finished_count.load(Relaxed));
        if self.started_count.load(Relaxed) > previous_count {
            *state = UseState::InUse;
        } else if *state == UseState::InUse {
            *state = UseState::Idle { since: now };
        }
    }

    pub fn get_state(&self) -> UseState {
        self.sample.lock().0
    }
}
