//! Downloads: ranges are widened and coalesced, and concurrent misses share one GET.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::Shared};
use lantern_bucket::{ErrorKind, Priority};
use tokio::sync::oneshot;

use crate::{BlockRange, Cache, CacheError, ObjectHandle, disk::PAGE_SIZE};

/// Objects up to this size are downloaded whole: at most 90 ms more, and no later round trip.
pub(crate) const MAX_WHOLE_OBJECT_SIZE: u64 = 8 << 20;

/// Ranges at most this far apart share a GET. The gap costs 3 ms and saves a request.
const MAX_GAP: u64 = 256 << 10;

/// Coalescing stops at this size, since parallel GETs transfer faster than one.
pub(crate) const MAX_COALESCED_SIZE: u64 = 4 << 20;

/// A download that nobody waits for after this long is cancelled. Otherwise queries that have timed
/// out would keep the queue of downloads ahead of the queries that can still be answered.
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// A GET in flight, or one whose result is still being written to the disk tier.
#[derive(Clone)]
pub(crate) struct Download {
    pub(crate) range: Range<u64>,
    priority: Priority,
    result: Shared<oneshot::Receiver<Result<Bytes, CacheError>>>,
}

/// The downloads of each object, by object id.
pub(crate) type Downloads = BTreeMap<u128, Vec<Download>>;

impl Download {
    /// Waits for the download and returns `range` of the object, which it must cover.
    pub(crate) async fn read(&self, range: Range<u64>) -> Result<Bytes, CacheError> {
        // The sender is dropped without a result only when the process is terminating.
        let Ok(result) = self.result.clone().await else { return std::future::pending().await };
        let start = (range.start - self.range.start) as usize;
        Ok(result?.slice(start..start + (range.end - range.start) as usize))
    }

    /// A request never waits for a download of lower priority, which throttling may delay.
    fn can_serve(&self, range: &Range<u64>, priority: Priority) -> bool {
        self.priority <= priority && self.range.start <= range.start && range.end <= self.range.end
    }
}

impl Cache {
    /// Returns a download that covers each of `ranges`, which must be sorted by their start.
    pub(crate) fn start_downloads(
        &self,
        object: &ObjectHandle,
        ranges: &[Range<u64>],
        priority: Priority,
    ) -> Vec<Download> {
        let mut all_downloads = self.0.downloads.lock();
        let downloads = all_downloads.entry(object.id).or_default();
        let mut new_ranges: Vec<Range<u64>> = Vec::new();
        let mut indexes = Vec::with_capacity(ranges.len());
        for range in ranges {
            if let Some(index) = downloads.iter().position(|other| other.can_serve(range, priority))
            {
                indexes.push(index);
                continue;
            }
            let range = widen_range(object, range);
            match new_ranges.last_mut() {
                Some(last) if can_coalesce(last, &range) => last.end = last.end.max(range.end),
                _ => new_ranges.push(range),
            }
            indexes.push(downloads.len() + new_ranges.len() - 1);
        }
        for range in new_ranges {
            let (sender, receiver) = oneshot::channel();
            let download = Download { range, priority, result: receiver.shared() };
            // The task outlives a caller that is dropped, since others may be waiting for it.
            self.0.runtime.spawn(self.clone().run_download(
                object.clone(),
                download.clone(),
                sender,
            ));
            downloads.push(download);
        }
        indexes.into_iter().map(|index| downloads[index].clone()).collect()
    }

    async fn run_download(
        self,
        object: ObjectHandle,
        download: Download,
        sender: oneshot::Sender<Result<Bytes, CacheError>>,
    ) {
        let Download { range, priority, result: shared_result } = download;
        let remove_download = |all_downloads: &mut Downloads| {
            let downloads = all_downloads.entry(object.id).or_default();
            downloads.retain(|other| !other.result.ptr_eq(&shared_result));
            if downloads.is_empty() {
                all_downloads.remove(&object.id);
            }
        };
        let mut request = std::pin::pin!(self.get_exact_range(&object, range.clone(), priority));
        let result = loop {
            if let Ok(result) = tokio::time::timeout(ABANDONMENT_CHECK_INTERVAL, &mut request).await
            {
                break result;
            }
            // This task and the table hold one handle each, and waiters get theirs under the lock.
            let mut all_downloads = self.0.downloads.lock();
            if shared_result.strong_count() == Some(2) {
                return remove_download(&mut all_downloads);
            }
        };
        match result {
            Ok(bytes) => {
                let _ = sender.send(Ok(bytes.clone()));
                self.store_range(&object, range.start, bytes.into()).await;
            }
            Err(error) => drop(sender.send(Err(error))),
        }
        remove_download(&mut self.0.downloads.lock());
    }

    /// Reads `range` from the bucket, and checks that the object has the expected size.
    pub(crate) async fn get_exact_range(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        priority: Priority,
    ) -> Result<Bytes, CacheError> {
        let length = range.end - range.start;
        let report_corruption = || {
            let length = length.try_into().unwrap_or(u32::MAX);
            object.report_corruption(BlockRange { offset: range.start, length })
        };
        match self.0.bucket.get_range(&object.key, range.clone(), priority).await {
            Ok(Some(read)) if read.size == object.size && read.bytes.len() as u64 == length => {
                Ok(read.bytes)
            }
            Ok(Some(_)) => Err(report_corruption()),
            Ok(None) => Err(CacheError::NotFound { key: object.key.to_string() }),
            Err(error) if error.get_kind() == ErrorKind::InvalidRange => Err(report_corruption()),
            Err(error) => Err(error.into()),
        }
    }
}

fn widen_range(object: &ObjectHandle, range: &Range<u64>) -> Range<u64> {
    if object.size <= MAX_WHOLE_OBJECT_SIZE {
        return 0..object.size;
    }
    range.start / PAGE_SIZE * PAGE_SIZE..range.end.next_multiple_of(PAGE_SIZE).min(object.size)
}

fn can_coalesce(first: &Range<u64>, second: &Range<u64>) -> bool {
    second.end <= first.end
        || (second.start <= first.end + MAX_GAP && second.end - first.start <= MAX_COALESCED_SIZE)
}
