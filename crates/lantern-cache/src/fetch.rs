//! Downloads: ranges are widened and coalesced, and concurrent misses share one GET.
//!
//! A download is queued in the classes of those who wait for it, and in none once they have all gone.
//! It also ends when other downloads have stored its range, as warming does while cache misses wait in a queue.

use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::Shared};
use lantern_bucket::{ErrorKind, Priority};
use lantern_runtime::{Donation, Pool};
use lantern_scheduler::{
    Class, Counter, InheritedClasses, SharedWork, WorkContext, get_waiting_class,
};
use lantern_threshold::Threshold;
use tokio::sync::{Notify, oneshot};

use crate::{BlockRange, Cache, CacheError, ObjectHandle, disk::PAGE_SIZE, disk_queue::ThreadUse};

/// Without a disk tier a range cannot be kept, so objects up to this size are downloaded whole.
pub(crate) const MAX_WHOLE_OBJECT_SIZE: Threshold = Threshold::new(8 << 20, 256..=4096);

/// With a disk tier, objects up to this size are downloaded whole. Their ranges would take a
/// search two or three GETs.
const MAX_SMALL_OBJECT_SIZE: Threshold = Threshold::new(512 << 10, 256..=2048);

/// A commit downloads a larger object whole only while the bucket throttles this share of the reads.
const MAX_COMMIT_OBJECT_SIZE: u64 = 4 * PAGE_SIZE;
const SCARCE_REQUEST_THROTTLE_RATIO: f64 = 0.25;

/// While reads are scarce, commits and checkpoints download an index in aligned pieces of this size.
/// Scattered overwrites soon need every page of a key table and of an edge table.
const WRITER_PIECE_SIZE: u64 = 512 << 10;

/// Ranges at most this far apart share a GET. After a takeover, the bucket's read limit and the
/// successors' links are equally scarce at about this many bytes for each request.
const MAX_GAP: u64 = 128 << 10;

/// A query's GET is sent after this delay, during which other reads may extend its range. The
/// vector side, the text side and the filter of a search read adjacent sections.
const COALESCING_DELAY: Duration = Duration::from_millis(1);

/// More bytes of query downloads than this take a 200 MB/s link longer than a round trip.
const MAX_SPECULATIVE_BYTES: Threshold = Threshold::new(32 << 20, 1..=1024);

/// Coalescing stops at this size, since parallel GETs transfer faster than one.
pub(crate) const MAX_COALESCED_SIZE: u64 = 4 << 20;

/// A download that nobody waits for after this long is cancelled. Until then, a GET that is in flight
/// may still fill the cache.
const ABANDONMENT_CHECK_INTERVAL: Duration = Duration::from_secs(2);

/// The offset and the bytes that a GET returned.
type DownloadResult = Result<(u64, Bytes), CacheError>;

/// A handle to the result of a GET.
#[derive(Clone)]
struct Download(Shared<oneshot::Receiver<DownloadResult>>);

/// A reader's handle to a download, which keeps the GET queued in the reader's classes.
pub(crate) struct DownloadWaiter {
    download: Download,
    _donation: Donation,
}

/// A GET that is about to be sent, is in flight, or whose result is being written to the disk tier.
pub(crate) struct DownloadEntry {
    download: Download,
    work: SharedWork,
    range: Range<u64>,
    /// The priority for which `range` was widened.
    priority: Priority,
    /// Until the GET is sent, `range` may grow.
    is_sent: bool,
    /// Is notified when the disk tier has got all of `range` from other downloads.
    range_stored: Arc<Notify>,
}

/// The downloads of each object, by object id.
pub(crate) type Downloads = BTreeMap<u128, Vec<DownloadEntry>>;

impl DownloadWaiter {
    /// Waits for the download and returns `range` of the object, which it must cover.
    pub(crate) async fn read(&self, range: Range<u64>) -> Result<Bytes, CacheError> {
        // The sender is dropped without a result only when the process is terminating.
        let Ok(result) = self.download.0.clone().await else { return std::future::pending().await };
        let (offset, bytes) = result?;
        Ok(bytes.slice((range.start - offset) as usize..(range.end - offset) as usize))
    }
}

impl DownloadEntry {
    fn add_waiter(&self, class: Class) -> DownloadWaiter {
        DownloadWaiter { download: self.download.clone(), _donation: self.work.add_waiter(class) }
    }

    /// A read never joins a download of lower priority, which may be far wider and already on a slow link.
    fn can_serve(&self, range: &Range<u64>, priority: Priority) -> bool {
        self.priority <= priority && self.range.start <= range.start && range.end <= self.range.end
    }

    /// Extends this download to cover `range` if that is possible and cheaper than another GET.
    fn try_extend(&mut self, range: &Range<u64>, priority: Priority) -> bool {
        let union = self.range.start.min(range.start)..self.range.end.max(range.end);
        let gap = self.range.start.max(range.start).saturating_sub(self.range.end.min(range.end));
        let can_extend = !self.is_sent
            && self.priority == priority
            && gap <= MAX_GAP
            && union.end - union.start <= MAX_COALESCED_SIZE;
        if can_extend {
            self.range = union;
        }
        can_extend
    }
}

/// All classes use the readers of queries, so [`Priority::Query`] stands for the class of the caller.
pub(crate) fn resolve_priority(priority: Priority) -> Priority {
    if priority == Priority::Query { Priority::from_class(get_waiting_class()) } else { priority }
}

impl Cache {
    /// Returns whether queries wait for so many bytes that a speculative read would delay them by
    /// more than it can save.
    pub fn has_download_backlog(&self) -> bool {
        let all_downloads = self.0.downloads.lock();
        let entries = all_downloads.values().flatten();
        let ranges =
            entries.filter(|entry| entry.priority == Priority::Query).map(|entry| &entry.range);
        MAX_SPECULATIVE_BYTES
            .is_exceeded_by(ranges.map(|range| (range.end - range.start) as usize).sum())
    }

    /// Returns a download that covers each of `ranges`. Sorted ranges coalesce best.
    pub(crate) fn start_downloads(
        &self,
        object: &ObjectHandle,
        ranges: &[Range<u64>],
        priority: Priority,
    ) -> Vec<DownloadWaiter> {
        let own_priority = resolve_priority(priority);
        let class = own_priority.get_class();
        // A commit or a checkpoint needs only the blocks of the work that it waits for, and no wider range.
        let has_writer = InheritedClasses::get_current().has_writer();
        let priority = if has_writer { Priority::Blob } else { own_priority };
        let mut all_downloads = self.0.downloads.lock();
        let entries = all_downloads.entry(object.id).or_default();
        let mut start_download = |range: &Range<u64>| {
            if let Some(entry) = entries.iter().rfind(|entry| entry.can_serve(range, priority)) {
                return entry.add_waiter(class);
            }
            let range = self.widen_range(object, range, priority);
            for entry in entries.iter_mut().rev() {
                if entry.try_extend(&range, priority) {
                    return entry.add_waiter(class);
                }
            }
            Counter::BucketReads.add_count(1);
            let (sender, receiver) = oneshot::channel();
            let download = Download(receiver.shared());
            let work = SharedWork::new_ownerless();
            // The task outlives a caller that is dropped, since others may be waiting for it.
            let task =
                self.clone().run_download(object.clone(), download.clone(), priority, sender);
            let task = WorkContext::get_current().attach_to(work.attach_to(task));
            let entry = DownloadEntry {
                download,
                work,
                range,
                priority,
                is_sent: false,
                range_stored: Arc::default(),
            };
            let waiter = entry.add_waiter(class);
            entries.push(entry);
            self.0.runtime.spawn_critical(Pool::Io, task);
            waiter
        };
        ranges.iter().map(&mut start_download).collect()
    }

    fn widen_range(
        &self,
        object: &ObjectHandle,
        range: &Range<u64>,
        priority: Priority,
    ) -> Range<u64> {
        // A commit needs a few blocks, and after a takeover those of all tenants share one link.
        let (has_disk, is_commit) = (self.0.disk.is_some(), priority == Priority::Blob);
        let is_small = !MAX_SMALL_OBJECT_SIZE.is_exceeded_by(object.size as usize);
        let is_whole = match is_commit {
            true => {
                is_small
                    && (object.size <= MAX_COMMIT_OBJECT_SIZE
                        || self.0.bucket.get_health().read_throttle_ratio
                            > SCARCE_REQUEST_THROTTLE_RATIO)
            }
            false if has_disk => is_small,
            false => !MAX_WHOLE_OBJECT_SIZE.is_exceeded_by(object.size as usize),
        };
        if is_whole {
            return 0..object.size;
        }
        // A search reads about half of a small index. Warming needs these same pieces next.
        let range = match object.small_index_end {
            end if has_disk && !is_commit && range.end <= end => {
                let start = range.start / MAX_COALESCED_SIZE * MAX_COALESCED_SIZE;
                // The overlap covers a block that crosses into the next piece.
                &(start..(start + MAX_COALESCED_SIZE + MAX_GAP).clamp(range.end, end))
            }
            _ => range,
        };
        let index_end = object.payload_offset.unwrap_or(0);
        let range = match has_disk
            && (is_commit || priority == Priority::Checkpoint)
            && range.end <= index_end
            && range.end - range.start < WRITER_PIECE_SIZE
            && self.0.bucket.prefers_large_reads()
        {
            true => {
                let start = range.start / WRITER_PIECE_SIZE * WRITER_PIECE_SIZE;
                &(start..range.end.next_multiple_of(WRITER_PIECE_SIZE).min(index_end))
            }
            false => range,
        };
        range.start / PAGE_SIZE * PAGE_SIZE..range.end.next_multiple_of(PAGE_SIZE).min(object.size)
    }

    /// Returns the final range of `download`, and its [`DownloadEntry::range_stored`].
    fn mark_sent(&self, object: &ObjectHandle, download: &Download) -> (Range<u64>, Arc<Notify>) {
        let mut all_downloads = self.0.downloads.lock();
        let mut entries = all_downloads.get_mut(&object.id).into_iter().flatten();
        let entry = entries.find(|entry| entry.download.0.ptr_eq(&download.0));
        let entry = entry.expect("only the task of a download removes its entry");
        entry.is_sent = true;
        (entry.range.clone(), entry.range_stored.clone())
    }

    /// Returns `range` from the disk tier after `range_stored`. Never returns if that read fails.
    async fn wait_for_stored_range(
        &self,
        object: &ObjectHandle,
        range: Range<u64>,
        range_stored: &Notify,
    ) -> Bytes {
        range_stored.notified().await;
        let (cache, object) = (self.clone(), object.clone());
        let read = move || cache.read_local_range(&object, range, true);
        match self.0.disk_reads.try_operation(ThreadUse::Exclusive, read).await {
            Ok(Ok(Some(bytes))) => bytes,
            _ => std::future::pending().await,
        }
    }

    /// Ends the downloads of `object` whose ranges the disk tier has now.
    fn notify_stored_downloads(&self, object: &ObjectHandle, all_downloads: &Downloads) {
        let Some((disk, entries)) = self.0.disk.as_ref().zip(all_downloads.get(&object.id)) else {
            return;
        };
        let stored_entries = entries.iter().filter(|entry| disk.contains(object, &entry.range));
        stored_entries.for_each(|entry| entry.range_stored.notify_one());
    }

    async fn run_download(
        self,
        object: ObjectHandle,
        download: Download,
        priority: Priority,
        sender: oneshot::Sender<DownloadResult>,
    ) {
        let remove_download = |all_downloads: &mut Downloads| {
            let entries = all_downloads.entry(object.id).or_default();
            entries.retain(|entry| !entry.download.0.ptr_eq(&download.0));
            if entries.is_empty() {
                all_downloads.remove(&object.id);
            }
        };
        if priority <= Priority::Checkpoint {
            tokio::time::sleep(COALESCING_DELAY).await;
        }
        let ((range, range_stored), start_time) =
            (self.mark_sent(&object, &download), self.0.runtime.now());
        let mut request = std::pin::pin!(async {
            tokio::select! {
                biased;
                result = self.fetch_range(&object, range.clone(), priority) => (result, false),
                bytes = self.wait_for_stored_range(&object, range.clone(), &range_stored) => (Ok(bytes), true),
            }
        });
        let (result, is_stored) = loop {
            if let Ok(result) = tokio::time::timeout(ABANDONMENT_CHECK_INTERVAL, &mut request).await
            {
                break result;
            }
            // This task and the table hold one handle each, and waiters get theirs under the lock.
            let mut all_downloads = self.0.downloads.lock();
            if download.0.strong_count() == Some(2) {
                return remove_download(&mut all_downloads);
            }
        };
        let (key, size) = (&object.key, object.size);
        let duration_ms = self.0.runtime.now().saturating_sub(start_time).as_millis() as u64;
        tracing::trace!(%key, size, ?range, ?priority, duration_ms, "download");
        match result {
            Ok(bytes) if is_stored => drop(sender.send(Ok((range.start, bytes)))),
            // Warming waits for the write, or else a disk that is slower than the link would fill the memory.
            Ok(bytes) if priority == Priority::Warming => {
                self.store_range(&object, range.start, bytes.clone().into()).await;
                let _ = sender.send(Ok((range.start, bytes)));
            }
            Ok(bytes) => {
                let _ = sender.send(Ok((range.start, bytes.clone())));
                self.store_range(&object, range.start, bytes.into()).await;
            }
            Err(error) => drop(sender.send(Err(error))),
        }
        let mut all_downloads = self.0.downloads.lock();
        remove_download(&mut all_downloads);
        if !is_stored {
            self.notify_stored_downloads(&object, &all_downloads);
        }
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
        let (bucket, key) = (&self.0.bucket, &object.key);
        // On a slow link, one GET of a large object and its hedge together exceed the timeout.
        let result = match length == object.size && length > MAX_COALESCED_SIZE + MAX_GAP {
            true => bucket.get_with_size(key, length, priority).await,
            false => bucket.get_range(key, range.clone(), priority).await,
        };
        match result {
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
