//! A process in a deterministic simulation: a group of tasks with its own clocks and generator.

use std::{
    collections::{BTreeMap, BTreeSet},
    future::poll_fn,
    panic::AssertUnwindSafe,
    pin::{Pin, pin},
    sync::Arc,
    task::{Poll, Waker, ready},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{Rng, RngCore, SeedableRng, rngs::SmallRng};
use tokio::{
    task::{AbortHandle, JoinHandle},
    time::{Instant, Sleep, sleep, sleep_until},
};

use crate::{Backend, Runtime, Starvation, timer_delay::TimerHistory};

/// The wall clock of a new process: 2027-01-01T00:00:00Z.
const INITIAL_UNIX_TIME: Duration = Duration::from_secs(1_798_761_600);

/// The monotonic clock of a new process. It is not zero, so that subtracting a timeout is safe.
const INITIAL_BOOT_TIME: Duration = Duration::from_secs(1_000_000);

/// Controls every task that was spawned through its [`Runtime`]. Time is Tokio's virtual time.
#[derive(Clone)]
pub struct SimulatedProcess(Arc<Mutex<ProcessState>>);

struct ProcessState {
    generator: SmallRng,
    start_instant: Instant,
    boot_time_at_start: Duration,
    unix_time_at_start: Duration,
    is_paused: bool,
    /// Whether the host withholds the CPU now, which is independent of `is_paused`.
    is_descheduled: bool,
    /// The task that sets `is_descheduled`.
    starvation_task: Option<AbortHandle>,
    is_killed: bool,
    polls_until_pause: Option<u64>,
    /// When the monotonic clock was stopped, until the end of the pause.
    clock_stop_instant: Option<Instant>,
    paused_wakers: Vec<Waker>,
    /// The probability that a poll is delayed, and the longest delay.
    scheduling_jitter: (f64, Duration),
    poll_time: Duration,
    poll_clock: Option<fn() -> Duration>,
    longest_poll: Duration,
    backlogged_io_thread_count: usize,
    tasks: BTreeMap<u64, AbortHandle>,
    critical_task_ids: BTreeSet<u64>,
    next_task_id: u64,
    panic_messages: Vec<String>,
    timer_history: TimerHistory,
}

impl SimulatedProcess {
    /// Creates a running process whose generator is seeded with `seed`.
    pub fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(ProcessState {
            generator: SmallRng::seed_from_u64(seed),
            start_instant: Instant::now(),
            boot_time_at_start: INITIAL_BOOT_TIME,
            unix_time_at_start: INITIAL_UNIX_TIME,
            is_paused: false,
            is_descheduled: false,
            starvation_task: None,
            is_killed: false,
            polls_until_pause: None,
            clock_stop_instant: None,
            paused_wakers: Vec::new(),
            scheduling_jitter: (0.0, Duration::ZERO),
            poll_time: Duration::ZERO,
            poll_clock: None,
            longest_poll: Duration::ZERO,
            backlogged_io_thread_count: 0,
            tasks: BTreeMap::new(),
            critical_task_ids: BTreeSet::new(),
            next_task_id: 0,
            panic_messages: Vec::new(),
            timer_history: TimerHistory::new(),
        })))
    }

    /// Returns the runtime that spawns tasks in this process.
    pub fn get_runtime(&self) -> Runtime {
        Runtime(Backend::Simulated(self.clone()))
    }

    /// Stops polling the tasks, as SIGSTOP does. The clocks keep running.
    pub fn pause(&self) {
        self.0.lock().is_paused = true;
    }

    /// Pauses and also stops the monotonic clock, as in a frozen virtual machine.
    pub fn pause_with_stopped_clock(&self) {
        let mut state = self.0.lock();
        state.is_paused = true;
        state.clock_stop_instant.get_or_insert_with(Instant::now);
    }

    /// Pauses after `poll_count` more task polls, which can be between any two awaits.
    pub fn pause_after_polls(&self, poll_count: u64) {
        self.0.lock().polls_until_pause = Some(poll_count);
    }

    /// Polls no task in the periods that `starvation` draws from `seed`, counted from now, until
    /// [`Self::stop_starvation`]. The clocks keep running, so every timer of the process is late.
    pub fn start_starvation(&self, starvation: Starvation, seed: u64) {
        self.stop_starvation();
        let (process, start_instant) = (self.clone(), Instant::now());
        let periods = starvation.draw_periods(seed);
        let task = tokio::spawn(async move {
            for period in periods.take_while(|_| !process.is_killed()) {
                sleep_until(start_instant + period.start).await;
                process.0.lock().is_descheduled = true;
                sleep_until(start_instant + period.end).await;
                process.reschedule_tasks();
            }
        });
        self.0.lock().starvation_task = Some(task.abort_handle());
    }

    /// Ends the starvation, if there is one.
    pub fn stop_starvation(&self) {
        let Some(task) = self.0.lock().starvation_task.take() else { return };
        task.abort();
        self.reschedule_tasks();
    }

    fn reschedule_tasks(&self) {
        let mut state = self.0.lock();
        state.is_descheduled = false;
        let wakers =
            if state.is_paused { Vec::new() } else { std::mem::take(&mut state.paused_wakers) };
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Delays each poll with `probability` by up to `max_delay`, as a busy or preempted thread
    /// would. Tasks then overtake each other, although computation takes no virtual time.
    pub fn set_scheduling_jitter(&self, probability: f64, max_delay: Duration) {
        self.0.lock().scheduling_jitter = (probability, max_delay);
    }

    /// Sets the cost model for CPU time: each poll of a task of the CPU scheduler occupies a thread
    /// for `poll_time`, and ends at the first yield point. It is 0 in a new process.
    pub fn set_poll_time(&self, poll_time: Duration) {
        self.0.lock().poll_time = poll_time;
    }

    pub(crate) fn get_poll_time(&self) -> Duration {
        self.0.lock().poll_time
    }

    /// Makes `poll_clock` measure polls and end time slices, as the real clock does in production.
    pub fn set_poll_clock(&self, poll_clock: fn() -> Duration) {
        self.0.lock().poll_clock = Some(poll_clock);
    }

    pub(crate) fn read_poll_clock(&self) -> Option<Duration> {
        self.0.lock().poll_clock.map(|read_clock| read_clock())
    }

    /// Returns the longest poll of any task since the previous call, by [`Self::set_poll_clock`].
    pub fn take_longest_poll(&self) -> Duration {
        std::mem::take(&mut self.0.lock().longest_poll)
    }

    fn measure_poll<T>(&self, poll: impl FnOnce() -> T) -> T {
        let (start_time, output) = (self.read_poll_clock(), poll());
        if let Some(start_time) = start_time {
            let duration = self.read_poll_clock().unwrap_or_default() - start_time;
            let mut state = self.0.lock();
            state.longest_poll = state.longest_poll.max(duration);
        }
        output
    }

    /// Sets what [`Runtime::count_backlogged_io_threads`] returns. It is 0 in a new process.
    pub fn set_backlogged_io_thread_count(&self, thread_count: usize) {
        self.0.lock().backlogged_io_thread_count = thread_count;
    }

    pub(crate) fn count_backlogged_io_threads(&self) -> usize {
        self.0.lock().backlogged_io_thread_count
    }

    /// Ends a pause and cancels a scheduled one.
    pub fn resume(&self) {
        let mut state = self.0.lock();
        state.is_paused = false;
        state.polls_until_pause = None;
        if let Some(stop_instant) = state.clock_stop_instant.take() {
            state.boot_time_at_start -= stop_instant.elapsed();
        }
        let wakers = std::mem::take(&mut state.paused_wakers);
        drop(state);
        wakers.into_iter().for_each(Waker::wake);
    }

    /// Cancels every task, as SIGKILL does. Tasks spawned afterwards never run.
    pub fn kill(&self) {
        let mut state = self.0.lock();
        state.is_killed = true;
        let released = (std::mem::take(&mut state.tasks), std::mem::take(&mut state.paused_wakers));
        drop(state);
        released.0.values().for_each(AbortHandle::abort);
    }

    /// Returns whether the process is paused.
    pub fn is_paused(&self) -> bool {
        self.0.lock().is_paused
    }

    /// Returns whether [`Self::kill`] has been called.
    pub fn is_killed(&self) -> bool {
        self.0.lock().is_killed
    }

    /// Sets the wall clock, which then advances from `unix_time`.
    pub fn set_unix_time(&self, unix_time: Duration) {
        let mut state = self.0.lock();
        state.unix_time_at_start = unix_time.saturating_sub(state.start_instant.elapsed());
    }

    /// Makes the monotonic clock jump forward. Timers are not affected.
    pub fn advance_boot_time(&self, jump: Duration) {
        self.0.lock().boot_time_at_start += jump;
    }

    /// Returns the messages of the panics in this process, including those of detached tasks.
    pub fn get_panic_messages(&self) -> Vec<String> {
        self.0.lock().panic_messages.clone()
    }

    /// Returns the number of running tasks whose panic the process would survive.
    pub fn count_non_critical_tasks(&self) -> usize {
        let state = self.0.lock();
        state.tasks.keys().filter(|id| !state.critical_task_ids.contains(id)).count()
    }

    pub(crate) fn mark_next_task_critical(&self) {
        let state = &mut *self.0.lock();
        state.critical_task_ids.insert(state.next_task_id + 1);
    }

    pub(crate) fn access_timer_history<T>(&self, access: impl FnOnce(&mut TimerHistory) -> T) -> T {
        access(&mut self.0.lock().timer_history)
    }

    pub(crate) fn get_boot_time(&self) -> Duration {
        let state = self.0.lock();
        state.boot_time_at_start
            + (state.clock_stop_instant.unwrap_or_else(Instant::now) - state.start_instant)
    }

    pub(crate) fn get_unix_time(&self) -> Duration {
        let state = self.0.lock();
        state.unix_time_at_start + state.start_instant.elapsed()
    }

    pub(crate) fn random_u64(&self) -> u64 {
        self.0.lock().generator.next_u64()
    }

    pub(crate) fn spawn<T: Send + 'static>(&self, future: BoxFuture<'static, T>) -> JoinHandle<T> {
        let task_id = {
            let mut state = self.0.lock();
            state.next_task_id += 1;
            state.next_task_id
        };
        let registration = TaskRegistration { process: self.clone(), task_id };
        let handle = tokio::spawn(async move {
            let process = &registration.process;
            let mut future = pin!(AssertUnwindSafe(future).catch_unwind());
            let mut delay = None;
            let result = poll_fn(|context| {
                if delay.is_none() {
                    delay = process.draw_scheduling_delay();
                }
                if let Some(timer) = &mut delay {
                    ready!(timer.as_mut().poll(context));
                    delay = None;
                }
                match process.admit_poll(context.waker()) {
                    true => process.measure_poll(|| future.as_mut().poll(context)),
                    false => Poll::Pending,
                }
            });
            result.await.unwrap_or_else(|payload| {
                let message = (payload.downcast_ref::<String>().map(String::as_str))
                    .or(payload.downcast_ref::<&str>().copied())
                    .unwrap_or("panic without a message");
                process.0.lock().panic_messages.push(message.to_owned());
                std::panic::resume_unwind(payload)
            })
        });
        if self.is_killed() {
            handle.abort();
        } else {
            self.0.lock().tasks.insert(task_id, handle.abort_handle());
        }
        handle
    }

    fn draw_scheduling_delay(&self) -> Option<Pin<Box<Sleep>>> {
        let mut state = self.0.lock();
        let (probability, max_delay) = state.scheduling_jitter;
        // The fourth power makes most delays short.
        (probability > 0.0 && state.generator.random_bool(probability))
            .then(|| Box::pin(sleep(max_delay.mul_f64(state.generator.random::<f64>().powi(4)))))
    }

    /// Returns whether a task may be polled now; otherwise `waker` is woken when it may.
    fn admit_poll(&self, waker: &Waker) -> bool {
        let mut state = self.0.lock();
        if let Some(poll_count) = state.polls_until_pause {
            state.polls_until_pause = poll_count.checked_sub(1);
            state.is_paused |= poll_count == 0;
        }
        let is_stopped = state.is_paused || state.is_descheduled;
        if is_stopped && !state.is_killed {
            state.paused_wakers.push(waker.clone());
        }
        !is_stopped && !state.is_killed
    }
}

/// Removes a task from its process when the task completes or is cancelled.
struct TaskRegistration {
    process: SimulatedProcess,
    task_id: u64,
}

impl Drop for TaskRegistration {
    fn drop(&mut self) {
        self.process.0.lock().critical_task_ids.remove(&self.task_id);
        let _handle = self.process.0.lock().tasks.remove(&self.task_id);
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

    use tokio::time::sleep;

    use super::*;

    fn spawn_counter(process: &SimulatedProcess) -> Arc<AtomicU64> {
        let tick_count = Arc::new(AtomicU64::new(0));
        let shared_count = tick_count.clone();
        process.get_runtime().spawn(async move {
            loop {
                sleep(Duration::from_secs(1)).await;
                shared_count.fetch_add(1, Relaxed);
            }
        });
        tick_count
    }

    #[lantern_virtual_time::test]
    async fn pause_stops_tasks_but_not_the_clock() {
        let process = SimulatedProcess::new(1);
        let start_time = process.get_runtime().now();
        let tick_count = spawn_counter(&process);
        process.pause_after_polls(3);
        sleep(Duration::from_secs(30)).await;
        assert_eq!(tick_count.load(Relaxed), 2);
        assert_eq!(process.get_runtime().now() - start_time, Duration::from_secs(30));
        process.resume();
        sleep(Duration::from_millis(1500)).await;
        assert_eq!(tick_count.load(Relaxed), 4);
    }

    #[lantern_virtual_time::test]
    async fn starvation_delays_timers_and_does_not_end_a_pause() {
        let process = SimulatedProcess::new(1);
        process.start_starvation(Starvation::SEVERE, 1);
        let longest_sleep = process.get_runtime().spawn(async {
            let mut longest_sleep = Duration::ZERO;
            for _ in 0..1000 {
                let start_instant = Instant::now();
                sleep(Duration::from_millis(100)).await;
                longest_sleep = longest_sleep.max(start_instant.elapsed());
            }
            longest_sleep
        });
        assert!((2.0..4.5).contains(&longest_sleep.await.as_secs_f64()));
        let tick_count = spawn_counter(&process);
        process.pause();
        sleep(Duration::from_secs(10)).await;
        process.stop_starvation();
        sleep(Duration::from_secs(10)).await;
        assert_eq!(tick_count.load(Relaxed), 0);
        process.resume();
        sleep(Duration::from_millis(100_500)).await;
        assert_eq!(tick_count.load(Relaxed), 100);
    }

    #[lantern_virtual_time::test]
    async fn kill_drops_present_and_future_tasks() {
        let process = SimulatedProcess::new(1);
        let earlier_count = spawn_counter(&process);
        sleep(Duration::from_millis(1500)).await;
        process.kill();
        let later_count = spawn_counter(&process);
        sleep(Duration::from_secs(5)).await;
        assert_eq!((earlier_count.load(Relaxed), later_count.load(Relaxed)), (1, 0));
        assert_eq!(Arc::strong_count(&earlier_count) + Arc::strong_count(&later_count), 2);
    }

    #[lantern_virtual_time::test]
    async fn panic_of_a_detached_task_is_recorded() {
        let process = SimulatedProcess::new(1);
        process.get_runtime().spawn(async { panic!("invariant violated") });
        sleep(Duration::from_secs(1)).await;
        assert_eq!(process.get_panic_messages(), ["invariant violated"]);
    }
}
