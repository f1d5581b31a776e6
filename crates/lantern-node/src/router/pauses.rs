//! Detects that this process was paused, and bounds the age of the requests that waited meanwhile.
//!
//! A client or a load balancer abandons its request to a paused node and sends it to another. The
//! first copy waits in the accept queue, a socket buffer or a task. A handler cannot tell it from a
//! new request, so every request that is read soon after a pause counts as old as that pause.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use lantern_runtime::Runtime;
use parking_lot::{Mutex, MutexGuard};

const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

/// A request that is read within this much running time after a pause may have been waiting in the
/// kernel. Reading a full accept queue of 8,192 TLS connections takes about a second.
const BACKLOG_READ_TIME: Duration = Duration::from_secs(3);

/// This many pauses of `min_pause` take longer than any write may wait.
const MAX_PAUSE_COUNT: usize = 64;

pub(crate) struct PauseDetector {
    runtime: Runtime,
    min_pause: Duration,
    state: Mutex<PauseHistory>,
}

struct PauseHistory {
    monotonic_time: Duration,
    unix_time: Duration,
    /// The latest pauses, from the newest to the oldest.
    pauses: VecDeque<Pause>,
}

struct Pause {
    /// The last monotonic time at which the process was seen running.
    start_time: Duration,
    /// The part of the pause that only the wall clock shows. A hypervisor may stop the monotonic
    /// clock, and correct only the wall clock afterwards.
    stopped_duration: Duration,
    duration: Duration,
    /// A request that was read before this monotonic time may have waited through the pause.
    backlog_end_time: Duration,
}

impl PauseDetector {
    pub fn new(runtime: Runtime, min_pause: Duration) -> Arc<Self> {
        let state = Mutex::new(PauseHistory {
            monotonic_time: runtime.now(),
            unix_time: runtime.get_unix_time(),
            pauses: VecDeque::new(),
        });
        Arc::new(Self { runtime, min_pause, state })
    }

    pub async fn run_sampling(self: Arc<Self>) {
        loop {
            tokio::time::sleep(SAMPLE_INTERVAL).await;
            drop(self.sample_clocks());
        }
    }

    /// Returns whether a request that was read at `read_time` may have waited through a pause.
    pub fn may_be_late(&self, read_time: Duration) -> bool {
        self.sample_clocks().pauses.front().is_some_and(|pause| read_time < pause.backlog_end_time)
    }

    /// Returns the earliest monotonic time at which a request that was read at `read_time` can have
    /// been on this host for `timeout`.
    pub fn compute_deadline(&self, read_time: Duration, timeout: Duration) -> Duration {
        let (mut arrival_time, mut stopped_duration) = (read_time, Duration::ZERO);
        let state = self.sample_clocks();
        for pause in state.pauses.iter().take_while(|pause| read_time < pause.backlog_end_time) {
            arrival_time = arrival_time.min(pause.start_time);
            // A corrected wall clock looks the same, and must not expire new requests.
            if read_time < pause.start_time {
                stopped_duration += pause.stopped_duration;
            }
        }
        (arrival_time + timeout).saturating_sub(stopped_duration)
    }

    /// Every reader calls this, because a request can run before the sampling task after a pause.
    fn sample_clocks(&self) -> MutexGuard<'_, PauseHistory> {
        let mut state = self.state.lock();
        let (monotonic_time, unix_time) = (self.runtime.now(), self.runtime.get_unix_time());
        let start_time = state.monotonic_time;
        let monotonic_gap = monotonic_time.saturating_sub(start_time);
        let gap = monotonic_gap.max(unix_time.saturating_sub(state.unix_time));
        if gap >= self.min_pause {
            // The process reads no backlog of an earlier pause during this one. Short pauses do not
            // add up, because a throttled node keeps its tenants and would refuse all their commits.
            for pause in state.pauses.iter_mut().filter(|old| start_time < old.backlog_end_time) {
                if pause.duration >= BACKLOG_READ_TIME {
                    pause.backlog_end_time += monotonic_gap;
                }
            }
            state.pauses.push_front(Pause {
                start_time,
                stopped_duration: gap - monotonic_gap,
                duration: gap,
                backlog_end_time: monotonic_time + BACKLOG_READ_TIME,
            });
            state.pauses.truncate(MAX_PAUSE_COUNT);
        }
        (state.monotonic_time, state.unix_time) = (monotonic_time, unix_time);
        state
    }
}
