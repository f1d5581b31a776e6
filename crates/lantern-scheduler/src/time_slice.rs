//! What running code tells the CPU scheduler: where it can yield, and when it must not be queued.

use std::{
    cell::Cell,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use lantern_runtime::{Runtime, yield_to_woken_task};
use lantern_threshold::get_step_count;

use crate::{Class, threads::TaskState};

/// A yield costs a few microseconds, so this keeps their overhead under 1%.
const TIME_SLICE: Duration = Duration::from_millis(1);
/// [`yield_after_steps`] reads the clock about every 40 microseconds.
const STEPS_PER_CLOCK_READ: u64 = 4096;

/// One poll of a scheduled task.
struct TimeSlice {
    runtime: Runtime,
    task: Arc<TaskState>,
    end_time: Cell<Duration>,
    has_bypassed_queue: bool,
    has_yielded: Cell<bool>,
    /// See [`crate::joined_futures`]. It is `None` if every future runs in each slice.
    first_resumption_index: Option<u64>,
    /// The step count of the thread when [`yield_after_steps`] last read the clock.
    checked_step_count: Cell<u64>,
}

tokio::task_local! {
    static CURRENT_SLICE: TimeSlice;
}

impl TimeSlice {
    fn has_ended(&self) -> bool {
        self.runtime.read_poll_clock().is_none_or(|time| time >= self.end_time.get())
    }

    /// Returns whether a future that resumes from a yield must wait for a later slice.
    fn defers_resumption(&self) -> bool {
        let Some(first_index) = self.first_resumption_index else { return false };
        let index = self.task.joined_futures.record_resumption();
        index < first_index || (index > first_index && self.has_ended())
    }
}

/// Calls `poll` in a new time slice, and also returns whether it yielded at the end of the slice.
pub(crate) fn run_time_slice<T>(
    runtime: &Runtime,
    task: &Arc<TaskState>,
    class: Class,
    poll: impl FnOnce() -> T,
) -> (T, bool) {
    // Virtual time stands still during a poll, so a simulated slice ends at its first yield point.
    let end_time = runtime.read_poll_clock().map(|start_time| start_time + TIME_SLICE);
    let is_request = matches!(class, Class::Query | Class::Commit);
    let slice = TimeSlice {
        runtime: runtime.clone(),
        task: task.clone(),
        end_time: end_time.unwrap_or_default().into(),
        has_bypassed_queue: task.is_critical(),
        has_yielded: false.into(),
        first_resumption_index: (is_request && end_time.is_some())
            .then(|| task.joined_futures.start_slice()),
        checked_step_count: get_step_count().into(),
    };
    CURRENT_SLICE
        .sync_scope(slice, || (poll(), CURRENT_SLICE.with(|slice| slice.has_yielded.get())))
}

pub(crate) fn map_current_task<T>(function: impl FnOnce(&TaskState) -> T) -> Option<T> {
    CURRENT_SLICE.try_with(|slice| function(&slice.task)).ok()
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
    let mut is_due = decide_yield(TimeSlice::has_ended);
    while is_due {
        yield_to_woken_task().await;
        is_due = decide_yield(TimeSlice::defers_resumption);
    }
}

/// Returns `is_due` of the current slice, and records that the task stays runnable if it is true.
fn decide_yield(is_due: fn(&TimeSlice) -> bool) -> bool {
    let decide = |slice: &TimeSlice| is_due(slice).then(|| slice.has_yielded.set(true)).is_some();
    CURRENT_SLICE.try_with(decide).unwrap_or(false)
}

/// Calls [`yield_if_due`] once enough steps have been recorded with
/// [`lantern_threshold::record_steps`]. Use it in loops whose iterations are usually too short for a
/// clock read, such as those over the values or the tokens of one row.
#[inline]
pub async fn yield_after_steps() {
    let has_enough_steps = CURRENT_SLICE.try_with(|slice| {
        let step_count = get_step_count();
        let is_reached = step_count - slice.checked_step_count.get() >= STEPS_PER_CLOCK_READ;
        is_reached.then(|| slice.checked_step_count.set(step_count)).is_some()
    });
    if has_enough_steps.unwrap_or(false) {
        yield_if_due().await;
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
