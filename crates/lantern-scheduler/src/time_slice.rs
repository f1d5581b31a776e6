//! What running code tells the CPU scheduler: where it can yield, and when it must not be queued.

use std::{
    cell::Cell,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_runtime::{Runtime, yield_to_woken_task};

use crate::threads::TaskState;

/// A yield costs a few microseconds, so this keeps their overhead under 1%.
const TIME_SLICE: Duration = Duration::from_millis(1);

/// One poll of a scheduled task.
struct TimeSlice {
    runtime: Runtime,
    task: Arc<TaskState>,
    end_time: Cell<Duration>,
    has_bypassed_queue: bool,
    has_yielded: Cell<bool>,
}

tokio::task_local! {
    static CURRENT_SLICE: TimeSlice;
}

/// Calls `poll` in a new time slice, and also returns whether it yielded at the end of the slice.
pub(crate) fn run_time_slice<T>(
    runtime: &Runtime,
    task: &Arc<TaskState>,
    start_time: Duration,
    poll: impl FnOnce() -> T,
) -> (T, bool) {
    // Virtual time stands still during a poll, so a simulated slice ends at its first yield point.
    let end_time = if runtime.is_simulated() { Duration::ZERO } else { start_time + TIME_SLICE };
    let slice = TimeSlice {
        runtime: runtime.clone(),
        task: task.clone(),
        end_time: end_time.into(),
        has_bypassed_queue: task.is_critical(),
        has_yielded: false.into(),
    };
    CURRENT_SLICE
        .sync_scope(slice, || (poll(), CURRENT_SLICE.with(|slice| slice.has_yielded.get())))
}

/// Returns how long the current task has waited for threads since the previous call.
pub(crate) fn take_queue_time() -> Duration {
    CURRENT_SLICE
        .try_with(|slice| std::mem::take(&mut *slice.task.queue_time.lock()))
        .unwrap_or_default()
}

/// Yields the thread if the task has used up its time slice, which also lets a timeout cancel it.
/// It costs one clock read. Call it at least once a millisecond in every loop over stored data.
pub async fn yield_if_due() {
    let is_due = CURRENT_SLICE.try_with(|slice| {
        slice.has_yielded.set(slice.runtime.now() >= slice.end_time.get());
        slice.has_yielded.get()
    });
    if is_due.unwrap_or(false) {
        yield_to_woken_task().await;
    }
}

/// While this exists, its task is charged but never queued. Enter one before waiting for a lock
/// that other requests need: a fair lock is handed to a waiter before that waiter runs again.
pub struct CriticalSection(Option<Arc<TaskState>>);

impl CriticalSection {
    pub fn enter() -> Self {
        let task = CURRENT_SLICE.try_with(|slice| {
            slice.task.critical_section_count.fetch_add(1, Relaxed);
            slice.task.clone()
        });
        Self(task.ok())
    }
}

impl Drop for CriticalSection {
    fn drop(&mut self) {
        let Some(task) = &self.0 else { return };
        if task.critical_section_count.fetch_sub(1, Relaxed) == 1 {
            // The rest of a slice that bypassed the queue is not the task's to use.
            let _ = CURRENT_SLICE.try_with(|slice| {
                slice.has_bypassed_queue.then(|| slice.end_time.set(Duration::ZERO))
            });
        }
    }
}
