//! Detects and tests transfers that fail while smaller ones succeed, as behind a wrong MTU.

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use crate::{
    Bucket, BucketError, Payload, Priority, RequestKind, congestion::SLOWEST_BYTES_PER_SECOND,
    scheduler::Demand,
};

/// Larger transfers count as this size. It spans many packets and exceeds common socket and proxy
/// buffers, and a test of this size still takes only 0.1 s at 10 Mbit/s.
pub(crate) const MAX_CHECKED_BYTES: u64 = 128 << 10;

/// A test sends this much more than the transfer that it stands for, whose headers may be longer.
const HEADER_MARGIN_BYTES: u64 = 1 << 10;

/// A test that has not ended after the delay may make an additional attempt in each interval. With its
/// hedges alone, a stall of 3 s would rest on three attempts, which a store that delays half of all
/// writes fails once in eight tests (journal/bugs/brownout-of-delayed-writes.md).
const SHORT_ATTEMPT_DELAY: Duration = Duration::from_millis(750);
const SHORT_ATTEMPT_INTERVAL: Duration = Duration::from_millis(250);

/// Frequent tests take at most this share of the link's estimated capacity, or the rate of the
/// slowest link. More would displace the log (journal/bugs/transfer-tests-congest-the-link.md).
const MAX_TEST_CAPACITY_SHARE: f64 = 0.125;

/// Consecutive tests use different keys, since a store may accept one write a second to a key.
const TEST_KEY_COUNT: u64 = 8;

/// A transfer of `size` bytes was attempted `age` ago, and none at least as large has succeeded since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PendingTransfer {
    pub size: u64,
    pub age: Duration,
}

/// The sizes and start times of the pending transfers in one direction. Both ascend.
#[derive(Default)]
pub(crate) struct PendingTransfers(VecDeque<(u64, Duration)>);

impl PendingTransfers {
    pub(crate) fn record_attempt(&mut self, size: u64, now: Duration) {
        let size = size.min(MAX_CHECKED_BYTES);
        if self.0.back().is_none_or(|(largest_size, _)| *largest_size < size) {
            self.0.push_back((size, now));
        }
    }

    pub(crate) fn record_success(&mut self, size: u64) {
        self.0.drain(..self.0.partition_point(|(pending_size, _)| *pending_size <= size));
    }

    pub(crate) fn find_oldest(&self, now: Duration) -> Option<PendingTransfer> {
        let &(size, start_time) = self.0.front()?;
        Some(PendingTransfer { size, age: now.saturating_sub(start_time) })
    }
}

fn compute_test_size(transfer_size: u64) -> u64 {
    transfer_size.min(MAX_CHECKED_BYTES) + HEADER_MARGIN_BYTES
}

impl Bucket {
    /// Returns whether the link can carry four tests a second for a transfer of `size` bytes.
    pub fn has_capacity_for_frequent_tests(&self, size: u64) -> bool {
        let rate = compute_test_size(size) as f64 / SHORT_ATTEMPT_INTERVAL.as_secs_f64();
        let max_rate = MAX_TEST_CAPACITY_SHARE * self.estimate_upload_capacity();
        rate <= max_rate.max(SLOWEST_BYTES_PER_SECOND)
    }

    /// Uploads a temporary object that stands for a transfer of `size` bytes, and downloads it if
    /// `includes_download`. A process always passes the same `id` and numbers its tests with
    /// `test_index`, so it leaves at most eight objects behind. A slow upload gets additional attempts
    /// while `needs_more_attempts` returns `true`.
    pub async fn test_transfer(
        &self,
        id: u64,
        test_index: u64,
        size: u64,
        includes_download: bool,
        needs_more_attempts: impl Fn() -> bool,
    ) -> Result<(), BucketError> {
        let key = format!("probes/{:016x}{id:016x}", test_index % TEST_KEY_COUNT);
        let size = compute_test_size(size);
        let payload = Payload::from(Bytes::from(vec![0; size as usize]));
        // Tests mostly run on a congested link, where an early hedge would displace the log.
        let demand = Demand {
            min_hedge_delay: Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_SECOND),
            ..Demand::new(RequestKind::Put, Priority::Log, Some(size))
        };
        tokio::select! {
            biased;
            result = self.run_with_retries(&key, demand, || self.send_create(&key, &payload)) => {
                result?;
            }
            () = self.run_short_attempts(&key, demand, &payload, needs_more_attempts) => {}
        }
        if includes_download {
            self.get(&key, Priority::Log).await?;
        }
        // A store may reject a create of an existing key before it has received the body.
        let bucket = self.clone();
        self.0.runtime.spawn(async move { bucket.delete_many(&[key], Priority::Log).await });
        Ok(())
    }

    /// Repeats the upload of a test until it succeeds. Each attempt is cancelled before the next
    /// starts, so together they take one connection's share of a slow link.
    async fn run_short_attempts(
        &self,
        key: &str,
        demand: Demand,
        payload: &Payload,
        needs_more_attempts: impl Fn() -> bool,
    ) {
        sleep(SHORT_ATTEMPT_DELAY).await;
        loop {
            let is_needed = needs_more_attempts();
            let attempt = self.run_once(key, demand, self.send_create(key, payload));
            let wait_for_success = async {
                if !is_needed || attempt.await.is_err() {
                    std::future::pending::<()>().await;
                }
            };
            if timeout(SHORT_ATTEMPT_INTERVAL, wait_for_success).await.is_ok() {
                return;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_success_of_at_least_the_same_size_ends_a_pending_transfer() {
        let (mut transfers, now) = (PendingTransfers::default(), Duration::from_secs(10));
        for (seconds, size) in [(1, 100), (2, 5000), (3, 200), (4, 8 << 20)] {
            transfers.record_attempt(size, Duration::from_secs(seconds));
        }
        transfers.record_success(4999);
        let expected = PendingTransfer { size: 5000, age: Duration::from_secs(8) };
        assert_eq!(transfers.find_oldest(now), Some(expected));
        transfers.record_success(MAX_CHECKED_BYTES);
        assert_eq!(transfers.find_oldest(now), None);
    }
}
