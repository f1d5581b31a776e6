//! Runs a test in virtual time, so that it repeats exactly on any machine and under any load.
//!
//! One thread runs all tasks, and Tokio's paused clock advances only when no task is runnable. Tokio
//! still draws two things from a random generator: the branch that `select!` polls first, and the order
//! in which a `watch` channel wakes its receivers. Tokio's own test attribute cannot seed that generator,
//! so tests use [`macro@test`] instead, or [`run_with_seed`] for one runtime for each of several seeds.
//!
//! The environment variable `LANTERN_SCHEDULER_SEED` is added to the generator's seed. Each run prints
//! that variable and its [`Fingerprint`], which the test harness shows on a failure or with `--nocapture`.

use std::{
    hash::{DefaultHasher, Hash, Hasher},
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

pub use lantern_virtual_time_macro::test;
use parking_lot::Mutex;
use tokio::{
    runtime::{Builder, RngSeed},
    time::Instant,
};

const SEED_VARIABLE: &str = "LANTERN_SCHEDULER_SEED";

/// A summary of the schedule of one run. It is equal for two runs that repeat exactly.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fingerprint {
    /// The virtual time at which the run ended.
    pub end_time: Duration,
    /// The number of polls of spawned tasks.
    pub poll_count: u64,
    /// A hash of the virtual time and the task's spawn location of each poll, in their order.
    pub poll_hash: u64,
}

/// Runs `future` on a new runtime in virtual time, whose scheduler is seeded with `seed`.
pub fn run_with_seed<T>(seed: u64, future: impl Future<Output = T>) -> T {
    run_with_fingerprint(seed, pin!(future)).0
}

/// Does the same as [`run_with_seed`], and also returns the run's fingerprint. The future is a trait
/// object, so that the runtime's code is not compiled again for each test.
pub fn run_with_fingerprint<T>(
    seed: u64,
    future: Pin<&mut dyn Future<Output = T>>,
) -> (T, Fingerprint) {
    let seed_offset = std::env::var(SEED_VARIABLE).map_or(0, |text| {
        text.parse().unwrap_or_else(|_| panic!("{SEED_VARIABLE} is '{text}', but must be a u64"))
    });
    let recorder = Arc::new(Mutex::new(PollRecorder::default()));
    let hook_recorder = recorder.clone();
    let runtime = Builder::new_current_thread()
        .enable_all()
        .start_paused(true)
        .rng_seed(RngSeed::from_bytes(&seed.wrapping_add(seed_offset).to_le_bytes()))
        .on_before_task_poll(move |task| hook_recorder.lock().record_poll(task.spawned_at().line()))
        .build()
        .expect("cannot create a Tokio runtime");
    runtime.block_on(async {
        recorder.lock().start_instant = Some(Instant::now());
        // The guard also prints if the test panics.
        scopeguard::defer! {
            let fingerprint = recorder.lock().create_fingerprint();
            println!("seed {seed} with {SEED_VARIABLE}={seed_offset}: {fingerprint:?}");
        }
        let output = future.await;
        (output, recorder.lock().create_fingerprint())
    })
}

#[derive(Default)]
struct PollRecorder {
    /// The virtual clock can be read only inside the runtime, so this is `None` until the run begins.
    start_instant: Option<Instant>,
    poll_count: u64,
    hasher: DefaultHasher,
}

impl PollRecorder {
    fn get_virtual_time(&self) -> Duration {
        self.start_instant.expect("the run has not begun").elapsed()
    }

    fn record_poll(&mut self, spawn_line: u32) {
        self.poll_count += 1;
        (self.get_virtual_time(), spawn_line).hash(&mut self.hasher);
    }

    fn create_fingerprint(&self) -> Fingerprint {
        let (end_time, poll_hash) = (self.get_virtual_time(), self.hasher.finish());
        Fingerprint { end_time, poll_count: self.poll_count, poll_hash }
    }
}
