//! The bytes of cache misses, warming and merges that the node's CPU can spare, in one direction.
//!
//! A transfer costs kernel and I/O thread time that no thread priority covers. Unlimited, it takes
//! that time from commits. The congestion window cannot prevent this, because one 4 MiB object in
//! flight is already 45 MB/s (journal/cold-takeover.md).

use std::time::Duration;

/// The rate starts at this, and returns to it while nothing is transferred.
const INITIAL_BYTES_PER_SECOND: f64 = 400e6;
const MIN_BYTES_PER_SECOND: f64 = 32e6;

/// A takeover lowers the rate to this. The successor is about to replay the tail and execute the held
/// commits, and starved samples would come too late for its own tenants.
const TAKEOVER_BYTES_PER_SECOND: f64 = 100e6;

/// The allowance is at least this multiple of the log's uploads, so merges keep up with commits.
const MIN_LOG_BYTES_FACTOR: f64 = 2.5;

/// With these factors, the rate converges to where about 3% of the samples are starved.
const DECREASE_FACTOR: f64 = 0.7;
const INCREASE_FACTOR: f64 = 1.012;

/// After this long without a starved sample, the limit is far away and the rate rises faster.
const FAST_INCREASE_DELAY: Duration = Duration::from_millis(1500);
const FAST_INCREASE_FACTOR: f64 = 1.05;

pub(crate) struct BulkAllowance {
    /// Unlimited until the first CPU sample. A large transfer makes it negative.
    remaining_bytes: f64,
    bytes_per_second: f64,
    time_since_starvation: Duration,
}

impl Default for BulkAllowance {
    fn default() -> Self {
        Self {
            remaining_bytes: f64::INFINITY,
            bytes_per_second: INITIAL_BYTES_PER_SECOND,
            time_since_starvation: FAST_INCREASE_DELAY,
        }
    }
}

impl BulkAllowance {
    pub(crate) fn is_exhausted(&self) -> bool {
        self.remaining_bytes <= 0.0
    }

    pub(crate) fn record_tail_read(&mut self) {
        self.bytes_per_second = self.bytes_per_second.min(TAKEOVER_BYTES_PER_SECOND);
        self.time_since_starvation = Duration::ZERO;
    }

    pub(crate) fn spend_bytes(&mut self, size: u64) {
        self.remaining_bytes -= size as f64;
    }

    /// Refills the allowance after a period of `duration`, in which the log uploaded `log_bytes`.
    pub(crate) fn record_cpu_sample(
        &mut self,
        duration: Duration,
        is_starved: bool,
        log_bytes: u64,
    ) {
        self.time_since_starvation += duration;
        let factor = if is_starved {
            self.time_since_starvation = Duration::ZERO;
            DECREASE_FACTOR
        } else if self.bytes_per_second >= INITIAL_BYTES_PER_SECOND && !self.is_exhausted() {
            1.0
        } else if self.time_since_starvation < FAST_INCREASE_DELAY {
            INCREASE_FACTOR
        } else {
            FAST_INCREASE_FACTOR
        };
        self.bytes_per_second = (self.bytes_per_second * factor).max(MIN_BYTES_PER_SECOND);
        let refill_bytes = (self.bytes_per_second * duration.as_secs_f64())
            .max(log_bytes as f64 * MIN_LOG_BYTES_FACTOR);
        self.remaining_bytes = self.remaining_bytes.min(0.0) + refill_bytes;
    }
}
