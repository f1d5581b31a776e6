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

use lantern_api::ReadCounts;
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
    CoarseCodes,
    FineCodes,
    Vectors,
    ScanFallbacks,
}

impl Counter {
    const COUNT: usize = Self::ScanFallbacks as usize + 1;

    /// Adds `count` to this counter of the current profile.
    #[inline]
    pub fn add_count(self, count: usize) {
        let _ = CURRENT_PROFILE.try_with(|profile| {
            // Only one task writes, so this needs no atomic addition.
            let counter = &profile.counters[self as usize];
            counter.store(counter.load(Relaxed).saturating_add(count as u64), Relaxed);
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
    pub fn attach_to<F: Future + ?Sized>(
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

    pub fn get_counts(&self) -> ReadCounts {
        let get_count = |counter: Counter| self.counters[counter as usize].load(Relaxed);
        ReadCounts {
            rows_read: get_count(Counter::Rows),
            runs_read: get_count(Counter::Runs),
            cache_hits: get_count(Counter::Blocks).saturating_sub(get_count(Counter::CacheMisses)),
            cache_misses: get_count(Counter::CacheMisses),
            bucket_reads: get_count(Counter::BucketReads),
            codes_scanned: get_count(Counter::CoarseCodes),
            fine_codes_read: get_count(Counter::FineCodes),
            vectors_read: get_count(Counter::Vectors),
            scan_fallbacks: get_count(Counter::ScanFallbacks),
        }
    }

    /// Returns the counts of the current profile, or zeros if there is none.
    pub fn get_current_counts() -> ReadCounts {
        CURRENT_PROFILE.try_with(|profile| profile.get_counts()).unwrap_or_default()
    }

    /// Adds the `counts` of a shard to the current profile, except for the runs, which it has already.
    pub fn add_shard_counts(counts: ReadCounts) {
        for (counter, count) in [
            (Counter::Rows, counts.rows_read),
            (Counter::Blocks, counts.cache_hits.saturating_add(counts.cache_misses)),
            (Counter::CacheMisses, counts.cache_misses),
            (Counter::BucketReads, counts.bucket_reads),
            (Counter::CoarseCodes, counts.codes_scanned),
            (Counter::FineCodes, counts.fine_codes_read),
            (Counter::Vectors, counts.vectors_read),
            (Counter::ScanFallbacks, counts.scan_fallbacks),
        ] {
            counter.add_count(count as usize);
        }
    }

    pub fn list_stages(&self) -> Vec<(&'static str, Duration)> {
        self.stages.lock().iter().map(|stage| (stage.name, stage.duration)).collect()
    }
}
