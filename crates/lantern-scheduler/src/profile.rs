//! Records where one request spends its time, and what it reads.
//!
//! Code reports to the profile that is attached to its task, if there is one.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use lantern_runtime::Runtime;
use parking_lot::Mutex;

use crate::time_slice::take_queue_time;

tokio::task_local! {
    static CURRENT_PROFILE: Arc<Profile>;
}

#[derive(Clone, Copy)]
pub enum Counter {
    Rows,
    Runs,
    /// Includes the cache misses.
    Blocks,
    CacheMisses,
    BucketReads,
}

impl Counter {
    const COUNT: usize = Self::BucketReads as usize + 1;

    /// Adds `count` to this counter of the current profile.
    #[inline]
    pub fn add_count(self, count: usize) {
        let _ = CURRENT_PROFILE.try_with(|profile| {
            // Only one task writes, so this needs no atomic addition.
            let counter = &profile.counters[self as usize];
            counter.store(counter.load(Relaxed) + count as u64, Relaxed);
        });
    }
}

#[derive(Default)]
struct Stage {
    name: &'static str,
    /// The timers that are running. Their time counts once.
    timer_count: usize,
    start_time: Duration,
    duration: Duration,
}

/// Adds its lifetime to a stage of the current profile.
#[must_use]
pub struct StageTimer(Option<usize>);

impl StageTimer {
    pub fn start(name: &'static str) -> Self {
        let index = CURRENT_PROFILE.try_with(|profile| {
            let mut stages = profile.stages.lock();
            let index = stages.iter().position(|stage| stage.name == name).unwrap_or_else(|| {
                stages.push(Stage { name, ..Stage::default() });
                stages.len() - 1
            });
            let stage = &mut stages[index];
            if stage.timer_count == 0 {
                stage.start_time = profile.runtime.now();
            }
            stage.timer_count += 1;
            index
        });
        Self(index.ok())
    }
}

impl Drop for StageTimer {
    fn drop(&mut self) {
        let _ = CURRENT_PROFILE.try_with(|profile| {
            let mut stages = profile.stages.lock();
            let Some(stage) = self.0.and_then(|index| stages.get_mut(index)) else { return };
            stage.timer_count -= 1;
            if stage.timer_count == 0 {
                stage.duration += profile.runtime.now().saturating_sub(stage.start_time);
            }
        });
    }
}

pub struct Profile {
    runtime: Runtime,
    creation_time: Duration,
    /// `None` until the first poll.
    queue_time: Mutex<Option<Duration>>,
    stages: Mutex<Vec<Stage>>,
    counters: [AtomicU64; Counter::COUNT],
}

impl Profile {
    /// Creates the profile of a task that is about to be spawned.
    pub fn new(runtime: Runtime) -> Arc<Self> {
        Arc::new(Self {
            creation_time: runtime.now(),
            runtime,
            queue_time: Mutex::default(),
            stages: Mutex::default(),
            counters: Default::default(),
        })
    }

    /// Makes this the current profile while `future` runs or is dropped.
    pub fn attach_to<F: Future>(
        self: Arc<Self>,
        mut future: Pin<Box<F>>,
    ) -> impl Future<Output = F::Output> {
        CURRENT_PROFILE.scope(
            self.clone(),
            poll_fn(move |context| {
                let poll_queue_time = take_queue_time();
                let queue_time = self.queue_time.lock().map(|time| time + poll_queue_time);
                let queue_time = queue_time.unwrap_or_else(|| self.get_queue_time());
                *self.queue_time.lock() = Some(queue_time);
                future.as_mut().poll(context)
            }),
        )
    }

    pub fn get_creation_time(&self) -> Duration {
        self.creation_time
    }

    /// Returns how long the task has waited for a thread.
    pub fn get_queue_time(&self) -> Duration {
        self.queue_time
            .lock()
            .unwrap_or_else(|| self.runtime.now().saturating_sub(self.creation_time))
    }

    pub fn get_count(&self, counter: Counter) -> u64 {
        self.counters[counter as usize].load(Relaxed)
    }

    pub fn list_stages(&self) -> Vec<(&'static str, Duration)> {
        self.stages.lock().iter().map(|stage| (stage.name, stage.duration)).collect()
    }
}
