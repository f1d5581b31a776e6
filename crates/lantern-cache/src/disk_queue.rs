//! Runs blocking disk operations with a timeout, so that a hung disk blocks no caller for long.
//!
//! The caller awaits the blocking thread itself, since a task in between would cost two more wake-ups for each
//! read of the device. Only an operation that its caller has stopped waiting for gets a task.

use std::{io, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use lantern_runtime::Runtime;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tokio::time::{Instant, timeout_at};
use tokio::{sync::Semaphore, task::coop::unconstrained};

use crate::blocking_batch::BlockingBatches;

pub(crate) const OPERATION_TIMEOUT: Duration = Duration::from_secs(5);

/// The two queues of a cache leave a quarter of Tokio's 512 blocking threads, which DNS lookups need.
const MAX_THREAD_COUNT: usize = 192;

/// A read that fails with `WouldBlock` starts the I/O of at least this many bytes, which is Linux's default
/// readahead size. The rest of a larger read starts only on its thread, so such reads need one each.
const MAX_SHARED_READ_BYTES: u64 = 128 << 10;

/// Which blocking thread runs an operation.
#[derive(Clone, Copy)]
pub(crate) enum ThreadUse {
    Exclusive,
    /// The operation only waits for I/O that has started, so it joins a [batch](crate::blocking_batch).
    Shared,
}

impl ThreadUse {
    /// Selects the thread for reads of `byte_count` bytes that have failed with `WouldBlock`.
    pub(crate) fn select_for_retry(byte_count: u64) -> Self {
        if byte_count > MAX_SHARED_READ_BYTES { Self::Exclusive } else { Self::Shared }
    }
}

pub(crate) struct DiskQueue {
    runtime: Runtime,
    thread_permits: Semaphore,
    batches: BlockingBatches,
    /// The operations that have exceeded [`OPERATION_TIMEOUT`] and have not finished.
    overdue_count: AtomicUsize,
}

impl DiskQueue {
    pub(crate) fn new(runtime: &Runtime) -> Arc<Self> {
        let thread_permits = Semaphore::new(MAX_THREAD_COUNT);
        let (batches, overdue_count) = Default::default();
        Arc::new(Self { runtime: runtime.clone(), thread_permits, batches, overdue_count })
    }

    /// Like [`Self::start_operation`], but skips `operation` while another one is overdue.
    pub(crate) async fn try_operation<T: Send + 'static>(
        self: &Arc<Self>,
        thread_use: ThreadUse,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> io::Result<T> {
        let output = match self.overdue_count.load(Relaxed) {
            0 => self.start_operation(thread_use, operation).await,
            _ => None,
        };
        output.ok_or_else(|| {
            let message = format!("a disk operation has taken more than {OPERATION_TIMEOUT:?}");
            io::Error::new(io::ErrorKind::TimedOut, message)
        })
    }

    /// Starts `operation`, which finishes even if the future is dropped. The future returns `None`
    /// after [`OPERATION_TIMEOUT`], or at once if another operation is overdue.
    pub(crate) fn start_operation<T: Send + 'static>(
        self: &Arc<Self>,
        thread_use: ThreadUse,
        operation: impl FnOnce() -> T + Send + 'static,
    ) -> impl Future<Output = Option<T>> {
        let queue = self.clone();
        let mut execution = Box::pin(async move {
            let _permit = unconstrained(queue.thread_permits.acquire()).await;
            match thread_use {
                ThreadUse::Exclusive => queue.runtime.run_blocking(operation).await,
                ThreadUse::Shared => queue.batches.run_operation(&queue.runtime, operation).await,
            }
        });
        // A simulated runtime has finished by now.
        let output = execution.as_mut().now_or_never();
        let pending = output.is_none().then(|| PendingOperation {
            queue: self.clone(),
            execution: Some(execution),
            deadline: Instant::now() + OPERATION_TIMEOUT,
        });
        let pending = pending.filter(|_| self.overdue_count.load(Relaxed) == 0);
        async move {
            let Some(mut pending) = pending else { return output };
            let output = timeout_at(pending.deadline, pending.execution.as_mut()?).await.ok()?;
            pending.execution = None;
            Some(output)
        }
    }
}

/// If it is dropped with its `execution`, a task finishes that, and counts it as overdue from `deadline` on.
struct PendingOperation<T: Send + 'static> {
    queue: Arc<DiskQueue>,
    execution: Option<BoxFuture<'static, T>>,
    deadline: Instant,
}

impl<T: Send + 'static> Drop for PendingOperation<T> {
    fn drop(&mut self) {
        let Some(mut execution) = self.execution.take() else { return };
        let (queue, deadline) = (self.queue.clone(), self.deadline);
        // The caller's next operation must already see that this one is overdue.
        let is_overdue = Instant::now() >= deadline;
        queue.overdue_count.fetch_add(is_overdue.into(), Relaxed);
        self.queue.runtime.spawn(async move {
            if !is_overdue {
                if timeout_at(deadline, &mut execution).await.is_ok() {
                    return;
                }
                queue.overdue_count.fetch_add(1, Relaxed);
            }
            execution.await;
            queue.overdue_count.fetch_sub(1, Relaxed);
        });
    }
}
