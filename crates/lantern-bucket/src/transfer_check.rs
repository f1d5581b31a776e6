//! Detects and tests transfers that fail while smaller ones succeed, as behind a wrong MTU.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use bytes::Bytes;

use crate::{
    Bucket, BucketError, Payload, Priority, RequestKind, congestion::SLOWEST_BYTES_PER_SECOND,
    scheduler::Demand,
};

/// A larger transfer counts as this size until it fails. It spans many packets and exceeds common
/// socket buffers, and a test of this size still takes only 0.1 s at 10 Mbit/s.
pub(crate) const MAX_CHECKED_BYTES: u64 = 128 << 10;

/// The size of the largest test, which is that of the largest object of a run.
pub const MAX_TEST_BYTES: u64 = 16 << 20;

/// A test sends this much more than the transfer that it stands for, whose headers may be longer.
const HEADER_MARGIN_BYTES: u64 = 1 << 10;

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
        let size = size.min(MAX_TEST_BYTES);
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

/// The start times and sizes of the running [`OverdueDownload`]s that no success has covered.
#[derive(Default)]
pub(crate) struct OverdueDownloads(BTreeSet<(Duration, u64)>);

impl OverdueDownloads {
    pub(crate) fn record_success(&mut self, size: u64) {
        self.0.retain(|(_, overdue_size)| *overdue_size > size);
    }

    pub(crate) fn find_oldest(&self, now: Duration) -> Option<PendingTransfer> {
        let &(start_time, size) = self.0.first()?;
        Some(PendingTransfer { size, age: now.saturating_sub(start_time) })
    }
}

/// Reports a download as pending from the time at which both its first attempt and a hedge are overdue,
/// so that its test need not wait for the hedge's timeout. Dropping it ends the report, because a
/// response or a cancellation before that timeout is no evidence of a fault.
pub(crate) struct OverdueDownload<'a> {
    bucket: &'a Bucket,
    start_time: Duration,
    size: u64,
}

impl<'a> OverdueDownload<'a> {
    pub(crate) fn new(bucket: &'a Bucket, size: Option<u64>) -> Self {
        let size = size.unwrap_or(MAX_CHECKED_BYTES).min(MAX_TEST_BYTES);
        let start_time = bucket.0.runtime.now();
        bucket.0.monitor.lock().overdue_downloads.0.insert((start_time, size));
        Self { bucket, start_time, size }
    }

    /// Keeps the download pending with its `start_time`, unless a success has covered it since then.
    pub(crate) fn record_timeout(self) {
        let mut monitor = self.bucket.0.monitor.lock();
        if monitor.overdue_downloads.0.contains(&(self.start_time, self.size)) {
            monitor.downloads.record_attempt(self.size, self.start_time);
        }
    }
}

impl Drop for OverdueDownload<'_> {
    fn drop(&mut self) {
        self.bucket.0.monitor.lock().overdue_downloads.0.remove(&(self.start_time, self.size));
    }
}

impl Bucket {
    /// Uploads a temporary object to `key` that stands for a transfer of `size` bytes, and downloads
    /// it if `includes_download`.
    pub async fn test_transfer(
        &self,
        key: &str,
        size: u64,
        includes_download: bool,
    ) -> Result<(), BucketError> {
        let size = size.min(MAX_TEST_BYTES) + HEADER_MARGIN_BYTES;
        let payload = Payload::from(Bytes::from(vec![0; size as usize]));
        // Tests mostly run on a congested link, where an early hedge would displace the log.
        let demand = Demand {
            min_hedge_delay: Duration::from_secs_f64(size as f64 / SLOWEST_BYTES_PER_SECOND),
            ..Demand::new(RequestKind::Put, Priority::Log, Some(size))
        };
        self.run_with_retries(key, demand, || self.send_create(key, &payload)).await?;
        if includes_download {
            let demand = Demand { kind: RequestKind::Get, ..demand };
            self.run_with_retries(key, demand, || self.send_get(key, None)).await?;
        }
        // A store may reject a create of an existing key before it has received the body.
        let (bucket, keys) = (self.clone(), [key.to_owned()]);
        self.0.runtime.spawn(async move { bucket.delete_many(&keys, Priority::Log).await });
        Ok(())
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
        transfers.record_success(8 << 20);
        assert_eq!(transfers.find_oldest(now), None);
    }
}
