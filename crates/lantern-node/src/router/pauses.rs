//! Detects that this process was paused.
//!
//! A client or a load balancer abandons its request to a paused node and sends it to another. The
//! first copy waits in the accept queue, a socket buffer or a task, and must not run on resumption.

use std::{sync::Arc, time::Duration};

use lantern_runtime::Runtime;
use parking_lot::Mutex;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A request that is read this soon after a pause may have been waiting in the kernel. Reading a
/// full accept queue of 8,192 TLS connections takes about a second.
const BACKLOG_READ_TIME: Duration = Duration::from_secs(3);

pub(crate) struct PauseDetector {
    runtime: Runtime,
    min_pause: Duration,
    state: Mutex<ClockReadings>,
}

struct ClockReadings {
    monotonic_time: Duration,
    unix_time: Duration,
    /// A request that arrived before this monotonic time may be a late copy.
    backlog_end_time: Duration,
}

impl PauseDetector {
    pub fn new(runtime: Runtime, min_pause: Duration) -> Arc<Self> {
        let state = Mutex::new(ClockReadings {
            monotonic_time: runtime.now(),
            unix_time: runtime.get_unix_time(),
            backlog_end_time: Duration::ZERO,
        });
        Arc::new(Self { runtime, min_pause, state })
    }

    pub async fn run_sampling(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            self.sample_clocks();
        }
    }

    /// Returns whether a request that was read at `arrival_time` may have waited through a pause.
    pub fn may_be_late(&self, arrival_time: Duration) -> bool {
        // After a pause, a request can run before the sampling task does.
        arrival_time < self.sample_clocks()
    }

    /// Returns the end of the last backlog.
    fn sample_clocks(&self) -> Duration {
        let mut state = self.state.lock();
        let (monotonic_time, unix_time) = (self.runtime.now(), self.runtime.get_unix_time());
        // A hypervisor may stop the monotonic clock, and correct only the wall clock afterwards.
        let gap = (monotonic_time.saturating_sub(state.monotonic_time))
            .max(unix_time.saturating_sub(state.unix_time));
        if gap >= self.min_pause {
            state.backlog_end_time = monotonic_time + BACKLOG_READ_TIME;
        }
        (state.monotonic_time, state.unix_time) = (monotonic_time, unix_time);
        state.backlog_end_time
    }
}
