//! Counts the pauses of this process, so that a request or a cache entry can tell whether it is older
//! than the latest one. The time before a request was read is measured at its socket instead.

use std::{sync::Arc, time::Duration};

use lantern_runtime::{Runtime, Timestamp};
use parking_lot::Mutex;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

pub(crate) struct PauseCounter {
    runtime: Runtime,
    min_pause: Duration,
    history: Mutex<PauseHistory>,
}

#[derive(Clone, Copy)]
pub(super) struct PauseHistory {
    pub sample_time: Timestamp,
    pub pause_count: u64,
    pub last_resume_time: Option<Timestamp>,
}

impl PauseCounter {
    pub fn new(runtime: Runtime, min_pause: Duration) -> Arc<Self> {
        let sample_time = runtime.read_timestamp();
        let history = PauseHistory { sample_time, pause_count: 0, last_resume_time: None };
        Arc::new(Self { runtime, min_pause, history: history.into() })
    }

    pub async fn run_sampling(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.sample_clocks();
        }
    }

    /// Every reader calls this, because a request can run before the sampling task after a pause.
    pub(super) fn sample_clocks(&self) -> PauseHistory {
        let mut history = self.history.lock();
        let now = self.runtime.read_timestamp();
        if now.measure_time_since(history.sample_time) >= self.min_pause {
            history.pause_count += 1;
            history.last_resume_time = Some(now);
        }
        history.sample_time = now;
        *history
    }
}
