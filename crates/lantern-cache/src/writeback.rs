//! Writes the disk tier's dirty pages to the device in small chunks, so that reads do not wait behind them.
//!
//! Linux collects dirty pages and then fills the device's queue with hundreds of megabytes, which delays every
//! read until they are written. So one thread starts the writeback earlier, and waits for each chunk before it
//! starts the next. The pages stay in the page cache.
//!
//! Nothing depends on this thread: no caller waits for it, and it makes nothing durable. The kernel writes
//! whatever the thread skips or reaches too late. `journal/query-tail.md` has the measurements.

use std::{
    fs::File,
    io,
    ops::Range,
    sync::{
        Arc, Weak,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
    time::Duration,
};

use lantern_runtime::Runtime;

/// A file that is deleted within this time is never written. Linux's own default is 30 s.
pub(crate) const WRITEBACK_DELAY: Duration = Duration::from_secs(5);

/// A read waits for at most this many written bytes.
const CHUNK_BYTES: u64 = 1 << 20;

/// Smaller ranges are left to the kernel, which merges them into fewer device operations.
const MIN_RANGE_BYTES: u64 = 256 << 10;

const MAX_QUEUED_RANGE_COUNT: usize = 4096;

struct DirtyRange {
    /// A strong reference would keep the space of a deleted file allocated.
    file: Weak<File>,
    range: Range<u64>,
    write_time: Duration,
}

/// The handle of the thread, which exits after this is dropped.
pub(crate) struct Writeback {
    runtime: Runtime,
    sender: SyncSender<DirtyRange>,
}

impl Writeback {
    /// Starts a thread that calls `write_chunk` for each chunk of a queued range, `delay` after its write.
    pub(crate) fn start(
        runtime: &Runtime,
        delay: Duration,
        write_chunk: impl Fn(&File, Range<u64>) + Send + 'static,
    ) -> io::Result<Self> {
        let (sender, receiver) = sync_channel(MAX_QUEUED_RANGE_COUNT);
        let thread_runtime = runtime.clone();
        thread::Builder::new().name("writeback".to_owned()).spawn(move || {
            for DirtyRange { file, range, write_time } in receiver {
                thread::sleep((write_time + delay).saturating_sub(thread_runtime.now()));
                for start in range.clone().step_by(CHUNK_BYTES as usize) {
                    let Some(file) = file.upgrade() else { break };
                    write_chunk(&file, start..range.end.min(start + CHUNK_BYTES));
                }
            }
        })?;
        Ok(Self { runtime: runtime.clone(), sender })
    }

    /// Queues `range` of `file`, which has just been written, unless it is small or the queue is full.
    pub(crate) fn queue_range(&self, file: &Arc<File>, range: Range<u64>) {
        if range.end - range.start >= MIN_RANGE_BYTES {
            let (file, write_time) = (Arc::downgrade(file), self.runtime.now());
            let _ = self.sender.try_send(DirtyRange { file, range, write_time });
        }
    }
}

/// Writes the dirty pages of `range` to the device and waits for them. A failure is ignored, because the
/// checksums detect a lost write.
#[cfg(target_os = "linux")]
pub(crate) fn write_dirty_pages(file: &File, range: Range<u64>) {
    use std::os::fd::AsRawFd;
    let flags = libc::SYNC_FILE_RANGE_WRITE | libc::SYNC_FILE_RANGE_WAIT_AFTER;
    let (offset, length) = (range.start as _, (range.end - range.start) as _);
    // SAFETY: the call takes no pointer, and `file` keeps the descriptor open.
    unsafe { libc::sync_file_range(file.as_raw_fd(), offset, length, flags) };
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn write_dirty_pages(_: &File, _: Range<u64>) {}

#[cfg(test)]
mod tests {
    use std::{os::unix::fs::FileExt, sync::mpsc::Receiver};

    use super::*;

    /// The thread blocks in each chunk until the test has received its range.
    fn start_writeback() -> (Writeback, Receiver<Range<u64>>) {
        let (sender, receiver) = sync_channel(0);
        let write_chunk = move |file: &File, range: Range<u64>| {
            write_dirty_pages(file, range.clone());
            let _ = sender.send(range);
        };
        (Writeback::start(&Runtime::from_current(), Duration::ZERO, write_chunk).unwrap(), receiver)
    }

    fn create_file() -> Arc<File> {
        Arc::new(tempfile::tempfile().unwrap())
    }

    #[tokio::test]
    async fn large_ranges_of_open_files_are_written_in_chunks() {
        let ((writeback, chunks), file) = (start_writeback(), create_file());
        file.write_all_at(b"payload", 7).unwrap();
        writeback.queue_range(&file, 7..CHUNK_BYTES + 10);
        writeback.queue_range(&create_file(), 0..CHUNK_BYTES);
        writeback.queue_range(&file, 0..MIN_RANGE_BYTES - 1);
        writeback.queue_range(&file, 0..MIN_RANGE_BYTES);
        drop(writeback);
        let expected = [7..CHUNK_BYTES + 7, CHUNK_BYTES + 7..CHUNK_BYTES + 10, 0..MIN_RANGE_BYTES];
        assert_eq!(Vec::from_iter(chunks), expected);
        let mut content = [0; 7];
        file.read_exact_at(&mut content, 7).unwrap();
        assert_eq!(&content, b"payload");
    }

    #[tokio::test]
    async fn hung_writeback_blocks_no_writer() {
        let ((writeback, chunks), file) = (start_writeback(), create_file());
        for _ in 0..2 * MAX_QUEUED_RANGE_COUNT {
            writeback.queue_range(&file, 0..CHUNK_BYTES);
        }
        drop(writeback);
        let expected_counts = MAX_QUEUED_RANGE_COUNT..=MAX_QUEUED_RANGE_COUNT + 1;
        assert!(expected_counts.contains(&chunks.iter().count()));
    }
}
