//! Limits the byte rate of merges and cache warming to what the node's CPU has to spare.
//!
//! A transfer costs kernel and I/O thread time that no thread priority covers. Unpaced, it takes
//! that time from commits, which are then refused while the downloads go on at full speed
//! (journal/cold-takeover.md).

use std::time::Duration;

use lantern_runtime::Runtime;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{Priority, retry::Operation};

/// Smaller transfers are not paced.
const MIN_PACED_BYTES: u64 = 256 << 10;

/// The rate starts at this, and returns to it while nothing is transferred.
const INITIAL_BYTES_PER_SECOND: f64 = 400e6;
const MIN_BYTES_PER_SECOND: f64 = 32e6;

/// The rate stays above this multiple of the log's upload rate, so that merges keep up with commits.
const MIN_LOG_RATE_FACTOR: f64 = 2.5;
const LOG_RATE_AVERAGING_TIME: Duration = Duration::from_secs(2);

/// With these factors, the rate settles where about 3% of the samples are starved.
const DECREASE_FACTOR: f64 = 0.7;
const INCREASE_FACTOR: f64 = 1.012;

/// After this long without a starved sample, the limit is far away and the rate rises faster.
const FAST_INCREASE_DELAY: Duration = Duration::from_millis(1500);
const FAST_INCREASE_FACTOR: f64 = 1.05;

#[derive(Default)]
struct State {
    /// The limit of each queue, or `None` until the first sample.
    bytes_per_second: Option<f64>,
    log_bytes_per_second: f64,
    /// Since the last sample.
    log_bytes: u64,
    /// Above its initial value, the rate rises only until this time, while it delays a transfer.
    wait_end_time: Duration,
    merge_pause_end_time: Duration,
    last_starved_time: Duration,
}

impl State {
    fn extend_wait(&mut self, end_time: Duration) {
        self.wait_end_time = self.wait_end_time.max(end_time);
    }
}

#[derive(Default)]
pub(crate) struct Pacer {
    state: Mutex<State>,
    /// The time of the next transfer of merges, and of warming.
    next_start_times: [tokio::sync::Mutex<Duration>; 2],
}

impl Pacer {
    /// Waits until the transfer of `operation` may start.
    pub(crate) async fn wait_for_turn(&self, runtime: &Runtime, operation: Operation<'_>) {
        let queue_index = match (operation.priority, operation.kind.is_write()) {
            (Priority::Log, true) => {
                self.state.lock().log_bytes += operation.size;
                return;
            }
            _ if operation.size < MIN_PACED_BYTES => return,
            (Priority::Background, _) => 0,
            (Priority::Warming, _) => 1,
            _ => return,
        };
        let mut next_start_time = self.next_start_times[queue_index].lock().await;
        let delay = next_start_time.saturating_sub(runtime.now());
        if !delay.is_zero() {
            self.state.lock().extend_wait(*next_start_time);
            sleep(delay).await;
        }
        if operation.priority == Priority::Background {
            let pause = self.state.lock().merge_pause_end_time.saturating_sub(runtime.now());
            if !pause.is_zero() {
                sleep(pause).await;
            }
        }
        let rate = self.state.lock().bytes_per_second.unwrap_or(f64::INFINITY);
        *next_start_time = runtime.now() + Duration::from_secs_f64(operation.size as f64 / rate);
    }

    pub(crate) fn pause_merges(&self, end_time: Duration) {
        self.state.lock().merge_pause_end_time = end_time;
    }

    pub(crate) fn add_sample(&self, now: Duration, duration: Duration, is_starved: bool) {
        let mut state = self.state.lock();
        let weight = duration.div_duration_f64(LOG_RATE_AVERAGING_TIME).min(1.0);
        state.log_bytes_per_second = state.log_bytes_per_second * (1.0 - weight)
            + std::mem::take(&mut state.log_bytes) as f64 / LOG_RATE_AVERAGING_TIME.as_secs_f64();
        let rate = state.bytes_per_second.unwrap_or(INITIAL_BYTES_PER_SECOND);
        let factor = if is_starved {
            state.last_starved_time = now;
            DECREASE_FACTOR
        } else if rate >= INITIAL_BYTES_PER_SECOND && state.wait_end_time + duration <= now {
            1.0
        } else if now < state.last_starved_time + FAST_INCREASE_DELAY {
            INCREASE_FACTOR
        } else {
            FAST_INCREASE_FACTOR
        };
        let min_rate = MIN_BYTES_PER_SECOND.max(state.log_bytes_per_second * MIN_LOG_RATE_FACTOR);
        state.bytes_per_second = Some((rate * factor).max(min_rate));
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;
    use crate::RequestKind;

    /// Offers unlimited downloads for 60 s to a node that is starved above `capacity`, and returns
    /// their rate and the share of starved samples in the second half.
    async fn measure_downloads(capacity: f64, log_rate: f64) -> (f64, f64) {
        let (runtime, pacer, bytes) = (Runtime::new_simulated(1), Pacer::default(), Cell::new(0));
        let create_operation = |kind, priority, size| Operation { kind, key: "", priority, size };
        let download = async {
            let operation = create_operation(RequestKind::Get, Priority::Background, 1 << 20);
            loop {
                pacer.wait_for_turn(&runtime, operation).await;
                bytes.set(bytes.get() + operation.size);
            }
        };
        let interval = Duration::from_millis(50);
        let sample = async {
            let mut rates = Vec::new();
            for _ in 0..1200 {
                let size = (log_rate * interval.as_secs_f64()) as u64;
                let upload = create_operation(RequestKind::Put, Priority::Log, size);
                pacer.wait_for_turn(&runtime, upload).await;
                sleep(interval).await;
                rates.push(bytes.take() as f64 / interval.as_secs_f64());
                pacer.add_sample(runtime.now(), interval, rates[rates.len() - 1] > capacity);
            }
            rates.split_off(600)
        };
        pacer.add_sample(runtime.now(), interval, false);
        let rates = tokio::select! { rates = sample => rates, () = download => unreachable!() };
        let starved_count = rates.iter().filter(|rate| **rate > capacity).count();
        (rates.iter().sum::<f64>() / 600.0, starved_count as f64 / 600.0)
    }

    #[tokio::test(start_paused = true)]
    async fn rate_settles_below_the_capacity() {
        for capacity in [100e6, 400e6] {
            let (rate, starved_share) = measure_downloads(capacity, 0.0).await;
            assert!(rate > 0.6 * capacity && starved_share < 0.05, "{rate} {starved_share}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn merges_keep_up_with_the_log_under_lasting_starvation() {
        let (rate, _) = measure_downloads(0.0, 40e6).await;
        assert!((90e6..110e6).contains(&rate), "{rate}");
    }
}
