//! The bytes that one attempt has moved, as its [`Backend`](crate::Backend) reports them.
//!
//! A slow transfer and a lost one take equally long, but only the first moves bytes. So an attempt is
//! judged by its *idle time*, the time since its last bytes moved, and not by its age.

use std::{ops::Range, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

tokio::task_local! {
    static CURRENT_PROGRESS: TransferProgress;
}

/// The progress of one attempt. Clones refer to the same attempt.
#[derive(Clone)]
pub struct TransferProgress(Arc<Mutex<ProgressState>>);

#[derive(Clone, Copy)]
pub(crate) struct ProgressState {
    pub(crate) start_time: Instant,
    /// Equals `start_time` until bytes have moved.
    pub(crate) last_move_time: Instant,
    pub(crate) moved_bytes: u64,
    /// Whether the whole request has been delivered, and no byte of the response has arrived.
    pub(crate) is_awaiting_response: bool,
    /// The latest and the longest time between two movements.
    pub(crate) last_interval: Duration,
    max_interval: Duration,
}

impl ProgressState {
    /// Returns the longest time without a movement until now.
    pub(crate) fn get_max_idle_time(&self) -> Duration {
        self.max_interval.max(self.last_move_time.elapsed())
    }
}

impl TransferProgress {
    pub(crate) fn new() -> Self {
        let now = Instant::now();
        Self(Arc::new(Mutex::new(ProgressState {
            start_time: now,
            last_move_time: now,
            moved_bytes: 0,
            is_awaiting_response: false,
            last_interval: Duration::ZERO,
            max_interval: Duration::ZERO,
        })))
    }

    /// Returns the progress of the attempt that the caller makes. Outside of an attempt, nothing
    /// reads the result.
    pub fn get_current() -> Self {
        CURRENT_PROGRESS.try_with(Self::clone).unwrap_or_else(|_| Self::new())
    }

    /// Makes this the result of [`Self::get_current`] within `request`. A backend that runs its
    /// request in another task has to call it.
    pub fn attach_to<F: Future>(self, request: F) -> impl Future<Output = F::Output> {
        CURRENT_PROGRESS.scope(self, request)
    }

    /// Records that `byte_count` bytes have moved at `time`.
    pub(crate) fn record_bytes(&self, byte_count: u64, time: Instant) {
        self.record_steady_bytes(byte_count, time..time);
    }

    /// Records that `byte_count` bytes move throughout `period`, which may end in the future.
    pub(crate) fn record_steady_bytes(&self, byte_count: u64, period: Range<Instant>) {
        let mut state = self.0.lock();
        state.last_interval = period.start - state.last_move_time;
        state.max_interval = state.max_interval.max(state.last_interval);
        state.last_move_time = state.last_move_time.max(period.end);
        state.moved_bytes += byte_count;
    }

    pub(crate) fn set_awaiting_response(&self, is_awaiting_response: bool) {
        self.0.lock().is_awaiting_response = is_awaiting_response;
    }

    pub(crate) fn get_state(&self) -> ProgressState {
        *self.0.lock()
    }
}
