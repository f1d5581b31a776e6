//! The bytes that one attempt has moved, as its [`Backend`](crate::Backend) reports them.
//!
//! A slow transfer and a lost one take equally long, but only the first moves bytes. So an attempt is
//! judged by its *idle time*, the time since its last bytes moved, and not by its age.
//!
//! An attempt also waits for this process's own threads, which is its *local delay*. That time says nothing
//! about the link.

use std::{
    future::poll_fn,
    ops::Range,
    pin::pin,
    sync::Arc,
    task::{Context, Wake, Waker},
    time::Duration,
};

use futures::task::AtomicWaker;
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
    /// The total time for which the attempt was ready to be polled, but had no thread.
    pub(crate) local_delay: Duration,
}

/// Records when a future was first woken after its last poll, and forwards the wake-up to its task.
struct WakeRecorder {
    wake_time: Mutex<Option<Instant>>,
    task_waker: AtomicWaker,
}

impl Wake for WakeRecorder {
    fn wake(self: Arc<Self>) {
        self.wake_time.lock().get_or_insert_with(Instant::now);
        self.task_waker.wake();
    }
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
            local_delay: Duration::ZERO,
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

    /// Like [`Self::attach_to`], and adds the time from each wake-up of `request` until its next poll to
    /// the local delay. The first poll is measured from `ready_time`.
    pub(crate) async fn measure_local_delay<F: Future>(
        self,
        ready_time: Instant,
        request: F,
    ) -> F::Output {
        let wake_time = Mutex::new(Some(ready_time));
        let recorder = Arc::new(WakeRecorder { wake_time, task_waker: AtomicWaker::new() });
        let waker = Waker::from(recorder.clone());
        let mut request = pin!(self.clone().attach_to(request));
        poll_fn(|context| {
            recorder.task_waker.register(context.waker());
            if let Some(wake_time) = recorder.wake_time.lock().take() {
                self.0.lock().local_delay += wake_time.elapsed();
            }
            request.as_mut().poll(&mut Context::from_waker(&waker))
        })
        .await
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
